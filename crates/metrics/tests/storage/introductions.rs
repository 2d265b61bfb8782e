//! Series that a database is told of before their first sample, which may never come.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, TryStreamExt};
use treering_core::{
    Batch, Bounds, Engine, Error, FileList, Key, KeyRange, KeySet, Outcome, Phase, Query, Round,
    Shard, Tenant, TimeRange,
};
use treering_metrics::{MetricsEngine, SeriesLimit, label_values};

use crate::{
    batch,
    churn::{HOUR_MS, flush, scrape, store},
    durability::{Stepped, part},
    millis,
};

const START_MS: i64 = 10 * HOUR_MS;

fn epoch() -> Bounds {
    Bounds { time: millis(START_MS, 100 * HOUR_MS), ..Bounds::ALL }
}

fn all(pods: &Range<i64>) -> Vec<u32> {
    (0..pods.end - pods.start).map(|row| row as u32).collect()
}

fn introduction(pods: Range<i64>) -> Bytes {
    batch(&Tenant::default(), &scrape(pods.clone(), 0, 0.0)).introduce(&all(&pods)).unwrap()
}

fn without_labels(pods: Range<i64>, time_ms: i64, value: f64) -> Bytes {
    batch(&Tenant::default(), &scrape(pods.clone(), time_ms, value)).encode(&all(&pods), &[])
}

/// Returns the outcome, and the record that was logged, if any.
async fn send(database: &Stepped, part: Bytes) -> (Outcome, Option<Bytes>) {
    let mut write = database.table.write(part, epoch(), database);
    loop {
        if let Some(outcome) = (&mut write).now_or_never() {
            return (outcome.unwrap(), None);
        }
        let record = database.waiting.lock().front().map(|waiting| waiting.0.clone());
        if record.is_some() {
            database.store_next();
            return (write.await.unwrap(), record);
        }
        tokio::task::yield_now().await;
    }
}

async fn listed_pods(database: &Arc<Stepped>) -> Vec<String> {
    let shard = Shard { query: Query::default(), keys: KeySet::all(), databases: database.clone() };
    label_values(&shard, "pod", &[], TimeRange::ALL).await.unwrap()
}

#[tokio::test]
async fn each_series_is_introduced_once_and_no_sooner_than_the_pace_asks() {
    let (database, mut introduced) = (Stepped::new().await, Vec::new());
    store(&database, &scrape(0..100, START_MS, 1.0)).await;
    for (round, (share, expected)) in (1..).zip([(0.0, 0), (0.3, 30), (0.3, 30), (1.0, 100)]) {
        database.table.pace_introductions(share);
        for first in (0..100).step_by(10) {
            let part = without_labels(first..first + 10, START_MS + round, 1.0);
            let rows = send(&database, part).await.0.introduce;
            introduced.extend(rows.into_iter().map(|row| first + i64::from(row)));
        }
        assert!(introduced.len().abs_diff(expected) <= 10 * usize::from(share == 0.3));
    }
    assert!(introduced.into_iter().eq(0..100));
}

#[tokio::test]
async fn an_introduced_series_needs_no_labels_and_shows_only_once_it_has_a_sample() {
    let first = Stepped::new().await;
    send(&first, introduction(0..2)).await;
    flush(&first, 1).await;
    let record = send(&first, introduction(1..4)).await.1.unwrap();
    assert_eq!(send(&first, introduction(0..4)).await, (Outcome::default(), None));

    let list: FileList = first.list.lock().clone();
    let successor = Stepped::open(first.files.clone(), list).await;
    successor.table.apply(record).unwrap();
    for database in [first, successor] {
        assert!(listed_pods(&database).await.is_empty());
        assert!(database.read().await.unwrap().is_empty());
        for (value, refused) in [(1.0, 0), (1.0, 0), (2.0, 2)] {
            let outcome = send(&database, without_labels(1..3, START_MS, value)).await.0;
            assert_eq!((outcome.incomplete.len(), outcome.refusals.count()), (0, refused));
        }
        assert_eq!(listed_pods(&database).await, ["1", "2"]);
        assert!(database.read().await.unwrap().values().map(|found| found.len()).eq([1, 1]));
    }
}

