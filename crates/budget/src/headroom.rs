//! The memory that a process can still take, as measured, which every budget on the node obeys.
//!
//! Budgets count what their owners know of. Flushes, compactions, replays, socket buffers and the
//! allocator hold more, and show up only here.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

/// Cheap to clone. Boundless until someone sets it.
#[derive(Clone, Debug)]
pub struct Headroom(Arc<AtomicU64>);

impl Headroom {
    pub fn bytes(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    pub fn set(&self, bytes: u64) {
        self.0.store(bytes, Ordering::Relaxed);
    }
}

impl Default for Headroom {
    fn default() -> Self {
        Self(Arc::new(AtomicU64::new(u64::MAX)))
    }
}
