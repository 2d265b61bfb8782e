//! Spreads a query's task over the queriers: one call to each that has some of its keys.
//!
//! The map here only chooses boundaries and workers. Each worker takes its snapshots on a map of
//! its own, no older than the query's basis, so a stale choice costs time and never an answer.

use std::pin::pin;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, future, future::BoxFuture};
use treering_core::{Charge, Error, KeySet, Query, Result};
use treering_engine::{Backend, Scope};
use treering_map::MemberId;
use treering_node::Basis;

use super::{
    choice::{Choice, Tried},
    placement::{self, Share},
    reuse::may_reuse_results,
    task::{Answer, Assignment},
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
    /// Runs the task for all of `scope`, given what became of it at the workers that were `tried`.
    fn spread(&self, scope: Scope, mut tried: Tried) -> BoxFuture<'_, Result<Replies>> {
        let shares = match tried.failed.len() {
            MAX_WORKERS_TRIED => vec![Share::new(scope.keys.clone(), Choice::QUERIER)],
            _ => placement::shares(&self.here.node, &scope, &mut tried),
        };
        async move {
            if shares.is_empty() && !scope.keys.is_empty() {
                return Err(Error::Unavailable("the cluster has no epoch yet".into()));
            }
            let runs = shares.into_iter().map(|share| self.run(share, &scope, &tried));
            Ok(future::try_join_all(runs).await?.into_iter().flatten().collect())
        }
        .boxed()
    }

    async fn run(&self, share: Share, scope: &Scope, tried: &Tried) -> Result<Replies> {
        let Worker { node, peers, .. } = self.here;
        let query = self.query;
        let Choice { worker, most_backlog } = share.choice;
        // Only an idle core may take a task that was shed, or overload would feed itself.
        if let Some(refusal) = tried.refusal.as_ref().filter(|_| most_backlog.is_none()) {
            return Err(refusal.clone());
        }
        let scope = Scope { keys: share.keys, ..scope.clone() };
        let mut tried = tried.clone();
        let assignment = Assignment {
            tenant: query.tenant().clone(),
            is_member: query.is_member(),
            limits: *query.limits(),
            signal: scope.signal,
            keys: scope.keys.clone(),
            task: self.task.clone(),
            may_reuse_results: self.may_reuse_results,
            helpers: share.helpers,
            basis: self.basis,
            most_backlog,
            was_declined: !tried.busy.is_empty(),
            unless_hot: (share.is_gathered && self.may_reuse_results)
                .then(|| (self.here.hot_selector)(&self.task))
                .flatten(),
            addressee: None,
        };
        let worker = worker.unwrap_or(node.id());
        let is_remote = worker != node.id() && node.direct_address(worker).is_some();
        let answer = if is_remote {
            let mut sent = pin!(assignment.send(node, peers, worker, query));
            tokio::select! {
                biased;
                answer = &mut sent => answer,
                // The silent worker keeps its task, since it may yet be the first to answer.
                () = node.until_silent(worker) => tokio::select! {
                    biased;
                    answer @ Ok(Answer::Done(_)) = sent => answer,
                    hedge = self.retry(scope.clone(), tried.clone(), worker) => return hedge,
                },
            }
        } else if let Some(declined) = self.here.decline_at_once(&assignment) {
            Ok(declined)
        } else {
            // In a task of its own, so that the calls to other workers leave first.
            query.spawn(self.here.clone().run(query.clone(), assignment)).await
        };
        match answer {
            Ok(Answer::Done(reply)) => {
                let mut charge = Charge::new(query);
                charge.add(reply.len())?;
                return Ok(vec![(reply, charge)]);
            }
            Ok(Answer::Declined(backlog)) => tried.busy.push((worker, backlog)),
            Ok(Answer::Hot) => tried.is_spread = true,
            // The copies of other nodes' samples count against its memory, as they would not at their owners.
            Err(error) if share.is_gathered && Query::is_over_memory(&error) => {
                tried.is_spread = true
            }
            Err(refusal @ Error::Overloaded(_)) if is_remote && tried.refusal.is_none() => {
                tried.busy = vec![(worker, 0.0)];
                tried.refusal = Some(refusal);
            }
            Err(Error::Unavailable(_) | Error::Stale(_)) if is_remote => {
                return self.retry(scope, tried, worker).await;
            }
            Err(error) => return Err(error),
        }
        self.spread(scope, tried).await
    }

    async fn retry(&self, scope: Scope, mut tried: Tried, failed: MemberId) -> Result<Replies> {
        metrics::counter!("treering_query_task_retries_total").increment(1);
        tried.failed.push(failed);
        self.spread(scope, tried).await
    }
}

#[async_trait]
impl Backend for Scatter {
    async fn scatter(&self, query: &Query, scope: Scope, task: Bytes) -> Result<Vec<Bytes>> {
        if query.tenant().is_federation() {
            // Keys differ by tenant. Each worker narrows these to the task's.
            let of_member = async |tenant| {
                let scope = Scope { keys: KeySet::all(), ..scope };
                self.scatter(&query.reading(tenant, true), scope, task.clone()).await
            };
            return Ok(future::try_join_all(Vec::from_iter(
                query.tenant().members().map(of_member),
            ))
            .await?
            .concat());
        }
        let here = &self.0;
        let may_reuse_results = may_reuse_results();
        let spread = |basis| {
            let job = Job { here, query, basis, task: task.clone(), may_reuse_results };
            let scope = scope.clone();
            async move { job.spread(scope, Tried::by(&job.task)).await }
        };
        let replies = here.node.read(query, spread).await?;
        Ok(replies.into_iter().map(|(reply, _)| reply).collect())
    }
}
