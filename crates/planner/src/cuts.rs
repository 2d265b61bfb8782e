//! Where a new epoch's boundaries go: the last epoch's stay, but for those of hot and cold ranges.
//!
//! A range that keeps its keys can keep its node, with its seeds, its caches and the files that
//! queries read across the cutover. `journal/kept-boundaries.md` has the comparison.

use std::ops::{Range, RangeInclusive};

use treering_core::Key;
use treering_map::message::Sample;

/// A range is hot above this multiple of the mean weight, and cold below its inverse.
const HOT: f64 = 1.25;
/// A family, such as one interval of a metric or service, is kept whole below this share of the mean weight.
const LIGHT_FAMILY: f64 = 0.5;
/// Halvings by which the limit of a merged range's weight is found.
const SEARCH_STEPS: usize = 40;

/// One range of the last epoch, or several that have been merged, and how it will be split.
#[derive(Clone)]
struct Stretch {
    first: Key,
    /// How many keys it spans.
    width: u128,
    /// Where its keys lie among the samples, or `None` if too few were seen to go by.
    sampled: Option<Range<usize>>,
    weight: f64,
    pieces: usize,
    is_merged: bool,
}

impl Stretch {
    /// The most pieces that would each have a key.
    fn most_pieces(&self) -> usize {
        let by_width = usize::try_from(self.width).unwrap_or(usize::MAX);
        self.sampled.as_ref().map_or(by_width, |sampled| sampled.len().max(1))
    }

    /// Splits it into the fewest pieces that weigh at most `limit`.
    fn split_below(mut self, limit: f64) -> Self {
        self.pieces = ((self.weight / limit).ceil() as usize).clamp(1, self.most_pieces());
        self
    }

    fn merged_with(&self, next: &Self) -> Self {
        let both = self.sampled.as_ref().zip(next.sampled.as_ref());
        Self {
            width: self.width + next.width,
            sampled: both.map(|(these, those)| these.start..those.end),
            weight: self.weight + next.weight,
            is_merged: true,
            ..self.clone()
        }
    }

    fn firsts(&self, samples: &[Sample]) -> Vec<Key> {
        let pieces = self.pieces as u128;
        let by_width = |piece| Key(self.first.0 + (piece * self.width / pieces) as u64);
        match self.sampled.clone() {
            Some(sampled) => quantiles(self.first, &samples[sampled], self.pieces),
            None => (0..pieces).map(by_width).collect(),
        }
    }
}

/// The first keys of a new epoch's ranges, given those of the `last` epoch, which may be none.
///
/// Hot ranges are split and cold neighbours merged. If that gives too many `ranges`, warmer ones are
/// merged too. If it gives too few, the heaviest are split further. With too few samples, ranges weigh
/// by their width.
pub(super) fn boundaries(
    last: &[Key],
    mut samples: Vec<Sample>,
    ranges: RangeInclusive<u32>,
) -> Vec<Key> {
    let least = *ranges.start() as usize;
    let most = *ranges.end() as usize;
    samples.sort_unstable();
    samples.dedup_by(|next, kept| {
        let is_same = next.key == kept.key;
        kept.weight = kept.weight.saturating_add(if is_same { next.weight } else { 0 });
        is_same
    });
    let samples = join_light_families(&samples, least);
    let last = if last.is_empty() { &[Key(0)] } else { last };
    let old = weigh(last, (samples.len() >= 2 * least).then_some(&samples));
    let total = old.iter().map(|stretch| stretch.weight).sum::<f64>();
    let mean = total / least as f64;

    let pack_below = |limit: f64| pack(&old, limit, limit.max(mean * HOT));
    let mut too_low = mean / HOT;
    let mut stretches = pack_below(too_low);
    if count(&stretches) > most {
        let mut enough = total * HOT;
        for _ in 0..SEARCH_STEPS {
            let limit = too_low.midpoint(enough);
            if count(&pack_below(limit)) > most {
                too_low = limit;
            } else {
                enough = limit;
            }
        }
        stretches = pack_below(enough);
    }
    for _ in count(&stretches)..least {
        let piece_weight = |stretch: &Stretch| stretch.weight / stretch.pieces as f64;
        let splittable = stretches.iter_mut().filter(|one| one.pieces < one.most_pieces());
        let heaviest = splittable.max_by(|a, b| piece_weight(a).total_cmp(&piece_weight(b)));
        heaviest.expect("there are more keys than ranges").pieces += 1;
    }
    share_out_remnants(&mut stretches, mean / HOT);
    stretches.iter().flat_map(|stretch| stretch.firsts(&samples)).collect()
}

