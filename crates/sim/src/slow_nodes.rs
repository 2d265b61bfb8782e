//! Writers that are alive and slow. Run with `--nocapture` for the figures.

use std::{cell::RefCell, collections::BTreeSet, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};
use treering_core::Signal;
use treering_map::Cordon;

use super::{
    cluster::{Cluster, seconds},
    cpu::SAMPLES_PER_RECORD,
    first_failing_seed, number_from, simulate,
    world::Host,
};

const GATE: Duration = Duration::from_millis(500);
const GAP: Duration = Duration::from_millis(47);

impl Cluster {
    pub fn cordons(&self) -> Vec<(usize, Cordon)> {
        let map = self.world.store.map().unwrap();
        let members = map.members.values();
        members
            .filter_map(|member| Some((member.address.parse().unwrap(), member.cordon?)))
            .collect()
    }

    pub fn owners(&self) -> Vec<Arc<Host>> {
        let owns =
            |host: &Arc<Host>| host.node().is_some_and(|node| node.counters().databases_owned > 0);
        self.world.hosts().into_iter().filter(owns).collect()
    }

    pub fn standby_of(&self, owner: &Host) -> Arc<Host> {
        let map = self.world.store.map().unwrap();
        let owner = owner.node().map(|node| node.id());
        let database = map.awake().find(|database| database.holding.owner() == owner).unwrap();
        let address = map.address(database.holding.standby().unwrap().member).unwrap();
        self.world.hosts()[address.parse::<usize>().unwrap()].clone()
    }

    fn owns(&self, host: &Host) -> bool {
        self.owners().iter().any(|owner| owner.machine == host.machine)
    }

    async fn last_late_write(&self, length: Duration) -> Duration {
        self.late_writes(length).await.pop().unwrap_or_default()
    }

    /// Sends writes that touch every range for `length`. Returns when the late ones were sent.
    async fn late_writes(&self, length: Duration) -> Vec<Duration> {
        let world = &self.world;
        let began = self.world.elapsed();
        let late = RefCell::new(BTreeSet::new());
        let send = async |at: Duration| {
            sleep(at).await;
            self.clients.send(Signal::Metrics, self.clients.records(60, 1024, world.now())).await;
            if world.elapsed() > began + at + GATE {
                late.borrow_mut().insert(at);
            }
        };
        let times = (0..).map(|count| GAP * count).take_while(|&at| at < length);
        stream::iter(times).for_each_concurrent(None, send).await;
        Vec::from_iter(late.take())
    }
}

/// For how long writes are late once `fault` strikes an owner, which is at times the coordinator.
fn time_to_relief(name: &str, fault: impl AsyncFn(&Cluster, &Host)) -> Duration {
    let scenario = async |seed| {
        let cluster = Cluster::usual(seed, [2, 3, 5, 12][seed as usize % 4]).await;
        let owners = cluster.owners();
        let victim = &owners[seed as usize / 4 % owners.len()];
        cluster.clients.avoided.lock().insert(victim.machine);
        // Only a machine with a limit counts its CPU time.
        cluster.world.hosts().iter().for_each(|host| host.cpu.limit(64.0));
        cluster.last_late_write(seconds(4) + cluster.world.millis(0..3000)).await;
        let fault = timeout(seconds(10), fault(&cluster, victim));
        let (late_for, _) = futures::join!(cluster.last_late_write(seconds(10)), fault);
        victim.resume();
        assert!(!cluster.owns(victim), "seed {seed}");
        assert!(cluster.cordons().iter().all(|&(at, _)| at == victim.machine), "seed {seed}");
        cluster.audit(usize::from(victim.machine == 0)).await;
        late_for
    };
    let times = Vec::from_iter((0..12).map(|seed| simulate(scenario(seed))));
    println!("{name}: {times:?}");
    times.into_iter().max().unwrap()
}

#[test]
fn a_writer_whose_store_is_600_ms_slower_is_relieved() {
    let late_for = time_to_relief("a slower store", async |cluster, victim| {
        cluster.world.store.faults.lock().slow.insert(victim.machine, (600..601, true));
    });
    assert!(late_for <= seconds(3));
}

#[test]
fn so_is_one_with_a_third_of_its_time_and_a_store_that_is_300_ms_slower() {
    let late_for = time_to_relief("a crowded host", async |cluster, victim| {
        cluster.world.store.faults.lock().slow.insert(victim.machine, (300..301, true));
        loop {
            victim.pause();
            sleep(Duration::from_millis(60)).await;
            victim.resume();
            sleep(Duration::from_millis(30)).await;
        }
    });
    assert!(late_for <= seconds(2));
}

