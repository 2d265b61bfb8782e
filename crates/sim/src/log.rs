//! What the shared log costs in requests and bytes, what it leaves behind, and who waits for it.

use std::time::Duration;

use futures::future::{join, join_all};
use tokio::time::sleep;
use treering_context::Config;
use treering_core::{KeySet, Signal, TimeRange, Timestamp};
use treering_database::init;
use treering_map::Roles;
use treering_map::Scaling;
use treering_wal::is_seal;

use treering_node::AckTimes;

use super::{
    chaos::{self, hurried},
    clients::selection,
    cluster::{Cluster, DAY, LONGER_TICK, SEEDS, seconds, worst_of},
    simulate,
    store::Client,
    toy,
    world::World,
};

const MILLISECOND: Duration = Duration::from_millis(1);

impl Cluster {
    /// The PUTs and LISTs a second for each node, and the 99th percentile of acknowledgment.
    async fn cost_of(&self, records: u64, action: impl Future) -> (f64, Duration) {
        let requests = || {
            let traffic = self.world.store.traffic.lock();
            (traffic.puts + traffic.lists, self.world.elapsed())
        };
        let (before, began) = requests();
        let waits = self.under_load(97 * MILLISECOND, records, action).await;
        let (after, ended) = requests();
        let each = (after - before) as f64 / self.world.hosts().len() as f64;
        (each / (ended - began).as_secs_f64(), waits[waits.len() * 99 / 100])
    }

    fn data_slots(&self) -> usize {
        let objects = self.world.store.objects.lock();
        objects
            .values()
            .filter(|(_, meta)| meta.location.as_ref().contains("/log/") && !is_seal(meta))
            .count()
    }
}

#[test]
fn requests_that_time_out_and_come_again_are_not_logged_again() {
    let logged = |put_millis: u64| {
        simulate(async {
            let cluster = Cluster::usual(1, 3).await;
            let clients = &cluster.clients;
            let faults = &cluster.world.store.faults;
            faults.lock().slow.extend((0..3).map(|at| (at, (put_millis..put_millis + 1, false))));
            let send = async |number: usize| {
                let signal = [Signal::Logs, Signal::Traces][number % 2];
                let records = clients.records(600, 1024, cluster.world.now());
                clients.expect(signal, &records);
                // Each attempt has other company, at another node.
                while clients.try_send(&cluster.world.any_host(), signal, &records).await.is_err() {
                }
            };
            let heal = async {
                sleep(seconds(40)).await;
                faults.lock().slow.clear();
            };
            join(join_all((0..30).map(send)), heal).await;
            assert_eq!(cluster.audit(0).await, 30 * 600);
            cluster.total(|counters| counters.log_bytes)
        })
    };
    let once = logged(0);
    let retried = logged(6000);
    assert!(retried < once * 5 / 2, "{retried} bytes for {once}");
}

#[test]
fn but_those_whose_loss_was_accepted_are() {
    simulate(async {
        let cluster = Cluster::start(1, 1, Config { flush_bytes: 2000, ..Config::new("") }).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        let records = clients.records(200, 64, world.now());
        clients.send(Signal::Logs, records.clone()).await;
        sleep(seconds(3)).await;
        let (path, _) = world.store.find("segments").remove(0);
        world.store.tamper(&path, None);
        cluster.node(0).accept_loss(path.as_ref()).await.unwrap();
        clients.send(Signal::Logs, records).await;
        assert_eq!(cluster.audit(0).await, 200);
    });
}

/// Of a writer's PUTs a second, those that are not its log's one for each tick.
fn beside_the_log(puts: f64) -> f64 {
    puts - 1.0 / Config::new("").log_interval.as_secs_f64()
}

