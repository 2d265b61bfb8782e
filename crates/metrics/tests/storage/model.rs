//! Seeded histories, checked against a map in which the first value of each identity stays.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::TryStreamExt;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use treering_core::{
    Key, KeyRange, KeySet, Labels, MatchOp, Matcher, Reason, Sink, Tenant, Timestamp, wire,
};
use treering_engine::{Phase, local::Local};
use treering_metrics::{
    Histogram, Needs, Part, STALE_NAN, label_names, label_values, select, selector_keys, series,
};

use crate::{
    Answer, Row, Value, float, histogram, keyed_batch, labels, local, millis, read, scheme_of,
    shard,
};

const STEP_MS: i64 = 15_000;
/// From this on, hot selectors find every ended epoch on another node.
const FIRST_MOVED_SEED: u64 = 1000;
/// With these, reads and writes go on during flushes.
const BUSY_SEEDS: std::ops::Range<u64> = 800..1000;
/// With these, owners and followers swap roles often.
const SWAPPING_SEEDS: std::ops::Range<u64> = 400..480;

/// Values of every kind that the codecs tell apart, with awkward ones mixed in.
fn value(random: &mut StdRng, style: usize, tick: i64) -> Value {
    let awkward =
        [STALE_NAN, f64::NAN, -0.0, f64::INFINITY, f64::MIN, 5e-324, 9.3e18, -9.3e18, 0.1 + 0.2];
    if style.is_multiple_of(3) && random.random_ratio(1, 25) {
        return float(*awkward.choose(random).unwrap());
    }
    let tick = tick as f64;
    let noise = f64::from(random.random_range(0..50));
    match style % 11 {
        0 => float(1.0),
        1 => float(tick * 100.0 + noise),
        2 => float(noise * 4096.0),
        3 => float((tick * 37.0 + noise) / 100.0),
        4 => float(tick * 0.1 + noise * 0.001),
        5 => float(random.random()),
        6 => Value::Float(random.random()),
        7 => float(f64::from(random.random::<f32>())),
        8 => float(tick * tick - 1e6),
        9 if noise < 25.0 => float(noise),
        _ => histogram(tick / 7.0, &[tick, noise, 0.5][..random.random_range(0..4)]),
    }
}

/// Without the empty buckets at a histogram's end, which make no conflict.
fn trimmed(value: &Value) -> Value {
    let Value::Histogram(bytes) = value else { return value.clone() };
    let mut histogram: Histogram = wire::decode(bytes).unwrap();
    while histogram.positive_buckets.pop_if(|count| *count == 0.0).is_some() {}
    histogram.positive_spans[0].length = histogram.positive_buckets.len() as u32;
    Value::Histogram(wire::encode(&histogram))
}

struct History {
    random: StdRng,
    local: Local,
    tenants: [Tenant; 2],
    models: [Answer; 2],
    sent: Vec<(usize, Vec<Row>)>,
    pods: usize,
    tick: i64,
}

impl History {
    fn series(&mut self) -> (Labels, usize) {
        let name = self.random.random_range(0..4);
        let pod = self.random.random_range(0..self.pods);
        let extra = ["", ",zone=a", ",zone=b,Émile=é", ",=nameless"][pod % 4];
        let metric = ["m0", "m1_bucket", "m2_total", "m3"][name];
        let job = [",job=cart", ",job=shop", ""][pod % 3];
        (labels(&format!("{metric},pod=p{pod}{job}{extra}")), name + pod)
    }

    async fn send(&mut self, tenant: usize, rows: Vec<Row>) {
        let mut conflicts = 0;
        for (labels, time_ms, value) in &rows {
            let samples = self.models[tenant].entry(labels.clone()).or_default();
            let first = samples.entry(*time_ms).or_insert(value.clone());
            conflicts += u64::from(trimmed(first) != trimmed(value));
        }
        let batch = keyed_batch(&self.tenants[tenant], self.local.key_scheme(), &rows);
        let refusals = self.local.write(Arc::new(batch)).await;
        let refusals = refusals.unwrap();
        assert_eq!(refusals.count(), conflicts);
        assert!(refusals.iter().all(|refusal| refusal.reason == Reason::Conflict));
        self.sent.push((tenant, rows));
    }

    /// Writes some series from `first_tick` on, not always in order.
    async fn write(&mut self, first_tick: i64, series: usize, ticks: i64) {
        let mut rows = Vec::new();
        for _ in 0..series {
            let (labels, style) = self.series();
            for tick in first_tick..first_tick + ticks {
                let jitter = if style % 2 == 0 { 0 } else { self.random.random_range(0..3) };
                let value = value(&mut self.random, style, tick);
                rows.push((labels.clone(), tick * STEP_MS + jitter, value));
            }
        }
        if self.random.random_ratio(1, 4) {
            rows.reverse();
        }
        self.tick = self.tick.max(first_tick + ticks);
        let tenant = self.random.random_range(0..2);
        self.send(tenant, rows).await;
    }

