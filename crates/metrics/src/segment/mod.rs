//! A segment is blocks of one kind of value, sorted by series id, with an index. It is a file, or
//! a writer's unflushed data in a message. Queries, duplicate checks and compaction all read here.

pub mod index;
pub mod sieve;
pub mod write;

use std::{any::Any, sync::Arc};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{self, BoxFuture, try_join_all},
    stream,
};
use tokio::task::JoinSet;
use treering_core::{Error, Extent, FileMeta, Files, Key, KeyRange, KeySet, Result, Weigh};

use crate::{
    codec::{
        Effort, Value,
        cursor::Cursor,
        damaged,
        dictionary::{Dictionary, HashIndex},
        packed::Opened,
        plain::Landmarks,
    },
    samples::{Gather, Millis, Wanted},
};
use index::{Block, Index};
use sieve::Sieve;

const INLINE_INDEX: u8 = 0;
const STORED_INDEX: u8 = 1;
/// Their product bounds the encoded bytes that one scan holds.
const FETCH_BYTES: u64 = 4 << 20;
const PARALLEL_FETCHES: usize = 48;

/// The blocks of labels that one task fetches and decodes: a few megabytes, and 30 ms of work.
const TASK_DICTIONARIES: usize = 64;

/// A scan of few series caches the blocks that it opens, packed ones at four times their size,
/// unless it reads more than this. One retried request can touch a block of every family.
const MAX_OPENED_BYTES: u64 = 64 << 20;

#[derive(Clone)]
enum Origin {
    File(Files, Box<FileMeta>),
    Message(Bytes),
}

#[derive(Clone)]
pub struct Segment {
    pub index: Arc<Index>,
    origin: Origin,
}

