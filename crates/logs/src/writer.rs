//! Cuts services into blocks and blocks into files, for flushes and compactions.
//!
//! A service with enough entries gets *settled* blocks of its own, which are never encoded again.
//! Smaller ones share *loose* blocks, which each compaction regroups, until they too have enough.

use std::collections::VecDeque;

use bytes::Bytes;
use itertools::Itertools;
use tokio::task::JoinHandle;
use treering_columns::LANES;
use treering_core::{FileBuilder, FileMeta, FileWriter, KeyRange, Result, wire};

use crate::{
    block::{Draft, Encoded, MAX_ROWS, MAX_TEXT_BYTES},
    entry::Form,
    index::{BlockEntry, IndexBuilder, KIND, Summary},
    part::StreamEntries,
};

/// A block's templates and word filter take a few kilobytes, which this many entries make up for.
const SETTLED_ROWS: usize = 4096;
const SETTLED_TEXT_BYTES: usize = 2 << 20;
const LOOSE_ROWS: usize = 8192;
const FILE_BYTES: usize = 64 << 20;
/// These keep an index small enough to cache, however few entries each stream has.
const FILE_RUNS: usize = 100_000;
const FILE_LABEL_BYTES: usize = 16 << 20;
/// Blocks being encoded at once, so that one busy database can use several cores.
const PARALLEL_BLOCKS: usize = 4;

pub(crate) struct SegmentWriter<'a> {
    out: &'a FileWriter,
    /// The level and sequence of every file.
    meta: FileMeta,
    loose: Draft,
    encoding: VecDeque<JoinHandle<Encoded>>,
    file: OpenFile,
    written: Vec<FileMeta>,
}

#[derive(Default)]
struct OpenFile {
    bytes: FileBuilder,
    index: IndexBuilder,
    filters: Vec<[Bytes; LANES]>,
}

impl<'a> SegmentWriter<'a> {
    pub fn new(out: &'a FileWriter, meta: FileMeta) -> Self {
        let (loose, encoding, file, written) = Default::default();
        Self { out, meta, loose, encoding, file, written }
    }

    pub async fn add_service(&mut self, streams: &[StreamEntries<'_>]) -> Result<()> {
        let entries = || streams.iter().flat_map(|(_, entries)| entries);
        let (rows, bytes) = (entries().count(), entries().map(|e| e.text.len()).sum::<usize>());
        if rows < SETTLED_ROWS && bytes < SETTLED_TEXT_BYTES {
            for (stream, entries) in streams {
                let mut entries = entries.as_slice();
                while self.loose.fill(stream, &mut entries, Form::Whole, MAX_ROWS) {
                    self.close_loose().await?;
                }
            }
            return if self.loose.rows() >= LOOSE_ROWS { self.close_loose().await } else { Ok(()) };
        }

        let blocks = rows.div_ceil(MAX_ROWS).max(bytes.div_ceil(MAX_TEXT_BYTES * 7 / 8));
        let block_rows = rows.div_ceil(blocks);
        let fresh = || Draft::with_capacity(block_rows, bytes / blocks * 9 / 8);
        let mut draft = fresh();
        for (stream, entries) in streams {
            let mut entries = entries.as_slice();
            while draft.fill(stream, &mut entries, Form::Whole, block_rows) {
                self.encode(std::mem::replace(&mut draft, fresh()), true).await?;
            }
        }
        self.encode(draft, true).await
    }

    async fn close_loose(&mut self) -> Result<()> {
        let room = Draft::with_capacity(self.loose.rows(), self.loose.text_bytes() * 9 / 8);
        let draft = std::mem::replace(&mut self.loose, room);
        self.encode(draft, false).await
    }

    async fn encode(&mut self, draft: Draft, settled: bool) -> Result<()> {
        if draft.rows() > 0 {
            self.encoding.push_back(tokio::spawn(async move { draft.encode(settled) }));
        }
        self.collect_until(PARALLEL_BLOCKS - 1).await
    }

    async fn collect_until(&mut self, remaining: usize) -> Result<()> {
        while self.encoding.len() > remaining
            && let Some(task) = self.encoding.pop_front()
        {
            self.add_block(task.await?).await?;
        }
        Ok(())
    }

    pub async fn add_block(&mut self, block: Encoded) -> Result<()> {
        let Encoded { runs, data, lanes, longest_id, settled } = block;
        let file = &mut self.file;
        let entry = BlockEntry {
            data: file.bytes.push(&data),
            longest_id,
            settled,
            ..BlockEntry::default()
        };
        file.index.push(entry, runs);
        // A moved block's lanes are slices of whole replies from the store.
        file.filters.push(lanes.map(|lane| Bytes::copy_from_slice(&lane)));
        if file.bytes.size() >= FILE_BYTES
            || file.index.index.runs.len() >= FILE_RUNS
            || file.index.label_bytes >= FILE_LABEL_BYTES
        {
            self.close_file().await?;
        }
        Ok(())
    }

    async fn close_file(&mut self) -> Result<()> {
        let OpenFile { mut bytes, index, filters } = std::mem::take(&mut self.file);
        let mut index = index.index;
        let ids = || index.streams.iter().map(|stream| stream.id);
        let (Some((first, last)), Some((first_service, last_service))) = (
            ids().map(|id| id.key()).minmax().into_option(),
            ids().map(|id| id.service()).minmax().into_option(),
        ) else {
            return Ok(());
        };
        // Each lane of all blocks lies together, so that one request reads it.
        for lane in 0..LANES {
            for (block, lanes) in index.blocks.iter_mut().zip(&filters) {
                if !lanes[lane].is_empty() {
                    block.lanes[lane] = bytes.push(&lanes[lane]);
                }
            }
        }
        let summary = Summary { index: bytes.push(&index.encode()), first_service, last_service };
        let meta = FileMeta {
            kind: KIND,
            keys: KeyRange::new(first, last),
            time: index.time(),
            records: index.runs.iter().map(|run| u64::from(run.count)).sum(),
            summary: wire::encode(&summary),
            ..self.meta.clone()
        };
        self.written.push(self.out.put(bytes, meta).await?);
        Ok(())
    }

    pub async fn finish(mut self) -> Result<Vec<FileMeta>> {
        self.close_loose().await?;
        self.collect_until(0).await?;
        self.close_file().await?;
        Ok(self.written)
    }
}
