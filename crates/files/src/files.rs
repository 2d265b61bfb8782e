//! Reads and writes one database's files: checksummed, cached and coalesced.

mod coalesce;
mod copies;
mod fetch;
#[cfg(test)]
mod tests;

use std::{
    iter,
    marker::PhantomData,
    ops::Range,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use coalesce::coalesce;
pub(crate) use copies::Copies;
pub(crate) use fetch::Fetcher;
use fetch::Flight;
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use object_store::{Attribute, Attributes, ObjectStore, ObjectStoreExt, path::Path};
use tokio::sync::Notify;
use xxhash_rust::xxh3::{Xxh3, xxh3_64, xxh3_128_with_seed};

use crate::{Cache, Disk, Weigh};
use treering_core::{
    CHECKSUM_BYTES, Error, Extent, FileBuilder, FileMeta, Query, Result, Workspace, budget,
    open_block, strip_checksum,
};

const PARALLEL_REQUESTS: usize = 64;
const VERIFIED_BYTES_AT_ONCE: u64 = 2 << 20;
/// After so many reads of a file have missed, others will probably want the blocks near each.
const POPULAR_MISSES: u64 = 16;
/// How much later a read fails in an outage, for asking whether the file is at fault.
const DIAGNOSIS_TIME: Duration = Duration::from_secs(1);
const INSIST_AFTER: Duration = Duration::from_millis(200);
/// Each has had its own retries, for some seconds.
const FAILURES_TO_TELL: u32 = 3;

/// Lists the blocks that lie wholly in a range of a file.
pub type BlocksWithin<'a> = &'a (dyn Fn(Range<u64>) -> Vec<Extent> + Sync);

/// A block that has been verified.
struct Block(Bytes);

impl Weigh for Block {
    fn weight_bytes(&self) -> usize {
        self.0.len()
    }
}

/// Kinds of count that the cache keeps for a file: reads that missed it, and calls to its author.
struct Misses;
struct Calls;

struct Count<Kind>(AtomicU64, PhantomData<Kind>);

impl<Kind: Send + Sync + 'static> Weigh for Count<Kind> {
    fn weight_bytes(&self) -> usize {
        size_of::<Self>()
    }
}

/// A handle on the folder of one database's files. Cheap to clone.
#[derive(Clone)]
pub struct Files {
    store: Arc<dyn ObjectStore>,
    cache: Cache,
    folder: Path,
    query: Option<Query>,
    fills_cache: bool,
    /// While it lives, no read is given up.
    insistence: Weak<Notify>,
    workspace: Workspace,
}

impl Files {
    pub fn new(store: Arc<dyn ObjectStore>, cache: Cache, folder: Path) -> Self {
        Self {
            store,
            cache,
            folder,
            query: None,
            fills_cache: true,
            insistence: Weak::new(),
            workspace: Workspace::default(),
        }
    }

    /// A handle for flushes and compactions that may each hold this much.
    #[must_use]
    pub fn within(self, workspace: Workspace) -> Self {
        Self { workspace, ..self }
    }

    pub fn workspace(&self) -> Workspace {
        self.workspace
    }

    /// A handle that counts its requests in the query's statistics.
    #[must_use]
    pub fn for_query(&self, query: &Query) -> Self {
        Self { query: Some(query.clone()), ..self.clone() }
    }

    /// A handle for one pass over much data, which uses the cache but adds nothing to it.
    #[must_use]
    pub fn passing(&self) -> Self {
        Self { fills_cache: false, ..self.clone() }
    }

    /// A handle whose reads outlast any outage until the guard is dropped, for work that would
    /// otherwise begin again. The guard is notified while one read keeps failing.
    pub fn insisting(&self) -> (Self, Arc<Notify>) {
        let guard = Arc::new(Notify::new());
        (Self { insistence: Arc::downgrade(&guard), ..self.clone() }, guard)
    }

    /// A writer that names its files `<stem>-<n>`, and then a dot and this node's mark if it has one.
    /// The stem must never have been used before.
    pub fn writer(&self, stem: String) -> FileWriter {
        FileWriter { files: self.clone(), stem, next: AtomicU64::new(0), class_of: None }
    }

    pub fn cache(&self) -> &Cache {
        &self.cache
    }

