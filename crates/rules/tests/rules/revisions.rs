//! Every recorded sample ends up as what its rule gives at its time, whatever came late.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::json;
use treering_core::{Labels, Signal, Sink, Timestamp};
use treering_engine::Phase;
use treering_eval::Grid;
use treering_metrics::{Histogram, SampleBatch, Span};

use crate::{START_MS, cluster::Cluster, file, group, record, steps};

const LOOKBACK_MS: i64 = 300_000;
const SENDERS: usize = 3;

/// What an edit can change of the first group.
#[derive(Clone, Copy)]
struct Edition {
    since_ms: i64,
    name: u32,
    interval_secs: i64,
    offset_secs: i64,
    factor: u32,
    team: u32,
}

impl Edition {
    /// Rules that end and begin series, read each other, need old files, and fail by their own fault.
    fn rules(self) -> [(&'static str, String); 7] {
        let last = "last_over_time(load[6s])";
        [
            ("clock", "vector(time())".into()),
            ("total", format!("sum({last}) * {}", self.factor)),
            ("low", format!("{last} < 3")),
            ("silent", "absent_over_time(load{sender='0'}[6s])".into()),
            ("twice", "2 * total".into()),
            ("long", "sum(count_over_time(load[10s]) or rate(none[2d]))".into()),
            ("lone", format!("label_replace({last} < 2, 'sender', '', '', '')")),
        ]
    }

    fn file(self) -> String {
        let rules = self.rules().map(|(name, expr)| record(name, &expr));
        let mut first =
            group(&format!("g{}", self.name), &format!("{}s", self.interval_secs), json!(rules));
        first["labels"] = json!({"team": self.team.to_string()});
        first["query_offset"] = json!(format!("{}s", self.offset_secs));
        let far = READERS.map(|(name, expr)| record(name, expr));
        file([first, group("far", "5s", json!(far))])
    }
}

const READERS: [(&str, &str); 2] = [
    ("far_clock", "vector(time())"),
    ("far", "sum(sum_over_time(twice[10s])) + sum(lines or vector(0))"),
];
const LINES: &str = r#"sum(count_over_time({app="a"}[8s]))"#;

/// A sender keeps its records until its next delivery.
#[derive(Default)]
struct Sender {
    backlog: Vec<(i64, f64)>,
    due_secs: u64,
}

/// Compares a recorded series with its expression, at one time.
async fn assert_right(
    cluster: &Cluster,
    (name, expr): (&str, &str),
    millis: i64,
    may_linger: bool,
    case: &str,
) {
    let ask = async |text, lookback| {
        let all = cluster.ask_steps(text, Grid::instant(millis), lookback).await.remove(0)?;
        let bare = |labels: Labels| labels.retain(|name| !["__name__", "team"].contains(&name));
        let mut all =
            Vec::from_iter(all.into_iter().map(|series| (bare(series.0).to_string(), series.1)));
        all.sort_by(|a, b| a.0.cmp(&b.0));
        Some(all)
    };
    let wanted = ask(expr, LOOKBACK_MS).await;
    let at = millis - START_MS;
    assert_eq!(
        ask(name, 1).await.unwrap(),
        wanted.clone().unwrap_or_default(),
        "{case}: {name} at {at}"
    );
    if wanted.is_some() && !may_linger {
        assert_eq!(ask(name, LOOKBACK_MS).await, wanted, "{case}: {name} lingers at {at}");
    }
}

async fn run(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let case = format!("seed {seed}");
    // Two nodes with one address both evaluate its groups.
    let addresses = [["a", "b"], ["a", "a"]][seed as usize % 2];
    let mut cluster = Cluster::start_with(&addresses).await;
    let mut editions = vec![Edition {
        since_ms: START_MS,
        name: 0,
        interval_secs: 2,
        offset_secs: 0,
        factor: 1,
        team: 0,
    }];
    cluster.store("ns", &editions[0].file()).await;
    let lines = group("lines", "3s", json!([record("lines", LINES)])).to_string();
    assert_eq!(cluster.call("POST", "/loki/api/v1/rules/ns", &lines).await.0, 202);
    let faults = cluster.faults.clone();
    let mut senders = [(); SENDERS].map(|()| Sender::default());
    let mut trouble_until = 0;
    let busy_secs = 240;
    // Each of two groups in a chain may wait five minutes for its turn.
    for second in 0..busy_secs + 600 {
        let now = cluster.now_ms();
        let is_busy = second < busy_secs;
        for (number, sender) in senders.iter_mut().enumerate() {
            if second % 2 == 0 && !(second / 20 + number as u64).is_multiple_of(4) {
                sender.backlog.push((now, f64::from(random.random_range(0..10))));
            }
            if second >= sender.due_secs || !is_busy {
                let samples = std::mem::take(&mut sender.backlog);
                if !samples.is_empty() {
                    cluster
                        .write(&[("__name__", "load"), ("sender", &number.to_string())], &samples)
                        .await;
                }
                for (millis, _) in samples {
                    cluster.write_line(&[("app", "a")], millis, &number.to_string()).await;
                }
                sender.due_secs = second
                    + if random.random_ratio(1, 12) { random.random_range(5..120) } else { 2 };
            }
        }
        if second == trouble_until || !is_busy {
            for fault in [
                &faults.reads,
                &faults.writes,
                &faults.refused_samples,
                &faults.damaged_writes,
                &faults.skipped_lines,
            ] {
                fault.store(false, Relaxed);
            }
            *faults.lost.lock() = None;
        }
        let mut next = Edition { since_ms: now, ..*editions.last().unwrap() };
        match random.random_range(0..if is_busy { 120 } else { 1 }) {
            1..6 if now > editions.last().unwrap().since_ms + 25_000 => {
                let edits = random.random_range(1..32);
                for edit in (0..5).filter(|edit| edits >> edit & 1 == 1) {
                    match edit {
                        0 => next.name += 1,
                        1 => next.interval_secs = 5 - next.interval_secs,
                        2 => next.offset_secs = 3 - next.offset_secs,
                        3 => next.factor += 1,
                        _ => next.team += 1,
                    }
                }
                cluster.store("ns", &next.file()).await;
                editions.push(next);
            }
            choice @ 6..12 if second > trouble_until => {
                let all = [
                    &faults.reads,
                    &faults.writes,
                    &faults.refused_samples,
                    &faults.damaged_writes,
                    &faults.skipped_lines,
                ];
                match all.get(choice - 6) {
                    Some(fault) => fault.store(true, Relaxed),
                    None => *faults.lost.lock() = Some((Signal::Metrics, START_MS - 3_600_000)),
                }
                trouble_until = second + random.random_range(2..50);
            }
            12..16 => faults.paused_write_secs.store(random.random_range(1..60), Relaxed),
            16 | 17 => cluster.set_members(&addresses[random.random_range(0..2)..][..1]),
            18 => {
                cluster.stop("a");
                addresses
                    .iter()
                    .filter(|address| **address == "a")
                    .for_each(|address| cluster.start_node(address));
            }
            choice @ 19..28 => {
                let databases = cluster.databases()[usize::from(random.random_ratio(1, 4))];
                match choice {
                    19 => {
                        databases
                            .scale(Timestamp::from_millis(now + 2000), random.random_range(1..4))
                            .await
                    }
                    20 | 21 => databases.compact(Phase::Closed).await,
                    22 | 23 => databases.reopen().await,
                    _ => databases.flush().await,
                }
                .unwrap();
            }
            _ => {}
        }
        cluster.wait(1).await;
    }

    let end_ms = START_MS + 1000 * (busy_secs as i64 + 30);
    let times = async |name| {
        let mut times =
            Vec::from_iter(cluster.samples(name).await.into_iter().map(|sample| sample.0));
        times.sort_unstable();
        times.retain(|&time_ms| time_ms < end_ms);
        times
    };
    // Each edition begins where the one before ends, which is that one's offset before the edit.
    let starts = editions.iter().scan(0, |offset_secs, edition| {
        Some((
            edition.since_ms - 1000 * std::mem::replace(offset_secs, edition.offset_secs),
            *edition,
        ))
    });
    let starts = BTreeMap::from_iter(starts);
    let clock = times("clock").await;
    for ((&start_ms, edition), until_ms) in
        starts.iter().zip(starts.keys().skip(1).chain([&end_ms]))
    {
        let edition_times = Vec::from_iter(
            clock.iter().copied().filter(|time_ms| (start_ms..*until_ms).contains(time_ms)),
        );
        let step = 1000 * edition.interval_secs;
        assert!(
            edition_times
                .iter()
                .copied()
                .eq((start_ms + (edition_times[0] - start_ms) % step..*until_ms)
                    .step_by(step as usize)),
            "{case}: {edition_times:?}"
        );
        for &millis in &edition_times {
            // A rule that fails ends no series.
            for (name, expr) in edition.rules() {
                let may_linger = name == "lone" && editions.len() > 1;
                assert_right(&cluster, (name, &expr), millis, may_linger, &case).await;
            }
        }
    }
    let far = times("far_clock").await;
    assert!(far.len() > 50 && far.is_sorted_by(|a, b| b - a == 5000), "{case}: {far:?}");
    for millis in far {
        assert_right(&cluster, READERS[1], millis, false, &case).await;
    }
    for millis in (START_MS + times("lines").await[0] % 3000..end_ms).step_by(3000) {
        assert_right(&cluster, ("lines", LINES), millis, false, &case).await;
    }
    assert_eq!(cluster.call("DELETE", "/config/v1/rules/ns", "").await.0, 202);
    cluster.wait(40).await;
    assert_eq!(cluster.now("{__name__=~'.+', __name__!~'load|lines|lone'}").await, 0, "{case}");
}

/// `SEEDS=100..200` tries others.
#[test]
fn random_lateness_outages_edits_and_pauses_leave_every_sample_right() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..6".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_all().start_paused(true).build().unwrap().block_on(run(seed));
    }
}

