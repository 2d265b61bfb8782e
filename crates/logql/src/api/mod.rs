//! Loki's HTTP query API.

mod buckets;
mod fields;
mod labels;
mod logcli;
mod patterns;
mod query;
mod request;
mod streams;
mod tail;
mod volume;

use std::sync::Arc;

use axum::{
    Router,
    response::{IntoResponse, Response},
    routing::{MethodRouter, get},
};
use serde_json::json;
use treering_core::{Error, Result};
use treering_engine::Backend;
use treering_eval::http::{json_reply, status};

use self::request::Request;
pub use self::tail::{Permission, Tails};

/// The release of Loki whose API this is. Clients turn features on by it.
const LOKI_VERSION: &str = "3.7.0";

/// The routes under `/loki/api/v1/`, but for `push`. Every request must carry a
/// [`treering_core::Query`] extension.
pub fn router(backend: Arc<dyn Backend>) -> Router {
    let routes = Router::new()
        .route("/query", json(query::instant))
        .route("/query_range", json(query::range))
        .route("/format_query", get(query::format).post(query::format))
        .route("/labels", json(labels::names))
        .route("/label", json(labels::names))
        .route("/label/{name}/values", json(labels::values))
        .route("/series", json(labels::series))
        .route("/detected_labels", json(labels::detected))
        .route("/detected_fields", json(fields::detected))
        .route("/detected_field/{name}/values", json(fields::values))
        .route("/index/stats", json(volume::stats))
        .route("/index/volume", json(volume::instant))
        .route("/index/volume_range", json(volume::range))
        .route("/patterns", json(patterns::mined))
        .route("/drilldown-limits", json(drilldown_limits))
        .route("/status/buildinfo", json(build_info))
        // HTTP/2 opens a WebSocket with CONNECT.
        .route("/tail", get(tail::open).connect(tail::open));
    Router::new().nest("/loki/api/v1", routes).with_state(backend)
}

/// Serves GET and POST with a handler that gives JSON.
fn json<F>(handler: fn(Request) -> F) -> MethodRouter<Arc<dyn Backend>>
where
    F: Future<Output = Result<String>> + Send + 'static,
{
    let serve =
        move |request| async move { handler(request).await.map_or_else(failure, json_reply) };
    get(serve).post(serve)
}

/// Loki's errors are plain text.
fn failure(error: Error) -> Response {
    (status(&error), [("x-content-type-options", "nosniff")], error.to_string()).into_response()
}

async fn build_info(_: Request) -> Result<String> {
    let revision = concat!("treering-", env!("CARGO_PKG_VERSION"));
    let info = json!({
        "version": LOKI_VERSION, "revision": revision, "branch": "", "buildUser": "",
        "buildDate": "", "goVersion": "",
    });
    Ok(info.to_string())
}

async fn drilldown_limits(request: Request) -> Result<String> {
    let limits = json!({
        "discover_log_levels": true,
        "max_entries_limit_per_query": request::MAX_ENTRIES,
        "query_timeout": format!("{}s", request.query.limits().timeout.as_secs()),
        "volume_enabled": true,
    });
    Ok(json!({"limits": limits, "pattern_ingester_enabled": true, "version": LOKI_VERSION})
        .to_string())
}
