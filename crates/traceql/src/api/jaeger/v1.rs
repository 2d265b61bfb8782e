//! The API of Jaeger's UI, whose every reply is one envelope.

use axum::{
    Json,
    extract::Path,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use itertools::Itertools;
use serde_json::{Value as JsonValue, json};
use treering_core::{Error, Result, TimeRange, Timestamp};
use treering_eval::{
    http::{Params, json_reply, status},
    times::Grammar,
};
use treering_traces::TraceId;

use super::{Criteria, is_service, json_tags, model, service_required, span_names};
use crate::{
    api::{push_array, search::duration_bounds, trace_id},
    syntax::Intrinsic,
    task::Querier,
};

const DAY_MILLIS: i64 = 86_400_000;
const MILLIS: Grammar<i64> =
    Grammar { expected: "whole milliseconds since 1970", parse: |text| text.parse().ok() };
const MICROS: Grammar<i64> = Grammar { expected: "whole microseconds since 1970", ..MILLIS };
const LOOKBACK: Grammar<i64> = Grammar {
    expected: "a positive number of milliseconds",
    parse: |text| text.parse().ok().filter(|millis| (1..=i64::MAX / 1_000_000).contains(millis)),
};
const NOT_FOUND: &str = "trace not found";

pub struct Failure(StatusCode, String);

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self(status(&error), error.to_string())
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let errors = json!([{ "code": self.0.as_u16(), "msg": self.1 }]);
        let body = json!({ "data": null, "total": 0, "limit": 0, "offset": 0, "errors": errors });
        (self.0, Json(body)).into_response()
    }
}

type Reply = Result<Response, Failure>;

fn listing(items: impl IntoIterator<Item = impl Into<JsonValue>>) -> Reply {
    let mut body = String::from("{\"data\":");
    let mut total = 0;
    push_array(&mut body, items.into_iter().map(Into::into).inspect(|_| total += 1));
    Ok(json_reply(format!("{body},\"total\":{total},\"limit\":0,\"offset\":0,\"errors\":null}}")))
}

pub async fn services(querier: Querier) -> Reply {
    listing(super::services(&querier).await?)
}

pub async fn operation_names(querier: Querier, Path(service): Path<String>) -> Reply {
    listing(span_names(&querier, is_service(&querier, &service).await?).await?)
}

pub async fn operations(querier: Querier, params: Params) -> Reply {
    let found = super::operations(&querier, params.get("service"), params.get("spanKind")).await?;
    listing(found.into_iter().map(|(name, kind)| json!({ "name": name, "spanKind": kind })))
}

pub async fn dependencies(querier: Querier, params: Params) -> Reply {
    let end = params.read_as("endTs", MILLIS)?.unwrap_or_else(|| querier.backend.now().millis());
    let start = end.saturating_sub(params.read_as("lookback", LOOKBACK)?.unwrap_or(DAY_MILLIS));
    let time = TimeRange::inclusive(Timestamp::from_millis(start), Timestamp::from_millis(end));
    let service = params.get("service");
    let calls = querier.dependencies(time).await?.into_iter().filter(|((parent, child), _)| {
        service.is_none_or(|service| service == parent || service == child)
    });
    listing(calls.map(
        |((parent, child), count)| json!({ "parent": parent, "child": child, "callCount": count }),
    ))
}

/// The reply, and whether it has any trace.
async fn traces(querier: &Querier, ids: &[TraceId]) -> Result<(Response, bool)> {
    let found = querier.fetch(ids).await?;
    let mut body = String::from("{\"data\":[");
    for (position, (id, trace)) in found.iter().enumerate() {
        body.push_str(if position == 0 { "" } else { "," });
        model::push_trace(&mut body, &querier.query, id, trace.clone()).await?;
    }
    // What was found is in the order of `ids`.
    let mut found_ids = found.iter().map(|(id, _)| id).peekable();
    let missing = ids.iter().unique().filter(|id| found_ids.next_if_eq(id).is_none());
    let errors = missing.map(|id| json!({ "msg": NOT_FOUND, "traceID": model::trace_id(id) }));
    let errors = json!(Some(errors.collect_vec()).filter(|errors| !errors.is_empty()));
    body += &format!("],\"total\":0,\"limit\":0,\"offset\":0,\"errors\":{errors}}}");
    Ok((json_reply(body), !found.is_empty()))
}

pub async fn trace(querier: Querier, Path(id): Path<String>, params: Params) -> Reply {
    // These are hints to Jaeger, and a trace is found here without them.
    params.read_as("start", MICROS).and(params.read_as("end", MICROS))?;
    match traces(&querier, &[trace_id(&id)?]).await? {
        (reply, true) => Ok(reply),
        _ => Err(Failure(StatusCode::NOT_FOUND, NOT_FOUND.into())),
    }
}

pub async fn search(querier: Querier, params: Params) -> Reply {
    let mut ids: Vec<_> = params.all("traceID").map(trace_id).try_collect()?;
    if ids.is_empty() {
        ids = criteria(&params, querier.backend.now())?.find(&querier).await?;
    }
    Ok(traces(&querier, &ids).await?.0)
}

fn criteria(params: &Params, now: Timestamp) -> Result<Criteria<'_>> {
    let mut tags = Vec::new();
    for tag in params.all("tag") {
        let (key, value) = tag.split_once(':').ok_or_else(|| {
            Error::Invalid(format!(
                "malformed 'tag' parameter, expecting key:value, received: {tag}"
            ))
        })?;
        tags.push((key.into(), value.into()));
    }
    for text in params.all("tags").filter(|text| !text.is_empty()) {
        tags.extend(json_tags("tags", text)?);
    }
    let from_micros = |micros: i64| Timestamp(micros.saturating_mul(1_000));
    let start = params.read_as("start", MICROS)?.map(from_micros);
    let start = start.unwrap_or_else(|| Timestamp::from_millis(now.millis() - 2 * DAY_MILLIS));
    let end = params.read_as("end", MICROS)?.map_or(now, from_micros);
    let time = crate::api::time_range(start, end)?;
    Ok(Criteria {
        service: Some(params.get("service").ok_or_else(service_required)?),
        operation: params.get("operation"),
        tags,
        durations: duration_bounds(params, ["minDuration", "maxDuration"], Intrinsic::Duration)?,
        // The whole of the last microsecond counts.
        time: TimeRange { end: time.end.plus_nanos(999), ..time },
        limit: params.number("limit")?,
    })
}
