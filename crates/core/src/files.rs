//! Reads and writes one database's files: checksummed, cached, coalesced and hedged.

use std::{
    any::TypeId,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectStore, ObjectStoreExt, path::Path};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use crate::{
    Cache, Error, Extent, FileBuilder, FileMeta, Query, Result,
    cache::{Entry, Slot},
    file::open_block,
};

/// Blocks this close are read in one request: a GET costs more than the bytes between them.
const COALESCE_GAP_BYTES: u64 = 256 << 10;
const MAX_REQUEST_BYTES: u64 = 16 << 20;
const PARALLEL_REQUESTS: usize = 16;
/// A GET is sent again if it takes this long, plus its time at `HEDGE_BYTES_PER_MS`.
const HEDGE_AFTER: Duration = Duration::from_millis(350);
const HEDGE_BYTES_PER_MS: u64 = 30_000;

/// The memory that a cached value holds.
pub trait Weigh: Send + Sync + 'static {
    fn weight_bytes(&self) -> usize;
}

/// A file just as it was stored.
struct WholeFile(Bytes);

/// A handle on the folder of one database's files. Cheap to clone.
#[derive(Clone)]
pub struct Files {
    store: Arc<dyn ObjectStore>,
    cache: Cache,
    folder: Path,
    query: Option<Query>,
    fills_cache: bool,
}

impl Files {
    pub fn new(store: Arc<dyn ObjectStore>, cache: Cache, folder: Path) -> Self {
        Self { store, cache, folder, query: None, fills_cache: true }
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

    /// A writer that names its files `<stem>-<n>`. The stem must never have been used before.
    pub fn writer(&self, stem: String) -> FileWriter {
        FileWriter { files: self.clone(), stem, next: AtomicU64::new(0) }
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
        let identity = self.identity(file);
        let whole = self.cached::<WholeFile>(identity, Extent::default());
        let mut blocks = vec![Bytes::new(); extents.len()];
        let mut missing = Vec::new();
        for (index, &extent) in extents.iter().enumerate() {
            if let Some(whole) = &whole {
                blocks[index] = self.cut(file, &whole.0, 0, extent)?;
            } else if let Some(block) = self.cached::<Bytes>(identity, extent) {
                blocks[index] = Bytes::clone(&block);
            } else {
                missing.push(index);
            }
        }
        self.count(|stats| stats.blocks_read += extents.len() as u64);

        missing.sort_unstable_by_key(|&index| extents[index].offset);
        let mut replies = stream::iter(coalesce(extents, missing))
            .map(|(range, members)| async move {
                Ok::<_, Error>((range.start, self.fetch(file, range).await?, members))
            })
            .buffer_unordered(PARALLEL_REQUESTS);
        while let Some((start, bytes, members)) = replies.try_next().await? {
            for index in members {
                let mut block = self.cut(file, &bytes, start, extents[index])?;
                if self.fills_cache {
                    // A slice would keep the whole reply alive.
                    block = Bytes::copy_from_slice(&block);
                    self.keep(identity, extents[index], Arc::new(block.clone()), block.len());
                }
                blocks[index] = block;
            }
        }
        Ok(blocks)
    }

    /// Reads a block and decodes it once, however many callers ask at the same time.
    pub async fn decoded<T: Weigh>(
        &self,
        file: &FileMeta,
        extent: Extent,
        decode: impl FnOnce(Bytes) -> Result<T> + Send,
    ) -> Result<Arc<T>> {
        let identity = self.identity(file);
        let load = async {
            let block = self.passing().block(file, extent).await?;
            let value = decode(block).map_err(|error| self.blame(file, error))?;
            let weight = value.weight_bytes();
            Ok(Entry::new(Arc::new(value), weight))
        };
        let slot = slot::<T>(identity, extent);
        let entry = if self.fills_cache {
            self.cache.0.get_or_insert_async(&slot, load).await
        } else if let Some(entry) = self.cache.0.get(&slot) {
            Ok(entry)
        } else {
            load.await
        };
        entry.map(Entry::value)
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
        let mut values: Vec<_> = extents.iter().map(|&e| self.cached::<T>(identity, e)).collect();
        let missing: Vec<_> = (0..extents.len()).filter(|&i| values[i].is_none()).collect();
        let wanted: Vec<_> = missing.iter().map(|&index| extents[index]).collect();
        let blocks = self.passing().blocks(file, &wanted).await?;
        for (index, block) in missing.into_iter().zip(blocks) {
            let value = Arc::new(decode(index, block).map_err(|error| self.blame(file, error))?);
            if self.fills_cache {
                self.keep(identity, extents[index], value.clone(), value.weight_bytes());
            }
            values[index] = Some(value);
        }
        Ok(values.into_iter().flatten().collect())
    }

    /// What [`Self::keep_derived`] kept for this `part` of a block, if the cache still has it.
    pub fn derived<T: Weigh>(&self, file: &FileMeta, block: Extent, part: u32) -> Option<Arc<T>> {
        self.cached(self.identity(file), Extent { length: part, ..block })
    }

    /// Caches something that was worked out from a block, such as one of its columns.
    pub fn keep_derived<T: Weigh>(
        &self,
        file: &FileMeta,
        block: Extent,
        part: u32,
        value: T,
    ) -> Arc<T> {
        let (value, at) = (Arc::new(value), Extent { length: part, ..block });
        if self.fills_cache {
            self.keep(self.identity(file), at, value.clone(), value.weight_bytes());
        }
        value
    }

    /// Reads the whole file from the store and checks its size and checksum.
    pub async fn verify(&self, file: &FileMeta) -> Result<()> {
        let bytes = self.store.get(&self.path(file)).await?.bytes().await?;
        if bytes.len() as u64 == file.size && crc32fast::hash(&bytes) == file.checksum {
            return Ok(());
        }
        Err(self.blame(file, Error::Corrupt("it differs from its manifest entry".into())))
    }

    /// Names `file` in an error about damaged bytes.
    pub fn blame(&self, file: &FileMeta, error: Error) -> Error {
        error.in_object(self.path(file))
    }

    /// Frees the cached copy of a file that no manifest lists any more.
    pub fn forget(&self, file: &FileMeta) {
        self.cache.0.remove(&slot::<WholeFile>(self.identity(file), Extent::default()));
    }

    async fn fetch(&self, file: &FileMeta, range: Range<u64>) -> Result<Bytes> {
        let path = self.path(file);
        let length = range.end - range.start;
        let get = || async {
            self.count(|stats| {
                stats.requests += 1;
                stats.bytes_fetched += length;
            });
            self.store.get_range(&path, range.clone()).await
        };
        let hedge = async {
            let transfer = Duration::from_millis(length / HEDGE_BYTES_PER_MS);
            tokio::time::sleep(HEDGE_AFTER + transfer).await;
            get().await
        };
        Ok(tokio::select! { biased; bytes = get() => bytes, bytes = hedge => bytes }?)
    }

    /// Takes a block out of `bytes`, which begin at `start` in the file.
    fn cut(&self, file: &FileMeta, bytes: &Bytes, start: u64, extent: Extent) -> Result<Bytes> {
        let from = (u64::from(extent.offset) - start) as usize;
        let block = match bytes.get(from..from + extent.length as usize) {
            Some(stored) => open_block(bytes.slice_ref(stored)),
            None => Err(Error::Corrupt("a block lies past its end".into())),
        };
        block.map_err(|error| self.blame(file, error))
    }

    fn identity(&self, file: &FileMeta) -> u128 {
        let folder = xxh3_64(self.folder.as_ref().as_bytes());
        xxh3_128_with_seed(file.name.as_bytes(), folder ^ u64::from(file.checksum))
    }

    fn cached<T: Send + Sync + 'static>(&self, identity: u128, extent: Extent) -> Option<Arc<T>> {
        self.cache.0.get(&slot::<T>(identity, extent)).map(Entry::value)
    }

