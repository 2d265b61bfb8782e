//! Unflushed values of one kind: for each family, a list that is only appended to.
//!
//! A row enters when its log record is made, so that the next write can see it, and is hidden
//! from readers and flushes until that record is durable.

use std::{mem, sync::Arc};

use foldhash::HashMap;
use treering_core::{Key, KeySet, Labels};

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
    pub record: RecordNumber,
    pub time_ms: i64,
    pub value: V,
}

/// Links each series' rows, newest first. It is built only when a look-up needs it.
#[derive(Default)]
struct Chain {
    /// By ordinal: the last row, and the time of all of them.
    series: HashMap<u32, (u32, Millis)>,
    previous: Vec<u32>,
}

impl Chain {
    fn visit<V>(
        &mut self,
        rows: &[Row<V>],
        id: u64,
        time: Millis,
        visit: &mut impl FnMut(&Row<V>),
    ) {
        for (index, row) in rows.iter().enumerate().skip(self.previous.len()) {
            let (last, span) = self.series.entry(row.ordinal).or_insert((NO_ROW, Millis::EMPTY));
            self.previous.push(mem::replace(last, index as u32));
            *span = span.include(row.time_ms);
        }
        let found = self.series.get(&(id as u32)).filter(|(_, span)| span.overlaps(time));
        let mut index = found.map_or(NO_ROW, |(last, _)| *last);
        while index != NO_ROW {
            visit(&rows[index as usize]);
            index = self.previous[index as usize];
        }
    }
}

struct Family<V> {
    active: Vec<Row<V>>,
    frozen: Option<Arc<Vec<Row<V>>>>,
    /// Of the frozen rows and of the active ones.
    chains: Option<Box<[Chain; 2]>>,
}

pub struct Head<V> {
    families: HashMap<u32, Family<V>>,
    active_bytes: usize,
    frozen_bytes: usize,
}

impl<V> Default for Head<V> {
    fn default() -> Self {
        Self { families: HashMap::default(), active_bytes: 0, frozen_bytes: 0 }
    }
}

impl<V: Value> Head<V> {
    #[inline]
    pub fn push(&mut self, id: u64, record: RecordNumber, time_ms: i64, value: V) {
        self.active_bytes +=
            size_of::<Row<V>>() + 8 * (V::weight(std::slice::from_ref(&value)) - 1);
        let empty = || Family { active: Vec::new(), frozen: None, chains: None };
        let rows = &mut self.families.entry(family_of(id)).or_insert_with(empty).active;
        rows.push(Row { ordinal: id as u32, record, time_ms, value });
    }

    /// Visits every row of one series, durable or not, unless none can lie in `time`.
    pub fn visit_series(&mut self, id: u64, time: Millis, mut visit: impl FnMut(&Row<V>)) {
        let Some(family) = self.families.get_mut(&family_of(id)) else { return };
        let [frozen_chain, active_chain] = &mut **family.chains.get_or_insert_default();
        if let Some(frozen) = &family.frozen {
            frozen_chain.visit(frozen, id, time, &mut visit);
        }
        active_chain.visit(&family.active, id, time, &mut visit);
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

    /// A family's frozen rows, and its active rows up to a record.
    pub fn rows(&self, family: u32, durable: RecordNumber) -> [&[Row<V>]; 2] {
        let Some(Family { active, frozen, .. }) = self.families.get(&family) else {
            return [&[], &[]];
        };
        let end = active.partition_point(|row| !row.record.is_after(durable));
        [frozen.as_ref().map_or(&[], |rows| rows), &active[..end]]
    }

    /// Freezes the rows up to a record.
    pub fn freeze(&mut self, durable: RecordNumber) {
        self.families.retain(|_, family| {
            let end = family.active.partition_point(|row| !row.record.is_after(durable));
            // The next flush will be about as large, and growing would copy the rows.
            let mut later = Vec::with_capacity(end * 9 / 8);
            later.extend(family.active.drain(end..));
            let frozen = mem::replace(&mut family.active, later);
            family.frozen = (end > 0).then(|| Arc::new(frozen));
            family.chains = None;
            end > 0 || !family.active.is_empty()
        });
        self.frozen_bytes = mem::take(&mut self.active_bytes);
    }

    /// Each family's frozen rows, in order of family.
    pub fn frozen(&self) -> Vec<(u32, Arc<Vec<Row<V>>>)> {
        let families = self.families.iter();
        let mut frozen: Vec<_> =
            families.filter_map(|(&n, family)| Some((n, family.frozen.clone()?))).collect();
        frozen.sort_unstable_by_key(|(family, _)| *family);
        frozen
    }

    pub fn drop_frozen(&mut self) {
        self.families.retain(|_, family| {
            (family.frozen, family.chains) = (None, None);
            // New series come in bursts, but samples keep coming.
            V::KIND != Labels::KIND || !family.active.is_empty()
        });
        self.frozen_bytes = 0;
    }

    /// Leaves out room that is reserved for rows to come, which no flush could free.
    pub fn memory_bytes(&self) -> usize {
        self.active_bytes + self.frozen_bytes
    }
}

/// Appends one family's rows to `out` as sorted series.
pub fn sort_into<V: Value>(family: u32, rows: &[Row<V>], out: &mut Samples<V>) {
    let order = order_by_ordinal(rows);
    let ordinal = |index: &u32| rows[*index as usize].ordinal;
    for series in order.chunk_by(|a, b| ordinal(a) == ordinal(b)) {
        for &index in series {
            out.times.push(rows[index as usize].time_ms);
            out.values.push(rows[index as usize].value.clone());
        }
        out.close(series_id(family, ordinal(&series[0])));
    }
}

/// A stable radix sort. It takes one pass while the ordinals are dense, and more once series have
/// ended and left gaps.
fn order_by_ordinal<V>(rows: &[Row<V>]) -> Vec<u32> {
    let ordinals = || rows.iter().map(|row| row.ordinal);
    let (low, high) = ordinals().fold((u32::MAX, 0), |(low, high), n| (low.min(n), high.max(n)));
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
