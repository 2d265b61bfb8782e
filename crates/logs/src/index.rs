//! The index of some blocks: their streams, where their columns lie, and the totals of each stream
//! in each block. A file has several, as partitions.

use std::{
    array,
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
};

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use treering_columns::{
    Effort, Encoder, MAX_ROWS, Numbers,
    cursor::{damaged, put_varint, take_count},
    decode_dictionary, decode_integers, decode_strings,
};
use treering_core::{Extent, Labels, Result, SERVICE_NAME, Tenant, TimeRange, Timestamp};
use treering_files::Weigh;

use crate::{
    block::{self, COLUMNS},
    signatures::Signatures,
    stream::{Stream, StreamId},
};

/// A reader of one service fetches and walks an index of about this size.
const PARTITION_STREAMS: usize = 512;
const PARTITION_RUNS: usize = 16 << 10;
/// A stream's share of an index, beside its labels: itself, their header and its signature.
const STREAM_BYTES: usize = size_of::<Stream>() + 32;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Index {
    pub streams: Vec<Stream>,
    pub blocks: Vec<BlockEntry>,
    pub runs: Vec<RunEntry>,
    #[serde(skip)]
    pub derived: Derived,
}

/// What [`Index::for_readers`] works out.
pub(crate) struct Derived {
    /// The streams, cut wherever tenant or service name changes, each with that service's hash.
    pub services: Vec<(u32, Range<usize>)>,
    /// The least and the greatest of those hashes.
    pub service_span: (u32, u32),
    pub time: TimeRange,
    /// For each block, covers the streams of its runs.
    pub block_streams: Vec<Range<u32>>,
    /// Tells it from every other index that this process has read.
    pub serial: u64,
    /// For each block, the rivals with which it was last found to share no entry. Requests that
    /// pass each other make many runs overlap, and few of them hold a repeat.
    pub cleared: Vec<AtomicU64>,
    label_bytes: usize,
    signatures: OnceLock<Signatures>,
}

impl Default for Derived {
    fn default() -> Self {
        let time = TimeRange::EMPTY;
        Self {
            services: Default::default(),
            service_span: Default::default(),
            time,
            block_streams: Default::default(),
            serial: Default::default(),
            cleared: Default::default(),
            label_bytes: Default::default(),
            signatures: Default::default(),
        }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct BlockEntry {
    /// An empty lane has the default extent, as has every column of a block in memory.
    pub columns: [Extent; COLUMNS],
    pub longest_id: u32,
    /// A bit for each ASCII character that the text spells as `\u00XX`.
    pub escapes: u128,
    /// Whether the block is large and of one service, so that compaction moves it as it is.
    pub settled: bool,
    /// Whether the keys of the block's filters are of lower case.
    pub folds_case: bool,
    /// The keys of its long ids, unless they are too many, until it is in a file.
    #[serde(skip)]
    pub long_ids: Option<Arc<Vec<u32>>>,
    /// The numbers in its text, if they are known, until it is in a file.
    #[serde(skip)]
    pub numbers: Option<Arc<Numbers>>,
    pub runs: Range<usize>,
}

/// One stream's entries in one block. There is at least one.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct RunEntry {
    pub stream: u32,
    pub row: u32,
    pub count: u32,
    pub first: Timestamp,
    pub last: Timestamp,
    pub line_bytes: u64,
}

impl RunEntry {
    #[inline]
    pub fn rows(&self) -> Range<usize> {
        self.row as usize..(self.row + self.count) as usize
    }

    #[inline]
    pub fn time(&self) -> TimeRange {
        TimeRange::inclusive(self.first, self.last)
    }
}

/// Builds an index block by block.
#[derive(Default)]
pub(crate) struct IndexBuilder {
    pub index: Index,
    numbers: hashbrown::HashMap<Stream, u32>,
}

impl IndexBuilder {
    pub fn push(&mut self, block: BlockEntry, runs: Vec<(Stream, RunEntry)>) {
        let start = self.index.runs.len();
        let index = &mut self.index;
        for (stream, run) in runs {
            let stream = *self.numbers.entry(stream).or_insert_with_key(|stream| {
                index.derived.label_bytes += stream.labels.packed().len();
                index.streams.push(stream.clone());
                index.streams.len() as u32 - 1
            });
            index.runs.push(RunEntry { stream, ..run });
        }
        index.blocks.push(BlockEntry { runs: start..index.runs.len(), ..block });
    }

