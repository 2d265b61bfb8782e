//! A follower's table, which freezes by its owner's notes and may become the owner at any point.

use std::sync::Arc;

use treering_core::{Batch, FileList, KeySet, Matcher, Query, Reason, Result, Selection, Tenant};
use treering_engine::{Bounds, Databases, Engine, Phase, Shard, Snapshot};
use treering_files::Cache;
use treering_metrics::{MetricsEngine, SampleBatch, SeriesLimit};

use crate::{
    churn::{HOUR_MS, scrape, store},
    collisions::of_user,
    durability::Stepped,
    labels, local,
    losses::{compacted, count, list, send_of},
    millis, read, read_all,
    seeds::{START_MS, seed, send},
    write,
};

fn store_next(owner: &Stepped, follower: &Stepped) {
    let record = owner.waiting.lock()[0].0.clone();
    owner.store_next();
    follower.table.apply(record).unwrap();
}

async fn times(database: &Arc<Stepped>) -> Vec<Vec<i64>> {
    database
        .read()
        .await
        .unwrap()
        .into_values()
        .map(|samples| samples.into_keys().collect())
        .collect()
}

#[tokio::test]
async fn series_whose_records_are_on_their_way_at_a_freeze_keep_their_samples() {
    for is_committed in [true, false] {
        let owner = Stepped::new().await;
        let follower = Stepped::open(owner.files.clone(), FileList::default()).await;
        let _writes = [0, 3, 6].map(|pod| owner.start(&scrape(pod..pod + 1, pod, 1.0)));
        store_next(&owner, &follower);
        owner.table.freeze();
        follower.table.freeze_as(owner.table.freeze_notes().unwrap()).unwrap();
        // The last record is never stored.
        store_next(&owner, &follower);
        let list = if is_committed { &owner } else { &follower }.list_flush(1).await;
        *follower.list.lock() = list.clone();
        follower.table.committed(list, true);

        store(&follower, &scrape(9..10, 9, 1.0)).await;
        assert_eq!(times(&follower).await, [[0], [3], [9]]);
        follower.table.freeze();
        let reopened = Stepped::open(owner.files.clone(), follower.list_flush(2).await).await;
        store(&reopened, &scrape(6..7, 6, 1.0)).await;
        assert_eq!(times(&reopened).await, [[0], [3], [6], [9]]);
    }
}

#[tokio::test]
async fn a_series_that_its_owner_ended_comes_back_under_a_promoted_follower() {
    let local = local().await;
    local.promote().await.unwrap();
    for hour in 0..8 {
        assert!(write(&local, &scrape(hour..hour + 1, hour * HOUR_MS, 1.0)).await.is_empty());
        local.flush().await.unwrap();
    }
    local.compact(Phase::Closed).await.unwrap();
    local.promote().await.unwrap();
    let refusals = write(&local, &scrape(0..1, 0, 2.0)).await;
    assert!(refusals.iter().map(|refusal| refusal.reason).eq([Reason::Conflict]));
    assert!(write(&local, &scrape(0..1, 8 * HOUR_MS, 1.0)).await.is_empty());
    local.reopen().await.unwrap();
    assert!(read_all(&local).await[&labels("m0,pod=0")].keys().eq(&[0, 8 * HOUR_MS]));
}

fn freeze_both(owner: &Stepped, follower: &Stepped) {
    owner.table.freeze();
    follower.table.freeze_as(owner.table.freeze_notes().unwrap()).unwrap();
}

#[tokio::test]
async fn an_heir_logs_the_labels_of_a_series_whose_slot_was_never_stored() {
    let owner = Stepped::new().await;
    let heir = Stepped::open(owner.files.clone(), FileList::default()).await;
    let mut log = vec![send_of(&owner, 0..1, 1000).await];
    heir.table.apply(log[0].clone()).unwrap();
    let _never_stored = owner.start(&scrape(1..2, 2000, 2000.0));
    freeze_both(&owner, &heir);
    log.push(send_of(&heir, 0..2, 2000).await);

    let cold = Stepped::open(owner.files.clone(), FileList::default()).await;
    log.into_iter().for_each(|record| cold.table.apply(record).unwrap());
    assert_eq!(count(&cold, 0).await.unwrap(), (2, 3));
}

