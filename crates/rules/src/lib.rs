//! Alerting and recording rules in PromQL and LogQL.
//!
//! Rule groups lie in the bucket (`catalog`). Every node works out from the map which groups are
//! its own (`schedule`), and evaluates each at fixed times (`evaluator`). After each evaluation it
//! stores the group's state as a hidden log line (`checkpoint`), from which a successor goes on and
//! any node answers `/api/v1/rules`. Alerts are sent beside that (`announcer`, `notifier`).
//!
//! Invariants:
//! - Nothing rests on there being one evaluator. Two write the same series at the same times, which
//!   the store keeps once.
//! - A checkpoint is stored only after all samples up to its time.
//! - A series or alert ends only if writes work, senders have had time to catch up, and no other rule
//!   gives it.
//! - A removed rule answers for an alert until it has ended it, or another rule has fired it.
//! - Evaluators never talk to each other.

mod alert;
mod announcer;
mod api;
mod catalog;
mod checkpoint;
mod clock;
mod evaluator;
mod group;
mod notifier;
mod outage;
mod output;
mod rule;
mod schedule;
mod text;
mod upload;
mod yaml;

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};

use async_trait::async_trait;
use futures::future::BoxFuture;
use object_store::ObjectStore;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use treering_core::{Backend, Error, Query, Result, Sink, Tenant, Timestamp};

pub use self::catalog::{GROUPS_FOLDER, check_groups, missing_groups};
use self::{catalog::Catalog, clock::Jumps, notifier::Notifier, outage::Outages};

/// Work that needs a [`Query`].
pub type Job = Box<dyn FnOnce(Query) -> BoxFuture<'static, ()> + Send>;

/// What rules need of the node that they run on.
#[async_trait]
pub trait Host: Send + Sync + 'static {
    /// A recent time that does not rest on this node's clock alone.
    fn time(&self) -> Timestamp;

    /// The addresses of the nodes that evaluate rules, from a fresh map.
    async fn evaluators(&self) -> Result<Vec<String>>;

    /// Runs a job as a query, ahead of those that are not rules.
    async fn run(&self, tenant: Tenant, job: Job) -> Result<()>;
}

pub struct Config {
    pub host: Arc<dyn Host>,
    pub backend: Arc<dyn Backend>,
    pub sink: Arc<dyn Sink>,
    pub store: Arc<dyn ObjectStore>,
    /// This node's, among [`Host::evaluators`].
    pub address: String,
    /// Where people reach the page, for links in alerts.
    pub external_url: String,
    /// Each gets every alert.
    pub alertmanagers: Vec<reqwest::Url>,
    pub http: reqwest::Client,
    /// What the alerts of this node's groups may take.
    pub alert_bytes: usize,
}

/// One node's part in the cluster's rules.
pub struct Ruler {
    config: Config,
    catalog: Catalog,
    notifier: Notifier,
    started_ms: i64,
    /// When this node could get no fresh map.
    outages: Mutex<Outages>,
    jumps: Mutex<Jumps>,
    /// When one of its groups last could not write, for the groups that start after that.
    failed_writes: Mutex<Option<Range<i64>>>,
    /// What the alerts of its groups take.
    alert_bytes: AtomicUsize,
    /// YAML takes many times its size to read or write, so a node does one at a time.
    yaml_turn: Arc<Semaphore>,
}

impl Ruler {
    pub fn new(config: Config) -> Arc<Self> {
        let (catalog, notifier) = (Catalog::new(config.store.clone()), Notifier::new(&config));
        let (started_ms, (outages, jumps, failed_writes, alert_bytes)) =
            (config.host.time().millis(), Default::default());
        let yaml_turn = Arc::new(Semaphore::new(1));
        Arc::new(Self {
            config,
            catalog,
            notifier,
            started_ms,
            outages,
            jumps,
            failed_writes,
            alert_bytes,
            yaml_turn,
        })
    }

    /// Evaluates this node's groups and sends their alerts, until it is dropped.
    pub async fn run(self: Arc<Self>) {
        let keep_reading_the_time = async {
            loop {
                self.now_millis();
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        };
        let (rules, alerts) = (self.catalog.follow(), self.notifier.run(&self));
        tokio::join!(keep_reading_the_time, rules, alerts, schedule::run(&self));
    }

    async fn query<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        self: &Arc<Self>,
        tenant: &Tenant,
        work: impl FnOnce(Arc<Self>, Query) -> F + Send + 'static,
    ) -> Result<T> {
        let (ruler, (sender, receiver)) = (self.clone(), tokio::sync::oneshot::channel());
        let job: Job =
            Box::new(|query| Box::pin(async move { _ = sender.send(work(ruler, query).await) }));
        self.config.host.run(tenant.clone(), job).await?;
        receiver.await.map_err(|_| Error::Unavailable("the query stopped early".into()))?
    }

    async fn evaluators(&self) -> Result<Vec<String>> {
        let (started, evaluators) = (self.now_millis(), self.config.host.evaluators().await);
        let now = self.now_millis();
        self.outages.lock().note(started..now, evaluators.is_ok());
        if evaluators.is_err() {
            self.jumps.lock().note_failure(started);
        }
        evaluators
    }

    /// It may lock `outages`.
    fn now_millis(&self) -> i64 {
        let mut jumps = self.jumps.lock();
        let now = self.config.host.time().millis();
        if let Some(outage) = jumps.read(now) {
            let mut outages = self.outages.lock();
            outages.note(outage.start..outage.start, false);
            outages.note(outage, true);
        }
        now
    }
}

/// Checks a rule file as a node would, and returns the namespace that it states.
pub fn check_file(text: &str, is_logql: bool) -> Result<Option<String>> {
    let language = if is_logql { group::Language::Logql } else { group::Language::Promql };
    Ok(upload::Upload::parse(text, language)?.namespace)
}

fn swap_entries<T>(map: &mut BTreeMap<u64, T>, [a, b]: [u64; 2]) {
    let swapped = [(b, map.remove(&a)), (a, map.remove(&b))];
    map.extend(swapped.into_iter().filter_map(|(id, value)| Some((id, value?))));
}

fn rfc3339(millis: i64) -> String {
    jiff::Timestamp::from_millisecond(millis).unwrap_or_default().to_string()
}

fn labels_json(labels: &treering_core::Labels) -> serde_json::Value {
    labels.iter().collect()
}
