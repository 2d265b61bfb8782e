//! Several rulers over one in-process store, with a list of members that a test controls.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicI64, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use async_trait::async_trait;
use axum::{
    Extension,
    body::{Body, Bytes},
    http::Request,
};
use object_store::{ObjectStore, ObjectStoreExt, memory::InMemory, throttle::ThrottledStore};
use parking_lot::Mutex;
use serde_json::Value;
use tokio::{task::JoinHandle, time::Instant};
use tower::ServiceExt;
use treering_core::{
    Batch, Confinement, Error, KeyScheme, Labels, Query, QueryLimits, Reason, Refusals, Result,
    Signal, Sink, Survey, Tenant, Timestamp,
    policy::{Deletion, Policy, Terms},
    setbacks::{Setbacks, Spell, flow},
};
use treering_engine::{Backend, Databases, Scope, local::Local};
use treering_eval::Grid;
use treering_logs::LogBatchBuilder;
use treering_metrics::{MetricsEngine, SampleBatch};
use treering_promql::{Data, Timing};
use treering_rules::{Config, Host, Job, Ruler};

use crate::alertmanager::Alertmanager;

pub const START_MS: i64 = 1_800_000_000_000;

#[derive(Default)]
pub struct Faults {
    pub reads: AtomicBool,
    pub revoked_guest: AtomicBool,
    pub writes: AtomicBool,
    /// Only that tenant's samples fail.
    pub writes_of_default_tenant: AtomicBool,
    /// Lines whose write fails are stored all the same, as by a later attempt of their writer.
    pub stored_failures: AtomicBool,
    /// Reads of samples time out after 100 s.
    pub slow_samples: AtomicBool,
    /// Reads of samples take 20 s for a confined reader that may see these labels.
    pub slow_reader: Mutex<Option<Labels>>,
    /// Reads of samples take 3 s.
    pub late_samples: AtomicBool,
    /// Reads of samples take 200 ms, as from a store.
    pub cold_samples: AtomicBool,
    /// Reads take so many milliseconds.
    pub read_ms: AtomicU64,
    /// Reads of samples are refused as too many.
    pub refused_samples: AtomicBool,
    /// Reads of samples need a damaged object.
    pub damaged_reads: AtomicBool,
    /// Samples belong to a damaged database.
    pub damaged_writes: AtomicBool,
    /// Checkpoints are not stored, as if their node had died just before.
    pub skipped_lines: AtomicBool,
    /// Samples are acknowledged, and lost.
    pub lost_samples: AtomicBool,
    /// A query may hold only 6 MiB.
    pub little_memory: AtomicBool,
    /// Unless it is 0, nodes' time stands here until a clock that is 90 s slow passes it.
    pub map_time_ms: AtomicI64,
    /// Surveys leave the databases out, as they do those of an archived epoch.
    pub archived: AtomicBool,
    /// The floor of the retention, as rules learn of it.
    pub floor_ms: AtomicI64,
    /// The next write of samples takes so many seconds, as if its node had paused just before.
    pub paused_write_secs: AtomicI64,
    /// Reads of a signal that reach back before this time need a missing file.
    pub lost: Mutex<Option<(Signal, i64)>>,
    /// Reads of a signal that reach back before this time take too much memory.
    pub too_large: Mutex<Option<(Signal, i64)>>,
    /// A write with a sample from before this time is refused for the series limit.
    pub series_limit_before_ms: AtomicI64,
}

struct World {
    metrics: Local,
    logs: Local,
    started: Instant,
    members: Mutex<Vec<String>>,
    /// How often those have changed.
    fence: Arc<AtomicU64>,
    faults: Arc<Faults>,
    policy: Mutex<Arc<Policy>>,
    log_reads: AtomicUsize,
    sample_reads: Mutex<(usize, i64)>,
}

fn unless(fails: &AtomicBool) -> Result<()> {
    if fails.load(Relaxed) { Err(Error::Unavailable("an outage".into())) } else { Ok(()) }
}

fn query(tenant: Tenant) -> Query {
    Query::new(tenant, QueryLimits::default())
}

impl World {
    fn limited_query(&self, tenant: Tenant) -> Query {
        let memory_bytes = if self.faults.little_memory.load(Relaxed) { 6 << 20 } else { 1 << 30 };
        Query::new(tenant, QueryLimits { memory_bytes, ..QueryLimits::default() })
    }

