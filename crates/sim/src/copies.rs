//! A node on a copy of the bucket, which can reach the original's members and has their secret.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use object_store::{ObjectStoreExt, memory::InMemory};
use serde::de::IgnoredAny;
use tokio::time::sleep;
use treering_context::{Config, Env};
use treering_core::{DatabaseId, FileMeta, Signal};
use treering_engine::Job;
use treering_map::message::{Compaction, Request};
use treering_node::Node;

use super::{
    cluster::{Cluster, SEEDS, seconds},
    simulate,
    world::World,
};

async fn copy_of(world: &World) -> Arc<InMemory> {
    let copy = Arc::new(InMemory::new());
    for (path, bytes) in world.store.find("") {
        copy.put(&path, bytes.into()).await.unwrap();
    }
    copy
}

/// Starts a node on the copy, and watches it until it has a cluster of its own.
async fn assert_stays_apart(world: &Arc<World>, copy: Arc<InMemory>) {
    let originals = world.hosts();
    let machine = world.hosts().len();
    // Only so that its address is a machine's.
    world.boot(machine).kill();
    let env = Env { store: copy.clone(), control_store: copy, ..world.env(&originals[0]) };
    let node = Node::start(Config::new(machine.to_string()), env).await.unwrap();
    for _ in 0..300 {
        sleep(Duration::from_millis(50)).await;
        assert!(!world.store.map().unwrap().members.contains_key(&node.id()));
        for original in originals.iter().filter_map(|host| host.node()) {
            assert_eq!(node.direct_address(original.id()), None);
        }
    }
    assert_eq!(Vec::from_iter(node.map().members.keys().copied()), [node.id()]);
}

#[test]
fn a_copys_node_at_a_members_address_takes_none_of_the_originals_requests() {
    simulate(async {
        let world = Cluster::start(1, 2, Config::new("")).await.world;
        let copy = copy_of(&world).await;
        let staying = world.coordinator().unwrap();
        let moved = &world.hosts()[1 - staying.machine];
        let env = Env { store: copy.clone(), control_store: copy, ..world.env(moved) };
        let stranger = Node::start(Config::new(moved.machine.to_string()), env).await.unwrap();
        let _still_beating = moved.node.lock().replace(stranger);
        let cx = staying.node().unwrap().context();
        let address = moved.machine.to_string();
        let database = DatabaseId { epoch: 0, range: 0 };
        let job = Job { inputs: vec![FileMeta::default()], detail: Bytes::new() };
        let work = Compaction { database, signal: Signal::Logs, job, stem: "1-1".into() };
        for request in [Request::Report, Request::Compact(work)] {
            let refusal = cx.call::<IgnoredAny>(&address, &request, seconds(1)).await.unwrap_err();
            assert!(refusal.to_string().contains("another node now runs"), "{refusal}");
        }
    });
}

#[test]
fn a_copy_from_a_clusters_first_seconds_is_another_cluster() {
    for seed in 0..SEEDS {
        simulate(async {
            let world = World::new(seed, Config::new(""), 20..200);
            world.add_machines(3);
            while world.store.map().is_none() {
                sleep(Duration::from_millis(10)).await;
            }
            sleep(Duration::from_millis(seed * 250)).await;
            let copy = copy_of(&world).await;
            sleep(seconds(seed % 2 * 10)).await;
            assert_stays_apart(&world, copy).await;
        });
    }
}

#[test]
fn a_copy_is_another_cluster_even_if_the_originals_store_fails_just_after_it() {
    for seed in 0..SEEDS {
        simulate(async {
            let world = Cluster::start(seed, 3, Config::new("")).await.world;
            let copy = copy_of(&world).await;
            sleep(seconds(2)).await;
            world.store.faults.lock().is_down = true;
            assert_stays_apart(&world, copy).await;
        });
    }
}
