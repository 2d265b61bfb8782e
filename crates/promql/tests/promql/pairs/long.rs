//! Graphs of days over HA pairs read summaries, and give what decoding every sample gives.

use std::sync::Arc;

use treering_core::{Erasure, Matcher, QueryLimits, Stats, Subject, Tenant, TimeRange, Timestamp};
use treering_engine::Phase;
use treering_metrics::MetricsEngine;

use super::*;

const HOUR: i64 = 60 * MINUTE;
const DAY: i64 = 24 * HOUR;

/// Like [`World::generate`], but for days, in which troubles are short and lie near the hours' edges.
fn long_world(random: &mut StdRng, end_ms: i64) -> World {
    let interval_ms = *[10_000, 15_000, 15_000, 30_000, 60_000].choose(random).unwrap();
    let most_skew_ms = *[0, 90_000].choose(random).unwrap();
    let troubles = |random: &mut StdRng, most: usize| {
        let count = random.random_range(0..=most);
        let trouble = |_| {
            let hour_ms = random.random_range(0..end_ms / HOUR) * HOUR;
            let spread_ms = *[2 * MINUTE, 8 * MINUTE, HOUR].choose(random).unwrap();
            let start = hour_ms + random.random_range(-spread_ms..spread_ms);
            let longest_ms =
                *[interval_ms, 4 * interval_ms, 20 * MINUTE, 3 * HOUR].choose(random).unwrap();
            start..start + random.random_range(1..=longest_ms)
        };
        Vec::from_iter((0..count).map(trouble))
    };
    let rolling_restarts = troubles(random, 2);
    let count = *[2, 2, 2, 3].choose(random).unwrap();
    let replica = |number: i64| {
        let later = |outage: &Range<i64>| {
            outage.start + number * 4 * MINUTE..outage.end + number * 4 * MINUTE
        };
        Replica {
            phase_ms: random.random_range(0..interval_ms) * random.random_range(0..4).min(1),
            skew_ms: random.random_range(-most_skew_ms..=most_skew_ms),
            outages: rolling_restarts.iter().map(later).chain(troubles(random, 3)).collect(),
            failures: troubles(random, 3),
        }
    };
    let replicas = (0..count).map(replica).collect();
    let restarts = troubles(random, 3);
    let deploys = troubles(random, 4).iter().map(|deploy| deploy.start).sorted().collect();
    World { interval_ms, end_ms, restarts, deploys, replicas }
}

/// The floats of some worlds, which the label `target` tells apart.
fn floats_of(worlds: &[World]) -> Data {
    let mut all = Data::new();
    for (target, world) in worlds.iter().enumerate() {
        for (labels, samples) in world.data() {
            if labels.get("__name__") != Some("native") {
                let target = target.to_string();
                let pairs = labels.iter().chain([("target", target.as_str())]);
                all.push((Labels::from_pairs(pairs), samples));
            }
        }
    }
    all
}

/// Two stores of the same history: in flushes, which have no summaries, and compacted but for `late`.
async fn stores(data: &Data, late: &Data, cutovers: &[i64]) -> [Local; 2] {
    let mut stores = Vec::new();
    for is_compacted in [false, true] {
        let local = Local::new(Arc::new(MetricsEngine::default())).await.unwrap();
        let local = local.with_worker(treering_promql::work);
        for (ranges, &start_ms) in (2..).zip(cutovers) {
            local.scale(Timestamp::from_millis(start_ms), ranges).await.unwrap();
        }
        write(&local, data, 0, 1).await;
        local.flush().await.unwrap();
        if is_compacted {
            local.compact(Phase::Closed).await.unwrap();
        }
        write(&local, late, 0, 1).await;
        stores.push(local);
    }
    stores.try_into().ok().unwrap()
}

async fn answer(local: &Local, query: Query, text: &str, timing: Timing) -> (String, Stats) {
    let answer = evaluate(local, &query, text, timing).await.unwrap();
    (format!("{answer:?}"), query.stats())
}

