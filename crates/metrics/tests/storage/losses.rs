//! After a file of labels or marks is lost, new samples are written and read, and nothing else goes.

use std::{ops::Range, sync::Arc, task::Poll};

use bytes::Bytes;
use object_store::{ObjectStoreExt, memory::InMemory, path::Path};
use treering_core::{Batch, FileMeta, KeySet, Query, Result, Tenant, TimeRange};
use treering_engine::{Bounds, Engine, Phase, Shard};
use treering_files::{Cache, Files};
use treering_metrics::MetricsEngine;

use crate::{
    batch,
    churn::{HOUR_MS, flush, scrape},
    durability::{Stepped, part},
    millis, read,
};

const PODS: i64 = 400;

/// A bucket, read with no cache.
pub struct Bucket(pub Arc<InMemory>);

impl Bucket {
    pub async fn open(&self, list: &[FileMeta]) -> Arc<Stepped> {
        Stepped::open(Files::new(self.0.clone(), Cache::new(0), "db".into()), list.into()).await
    }

    pub async fn remove(&self, file: &FileMeta) -> (Path, Bytes) {
        let path = Path::from(format!("db/{}", file.name));
        let bytes = self.0.get(&path).await.unwrap().bytes().await.unwrap();
        self.0.delete(&path).await.unwrap();
        (path, bytes)
    }
}

/// Writes a scrape as a gateway does, and returns its record.
async fn send(database: &Stepped, pods: i64, time_ms: i64) -> Bytes {
    send_of(database, 0..pods, time_ms).await
}

pub async fn send_of(database: &Stepped, pods: Range<i64>, time_ms: i64) -> Bytes {
    let batch = batch(&Tenant::default(), &scrape(pods.clone(), time_ms, time_ms as f64));
    let rows = Vec::from_iter(0..pods.count() as u32);
    let mut complete = Vec::new();
    loop {
        let write = database.table.write(batch.encode(&rows, &complete), Bounds::ALL, database);
        let stored = async {
            while database.waiting.lock().is_empty() {
                tokio::task::yield_now().await;
            }
        };
        tokio::pin!(write);
        tokio::select! {
            outcome = &mut write => {
                let incomplete = outcome.unwrap().incomplete;
                assert!(!incomplete.is_empty(), "nothing was stored");
                complete.extend(incomplete);
            }
            () = stored => {
                let record = database.waiting.lock()[0].0.clone();
                database.store_next();
                assert_eq!(write.await.unwrap(), Default::default());
                return record;
            }
        }
        complete.sort_unstable();
    }
}

/// How many series and samples there are from a time on. Each value must be its time.
pub async fn count(database: &Arc<Stepped>, first_ms: i64) -> Result<(i64, i64)> {
    let shard = Shard { query: Query::default(), keys: KeySet::all(), databases: database.clone() };
    let answer = read(&shard, &[], millis(first_ms, 100 * HOUR_MS)).await?;
    let samples = || answer.values().flatten();
    assert!(samples().all(|(&time_ms, value)| *value == crate::float(time_ms as f64)));
    Ok((answer.len() as i64, samples().count() as i64))
}

pub fn list(database: &Stepped) -> Vec<FileMeta> {
    database.list.lock().to_vec()
}

/// Half of the pods are in each of two files of labels, of which the later is returned.
async fn with_two_flushes() -> (Bucket, Arc<Stepped>, FileMeta) {
    let bucket = Bucket(Arc::new(InMemory::new()));
    let database = bucket.open(&[]).await;
    for sequence in 1..=2 {
        send(&database, sequence * PODS / 2, sequence * 1000).await;
        flush(&database, sequence).await;
    }
    let labels = list(&database).into_iter().rfind(|file| file.time == TimeRange::ALL).unwrap();
    (bucket, database, labels)
}

pub fn accept(list: Vec<FileMeta>, lost: &FileMeta) -> Vec<FileMeta> {
    let engine = MetricsEngine::default();
    let keep =
        |file: FileMeta| if file.name == lost.name { engine.tombstone(&file) } else { Some(file) };
    list.into_iter().filter_map(keep).collect()
}

