//! Times that are recorded late get the samples that they would have had, whatever has been edited since.

use std::sync::atomic::Ordering::Relaxed;

use serde_json::{Value, json};
use treering_core::Signal;

use crate::{START_MS, cluster::Cluster, file, group, steps};

fn record(name: &str, expr: &str) -> Value {
    json!({"record": name, "expr": expr})
}

/// The series copies a clock, which is at most this old.
async fn assert_current(cluster: &Cluster, name: &str, most_secs: f64, case: &str) {
    let mut samples = cluster.samples(name).await;
    assert!(cluster.now_ms() - samples.last().unwrap().0 < 20_000, "{case}: {name} has stopped");
    samples.retain(|sample| (sample.0 as f64 / 1000.0 - sample.1).abs() > most_secs);
    assert_eq!(samples, [], "{case}: {name} has old values");
}

/// Groups of 1 s skip about 40 s, and are replaced so long after the restart.
async fn after_a_long_stop(before: String, secs: u64, after: String) -> Cluster {
    let mut cluster = Cluster::start(1).await;
    cluster.store("ns", &before).await;
    cluster.wait(20).await;
    cluster.stop("a");
    cluster.wait(160).await;
    cluster.start_node("a");
    cluster.wait(secs).await;
    cluster.store("ns", &after).await;
    cluster.wait(1200).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn no_rule_records_the_hole_that_an_edit_leaves_in_its_input() {
    let y = record("y", "x");
    let z = record("z", "y or vector(0)");
    let together = |x| file([group("g", "1s", json!([record("x", x), y, z]))]);
    let apart = |x| {
        let rules = [record("x", x), y.clone(), z.clone()].into_iter().enumerate();
        file(rules.map(|(n, rule)| group(&format!("g{n}"), "1s", json!([rule]))))
    };
    for secs in [0, 30] {
        for (case, before, after) in [
            ("together", together("time()"), together("time() + 0")),
            ("apart", apart("time()"), apart("time() + 0")),
        ] {
            let cluster = after_a_long_stop(before, secs, after).await;
            let mut z = cluster.samples("z").await;
            z.retain(|sample| {
                sample.0 > START_MS + 15_000 && sample.0 as f64 / 1000.0 - sample.1 > 10.0
            });
            assert_eq!(z, [], "{case} {secs}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn nor_the_one_that_a_removal_leaves() {
    let part = |n: &str| json!({"record": "x", "expr": "time() / 2", "labels": {"n": n}});
    let sum = record("sum", "sum(x)");
    let [before, after] = [json!([part("1"), part("2"), sum]), json!([part("1"), sum])]
        .map(|rules| file([group("g", "1s", rules)]));
    let mut sums = after_a_long_stop(before, 30, after).await.samples("sum").await;
    sums.retain(|sample| {
        sample.0 < START_MS + 60_000 && sample.0 as f64 / 1000.0 - sample.1 > 0.01
    });
    assert_eq!(sums, []);
}

#[tokio::test(start_paused = true)]
async fn skipped_times_are_recorded_after_those_of_the_group_that_they_read() {
    for interval in [1, 5] {
        let reader = group("h", &format!("{interval}s"), json!([record("y", "x")]));
        let groups = file([group("g", "1s", json!([record("x", "time()")])), reader]);
        let cluster = after_a_long_stop(groups.clone(), 0, groups).await;
        assert_current(&cluster, "y", 5.0, &interval.to_string()).await;
        assert_eq!(steps(&cluster.samples("y").await[1..]), [1000 * interval]);
    }
}

#[tokio::test(start_paused = true)]
async fn groups_that_read_each_other_record_their_skipped_times() {
    let groups = file([
        group("g", "1s", json!([record("x", "time() + 0 * (sum(y) or vector(0))")])),
        group("h", "1s", json!([record("y", "time() + 0 * (sum(x) or vector(0))")])),
    ]);
    let cluster = after_a_long_stop(groups.clone(), 0, groups).await;
    cluster.wait(1200).await;
    for name in ["x", "y"] {
        assert_eq!(steps(&cluster.samples(name).await), [1000], "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_rule_keeps_no_old_value_of_one_that_is_refused() {
    let cluster = Cluster::start(1).await;
    let rules = json!([
        record("long", "rate(none[2d])"),
        record("x", "rate(none[2d]) or vector(time())"),
        record("y", "x"),
        record("z", "y"),
    ]);
    cluster.store("ns", &group("g", "2s", rules).to_string()).await;
    cluster.wait(20).await;
    *cluster.faults.lost.lock() = Some((Signal::Metrics, START_MS - 3_600_000));
    cluster.wait(200).await;
    *cluster.faults.lost.lock() = None;
    cluster.wait(600).await;
    assert_current(&cluster, "z", 0.01, "").await;
    assert_eq!(steps(&cluster.samples("z").await), [2000]);
}

#[tokio::test(start_paused = true)]
async fn no_edit_during_damage_changes_what_a_sound_rule_has_recorded() {
    let sound = |team| json!({"record": "sound", "expr": "vector(1)", "labels": {"team": team}});
    let copy = record("copy", "up or vector(1)");
    for (field, value) in [
        ("interval", json!("3s")),
        ("query_offset", json!("1s")),
        ("labels", json!({"zone": "b"})),
        ("rules", json!([copy, sound("a"), sound("b")])),
    ] {
        let cluster = Cluster::start(1).await;
        let mut edited = group("g", "2s", json!([copy, sound("a")]));
        cluster.store("ns", &edited.to_string()).await;
        cluster.wait(20).await;
        cluster.faults.damaged_reads.store(true, Relaxed);
        cluster.wait(40).await;
        edited[field] = value;
        cluster.store("ns", &edited.to_string()).await;
        cluster.wait(60).await;
        cluster.faults.damaged_reads.store(false, Relaxed);
        cluster.wait(300).await;
        let mut past = cluster.samples("sound").await;
        past.retain(|sample| (START_MS + 10_000..START_MS + 50_000).contains(&sample.0));
        assert_eq!(past.len(), 20, "{field}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_edit_that_reaches_its_evaluator_late_doubles_no_time() {
    let cluster = Cluster::start(2).await;
    let groups = |team| {
        file((0..8).map(|n| {
            let labels = json!({"team": team, "n": n.to_string()});
            let sound = json!({"record": "sound", "expr": "vector(1)", "labels": labels});
            group(&format!("g{n}"), "1s", json!([record("copy", "up"), sound]))
        }))
    };
    cluster.store("ns", &groups("a")).await;
    cluster.wait(20).await;
    cluster.faults.damaged_reads.store(true, Relaxed);
    cluster.wait(41).await;
    cluster.store("ns", &groups("b")).await;
    cluster.wait(60).await;
    cluster.faults.damaged_reads.store(false, Relaxed);
    cluster.wait(300).await;
    for n in 0..8 {
        let old = cluster.samples(&format!("sound{{n='{n}', team='a'}}")).await;
        let new = cluster.samples(&format!("sound{{n='{n}', team='b'}}")).await;
        assert_eq!(new[0].0 - old.last().unwrap().0, 1000);
    }
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_is_edited_while_it_fails_is_not_made_up_beside_its_old_series() {
    let cluster = Cluster::start(1).await;
    let with_team = |team| {
        let expr = format!("up or label_replace(vector(1), 'team', '{team}', '', '')");
        group("g", "2s", json!([record("copy", &expr)])).to_string()
    };
    cluster.store("ns", &with_team("a")).await;
    cluster.wait(20).await;
    cluster.faults.damaged_reads.store(true, Relaxed);
    cluster.wait(20).await;
    cluster.store("ns", &with_team("b")).await;
    cluster.wait(40).await;
    cluster.faults.damaged_reads.store(false, Relaxed);
    cluster.wait(200).await;
    assert_eq!(cluster.now("max_over_time(count(copy)[10m:1s]) == 1").await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_fails_stops_no_reader_of_its_metric_and_ends_no_alert() {
    let cluster = Cluster::start(1).await;
    let errors = |window, expr| json!({"record": "errors", "expr": expr, "labels": {"w": window}});
    let rules = json!([
        errors("long", "rate(none[2d]) or vector(1)"),
        errors("short", "vector(1)"),
        record("burn", "sum by (w) (errors)"),
        record("any", "count({w='short'})"),
        {"alert": "Burn", "expr": "burn{w='short'} > 0"},
    ]);
    cluster.store("ns", &group("g", "5s", rules).to_string()).await;
    cluster.wait(20).await;
    *cluster.faults.lost.lock() = Some((Signal::Metrics, START_MS - 3_600_000));
    cluster.wait(600).await;
    assert_eq!(cluster.alertmanager.ended(), crate::NONE);
    for name in ["burn{w='short'}", "any"] {
        let samples = cluster.samples(name).await;
        assert!(samples.len() > 115 && steps(&samples) == [5000], "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_is_added_during_damage_is_made_up_from_then_on() {
    let cluster = Cluster::start(1).await;
    let rules = [record("sound", "vector(1)"), record("copy", "up or vector(1)")];
    cluster.store("ns", &group("g", "2s", json!(rules[..1])).to_string()).await;
    cluster.wait(20).await;
    cluster.faults.damaged_reads.store(true, Relaxed);
    cluster.store("ns", &group("g", "2s", json!(rules)).to_string()).await;
    cluster.wait(100).await;
    cluster.faults.damaged_reads.store(false, Relaxed);
    cluster.wait(100).await;
    let copy = cluster.samples("copy").await;
    assert!((95..=100).contains(&copy.len()) && steps(&copy) == [2000], "{copy:?}");
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_catches_up_records_no_old_value_of_a_renamed_group() {
    let [before, after] = ["old", "new"].map(|name| {
        let reader = group("h", "5s", json!([record("y", "x")]));
        file([group(name, "1s", json!([record("x", "time()")])), reader])
    });
    assert_current(&after_a_long_stop(before, 0, after).await, "y", 15.0, "").await;
}

#[tokio::test(start_paused = true)]
async fn a_new_namesake_of_its_input_leaves_a_rule_no_hole() {
    let part = |n: &str| json!({"record": "x", "expr": "time()", "labels": {"n": n}});
    let first = group("g", "2s", json!([part("1"), record("y", "x{n='1'}")]));
    let mut cluster = Cluster::start(1).await;
    cluster.store("ns", &file([first.clone()])).await;
    cluster.wait(20).await;
    cluster.stop("a");
    cluster.wait(240).await;
    cluster.start_node("a");
    cluster.store("ns", &file([first, group("h", "2s", json!([part("2")]))])).await;
    cluster.wait(600).await;
    assert_eq!(steps(&cluster.samples("x{n='1'}").await), [2000]);
    assert_eq!(steps(&cluster.samples("y").await), [2000], "it has a hole");
}

#[tokio::test(start_paused = true)]
async fn nor_does_one_that_fails() {
    let part = |n: &str, expr| json!({"record": "x", "expr": expr, "labels": {"n": n}});
    let failing = part("2", "rate(none[2d]) or vector(1)");
    let sound = part("1", "time()");
    let rules = json!([failing, sound, record("y", "x{n!='2'}"), record("both", "count(x)")]);
    let mut cluster = Cluster::start(1).await;
    cluster.store("ns", &file([group("g", "2s", rules)])).await;
    cluster.wait(20).await;
    *cluster.faults.lost.lock() = Some((Signal::Metrics, START_MS - 3_600_000));
    cluster.wait(20).await;
    cluster.stop("a");
    cluster.wait(400).await;
    cluster.start_node("a");
    cluster.wait(900).await;
    assert_eq!(steps(&cluster.samples("y").await), [2000], "it has a hole");
    assert_eq!(steps(&cluster.samples("both").await), [2000]);
    *cluster.faults.lost.lock() = None;
    cluster.wait(330).await;
    assert!(
        cluster.samples("both").await.iter().all(|sample| sample.1 == 2.0),
        "it lacks the failed part"
    );
}

#[tokio::test(start_paused = true)]
async fn a_reader_keeps_no_hole_where_an_input_that_was_edited_has_samples() {
    let [before, after] = ["time()", "time() + 0"].map(|expr| {
        let reader = group("h", "5s", json!([record("y", "x")]));
        file([group("g", "5s", json!([record("x", expr)])), reader])
    });
    let cluster = after_a_long_stop(before, 0, after).await;
    assert_current(&cluster, "y", 5.0, "").await;
    assert_eq!(steps(&cluster.samples("y").await), [5000]);
}

/// A group of 1 s has recorded for 20 s on an earlier release, whose `checkpoint` is given its last
/// time. The series `x{n}` copies `up{n}`, of which the second ends just before the upgrade.
async fn upgraded(stopped_secs: u64, checkpoint: impl Fn(i64) -> Value) -> (Cluster, i64) {
    let mut cluster = Cluster::start(1).await;
    cluster.set_members(&[]);
    let rules = json!([record("x", "max_over_time(up[1s])"), record("y", "time()")]);
    cluster.store("ns", &file([group("g", "1s", rules)])).await;
    cluster.stop("a");
    let stored = cluster.date_back_rules().await.remove(0);
    let key = ["tenant", "language", "namespace", "name"].map(|name| stored["key"][name].clone());
    let id = xxhash_rust::xxh3::xxh3_64(json!(key).to_string().as_bytes());
    let last = START_MS + 19_000 + (id % 1000) as i64;
    let until = |last: i64| {
        Vec::from_iter((START_MS + last % 1000..=last).step_by(1000).map(|ms| (ms, 1.0)))
    };
    cluster.write(&[("__name__", "up"), ("n", "1")], &until(last + 2_000_000)).await;
    cluster.write(&[("__name__", "up"), ("n", "2")], &until(last - 5000)).await;
    for labels in [
        &[("__name__", "x"), ("n", "1")][..],
        &[("__name__", "x"), ("n", "2")],
        &[("__name__", "y")],
        &[("__name__", "removed")],
    ] {
        cluster.write(labels, &until(last)).await;
    }
    let stream = format!("{:016x}", id ^ stored["created_ms"].as_u64().unwrap());
    cluster.tenant = cluster.tenant.internal("rules");
    let line = format!("0 0 1 {}", checkpoint(last));
    cluster.write_line(&[("interval", "1000"), ("service_name", &stream)], last, &line).await;
    cluster.tenant = Default::default();
    cluster.wait(20 + stopped_secs).await;
    cluster.start_node("a");
    cluster.set_members(&["a"]);
    (cluster, last)
}

#[tokio::test(start_paused = true)]
async fn an_upgrade_goes_on_with_each_series_and_ends_those_that_have_gone() {
    for (is_of_0_4, stopped_secs) in [(true, 1), (true, 160), (false, 1), (false, 160)] {
        let rule = |name, last| json!({"record": name, "sampled_ms": last, "series": [1]});
        let (cluster, last) = upgraded(stopped_secs, |last| match is_of_0_4 {
            true => {
                let rules =
                    json!({"1": rule("x", last), "2": rule("y", last), "3": rule("removed", last)});
                json!({"time_ms": last, "interval_ms": 1000, "rules": rules})
            }
            false => json!({"time_ms": last, "rules": {"1": {"seconds": 0.1}}}),
        })
        .await;
        cluster.wait(10).await;
        assert_eq!([cluster.now("x").await, cluster.now("y").await], [1, 1]);
        assert_eq!(cluster.now("removed").await, usize::from(!is_of_0_4));
        cluster.wait(400).await;
        assert_eq!(cluster.samples("x{n='2'}").await.last().unwrap().0, last);
        assert_eq!(cluster.now(&format!("x @ {}", (last + 1000) as f64 / 1e3)).await, 1);
        for name in ["x{n='1'}", "y"] {
            assert_eq!(steps(&cluster.samples(name).await), [1000], "{name} has a hole");
        }
        let is_right =
            |&(ms, value): &(i64, f64)| value == if ms <= last { 1.0 } else { ms as f64 / 1e3 };
        assert!(cluster.samples("y").await.iter().all(is_right));
    }
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_fails_leaves_its_readers_and_their_alerts_as_in_prometheus() {
    let cluster = Cluster::start(1).await;
    let rules = json!([
        record("x", "rate(none[2d]) or vector(1)"),
        record("y", "x"),
        record("gone", "absent(x)"),
        {"alert": "High", "expr": "y > 0"},
        {"alert": "Lately", "expr": "avg_over_time(y[1m]) > 0"},
        {"alert": "Gone", "expr": "gone"},
    ]);
    cluster.store("ns", &group("g", "5s", rules).to_string()).await;
    cluster.wait(20).await;
    *cluster.faults.lost.lock() = Some((Signal::Metrics, START_MS - 3_600_000));
    cluster.wait(280).await;
    assert_eq!(cluster.alertmanager.ended(), crate::NONE);
    cluster.wait(60).await;
    assert!(cluster.alertmanager.is_firing("Gone"));
}

#[tokio::test(start_paused = true)]
async fn times_whose_queries_timed_out_are_recorded_later() {
    let cluster = Cluster::start(1).await;
    cluster.write_pods(1).await;
    cluster
        .store("ns", &group("g", "5s", json!([record("x", "count_over_time(up[1h])")])).to_string())
        .await;
    cluster.wait(20).await;
    cluster.faults.slow_samples.store(true, Relaxed);
    cluster.wait(900).await;
    cluster.faults.slow_samples.store(false, Relaxed);
    cluster.wait(600).await;
    assert_eq!(steps(&cluster.samples("x").await), [5000]);
}

/// The steps between a clock's samples, after it has moved to a group with another `query_offset`.
async fn steps_across_a_move(offsets: [&str; 2]) -> Vec<i64> {
    let cluster = Cluster::start(1).await;
    for (name, offset) in ["old", "new"].into_iter().zip(offsets) {
        let mut moved = group(name, "2s", json!([record("clock", "time()")]));
        moved["query_offset"] = json!(offset);
        cluster.store("ns", &file([moved])).await;
        cluster.wait(120).await;
    }
    steps(&cluster.samples("clock").await)
}

#[tokio::test(start_paused = true)]
async fn a_move_to_a_shorter_query_offset_leaves_no_gap() {
    let steps = steps_across_a_move(["30s", "0s"]).await;
    assert!(steps.iter().all(|&step| step < 4000), "it has a gap: {steps:?}");
}

#[tokio::test(start_paused = true)]
async fn a_move_to_a_longer_query_offset_records_no_stretch_twice() {
    let steps = steps_across_a_move(["0s", "30s"]).await;
    assert!(steps.len() <= 3, "it is recorded twice: {steps:?}");
}

#[tokio::test(start_paused = true)]
async fn a_move_that_keeps_its_query_offset_leaves_no_gap_and_doubles_nothing() {
    let steps = steps_across_a_move(["30s", "30s"]).await;
    assert!((1..=3).contains(&steps.len()) && steps.iter().all(|&step| step < 4000), "{steps:?}");
}

#[tokio::test(start_paused = true)]
async fn so_does_a_move_in_two_requests_in_either_order_whatever_its_offsets() {
    let offsets = [["0s", "40s"], ["40s", "0s"], ["0s", "7m"], ["7m", "0s"]];
    for (offsets, deletes_first) in
        offsets.into_iter().flat_map(|offsets| [(offsets, true), (offsets, false)])
    {
        let cluster = Cluster::start(2).await;
        let store = async |namespace, expr, offset| {
            let mut with_offset = group("g", "2s", json!([record("clock", expr)]));
            with_offset["query_offset"] = json!(offset);
            cluster.store(namespace, &with_offset.to_string()).await;
        };
        store("unrelated", "absent(none{other='1'})", "20s").await;
        store("old", "time()", offsets[0]).await;
        cluster.wait(120).await;
        for deletes in [deletes_first, !deletes_first] {
            match deletes {
                true => assert_eq!(cluster.call("DELETE", "/config/v1/rules/old", "").await.0, 202),
                false => store("new", "time()", offsets[1]).await,
            }
        }
        cluster.wait(600).await;
        let samples = cluster.samples("clock{other=''}").await;
        let odd = Vec::from_iter(
            samples.windows(2).map(|pair| pair[1].0 - pair[0].0).filter(|&step| step != 2000),
        );
        assert!(
            samples.len() > 100 && matches!(odd[..], [] | [..4000]),
            "{offsets:?} {deletes_first}: {odd:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_gets_new_labels_and_other_times_at_once_never_shows_both_series() {
    let labelled = json!({"record": "x", "expr": "absent(none{a='1'})", "labels": {"b": "1"}});
    let relabelled = record("x", "absent(none{a='2'})");
    for (name, rule) in [("g", &labelled), ("g", &relabelled), ("h", &labelled), ("h", &relabelled)]
    {
        let cluster = Cluster::start(2).await;
        // This one only moves, and must not be ended by its namesake.
        let other = |name| group(name, "1m", json!([record("x", "absent(none{other='1'})")]));
        let first = group("g", "2m", json!([record("x", "absent(none{a='1'})")]));
        cluster.store("ns", &file([first, other("o")])).await;
        cluster.wait(130).await;
        let last_ms = cluster.samples("x{other=''}").await.last().unwrap().0;
        cluster.wait_until((last_ms - START_MS) / 1000 + 125).await;
        cluster.store("ns", &file([group(name, "5s", json!([rule])), other("p")])).await;
        for second in 0..150 {
            let shown = [cluster.now("x{other=''}").await, cluster.now("x{other='1'}").await];
            assert_eq!(shown, [1, 1], "{name} {rule}, after {second} s");
            cluster.wait(1).await;
        }
        let counts = "count(x)[150s:1s]";
        assert_eq!(
            cluster.now(&format!("max_over_time({counts}) == min_over_time({counts})")).await,
            1
        );
        assert_eq!(cluster.now("x{a='1', b=''}").await, 0);
    }
}
