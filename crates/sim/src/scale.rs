//! Latency, request counts and the coordinator's load, from Larkspur's size to the design limit.

use std::{collections::BTreeSet, time::Duration};

use tokio::time::sleep;
use treering_context::Config;
use treering_map::Scaling;

use super::{
    cluster::{Cluster, LONGER_TICK, seconds},
    simulate,
    world::ONE_OF_THREE,
};

/// The median and 99th percentile of acknowledgment, and log PUTs a second for each writer.
fn acknowledgment(
    writers: usize,
    interval_millis: u64,
    skew_nanos: u64,
) -> (Duration, Duration, f64) {
    simulate(async {
        let config =
            Config { log_interval: Duration::from_millis(interval_millis), ..Config::new("") };
        let cluster = Cluster::start(0, writers, config).await;
        for host in cluster.world.hosts() {
            *host.skew_nanos.lock() = cluster.world.pick(0..skew_nanos) as i64;
        }
        let load =
            cluster.under_load(Duration::from_millis(23), 4 * writers as u64, sleep(seconds(20)));
        let waits = load.await;
        let puts = cluster.total(|counters| counters.log_slots) as f64 / 20.0 / writers as f64;
        (waits[waits.len() / 2], waits[waits.len() * 99 / 100], puts)
    })
}

#[test]
fn a_request_that_waits_for_48_logs_is_acknowledged_in_time() {
    let (median, p99, puts) = acknowledgment(48, 500, 2_000_000);
    println!("48 writers: p50 {median:?}, p99 {p99:?}, {puts:.2} PUTs a second each");
    assert!(median <= Duration::from_millis(350) && p99 <= Duration::from_millis(500));
    assert!(puts < 4.2);
}

#[test]
fn at_the_default_interval_48_logs_acknowledge_in_time_with_ten_puts_a_second_each() {
    let interval_millis = Config::new("").log_interval.as_millis() as u64;
    let (median, p99, puts) = acknowledgment(48, interval_millis, 2_000_000);
    println!("48 writers: p50 {median:?}, p99 {p99:?}, {puts:.2} PUTs a second each");
    assert!(median <= Duration::from_millis(350) && p99 <= Duration::from_millis(500));
    assert!(puts < 10.5);
}

/// The median and 99th percentile of acknowledgment, and the messages that a gateway sends one
/// writer in a tick, when each gateway has nine requests a tick, as Larkspur's have on 48 nodes.
fn busy_gateways(
    nodes: usize,
    log_interval: Duration,
    skew_nanos: u64,
) -> (Duration, Duration, f64) {
    simulate(async {
        let config = Config { log_interval, ..Config::new("") };
        let cluster = Cluster::start(0, nodes, config).await;
        for host in cluster.world.hosts() {
            *host.skew_nanos.lock() = cluster.world.pick(0..skew_nanos) as i64;
        }
        let load = |length| {
            let gap = log_interval * 11 / 100;
            let sender = || cluster.under_load(gap, 4 * nodes as u64, sleep(length));
            futures::future::join_all((0..nodes).map(|_| sender()).collect::<Vec<_>>())
        };
        load(seconds(2)).await;
        *cluster.world.write_messages.lock() = 0;
        let mut waits = load(log_interval * 25).await.concat();
        waits.sort_unstable();
        let messages = *cluster.world.write_messages.lock() as f64;
        assert_eq!((cluster.client_errors(), cluster.world.violations()), (0, Vec::new()));
        let pair_ticks = (nodes * (nodes - 1) * 25) as f64;
        (waits[waits.len() / 2], waits[waits.len() * 99 / 100], messages / pair_ticks)
    })
}

