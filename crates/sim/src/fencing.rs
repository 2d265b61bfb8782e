//! A writer that wakes in mid-flush, after its successor has acknowledged records and died. Random
//! faults seldom bring that about.

use std::sync::Arc;

use tokio::{sync::oneshot, time::sleep};
use treering_context::Config;
use treering_core::{DatabaseId, Error, Fence, Signal, Sink};
use treering_map::{
    Scaling, layout,
    safeguard::{REMOVED, Safeguard},
};

use super::{
    chaos::hurried,
    cluster::{Cluster, DAY, seconds},
    simulate,
    toy::ToyBatch,
    world::Host,
};

fn violations_after_a_late_flush(seed: u64) -> Vec<String> {
    simulate(async {
        let cluster = Cluster::start(seed, 1, hurried(DAY)).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        let (trap, sprung) = oneshot::channel();
        world.store.faults.lock().trap = Some(("segments", trap));
        clients.send(Signal::Logs, clients.records(5, 64, world.now())).await;
        let sleeper = sprung.await.unwrap();
        sleeper.pause();
        clients.avoided.lock().insert(0);
        sleep(seconds(1)).await;
        let (trap, sprung) = oneshot::channel();
        world.store.faults.lock().trap = Some(("manifest", trap));
        world.add_machines(1);
        let successor = sprung.await.unwrap();
        // A map that knew of its manifest would refuse an older one.
        world.store.faults.lock().unwritable = Some("map");
        cluster.send_now(Signal::Logs, 1).await;
        successor.kill();
        sleep(seconds(1)).await;
        world.store.faults.lock().unwritable = None;
        // So that no map tells it of its successor.
        world.store.faults.lock().cut_off.insert((0, true));
        sleeper.resume();
        sleep(seconds(5)).await;
        sleeper.kill();
        // It too would show the manifest to be out of date.
        world.store.tamper(&layout::backup_manifest(DatabaseId { epoch: 0, range: 0 }), None);
        let reader = world.boot(1);
        sleep(seconds(20)).await;
        clients.audit(&reader).await;
        world.violations()
    })
}

#[test]
fn a_late_flush_overwrites_no_successors_manifest() {
    (0..8).for_each(|seed| assert_eq!(violations_after_a_late_flush(seed), [""; 0], "seed {seed}"));
}

#[test]
fn without_the_manifests_token_it_loses_acknowledged_records() {
    REMOVED.set(Some(Safeguard::ManifestToken));
    for seed in 0..8 {
        let violations = violations_after_a_late_flush(seed);
        let is_loss = |violation: &String| violation.contains("lacks the acknowledged");
        assert!(violations.iter().any(is_loss), "seed {seed}: {violations:?}");
    }
}

/// The files that a paused owner stores on waking may have records that were deleted while it slept.
fn store_files_on_waking(then: fn(&Host)) {
    simulate(async {
        let cluster = Cluster::start(1, 1, Config::new("")).await;
        let world = &cluster.world;
        let sleeper = cluster.world.hosts()[0].clone();
        // A database whose epoch ends is listed as it closes.
        cluster.node(0).scale(Scaling::Fixed(1)).await.unwrap();
        cluster.send_now(Signal::Logs, 2).await;
        let token = cluster.manifest(DatabaseId { epoch: 0, range: 0 }).await.token;
        let its_files = || cluster.objects_with(&format!("db/0-0/segments/{}-", token.0));
        sleeper.pause();
        world.add_machines(1);
        sleep(seconds(900)).await;
        assert_eq!(its_files(), 0);
        sleeper.resume();
        sleep(seconds(10)).await;
        assert!(its_files() > 0, "it learnt of its successor before it flushed");
        then(&sleeper);
        sleep(seconds(300)).await;
        assert_eq!(its_files(), 0, "nothing lists them, and they stay");
        assert_eq!(cluster.clients.audit(&world.hosts()[1]).await, 10);
        assert_eq!(cluster.problems().await, "");
    });
}

#[test]
fn the_files_that_a_replaced_owner_stores_as_it_wakes_are_deleted() {
    store_files_on_waking(|_| {});
}

#[test]
#[should_panic = "nothing lists them, and they stay"]
fn known_issue_so_are_they_if_it_then_dies() {
    store_files_on_waking(Host::kill);
}

#[test]
fn but_not_those_that_it_committed_without_hearing_so() {
    simulate(async {
        let cluster = Cluster::start(1, 1, Config::new("")).await;
        let world = &cluster.world;
        cluster.send_now(Signal::Logs, 2).await;
        for step in ["segments", "manifest"] {
            let (trap, sprung) = oneshot::channel();
            world.store.faults.lock().trap = Some((step, trap));
            sprung.await.unwrap();
        }
        let files = world.store.find("segments");
        world.hosts()[0].pause();
        world.add_machines(1);
        sleep(seconds(30)).await;
        world.hosts()[0].resume();
        sleep(seconds(300)).await;
        assert_eq!(world.store.find("segments"), files);
        assert_eq!(cluster.problems().await, "");
    });
}

#[test]
fn a_rules_samples_from_before_a_pause_are_refused_even_after_their_node_has_rejoined() {
    simulate(async {
        let cluster = Cluster::start(1, 3, hurried(DAY)).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        let sleeper = cluster.other_than_coordinator();
        let fence = || cluster.node(sleeper.machine).map().queriers_changed;
        let write = async |fence, is_expected| {
            let node = cluster.node(sleeper.machine);
            let records = clients.records(30, 64, world.now());
            if is_expected {
                clients.expect(Signal::Metrics, &records);
            }
            let mut batch = ToyBatch::new(Signal::Metrics, records);
            Arc::get_mut(&mut batch).unwrap().fence =
                Some(Fence { queriers: Some(fence), ..Fence::default() });
            sleeper.run(async move { node.write(batch).await }).await.unwrap()
        };
        let before = fence();
        assert!(write(before, true).await.unwrap().is_empty());
        sleeper.pause();
        sleep(seconds(40)).await;
        sleeper.resume();
        sleep(seconds(20)).await;
        assert!(matches!(write(before, false).await, Err(Error::Invalid(_))));
        assert!(write(fence(), true).await.unwrap().is_empty());
        assert_eq!(cluster.audit(0).await, 60);
    });
}
