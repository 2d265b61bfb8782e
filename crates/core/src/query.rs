//! One running query: whose it is, what it may use, and what it has used.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use treering_budget::{Account, Rank, Task, Topic};

use crate::{
    Confinement, DatabaseId, Error, KeyScheme, KeySet, Labels, Matcher, Result, TENANT_LABEL,
    Tenant, Timestamp,
};

const DISPLACED: &str = "original_";

fn names_a_tenant(label: &str) -> bool {
    label.trim_start_matches(DISPLACED) == TENANT_LABEL
}

/// Other nodes, also older ones, name this limit only in their error's text.
const OVER_MEMORY: &str = "(--query-memory)";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryLimits {
    /// What one query may hold on one node.
    pub memory_bytes: u64,
    pub timeout: Duration,
    pub length_bytes: usize,
    pub nesting: usize,
}

impl Default for QueryLimits {
    fn default() -> Self {
        Self {
            memory_bytes: 1 << 30,
            timeout: Duration::from_secs(120),
            length_bytes: 128 << 10,
            nesting: 128,
        }
    }
}

/// What a query pruned and read, over all nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Stats {
    pub databases: BTreeSet<DatabaseId>,
    pub files_pruned: u64,
    pub files_read: u64,
    pub blocks_pruned: u64,
    pub blocks_read: u64,
    pub records_scanned: u64,
    pub requests: u64,
    pub bytes_fetched: u64,
    /// The CPU time of its tasks on other nodes.
    pub used_elsewhere: Duration,
    /// How far outside the time that was asked for a record could have changed the answer.
    pub margin_nanos: i64,
    /// The lowest and highest floor below which its reads left records out.
    pub floors: Option<(Timestamp, Timestamp)>,
    /// It has read times below this former floor, of which the retention had deleted some records before it was raised.
    pub holes_below: Option<Timestamp>,
}

impl Stats {
    /// Only what tells how far, and for how long, a result is true.
    #[must_use]
    pub fn without_costs(&self) -> Self {
        let Self { margin_nanos, floors, holes_below, .. } = *self;
        Self { margin_nanos, floors, holes_below, ..Self::default() }
    }

    pub fn note_floor(&mut self, floor: Timestamp) {
        let (lowest, highest) = self.floors.unwrap_or((floor, floor));
        self.floors = Some((lowest.min(floor), highest.max(floor)));
    }

    pub fn merge(&mut self, other: Self) {
        self.databases.extend(other.databases);
        self.files_pruned += other.files_pruned;
        self.files_read += other.files_read;
        self.blocks_pruned += other.blocks_pruned;
        self.blocks_read += other.blocks_read;
        self.records_scanned += other.records_scanned;
        self.used_elsewhere += other.used_elsewhere;
        self.requests += other.requests;
        self.bytes_fetched += other.bytes_fetched;
        self.margin_nanos = self.margin_nanos.max(other.margin_nanos);
        self.holes_below = self.holes_below.max(other.holes_below);
        other.floors.into_iter().flat_map(<[_; 2]>::from).for_each(|floor| self.note_floor(floor));
    }
}

/// A handle on a query on one node. Cheap to clone. A query is cancelled by dropping its future,
/// so its work yields often and spawns only tasks that are aborted on drop.
#[derive(Clone, Debug, Default)]
pub struct Query {
    tenant: Tenant,
    /// Whether this is one tenant's part of a query across several.
    is_member: bool,
    confinement: Confinement,
    /// Whether its caller is confined, even if this part of it no longer is.
    is_for_confined: bool,
    limits: QueryLimits,
    key_scheme: Option<KeyScheme>,
    settings_time: Option<Timestamp>,
    usage: Arc<Usage>,
}

/// The memory of a query outside its tasks, or of one task, which is freed with its last handle.
#[derive(Debug, Default)]
struct Usage {
    whole: Arc<Whole>,
    held_bytes: AtomicU64,
    /// The part of `held_bytes` that the account granted.
    granted_bytes: AtomicU64,
}

/// What a query's tasks on one node share.
#[derive(Debug, Default)]
struct Whole {
    account: Option<Account>,
    held_bytes: AtomicU64,
    stats: Mutex<Stats>,
    confirmed_generation: OnceLock<u64>,
    retention_present: OnceLock<Timestamp>,
    admission: Admission,
}