impl Segment {
    /// Opens the files of one kind, oldest first.
    pub fn open_all<'a, V: Value>(
        files: &Files,
        list: impl IntoIterator<Item = &'a FileMeta>,
    ) -> BoxFuture<'static, Result<Vec<Self>>> {
        Self::open_sifted::<V>(files, list, None)
    }

    /// The same, less the blocks that a sieve rules out.
    pub fn open_sifted<'a, V: Value>(
        files: &Files,
        list: impl IntoIterator<Item = &'a FileMeta>,
        sieve: Option<Arc<Sieve>>,
    ) -> BoxFuture<'static, Result<Vec<Self>>> {
        let mut list: Vec<_> = list.into_iter().filter(|f| f.kind == V::KIND).cloned().collect();
        list.sort_by_key(|file| file.sequence);
        let open = |file| Self::open(files.clone(), file, sieve.clone());
        let opens: Vec<_> = list.into_iter().map(open).collect();
        stream::iter(opens).buffered(PARALLEL_FETCHES).try_collect().boxed()
    }

    async fn open(files: Files, file: FileMeta, sieve: Option<Arc<Sieve>>) -> Result<Self> {
        let blame = |error| files.blame(&file, error);
        let mut summary = Cursor(&file.summary);
        summary.varint().map_err(blame)?;
        let index = if summary.byte().map_err(blame)? == INLINE_INDEX {
            let index = Index::decode(&mut summary).map_err(blame)?;
            future::ok(Arc::new(index)).left_future()
        } else {
            let offset = summary.varint().map_err(blame)? as u32;
            let extent = Extent { offset, length: summary.varint().map_err(blame)? as u32 };
            files.decoded(&file, extent, |block| Index::decode(&mut Cursor(&block))).right_future()
        };
        let passed = match &sieve {
            Some(sieve) => sieve.sift(&files, &file, summary).left_future(),
            None => future::ok(None).right_future(),
        };
        let (mut index, passed) = futures::try_join!(index, passed)?;
        if let Some(passed) = passed {
            let blocks: Option<_> = passed.iter().map(|&at| index.0.get(at).copied()).collect();
            let blocks = blocks.ok_or_else(|| blame(damaged("a filter of no block")))?;
            index = Arc::new(Index(blocks));
        }
        Ok(Self { index, origin: Origin::File(files, Box::new(file)) })
    }

    /// Takes what a [`write::MessageWriter`] wrote from the front of `cursor`, in `message`.
    pub fn from_message(message: &Bytes, cursor: &mut Cursor<'_>) -> Result<Self> {
        let index = Arc::new(Index::decode(cursor)?);
        Ok(Self { index, origin: Origin::Message(message.slice_ref(cursor.bytes()?)) })
    }

    pub fn blame(&self, error: Error) -> Error {
        match &self.origin {
            Origin::File(files, file) => files.blame(file, error),
            Origin::Message(_) => error,
        }
    }

    /// The blocks that may hold wanted samples, each with the part of `wanted` that it covers.
    pub fn blocks<'a>(
        &'a self,
        wanted: Wanted<'a>,
        window: Millis,
    ) -> impl Iterator<Item = (&'a Block, Wanted<'a>)> {
        let (mut blocks, mut rest) = (&self.index.0[..], Some(wanted));
        std::iter::from_fn(move || {
            loop {
                // A hot name has thousands of blocks, and one service is in few of them.
                let next_id = rest?.first_id()?;
                if blocks.first()?.last_id < next_id {
                    blocks = &blocks[blocks.partition_point(|block| block.last_id < next_id)..];
                }
                let block = blocks.split_off_first()?;
                if next_id < block.first_id {
                    rest = rest?.clip(block.first_id, u64::MAX);
                }
                if block.time.overlaps(window)
                    && let Some(own) = rest?.clip(block.first_id, block.last_id)
                {
                    return Some((block, own));
                }
            }
        })
    }

    /// The blocks that may hold one of `ids` in `window`.
    pub fn blocks_among(&self, ids: &KeySet, window: Millis) -> impl Iterator<Item = &Block> {
        self.index.0.iter().filter(move |block| {
            block.time.overlaps(window)
                && ids.overlaps(KeyRange::new(Key(block.first_id), Key(block.last_id)))
        })
    }

    pub async fn fetch(&self, extents: &[Extent]) -> Result<Vec<Bytes>> {
        match &self.origin {
            Origin::File(files, file) => {
                files.blocks_and_gaps(file, extents, &|gap| self.index.within(gap)).await
            }
            Origin::Message(bytes) => (extents.iter().map(|extent| extent.range()))
                .map(|range| bytes.get(range.start as usize..range.end as usize))
                .map(|block| Ok(bytes.slice_ref(block.ok_or_else(|| damaged("a bad extent"))?)))
                .collect(),
        }
    }

    pub async fn dictionaries(&self, extents: &[Extent]) -> Result<Vec<Arc<Dictionary>>> {
        if extents.len() <= TASK_DICTIONARIES {
            return self.decoded(extents, Dictionary::decode).await;
        }
        // A set aborts its tasks when the query is dropped.
        let mut tasks = JoinSet::new();
        for (rank, extents) in extents.chunks(TASK_DICTIONARIES).enumerate() {
            let (segment, extents) = (self.clone(), extents.to_vec());
            tasks.spawn(async move { (rank, segment.decoded(&extents, Dictionary::decode).await) });
        }
        let mut decoded = vec![Vec::new(); tasks.len()];
        while let Some((rank, blocks)) = tasks.join_next().await.transpose()? {
            decoded[rank] = blocks?;
        }
        Ok(decoded.concat())
    }

    pub async fn hash_indexes(&self, extents: &[Extent]) -> Result<Vec<Arc<HashIndex>>> {
        self.decoded(extents, HashIndex::decode).await
    }

    /// Decodes blocks through the cache.
    async fn decoded<T: Weigh>(
        &self,
        extents: &[Extent],
        decode: fn(&[u8]) -> Result<T>,
    ) -> Result<Vec<Arc<T>>> {
        if let Origin::File(files, file) = &self.origin {
            return files.decoded_many(file, extents, |_, block| decode(&block)).await;
        }
        self.fetch(extents).await?.iter().map(|block| decode(block).map(Arc::new)).collect()
    }
}

/// How many series a file has, counted once for each block that they are in.
pub fn series_in(file: &FileMeta) -> u64 {
    Cursor(&file.summary).varint().unwrap_or(0)
}

