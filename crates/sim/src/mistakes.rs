//! Operators' mistakes and unkind surroundings: wrong flags, a reused prefix, and slow links.

use futures::future::join_all;
use tokio::time::sleep;
use treering_context::Config;
use treering_core::Signal;
use treering_database::init;
use treering_map::Roles;

use super::{
    chaos::hurried,
    clients::Clients,
    cluster::{Cluster, DAY, seconds},
    simulate,
    store::{Client, Faults},
    world::World,
};

#[test]
fn a_node_left_over_from_an_emptied_bucket_harms_no_new_cluster() {
    simulate(async {
        let cluster = Cluster::start(31, 2, hurried(DAY)).await;
        let world = &cluster.world;
        // Its token is then above the new cluster's, whose files it could take for its own garbage.
        sleep(seconds(200)).await;
        let survivor = world.boot(1);
        world.hosts()[0].kill();
        sleep(seconds(20)).await;
        survivor.pause();
        sleep(seconds(1)).await;
        world.store.find("").iter().for_each(|(path, _)| world.store.tamper(path, None));
        world.boot(0);
        cluster.clients.avoided.lock().insert(1);
        cluster.send_now(Signal::Logs, 4).await;
        sleep(seconds(10)).await;

        survivor.resume();
        for _ in 0..200 {
            sleep(seconds(2)).await;
            let records = cluster.clients.records(5, 64, world.now());
            assert!(cluster.clients.try_send(&survivor, Signal::Logs, &records).await.is_err());
        }
        assert_eq!(cluster.audit(0).await, 20);
        assert_eq!(world.store.map().unwrap().members.len(), 1);
    });
}

#[test]
fn a_backlog_is_cut_into_slots_that_any_store_takes() {
    simulate(async {
        let cluster = Cluster::start(32, 1, Config::new("")).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        let host = cluster.world.any_host();
        world.store.faults.lock().is_down = true;
        for round in 0..10 {
            let send = async |_| {
                let records = clients.records(if round < 9 { 1 } else { 40_000 }, 64, world.now());
                clients.try_send(&host, Signal::Logs, &records).await
            };
            assert!(join_all((0..25).map(send)).await.iter().all(Result::is_err));
        }
        world.store.faults.lock().is_down = false;
        sleep(seconds(5)).await;
        let sizes: Vec<_> = world.store.find("/log/").iter().map(|slot| slot.1.len()).collect();
        assert!(sizes.iter().sum::<usize>() > 25 << 20, "{sizes:?}");
        assert!(sizes.iter().all(|&size| size < 10 << 20), "{sizes:?}");
    });
}

#[test]
fn a_slot_that_takes_a_minute_to_download_is_replayed() {
    simulate(async {
        let cluster = Cluster::start(33, 1, Config::new("")).await;
        cluster.send_now(Signal::Logs, 2).await;
        cluster.world.store.faults.lock().slot_transfer = seconds(60);
        cluster.world.boot(0);
        sleep(seconds(300)).await;
        assert_eq!(cluster.audit(0).await, 10);
    });
}

#[test]
fn nodes_with_one_role_each_make_a_cluster() {
    simulate(async {
        let world = World::new(34, hurried(DAY), 20..200);
        for (machine, role) in [0, 1, 1, 2, 3, 4].into_iter().enumerate() {
            let [gateway, writer, querier, compactor, coordinator] =
                std::array::from_fn(|index| index == role);
            let roles = Roles { gateway, writer, querier, compactor, coordinator };
            world.boot_with(machine, Config { roles, ..hurried(DAY) });
        }
        let cluster = Cluster { clients: Clients::new(&world), world: world.clone() };
        cluster.clients.avoided.lock().extend(1..6);
        cluster.send_now(Signal::Logs, 100).await;
        world.hosts()[1].kill();
        cluster.send_now(Signal::Logs, 100).await;
        assert_eq!(cluster.audit(3).await, 1000);
        assert_eq!(world.coordinator().unwrap().machine, 5);
        let owned = [0, 2, 3, 4, 5].map(|machine| cluster.node(machine).counters().databases_owned);
        assert_eq!(owned, [0, 2, 0, 0, 0]);
        assert!(cluster.node(2).counters().compactions > 0);
    });
}

#[test]
fn an_epoch_with_one_hot_range_is_cut_anew_once() {
    simulate(async {
        let config = Config { writer_bytes_per_second: 100, ..Config::new("") };
        let cluster = Cluster::start(35, 3, config).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        while world.elapsed() < seconds(2400) {
            let mut records = clients.records(50, 1 << 20, world.now());
            records.iter_mut().for_each(|record| record.key.0 >>= 10);
            clients.send(Signal::Logs, records).await;
            sleep(seconds(1)).await;
        }
        let map = world.store.map().unwrap();
        assert_eq!(map.epochs.len(), 2);
        assert!(map.epochs[1].firsts.iter().all(|first| first.0 < u64::MAX >> 10));
        cluster.audit(0).await;
    });
}

#[test]
fn a_store_whose_conditions_work_only_in_part_is_refused_with_the_cause() {
    let racy = Faults { checks_conditions_early: true, ..Faults::default() };
    let strict = Faults { refuses_if_match: true, ..Faults::default() };
    for (faults, cause) in [(racy, "not for two at once"), (strict, "refuses If-Match")] {
        simulate(async {
            let world = World::new(39, Config::new(""), 20..200);
            *world.store.faults.lock() = faults;
            let error = init(Client::new(&world, None, true), &[], Default::default(), [0; 32])
                .await
                .unwrap_err();
            assert!(!error.is_transient() && error.to_string().contains(cause), "{error}");
            assert!(world.store.objects.lock().is_empty());
        });
    }
}
