//! Cuts services into blocks and blocks into files, for flushes and compactions.
//!
//! A service with enough entries gets *settled* blocks of its own, which are never encoded again.
//! Smaller ones share *loose* blocks, which each compaction regroups, until they too have enough.

use std::collections::VecDeque;

use bytes::Bytes;
use itertools::Itertools;
use treering_columns::{long_id_keys, token_hash};
use treering_core::{
    FileBuilder, FileMeta, KeyRange, Result, TimeRange, Workspace,
    budget::{self, give_way},
};
use treering_files::{FileWriter, Weigh};

use crate::{
    block::{Draft, Encoded, Finished, LEVELS, Room, TEXT},
    id_set::IdSetWriter,
    index::IndexBuilder,
    number_index::NumberIndex,
    part::Service,
    summary::{Directory, KIND, Partition, Rollup, Summary},
    totals::TotalsWriter,
};

const LOOSE_ROWS: usize = 8192;
const FILE_BYTES: usize = 64 << 20;
/// A file's limits, which keep a summary short and an index small, however few entries each stream has.
const FILE_PARTITIONS: usize = 64;
const FILE_INDEX_BYTES: usize = 24 << 20;
/// Blocks being encoded at once, so that one busy database can use several cores.
const PARALLEL_BLOCKS: usize = 3;

pub(crate) struct SegmentWriter<'a> {
    out: &'a FileWriter,
    /// The level and sequence of every file.
    meta: FileMeta,
    /// About how much is left to write.
    expected_bytes: usize,
    loose: Draft,
    encoding: VecDeque<budget::Task<Encoded>>,
    file: OpenFile,
    directory: Vec<(u64, Vec<Bytes>)>,
    written: Vec<FileMeta>,
    ids: IdSetWriter,
    escapes: u128,
    /// A flush has none, since it is soon compacted.
    totals: Option<TotalsWriter>,
}

#[derive(Default)]
struct OpenFile {
    /// Each block's text.
    bytes: FileBuilder,
    /// Each block's other columns, which lie column by column, so that one request reads many.
    columns: Vec<[Bytes; TEXT]>,
    column_bytes: usize,
    partitions: Vec<IndexBuilder>,
}

impl OpenFile {
    fn is_full(&self, workspace: Workspace) -> bool {
        let index_bytes =
            self.partitions.iter().map(|partition| partition.index.weight_bytes()).sum::<usize>();
        self.bytes.size() + self.column_bytes >= workspace.scaled(FILE_BYTES)
            || self.partitions.len() >= FILE_PARTITIONS
            || index_bytes >= workspace.scaled(FILE_INDEX_BYTES)
    }
}

impl<'a> SegmentWriter<'a> {
    pub fn new(
        out: &'a FileWriter,
        meta: FileMeta,
        ids: IdSetWriter,
        expected_bytes: usize,
    ) -> Self {
        let totals = (meta.level > 0).then(TotalsWriter::default);
        Self {
            out,
            meta,
            expected_bytes,
            loose: Default::default(),
            encoding: Default::default(),
            file: Default::default(),
            directory: Default::default(),
            written: Default::default(),
            ids,
            escapes: 0,
            totals,
        }
    }

    pub async fn add_service(&mut self, service: &Service<'_>) -> Result<()> {
        if let Some(drafts) = Draft::settled(service, Room::SETTLED) {
            for draft in drafts {
                self.encode(draft, true).await?;
            }
            return Ok(());
        }
        for (stream, mut entries) in service.iter() {
            while self.loose.fill(stream, &mut entries, Room::MOST) {
                self.close_loose().await?;
            }
        }
        if self.loose.rows() >= LOOSE_ROWS { self.close_loose().await } else { Ok(()) }
    }

    async fn close_loose(&mut self) -> Result<()> {
        let room = Draft::with_capacity(self.loose.rows(), self.loose.text_bytes() * 9 / 8);
        let draft = std::mem::replace(&mut self.loose, room);
        self.encode(draft, false).await
    }

    async fn encode(&mut self, draft: Draft, settled: bool) -> Result<()> {
        if draft.rows() > 0 {
            self.encoding.push_back(budget::spawn(async move { draft.encode(settled) }));
        }
        self.collect_until(PARALLEL_BLOCKS - 1).await
    }

    async fn collect_until(&mut self, remaining: usize) -> Result<()> {
        while self.encoding.len() > remaining
            && let Some(task) = self.encoding.pop_front()
        {
            self.add_block(task.await).await?;
        }
        Ok(())
    }