/// Joins each merged stretch that is still below `cold` to a neighbour that is split, keeping their number of
/// pieces. Neither stays whole, so the boundary between them is not worth an uneven range.
fn share_out_remnants(stretches: &mut Vec<Stretch>, cold: f64) {
    let is_remnant = |stretch: &Stretch| stretch.is_merged && stretch.weight < cold;
    stretches.dedup_by(|next, last| {
        let both = Stretch { pieces: last.pieces + next.pieces, ..last.merged_with(next) };
        let joins = (is_remnant(last) && next.pieces > 1 || is_remnant(next) && last.pieces > 1)
            && both.pieces <= both.most_pieces();
        if joins {
            *last = both;
        }
        joins
    });
}

/// Gives each family that is light beside one of so many `ranges` a single sample, at its first key. No
/// new boundary then falls inside it, which would cost each of its queries a further task.
fn join_light_families(sorted: &[Sample], ranges: usize) -> Vec<Sample> {
    let weight_of = |samples: &[Sample]| samples.iter().map(|one| one.weight as f64).sum::<f64>();
    let limit = weight_of(sorted) / ranges as f64 * LIGHT_FAMILY;
    let mut joined = Vec::with_capacity(sorted.len());
    for family in sorted.chunk_by(|a, b| a.key.of_same_name() == b.key.of_same_name()) {
        let key = family[0].key.of_same_name().first;
        match weight_of(family) {
            weight if weight < limit => joined.push(Sample { key, weight: weight as u64 }),
            _ => joined.extend_from_slice(family),
        }
    }
    joined
}

fn count(stretches: &[Stretch]) -> usize {
    stretches.iter().map(|stretch| stretch.pieces).sum()
}

/// One stretch for each of the ranges that begin at `firsts`.
fn weigh(firsts: &[Key], samples: Option<&[Sample]>) -> Vec<Stretch> {
    let ends = firsts[1..].iter().map(|next| u128::from(next.0)).chain([1 << 64]);
    let stretch = |(&first, end): (&Key, u128)| {
        let width = end - u128::from(first.0);
        let Some(samples) = samples else {
            return Stretch {
                first,
                width,
                sampled: None,
                weight: width as f64,
                pieces: 1,
                is_merged: false,
            };
        };
        let from = samples.partition_point(|sample| sample.key < first);
        let to = samples.partition_point(|sample| u128::from(sample.key.0) < end);
        let weight = samples[from..to].iter().map(|sample| sample.weight as f64).sum();
        Stretch { first, width, sampled: Some(from..to), weight, pieces: 1, is_merged: false }
    };
    firsts.iter().zip(ends).map(stretch).collect()
}

/// Splits each range above `split_limit`, and merges neighbours where that saves a piece and leaves
/// none above `merge_limit`.
fn pack(old: &[Stretch], merge_limit: f64, split_limit: f64) -> Vec<Stretch> {
    let mut packed = Vec::<Stretch>::new();
    for next in old.iter().map(|range| range.clone().split_below(split_limit)) {
        let fits = |last: &Stretch| {
            last.weight + next.weight <= (last.pieces + next.pieces - 1) as f64 * merge_limit
        };
        match packed.last_mut().filter(|last| fits(last)) {
            Some(last) => *last = last.merged_with(&next).split_below(split_limit),
            None => packed.push(next),
        }
    }
    packed
}