    pub fn path(&self, file: &FileMeta) -> Path {
        self.folder.clone().join(file.name.as_str())
    }

    /// Reads one block and verifies it.
    pub async fn block(&self, file: &FileMeta, extent: Extent) -> Result<Bytes> {
        Ok(self.blocks(file, &[extent]).await?.remove(0))
    }

    /// Reads blocks, in as few requests as is worthwhile, and returns them in the order given.
    pub async fn blocks(&self, file: &FileMeta, extents: &[Extent]) -> Result<Vec<Bytes>> {
        self.read(file, extents, self.fills_cache, None).await
    }

    /// Like [`Self::blocks`], but while the cache has room it also keeps the blocks that a request
    /// brings between those wanted. Otherwise scattered reads fetch the same gaps over and over.
    /// In a file that many readers have missed, it reads the neighbourhood of each block too.
    pub async fn blocks_and_gaps(
        &self,
        file: &FileMeta,
        extents: &[Extent],
        blocks_within: BlocksWithin<'_>,
    ) -> Result<Vec<Bytes>> {
        self.read(file, extents, self.fills_cache, Some(blocks_within)).await
    }

    /// Reads a block and decodes it, through the cache.
    pub async fn decoded<T: Weigh>(
        &self,
        file: &FileMeta,
        extent: Extent,
        decode: impl FnOnce(Bytes) -> Result<T> + Send,
    ) -> Result<Arc<T>> {
        let mut decode = Some(decode);
        let once = |_, block| decode.take().expect("there is one block")(block);
        Ok(self.decoded_many(file, &[extent], once).await?.remove(0))
    }

    /// Like [`Self::decoded`] for many blocks, with coalesced requests. `decode` is given the
    /// block's position in `extents`.
    pub async fn decoded_many<T: Weigh>(
        &self,
        file: &FileMeta,
        extents: &[Extent],
        mut decode: impl FnMut(usize, Bytes) -> Result<T> + Send,
    ) -> Result<Vec<Arc<T>>> {
        let identity = self.identity(file);
        let mut values: Vec<_> = extents.iter().map(|&e| self.cache.get(identity, e)).collect();
        let missing: Vec<_> = (0..extents.len()).filter(|&i| values[i].is_none()).collect();
        if missing.is_empty() {
            return Ok(values.into_iter().flatten().collect());
        }
        let wanted: Vec<_> = missing.iter().map(|&index| extents[index]).collect();
        let blocks = self.read(file, &wanted, false, None).await?;
        for (index, block) in missing.into_iter().zip(blocks) {
            // A reader that shared the GET may have decoded it already.
            values[index] = self.cache.get(identity, extents[index]);
            if values[index].is_some() {
                continue;
            }
            self.check_memory()?;
            let value = Arc::new(decode(index, block).map_err(|error| self.blame(file, error))?);
            if self.fills_cache {
                self.cache.insert(identity, extents[index], value.clone());
            }
            values[index] = Some(value);
        }
        Ok(values.into_iter().flatten().collect())
    }

    /// What [`Self::keep_derived`] kept for this `part` of a block, if the cache still has it.
    pub fn derived<T: Weigh>(&self, file: &FileMeta, block: Extent, part: u32) -> Option<Arc<T>> {
        self.cache.get(self.identity(file), Extent { length: part, ..block })
    }

    /// Caches something that was worked out from a block, such as one of its columns.
    pub fn keep_derived<T: Weigh>(
        &self,
        file: &FileMeta,
        block: Extent,
        part: u32,
        value: T,
    ) -> Arc<T> {
        let value = Arc::new(value);
        let at = Extent { length: part, ..block };
        if self.fills_cache {
            self.cache.insert(self.identity(file), at, value.clone());
        }
        value
    }

    /// Reads the whole file from the store and checks its size and checksum.
    pub async fn verify(&self, file: &FileMeta) -> Result<()> {
        let path = self.path(file);
        let mut hasher = Box::new(Xxh3::new());
        let size = if file.size <= VERIFIED_BYTES_AT_ONCE {
            let bytes = self.store.get(&path).await?.bytes().await?;
            hasher.update(&bytes);
            bytes.len() as u64
        } else {
            let size = self.store.head(&path).await?.size;
            for start in (0..size).step_by(VERIFIED_BYTES_AT_ONCE as usize) {
                let piece = start..size.min(start + VERIFIED_BYTES_AT_ONCE);
                hasher.update(&self.store.get_range(&path, piece).await?);
            }
            size
        };
        if size == file.size && hasher.digest() == file.checksum {
            return Ok(());
        }
        Err(self.blame(file, Error::Corrupt("it differs from its manifest entry".into())))
    }