#[test]
fn a_mildly_slow_one_is_found_too_and_is_given_nothing_until_it_is_well() {
    let first = number_from("TREERING_FIRST_SEED", 0);
    for seed in first..first + number_from("TREERING_SEEDS", 100).div_ceil(16) {
        simulate(async {
            let cluster = Cluster::usual(seed, 5).await;
            let faults = &cluster.world.store.faults;
            let victim = cluster.other_than_coordinator();
            cluster.clients.avoided.lock().insert(victim.machine);
            faults.lock().slow.insert(victim.machine, (200..201, true));
            let mut late = cluster.late_writes(seconds(40)).await;
            late.retain(|&at| at >= seconds(5));
            // A hedge that overtakes its slot's first PUT costs both a GET, and can make one tick late.
            // That happens in one seed of 300, and so is allowed only in a longer run.
            let tick = cluster.world.config.log_interval * u32::from(seed >= 6);
            assert!(late.iter().all(|&at| at < late[0] + tick), "seed {seed}: {late:?}");
            assert_eq!(cluster.cordons(), [(victim.machine, Cordon::Slow)]);
            faults.lock().slow.clear();
            sleep(seconds(35)).await;
            assert_eq!(cluster.owners().len(), 5);
        });
    }
}

#[test]
fn so_is_one_that_stops_for_a_second_in_three() {
    let late_for = time_to_relief("a stutter", async |_, victim| {
        loop {
            victim.pause();
            sleep(seconds(1)).await;
            victim.resume();
            sleep(seconds(2)).await;
        }
    });
    assert!(late_for <= seconds(2));
}

#[test]
fn and_one_that_is_left_with_half_of_the_cpu_that_it_needs() {
    SAMPLES_PER_RECORD.set(500);
    let late_for = time_to_relief("half of the CPU", async |_, victim| {
        victim.cpu.limit(1.0);
        let before = victim.cpu.used();
        sleep(seconds(1)).await;
        victim.cpu.limit((victim.cpu.used() - before).as_secs_f64() / 2.0);
    });
    assert!(late_for - seconds(1) <= seconds(6));
}

#[test]
fn and_one_whose_writes_wait_for_a_core_even_if_everybodys_did_before() {
    for (all_late_for, limit) in [(0, 2), (20, 22)] {
        simulate(async {
            let cluster = Cluster::usual(8, 12).await;
            let hosts = cluster.world.hosts();
            let victim = cluster.owners().remove(0);
            hosts.iter().for_each(|host| host.starve(GATE));
            cluster.last_late_write(seconds(all_late_for)).await;
            hosts.iter().for_each(|host| host.starve(Duration::ZERO));
            cluster.clients.avoided.lock().insert(victim.machine);
            victim.starve(GATE);
            assert!(cluster.last_late_write(seconds(60)).await < seconds(limit));
        });
    }
}

#[test]
fn and_one_that_loses_half_of_its_time_and_keeps_up() {
    simulate(async {
        let cluster = Cluster::usual(8, 12).await;
        let victim = cluster.owners().remove(0);
        cluster.clients.avoided.lock().insert(victim.machine);
        let fault = timeout(seconds(20), async {
            loop {
                victim.pause();
                sleep(Duration::from_millis(100)).await;
                victim.resume();
                sleep(Duration::from_millis(100)).await;
            }
        });
        let (late_for, _) = futures::join!(cluster.last_late_write(seconds(20)), fault);
        assert!(late_for <= seconds(2), "writes stay late");
    });
}

#[test]
fn one_that_took_a_slow_writers_databases_and_coped_is_relieved_in_its_turn() {
    simulate(async {
        let cluster = Cluster::usual(8, 12).await;
        let first = cluster.owners().remove(0);
        for victim in [first.clone(), cluster.standby_of(&first)] {
            cluster.clients.avoided.lock().insert(victim.machine);
            cluster.world.store.faults.lock().slow.insert(victim.machine, (300..301, true));
            assert!(cluster.last_late_write(seconds(20)).await < seconds(2));
        }
    });
}