#[tokio::test]
async fn a_seed_that_ends_before_its_slot_is_stored_takes_no_later_samples_with_it() {
    let files = Stepped::new().await.files.clone();
    let engine = MetricsEngine::new(SeriesLimit::new(u64::MAX, Some(4)));
    let owner = Stepped::of(&engine, files.clone(), FileList::default()).await;
    let heir = Stepped::open(files.clone(), FileList::default()).await;
    let now_ms = START_MS + 2 * HOUR_MS;
    heir.table.apply(send_of(&owner, 1..2, now_ms - HOUR_MS).await).unwrap();
    let mut seeding = owner.table.write(seed(0..1).await, Bounds::ALL, &*owner);
    assert!(futures::poll!(&mut seeding).is_pending());
    // More series than the tenant may have, for which the table ends the idle ones.
    let _crowd = owner.start(&scrape(10..15, now_ms, now_ms as f64));
    freeze_both(&owner, &heir);
    store_next(&owner, &heir);
    let flushed = owner.list_flush(1).await;
    *heir.list.lock() = flushed.clone();
    heir.table.committed(flushed, true);

    send_of(&heir, 0..1, now_ms).await;
    crate::churn::flush(&heir, 2).await;
    let list = compacted(&files, list(&heir), Phase::Closed, None).await;
    assert_eq!(engine.verify(&files, &list, Bounds::ALL).await, Ok(2));
    assert_eq!(count(&Stepped::open(files, list.into()).await, now_ms).await.unwrap(), (1, 1));
}

#[tokio::test]
async fn a_former_owners_series_leave_its_writers_count_until_it_owns_them_again() {
    let engine = MetricsEngine::new(SeriesLimit::new(u64::MAX, Some(4)));
    let open = async || Stepped::of(&engine, Stepped::new().await.files.clone(), [].into()).await;
    let (owner, neighbour) = (open().await, open().await);
    let heir = Stepped::open(owner.files.clone(), FileList::default()).await;
    heir.table.apply(send_of(&owner, 0..3, START_MS + 1000).await).unwrap();
    assert!(owner.table.turn_follower());
    owner.table.apply(send_of(&heir, 0..4, START_MS + 2000).await).unwrap();
    send_of(&neighbour, 10..14, START_MS + 2000).await;
    assert_eq!(count(&neighbour, 0).await.unwrap(), (4, 4));

    assert!(neighbour.table.turn_follower());
    send_of(&owner, 0..4, START_MS + 3000).await;
    let fifth = crate::durability::part(&scrape(4..5, START_MS + 3000, 1.0));
    assert_eq!(send(&owner, fifth).await.0.refusals.count(), 1);
    assert_eq!(count(&owner, 0).await.unwrap(), (4, 11));
}

#[tokio::test]
async fn a_former_owner_takes_a_new_bucket_although_its_heir_has_ended_other_series() {
    let bucket = |bound: u32, time_ms| {
        let mut batch = SampleBatch::new(&Tenant::default());
        batch.variant(labels(&format!("x_bucket,le={bound}")).iter(), of_user(1));
        batch.float(time_ms, 1.0);
        batch.encode(&[0], &[0])
    };
    let owner = Stepped::new().await;
    let heir = Stepped::open(owner.files.clone(), FileList::default()).await;
    heir.table.apply(send_of(&owner, 0..5000, START_MS + HOUR_MS).await).unwrap();
    heir.table.apply(send(&owner, bucket(1, START_MS + HOUR_MS)).await.1.unwrap()).unwrap();
    assert!(owner.table.turn_follower());
    for flush in 1..=4 {
        let record = send(&heir, bucket(1, START_MS + (1 + flush) * HOUR_MS)).await.1.unwrap();
        owner.table.apply(record).unwrap();
        heir.table.freeze();
        owner.table.freeze_as(heir.table.freeze_notes().unwrap()).unwrap();
        let list = heir.list_flush(flush as u64).await;
        for database in [&heir, &owner] {
            *database.list.lock() = list.clone();
            database.table.committed(list.clone(), true);
        }
    }
    let (outcome, record) = send(&owner, bucket(2, START_MS + 5 * HOUR_MS)).await;
    assert!(outcome.refusals.is_empty() && record.is_some());
}

