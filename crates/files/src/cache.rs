//! A node's caches of what is in the bucket. Entries are keyed by immutable identity, so none can
//! go stale.

mod large;
mod replaced;
mod written;

use std::{
    any::{Any, TypeId},
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use quick_cache::{Weighter, sync};

use crate::files::{Copies, Fetcher};
use large::Large;
use replaced::Replaced;
use treering_core::{Extent, Result};
use written::Written;

const TYPICAL_ENTRY_BYTES: u64 = 32 << 10;
const ENTRY_OVERHEAD_BYTES: u64 = 128;
/// An entry that may be large is so from one of this many shares of the capacity.
const LARGE_FROM_SHARES: u64 = 400;
/// What all large entries may take of the capacity.
const LARGE_PERCENT: u64 = 56;
/// Written files may take this much of the rest. Blocks have whatever those leave.
const WRITTEN_PERCENT: u64 = 60;
/// Few, because no entry can be larger than its shard.
const SHARDS: usize = 4;
/// A node that goes on writing keeps a file of its own this long, unless a query reads it.
const UNREAD_FILES_STAY: Duration = Duration::from_secs(120);

/// The memory that a cached value holds.
pub trait Weigh: Send + Sync + 'static {
    /// Whether a large one is worth the blocks and files that must make room for it.
    const MAY_BE_LARGE: bool = false;

    fn weight_bytes(&self) -> usize;
}

/// A second tier for blocks as they are stored, which outlives the process. It may forget any
/// block, but must never give one that was put under another key or by another cluster.
#[async_trait]
pub trait Disk: Send + Sync + 'static {
    async fn get(&self, key: u128) -> Option<Bytes>;

    /// Returns at once.
    fn put(&self, key: u128, block: &[u8]);

    async fn clear(&self);
}

/// A second tier for the whole files that this node writes or copies. It gives the very bytes that it was given, or none.
#[async_trait]
pub trait Shelf: Send + Sync + 'static {
    /// Returns at once.
    fn keep(&self, file: u128, bytes: Bytes);

    fn has(&self, file: u128) -> bool;

    async fn read(&self, file: u128, range: Range<u64>) -> Option<Bytes>;

    fn forget(&self, file: u128);

    fn clear(&self);
}

/// The nodes that write files. A file's name ends in its author's mark.
#[async_trait]
pub trait Authors: Send + Sync + 'static {
    fn own_mark(&self) -> u32;

    /// What [`Cache::read_written`] gives at that author, if it answers sooner than the bucket would.
    async fn read(&self, author: u32, file: u128, range: Range<u64>) -> Option<Bytes>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Slot {
    object: u128,
    extent: Extent,
    kind: TypeId,
}

impl Slot {
    fn of<T: 'static>(object: u128, extent: Extent) -> Self {
        Self { object, extent, kind: TypeId::of::<T>() }
    }
}

#[derive(Clone)]
struct Entry {
    value: Arc<dyn Any + Send + Sync>,
    bytes: usize,
}

impl Entry {
    fn new<T: Weigh>(value: Arc<T>) -> Self {
        Self { bytes: value.weight_bytes(), value }
    }

