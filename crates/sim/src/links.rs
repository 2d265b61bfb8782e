//! Links that are cut between healthy members.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use treering_context::Config;
use treering_core::{KeySet, Signal, TimeRange};
use treering_map::{Holding, Roles, Scaling, message};

use super::{
    chaos::hurried,
    clients::selection,
    cluster::{Cluster, DAY, seconds, worst_of},
    simulate,
};

/// Two members that keep their leases, since neither is the coordinator.
fn two_others(cluster: &Cluster) -> [usize; 2] {
    let coordinator = cluster.world.coordinator().unwrap().machine;
    let hosts = cluster.world.hosts();
    let mut others = hosts.iter().map(|host| host.machine).filter(|&m| m != coordinator);
    [(); 2].map(|()| others.next().unwrap())
}

#[test]
fn a_gateway_that_is_cut_off_from_a_writer_goes_through_another_member() {
    let scenario = async |seed| {
        let cluster = Cluster::start(seed, 3 + seed as usize % 3, Config::new("")).await;
        let world = &cluster.world;
        let [a, b] = two_others(&cluster);
        let before = world.store.map().unwrap();
        // Every client is sent to the one gateway.
        cluster.clients.avoided.lock().extend((0..world.hosts().len()).filter(|&m| m != a));
        world.cuts.lock().insert(if seed % 2 == 0 { (a, b) } else { (b, a) });
        let wait = cluster.longest_wait(sleep(seconds(30))).await;
        cluster.audit(a).await;
        assert_eq!(cluster.client_errors(), 0);
        assert_eq!(before.epochs, world.store.map().unwrap().epochs, "no lease has moved");

        let gateway = cluster.node(a);
        let writer = cluster.node(b).id();
        assert_eq!((gateway.ready(), gateway.direct_address(writer)), (Ok(()), None));
        world.cuts.lock().clear();
        sleep(seconds(3)).await;
        assert_eq!(gateway.direct_address(writer), Some(b.to_string()));
        wait
    };
    assert!(worst_of("one link cut", scenario) <= seconds(5));
}

#[test]
fn a_node_that_starts_cut_off_from_one_member_becomes_ready() {
    worst_of("starting with a link cut", async |seed| {
        let cluster = Cluster::start(seed, 4, Config::new("")).await;
        let world = &cluster.world;
        let [a, b] = two_others(&cluster);
        world.cuts.lock().extend([(a, b), (b, a)]);
        let host = world.boot(a);
        let began = world.elapsed();
        while host.node().is_none_or(|node| node.ready().is_err()) {
            assert!(world.elapsed() < began + seconds(15), "seed {seed}");
            sleep(seconds(1) / 10).await;
        }
        world.elapsed() - began
    });
}

#[test]
fn a_writer_that_nobody_can_call_gives_up_its_databases_until_somebody_can() {
    let scenario = async |seed| {
        let cluster = Cluster::start(seed, 3 + seed as usize % 3, Config::new("")).await;
        let world = &cluster.world;
        let [victim, other] = two_others(&cluster);
        cluster.clients.avoided.lock().insert(victim);
        world.firewalled.lock().insert(victim);
        let wait = cluster.longest_wait(sleep(seconds(40))).await;
        cluster.audit(other).await;
        let node = cluster.node(victim);
        assert!(node.ready().is_err_and(|error| error.to_string().contains("--advertise")));
        assert_eq!((node.counters().databases_owned, cluster.node(other).ready()), (0, Ok(())));

        node.handle(message::head(&message::Request::Ping)).await;
        for _ in 0..20 {
            sleep(seconds(1)).await;
            assert!(node.ready().is_err(), "one stray call is not enough");
        }
        world.firewalled.lock().clear();
        sleep(seconds(15)).await;
        assert_eq!((node.counters().databases_owned, node.ready()), (1, Ok(())));
        wait
    };
    assert!(worst_of("a writer takes no calls", scenario) <= seconds(30));
}

/// Two nodes and five records. The coordinator has cordoned the other, which is returned, and died.
async fn left_uncallable(seed: u64) -> (Cluster, usize) {
    let cluster = Cluster::start(seed, 2, Config::new("")).await;
    let survivor = cluster.other_than_coordinator().machine;
    cluster.send_now(Signal::Logs, 1).await;
    cluster.world.firewalled.lock().insert(survivor);
    sleep(seconds(10)).await;
    assert!(cluster.node(survivor).ready().is_err());
    cluster.world.coordinator().unwrap().kill();
    (cluster, survivor)
}

