//! Measures the CPU that an incident's largest PromQL queries take on one shard, while samples arrive.
//!
//! `cargo run --release -p treering-promql --example incident -- PODS HISTORY_MINUTES SECONDS`. A minute
//! of calm is followed by five times the queries, while the pods triple in ten steps. Time is simulated,
//! and queries run one at a time. One in 500 is checked against an evaluation that keeps nothing.
//! `ONLY=cluster` asks one kind.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use cpu_time::ProcessTime;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use treering_core::{Labels, Query, Result, Sink, Tenant};
use treering_engine::{Phase, local::Local};
use treering_metrics::{MetricsEngine, SampleBatch};
use treering_promql::{Data, Timing, Value, evaluate};
use xxhash_rust::xxh3::xxh3_64_with_seed;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const START_MS: i64 = 1_800_000_000_000;
const SCRAPE_MS: i64 = 6_000;
const TICK_MS: i64 = 200;
const CALM_MS: i64 = 60_000;
const FLUSH_MS: i64 = 50_000;
/// How long a flush takes.
const FROZEN_MS: i64 = 4_000;
const REPORT_MS: i64 = 60_000;
const SERVICES: f64 = 6000.0;
const FAILING_SERVICES: u64 = 3;
const CLUSTERS: u64 = 40;
const MAX_LAG_MS: u64 = 6_000;

/// Its name, how many are asked in a second of the incident, and its text. `#` is a failing service or a cluster.
const KINDS: [(&str, f64, &str); 7] = [
    ("cluster", 20.0, "sum by (code) (rate(requests_total{cluster='#'}[1m]))"),
    ("overview", 10.0, "sum(rate(requests_total{code=~'5..'}[1m]))"),
    ("overview", 10.0, "sum by (job) (rate(requests_total{code=~'5..'}[5m])) > 0"),
    (
        "rule",
        50.0,
        "sum(rate(requests_total{job='#',code=~'5..'}[5m])) / sum(rate(requests_total{job='#'}[5m]))",
    ),
    ("rule", 40.0, "histogram_quantile(0.99, sum by (le) (rate(wait_bucket{job='#'}[5m])))"),
    ("panel", 47.0, "sum by (code) (rate(requests_total{job='#'}[1m]))"),
    ("panel", 40.0, "histogram_quantile(0.9, sum by (le) (rate(wait_bucket{job='#'}[1m])))"),
];

fn mix(seed: u64, number: u64) -> u64 {
    xxh3_64_with_seed(&number.to_le_bytes(), seed)
}

struct Pod {
    seed: u64,
    born_ms: i64,
    series: Vec<Labels>,
}

impl Pod {
    fn new(seed: u64, born_ms: i64) -> Self {
        // Services' sizes fall off as 1/rank.
        let job = SERVICES.powf((mix(seed, 1) >> 11) as f64 / (1u64 << 53) as f64) as u64 - 1;
        let labels = |name: &str, label: &'static str, value: String, route: u64| {
            Labels::from_pairs([
                ("__name__", name.to_owned()),
                ("cluster", (mix(seed, 2) % CLUSTERS).to_string()),
                ("instance", format!("10.{seed}:8080")),
                ("job", job.to_string()),
                ("pod", format!("pod-{:x}", mix(seed, 3))),
                ("route", route.to_string()),
                (label, value),
            ])
        };
        // A shard has all the series of a quarter of the pods.
        let is_here = mix(seed, 100).is_multiple_of(4);
        let requests = (0..24).filter(|_| is_here).map(|number| {
            labels("requests_total", "code", (200 + number % 4 * 100).to_string(), number / 4)
        });
        let buckets = (0..72).filter(|_| job < FAILING_SERVICES && is_here).map(|number| {
            let bound = if number % 12 == 11 { "+Inf".into() } else { (number % 12).to_string() };
            labels("wait_bucket", "le", bound, number / 12)
        });
        Self { seed, born_ms, series: requests.chain(buckets).collect() }
    }

    /// Adds the scrapes that reach the store within a time.
    fn scrape(&self, arrival_ms: Range<i64>, batch: &mut SampleBatch) {
        let first_ms = self.born_ms + (mix(self.seed, 4) % SCRAPE_MS as u64) as i64;
        let lag_ms = (mix(self.seed, 5) % MAX_LAG_MS) as i64;
        let due =
            |time_ms: i64| ((time_ms - lag_ms - first_ms).max(0) as u64).div_ceil(SCRAPE_MS as u64);
        let scrapes = due(arrival_ms.start)..due(arrival_ms.end);
        for (number, labels) in (0..).zip(&self.series).filter(|_| !scrapes.is_empty()) {
            batch.series(labels.iter());
            let seed = mix(self.seed, 1000 + number);
            let rate = [1, 2, 8, 60][seed as usize % 4];
            for scrape in scrapes.clone() {
                let late_ms = (mix(self.seed, 1 << 20 | scrape) % 120).saturating_sub(89);
                let time_ms = first_ms + scrape as i64 * SCRAPE_MS + late_ms as i64;
                batch.float(time_ms, (scrape * rate + mix(seed, scrape) % rate) as f64);
            }
        }
    }
}

async fn write(local: &Local, pods: &[Pod], arrival_ms: Range<i64>) -> Result<()> {
    for pods in pods.chunks(2000) {
        let mut batch = SampleBatch::new(&Tenant::default());
        pods.iter().for_each(|pod| pod.scrape(arrival_ms.clone(), &mut batch));
        assert!(local.write(Arc::new(batch)).await?.is_empty());
    }
    Ok(())
}

