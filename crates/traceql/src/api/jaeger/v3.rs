//! Version 3 of Jaeger's API over HTTP, which returns OTLP.

use axum::{
    Json,
    extract::Path,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use itertools::Itertools;
use serde_json::json;
use treering_core::{Error, Result};
use treering_eval::{
    http::{Params, json_reply, status},
    times::RFC_3339,
};
use treering_traces::TraceId;

use super::{Criteria, json_tags};
use crate::{
    api::{otlp_json::Dialect, search::duration_bounds, time_range, trace_id},
    syntax::Intrinsic,
    task::Querier,
};

pub struct Failure(StatusCode, String);

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self(status(&error), error.to_string())
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let error = json!({ "httpCode": self.0.as_u16(), "message": self.1 });
        (self.0, Json(json!({ "error": error }))).into_response()
    }
}

type Reply = Result<Response, Failure>;

/// Each parameter has an older spelling with underscores. This gives it the newer one.
fn respelled(mut params: Params) -> Params {
    for (name, _) in &mut params.0 {
        while let Some(at) = name.find('_') {
            name.remove(at);
            name.get_mut(at..=at).map(str::make_ascii_uppercase);
        }
    }
    params
}

pub async fn services(querier: Querier) -> Reply {
    Ok(Json(json!({ "services": super::services(&querier).await? })).into_response())
}

pub async fn operations(querier: Querier, params: Params) -> Reply {
    let params = respelled(params);
    let found = super::operations(&querier, params.get("service"), params.get("spanKind")).await?;
    let named = found
        .into_iter()
        .map(|(name, kind)| (name, if kind.is_empty() { "internal" } else { kind }));
    let operations = named.unique().map(|(name, kind)| json!({ "name": name, "spanKind": kind }));
    let mut body = String::from("{\"operations\":");
    crate::api::push_array(&mut body, operations);
    Ok(json_reply(body + "}"))
}

async fn traces(querier: &Querier, ids: &[TraceId]) -> Reply {
    let found = querier.fetch(ids).await?;
    if found.is_empty() {
        return Err(Failure(StatusCode::NOT_FOUND, "No traces found".into()));
    }
    let mut body = String::from("{\"result\":{\"resourceSpans\":");
    let traces = found.into_iter().map(|(_, trace)| trace).collect_vec();
    Dialect::Otlp.push_traces(&mut body, &querier.query, &traces).await?;
    Ok(json_reply(body + "}}"))
}

pub async fn trace(querier: Querier, Path(id): Path<String>, params: Params) -> Reply {
    let params = respelled(params);
    params.read_as("startTime", RFC_3339).and(params.read_as("endTime", RFC_3339))?;
    traces(&querier, &[trace_id(&id)?]).await
}

/// The parts of a search that are honoured. Traces are always raw.
const SEARCH_PARTS: [&str; 10] = [
    "attributes",
    "durationMax",
    "durationMin",
    "numTraces",
    "operationName",
    "rawTraces",
    "searchDepth",
    "serviceName",
    "startTimeMax",
    "startTimeMin",
];

/// Without one of its parts, such as a filter, a search would find other traces than were asked for.
fn refuse_unknown_parts(params: &Params) -> Result<()> {
    for (name, value) in &params.0 {
        let Some(part) = name.strip_prefix("query.") else { continue };
        if part.starts_with("attributes[") {
            return Err(Error::Invalid("give query.attributes as a JSON object".into()));
        } else if !value.is_empty() && !SEARCH_PARTS.contains(&part) {
            return Err(Error::Invalid(format!("the parameter {name} is not supported")));
        }
    }
    Ok(())
}

pub async fn search(querier: Querier, params: Params) -> Reply {
    let params = respelled(params);
    refuse_unknown_parts(&params)?;
    let time = |name: &str| {
        let missing =
            || Error::Invalid("query.startTimeMin and query.startTimeMax are required".into());
        params.read_as(name, RFC_3339)?.ok_or_else(missing)
    };
    let tags = params.get("query.attributes").map(|text| json_tags("query.attributes", text));
    let durations = ["query.durationMin", "query.durationMax"];
    let criteria = Criteria {
        service: params.get("query.serviceName"),
        operation: params.get("query.operationName"),
        tags: tags.transpose()?.unwrap_or_default(),
        durations: duration_bounds(&params, durations, Intrinsic::Duration)?,
        time: time_range(time("query.startTimeMin")?, time("query.startTimeMax")?)?,
        limit: params.number("query.searchDepth")?.or(params.number("query.numTraces")?),
    };
    traces(&querier, &criteria.find(&querier).await?).await
}