#[test]
fn a_writer_of_16_ranges_makes_under_8_puts_a_second_even_in_a_cutover() {
    simulate(async {
        let config = Config { ranges_per_writer: Some(16), ..Config::new("") };
        let cluster = Cluster::start(1, 3, config).await;
        let usual = cluster.cost_of(100, sleep(seconds(400))).await;
        let cutover = async {
            cluster.node(0).scale(Scaling::Fixed(48)).await.unwrap();
            sleep(seconds(900)).await;
        };
        let cutover = cluster.cost_of(100, cutover).await;
        println!(
            "48 ranges on 3 writers, PUTs each and p99: {usual:.2?}, and {cutover:.2?} in a cutover"
        );
        assert!(cluster.world.store.map().unwrap().placement(0, 0).holding.owner().is_none());
        assert!(beside_the_log(usual.0.max(cutover.0)) < 2.36);
        assert!(usual.1.max(cutover.1) < 500 * MILLISECOND);
        cluster.audit(0).await;
    });
}

#[test]
fn late_data_in_ten_epochs_of_48_ranges_takes_fewer_puts_than_the_log() {
    simulate(async {
        let world = World::new(2, Config::new(""), 20..200);
        let day = |ago: i64| world.now().plus_nanos(-ago * DAY.as_nanos() as i64);
        let history = Vec::from_iter((0..=10).rev().map(|ago| (day(ago), 48)));
        init(Client::new(&world, None, false), &history, Default::default(), [0; 32])
            .await
            .unwrap();
        world.add_machines(3);
        sleep(seconds(15)).await;
        let cluster =
            Cluster { clients: super::clients::Clients::new(&world), world: world.clone() };
        let trickle = async |length| {
            let until = world.elapsed() + length;
            while world.elapsed() < until {
                let clients = cluster.clients.clone();
                let time = day(world.pick(1..11) as i64);
                let records = clients.records(10, 1024, time);
                tokio::spawn(async move { clients.send(clients.any_signal(), records).await });
                sleep(33 * MILLISECOND).await;
            }
        };
        let waking = cluster.cost_of(10, trickle(seconds(300))).await;
        let (puts, p99) = cluster.cost_of(10, trickle(seconds(400))).await;
        println!(
            "late data in 480 databases on 3 writers: {puts:.2} PUTs each, p99 {p99:?}; at first {waking:.2?}"
        );
        assert!(cluster.total(|counters| counters.databases_owned) > 480);
        assert!(beside_the_log(puts.max(waking.0)) < 4.36 && p99 < 500 * MILLISECOND);
    });
}

/// A log's slots a second and the 99th percentile, while PUTs take 80 ms longer and then afterwards.
fn beside_a_slow_store(log_interval: Duration) -> [(f64, Duration); 2] {
    simulate(async {
        let config = Config { log_interval, ranges_per_writer: Some(4), ..Config::new("") };
        let cluster = Cluster::start(5, 6, config).await;
        let measure = async |extra_millis| {
            let slow = (0..6).map(|machine| (machine, (extra_millis..extra_millis + 1, false)));
            cluster.world.store.faults.lock().slow = slow.collect();
            let load = |length| cluster.under_load(3 * MILLISECOND, 24, sleep(seconds(length)));
            load(15).await;
            let before = cluster.total(|counters| counters.log_slots);
            let waits = load(20).await;
            let slots = cluster.total(|counters| counters.log_slots) - before;
            let logs = cluster.total(|counters| counters.databases_owned.min(1));
            (slots as f64 / logs as f64 / 20.0, waits[waits.len() * 99 / 100])
        };
        let slow = measure(80).await;
        let usual = measure(0).await;
        println!("slots a second and p99: {slow:.2?} with PUTs 80 ms slower, then {usual:.2?}");
        [slow, usual]
    })
}

#[test]
fn the_promises_hold_at_a_longer_tick() {
    for seed in 0..12 {
        let slower = |config| Config { log_interval: LONGER_TICK, ..config };
        let run = simulate(chaos::run_with(seed, slower));
        assert_eq!(run.violations, Vec::<String>::new(), "seed {seed}");
    }
}

#[test]
fn late_writes_add_no_slots() {
    let tick = LONGER_TICK;
    let [slow, usual] = beside_a_slow_store(tick);
    assert!(slow.0.max(usual.0) < 3.8);
    assert!(usual.1 < 490 * MILLISECOND && slow.1 < tick + 280 * MILLISECOND);
}

