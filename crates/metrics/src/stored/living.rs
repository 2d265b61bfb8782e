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
use treering_core::{FileMeta, Files, Labels, Result};

use crate::{
    codec::dictionary::Dictionary,
    id::Id,
    identity::stored_hash,
    life::{Marks, holds_living},
    segment::Segment,
};

/// No block holds more series, so a damaged count reserves little.
const MAX_BLOCK_SERIES: u32 = 32 << 10;
const BLOCKS_AT_ONCE: usize = 64;
const PARALLEL_LOADS: usize = 32;
const PARALLEL_DECODES: usize = 16;

/// Some series that have not ended.
pub struct Living {
    text: String,
    /// Each with the end of its stored form in `text`.
    rows: Vec<(Id, usize, u128, i64)>,
}

impl Living {
    fn new(segment: Arc<Segment>, block: &[u8], marks: &Marks) -> Result<Self> {
        let dictionary = Dictionary::decode(block).map_err(|error| segment.blame(error))?;
        let (mut text, mut rows) = (String::new(), Vec::with_capacity(dictionary.ids.len()));
        for (row, &id) in dictionary.ids.iter().enumerate() {
            let (id, start) = (Id::from_format1(id), text.len());
            if !marks.ended_ms.contains_key(&id) {
                dictionary.row(row).iter().for_each(|&pair| text.push_str(dictionary.packed(pair)));
                let first_ms = marks.first_ms(id, dictionary.life(row).first);
                rows.push((id, text.len(), stored_hash(&text[start..]), first_ms));
            }
        }
        Ok(Self { text, rows })
    }

    /// Each series' id, stored form, hash and first time.
    pub fn rows(&self) -> impl ExactSizeIterator<Item = (Id, &str, u128, i64)> {
        let mut start = 0;
        self.rows.iter().map(move |&(id, end, hash, first_ms)| {
            (id, &self.text[std::mem::replace(&mut start, end)..end], hash, first_ms)
        })
    }
}

/// The marks, about how many series live, and those series.
pub async fn living(
    files: &Files,
    list: &[FileMeta],
) -> Result<(Arc<Marks>, usize, BoxStream<'static, Result<Living>>)> {
    let (labels, marks) = futures::try_join!(
        Segment::open_all::<Labels>(files, list.iter().filter(|file| holds_living(file))),
        Marks::read(files, list),
    )?;
    let blocks = labels.iter().flat_map(|segment| &segment.index.0);
    let series: usize = blocks.map(|block| block.series.min(MAX_BLOCK_SERIES) as usize).sum();
    let (series, marks) = (series.saturating_sub(marks.ended_ms.len()), Arc::new(marks));

    let mut loads = Vec::new();
    for segment in labels.into_iter().map(Arc::new) {
        for blocks in segment.index.0.chunks(BLOCKS_AT_ONCE) {
            let extents: Vec<_> = blocks.iter().map(|block| block.extent).collect();
            let segment = segment.clone();
            let load = async move {
                let blocks = segment.fetch(&extents).await?.into_iter();
                Result::<_>::Ok(stream::iter(blocks.map(move |block| Ok((segment.clone(), block)))))
            };
            loads.push(load.boxed());
        }
    }
    let shared = marks.clone();
    let decode = move |(segment, block): (Arc<Segment>, Bytes)| {
        let marks = shared.clone();
        spawn(async move { Living::new(segment, &block, &marks) })
    };
    let loaded = stream::iter(loads).map(spawn).buffered(PARALLEL_LOADS).try_flatten();
    Ok((marks, series, loaded.map_ok(decode).try_buffered(PARALLEL_DECODES).boxed()))
}

/// Starts `work` at once, on any thread of the caller's runtime.
fn spawn<T: Send + 'static>(
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> impl Future<Output = Result<T>> {
    tokio::spawn(work).map(|joined| joined?)
}
