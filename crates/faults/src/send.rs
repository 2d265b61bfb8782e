//! Records as write requests, and what the replies mean.

use anyhow::{Context, Result};
use prost::Message;
use reqwest::{Client, RequestBuilder};
use serde_json::{Value, json};

use crate::history::{Failure, Record, SERVICES, Signal};

#[derive(Message)]
struct WriteRequest {
    #[prost(message, repeated, tag = "1")]
    series: Vec<Series>,
}

#[derive(Message)]
struct Series {
    #[prost(message, repeated, tag = "1")]
    labels: Vec<Label>,
    #[prost(message, repeated, tag = "2")]
    samples: Vec<Sample>,
}

#[derive(Message)]
struct Label {
    #[prost(string, tag = "1")]
    name: String,
    #[prost(string, tag = "2")]
    value: String,
}

#[derive(Message)]
struct Sample {
    #[prost(double, tag = "1")]
    value: f64,
    #[prost(int64, tag = "2")]
    time_ms: i64,
}

/// Each stream is one trace, so every trace straddles every epoch.
pub fn trace_id(stream: u32) -> String {
    format!("fa{:030x}", stream)
}

pub fn unique_word(id: u64) -> String {
    format!("{:016x}", id.wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

pub fn line(id: u64) -> String {
    format!("id={id} request={} msg=\"checked from outside\"", unique_word(id))
}

fn attribute(key: &str, value: impl ToString) -> Value {
    json!({"key": key, "value": {"stringValue": value.to_string()}})
}

fn nanos(record: &Record) -> String {
    format!("{}000000", record.time_ms)
}

fn remote_write_series(record: &Record) -> Series {
    let service = record.stream % SERVICES;
    let labels = [
        ("__name__", format!("m{service}")),
        ("service", service.to_string()),
        ("stream", record.stream.to_string()),
    ];
    Series {
        labels: labels.map(|(name, value)| Label { name: name.into(), value }).into(),
        samples: vec![Sample { value: record.id as f64, time_ms: record.time_ms }],
    }
}

fn otlp_metric(record: &Record) -> Value {
    let service = record.stream % SERVICES;
    let attributes = [attribute("service", service), attribute("stream", record.stream)];
    let point = json!({"timeUnixNano": nanos(record), "asDouble": record.id as f64, "attributes": attributes});
    json!({"name": format!("m{service}"), "gauge": {"dataPoints": [point]}})
}

fn loki_stream(record: &Record) -> Value {
    let labels = json!({"service_name": (record.stream % SERVICES).to_string(), "stream": record.stream.to_string()});
    let values =
        vec![json!([nanos(record), line(record.id)]); Signal::Logs.copies(record.id) as usize];
    json!({"stream": labels, "values": values})
}

fn otlp_span(record: &Record) -> Value {
    let span = json!({
        "traceId": trace_id(record.stream),
        "spanId": format!("{:016x}", record.id),
        "name": "step",
        "startTimeUnixNano": nanos(record),
        "endTimeUnixNano": format!("{}000500", record.time_ms),
        "attributes": [attribute("stream", record.stream), {"key": "n", "value": {"intValue": record.id.to_string()}}],
    });
    let resource = json!({"attributes": [attribute("service.name", record.stream % SERVICES)]});
    json!({"resource": resource, "scopeSpans": [{"spans": [span]}]})
}

/// Samples go by OTLP or by remote write, so a retry may also change protocol.
pub fn request(
    http: &Client,
    url: &str,
    signal: Signal,
    records: &[Record],
    prefers_otlp: bool,
) -> RequestBuilder {
    let each = |encode: fn(&Record) -> Value| records.iter().map(encode).collect::<Vec<_>>();
    match signal {
        Signal::Metrics if prefers_otlp => http.post(format!("{url}/v1/metrics")).json(
            &json!({"resourceMetrics": [{"scopeMetrics": [{"metrics": each(otlp_metric)}]}]}),
        ),
        Signal::Metrics => {
            let body = WriteRequest { series: records.iter().map(remote_write_series).collect() }
                .encode_to_vec();
            http.post(format!("{url}/api/v1/write"))
                .header("content-type", "application/x-protobuf")
                .header("content-encoding", "snappy")
                .body(
                    snap::raw::Encoder::new()
                        .compress_vec(&body)
                        .expect("a request is under 4 GiB"),
                )
        }
        Signal::Logs => http
            .post(format!("{url}/loki/api/v1/push"))
            .json(&json!({"streams": each(loki_stream)})),
        Signal::Traces => {
            http.post(format!("{url}/v1/traces")).json(&json!({"resourceSpans": each(otlp_span)}))
        }
    }
}

/// The status and body of a reply.
pub async fn exchange(request: RequestBuilder) -> Result<(u16, String), Failure> {
    let failure = |error: reqwest::Error| match error.is_connect() {
        true => Failure::Unreachable,
        false => Failure::NoReply(format!("{:#}", anyhow::Error::from(error.without_url()))),
    };
    let response = request.send().await.map_err(failure)?;
    Ok((response.status().as_u16(), response.text().await.map_err(failure)?))
}

/// How many records the reply refuses for good, and why.
pub fn refusals((status, body): (u16, String)) -> Result<(u64, String), Failure> {
    let stated = body.split_once(" refused").and_then(|(count, _)| count.parse().ok());
    match (status, stated) {
        (204, _) => Ok((0, body)),
        (200, _) => match rejected_by_otlp(&body) {
            Ok(count) => Ok((count, body)),
            Err(error) => Err(Failure::Garbled(format!("{error}: {body}"))),
        },
        (400, Some(count)) => Ok((count, body)),
        _ => Err(Failure::Status(status, body)),
    }
}

fn rejected_by_otlp(body: &str) -> Result<u64> {
    let reply: Value = serde_json::from_str(body)?;
    let partial = &reply["partialSuccess"];
    match partial.get("rejectedSpans").or(partial.get("rejectedDataPoints")) {
        Some(count) => Ok(count.as_str().context("the count is not a string")?.parse()?),
        None => Ok(0),
    }
}
