//! A lost file fails the rules that need it, and keeps back no other.

use serde_json::json;
use treering_core::Signal;

use crate::{START_MS, between, cluster::Cluster, group};

#[tokio::test(start_paused = true)]
async fn rules_that_need_a_lost_file_hold_their_group_no_longer_than_one_of_them() {
    let cluster = Cluster::start(1).await;
    let long = (0..20).map(|n| json!({"record": format!("r{n}"), "expr": "rate(x[2d])"}));
    let alerts = [("Soon", 30), ("Later", 150)]
        .map(|(name, from)| json!({"alert": name, "expr": between(from, 1000)}));
    cluster.store("ns", &group("g", "10s", long.chain(alerts).collect()).to_string()).await;
    cluster.wait(20).await;
    *cluster.faults.lost.lock() = Some((Signal::Metrics, START_MS - 3_600_000));
    cluster.wait(100).await;
    assert!(cluster.alertmanager.is_firing("Soon"));
    cluster.wait(60).await;
    assert!(cluster.alertmanager.is_firing("Later"));
    assert_eq!(cluster.groups().await[0]["rules"][19]["lastError"], "object x is missing");
}

#[tokio::test(start_paused = true)]
async fn a_lost_file_of_lines_stops_no_group() {
    let mut cluster = Cluster::start(1).await;
    let rules = |name| json!([{"alert": name, "expr": between(100, 1000)}]);
    cluster.store("ns", &group("old", "2s", rules("Old")).to_string()).await;
    cluster.wait(100).await;
    cluster.stop("a");
    *cluster.faults.lost.lock() = Some((Signal::Logs, START_MS + 10_000));
    cluster.start_node("a");
    cluster.store("ns", &group("new", "2s", rules("New")).to_string()).await;
    cluster.wait(8).await;
    assert!(cluster.alertmanager.is_firing("New"));
    cluster.wait(50).await;
    assert!(cluster.alertmanager.is_firing("Old"));
}
