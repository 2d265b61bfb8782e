//! Whose work a task is: one query's on this node, or a background job's.

use std::{
    cell::RefCell,
    fmt,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::{Budget, Class, Topic, jobs::Job, room::Kind};

/// A query is heavy once it has used this much. A dashboard's panel uses less, even with cold caches.
const CHEAP_TIME: Duration = Duration::from_millis(250);
/// Queries that have used less than this go in order of arrival, and most end within it.
pub const FIRST_LEVEL: Duration = Duration::from_millis(4);
/// What a rule uses counts for this many times less.
const RULE_DISCOUNT: u32 = 4;
/// Fetching counts as work, so that 80 MB make a query heavy.
const NANOS_PER_FETCHED_BYTE: u64 = 3;

/// What a query costs that has so many workers, before it reads anything. Its tasks take their place by
/// that, or in an overload the tiny tasks of broad queries would starve queries that cost far less in all.
pub fn least_cost(workers: usize) -> Duration {
    Duration::from_micros(100) * workers as u32
}

thread_local! {
    static CURRENT: RefCell<Option<Account>> = const { RefCell::new(None) };
}

/// What decides a query's place in the order. It travels with each call to another node, so that
/// all nodes serve the same queries first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rank {
    /// Tenants take turns.
    pub tenant: u64,
    pub is_rule: bool,
    /// The time since it arrived at its first node.
    pub age: Duration,
    pub used: Duration,
    pub topic: Topic,
}

/// Why a query was stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("overloaded: this node's cores or its link to the store are busy with earlier queries")]
    Cores,
    #[error("overloaded: other queries hold this node's memory for queries")]
    Memory,
    #[error("overloaded: this node is near its --memory, and keeps the rest for writes")]
    Headroom,
    #[error("the query was cancelled")]
    Cancelled,
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Account(Arc<Open>);

struct Open {
    budget: Budget,
    owner: Owner,
}

pub(crate) enum Owner {
    Background(Job),
    Query(Arc<Usage>),
}

/// What a query has used on this node.
pub(crate) struct Usage {
    pub id: u64,
    pub tenant: u64,
    pub is_rule: bool,
    pub born: Instant,
    topic: OnceLock<Topic>,
    used_nanos: AtomicU64,
    /// What the same work used when it last ran.
    expected_nanos: AtomicU64,
    /// How many nodes run a task like its own here.
    pub workers: AtomicU32,
    pub held_bytes: AtomicU64,
    /// Whether it has ever held much memory.
    pub was_large: AtomicBool,
    refusal: OnceLock<Refusal>,
    refused: Notify,
    /// Many queries wait for it, so it is never heavy.
    is_awaited: AtomicBool,
}

/// A place in the order: earlier ones are served first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place {
    pub class: Class,
    /// For a query, how many times its use has doubled.
    pub level: u32,
    pub born: Option<Instant>,
}

impl Usage {
    pub fn new(rank: Rank) -> Self {
        static LAST_ID: AtomicU64 = AtomicU64::new(0);
        let now = Instant::now();
        Self {
            id: LAST_ID.fetch_add(1, Relaxed),
            tenant: rank.tenant,
            is_rule: rank.is_rule,
            topic: match rank.topic == Topic::default() {
                true => OnceLock::new(),
                false => rank.topic.into(),
            },
            born: now.checked_sub(rank.age).unwrap_or(now),
            used_nanos: AtomicU64::new(rank.used.as_nanos() as u64),
            expected_nanos: AtomicU64::new(0),
            workers: AtomicU32::new(1),
            held_bytes: AtomicU64::new(0),
            was_large: AtomicBool::new(false),
            refusal: OnceLock::new(),
            refused: Notify::new(),
            is_awaited: AtomicBool::new(false),
        }
    }

    pub fn spend(&self, time: Duration) {
        self.used_nanos.fetch_add(time.as_nanos() as u64, Relaxed);
    }

    pub fn fetch(&self, bytes: u64) {
        self.used_nanos.fetch_add(bytes * NANOS_PER_FETCHED_BYTE, Relaxed);
    }

    fn cost(&self) -> Duration {
        Duration::from_nanos(self.used_nanos.load(Relaxed).max(self.expected_nanos.load(Relaxed)))
    }

