//! Series in flat columns.

use std::ops::Range;

use treering_core::{TimeRange, Timestamp};

use crate::{codec::summary::Skipped, id::Id};

/// The milliseconds from `first` to `last`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Millis {
    pub first: i64,
    pub last: i64,
}

impl Millis {
    pub const ALL: Self = Self { first: i64::MIN, last: i64::MAX };
    pub const EMPTY: Self = Self { first: i64::MAX, last: i64::MIN };

    pub fn within(range: TimeRange) -> Self {
        let before = |time: Timestamp| time.plus_nanos(-1).millis();
        Self { first: before(range.start) + 1, last: before(range.end) }
    }

    pub fn range(self) -> TimeRange {
        TimeRange::inclusive(Timestamp::from_millis(self.first), Timestamp::from_millis(self.last))
    }

    #[inline]
    pub fn contains(self, time_ms: i64) -> bool {
        self.first <= time_ms && time_ms <= self.last
    }

    /// The positions of those of some rising times that it contains.
    #[inline]
    pub fn among(self, times: &[i64]) -> Range<usize> {
        if times.first() >= Some(&self.first) && times.last() <= Some(&self.last) {
            return 0..times.len();
        }
        let end = times.partition_point(|&time| time <= self.last);
        times[..end].partition_point(|&time| time < self.first)..end
    }

    pub fn covers(self, other: Self) -> bool {
        self.first <= other.first && other.last <= self.last
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.first.max(other.first) <= self.last.min(other.last)
    }

    #[inline]
    pub fn include(self, time_ms: i64) -> Self {
        Self { first: self.first.min(time_ms), last: self.last.max(time_ms) }
    }
}

/// One series' samples, in rising time. Never empty.
pub struct Run<'a, V> {
    pub id: Id,
    pub times: &'a [i64],
    pub values: &'a [V],
}

/// Series in rising order of id.
pub struct Samples<V> {
    pub ids: Vec<Id>,
    ends: Vec<usize>,
    pub times: Vec<i64>,
    pub values: Vec<V>,
}

impl<V> Default for Samples<V> {
    fn default() -> Self {
        Self { ids: Vec::new(), ends: Vec::new(), times: Vec::new(), values: Vec::new() }
    }
}

impl<V: Clone> Samples<V> {
    #[inline]
    pub fn run(&self, index: usize) -> Run<'_, V> {
        let span = index.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[index];
        Run { id: self.ids[index], times: &self.times[span.clone()], values: &self.values[span] }
    }

    pub fn runs(&self) -> impl Iterator<Item = Run<'_, V>> {
        (0..self.ids.len()).map(|index| self.run(index))
    }

    /// Adds a series whose times rise, unless it is empty.
    #[inline]
    pub fn push(&mut self, id: Id, times: &[i64], values: &[V]) {
        if !times.is_empty() {
            self.times.extend_from_slice(times);
            self.values.extend_from_slice(values);
            self.ids.push(id);
            self.ends.push(self.times.len());
        }
    }

    pub fn push_one(&mut self, id: Id, time_ms: i64, value: V) {
        self.times.push(time_ms);
        self.values.push(value);
        self.ids.push(id);
        self.ends.push(self.times.len());
    }

    pub fn clear(&mut self) {
        self.ids.clear();
        self.ends.clear();
        self.times.clear();
        self.values.clear();
    }
}

/// One series, as it is pieced together from blocks. It is used again for the next, and so stays
/// in the processor's cache.
pub struct Pieces<V> {
    pub times: Vec<i64>,
    pub values: Vec<V>,
    /// What the summaries among the pieces leave out.
    pub skipped: Vec<Skipped>,
    /// Some piece began no later than the one before it ended.
    pub overlap: bool,
}

impl<V> Default for Pieces<V> {
    fn default() -> Self {
        Self { times: Vec::new(), values: Vec::new(), skipped: Vec::new(), overlap: false }
    }
}

impl<V> Pieces<V> {
    #[cold]
    pub fn remove(&mut self, hole: Millis) {
        self.sort();
        let gone = hole.among(&self.times);
        self.times.drain(gone.clone());
        self.values.drain(gone);
    }

    #[inline]
    pub fn clear(&mut self) {
        self.times.clear();
        self.values.clear();
        self.skipped.clear();
        self.overlap = false;
    }

    /// Looks whether the piece from `start` on follows the one before.
    #[inline]
    pub fn note_piece(&mut self, start: usize) {
        if let Some([before, first]) = self.times.get(start.wrapping_sub(1)..=start) {
            self.overlap |= first <= before;
        }
    }

    /// Has `append` add a piece whose times may be in any order.
    #[inline]
    pub fn add_any<T>(&mut self, append: impl FnOnce(&mut Vec<i64>, &mut Vec<V>) -> T) -> T {
        let start = self.times.len().saturating_sub(1);
        let outcome = append(&mut self.times, &mut self.values);
        // Times lie within 2^44 of zero, and this has no branch.
        let steps =
            self.times[start..].array_windows().map(|[a, b]| b.wrapping_sub(*a).wrapping_sub(1));
        self.overlap |= steps.fold(0, |all, step| all | step) < 0;
        outcome
    }

    /// Drops the samples outside a window. They must be in order.
    pub fn keep(&mut self, window: Millis) {
        let kept = window.among(&self.times);
        self.times.truncate(kept.end);
        self.values.truncate(kept.end);
        self.times.drain(..kept.start);
        self.values.drain(..kept.start);
    }

    /// Puts the samples in order, and drops repeated times.
    #[inline]
    pub fn sort(&mut self) {
        if self.overlap {
            self.sort_overlapping();
        }
    }

    #[cold]
    fn sort_overlapping(&mut self) {
        let mut rows: Vec<_> = self.times.drain(..).zip(self.values.drain(..)).collect();
        rows.sort_by_key(|row| row.0);
        rows.dedup_by_key(|row| row.0);
        for (time, value) in rows {
            self.times.push(time);
            self.values.push(value);
        }
        self.overlap = false;
    }
}
