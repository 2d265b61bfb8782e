//! Standbys that promote themselves: how soon, when they must not, and the rules that keep reads
//! exact meanwhile. Run with `--nocapture` for the figures.

use std::{sync::Arc, time::Duration};

use tokio::time::{sleep, timeout};
use treering_context::Config;
use treering_core::{KeySet, Query, Signal, TimeRange};
use treering_engine::Databases;
use treering_map::{
    Holding, Map, MemberId, Roles, Scaling,
    message::{self, Request, Target},
    safeguard::Safeguard,
};

use super::{
    chaos::hurried,
    clients::{Clients, selection},
    cluster::{Cluster, DAY, SEEDS, seconds, worst_of},
    cpu::SAMPLES_PER_RECORD,
    freshness::needs,
    simulate, toy,
    world::{Host, World},
};

const LONGEST_WRITE: Duration = Duration::from_millis(1500);

impl World {
    fn machine_of(&self, member: MemberId) -> usize {
        self.store.map().unwrap().address(member).unwrap().parse().unwrap()
    }

    /// The machines of an owner and of its standby. In every other seed the owner coordinates, if one does.
    fn pair(&self, seed: u64) -> (usize, usize) {
        let map = self.store.map().unwrap();
        let pairs =
            map.databases().map(|database| (database.holding.owner(), database.holding.standby()));
        let pairs =
            Vec::from_iter(pairs.map(|(owner, standby)| (owner.unwrap(), standby.unwrap().member)));
        let coordinator =
            map.coordinator.filter(|_| seed.is_multiple_of(2)).map(|term| term.member);
        let chosen = pairs.iter().find(|pair| Some(pair.0) == coordinator);
        let (owner, standby) = *chosen.unwrap_or(&pairs[self.pick(0..pairs.len() as u64) as usize]);
        (self.machine_of(owner), self.machine_of(standby))
    }

    /// Each two seeds have another way of losing it.
    fn lose_standby(&self, seed: u64, owner: usize, standby: usize) {
        match seed / 2 % 4 {
            0 => self.hosts()[standby].kill(),
            1 => self.hosts()[standby].pause(),
            2 => self.isolate(standby),
            _ => self.cuts.lock().extend([(owner, standby), (standby, owner)]),
        }
    }

    pub(super) fn isolate(&self, machine: usize) {
        let others = (0..self.hosts().len()).filter(|&other| other != machine);
        self.cuts.lock().extend(others.flat_map(|other| [(machine, other), (other, machine)]));
    }

    pub(super) async fn until_map(&self, holds: impl Fn(&Map) -> bool) {
        let deadline = self.elapsed() + seconds(60);
        while !self.store.map().is_some_and(|map| holds(&map)) {
            assert!(self.elapsed() < deadline, "{:?}", self.store.map());
            sleep(Duration::from_millis(1)).await;
        }
    }
}

impl Host {
    /// Has it take over all that it stands by for, as after a false alarm.
    pub async fn raise_false_alarm(self: &Arc<Self>) {
        let Some(node) = self.node() else { return };
        let promote = async move {
            for &owner in node.map().members.keys() {
                node.handle(message::head(&Request::Promote { owner })).await;
            }
        };
        self.run(promote).await;
    }
}

fn has_standbys(map: &Map) -> bool {
    !map.epochs.is_empty()
        && map
            .databases()
            .all(|database| database.holding.standby().is_some() && !database.holding.is_moving())
}

impl Cluster {
    pub(super) async fn with_standbys(seed: u64, machines: usize) -> Self {
        let cluster = Self::usual(seed, machines).await;
        cluster.world.until_map(has_standbys).await;
        cluster
    }

