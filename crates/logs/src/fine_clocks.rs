//! The streams that a gateway has seen with times finer than a second.
//!
//! One line at a whole second says nothing of its clock, and its stream's earlier lines do. Gateways
//! know different streams and forget them, so both origins that this chooses between are aliases.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const SLOTS: usize = 1 << 19;

/// Each slot has the hash of the last stream that came to it.
pub struct FineClocks(Box<[AtomicU64]>);

impl Default for FineClocks {
    fn default() -> Self {
        Self((0..SLOTS).map(|_| AtomicU64::new(0)).collect())
    }
}

impl FineClocks {
    fn slot(&self, stream_hash: u64) -> &AtomicU64 {
        &self.0[stream_hash as usize % SLOTS]
    }

    pub(crate) fn contains(&self, stream_hash: u64) -> bool {
        self.slot(stream_hash).load(Relaxed) == stream_hash
    }

    pub(crate) fn insert(&self, stream_hash: u64) {
        self.slot(stream_hash).store(stream_hash, Relaxed);
    }
}
