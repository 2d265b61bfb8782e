//! Deletions and tenants' retention, in live and dormant databases, under random faults.

use std::{sync::Arc, time::Duration};

use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};
use treering_context::Config;
use treering_core::{
    Key, KeyRange, KeySet, Query, Reason, Result, Signal, Sink, Subject, Tenant, TimeRange,
    Timestamp,
    policy::{Deletion, Expiry, Policy},
};
use treering_database::fsck;
use treering_engine::Databases;
use treering_map::{
    Holding, Scaling,
    safeguard::{REMOVED, Safeguard},
};
use treering_node::{Draft, Node};

use super::{
    chaos::{hurried, strike},
    clients::{selection, snapshots},
    cluster::{Cluster, DAY, seconds},
    simulate,
    store::Client,
    toy::{self, Record, ToyBatch},
};

const DELETED: KeyRange = KeyRange { first: Key(0), last: Key(u64::MAX / 2) };

/// What a query shows, or else all that is stored.
pub async fn spans(node: Node, hides: bool) -> Result<Vec<Record>> {
    let mut all = selection(Signal::Traces, KeySet::all(), TimeRange::ALL);
    let mut found = Vec::new();
    if !hides {
        // The toy has the same records for every tenant.
        all.tenant = Tenant::from_stored("other");
    }
    for snapshot in node.snapshots(&Query::default(), all.clone()).await? {
        found.extend(
            toy::read(&snapshot, &all)
                .await?
                .into_iter()
                .filter(|record| !record.is_erased(&snapshot.erased)),
        );
    }
    Ok(found)
}

pub fn delete(Draft { policy, erases, .. }: Draft<'_>) {
    delete_within(policy, erases, TimeRange::ALL);
}

fn delete_within(policy: &mut Policy, erases: &mut TimeRange, time: TimeRange) {
    let version = policy.version;
    let terms = policy.terms_mut(&Tenant::default());
    if terms.deletions.is_empty() {
        let subjects =
            vec![Arc::new(Subject { traces: KeySet::from_iter([DELETED]), ..Subject::default() })];
        let (id, query) = Default::default();
        let signal = Some(Signal::Traces);
        *erases = time;
        terms.erased_by = version;
        terms.deletions.push(Deletion {
            readers: None,
            id,
            version,
            requested: Timestamp::MIN,
            signal,
            query,
            subjects,
            compiled_bytes: 0,
            time: *erases,
        });
    }
}

async fn delete_under_faults(seed: u64) {
    let cluster = Cluster::start(seed, 3, hurried(DAY)).await;
    let world = &cluster.world;
    let clients = &cluster.clients;
    let mut faults = JoinSet::new();
    let mut writes = JoinSet::new();
    let mut reads = JoinSet::new();
    let mut command = JoinSet::new();
    let deleted_at = world.pick(10..60);
    let mut is_deleted = false;
    for second in 0.. {
        is_deleted |=
            command.try_join_next().is_some_and(|joined| matches!(joined, Ok(Some(Ok(())))));
        if second >= 100 && is_deleted {
            break;
        } else if second < 80 && world.chance(0.15) {
            faults.spawn(strike(world.clone()));
        }
        sleep(seconds(1)).await;
        let host = world.any_host();
        let Some(node) = host.node() else { continue };
        let records = clients.records(8, 64, world.now());
        let writer = node.clone();
        let write = async move {
            (writer.write(ToyBatch::new(Signal::Traces, records.clone())).await, records)
        };
        let on = host.clone();
        writes.spawn(async move { on.run(write).await });
        if is_deleted {
            reads.spawn(async move { timeout(seconds(60), host.run(spans(node, true))).await });
        } else if second >= deleted_at && command.is_empty() {
            let change = async move { delete_through(&node).await };
            command.spawn(async move { host.run(change).await });
        }
    }
    faults.join_all().await;
    let shown =
        Vec::from_iter(reads.join_all().await.into_iter().flatten().flatten().flatten().flatten());
    assert!(
        shown.iter().all(|record| !DELETED.contains(record.key)),
        "seed {seed}: a deleted span shows"
    );
    let written = writes.join_all().await;
    // A compaction whose reply is lost is given up after 330 s.
    let deadline = world.elapsed() + seconds(400);
    sleep(seconds(30)).await;
    while !world.store.map().unwrap().policy.is_done(1) {
        assert!(world.elapsed() < deadline, "seed {seed}: it is never done");
        sleep(seconds(5)).await;
    }
    let stored = spans(cluster.node(0), false).await.unwrap();
    assert!(
        stored.iter().all(|record| !DELETED.contains(record.key)),
        "seed {seed}: a deleted span is stored"
    );
    let acknowledged =
        written.into_iter().flatten().filter(|write| write.0.is_ok()).flat_map(|write| write.1);
    let owed = Vec::from_iter(acknowledged.filter(|record| !DELETED.contains(record.key)));
    assert!(
        owed.len() > 20 && owed.iter().all(|record| stored.contains(record)),
        "seed {seed}: a span is lost"
    );
    world.hosts().iter().for_each(|host| host.kill());
    let report =
        fsck(Client::new(world, None, false), &toy::engines(), &[], u64::MAX).await.unwrap();
    assert_eq!([report.problems, world.violations()].concat(), [""; 0], "seed {seed}");
}

