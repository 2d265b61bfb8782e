//! The query APIs' replies as tables.

use std::collections::HashMap;

use base64::{Engine, prelude::BASE64_STANDARD};
use comfy_table::Table;
use serde_json::Value;

use super::table;

const MILLISECOND_NANOS: i64 = 1_000_000;
/// Deeper spans are indented no further.
const MAX_INDENT: usize = 32;

type Row = Vec<String>;

/// `None` if the answer is empty.
pub fn tabulate(reply: &Value) -> Option<Table> {
    let result = &reply["data"]["result"];
    let (headings, rows): (&[&str], Vec<Row>) = match reply["data"]["resultType"].as_str() {
        Some("streams") => (&["TIME", "SERVICE", "LINE"], lines(result)),
        Some("scalar" | "string") => (&["TIME", "VALUE"], vec![point(result).into()]),
        Some(_) => (&["SERIES", "TIME", "VALUE"], items(result).flat_map(samples).collect()),
        None if reply["trace"].is_object() => {
            (&["START", "DURATION", "SPAN", "STATUS", "SERVICE", "NAME"], spans(&reply["trace"]))
        }
        None if reply["series"].is_array() => {
            (&["SERIES", "TIME", "VALUE"], items(&reply["series"]).flat_map(measures).collect())
        }
        None => (
            &["START", "DURATION", "TRACE", "SERVICE", "NAME"],
            items(&reply["traces"]).map(hit).collect(),
        ),
    };
    (!rows.is_empty()).then(|| table(headings, rows))
}

pub fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}

/// A value as text, with the characters that would command a terminal escaped.
pub fn plain(value: &Value) -> String {
    let text = match value {
        Value::Null => return String::new(),
        Value::String(text) => text,
        other => &other.to_string(),
    };
    let escape =
        |c: char| if c.is_control() { c.escape_default().collect() } else { String::from(c) };
    text.chars().map(escape).collect()
}

/// Protobuf's JSON has 64-bit numbers as strings.
fn integer(value: &Value) -> i64 {
    value.as_i64().or_else(|| value.as_str()?.parse().ok()).unwrap_or(0)
}

fn time(nanos: i64) -> String {
    let time = jiff::Timestamp::from_nanosecond(nanos.into());
    time.map_or_else(|_| nanos.to_string(), |time| format!("{time:.3}"))
}

fn series_name<'a>(labels: impl Iterator<Item = (&'a str, &'a Value)>) -> String {
    let (names, others): (Vec<_>, Vec<_>) = labels.partition(|(key, _)| *key == "__name__");
    let name = names.first().map(|(_, name)| plain(name)).unwrap_or_default();
    let pairs: Vec<_> = others.iter().map(|(key, value)| format!("{key}={value}")).collect();
    format!("{name}{{{}}}", plain(&pairs.join(", ").into()))
}

fn point(pair: &Value) -> [String; 2] {
    let millis = (pair[0].as_f64().unwrap_or(0.0) * 1000.0).round() as i64;
    let value = match &pair[1] {
        histogram @ Value::Object(_) => {
            format!("count {}, sum {}", plain(&histogram["count"]), plain(&histogram["sum"]))
        }
        value => plain(value),
    };
    [time(millis.saturating_mul(MILLISECOND_NANOS)), value]
}

fn samples(series: &Value) -> Vec<Row> {
    let labels = series["metric"].as_object().into_iter().flatten();
    let name = series_name(labels.map(|(key, value)| (key.as_str(), value)));
    let instant = series.get("value").or(series.get("histogram"));
    let points = items(&series["values"]).chain(items(&series["histograms"])).chain(instant);
    points.map(point).map(|[time, value]| vec![name.clone(), time, value]).collect()
}

fn lines(streams: &Value) -> Vec<Row> {
    let mut entries: Vec<_> = items(streams)
        .flat_map(|stream| items(&stream["values"]).map(move |entry| (stream, entry)))
        .collect();
    entries.sort_by_key(|(_, entry)| std::cmp::Reverse(integer(&entry[0])));
    let row = |(stream, entry): (&Value, &Value)| {
        vec![time(integer(&entry[0])), plain(&stream["stream"]["service_name"]), plain(&entry[1])]
    };
    entries.into_iter().map(row).collect()
}

/// OTLP's list of keys and typed values.
fn attributes(list: &Value) -> impl Iterator<Item = (&str, &Value)> {
    items(list).filter_map(|pair| {
        Some((pair["key"].as_str()?, pair["value"].as_object()?.values().next()?))
    })
}

fn measures(series: &Value) -> Vec<Row> {
    let name = series_name(attributes(&series["labels"]));
    let instant = series.get("value").map(|value| vec![name.clone(), String::new(), plain(value)]);
    let row = |sample: &Value| {
        let nanos = integer(&sample["timestampMs"]).saturating_mul(MILLISECOND_NANOS);
        vec![name.clone(), time(nanos), plain(&sample["value"])]
    };
    items(&series["samples"]).map(row).chain(instant).collect()
}

fn hit(trace: &Value) -> Row {
    let start = time(integer(&trace["startTimeUnixNano"]));
    let texts = ["traceID", "rootServiceName", "rootTraceName"].map(|name| plain(&trace[name]));
    [start, format!("{}ms", integer(&trace["durationMs"]))].into_iter().chain(texts).collect()
}

/// In order of their start, each indented under the parent that began before it.
fn spans(trace: &Value) -> Vec<Row> {
    let mut spans = Vec::new();
    for resource in items(&trace["resourceSpans"]) {
        let service =
            attributes(&resource["resource"]["attributes"]).find(|(key, _)| *key == "service.name");
        let of_resource = items(&resource["scopeSpans"]).flat_map(|scope| items(&scope["spans"]));
        spans.extend(of_resource.map(|span| (integer(&span["startTimeUnixNano"]), service, span)));
    }
    spans.sort_by_key(|&(start, ..)| start);
    let mut depths = HashMap::<String, usize>::new();
    let row = |(start, service, span): (i64, Option<(&str, &Value)>, &Value)| {
        let id = plain(&span["spanId"]);
        let depth = depths.get(&plain(&span["parentSpanId"])).map_or(0, |depth| depth + 1);
        depths.insert(id.clone(), depth);
        let nanos = integer(&span["endTimeUnixNano"]).saturating_sub(start);
        vec![
            time(start),
            format!("{:.3}ms", nanos as f64 / MILLISECOND_NANOS as f64),
            BASE64_STANDARD.decode(&id).map_or(id, hex::encode),
            plain(&span["status"]["code"]).trim_start_matches("STATUS_CODE_").to_lowercase(),
            service.map(|(_, name)| plain(name)).unwrap_or_default(),
            "  ".repeat(MAX_INDENT.min(depth)) + &plain(&span["name"]),
        ]
    };
    spans.into_iter().map(row).collect()
}
