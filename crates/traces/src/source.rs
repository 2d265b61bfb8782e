//! What a search reads: a stored block or some unflushed rows, seen alike as columns.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use treering_core::{Key, Result, Timestamp};

use crate::{
    Field, Filter, Place, TraceId, Value,
    record::{Items, slots},
    rows::{Header, Rows, Shared},
    value::{Type, take_sized},
    values::{Interner, Values},
};

/// Stands in [`Frame::parents`] for a span without one.
pub(crate) const NO_PARENT: u32 = u32::MAX;

/// Spans in key order. A trace may come in several pieces, and a span more than once.
pub(crate) trait Source: Send + Sync {
    fn frame(&self) -> &Frame;

    fn cells(&self, field: &Field) -> Result<Cells<'_>>;

    /// Adds the spans at `rows`, which rise, to `out` in that order.
    fn expand(&self, rows: &[u32], out: &mut Rows) -> Result<()>;
}

pub(crate) struct Trace {
    pub id: TraceId,
    pub key: Key,
    pub rows: Range<u32>,
}

/// Ids and times.
#[derive(Default)]
pub(crate) struct Frame {
    pub traces: Vec<Trace>,
    /// Eight bytes for each row, and then for each parent that is not among the rows.
    pub ids: Bytes,
    /// Positions in `ids`.
    pub parents: Vec<u32>,
    pub starts: Vec<i64>,
    pub ends: Vec<i64>,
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

/// One field of every row of a source.
#[derive(Default)]
pub(crate) struct Cells<'a> {
    /// Where each row's codes end. Empty if no row has the field.
    pub ends: Vec<u32>,
    /// Positions in `shared` followed by `own`.
    pub codes: Vec<u32>,
    /// For a field of events or links, which of the row's each code belongs to.
    pub items: Vec<u32>,
    pub shared: Option<&'a Values>,
    pub own: Values,
}

impl Cells<'_> {
    #[inline(always)]
    pub fn of(&self, row: usize) -> &[u32] {
        codes_of(&self.ends, &self.codes, row)
    }

    pub fn code_count(&self) -> usize {
        self.shared.map_or(0, Values::len) + self.own.len()
    }

    #[inline(always)]
    pub fn value(&self, code: u32) -> (Type, &[u8]) {
        let (values, code) = match self.shared {
            Some(shared) if (code as usize) < shared.len() => (shared, code),
            shared => (&self.own, code - shared.map_or(0, Values::len) as u32),
        };
        (values.kind(code), values.bytes(code))
    }
}

#[inline(always)]
pub(crate) fn codes_of<'a>(ends: &[u32], codes: &'a [u32], row: usize) -> &'a [u32] {
    let Some(&end) = ends.get(row) else { return &[] };
    &codes[row.checked_sub(1).map_or(0, |previous| ends[previous]) as usize..end as usize]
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
        Filter::Root => rows.retain(|&row| frame.id(frame.parents[row as usize]) == 0),
        Filter::Duration { min_nanos, max_nanos } => rows.retain(|&row| {
            let nanos = duration_nanos(frame.starts[row as usize], frame.ends[row as usize]);
            (*min_nanos..=*max_nanos).contains(&nanos)
        }),
        Filter::Field(field, test) => {
            let cells = source.cells(field)?;
            let absence_passes = test.passes_without(field);
            let mut verdicts = vec![None; cells.code_count()];
            rows.retain(|&row| match cells.of(row as usize) {
                [] => absence_passes,
                codes => codes.iter().any(|&code| {
                    *verdicts[code as usize].get_or_insert_with(|| {
                        let (kind, bytes) = cells.value(code);
                        test.passes(Value::read(kind, bytes))
                    })
                }),
            });
        }
    }
    Ok(())
}

/// A stretch of rows as a source.
pub(crate) struct RowSource {
    all: Arc<Rows>,
    range: Range<usize>,
    frame: Frame,
}

impl RowSource {
    pub fn new(all: Arc<Rows>, range: Range<usize>) -> Self {
        let mut frame = Frame::default();
        let (mut ids, mut parent_ids) = (Vec::new(), Vec::new());
        all.prefetch(&all.rows[range.clone()]);
        for (index, row) in (0..).zip(&all.rows[range.clone()]) {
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
        Self { all, range, frame: Frame { ids: ids.into(), ..frame } }
    }
}

impl Source for RowSource {
    fn frame(&self) -> &Frame {
        &self.frame
    }

    fn cells(&self, field: &Field) -> Result<Cells<'_>> {
        let catalog = &self.all.catalog;
        let is_wanted =
            |place: Place, key: &[u8]| place == field.place && key == field.key.as_bytes();
        let (mut cells, mut own) = (Cells::default(), Interner::default());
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
                let (mut values, mut next) = (self.all.span(row).values, 0);
                let mut values = std::iter::from_fn(|| take_sized(&mut values));
                for &(position, kind, item) in &*wanted {
                    cells.items.extend(field.place.item_opener().map(|_| item));
                    cells.codes.push(own.intern(kind, values.nth(position - next).unwrap_or(&[])));
                    next = position + 1;
                }
            }
            cells.ends.push(cells.codes.len() as u32);
        }
        Ok(Cells { own: own.values, ..cells })
    }

    fn expand(&self, rows: &[u32], out: &mut Rows) -> Result<()> {
        let (catalog, mut buffer) = (&self.all.catalog, Vec::new());
        for row in rows.iter().map(|&row| &self.all.rows[self.range.start + row as usize]) {
            let mut origin = |id| out.catalog.add_origin(catalog.origins.values.bytes(id));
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
