//! Records that a lost slot left out come back, whatever their database has done since.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use object_store::{ObjectStoreExt, memory::InMemory};
use rand::{Rng, SeedableRng, rngs::StdRng};
use treering_core::{Error, FileMeta, KeySet, Query, Result, TimeRange};
use treering_engine::{Bounds, Engine, Job, Phase, Shard, with_flushed};
use treering_files::Files;
use treering_metrics::MetricsEngine;

use crate::{
    Answer,
    churn::{HOUR_MS, flush, scrape},
    durability::Stepped,
    losses::{Bucket, accept, compacted, conflicts, count, deferred, list, send_of},
    millis, read,
};

/// The files of a gap's records, over the files that it was left out of.
pub async fn replay(files: &Files, then: &[FileMeta], records: &[Bytes]) -> Result<Vec<FileMeta>> {
    let table = MetricsEngine::default().open_gap(files.clone(), then.into()).await?;
    records.iter().try_for_each(|record| table.apply(record.clone()))?;
    table.freeze();
    table.flush(1000, &files.writer("gap".into())).await
}

struct Sender {
    random: StdRng,
    time_ms: i64,
    sent: Answer,
}

impl Sender {
    /// Some of twelve pods, after a pause in which the others may end.
    async fn send(&mut self, database: &Stepped) -> Bytes {
        self.time_ms += self.random.random_range(1..HOUR_MS);
        let first = self.random.random_range(0..12);
        let pods: Range<i64> = first..self.random.random_range(first + 1..=12);
        for (labels, time_ms, value) in scrape(pods.clone(), self.time_ms, self.time_ms as f64) {
            self.sent.entry(labels).or_default().insert(time_ms, value);
        }
        send_of(database, pods, self.time_ms).await
    }

    async fn send_and_flush(&mut self, database: &Stepped, sequences: Range<i64>) {
        for sequence in sequences {
            self.send(database).await;
            flush(database, sequence).await;
        }
    }

    async fn check(&self, database: &Arc<Stepped>, seed: u64) {
        let shard =
            Shard { query: Query::default(), keys: KeySet::all(), databases: database.clone() };
        assert!(read(&shard, &[], TimeRange::ALL).await.unwrap() == self.sent, "seed {seed}");
        for (labels, samples) in &self.sent {
            for &time_ms in samples.keys() {
                let found = read(&shard, &[], millis(time_ms, time_ms)).await.unwrap();
                assert!(found.contains_key(labels), "seed {seed}: {labels} at {time_ms}");
                let conflict = [(labels.clone(), time_ms, crate::float(0.5))];
                assert_eq!(conflicts(database, &conflict).await, Some(1), "seed {seed}");
            }
        }
    }
}

#[tokio::test]
async fn a_restored_gap_adds_its_samples_and_takes_none_while_series_end_and_come_back() {
    for seed in 0..60 {
        let random = StdRng::seed_from_u64(seed);
        let mut sender = Sender { random, time_ms: 0, sent: Answer::new() };
        let bucket = Bucket(Arc::new(InMemory::new()));
        let first = bucket.open(&[]).await;
        sender.send_and_flush(&first, 1..2 + seed as i64 % 5).await;
        let kept = sender.send(&first).await;
        let gap = [sender.send(&first).await, sender.send(&first).await, sender.send(&first).await];

        let heir = bucket.open(&list(&first)).await;
        heir.table.apply(kept).unwrap();
        heir.table.skip_ids(gap.iter().map(|record| record.len() as u64).sum());
        flush(&heir, 10).await;
        let then = list(&heir);
        sender.send_and_flush(&heir, 11..11 + seed as i64 % 7).await;
        let log = [sender.send(&heir).await, sender.send(&heir).await];

        let mut files = list(&heir);
        if seed % 2 == 0 {
            files = compacted(&heir.files, files, Phase::Closed, None).await;
        }
        let restored = replay(&heir.files, &then, &gap).await.unwrap();
        let third = bucket.open(&with_flushed(&files, restored, "gap")).await;
        log.into_iter().for_each(|record| third.table.apply(record).unwrap());
        sender.check(&third, seed).await;

        sender.send_and_flush(&third, 1001..1005).await;
        let files = compacted(&third.files, list(&third), Phase::Closed, None).await;
        sender.check(&bucket.open(&files).await, seed).await;
        let samples: usize = sender.sent.values().map(|samples| samples.len()).sum();
        let verified = MetricsEngine::default().verify(&third.files, &files, Bounds::ALL).await;
        assert_eq!(verified.unwrap(), samples as u64, "seed {seed}");
    }
}

