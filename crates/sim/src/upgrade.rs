//! The upgrade from 0.4.0, from the moment that the map is rewritten.
//!
//! Nodes that can no longer read or write the map stand for the old version's. They go on taking
//! records for as long as the bucket lets them. The fixtures cover the old formats themselves.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tokio::time::{sleep, timeout};
use treering_context::Config;
use treering_core::{Signal, Sink, Timestamp, nanos};
use treering_map::{
    Map, layout,
    safeguard::{REMOVED, Safeguard},
    version::BEFORE_UPGRADE,
};

use super::{
    chaos::hurried,
    cluster::{Cluster, DAY, SEEDS, seconds},
    simulate,
    world::Host,
};

const OLD_NODES: usize = 3;

struct Outcome {
    /// By how much the switch follows the newest record that an old node acknowledged.
    margin_nanos: i64,
    longest_wait: Duration,
    violations: Vec<String>,
}

impl Cluster {
    /// Leaves the bucket as the first new node's first write does. The running nodes are then old.
    async fn convert_the_map(&self) {
        let store = &self.world.store;
        store.faults.lock().cut_off.extend((0..OLD_NODES).map(|machine| (machine, true)));
        sleep(seconds(1)).await;
        let versions = [(BEFORE_UPGRADE, Timestamp::MIN)].into();
        let map = Map { versions, ..store.map().unwrap().without_members() };
        store.tamper(&layout::map(), Some(map.encode()));
        store.find("spare/").iter().for_each(|(path, _)| store.tamper(path, None));
    }

    /// Sends single records through a host, and returns the time of the last that was acknowledged.
    async fn keep_sending_through(&self, host: &Arc<Host>, lead: Duration) -> Timestamp {
        let (world, clients, mut newest) = (&self.world, &self.clients, Timestamp::MIN);
        let send = async {
            loop {
                let time = world.now().plus_nanos(nanos(lead));
                let (signal, records) = (clients.any_signal(), clients.records(1, 64, time));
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
async fn upgrade(seed: u64) -> Outcome {
    let config = if seed.is_multiple_of(2) { hurried(DAY) } else { Config::new("") };
    let cluster = Cluster::start(seed, OLD_NODES, config).await;
    let (world, old) = (&cluster.world, cluster.world.hosts());
    let lead = if seed.is_multiple_of(3) { seconds(10) } else { Duration::ZERO };
    let senders = old.iter().map(|host| cluster.keep_sending_through(host, lead));
    let operator = async {
        sleep(seconds(8) + world.millis(0..3000)).await;
        old.iter().filter(|_| world.chance(0.3)).for_each(|host| host.freeze());
        cluster.convert_the_map().await;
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
    let switches = BTreeSet::from_iter(new.map(|node| node.identity_switch()));
    assert_eq!(switches.len(), 1, "seed {seed}");
    cluster.send_now(Signal::Logs, 5).await;
    cluster.clients.audit(&world.hosts()[OLD_NODES]).await;
    let margin_nanos = switches.first().unwrap().0 - newest.into_iter().max().unwrap().0;
    Outcome { margin_nanos, longest_wait, violations: world.violations() }
}

#[test]
fn old_nodes_store_nothing_past_the_switch_and_writes_pause_under_15_s() {
    let (mut longest, mut widest) = (Duration::ZERO, 0);
    for seed in 0..SEEDS * 2 {
        let Outcome { margin_nanos, longest_wait, violations } = simulate(upgrade(seed));
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}");
        assert!((1..=nanos(seconds(8))).contains(&margin_nanos), "seed {seed}: {margin_nanos} ns");
        assert!(longest_wait <= seconds(15), "seed {seed}: {longest_wait:?}");
        (longest, widest) = (longest.max(longest_wait), widest.max(margin_nanos / 1_000_000));
    }
    println!("upgrade: writes wait {longest:.2?}, and the switch is {widest} ms late, at most");
}

#[test]
fn without_the_seals_old_nodes_store_records_past_the_switch() {
    REMOVED.set(Some(Safeguard::Seal));
    assert!((0..SEEDS).any(|seed| simulate(upgrade(seed)).margin_nanos <= 0));
    REMOVED.set(None);
}
