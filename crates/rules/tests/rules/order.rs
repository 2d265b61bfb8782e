//! Alerts go as if one loop ran each group's rules in order, through edits and outages.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use serde_json::{Value, json};
use tokio::time::timeout;

use crate::{NONE, START_MS, between, cluster::Cluster, file, group, record, steps};

pub fn alert(name: &str, expr: &str) -> Value {
    json!({"alert": name, "expr": expr})
}

#[tokio::test(start_paused = true)]
async fn a_new_rule_in_a_slow_group_keeps_back_no_alert() {
    let cluster = Cluster::start(1).await;
    let fast = json!([
        {"record": "errors", "expr": between(1220, 2000), "labels": {"team": "api"}},
        alert("OnRecorded", "errors"),
        alert("OnAlerts", &format!("{} unless on () ALERTS{{alertname='Disk'}}", between(1220, 2000))),
    ]);
    cluster
        .store("ns", &group("slow", "20m", json!([alert("Disk", "disk > 90")])).to_string())
        .await;
    cluster.wait_until(1200).await;
    cluster.store("ns", &group("fast", "2s", fast).to_string()).await;
    let slow = json!([alert("Disk", "disk > 95"), record("errors", "batch_errors")]);
    cluster.store("ns", &group("slow", "20m", slow).to_string()).await;
    cluster.wait_until(1230).await;
    assert_eq!(cluster.alertmanager.firing().len(), 2);
}

/// Each group records a metric, and has an alert on it that always holds, and one that never does.
fn steady_groups(prefix: &str, interval: &str, metric: &str) -> String {
    file((0..20).map(|n| {
        let rules = json!([
            record(&format!("{metric}{n}"), "vector(1)"),
            alert(&format!("Holds{n}"), &format!("{metric}{n}")),
            alert(&format!("Absent{n}"), &format!("absent({metric}{n})")),
        ]);
        group(&format!("{prefix}{n}"), interval, rules)
    }))
}

async fn assert_steady(cluster: &Cluster) {
    assert_eq!(cluster.alertmanager.ended(), NONE);
    assert_eq!(cluster.alertmanager.state.lock().fired.len(), 20);
    assert_eq!(cluster.samples("ALERTS{alertname=~'Absent.*'}").await, []);
}