    pub fn is_full(&self) -> bool {
        self.index.streams.len() >= PARTITION_STREAMS || self.index.runs.len() >= PARTITION_RUNS
    }
}

impl Index {
    #[must_use]
    pub fn for_readers(mut self) -> Self {
        static SERIALS: AtomicU64 = AtomicU64::new(0);
        let streams = &self.streams;
        let names = streams.iter().map(|s| (&s.tenant, s.labels.get(SERVICE_NAME)));
        let mut end = 0;
        let services = names.dedup_with_count().map(|(count, _)| {
            end += count;
            (streams[end - 1].id.service(), end - count..end)
        });
        let services: Vec<_> = services.collect();
        let span = services.iter().map(|(service, _)| *service).minmax().into_option();
        let streams_of = |block| {
            let streams = self.runs_of(block).iter().map(|run| run.stream).minmax();
            streams.into_option().map_or(0..0, |(first, last)| first..last + 1)
        };
        self.derived = Derived {
            block_streams: (0..self.blocks.len()).map(streams_of).collect(),
            services,
            service_span: span.unwrap_or_default(),
            time: self.runs.iter().map(RunEntry::time).fold(TimeRange::EMPTY, TimeRange::hull),
            serial: SERIALS.fetch_add(1, Ordering::Relaxed),
            cleared: self.blocks.iter().map(|_| AtomicU64::new(0)).collect(),
            label_bytes: streams.iter().map(|stream| stream.labels.packed().len()).sum(),
            signatures: OnceLock::new(),
        };
        self.streams.shrink_to_fit();
        self.runs.shrink_to_fit();
        self
    }

    /// The first reader that has a use for them makes them.
    pub fn signatures(&self) -> &Signatures {
        self.derived.signatures.get_or_init(|| {
            let mut signatures = Signatures::new(self.streams.len());
            for (at, stream) in self.streams.iter().enumerate() {
                signatures.add(at, stream.labels.iter());
            }
            signatures
        })
    }

    /// The memory that it holds, without its streams' labels.
    pub fn bytes_without_labels(&self) -> usize {
        STREAM_BYTES * self.streams.len() + size_of_val(&*self.blocks) + size_of_val(&*self.runs)
    }

    pub fn streams_and_runs(&self, block: usize) -> Vec<(Stream, RunEntry)> {
        self.runs_of(block).iter().map(|run| (self.stream_of(run).clone(), *run)).collect()
    }

    pub fn runs_of(&self, block: usize) -> &[RunEntry] {
        &self.runs[self.blocks[block].runs.clone()]
    }

    #[inline]
    pub fn stream_of(&self, run: &RunEntry) -> &Stream {
        &self.streams[run.stream as usize]
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut encoder = Encoder::new(Effort::Tight);
        let mut out = Vec::new();
        for count in [self.streams.len(), self.blocks.len(), self.runs.len()] {
            put_varint(&mut out, count as u64);
        }
        encode_streams(&self.streams, &mut encoder, &mut out);

        let mut blocks = |field: &dyn Fn(&BlockEntry) -> i64| {
            encoder.integers(&self.blocks.iter().map(field).collect::<Vec<_>>(), &mut out);
        };
        blocks(&|block| block.runs.len() as i64);
        blocks(&|block| block.longest_id.into());
        blocks(&|block| i64::from(block.settled) | i64::from(block.folds_case) << 1);
        blocks(&|block| block.escapes as i64);
        blocks(&|block| (block.escapes >> 64) as i64);
        for column in 0..COLUMNS {
            blocks(&|block| block.columns[column].offset.into());
            blocks(&|block| block.columns[column].length.into());
        }

        let fields: [fn(&RunEntry) -> i64; 5] = [
            |run| run.stream.into(),
            |run| run.count.into(),
            |run| run.first.0,
            |run| run.last.0.wrapping_sub(run.first.0),
            |run| run.line_bytes as i64,
        ];
        for field in fields {
            encoder.integers(&self.runs.iter().map(field).collect::<Vec<_>>(), &mut out);
        }
        out
    }