#[tokio::test]
async fn a_series_that_never_comes_ends_and_leaves_sound_files() {
    for is_taken_over in [false, true] {
        let mut database = Stepped::new().await;
        send(&database, introduction(0..50)).await;
        flush(&database, 1).await;
        if is_taken_over {
            let list: FileList = database.list.lock().clone();
            database = Stepped::open(database.files.clone(), list).await;
        }
        for hour in 0..5 {
            store(&database, &scrape(0..1, START_MS + hour * HOUR_MS, 1.0)).await;
            flush(&database, hour + 2).await;
        }
        let unknown = send(&database, without_labels(0..50, 20 * HOUR_MS, 1.0)).await.0.incomplete;
        assert!(unknown.into_iter().eq(0..50), "most are unknown, so all are asked for");

        let (engine, mut list) = (MetricsEngine::default(), database.list.lock().to_vec());
        for stem in 0.. {
            assert_eq!(engine.verify(&database.files, &list, epoch()).await.unwrap(), 5);
            let Some(job) = engine.plan(&list, Phase::Closed).pop() else { break };
            list.retain(|file| !job.inputs.contains(file));
            let out = database.files.writer(format!("merged-{stem}"));
            list.extend(engine.compact(&job, &database.files, &out).await.unwrap());
        }
        let successor = Stepped::open(database.files.clone(), list.into()).await;
        assert_eq!(listed_pods(&successor).await, ["0"]);
    }
}

#[tokio::test]
async fn a_series_is_not_introduced_to_another_range() {
    let database = Stepped::new().await;
    let bounds = Bounds { keys: KeyRange::new(Key(0), Key(1)), ..epoch() };
    let outcome = database.table.write(introduction(0..3), bounds, &*database).await;
    assert!(matches!(outcome, Err(Error::Stale(_))), "{outcome:?}");
}

#[tokio::test]
async fn a_cutover_counts_each_series_once_and_a_writers_ranges_together() {
    let engine = MetricsEngine::new(SeriesLimit::new(1 << 30, Some(10)));
    let open = async |epoch| {
        let mut database = Stepped::new().await;
        let table = engine.open(database.files.clone(), FileList::default()).await.unwrap();
        Arc::get_mut(&mut database).unwrap().table = table;
        Arc::get_mut(&mut database).unwrap().epoch = epoch;
        database
    };
    let (old, new, neighbour) = (open(0).await, open(1).await, open(1).await);
    store(&old, &scrape(0..10, START_MS - 1, 1.0)).await;
    send(&new, introduction(0..6)).await;
    send(&neighbour, introduction(6..12)).await;
    let unknown = send(&neighbour, without_labels(9..12, START_MS, 1.0)).await.0.incomplete;
    assert!(unknown.contains(&1) && unknown.contains(&2), "introductions have the same limit");
    send(&new, without_labels(0..6, START_MS, 1.0)).await;
    send(&neighbour, without_labels(6..10, START_MS, 1.0)).await;
    let outcome = send(&neighbour, part(&scrape(6..12, START_MS, 1.0))).await.0;
    assert_eq!(outcome.refusals.rows, [4, 5]);
    drop(new);
    assert!(send(&neighbour, part(&scrape(6..12, START_MS, 1.0))).await.0.refusals.is_empty());
}

#[tokio::test]
async fn an_introduced_series_counts_toward_the_limit_only_from_its_first_sample() {
    let open = async |files: &treering_core::Files, list: FileList| {
        let engine = MetricsEngine::new(SeriesLimit::new(1 << 30, Some(10)));
        let mut database = Stepped::open(files.clone(), list.clone()).await;
        Arc::get_mut(&mut database).unwrap().table =
            engine.open(files.clone(), list).await.unwrap();
        database
    };
    for is_taken_over in [false, true] {
        let files = Stepped::new().await.files.clone();
        let mut database = open(&files, FileList::default()).await;
        send(&database, introduction(0..12)).await;
        if is_taken_over {
            flush(&database, 1).await;
            let list = database.list.lock().clone();
            database = open(&files, list).await;
        }
        let unknown = send(&database, without_labels(0..12, START_MS, 1.0)).await.0.incomplete;
        assert_eq!(unknown, [10, 11], "introductions have the same limit");
        for (pods, refused) in [(20..23, 0), (0..5, 0), (23..27, 2)] {
            let outcome = send(&database, part(&scrape(pods, START_MS, 1.0))).await.0;
            assert_eq!(outcome.refusals.count(), refused);
        }
    }
}