    /// The longest write of clients that avoid `machines`. No write or query may fail, and no query
    /// may take half a second longer than `limit`.
    async fn ride(&self, machines: &[usize], limit: Duration, fault: impl FnOnce()) -> Duration {
        self.clients.avoided.lock().extend(machines);
        let action = async {
            sleep(seconds(3) + self.world.millis(0..3000)).await;
            fault();
            sleep(seconds(7)).await;
        };
        let wait = self.longest_wait(action).await;
        let read = self.clients.history.lock().longest_read;
        assert!(read <= limit + Duration::from_millis(500), "a query took {read:?}");
        assert_eq!(self.client_errors(), 0);
        self.audit((0..).find(|machine| !machines.contains(machine)).unwrap()).await;
        wait
    }
}

fn longest_write_when_an_owner(name: &str, fault: impl Fn(&World, usize)) -> Duration {
    worst_of(name, async |seed| {
        let cluster = Cluster::with_standbys(seed, [3, 5, 12][seed as usize % 3]).await;
        let (owner, _) = cluster.world.pair(seed);
        cluster.ride(&[owner], LONGEST_WRITE, || fault(&cluster.world, owner)).await
    })
}

#[test]
fn no_write_waits_over_1_5_s_when_takers_race_at_a_store_that_answers_429_before_any_condition() {
    let longest = worst_of("a kill, with 429 first", async |seed| {
        let config = Config { ranges_per_writer: Some(4), ..Config::new("") };
        let cluster = Cluster::start(seed, 5, config).await;
        cluster.world.until_map(has_standbys).await;
        cluster.pace_writes(true);
        let (owner, _) = cluster.world.pair(seed);
        cluster.ride(&[owner], LONGEST_WRITE, || cluster.world.hosts()[owner].kill()).await
    });
    assert!(longest <= LONGEST_WRITE, "{longest:?}");
}

#[test]
fn no_write_waits_over_1_5_s_when_an_owner_is_killed() {
    assert!(
        longest_write_when_an_owner("killed", |world, at| world.hosts()[at].kill())
            <= LONGEST_WRITE
    );
}

#[test]
fn nor_when_it_is_paused() {
    assert!(
        longest_write_when_an_owner("paused", |world, at| world.hosts()[at].pause())
            <= LONGEST_WRITE
    );
}

#[test]
fn nor_when_each_other_node_has_lately_been_paused() {
    let scenario = async |seed| {
        let cluster = Cluster::with_standbys(seed, 3).await;
        let world = &cluster.world;
        let hosts = cluster.world.hosts();
        for host in &hosts[1..] {
            sleep(seconds(3)).await;
            host.pause();
            sleep(world.millis(700..2500)).await;
            host.resume();
            sleep(seconds(18)).await;
        }
        cluster.ride(&[0], LONGEST_WRITE, || hosts[0].pause()).await
    };
    assert!(worst_of("paused after the others", scenario) <= LONGEST_WRITE);
}

#[test]
fn nor_when_it_is_cut_off_from_all_but_the_bucket() {
    assert!(longest_write_when_an_owner("cut off", World::isolate) <= LONGEST_WRITE);
}

#[test]
fn nor_after_a_false_alarm() {
    let scenario = async |seed| {
        let cluster = Cluster::with_standbys(seed, 4).await;
        let standby = cluster.world.hosts()[cluster.world.pair(seed).1].clone();
        let alarm = || drop(tokio::spawn(async move { standby.raise_false_alarm().await }));
        let wait = cluster.ride(&[], LONGEST_WRITE, alarm).await;
        assert!(cluster.total(|counters| counters.promotions) > 0);
        wait
    };
    assert!(worst_of("a false alarm", scenario) <= LONGEST_WRITE);
}

#[test]
fn a_standby_that_is_lost_or_cannot_reach_its_owner_delays_no_write() {
    let scenario = async |seed| {
        let cluster = Cluster::half_owning(seed, 12).await;
        cluster.world.until_map(has_standbys).await;
        let world = &cluster.world;
        let (owner, standby) = cluster.world.pair(seed);
        let fault = || world.lose_standby(seed, owner, standby);
        let wait = cluster.ride(&[standby], seconds(1), fault).await;
        assert_eq!(cluster.total(|counters| counters.promotions), 0, "seed {seed}");
        wait
    };
    assert!(worst_of("a standby is lost", scenario) <= Duration::from_millis(500));
}