    fn local(&self, signal: Signal) -> &Local {
        if signal == Signal::Metrics { &self.metrics } else { &self.logs }
    }
}

#[async_trait]
impl Host for World {
    fn time(&self) -> Timestamp {
        Timestamp::from_millis(START_MS + self.started.elapsed().as_millis() as i64)
    }

    fn fence(&self) -> u64 {
        self.fence.load(Relaxed)
    }

    async fn evaluators(&self) -> Result<Vec<String>> {
        unless(&self.faults.reads).map(|()| self.members.lock().clone())
    }

    async fn changes(&self, query: &Query, scope: &Scope) -> Result<Survey> {
        let floor = treering_core::Timestamp::from_millis(self.faults.floor_ms.load(Relaxed));
        let mut survey = self.local(scope.signal).changes(query, scope).await?.unwrap();
        survey.databases.retain(|_| !self.faults.archived.load(Relaxed));
        Ok(Survey { floor, ..survey })
    }

    async fn policy(&self) -> Result<Arc<Policy>> {
        Ok(self.policy.lock().clone())
    }

    fn may_read(&self, _: Option<&str>, _: &Tenant, _: &Tenant) -> Result<(), String> {
        Ok(())
    }

    async fn run(&self, tenant: Tenant, job: Job) -> Result<()> {
        unless(&self.faults.reads)?;
        job(self.limited_query(tenant)).await;
        Ok(())
    }
}

/// The world as a node sees it.
struct Node(Arc<World>);

#[async_trait]
impl Host for Node {
    fn time(&self) -> Timestamp {
        match self.0.faults.map_time_ms.load(Relaxed) {
            0 => self.0.time(),
            millis => Timestamp::from_millis(millis.max(self.0.time().millis() - 90_000)),
        }
    }

    fn fence(&self) -> u64 {
        self.0.fence()
    }

    async fn evaluators(&self) -> Result<Vec<String>> {
        self.0.evaluators().await
    }

    async fn changes(&self, query: &Query, scope: &Scope) -> Result<Survey> {
        self.0.changes(query, scope).await
    }

    async fn policy(&self) -> Result<Arc<Policy>> {
        self.0.policy().await
    }

    fn may_read(&self, author: Option<&str>, _: &Tenant, _: &Tenant) -> Result<(), String> {
        let is_revoked = author == Some("guest") && self.0.faults.revoked_guest.load(Relaxed);
        if is_revoked { Err("the guest has no such right".into()) } else { Ok(()) }
    }

    async fn run(&self, tenant: Tenant, job: Job) -> Result<()> {
        self.0.run(tenant, job).await
    }
}

#[async_trait]
impl Sink for World {
    fn key_scheme(&self) -> KeyScheme {
        KeyScheme::default()
    }

    /// The earlier release stopped at the start.
    fn identity_switch(&self) -> Timestamp {
        Timestamp::from_millis(START_MS)
    }

    async fn write(&self, batch: Arc<dyn Batch>) -> Result<Refusals> {
        tokio::time::sleep(Duration::from_millis(300)).await;
        if batch.signal() == Signal::Metrics {
            let secs = self.faults.paused_write_secs.swap(0, Relaxed);
            if secs > 0 {
                // What has been sent arrives, even if its evaluator has been stopped meanwhile.
                let metrics = self.metrics.clone();
                let fence = self.fence.clone();
                return tokio::spawn(async move {
                    tokio::time::sleep(Duration::from_secs(secs as u64)).await;
                    if batch
                        .fence()
                        .and_then(|fence| fence.queriers)
                        .is_some_and(|queriers| queriers < fence.load(Relaxed))
                    {
                        return Err(Error::Invalid("fenced".into()));
                    }
                    metrics.write(batch).await
                })
                .await?;
            }
        }
        if let Err(error) = unless(&self.faults.writes) {
            if batch.signal() == Signal::Logs && self.faults.stored_failures.load(Relaxed) {
                self.logs.write(batch).await?;
            }
            return Err(error);
        }
        if batch.signal() == Signal::Metrics && *batch.tenant() == Tenant::default() {
            unless(&self.faults.writes_of_default_tenant)?;
        }
        let Faults { skipped_lines, lost_samples, .. } = &*self.faults;
        let skips = if batch.signal() == Signal::Logs { skipped_lines } else { lost_samples };
        if skips.load(Relaxed) {
            return Ok(Refusals::default());
        }
        let refuse = |reason, example: &str| {
            let mut refusals = Refusals::default();
            for row in 0..batch.places().len() as u32 {
                refusals.add_row(reason, row, || example.into());
            }
            Ok(refusals)
        };
        if batch.signal() == Signal::Metrics {
            let limited_ms = self.faults.series_limit_before_ms.load(Relaxed);
            if self.faults.damaged_writes.load(Relaxed) {
                return refuse(Reason::Damaged, "object x is damaged");
            } else if batch.places().iter().any(|(_, time)| time.millis() < limited_ms) {
                return refuse(Reason::SeriesLimit, "the tenant has too many series");
            }
        }
        self.local(batch.signal()).write(batch).await
    }
}

