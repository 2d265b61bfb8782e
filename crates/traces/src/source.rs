//! What a search reads: a stored block or some unflushed rows, seen alike as columns.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use treering_columns::cursor::damaged;
use treering_core::{Charge, Error, Key, Result, TimeRange, Timestamp};

use crate::{
    Field, Filter, TraceId,
    column::{Column, keep},
    part::Lists,
    rows::{HEADER_BYTES, Header, PREFETCH_ROWS, Rows, Span},
    segment::trace_table::SpanIds,
};

/// Stands in [`Frame::parents`] for a span without one.
pub(crate) const NO_PARENT: u32 = u32::MAX;
/// Added in [`Frame::parents`] to the rank of a parent among its trace's span ids in a segment.
pub(crate) const RANKED: u32 = 1 << 31;

/// Spans, in any order. A trace may come in several pieces, and a span more than once.
pub(crate) trait Source: Send + Sync {
    fn frame(&self) -> &Frame;

    /// A value may stand in it more than once.
    fn column(&self, field: &Field) -> Result<Arc<Column>>;

    /// Whether it has every field of its spans, and so can expand them.
    fn is_whole(&self) -> bool {
        false
    }

    /// What its spans take, if it holds them whole.
    fn content_bytes(&self) -> usize {
        0
    }

    /// Adds the spans at `rows`, which rise, to `out` in that order.
    fn expand(&self, _rows: &[u32], _out: &mut Rows) -> Result<()> {
        Err(not_asked_for())
    }
}

pub(crate) fn not_asked_for() -> Error {
    Error::Corrupt("a search read more of its spans than it had asked for".into())
}

#[derive(Clone)]
pub(crate) struct Trace {
    pub id: TraceId,
    pub key: Key,
    pub rows: Range<u32>,
}

/// Ids and times.
#[derive(Clone)]
pub(crate) struct Frame {
    pub traces: Vec<Trace>,
    /// Eight bytes for each row, and then for each parent that is not among the rows.
    pub ids: Bytes,
    /// Positions in `ids`, ranks, or [`NO_PARENT`].
    pub parents: Vec<u32>,
    pub starts: Vec<i64>,
    pub ends: Vec<i64>,
    /// Covers the starts.
    pub time: TimeRange,
}

impl Default for Frame {
    fn default() -> Self {
        let (traces, ids, parents, starts, ends) = Default::default();
        Self { traces, ids, parents, starts, ends, time: TimeRange::ALL }
    }
}

impl Frame {
    /// The frame of all rows. `visit` is shown each, with its position, while it is at hand.
    pub fn of(all: &Rows, mut visit: impl FnMut(usize, Span)) -> Self {
        let mut frame = Self::default();
        let count = all.rows.len();
        let mut ids = vec![[0; 8]; 2 * count];
        frame.reserve(count);
        for (index, row) in all.rows.iter().enumerate() {
            if index.is_multiple_of(PREFETCH_ROWS) {
                all.prefetch(&all.rows[index..count.min(index + PREFETCH_ROWS)]);
            }
            let span @ Span { header, .. } = all.span(row);
            match frame.traces.last_mut() {
                Some(trace) if trace.id == header.trace_id => trace.rows.end += 1,
                _ => {
                    let rows = index as u32..index as u32 + 1;
                    frame.traces.push(Trace { id: header.trace_id, key: row.key, rows });
                }
            }
            ids[index] = header.span_id.to_be_bytes();
            ids[count + index] = header.parent_id.to_be_bytes();
            frame.parents.push((count + index) as u32);
            frame.starts.push(header.start.0);
            frame.ends.push(header.end);
            visit(index, span);
        }
        frame.find_time();
        Self { ids: ids.into_flattened().into(), ..frame }
    }

    pub fn len(&self) -> usize {
        self.starts.len()
    }

    #[inline(always)]
    pub fn id(&self, position: u32) -> u64 {
        self.ids.as_chunks().0.get(position as usize).map_or(0, |&id| u64::from_be_bytes(id))
    }

