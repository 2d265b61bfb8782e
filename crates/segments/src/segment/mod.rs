//! A segment is a file of blocks of one kind of value, sorted by series id, with an index. Queries,
//! duplicate checks and compaction all read here.

pub mod index;
pub mod last_times;
mod long;
mod merge;
mod reader;
pub mod terms;
pub mod write;

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use treering_core::{Error, Extent, FileMeta, KeySet, Result, budget};
use treering_files::{Files, Weigh};

pub use merge::Merge;
pub use reader::{Fetched, Reader};

use crate::{
    codec::{Format, Value, cursor::Cursor},
    id::Id,
    samples::Millis,
};
use index::{Block, Index, Notes, Pages};

/// The blocks that one task decodes before it yields: a millisecond of work, for labels.
const TURN_BLOCKS: usize = 4;
/// More are decoded in tasks of this many.
const TASK_BLOCKS: usize = 16;

/// A file, with the pages of its index that a reader needs. Cheap to clone.
#[derive(Clone)]
pub struct Segment(Arc<Inner>);

struct Inner {
    files: Files,
    file: FileMeta,
    pages: Vec<Arc<Index>>,
}

impl Segment {
    /// Opens the files of one kind that may have some prefixes, oldest first.
    pub async fn open_all<'a, V: Value>(
        files: &Files,
        list: impl IntoIterator<Item = &'a FileMeta>,
        prefixes: &KeySet,
    ) -> Result<Vec<Self>> {
        let list = Self::oldest_first::<V>(list, prefixes);
        let opens: Vec<_> =
            list.into_iter().map(|file| Self::open(files, file, prefixes)).collect();
        try_join_all(opens).await
    }

    pub fn oldest_first<'a, V: Value>(
        list: impl IntoIterator<Item = &'a FileMeta>,
        prefixes: &KeySet,
    ) -> Vec<&'a FileMeta> {
        // A file of no size stands for one that was lost.
        let is_wanted =
            |file: &&FileMeta| V::holds(file) && file.size > 0 && prefixes.overlaps(file.keys);
        let mut list: Vec<_> = list.into_iter().filter(is_wanted).collect();
        // A restored gap's files may share the sequence 0 with merged ones.
        list.sort_by_key(|file| (file.sequence, file.level));
        list
    }

    pub async fn open(files: &Files, file: &FileMeta, prefixes: &KeySet) -> Result<Self> {
        let format = Format::of(file);
        let pages = Notes::of(file).and_then(|(_, mut rest)| Pages::decode(&mut rest, format));
        let pages = match pages.map_err(|error| files.blame(file, error))? {
            Pages::Inline(index) => vec![index],
            Pages::Stored(pages) => {
                let pages = pages.into_iter().filter(|page| prefixes.overlaps(page.0));
                let extents: Vec<_> = pages.map(|page| page.1).collect();
                let decode = |_, page: Bytes| Index::decode(&mut Cursor(&page), format);
                files.decoded_many(file, &extents, decode).await?
            }
        };
        Ok(Self(Arc::new(Inner { files: files.clone(), file: file.clone(), pages })))
    }

    /// Opens the files of labels, each with the blocks that may hold a selector's series.
    pub async fn open_labels<'a>(
        files: &Files,
        list: impl IntoIterator<Item = &'a FileMeta>,
        (prefixes, window): (&KeySet, Millis),
        wanted: &terms::Wanted,
    ) -> Result<Vec<(Self, Vec<Block>)>> {
        let open = async |file: &FileMeta| {
            let (notes, _) = Notes::of(file).map_err(|error| files.blame(file, error))?;
            let found = async {
                let Some(terms) = notes.terms.filter(|_| !wanted.is_empty()) else {
                    return Ok(None);
                };
                terms.find(files, file, wanted).await.map(Some)
            };
            let (segment, found) = futures::try_join!(Self::open(files, file, prefixes), found)?;
            let blocks = segment.blocks().enumerate().filter(|(number, block)| {
                found.as_ref().is_none_or(|found| found.contains(*number))
                    && block.time.overlaps(window)
                    && prefixes.overlaps(block.prefixes())
            });
            let blocks = blocks.map(|(_, block)| *block).collect();
            Ok((segment, blocks))
        };
        let list = Self::oldest_first::<treering_core::Labels>(list, prefixes);
        try_join_all(list.into_iter().map(open).collect::<Vec<_>>()).await
    }

    pub fn meta(&self) -> &FileMeta {
        &self.0.file
    }

    pub fn format(&self) -> Format {
        Format::of(&self.0.file)
    }

    pub fn blame(&self, error: Error) -> Error {
        self.0.files.blame(&self.0.file, error)
    }

    pub fn blocks(&self) -> impl Iterator<Item = &Block> {
        self.0.pages.iter().flat_map(|page| &page.0)
    }

    /// Visits the blocks that may hold one of some rising ids, each with those that it may hold.
    pub fn visit_blocks(&self, ids: &[Id], mut visit: impl FnMut(&Block, &[Id])) {
        for page in &self.0.pages {
            let mut blocks = &page.0[..];
            let mut ids = ids;
            while let (Some(block), Some(&id)) = (blocks.first(), ids.first()) {
                if block.last_id < id {
                    // A hot name has thousands of blocks, and one service is in few of them.
                    blocks = &blocks[blocks.partition_point(|block| block.last_id < id)..];
                } else if id < block.first_id {
                    ids = &ids[ids.partition_point(|&id| id < block.first_id)..];
                } else {
                    visit(block, &ids[..ids.partition_point(|&id| id <= block.last_id)]);
                    blocks = &blocks[1..];
                }
            }
        }
    }

    pub async fn fetch(&self, extents: &[Extent]) -> Result<Vec<Bytes>> {
        let Inner { files, file, pages } = &*self.0;
        let within = |gap: std::ops::Range<u64>| {
            pages.iter().flat_map(|page| page.within(gap.clone())).collect()
        };
        files.blocks_and_gaps(file, extents, &within).await
    }

    /// Decodes blocks through the cache. It keeps them as stored too, which is many times smaller,
    /// so that a cache under pressure costs work and not requests.
    pub async fn decoded<T: Weigh>(
        &self,
        extents: &[Extent],
        decode: fn(&[u8], Format) -> Result<T>,
    ) -> Result<Vec<Arc<T>>> {
        let Inner { files, file, .. } = &*self.0;
        let known: Vec<_> = extents.iter().map(|&extent| files.derived(file, extent, 0)).collect();
        let missing = extents.iter().zip(&known).filter(|(_, known)| known.is_none());
        let missing: Vec<_> = missing.map(|(&extent, _)| extent).collect();
        let mut made = Vec::new();
        if !missing.is_empty() {
            let blocks = files.blocks(file, &missing).await?;
            let blocks: Vec<_> = missing.into_iter().zip(blocks).collect();
            let mut tasks =
                blocks.chunks(TASK_BLOCKS).map(|batch| self.clone().decode(batch.to_vec(), decode));
            let first = tasks.next().expect("a block is missing");
            let others = try_join_all(tasks.map(budget::spawn).collect::<Vec<_>>());
            let (first, others) = futures::try_join!(first, others)?;
            made.extend(first.into_iter().chain(others.into_iter().flatten()));
        }
        let mut made = made.into_iter();
        Ok(known.into_iter().filter_map(|known| known.or_else(|| made.next())).collect())
    }

    async fn decode<T: Weigh>(
        self,
        blocks: Vec<(Extent, Bytes)>,
        decode: fn(&[u8], Format) -> Result<T>,
    ) -> Result<Vec<Arc<T>>> {
        let Inner { files, file, .. } = &*self.0;
        let mut values = Vec::new();
        for (rank, (extent, block)) in (1..).zip(blocks) {
            // A reader that shared the GET may have decoded it already.
            values.push(match files.derived(file, extent, 0) {
                Some(value) => value,
                None => {
                    let value = decode(&block, self.format()).map_err(|error| self.blame(error))?;
                    files.keep_derived(file, extent, 0, value)
                }
            });
            if rank % TURN_BLOCKS == 0 {
                tokio::task::yield_now().await;
            }
        }
        Ok(values)
    }
}

/// The manifest's notes on a file, or empty ones if they are damaged.
pub fn notes(file: &FileMeta) -> Notes {
    Notes::of(file).map(|(notes, _)| notes).unwrap_or_default()
}
