//! Long windows over compacted files give what decoding every sample gives, for a share of the work.

use std::sync::Arc;

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use treering_core::{Labels, Matcher, Query, Sink, Stats, Tenant, TimeRange, Timestamp};
use treering_engine::{Phase, local::Local};
use treering_metrics::{MetricsEngine, STALE_NAN, SampleBatch};
use treering_promql::{Timing, evaluate};

const SERIES: usize = 48;
const SCRAPES: i64 = 40_000;
const SCRAPE_MS: i64 = 6000;

/// Counters with few resets and with many, gauges, decimals, stale markers and NaNs.
fn next_value(series: usize, last: f64, random: &mut StdRng) -> f64 {
    let last = if last.is_finite() { last } else { 0.0 };
    let step = f64::from(random.random_range(0..50));
    match series % 8 {
        1 if random.random_ratio(1, 3000) => step,
        2 if random.random_ratio(1, 200) => step,
        3 => step - 25.0,
        4 => last + step / 100.0,
        5 if random.random_ratio(1, 2000) => STALE_NAN,
        6 if random.random_ratio(1, 9000) => *[f64::NAN, f64::INFINITY].choose(random).unwrap(),
        _ => last + step,
    }
}

/// Two stores of equal samples: in fresh flushes, which have no summaries, and compacted.
async fn stores() -> [Local; 2] {
    let engine = || Local::new(Arc::new(MetricsEngine::default()));
    let stores = [engine().await, engine().await]
        .map(|store| store.unwrap().with_worker(treering_promql::work));
    let mut random = StdRng::seed_from_u64(1);
    let mut batches = [(); 2].map(|()| SampleBatch::new(&Tenant::default()));
    for series in 0..SERIES {
        let labels =
            Labels::from_pairs([("__name__", "m_total"), ("job", "a"), ("n", &series.to_string())]);
        batches.iter_mut().for_each(|batch| batch.series(labels.iter()));
        let mut value = 0.0;
        let first = if series % 5 == 0 { random.random_range(0..SCRAPES) } else { 0 };
        for scrape in first..SCRAPES {
            value = next_value(series, value, &mut random);
            let is_late = series % 7 == 0 && random.random_ratio(1, 5000);
            batches[usize::from(is_late)]
                .float(scrape * SCRAPE_MS + random.random_range(0..9), value);
        }
    }
    for (rank, batch) in batches.map(Arc::new).into_iter().enumerate() {
        for local in &stores {
            assert!(local.write(batch.clone()).await.unwrap().is_empty());
            local.flush().await.unwrap();
        }
        if rank == 0 {
            stores[1].compact(Phase::Closed).await.unwrap();
        }
    }
    stores
}

async fn ask(local: &Local, text: &str, timing: Timing) -> (String, Stats) {
    let query = Query::default();
    let answer = evaluate(&local.cold(), &query, text, timing).await.unwrap();
    (format!("{answer:?}"), query.stats())
}

#[tokio::test(flavor = "multi_thread")]
async fn summaries_change_no_bit_of_an_answer_and_save_most_of_the_work() {
    let [fresh, compacted] = stores().await;
    let mut random = StdRng::seed_from_u64(2);
    let over_time = ["avg", "count", "first", "last", "max", "min", "present", "sum", "stddev"];
    let over_time = over_time.map(|name| format!("{name}_over_time"));
    for function in ["rate", "increase", "delta", "resets", "changes"]
        .into_iter()
        .chain(over_time.iter().map(|name| &**name))
    {
        for round in 0..4 {
            let text = format!("{function}(m_total[{}s])", random.random_range(30_000..250_000));
            let end = random.random_range(SCRAPES / 2..SCRAPES + 100) * SCRAPE_MS;
            let step = random.random_range(20_000_000..90_000_000);
            let timing = if round < 2 {
                Timing::instant(end)
            } else {
                Timing::range(end - 2 * step, end, step)
            };
            assert_eq!(
                ask(&compacted, &text, timing).await.0,
                ask(&fresh, &text, timing).await.0,
                "{text}"
            );
        }
    }

    let text = "increase(m_total{n=~'8|9|16|24'}[70h])";
    let timing = Timing::instant(SCRAPES * SCRAPE_MS);
    let whole = ask(&fresh, text, timing).await.1;
    let thinned = ask(&compacted, text, timing).await.1;
    assert!(thinned.records_scanned * 50 < whole.records_scanned, "{thinned:?}");

    let query = Query::default();
    let matchers = [Matcher::equal("job", "a")];
    let listed =
        treering_metrics::series(&compacted.cold().shard(&query), &matchers, TimeRange::ALL).await;
    let stored: u64 = compacted.list().iter().map(|file| file.size).sum();
    assert_eq!(listed.unwrap().len(), SERIES);
    assert!(query.stats().bytes_fetched * 10 < stored, "{:?} of {stored}", query.stats());
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_do_hourly_summaries_whether_or_not_a_graph_has_their_edges() {
    const HOUR: i64 = 3_600_000;
    const HALF: i64 = HOUR / 2;
    let [fresh, compacted] = stores().await;
    let mut random = StdRng::seed_from_u64(3);
    let over_time = ["avg", "count", "first", "last", "max", "min"];
    let over_time =
        over_time.map(|name| format!("{name}_over_time(m_total{{n!~'4|12|20|28|36|44'}}[$])"));
    let others = [
        "rate(m_total[$])",
        "delta(m_total[$])",
        "resets(m_total[$])",
        "m_total",
        "timestamp(m_total)",
    ];
    for text in others.into_iter().chain(over_time.iter().map(|name| &**name)) {
        // The last of each list are just off an edge.
        for width in [
            HOUR,
            HALF,
            HALF + 15_000,
            HOUR + 15_000,
            HOUR + 60_000,
            300_000,
            7 * HOUR,
            HOUR + 67_000,
            293_000,
        ] {
            let text = text.replace('$', &format!("{width}ms"));
            let start = random.random_range(2..18) * HALF
                + [0, 0, 0, -9000, 7000].choose(&mut random).unwrap();
            let step = *[HOUR, HALF, 3 * HOUR, HOUR + 7000].choose(&mut random).unwrap();
            let timing = Timing::range(start, start + 24 * HOUR, step);
            assert_eq!(
                ask(&compacted, &text, timing).await.0,
                ask(&fresh, &text, timing).await.0,
                "{text} {start} {step}"
            );
        }
    }
    for text in ["rate(m_total{n=~'8|9|16|24'}[1h15s])", "m_total{n=~'3|4|5|6'}"] {
        for step in [HOUR, HALF] {
            let timing = Timing::range(0, 70 * HOUR, step);
            let whole = ask(&fresh, text, timing).await.1;
            let thinned = ask(&compacted, text, timing).await.1;
            // A summary keeps 14 to 16 of a half hour's 300 samples.
            assert!(thinned.records_scanned * 19 < whole.records_scanned, "{text}: {thinned:?}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listing_inside_a_block_is_the_same_with_summaries() {
    let stores = stores().await;
    let mut random = StdRng::seed_from_u64(4);
    for width in [1, 3, 3000, 6000, 3_600_000].repeat(12) {
        let start = random.random_range(0..SCRAPES) * SCRAPE_MS + random.random_range(0..12);
        let time =
            TimeRange::new(Timestamp::from_millis(start), Timestamp::from_millis(start + width));
        let mut listed = Vec::new();
        for local in &stores {
            let shard = local.cold().shard(&Query::default());
            listed.push(treering_metrics::label_values(&shard, "n", &[], time).await.unwrap());
        }
        assert_eq!(listed[0], listed[1], "{time:?}");
    }
}
