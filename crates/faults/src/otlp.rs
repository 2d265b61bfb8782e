//! Records as OTLP, in JSON or protobuf, over HTTP or gRPC.

use std::io::Write;
use std::time::SystemTime;

use flate2::write::GzEncoder;
use http_body_util::BodyExt;
use opentelemetry_proto::tonic::collector::logs::v1::ExportLogsServiceRequest;
use opentelemetry_proto::tonic::collector::metrics::v1::ExportMetricsServiceRequest;
use opentelemetry_proto::tonic::collector::trace::v1::{
    ExportTraceServiceRequest, ExportTraceServiceResponse,
};
use prost::Message;
use reqwest::{Client, RequestBuilder};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::history::{Failure, Record, SERVICES, Signal};
use crate::send::{failure, line, nanos, trace_id, unique_word};
use crate::series::{self, Labels, ZERO_THRESHOLD, is_histogram};

/// A compression flag and a length.
const GRPC_PREFIX_BYTES: usize = 5;

pub fn attribute(key: &str, value: impl ToString) -> Value {
    json!({"key": key, "value": {"stringValue": value.to_string()}})
}

fn point(labels: &Labels, nanos: String) -> Value {
    let attributes: Vec<_> =
        labels[1..].iter().map(|(name, value)| attribute(name, value)).collect();
    json!({"timeUnixNano": nanos, "attributes": attributes})
}

fn metric(record: &Record, labels: &Labels) -> Value {
    let name = &labels[0].1;
    let mut point = point(labels, nanos(record));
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

/// An exemplar must ride on a point. This one is current and always 1, so it is never refused.
fn exemplar(record: &Record) -> Value {
    let labels = series::of_exemplar(record);
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let mut point = point(&labels, now.as_nanos().to_string());
    point["asDouble"] = json!(1.0);
    point["exemplars"] = json!([{
        "timeUnixNano": nanos(record),
        "asDouble": record.id as f64,
        "filteredAttributes": [attribute("request", unique_word(record.id))],
    }]);
    json!({"name": labels[0].1, "gauge": {"dataPoints": [point]}})
}

fn lines(record: &Record) -> Value {
    let attributes = [
        attribute("service.name", record.stream % SERVICES),
        attribute("container.name", record.stream),
    ];
    let line = json!({"timeUnixNano": nanos(record), "body": {"stringValue": line(record.id)}});
    let lines = vec![line; Signal::Logs.copies(record.id) as usize];
    json!({"resource": {"attributes": attributes}, "scopeLogs": [{"logRecords": lines}]})
}

fn span(record: &Record) -> Value {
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

fn document(signal: Signal, records: &[Record]) -> Value {
    let each = |encode: fn(&Record) -> Value| records.iter().map(encode).collect::<Vec<_>>();
    let metrics =
        |all: Vec<Value>| json!({"resourceMetrics": [{"scopeMetrics": [{"metrics": all}]}]});
    let of_each_series =
        |record| series::of_sample(record).into_iter().map(|labels| metric(record, &labels));
    match signal {
        Signal::Metrics => metrics(records.iter().flat_map(of_each_series).collect()),
        Signal::Exemplars => metrics(each(exemplar)),
        Signal::Logs => json!({"resourceLogs": each(lines)}),
        Signal::Traces => json!({"resourceSpans": each(span)}),
    }
}

/// As the Collector sends it.
fn gzipped_protobuf(signal: Signal, records: &[Record]) -> Vec<u8> {
    fn convert<Request: Message + DeserializeOwned>(document: Value) -> Vec<u8> {
        serde_json::from_value::<Request>(document).expect("the document is OTLP").encode_to_vec()
    }
    let convert = match signal {
        Signal::Metrics | Signal::Exemplars => convert::<ExportMetricsServiceRequest>,
        Signal::Logs => convert::<ExportLogsServiceRequest>,
        Signal::Traces => convert::<ExportTraceServiceRequest>,
    };
    let mut gzip = GzEncoder::new(Vec::new(), flate2::Compression::fast());
    let written = gzip.write_all(&convert(document(signal, records)));
    written.and_then(|()| gzip.finish()).expect("memory takes every write")
}

/// The signal's HTTP path and gRPC service.
fn endpoints(signal: Signal) -> (&'static str, &'static str) {
    match signal {
        Signal::Metrics | Signal::Exemplars => ("metrics", "metrics.v1.MetricsService"),
        Signal::Logs => ("logs", "logs.v1.LogsService"),
        Signal::Traces => ("traces", "trace.v1.TraceService"),
    }
}

pub fn json_request(
    http: &Client,
    url: &str,
    signal: Signal,
    records: &[Record],
) -> RequestBuilder {
    http.post(format!("{url}/v1/{}", endpoints(signal).0)).json(&document(signal, records))
}

pub fn protobuf_request(
    http: &Client,
    url: &str,
    signal: Signal,
    records: &[Record],
) -> RequestBuilder {
    http.post(format!("{url}/v1/{}", endpoints(signal).0))
        .header("content-type", "application/x-protobuf")
        .header("content-encoding", "gzip")
        .body(gzipped_protobuf(signal, records))
}

pub fn grpc_request(
    http2: &Client,
    url: &str,
    signal: Signal,
    records: &[Record],
) -> RequestBuilder {
    let message = gzipped_protobuf(signal, records);
    http2
        .post(format!("{url}/opentelemetry.proto.collector.{}/Export", endpoints(signal).1))
        .header("content-type", "application/grpc")
        .header("te", "trailers")
        .header("grpc-encoding", "gzip")
        .body([&[1][..], &(message.len() as u32).to_be_bytes(), &message].concat())
}

/// Sends a protobuf or gRPC request. UNAVAILABLE is reported as 503, and other gRPC codes as themselves.
pub async fn export(request: RequestBuilder, is_grpc: bool) -> Result<(u64, String), Failure> {
    let response = http::Response::from(request.send().await.map_err(failure)?);
    let (head, body) = response.into_parts();
    let body = body.collect().await.map_err(failure)?;
    let ending = body.trailers().cloned().unwrap_or(head.headers);
    let body = body.to_bytes();
    if head.status != 200 {
        return Err(Failure::Status(head.status.as_u16(), String::from_utf8_lossy(&body).into()));
    }
    let mut message = &body[..];
    if is_grpc {
        let field = |name| ending.get(name).and_then(|value| value.to_str().ok());
        let reason = || format!("gRPC: {}", field("grpc-message").unwrap_or_default());
        match field("grpc-status").and_then(|code| code.parse().ok()) {
            Some(0) if message.len() >= GRPC_PREFIX_BYTES => {
                message = &message[GRPC_PREFIX_BYTES..]
            }
            Some(0) | None => return Err(Failure::Garbled("a gRPC reply is incomplete".into())),
            Some(14) => return Err(Failure::Status(503, reason())),
            Some(code) => return Err(Failure::Status(code, reason())),
        }
    }
    // The three signals' replies have the same fields.
    let reply = ExportTraceServiceResponse::decode(message);
    let partial = reply.map_err(|error| Failure::Garbled(error.to_string()))?.partial_success;
    Ok(partial.map_or_else(Default::default, |it| (it.rejected_spans as u64, it.error_message)))
}
