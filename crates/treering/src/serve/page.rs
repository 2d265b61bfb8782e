//! The web page, built into the binary, and the members' figures that it shows.

use std::{collections::BTreeMap, time::Duration};

use anyhow::Result;
use axum::{Json, Router, http::header, routing::get};
use futures::future::join_all;
use treering_node::Node;

macro_rules! assets {
    ($($path:literal),* $(,)?) => { [$(($path, include_str!(concat!("../../web/", $path)))),*] };
}

const ASSETS: &[(&str, &str)] = &assets![
    "icon.svg",
    "index.html",
    "src/address.js",
    "src/api.js",
    "src/axes.js",
    "src/bill.js",
    "src/dom.js",
    "src/explorer.js",
    "src/format.js",
    "src/graph.js",
    "src/health.js",
    "src/identity.js",
    "src/languages.js",
    "src/logs.js",
    "src/main.js",
    "src/map.js",
    "src/meter.js",
    "src/nodes.js",
    "src/queries.js",
    "src/tenants.js",
    "src/tiles.js",
    "src/traces.js",
    "style.css",
    "vendor/uplot/LICENSE",
    "vendor/uplot/uPlot.iife.min.js",
    "vendor/uplot/uPlot.min.css",
];

/// Only the node's own files run, and the browser refuses to turn any string into markup.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; \
                      frame-ancestors 'none'; require-trusted-types-for 'script'";

/// The series that the page reads.
const SHOWN: &[&str] = &[
    "process_cpu_seconds_total",
    "process_resident_memory_bytes",
    "treering_denied_requests_total",
    "treering_failed_writes_total",
    "treering_map_age_seconds",
    "treering_query_duration_seconds_count",
    "treering_records_total",
    "treering_refused_records_total",
    "treering_store_failures_total",
    "treering_store_overdue_requests",
    "treering_store_requests_total",
    "treering_write_duration_seconds_bucket",
    "treering_write_duration_seconds_count",
];
/// Says whose metrics they are, since a new member may have the address of one that is still listed.
pub const MEMBER_HEADER: &str = "x-treering-member";
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(2);

type Figures = BTreeMap<String, f64>;

/// The page's files. They hold no data, so they need no credentials.
pub fn files() -> Router {
    ASSETS.iter().fold(Router::new(), |routes, &(name, text)| {
        let (path, media_type) = match name.rsplit('.').next() {
            Some("html") => ("/".into(), "text/html; charset=utf-8"),
            Some("css") => (format!("/page/{name}"), "text/css"),
            Some("js") => (format!("/page/{name}"), "text/javascript"),
            Some("svg") => (format!("/page/{name}"), "image/svg+xml"),
            _ => (format!("/page/{name}"), "text/plain"),
        };
        let headers = [
            (header::CONTENT_TYPE, media_type),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        routes.route(&path, get((headers, text)))
    })
}

/// `/admin/usage`: the figures of each member that answers, by its id. A browser may be able to
/// reach only this node.
pub fn usage(node: Node, client: reqwest::ClientBuilder) -> Result<Router> {
    let client = client.timeout(SCRAPE_TIMEOUT).build()?;
    let gather = async move || {
        let map = node.map();
        let scrapes = map.members.iter().map(async |(id, member)| {
            let reply = client.get(format!("{}/metrics", member.address)).send().await.ok()?;
            if reply
                .headers()
                .get(MEMBER_HEADER)
                .is_some_and(|member_header| *member_header != id.to_string())
            {
                return None;
            }
            Some((id.to_string(), figures(&reply.error_for_status().ok()?.text().await.ok()?)))
        });
        Json(join_all(scrapes).await.into_iter().flatten().collect::<BTreeMap<_, _>>())
    };
    Ok(Router::new().route("/admin/usage", get(gather)))
}

fn figures(metrics: &str) -> Figures {
    (metrics.lines())
        .filter(|line| SHOWN.iter().any(|name| line.starts_with(name)))
        .filter_map(|line| line.rsplit_once(' '))
        .filter_map(|(series, value)| Some((series.to_owned(), value.parse().ok()?)))
        .collect()
}
