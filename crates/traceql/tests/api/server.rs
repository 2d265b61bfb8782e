//! A router over in-process databases, and a short way to write spans for it.

use std::sync::Arc;

use axum::{
    body::{Body, to_bytes},
    http::{Request, StatusCode},
};
use bytes::Bytes;
use opentelemetry_proto::tonic::{
    common::v1::{
        AnyValue, ArrayValue, InstrumentationScope, KeyValue, KeyValueList, any_value::Value,
    },
    resource::v1::Resource,
    trace::v1::{self as otlp, ResourceSpans, ScopeSpans, Status, TracesData},
};
use prost::Message;
use serde_json::Value as Json;
use tower::ServiceExt;
use treering_core::{Query, QueryLimits, Sink, Tenant};
use treering_engine::local::Local;
use treering_traces::{SpanBatch, SpanEngine};

/// A whole hour, in Unix seconds.
pub const T0: u64 = 1_700_002_800;
pub const MILLISECOND: u64 = 1_000_000;
pub const SECOND: u64 = 1_000 * MILLISECOND;

#[derive(Clone)]
pub struct Server {
    pub local: Local,
    pub tenant: Tenant,
    pub limits: QueryLimits,
}

impl Server {
    pub async fn new() -> Self {
        let local = Local::new(Arc::new(SpanEngine::default())).await.unwrap();
        let local = local.with_worker(treering_traceql::work);
        Self { local, tenant: Tenant::default(), limits: QueryLimits::default() }
    }

    pub async fn write(&self, spans: &[Span]) {
        self.write_encoded(encode(spans)).await;
    }

    pub async fn write_encoded(&self, body: Vec<u8>) {
        let (batch, mut refusals) = SpanBatch::decode(self.tenant.clone(), body.into()).unwrap();
        refusals.merge(self.local.write(Arc::new(batch)).await.unwrap());
        assert!(refusals.is_empty(), "{refusals}");
    }

    pub async fn request(&self, target: &str, accept: &str) -> (StatusCode, Bytes) {
        let query = Query::new(self.tenant.clone(), self.limits);
        let request = Request::get(target).header("Accept", accept).extension(query);
        let router = treering_traceql::router(Arc::new(self.local.clone()));
        let response = router.oneshot(request.body(Body::empty()).unwrap()).await.unwrap();
        (response.status(), to_bytes(response.into_body(), usize::MAX).await.unwrap())
    }

    pub async fn text(&self, path: &str, params: &[(&str, &str)]) -> (u16, String) {
        let (status, body) = self.request(&target(path, params), "*/*").await;
        (status.as_u16(), String::from_utf8(body.into()).unwrap())
    }

    /// A successful reply, without its statistics.
    pub async fn json(&self, path: &str, params: &[(&str, &str)]) -> Json {
        let (status, body) = self.text(path, params).await;
        assert_eq!(status, 200, "{path} {params:?}: {body}");
        let mut json: Json = serde_json::from_str(&body).unwrap();
        json.as_object_mut().unwrap().remove("metrics");
        json
    }

    /// The ids of all spans that a query returns, in rising order.
    pub async fn span_ids(&self, query: &str) -> Vec<u64> {
        span_ids(&self.json("/api/search", &[("q", query), ("spss", "0"), ("limit", "9999")]).await)
    }

    /// The value of a metrics query with one series, over a day from [`T0`].
    pub async fn instant(&self, query: &str) -> f64 {
        let start = T0.to_string();
        let end = (T0 + 86_400).to_string();
        let params = [("q", query), ("start", &start), ("end", &end)];
        let reply = self.json("/api/metrics/query", &params).await;
        assert_eq!(items(&reply["series"]).len(), 1, "{query}: {reply}");
        reply["series"][0]["value"].as_f64().unwrap()
    }
}

pub fn target(path: &str, params: &[(&str, &str)]) -> String {
    let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(params).finish();
    format!("{path}?{query}")
}

/// An array's items. Protobuf's JSON leaves out an empty one.
pub fn items(json: &Json) -> &[Json] {
    json.as_array().map_or(&[], Vec::as_slice)
}

pub fn span_ids(reply: &Json) -> Vec<u64> {
    let sets = items(&reply["traces"]).iter().flat_map(|trace| items(&trace["spanSets"]));
    let spans = sets.flat_map(|set| items(&set["spans"]));
    let id = |span: &Json| u64::from_str_radix(span["spanID"].as_str().unwrap(), 16).unwrap();
    let mut ids: Vec<_> = spans.map(id).collect();
    ids.sort_unstable();
    ids
}

