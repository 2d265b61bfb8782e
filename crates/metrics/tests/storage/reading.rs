//! What readers see of HA pairs, limits and cold databases.

use std::sync::Arc;

use futures::TryStreamExt;
use treering_core::{
    MatchOp, Matcher, Query, QueryLimits, Reason, Result, Sink, Tenant, TimeRange, Timestamp,
};
use treering_engine::{Phase, local::Local};
use treering_metrics::{MetricsEngine, label_names, label_values, select};

use crate::{Row, batch, float, labels, local, millis, read, read_all, shard, write};

/// A counter that equals the time, scraped every 10 s.
fn scrapes(replica: &str, offset_ms: i64, ticks: impl IntoIterator<Item = i64>) -> Vec<Row> {
    let series = labels(&format!("requests,__replica__={replica},job=api"));
    let times = ticks.into_iter().map(|tick| tick * 10_000 + offset_ms);
    times.map(|time_ms| (series.clone(), time_ms, float(time_ms as f64))).collect()
}

#[tokio::test]
async fn a_listed_label_is_a_replica_label_only_of_the_series_that_list_it() {
    let local = local().await;
    local.scale(Timestamp::from_millis(1), 7).await.unwrap();
    let mut rows = Vec::new();
    for (replica, job) in ["a", "b"].into_iter().flat_map(|r| (0..20).map(move |job| (r, job))) {
        let plain = labels(&format!("up,job={job},twin={replica}"));
        let mut listed = String::new();
        assert!(treering_metrics::list_replica_labels(
            &plain.iter(),
            &["twin".into()],
            &mut listed
        ));
        let series = if job < 15 { treering_core::Labels::from_packed(&listed) } else { plain };
        rows.push((series, 1000, float(1.0)));
    }
    write(&local, &rows).await;
    let shard = shard(&local, &Tenant::default());
    let all = TimeRange::ALL;
    let merged = read_all(&local).await;
    assert_eq!(merged.len(), 15 + 2 * 5);
    assert!(merged.contains_key(&labels("up,job=3")));
    assert_eq!(read(&shard, &[Matcher::equal("twin", "b")], all).await.unwrap().len(), 20);
    let named = [Matcher::new("twin", MatchOp::Regex, ".+").unwrap()];
    assert_eq!(read(&shard, &named, all).await.unwrap().len(), 40);
    assert_eq!(label_values(&shard, "twin", &[], all).await.unwrap(), ["a", "b"]);
}

#[tokio::test]
async fn naming_the_replica_label_shows_both_replicas() {
    let local = local().await;
    write(&local, &[scrapes("a", 0, 0..3), scrapes("b", 3000, 0..3)].concat()).await;
    let shard = shard(&local, &Tenant::default());
    let all = TimeRange::ALL;
    let named = [Matcher::new("__replica__", MatchOp::Regex, ".+").unwrap()];
    let answer = read(&shard, &named, all).await.unwrap();
    assert_eq!(answer.values().map(|samples| samples.len()).collect::<Vec<_>>(), [3, 3]);
    assert_eq!(label_names(&shard, &[], all).await.unwrap(), ["__name__", "job"]);
    assert_eq!(label_values(&shard, "__replica__", &[], all).await.unwrap(), ["a", "b"]);
}

fn pods(range: std::ops::Range<usize>, time_ms: i64) -> Vec<Row> {
    range.map(|pod| (labels(&format!("up,pod={pod}")), time_ms, float(1.0))).collect()
}

#[tokio::test]
async fn the_series_limit_counts_one_tenants_active_series() {
    let local = Local::new(Arc::new(MetricsEngine::new(treering_metrics::SeriesLimit::new(
        1 << 30,
        Some(10),
    ))))
    .await
    .unwrap();
    let refusals = write(&local, &pods(0..13, 0)).await;
    assert!(refusals.iter().map(|r| (r.reason, r.count)).eq([(Reason::SeriesLimit, 3)]));
    assert_eq!(read_all(&local).await.len(), 10);
    assert!(write(&local, &pods(0..4, 7_000_000)).await.is_empty());
    let other = batch(&Tenant::new("other").unwrap(), &pods(0..10, 0));
    assert!(local.write(Arc::new(other)).await.unwrap().is_empty());

    // Six series have been idle for two hours, which leaves room for six more.
    local.flush().await.unwrap();
    local.reopen().await.unwrap();
    assert_eq!(write(&local, &pods(20..30, 7_200_000)).await.count(), 4);
}

#[tokio::test]
async fn a_read_past_the_memory_limit_fails_clearly() {
    let local = local().await;
    write(&local, &scrapes("a", 0, 0..100_000)).await;
    let limits = QueryLimits { memory_bytes: 1 << 20, ..QueryLimits::default() };
    let shard = local.shard(&Query::new(Tenant::default(), limits));
    let error = read(&shard, &[], TimeRange::ALL).await.unwrap_err();
    assert!(error.to_string().contains("--query-memory"));
}

#[tokio::test]
async fn matched_labels_count_against_the_memory_limit() {
    let local = local().await;
    let series = (0..20_000).map(|pod| labels(&format!("up,pod={pod:0>200}")));
    write(&local, &series.map(|series| (series, 1, float(1.0))).collect::<Vec<_>>()).await;
    let limits = QueryLimits { memory_bytes: 2 << 20, ..QueryLimits::default() };
    let shard = || local.shard(&Query::new(Tenant::default(), limits));
    let parts = select(&shard(), &[], TimeRange::ALL, Default::default()).await.unwrap();
    let all_at_once: Result<Vec<_>> = parts.try_collect().await;
    assert!(all_at_once.is_err_and(|error| error.to_string().contains("--query-memory")));
    assert_eq!(read(&shard(), &[], TimeRange::ALL).await.unwrap().len(), 20_000);
}

#[tokio::test]
async fn one_name_in_a_closed_database_costs_two_requests() {
    let local = local().await;
    for tick in 0..20 {
        let series = (0..5000).map(|n| labels(&format!("m{},pod={n}", n % 50)));
        let rows: Vec<_> = series.map(|series| (series, tick, float(tick as f64))).collect();
        write(&local, &rows).await;
        local.flush().await.unwrap();
    }
    local.compact(Phase::Closed).await.unwrap();
    let shard = shard(&local.cold(), &Tenant::default());
    let answer = read(&shard, &[Matcher::equal("__name__", "m7")], TimeRange::ALL).await.unwrap();
    assert_eq!((answer.len(), shard.query.stats().requests), (100, 2));
}

#[tokio::test]
async fn another_node_lists_names_whose_only_samples_in_the_range_are_unflushed() {
    let local = local().await;
    let scrape = |names: &[&str], time_ms| {
        Vec::from_iter(names.iter().map(|name| (labels(name), time_ms, float(1.0))))
    };
    let listed = async |time| {
        label_values(&shard(&local.cold(), &Tenant::default()), "__name__", &[], time)
            .await
            .unwrap()
    };
    write(&local, &scrape(&["gone", "kept"], 0)).await;
    assert_eq!(listed(TimeRange::ALL).await, ["gone", "kept"]);
    local.flush().await.unwrap();
    write(&local, &scrape(&["kept"], 1000)).await;
    assert_eq!(listed(millis(500, 2000)).await, ["kept"]);
    write(&local, &scrape(&["new"], 1000)).await;
    assert_eq!(listed(millis(500, 2000)).await, ["kept", "new"]);
    assert_eq!(listed(millis(0, 500)).await, ["gone", "kept"]);
}
