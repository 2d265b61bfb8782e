//! The Prometheus query API.

mod cardinality;
mod claims;
mod federate;
mod internal;
mod lookup;
mod query;
mod remote_read;
mod reply;
mod tsdb;

use std::sync::Arc;

use axum::{
    Extension, Router,
    extract::{FromRequest, FromRequestParts, Request},
    middleware::map_request,
    response::{IntoResponse, Response},
    routing::{get, post},
};
use serde_json::json;
use treering_core::{Error, Query, Result, TimeRange, Timestamp};
use treering_engine::Backend;
use treering_eval::{
    http::Params,
    options::{FALSE, Unsupported},
    times::{Grammar, RFC_3339},
};

use self::reply::{Failure, Reply};
pub use self::{
    internal::{DerivedExemplars, ReplicaNames},
    lookup::{metric_names, series_of},
};
use crate::Timing;

/// Grafana turns features on by the version of Prometheus that a server reports.
const COMPATIBLE_VERSION: &str = "3.14.0";
/// What Prometheus's client libraries send for "always", which RFC 3339 cannot say.
const ALWAYS: [&str; 2] = ["-292273086-05-16T16:47:06Z", "292277025-08-18T07:12:54.999999999Z"];

/// A time in this API's parameters.
pub const TIME: Grammar<Timestamp> = Grammar {
    expected: "seconds since 1970, or a time such as 2027-01-05T12:00:00Z",
    parse: |text| millis(text).map(Timestamp::from_millis),
};

fn millis(text: &str) -> Option<i64> {
    match text.parse::<f64>() {
        Ok(seconds) => Timing::millis(seconds.clamp(-1e15, 1e15)),
        Err(_) if text == ALWAYS[0] => Some(Timestamp::MIN.millis()),
        Err(_) if text == ALWAYS[1] => Some(Timestamp::MAX.millis()),
        Err(_) => (RFC_3339.parse)(text).map(Timestamp::millis),
    }
}

/// Serves `/api/v1/…`. Each request must carry a [`Query`] as an extension.
pub fn router(backend: Arc<dyn Backend>) -> Router {
    let fixed = |data: serde_json::Value| get(move || async move { Reply::of(&data) });
    let build = json!({
        "application": "Treering",
        "version": COMPATIBLE_VERSION,
        "revision": env!("CARGO_PKG_VERSION"),
        "branch": "", "buildUser": "", "buildDate": "", "goVersion": "",
        // With this, Grafana lets users edit rules.
        "features": { "ruler_config_api": "true" },
    });
    Router::new()
        .route("/api/v1/query", get(query::instant).post(query::instant))
        .route("/api/v1/query_range", get(query::range).post(query::range))
        .route("/api/v1/format_query", get(query::format).post(query::format))
        .route("/api/v1/series", get(lookup::series).post(lookup::series))
        .route("/api/v1/labels", get(lookup::names).post(lookup::names))
        .route("/api/v1/label/{name}/values", get(lookup::values).post(lookup::values))
        .route("/api/v1/read", post(remote_read::read).layer(map_request(claims::if_asked)))
        .route("/federate", get(federate::federate))
        .route("/api/v1/metadata", get(internal::metadata))
        .route("/api/v1/query_exemplars", get(internal::exemplars).post(internal::exemplars))
        .route("/api/v1/status/tsdb", get(tsdb::status))
        .route("/api/v1/cardinality/label_names", get(cardinality::names).post(cardinality::names))
        .route(
            "/api/v1/cardinality/label_values",
            get(cardinality::values).post(cardinality::values),
        )
        .route("/api/v1/status/buildinfo", fixed(build))
        .with_state(backend)
}

const START_TIMESTAMPS: Unsupported = Unsupported {
    name: "X-Prometheus-Use-Start-Timestamps",
    neutral: FALSE,
    instead: "start timestamps are not stored",
};

/// What every handler is given.
struct Call {
    backend: Arc<dyn Backend>,
    query: Query,
    params: Params,
}

impl FromRequest<Arc<dyn Backend>> for Call {
    type Rejection = Response;

    async fn from_request(request: Request, backend: &Arc<dyn Backend>) -> Result<Self, Response> {
        let (mut parts, body) = request.into_parts();
        for value in parts.headers.get_all(START_TIMESTAMPS.name) {
            let checked =
                START_TIMESTAMPS.check("header", &String::from_utf8_lossy(value.as_bytes()));
            checked.map_err(|error| Failure::from(error).into_response())?;
        }
        let query = Extension::<Query>::from_request_parts(&mut parts, &()).await;
        let Extension(query) = query.map_err(IntoResponse::into_response)?;
        let params = Params::from_request(Request::from_parts(parts, body), &()).await;
        Ok(Self {
            backend: backend.clone(),
            query,
            params: params.map_err(IntoResponse::into_response)?,
        })
    }
}

impl Call {
    /// A time in seconds or RFC 3339, as milliseconds.
    fn time(&self, name: &str) -> Result<Option<i64>> {
        self.params.read_as(name, Grammar { expected: TIME.expected, parse: millis })
    }

    /// From `start` to `end`, both included and either optional.
    fn time_range(&self) -> Result<TimeRange> {
        let start = self.time("start")?.map_or(Timestamp::MIN, Timestamp::from_millis);
        let end = self.time("end")?.map_or(Timestamp::MAX, Timestamp::from_millis);
        Ok(if end < start { TimeRange::EMPTY } else { TimeRange::inclusive(start, end) })
    }

    /// The most items to return. Zero is no limit.
    fn limit(&self) -> Result<usize> {
        Ok(self.params.number("limit")?.filter(|&limit| limit > 0).unwrap_or(usize::MAX))
    }
}

fn invalid(parameter: &str, cause: impl std::fmt::Display) -> Error {
    Error::Invalid(format!("invalid parameter {parameter:?}: {cause}"))
}