/// A database of each of three epochs, on a writer that takes 100 series.
async fn epochs() -> [Arc<Stepped>; 3] {
    let engine = MetricsEngine::new(SeriesLimit::new(1 << 30, Some(100)));
    let mut all = [Stepped::new().await, Stepped::new().await, Stepped::new().await];
    for (epoch, database) in (0..).zip(&mut all) {
        let table = engine.open(database.files.clone(), FileList::default()).await.unwrap();
        let database = Arc::get_mut(database).unwrap();
        (database.table, database.epoch) = (table, epoch);
    }
    all
}

async fn take_over(old: &mut Arc<Stepped>) {
    flush(old, 1).await;
    let (files, list) = (old.files.clone(), old.list.lock().clone());
    let engine = MetricsEngine::new(SeriesLimit::new(1 << 30, Some(100)));
    Arc::get_mut(old).unwrap().table = engine.open(files, list).await.unwrap();
}

/// Writes some pods, and introduces those that the answer names.
async fn relay([old, new]: [&Stepped; 2], pods: Range<i64>, time_ms: i64) {
    let rows = send(old, without_labels(pods.clone(), time_ms, 1.0)).await.0.introduce;
    send(new, batch(&Tenant::default(), &scrape(pods, 0, 0.0)).introduce(&rows).unwrap()).await;
}

/// Introduces the series that the old table hands over, and counts them.
async fn hand_over([old, new]: [&Stepped; 2], round: Round) -> usize {
    let (mut batches, mut count) = (old.table.quiet_series(old.epoch, round), 0);
    while let Some(batch) = batches.try_next().await.unwrap() {
        send(new, batch.introduce(&all(&(0..batch.places().len() as i64))).unwrap()).await;
        count += batch.places().len();
    }
    count
}

/// How many of 20 established series are refused, once a runaway has taken all the room.
async fn refused_beside_a_runaway(database: &Stepped, time_ms: i64) -> u64 {
    send(database, part(&scrape(1000..1200, time_ms, 1.0))).await;
    send(database, part(&scrape(0..20, time_ms + 1, 1.0))).await.0.refusals.count()
}

#[tokio::test]
async fn a_tenant_at_its_limit_has_its_series_introduced_ahead_of_the_pace() {
    let [old, new, _] = epochs().await;
    store(&old, &scrape(0..100, START_MS, 1.0)).await;
    let early = send(&old, without_labels(0..20, START_MS + 1, 1.0)).await.0;
    assert!(early.introduce.is_empty(), "no epoch is coming");
    old.table.pace_introductions(0.3);
    for pods in [20..60, 0..20] {
        relay([&old, &new], pods, START_MS + 2).await;
    }
    assert_eq!(refused_beside_a_runaway(&new, START_MS + 3).await, 0);
}

#[tokio::test]
async fn a_series_with_no_sample_in_a_cutovers_notice_keeps_its_place() {
    let [old, new, _] = epochs().await;
    store(&old, &scrape(0..10, START_MS, 1.0)).await;
    flush(&old, 1).await;
    store(&old, &scrape(10..80, START_MS, 1.0)).await;
    assert_eq!(hand_over([&old, &new], Round::Sampled).await, 0, "its tenant has room");
    store(&old, &scrape(80..100, START_MS, 1.0)).await;
    old.table.pace_introductions(0.3);
    relay([&old, &new], 20..60, START_MS + 2).await;
    assert_eq!(hand_over([&old, &new], Round::Seniors).await, 0);
    assert_eq!(hand_over([&old, &new], Round::Sampled).await, 60);
    assert_eq!(refused_beside_a_runaway(&new, START_MS + 3).await, 0);
}

#[tokio::test]
async fn an_heir_that_has_had_no_write_hands_over_its_series() {
    let [mut old, new, _] = epochs().await;
    store(&old, &scrape(0..100, START_MS, 1.0)).await;
    take_over(&mut old).await;
    assert_eq!(hand_over([&old, &new], Round::Sampled).await, 100);
    assert_eq!(refused_beside_a_runaway(&new, START_MS + 3).await, 0);
}

