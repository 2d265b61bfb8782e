//! The operator's endpoints: readiness, metrics, status, scaling and checks.

use std::sync::Arc;

use axum::{
    Extension, Json, Router,
    extract::{State, rejection::JsonRejection},
    http::{StatusCode, Uri},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use serde::Serialize;
use treering_context::{Env, Lane};
use treering_core::{Error, Result, budget::Budget};
use treering_map::{Scaling, SettingsChange};
use treering_node::Node;

use super::{
    access::{Caller, Denial, Right},
    page::MEMBER_HEADER,
    telemetry::Telemetry,
};

pub struct Admin {
    node: Node,
    env: Env,
    budget: Budget,
    telemetry: Telemetry,
    /// Held by the one check of the bucket that may run.
    fsck_bytes: tokio::sync::Mutex<u64>,
}

type Shared = State<Arc<Admin>>;

impl Admin {
    pub fn new(
        node: Node,
        env: Env,
        budget: Budget,
        telemetry: Telemetry,
        fsck_bytes: u64,
    ) -> Arc<Self> {
        Arc::new(Self { node, env, budget, telemetry, fsck_bytes: fsck_bytes.into() })
    }

    /// These need no credentials.
    pub fn ready_routes(self: &Arc<Self>) -> Router {
        let routes = Router::new().route("/ready", get(ready)).route("/-/ready", get(ready));
        routes.with_state(self.clone())
    }

    /// The other routes that probes and scrapers call without credentials.
    pub fn open_routes(self: &Arc<Self>) -> Router {
        Router::new()
            .route("/-/healthy", get("healthy\n"))
            .route("/metrics", get(metrics))
            .with_state(self.clone())
    }

    pub fn routes(self: &Arc<Self>) -> Router {
        Router::new()
            .route("/admin/status", get(status))
            .route("/admin/scale", post(scale))
            .route("/admin/settings", post(settings))
            .route("/admin/accept-loss", post(accept_loss))
            .route("/admin/fsck", post(fsck))
            .with_state(self.clone())
    }
}

async fn ready(State(admin): Shared, uri: Uri) -> Response {
    let node = &admin.node;
    match if uri.query() == Some("despite=relief") { node.can_serve() } else { node.ready() } {
        Ok(()) => "ready\n".into_response(),
        Err(error) => (StatusCode::SERVICE_UNAVAILABLE, format!("{error}\n")).into_response(),
    }
}

async fn metrics(State(admin): Shared) -> impl IntoResponse {
    metrics::gauge!("treering_cache_bytes").set(admin.env.cache.used_bytes() as f64);
    metrics::gauge!("treering_query_memory_bytes").set(admin.budget.query_bytes() as f64);
    metrics::gauge!("treering_download_window_bytes")
        .set(admin.budget.download_window_bytes() as f64);
    let text =
        admin.telemetry.render(&admin.node.counters(), &admin.node.ack_times(), &admin.budget);
    ([(MEMBER_HEADER, admin.node.id().to_string())], text)
}

async fn status(State(admin): Shared) -> Response {
    reply(admin.node.status().await)
}

async fn scale(State(admin): Shared, Json(scaling): Json<Scaling>) -> Response {
    reply(admin.node.scale(scaling).await.map(|map| {
        let newest = map.epochs.last();
        crate::client::scale::Scaled {
            epoch: newest.map_or(0, |epoch| epoch.id),
            ranges: newest.map_or(0, |epoch| epoch.firsts.len()),
            start: newest.map(|epoch| epoch.start).filter(|&start| start > map.time),
        }
    }))
}

async fn settings(
    State(admin): Shared,
    Extension(caller): Extension<Caller>,
    Json(change): Json<SettingsChange>,
) -> Result<Response, Denial> {
    if change.delete_before.is_some() {
        caller.needs(Right::Delete, None)?;
    }
    Ok(reply(admin.node.configure(change).await.map(|map| map.generation)))
}

async fn accept_loss(
    State(admin): Shared,
    Extension(caller): Extension<Caller>,
    object: Result<Json<String>, JsonRejection>,
) -> Result<Response, Denial> {
    // An object may hold any tenant's records.
    caller.needs(Right::Delete, None)?;
    let Json(object) = object.map_err(|refusal| (refusal.status(), refusal.body_text()))?;
    Ok(reply(admin.node.accept_loss(&object).await))
}

async fn fsck(State(admin): Shared) -> Response {
    let turn = admin.fsck_bytes.lock().await;
    let memory_bytes = *turn;
    let (mut sender, receiver) = tokio::sync::oneshot::channel();
    let Env { store, engines, spawner, .. } = admin.env.clone();
    let check = async move {
        tokio::select! {
            report = crate::bucket::fsck::run(store, &engines, memory_bytes) => drop(sender.send(report)),
            () = sender.closed() => {}
        }
    };
    spawner.spawn(Lane::Compaction, Box::pin(check));
    reply(
        receiver
            .await
            .unwrap_or_else(|_| Err(Error::Unavailable("the check stopped early".into()))),
    )
}

fn reply(result: Result<impl Serialize>) -> Response {
    result.map(Json).map_err(Failure).into_response()
}

/// An error as a status and plain text.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct Failure(#[from] pub Error);

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let status = treering_eval::http::status(&self.0);
        let retry = (status == 503).then_some([(axum::http::header::RETRY_AFTER, "1")]);
        (status, retry, format!("{self}\n")).into_response()
    }
}
