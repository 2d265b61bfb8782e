//! While writes fail, an alert on recorded series goes by the samples that their rules would record.

use std::sync::atomic::Ordering::Relaxed;

use serde_json::{Value, json};

use crate::{
    NONE, START_MS, between,
    cluster::Cluster,
    file, group,
    health::error_of,
    order::{alert, fail_writes},
    record,
};

#[tokio::test(start_paused = true)]
async fn an_alert_on_a_recorded_series_fires_while_writes_fail() {
    let cluster = Cluster::start(1).await;
    let rules = json!([record("level", &between(30, 1000)), alert("A", "level")]);
    cluster.store("ns", &group("g", "2s", rules).to_string()).await;
    fail_writes(&cluster, 20..90).await;
    assert!(cluster.alertmanager.is_firing("A"));
}

/// Groups that read each other, a range, a running total, a series that ends, and a rule in LogQL.
fn chained_groups() -> [Value; 2] {
    let records = json!([
        record("level", &between(60, 1000)),
        record("spike", &between(0, 70)),
        record("ticks", "(sum(ticks) or vector(0)) + 1"),
        alert("OnTotal", "ticks > 30"),
        alert("OnLater", "later"),
        record("later", &between(90, 1000)),
    ]);
    let readers = json!([
        record("count", "count_over_time(level[1m])"),
        alert("OnRange", "count >= 11"),
        alert("OnEnd", "absent(spike) and on () ticks"),
        alert("OnLines", "lines == 1"),
        {"alert": "Lasting", "expr": "{__name__=~'level|other'}", "for": "40s"},
        {"alert": "Brief", "expr": "spike", "for": "90s"},
    ]);
    [group("records", "3s", records), group("readers", "5s", readers)]
}

/// Each alert's name and start, as an Alertmanager has heard them by the end of these failing writes.
async fn starts_with_outage(seconds: std::ops::Range<i64>) -> Vec<(String, String)> {
    let cluster = Cluster::start(3).await;
    cluster.write_line(&[("app", "a")], START_MS + 80_000, "ahead of its time").await;
    let lines = json!([record("lines", r#"sum(count_over_time({app="a"}[5m]))"#)]);
    let lines = group("lines", "2s", lines).to_string();
    assert_eq!(cluster.call("POST", "/loki/api/v1/rules/ns", &lines).await.0, 202);
    cluster.store("ns", &file(chained_groups())).await;
    fail_writes(&cluster, seconds).await;
    assert_eq!(cluster.alertmanager.ended(), NONE);
    let starts = cluster.alertmanager.starts();
    cluster.wait(90).await;
    assert_eq!(cluster.alertmanager.ended(), NONE);
    starts
}

#[tokio::test(start_paused = true)]
async fn alerts_on_chains_of_rules_begin_at_the_same_times_as_with_no_outage() {
    let expected = starts_with_outage(150..150).await;
    assert_eq!(expected.len(), 6, "{expected:?}");
    assert_eq!(starts_with_outage(30..150).await, expected);
}

#[tokio::test(start_paused = true)]
async fn an_alert_on_a_source_tenants_recorded_series_fires_while_writes_fail() {
    let mut cluster = Cluster::start(1).await;
    let records = json!([record("level", &between(50, 1000))]);
    cluster.store("ns", &group("records", "5s", records).to_string()).await;
    let mut alerts = group("alerts", "5s", json!([alert("A", "level{__tenant_id__!='ops'}")]));
    alerts["source_tenants"] = json!([cluster.tenant, "ops"]);
    cluster.tenant = serde_json::from_value(json!("ops")).unwrap();
    cluster.store("ns", &alerts.to_string()).await;
    fail_writes(&cluster, 30..70).await;
    let labels = json!({"__tenant_id__": "anonymous", "alertname": "A", "tenant": "ops"});
    assert_eq!(cluster.alertmanager.firing(), [labels.to_string()]);
}

#[tokio::test(start_paused = true)]
async fn an_alert_whose_input_cannot_be_worked_out_waits_and_says_so() {
    let cluster = Cluster::start(1).await;
    let rules = |edited: &str| {
        let rules = json!([
            record("edited", edited),
            alert("OnEdited", "edited"),
            alert("Cause", &between(50, 1000)),
            record("causes", "count(ALERTS{alertname='Cause'})"),
            alert("OnAlerts", "causes"),
        ]);
        group("g", "5s", rules).to_string()
    };
    cluster.store("ns", &rules("vector(1) > 1")).await;
    cluster.wait(15).await;
    cluster.store("ns", &rules(&between(50, 1000))).await;
    cluster.wait(20).await;
    cluster.faults.writes.store(true, Relaxed);
    cluster.wait(60).await;
    assert_eq!(cluster.alertmanager.firing(), [r#"{"alertname":"Cause"}"#]);
    for name in ["OnEdited", "OnAlerts"] {
        assert!(error_of(&cluster, name).await.contains("s behind"), "{name}");
    }
    cluster.faults.writes.store(false, Relaxed);
    cluster.wait(90).await;
    assert_eq!(cluster.alertmanager.firing().len(), 3);
}
