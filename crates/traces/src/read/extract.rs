//! What a reader keeps of a block or a head: some of its spans, and only the fields that it wants.
//! So a query holds its matches, and not what it has scanned.

use std::{ops::RangeInclusive, sync::Arc};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use treering_core::{Charge, Key, Query, Result, TimeRange, budget};
use treering_files::Weigh;

use super::{Hits, Spans};
use crate::{
    Column, Field, Filter,
    rows::Rows,
    segment::stored::{Decoded, ScannedRows, Stored},
    service::{ALL_SERVICES, narrow_to_services},
    source::{Frame, RowSource, Source, Trace, narrow, not_asked_for},
};

/// What is fetched of a section at a time, and how many such fetches run ahead.
const FETCH_BYTES: usize = 8 << 20;
const FETCHES_AHEAD: usize = 2;
/// Under one row in this many of a flushed block are parsed alone, and no column is kept.
const SPARSE_SHARE: usize = 16;

/// What to keep of each span.
#[derive(Clone, Copy)]
pub(crate) enum Detail<'a> {
    Fields(&'a [Field]),
    /// Enough to compare it with one that may be a repeat.
    Whole,
}

/// The spans that a reader wants of some blocks.
#[derive(Clone)]
pub(crate) struct Wish<'a> {
    pub filter: &'a Filter,
    pub time: TimeRange,
    pub services: RangeInclusive<u32>,
    /// Keys, or in a segment the numbers that stand for them.
    pub traces: Option<&'a foldhash::HashSet<Key>>,
    pub detail: Detail<'a>,
}

impl<'a> Wish<'a> {
    pub fn every_span(detail: Detail<'a>) -> Self {
        Self {
            filter: &Filter::All,
            time: TimeRange::ALL,
            services: ALL_SERVICES,
            traces: None,
            detail,
        }
    }

    fn cuts(&self, services: &RangeInclusive<u32>) -> bool {
        !self.services.contains(services.start()) || !self.services.contains(services.end())
    }

    fn needs_values(&self, stored: &Stored, block: u32, may_have_root: bool) -> bool {
        let Detail::Fields(fields) = self.detail else { return true };
        let mut tests = Vec::new();
        let is_cut = self.cuts(&stored.entry(block).services);
        self.filter.tests(&mut tests);
        let service = is_cut.then(Field::service);
        let mut read = tests.iter().map(|test| test.0).chain(fields).chain(&service);
        read.any(|field| match field.of_any_span() {
            Some(field) => may_have_root && !stored.is_in_front(block, &field),
            None => !stored.is_in_front(block, field),
        })
    }

    /// The rows of the wanted traces and times.
    fn rows(&self, frame: &Frame) -> Vec<u32> {
        let mut rows = match self.traces {
            None => (0..frame.len() as u32).collect(),
            Some(keys) => {
                let wanted = frame.traces.iter().filter(|trace| keys.contains(&trace.key));
                wanted.flat_map(|trace| trace.rows.clone()).collect()
            }
        };
        frame.narrow_to(self.time, &mut rows);
        rows
    }

    fn narrow(&self, source: &dyn Source, is_cut: bool, rows: &mut Vec<u32>) -> Result<()> {
        narrow(source, self.filter, rows)?;
        if is_cut && !rows.is_empty() {
            narrow_to_services(&*source.column(&Field::service())?, &self.services, rows);
        }
        Ok(())
    }
}

pub(crate) struct Extract {
    pub frame: Frame,
    columns: Vec<(Field, Arc<Column>)>,
    /// The whole spans. Their headers may be out of date, so read those in `frame`.
    whole: Option<Rows>,
    charge: Charge,
}

impl Extract {
    fn new(
        query: &Query,
        frame: Frame,
        columns: Vec<(Field, Arc<Column>)>,
        whole: Option<Rows>,
    ) -> Result<Self> {
        let mut charge = Charge::new(query);
        let of_columns = columns.iter().map(|(_, column)| column.weight_bytes());
        charge.add(
            frame.memory_bytes()
                + of_columns.sum::<usize>()
                + whole.as_ref().map_or(0, Rows::memory_bytes),
        )?;
        Ok(Self { frame, columns, whole, charge })
    }

    /// Some rows of a source, which rise.
    pub fn of(query: &Query, source: &dyn Source, rows: &[u32], detail: Detail) -> Result<Self> {
        let frame = source.frame().select(rows);
        let mut whole = Rows::default();
        let Detail::Fields(fields) = detail else {
            source.expand(rows, &mut whole)?;
            return Self::new(query, frame, Vec::new(), Some(whole));
        };
        let columns = fields.iter().map(|field| {
            let all = match field.of_any_span() {
                Some(stored) if source.frame().has_root(rows) => source.column(&stored)?,
                Some(_) => Arc::default(),
                None => source.column(field)?,
            };
            let is_all = rows.len() == source.frame().len();
            Ok((field.clone(), if is_all { all } else { Arc::new(all.select(rows)) }))
        });
        Self::new(query, frame, columns.collect::<Result<_>>()?, None)
    }

    /// A head's matches.
    pub fn of_spans(query: &Query, spans: Spans, fields: &[Field]) -> Result<Self> {
        let count = spans.starts.len() as u32;
        let seed = query.tenant().seed();
        let traces = spans.traces.into_iter().map(|(id, rows)| Trace {
            id,
            key: Key::trace(seed, &id),
            rows: rows.start as u32..rows.end as u32,
        });
        let ids = spans.span_ids.iter().chain(&spans.parent_ids).map(|id| id.to_be_bytes());
        let ends = spans.starts.iter().zip(spans.durations_nanos);
        let mut frame = Frame {
            traces: traces.collect(),
            ids: ids.collect::<Vec<_>>().into_flattened().into(),
            parents: (count..2 * count).collect(),
            ends: ends.map(|(start, nanos)| start.0.wrapping_add_unsigned(nanos)).collect(),
            starts: spans.starts.iter().map(|start| start.0).collect(),
            ..Frame::default()
        };
        frame.find_time();
        let columns = fields.iter().cloned().zip(spans.columns.into_iter().map(Arc::new));
        Self::new(query, frame, columns.collect(), None)
    }

