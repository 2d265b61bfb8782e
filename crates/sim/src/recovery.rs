//! How long clients wait through each kind of failure. Run with `--nocapture` for the figures.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;
use treering_context::Config;
use treering_core::{KeySet, Query, Signal, TimeRange};
use treering_engine::Databases;

use super::{chaos::hurried, clients::selection, simulate, toy, world::Host};

use super::cluster::{Cluster, DAY, SEEDS, seconds, worst_of};

async fn crash(seed: u64, victim: impl Fn(&Cluster) -> Arc<Host>) -> Duration {
    let cluster = Cluster::start(seed, 5, Config::new("")).await;
    let victim = victim(&cluster);
    cluster.clients.avoided.lock().insert(victim.machine);
    let action = async {
        sleep(seconds(30)).await;
        victim.kill();
        sleep(seconds(12)).await;
    };
    let wait = cluster.longest_wait(action).await;
    cluster.audit(usize::from(victim.machine == 0)).await;
    assert_eq!(cluster.clients.history.lock().failed_reads, 0, "reads wait for the successor");
    wait
}

#[test]
fn writes_resume_within_7_s_of_a_writers_crash() {
    let scenario = async |seed| crash(seed, Cluster::other_than_coordinator).await;
    assert!(worst_of("writer crash", scenario) <= seconds(7));
}

#[test]
fn writes_resume_within_7_s_of_a_crash_though_the_log_takes_3_s_to_read() {
    let victim = |cluster: &Cluster| {
        cluster.world.store.faults.lock().slot_transfer = seconds(3);
        cluster.other_than_coordinator()
    };
    assert!(
        worst_of("writer crash, slow log", async |seed| crash(seed, victim).await) <= seconds(7)
    );
}

#[test]
fn what_a_new_owner_read_during_a_false_alarm_hides_nothing_that_the_owner_did_next() {
    for (seed, flush_bytes) in (0..SEEDS).zip([500, 1 << 30].into_iter().cycle()) {
        simulate(async {
            let cluster = Cluster::start(seed, 3, Config { flush_bytes, ..Config::new("") }).await;
            let victim = cluster.other_than_coordinator();
            cluster.clients.avoided.lock().insert(victim.machine);
            let falter_and_crash = async {
                sleep(seconds(10)).await;
                victim.pause();
                sleep(Duration::from_millis(1600)).await;
                victim.resume();
                sleep(seconds(1)).await;
                victim.kill();
                sleep(seconds(12)).await;
            };
            let wait = cluster.longest_wait(falter_and_crash).await;
            assert!(wait <= seconds(7), "seed {seed}: {wait:?}");
            assert_eq!(cluster.total(|counters| counters.databases_failed), 0, "seed {seed}");
            cluster.audit(usize::from(victim.machine == 0)).await;
        });
    }
}

#[test]
fn writes_resume_within_10_s_of_the_coordinators_crash() {
    let scenario = async |seed| crash(seed, |cluster| cluster.world.coordinator().unwrap()).await;
    assert!(worst_of("coordinator crash", scenario) <= seconds(10));
}

#[test]
fn a_rolling_restart_gives_no_error_and_no_wait_over_2_s() {
    let scenario = async |seed| {
        let cluster = Cluster::start(seed, 4, Config::new("")).await;
        let restart_each = async {
            for host in cluster.world.hosts() {
                cluster.clients.avoided.lock().insert(host.machine);
                let node = host.node().unwrap();
                host.run(async move { node.shutdown().await }).await;
                // The server finishes the requests that it has, before the process exits.
                sleep(seconds(2)).await;
                let host = cluster.world.boot(host.machine);
                while host.node().is_none_or(|node| node.ready().is_err()) {
                    sleep(Duration::from_millis(100)).await;
                }
                cluster.clients.avoided.lock().clear();
            }
            sleep(seconds(10)).await;
        };
        let wait = cluster.longest_wait(restart_each).await;
        cluster.audit(0).await;
        assert_eq!(cluster.client_errors(), 0);
        let owned = (0..4).map(|machine| cluster.node(machine).counters().databases_owned);
        assert_eq!(owned.collect::<Vec<_>>(), [1; 4], "databases are spread evenly again");
        wait
    };
    assert!(worst_of("rolling restart", scenario) <= seconds(2));
}