/// Reads a few of a stored block's series, and caches what makes the next few quick to find.
fn read_sparse(
    place: (&Files, &FileMeta, Extent),
    block: &[u8],
    ids: &[(u64, u64)],
    out: &mut Gather<f64>,
) -> Result<()> {
    fn cached<T: Weigh>(
        (files, file, extent): (&Files, &FileMeta, Extent),
        make: impl FnOnce() -> Result<T>,
    ) -> Result<Arc<T>> {
        let keep = |made| files.keep_derived(file, extent, 0, made);
        files.derived(file, extent, 0).map_or_else(|| make().map(keep), Ok)
    }
    match block.first() {
        Some(&byte) if byte == Effort::Quick as u8 => {
            cached(place, || Landmarks::new(block))?.read(block, ids, out)
        }
        Some(&byte) if byte == Effort::Packed as u8 => {
            cached(place, || Opened::new(block))?.read(Wanted::Listed(ids), out)
        }
        _ => f64::decode(block, Wanted::Listed(ids), out),
    }
}

/// Blocks of one segment that are fetched together.
struct Fetch<'a> {
    segment: &'a Segment,
    window: Millis,
    extents: Vec<Extent>,
    wanted: Vec<(&'a Block, Wanted<'a>)>,
    bytes: u64,
}

/// A read of blocks from any number of segments, with its requests in parallel.
#[derive(Default)]
pub struct Scan<'a>(Vec<Fetch<'a>>);

impl<'a> Scan<'a> {
    pub fn add(&mut self, segments: &'a [Segment], wanted: Wanted<'a>, window: Millis) {
        for segment in segments {
            let mut is_first = true;
            for (block, wanted) in segment.blocks(wanted, window) {
                if std::mem::take(&mut is_first) || self.0[self.0.len() - 1].bytes >= FETCH_BYTES {
                    let (extents, wanted) = Default::default();
                    self.0.push(Fetch { segment, window, extents, wanted, bytes: 0 });
                }
                let fetch = self.0.last_mut().expect("one was pushed for the first block");
                fetch.extents.push(block.extent);
                fetch.wanted.push((block, wanted));
                fetch.bytes += u64::from(block.extent.length);
            }
        }
    }

    fn bytes(&self) -> u64 {
        self.0.iter().map(|fetch| fetch.bytes).sum()
    }

    /// Brings the blocks into the cache, unless they are more than `max_bytes`.
    pub async fn prefetch(self, max_bytes: u64) -> Result<()> {
        if self.bytes() <= max_bytes {
            try_join_all(self.0.iter().map(|fetch| fetch.segment.fetch(&fetch.extents))).await?;
        }
        Ok(())
    }

    /// Decodes into `out`, and calls `after_block` on it after each block.
    pub async fn run<V: Value>(
        self,
        out: &mut Gather<V>,
        mut after_block: impl FnMut(&mut Gather<V>) -> Result<()>,
    ) -> Result<()> {
        let requests: Vec<_> = self.0.iter().map(|f| f.segment.fetch(&f.extents).boxed()).collect();
        let mut replies = stream::iter(requests).buffered(PARALLEL_FETCHES);
        let keeps_opened = self.bytes() <= MAX_OPENED_BYTES;
        for fetch in &self.0 {
            let blocks = replies.try_next().await?.expect("each request has a reply");
            out.window = fetch.window;
            for (bytes, &(block, wanted)) in blocks.iter().zip(&fetch.wanted) {
                let decoded = if let Wanted::Listed(ids) = wanted
                    && 2 * ids.len() < block.series as usize
                    && keeps_opened
                    && let Origin::File(files, file) = &fetch.segment.origin
                    && let Some(out) = (out as &mut (dyn Any + Send)).downcast_mut::<Gather<f64>>()
                {
                    read_sparse((files, file, block.extent), bytes, ids, out)
                } else {
                    V::decode(bytes, wanted, out)
                };
                decoded.map_err(|error| fetch.segment.blame(error))?;
                after_block(out).map_err(|error| fetch.segment.blame(error))?;
                tokio::task::consume_budget().await;
            }
        }
        Ok(())
    }
}
