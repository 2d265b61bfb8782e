//! One running query: whose it is, what it may use, and what it has used.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::{DatabaseId, Error, Headroom, Result, Tenant};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryLimits {
    /// What one query may hold on one node.
    pub memory_bytes: u64,
    pub timeout: Duration,
    pub length_bytes: usize,
    pub nesting: usize,
}

impl Default for QueryLimits {
    fn default() -> Self {
        Self {
            memory_bytes: 1 << 30,
            timeout: Duration::from_secs(120),
            length_bytes: 128 << 10,
            nesting: 128,
        }
    }
}

/// What a query pruned and read, over all nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    pub databases: BTreeSet<DatabaseId>,
    pub files_pruned: u64,
    pub files_read: u64,
    pub blocks_pruned: u64,
    pub blocks_read: u64,
    pub records_scanned: u64,
    pub requests: u64,
    pub bytes_fetched: u64,
}

impl Stats {
    pub fn merge(&mut self, other: Self) {
        self.databases.extend(other.databases);
        self.files_pruned += other.files_pruned;
        self.files_read += other.files_read;
        self.blocks_pruned += other.blocks_pruned;
        self.blocks_read += other.blocks_read;
        self.records_scanned += other.records_scanned;
        self.requests += other.requests;
        self.bytes_fetched += other.bytes_fetched;
    }
}

/// A handle on a query on one node. Cheap to clone. A query is cancelled by dropping its future,
/// so its work yields often and spawns only tasks that are aborted on drop.
#[derive(Clone, Debug, Default)]
pub struct Query {
    tenant: Tenant,
    limits: QueryLimits,
    usage: Arc<Usage>,
}

#[derive(Debug, Default)]
struct Usage {
    held_bytes: AtomicU64,
    pool: Option<Arc<MemoryPool>>,
    gives_way: AtomicBool,
    was_crowded: AtomicBool,
    stats: Mutex<Stats>,
}

impl Drop for Usage {
    fn drop(&mut self) {
        if let Some(pool) = &self.pool {
            pool.held_bytes.fetch_sub(*self.held_bytes.get_mut(), Ordering::Relaxed);
        }
    }
}

/// The memory that all queries on a node share.
#[derive(Debug)]
pub struct MemoryPool {
    held_bytes: AtomicU64,
    limit_bytes: u64,
    headroom: Headroom,
    turn: Semaphore,
}

impl MemoryPool {
    pub fn new(limit_bytes: u64) -> Arc<Self> {
        Self::within(limit_bytes, Headroom::default())
    }

    /// A pool that shrinks with the process's headroom, before writes are refused.
    pub fn within(limit_bytes: u64, headroom: Headroom) -> Arc<Self> {
        Arc::new(Self {
            held_bytes: AtomicU64::new(0),
            limit_bytes,
            headroom,
            turn: Semaphore::new(1),
        })
    }

    /// Waits to be the one query that the others give way to. Heavy queries that share the pool
    /// would all fail.
    pub async fn take_turn(&self) -> Option<SemaphorePermit<'_>> {
        self.turn.acquire().await.ok()
    }

    /// Small queries have a little more, so that heavy ones cannot fail dashboards and alerts.
    fn limit_for(&self, query_bytes: u64, gives_way: bool) -> u64 {
        let kept_for_writes = if gives_way { self.limit_bytes / 2 } else { 0 };
        let spare = self.headroom.bytes().saturating_sub(kept_for_writes);
        if query_bytes <= self.limit_bytes / 32 {
            self.limit_bytes.min(spare).saturating_add((self.limit_bytes / 4).min(spare))
        } else if gives_way && self.turn.available_permits() == 0 {
            0
        } else {
            self.limit_bytes.min(spare.saturating_add(query_bytes / 2))
        }
    }

    pub fn held_bytes(&self) -> u64 {
        self.held_bytes.load(Ordering::Relaxed)
    }
}

impl Query {
    pub fn new(tenant: Tenant, limits: QueryLimits) -> Self {
        Self { tenant, limits, usage: Arc::default() }
    }

