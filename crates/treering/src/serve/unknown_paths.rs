//! Shows an operator the senders that get 404, as one does whose protocol is not served.

use std::{collections::BTreeSet, sync::Arc};

use axum::{
    Router,
    extract::Request,
    http::{StatusCode, header::USER_AGENT},
};
use parking_lot::Mutex;

/// Anyone can ask for any path, without credentials, so the log takes only so many.
const LOGGED_PATHS: usize = 256;

/// Counts the requests that no route takes, and logs the first for each path.
pub fn noting(routes: Router) -> Router {
    let requests = metrics::counter!("treering_unknown_path_requests_total");
    let logged = Arc::new(Mutex::new(BTreeSet::new()));
    routes.fallback(async move |request: Request| {
        requests.increment(1);
        let path = format!("{:.200}", request.uri().path());
        let is_new = {
            let mut logged = logged.lock();
            logged.len() < LOGGED_PATHS && logged.insert(path.clone())
        };
        if is_new {
            let agent = request.headers().get(USER_AGENT).and_then(|agent| agent.to_str().ok());
            let agent = format!("{:.100}", agent.unwrap_or_default());
            tracing::warn!(method = %request.method(), path, agent, "a request for an unknown path");
        }
        StatusCode::NOT_FOUND
    })
}
