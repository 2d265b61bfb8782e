//! The memory that a node's searches for first copies share.
//!
//! A search holds it while it waits for the store. So a database may take more only while it holds less
//! than is free, and those whose files are slow always leave some to the others.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::SeqCst},
};

use tokio::sync::{Mutex, Notify};

const INDEX_BYTES: usize = 32 << 20;
pub(super) const TIMES_BYTES: usize = 16 << 20;
const TEXT_BYTES: usize = 32 << 20;

/// A node's memory for searches of repeats in files.
#[derive(Debug)]
pub(crate) struct SearchMemory([Arc<Pool>; 3]);

/// A database's shares of [`SearchMemory`]. Each search takes them in this order, so none deadlocks.
pub(crate) struct Shares {
    pub(super) indexes: Share,
    pub(super) times: Share,
    pub(super) texts: Share,
}

#[derive(Debug, Default)]
struct Pool {
    limit_bytes: usize,
    held_bytes: AtomicUsize,
    freed: Notify,
}

pub(super) struct Share {
    pool: Arc<Pool>,
    held_bytes: AtomicUsize,
    /// Only the search at its front looks for room.
    queue: Mutex<()>,
}

/// Returned on drop.
pub(super) struct Held<'a>(&'a Share, usize);

impl SearchMemory {
    pub fn new() -> Self {
        let pool = |limit_bytes| Arc::new(Pool { limit_bytes, ..Pool::default() });
        Self([INDEX_BYTES, TIMES_BYTES, TEXT_BYTES].map(pool))
    }

    pub fn shares(&self) -> Shares {
        let share = |pool| Share { pool, held_bytes: 0.into(), queue: Mutex::default() };
        let [indexes, times, texts] = self.0.clone().map(share);
        Shares { indexes, times, texts }
    }
}

impl Share {
    /// The last to find room may pass the pool's limit, so a large search never waits for all small ones.
    pub async fn take(&self, bytes: usize) -> Held<'_> {
        let _front = self.queue.lock().await;
        let Pool { limit_bytes, held_bytes, freed } = &*self.pool;
        let grow = |all| (all + self.held_bytes.load(SeqCst) < *limit_bytes).then_some(all + bytes);
        loop {
            let is_freed = freed.notified();
            if held_bytes.fetch_update(SeqCst, SeqCst, grow).is_ok() {
                self.held_bytes.fetch_add(bytes, SeqCst);
                return Held(self, bytes);
            }
            is_freed.await;
        }
    }
}

impl Drop for Held<'_> {
    fn drop(&mut self) {
        let Self(share, bytes) = *self;
        share.held_bytes.fetch_sub(bytes, SeqCst);
        share.pool.held_bytes.fetch_sub(bytes, SeqCst);
        share.pool.freed.notify_waiters();
    }
}
