//! Series with the same times share work, and still give what each gives alone.

use rand::{Rng, SeedableRng, rngs::StdRng};
use treering_core::{Labels, Query};
use treering_engine::local::Local;
use treering_metrics::STALE_NAN;
use treering_promql::{Timing, evaluate};

use crate::{
    standing::points,
    store::{self, Data, LAYOUTS, Layout, Sample},
};

const START_MS: i64 = 1_000_000_000;
const SCRAPES: i64 = 60;

/// Targets whose counters are young, old, sparse, huge or fractional, and now and then restart or miss a scrape.
fn targets(random: &mut StdRng) -> Data {
    let mut data = Data::new();
    for pod in 0..12 {
        let first_ms = START_MS + random.random_range(0..120_000);
        let times = (0..random.random_range(1..SCRAPES))
            .map(|scrape| first_ms + scrape * 6000 + random.random_range(0..2) * 30);
        let times = Vec::from_iter(times);
        for route in 0..40 {
            let mut count = [0.0, 0.0, 3.0, 1e9, 1e15][random.random_range(0..5)];
            let rise = [1.0, 1.0, 50.0, 0.25][random.random_range(0..4)];
            let rises_one_in = [1, 2, 30][random.random_range(0..3)];
            let mut samples = Vec::new();
            for &time_ms in &times {
                count += rise * f64::from(random.random_ratio(1, rises_one_in));
                match random.random_range(0..1000) {
                    0 => count = 0.0,
                    1 => samples.push((time_ms, Sample::Float(STALE_NAN))),
                    2 => samples.push((time_ms + 2500, Sample::Float(count))),
                    _ => samples.push((time_ms, Sample::Float(count))),
                }
            }
            let [pod, route, code] = [pod, route, route % 3].map(|number| number.to_string());
            let labels =
                [("__name__", "m_total"), ("pod", &pod), ("route", &route), ("code", &code)];
            data.push((Labels::from_pairs(labels), samples));
        }
    }
    data
}

/// An operator on each series makes it be evaluated by itself.
async fn assert_as_alone(local: &Local, grouping: &str, rate: &str, timing: Timing) {
    let mut answers = Vec::new();
    for text in [format!("sum {grouping} ({rate})"), format!("sum {grouping} ({rate} * 1)")] {
        answers.push(points(evaluate(local, &Query::default(), &text, timing).await.unwrap().data));
    }
    let case = format!("{grouping} {rate} for {timing:?}");
    assert!(!answers[1].is_empty() && answers[0].keys().eq(answers[1].keys()), "{case}");
    for ((point, found), expected) in answers[0].iter().zip(answers[1].values()) {
        let is_near = (found - expected).abs() <= 1e-13 * expected.abs();
        assert!(is_near, "{point:?} is {found}, not {expected}: {case}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_sum_of_rates_at_every_second_is_that_of_each_series_alone() {
    for (seed, layout) in (0..8).zip(LAYOUTS.into_iter().cycle()) {
        let local = store::store(&targets(&mut StdRng::seed_from_u64(seed)), layout).await;
        let timing = Timing::range(START_MS + seed as i64 * 20_000, START_MS + 500_000, 1000);
        for grouping in ["", "by (code)", "by (route)", "by (pod, code)"] {
            for rate in ["rate(m_total[1m])", "increase(m_total[13s])", "delta(m_total[5m])"] {
                assert_as_alone(&local, grouping, rate, timing).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn so_is_a_hot_selectors_at_any_instant() {
    for seed in 0..4 {
        let random = &mut StdRng::seed_from_u64(seed);
        let plain = store::store(&Data::new(), Layout::Head).await;
        let plain = plain.through(plain.store().clone());
        store::write(&plain, &targets(random), 0, 1).await;
        let keeping = plain.reusing_results();
        for time_ms in (START_MS + 100_000..START_MS + 200_000).step_by(499) {
            assert_as_alone(&keeping, "by (route)", "rate(m_total[1m])", Timing::instant(time_ms))
                .await;
        }
    }
}
