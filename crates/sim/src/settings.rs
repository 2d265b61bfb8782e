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

#[test]
fn no_fault_makes_one_nodes_flags_a_majority() {
    for seed in 0..SEEDS {
        simulate(async {
            let (world, machine) = (World::new(seed, Config::new(""), 20..200), seed as usize % 3);
            for at in 0..3 {
                world.boot_with(at, if at == machine { odd() } else { Config::new("") });
            }
            sleep(seconds(15)).await;
            assert_eq!(in_force(&world), DEFAULTS, "seed {seed}");
            let others: Vec<_> =
                world.hosts().into_iter().filter(|h| h.machine != machine).collect();
            others.iter().for_each(|host| host.pause());
            sleep(seconds(12)).await;
            assert_eq!(world.store.map().unwrap().members.len(), 1);
            others.iter().for_each(|host| host.kill());
            sleep(seconds(if seed == 0 { 3600 } else { 5 })).await;
            world.boot_with(machine, odd());
            sleep(seconds(20)).await;
            assert_eq!(in_force(&world), DEFAULTS, "seed {seed}");
        });
    }
}

#[test]
fn most_nodes_flags_change_a_setting_but_never_shorten_the_retention_nor_undo_a_command() {
    simulate(async {
        let cluster = Cluster::start(30, 3, Config::new("")).await;
        let world = &cluster.world;
        let restart_two = async |config: Config| {
            for machine in 0..2 {
                world.boot_with(machine, config.clone());
                sleep(seconds(10)).await;
            }
        };
        restart_two(odd()).await;
        assert_eq!(in_force(world), (30 * DAY, 2 * DAY));
        let longer = Config { retention: Some(400 * DAY), ..Config::new("") };
        restart_two(longer.clone()).await;
        cluster.send_aged(399 * DAY).await;
        assert_eq!(cluster.audit(2).await, 10);

        let change = retention(7 * DAY, Some(cluster.ago(7 * DAY)));
        cluster.node(2).configure(change).await.unwrap();
        restart_two(longer).await;
        assert_eq!(in_force(world).0, 7 * DAY);
    });
}

#[test]
fn a_node_that_is_replaced_on_a_new_address_votes_once() {
    for seed in 0..SEEDS {
        simulate(async {
            let world = World::new(seed, Config::new(""), 1..10);
            world.boot(0);
            sleep(seconds(8)).await;
            for machine in 1..5 {
                let host = world.boot_with(machine, odd());
                sleep(seconds(8) + world.millis(0..1000)).await;
                let node = host.node().unwrap();
                match seed % 2 {
                    0 => host.kill(),
                    _ => drop(host.run(async move { node.shutdown().await })),
                }
            }
            assert_eq!(in_force(&world), DEFAULTS, "seed {seed}");
        });
    }
}

/// What is in force after each of a row of odd nodes has run beside the one before for `overlap`.
async fn replace_with_overlap(replacements: usize, overlap: Duration) -> (Duration, Duration) {
    let world = World::new(0, Config::new(""), 1..10);
    world.boot(0);
    sleep(seconds(8)).await;
    let mut last = world.boot_with(1, odd());
    for machine in 2..2 + replacements {
        sleep(seconds(8)).await;
        let next = world.boot_with(machine, odd());
        sleep(overlap).await;
        std::mem::replace(&mut last, next).kill();
    }
    in_force(&world)
}

#[test]
fn a_node_that_runs_beside_its_replacement_votes_once() {
    for overlap in [8, 590] {
        assert_eq!(simulate(replace_with_overlap(3, seconds(overlap))), DEFAULTS);
    }
}

#[test]
fn but_two_that_stay_outvote_a_third() {
    assert_eq!(simulate(replace_with_overlap(1, seconds(610))).1, 2 * DAY);
}

#[test]
#[should_panic(expected = "one node's flags prevailed")]
fn known_issue_it_votes_once_even_if_the_others_fail_meanwhile() {
    simulate(async {
        let world = Cluster::start(0, 1, Config::new("")).await.world;
        (1..3).for_each(|machine| _ = world.boot_with(machine, odd()));
        sleep(seconds(8)).await;
        world.hosts()[0].kill();
        sleep(seconds(15)).await;
        assert_eq!(in_force(&world), DEFAULTS, "one node's flags prevailed");
    });
}