    /// Fails if the store has no such object, whatever the caches hold.
    pub async fn check_presence(&self, file: &FileMeta) -> Result<()> {
        Ok(self.store.head(&self.path(file)).await.map(drop)?)
    }

    /// Fails on a file of none of the `known` kinds, since to skip it would hide its records.
    pub fn check_kinds(&self, list: &[FileMeta], known: &[u8]) -> Result<()> {
        match list.iter().find(|file| !known.contains(&file.kind)) {
            Some(file) => Err(self.blame(file, Error::Newer(format!("kind {}", file.kind)))),
            None => Ok(()),
        }
    }

    /// Names `file` in an error about damaged bytes.
    pub fn blame(&self, file: &FileMeta, error: Error) -> Error {
        error.in_object(self.path(file))
    }

    /// Frees what is cached of a file that no manifest lists any more.
    pub fn forget(&self, file: &FileMeta) {
        self.cache.forget(self.identity(file), file.size);
    }

    /// Takes each block from memory, the disk or the store. Those from the last two are left in
    /// memory only if `keeps`.
    async fn read(
        &self,
        file: &FileMeta,
        extents: &[Extent],
        keeps: bool,
        blocks_within: Option<BlocksWithin<'_>>,
    ) -> Result<Vec<Bytes>> {
        self.check_memory()?;
        let identity = self.identity(file);
        // The store would refuse such a range with an error that looks transient.
        let is_possible = |extent: &Extent| {
            extent.length as usize >= CHECKSUM_BYTES && extent.range().end <= file.size
        };
        if !extents.iter().all(is_possible) {
            let cause = "a block is shorter than its checksum or lies past the end";
            return Err(self.blame(file, Error::Corrupt(cause.into())));
        }
        self.count(|stats| stats.blocks_read += extents.len() as u64);
        if let Some(whole) = self.cache.written(identity, self.query.is_some()) {
            // These bytes have never left the process.
            let cut = |&extent| cut(&whole, 0, extent).map(strip_checksum);
            let blocks = extents.iter().map(cut).collect::<Result<_>>();
            return blocks.map_err(|error| self.blame(file, error));
        }
        let mut blocks = vec![Bytes::new(); extents.len()];
        let mut missing = Vec::new();
        for (index, &extent) in extents.iter().enumerate() {
            match self.cache.get::<Block>(identity, extent) {
                Some(block) => blocks[index] = block.0.clone(),
                None => missing.push(index),
            }
        }
        if missing.is_empty() {
            return Ok(blocks);
        }
        let mut found = |index: usize, mut block: Bytes| {
            if keeps {
                // A slice would keep the whole reply alive.
                block = Bytes::copy_from_slice(&block);
                self.cache.insert(identity, extents[index], Arc::new(Block(block.clone())));
            }
            blocks[index] = block;
        };

        if let Some(disk) = self.cache.disk() {
            let reads = missing.iter().map(|&index| from_disk(disk, identity, extents[index]));
            let mut on_disk = join_all(reads).await.into_iter();
            missing.retain(|&index| on_disk.next().flatten().map(|b| found(index, b)).is_none());
        }

        let blocks_within = blocks_within.filter(|_| keeps && self.cache.has_room());
        let is_popular =
            blocks_within.is_some() && self.count_in::<Misses>(identity) > POPULAR_MISSES;
        let mut replies = stream::iter(self.flights(file, extents, missing, is_popular))
            .map(|(Flight { start, bytes }, members, is_own)| async move {
                bytes.wait().await.map(|bytes| (start, bytes, members, is_own))
            })
            .buffer_unordered(PARALLEL_REQUESTS);
        while let Some((start, bytes, members, is_own)) = replies.try_next().await? {
            if let Some(blocks_within) = blocks_within.filter(|_| is_own) {
                let ranges = members.iter().map(|&index| extents[index].range());
                let starts = iter::once(start).chain(ranges.clone().map(|range| range.end));
                let ends = ranges.map(|range| range.start).chain([start + bytes.len() as u64]);
                let gaps: Vec<_> = starts.zip(ends).filter(|(from, to)| from < to).collect();
                for extent in gaps.into_iter().flat_map(|(from, to)| blocks_within(from..to)) {
                    // Damage is for whoever wants the block to report.
                    if self.cache.get::<Block>(identity, extent).is_none()
                        && let Ok(block) = cut(&bytes, start, extent).and_then(open_block)
                    {
                        let block = Block(Bytes::copy_from_slice(&block));
                        self.cache.insert(identity, extent, Arc::new(block));
                    }
                }
            }
            for index in members {
                let extent = extents[index];
                let blame = |error| self.blame(file, error);
                let stored = cut(&bytes, start, extent).map_err(blame)?;
                found(index, open_block(stored.clone()).map_err(blame)?);
                if let Some(disk) = self.cache.disk().filter(|_| self.fills_cache) {
                    disk.put(disk_key(identity, extent), &stored);
                }
            }
            budget::give_way().await;
        }
        Ok(blocks)
    }

