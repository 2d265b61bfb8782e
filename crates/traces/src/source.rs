//! What a search reads: a stored block or some unflushed rows, seen alike as columns.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use treering_core::{Key, Result, TimeRange, Timestamp};

use crate::{
    Field, Filter, Place, TraceId,
    column::{Column, keep},
    record::{Items, slots},
    rows::{HEADER_BYTES, Header, Rows, Shared},
    value::{Type, take_sized},
    values::Interner,
};

/// Stands in [`Frame::parents`] for a span without one.
pub(crate) const NO_PARENT: u32 = u32::MAX;

const PREFETCH_ROWS: usize = 64;

/// Spans, which readers get in key order. A trace may come in several pieces, and a span more than once.
pub(crate) trait Source: Send + Sync {
    fn frame(&self) -> &Frame;

    /// Whether it has every field of its spans.
    fn is_whole(&self) -> bool {
        true
    }

    /// A value may stand in it more than once.
    fn column(&self, field: &Field) -> Result<Arc<Column>>;

    /// Shows `visit` the place and key of each field that any of `rows` has, at least once.
    fn fields(&self, rows: &[u32], visit: &mut dyn FnMut(Place, &[u8]));

    /// Adds the spans at `rows`, which rise, to `out` in that order.
    fn expand(&self, rows: &[u32], out: &mut Rows) -> Result<()>;
}

pub(crate) struct Trace {
    pub id: TraceId,
    pub key: Key,
    pub rows: Range<u32>,
}

/// Ids and times.
pub(crate) struct Frame {
    pub traces: Vec<Trace>,
    /// Eight bytes for each row, and then for each parent that is not among the rows.
    pub ids: Bytes,
    /// Positions in `ids`.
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
    pub fn len(&self) -> usize {
        self.starts.len()
    }

    #[inline(always)]
    pub fn id(&self, position: u32) -> u64 {
        self.ids.as_chunks().0.get(position as usize).map_or(0, |&id| u64::from_be_bytes(id))
    }

    #[inline(always)]
    pub fn header(&self, trace: &Trace, row: u32) -> Header {
        Header {
            trace_id: trace.id,
            span_id: self.id(row),
            parent_id: self.id(self.parents[row as usize]),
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
            while self.traces[at].rows.end <= row {
                at += 1;
            }
            (&self.traces[at], row)
        })
    }
}

#[inline(always)]
pub(crate) fn duration_nanos(start: i64, end: i64) -> u64 {
    (end as u64).saturating_sub(start as u64)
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
        Filter::Root => keep(rows, |row| frame.id(frame.parents[row]) == 0),
        Filter::Duration { min_nanos, max_nanos } => keep(rows, |row| {
            (*min_nanos..=*max_nanos).contains(&duration_nanos(frame.starts[row], frame.ends[row]))
        }),
        Filter::Field(field, test) => {
            source.column(field)?.narrow(test, test.passes_without(field), rows);
        }
    }
    Ok(())
}

/// A stretch of rows as a source.
pub(crate) struct RowSource {
    pub all: Arc<Rows>,
    range: Range<usize>,
    frame: Frame,
}

impl RowSource {
    pub fn new(all: Arc<Rows>, range: Range<usize>) -> Self {
        let mut frame = Frame::default();
        let (mut ids, mut parent_ids) = (Vec::new(), Vec::new());
        for (index, row) in (0..).zip(&all.rows[range.clone()]) {
            if (index as usize).is_multiple_of(PREFETCH_ROWS) {
                let ahead = &all.rows[range.start + index as usize..range.end];
                all.prefetch(&ahead[..ahead.len().min(PREFETCH_ROWS)]);
            }
            let header = Header::read(all.bytes(row));
            match frame.traces.last_mut() {
                Some(trace) if trace.id == header.trace_id => trace.rows.end += 1,
                _ => {
                    let rows = index..index + 1;
                    frame.traces.push(Trace { id: header.trace_id, key: row.key, rows });
                }
            }
            ids.extend_from_slice(&header.span_id.to_be_bytes());
            parent_ids.extend_from_slice(&header.parent_id.to_be_bytes());
            frame.parents.push(range.len() as u32 + index);
            frame.starts.push(header.start.0);
            frame.ends.push(header.end);
        }
        ids.append(&mut parent_ids);
        frame.find_time();
        Self { all, range, frame: Frame { ids: ids.into(), ..frame } }
    }
}