    /// `None` if the block has no wanted span.
    fn of_block(
        query: &Query,
        stored: &Stored,
        block: u32,
        decoded: Decoded,
        wish: &Wish,
    ) -> Result<Option<Self>> {
        let mut rows = wish.rows(decoded.frame());
        let is_cut = wish.cuts(&stored.entry(block).services);
        query.record(|stats| stats.records_scanned += rows.len() as u64);
        let (parsed, scanned);
        let source: &dyn Source = match &decoded {
            Decoded::Trees(trees) => trees,
            Decoded::Rows(front, None) => &**front,
            Decoded::Rows(front, _)
                if !wish.needs_values(stored, block, front.frame.has_root(&rows)) =>
            {
                &**front
            }
            Decoded::Rows(front, Some(values)) => {
                narrow(
                    &**front,
                    &wish.filter.relaxed(&|field| stored.is_in_front(block, field)),
                    &mut rows,
                )?;
                if rows.is_empty() {
                    return Ok(None);
                }
                if matches!(wish.detail, Detail::Fields(_))
                    && SPARSE_SHARE * rows.len() > front.frame.len()
                {
                    scanned =
                        ScannedRows { stored, block, front, values, plain: Default::default() };
                    &scanned
                } else {
                    let mut all = Rows::default();
                    decoded.expand(&rows, &mut all)?;
                    rows = (0..rows.len() as u32).collect();
                    parsed = RowSource::new(all);
                    &parsed
                }
            }
        };
        wish.narrow(source, is_cut, &mut rows)?;
        match (&decoded, wish.detail) {
            _ if rows.is_empty() => Ok(None),
            (Decoded::Trees(_), Detail::Whole) => {
                let mut whole = Rows::default();
                decoded.expand(&rows, &mut whole)?;
                Self::new(query, source.frame().select(&rows), Vec::new(), Some(whole)).map(Some)
            }
            _ => Self::of(query, source, &rows, wish.detail).map(Some),
        }
    }

    pub fn without_values(self) -> Self {
        Self { whole: None, ..self }
    }

    pub fn into_hits(self) -> Hits {
        let rows = (0..self.frame.len() as u32).collect();
        let source: Arc<dyn Source> = match self {
            Self { whole: Some(mut all), frame, charge, .. } => {
                all.set_headers(&frame);
                Arc::new(RowSource { all, frame, charge })
            }
            columns => Arc::new(columns),
        };
        Hits { source, rows }
    }
}

impl Source for Extract {
    fn frame(&self) -> &Frame {
        &self.frame
    }

    fn column(&self, field: &Field) -> Result<Arc<Column>> {
        let found = self.columns.iter().find(|(column_field, _)| column_field == field);
        found.map(|(_, column)| column.clone()).ok_or_else(not_asked_for)
    }
}

/// The wanted spans of some blocks. A segment's traces are still only numbered.
pub(crate) async fn extract(
    query: &Query,
    stored: &Stored,
    blocks: &[u32],
    wish: &Wish<'_>,
) -> Result<Vec<Extract>> {
    extract_as(query, stored, blocks, wish, |whole| whole).await
}

/// Holds only what `keep` leaves of each block.
pub(crate) async fn extract_as(
    query: &Query,
    stored: &Stored,
    blocks: &[u32],
    wish: &Wish<'_>,
    keep: fn(Extract) -> Extract,
) -> Result<Vec<Extract>> {
    let mut bytes = 0;
    let batches = blocks.split_inclusive(|&block| {
        let entry = stored.section().blocks.get(block as usize);
        bytes +=
            entry.map_or(0, |entry| entry.front.length as usize + entry.values.length as usize);
        bytes >= FETCH_BYTES && std::mem::take(&mut bytes) > 0
    });
    let wants_values = |block| wish.needs_values(stored, block, true);
    let fetches: Vec<_> = batches.map(|batch| stored.fetch(batch, wants_values).boxed()).collect();
    let mut fetches = stream::iter(fetches).buffered(FETCHES_AHEAD);
    let mut found = Vec::new();
    let mut dictionary = None;
    while let Some(batch) = fetches.try_next().await? {
        for fetched in batch {
            let block = fetched.block;
            let decoded = stored.decode(fetched, wish.filter, &mut dictionary);
            let extracted = decoded.and_then(|decoded| match decoded {
                Some(decoded) => Extract::of_block(query, stored, block, decoded, wish),
                None => Ok(None),
            });
            found.extend(extracted.map_err(|error| stored.blame(error))?.map(keep));
            budget::give_way().await;
        }
    }
    Ok(found)
}

/// Gives a segment's traces their ids and keys.
pub(crate) async fn name_traces(stored: &Stored, extracts: &mut [Extract]) -> Result<()> {
    let Some(traces) = stored.traces() else { return Ok(()) };
    let pages = traces.pages_of(extracts.iter().map(|extract| &extract.frame));
    let ids = traces.ids(pages).await?;
    extracts
        .iter_mut()
        .try_for_each(|extract| ids.name(&mut extract.frame))
        .map_err(|error| stored.blame(error))
}
