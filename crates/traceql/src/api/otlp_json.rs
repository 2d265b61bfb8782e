//! Writes spans and values as protobuf's JSON, which leaves out every field that has its default.

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use itertools::Itertools;
use opentelemetry_proto::tonic::{
    common::v1::{AnyValue, EntityRef, KeyValue, any_value::Value as Otlp},
    trace::v1::{ResourceSpans, ScopeSpans, Span, span::SpanKind, status::StatusCode},
};
use prost::Message;
use serde_json::{Value as Json, json};
use treering_core::{Charge, Error, Query, Result, proto::Fields};
use treering_eval::json::push_list;

use super::push_array;
use crate::value::Datum;

const BYTES_PER_YIELD: usize = 128 << 10;
/// What a value takes in a tree of JSON, where each object has a node of its own.
const TREE_VALUE_BYTES: usize = 1 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Dialect {
    /// Ids in base64, and enums by name.
    Tempo,
    /// Ids in hexadecimal, and enums by number.
    Otlp,
}

/// Appends a JSON array, to which `push` adds one or more items for each `ResourceSpans` of some
/// encoded traces. Only one of those is held decoded at a time.
pub async fn push_batches(
    out: &mut String,
    query: &Query,
    traces: &[Bytes],
    mut push: impl FnMut(&mut String, &ResourceSpans) -> Result<()>,
) -> Result<()> {
    let mut counted = out.len();
    let mut separator = "";
    out.push('[');
    for batch in traces.iter().flat_map(|trace| Fields(trace).repeated(1)).collect_vec() {
        let batch = ResourceSpans::decode(batch?)
            .map_err(|error| Error::Corrupt(format!("cannot decode a trace: {error}")))?;
        out.push_str(std::mem::replace(&mut separator, ","));
        let mut held = Charge::new(query);
        held.add(TREE_VALUE_BYTES * most_values(&batch))?;
        push(out, &batch)?;
        if out.len() - counted >= BYTES_PER_YIELD {
            query.charge(out.len() - std::mem::replace(&mut counted, out.len()))?;
            tokio::task::yield_now().await;
        }
    }
    out.push(']');
    query.charge(out.len() - counted)
}

/// The most values of the batch that are held as a tree at once: a span's, with its origins'.
fn most_values(batch: &ResourceSpans) -> usize {
    fn of_value(value: &AnyValue) -> usize {
        1 + match &value.value {
            Some(Otlp::ArrayValue(array)) => array.values.iter().map(of_value).sum(),
            Some(Otlp::KvlistValue(map)) => of_pairs(&map.values),
            _ => 0,
        }
    }
    fn of_pairs(pairs: &[KeyValue]) -> usize {
        pairs.iter().map(|pair| pair.value.as_ref().map_or(1, of_value)).sum()
    }
    let of_span = |span: &Span| {
        let events = span.events.iter().map(|event| &event.attributes);
        let lists = events.chain(span.links.iter().map(|link| &link.attributes));
        lists.chain([&span.attributes]).map(|pairs| 1 + of_pairs(pairs)).sum::<usize>()
    };
    let of_scope = |scoped: &ScopeSpans| {
        let scope = scoped.scope.as_ref().map_or(0, |scope| of_pairs(&scope.attributes));
        scope + scoped.spans.iter().map(of_span).max().unwrap_or(0)
    };
    let resource = batch.resource.as_ref().map_or(0, |resource| of_pairs(&resource.attributes));
    resource + batch.scope_spans.iter().map(of_scope).max().unwrap_or(0)
}

/// An object of the members that are not at their defaults.
pub fn message<const N: usize>(members: [(&str, Json); N]) -> Json {
    let is_default = |value: &Json| match value {
        Json::Array(items) => items.is_empty(),
        other => other.is_null() || other == "" || other == 0,
    };
    members.into_iter().filter(|(_, value)| !is_default(value)).collect()
}