async fn until_it_serves(cluster: &Cluster, machine: usize) -> Duration {
    let world = &cluster.world;
    let began = cluster.world.elapsed();
    while world.hosts()[machine].node().is_none_or(|node| node.ready().is_err()) {
        assert!(world.elapsed() < began + seconds(60), "it never serves");
        sleep(seconds(1) / 10).await;
    }
    let wait = world.elapsed() - began;
    cluster.send_now(Signal::Logs, 1).await;
    assert_eq!(cluster.audit(machine).await, 10);
    wait
}

#[test]
fn and_takes_them_again_if_it_is_the_only_coordinator_left() {
    let scenario = async |seed| {
        let (cluster, survivor) = left_uncallable(seed).await;
        sleep(seconds(seed)).await;
        cluster.world.firewalled.lock().clear();
        until_it_serves(&cluster, survivor).await
    };
    assert!(worst_of("a cordoned node is left alone", scenario) <= seconds(20));
}

#[test]
fn and_gives_the_office_to_a_newcomer_if_nobody_can_call_it_still() {
    let scenario = async |seed| {
        let (cluster, survivor) = left_uncallable(seed).await;
        sleep(seconds(10 + seed)).await;
        until_they_serve(&cluster, survivor, &[1 - survivor]).await
    };
    assert!(worst_of("a newcomer finds a cordoned coordinator", scenario) <= seconds(20));
}

/// Adds newcomers to a lone node, which must make way for them and join them.
async fn until_they_serve(cluster: &Cluster, lone: usize, newcomers: &[usize]) -> Duration {
    let world = &cluster.world;
    newcomers.iter().for_each(|&machine| _ = world.boot(machine));
    let wait = until_it_serves(cluster, newcomers[0]).await;
    sleep(seconds(10)).await;
    let map = world.store.map().unwrap();
    assert_eq!(map.members.len(), 1 + newcomers.len());
    // One newcomer cannot tell whose fault it is, unless the lone node cannot call itself either.
    let is_blamed = newcomers.len() > 1 || world.firewalled.lock().contains(&lone);
    let ready = cluster.node(lone).ready();
    assert_eq!(ready.is_err_and(|error| error.to_string().contains("--advertise")), is_blamed);
    assert_eq!(cluster.audit(lone).await, 10);
    sleep(seconds(60)).await;
    assert_eq!(world.store.map().unwrap().coordinator, map.coordinator, "they take turns");
    wait
}

#[test]
fn so_does_one_that_started_first_and_was_never_cordoned() {
    let scenario = async |seed| {
        let cluster = Cluster::start(seed, 1, Config::new("")).await;
        cluster.send_now(Signal::Logs, 1).await;
        cluster.world.firewalled.lock().insert(0);
        until_they_serve(&cluster, 0, &[1, 2, 3][..=seed as usize % 3]).await
    };
    assert!(worst_of("newcomers find an uncallable coordinator", scenario) <= seconds(25));
}

#[test]
fn and_it_serves_again_once_the_newcomer_is_gone() {
    simulate(async {
        let cluster = Cluster::start(0, 1, Config::new("")).await;
        cluster.world.firewalled.lock().insert(0);
        cluster.world.boot(1);
        sleep(seconds(40)).await;
        cluster.send_now(Signal::Logs, 1).await;
        assert!(cluster.node(0).ready().is_err());
        cluster.world.hosts()[1].kill();
        assert!(until_it_serves(&cluster, 0).await <= seconds(12));
    });
}

/// Left alone behind a firewall that lets its own calls in.
async fn left_calling_itself(seed: u64) -> (Cluster, usize) {
    let (cluster, survivor) = left_uncallable(seed).await;
    cluster.world.fenced.lock().insert(survivor);
    cluster.world.firewalled.lock().clear();
    sleep(seconds(20)).await;
    assert_eq!(cluster.node(survivor).ready(), Ok(()));
    (cluster, survivor)
}

