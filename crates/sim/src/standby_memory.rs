//! Writers that are nearly full: whether they keep their standbys, and what operators see if not.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use treering_context::Config;
use treering_core::Signal;
use treering_map::{DatabaseStatus, Scaling};

use super::{
    cluster::{Cluster, seconds},
    simulate, toy,
};

const MEMORY_BYTES: u64 = 20_000_000;
const RANGES_PER_WRITER: u32 = 4;
const WRITERS: u32 = 3;

/// The cluster's writers share one headroom, so all run out of resident memory together.
async fn settled_cluster(config: Config) -> Cluster {
    toy::RECORD_BYTES.set(10_000);
    let ranges_per_writer = Some(RANGES_PER_WRITER);
    let config = Config { memory_bytes: MEMORY_BYTES, ranges_per_writer, ..config };
    let cluster = Cluster::start(3, WRITERS as usize, config).await;
    cluster.node(0).scale(Scaling::Fixed(WRITERS * RANGES_PER_WRITER)).await.unwrap();
    sleep(seconds(600)).await;
    cluster
}

async fn send_samples(cluster: &Cluster, records: u64) {
    let clients = &cluster.clients;
    clients.send(Signal::Metrics, clients.records(records, 4096, cluster.world.now())).await;
}

async fn current_databases(cluster: &Cluster) -> Vec<DatabaseStatus> {
    let node = cluster.node(0);
    let status = cluster.world.hosts()[0].run(async move { node.status().await }).await;
    status.unwrap().unwrap().epochs.pop().unwrap().databases
}

/// Each writer's series take 44% of their share, as at the default limits, and so do those that it follows.
#[test]
fn writers_at_the_series_limit_flush_to_keep_their_standbys() {
    simulate(async {
        toy::SERIES_BYTES.set(MEMORY_BYTES as usize * 44 / 100 / RANGES_PER_WRITER as usize);
        let cluster = settled_cluster(Config::new("")).await;
        let sender = async |_| {
            for _ in 0..60 {
                send_samples(&cluster, 100).await;
                assert_eq!(cluster.total(|counters| counters.cold_standbys), 0);
            }
        };
        join_all((0..4).map(sender)).await;
        assert!(
            current_databases(&cluster).await.iter().all(|database| database.standby.is_some())
        );

        let lost = cluster.other_than_coordinator();
        let wait = cluster.longest_wait(async {
            lost.kill();
            sleep(seconds(10)).await;
        });
        let wait = wait.await;
        assert!(wait < Duration::from_millis(1500), "{wait:?}");
        cluster.audit(cluster.world.coordinator().unwrap().machine).await;
    });
}

#[test]
fn standbys_that_lack_resident_memory_show_as_cold_and_call_for_writers() {
    simulate(async {
        let config = Config::new("");
        let headroom = config.headroom.clone();
        let cluster = settled_cluster(config).await;
        send_samples(&cluster, 1000).await;
        let cold_in_status = async || {
            let databases = current_databases(&cluster).await;
            databases.iter().filter(|database| database.is_standby_cold).count()
        };
        let cold_in_counters = || cluster.total(|counters| counters.cold_standbys);
        let wanted_writers = || cluster.node(0).counters().wanted_writers;
        assert_eq!(cold_in_status().await, 0);
        assert!(wanted_writers() <= WRITERS);

        headroom.set(MEMORY_BYTES / 10);
        sleep(seconds(20)).await;
        assert_eq!(cold_in_status().await, 12);
        assert_eq!(cold_in_counters(), 12);
        assert!(wanted_writers() > WRITERS, "{}", wanted_writers());

        headroom.set(u64::MAX);
        sleep(seconds(40)).await;
        assert_eq!(cold_in_status().await, 0);
        assert_eq!(cold_in_counters(), 0);
    });
}
