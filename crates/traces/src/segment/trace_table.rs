//! What a segment stores once for each trace, although its spans lie with their services.
//!
//! Traces are numbered in the order of their starts, and blocks hold only those numbers. A span
//! whose parent is of another service holds only that parent's rank among the trace's span ids.

use std::{ops::Range, sync::Arc};

use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use treering_columns::{Encoder, cursor::damaged, decode_bytes};
use treering_core::{Extent, FileBuilder, FileMeta, Key, Result};
use treering_files::{Files, Weigh};

use super::postings::{Extents, Postings, entry};
use crate::{
    TraceId,
    index::lifetimes::Lifetime,
    source::{Frame, distinct, duration_nanos},
    values::{Stream, put_integers},
};

const PAGE_TRACES: usize = 2048;
/// The trace index has already said that a key is here, so a stranger is rarely looked up.
const LOCATOR_SPARSITY: usize = 4;
const TRACES_PER_YIELD: usize = 1 << 14;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct TraceTable {
    ids: Extents,
    /// For each page of ids, the blocks that have each trace.
    blocks: Extents,
    /// From keys to pages, if there are several.
    pub locator: Postings,
}

/// A database's keys share their high bits.
fn locator_hash(key: Key) -> u64 {
    key.0.rotate_left(32)
}

struct IdPage(Vec<(TraceId, Key)>);

impl Weigh for IdPage {
    fn weight_bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }
}

/// Takes the high halves of some ids, and then the low.
pub(super) fn take_trace_ids(input: &mut &[u8], tenant_seed: u64) -> Result<Vec<(TraceId, Key)>> {
    let high = decode_bytes(input)?;
    let low = decode_bytes(input)?;
    let ids = high.as_chunks::<8>().0.iter().zip(low.as_chunks::<8>().0).map(|(high, low)| {
        let id = [*high, *low].as_flattened().try_into().expect("sixteen bytes");
        (id, Key::trace(tenant_seed, &id))
    });
    Ok(ids.collect())
}

/// Some of a table's pages of ids, by their position.
pub(crate) struct TraceIds(Vec<Option<Arc<IdPage>>>);

impl TraceIds {
    /// Gives ids and keys to traces that have their numbers in place of keys.
    pub fn name(&self, frame: &mut Frame) -> Result<()> {
        for trace in &mut frame.traces {
            let page = self.0.get(trace.key.0 as usize / PAGE_TRACES).and_then(Option::as_ref);
            let found = page.and_then(|page| page.0.get(trace.key.0 as usize % PAGE_TRACES));
            (trace.id, trace.key) = *found.ok_or_else(|| damaged("a trace's number"))?;
        }
        Ok(())
    }
}

/// A trace table, and the file that has it.
#[derive(Clone, Copy)]
pub(crate) struct TraceReader<'a> {
    pub table: &'a TraceTable,
    pub files: &'a Files,
    pub file: &'a FileMeta,
    pub tenant_seed: u64,
}

