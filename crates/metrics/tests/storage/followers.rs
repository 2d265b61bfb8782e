//! A follower's table, which freezes by its owner's notes and may become the owner at any point.

use std::sync::Arc;

use treering_core::{FileList, Reason};
use treering_engine::Phase;

use crate::{
    churn::{HOUR_MS, scrape, store},
    durability::Stepped,
    labels, local, read_all, write,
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
async fn labels_that_a_flush_took_ahead_of_their_records_keep_their_ids() {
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