    pub async fn add_block(&mut self, block: Encoded) -> Result<()> {
        if self.file.is_full(self.out.workspace()) {
            self.close_file(false).await?;
        }
        let Finished { mut entry, runs, content: [columns @ .., text] } = block;
        let file = &mut self.file;
        self.totals = self
            .totals
            .take()
            .and_then(|totals| totals.with(&runs, &columns[LEVELS], self.out.workspace()));
        self.escapes |= entry.escapes;
        match (entry.long_ids.take(), &mut self.ids) {
            (Some(long_ids), IdSetWriter::Fresh(all)) => all.extend_from_slice(&long_ids),
            (None, IdSetWriter::Fresh(_)) => self.ids = IdSetWriter::Unknown,
            _ => {}
        }
        if file.columns.is_empty() {
            let bytes = self.expected_bytes.min(self.out.workspace().scaled(FILE_BYTES));
            self.expected_bytes -= bytes;
            file.bytes.reserve(bytes + bytes / 8);
        }
        entry.columns = Default::default();
        entry.columns[TEXT] = file.bytes.push(&text);
        if file.partitions.last().is_none_or(IndexBuilder::is_full) {
            file.partitions.push(IndexBuilder::default());
        }
        file.partitions.last_mut().expect("one is open").push(entry, runs);
        file.column_bytes += columns.iter().map(Bytes::len).sum::<usize>();
        // A moved block's columns are slices of whole replies from the store.
        file.columns.push(columns.map(|column| Bytes::copy_from_slice(&column)));
        Ok(())
    }

    async fn close_file(&mut self, is_last: bool) -> Result<()> {
        let OpenFile { mut bytes, columns, partitions, .. } = std::mem::take(&mut self.file);
        let mut indexes =
            partitions.into_iter().map(|partition| partition.index.for_readers()).collect_vec();
        let keys = indexes.iter().flat_map(|index| &index.streams).map(|stream| stream.id.key());
        let Some((first, last)) = keys.minmax().into_option() else { return Ok(()) };
        for column in 0..TEXT {
            let blocks = indexes.iter_mut().flat_map(|index| &mut index.blocks).zip(&columns);
            for (block, encoded) in blocks.filter(|(_, encoded)| !encoded[column].is_empty()) {
                block.columns[column] = bytes.push(&encoded[column]);
            }
        }
        drop(columns);
        let numbers = Some(NumberIndex::write(&mut indexes, &mut bytes).await);

        let mut id = 0;
        let mut partitions = Vec::new();
        let mut filters = Vec::new();
        for index in &indexes {
            let stored = index.encode();
            let (first_service, last_service) = index.derived.service_span;
            id = token_hash(&stored, id);
            partitions.push(Partition { index: bytes.push(&stored), first_service, last_service });
            filters.push(Directory::filter_of(index));
            if let IdSetWriter::Fresh(all) = &mut self.ids {
                let labels = index.streams.iter().flat_map(|stream| stream.labels.iter());
                all.extend(long_id_keys(labels.flat_map(<[_; 2]>::from).join(" ").as_bytes()));
            }
            give_way().await;
        }
        self.directory.push((id, filters));
        let directory = is_last.then(|| bytes.push(&Directory::encode(&self.directory)));
        let mut rollup = Rollup::default();
        if is_last {
            let all =
                bytes.size() + self.written.iter().map(|file| file.size as usize).sum::<usize>();
            let ids = std::mem::replace(&mut self.ids, IdSetWriter::Unknown);
            rollup.files = self.written.len() + 1;
            rollup.ids = ids.write(self.escapes, all, &mut bytes).await?;
            rollup.totals = self.totals.take().unwrap_or_default().write(all, &mut bytes).await;
        }
        let index_memory_bytes = indexes.iter().map(|index| index.weight_bytes() as u64).sum();
        let runs = indexes.iter().flat_map(|index| &index.runs);
        let meta = FileMeta {
            kind: KIND,
            keys: KeyRange::new(first, last),
            time: indexes
                .iter()
                .map(|index| index.derived.time)
                .fold(TimeRange::EMPTY, TimeRange::hull),
            records: runs.map(|run| u64::from(run.count)).sum(),
            summary: Summary { id, partitions, index_memory_bytes, directory, rollup, numbers }
                .encode(),
            ..self.meta.clone()
        };
        drop(indexes);
        self.written.push(self.out.put(bytes, meta).await?);
        Ok(())
    }

    pub async fn finish(mut self) -> Result<Vec<FileMeta>> {
        self.close_loose().await?;
        self.collect_until(0).await?;
        self.close_file(true).await?;
        Ok(self.written)
    }
}
