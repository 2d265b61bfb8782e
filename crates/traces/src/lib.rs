//! Storage for spans.
#![allow(dead_code, unused_variables)]

mod field;
mod filter;
mod value;

use std::{collections::BTreeSet, ops::Range};

use bytes::Bytes;
pub use field::{Field, Place, TraceId};
pub use filter::{Filter, Test};
use opentelemetry_proto::tonic::trace::v1::ResourceSpans;
use serde::{Deserialize, Serialize};
use treering_core::*;
pub use value::{Elements, MAX_NESTING, Value};

fn pending<T>() -> Result<T> {
    Err(Error::Unavailable("span storage is not built yet".into()))
}

pub struct SpanBatch(Vec<(Key, Timestamp)>);

impl SpanBatch {
    /// Decodes an uncompressed OTLP `ExportTraceServiceRequest`.
    pub fn decode(tenant: Tenant, body: Bytes) -> Result<(Self, Refusals)> {
        pending()
    }
}

impl Batch for SpanBatch {
    fn signal(&self) -> Signal {
        Signal::Traces
    }
    fn places(&self) -> &[(Key, Timestamp)] {
        &self.0
    }
    fn encode(&self, rows: &[u32], complete: &[u32]) -> Bytes {
        Bytes::new()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Search {
    /// Bounds the start of the spans that match.
    pub time: TimeRange,
    pub filter: Filter,
    /// What to return besides ids and times.
    pub fields: Vec<Field>,
    /// Return every span, whatever its time, of each trace in which a span matches. Such a trace
    /// comes in exactly one unit. Otherwise each matching span does, and a trace may be in several.
    pub whole_traces: bool,
}

/// Reads the spans of one shard.
#[derive(Clone)]
pub struct Reader(Shard);

impl Reader {
    pub fn new(shard: Shard) -> Self {
        Self(shard)
    }

    /// Every span of each trace, in the order of `ids`. Empty if absent or outside the shard.
    pub async fn traces(&self, ids: &[TraceId]) -> Result<Vec<Vec<ResourceSpans>>> {
        pending()
    }

    /// Every span of these traces, as columns.
    pub async fn trace_columns(&self, ids: &[TraceId], fields: &[Field]) -> Result<Spans> {
        pending()
    }

    /// Splits a search into units, in falling order of `Unit::time().end`.
    pub async fn search(&self, search: Search) -> Result<Vec<Unit>> {
        pending()
    }

    /// The attributes of the spans in `time`, and perhaps of spans stored beside them.
    pub async fn tag_names(&self, time: TimeRange) -> Result<BTreeSet<Field>> {
        pending()
    }

    /// Up to `limit` distinct values of a field, among the spans that pass `filter`.
    /// Services: `Field::service()`. Operations: `Place::Name`, filtered by service.
    pub async fn tag_values(
        &self,
        time: TimeRange,
        field: &Field,
        filter: &Filter,
        limit: usize,
    ) -> Result<Values> {
        pending()
    }
}

/// A share of a search, which can be read in a task of its own.
pub struct Unit(TimeRange);

impl Unit {
    /// Covers the start of each matching span, or of each whole trace's newest matching span.
    pub fn time(&self) -> TimeRange {
        self.0
    }

    pub async fn read(self) -> Result<Spans> {
        pending()
    }
}

/// Spans without repeats, as columns, grouped by trace and ordered by start within each.
#[derive(Debug, Default)]
pub struct Spans {
    /// Each trace and its rows.
    pub traces: Vec<(TraceId, Range<usize>)>,
    /// Big-endian, so `{:016x}` prints one.
    pub span_ids: Vec<u64>,
    /// 0 where there is no parent.
    pub parent_ids: Vec<u64>,
    pub starts: Vec<Timestamp>,
    /// End minus start, or 0 if that is negative.
    pub durations_nanos: Vec<u64>,
    /// One for each field that was asked for.
    pub columns: Vec<Column>,
}

/// One field of each row: no value, one, or (for events and links) several.
#[derive(Debug, Default)]
pub struct Column {
    values: Values,
}

impl Column {
    /// The row's first value.
    pub fn get(&self, row: usize) -> Option<Value<'_>> {
        self.all(row).next()
    }

    pub fn all(&self, row: usize) -> impl Iterator<Item = Value<'_>> {
        self.codes(row).iter().map(|&code| self.values.get(code))
    }

    /// The row's values as positions in [`Self::values`], where a value may stand twice.
    pub fn codes(&self, row: usize) -> &[u32] {
        &[]
    }

    pub fn values(&self) -> &Values {
        &self.values
    }
}

/// A list of values.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Values(Vec<u8>);

impl Values {
    pub fn len(&self) -> usize {
        self.0.len()
    }
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
    pub fn get(&self, code: u32) -> Value<'_> {
        Value::Empty
    }
    pub fn iter(&self) -> impl Iterator<Item = Value<'_>> {
        (0..self.len() as u32).map(|code| self.get(code))
    }
}
