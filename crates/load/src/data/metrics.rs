//! What a scrape of one pod returns: histograms, counters, gauges and constants, in the mix of a typical service.

use std::ops::Range;

use super::world::ROUTES_PER_SERVICE;
use super::{MILLISECOND_NS, Pod, Random, World};

pub const SERIES_PER_POD: usize = 200;
/// The `le` label of each histogram bucket.
pub const BUCKET_BOUNDS: [&str; 12] =
    ["0.005", "0.01", "0.025", "0.05", "0.1", "0.25", "0.5", "1", "2.5", "5", "10", "+Inf"];
const BUCKET_MEANS: [f64; 12] =
    [0.003, 0.007, 0.017, 0.036, 0.07, 0.16, 0.35, 0.7, 1.6, 3.5, 7.0, 14.0];
/// Buckets, then the sum and the count.
const HISTOGRAM_SERIES: usize = BUCKET_BOUNDS.len() + 2;
const DATABASE_OPERATIONS: [&str; 2] = ["select", "update"];
const HISTOGRAMS: usize = ROUTES_PER_SERVICE + DATABASE_OPERATIONS.len();
/// Each status code, with its share of requests.
const CODES: [(&str, f64); 4] = [("200", 1.0), ("400", 0.01), ("404", 0.02), ("500", 0.002)];
const REQUESTS_START: usize = HISTOGRAMS * HISTOGRAM_SERIES;
const RUNTIME_START: usize = REQUESTS_START + ROUTES_PER_SERVICE * CODES.len();
const OWN_START: usize = RUNTIME_START + RUNTIME.len();

/// How a series moves. Levels and rates are typical ones, which each pod varies.
#[derive(Clone, Copy)]
enum Shape {
    Fixed(f64),
    /// Constant over a pod's life.
    PerPod(f64),
    /// Events a second, and the amount that each adds.
    Counter(f64, f64),
    /// Seconds used each second, and the steps in a second. With no steps, every bit of the float is used.
    Seconds(f64, Option<f64>),
    /// Wanders about a level in multiples of a step, and moves once in so many scrapes.
    Gauge(f64, f64, u64),
    /// As a gauge, with two decimals.
    Decimal(f64),
    /// Between 0 and 1, using every bit of the float.
    Ratio,
}
use Shape::{Counter, Decimal, Fixed, Gauge, PerPod, Ratio, Seconds};

const RUNTIME: [(&str, Shape); 44] = [
    ("up", Fixed(1.0)),
    ("build_info", Fixed(1.0)),
    ("scrape_duration_seconds", Ratio),
    ("scrape_samples_scraped", Fixed(SERIES_PER_POD as f64)),
    ("process_cpu_seconds_total", Seconds(0.2, Some(100.0))),
    ("process_resident_memory_bytes", Gauge(3e8, 4096.0, 2)),
    ("process_virtual_memory_bytes", PerPod(2e9)),
    ("process_open_fds", Gauge(60.0, 1.0, 3)),
    ("process_max_fds", Fixed(1_048_576.0)),
    ("process_start_time_seconds", PerPod(1.7e9)),
    ("go_goroutines", Gauge(150.0, 1.0, 1)),
    ("go_threads", Gauge(18.0, 1.0, 200)),
    ("go_gc_duration_seconds_count", Counter(0.05, 1.0)),
    ("go_gc_duration_seconds_sum", Seconds(1e-4, Some(1e9))),
    ("go_gc_gogc_percent", Fixed(100.0)),
    ("go_sched_gomaxprocs_threads", Fixed(8.0)),
    ("go_memstats_alloc_bytes_total", Counter(2e5, 8.0)),
    ("go_memstats_heap_alloc_bytes", Gauge(9e7, 8.0, 1)),
    ("go_memstats_heap_inuse_bytes", Gauge(1e8, 8192.0, 1)),
    ("go_memstats_heap_objects", Gauge(4e5, 1.0, 1)),
    ("go_memstats_heap_sys_bytes", Gauge(2e8, 32768.0, 60)),
    ("go_memstats_mallocs_total", Counter(9e3, 1.0)),
    ("go_memstats_next_gc_bytes", Gauge(1.6e8, 8.0, 4)),
    ("go_memstats_stack_inuse_bytes", Gauge(2e6, 32768.0, 4)),
    ("go_memstats_mcache_sys_bytes", Fixed(15600.0)),
    ("go_memstats_sys_bytes", Gauge(2.4e8, 262_144.0, 300)),
    ("container_cpu_usage_seconds_total", Seconds(0.25, Some(1e6))),
    ("container_cpu_cfs_periods_total", Counter(8.0, 1.0)),
    ("container_cpu_cfs_throttled_periods_total", Counter(0.01, 1.0)),
    ("container_memory_working_set_bytes", Gauge(3.5e8, 4096.0, 2)),
    ("container_memory_cache", Gauge(4e7, 4096.0, 40)),
    ("container_memory_swap", Fixed(0.0)),
    ("container_network_receive_bytes_total", Counter(6e4, 1.0)),
    ("container_network_transmit_bytes_total", Counter(9e4, 1.0)),
    ("container_network_receive_errors_total", Fixed(0.0)),
    ("container_network_transmit_packets_dropped_total", Fixed(0.0)),
    ("container_oom_events_total", Fixed(0.0)),
    ("container_spec_memory_limit_bytes", Fixed(2_147_483_648.0)),
    ("kube_pod_container_status_ready", Fixed(1.0)),
    ("kube_pod_container_status_restarts_total", Fixed(0.0)),
    ("http_requests_in_flight", Gauge(6.0, 1.0, 1)),
    ("db_pool_connections_in_use", Gauge(5.0, 1.0, 2)),
    ("db_pool_connections_max", Fixed(25.0)),
    ("db_pool_wait_seconds_total", Seconds(1e-3, None)),
];