/// Stops a node, whose process ends soon after its shutdown does.
async fn leave(cluster: &Cluster, host: &Arc<Host>) {
    cluster.clients.avoided.lock().insert(host.machine);
    let node = host.node().unwrap();
    host.run(async move { node.shutdown().await }).await;
    sleep(seconds(2)).await;
    host.kill();
}

/// The longest wait while `leaving` of 8 nodes stop at once, and a table takes `load_seconds` of its
/// new owner's link to load.
async fn leave_together(seed: u64, leaving: usize, load_seconds: u64) -> Duration {
    toy::LOAD_SECONDS.set(0);
    let config = Config { flush_bytes: 10_000, flush_interval: seconds(3), ..Config::new("") };
    let cluster = Cluster::start(seed, 8, config).await;
    let leavers = &cluster.world.hosts()[8 - leaving..];
    let first_openings: u64 =
        (0..8 - leaving).map(|machine| cluster.node(machine).counters().takeovers).sum();
    let action = async {
        sleep(seconds(10)).await;
        toy::LOAD_SECONDS.set(load_seconds);
        futures::future::join_all(leavers.iter().map(|host| leave(&cluster, host))).await;
        sleep(seconds(5)).await;
    };
    let wait = cluster.longest_wait(action).await;
    assert_eq!(cluster.client_errors(), 0, "seed {seed}");
    let handoffs = cluster.total(|counters| counters.handoffs);
    // One that goes to its warm standby first may be moved again, for balance.
    assert!((leaving..=leaving + 1).contains(&(handoffs as usize)), "seed {seed}: {handoffs}");
    assert_eq!(cluster.total(|counters| counters.takeovers), first_openings, "seed {seed}");
    cluster.audit(0).await;
    wait
}

#[test]
fn most_nodes_leave_at_once_at_the_pace_of_their_new_owners_with_no_wait_over_2_s() {
    assert!(worst_of("6 of 8 leave", async |seed| leave_together(seed, 6, 16).await) <= seconds(2));
}

#[test]
fn a_new_owner_that_is_stopped_while_it_loads_finishes_and_hands_on() {
    let scenario = async |seed| {
        toy::LOAD_SECONDS.set(0);
        let cluster = Cluster::start(seed, 3, Config::new("")).await;
        let hosts = cluster.world.hosts();
        let stop_new_owner = async {
            sleep(seconds(5)).await;
            toy::LOAD_SECONDS.set(0);
            let map = cluster.world.store.map().unwrap();
            let new_owner = map.databases().find_map(|d| d.holding.leases().nth(1)).unwrap().member;
            leave(&cluster, hosts.iter().find(|h| h.node().unwrap().id() == new_owner).unwrap())
                .await;
        };
        toy::LOAD_SECONDS.set(30);
        let wait = cluster
            .longest_wait(futures::future::join(leave(&cluster, &hosts[2]), stop_new_owner))
            .await;
        assert_eq!(cluster.client_errors(), 0, "seed {seed}");
        wait
    };
    assert!(worst_of("a new owner leaves", scenario) <= seconds(2));
}

#[test]
fn reads_do_not_wait_for_a_planned_handoff() {
    let scenario = async |seed| {
        let cluster = Cluster::start(seed, 4, Config::new("")).await;
        let leaver = cluster.other_than_coordinator();
        cluster.clients.avoided.lock().insert(leaver.machine);
        let others = Vec::from_iter((0..4).filter(|&machine| machine != leaver.machine));
        let reader = cluster.world.hosts()[others[seed as usize % 3]].clone();
        let mut longest = Duration::ZERO;
        let keep_reading = async {
            loop {
                let node = reader.node().unwrap();
                let began = cluster.world.elapsed();
                let all = selection(Signal::Metrics, KeySet::all(), TimeRange::ALL);
                // The confirmation of the map takes a round trip to the store, handoff or not.
                let query = Query::default();
                query.confirmed_generation().set(0).unwrap();
                let read = async move { node.snapshots(&query, all).await };
                reader.run(read).await.unwrap().unwrap();
                longest = longest.max(cluster.world.elapsed() - began);
                sleep(Duration::from_millis(10)).await;
            }
        };
        let leave = async {
            sleep(seconds(10)).await;
            let node = leaver.node().unwrap();
            tokio::select! {
                biased;
                _ = leaver.run(async move { node.shutdown().await }) => {}
                () = keep_reading => {}
            }
        };
        cluster.longest_wait(leave).await;
        assert!(cluster.total(|counters| counters.handoffs) > 0);
        tracing::debug!(seed, reader = reader.machine, ?longest, "the longest read");
        longest
    };
    // Opening a database takes three of the store's round trips, of 110 ms on average.
    assert!(worst_of("reads in a handoff", scenario) < Duration::from_millis(100));
}