#[async_trait]
impl Backend for World {
    async fn scatter(&self, query: &Query, scope: Scope, task: Bytes) -> Result<Vec<Bytes>> {
        if scope.signal == Signal::Metrics && self.faults.damaged_reads.load(Relaxed) {
            return Err(Error::Corrupt("object x is damaged".into()));
        }
        if scope.signal == Signal::Metrics && self.faults.slow_samples.load(Relaxed) {
            tokio::time::sleep(Duration::from_secs(100)).await;
            return Err(Error::Timeout("the query ran for too long".into()));
        }
        if scope.signal == Signal::Metrics {
            let visible = query.confinement().visible(query.tenant());
            let slow_reader = self.faults.slow_reader.lock().clone();
            if visible.zip(slow_reader).is_some_and(|(visible, slow)| visible.has(&slow.iter())) {
                tokio::time::sleep(Duration::from_secs(20)).await;
            }
            if self.faults.late_samples.load(Relaxed) {
                tokio::time::sleep(Duration::from_secs(3)).await;
            }
            if self.faults.cold_samples.load(Relaxed) {
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
            if let millis @ 1.. = self.faults.read_ms.load(Relaxed) {
                tokio::time::sleep(Duration::from_millis(millis)).await;
            }
            unless(&self.faults.refused_samples)?;
            let mut reads = self.sample_reads.lock();
            *reads = (
                reads.0 + 1,
                reads.1 + (scope.time.end.millis() - scope.time.start.millis()) / 1000,
            );
        } else {
            self.log_reads.fetch_add(1, Relaxed);
        }
        let reaches = |(signal, millis)| {
            scope.signal == signal && scope.time.start < Timestamp::from_millis(millis)
        };
        if self.faults.lost.lock().is_some_and(reaches) {
            return Err(Error::Stale("object x is missing".into()));
        } else if self.faults.too_large.lock().is_some_and(reaches) {
            return Err(Error::Limit("the query needs more memory (--query-memory)".into()));
        }
        self.local(scope.signal).scatter(query, scope, task).await
    }
}

pub struct Cluster {
    world: Arc<World>,
    nodes: Vec<(String, Arc<Ruler>, JoinHandle<()>)>,
    store: Arc<ThrottledStore<InMemory>>,
    calls: AtomicUsize,
    setbacks: Setbacks,
    pub faults: Arc<Faults>,
    pub alertmanager: Alertmanager,
    /// Whose requests these are.
    pub tenant: Tenant,
    pub author: &'static str,
}

impl Cluster {
    pub async fn start(nodes: usize) -> Self {
        Self::start_with(&["a", "b", "c"][..nodes]).await
    }

    pub async fn start_with(addresses: &[&str]) -> Self {
        let metrics = Local::new(Arc::new(MetricsEngine::default())).await.unwrap();
        let logs = Local::new(Arc::new(treering_logs::LogEngine::default())).await.unwrap();
        let world = Arc::new(World {
            metrics: metrics.with_worker(treering_promql::work).reusing_results(),
            logs: logs.with_worker(treering_logql::work),
            started: Instant::now(),
            members: Mutex::new(addresses.iter().map(|&address| address.into()).collect()),
            fence: Arc::default(),
            faults: Arc::default(),
            policy: Mutex::default(),
            log_reads: AtomicUsize::default(),
            sample_reads: Mutex::default(),
        });
        let alertmanager = Alertmanager::start(world.clone()).await;
        let store = Arc::new(ThrottledStore::new(InMemory::new(), Default::default()));
        let faults = world.faults.clone();
        let mut this = Self {
            nodes: Default::default(),
            store,
            calls: Default::default(),
            setbacks: Default::default(),
            faults,
            world,
            alertmanager,
            tenant: Default::default(),
            author: Default::default(),
        };
        addresses.iter().for_each(|address| this.start_node(address));
        this
    }