/// Metrics whose names start with the service's own prefix, so that there are thousands of names.
const OWN: [(&str, Shape); SERIES_PER_POD - OWN_START] = [
    ("jobs_processed_total", Counter(3.0, 1.0)),
    ("jobs_failed_total", Counter(0.004, 1.0)),
    ("jobs_retried_total", Counter(0.02, 1.0)),
    ("queue_depth", Gauge(40.0, 1.0, 1)),
    ("queue_capacity", Fixed(10_000.0)),
    ("cache_hits_total", Counter(30.0, 1.0)),
    ("cache_misses_total", Counter(2.0, 1.0)),
    ("cache_evictions_total", Counter(0.05, 1.0)),
    ("cache_entries", Gauge(8000.0, 1.0, 3)),
    ("cache_hit_ratio", Ratio),
    ("batch_size_average", Decimal(24.0)),
    ("load_average", Decimal(1.5)),
    ("consumer_lag_seconds", Decimal(0.4)),
    ("config_reloads_total", Fixed(1.0)),
    ("config_last_reload_timestamp_seconds", PerPod(1.7e9)),
    ("circuit_breaker_open", Fixed(0.0)),
    ("panics_total", Fixed(0.0)),
    ("rate_limited_total", Counter(0.001, 1.0)),
    ("workers", PerPod(16.0)),
    ("feature_flags_enabled", PerPod(30.0)),
];

pub(super) fn own_metric_names(noun: &str, role: &str) -> Vec<String> {
    OWN.iter().map(|(suffix, _)| format!("{noun}_{role}_{suffix}")).collect()
}

/// What a series is to OTLP.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Gauge,
    Counter,
    /// The first bucket of a histogram. The other buckets, the sum and the count follow it.
    Histogram,
    RestOfHistogram,
}

/// The part of a series' labels that is not the pod's. Labels that it lacks are empty.
#[derive(Clone, Copy, Debug)]
pub struct Series<'a> {
    pub name: &'a str,
    pub kind: Kind,
    pub code: &'a str,
    pub le: &'a str,
    pub method: &'a str,
    pub operation: &'a str,
    pub route: &'a str,
}

/// One scrape of one pod. It is reused as a buffer.
#[derive(Clone, Debug)]
pub struct Scrape {
    pub pod: Pod,
    pub time_ms: i64,
    pub values: [f64; SERIES_PER_POD],
}

impl Default for Scrape {
    fn default() -> Self {
        Self { pod: Pod::default(), time_ms: 0, values: [0.0; SERIES_PER_POD] }
    }
}

impl World {
    /// Targets are spread evenly over the interval, in the order of their slots.
    fn first_scrape_ns(&self, slot: usize) -> i64 {
        let interval_ns = self.spec.scrape_interval_ns;
        let pods = self.spec.pods;
        let phase_ns = self.spec.phase_ns + interval_ns / pods as i64 * (slot % pods) as i64;
        let start_ns = self.slots[slot].life_ns.start;
        start_ns + (self.spec.start_ns + phase_ns - start_ns).rem_euclid(interval_ns)
    }

