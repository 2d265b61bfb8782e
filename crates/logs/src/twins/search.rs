//! Looks in files for the first copies of late lines, in bounded memory.
//!
//! Indexes rule out most lines, and times nearly all the rest. A few late lines can overlap every
//! file of a database, so no search holds an index for longer than it reads that partition.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use hashbrown::HashMap;
use treering_core::{FileMeta, Key, Result};
use treering_files::{Files, Weigh};

use super::{Mark, Shares, Stored, Suspect, memory::TIMES_BYTES, stream_hash};
use crate::{
    block::{MAX_ROWS, TEXT},
    edge::Edge,
    entry::Entry,
    index::Index,
    ordinal::share_key,
    origin::reading_of,
    rows::Columns,
    source::{Source, decode_index},
    stream::{Stream, service_of},
    summary::{Partition, Summary},
};

/// A decoded row's time, ordinal and edge.
const ROW_BYTES: usize = 24;
const BLOCKS_AT_ONCE: usize = TIMES_BYTES / 4 / (MAX_ROWS * ROW_BYTES);
/// One request waits for no more at a time, so that it holds up no other for long.
pub(super) const PARTITIONS_AT_ONCE: usize = 32;

/// A partition's index with a hash in place of each stream. Labels are most of an index, so the cache keeps
/// these for ten times as many streams.
pub(super) struct Outline {
    pub streams: Vec<u64>,
    pub index: Arc<Index>,
}

impl Outline {
    pub async fn read(files: &Files, file: &FileMeta, partition: Partition) -> Result<Arc<Self>> {
        // These threads also serve connections, and a cached index is read without any wait.
        tokio::task::yield_now().await;
        let decode = |stored: Bytes| decode_index(file, &stored).map(Self::of);
        files.decoded(file, partition.index, decode).await
    }

    fn of(mut index: Index) -> Self {
        let hash = |stream: &Stream| stream_hash(stream.id.key(), stream.labels.packed());
        let streams = std::mem::take(&mut index.streams).iter().map(hash).collect();
        Self { streams, index: Arc::new(index) }
    }
}

impl Weigh for Outline {
    fn weight_bytes(&self) -> usize {
        size_of_val(&*self.streams) + self.index.bytes_without_labels()
    }
}

/// The partitions of a file that may have streams with these keys, each with about what it takes decoded.
pub(super) fn partitions_with(
    file: &FileMeta,
    keys: impl Iterator<Item = Key>,
) -> Result<Vec<(Partition, usize)>> {
    let services = Vec::from_iter(keys.map(service_of));
    if services.is_empty() {
        return Ok(Vec::new());
    }
    let Summary { mut partitions, index_memory_bytes, .. } = Summary::of(file)?;
    let stored = |partition: &Partition| u64::from(partition.index.length);
    let all = partitions.iter().map(stored).sum::<u64>().max(1);
    partitions.retain(|partition| {
        services
            .iter()
            .any(|service| (partition.first_service..=partition.last_service).contains(service))
    });
    let decoded = |partition| (index_memory_bytes.max(all) * stored(partition) / all) as usize;
    Ok(partitions.iter().map(|partition| (*partition, decoded(partition))).collect())
}

/// A suspect, one of its lines, and how a file's copy of that line came.
type Found = (usize, usize, Stored);

struct Search<'a> {
    memory: &'a Shares,
    files: &'a Files,
    suspects: &'a [Suspect<'a>],
    by_stream: HashMap<u64, Vec<usize>>,
}

impl Shares {
    /// Marks the suspects' lines that files hold.
    pub async fn find_in_files(
        &self,
        suspects: &mut [Suspect<'_>],
        files: &Files,
        list: &[FileMeta],
    ) -> Result<()> {
        let mut search = Search { memory: self, files, suspects, by_stream: HashMap::new() };
        for (at, suspect) in
            suspects.iter().enumerate().filter(|numbered| numbered.1.may_be_in_files)
        {
            let hash = stream_hash(suspect.section.key, suspect.body.labels.packed());
            search.by_stream.entry(hash).or_default().push(at);
        }
        let mut wanted = Vec::new();
        for file in list {
            wanted.extend(search.partitions(file)?.into_iter().map(|partition| (file, partition)));
        }
        let searches = stream::iter(0..wanted.len())
            .map(|at| search.find_in(wanted[at].0, wanted[at].1))
            .buffered(PARTITIONS_AT_ONCE);
        let found: Vec<Found> = searches.try_concat().await?;
        for (at, line, stored) in found {
            if !std::mem::replace(&mut suspects[at].is_in_file[line], true) {
                suspects[at].stored[line] = stored;
            }
        }
        Ok(())
    }
}

impl Search<'_> {
    /// The partitions of a file that may have a suspect's lines.
    fn partitions(&self, file: &FileMeta) -> Result<Vec<(Partition, usize)>> {
        let suspects = self.suspects.iter().filter(|suspect| suspect.may_be_in_files);
        let suspects = suspects.filter(|suspect| suspect.section.time().overlaps(file.time));
        partitions_with(file, suspects.map(|suspect| suspect.section.key))
    }

