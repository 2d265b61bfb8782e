//! For a day, late records revise the samples of rules that have been edited, moved or deleted.

use std::collections::BTreeSet;

use rand::prelude::*;
use serde_json::{Value, json};
use treering_eval::Grid;

use crate::{START_MS, cluster::Cluster, group, record};

const HOUR: i64 = 3600;
const RECORDED: &str = "{__name__=~'early|by_pod|chained'}";

#[derive(Clone, Copy, Debug)]
enum Change {
    Expression,
    Order,
    Move,
    Deletion,
}

fn first_rules() -> Vec<Value> {
    vec![
        record("early", "sum(by_pod)"),
        record("by_pod", "sum by (pod) (load)"),
        record("chained", "2 * sum(by_pod)"),
    ]
}

async fn store(cluster: &Cluster, name: &str, rules: Vec<Value>) {
    let file = json!({"groups": [group(name, "2m", json!(rules))]});
    cluster.store("ns", &file.to_string()).await;
}

async fn make(cluster: &Cluster, change: Change) {
    let mut rules = first_rules();
    match change {
        Change::Expression => rules[1] = record("by_pod", "10 * sum by (pod) (other)"),
        Change::Order => rules.swap(0, 1),
        Change::Move => return store(cluster, "renamed", rules).await,
        Change::Deletion => {
            return assert_eq!(cluster.call("DELETE", "/config/v1/rules/ns", "").await.0, 202);
        }
    }
    store(cluster, "g", rules).await;
}

/// Samples of the first 20 minutes.
async fn send(cluster: &Cluster, pod: &str) {
    let samples = Vec::from_iter((0..20).map(|minute| (START_MS + minute * 60_000, minute as f64)));
    for name in ["load", "other"] {
        cluster.write(&[("__name__", name), ("pod", pod)], &samples).await;
    }
}

/// What the rules show at each half minute, if pod `b` sends so many hours late.
async fn history(change: Change, late_hours: i64, is_moving: bool) -> BTreeSet<String> {
    let mut cluster = Cluster::start(1).await;
    send(&cluster, "a").await;
    if late_hours == 0 {
        send(&cluster, "b").await;
    }
    store(&cluster, "g", first_rules()).await;
    cluster.wait_until(600).await;
    make(&cluster, change).await;
    cluster.wait_until(HOUR * late_hours.max(1)).await;
    if late_hours > 0 {
        send_late(&mut cluster, is_moving).await;
    }
    shown(&cluster).await
}

/// Sends the samples of pod `b`, perhaps between two evaluators, and waits for the revisions.
async fn send_late(cluster: &mut Cluster, is_moving: bool) {
    // Storing a group lets the catalog forget what is old in that group's object.
    for name in 0..100 {
        cluster.store("others", &group(&name.to_string(), "1h", json!([])).to_string()).await;
    }
    if is_moving {
        cluster.stop("a");
    }
    send(cluster, "b").await;
    if is_moving {
        cluster.start_node("a");
    }
    cluster.wait(1800).await;
}

async fn shown(cluster: &Cluster) -> BTreeSet<String> {
    let times = Grid { start: START_MS, step: 30_000, len: 60 };
    let mut shown = BTreeSet::new();
    for (step, found) in cluster.ask_steps(RECORDED, times, 300_000).await.into_iter().enumerate() {
        let series = found.unwrap().into_iter();
        shown.extend(series.map(|(labels, value)| format!("{step}: {labels} {value}")));
    }
    shown
}

