//! Turns rows back into OTLP's messages.

use foldhash::{HashMap, HashSet};
use opentelemetry_proto::tonic::{
    common::v1::{EntityRef, InstrumentationScope},
    resource::v1::Resource,
    trace::v1::{
        ResourceSpans, ScopeSpans, Span, Status,
        span::{Event, Link},
    },
};
use prost::Message;

use crate::{
    Place::*,
    Value,
    record::Record,
    rows::{Catalog, Header, Row, Rows},
    value::key_value,
};

/// Orders rows by resource and scope, in a way that depends on their content alone.
pub(crate) fn sort_by_origin(catalog: &Catalog, rows: &mut [Row]) {
    // Origins may be large, so only the distinct ones are compared.
    let used =
        HashSet::from_iter(rows.iter().flat_map(|row| [row.shared.resource, row.shared.scope]));
    let mut used = Vec::from_iter(used);
    used.sort_unstable_by_key(|&id| catalog.origin(id));
    let ranks: HashMap<u32, usize> = used.into_iter().zip(0..).collect();
    rows.sort_by_cached_key(|row| (ranks[&row.shared.resource], ranks[&row.shared.scope]));
}

/// Groups neighbours that share a resource and scope.
pub(crate) fn assemble(from: &Rows, rows: &[Row]) -> Vec<ResourceSpans> {
    let spans: Vec<_> = rows.iter().map(|row| from.span(row)).collect();
    let by_resource = spans.chunk_by(|a, b| a.shared.resource == b.shared.resource);
    let by_resource = by_resource.map(|spans| {
        let by_scope = spans.chunk_by(|a, b| a.shared.scope == b.shared.scope).map(|spans| {
            let all = spans.iter().map(|one| {
                let layout = from.catalog.layout(one.shared.layout);
                span(one.header, Record { layout, values: one.values })
            });
            ScopeSpans { spans: all.collect(), ..scope(from.catalog.origin(spans[0].shared.scope)) }
        });
        let shared = resource(from.catalog.origin(spans[0].shared.resource));
        ResourceSpans { scope_spans: by_scope.collect(), ..shared }
    });
    by_resource.collect()
}

fn text(value: Value) -> String {
    value.as_str().unwrap_or_default().into()
}

fn number(value: Value) -> i64 {
    value.as_int().unwrap_or_default()
}

fn bytes(value: Value<'_>) -> &[u8] {
    if let Value::Bytes(bytes) = value { bytes } else { &[] }
}

fn resource(record: Record) -> ResourceSpans {
    let mut resource = Resource::default();
    let mut schema_url = String::new();
    for (place, key, value) in record.entries() {
        match place {
            ResourceAttribute => resource.attributes.push(key_value(key, value.to_otlp())),
            ResourceDroppedAttributes => resource.dropped_attributes_count = number(value) as u32,
            ResourceEntity => resource.entity_refs.extend(EntityRef::decode(bytes(value))),
            ResourceSchemaUrl => schema_url = text(value),
            _ => {}
        }
    }
    ResourceSpans { resource: Some(resource), scope_spans: Vec::new(), schema_url }
}

fn scope(record: Record) -> ScopeSpans {
    let mut scope = InstrumentationScope::default();
    let mut schema_url = String::new();
    for (place, key, value) in record.entries() {
        match place {
            ScopeName => scope.name = text(value),
            ScopeVersion => scope.version = text(value),
            ScopeAttribute => scope.attributes.push(key_value(key, value.to_otlp())),
            ScopeDroppedAttributes => scope.dropped_attributes_count = number(value) as u32,
            ScopeSchemaUrl => schema_url = text(value),
            _ => {}
        }
    }
    ScopeSpans { scope: Some(scope), spans: Vec::new(), schema_url }
}

fn span(header: Header, record: Record) -> Span {
    let mut status = Status::default();
    let mut span = Span {
        trace_id: header.trace_id.into(),
        span_id: header.span_id.to_be_bytes().into(),
        start_time_unix_nano: header.start.0 as u64,
        end_time_unix_nano: header.end as u64,
        ..Span::default()
    };
    if header.parent_id != 0 {
        span.parent_span_id = header.parent_id.to_be_bytes().into();
    }
    for (place, key, value) in record.entries() {
        match (place, span.events.last_mut(), span.links.last_mut()) {
            (Name, ..) => span.name = text(value),
            (Kind, ..) => span.kind = number(value) as i32,
            (StatusCode, ..) => status.code = number(value) as i32,
            (StatusMessage, ..) => status.message = text(value),
            (TraceState, ..) => span.trace_state = text(value),
            (Flags, ..) => span.flags = number(value) as u32,
            (SpanAttribute, ..) => span.attributes.push(key_value(key, value.to_otlp())),
            (DroppedAttributes, ..) => span.dropped_attributes_count = number(value) as u32,
            (DroppedEvents, ..) => span.dropped_events_count = number(value) as u32,
            (DroppedLinks, ..) => span.dropped_links_count = number(value) as u32,
            (EventOffset, ..) => {
                let time_unix_nano = header.start.0.wrapping_add(number(value)) as u64;
                span.events.push(Event { time_unix_nano, ..Event::default() });
            }
            (EventName, Some(event), _) => event.name = text(value),
            (EventAttribute, Some(event), _) => {
                event.attributes.push(key_value(key, value.to_otlp()));
            }
            (EventDroppedAttributes, Some(event), _) => {
                event.dropped_attributes_count = number(value) as u32;
            }
            (LinkTraceId, ..) => {
                span.links.push(Link { trace_id: bytes(value).into(), ..Link::default() });
            }
            (LinkSpanId, _, Some(link)) => link.span_id = bytes(value).into(),
            (LinkTraceState, _, Some(link)) => link.trace_state = text(value),
            (LinkFlags, _, Some(link)) => link.flags = number(value) as u32,
            (LinkAttribute, _, Some(link)) => link.attributes.push(key_value(key, value.to_otlp())),
            (LinkDroppedAttributes, _, Some(link)) => {
                link.dropped_attributes_count = number(value) as u32;
            }
            _ => {}
        }
    }
    Span { status: Some(status), ..span }
}
