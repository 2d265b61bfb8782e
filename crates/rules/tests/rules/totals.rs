//! Running totals keep up with late senders, and end up as if each time had been evaluated in its turn.

use std::{collections::BTreeMap, sync::atomic::Ordering::Relaxed};

use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::json;
use treering_core::Labels;
use treering_eval::Grid;

use crate::{START_MS, cluster::Cluster, group, record, steps};

const BUSY_SECS: usize = 200;

/// How old the oldest wrong or missing sample of a chain is after 8 minutes, if its sender is always 20 s late.
async fn seconds_behind(interval_secs: i64, read_ms: u64) -> Vec<i64> {
    let cluster = Cluster::start(1).await;
    let rules = [
        record("before", "sum(load)"),
        record("total", "(sum(total) or vector(0)) + sum(before)"),
        record("higher", "(sum(higher) or vector(0)) + sum(total)"),
        record("copy", "sum(higher)"),
        record("after", "sum(load)"),
    ];
    cluster.faults.read_ms.store(read_ms, Relaxed);
    cluster.store("ns", &group("g", &format!("{interval_secs}s"), json!(rules)).to_string()).await;
    for second in 0..480 {
        cluster
            .write(&[("__name__", "load")], &[(START_MS + 1000 * (second - 20), second as f64)])
            .await;
        cluster.wait_until(second + 1).await;
    }
    let first_ms = cluster.samples("before").await[0].0;
    let times = (first_ms..).step_by(1000 * interval_secs as usize);
    let load = times.map(|millis| (millis, ((millis - START_MS) / 1000 + 20) as f64));
    let add_up = |sum: &mut f64, (millis, value): (i64, f64)| {
        *sum += value;
        Some((millis, *sum))
    };
    let load = Vec::from_iter(load.take(500));
    let total = Vec::from_iter(load.iter().copied().scan(0.0, add_up));
    let higher = Vec::from_iter(total.iter().copied().scan(0.0, add_up));
    let mut ages = Vec::new();
    for (rule, expected) in rules.iter().zip([&load, &total, &higher, &higher, &load]) {
        let samples = cluster.samples(rule["record"].as_str().unwrap()).await;
        let right = samples.iter().zip(expected).take_while(|(found, wanted)| found == wanted);
        ages.push(480 - (expected[right.count()].0 - START_MS) / 1000);
    }
    ages
}

/// Each write takes 300 ms, so at 1 s a pass takes longer than its interval, and at 2 s nearly all of it.
#[tokio::test(start_paused = true)]
async fn running_totals_whose_passes_fill_their_interval_keep_up_with_a_late_sender() {
    for (interval_secs, read_ms) in [(1, 0), (1, 10), (2, 0), (3, 100)] {
        let ages = seconds_behind(interval_secs, read_ms).await;
        assert!(ages.iter().all(|&age| age <= 60), "{interval_secs} s, {read_ms} ms: {ages:?}");
    }
}

/// Rules that read their own samples: directly, through another, by a range, or with no name.
/// `EARLIER` marks the selectors that see only earlier times.
const RINGS: [(&str, &str); 6] = [
    ("clock", "vector(time())"),
    ("streak", "(last_over_time(load[3s]) + streak EARLIER) or 1 * last_over_time(load[3s])"),
    ("ring", "(sum(copy EARLIER) or vector(0)) + (sum(streak) or vector(0))"),
    ("copy", "sum(ring) % 1000"),
    ("window", "(sum(sum_over_time(window[9s] EARLIER)) or vector(1)) % 97 + sum(copy)"),
    ("mixed", "(sum({__name__=~'mixed|weight'} EARLIER) or vector(0)) % 89 + sum(window)"),
];

async fn assert_rings_end_up_right(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    // Two nodes with one address both evaluate its groups.
    let addresses = [["a", "b"], ["a", "a"]][seed as usize % 2];
    let mut cluster = Cluster::start_with(&addresses).await;
    let rules = RINGS.map(|(name, expr)| record(name, &expr.replace("EARLIER", "")));
    cluster.write(&[("__name__", "weight")], &[(START_MS - 1000, 7.0)]).await;
    cluster.store("ns", &group("g", "2s", json!(rules)).to_string()).await;
    let faults = cluster.faults.clone();
    let troubles = [&faults.writes, &faults.damaged_writes, &faults.reads, &faults.refused_samples];
    let mut backlogs = [Vec::new(), Vec::new()];
    for second in 0..=BUSY_SECS {
        for (sender, backlog) in backlogs.iter_mut().enumerate() {
            if random.random_ratio(2, 3) {
                backlog.push((cluster.now_ms(), f64::from(random.random_range(1..10))));
            }
            if random.random_ratio(1, [3, 25][sender]) || second == BUSY_SECS {
                let labels = [("__name__", "load"), ("sender", &sender.to_string())];
                cluster.write(&labels, &std::mem::take(backlog)).await;
            }
        }
        match random.random_range(0..60) {
            choice @ 0..4 => troubles[choice].store(true, Relaxed),
            4..8 => faults.paused_write_secs.store(random.random_range(1..20), Relaxed),
            8 => cluster.set_members(&addresses[random.random_range(0..2)..][..1]),
            9 => cluster.restart("a", 0).await,
            10..20 => troubles.iter().for_each(|trouble| trouble.store(false, Relaxed)),
            _ => {}
        }
        cluster.wait(1).await;
    }
    troubles.iter().for_each(|trouble| trouble.store(false, Relaxed));
    cluster.wait(400).await;

    let clock = cluster.samples("clock").await;
    assert_eq!(steps(&clock), [2000], "seed {seed}");
    for (millis, _) in clock.into_iter().take(BUSY_SECS / 2 + 10) {
        let ask = async |text: &str| {
            let found = cluster.ask_steps(text, Grid::instant(millis), 300_000).await.remove(0);
            let bare = |(labels, value): (Labels, f64)| (labels.with("__name__", ""), value);
            BTreeMap::from_iter(found.unwrap().into_iter().map(bare))
        };
        for (name, expr) in RINGS {
            let wanted = ask(&expr.replace("EARLIER", "offset 1ms")).await;
            assert_eq!(ask(name).await, wanted, "seed {seed}: {name} at {}", millis - START_MS);
        }
    }
}

/// `SEEDS=100..200` tries others.
#[test]
fn random_lateness_and_failing_writes_leave_every_time_of_a_ring_right() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..6".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_all().start_paused(true).build().unwrap();
        runtime.block_on(assert_rings_end_up_right(seed));
    }
}
