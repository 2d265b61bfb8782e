//! `query`, `query_range` and `format_query`.

use axum::{
    http::StatusCode,
    response::{IntoResponse, Response},
};
use serde_json::json;
use treering_core::{Error, Result};
use treering_eval::times::{LOKI_TIME, SECONDS_OR_PROMETHEUS_DURATION};
use treering_eval::{
    Column, Grid, Series,
    http::{json_reply, warning_of_holes},
    json::{Unit, push_matrix, push_point, push_vector},
};

use super::{Request, logcli, streams};
use crate::{
    evaluate::answer,
    syntax::{self, Expr, Metric},
    worker::Entries,
};

/// About the text of one point in a reply.
const POINT_BYTES: usize = 32;

pub async fn instant(request: Request) -> Result<String> {
    let time = request.params.read_as("time", LOKI_TIME)?.unwrap_or_else(|| request.backend.now());
    match syntax::parse(request.text(), request.query.limits())? {
        Expr::Logs(_) => Err(Error::Invalid(
            "log queries are not supported as an instant query type, \
             please change your query to a range query type"
                .into(),
        )),
        Expr::Metric(Metric::Scalar(value)) => {
            Ok(reply(&request, "scalar", 1, |out| push_point(out, time.millis(), value)))
        }
        Expr::Metric(metric) => {
            let series = answer(request.source(), &metric, Grid::instant(time.0)).await?;
            Ok(vector(&request, &series, time.0))
        }
    }
}

pub async fn range(request: Request) -> Result<String> {
    let interval = request.params.read_as("interval", SECONDS_OR_PROMETHEUS_DURATION)?.unwrap_or(0);
    if interval < 0 {
        return Err(Error::Invalid("interval must be >= 0".into()));
    }
    let logs = match syntax::parse(request.text(), request.query.limits())? {
        Expr::Logs(logs) => logs,
        Expr::Metric(metric) => {
            let grid = request.grid()?;
            return matrix(&request, &answer(request.source(), &metric, grid).await?, grid);
        }
    };
    let time = request.time_with_step()?;
    let order = request.order()?;
    let limit = request.entry_limit("limit")?;
    let task = Entries { logs, time, order, limit };
    let entries = match interval {
        0 if request.is_from_logcli => logcli::page(task, request.source()).await?,
        0 => task.fetch(request.source()).await?,
        _ => task.fetch_spaced(request.source(), interval).await?,
    };
    Ok(reply(&request, "streams", entries.len(), |out| {
        streams::push(out, &entries, request.categorizes)
    }))
}

pub async fn format(request: Request) -> Response {
    match syntax::parse(request.text(), request.query.limits()) {
        Ok(expr) => json_reply(json!({"status": "success", "data": expr.to_string()}).to_string()),
        Err(error) => {
            let body = json!({"status": "invalid-query", "error": error.to_string()});
            (StatusCode::BAD_REQUEST, json_reply(body.to_string())).into_response()
        }
    }
}

pub fn vector(request: &Request, series: &[Series], time: i64) -> String {
    reply(request, "vector", series.len(), |out| push_vector(out, series, time, Unit::Nanos))
}

pub fn matrix(request: &Request, series: &[Series], grid: Grid) -> Result<String> {
    let points = |series: &Series| (0..grid.len).filter(|&step| series.values.has(step)).count();
    request.query.charge(series.iter().map(points).sum::<usize>() * POINT_BYTES)?;
    Ok(reply(request, "matrix", series.len(), |out| push_matrix(out, series, grid, Unit::Nanos)))
}

fn reply(
    request: &Request,
    kind: &str,
    returned: usize,
    result: impl FnOnce(&mut String),
) -> String {
    let warnings = warning_of_holes(&request.query.stats())
        .map(|warning| format!(r#""warnings":{},"#, json!([warning])));
    let warnings = warnings.unwrap_or_default();
    let mut out = format!(r#"{{"status":"success",{warnings}"data":{{"resultType":"{kind}","#);
    // Grafana's parser streams, so the flags must come before the result.
    if kind == "streams" && request.categorizes {
        out.push_str(r#""encodingFlags":["categorize-labels"],"#);
    }
    out.push_str(r#""result":"#);
    result(&mut out);
    let stats = request.query.shown_stats().unwrap_or_default();
    let seconds = request.started.elapsed().as_secs_f64();
    let per_second = |count: u64| (count as f64 / seconds.max(1e-6)) as u64;
    let summary = json!({"summary": {
        "execTime": seconds,
        "totalLinesProcessed": stats.records_scanned,
        "totalBytesProcessed": stats.bytes_fetched,
        "linesProcessedPerSecond": per_second(stats.records_scanned),
        "bytesProcessedPerSecond": per_second(stats.bytes_fetched),
        "totalEntriesReturned": returned,
    }});
    out.extend([r#","stats":"#, &summary.to_string(), "}}"]);
    out
}