    async fn find_in(
        &self,
        file: &FileMeta,
        (partition, bytes): (Partition, usize),
    ) -> Result<Vec<Found>> {
        let _memory = self.memory.indexes.take(bytes).await;
        let outline = Outline::read(self.files, file, partition).await?;
        let source =
            Source::of_partition(self.files, Arc::new(file.clone()), outline.index.clone());
        let index = &source.index;
        let suspects = self.suspects;
        let by_stream =
            Vec::from_iter(outline.streams.iter().map(|stream| self.by_stream.get(stream)));
        let mut by_block = BTreeMap::<_, Vec<_>>::new();
        let mut found = Vec::new();
        for block in 0..index.blocks.len() {
            for run in index.runs_of(block) {
                for &at in by_stream[run.stream as usize].into_iter().flatten() {
                    if suspects[at].section.time().overlaps(run.time()) {
                        by_block.entry(block).or_default().push((run, at));
                    }
                }
            }
        }
        for blocks in Vec::from_iter(by_block.keys().copied()).chunks(BLOCKS_AT_ONCE) {
            let last_runs = blocks.iter().filter_map(|&block| index.runs_of(block).last());
            let bytes = last_runs.map(|run| run.rows().end * ROW_BYTES).sum();
            let _memory = self.memory.times.take(bytes).await;
            for (&block, rows) in blocks.iter().zip(source.open(blocks, Columns::TIMES).await?) {
                let mut tied = BTreeMap::<u32, Vec<usize>>::new();
                for &(run, at) in &by_block[&block] {
                    for row in rows.within(run, suspects[at].section.time()) {
                        if suspects[at].has_line_at(rows.times.nanos[row]) {
                            tied.entry(row as u32).or_default().push(at);
                        }
                    }
                }
                if !tied.is_empty() {
                    self.compare(&source, block, &tied, &mut found).await?;
                }
            }
        }
        Ok(found)
    }

    /// Compares some rows of a block, each with the suspects that have a line at its time.
    async fn compare(
        &self,
        source: &Source,
        block: usize,
        tied: &BTreeMap<u32, Vec<usize>>,
        found: &mut Vec<Found>,
    ) -> Result<()> {
        // The text is decoded only after the last wait, so each thread holds that of one block at most.
        let stored_bytes = source.index.blocks[block].columns[TEXT].length as usize;
        let _memory = self.memory.texts.take(stored_bytes).await;
        tokio::task::yield_now().await;
        let rows = source.open(&[block], Columns::DEFERRED_TEXT).await?.remove(0);
        let texts = rows.texts(&Vec::from_iter(tied.keys().copied()))?;
        for ((&row, tied), text) in tied.iter().zip(texts.iter()) {
            let times = &rows.times;
            let row = row as usize;
            let time = times.nanos[row];
            let ordinal = times.ordinal(row);
            let edge = times.edge(row);
            let stored = Entry { time, ordinal, text, edge };
            let mark = Mark::of(&stored);
            for &at in tied {
                let suspect = &self.suspects[at];
                let alike = suspect.alike(&mark).iter();
                let copies = alike.filter(|&&line| suspect.marks[line].copy_in(&[mark]).is_some());
                found.extend(copies.map(|&line| (at, line, came(&stored, &suspect.entries[line]))));
            }
        }
        Ok(())
    }
}

/// How a file's copy of a line came.
fn came(stored: &Entry<'_>, line: &Entry<'_>) -> Stored {
    let [first, second] = [stored, line].map(|entry| reading_of(entry.time, entry.text));
    match stored.edge {
        _ if share_key(stored.ordinal, line.ordinal) || first.is_some() && first == second => {
            Stored::Now
        }
        Edge::INSIDE => Stored::Inside,
        edge if edge == line.edge => Stored::Likewise,
        Edge::ALONE => Stored::Alone,
        _ => Stored::AtEdge,
    }
}

impl Suspect<'_> {
    /// The suspect's lines with the time and text of `mark`. One instant may have very many lines.
    fn alike(&self, mark: &Mark) -> &[usize] {
        let place = |line: &usize| self.marks[*line].place();
        let lines = self.by_place.get_or_init(|| {
            let mut lines = Vec::from_iter(0..self.marks.len());
            lines.sort_unstable_by_key(place);
            lines
        });
        let alike = Range {
            start: lines.partition_point(|line| place(line) < mark.place()),
            end: lines.partition_point(|line| place(line) <= mark.place()),
        };
        &lines[alike]
    }

    fn has_line_at(&self, time: i64) -> bool {
        self.marks.binary_search_by_key(&time, |mark| mark.time).is_ok()
    }
}
