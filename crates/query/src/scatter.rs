//! Spreads a query's task over the queriers: one call for each share of its keys.
//! None is sent until all of them have room, and from then on none is refused for want of a core.
//!
//! A share whose worker has given no credit waits in its usual worker's line, and is meanwhile offered to the other
//! holders of its ranges. One takes it if it has room and no line. So a holder that is slow or has stopped gets no
//! more, and where all are full nothing moves, since it would cost more there: `journal/both-holders.md`.
//!
//! The map here only chooses boundaries and workers. Each worker takes its snapshots on a map of
//! its own, no older than the query's basis, so a stale choice costs time and never an answer.

use std::{pin::pin, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, OptionFuture, poll_immediate, ready, try_join, try_join_all},
    stream::FuturesUnordered,
};
use tokio::time::Instant;
use treering_core::{
    Charge, Error, Key, KeySet, Query, Result,
    budget::{Refusal, room::PACE},
};
use treering_engine::{Backend, Scope};
use treering_map::MemberId;
use treering_node::Basis;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    admission::{until_next_look, with_siblings},
    placement::{self, Share, Tried},
    redeal::following_owners,
    reuse::may_reuse_results,
    task::{Assignment, Request, silent},
    worker::Worker,
};

/// A task that so many workers have failed is run by its querier.
const MAX_WORKERS_TRIED: usize = 2;

/// Holds this node's own worker.
pub struct Scatter(pub Worker);

struct Reply {
    first_key: Option<Key>,
    output: Bytes,
    /// It counts against its query while it waits for the others.
    _charge: Charge,
}

type Replies = Vec<Reply>;

/// One call of [`Backend::scatter`].
struct Job {
    here: Worker,
    query: Query,
    scope: Scope,
    basis: Basis,
    task: Bytes,
    may_reuse_results: bool,
}