#[test]
fn the_flags_of_nodes_that_replace_dead_ones_on_new_addresses_count() {
    for seed in 0..SEEDS {
        simulate(async {
            let world = Cluster::start(seed, 3, Config::new("")).await.world;
            world.hosts().iter().for_each(|host| host.kill());
            for machine in 3..6 {
                world.boot_with(machine, odd());
            }
            sleep(seconds(30)).await;
            assert_eq!(in_force(&world).1, 2 * DAY, "seed {seed}");
        });
    }
}

/// As many nodes with `config` join the `count` that run, which are then stopped or killed.
async fn replace_side_by_side(seed: u64, count: usize, config: Config) -> (Duration, Duration) {
    let world = Cluster::start(seed, count, Config::new("")).await.world;
    (count..2 * count).for_each(|machine| _ = world.boot_with(machine, config.clone()));
    sleep(seconds(10)).await;
    assert_eq!(in_force(&world), DEFAULTS, "half are not most");
    for host in &world.hosts()[..count] {
        let node = host.node().unwrap();
        match seed % 2 {
            0 => drop(host.run(async move { node.shutdown().await })),
            _ => host.kill(),
        }
    }
    sleep(seconds(15)).await;
    in_force(&world)
}

#[test]
fn nodes_that_ran_beside_those_they_replace_raise_the_retention() {
    let longer = Config { retention: Some(400 * DAY), ..Config::new("") };
    for (seed, count) in (0..).zip([2, 2, 3, 3]) {
        assert_eq!(simulate(replace_side_by_side(seed, count, longer.clone())).0, 400 * DAY);
    }
}

#[test]
fn and_do_so_after_an_ignored_flag_or_a_command_that_raised_it() {
    for command in [None, Some(40 * DAY)] {
        simulate(async {
            let keeping = |days| Config { retention: Some(days * DAY), ..Config::new("") };
            let cluster = Cluster::start(0, 2, Config::new("")).await;
            for machine in 0..2 {
                cluster.world.boot_with(machine, keeping(2));
                sleep(seconds(10)).await;
            }
            if let Some(kept) = command {
                cluster.node(0).configure(retention(kept, None)).await.unwrap();
            }
            (2..4).for_each(|machine| _ = cluster.world.boot_with(machine, keeping(400)));
            sleep(seconds(10)).await;
            assert_eq!(in_force(&cluster.world).0, command.unwrap_or(30 * DAY));
            cluster.world.hosts()[..2].iter().for_each(|host| host.kill());
            sleep(seconds(15)).await;
            assert_eq!(in_force(&cluster.world).0, 400 * DAY, "{command:?}");
        });
    }
}

#[test]
fn and_change_the_other_settings_unless_they_may_be_one_node() {
    for seed in 0..2 {
        assert_eq!(simulate(replace_side_by_side(seed, 3, odd())), (30 * DAY, 2 * DAY));
        assert_eq!(simulate(replace_side_by_side(seed, 2, odd())), DEFAULTS);
    }
}

#[test]
#[should_panic(expected = "its flags are ignored")]
fn known_issue_and_so_does_a_single_one() {
    assert_eq!(simulate(replace_side_by_side(0, 1, odd())).1, 2 * DAY, "its flags are ignored");
}

#[test]
fn a_node_that_a_fault_leaves_alone_undoes_no_command_with_an_outvoted_flag() {
    simulate(async {
        let keeping = |days| Config { retention: Some(days * DAY), ..Config::new("") };
        let cluster = Cluster::start(0, 2, keeping(400)).await;
        cluster.world.boot_with(2, keeping(30));
        sleep(seconds(10)).await;
        cluster.node(0).configure(retention(7 * DAY, Some(cluster.ago(7 * DAY)))).await.unwrap();
        cluster.world.hosts()[..2].iter().for_each(|host| host.kill());
        sleep(seconds(20)).await;
        assert_eq!(in_force(&cluster.world).0, 7 * DAY);
    });
}

#[test]
fn no_fault_lets_one_node_lengthen_the_retention_nor_half_of_them_undo_a_command() {
    let commands = [(2, 2, Some(DAY)), (2, 2, Some(2 * DAY))];
    for (usual, odd, command) in
        [(1, 1, None), (2, 1, None), (3, 2, None)].into_iter().chain(commands)
    {
        simulate(async {
            let keeping = |days| Config { retention: Some(days * DAY), ..Config::new("") };
            let cluster = Cluster::start(0, usual, keeping(2)).await;
            (usual..usual + odd).for_each(|at| _ = cluster.world.boot_with(at, keeping(400)));
            sleep(seconds(10)).await;
            if let Some(kept) = command {
                cluster.node(0).configure(retention(kept, Some(cluster.ago(kept)))).await.unwrap();
            }
            cluster.world.hosts()[..usual].iter().for_each(|host| host.kill());
            sleep(seconds(700)).await;
            assert_eq!(in_force(&cluster.world).0, command.unwrap_or(2 * DAY), "{usual}, {odd}");
        });
    }
}

