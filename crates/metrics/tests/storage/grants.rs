//! A writer's grant of a limit for the whole cluster, while databases come and go.

use std::{ops::Range, sync::Arc};

use treering_core::{
    Overrides, Tenant, Timestamp,
    policy::Policy,
    quota::{Grant, Others},
};
use treering_engine::Bounds;
use treering_metrics::{MetricsEngine, SeriesLimit};

use crate::{
    Row,
    churn::flush,
    durability::{Stepped, part},
    float, labels,
    limits::limited,
};

fn writer() -> MetricsEngine {
    writer_under(49)
}

fn writer_under(limit: usize) -> MetricsEngine {
    let overrides = Overrides::default();
    let mut policy = Policy::default();
    policy.defaults.limits.global_series = Some(limit);
    overrides.set_policy(policy.into());
    MetricsEngine::new(SeriesLimit::new(1 << 30, None).with_overrides(overrides))
}

fn deal(writer: &MetricsEngine, share: usize, used_by_others: usize) {
    writer.limit().uses(Timestamp(0));
    let others = Some(Others { used: used_by_others, runaway: 0 });
    writer.limit().set_grants([((0, Tenant::default().seed()), Grant { share, others })].into());
}

/// How many of some pods are refused for good, or none if the sender must wait.
async fn send(database: &Stepped, pods: Range<u32>) -> Option<u64> {
    send_at(database, pods, 0).await
}

async fn send_at(database: &Stepped, pods: Range<u32>, millis: i64) -> Option<u64> {
    let rows =
        Vec::from_iter(pods.map(|pod| (labels(&format!("up,pod={pod}")), millis, float(1.0))));
    send_rows(database, rows).await
}

async fn send_rows(database: &Stepped, rows: Vec<Row>) -> Option<u64> {
    let mut write = database.table.write(part(&rows), Bounds::ALL, database);
    let outcome = loop {
        match futures::poll!(&mut write) {
            std::task::Poll::Ready(outcome) => break outcome.unwrap(),
            _ if database.waiting.lock().is_empty() => tokio::task::yield_now().await,
            _ => database.store_next(),
        }
    };
    outcome.refusals.unless_deferred().ok().map(|refusals| refusals.count())
}

/// Has a writer take over a database in which another has stored these pods.
async fn take_over(writer: &MetricsEngine, pods: Range<u32>) -> Arc<Stepped> {
    let database = Stepped::new().await;
    send(&database, pods.clone()).await;
    flush(&database, 1).await;
    let database = limited(writer, database).await;
    assert_eq!(send(&database, pods).await, Some(0));
    database
}

#[tokio::test]
async fn a_database_that_comes_while_no_node_deals_does_not_count_twice() {
    let writer = writer();
    let database = take_over(&writer, 0..18).await;
    deal(&writer, 18, 30);
    let _moved = take_over(&writer, 100..130).await;
    // This report gets no answer.
    writer.limit().uses(Timestamp(0));
    assert_eq!(send(&database, 18..19).await, None);
    deal(&writer, 49, 0);
    assert_eq!(send(&database, 18..19).await, Some(0));
    deal(&writer, 49, 0);
    assert_eq!(send(&database, 19..20).await, Some(1));
}

#[tokio::test]
async fn a_writers_room_for_new_series_is_the_same_after_a_database_has_come_or_gone() {
    let writer = writer();
    let database = take_over(&writer, 0..10).await;
    let leaving = take_over(&writer, 100..110).await;
    deal(&writer, 24, 15);
    let _moved = take_over(&writer, 200..215).await;
    assert_eq!(send(&database, 10..12).await, Some(0));
    drop(leaving);
    assert_eq!([send(&database, 12..14).await, send(&database, 14..15).await], [Some(0), None]);
}

#[tokio::test]
async fn a_tenant_at_its_limit_is_not_held_up_by_a_database_that_goes() {
    let writer = writer();
    let database = take_over(&writer, 0..10).await;
    let leaving = take_over(&writer, 100..110).await;
    deal(&writer, 20, 29);
    drop(leaving);
    assert_eq!(send(&database, 0..11).await, Some(1));
}