#[test]
fn one_whose_tables_are_behind_while_it_has_all_of_its_cpu_is_left_alone() {
    simulate(async {
        let cluster = Cluster::usual(8, 12).await;
        cluster.world.hosts().iter().for_each(|host| *host.busy_cores.lock() = 0.2);
        sleep(seconds(30)).await;
        cluster.last_late_write(seconds(5)).await;
        *cluster.owners()[0].write_delay.lock() = seconds(2);
        cluster.last_late_write(seconds(20)).await;
        assert_eq!(cluster.total(|counters| counters.promotions), 0);
    });
}

/// Three owners lose CPU to their hypervisors, and so does the third's standby. Returns how many of
/// the first two own nothing within 5 s of becoming late. No other may lose its databases.
async fn relieved_of_stolen_cpu(cluster: Cluster) -> usize {
    let mut pairs = Vec::<[Arc<Host>; 2]>::new();
    for owner in cluster.owners() {
        let pair = [owner.clone(), cluster.standby_of(&owner)];
        let is_taken =
            |host: &Arc<Host>| pairs.iter().flatten().any(|taken| taken.machine == host.machine);
        if pairs.len() < 3 && !pair.iter().any(is_taken) {
            pairs.push(pair);
        }
    }
    let before = cluster.owners();
    let owners = Vec::from_iter(pairs.iter().map(|[owner, _]| owner));
    cluster.world.hosts().iter().for_each(|host| *host.busy_cores.lock() = 0.5);
    for host in owners.iter().copied().chain([&pairs[2][1]]) {
        *host.steal.lock() = Some((Instant::now(), 0.315));
    }
    cluster.last_late_write(seconds(20)).await;
    assert_eq!(cluster.cordons(), [], "they keep up");
    owners.iter().for_each(|host| *host.write_delay.lock() = seconds(1));
    cluster.last_late_write(seconds(5)).await;
    let emptied = before.iter().filter(|host| !cluster.owns(host));
    let emptied = BTreeSet::from_iter(emptied.map(|host| host.machine));
    let relievable = BTreeSet::from_iter(owners[..2].iter().map(|host| host.machine));
    assert!(emptied.is_subset(&relievable), "{emptied:?} own nothing");
    assert_eq!(cluster.cordons(), []);
    emptied.len()
}

#[test]
fn a_late_writer_is_relieved_if_its_hypervisor_takes_much_of_its_cpu_and_not_of_its_standbys() {
    let half_own = async { relieved_of_stolen_cpu(Cluster::half_owning(8, 24).await).await };
    assert_eq!(simulate(half_own), 2);
    let all_own = async { relieved_of_stolen_cpu(Cluster::usual(8, 24).await).await };
    assert_eq!(simulate(all_own), 2);
}

#[test]
fn each_of_two_late_writers_that_lose_cpu_is_relieved_within_5_s() {
    let miss = first_failing_seed(8..160, |seed| {
        let scenario = async { relieved_of_stolen_cpu(Cluster::usual(seed, 24).await).await };
        Some(simulate(scenario)).filter(|&relieved| relieved < 2)
    });
    assert_eq!(miss, None, "a late writer keeps its databases");
}

#[test]
fn a_slow_writer_serves_on_until_its_standby_has_loaded_every_database() {
    simulate(async {
        let cluster = Cluster::usual(8, 12).await;
        let faults = &cluster.world.store.faults;
        let victim = cluster.owners().remove(0);
        faults.lock().slot_transfer = seconds(8);
        cluster.last_late_write(seconds(10)).await;
        faults.lock().slow.insert(victim.machine, (300..301, true));
        cluster.last_late_write(seconds(10)).await;
        assert!(cluster.clients.history.lock().waits.iter().all(|&wait| wait < seconds(1)));
        faults.lock().slot_transfer = Duration::ZERO;
        cluster.last_late_write(seconds(20)).await;
        assert_eq!(cluster.cordons(), [(victim.machine, Cordon::Slow)]);
    });
}