#[tokio::test]
async fn a_restored_gaps_values_win_over_those_that_came_since() {
    for case in 0..16 {
        let [had_flushed, is_flushed, was_merged, is_merged] =
            [1, 2, 4, 8].map(|bit| case & bit > 0);
        let bucket = Bucket(Arc::new(InMemory::new()));
        let first = bucket.open(&[]).await;
        if had_flushed {
            send_of(&first, 0..5, 1000).await;
            flush(&first, 0).await;
        }
        // Some of these are new, and so get other ids from the heir.
        let gap = [send_of(&first, 0..10, 2000).await];
        let then = list(&first);
        let heir = bucket.open(&list(&first)).await;
        heir.table.skip_ids(gap[0].len() as u64);
        let second = heir.start(&scrape(0..10, 2000, 0.5));
        let mut log = vec![heir.waiting.lock()[0].0.clone()];
        heir.store_next();
        second.await.unwrap();
        if is_flushed {
            flush(&heir, had_flushed.into()).await;
            send_of(&heir, 0..10, 3000).await;
            flush(&heir, 2).await;
            log.clear();
        }

        let mut files = list(&heir);
        if was_merged {
            files = compacted(&heir.files, files, Phase::Closed, None).await;
        }
        let restored = replay(&heir.files, &then, &gap).await.unwrap();
        files = with_flushed(&files, restored, "gap").to_vec();
        if is_merged {
            files = compacted(&heir.files, files, Phase::Closed, None).await;
        }
        let third = bucket.open(&files).await;
        log.into_iter().for_each(|record| third.table.apply(record).unwrap());
        assert_eq!(count(&third, 2000).await.unwrap(), (10, if is_flushed { 20 } else { 10 }));
    }
}

#[tokio::test]
async fn no_compaction_changes_which_of_two_restored_gaps_wins() {
    let bucket = Bucket(Arc::new(InMemory::new()));
    let first = bucket.open(&[]).await;
    send_of(&first, 0..1, 1000).await;
    flush(&first, 1).await;
    let then = list(&first);
    let gap = send_of(&first, 0..1, 2000).await;
    let heir = bucket.open(&then).await;
    heir.table.skip_ids(gap.len() as u64);
    let second = heir.start(&scrape(0..1, 2000, 0.5));
    let later_gap = heir.waiting.lock()[0].0.clone();
    heir.store_next();
    second.await.unwrap();

    let engine = MetricsEngine::default();
    let mut files = then.clone();
    for (stem, record) in [("gap", gap), ("later", later_gap)] {
        let table = engine.open_gap(heir.files.clone(), then[..].into()).await.unwrap();
        table.apply(record).unwrap();
        files.extend(table.flush(1000, &heir.files.writer(stem.into())).await.unwrap());
    }
    assert_eq!(count(&bucket.open(&files).await, 2000).await.unwrap(), (1, 1));
    let files = compacted(&heir.files, files, Phase::Closed, None).await;
    assert_eq!(count(&bucket.open(&files).await, 2000).await.unwrap(), (1, 1));
}

#[tokio::test]
async fn a_gap_waits_for_labels_that_were_lost_with_it_unless_they_are_given_up() {
    let bucket = Bucket(Arc::new(InMemory::new()));
    let first = bucket.open(&[]).await;
    for sequence in 1..=2 {
        send_of(&first, 0..5 * sequence, 1000 * sequence).await;
        flush(&first, sequence).await;
    }
    let gap = [send_of(&first, 0..10, 3000).await];
    let labels = list(&first).into_iter().rfind(|file| file.time == TimeRange::ALL).unwrap();
    let (path, bytes) = bucket.remove(&labels).await;
    let heir = bucket.open(&list(&first)).await;
    flush(&heir, 3).await;
    let then = list(&heir);
    let error = replay(&heir.files, &then, &gap).await.unwrap_err();
    assert!(!error.is_transient() && error.to_string().contains(&labels.name), "{error}");

    for (files, series) in [(accept(then.clone(), &labels), 5), (then, 10)] {
        if series == 10 {
            bucket.0.put(&path, bytes.clone().into()).await.unwrap();
        }
        let restored = replay(&heir.files, &files, &gap).await.unwrap();
        let third = bucket.open(&with_flushed(&files, restored.clone(), "gap")).await;
        assert_eq!(count(&third, 3000).await.unwrap(), (series, series));
        for file in &restored {
            bucket.remove(file).await;
        }
    }
}

#[tokio::test]
async fn the_loss_of_a_whole_log_of_unknown_size_leaves_ids_for_new_series() {
    let database = Stepped::new().await;
    database.table.skip_ids(1 << 40);
    send_of(&database, 0..10, 1000).await;
    assert_eq!(count(&database, 0).await.unwrap(), (10, 10));
}

#[tokio::test]
async fn a_row_is_deferred_if_it_lies_within_the_times_of_a_gap() {
    for hours_since in [0, 5] {
        let bucket = Bucket(Arc::new(InMemory::new()));
        let first = bucket.open(&[]).await;
        send_of(&first, 0..2, 1000).await;
        flush(&first, 1).await;
        let then = list(&first);
        let lost = send_of(&first, 0..3, 2000).await;
        let mut heir = bucket.open(&then).await;
        heir.table.skip_ids(1000 + lost.len() as u64);
        // The gap's series end meanwhile.
        for hour in 1..=hours_since {
            send_of(&heir, 9..10, hour * HOUR_MS).await;
            flush(&heir, 1 + hour).await;
            heir = bucket.open(&list(&heir)).await;
        }
        let slot = FileMeta { name: "the lost slot".into(), ..FileMeta::default() };
        let cause = Error::Corrupt(slot.name.clone());
        heir.table.note_gap(millis(2000, 4000), cause);

        let other = |pod, time_ms| scrape(pod..pod + 1, time_ms, 0.5);
        let within = [other(0, 2000), other(2, 2000), other(3, 4000), other(7, 3000)].concat();
        let rows = [within, other(0, 1999), other(0, 4001), other(8, 4001)].concat();
        assert_eq!(deferred(&heir, &rows, &slot).await, [0, 1, 2, 3], "{hours_since} hours");
    }
}

