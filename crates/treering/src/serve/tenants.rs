//! Single tenants' limits, from a file, and `/admin/tenants`: who uses what, and who is refused.

use std::{collections::BTreeMap, path::Path, time::Duration};

use anyhow::{Context, Result};
use axum::{
    Extension, Json, Router,
    extract::{Query, State},
    http::{HeaderMap, Method},
    routing::get,
};
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use treering_core::{Overrides, Signal, Tenant, TenantLimits};
use treering_ingest::{Ledger, TenantUsage};
use treering_metrics::MetricsEngine;
use treering_node::Node;
use treering_query::Registry;

use super::{
    access::Caller,
    members::{Members, Watched},
};

const OWN_PATH: &str = "/admin/tenants/own";
const OWN_STATS_PATH: &str = "/api/v1/user_stats/own";
/// After either of those paths, it gives what the node has [`Watched`].
const WATCHED_SUFFIX: &str = "/watched";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    #[serde(default)]
    tenant: BTreeMap<String, Entry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    rate: Option<u64>,
    series: Option<usize>,
    streams: Option<usize>,
    query_timeout: Option<String>,
    query_memory: Option<String>,
    /// Accepts aligned OTLP deltas that name no sender. It is off because equal deltas of two
    /// replicas would then count once. Turn it on where every service has one replica, or its
    /// resources differ in some other way. See `journal/otlp-deltas.md`.
    #[serde(default)]
    single_senders: bool,
}

pub fn load_limits(path: &Path, overrides: &Overrides) -> Result<()> {
    let text = std::fs::read_to_string(path).map_err(Into::into);
    text.and_then(|text| replace_limits(&text, overrides))
        .with_context(|| format!("cannot use the limits in {}", path.display()))
}

/// Takes a new text of the file of `--tenant-limits`.
pub fn replace_limits(text: &str, overrides: &Overrides) -> Result<()> {
    let limits = |(name, entry): (String, Entry)| {
        let Entry {
            rate: records_per_sec,
            series,
            streams,
            query_timeout,
            query_memory,
            single_senders,
        } = entry;
        let query_timeout = query_timeout.as_deref().map(humantime::parse_duration).transpose();
        let query_timeout = query_timeout.with_context(|| format!("{name}'s query_timeout"))?;
        let memory = query_memory.as_deref().map(str::parse::<ByteSize>).transpose();
        let memory =
            memory.map_err(anyhow::Error::msg).with_context(|| format!("{name}'s query_memory"))?;
        let query_memory_bytes = memory.map(|size| size.0);
        let limits = TenantLimits {
            records_per_sec,
            series,
            streams,
            query_timeout,
            query_memory_bytes,
            single_senders,
            ..TenantLimits::default()
        };
        anyhow::Ok((Tenant::new(&name)?, limits))
    };
    let File { tenant } = toml::from_str(text)?;
    overrides.replace(tenant.into_iter().map(limits).collect::<Result<Vec<_>>>()?);
    Ok(())
}

#[derive(Serialize, Deserialize)]
pub struct Report {
    pub tenants: BTreeMap<Tenant, TenantUsage>,
    /// Rates and growth reach back no further, because a gateway left then or no member is older.
    pub counted_seconds: f64,
    /// The members that did not answer, and so are left out.
    pub unanswered: Vec<String>,
}

/// How far back all nodes count, so that their rates can be added.
#[derive(Deserialize)]
struct Counting {
    #[serde(default)]
    counted_millis: u64,
}

impl Counting {
    fn length(&self) -> Duration {
        Duration::from_millis(self.counted_millis)
    }
}

/// One node's part of a [`Report`].
#[derive(Serialize, Deserialize)]
struct OwnReport {
    tenants: BTreeMap<Tenant, TenantUsage>,
    /// How many active series a tenant has on the node, and in which epoch.
    series: Vec<(Tenant, usize, u32)>,
}

impl Report {
    /// A series is on one writer in each epoch, and in two epochs around a cutover. So a tenant has
    /// as many as its fullest epoch has on all writers.
    fn of(nodes: Vec<OwnReport>, counted: Duration, unanswered: Vec<String>) -> Self {
        let mut tenants = BTreeMap::<_, TenantUsage>::new();
        let mut by_epoch = BTreeMap::new();
        for node in nodes {
            for (tenant, usage) in node.tenants {
                tenants.entry(tenant).or_default().merge(usage);
            }
            for (tenant, series, epoch) in node.series {
                *by_epoch.entry((tenant, epoch)).or_default() += series;
            }
        }
        for ((tenant, _), series) in by_epoch {
            let most = &mut tenants.entry(tenant).or_default().active_series;
            *most = usize::max(*most, series);
        }
        Self { tenants, counted_seconds: counted.as_secs_f64(), unanswered }
    }
}

