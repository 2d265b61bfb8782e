//! A writer whose memory for unflushed records fills.

use futures::future::join_all;
use tokio::time::sleep;
use treering_core::Signal;

use super::{
    cluster::{Cluster, seconds},
    simulate, toy,
};
use crate::Config;

/// As with each series' first sample after a flush. Some arrive during a flush.
#[test]
fn records_that_take_far_more_memory_than_log_do_not_wait_for_the_timed_flush() {
    simulate(async {
        toy::RECORD_BYTES.set(100_000);
        let config = Config { memory_bytes: 10_000_000, ..Config::new("") };
        let cluster = Cluster::start(3, 1, config).await;
        let (world, clients) = (&cluster.world, &cluster.clients);
        let sender = async |_| {
            for _ in 0..30 {
                let began = world.elapsed();
                clients.send(Signal::Metrics, clients.records(10, 64, world.now())).await;
                assert!(world.elapsed() - began < seconds(20), "{:?}", world.elapsed() - began);
                sleep(world.millis(0..100)).await;
            }
        };
        join_all((0..10).map(sender)).await;
        assert_eq!(cluster.audit(0).await, 3000);
    });
}