    pub fn start_node(&mut self, address: &str) {
        let ruler = Ruler::new(Config {
            host: Arc::new(Node(self.world.clone())),
            backend: self.world.clone(),
            sink: self.world.clone(),
            store: self.store.clone(),
            address: address.into(),
            cluster_id: 1,
            external_url: String::new(),
            alertmanagers: vec![self.alertmanager.url.clone()],
            http: reqwest::Client::builder().no_proxy().build().unwrap(),
            alert_bytes: 64 << 20,
            setbacks: self.setbacks.clone(),
            had_earlier_release: false,
        });
        self.nodes.push((address.into(), ruler.clone(), tokio::spawn(ruler.run())));
    }

    /// Changes the tenant's terms. It is for the test to hide what they erase.
    pub fn change_terms(&self, edit: impl FnOnce(&mut Terms)) {
        let mut policy = self.world.policy.lock();
        let terms = Arc::make_mut(&mut policy).terms_mut(&self.tenant);
        terms.erased_by += 1;
        edit(terms);
    }

    pub async fn restart(&mut self, address: &str, after_secs: u64) {
        self.stop(address);
        self.wait(after_secs).await;
        self.start_node(address);
    }

    /// Has each GET and PUT of the rules' objects take so long.
    pub fn delay_rules(&self, wait: Duration) {
        self.store.config_mut(|config| {
            (config.wait_get_per_call, config.wait_put_per_call) = (wait, wait)
        });
    }

    pub fn delay_writes_of_rules(&self, wait: Duration) {
        self.store.config_mut(|config| config.wait_put_per_call = wait);
    }

    /// Copies the objects of groups now, and puts the copies back once it is awaited again.
    pub async fn back_up_rules(&self) -> impl Future<Output = ()> + use<> {
        let store = self.store.clone();
        let mut copies = vec![("rules/changed".into(), Bytes::new())];
        for object in store.list_with_delimiter(Some(&"rules/groups".into())).await.unwrap().objects
        {
            let bytes = store.get(&object.location).await.unwrap().bytes().await.unwrap();
            copies.push((object.location, bytes));
        }
        async move {
            for (path, bytes) in copies {
                store.put(&path, bytes.into()).await.unwrap();
            }
        }
    }

    /// Damages an object of groups that holds none.
    pub async fn damage_rules(&self) {
        for shard in 0..32 {
            let path = format!("rules/groups/{shard:02}").into();
            if self.store.head(&path).await.is_err() {
                self.store.put(&path, "damaged".into()).await.unwrap();
                self.store.put(&"rules/changed".into(), "damaged".into()).await.unwrap();
                return;
            }
        }
    }

    /// Deletes the objects under a folder, and has nodes list the rules again.
    pub async fn lose(&self, folder: &str) {
        for object in self.store.list_with_delimiter(Some(&folder.into())).await.unwrap().objects {
            self.store.delete(&object.location).await.unwrap();
        }
        self.store.put(&"rules/changed".into(), self.now_ms().to_string().into()).await.unwrap();
    }

    /// Stops a node, which stays a member.
    pub fn stop(&mut self, address: &str) {
        self.nodes.extract_if(.., |node| node.0 == address).for_each(|node| node.2.abort());
    }

    pub async fn wait(&self, secs: u64) {
        tokio::time::sleep(Duration::from_secs(secs)).await;
    }

    /// Waits for a second after the start.
    pub async fn wait_until(&self, second: i64) {
        tokio::time::sleep_until(self.world.started + Duration::from_secs(second as u64)).await;
    }

    /// The others learn of it only after so many seconds.
    pub async fn kill(&mut self, address: &str, secs: u64) {
        self.stop(address);
        self.wait(secs).await;
        self.world.members.lock().retain(|member| member != address);
        self.world.fence.fetch_add(1, Relaxed);
    }

