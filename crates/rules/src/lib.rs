//! Alerting and recording rules in PromQL and LogQL.
//!
//! Rule groups lie in the bucket (`catalog`). Every node works out from the map which rules are its
//! own (`schedule`), and evaluates each at fixed times (`alerts`, `recorder`). Their state is stored
//! as hidden log lines (`lines`), from which a successor goes on and any node answers `/api/v1/rules`.
//!
//! Invariants:
//! - Nothing rests on there being one evaluator. Two write the same series at the same times, which
//!   the store keeps once.
//! - A checkpoint is stored only after all samples up to its time.
//! - One task has all the rules that can give an alert.
//! - No alert ends at a time past the `watermark`, or while its condition holds at the present.
//! - Evaluators never talk to each other.

mod alerts;
mod api;
mod catalog;
mod group;
mod health;
mod lines;
mod notifier;
mod output;
mod recorder;
mod rule;
mod schedule;
mod settings;
mod span_metrics;
mod team;
mod text;
mod unseen;
mod upload;
mod watermark;
mod yaml;
mod yields;

use std::sync::{
    Arc,
    atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
};

use async_trait::async_trait;
use futures::future::BoxFuture;
use object_store::ObjectStore;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use treering_core::{
    Error, Query, Result, Sink, Survey, Tenant, Timestamp, policy::Policy, setbacks::Setbacks,
};
use treering_engine::{Backend, Scope};

pub use self::catalog::{GROUPS_FOLDER, check_groups, have_same_groups, missing_groups};
pub use self::recorder::Readers;
pub use self::yaml::check as check_yaml;
use self::{alerts::Turns, catalog::Catalog, notifier::Notifier, watermark::Watermark};

/// Work that needs a [`Query`].
pub type Job = Box<dyn FnOnce(Query) -> BoxFuture<'static, ()> + Send>;

/// What rules need of the node that they run on.
#[async_trait]
pub trait Host: Send + Sync + 'static {
    /// A recent time that does not rest on this node's clock alone.
    fn time(&self) -> Timestamp;

    /// Rises whenever [`Self::evaluators`] changes. Samples that carry an earlier one are refused.
    fn fence(&self) -> u64;

    /// The addresses of the nodes that evaluate rules, from a fresh map.
    async fn evaluators(&self) -> Result<Vec<String>>;

    /// When each database that the scope overlaps has been written.
    async fn changes(&self, query: &Query, scope: &Scope) -> Result<Survey>;

    /// The tenants' policy, no older than any that [`Self::changes`] has gone by.
    async fn policy(&self) -> Result<Arc<Policy>>;

    /// Tells why an [`Author`] may not have a tenant's rules read some sources. If the author is not
    /// known, any credentials will do.
    fn may_read(
        &self,
        author: Option<&str>,
        tenant: &Tenant,
        sources: &Tenant,
    ) -> Result<(), String>;

    /// Runs a job as a query, ahead of those that are not rules.
    async fn run(&self, tenant: Tenant, job: Job) -> Result<()>;
}

/// Among the extensions of a request that stores rules, it names the credentials.
#[derive(Clone)]
pub struct Author {
    /// Stored with the group. It holds no secret, and is the same for all of a user's passwords.
    pub name: String,
    /// Stands for this request's very password or token, and is never stored.
    pub presented: String,
}

/// Among the extensions of a request that stores rules, it tells why they may not read some tenants.
#[derive(Clone)]
pub struct SourceCheck(pub Arc<CheckSources>);

type CheckSources = dyn Fn(&Tenant) -> Result<(), String> + Send + Sync;

