//! What recording rules store: every time once, and an end only for what has ended.

use std::{sync::atomic::Ordering::Relaxed, time::Instant};

use serde_json::json;
use treering_metrics::STALE_NAN;

use crate::{between, cluster::Cluster, steps};

#[tokio::test(start_paused = true)]
async fn a_stall_of_writes_leaves_no_hole_in_a_rule_that_reads_another() {
    let cluster = Cluster::start(1).await;
    let rules = "[{record: first, expr: time()}, {record: second, expr: sum(first)}]";
    cluster.store("ns", &format!("{{name: g, interval: 5s, rules: {rules}}}")).await;
    cluster.wait(30).await;
    cluster.faults.writes.store(true, Relaxed);
    cluster.wait(12).await;
    cluster.faults.writes.store(false, Relaxed);
    cluster.wait(30).await;
    let second = cluster.samples("second").await;
    assert!(second.len() > 10 && steps(&second) == [5000], "{second:?}");
    assert!(second.iter().all(|&(millis, value)| value == millis as f64 / 1000.0), "{second:?}");
}

#[tokio::test(start_paused = true)]
async fn a_successor_ends_a_series_whose_source_ended_before_it_was_last_recorded() {
    let mut cluster = Cluster::start(2).await;
    cluster.write_pods(2).await;
    cluster.store("ns", "{name: g, interval: 30s, rules: [{record: copy, expr: up}]}").await;
    while cluster.groups().await[0]["evaluator"] == "" {
        cluster.wait(1).await;
    }
    let last = cluster.samples("copy").await[0].0;
    cluster.write(&[("__name__", "up"), ("pod", "0")], &[(last - 2000, STALE_NAN)]).await;
    let evaluator = cluster.groups().await[0]["evaluator"].take();
    cluster.kill(evaluator.as_str().unwrap(), 0).await;
    cluster.wait(45).await;
    assert_eq!(cluster.now("copy").await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_group_whose_first_checkpoint_was_never_stored_leaves_out_no_time() {
    let cluster = Cluster::start(1).await;
    cluster.set_members(&[]);
    let created = cluster.now_ms();
    cluster.store("ns", "{name: g, interval: 5s, rules: [{record: clock, expr: time()}]}").await;
    cluster.wait(40).await;
    cluster.set_members(&["a"]);
    cluster.wait(20).await;
    let clock = cluster.samples("clock").await;
    assert!(clock[0].0 - created < 5000 && steps(&clock) == [5000], "{clock:?}");
}

#[tokio::test(start_paused = true)]
async fn a_series_that_passes_to_a_later_rule_keeps_every_value() {
    let cluster = Cluster::start(1).await;
    let rules = json!([
        {"record": "relay", "expr": between(-9999, 30)},
        {"record": "reader", "expr": "relay"},
        {"record": "relay", "expr": between(30, 9999)},
    ]);
    cluster.store("ns", &json!({"name": "g", "interval": "5s", "rules": rules}).to_string()).await;
    cluster.wait(60).await;
    let relay = cluster.samples("relay").await;
    assert!(relay.len() > 8 && steps(&relay) == [5000], "{relay:?}");
}

#[tokio::test(start_paused = true)]
async fn a_series_past_the_limit_on_labels_is_refused_alone() {
    let cluster = Cluster::start(1).await;
    let labels: serde_json::Map<_, _> = (0..128).map(|n| (format!("l{n}"), json!("x"))).collect();
    let rules = json!([
        {"record": "wide", "expr": "vector(1)", "labels": labels},
        {"record": "narrow", "expr": "vector(1)"},
    ]);
    cluster.store("ns", &json!({"name": "g", "interval": "1s", "rules": rules}).to_string()).await;
    cluster.wait(10).await;
    assert_eq!([cluster.now("wide").await, cluster.now("narrow").await], [0, 1]);
    let error = cluster.groups().await[0]["rules"][0]["lastError"].take();
    assert!(error.as_str().unwrap().contains("128 labels"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn rules_that_share_a_name_cost_no_more_to_list_than_others() {
    let mut took = Vec::new();
    for is_shared in [false, true] {
        let cluster = Cluster::start(1).await;
        cluster.set_members(&[]);
        let name = |number| if is_shared { "r".into() } else { format!("r{number}") };
        let rules = Vec::from_iter((0..15_000).map(|n| json!({"record": name(n), "expr": "1"})));
        cluster.store("ns", &json!({"name": "g", "rules": rules}).to_string()).await;
        let started = Instant::now();
        assert_eq!(cluster.groups().await[0]["rules"].as_array().unwrap().len(), 15_000);
        took.push(started.elapsed());
    }
    assert!(took[1] < 10 * took[0] + std::time::Duration::from_secs(1), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn the_wait_for_senders_takes_nothing_from_the_sixty_times_that_are_made_up_for() {
    let cluster = Cluster::start(1).await;
    cluster.store("ns", "{name: g, interval: 1s, rules: [{record: clock, expr: time()}]}").await;
    cluster.wait(20).await;
    cluster.faults.writes.store(true, Relaxed);
    cluster.wait(57).await;
    cluster.faults.writes.store(false, Relaxed);
    cluster.wait(150).await;
    assert_eq!(steps(&cluster.samples("clock").await), [1000]);
}

#[tokio::test(start_paused = true)]
async fn a_deleted_group_ends_although_its_evaluator_stopped_between_samples_and_checkpoint() {
    let mut cluster = Cluster::start(2).await;
    cluster.set_members(&["a"]);
    cluster.store("ns", "{name: g, interval: 2s, rules: [{record: clock, expr: time()}]}").await;
    cluster.wait(22).await;
    // This goes to the other node, so the evaluator does not know of it yet.
    assert_eq!(cluster.call("DELETE", "/config/v1/rules/ns", "").await.0, 202);
    let deleted = cluster.now_ms();
    while cluster.samples("clock").await.last().unwrap().0 < deleted {
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    cluster.stop("a");
    cluster.set_members(&["b"]);
    cluster.wait(30).await;
    assert_eq!(cluster.now("clock").await, 0);
}