impl Source for RowSource {
    fn frame(&self) -> &Frame {
        &self.frame
    }

    fn fields(&self, rows: &[u32], visit: &mut dyn FnMut(Place, &[u8])) {
        let catalog = &self.all.catalog;
        let shared =
            || rows.iter().map(|&row| self.all.rows[self.range.start + row as usize].shared);
        let of_origin = |id| catalog.origin_values(id).0;
        let layouts =
            shared().flat_map(|ids| [ids.layout, of_origin(ids.resource), of_origin(ids.scope)]);
        let layouts = distinct(catalog.layouts.values.len(), layouts);
        layouts
            .flat_map(|id| slots(catalog.layout(id)))
            .for_each(|slot| visit(slot.place, slot.key));
    }

    fn column(&self, field: &Field) -> Result<Arc<Column>> {
        let catalog = &self.all.catalog;
        let is_wanted =
            |place: Place, key: &[u8]| place == field.place && key == field.key.as_bytes();
        let (mut cells, mut own) = (Column::default(), Interner::default());
        // For each origin, its codes; for each layout, the positions, types and items of the field.
        let mut of_origin = foldhash::HashMap::<u32, Vec<u32>>::default();
        let mut of_layout = foldhash::HashMap::<u32, Vec<(usize, Type, u32)>>::default();
        for row in &self.all.rows[self.range.clone()] {
            if field.place.in_origin() {
                let id =
                    if field.place.in_resource() { row.shared.resource } else { row.shared.scope };
                cells.codes.extend_from_slice(of_origin.entry(id).or_insert_with(|| {
                    let found =
                        catalog.origin(id).cells().filter(|(s, _)| is_wanted(s.place, s.key));
                    found.map(|(slot, bytes)| own.intern(slot.kind, bytes)).collect()
                }));
            } else {
                let wanted = of_layout.entry(row.shared.layout).or_insert_with(|| {
                    let mut items = Items::default();
                    let all = slots(catalog.layout(row.shared.layout)).enumerate();
                    let found = all.filter_map(|(position, slot)| {
                        let item = items.ordinal_of(slot.place);
                        is_wanted(slot.place, slot.key).then_some((position, slot.kind, item))
                    });
                    found.collect()
                });
                let (mut values, mut next) = (&self.all.bytes(row)[HEADER_BYTES..], 0);
                let mut values = std::iter::from_fn(|| take_sized(&mut values));
                for &(position, kind, item) in &*wanted {
                    cells.items.extend(field.place.item_opener().map(|_| item));
                    cells.codes.push(own.intern(kind, values.nth(position - next).unwrap_or(&[])));
                    next = position + 1;
                }
            }
            cells.ends.push(cells.codes.len() as u32);
        }
        Ok(Arc::new(Column { values: own.values, ..cells }.simplified()))
    }

    fn expand(&self, rows: &[u32], out: &mut Rows) -> Result<()> {
        let (catalog, mut buffer) = (&self.all.catalog, Vec::new());
        for row in rows.iter().map(|&row| &self.all.rows[self.range.start + row as usize]) {
            let mut origin = |id| out.catalog.add_origin(catalog.origin(id));
            let shared = Shared {
                resource: origin(row.shared.resource),
                scope: origin(row.shared.scope),
                layout: out.catalog.add_layout(catalog.layout(row.shared.layout)),
            };
            let offset = buffer.len();
            buffer.extend_from_slice(self.all.bytes(row));
            out.push(row.key, shared, &buffer, offset);
        }
        out.buffers.push(buffer.into());
        Ok(())
    }
}
