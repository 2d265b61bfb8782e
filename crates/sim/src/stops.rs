//! When every node has been told to stop, the files hold every record, and so does a backup.

use std::{sync::Arc, time::Duration};

use futures::future::{join, join_all};
use tokio::time::{sleep, timeout};
use treering_context::Config;
use treering_core::{Result, Signal};
use treering_map::{Roles, Scaling};

use super::{
    backup_runs::copy,
    clients::Clients,
    cluster::{Cluster, seconds},
    first_failing_seed, number_from, simulate,
    store::Faults,
    world::{Host, World},
};

/// What operators allow a stop.
const STOP_WITHIN: Duration = Duration::from_secs(115);

/// Stops a node as SIGTERM does. One that has yet to start does so first.
async fn stop(host: &Arc<Host>) -> Result<()> {
    while host.is_alive() && host.node().is_none() {
        sleep(Duration::from_millis(10)).await;
    }
    let Some(node) = host.node() else { return Ok(()) };
    let outcome = host.run(async move { node.shutdown().await }).await;
    host.kill();
    outcome.expect("nothing else kills it")
}

/// Backs the stopped cluster up, and checks the copy against the acknowledgments.
async fn check_backup(cluster: &Cluster) -> Result<usize, String> {
    *cluster.world.store.faults.lock() = Faults::default();
    let world = cluster.world.another_region();
    let copied = copy(&cluster.world, &world).await.map_err(|error| error.to_string())?;
    world.add_machines(1);
    sleep(seconds(15)).await;
    let clients = Clients::new(&world);
    *clients.history.lock() = std::mem::take(&mut cluster.clients.history.lock());
    let records = clients.audit(&world.hosts()[0]).await;
    match [cluster.world.violations(), world.violations()].concat().pop() {
        Some(violation) => Err(violation),
        None if copied.open_databases > 0 => Err(format!("{copied:?}")),
        None => Ok(records),
    }
}

/// One to five writers, which coordinate or leave that to a node of its own.
async fn any_cluster(seed: u64) -> Cluster {
    let config = Config { ranges_per_writer: Some(1 + seed as u32 % 3), ..Config::new("") };
    let world = World::new(seed, config.clone(), 20..200);
    let writers = world.pick(1..6) as usize;
    let has_own_coordinator = world.chance(0.25);
    for machine in 0..writers {
        let roles = Roles { coordinator: !has_own_coordinator, ..Roles::ALL };
        world.boot_with(machine, Config { roles, ..config.clone() });
    }
    if has_own_coordinator {
        world.boot_with(writers, Config { roles: Roles { writer: false, ..Roles::ALL }, ..config });
    }
    sleep(seconds(15)).await;
    Cluster { clients: Clients::new(&world), world }
}

/// Leaves nodes opening, receiving or following, or databases without an owner.
async fn disturb(cluster: &Cluster) {
    let world = &cluster.world;
    let is_writer = |host: &Arc<Host>| host.node().unwrap().context().config.roles.writer;
    let mut writers = world.hosts();
    writers.retain(is_writer);
    let spared = writers.swap_remove(world.pick(0..writers.len() as u64) as usize);
    match world.pick(0..7) {
        0 => writers.iter().take(1).for_each(|host| host.kill()),
        1 => writers.iter().for_each(|host| host.kill()),
        2 => drop(world.boot(spared.machine)),
        3 => {
            world.hosts().iter().for_each(|host| host.kill());
            world.boot(spared.machine);
        }
        4 => world.add_machines(2),
        5 => {
            cluster.node(0).scale(Scaling::Fixed(5)).await.unwrap();
            sleep(world.millis(0..30_000)).await;
        }
        _ => {}
    }
    let longest = 100 << world.pick(0..7);
    sleep(world.millis(0..longest)).await;
}

/// Has the store fail in one way for some seconds, or not at all.
async fn trouble_store(world: &World) {
    sleep(world.millis(0..2000)).await;
    *world.store.faults.lock() = match world.pick(0..10) {
        0 => Faults { unwritable: Some("segments"), ..Faults::default() },
        1 => Faults { unwritable: Some("manifest"), ..Faults::default() },
        2 => Faults { is_read_only: true, ..Faults::default() },
        3 => Faults { is_down: true, ..Faults::default() },
        4 => Faults { error_rate: 0.2, ..Faults::default() },
        _ => Faults::default(),
    };
    sleep(world.millis(0..40_000)).await;
    *world.store.faults.lock() = Faults::default();
}

/// Tries each request once, through any node, until the last has stopped.
async fn keep_writing(Cluster { world, clients }: &Cluster) {
    loop {
        let signal = clients.any_signal();
        let records = clients.records(20, 1024, world.now());
        clients.expect(signal, &records);
        let clients = clients.clone();
        let host = world.any_host();
        tokio::spawn(async move { clients.try_send(&host, signal, &records).await });
        sleep(Duration::from_millis(250)).await;
    }
}