#[test]
fn a_deletion_holds_from_its_reply_and_is_completed_through_random_faults() {
    let first = super::number_from("TREERING_FIRST_SEED", 0);
    (first..first + 60).for_each(|seed| simulate(delete_under_faults(seed)));
}

#[test]
fn an_idle_writers_log_has_no_deleted_record_once_the_deletion_is_done() {
    simulate(async {
        // With two epochs, the log also has a database that the deletion does not concern.
        let config = Config {
            flush_interval: DAY,
            max_future: Some(seconds(6)),
            quiet_after: DAY,
            ..Config::new("")
        };
        let cluster = Cluster::start(1, 1, config).await;
        let world = &cluster.world;
        let node = cluster.node(0);
        let past = cluster.world.now();
        node.scale(Scaling::Fixed(2)).await.unwrap();
        sleep(seconds(90)).await;
        for time in [world.now(), past] {
            node.write(ToyBatch::new(Signal::Traces, cluster.clients.records(20, 64, time)))
                .await
                .unwrap();
        }
        let slots = world.store.find("/log/");
        let delete_past = move |Draft { policy, erases, .. }: Draft<'_>| {
            delete_within(policy, erases, TimeRange::inclusive(past, past));
            Ok(())
        };
        node.change_policy(delete_past).await.unwrap();
        await_purged(&cluster).await;
        assert!(world.elapsed() <= seconds(600));
        let left = world.store.find("/log/");
        assert!(
            slots.len() >= 2 && !slots.iter().any(|slot| left.contains(slot)),
            "a slot is left"
        );
    });
}

#[test]
#[should_panic = "a former owner's log has a deleted record"]
fn known_issue_nor_has_that_of_a_writer_that_has_handed_the_database_on() {
    // The database of one of these keys moves, and leaves its records behind those of the earlier epoch.
    for key in [DELETED.first, Key(u64::MAX)] {
        simulate(async {
            let config = Config {
                flush_interval: DAY,
                max_future: Some(seconds(6)),
                quiet_after: DAY,
                ..Config::new("")
            };
            let cluster = Cluster::start(1, 1, config).await;
            let world = &cluster.world;
            let node = cluster.node(0);
            let past = world.now();
            node.scale(Scaling::Fixed(2)).await.unwrap();
            sleep(seconds(90)).await;
            let write = async |number, time| {
                let records = vec![Record { time, key, number }];
                node.write(ToyBatch::new(Signal::Traces, records)).await.unwrap();
                world.store.find("/log/")
            };
            let earlier = write(0, past).await;
            let present = world.now();
            let mut slots = write(1, present).await;
            slots.retain(|slot| !earlier.contains(slot));
            world.add_machines(1);
            sleep(seconds(300)).await;
            let delete_present = move |Draft { policy, erases, .. }: Draft<'_>| {
                delete_within(policy, erases, TimeRange::inclusive(present, present));
                let deletions = &mut policy.terms_mut(&Tenant::default()).deletions;
                deletions[0].subjects = vec![Arc::default()];
                Ok(())
            };
            node.change_policy(delete_present).await.unwrap();
            await_purged(&cluster).await;
            let left = world.store.find("/log/");
            let is_left = slots.iter().any(|slot| left.contains(slot));
            assert!(!is_left, "a former owner's log has a deleted record");
        });
    }
}

