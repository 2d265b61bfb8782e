//! One running query: whose it is, what it may use, and what it has used.

#[cfg(test)]
mod tests;

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::RwLock,
    time::{sleep, timeout},
};

use crate::{DatabaseId, Error, KeySet, MemoryPool, Result, Tenant, pool::Standing};

/// How often a waiting query looks whether it must give its memory up.
const MEMORY_CHECK: Duration = Duration::from_millis(50);
/// How long a large or wide task waits for other queries' turns.
const MAX_WAIT_FOR_TURN: Duration = Duration::from_secs(10);
/// The pauses before the attempts of one turn, in which others' memory can go back.
const TURN_PAUSES: [Duration; 3] = [Duration::ZERO, MEMORY_CHECK, Duration::from_millis(500)];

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

/// The memory of a query outside its tasks, or of one attempt at a task.
#[derive(Debug, Default)]
struct Usage {
    held_bytes: AtomicU64,
    /// The part of `held_bytes` that the pool granted.
    pooled_bytes: AtomicU64,
    pool: Option<Arc<MemoryPool>>,
    standing: Standing,
    /// An attempt's query, which holds the replies of its other tasks meanwhile.
    parent: Option<Arc<Usage>>,
    /// Shared by the first attempts of a query's tasks. One that runs again has it alone.
    tasks: RwLock<()>,
    stats: Arc<Mutex<Stats>>,
}

impl Drop for Usage {
    fn drop(&mut self) {
        if let Some(pool) = &self.pool {
            pool.release(self.standing, *self.pooled_bytes.get_mut());
        }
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

    /// Runs the query's task for some keys, and runs it again in its turn if memory was short. Each
    /// attempt gets a handle of its own, whose memory is freed when it ends.
    pub async fn run_task<T, F>(&self, keys: &KeySet, work: impl Fn(Self) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let is_refused = |result: &Result<T>| result.as_ref().is_err_and(MemoryPool::refused);
        let together = self.usage.tasks.read().await;
        let mut result = work(self.attempt(Standing::Trial)).await;
        drop(together);
        let Some(pool) = self.usage.pool.as_ref().filter(|_| is_refused(&result)) else {
            return result;
        };
        // With its other tasks out of the way, a query is refused only for its own size or for
        // other queries' memory, and waits for no turn of its own.
        let _alone = self.usage.tasks.write().await;
        // Dashboards and alerts name what they want, and wait for as long as it takes. Other tasks
        // join that queue a few at a time, and soon outgrow their turn if they are heavy.
        let mut wide_place = None;
        if !keys.is_named() {
            let Ok(place) = timeout(MAX_WAIT_FOR_TURN, pool.wide_places.acquire()).await else {
                return result;
            };
            wide_place = Some(place);
        }
        let modest_turn = pool.modest_turns.acquire().await;
        result = work(self.attempt(Standing::Modest)).await;
        drop((modest_turn, wide_place));
        if is_refused(&result)
            && let Ok(_turn) = timeout(MAX_WAIT_FOR_TURN, pool.large_turn.acquire()).await
        {
            for pause in TURN_PAUSES {
                sleep(pause).await;
                result = work(self.attempt(Standing::Large)).await;
                if !is_refused(&result) {
                    break;
                }
            }
        }
        result
    }

    fn attempt(&self, standing: Standing) -> Self {
        let mut usage = Usage::default();
        (usage.pool, usage.stats) = (self.usage.pool.clone(), self.usage.stats.clone());
        (usage.standing, usage.parent) = (standing, Some(self.usage.clone()));
        Self { tenant: self.tenant.clone(), limits: self.limits, usage: Arc::new(usage) }
    }

    /// Another query like this one, in the same pool, that holds nothing yet.
    #[must_use]
    pub fn renewed(&self) -> Self {
        let mut usage = Usage::default();
        usage.pool = self.usage.pool.clone();
        Self { usage: Arc::new(usage), ..self.clone() }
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
        let beside = usage.parent.as_ref().map_or(0, |all| all.held_bytes.load(Ordering::Relaxed));
        if own.saturating_add(beside) > self.limits.memory_bytes {
            return Err(Error::Limit(format!(
                "the query needs more than {} MiB on one node (--query-memory): \
                 narrow its selector or time range",
                self.limits.memory_bytes >> 20
            )));
        }
        let Some(pool) = &usage.pool else { return Ok(()) };
        pool.grant(usage.standing, bytes, own)?;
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
            pool.release(self.usage.standing, pooled.min(bytes as u64));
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
