//! Tempo's metrics queries, over a range of steps or as one value.

use std::fmt::Write;

use serde_json::json;
use treering_core::{Error, Result, Timestamp};
use treering_eval::times::{PROMETHEUS_DURATION, SECONDS_OR_GO_DURATION, TEMPO_TIME};
use treering_eval::{
    http::{Params, json_reply},
    is_absent,
    json::push_list,
};

use super::{
    Reply, options,
    otlp_json::{float, labels},
    push_array, time_range, usage,
};
use crate::{
    task::{Querier, Series, Steps},
    value::{Datum, Literal, Value},
};

const MILLISECOND: i64 = 1_000_000;
const SECOND: i64 = 1_000 * MILLISECOND;
const DEFAULT_EXEMPLARS: usize = 100;
const DEFAULT_POINTS: i64 = 240;

fn bounds(params: &Params, now: Timestamp) -> Result<(Timestamp, Timestamp)> {
    let since = params.read_as("since", PROMETHEUS_DURATION)?.unwrap_or(3_600 * SECOND);
    let end = params.read_as("end", TEMPO_TIME)?.unwrap_or(now);
    let start =
        params.read_as("start", TEMPO_TIME)?.unwrap_or_else(|| end.min(now).plus_nanos(-since));
    time_range(start, end).map(|_| (start, end))
}

/// A round step that gives at least [`DEFAULT_POINTS`].
fn default_step_nanos(range_nanos: i64) -> i64 {
    let exact = range_nanos / DEFAULT_POINTS;
    let units = [3_600, 300, 60, 15, 5].map(|seconds| seconds * SECOND);
    let finest = if range_nanos < 60 * SECOND { 50 * MILLISECOND } else { SECOND };
    let unit = units.into_iter().find(|&unit| exact > unit).unwrap_or(finest);
    (exact / unit).max(1) * unit
}

async fn measure(
    querier: &Querier,
    params: &Params,
    steps: Steps,
    shows_exemplars: bool,
) -> Result<Vec<Series>> {
    let text = params.get("q").or(params.get("query")).unwrap_or_default();
    params.refuse(options::OF_METRICS)?;
    let most_series = params.number::<usize>("maxSeries")?.filter(|&most| most > 0);
    let root = options::parse_query(text, querier.query.limits())?;
    let exemplars = match root.hint("exemplars") {
        _ if !shows_exemplars => 0,
        Some(Literal::Bool(false)) => 0,
        Some(&Literal::Int(count)) => count.try_into().unwrap_or(0),
        _ => params.number("exemplars")?.filter(|&count| count > 0).unwrap_or(DEFAULT_EXEMPLARS),
    };
    let Some(metrics) = root.metrics else {
        return Err(Error::Invalid("not a metrics query: end it with one such as | rate()".into()));
    };
    let series = querier.measure(root.pipeline, metrics, steps, exemplars).await?;
    // Tempo would return some of them, and no answer here is partial.
    if most_series.is_some_and(|most| series.len() > most) {
        return Err(Error::Limit(format!(
            "the query has {} series, more than maxSeries",
            series.len()
        )));
    }
    Ok(series)
}

pub async fn range(querier: Querier, params: Params) -> Reply {
    let (start, end) = bounds(&params, querier.backend.now())?;
    let step = params.read_as("step", SECONDS_OR_GO_DURATION)?;
    let step = step.unwrap_or_else(|| default_step_nanos(end.0.saturating_sub(start.0)));
    let steps = Steps::aligned(start, end, step)?;
    let mut body = String::from("{\"series\":");
    push_list(
        &mut body,
        ["[", "]"],
        measure(&querier, &params, steps, true).await?,
        |out, series| {
            _ = write!(out, "{{\"labels\":{},\"samples\":", labels(&series.labels));
            let points = steps.grid.times().zip(series.values).filter(|point| !is_absent(point.1));
            push_list(out, ["[", "]"], points, |out, (time, value)| {
                let millis = Timestamp(time).millis();
                let value = float(value);
                _ = write!(out, "{{\"timestampMs\":\"{millis}\",\"value\":{value}}}");
            });
            out.push_str(",\"exemplars\":");
            let exemplars = series.exemplars.iter().map(|exemplar| {
                let id = Datum::from(Value::TraceId(exemplar.trace_id));
                json!({
                    "labels": labels(&[("trace:id", id)]),
                    "value": float(exemplar.value),
                    "timestampMs": exemplar.time.millis().to_string(),
                })
            });
            push_array(out, exemplars);
            out.push('}');
        },
    );
    Ok(json_reply(format!("{body},\"metrics\":{}}}", usage(&querier))))
}

pub async fn instant(querier: Querier, params: Params) -> Reply {
    let (start, end) = bounds(&params, querier.backend.now())?;
    let series = measure(&querier, &params, Steps::instant(start, end), false).await?;
    let mut body = String::from("{\"series\":");
    let one = |s: &Series| json!({ "labels": labels(&s.labels), "value": float(s.values[0]) });
    push_array(&mut body, series.iter().map(one));
    Ok(json_reply(format!("{body},\"metrics\":{}}}", usage(&querier))))
}