/// Waits until the map says that no database has an erased record.
pub async fn await_purged(cluster: &Cluster) {
    let deadline = cluster.world.elapsed() + seconds(600);
    while !cluster.world.store.map().unwrap().policy.unpurged.is_empty() {
        assert!(cluster.world.elapsed() < deadline, "it is never done");
        sleep(seconds(1)).await;
    }
}

pub async fn delete_through(node: &Node) -> Result<()> {
    node.change_policy(|draft| {
        delete(draft);
        Ok(())
    })
    .await
}

#[test]
fn files_from_before_a_deletion_are_purged_again_once_a_repair_lists_them() {
    simulate(async {
        let cluster = Cluster::start(1, 1, Config::new("")).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        let mut kept = clients.records(20, 64, world.now());
        cluster.node(0).write(ToyBatch::new(Signal::Traces, kept.clone())).await.unwrap();
        kept.retain(|record| !DELETED.contains(record.key));
        sleep(seconds(450)).await;
        let copy = world.store.find("db/0-0/");
        delete_through(&cluster.node(0)).await.unwrap();
        await_purged(&cluster).await;
        cluster.send_now(Signal::Logs, 1).await;
        sleep(seconds(450)).await;
        cluster.kill(0).await;
        cluster.put_back(copy);
        world.boot(0);
        sleep(seconds(15)).await;
        cluster.node(0).accept_loss("db/0-0/manifest").await.unwrap();
        assert_eq!(spans(cluster.node(0), true).await.unwrap().len(), kept.len());
        await_purged(&cluster).await;
        assert_eq!(spans(cluster.node(0), false).await.unwrap().len(), kept.len());
    });
}

#[test]
fn a_flush_that_a_paused_owner_stores_during_a_purge_does_not_outlive_it() {
    simulate(async {
        let cluster = Cluster::start(1, 1, Config::new("")).await;
        cluster.send_now(Signal::Traces, 1).await;
        delete_through(&cluster.node(0)).await.unwrap();
        sleep(seconds(40)).await;
        let late = "db/0-0/segments/0-late-0";
        cluster.world.store.tamper(&late.into(), Some("records".into()));
        await_purged(&cluster).await;
        assert_eq!(cluster.objects_with(late), 0);
    });
}

/// The purge lists its database just as the files that it has replaced are due to be deleted.
#[test]
fn a_purge_does_not_wait_again_for_files_that_are_deleted_during_its_listing() {
    for seed in 0..8 {
        simulate(async {
            let cluster = Cluster::start(seed, 1, Config::new("")).await;
            let world = &cluster.world;
            cluster.send_now(Signal::Traces, 4).await;
            sleep(seconds(450 + seed)).await;
            let began = world.elapsed();
            delete_through(&cluster.node(0)).await.unwrap();
            sleep(seconds(40)).await;
            world.store.faults.lock().list_transfer = seconds(3);
            await_purged(&cluster).await;
            let taken = world.elapsed() - began;
            assert!(taken < world.config.delete_after + seconds(30), "seed {seed}: {taken:?}");
        });
    }
}

pub async fn keep_for(node: &Node, period: Duration) {
    let signal = Signal::Traces;
    let subject = Arc::default();
    let expiry = [Expiry { signal, subject, period, until: Timestamp::MAX }];
    let edit = move |Draft { policy, until, .. }: Draft<'_>| {
        let version = policy.version;
        policy.terms_mut(&Tenant::default()).set_expiries(&expiry, until, version);
        Ok(())
    };
    node.change_limits(super::relabelling::looking_through(node), edit).await.unwrap();
}

#[test]
fn once_a_longer_retention_is_confirmed_the_former_takes_no_acknowledged_record() {
    for seed in 0..4 {
        simulate(async {
            let cluster = Cluster::start(seed, 2, hurried(DAY)).await;
            for period in [3600, 7200] {
                keep_for(&cluster.node(0), seconds(period)).await;
            }
            let ages = (3560..3610).map(|age| cluster.ago(seconds(age)));
            let records = Vec::from_iter(ages.flat_map(|at| cluster.clients.records(1, 64, at)));
            let refusals = cluster.node(1).write(ToyBatch::new(Signal::Traces, records)).await;
            let acknowledged = 50 - refusals.unwrap().by_row().count();
            assert!(acknowledged >= 40, "{acknowledged}");
            sleep(seconds(60)).await;
            assert_eq!(spans(cluster.node(0), true).await.unwrap().len(), acknowledged);
        });
    }
}

