//! While an object is lost, no sample is acknowledged that it would hide once it is back.

use std::{sync::Arc, task::Poll};

use bytes::Bytes;
use object_store::{ObjectStoreExt, memory::InMemory};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use treering_core::Error;
use treering_engine::{Bounds, with_flushed};

use crate::{
    Answer,
    churn::{flush, scrape},
    durability::{Stepped, part},
    gaps::replay,
    losses::{Bucket, list},
    millis,
};

/// Few series and times, so that most samples meet an earlier one.
const PODS: i64 = 4;
const TIMES: i64 = 24;

/// A sender of random samples, which remembers those that were acknowledged.
struct Sender {
    seed: u64,
    random: StdRng,
    /// Longer steps let series end between their samples.
    step_ms: i64,
    acknowledged: Answer,
    /// The records that have been logged since the last flush, each with its sample's time.
    log: Vec<(Bytes, i64)>,
}

impl Sender {
    /// Returns whether the sample was acknowledged.
    async fn send(&mut self, database: &Stepped, step: i64) -> bool {
        let pod = self.random.random_range(0..PODS);
        let time_ms = step * self.step_ms;
        let rows = scrape(pod..pod + 1, time_ms, self.random.random_range(0..2).into());
        let mut write = database.table.write(part(&rows), Bounds::ALL, database);
        let refusals = loop {
            match futures::poll!(&mut write) {
                Poll::Ready(outcome) => break outcome.unwrap().refusals,
                Poll::Pending if database.waiting.lock().is_empty() => {
                    tokio::task::yield_now().await
                }
                Poll::Pending => {
                    self.log.push((database.waiting.lock()[0].0.clone(), time_ms));
                    database.store_next();
                }
            }
        };
        let is_acknowledged = refusals.unless_deferred().is_ok_and(|refusals| refusals.is_empty());
        if is_acknowledged {
            let (labels, _, value) = rows[0].clone();
            let samples = self.acknowledged.entry(labels).or_default();
            let first = samples.entry(time_ms).or_insert(value.clone());
            assert!(*first == value, "seed {}: two values at {time_ms} ms", self.seed);
        }
        is_acknowledged
    }

    async fn send_some(&mut self, database: &Stepped, count: usize) {
        for _ in 0..count {
            let step = self.random.random_range(0..TIMES);
            self.send(database, step).await;
        }
    }
}

#[tokio::test]
async fn every_acknowledged_sample_is_returned_once_a_lost_file_or_slot_is_back() {
    for seed in 0..300 {
        let mut random = StdRng::seed_from_u64(seed);
        let step_ms = *[1000, 600_000].choose(&mut random).unwrap();
        let mut sender = Sender {
            seed,
            random,
            step_ms,
            acknowledged: Default::default(),
            log: Default::default(),
        };
        let bucket = Bucket(Arc::new(InMemory::new()));
        let first = bucket.open(&[]).await;
        for sequence in 1..sender.random.random_range(2..5) {
            sender.send_some(&first, 8).await;
            flush(&first, sequence).await;
        }
        sender.log.clear();
        sender.send_some(&first, 8).await;

        let then = list(&first);
        let mut log = std::mem::take(&mut sender.log);
        let mut gap = Vec::new();
        let mut lost_file = None;
        if log.is_empty() || sender.random.random() {
            let files = Vec::from_iter(then.iter().filter(|file| file.size > 0));
            lost_file = Some(bucket.remove(files.choose(&mut sender.random).unwrap()).await);
        } else {
            gap = log.split_off(sender.random.random_range(0..log.len()));
        }
        let second = bucket.open(&then).await;
        log.into_iter().for_each(|(record, _)| second.table.apply(record).unwrap());
        let (records, times): (Vec<_>, Vec<_>) = gap.into_iter().unzip();
        if let Some((&from, &to)) = times.iter().min().zip(times.iter().max()) {
            second.table.skip_ids(1000);
            second.table.note_gap(millis(from, to), Error::Corrupt("a slot is lost".into()));
        }
        flush(&second, 10).await;
        let under_gap = list(&second);
        for sequence in 11..13 {
            sender.send_some(&second, 30).await;
            assert!(sender.send(&second, TIMES + sequence).await, "seed {seed}: a new one waits");
            flush(&second, sequence).await;
        }

        if let Some((path, bytes)) = lost_file {
            bucket.0.put(&path, bytes.into()).await.unwrap();
        }
        let restored = replay(&second.files, &under_gap, &records).await.unwrap();
        let third = bucket.open(&with_flushed(&list(&second), restored, "gap")).await;
        assert!(third.read().await.unwrap() == sender.acknowledged, "seed {seed}");
    }
}
