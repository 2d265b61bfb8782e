//! A limit on series that holds for the whole cluster, although a metric's series lie on few writers.
//!
//! Writers tell one node what they use, and it deals out the rest. A writer that has used its share makes
//! the sender wait, and refuses only once none is left. `journal/tenant-limits.md` has the reasons.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::DatabaseId;

/// How often each node reports.
pub const DEAL_EVERY: Duration = Duration::from_millis(500);

/// An epoch, and a tenant's seed.
pub type Quota = (u32, u64);

/// All that one writer uses.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// The databases whose series the node has counted, each as often as it has.
    pub databases: Vec<DatabaseId>,
    pub uses: BTreeMap<Quota, Use>,
}

/// One writer's use of a quota.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Use {
    pub limit: usize,
    pub used: usize,
    /// The series of its largest metric or service, if that has run away.
    pub runaway: usize,
    /// What it may take before it has the answer.
    pub held: usize,
    /// The series that are waiting for room.
    pub waiting: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// What the writer may have for now.
    pub share: usize,
    /// What the tenant is sure to have beside the series of the report that this answers.
    pub others: Option<Others>,
}

/// The sum of the other writers' uses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Others {
    pub used: usize,
    pub runaway: usize,
}

/// The most series that a tenant can have. Runaways may fill its limit, and the rest then get a tenth of what those took.
pub fn ceiling(limit: usize, runaway: usize) -> usize {
    limit.saturating_add(runaway.min(limit) / 10)
}
