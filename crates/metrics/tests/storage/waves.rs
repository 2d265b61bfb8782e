//! New series that come on many threads at once, whose labels are indexed outside the table's lock.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use bytes::Bytes;
use futures::{StreamExt, future::BoxFuture};
use rand::{Rng, SeedableRng, rngs::StdRng};
use treering_core::{Batch, Matcher, Query, Result, Tenant, TimeRange};
use treering_engine::{Bounds, Fate, Log};

use crate::{
    Row, batch,
    durability::{Stepped, part},
    float, labels, read,
};

fn scrape(pod: usize, time_ms: i64) -> Vec<Row> {
    let row = |bucket| (labels(&format!("m,le={bucket},pod={pod}")), time_ms, float(1.0));
    (0..30).map(row).collect()
}

/// Runs a future on a thread of its own, since the test's is in the middle of a write.
fn finish<T: Send>(future: impl Future<Output = T> + Send) -> T {
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    std::thread::scope(|scope| scope.spawn(|| runtime().block_on(future)).join().unwrap())
}

/// Does something between a write's place in the log and the indexing of its labels.
struct Interrupting<'a, F>(&'a Stepped, F);

impl<F: Fn() + Send + Sync> Log for Interrupting<'_, F> {
    fn append(&self, record: Bytes, time: TimeRange) -> BoxFuture<'static, Result<()>> {
        let applied = self.0.append(record, time);
        self.1();
        applied
    }
}

#[tokio::test]
async fn whatever_overtakes_a_write_finds_its_labels() {
    let applying = Stepped::new().await;
    let log = Interrupting(&applying, || {
        applying.store_next();
        assert_eq!(finish(applying.read()).unwrap().len(), 30);
    });
    applying.table.write(part(&scrape(0, 1)), Bounds::ALL, &log).await.unwrap();

    let freezing = Stepped::new().await;
    let log = Interrupting(&freezing, || {
        freezing.table.freeze();
        freezing.table.committed(finish(freezing.list_flush(1)), true);
        freezing.store_next();
    });
    freezing.table.write(part(&scrape(0, 1)), Bounds::ALL, &log).await.unwrap();
    assert_eq!(freezing.read().await.unwrap().len(), 30);

    let seeding = Stepped::new().await;
    let log = Interrupting(&seeding, || {
        let batches = finish(seeding.table.seeds(0).0.collect::<Vec<_>>());
        assert_eq!(
            batches.into_iter().map(|seeds| seeds.unwrap().places().len()).sum::<usize>(),
            30
        );
        seeding.store_next();
    });
    seeding.table.write(part(&scrape(0, 1)), Bounds::ALL, &log).await.unwrap();
}

#[tokio::test]
async fn whatever_follows_a_replay_finds_the_labels_of_its_last_records() {
    let owner = Stepped::new().await;
    let _write = owner.start(&scrape(0, 1));
    let record = owner.waiting.lock()[0].0.clone();
    for is_flushed in [false, true] {
        let standby = Stepped::new().await;
        standby.table.clone().prepare_replay(record.clone()).unwrap()().unwrap();
        if is_flushed {
            standby.table.freeze();
            standby.table.committed(standby.list_flush(1).await, true);
        }
        assert_eq!(standby.read().await.unwrap().len(), 30);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn racing_writers_read_back_each_new_series_and_store_it_once() {
    const PODS: usize = 150;
    let local = crate::local().await;
    local.promote().await.unwrap();
    let is_over = Arc::new(AtomicBool::new(false));
    let flusher = tokio::spawn({
        let local = local.clone();
        let is_over = is_over.clone();
        async move {
            while !is_over.load(Ordering::Relaxed) {
                local.flush().await.unwrap();
                tokio::time::sleep(std::time::Duration::from_millis(5)).await;
            }
        }
    });
    let writers = (0..3).map(|writer| {
        let local = local.clone();
        tokio::spawn(async move {
            for pod in 0..PODS {
                assert!(crate::write(&local, &scrape(pod, writer)).await.is_empty());
                let matchers = [Matcher::equal("pod", pod.to_string())];
                let shard = local.shard(&Query::default());
                let found = read(&shard, &matchers, TimeRange::ALL).await.unwrap();
                assert_eq!(
                    found.values().filter(|samples| samples.contains_key(&writer)).count(),
                    30
                );
            }
        })
    });
    futures::future::try_join_all(Vec::from_iter(writers)).await.unwrap();
    is_over.store(true, Ordering::Relaxed);
    flusher.await.unwrap();
    local.promote().await.unwrap();
    let all = crate::read_all(&local).await;
    assert!(all.len() == 30 * PODS && all.values().all(|samples| samples.len() == 3));
    local.flush().await.unwrap();
    assert_eq!(local.verify().await.unwrap(), 90 * PODS as u64);
}

#[tokio::test]
async fn parts_that_share_a_record_fare_as_they_would_one_by_one() {
    let tenants = [Tenant::default(), Tenant::from_stored("other")];
    for seed in 0..40 {
        let mut random = StdRng::seed_from_u64(seed);
        let together = Stepped::new().await;
        let apart = Stepped::new().await;
        let replayed = Stepped::new().await;
        for round in 0..6 {
            let parts = Vec::from_iter((0..random.random_range(1..6)).map(|_| {
                let rows = Vec::from_iter((0..random.random_range(1..200)).map(|_| {
                    let series =
                        labels(&format!("m,pod={}", random.random_range(0..30 * (round + 1))));
                    (
                        series,
                        random.random_range(0..3 * (round + 1)),
                        float(random.random_range(0..2).into()),
                    )
                }));
                let all = Vec::from_iter(0..rows.len() as u32);
                batch(&tenants[random.random_range(0..2)], &rows).encode(&all, &all)
            }));
            let fates = together.table.write_together(&parts, Bounds::ALL, &*together).fates;
            let records =
                Vec::from_iter(together.waiting.lock().iter().map(|entry| entry.0.clone()));
            assert!(records.len() <= 1);
            for record in records {
                replayed.table.clone().prepare_replay(record).unwrap()().unwrap();
                together.store_next();
            }
            for (part, fate) in parts.into_iter().zip(fates) {
                let log = Interrupting(&apart, || apart.store_next());
                let expected = apart.table.write(part, Bounds::ALL, &log).await.unwrap();
                let Fate::Decided(Ok(outcome)) = fate else { panic!("no file need be read") };
                let rows = |refusals: treering_core::Refusals| BTreeSet::from_iter(refusals.rows);
                assert_eq!(rows(outcome.refusals), rows(expected.refusals), "seed {seed}");
            }
            let expected = apart.read().await.unwrap();
            assert_eq!(together.read().await.unwrap(), expected, "seed {seed}");
            assert_eq!(replayed.read().await.unwrap(), expected, "seed {seed}");
        }
    }
}
