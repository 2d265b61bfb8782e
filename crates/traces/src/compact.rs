//! Merges files into a segment, service by service. This joins the pieces of each trace, drops
//! repeats, and spreads the cost of the dictionaries over more spans.
//!
//! A first pass reads only ids, to number the traces and rank their spans. The second writes.

mod copies;

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::{OptionFuture, try_join_all};
use itertools::Itertools;
use treering_columns::{Effort, Encoder, cursor::damaged};
use treering_core::{
    ErasedByTenant, FileBuilder, FileMeta, Key, KeyRange, KeySet, Result, Tenant, TimeRange,
    Timestamp,
};
use treering_files::{FileWriter, Files};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::copies::Copies;
use crate::{
    Filter,
    flush::LATE_NANOS,
    identity::sort_and_drop_repeats,
    index::lifetimes::Lifetime,
    names::Names,
    rows::{Header, Row, Rows},
    segment::{
        counts::{CountsWriter, counts_key},
        directory::{Directory, Section},
        stored::{Decoded, Fetched, LastDictionary, Stored},
        trace_table::{Census, SpanIds, TraceIds},
        writer::{SectionWriter, SegmentWriter},
    },
    service::Services,
    source::Frame,
    summary::{Counts, SEGMENT, Summary, key_hull},
};

/// What is fetched at a time, from all inputs.
const FETCH_BYTES: usize = 24 << 20;
/// Spans are sorted and written once this many more have been read, or this many bytes.
const BATCH_SPANS: usize = 16 << 10;
const BATCH_BYTES: usize = 8 << 20;
/// Past this, a service is written in pieces, and repeats between them are left to readers.
const MAX_HELD_BYTES: usize = 16 << 20;
/// Past either, all that waits is written, and the services begin again in a new dictionary.
const MAX_POOL_BYTES: usize = 96 << 20;
const MAX_CATALOG_BYTES: usize = 24 << 20;
/// A piece is one trace's spans of one service.
const PREFETCHED_PIECES: usize = 32;
const ROUNDS_PER_YIELD: usize = 16;
/// A tenant's spans are counted if it has this share of a segment. Others' are quickly read.
const COUNTED_TENANTS: u64 = 16;
/// Counts are left out if they take over this share of their section, and over this many bytes.
const MAX_COUNTS_SHARE: usize = 16;
const FREE_COUNTS_BYTES: usize = 16 << 10;

/// Writes one segment with the spans of `inputs` from `floor` on, unless all are erased.
/// `next` gives its level and sequence. Also returns its names, and its traces in order.
pub(crate) async fn merge_files(
    files: &Files,
    [inputs, neighbours]: [&[FileMeta]; 2],
    (floor, erased): (Timestamp, &ErasedByTenant),
    next: FileMeta,
    out: &FileWriter,
) -> Result<Option<(FileMeta, Names, Vec<(Key, Lifetime)>)>> {
    let mut main_start = Timestamp::MAX;
    let mut last_sequence = 0;
    for file in inputs {
        let summary = Summary::of(files, file)?;
        main_start = main_start.min(summary.main_start);
        last_sequence = last_sequence.max(summary.last_sequence);
    }
    let mut tenants = BTreeMap::<_, Vec<_>>::new();
    let opened = try_join_all(inputs.iter().map(|file| Stored::open(files, file))).await?;
    let floor_of =
        |tenant: &Tenant| erased.get(tenant).map_or(floor, |erased| erased.floor.max(floor));
    let has_spans = |stored: &Stored| {
        let floor = floor_of(&stored.section().tenant);
        stored.section().blocks.iter().any(|block| block.time.end > floor)
    };
    for stored in opened.into_iter().flatten().filter(has_spans) {
        tenants.entry(stored.section().tenant.clone()).or_default().push(stored);
    }

    let file = FileBuilder::default();
    let encoder = Encoder::new(Effort::Tight);
    let mut segment = SegmentWriter {
        file,
        encoder,
        names: Names::default(),
        dictionary_bytes: 0,
        traces: Vec::new(),
        workspace: files.workspace(),
    };
    let mut directory = Directory::default();
    let mut copies = Copies::new(neighbours, segment.workspace);
    let mut counted = Vec::new();
    for (tenant, sections) in tenants {
        let blocks = sections.iter().flat_map(|stored| &stored.section().blocks);
        let is_large = COUNTED_TENANTS * blocks.map(|block| u64::from(block.spans)).sum::<u64>()
            >= inputs.iter().map(|file| file.records).sum();
        let mut counts = if is_large { CountsWriter::both(segment.workspace) } else { Vec::new() };
        let start = segment.file.size();
        let late_before = main_start.plus_nanos(-LATE_NANOS);
        let traces = erased.get(&tenant).map(|erasure| erasure.traces()).unwrap_or_default();
        directory.sections.extend(
            merge_sections(
                &sections,
                (floor_of(&tenant), &traces),
                late_before,
                &mut segment,
                (&mut copies, &mut counts),
            )
            .await?,
        );
        // A small segment without counts would have its large neighbour read too.
        let beside = neighbours.iter().map(|file| file.size as usize / 4).max().unwrap_or(0);
        let room =
            FREE_COUNTS_BYTES.max(beside.max(segment.file.size() - start) / MAX_COUNTS_SHARE);
        for table in counts {
            let key = counts_key(tenant.seed(), table.by_name);
            let pages = table.encode(&mut segment.encoder);
            let pages = pages.filter(|pages| pages.iter().map(Vec::len).sum::<usize>() <= room);
            counted.extend(pages.map(|pages| (key, pages.map(|page| segment.file.push(&page)))));
        }
    }
    if directory.sections.is_empty() {
        return Ok(None);
    }
    let (minutes, shared, checked) = copies.check(files, neighbours, segment.file.size()).await?;
    let tag = inputs.iter().fold(0, |tag, file| xxh3_64_with_seed(file.name.as_bytes(), tag));
    let mut counts = Counts { minutes: Some(minutes), tenants: counted, tag, checked, shared };
    if let [only] = inputs
        && let before = Summary::of(files, only)?.counts
        && before.tag != 0
    {
        counts = Counts { minutes: counts.minutes, tenants: counts.tenants, ..before };
    }
    let SegmentWriter { mut file, names, dictionary_bytes, mut traces, .. } = segment;
    traces.sort_unstable();
    let (meta, summary) = directory.write(&names, Effort::Tight, &mut file);
    let keys = inputs.iter().map(|file| file.keys).reduce(key_hull).unwrap_or(KeyRange::ALL);
    let meta = FileMeta { kind: SEGMENT, keys, level: next.level, sequence: next.sequence, ..meta };
    let summary = Summary { last_sequence, dictionary_bytes, counts, ..summary };
    Ok(Some((out.put(file, summary.attach_to(meta)).await?, names, traces)))
}

