//! Times remote write from the compressed body to flushed files, and then a takeover, in CPU time
//! on one thread. Sockets and the log's requests are left out.
//!
//! `cargo run --release -p treering-ingest --example remote_write_speed -- PODS SCRAPES REQUEST_SAMPLES`
//! A pod has 200 series, and one database takes them all.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use axum::{body::Body, http::Request};
use cpu_time::ProcessTime;
use tower::ServiceExt;
use treering_core::{Result, Tenant, Timestamp};
use treering_engine::local::Local;
use treering_ingest::{Config, Ingest};
use treering_load::{
    data::{SECOND_NS, SERIES_PER_POD, Spec, World},
    wire::{Batch, Encoding},
};
use treering_metrics::MetricsEngine;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const REQUESTS_PER_AGENT: usize = 8;
const VERSIONS: [(Encoding, &str, &str); 2] = [
    (Encoding::RemoteWrite1, "write 1.0", "prometheus.WriteRequest"),
    (Encoding::RemoteWrite2, "write 2.0", "io.prometheus.write.v2.Request"),
];

/// CPU time and records, by stage.
#[derive(Default)]
struct Stages(BTreeMap<&'static str, (Duration, usize)>);

impl Stages {
    async fn time<T>(
        &mut self,
        name: &'static str,
        count: usize,
        work: impl Future<Output = T>,
    ) -> T {
        let start = ProcessTime::now();
        let result = work.await;
        let stage = self.0.entry(name).or_default();
        *stage = (stage.0 + start.elapsed(), stage.1 + count);
        result
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let argument =
        |n, default| std::env::args().nth(n).map_or(default, |a| a.parse().expect("a number"));
    let pods = argument(1, 2000);
    let scrapes = argument(2, 20);
    let request_records = argument(3, 2000);
    let spec = Spec { pods, ..Spec::larkspur(1.0, 1_800_000_000 * SECOND_NS) };
    let start_ns = spec.start_ns;
    let interval_ns = spec.scrape_interval_ns;
    let world = World::new(spec);
    let local = Local::new(Arc::new(MetricsEngine::default())).await?;
    let config = Config::unlimited(Timestamp(start_ns));
    let router = Ingest::router(Arc::new(local.clone()), config);

    let mut stages = Stages::default();
    let series = pods * SERIES_PER_POD;
    let agent_pods = (REQUESTS_PER_AGENT * request_records).div_ceil(SERIES_PER_POD);
    for scrape in 0..2 * scrapes + 1 {
        let (encoding, stage, message) = VERSIONS[scrape % 2];
        let from_ns = start_ns + scrape as i64 * interval_ns;
        for first in (0..pods).step_by(agent_pods) {
            let sources = first..pods.min(first + agent_pods);
            let window_ns = from_ns..from_ns + interval_ns;
            for plain in (Batch { sources: sources.step_by(1), window_ns, request_records })
                .encode(&world, encoding)
            {
                let body =
                    snap::raw::Encoder::new().compress_vec(&plain.body).expect("it is small");
                let request = Request::post("/api/v1/write")
                    .header("content-type", format!("application/x-protobuf;proto={message}"))
                    .extension(Tenant::default());
                let post =
                    router.clone().oneshot(request.body(Body::from(body)).expect("it is valid"));
                let stage = if scrape == 0 { "write 1.0, new series" } else { stage };
                let Ok(reply) = stages.time(stage, plain.records, post).await;
                assert!(reply.status().is_success(), "{}", reply.status());
            }
        }
        if scrape == 0 {
            stages.time("flush, new series", series, local.flush()).await?;
        } else if scrape == scrapes {
            stages.time("flush", series * scrapes, local.flush()).await?;
            stages.time("open, by series", series, local.reopen()).await?;
        }
    }
    stages.time("open and replay, by series", series, local.reopen()).await?;
    for (name, (cpu, count)) in stages.0 {
        println!("{:>8.1} ns  {name}", cpu.as_nanos() as f64 / count as f64);
    }
    Ok(())
}