#[test]
fn nothing_moves_while_all_are_late_and_databases_that_make_anyone_late_do_not_tour() {
    simulate(async {
        let cluster = Cluster::half_owning(8, 12).await;
        let hosts = cluster.world.hosts();
        let first = cluster.owners();
        let openings = || cluster.total(|counters| counters.handoffs + counters.takeovers);
        let before = openings();
        hosts.iter().for_each(|host| *host.write_delay.lock() = GATE);
        cluster.last_late_write(seconds(20)).await;
        assert_eq!((openings(), cluster.cordons()), (before, Vec::new()));

        let starved = first[0].machine;
        let others = hosts.iter().filter(|host| host.machine != starved);
        others.for_each(|host| *host.write_delay.lock() = Duration::ZERO);
        cluster.clients.avoided.lock().insert(starved);
        let taker = cluster.standby_of(&first[0]);
        first[0].starve(GATE);
        let delay_the_taker = async {
            while openings() == before {
                sleep(GAP).await;
            }
            *taker.write_delay.lock() = GATE;
        };
        _ = futures::join!(
            timeout(seconds(22), delay_the_taker),
            cluster.last_late_write(seconds(22))
        );
        assert_eq!(openings(), before + 8);
        cluster.last_late_write(seconds(60)).await;
        let settled = openings();
        assert!(settled <= before + 8 + 4, "it has half of its cores, and keeps half of its share");
        cluster.last_late_write(seconds(60)).await;
        assert_eq!((openings(), cluster.owns(&first[0])), (settled, false), "it is still starved");

        hosts.iter().for_each(|host| host.starve(Duration::ZERO));
        assert!(cluster.last_late_write(seconds(25)).await < seconds(1));
        assert_eq!(cluster.cordons(), []);
        cluster.audit(starved).await;
    });
}

/// Every node has databases here, so a node is late only while it has one of the starved node's.
#[test]
fn where_all_own_nothing_moves_while_all_are_late_and_no_databases_tour() {
    simulate(async {
        let cluster = Cluster::usual(8, 12).await;
        let world = &cluster.world;
        let hosts = world.hosts();
        let openings = || cluster.total(|counters| counters.handoffs + counters.takeovers);
        let before = openings();
        hosts.iter().for_each(|host| *host.write_delay.lock() = GATE);
        cluster.last_late_write(seconds(20)).await;
        assert_eq!((openings(), cluster.cordons()), (before, Vec::new()));

        let starved = cluster.owners()[0].machine;
        let member = |machine| Some(cluster.node(machine).id());
        let map = world.store.map().unwrap();
        let heavy = map.databases().filter(|database| database.holding.owner() == member(starved));
        let heavy = Vec::from_iter(heavy.map(|database| database.id));
        let delay_their_owners = async || loop {
            let map = world.store.map().unwrap();
            let owners = Vec::from_iter(heavy.iter().map(|&id| map.holding(id).unwrap().owner()));
            for host in &hosts {
                let is_late = host.machine == starved || owners.contains(&member(host.machine));
                *host.write_delay.lock() = GATE * u32::from(is_late);
            }
            sleep(GAP).await;
        };
        let run_for = async |length| {
            _ = futures::join!(
                timeout(length, delay_their_owners()),
                cluster.last_late_write(length)
            );
        };
        cluster.clients.avoided.lock().insert(starved);
        hosts[starved].starve(GATE);
        run_for(seconds(22)).await;
        assert_eq!(openings(), before + heavy.len() as u64, "the standby takes them");
        run_for(seconds(60)).await;
        let settled = openings();
        assert!(settled <= before + heavy.len() as u64 * 3 / 2, "and hands on at most half");
        run_for(seconds(60)).await;
        assert_eq!((openings(), cluster.owns(&hosts[starved])), (settled, false));

        hosts.iter().for_each(|host| host.starve(Duration::ZERO));
        assert!(cluster.last_late_write(seconds(25)).await < seconds(1));
        assert_eq!(cluster.cordons(), []);
        cluster.audit(starved).await;
    });
}

#[test]
fn one_that_shares_its_cores_with_other_programs_leaves_its_load_balancer_and_still_serves() {
    simulate(async {
        let cluster = Cluster::usual(8, 12).await;
        let victim = cluster.other_than_coordinator();
        let unready = || Vec::from_iter((0..12).filter(|&at| cluster.node(at).ready().is_err()));
        let cores = cluster.world.config.cores as f64;
        cluster.world.hosts().iter().for_each(|host| *host.busy_cores.lock() = 0.4 * cores);
        sleep(seconds(60)).await;
        *victim.idle_cores.lock() = Some(0.0);
        assert_eq!(cluster.last_late_write(seconds(9)).await, Duration::ZERO);
        assert_eq!((unready(), cluster.cordons()), (vec![victim.machine], vec![]));
        assert_eq!(cluster.node(victim.machine).can_serve(), Ok(()), "its pod would block drains");
        *victim.idle_cores.lock() = None;
        sleep(seconds(30)).await;
        assert_eq!((unready(), cluster.total(|counters| counters.handoffs)), (vec![], 0));
    });
}
