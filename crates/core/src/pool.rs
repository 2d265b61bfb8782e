//! The memory that all queries on a node share, and who gives way to whom when it is short.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use bytes::Bytes;
use tokio::sync::Semaphore;

use crate::{Error, Headroom, Query, QueryLimits, Result, Tenant};

const CROWDED: &str = "overloaded: other queries hold this node's memory for queries";
const NO_HEADROOM: &str =
    "overloaded: this node is near its --memory, and keeps the rest for writes";
/// Small queries and modest tasks may pass the pool's limit by a quarter, so that heavy ones cannot
/// fail dashboards and alerts.
const RESERVE_SHARES: u64 = 4;
const SMALL_SHARES: u64 = 32;
const MODEST_TURNS: u64 = 2;

/// A claim is not refused for memory that later standings hold. They find that it is gone the next
/// time they look, and run again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Standing {
    /// Cannot be run again here: a query outside its tasks, another node's read, or a reply.
    #[default]
    Firm,
    /// One of the few tasks that run again, in the reserve.
    Modest,
    /// The one task that runs again with the whole pool.
    Large,
    /// A task's first attempt.
    Trial,
}

#[derive(Debug)]
pub struct MemoryPool {
    /// By [`Standing`].
    held_bytes: [AtomicU64; 4],
    limit_bytes: u64,
    headroom: Headroom,
    pub(crate) modest_turns: Semaphore,
    /// Places in the queue for those, for tasks that name no metric, service or trace.
    pub(crate) wide_places: Semaphore,
    /// Heavy tasks that shared the pool would all fail.
    pub(crate) large_turn: Semaphore,
}

impl MemoryPool {
    pub fn new(limit_bytes: u64) -> Arc<Self> {
        Self::within(limit_bytes, Headroom::default())
    }

    /// A pool that shrinks with the process's headroom, before writes are refused.
    pub fn within(limit_bytes: u64, headroom: Headroom) -> Arc<Self> {
        Arc::new(Self {
            held_bytes: Default::default(),
            limit_bytes,
            headroom,
            modest_turns: Semaphore::new(MODEST_TURNS as usize),
            wide_places: Semaphore::new(MODEST_TURNS as usize),
            large_turn: Semaphore::new(1),
        })
    }

    /// Adds `bytes` for a holder that then has `own_bytes`. A refusal crowds out nobody.
    pub(crate) fn grant(&self, standing: Standing, bytes: u64, own_bytes: u64) -> Result<()> {
        let (before, held) = (self.held_before(standing), &self.held_bytes[standing as usize]);
        let mut refusal = CROWDED;
        let add = |held: u64| {
            let alike = held.saturating_add(bytes);
            let checked = self.check(standing, own_bytes, alike, before.saturating_add(alike));
            checked.map_err(|cause| refusal = cause).ok().map(|()| alike)
        };
        let granted = held.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add);
        granted.map(drop).map_err(|_| Error::Unavailable(refusal.into()))
    }

    /// `alike` is what the holder's standing would hold, and `total` adds the earlier ones.
    fn check(
        &self,
        standing: Standing,
        own: u64,
        alike: u64,
        total: u64,
    ) -> Result<(), &'static str> {
        let (limit, reserve) = (self.limit_bytes, self.limit_bytes / RESERVE_SHARES);
        let (headroom, is_small) = (self.headroom.bytes(), own <= limit / SMALL_SHARES);
        let with_reserve = limit.saturating_add(reserve);
        // Half of what has been counted is taken to be resident already.
        let (fits, to_come, kept_for_writes) = match (standing, is_small) {
            (Standing::Firm, true) => (total <= with_reserve, own / 2, 0),
            (Standing::Modest, _) => {
                (total <= with_reserve && own <= reserve / MODEST_TURNS, own / 2, 0)
            }
            (Standing::Firm | Standing::Large, _) => {
                (total <= limit, alike - own.min(alike) / 2, limit / 4)
            }
            (Standing::Trial, true) => (total <= with_reserve, alike / 2, limit / 2),
            (Standing::Trial, false) => {
                let is_free = self.large_turn.available_permits() > 0;
                (is_free && total <= limit, total - own.min(total) / 2, limit / 2)
            }
        };
        match (fits, to_come < headroom.saturating_sub(kept_for_writes)) {
            (false, _) => Err(CROWDED),
            (_, false) => Err(NO_HEADROOM),
            _ => Ok(()),
        }
    }

    fn held_before(&self, standing: Standing) -> u64 {
        self.held_bytes[..standing as usize].iter().map(|held| held.load(Ordering::Relaxed)).sum()
    }

    pub(crate) fn release(&self, standing: Standing, bytes: u64) {
        self.held_bytes[standing as usize].fetch_sub(bytes, Ordering::Relaxed);
    }

    /// Whether a pool refused something, here or on a node that was asked for records.
    pub(crate) fn refused(error: &Error) -> bool {
        matches!(error, Error::Unavailable(cause) if cause == CROWDED || cause == NO_HEADROOM)
    }

    /// Counts a finished reply for as long as any of it waits to be sent.
    pub fn count_until_sent(self: &Arc<Self>, reply: Bytes) -> Bytes {
        self.held_bytes[Standing::Firm as usize].fetch_add(reply.len() as u64, Ordering::Relaxed);
        Bytes::from_owner(Unsent { pool: self.clone(), reply })
    }

    /// Stands for a query on another node, which applies the query's own limits.
    pub fn guest(self: &Arc<Self>) -> Query {
        let limits = QueryLimits { memory_bytes: self.limit_bytes, ..QueryLimits::default() };
        Query::pooled(Tenant::default(), limits, self.clone())
    }

    pub fn held_bytes(&self) -> u64 {
        self.held_bytes.iter().map(|held| held.load(Ordering::Relaxed)).sum()
    }
}

struct Unsent {
    pool: Arc<MemoryPool>,
    reply: Bytes,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.reply
    }
}

impl Drop for Unsent {
    fn drop(&mut self) {
        self.pool.release(Standing::Firm, self.reply.len() as u64);
    }
}
