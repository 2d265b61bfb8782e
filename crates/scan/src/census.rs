//! Cuts a part into pages, where few blocks would be read by both sides.
//!
//! The pieces tile the part however wrong the weights are, so a census decides only what a scan costs.

use std::ops::{Range, RangeInclusive};

use treering_core::{Charge, Query, Result, Signal, TimeRange, Timestamp};

use crate::{Part, task::may_cut_time};

/// A cut is taken for the blocks that it spares only if those are this share of all. Smaller ones
/// would make many tiny pages.
const LEAST_SPARED_SHARE: u64 = 64;
/// Parents of spans are found among the spans of their time, so a cut in time wins unless it spares less by this share.
const TIME_PREFERENCE_SHARE: u64 = 8;

/// Records that are decoded together, such as a block.
#[derive(Clone, Debug)]
pub struct Lump {
    pub groups: RangeInclusive<u64>,
    /// Covers all of them.
    pub time: TimeRange,
    pub bytes: u64,
}

pub struct Census {
    part: Part,
    signal: Signal,
    regions: Vec<Region>,
    bytes: u64,
    charge: Charge,
}

/// A lump's extent in [`GROUPS`] and [`TIME`].
#[derive(Clone)]
struct Region {
    extents: [Range<i128>; 2],
    bytes: u64,
}

const GROUPS: usize = 0;
const TIME: usize = 1;

fn extents(groups: &RangeInclusive<u64>, time: TimeRange) -> [Range<i128>; 2] {
    let groups = i128::from(*groups.start())..i128::from(*groups.end()) + 1;
    [groups, time.start.0.into()..time.end.0.into()]
}

impl Region {
    /// What lies in `wanted`, if records were spread evenly.
    fn clip(&self, axis: usize, wanted: &Range<i128>) -> Option<Self> {
        let whole = &self.extents[axis];
        let kept = whole.start.max(wanted.start)..whole.end.min(wanted.end);
        let share = (kept.end - kept.start) as f64 / (whole.end - whole.start) as f64;
        let mut clipped = Self { bytes: (self.bytes as f64 * share).ceil() as u64, ..self.clone() };
        clipped.extents[axis] = kept.clone();
        (!kept.is_empty()).then_some(clipped)
    }
}

impl Census {
    pub fn new(query: &Query, signal: Signal, part: Part) -> Self {
        Self { part, signal, regions: Vec::new(), bytes: 0, charge: Charge::new(query) }
    }

