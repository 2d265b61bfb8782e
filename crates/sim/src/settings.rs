//! The cluster's settings: flags, commands, retention and max-future.

use std::time::Duration;

use tokio::time::sleep;
use treering_context::Config;
use treering_core::{Error, Signal, Timestamp, nanos};
use treering_map::{Map, Scaling, Settings, SettingsChange};

use super::{
    chaos::hurried,
    clients::Clients,
    cluster::{Cluster, DAY, SEEDS, seconds},
    simulate,
    world::World,
};

const DEFAULTS: (Duration, Duration) = (Duration::from_secs(30 * 86_400), Duration::from_secs(600));

fn odd() -> Config {
    Config { retention: Some(seconds(1800)), max_future: Some(2 * DAY), ..Config::new("") }
}

fn in_force(world: &World) -> (Duration, Duration) {
    let map = world.store.map().unwrap();
    (map.retention, map.max_future)
}

pub(super) fn retention(retention: Duration, delete_before: Option<Timestamp>) -> SettingsChange {
    let settings = Settings { retention: Some(retention), ..Settings::default() };
    SettingsChange { settings, delete_before, given_on: None }
}

impl Cluster {
    pub(super) fn ago(&self, time: Duration) -> Timestamp {
        self.world.now().plus_nanos(-nanos(time))
    }

    pub(super) async fn send_aged(&self, age: Duration) {
        self.clients.send(Signal::Logs, self.clients.records(10, 64, self.ago(age))).await;
    }
}

fn keeping(days: u32) -> Config {
    Config { retention: Some(days * DAY), ..Config::new("") }
}

#[test]
fn the_largest_flags_of_the_nodes_that_start_together_found_a_cluster() {
    for seed in 0..SEEDS {
        for (others, expected) in [(Config::new(""), 30 * DAY), (keeping(2), 2 * DAY)] {
            simulate(async {
                let world = World::new(seed, Config::new(""), 20..200);
                for at in 0..3 {
                    world.boot_with(
                        at,
                        if at == seed as usize % 3 { odd() } else { others.clone() },
                    );
                }
                sleep(seconds(15)).await;
                assert_eq!(in_force(&world), (expected, 2 * DAY), "seed {seed}");
            });
        }
    }
}

/// The model is two values: the settings in force, and whether a command has set the retention.
#[test]
fn whatever_nodes_come_and_go_only_commands_and_longer_retentions_change_the_settings() {
    for seed in 0..SEEDS {
        simulate(async {
            let cluster = Cluster::start(seed, 1, Config::new("")).await;
            let world = &cluster.world;
            let mut expected = DEFAULTS;
            let mut is_commanded = false;
            let any = |unit: Duration| world.chance(0.7).then(|| unit * world.pick(1..90) as u32);
            for step in 0..25 {
                let retention = any(DAY);
                let max_future = any(seconds(60));
                if world.chance(0.12) {
                    let settings = Settings { retention, max_future, ranges_per_writer: None };
                    let delete_before = retention.map(|kept| cluster.ago(kept));
                    let change = SettingsChange { settings, delete_before, given_on: None };
                    world.coordinator().unwrap().node().unwrap().configure(change).await.unwrap();
                    expected = (retention.unwrap_or(expected.0), max_future.unwrap_or(expected.1));
                    is_commanded |= retention.is_some();
                } else {
                    // It replaces a node at its own address, or runs beside some, or is left alone.
                    world.hosts().iter().filter(|_| world.chance(0.3)).for_each(|host| host.kill());
                    let machine = world.pick(0..world.hosts().len().min(4) as u64 + 1) as usize;
                    world.boot_with(machine, Config { retention, max_future, ..Config::new("") });
                    sleep(seconds(15)).await;
                    expected.0 =
                        expected.0.max(retention.filter(|_| !is_commanded).unwrap_or_default());
                }
                assert_eq!(in_force(world), expected, "seed {seed}, step {step}");
            }
        });
    }
}

