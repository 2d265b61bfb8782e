//! A rule is right, or its health or its alerts say that it may not be.

use std::sync::atomic::Ordering::Relaxed;

use serde_json::{Value, json};

use crate::{
    NONE, START_MS, between,
    cluster::Cluster,
    group,
    order::{alert, fail_writes},
    record,
};

const UNCONFIRMED: &str = "treering_unconfirmed_since";
const CALLS: &str = "traces_spanmetrics_calls_total";

async fn rule(cluster: &Cluster, name: &str) -> Value {
    let groups = cluster.groups().await;
    let rules = groups.as_array().unwrap().iter().flat_map(|group| group["rules"].as_array());
    rules.flatten().find(|rule| rule["name"] == name).unwrap().clone()
}

/// The error of a rule, which is empty if its health is `ok`.
pub async fn error_of(cluster: &Cluster, name: &str) -> String {
    let rule = rule(cluster, name).await;
    let error = rule["lastError"].as_str().unwrap_or_default();
    assert_eq!(rule["health"], if error.is_empty() { "ok" } else { "err" }, "{rule}");
    error.into()
}

/// How many seconds a rule says that it is behind.
async fn seconds_behind(cluster: &Cluster, name: &str) -> i64 {
    let error = error_of(cluster, name).await;
    let number = error.strip_prefix("the rule is ").and_then(|rest| rest.split_once(" s behind"));
    number
        .and_then(|(number, _)| number.parse().ok())
        .unwrap_or_else(|| panic!("{name}: {error:?}"))
}

/// The second after the start since which an alert says that it is unconfirmed.
fn unconfirmed_since(cluster: &Cluster, name: &str) -> Option<i64> {
    let time: jiff::Timestamp =
        cluster.alertmanager.annotation(name, UNCONFIRMED)?.parse().unwrap();
    Some((time.as_millisecond() - START_MS) / 1000)
}

