//! The HTTP routes, and what their handlers share.

mod hits_json;
mod jaeger;
mod metrics;
mod options;
mod otlp_json;
mod search;
mod tags;
mod trace;

use std::{str::FromStr, sync::Arc};

use axum::{
    Extension, Json, Router,
    extract::{FromRequestParts, rejection::ExtensionRejection},
    http::request::Parts,
    response::{IntoResponse, Response},
    routing::get,
};
pub use otlp_json::plain_json;
use serde_json::{Value as JsonValue, json};
use treering_core::{Error, Query, Result, TimeRange, Timestamp};
use treering_engine::Backend;
use treering_eval::{
    http::{Params, status},
    times::Grammar,
};
use treering_traces::TraceId;

use crate::{task::Querier, value::parse_id};

type Shared = Arc<dyn Backend>;

/// Serves Tempo's and Jaeger's query APIs. Each request must carry its [`Query`] as an extension.
pub fn router(backend: Arc<dyn Backend>) -> Router {
    Router::new()
        .route("/api/echo", get("echo"))
        .route("/api/status/buildinfo", get(build_info))
        .route("/api/traces/{id}", get(trace::v1))
        .route("/api/v2/traces/{id}", get(trace::v2))
        .route("/api/search", get(search::search))
        .route("/api/search/tags", get(tags::names_v1))
        .route("/api/v2/search/tags", get(tags::names_v2))
        .route("/api/search/tag/{*tag_and_values}", get(tags::values_v1))
        .route("/api/v2/search/tag/{*tag_and_values}", get(tags::values_v2))
        .route("/api/metrics/query_range", get(metrics::range))
        .route("/api/metrics/query", get(metrics::instant))
        .nest("/jaeger/api", jaeger::routes())
        .with_state(backend)
}

/// The traces that a request names by `id`, or else up to `limit` that its `q` finds in `time`.
pub async fn named_traces(
    backend: Shared,
    query: Query,
    params: &Params,
    time: TimeRange,
    limit: usize,
) -> Result<Vec<TraceId>> {
    match (params.get("id"), params.get("q")) {
        (Some(_), None) => params.all("id").map(trace_id).collect(),
        (None, Some(_)) => {
            let pipeline = search::pipeline(params, query.limits())?;
            if pipeline == crate::syntax::parse("{}", query.limits())?.pipeline {
                return Err(Error::Invalid("the query needs a condition".into()));
            }
            Querier { backend, query }.find(&pipeline, time, limit).await
        }
        _ => Err(Error::Invalid("give either one or more of id, or a TraceQL query as q".into())),
    }
}

/// Whether any span of the tenant starts in `time`.
pub async fn has_spans(backend: Shared, query: Query, time: TimeRange) -> Result<bool> {
    let all = crate::syntax::parse("{}", query.limits())?.pipeline;
    Ok(!Querier { backend, query }.find(&all, time, 1).await?.is_empty())
}

/// Grafana turns features on by version, so this names the Tempo whose API is served.
async fn build_info() -> Json<JsonValue> {
    let revision = concat!("treering-", env!("CARGO_PKG_VERSION"));
    Json(json!({
        "version": "3.0.3", "revision": revision,
        "branch": "", "buildUser": "", "buildDate": "", "goVersion": "",
    }))
}

impl FromRequestParts<Shared> for Querier {
    type Rejection = ExtensionRejection;

    async fn from_request_parts(
        parts: &mut Parts,
        backend: &Shared,
    ) -> Result<Self, Self::Rejection> {
        let Extension(query) = Extension::<Query>::from_request_parts(parts, backend).await?;
        Ok(Self { backend: backend.clone(), query })
    }
}

/// An error as Tempo gives one: a status and plain text.
struct PlainError(Error);

impl<E: Into<Error>> From<E> for PlainError {
    fn from(error: E) -> Self {
        Self(error.into())
    }
}

impl IntoResponse for PlainError {
    fn into_response(self) -> Response {
        (status(&self.0), self.0.to_string()).into_response()
    }
}

type Reply = Result<Response, PlainError>;

fn trace_id(text: &str) -> Result<TraceId> {
    parse_id(text).map(u128::to_be_bytes).ok_or_else(|| {
        Error::Invalid(format!("a trace id is 1 to 32 hexadecimal digits, not {text:?}"))
    })
}

/// The times from `start` to `end`, both included.
fn time_range(start: Timestamp, end: Timestamp) -> Result<TimeRange> {
    if end <= start {
        return Err(Error::Invalid("http parameter start must be before end".into()));
    }
    Ok(TimeRange::inclusive(start, end))
}

/// Tempo's `start` and `end`, in seconds that fit a `T`. One that is missing or 0 sets no bound.
fn bounds_in_seconds<T: FromStr + Into<i64>>(params: &Params) -> Result<[Option<Timestamp>; 2]> {
    let bound = |name| {
        let parse = |text: &str| text.parse::<T>().ok().map(T::into);
        let expected = "whole seconds since 1970, and not milliseconds or a date";
        let seconds = params.read_as(name, Grammar { expected, parse })?;
        Result::<_>::Ok(seconds.filter(|&seconds| seconds != 0).map(Timestamp::from_secs))
    };
    Ok([bound("start")?, bound("end")?])
}

/// The range of a look-up of tags.
fn optional_time_range(params: &Params) -> Result<TimeRange> {
    let [start, end] = bounds_in_seconds::<i32>(params)?;
    time_range(start.unwrap_or(Timestamp::MIN), end.unwrap_or(Timestamp::MAX))
}

fn search_time_range(params: &Params) -> Result<TimeRange> {
    match bounds_in_seconds::<u32>(params)? {
        [Some(_), None] => Err(Error::Invalid("a search with a start needs an end".into())),
        [start, end] => time_range(start.unwrap_or(Timestamp::MIN), end.unwrap_or(Timestamp::MAX)),
    }
}

/// The most traces that one search returns.
const MAX_TRACES: usize = 100_000;

fn check_trace_limit(limit: usize) -> Result<usize> {
    if !(1..=MAX_TRACES).contains(&limit) {
        return Err(Error::Invalid(format!("invalid limit: must be from 1 to {MAX_TRACES}")));
    }
    Ok(limit)
}

/// Tempo's `metrics` object. Protobuf's JSON has 64-bit numbers as strings.
fn usage(querier: &Querier) -> JsonValue {
    let stats = querier.query.shown_stats().unwrap_or_default();
    json!({ "inspectedBytes": stats.bytes_fetched.to_string() })
}

/// Appends `items` as a JSON array. Only one at a time is held as a tree.
fn push_array(out: &mut String, items: impl IntoIterator<Item = JsonValue>) {
    use std::fmt::Write;
    treering_eval::json::push_list(out, ["[", "]"], items, |out, item| _ = write!(out, "{item}"));
}