#[test]
fn a_single_node_that_replaces_another_keeps_and_admits_records_by_its_longer_retention() {
    simulate(async {
        let cluster = Cluster::start(0, 1, hurried(seconds(3600))).await;
        cluster.send_aged(seconds(3540)).await;
        cluster.world.boot_with(1, hurried(DAY));
        sleep(seconds(10)).await;
        cluster.kill(0).await;
        cluster.clients.avoided.lock().insert(0);
        sleep(seconds(3600)).await;
        cluster.send_aged(DAY / 2).await;
        assert_eq!(cluster.audit(1).await, 20);
    });
}

#[test]
fn a_command_that_repeats_the_retention_in_force_also_ends_the_flags_say() {
    simulate(async {
        let cluster = Cluster::start(0, 2, keeping(7)).await;
        cluster.node(0).configure(retention(7 * DAY, None)).await.unwrap();
        (0..2).for_each(|machine| _ = cluster.world.boot_with(machine, keeping(400)));
        sleep(seconds(20)).await;
        let status = cluster.node(0).status().await.unwrap();
        let flags =
            Vec::from_iter(status.members.into_iter().flat_map(|member| member.ignored_flags));
        assert_eq!(flags, ["--retention 400d (the cluster has 7d)"; 2]);
    });
}

#[test]
fn a_command_that_is_sent_again_undoes_no_later_one() {
    for seed in 0..SEEDS {
        simulate(async {
            let cluster = Cluster::start(seed, 3, Config::new("")).await;
            let world = &cluster.world;
            let paused = cluster.other_than_coordinator();
            let coordinator = world.coordinator().unwrap().machine;
            let node = paused.node().unwrap();
            let mistake = retention(4 * DAY, Some(cluster.ago(4 * DAY)));
            let commands = paused.run(async move {
                futures::join!(node.configure(mistake), node.scale(Scaling::Fixed(2)))
            });
            let has_both = |map: &Map| map.retention == 4 * DAY && map.scaling == Scaling::Fixed(2);
            // It hears of no map from now on, and then its timers run out.
            world.firewalled.lock().insert(paused.machine);
            sleep(Duration::from_millis(620)).await;
            paused.pause();
            sleep(seconds(3)).await;
            assert!(has_both(&world.store.map().unwrap()), "seed {seed}");
            cluster.keep_days(30).await;
            cluster.node(coordinator).scale(Scaling::Fixed(5)).await.unwrap();
            world.firewalled.lock().clear();
            paused.resume();
            commands.await;
            sleep(seconds(5)).await;
            let map = world.store.map().unwrap();
            assert_eq!((map.retention, map.scaling), (30 * DAY, Scaling::Fixed(5)), "seed {seed}");
        });
    }
}

#[test]
fn a_command_shortens_the_retention_at_once_and_lengthens_it_past_expired_epochs() {
    simulate(async {
        let cluster = Cluster::start(32, 3, hurried(400 * DAY)).await;
        let world = &cluster.world;
        let node = cluster.node(0);
        cluster.send_aged(100 * DAY).await;
        node.scale(Scaling::Fixed(2)).await.unwrap();
        sleep(seconds(100)).await;
        cluster.send_aged(Duration::ZERO).await;
        let unconfirmed = node.configure(retention(seconds(30), None)).await;
        assert!(matches!(unconfirmed, Err(Error::Invalid(_))));
        assert_eq!(cluster.audit(1).await, 20);

        let change = retention(seconds(30), Some(cluster.ago(seconds(30))));
        assert_eq!(node.configure(change).await.unwrap().epochs.len(), 1);
        assert_eq!(cluster.audit(1).await, 10);
        cluster.clients.forget_expired();
        node.configure(retention(400 * DAY, None)).await.unwrap();
        sleep(seconds(125)).await;
        assert_eq!(cluster.objects_with("db/0-"), 0);
        cluster.send_aged(399 * DAY).await;
        sleep(seconds(60)).await;
        assert_eq!(cluster.audit(1).await, 20);
        assert!(world.store.map().unwrap().floor < cluster.ago(400 * DAY));
    });
}

#[test]
fn a_command_outlasts_the_death_of_the_coordinator() {
    for seed in 0..SEEDS {
        simulate(async {
            let cluster = Cluster::start(seed, 3, Config::new("")).await;
            let node = cluster.other_than_coordinator().node().unwrap();
            let kill = async {
                sleep(cluster.world.millis(0..1500)).await;
                cluster.world.coordinator().unwrap().kill();
            };
            futures::join!(node.configure(retention(40 * DAY, None)), kill).0.unwrap();
            assert_eq!(in_force(&cluster.world).0, 40 * DAY);
        });
    }
}

