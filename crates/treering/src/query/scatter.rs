//! Spreads a query's task over the queriers: one call to each that has some of its keys.
//!
//! The map here only chooses boundaries and workers. Each worker takes its snapshots on a fresh
//! map of its own, so a stale choice costs time and never an answer.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, future, future::BoxFuture};
use treering_cluster::{MemberId, Node};
use treering_core::{Backend, Charge, Error, Query, Result, Scope, wire};
use treering_rpc::{Channel, Client};

use super::{
    placement,
    worker::{Assignment, Reply, Worker},
};
use crate::serve::may_reuse_results;

/// How often a waiting querier looks whether its worker can still be reached.
const MEMBERSHIP_CHECK: Duration = Duration::from_millis(250);
/// A task that so many workers have failed is run by its querier.
const MAX_WORKERS_TRIED: usize = 2;

pub struct Scatter {
    node: Node,
    peers: Arc<Client>,
    worker: Worker,
}

/// Replies count against their query while they wait for the others.
type Replies = Vec<(Bytes, Charge)>;

impl Scatter {
    pub fn new(node: Node, peers: Arc<Client>, worker: Worker) -> Self {
        Self { node, peers, worker }
    }

    /// Runs a task for all of `scope`, on workers other than those that have `failed` it.
    fn spread<'a>(
        &'a self,
        query: &'a Query,
        scope: Scope,
        assignment: &'a Assignment,
        failed: Vec<MemberId>,
    ) -> BoxFuture<'a, Result<Replies>> {
        let shards = match failed.len() {
            MAX_WORKERS_TRIED => vec![(scope.keys.clone(), None)],
            _ => placement::shards(&self.node.map(), &scope, &failed),
        };
        async move {
            if shards.is_empty() && !scope.keys.is_empty() {
                return Err(Error::Unavailable("the cluster has no epoch yet".into()));
            }
            let (scope, failed) = (&scope, &failed);
            let runs = shards.into_iter().map(|(keys, worker)| async move {
                let own = Assignment { keys, ..assignment.clone() };
                let remote = worker.filter(|&worker| worker != self.node.id());
                let reply = match remote.and_then(|id| Some((id, self.node.direct_address(id)?))) {
                    None => self.run_here(query, own).await?,
                    Some((worker, address)) => match self.call(query, worker, &address, &own).await
                    {
                        // A worker that is merely busy has the data, and any other would have to
                        // fetch it. Every querier picks the same stand-in, so that only one does.
                        Err(Error::Unavailable(_) | Error::Stale(_)) => {
                            metrics::counter!("treering_query_task_retries_total").increment(1);
                            let scope = Scope { keys: own.keys, ..scope.clone() };
                            let failed = [&failed[..], &[worker]].concat();
                            return self.spread(query, scope, assignment, failed).await;
                        }
                        reply => reply?,
                    },
                };
                let mut charge = Charge::new(query);
                charge.add(reply.len())?;
                Ok(vec![(reply, charge)])
            });
            Ok(future::try_join_all(runs).await?.into_iter().flatten().collect())
        }
        .boxed()
    }

    /// In a task of its own, so that the calls to other workers leave first.
    async fn run_here(&self, query: &Query, assignment: Assignment) -> Result<Bytes> {
        let (worker, own) = (self.worker.clone(), query.clone());
        query.spawn(async move { worker.run(&own, &assignment).await }).await
    }

    async fn call(
        &self,
        query: &Query,
        worker: MemberId,
        address: &str,
        assignment: &Assignment,
    ) -> Result<Bytes> {
        let lost = async {
            while self.node.direct_address(worker).is_some() {
                tokio::time::sleep(MEMBERSHIP_CHECK).await;
            }
            Err(Error::Unavailable(format!("node {address} is out of reach")))
        };
        let request = vec![wire::encode_tagged(assignment)];
        let call = self.peers.call(address, Channel::Tasks, request, query);
        let reply = tokio::select! { biased; reply = call => reply, lost = lost => lost }?;
        let Reply { result, stats } = wire::decode_tagged(&reply)?;
        query.record(|total| total.merge(stats));
        result
    }
}

#[async_trait]
impl Backend for Scatter {
    async fn scatter(&self, query: &Query, scope: Scope, task: Bytes) -> Result<Vec<Bytes>> {
        let assignment = Assignment {
            tenant: query.tenant().clone(),
            limits: *query.limits(),
            signal: scope.signal,
            keys: Default::default(),
            task,
            may_reuse_results: may_reuse_results(),
        };
        let replies = self.spread(query, scope, &assignment, Vec::new()).await?;
        Ok(replies.into_iter().map(|(reply, _)| reply).collect())
    }
}
