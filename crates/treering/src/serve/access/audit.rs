//! Logs each request that may change rules, limits or settings, or delete records, with its author.

use axum::{extract::Request, middleware::Next, response::Response};
use treering_core::Tenant;
use treering_eval::http::Change;

use super::grants::Identity;

/// The status that proxies log for a request whose client left. Its change may still have been made.
const CLIENT_LEFT: u16 = 499;

/// Logs a line before the request can change anything, since the node may die before its end, and
/// another with its outcome. Both leave out its parameters and body, since a deletion may name a secret.
pub async fn run(author: Option<&Identity>, request: Request, next: Next) -> Response {
    let id = format!("{:016x}", rand::random::<u64>());
    let method = request.method().clone();
    let path = request.uri().path().to_owned();
    let tenant = request.extensions().get::<Tenant>().cloned();
    let log = |message: &str, status: Option<u16>, change: Option<Change>| {
        tracing::info!(
            target: "treering::audit",
            author = author.map_or("anonymous", |author| &author.name),
            name = author.and_then(|author| author.label.as_deref()),
            tenant = tenant.as_ref().map(Tenant::as_str),
            %method,
            path,
            status,
            change = change.as_ref().map(|change| change.0.as_str()),
            request = id,
            "{message}"
        );
    };
    log("began", None, None);
    let mut outcome = scopeguard::guard((CLIENT_LEFT, None), |(status, change)| {
        log("audit", Some(status), change);
    });
    let mut response = next.run(request).await;
    *outcome = (response.status().as_u16(), response.extensions_mut().remove());
    response
}