/// Sends a 1 every 15 s, so many seconds late.
async fn send(cluster: &Cluster, sender: &str, late_secs: i64) {
    let labels = [("__name__", "load"), ("sender", sender)];
    cluster.write(&labels, &[(cluster.now_ms() - 1000 * late_secs, 1.0)]).await;
}

#[tokio::test(start_paused = true)]
async fn a_backlog_of_an_hour_is_in_chained_sums_within_three_times() {
    let mut cluster = Cluster::start(2).await;
    let mut backlog = Vec::new();
    let groups = [("first", "sum(load)"), ("second", "first * 10")];
    cluster
        .store("ns", &file(groups.map(|rule| group(rule.0, "1m", json!([record(rule.0, rule.1)])))))
        .await;
    for quarter in 0..240 {
        send(&cluster, "prompt", 0).await;
        backlog.push((cluster.now_ms(), 1.0));
        if quarter == 200 {
            cluster.kill("a", 0).await;
        }
        cluster.wait(15).await;
    }
    cluster.write(&[("__name__", "load"), ("sender", "late")], &backlog).await;
    cluster.wait(180).await;
    let second = cluster.samples("second").await;
    assert!(second.len() >= 59 && second.iter().all(|sample| sample.1 == 20.0), "{second:?}");
}

#[tokio::test(start_paused = true)]
async fn a_sender_that_is_always_late_costs_few_queries() {
    let mut costs = Vec::new();
    for late_secs in [5, 120, 600, 1800, 3300] {
        let cluster = Cluster::start(1).await;
        let mut before = (0, 0);
        cluster
            .store("ns", &group("g", "1m", json!([record("sum", "sum(load)")])).to_string())
            .await;
        for quarter in 0..480 {
            before = if quarter == 240 { cluster.sample_reads() } else { before };
            send(&cluster, "prompt", 5).await;
            send(&cluster, "late", late_secs).await;
            cluster.wait(15).await;
        }
        let after = cluster.sample_reads();
        costs.push((late_secs, after.0 - before.0, after.1 - before.1));
        let settled = format!("sum offset {}s", late_secs + 400);
        assert_eq!(cluster.now(&format!("min_over_time(({settled})[30m:1m]) == 2")).await, 1);
    }
    println!("{costs:?}");
    assert!(
        costs.iter().all(|cost| cost.1 <= 2 * costs[0].1 && cost.2 <= 4 * costs[0].2),
        "{costs:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn an_evaluator_that_wakes_replaces_no_later_revision_and_adds_no_series() {
    let cluster = Cluster::start(2).await;
    cluster.set_members(&["a"]);
    let rules = [
        record("sum", "sum(max_over_time(load[1h]))"),
        record("few", "count(max_over_time(load[1h])) < 2"),
    ];
    send(&cluster, "prompt", 0).await;
    cluster.store("ns", &group("g", "5s", json!(rules)).to_string()).await;
    cluster.wait(20).await;
    cluster.faults.paused_write_secs.store(40, Relaxed);
    cluster.wait(6).await;
    cluster.set_members(&["b"]);
    send(&cluster, "late", 26).await;
    cluster.wait(20).await;
    for _ in 0..60 {
        assert!(cluster.samples("sum").await.iter().all(|sample| sample.1 == 2.0));
        assert_eq!(cluster.samples("few").await, []);
        cluster.wait(1).await;
    }
    assert_eq!(
        (steps(&cluster.samples("sum").await), cluster.samples("few").await),
        (vec![5000], vec![])
    );
}

#[tokio::test(start_paused = true)]
async fn a_senders_sample_in_a_recorded_series_stays() {
    let cluster = Cluster::start(1).await;
    cluster
        .store(
            "ns",
            &group("g", "5s", json!([record("count", "count(load) or vector(0)")])).to_string(),
        )
        .await;
    cluster.wait(30).await;
    let millis = cluster.samples("count").await[2].0;
    cluster.write(&[("__name__", "count")], &[(millis, 7.0)]).await;
    send(&cluster, "late", 30).await;
    cluster.wait(30).await;
    let samples = cluster.samples("count").await;
    assert!(
        samples.iter().all(|sample| sample.1 == if sample.0 == millis { 7.0 } else { 1.0 }),
        "{samples:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_reads_itself_counts_each_time_once_and_in_order() {
    let mut cluster = Cluster::start(1).await;
    let rules = [
        record("ticks", "(sum(copy) or vector(0)) + 1"),
        record("copy", "ticks"),
        record("own", "(sum(own) or vector(0)) + 1"),
    ];
    cluster.store("ns", &group("g", "5s", json!([rules[2]])).to_string()).await;
    cluster.store("ring", &group("g", "5s", json!(rules[..2])).to_string()).await;
    for second in 0..200 {
        send(&cluster, "late", 50).await;
        if second == 100 {
            cluster.stop("a");
            cluster.wait(60).await;
            cluster.start_node("a");
        }
        cluster.wait(1).await;
    }
    for name in ["own", "ticks"] {
        let samples = cluster.samples(name).await;
        assert!(
            samples.len() > 45 && (1..).zip(&samples).all(|(n, sample)| sample.1 == f64::from(n)),
            "{samples:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_time_is_evaluated_as_an_instant_and_a_right_one_is_not_written_again() {
    let cluster = Cluster::start(1).await;
    let rules = [
        record("pinned", "timestamp(vector(1)) - scalar(timestamp(load @ end()))"),
        record("spread", "sum(latency)"),
        record("undefined", "vector(0) / 0"),
    ];
    cluster.store("ns", &group("g", "2s", json!(rules)).to_string()).await;
    cluster.wait(40).await;
    let times = (START_MS..START_MS + 40_000).step_by(1000);
    cluster
        .write(
            &[("__name__", "load")],
            &Vec::from_iter(times.clone().map(|time_ms| (time_ms, 1.0))),
        )
        .await;
    let mut batch = SampleBatch::new(&cluster.tenant);
    batch.series(Labels::from_pairs([("__name__", "latency")]).iter());
    let positive_spans = vec![Span { offset: 1, length: 3 }];
    let positive_buckets = vec![1.0, 0.0, 2.0];
    batch.histogram(
        START_MS,
        &Histogram {
            count: 3.0,
            sum: 0.3,
            positive_spans,
            positive_buckets,
            ..Histogram::default()
        },
    );
    cluster.databases()[0].write(Arc::new(batch)).await.unwrap();
    cluster.wait(60).await;
    assert!(
        cluster.samples("pinned").await[..19].iter().all(|sample| (0.0..1.0).contains(&sample.1))
    );
    for name in ["spread", "undefined"] {
        let count = |matchers| format!("count_over_time({name}{{{matchers}}}[1h] offset 5s)");
        let text = format!("sum({}) - sum({} > 40) <= 1", count("__recorded_by__!=''"), count(""));
        assert_eq!(cluster.now(&text).await, 1, "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_rule_whose_result_lacks_a_label_that_it_selects_by_is_revised() {
    let cluster = Cluster::start(1).await;
    let rules = [
        record("all", "count({sender=~'.+'})"),
        record("load", "sum without (sender) (load{sender!=''})"),
    ];
    send(&cluster, "prompt", 0).await;
    cluster.store("ns", &group("g", "5s", json!(rules)).to_string()).await;
    cluster.wait(30).await;
    send(&cluster, "late", 30).await;
    cluster.wait(60).await;
    for name in ["all", "load{sender=''}"] {
        let samples = cluster.samples(name).await;
        assert!(samples.len() > 15 && samples.iter().all(|sample| sample.1 == 2.0), "{samples:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_series_stays_ended_between_two_quick_edits() {
    for between in [record("r", "vector(1) > 2"), record("other", "vector(1)")] {
        let mut cluster = Cluster::start(1).await;
        let one = record("r", "vector(1)");
        for (rule, secs) in [(&one, 20), (&between, 7), (&one, 25)] {
            cluster.store("ns", &group("g", "1s", json!([rule])).to_string()).await;
            cluster.wait(secs).await;
        }
        cluster.restart("a", 0).await;
        cluster.wait(60).await;
        assert_eq!(cluster.now(&format!("r @ {}", START_MS / 1000 + 24)).await, 0, "{between}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_record_revises_rules_that_read_themselves() {
    let cluster = Cluster::start(1).await;
    let total =
        |of| format!("(sum({of}) or vector(0)) + (sum(sum_over_time(load[5s])) or vector(0))");
    let rules =
        [record("own", &total("own")), record("ring", &total("copy")), record("copy", "ring")];
    cluster.store("ns", &group("g", "5s", json!(rules)).to_string()).await;
    cluster.wait(100).await;
    send(&cluster, "late", 80).await;
    cluster.wait(90).await;
    for name in ["own", "copy"] {
        let samples = cluster.samples(name).await;
        let is_right = |sample: &(i64, f64)| sample.1 == f64::from(sample.0 >= START_MS + 20_000);
        assert!(samples.len() > 35 && samples.iter().all(is_right), "{name}: {samples:?}");
    }
}

/// How far back a subquery reads depends on the time, and a new evaluator has seen only a few times.
#[tokio::test(start_paused = true)]
async fn a_late_record_revises_all_times_that_a_subquery_shows_it_at_just_after_a_restart() {
    const STEP_MS: i64 = 600_000;
    let first_step_ms = (START_MS / STEP_MS + 2) * STEP_MS;
    for (offset, offset_ms) in [("", 0), ("offset -10m", STEP_MS)] {
        for restart_secs in [30, 150, 300, 450] {
            let mut cluster = Cluster::start(1).await;
            let input = format!("sum(sum_over_time(sum_over_time(load[1s])[20m:10m] {offset}))");
            let rules = json!([record("total", &format!("{input} or vector(0)"))]);
            cluster.store("ns", &group("g", "1m", rules).to_string()).await;
            cluster
                .wait_until((first_step_ms + 2 * STEP_MS - START_MS) / 1000 + restart_secs)
                .await;
            cluster.stop("a");
            cluster.start_node("a");
            cluster.wait(70).await;
            cluster.write(&[("__name__", "load")], &[(first_step_ms, 1.0)]).await;
            cluster.wait(900).await;

            let shown = first_step_ms - offset_ms..first_step_ms - offset_ms + 2 * STEP_MS;
            let mut samples = cluster.samples("total").await;
            assert!(samples.len() > 50, "{samples:?}");
            samples.retain(|(time_ms, value)| *value != f64::from(shown.contains(time_ms)));
            assert_eq!(samples, [], "{offset}, restarted after {restart_secs} s");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn many_recursive_rules_catch_up_and_keep_back_no_other_revision() {
    let cluster = Cluster::start(1).await;
    let total = |at| record(&format!("t{at}"), &format!("(t{at} or vector(0)) + sum(load)"));
    let rules = Vec::from_iter((0..10).map(total).chain([record("plain", "sum(load)")]));
    send(&cluster, "punctual", 0).await;
    cluster.store("ns", &group("g", "8s", json!(rules)).to_string()).await;
    cluster.faults.cold_samples.store(true, Relaxed);
    cluster.wait(60).await;
    send(&cluster, "late", 60).await;
    cluster.wait(200).await;
    let plain = cluster.samples("plain").await;
    let last = cluster.samples("t9").await;
    assert!(plain.len() > 30 && plain.iter().all(|sample| sample.1 == 2.0), "{plain:?}");
    assert!(
        last.len() > 30 && last.iter().zip(1..).all(|(sample, at)| sample.1 == f64::from(2 * at)),
        "{last:?}"
    );
}

/// Sends a record that is two hours late, and tells whether the sum of that time comes to have it.
async fn is_revised_after_hours(is_running: bool, is_edited: bool) -> bool {
    let mut cluster = Cluster::start(1).await;
    let rules = [record("sum", "sum(load) or vector(0)"), record("twice", "2 * sum")];
    cluster.store("ns", &group("g", "1m", json!(rules)).to_string()).await;
    cluster.wait(7500).await;
    if is_edited {
        cluster.store("ns", &group("g", "30s", json!(rules)).to_string()).await;
    }
    if !is_running {
        cluster.restart("a", 0).await;
    }
    send(&cluster, "late", 7200).await;
    cluster.wait(600).await;
    cluster.now(&format!("twice @ {} == 2", START_MS / 1000 + 400)).await == 1
}

#[tokio::test(start_paused = true)]
async fn a_record_that_is_hours_late_revises_chained_rules() {
    assert!(is_revised_after_hours(true, false).await);
}

#[tokio::test(start_paused = true)]
async fn so_does_one_that_arrives_while_its_group_changes_evaluators() {
    assert!(is_revised_after_hours(false, false).await);
}

#[tokio::test(start_paused = true)]
async fn a_record_that_is_hours_late_revises_rules_that_have_been_edited_since() {
    assert!(is_revised_after_hours(true, true).await);
    assert!(is_revised_after_hours(false, true).await);
}

#[tokio::test(start_paused = true)]
async fn a_record_revises_a_sample_only_until_that_is_a_day_old() {
    let cluster = Cluster::start(1).await;
    let rules = json!([record("sum", "sum(last_over_time(load[30m])) or vector(0)")]);
    cluster.store("ns", &group("g", "30m", rules).to_string()).await;
    cluster.wait(26 * 3600).await;
    for hours in [25, 23] {
        send(&cluster, "late", hours * 3600).await;
    }
    cluster.wait(600).await;
    for (hours, expected) in [(25, 0), (23, 1)] {
        let text = format!("max_over_time(sum[1h] offset {}h) == {expected}", hours - 1);
        assert_eq!(cluster.now(&text).await, 1, "{hours} hours late");
    }
}

#[tokio::test(start_paused = true)]
async fn a_running_total_takes_in_an_hours_late_record_that_came_during_an_outage() {
    let mut cluster = Cluster::start(1).await;
    let total = record("total", "(sum(total) or vector(0)) + (sum(load) or vector(0))");
    let rules = json!([record("plain", "vector(1)"), total]);
    cluster.store("ns", &group("g", "1m", rules).to_string()).await;
    cluster.wait(7500).await;
    cluster.stop("a");
    send(&cluster, "late", 7200).await;
    cluster.wait(180).await;
    cluster.start_node("a");
    cluster.wait(600).await;
    assert_eq!(cluster.now("total > 0").await, 1);
}