#[test]
fn writes_that_miss_their_tick_get_a_slot_before_the_next() {
    simulate(async {
        let cluster = Cluster::start(6, 6, Config::new("")).await;
        let owner = cluster.other_than_coordinator();
        cluster.clients.avoided.lock().insert(owner.machine);
        cluster.under_load(5 * MILLISECOND, 24, sleep(seconds(5))).await;
        // As a hypervisor does. The stalls fall on every phase of the tick in turn.
        let stalls = async {
            for _ in 0..100 {
                sleep(533 * MILLISECOND).await;
                owner.pause();
                sleep(80 * MILLISECOND).await;
                owner.resume();
            }
        };
        let began = cluster.world.elapsed();
        let before = cluster.total(|counters| counters.log_slots);
        let waits = cluster.under_load(5 * MILLISECOND, 24, stalls).await;
        let slots = cluster.total(|counters| counters.log_slots) - before;
        let slots = slots as f64 / 6.0 / (cluster.world.elapsed() - began).as_secs_f64();
        let late = waits.iter().filter(|&&wait| wait > 500 * MILLISECOND).count();
        println!("{late} of {} writes are late, at {slots:.2} slots a second", waits.len());
        assert!(late * 4000 < waits.len() && slots < 5.15);
    });
}

#[test]
fn a_shorter_interval_makes_up_for_a_slower_store() {
    let [slow, usual] = beside_a_slow_store(Config::new("").log_interval);
    assert!(slow.0.max(usual.0) < 5.2 && slow.1 < 490 * MILLISECOND);
}

#[test]
fn no_write_waits_over_500_ms_while_databases_are_handed_to_new_writers() {
    let scenario = async |seed| {
        let cluster = Cluster::usual(seed, 2).await;
        let join = async {
            sleep(seconds(5)).await;
            cluster.clients.avoided.lock().extend(2..8);
            cluster.world.add_machines(6);
            sleep(seconds(20)).await;
        };
        let wait = cluster.longest_wait(join).await;
        assert!(cluster.total(|counters| counters.handoffs) >= 4);
        assert!(cluster.world.store.objects.lock().values().all(|(_, meta)| !is_seal(meta)));
        cluster.audit(0).await;
        wait
    };
    assert!(worst_of("2 writers become 8", scenario) < 500 * MILLISECOND);
}

#[test]
fn slots_go_once_every_database_has_flushed_them_whoever_wrote_them() {
    for seed in 0..SEEDS {
        simulate(async {
            let config = Config { ranges_per_writer: Some(4), ..hurried(DAY) };
            let cluster = Cluster::start(seed, 4, config).await;
            let hosts = cluster.world.hosts();
            cluster.clients.avoided.lock().extend([2, 3]);
            let crash_and_leave = async {
                sleep(seconds(5)).await;
                hosts[3].kill();
                sleep(seconds(10)).await;
                cluster.world.add_machines(1);
                let node = cluster.node(2);
                hosts[2].run(async move { node.shutdown().await }).await;
                hosts[2].kill();
            };
            cluster.longest_wait(crash_and_leave).await;
            sleep(seconds(40)).await;
            // A live log keeps the slot that says that those before it are not needed.
            assert!(cluster.data_slots() <= 3 * 2, "seed {seed}: {}", cluster.data_slots());
            cluster.audit(0).await;
        });
    }
}

/// The bytes uploaded a second while `fault` is on, as a multiple of the usual, and the waits then.
async fn uploads_under(
    seed: u64,
    log_interval: Duration,
    fault: impl Fn(&World, bool),
) -> (f64, Vec<Duration>) {
    let config = Config {
        ranges_per_writer: Some(4),
        flush_bytes: 1 << 20,
        log_interval,
        ..Config::new("")
    };
    let cluster = Cluster::start(seed, 4, config).await;
    let world = &cluster.world;
    let mut marks = Vec::new();
    let story = async {
        for is_faulty in [false, false, true] {
            fault(world, is_faulty);
            cluster.clients.history.lock().waits.clear();
            sleep(seconds(40)).await;
            marks.push(world.store.traffic.lock().uploaded_bytes as f64);
        }
        fault(world, false);
    };
    let waits = cluster.under_load(250 * MILLISECOND, 2000, story).await;
    let after = cluster.longest_wait(sleep(seconds(5)));
    sleep(seconds(5)).await;
    let after = after.await;
    assert!(after < seconds(1), "a write waits {after:?} soon after the fault");
    assert_eq!(world.violations(), Vec::<String>::new());
    ((marks[2] - marks[1]) / (marks[1] - marks[0]), waits)
}

