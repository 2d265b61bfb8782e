//! What surrounds every query: its place in the queue, its threads, its time-out and its figures.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use axum::{
    Extension, Json, Router,
    extract::{Request, State},
    http::{HeaderValue, StatusCode},
    middleware::{self, Next},
    response::{IntoResponse, Response},
};
use metrics::histogram;
use parking_lot::Mutex;
use tokio::{runtime::Handle, sync::Semaphore, time::timeout};
use tokio_util::task::AbortOnDropHandle;
use treering_core::{MemoryPool, Query, QueryLimits, Tenant};

/// A request with this header gets it back, holding its [`treering_core::Stats`] as JSON.
pub const STATS_HEADER: &str = "x-treering-stats";
/// Queries mostly wait for the store or for other nodes, so many may share a core.
const QUERIES_PER_CORE: usize = 48;
/// Fewer, so that no tenant waits behind another's queue.
const TENANT_QUERIES_PER_CORE: usize = 32;
const MAX_QUEUE_TIME: Duration = Duration::from_secs(10);

pub struct Queries {
    limits: QueryLimits,
    pool: Arc<MemoryPool>,
    runtime: Handle,
    running: Semaphore,
    tenant_places: usize,
    /// For the tenants with a query running or waiting.
    running_by_tenant: Mutex<HashMap<Tenant, Weak<Semaphore>>>,
}

impl Queries {
    pub fn new(limits: QueryLimits, pool: Arc<MemoryPool>, runtime: Handle, cores: usize) -> Self {
        Self {
            limits,
            pool,
            runtime,
            running: Semaphore::new(cores * QUERIES_PER_CORE),
            tenant_places: cores * TENANT_QUERIES_PER_CORE,
            running_by_tenant: Mutex::default(),
        }
    }

    /// Gives each of the routes' requests a [`Query`].
    pub fn govern(self, routes: Router) -> Router {
        routes.route_layer(middleware::from_fn_with_state(Arc::new(self), govern))
    }
}

async fn govern(
    State(queries): State<Arc<Queries>>,
    Extension(tenant): Extension<Tenant>,
    mut request: Request,
    next: Next,
) -> Response {
    let started = Instant::now();
    let api = match request.uri().path() {
        path if path.starts_with("/loki/") => "loki",
        path if path.starts_with("/api/v1/") => "prometheus",
        path if path.starts_with("/jaeger/") => "jaeger",
        _ => "tempo",
    };
    let wants_stats = request.headers().contains_key(STATS_HEADER);
    let query = Query::pooled(tenant, queries.limits, queries.pool.clone());
    request.extensions_mut().insert(query.clone());

    let mut response = queries.run(api, query.tenant(), next.run(request)).await;
    let status = response.status().as_str().to_owned();
    histogram!("treering_query_duration_seconds", "api" => api, "status" => status)
        .record(started.elapsed());
    if wants_stats
        && let Ok(stats) = HeaderValue::try_from(serde_json::json!(query.stats()).to_string())
    {
        response.headers_mut().insert(STATS_HEADER, stats);
    }
    // A client may take its time over a reply, long after the query has ended.
    let (head, body) = response.into_parts();
    match axum::body::to_bytes(body, usize::MAX).await {
        Ok(body) => Response::from_parts(head, queries.pool.count_until_sent(body).into()),
        Err(_) => unavailable(api, "unavailable", "the query stopped early"),
    }
}

impl Queries {
    fn places_of(&self, tenant: &Tenant) -> Arc<Semaphore> {
        let mut tenants = self.running_by_tenant.lock();
        tenants.get(tenant).and_then(Weak::upgrade).unwrap_or_else(|| {
            tenants.retain(|_, places| places.strong_count() > 0);
            let places = Arc::new(Semaphore::new(self.tenant_places));
            tenants.insert(tenant.clone(), Arc::downgrade(&places));
            places
        })
    }

    async fn run(
        &self,
        api: &str,
        tenant: &Tenant,
        query: impl Future<Output = Response> + Send + 'static,
    ) -> Response {
        let places = self.places_of(tenant);
        let turn = async { (places.acquire().await, self.running.acquire().await) };
        let Ok(_turn) = timeout(MAX_QUEUE_TIME, turn).await else {
            return unavailable(
                api,
                "unavailable",
                "overloaded: too many queries are running on this node",
            );
        };
        let task = AbortOnDropHandle::new(self.runtime.spawn(query));
        match timeout(self.limits.timeout, task).await {
            Ok(Ok(response)) => response,
            Ok(Err(_)) => unavailable(api, "unavailable", "the query stopped early"),
            Err(_) => {
                let limit = humantime::format_duration(self.limits.timeout);
                unavailable(
                    api,
                    "timeout",
                    &format!("the query ran for more than {limit} (--query-timeout)"),
                )
            }
        }
    }
}

fn unavailable(api: &str, kind: &str, message: &str) -> Response {
    let status = StatusCode::SERVICE_UNAVAILABLE;
    match api {
        "prometheus" => (
            status,
            Json(serde_json::json!({"status": "error", "errorType": kind, "error": message})),
        )
            .into_response(),
        _ => (status, format!("{message}\n")).into_response(),
    }
}
