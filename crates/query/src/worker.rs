//! Runs a query's task on this node, for its own querier or another's.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use scopeguard::{ScopeGuard, defer, guard};
use treering_core::{
    Error, Query, Result, Selection, Signal, Stats, Survey,
    budget::{Account, Budget, Rank, Refusal},
    wire,
};
use treering_engine::{
    Databases, Scope, Shard, Snapshot,
    results::{Helpers, Results},
};
use treering_files::Cache;
use treering_node::{Node, Reading};
use treering_rpc::Client;

use super::{
    admission::{Credits, LONGEST_WAIT, Patience, Silences, takes_offers},
    registry::{count_cpu, cpu_seconds},
    task::{Addressed, Assignment, Request, encode_reply, silent},
};

/// How often a task starts over after meeting a deleted file or an outdated map.
const MAX_RESTARTS: usize = 3;
/// A task is shared with helpers once its query has used this much here, in CPU or its worth of
/// fetches. That work is lost, and the helpers' caches are cold.
const USE_BEFORE_HELP: Duration = Duration::from_secs(1);
const USE_CHECK: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub struct Worker {
    pub node: Node,
    pub peers: Arc<Client>,
    pub budget: Budget,
    /// What the other nodes' workers have granted this one's queries.
    pub credits: Arc<Credits>,
    /// With this node's own queries.
    pub patience: Arc<Patience>,
    pub silences: Arc<Silences>,
    pub results: Arc<Results>,
    /// Gives the code that runs a signal's tasks.
    pub language: fn(Signal) -> treering_engine::Worker,
}

/// What a task sees of its node.
struct Surroundings {
    worker: Worker,
    reading: Reading,
    assignment: Assignment,
}

fn behind() -> Error {
    metrics::counter!("treering_query_followers_behind_total").increment(1);
    Error::Stale("its follower is behind the owner".into())
}

impl Worker {
    /// Answers another node's querier. Only a task waits for a core.
    pub async fn handle(self, rank: Rank, request: Bytes) -> Result<Bytes> {
        let Addressed { addressee, request } = wire::decode(&request)?;
        self.node.check_addressee(Some(addressee))?;
        let has_room = match request {
            Request::Offer(databases) => {
                if self.node.followed(&databases).iter().any(|&(_, is_warm)| !is_warm) {
                    return Err(behind());
                }
                takes_offers(self.budget.credit(), &rank)
                    && self.budget.room(rank).now_or_never().is_some()
            }
            Request::Room => {
                let began = Instant::now();
                defer!(
                    metrics::histogram!("treering_query_room_wait_seconds").record(began.elapsed())
                );
                // Its querier ends the wait, unless that is cut off or paused.
                let room = self.budget.room(rank);
                tokio::time::timeout(LONGEST_WAIT, room).await.is_ok()
            }
            Request::Task(assignment) => {
                // Not yet on an account, where this wait would cost the task one more turn on a core.
                let reading = self.reading(&assignment).await?;
                let budget = self.budget.clone();
                let account = budget.query(rank);
                account.set_workers(assignment.workers);
                let reply = account.run(self.serve(reading, *assignment)).await?;
                return Ok(budget.hold_until_sent(reply));
            }
        };
        let room = has_room.then(Bytes::new).ok_or(Refusal::Cores.into());
        Ok(encode_reply(room, Stats::default(), self.budget.credit()))
    }

    /// Runs a task that another node sent, on the current account.
    async fn serve(self, reading: Reading, assignment: Assignment) -> Bytes {
        let budget = self.budget.clone();
        let tenant = assignment.tenant.clone();
        let query = Query::new(tenant.clone(), assignment.limits)
            .keyed(self.node.map().key_scheme)
            .reading(tenant, assignment.is_member)
            .confined(assignment.confinement.clone())
            .on(Account::current());
        let used_before = query.rank().used;
        // A task that is cancelled has no reply to tell its querier what it used.
        let cancelled = guard((), |()| {
            count_cpu("cancelled_task", cpu_seconds(&query) - used_before.as_secs_f64());
        });
        // Its querier cancels it, unless that is cut off or paused.
        let result = query.until_deadline(self.run(query.clone(), reading, assignment)).await;
        // It may notice that and fail before it is dropped, and nobody waits for that reply.
        if !Account::current().is_some_and(|account| account.is_refused()) {
            ScopeGuard::into_inner(cancelled);
        }
        let used = query.rank().used.saturating_sub(used_before);
        query.record(|stats| stats.used_elsewhere += used);
        encode_reply(result.flatten(), query.stats(), budget.credit())
    }

