//! Spans: one database's share of Larkspur for a minute, sorted by trace.
//!
//! Parquet gets its best case, a column for each attribute key, which no fixed schema can have.

use std::{collections::HashMap, error::Error, sync::Arc, time::Duration};

use opentelemetry_proto::tonic::{
    collector::trace::v1::ExportTraceServiceRequest,
    common::v1::{KeyValue, any_value::Value},
    trace::v1::Span,
};
use parquet::basic::Encoding::{BYTE_STREAM_SPLIT, DELTA_BINARY_PACKED, DELTA_LENGTH_BYTE_ARRAY};
use prost::Message;
use treering_core::{Query, Sink, Tenant};
use treering_engine::{Phase, local::Local};
use treering_load::{
    data::{SECOND_NS, Spec, World},
    wire::{Batch, Encoding},
};
use treering_traces::{Reader, SpanBatch, SpanEngine};

use crate::{
    Figures, START_NS,
    table::{self, Table},
    timed,
};

/// A span, its resource's number, and its scope's name.
type Row = (Span, usize, String);

pub async fn compare() -> Result<(), Box<dyn Error>> {
    let world =
        World::new(Spec { spans_per_second: 400e3 / 12.0, ..Spec::larkspur(1.0, START_NS) });
    let local = Local::new(Arc::new(SpanEngine::default())).await?;
    let (mut rows, mut resources, mut numbers) = (Vec::<Row>::new(), Vec::new(), HashMap::new());
    for start in (0..60).map(|second| START_NS + second * SECOND_NS) {
        let (sources, window_ns) = (0..world.lane_count(), start..start + SECOND_NS);
        for request in (Batch { sources, window_ns, request_records: 512 })
            .encode(&world, Encoding::OtlpTraces)
        {
            for group in ExportTraceServiceRequest::decode(&request.body[..])?.resource_spans {
                let resource = group.resource.unwrap_or_default();
                let number = *numbers.entry(resource.encode_to_vec()).or_insert(resources.len());
                resources.extend((number == resources.len()).then_some(resource.attributes));
                for scope in group.scope_spans {
                    let name = scope.scope.unwrap_or_default().name;
                    rows.extend(scope.spans.into_iter().map(|span| (span, number, name.clone())));
                }
            }
            local
                .write(Arc::new(SpanBatch::decode(Tenant::default(), request.body.into())?.0))
                .await?;
        }
    }
    rows.sort_by_cached_key(|(span, ..)| (span.trace_id.clone(), span.start_time_unix_nano));
    let id: [u8; 16] = rows[rows.len() / 2].0.trace_id[..].try_into()?;
    println!("{} spans of {} resources", rows.len(), resources.len());

    let ([mut encoding, mut look_up], query) = ([Duration::ZERO; 2], Query::default());
    timed(&mut encoding, local.flush()).await?;
    local.compact(Phase::Closed).await?;
    timed(&mut look_up, Reader::new(local.cold().shard(&query)).traces(&[id])).await?;
    Figures::of_treering(&local, encoding, query.stats(), look_up).print("Treering", rows.len());

    for (layout, tuned) in [("Parquet", false), ("Parquet, parent offsets, resource table", true)] {
        let (mut spans, mut apart) = tables(&rows, &resources, tuned);
        for group_rows in [16 << 10, 128 << 10] {
            let encodings = [
                ("start", DELTA_BINARY_PACKED),
                ("duration", BYTE_STREAM_SPLIT),
                ("span_id", DELTA_LENGTH_BYTE_ARRAY),
            ];
            let [mut encoding, mut look_up] = [Duration::ZERO; 2];
            let writing = async {
                [spans.write(group_rows, "trace_id", &encodings), apart.write(1 << 20, "", &[])]
            };
            let [file, side] = timed(&mut encoding, writing).await;
            let (file, side) = (file?, side?);
            let reading = async {
                let in_rows =
                    table::read(&file, |at| at == rows.len() / 2 / group_rows, |text| text == id);
                [in_rows, table::read(&side, |_| true, |_| false)]
            };
            let [per_span, shared] = timed(&mut look_up, reading).await;
            let ((own_bytes, found), (shared_bytes, _)) = (per_span?, shared?);
            assert!(found > 0);
            let (stored_bytes, look_up_bytes) =
                ((file.len() + side.len()) as u64, own_bytes + shared_bytes);
            Figures {
                stored_bytes,
                encoding,
                look_up_requests: 2 + u64::from(tuned),
                look_up_bytes,
                look_up,
            }
            .print(&format!("{layout}, {}k", group_rows >> 10), rows.len());
        }
    }
    Ok(())
}

/// The spans, and if `tuned` their resources apart.
fn tables(rows: &[Row], resources: &[Vec<KeyValue>], tuned: bool) -> (Table, Table) {
    let (mut table, mut apart) = (Table::default(), Table::default());
    for trace in rows.chunk_by(|a, b| a.0.trace_id == b.0.trace_id) {
        for (position, (span, resource, scope)) in trace.iter().enumerate() {
            table.text("trace_id", &span.trace_id);
            table.text("span_id", &span.span_id);
            match trace.iter().position(|(other, ..)| tuned && other.span_id == span.parent_span_id)
            {
                Some(parent) => table.number("parent_offset", position as i64 - parent as i64),
                None => table.text("parent_id", &span.parent_span_id),
            }
            let start = span.start_time_unix_nano as i64;
            table.number("start", start);
            table.number("duration", span.end_time_unix_nano as i64 - start);
            table.text("name", span.name.as_bytes());
            table.text("scope", scope.as_bytes());
            table.number("kind", span.kind.into());
            table.number("status", span.status.as_ref().map_or(0, |status| status.code.into()));
            attributes(&mut table, "span", &span.attributes);
            for (number, event) in span.events.iter().enumerate() {
                table.number(&format!("event{number}_offset"), event.time_unix_nano as i64 - start);
                table.text(&format!("event{number}_name"), event.name.as_bytes());
                attributes(&mut table, &format!("event{number}"), &event.attributes);
            }
            match tuned {
                true => table.number("resource", *resource as i64),
                false => attributes(&mut table, "resource", &resources[*resource]),
            }
            table.rows += 1;
        }
    }
    for resource in resources.iter().filter(|_| tuned) {
        attributes(&mut apart, "resource", resource);
        apart.rows += 1;
    }
    (table, apart)
}

fn attributes(table: &mut Table, place: &str, all: &[KeyValue]) {
    for pair in all {
        let name = format!("{place}.{}", pair.key);
        match pair.value.as_ref().and_then(|value| value.value.as_ref()) {
            Some(Value::StringValue(text)) => table.text(&name, text.as_bytes()),
            Some(Value::IntValue(number)) => table.number(&name, *number),
            Some(Value::BoolValue(truth)) => table.number(&name, (*truth).into()),
            Some(Value::DoubleValue(number)) => table.number(&name, number.to_bits() as i64),
            other => unreachable!("the generator makes no {other:?}"),
        }
    }
}