impl TraceReader<'_> {
    fn damaged(self) -> treering_core::Error {
        self.files.blame(self.file, damaged("a trace's number"))
    }

    fn extents(self, of: &Extents, pages: &[u32]) -> Result<Vec<Extent>> {
        pages.iter().map(|&page| of.get(page as usize).ok_or_else(|| self.damaged())).collect()
    }

    async fn id_pages(self, pages: &[u32]) -> Result<Vec<Arc<IdPage>>> {
        let decode =
            |_, bytes: bytes::Bytes| take_trace_ids(&mut &bytes[..], self.tenant_seed).map(IdPage);
        self.files.decoded_many(self.file, &self.extents(&self.table.ids, pages)?, decode).await
    }

    pub fn all_pages(self) -> Vec<u32> {
        (0..self.table.ids.len() as u32).collect()
    }

    /// The pages that have the traces of some frames.
    pub fn pages_of<'f>(self, frames: impl Iterator<Item = &'f Frame>) -> Vec<u32> {
        let count = self.table.ids.len();
        let traces = frames.flat_map(|frame| &frame.traces);
        let pages =
            traces.map(|trace| trace.key.0 as usize / PAGE_TRACES).filter(|&page| page < count);
        distinct(count, pages.map(|page| page as u32)).collect()
    }

    pub async fn ids(self, pages: Vec<u32>) -> Result<TraceIds> {
        let mut all = vec![None; self.table.ids.len()];
        for (&position, page) in pages.iter().zip(self.id_pages(&pages).await?) {
            all[position as usize] = Some(page);
        }
        Ok(TraceIds(all))
    }

    /// The numbers of the traces with these keys, each as a key, and their blocks in order.
    pub async fn locate(self, keys: &HashSet<Key>) -> Result<(HashSet<Key>, Vec<u32>)> {
        let Self { table, files, file, .. } = self;
        let count = self.table.ids.len();
        let pages = if count == 1 || keys.len() > 2 * count {
            self.all_pages()
        } else {
            let hashes: Vec<_> = keys.iter().map(|&key| locator_hash(key)).collect();
            table.locator.look_up(files, file, &hashes).await?
        };
        let lists = self.extents(&table.blocks, &pages)?;
        if count == 1 {
            // They are neighbours, so one request brings both.
            files.blocks(file, &[self.extents(&table.ids, &pages)?[0], lists[0]]).await?;
        }
        let (ids, lists) = futures::try_join!(self.id_pages(&pages), files.blocks(file, &lists))?;
        let mut numbers = HashSet::default();
        let mut blocks = Vec::new();
        for ((page, ids), list) in pages.into_iter().zip(ids).zip(lists) {
            let wanted: Vec<_> = ids.0.iter().positions(|(_, key)| keys.contains(key)).collect();
            numbers.extend(wanted.iter().map(|at| Key((page as usize * PAGE_TRACES + at) as u64)));
            take_blocks(&list, &wanted, &mut blocks).map_err(|error| files.blame(file, error))?;
        }
        Ok((numbers, blocks.into_iter().sorted_unstable().dedup().collect()))
    }
}

fn take_blocks(mut input: &[u8], mut traces: &[usize], out: &mut Vec<u32>) -> Result<()> {
    let Some(&last) = traces.last() else { return Ok(()) };
    let mut counts = Stream::take(&mut input)?;
    let mut gaps = Stream::take(&mut input)?;
    for trace in 0..=last {
        let is_wanted = traces[0] == trace;
        let mut block = 0u32;
        for _ in 0..counts.next()? {
            block = block.wrapping_add(gaps.next()? as u32);
            out.extend(is_wanted.then_some(block));
        }
        traces = &traces[usize::from(is_wanted)..];
    }
    Ok(())
}

struct Known {
    id: TraceId,
    start: i64,
    end: i64,
    /// The trace's stretch of the span ids. Until they are sorted, the end counts them.
    spans: Range<u32>,
}

/// Gathers the ids of some traces' spans.
#[derive(Default)]
pub(crate) struct Census {
    numbers: HashMap<TraceId, u32>,
    traces: Vec<Known>,
    /// Runs of `ids`, each as its trace and length.
    runs: Vec<(u32, u32)>,
    ids: Vec<u64>,
}

impl Census {
    pub fn add(&mut self, frame: &Frame) {
        for trace in &frame.traces {
            let number = *self.numbers.entry(trace.id).or_insert_with(|| {
                self.traces.push(Known {
                    id: trace.id,
                    start: i64::MAX,
                    end: i64::MIN,
                    spans: 0..0,
                });
                self.traces.len() as u32 - 1
            });
            let known = &mut self.traces[number as usize];
            let length = trace.rows.len() as u32;
            known.spans.end += length;
            for row in trace.rows.clone() {
                let start = frame.starts[row as usize];
                let nanos = duration_nanos(start, frame.ends[row as usize]);
                known.start = known.start.min(start);
                known.end = known.end.max(start.saturating_add_unsigned(nanos));
                self.ids.push(frame.id(row));
            }
            self.runs.push((number, length));
        }
    }

