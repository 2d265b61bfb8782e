//! Paces the databases that are handed to this node.
//!
//! Their owners serve until each is loaded, so waiting costs nothing. Loading all at once would fill
//! the link that this node's writes need, and none would be ready until all were.

use tokio::sync::{Semaphore, SemaphorePermit};

use crate::{Config, Usage};

/// As many small databases as this are loaded together, since round trips are all that they take.
const SHARES: u32 = 16;
/// A database that holds this fraction of a flush is loaded alone.
const ALONE_FROM_FLUSH_FRACTION: u64 = 8;

pub(crate) struct Arrivals {
    shares: Semaphore,
    share_bytes: u64,
}

impl Arrivals {
    pub fn new(config: &Config) -> Self {
        let share_bytes = config.flush_bytes / ALONE_FROM_FLUSH_FRACTION / u64::from(SHARES);
        Self { shares: Semaphore::new(SHARES as usize), share_bytes: share_bytes.max(1) }
    }

    /// A database whose `usage` is not known counts as large.
    pub async fn take_turn(&self, usage: Option<&Usage>) -> Option<SemaphorePermit<'_>> {
        let bytes = usage.map_or(u64::MAX, |u| u.bytes.iter().sum::<u64>() + u.unflushed_bytes);
        let shares = (bytes / self.share_bytes).clamp(1, SHARES.into());
        self.shares.acquire_many(shares as u32).await.ok()
    }
}