impl Job {
    /// Runs the task for some `keys`, given what became of it at the workers that were `tried`.
    fn spread(self: Arc<Self>, keys: KeySet, tried: Tried) -> BoxFuture<'static, Result<Replies>> {
        async move {
            let mut shares = self.admit_with_siblings(keys, tried).await?;
            // A share that has moved here is called like any other, so that it has a memory limit of its own.
            let is_called =
                |share: &mut Share| share.worker != self.here.node.id() || share.is_moved();
            let calls = shares.extract_if(.., is_called).map(|share| self.clone().run_there(share));
            let calls = Vec::from_iter(calls);
            // So the query is woken once, and not by each reply.
            let there = (!calls.is_empty())
                .then(|| self.here.budget.spawn_beside_sockets(try_join_all(calls)));
            let there = OptionFuture::from(there).map(Option::transpose);
            let here = try_join_all(shares.into_iter().map(|share| self.run_here(share)));
            let (there, mut replies) = try_join(there, here).await?;
            replies.extend(there.into_iter().flatten().flatten());
            Ok(replies)
        }
        .boxed()
    }

    /// The operands of a join are scattered side by side, and none starts unless all have room.
    async fn admit_with_siblings(
        self: &Arc<Self>,
        keys: KeySet,
        tried: Tried,
    ) -> Result<Vec<Share>> {
        let admission = self.query.admission();
        if !admission.workers.lock().is_empty() {
            return self.admit_without_a_core(keys, tried).await;
        }
        with_siblings(&admission.asking, self.admit_without_a_core(keys, tried)).await
    }

    /// Waits away from the query's account. There each timer of a waiting query would want a core,
    /// and so take room from those that could run.
    async fn admit_without_a_core(
        self: &Arc<Self>,
        keys: KeySet,
        tried: Tried,
    ) -> Result<Vec<Share>> {
        let job = self.clone();
        let mut admitted = async move { job.admit(keys, tried).await }.boxed();
        match poll_immediate(&mut admitted).await {
            Some(shares) => shares,
            None => self.here.budget.spawn_beside_sockets(admitted).await,
        }
    }

    /// Deals out the keys, and ends once each share's worker has given the query room.
    fn admit(&self, keys: KeySet, tried: Tried) -> BoxFuture<'_, Result<Vec<Share>>> {
        let scope = Scope { keys, ..self.scope };
        async move {
            let shares =
                following_owners(|| self.deal(&scope, &tried), |shares| self.take_room(shares))
                    .await?;
            if shares.is_empty() && !scope.keys.is_empty() {
                return Err(Error::Unavailable("the cluster has no epoch yet".into()));
            }
            Ok(shares)
        }
        .boxed()
    }

    fn deal(&self, scope: &Scope, tried: &Tried) -> Vec<Share> {
        let node = &self.here.node;
        let mut shares = match tried.failed.len() {
            MAX_WORKERS_TRIED => vec![Share::new(scope.keys.clone(), node.id(), tried)],
            _ => placement::shares(node, scope, tried, xxh3_64(&self.task)),
        };
        for share in &mut shares {
            if share.worker != node.id() && node.direct_address(share.worker).is_none() {
                share.worker = node.id();
                share.usual = node.id();
            }
        }
        shares
    }

    async fn take_room(&self, mut shares: Vec<Share>) -> Result<Vec<Share>> {
        let Worker { node, credits, budget, .. } = &self.here;
        let workers = &self.query.admission().workers;
        let rank = || self.query.rank();
        credits.note(node.id(), budget.credit());
        for share in shares.iter_mut().filter(|share| share.is_moved()) {
            if credits.has_line(share.worker, &rank()) {
                share.worker = share.usual;
            }
        }
        let is_new = |share: &mut Share| !workers.lock().contains(&share.worker.0);
        let new = Vec::from_iter(shares.extract_if(.., is_new));
        let ask = |share| self.ask(share);
        shares.extend(credits.take_room(new, |share| share.worker, rank, ask).await?);
        workers.lock().extend(shares.iter().map(|share| share.worker.0));
        Ok(shares)
    }

    /// Waits for room at a share's usual worker, or any of its seconds. Gives the share at the first that has
    /// some, or the shares that have replaced it.
    async fn ask(&self, share: Share) -> Result<Vec<Share>> {
        let Worker { node, budget, patience, .. } = &self.here;
        let share = Share { worker: share.usual, ..share };
        let worker = share.worker;
        let rank = self.query.rank();
        let granted = async {
            if worker == node.id() {
                budget.room(rank).await;
                return Ok(());
            }
            self.here.ask(worker, &share.keys, &Request::Room, &self.query).await
        };
        let offers = share.seconds.iter().map(|&second| self.keep_offering(&share, second));
        let mut takers = FuturesUnordered::from_iter(offers).filter_map(ready);
        let granted = tokio::select! {
            biased;
            waited = patience.wait(rank, || budget.spare_query_bytes(), granted) => waited,
            Some(worker) = takers.next() => {
                metrics::counter!("treering_query_tasks_declined_total").increment(1);
                return Ok(vec![Share { worker, ..share.clone() }]);
            }
        };
        drop(takers);
        match granted {
            Some(Ok(())) => Ok(vec![share]),
            Some(Err(refusal @ Error::Overloaded(_))) => Err(refusal),
            Some(Err(error)) => self.admit(share.keys.clone(), after(&error, &share)).await,
            None => {
                let map = node.map();
                let address = map.address(worker).unwrap_or_default();
                Err(Error::Overloaded(format!("{} (a task on {address})", Refusal::Cores)))
            }
        }
    }

    /// Gives `second` once it has granted room for a share, and `None` if it cannot be reached.
    async fn keep_offering(&self, share: &Share, second: MemberId) -> Option<MemberId> {
        let began = Instant::now();
        let offer = Request::Offer(share.ranges.clone());
        loop {
            if !self.here.credits.has_line(second, &self.query.rank()) {
                match self.here.ask(second, &share.keys, &offer, &self.query).await {
                    Ok(()) => return Some(second),
                    Err(Error::Overloaded(_) | Error::Stale(_)) => {}
                    Err(_) => return None,
                }
            }
            until_next_look(began, PACE).await;
        }
    }

    fn assignment(&self, share: &Share) -> Assignment {
        Assignment {
            tenant: self.query.tenant().clone(),
            is_member: self.query.is_member(),
            confinement: self.query.confinement().only(self.query.tenant()),
            limits: *self.query.limits(),
            signal: self.scope.signal,
            keys: share.keys.clone(),
            task: self.task.clone(),
            may_reuse_results: self.may_reuse_results,
            helpers: share.helpers.clone(),
            basis: self.basis,
            ranges: share.ranges.clone(),
            is_moved: share.is_moved(),
            workers: self.query.admission().workers.lock().len(),
        }
    }

    async fn run_here(&self, share: Share) -> Result<Reply> {
        let Self { here, query, .. } = self;
        let assignment = self.assignment(&share);
        let reading = here.reading(&assignment).await?;
        self.held(
            &share.keys,
            query.spawn(here.clone().run(query.clone(), reading, assignment)).await?,
        )
    }

    async fn run_there(self: Arc<Self>, share: Share) -> Result<Replies> {
        let request = Request::Task(self.assignment(&share).into());
        let mut sent = pin!(self.here.call(share.worker, &share.keys, &request, &self.query));
        let hedge = async || self.retry(&silent(), &share).await;
        let reply = tokio::select! {
            biased;
            reply = &mut sent => reply,
            // The silent worker keeps its task, since it may yet be the first to answer.
            () = self.here.node.until_silent(share.worker) => tokio::select! {
                biased;
                Ok(reply) = sent => Ok(reply),
                hedge = hedge() => return hedge,
            },
        };
        match reply {
            Err(error @ (Error::Unavailable(_) | Error::Stale(_))) => {
                self.retry(&error, &share).await
            }
            Err(error) if is_decline(&error, &share) => self.retry(&error, &share).await,
            reply => Ok(vec![self.held(&share.keys, reply?)?]),
        }
    }

    async fn retry(self: &Arc<Self>, error: &Error, share: &Share) -> Result<Replies> {
        self.query.spawn(self.clone().spread(share.keys.clone(), after(error, share))).await
    }

    fn held(&self, keys: &KeySet, output: Bytes) -> Result<Reply> {
        let mut charge = Charge::new(&self.query);
        charge.add(output.len())?;
        let first_key = keys.ranges().first().map(|range| range.first);
        Ok(Reply { first_key, output, _charge: charge })
    }
}

