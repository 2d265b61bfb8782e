//! The only writer is frozen with its clock, while its epoch is dropped and the retention raised.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use treering_context::Config;
use treering_core::Signal;
use treering_map::{MemberId, Roles, Scaling, layout};
use treering_wal::LogId;

use super::{
    chaos::hurried,
    clients::Clients,
    cluster::{Cluster, DAY, SEEDS, seconds},
    settings::retention,
    simulate,
    world::World,
};

#[derive(Clone, Copy, Default)]
struct Freeze {
    /// The epoch ends only after the writer has frozen.
    is_live: bool,
    has_empty_log: bool,
    /// The writer has only just been granted its databases.
    is_opening: bool,
    are_seals_refused: bool,
    /// From the raise until it wakes.
    seconds: u64,
}

fn acknowledges_nothing_that_is_lost(freeze: Freeze) {
    for seed in 0..SEEDS {
        simulate(async {
            let config = Config { delete_after: seconds(900), ..hurried(DAY) };
            let world = World::new(seed, config.clone(), 20..200);
            let roles = Roles { writer: false, ..Roles::ALL };
            world.boot_with(0, Config { roles, ..config.clone() });
            let config = Config { roles: Roles { coordinator: false, ..Roles::ALL }, ..config };
            let mut writer = world.boot_with(1, config.clone());
            let cluster = Cluster { clients: Clients::new(&world), world };
            let world = &cluster.world;
            let clients = &cluster.clients;
            let end_epoch = async || {
                cluster.node(0).scale(Scaling::Fixed(1)).await.unwrap();
                sleep(seconds(100)).await;
            };
            cluster.send_aged(DAY / 2).await;
            if !freeze.is_live {
                end_epoch().await;
                cluster.send_aged(DAY / 2).await;
            }
            if freeze.has_empty_log || freeze.is_opening {
                let owner = || world.store.map().unwrap().epochs[0].holdings[0].owner();
                let last_owner = owner();
                writer = world.boot_with(1, config);
                while owner().is_none() || owner() == last_owner {
                    sleep(Duration::from_millis(5)).await;
                }
                sleep(if freeze.is_opening { world.millis(0..400) } else { seconds(5) }).await;
            }
            // Nothing tells it of a later map until it has answered.
            world.firewalled.lock().insert(1);
            world.store.faults.lock().cut_off.insert((1, true));
            writer.freeze();
            if freeze.is_live {
                end_epoch().await;
            }
            world.store.faults.lock().unwritable = freeze.are_seals_refused.then_some("/log/");
            let cut = retention(seconds(30), Some(cluster.ago(seconds(30))));
            assert_eq!(cluster.node(0).configure(cut).await.unwrap().epochs.len(), 1);
            clients.forget_expired();
            let is_raised = cluster.node(0).configure(retention(DAY, None)).await.is_ok();
            assert!(is_raised || freeze.are_seals_refused, "seed {seed}");
            sleep(seconds(freeze.seconds)).await;

            world.store.faults.lock().unwritable = None;
            writer.resume();
            let late = clients.records(10, 64, cluster.ago(DAY / 2));
            clients.expect(Signal::Logs, &late);
            let _ = clients.try_send(&writer, Signal::Logs, &late).await;
            world.store.faults.lock().cut_off.clear();
            world.firewalled.lock().clear();
            if !is_raised {
                clients.forget_expired();
                cluster.node(0).configure(retention(DAY, None)).await.unwrap();
            }
            sleep(seconds(160 - freeze.seconds)).await;
            cluster.send_aged(DAY / 2).await;
            assert!(cluster.audit(0).await >= 10, "seed {seed}");
        });
    }
}

fn whenever_it_wakes(freeze: Freeze) {
    for (is_live, seconds) in [(false, 130), (true, 130), (false, 0), (true, 0)] {
        acknowledges_nothing_that_is_lost(Freeze { is_live, seconds, ..freeze });
    }
}

#[test]
fn a_frozen_writer_acknowledges_nothing_into_an_epoch_that_was_dropped() {
    whenever_it_wakes(Freeze::default());
}

#[test]
fn nor_does_one_whose_log_is_empty() {
    whenever_it_wakes(Freeze { has_empty_log: true, ..Freeze::default() });
}

#[test]
fn nor_one_whose_log_cannot_be_sealed() {
    whenever_it_wakes(Freeze { are_seals_refused: true, ..Freeze::default() });
}

#[test]
fn nor_one_that_was_still_opening() {
    whenever_it_wakes(Freeze { is_opening: true, ..Freeze::default() });
}

#[test]
fn a_raise_takes_seconds_though_the_cluster_has_had_many_writers() {
    simulate(async {
        let config = Config { delete_after: seconds(900), ..hurried(DAY) };
        let cluster = Cluster::start(0, 1, config).await;
        let world = &cluster.world;
        cluster.send_aged(DAY / 2).await;
        world.boot(0);
        sleep(seconds(10)).await;
        let node = cluster.node(0);
        node.scale(Scaling::Fixed(1)).await.unwrap();
        sleep(seconds(100)).await;
        let (_, seal) =
            world.store.find("/log/").into_iter().min_by_key(|object| object.1.len()).unwrap();
        for member in (0..1500).map(MemberId) {
            let path = layout::slot(&LogId { member, number: 0 }.folder(), 0);
            world.store.tamper(&path, Some(seal.clone()));
        }
        let cut = retention(seconds(30), Some(cluster.ago(seconds(30))));
        assert_eq!(node.configure(cut).await.unwrap().epochs.len(), 1);
        cluster.clients.forget_expired();
        node.configure(retention(DAY, None)).await.unwrap();
        cluster.send_aged(DAY / 2).await;
        assert_eq!(cluster.audit(0).await, 10);
    });
}

#[test]
fn a_log_is_sealed_at_a_slot_that_is_still_on_its_way_though_a_later_one_is_stored() {
    simulate(async {
        let config = Config { delete_after: seconds(4), ..Config::new("") };
        let world = World::new(0, config.clone(), 20..200);
        let roles = Roles { writer: false, ..Roles::ALL };
        world.boot_with(0, Config { roles, ..config.clone() });
        let roles = Roles { coordinator: false, ..Roles::ALL };
        let writer = world.boot_with(1, Config { roles, ..config });
        let clients = Clients::new(&world);
        let records = || clients.records(1, 64, world.now());
        clients.send(Signal::Logs, records()).await;
        sleep(seconds(5)).await;
        let stored = world.store.find("/log/").len();
        world.store.faults.lock().slow.insert(1, (1000..1001, false));
        while world.store.find("/log/").len() < stored + 2 {
            let gap = Duration::from_millis(20);
            let _ = timeout(gap, clients.try_send(&writer, Signal::Logs, &records())).await;
        }
        writer.freeze();
        sleep(seconds(1)).await;
        let (late, _) = world.store.find("/log/").remove(stored);
        world.store.tamper(&late, None);
        sleep(seconds(20)).await;
        assert_eq!(world.store.find(late.as_ref()).len(), 1, "its writer could still store it");
    });
}
