//! Reads the series that have not ended, for a writer that opens a database.
//!
//! It takes no write until this is done, so fetching, decoding and hashing are spread over the
//! caller's runtime.

use std::sync::Arc;

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use treering_core::{Extent, FileMeta, KeySet, Labels, Result, budget::spawn};
use treering_files::{Files, Weigh};

use crate::{
    codec::dictionary::Dictionary,
    id::Id,
    identity::{ShortHash, Variant, unpack_stored},
    life::{Marks, holds_living},
    recorded::RECORDED_BY,
    segment::Segment,
    source::Source,
};

/// No block holds more series, so a damaged count reserves little.
const MAX_BLOCK_SERIES: u32 = 32 << 10;
const BLOCKS_AT_ONCE: usize = 256;
/// A load of long labels ends sooner, so that all loads take about a quarter of the workspace.
const LOAD_BYTES: usize = 4 << 20;
const PARALLEL_LOADS: usize = 32;
const PARALLEL_DECODES: usize = 16;

/// Some series that have not ended.
pub struct Living {
    dictionary: Dictionary,
    /// Each with its first time.
    rows: Vec<(usize, i64)>,
}

impl Living {
    fn new(segment: &Segment, block: &[u8], marks: &Marks) -> Result<Self> {
        let dictionary =
            Dictionary::decode(block, segment.format()).map_err(|e| segment.blame(e))?;
        dictionary.hashes();
        let living =
            dictionary.ids.iter().enumerate().filter(|(_, id)| !marks.ended_ms.contains_key(id));
        let rows = living.map(|(row, &id)| (row, marks.first_ms(id, dictionary.life(row).first)));
        Ok(Self { rows: rows.collect(), dictionary })
    }

    pub fn memory_bytes(&self) -> usize {
        self.dictionary.weight_bytes() + size_of_val(&self.rows[..])
    }

    /// Each series' id, tenant, hash and first time.
    pub fn rows(&self) -> impl ExactSizeIterator<Item = (Id, &str, ShortHash, i64)> {
        let block = &self.dictionary;
        self.rows.iter().map(move |&(row, first_ms)| {
            (block.ids[row], block.label(block.row(row)[0]).1, block.short_hash(row), first_ms)
        })
    }

    pub fn source(&self, position: usize) -> Source {
        self.dictionary.variant(self.rows[position].0).source
    }

    /// See [`ShortHash::shown_for`].
    pub fn shown(&self, position: usize, scratch: &mut String) -> Option<ShortHash> {
        let block = &self.dictionary;
        let row = self.rows[position].0;
        let mut names = block.row(row)[1..].iter().map(|&pair| block.label(pair).0);
        names.find(|&name| name >= RECORDED_BY).filter(|&name| name == RECORDED_BY)?;
        block.stored(row, scratch);
        let (tenant, packed) = unpack_stored(scratch);
        ShortHash::shown_for(tenant, packed)
    }

    /// Replaces `out` with the stored form of the series at a position, and returns its variant.
    pub fn stored(&self, position: usize, out: &mut String) -> Variant {
        let (row, _) = self.rows[position];
        self.dictionary.stored(row, out);
        self.dictionary.variant(row)
    }
}

/// The marks, about how many series live, and those series.
pub async fn living(
    files: &Files,
    list: &[FileMeta],
) -> Result<(Arc<Marks>, usize, BoxStream<'static, Result<Living>>)> {
    let all = KeySet::all();
    let living = Vec::from_iter(list.iter().filter(|f| holds_living(f)));
    let (labels, marks) = futures::try_join!(
        Segment::open_all::<Labels>(files, living, &all),
        Marks::read(files, list),
    )?;
    let blocks = labels.iter().flat_map(Segment::blocks);
    let series: usize = blocks.map(|block| block.series.min(MAX_BLOCK_SERIES) as usize).sum();
    let series = series.saturating_sub(marks.ended_ms.len());
    let marks = Arc::new(marks);

    let mut loads = Vec::new();
    let load_bytes = files.workspace().scaled(LOAD_BYTES);
    for segment in labels {
        let extents: Vec<_> = segment.blocks().map(|block| block.extent).collect();
        let mut count = 0;
        let mut bytes = 0;
        let ends_load = |extent: &Extent| {
            count += 1;
            bytes += extent.length as usize;
            let is_full = count == BLOCKS_AT_ONCE || bytes >= load_bytes;
            if is_full {
                count = 0;
                bytes = 0;
            }
            is_full
        };
        for extents in extents.split_inclusive(ends_load) {
            let segment = segment.clone();
            let extents = extents.to_vec();
            let load = async move {
                let blocks = segment.fetch(&extents).await?.into_iter();
                Result::<_>::Ok(stream::iter(blocks.map(move |block| Ok((segment.clone(), block)))))
            };
            loads.push(load.boxed());
        }
    }
    let shared = marks.clone();
    let decode = move |(segment, block): (Segment, Bytes)| {
        let marks = shared.clone();
        spawn(async move { Living::new(&segment, &block, &marks) })
    };
    let loaded = stream::iter(loads).map(spawn).buffered(PARALLEL_LOADS).try_flatten();
    Ok((marks, series, loaded.map_ok(decode).try_buffered(PARALLEL_DECODES).boxed()))
}
