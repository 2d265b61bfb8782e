//! An evaluator records by the old definition until it learns of an edit, and then withdraws those
//! samples. The newest sample of the series may then be older than one that an alert has read.

use itertools::iproduct;
use serde_json::json;

use crate::{START_MS, cluster::Cluster, file, group, record};

#[derive(Debug)]
struct Edit {
    second: i64,
    /// The recording rule's new group.
    recorder: &'static str,
    /// The alert's new threshold.
    threshold: &'static str,
}

/// The states that Alertmanager shows of an alert, when an edit takes its input from a 1 s to a 15 s
/// interval and its condition changes 5 s later.
async fn states_around(edit: &Edit, comparison: &str) -> Vec<bool> {
    let cluster = Cluster::start(2).await;
    cluster.set_members(&["a"]);
    let change = START_MS / 1000 + edit.second + 5;
    let level = record("level", &format!("vector(time() {comparison} bool {change})"));
    let rules = |recorder: &str, interval: &str, threshold: &str| {
        let alert = json!({"alert": "A", "expr": format!("level > {threshold}")});
        file([group(recorder, interval, json!([level])), group("alerts", "1s", json!([alert]))])
    };
    // Requests go to each node in turn, so `b` takes the edit. Node `a` polls every tenth second.
    cluster.store("ns", &rules("records", "1s", "0")).await;
    cluster.wait_until(edit.second).await;
    cluster.store("ns", &rules(edit.recorder, "15s", edit.threshold)).await;
    let mut states = Vec::new();
    for second in edit.second..edit.second + 45 {
        cluster.wait_until(second).await;
        states.push(cluster.alertmanager.is_firing("A"));
    }
    states.dedup();
    states
}

async fn check_edits(comparison: &str, expected: [bool; 2]) {
    let mut wrong = Vec::new();
    // After one of these seconds, the new rule's first time comes before the condition changes.
    for (second, recorder, threshold) in iproduct!([21, 31, 41], ["records", "moved"], ["0", "0.5"])
    {
        let edit = Edit { second, recorder, threshold };
        let states = states_around(&edit, comparison).await;
        if states != expected {
            wrong.push(format!("{edit:?}: {states:?}"));
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[tokio::test(start_paused = true)]
async fn an_ended_alert_does_not_fire_again_when_an_edit_withdraws_its_newest_input() {
    check_edits("<", [true, false]).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_alert_does_not_end_when_an_edit_withdraws_its_newest_input() {
    check_edits(">", [false, true]).await;
}
