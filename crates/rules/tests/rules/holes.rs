//! A recording rule leaves out no time, or its health names the hole.

use std::sync::atomic::Ordering::Relaxed;

use serde_json::json;
use treering_core::Signal;

use crate::{START_MS, cluster::Cluster, group, health::error_of, record, steps};

async fn store_clock(cluster: &Cluster, interval: &str, offset: &str) {
    let mut rules = group("g", interval, json!([record("clock", "vector(time())")]));
    rules["query_offset"] = offset.into();
    cluster.store("ns", &rules.to_string()).await;
}

/// The distances between the samples of the last day.
async fn steps_of_clock(cluster: &Cluster) -> Vec<i64> {
    steps(&cluster.samples_within("clock", "1d").await)
}

#[tokio::test(start_paused = true)]
async fn times_that_the_series_limit_refused_are_recorded_once_there_is_room() {
    for restarts in [false, true] {
        let mut cluster = Cluster::start(1).await;
        store_clock(&cluster, "1m", "0s").await;
        cluster.wait(120).await;
        cluster.faults.series_limit_before_ms.store(i64::MAX, Relaxed);
        // For longer than a new evaluator goes back by itself.
        cluster.wait(5000).await;
        assert!(error_of(&cluster, "clock").await.contains("series_limit"));
        if restarts {
            cluster.restart("a", 5).await;
        }
        cluster.faults.series_limit_before_ms.store(0, Relaxed);
        cluster.wait(500).await;
        assert_eq!(steps_of_clock(&cluster).await, [60_000], "{restarts}");
        assert_eq!(error_of(&cluster, "clock").await, "");
    }
}

#[tokio::test(start_paused = true)]
async fn times_that_are_refused_while_the_present_is_stored_are_named_until_they_are_recorded() {
    let cluster = Cluster::start(1).await;
    store_clock(&cluster, "10s", "0s").await;
    cluster.wait(30).await;
    cluster.faults.series_limit_before_ms.store(START_MS + 90_000, Relaxed);
    cluster.wait(300).await;
    let error = error_of(&cluster, "clock").await;
    assert!(error.contains("from 2027-01-15T08:00:") && error.contains("series_limit"), "{error}");
    cluster.faults.series_limit_before_ms.store(0, Relaxed);
    cluster.wait(600).await;
    assert_eq!(steps_of_clock(&cluster).await, [10_000]);
    assert_eq!(error_of(&cluster, "clock").await, "");
}

#[tokio::test(start_paused = true)]
async fn a_revision_whose_query_passes_a_limit_is_made_later() {
    let cluster = Cluster::start(1).await;
    let rules = group("g", "10s", json!([record("copy", "max_over_time(raw[1h])")]));
    cluster.write(&[("__name__", "raw")], &[(START_MS, 1.0)]).await;
    cluster.store("ns", &rules.to_string()).await;
    cluster.wait(100).await;
    *cluster.faults.too_large.lock() = Some((Signal::Metrics, START_MS - 3_550_000));
    cluster.write(&[("__name__", "raw")], &[(START_MS + 1, 2.0)]).await;
    cluster.wait(200).await;
    assert!(error_of(&cluster, "copy").await.contains("--query-memory"));
    *cluster.faults.too_large.lock() = None;
    cluster.wait(600).await;
    assert!(cluster.samples("copy").await.iter().all(|sample| sample.1 == 2.0));
    assert_eq!(error_of(&cluster, "copy").await, "");
}

#[tokio::test(start_paused = true)]
async fn a_shorter_offset_leaves_out_no_time() {
    for stops in [false, true] {
        let mut cluster = Cluster::start(1).await;
        store_clock(&cluster, "1m", "150m").await;
        cluster.wait(200).await;
        store_clock(&cluster, "1m", "0s").await;
        if stops {
            cluster.restart("a", 30).await;
        }
        cluster.wait(200).await;
        let all = steps_of_clock(&cluster).await;
        assert!(all.len() <= 3 && all.iter().all(|&step| step <= 120_000), "{stops}: {all:?}");
        assert_eq!(error_of(&cluster, "clock").await, "");
    }
}

#[tokio::test(start_paused = true)]
async fn times_that_are_too_old_to_be_backfilled_are_named_by_each_evaluator() {
    let mut cluster = Cluster::start(1).await;
    store_clock(&cluster, "1m", "6h").await;
    cluster.wait(200).await;
    store_clock(&cluster, "1m", "0s").await;
    for _ in 0..2 {
        cluster.wait(200).await;
        let error = error_of(&cluster, "clock").await;
        assert!(error.contains("from 2027-01-15T02:0") && error.contains("too old"), "{error}");
        cluster.restart("a", 5).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_stop_that_outlasts_the_backfill_is_filled_as_far_as_that_goes_and_named() {
    let mut cluster = Cluster::start(1).await;
    store_clock(&cluster, "10s", "0s").await;
    cluster.wait(60).await;
    cluster.restart("a", 6000).await;
    cluster.wait(60).await;
    let samples = cluster.samples_within("clock", "1d").await;
    let resumed = samples.iter().find(|sample| sample.0 > START_MS + 60_000).unwrap();
    assert!(resumed.0 < START_MS + 1_000_000, "{resumed:?}");
    let error = error_of(&cluster, "clock").await;
    assert!(error.contains("from 2027-01-15T08:0") && error.contains("too old"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_record_that_takes_its_epoch_out_of_the_archive_revises_distant_times() {
    let cluster = Cluster::start(1).await;
    cluster.faults.archived.store(true, Relaxed);
    let rules = group("g", "1m", json!([record("count", "count_over_time(raw[1m])")]));
    cluster.store("ns", &rules.to_string()).await;
    cluster.wait(5000).await;
    cluster.write(&[("__name__", "raw")], &[(START_MS + 100_000, 1.0)]).await;
    cluster.faults.archived.store(false, Relaxed);
    cluster.wait(400).await;
    assert_eq!(cluster.samples_within("count", "1d").await.len(), 1);
}
