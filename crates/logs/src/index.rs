//! A file's index: its streams, where its blocks lie, and the totals of each stream in each block.

use std::{
    array,
    ops::Range,
    sync::atomic::{AtomicU64, Ordering},
};

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use treering_columns::{
    Effort, Encoder, LANES, MAX_ROWS,
    cursor::{damaged, put_varint, take_count},
    decode_dictionary, decode_integers, decode_strings,
};
use treering_core::{
    Error, Extent, FileMeta, Labels, Result, SERVICE_NAME, Tenant, TimeRange, Timestamp, Weigh,
    wire,
};

use crate::{
    block,
    stream::{Stream, StreamId},
};

/// The [`FileMeta::kind`] of this layout.
pub(crate) const KIND: u8 = 1;

/// What a manifest says of a file, beyond what it says of any.
#[derive(Serialize, Deserialize)]
pub(crate) struct Summary {
    pub index: Extent,
    pub first_service: u32,
    pub last_service: u32,
}

impl Summary {
    pub fn of(file: &FileMeta) -> Result<Self> {
        if file.kind != KIND {
            return Err(Error::Newer(format!("kind {}", file.kind)));
        }
        wire::decode(&file.summary)
    }
}

#[derive(Default)]
pub(crate) struct Index {
    pub streams: Vec<Stream>,
    /// The streams, cut wherever tenant or service name changes.
    pub services: Vec<Range<usize>>,
    pub blocks: Vec<BlockEntry>,
    pub runs: Vec<RunEntry>,
    /// Tells it from every other index that this process has read.
    pub serial: u64,
    /// For each block, the rivals with which it was last found to share no entry. Requests that
    /// pass each other make many runs overlap, and few of them hold a repeat.
    pub cleared: Vec<AtomicU64>,
}

#[derive(Clone, Default)]
pub(crate) struct BlockEntry {
    pub data: Extent,
    /// An empty lane has the default extent.
    pub lanes: [Extent; LANES],
    pub longest_id: u32,
    /// It is large and of one service, so compaction moves it as it is.
    pub settled: bool,
    pub runs: Range<usize>,
}

/// One stream's entries in one block. There is at least one.
#[derive(Clone, Copy)]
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
    pub label_bytes: usize,
    numbers: hashbrown::HashMap<Stream, u32>,
}

impl IndexBuilder {
    pub fn push(&mut self, block: BlockEntry, runs: Vec<(Stream, RunEntry)>) {
        let (start, index) = (self.index.runs.len(), &mut self.index);
        for (stream, run) in runs {
            let stream = *self.numbers.entry(stream).or_insert_with_key(|stream| {
                self.label_bytes += stream.labels.packed().len();
                index.streams.push(stream.clone());
                index.streams.len() as u32 - 1
            });
            index.runs.push(RunEntry { stream, ..run });
        }
        index.blocks.push(BlockEntry { runs: start..index.runs.len(), ..block });
    }
}

impl Index {
    /// Fills in `services`, `serial` and `cleared`, which are not stored.
    #[must_use]
    pub fn for_readers(mut self) -> Self {
        let names = self.streams.iter().map(|s| (&s.tenant, s.labels.get(SERVICE_NAME)));
        let mut end = 0;
        let ranges = names.dedup_with_count().map(|(count, _)| {
            end += count;
            end - count..end
        });
        self.services = ranges.collect();
        static SERIALS: AtomicU64 = AtomicU64::new(0);
        self.serial = SERIALS.fetch_add(1, Ordering::Relaxed);
        self.cleared = self.blocks.iter().map(|_| AtomicU64::new(0)).collect();
        self
    }

    pub fn runs_of(&self, block: usize) -> &[RunEntry] {
        &self.runs[self.blocks[block].runs.clone()]
    }

    #[inline]
    pub fn stream_of(&self, run: &RunEntry) -> &Stream {
        &self.streams[run.stream as usize]
    }

    pub fn time(&self) -> TimeRange {
        self.runs.iter().map(RunEntry::time).fold(TimeRange::EMPTY, TimeRange::hull)
    }

