//! Deletions and compactions that take long, and must still come to an end.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;
use treering_context::Config;
use treering_core::Signal;
use treering_map::{Roles, Scaling};

use super::{
    chaos::hurried,
    cluster::{Cluster, DAY, seconds},
    settings::retention,
    simulate, toy,
    world::Host,
};

#[test]
fn what_one_deletion_leaves_does_not_hold_up_the_next() {
    for (folder, most_left) in [("/log/", 10), ("/segments/", 40)] {
        simulate(async {
            let cluster = Cluster::start(1, 1, hurried(DAY)).await;
            let faults = &cluster.world.store.faults;
            faults.lock().deletes_singly = true;
            let load = |time| cluster.under_load(Duration::from_millis(200), 2, sleep(time));
            load(seconds(8)).await;
            faults.lock().undeletable = Some(cluster.world.store.find(folder)[0].0.to_string());
            load(seconds(200)).await;
            sleep(seconds(200)).await;
            // Each object has been deleted once, and not again with every try at the one.
            let puts = cluster.world.store.traffic.lock().puts;
            let deleted = cluster.total(|counters| counters.objects_deleted);
            assert!(deleted <= puts, "{deleted} deletions of {puts} objects");
            let before = cluster.objects_with(folder);
            assert!(before <= most_left, "{before} in {folder}");
            faults.lock().undeletable = None;
            sleep(seconds(10)).await;
            assert_eq!(cluster.objects_with(folder), before - 1);
            cluster.audit(0).await;
        });
    }
}

#[test]
fn logs_and_expired_epochs_are_deleted_though_no_coordinator_lasts_a_minute() {
    simulate(async {
        let config = Config { delete_after: seconds(150), ..hurried(DAY) };
        let cluster = Cluster::start(0, 1, config).await;
        cluster.node(0).scale(Scaling::Fixed(1)).await.unwrap();
        cluster.send_aged(DAY / 2).await;
        sleep(seconds(60)).await;
        let cut = retention(seconds(20), Some(cluster.ago(seconds(20))));
        assert_eq!(cluster.node(0).configure(cut).await.unwrap().epochs.len(), 1);
        cluster.clients.forget_expired();
        for term in 0..12 {
            // A query may still read them.
            assert!(term > 3 || cluster.objects_with("db/0-0/") > 0);
            cluster.send_now(Signal::Logs, 1).await;
            cluster.world.boot(0);
            sleep(seconds(50)).await;
        }
        // Each writer leaves a seal, and another once its log is deleted.
        let slots = cluster.objects_with("/log/0") - 12;
        let expired = cluster.objects_with("db/0-0/");
        assert!(slots <= 2 && expired == 0, "{slots} slots and {expired} expired objects are left");
    });
}

#[test]
fn a_busy_node_begins_a_compaction_as_soon_as_it_is_due() {
    simulate(async {
        let config =
            Config { flush_interval: DAY, quiet_after: DAY, flush_bytes: 1, ..hurried(DAY) };
        let cluster = Cluster::start(1, 1, config).await;
        *cluster.world.hosts()[0].busy_cores.lock() = 0.9;
        // Three flushes make a job.
        for flushes in 1..=3 {
            cluster.send_now(Signal::Logs, 1).await;
            sleep(seconds(5)).await;
            assert_eq!(cluster.node(0).counters().flushes, flushes);
            assert_eq!(ended_and_failed(&cluster), (u64::from(flushes == 3), 0));
        }
    });
}

/// A writer whose compaction is under way on a node of its own, which is returned too.
async fn compacting_elsewhere(job_seconds: u64) -> (Cluster, Arc<Host>) {
    toy::COMPACT_SECONDS.set(job_seconds);
    let config = Config { quiet_after: seconds(30), ..hurried(DAY) };
    let cluster = Cluster::start(2, 1, config.clone()).await;
    let roles = Roles {
        gateway: false,
        writer: false,
        querier: false,
        compactor: true,
        coordinator: false,
    };
    let compactor = cluster.world.boot_with(1, Config { roles, ..config });
    for _ in 0..2 {
        cluster.send_now(Signal::Logs, 1).await;
        sleep(seconds(10)).await;
    }
    sleep(seconds(30)).await;
    (cluster, compactor)
}

fn ended_and_failed(cluster: &Cluster) -> (u64, u64) {
    let counters = cluster.node(0).counters();
    (counters.compactions, counters.compaction_failures)
}

#[test]
fn a_compaction_on_another_node_may_take_an_hour() {
    simulate(async {
        let (cluster, _) = compacting_elsewhere(3600).await;
        sleep(seconds(3700)).await;
        assert_eq!(ended_and_failed(&cluster), (1, 0));
        cluster.audit(0).await;
    });
}

#[test]
fn a_compaction_whose_reply_is_lost_is_done_again() {
    simulate(async {
        let (cluster, compactor) = compacting_elsewhere(100).await;
        let files = cluster.objects_with("/segments/");
        while cluster.objects_with("/segments/") == files {
            sleep(Duration::from_millis(1)).await;
        }
        cluster.world.cuts.lock().insert((compactor.machine, 0));
        sleep(Duration::from_millis(300)).await;
        cluster.world.cuts.lock().clear();
        sleep(seconds(450)).await;
        assert_eq!(ended_and_failed(&cluster), (1, 1));
    });
}
