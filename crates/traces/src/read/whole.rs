//! Reads every field of all spans of some services and times, for a scan.

use std::{ops::RangeInclusive, sync::Arc};

use futures::future::try_join_all;
use treering_core::{Charge, KeySet, Result, TimeRange, Timestamp, budget::give_way};
use treering_engine::Snapshot;

use super::{
    Detail, Extract, Hits, Reader, Spans, Wish,
    extract::extract,
    gather::unflushed_spans,
    hits::{Keys, keep_traces},
    name_traces,
    prune::Pruner,
    snapshots,
    spans::may_have_ties,
};
use crate::{
    Field, Filter, Place, TraceId, Value,
    head::Wanted,
    record::Record,
    rows::Rows,
    segment::{stored::Stored, trace_table::Census},
    service::{ALL_SERVICES, narrow_to_services},
    source::RowSource,
    summary::has_spans,
};

/// Unflushed spans are sized in runs of this many, by their starts.
const UNFLUSHED_RUN_SPANS: usize = 256;

/// At most how many wanted spans a block has, and where they lie.
pub struct BlockSize {
    pub services: RangeInclusive<u32>,
    pub time: TimeRange,
    pub spans: u64,
    /// Compressed, and 0 if the spans are unflushed.
    pub stored_bytes: u64,
}

/// Spans with all their fields, each once.
pub struct WholeSpans(Arc<RowSource>);

pub struct WholeSpan<'a> {
    pub trace_id: TraceId,
    pub span_id: u64,
    /// 0 where there is none.
    pub parent_id: u64,
    pub start: Timestamp,
    /// Negative if it ends before it starts.
    pub duration_nanos: i64,
    pub fields: Entries<'a>,
    pub resource: Entries<'a>,
    pub scope: Entries<'a>,
}

/// The fields of a span, resource or scope, in the order sent.
#[derive(Clone, Copy)]
pub struct Entries<'a> {
    /// Among some [`WholeSpans`], resources and scopes that share this are equal, and spans have the same places and keys.
    pub number: u32,
    record: Record<'a>,
}

impl<'a> Entries<'a> {
    pub fn keys(self) -> impl Iterator<Item = (Place, &'a str)> {
        self.record.entries().map(|(place, key, _)| (place, key))
    }

    #[inline]
    pub fn values(self) -> impl Iterator<Item = (Place, Value<'a>)> {
        self.record.cells().map(|(slot, bytes)| (slot.place, Value::read(slot.kind, bytes)))
    }
}

/// The blocks of one section that may have wanted spans, each with their times.
struct Section {
    stored: Stored,
    blocks: Vec<(u32, TimeRange)>,
}

impl Reader {
    /// Covers every span that starts in `time` and passes the filter. It reads only indexes.
    pub async fn block_sizes(&self, filter: Filter, time: TimeRange) -> Result<Vec<BlockSize>> {
        let filter = filter.and(&self.visible);
        let wanted = Wanted::Matches { filter: filter.clone(), fields: Vec::new(), newest: None };
        let mut sizes = Vec::new();
        for (snapshot, head) in snapshots(&self.shard, time, &wanted).await? {
            let mut starts = head.matches.starts.clone();
            starts.sort_unstable();
            sizes.extend(starts.chunks(UNFLUSHED_RUN_SPANS).map(|run| BlockSize {
                services: ALL_SERVICES,
                time: TimeRange::around(run.iter().copied()),
                spans: run.len() as u64,
                stored_bytes: 0,
            }));
            for Section { stored, blocks } in self.sections(&snapshot, &filter, time).await? {
                sizes.extend(blocks.into_iter().map(|(block, time)| {
                    let entry = stored.entry(block);
                    let stored_bytes =
                        u64::from(entry.front.length) + u64::from(entry.values.length);
                    let services = entry.services.clone();
                    BlockSize { services, time, spans: entry.spans.into(), stored_bytes }
                }));
            }
        }
        Ok(sizes)
    }

    /// The spans of some services that start in `time` and pass the filter.
    pub async fn whole_spans(
        &self,
        filter: Filter,
        services: RangeInclusive<u32>,
        time: TimeRange,
    ) -> Result<WholeSpans> {
        let filter = &filter.and(&self.visible);
        let mut found = Vec::new();
        for (snapshot, head) in snapshots(&self.shard, time, &Wanted::Whole(filter.clone())).await?
        {
            let time = time.intersect(snapshot.bounds.time);
            let services = services.clone();
            let wish = &Wish { filter, time, services, traces: None, detail: Detail::Whole };
            let sections = self.sections(&snapshot, filter, time).await?;
            let each = sections.iter().map(|section| self.read_section(section, wish));
            let mut of_database = try_join_all(Vec::from_iter(each)).await?.concat();
            if let Some(mut hits) = unflushed_spans(self.query(), head)? {
                hits.source.frame().narrow_to(time, &mut hits.rows);
                if wish.services != ALL_SERVICES {
                    let column = hits.source.column(&Field::service())?;
                    narrow_to_services(&column, &wish.services, &mut hits.rows);
                }
                of_database.push(hits);
            }
            let keys = self.keys_in(&snapshot);
            keep_traces(&mut of_database, |key| keys.contains(key));
            found.append(&mut of_database);
        }
        let may_repeat = may_have_ties(&found);
        let mut all = Rows::default();
        let mut charge = Charge::new(self.query());
        for hits in found {
            hits.expand(&hits.rows, &mut all, &mut charge)?;
            give_way().await;
        }
        if may_repeat {
            all.sort_and_drop_repeats();
        }
        Ok(WholeSpans(Arc::new(RowSource { charge, ..RowSource::new(all) })))
    }