    pub fn encode(&self) -> Vec<u8> {
        let (mut encoder, mut out) = (Encoder::new(Effort::Tight), Vec::new());
        for count in [self.streams.len(), self.blocks.len(), self.runs.len()] {
            put_varint(&mut out, count as u64);
        }
        let tenants: Vec<_> = self.streams.iter().map(|s| s.tenant.as_str().as_bytes()).collect();
        let labels: Vec<_> = self.streams.iter().map(|s| s.labels.packed().as_bytes()).collect();
        encoder.strings(&tenants, &mut out);
        encoder.strings(&labels, &mut out);

        let mut blocks = |field: &dyn Fn(&BlockEntry) -> i64| {
            encoder.integers(&self.blocks.iter().map(field).collect::<Vec<_>>(), &mut out);
        };
        blocks(&|block| block.runs.len() as i64);
        blocks(&|block| block.longest_id.into());
        blocks(&|block| block.settled.into());
        for part in 0..=LANES {
            let extent = |block: &BlockEntry| block.lanes.get(part).copied().unwrap_or(block.data);
            blocks(&|block| extent(block).offset.into());
            blocks(&|block| extent(block).length.into());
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

    pub fn decode(mut input: &[u8]) -> Result<Self> {
        let input = &mut input;
        let stream_count = take_count(input, MAX_ROWS)?;
        let block_count = take_count(input, MAX_ROWS)?;
        let run_count = take_count(input, block_count.saturating_mul(block::MAX_ROWS))?;
        let mut index = Self { streams: decode_streams(input, stream_count)?, ..Self::default() };
        let [run_counts, longest_ids, settled] = columns(input, block_count)?;
        let places: [_; 2 * (LANES + 1)] = columns(input, block_count)?;
        let [streams, counts, firsts, spans, line_bytes] = columns(input, run_count)?;

        for block in 0..block_count {
            let (start, mut row) = (index.runs.len(), 0);
            for run in (start..run_count).take(run_counts[block] as usize) {
                let (first, last) = (firsts[run], firsts[run].wrapping_add(spans[run]));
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
            let extent = |part: usize| Extent {
                offset: places[2 * part][block] as u32,
                length: places[2 * part + 1][block] as u32,
            };
            index.blocks.push(BlockEntry {
                data: extent(LANES),
                lanes: array::from_fn(extent),
                longest_id: longest_ids[block] as u32,
                settled: settled[block] != 0,
                runs: start..index.runs.len(),
            });
        }
        Ok(index.for_readers())
    }
}

fn columns<const N: usize>(input: &mut &[u8], count: usize) -> Result<[Vec<i64>; N]> {
    let mut columns = array::from_fn(|_| Vec::new());
    for column in &mut columns {
        *column = decode_integers(input, count)?;
    }
    Ok(columns)
}

fn decode_streams(input: &mut &[u8], count: usize) -> Result<Vec<Stream>> {
    let text = |bytes| simdutf8::basic::from_utf8(bytes).map_err(|_| damaged("an index's streams"));
    let (names, labels) = (decode_dictionary(input, count)?, decode_strings(input, count)?);
    let tenants = names.values.iter().map(|name| text(name).map(Tenant::from_stored));
    let tenants = tenants.collect::<Result<Vec<_>>>()?;
    let streams = names.ids.iter().zip(labels.iter()).map(|(&tenant, labels)| {
        let (tenant, labels) =
            (tenants[tenant as usize].clone(), Labels::from_packed(text(labels)?));
        Ok(Stream { id: StreamId::new(tenant.seed(), &labels.iter()), tenant, labels })
    });
    streams.collect()
}

impl Weigh for Index {
    fn weight_bytes(&self) -> usize {
        let labels: usize =
            self.streams.iter().map(|stream| 16 + stream.labels.packed().len()).sum();
        labels
            + size_of_val(&*self.services)
            + size_of_val(&*self.streams)
            + size_of_val(&*self.blocks)
            + size_of_val(&*self.runs)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::{
        block::{Draft, Rows},
        entry::{Entry, Form},
    };

    /// Checksums catch damage first. This is for what a faulty writer would have checksummed.
    #[test]
    fn a_damaged_index_or_block_never_panics() {
        let (mut draft, mut builder) = (Draft::default(), IndexBuilder::default());
        let texts: Vec<_> =
            (0..40).map(|n| format!("took {n}ms id={:016x}", n * 0xabcdef)).collect();
        for pod in 0..30 {
            let (tenant, labels) =
                (Tenant::default(), Labels::from_pairs([("pod", format!("p{pod}"))]));
            let stream =
                Stream { id: StreamId::new(tenant.seed(), &labels.iter()), tenant, labels };
            let entries = (0..).zip(&texts[pod..]).map(|(n, text)| Entry {
                time: n * n,
                ordinal: 0,
                text: text.as_bytes(),
            });
            draft.fill(
                &stream,
                &mut &entries.collect::<Vec<_>>()[..],
                Form::Whole,
                block::MAX_ROWS,
            );
        }
        let encoded = draft.encode(false);
        builder.push(BlockEntry::default(), encoded.runs);
        let sound = [builder.index.encode(), encoded.data.to_vec()];

        let (rng, mut refused) = (&mut StdRng::seed_from_u64(1), 0);
        for round in 0..6000 {
            let mut stored = sound.clone();
            let at = rng.random_range(0..stored[round % 2].len());
            stored[round % 2][at] = rng.random();
            let texts = Index::decode(&stored[0]).and_then(|index| {
                let runs = index.blocks.first().map_or(&[][..], |_| index.runs_of(0));
                let rows = Rows::decode(&stored[1], runs)?;
                rows.texts(&(0..rows.times.len() as u32).collect::<Vec<_>>())
            });
            refused += usize::from(texts.is_err());
        }
        assert!(refused > 1000);
    }
}
