//! Where blocks come from: a partition of a file, or a table's memory.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use treering_columns::{LANES, Probe, Text};
use treering_core::{Error, Extent, FileMeta, Result, budget::give_way};
use treering_files::Files;

use crate::{
    block::{COLUMNS, LEVELS, TEXT, TIMES},
    format_1,
    index::{Index, RunEntry},
    levels::Levels,
    page::Page,
    piece::Piece,
    prefilter::Leaf,
    rows::{Columns, LazyText, Rows, Times},
    summary::Partition,
};

/// Blocks that hold no entry twice.
pub(crate) struct Source {
    pub index: Arc<Index>,
    home: Home,
}

enum Home {
    File(Files, Arc<FileMeta>),
    Memory(Vec<Held>),
}

/// A block in memory.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Held {
    /// As a file will have it.
    Encoded(Box<[Bytes; COLUMNS]>),
    Page(Arc<Page>),
}

impl Held {
    pub fn memory_bytes(&self) -> usize {
        match self {
            Self::Encoded(columns) => columns.iter().map(Bytes::len).sum(),
            Self::Page(page) => page.memory_bytes(),
        }
    }

    pub fn open(&self, runs: &[RunEntry], columns: Columns) -> Result<Rows> {
        match self {
            Self::Page(page) => {
                let times = page.times.clone();
                let levels = Some(page.levels.clone());
                Ok(Rows { times, levels, text: LazyText::Page(page.clone(), OnceLock::new()) })
            }
            Self::Encoded(stored) => {
                let times = (!columns.rounded).then(|| Times::decode(&stored[TIMES], runs));
                let text = LazyText::Stored(stored[TEXT].clone(), OnceLock::new());
                assemble(times.transpose()?.map(Arc::new), &stored[LEVELS], text, runs, columns)
            }
        }
    }
}

/// Adds what is wanted of the column of levels, which stands in for `times` if there are none.
fn assemble(
    times: Option<Arc<Times>>,
    mut stored: &[u8],
    text: LazyText,
    runs: &[RunEntry],
    columns: Columns,
) -> Result<Rows> {
    let times = match times {
        Some(times) if !columns.levels => times,
        times => {
            let rounded = Times::decode_rounded(&mut stored, runs)?;
            times.unwrap_or_else(|| Arc::new(rounded))
        }
    };
    let levels = columns.levels.then(|| Levels::decode(&mut stored, times.nanos.len()));
    Ok(Rows { times, levels: levels.transpose()?.map(Arc::new), text })
}

pub(crate) fn decode_index(file: &FileMeta, stored: &[u8]) -> Result<Index> {
    if file.kind == format_1::KIND { format_1::index(stored) } else { Index::decode(stored) }
}

impl Source {
    pub async fn of_file(
        files: &Files,
        file: &FileMeta,
        partitions: &[Partition],
    ) -> Result<Vec<Arc<Self>>> {
        let extents: Vec<_> = partitions.iter().map(|partition| partition.index).collect();
        let indexes =
            files.decoded_many(file, &extents, |_, stored| decode_index(file, &stored)).await?;
        let file = Arc::new(file.clone());
        let source = |index| Arc::new(Self::of_partition(files, file.clone(), index));
        Ok(indexes.into_iter().map(source).collect())
    }

    pub fn of_partition(files: &Files, file: Arc<FileMeta>, index: Arc<Index>) -> Self {
        Self { index, home: Home::File(files.clone(), file) }
    }

    pub fn in_memory(index: Index, blocks: Vec<Held>) -> Arc<Self> {
        Arc::new(Self { index: Arc::new(index.for_readers()), home: Home::Memory(blocks) })
    }

    /// Whether the two are known to share no entry, having been written together.
    pub fn is_sibling(&self, other: &Self) -> bool {
        match (&self.home, &other.home) {
            (Home::File(_, file), Home::File(_, other)) => file.stem() == other.stem(),
            _ => std::ptr::eq(self, other),
        }
    }

    /// Empty for a file.
    pub fn held(&self) -> &[Held] {
        match &self.home {
            Home::File(..) => &[],
            Home::Memory(blocks) => blocks,
        }
    }

    /// Names the file in an error about damaged bytes.
    pub fn blame(&self, error: Error) -> Error {
        match &self.home {
            Home::File(files, file) => files.blame(file, error),
            Home::Memory(_) => error,
        }
    }

