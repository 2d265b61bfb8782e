//! Instant and range queries, and their results as JSON.

use std::time::Duration;

use treering_core::{Labels, Result};
use treering_eval::{
    Pacer,
    http::warning_of_holes,
    json::{labels_json_bytes, open_series, push_list, push_point, push_string, push_time},
    text::push_float,
};
use treering_metrics::REPLICA_LIST_LABEL;

use super::{
    Call, invalid,
    reply::{Failure, Reply},
};
use crate::{Answer, Data, Histogram, Points, Timing, Value, evaluate, replica_list, syntax};

/// What one point of a rate takes as JSON. Few take more.
const POINT_BYTES: usize = 37;
/// About how much longer a histogram is as JSON than in memory.
const TEXT_PER_BYTE: usize = 4;

pub(super) async fn instant(call: Call) -> Result<Reply, Failure> {
    let time = call.time("time")?.unwrap_or_else(|| call.backend.now().millis());
    run(call, Timing::instant(time)).await
}

pub(super) async fn range(call: Call) -> Result<Reply, Failure> {
    let required = |name, value: Option<i64>| value.ok_or_else(|| invalid(name, "it is required"));
    let start = required("start", call.time("start")?)?;
    let end = required("end", call.time("end")?)?;
    let step = required("step", call.millis("step")?)?;
    run(call, Timing::range(start, end, step)).await
}

pub(super) async fn format(call: Call) -> Result<Reply, Failure> {
    Ok(Reply::of(&call.expression()?.pretty()))
}

impl Call {
    fn millis(&self, name: &str) -> Result<Option<i64>> {
        Ok(self
            .params
            .read_as(name, treering_eval::times::SECONDS_OR_PROMETHEUS_DURATION)?
            .map(|nanos| nanos / 1_000_000))
    }

    fn text(&self) -> &str {
        self.params.get("query").unwrap_or_default()
    }

    /// The query, where only its form matters. Any timing will do that keeps durations positive.
    pub(super) fn expression(&self) -> Result<syntax::Expr> {
        let timing = Timing::range(0, 3_600_000, 60_000);
        syntax::parse(self.text(), timing, self.query.limits())
            .map_err(|error| invalid("query", error))
    }
}

async fn run(call: Call, mut timing: Timing) -> Result<Reply, Failure> {
    timing.lookback =
        call.millis("lookback_delta")?.filter(|&millis| millis > 0).unwrap_or(timing.lookback);
    let limit = call.limit()?;
    let timeout = call.millis("timeout")?.map(|millis| Duration::from_millis(millis.max(0) as u64));
    let reply = tokio::time::timeout(timeout.unwrap_or(Duration::MAX), reply(&call, timing, limit));
    Ok(reply.await.map_err(|_| Failure::TimedOut)??)
}

async fn reply(call: &Call, timing: Timing, limit: usize) -> Result<Reply> {
    let Answer { mut data, mut warnings, infos } =
        evaluate(&*call.backend, &call.query, call.text(), timing).await?;
    match &mut data {
        _ if call.text().contains(REPLICA_LIST_LABEL) => {}
        Data::Vector(all) => replica_list::hide(all, |sample| &mut sample.0),
        Data::Matrix(all) => replica_list::hide(all, |series| &mut series.labels),
        Data::Scalar(_) | Data::String(_) => {}
    }
    warnings.splice(..0, warning_of_holes(&call.query.stats()));
    let mut reply = Reply { warnings, infos, ..Reply::new() };
    let point_bytes = |value: &Value| POINT_BYTES + TEXT_PER_BYTE * value.heap_bytes();
    let (kind, bytes) = match &mut data {
        Data::Scalar(_) => ("scalar", 0),
        Data::String(_) => ("string", 0),
        Data::Vector(all) => {
            reply.truncate(all, limit);
            let each = all.iter().map(|(labels, value)| series_bytes(labels) + point_bytes(value));
            ("vector", each.sum())
        }
        Data::Matrix(all) => {
            reply.truncate(all, limit);
            let points = all.iter().flat_map(|series| &series.points);
            let labels = all.iter().map(|series| series_bytes(&series.labels));
            ("matrix", points.map(|point| point_bytes(&point.1)).chain(labels).sum())
        }
    };
    reply.reserve(&call.query, bytes)?;
    reply.body.extend(["{\"resultType\":\"", kind, "\",\"result\":"]);
    push_result(&mut reply.body, data, timing.start).await;
    reply.body.push('}');
    Ok(reply)
}

/// About what a series takes as JSON, without its points.
fn series_bytes(labels: &Labels) -> usize {
    labels_json_bytes(labels) + r#"{"metric":,"value":},"#.len()
}

async fn push_result(out: &mut String, data: Data, time: i64) {
    match data {
        Data::Scalar(value) => push_point(out, time, value),
        Data::String(text) => push_timed(out, time, |out| push_string(out, &text)),
        Data::Vector(all) => {
            push_series(out, all, |out, (labels, value)| {
                open_series(out, &labels);
                out.push_str(if matches!(value, Value::Float(_)) {
                    ",\"value\":"
                } else {
                    ",\"histogram\":"
                });
                push_value(out, &(time, value));
                out.push('}');
                1
            })
            .await
        }
        Data::Matrix(all) => {
            push_series(out, all, |out, Points { labels, points }| {
                open_series(out, &labels);
                for (opening, floats) in [(",\"values\":[", true), (",\"histograms\":[", false)] {
                    let of_kind =
                        points.iter().filter(|point| matches!(point.1, Value::Float(_)) == floats);
                    if of_kind.clone().next().is_some() {
                        push_list(out, [opening, "]"], of_kind, push_value);
                    }
                }
                out.push('}');
                points.len()
            })
            .await
        }
    }
}

/// Appends a list of series. `push` says how many points it wrote.
async fn push_series<T>(out: &mut String, all: Vec<T>, push: impl Fn(&mut String, T) -> usize) {
    let mut pacer = Pacer::default();
    out.push('[');
    for (index, series) in all.into_iter().enumerate() {
        if index > 0 {
            out.push(',');
        }
        pacer.series(push(out, series)).await;
    }
    out.push(']');
}

fn push_timed(out: &mut String, time: i64, push: impl FnOnce(&mut String)) {
    out.push('[');
    push_time(out, time);
    out.push(',');
    push(out);
    out.push(']');
}

fn push_value(out: &mut String, (time, value): &(i64, Value)) {
    match value {
        Value::Float(value) => push_point(out, *time, *value),
        Value::Histogram(histogram) => push_timed(out, *time, |out| push_histogram(out, histogram)),
    }
}

fn push_histogram(out: &mut String, histogram: &Histogram) {
    out.push_str("{\"count\":\"");
    push_float(out, histogram.count);
    out.push_str("\",\"sum\":\"");
    push_float(out, histogram.sum);
    out.push('"');
    if histogram.buckets().next().is_some() {
        push_list(out, [",\"buckets\":[", "]"], histogram.buckets(), |out, bucket| {
            let opening = match histogram.includes_bounds(bucket) {
                (false, true) => "[0,",
                (true, false) => "[1,",
                (false, false) => "[2,",
                (true, true) => "[3,",
            };
            push_list(
                out,
                [opening, "]"],
                [bucket.lower, bucket.upper, bucket.count],
                |out, number| {
                    out.push('"');
                    push_float(out, number);
                    out.push('"');
                },
            );
        });
    }
    out.push('}');
}