async fn with_rules_on_span_metrics() -> Cluster {
    let cluster = Cluster::start(1).await;
    let rules = json!([
        alert("Errors", &format!("sum({CALLS}) > 0")),
        alert("NoSpans", &format!("absent({CALLS})")),
        record("slow", "sum({__name__=~'traces_spanmetrics_latency_(sum|count)'})"),
        alert("Graph", "absent(traces_service_graph_request_failed_total)"),
        alert("Others", &format!("count({{job='a', __name__!='{CALLS}'}}) + {CALLS}:rate5m")),
    ]);
    cluster.store("ns", &group("g", "5s", rules).to_string()).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_rule_on_span_metrics_fails_and_pages_nobody_until_a_collector_stores_them() {
    let cluster = with_rules_on_span_metrics().await;
    cluster.wait(30).await;
    for name in ["Errors", "NoSpans", "slow", "Graph"] {
        assert!(error_of(&cluster, name).await.contains("/span-metrics"), "{name}");
    }
    assert_eq!(error_of(&cluster, "Others").await, "");
    assert_eq!(cluster.alertmanager.firing(), NONE);

    cluster.write(&[("__name__", CALLS)], &[(cluster.now_ms(), 1.0)]).await;
    cluster.wait(15).await;
    for name in ["Errors", "NoSpans", "slow"] {
        assert_eq!(error_of(&cluster, name).await, "", "{name}");
    }
    assert!(error_of(&cluster, "Graph").await.contains("traces_service_graph_"));
    assert_eq!(cluster.alertmanager.firing(), [r#"{"alertname":"Errors"}"#]);
}

#[tokio::test(start_paused = true)]
async fn the_absence_of_span_metrics_pages_if_their_collector_stopped_long_ago() {
    let cluster = with_rules_on_span_metrics().await;
    cluster.write(&[("__name__", CALLS)], &[(START_MS - 20 * 86_400_000, 1.0)]).await;
    cluster.wait(30).await;
    assert_eq!(error_of(&cluster, "NoSpans").await, "");
    assert_eq!(cluster.alertmanager.firing(), [r#"{"alertname":"NoSpans"}"#]);
}

/// The node sees just what it would if the store were down for all, and the alert still held.
#[tokio::test(start_paused = true)]
async fn a_node_that_reaches_only_the_alertmanager_says_since_when_its_alerts_are_unconfirmed() {
    let cluster = Cluster::start(1).await;
    let rules = json!([
        alert("Ended", &between(0, 60)),
        alert("Holds", "vector(1)"),
        {"alert": "Kept", "expr": between(0, 20), "keep_firing_for": "1h"},
    ]);
    cluster.store("ns", &group("g", "10s", rules).to_string()).await;
    cluster.wait(45).await;
    cluster.faults.reads.store(true, Relaxed);
    fail_writes(&cluster, 45..600).await;
    for name in ["Ended", "Holds", "Kept"] {
        assert!(cluster.alertmanager.is_firing(name), "{name}");
        let since = unconfirmed_since(&cluster, name);
        assert!(since.is_some_and(|second| (35..45).contains(&second)), "{name}: {since:?}");
    }

    cluster.faults.reads.store(false, Relaxed);
    cluster.wait(130).await;
    assert_eq!(cluster.alertmanager.ended(), [r#"{"alertname":"Ended"}"#]);
    for name in ["Ended", "Holds", "Kept"] {
        assert_eq!(unconfirmed_since(&cluster, name), None, "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_alert_that_only_an_outage_keeps_from_ending_is_marked_and_one_that_holds_is_not() {
    let cluster = Cluster::start(1).await;
    let rules = json!([alert("Ended", &between(0, 60)), alert("Holds", "vector(1)")]);
    cluster.store("ns", &group("g", "10s", rules).to_string()).await;
    fail_writes(&cluster, 30..300).await;
    let since = unconfirmed_since(&cluster, "Ended");
    assert!(since.is_some_and(|second| (50..60).contains(&second)), "{since:?}");
    assert_eq!(unconfirmed_since(&cluster, "Holds"), None);
    cluster.wait(30).await;
    assert!(error_of(&cluster, "Ended").await.contains("no alert can end"));
    cluster.wait(60).await;
    assert_eq!(error_of(&cluster, "Ended").await, "");
}

/// Until it resends, such a sender looks like one that has stopped for good.
#[tokio::test(start_paused = true)]
async fn only_keep_firing_for_outlasts_a_sender_that_resends_two_minutes_after_an_outage() {
    let cluster = Cluster::start(1).await;
    let send = async |seconds: std::ops::Range<i64>| {
        let samples = Vec::from_iter(seconds.map(|second| (START_MS + 1000 * second, 1.0)));
        cluster.write(&[("__name__", "up")], &samples).await;
    };
    send(0..20).await;
    let expr = "max_over_time(up[10s])";
    let rules =
        json!([alert("Plain", expr), {"alert": "Kept", "expr": expr, "keep_firing_for": "3m"}]);
    cluster.store("ns", &group("g", "2s", rules).to_string()).await;
    fail_writes(&cluster, 20..60).await;
    cluster.wait_until(118).await;
    assert_eq!(cluster.alertmanager.ended(), NONE);
    cluster.wait_until(180).await;
    send(20..180).await;
    assert_eq!(cluster.alertmanager.ended(), [r#"{"alertname":"Plain"}"#]);
    cluster.wait(5).await;
    assert_eq!(cluster.alertmanager.firing().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn while_writes_fail_rules_say_how_far_behind_they_are_and_keep_their_alerts_on_show() {
    let cluster = Cluster::start(1).await;
    let rules = json!([record("level", "vector(1)"), alert("High", "level")]);
    cluster.store("ns", &group("g", "2s", rules).to_string()).await;
    cluster.wait(20).await;
    cluster.faults.writes.store(true, Relaxed);
    cluster.wait(200).await;
    for name in ["level", "High"] {
        assert!((200..206).contains(&seconds_behind(&cluster, name).await), "{name}");
        assert!(error_of(&cluster, name).await.ends_with("writes are failing"), "{name}");
    }
    assert_eq!(cluster.alerts().await[0]["state"], "firing");
    cluster.faults.writes.store(false, Relaxed);
    cluster.wait(90).await;
    for name in ["level", "High"] {
        assert_eq!(error_of(&cluster, name).await, "", "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_rule_whose_samples_cannot_be_stored_is_behind_and_so_is_the_alert_that_waits_for_it() {
    let cluster = Cluster::start(1).await;
    let rules = json!([record("level", "vector(1)"), alert("High", "level < 0")]);
    cluster.store("ns", &group("g", "2s", rules).to_string()).await;
    cluster.wait(20).await;
    cluster.faults.writes_of_default_tenant.store(true, Relaxed);
    cluster.wait(100).await;
    for name in ["level", "High"] {
        assert!((96..106).contains(&seconds_behind(&cluster, name).await), "{name}");
    }
    cluster.faults.writes_of_default_tenant.store(false, Relaxed);
    cluster.wait(30).await;
    for name in ["level", "High"] {
        assert_eq!(error_of(&cluster, name).await, "", "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_no_node_evaluates_is_behind_and_a_new_one_is_unknown() {
    let cluster = Cluster::start(1).await;
    cluster.set_members(&["gone"]);
    let rules = json!([record("level", "vector(1)"), alert("High", "level")]);
    cluster.store("ns", &group("g", "10s", rules).to_string()).await;
    cluster.wait(45).await;
    assert_eq!(rule(&cluster, "level").await["health"], "unknown");
    cluster.wait(10).await;
    for name in ["level", "High"] {
        assert!(error_of(&cluster, name).await.contains("over 50 s behind"), "{name}");
    }
}

/// Each time takes three queries of 200 ms, so an hour takes far longer than a revision may wait.
#[tokio::test(start_paused = true)]
async fn a_rule_that_is_slow_to_revise_its_past_says_so_until_it_is_done() {
    let cluster = Cluster::start(1).await;
    let total = record("total", "(sum(total) or vector(0)) + (sum(load) or vector(0))");
    cluster.store("ns", &group("g", "3s", json!([total])).to_string()).await;
    cluster.wait(3000).await;
    assert_eq!(error_of(&cluster, "total").await, "");
    cluster.faults.cold_samples.store(true, Relaxed);
    cluster.write(&[("__name__", "load")], &[(START_MS + 10_000, 1.0)]).await;
    cluster.wait(450).await;
    assert!(error_of(&cluster, "total").await.contains("yet to revise"));
    assert_eq!(cluster.now("total == 100").await, 0);
    cluster.faults.cold_samples.store(false, Relaxed);
    cluster.wait(900).await;
    assert_eq!(error_of(&cluster, "total").await, "");
    assert_eq!(cluster.now("total == 100").await, 1);
}
