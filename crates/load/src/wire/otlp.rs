//! OTLP export requests for all three signals.

use super::protobuf::Fields;
use super::{Batch, Request, Requests};
use crate::data::{
    BUCKET_BOUNDS, Kind, Line, MILLISECOND_NS, Pod, Random, Scrape, Series, Span, Value, World,
};

const CUMULATIVE: u64 = 2;
const STATUS_ERROR: u64 = 2;

#[inline(always)]
fn attribute(message: &mut Vec<u8>, field: u8, key: &str, value: Value) {
    message.message(field, |pair| {
        pair.bytes(1, key);
        pair.message(2, |any| match value {
            Value::Text(text) => any.bytes(1, text),
            Value::Boolean(flag) => any.varint(2, flag.into()),
            Value::Integer(number) => any.varint(3, number as u64),
            Value::Double(number) => any.fixed64(4, number.to_bits()),
        });
    });
}

/// Writes a pod's resource, and lets `fill` add the scopes.
fn resource(body: &mut Vec<u8>, world: &World, pod: &Pod, fill: impl FnOnce(&mut Vec<u8>)) {
    body.long_message(1, |group| {
        group.long_message(1, |resource| {
            world.resource_attributes(pod, &mut String::new(), |key, value| {
                attribute(resource, 1, key, value)
            });
        });
        fill(group);
    });
}

fn scope(group: &mut Vec<u8>, name: &str, fill: impl FnOnce(&mut Vec<u8>)) {
    group.long_message(2, |scoped| {
        scoped.message(1, |scope| {
            scope.bytes(1, name);
            scope.bytes(2, "2.11.0");
        });
        fill(scoped);
    });
}

pub fn metrics(world: &World, batch: &Batch, requests: &mut Requests) {
    batch.encode_scrapes(world, requests, |body, scrape| {
        let series =
            (0..scrape.values.len()).map(|index| (index, world.series(scrape.pod.service, index)));
        let points: Vec<_> =
            series.filter(|(_, series)| series.kind != Kind::RestOfHistogram).collect();
        resource(body, world, &scrape.pod, |group| {
            scope(group, "com.larkspur.metrics", |scoped| {
                for points in points.chunk_by(|(_, left), (_, right)| left.name == right.name) {
                    scoped.long_message(2, |message| metric(message, scrape, points));
                }
            });
        });
    })
}

/// Names carry their suffixes and no unit, so that every store's translation leaves them as remote write has them.
fn metric(metric: &mut Vec<u8>, scrape: &Scrape, points: &[(usize, Series)]) {
    let Series { name, kind, .. } = points[0].1;
    metric.bytes(1, name.trim_end_matches("_bucket"));
    let (data_field, attributes_field) = match kind {
        Kind::Gauge => (5, 7),
        Kind::Counter => (7, 7),
        Kind::Histogram | Kind::RestOfHistogram => (9, 9),
    };
    metric.message(data_field, |data| {
        for &(index, Series { code, method, operation, route, .. }) in points {
            data.message(1, |point| {
                point.fixed64(2, scrape.pod.life_ns.start as u64);
                point.fixed64(3, (scrape.time_ms * MILLISECOND_NS) as u64);
                match kind {
                    Kind::Histogram => histogram(point, &scrape.values[index..]),
                    _ => point.fixed64(4, scrape.values[index].to_bits()),
                }
                let labels = [
                    ("code", code),
                    ("method", method),
                    ("operation", operation),
                    ("route", route),
                ];
                for (key, value) in labels.into_iter().filter(|(_, value)| !value.is_empty()) {
                    attribute(point, attributes_field, key, Value::Text(value));
                }
            });
        }
        if kind != Kind::Gauge {
            data.varint(2, CUMULATIVE);
        }
        if kind == Kind::Counter {
            data.varint(3, 1);
        }
    });
}

fn histogram(point: &mut Vec<u8>, values: &[f64]) {
    let (buckets, totals) = values.split_at(BUCKET_BOUNDS.len());
    point.fixed64(4, totals[1] as u64);
    point.fixed64(5, totals[0].to_bits());
    point.message(6, |counts| {
        for (upto, below) in buckets.iter().zip([0.0].iter().chain(buckets)) {
            counts.extend(((upto - below) as u64).to_le_bytes());
        }
    });
    let bounds = BUCKET_BOUNDS
        .iter()
        .filter_map(|bound| bound.parse().ok())
        .filter(|bound: &f64| bound.is_finite());
    point.message(7, |packed| packed.extend(bounds.flat_map(f64::to_le_bytes)));
}