impl Cluster {
    /// Two nodes with a flag of a week, whose retention a command has raised.
    async fn raised_by_command() -> Self {
        let cluster =
            Self::start(0, 2, Config { retention: Some(7 * DAY), ..Config::new("") }).await;
        cluster.node(0).configure(retention(90 * DAY, None)).await.unwrap();
        cluster
    }

    async fn cut_to(&self, kept: Duration) {
        self.node(0).configure(retention(kept, Some(self.ago(kept)))).await.unwrap();
    }
}

#[test]
fn nor_do_half_undo_a_cut_that_stays_above_the_flag_of_most() {
    simulate(async {
        let cluster = Cluster::raised_by_command().await;
        cluster.cut_to(8 * DAY).await;
        let longer = Config { retention: Some(400 * DAY), ..Config::new("") };
        (2..4).for_each(|machine| _ = cluster.world.boot_with(machine, longer.clone()));
        sleep(seconds(10)).await;
        cluster.world.hosts()[..2].iter().for_each(|host| host.kill());
        sleep(seconds(20)).await;
        assert_eq!(in_force(&cluster.world).0, 8 * DAY);
    });
}

#[test]
fn an_unchanged_flag_undoes_no_cuts_that_were_made_while_a_node_was_down() {
    simulate(async {
        let cluster = Cluster::raised_by_command().await;
        cluster.world.hosts()[1].kill();
        sleep(seconds(10)).await;
        cluster.cut_to(30 * DAY).await;
        cluster.cut_to(DAY).await;
        cluster.world.boot(1);
        sleep(seconds(20)).await;
        assert_eq!(in_force(&cluster.world).0, DAY);
    });
}

#[test]
fn a_command_that_is_sent_again_undoes_no_later_one() {
    for seed in 0..SEEDS {
        simulate(async {
            let cluster = Cluster::start(seed, 3, Config::new("")).await;
            let (world, paused) = (&cluster.world, cluster.other_than_coordinator());
            let coordinator = world.coordinator().unwrap().machine;
            let (node, mistake) =
                (paused.node().unwrap(), retention(4 * DAY, Some(cluster.ago(4 * DAY))));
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
fn a_cluster_that_has_shrunk_for_good_counts_only_the_nodes_that_are_left() {
    simulate(async {
        let world = Cluster::start(31, 5, Config::new("")).await.world;
        world.hosts()[1..].iter().for_each(|host| host.kill());
        sleep(seconds(700)).await;
        world.boot_with(0, odd());
        sleep(seconds(10)).await;
        assert_eq!(in_force(&world), (30 * DAY, 2 * DAY));
    });
}

#[test]
fn a_command_shortens_the_retention_at_once_and_lengthens_it_past_expired_epochs() {
    simulate(async {
        let cluster = Cluster::start(32, 3, hurried(400 * DAY)).await;
        let (world, node) = (&cluster.world, cluster.node(0));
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
            let (coordinator, given_at) =
                (world.coordinator().unwrap(), cluster.other_than_coordinator());
            let is_third = |at: &usize| ![coordinator.machine, given_at.machine].contains(at);
            let third = (0..4).find(is_third).unwrap();
            let (node, changed) = (given_at.node().unwrap(), world.store.map().unwrap().changed);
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
            let (longer, more) = (retention(40 * DAY, None), Scaling::Fixed(7));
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
        let (world, clients): (_, &Clients) = (&cluster.world, &cluster.clients);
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
        let (world, clients) = (&cluster.world, &cluster.clients);
        let fast = world.now().plus_nanos(nanos(seconds(540)));
        clients.send(Signal::Logs, clients.records(10, 64, fast)).await;
        let map = cluster.node(0).scale(Scaling::Fixed(6)).await.unwrap();
        let start = map.epochs.last().unwrap().start;
        assert!(fast < start && start <= fast.plus_nanos(nanos(seconds(35))));
        assert!(start <= world.now().plus_nanos(nanos(seconds(135))), "the cutover is late");
    });
}
