//! Measures what queries cost at a real density, in one process, and checks their answers.
//!
//! `cargo run --release -p treering-promql --example density -- SCENARIO PODS`, where the scenario is
//! `recent` (12 minutes, whole pods), `hour` (one counter) or `month` (30 services, 11 epochs, pods
//! replaced daily). A cold query has empty caches, and a store that takes 200 ms for every GET.

use std::{
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use cpu_time::ProcessTime;
use itertools::Itertools;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use treering_core::{Labels, Matcher, Query, Result, Sink, Tenant, TimeRange, Timestamp};
use treering_engine::{Phase, local::Local};
use treering_metrics::{MetricsEngine, SampleBatch};
use treering_promql::{Data, Timing, Value, evaluate};
use xxhash_rust::xxh3::xxh3_64;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const START_MS: i64 = 1_800_000_000_000;
const SCRAPE_MS: i64 = 6_000;
const DAY_SCRAPES: i64 = 14_400;
const FLUSH_SCRAPES: i64 = 50;
const BUCKETS: usize = 12;

fn mix(a: u64, b: u64) -> u64 {
    let product = u128::from(a ^ 0x9e37_79b9_7f4a_7c15) * u128::from(b ^ 0xd1b5_4a32_d192_ed03);
    (product >> 64) as u64 ^ product as u64
}

struct Pod {
    seed: u64,
    app: usize,
    scrapes: Range<i64>,
}

/// A pod's series: its name, its own labels, and its place in a histogram.
struct Metric(String, Vec<(&'static str, String)>, usize);

impl Pod {
    /// A quarter of the scrapes are up to 30 ms late.
    fn time_ms(&self, scrape: i64) -> i64 {
        let late = mix(self.seed, scrape as u64) % 120;
        START_MS + scrape * SCRAPE_MS + (self.seed % 5000) as i64 + late.saturating_sub(89) as i64
    }

    /// A counter with noisy steps. Two in five never move, and a bucket holds the ones before it.
    fn value(&self, number: usize, bucket: usize, scrape: i64) -> f64 {
        let age = (scrape - self.scrapes.start) as u64;
        let count_of = |number: usize| {
            let seed = mix(self.seed, number as u64);
            let rate = [0, 0, 1, 4, 30][(seed % 5) as usize];
            (age * rate + (((mix(seed, age) >> 32) * rate) >> 32)) / 2
        };
        (number - bucket..=number).map(count_of).sum::<u64>() as f64
    }

    fn labels(&self, Metric(name, extra_labels, _): &Metric) -> Labels {
        let shared = [
            ("__name__", name.clone()),
            ("app", format!("app-{}", self.app)),
            ("instance", format!("10.{}:8080", self.seed % 16_000_000)),
            ("k8s_cluster_name", format!("c{}", mix(self.seed, 1 << 40) % 40)),
            ("k8s_namespace_name", format!("team-{}", self.app % 200)),
            ("k8s_pod_name", self.name()),
            ("node", format!("node-{}", self.seed % 3000)),
        ];
        Labels::from_pairs(shared.into_iter().chain(extra_labels.iter().cloned()))
    }

    fn name(&self) -> String {
        format!("app-{}-{:010x}", self.app, self.seed >> 24)
    }

    /// Prometheus's `increase`, for a counter that never falls.
    fn increase(&self, number: usize, bucket: usize, (start, end): (i64, i64)) -> f64 {
        let after = |ms: i64| {
            let near = ((ms - START_MS) / SCRAPE_MS - 1).max(0);
            let first = (near..).find(|&scrape| self.time_ms(scrape) > ms).expect("time goes on");
            first.clamp(self.scrapes.start, self.scrapes.end)
        };
        let first = after(start);
        let last = after(end) - 1;
        if last <= first {
            return 0.0;
        }
        let base = self.value(number, bucket, first);
        let change = self.value(number, bucket, last) - base;
        let sampled = (self.time_ms(last) - self.time_ms(first)) as f64 / 1e3;
        let gap = sampled / (last - first) as f64;
        let reach =
            |ms: i64| if ms as f64 / 1e3 >= gap * 1.1 { gap / 2.0 } else { ms as f64 / 1e3 };
        let to_zero = if change > 0.0 { sampled * (base / change) } else { f64::MAX };
        let before = reach(self.time_ms(first) - start).min(to_zero);
        change * (sampled + before + reach(end - self.time_ms(last))) / sampled
    }
}

struct World {
    local: Local,
    pods: Vec<Pod>,
    metrics: Vec<Metric>,
    end_ms: i64,
}

impl World {
    async fn write(&self, scrapes: Range<i64>) -> Result<()> {
        let living =
            |pod: &&Pod| pod.scrapes.start < scrapes.end && scrapes.start < pod.scrapes.end;
        let pods: Vec<_> = self.pods.iter().filter(living).collect();
        for pods in pods.chunks(400) {
            let make = |pods: &[&Pod]| {
                let mut batch = SampleBatch::new(&Tenant::default());
                for pod in pods {
                    let scraped =
                        scrapes.start.max(pod.scrapes.start)..scrapes.end.min(pod.scrapes.end);
                    for (number, metric) in self.metrics.iter().enumerate() {
                        batch.series(pod.labels(metric).iter());
                        scraped.clone().for_each(|n| {
                            batch.float(pod.time_ms(n), pod.value(number, metric.2, n))
                        });
                    }
                }
                batch
            };
            let batches: Vec<_> = std::thread::scope(|scope| {
                let shares = pods.chunks(pods.len().div_ceil(4));
                let threads: Vec<_> =
                    shares.map(|share| scope.spawn(move || make(share))).collect();
                threads
                    .into_iter()
                    .map(|thread| thread.join().expect("it does not panic"))
                    .collect()
            });
            for batch in batches {
                assert!(self.local.write(Arc::new(batch)).await?.is_empty());
            }
        }
        Ok(())
    }

    fn cold(&self) -> Local {
        let config =
            ThrottleConfig { wait_get_per_call: Duration::from_millis(200), ..Default::default() };
        self.local.through(Arc::new(ThrottledStore::new(self.local.store().clone(), config)))
    }

    /// Runs `sum by (le) (increase(SELECTOR[RANGE]))` cold and then warm, and checks its last step.
    async fn sum(
        &self,
        title: &str,
        selector: &[(&str, &str)],
        range_s: i64,
        steps: (i64, i64),
    ) -> Result<()> {
        if std::env::var("ONLY").is_ok_and(|only| !title.contains(&only)) {
            return Ok(());
        }
        let matchers: Vec<_> =
            selector.iter().map(|(name, value)| format!("{name}={value:?}")).collect();
        let text = format!("sum by (le) (increase({{{}}}[{range_s}s]))", matchers.join(","));
        let mut expected = 0.0;
        let mut series = 0;
        let window = (self.end_ms - range_s * 1000, self.end_ms);
        for (pod, (number, metric)) in self
            .pods
            .iter()
            .flat_map(|pod| self.metrics.iter().enumerate().map(move |numbered| (pod, numbered)))
        {
            let is_named =
                selector.iter().all(|&(name, value)| name != "__name__" || value == metric.0);
            if is_named
                && let labels = pod.labels(metric)
                && selector.iter().all(|&(name, value)| labels.get(name) == Some(value))
            {
                expected += pod.increase(number, metric.2, window);
                series += 1;
            }
        }
        let count = steps.0;
        let step_ms = steps.1 * 1000;
        let timing = match count {
            1 => Timing::instant(self.end_ms),
            _ => Timing::range(self.end_ms - (count - 1) * step_ms, self.end_ms, step_ms),
        };
        let run = async |local: &Local| {
            let query = Query::default();
            let wall = Instant::now();
            let cpu = ProcessTime::now();
            let answer = evaluate(local, &query, &text, timing).await?;
            let times = (wall.elapsed(), cpu.elapsed());
            let last: Vec<_> = match answer.data {
                Data::Vector(all) => all.into_iter().map(|sample| sample.1).collect(),
                Data::Matrix(all) => {
                    all.into_iter().filter_map(|mut series| Some(series.points.pop()?.1)).collect()
                }
                _ => Vec::new(),
            };
            let found: f64 = last
                .iter()
                .map(|value| if let Value::Float(float) = value { *float } else { 0.0 })
                .sum();
            assert!((found - expected).abs() <= 1e-9 * expected, "{text}: {found}, not {expected}");
            Result::<_>::Ok((times, query.stats()))
        };
        let local = self.cold();
        let ((cold, _), stats) = run(&local).await?;
        let started = Instant::now();
        let mut cpus = Vec::new();
        let mut scanned = 0;
        let seconds =
            std::env::var("SECONDS_EACH").map_or(1, |text| text.parse().expect("a number"));
        while cpus.len() < 3 || started.elapsed() < Duration::from_secs(seconds) {
            let ((_, cpu), stats) = run(&local).await?;
            scanned = stats.records_scanned.max(1);
            cpus.push(cpu);
        }
        cpus.sort();
        let cpu = cpus[cpus.len() / 2];
        println!(
            "{title:32} {series:8} series | cold {cold:7.2?} {:5} GETs {:8.2} MB | warm CPU {cpu:8.2?}, \
             {:6.0} ns a series, {:5.1} a sample",
            stats.requests,
            stats.bytes_fetched as f64 / 1e6,
            cpu.as_nanos() as f64 / f64::from(series),
            cpu.as_nanos() as f64 / scanned as f64,
        );
        Ok(())
    }

    /// Asks 16 instant rules at once, a millisecond apart, as in an incident.
    async fn crowd(&self, title: &str, selector: &str) -> Result<()> {
        let local = self.local.reusing_results();
        let text = format!("sum by (le) (rate({selector}[5m]))");
        let queries = Vec::from_iter((0..16).map(|_| Query::default()));
        let mut cpus = Vec::new();
        for round in 0..9 {
            let cpu = ProcessTime::now();
            let ask = |(n, query)| {
                evaluate(&local, query, &text, Timing::instant(self.end_ms - 16 * round - n))
            };
            futures::future::try_join_all((0..).zip(&queries).map(ask)).await?;
            cpus.push(cpu.elapsed() / 16);
        }
        cpus.sort();
        println!("{title:32} warm CPU {:.2?} each", cpus[4]);
        Ok(())
    }

    /// Looks up a label's values in the last five minutes, at all times, and in an earlier five minutes.
    async fn look_up(&self, label: &str, count: usize) -> Result<()> {
        for (start_s, end_s) in [(-300, 0), (-86_400, 0), (-500, -200)] {
            let [start, end] =
                [start_s, end_s].map(|s| Timestamp::from_millis(self.end_ms + s * 1000));
            let mut cpus = Vec::new();
            for _ in 0..9 {
                let shard = self.local.shard(&Query::default());
                let cpu = ProcessTime::now();
                let time = TimeRange::new(start, end);
                let values = treering_metrics::label_values(&shard, label, &[], time).await?;
                cpus.push(cpu.elapsed());
                assert_eq!(values.len(), count);
            }
            cpus.sort();
            println!("values of {label:22} {start_s:6} to {end_s:4} s | warm CPU {:8.2?}", cpus[4]);
        }
        Ok(())
    }

    async fn list_series(&self, app: &str) -> Result<()> {
        let query = Query::default();
        let started = Instant::now();
        let matchers = [Matcher::equal("app", app)];
        let found =
            treering_metrics::series(&self.cold().shard(&query), &matchers, TimeRange::ALL).await?;
        let pods = self.pods.iter().filter(|pod| format!("app-{}", pod.app) == app).count();
        assert_eq!(found.len(), pods * self.metrics.len());
        let stats = query.stats();
        let cold = started.elapsed();
        let megabytes = stats.bytes_fetched as f64 / 1e6;
        println!(
            "{:32} {:8} series | cold {cold:7.2?} {:5} GETs {megabytes:8.2} MB",
            "/series",
            found.len(),
            stats.requests
        );
        Ok(())
    }
}

fn metrics(routes: usize, histograms: usize, gauges: usize) -> Vec<Metric> {
    let route = |route: usize| ("route", format!("/api/v1/things/{route}"));
    let counters = (0..routes * 4).map(|n| {
        Metric(
            "requests_total".into(),
            vec![route(n / 4), ("code", (200 + n % 4 * 100).to_string())],
            0,
        )
    });
    let buckets = (0..histograms * BUCKETS).map(|n| {
        let labels = route(n / BUCKETS);
        let bucket = n % BUCKETS;
        Metric("wait_bucket".into(), vec![labels, ("le", bucket.to_string())], bucket)
    });
    counters
        .chain(buckets)
        .chain((0..gauges).map(|n| Metric(format!("other_{n}_total"), Vec::new(), 0)))
        .collect()
}

/// Each slot's service, whose pods fall off as 1/rank.
fn apps(slots: usize, services: usize) -> impl Iterator<Item = usize> {
    (0..slots).map(move |slot| {
        let share = (xxh3_64(&slot.to_le_bytes()) >> 11) as f64 / (1u64 << 53) as f64;
        if slot < services { slot } else { (services as f64 + 1.0).powf(share) as usize - 1 }
    })
}

#[tokio::main]
async fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let scenario = arguments.next().unwrap_or("recent".into());
    let slots: usize = arguments.next().map_or(6000, |text| text.parse().expect("a number"));
    let (metrics, scrapes, services) = match &*scenario {
        "recent" => (metrics(6, 6, 40), 120, slots / 15),
        "hour" => (metrics(6, 0, 0), 670, slots / 15),
        _ => (metrics(3, 1, 0), 30 * DAY_SCRAPES + 1070, 30),
    };
    let mut pods = Vec::new();
    for (slot, app) in (0..).zip(apps(slots, services)) {
        let phase =
            if scenario == "month" { mix(slot, 7) as i64 & i64::MAX } else { 0 } % DAY_SCRAPES;
        for start in (-phase..scrapes).step_by(DAY_SCRAPES as usize) {
            let scrapes = start.max(0)..scrapes.min(start + DAY_SCRAPES);
            pods.push(Pod { seed: xxh3_64(&mix(slot, start as u64).to_le_bytes()), app, scrapes });
        }
    }
    let local =
        Local::new(Arc::new(MetricsEngine::default())).await?.with_worker(treering_promql::work);
    local.scale(Timestamp::MIN, if scenario == "month" { 1 } else { 4 }).await?;
    let world = World { local, pods, metrics, end_ms: START_MS + scrapes * SCRAPE_MS };

    let epoch_scrapes = 11 * FLUSH_SCRAPES * 72;
    let mut next = 0;
    let started = Instant::now();
    while next < scrapes {
        // Old data is merged anyway, so it is written in larger flushes.
        let end = scrapes.min(
            next + if scrapes - next > DAY_SCRAPES { 72 * FLUSH_SCRAPES } else { FLUSH_SCRAPES },
        );
        if next > 0 && next % epoch_scrapes == 0 {
            world.local.compact(Phase::Closed).await?;
            world.local.scale(Timestamp::from_millis(START_MS + next * SCRAPE_MS), 1).await?;
        }
        world.write(next..end).await?;
        if end < scrapes {
            world.local.flush().await?;
            world.local.compact(Phase::Live).await?;
        }
        next = end;
    }
    let list = world.local.list();
    let (bytes, samples) =
        list.iter().fold((0, 0), |all, file| (all.0 + file.size, all.1 + file.records));
    let each = bytes as f64 / samples as f64;
    println!(
        "{} files, {samples} samples, {each:.3} B each, in {:.0?}",
        list.len(),
        started.elapsed()
    );

    let requests = ("__name__", "requests_total");
    let buckets = ("__name__", "wait_bucket");
    let small = format!("app-{}", services / 2);
    let small = ("app", &*small);
    let large = ("app", "app-0");
    let instant = (1, 0);
    if scenario == "month" {
        world.sum("[30d] rule, small", &[requests, small], 30 * 86_400, instant).await?;
        world.sum("[30d] rule, large", &[requests, large], 30 * 86_400, instant).await?;
        world.sum("30-day panel, small", &[requests, small], 3600, (720, 3600)).await?;
        world.sum("30-day buckets, small", &[buckets, small], 3600, (720, 3600)).await?;
        world.sum("30-day buckets, large", &[buckets, large], 3600, (720, 3600)).await?;
        return world.list_series(small.1).await;
    }
    world.sum("rule, small", &[requests, small, ("code", "500")], 300, instant).await?;
    world.sum("rule, large", &[requests, large, ("code", "500")], 300, instant).await?;
    world.sum("rule, cluster", &[requests, ("k8s_cluster_name", "c7")], 300, instant).await?;
    if scenario == "hour" {
        world.sum("hour, small", &[requests, small], 300, (61, 60)).await?;
        world.sum("hour, large", &[requests, large], 300, (61, 60)).await?;
        return world.sum("hour, all", &[requests], 300, (61, 60)).await;
    }
    world.sum("buckets, small", &[buckets, small], 300, instant).await?;
    world.sum("buckets, large", &[buckets, large], 300, instant).await?;
    world.crowd("buckets, large, 16 at once", "wait_bucket{app='app-0'}").await?;
    world.sum("bucket panel, large", &[buckets, large], 60, (21, 15)).await?;
    world.sum("namespace", &[("k8s_namespace_name", "team-150")], 300, instant).await?;
    world.sum("pod", &[("k8s_pod_name", &world.pods[slots / 2].name())], 300, instant).await?;
    world.list_series(small.1).await?;
    for layout in ["partly unflushed", "compacted"] {
        println!("{layout}:");
        world.look_up("k8s_pod_name", world.pods.len()).await?;
        world
            .look_up("__name__", world.metrics.iter().unique_by(|metric| &metric.0).count())
            .await?;
        world.local.flush().await?;
        world.local.compact(Phase::Closed).await?;
    }
    Ok(())
}