async fn assert_late_is_as_punctual(change: Change) {
    let punctual = history(change, 0, false).await;
    assert!(punctual.iter().any(|sample| sample.contains(r#"pod="b""#)), "{punctual:?}");
    for (hours, is_moving) in [(2, false), (2, true), (23, true)] {
        let late = history(change, hours, is_moving).await;
        let wrong = Vec::from_iter(late.symmetric_difference(&punctual));
        assert!(wrong.is_empty(), "{hours} hours late, moving: {is_moving}: {wrong:#?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_record_revises_a_rules_former_expression() {
    assert_late_is_as_punctual(Change::Expression).await;
}

#[tokio::test(start_paused = true)]
async fn a_late_record_revises_rules_in_their_former_order() {
    assert_late_is_as_punctual(Change::Order).await;
}

#[tokio::test(start_paused = true)]
async fn a_late_record_revises_a_group_that_has_been_renamed() {
    assert_late_is_as_punctual(Change::Move).await;
}

#[tokio::test(start_paused = true)]
async fn a_late_record_revises_a_group_that_has_been_deleted() {
    assert_late_is_as_punctual(Change::Deletion).await;
}

#[tokio::test(start_paused = true)]
async fn a_group_with_too_many_former_rules_takes_no_new_recording_rule_until_they_are_old() {
    let mut cluster = Cluster::start(1).await;
    let numbered = |number: usize| record("number", &format!("vector({number})"));
    for number in 0..=500 {
        store(&cluster, "g", vec![numbered(number)]).await;
    }
    let refused = group("g", "2m", json!([numbered(501)])).to_string();
    let (status, reply) = cluster.call("POST", "/config/v1/rules/ns", &refused).await;
    assert!(status == 422 && reply.contains("500 times"), "{status} {reply}");
    store(&cluster, "g", vec![numbered(500), json!({"alert": "A", "expr": "up"})]).await;
    store(&cluster, "g", Vec::new()).await;
    cluster.stop("a");
    cluster.wait(26 * HOUR as u64).await;
    cluster.start_node("a");
    store(&cluster, "g", vec![numbered(501)]).await;
}

/// What the rules show after random edits, if pod `b` sends in time or hours late.
async fn history_of_edits(seed: u64, is_late: bool) -> BTreeSet<String> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut cluster = Cluster::start(1).await;
    send(&cluster, "a").await;
    if !is_late {
        send(&cluster, "b").await;
    }
    for edit in 0..5 {
        let mut rules = first_rules();
        let factor = random.random_range(1..3);
        let input = ["load", "other"].choose(&mut random).unwrap();
        rules[1] = record("by_pod", &format!("{factor} * sum by (pod) ({input})"));
        if random.random() {
            rules[2] = record("chained", "(sum(chained) or vector(0)) + sum(load)");
        }
        rules.shuffle(&mut random);
        rules.truncate(if edit == 4 { 0 } else { random.random_range(2..4) });
        let name = ["g", "g", "renamed"].choose(&mut random).unwrap();
        let interval = ["1m", "2m"].choose(&mut random).unwrap();
        cluster.wait_until(edit * 240 + random.random_range(0..200)).await;
        cluster
            .store("ns", &json!({"groups": [group(name, interval, json!(rules))]}).to_string())
            .await;
    }
    cluster.wait_until(HOUR * random.random_range(2..6)).await;
    if is_late {
        send_late(&mut cluster, random.random()).await;
    }
    shown(&cluster).await
}

#[tokio::test(start_paused = true)]
async fn after_random_edits_a_late_record_gives_the_same_samples_as_a_punctual_one() {
    for seed in 0..6 {
        let punctual = history_of_edits(seed, false).await;
        let late = history_of_edits(seed, true).await;
        let wrong = Vec::from_iter(late.symmetric_difference(&punctual));
        assert!(wrong.is_empty(), "seed {seed}: {wrong:#?}");
    }
}

/// An import asks this, so as not to copy another cluster's samples over those of these rules.
#[tokio::test(start_paused = true)]
async fn no_change_hides_since_when_a_metric_has_been_recorded() {
    for change in [Change::Expression, Change::Order, Change::Move, Change::Deletion] {
        let cluster = Cluster::start(1).await;
        let first_ms = async || {
            let (_, reply) = cluster.call("GET", "/api/v1/status/rule-outputs", "").await;
            let reply: Value = serde_json::from_str(&reply).unwrap();
            let outputs = reply["data"]["outputs"].as_array().unwrap().iter();
            let of_metric = outputs.filter(|output| output["record"] == "by_pod");
            of_metric.map(|output| output["first_ms"].as_i64().unwrap()).min()
        };
        store(&cluster, "g", first_rules()).await;
        let before = first_ms().await.unwrap();
        cluster.wait_until(600).await;
        make(&cluster, change).await;
        assert_eq!(first_ms().await, Some(before), "{change:?}");
    }
}
