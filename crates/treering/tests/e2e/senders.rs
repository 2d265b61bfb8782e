//! Small write requests in each protocol, and counts of what they stored.

use prost::Message;
use reqwest::{StatusCode, blocking::RequestBuilder};
use serde_json::{Value, json};

use crate::harness::{HTTP, eventually, get_json, only_value, promql};

#[derive(Clone, Message)]
pub struct WriteRequest {
    #[prost(message, repeated, tag = "1")]
    pub series: Vec<Series>,
}

#[derive(Clone, Message)]
pub struct Series {
    #[prost(message, repeated, tag = "1")]
    pub labels: Vec<Label>,
    #[prost(message, repeated, tag = "2")]
    pub samples: Vec<Sample>,
}

#[derive(Clone, Message)]
pub struct Label {
    #[prost(bytes, tag = "1")]
    pub name: Vec<u8>,
    #[prost(bytes, tag = "2")]
    pub value: Vec<u8>,
}

#[derive(Clone, Message)]
pub struct Sample {
    #[prost(double, tag = "1")]
    pub value: f64,
    #[prost(int64, tag = "2")]
    pub millis: i64,
}

pub fn series(labels: &[(&str, &str)], samples: &[(i64, f64)]) -> Series {
    Series {
        labels: labels
            .iter()
            .map(|&(name, value)| Label { name: name.into(), value: value.into() })
            .collect(),
        samples: samples.iter().map(|&(millis, value)| Sample { value, millis }).collect(),
    }
}

pub fn snappy(bytes: &[u8]) -> Vec<u8> {
    snap::raw::Encoder::new().compress_vec(bytes).unwrap()
}

pub fn remote_write(url: &str, series: Vec<Series>) -> RequestBuilder {
    HTTP.post(format!("{url}/api/v1/write"))
        .header("content-type", "application/x-protobuf")
        .header("content-encoding", "snappy")
        .body(snappy(&WriteRequest { series }.encode_to_vec()))
}

pub fn nanos(millis: i64) -> String {
    format!("{millis}000000")
}

pub fn loki_push(url: &str, streams: Value) -> RequestBuilder {
    HTTP.post(format!("{url}/loki/api/v1/push")).json(&json!({"streams": streams}))
}

pub fn span(service: &str, trace: u64, millis: i64) -> Value {
    json!({
        "resource": {"attributes": [{"key": "service.name", "value": {"stringValue": service}}]},
        "scopeSpans": [{"spans": [{
            "traceId": format!("{trace:032x}"), "spanId": "00000000000000aa", "name": "work", "kind": 2,
            "startTimeUnixNano": nanos(millis), "endTimeUnixNano": nanos(millis + 5),
        }]}],
    })
}

pub fn otlp_spans(url: &str, resource_spans: Vec<Value>) -> RequestBuilder {
    HTTP.post(format!("{url}/v1/traces")).json(&json!({"resourceSpans": resource_spans}))
}

/// Sends a request as an agent does, again after each 503, and returns the final answer.
pub fn deliver(request: RequestBuilder) -> (u16, String) {
    eventually("an answer other than 503", || {
        let response = request.try_clone().unwrap().send().unwrap();
        let status = response.status();
        (status != StatusCode::SERVICE_UNAVAILABLE)
            .then(|| (status.as_u16(), response.text().unwrap()))
    })
}

/// Writes one sample, line and span for each id, all at one time.
pub fn write_all_signals(url: &str, ids: std::ops::Range<u64>, millis: i64) {
    let id_labels = |id: u64| (format!("probe_{}", id % 7), id.to_string());
    let samples = ids
        .clone()
        .map(id_labels)
        .map(|(name, id)| series(&[("__name__", &name), ("id", &id)], &[(millis, 1.0)]));
    let lines = ids.clone().map(id_labels).map(|(app, id)| json!({"stream": {"app": app, "probe": "yes"}, "values": [[nanos(millis), id]]}));
    let spans = ids.map(|id| span("probe", id + 1, millis));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            assert_eq!(deliver(remote_write(url, samples.collect())), (204, String::new()))
        });
        scope.spawn(|| {
            // Part of a request that is sent again may be taken for twins, and named.
            let (status, text) = deliver(loki_push(url, lines.collect()));
            assert!(
                status == 204 || status == 200 && text.contains(" refused as a repeat"),
                "{status}: {text}"
            );
        });
        assert_eq!(deliver(otlp_spans(url, spans.collect())), (200, "{}".into()));
    });
}

/// Counts what [`write_all_signals`] wrote in the day up to `millis`.
pub fn count_all_signals(url: &str, millis: i64) -> [u64; 3] {
    let samples = promql(url, r#"sum(count_over_time({__name__=~"probe_.*"}[1d]))"#, millis);
    let query = r#"sum(count_over_time({probe="yes"}[1d]))"#;
    let lines = get_json(url, "/loki/api/v1/query", &[("query", query), ("time", &nanos(millis))]);
    let start = (millis / 1000 - 86_400).to_string();
    let end = (millis / 1000 + 1).to_string();
    let search = [
        ("q", r#"{resource.service.name="probe"}"#),
        ("start", &start),
        ("end", &end),
        ("limit", "10000"),
    ];
    let traces = get_json(url, "/api/search", &search);
    let matched = |trace: &Value| trace["spanSets"][0]["matched"].as_u64().unwrap();
    let spans = traces["traces"].as_array().into_iter().flatten().map(matched).sum();
    [only_value(&samples) as u64, only_value(&lines["data"]["result"]) as u64, spans]
}
