//! The aggregations that choose among series, rank them or count their values need no memory for all of them.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use rand::prelude::*;
use treering_core::{Labels, Query, QueryLimits, Result, Tenant};
use treering_engine::{Backend, Scope, local::Local};
use treering_promql::{Timing, evaluate};

use crate::store::{Data, LAYOUTS, Layout, Sample, store};

fn pods(count: i64, value: impl Fn(i64, i64) -> i64) -> Data {
    let series = |pod: i64| {
        let pairs =
            [("__name__", "m".into()), ("pod", pod.to_string()), ("zone", (pod % 3).to_string())];
        let minutes = (pod % 7..12).map(|at| (at * 240_000, Sample::Float(value(pod, at) as f64)));
        (Labels::from_pairs(pairs), minutes.collect())
    };
    (0..count).map(series).collect()
}

async fn ask(local: &Local, text: &str, timing: Timing, memory_bytes: u64) -> String {
    let query = Query::new(Tenant::default(), QueryLimits { memory_bytes, ..Default::default() });
    match evaluate(local, &query, text, timing).await {
        Ok(answer) => format!("{:?}", answer.data),
        Err(error) => format!("failed: {error}"),
    }
}

/// A label function brings every series to the querier.
fn on_the_querier(text: &str) -> String {
    text.replace('$', r#"label_replace(m, "none", "", "", "")"#)
}

#[tokio::test]
async fn they_answer_where_their_series_do_not_fit() {
    let local = store(&pods(40_000, |pod, at| (pod + at) % 5), Layout::Flushed).await;
    let timing = Timing::range(0, 3_000_000, 10_000);
    assert!(ask(&local, "m", timing, 64 << 20).await.contains("--query-memory"));
    for text in
        ["count_values by (zone) ('v', $)", "limitk by (zone) (2, $)", "limit_ratio(0.001, $)"]
    {
        let expected = ask(&local, &on_the_querier(text), timing, 1 << 30).await;
        let answer = ask(&local, &text.replace('$', "m"), timing, 64 << 20).await;
        assert!(
            answer.starts_with("Matrix([Points") && answer == expected,
            "{text}: {answer:.200}"
        );
    }
}

#[tokio::test]
async fn they_gather_few_series_at_a_time_if_each_has_many_steps() {
    let local = store(&pods(3000, |pod, _| pod % 2), Layout::Flushed).await;
    let timing = Timing::range(0, 3_000_000, 1000);
    for text in ["topk(2, $)", "limitk(2, $)", "count_values('v', $)"] {
        let expected = ask(&local, &on_the_querier(text), timing, 1 << 30).await;
        let answer = ask(&local, &text.replace('$', "m"), timing, 8 << 20).await;
        assert!(
            answer.starts_with("Matrix([Points") && answer == expected,
            "{text}: {answer:.200}"
        );
    }
}

#[tokio::test]
async fn an_aggregation_of_several_metrics_holds_none_of_their_series() {
    let mut data = pods(6000, |pod, _| pod);
    data.iter_mut().step_by(2).for_each(|(labels, _)| *labels = labels.with("__name__", "n"));
    let local = store(&data, Layout::Flushed).await;
    let timing = Timing::range(0, 3_000_000, 5000);
    for text in [
        "sum by (__name__) (count_over_time({zone!=''}[5m]))",
        "sum(max_over_time({zone!=''}[5m:5s]))",
        "sum(max_over_time(abs({zone!=''})[5m:5s]))",
    ] {
        let answer = ask(&local, text, timing, 8 << 20).await;
        let one_group = text.replace(" by (__name__) ", "");
        let expected = ask(&local, &one_group, timing, 1 << 30).await;
        assert!(
            answer.starts_with("Matrix([Points") && answer == expected,
            "{text}: {answer:.200}"
        );
    }
}

/// Few labels and short lives, so that series become equal at no step, at other steps or at the same.
fn near_twins(seed: u64) -> Data {
    let random = &mut StdRng::seed_from_u64(seed);
    let mut all = Data::new();
    for (name, zone, pod) in itertools::iproduct!(["m", "n"], ["a1", "a2", "b1"], ["x", "y"]) {
        let labels = Labels::from_pairs([("__name__", name), ("zone", zone), ("pod", pod)]);
        let times = (0..6).filter(|_| random.random_ratio(1, 6)).map(|at| at * 600_000);
        all.push((labels, times.map(|time| (time, Sample::Float(time as f64 + 1.0))).collect()));
    }
    all
}

#[tokio::test]
async fn fingerprints_find_the_twins_that_held_series_show() {
    let timing = Timing::range(0, 3_000_000, 600_000);
    let mut failures = 0;
    for seed in 0..120 {
        let local = store(&near_twins(seed), LAYOUTS[seed as usize % LAYOUTS.len()]).await;
        for text in [
            "sum by (__name__, pod) ($)",
            "count by (__name__) ($)",
            "sum(count_over_time($[30m:10m]))",
            "max(rate($[30m:10m]))",
        ] {
            let on_shards = text.replace('$', "abs({zone!=''})");
            let held = text.replace('$', "label_replace(abs({zone!=''}), 'none', '', '', '')");
            let answer = ask(&local, &on_shards, timing, 1 << 30).await;
            assert_eq!(answer, ask(&local, &held, timing, 1 << 30).await, "{text} {seed}");
            failures += usize::from(answer.starts_with("failed"));
        }
    }
    assert!((20..220).contains(&failures), "{failures}");
}

#[tokio::test]
async fn a_quantile_of_more_points_than_fit_is_exact() {
    let local = store(&pods(4000, |pod, at| (pod * 7919 + at * at) % 1009), Layout::Flushed).await;
    let timing = Timing::range(0, 3_000_000, 1000);
    for text in [
        "quantile by (zone) (0.9, m)",
        "quantile by (__name__) (time() / 3000, m - m @ 2400)",
        "quantile(0.5, quantile by (pod) (0.5, m))",
        "max_over_time(quantile(0.5, rate(m[10m]))[1m:1s])",
    ] {
        let expected = ask(&local, text, timing, 1 << 30).await;
        let answer = ask(&local, text, timing, 32 << 20).await;
        assert!(
            answer.starts_with("Matrix([Points") && answer == expected,
            "{text}: {answer:.200}"
        );
    }
    let too_many = ask(&local, "quantile by (pod) (0.5, m)", timing, 32 << 20).await;
    assert!(too_many.contains("--query-memory"), "{too_many:.200}");
}

#[tokio::test]
async fn a_quantile_answers_where_one_step_of_its_series_does_not_fit() {
    let value = |pod, at| if pod % 5 == 0 { 7 } else { (pod * 7919 + at * at) % 90_001 - 30_000 };
    let local = store(&pods(100_000, value), Layout::Flushed).await;
    let instant = Timing::instant(2_400_000);
    let range = Timing::range(0, 3_000_000, 600_000);
    assert!(ask(&local, "m", instant, 8 << 20).await.contains("--query-memory"));
    for (text, timing) in [
        ("quantile(1, m)", instant),
        ("quantile(0.3, m / 7)", instant),
        ("quantile(0.3, m)", instant),
        ("quantile(0.27, m ^ 41)", instant),
        ("quantile by (__name__) (0.1, sqrt(m))", instant),
        ("quantile(0.5, quantile without (pod) (0.999, m))", instant),
        ("quantile by (zone) (time() / 2000, m)", range),
    ] {
        let expected = ask(&local, text, timing, 1 << 30).await;
        let answer = ask(&local, text, timing, 8 << 20).await;
        assert!(answer.contains("Float(") && answer == expected, "{text}: {answer:.200}");
    }
}

#[tokio::test]
async fn an_aggregation_of_relabelled_series_needs_no_memory_for_them() {
    let local = store(&pods(100_000, |pod, at| pod * (pod % 3) + at), Layout::Flushed).await;
    for timing in [Timing::instant(2_400_000), Timing::range(0, 3_000_000, 600_000)] {
        assert!(ask(&local, "m", timing, 8 << 20).await.contains("--query-memory"));
        for text in [
            r#"avg by (y) (label_replace(m, "y", "$1", "zone", "(.*)"))"#,
            r#"avg by (y) (label_replace(m * 2, "y", "low", "zone", "0|1"))"#,
            r#"count by (y, zone) (label_replace(m, "y", "", "zone", "1"))"#,
            r#"avg by (zone) (label_replace(m, "zone", "z$1", "zone", "(.*)"))"#,
            r#"max(label_replace(max_over_time(m[10m]), "y", "x", "", ""))"#,
            r#"sum by (y) ((label_join(m, "y", "-", "zone", "none", "zone")))"#,
        ] {
            let answer = ask(&local, text, timing, 8 << 20).await;
            let expected = ask(&local, text, timing, 1 << 30).await;
            assert!(answer.contains("Float(") && answer == expected, "{text}: {answer:.200}");
        }
        let equal = r#"sum(label_replace(m, "pod", "x", "pod", "1|4"))"#;
        assert!(ask(&local, equal, timing, 1 << 30).await.contains("same labelset"));
        assert!(ask(&local, equal, timing, 8 << 20).await.starts_with("failed"));
    }
    let sparse = store(&renamed(), Layout::Flushed).await;
    let equal = r#"sum(label_replace(m, "y", "$1", "zone", "(.*)"))"#;
    assert!(ask(&sparse, equal, Timing::instant(2_400_000), 8 << 20).await.starts_with("failed"));
}

/// One series has `y` already, and differs from another in nothing else.
fn renamed() -> Data {
    let mut all = pods(100_000, |pod, _| pod);
    all.extend(
        pods(1, |_, _| 1).into_iter().map(|(labels, samples)| (labels.with("y", "old"), samples)),
    );
    all
}

#[tokio::test]
async fn relabelled_series_that_do_not_fit_are_refused_only_if_they_become_equal() {
    let timing = Timing::range(0, 3_000_000, 5000);
    let text = r#"count by (zone) (label_replace(m, "zone", "$1", "zone", "(.)[12]"))"#;
    let mut failures = 0;
    for seed in 0..12 {
        let local =
            store(&[pods(3000, |pod, _| pod), near_twins(seed)].concat(), Layout::Flushed).await;
        assert!(ask(&local, "m", timing, 8 << 20).await.contains("--query-memory"));
        let answer = ask(&local, text, timing, 8 << 20).await;
        assert!(answer == ask(&local, text, timing, 1 << 30).await, "{seed}: {answer:.200}");
        failures += usize::from(answer.contains("same labelset"));
    }
    assert!((1..11).contains(&failures), "{failures}");
}

#[tokio::test]
async fn shards_give_what_the_querier_does() {
    let data = pods(1500, |pod, at| if pod % 2 == 0 { pod * 12 + at } else { at });
    for layout in LAYOUTS {
        let local = store(&data, layout).await;
        for text in [
            "count_values('v', $)",
            "count_values by (__name__) ('zone', -$)",
            "count_values without (pod) ('v', $ % 700)",
            "limitk by (zone) (200, $)",
            "limitk(time() / 1000, $)",
            "limit_ratio(-0.3, -$)",
        ] {
            // The later ones can use steps of the earlier.
            for start in [0, 600_000, 300_000] {
                let timing = Timing::range(start, start + 2_400_000, 300_000);
                let expected = ask(&local, &on_the_querier(text), timing, 1 << 30).await;
                let answer = ask(&local, &text.replace('$', "m"), timing, 1 << 30).await;
                assert!(answer.starts_with("Matrix([Points") && answer == expected, "{text}");
            }
        }
    }
}

/// Notes whether two scans ever ran at once.
struct Watched {
    local: Local,
    running: tokio::sync::Mutex<()>,
    have_met: AtomicBool,
}

#[async_trait::async_trait]
impl Backend for Watched {
    async fn scatter(&self, query: &Query, scope: Scope, task: Bytes) -> Result<Vec<Bytes>> {
        let alone = self.running.try_lock();
        self.have_met.fetch_or(alone.is_err(), Relaxed);
        tokio::task::yield_now().await;
        self.local.scatter(query, scope, task).await
    }
}

/// Gives each scan that succeeds newer values than the one before.
struct Drifting {
    states: Vec<Local>,
    scans: AtomicUsize,
}

#[async_trait::async_trait]
impl Backend for Drifting {
    async fn scatter(&self, query: &Query, scope: Scope, task: Bytes) -> Result<Vec<Bytes>> {
        let local = &self.states[self.scans.load(Relaxed) % self.states.len()];
        local.scatter(query, scope, task).await.inspect(|_| _ = self.scans.fetch_add(1, Relaxed))
    }
}

#[tokio::test]
async fn a_counted_quantile_settles_while_its_values_drift() {
    let mut states = Vec::new();
    for drift in [0, 150, 300] {
        states.push(store(&pods(100_000, |pod, _| 1_000_000 + pod + drift), Layout::Flushed).await);
    }
    let drifting = Drifting { states, scans: 0.into() };
    let limits = QueryLimits { memory_bytes: 8 << 20, ..Default::default() };
    let query = Query::new(Tenant::default(), limits);
    let timing = Timing::instant(2_400_000);
    let answer = evaluate(&drifting, &query, "quantile(0.5, m)", timing).await.unwrap();
    let last = &drifting.states[(drifting.scans.load(Relaxed) - 1) % 3];
    assert_eq!(format!("{:?}", answer.data), ask(last, "quantile(0.5, m)", timing, 1 << 30).await);
}

/// A piece that is too long takes all the query's memory, and would fail whatever ran beside it.
#[tokio::test]
async fn no_operand_is_read_beside_one_that_finds_out_what_fits() {
    for (text, may_meet) in [
        ("max(m) / avg(m)", true),
        ("avg(m) / -quantile(0.9, m)", false),
        ("clamp(vector(1), scalar(min(m)), scalar(quantile(0.9, m)))", false),
        (r#"avg(m) / sum(label_replace(m, "y", "$1", "zone", "(.*)"))"#, false),
    ] {
        let local = store(&pods(10, |pod, _| pod), Layout::Flushed).await;
        let watched = Watched { local, running: Default::default(), have_met: false.into() };
        evaluate(&watched, &Query::default(), text, Timing::instant(2_400_000)).await.unwrap();
        assert_eq!(watched.have_met.into_inner(), may_meet, "{text}");
    }
}

#[tokio::test]
async fn the_labels_that_info_adds_count_against_its_query() {
    let series = |name, more: (&str, &str)| {
        let labels = [("__name__", name), ("instance", "a"), ("job", "shop"), more];
        (Labels::from_pairs(labels), [(0, Sample::Float(1.0))].into())
    };
    let requests = (0..5000).map(|path| series("m", ("path", &path.to_string())));
    let data: Data =
        requests.chain([series("target_info", ("command", &"x".repeat(6000)))]).collect();
    let local = store(&data, Layout::Flushed).await;
    let count = |text, memory_bytes| ask(&local, text, Timing::instant(0), memory_bytes);
    assert!(count("count(info(m))", 1 << 30).await.contains("5000"));
    assert!(count("count(info(m, {none=''}))", 16 << 20).await.contains("5000"));
    assert!(count("count(info(m))", 16 << 20).await.contains("--query-memory"));
}
