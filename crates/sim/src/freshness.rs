//! Reads on a node whose map is out of date, though it does not look it.

use std::{sync::Arc, time::Duration};

use futures::future::try_join_all;
use tokio::time::sleep;
use treering_context::Config;
use treering_core::{KeySet, Query, Signal, TimeRange};
use treering_engine::Databases;
use treering_map::{
    Scaling,
    safeguard::{REMOVED, Safeguard},
};

use super::{
    chaos::hurried,
    clients::selection,
    cluster::{Cluster, DAY, SEEDS, seconds},
    simulate, toy,
    world::Host,
};

/// The scenario gives no wrong answer in any seed, and one in some seed without the safeguard.
pub fn needs(safeguard: Safeguard, scenario: impl AsyncFn(u64) -> Cluster) {
    let violations = |seed| simulate(async { scenario(seed).await.world.violations() });
    for seed in 0..SEEDS {
        assert_eq!(violations(seed), Vec::<String>::new(), "seed {seed}");
    }
    REMOVED.set(Some(safeguard));
    assert!((0..SEEDS).flat_map(violations).any(|violation| violation.contains("an answer")));
    REMOVED.set(None);
}

impl Cluster {
    /// Starts a read through each host every 20 ms, for 4 s.
    pub async fn keep_reading(&self, hosts: &[Arc<Host>], keys: KeySet, time: TimeRange) {
        let until = self.world.elapsed() + seconds(4);
        while self.world.elapsed() < until {
            for host in hosts {
                let clients = self.clients.clone();
                let host = host.clone();
                let wanted = selection(Signal::Logs, keys.clone(), time);
                tokio::spawn(async move { clients.query(&host, wanted).await });
            }
            sleep(Duration::from_millis(20)).await;
        }
    }

    /// A cluster whose first epoch has gone dormant, and a time in it.
    pub(super) async fn with_dormant_epoch(seed: u64) -> (Self, treering_core::Timestamp) {
        let cluster = Self::start(seed, 3, hurried(DAY)).await;
        let began = cluster.world.now();
        cluster.node(0).scale(Scaling::Fixed(3)).await.unwrap();
        sleep(seconds(60)).await;
        (cluster, began)
    }
}

#[test]
fn a_record_that_wakes_a_database_is_not_shown_and_then_missed() {
    needs(Safeguard::Confirmation, async |seed| {
        let (cluster, past) = Cluster::with_dormant_epoch(seed).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        // It hears of the waking from nobody, and its map stays fresh for a while.
        let blind = cluster.other_than_coordinator().machine;
        let coordinator = world.coordinator().unwrap().machine;
        clients.avoided.lock().insert(blind);
        world.store.faults.lock().cut_off.extend([(blind, true), (3 - blind - coordinator, true)]);
        world.cuts.lock().extend([(coordinator, blind), (coordinator, 3 - blind - coordinator)]);
        let late = clients.records(1, 64, past);
        let hosts = world.hosts();
        let send = clients.try_send(&hosts[coordinator], Signal::Logs, &late);
        clients.expect(Signal::Logs, &late);
        let _ = futures::join!(
            send,
            cluster.keep_reading(&hosts, late[0].key.into(), TimeRange::inclusive(past, past))
        );
        cluster
    });
}

#[test]
fn a_node_whose_clock_stood_still_answers_nothing_stale() {
    needs(Safeguard::Confirmation, async |seed| {
        let (cluster, past) = Cluster::with_dormant_epoch(seed).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        let frozen = world.hosts()[seed as usize % 3].clone();
        clients.avoided.lock().insert(frozen.machine);
        frozen.freeze();
        // Nothing that was sent to it meanwhile arrives.
        world.firewalled.lock().insert(frozen.machine);
        sleep(seconds(20)).await;
        for time in [past, world.now()] {
            clients.send(Signal::Logs, clients.records(20, 64, time)).await;
        }
        world.firewalled.lock().clear();
        frozen.resume();
        cluster.keep_reading(&[frozen], KeySet::all(), TimeRange::ALL).await;
        cluster
    });
}

#[test]
fn nodes_that_were_frozen_alone_or_all_together_answer_nothing_stale() {
    needs(Safeguard::Confirmation, async |seed| {
        let count = 1 + seed as usize % 3;
        let cluster = Cluster::start(seed, count, Config::new("")).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        let frozen = cluster.world.hosts();
        frozen.iter().for_each(|host| host.freeze());
        clients.avoided.lock().extend(0..count);
        world.firewalled.lock().extend(0..count);
        world.add_machines(1);
        sleep(seconds(20)).await;
        cluster.send_now(Signal::Logs, 2).await;
        world.firewalled.lock().clear();
        frozen.iter().for_each(|host| host.resume());
        cluster.keep_reading(&frozen, KeySet::all(), TimeRange::ALL).await;
        cluster
    });
}