    /// A refused query goes first, since all that is left of it is to free what it holds.
    pub fn place(&self) -> Place {
        let discount = if self.is_rule { RULE_DISCOUNT } else { 1 };
        let used = self.cost() / discount;
        // Every rule of a class is before all else in it, or newcomers would starve one that has begun.
        let level = (used.as_micros() / FIRST_LEVEL.as_micros() + 1).ilog2()
            + if self.is_rule { 0 } else { u64::BITS };
        let (class, level) = if self.refusal().is_some() {
            (Class::Cheap, 0)
        } else if self.is_awaited.load(Relaxed) {
            (Class::Cheap, level)
        } else if used > CHEAP_TIME || self.was_large.load(Relaxed) {
            (Class::Heavy, level)
        } else {
            (Class::Cheap, level)
        };
        Place { class, level, born: Some(self.born) }
    }

    /// A query that has no text, such as a group of rules, is like no other.
    fn topic(&self) -> Topic {
        let unique = Topic { shape: self.id as u32, text: u32::MAX };
        self.topic.get().copied().unwrap_or(unique)
    }

    pub fn kind(&self) -> Kind {
        let Self { tenant, is_rule, .. } = *self;
        Kind::of(&Rank { tenant, is_rule, topic: self.topic(), ..Rank::default() })
    }

    pub fn refusal(&self) -> Option<Refusal> {
        self.refusal.get().copied()
    }

    pub fn refuse(&self, refusal: Refusal) {
        _ = self.refusal.set(refusal);
        self.refused.notify_one();
    }
}

impl Budget {
    /// Opens an account for a job in a class other than the queries'.
    pub fn background(&self, class: Class) -> Account {
        assert!(!matches!(class, Class::Cheap | Class::Heavy), "a query has its own account");
        let job = Job::new(class, &self.0.cores.wait_clock);
        Account(Arc::new(Open { budget: self.clone(), owner: Owner::Background(job) }))
    }

    /// Opens an account for bounded work that many of a tenant's queries wait for. It has the place of a
    /// cheap rule to its end. As a heavy one it would starve behind the very queries that it is to spare.
    pub fn for_many(&self, tenant: u64) -> Account {
        let account = self.query(Rank { tenant, is_rule: true, ..Rank::default() });
        account.usage().inspect(|usage| usage.is_awaited.store(true, Relaxed));
        account
    }

    /// Opens an account for a query, or for its part on this node.
    pub fn query(&self, rank: Rank) -> Account {
        let usage = Arc::new(Usage::new(rank));
        self.with_queue(|queue| queue.open(usage.clone()));
        Account(Arc::new(Open { budget: self.clone(), owner: Owner::Query(usage) }))
    }
}

impl Account {
    /// The account of the task that this thread is polling.
    pub fn current() -> Option<Self> {
        CURRENT.with_borrow(Clone::clone)
    }

    pub(crate) fn is_current(&self) -> bool {
        CURRENT.with_borrow(|now| now.as_ref().is_some_and(|now| Arc::ptr_eq(&now.0, &self.0)))
    }

    pub(crate) fn enter(&self, work: impl FnOnce()) {
        CURRENT.set(Some(self.clone()));
        work();
        drop(CURRENT.take());
    }

    pub fn budget(&self) -> &Budget {
        &self.0.budget
    }

    pub(crate) fn owner(&self) -> &Owner {
        &self.0.owner
    }

    pub(crate) fn usage(&self) -> Option<&Usage> {
        match self.owner() {
            Owner::Background(_) => None,
            Owner::Query(usage) => Some(usage),
        }
    }

    pub(crate) fn job(&self) -> Option<&Job> {
        match self.owner() {
            Owner::Background(job) => Some(job),
            Owner::Query(_) => None,
        }
    }

    pub(crate) fn place(&self) -> Place {
        match self.owner() {
            Owner::Background(job) => Place { class: job.class, level: 0, born: None },
            Owner::Query(usage) => usage.place(),
        }
    }

    pub fn class(&self) -> Class {
        self.place().class
    }

