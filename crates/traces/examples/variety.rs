//! Looks for cliffs in size and speed, on kinds of span that the load generator does not make.
//!
//! `cargo run --release -p treering-traces --example variety [KIND...]`. The yardstick is Zstandard
//! on the same protobuf, 8,000 spans at a time, with each trace's spans together.

use std::{sync::Arc, time::Duration};

use cpu_time::ThreadTime;
use opentelemetry_proto::tonic::{
    common::v1::{AnyValue, KeyValue, any_value::Value},
    resource::v1::Resource,
    trace::v1::{ResourceSpans, ScopeSpans, Span, TracesData, span},
};
use prost::Message;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use treering_core::{Query, Sink, Tenant};
use treering_engine::{Phase, local::Local};
use treering_traces::{Reader, SpanBatch, SpanEngine};

const KINDS: [&str; 10] = [
    "plain",
    "single",
    "names",
    "subsets",
    "shuffled",
    "keys",
    "sql",
    "urls",
    "stacks",
    "resources",
];
const REQUEST_SPANS: usize = 8_000;
const REQUESTS_PER_FLUSH: usize = 12;
const FLUSHES: usize = 4;
const SERVICES: usize = 50;

fn pair(key: impl Into<String>, value: impl ToString) -> KeyValue {
    let value = Some(AnyValue { value: Some(Value::StringValue(value.to_string())) });
    KeyValue { key: key.into(), value, ..KeyValue::default() }
}

/// Gives a plain span what sets its kind apart.
fn vary(kind: &str, operation: u32, span: &mut Span, rng: &mut SmallRng) {
    let id = rng.random_range(0..10_000_000);
    let attributes = &mut span.attributes;
    match kind {
        "names" => span.name = format!("GET /api/v1/items{operation}/{id}"),
        "subsets" => {
            let chosen = (0..24).filter(|_| rng.random_bool(0.4));
            attributes.extend(chosen.map(|key| pair(format!("app.feature.option{key}"), "on")));
        }
        // As from a tracer that keeps attributes in a hash table.
        "shuffled" => rand::seq::SliceRandom::shuffle(&mut attributes[..], rng),
        "keys" => attributes.push(pair(format!("cart.item.{}.count", id % 200_000), id % 5)),
        "sql" => attributes.push(pair(
            "db.query.text",
            format!(
                "SELECT o.id, o.total, c.name FROM orders{operation} o JOIN customers c ON \
                 c.id = o.customer_id WHERE c.id = {id} AND o.day > {} ORDER BY o.day LIMIT 50",
                id % 365
            ),
        )),
        "urls" => attributes.push(pair(
            "url.full",
            format!(
                "https://shop.example/v{operation}/{:032x}?page={}",
                rng.random::<u128>(),
                id % 9
            ),
        )),
        "stacks" if id % 10 == 0 => {
            let frame = |n: u32| format!("\tat com.shop.Layer{n}.call(Layer{n}.java:{})\n", n * 7);
            let stack: String =
                (0..60).map(|n| frame(n * (1 + id / 10 % 40) + operation)).collect();
            span.events.push(span::Event {
                time_unix_nano: span.end_time_unix_nano,
                name: "exception".into(),
                attributes: vec![pair("exception.stacktrace", format!("No order {id}\n{stack}"))],
                ..span::Event::default()
            });
        }
        _ => {}
    }
}

fn trace(kind: &str, start_nanos: u64, rng: &mut SmallRng) -> ResourceSpans {
    let service = rng.random_range(0..SERVICES);
    let trace_id = rng.random::<[u8; 16]>();
    let pod = if kind == "resources" { rng.random() } else { rng.random_range(0..10u32) };
    let mut spans = Vec::<Span>::new();
    for position in 0..if kind == "single" { 1 } else { 8 } {
        let operation = rng.random_range(0..20);
        let start = start_nanos + position * 1_000_000;
        let start = start + rng.random_range(0..1_000_000);
        let mut span = Span {
            trace_id: trace_id.into(),
            span_id: rng.random::<[u8; 8]>().into(),
            parent_span_id: spans.first().map_or(Vec::new(), |root| root.span_id.clone()),
            name: format!("operation {operation}"),
            start_time_unix_nano: start,
            end_time_unix_nano: start + rng.random_range(0..10_000_000),
            attributes: (0..8)
                .map(|key| pair(format!("net.peer.fact{key}"), operation * key))
                .collect(),
            ..Span::default()
        };
        vary(kind, operation, &mut span, rng);
        spans.push(span);
    }
    let mut attributes = vec![pair("service.name", service), pair("k8s.pod.name", pod)];
    attributes.extend((0..8).map(|key| pair(format!("cloud.fact{key}"), service % 7)));
    ResourceSpans {
        resource: Some(Resource { attributes, ..Resource::default() }),
        scope_spans: vec![ScopeSpans { spans, ..ScopeSpans::default() }],
        ..ResourceSpans::default()
    }
}

async fn measure(kind: &str) -> Result<(), Box<dyn std::error::Error>> {
    let local = Local::new(Arc::new(SpanEngine::default())).await?;
    let mut rng = SmallRng::seed_from_u64(1);
    let mut now_nanos = 1_800_000_000_000_000_000;
    let mut zstd_bytes = 0;
    let mut some_id = [0; 16];
    let mut writing = Duration::ZERO;
    for request in 1..=FLUSHES * REQUESTS_PER_FLUSH {
        let mut data = TracesData::default();
        let mut spans = 0;
        while spans < REQUEST_SPANS {
            now_nanos += 100_000;
            let trace = trace(kind, now_nanos, &mut rng);
            spans += trace.scope_spans[0].spans.len();
            some_id.copy_from_slice(&trace.scope_spans[0].spans[0].trace_id);
            data.resource_spans.push(trace);
        }
        let body = data.encode_to_vec();
        zstd_bytes += zstd::bulk::compress(&body, 3)?.len() as u64;
        let began = ThreadTime::now();
        local.write(Arc::new(SpanBatch::decode(Tenant::default(), body.into())?.0)).await?;
        if request % REQUESTS_PER_FLUSH == 0 {
            local.flush().await?;
        }
        writing += began.elapsed();
    }
    let began = ThreadTime::now();
    local.compact(Phase::Closed).await?;
    let compacting = began.elapsed();
    let began = ThreadTime::now();
    let found = Reader::new(local.cold().shard(&Query::default())).traces(&[some_id]).await?;
    assert!(!found[0].is_empty());
    let each = |total: f64| total / (FLUSHES * REQUESTS_PER_FLUSH * REQUEST_SPANS) as f64;
    println!(
        "{kind:10} {:6.1} {:6.1} {:9.1} {:11.1} {:16.1}",
        each(local.list().iter().map(|file| file.size as f64).sum()),
        each(zstd_bytes as f64),
        each(writing.as_secs_f64() * 1e6),
        each(compacting.as_secs_f64() * 1e6),
        began.elapsed().as_secs_f64() * 1e3,
    );
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let asked: Vec<_> = std::env::args().skip(1).collect();
    println!("kind        bytes   zstd  write us  compact us  cold look-up ms");
    for kind in KINDS.into_iter().filter(|kind| asked.is_empty() || asked.iter().any(|a| a == kind))
    {
        measure(kind).await?;
    }
    Ok(())
}
