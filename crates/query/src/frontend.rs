//! What surrounds every query: its account, its deadline and its figures.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{
    Extension, Json, Router,
    body::Bytes,
    extract::{FromRequest, Request, State},
    http::{HeaderValue, StatusCode, header},
    middleware::{self, Next},
    response::{IntoResponse, Response},
};
use metrics::histogram;
use scopeguard::{ScopeGuard, guard};
use treering_core::{
    Charge, Confinement, Error, KeyScheme, Overrides, Query, QueryLimits, Result, Tenant,
    budget::{Budget, Rank, Refusal, Topic},
};
use treering_eval::{
    Unapplied,
    http::{Params, warning_of_holes},
};

use crate::{Patience, Registry, admission::QUERY_BYTES, registry::cpu_seconds, topic::topic};

/// The parameters that hold a query in any language.
const TEXT_PARAMETERS: [&str; 5] = ["query", "q", "match[]", "match", "tags"];
/// A request with this header gets it back, holding its [`treering_core::Stats`] and its `cpu_seconds` as JSON.
pub const STATS_HEADER: &str = "x-treering-stats";
/// Grafana sets this to `true` on its alert rules' queries.
const RULE_HEADER: &str = "fromalert";
/// A client that leaves sooner has only changed its mind, as a dashboard does on every zoom.
const LEAST_TIMEOUT: Duration = Duration::from_secs(1);
/// The status that proxies log for a request whose client left.
pub(crate) const CLIENT_LEFT: u16 = 499;

#[derive(Clone)]
pub struct Frontend {
    pub limits: QueryLimits,
    pub key_scheme: KeyScheme,
    pub overrides: Overrides,
    pub budget: Budget,
    pub registry: Registry,
    pub patience: Arc<Patience>,
}

impl Frontend {
    /// Gives each of the routes' requests a [`Query`] within its [`Confinement`], and the [`Overrides`].
    pub fn govern(self, routes: Router) -> Router {
        routes.route_layer(middleware::from_fn_with_state(self, govern))
    }

    pub fn query(&self, tenant: Tenant, is_rule: bool) -> Query {
        let seed = tenant.members().next().unwrap_or_default().seed();
        let account = self.budget.query(Rank { tenant: seed, is_rule, ..Rank::default() });
        let limits = tenant
            .members()
            .fold(self.limits, |limits, member| self.overrides.query_limits(&member, limits));
        Query::new(tenant, limits).keyed(self.key_scheme).on(Some(account))
    }

    /// Runs a query where operators can see and stop it.
    async fn run_listed(&self, query: &Query, request: Request, next: Next) -> Result<Response> {
        let mut charge = Charge::new(query);
        charge.add(QUERY_BYTES)?;
        let (head, body) = request.into_parts();
        let body = match query.until_deadline(Bytes::from_request(Request::new(body), &())).await? {
            Ok(body) => body,
            Err(refusal) => return Ok(refusal.into_response()),
        };
        let params = Params::of(&head, &body);
        // The check of credentials has seen the URL, but no form.
        Unapplied::TO_READS.refuse(&head.headers, &params)?;
        // That of a deletion may be a secret.
        let names = TEXT_PARAMETERS.iter().filter(|_| !head.uri.path().contains("/delete"));
        let texts = Vec::from_iter(names.flat_map(|name| params.all(name)).map(str::trim));
        self.overrides.check_blocked(query.tenant(), |blocked| {
            texts.iter().any(|text| blocked.matches(text))
        })?;
        let text = texts.join(" ");
        query.set_topic(topic(head.uri.path(), &text));
        let running = self.registry.begin(query, &head, &text);
        let mut status = guard(CLIENT_LEFT, |status| self.registry.end(&running, status));
        let outcome = tokio::select! {
            outcome = self.run(query, Request::from_parts(head, body.into()), next) => outcome,
            () = running.cancelled.notified() => Err(Error::Execution("an operator has cancelled the query".into())),
        };
        *status =
            outcome.as_ref().map_or_else(treering_eval::http::status, Response::status).as_u16();
        outcome
    }

    async fn run(&self, query: &Query, mut request: Request, next: Next) -> Result<Response> {
        request.extensions_mut().insert(query.clone());
        request.extensions_mut().insert(self.overrides.clone());
        // Parsing, merging and printing take this node's cores, whatever workers the query needs.
        // Its text is left out, so that one which crowds this node's worker may yet go to a follower.
        // Its shape is not, or a flood would leave no room for other queries.
        let rank = query.rank();
        let rank = Rank { topic: Topic { text: 0, ..rank.topic }, ..rank };
        let spare_bytes = || self.budget.spare_query_bytes();
        let room = self.patience.wait(rank, spare_bytes, self.budget.room(rank));
        query.until_deadline(room).await?.ok_or(Refusal::Cores)?;
        self.budget.redeem_room(rank);
        let response = query.until_deadline(query.run(next.run(request))).await??;
        // Its other tasks free their memory only when next scheduled, which can be after the client's next query.
        if response.status() >= StatusCode::BAD_REQUEST {
            query.cancel();
        }
        // A client may take its time over a reply, long after the query has ended.
        let (mut head, body) = response.into_parts();
        let body = axum::body::to_bytes(body, usize::MAX).await;
        let body = body.map_err(|_| Error::Unavailable("the query stopped early".into()))?;
        let (body, held) = self.budget.hold_for_client(body);
        head.extensions.insert(held);
        Ok(Response::from_parts(head, body.into()))
    }
}

