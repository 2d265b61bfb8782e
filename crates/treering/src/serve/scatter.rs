//! Spreads a query's task over the queriers, one shard for each key range.
//!
//! The map here only chooses boundaries and workers. Each worker takes its snapshots on a fresh
//! map of its own, so a stale choice costs time and never an answer.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, future};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;
use treering_cluster::{MemberId, Node};
use treering_core::{
    Backend, Charge, Error, KeySet, MemoryPool, Query, QueryLimits, Result, Scope, Shard, Signal,
    Stats, Tenant, wire,
};

use super::{
    caches::may_reuse_results,
    peers::{Peers, TASK_PATH},
    placement,
    results::Results,
};
use crate::signals;

/// How often a task starts over after meeting a deleted file or an outdated map.
const MAX_RESTARTS: usize = 3;
/// How often a waiting querier looks whether its worker is still a member.
const MEMBERSHIP_CHECK: Duration = Duration::from_millis(250);

pub struct Scatter {
    node: Node,
    peers: Arc<Peers>,
    pool: Arc<MemoryPool>,
    results: Arc<Results>,
    runtime: Handle,
}

#[derive(Serialize, Deserialize)]
struct Assignment {
    tenant: Tenant,
    limits: QueryLimits,
    signal: Signal,
    keys: KeySet,
    task: Bytes,
    may_reuse_results: bool,
}

type Reply = (Result<Bytes>, Stats);

impl Scatter {
    pub fn new(
        node: Node,
        peers: Arc<Peers>,
        pool: Arc<MemoryPool>,
        results: Arc<Results>,
        runtime: Handle,
    ) -> Self {
        Self { node, peers, pool, results, runtime }
    }

    /// Runs a task that another node sent.
    pub async fn handle(&self, request: Bytes) -> Bytes {
        let reply: Reply = match wire::decode::<Assignment>(&request) {
            Ok(assignment) => {
                let query =
                    Query::pooled(assignment.tenant.clone(), assignment.limits, self.pool.clone());
                (self.run_here(&query, &assignment).await, query.stats())
            }
            Err(error) => (Err(error), Stats::default()),
        };
        self.pool.count_until_sent(wire::encode(&reply))
    }

    async fn run_here(&self, query: &Query, assignment: &Assignment) -> Result<Bytes> {
        let attempt = |query: Query| {
            let databases = Arc::new(self.node.clone());
            let shard = Shard { query: query.clone(), keys: assignment.keys.clone(), databases };
            let (signal, task) = (assignment.signal, assignment.task.clone());
            let work = if assignment.may_reuse_results {
                self.results.clone().run(signal, signals::worker(signal), shard, task).boxed()
            } else {
                signals::worker(signal)(shard, task)
            };
            AbortOnDropHandle::new(self.runtime.spawn(query.while_there_is_room(work)))
                .map(|done| done?)
        };
        let mut restarts = 0;
        loop {
            let result = query.run_task(&assignment.keys, attempt).await;
            let stale = matches!(result, Err(Error::Stale(_)));
            if !stale || restarts == MAX_RESTARTS || self.node.refresh_map().await.is_err() {
                return result;
            }
            restarts += 1;
        }
    }

    /// Runs a task on `worker`. If that node dies, stalls or is overloaded, runs it here instead.
    /// The reply is counted while it waits for the other shards'.
    async fn run(
        &self,
        query: &Query,
        worker: Option<MemberId>,
        assignment: Assignment,
    ) -> Result<(Bytes, Charge)> {
        let remote = match worker.filter(|&worker| worker != self.node.id()) {
            Some(worker) => self.run_on(query, worker, &assignment).await,
            None => None,
        };
        let reply = match remote {
            Some((result, stats)) => {
                query.record(|total| total.merge(stats));
                result?
            }
            None => self.run_here(query, &assignment).await?,
        };
        let mut charge = Charge::new(query);
        charge.add(reply.len())?;
        Ok((reply, charge))
    }

    async fn run_on(
        &self,
        query: &Query,
        worker: MemberId,
        assignment: &Assignment,
    ) -> Option<Reply> {
        let address = self.node.direct_address(worker)?;
        let expelled = async {
            while self.node.direct_address(worker).is_some() {
                tokio::time::sleep(MEMBERSHIP_CHECK).await;
            }
        };
        let call = self.peers.post(&address, TASK_PATH, vec![wire::encode(assignment)], query);
        let reply = tokio::select! { reply = call => reply.ok(), () = expelled => None };
        let reply = match reply.transpose() {
            Ok(reply) => reply.and_then(|bytes| wire::decode::<Reply>(&bytes).ok()),
            Err(too_large) => return Some((Err(too_large), Stats::default())),
        };
        let reply = reply.filter(|(result, _)| !result.as_ref().is_err_and(Error::is_transient));
        if reply.is_none() {
            metrics::counter!("treering_query_task_retries_total").increment(1);
        }
        reply
    }
}

#[async_trait]
impl Backend for Scatter {
    async fn scatter(&self, query: &Query, scope: Scope, task: Bytes) -> Result<Vec<Bytes>> {
        let (limits, signal, may_reuse_results) =
            (*query.limits(), scope.signal, may_reuse_results());
        let shards: Vec<_> = (placement::shards(&self.node.map(), &scope).into_iter())
            .map(|(keys, worker)| {
                let (tenant, task) = (query.tenant().clone(), task.clone());
                let assignment =
                    Assignment { tenant, limits, signal, keys, task, may_reuse_results };
                self.run(query, worker, assignment)
            })
            .collect();
        if shards.is_empty() && !scope.keys.is_empty() {
            return Err(Error::Unavailable("the cluster has no epoch yet".into()));
        }
        Ok(future::try_join_all(shards).await?.into_iter().map(|(reply, _)| reply).collect())
    }
}
