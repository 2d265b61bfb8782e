//! Selections as PromQL, LogQL, TraceQL and trace look-ups, and the replies as answers.

use std::collections::HashSet;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use crate::history::{Answer, Record, Scope, Selection, Signal};
use crate::send::{line, trace_id, unique_word};
use crate::series::{PADDING, shift};

const LISTING_LIMIT: usize = 100_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Form {
    Listing,
    Counts,
    Sums,
    Streams,
    /// A listing of an HA pair's second replica.
    Replica,
    /// The short-lived series, from each of Prometheus's three look-ups.
    Series,
    LabelValues,
    LabelNames,
}

/// A query over whole steps. A listing gives one answer, and the other forms one for each step.
#[derive(Clone, Copy, Debug)]
pub struct Query {
    pub selection: Selection,
    pub form: Form,
    pub step_ms: i64,
}

impl Query {
    /// The smallest query with steps of `step_ms` that covers both times.
    pub fn covering(
        signal: Signal,
        scope: Scope,
        form: Form,
        (first_ms, last_ms): (i64, i64),
        step_ms: i64,
    ) -> Self {
        let after_ms = (first_ms - 1) / step_ms * step_ms;
        let until_ms = (last_ms + step_ms - 1) / step_ms * step_ms;
        let mut selection = Selection { signal, scope, after_ms, until_ms, id: None };
        if let (Signal::Traces, Scope::Stream(_), Form::Listing) = (signal, scope, form) {
            selection.after_ms = 0;
            selection.until_ms = i64::MAX;
        }
        Self { selection, form, step_ms }
    }

    /// Seeks one line or span in all streams, which leans on the filters that prune files and blocks.
    pub fn seeking(signal: Signal, record: &Record, form: Form, step_ms: i64) -> Self {
        let mut query =
            Self::covering(signal, Scope::All, form, (record.time_ms, record.time_ms), step_ms);
        query.selection.id = Some(record.id);
        query
    }

