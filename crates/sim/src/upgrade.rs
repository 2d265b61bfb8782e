//! The upgrade from an earlier release, from the moment that the map is rewritten.
//!
//! Nodes that can no longer read or write the map stand for the old version's. They go on taking
//! records for as long as the bucket lets them. The fixtures cover the old formats themselves.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tokio::time::{sleep, timeout};
use treering_context::Config;
use treering_core::{Signal, Timestamp, nanos};
use treering_map::{
    Map, layout,
    safeguard::{REMOVED, Safeguard},
    version::{FENCED_UPGRADE, FINER_IDENTITY, LATEST, RELEASE_0_5_0, UNVERSIONED},
};

use super::{
    backup_runs::backup_of,
    chaos::hurried,
    cluster::{Cluster, DAY, SEEDS, seconds},
    simulate,
    world::{Host, World},
};

const OLD_NODES: usize = 3;
const OLD_VERSIONS: [u32; 4] = [UNVERSIONED, RELEASE_0_5_0, FINER_IDENTITY, FENCED_UPGRADE];

struct Outcome {
    /// By how much the switch follows the newest record that an old node acknowledged.
    margin_nanos: i64,
    longest_wait: Duration,
    violations: Vec<String>,
}

/// Leaves the bucket as the first new node's first write does.
fn convert_the_map(world: &World, version: u32) {
    let store = &world.store;
    let versions = [(version, Timestamp::MIN)].into();
    let map = Map { versions, ..store.map().unwrap().without_members() };
    store.tamper(&layout::map(), Some(map.encode()));
    store.find("spare/").iter().for_each(|(path, _)| store.tamper(path, None));
}

impl Cluster {
    async fn make_the_nodes_old(&self, version: u32) {
        let old = (0..OLD_NODES).map(|machine| (machine, true));
        self.world.store.faults.lock().cut_off.extend(old);
        sleep(seconds(1)).await;
        convert_the_map(&self.world, version);
    }

    /// Sends single records through a host, and returns the time of the last that was acknowledged.
    async fn keep_sending_through(&self, host: &Arc<Host>, lead: Duration) -> Timestamp {
        let world = &self.world;
        let clients = &self.clients;
        let mut newest = Timestamp::MIN;
        let send = async {
            loop {
                let time = world.now().plus_nanos(nanos(lead));
                let signal = clients.any_signal();
                let records = clients.records(1, 64, time);
                clients.expect(signal, &records);
                if clients.try_send(host, signal, &records).await.is_ok() {
                    newest = time;
                }
                sleep(world.millis(1..100)).await;
            }
        };
        let _ = timeout(seconds(40), send).await;
        newest
    }
}

/// Some old nodes are frozen for a while, and new ones are killed as they upgrade the bucket.
async fn upgrade(seed: u64, version: u32) -> Outcome {
    let config = if seed.is_multiple_of(2) { hurried(DAY) } else { Config::new("") };
    let cluster = Cluster::start(seed, OLD_NODES, config).await;
    let world = &cluster.world;
    let old = cluster.world.hosts();
    let lead = if seed.is_multiple_of(3) { seconds(10) } else { Duration::ZERO };
    let senders = old.iter().map(|host| cluster.keep_sending_through(host, lead));
    let operator = async {
        sleep(seconds(8) + world.millis(0..3000)).await;
        old.iter().filter(|_| world.chance(0.3)).for_each(|host| host.freeze());
        cluster.make_the_nodes_old(version).await;
        world.add_machines(1 + seed as usize % 3);
        cluster.clients.avoided.lock().extend(0..OLD_NODES);
        let restart = async {
            sleep(world.millis(0..4000)).await;
            world.boot(OLD_NODES);
            sleep(world.millis(0..12_000)).await;
            old.iter().for_each(|host| host.resume());
        };
        cluster.longest_wait(restart).await
    };
    let (newest, longest_wait) = futures::join!(futures::future::join_all(senders), operator);

    let new = (OLD_NODES..world.hosts().len()).map(|machine| cluster.node(machine));
    let switches = BTreeSet::from_iter(new.map(|node| node.map().start_of(LATEST)));
    assert_eq!(switches.len(), 1, "seed {seed}");
    let map = cluster.node(OLD_NODES).map();
    assert_eq!(map.start_of(version), Timestamp::MIN, "seed {seed}");
    assert_eq!(map.start_of(version + 1), map.start_of(LATEST), "seed {seed}");
    cluster.send_now(Signal::Logs, 5).await;
    cluster.clients.audit(&world.hosts()[OLD_NODES]).await;
    let margin_nanos = switches.first().unwrap().0 - newest.into_iter().max().unwrap().0;
    Outcome { margin_nanos, longest_wait, violations: world.violations() }
}

fn assert_exact_upgrades_from(version: u32) {
    let mut longest = Duration::ZERO;
    let mut widest = 0;
    for seed in 0..SEEDS * 2 {
        let Outcome { margin_nanos, longest_wait, violations } = simulate(upgrade(seed, version));
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}");
        assert!((1..=nanos(seconds(8))).contains(&margin_nanos), "seed {seed}: {margin_nanos} ns");
        assert!(longest_wait <= seconds(15), "seed {seed}: {longest_wait:?}");
        longest = longest.max(longest_wait);
        widest = widest.max(margin_nanos / 1_000_000);
    }
    println!("upgrade: writes wait {longest:.2?}, and the switch is {widest} ms late, at most");
}

#[test]
fn nodes_of_0_4_0_store_nothing_past_the_switch_and_writes_pause_under_15_s() {
    assert_exact_upgrades_from(UNVERSIONED);
}

#[test]
fn nodes_of_version_3_store_nothing_past_the_switch_and_writes_pause_under_15_s() {
    assert_exact_upgrades_from(RELEASE_0_5_0);
}

#[test]
fn nodes_of_version_4_store_nothing_past_the_switch_and_writes_pause_under_15_s() {
    assert_exact_upgrades_from(FINER_IDENTITY);
}

#[test]
fn nodes_of_version_5_store_nothing_past_the_switch_and_writes_pause_under_15_s() {
    assert_exact_upgrades_from(FENCED_UPGRADE);
}

#[test]
fn without_the_seals_old_nodes_store_records_past_the_switch() {
    REMOVED.set(Some(Safeguard::Seal));
    for version in OLD_VERSIONS {
        assert!((0..SEEDS).any(|seed| simulate(upgrade(seed, version)).margin_nanos <= 0));
    }
    REMOVED.set(None);
}

/// All of a backup's databases are dormant, even those that senders were writing to.
#[test]
fn the_switch_of_a_restored_backup_follows_its_records_that_are_dated_ahead() {
    simulate(async {
        let cluster = Cluster::start(1, 1, Config::new("")).await;
        let ahead = cluster.world.now().plus_nanos(nanos(cluster.node(0).map().max_future / 2));
        cluster.clients.send(Signal::Logs, cluster.clients.records(1, 64, ahead)).await;
        let node = cluster.node(0);
        cluster.world.hosts()[0].run(async move { node.shutdown().await }).await;
        let restored = backup_of(&cluster.world).await;
        assert!(restored.store.map().unwrap().time.plus_nanos(nanos(seconds(2))) < ahead);
        convert_the_map(&restored, FINER_IDENTITY);
        restored.add_machines(1);
        sleep(seconds(15)).await;
        let switch = restored.store.map().unwrap().start_of(LATEST);
        assert!((1..=nanos(seconds(2))).contains(&(switch.0 - ahead.0)), "{switch:?}");
    });
}