#[test]
fn and_one_that_follows_a_change_of_leases() {
    for seed in 0..SEEDS {
        simulate(async {
            let cluster = Cluster::start(seed, 4, Config::new("")).await;
            let world = &cluster.world;
            let coordinator = world.coordinator().unwrap();
            let given_at = cluster.other_than_coordinator();
            let is_third = |at: &usize| ![coordinator.machine, given_at.machine].contains(at);
            let third = (0..4).find(is_third).unwrap();
            let node = given_at.node().unwrap();
            let changed = world.store.map().unwrap().changed;
            world.hosts()[third].kill();
            sleep(seconds(1)).await;
            // The commands are still on their way when the leases have moved.
            world.cuts.lock().insert((given_at.machine, coordinator.machine));
            let kill = async {
                while world.store.map().unwrap().changed == changed {
                    sleep(Duration::from_millis(10)).await;
                }
                coordinator.kill();
            };
            let longer = retention(40 * DAY, None);
            let more = Scaling::Fixed(7);
            let (set, scaled, ()) = futures::join!(node.configure(longer), node.scale(more), kill);
            assert_eq!((set.unwrap().retention, scaled.unwrap().scaling), (40 * DAY, more));
        });
    }
}

#[test]
fn a_command_deletes_nothing_early_on_the_operators_or_the_stores_wrong_clock() {
    for (operator_days, store_days) in [(365, 0), (0, 365), (365, 365)] {
        simulate(async {
            let cluster = Cluster::start(33, 3, Config::new("")).await;
            cluster.send_aged(6 * DAY).await;
            cluster.send_aged(8 * DAY).await;
            cluster.world.store.faults.lock().clock_skew_nanos = nanos(store_days * DAY);
            sleep(seconds(30)).await;
            let before = cluster.ago(7 * DAY).plus_nanos(nanos(operator_days * DAY));
            cluster.node(0).configure(retention(7 * DAY, Some(before))).await.unwrap();
            assert_eq!(cluster.audit(0).await, 10);
        });
    }
}

#[test]
fn a_sender_nine_minutes_fast_is_accepted_and_only_its_first_request_waits() {
    simulate(async {
        let cluster = Cluster::start(34, 3, Config::new("")).await;
        let world = &cluster.world;
        let clients: &Clients = &cluster.clients;
        let lead = || world.store.map().unwrap().horizon.0 - world.now().0;
        assert!(lead() < nanos(seconds(140)), "a cutover need not wait for max-future");
        for _ in 0..40 {
            let fast = world.now().plus_nanos(nanos(seconds(540)));
            clients.send(Signal::Logs, clients.records(10, 64, fast)).await;
            sleep(seconds(7)).await;
        }
        let waits = clients.history.lock().waits.clone();
        assert!(waits[0] < seconds(2) && waits[1..].iter().all(|wait| wait.as_millis() < 550));
        assert_eq!((cluster.audit(0).await, cluster.client_errors()), (400, 0));

        clients
            .send(Signal::Logs, clients.records(10, 64, world.now().plus_nanos(nanos(DAY))))
            .await;
        sleep(seconds(1200)).await;
        assert!(lead() < nanos(seconds(140)));
        assert_eq!(cluster.audit(0).await, 400);
    });
}

/// The record stays in the epoch that took it, so no later one can start before it.
#[test]
#[should_panic(expected = "the cutover is late")]
fn known_issue_a_fast_sender_holds_no_cutover_back() {
    simulate(async {
        let cluster = Cluster::start(35, 3, Config::new("")).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        let fast = world.now().plus_nanos(nanos(seconds(540)));
        clients.send(Signal::Logs, clients.records(10, 64, fast)).await;
        let map = cluster.node(0).scale(Scaling::Fixed(6)).await.unwrap();
        let start = map.epochs.last().unwrap().start;
        assert!(fast < start && start <= fast.plus_nanos(nanos(seconds(35))));
        assert!(start <= world.now().plus_nanos(nanos(seconds(135))), "the cutover is late");
    });
}