    /// Only these evaluate from now on.
    pub fn set_members(&self, addresses: &[&str]) {
        *self.world.members.lock() = addresses.iter().map(|&address| address.into()).collect();
        self.world.fence.fetch_add(1, Relaxed);
    }

    pub async fn readers_of(&self, deletion: &Deletion) -> treering_rules::Readers {
        self.nodes[0].1.readers_of(&self.tenant, deletion).await
    }

    /// Checkpoints are read as logs.
    pub fn log_reads(&self) -> usize {
        self.world.log_reads.load(Relaxed)
    }

    pub fn now_ms(&self) -> i64 {
        self.world.time().millis()
    }

    /// Goes to each node in turn.
    pub async fn call(&self, method: &str, path: &str, body: &str) -> (u16, String) {
        self.send(method, path, body.to_owned().into()).await
    }

    pub async fn send(&self, method: &str, path: &str, body: Body) -> (u16, String) {
        self.send_as(&Confinement::default(), method, path, body).await
    }

    pub async fn send_as(
        &self,
        caller: &Confinement,
        method: &str,
        path: &str,
        body: Body,
    ) -> (u16, String) {
        let ruler = &self.nodes[self.calls.fetch_add(1, Relaxed) % self.nodes.len()].1;
        let routes =
            ruler.reading_routes().merge(ruler.writing_routes()).merge(ruler.status_routes(false));
        let routes = routes
            .layer(Extension(self.tenant.clone()))
            .layer(Extension(caller.clone()))
            .layer(Extension(treering_rules::SourceCheck(Arc::new(|_| Ok(())))))
            .layer(Extension(treering_rules::Author {
                name: self.author.into(),
                presented: self.author.into(),
            }))
            .layer(Extension(
                self.world.limited_query(self.tenant.clone()).confined(caller.clone()),
            ));
        let request = Request::builder().method(method).uri(path).body(body);
        let (head, body) = routes.oneshot(request.unwrap()).await.unwrap().into_parts();
        let body = axum::body::to_bytes(body, usize::MAX).await.unwrap();
        (head.status.as_u16(), String::from_utf8(body.into()).unwrap())
    }

    pub async fn store(&self, namespace: &str, yaml: &str) {
        let (status, reply) =
            self.call("POST", &format!("/config/v1/rules/{namespace}"), yaml).await;
        assert_eq!(status, 202, "{reply}");
    }

    async fn list(&self, path: &str, name: &str) -> Value {
        let reply: Value = serde_json::from_str(&self.call("GET", path, "").await.1).unwrap();
        reply["data"][name].clone()
    }

    pub async fn groups(&self) -> Value {
        self.list("/api/v1/rules", "groups").await
    }

    pub async fn alerts(&self) -> Value {
        self.list("/api/v1/alerts", "alerts").await
    }

    /// Writes `up` as 0, a minute before the start.
    pub async fn write_pods(&self, count: usize) {
        let mut batch = SampleBatch::new(&Tenant::default());
        for pod in 0..count {
            batch
                .series(Labels::from_pairs([("__name__", "up"), ("pod", &pod.to_string())]).iter());
            batch.float(START_MS - 60_000, 0.0);
        }
        self.world.write(Arc::new(batch)).await.unwrap();
    }

    /// Writes samples of a series, whether or not writes fail.
    pub async fn write(&self, labels: &[(&str, &str)], samples: &[(i64, f64)]) {
        self.write_at_once([(Labels::from_pairs(labels.iter().copied()), samples.to_vec())]).await;
    }

    /// Writes several series in one request.
    pub async fn write_at_once(&self, all: impl IntoIterator<Item = (Labels, Vec<(i64, f64)>)>) {
        let mut batch = SampleBatch::new(&self.tenant);
        for (labels, samples) in all {
            batch.series(labels.iter());
            samples.into_iter().for_each(|(millis, value)| batch.float(millis, value));
        }
        assert!(self.world.metrics.write(Arc::new(batch)).await.unwrap().is_empty());
    }

    /// A gateway answers one of the tenant's senders with 503.
    pub fn turn_away(&self, signal: Signal) {
        let spell = Spell { first_ms: self.now_ms(), last_ms: self.now_ms() };
        self.setbacks.note_refusal(flow(&self.tenant, signal), spell);
    }