    /// Not yet the right one for a parent that is ranked, but never 0 then.
    #[inline(always)]
    pub fn parent_id(&self, row: usize) -> u64 {
        match self.parents[row] {
            NO_PARENT => 0,
            RANKED.. => u64::MAX,
            position => self.id(position),
        }
    }

    pub fn has_root(&self, rows: &[u32]) -> bool {
        rows.iter().any(|&row| self.parent_id(row as usize) == 0)
    }

    pub fn has_ranked_parents(&self) -> bool {
        self.parents.iter().any(|parent| (RANKED..NO_PARENT).contains(parent))
    }

    pub fn traces_with_ranked_parents(&self) -> impl Iterator<Item = Key> {
        let has_one = |trace: &&Trace| {
            let parents = &self.parents[trace.rows.start as usize..trace.rows.end as usize];
            parents.iter().any(|parent| (RANKED..NO_PARENT).contains(parent))
        };
        self.traces.iter().filter(has_one).map(|trace| trace.key)
    }

    /// Replaces ranks with ids. `all` must have every span that the segment has of these traces.
    pub fn find_parents(&mut self, all: &SpanIds) -> Result<()> {
        let mut ids = Vec::from(std::mem::take(&mut self.ids));
        for trace in &self.traces {
            let parents = &mut self.parents[trace.rows.start as usize..trace.rows.end as usize];
            for parent in parents.iter_mut().filter(|parent| (RANKED..NO_PARENT).contains(parent)) {
                let id = all
                    .number(&trace.id)
                    .and_then(|number| all.of(number).get((*parent - RANKED) as usize));
                *parent = ids.len() as u32 / 8;
                ids.extend_from_slice(&id.ok_or_else(|| damaged("a parent's rank"))?.to_be_bytes());
            }
        }
        self.ids = ids.into();
        Ok(())
    }

    pub fn reserve(&mut self, rows: usize) {
        self.parents.reserve(rows);
        self.starts.reserve(rows);
        self.ends.reserve(rows);
    }

    /// The frame of some rows, which rise.
    pub fn select(&self, rows: &[u32]) -> Self {
        if rows.len() == self.len() {
            return self.clone();
        }
        let mut selected = Self::default();
        let mut ids = vec![[0; 8]; rows.len()];
        let mut last = None;
        selected.reserve(rows.len());
        ids.reserve_exact(rows.len());
        for (position, (trace, row)) in (0..).zip(self.with_traces(rows)) {
            if last.replace(trace.rows.start) != Some(trace.rows.start) {
                selected.traces.push(Trace { rows: position..position, ..*trace });
            }
            selected.traces.last_mut().expect("one was added").rows.end += 1;
            ids[position as usize] = self.id(row).to_be_bytes();
            selected.parents.push(match self.parents[row as usize] {
                parent @ RANKED.. => parent,
                parent => (ids.len() as u32, ids.push(self.id(parent).to_be_bytes())).0,
            });
            selected.starts.push(self.starts[row as usize]);
            selected.ends.push(self.ends[row as usize]);
        }
        selected.ids = ids.into_flattened().into();
        selected.find_time();
        selected
    }

    #[inline(always)]
    pub fn header(&self, trace: &Trace, row: u32) -> Header {
        Header {
            trace_id: trace.id,
            span_id: self.id(row),
            parent_id: self.parent_id(row as usize),
            start: Timestamp(self.starts[row as usize]),
            end: self.ends[row as usize],
        }
    }

    /// Keeps the rows that start within `time`.
    pub fn narrow_to(&self, time: TimeRange, rows: &mut Vec<u32>) {
        if !time.covers(self.time) {
            let length = if time.is_empty() { 0 } else { time.end.0.abs_diff(time.start.0) };
            keep(rows, |row| (self.starts[row].wrapping_sub(time.start.0) as u64) < length);
        }
    }

    /// Sets `time`, once every row is there.
    pub fn find_time(&mut self) {
        let ends = self.starts.iter().min().zip(self.starts.iter().max());
        self.time = ends
            .map_or(TimeRange::EMPTY, |(&a, &b)| TimeRange::inclusive(Timestamp(a), Timestamp(b)));
    }