    fn value<T: Weigh>(self) -> Arc<T> {
        self.value.downcast().expect("a slot names its entry's type")
    }
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<Slot, Entry> for ByBytes {
    fn weight(&self, _: &Slot, entry: &Entry) -> u64 {
        entry.bytes as u64 + ENTRY_OVERHEAD_BYTES
    }
}

/// Holds whole files that this node wrote, blocks that it read, and what was decoded from them.
///
/// An entry is named by an object's identity, an extent in it, and the type of the value.
#[derive(Clone)]
pub struct Cache(Arc<Tiers>);

struct Tiers {
    memory: sync::Cache<Slot, Entry, ByBytes>,
    disk: OnceLock<Arc<dyn Disk>>,
    shelf: OnceLock<Box<dyn Shelf>>,
    authors: OnceLock<Box<dyn Authors>>,
    fetcher: Arc<Fetcher>,
    copies: Copies,
    written: RwLock<Written>,
    large: Mutex<Large>,
    replaced: Mutex<Replaced>,
    capacity_bytes: AtomicU64,
}

impl Cache {
    pub fn new(capacity_bytes: u64) -> Self {
        let options = quick_cache::OptionsBuilder::new()
            .shards(SHARDS)
            .estimated_items_capacity((capacity_bytes / TYPICAL_ENTRY_BYTES).max(256) as usize)
            .weight_capacity(capacity_bytes)
            .build()
            .expect("both capacities are set");
        let (hasher, lifecycle) = Default::default();
        let memory = sync::Cache::with_options(options, ByBytes, hasher, lifecycle);
        let (disk, shelf, authors, fetcher, written, large) = Default::default();
        Self(Arc::new(Tiers {
            memory,
            disk,
            shelf,
            authors,
            fetcher,
            written,
            large,
            replaced: Mutex::default(),
            copies: Copies::default(),
            capacity_bytes: capacity_bytes.into(),
        }))
    }

    /// Adds the second tier, once. It comes late because it must know which cluster this is.
    pub fn attach(&self, disk: Arc<dyn Disk>) {
        self.0.disk.get_or_init(|| disk);
    }

    pub fn attach_shelf(&self, shelf: impl Shelf) {
        self.0.shelf.get_or_init(|| Box::new(shelf));
    }

    pub fn attach_authors(&self, authors: impl Authors) {
        self.0.authors.get_or_init(|| Box::new(authors));
    }

    /// Part of a file that this node wrote, if it still has that.
    pub async fn read_written(&self, file: u128, range: Range<u64>) -> Option<Bytes> {
        match self.written(file, false) {
            Some(whole) => {
                Some(whole.slice_ref(whole.get(range.start as usize..range.end as usize)?))
            }
            None => self.0.shelf.get()?.read(file, range).await,
        }
    }

    pub(crate) fn authors(&self) -> Option<&dyn Authors> {
        self.0.authors.get().map(|authors| &**authors)
    }

    /// Two entries of this size fit, if they [may be large](Weigh::MAY_BE_LARGE).
    pub fn largest_entry_bytes(&self) -> u64 {
        self.share_bytes(LARGE_PERCENT / 2)
    }

    pub(crate) fn share_bytes(&self, percent: u64) -> u64 {
        self.0.capacity_bytes.load(Ordering::Relaxed) / 100 * percent
    }

    /// Evicts what no longer fits.
    pub fn resize(&self, capacity_bytes: u64) {
        self.0.capacity_bytes.store(capacity_bytes, Ordering::Relaxed);
        self.change_written(|_| {});
    }

    /// Evicts the files that this node wrote over `age` ago, if no query has read them. Otherwise
    /// they would fill the cache of a node that nobody asks.
    pub fn drop_unread(&self, age: Duration) {
        self.change_written(|written| written.drop_unread(age));
    }

    pub(crate) fn keep_written(&self, file: u128, bytes: Bytes, is_flush: bool) {
        self.0.shelf.get().inspect(|shelf| shelf.keep(file, bytes.clone()));
        self.change_written(|written| {
            written.drop_unread(UNREAD_FILES_STAY);
            written.insert(file, bytes, is_flush);
        });
    }

    /// Frees a file's copies now, and soon its blocks and what was decoded from them.
    pub(crate) fn forget(&self, file: u128, size: u64) {
        self.0.shelf.get().inspect(|shelf| shelf.forget(file));
        self.change_written(|written| written.remove(file));
        let due = self.0.replaced.lock().add(file, size, self.0.memory.weight());
        if let Some(files) = due {
            // Unlike `retain`, this holds no shard's lock for longer than one entry takes.
            let slots = self.0.memory.iter().map(|(slot, _)| slot);
            for slot in slots.filter(|slot| files.contains(&slot.object)) {
                self.0.memory.remove(&slot);
            }
        }
    }