/// An input's block, and whether its spans stay late.
#[derive(Clone, Copy)]
struct Step {
    input: usize,
    block: u32,
    late: bool,
}

async fn merge_sections(
    inputs: &[Stored],
    (floor, erased): (Timestamp, &KeySet),
    late_before: Timestamp,
    segment: &mut SegmentWriter,
    (copies, counts): (&mut Copies, &mut Vec<CountsWriter>),
) -> Result<Option<Section>> {
    let [fetch_bytes, batch_bytes, service_bytes, pool_bytes, catalog_bytes] =
        [FETCH_BYTES, BATCH_BYTES, MAX_HELD_BYTES, MAX_POOL_BYTES, MAX_CATALOG_BYTES]
            .map(|size| segment.workspace.scaled(size));
    let steps = inputs.iter().enumerate().flat_map(|(input, stored)| {
        (0..).zip(&stored.section().blocks).map(move |(block, entry)| Step {
            input,
            block,
            late: entry.late && entry.time.start < late_before,
        })
    });
    let mut steps: Vec<_> = steps.collect();
    let position = |step: &Step| {
        let entry = inputs[step.input].entry(step.block);
        (step.late, *entry.services.start(), entry.time.start)
    };

    // An input that is a segment has numbered its traces, and ranked parents, in its own way.
    let each = inputs.iter().map(|stored| async {
        OptionFuture::from(stored.traces().map(|traces| traces.ids(traces.all_pages())))
            .await
            .transpose()
    });
    let trace_ids = try_join_all(each).await?;
    let mut census = Census::default();
    let mut has_spans = false;
    let mut censuses: Vec<_> =
        inputs.iter().map(|stored| stored.traces().map(|_| Census::default())).collect();
    let mut blocks = Blocks::new(inputs, &trace_ids, &steps, false, fetch_bytes);
    while let Some((step, decoded, named)) = blocks.next().await? {
        let frame = named.as_ref().unwrap_or(decoded.frame());
        if frame.time.start >= floor && erased.is_empty() {
            has_spans = true;
            census.add(frame);
        } else {
            let kept = frame.traces.iter().filter(|trace| !erased.contains(trace.key));
            let mut rows = kept.flat_map(|trace| trace.rows.clone()).collect();
            frame.narrow_to(TimeRange::new(floor, Timestamp::MAX), &mut rows);
            has_spans |= !rows.is_empty();
            census.add(&frame.select(&rows));
        }
        censuses[step.input].iter_mut().for_each(|input_census| input_census.add(frame));
    }
    if !has_spans {
        return Ok(None);
    }
    let ids = census.finish().await;
    let mut own_ids = Vec::new();
    for input_census in censuses {
        own_ids.push(input_census.unwrap_or_default().finish().await);
    }

    steps.sort_by_key(position);
    let out = SectionWriter::new(segment, inputs[0].section().tenant.clone(), &ids);
    let mut pool = Pool {
        out,
        ids: &ids,
        all: Rows::default(),
        services: Services::default(),
        waiting: Vec::new(),
        copies,
        counts,
        service_bytes,
    };
    let mut blocks = Blocks::new(inputs, &trace_ids, &steps, true, fetch_bytes);
    let mut ahead = &steps[..];
    let mut fresh = 0;
    let mut held_bytes = 0;
    while let Some((step, decoded, named)) = blocks.next().await? {
        let rows: Vec<_> = (0..decoded.frame().len() as u32).collect();
        let added = decoded.expand(&rows, &mut pool.all).and_then(|()| {
            if let Some(mut frame) = named {
                frame.find_parents(&own_ids[step.input])?;
                pool.all.set_headers(&frame);
            }
            pool.take_new_rows(floor, erased)
        });
        added.map_err(|error| inputs[step.input].blame(error))?;
        ahead = &ahead[1..];
        fresh += rows.len();
        // No unread block has a service below the frontier.
        let frontier = ahead.first().map(position).filter(|next| next.0 == step.late);
        if frontier.is_none()
            || fresh >= BATCH_SPANS
            || pool.memory_bytes() >= held_bytes + batch_bytes
        {
            pool.write(step.late, frontier.map(|(_, service, _)| service)).await;
            if pool.memory_bytes() > pool_bytes || pool.all.catalog.memory_bytes() > catalog_bytes {
                pool.empty(step.late).await;
            }
            fresh = 0;
            held_bytes = pool.memory_bytes();
        }
    }
    Ok(Some(pool.out.finish().await))
}

