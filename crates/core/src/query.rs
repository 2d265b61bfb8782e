//! One running query: whose it is, what it may use, and what it has used.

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

use crate::{DatabaseId, Error, Result, Tenant};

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
    stats: Mutex<Stats>,
}

impl Query {
    pub fn new(tenant: Tenant, limits: QueryLimits) -> Self {
        Self { tenant, limits, usage: Arc::default() }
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
        let held = self.usage.held_bytes.fetch_add(bytes as u64, Ordering::Relaxed);
        if held.saturating_add(bytes as u64) <= self.limits.memory_bytes {
            return Ok(());
        }
        Err(Error::Limit(format!(
            "the query needs more than {} MiB on one node (--query-memory): \
             narrow its selector or time range",
            self.limits.memory_bytes >> 20
        )))
    }

    pub fn release(&self, bytes: usize) {
        self.usage.held_bytes.fetch_sub(bytes as u64, Ordering::Relaxed);
    }

    pub fn record(&self, change: impl FnOnce(&mut Stats)) {
        change(&mut self.usage.stats.lock());
    }

    pub fn stats(&self) -> Stats {
        self.usage.stats.lock().clone()
    }
}