    /// Adds one to a file's count, and returns it.
    fn count_in<Kind: Send + Sync + 'static>(&self, identity: u128) -> u64 {
        let known = self.cache.get::<Count<Kind>>(identity, Extent::default());
        let count = known.unwrap_or_else(|| {
            let count = Arc::new(Count(AtomicU64::new(0), PhantomData));
            self.cache.insert(identity, Extent::default(), count.clone());
            count
        });
        count.0.fetch_add(1, Ordering::Relaxed) + 1
    }

    /// The GETs that bring the extents at `indexes`: other readers' where there are any, and new
    /// ones for the rest. Each comes with the indexes that it serves, and whether it is new.
    fn flights(
        &self,
        file: &FileMeta,
        extents: &[Extent],
        mut indexes: Vec<usize>,
        widens: bool,
    ) -> Vec<(Flight, Vec<usize>, bool)> {
        let identity = self.identity(file);
        let fetcher = self.cache.fetcher();
        let mut flights = Vec::new();
        indexes.retain(|&index| {
            let wanted = extents[index].range();
            let shared = fetcher.find(identity, &wanted).map(|joined| {
                let range = joined.start..wanted.end;
                joined.or(budget::download(range.end - range.start, self.fetch(file, range)))
            });
            shared.map(|flight| flights.push((flight, vec![index], false))).is_none()
        });
        indexes.sort_unstable_by_key(|&index| extents[index].offset);
        let started = coalesce(extents, indexes, widens.then_some(file.size)).into_iter().map(
            |(range, members)| {
                let get = self.fetch(file, range.clone());
                (fetcher.start(identity, range, get), members, true)
            },
        );
        // A reader's own go first, since the others are being sent anyway.
        started.chain(flights).collect()
    }

    /// Reads a range from this node's copy of the file, from the node that wrote it, or else from the store.
    fn fetch(
        &self,
        file: &FileMeta,
        range: Range<u64>,
    ) -> impl Future<Output = Result<Bytes>> + use<> {
        let files = self.clone();
        let path = self.path(file);
        let size = file.size;
        let identity = self.identity(file);
        let file = file.clone();
        async move {
            if let Some(bytes) = files.cache.read_written(identity, range.clone()).await {
                return Ok(bytes);
            }
            if let Some((authors, author)) = files.cache.authors().zip(file.author())
                && let Some(bytes) = authors.read(author, identity, range.clone()).await
            {
                // A pass over a file reads it only once.
                if files.query.is_some() && files.fills_cache {
                    files.note_call(&file);
                }
                return Ok(bytes);
            }
            files.get(&path, size, range).await
        }
    }

    async fn get(&self, path: &Path, size: u64, range: Range<u64>) -> Result<Bytes> {
        let mut failures = 0;
        loop {
            match self.get_once(path, size, range.clone()).await {
                Err(Error::Unavailable(_)) if self.insistence.strong_count() > 0 => {
                    failures += 1;
                    if failures >= FAILURES_TO_TELL {
                        self.insistence.upgrade().inspect(|guard| guard.notify_one());
                    }
                    tokio::time::sleep(INSIST_AFTER).await;
                }
                got => return got,
            }
        }
    }

    async fn get_once(&self, path: &Path, size: u64, range: Range<u64>) -> Result<Bytes> {
        self.count(|stats| {
            stats.requests += 1;
            stats.bytes_fetched += range.end - range.start;
        });
        let got = self.store.get_range(path, range).await.map_err(Error::from);
        // A store refuses a range that starts past an object's end with an error like any other.
        if let Err(Error::Unavailable(_)) = got
            && let Ok(Ok(found)) = tokio::time::timeout(DIAGNOSIS_TIME, self.store.head(path)).await
            && found.size < size
        {
            let cause = format!("it is cut short, to {} of {size} bytes", found.size);
            return Err(Error::Corrupt(cause).in_object(path));
        }
        got
    }

    /// A name alone would not do: a bucket that is restored from a copy uses names again.
    fn identity(&self, file: &FileMeta) -> u128 {
        let folder = xxh3_64(self.folder.as_ref().as_bytes());
        xxh3_128_with_seed(file.name.as_bytes(), folder ^ file.checksum)
    }

    /// Blocks are fetched and decoded before their reader can count them.
    fn check_memory(&self) -> Result<()> {
        self.query.as_ref().map_or(Ok(()), |query| query.charge(0))
    }

    fn count(&self, change: impl FnOnce(&mut treering_core::Stats)) {
        if let Some(query) = &self.query {
            query.record(change);
        }
    }
}

