//! Sets of minutes. A minute ends with its whole number, as a step of TraceQL does.

use std::ops::RangeInclusive;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use treering_core::{TimeRange, Timestamp};

/// The last minute of the cell of `length` minutes that has this one.
#[inline]
pub(crate) fn last_of(length: i64, minute: i64) -> i64 {
    minute + (-minute).rem_euclid(length)
}

/// Stretches in order, each as its first and last minute, with gaps between them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Minutes(Vec<(i64, i64)>);

impl Minutes {
    /// The minutes that `time` touches.
    pub fn of(time: TimeRange) -> Self {
        Self(Vec::from_iter(
            (!time.is_empty()).then(|| (time.start.minute(), time.end.plus_nanos(-1).minute())),
        ))
    }

    pub fn from_to(first: i64, last: i64) -> Self {
        Self(vec![(first, last)])
    }

    pub fn hull(&self) -> RangeInclusive<i64> {
        self.0.first().map_or(1, |stretch| stretch.0)..=self.0.last().map_or(0, |stretch| stretch.1)
    }

    /// The cells of `length` minutes that it touches.
    pub fn widened(&self, length: i64) -> Self {
        let each = self
            .0
            .iter()
            .map(|stretch| (last_of(length, stretch.0) - length + 1, last_of(length, stretch.1)));
        Self::joining(each.collect(), 1)
    }

    pub fn without(&self, other: &Self) -> Self {
        let mut left = Vec::new();
        for &(mut first, last) in &self.0 {
            let cuts = &other.0[other.0.partition_point(|cut| cut.1 < first)..];
            for cut in cuts.iter().take_while(|cut| cut.0 <= last) {
                left.extend((first < cut.0).then_some((first, cut.0 - 1)));
                first = cut.1 + 1;
            }
            left.extend((first <= last).then_some((first, last)));
        }
        Self(left)
    }

    pub fn times(&self) -> impl Iterator<Item = TimeRange> {
        let after = |minute| Timestamp::from_minutes(minute).plus_nanos(1);
        self.0.iter().map(move |&(first, last)| TimeRange::new(after(first - 1), after(last)))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn contains(&self, minute: i64) -> bool {
        self.0
            .get(self.0.partition_point(|stretch| stretch.1 < minute))
            .is_some_and(|stretch| stretch.0 <= minute)
    }

    pub fn intersect(&self, other: &Self) -> Self {
        let pairs = self.0.iter().cartesian_product(&other.0);
        Self(
            pairs
                .map(|(a, b)| (a.0.max(b.0), a.1.min(b.1)))
                .filter(|stretch| stretch.0 <= stretch.1)
                .collect(),
        )
    }

    /// With the shortest gaps closed, until it is short enough for a manifest.
    pub fn coarsened(self) -> Self {
        const MAX_STRETCHES: usize = 16;
        let gaps = self.0.iter().tuple_windows().map(|(a, b)| b.0 - a.1);
        let closed = gaps.sorted_unstable().rev().nth(MAX_STRETCHES - 1).unwrap_or(1);
        Self::joining(self.0, closed)
    }

    fn joining(mut stretches: Vec<(i64, i64)>, distance: i64) -> Self {
        stretches.sort_unstable();
        let join = |a: (i64, i64), b: (i64, i64)| match b.0 - a.1 <= distance {
            true => Ok((a.0, a.1.max(b.1))),
            false => Err((a, b)),
        };
        Self(stretches.into_iter().coalesce(join).collect())
    }
}

impl FromIterator<Self> for Minutes {
    fn from_iter<I: IntoIterator<Item = Self>>(sets: I) -> Self {
        Self::joining(sets.into_iter().flat_map(|set| set.0).collect(), 1)
    }
}

/// Gathers the minutes of many times, of which neighbours mostly share theirs.
#[derive(Default)]
pub(crate) struct SeenMinutes {
    all: Vec<(i64, i64)>,
    recent: [Option<i64>; 32],
}

impl SeenMinutes {
    #[inline]
    pub fn add(&mut self, minute: i64) {
        if self.recent[minute as usize % 32].replace(minute) != Some(minute) {
            self.all.push((minute, minute));
        }
    }

    pub fn finish(self) -> Minutes {
        Minutes::joining(self.all, 1)
    }
}

impl FromIterator<i64> for Minutes {
    fn from_iter<I: IntoIterator<Item = i64>>(minutes: I) -> Self {
        let mut seen = SeenMinutes::default();
        minutes.into_iter().for_each(|minute| seen.add(minute));
        seen.finish()
    }
}