    pub async fn finish(self) -> SpanIds {
        let Self { mut numbers, mut traces, runs, ids: unsorted } = self;
        let mut end = 0;
        for Known { spans, .. } in &mut traces {
            let count = spans.end;
            *spans = end..end;
            end += count;
        }
        let mut ids = vec![0; unsorted.len()];
        let mut rest = &unsorted[..];
        for runs in runs.chunks(TRACES_PER_YIELD) {
            for &(trace, length) in runs {
                let (spans, run);
                spans = &mut traces[trace as usize].spans;
                (run, rest) = rest.split_at(length as usize);
                ids[spans.end as usize..][..run.len()].copy_from_slice(run);
                spans.end += length;
            }
            tokio::task::yield_now().await;
        }
        drop((unsorted, runs));
        let mut twins = HashSet::default();
        for traces in traces.chunks_mut(TRACES_PER_YIELD) {
            for Known { spans, .. } in traces {
                let span_ids = &mut ids[spans.start as usize..spans.end as usize];
                span_ids.sort_unstable();
                twins.extend(span_ids.array_windows().filter(|[a, b]| a == b).map(|pair| pair[0]));
                let mut kept = 0;
                for at in 0..span_ids.len() {
                    span_ids[kept] = span_ids[at];
                    kept += usize::from(kept == 0 || span_ids[kept - 1] != span_ids[kept]);
                }
                spans.end = spans.start + kept as u32;
            }
            tokio::task::yield_now().await;
        }
        traces.sort_unstable_by_key(|trace| (trace.start, trace.id));
        numbers.extend(traces.iter().map(|trace| trace.id).zip(0..));
        SpanIds { numbers, traces, ids, twins }
    }
}

/// Traces in the order of their starts, each with its distinct span ids in order.
pub(crate) struct SpanIds {
    numbers: HashMap<TraceId, u32>,
    traces: Vec<Known>,
    ids: Vec<u64>,
    /// The ids that some trace has more than once.
    pub twins: HashSet<u64>,
}

impl SpanIds {
    #[inline]
    pub fn number(&self, id: &TraceId) -> Option<u32> {
        self.numbers.get(id).copied()
    }

    #[inline]
    pub fn of(&self, number: u32) -> &[u64] {
        let spans = &self.traces[number as usize].spans;
        &self.ids[spans.start as usize..spans.end as usize]
    }

    /// Brings some traces' ids into the processor's cache, in loads that overlap.
    pub fn prefetch(&self, numbers: impl Iterator<Item = u32>) {
        let ends = numbers.map(|number| self.of(number)).flat_map(|ids| [ids.first(), ids.last()]);
        std::hint::black_box(ends.flatten().fold(0, |sum, id| sum ^ id));
    }

    pub fn lifetimes(&self, tenant_seed: u64) -> impl Iterator<Item = (Key, Lifetime)> {
        let each = self.traces.iter();
        each.map(move |trace| {
            (Key::trace(tenant_seed, &trace.id), Lifetime::new(trace.start, trace.end))
        })
    }

    pub fn span_count(&self) -> usize {
        self.ids.len()
    }

    /// Appends the table. `places` has each trace's number beside each of its blocks.
    pub async fn write(
        &self,
        mut places: Vec<(u32, u32)>,
        tenant_seed: u64,
        encoder: &mut Encoder,
        file: &mut FileBuilder,
    ) -> TraceTable {
        let mut table = TraceTable::default();
        let mut keys = Vec::new();
        let mut out = Vec::new();
        for (page, traces) in (0..).zip(self.traces.chunks(PAGE_TRACES)) {
            // Some tracers leave one half zero, or put the time in it.
            for half in [0..8, 8..16] {
                let bytes = traces.iter().flat_map(|trace| &trace.id[half.clone()]);
                encoder.bytes(&bytes.copied().collect_vec(), &mut out);
            }
            table.ids.push(file.push(&std::mem::take(&mut out)));
            let hashes =
                traces.iter().map(|trace| locator_hash(Key::trace(tenant_seed, &trace.id)));
            keys.extend(hashes.map(|hash| entry(hash, page)));
            tokio::task::yield_now().await;
        }
        places.sort_unstable_by_key(|&(trace, block)| u64::from(trace) << 32 | u64::from(block));
        places.dedup();
        let page_of = |place: &(u32, u32)| place.0 as usize / PAGE_TRACES;
        for places in places.chunk_by(|a, b| page_of(a) == page_of(b)) {
            let mut counts = Vec::new();
            let mut gaps = Vec::new();
            for blocks in places.chunk_by(|a, b| a.0 == b.0) {
                counts.push(blocks.len() as i64);
                let blocks = [0].into_iter().chain(blocks.iter().map(|place| i64::from(place.1)));
                gaps.extend(blocks.tuple_windows().map(|(previous, block)| block - previous));
            }
            put_integers(encoder, &counts, &mut out);
            put_integers(encoder, &gaps, &mut out);
            table.blocks.push(file.push(&std::mem::take(&mut out)));
            tokio::task::yield_now().await;
        }
        if table.ids.len() > 1 {
            table.locator = Postings::write(keys, table.ids.len(), LOCATOR_SPARSITY, file);
        }
        table
    }
}
