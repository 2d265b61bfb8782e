//! Spreads a query's task over the queriers: one call for each share of its keys.
//! None is sent until all of them have room, and from then on none is refused for want of a core.
//!
//! The map here only chooses boundaries and workers. Each worker takes its snapshots on a map of
//! its own, no older than the query's basis, so a stale choice costs time and never an answer.

use std::{pin::pin, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture, poll_immediate, try_join, try_join_all},
};
use treering_core::{
    Charge, Error, Key, KeySet, Query, Result,
    budget::{Refusal, Wait, room::Kind},
};
use treering_engine::{Backend, Scope};
use treering_map::MemberId;
use treering_node::Basis;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    admission::until_next_look,
    placement::{self, Movable, Share, Tried},
    redeal::following_owners,
    reuse::may_reuse_results,
    task::{Assignment, Request, count_stand_in},
    worker::Worker,
};

/// A task that so many workers have failed is run by its querier.
const MAX_WORKERS_TRIED: usize = 2;
/// A share waits this long for its usual worker, and then asks others. It costs more
/// away from that worker's caches, so a mere burst should not move it.
const MOVE_AFTER: Duration = Duration::from_millis(200);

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
            let is_remote = |share: &mut Share| share.worker != self.here.node.id();
            let calls = shares.extract_if(.., is_remote).map(|share| self.clone().run_there(share));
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
        let asking = admission.asking.read().await;
        tokio::task::yield_now().await;
        let shares = self.admit_without_a_core(keys, tried).await?;
        drop(asking);
        drop(admission.asking.write().await);
        Ok(shares)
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
            _ => placement::shares(node, scope, tried),
        };
        for share in &mut shares {
            if share.worker != node.id() && node.direct_address(share.worker).is_none() {
                share.worker = node.id();
            }
        }
        shares
    }

    async fn take_room(&self, mut shares: Vec<Share>) -> Result<Vec<Share>> {
        let Worker { node, credits, budget, .. } = &self.here;
        let workers = &self.query.admission().workers;
        let is_new = |share: &mut Share| !workers.lock().contains(&share.worker.0);
        let new = Vec::from_iter(shares.extract_if(.., is_new));
        credits.note(node.id(), budget.credit());
        let wait = if workers.lock().is_empty() { Wait::First } else { Wait::Later };
        let kind = Kind::of(&self.query.rank());
        let ask = |share, wait| self.ask(share, wait);
        shares.extend(credits.take_room(new, |share| share.worker, kind, wait, ask).await?);
        workers.lock().extend(shares.iter().map(|share| share.worker.0));
        Ok(shares)
    }

    /// Waits for room at a share's worker. Gives the share, or those that have replaced it.
    async fn ask(&self, share: Share, wait: Wait) -> Result<Vec<Share>> {
        let Worker { node, budget, patience, .. } = &self.here;
        let worker = share.worker;
        let rank = self.query.rank();
        let request = Request::Room(wait);
        let granted = async {
            if worker == node.id() {
                budget.room(rank, wait).await;
                return Ok(());
            }
            tokio::select! {
                biased;
                answer = self.here.call(worker, &share.keys, &request, &self.query) => answer.map(drop),
                () = node.until_silent(worker) => Err(Error::Unavailable("it is silent".into())),
            }
        };
        let granted = tokio::select! {
            biased;
            waited = patience.wait(rank, || budget.spare_query_bytes(), granted) => waited,
            moved = self.until_moved(&share) => return Ok(moved),
        };
        match granted {
            Some(Ok(())) => Ok(vec![share]),
            Some(Err(refusal @ Error::Overloaded(_))) => Err(refusal),
            Some(Err(_)) => self.admit(share.keys, after_failure(share.tried, worker)).await,
            None => {
                let map = node.map();
                let address = map.address(worker).unwrap_or_default();
                Err(Error::Overloaded(format!("{} (a task on {address})", Refusal::Cores)))
            }
        }
    }

    /// Ends once each range of a share has a stand-in with room to spare.
    async fn until_moved(&self, share: &Share) -> Vec<Share> {
        let stand_in = async |Movable { keys, stand_ins }| {
            for worker in stand_ins {
                if self.here.stands_in(worker, &keys, Some(self.scope.signal), &self.query).await {
                    let moved = Share::new(keys, worker, &share.tried);
                    return Ok(Share { is_moved: true, ..moved });
                }
            }
            Err(())
        };
        let began = tokio::time::Instant::now();
        loop {
            until_next_look(began, MOVE_AFTER).await;
            let seed = xxh3_64(&self.task);
            let parts = placement::movable(&self.here.node, &self.scope, share, seed);
            if parts.iter().any(|part| part.stand_ins.is_empty()) {
                count_stand_in("no_follower");
            } else if let Ok(moved) = try_join_all(parts.into_iter().map(stand_in)).await
                && !moved.is_empty()
            {
                metrics::counter!("treering_query_tasks_declined_total").increment(1);
                return moved;
            }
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
            is_moved: share.is_moved,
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
        let Share { keys, worker, tried, .. } = share;
        let retry = async || {
            let retry = self.clone().spread(keys.clone(), after_failure(tried.clone(), worker));
            self.query.spawn(retry).await
        };
        let mut sent = pin!(self.here.call(worker, &keys, &request, &self.query));
        let reply = tokio::select! {
            biased;
            reply = &mut sent => reply,
            // The silent worker keeps its task, since it may yet be the first to answer.
            () = self.here.node.until_silent(worker) => tokio::select! {
                biased;
                Ok(reply) = sent => Ok(reply),
                hedge = retry() => return hedge,
            },
        };
        match reply {
            Err(Error::Unavailable(_) | Error::Stale(_)) => retry().await,
            reply => Ok(vec![self.held(&keys, reply?)?]),
        }
    }

    fn held(&self, keys: &KeySet, output: Bytes) -> Result<Reply> {
        let mut charge = Charge::new(&self.query);
        charge.add(output.len())?;
        let first_key = keys.ranges().first().map(|range| range.first);
        Ok(Reply { first_key, output, _charge: charge })
    }
}

fn after_failure(mut tried: Tried, worker: MemberId) -> Tried {
    metrics::counter!("treering_query_task_retries_total").increment(1);
    tried.failed.push(worker);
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
