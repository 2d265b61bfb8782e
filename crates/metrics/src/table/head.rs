//! Unflushed values of one kind: for each family, a list that is only appended to.
//!
//! A row enters when its log record is made, so that the next write can see it, and is hidden
//! from readers and flushes until that record is durable.

use std::{mem, sync::Arc};

use foldhash::HashMap;
use treering_core::{Key, KeySet, Labels};

use super::picks::{Picks, Place, Streaks};
use crate::{
    codec::Value,
    identity::{family_of, series_id},
    samples::{Millis, Samples},
};

const NO_ROW: u32 = u32::MAX;

/// Counts a table's log records. It wraps, and is compared only with recent ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RecordNumber(pub u32);

impl RecordNumber {
    pub fn next(self) -> Self {
        Self(self.0.wrapping_add(1))
    }

    #[inline]
    pub fn is_after(self, other: Self) -> bool {
        self.0.wrapping_sub(other.0) as i32 > 0
    }
}

#[derive(Clone)]
pub struct Row<V> {
    pub ordinal: u32,
    /// A position in a list of times, which the rows of one scrape share.
    pub stamp: u32,
    pub value: V,
}

/// Rows, and the times that their stamps stand for.
pub type Rows<'a, V> = (&'a [Row<V>], &'a [i64]);

/// Links each series' rows, newest first. It is built only when a look-up needs it.
#[derive(Default)]
struct Chain {
    /// By the low bits of the ordinal: the last row, and the time of all of them.
    buckets: Vec<(u32, Millis)>,
    /// The buckets are sized again at this many rows.
    resize_at: usize,
    previous: Vec<u32>,
}

impl Chain {
    fn visit<V>(
        &mut self,
        (rows, times): Rows<'_, V>,
        id: u64,
        time: Millis,
        visit: &mut impl FnMut(i64, &V),
    ) {
        if rows.len() >= self.resize_at {
            let (low, high) = ordinal_range(rows);
            let count = rows.len().min(high.saturating_sub(low) as usize + 1).next_power_of_two();
            let buckets = vec![(NO_ROW, Millis::EMPTY); count];
            *self = Self { buckets, resize_at: 2 * rows.len() + 1, previous: Vec::new() };
        }
        let mask = self.buckets.len() - 1;
        for (index, row) in rows.iter().enumerate().skip(self.previous.len()) {
            let (last, span) = &mut self.buckets[row.ordinal as usize & mask];
            self.previous.push(mem::replace(last, index as u32));
            *span = span.include(times[row.stamp as usize]);
        }
        let (last, span) = self.buckets[id as u32 as usize & mask];
        let mut index = if span.overlaps(time) { last } else { NO_ROW };
        while index != NO_ROW {
            let row = &rows[index as usize];
            if row.ordinal == id as u32 {
                visit(times[row.stamp as usize], &row.value);
            }
            index = self.previous[index as usize];
        }
    }
}

type SharedTimes = Arc<Vec<i64>>;
type SharedRows<V> = Arc<Vec<Row<V>>>;

struct Family<V> {
    active: Vec<Row<V>>,
    frozen: Option<SharedRows<V>>,
    /// Of the frozen rows and of the active ones.
    chains: Option<Box<[Chain; 2]>>,
    streaks: Option<Box<[Streaks; 2]>>,
}

pub struct Head<V> {
    families: HashMap<u32, Family<V>>,
    /// The time and record of each stamp of the active rows, and the times of the frozen ones.
    times: Vec<i64>,
    records: Vec<RecordNumber>,
    frozen_times: SharedTimes,
    active_bytes: usize,
    frozen_bytes: usize,
    /// Counts the times that rows have moved or gone, which makes readers' places void.
    pub moves: u64,
}

impl<V> Default for Head<V> {
    fn default() -> Self {
        let (families, times, records, frozen_times) = Default::default();
        Self { families, times, records, frozen_times, active_bytes: 0, frozen_bytes: 0, moves: 0 }
    }
}

