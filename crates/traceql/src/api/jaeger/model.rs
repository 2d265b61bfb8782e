//! Writes an OTLP trace in the model of Jaeger's UI, by OpenTelemetry's mapping to Jaeger.

use std::{collections::hash_map::Entry, fmt::Write};

use bytes::Bytes;
use foldhash::HashMap;
use opentelemetry_proto::tonic::{
    common::v1::{AnyValue, InstrumentationScope, KeyValue, any_value::Value as Otlp},
    trace::v1::{
        ResourceSpans, Span,
        span::{Event, Link},
        status::StatusCode,
    },
};
use prost::Message;
use serde_json::{Value as Json, json};
use treering_core::{Charge, Query, Result};
use treering_eval::json::push_list;
use treering_traces::REFERENCE_TYPE;

use super::kind_name;
use crate::{
    api::{otlp_json::push_batches, plain_json},
    task::shown_service,
    value::{CHILD_OF, Value},
};

const SERVICE: &str = "service.name";
/// Holds an event's name where an attribute has taken `event`.
pub const EVENT_NAME: &str = "otel.event.name";
const DROPPED_ATTRIBUTES: &str = "otel.dropped_attributes_count";
const DROPPED_EVENTS: &str = "otel.dropped_events_count";
const DROPPED_LINKS: &str = "otel.dropped_links_count";
const TRACE_STATE: &str = "w3c.tracestate";
const LINK_PREFIX: &str = "otel.link.";
/// What a tag takes in a reply, besides its key and value.
const TAG_BYTES: usize = 40;
const MAX_EXACT_IN_JAVASCRIPT: u64 = (1 << 53) - 1;

/// Whether a tag stands for a part of a span that queries cannot read.
pub fn is_only_shown(key: &str) -> bool {
    [DROPPED_ATTRIBUTES, DROPPED_EVENTS, DROPPED_LINKS, TRACE_STATE].contains(&key)
        || key.starts_with(LINK_PREFIX)
}

/// A 64-bit trace id has 16 digits.
pub fn trace_id(id: &[u8]) -> String {
    hex::encode(id.strip_prefix(&[0; 8]).unwrap_or(id))
}

pub async fn push_trace(out: &mut String, query: &Query, id: &[u8], trace: Bytes) -> Result<()> {
    let mut processes = Vec::new();
    let mut known = HashMap::default();
    _ = write!(out, "{{\"traceID\":\"{}\",\"spans\":", trace_id(id));
    let push = |out: &mut String, batch: &ResourceSpans| {
        let process = process(batch.resource.as_ref().map_or(&[], |resource| &resource.attributes));
        let process_id = match known.entry(process.to_string()) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                query.charge(3 * entry.key().len())?;
                let process_id = format!("p{}", processes.len() + 1);
                processes.push(format!("\"{process_id}\":{}", entry.key()));
                entry.insert(process_id)
            }
        };
        // Each span repeats its scope.
        let repeated = batch.scope_spans.iter().flat_map(|scoped| {
            let scope = scoped.scope.as_ref()?;
            Some(scoped.spans.len() * (scope.encoded_len() + TAG_BYTES * scope.attributes.len()))
        });
        let mut held = Charge::new(query);
        held.add(repeated.sum())?;
        let scoped =
            batch.scope_spans.iter().flat_map(|s| s.spans.iter().map(|span| (span, &s.scope)));
        push_list(out, ["", ""], scoped, |out, (one, scope)| {
            _ = write!(out, "{}", span(one, scope.as_ref(), process_id))
        });
        Ok(())
    };
    push_batches(out, query, &[trace], push).await?;
    push_list(out, [",\"processes\":{", "},\"warnings\":null}"], &processes, |out, process| {
        out.push_str(process)
    });
    Ok(())
}

fn text_of<'a>(attributes: &'a [KeyValue], key: &str) -> Option<&'a str> {
    match attributes.iter().find(|pair| pair.key == key)?.value.as_ref()?.value.as_ref()? {
        Otlp::StringValue(text) => Some(text),
        _ => None,
    }
}

