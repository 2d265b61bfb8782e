//! Times warm queries over generated spans in one process: `search [MILLIONS] [QUERY]`.
//! CPU time is read from `/proc`, so it runs on Linux only.

use std::{error::Error, sync::Arc, time::Instant};

use axum::{body::Body, http::Request};
use tower::ServiceExt;
use treering_core::{Query, Sink, Tenant, Timestamp};
use treering_engine::{Phase, local::Local};
use treering_load::{
    data::{SECOND_NS, Spec, World},
    wire::{Batch, Encoding},
};
use treering_traces::{SpanBatch, SpanEngine};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const START_SECONDS: i64 = 1_800_000_000;
const RANGES: u32 = 4;
const SPANS_PER_FLUSH: usize = 1_000_000;
const RUNS: usize = 5;

fn cpu_millis() -> Result<f64> {
    let stat = std::fs::read_to_string("/proc/self/stat")?;
    let ticks = stat.split(' ').skip(13).take(2).filter_map(|field| field.parse::<f64>().ok());
    Ok(ticks.sum::<f64>() * 10.0)
}

/// Returns the second at which the data ends.
async fn fill(local: &Local, world: &World, wanted_spans: usize) -> Result<i64> {
    let mut second = START_SECONDS;
    let mut spans = 0;
    let mut flushed = 0;
    while spans < wanted_spans {
        let window_ns = second * SECOND_NS..(second + 1) * SECOND_NS;
        let batch = Batch {
            sources: (0..world.lane_count()).step_by(1),
            window_ns,
            request_records: 8_000,
        };
        for request in batch.encode(world, Encoding::OtlpTraces) {
            spans += request.records;
            let (batch, _) = SpanBatch::decode(Tenant::default(), request.body.into())?;
            local.write(Arc::new(batch)).await?;
        }
        if spans >= wanted_spans.min(flushed + SPANS_PER_FLUSH) {
            local.flush().await?;
            local.compact(Phase::Live).await?;
            flushed = spans;
        }
        second += 1;
    }
    println!("{spans} spans in {} files", local.list().len());
    Ok(second)
}

#[tokio::main]
async fn main() -> Result<()> {
    let mut args = std::env::args().skip(1);
    let millions: f64 = args.next().map_or(Ok(10.0), |text| text.parse())?;
    let world = World::new(Spec::larkspur(1.0 / 18.0, START_SECONDS * SECOND_NS));
    let local = Local::new(Arc::new(SpanEngine::default())).await?;
    local.scale(Timestamp::MIN, RANGES).await?;
    let end = fill(&local, &world, (millions * 1e6) as usize).await?;
    let router = treering_traceql::router(Arc::new(local.with_worker(treering_traceql::work)));

    let service = format!("resource.service.name = `{}`", world.services[20].name);
    let mut queries: Vec<_> = args.collect();
    if queries.is_empty() {
        queries.extend([
            "{}".into(),
            format!("{{ {service} && duration > 500ms }}"),
            "{ status = error && span.http.response.status_code >= 500 }".into(),
            "{ span.url.path = `/absent` }".into(),
            "{ span.db.query.text =~ `.*absent.*` }".into(),
            "{ span.app.items * 2 = 7 }".into(),
            format!("{{ {service} }} >> {{ status = error }}"),
            "{ name = `absent` } >> { kind = client }".into(),
            "{ status = error } | count() > 100".into(),
            "{} | rate() by (resource.service.name)".into(),
            "{ nestedSetParent < 0 } | quantile_over_time(duration, .9)".into(),
            format!("{{ {service} }} | compare({{ status = error }})"),
        ]);
    }
    println!("median ms   CPU ms   reply bytes");
    for query in queries {
        let is_metrics = treering_traceql::syntax::parse(&query, &Default::default())?.metrics;
        let path = if is_metrics.is_some() { "/api/metrics/query_range" } else { "/api/search" };
        let query_text: String = form_urlencoded::byte_serialize(query.as_bytes()).collect();
        let target = format!("{path}?start={START_SECONDS}&end={end}&step=15s&q={query_text}");
        let mut millis = Vec::new();
        let mut cpu_before = 0.0;
        let mut bytes = 0;
        for run in 0..=RUNS {
            let request = Request::get(&target).extension(Query::default()).body(Body::empty())?;
            let began = Instant::now();
            let response = router.clone().oneshot(request).await?;
            assert!(response.status().is_success(), "{query}: {}", response.status());
            bytes = axum::body::to_bytes(response.into_body(), usize::MAX).await?.len();
            match run {
                0 => cpu_before = cpu_millis()?,
                _ => millis.push(began.elapsed().as_secs_f64() * 1e3),
            }
        }
        millis.sort_by(f64::total_cmp);
        let cpu = (cpu_millis()? - cpu_before) / RUNS as f64;
        println!("{:9.1} {cpu:8.0} {bytes:13}   {query}", millis[RUNS / 2]);
    }
    Ok(())
}
