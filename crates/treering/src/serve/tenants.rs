//! Single tenants' limits, from a file, and `/admin/tenants`: who uses what, and who is refused.

use std::{collections::BTreeMap, path::Path, time::Duration};

use anyhow::{Context, Result};
use axum::{
    Json, Router,
    http::{HeaderMap, header},
    routing::get,
};
use bytesize::ByteSize;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use treering_core::{Overrides, Tenant, TenantLimits};
use treering_ingest::{Ledger, TenantUsage};
use treering_metrics::MetricsEngine;
use treering_node::Node;

const OWN_PATH: &str = "/admin/tenants/own";
const ASK_TIMEOUT: Duration = Duration::from_secs(2);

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
    let read = || -> Result<Vec<_>> {
        let File { tenant } = toml::from_str(&std::fs::read_to_string(path)?)?;
        tenant.into_iter().map(limits).collect()
    };
    overrides
        .replace(read().with_context(|| format!("cannot use the limits in {}", path.display()))?);
    Ok(())
}

#[derive(Serialize, Deserialize)]
pub struct Report {
    pub tenants: BTreeMap<Tenant, TenantUsage>,
    /// The members that did not answer, and so are left out.
    pub unanswered: Vec<String>,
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
    fn of(nodes: Vec<OwnReport>, unanswered: Vec<String>) -> Self {
        let (mut tenants, mut by_epoch) = (BTreeMap::<_, TenantUsage>::new(), BTreeMap::new());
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
        Self { tenants, unanswered }
    }
}

/// Each member is asked with the caller's own credentials.
pub fn routes(
    node: Node,
    ledger: Ledger,
    engine: MetricsEngine,
    authority: Option<&Path>,
) -> Result<Router> {
    let client = crate::client::http_builder(authority)?.no_proxy().timeout(ASK_TIMEOUT).build()?;
    let own = async move || {
        let mut series = engine.active_series();
        series.retain(|(tenant, ..)| !tenant.is_internal());
        Json(OwnReport { tenants: ledger.usage(), series })
    };
    let gather = async move |mut headers: HeaderMap| {
        let credentials = HeaderMap::from_iter(
            headers.remove(header::AUTHORIZATION).map(|value| (header::AUTHORIZATION, value)),
        );
        let map = node.map();
        let ask = async |address: &String| {
            let request = client.get(format!("{address}{OWN_PATH}")).headers(credentials.clone());
            request.send().await?.error_for_status()?.json::<OwnReport>().await
        };
        let addresses: std::collections::BTreeSet<_> =
            map.members.values().map(|member| &member.address).collect();
        let replies = join_all(addresses.iter().map(|address| ask(address))).await;
        let silent = addresses.iter().zip(&replies).filter(|(_, reply)| reply.is_err());
        let unanswered = silent.map(|(&address, _)| address.clone()).collect();
        Json(Report::of(replies.into_iter().flatten().collect(), unanswered))
    };
    Ok(Router::new().route(OWN_PATH, get(own)).route("/admin/tenants", get(gather)))
}