#[test]
fn a_lost_standby_that_is_also_an_owner_delays_no_write_to_the_databases_of_others() {
    let scenario = async |seed| {
        let cluster = Cluster::with_standbys(seed, 12).await;
        let world = &cluster.world;
        let (owner, standby) = world.pair(seed);
        let lost = cluster.node(standby).id();
        let map = world.store.map().unwrap();
        let (held, others): (Vec<_>, Vec<_>) =
            map.databases().partition(|database| database.holding.owner() == Some(lost));
        assert!(!held.is_empty(), "seed {seed}");

        let write_to_others = async |after: Duration| {
            sleep(after).await;
            let mut records = cluster.clients.records(30, 1024, world.now());
            records.retain(|record| {
                others.iter().any(|database| database.bounds.keys.contains(record.key))
            });
            let began = world.elapsed();
            cluster.clients.send(Signal::Logs, records).await;
            world.elapsed() - began
        };
        let writes = (1..100).map(|count| write_to_others(Duration::from_millis(97) * count));
        // An owner that is cut off from its standby cannot pass writes on to it either.
        let avoided = [standby, owner];
        let ride =
            cluster.ride(&avoided, LONGEST_WRITE, || world.lose_standby(seed, owner, standby));
        let (longest, waits) = futures::join!(ride, futures::future::join_all(writes));
        assert!(longest <= LONGEST_WRITE, "seed {seed}: {longest:?}");
        let promotions = cluster.total(|counters| counters.promotions);
        assert!(promotions <= held.len() as u64, "seed {seed}: {promotions}");
        waits.into_iter().max().unwrap()
    };
    assert!(worst_of("a standby that owns is lost", scenario) <= Duration::from_millis(500));
}

/// As a task does that asks what has changed, and then reads three selectors.
#[test]
fn and_four_reads_in_a_row_wait_for_no_tick() {
    let scenario = async |seed| {
        let cluster = trio(seed).await;
        let world = &cluster.world;
        let node = cluster.node(OWNER);
        sleep(seconds(2) + world.millis(0..world.config.log_interval.as_millis() as u64)).await;
        // As when the standby was also the coordinator.
        world.store.faults.lock().unwritable = Some("map");
        world.hosts()[STANDBY].kill();
        let began = world.elapsed();
        let query = Query::default();
        let reads = async move {
            for _ in 0..4 {
                let all = selection(Signal::Logs, KeySet::all(), TimeRange::ALL);
                node.snapshots(&query, all).await.unwrap();
            }
        };
        world.hosts()[OWNER].run(reads).await;
        world.elapsed() - began
    };
    assert!(worst_of("reads with no standby", scenario) <= Duration::from_millis(1050));
}

#[test]
fn a_database_whose_successor_vanishes_after_asking_for_it_opens_again() {
    for request in [Request::Release, Request::HandOver] {
        simulate(async {
            let cluster = Cluster::usual(1, 1).await;
            let clients = &cluster.clients;
            let node = cluster.node(0);
            let database = node.map().awake().next().unwrap();
            let target =
                Target { database: database.id, token: database.holding.lease().unwrap().token };
            let call = node.handle(message::head(&request(target)));
            let _ = timeout(Duration::from_millis(5), call).await;
            sleep(seconds(1)).await;
            let write = clients.send(Signal::Logs, clients.records(9, 64, cluster.world.now()));
            timeout(seconds(4), write).await.expect("it has an owner again");
        });
    }
}

#[test]
fn so_does_one_whose_successor_asks_during_a_short_cut() {
    simulate(async {
        let cluster = Cluster::with_standbys(1, 3).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        let database = world.store.map().unwrap().awake().next().unwrap();
        let lease = database.holding.lease().unwrap();
        *world.loses_next.lock() = Some(|request| matches!(request, Request::Release(_)));
        let request = Request::Release(Target { database: database.id, token: lease.token });
        cluster.node(world.machine_of(lease.member)).handle(message::head(&request)).await;
        let write = clients.send(Signal::Logs, clients.records(200, 1024, world.now()));
        timeout(seconds(4), write).await.expect("it has an owner again");
        assert!(world.loses_next.lock().is_none());
        assert_eq!(cluster.total(|counters| counters.databases_failed), 0, "no log was sealed");
        cluster.audit(0).await;
    });
}