fn scalar(value: &AnyValue) -> Option<Value<'_>> {
    match value.value.as_ref()? {
        Otlp::StringValue(text) => Some(Value::Text(text)),
        Otlp::IntValue(int) => Some(Value::Int(*int)),
        Otlp::DoubleValue(float) if !float.is_nan() => Some(Value::Float(*float)),
        Otlp::BoolValue(truth) => Some(Value::Bool(*truth)),
        _ => None,
    }
}

fn process(attributes: &[KeyValue]) -> Json {
    let first = attributes.iter().position(|pair| pair.key == SERVICE);
    let name = first.and_then(|at| attributes[at].value.as_ref());
    // Any other name, or a second one, stays among the tags.
    let shown = name.and_then(scalar).and(first);
    // An array is listed and found under each of its elements.
    let service = name.and_then(|name| match &name.value {
        Some(Otlp::ArrayValue(array)) => array.values.iter().find_map(scalar),
        _ => scalar(name),
    });
    let others = attributes.iter().enumerate().filter(|&(position, _)| Some(position) != shown);
    let tags: Json = others.map(|(_, pair)| tag(pair)).collect();
    json!({ "serviceName": shown_service(service), "tags": tags })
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

fn count_tag(key: &str, count: u32) -> Option<Json> {
    (count != 0).then(|| json!({ "key": key, "type": "int64", "value": count }))
}

/// Jaeger's references have no attributes, so a link's become tags of its span.
fn link_tags((position, link): (usize, &Link)) -> impl Iterator<Item = Json> {
    let key = move |key: &str| format!("{LINK_PREFIX}{position}.{key}");
    let attributes = link.attributes.iter().filter(|pair| pair.key != REFERENCE_TYPE);
    attributes
        .map(move |pair| tag(&KeyValue { key: key(&pair.key), ..pair.clone() }))
        .chain(text_tag(&key(TRACE_STATE), &link.trace_state))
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
        text_tag(TRACE_STATE, &span.trace_state),
        count_tag(DROPPED_ATTRIBUTES, span.dropped_attributes_count),
        count_tag(DROPPED_EVENTS, span.dropped_events_count),
        count_tag(DROPPED_LINKS, span.dropped_links_count),
        span.links.iter().enumerate().flat_map(link_tags),
    )
    .collect()
}

fn log(event: &Event) -> Json {
    let is_taken = event.attributes.iter().any(|pair| pair.key == "event");
    let name = text_tag(if is_taken { EVENT_NAME } else { "event" }, &event.name)
        .filter(|_| text_of(&event.attributes, "event") != Some(&event.name));
    let dropped = count_tag(DROPPED_ATTRIBUTES, event.dropped_attributes_count);
    let fields: Json = itertools::chain!(name, event.attributes.iter().map(tag), dropped).collect();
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
        let is_child = text_of(&link.attributes, REFERENCE_TYPE) == Some(CHILD_OF);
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

#[cfg(test)]
mod tests {
    use opentelemetry_proto::tonic::common::v1::KeyValueList;

    use super::*;

    fn pair(key: &str, value: Otlp) -> KeyValue {
        KeyValue {
            key: key.into(),
            value: Some(AnyValue { value: Some(value) }),
            ..KeyValue::default()
        }
    }

    #[test]
    fn names_that_clash_lose_no_value() {
        let text = |key, text: &str| pair(key, Otlp::StringValue(text.into()));
        let twice = KeyValueList { values: vec![text("k", "v1"), text("k", "v2")] };
        let event =
            Event { name: "v3".into(), attributes: vec![text("event", "v4")], ..Event::default() };
        let link = Link { attributes: vec![text("why", "v5")], ..Link::default() };
        let attributes = vec![pair("map", Otlp::KvlistValue(twice))];
        let whole = Span { attributes, events: vec![event], links: vec![link], ..Span::default() };
        let services = [
            process(&[text(SERVICE, "v6"), text(SERVICE, "v7")]),
            process(&[pair(SERVICE, Otlp::IntValue(888))]),
        ];
        let shown = json!([span(&whole, None, "p1"), services]).to_string();
        for value in ["v1", "v2", "v3", "v4", "v5", "v6", "v7", "888"] {
            assert_eq!(shown.matches(value).count(), 1, "{value} in {shown}");
        }
    }
}