async fn stop_all_and_back_up(seed: u64) -> Result<(), String> {
    let cluster = any_cluster(seed).await;
    let world = &cluster.world;
    let stop_all = async {
        sleep(seconds(4)).await;
        disturb(&cluster).await;
        let spread = 10 << world.pick(0..11);
        let stops = world.hosts().into_iter().map(async |host| {
            sleep(world.millis(0..spread)).await;
            let signalled_at = world.elapsed();
            stop(&host).await.map_err(|error| format!("node {}: {error}", host.machine))?;
            let taken = world.elapsed() - signalled_at;
            (taken < STOP_WITHIN).then_some(()).ok_or(format!("a stop took {taken:?}"))
        });
        join(join_all(stops), trouble_store(world)).await.0
    };
    let stops = tokio::select! {
        biased;
        stops = stop_all => stops,
        () = keep_writing(&cluster) => unreachable!(),
    };
    stops.into_iter().collect::<Result<(), _>>()?;
    assert!(check_backup(&cluster).await? > 0);
    Ok(())
}

#[test]
fn a_backup_is_complete_once_every_node_has_stopped() {
    let first = number_from("TREERING_FIRST_SEED", 0);
    let seeds = first..first + number_from("TREERING_SEEDS", 300);
    let failure = |seed| simulate(stop_all_and_back_up(seed)).err();
    assert_eq!(first_failing_seed(seeds, failure), None);
}

/// A lone node with a dozen current databases, which all have unflushed lines.
async fn lone_node() -> Cluster {
    let cluster = Cluster::start(1, 1, Config::new("")).await;
    cluster.node(0).scale(Scaling::Fixed(12)).await.unwrap();
    sleep(seconds(140)).await;
    let lines = cluster.clients.records(500, 1024, cluster.world.now());
    cluster.clients.send(Signal::Logs, lines).await;
    cluster
}

#[test]
fn a_flush_that_goes_on_storing_files_is_not_given_up() {
    simulate(async {
        let cluster = lone_node().await;
        let store = &cluster.world.store;
        let recover = async {
            for ever_fewer in ["segments", "db/1-1", "db/1-10/"] {
                store.faults.lock().unwritable = Some(ever_fewer);
                sleep(seconds(45)).await;
            }
            store.faults.lock().unwritable = None;
        };
        assert_eq!(join(recover, stop(&cluster.world.hosts()[0])).await.1, Ok(()));
        assert_eq!(check_backup(&cluster).await, Ok(500));
    });
}

#[test]
fn a_node_names_what_it_could_not_flush_and_the_next_stop_makes_up_for_it() {
    simulate(async {
        let cluster = lone_node().await;
        let world = &cluster.world;
        world.store.faults.lock().unwritable = Some("db/1-7/segments");
        let outcome = timeout(STOP_WITHIN, stop(&world.hosts()[0])).await.unwrap();
        let error = outcome.unwrap_err().to_string();
        assert!(error.contains("these databases: 1-7. "), "{error}");

        world.store.faults.lock().unwritable = None;
        assert_eq!(stop(&world.boot(0)).await, Ok(()));
        assert_eq!(check_backup(&cluster).await, Ok(500));
    });
}

#[test]
fn damage_is_named_at_once() {
    simulate(async {
        let cluster = lone_node().await;
        let world = &cluster.world;
        world.hosts()[0].kill();
        for (path, _) in world.store.find("db/1-7/manifest") {
            world.store.tamper(&path, Some("damaged".into()));
        }
        let outcome = timeout(seconds(20), stop(&world.boot(0))).await.unwrap();
        let error = outcome.unwrap_err().to_string();
        assert!(error.contains("these databases: 1-7. "), "{error}");
        assert!(error.contains("db/1-7/manifest"), "{error}");
    });
}

#[test]
fn a_node_that_is_cut_off_leaves_its_databases_to_those_that_stay() {
    let from_store = |world: &World| {
        world.store.faults.lock().cut_off.extend([(0, false), (0, true)]);
    };
    let from_others = |world: &World| world.cuts.lock().extend([(0, 1), (0, 2), (1, 0), (2, 0)]);
    for cut in [from_store, from_others] {
        simulate(async {
            let cluster = Cluster::usual(2, 3).await;
            cluster.send_now(Signal::Logs, 20).await;
            cut(&cluster.world);
            let hosts = cluster.world.hosts();
            assert_eq!(timeout(seconds(30), stop(&hosts[0])).await, Ok(Ok(())));
            assert_eq!(join_all(hosts[1..].iter().map(stop)).await, [Ok(()), Ok(())]);
            assert_eq!(check_backup(&cluster).await, Ok(100));
        });
    }
}

#[test]
fn writers_do_not_wait_for_a_coordinator_that_has_stopped_or_crashed() {
    for seed in 0..12 {
        simulate(async {
            let config = Config { ranges_per_writer: Some(6), ..Config::new("") };
            let world = World::new(seed, config.clone(), 20..200);
            let boot =
                |machine, roles| world.boot_with(machine, Config { roles, ..config.clone() });
            let writer = Roles { coordinator: false, ..Roles::ALL };
            let first = boot(0, writer);
            boot(1, writer);
            let coordinator = boot(2, Roles { writer: false, ..Roles::ALL });
            sleep(seconds(15)).await;
            let cluster = Cluster { clients: Clients::new(&world), world: world.clone() };
            cluster.send_now(Signal::Logs, 20).await;
            // Databases move to a writer that has been restarted.
            let second = boot(1, writer);
            sleep(world.millis(0..4000)).await;
            if seed % 2 == 0 {
                stop(&coordinator).await.unwrap();
            }
            coordinator.kill();
            let stops = timeout(seconds(16), join(stop(&first), stop(&second))).await;
            assert_eq!(stops, Ok((Ok(()), Ok(()))), "seed {seed}");
            assert_eq!(check_backup(&cluster).await, Ok(100));
        });
    }
}
