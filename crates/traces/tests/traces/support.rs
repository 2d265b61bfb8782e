//! Writes and reads spans as plain OTLP structures.

use std::sync::Arc;

use opentelemetry_proto::tonic::{
    collector::trace::v1::ExportTraceServiceRequest,
    common::v1::{AnyValue, InstrumentationScope, KeyValue, any_value},
    resource::v1::Resource,
    trace::v1::{ResourceSpans, ScopeSpans, Span, Status, TracesData},
};
use prost::Message;
use treering_core::{Query, QueryLimits, Refusals, Result, Sink, Tenant};
use treering_engine::local::Local;
use treering_traces::{Reader, Search, SpanBatch, SpanEngine, TraceId, Unit};

pub const SECOND: u64 = 1_000_000_000;
pub const START: u64 = 1_800_000_000 * SECOND;

/// One span with its resource and scope.
#[derive(Clone, Debug, PartialEq)]
pub struct Single(pub ResourceSpans);

impl Single {
    pub fn new(service: &str, span: Span) -> Self {
        let attributes = vec![text("service.name", service)];
        Self(ResourceSpans {
            resource: Some(Resource { attributes, ..Resource::default() }),
            scope_spans: vec![ScopeSpans {
                scope: Some(InstrumentationScope::default()),
                spans: vec![span],
                schema_url: String::new(),
            }],
            schema_url: String::new(),
        })
    }

    pub fn span(&self) -> &Span {
        &self.0.scope_spans[0].spans[0]
    }

    pub fn span_mut(&mut self) -> &mut Span {
        &mut self.0.scope_spans[0].spans[0]
    }

    pub fn trace_id(&self) -> TraceId {
        self.span().trace_id[..].try_into().unwrap()
    }

    /// Compares NaNs by their bits, unlike the structure.
    pub fn bytes(&self) -> Vec<u8> {
        self.0.encode_to_vec()
    }
}

pub fn trace_id(number: u64) -> TraceId {
    (u128::from(number) + 1).to_be_bytes()
}

pub fn span(trace: u64, id: u64, start: u64) -> Span {
    Span {
        trace_id: trace_id(trace).into(),
        span_id: id.to_be_bytes().into(),
        name: "work".into(),
        start_time_unix_nano: start,
        end_time_unix_nano: start + 1000,
        status: Some(Status::default()),
        ..Span::default()
    }
}

pub fn pair(key: &str, value: Option<any_value::Value>) -> KeyValue {
    KeyValue { key: key.into(), value: Some(AnyValue { value }), ..KeyValue::default() }
}

pub fn text(key: &str, value: &str) -> KeyValue {
    pair(key, Some(any_value::Value::StringValue(value.into())))
}

pub fn split(trace: Vec<ResourceSpans>) -> Vec<Single> {
    let mut singles = Vec::new();
    for mut resource in trace {
        for mut scope in std::mem::take(&mut resource.scope_spans) {
            for span in std::mem::take(&mut scope.spans) {
                let scope_spans = vec![ScopeSpans { spans: vec![span], ..scope.clone() }];
                singles.push(Single(ResourceSpans { scope_spans, ..resource.clone() }));
            }
        }
    }
    singles
}

pub fn request(spans: &[Single]) -> Vec<u8> {
    let resource_spans = spans.iter().map(|single| single.0.clone()).collect();
    ExportTraceServiceRequest { resource_spans }.encode_to_vec()
}

pub async fn store() -> Local {
    Local::new(Arc::new(SpanEngine::default())).await.unwrap()
}

pub async fn send(local: &Local, tenant: &Tenant, body: Vec<u8>) -> Refusals {
    let (batch, refusals) = SpanBatch::decode(tenant.clone(), body.into()).unwrap();
    assert!(local.write(Arc::new(batch)).await.unwrap().is_empty());
    refusals
}

pub async fn write(local: &Local, spans: &[Single]) {
    assert_eq!(send(local, &Tenant::default(), request(spans)).await, Refusals::default());
}

pub fn query(tenant: &Tenant) -> Query {
    Query::new(tenant.clone(), QueryLimits::default())
}

pub fn reader(local: &Local) -> Reader {
    Reader::new(local.shard(&Query::default()))
}

pub trait DecodedTraces {
    async fn decoded_traces(&self, ids: &[TraceId]) -> Result<Vec<Vec<ResourceSpans>>>;
}

impl DecodedTraces for Reader {
    async fn decoded_traces(&self, ids: &[TraceId]) -> Result<Vec<Vec<ResourceSpans>>> {
        let decode = |trace| TracesData::decode(trace).unwrap().resource_spans;
        Ok(self.traces(ids).await?.into_iter().map(decode).collect())
    }
}

/// The units of a search, cut as far as they go.
pub async fn split_units(reader: &Reader, search: Search) -> Vec<Unit> {
    let mut all = Vec::new();
    for unit in reader.search(search).await.unwrap() {
        all.extend(unit.split().await.unwrap());
    }
    all
}

/// How many seeds a test runs, unless `TREERING_SEEDS` says otherwise.
pub fn seeds(usual: u64) -> u64 {
    std::env::var("TREERING_SEEDS").map_or(usual, |count| count.parse().unwrap())
}
