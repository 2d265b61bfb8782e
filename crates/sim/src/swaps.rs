//! Owners that swap roles with their standbys. Run with `--nocapture` for the figures.

use std::{cell::Cell, pin::pin, sync::Arc, time::Duration};

use futures::future::{join_all, select};
use tokio::time::{sleep, timeout};
use treering_context::Config;
use treering_core::{KeySet, Signal, TimeRange};
use treering_map::safeguard::Safeguard;

use super::{
    clients::selection,
    cluster::{Cluster, seconds},
    freshness::needs,
    simulate,
    steal::Steal,
    store::Stall,
    toy::APPLIED_ROWS,
    world::Host,
};

const GATE: Duration = Duration::from_millis(500);
const WRITE_EVERY: Duration = Duration::from_millis(67);
const LOOK_EVERY: Duration = Duration::from_millis(20);
const HALF: Steal = Steal { share: 0.5, stall_millis: 50 };

impl Cluster {
    fn swaps(&self) -> u64 {
        self.total(|counters| counters.swaps)
    }

    /// Changes of owner that were no swap.
    fn other_moves(&self) -> u64 {
        self.total(|counters| counters.handoffs + counters.takeovers) - self.swaps()
    }

    /// The share of late writes while `action` runs.
    async fn late_share(&self, action: impl Future) -> f64 {
        let waits = self.under_load(WRITE_EVERY, 30, action).await;
        waits.iter().filter(|&&wait| wait > GATE).count() as f64 / waits.len() as f64
    }
}

fn owned_by(host: &Host) -> u64 {
    host.node().expect("it runs").counters().databases_owned
}

/// An owner that gets no clients' requests, in a cluster whose writes are in time.
async fn cluster_and_victim(seed: u64) -> (Cluster, Arc<Host>) {
    let cluster = Cluster::usual(seed, [2, 3, 5, 12][seed as usize % 4]).await;
    let owners = cluster.owners();
    let victim = owners[seed as usize / 4 % owners.len()].clone();
    cluster.clients.avoided.lock().insert(victim.machine);
    assert_eq!(cluster.late_share(sleep(seconds(4))).await, 0.0);
    (cluster, victim)
}

/// Checks that an owner with a `fault` is relieved within `limit`, follows with no loading, and has its
/// databases back once it is well, with no late write.
fn relieves(name: &str, limit: Duration, fault: impl AsyncFn(&Cluster, &Host)) {
    let scenario = async |seed| {
        let (cluster, victim) = cluster_and_victim(seed).await;
        let owned = owned_by(&victim);
        let other_moves = cluster.other_moves();
        let took = Cell::new(Duration::MAX);
        let watch = async {
            let began = cluster.world.elapsed();
            while owned_by(&victim) > 0 {
                sleep(LOOK_EVERY).await;
            }
            took.set(cluster.world.elapsed() - began);
        };
        let spell = async { futures::join!(fault(&cluster, &victim), watch, sleep(seconds(10))) };
        cluster.late_share(timeout(seconds(10), spell)).await;
        cluster.world.store.faults.lock().slow.clear();
        let counters = victim.node().expect("it runs").counters();
        assert_eq!((cluster.swaps(), counters.handed_over_warm), (owned, owned), "seed {seed}");

        assert_eq!(cluster.late_share(sleep(seconds(65))).await, 0.0, "seed {seed}");
        assert_eq!((cluster.swaps(), owned_by(&victim)), (2 * owned, owned), "seed {seed}");
        assert_eq!((cluster.other_moves(), cluster.client_errors()), (other_moves, 0));
        cluster.audit(0).await;
        took.get()
    };
    let times = Vec::from_iter((0..8).map(|seed| simulate(scenario(seed))));
    println!("{name}: {times:.2?}");
    assert!(times.iter().all(|&took| took <= limit));
}

#[test]
fn an_owner_that_loses_half_of_its_time_swaps_within_2_s_and_swaps_back() {
    relieves("half of its time", seconds(2), async |cluster, victim| {
        HALF.rob(&cluster.world, victim).await
    });
}

#[test]
fn so_does_one_with_a_third_of_its_time_and_a_store_that_is_300_ms_slower() {
    relieves("the incident's slow node", seconds(2), async |cluster, victim| {
        cluster.world.store.faults.lock().slow.insert(victim.machine, (300..301, true));
        Steal { share: 2.0 / 3.0, stall_millis: 60 }.rob(&cluster.world, victim).await
    });
}