pub fn logs(world: &World, batch: &Batch, requests: &mut Requests) {
    let mut line = Line::default();
    batch.encode_streams(world, requests, |body, pod, slot, numbers| {
        resource(body, world, pod, |group| {
            scope(group, "com.larkspur.logging", |scoped| {
                for number in numbers {
                    world.line(slot, number, &mut line);
                    scoped.long_message(2, |record| log_record(record, &line));
                }
            });
        });
    })
}

fn log_record(record: &mut Vec<u8>, line: &Line) {
    let (severity_number, severity_text) = match line.level {
        "debug" => (5, "DEBUG"),
        "warn" => (13, "WARN"),
        "error" => (17, "ERROR"),
        _ => (9, "INFO"),
    };
    record.fixed64(1, line.time_ns as u64);
    record.varint(2, severity_number);
    record.bytes(3, severity_text);
    record.message(5, |body| body.bytes(1, &line.text));
    if let Some(trace_id) = line.trace_id {
        record.bytes(9, trace_id.to_be_bytes());
    }
}

pub fn traces(world: &World, batch: &Batch, requests: &mut Requests, spans: &mut Vec<Span>) {
    spans.clear();
    for lane in batch.sources.clone() {
        world
            .traces(lane)
            .within(&batch.window_ns)
            .for_each(|number| world.trace(lane, number, spans));
    }
    write_spans(world, spans, requests);
}

pub fn encode_spans(world: &World, spans: &[Span], request_records: usize) -> Vec<Request> {
    let mut filled = Vec::new();
    let mut body = Vec::new();
    let mut keep = |body: &[u8], records| filled.push(Request { body: body.to_vec(), records });
    let mut requests = Requests::new(request_records, &mut body, &mut keep);
    write_spans(world, spans, &mut requests);
    requests.flush();
    filled
}

/// Each pod exports its own spans, so one trace is spread over many requests.
fn write_spans(world: &World, spans: &[Span], requests: &mut Requests) {
    let shuffle = Random::new(spans.first().map_or(0, |span| span.span_id));
    let exporter = |span: &Span| {
        (shuffle.at(span.slot as u64).bits(), world.pod_life_ns(span.slot, span.start_ns).start)
    };
    let mut order: Vec<_> =
        spans.iter().map(|span| (exporter(span), span.scope(), span.end_ns, span)).collect();
    order.sort_unstable_by_key(|&(exporter, scope, end_ns, _)| (exporter, scope, end_ns));

    let mut pod = Pod::default();
    let mut scratch = (String::new(), Vec::new());
    for mut left in order.chunk_by(|left, right| left.0 == right.0) {
        world.pod(left[0].3.slot, left[0].3.start_ns, &mut pod);
        while !left.is_empty() {
            let (export, rest) = left.split_at(requests.room().min(left.len()));
            left = rest;
            resource(requests.body_for(export.len()), world, &pod, |group| {
                for spans in export.chunk_by(|left, right| left.1 == right.1) {
                    scope(group, spans[0].1, |scoped| {
                        for (.., span) in spans {
                            scoped.long_message(2, |message| {
                                span_fields(message, world, span, &mut scratch)
                            });
                        }
                    });
                }
            });
        }
    }
}

fn span_fields(
    message: &mut Vec<u8>,
    world: &World,
    span: &Span,
    (text, event): &mut (String, Vec<u8>),
) {
    message.bytes(1, span.trace_id.to_be_bytes());
    message.bytes(2, span.span_id.to_be_bytes());
    if span.parent_id != 0 {
        message.bytes(4, span.parent_id.to_be_bytes());
    }
    world.span_name(span, text);
    message.bytes(5, &text);
    message.varint(6, span.kind());
    message.fixed64(7, span.start_ns as u64);
    message.fixed64(8, span.end_ns as u64);
    world.span_attributes(span, text, |key, value| attribute(message, 9, key, value));
    event.clear();
    if let Some((name, time_ns)) =
        world.span_event(span, text, |key, value| attribute(event, 3, key, value))
    {
        message.message(11, |fields| {
            fields.fixed64(1, time_ns as u64);
            fields.bytes(2, name);
            fields.extend_from_slice(event);
        });
    }
    message.message(15, |status| {
        if span.failed {
            status.varint(3, STATUS_ERROR);
        }
    });
}
