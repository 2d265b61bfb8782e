//! Standing sums and hot selectors give what a plain evaluation does, whatever is written meanwhile.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use treering_core::{Erasure, Labels, Matcher, Query, Subject, TimeRange, Timestamp};
use treering_engine::{Phase, local::Local};
use treering_metrics::STALE_NAN;
use treering_promql::{Data, Timing, Value, evaluate};

use crate::store::{self, Layout, Sample};

const SCRAPE_MS: i64 = 6000;
const START_MS: i64 = 1_000_000_000;

/// A counter that is scraped, restarts, ends and is sent late at random.
struct Target {
    labels: Labels,
    next_ms: i64,
    end_ms: i64,
    count: f64,
    /// Samples with the times at which they will be sent.
    unsent: Vec<(i64, (i64, Sample))>,
}

struct World {
    plain: Local,
    random: StdRng,
    targets: Vec<Target>,
    now_ms: i64,
    is_unruly: bool,
}

impl World {
    async fn new(seed: u64, is_unruly: bool) -> Self {
        let plain = store::store(&Vec::new(), Layout::Head).await;
        let plain = plain.through(plain.store().clone());
        let random = StdRng::seed_from_u64(seed);
        Self { plain, random, targets: Vec::new(), now_ms: START_MS, is_unruly }
    }

    fn add_targets(&mut self, count: usize, replicas: &[&str]) {
        for _ in 0..count {
            let pod = self.targets.len().to_string();
            let code = *["200", "200", "500"].choose(&mut self.random).unwrap();
            let life_ms =
                if self.is_unruly { self.random.random_range(1..4_000_000) } else { 1 << 40 };
            for replica in replicas {
                let labels = [
                    ("__name__", "m_total"),
                    ("pod", &pod),
                    ("code", code),
                    ("__replica__", replica),
                ];
                self.targets.push(Target {
                    labels: Labels::from_pairs(
                        labels.into_iter().filter(|(_, value)| !value.is_empty()),
                    ),
                    next_ms: self.now_ms + self.random.random_range(0..12) * 500,
                    end_ms: self.now_ms + life_ms,
                    count: 0.0,
                    unsent: Vec::new(),
                });
            }
        }
    }

    async fn pass(&mut self, millis: i64) {
        self.now_ms += millis;
        tokio::time::advance(Duration::from_millis(millis as u64)).await;
        let Self { random, now_ms, is_unruly, .. } = self;
        let mut data = Vec::new();
        for target in &mut self.targets {
            while target.next_ms <= *now_ms {
                let time_ms = target.next_ms;
                let mut happens = |one_in| *is_unruly && random.random_ratio(1, one_in);
                let [restarts, fails, is_missed, is_late, is_very_late, is_fractional, drifts] =
                    [200, 300, 50, 100, 20_000, 20_000, 4].map(&mut happens);
                target.count = if restarts { 0.0 } else { target.count };
                target.count +=
                    f64::from(random.random_range(0..3) * 7) + f64::from(is_fractional) / 3.0;
                target.next_ms += SCRAPE_MS + i64::from(drifts) * random.random_range(-40..40);
                let has_ended = time_ms >= target.end_ms;
                if has_ended {
                    target.next_ms = i64::MAX;
                }
                let value = if fails || has_ended { STALE_NAN } else { target.count };
                let delay_ms = i64::from(is_late) * 25_000 + i64::from(is_very_late) * 400_000;
                if !is_missed {
                    target.unsent.push((time_ms + delay_ms, (time_ms, Sample::Float(value))));
                }
            }
            let due = target.unsent.extract_if(.., |(sent_ms, _)| *sent_ms <= *now_ms);
            let samples = Vec::from_iter(due.map(|(_, sample)| sample));
            data.extend((!samples.is_empty()).then(|| (target.labels.clone(), samples)));
        }
        store::write(&self.plain, &data, 0, 1).await;
    }

    /// A graph that ends so many seconds ago.
    fn graph(&self, minutes: i64, age_s: i64) -> Timing {
        let end_ms = (self.now_ms / 1000 - age_s) * 1000;
        Timing::range(end_ms - minutes * 60_000, end_ms, 15_000)
    }

    /// Checks an answer, and returns how many samples were read for it and for the plain one.
    async fn ask(&self, keeping: &Local, text: &str, timing: Timing) -> [u64; 2] {
        let mut answers = Vec::new();
        let mut scanned = [0; 2];
        for (local, scanned) in [keeping, &self.plain].into_iter().zip(&mut scanned) {
            let query = Query::default();
            let answer = evaluate(local, &query, text, timing).await.unwrap();
            answers.push((points(answer.data), answer.infos));
            *scanned = query.stats().records_scanned;
        }
        let [(found, found_infos), (expected, infos)] = &answers[..] else { unreachable!() };
        let case = format!("{text} at {} for {timing:?}", self.now_ms);
        assert!(found.keys().eq(expected.keys()) && found_infos == infos, "{case}");
        for ((point, found), expected) in found.iter().zip(expected.values()) {
            let is_near = (found - expected).abs() <= 1e-12 * expected.abs();
            assert!(is_near, "{point:?} is {found}, not {expected}: {case}");
        }
        scanned
    }
}

pub fn points(data: Data) -> BTreeMap<(Labels, i64), f64> {
    let all = match data {
        Data::Vector(all) => {
            Vec::from_iter(all.into_iter().map(|(labels, value)| (labels, vec![(0, value)])))
        }
        Data::Matrix(all) => all.into_iter().map(|series| (series.labels, series.points)).collect(),
        other => panic!("{other:?}"),
    };
    let mut points = BTreeMap::new();
    for (labels, series) in all {
        for (time_ms, value) in series {
            let Value::Float(value) = value else { panic!("a histogram") };
            points.insert((labels.clone(), time_ms), value);
        }
    }
    points
}