    pub fn add(&mut self, Lump { groups, time, bytes }: Lump) -> Result<()> {
        let [of_groups, of_time] = extents(&self.part.groups, self.part.time);
        let whole = Region { extents: extents(&groups, time), bytes };
        if let Some(kept) =
            whole.clip(GROUPS, &of_groups).and_then(|kept| kept.clip(TIME, &of_time))
        {
            self.bytes += kept.bytes;
            self.regions.push(kept);
            // The list doubles as it grows, and is copied as it is cut.
            self.charge.add(4 * size_of::<Region>())?;
        }
        Ok(())
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Parts of at most about `most_bytes`, for a census that has been told of every record.
    pub fn into_pages(mut self, most_bytes: u64) -> Vec<Part> {
        let Some(time) = hull(&self.regions, TIME) else { return Vec::new() };
        if may_cut_time(self.signal) {
            self.part.time =
                TimeRange::new(Timestamp(time.start as i64), Timestamp(time.end as i64));
        }
        self.part.is_measured = true;
        self.cut(most_bytes)
    }

    /// A few parts to be measured again, for a census that stopped early.
    pub fn into_rough_parts(self) -> Vec<Part> {
        let most_bytes = self.bytes / 3;
        let mut parts = self.cut(most_bytes);
        // It would stop as early again.
        if let [only] = &mut parts[..] {
            only.is_measured = true;
        }
        parts
    }

    fn cut(self, most_bytes: u64) -> Vec<Part> {
        let mut parts = Vec::new();
        let mut pending = vec![(self.part, self.regions)];
        while let Some((part, regions)) = pending.pop() {
            let bytes = regions.iter().map(|one| one.bytes).sum();
            let cut = (bytes > most_bytes).then(|| best_cut(&regions, bytes, self.signal));
            let Some((axis, place)) = cut.flatten() else {
                parts.push(part);
                continue;
            };
            let [first, second] = match axis {
                GROUPS => part.cut_at_group(place as u64),
                _ => part.cut_at_time(Timestamp(place as i64)),
            };
            let within = |side| regions.iter().filter_map(|one| one.clip(axis, &side)).collect();
            pending.push((second, within(place..i128::MAX)));
            pending.push((first, within(i128::MIN..place)));
        }
        parts
    }
}

fn hull(regions: &[Region], axis: usize) -> Option<Range<i128>> {
    let each = regions.iter().map(|one| one.extents[axis].clone());
    each.reduce(|all, next| all.start.min(next.start)..all.end.max(next.end))
}

/// An axis, and a place on it with some records on each side.
fn best_cut(regions: &[Region], bytes: u64, signal: Signal) -> Option<(usize, i128)> {
    let axes: &[usize] = if may_cut_time(signal) { &[TIME, GROUPS] } else { &[GROUPS] };
    let sparing = axes.iter().filter_map(|&axis| {
        let (spared, place) = most_sparing(regions, axis)?;
        let bonus = if axis == TIME { bytes / TIME_PREFERENCE_SHARE } else { 0 };
        (spared > bytes / LEAST_SPARED_SHARE).then_some((spared + bonus, axis, place))
    });
    let middle = |&axis: &usize| {
        let Range { start, end } = hull(regions, axis)?;
        (end - start > 1).then(|| (axis, start.midpoint(end)))
    };
    sparing.max().map(|(_, axis, place)| (axis, place)).or_else(|| axes.iter().find_map(middle))
}

/// The most bytes that can lie wholly on each side of one place, and that place.
fn most_sparing(regions: &[Region], axis: usize) -> Option<(u64, i128)> {
    let sorted = |edge: fn(&Range<i128>) -> i128| {
        let mut edges =
            Vec::from_iter(regions.iter().map(|one| (edge(&one.extents[axis]), one.bytes)));
        edges.sort_unstable();
        edges
    };
    let mut ends = sorted(|extent| extent.end).into_iter().peekable();
    let mut before = 0;
    let mut after: u64 = regions.iter().map(|one| one.bytes).sum();
    let each = sorted(|extent| extent.start).into_iter().map(|(place, bytes)| {
        while let Some((_, ended)) = ends.next_if(|&(end, _)| end <= place) {
            before += ended;
        }
        let spared = before.min(after);
        after -= bytes;
        (spared, place)
    });
    each.max()
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use treering_core::KeySet;

    use super::*;

    fn time(start: i64, end: i64) -> TimeRange {
        TimeRange::new(Timestamp(start), Timestamp(end))
    }

    fn pages(signal: Signal, lumps: &[Lump], most_bytes: u64) -> Vec<Part> {
        let whole = Part::of(KeySet::all(), time(0, 1000));
        let mut census = Census::new(&Query::default(), signal, whole);
        lumps.iter().for_each(|lump| census.add(lump.clone()).unwrap());
        census.into_pages(most_bytes)
    }

    #[test]
    fn every_place_of_every_lump_is_in_exactly_one_page() {
        for seed in 0..300 {
            let mut random = StdRng::seed_from_u64(seed);
            let offset = [0, u64::MAX - 60][seed as usize % 2];
            let lumps = Vec::from_iter((0..random.random_range(1..30)).map(|_| {
                let group = offset + random.random_range(0..=50);
                let start = random.random_range(-20..1010);
                let longest = [2, 40][random.random_range(0..2)];
                Lump {
                    groups: group..=group + random.random_range(0..=10),
                    time: time(start, start + random.random_range(1..longest)),
                    bytes: random.random_range(0..3000),
                }
            }));
            for signal in [Signal::Logs, Signal::Metrics] {
                let pages = pages(signal, &lumps, 1000);
                assert!(
                    signal == Signal::Logs || pages.iter().all(|page| page.time == time(0, 1000))
                );
                for Lump { groups, time, .. } in &lumps {
                    for (group, nanos) in groups.clone().flat_map(|group| {
                        (time.start.0..time.end.0).map(move |nanos| (group, nanos))
                    }) {
                        let has = |page: &&Part| {
                            page.groups.contains(&group) && page.time.contains(Timestamp(nanos))
                        };
                        let expected = usize::from((0..1000).contains(&nanos));
                        assert_eq!(pages.iter().filter(has).count(), expected, "seed {seed}");
                    }
                }
            }
        }
    }

    #[test]
    fn files_of_sorted_blocks_are_cut_between_their_blocks() {
        let lump = |number: u64| {
            let start = number as i64 / 64 * 250;
            let group = number % 64 * 10;
            Lump { groups: group..=group + 9, time: time(start, start + 250), bytes: 100 }
        };
        let lumps = Vec::from_iter((0..256).map(lump));
        let pages = pages(Signal::Traces, &lumps, 800);
        assert_eq!(pages.len(), 32);
        for Lump { groups, time, .. } in lumps {
            let has = |page: &&Part| page.groups.contains(groups.end()) && page.time.covers(time);
            assert!(pages.iter().find(has).unwrap().groups.contains(groups.start()));
        }
    }
}
