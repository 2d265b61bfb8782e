//! One running query: whose it is, what it may use, and what it has used.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::{DatabaseId, Error, Headroom, Result, Tenant};

/// How often a waiting query looks whether it must give its memory up.
const MEMORY_CHECK: Duration = Duration::from_millis(50);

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
    /// The part of `held_bytes` that the pool granted.
    pooled_bytes: AtomicU64,
    pool: Option<Arc<MemoryPool>>,
    gives_way: AtomicBool,
    was_crowded: AtomicBool,
    stats: Mutex<Stats>,
}

impl Drop for Usage {
    fn drop(&mut self) {
        if let Some(pool) = &self.pool {
            pool.held_bytes.fetch_sub(*self.pooled_bytes.get_mut(), Ordering::Relaxed);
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
        let is_small = query_bytes <= self.limit_bytes / 32;
        let kept_for_writes = match (gives_way, is_small) {
            (true, _) => self.limit_bytes / 2,
            (false, false) => self.limit_bytes / 4,
            (false, true) => 0,
        };
        let spare = self.headroom.bytes().saturating_sub(kept_for_writes);
        if is_small {
            self.limit_bytes.min(spare).saturating_add((self.limit_bytes / 4).min(spare))
        } else if gives_way && self.turn.available_permits() == 0 {
            0
        } else {
            // Half of what a query has counted is taken to be resident already.
            self.limit_bytes.min(spare.saturating_add(query_bytes / 2))
        }
    }

    /// Adds `bytes` unless the total would pass `limit`. A refusal must not crowd out others.
    fn grant(&self, bytes: u64, limit: u64) -> bool {
        let add = |held: u64| held.checked_add(bytes).filter(|&total| total <= limit);
        self.held_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add).is_ok()
    }

    /// Counts a finished reply for as long as any of it waits to be sent.
    pub fn count_until_sent(self: &Arc<Self>, reply: Bytes) -> Bytes {
        self.held_bytes.fetch_add(reply.len() as u64, Ordering::Relaxed);
        Bytes::from_owner(Unsent { pool: self.clone(), reply })
    }

    /// Stands for a query on another node, which applies the query's own limits.
    pub fn guest(self: &Arc<Self>) -> Query {
        let limits = QueryLimits { memory_bytes: u64::MAX, ..QueryLimits::default() };
        Query::pooled(Tenant::default(), limits, self.clone())
    }

    pub fn held_bytes(&self) -> u64 {
        self.held_bytes.load(Ordering::Relaxed)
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
        self.pool.held_bytes.fetch_sub(self.reply.len() as u64, Ordering::Relaxed);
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
        let (usage, bytes) = (&*self.usage, bytes as u64);
        let own = usage.held_bytes.fetch_add(bytes, Ordering::Relaxed).saturating_add(bytes);
        if own > self.limits.memory_bytes {
            return Err(Error::Limit(format!(
                "the query needs more than {} MiB on one node (--query-memory): \
                 narrow its selector or time range",
                self.limits.memory_bytes >> 20
            )));
        }
        let Some(pool) = &usage.pool else { return Ok(()) };
        if !pool.grant(bytes, pool.limit_for(own, usage.gives_way.load(Ordering::Relaxed))) {
            usage.was_crowded.store(true, Ordering::Relaxed);
            return Err(Error::Unavailable(
                "overloaded: other queries hold this node's memory for queries".into(),
            ));
        }
        usage.pooled_bytes.fetch_add(bytes, Ordering::Relaxed);
        Ok(())
    }

    /// Runs `work` until memory is short. Work holds more than it counts, and may go long without
    /// counting anything, so this looks before each of its turns and while it waits.
    pub async fn while_there_is_room<T>(self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let (mut work, mut checks) = (std::pin::pin!(work), tokio::time::interval(MEMORY_CHECK));
        checks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let turn = |context: &mut std::task::Context<'_>| {
            while checks.poll_tick(context).is_ready() {}
            self.charge(0)?;
            work.as_mut().poll(context)
        };
        std::future::poll_fn(turn).await
    }

    pub fn release(&self, bytes: usize) {
        self.usage.held_bytes.fetch_sub(bytes as u64, Ordering::Relaxed);
        if let Some(pool) = &self.usage.pool {
            let less = |pooled: u64| pooled.saturating_sub(bytes as u64);
            let pooled = self.usage.pooled_bytes.update(Ordering::Relaxed, Ordering::Relaxed, less);
            pool.held_bytes.fetch_sub(pooled.min(bytes as u64), Ordering::Relaxed);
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

    /// For something that grows, and has reached `bytes`.
    pub fn raise_to(&mut self, bytes: usize) -> Result<()> {
        self.add(bytes.saturating_sub(self.bytes))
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

    #[test]
    fn a_refused_charge_crowds_out_nobody_and_an_unsent_reply_does() {
        let pool = MemoryPool::new(3200);
        let mut refused = Charge::new(&pool.guest());
        refused.add(1000).unwrap();
        assert!(refused.add(3000).unwrap_err().is_transient());
        pool.guest().charge(2200).unwrap();
        drop(refused);
        assert_eq!(pool.held_bytes(), 0);

        let unsent = pool.count_until_sent(vec![0; 3000].into()).slice(2990..);
        assert!(pool.guest().charge(300).is_err());
        drop(unsent);
        assert_eq!(pool.held_bytes(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn work_that_counts_nothing_more_is_stopped_when_the_headroom_runs_out() {
        let headroom = Headroom::default();
        let query = MemoryPool::within(3200, headroom.clone()).guest();
        query.charge(1000).unwrap();
        let work = async {
            headroom.set(800);
            std::future::pending::<Result<()>>().await
        };
        assert!(query.while_there_is_room(work).await.unwrap_err().is_transient());
    }
}
