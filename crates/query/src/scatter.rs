//! Spreads a query's task over the queriers: one call to each that has some of its keys.
//!
//! The map here only chooses boundaries and workers. Each worker takes its snapshots on a map of
//! its own, no older than the query's basis, so a stale choice costs time and never an answer.

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, future, future::BoxFuture};
use treering_core::{Backend, Charge, Error, Query, Result, Scope};
use treering_map::MemberId;
use treering_node::Basis;

use super::{
    placement::{self, Share},
    reuse::may_reuse_results,
    task::Assignment,
    worker::Worker,
};

/// A task that so many workers have failed is run by its querier.
const MAX_WORKERS_TRIED: usize = 2;

/// Holds this node's own worker.
pub struct Scatter(pub Worker);

/// Replies count against their query while they wait for the others.
type Replies = Vec<(Bytes, Charge)>;

/// One call of [`Backend::scatter`].
struct Job<'a> {
    here: &'a Worker,
    query: &'a Query,
    basis: Basis,
    task: Bytes,
    may_reuse_results: bool,
}

impl Job<'_> {
    /// Runs the task for all of `scope`, on workers other than those that have `failed` it.
    fn spread(&self, scope: Scope, failed: Vec<MemberId>) -> BoxFuture<'_, Result<Replies>> {
        let shares = match failed.len() {
            MAX_WORKERS_TRIED => vec![Share::new(scope.keys.clone(), None)],
            _ => placement::shares(&self.here.node.map(), &scope, &failed),
        };
        async move {
            if shares.is_empty() && !scope.keys.is_empty() {
                return Err(Error::Unavailable("the cluster has no epoch yet".into()));
            }
            let runs = shares.into_iter().map(|share| self.run(share, &scope, &failed));
            Ok(future::try_join_all(runs).await?.into_iter().flatten().collect())
        }
        .boxed()
    }

    async fn run(&self, share: Share, scope: &Scope, failed: &[MemberId]) -> Result<Replies> {
        let (node, query) = (&self.here.node, self.query);
        let assignment = Assignment {
            tenant: query.tenant().clone(),
            limits: *query.limits(),
            signal: scope.signal,
            keys: share.keys,
            task: self.task.clone(),
            may_reuse_results: self.may_reuse_results,
            helpers: share.helpers,
            basis: self.basis,
            addressee: None,
        };
        let is_remote = |&id: &MemberId| id != node.id() && node.direct_address(id).is_some();
        let reply = match share.worker.filter(is_remote) {
            // In a task of its own, so that the calls to other workers leave first.
            None => query.spawn(self.here.clone().run(query.clone(), assignment)).await?,
            Some(worker) => match self.send(&assignment, worker, scope).await {
                // Not if the worker is merely busy: it has the data, which any other would have to
                // fetch. Every querier picks the same stand-in, so that only one does.
                Err(Error::Unavailable(_) | Error::Stale(_)) => {
                    metrics::counter!("treering_query_task_retries_total").increment(1);
                    let scope = Scope { keys: assignment.keys, ..scope.clone() };
                    return self.spread(scope, [failed, &[worker]].concat()).await;
                }
                reply => reply?,
            },
        };
        let mut charge = Charge::new(query);
        charge.add(reply.len())?;
        Ok(vec![(reply, charge)])
    }

    async fn send(
        &self,
        assignment: &Assignment,
        worker: MemberId,
        scope: &Scope,
    ) -> Result<Bytes> {
        let Worker { node, peers, .. } = self.here;
        tokio::select! {
            biased;
            reply = assignment.send(node, peers, worker, self.query) => reply,
            () = node.until_not_worth_awaiting(worker, scope.time) => {
                Err(Error::Unavailable("a query's worker is silent".into()))
            }
        }
    }
}

#[async_trait]
impl Backend for Scatter {
    async fn scatter(&self, query: &Query, scope: Scope, task: Bytes) -> Result<Vec<Bytes>> {
        let (here, may_reuse_results) = (&self.0, may_reuse_results());
        let spread = |basis| {
            let (job, scope) =
                (Job { here, query, basis, task: task.clone(), may_reuse_results }, scope.clone());
            async move { job.spread(scope, Vec::new()).await }
        };
        let replies = here.node.read(query, spread).await?;
        Ok(replies.into_iter().map(|(reply, _)| reply).collect())
    }
}
