//! Each signal's records as rows. `docs/exporting.md` describes the columns.

use anyhow::Result;
use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use opentelemetry_proto::tonic::{
    common::v1::{AnyValue, KeyValue, any_value},
    trace::v1::{ResourceSpans, span},
};
use prost::Message;
use serde_json::{Map, Value, json};
use treering_core::METRIC_NAME;
use treering_segments::{
    is_stale,
    replica::{REPLICA_LIST_LABEL, ReplicaLabels},
};

use super::{
    Batch, Signal,
    earlier_rows::EarlierRows,
    logs::Stream,
    metrics::{Label, Series},
    parquet_file::{Cell, ParquetFile},
};

pub fn schema(signal: Signal) -> &'static str {
    match signal {
        Signal::Metrics => {
            "message sample {
                optional int64 time (TIMESTAMP(MILLIS, false));
                optional binary name (STRING);
                optional binary labels (JSON);
                optional double value;
                optional binary histogram (JSON);
            }"
        }
        Signal::Logs => {
            "message line {
                optional int64 time (TIMESTAMP(NANOS, false));
                optional binary labels (JSON);
                optional binary line (STRING);
                optional binary metadata (JSON);
            }"
        }
        Signal::Traces => {
            "message span {
                optional int64 time (TIMESTAMP(NANOS, false));
                optional int64 duration_ns;
                optional binary trace_id (STRING);
                optional binary span_id (STRING);
                optional binary parent_span_id (STRING);
                optional binary name (STRING);
                optional int64 kind;
                optional int64 status_code;
                optional binary status_message (STRING);
                optional binary trace_state (STRING);
                optional int64 flags;
                optional binary attributes (JSON);
                optional binary resource (JSON);
                optional binary scope (JSON);
                optional binary events (JSON);
                optional binary links (JSON);
            }"
        }
    }
}

/// How many of the first columns say which record a row is. A recorded sample's value may be revised,
/// and a span's attributes have no fixed order.
pub fn key_columns(signal: Signal) -> usize {
    match signal {
        Signal::Metrics => 3,
        Signal::Logs => 4,
        Signal::Traces => 11,
    }
}

pub fn write(batch: Batch, file: &mut ParquetFile) -> Result<()> {
    match batch {
        Batch::Series(all) | Batch::Deltas(all) | Batch::Claims(all) => {
            all.into_iter().try_for_each(|series| samples(series, |_| true, |row| file.push(row)))
        }
        Batch::Lines { streams, .. } => streams.into_iter().try_for_each(|it| lines(it, file)),
        Batch::Spans(all) => {
            all.resource_spans.into_iter().try_for_each(|resource| spans(resource, file))
        }
    }
}

/// Takes series with their replicas apart. An earlier row that one of them still has was only left
/// out of the new file because another replica has since sent that time.
pub fn dismiss_replicas(batch: Batch, earlier: &mut EarlierRows) -> Result<()> {
    let Batch::Series(all) = batch else { return Ok(()) };
    let merge = |labels: &mut Map<String, Value>| {
        let list = labels.get(REPLICA_LIST_LABEL).cloned();
        let count = labels.len();
        let hidden = ReplicaLabels::of(list.as_ref().and_then(Value::as_str).unwrap_or_default());
        labels.retain(|name, _| !hidden.contains(name));
        labels.len() < count
    };
    let mut dismiss = |row: [Cell; 5]| {
        earlier.dismiss(&row);
        Ok(())
    };
    all.into_iter().try_for_each(|series| samples(series, merge, &mut dismiss))
}