impl<V: Value> Head<V> {
    #[inline]
    pub fn push(&mut self, id: u64, record: RecordNumber, time_ms: i64, value: V) {
        self.active_bytes +=
            size_of::<Row<V>>() + 8 * (V::weight(std::slice::from_ref(&value)) - 1);
        if self.times.last() != Some(&time_ms) || self.records.last() != Some(&record) {
            self.times.push(time_ms);
            self.records.push(record);
            self.active_bytes += size_of::<i64>() + size_of::<RecordNumber>();
        }
        let empty = || Family { active: Vec::new(), frozen: None, chains: None, streaks: None };
        let rows = &mut self.families.entry(family_of(id)).or_insert_with(empty).active;
        if rows.len() == rows.capacity() {
            // Doubling would leave a third of the writer's largest store unused.
            rows.reserve_exact(rows.len() / 4 + 4);
        }
        rows.push(Row { ordinal: id as u32, stamp: self.times.len() as u32 - 1, value });
    }

    /// Visits every row of one series, durable or not, unless none can lie in `time`.
    pub fn visit_series(&mut self, id: u64, time: Millis, mut visit: impl FnMut(i64, &V)) {
        let Some(family) = self.families.get_mut(&family_of(id)) else { return };
        let [frozen_chain, active_chain] = &mut **family.chains.get_or_insert_default();
        if let Some(frozen) = &family.frozen {
            frozen_chain.visit((frozen, &self.frozen_times), id, time, &mut visit);
        }
        active_chain.visit((&family.active, &self.times), id, time, &mut visit);
    }

    /// The families among `ids`, in order.
    pub fn families(&self, ids: &KeySet) -> Vec<u32> {
        let named = ids.ranges().iter().flat_map(|r| family_of(r.first.0)..=family_of(r.last.0));
        if named.clone().nth(self.families.len()).is_none() {
            return named.filter(|family| self.families.contains_key(family)).collect();
        }
        let wanted = |family: &u32| ids.contains(Key(series_id(*family, 0)));
        let mut families: Vec<_> = self.families.keys().copied().filter(wanted).collect();
        families.sort_unstable();
        families
    }

    /// Visits the picked ones of a family's frozen rows, and of its active rows up to a record.
    /// Reads up to `most_rows` of each list from `places` on, and returns whether any are left.
    pub fn visit_picked(
        &mut self,
        (family, picks): (u32, &Picks),
        durable: RecordNumber,
        (places, most_rows): (&mut [Place; 2], usize),
        mut visit: impl FnMut(&Row<V>, i64),
    ) -> bool {
        let stamps = self.stamps_up_to(durable);
        let Some(Family { active, frozen, streaks, .. }) = self.families.get_mut(&family) else {
            return false;
        };
        // Few rows are not yet durable, and a binary search would miss the cache at each step.
        let end = active.iter().rposition(|row| row.stamp < stamps).map_or(0, |last| last + 1);
        let lists: [Rows<'_, V>; 2] = [
            (frozen.as_ref().map_or(&[], |rows| rows), &self.frozen_times),
            (&active[..end], &self.times),
        ];
        let streaks = &mut **streaks.get_or_insert_default();
        for (((rows, times), streaks), place) in lists.into_iter().zip(streaks).zip(places) {
            let end = rows.len().min(place.row.saturating_add(most_rows));
            if place.row < end {
                streaks.visit((&rows[..end], times), picks, place, &mut visit);
            }
            if end < rows.len() {
                return true;
            }
        }
        false
    }

    fn stamps_up_to(&self, record: RecordNumber) -> u32 {
        self.records.partition_point(|own| !own.is_after(record)) as u32
    }

    /// Freezes the rows up to a record.
    pub fn freeze(&mut self, durable: RecordNumber) {
        let stamps = self.stamps_up_to(durable);
        self.moves += 1;
        self.records.drain(..stamps as usize);
        let later = self.times.split_off(stamps as usize);
        self.frozen_times = mem::replace(&mut self.times, later).into();
        self.families.retain(|_, family| {
            let end = family.active.partition_point(|row| row.stamp < stamps);
            let later = family.active.drain(end..);
            let later = later.map(|row| Row { stamp: row.stamp - stamps, ..row }).collect();
            let frozen = mem::replace(&mut family.active, later);
            family.frozen = (end > 0).then(|| Arc::new(frozen));
            (family.chains, family.streaks) = (None, None);
            end > 0 || !family.active.is_empty()
        });
        self.frozen_bytes = mem::take(&mut self.active_bytes);
    }