#[test]
fn no_lease_is_lost_while_a_tenth_of_store_requests_fail() {
    let config = Config { flush_interval: seconds(120), ..Config::new("") };
    leases_stay_while_a_tenth_of_requests_fail(&config);
}

#[test]
fn nor_with_the_default_flush_interval() {
    leases_stay_while_a_tenth_of_requests_fail(&Config::new(""));
}

fn leases_stay_while_a_tenth_of_requests_fail(config: &Config) {
    worst_of("10% of requests failing", async |seed| {
        let cluster = Cluster::start(seed, 5, config.clone()).await;
        let before = cluster.world.store.map().unwrap();
        cluster.world.store.faults.lock().error_rate = 0.1;
        // So that flushes meet the failures too.
        let wait = cluster.longest_wait(sleep(config.flush_interval + seconds(30))).await;
        let after = cluster.world.store.map().unwrap();
        assert_eq!(
            (before.coordinator, before.epochs.len()),
            (after.coordinator, after.epochs.len())
        );
        assert!(before.databases().eq(after.databases()), "{before:?} {after:?}");
        assert!(cluster.total(|counters| counters.flushes) > 0);
        cluster.audit(0).await;
        wait
    });
}

#[test]
fn the_cluster_recovers_unaided_from_a_60_s_outage_with_its_leases() {
    let scenario = async |seed| {
        let cluster = Cluster::start(seed, 5, Config::new("")).await;
        let before = cluster.world.store.map().unwrap();
        let outage = async {
            cluster.world.store.faults.lock().is_down = true;
            sleep(seconds(60)).await;
            cluster.world.store.faults.lock().is_down = false;
        };
        let waits = cluster.under_load(seconds(1), 30, outage).await;
        sleep(seconds(10)).await;
        assert_eq!(before.epochs, cluster.world.store.map().unwrap().epochs);
        cluster.audit(0).await;
        waits[waits.len() - 1] - seconds(60)
    };
    assert!(worst_of("after a 60 s outage", scenario) <= seconds(5));
}

#[test]
fn a_writer_paused_for_40_s_loses_nothing_and_serves_nothing_stale() {
    worst_of("writer paused", async |seed| {
        let cluster = Cluster::start(seed, 3, hurried(DAY)).await;
        let world = &cluster.world;
        let victim = cluster.other_than_coordinator();
        let pause = async {
            let (trap, sprung) = tokio::sync::oneshot::channel();
            world.store.faults.lock().trap = Some(("manifest", trap));
            sprung.await.unwrap();
            victim.pause();
            sleep(seconds(40)).await;
            assert!(cluster.total(|counters| counters.objects_deleted) > 0);
            victim.resume();
            cluster.clients.audit(&victim).await;
        };
        let waits = cluster.under_load(Duration::from_millis(300), 6, pause).await;
        cluster.audit(victim.machine).await;
        waits[waits.len() / 2]
    });
}

#[test]
fn a_coordinator_that_most_members_cannot_reach_stands_down() {
    for (seed, size) in (0..SEEDS).zip([3, 5].into_iter().cycle()) {
        simulate(async {
            let cluster = Cluster::start(seed, size, Config::new("")).await;
            let world = &cluster.world;
            let cut_off = cluster.world.coordinator().unwrap().machine;
            let links = (0..size).flat_map(|other| [(other, cut_off), (cut_off, other)]);
            world.cuts.lock().extend(links);
            sleep(seconds(15)).await;
            assert_ne!(world.coordinator().unwrap().machine, cut_off, "seed {seed}");
            assert_eq!(world.store.map().unwrap().members.len(), size - 1, "seed {seed}");
        });
    }
}
