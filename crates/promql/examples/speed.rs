//! Times dashboard queries on an hour of 100,000 series, through the HTTP routes.
//!
//! `cargo run --release --example speed` measures this engine on in-memory storage, for the
//! queries that contain its argument. With
//! `PEER_URL` and `PEER_PID` it also loads an empty VictoriaMetrics with the same samples,
//! and measures it in turn. CPU time is read from `/proc`.

use std::{error::Error, fmt::Write, sync::Arc, time::Instant};

use rand::prelude::*;
use treering_core::{Labels, Query, Sink, Tenant, Timestamp};
use treering_engine::{Phase, local::Local};
use treering_eval::http::now;
use treering_metrics::{MetricsEngine, SampleBatch};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// As in the server.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SERIES: usize = 100_000;
const SAMPLES: i64 = 240;
const INTERVAL_MILLIS: i64 = 15_000;
const BOUNDS: [&str; 10] =
    ["0.005", "0.01", "0.025", "0.05", "0.1", "0.25", "0.5", "1", "5", "+Inf"];

/// Each query, and whether it covers the hour or only its end.
const QUERIES: [(&str, bool); 8] = [
    ("sum(rate(wait_bucket[5m]))", true),
    ("sum(rate(wait_bucket[5m]))", false),
    ("histogram_quantile(0.99, sum by (le, service) (rate(wait_bucket[5m])))", true),
    ("topk(5, max_over_time(wait_bucket[5m]))", true),
    ("count by (service) (wait_bucket > 100)", true),
    ("rate(wait_bucket{le='1'}[5m]) / ignoring (le) rate(wait_bucket{le='+Inf'}[5m])", true),
    ("sum by (le) (rate(wait_bucket{service='s7', pod=~'p.*'}[5m]))", true),
    ("wait_bucket{pod='p7'}", false),
];

#[tokio::main]
async fn main() -> Result<()> {
    let peer = std::env::var("PEER_URL").ok().zip(std::env::var("PEER_PID").ok());
    let client = reqwest::Client::new();
    let end = now().millis() / 60_000 * 60 - 600;
    let local = load(&client, peer.as_ref().map(|peer| &*peer.0), end * 1000).await?;
    let listener = tokio::net::TcpListener::bind("127.0.0.1:25000").await?;
    let target = (format!("http://{}", listener.local_addr()?), "self".to_owned());
    let router = treering_promql::router(Arc::new(local));
    let router =
        router.layer(axum::middleware::map_request(async |mut request: axum::extract::Request| {
            request.extensions_mut().insert(Query::default());
            request
        }));
    tokio::spawn(axum::serve(listener, router).into_future());

    let wanted = std::env::args().nth(1).unwrap_or_default();
    for (query, is_range) in QUERIES.into_iter().filter(|query| query.0.contains(&wanted)) {
        println!("{query} ({})", if is_range { "one hour, step 15s" } else { "instant" });
        for (url, process) in [&target].into_iter().chain(&peer) {
            let path = if is_range { "query_range" } else { "query" };
            let request = client.get(format!("{url}/api/v1/{path}")).query(&[("query", query)]);
            let request = request.query(&[
                ("time", end),
                ("start", end - 3600),
                ("end", end),
                ("step", 15),
                ("nocache", 1),
            ]);
            let run = async || {
                request
                    .try_clone()
                    .expect("it has no body")
                    .send()
                    .await?
                    .error_for_status()?
                    .bytes()
                    .await
            };
            let bytes = run().await?.len();
            let cpu_before = cpu_millis(process)?;
            let started = Instant::now();
            let mut times = Vec::new();
            while times.len() < 5 || started.elapsed().as_secs() < 1 {
                let start = Instant::now();
                run().await?;
                times.push(start.elapsed());
            }
            times.sort();
            let cpu = (cpu_millis(process)? - cpu_before) / times.len() as f64;
            let median = times[times.len() / 2];
            println!("    {url}: median {median:.2?}, CPU {cpu:.1} ms, {bytes} bytes");
        }
    }
    Ok(())
}

async fn load(client: &reqwest::Client, peer: Option<&str>, end: i64) -> Result<Local> {
    let local =
        Local::new(Arc::new(MetricsEngine::default())).await?.with_worker(treering_promql::work);
    local.scale(Timestamp::MIN, 4).await?;
    let mut random = StdRng::seed_from_u64(1);
    let pods: Vec<_> = (0..SERIES / BOUNDS.len()).collect();
    for pods in pods.chunks(500) {
        let mut batch = SampleBatch::new(&Tenant::default());
        let mut lines = String::new();
        for pod in pods {
            // As in Prometheus, each target has its own offset, and a few scrapes are late.
            let first = end - SAMPLES * INTERVAL_MILLIS + random.random_range(0..INTERVAL_MILLIS);
            let mut late =
                || if random.random_ratio(1, 10) { random.random_range(3..20) } else { 0 };
            let times: Vec<_> =
                (0..SAMPLES).map(|n| first + n * INTERVAL_MILLIS + late()).collect();
            let mut counts = vec![0; times.len()];
            for bound in BOUNDS {
                let mut in_bucket = 0;
                for count in &mut counts {
                    in_bucket += random.random_range(0..6);
                    *count += in_bucket;
                }
                let service = format!("s{}", pod % 200);
                let pod = format!("p{pod}");
                let pairs = [
                    ("__name__", "wait_bucket"),
                    ("le", bound),
                    ("pod", &pod),
                    ("service", &service),
                ];
                batch.series(Labels::from_sorted(pairs).iter());
                times
                    .iter()
                    .zip(&counts)
                    .for_each(|(&time, &count)| batch.float(time, count.into()));
                let metric = serde_json::to_string(&std::collections::BTreeMap::from(pairs))?;
                writeln!(
                    lines,
                    r#"{{"metric":{metric},"values":{counts:?},"timestamps":{times:?}}}"#
                )?;
            }
        }
        local.write(Arc::new(batch)).await?;
        if let Some(peer) = peer {
            client
                .post(format!("{peer}/api/v1/import"))
                .body(lines)
                .send()
                .await?
                .error_for_status()?;
        }
    }
    for path in ["force_flush", "force_merge"].iter().filter(|_| peer.is_some()) {
        client.get(format!("{}/internal/{path}", peer.unwrap_or_default())).send().await?;
        tokio::time::sleep(std::time::Duration::from_secs(4)).await;
    }
    local.flush().await?;
    local.compact(Phase::Closed).await?;
    Ok(local)
}

fn cpu_millis(process: &str) -> Result<f64> {
    let stat = std::fs::read_to_string(format!("/proc/{process}/stat"))?;
    let ticks = stat.split(' ').skip(13).take(2).map(str::parse::<f64>);
    Ok(ticks.sum::<std::result::Result<f64, _>>()? * 10.0)
}
