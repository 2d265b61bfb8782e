//! OTLP metrics, from the endpoint to a database, against small models.

mod agents;
mod deltas;
mod format2;
mod identity;
mod names;
mod relabelled;
mod restored;
mod twins;

use std::{collections::BTreeMap, sync::Arc};

use async_trait::async_trait;
use axum::{
    Router,
    body::{Body, to_bytes},
    http::{Request, StatusCode},
};
use futures::TryStreamExt;
use object_store::ObjectStore;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};
use tower::ServiceExt;
use treering_core::{
    Batch, Error, KeyScheme, Labels, Overrides, Query, QueryLimits, Reason, Refusals, Result,
    Signal, Sink, Tenant, TenantLimits, TimeRange, Timestamp,
    policy::Policy,
    relabel::{Provisional, Relabel},
};
use treering_engine::local::Local;
use treering_ingest::{Config, Ingest, Ledger};
use treering_metrics::{MetricsEngine, select};

/// A whole minute.
const START: Timestamp = Timestamp::from_secs(1_800_000_000);
const SECOND: i64 = 1_000_000_000;
const HORIZON: Timestamp = Timestamp::from_secs(2_000_000_000);

/// Each series' samples by millisecond. A native histogram is given as its highest bucket's count.
type Stored = BTreeMap<Labels, BTreeMap<i64, f64>>;

struct Databases {
    local: Local,
    switch: Timestamp,
    finer_from: Timestamp,
    version_5_from: Timestamp,
    restored_below: Timestamp,
    /// The chance that a write fails, before or after it is stored.
    failing: f64,
    random: Mutex<StdRng>,
}

#[async_trait]
impl Sink for Databases {
    fn key_scheme(&self) -> KeyScheme {
        KeyScheme::default()
    }

    async fn write(&self, batch: Arc<dyn Batch>) -> Result<Refusals> {
        if batch.signal() != Signal::Metrics {
            return Ok(Refusals::default());
        }
        let travel = async || {
            let turns = self.random.lock().random_range(0..4);
            for _ in 0..turns {
                tokio::task::yield_now().await;
            }
            let is_lost = self.random.lock().random_bool(self.failing / 2.0);
            if is_lost { Err(Error::Unavailable("lost".into())) } else { Ok(()) }
        };
        travel().await?;
        let mut refusals = self.local.write(batch.clone()).await?;
        for (row, _) in (0..).zip(batch.places()).filter(|(_, place)| place.1 >= HORIZON) {
            refusals.add_row(Reason::TooNew, row, String::new);
        }
        travel().await.map(|()| refusals)
    }

    fn identity_switch(&self) -> Timestamp {
        self.switch
    }

    fn finer_identity_from(&self) -> Timestamp {
        self.finer_from
    }

    fn version_5_from(&self) -> Timestamp {
        self.version_5_from
    }

    fn restored_below(&self) -> Timestamp {
        self.restored_below
    }
}

struct Gateway {
    router: Router,
    local: Local,
    bucket: Arc<dyn ObjectStore>,
    overrides: Overrides,
    ledger: Ledger,
}

impl Gateway {
    async fn new(switch: Timestamp, failing: f64, seed: u64) -> Self {
        let local = Local::new(Arc::new(MetricsEngine::default())).await.unwrap();
        local.scale(Timestamp::MIN, 3).await.unwrap();
        Self::over(local, [switch, Timestamp::MIN], failing, seed)
    }

    fn over(local: Local, [switch, finer_from]: [Timestamp; 2], failing: f64, seed: u64) -> Self {
        let random = Mutex::new(StdRng::seed_from_u64(seed));
        let version_5_from = finer_from;
        let restored_below = Timestamp::MIN;
        Self::of(Databases {
            local,
            switch,
            finer_from,
            version_5_from,
            restored_below,
            failing,
            random,
        })
    }

    fn of(databases: Databases) -> Self {
        let config = Config {
            cores: 4,
            databases: Some(Arc::new(databases.local.clone())),
            ..Config::unlimited(START)
        };
        let Config { store: bucket, overrides, ledger, .. } = config.clone();
        let local = databases.local.clone();
        let router = Ingest::router(Arc::new(databases), config);
        Self { router, local, bucket, overrides, ledger }
    }

    fn declare_single_senders(&self) {
        let limits = TenantLimits { single_senders: true, ..Default::default() };
        self.overrides.replace([(Tenant::default(), limits)]);
    }

    fn relabel(&self, rules: Value) {
        let mut policy = Policy::default();
        policy.defaults.relabel = serde_json::from_value(rules).unwrap();
        self.overrides.set_policy(Arc::new(policy));
    }

    /// Replaces the rules for the samples from `start` on.
    fn relabel_from(&self, start: Timestamp, rules: Value) {
        let mut policy = Policy::clone(&self.overrides.policy());
        let rules: Vec<Relabel> = serde_json::from_value(rules).unwrap();
        let lapsed = Provisional { version: 0, lapses: Timestamp::MIN };
        policy.defaults.relabel.replace(&rules, start, lapsed);
        self.overrides.set_policy(Arc::new(policy));
    }

    /// Returns how many points were rejected and why, or nothing if the sender must try again.
    async fn export(&self, resources: &[Value]) -> Option<(usize, String)> {
        let request = Request::post("/v1/metrics").header("content-type", "application/json");
        let body = Body::from(json!({"resourceMetrics": resources}).to_string());
        let request = request.extension(Tenant::default()).body(body).unwrap();
        let Ok(reply) = self.router.clone().oneshot(request).await;
        if reply.status() == StatusCode::SERVICE_UNAVAILABLE {
            return None;
        }
        assert_eq!(reply.status(), StatusCode::OK);
        let reply = to_bytes(reply.into_body(), usize::MAX).await.unwrap();
        let reply: Value = serde_json::from_slice(&reply).unwrap();
        let text = |field: &str| reply["partialSuccess"][field].as_str();
        let rejected = text("rejectedDataPoints").map_or(0, |count| count.parse().unwrap());
        Some((rejected, text("errorMessage").unwrap_or_default().into()))
    }

    async fn stored(&self) -> Stored {
        self.stored_for(Tenant::default()).await
    }

    async fn stored_for(&self, tenant: Tenant) -> Stored {
        let shard = self.local.shard(&Query::new(tenant, QueryLimits::default()));
        let mut parts = select(&shard, &[], TimeRange::ALL, Default::default()).await.unwrap();
        let mut all = Stored::new();
        while let Some(part) = parts.try_next().await.unwrap() {
            let mut reader = part.read();
            while let Some(series) = reader.next().await.unwrap() {
                let samples = all.entry(Labels::from_packed(series.labels.packed())).or_default();
                samples.extend(series.times.iter().zip(series.values));
                let highest =
                    series.histograms.iter().map(|histogram| histogram.positive_buckets.last());
                samples.extend(series.histogram_times.iter().zip(highest.map(Option::unwrap)));
            }
        }
        all
    }
}

/// Turns an object into OTLP's attributes. Its values are texts or integers.
fn attributes(object: &Value) -> Value {
    let pair = |(key, value): (&String, &Value)| {
        let kind = if value.is_string() { "stringValue" } else { "intValue" };
        json!({"key": key, "value": {kind: value}})
    };
    object.as_object().unwrap().iter().map(pair).collect()
}

fn resource(object: &Value, metrics: Vec<Value>) -> Value {
    json!({"resource": {"attributes": attributes(object)}, "scopeMetrics": [{"metrics": metrics}]})
}