/// A span whose attributes are JSON objects.
#[derive(Clone, Debug, Default)]
pub struct Span {
    pub trace: u128,
    pub id: u64,
    pub parent: u64,
    /// Left out if it is empty.
    pub service: &'static str,
    pub name: &'static str,
    pub kind: i32,
    pub status: i32,
    pub message: &'static str,
    pub start_nanos: u64,
    pub duration_nanos: u64,
    pub resource: Json,
    pub attributes: Json,
    pub events: Vec<(&'static str, Json)>,
    pub links: Vec<(u128, u64, Json)>,
}

/// A span of one millisecond, which starts `id` milliseconds after [`T0`].
pub fn span(trace: u128, id: u64, parent: u64, service: &'static str, name: &'static str) -> Span {
    let start_nanos = T0 * SECOND + id * MILLISECOND;
    let duration_nanos = MILLISECOND;
    Span { trace, id, parent, service, name, start_nanos, duration_nanos, ..Span::default() }
}

fn any_value(json: &Json) -> AnyValue {
    let value = match json {
        Json::Bool(truth) => Value::BoolValue(*truth),
        Json::Number(number) if number.is_i64() => Value::IntValue(number.as_i64().unwrap()),
        Json::Number(number) => Value::DoubleValue(number.as_f64().unwrap()),
        Json::Array(list) => {
            Value::ArrayValue(ArrayValue { values: list.iter().map(any_value).collect() })
        }
        // Null stands for no attribute, so this stands for an attribute with no value.
        Json::Object(fields) if fields.is_empty() => return AnyValue::default(),
        Json::Object(fields) if let Some(Json::String(text)) = fields.get("$bytes") => {
            Value::BytesValue(text.clone().into())
        }
        Json::Object(fields) if fields.contains_key("$nan") => Value::DoubleValue(f64::NAN),
        Json::Object(_) => Value::KvlistValue(KeyValueList { values: attributes(json) }),
        other => Value::StringValue(other.as_str().unwrap().into()),
    };
    AnyValue { value: Some(value) }
}

fn attributes(object: &Json) -> Vec<KeyValue> {
    let pairs = object.as_object().into_iter().flatten().filter(|(_, value)| !value.is_null());
    let pair = |(key, value): (&String, _)| KeyValue {
        key: key.clone(),
        value: Some(any_value(value)),
        ..KeyValue::default()
    };
    pairs.map(pair).collect()
}

pub fn encode(spans: &[Span]) -> Vec<u8> {
    TracesData { resource_spans: spans.iter().map(to_otlp).collect() }.encode_to_vec()
}

fn to_otlp(span: &Span) -> ResourceSpans {
    let events = (1..).zip(&span.events).map(|(position, (name, fields))| otlp::span::Event {
        time_unix_nano: span.start_nanos + position * MILLISECOND,
        name: (*name).into(),
        attributes: attributes(fields),
        ..Default::default()
    });
    let links = span.links.iter().map(|(trace, id, fields)| otlp::span::Link {
        trace_id: trace.to_be_bytes().into(),
        span_id: id.to_be_bytes().into(),
        attributes: attributes(fields),
        ..Default::default()
    });
    let spans = vec![otlp::Span {
        trace_id: span.trace.to_be_bytes().into(),
        span_id: span.id.to_be_bytes().into(),
        parent_span_id: if span.parent == 0 { vec![] } else { span.parent.to_be_bytes().into() },
        name: span.name.into(),
        kind: span.kind,
        start_time_unix_nano: span.start_nanos,
        end_time_unix_nano: span.start_nanos + span.duration_nanos,
        attributes: attributes(&span.attributes),
        events: events.collect(),
        links: links.collect(),
        status: Some(Status { code: span.status, message: span.message.into() }),
        ..Default::default()
    }];
    let mut resource = span.resource.clone();
    if !span.service.is_empty() {
        resource["service.name"] = span.service.into();
    }
    let scope =
        InstrumentationScope { name: "sdk".into(), version: "1.0".into(), ..Default::default() };
    ResourceSpans {
        resource: Some(Resource { attributes: attributes(&resource), ..Default::default() }),
        scope_spans: vec![ScopeSpans { scope: Some(scope), spans, ..Default::default() }],
        ..Default::default()
    }
}