#[test]
fn a_node_whose_clocks_stood_still_refuses_no_current_record() {
    for seed in 0..SEEDS {
        simulate(async {
            let cluster = Cluster::start(seed, 1 + seed as usize % 3, hurried(DAY)).await;
            let world = &cluster.world;
            let clients = &cluster.clients;
            let frozen = cluster.world.any_host();
            frozen.freeze();
            world.firewalled.lock().insert(frozen.machine);
            sleep(seconds(100)).await;
            *frozen.skew_nanos.lock() = -100_000_000_000;
            world.firewalled.lock().clear();
            frozen.resume();
            let records = clients.records(5, 64, world.now());
            clients.expect(Signal::Logs, &records);
            let _ = clients.try_send(&frozen, Signal::Logs, &records).await;
            clients.send(Signal::Logs, records).await;
            assert_eq!(cluster.audit(frozen.machine).await, 5, "seed {seed}");
        });
    }
}

#[test]
fn an_owner_that_is_cut_off_gives_no_answer_that_lacks_its_new_owners_records() {
    needs(Safeguard::Confirmation, async |seed| {
        let world = super::world::World::new(seed, Config::new(""), 1..10);
        world.add_machines(6);
        sleep(seconds(12) + world.millis(0..1000)).await;
        let cluster =
            Cluster { clients: super::clients::Clients::new(&world), world: world.clone() };
        let map = world.store.map().unwrap();
        // Its standby is cut off with it, and so gives its word. The two are too few to take over from any other.
        let is_plain = |lease: treering_map::Lease| {
            [map.coordinator, map.deputy].iter().flatten().all(|it| it.member != lease.member)
        };
        let isolated = map.databases().find(|it| it.holding.leases().all(is_plain)).unwrap();
        let addresses = isolated.holding.leases().map(|lease| map.address(lease.member).unwrap());
        let hosts = Vec::from_iter(addresses.map(|address| world.host_at(address)));
        let island = Vec::from_iter(hosts.iter().map(|host| host.machine));
        // They lose the bucket only just before their leases.
        for other in (0..6).filter(|machine| !island.contains(machine)) {
            world.cuts.lock().extend(island.iter().flat_map(|&at| [(at, other), (other, at)]));
        }
        cluster.clients.avoided.lock().extend(&island);
        let lose_bucket = async {
            sleep(Duration::from_millis(1400)).await;
            world.store.faults.lock().cut_off.extend(island.iter().map(|&at| (at, true)));
        };
        let keys = isolated.bounds.keys;
        let clients = &cluster.clients;
        let mut records = cluster.clients.records(1, 1, world.now());
        records[0].key = keys.first;
        let write_then_read = async {
            clients.send(Signal::Logs, records).await;
            let wanted = selection(Signal::Logs, keys.first.into(), TimeRange::ALL);
            let _ = clients.query(&hosts[0], wanted).await;
        };
        futures::join!(lose_bucket, write_then_read);
        cluster
    });
}

/// A task keeps its helper's answer as true up to the changes that its own node has seen.
#[test]
fn a_helper_with_an_old_map_reads_all_that_its_worker_has_seen() {
    simulate(async {
        let (cluster, _) = Cluster::with_dormant_epoch(0).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        let past = cluster.ago(2 * DAY);
        let worker = world.coordinator().unwrap();
        let helper = cluster.other_than_coordinator();
        let wanted = selection(Signal::Logs, KeySet::all(), TimeRange::inclusive(past, past));
        let node = worker.node().unwrap();
        let helping = helper.node().unwrap();
        let begin = async move {
            let basis = node.read(&Query::default(), async |basis| Ok(basis)).await.unwrap();
            node.reading(basis, &KeySet::all()).await.unwrap()
        };
        let reading = worker.run(begin).await.unwrap();
        clients.avoided.lock().insert(helper.machine);
        helper.freeze();
        world.firewalled.lock().insert(helper.machine);
        cluster.keep_days(3).await;
        clients.send(Signal::Logs, clients.records(20, 64, past)).await;
        sleep(seconds(60)).await;
        let basis = reading.basis();
        helper.resume();
        let help = helper.run(async move {
            let reading = helping.reading(basis, &wanted.keys).await?;
            let snapshots = reading.snapshots(&Query::default(), wanted.clone()).await?;
            try_join_all(snapshots.iter().map(|snapshot| toy::read(snapshot, &wanted))).await
        });
        assert_eq!(help.await.unwrap().unwrap().concat().len(), 20);
    });
}