/// Half of the rules wait for late senders, and a quarter of the graphs are not aligned to their step.
fn timing_of(text: &str, now_ms: i64, random: &mut StdRng) -> Timing {
    if text.contains("[5m]") {
        let delayed_ms = (now_ms - MAX_LAG_MS as i64) / 1000 * 1000;
        return Timing::instant(if random.random() { now_ms } else { delayed_ms });
    }
    let unit_ms = if random.random_bool(0.75) { 15_000 } else { 1000 };
    let end_ms = now_ms / unit_ms * unit_ms;
    let minutes = [5, 5, 15, 15, 30, 60].choose(random).expect("there are some");
    Timing::range(end_ms - minutes * 60_000, end_ms, 15_000)
}

fn points(data: Data) -> BTreeMap<(Labels, i64), Value> {
    match data {
        Data::Vector(all) => all.into_iter().map(|(labels, value)| ((labels, 0), value)).collect(),
        Data::Matrix(all) => (all.into_iter())
            .flat_map(|series| {
                let labels = series.labels;
                series.points.into_iter().map(move |(time, value)| ((labels.clone(), time), value))
            })
            .collect(),
        Data::Scalar(_) | Data::String(_) => BTreeMap::new(),
    }
}

fn assert_alike(found: Data, expected: Data, text: &str) {
    let found = points(found);
    let expected = points(expected);
    assert!(found.keys().eq(expected.keys()), "{text} has other points");
    for pair in found.values().zip(expected.values()) {
        let (Value::Float(found), Value::Float(expected)) = pair else { panic!("a histogram") };
        assert!(
            found.total_cmp(expected).is_eq() || (found / expected - 1.0).abs() < 1e-12,
            "{text}"
        );
    }
}

#[derive(Default)]
struct Cost {
    total: Duration,
    worst: Duration,
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1).map(|text| text.parse().expect("a number"));
    let calm_pods: i64 = arguments.next().unwrap_or(14_000);
    let present_ms = START_MS + arguments.next().unwrap_or(60) * 60_000;
    let surge_ms = present_ms + CALM_MS;
    let end_ms = surge_ms + arguments.next().unwrap_or(240) * 1000;
    let pods = Vec::from_iter((0..3 * calm_pods).map(|number| {
        let born_ms = if number < calm_pods { START_MS } else { surge_ms + number % 10 * 12_000 };
        Pod::new(number as u64, born_ms)
    }));
    println!("{} series at the peak", pods.iter().map(|pod| pod.series.len()).sum::<usize>());
    let plain = Local::new(Arc::new(MetricsEngine::default())).await?;
    let plain = plain.with_worker(treering_promql::work);
    for start_ms in (START_MS..present_ms).step_by(300_000) {
        write(&plain, &pods, start_ms..present_ms.min(start_ms + 300_000)).await?;
        plain.flush().await?;
        plain.compact(Phase::Live).await?;
    }

    let keeping = plain.reusing_results();
    let mut random = StdRng::seed_from_u64(1);
    let mut costs = BTreeMap::<_, Cost>::new();
    let mut flush = None;
    let only = std::env::var("ONLY").unwrap_or_default();
    for tick_ms in (present_ms..end_ms).step_by(TICK_MS as usize) {
        tokio::time::advance(Duration::from_millis(TICK_MS as u64)).await;
        write(&plain, &pods, tick_ms - TICK_MS..tick_ms).await?;
        plain.tidy().await?;
        match (tick_ms - present_ms + TICK_MS) % FLUSH_MS {
            0 => assert!(futures::poll!(flush.insert(Box::pin(plain.flush()))).is_pending()),
            FROZEN_MS if let Some(flush) = flush.take() => flush.await?,
            since_ms if since_ms == 2 * FROZEN_MS => plain.compact(Phase::Live).await?,
            _ => {}
        }
        for (name, per_second, text) in KINDS.into_iter().filter(|kind| kind.0.contains(&only)) {
            let calm_share = if name == "overview" { 0.0 } else { 0.2 };
            let per_second = per_second * if tick_ms < surge_ms { calm_share } else { 1.0 };
            for now_ms in tick_ms..tick_ms + TICK_MS {
                if !random.random_bool(per_second / 1000.0) {
                    continue;
                }
                let choices = if name == "cluster" { CLUSTERS } else { FAILING_SERVICES };
                let text = text.replace('#', &random.random_range(0..choices).to_string());
                let timing = timing_of(&text, now_ms, &mut random);
                let started = ProcessTime::now();
                let answer = evaluate(&keeping, &Query::default(), &text, timing).await?;
                let cost = costs.entry(name).or_default();
                cost.total += started.elapsed();
                cost.worst = cost.worst.max(started.elapsed());
                if random.random_ratio(1, 500) {
                    let expected = evaluate(&plain, &Query::default(), &text, timing).await?;
                    assert_alike(answer.data, expected.data, &text);
                }
            }
        }
        if (tick_ms + TICK_MS - present_ms) % REPORT_MS == 0 {
            print!("to {:4} s:", (tick_ms + TICK_MS - surge_ms) / 1000);
            for (name, Cost { total, worst }) in std::mem::take(&mut costs) {
                let cores = total.as_secs_f64() * 1000.0 / REPORT_MS as f64;
                print!(" | {name} {cores:.3} cores, worst {:4} ms", worst.as_millis());
            }
            println!();
        }
    }
    Ok(())
}
