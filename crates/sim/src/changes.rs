//! What databases say of the times that were written, on which cached results rest.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::future::try_join_all;
use tokio::time::{sleep, timeout};
use treering_context::Config;
use treering_core::{Changes, DatabaseId, KeySet, Query, Signal, TimeRange};
use treering_engine::{Databases, Scope};
use treering_map::Scaling;

use super::{
    chaos::{hurried, strike},
    clients::selection,
    cluster::{Cluster, DAY, SEEDS, seconds},
    simulate,
    toy::{self, Record},
    world::Host,
};

type Survey = BTreeMap<DatabaseId, Changes>;

pub(super) async fn survey(host: &Arc<Host>) -> Option<Survey> {
    let scope = Scope { signal: Signal::Logs, keys: KeySet::all(), time: TimeRange::ALL };
    let node = host.node()?;
    let asked = host.run(async move { node.changes(&Query::default(), &scope).await });
    Some(timeout(seconds(15), asked).await.ok()??.ok()??.databases.into_iter().collect())
}

async fn read(host: &Arc<Host>) -> Option<BTreeSet<(DatabaseId, Record)>> {
    let node = host.node()?;
    let all = selection(Signal::Logs, KeySet::all(), TimeRange::ALL);
    let asked = host.run(async move {
        let snapshots = node.snapshots(&Query::default(), all.clone()).await.ok()?;
        let records =
            try_join_all(snapshots.iter().map(|snapshot| toy::read(snapshot, &all))).await.ok()?;
        let each = snapshots.iter().zip(records);
        Some(
            each.flat_map(|(snapshot, records)| {
                records.into_iter().map(|r| (snapshot.database, r))
            })
            .collect(),
        )
    });
    timeout(seconds(15), asked).await.ok()??
}

pub(super) fn since(earlier: &Survey, later: &Survey, id: DatabaseId) -> Vec<TimeRange> {
    later[&id].since(earlier.get(&id).map(Changes::revision).unwrap_or_default()).collect()
}

#[test]
fn whatever_a_read_lacks_is_reported_as_changed_since_under_random_faults() {
    let checked = (0..SEEDS).map(|seed| {
        simulate(async {
            let config = Config { ranges_per_writer: Some(2), ..hurried(DAY) };
            let Cluster { world, clients } = Cluster::start(seed, 3, config).await;
            let began = world.now();
            let mut kept = Vec::new();
            let mut checked = 0;
            while world.elapsed() < seconds(100) {
                if world.chance(0.1) {
                    tokio::spawn(strike(world.clone()));
                }
                let time = if world.chance(0.2) {
                    began.plus_nanos(world.pick(0..1 << 30) as i64)
                } else {
                    world.now()
                };
                let sender = clients.clone();
                let records = clients.records(3, 64, time);
                tokio::spawn(async move { sender.send(Signal::Logs, records).await });
                sleep(world.millis(0..300)).await;

                let host = world.any_host();
                let look = async {
                    Some((survey(&host).await?, read(&host).await?, survey(&host).await?))
                };
                let Some((before, records, after)) = look.await else { continue };
                for (earlier, known) in kept.iter().rev().step_by(5).take(4) {
                    for (id, record) in records.difference(known) {
                        let is_reported = since(earlier, &after, *id)
                            .iter()
                            .any(|span| span.contains(record.time));
                        assert!(is_reported, "seed {seed}: {record:?} in {id}");
                        checked += 1;
                    }
                }
                kept.push((before, records));
            }
            checked
        })
    });
    assert!(checked.sum::<u64>() > 1000);
}

#[test]
fn flushes_compactions_handoffs_and_dormancy_change_nothing() {
    simulate(async {
        let cluster = Cluster::start(1, 2, hurried(DAY)).await;
        let hosts = cluster.world.hosts();
        // A compaction needs two files, however quickly the writes are acknowledged.
        cluster.send_now(Signal::Logs, 20).await;
        sleep(cluster.world.config.flush_interval / 2).await;
        cluster.send_now(Signal::Logs, 10).await;
        let before = survey(&hosts[0]).await.unwrap();
        let node = cluster.node(1);
        hosts[1].run(async move { node.shutdown().await }).await;
        cluster.node(0).scale(Scaling::Fixed(1)).await.unwrap();
        for _ in 0..40 {
            let after = survey(&hosts[0]).await.unwrap();
            assert!(after.keys().all(|&id| since(&before, &after, id).is_empty()));
            sleep(seconds(2)).await;
        }
        let counters = cluster.node(0).counters();
        assert!(counters.handoffs > 0 && counters.compactions > 0 && counters.databases_owned == 1);
    });
}
