//! How the replicas of an HA pair are read. PromQL's tests say which of them a query shows.

use std::time::Duration;

use futures::{FutureExt, StreamExt};
use object_store::ObjectStoreExt;
use tokio::time::timeout;
use treering_core::{Query, QueryLimits, Result, Tenant, Timestamp};
use treering_metrics::{Needs, select};

use crate::{Row, float, labels, local, millis, read, shard, write};

fn scrapes(replica: &str, seconds: impl IntoIterator<Item = i64>) -> Vec<Row> {
    let series = labels(&format!("up,__replica__={replica}"));
    seconds.into_iter().map(|secs| (series.clone(), secs * 1000, float(1.0))).collect()
}

#[tokio::test]
async fn a_pair_comes_as_one_series_with_its_replicas_by_name_and_the_lookahead() {
    let local = local().await;
    local.scale(Timestamp::from_millis(25_000), 7).await.unwrap();
    let all = [scrapes("c", [2, 32, 62, 92]), scrapes("a", [200]), scrapes("b", [1, 31])];
    write(&local, &all.concat()).await;
    let shard = shard(&local, &Tenant::default());
    let needs = Needs { lookahead_ms: 60_000, ..Needs::default() };
    let mut parts = select(&shard, &[], millis(0, 30_000), needs).await.unwrap();
    let part = parts.next().await.unwrap().unwrap();
    let mut reader = part.read();
    let series = reader.next().await.unwrap().unwrap();
    assert_eq!(series.labels.packed(), labels("up").packed());
    let times = Vec::from_iter(series.replicas().map(|replica| replica.times));
    assert_eq!(times, [&[1000, 31_000][..], &[2000, 32_000, 62_000]]);
    assert_eq!(shard.query.stats().margin_nanos, 60_000_000_000);
}

#[tokio::test]
async fn a_series_of_very_many_replicas_is_refused_by_name() {
    let local = local().await;
    let row = |n: i64| (labels(&format!("up,__replica__={n}")), n * 3_600_000, float(1.0));
    write(&local, &Vec::from_iter((0..1001).map(row))).await;
    let shard = shard(&local, &Tenant::default());
    let error = read(&shard, &[], millis(0, 1 << 40)).await.unwrap_err();
    assert!(error.to_string().contains("over 1000 replicas"), "{error}");
    let some = read(&shard, &[], millis(0, 900 * 3_600_000)).await.unwrap();
    assert_eq!(some[&labels("up")].len(), 901);
}

/// Reads series that each have a replica's long name, with room for some hundreds of them in a pass.
async fn read_in_passes(series: impl Iterator<Item = (usize, usize)>) -> Result<usize> {
    let local = local().await;
    let row =
        |(n, replica)| (labels(&format!("up,n={n},__replica__={replica:0>500}")), 1000, float(1.0));
    write(&local, &Vec::from_iter(series.map(row))).await;
    let limits = QueryLimits { memory_bytes: 6 << 20, ..QueryLimits::default() };
    let shard = local.shard(&Query::new(Tenant::default(), limits));
    let answer = timeout(Duration::from_secs(40), read(&shard, &[], millis(0, 2000))).await;
    Ok(answer.expect("the passes never ended")?.len())
}

#[tokio::test]
async fn replicas_names_that_fill_a_pass_are_read_in_several() {
    assert_eq!(read_in_passes((0..900).map(|n| (n, n))).await, Ok(900));
}

#[tokio::test]
async fn passes_widen_again_after_a_series_that_fills_one_alone() {
    let large = (0..900).map(|replica| (0, replica));
    let small = (1..100).map(|n| (n, 0));
    assert_eq!(read_in_passes(large.chain(small)).await, Ok(100));
}

#[tokio::test]
async fn every_replica_counts_against_the_querys_memory() {
    let local = local().await;
    let limits = QueryLimits { memory_bytes: 8 << 20, ..QueryLimits::default() };
    let read_all = async || {
        read(&local.shard(&Query::new(Tenant::default(), limits)), &[], millis(0, 1 << 40)).await
    };
    write(&local, &scrapes("a", 0..100_000)).await;
    read_all().await.unwrap();
    write(&local, &["b", "c", "d"].map(|name| scrapes(name, 0..100_000)).concat()).await;
    let error = read_all().await.unwrap_err();
    assert!(error.to_string().contains("--query-memory"), "{error}");
}

#[tokio::test]
async fn reading_many_replicas_can_be_stopped() {
    let local = local().await;
    let all = Vec::from_iter((0..300).map(|replica| scrapes(&replica.to_string(), 0..1000)));
    write(&local, &all.concat()).await;
    let shard = shard(&local, &Tenant::default());
    let mut parts = select(&shard, &[], millis(0, 1 << 40), Default::default()).await.unwrap();
    let part = parts.next().await.unwrap().unwrap();
    assert!(part.read().next().now_or_never().is_none());
}

#[tokio::test]
async fn a_pairs_new_samples_can_be_read_just_after_a_lost_file() {
    let local = local().await;
    write(&local, &[scrapes("a", [0]), scrapes("b", [5])].concat()).await;
    local.flush().await.unwrap();
    let lost = local.list().into_iter().find(|file| file.records > 0).unwrap();
    local.store().delete(&format!("0-0/{}", lost.name).into()).await.unwrap();
    write(&local, &[scrapes("a", [15, 30]), scrapes("b", [20])].concat()).await;
    let shard = shard(&local.cold(), &Tenant::default());
    let needs = Needs { lookahead_ms: 60_000, ..Needs::default() };
    let mut parts = select(&shard, &[], millis(10_000, 30_000), needs).await.unwrap();
    let part = parts.next().await.unwrap().unwrap();
    assert_eq!(part.read().next().await.unwrap().unwrap().others.len(), 1);
}
