//! Runs a query's task on this node, for its own querier or another's.

use std::{future::poll_fn, ops::Range, pin::pin, sync::Arc, task::Poll, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use scopeguard::{ScopeGuard, defer, guard};
use treering_core::{
    Error, Extent, Query, Result, Selection, Signal, Stats, Survey,
    budget::{Account, Budget},
    wire,
};
use treering_engine::{
    Databases, Scope, Shard, Snapshot,
    results::{Helpers, Results},
};
use treering_files::{Asks, Cache};
use treering_node::{Node, Reading};
use treering_rpc::Client;
use xxhash_rust::xxh3::xxh3_128;

use super::{
    choice::USUAL_BACKLOG,
    registry::{count_cpu, cpu_seconds},
    task::{Answer, Assignment, Reply},
};

/// How often a task starts over after meeting a deleted file or an outdated map.
const MAX_RESTARTS: usize = 3;
/// A task that costs less passes the queue anyway, and its owner would spend about as much on the
/// calls that move it. One that has already used more is finished where it is.
const WORTH_MOVING: Range<Duration> = Duration::from_millis(4)..Duration::from_millis(25);
/// Behind more queries for each core it moves even so, since those that it passes would never end.
const JAMMED_BACKLOG: u32 = 12;
/// A task is shared with helpers once its query has used this much here, in CPU or its worth of
/// fetches. That work is lost, and the helpers' caches are cold.
const USE_BEFORE_HELP: Duration = Duration::from_secs(1);
const USE_CHECK: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub struct Worker {
    pub node: Node,
    pub peers: Arc<Client>,
    pub budget: Budget,
    pub results: Arc<Results>,
    /// Gives the code that runs a signal's tasks.
    pub language: fn(Signal) -> treering_engine::Worker,
    /// Gives a hash of the selector of a task about samples, if that may turn hot.
    pub hot_selector: fn(&[u8]) -> Option<u64>,
}

/// What a task sees of its node.
struct Surroundings {
    worker: Worker,
    reading: Reading,
    assignment: Assignment,
}

fn decline(backlog: f32, most: u32) -> Option<Answer> {
    let declined = (backlog > most as f32).then_some(Answer::Declined(backlog));
    declined.inspect(|_| metrics::counter!("treering_query_tasks_declined_total").increment(1))
}

impl Worker {
    /// The reply to another node's task that is declined before it waits for a core.
    pub fn reply_at_once(&self, request: &Bytes) -> Option<Bytes> {
        let declined = self.decline_at_once(&wire::decode_tagged(request).ok()?)?;
        Some(wire::encode_tagged(&Reply { result: Ok(declined), stats: Stats::default() }))
    }

    pub(super) fn decline_at_once(&self, assignment: &Assignment) -> Option<Answer> {
        if assignment.unless_hot.is_some_and(|selector| self.is_hot(selector, assignment)) {
            return Some(Answer::Hot);
        }
        let most = assignment.most_backlog?;
        let Assignment { was_declined, keys, .. } = assignment;
        match was_declined {
            false => decline(self.budget.backlog(), JAMMED_BACKLOG),
            true if self.node.is_catching_up(keys) => decline(f32::MAX, most),
            true => decline(self.budget.recent_backlog(), most),
        }
    }

    /// Counts an ask. No querier could, since each sees only its own share of them.
    fn is_hot(&self, selector: u64, Assignment { tenant, keys, .. }: &Assignment) -> bool {
        let cx = self.node.context();
        let key = xxh3_128(&wire::encode(&(selector, tenant, keys)));
        let asks = cx.env.cache.get(key, Extent::default()).unwrap_or_else(|| {
            let new = Arc::<Asks>::default();
            cx.env.cache.insert(key, Extent::default(), new.clone());
            new
        });
        asks.is_hot()
    }

    /// Runs a task that another node sent, on the current account.
    pub async fn handle(self, request: Bytes) -> Bytes {
        let assignment = wire::decode_tagged::<Assignment>(&request).and_then(|assignment| {
            self.node.check_addressee(assignment.addressee).map(|()| assignment)
        });
        let reply = match assignment {
            Ok(assignment) => {
                let tenant = assignment.tenant.clone();
                let limits = assignment.limits;
                let query = Query::new(tenant.clone(), limits)
                    .reading(tenant, assignment.is_member)
                    .on(Account::current());
                let used_before = query.rank().used;
                // A task that is cancelled has no reply to tell its querier what it used.
                let cancelled = guard((), |()| {
                    count_cpu("cancelled_task", cpu_seconds(&query) - used_before.as_secs_f64());
                });
                // Its querier cancels it, unless that is cut off or paused.
                let result = query.until_deadline(self.run(query.clone(), assignment)).await;
                // It may notice that and fail before it is dropped, and nobody waits for that reply.
                if !Account::current().is_some_and(|account| account.is_refused()) {
                    ScopeGuard::into_inner(cancelled);
                }
                let used = query.rank().used.saturating_sub(used_before);
                query.record(|stats| stats.used_elsewhere += used);
                Reply { result: result.flatten(), stats: query.stats() }
            }
            Err(error) => Reply { result: Err(error), stats: Stats::default() },
        };
        wire::encode_tagged(&reply)
    }

    pub(super) async fn run(self, query: Query, assignment: Assignment) -> Result<Answer> {
        let node = self.node.clone();
        let keys = assignment.keys.clone();
        let before = query.rank().used;
        let budget = self.budget.clone();
        let mut most_backlog = assignment.most_backlog.filter(|_| !assignment.was_declined);
        // A task that is shed or cancelled was demand too.
        let used = || query.rank().used - before;
        let has_queued = budget.backlog() > USUAL_BACKLOG;
        defer!(node.note_query_cost(&query.stats().databases, &keys, used(), has_queued));
        let mut reply = pin!(self.compute(&query, assignment));
        // The usual worker begins each task, and decides once that has proved to be worth moving.
        let answer = poll_fn(|context| {
            if query.cost() >= before + WORTH_MOVING.start
                && used() < WORTH_MOVING.end
                && let Some(declined) =
                    most_backlog.take().and_then(|most| decline(budget.backlog(), most))
            {
                return Poll::Ready(Ok(declined));
            }
            reply.as_mut().poll(context).map_ok(Answer::Done)
        });
        answer.await
    }

    async fn compute(self, query: &Query, assignment: Assignment) -> Result<Bytes> {
        // Before the task can join another's run, which then has that map too.
        let mut reading = self.node.reading(assignment.basis).await?;
        reading.spares_owners = assignment.was_declined;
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
        metrics::counter!("treering_query_tasks_shared_total").increment(1);
        let Self { worker: Worker { node, peers, .. }, reading, assignment } = self;
        // The whole reply is kept here.
        let piece = Assignment {
            task,
            may_reuse_results: false,
            helpers: Vec::new(),
            basis: reading.basis(),
            most_backlog: Some(0),
            was_declined: true,
            unless_hot: None,
            ..assignment.clone()
        };
        let helper = assignment.helpers[helper];
        let answer = tokio::select! {
            biased;
            answer = piece.send(node, peers, helper, query) => answer?,
            () = node.until_silent(helper) => Answer::Declined(f32::MAX),
        };
        match answer {
            Answer::Done(reply) => Ok(reply),
            Answer::Declined(_) | Answer::Hot => {
                Err(Error::Unavailable("a helper is busy or silent".into()))
            }
        }
    }
}
