//! Floods of series that fill every writer to the default limits, and then the loss of one.

use rustix::process::Signal;
use serde_json::Value;

use crate::{
    harness::{Cluster, counter, eventually, get_json, now_millis, signal},
    senders::{count_all_signals, deliver, remote_write, series, write_all_signals},
};

/// Of one tenant on a writer of 384 MiB that has a peer.
const DEFAULT_LIMIT: u64 = 384 << 10;
const METRICS: u64 = 2000;
const SERIES_PER_REQUEST: u64 = 8000;

/// Sends new series until every writer refuses them, and returns the last refusal.
fn flood(url: &str, tenant: &str) -> String {
    let mut refusals = (0..).filter_map(|request| {
        let numbers = request * SERIES_PER_REQUEST..(request + 1) * SERIES_PER_REQUEST;
        let new_series = numbers.map(|number| {
            let name = format!("m{}", number % METRICS);
            let pod = (number / METRICS).to_string();
            series(&[("__name__", &name), ("pod", &pod)], &[(now_millis(), 1.0)])
        });
        let write = remote_write(url, new_series.collect()).header("x-scope-orgid", tenant);
        let (status, text) = deliver(write);
        (status == 400).then_some(text)
    });
    // Writers fill at about the same pace.
    refusals.nth(20).expect("the requests never end")
}

fn has_warm_standbys(cluster: &Cluster) -> bool {
    let status = get_json(cluster.url(0), "/admin/status", &[]);
    let is_warm =
        |database: &Value| database["standby"].is_string() && database["is_standby_cold"] == false;
    let newest = status["epochs"].as_array().and_then(|epochs| epochs.last());
    newest
        .and_then(|epoch| epoch["databases"].as_array())
        .is_some_and(|all| all.iter().all(is_warm))
        && cluster.nodes.iter().all(|node| counter(&node.url, "treering_cold_standbys") == 0)
}

#[test]
fn writers_that_are_full_of_series_keep_their_standbys_and_survive_a_loss() {
    let cluster = Cluster::start(2, &[("TREERING_MEMORY", "384MiB")]);
    let url = cluster.url(0);
    eventually("standbys", || has_warm_standbys(&cluster).then_some(()));

    let refusal = flood(url, "first");
    let (_, rest) = refusal.split_once("is at its limit of ").expect(&refusal);
    let admitted: u64 = rest.split(' ').next().unwrap().parse().unwrap();
    // A writer's databases admit their parts of one request at the same time.
    assert!(admitted.abs_diff(DEFAULT_LIMIT) <= SERIES_PER_REQUEST, "{refusal}");
    let refusal = flood(url, "second");
    assert!(refusal.contains("a writer's memory is full of active series"), "{refusal}");
    eventually("warm standbys", || has_warm_standbys(&cluster).then_some(()));

    signal(cluster.nodes[1].pid, Signal::KILL);
    let now = now_millis();
    write_all_signals(url, 0..100, now);
    assert_eq!(count_all_signals(url, now), [100; 3]);
}