    /// Most scrapes are on time to the millisecond, and a quarter are a little late.
    pub fn scrape_time_ms(&self, slot: usize, number: u64) -> i64 {
        let mut random = self.random.at(12).at(slot as u64).at(number);
        let late_ms = if random.chance(0.25) { 1 + random.skewed(30) as i64 } else { 0 };
        let due_ns = self.first_scrape_ns(slot) + number as i64 * self.spec.scrape_interval_ns;
        (due_ns + MILLISECOND_NS - 1) / MILLISECOND_NS
            + late_ms.min(self.spec.scrape_interval_ns / MILLISECOND_NS / 2)
    }

    /// The numbers of a slot's scrapes in a window.
    pub fn scrapes(&self, slot: usize, window_ns: &Range<i64>) -> Range<u64> {
        let count_before = |time_ns: i64| {
            let time_ns = time_ns.min(self.slots[slot].life_ns.end);
            let latest = ((time_ns - self.first_scrape_ns(slot)).max(0)
                / self.spec.scrape_interval_ns) as u64;
            latest + u64::from(self.scrape_time_ms(slot, latest) * MILLISECOND_NS < time_ns)
        };
        count_before(window_ns.start)..count_before(window_ns.end)
    }

    pub fn scrape(&self, slot: usize, number: u64, scrape: &mut Scrape) {
        scrape.time_ms = self.scrape_time_ms(slot, number);
        let interval_ns = self.spec.scrape_interval_ns;
        let due_ns = self.first_scrape_ns(slot) + number as i64 * interval_ns;
        self.pod(slot, due_ns, &mut scrape.pod);
        let age = ((due_ns - scrape.pod.life_ns.start) / interval_ns) as u64 + 1;
        let interval_s = interval_ns as f64 / 1e9;
        let service = self.service_of(slot).random.at(2);
        let pod = Random::new(scrape.pod.seed);
        let traffic = 4.0 * service.at(0).spread(1.3) * interval_s;
        // Each histogram's route is a third as busy as the one before, but the database is busy again.
        let requests = |index: usize| traffic / 3f64.powi((index % ROUTES_PER_SERVICE) as i32);

        let (histograms, rest) = scrape.values.split_at_mut(REQUESTS_START);
        for (index, values) in histograms.chunks_exact_mut(HISTOGRAM_SERIES).enumerate() {
            let usual_bucket = service.at(1).at(index as u64).below(5) as usize;
            histogram(pod.at(index as u64), requests(index), usual_bucket, age, values);
        }
        let (by_code, rest) = rest.split_at_mut(RUNTIME_START - REQUESTS_START);
        for (index, value) in by_code.iter_mut().enumerate() {
            let rate = requests(index / CODES.len()) * CODES[index % CODES.len()].1;
            *value = events(pod.at(100 + index as u64), rate, age) as f64;
        }
        for (index, (value, (_, shape))) in
            rest.iter_mut().zip(RUNTIME.iter().chain(&OWN)).enumerate()
        {
            *value = shape.value(pod.at(200 + index as u64), interval_s, age);
        }
    }

    /// Series `index` of any pod of a service.
    pub fn series(&self, service: usize, index: usize) -> Series<'_> {
        const HTTP: [&str; 3] = [
            "http_request_duration_seconds_bucket",
            "http_request_duration_seconds_sum",
            "http_request_duration_seconds_count",
        ];
        const DATABASE: [&str; 3] = [
            "db_query_duration_seconds_bucket",
            "db_query_duration_seconds_sum",
            "db_query_duration_seconds_count",
        ];
        let service = &self.services[service];
        let plain = Series {
            name: "",
            kind: Kind::Counter,
            code: "",
            le: "",
            method: "",
            operation: "",
            route: "",
        };
        let on_route = |route: usize| Series {
            method: service.routes[route].0,
            route: &service.routes[route].1,
            ..plain
        };
        match index {
            ..REQUESTS_START => {
                let histogram = index / HISTOGRAM_SERIES;
                let position = index % HISTOGRAM_SERIES;
                let (names, series) = match histogram.checked_sub(ROUTES_PER_SERVICE) {
                    None => (HTTP, on_route(histogram)),
                    Some(operation) => {
                        (DATABASE, Series { operation: DATABASE_OPERATIONS[operation], ..plain })
                    }
                };
                Series {
                    name: names[(position + 1).saturating_sub(BUCKET_BOUNDS.len())],
                    kind: if position == 0 { Kind::Histogram } else { Kind::RestOfHistogram },
                    le: BUCKET_BOUNDS.get(position).unwrap_or(&""),
                    ..series
                }
            }
            REQUESTS_START..RUNTIME_START => {
                let index = index - REQUESTS_START;
                Series {
                    name: "http_requests_total",
                    code: CODES[index % CODES.len()].0,
                    ..on_route(index / CODES.len())
                }
            }
            _ => {
                let name = match index.checked_sub(OWN_START) {
                    None => RUNTIME[index - RUNTIME_START].0,
                    Some(position) => &service.own_metrics[position],
                };
                Series {
                    name,
                    kind: if name.ends_with("_total") { Kind::Counter } else { Kind::Gauge },
                    ..plain
                }
            }
        }
    }

    /// Every label of a pod's series `index`, sorted by name.
    pub fn series_labels<'a>(
        &'a self,
        pod: &'a Pod,
        index: usize,
    ) -> impl Iterator<Item = (&'static str, &'a str)> {
        let service = &self.services[pod.service];
        let series = self.series(pod.service, index);
        let labels = [
            ("__name__", series.name),
            ("cluster", &pod.cluster),
            ("code", series.code),
            ("instance", &pod.instance),
            ("job", &service.job),
            ("le", series.le),
            ("method", series.method),
            ("namespace", &service.namespace),
            ("node", &pod.node),
            ("operation", series.operation),
            ("pod", &pod.name),
            ("route", series.route),
            ("service", &service.name),
            (super::ZONE_LABEL, pod.zone),
        ];
        labels.into_iter().filter(|(_, value)| !value.is_empty())
    }
}