#[test]
fn a_store_that_is_out_is_sent_under_twice_the_usual_bytes() {
    let outage = |world: &World, is| world.store.faults.lock().is_down = is;
    let (ratio, _) = simulate(uploads_under(1, Config::new("").log_interval, outage));
    println!("in an outage, {ratio:.2} times the usual bytes are uploaded");
    assert!(ratio < 2.0);
}

fn ride_throttling(seed: u64, tick: Duration, puts_per_second: f64) {
    let throttle = |world: &World, is: bool| {
        world.store.faults.lock().puts_per_second = is.then_some(puts_per_second)
    };
    let (ratio, waits) = simulate(uploads_under(seed, tick, throttle));
    let p99 = waits[waits.len() * 99 / 100];
    println!(
        "at {puts_per_second:.1} PUTs a second, {ratio:.2} times the usual bytes, and a p99 of {p99:?}"
    );
    assert!(ratio < 2.0 && p99 < seconds(10), "some writers get too few PUTs");
}

/// The store takes about a third of the PUTs that the four writers want.
#[test]
fn a_store_that_throttles_gets_fewer_slots_and_under_twice_the_usual_bytes() {
    let tick = Config::new("").log_interval;
    ride_throttling(1, tick, 4.0 / 3.0 / tick.as_secs_f64());
    ride_throttling(1, LONGER_TICK, 5.0);
}

/// The first writer of each tick then gets every PUT, and so never slows down.
#[test]
#[should_panic(expected = "some writers get too few PUTs")]
fn known_issue_so_does_one_that_takes_one_put_a_tick() {
    (2..7).for_each(|seed| ride_throttling(seed, Config::new("").log_interval, 5.0));
}

#[test]
fn a_query_waits_for_a_lost_writer_only_if_it_may_need_its_unflushed_records() {
    let scenario = async |seed| {
        let cluster =
            Cluster::start(seed, 3, Config { flush_bytes: 2000, ..Config::new("") }).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        let [old, late] = [7200, 3600].map(|ago: i64| world.now().plus_nanos(-ago * 1_000_000_000));
        clients.send(Signal::Logs, clients.records(1000, 64, old)).await;
        sleep(seconds(5)).await;
        clients.send(Signal::Logs, clients.records(20, 64, late)).await;
        cluster.send_now(Signal::Logs, 4).await;

        let victim = cluster.other_than_coordinator();
        clients.avoided.lock().insert(victim.machine);
        // So that no new owner can open it.
        world.store.faults.lock().is_read_only = true;
        if seed % 2 == 0 {
            victim.kill()
        } else {
            victim.pause()
        }
        let began = world.elapsed();
        let until = |end| TimeRange::new(Timestamp::MIN, end);
        let ask = |end| clients.query_any_node(selection(Signal::Logs, KeySet::all(), until(end)));
        assert_eq!(ask(late).await, Ok(1000));
        let wait = world.elapsed() - began;
        let recover = async {
            sleep(seconds(3)).await;
            world.store.faults.lock().is_read_only = false;
        };
        assert_eq!(futures::join!(ask(late.plus_nanos(1)), recover).0, Ok(1020));
        assert_eq!(world.violations(), Vec::<String>::new());
        wait
    };
    assert!(worst_of("a query of old records, in a failover", scenario) < 1300 * MILLISECOND);
}