#[derive(Clone)]
pub struct Usage {
    pub node: Node,
    pub members: Members,
    pub ledger: Ledger,
    pub samples: MetricsEngine,
    pub queries: Registry,
}

async fn watched(State(usage): State<Usage>) -> Json<Watched> {
    Json(usage.members.watched())
}

impl Usage {
    /// Each request must carry its [`Caller`] as an extension, and gets only the tenants that it administers.
    pub fn admin_routes(&self) -> Router {
        let of_node = async |State(usage): State<Self>,
                             Extension(caller): Extension<Caller>,
                             Query(counting): Query<Counting>| {
            Json(usage.administered_by(&caller, counting.length()))
        };
        let metrics = async |State(usage): State<Self>, Extension(caller): Extension<Caller>| {
            usage.metrics(&caller)
        };
        Router::new()
            .route(
                "/admin/tenants",
                get(async |State(usage): State<Self>, headers| {
                    Json(usage.gather(OWN_PATH, headers).await)
                }),
            )
            .route(OWN_PATH, get(of_node))
            .route(&format!("{OWN_PATH}{WATCHED_SUFFIX}"), get(watched))
            .route("/usage_metrics", get(metrics))
            .with_state(self.clone())
    }

    /// Each request must carry its [`Tenant`] as an extension.
    pub fn tenant_routes(&self) -> Router {
        let all =
            async |State(usage): State<Self>, Extension(tenant): Extension<Tenant>, headers| {
                let mut report = usage.gather(OWN_STATS_PATH, headers).await;
                Json(serde_json::json!({
                    "usage": report.tenants.remove(&tenant).unwrap_or_default(),
                    "counted_seconds": report.counted_seconds,
                    "unanswered": report.unanswered.len(),
                }))
            };
        let of_node = async |State(usage): State<Self>,
                             Extension(tenant): Extension<Tenant>,
                             Query(counting): Query<Counting>| {
            Json(usage.of_node(counting.length(), |other| *other == tenant))
        };
        Router::new()
            .route("/api/v1/user_stats", get(all))
            .route(OWN_STATS_PATH, get(of_node))
            .route(&format!("{OWN_STATS_PATH}{WATCHED_SUFFIX}"), get(watched))
            .with_state(self.clone())
    }

    fn of_node(&self, counted: Duration, is_wanted: impl Fn(&Tenant) -> bool) -> OwnReport {
        let mut tenants = self.ledger.usage(counted);
        self.node.count_series();
        let mut series = self.samples.active_series();
        tenants.retain(|tenant, _| is_wanted(tenant));
        series.retain(|(tenant, ..)| is_wanted(tenant));
        OwnReport { tenants, series }
    }

    fn administered_by(&self, caller: &Caller, counted: Duration) -> OwnReport {
        self.of_node(counted, |tenant| !tenant.is_internal() && caller.administers(tenant))
    }

    async fn gather(&self, path: &str, headers: HeaderMap) -> Report {
        let watched_path = format!("{path}{WATCHED_SUFFIX}");
        let (watches, _) = self.members.ask(Method::GET, &watched_path, headers.clone()).await;
        let counted = Watched::whole_for(&watches);
        let path = format!("{path}?counted_millis={}", counted.as_millis());
        let (replies, unanswered) = self.members.ask(Method::GET, &path, headers).await;
        Report::of(replies, counted, unanswered)
    }

    /// This node's figures by tenant, in Prometheus's text format. No tenant's name needs an escape.
    fn metrics(&self, caller: &Caller) -> String {
        let mut lines = Vec::new();
        let mut add = |name: &str, tenant: &Tenant, labels: &str, value: f64| {
            if caller.administers(tenant) {
                lines.push(format!(
                    "treering_tenant_{name}{{tenant=\"{tenant}\"{labels}}} {value}\n"
                ));
            }
        };
        for (tenant, totals) in self.ledger.totals() {
            for signal in Signal::ALL {
                let labels = format!(",signal=\"{}\"", signal.as_str());
                add("records_total", &tenant, &labels, totals.records[signal as usize] as f64);
                add("bytes_total", &tenant, &labels, totals.bytes[signal as usize] as f64);
            }
            for ((signal, reason), count) in totals.refused {
                add(
                    "refused_records_total",
                    &tenant,
                    &format!(",signal=\"{signal}\",reason=\"{reason}\""),
                    count as f64,
                );
            }
        }
        for (tenant, series, epoch) in self.administered_by(caller, Duration::ZERO).series {
            add("active_series", &tenant, &format!(",epoch=\"{epoch}\""), series as f64);
        }
        for (tenant, totals) in self.queries.totals() {
            add("queries_total", &tenant, "", totals.queries as f64);
            add("query_cpu_seconds_total", &tenant, "", totals.cpu_seconds);
            add("query_fetched_bytes_total", &tenant, "", totals.bytes_fetched as f64);
        }
        lines.sort_unstable();
        lines.concat()
    }
}