/// The first keys of `pieces` runs of equal weight, which begin at `first`. There are no fewer samples.
fn quantiles(first: Key, samples: &[Sample], pieces: usize) -> Vec<Key> {
    let mut firsts = vec![first];
    let mut weight_left: u128 = samples.iter().map(|sample| u128::from(sample.weight)).sum();
    let mut filled = 0;
    for (index, sample) in samples.iter().enumerate() {
        // The goal is a share of what is left, so that one very hot key skews no other range.
        let weight = u128::from(sample.weight);
        let cuts_left = pieces - firsts.len();
        let is_full = filled + weight / 2 > weight_left / (cuts_left as u128 + 1);
        if index > 0 && cuts_left > 0 && (is_full || samples.len() - index == cuts_left) {
            firsts.push(sample.key);
            weight_left -= std::mem::take(&mut filled);
        }
        filled += weight;
    }
    firsts
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng, rngs::StdRng};
    use treering_map::Epoch;

    use super::*;

    /// Ranges of 100 keys each, whose keys have these weights.
    fn cut(weights: &[u64], ranges: RangeInclusive<u32>) -> Vec<u64> {
        let keys = 0..weights.len() as u64 * 100;
        let last = Vec::from_iter(keys.clone().step_by(100).map(Key));
        let samples = keys.map(|key| Sample { key: Key(key), weight: weights[key as usize / 100] });
        boundaries(&last, samples.collect(), ranges).iter().map(|first| first.0).collect()
    }

    #[test]
    fn boundaries_always_rise_from_zero_and_are_as_many_as_asked() {
        let mut random = StdRng::seed_from_u64(2);
        for _ in 0..5000 {
            let last = (0..random.random_range(0..30)).map(|_| Key(random.random_range(0..70)));
            let last = Vec::from_iter(BTreeSet::from_iter(last.chain([Key(0)])));
            let least = random.random_range(1..20);
            let ranges = least..=least + random.random_range(0..3);
            let samples = (0..random.random_range(0..100)).map(|_| Sample {
                key: Key(random.random_range(0..60)),
                weight: random.random::<u64>() >> random.random_range(0..64),
            });
            let firsts = boundaries(&last, samples.collect(), ranges.clone());
            assert!(ranges.contains(&(firsts.len() as u32)) && firsts[0] == Key(0), "{firsts:?}");
            assert!(firsts.is_sorted_by(|a, b| a < b), "{firsts:?}");
        }
    }

    #[test]
    fn a_hot_key_gets_a_range_of_its_own_and_the_rest_are_even() {
        let weight = |key| if key == 300 { 5000 } else { 1 };
        let samples = (0..900).map(|key| Sample { key: Key(key), weight: weight(key) });
        assert_eq!(boundaries(&[], samples.collect(), 4..=4), [0, 300, 301, 601].map(Key));
    }

    #[test]
    fn only_a_heavy_family_is_cut_in_two() {
        let heavy = 50;
        let of_family = |family: u64| {
            let weight = if family == heavy { 40 } else { 1 };
            (1..8).map(move |series| Sample { key: Key(family << 32 | series << 20), weight })
        };
        let firsts = boundaries(&[], (0..100).flat_map(of_family).collect(), 9..=9);
        let inside = Vec::from_iter(firsts.iter().filter(|key| key.of_same_name().first != **key));
        assert!(inside.len() >= 2 && inside.iter().all(|key| key.0 >> 32 == heavy), "{firsts:x?}");
    }

    #[test]
    fn with_no_keys_ranges_go_by_width() {
        let even = Epoch::even_firsts;
        assert_eq!(boundaries(&[], Vec::new(), 12..=12), even(12));
        assert_eq!(boundaries(&even(4), Vec::new(), 8..=8), even(8));
        assert_eq!(boundaries(&even(8), Vec::new(), 4..=4), even(4));
    }

    #[test]
    fn even_ranges_all_stay() {
        assert_eq!(cut(&[10, 11, 9, 10], 4..=7), [0, 100, 200, 300]);
    }

    #[test]
    fn only_hot_ranges_are_split_and_only_as_often_as_they_need() {
        assert_eq!(cut(&[10, 30, 10, 10], 4..=7), [0, 100, 150, 200, 300]);
        assert_eq!(cut(&[10, 40, 10, 10], 7..=7), [0, 100, 125, 150, 175, 200, 300]);
    }

    #[test]
    fn cold_neighbours_are_merged_to_make_room_for_a_split() {
        for ranges in [5..=5, 5..=8] {
            assert_eq!(cut(&[20, 10, 2, 3, 10], ranges), [0, 50, 100, 200, 400]);
        }
    }

    #[test]
    fn a_hot_range_takes_in_an_idle_neighbour_if_it_may_have_no_more_pieces() {
        assert_eq!(cut(&[30, 0, 0], 3..=3), [0, 33, 67]);
    }

    #[test]
    fn and_shares_its_load_with_merged_neighbours_that_are_still_cold() {
        assert_eq!(cut(&[85, 5, 5, 5], 4..=4), [0, 29, 59, 88]);
    }

    #[test]
    fn fewer_ranges_have_only_old_boundaries() {
        assert_eq!(cut(&[10, 10, 20, 5, 5, 10], 3..=3), [0, 200, 300]);
    }
}