#[test]
fn one_whose_store_alone_is_300_ms_slower_swaps_within_3_s() {
    relieves("a slower store", seconds(3), async |cluster, victim| {
        cluster.world.store.faults.lock().slow.insert(victim.machine, (300..301, true));
    });
}

#[test]
fn neither_side_of_a_swap_replays_a_record_again() {
    simulate(async {
        let (cluster, victim) = cluster_and_victim(1).await;
        let spell = timeout(seconds(4), HALF.rob::<()>(&cluster.world, &victim));
        cluster.late_share(spell).await;
        cluster.late_share(sleep(seconds(40))).await;
        sleep(seconds(2)).await;
        assert!(cluster.swaps() >= 2);
        let applied = APPLIED_ROWS.get() as f64;
        let copies = applied / cluster.audit(0).await as f64;
        assert!(copies < 2.02, "each record was applied {copies} times");
    });
}

/// Both have frozen their tables before any flush ends. The first owner then commits one that ends before the
/// second one's release.
#[test]
fn a_former_owner_opens_no_table_over_a_flush_whose_later_slots_it_never_kept() {
    needs(Safeguard::KeptSinceRelease, async |seed| {
        let config = Config { flush_interval: seconds(3), ..Config::new("") };
        let cluster = Cluster::start(seed, 2, config).await;
        let world = &cluster.world;
        let stall = |machine| Stall { machine, of_writes: true, text: "segments" };
        world.store.faults.lock().stalls.extend([0, 1].map(stall));
        *cluster.clients.share_from_followers.lock() = 1.0;
        let story = async {
            for host in world.hosts() {
                sleep(seconds(5)).await;
                let _ = timeout(seconds(2), HALF.rob::<()>(world, &host)).await;
            }
            sleep(seconds(2)).await;
            world.store.faults.lock().stalls.clear();
            sleep(seconds(2)).await;
        };
        let everything = selection(Signal::Logs, KeySet::all(), TimeRange::ALL);
        let read_lines = async {
            loop {
                let _ = cluster.clients.query_any_node(everything.clone()).await;
                sleep(LOOK_EVERY).await;
            }
        };
        cluster.longest_wait(select(pin!(story), pin!(read_lines))).await;
        cluster
    });
}

#[test]
fn a_standby_borrows_nothing_that_it_has_no_cores_for() {
    simulate(async {
        let (cluster, victim) = cluster_and_victim(2).await;
        *victim.busy_cores.lock() = 0.3;
        *cluster.standby_of(&victim).busy_cores.lock() = 0.85;
        // The simulated clocks give that as a jump, which must first have passed.
        cluster.late_share(sleep(seconds(4))).await;
        cluster.late_share(timeout(seconds(10), HALF.rob::<()>(&cluster.world, &victim))).await;
        assert_eq!(cluster.swaps(), 0);
    });
}

#[test]
fn a_borrower_whose_writes_turn_late_gives_back_at_once_and_borrows_no_more() {
    simulate(async {
        let (cluster, victim) = cluster_and_victim(2).await;
        let borrower = cluster.standby_of(&victim);
        cluster.clients.avoided.lock().insert(borrower.machine);
        let owned = owned_by(&victim);
        let rob_for = |length| timeout(seconds(length), HALF.rob::<()>(&cluster.world, &victim));
        cluster.late_share(rob_for(4)).await;
        assert_eq!(owned_by(&victim), 0);
        *borrower.write_delay.lock() = Duration::from_millis(300);
        cluster.late_share(sleep(seconds(4))).await;
        assert_eq!(owned_by(&victim), owned);
        *borrower.write_delay.lock() = Duration::ZERO;
        cluster.late_share(rob_for(10)).await;
        assert_eq!(cluster.swaps(), 2 * owned);
    });
}

