//! Links that are cut between healthy members.

use tokio::time::sleep;
use treering_core::Signal;

use super::{
    chaos::hurried,
    cluster::{Cluster, DAY, seconds, worst_of},
};
use crate::{Config, Holding, Scaling, protocol::message};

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
        let (world, [a, b]) = (&cluster.world, two_others(&cluster));
        let before = world.store.map().unwrap();
        // Every client is sent to the one gateway.
        cluster.clients.avoided.lock().extend((0..world.hosts().len()).filter(|&m| m != a));
        world.cuts.lock().insert(if seed % 2 == 0 { (a, b) } else { (b, a) });
        let wait = cluster.longest_wait(sleep(seconds(30))).await;
        cluster.audit(a).await;
        assert_eq!(cluster.client_errors(), 0);
        assert_eq!(before.epochs, world.store.map().unwrap().epochs, "no lease has moved");

        let (gateway, writer) = (cluster.node(a), cluster.node(b).id());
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
        let (world, [a, b]) = (&cluster.world, two_others(&cluster));
        world.cuts.lock().extend([(a, b), (b, a)]);
        let (host, began) = (world.boot(a), world.elapsed());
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
        let (world, [victim, other]) = (&cluster.world, two_others(&cluster));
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

#[test]
fn a_gateway_that_is_cut_off_from_the_coordinator_can_wake_a_database() {
    worst_of("waking through another member", async |seed| {
        let cluster = Cluster::start(seed, 3, hurried(DAY)).await;
        let (world, clients, began) = (&cluster.world, &cluster.clients, cluster.world.now());
        cluster.node(0).scale(Scaling::Fixed(3)).await.unwrap();
        sleep(seconds(90)).await;
        let holdings = world.store.map().unwrap().epochs[0].holdings.clone();
        assert!(holdings.iter().all(|holding| matches!(holding, Holding::Dormant(_))));
        let (coordinator, [a, _]) = (world.coordinator().unwrap().machine, two_others(&cluster));
        world.cuts.lock().extend([(a, coordinator), (coordinator, a)]);
        sleep(seconds(12)).await;
        let (late, sent_at) = (clients.records(30, 64, began), world.elapsed());
        let stored = clients.try_send(&world.hosts()[a], Signal::Logs, &late).await;
        assert!(stored.is_ok(), "seed {seed}: {stored:?}");
        world.elapsed() - sent_at
    });
}
