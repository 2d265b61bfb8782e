//! Who loses leases, and how soon, with the default number of ranges. Run with `--nocapture` for
//! the figures.

use std::{ops::Range, sync::Arc, time::Duration};

use tokio::time::sleep;
use treering_context::Config;
use treering_map::{Cordon, DEFAULT_RANGES_PER_WRITER, Lease, Roles, Scaling};

use super::{
    cluster::{Cluster, HALF_OF_A_DOZEN, SEEDS, seconds, worst_of},
    simulate,
    world::{Host, World, shifted},
};

const FAILOVER: Duration = Duration::from_millis(3500);

impl Cluster {
    /// With the default number of ranges.
    pub async fn usual(seed: u64, machines: usize) -> Self {
        let ranges_per_writer = Some(DEFAULT_RANGES_PER_WRITER);
        Self::start(seed, machines, Config { ranges_per_writer, ..Config::new("") }).await
    }

    /// As in a very large cluster, standbys own nothing.
    pub async fn half_owning(seed: u64, machines: usize) -> Self {
        let ranges_per_writer = Some(DEFAULT_RANGES_PER_WRITER);
        Self::start(
            seed,
            machines,
            Config { ranges_per_writer, all_own_up_to: HALF_OF_A_DOZEN, ..Config::new("") },
        )
        .await
    }

    /// By turns the coordinator, its deputy and another member.
    fn victim(&self, seed: u64) -> Arc<Host> {
        let map = self.world.store.map().unwrap();
        let offices = [map.coordinator, map.deputy].map(|lease| lease.unwrap().member);
        let other = map.members.keys().find(|id| !offices.contains(id)).copied();
        let id = offices.get(seed as usize % 3).copied().or(other).unwrap_or(offices[0]);
        self.world.hosts()[map.address(id).unwrap().parse::<usize>().unwrap()].clone()
    }

    fn leases(&self) -> Vec<Lease> {
        let map = self.world.store.map().unwrap();
        map.databases().flat_map(|database| database.holding.leases()).collect()
    }

    /// The longest wait of clients that avoid `machines` while `fault` strikes.
    async fn wait_through(&self, machines: &[usize], fault: impl FnOnce()) -> Duration {
        self.clients.avoided.lock().extend(machines);
        let action = async {
            sleep(seconds(5) + self.world.millis(0..3000)).await;
            fault();
            sleep(seconds(12)).await;
        };
        let wait = self.longest_wait(action).await;
        self.audit((0..).find(|machine| !machines.contains(machine)).unwrap()).await;
        wait
    }
}

#[test]
fn no_write_fails_or_waits_over_3_5_s_when_any_node_is_killed_or_paused() {
    for (name, fault) in [("killed", Host::kill as fn(&Host)), ("paused", Host::pause)] {
        let scenario = async |seed| {
            let cluster = Cluster::usual(seed, [2, 3, 5, 12][seed as usize % 4]).await;
            cluster.world.store.faults.lock().paces_the_map = true;
            let victim = cluster.victim(seed);
            let wait = cluster.wait_through(&[victim.machine], || fault(&victim)).await;
            assert_eq!(cluster.client_errors(), 0, "seed {seed}");
            wait
        };
        assert!(worst_of(name, scenario) <= FAILOVER);
    }
}

#[test]
fn nor_when_it_is_the_coordinator_and_owns_every_database() {
    let scenario = async |seed| {
        let cluster = Cluster::usual(seed, 1).await;
        let world = &cluster.world;
        cluster.node(0).scale(Scaling::Fixed(1)).await.unwrap();
        sleep(seconds(60)).await;
        world.add_machines(1 + seed as usize % 2);
        sleep(seconds(5)).await;
        let map = world.store.map().unwrap();
        let mut owners = map.databases().filter_map(|database| database.holding.owner());
        assert!(owners.all(|owner| owner == cluster.node(0).id()));
        let wait = cluster.wait_through(&[0], || world.hosts()[0].kill()).await;
        assert_eq!(cluster.client_errors(), 0, "seed {seed}");
        wait
    };
    assert!(worst_of("the only owner is killed", scenario) <= FAILOVER);
}

#[test]
fn writers_that_start_together_long_after_a_failover_share_the_databases() {
    simulate(async {
        let with = |writer, coordinator| Config {
            roles: Roles { writer, coordinator, ..Roles::ALL },
            ranges_per_writer: Some(1),
            ..Config::new("")
        };
        let world = World::new(0, Config::new(""), 1..10);
        (0..4).for_each(|at| _ = world.boot_with(at, with(at >= 2, at < 2)));
        sleep(seconds(15)).await;
        world.coordinator().unwrap().kill();
        sleep(seconds(15)).await;
        world.hosts()[2..].iter().for_each(|host| host.kill());
        sleep(seconds(15)).await;
        for at in 2..4 {
            world.boot_with(at, with(true, false));
            sleep(Duration::from_millis(800)).await;
        }
        sleep(seconds(15)).await;
        let takeovers = |at: usize| world.hosts()[at].node().unwrap().counters().takeovers;
        assert_eq!([2, 3].map(takeovers), [1, 1]);
    });
}

