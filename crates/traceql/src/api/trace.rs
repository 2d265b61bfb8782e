//! Tempo's trace by id. `start` and `end` are only hints to Tempo, so the trace is always whole.

use axum::{
    extract::Path,
    http::{
        HeaderMap, StatusCode,
        header::{ACCEPT, CONTENT_TYPE},
    },
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use prost::Message;
use treering_core::Result;
use treering_core::Timestamp;
use treering_eval::http::Params;
use treering_eval::http::json_reply;

use super::{Reply, options, otlp_json::Dialect, trace_id, usage};
use crate::task::Querier;

const PROTOBUF: &str = "application/protobuf";

/// Tempo's `TraceByIDResponse`. Its `Trace` has the same encoding as OTLP's `TracesData`.
#[derive(Message)]
struct TraceByIdResponse {
    #[prost(bytes = "bytes", optional, tag = "1")]
    trace: Option<Bytes>,
    #[prost(message, optional, tag = "2")]
    metrics: Option<()>,
}

fn wants_protobuf(headers: &HeaderMap) -> bool {
    headers.get_all(ACCEPT).iter().any(|value| value.to_str().is_ok_and(|v| v.contains(PROTOBUF)))
}

async fn fetch(querier: &Querier, id: &str) -> Result<Option<Bytes>> {
    Ok(querier.fetch(&[trace_id(id)?]).await?.pop().map(|(_, trace)| trace))
}

async fn as_json(querier: &Querier, trace: Bytes, [before, after]: [&str; 2]) -> Result<Response> {
    let mut body = before.to_owned();
    Dialect::Tempo.push_traces(&mut body, &querier.query, &[trace]).await?;
    Ok(json_reply(body + after))
}

/// The range is only a hint to Tempo, and a trace is found here without it.
fn check_time_range(params: &Params) -> Result<()> {
    match super::bounds_in_seconds::<i64>(params)? {
        // Times past the year 2262 all read as the last one.
        [Some(start), Some(end)] if start < Timestamp::MAX => {
            super::time_range(start, end).map(drop)
        }
        _ => Ok(()),
    }
}

pub async fn v1(
    querier: Querier,
    Path(id): Path<String>,
    headers: HeaderMap,
    params: Params,
) -> Reply {
    check_time_range(&params)?;
    params.refuse(options::OF_TRACE_BY_ID)?;
    let Some(trace) = fetch(&querier, &id).await? else {
        return Ok((StatusCode::NOT_FOUND, "trace not found").into_response());
    };
    if wants_protobuf(&headers) {
        return Ok(([(CONTENT_TYPE, PROTOBUF)], trace).into_response());
    }
    Ok(as_json(&querier, trace, ["{\"batches\":", "}"]).await?)
}

/// An unknown id gives an empty trace: Grafana takes a 404 to mean that this route is missing.
pub async fn v2(
    querier: Querier,
    Path(id): Path<String>,
    headers: HeaderMap,
    params: Params,
) -> Reply {
    check_time_range(&params)?;
    params.refuse(options::OF_TRACE_BY_ID)?;
    let trace = fetch(&querier, &id).await?.unwrap_or_default();
    if wants_protobuf(&headers) {
        let response = TraceByIdResponse { trace: Some(trace), metrics: Some(()) };
        return Ok(([(CONTENT_TYPE, PROTOBUF)], response.encode_to_vec()).into_response());
    }
    let after = format!("}},\"metrics\":{}}}", usage(&querier));
    if trace.is_empty() {
        return Ok(json_reply(format!("{{\"trace\":{{{after}")));
    }
    Ok(as_json(&querier, trace, ["{\"trace\":{\"resourceSpans\":", &after]).await?)
}