    /// A file just as this node stored it.
    pub(crate) fn written(&self, file: u128, is_query: bool) -> Option<Bytes> {
        self.0.written.read().get(file, is_query)
    }

    fn change_written(&self, change: impl FnOnce(&mut Written)) {
        let (_evicted, large_bytes) = {
            let mut large = self.0.large.lock();
            (large.shrink_to(self.share_bytes(LARGE_PERCENT)), large.bytes())
        };
        let mut written = self.0.written.write();
        let capacity = self.0.capacity_bytes.load(Ordering::Relaxed).saturating_sub(large_bytes);
        change(&mut written);
        written.shrink_to(capacity / 100 * WRITTEN_PERCENT);
        let left = capacity - written.bytes;
        drop(written);
        self.0.memory.set_capacity(left);
    }

    pub fn used_bytes(&self) -> u64 {
        let large_bytes = self.0.large.lock().bytes();
        self.0.memory.weight() + large_bytes + self.0.written.read().bytes
    }

    /// Whether something that may never be wanted can be added without evicting anything.
    pub(crate) fn has_room(&self) -> bool {
        self.0.memory.weight() < self.0.memory.capacity() / 4 * 3
    }

    pub fn clear_memory(&self) {
        self.0.memory.clear();
        let _evicted = self.0.large.lock().shrink_to(0);
        self.change_written(|written| written.shrink_to(0));
    }

    pub fn clear_shelf(&self) {
        self.0.shelf.get().inspect(|shelf| shelf.clear());
    }

    pub async fn clear_disk(&self) {
        self.clear_shelf();
        if let Some(disk) = self.disk() {
            disk.clear().await;
        }
    }

    /// Runs `load` only if the value is absent, and once however many callers ask at a time.
    pub async fn get_or_load<T: Weigh>(
        &self,
        object: u128,
        extent: Extent,
        load: impl Future<Output = Result<T>>,
    ) -> Result<Arc<T>> {
        let slot = Slot::of::<T>(object, extent);
        if let Some(entry) = self.large::<T>(slot) {
            return Ok(entry.value());
        }
        let load = async { load.await.map(|value| Entry::new(Arc::new(value))) };
        self.0.memory.get_or_insert_async(&slot, load).await.map(Entry::value)
    }

    pub fn get<T: Weigh>(&self, object: u128, extent: Extent) -> Option<Arc<T>> {
        let slot = Slot::of::<T>(object, extent);
        self.0.memory.get(&slot).or_else(|| self.large::<T>(slot)).map(Entry::value)
    }

    fn large<T: Weigh>(&self, slot: Slot) -> Option<Entry> {
        T::MAY_BE_LARGE.then(|| self.0.large.lock().get(slot))?
    }

    pub fn insert<T: Weigh>(&self, object: u128, extent: Extent, value: Arc<T>) {
        let slot = Slot::of::<T>(object, extent);
        let entry = Entry::new(value);
        if !T::MAY_BE_LARGE {
            return self.0.memory.insert(slot, entry);
        }
        let mut large = self.0.large.lock();
        let _replaced = large.remove(slot);
        if entry.bytes as u64 >= self.share_bytes(100) / LARGE_FROM_SHARES {
            large.push(slot, entry);
            drop(large);
            self.0.memory.remove(&slot);
            self.change_written(|_| {});
        } else {
            drop(large);
            self.0.memory.insert(slot, entry);
        }
    }

    pub(crate) fn disk(&self) -> Option<&dyn Disk> {
        self.0.disk.get().map(|disk| &**disk)
    }

    pub(crate) fn shelf(&self) -> Option<&dyn Shelf> {
        self.0.shelf.get().map(|shelf| &**shelf)
    }

    pub fn has_shelf(&self) -> bool {
        self.shelf().is_some()
    }

    pub(crate) fn copies(&self) -> &Copies {
        &self.0.copies
    }

    pub(crate) fn fetcher(&self) -> &Arc<Fetcher> {
        &self.0.fetcher
    }
}