#[test]
fn a_busy_gateway_sends_a_writer_few_messages_whatever_their_clocks_say() {
    for tick in [Config::new("").log_interval, LONGER_TICK] {
        let [aligned, apart] =
            [2_000_000, 90_000_000_000].map(|skew| busy_gateways(12, tick, skew));
        println!("p50, p99 and messages a tick: {aligned:?} with good clocks, {apart:?} with bad");
        assert!(aligned.2 < 2.5 && apart.2 < 2.5);
        // With no time lost on the way, the longest wait is a tick and the slowest PUT.
        assert!(aligned.1.max(apart.1) < tick + Duration::from_millis(225));
        assert!(aligned.0 < tick + Duration::from_millis(120));
    }
}

#[test]
fn in_a_large_cluster_it_sends_one_message_a_tick_and_leaves_time_for_another_tick() {
    let interval = Config::new("").log_interval;
    for skew in [2_000_000, 90_000_000_000] {
        let (median, p99, messages) = busy_gateways(24, interval, skew);
        println!("p50 {median:?}, p99 {p99:?}, {messages:.2} messages in two ticks");
        assert!(messages < 2.1 && p99 < Duration::from_millis(400));
    }
}

#[test]
#[ignore = "a measurement, for journal/log-interval.md"]
fn the_log_interval_trades_puts_for_latency() {
    for writers in [12, 48] {
        for interval in [100, 200, 250, 275, 300] {
            let [aligned, apart] =
                [2_000_000, 1_000_000_000].map(|skew| acknowledgment(writers, interval, skew));
            println!("{writers} writers, {interval} ms: aligned {aligned:?}, apart {apart:?}");
            assert!(aligned.0 < apart.0);
        }
    }
}

#[test]
fn the_coordinator_and_map_hold_480_writers() {
    simulate(async {
        let config = Config { max_future: Some(seconds(6)), ..Config::new("") };
        let cluster = Cluster::start(0, 480, config).await;
        let world = &cluster.world;
        assert_eq!(cluster.total(|counters| counters.databases_owned), 480);

        let incident = async {
            cluster.node(0).scale(Scaling::Fixed(480)).await.unwrap();
            sleep(seconds(22)).await;
            let coordinator = world.coordinator().unwrap().machine;
            for machine in (1..20).map(|offset| (coordinator + offset) % 480).chain([coordinator]) {
                cluster.clients.avoided.lock().insert(machine);
                world.hosts()[machine].kill();
            }
            sleep(seconds(14)).await;
        };
        let waits = cluster.under_load(seconds(1), 1000, incident).await;
        let map = world.store.map().unwrap();
        assert_eq!(map.members.len(), 460);
        assert_eq!(cluster.total(|counters| counters.databases_owned), 960);
        assert!(map.generation <= world.elapsed().as_secs() + 2);
        cluster.audit(world.coordinator().unwrap().machine).await;
        println!(
            "480 writers: a map of {} bytes, median wait {:?}, and {:?} with 20 nodes lost",
            map.encode().len(),
            waits[waits.len() / 2],
            waits[waits.len() - 1]
        );
    });
}

#[test]
fn a_large_cluster_hears_of_a_takeover_before_its_map_does() {
    simulate(async {
        let cluster = Cluster::start(0, 70, Config::new("")).await;
        let map = cluster.world.store.map().unwrap();
        let victim = cluster.other_than_coordinator();
        let owner = victim.node().map(|node| node.id());
        let lost = map.awake().find(|database| database.holding.owner() == owner).unwrap();
        victim.kill();
        sleep(Duration::from_millis(600)).await;
        for node in cluster.world.hosts().iter().filter_map(|host| host.node()) {
            assert_eq!(node.map().holding(lost.id), Some(lost.holding));
            assert_eq!(node.context().view.owner(lost.id), lost.holding.standby());
        }
    });
}

