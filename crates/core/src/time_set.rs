//! Sets of times.

use crate::TimeRange;

/// Ranges that rise, with a gap after each.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TimeSet(Vec<TimeRange>);

impl FromIterator<TimeRange> for TimeSet {
    fn from_iter<I: IntoIterator<Item = TimeRange>>(ranges: I) -> Self {
        let mut ranges = Vec::from_iter(ranges.into_iter().filter(|range| !range.is_empty()));
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, kept| {
            let touches = next.start <= kept.end;
            if touches {
                kept.end = kept.end.max(next.end);
            }
            touches
        });
        Self(ranges)
    }
}

impl TimeSet {
    pub fn ranges(&self) -> &[TimeRange] {
        &self.0
    }

    /// The parts of `time` that are in the set, rising.
    pub fn within(&self, time: TimeRange) -> impl Iterator<Item = TimeRange> + '_ {
        let later = &self.0[self.0.partition_point(|range| range.end <= time.start)..];
        later.iter().map(move |range| range.intersect(time)).take_while(|part| !part.is_empty())
    }

    /// The parts of `time` that are not in the set, rising.
    pub fn gaps(&self, time: TimeRange) -> impl Iterator<Item = TimeRange> + '_ {
        let mut start = time.start;
        let parts = self.within(time).chain([TimeRange::new(time.end, time.end)]);
        parts
            .map(move |part| TimeRange::new(std::mem::replace(&mut start, part.end), part.start))
            .filter(|gap| !gap.is_empty())
    }

    /// At most `count` rising ranges that cover the set, with the shortest gaps filled in.
    pub fn hulls(&self, count: usize) -> Vec<TimeRange> {
        let gap_before = |&next: &usize| self.0[next].start.0.abs_diff(self.0[next - 1].end.0);
        let mut firsts = Vec::from_iter(1..self.0.len());
        firsts.sort_by_key(|next| std::cmp::Reverse(gap_before(next)));
        firsts.truncate(count.saturating_sub(1));
        firsts.extend((!self.0.is_empty()).then_some(0));
        firsts.sort_unstable();
        let ends = firsts.iter().skip(1).copied().chain([self.0.len()]);
        firsts.iter().zip(ends).map(|(&first, end)| self.0[first].hull(self.0[end - 1])).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::Timestamp;

    #[test]
    fn parts_gaps_and_hulls_agree_with_each_instant() {
        let mut random = StdRng::seed_from_u64(1);
        for count in 0..500 {
            let mut range = |longest: i64| {
                let start = random.random_range(0..50);
                TimeRange::new(
                    Timestamp(start),
                    Timestamp(start + random.random_range(-1..longest)),
                )
            };
            let ranges = Vec::from_iter((0..count % 9).map(|_| range(8)));
            let time = range(40);
            let set = TimeSet::from_iter(ranges.clone());
            assert!(set.hulls(3).len() == set.ranges().len().min(3));
            for instant in (0..100).map(Timestamp) {
                let has = |range: TimeRange| range.contains(instant);
                let is_in = ranges.iter().copied().any(has);
                assert_eq!(set.within(time).any(has), is_in && has(time));
                assert_eq!(set.gaps(time).any(has), !is_in && has(time));
                assert!(!is_in || set.hulls(3).into_iter().any(has));
            }
        }
    }
}
