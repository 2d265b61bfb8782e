//! Tells an import from when this cluster's claims of deltas can be compared with another's.

use axum::{Json, Router, routing::get};
use serde_json::json;
use treering_core::Sink;
use treering_node::Node;

pub fn routes(node: Node) -> Router {
    let show =
        async move || Json(json!({"comparable_from_ms": node.finer_identity_from().millis() + 1}));
    Router::new().route("/api/v1/status/claims", get(show))
}
