//! A node's memory cache. Entries are keyed by immutable file identity, so none can go stale.

use std::{
    any::{Any, TypeId},
    sync::Arc,
};

use quick_cache::{Weighter, sync};

use crate::Extent;

const TYPICAL_ENTRY_BYTES: u64 = 32 << 10;
const ENTRY_OVERHEAD_BYTES: u64 = 128;
/// Few, because no entry can be larger than its shard.
const SHARDS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Slot {
    pub file: u128,
    pub extent: Extent,
    pub kind: TypeId,
}

#[derive(Clone)]
pub(crate) struct Entry {
    value: Arc<dyn Any + Send + Sync>,
    bytes: usize,
}

impl Entry {
    pub fn new<T: Send + Sync + 'static>(value: Arc<T>, bytes: usize) -> Self {
        Self { value, bytes }
    }

    pub fn value<T: Send + Sync + 'static>(self) -> Arc<T> {
        self.value.downcast().expect("a slot names its entry's type")
    }
}

#[derive(Clone)]
pub(crate) struct ByBytes;

impl Weighter<Slot, Entry> for ByBytes {
    fn weight(&self, _: &Slot, entry: &Entry) -> u64 {
        entry.bytes as u64 + ENTRY_OVERHEAD_BYTES
    }
}

/// Holds whole files that this node wrote, blocks that it read, and what was decoded from them.
#[derive(Clone)]
pub struct Cache(pub(crate) Arc<sync::Cache<Slot, Entry, ByBytes>>);

impl Cache {
    pub fn new(capacity_bytes: u64) -> Self {
        let options = quick_cache::OptionsBuilder::new()
            .shards(SHARDS)
            .estimated_items_capacity((capacity_bytes / TYPICAL_ENTRY_BYTES).max(256) as usize)
            .weight_capacity(capacity_bytes)
            .build()
            .expect("both capacities are set");
        let (hasher, lifecycle) = Default::default();
        Self(Arc::new(sync::Cache::with_options(options, ByBytes, hasher, lifecycle)))
    }

    /// Evicts what no longer fits.
    pub fn resize(&self, capacity_bytes: u64) {
        self.0.set_capacity(capacity_bytes);
    }

    pub fn used_bytes(&self) -> u64 {
        self.0.weight()
    }
}