/// A lone node is killed once its first peer is ready, or has also been its deputy for a moment.
fn wait_for_a_new_peer(is_deputy: bool) -> Duration {
    worst_of("killed as its peer starts", async |seed| {
        let cluster = Cluster::usual(seed, 1).await;
        let world = &cluster.world;
        let peer = cluster.world.boot(1);
        while peer.node().is_none_or(|node| node.ready().is_err()) {
            sleep(Duration::from_millis(10)).await;
        }
        if is_deputy {
            while world.store.map().unwrap().deputy.is_none() {
                sleep(Duration::from_millis(10)).await;
            }
            sleep(Duration::from_millis(400)).await;
        }
        cluster.clients.avoided.lock().insert(0);
        world.hosts()[0].kill();
        cluster.longest_wait(sleep(seconds(12))).await
    })
}

#[test]
fn nor_when_its_only_peer_has_just_started() {
    assert!(wait_for_a_new_peer(true) <= FAILOVER);
}

#[test]
fn nor_at_the_moment_that_it_is_ready() {
    assert!(wait_for_a_new_peer(false) <= FAILOVER);
}

#[test]
fn nor_when_it_is_started_again_at_once() {
    let scenario = async |seed| {
        let cluster = Cluster::usual(seed, 5).await;
        let machine = cluster.victim(seed).machine;
        cluster.wait_through(&[machine], || drop(cluster.world.boot(machine))).await
    };
    assert!(worst_of("restarted", scenario) <= FAILOVER);
}

#[test]
fn nor_when_it_is_giving_or_taking_databases() {
    let scenario = async |seed| {
        let cluster = Cluster::usual(seed, 4).await;
        let world = &cluster.world;
        let victim = if seed % 2 == 0 { 4 } else { cluster.victim(seed).machine };
        cluster.clients.avoided.lock().extend([4, victim]);
        let join_and_crash = async {
            world.add_machines(1);
            while !world
                .store
                .map()
                .unwrap()
                .databases()
                .any(|database| database.holding.is_moving())
            {
                sleep(Duration::from_millis(10)).await;
            }
            sleep(world.millis(0..3000)).await;
            world.hosts()[victim].kill();
            sleep(seconds(12)).await;
        };
        let wait = cluster.longest_wait(join_and_crash).await;
        cluster.audit(usize::from(victim == 0)).await;
        wait
    };
    assert!(worst_of("killed in a handoff", scenario) <= FAILOVER);
}

#[test]
fn no_write_waits_over_7_s_when_a_node_is_cut_off_one_way() {
    for name in ["takes no calls", "sends nothing", "receives nothing"] {
        let scenario = async |seed| {
            let size = [3, 5][seed as usize % 2];
            let cluster = Cluster::usual(seed, size).await;
            let world = &cluster.world;
            let victim = cluster.victim(seed).machine;
            let cut = || match name {
                "takes no calls" => _ = world.firewalled.lock().insert(victim),
                "sends nothing" => world.cuts.lock().extend((0..size).map(|to| (victim, to))),
                _ => world.cuts.lock().extend((0..size).map(|from| (from, victim))),
            };
            cluster.wait_through(&[victim], cut).await
        };
        assert!(worst_of(name, scenario) <= seconds(7));
    }
}

#[test]
fn no_write_waits_over_7_s_on_the_smaller_side_of_a_split_if_it_keeps_the_bucket() {
    split_eight(1, false);
    split_eight(3, false);
}

#[test]
fn nor_on_the_half_that_keeps_it() {
    split_eight(4, false);
}

#[test]
fn nor_on_the_larger_side_whether_or_not_the_other_keeps_it_too() {
    split_eight(6, false);
    split_eight(6, true);
}

fn split_eight(kept: usize, others_keep_bucket: bool) {
    let scenario = async |seed| {
        let cluster = Cluster::usual(seed, 8).await;
        let world = &cluster.world;
        let first = cluster.victim(seed).machine;
        let lost: Vec<_> = (0..8 - kept).map(|offset| (first + offset) % 8).collect();
        let split = || {
            for &a in &lost {
                let others = (0..8).filter(|b| !lost.contains(b));
                world.cuts.lock().extend(others.flat_map(|b| [(a, b), (b, a)]));
                let clients = [(a, true), (a, false)].into_iter().filter(|_| !others_keep_bucket);
                world.store.faults.lock().cut_off.extend(clients);
            }
        };
        let wait = cluster.wait_through(&lost, split).await;
        let leases = cluster.leases();
        sleep(seconds(20)).await;
        assert_eq!(leases, cluster.leases(), "seed {seed}: the sides take turns");
        wait
    };
    assert!(worst_of(&format!("{kept} of 8 are left"), scenario) <= seconds(7));
}

