//! Where blocks come from, a file or a writer's reply, and the parts of them that are wanted.

use std::sync::{Arc, atomic::AtomicU64};

use bytes::Bytes;
use treering_columns::LANES;
use treering_core::{Error, FileMeta, Files, Result, TimeRange};

use crate::{
    block::{Draft, MAX_ROWS, Rows},
    crowd::Crowd,
    entry::Form,
    index::{BlockEntry, Index, IndexBuilder, RunEntry, Summary},
    part::Gathered,
};

/// Blocks that hold no entry twice.
pub(crate) struct Source {
    pub index: Arc<Index>,
    pub form: Form,
    home: Home,
}

enum Home {
    File(Files, Box<FileMeta>),
    /// The writer has already applied the reader's prefilter.
    Reply(Vec<Arc<Rows>>),
}

impl Source {
    pub async fn file(files: Files, file: FileMeta) -> Result<Self> {
        let extent = Summary::of(&file).map_err(|error| files.blame(&file, error))?.index;
        let index = files.decoded(&file, extent, |bytes| Index::decode(&bytes)).await?;
        Ok(Self { index, form: Form::Whole, home: Home::File(files, file.into()) })
    }

    pub fn reply(reply: &[u8], form: Form) -> Result<Self> {
        let (mut index, mut blocks) = (IndexBuilder::default(), Vec::new());
        let mut close = |mut draft: Draft| {
            if draft.rows() > 0 {
                index.push(BlockEntry::default(), std::mem::take(&mut draft.runs));
                blocks.push(Arc::new(draft.into_rows()));
            }
        };
        let mut draft = Draft::default();
        for service in Gathered::new([reply])?.services() {
            for (stream, entries) in service? {
                let mut entries = entries.as_slice();
                while draft.fill(&stream, &mut entries, form, MAX_ROWS) {
                    close(std::mem::take(&mut draft));
                }
            }
        }
        close(draft);
        let index = Arc::new(index.index.for_readers());
        Ok(Self { index, form, home: Home::Reply(blocks) })
    }

    pub fn is_filtered(&self) -> bool {
        matches!(self.home, Home::Reply(_))
    }

    /// Names the file in an error about damaged bytes.
    pub fn blame(&self, error: Error) -> Error {
        match &self.home {
            Home::File(files, file) => files.blame(file, error),
            Home::Reply(_) => error,
        }
    }

    pub async fn open(&self, blocks: &[usize]) -> Result<Vec<Arc<Rows>>> {
        match &self.home {
            Home::Reply(all) => Ok(blocks.iter().map(|&block| all[block].clone()).collect()),
            Home::File(files, file) => {
                let extents: Vec<_> = blocks.iter().map(|&b| self.index.blocks[b].data).collect();
                let decode =
                    |at: usize, data: Bytes| Rows::decode(&data, self.index.runs_of(blocks[at]));
                files.decoded_many(file, &extents, decode).await
            }
        }
    }

    /// Some blocks' lanes and data as they are stored, the data last. What is not wanted is empty.
    pub async fn stored(
        &self,
        wanted: &[(usize, [bool; LANES + 1])],
    ) -> Result<Vec<[Bytes; LANES + 1]>> {
        let mut stored = vec![<[Bytes; LANES + 1]>::default(); wanted.len()];
        let Home::File(files, file) = &self.home else { return Ok(stored) };
        let (mut slots, mut extents) = (Vec::new(), Vec::new());
        for (at, (block, parts)) in wanted.iter().enumerate() {
            let block = &self.index.blocks[*block];
            for (part, &extent) in block.lanes.iter().chain([&block.data]).enumerate() {
                if parts[part] && extent.length > 0 {
                    slots.push((at, part));
                    extents.push(extent);
                }
            }
        }
        for ((at, part), bytes) in slots.into_iter().zip(files.blocks(file, &extents).await?) {
            stored[at][part] = bytes;
        }
        Ok(stored)
    }
}

/// The wanted runs of one block.
pub(crate) struct Piece {
    pub source: Arc<Source>,
    pub block: usize,
    /// In row order.
    pub picks: Vec<Pick>,
    pub rivals: Vec<Rival>,
    /// The crowd that has some of its runs, and its number there.
    pub crowd: Option<(Arc<Crowd>, usize)>,
}

#[derive(Clone, Copy)]
pub(crate) struct Pick {
    /// A position in the index's runs.
    pub run: u32,
    /// The same for one stream in every source.
    pub stream: u32,
    /// Whether it has a rival or is in a crowd.
    pub contested: bool,
}

/// A run in an earlier source, of the same stream as one of a piece's own, at overlapping times.
pub(crate) struct Rival {
    pub source: Arc<Source>,
    pub block: usize,
    pub run: u32,
    pub own_run: u32,
}

impl Piece {
    pub fn new(source: &Arc<Source>, block: usize, picks: Vec<Pick>) -> Self {
        Self { source: source.clone(), block, picks, rivals: Vec::new(), crowd: None }
    }

    pub fn cleared(&self) -> &AtomicU64 {
        &self.source.index.cleared[self.block]
    }

    pub fn is_contested(&self) -> bool {
        self.picks.iter().any(|pick| pick.contested)
    }

    /// A piece for each block that has a run which passes `wanted`.
    pub fn select(source: &Arc<Source>, wanted: impl Fn(&RunEntry) -> bool) -> Vec<Self> {
        let index = &source.index;
        let pieces = index.blocks.iter().enumerate().filter_map(|(block, entry)| {
            let runs = entry.runs.clone().filter(|&run| wanted(&index.runs[run]));
            let picks: Vec<_> =
                runs.map(|run| Pick { run: run as u32, stream: 0, contested: false }).collect();
            (!picks.is_empty()).then(|| Self::new(source, block, picks))
        });
        pieces.collect()
    }

    #[inline]
    pub fn run(&self, pick: &Pick) -> &RunEntry {
        &self.source.index.runs[pick.run as usize]
    }

    pub fn time(&self) -> TimeRange {
        self.picks.iter().map(|pick| self.run(pick).time()).fold(TimeRange::EMPTY, TimeRange::hull)
    }

    pub fn shares_source(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.source, &other.source)
    }
}