#[test]
fn a_standby_that_wakes_and_claims_with_a_log_that_has_been_deleted_makes_no_gap() {
    for seed in 0..4 {
        simulate(async {
            let cluster = Cluster::start(seed, 3, hurried(DAY)).await;
            let world = &cluster.world;
            world.until_map(has_standbys).await;
            let victim = cluster.other_than_coordinator();
            let end = format!("ends/{}", victim.node().unwrap().id());
            cluster.clients.avoided.lock().insert(victim.machine);
            let fault = async {
                sleep(seconds(5)).await;
                world.store.faults.lock().is_read_only = true;
                victim.raise_false_alarm().await;
                sleep(Duration::from_millis(10)).await;
                victim.pause();
                world.store.faults.lock().is_read_only = false;
                let (path, bytes) = world.store.find(&end).remove(0);
                sleep(seconds(40)).await;
                assert!(world.store.find(&end).is_empty());
                // Its last PUT of that lands only now.
                world.store.tamper(&path, Some(bytes));
                world.store.faults.lock().cut_off.insert((victim.machine, true));
                world.isolate(victim.machine);
                victim.resume();
                sleep(seconds(10)).await;
            };
            cluster.longest_wait(fault).await;
            cluster.audit(world.coordinator().unwrap().machine).await;
        });
    }
}

/// With no zones to go by, an owner may be lost together with its standby.
#[test]
fn an_owner_its_standby_and_the_coordinator_are_replaced_by_one_map() {
    let scenario = async |seed| {
        let cluster = Cluster::with_standbys(seed, 9).await;
        let world = &cluster.world;
        let (owner, standby) = cluster.world.pair(1);
        let lost = [owner, standby, world.coordinator().unwrap().machine];
        cluster
            .ride(&lost, seconds(4), || lost.iter().for_each(|&at| world.hosts()[at].pause()))
            .await
    };
    assert!(worst_of("a third is lost", scenario) <= Duration::from_millis(3500));
}

#[test]
fn no_write_waits_over_3_s_when_an_owner_is_killed_with_its_standby() {
    let scenario = async |seed| {
        let cluster = Cluster::with_standbys(seed, 9).await;
        let world = &cluster.world;
        let lost = <[usize; 2]>::from(world.pair(1));
        cluster
            .ride(&lost, seconds(4), || lost.iter().for_each(|&at| world.hosts()[at].kill()))
            .await
    };
    assert!(worst_of("killed with its standby", scenario) <= seconds(3));
}

#[test]
fn a_store_that_is_slow_for_all_promotes_nobody() {
    for seed in 0..SEEDS / 4 {
        simulate(async {
            let cluster = Cluster::with_standbys(seed, 4).await;
            cluster.world.store.faults.lock().slow.extend((0..4).map(|at| (at, (600..700, true))));
            cluster.longest_wait(sleep(seconds(15))).await;
            assert_eq!(cluster.total(|counters| counters.promotions), 0, "seed {seed}");
        });
    }
}

pub(super) const OWNER: usize = 0;
pub(super) const COORDINATOR: usize = 1;
pub(super) const STANDBY: usize = 2;

/// One database, at the moment when the map that appoints its standby is stored.
pub(super) async fn trio(seed: u64) -> Cluster {
    trio_with(seed, Config::new("")).await
}

pub(super) async fn trio_with(seed: u64, config: Config) -> Cluster {
    let world = World::new(seed, config.clone(), 20..200);
    let with = |writer| Config {
        roles: Roles { writer, coordinator: !writer, ..Roles::ALL },
        ..config.clone()
    };
    world.boot_with(OWNER, with(true));
    world.boot_with(COORDINATOR, with(false));
    sleep(seconds(12)).await;
    world.boot_with(STANDBY, with(true));
    world.until_map(has_standbys).await;
    Cluster { clients: Clients::new(&world), world }
}