#[tokio::test(start_paused = true)]
async fn renaming_a_recorded_metric_changes_no_alert() {
    let cluster = Cluster::start(3).await;
    for edit in 0..4 {
        cluster.store("ns", &steady_groups("g", "10s", &format!("v{edit}:"))).await;
        cluster.wait(33).await;
    }
    assert_steady(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn renaming_a_slow_group_changes_no_alert() {
    let cluster = Cluster::start(1).await;
    for prefix in ["old", "new", "newer"] {
        cluster.store("ns", &steady_groups(prefix, "10m", "slow")).await;
        cluster.wait(620).await;
    }
    assert_steady(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn a_rule_sees_nothing_that_a_later_one_gives_at_the_same_time() {
    let mut cluster = Cluster::start(1).await;
    let versions = Vec::from_iter((0..6).map(|n| (START_MS + 30_000 * n, n as f64)));
    cluster.write(&[("__name__", "version")], &versions).await;
    let rules = json!([
        alert("Changed", "version != last"),
        record("changed", "version != last"),
        {"record": "both", "expr": "version", "labels": {"place": "before"}},
        alert("Apart", "max(both) != min(both)"),
        {"record": "both", "expr": "version", "labels": {"place": "after"}},
        alert("Many", "count_over_time(last[15s]) > 2"),
        record("last", "version"),
    ]);
    cluster.store("ns", &group("g", "5s", rules).to_string()).await;
    cluster.wait(80).await;
    cluster.restart("a", 30).await;
    cluster.wait(120).await;
    for series in ["ALERTS{alertname='Changed'}", "changed", "ALERTS{alertname='Apart'}"] {
        assert_eq!(cluster.samples(series).await.len(), 5, "{series}");
    }
    assert_eq!(cluster.samples("ALERTS{alertname='Many'}").await, []);
}

/// Runs one rule every second, with the only node down for some of the first 150.
async fn through_an_outage(rule: Value, down: std::ops::Range<u64>) -> Cluster {
    let mut cluster = Cluster::start(1).await;
    cluster.store("ns", &group("g", "1s", json!([rule])).to_string()).await;
    cluster.wait(down.start).await;
    cluster.restart("a", down.end - down.start).await;
    cluster.wait_until(150).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn two_spikes_around_an_outage_do_not_add_up_to_a_for() {
    for down in [13..33, 13..62] {
        let expr = format!("{} or {}", between(6, 16), between(60, 75));
        let cluster =
            through_an_outage(json!({"alert": "A", "expr": expr, "for": "45s"}), down).await;
        assert_eq!(cluster.alertmanager.state.lock().fired.len(), 0);
        assert_eq!(cluster.samples("ALERTS{alertstate='pending'}").await.len(), 25);
    }
}

#[tokio::test(start_paused = true)]
async fn an_alert_that_lapses_and_returns_after_an_outage_is_pending_again() {
    let expr = format!("{} or {}", between(0, 46), between(54, 1000));
    let cluster =
        through_an_outage(json!({"alert": "A", "expr": expr, "for": "10s"}), 20..36).await;
    assert_eq!(cluster.samples("ALERTS{alertstate='pending'}").await.len(), 20);
    assert!(cluster.alertmanager.is_firing("A"));
}

#[tokio::test(start_paused = true)]
async fn an_alert_that_reads_itself_holds_through_an_outage() {
    for selector in ["ALERTS{alertname='Hot'}", "{alertname='Hot', alertstate='firing'}"] {
        let expr = format!("{} or vector(1) and on () {selector}", between(34, 42));
        let cluster = through_an_outage(alert("Hot", &expr), 10..25).await;
        assert_eq!(cluster.alertmanager.ended(), NONE);
        assert!(cluster.alertmanager.is_firing("Hot"));
    }
}

#[tokio::test(start_paused = true)]
async fn each_of_many_alerts_may_make_a_query_in_its_template() {
    let cluster = Cluster::start(1).await;
    cluster.write_pods(150).await;
    let copy = r#"{{ printf "up{pod='%s'}" $labels.pod | query | first | value }}"#;
    let rule = json!({"alert": "Down", "expr": "up == 0", "labels": {"copy": copy}});
    cluster.store("ns", &group("g", "10s", json!([rule])).to_string()).await;
    cluster.wait(25).await;
    assert_eq!(cluster.now("ALERTS{copy='0'}").await, 150);
}

#[tokio::test(start_paused = true)]
async fn a_rename_whose_node_fails_at_any_point_leaves_no_gap_and_doubles_nothing() {
    for (tenths, is_retried) in (0..14).flat_map(|tenths| [(tenths, true), (tenths, false)]) {
        let mut cluster = Cluster::start(1).await;
        let rules = json!([record("beat", "vector(1)"), alert("On", "vector(1)")]);
        let [old, new] = ["old", "new"].map(|name| file([group(name, "10s", rules.clone())]));
        cluster.store("ns", &old).await;
        cluster.wait(21).await;
        cluster.delay_rules(Duration::from_millis(100));
        _ = timeout(Duration::from_millis(100 * tenths + 50), cluster.store("ns", &new)).await;
        cluster.restart("a", 0).await;
        cluster.wait(45).await;
        if is_retried {
            cluster.store("ns", &new).await;
        }
        cluster.wait_until(100).await;
        let beat = cluster.samples("beat").await;
        let is_whole =
            (9..=11).contains(&beat.len()) && steps(&beat).iter().all(|&step| step < 20_000);
        assert!(is_whole, "after {tenths} requests: {beat:?}");
        assert_eq!(cluster.alertmanager.ended(), NONE, "after {tenths} requests");
    }
}

#[tokio::test(start_paused = true)]
async fn an_alert_that_was_sent_in_an_outage_and_has_ended_stays_so_after_a_restart() {
    let mut cluster = Cluster::start(1).await;
    cluster.store("ns", &group("g", "2s", json!([alert("A", &between(30, 50))])).to_string()).await;
    fail_writes(&cluster, 20..60).await;
    assert!(cluster.alertmanager.is_firing("A"));
    cluster.wait_until(130).await;
    cluster.restart("a", 0).await;
    for _ in 0..120 {
        assert_eq!(cluster.alertmanager.firing(), NONE);
        cluster.wait(1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_successor_repeats_no_old_end_of_an_alert_that_fired_again_with_no_checkpoint() {
    for (hold, refuses_lists) in [("0s", false), ("0s", true), ("20s", false)] {
        let mut cluster = Cluster::start(1).await;
        // The selector lets the first evaluation after the restart be slow.
        let expr = format!("{} or {} or up", between(0, 40), between(70, 200));
        let rules = json!([{"alert": "A", "expr": expr, "for": hold}]);
        cluster.store("ns", &group("g", "10s", rules).to_string()).await;
        cluster.wait(60).await;
        assert_eq!(cluster.alertmanager.ended().len(), 1);
        cluster.alertmanager.state.lock().refuses_lists = refuses_lists;
        cluster.faults.skipped_lines.store(true, Relaxed);
        cluster.wait_until(105).await;
        // The mock has noted again that the alert had ended when it came back.
        let ended = cluster.alertmanager.ended();
        cluster.faults.cold_samples.store(true, Relaxed);
        cluster.restart("a", 0).await;
        cluster.faults.skipped_lines.store(false, Relaxed);
        cluster.wait_until(190).await;
        assert_eq!(cluster.alertmanager.ended(), ended, "{hold} {refuses_lists}");
        assert!(cluster.alertmanager.is_firing("A"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_successor_sends_an_end_that_never_arrived_once_it_has_evaluated_the_rule() {
    let mut cluster = Cluster::start(1).await;
    cluster.store("ns", &group("g", "10s", json!([alert("A", &between(0, 40))])).to_string()).await;
    cluster.wait(35).await;
    cluster.alertmanager.state.lock().is_down = true;
    cluster.wait(25).await;
    cluster.restart("a", 0).await;
    cluster.alertmanager.state.lock().is_down = false;
    assert!(cluster.alertmanager.is_firing("A"));
    cluster.wait(12).await;
    assert_eq!(cluster.alertmanager.firing(), NONE);
}

#[tokio::test(start_paused = true)]
async fn an_alert_that_fired_with_no_checkpoint_outlasts_the_settling_of_earlier_times() {
    let cluster = Cluster::start(2).await;
    cluster.set_members(&["a"]);
    // Pinned to `end()`, the rule settles one time with each query.
    let expr = format!("{} or up @ end()", between(0, 50));
    let rules = json!([{"alert": "A", "expr": expr, "for": "40s", "keep_firing_for": "5m"}]);
    cluster.store("ns", &group("g", "2s", rules).to_string()).await;
    cluster.wait(20).await;
    cluster.faults.skipped_lines.store(true, Relaxed);
    cluster.wait(40).await;
    assert!(cluster.alertmanager.is_firing("A"));
    cluster.faults.cold_samples.store(true, Relaxed);
    cluster.set_members(&["b"]);
    cluster.wait(1).await;
    cluster.faults.skipped_lines.store(false, Relaxed);
    cluster.wait(60).await;
    assert_eq!(cluster.alertmanager.ended(), NONE);
    assert!(cluster.alertmanager.is_firing("A"));
}

pub async fn fail_writes(cluster: &Cluster, seconds: std::ops::Range<i64>) {
    for (second, fails) in [(seconds.start, true), (seconds.end, false)] {
        cluster.wait_until(second).await;
        cluster.faults.writes.store(fails, Relaxed);
    }
}

#[tokio::test(start_paused = true)]
async fn recording_rules_see_an_alert_in_its_turn() {
    let cluster = Cluster::start(3).await;
    let count = r#"count(ALERTS{alertname="Down"}) or vector(0)"#;
    let rules = json!([
        record("phase", "time() % 10"),
        record("before", count),
        alert("Down", "phase < 4"),
        record("after", count),
        alert("MoreDown", "after > after offset 2s"),
    ]);
    cluster.store("ns", &group("g", "2s", rules).to_string()).await;
    cluster.wait(120).await;
    for rises in [r#"ALERTS{alertname="MoreDown"}[1m]"#, "(after > before)[1m:2s]"] {
        let text = format!("count_over_time({rises} offset 30s) == 6");
        assert_eq!(cluster.now(&text).await, 1, "{rises}");
    }
}