#[tokio::test]
async fn series_that_catch_up_have_one_more_limit_beside_those_that_began_meanwhile() {
    let writer = writer();
    let minutes = 60_000;
    let database = take_over(&writer, 0..1).await;
    deal(&writer, 1, 0);
    assert_eq!(send_at(&database, 100..149, -80 * minutes).await, Some(0));
    deal(&writer, 1, 48);
    assert_eq!(send_at(&database, 100..140, -35 * minutes).await, Some(0));
    assert_eq!(send(&database, 1..2).await, Some(1));
    deal(&writer, 41, 58);
    assert_eq!(send_at(&database, 100..149, -30 * minutes).await, Some(6));
}

/// Fills a limit with series of the job `api`, of which this writer has `own`, spread over some metrics.
/// Returns how many of three new series are then refused, of the first metric and of another in `job`.
async fn refused_at(
    limit: usize,
    (series, metrics): (usize, usize),
    job: &str,
) -> [Option<u64>; 2] {
    let writer = writer_under(limit);
    let database = limited(&writer, Stepped::new().await).await;
    let row = |text: String| (labels(&text), 0, float(1.0));
    let flood = (0..series).map(|pod| row(format!("big{},job=api,pod={pod}", pod % metrics)));
    deal(&writer, series, limit - series);
    assert_eq!(send_rows(&database, flood.collect()).await, Some(0));
    deal(&writer, series + 50, limit - series);
    let few = |name, job| (0..3).map(|pod| row(format!("{name},job={job},pod=n{pod}"))).collect();
    [send_rows(&database, few("big0", "api")).await, send_rows(&database, few("other", job)).await]
}

#[tokio::test]
async fn a_runaway_metric_leaves_room_to_its_job_but_a_runaway_job_gets_none() {
    assert_eq!(refused_at(8000, (2000, 1), "api").await, [Some(3), Some(0)]);
    assert_eq!(refused_at(8000, (2000, 20), "api").await, [Some(3), Some(3)]);
    assert_eq!(refused_at(8000, (2000, 20), "web").await, [Some(3), Some(0)]);
}

#[tokio::test]
#[should_panic(expected = "no room beside a small runaway")]
async fn known_issue_a_metric_that_fills_a_small_limit_leaves_room_to_others() {
    let refused = refused_at(2000, (500, 1), "web").await;
    assert_eq!(refused, [Some(3), Some(0)], "no room beside a small runaway");
}

#[tokio::test]
#[should_panic(expected = "a steady job is taken for a runaway")]
async fn known_issue_a_large_steady_job_may_grow_beside_a_runaway_metric() {
    // The runaway is on other writers.
    let writer = writer_under(20_000);
    let database = limited(&writer, Stepped::new().await).await;
    let row = |pod| (labels(&format!("m{},job=api,pod={pod}", pod % 60)), 0, float(1.0));
    deal(&writer, 1200, 0);
    assert_eq!(send_rows(&database, (0..1200).map(row).collect()).await, Some(0));
    writer.limit().uses(Timestamp(0));
    let grant = Grant { share: 1250, others: Some(Others { used: 18_800, runaway: 18_800 }) };
    writer.limit().set_grants([((0, Tenant::default().seed()), grant)].into());
    let refused = send_rows(&database, (1200..1203).map(row).collect()).await;
    assert_eq!(refused, Some(0), "a steady job is taken for a runaway");
}

/// An opening reads only the newest files, and dates every other series at the end of those that it has not read.
#[tokio::test]
#[should_panic = "ended series count again"]
async fn known_issue_series_that_ended_over_an_hour_ago_do_not_count_after_an_opening() {
    let database = Stepped::new().await;
    send(&database, 0..10).await;
    let later_ms = 70 * 60_000;
    for second in 1..=20 {
        send_at(&database, 100..101, later_ms + second * 1000).await;
        flush(&database, second).await;
    }
    let writer = writer();
    let database = limited(&writer, database).await;
    assert_eq!(send_at(&database, 100..101, later_ms + 21_000).await, Some(0));
    let report = writer.limit().uses(Timestamp::from_millis(later_ms + 21_000));
    let used: usize = report.uses.values().map(|usage| usage.used).sum();
    assert_eq!(used, 1, "ended series count again");
}