#[tokio::test(flavor = "multi_thread")]
async fn summaries_change_no_bit_of_a_pairs_answer() {
    const END_MS: i64 = 4 * DAY;
    let seeds = std::env::var("PAIRS").map_or(6, |text| text.parse().unwrap());
    let mut asked = 0;
    let mut summarised = 0;
    for seed in 0..seeds {
        let random = &mut StdRng::seed_from_u64(seed);
        let worlds = [(); 3].map(|()| long_world(random, END_MS));
        let mut data = floats_of(&worlds);
        let mut late = Data::new();
        for (labels, samples) in data.iter_mut().filter(|(_, samples)| samples.len() > 9) {
            if random.random_ratio(1, 12) {
                let first = random.random_range(0..samples.len() - 9);
                late.push((labels.clone(), samples.drain(first..first + 9).collect()));
            }
        }
        let cutovers = [DAY + 10 * MINUTE, 3 * DAY - 20 * MINUTE];
        let stores = stores(&data, &late, &cutovers[..seed as usize % 3]).await;
        if seed % 2 == 1 {
            let matchers = vec![Matcher::equal("target", "1")];
            let subject = Arc::new(Subject { matchers, ..Subject::default() });
            let start_ms = random.random_range(0..END_MS);
            let [start, end] = [start_ms, start_ms + 90 * MINUTE].map(Timestamp::from_millis);
            let erasure = Erasure { subject, time: TimeRange::new(start, end) };
            stores.iter().for_each(|local| local.hide(erasure.clone()));
        }
        let texts = [
            "rate(hits_total{@}[$])",
            "resets(hits{@}[$])",
            "avg_over_time(source{@}[$])",
            "count_over_time(build{@}[$])",
            "increase(build{@}[$])",
            "hits_total{@}",
            "source{@}",
            "timestamp(build{@})",
        ];
        for (text, target) in texts.into_iter().cartesian_product(0..worlds.len()) {
            let text = text.replace('@', &format!("target='{target}'"));
            let hours = troubled_hours(&worlds[target]);
            for round in 0..12 {
                let widths = [5 * MINUTE, HOUR, HOUR + 15_000, HOUR + MINUTE, 6 * HOUR, DAY];
                let text = text.replace('$', &format!("{}ms", widths.choose(random).unwrap()));
                let hour_ms = hours.choose(random).unwrap() + random.random_range(0..3) * HOUR;
                // A doubt has whole blocks decoded, which hides the choices of other steps. So most graphs
                // have one step that meets samples.
                let timing = |later_ms| match round {
                    0 => Timing::range(later_ms, END_MS + HOUR, HOUR),
                    _ => Timing::range(hour_ms - 9 * DAY + later_ms, END_MS + 9 * DAY, 9 * DAY),
                };
                let plain = answer(&stores[0], Query::default(), &text, timing(0)).await;
                let thinned = answer(&stores[1], Query::default(), &text, timing(0)).await;
                assert!(plain.0 == thinned.0, "seed {seed}, round {round}: {text} at {hour_ms}");
                let off_the_edges = answer(&stores[1], Query::default(), &text, timing(1)).await;
                asked += 1;
                summarised +=
                    u32::from(thinned.1.records_scanned * 2 < off_the_edges.1.records_scanned);
            }
        }
    }
    assert!(summarised * 8 > asked, "summaries served only {summarised} of {asked}");
}

/// The starts of the hours in which something befalls a world.
fn troubled_hours(world: &World) -> Vec<i64> {
    let of_replicas =
        world.replicas.iter().flat_map(|replica| [&replica.outages, &replica.failures]);
    let spans = of_replicas.chain([&world.restarts]).flatten();
    let times = spans.flat_map(|span| [span.start, span.end]).chain(world.deploys.clone());
    times.chain([0, world.end_ms]).map(|time| time / HOUR * HOUR).collect()
}

/// A target that replica `b` scrapes throughout, and `a` but for one outage.
fn calm_world(days: i64) -> World {
    let outage = 50 * HOUR..51 * HOUR;
    let first = Replica { phase_ms: 1000, outages: vec![outage], ..Replica::default() };
    let replicas = vec![first, Replica { phase_ms: 16_000, ..Replica::default() }];
    World { interval_ms: 15_000, end_ms: days * DAY, replicas, ..World::default() }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pair_with_one_sound_replica_is_read_from_summaries() {
    let [flushed, compacted] = stores(&floats_of(&[calm_world(10)]), &Data::new(), &[]).await;
    let timing = Timing::range(0, 11 * DAY, HOUR);
    for text in ["rate(hits_total[1h])", "avg_over_time(source[1d])", "source"] {
        let plain = answer(&flushed, Query::default(), text, timing).await;
        let thinned = answer(&compacted, Query::default(), text, timing).await;
        assert!(plain.0 == thinned.0, "{text}");
        let [whole, part] = [plain, thinned].map(|(_, stats)| stats.records_scanned);
        assert!(part * 3 < whole, "{text} read {part} of {whole}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pair_that_is_too_long_to_hold_is_read_in_slices() {
    let [_, compacted] = stores(&floats_of(&[calm_world(60)]), &Data::new(), &[]).await;
    // No summary has these edges, and the second has a warning.
    let timing = Timing::range(7 * MINUTE, 60 * DAY, 7 * HOUR);
    for text in ["sum(rate(hits_total[7h]))", "rate(hits[7h])"] {
        let limits = QueryLimits { memory_bytes: 8 << 20, ..QueryLimits::default() };
        let small = Query::new(Tenant::default(), limits);
        let sliced = answer(&compacted, small, text, timing).await;
        assert!(sliced.0 == answer(&compacted, Query::default(), text, timing).await.0, "{text}");
    }
}
