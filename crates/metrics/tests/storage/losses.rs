//! After a file of labels or marks is lost, new samples are written and read, and nothing else goes.

use std::sync::Arc;

use bytes::Bytes;
use object_store::{ObjectStoreExt, memory::InMemory, path::Path};
use treering_core::{
    Batch, Bounds, Cache, Engine, FileMeta, Files, KeySet, Phase, Query, Result, Shard, Tenant,
    TimeRange,
};
use treering_metrics::MetricsEngine;

use crate::{
    batch,
    churn::{HOUR_MS, flush, scrape},
    durability::Stepped,
    millis, read,
};

const PODS: i64 = 400;

/// A bucket, read with no cache.
struct Bucket(Arc<InMemory>);

impl Bucket {
    async fn open(&self, list: &[FileMeta]) -> Arc<Stepped> {
        Stepped::open(Files::new(self.0.clone(), Cache::new(0), "db".into()), list.into()).await
    }

    async fn remove(&self, file: &FileMeta) -> (Path, Bytes) {
        let path = Path::from(format!("db/{}", file.name));
        let bytes = self.0.get(&path).await.unwrap().bytes().await.unwrap();
        self.0.delete(&path).await.unwrap();
        (path, bytes)
    }
}

/// Writes a scrape as a gateway does, and returns its record.
async fn send(database: &Stepped, pods: i64, time_ms: i64) -> Bytes {
    let batch = batch(&Tenant::default(), &scrape(0..pods, time_ms, time_ms as f64));
    let (rows, mut complete) = (Vec::from_iter(0..pods as u32), Vec::new());
    loop {
        let write = database.table.write(batch.encode(&rows, &complete), Bounds::ALL, database);
        let stored = async {
            while database.waiting.lock().is_empty() {
                tokio::task::yield_now().await;
            }
        };
        tokio::pin!(write);
        tokio::select! {
            outcome = &mut write => complete.extend(outcome.unwrap().incomplete),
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
async fn count(database: &Arc<Stepped>, first_ms: i64) -> Result<(i64, i64)> {
    let shard = Shard { query: Query::default(), keys: KeySet::all(), databases: database.clone() };
    let answer = read(&shard, &[], millis(first_ms, 100 * HOUR_MS)).await?;
    let samples = || answer.values().flatten();
    assert!(samples().all(|(&time_ms, value)| *value == crate::float(time_ms as f64)));
    Ok((answer.len() as i64, samples().count() as i64))
}

fn list(database: &Stepped) -> Vec<FileMeta> {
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

fn accept(list: Vec<FileMeta>, lost: &FileMeta) -> Vec<FileMeta> {
    let engine = MetricsEngine::default();
    let keep =
        |own: FileMeta| if own.name == lost.name { engine.tombstone(&own) } else { Some(own) };
    list.into_iter().filter_map(keep).collect()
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
    let (engine, mut files) = (MetricsEngine::default(), list(&successor));
    for stem in 0.. {
        let Some(job) = engine.plan(&files, Phase::Closed).pop() else { break };
        files.retain(|file| !job.inputs.contains(file));
        let out = successor.files.writer(format!("merged-{stem}"));
        files.extend(engine.compact(&job, &successor.files, &out).await.unwrap());
    }
    let (third, samples) = (bucket.open(&files).await, PODS * 7 / 2 + 10);
    assert_eq!(engine.verify(&third.files, &files, Bounds::ALL).await.unwrap(), samples as u64);
    assert_eq!(count(&third, 0).await.unwrap(), (PODS + 10, samples));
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