    async fn retry(&mut self) {
        let Some((tenant, rows)) = self.sent.choose(&mut self.random).cloned() else { return };
        let rows = rows.into_iter().filter(|_| self.random.random_ratio(3, 4)).collect();
        self.send(tenant, rows).await;
    }

    /// Asks as rules do, so that the selectors turn hot, and returns how many were.
    async fn check_present(&self, reader: &Local) -> usize {
        let shard = shard(&reader.reusing_results(), &self.tenants[0]);
        let mut hot_reads = 0;
        for (name, value) in [("pod", "p[0-4]"), ("__name__", "m1_bucket")] {
            let matchers = [Matcher::new(name, MatchOp::Regex, value).unwrap()];
            for (age, width) in [(0, 30), (3, 28), (-1, 4)] {
                let first = (self.tick - age - width) * STEP_MS;
                let last = (self.tick - age) * STEP_MS;
                let found = read(&shard, &matchers, millis(first, last)).await.unwrap();
                assert!(found == self.expected(0, &matchers, first, last), "{name} until {last}");
            }
            let time = millis((self.tick - 4) * STEP_MS, self.tick * STEP_MS);
            let mut parts = select(&shard, &matchers, time, Needs::default()).await.unwrap();
            if let Some(part @ Part::Hot(_)) = parts.try_next().await.unwrap() {
                let mut reader = part.read();
                while let Some(series) = reader.next().await.unwrap() {
                    assert_eq!(
                        series.never_falls,
                        series.values.len() > 1 && series.values.is_sorted()
                    );
                }
                hot_reads += 1;
            }
        }
        hot_reads
    }

    fn expected(&self, tenant: usize, matchers: &[Matcher], first: i64, last: i64) -> Answer {
        let mut expected = self.models[tenant].clone();
        expected.retain(|labels, samples| {
            samples.retain(|time_ms, _| (first..=last).contains(time_ms));
            !samples.is_empty() && matchers.iter().all(|m| m.matches_labels(&labels.iter()))
        });
        expected
    }

    async fn check(&mut self) {
        let choices = [
            ("__name__", MatchOp::Equal, "m1_bucket"),
            ("__name__", MatchOp::Regex, "m0|m1_bucket|m2_total|absent"),
            ("job", MatchOp::Equal, "cart"),
            ("job", MatchOp::Regex, "cart|shop|absent"),
            ("job", MatchOp::Regex, "shop|"),
            ("job", MatchOp::NotEqual, "shop"),
            ("pod", MatchOp::Regex, "p1.*"),
            ("pod", MatchOp::Regex, "p1|p2|p5"),
            ("pod", MatchOp::NotEqual, "p2"),
            ("zone", MatchOp::Equal, ""),
            ("zone", MatchOp::Equal, "a"),
            ("zone", MatchOp::Regex, "b|"),
            ("zone", MatchOp::NotRegex, "a|"),
            ("", MatchOp::Equal, "nameless"),
        ];
        let random = &mut self.random;
        let count = random.random_range(0..3);
        let matchers = choices.choose_multiple(random, count);
        let matchers: Vec<_> =
            matchers.map(|&(n, op, v)| Matcher::new(n, op, v).unwrap()).collect();
        let first = random.random_range(-60..=self.tick) * STEP_MS + random.random_range(0..3);
        let last = first + random.random_range(0..=self.tick + 60) * STEP_MS;
        let tenant = random.random_range(0..2);
        let time = millis(first, last);

        let expected = self.expected(tenant, &matchers, first, last);
        let random = &mut self.random;
        let local = if random.random() { self.local.cold() } else { self.local.clone() };
        let whole = shard(&local, &self.tenants[tenant]);

        // Two shards that part in the middle of a family have each series once between them.
        let of_job = [Matcher::equal("__name__", "m1_bucket"), Matcher::equal("job", "cart")];
        let name = selector_keys(&whole.query, &of_job);
        let edge =
            name.ranges().choose(random).unwrap().first.0 + u64::from(random.random::<u32>());
        let mut found = BTreeMap::new();
        for (first, last) in [(0, edge), (edge + 1, u64::MAX)] {
            let keys = KeySet::from_iter([KeyRange::new(Key(first), Key(last))]);
            for (labels, samples) in read(&whole.within(&keys), &matchers, time).await.unwrap() {
                assert!(found.insert(labels, samples).is_none());
            }
        }
        assert!(found == expected, "{matchers:?} from {first} to {last}");

        assert!(series(&whole, &matchers, time).await.unwrap().iter().eq(expected.keys()));
        let names: BTreeSet<_> = expected.keys().flat_map(Labels::iter).map(|l| l.0).collect();
        assert!(label_names(&whole, &matchers, time).await.unwrap().iter().eq(names));
        let pods: BTreeSet<_> = expected.keys().filter_map(|labels| labels.get("pod")).collect();
        assert!(label_values(&whole, "pod", &matchers, time).await.unwrap().iter().eq(pods));
    }
}

