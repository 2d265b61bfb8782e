//! Tests of how queries share their pool.

use futures::future::{join_all, try_join_all};
use tokio::time::Instant;

use super::*;
use crate::Headroom;

const POOL_BYTES: usize = 3200;

fn node() -> (Arc<MemoryPool>, Headroom) {
    let headroom = Headroom::default();
    (MemoryPool::within(POOL_BYTES as u64, headroom.clone()), headroom)
}

/// A task that grows to `bytes` in some seconds, and leaves its query a reply.
async fn task(query: &Query, bytes: usize, seconds: u64, reply_bytes: usize) -> Result<()> {
    task_for(&KeySet::named(query.tenant(), "up"), query, bytes, seconds).await?;
    query.charge(reply_bytes)
}

async fn task_for(keys: &KeySet, query: &Query, bytes: usize, seconds: u64) -> Result<()> {
    let work = |task: Query| {
        task.clone().while_there_is_room(async move {
            for _ in 0..10 {
                task.charge(bytes / 10)?;
                sleep(Duration::from_millis(100 * seconds)).await;
            }
            Ok(())
        })
    };
    query.run_task(keys, work).await
}

fn is_over_its_limit<T: std::fmt::Debug>(result: Result<T>) -> bool {
    matches!(result, Err(Error::Limit(cause)) if cause.contains("--query-memory"))
}

#[tokio::test(start_paused = true)]
async fn shards_that_fit_one_after_another_succeed_however_long_they_take() {
    let (pool, _) = node();
    let query = pool.guest();
    try_join_all((0..48).map(|_| task(&query, 2500, 8, 10))).await.unwrap();
    assert_eq!(pool.held_bytes(), 480);
}

#[tokio::test(start_paused = true)]
async fn a_query_that_cannot_fit_alone_is_told_of_its_limit() {
    let (pool, _) = node();
    for (bytes, reply_bytes) in [(4000, 0), (2000, 600), (100, 1000)] {
        let (query, started) = (pool.guest(), Instant::now());
        let shards = (0..4).map(|_| task(&query, bytes, 1, reply_bytes));
        assert!(is_over_its_limit(try_join_all(shards).await), "{bytes} {reply_bytes}");
        assert!(started.elapsed() < Duration::from_secs(5));
    }

    // The other shards' replies come from other nodes, while this one has its turn.
    let query = pool.guest();
    let remote = async {
        sleep(Duration::from_secs(16)).await;
        query.charge(2000)
    };
    let (first, second) = (task(&query, 3000, 8, 0), task(&query, 3000, 8, 0));
    assert!(is_over_its_limit(futures::try_join!(first, second, remote)));
}

#[tokio::test(start_paused = true)]
async fn in_a_storm_some_heavy_queries_finish_and_every_modest_one() {
    let (pool, _) = node();
    let run = async |bytes, after_ms| {
        sleep(Duration::from_millis(after_ms)).await;
        task(&pool.guest(), bytes, 2, 10).await
    };
    let heavy = join_all((0..60).map(|client| run(3000, 200 * client)));
    let modest = join_all((0..20).map(|client| run(50 + 15 * client as usize, 700 * client)));
    let (heavy, modest) = tokio::join!(heavy, modest);
    assert!(modest.iter().all(Result::is_ok), "{modest:?}");
    assert!(heavy.iter().filter(|result| result.is_ok()).count() >= 4);
    assert!(heavy.iter().filter_map(|result| result.as_ref().err()).all(Error::is_transient));
    assert_eq!(pool.held_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_task_that_names_its_metric_does_not_queue_behind_those_that_name_nothing() {
    let ((pool, _), started) = (node(), Instant::now());
    let wide = (0..60).map(async |_| task_for(&KeySet::all(), &pool.guest(), 3000, 10).await);
    let named = async {
        sleep(Duration::from_secs(3)).await;
        task(&pool.guest(), 300, 1, 0).await.map(|()| started.elapsed())
    };
    let (_, waited) = tokio::join!(join_all(wide), named);
    assert!(waited.unwrap() < Duration::from_secs(6));
}

#[tokio::test(start_paused = true)]
async fn heavy_tasks_give_way_to_writes_before_modest_ones_do() {
    let (pool, headroom) = node();
    headroom.set(1600);
    assert!(pool.guest().attempt(Standing::Trial).charge(1).is_err());
    task(&pool.guest(), 1000, 1, 0).await.unwrap();
    headroom.set(800);
    assert!(task(&pool.guest(), 1000, 1, 0).await.unwrap_err().is_transient());
    task(&pool.guest(), 300, 1, 0).await.unwrap();
    headroom.set(0);
    assert!(task(&pool.guest(), 10, 1, 0).await.unwrap_err().is_transient());
}

#[test]
fn a_refused_charge_crowds_out_nobody_and_an_unsent_reply_does() {
    let (pool, _) = node();
    let (mut refused, mut other) = (Charge::new(&pool.guest()), Charge::new(&pool.guest()));
    refused.add(1000).unwrap();
    other.add(1000).unwrap();
    assert!(refused.add(2000).unwrap_err().is_transient());
    other.add(1200).unwrap();
    drop((refused, other));
    assert_eq!(pool.held_bytes(), 0);

    let unsent = pool.count_until_sent(vec![0; 3000].into()).slice(2990..);
    assert!(pool.guest().charge(300).is_err());
    drop(unsent);
    assert_eq!(pool.held_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn work_that_counts_nothing_more_is_stopped_when_the_headroom_runs_out() {
    let (pool, headroom) = node();
    let query = pool.guest();
    query.charge(1000).unwrap();
    let work = async {
        headroom.set(800);
        std::future::pending::<Result<()>>().await
    };
    assert!(query.while_there_is_room(work).await.unwrap_err().is_transient());
}