/// Compacts as a database does, which plans with a tombstone in place of a file that is `missing`.
pub async fn compacted(
    files: &Files,
    mut list: Vec<FileMeta>,
    phase: Phase,
    missing: Option<&FileMeta>,
) -> Vec<FileMeta> {
    let engine = MetricsEngine::default();
    loop {
        let planned = missing.map_or(list.clone(), |missing| accept(list.clone(), missing));
        let Some(job) = engine.plan(&planned, phase).pop() else { return list };
        list.retain(|file| !job.inputs.contains(file));
        let out = files.writer(format!("merged.{}", job.inputs[0].name));
        list.extend(engine.compact(&job, files, &out).await.unwrap());
    }
}

/// How many of some rows are refused, with no record logged.
pub async fn conflicts(database: &Stepped, rows: &[crate::Row]) -> Option<u64> {
    let write = database.table.write(part(rows), Bounds::ALL, database);
    let logged = async {
        while database.waiting.lock().is_empty() {
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        outcome = write => Some(outcome.unwrap().refusals.count()),
        () = logged => {
            database.store_next();
            None
        }
    }
}

#[tokio::test]
async fn a_running_owner_stores_lost_labels_again_and_so_keeps_their_history() {
    let (bucket, database, labels) = with_two_flushes().await;
    assert!(!database.table.audit().await.unwrap() && !database.table.audit().await.unwrap());
    bucket.remove(&labels).await;
    send(&database, PODS, 3000).await;
    assert!(database.table.audit().await.unwrap());
    flush(&database, 3).await;
    let record = send(&database, PODS, 4000).await;
    assert!(!database.table.audit().await.unwrap());

    let successor = bucket.open(&list(&database)).await;
    successor.table.apply(record).unwrap();
    for database in [&database, &successor] {
        assert_eq!(count(database, 3001).await.unwrap(), (PODS, PODS));
        assert!(count(database, 3000).await.unwrap_err().to_string().contains(&labels.name));
    }
    flush(&successor, 4).await;
    let after = bucket.open(&accept(list(&successor), &labels)).await;
    assert_eq!(count(&after, 0).await.unwrap(), (PODS, PODS * 7 / 2));
}

#[tokio::test]
async fn a_record_that_was_on_its_way_when_its_labels_were_found_lost_is_replayed() {
    let (bucket, database, labels) = with_two_flushes().await;
    assert!(!database.table.audit().await.unwrap());
    let (path, bytes) = bucket.remove(&labels).await;
    let write = database.start(&scrape(0..PODS, 3000, 3000.0));
    assert!(database.table.audit().await.unwrap());
    flush(&database, 3).await;
    let record = database.waiting.lock()[0].0.clone();
    database.store_next();
    write.await.unwrap();
    let log = [record, send(&database, PODS * 3 / 4, 4000).await];

    let successor = bucket.open(&list(&database)).await;
    log.into_iter().for_each(|record| successor.table.apply(record).unwrap());
    assert_eq!(count(&successor, 3001).await.unwrap(), (PODS * 3 / 4, PODS * 3 / 4));
    bucket.0.put(&path, bytes.into()).await.unwrap();
    assert!(count(&successor, 3000).await.unwrap_err().to_string().contains(&labels.name));
    assert!(successor.table.audit().await.unwrap());
    flush(&successor, 4).await;
    assert_eq!(count(&successor, 0).await.unwrap(), (PODS, PODS * 13 / 4));
}

#[tokio::test]
async fn a_new_owner_keeps_the_logged_samples_of_lost_series_for_when_the_file_is_back() {
    let (bucket, database, labels) = with_two_flushes().await;
    let record = send(&database, PODS, 3000).await;
    let (path, bytes) = bucket.remove(&labels).await;
    let successor = bucket.open(&list(&database)).await;
    successor.table.apply(record).unwrap();
    send(&successor, PODS + 10, 4000).await;
    assert!(count(&successor, 3000).await.unwrap_err().to_string().contains(&labels.name));
    flush(&successor, 3).await;
    assert_eq!(count(&successor, 3001).await.unwrap(), (PODS + 10, PODS + 10));
    assert!(count(&successor, 3000).await.unwrap_err().to_string().contains(&labels.name));

    bucket.0.put(&path, bytes.into()).await.unwrap();
    let engine = MetricsEngine::default();
    let files = compacted(&successor.files, list(&successor), Phase::Closed, None).await;
    let third = bucket.open(&files).await;
    let samples = PODS * 7 / 2 + 10;
    assert_eq!(engine.verify(&third.files, &files, Bounds::ALL).await.unwrap(), samples as u64);
    assert_eq!(count(&third, 0).await.unwrap(), (PODS + 10, samples));
}

#[tokio::test]
async fn expired_samples_may_outlast_the_labels_that_were_given_up() {
    let (bucket, database, labels) = with_two_flushes().await;
    bucket.remove(&labels).await;
    let successor = bucket.open(&list(&database)).await;
    send(&successor, PODS, 3000).await;
    flush(&successor, 3).await;
    let successor = bucket.open(&accept(list(&successor), &labels)).await;
    for sequence in 4..6 {
        send(&successor, PODS, sequence * HOUR_MS).await;
        flush(&successor, sequence).await;
    }
    let engine = MetricsEngine::default();
    let floor = millis(HOUR_MS, HOUR_MS).start;
    let merged = compacted(&successor.files, list(&successor), Phase::Closed, None).await;
    let files = &successor.files;
    let kept = engine.expire(&merged, floor);
    assert!(engine.verify(files, &kept, Bounds::ALL).await.is_err());
    assert_eq!(engine.verify_at(files, &kept, Bounds::ALL, floor).await, Ok(PODS as u64 * 9 / 2));
    let mut apart = 0;
    for file in kept.iter().filter(|file| file.size > 0) {
        apart += engine.verify_one(files, (file, &kept), Bounds::ALL, floor).await.unwrap();
    }
    assert_eq!(apart, PODS as u64 * 9 / 2);
}

#[tokio::test]
async fn a_loss_that_no_owner_noticed_is_accepted_and_its_ids_are_not_used_again() {
    let (bucket, database, labels) = with_two_flushes().await;
    let record = send(&database, PODS, 3000).await;
    bucket.remove(&labels).await;
    let successor = bucket.open(&accept(list(&database), &labels)).await;
    successor.table.apply(record).unwrap();
    flush(&successor, 3).await;
    send(&successor, PODS, 4000).await;
    assert_eq!(count(&successor, 0).await.unwrap(), (PODS, PODS * 5 / 2));
}

#[tokio::test]
async fn a_series_whose_end_was_lost_gets_no_sample_past_that_end() {
    let (bucket, database, _) = with_two_flushes().await;
    for hour in 2..5 {
        send(&database, 1, hour * HOUR_MS).await;
        flush(&database, hour + 1).await;
    }
    let is_marks = |file: &FileMeta| file.time == TimeRange::ALL && file.sequence > 2;
    let marks = list(&database).into_iter().find(is_marks).unwrap();
    let (path, bytes) = bucket.remove(&marks).await;
    let successor = bucket.open(&list(&database)).await;
    send(&successor, PODS, 5 * HOUR_MS).await;
    flush(&successor, 6).await;
    bucket.0.put(&path, bytes.into()).await.unwrap();
    let third = bucket.open(&list(&successor)).await;
    send(&third, PODS, 5 * HOUR_MS + 1).await;
    assert_eq!(count(&third, 0).await.unwrap(), (PODS, PODS * 7 / 2 + 3));
}

#[tokio::test]
async fn no_series_is_retired_without_a_missing_mark_of_its_late_sample() {
    let bucket = Bucket(Arc::new(InMemory::new()));
    let database = bucket.open(&[]).await;
    for (sequence, (pods, hour)) in (1..).zip([(PODS, 9), (PODS, 1), (1, 11), (1, 12), (1, 13)]) {
        send(&database, pods, hour * HOUR_MS).await;
        flush(&database, sequence).await;
    }
    let is_marks = |file: &FileMeta| file.time == TimeRange::ALL && file.sequence == 2;
    let marks = list(&database).into_iter().find(is_marks).unwrap();
    let mut files = list(&database);
    for missing in [Some(&marks), None] {
        files = compacted(&database.files, files, Phase::Closed, missing).await;
        let databases = bucket.open(&files).await;
        let shard = Shard { query: Query::default(), keys: KeySet::all(), databases };
        assert_eq!(read(&shard, &[], millis(0, 2 * HOUR_MS)).await.unwrap().len() as i64, PODS);
    }
    assert!(!files.contains(&marks));
}

/// A database whose logged samples were flushed while the files of half of its series were lost. Those are back.
async fn with_orphans() -> (Bucket, Arc<Stepped>) {
    let (bucket, database, _) = with_two_flushes().await;
    let record = send(&database, PODS, 3000).await;
    let mut removed = Vec::new();
    for file in list(&database).iter().filter(|file| file.sequence == 2) {
        removed.push(bucket.remove(file).await);
    }
    let successor = bucket.open(&list(&database)).await;
    successor.table.apply(record).unwrap();
    flush(&successor, 3).await;
    for (path, bytes) in removed {
        bucket.0.put(&path, bytes.into()).await.unwrap();
    }
    (bucket, successor)
}

#[tokio::test]
async fn a_purge_takes_the_samples_that_were_flushed_without_their_series() {
    let (bucket, database) = with_orphans().await;
    let engine = MetricsEngine::default();
    let files = &database.files;
    let mut list = list(&database);
    let mut erased = treering_core::Erased::default();
    erased.add(&Arc::default(), millis(3000, 3000));
    for job in engine.plan_erasure(files, &list, &list, &|_| erased.clone()).await.unwrap() {
        list.retain(|file| !job.inputs.contains(file));
        let out = files.writer(format!("purged.{}", job.inputs[0].name));
        list.extend(engine.compact(&job, files, &out).await.unwrap());
    }
    assert_eq!(count(&bucket.open(&list).await, 0).await.unwrap(), (PODS, PODS * 3 / 2));
}

#[tokio::test]
async fn logged_samples_show_again_even_if_their_series_earlier_samples_were_lost_too() {
    let (bucket, successor) = with_orphans().await;
    let merged = compacted(&successor.files, list(&successor), Phase::Closed, None).await;
    for database in [successor, bucket.open(&merged).await] {
        assert_eq!(count(&database, 0).await.unwrap(), (PODS, PODS * 5 / 2));
        assert_eq!(count(&database, 3000).await.unwrap(), (PODS, PODS));
        assert_eq!(conflicts(&database, &scrape(0..PODS, 3000, 0.5)).await, Some(PODS as u64));
        for name in ["m0", "m1", "m2"] {
            let keys = crate::keys_of(Default::default(), name);
            let shard = Shard { query: Query::default(), keys, databases: database.clone() };
            let found = read(&shard, &[], millis(3000, 3000)).await.unwrap();
            assert!(found.len() as i64 >= PODS / 3);
            let listed = treering_metrics::series(&shard, &[], millis(3000, 3000)).await.unwrap();
            assert!(listed.iter().eq(found.keys()));
        }
    }
}

#[tokio::test]
async fn labels_that_are_back_reveal_repeats_and_conflicts_again() {
    let (bucket, database, labels) = with_two_flushes().await;
    let (path, bytes) = bucket.remove(&labels).await;
    let successor = bucket.open(&list(&database)).await;
    send(&successor, PODS, 4000).await;
    flush(&successor, 3).await;
    // What this learns of the series' past must not outlast the loss.
    send(&successor, PODS, 1500).await;
    flush(&successor, 4).await;
    bucket.0.put(&path, bytes.into()).await.unwrap();
    for database in [bucket.open(&list(&successor)).await, successor] {
        assert_eq!(conflicts(&database, &scrape(0..PODS, 2000, 0.5)).await, Some(PODS as u64));
        assert_eq!(conflicts(&database, &scrape(0..PODS, 2000, 2000.0)).await, Some(0));
    }
}

/// The rows of a write that are deferred, which must all name a lost file. The rest are stored.
pub async fn deferred(database: &Stepped, rows: &[crate::Row], lost: &FileMeta) -> Vec<u32> {
    let mut write = database.table.write(part(rows), Bounds::ALL, database);
    let refusals = loop {
        match futures::poll!(&mut write) {
            Poll::Ready(outcome) => break outcome.unwrap().refusals,
            Poll::Pending if database.waiting.lock().is_empty() => tokio::task::yield_now().await,
            Poll::Pending => database.store_next(),
        }
    };
    let is_deferred = |&row: &u32| match refusals.within(row..row + 1).unless_deferred() {
        Err(error) => error.is_transient() && error.to_string().contains(&lost.name),
        Ok(refusals) => {
            assert!(refusals.is_empty(), "{refusals}");
            false
        }
    };
    (0..rows.len() as u32).filter(is_deferred).collect()
}

#[tokio::test]
async fn a_lost_file_of_samples_defers_only_the_samples_that_it_may_contradict() {
    for is_missing in [true, false] {
        let bucket = Bucket(Arc::new(InMemory::new()));
        let database = bucket.open(&[]).await;
        send_of(&database, 0..1, 1000).await;
        send_of(&database, 0..2, 2000).await;
        send_of(&database, 2..3, 9000).await;
        flush(&database, 1).await;
        let lost = list(&database).into_iter().find(|file| file.records > 0).unwrap();
        let (path, bytes) = bucket.remove(&lost).await;
        if !is_missing {
            bucket.0.put(&path, vec![0; bytes.len()].into()).await.unwrap();
        }

        let sound = |pod, time_ms| scrape(pod..pod + 1, time_ms, time_ms as f64);
        let conflict = scrape(0..1, 1000, 0.5);
        let lagging = sound(1, 3000);
        let others = [sound(0, 999), sound(0, 9001), sound(3, 5000)].concat();
        let rows = [conflict.clone(), lagging.clone(), others].concat();
        assert_eq!(deferred(&database, &rows, &lost).await, [0]);
        assert!(count(&database, 0).await.unwrap_err().to_string().contains(&lost.name));
        flush(&database, 2).await;
        let given_up = bucket.open(&accept(list(&database), &lost)).await;
        assert!(deferred(&given_up, &rows, &lost).await.is_empty());

        bucket.0.put(&path, bytes.into()).await.unwrap();
        assert_eq!(conflicts(&database, &conflict).await, Some(1));
        assert!(deferred(&database, &lagging, &lost).await.is_empty());
        flush(&database, 3).await;
        let merged = compacted(&database.files, list(&database), Phase::Closed, None).await;
        assert_eq!(count(&bucket.open(&merged).await, 0).await.unwrap(), (4, 8));
    }
}

#[tokio::test]
async fn an_owner_that_never_read_a_lost_file_defers_a_second_value_until_it_is_back() {
    let bucket = Bucket(Arc::new(InMemory::new()));
    let database = bucket.open(&[]).await;
    send_of(&database, 0..1, 1000).await;
    send_of(&database, 1..2, 9000).await;
    flush(&database, 1).await;
    let lost = list(&database).into_iter().find(|file| file.records > 0).unwrap();
    let (path, bytes) = bucket.remove(&lost).await;

    let successor = bucket.open(&list(&database)).await;
    let conflict = scrape(0..1, 1000, 0.5);
    let lagging = scrape(0..1, 2000, 2000.0);
    let others = [scrape(0..1, 9001, 9001.0), scrape(2..3, 5000, 5000.0)].concat();
    let rows = [conflict.clone(), lagging.clone(), others].concat();
    assert_eq!(deferred(&successor, &rows, &lost).await, [0]);
    assert!(count(&successor, 0).await.unwrap_err().to_string().contains(&lost.name));
    bucket.0.put(&path, bytes.into()).await.unwrap();
    assert_eq!(conflicts(&successor, &conflict).await, Some(1));
    assert!(deferred(&successor, &lagging, &lost).await.is_empty());
    flush(&successor, 2).await;
    let merged = compacted(&successor.files, list(&successor), Phase::Closed, None).await;
    assert_eq!(count(&bucket.open(&merged).await, 0).await.unwrap(), (3, 5));
}

/// Loses a file in which all but the last of so many series lag. Returns how many files its flush had.
async fn lag_beside_a_lost_file(series: i64, is_merged: bool) -> usize {
    let bucket = Bucket(Arc::new(InMemory::new()));
    let database = bucket.open(&[]).await;
    let lagging = 0..series - 1;
    send_of(&database, lagging.clone(), 3000).await;
    send_of(&database, lagging.end..series, 9000).await;
    flush(&database, 1).await;
    let mut files = list(&database);
    if is_merged {
        files = compacted(&database.files, files, Phase::Closed, None).await;
    }
    let lost = files.iter().find(|file| file.records > 0).unwrap();
    let (path, bytes) = bucket.remove(lost).await;
    let successor = bucket.open(&files).await;
    let doubtful = [scrape(0..1, 3000, 0.5), scrape(lagging.end..series, 4000, 0.5)].concat();
    let rows = [doubtful, scrape(lagging, 4000, 4000.0)].concat();
    assert_eq!(deferred(&successor, &rows, lost).await, [0, 1], "a sound sample is deferred");

    bucket.0.put(&path, bytes.into()).await.unwrap();
    flush(&successor, 2).await;
    let merged = compacted(&successor.files, list(&successor), Phase::Closed, None).await;
    assert_eq!(merged.len(), 2, "{merged:?}");
    assert_eq!(count(&bucket.open(&merged).await, 0).await.unwrap(), (series, 2 * series - 1));
    list(&database).len()
}

#[tokio::test]
async fn a_lagging_senders_new_samples_are_stored_beside_a_lost_flush() {
    assert_eq!(lag_beside_a_lost_file(2, false).await, 2);
    assert_eq!(lag_beside_a_lost_file(1000, false).await, 3);
}

#[tokio::test]
#[should_panic = "a sound sample is deferred"]
async fn known_issue_so_are_they_beside_a_lost_file_that_was_merged() {
    lag_beside_a_lost_file(2, true).await;
}

#[tokio::test]
async fn lost_labels_defer_only_the_samples_that_their_series_may_have() {
    let (bucket, database, labels) = with_two_flushes().await;
    let record = send(&database, PODS, 3000).await;
    let (path, bytes) = bucket.remove(&labels).await;
    let successor = bucket.open(&list(&database)).await;
    successor.table.apply(record).unwrap();
    let last = |time_ms, value| scrape(PODS - 1..PODS, time_ms, value);
    let rows = [last(2000, 0.5), last(3000, 0.5), last(4000, 4000.0), last(2500, 2500.0)].concat();
    assert_eq!(deferred(&successor, &rows[..3], &labels).await, [0, 1]);
    flush(&successor, 3).await;
    assert_eq!(deferred(&successor, &rows, &labels).await, [0, 1]);
    bucket.0.put(&path, bytes.into()).await.unwrap();
    assert_eq!(conflicts(&successor, &rows[..2]).await, Some(2));
    assert_eq!(count(&successor, 0).await.unwrap(), (PODS, PODS * 5 / 2 + 2));
}

#[test]
fn no_merge_of_samples_spans_a_run_that_it_leaves_out() {
    let run = |sequence: u64, level| FileMeta {
        name: sequence.to_string(),
        kind: 6,
        size: 1,
        time: millis(0, sequence as i64 * HOUR_MS),
        sequence,
        level,
        ..FileMeta::default()
    };
    // The fifth was missing while its neighbours were merged.
    let levels = (0..40).map(|sequence| u8::from(sequence != 5 && sequence < 20));
    let list = Vec::from_iter((0..).zip(levels).map(|(sequence, level)| run(sequence, level)));
    let jobs = MetricsEngine::default().plan(&list, Phase::Live);
    assert!(!jobs.is_empty());
    for job in jobs {
        assert!(job.inputs.windows(2).all(|pair| pair[0].sequence + 1 == pair[1].sequence));
    }
}

#[tokio::test]
async fn a_purged_deletion_is_tried_on_series_only_where_there_are_orphans() {
    let mut purged = treering_core::Erased::default();
    let matchers = vec![treering_core::Matcher::equal("absent", "")];
    let subject = treering_core::Subject { matchers, ..Default::default() };
    purged.add(&subject.into(), millis(0, HOUR_MS));
    for (database, is_hidden) in
        [(with_two_flushes().await.1, false), (with_orphans().await.1, true)]
    {
        *database.purged.lock() = purged.clone();
        assert_eq!(count(&database, 0).await.unwrap().1 == 0, is_hidden);
    }
}
