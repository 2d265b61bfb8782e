//! What the port answers while the node waits for the store and joins its cluster.
//!
//! That can take minutes, and a liveness probe that got no answer would have the node restarted.

use axum::{
    Router,
    extract::Request,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use tokio::sync::watch;
use tower::Service;

/// A node's routes, which are absent until it has started.
#[derive(Clone)]
pub struct Routes(watch::Receiver<Option<Router>>);

/// Puts a started node's routes in place. If it is dropped first, waiting requests get 503.
pub struct Switch(watch::Sender<Option<Router>>);

impl Switch {
    pub fn open(&self, routes: Router) {
        // Readies each route once, and not for each request.
        self.0.send_replace(Some(routes.with_state(())));
    }
}

impl Routes {
    pub fn starting() -> (Switch, Self) {
        let (sender, receiver) = watch::channel(None);
        (Switch(sender), Self(receiver))
    }

    /// The routes for a new connection, which may outlast the start.
    pub fn for_connection(&self) -> Router {
        let started = self.0.borrow().clone();
        started.unwrap_or_else(|| {
            let own = self.clone();
            Router::new().fallback(move |request| own.clone().answer(request))
        })
    }

    /// Answers probes at once. Any other request waits for the start.
    async fn answer(mut self, request: Request) -> Response {
        let not_ready = (
            StatusCode::SERVICE_UNAVAILABLE,
            "the node is not ready: it is waiting for the object store, and its log says why\n",
        );
        if self.0.borrow().is_none() {
            match request.uri().path() {
                "/-/healthy" => return "healthy\n".into_response(),
                "/ready" | "/-/ready" => return not_ready.into_response(),
                _ => {}
            }
        }
        match self.0.wait_for(Option::is_some).await.ok().and_then(|routes| routes.clone()) {
            Some(mut routes) => routes.call(request).await.into_response(),
            None => not_ready.into_response(),
        }
    }
}

#[cfg(test)]
impl From<Router> for Routes {
    fn from(routes: Router) -> Self {
        let (switch, own) = Self::starting();
        switch.open(routes);
        own
    }
}