    pub fn decode(input: &[u8]) -> Result<Self> {
        Self::decode_with(input, |input, count| {
            let [longest_ids, flags, low, high] = columns(input, count)?;
            let block = |at: usize| BlockEntry {
                longest_id: longest_ids[at] as u32,
                escapes: u128::from(high[at] as u64) << 64 | u128::from(low[at] as u64),
                settled: flags[at] & 1 != 0,
                folds_case: flags[at] & 2 != 0,
                ..BlockEntry::default()
            };
            let mut blocks: Vec<_> = (0..count).map(block).collect();
            (0..COLUMNS).try_for_each(|column| decode_extents(input, &mut blocks, column))?;
            Ok(blocks)
        })
    }

    /// `blocks` takes what is said of so many blocks, after the number of their runs.
    pub fn decode_with(
        mut input: &[u8],
        blocks: impl FnOnce(&mut &[u8], usize) -> Result<Vec<BlockEntry>>,
    ) -> Result<Self> {
        let input = &mut input;
        let stream_count = take_count(input, MAX_ROWS)?;
        let block_count = take_count(input, MAX_ROWS)?;
        let run_count = take_count(input, block_count.saturating_mul(block::MAX_ROWS))?;
        let mut index = Self { streams: decode_streams(input, stream_count)?, ..Self::default() };
        let run_counts = decode_integers(input, block_count)?;
        index.blocks = blocks(input, block_count)?;
        let [streams, counts, firsts, spans, line_bytes] = columns(input, run_count)?;

        for (block, count) in index.blocks.iter_mut().zip(run_counts) {
            let start = index.runs.len();
            let mut row = 0;
            for run in (start..run_count).take(count as usize) {
                let first = firsts[run];
                let last = firsts[run].wrapping_add(spans[run]);
                let fits = (1..=block::MAX_ROWS as i64 - i64::from(row)).contains(&counts[run]);
                if !fits || streams[run] as usize >= stream_count || first > last {
                    return Err(damaged("an index's runs"));
                }
                index.runs.push(RunEntry {
                    stream: streams[run] as u32,
                    row,
                    count: counts[run] as u32,
                    first: Timestamp(first),
                    last: Timestamp(last),
                    line_bytes: u64::from(line_bytes[run] as u32),
                });
                row += counts[run] as u32;
            }
            if row == 0 {
                return Err(damaged("an index's blocks"));
            }
            block.runs = start..index.runs.len();
        }
        Ok(index.for_readers())
    }
}

pub(crate) fn decode_extents(
    input: &mut &[u8],
    blocks: &mut [BlockEntry],
    column: usize,
) -> Result<()> {
    let [offsets, lengths] = columns(input, blocks.len())?;
    for ((block, offset), length) in blocks.iter_mut().zip(offsets).zip(lengths) {
        block.columns[column] = Extent { offset: offset as u32, length: length as u32 };
    }
    Ok(())
}

pub(crate) fn columns<const N: usize>(input: &mut &[u8], count: usize) -> Result<[Vec<i64>; N]> {
    let mut columns = array::from_fn(|_| Vec::new());
    for column in &mut columns {
        *column = decode_integers(input, count)?;
    }
    Ok(columns)
}

/// Precedes the tenant of a stream that [is in its zone](Stream::is_in_its_zone), so that a file gives
/// its keys under any scheme. No UTF-8 has this byte, so no file of an earlier release does.
const IN_ZONE: &[u8] = &[0xff];

pub(crate) fn encode_streams(streams: &[Stream], encoder: &mut Encoder, out: &mut Vec<u8>) {
    let marked_tenant = |stream: &Stream| {
        let mark = if stream.is_in_its_zone() { IN_ZONE } else { &[] };
        [mark, stream.tenant.as_str().as_bytes()].concat()
    };
    let marked_tenants: Vec<_> = streams.iter().map(marked_tenant).collect();
    let tenants: Vec<_> = marked_tenants.iter().map(Vec::as_slice).collect();
    let labels: Vec<_> = streams.iter().map(|s| s.labels.packed().as_bytes()).collect();
    encoder.strings(&tenants, out);
    encoder.strings(&labels, out);
}

pub(crate) fn decode_streams(input: &mut &[u8], count: usize) -> Result<Vec<Stream>> {
    let text = |bytes| simdutf8::basic::from_utf8(bytes).map_err(|_| damaged("an index's streams"));
    let names = decode_dictionary(input, count)?;
    let labels = decode_strings(input, count)?;
    let tenants = names.values.iter().map(|marked| {
        let name = marked.strip_prefix(IN_ZONE);
        Ok((Tenant::from_stored(text(name.unwrap_or(marked))?), name.is_some()))
    });
    let tenants = tenants.collect::<Result<Vec<_>>>()?;
    let streams = names.ids.iter().zip(labels.iter()).map(|(&tenant, labels)| {
        let (tenant, is_in_zone) = tenants[tenant as usize].clone();
        let labels = Labels::from_packed(text(labels)?);
        Ok(Stream { id: StreamId::new(tenant.seed(), &labels.iter(), is_in_zone), tenant, labels })
    });
    streams.collect()
}

impl Weigh for Index {
    fn weight_bytes(&self) -> usize {
        self.bytes_without_labels() + self.derived.label_bytes
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use treering_core::Key;

    use super::*;
    use crate::{
        block::{Draft, LEVELS, Room, TEXT, TIMES},
        entry::Entry,
        rows::Columns,
        source::Held,
    };

    #[test]
    fn a_zone_moves_no_stream_in_a_file_of_an_earlier_release() {
        let tenant = Tenant::default();
        for zone in ["a", "b", "c", "d"] {
            let labels = Labels::from_pairs([(treering_core::ZONE_LABEL, zone)]);
            let mut encoder = Encoder::new(Effort::Tight);
            let mut stored = Vec::new();
            encoder.strings(&[tenant.as_str().as_bytes()], &mut stored);
            encoder.strings(&[labels.packed().as_bytes()], &mut stored);
            let id = decode_streams(&mut &stored[..], 1).unwrap()[0].id;
            assert_eq!(id.key(), Key::named(tenant.seed(), "", id.label_hash() as u64));
        }
    }

    /// Checksums catch damage first. This is for what a faulty writer would have checksummed.
    #[test]
    fn a_damaged_index_or_block_never_panics() {
        let mut draft = Draft::default();
        let mut builder = IndexBuilder::default();
        let texts: Vec<_> =
            (0..40).map(|n| format!("took {n}ms id={:016x}", n * 0xabcdef)).collect();
        for pod in 0..30 {
            let tenant = Tenant::default();
            let labels = Labels::from_pairs([("pod", format!("p{pod}"))]);
            let stream =
                Stream { id: StreamId::new(tenant.seed(), &labels.iter(), true), tenant, labels };
            let entries = (0..).zip(&texts[pod..]).map(|(n, text)| Entry {
                time: n * n,
                ordinal: 0,
                edge: Default::default(),
                text: text.as_bytes(),
            });
            draft.fill(&stream, &mut &entries.collect::<Vec<_>>()[..], Room::MOST);
        }
        let encoded = draft.encode(false);
        builder.push(BlockEntry::default(), encoded.runs);
        let index = builder.index.encode();
        let [levels, times, text] = [LEVELS, TIMES, TEXT].map(|at| encoded.content[at].to_vec());
        let sound = [index, levels, times, text];

        let rng = &mut StdRng::seed_from_u64(1);
        let mut refused = 0;
        for round in 0..12_000 {
            let mut stored = sound.clone();
            let at = rng.random_range(0..stored[round % 4].len());
            stored[round % 4][at] = rng.random();
            let [index, columns @ ..] = stored;
            let mut content = encoded.content.clone();
            content[LEVELS..].clone_from_slice(&columns.map(Into::into));
            let texts = Index::decode(&index).and_then(|index| {
                let runs = index.blocks.first().map_or(&[][..], |_| index.runs_of(0));
                let columns = Columns { levels: true, ..Columns::TEXT };
                Held::Encoded(content.into()).open(runs, columns)?.all_texts()
            });
            refused += usize::from(texts.is_err());
        }
        assert!(refused > 1000);
    }
}