pub fn float(value: f64) -> Json {
    match value {
        f64::INFINITY => "Infinity".into(),
        f64::NEG_INFINITY => "-Infinity".into(),
        _ if value.is_nan() => "NaN".into(),
        _ => value.into(),
    }
}

/// A value without its type, as Jaeger prints arrays and maps.
pub fn plain_json(value: &AnyValue) -> Json {
    match &value.value {
        Some(Otlp::StringValue(text)) => text.as_str().into(),
        Some(Otlp::BoolValue(truth)) => (*truth).into(),
        Some(Otlp::IntValue(int)) => (*int).into(),
        Some(Otlp::DoubleValue(double)) => float(*double),
        Some(Otlp::BytesValue(bytes)) => BASE64_STANDARD.encode(bytes).into(),
        Some(Otlp::ArrayValue(array)) => array.values.iter().map(plain_json).collect(),
        Some(Otlp::KvlistValue(map)) => {
            let plain = |pair: &KeyValue| pair.value.as_ref().map_or(Json::Null, plain_json);
            // An object would keep one value of a key that stands twice.
            if map.values.iter().map(|pair| &pair.key).all_unique() {
                map.values.iter().map(|pair| (&*pair.key, plain(pair))).collect()
            } else {
                map.values.iter().map(|pair| json!({ &pair.key: plain(pair) })).collect()
            }
        }
        _ => Json::Null,
    }
}

fn any_value(value: &AnyValue) -> Json {
    let list = |values: Json| message([("values", values)]);
    match &value.value {
        Some(Otlp::StringValue(text)) => json!({ "stringValue": text }),
        Some(Otlp::BoolValue(truth)) => json!({ "boolValue": truth }),
        Some(Otlp::IntValue(int)) => json!({ "intValue": int.to_string() }),
        Some(Otlp::DoubleValue(double)) => json!({ "doubleValue": float(*double) }),
        Some(Otlp::BytesValue(_)) => json!({ "bytesValue": plain_json(value) }),
        Some(Otlp::ArrayValue(array)) => {
            json!({ "arrayValue": list(array.values.iter().map(any_value).collect()) })
        }
        Some(Otlp::KvlistValue(map)) => json!({ "kvlistValue": list(attributes(&map.values)) }),
        _ => json!({}),
    }
}

fn attributes(pairs: &[KeyValue]) -> Json {
    let pair = |pair: &KeyValue| {
        let value = pair.value.as_ref().map(any_value);
        message([("key", pair.key.as_str().into()), ("value", value.into())])
    };
    pairs.iter().map(pair).collect()
}