    fn selector(&self) -> String {
        match (self.selection.signal, self.selection.id) {
            (Signal::Logs, Some(id)) => {
                format!(r#"{} |= "{}""#, self.streams_selector(), unique_word(id))
            }
            (Signal::Traces, Some(id)) => format!("{{span.n={id}}}"),
            _ => self.streams_selector(),
        }
    }

    fn streams_selector(&self) -> String {
        match (self.selection.signal, self.selection.scope) {
            (Signal::Metrics, Scope::All) => r#"{__name__=~"m.+"}"#.into(),
            (Signal::Metrics, Scope::Service(service)) => format!(r#"{{__name__="m{service}"}}"#),
            (Signal::Logs, Scope::All) => r#"{service_name=~".+"}"#.into(),
            (Signal::Logs, Scope::Service(service)) => format!(r#"{{service_name="{service}"}}"#),
            (Signal::Metrics, Scope::Stream(stream)) => format!(r#"{{stream="{stream}"}}"#),
            // Unlike `stream`, this is a label that OTLP can set too.
            (Signal::Logs, Scope::Stream(stream)) => format!(r#"{{container_name="{stream}"}}"#),
            (Signal::Exemplars, Scope::All) => r#"{__name__=~"e.+"}"#.into(),
            (Signal::Exemplars, Scope::Service(service)) => format!("e{service}"),
            (Signal::Exemplars, Scope::Stream(stream)) => format!(r#"{{origin="{stream}"}}"#),
            (Signal::Traces, Scope::All) => "{}".into(),
            (Signal::Traces, Scope::Service(service)) => {
                format!(r#"{{resource.service.name="{service}"}}"#)
            }
            (Signal::Traces, Scope::Stream(stream)) => format!(r#"{{span.stream="{stream}"}}"#),
        }
    }

    /// The path and its parameters.
    pub fn request(&self) -> (String, Vec<(&'static str, String)>) {
        let Selection { signal, scope, after_ms, until_ms, .. } = self.selection;
        let after = after_ms / 1000;
        let until = until_ms / 1000;
        let step = self.step_ms / 1000;
        let selector = self.selector();
        let range = |name, text: String, start: i64| {
            vec![
                (name, text),
                ("start", start.to_string()),
                ("end", until.to_string()),
                ("step", format!("{step}s")),
            ]
        };
        let stepped = |api: &str, text: String| match after + step == until {
            true => (format!("{api}/query"), vec![("query", text), ("time", until.to_string())]),
            false => (format!("{api}/query_range"), range("query", text, after + step)),
        };
        let traceql = |function| {
            (
                "/api/metrics/query_range".into(),
                range("q", format!("{selector} | {function}"), after),
            )
        };
        let limit = ("limit", LISTING_LIMIT.to_string());
        let look_up = |path: &str, name| {
            (
                path.into(),
                vec![
                    (name, selector.clone()),
                    ("start", after.to_string()),
                    ("end", (until + 1).to_string()),
                ],
            )
        };
        let unpadded = format!(r#"{},stream!="{PADDING}""#, selector.trim_end_matches('}'));
        let series_look_up = |path: &str| {
            let (path, mut parameters): (String, Vec<_>) = look_up(path, "match[]");
            parameters[0].1 = format!("{unpadded}}}");
            // Without a selector, a node may answer from its dictionaries alone.
            let is_bare = scope == Scope::All && self.form != Form::Series;
            (path, parameters.split_off(usize::from(is_bare)))
        };
        match (signal, self.form, scope) {
            (Signal::Exemplars, ..) => {
                let start = format!("{after}.001");
                let end = until.to_string();
                (
                    "/api/v1/query_exemplars".into(),
                    vec![("query", selector), ("start", start), ("end", end)],
                )
            }
            (_, Form::Series, _) => series_look_up("/api/v1/series"),
            (_, Form::LabelValues, _) => series_look_up("/api/v1/label/shift/values"),
            (_, Form::LabelNames, _) => series_look_up("/api/v1/labels"),
            (Signal::Metrics, Form::Streams, _) => {
                look_up("/api/v1/label/stream/values", "match[]")
            }
            (Signal::Logs, Form::Streams, _) => {
                look_up("/loki/api/v1/label/container_name/values", "query")
            }
            (Signal::Traces, Form::Streams, _) => {
                look_up("/api/v2/search/tag/span.stream/values", "q")
            }
            (Signal::Metrics, Form::Listing, _) | (_, Form::Replica, _) => {
                let replica = if self.form == Form::Replica { r#",__replica__="b""# } else { "" };
                let text = format!("{unpadded}{replica}}}[{}s]", until - after);
                ("/api/v1/query".into(), vec![("query", text), ("time", until.to_string())])
            }
            (Signal::Metrics, Form::Counts, _) => stepped(
                "/api/v1",
                format!("sum by (stream) (count_over_time({selector}[{step}s]))"),
            ),
            (Signal::Metrics, Form::Sums, _) => {
                stepped("/api/v1", format!("sum by (service) (sum_over_time({selector}[{step}s]))"))
            }
            (Signal::Logs, Form::Listing, _) => {
                let start = format!("{after_ms}000001");
                let end = format!("{until_ms}000001");
                (
                    "/loki/api/v1/query_range".into(),
                    vec![("query", selector), ("start", start), ("end", end), limit],
                )
            }
            (Signal::Logs, Form::Counts, _) => stepped(
                "/loki/api/v1",
                format!("sum by (container_name) (count_over_time({selector}[{step}s]))"),
            ),
            (Signal::Logs, Form::Sums, _) => stepped(
                "/loki/api/v1",
                format!(
                    "sum by (service_name) (sum_over_time({selector} | logfmt id | unwrap id [{step}s]))"
                ),
            ),
            (Signal::Traces, Form::Listing, Scope::Stream(stream)) => {
                (format!("/jaeger/api/traces/{}", trace_id(stream)), Vec::new())
            }
            (Signal::Traces, Form::Listing, _) => {
                let start = after.to_string();
                let end = (until + 1).to_string();
                (
                    "/api/search".into(),
                    vec![
                        ("q", selector),
                        ("start", start),
                        ("end", end),
                        ("spss", "0".into()),
                        limit,
                    ],
                )
            }
            (Signal::Traces, Form::Counts, _) => traceql("count_over_time() by (span.stream)"),
            (Signal::Traces, Form::Sums, _) => {
                traceql("sum_over_time(span.n) by (resource.service.name)")
            }
        }
    }

    pub fn is_trace_by_id(&self) -> bool {
        self.selection.until_ms == i64::MAX
    }

    pub fn answers(&self, body: &str) -> Result<Vec<(Selection, Answer)>> {
        let reply: Value = serde_json::from_str(body)?;
        let Selection { signal, after_ms, until_ms, .. } = self.selection;
        if self.form == Form::Streams {
            let values =
                items(&reply["data"]).chain(items(&reply["tagValues"]).map(|tag| &tag["value"]));
            return Ok(vec![(
                self.selection,
                Answer::Streams(
                    values.filter(|value| *value != PADDING).map(parsed).collect::<Result<_>>()?,
                ),
            )]);
        }
        if let Form::Series | Form::LabelValues | Form::LabelNames = self.form {
            return Ok(vec![(self.selection, Answer::Shifts(shifts(&reply, self.form)?))]);
        }
        if let Form::Listing | Form::Replica = self.form {
            let records = match signal {
                Signal::Metrics => samples(&reply, self.form == Form::Replica)?,
                Signal::Exemplars => exemplars(&reply)?,
                Signal::Logs => lines(&reply["data"]["result"])?,
                Signal::Traces if self.is_trace_by_id() => jaeger_spans(&reply)?,
                // A search shows the whole of each trace that matches, whatever the range.
                Signal::Traces => {
                    let is_in_range =
                        |span: &Record| after_ms < span.time_ms && span.time_ms <= until_ms;
                    found_spans(&reply)?.into_iter().filter(is_in_range).collect()
                }
            };
            return Ok(vec![(self.selection, Answer::Listing(records))]);
        }
        let points = if signal == Signal::Traces {
            traceql_points(&reply)?
        } else {
            prometheus_points(&reply)?
        };
        let steps = (after_ms..until_ms).step_by(self.step_ms as usize).map(|after_ms| {
            let until_ms = after_ms + self.step_ms;
            let totals = points
                .iter()
                .filter(|point| point.time_ms == until_ms)
                .map(|point| (point.group, point.total));
            let answer = if self.form == Form::Counts { Answer::Counts } else { Answer::Sums }(
                totals.collect(),
            );
            (Selection { after_ms, until_ms, ..self.selection }, answer)
        });
        Ok(steps.collect())
    }
}

struct Point {
    group: u32,
    time_ms: i64,
    total: u64,
}

/// Protobuf's JSON leaves empty lists out.
pub fn items(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().into_iter().flatten()
}

pub fn parsed<T: FromStr>(value: &Value) -> Result<T> {
    let number = value.as_str().map_or_else(|| value.to_string().parse(), str::parse);
    number.ok().with_context(|| format!("{value} is not a number"))
}

pub fn whole(value: &Value) -> Result<u64> {
    let number: f64 = parsed(value)?;
    ensure!(number >= 0.0 && number.fract() == 0.0, "{value} is not a whole number");
    Ok(number as u64)
}

/// A float, or the number that every part of a histogram holds.
fn amount(value: &Value) -> Result<u64> {
    let Some(sum) = value.get("sum") else { return whole(value) };
    let is_whole = value["count"] == *sum && value["buckets"] == json!([[0, "1", "2", sum]]);
    ensure!(is_whole, "no such histogram was sent: {value}");
    whole(sum)
}

fn points_of(series: &Value) -> impl Iterator<Item = &Value> {
    let many = items(&series["values"]).chain(items(&series["histograms"]));
    many.chain(series.get("value")).chain(series.get("histogram"))
}

pub fn seconds_to_ms(value: &Value) -> Result<i64> {
    Ok((parsed::<f64>(value)? * 1000.0).round() as i64)
}

fn exact_ms(value: &Value, units_in_ms: i64) -> Result<i64> {
    let time: i64 = parsed(value)?;
    ensure!(time % units_in_ms == 0, "no record was sent with the time {time}");
    Ok(time / units_in_ms)
}

fn shifts(reply: &Value, form: Form) -> Result<Vec<i64>> {
    let numbers = items(&reply["data"]).filter_map(|item| match form {
        Form::Series => item["shift"].as_str(),
        Form::LabelNames => item.as_str()?.strip_prefix("shift_"),
        _ => item.as_str(),
    });
    Ok(numbers.map(str::parse).collect::<Result<_, _>>()?)
}

fn exemplars(reply: &Value) -> Result<Vec<Record>> {
    let mut records = Vec::new();
    for series in items(&reply["data"]) {
        let stream = parsed(&series["seriesLabels"]["origin"])?;
        for exemplar in items(&series["exemplars"]) {
            let id = whole(&exemplar["value"])?;
            ensure!(
                exemplar["labels"] == json!({"request": unique_word(id)}),
                "{exemplar} was never sent"
            );
            records.push(Record { stream, time_ms: seconds_to_ms(&exemplar["timestamp"])?, id });
        }
    }
    Ok(records)
}

fn samples(reply: &Value, names_replica: bool) -> Result<Vec<Record>> {
    let mut records = Vec::new();
    let mut seen = HashSet::new();
    for series in items(&reply["data"]["result"]) {
        let labels = &series["metric"];
        ensure!(seen.insert(labels.to_string()), "{labels} is listed twice");
        ensure!(labels.get("__replica__").is_some() == names_replica, "{labels} is merged wrongly");
        let named_shift = labels.get("shift").map(parsed).transpose()?;
        let stream = parsed(&series["metric"]["stream"])?;
        for point in points_of(series) {
            let time_ms = seconds_to_ms(&point[0])?;
            ensure!(shift(stream, time_ms) == named_shift, "{point} is not of {labels}");
            records.push(Record { stream, time_ms, id: amount(&point[1])? });
        }
    }
    Ok(records)
}

pub fn lines(streams: &Value) -> Result<Vec<Record>> {
    let mut records = Vec::new();
    for result in items(streams) {
        let stream = parsed(&result["stream"]["container_name"])?;
        for entry in items(&result["values"]) {
            let id = entry[1].as_str().and_then(|text| text.split(['=', ' ']).nth(1)?.parse().ok());
            let id = id
                .filter(|id| entry[1] == line(*id))
                .with_context(|| format!("{entry} was never sent"))?;
            records.push(Record { stream, time_ms: exact_ms(&entry[0], 1_000_000)?, id });
        }
    }
    ensure!(records.len() < LISTING_LIMIT, "the listing reached its limit");
    Ok(records)
}

fn span(trace_id: &Value, span_id: &Value, time_ms: i64) -> Result<Record> {
    let stream =
        trace_id.as_str().and_then(|id| id.strip_prefix("fa")).context("a foreign trace id")?;
    let id = u64::from_str_radix(span_id.as_str().context("no span id")?, 16)?;
    Ok(Record { stream: u32::from_str_radix(stream, 16)?, time_ms, id })
}

fn jaeger_spans(reply: &Value) -> Result<Vec<Record>> {
    let spans = items(&reply["data"]).flat_map(|trace| items(&trace["spans"]));
    spans
        .map(|found| {
            span(&found["traceID"], &found["spanID"], exact_ms(&found["startTime"], 1000)?)
        })
        .collect()
}

fn found_spans(reply: &Value) -> Result<Vec<Record>> {
    let mut records = Vec::new();
    for trace in items(&reply["traces"]) {
        for found in items(&trace["spanSets"]).flat_map(|set| items(&set["spans"])) {
            records.push(span(
                &trace["traceID"],
                &found["spanID"],
                exact_ms(&found["startTimeUnixNano"], 1_000_000)?,
            )?);
        }
    }
    Ok(records)
}

fn prometheus_points(reply: &Value) -> Result<Vec<Point>> {
    let mut points = Vec::new();
    for series in items(&reply["data"]["result"]) {
        let label = series["metric"].as_object().and_then(|labels| labels.values().next());
        let label = label.context("a series with no label")?;
        if label == PADDING {
            continue;
        }
        let group = parsed(label)?;
        for point in points_of(series) {
            points.push(Point {
                group,
                time_ms: seconds_to_ms(&point[0])?,
                total: amount(&point[1])?,
            });
        }
    }
    Ok(points)
}

fn traceql_points(reply: &Value) -> Result<Vec<Point>> {
    let mut points = Vec::new();
    for series in items(&reply["series"]) {
        let group = parsed(&series["labels"][0]["value"]["stringValue"])?;
        for sample in items(&series["samples"]) {
            let total = sample.get("value").map_or(Ok(0), whole)?;
            points.push(Point { group, time_ms: parsed(&sample["timestampMs"])?, total });
        }
    }
    Ok(points)
}
