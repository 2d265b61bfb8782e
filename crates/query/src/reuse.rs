//! Whether a request's tasks may use the result cache.

use axum::{
    Router,
    extract::Request,
    http::header::CACHE_CONTROL,
    middleware::{self, Next},
};

tokio::task_local! {
    static MAY_REUSE_RESULTS: bool;
}

/// Lets these routes' queries use remembered results, unless they say `Cache-Control: no-store`.
pub fn reusing_results(routes: Router) -> Router {
    routes.route_layer(middleware::from_fn(|request: Request, next: Next| {
        let mut values = request.headers().get_all(CACHE_CONTROL).iter();
        let refuses =
            values.any(|value| value.to_str().is_ok_and(|text| text.contains("no-store")));
        MAY_REUSE_RESULTS.scope(!refuses, next.run(request))
    }))
}

/// False outside a request, as in a live tail, whose polls never repeat.
pub fn may_reuse_results() -> bool {
    MAY_REUSE_RESULTS.try_get().unwrap_or(false)
}