    /// A query whose memory also counts against `pool`.
    pub fn pooled(tenant: Tenant, limits: QueryLimits, pool: Arc<MemoryPool>) -> Self {
        let mut usage = Usage::default();
        usage.pool = Some(pool);
        Self { tenant, limits, usage: Arc::new(usage) }
    }

    /// Makes the query fail early when memory is short, to be run again in its turn.
    pub fn give_way(&self) -> Result<()> {
        self.usage.gives_way.store(true, Ordering::Relaxed);
        self.charge(1)
    }

    /// Whether it was refused memory that it could have had alone.
    pub fn was_crowded(&self) -> bool {
        self.usage.was_crowded.load(Ordering::Relaxed)
    }

    /// The same query, reading one of its tenant's annexes.
    #[must_use]
    pub fn annex(&self, purpose: &str) -> Self {
        Self { tenant: self.tenant.annex(purpose), ..self.clone() }
    }

    pub fn tenant(&self) -> &Tenant {
        &self.tenant
    }

    pub fn limits(&self) -> &QueryLimits {
        &self.limits
    }

    /// Counts memory that the query is about to hold, until `release` or the query's end.
    pub fn charge(&self, bytes: usize) -> Result<()> {
        let add = |held: &AtomicU64| {
            held.fetch_add(bytes as u64, Ordering::Relaxed).saturating_add(bytes as u64)
        };
        let own = add(&self.usage.held_bytes);
        let gives_way = self.usage.gives_way.load(Ordering::Relaxed);
        let crowded = self
            .usage
            .pool
            .as_ref()
            .is_some_and(|pool| add(&pool.held_bytes) > pool.limit_for(own, gives_way));
        if own > self.limits.memory_bytes {
            return Err(Error::Limit(format!(
                "the query needs more than {} MiB on one node (--query-memory): \
                 narrow its selector or time range",
                self.limits.memory_bytes >> 20
            )));
        }
        if crowded {
            self.usage.was_crowded.store(true, Ordering::Relaxed);
            return Err(Error::Unavailable(
                "overloaded: other queries hold this node's memory for queries".into(),
            ));
        }
        Ok(())
    }

    pub fn release(&self, bytes: usize) {
        self.usage.held_bytes.fetch_sub(bytes as u64, Ordering::Relaxed);
        if let Some(pool) = &self.usage.pool {
            pool.held_bytes.fetch_sub(bytes as u64, Ordering::Relaxed);
        }
    }

    pub fn record(&self, change: impl FnOnce(&mut Stats)) {
        change(&mut self.usage.stats.lock());
    }

    pub fn stats(&self) -> Stats {
        self.usage.stats.lock().clone()
    }
}

/// Memory that counts against a query until this is dropped.
#[derive(Debug, Default)]
pub struct Charge {
    query: Query,
    bytes: usize,
}

impl Charge {
    pub fn new(query: &Query) -> Self {
        Self { query: query.clone(), bytes: 0 }
    }

    pub fn add(&mut self, bytes: usize) -> Result<()> {
        self.bytes += bytes;
        self.query.charge(bytes)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.query.release(self.bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn heavy_queries_give_way_to_the_one_whose_turn_it_is_and_all_give_way_to_writes() {
        let headroom = Headroom::default();
        let pool = MemoryPool::within(3200, headroom.clone());
        let query = || Query::pooled(Tenant::default(), QueryLimits::default(), pool.clone());
        let polite = |bytes| {
            let query = query();
            let charged = query.give_way().and_then(|()| query.charge(bytes));
            assert_eq!(charged.is_err(), query.was_crowded());
            charged.is_ok()
        };
        assert!(polite(3000));

        let (turn, heavy) = (pool.take_turn().await, query());
        assert!(!polite(200));
        heavy.charge(3200).unwrap();
        assert!(polite(50));
        drop((turn, heavy));

        headroom.set(1600);
        assert!(!polite(0));
        query().charge(1000).unwrap();
    }
}