    pub async fn open(&self, blocks: &[usize], columns: Columns) -> Result<Vec<Rows>> {
        let runs = |at: usize| self.index.runs_of(blocks[at]);
        let (files, file) = match &self.home {
            Home::File(files, file) => (files, file),
            Home::Memory(held) => {
                return (0..blocks.len())
                    .map(|at| held[blocks[at]].open(runs(at), columns))
                    .collect();
            }
        };
        let extents = |column: usize, is_wanted: bool| -> Vec<Extent> {
            let wanted = blocks.iter().filter(|_| is_wanted);
            wanted.map(|&block| self.index.blocks[block].columns[column]).collect()
        };
        if file.kind == format_1::KIND {
            let decode = |at, stored: Bytes| format_1::Block::decode(&stored, runs(at));
            let opened = files.decoded_many(file, &extents(TEXT, true), decode).await?;
            let rows = opened.iter().map(|block| Rows {
                times: block.times.clone(),
                levels: None,
                text: LazyText::Open(block.text.clone()),
            });
            return Ok(rows.collect());
        }

        let times = extents(TIMES, !columns.rounded);
        let [texts, deferred] = [false, true]
            .map(|deferred| extents(TEXT, columns.text && columns.deferred == deferred));
        let levels = extents(LEVELS, columns.rounded || columns.levels);
        let count = |at: usize| runs(at).last().map_or(0, |run| run.rows().end);
        let (times, levels, deferred, texts) = futures::try_join!(
            files.decoded_many(file, &times, |at, stored| Times::decode(&stored, runs(at))),
            files.blocks(file, &levels),
            files.blocks(file, &deferred),
            files.decoded_many(file, &texts, |at, stored| Text::open(&stored, count(at))),
        )?;
        let rows = (0..blocks.len()).map(|at| {
            let text = match deferred.get(at) {
                Some(stored) => LazyText::Stored(stored.clone(), OnceLock::new()),
                None => texts.get(at).cloned().map_or(LazyText::Unfetched, LazyText::Open),
            };
            let levels = levels.get(at).map_or(&[][..], |stored| stored);
            assemble(times.get(at).cloned(), levels, text, runs(at), columns)
        });
        rows.collect::<Result<_>>().map_err(|error| self.blame(error))
    }

    /// Some columns of encoded blocks, as they are stored. What is not wanted is empty. The sources
    /// are all in memory, or all partitions of one file.
    pub async fn stored(
        wanted: &[(&Self, usize, [bool; COLUMNS])],
    ) -> Result<Vec<[Bytes; COLUMNS]>> {
        let mut stored = vec![<[Bytes; COLUMNS]>::default(); wanted.len()];
        let mut slots = Vec::new();
        let mut extents = Vec::new();
        for (at, &(source, block, columns)) in wanted.iter().enumerate() {
            if let Some(Held::Encoded(held)) = source.held().get(block) {
                stored[at].clone_from(held);
            }
            for (column, &extent) in source.index.blocks[block].columns.iter().enumerate() {
                if columns[column] && extent.length > 0 {
                    slots.push((at, column));
                    extents.push(extent);
                }
            }
        }
        if let Some((Self { home: Home::File(files, file), .. }, ..)) = wanted.first() {
            for ((at, column), bytes) in slots.into_iter().zip(files.blocks(file, &extents).await?)
            {
                stored[at][column] = bytes;
            }
        }
        Ok(stored)
    }

    /// For each piece, whether its block's filters admit each leaf. The sources are as in [`Self::stored`].
    pub async fn admitted(pieces: &[Piece], leaves: &[Leaf]) -> Result<Vec<Vec<bool>>> {
        let probes = |source: &Self, block: usize| {
            let folds_case = source.index.blocks[block].folds_case;
            leaves.iter().map(move |leaf| leaf.probes[usize::from(folds_case)].as_ref())
        };
        let blocks = pieces.iter().map(|piece| (&*piece.source, piece.block));
        let wanted = blocks.clone().map(|(source, block)| {
            let mut columns = [false; COLUMNS];
            for probe in probes(source, block).flatten() {
                let lanes = probe.lanes(source.index.blocks[block].longest_id);
                columns.iter_mut().zip(lanes).for_each(|(all, lane)| *all |= lane);
            }
            (source, block, columns)
        });
        let stored = Self::stored(&wanted.collect::<Vec<_>>()).await?;
        let mut all = Vec::with_capacity(pieces.len());
        for (((source, block), stored), piece) in blocks.zip(&stored).zip(pieces) {
            let filters: Option<(u32, [&[u8]; LANES])> = match source.held().get(block) {
                Some(Held::Page(_)) if !probes(source, block).flatten().any(Probe::has_id) => None,
                Some(Held::Page(page)) => {
                    let Some(sieve) = page.sieve()? else {
                        all.push(page.admits(leaves, &piece.rows())?);
                        give_way().await;
                        continue;
                    };
                    Some((sieve.longest_id, sieve.lanes.each_ref().map(Vec::as_slice)))
                }
                _ => {
                    let lanes = std::array::from_fn(|lane| &stored[lane][..]);
                    Some((source.index.blocks[block].longest_id, lanes))
                }
            };
            let admitted = probes(source, block).map(|probe| match probe.zip(filters) {
                Some((probe, (longest_id, lanes))) => probe.admits(longest_id, lanes),
                None => Ok(true),
            });
            all.push(admitted.collect::<Result<_>>().map_err(|error| source.blame(error))?);
            give_way().await;
        }
        Ok(all)
    }
}