#[tokio::test]
async fn an_owner_that_has_ended_a_series_outside_a_freeze_cannot_follow() {
    let engine = MetricsEngine::new(SeriesLimit::new(u64::MAX, Some(4)));
    let owner = Stepped::of(&engine, Stepped::new().await.files.clone(), [].into()).await;
    send_of(&owner, 0..4, START_MS).await;
    crate::churn::flush(&owner, 1).await;
    send_of(&owner, 4..8, START_MS + 2 * HOUR_MS).await;
    assert!(!owner.table.turn_follower());
    owner.table.freeze();
    assert!(owner.table.turn_follower());
}

/// Releases up to 0.6.0 could flush a seed's end ahead of its record.
#[tokio::test]
async fn a_replay_does_not_revive_an_id_that_the_files_have_ended() {
    let owner = Stepped::new().await;
    let record = send(&owner, seed(0..1).await).await.1.unwrap();
    for flush in 1..=3 {
        send_of(&owner, 1..2, START_MS + flush * HOUR_MS).await;
        crate::churn::flush(&owner, flush).await;
    }
    let heir = Stepped::open(owner.files.clone(), list(&owner).into()).await;
    heir.table.apply(record).unwrap();
    let now_ms = START_MS + 4 * HOUR_MS;
    send_of(&heir, 0..1, now_ms).await;
    crate::churn::flush(&heir, 4).await;
    let list = compacted(&heir.files, list(&heir), Phase::Closed, None).await;
    let reopened = Stepped::open(heir.files.clone(), list.into()).await;
    assert_eq!(count(&reopened, now_ms).await.unwrap(), (1, 1));
}

/// A database as its owner's queries read it, which keep the series of busy selectors decoded.
struct InProcess(Arc<Stepped>, Cache);

#[async_trait::async_trait]
impl Databases for InProcess {
    async fn snapshots(&self, query: &Query, selection: Selection) -> Result<Vec<Snapshot>> {
        let copy = self.0.snapshots(query, selection).await?.remove(0);
        Ok(vec![Snapshot { unflushed: Default::default(), view: self.0.table.view(), ..copy }])
    }

    fn cache(&self) -> Option<Cache> {
        Some(self.1.clone())
    }
}

#[tokio::test(start_paused = true)]
async fn a_series_that_waits_through_freezes_is_read_once_at_every_step() {
    let owner = Stepped::new().await;
    let databases = Arc::new(InProcess(owner.clone(), Cache::new(1 << 28)));
    let check = async |series: i64| {
        for databases in [databases.clone() as Arc<dyn Databases>, owner.clone()] {
            let shard = Shard { query: Query::default(), keys: KeySet::all(), databases };
            for _ in 0..4 {
                let matchers = [Matcher::equal("__name__", "m0")];
                let found = read(&shard, &matchers, millis(0, 1000)).await.unwrap();
                assert!(found.values().map(|samples| samples.len()).eq((0..series).map(|_| 1)));
            }
        }
    };
    let _writes = Vec::from_iter((0..8).map(|n| owner.start(&scrape(3 * n..3 * n + 1, n, 1.0))));
    for flush in 0..4 {
        owner.store_next();
        check(2 * flush + 1).await;
        owner.table.freeze();
        check(2 * flush + 1).await;
        owner.store_next();
        check(2 * flush + 2).await;
        owner.table.committed(owner.list_flush(flush as u64 + 1).await, true);
        check(2 * flush + 2).await;
    }
}