impl Cluster {
    /// No other node hears of it, and the owner, which is idle, meets no seal.
    pub(super) async fn promote_unnoticed(&self) {
        let clients = &self.clients;
        let standby = &self.world.hosts()[STANDBY];
        self.world.isolate(STANDBY);
        standby.raise_false_alarm().await;
        let records = clients.records(3, 64, self.world.now());
        clients.expect(Signal::Logs, &records);
        let _ = clients.try_send(standby, Signal::Logs, &records).await;
    }

    async fn read_through_coordinator(self) -> Self {
        let coordinator = self.world.hosts()[COORDINATOR].clone();
        self.keep_reading(&[coordinator], KeySet::all(), TimeRange::ALL).await;
        self
    }
}

#[test]
fn an_owner_whose_standby_serves_ahead_of_the_map_answers_nothing_stale() {
    needs(Safeguard::Proof, async |seed| {
        let cluster = trio(seed).await;
        cluster.world.store.faults.lock().unwritable = Some("map");
        sleep(seconds(2)).await;
        cluster.promote_unnoticed().await;
        cluster.read_through_coordinator().await
    });
}

#[test]
fn nor_on_the_word_that_the_standby_gave_for_earlier_reads() {
    for reader in [OWNER, COORDINATOR] {
        needs(Safeguard::Proof, async |seed| {
            let cluster = trio(seed).await;
            let readers = [cluster.world.hosts()[reader].clone()];
            cluster.world.store.faults.lock().unwritable = Some("map");
            cluster.keep_reading(&readers, KeySet::all(), TimeRange::ALL).await;
            cluster.promote_unnoticed().await;
            cluster.keep_reading(&readers, KeySet::all(), TimeRange::ALL).await;
            cluster
        });
    }
}

/// A later task may share an earlier one's run, and so its reads.
#[test]
fn a_tasks_reads_need_no_more_words_until_another_has_begun_without_one() {
    simulate(async {
        let cluster = trio(0).await;
        let owner = &cluster.world.hosts()[OWNER];
        cluster.world.store.faults.lock().unwritable = Some("map");
        sleep(seconds(2)).await;
        let begin = async || {
            let node = cluster.node(OWNER);
            let reading = async move {
                let basis = node.read(&Query::default(), async |basis| Ok(basis)).await.unwrap();
                Arc::new(node.reading(basis, &KeySet::all()).await.unwrap())
            };
            owner.run(reading).await.unwrap()
        };
        let earlier = begin().await;
        let is_read_at_once = async || {
            let earlier = earlier.clone();
            let read = async move {
                let all = selection(Signal::Logs, KeySet::all(), TimeRange::ALL);
                let query = Query::default();
                timeout(Duration::from_millis(20), earlier.snapshots(&query, all)).await.is_ok()
            };
            owner.run(read).await.unwrap()
        };
        cluster.promote_unnoticed().await;
        assert!(is_read_at_once().await);
        begin().await;
        assert!(!is_read_at_once().await);
    });
}

#[test]
fn nor_if_it_has_never_heard_of_that_standby() {
    needs(Safeguard::Generation, async |seed| {
        let cluster = trio(seed).await;
        let world = &cluster.world;
        world.store.faults.lock().unwritable = Some("map");
        world.store.faults.lock().cut_off.insert((OWNER, true));
        world.firewalled.lock().insert(OWNER);
        sleep(Duration::from_millis(300)).await;
        world.firewalled.lock().clear();
        cluster.promote_unnoticed().await;
        cluster.read_through_coordinator().await
    });
}

#[test]
fn nor_if_that_standby_has_since_closed_the_database() {
    needs(Safeguard::OnlyFollowerVouches, async |seed| {
        let cluster = trio(seed).await;
        let world = &cluster.world;
        let standby = cluster.node(STANDBY);
        world.store.faults.lock().unwritable = Some("map");
        sleep(seconds(2)).await;
        cluster.promote_unnoticed().await;
        world.hosts()[STANDBY].run(async move { standby.shutdown().await }).await;
        world.cuts.lock().clear();
        cluster.read_through_coordinator().await
    });
}