#[test]
fn and_one_that_can_call_itself_gives_it_to_one_of_two_newcomers() {
    let scenario = async |seed| {
        let (cluster, survivor) = left_calling_itself(seed).await;
        until_they_serve(&cluster, survivor, &[1 - survivor, 2]).await
    };
    assert!(worst_of("newcomers find a coordinator behind a firewall", scenario) <= seconds(40));
}

#[test]
fn and_to_a_single_one() {
    simulate(async {
        let (cluster, survivor) = left_calling_itself(0).await;
        until_they_serve(&cluster, survivor, &[1 - survivor]).await;
    });
}

async fn all_serve(cluster: &Cluster, machines: &[usize]) {
    let world = &cluster.world;
    let clients = &cluster.clients;
    for &machine in machines {
        assert_eq!(cluster.node(machine).ready(), Ok(()));
        let records = clients.records(30, 64, world.now());
        clients.expect(Signal::Logs, &records);
        clients.try_send(&world.hosts()[machine], Signal::Logs, &records).await.unwrap();
        cluster.audit(machine).await;
    }
}

#[test]
fn a_newcomer_that_can_call_nobody_serves_beside_a_lone_node() {
    simulate(async {
        let cluster = Cluster::start(0, 1, Config::new("")).await;
        cluster.world.mute.lock().insert(1);
        cluster.world.boot(1);
        cluster.clients.avoided.lock().insert(1);
        assert!(cluster.longest_wait(sleep(seconds(60))).await <= seconds(7));
        all_serve(&cluster, &[0, 1]).await;
    });
}

#[test]
fn a_lone_node_keeps_the_office_from_newcomers_that_would_serve_worse() {
    for fault in ["split", "one link", "no writers"] {
        simulate(async {
            let cluster = Cluster::start(0, 1, Config::new("")).await;
            let world = &cluster.world;
            let mut config = Config::new("");
            let mut newcomers = 1..3;
            let before = world.store.map().unwrap().coordinator;
            match fault {
                "split" => world.cuts.lock().extend([(0, 1), (1, 0), (0, 2), (2, 0)]),
                "one link" => {
                    world.cuts.lock().insert((1, 0));
                    newcomers = 1..2;
                }
                _ => {
                    world.firewalled.lock().insert(0);
                    config.roles.writer = false;
                }
            }
            newcomers.for_each(|machine| _ = world.boot_with(machine, config.clone()));
            sleep(seconds(120)).await;
            assert_eq!(world.store.map().unwrap().coordinator, before, "{fault}");
        });
    }
}

#[test]
fn a_coordinator_that_can_call_nobody_gives_way() {
    let scenario = async |seed| {
        let cluster = Cluster::start(seed, 3, Config::new("")).await;
        let world = &cluster.world;
        let [other, _] = two_others(&cluster);
        let mute = world.coordinator().unwrap().machine;
        cluster.clients.avoided.lock().insert(mute);
        world.mute.lock().insert(mute);
        let wait = cluster.longest_wait(sleep(seconds(25))).await;
        assert!(cluster.node(mute).ready().is_err(), "seed {seed}: it stays in its load balancer");
        assert_eq!(cluster.node(mute).counters().databases_owned, 0);
        cluster.audit(other).await;
        wait
    };
    assert!(worst_of("the coordinator makes no calls", scenario) <= seconds(10));
}

#[test]
fn if_it_is_one_of_two_then_both_go_on_serving() {
    simulate(async {
        let cluster = Cluster::start(0, 2, Config::new("")).await;
        let sound = cluster.other_than_coordinator().machine;
        cluster.world.mute.lock().insert(1 - sound);
        assert!(cluster.longest_wait(sleep(seconds(30))).await <= seconds(10));
        all_serve(&cluster, &[0, 1]).await;
    });
}

#[test]
fn unless_it_is_the_only_writer() {
    simulate(async {
        let cluster = Cluster::start(0, 1, Config::new("")).await;
        let config = Config::new("");
        let world = &cluster.world;
        let roles = Roles { writer: false, ..Roles::ALL };
        (1..3).for_each(|machine| _ = world.boot_with(machine, Config { roles, ..config.clone() }));
        sleep(seconds(10)).await;
        let fault = async {
            world.mute.lock().insert(0);
            sleep(seconds(40)).await;
            world.mute.lock().clear();
        };
        let wait = cluster.longest_wait(fault).await;
        assert!(wait < seconds(2), "writes waited {wait:?}");
        cluster.audit(1).await;
    });
}