    fn keys_in(&self, snapshot: &Snapshot) -> KeySet {
        self.shard.keys.clip(snapshot.bounds.keys).without(&snapshot.erased.traces())
    }

    async fn sections(
        &self,
        snapshot: &Snapshot,
        filter: &Filter,
        time: TimeRange,
    ) -> Result<Vec<Section>> {
        let time = time.intersect(snapshot.bounds.time);
        let keys = &self.keys_in(snapshot);
        let pruner = &Pruner::new(filter);
        let files = (snapshot.list.iter())
            .filter(|file| has_spans(file) && file.time.overlaps(time) && keys.overlaps(file.keys));
        let each = files.map(|file| async move {
            self.query().record(|stats| stats.files_read += 1);
            let mut sections = Vec::new();
            for stored in Stored::open(&snapshot.files, file).await? {
                if stored.section().tenant == *self.query().tenant() {
                    let blocks = pruner.blocks(&stored, keys, time).await?;
                    sections.push(Section { stored, blocks });
                }
            }
            Result::<_>::Ok(sections)
        });
        Ok(try_join_all(Vec::from_iter(each)).await?.into_iter().flatten().collect())
    }

    async fn read_section(&self, section: &Section, wish: &Wish<'_>) -> Result<Vec<Hits>> {
        let stored = &section.stored;
        let is_wanted = |&block: &u32| {
            let services = &stored.entry(block).services;
            services.start() <= wish.services.end() && wish.services.start() <= services.end()
        };
        let blocks = Vec::from_iter(section.blocks.iter().map(|block| block.0).filter(is_wanted));
        let mut extracts = extract(self.query(), stored, &blocks, wish).await?;
        name_traces(stored, &mut extracts).await?;
        self.find_parents(stored, &mut extracts).await?;
        Ok(extracts.into_iter().map(Extract::into_hits).collect())
    }

    /// A segment names a parent in another service by its rank among the trace's span ids. Those are in
    /// the fronts of blocks, so no other span's values are read.
    async fn find_parents(&self, stored: &Stored, extracts: &mut [Extract]) -> Result<()> {
        let frames = extracts.iter().map(|extract| &extract.frame);
        let keys = Keys::from_iter(frames.flat_map(|frame| frame.traces_with_ranked_parents()));
        let Some(table) = stored.traces().filter(|_| !keys.is_empty()) else { return Ok(()) };
        let (traces, blocks) = table.locate(&keys).await?;
        let wish = Wish { traces: Some(&traces), ..Wish::every_span(Detail::Fields(&[])) };
        let mut relatives = extract(self.query(), stored, &blocks, &wish).await?;
        name_traces(stored, &mut relatives).await?;
        let mut census = Census::default();
        relatives.into_iter().for_each(|extract| census.add(&extract.frame));
        let ids = census.finish().await;
        for extract in extracts {
            extract.frame.find_parents(&ids).map_err(|error| stored.blame(error))?;
        }
        Ok(())
    }
}

impl WholeSpans {
    pub fn count(&self) -> usize {
        self.0.all.rows.len()
    }

    #[inline]
    pub fn get(&self, position: usize) -> WholeSpan<'_> {
        let all = &self.0.all;
        let span = all.span(&all.rows[position]);
        let origin = |number| Entries { number, record: all.catalog.origin(number) };
        let layout = span.shared.layout;
        let record = Record { layout: all.catalog.layout(layout), values: span.values };
        WholeSpan {
            trace_id: span.header.trace_id,
            span_id: span.header.span_id,
            parent_id: span.header.parent_id,
            start: span.header.start,
            duration_nanos: span.header.end.wrapping_sub(span.header.start.0),
            fields: Entries { number: layout, record },
            resource: origin(span.shared.resource),
            scope: origin(span.shared.scope),
        }
    }

    /// The same spans as columns, and for each of their rows its position here.
    pub async fn columns(
        &self,
        query: &treering_core::Query,
        fields: &[Field],
    ) -> Result<(Spans, Vec<u32>)> {
        let hits = Hits { source: self.0.clone(), rows: (0..self.count() as u32).collect() };
        let (spans, mut rows) = Spans::concatenate_noting_rows(query, &[hits], fields).await?;
        Ok((spans, rows.remove(0)))
    }
}
