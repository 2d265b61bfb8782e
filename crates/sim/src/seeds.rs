//! Seeding a new epoch, with made-up series.

use std::{cell::Cell, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::time::sleep;
use treering_core::{Batch, Key, Signal, Tenant, Timestamp, wire};
use treering_engine::Seeds;
use treering_map::Scaling;

use super::{
    cluster::{Cluster, seconds},
    simulate,
    toy::Record,
};

thread_local! {
    /// How many series each table has, and how many are in a batch.
    static SERIES: Cell<(u32, u32)> = const { Cell::new((0, 1)) };
    /// How many all tables together have given.
    static READ: Cell<u32> = const { Cell::new(0) };
}

struct Seeded(Tenant, Vec<(Key, Timestamp)>);

impl Batch for Seeded {
    fn tenant(&self) -> &Tenant {
        &self.0
    }

    fn signal(&self) -> Signal {
        Signal::Metrics
    }

    fn places(&self) -> &[(Key, Timestamp)] {
        &self.1
    }

    fn encode(&self, _: &[u32], _: &[u32]) -> Bytes {
        wire::encode(&Vec::<(Record, bool)>::new())
    }
}

pub fn read(since: u32) -> (Seeds, u32) {
    let (all, each) = SERIES.get();
    let batch = move |first| {
        READ.set(READ.get() + each);
        let place = (Key(u64::MAX / u64::from(all) * u64::from(first)), Timestamp::MIN);
        Ok(Box::new(Seeded(Tenant::default(), vec![place; each as usize])) as Box<dyn Batch>)
    };
    (stream::iter((since..all).step_by(each as usize)).map(batch).boxed(), all)
}

/// Two nodes with eight databases, and 30 to 45 s of notice.
async fn announce(series: u32, in_a_batch: u32) -> Cluster {
    let cluster = Cluster::usual(1, 2).await;
    SERIES.set((series / 8, in_a_batch));
    cluster.node(0).scale(Scaling::Fixed(4)).await.unwrap();
    cluster
}

#[test]
fn seeds_are_spread_over_the_notice_and_a_stall_repeats_none() {
    simulate(async {
        let cluster = announce(800_000, 2000).await;
        sleep(seconds(8)).await;
        assert!((100_000..600_000).contains(&READ.get()), "{}", READ.get());
        cluster.world.store.faults.lock().is_read_only = true;
        sleep(Duration::from_millis(6500)).await;
        cluster.world.store.faults.lock().is_read_only = false;
        sleep(seconds(18)).await;
        assert_eq!(READ.get(), 800_000);
    });
}

#[test]
fn a_thousand_small_tenants_are_seeded_in_time() {
    simulate(async {
        let _cluster = announce(80_000, 10).await;
        sleep(seconds(15)).await;
        assert_eq!(READ.get(), 80_000);
    });
}

#[test]
fn a_database_that_moves_is_not_seeded_again() {
    simulate(async {
        let cluster = announce(8000, 100).await;
        cluster.longest_wait(sleep(seconds(15))).await;
        assert_eq!(READ.get(), 8000);
        let leaver = cluster.other_than_coordinator();
        let node = leaver.node().unwrap();
        leaver.run(async move { node.shutdown().await }).await;
        sleep(seconds(10)).await;
        assert_eq!(READ.get(), 8000);
    });
}

#[test]
fn a_database_that_cannot_open_holds_back_no_other_ones_seeds() {
    simulate(async {
        let cluster = Cluster::usual(1, 2).await;
        cluster.world.store.faults.lock().unwritable = Some("/1-3/");
        SERIES.set((1000, 100));
        cluster.node(0).scale(Scaling::Fixed(4)).await.unwrap();
        sleep(seconds(22)).await;
        assert!(READ.get() >= 8000, "{}", READ.get());
    });
}