#[test]
fn the_larger_side_takes_over_once_it_has_the_bucket_again() {
    for seed in 0..SEEDS {
        simulate(async {
            let cluster = Cluster::usual(seed, 5).await;
            let world = &cluster.world;
            let lone = cluster.victim(seed).machine;
            for other in (0..5).filter(|&other| other != lone) {
                world.cuts.lock().extend([(lone, other), (other, lone)]);
                world.store.faults.lock().cut_off.insert((other, true));
            }
            sleep(seconds(15)).await;
            assert_eq!(world.store.map().unwrap().members.len(), 1, "seed {seed}");
            world.store.faults.lock().cut_off.clear();
            sleep(seconds(15)).await;
            assert_eq!(world.store.map().unwrap().members.len(), 4, "seed {seed}");
        });
    }
}

/// How long a node keeps any lease once the store has become slow for it alone.
async fn slow_store(seed: u64, millis: Range<u64>, reads_too: bool) -> Duration {
    let cluster = Cluster::usual(seed, [2, 3, 5][seed as usize / 3 % 3]).await;
    let world = &cluster.world;
    let victim = cluster.victim(seed);
    let id = victim.node().unwrap().id();
    let mut took = Duration::ZERO;
    let owns = || cluster.leases().iter().any(|lease| lease.member == id);
    cluster.clients.avoided.lock().insert(victim.machine);
    let sicken = async {
        sleep(seconds(3)).await;
        let began = world.elapsed();
        world.store.faults.lock().slow.insert(victim.machine, (millis, reads_too));
        while owns() && world.elapsed() < began + seconds(60) {
            sleep(Duration::from_millis(100)).await;
        }
        took = world.elapsed() - began;
        sleep(seconds(8)).await;
    };
    cluster.longest_wait(sicken).await;
    assert!(cluster.longest_wait(sleep(seconds(40))).await < seconds(1), "seed {seed}");
    assert!(!owns(), "seed {seed}");
    let cordon = world.store.map().unwrap().members.get(&id).map(|member| member.cordon);
    assert!(cordon.is_none_or(|cordon| cordon == Some(Cordon::Store)), "seed {seed}");

    world.store.faults.lock().slow.clear();
    sleep(seconds(50)).await;
    assert!(owns(), "seed {seed}: it gets work again");
    cluster.audit(victim.machine).await;
    took
}

#[test]
fn a_node_whose_puts_never_end_loses_its_leases_within_13_s() {
    let scenario = async |seed| slow_store(seed, 600_000..600_001, false).await;
    assert!(worst_of("no PUT ends", scenario) <= seconds(13));
}

#[test]
fn so_does_one_whose_puts_take_5_to_8_s() {
    let scenario = async |seed| slow_store(seed, 5000..8000, false).await;
    assert!(worst_of("PUTs take 5 to 8 s", scenario) <= seconds(13));
}

#[test]
fn and_one_whose_requests_all_take_1_to_2_s_longer() {
    let scenario = async |seed| slow_store(seed, 1000..2000, true).await;
    assert!(worst_of("requests take 1 to 2 s longer", scenario) <= seconds(13));
}

/// The last late probe, the probation, and a write of the map.
#[test]
fn a_cordon_for_the_store_is_lifted_within_26_s_however_long_each_good_probe_takes() {
    let scenario = async |seed| {
        let cluster = Cluster::usual(seed, 3).await;
        let world = &cluster.world;
        let victim = cluster.other_than_coordinator();
        let id = victim.node().unwrap().id();
        let cordon = || world.store.map().unwrap().members[&id].cordon;
        let slow_by =
            |millis| world.store.faults.lock().slow.insert(victim.machine, (millis, false));
        let until_cordon_is = async |wanted| {
            let began = world.elapsed();
            while cordon() != wanted && world.elapsed() < began + seconds(60) {
                sleep(Duration::from_millis(100)).await;
            }
            world.elapsed() - began
        };
        slow_by(5000..8000);
        cluster.longest_wait(until_cordon_is(Some(Cordon::Store))).await;
        assert_eq!(cordon(), Some(Cordon::Store), "seed {seed}");
        slow_by(300..400);
        until_cordon_is(None).await
    };
    assert!(worst_of("a store cordon is lifted", scenario) <= seconds(26));
}