/// Takes a stored block out of `bytes`, which begin at `start` in the file.
fn cut(bytes: &Bytes, start: u64, extent: Extent) -> Result<Bytes> {
    let from = (u64::from(extent.offset) - start) as usize;
    let stored = bytes.get(from..from + extent.length as usize);
    Ok(bytes.slice_ref(stored.ok_or_else(|| Error::Corrupt("a block lies past its end".into()))?))
}

/// A damaged copy is a miss, since the bucket has the original.
async fn from_disk(disk: &dyn Disk, identity: u128, extent: Extent) -> Option<Bytes> {
    let stored = disk.get(disk_key(identity, extent)).await?;
    open_block(Some(stored).filter(|stored| stored.len() == extent.length as usize)?).ok()
}

fn disk_key(identity: u128, extent: Extent) -> u128 {
    let place = u64::from(extent.offset) << 32 | u64::from(extent.length);
    xxh3_128_with_seed(&identity.to_le_bytes(), place)
}

/// Stores the files of one flush or compaction. They count only once a manifest lists them.
pub struct FileWriter {
    files: Files,
    stem: String,
    next: AtomicU64,
    class_of: Option<Box<ClassOf>>,
}

/// Gives the storage class of a file that is about to be stored, unless that is the bucket's default.
type ClassOf = dyn Fn(&FileMeta) -> Option<String> + Send + Sync;

impl FileWriter {
    #[must_use]
    pub fn with_classes(
        self,
        class_of: impl Fn(&FileMeta) -> Option<String> + Send + Sync + 'static,
    ) -> Self {
        Self { class_of: Some(Box::new(class_of)), ..self }
    }

    pub fn workspace(&self) -> Workspace {
        self.files.workspace
    }

    /// Stores a file, and returns `meta` with its name, size and checksum filled in.
    pub async fn put(&self, file: FileBuilder, meta: FileMeta) -> Result<FileMeta> {
        let bytes = file.finish();
        let mark = self.files.cache.authors().map(|authors| format!(".{:08x}", authors.own_mark()));
        let mark = mark.unwrap_or_default();
        let meta = FileMeta {
            name: format!("{}-{}{mark}", self.stem, self.next.fetch_add(1, Ordering::Relaxed)),
            size: bytes.len() as u64,
            checksum: xxh3_64(&bytes),
            ..meta
        };
        let files = &self.files;
        let store = files.store.clone();
        let path = files.path(&meta);
        let body = bytes.clone();
        let class = self.class_of.as_ref().and_then(|class_of| class_of(&meta));
        let attributes = Attributes::from_iter(class.map(|class| (Attribute::StorageClass, class)));
        let put = async move { store.put_opts(&path, body.into(), attributes.into()).await };
        budget::upload(meta.size, put).await?;
        files.cache.keep_written(files.identity(&meta), bytes, meta.level == 0);
        Ok(meta)
    }
}
