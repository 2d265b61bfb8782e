//! Series that a database is told of before their first sample, which may never come.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, TryStreamExt};
use treering_core::{Batch, Error, FileList, Key, KeyRange, KeySet, Query, Tenant, TimeRange};
use treering_engine::{Bounds, Engine, Outcome, Phase, Shard};
use treering_metrics::{MetricsEngine, SampleBatch, SeriesLimit, Variant, label_values};

use crate::{
    batch,
    churn::{HOUR_MS, flush, scrape, store},
    durability::{Stepped, part},
    millis,
};

pub const START_MS: i64 = 10 * HOUR_MS;

fn epoch() -> Bounds {
    Bounds { time: millis(START_MS, 100 * HOUR_MS), ..Bounds::ALL }
}

fn all(pods: &Range<i64>) -> Vec<u32> {
    (0..pods.end - pods.start).map(|row| row as u32).collect()
}

/// The parts with which a table seeds the next epoch, and the point that they reach.
async fn seeds(database: &Stepped, since: u32) -> (Vec<Bytes>, u32) {
    let (batches, until) = database.table.seeds(since);
    let parts = batches.map_ok(|batch| batch.encode(&all(&(0..batch.places().len() as i64)), &[]));
    (parts.try_collect().await.unwrap(), until)
}

pub async fn seed(pods: Range<i64>) -> Bytes {
    let old = Stepped::new().await;
    store(&old, &scrape(pods, START_MS - 1, 1.0)).await;
    seeds(&old, 0).await.0.remove(0)
}

fn without_labels(pods: Range<i64>, time_ms: i64, value: f64) -> Bytes {
    batch(&Tenant::default(), &scrape(pods.clone(), time_ms, value)).encode(&all(&pods), &[])
}