/// Decodes blocks in a given order, and fetches them ahead.
struct Blocks<'a> {
    inputs: &'a [Stored],
    ids: &'a [Option<TraceIds>],
    steps: &'a [Step],
    wants_values: bool,
    fetch_bytes: usize,
    fetched: Vec<std::vec::IntoIter<Fetched>>,
    dictionaries: Vec<LastDictionary>,
}

impl<'a> Blocks<'a> {
    fn new(
        inputs: &'a [Stored],
        ids: &'a [Option<TraceIds>],
        steps: &'a [Step],
        wants_values: bool,
        fetch_bytes: usize,
    ) -> Self {
        let fetched = inputs.iter().map(|_| Default::default()).collect();
        Self {
            inputs,
            ids,
            steps,
            wants_values,
            fetch_bytes,
            fetched,
            dictionaries: vec![None; inputs.len()],
        }
    }

    /// With a block that numbers its traces comes a copy of its frame that names them.
    async fn next(&mut self) -> Result<Option<(Step, Decoded, Option<Frame>)>> {
        let Some(&step) = self.steps.first() else { return Ok(None) };
        if self.fetched[step.input].len() == 0 {
            self.fetch().await?;
        }
        self.steps = &self.steps[1..];
        let stored = &self.inputs[step.input];
        let last = &mut self.dictionaries[step.input];
        let fetched = self.fetched[step.input].next().expect("each step is fetched");
        let decoded =
            stored.decode(fetched, &Filter::All, last).map_err(|error| stored.blame(error))?;
        let decoded = decoded.expect("every span passes");
        let mut named = None;
        if let Some(ids) = &self.ids[step.input] {
            ids.name(named.insert(decoded.frame().clone())).map_err(|error| stored.blame(error))?;
        }
        tokio::task::yield_now().await;
        Ok(Some((step, decoded, named)))
    }

    async fn fetch(&mut self) -> Result<()> {
        let mut blocks = vec![Vec::new(); self.inputs.len()];
        let mut bytes = 0;
        for step in self.steps {
            let entry = self.inputs[step.input].entry(step.block);
            blocks[step.input].push(step.block);
            bytes += entry.front.length as usize + entry.values.length as usize;
            if bytes >= self.fetch_bytes {
                break;
            }
        }
        let wants_values = self.wants_values;
        let each = self
            .inputs
            .iter()
            .zip(&blocks)
            .map(|(input, blocks)| input.fetch(blocks, move |_| wants_values));
        self.fetched = try_join_all(each).await?.into_iter().map(Vec::into_iter).collect();
        Ok(())
    }
}