#[test]
fn or_the_only_querier_whose_queries_then_fail_with_the_reason() {
    simulate(async {
        let cluster = Cluster::start(0, 1, Config::new("")).await;
        let config = Config::new("");
        let world = &cluster.world;
        let roles = Roles { querier: false, ..Roles::ALL };
        (1..3).for_each(|machine| _ = world.boot_with(machine, Config { roles, ..config.clone() }));
        cluster.node(0).scale(Scaling::Fixed(3)).await.unwrap();
        sleep(seconds(90)).await;
        cluster.send_now(Signal::Logs, 1).await;
        world.mute.lock().insert(0);
        let host = &world.hosts()[0];
        let all = selection(Signal::Logs, KeySet::all(), TimeRange::ALL);
        for limit in [seconds(16), seconds(1)] {
            let answer = timeout(limit, cluster.clients.query(host, all.clone())).await;
            let error = answer.expect("the query hangs").unwrap_err();
            assert!(error.to_string().contains("0 cannot call"), "{error}");
        }
        world.mute.lock().clear();
        sleep(seconds(3)).await;
        assert_eq!(cluster.audit(0).await, 5);
    });
}

#[test]
#[should_panic(expected = "the only gateway stores nothing")]
fn known_issue_the_only_gateway_passes_writes_on_although_it_cannot_call() {
    simulate(async {
        let with = |roles| Config { roles, ..Config::new("") };
        let cluster = Cluster::start(0, 2, with(Roles { gateway: false, ..Roles::ALL })).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        let gateway = world.boot_with(2, with(Roles::ALL));
        sleep(seconds(10)).await;
        let send = async || {
            clients.try_send(&gateway, Signal::Logs, &clients.records(30, 64, world.now())).await
        };
        send().await.unwrap();
        world.mute.lock().insert(2);
        sleep(seconds(60)).await;
        send().await.expect("the only gateway stores nothing");
    });
}

#[test]
#[should_panic(expected = "the newcomer is locked out")]
fn known_issue_a_lone_node_that_cannot_be_called_admits_one_with_fewer_roles() {
    simulate(async {
        let cluster = Cluster::start(0, 1, Config::new("")).await;
        let world = &cluster.world;
        let roles = Roles { querier: false, ..Roles::ALL };
        world.fenced.lock().insert(0);
        world.boot_with(1, Config { roles, ..Config::new("") });
        sleep(seconds(120)).await;
        assert_eq!(world.store.map().unwrap().members.len(), 2, "the newcomer is locked out");
    });
}

#[test]
fn but_not_to_members_that_nobody_can_call() {
    simulate(async {
        let cluster = Cluster::start(0, 3, Config::new("")).await;
        let coordinator = || cluster.world.store.map().unwrap().coordinator;
        let before = coordinator();
        cluster.world.firewalled.lock().extend(two_others(&cluster));
        sleep(seconds(60)).await;
        assert_eq!(coordinator(), before);
    });
}

#[test]
fn a_gateway_that_is_cut_off_from_the_coordinator_can_wake_a_database() {
    worst_of("waking through another member", async |seed| {
        let cluster = Cluster::start(seed, 3, hurried(DAY)).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        let began = cluster.world.now();
        cluster.node(0).scale(Scaling::Fixed(3)).await.unwrap();
        sleep(seconds(90)).await;
        let holdings = world.store.map().unwrap().epochs[0].holdings.clone();
        assert!(holdings.iter().all(|holding| matches!(holding, Holding::Dormant(_))));
        let coordinator = world.coordinator().unwrap().machine;
        let [a, _] = two_others(&cluster);
        world.cuts.lock().extend([(a, coordinator), (coordinator, a)]);
        sleep(seconds(12)).await;
        let late = clients.records(30, 64, began);
        let sent_at = world.elapsed();
        let stored = clients.try_send(&world.hosts()[a], Signal::Logs, &late).await;
        assert!(stored.is_ok(), "seed {seed}: {stored:?}");
        world.elapsed() - sent_at
    });
}
