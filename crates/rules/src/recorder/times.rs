//! Sets of times, in milliseconds.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A set of milliseconds, as stretches that rise, and neither touch nor are empty.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Times(Vec<Range<i64>>);

impl Times {
    pub fn first(&self) -> Option<Range<i64>> {
        self.0.first().cloned()
    }

    pub fn stretches(&self) -> &[Range<i64>] {
        &self.0
    }

    /// The shortest stretch that has them all.
    pub fn hull(&self) -> Option<Range<i64>> {
        Some(self.0.first()?.start..self.0.last()?.end)
    }

    /// The start of the stretch that has `millis`, or else that time itself.
    pub fn start_around(&self, millis: i64) -> i64 {
        self.0
            .iter()
            .find(|stretch| stretch.contains(&millis))
            .map_or(millis, |stretch| stretch.start)
    }

    pub fn newest(&self, stretches: usize) -> Self {
        Self(self.0[self.0.len().saturating_sub(stretches)..].to_vec())
    }

    pub fn overlaps(&self, other: &Range<i64>) -> bool {
        self.0.iter().any(|stretch| stretch.start.max(other.start) < stretch.end.min(other.end))
    }

    pub fn add(&mut self, new: Range<i64>) {
        if new.is_empty() {
            return;
        }
        let from = self.0.partition_point(|stretch| stretch.end < new.start);
        let to = self.0.partition_point(|stretch| stretch.start <= new.end);
        let joined =
            self.0[from..to].iter().fold(new, |a, b| a.start.min(b.start)..a.end.max(b.end));
        self.0.splice(from..to, [joined]);
    }

    pub fn extend(&mut self, other: Self) {
        other.0.into_iter().for_each(|stretch| self.add(stretch));
    }

    pub fn contains(&self, millis: i64) -> bool {
        self.overlaps(&(millis..millis + 1))
    }

    pub fn remove(&mut self, other: &Self) {
        other.0.iter().for_each(|stretch| _ = self.take(stretch.clone()));
    }

    /// Removes and returns the times that are `within` a stretch.
    pub fn take(&mut self, within: Range<i64>) -> Self {
        let mut taken = Self::default();
        for stretch in std::mem::take(&mut self.0) {
            taken.add(stretch.start.max(within.start)..stretch.end.min(within.end));
            self.add(stretch.start..stretch.end.min(within.start));
            self.add(stretch.start.max(within.end)..stretch.end);
        }
        taken
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn it_holds_what_a_set_would() {
        let mut random = StdRng::seed_from_u64(1);
        let mut times = Times::default();
        let mut set = BTreeSet::new();
        let members = |times: &Times| Vec::from_iter(times.0.iter().cloned().flatten());
        for _ in 0..2000 {
            let start = random.random_range(0..100);
            let stretch = start..start + random.random_range(-2..12);
            assert_eq!(times.overlaps(&stretch), set.iter().any(|time| stretch.contains(time)));
            if random.random() {
                times.add(stretch.clone());
                set.extend(stretch);
            } else {
                let taken = Vec::from_iter(set.extract_if(.., |time| stretch.contains(time)));
                assert_eq!(members(&times.take(stretch)), taken);
            }
            assert!(members(&times).iter().eq(&set));
            assert!(times.0.is_sorted_by(|a, b| a.end < b.start));
        }
    }
}
