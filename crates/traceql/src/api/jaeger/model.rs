//! Writes an OTLP trace in the model of Jaeger's UI, by OpenTelemetry's mapping to Jaeger.

use std::fmt::Write;

use foldhash::HashMap;
use opentelemetry_proto::tonic::{
    common::v1::{AnyValue, InstrumentationScope, KeyValue, any_value::Value as Otlp},
    trace::v1::{
        ResourceSpans, Span,
        span::{Event, Link},
        status::StatusCode,
    },
};
use serde_json::{Map, Value as Json, json};

use super::kind_name;
use crate::api::{plain_json, push_array};

const SERVICE: &str = "service.name";
/// The name that OpenTelemetry's own translator gives a resource without one.
const NO_SERVICE: &str = "OTLPResourceNoServiceName";
const MAX_EXACT_IN_JAVASCRIPT: u64 = (1 << 53) - 1;

/// A 64-bit trace id has 16 digits.
pub fn trace_id(id: &[u8]) -> String {
    hex::encode(id.strip_prefix(&[0; 8]).unwrap_or(id))
}

pub fn push_trace(out: &mut String, id: &[u8], trace: &[ResourceSpans]) {
    let (mut processes, mut known) = (Map::new(), HashMap::default());
    let spans = trace.iter().flat_map(|batch| {
        let process = process(batch.resource.as_ref().map_or(&[], |resource| &resource.attributes));
        let process_id = known.entry(process.to_string()).or_insert_with(|| {
            let process_id = format!("p{}", processes.len() + 1);
            processes.insert(process_id.clone(), process);
            process_id
        });
        let process_id = process_id.clone();
        let scoped =
            batch.scope_spans.iter().flat_map(|s| s.spans.iter().map(|span| (span, &s.scope)));
        scoped.map(move |(one, scope)| span(one, scope.as_ref(), &process_id))
    });
    _ = write!(out, "{{\"traceID\":\"{}\",\"spans\":", trace_id(id));
    push_array(out, spans);
    _ = write!(out, ",\"processes\":{},\"warnings\":null}}", Json::Object(processes));
}

fn text_of<'a>(attributes: &'a [KeyValue], key: &str) -> Option<&'a str> {
    match attributes.iter().find(|pair| pair.key == key)?.value.as_ref()?.value.as_ref()? {
        Otlp::StringValue(text) => Some(text),
        _ => None,
    }
}

fn process(attributes: &[KeyValue]) -> Json {
    let tags: Json = attributes.iter().filter(|pair| pair.key != SERVICE).map(tag).collect();
    json!({ "serviceName": text_of(attributes, SERVICE).unwrap_or(NO_SERVICE), "tags": tags })
}

fn tag(pair: &KeyValue) -> Json {
    let empty = AnyValue::default();
    let value = pair.value.as_ref().unwrap_or(&empty);
    let (kind, value) = match (&value.value, plain_json(value)) {
        (Some(Otlp::StringValue(_)), plain) => ("string", plain),
        (Some(Otlp::BoolValue(_)), plain) => ("bool", plain),
        (Some(Otlp::IntValue(int)), _) if int.unsigned_abs() > MAX_EXACT_IN_JAVASCRIPT => {
            ("int64", int.to_string().into())
        }
        (Some(Otlp::IntValue(_)), plain) => ("int64", plain),
        (Some(Otlp::DoubleValue(_)), plain) => ("float64", plain),
        (Some(Otlp::BytesValue(_)), plain) => ("binary", plain),
        (_, Json::Null) => ("string", "".into()),
        (_, nested) => ("string", nested.to_string().into()),
    };
    json!({ "key": pair.key, "type": kind, "value": value })
}

fn text_tag(key: &str, text: &str) -> Option<Json> {
    (!text.is_empty()).then(|| json!({ "key": key, "type": "string", "value": text }))
}

fn tags(span: &Span, scope: Option<&InstrumentationScope>) -> Json {
    let status = span.status.clone().unwrap_or_default();
    let code = match status.code() {
        StatusCode::Unset => "",
        StatusCode::Ok => "OK",
        StatusCode::Error => "ERROR",
    };
    let unmarked_error = code == "ERROR" && span.attributes.iter().all(|pair| pair.key != "error");
    itertools::chain!(
        scope.and_then(|scope| text_tag("otel.scope.name", &scope.name)),
        scope.and_then(|scope| text_tag("otel.scope.version", &scope.version)),
        scope.into_iter().flat_map(|scope| &scope.attributes).map(tag),
        span.attributes.iter().map(tag),
        text_tag("span.kind", kind_name(span.kind.into())),
        text_tag("otel.status_code", code),
        unmarked_error.then(|| json!({ "key": "error", "type": "bool", "value": true })),
        text_tag("otel.status_description", &status.message),
        text_tag("w3c.tracestate", &span.trace_state),
    )
    .collect()
}

fn log(event: &Event) -> Json {
    let unnamed = event.attributes.iter().all(|pair| pair.key != "event");
    let name = text_tag("event", &event.name).filter(|_| unnamed);
    let fields: Json = name.into_iter().chain(event.attributes.iter().map(tag)).collect();
    json!({ "timestamp": event.time_unix_nano / 1_000, "fields": fields })
}

fn reference(is_child: bool, trace: &[u8], span: &[u8]) -> Json {
    let kind = if is_child { "CHILD_OF" } else { "FOLLOWS_FROM" };
    json!({ "refType": kind, "traceID": trace_id(trace), "spanID": hex::encode(span) })
}

fn span(span: &Span, scope: Option<&InstrumentationScope>, process_id: &str) -> Json {
    let has_parent = span.parent_span_id.iter().any(|&byte| byte != 0);
    let parent = has_parent.then(|| reference(true, &span.trace_id, &span.parent_span_id));
    let link = |link: &Link| {
        let is_child = text_of(&link.attributes, "opentracing.ref_type") == Some("child_of");
        reference(is_child, &link.trace_id, &link.span_id)
    };
    json!({
        "traceID": trace_id(&span.trace_id),
        "spanID": hex::encode(&span.span_id),
        "operationName": span.name,
        "references": parent.into_iter().chain(span.links.iter().map(link)).collect::<Json>(),
        "startTime": span.start_time_unix_nano / 1_000,
        "duration": span.end_time_unix_nano.saturating_sub(span.start_time_unix_nano) / 1_000,
        "tags": tags(span, scope),
        "logs": span.events.iter().map(log).collect::<Json>(),
        "processID": process_id,
        "warnings": null,
    })
}