#[tokio::test(start_paused = true)]
async fn any_graph_or_rule_among_any_writes_deletions_and_cutovers_gets_the_plain_answer() {
    let texts = [
        "sum by (code) (rate(m_total[1m]))",
        "sum(increase(m_total{code='500'}[2m] offset 7s)) > 0",
        "count by (code) (delta(m_total[20s]))",
        "max(rate(m_total[1m]) * 8)",
        "avg by (code) (max_over_time(m_total[30s]))",
        "sum by (code) (m_total)",
    ];
    for seed in 0..6 {
        let mut world = World::new(seed, true).await;
        let texts = [texts[0], texts[1 + seed as usize % 5]];
        let mut keeping = world.plain.reusing_results();
        world.add_targets(1200, &[""]);
        world.pass(300_000).await;
        let mut saved_graphs = 0;
        for round in 0..120 {
            let millis = world.random.random_range(0..5000);
            world.pass(millis).await;
            match (round, world.random.random_range(0..12)) {
                (60, _) if seed % 4 == 1 => world.add_targets(3, &["a", "b"]),
                (70, _) if seed % 4 == 2 => {
                    let matchers = vec![Matcher::equal("code", "500")];
                    let [start, end] =
                        [200_000, 150_000].map(|age| Timestamp::from_millis(world.now_ms - age));
                    let subject = Arc::new(Subject { matchers, ..Subject::default() });
                    world.plain.hide(Erasure { subject, time: TimeRange::new(start, end) });
                }
                (40 | 80, _) if seed % 3 > 0 => {
                    let start = Timestamp::from_millis(world.now_ms + 1000);
                    world.plain.scale(start, 1 + round / 80).await.unwrap();
                    keeping = if seed % 3 == 1 { keeping.after_a_move() } else { keeping };
                }
                (_, 0) => {
                    let plain = world.plain.clone();
                    let ask = world.ask(&keeping, texts[0], Timing::instant(world.now_ms));
                    tokio::join!(plain.flush(), ask).0.unwrap();
                }
                (_, 1) => world.plain.compact(Phase::Closed).await.unwrap(),
                (_, 2) => world.add_targets(60, &[""]),
                _ => {}
            }
            for text in texts {
                let age_ms = world.random.random_range(-1000..20_000);
                world.ask(&keeping, text, Timing::instant(world.now_ms - age_ms)).await;
                let minutes = *[1, 5, 12].choose(&mut world.random).unwrap();
                let age_s = *[0, 0, 3, 11, 100].choose(&mut world.random).unwrap();
                let [kept, plain] = world.ask(&keeping, text, world.graph(minutes, age_s)).await;
                saved_graphs += usize::from(kept < plain / 4);
            }
        }
        assert!(saved_graphs > 40, "seed {seed} read little for only {saved_graphs} graphs");
    }
}

#[tokio::test(start_paused = true)]
async fn every_phase_and_length_is_served_from_one_reading_unless_groups_are_small() {
    let mut world = World::new(0, false).await;
    world.add_targets(600, &[""]);
    world.pass(1_300_000).await;
    for (grouping, stands) in [("code", true), ("pod", false)] {
        let keeping = world.plain.reusing_results();
        let text = format!("sum by ({grouping}) (rate(m_total[1m]))");
        for age_s in 0..15 {
            let minutes = if age_s < 2 { 20 } else { 1 + age_s };
            let [scanned, _] = world.ask(&keeping, &text, world.graph(minutes, age_s)).await;
            assert_eq!(scanned == 0, stands && age_s >= 2, "by {grouping}, {age_s} s ago");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_fill_that_is_cut_off_keeps_its_newest_blocks() {
    let mut world = World::new(0, false).await;
    world.add_targets(200, &[""]);
    world.pass(3_700_000).await;
    let keeping = world.plain.reusing_results();
    let text = "sum(rate(m_total[1m]))";
    world.ask(&keeping, text, world.graph(1, 0)).await;
    let query = Query::default();
    let mut fill = Box::pin(evaluate(&keeping, &query, text, world.graph(60, 1)));
    while query.stats().records_scanned < 200 * 300 {
        assert!(futures::poll!(&mut fill).is_pending());
        tokio::task::yield_now().await;
    }
    drop(fill);
    let [scanned, plain] = world.ask(&keeping, text, world.graph(60, 2)).await;
    assert!((1..plain * 3 / 4).contains(&scanned), "{scanned} of {plain}");
}

#[tokio::test(start_paused = true)]
async fn a_cutover_that_splits_a_range_leaves_the_past_of_a_graph_unread() {
    let mut world = World::new(0, false).await;
    world.add_targets(600, &[""]);
    world.pass(3_700_000).await;
    let keeping = world.plain.reusing_results();
    let text = "sum by (code) (rate(m_total[1m]))";
    for age_s in 0..2 {
        world.ask(&keeping, text, world.graph(60, age_s)).await;
    }
    world.plain.scale(Timestamp::from_millis(world.now_ms + 1000), 4).await.unwrap();
    for round in 0..20 {
        world.pass(7000).await;
        let [scanned, plain] = world.ask(&keeping, text, world.graph(60, 0)).await;
        assert!(scanned < plain / 10, "{scanned} of {plain} in round {round}");
    }
}