    pub fn memory_bytes(&self) -> usize {
        self.ids.len() + 20 * self.len() + size_of_val(&self.traces[..])
    }

    /// Each of `rows`, which rise, with its trace.
    pub fn with_traces<'a>(&'a self, rows: &'a [u32]) -> impl Iterator<Item = (&'a Trace, u32)> {
        let mut at = 0;
        rows.iter().map(move |&row| {
            at += usize::from(self.traces[at].rows.end <= row);
            if self.traces[at].rows.end <= row {
                at += gallop(&self.traces[at..], |trace| trace.rows.end <= row);
            }
            (&self.traces[at], row)
        })
    }
}

#[inline(always)]
pub(crate) fn duration_nanos(start: i64, end: i64) -> u64 {
    (end as u64).saturating_sub(start as u64)
}

/// Like `partition_point`, but quicker when the point is near the start.
#[inline(always)]
pub(crate) fn gallop<T>(items: &[T], is_before: impl Fn(&T) -> bool) -> usize {
    let mut start = 0;
    let mut step = 8;
    while items.get(start + step - 1).is_some_and(&is_before) {
        start += step;
        step *= 2;
    }
    start + items[start..items.len().min(start + step)].partition_point(is_before)
}

/// The distinct members of `ids`, which are below `bound`.
pub(crate) fn distinct(bound: usize, ids: impl Iterator<Item = u32>) -> impl Iterator<Item = u32> {
    let mut seen = vec![false; bound];
    ids.for_each(|id| seen[id as usize] = true);
    (0..).zip(seen).filter_map(|(id, seen)| seen.then_some(id))
}

/// Keeps those of `rows`, which rise, that pass the filter.
pub(crate) fn narrow(source: &dyn Source, filter: &Filter, rows: &mut Vec<u32>) -> Result<()> {
    let frame = source.frame();
    match filter {
        _ if rows.is_empty() => {}
        Filter::All => {}
        Filter::And(all) => all.iter().try_for_each(|filter| narrow(source, filter, rows))?,
        Filter::Or(any) => {
            let mut passed = vec![false; frame.len()];
            for filter in any {
                let mut open = rows.iter().copied().filter(|&row| !passed[row as usize]).collect();
                narrow(source, filter, &mut open)?;
                open.into_iter().for_each(|row| passed[row as usize] = true);
            }
            rows.retain(|&row| passed[row as usize]);
        }
        Filter::Not(filter) => {
            let mut passing = rows.clone();
            narrow(source, filter, &mut passing)?;
            let mut passing = passing.into_iter().peekable();
            rows.retain(|row| passing.next_if_eq(row).is_none());
        }
        Filter::Root => keep(rows, |row| frame.parent_id(row) == 0),
        Filter::Duration { min_nanos, max_nanos } => keep(rows, |row| {
            (*min_nanos..=*max_nanos).contains(&duration_nanos(frame.starts[row], frame.ends[row]))
        }),
        Filter::Field(field, test) => {
            source.column(field)?.narrow(test, test.passes_without(field), rows);
        }
    }
    Ok(())
}

/// Rows as a source.
pub(crate) struct RowSource {
    pub all: Rows,
    pub frame: Frame,
    #[expect(dead_code, reason = "it counts the rows for as long as they live")]
    pub charge: Charge,
}

impl RowSource {
    pub fn new(all: Rows) -> Self {
        Self { frame: Frame::of(&all, |_, _| ()), all, charge: Charge::default() }
    }
}

impl Source for RowSource {
    fn frame(&self) -> &Frame {
        &self.frame
    }

    fn column(&self, field: &Field) -> Result<Arc<Column>> {
        let all = &self.all;
        let spans = all.rows.iter().map(|row| (row.shared, &all.bytes(row)[HEADER_BYTES..]));
        Ok(Arc::new(Column::of(field, &Lists::of_catalog(&all.catalog), spans)))
    }

    fn is_whole(&self) -> bool {
        true
    }

    fn content_bytes(&self) -> usize {
        self.all.memory_bytes()
    }

    fn expand(&self, rows: &[u32], out: &mut Rows) -> Result<()> {
        self.all.copy(rows, out);
        Ok(())
    }
}