/// The longest write while 38 of 60 nodes, each with so many cores, stop at once.
fn longest_write_while_most_stop(
    start: impl AsyncFn(u64, usize) -> Cluster,
    cores: f64,
) -> Duration {
    simulate(async {
        let cluster = start(0, 60).await;
        let hosts = cluster.world.hosts();
        let gap = Duration::from_millis(300);
        cluster.clients.avoided.lock().extend(4..60);
        hosts.iter().for_each(|host| host.cpu.limit(cores));
        cluster.under_load(gap, 500, sleep(seconds(5))).await;
        for host in &hosts[22..] {
            let node = host.node().unwrap();
            drop(host.run(async move { node.shutdown().await }));
        }
        let longest = cluster.under_load(gap, 500, sleep(seconds(15))).await.pop().unwrap();
        cluster.audit(0).await;
        longest
    })
}

#[test]
fn no_write_waits_long_when_most_nodes_stop_at_once() {
    assert!(longest_write_while_most_stop(Cluster::usual, 1.0) < Duration::from_millis(1500));
}

#[test]
fn nor_when_only_half_of_them_own() {
    assert!(longest_write_while_most_stop(Cluster::half_owning, 1.0) < Duration::from_millis(1500));
}

#[test]
#[should_panic(expected = "handoffs crowd out writes")]
fn known_issue_nor_if_each_has_a_thirtieth_of_a_core() {
    let longest = longest_write_while_most_stop(Cluster::half_owning, 1.0 / 30.0);
    assert!(longest < Duration::from_millis(1500), "handoffs crowd out writes");
}

#[test]
#[ignore = "it takes minutes: journal/480-writers.md"]
fn writers_grow_to_480_lose_a_third_and_shrink() {
    simulate(async {
        let config = Config {
            ranges_per_writer: Some(4),
            max_future: Some(seconds(30)),
            zone: Some(ONE_OF_THREE.into()),
            ..Config::new("")
        };
        let cluster = Cluster::start(0, 120, config).await;
        let world = &cluster.world;
        let settle = async |what: &str, nodes: usize| {
            let is_settled = || {
                let map = world.store.map().unwrap();
                let live = Vec::from_iter(map.databases_of(map.epochs.len() - 1));
                let owners =
                    BTreeSet::from_iter(live.iter().map(|database| database.holding.owner()));
                map.members.len() == nodes
                    && owners.len() >= nodes / 2
                    && live[0].bounds.time.start < map.time
                    && live.iter().all(|database| {
                        database.holding.standby().is_some() && !database.holding.is_moving()
                    })
            };
            let began = world.elapsed();
            let wait = async {
                while !is_settled() {
                    assert!(world.elapsed() < began + seconds(120), "{what}: it does not settle");
                    sleep(seconds(1)).await;
                }
            };
            let longest =
                cluster.under_load(Duration::from_millis(700), 2000, wait).await.pop().unwrap();
            let took = world.elapsed() - began;
            let errors = cluster.client_errors();
            println!("{what}: settled in {took:.0?}, longest write {longest:.2?}, {errors} errors");
            longest
        };
        cluster.clients.avoided.lock().extend(12..480);
        world.add_machines(360);
        let grown = settle("grown", 480).await;
        cluster.node(0).scale(Scaling::Fixed(1920)).await.unwrap();
        let cut_over = settle("cut over", 480).await;

        let zone = world.coordinator().unwrap().machine % 3;
        let (lost, left): (Vec<_>, Vec<_>) =
            world.hosts().into_iter().partition(|host| host.machine % 3 == zone);
        cluster.clients.avoided.lock().extend(lost.iter().map(|host| host.machine));
        lost.iter().for_each(|host| host.kill());
        let failed_over = settle("a zone lost", 320).await;

        for host in &left[120..] {
            let node = host.node().unwrap();
            drop(host.run(async move { node.shutdown().await }));
        }
        let shrunk = settle("shrunk", 120).await;
        cluster.audit(left[0].machine).await;
        assert!(grown.max(cut_over).max(shrunk) < Duration::from_millis(1500));
        assert!(failed_over < seconds(3) && cluster.client_errors() == 0);
    });
}