fn entity(entity: &EntityRef) -> Json {
    message([
        ("schemaUrl", entity.schema_url.as_str().into()),
        ("type", entity.r#type.as_str().into()),
        ("idKeys", entity.id_keys.as_slice().into()),
        ("descriptionKeys", entity.description_keys.as_slice().into()),
    ])
}

fn otlp_value(datum: &Datum) -> AnyValue {
    use opentelemetry_proto::tonic::common::v1::ArrayValue;
    let value = match datum {
        Datum::Bool(truth) => Otlp::BoolValue(*truth),
        Datum::Int(int) => Otlp::IntValue(*int),
        Datum::FloatBits(bits) => Otlp::DoubleValue(f64::from_bits(*bits)),
        Datum::List(list) => {
            Otlp::ArrayValue(ArrayValue { values: list.iter().map(otlp_value).collect() })
        }
        other => Otlp::StringValue(other.to_string()),
    };
    AnyValue { value: Some(value) }
}

/// A query's results, as OTLP attributes.
pub fn labels(pairs: &[(impl AsRef<str>, Datum)]) -> Json {
    let pair = |key: &str, value| json!({ "key": key, "value": any_value(&otlp_value(value)) });
    pairs.iter().map(|(key, value)| pair(key.as_ref(), value)).collect()
}

/// Writes an object, and leaves it open at the value of one more member.
fn open_with(out: &mut String, object: &Json, last_member: &str) {
    let text = object.to_string();
    let separator = if text == "{}" { "" } else { "," };
    out.extend([&text[..text.len() - 1], separator, "\"", last_member, "\":"]);
}

impl Dialect {
    /// Appends an array of `ResourceSpans`.
    pub async fn push_traces(
        self,
        out: &mut String,
        query: &Query,
        traces: &[Bytes],
    ) -> Result<()> {
        push_batches(out, query, traces, |out, batch| {
            let resource = batch.resource.as_ref().map(|resource| {
                message([
                    ("attributes", attributes(&resource.attributes)),
                    ("droppedAttributesCount", resource.dropped_attributes_count.into()),
                    ("entityRefs", resource.entity_refs.iter().map(entity).collect()),
                ])
            });
            let schema = batch.schema_url.as_str().into();
            let head = message([("resource", resource.into()), ("schemaUrl", schema)]);
            open_with(out, &head, "scopeSpans");
            push_list(out, ["[", "]}"], &batch.scope_spans, |out, s| self.push_scope(out, s));
            Ok(())
        })
        .await
    }

    fn push_scope(self, out: &mut String, batch: &ScopeSpans) {
        let scope = batch.scope.as_ref().map(|scope| {
            message([
                ("name", scope.name.as_str().into()),
                ("version", scope.version.as_str().into()),
                ("attributes", attributes(&scope.attributes)),
                ("droppedAttributesCount", scope.dropped_attributes_count.into()),
            ])
        });
        let schema = batch.schema_url.as_str().into();
        open_with(out, &message([("scope", scope.into()), ("schemaUrl", schema)]), "spans");
        push_array(out, batch.spans.iter().map(|span| self.span(span)));
        out.push('}');
    }

    fn id(self, bytes: &[u8]) -> Json {
        if self == Self::Tempo { BASE64_STANDARD.encode(bytes) } else { hex::encode(bytes) }.into()
    }

    fn choice(self, number: i32, name: Option<&str>) -> Json {
        name.filter(|_| self == Self::Tempo && number != 0).map_or(number.into(), Json::from)
    }

    fn span(self, span: &Span) -> Json {
        let time = |nanos: u64| Json::from((nanos != 0).then(|| nanos.to_string()));
        let events = span.events.iter().map(|event| {
            message([
                ("timeUnixNano", time(event.time_unix_nano)),
                ("name", event.name.as_str().into()),
                ("attributes", attributes(&event.attributes)),
                ("droppedAttributesCount", event.dropped_attributes_count.into()),
            ])
        });
        let links = span.links.iter().map(|link| {
            message([
                ("traceId", self.id(&link.trace_id)),
                ("spanId", self.id(&link.span_id)),
                ("traceState", link.trace_state.as_str().into()),
                ("attributes", attributes(&link.attributes)),
                ("droppedAttributesCount", link.dropped_attributes_count.into()),
                ("flags", link.flags.into()),
            ])
        });
        let status = span.status.clone().unwrap_or_default();
        let code = StatusCode::try_from(status.code).ok().map(|code| code.as_str_name());
        let code = self.choice(status.code, code);
        let kind = SpanKind::try_from(span.kind).ok().map(|kind| kind.as_str_name());
        message([
            ("traceId", self.id(&span.trace_id)),
            ("spanId", self.id(&span.span_id)),
            ("traceState", span.trace_state.as_str().into()),
            ("parentSpanId", self.id(&span.parent_span_id)),
            ("flags", span.flags.into()),
            ("name", span.name.as_str().into()),
            ("kind", self.choice(span.kind, kind)),
            ("startTimeUnixNano", time(span.start_time_unix_nano)),
            ("endTimeUnixNano", time(span.end_time_unix_nano)),
            ("attributes", attributes(&span.attributes)),
            ("droppedAttributesCount", span.dropped_attributes_count.into()),
            ("events", events.collect()),
            ("droppedEventsCount", span.dropped_events_count.into()),
            ("links", links.collect()),
            ("droppedLinksCount", span.dropped_links_count.into()),
            ("status", message([("message", status.message.into()), ("code", code)])),
        ])
    }
}