/// Where a query has been given room. It keeps that for its later rounds.
#[derive(Debug, Default)]
pub struct Admission {
    /// The members' ids.
    pub workers: Mutex<BTreeSet<u64>>,
    /// Each part of the query that is asking for room holds this, and then queues for it again so that they start together.
    pub asking: tokio::sync::Mutex<()>,
}

impl Drop for Usage {
    fn drop(&mut self) {
        self.whole.held_bytes.fetch_sub(*self.held_bytes.get_mut(), Ordering::Relaxed);
        if let Some(account) = &self.whole.account {
            account.release(*self.granted_bytes.get_mut());
        }
    }
}

impl Query {
    pub fn new(tenant: Tenant, limits: QueryLimits) -> Self {
        Self {
            tenant,
            is_member: false,
            confinement: Confinement::default(),
            is_for_confined: false,
            limits,
            key_scheme: None,
            settings_time: None,
            usage: Arc::default(),
        }
    }

    /// The same query, of a cluster with this scheme.
    #[must_use]
    pub fn keyed(self, key_scheme: KeyScheme) -> Self {
        Self { key_scheme: Some(key_scheme), ..self }
    }

    /// The default one, if it was not [`Self::keyed`].
    pub fn key_scheme(&self) -> KeyScheme {
        self.key_scheme.unwrap_or_default()
    }

    /// The same query, by the settings that its tenants had at a time.
    #[must_use]
    pub fn with_settings_of(&self, time: Timestamp) -> Self {
        Self { settings_time: Some(time), ..self.clone() }
    }

    /// The time whose settings it goes by. The end of time stands for the newest.
    pub fn settings_time(&self) -> Timestamp {
        self.settings_time.unwrap_or(Timestamp::MAX)
    }

    /// The keys of the series that a selector can match. A query that was not [`Self::keyed`] looks
    /// wherever any scheme puts them.
    pub fn series_keys(&self, matchers: &[Matcher]) -> KeySet {
        match self.key_scheme {
            Some(scheme) => scheme.series_keys(&self.tenant, matchers),
            None => KeyScheme::series_keys_of_any(&self.tenant, matchers),
        }
    }

    /// Stands for the query whose task is running, where only its account is known.
    pub fn guest() -> Self {
        let limits = QueryLimits { memory_bytes: u64::MAX, ..QueryLimits::default() };
        let account = Account::current().filter(|account| account.rank().is_some());
        Self::new(Tenant::default(), limits).on(account)
    }

    /// A query like this one that holds nothing yet, and whose work and memory go to `account`.
    #[must_use]
    pub fn on(&self, account: Option<Account>) -> Self {
        self.sharing(Arc::new(Whole { account, ..Whole::default() }))
    }

    /// Another query like this one, on the same node, that has used nothing yet.
    #[must_use]
    pub fn renewed(&self) -> Self {
        let rank = Rank { age: Duration::ZERO, used: Duration::ZERO, ..self.rank() };
        self.on(self.account().map(|account| account.budget().query(rank)))
    }

    /// This query with a rule's place in the order, for work that many of the tenant's queries wait for.
    #[must_use]
    pub fn for_many(&self) -> Self {
        self.on(self.account().map(|account| account.budget().for_many(self.rank().tenant)))
    }

    /// A handle for one of the query's tasks. What the task still holds at its end is freed.
    #[must_use]
    pub fn for_task(&self) -> Self {
        self.sharing(self.usage.whole.clone())
    }

    fn sharing(&self, whole: Arc<Whole>) -> Self {
        let usage = Usage { whole, held_bytes: 0.into(), granted_bytes: 0.into() };
        let confinement = self.confinement.clone();
        Self { tenant: self.tenant.clone(), confinement, usage: Arc::new(usage), ..*self }
    }

    fn account(&self) -> Option<&Account> {
        self.usage.whole.account.as_ref()
    }

    pub fn has_account(&self) -> bool {
        self.account().is_some()
    }

    /// See [`Account::expect`].
    pub fn expect(&self, total: Duration) {
        self.account().inspect(|account| account.expect(total));
    }

    /// See [`Account::cost`].
    pub fn cost(&self) -> Duration {
        self.account().map(Account::cost).unwrap_or_default()
    }

    /// What the query has used on this node, [with the poll under way](Account::charge_poll).
    pub fn used_by_now(&self) -> Duration {
        self.account().inspect(|account| account.charge_poll());
        self.rank().used
    }

