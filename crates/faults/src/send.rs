//! Records as write requests, and what the replies mean.

use anyhow::{Context, Result};
use reqwest::{Client, RequestBuilder};
use serde_json::{Value, json};

use crate::history::{Failure, Record, SERVICES, Signal};
use crate::remote_write::{self, ZERO_THRESHOLD, is_histogram};

/// Each attempt draws its own, so a retry may change protocol. Spans always go by OTLP.
#[derive(Clone, Copy, PartialEq)]
pub enum Protocol {
    /// Remote write 1.0, or Loki push.
    Usual,
    /// Remote write 2.0, or Loki push.
    Newer,
    Otlp,
}

impl Protocol {
    pub const ALL: [Protocol; 3] = [Protocol::Usual, Protocol::Newer, Protocol::Otlp];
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

fn otlp_metric(record: &Record) -> Value {
    let service = record.stream % SERVICES;
    let attributes = [attribute("service", service), attribute("stream", record.stream)];
    let mut point = json!({"timeUnixNano": nanos(record), "attributes": attributes});
    let name = format!("m{service}");
    if !is_histogram(record) {
        point["asDouble"] = json!(record.id as f64);
        return json!({"name": name, "gauge": {"dataPoints": [point]}});
    }
    point["count"] = json!(record.id.to_string());
    point["sum"] = json!(record.id as f64);
    point["zeroThreshold"] = json!(ZERO_THRESHOLD);
    point["positive"] = json!({"offset": 0, "bucketCounts": [record.id.to_string()]});
    json!({"name": name, "exponentialHistogram": {"aggregationTemporality": 2, "dataPoints": [point]}})
}

fn otlp_lines(record: &Record) -> Value {
    let attributes = [
        attribute("service.name", record.stream % SERVICES),
        attribute("container.name", record.stream),
    ];
    let line = json!({"timeUnixNano": nanos(record), "body": {"stringValue": line(record.id)}});
    let lines = vec![line; Signal::Logs.copies(record.id) as usize];
    json!({"resource": {"attributes": attributes}, "scopeLogs": [{"logRecords": lines}]})
}

fn loki_stream(record: &Record) -> Value {
    let labels = json!({"service_name": (record.stream % SERVICES).to_string(), "container_name": record.stream.to_string()});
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

pub fn request(
    http: &Client,
    url: &str,
    signal: Signal,
    records: &[Record],
    protocol: Protocol,
) -> RequestBuilder {
    let each = |encode: fn(&Record) -> Value| records.iter().map(encode).collect::<Vec<_>>();
    match signal {
        Signal::Metrics if protocol == Protocol::Otlp => {
            http.post(format!("{url}/v1/metrics")).json(
                &json!({"resourceMetrics": [{"scopeMetrics": [{"metrics": each(otlp_metric)}]}]}),
            )
        }
        Signal::Metrics => {
            let is_v2 = protocol == Protocol::Newer;
            let message = if is_v2 { ";proto=io.prometheus.write.v2.Request" } else { "" };
            http.post(format!("{url}/api/v1/write"))
                .header("content-type", format!("application/x-protobuf{message}"))
                .header("content-encoding", "snappy")
                .body(remote_write::body(records, is_v2))
        }
        Signal::Logs if protocol == Protocol::Otlp => {
            http.post(format!("{url}/v1/logs")).json(&json!({"resourceLogs": each(otlp_lines)}))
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
    let names = ["rejectedSpans", "rejectedDataPoints", "rejectedLogRecords"];
    match names.iter().find_map(|name| partial.get(name)) {
        Some(count) => Ok(count.as_str().context("the count is not a string")?.parse()?),
        None => Ok(0),
    }
}