pub struct Config {
    pub host: Arc<dyn Host>,
    pub backend: Arc<dyn Backend>,
    pub sink: Arc<dyn Sink>,
    pub store: Arc<dyn ObjectStore>,
    /// This node's address, as it appears among [`Host::evaluators`].
    pub address: String,
    /// Tells this cluster's alerts from those of other clusters. Every node has the same.
    pub cluster_id: u64,
    /// Where people reach the page, for links in alerts.
    pub external_url: String,
    /// Each gets every alert.
    pub alertmanagers: Vec<reqwest::Url>,
    pub http: reqwest::Client,
    /// What the alerts of this node's groups may take.
    pub alert_bytes: usize,
    /// The writes that gateways have turned away.
    pub setbacks: Setbacks,
    /// Whether the bucket was upgraded, so that a node of an earlier release may still run.
    pub had_earlier_release: bool,
}

/// One node's part in the cluster's rules.
pub struct Ruler {
    config: Config,
    catalog: Catalog,
    notifier: Notifier,
    watermark: Mutex<Watermark>,
    /// The revision of the catalog that this node's tasks were last told of.
    scheduled_revision: AtomicU64,
    /// A [`Host::fence`] under which this node's tasks are its own.
    fence: AtomicU64,
    turns: Turns,
    /// Bounds the queries by which recording rules backfill and revise.
    rounds: Semaphore,
    /// What the alerts of its groups take.
    alert_bytes: AtomicUsize,
    /// What the samples take that its alerts work out for themselves.
    stand_in_bytes: AtomicUsize,
    /// YAML takes many times its size to read or write, so a node does one at a time.
    yaml_turn: Arc<Semaphore>,
}

impl Ruler {
    pub fn new(config: Config) -> Arc<Self> {
        let catalog = Catalog::new(config.store.clone());
        let notifier = Notifier::new(&config);
        let yaml_turn = Arc::new(Semaphore::new(1));
        Arc::new(Self {
            config,
            catalog,
            notifier,
            watermark: Default::default(),
            scheduled_revision: Default::default(),
            fence: AtomicU64::new(0),
            turns: Default::default(),
            rounds: Semaphore::new(recorder::ROUNDS_AT_ONCE),
            alert_bytes: Default::default(),
            stand_in_bytes: AtomicUsize::new(0),
            yaml_turn,
        })
    }

    /// Evaluates this node's rules and sends their alerts, until it is dropped.
    pub async fn run(self: Arc<Self>) {
        let rules = self.catalog.follow(self.config.had_earlier_release);
        let alerts = self.notifier.run(&self);
        tokio::join!(rules, alerts, watermark::keep_probing(&self), schedule::run(&self));
    }

    async fn query<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        self: &Arc<Self>,
        tenant: &Tenant,
        work: impl FnOnce(Arc<Self>, Query) -> F + Send + 'static,
    ) -> Result<T> {
        let ruler = self.clone();
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let job: Job =
            Box::new(|query| Box::pin(async move { _ = sender.send(work(ruler, query).await) }));
        self.config.host.run(tenant.clone(), job).await?;
        receiver.await.map_err(|_| Error::Unavailable("the query stopped early".into()))?
    }

    /// Whether the task of this id is this node's, by a fresh map.
    async fn is_own(&self, id: u64) -> Result<bool> {
        Ok(schedule::is_own(self, &self.config.host.evaluators().await?, id))
    }

    /// Whether this node's tasks have been told of all that its catalog holds.
    fn is_scheduled(&self) -> bool {
        self.scheduled_revision.load(Relaxed) == self.catalog.revision()
    }

    fn now_millis(&self) -> i64 {
        self.config.host.time().millis()
    }

    fn writes_work(&self) -> bool {
        self.watermark.lock().writes_work(self.now_millis())
    }
}

/// Checks a rule file as a node would, and returns the namespace that it states.
pub fn check_file(text: &str, is_logql: bool) -> Result<Option<String>> {
    let language = if is_logql { group::Language::Logql } else { group::Language::Promql };
    let upload = upload::Upload::parse(text)?;
    upload.parts().into_iter().try_for_each(|part| upload.check(language, part))?;
    Ok(upload.namespace)
}

fn rfc3339(millis: i64) -> String {
    jiff::Timestamp::from_millisecond(millis).unwrap_or_default().to_string()
}

fn labels_json(labels: &treering_core::Labels) -> serde_json::Value {
    labels.iter().collect()
}