/// Returns how many reads a hot selector served.
async fn run(seed: u64, steps: usize, pods: usize, series: usize, ticks: i64, pause: i64) -> usize {
    let mut hot_reads = 0;
    println!("seed {seed}");
    let mut history = History {
        random: StdRng::seed_from_u64(seed),
        local: local().await.keyed(scheme_of(seed)),
        tenants: [Tenant::default(), Tenant::new("other").unwrap()],
        models: Default::default(),
        sent: Vec::new(),
        pods,
        tick: 0,
    };
    for _ in 0..steps {
        let local = history.local.clone();
        let now = history.tick;
        let random = &mut history.random;
        let series = random.random_range(1..=series);
        let ticks = random.random_range(1..=ticks);
        match random.random_range(0..40) {
            0..12 => history.write(now + pause, series, ticks).await,
            12..16 => {
                let late = random.random_range(-50..=now);
                // Among long pauses, a time picked freely would hardly ever meet a sample.
                let late = if pause > 0 { late / (pause + 1) * (pause + 1) - 1 } else { late };
                history.write(late, series, ticks).await;
            }
            16..21 => history.retry().await,
            21..29 if BUSY_SEEDS.contains(&seed) => {
                let mut flush = std::pin::pin!(local.flush());
                while futures::poll!(&mut flush).map(Result::unwrap).is_pending() {
                    let first_tick = history.tick - history.random.random_range(0..20);
                    match history.random.random_range(0..3) {
                        0 => history.write(first_tick, 2, 2).await,
                        _ => hot_reads += history.check_present(&local).await,
                    }
                }
            }
            25..28 | 31..34 if SWAPPING_SEEDS.contains(&seed) => local.swap().await.unwrap(),
            21..29 => local.flush().await.unwrap(),
            29 => local.compact(Phase::Live).await.unwrap(),
            30 => local.compact(Phase::Closed).await.unwrap(),
            31 => local.reopen().await.unwrap(),
            32..34 => local.promote().await.unwrap(),
            34 => {
                let start = Timestamp::from_millis(now * STEP_MS);
                local.scale(start, random.random_range(1..5)).await.unwrap();
            }
            _ => history.check().await,
        }
        let reader = if seed >= FIRST_MOVED_SEED { local.after_a_move() } else { local };
        hot_reads += if pods < 100 { history.check_present(&reader).await } else { 0 };
    }
    history.local.flush().await.unwrap();
    history.local.compact(Phase::Closed).await.unwrap();
    let stored = history.models.iter().flat_map(Answer::values).map(|samples| samples.len() as u64);
    assert_eq!(history.local.verify().await.unwrap(), stored.sum::<u64>());
    for (tenant, model) in history.tenants.iter().zip(&history.models) {
        let all = read(&shard(&history.local, tenant), &[], millis(-1 << 40, 1 << 40)).await;
        assert!(all.unwrap() == *model);
    }
    hot_reads
}

#[tokio::test]
async fn short_histories_match_the_model() {
    let mut hot_reads = 0;
    for seed in 0..60 {
        hot_reads += run(seed, 150, 12, 20, 6, 0).await;
    }
    assert!(hot_reads > 2000, "{hot_reads}");
}

#[tokio::test]
async fn histories_whose_ended_epochs_are_elsewhere_match_the_model() {
    let mut hot_reads = 0;
    for seed in FIRST_MOVED_SEED..FIRST_MOVED_SEED + 120 {
        hot_reads += run(seed, 150, 5, 20, 6, 0).await;
    }
    assert!(hot_reads > 4000, "{hot_reads}");
}

#[tokio::test]
async fn histories_that_go_on_during_flushes_match_the_model() {
    let mut hot_reads = 0;
    for seed in BUSY_SEEDS {
        hot_reads += run(seed, 100, 5, 10, 2, seed as i64 % 2 * 199).await;
    }
    assert!(hot_reads > 4000, "{hot_reads}");
}

#[tokio::test]
async fn histories_in_which_owners_and_followers_swap_match_the_model() {
    for seed in SWAPPING_SEEDS {
        run(seed, 200, 8, 10, 2, seed as i64 / 2 % 2 * 199).await;
    }
}

#[tokio::test]
async fn histories_of_long_series_match_the_model() {
    for seed in 100..103 {
        run(seed, 50, 11, 30, 2500, 0).await;
    }
}

#[tokio::test]
async fn histories_of_many_series_match_the_model() {
    for seed in 200..202 {
        run(seed, 50, 20_000, 15_000, 2, 0).await;
    }
}

#[tokio::test]
async fn histories_in_which_series_end_and_come_back_match_the_model() {
    for seed in 300..380 {
        run(seed, 300, 8, 10, 1, 199).await;
    }
}