async fn govern(
    State(frontend): State<Frontend>,
    Extension(tenant): Extension<Tenant>,
    request: Request,
    next: Next,
) -> Response {
    let started = Instant::now();
    let api = match request.uri().path() {
        path if path.starts_with("/loki/") => "loki",
        path if path.starts_with("/api/v1/") || path == "/federate" => "prometheus",
        path if path.starts_with("/jaeger/") => "jaeger",
        path if path.starts_with("/scan/") => "scan",
        _ => "tempo",
    };
    let wants_stats = request.headers().contains_key(STATS_HEADER);
    let is_rule = request.headers().get(RULE_HEADER).is_some_and(|value| value == "true");
    let confinement = request.extensions().get::<Confinement>().cloned().unwrap_or_default();
    let query = frontend.query(tenant, is_rule).confined(confinement);

    let record = |status: &str| {
        histogram!("treering_query_duration_seconds", "api" => api, "status" => status.to_owned())
            .record(started.elapsed());
    };
    let abandoned = guard((), |()| {
        if started.elapsed() >= LEAST_TIMEOUT {
            record(&CLIENT_LEFT.to_string());
        }
    });
    let outcome = frontend.run_listed(&query, request, next).await;
    ScopeGuard::into_inner(abandoned);
    let mut response = outcome.unwrap_or_else(|error| refusal(api, &error));
    if response.status() == StatusCode::SERVICE_UNAVAILABLE {
        tracing::debug!(api, rank = ?query.rank(), stats = ?query.stats(), "a query got a 503");
        response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from_static("1"));
    }
    record(response.status().as_str());
    // The APIs of traces have no place for it in their replies.
    if let Some(warning) = warning_of_holes(&query.stats()) {
        let warning = HeaderValue::try_from(format!("199 treering \"{warning}\""));
        response.headers_mut().insert(header::WARNING, warning.expect("it is plain text"));
    }
    if wants_stats
        && let Some(stats) = stats_as_json(&query)
        && let Ok(stats) = HeaderValue::try_from(stats)
    {
        response.headers_mut().insert(STATS_HEADER, stats);
    }
    response
}

fn stats_as_json(query: &Query) -> Option<String> {
    let mut stats = serde_json::json!(query.shown_stats()?);
    stats["cpu_seconds"] = cpu_seconds(query).into();
    Some(stats.to_string())
}

fn refusal(api: &str, error: &Error) -> Response {
    let status = treering_eval::http::status(error);
    if api != "prometheus" {
        return (status, format!("{error}\n")).into_response();
    }
    let kind = match error {
        Error::Timeout(_) => "timeout",
        Error::Invalid(_) => "bad_data",
        Error::Execution(_) => "execution",
        _ => "unavailable",
    };
    let body =
        serde_json::json!({"status": "error", "errorType": kind, "error": error.to_string()});
    (status, Json(body)).into_response()
}

#[cfg(test)]
mod tests {
    use axum::{body::Body, routing::get};
    use tokio::runtime::Handle;
    use tower::ServiceExt;
    use treering_core::budget::Config;

    use super::*;

    #[tokio::test]
    async fn what_a_failed_query_has_yet_to_free_fails_no_other() {
        const SHARE: u64 = 320 << 20;
        let config = Config { query_bytes: SHARE, ..Config::default() };
        let frontend = Frontend {
            key_scheme: KeyScheme::default(),
            budget: Budget::start(config, Handle::current()).unwrap(),
            limits: QueryLimits { memory_bytes: SHARE, ..QueryLimits::default() },
            overrides: Overrides::default(),
            registry: Registry::new("", Duration::MAX),
            patience: Arc::default(),
        };
        let fail = async |Extension(query): Extension<Query>| {
            let task = query.for_task();
            let status = match task.charge(250 << 20) {
                Ok(()) => StatusCode::UNPROCESSABLE_ENTITY,
                Err(_) => StatusCode::SERVICE_UNAVAILABLE,
            };
            (status, Extension(task))
        };
        let routes = frontend.govern(Router::new().route("/", get(fail)));
        let routes = routes.layer(Extension(Tenant::default()));
        let ask = async || routes.clone().oneshot(Request::new(Body::empty())).await.unwrap();
        let first = ask().await;
        let second = ask().await;
        assert_eq!([first.status(), second.status()], [StatusCode::UNPROCESSABLE_ENTITY; 2]);
    }
}
