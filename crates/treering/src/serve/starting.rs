//! What the port answers while the node waits for the store, or for an upgrade.
//!
//! That can take minutes. A liveness probe that got no answer would have the node restarted, and a
//! sender that got none would not turn to another node.

use std::sync::{Arc, OnceLock};

use axum::{
    Router,
    extract::Request,
    http::{StatusCode, header::RETRY_AFTER},
    response::{IntoResponse, Response},
};
use tower::Service;

/// A node's routes, which are absent until it has started.
#[derive(Clone, Default)]
pub struct Routes(Arc<OnceLock<Started>>);

struct Started {
    routes: Router,
    sheds_clients: Box<dyn Fn() -> bool + Send + Sync>,
}

impl Routes {
    pub fn open(&self, routes: Router, sheds_clients: impl Fn() -> bool + Send + Sync + 'static) {
        // Readies each route once, and not for each request.
        let routes = routes.with_state(());
        self.0.get_or_init(|| Started { routes, sheds_clients: Box::new(sheds_clients) });
    }

    /// Whether the node would rather that its clients reconnected to others.
    pub fn sheds_clients(&self) -> bool {
        self.0.get().is_some_and(|started| (started.sheds_clients)())
    }

    /// The routes for a new connection, which may outlast the start.
    pub fn for_connection(&self) -> Router {
        self.0.get().map(|started| started.routes.clone()).unwrap_or_else(|| {
            let starting = self.clone();
            Router::new().fallback(move |request| starting.clone().answer(request))
        })
    }

    async fn answer(self, request: Request) -> Response {
        const STARTING: &str =
            "the node is not ready: it is still starting, and its log says why\n";
        match self.0.get() {
            Some(started) => started.routes.clone().call(request).await.into_response(),
            None if request.uri().path() == "/-/healthy" => "healthy\n".into_response(),
            None => unavailable(STARTING),
        }
    }
}

pub fn unavailable(cause: &'static str) -> Response {
    (StatusCode::SERVICE_UNAVAILABLE, [(RETRY_AFTER, "1")], cause).into_response()
}

#[cfg(test)]
impl From<Router> for Routes {
    fn from(routes: Router) -> Self {
        let starting = Self::default();
        starting.open(routes, || false);
        starting
    }
}