#[test]
fn a_lender_takes_over_again_if_its_borrower_dies_at_any_point() {
    let scenario = async |seed: u64| {
        let (cluster, victim) = cluster_and_victim(seed * 4 + 2).await;
        let world = &cluster.world;
        let borrower = cluster.standby_of(&victim);
        cluster.clients.avoided.lock().insert(borrower.machine);
        let owned = owned_by(&victim);
        let accepted = async {
            while cluster.swaps() == 0 {
                sleep(LOOK_EVERY).await;
            }
        };
        let action = async {
            tokio::select! {
                biased;
                outcome = timeout(seconds(5), accepted) => outcome.expect("they swap"),
                never = HALF.rob(world, &victim) => never,
            }
            sleep(Duration::from_millis(150 * seed)).await;
            borrower.kill();
            sleep(seconds(6)).await;
        };
        let wait = cluster.longest_wait(action).await;
        println!("killed {} ms after it accepted: {wait:.2?}", 150 * seed);
        assert!(owned_by(&victim) >= owned, "seed {seed}");
        cluster.audit(victim.machine).await;
        wait
    };
    let longest = (0..12).map(|seed| simulate(scenario(seed))).max();
    assert!(longest <= Some(seconds(3)), "{longest:?}");
}

#[test]
fn nothing_swaps_if_all_are_slow_or_for_one_stop() {
    for seed in 0..4 {
        simulate(async {
            let cluster = match seed % 2 {
                0 => Cluster::usual(seed, 6).await,
                _ => Cluster::half_owning(seed, 12).await,
            };
            let world = &cluster.world;
            let hosts = world.hosts();
            cluster.late_share(sleep(seconds(4))).await;
            let rest = async |name| {
                cluster.late_share(sleep(seconds(4))).await;
                assert_eq!(cluster.swaps(), 0, "seed {seed}: {name}");
            };
            for (millis, reads_too) in [(300..301, true), (0..800, true), (400..900, false)] {
                let slow = hosts.iter().map(|host| (host.machine, (millis.clone(), reads_too)));
                world.store.faults.lock().slow.extend(slow);
                assert!(cluster.late_share(sleep(seconds(15))).await > 0.5);
                world.store.faults.lock().slow.clear();
                rest("a slow store").await;
            }

            hosts.iter().for_each(|host| *host.write_delay.lock() = GATE);
            assert!(cluster.late_share(sleep(seconds(10))).await > 0.5);
            hosts.iter().for_each(|host| *host.write_delay.lock() = Duration::ZERO);
            rest("an overload").await;

            let steal = Steal { share: 0.5, stall_millis: 30 };
            let all = join_all(hosts.iter().map(|host| steal.rob::<()>(world, host)));
            cluster.late_share(timeout(seconds(15), all)).await;
            rest("steal everywhere").await;

            hosts[0].pause();
            cluster
                .late_share(async {
                    sleep(Duration::from_millis(190)).await;
                    hosts[0].resume();
                })
                .await;
            rest("one stop").await;
        });
    }
}

/// As at full size, where a machine met about one spell in eight minutes and three in four lasted up to 20 s.
/// Here they come four times as often, so that owners and their standbys are robbed together too.
#[test]
fn pairs_do_not_flap_under_spells_of_steal_and_the_allocator_leaves_them_alone() {
    for seed in 0..3 {
        simulate(async {
            let cluster = Cluster::usual(seed, 12).await;
            let world = &cluster.world;
            let hosts = world.hosts();
            cluster.late_share(sleep(seconds(4))).await;
            let shares = Vec::from_iter(hosts.iter().map(|host| owned_by(host)));
            let other_moves = cluster.other_moves();
            let robbed_databases = Cell::new(0);
            let spells = hosts.iter().zip(&shares).map(async |(host, share)| {
                loop {
                    sleep(world.millis(0..240_000)).await;
                    let longest_millis = if world.chance(0.75) { 20_000 } else { 60_000 };
                    let steal = Steal { share: world.pick(25..60) as f64 / 100.0, ..HALF };
                    robbed_databases.set(robbed_databases.get() + share.max(&owned_by(host)));
                    cluster.clients.avoided.lock().insert(host.machine);
                    let length = world.millis(2000..longest_millis);
                    let _ = timeout(length, steal.rob::<()>(world, host)).await;
                    cluster.clients.avoided.lock().remove(&host.machine);
                }
            });
            let late = cluster.late_share(timeout(seconds(150), join_all(spells))).await;
            cluster.late_share(sleep(seconds(40))).await;
            let (swaps, robbed) = (cluster.swaps(), robbed_databases.get());
            println!("seed {seed}: {:.2}% late, {swaps} swaps for {robbed} robbed", late * 100.0);
            assert!((1..=2 * robbed).contains(&swaps), "each swaps once, and back");
            assert_eq!(cluster.other_moves(), other_moves);
            assert_eq!(Vec::from_iter(hosts.iter().map(|host| owned_by(host))), shares);
            cluster.audit(0).await;
        });
    }
}