#[test]
fn a_signals_retention_empties_dormant_databases_which_then_sleep_for_good() {
    simulate(async {
        let cluster = Cluster::start(1, 2, hurried(DAY)).await;
        let world = &cluster.world;
        let node = cluster.node(0);
        keep_for(&node, seconds(300)).await;
        let records = cluster.clients.records(50, 64, world.now());
        let write =
            async || node.write(ToyBatch::new(Signal::Traces, records.clone())).await.unwrap();
        assert!(write().await.is_empty());
        cluster.clients.send(Signal::Logs, records.clone()).await;
        node.scale(Scaling::Fixed(3)).await.unwrap();
        sleep(seconds(200)).await;
        assert_eq!(spans(node.clone(), true).await.unwrap().len(), 50);
        sleep(seconds(460)).await;
        assert_eq!(spans(node.clone(), false).await.unwrap(), []);
        let holdings = || world.store.map().unwrap().epochs[0].holdings.clone();
        let asleep = holdings();
        assert!(asleep.iter().all(|holding| matches!(holding, Holding::Dormant(_))));
        sleep(seconds(300)).await;
        assert_eq!(holdings(), asleep);
        keep_for(&node, seconds(3000)).await;
        assert_eq!(
            write().await.by_row().filter(|refusal| refusal.1 == Reason::TooOld).count(),
            50
        );
        assert_eq!(cluster.audit(0).await, 50);
    });
}

/// The follower cannot read the manifest, and so keeps its spans after readers have stopped hiding them.
fn spans_at_a_lagging_follower(seed: u64) -> usize {
    simulate(async {
        let config = Config { flush_interval: DAY, quiet_after: DAY, ..hurried(DAY) };
        let (cluster, follower) = Cluster::with_querier(seed, config).await;
        let world = &cluster.world;
        let node = cluster.node(0);
        cluster.call_for_replicas().await;
        let mut records = cluster.clients.records(20, 64, world.now());
        records.retain(|record| DELETED.contains(record.key));
        node.write(ToyBatch::new(Signal::Traces, records.clone())).await.unwrap();
        sleep(seconds(1)).await;
        let count = async || {
            let node = follower.node().unwrap();
            let read = async move {
                // Nothing is hidden from this tenant, as a filter of lines hides nothing once it is purged.
                let mut all = selection(Signal::Traces, KeySet::all(), TimeRange::ALL);
                all.tenant = Tenant::from_stored("other");
                let mut found = Vec::new();
                for snapshot in snapshots(&node, &Query::default(), &all, true).await.unwrap() {
                    found.extend(toy::read(&snapshot, &all).await.unwrap());
                }
                found.len()
            };
            follower.run(read).await.unwrap()
        };
        assert_eq!(
            (count().await, cluster.total(|counters| counters.follower_reads)),
            (records.len(), 1)
        );

        world.store.faults.lock().unreadable = Some("manifest".into());
        delete_through(&node).await.unwrap();
        while !world.store.map().unwrap().policy.is_done(1) {
            assert!(world.elapsed() < seconds(200), "it is never done");
            sleep(seconds(1)).await;
        }
        count().await
    })
}

#[test]
fn a_follower_that_lags_shows_no_deleted_record() {
    assert_eq!([0, 1, 2, 3].map(spans_at_a_lagging_follower), [0; 4]);
    REMOVED.set(Some(Safeguard::ReachPosition));
    assert_ne!([0, 1, 2, 3].map(spans_at_a_lagging_follower), [0; 4]);
}

#[test]
fn searches_carry_no_list_of_traces_that_have_been_purged() {
    simulate(async {
        let cluster = Cluster::start(1, 1, Config::new("")).await;
        cluster.send_now(Signal::Traces, 20).await;
        let is_carried = async || {
            let all = selection(Signal::Traces, KeySet::all(), TimeRange::ALL);
            let found = cluster.node(0).snapshots(&Query::default(), all).await.unwrap();
            found.iter().any(|snapshot| !snapshot.erased.is_empty())
        };
        delete_through(&cluster.node(0)).await.unwrap();
        assert!(is_carried().await);
        await_purged(&cluster).await;
        sleep(seconds(5)).await;
        assert!(!is_carried().await);
    });
}