/// The spans that have been read and not yet written.
struct Pool<'a> {
    out: SectionWriter<'a>,
    ids: &'a SpanIds,
    all: Rows,
    services: Services,
    /// Each after its service and its trace's number.
    waiting: Vec<(u64, Row)>,
    copies: &'a mut Copies,
    counts: &'a mut Vec<CountsWriter>,
    /// Past this, a service is written in pieces.
    service_bytes: usize,
}

impl Pool<'_> {
    fn memory_bytes(&self) -> usize {
        let buffers = self.all.buffers.iter().map(Bytes::len);
        self.all.catalog.memory_bytes() + size_of_val(&self.waiting[..]) + buffers.sum::<usize>()
    }

    async fn empty(&mut self, late: bool) {
        self.write(late, None).await;
        self.out.end_catalog();
        (self.all, self.services) = Default::default();
    }

    fn take_new_rows(&mut self, floor: Timestamp, erased: &KeySet) -> Result<()> {
        self.services.catch_up(&self.all.catalog);
        let Rows { rows, buffers, .. } = &mut self.all;
        let header = |row: &Row| Header::read(&buffers[row.buffer as usize][row.offset as usize..]);
        rows.retain(|row| header(row).start >= floor && !erased.contains(row.key));
        let pieces = rows.chunk_by(|a, b| header(a).trace_id == header(b).trace_id).collect_vec();
        // In a loop of their own, these look-ups wait for memory side by side.
        let traces = pieces.iter().map(|piece| self.ids.number(&header(&piece[0]).trace_id));
        let traces = traces.collect_vec();
        for (piece, trace) in pieces.into_iter().zip(traces) {
            let trace = u64::from(trace.ok_or_else(|| damaged("a trace's id"))?);
            let order = |row: &Row| u64::from(self.services.of(row.shared.resource)) << 32 | trace;
            self.waiting.extend(piece.iter().map(|row| (order(row), *row)));
        }
        self.all.rows.clear();
        Ok(())
    }

    /// Writes the services below `frontier`, and that one too if it is large.
    async fn write(&mut self, late: bool, frontier: Option<u32>) {
        let service = |order: u64| (order >> 32) as u32;
        let of_frontier =
            self.waiting.iter().filter(|(order, _)| Some(service(*order)) == frontier);
        let is_large =
            of_frontier.map(|(_, row)| row.length as usize).sum::<usize>() > self.service_bytes;
        let end = frontier.map_or(u64::MAX, |frontier| u64::from(frontier) + u64::from(is_large));
        let mut ready = self.waiting.extract_if(.., |(order, _)| *order >> 32 < end).collect_vec();
        ready.sort_unstable_by_key(|&(order, _)| order);
        let mut spans = Vec::new();
        let mut rows = Vec::new();
        let pieces = ready.chunk_by(|a, b| a.0 == b.0).collect_vec();
        let mut last_name = None;
        for (round, pieces) in pieces.chunks(PREFETCHED_PIECES).enumerate() {
            self.ids.prefetch(pieces.iter().map(|piece| piece[0].0 as u32));
            rows.clear();
            rows.extend(
                pieces
                    .iter()
                    .flat_map(|piece| piece.iter().take(PREFETCHED_PIECES))
                    .map(|&(_, row)| row),
            );
            self.all.prefetch(&rows);
            for piece in pieces {
                spans.clear();
                spans.extend(piece.iter().map(|(_, row)| self.all.span(row)));
                sort_and_drop_repeats(&self.all.catalog, &mut spans, |span| *span);
                for span in &spans {
                    let has_twin = self.ids.twins.contains(&span.header.span_id);
                    self.copies.add(service(piece[0].0), &span.header, has_twin);
                    let name = self.services.name_of(span.shared.resource);
                    let is_new = last_name.replace(name) != Some(name);
                    for counts in self.counts.iter_mut() {
                        if is_new {
                            counts.service(self.services.names.values.bytes(name));
                        }
                        counts.add(*span);
                    }
                }
                self.out.write(
                    &self.all.catalog,
                    (late, service(piece[0].0)),
                    piece[0].0 as u32,
                    &spans,
                );
            }
            if round.is_multiple_of(ROUNDS_PER_YIELD) {
                tokio::task::yield_now().await;
            }
        }
        let mut is_used = vec![false; self.all.buffers.len()];
        self.waiting.iter().for_each(|(_, row)| is_used[row.buffer as usize] = true);
        for (buffer, _) in self.all.buffers.iter_mut().zip(is_used).filter(|(_, is_used)| !is_used)
        {
            *buffer = Bytes::new();
        }
    }
}