    /// Reaches the task's map. This must come before the task can join another's run, which then has the task's map and proof too.
    pub(super) async fn reading(&self, assignment: &Assignment) -> Result<Reading> {
        let Assignment { basis, keys, ranges, signal, is_moved, .. } = assignment;
        if !is_moved && self.node.followed(ranges).is_empty() {
            return self.node.reading(*basis, keys).await;
        }
        let reading = self.node.reading_from_followers(*basis, keys, (ranges, *signal)).await?;
        if *is_moved && reading.is_behind { Err(behind()) } else { Ok(reading) }
    }

    pub(super) async fn run(
        self,
        query: Query,
        reading: Reading,
        assignment: Assignment,
    ) -> Result<Bytes> {
        let node = self.node.clone();
        let keys = assignment.keys.clone();
        let before = query.used_by_now();
        // A task that is cancelled was demand too.
        let used = || query.used_by_now() - before;
        let has_queued = self.budget.credit().waiting > 0;
        defer!(node.note_query_cost(&query.stats().databases, &keys, used(), has_queued));
        let task = self.compute(&query, reading, assignment);
        match Account::current() {
            Some(account) => account.in_kept_room(task).await,
            None => task.await,
        }
    }

    async fn compute(
        self,
        query: &Query,
        reading: Reading,
        assignment: Assignment,
    ) -> Result<Bytes> {
        let surroundings = Arc::new(Surroundings { worker: self, reading, assignment });
        let Surroundings { worker, assignment, .. } = &*surroundings;
        let mut restarts = 0;
        loop {
            let keys = assignment.keys.clone();
            let databases = surroundings.clone();
            let shard = Shard { query: query.for_task(), keys, databases };
            let result = (worker.language)(assignment.signal)(shard, assignment.task.clone()).await;
            let stale = matches!(result, Err(Error::Stale(_)));
            if !stale || restarts == MAX_RESTARTS || worker.node.refresh_map().await.is_err() {
                return result;
            }
            restarts += 1;
        }
    }
}

#[async_trait]
impl Databases for Surroundings {
    async fn snapshots(&self, query: &Query, selection: Selection) -> Result<Vec<Snapshot>> {
        self.reading.snapshots(query, selection).await
    }

    async fn changes(&self, query: &Query, scope: &Scope) -> Result<Option<Survey>> {
        self.reading.changes(query, scope).await
    }

    fn results(&self) -> Option<Arc<Results>> {
        self.assignment.may_reuse_results.then(|| self.worker.results.clone())
    }

    fn cache(&self) -> Option<Cache> {
        self.reading.cache()
    }

    fn helpers(&self) -> Option<&dyn Helpers> {
        Some(self as _).filter(|_| !self.assignment.helpers.is_empty())
    }
}

#[async_trait]
impl Helpers for Surroundings {
    fn count(&self) -> usize {
        self.assignment.helpers.len()
    }

    async fn are_needed(&self, query: &Query) {
        let before = query.rank().used;
        while query.rank().used < before + USE_BEFORE_HELP {
            tokio::time::sleep(USE_CHECK).await;
        }
    }

    async fn run(&self, helper: usize, query: &Query, task: Bytes) -> Result<Bytes> {
        let Self { worker, reading, assignment } = self;
        let helper = assignment.helpers[helper];
        let keys = &assignment.keys;
        worker.ask(helper, keys, &Request::Offer(Vec::new()), query).await?;
        metrics::counter!("treering_query_tasks_shared_total").increment(1);
        // The whole reply is kept here. So is the newest piece, and a helper reads files.
        let piece = Request::Task(Box::new(Assignment {
            task,
            may_reuse_results: false,
            helpers: Vec::new(),
            basis: reading.basis(),
            ranges: Vec::new(),
            is_moved: true,
            ..assignment.clone()
        }));
        tokio::select! {
            biased;
            reply = worker.call(helper, keys, &piece, query) => reply,
            () = worker.node.until_silent(helper) => Err(silent()),
        }
    }
}
