//! Edits take effect one after another, each from its own time on.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::{START_MS, cluster::Cluster, file, group, record, steps};

/// Has a group for each digit, which it records.
fn numbered(digits: &str) -> String {
    let each = digits.char_indices().filter(|digit| digit.1 != '-');
    file(each.map(|(at, digit)| {
        let rule = record(&format!("r{at}"), &format!("vector({digit})"));
        group(&format!("g{at}"), "2s", json!([rule]))
    }))
}

async fn stored_digits(cluster: &Cluster) -> String {
    let (_, text) = cluster.call("GET", "/config/v1/rules/ns", "").await;
    text.split("vector(").skip(1).map(|rest| &rest[..1]).collect()
}

#[tokio::test(start_paused = true)]
async fn one_of_two_files_that_are_loaded_together_is_stored_whole() {
    for tenths in 0..12 {
        let cluster = Cluster::start(2).await;
        cluster.store("ns", &numbered("00000000")).await;
        cluster.wait(15).await;
        cluster.delay_rules(Duration::from_millis(100));
        let load = async |digits, tenths: u64| {
            sleep(Duration::from_millis(100 * tenths)).await;
            cluster.store("ns", &numbered(digits)).await;
        };
        tokio::join!(load("111100001-", 0), load("00002222-2", tenths));
        let digits = stored_digits(&cluster).await;
        assert!(["111100001", "000022222"].contains(&&*digits), "{tenths}: {digits}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_paused_within_a_load_rewrites_nothing_of_a_later_one() {
    for tenths in 0..8 {
        let cluster = Cluster::start(3).await;
        cluster.store("ns", &numbered("1111")).await;
        cluster.set_members(&["a"]);
        cluster.wait(15).await;
        cluster.delay_rules(Duration::from_millis(100));
        let second = numbered("2222");
        let mut paused = Box::pin(cluster.call("POST", "/config/v1/rules/ns", &second));
        if timeout(Duration::from_millis(100 * tenths + 50), &mut paused).await.is_ok() {
            continue;
        }
        let was_decided = stored_digits(&cluster).await == "2222";
        cluster.store("ns", &numbered("3333")).await;
        cluster.wait(15).await;
        let before = cluster.samples("r3").await;
        paused.await;
        cluster.wait(60).await;
        let expected = if was_decided { "3333" } else { "2222" };
        assert_eq!(stored_digits(&cluster).await, expected, "after {tenths} requests");
        let after = cluster.samples("r3").await;
        assert!(after.contains(&(before[before.len() - 2].0, 3.0)), "{tenths}: {after:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn earlier_times_keep_their_groups_earlier_order() {
    let mut cluster = Cluster::start(1).await;
    let mut rules = [record("lag", "time() - last + scalar(count(raw))"), record("last", "time()")];
    let send = async |cluster: &Cluster, pod| {
        cluster.write(&[("__name__", "raw"), ("pod", pod)], &[(START_MS, 1.0)]).await;
    };
    send(&cluster, "a").await;
    for _ in 0..3 {
        cluster.store("ns", &group("g", "2s", Value::from(&rules[..])).to_string()).await;
        cluster.wait(30).await;
        rules.reverse();
    }
    send(&cluster, "b").await;
    cluster.restart("a", 0).await;
    cluster.wait(150).await;
    let lag = cluster.samples("lag").await;
    let runs = lag.chunk_by(|a, b| a.1.round() == b.1.round());
    let runs = Vec::from_iter(runs.map(|run| (run[0].1.round(), run.len().min(14))));
    assert_eq!((runs, steps(&lag)), (vec![(4.0, 14), (2.0, 14), (4.0, 14)], vec![2000]));
}

#[tokio::test(start_paused = true)]
async fn and_the_place_of_an_alert_that_they_read() {
    let alert = json!({"alert": "Flaps", "expr": "vector(time() % 8) < 4"});
    let [count, edited] =
        ["", " * 1"].map(|more| record("n", &format!("count(ALERTS) or vector(0){more}")));
    let usual = json!([count, alert]);
    let moved = json!([alert, count]);
    let edited = json!([edited, alert]);
    for (old, new) in
        [(&usual, &moved), (&moved, &usual), (&usual, &json!([count])), (&usual, &edited)]
    {
        let mut cluster = Cluster::start(1).await;
        cluster.store("ns", &group("g", "2s", old.clone()).to_string()).await;
        cluster.wait(60).await;
        let before = cluster.samples("n").await;
        cluster.store("ns", &group("g", "2s", new.clone()).to_string()).await;
        cluster.wait(30).await;
        cluster.restart("a", 0).await;
        cluster.wait(150).await;
        assert_eq!(cluster.samples("n").await[..25], before[..25], "{old} to {new}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_renamed_group_ends_no_series_when_its_later_times_are_revised() {
    let cluster = Cluster::start(1).await;
    let named = |name| {
        file((0..8).map(|at| {
            let count = format!("(count{at} or vector(0)) + 1 + 0 * scalar(count(raw))");
            group(&format!("{name}{at}"), "5s", json!([record(&format!("count{at}"), &count)]))
        }))
    };
    for second in 0..120 {
        cluster.write(&[("__name__", "raw")], &[(cluster.now_ms() - 2000, 1.0)]).await;
        match second {
            0 => cluster.store("ns", &named("old")).await,
            15 => cluster.store("ns", &named("new")).await,
            _ => {}
        }
        cluster.wait(1).await;
    }
    for at in 0..8 {
        let faults =
            format!("resets(count{at}[1h]) > 0 or max_over_time(absent(count{at})[110s:250ms])");
        assert_eq!(
            cluster.now(&faults).await,
            0,
            "{:?}",
            cluster.samples(&format!("count{at}")).await
        );
    }
}

async fn assert_counts_on(cluster: &Cluster, selector: &str) {
    let mut all = cluster.samples(selector).await;
    all.sort_by_key(|sample| sample.0);
    let is_right = all.iter().zip(1..).all(|(sample, count)| sample.1 == f64::from(count));
    assert!(all.len() > 15 && is_right, "{selector}: {all:?}");
}

#[tokio::test(start_paused = true)]
async fn running_totals_of_one_metric_count_on_through_a_rename() {
    let cluster = Cluster::start(1).await;
    let selector = |at, kind| format!("total{at}{{kind='{kind}'}}");
    for name in ["old", "new"] {
        let groups = (0..6).map(|at| {
            let rules = ["a", "b"].map(|kind| {
                let expr = format!("(sum({}) or vector(0)) + 1", selector(at, kind));
                json!({"record": format!("total{at}"), "expr": expr, "labels": {"kind": kind}})
            });
            group(&format!("{name}{at}"), "4s", json!(rules))
        });
        cluster.store("ns", &file(groups)).await;
        cluster.wait(42).await;
    }
    for (at, kind) in (0..6).flat_map(|at| [(at, "a"), (at, "b")]) {
        assert_counts_on(&cluster, &selector(at, kind)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn so_does_one_whose_input_passes_it() {
    let one = record("one", "vector(1)");
    let other = record("other", "vector(2)");
    let reader = record("reader", "(sum(reader) or vector(0)) + sum(one)");
    for moved in [one.clone(), record("one", "vector(1) + 0")] {
        let cluster = Cluster::start(1).await;
        for rules in [json!([one, reader, other]), json!([other, reader, moved])] {
            cluster.store("ns", &group("g", "3s", rules).to_string()).await;
            cluster.wait(40).await;
        }
        assert_counts_on(&cluster, "reader").await;
    }
}

#[tokio::test(start_paused = true)]
async fn and_one_that_reads_an_earlier_namesake_while_a_third_rule_moves() {
    let cluster = Cluster::start(1).await;
    let cost = |kind, expr| json!({"record": "cost", "expr": expr, "labels": {"kind": kind}});
    let total = cost("total", "(sum(cost{kind='total'}) or vector(0)) + sum(cost{kind='step'})");
    let mut rules = [cost("step", "vector(1)"), total, record("other", "vector(2)")];
    for _ in 0..2 {
        cluster.store("ns", &group("g", "3s", json!(rules)).to_string()).await;
        cluster.wait(40).await;
        rules.rotate_right(1);
    }
    assert_counts_on(&cluster, "cost{kind='total'}").await;
}

#[tokio::test(start_paused = true)]
async fn two_rules_that_read_each_other_are_revised_in_time_after_an_edit_of_one() {
    let cluster = Cluster::start(1).await;
    for last in ["total", "total + 0"] {
        let total = record("total", "(sum(last) or vector(0)) + (count(raw) or vector(0))");
        cluster
            .store("ns", &group("g", "2s", json!([total, record("last", last)])).to_string())
            .await;
        cluster.wait(50).await;
    }
    cluster.write(&[("__name__", "raw")], &[(START_MS, 1.0)]).await;
    cluster.wait(120).await;
    let earlier =
        Vec::from_iter(cluster.samples("total").await[..50].iter().map(|sample| sample.1));
    assert_eq!(earlier, Vec::from_iter((1..=50).map(f64::from)));
}

#[tokio::test(start_paused = true)]
async fn so_are_they_after_many_reorderings() {
    let cluster = Cluster::start(1).await;
    let total = record("total", "(sum(last) or vector(0)) + (count(raw) or vector(0))");
    let last = record("last", "total");
    let other = record("other", "vector(1)");
    for rules in [json!([total, last, other]), json!([other, total, last])].iter().cycle().take(9) {
        cluster.store("ns", &group("g", "5s", rules.clone()).to_string()).await;
        cluster.wait(20).await;
    }
    cluster.faults.cold_samples.store(true, Relaxed);
    cluster.write(&[("__name__", "raw")], &[(START_MS, 1.0)]).await;
    cluster.wait(240).await;
    let earlier =
        Vec::from_iter(cluster.samples("total").await.iter().take(50).map(|sample| sample.1));
    assert_eq!(earlier, Vec::from_iter((1..=50).map(f64::from)));
}

#[tokio::test(start_paused = true)]
async fn a_rename_is_in_force_whole_while_the_store_holds_up_the_rest() {
    for (tenths, names) in
        (0..8).flat_map(|tenths| [(tenths, ["old", "new"]), (tenths, ["new", "old"])])
    {
        let cluster = Cluster::start(1).await;
        let [old, new] =
            names.map(|name| file([group(name, "2s", json!([record("beat", "vector(1)")]))]));
        cluster.store("ns", &old).await;
        let alerts = json!([{"alert": "Holds", "expr": "count_over_time(beat[6s])"}]);
        cluster.store("other", &file([group("g", "2s", alerts)])).await;
        cluster.wait(21).await;
        cluster.delay_rules(Duration::from_millis(100));
        let hold_up = async {
            sleep(Duration::from_millis(100 * tenths + 50)).await;
            cluster.delay_writes_of_rules(Duration::from_secs(100));
        };
        tokio::join!(cluster.call("POST", "/config/v1/rules/ns", &new), hold_up);
        cluster.wait(30).await;
        let shown = cluster.groups().await.to_string();
        assert_eq!(cluster.now("count_over_time(beat[4s])").await, 1, "after {tenths} requests");
        cluster.delay_rules(Duration::ZERO);
        cluster.wait(60).await;
        let is_renamed = |text: &str| text.contains(&format!(r#""name":"{}""#, names[1]));
        assert_eq!(is_renamed(&shown), is_renamed(&cluster.groups().await.to_string()), "{tenths}");
        assert_eq!(cluster.alertmanager.ended(), crate::NONE, "after {tenths} requests");
    }
}

#[tokio::test(start_paused = true)]
async fn an_edit_begins_by_its_own_offset_though_another_group_had_its_expression() {
    let cluster = Cluster::start(1).await;
    for goals in [[2, 1], [3, 2]] {
        for ((site, offset), goal) in [("near", "0s"), ("far", "20s")].into_iter().zip(goals) {
            let rule = json!({"record": "goal", "expr": format!("vector({goal})"), "labels": {"site": site}});
            let mut with_offset = group("g", "2s", json!([rule]));
            with_offset["query_offset"] = json!(offset);
            cluster.store(site, &with_offset.to_string()).await;
        }
        cluster.wait(60).await;
    }
    assert_eq!(steps(&cluster.samples("goal{site='far'}").await), [2000]);
}

#[tokio::test(start_paused = true)]
async fn a_former_rule_gains_no_right_from_the_author_of_its_successor() {
    let mut cluster = Cluster::start(1).await;
    let mut rules = group("g", "2s", json!([record("total", "vector(1)")]));
    rules["source_tenants"] = json!(["shop"]);
    cluster.author = "guest";
    cluster.store("ns", &rules.to_string()).await;
    cluster.wait(20).await;
    cluster.faults.revoked_guest.store(true, Relaxed);
    cluster.wait(40).await;
    let before = cluster.samples("total").await;
    rules["source_tenants"] = json!(["other"]);
    cluster.author = "operator";
    rules["rules"][0]["record"] = json!("later");
    cluster.store("ns", &rules.to_string()).await;
    cluster.restart("a", 0).await;
    cluster.wait(120).await;
    assert!(before.len() >= 9);
    assert_eq!(cluster.samples("total").await, before);
}

#[tokio::test(start_paused = true)]
async fn the_times_that_a_rule_had_no_right_to_are_recorded_once_it_has() {
    for author in ["guest", "operator"] {
        let mut cluster = Cluster::start(1).await;
        let mut rules = group("g", "2s", json!([record("total", "vector(1)")]));
        rules["source_tenants"] = json!(["shop"]);
        cluster.author = "guest";
        cluster.store("ns", &rules.to_string()).await;
        cluster.wait(400).await;
        cluster.faults.revoked_guest.store(true, Relaxed);
        cluster.wait(40).await;
        cluster.faults.revoked_guest.store(author != "guest", Relaxed);
        cluster.author = author;
        cluster.store("ns", &rules.to_string()).await;
        cluster.wait(60).await;
        assert_eq!(steps(&cluster.samples("total").await), [2000], "{author}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_edited_running_total_ends_its_former_series_although_its_node_learns_late() {
    let cluster = Cluster::start(3).await;
    let mut edited_ms = 0;
    for team in ["a", "b", "c"] {
        let groups = (0..9).map(|at| {
            let mut rule = record(&format!("t{at}"), &format!("(max(t{at}) or vector(0)) + 1"));
            rule["labels"] = json!({"team": team});
            group(&format!("g{at}"), "2s", json!([rule]))
        });
        cluster.store("ns", &file(groups)).await;
        edited_ms = cluster.now_ms();
        cluster.wait(31).await;
    }
    assert_eq!([cluster.now("{team=~'a|b'}").await, cluster.now("{team='c'}").await], [0, 9]);
    assert!(cluster.samples("{team=~'a|b'}").await.iter().all(|sample| sample.0 < edited_ms));
    for at in 0..9 {
        assert_counts_on(&cluster, &format!("t{at}")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_edit_and_a_rename_within_one_interval_end_no_series() {
    let cluster = Cluster::start(1).await;
    for (name, more, secs) in [("g", "", 150), ("g", " + 0", 9), ("new", " + 0", 150)] {
        let groups = (0..40).map(|at| {
            let expr = format!("(sum(t{at}) or vector(0)) + 1{more}");
            group(&format!("{name}{at}"), "15s", json!([record(&format!("t{at}"), &expr)]))
        });
        cluster.store("ns", &file(groups)).await;
        cluster.wait(secs).await;
    }
    for at in 0..40 {
        assert_counts_on(&cluster, &format!("t{at}")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn nor_do_two_renames_that_each_take_two_requests() {
    let cluster = Cluster::start(1).await;
    let mut last = None;
    for (name, secs) in [("first", 300), ("second", 20), ("third", 300)] {
        for at in 0..40 {
            let rule = record(&format!("t{at}"), &format!("(sum(t{at}) or vector(0)) + 1"));
            cluster
                .store("ns", &group(&format!("{name}{at}"), "30s", json!([rule])).to_string())
                .await;
            sleep(Duration::from_millis(5)).await;
            if let Some(last) = last {
                cluster.call("DELETE", &format!("/config/v1/rules/ns/{last}{at}"), "").await;
            }
        }
        last = Some(name);
        cluster.wait(secs).await;
    }
    for at in 0..40 {
        assert_counts_on(&cluster, &format!("t{at}")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_deleted_group_ends_its_series() {
    let cluster = Cluster::start(1).await;
    let expr = format!("vector(1){}", " ".repeat(10_000));
    let rules = Value::from_iter((0..30).map(|at| record(&format!("r{at}"), &expr)));
    cluster.store("ns", &group("g", "5s", rules).to_string()).await;
    cluster.wait(30).await;
    assert_eq!(cluster.now("r0").await, 1);
    cluster.call("DELETE", "/config/v1/rules/ns", "").await;
    cluster.wait(40).await;
    assert_eq!(cluster.now("r0").await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_deleted_group_ends_its_alerts_although_the_catalog_has_no_room_for_them() {
    let cluster = Cluster::start(1).await;
    let expr = format!("vector(1){}", " ".repeat(10_000));
    let rules =
        Value::from_iter((0..30).map(|at| json!({"alert": format!("A{at}"), "expr": expr})));
    cluster.store("ns", &group("g", "5s", rules).to_string()).await;
    cluster.wait(30).await;
    assert_eq!(cluster.now("ALERTS").await, 30);
    cluster.call("DELETE", "/config/v1/rules/ns", "").await;
    cluster.wait(40).await;
    assert_eq!(cluster.alertmanager.ended().len(), 30);
    assert_eq!(cluster.now("ALERTS").await, 0);
}

/// A group with one running total, of all series of its metric.
fn total_of_team(at: u32, name: &str, interval: &str, team: &str) -> Value {
    let mut rule = record(&format!("t{at}"), &format!("(sum(t{at}) or vector(0)) + 1"));
    rule["labels"] = json!({"team": team});
    group(&format!("{name}{at}"), interval, json!([rule]))
}

async fn assert_has_always_one_series(cluster: &Cluster, metric: &str) {
    let faults = format!("max_over_time(absent(count({metric}) == 1)[200s:100ms])");
    assert_eq!(cluster.now(&faults).await, 0, "{metric} has a gap, or two series");
}

#[tokio::test(start_paused = true)]
async fn new_labels_leave_no_gap_although_their_group_gets_other_times() {
    let renamed = ("new", "10s", "b", 120);
    let cases: [&[_]; 5] = [
        &[renamed],
        &[("old", "17s", "b", 120)],
        &[("brief", "10s", "c", 2), renamed],
        &[("new", "10s", "b", 2), ("old", "10s", "a", 120)],
        &[("new", "10s", "b", 13), ("old", "10s", "a", 13), renamed],
    ];
    for edits in cases {
        let cluster = Cluster::start(2).await;
        for &(name, interval, team, secs) in [("old", "10s", "a", 120)].iter().chain(edits) {
            let groups = (0..10).map(|at| total_of_team(at, name, interval, team));
            cluster.store("ns", &file(groups)).await;
            cluster.wait(secs).await;
        }
        println!("{edits:?}");
        for metric in (0..10).map(|at| format!("t{at}")) {
            assert_has_always_one_series(&cluster, &metric).await;
            assert_counts_on(&cluster, &metric).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_series_waits_for_no_namesake_that_has_not_replaced_it() {
    let cluster = Cluster::start(1).await;
    let editions = [
        [("edited", "a"), ("deleted", "b"), ("old", "c")],
        [("edited", "d"), ("added", "e"), ("new", "c")],
    ];
    for edition in editions {
        let groups = (0..10).flat_map(|at| {
            edition.map(|(name, team)| {
                // Only the first metric gains a rule.
                let metrics = ["r", "s"].into_iter().take(if name == "added" { 1 } else { 2 });
                let rule =
                    |metric| json!({"record": format!("{metric}{at}"), "expr": 1, "labels": {"team": team}});
                let interval = if ["c", "e"].contains(&team) { "60s" } else { "5s" };
                group(&format!("{name}{at}"), interval, metrics.map(rule).collect())
            })
        });
        cluster.store("ns", &file(groups)).await;
        cluster.wait(120).await;
    }
    assert_eq!(cluster.now("{team='a'} offset 114s").await, 0);
    assert_eq!(cluster.now("{__name__=~'s.', team='b'} offset 114s").await, 0);
}
