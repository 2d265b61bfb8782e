//! Runs a query's task on this node, for its own querier or another's.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use treering_cluster::Node;
use treering_core::{
    Databases, Error, KeySet, Query, QueryLimits, Result, Shard, Signal, Stats, Tenant,
    budget::Account, results::Results, wire,
};

use super::results::WithResults;
use crate::signals;

/// How often a task starts over after meeting a deleted file or an outdated map.
const MAX_RESTARTS: usize = 3;

#[derive(Clone)]
pub struct Worker {
    node: Arc<Node>,
    with_results: Arc<WithResults>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Assignment {
    pub tenant: Tenant,
    pub limits: QueryLimits,
    pub signal: Signal,
    pub keys: KeySet,
    pub task: Bytes,
    pub may_reuse_results: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Reply {
    pub result: Result<Bytes>,
    pub stats: Stats,
}

impl Worker {
    pub fn new(node: Node, results: Arc<Results>) -> Self {
        Self { with_results: Arc::new(WithResults(node.clone(), results)), node: Arc::new(node) }
    }

    /// Runs a task that another node sent, on the current account.
    pub async fn handle(&self, request: Bytes) -> Bytes {
        let reply = match wire::decode_tagged::<Assignment>(&request) {
            Ok(assignment) => {
                let (tenant, limits) = (assignment.tenant.clone(), assignment.limits);
                let query = Query::new(tenant, limits).on(Account::current());
                // Its querier cancels it, unless that is cut off or paused.
                let result = query.until_deadline(self.run(&query, &assignment)).await;
                Reply { result: result.flatten(), stats: query.stats() }
            }
            Err(error) => Reply { result: Err(error), stats: Stats::default() },
        };
        wire::encode_tagged(&reply)
    }

    pub(super) async fn run(&self, query: &Query, assignment: &Assignment) -> Result<Bytes> {
        let mut restarts = 0;
        loop {
            let databases: Arc<dyn Databases> = match assignment.may_reuse_results {
                true => self.with_results.clone(),
                false => self.node.clone(),
            };
            let shard = Shard { query: query.for_task(), keys: assignment.keys.clone(), databases };
            let result = signals::worker(assignment.signal)(shard, assignment.task.clone()).await;
            let stale = matches!(result, Err(Error::Stale(_)));
            if !stale || restarts == MAX_RESTARTS || self.node.refresh_map().await.is_err() {
                return result;
            }
            restarts += 1;
        }
    }
}
