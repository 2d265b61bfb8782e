//! A follower answers tasks as its owner would, though one position serves many surveys and reads.

use std::{collections::BTreeSet, sync::Arc};

use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use treering_context::Config;
use treering_core::{KeySet, Query, Result, Signal, Survey, TimeRange};
use treering_engine::{Databases, Scope, results::Stamp};
use treering_map::{Roles, safeguard::Safeguard};
use treering_node::{Node, Reading};

use super::{
    chaos::{hurried, strike},
    clients::{reading, selection},
    cluster::{Cluster, DAY, seconds},
    freshness::needs,
    promotion::{OWNER, STANDBY, trio},
    simulate,
    toy::{self, Record},
    world::World,
};

const MACHINES: usize = 3;

type Records = BTreeSet<Record>;

/// What a task has found and would keep.
struct Answer {
    /// All that was acknowledged before it began.
    owed: Records,
    survey: Survey,
    records: Records,
}

async fn begin(node: &Node, spares_owners: bool) -> Result<Reading> {
    let basis = node.read(&Query::default(), async |basis| Ok(basis)).await?;
    reading(node, basis, (&KeySet::all(), Signal::Logs), spares_owners).await
}

async fn survey(reading: &Reading) -> Result<Survey> {
    let scope = Scope { signal: Signal::Logs, keys: KeySet::all(), time: TimeRange::ALL };
    Ok(reading.changes(&Query::default(), &scope).await?.expect("a node surveys"))
}

async fn read(reading: &Reading) -> Result<Records> {
    let all = selection(Signal::Logs, KeySet::all(), TimeRange::ALL);
    let snapshots = reading.snapshots(&Query::default(), all.clone()).await?;
    let found = try_join_all(snapshots.iter().map(|snapshot| toy::read(snapshot, &all))).await?;
    Ok(found.into_iter().flatten().collect())
}

/// A task takes a survey of its own, and then shares the scan of an earlier one that reads followers.
async fn share_a_scan(
    node: Node,
    world: Arc<World>,
    acknowledged: Arc<Mutex<Records>>,
) -> Result<Answer> {
    let earlier = begin(&node, true).await?;
    sleep(world.millis(0..400)).await;
    let owed = acknowledged.lock().clone();
    let later = begin(&node, world.chance(0.5)).await?;
    // So that there is a position at hand which is older than the survey.
    if world.chance(0.5) {
        read(&earlier).await?;
    }
    sleep(world.millis(0..400)).await;
    let survey = survey(&later).await?;
    Ok(Answer { owed, survey, records: read(&earlier).await? })
}

impl Answer {
    /// A record that it would lack, if it took from a `kept` answer all that its stamp allows.
    fn lacks(&self, kept: &Self) -> Option<&Record> {
        let void = Stamp::of(&kept.survey).void_within(TimeRange::ALL, &self.survey);
        self.owed.iter().find(|record| {
            let is_void = void.iter().any(|time| time.contains(record.time));
            !(if is_void { self } else { kept }).records.contains(record)
        })
    }
}

/// Each machine keeps its own answers, through faults, promotions, flushes and cutovers.
async fn keep_answers_through_faults(seed: u64) -> Cluster {
    let config = Config { ranges_per_writer: Some(2), ..hurried(DAY) };
    let cluster = Cluster::start(seed, MACHINES, config).await;
    let Cluster { world, clients } = &cluster;
    let acknowledged = Arc::new(Mutex::new(Records::new()));
    let began = world.now();
    let end = world.elapsed() + seconds(40);
    let write = async {
        while world.elapsed() < end {
            if world.chance(0.01) {
                tokio::spawn(strike(world.clone()));
            }
            let late = began.plus_nanos(world.pick(0..1 << 30) as i64);
            let records =
                clients.records(3, 64, if world.chance(0.2) { late } else { world.now() });
            let clients = clients.clone();
            let acknowledged = acknowledged.clone();
            tokio::spawn(async move {
                clients.send(Signal::Logs, records.clone()).await;
                acknowledged.lock().extend(records);
            });
            sleep(world.millis(0..200)).await;
        }
    };
    let ask = async |machine: usize| {
        let mut kept = Vec::<Answer>::new();
        while world.elapsed() < end {
            sleep(world.millis(1..100)).await;
            let host = world.hosts()[machine].clone();
            let Some(node) = host.node() else { continue };
            let task = host.run(share_a_scan(node, world.clone(), acknowledged.clone()));
            let Ok(Some(Ok(answer))) = timeout(seconds(15), task).await else { continue };
            let earlier = kept.iter().rev().take(3).chain([&answer]);
            if let Some(record) = earlier.filter_map(|kept| answer.lacks(kept)).next() {
                world.violate(format!("an answer from node {machine} lacks {record:?}"));
            }
            kept.push(answer);
        }
    };
    futures::join!(write, join_all((0..MACHINES).map(ask)));
    cluster
}

#[test]
fn kept_results_and_shared_scans_are_exact_at_a_standby_under_random_faults() {
    needs(Safeguard::PositionAfterTask, keep_answers_through_faults);
}

#[test]
fn a_replica_gets_no_position_on_its_own_word_from_an_owner_that_has_been_replaced() {
    needs(Safeguard::OnlyStandbysWord, async |seed| {
        let cluster = trio(seed).await;
        let world = &cluster.world;
        let roles = Roles { writer: false, coordinator: false, compactor: false, ..Roles::ALL };
        let replica = world.boot_with(STANDBY + 1, Config { roles, ..Config::new("") });
        *cluster.clients.share_from_followers.lock() = 1.0;
        cluster.call_for_replicas().await;
        world.store.faults.lock().unwritable = Some("map");
        cluster.keep_reading(&world.hosts(), KeySet::all(), TimeRange::ALL).await;
        sleep(seconds(1)).await;
        cluster.promote_unnoticed().await;
        cluster.keep_reading(&[replica], KeySet::all(), TimeRange::ALL).await;
        cluster
    });
}

#[test]
fn a_task_that_has_begun_at_a_standby_needs_nothing_more_of_its_owner() {
    simulate(async {
        let cluster = trio(0).await;
        let world = cluster.world.clone();
        cluster.send_now(Signal::Logs, 2).await;
        world.store.faults.lock().unwritable = Some("map");
        sleep(seconds(2)).await;
        let node = cluster.node(STANDBY);
        let task = async move {
            let reading = begin(&node, true).await.unwrap();
            world.hosts()[OWNER].pause();
            let paused_at = world.elapsed();
            survey(&reading).await.unwrap();
            (read(&reading).await.unwrap().len(), world.elapsed() - paused_at)
        };
        let (records, waited) = cluster.world.hosts()[STANDBY].run(task).await.unwrap();
        assert_eq!(records, 10);
        assert!(waited.as_millis() < 10, "{waited:?}");
    });
}