    fn keep<T: Send + Sync + 'static>(&self, file: u128, at: Extent, value: Arc<T>, bytes: usize) {
        self.cache.0.insert(slot::<T>(file, at), Entry::new(value, bytes));
    }

    fn count(&self, change: impl FnOnce(&mut crate::Stats)) {
        if let Some(query) = &self.query {
            query.record(change);
        }
    }
}

fn slot<T: 'static>(file: u128, extent: Extent) -> Slot {
    Slot { file, extent, kind: TypeId::of::<T>() }
}

/// Groups the extents at `indexes`, which are in file order, into requests.
fn coalesce(extents: &[Extent], indexes: Vec<usize>) -> Vec<(Range<u64>, Vec<usize>)> {
    let mut requests: Vec<(Range<u64>, Vec<usize>)> = Vec::new();
    for index in indexes {
        let next = extents[index].range();
        match requests.last_mut() {
            Some((range, members))
                if next.start <= range.end + COALESCE_GAP_BYTES
                    && next.end - range.start <= MAX_REQUEST_BYTES =>
            {
                range.end = range.end.max(next.end);
                members.push(index);
            }
            _ => requests.push((next, vec![index])),
        }
    }
    requests
}

/// Stores the files of one flush or compaction. They count only once a manifest lists them.
pub struct FileWriter {
    files: Files,
    stem: String,
    next: AtomicU64,
}

impl FileWriter {
    /// Stores a file, and returns `meta` with its name, size and checksum filled in.
    pub async fn put(&self, file: FileBuilder, meta: FileMeta) -> Result<FileMeta> {
        let bytes = file.finish();
        let meta = FileMeta {
            name: format!("{}-{}", self.stem, self.next.fetch_add(1, Ordering::Relaxed)),
            size: bytes.len() as u64,
            checksum: crc32fast::hash(&bytes),
            ..meta
        };
        let files = &self.files;
        files.store.put(&files.path(&meta), bytes.clone().into()).await?;
        let size = bytes.len();
        files.keep(files.identity(&meta), Extent::default(), Arc::new(WholeFile(bytes)), size);
        Ok(meta)
    }
}
