//! A writer whose memory for unflushed records fills.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use treering_context::Config;
use treering_core::{Signal, Sink, Tenant, Workspace};
use treering_map::Scaling;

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
        let world = &cluster.world;
        let clients = &cluster.clients;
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
        let world = &cluster.world;
        let clients = &cluster.clients;
        sleep(seconds(300)).await;
        for _ in 0..100 {
            let send = |signal| clients.send(signal, clients.records(100, 4096, world.now()));
            join_all(Signal::ALL.map(send)).await;
        }
        let flushes = cluster.total(|counters| counters.flushes);
        assert!((100..190).contains(&flushes), "{flushes} flushes for 300 MB");
        assert_eq!(cluster.audit(0).await, 30_000);
    });
}

#[test]
fn exemplars_share_the_room_that_is_kept_for_samples() {
    simulate(async {
        let config = Config { memory_bytes: 4_000_000, ..Config::new("") };
        let cluster = Cluster::start(9, 1, config).await;
        let world = &cluster.world;
        let host = cluster.world.any_host();
        let send = async |tenant: Tenant| {
            let records = cluster.clients.records(500, 64, world.now());
            let node = host.node().unwrap();
            let batch = ToyBatch::of(tenant, Signal::Logs, records);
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
            let memory_bytes = 600_000;
            let flush_bytes = 20_000;
            let ranges_per_writer = Some(4);
            let config =
                Config { memory_bytes, flush_bytes, ranges_per_writer, ..hurried(seconds(86_400)) };
            let cluster = Cluster::start(14, 1, config).await;
            let world = &cluster.world;
            let clients = &cluster.clients;
            let mut keys = (0..series).cycle();
            for _ in 0..3 * series / 100 {
                let mut records = clients.records(100, 1, world.now());
                records
                    .iter_mut()
                    .zip(&mut keys)
                    .for_each(|(record, key)| record.key.0 = key << 40);
                clients.send(Signal::Metrics, records).await;
            }
            assert_eq!(world.store.map().unwrap().epochs.len(), epochs);
            assert_eq!((cluster.audit(0).await as u64, cluster.client_errors()), (3 * series, 0));
        });
    }
}

#[test]
fn a_node_of_1_gib_that_stays_at_three_quarters_of_it_compacts() {
    expect_compactions(100 << 20);
}

#[test]
#[should_panic = "counters.compactions"]
fn known_issue_so_does_one_that_stays_at_83_percent() {
    expect_compactions(20 << 20);
}

fn expect_compactions(headroom_bytes: u64) {
    simulate(async {
        let config = Config { workspace: Workspace { bytes: 256 << 20 }, ..Config::new("") };
        config.headroom.set(headroom_bytes);
        let flush_interval = config.flush_interval;
        let cluster = Cluster::start(1, 1, config).await;
        cluster.under_load(seconds(20), 10, sleep(flush_interval * 6)).await;
        assert!(cluster.total(|counters| counters.compactions) > 0);
        cluster.audit(0).await;
    });
}

/// Two writers with room own four databases, and are joined by one that has none.
async fn with_a_full_writer() -> Cluster {
    let cluster = Cluster::start(1, 2, Config::new("")).await;
    cluster.node(0).scale(Scaling::Fixed(4)).await.unwrap();
    sleep(seconds(400)).await;
    cluster.under_load(Duration::from_millis(250), 100, sleep(seconds(5))).await;
    let config = Config::new("");
    config.headroom.set(0);
    cluster.world.boot_with(2, config);
    cluster
}

#[test]
fn a_full_writer_loads_nothing_that_it_is_handed_and_the_owner_goes_on() {
    simulate(async {
        let cluster = with_a_full_writer().await;
        for _ in 0..90 {
            let records = cluster.clients.records(100, 1024, cluster.world.now());
            let sent = timeout(seconds(5), cluster.clients.send(Signal::Metrics, records));
            sent.await.expect("writes go on");
            sleep(seconds(1)).await;
        }
        let counters = cluster.node(2).counters();
        assert_eq!((counters.databases_owned, counters.followed_bytes), (0, 0));
        cluster.audit(0).await;
    });
}

#[test]
fn a_database_that_a_full_writer_gives_back_goes_to_another() {
    simulate(async {
        let cluster = with_a_full_writer().await;
        cluster.world.hosts()[..2].iter().for_each(|host| host.kill());
        sleep(seconds(8)).await;
        cluster.world.boot(0);
        let records = cluster.clients.records(100, 1024, cluster.world.now());
        let sent = timeout(seconds(45), cluster.clients.send(Signal::Metrics, records));
        sent.await.expect("writes resume");
        cluster.audit(0).await;
    });
}

#[test]
fn databases_that_no_writer_can_open_call_for_writers() {
    simulate(async {
        let cluster = with_a_full_writer().await;
        cluster.world.hosts()[..2].iter().for_each(|host| host.kill());
        sleep(seconds(40)).await;
        for _ in 0..60 {
            // Two for the full writer itself, and one for each of the four databases.
            assert_eq!(cluster.node(2).counters().wanted_writers, 6);
            sleep(seconds(1)).await;
        }
    });
}