/// Returns the outcome, and the record that was logged, if any.
pub async fn send(database: &Stepped, part: Bytes) -> (Outcome, Option<Bytes>) {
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
async fn each_series_is_seeded_once_and_in_its_order_of_arrival() {
    let old = Stepped::new().await;
    let new = Stepped::new().await;
    let mut since = 0;
    for (sequence, first) in (1..).zip([0, 5000]) {
        store(&old, &scrape(first..first + 3000, START_MS - 1, 1.0)).await;
        flush(&old, sequence).await;
        store(&old, &scrape(first + 3000..first + 5000, START_MS - 1, 1.0)).await;
        let (parts, until) = seeds(&old, since).await;
        assert_eq!(parts.len(), 3);
        for part in parts {
            send(&new, part).await;
        }
        since = until;
        assert!(seeds(&old, since).await.0.is_empty());
    }
    assert_eq!(send(&new, without_labels(0..10_000, START_MS, 1.0)).await.0, Outcome::default());
    let record = send(&new, without_labels(0..10_000, START_MS + 1, 1.0)).await.1.unwrap();
    assert!(record.len() < 10_100, "the log names no series");
}

#[tokio::test]
async fn a_seeded_series_needs_no_labels_and_shows_only_once_it_has_a_sample() {
    let first = Stepped::new().await;
    send(&first, seed(0..2).await).await;
    flush(&first, 1).await;
    let record = send(&first, seed(1..4).await).await.1.unwrap();
    assert_eq!(send(&first, seed(0..4).await).await, (Outcome::default(), None));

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
        send(&database, seed(0..50).await).await;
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

        let engine = MetricsEngine::default();
        let mut list = database.list.lock().to_vec();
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
async fn a_series_is_not_seeded_in_another_range() {
    let database = Stepped::new().await;
    let bounds = Bounds { keys: KeyRange::new(Key(0), Key(1)), ..epoch() };
    let outcome = database.table.write(seed(0..3).await, bounds, &*database).await;
    assert!(matches!(outcome, Err(Error::Stale(_))), "{outcome:?}");
}

#[tokio::test]
async fn a_cutover_counts_each_series_once_and_a_writers_ranges_together() {
    let [old, new, neighbour] = databases(SeriesLimit::new(1 << 30, Some(10)), [0, 1, 1]).await;
    store(&old, &scrape(0..10, START_MS - 1, 1.0)).await;
    send(&new, seed(0..6).await).await;
    send(&neighbour, seed(6..10).await).await;
    send(&new, without_labels(0..6, START_MS, 1.0)).await;
    send(&neighbour, without_labels(6..10, START_MS, 1.0)).await;
    let outcome = send(&neighbour, part(&scrape(6..12, START_MS, 1.0))).await.0;
    assert_eq!(outcome.refusals.rows, [4, 5]);
    drop(new);
    assert_eq!(refused(&neighbour, 6..12, START_MS).await, 0);
}

#[tokio::test]
async fn seeds_stop_at_twice_what_memory_affords() {
    let [new] = databases(SeriesLimit::new(50 * 256, None), [1]).await;
    send(&new, seed(0..60).await).await;
    send(&new, seed(60..102).await).await;
    let unknown = send(&new, without_labels(0..102, START_MS, 1.0)).await.0.incomplete;
    assert_eq!(unknown, [100, 101]);
}

#[tokio::test]
async fn a_seeded_series_counts_toward_the_limit_only_from_its_first_sample() {
    for is_taken_over in [false, true] {
        let [mut database, ..] = epochs().await;
        send(&database, seed(0..100).await).await;
        if is_taken_over {
            take_over(&mut database).await;
        }
        for (pods, expected) in [(200..230, 0), (0..50, 0), (230..270, 20)] {
            assert_eq!(refused(&database, pods, START_MS).await, expected);
        }
    }
}

/// One writer's databases of some epochs.
async fn databases<const N: usize>(limit: SeriesLimit, epochs: [u32; N]) -> [Arc<Stepped>; N] {
    let engine = MetricsEngine::new(limit);
    let mut all = Vec::new();
    for epoch in epochs {
        let mut database = Stepped::new().await;
        let table = engine.open(database.files.clone(), FileList::default()).await.unwrap();
        let stepped = Arc::get_mut(&mut database).unwrap();
        stepped.table = table;
        stepped.epoch = epoch;
        all.push(database);
    }
    all.try_into().ok().unwrap()
}

/// A database of each of three epochs, on a writer that takes 100 series.
pub async fn epochs() -> [Arc<Stepped>; 3] {
    databases(SeriesLimit::new(1 << 30, Some(100)), [0, 1, 2]).await
}

async fn take_over(old: &mut Arc<Stepped>) {
    flush(old, 1).await;
    let files = old.files.clone();
    let list = old.list.lock().clone();
    let engine = MetricsEngine::new(SeriesLimit::new(1 << 30, Some(100)));
    Arc::get_mut(old).unwrap().table = engine.open(files, list).await.unwrap();
}

pub async fn cut_over(old: &Stepped, new: &Stepped) {
    for part in seeds(old, 0).await.0 {
        send(new, part).await;
    }
}

async fn refused(database: &Stepped, pods: Range<i64>, time_ms: i64) -> u64 {
    send(database, part(&scrape(pods, time_ms, 1.0))).await.0.refusals.count()
}

/// How many of 20 established series are refused, once a runaway has taken all the room.
async fn refused_beside_a_runaway(database: &Stepped, time_ms: i64) -> u64 {
    assert!(refused(database, time_ms * 1000..time_ms * 1000 + 200, time_ms).await > 0);
    refused(database, 0..20, time_ms + 1).await
}

#[tokio::test]
async fn established_series_keep_their_places_even_if_their_owner_has_had_no_write() {
    for is_taken_over in [false, true] {
        let [mut old, new, _] = epochs().await;
        store(&old, &scrape(0..100, START_MS, 1.0)).await;
        if is_taken_over {
            take_over(&mut old).await;
        }
        cut_over(&old, &new).await;
        assert_eq!(refused_beside_a_runaway(&new, START_MS + 3).await, 0);
    }
}

#[tokio::test]
async fn series_keep_their_places_at_a_second_cutover_whether_or_not_they_came_between() {
    for come_between in [1, 10, 20] {
        let [_, second, third] = epochs().await;
        send(&second, seed(0..20).await).await;
        store(&second, &scrape(1000..1100, START_MS + 1, 1.0)).await;
        store(&second, &scrape(0..come_between, START_MS + 1, 1.0)).await;
        cut_over(&second, &third).await;
        assert_eq!(refused_beside_a_runaway(&third, START_MS + 5).await, 0);
    }
}

#[tokio::test]
async fn seeds_that_never_came_displace_none_at_the_next_cutover() {
    for later_ms in [START_MS + 1, START_MS + 600_000] {
        let [first, second, third] = epochs().await;
        store(&first, &scrape(500..600, START_MS, 1.0)).await;
        cut_over(&first, &second).await;
        assert_eq!(refused(&second, 0..100, later_ms).await, 0);
        cut_over(&second, &third).await;
        assert_eq!(refused(&third, 100..200, later_ms + 1).await, 0);
        assert_eq!(refused_beside_a_runaway(&third, later_ms + 5).await, 0);
    }
}

#[tokio::test]
async fn what_a_runaway_gained_displaces_no_series_after_a_takeover_and_a_cutover() {
    let [_, mut old, new] = epochs().await;
    send(&old, seed(0..20).await).await;
    assert_eq!(refused_beside_a_runaway(&old, START_MS).await, 0);
    take_over(&mut old).await;
    cut_over(&old, &new).await;
    assert_eq!(refused_beside_a_runaway(&new, START_MS + 5).await, 0);
}

#[tokio::test]
async fn series_of_two_writers_keep_their_places_when_one_takes_all() {
    let [first, new, _] = epochs().await;
    let [other, ..] = epochs().await;
    for (old, pods) in [(&first, 20..120), (&other, 0..20)] {
        store(old, &scrape(pods, START_MS, 1.0)).await;
        cut_over(old, &new).await;
    }
    store(&new, &scrape(20..120, START_MS + 2, 1.0)).await;
    assert_eq!(refused(&new, 0..20, START_MS + 2).await, 0);
}

#[tokio::test]
async fn a_runaway_stays_within_twice_its_limit_over_any_number_of_cutovers() {
    let all = databases(SeriesLimit::new(1 << 30, Some(100)), [0, 1, 2, 3, 4, 5]).await;
    for (round, pair) in (1..).zip(all.windows(2)) {
        cut_over(&pair[0], &pair[1]).await;
        let mut stored = 0;
        // Its newest series come first.
        for first in (0..round).rev().map(|number| number * 200) {
            stored += 200 - refused(&pair[1], first..first + 200, START_MS + round).await;
        }
        assert_eq!(stored, 100 * round.min(2) as u64);
    }
}

#[tokio::test]
async fn the_latest_variants_of_many_series_need_no_labels_and_are_seeded_too() {
    let old = Stepped::new().await;
    let new = Stepped::new().await;
    let rows = all(&(0..300));
    let part = |variant: u64, time_ms, complete: &[u32]| {
        let mut batch = SampleBatch::new(&Tenant::default());
        for (labels, ..) in scrape(0..300, 0, 0.0) {
            batch.variant(labels.iter(), Variant::of(variant << 40));
            batch.float(time_ms, 1.0);
        }
        batch.encode(&rows, complete)
    };
    send(&old, part(1, START_MS, &rows)).await;
    send(&old, part(2, START_MS + 1, &rows)).await;
    assert_eq!(send(&old, part(2, START_MS + 2, &[])).await.0, Outcome::default());
    cut_over(&old, &new).await;
    let record = send(&new, part(2, START_MS + 3, &rows)).await.1.unwrap();
    assert_eq!(record[1], 0, "the record has no new series");
}

#[tokio::test]
async fn one_metric_may_fill_a_writers_limit() {
    let [database] = databases(SeriesLimit::new(1 << 30, Some(10_000)), [0]).await;
    assert_eq!(refused(&database, 0..10_001, START_MS).await, 1);
}