#[test]
fn a_store_that_fails_or_is_slow_for_all_moves_no_lease() {
    // In the last, a coordinator was elected as the outage ended.
    for (seed, shift) in (0..SEEDS * 2).map(|seed| (seed, 0)).chain([(34, 1)]) {
        simulate(async {
            let size = [2, 3, 5][seed as usize % 3];
            let cluster = Cluster::usual(shifted(seed, shift), size).await;
            let faults = &cluster.world.store.faults;
            let before = cluster.leases();
            let outage = async {
                match seed % 4 {
                    0 => faults.lock().is_down = true,
                    1 => faults.lock().is_read_only = true,
                    2 => faults.lock().slow.extend((0..size).map(|at| (at, (5000..8000, false)))),
                    _ => faults.lock().slow.extend((0..size).map(|at| (at, (500..2000, true)))),
                }
                sleep(seconds(3) + cluster.world.millis(0..40_000)).await;
                *faults.lock() = Default::default();
                sleep(seconds(15)).await;
            };
            // So few records that some writers are idle, and have seen nothing wrong.
            cluster.under_load(seconds(1), 1 + seed % 8 / 4 * 30, outage).await;
            assert_eq!(before, cluster.leases(), "seed {seed}");
            cluster.audit(0).await;
        });
    }
}

#[test]
fn nodes_that_are_starved_more_and_more_keep_their_leases() {
    // In the last two, a standby took over, and an owner was cordoned.
    for seed in (0..SEEDS).chain([shifted(13, 1), shifted(10, 6)]) {
        simulate(async {
            let cluster = Cluster::usual(seed, 5).await;
            let world = &cluster.world;
            let before = cluster.leases();
            let starve = async |host: Arc<Host>| {
                for step in 0..40 {
                    sleep(world.millis(300..2000)).await;
                    host.pause();
                    sleep(world.millis(step * 25..step * 50 + 100)).await;
                    host.resume();
                }
            };
            let all: Vec<_> = world.hosts().into_iter().map(starve).collect();
            cluster.under_load(seconds(1), 30, futures::future::join_all(all)).await;
            assert_eq!(before, cluster.leases(), "seed {seed}");
        });
    }
}

#[test]
fn the_map_is_written_seldom_and_never_twice_in_a_second() {
    simulate(async {
        let cluster = Cluster::usual(0, 12).await;
        let world = &cluster.world;
        let generation = || cluster.world.store.map().unwrap().generation;
        world.store.faults.lock().paces_the_map = true;
        let before = generation();
        sleep(seconds(300)).await;
        assert!(generation() - before <= 110, "{}", generation() - before);
        for _ in 0..20 {
            world.add_machines(1);
            sleep(world.millis(0..1500)).await;
        }
        assert_eq!(world.store.traffic.lock().early_map_writes, 0);
    });
}

/// Two equal sides, of which one hears the other and is not heard. Returns when the office last
/// changed hands, and how many writes of the map came too soon.
async fn halved_one_way(seed: u64) -> (Duration, u64) {
    let size = [2, 4, 6][seed as usize / 6 % 3];
    let cluster = Cluster::usual(seed, size).await;
    let world = &cluster.world;
    let first = cluster.victim(seed).machine;
    world.store.faults.lock().paces_the_map = true;
    sleep(seconds(5) + world.millis(0..3000)).await;
    let near = 0..size / 2;
    let far = size / 2..size;
    let pairs =
        itertools::iproduct!(near, far).map(|(a, b)| ((first + a) % size, (first + b) % size));
    world
        .cuts
        .lock()
        .extend(pairs.map(|(a, b)| if seed.is_multiple_of(2) { (a, b) } else { (b, a) }));
    let office = || world.store.map().unwrap().coordinator;
    let began = world.elapsed();
    let mut holder = office();
    let mut elected_after = Duration::ZERO;
    while world.elapsed() < began + seconds(30) {
        sleep(Duration::from_millis(100)).await;
        if std::mem::replace(&mut holder, office()) != holder {
            elected_after = world.elapsed() - began;
        }
    }
    (elected_after, world.store.traffic.lock().early_map_writes)
}

fn last_election_of_halves() -> Duration {
    (0..SEEDS * 3).map(|seed| simulate(halved_one_way(seed)).0).max().unwrap()
}

#[test]
fn halves_that_are_cut_off_one_way_do_not_take_turns() {
    let last = last_election_of_halves();
    assert!(last <= seconds(7), "one is elected after {last:?}");
}

#[test]
fn nor_does_their_election_write_the_map_within_a_second_of_the_last_write() {
    for seed in 0..SEEDS * 3 {
        assert_eq!(simulate(halved_one_way(seed)).1, 0, "seed {seed}");
    }
}
