//! Once an import has fenced its times, no sender changes them.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tokio::{task::JoinSet, time::sleep};
use treering_core::{
    Fence, KeySet, Query, Reason, Result, Signal, Sink, Tenant, TimeRange, Timestamp, imports::Run,
};
use treering_engine::Databases;
use treering_node::Node;

use super::{
    chaos::{hurried, strike},
    clients::selection,
    cluster::{Cluster, DAY, SEEDS, seconds},
    promotion::{COORDINATOR, STANDBY, trio},
    simulate,
    toy::{self, Record, ToyBatch},
    world::World,
};

fn run_of(id: u64, time: Timestamp) -> Run {
    Run { id, signal: Signal::Logs, time: TimeRange::inclusive(time, time) }
}

async fn lines(node: Node, time: TimeRange) -> Result<BTreeSet<Record>> {
    let wanted = selection(Signal::Logs, KeySet::all(), time);
    let mut found = BTreeSet::new();
    for snapshot in node.snapshots(&Query::default(), wanted.clone()).await? {
        found.extend(toy::read(&snapshot, &wanted).await?);
    }
    Ok(found)
}

/// Fences the run's times and reads them, through any node and as often as it takes.
async fn fence_and_read(world: Arc<World>, run: Run) -> BTreeSet<Record> {
    loop {
        let host = world.any_host();
        if let Some(node) = host.node() {
            let attempt = async move {
                node.begin_import(Tenant::default(), run).await?;
                lines(node, run.time).await
            };
            if let Some(Ok(found)) = host.run(attempt).await {
                return found;
            }
        }
        sleep(seconds(1)).await;
    }
}

async fn fence_under_faults(seed: u64) {
    let cluster = Cluster::start(seed, 3, hurried(DAY)).await;
    let world = &cluster.world;
    let run = run_of(1, world.now());
    let start = sleep(world.millis(5000..40_000));
    let import = fence_and_read(world.clone(), run);
    let import = tokio::spawn(async move {
        start.await;
        import.await
    });
    let mut tasks = JoinSet::new();
    for _ in 0..600 {
        if world.chance(0.015) {
            tasks.spawn(strike(world.clone()));
        }
        // Slots that take longer to store than a change of the policy takes to spread.
        if world.chance(0.02) {
            let machine = world.any_host().machine;
            world.store.faults.lock().slow = [(machine, (500..4000, false))].into();
        }
        sleep(Duration::from_millis(100)).await;
        let host = world.any_host();
        let Some(node) = host.node() else { continue };
        let batch = ToyBatch::new(Signal::Logs, cluster.clients.records(2, 64, run.time.start));
        tasks.spawn(async move { _ = host.run(async move { node.write(batch).await }).await });
    }
    world.store.faults.lock().slow.clear();
    tasks.join_all().await;
    let at_the_fence = import.await.unwrap();
    sleep(seconds(30)).await;
    assert!(!at_the_fence.is_empty(), "seed {seed}: nothing was stored");
    let at_the_end = lines(cluster.node(0), run.time).await.unwrap();
    let changed = at_the_end.symmetric_difference(&at_the_fence).count();
    assert_eq!(changed, 0, "seed {seed}: the fenced times have changed");
}

#[test]
fn fenced_times_stay_as_the_import_read_them_through_random_faults() {
    let first = super::number_from("TREERING_FIRST_SEED", 0);
    (first..first + 60).for_each(|seed| simulate(fence_under_faults(seed)));
}

#[test]
fn a_standby_that_takes_over_on_a_map_from_before_the_fence_stores_no_line() {
    for seed in 0..SEEDS {
        simulate(async {
            let cluster = trio(seed).await;
            let world = &cluster.world;
            let node = cluster.node(COORDINATOR);
            sleep(seconds(2)).await;
            let standby = world.hosts()[STANDBY].clone();
            standby.freeze();
            world.isolate(STANDBY);
            world.store.faults.lock().cut_off.insert((STANDBY, true));
            world.until_map(|map| map.epochs[0].holdings[0].dismissed().is_some()).await;
            let time = TimeRange::inclusive(world.now(), world.now());
            node.begin_import(Tenant::default(), run_of(1, time.start)).await.unwrap();

            standby.resume();
            standby.raise_false_alarm().await;
            let batch = ToyBatch::new(Signal::Logs, cluster.clients.records(3, 64, time.start));
            let gateway = cluster.node(STANDBY);
            standby.run(async move { gateway.write(batch).await }).await;
            standby.kill();
            // The owner now meets the seal, and opens the database again with the standby's log.
            cluster.clients.send(Signal::Logs, cluster.clients.records(1, 64, world.now())).await;
            assert_eq!(lines(node, time).await.unwrap(), BTreeSet::new(), "seed {seed}");
        });
    }
}

#[test]
fn only_the_latest_import_of_a_time_writes_through_its_fence() {
    simulate(async {
        let cluster = Cluster::start(1, 2, hurried(DAY)).await;
        let time = cluster.world.now();
        let is_refused = async |signal, import, time| {
            let mut batch = ToyBatch::new(signal, cluster.clients.records(1, 64, time));
            Arc::get_mut(&mut batch).unwrap().fence = Some(Fence { import, ..Fence::default() });
            cluster.node(1).write(batch).await.unwrap().has(Reason::Imported)
        };
        for id in [1, 2] {
            cluster.node(0).begin_import(Tenant::default(), run_of(id, time)).await.unwrap();
            assert!(!is_refused(Signal::Logs, Some(id), time).await);
            assert!(is_refused(Signal::Logs, Some(id - 1), time).await);
            assert!(is_refused(Signal::Logs, None, time).await);
            assert!(!is_refused(Signal::Logs, None, time.plus_nanos(1)).await);
            assert!(!is_refused(Signal::Metrics, None, time).await);
        }
    });
}