    /// A query's rank as of now.
    pub fn rank(&self) -> Option<Rank> {
        self.usage().map(|usage| Rank {
            tenant: usage.tenant,
            is_rule: usage.is_rule,
            topic: usage.topic(),
            age: usage.born.elapsed(),
            used: Duration::from_nanos(usage.used_nanos.load(Relaxed)),
        })
    }

    /// Says what a query asks, before any of its tasks is started.
    pub fn set_topic(&self, topic: Topic) {
        self.usage().inspect(|usage| _ = usage.topic.set(topic));
    }

    /// Gives a query now the place that it will have once it has used so much, so that it delays no cheaper one.
    pub fn expect(&self, total: Duration) {
        if let Some(usage) = self.usage() {
            usage.expected_nanos.fetch_max(total.as_nanos() as u64, Relaxed);
        }
    }

    /// Says that this is one of so many tasks of a query.
    pub fn set_workers(&self, workers: usize) {
        self.usage().inspect(|usage| usage.workers.store(workers.max(1) as u32, Relaxed));
        self.expect(least_cost(workers));
    }

    /// What a query has used, or is [expected](Self::expect) to use.
    pub fn cost(&self) -> Duration {
        self.usage().map(Usage::cost).unwrap_or_default()
    }

    /// Runs a query to its end, unless it is refused. Dropping the future stops all its tasks.
    pub async fn run<T: Send + 'static>(
        &self,
        query: impl Future<Output = T> + Send + 'static,
    ) -> Result<T, Refusal> {
        struct CancelOnDrop<'a>(&'a Account);
        impl Drop for CancelOnDrop<'_> {
            fn drop(&mut self) {
                self.0.cancel();
            }
        }
        let Some(usage) = self.usage() else { return Ok(self.spawn(query).await) };
        let account = self.clone();
        let mut task = self.spawn(async move {
            let output = query.await;
            account.charge_poll();
            output
        });
        let cancel = CancelOnDrop(self);
        let outcome = tokio::select! {
            biased;
            output = &mut task => Ok(output),
            () = usage.refused.notified() => Err(usage.refusal().unwrap_or(Refusal::Cancelled)),
        };
        std::mem::forget(cancel);
        outcome
    }

    /// Runs a task in the room that may have been kept for it. That stays kept until the task computes
    /// in earnest or ends. A task first waits for a standby or the store, and would else let in the whole line.
    pub async fn in_kept_room<T>(&self, task: impl Future<Output = T>) -> T {
        struct RedeemOnDrop<'a>(&'a Budget, u64);
        impl Drop for RedeemOnDrop<'_> {
            fn drop(&mut self) {
                self.0.with_queue(|queue| queue.redeem(self.1));
            }
        }
        let Some(usage) = self.usage() else { return task.await };
        self.budget().with_queue(|queue| queue.begin_task(usage.id));
        let _redeem = RedeemOnDrop(self.budget(), usage.id);
        task.await
    }

    /// Whether a query has been cancelled or stopped.
    pub fn is_refused(&self) -> bool {
        self.usage().is_some_and(|usage| usage.refusal().is_some())
    }

    /// Stops a query's tasks. Other queries may count at once on the memory that those hold.
    pub fn cancel(&self) {
        if let Some(usage) = self.usage() {
            self.budget().with_queue(|queue| queue.refuse(usage.id, Refusal::Cancelled));
        }
    }
}

impl fmt::Debug for Account {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Account").field(&self.class()).finish()
    }
}

impl Drop for Open {
    fn drop(&mut self) {
        if let Owner::Query(usage) = &self.owner {
            self.budget.with_queue(|queue| queue.close(usage.id));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn work_for_many_queries_stays_ahead_of_them_whatever_it_uses() {
        let budget = Budget::start(Default::default(), tokio::runtime::Handle::current()).unwrap();
        let awaited = budget.for_many(0);
        let newcomer = budget.query(Rank::default());
        let rule = budget.query(Rank { is_rule: true, ..Rank::default() });
        for usage in [&awaited, &rule].map(|account| account.usage().unwrap()) {
            usage.spend(Duration::from_secs(5));
            usage.was_large.store(true, Relaxed);
        }
        assert!(awaited.place() < newcomer.place() && newcomer.place() < rule.place());
    }
}