/// `edit` may change the labels, and says whether the series is wanted. Stale markers are left out,
/// since a sum over them would be NaN.
fn samples(
    series: Bytes,
    edit: impl Fn(&mut Map<String, Value>) -> bool,
    mut take: impl FnMut([Cell; 5]) -> Result<()>,
) -> Result<()> {
    let Series { labels, samples, histograms } = Series::decode(series)?;
    let pair = |bytes| Label::decode(bytes).map(|label| (label.name, label.value.into()));
    let mut labels = labels.into_iter().map(pair).collect::<Result<Map<_, _>, _>>()?;
    if !edit(&mut labels) {
        return Ok(());
    }
    let name = labels.remove(METRIC_NAME).unwrap_or_default();
    let name = Cell::text(name.as_str().unwrap_or_default());
    let labels = Cell::text(json!(labels));
    let mut push = |millis, value, histogram| {
        take([Cell::Integer(millis), name.clone(), labels.clone(), value, histogram])
    };
    for sample in samples.iter().filter(|sample| !is_stale(sample.value)) {
        push(sample.millis, Cell::Float(sample.value), Cell::Null)?;
    }
    for histogram in histograms.iter().filter(|histogram| !histogram.sum.is_some_and(is_stale)) {
        push(histogram.millis, Cell::Null, Cell::text(histogram.float_json()))?;
    }
    Ok(())
}

fn lines(Stream { stream, values }: Stream, file: &mut ParquetFile) -> Result<()> {
    let labels = Cell::text(json!(stream));
    values.into_iter().try_for_each(|line| {
        let metadata = Cell::text(json!(line.labels.metadata));
        file.push([Cell::Integer(line.nanos), labels.clone(), Cell::text(line.text), metadata])
    })
}

fn spans(all: ResourceSpans, file: &mut ParquetFile) -> Result<()> {
    let resource = Cell::text(object(all.resource.unwrap_or_default().attributes));
    let id =
        |bytes: &[u8]| if bytes.is_empty() { Cell::Null } else { Cell::text(hex::encode(bytes)) };
    let event = |event: span::Event| json!({"time_ns": event.time_unix_nano, "name": event.name, "attributes": object(event.attributes)});
    let link = |link: span::Link| {
        let [trace, span] = [link.trace_id, link.span_id].map(hex::encode);
        json!({"trace_id": trace, "span_id": span, "attributes": object(link.attributes)})
    };
    for scoped in all.scope_spans {
        let scope = scoped.scope.unwrap_or_default();
        let attributes = object(scope.attributes);
        let scope = Cell::text(
            json!({"name": scope.name, "version": scope.version, "attributes": attributes}),
        );
        for span in scoped.spans {
            let start = span.start_time_unix_nano;
            let status = span.status.unwrap_or_default();
            file.push([
                Cell::Integer(start as i64),
                Cell::Integer(span.end_time_unix_nano.wrapping_sub(start) as i64),
                id(&span.trace_id),
                id(&span.span_id),
                id(&span.parent_span_id),
                Cell::text(span.name),
                Cell::Integer(span.kind.into()),
                Cell::Integer(status.code.into()),
                Cell::text(status.message),
                Cell::text(span.trace_state),
                Cell::Integer(span.flags.into()),
                Cell::text(object(span.attributes)),
                resource.clone(),
                scope.clone(),
                Cell::text(Value::from_iter(span.events.into_iter().map(event))),
                Cell::text(Value::from_iter(span.links.into_iter().map(link))),
            ])?;
        }
    }
    Ok(())
}

/// JSON has no NaN or infinity, so those become text.
pub fn number(value: f64) -> Value {
    if value.is_finite() { value.into() } else { value.to_string().into() }
}

/// Of a key that stands twice the first value counts, as in TraceQL.
fn object(pairs: Vec<KeyValue>) -> Value {
    pairs.into_iter().rev().map(|pair| (pair.key, value(pair.value.unwrap_or_default()))).collect()
}

fn value(any: AnyValue) -> Value {
    use any_value::Value::*;
    match any.value {
        Some(StringValue(text)) => text.into(),
        Some(BoolValue(flag)) => flag.into(),
        Some(IntValue(integer)) => integer.into(),
        Some(DoubleValue(float)) => number(float),
        Some(BytesValue(bytes)) => BASE64_STANDARD.encode(bytes).into(),
        Some(ArrayValue(array)) => array.values.into_iter().map(value).collect(),
        Some(KvlistValue(map)) => object(map.values),
        _ => Value::Null,
    }
}
