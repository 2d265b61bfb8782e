//! Sorted series in flat columns, and the merge that builds them from blocks in any order.

use std::ops::Range;

use treering_core::{TimeRange, Timestamp};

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
    pub id: u64,
    pub times: &'a [i64],
    pub values: &'a [V],
}

/// Series in rising order of id.
pub struct Samples<V> {
    pub ids: Vec<u64>,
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
    pub fn span(&self, index: usize) -> Range<usize> {
        index.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[index]
    }

    pub fn runs(&self) -> impl Iterator<Item = Run<'_, V>> {
        self.ids.iter().enumerate().map(|(index, &id)| {
            let span = self.span(index);
            Run { id, times: &self.times[span.clone()], values: &self.values[span] }
        })
    }

    pub fn find(&self, id: u64, time_ms: i64) -> Option<&V> {
        let span = self.span(self.ids.binary_search(&id).ok()?);
        Some(&self.values[span.start + self.times[span].binary_search(&time_ms).ok()?])
    }

    /// Makes a series of all that was appended to `times` and `values` since the last one,
    /// sorting it and dropping repeated times.
    #[inline]
    pub fn close(&mut self, id: u64) {
        let start = self.ends.last().copied().unwrap_or(0);
        if !self.times[start..].is_sorted_by(|a, b| a < b) {
            self.sort_from(start);
        }
        self.ids.push(id);
        self.ends.push(self.times.len());
    }

    #[cold]
    fn sort_from(&mut self, start: usize) {
        let mut rows: Vec<_> = self.times.drain(start..).zip(self.values.drain(start..)).collect();
        rows.sort_by_key(|row| row.0);
        rows.dedup_by_key(|row| row.0);
        for (time, value) in rows {
            self.times.push(time);
            self.values.push(value);
        }
    }

    pub fn clear(&mut self) {
        self.ids.clear();
        self.ends.clear();
        self.times.clear();
        self.values.clear();
    }
}

/// Which series to take from a block.
#[derive(Clone, Copy)]
pub enum Wanted<'a> {
    /// The ids from the first to the second, both included.
    Between(u64, u64),
    /// Rising ids, each with the number that its samples are to be filed under.
    Listed(&'a [(u64, u64)]),
}

impl Wanted<'_> {
    pub const ALL: Self = Self::Between(0, u64::MAX);

    pub fn first_id(self) -> Option<u64> {
        match self {
            Self::Between(first, _) => Some(first),
            Self::Listed(list) => list.first().map(|entry| entry.0),
        }
    }

    /// The part that lies between two ids, if there is any.
    pub fn clip(self, first: u64, last: u64) -> Option<Self> {
        match self {
            Self::Between(from, to) => (from.max(first) <= to.min(last))
                .then_some(Self::Between(from.max(first), to.min(last))),
            Self::Listed(list) => {
                let list = &list[list.partition_point(|entry| entry.0 < first)..];
                let list = &list[..list.partition_point(|entry| entry.0 <= last)];
                (!list.is_empty()).then_some(Self::Listed(list))
            }
        }
    }

    /// What to file a series under, if it is wanted. Ids must be asked about in rising order.
    #[inline]
    pub fn slot(&mut self, id: u64) -> Option<u64> {
        match self {
            Self::Between(first, last) => (*first <= id && id <= *last).then_some(id),
            Self::Listed(list) => {
                while list.first()?.0 < id {
                    *list = &list[1..];
                }
                (list[0].0 == id).then_some(list[0].1)
            }
        }
    }

    /// Whether nothing after `id` is wanted.
    #[inline]
    pub fn ends_before(&self, id: u64) -> bool {
        match self {
            Self::Between(_, last) => *last < id,
            Self::Listed(list) => list.last().is_none_or(|entry| entry.0 < id),
        }
    }
}

/// Collects pieces of series as blocks are decoded.
pub struct Gather<V> {
    pub times: Vec<i64>,
    pub values: Vec<V>,
    /// Samples outside it are dropped.
    pub window: Millis,
    pieces: Vec<Piece>,
}

#[derive(Clone, Copy)]
struct Piece {
    slot: u64,
    start: u32,
    end: u32,
}

impl<V: Clone> Gather<V> {
    pub fn new(window: Millis) -> Self {
        Self { times: Vec::new(), values: Vec::new(), window, pieces: Vec::new() }
    }

    /// Files all that was appended to `times` and `values` since the last piece under `slot`.
    #[inline]
    pub fn close(&mut self, slot: u64) {
        let start = self.pieces.last().map_or(0, |piece| piece.end as usize);
        let Range { start: from, end: to } = self.window.among(&self.times[start..]);
        if to - from < self.times.len() - start {
            self.times.truncate(start + to);
            self.values.truncate(start + to);
            self.times.drain(start..start + from);
            self.values.drain(start..start + from);
        }
        if self.times.len() > start {
            self.pieces.push(Piece { slot, start: start as u32, end: self.times.len() as u32 });
        }
    }

    /// The pieces, each with its slot as its id.
    pub fn runs(&self) -> impl Iterator<Item = Run<'_, V>> {
        self.pieces.iter().map(|piece| {
            let span = piece.start as usize..piece.end as usize;
            Run { id: piece.slot, times: &self.times[span.clone()], values: &self.values[span] }
        })
    }

    pub fn clear(&mut self) {
        self.times.clear();
        self.values.clear();
        self.pieces.clear();
    }

    /// Moves the pieces to `out`, joined into whole series. It is fastest if older pieces came
    /// first.
    pub fn drain_into(&mut self, out: &mut Samples<V>) {
        out.clear();
        out.times.reserve(self.times.len());
        out.values.reserve(self.times.len());
        self.pieces.sort_by_key(|piece| piece.slot);
        for pieces in self.pieces.chunk_by(|a, b| a.slot == b.slot) {
            for piece in pieces {
                let span = piece.start as usize..piece.end as usize;
                out.times.extend_from_slice(&self.times[span.clone()]);
                out.values.extend_from_slice(&self.values[span]);
            }
            out.close(pieces[0].slot);
        }
        self.clear();
    }

    pub fn finish(mut self) -> Samples<V> {
        let mut samples = Samples::default();
        self.drain_into(&mut samples);
        samples
    }
}
