//! A writer whose memory for unflushed records fills.

use futures::future::join_all;
use tokio::time::sleep;
use treering_context::Config;
use treering_core::{Signal, Sink, Tenant};

use super::{
    chaos::hurried,
    cluster::{Cluster, seconds},
    simulate,
    toy::{self, ToyBatch},
};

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

/// Each writer's twelve tables may hold 12.5 MB, so tables that take turns flush 2 MB each.
#[test]
fn a_writer_that_is_short_of_memory_flushes_only_its_largest_tables() {
    simulate(async {
        toy::RECORD_BYTES.set(10_000);
        let config =
            Config { memory_bytes: 20_000_000, ranges_per_writer: Some(4), ..Config::new("") };
        let cluster = Cluster::start(3, 2, config).await;
        let (world, clients) = (&cluster.world, &cluster.clients);
        sleep(seconds(300)).await;
        for _ in 0..100 {
            let send = |signal| clients.send(signal, clients.records(100, 4096, world.now()));
            join_all(Signal::ALL.map(send)).await;
        }
        let flushes = cluster.total(|own| own.flushes);
        assert!((100..190).contains(&flushes), "{flushes} flushes for 300 MB");
        assert_eq!(cluster.audit(0).await, 30_000);
    });
}

#[test]
fn exemplars_share_the_room_that_is_kept_for_samples() {
    simulate(async {
        let config = Config { memory_bytes: 4_000_000, ..Config::new("") };
        let cluster = Cluster::start(9, 1, config).await;
        let (world, host) = (&cluster.world, cluster.world.any_host());
        let send = async |tenant: Tenant| {
            let records = cluster.clients.records(500, 64, world.now());
            let (node, batch) = (host.node().unwrap(), ToyBatch::of(tenant, Signal::Logs, records));
            host.run(async move { node.write(batch).await }).await.unwrap().is_ok()
        };
        let tenants = (0..400).map(|number| Tenant::from_stored(&format!("t{number}")));
        let taken =
            join_all(tenants.chain([Tenant::default().internal("exemplars")]).map(send)).await;
        assert!(taken[0] && !taken[399], "logs fill the writer");
        assert!(taken[400]);
    });
}

/// All series are in the first of four ranges and stay active, so a cutover holds them twice.
#[test]
fn series_open_an_epoch_only_if_they_fill_half_of_their_writer_and_then_only_one() {
    for (series, epochs) in [(30_000, 1), (45_000, 2)] {
        simulate(async {
            let (memory_bytes, flush_bytes, ranges_per_writer) = (600_000, 20_000, Some(4));
            let config =
                Config { memory_bytes, flush_bytes, ranges_per_writer, ..hurried(seconds(86_400)) };
            let cluster = Cluster::start(14, 1, config).await;
            let (world, clients) = (&cluster.world, &cluster.clients);
            let mut keys = (0..series).cycle();
            for _ in 0..3 * series / 100 {
                let mut records = clients.records(100, 1, world.now());
                records.iter_mut().zip(&mut keys).for_each(|(own, key)| own.key.0 = key << 40);
                clients.send(Signal::Metrics, records).await;
            }
            assert_eq!(world.store.map().unwrap().epochs.len(), epochs);
            assert_eq!((cluster.audit(0).await as u64, cluster.client_errors()), (3 * series, 0));
        });
    }
}