/// Takes a tenant whose runaway has filled the old epoch through a whole notice.
async fn cut_over(both: [&Stepped; 2], sent: &[Range<i64>], time_ms: i64) {
    for (share, round) in [(0.3, Round::Seniors), (1.0, Round::Sampled)] {
        both[0].table.pace_introductions(share);
        for pods in sent {
            relay(both, pods.clone(), time_ms).await;
        }
        hand_over(both, round).await;
    }
    hand_over(both, Round::Awaited).await;
    send(both[1], part(&scrape(2000..2200, time_ms + 1, 1.0))).await;
}

/// How many of 20 slow series are refused after two cutovers, if a runaway took so many places between.
async fn refused_after_two_cutovers(come_between: i64, taken: i64) -> u64 {
    let [_, second, third] = epochs().await;
    send(&second, introduction(0..20)).await;
    store(&second, &scrape(1000..1000 + taken, START_MS + 1, 1.0)).await;
    if come_between > 0 {
        store(&second, &scrape(0..come_between, START_MS + 1, 1.0)).await;
    }
    cut_over([&second, &third], &[1000..1000 + taken, 0..come_between.min(10)], START_MS + 2).await;
    refused_beside_a_runaway(&third, START_MS + 5).await
}

#[tokio::test]
async fn what_a_runaway_gained_at_one_cutover_displaces_no_series_at_the_next() {
    assert_eq!(refused_after_two_cutovers(20, 100).await, 0);
}

#[tokio::test]
async fn series_that_have_not_come_since_a_cutover_get_the_room_that_is_left_at_the_next() {
    assert_eq!(refused_after_two_cutovers(0, 90).await, 10);
    assert_eq!(refused_after_two_cutovers(10, 100).await, 10);
}

#[tokio::test]
#[should_panic = "established series were refused"]
async fn known_issue_series_that_have_not_come_since_a_cutover_keep_their_places_at_the_next() {
    assert_eq!(refused_after_two_cutovers(0, 100).await, 0, "established series were refused");
}

#[tokio::test]
async fn introduced_series_that_never_came_displace_none_at_the_next_cutover() {
    for later_ms in [START_MS + 1, START_MS + 600_000] {
        let [first, second, third] = epochs().await;
        store(&first, &scrape(500..600, START_MS, 1.0)).await;
        hand_over([&first, &second], Round::Sampled).await;
        let live = [scrape(0..20, later_ms, 1.0), scrape(1000..1200, later_ms, 1.0)];
        send(&second, part(&live.concat())).await;
        cut_over([&second, &third], &[1000..1080, 0..10], later_ms + 1).await;
        assert_eq!(refused_beside_a_runaway(&third, later_ms + 5).await, 0);
    }
}

#[tokio::test]
#[should_panic = "established series were refused"]
async fn known_issue_what_a_runaway_gained_displaces_no_series_after_a_takeover_and_a_cutover() {
    let [_, mut old, new] = epochs().await;
    send(&old, introduction(0..20)).await;
    assert_eq!(refused_beside_a_runaway(&old, START_MS).await, 0);
    take_over(&mut old).await;
    cut_over([&old, &new], &[1000..1100, 0..20], START_MS + 2).await;
    let refused = refused_beside_a_runaway(&new, START_MS + 5).await;
    assert_eq!(refused, 0, "established series were refused");
}

#[tokio::test]
#[should_panic = "established series were refused"]
async fn known_issue_series_of_two_writers_keep_their_places_when_one_takes_all() {
    let ([own, new, _], [other, ..]) = (epochs().await, epochs().await);
    for (old, pods) in [(&own, 20..120), (&other, 0..20)] {
        store(old, &scrape(pods.clone(), START_MS, 1.0)).await;
        old.table.pace_introductions(1.0);
        relay([old, &new], pods, START_MS + 1).await;
    }
    store(&new, &scrape(20..120, START_MS + 2, 1.0)).await;
    let refused = send(&new, part(&scrape(0..20, START_MS + 2, 1.0))).await.0.refusals.count();
    assert_eq!(refused, 0, "established series were refused");
}
