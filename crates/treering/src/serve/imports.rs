//! What `treering import` asks of its source and its target, beside the public protocols.

use axum::{
    Extension, Json, Router,
    extract::State,
    http::{StatusCode, header::RETRY_AFTER},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use serde::Deserialize;
use serde_json::{Value, json};
use treering_core::{
    Error, Signal, Sink, Tenant, TimeRange, Timestamp,
    imports::{Fenced, LIVE_FOR, Run},
    nanos,
    policy::Terms,
};
use treering_node::Node;

use super::{access::Caller, admin::Failure};

const PATH: &str = "/api/v1/imports";

/// Each request must carry its [`Tenant`] as an extension.
pub fn reading_routes(node: Node) -> Router {
    let routes = Router::new().route("/api/v1/status/claims", get(show_claims));
    routes.route(PATH, get(list_fences)).with_state(node)
}

/// Each request must carry its [`Tenant`] as an extension.
pub fn fencing_routes(node: Node) -> Router {
    Router::new().route(PATH, post(begin)).with_state(node)
}

/// Each request must carry its [`Caller`] as an extension, and gets only the tenants that it administers.
pub fn admin_routes(node: Node) -> Router {
    Router::new().route("/admin/imports", get(list_fences_by_tenant)).with_state(node)
}

/// From when this cluster's claims of deltas can be compared with another's, and where it stores a series.
async fn show_claims(
    State(node): State<Node>,
    Extension(tenant): Extension<Tenant>,
) -> Result<Json<Value>, Failure> {
    let (policy, _) = node.current_policy().await?;
    Ok(Json(json!({
        "comparable_from_ms": node.finer_identity_from().millis() + 1,
        "restored_below_ms": node.restored_below().millis(),
        "relabelling": policy.terms(&tenant).relabel,
    })))
}

fn describe(terms: &Terms) -> Value {
    let describe = |Fenced { signal, time }: &Fenced| {
        let last = time.end.plus_nanos(-1);
        json!({"signal": signal.as_str(), "first_ms": time.start.millis(), "last_ms": last.millis()})
    };
    terms.imports.fences().iter().map(describe).collect()
}

async fn list_fences(
    State(node): State<Node>,
    Extension(tenant): Extension<Tenant>,
) -> Result<Json<Value>, Failure> {
    let (policy, _) = node.current_policy().await?;
    Ok(Json(describe(policy.terms(&tenant))))
}

async fn list_fences_by_tenant(
    State(node): State<Node>,
    Extension(caller): Extension<Caller>,
) -> Result<Json<Value>, Failure> {
    let (policy, _) = node.current_policy().await?;
    let fenced = policy.tenants.iter().filter(|(_, terms)| !terms.imports.fences().is_empty());
    let shown = fenced.filter(|(tenant, _)| caller.administers(tenant));
    Ok(Json(shown.map(|(tenant, terms)| (tenant.as_str(), describe(terms))).collect()))
}

#[derive(Deserialize)]
struct Asked {
    signal: String,
    first_ms: i64,
    last_ms: i64,
}

async fn begin(
    State(node): State<Node>,
    Extension(tenant): Extension<Tenant>,
    Json(Asked { signal, first_ms, last_ms }): Json<Asked>,
) -> Result<Response, Failure> {
    let signal = [Signal::Metrics, Signal::Logs].into_iter().find(|it| it.as_str() == signal);
    let signal = signal.ok_or_else(|| Error::Invalid("only metrics and logs are fenced".into()))?;
    let end = Timestamp::from_millis(last_ms.saturating_add(1));
    let time = TimeRange::new(Timestamp::from_millis(first_ms), end);
    let run = Run { id: rand::random(), signal, time };

    let (_, map) = node.current_policy().await?;
    if time.is_empty() || end <= map.floor {
        let cause = "the import has no time that is within the cluster's retention";
        return Err(Error::Invalid(cause.into()).into());
    }
    let settles_at = run.fenced().end.plus_nanos(nanos(LIVE_FOR));
    if settles_at > map.time {
        let seconds = (settles_at.millis() - map.time.millis()) / 1000 + 1;
        let cause = format!("live senders may send records of those times for {seconds} s more\n");
        return Ok((StatusCode::TOO_EARLY, [(RETRY_AFTER, seconds)], cause).into_response());
    }
    node.begin_import(tenant.clone(), run).await?;
    let signal = signal.as_str();
    tracing::info!(%tenant, signal, first_ms, last_ms, "an import has closed its times to senders");
    Ok(Json(json!({"run": run.id.to_string()})).into_response())
}