    /// As when all nodes restart at once.
    pub fn forget_refusals(&mut self) {
        self.setbacks = Setbacks::default();
    }

    /// Writes a line, whether or not writes fail.
    pub async fn write_line(&self, labels: &[(&str, &str)], millis: i64, line: &str) {
        let mut batch = LogBatchBuilder::new(&self.tenant);
        batch.stream(Labels::from_pairs(labels.iter().copied()).iter());
        batch.push(Timestamp::from_millis(millis), line, Default::default());
        assert!(self.world.logs.write(Arc::new(batch.finish())).await.unwrap().is_empty());
    }

    /// The databases of samples and of lines, for a test that flushes or takes them over.
    pub fn databases(&self) -> [&Local; 2] {
        [&self.world.metrics, &self.world.logs]
    }

    /// How many reads of samples there have been, and how many seconds they have spanned in all.
    pub fn sample_reads(&self) -> (usize, i64) {
        *self.world.sample_reads.lock()
    }

    /// Makes the objects of groups as release 0.4.0 would have, and returns their groups.
    pub async fn date_back_rules(&self) -> Vec<Value> {
        self.rewrite_rules(|group| _ = group.as_object_mut().unwrap().remove("spans")).await
    }

    /// Changes each group where it is stored, and returns them all.
    pub async fn rewrite_rules(&self, edit: impl Fn(&mut Value)) -> Vec<Value> {
        let listed = self.store.list_with_delimiter(Some(&"rules/groups".into())).await;
        let mut all = Vec::new();
        for object in listed.unwrap().objects {
            let bytes = self.store.get(&object.location).await.unwrap().bytes().await.unwrap();
            let mut contents: Value =
                serde_json::from_slice(&zstd::decode_all(&*bytes).unwrap()).unwrap();
            for group in contents["groups"].as_array_mut().unwrap() {
                edit(group);
                all.push(group.clone());
            }
            let bytes = zstd::encode_all(contents.to_string().as_bytes(), 1).unwrap();
            self.store.put(&object.location, bytes.into()).await.unwrap();
        }
        all
    }

    /// What a query in either language gives at some times. A PromQL selector looks so far back.
    pub async fn ask_steps(
        &self,
        text: &str,
        times: Grid,
        lookback: i64,
    ) -> Vec<Option<Vec<(Labels, f64)>>> {
        let mut all = Vec::new();
        for millis in (0..times.len as i64).map(|step| times.start + step * times.step) {
            let query = query(self.tenant.clone());
            let nanos = Timestamp::from_millis(millis).0;
            if text.contains("{app=") {
                let found =
                    treering_logql::steps(&*self.world, &query, text, Grid::instant(nanos)).await;
                all.push(found.unwrap().pop());
                continue;
            }
            let timing = Timing { lookback, ..Timing::instant(millis) };
            all.push(treering_promql::evaluate(&*self.world, &query, text, timing).await.ok().map(
                |answer| {
                    let Data::Vector(series) = answer.data else { panic!("{text} is no vector") };
                    let number = |value| match value {
                        treering_promql::Value::Float(value) => value,
                        treering_promql::Value::Histogram(histogram) => histogram.count,
                    };
                    series.into_iter().map(|(labels, value)| (labels, number(value))).collect()
                },
            ));
        }
        all
    }

    async fn ask(&self, text: &str) -> Data {
        let query = query(Tenant::default());
        let timing = Timing::instant(self.world.time().millis());
        treering_promql::evaluate(&*self.world, &query, text, timing).await.unwrap().data
    }

    /// How many series a query gives now.
    pub async fn now(&self, text: &str) -> usize {
        let Data::Vector(series) = self.ask(text).await else { panic!("{text} is no vector") };
        series.len()
    }

    pub async fn samples(&self, selector: &str) -> Vec<(i64, f64)> {
        self.samples_within(selector, "1h").await
    }

    pub async fn samples_within(&self, selector: &str, window: &str) -> Vec<(i64, f64)> {
        let text = format!("{selector}[{window}]");
        let Data::Matrix(series) = self.ask(&text).await else { panic!() };
        let points = series.into_iter().flat_map(|series| series.points);
        let float = |(millis, value)| match value {
            treering_promql::Value::Float(value) => (millis, value),
            other => panic!("{other:?}"),
        };
        points.map(float).collect()
    }
}