impl Shape {
    fn value(self, random: Random, interval_s: f64, age: u64) -> f64 {
        let size = 0.4 + 1.2 * random.at(u64::MAX - 1).unit();
        match self {
            Fixed(value) => value,
            PerPod(level) => (level * size).round(),
            Counter(rate, amount) => events(random, rate * size * interval_s, age) as f64 * amount,
            Seconds(rate, steps) => {
                // Time is used in slices of 10 ms, each of a slightly different length.
                let slices = events(random, rate * size * interval_s * 100.0, age);
                let seconds = (slices as f64 + random.at(slices).at(1).unit()) / 100.0;
                steps.map_or(seconds, |steps| (seconds * steps).round() / steps)
            }
            Gauge(level, step, hold) => {
                let moves = (age + random.at(u64::MAX - 2).below(hold)) / hold;
                (level * size * wander(random, moves) / step).round() * step
            }
            Decimal(level) => (level * size * wander(random, age) * 100.0).round() / 100.0,
            Ratio => size * wander(random, age) / 2.5,
        }
    }
}

/// Near 1: a slow drift, with fresh noise at each step.
fn wander(random: Random, step: u64) -> f64 {
    const DRIFT_STEPS: u64 = 32;
    let level = |knot: u64| random.at(knot).at(1).unit();
    let knot = step / DRIFT_STEPS;
    let along = (step % DRIFT_STEPS) as f64 / DRIFT_STEPS as f64;
    0.7 + 0.5 * (level(knot) * (1.0 - along) + level(knot + 1) * along)
        + 0.1 * random.at(step).unit()
}

/// The events of a Poisson process in its first `age` scrapes.
///
/// Summing increments would not be random access. Instead each block of scrapes has a known total, which coin tosses
/// share between its halves, and so on down to one scrape.
fn events(random: Random, per_scrape: f64, age: u64) -> u64 {
    const BLOCK: u64 = 64;
    let before = |block: u64| {
        (per_scrape * BLOCK as f64 * (block as f64 + 0.5 * random.at(block).unit())) as u64
    };
    let block = age / BLOCK;
    let mut total = before(block);
    let mut inside = before(block + 1) - total;
    let mut half = BLOCK / 2;
    while half > 0 && inside > 0 {
        let middle = (age & !(2 * half - 1)) | half;
        let early = random.at(!middle).heads(inside);
        if age & half == 0 {
            inside = early;
        } else {
            total += early;
            inside -= early;
        }
        half /= 2;
    }
    total - before(0)
}

fn histogram(random: Random, per_scrape: f64, usual_bucket: usize, age: u64, values: &mut [f64]) {
    const SHARE_BY_DISTANCE: [f64; 6] = [0.45, 0.2, 0.06, 0.012, 0.002, 0.0002];
    let mut count = 0;
    let mut sum = 0.0;
    for (bucket, mean) in BUCKET_MEANS.iter().enumerate() {
        if let Some(share) = SHARE_BY_DISTANCE.get(bucket.abs_diff(usual_bucket)) {
            let random = random.at(bucket as u64);
            let hits = events(random, per_scrape * share, age);
            count += hits;
            if hits > 0 {
                sum += mean * (hits as f64 + 0.4 * random.at(hits).at(1).unit());
            }
        }
        values[bucket] = count as f64;
    }
    values[BUCKET_BOUNDS.len()] = sum;
    values[BUCKET_BOUNDS.len() + 1] = count as f64;
}