/// Whether a follower has left a share to its usual worker. That may need less memory for it, since
/// a follower that falls behind has the unflushed records copied.
fn is_decline(error: &Error, share: &Share) -> bool {
    share.is_moved() && (matches!(error, Error::Stale(_)) || Query::is_over_memory(error))
}

/// What has been tried once a share's worker has given this error.
fn after(error: &Error, share: &Share) -> Tried {
    let mut tried = share.tried.clone();
    if is_decline(error, share) {
        tried.behind.push(share.worker);
    } else {
        metrics::counter!("treering_query_task_retries_total").increment(1);
        tried.failed.push(share.worker);
    }
    tried
}

#[async_trait]
impl Backend for Scatter {
    fn now(&self) -> treering_core::Timestamp {
        self.0.node.corrected_time()
    }

    fn recuts(&self, scope: &Scope) -> Vec<treering_core::Timestamp> {
        super::recuts::recuts(&self.0.node.map(), scope)
    }

    async fn scatter(&self, query: &Query, scope: Scope, task: Bytes) -> Result<Vec<Bytes>> {
        if query.tenant().is_federation() {
            // Keys differ by tenant. Each worker narrows these to the task's.
            let of_member = async |tenant| {
                let scope = Scope { keys: KeySet::all(), ..scope };
                self.scatter(&query.reading(tenant, true), scope, task.clone()).await
            };
            return Ok(try_join_all(Vec::from_iter(query.tenant().members().map(of_member)))
                .await?
                .concat());
        }
        let here = &self.0;
        let may_reuse_results = may_reuse_results();
        let spread = |basis| {
            let job = Job {
                here: here.clone(),
                query: query.clone(),
                scope: scope.clone(),
                basis,
                task: task.clone(),
                may_reuse_results,
            };
            Arc::new(job).spread(scope.keys.clone(), Tried::default())
        };
        let mut replies = here.node.read(query, spread).await?;
        // So that every querier adds them up alike.
        replies.sort_by_key(|reply| reply.first_key);
        Ok(replies.into_iter().map(|reply| reply.output).collect())
    }
}
