//! The requests that queries make to the store for databases whose owners do not answer.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use treering_context::Config;
use treering_core::{KeySet, Query, Signal, TimeRange};

use super::{
    clients::{selection, snapshots},
    cluster::{Cluster, seconds},
    simulate,
};

/// A node has crashed with a long log. It is back, but can claim no manifest.
async fn with_no_database_open() -> Cluster {
    let cluster = Cluster::start(1, 1, Config::new("")).await;
    cluster.under_load(Duration::from_millis(200), 30, sleep(seconds(40))).await;
    cluster.world.store.faults.lock().unwritable = Some("manifest");
    cluster.world.boot(0);
    sleep(seconds(20)).await;
    cluster
}

/// Asks twice a second about a time that no slot has, and gives each query up after 2 s.
async fn ask_about_the_past(cluster: &Cluster, count: u32) {
    let then = cluster.world.now().plus_nanos(-3_600_000_000_000);
    for _ in 0..count {
        let past = selection(Signal::Logs, KeySet::all(), TimeRange::inclusive(then, then));
        let host = cluster.world.hosts()[0].clone();
        let node = cluster.node(0);
        tokio::spawn(host.run(async move {
            _ = timeout(seconds(2), snapshots(&node, &Query::default(), &past, false)).await;
        }));
        sleep(Duration::from_millis(500)).await;
    }
}

#[test]
fn queries_that_have_ended_leave_no_reads_of_logs_behind() {
    simulate(async {
        let cluster = with_no_database_open().await;
        cluster.world.store.faults.lock().list_millis = Some(10_000..10_001);
        ask_about_the_past(&cluster, 20).await;
        sleep(seconds(3)).await;
        cluster.world.store.reads.lock().clear();
        sleep(seconds(20)).await;
        assert_eq!(cluster.most_reads("/log/"), 0);
    });
}

#[test]
fn queries_without_owners_read_each_footer_once() {
    simulate(async {
        let cluster = with_no_database_open().await;
        cluster.node(0).context().env.cache.resize(64 << 20);
        cluster.world.store.reads.lock().clear();
        ask_about_the_past(&cluster, 20).await;
        let most = cluster.most_reads("/log/");
        // A slow request is hedged.
        assert!((1..=2).contains(&most), "a slot was read {most} times");
    });
}

#[test]
fn a_node_that_has_stopped_waits_for_no_owner_that_will_not_come() {
    for (machines, limit) in [(1, seconds(1)), (3, seconds(13))] {
        simulate(async {
            let cluster = Cluster::usual(1, machines).await;
            let hosts = cluster.world.hosts();
            let node = cluster.node(0);
            cluster.send_now(Signal::Logs, 1).await;
            hosts[0].run(async move { node.shutdown().await }).await;
            hosts[1..].iter().for_each(|host| host.kill());
            let all = selection(Signal::Logs, KeySet::all(), TimeRange::ALL);
            let answer = timeout(limit, cluster.clients.query(&hosts[0], all)).await;
            let error = answer.expect("the query holds up the stop").unwrap_err();
            assert!(error.is_transient() && error.to_string().contains("is stopping"), "{error}");
        });
    }
}

#[test]
fn but_it_waits_for_the_manifest_of_a_dormant_database() {
    simulate(async {
        let cluster = Cluster::usual(1, 3).await;
        let hosts = cluster.world.hosts();
        let node = cluster.node(0);
        cluster.send_now(Signal::Logs, 1).await;
        let past = TimeRange::new(TimeRange::ALL.start, cluster.world.now());
        node.scale(treering_map::Scaling::Fixed(2)).await.unwrap();
        sleep(seconds(1800)).await;
        hosts[0].run(async move { node.shutdown().await }).await;
        cluster.world.store.faults.lock().unreadable = Some("manifest".into());
        let heal = async {
            sleep(seconds(14)).await;
            cluster.world.store.faults.lock().unreadable = None;
        };
        let all = selection(Signal::Logs, KeySet::all(), past);
        assert_eq!(tokio::join!(cluster.clients.query(&hosts[0], all), heal).0.unwrap(), 5);
    });
}