    pub fn rank(&self) -> Rank {
        self.account().and_then(Account::rank).unwrap_or_default()
    }

    /// Runs the whole of the query's work on this node, unless it is refused for load.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Result<T> {
        match self.account() {
            Some(account) => Ok(account.run(work).await?),
            None => Ok(work.await),
        }
    }

    /// See [`Account::cancel`].
    pub fn cancel(&self) {
        self.account().inspect(|account| account.cancel());
    }

    /// Starts a task on the query's account, from any thread.
    pub fn spawn<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        match self.account() {
            Some(account) => account.spawn(work),
            None => treering_budget::spawn(work),
        }
    }

    /// The deadline is counted from the query's arrival at its first node.
    pub async fn until_deadline<T>(&self, work: impl Future<Output = T>) -> Result<T> {
        let limit = self.limits.timeout;
        tokio::time::timeout(limit.saturating_sub(self.rank().age), work).await.map_err(|_| {
            Error::Timeout(format!("the query ran for more than {limit:?} (--query-timeout)"))
        })
    }

    /// The same query, reading one of its tenant's internal tenants.
    #[must_use]
    pub fn internal(&self, purpose: &str) -> Self {
        Self { tenant: self.tenant.internal(purpose), ..self.clone() }
    }

    /// The same query, reading another tenant. The records of a member show [`TENANT_LABEL`].
    #[must_use]
    pub fn reading(&self, tenant: Tenant, is_member: bool) -> Self {
        Self { tenant, is_member, ..self.clone() }
    }

    /// The same query, which sees only what `confinement` allows. That replaces any earlier one.
    #[must_use]
    pub fn confined(&self, confinement: Confinement) -> Self {
        let is_for_confined = self.is_for_confined || !confinement.is_none();
        Self { confinement, is_for_confined, ..self.clone() }
    }

    pub fn confinement(&self) -> &Confinement {
        &self.confinement
    }

    /// Moves a confinement of one selector into a read's matchers. That hides the same records, but lets
    /// the read use indexes and summaries. The query that it gives is only for that read.
    #[must_use]
    pub fn confined_by(&self, matchers: &mut Vec<Matcher>) -> Self {
        let visible = self.confinement.visible(&self.tenant);
        let Some(visible) = visible.filter(|visible| visible.lists().all(|list| list.len() == 1))
        else {
            return self.clone();
        };
        matchers.extend(visible.lists().flatten().flatten().cloned());
        self.confined(Confinement::default())
    }

    /// All that decides which records it sees, and how they are labelled. Two queries may share a result
    /// only if theirs are equal, so this is part of every cache's key.
    pub fn view(&self) -> impl Serialize {
        (&self.tenant, self.is_member, self.confinement.visible(&self.tenant))
    }

    pub fn is_member(&self) -> bool {
        self.is_member
    }

    /// What a selector asks of stored labels, or `None` if it rules out this member.
    pub fn stored_matchers(&self, matchers: &[Matcher]) -> Option<Vec<Matcher>> {
        let (on_tenant, others): (Vec<_>, Vec<_>) = matchers
            .iter()
            .cloned()
            .partition(|matcher| self.is_member && matcher.name() == TENANT_LABEL);
        let stored = |matcher: Matcher| {
            let name = self.stored_name(matcher.name()).to_owned();
            matcher.renamed(name)
        };
        let is_read = on_tenant.iter().all(|matcher| matcher.matches(self.tenant.owner()));
        is_read.then(|| others.into_iter().map(stored).collect())
    }

    /// The labels that a member shows. As in Mimir, a stored [`TENANT_LABEL`] gets a prefix.
    pub fn member_labels(&self, stored: &Labels) -> Labels {
        let shown = stored.iter().map(|(name, value)| match names_a_tenant(name) {
            true => (Cow::from(format!("{DISPLACED}{name}")), value),
            false => (name.into(), value),
        });
        let all = BTreeMap::from_iter(shown.chain([(TENANT_LABEL.into(), self.tenant.owner())]));
        Labels::from_sorted(all)
    }

    /// The stored label that this query shows under a name.
    pub fn stored_name<'a>(&self, shown: &'a str) -> &'a str {
        shown
            .strip_prefix(DISPLACED)
            .filter(|name| self.is_member && names_a_tenant(name))
            .unwrap_or(shown)
    }

    /// Set once its querier knows which map holds all that was acknowledged before it came.
    pub fn confirmed_generation(&self) -> &OnceLock<u64> {
        &self.usage.whole.confirmed_generation
    }

    /// The time from which retentions count back for all of its reads, on whichever node. Its querier sets it.
    pub fn retention_present(&self) -> &OnceLock<Timestamp> {
        &self.usage.whole.retention_present
    }

    pub fn admission(&self) -> &Admission {
        &self.usage.whole.admission
    }

    /// See [`Account::set_topic`].
    pub fn set_topic(&self, topic: Topic) {
        self.account().inspect(|account| account.set_topic(topic));
    }

    pub fn tenant(&self) -> &Tenant {
        &self.tenant
    }

    pub fn limits(&self) -> &QueryLimits {
        &self.limits
    }

    /// Counts memory that the query is about to hold, until `release` or the query's end.
    pub fn charge(&self, bytes: usize) -> Result<()> {
        let usage = &*self.usage;
        let bytes = bytes as u64;
        usage.held_bytes.fetch_add(bytes, Ordering::Relaxed);
        let held = usage.whole.held_bytes.fetch_add(bytes, Ordering::Relaxed).saturating_add(bytes);
        if held > self.limits.memory_bytes {
            return Err(Error::Limit(format!(
                "the query needs more than {} MiB on one node {OVER_MEMORY}: \
                 narrow its selector or time range",
                self.limits.memory_bytes >> 20
            )));
        }
        if let Some(account) = self.account() {
            account.hold(bytes)?;
            usage.granted_bytes.fetch_add(bytes, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Whether [`Self::charge`] gave an error, on any node.
    pub fn is_over_memory(error: &Error) -> bool {
        matches!(error, Error::Limit(cause) if cause.contains(OVER_MEMORY))
    }

    /// The tasks of a failed attempt free their memory only as they notice that they are cancelled.
    pub async fn let_tasks_end() {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }

    pub fn release(&self, bytes: usize) {
        let usage = &*self.usage;
        let bytes = bytes as u64;
        let take = |count: &AtomicU64| {
            let less = |count: u64| count.saturating_sub(bytes);
            count.update(Ordering::Relaxed, Ordering::Relaxed, less).min(bytes)
        };
        usage.whole.held_bytes.fetch_sub(take(&usage.held_bytes), Ordering::Relaxed);
        if let Some(account) = self.account() {
            account.release(take(&usage.granted_bytes));
        }
    }

    pub fn record(&self, change: impl FnOnce(&mut Stats)) {
        change(&mut self.usage.whole.stats.lock());
    }

    /// What a reply may tell of [`Self::stats`]. Whether a block was read depends on all its records, so a
    /// confined caller could learn what the hidden ones hold.
    pub fn shown_stats(&self) -> Option<Stats> {
        (!self.is_for_confined).then(|| self.stats())
    }

    pub fn stats(&self) -> Stats {
        self.usage.whole.stats.lock().clone()
    }
}

/// Memory that counts against a query until this is dropped.
#[derive(Debug, Default)]
pub struct Charge {
    query: Query,
    bytes: usize,
}

impl Charge {
    pub fn new(query: &Query) -> Self {
        Self { query: query.clone(), bytes: 0 }
    }

    pub fn add(&mut self, bytes: usize) -> Result<()> {
        self.bytes += bytes;
        self.query.charge(bytes)
    }

    /// For something that grows, and has reached `bytes`.
    pub fn raise_to(&mut self, bytes: usize) -> Result<()> {
        self.add(bytes.saturating_sub(self.bytes))
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.query.release(self.bytes);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::try_join_all;
    use tokio::{
        runtime::Handle,
        sync::{mpsc, oneshot},
        task::JoinHandle,
        time::sleep,
    };
    use treering_budget::{Budget, Config};

    use super::*;

    const MIB: usize = 1 << 20;
    const SHARE: u64 = 320 << 20;

    /// A query that grows to its size in ten steps, each when it is told to.
    struct Growing {
        steps: mpsc::UnboundedSender<oneshot::Sender<()>>,
        outcome: JoinHandle<Result<()>>,
    }

    impl Growing {
        fn start(budget: &Budget, bytes: usize) -> Self {
            let limits = QueryLimits { memory_bytes: SHARE, ..QueryLimits::default() };
            let account = Some(budget.query(Rank::default()));
            let query = Query::new(Tenant::default(), limits).on(account);
            let (steps, mut told) = mpsc::unbounded_channel::<oneshot::Sender<()>>();
            let task = query.for_task();
            let work = async move {
                for _ in 0..10 {
                    let done = told.recv().await;
                    task.charge(bytes / 10)?;
                    done.map(|done| done.send(()));
                }
                Ok(())
            };
            Self { steps, outcome: tokio::spawn(async move { query.run(work).await? }) }
        }

        /// The receiver fails if the query has ended.
        fn step(&self) -> oneshot::Receiver<()> {
            let (done, is_done) = oneshot::channel();
            _ = self.steps.send(done);
            is_done
        }
    }

    #[tokio::test]
    async fn beside_a_small_query_one_that_fits_runs_and_one_that_never_will_is_told_so() {
        let config = Config { query_bytes: SHARE, ..Config::default() };
        let budget = Budget::start(config, Handle::current()).unwrap();
        let small = Growing::start(&budget, 50 * MIB);
        small.step().await.unwrap();
        for (mebibytes, fits) in [(318, true), (400, false)] {
            let large = Growing::start(&budget, mebibytes * MIB);
            for _ in 0..10 {
                _ = large.step().await;
            }
            match large.outcome.await.unwrap() {
                Ok(()) => assert!(fits),
                Err(error) => assert!(!fits && matches!(error, Error::Limit(_)), "{error}"),
            }
            while budget.query_bytes() > 5 << 20 {
                sleep(Duration::from_millis(1)).await;
            }
        }
    }

    #[tokio::test]
    async fn in_a_storm_some_heavy_queries_finish_and_every_modest_one() {
        let config = Config { query_bytes: SHARE, ..Config::default() };
        let budget = Budget::start(config, Handle::current()).unwrap();
        let mut heavy = Vec::new();
        let mut modest = Vec::new();
        // Time passes in steps of the oldest heavy query, so a busy machine changes no proportion.
        for tick in 0..80 {
            if tick < 60 {
                heavy.push(Growing::start(&budget, 300 * MIB));
            }
            if modest.len() < 20 && tick * 2 >= modest.len() * 7 {
                modest.push(Growing::start(&budget, (modest.len() + 1) * MIB / 2));
            }
            for query in &modest {
                _ = query.step().await;
            }
            for step in Vec::from_iter(heavy.iter().map(Growing::step)) {
                if step.await.is_ok() {
                    break;
                }
            }
        }
        let outcomes = async |all: Vec<Growing>| {
            try_join_all(all.into_iter().map(|query| query.outcome)).await.unwrap()
        };
        let heavy = outcomes(heavy).await;
        let modest = outcomes(modest).await;
        assert!(modest.iter().all(Result::is_ok), "{modest:?}");
        let refusals = Vec::from_iter(heavy.iter().filter_map(|result| result.as_ref().err()));
        assert!((1..=heavy.len() - 4).contains(&refusals.len()), "{} refused", refusals.len());
        assert!(refusals.iter().all(|refusal| refusal.is_transient()), "{refusals:?}");
        // A refused query's task is dropped on the budget's own threads.
        let freed = async {
            while budget.query_bytes() > 0 {
                sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(10), freed).await.unwrap();
    }

    fn limited() -> Query {
        Query::new(Tenant::default(), QueryLimits { memory_bytes: 3200, ..QueryLimits::default() })
    }

    /// Runs shards in turn, each of which needs `bytes` and leaves its query a reply.
    fn run_shards(query: &Query, count: usize, bytes: usize, reply_bytes: usize) -> Result<()> {
        (0..count).try_for_each(|_| {
            query.for_task().charge(bytes)?;
            query.charge(reply_bytes)
        })
    }

    #[test]
    fn shards_that_fit_one_after_another_succeed() {
        let query = limited();
        run_shards(&query, 48, 2500, 10).unwrap();
        assert_eq!(query.usage.whole.held_bytes.load(Ordering::Relaxed), 480);
    }

    #[test]
    fn a_query_that_cannot_fit_alone_is_told_of_its_limit() {
        for (bytes, reply_bytes) in [(4000, 0), (2000, 600), (100, 1000)] {
            let refusal = run_shards(&limited(), 4, bytes, reply_bytes);
            assert!(
                matches!(refusal, Err(Error::Limit(cause)) if cause.contains("--query-memory"))
            );
        }
    }
}