#[test]
fn nor_if_that_standby_has_since_been_dismissed() {
    needs(Safeguard::Fence, async |seed| {
        let cluster = trio(seed).await;
        sleep(seconds(2)).await;
        cluster.promote_unnoticed().await;
        cluster.world.until_map(|map| !has_standbys(map)).await;
        cluster.read_through_coordinator().await
    });
}

#[test]
fn a_standby_that_promotes_itself_after_its_dismissal_acknowledges_nothing() {
    needs(Safeguard::StillNamed, async |seed| {
        let cluster = trio(seed).await;
        let world = &cluster.world;
        sleep(seconds(2)).await;
        world.isolate(STANDBY);
        world.store.faults.lock().cut_off.insert((STANDBY, true));
        world.until_map(|map| map.epochs[0].holdings[0].dismissed().is_some()).await;
        sleep(seconds(1)).await;
        cluster.promote_unnoticed().await;
        cluster.read_through_coordinator().await
    });
}

#[test]
fn a_standby_unpacks_no_lines_and_its_first_writes_do_not_wait_until_it_has() {
    // Applying all that is sent then takes 3.4 s.
    SAMPLES_PER_RECORD.set(1000);
    simulate(async {
        let cluster = trio(1).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        let standby = world.hosts()[STANDBY].clone();
        clients.avoided.lock().extend([OWNER, STANDBY]);
        cluster.node(COORDINATOR).scale(Scaling::Fixed(1)).await.unwrap();
        standby.cpu.limit(1.0);
        let mut last = Vec::new();
        for _ in 0..200 {
            last = clients.records(100, 64, world.now());
            clients.send(Signal::Logs, last.clone()).await;
        }
        assert!(standby.cpu.used() < Duration::from_millis(500), "{:?}", standby.cpu.used());

        world.hosts()[OWNER].kill();
        let began = world.elapsed();
        let known = toy::KNOWN_REPEATS.get();
        clients.send(Signal::Logs, last).await;
        assert!(world.elapsed() < began + seconds(1), "{:?}", world.elapsed() - began);
        assert_eq!(toy::KNOWN_REPEATS.get(), known + 1, "the resend is known for one");
        assert_eq!(cluster.audit(COORDINATOR).await, 20_000);
    });
}

#[test]
fn a_standby_unpacks_lines_that_have_readers_unless_its_cores_are_busy() {
    // Applying all that is sent then takes 3.4 s.
    SAMPLES_PER_RECORD.set(1000);
    for (busy_cores, read_within) in [(0.0, seconds(0)..seconds(2)), (0.7, seconds(3)..seconds(9))]
    {
        simulate(async {
            let cluster = trio(1).await;
            let world = &cluster.world;
            let clients = &cluster.clients;
            let standby = world.hosts()[STANDBY].clone();
            clients.avoided.lock().extend([OWNER, STANDBY]);
            cluster.node(COORDINATOR).scale(Scaling::Fixed(1)).await.unwrap();
            standby.cpu.limit(1.0);
            *standby.busy_cores.lock() = busy_cores * world.config.cores as f64;
            cluster.audit(COORDINATOR).await;
            for _ in 0..200 {
                clients.send(Signal::Logs, clients.records(100, 64, world.now())).await;
            }
            world.hosts()[OWNER].kill();
            let began = world.elapsed();
            let all = selection(Signal::Logs, KeySet::all(), TimeRange::ALL);
            assert_eq!(clients.query(&standby, all).await.unwrap(), 20_000);
            let wait = world.elapsed() - began;
            assert!(read_within.contains(&wait), "{wait:?} with {busy_cores} of the cores busy");
        });
    }
}

