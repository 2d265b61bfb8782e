//! A node on a copy of the bucket, which can reach the original's members and has their secret.

use std::{sync::Arc, time::Duration};

use object_store::{ObjectStoreExt, memory::InMemory};
use tokio::time::sleep;

use super::{
    cluster::{Cluster, SEEDS, seconds},
    simulate,
    world::World,
};
use crate::{Config, Env, Node};

async fn copy_of(world: &World) -> Arc<InMemory> {
    let copy = Arc::new(InMemory::new());
    for (path, bytes) in world.store.find("") {
        copy.put(&path, bytes.into()).await.unwrap();
    }
    copy
}

/// Starts a node on the copy, and watches it until it has a cluster of its own.
async fn assert_stays_apart(world: &Arc<World>, copy: Arc<InMemory>) {
    let (originals, machine) = (world.hosts(), world.hosts().len());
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