#[test]
fn a_sealed_log_costs_its_writer_only_a_moment() {
    simulate(async {
        let cluster = Cluster::usual(3, 2).await;
        let seal = async {
            sleep(seconds(5)).await;
            let (last, _) = cluster.world.store.find("/log/").pop().unwrap();
            let folder = last.parts().take(3).collect();
            let slot = treering_map::layout::parse_slot(&last).unwrap() + 4;
            cluster
                .world
                .store
                .tamper(&treering_map::layout::slot(&folder, slot), Some(vec![0; 12].into()));
            sleep(seconds(15)).await;
        };
        assert!(cluster.longest_wait(seal).await < seconds(7));
        assert_eq!(cluster.total(|counters| counters.databases_failed), 4);
        cluster.audit(0).await;
        let report = treering_database::fsck(
            Client::new(&cluster.world, None, false),
            &toy::engines(),
            &[],
            u64::MAX,
        )
        .await;
        assert_eq!(report.unwrap().problems, Vec::<String>::new());
    });
}

#[test]
fn queries_that_wait_for_a_live_owner_ask_the_store_for_nothing() {
    simulate(async {
        let cluster = Cluster::start(4, 2, Config::new("")).await;
        let world = &cluster.world;
        let old = cluster.world.now().plus_nanos(-3_600_000_000_000);
        cluster.clients.send(Signal::Logs, cluster.clients.records(20, 64, old)).await;
        toy::READ_SECONDS.set(2);
        let lists = world.store.traffic.lock().lists;
        let ask = async |number| {
            sleep(MILLISECOND * 50 * number).await;
            let until = TimeRange::inclusive(Timestamp::MIN, old);
            cluster.clients.query_any_node(selection(Signal::Logs, KeySet::all(), until)).await
        };
        assert!(
            futures::future::join_all((0..100).map(ask)).await.iter().all(|found| *found == Ok(20))
        );
        assert_eq!(world.store.traffic.lock().lists, lists);
    });
}

#[test]
fn a_gateway_says_where_acknowledgments_waited_and_for_which_writer() {
    simulate(async {
        let with = |writer| Config {
            roles: Roles { writer, coordinator: !writer, ..Roles::ALL },
            ..Config::new("")
        };
        let cluster = Cluster::start(3, 3, with(true)).await;
        let slow = 0;
        let world = &cluster.world;
        cluster.clients.avoided.lock().insert(world.boot_with(3, with(false)).machine);
        sleep(seconds(12)).await;
        world.store.faults.lock().slow.insert(slow, (400..401, false));
        // With no coordinator, and no standby that can show a quicker store, it is not relieved.
        let probes =
            (0..3).map(|machine| crate::store::Stall { machine, of_writes: true, text: "probe" });
        world.store.faults.lock().stalls.extend(probes);
        world.coordinator().unwrap().kill();
        let send = async |number| {
            sleep(Duration::from_millis(97) * number).await;
            let records = cluster.clients.records(60, 1024, world.now());
            cluster.clients.send(Signal::Logs, records).await;
        };
        join_all((0..100).map(send)).await;
        let waits = cluster.clients.history.lock().waits.clone();

        let all = Vec::from_iter((0..3).map(|machine| cluster.node(machine).ack_times()));
        let stage = |name| {
            let at = AckTimes::STAGES.iter().position(|&stage| stage == name).unwrap();
            all.iter().map(|times| times.stages[at]).sum::<Duration>() / waits.len() as u32
        };
        let mean = waits.iter().sum::<Duration>() / waits.len() as u32;
        let sum: Duration = AckTimes::STAGES.map(stage).iter().sum();
        assert!(sum.abs_diff(mean) < mean / 25, "{sum:?} of {mean:?}");
        // A PUT takes 420 to 600 ms, and a part waits for half a tick, at either end.
        assert!((420..620).contains(&stage("store").as_millis()), "{all:?}");
        assert!((60..220).contains(&(stage("hold") + stage("tick")).as_millis()), "{all:?}");
        let writers = || all.iter().flat_map(|times| &times.writers);
        assert!(writers().all(|(writer, _)| *writer == slow.to_string()), "{all:?}");
        assert_eq!(writers().map(|(_, waits)| waits.requests).sum::<u64>(), waits.len() as u64);
        assert!(writers().all(|(_, waits)| waits.late_requests > waits.requests / 2), "{all:?}");
    });
}
