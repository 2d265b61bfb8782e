//! Paces the databases that a node begins to follow.
//!
//! Their owners serve meanwhile, so waiting costs little. Loading all at once would fill the link that
//! this node's writes need, and none would be ready until all were.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use treering_context::Config;

/// As many small databases as this are loaded together, since round trips are all that they take.
const SHARES: u32 = 16;
/// A database that holds this fraction of a flush is loaded alone.
const ALONE_FROM_FLUSH_FRACTION: u64 = 8;

pub(crate) struct Arrivals {
    shares: Arc<Semaphore>,
    share_bytes: u64,
}

impl Arrivals {
    pub fn new(config: &Config) -> Self {
        let share_bytes = config.flush_bytes / ALONE_FROM_FLUSH_FRACTION / u64::from(SHARES);
        Self { shares: Semaphore::new(SHARES as usize).into(), share_bytes: share_bytes.max(1) }
    }

    pub async fn take_turn(&self, bytes: u64) -> OwnedSemaphorePermit {
        let shares = (bytes / self.share_bytes).clamp(1, SHARES.into());
        self.shares.clone().acquire_many_owned(shares as u32).await.expect("it is never closed")
    }
}