#[tokio::test]
async fn a_history_that_only_a_gaps_labels_still_name_is_the_same_in_every_range() {
    let bucket = Bucket(Arc::new(InMemory::new()));
    let first = bucket.open(&[]).await;
    send_of(&first, 0..1, 0).await;
    flush(&first, 1).await;
    let then = list(&first);
    let gap = [send_of(&first, 0..1, HOUR_MS / 2).await];
    let labels = then.iter().find(|file| file.time == TimeRange::ALL).unwrap();
    let restored = replay(&first.files, &then, &gap).await.unwrap();
    let second = bucket.open(&with_flushed(&then, restored, "gap")).await;
    for step in 2..12 {
        send_of(&second, 0..1, step * HOUR_MS / 2).await;
        flush(&second, 1000 + step).await;
    }
    bucket.remove(labels).await;
    let third = bucket.open(&list(&second)).await;
    send_of(&third, 0..1, 6 * HOUR_MS).await;
    flush(&third, 2000).await;

    let last = bucket.open(&accept(list(&third), labels)).await;
    for step in 0..13 {
        assert_eq!(count(&last, step * HOUR_MS / 2).await.unwrap(), (1, 13 - step));
    }
    assert_eq!(conflicts(&last, &scrape(0..1, 4 * HOUR_MS, 0.5)).await, Some(1));
}

#[tokio::test]
async fn so_it_is_if_the_labels_were_given_up_after_their_series_ended() {
    let bucket = Bucket(Arc::new(InMemory::new()));
    let first = bucket.open(&[]).await;
    send_of(&first, 0..1, 0).await;
    flush(&first, 1).await;
    let then = list(&first);
    let gap = [send_of(&first, 0..1, HOUR_MS / 2).await];
    let restored = replay(&first.files, &then, &gap).await.unwrap();
    let second = bucket.open(&with_flushed(&then, restored, "gap")).await;
    for step in 2..16 {
        send_of(&second, if step < 8 { 0..1 } else { 1..2 }, step * HOUR_MS / 2).await;
        flush(&second, 1000 + step).await;
    }
    let engine = MetricsEngine::default();
    let mut files = list(&second);
    let is_retirement = |job: &Job| job.inputs.iter().any(|file| file.time == TimeRange::ALL);
    let job = engine.plan(&files, Phase::Closed).into_iter().find(is_retirement).unwrap();
    let out = second.files.writer("retired".into());
    let retired = engine.compact(&job, &second.files, &out).await.unwrap();
    let ended = retired.iter().find(|file| file.time != TimeRange::ALL).unwrap().clone();
    files.retain(|file| !job.inputs.contains(file));
    bucket.remove(&ended).await;

    let files = accept([files, retired].concat(), &ended);
    let last = bucket.open(&files).await;
    for step in 0..8 {
        assert_eq!(count(&last, step * HOUR_MS / 2).await.unwrap(), (2, 16 - step));
    }
    assert_eq!(conflicts(&last, &scrape(0..1, 3 * HOUR_MS, 0.5)).await, Some(1));
    assert_eq!(engine.verify(&last.files, &files, Bounds::ALL).await, Ok(16));
}

#[tokio::test]
async fn a_gap_without_one_record_lacks_only_that_and_the_series_that_it_defined() {
    let bucket = Bucket(Arc::new(InMemory::new()));
    let first = bucket.open(&[]).await;
    send_of(&first, 0..2, 1000).await;
    flush(&first, 1).await;
    let then = list(&first);
    send_of(&first, 0..4, 2000).await;
    let rest = [send_of(&first, 0..5, 3000).await, send_of(&first, 1..5, 4000).await];

    let engine = MetricsEngine::default();
    let table = engine.open_gap(first.files.clone(), then[..].into()).await.unwrap();
    rest.into_iter().for_each(|record| table.apply(record).unwrap());
    let left_out = table.unreadable().await.unwrap().unwrap();
    assert!(left_out.description.starts_with("4 samples of 2 series"));
    assert_eq!(left_out.time, millis(3000, 4000));
    let restored = table.flush(1000, &first.files.writer("gap".into())).await.unwrap();
    let files = with_flushed(&then, restored, "gap");
    assert_eq!(count(&bucket.open(&files).await, 3000).await.unwrap(), (3, 5));
    assert_eq!(engine.verify(&first.files, &files, Bounds::ALL).await, Ok(7));
}