/// Adds a twelfth node, and pauses an owner once the map makes that node its standby.
async fn pause_an_owner_as_it_gets_a_standby(cluster: &Cluster) -> Takeover {
    let world = &cluster.world;
    sleep(seconds(20)).await;
    let newcomer = world.boot(11);
    let follows = |holding: &Holding| {
        let standby = holding.standby().map(|lease| lease.member);
        newcomer.node().is_some_and(|node| standby == Some(node.id()))
    };
    let followed =
        |map: &Map| map.databases().map(|database| database.holding).find(follows)?.owner();
    world.until_map(|map| followed(map).is_some()).await;
    let map = world.store.map().unwrap();
    let owner = followed(&map).unwrap();
    world.hosts()[world.machine_of(owner)].pause();
    sleep(LONGEST_WRITE).await;
    let holdings = map.databases().map(|database| database.holding);
    let owned = Vec::from_iter(holdings.filter(|holding| holding.owner() == Some(owner)));
    Takeover {
        owned: owned.len() as u64,
        followed_by_newcomer: owned.into_iter().filter(follows).count() as u64,
        taken_by_newcomer: newcomer.node().unwrap().counters().promotions,
    }
}

/// Counts of a paused owner's databases.
struct Takeover {
    owned: u64,
    followed_by_newcomer: u64,
    taken_by_newcomer: u64,
}

#[test]
fn a_standby_that_is_appointed_just_as_its_owner_pauses_takes_over_by_itself() {
    for seed in 0..6 {
        simulate(async {
            let cluster = Cluster::half_owning(seed, 11).await;
            let takeover = pause_an_owner_as_it_gets_a_standby(&cluster).await;
            assert_eq!(takeover.taken_by_newcomer, takeover.owned, "seed {seed}");
        });
    }
}

/// The new node is appointed for a handoff, so it follows only some of the owner's databases.
#[test]
fn where_all_own_a_new_node_takes_over_by_itself_what_a_paused_owner_was_handing_to_it() {
    for seed in 0..6 {
        simulate(async {
            let cluster = Cluster::usual(seed, 11).await;
            let takeover = pause_an_owner_as_it_gets_a_standby(&cluster).await;
            assert_eq!(takeover.taken_by_newcomer, takeover.followed_by_newcomer, "seed {seed}");
            assert!(cluster.total(|counters| counters.promotions) >= takeover.owned, "seed {seed}");
        });
    }
}

#[test]
fn a_read_goes_to_the_owner_if_its_follower_takes_long_to_unpack() {
    // Applying all that is sent then takes 3.4 s.
    SAMPLES_PER_RECORD.set(1000);
    simulate(async {
        let cluster = trio(1).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        let standby = world.hosts()[STANDBY].clone();
        cluster.node(COORDINATOR).scale(Scaling::Fixed(1)).await.unwrap();
        standby.cpu.limit(1.0);
        for _ in 0..200 {
            clients.send(Signal::Logs, clients.records(100, 64, world.now())).await;
        }
        *clients.share_from_followers.lock() = 1.0;
        let all = selection(Signal::Logs, KeySet::all(), TimeRange::ALL);
        for _ in 0..12 {
            assert_eq!(clients.query(&standby, all.clone()).await.unwrap(), 20_000);
        }
        let longest = clients.history.lock().longest_read;
        assert!(longest < seconds(2), "{longest:?}");
        assert!(cluster.total(|counters| counters.follower_reads) > 0, "it has caught up");
    });
}

#[test]
#[should_panic(expected = "writes waited")]
fn known_issue_no_write_waits_over_1_5_s_when_an_owner_is_cut_off_from_the_bucket_alone() {
    simulate(async {
        let cluster = Cluster::with_standbys(1, 5).await;
        let world = &cluster.world;
        let (owner, _) = cluster.world.pair(1);
        cluster.clients.avoided.lock().insert(owner);
        let fault = async {
            sleep(seconds(5)).await;
            world.store.faults.lock().cut_off.extend([(owner, false), (owner, true)]);
            sleep(seconds(10)).await;
        };
        let wait = cluster.longest_wait(fault).await;
        assert!(wait <= LONGEST_WRITE, "writes waited {wait:?}");
    });
}