    /// Each family's frozen rows, in order of family, and their times.
    pub fn frozen(&self) -> (Vec<(u32, SharedRows<V>)>, SharedTimes) {
        let families = self.families.iter();
        let mut frozen: Vec<_> =
            families.filter_map(|(&n, family)| Some((n, family.frozen.clone()?))).collect();
        frozen.sort_unstable_by_key(|(family, _)| *family);
        (frozen, self.frozen_times.clone())
    }

    pub fn drop_frozen(&mut self) {
        self.moves += 1;
        let is_busy = !self.times.is_empty();
        self.families.retain(|_, family| {
            family.chains = None;
            // The next flush will be about as large, so the rows to come take the same memory.
            if let Some(mut rows) = family.frozen.take().and_then(Arc::into_inner)
                && is_busy
            {
                let flushed = rows.len();
                rows.clear();
                if rows.capacity() > flushed * 3 / 2 {
                    rows = Vec::with_capacity(flushed * 9 / 8);
                }
                rows.append(&mut family.active);
                family.active = rows;
            }
            if let Some(streaks) = &mut family.streaks {
                streaks[0] = Streaks::default();
            }
            // New series come in bursts, but samples keep coming.
            V::KIND != Labels::KIND || !family.active.is_empty()
        });
        (self.frozen_bytes, self.frozen_times) = Default::default();
    }

    /// Leaves out room that is reserved for rows to come, which no flush could free.
    pub fn memory_bytes(&self) -> usize {
        self.active_bytes + self.frozen_bytes
    }
}

/// Appends one family's rows to `out` as sorted series.
pub fn sort_into<V: Value>(family: u32, (rows, times): Rows<'_, V>, out: &mut Samples<V>) {
    let order = order_by_ordinal(rows);
    let ordinal = |index: &u32| rows[*index as usize].ordinal;
    for series in order.chunk_by(|a, b| ordinal(a) == ordinal(b)) {
        let series_rows = || series.iter().map(|&index| &rows[index as usize]);
        out.times.extend(series_rows().map(|row| times[row.stamp as usize]));
        out.values.extend(series_rows().map(|row| row.value.clone()));
        out.close(series_id(family, ordinal(&series[0])));
    }
}

fn ordinal_range<V>(rows: &[Row<V>]) -> (u32, u32) {
    rows.iter()
        .fold((u32::MAX, 0), |(low, high), row| (low.min(row.ordinal), high.max(row.ordinal)))
}

/// A stable radix sort. It takes one pass while the ordinals are dense, and more once series have
/// ended and left gaps.
fn order_by_ordinal<V>(rows: &[Row<V>]) -> Vec<u32> {
    let ordinals = || rows.iter().map(|row| row.ordinal);
    let (low, high) = ordinal_range(rows);
    let bits = (high.saturating_sub(low) | 1).ilog2() + 1;
    let passes = bits.div_ceil((4 * rows.len() + 16).ilog2().min(20));
    let width = bits.div_ceil(passes);
    let mut order: Vec<u32> = (0..rows.len() as u32).collect();
    let mut sorted = vec![0; rows.len()];
    for pass in 0..passes {
        let digit =
            |ordinal: u32| ((ordinal - low) >> (pass * width)) as usize & ((1 << width) - 1);
        let (mut starts, mut total) = (vec![0u32; 1 << width], 0);
        ordinals().for_each(|ordinal| starts[digit(ordinal)] += 1);
        starts.iter_mut().for_each(|start| total += mem::replace(start, total));
        for &index in &order {
            let start = &mut starts[digit(rows[index as usize].ordinal)];
            sorted[*start as usize] = index;
            *start += 1;
        }
        mem::swap(&mut order, &mut sorted);
    }
    order
}
