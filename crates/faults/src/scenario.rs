//! What happens to the cluster during a run.

use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use futures::future::join_all;
use rand::prelude::*;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::client::{PATIENCE, until};
use crate::cluster::Cluster;
use crate::history::{Event, Signal, Trial};
use crate::nemesis::{Fault, Moment, Nemesis, Strike};
use crate::network::{Callee, Cut, Direction};
use crate::{Run, alerts, cold, damage, trials};

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Scenario {
    /// Every fault, at every moment, two at a time
    Mixed,
    /// Every fault, while 11 hours are replayed into one epoch, and series end and come back
    Churn,
    /// A writer is paused or cut off for 40 s in mid-flush, and wakes with writes, a manifest and queries in hand
    Zombie,
    /// With clocks 90 s apart, records come hours late and re-batched, through nodes with stale maps, across cutovers
    LateRecords,
    /// With wrong clocks, all nodes or the store are gone for over a minute, so that cluster time must jump
    LongAbsence,
    /// One cutover follows another, every second one to a single range, with a fault at some of them
    Cutovers,
    /// The link between two nodes is cut, or nobody can call one of them. Clients must soon stop noticing
    CutLinks,
    /// From two nodes to all of them get SIGTERM at once, and a fault meets most of these handoffs
    Exodus,
    /// Under load, every node of --old-binary gets SIGKILL, and --binary opens the bucket; then as mixed
    Upgrade,
    /// Nodes go from --old-binary to --binary one at a time, while an old one is paused and others get requests; then as mixed
    RollingUpgrade,
    /// Nodes leave and join, so that leases move, and a fault meets most moves. In between, a node cannot PUT
    Elastic,
    /// One node, or all but one, are paused together with their clocks, and wake with requests in hand. It needs a C compiler, on x86-64
    Frozen,
    /// Faults strike standbys and their owners in mid-promotion. Half of the time the map cannot be written either
    Promotions,
    /// An owner is replaced where neither the map, its log nor other nodes can tell it so, and is then queried
    UnawareOwners,
    /// Owners die with slots in flight across a freeze, or beside a standby whose reads hang. It has cold audits
    Heirs,
    /// One node has a short retention and a long max-future, and all the others are paused, killed or cut off
    Minority,
    /// As mixed, while an operator shortens the retention three times, which deletes whole epochs and parts of others
    Deletion,
    /// Objects of every kind are deleted, cut short or rolled back while nodes fail, and then restored
    Damage,
    /// Objects are damaged while nodes fail, and files, slots and manifests are given up with accept-loss
    Loss,
    /// Alerts begin and end while their groups are renamed, nodes are killed and paused, and the store is away
    Alerts,
    /// Times the recovery from crashes, a rolling restart, a failing store and a 60 s outage, with default timers
    Recovery,
    /// Times how leases move from a paused node, one that cannot PUT and ones that leave, and to ones that join
    Leases,
}

impl Scenario {
    /// Whether it measures, with default timers and a steady load.
    pub fn is_timed(self) -> bool {
        matches!(self, Self::Recovery | Self::Leases)
    }
}

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub async fn play(run: &Run, mut nemesis: Nemesis) -> Result<()> {
    match run.scenario {
        Scenario::Upgrade => upgrade(&mut nemesis).await?,
        Scenario::RollingUpgrade => trials::rolling_upgrade(&mut nemesis).await?,
        _ => {}
    }
    let cluster = nemesis.cluster.clone();
    let end = Instant::now() + run.duration;
    let Some(manager) = cluster.alertmanager() else { return faults(run, nemesis, end).await };
    let watch = alerts::watch(&cluster.client, &manager, end, StdRng::seed_from_u64(run.seed));
    tokio::try_join!(faults(run, nemesis, end), watch).map(|_| ())
}

async fn faults(run: &Run, mut nemesis: Nemesis, end: Instant) -> Result<()> {
    match run.scenario {
        Scenario::Cutovers => cutovers(run, nemesis, end).await,
        Scenario::Mixed | Scenario::Churn | Scenario::Upgrade | Scenario::RollingUpgrade => {
            let second = nemesis.fork();
            // The second lane rests longer, so that some faults strike alone and some overlap.
            tokio::try_join!(mixed(run, nemesis, end, 5), mixed(run, second, end, 25)).map(|_| ())
        }
        Scenario::Alerts => outages(run, nemesis, end).await,
        Scenario::CutLinks => cut_links(nemesis, end).await,
        Scenario::Exodus => exodus(run, nemesis, end).await,
        Scenario::Zombie => zombie(nemesis, end).await,
        Scenario::LateRecords => late_records(nemesis, end).await,
        Scenario::LongAbsence => long_absence(nemesis, end).await,
        Scenario::Deletion => {
            let cluster = nemesis.cluster.clone();
            // Probes reach back six hours.
            let shortening = async {
                for minutes in [660, 539, 390] {
                    sleep(run.duration / 4).await;
                    cluster.shorten_retention(seconds(60 * minutes)).await;
                }
            };
            tokio::join!(mixed(run, nemesis, end, 5), shortening).0
        }
        Scenario::Damage | Scenario::Loss => damage::play(run, nemesis, end).await,
        Scenario::Elastic => elastic(run, nemesis, end).await,
        Scenario::Frozen => frozen(nemesis, end).await,
        Scenario::Promotions => promotions(run, nemesis, end).await,
        Scenario::UnawareOwners => unaware_owners(nemesis, end).await,
        Scenario::Heirs => cold::play_heirs(nemesis, end).await,
        Scenario::Minority => minority(nemesis, end).await,
        Scenario::Recovery => {
            let restarts = run.restarts.map(|count| vec![Trial::RollingRestart; count]);
            trials::play(nemesis, restarts.as_deref().unwrap_or(trials::RECOVERY)).await
        }
        Scenario::Leases => trials::play(nemesis, trials::LEASES).await,
    }
}

/// Deals the values in a random order, and each once before any comes again.
pub fn deal<T: Copy + ValueEnum>(deck: &mut Vec<T>, chosen: &[T], random: &mut StdRng) -> T {
    if deck.is_empty() {
        deck.extend(if chosen.is_empty() { T::value_variants() } else { chosen });
    }
    deck.swap_remove(random.random_range(0..deck.len()))
}

async fn mixed(
    run: &Run,
    mut nemesis: Nemesis,
    end: Instant,
    longest_rest_seconds: u64,
) -> Result<()> {
    let mut faults = Vec::new();
    let mut moments = Vec::new();
    // The plan has its own generator, so that a seed gives the same strikes however each of them turns out.
    let mut plan = StdRng::from_rng(&mut nemesis.random);
    loop {
        tokio::time::sleep_until(
            end.min(Instant::now() + seconds(plan.random_range(1..=longest_rest_seconds))),
        )
        .await;
        if Instant::now() >= end {
            return Ok(());
        }
        let strike = Strike {
            fault: deal(&mut faults, &run.faults, &mut plan),
            moment: deal(&mut moments, &run.moments, &mut plan),
            at_coordinator: plan.random_ratio(2, 5),
            // Around the lease and election timers, and well past them.
            duration: Duration::from_millis(
                [1500, 2600, 3500, 6000, 9000, 15_000][plan.random_range(0..6)],
            ),
        };
        nemesis.strike(strike).await?;
    }
}

/// Each epoch has most of its notice without a fault, so that whatever nodes prepare for it is complete.
async fn cutovers(run: &Run, mut nemesis: Nemesis, end: Instant) -> Result<()> {
    let client = nemesis.cluster.client.clone();
    let mut faults = Vec::new();
    let mut is_single = true;
    while Instant::now() < end {
        sleep(seconds(6)).await;
        let ranges = if is_single { 1 } else { nemesis.random.random_range(2..=7) };
        is_single = !is_single;
        client.scale(nemesis.random.random_range(nemesis.cluster.nodes()), ranges).await;
        sleep(seconds(2)).await;
        let start = client.status().epochs.last().and_then(|epoch| epoch.start).unwrap_or(0);
        let wait_ms =
            start / 1_000_000 - client.history.now_ms() + nemesis.random.random_range(-6000..3000);
        sleep(Duration::from_millis(wait_ms.max(0) as u64)).await;
        if nemesis.random.random_ratio(2, 3) {
            let fault = deal(&mut faults, &run.faults, &mut nemesis.random);
            let strike =
                Strike { fault, moment: Moment::Any, at_coordinator: false, duration: seconds(6) };
            nemesis.strike(strike).await?;
        }
    }
    Ok(())
}

/// Outages outlast the rules' windows. In a long run, one of them outlasts an alert that nobody renews.
async fn outages(run: &Run, mut nemesis: Nemesis, end: Instant) -> Result<()> {
    use Fault::*;
    let mut deck = Vec::new();
    let faults = [Kill, Pause, Outage, WriteOutage, KillAll, RollingRestart];
    let chosen = if run.faults.is_empty() { &faults } else { &run.faults[..] };
    let mut longest = (run.duration >= seconds(600)).then_some(seconds(260));
    sleep(seconds(25)).await;
    while Instant::now() < end {
        let fault = deal(&mut deck, chosen, &mut nemesis.random);
        let duration = longest.take_if(|_| matches!(fault, Outage | WriteOutage));
        let duration = duration.unwrap_or(seconds(nemesis.random.random_range(17..27)));
        let at_coordinator = nemesis.random.random_ratio(1, 3);
        nemesis.strike(Strike { fault, moment: Moment::Any, at_coordinator, duration }).await?;
        sleep(seconds(nemesis.random.random_range(3..25))).await;
    }
    Ok(())
}

async fn cut_links(mut nemesis: Nemesis, end: Instant) -> Result<()> {
    let history = nemesis.cluster.client.history.clone();
    let link = (Fault::CutFromOneNode, seconds(20), Trial::CutLink);
    let uncallable = (Fault::CannotBeCalled, seconds(45), Trial::Uncallable);
    let rounds = [link, uncallable, link].into_iter().cycle();
    for (fault, duration, trial) in rounds.take_while(|_| Instant::now() < end) {
        sleep(seconds(10)).await;
        let start_us = history.now_us();
        let at_coordinator = nemesis.random.random_ratio(1, 3);
        nemesis.strike(Strike { fault, moment: Moment::Any, at_coordinator, duration }).await?;
        history.record(start_us, None, Event::Trial(trial));
    }
    Ok(())
}

async fn exodus(run: &Run, mut nemesis: Nemesis, end: Instant) -> Result<()> {
    let cluster = nemesis.cluster.clone();
    let mut faults = Vec::new();
    let history = &cluster.client.history;
    while Instant::now() < end {
        sleep(seconds(15)).await;
        let count = nemesis.random.random_range(2..=cluster.nodes().len());
        let leavers = cluster.nodes().choose_multiple(&mut nemesis.random, count);
        let start_us = history.now_us();
        let text = format!("SIGTERM of {leavers:?}");
        let leaving = async {
            join_all(leavers.iter().map(|node| cluster.terminate(*node))).await;
            history.record(start_us, None, Event::Fault(text));
        };
        let striking = async {
            if nemesis.random.random_ratio(1, 3) {
                return Ok(());
            }
            sleep(Duration::from_millis(nemesis.random.random_range(0..2000))).await;
            let fault = deal(&mut faults, &run.faults, &mut nemesis.random);
            let moment = Moment::Any;
            let at_coordinator = false;
            nemesis.strike(Strike { fault, moment, at_coordinator, duration: seconds(6) }).await
        };
        tokio::join!(leaving, striking).1?;
        cluster.nodes().try_for_each(|node| nemesis.start(node))?;
    }
    Ok(())
}

/// The old nodes leave files, a cutover and unflushed logs, and have requests in hand.
async fn upgrade(nemesis: &mut Nemesis) -> Result<()> {
    let cluster = nemesis.cluster.clone();
    cluster.client.history.note(None, Event::OldFormat(cluster.format().await?));
    sleep(seconds(10)).await;
    cluster.client.scale(0, nemesis.random.random_range(4..=7)).await;
    sleep(seconds(nemesis.random.random_range(15..45))).await;
    cluster.nodes().for_each(|node| cluster.kill(node));
    cluster.nodes().for_each(|node| cluster.upgrade(node));
    cluster.client.is_old.store(false, Ordering::Relaxed);
    cluster.client.history.note(None, Event::Upgrade);
    cluster.nodes().try_for_each(|node| nemesis.start(node))
}

async fn elastic(run: &Run, mut nemesis: Nemesis, end: Instant) -> Result<()> {
    let cluster = nemesis.cluster.clone();
    let mut faults = Vec::new();
    let history = &cluster.client.history;
    while Instant::now() < end {
        sleep(seconds(8)).await;
        let count = nemesis.random.random_range(1..cluster.nodes().len());
        let leavers = cluster.nodes().choose_multiple(&mut nemesis.random, count);
        let start_us = history.now_us();
        join_all(leavers.iter().map(|node| cluster.terminate(*node))).await;
        sleep(seconds(8)).await;
        cluster.nodes().try_for_each(|node| nemesis.start(node))?;
        history.record(start_us, None, Event::Fault(format!("{leavers:?} left and joined")));
        let fault = deal(&mut faults, &run.faults, &mut nemesis.random);
        for (fault, rest, length) in [(fault, 1..10, 5), (Fault::CannotPut, 3..6, 12)] {
            sleep(seconds(nemesis.random.random_range(rest))).await;
            let moment = Moment::Any;
            let at_coordinator = nemesis.random.random_ratio(1, 3);
            nemesis
                .strike(Strike { fault, moment, at_coordinator, duration: seconds(length) })
                .await?;
        }
    }
    Ok(())
}

async fn frozen(mut nemesis: Nemesis, end: Instant) -> Result<()> {
    let mut moments = Vec::new();
    let faults = [Fault::Freeze, Fault::FreezeOthers];
    for fault in faults.into_iter().cycle().take_while(|_| Instant::now() < end) {
        sleep(seconds(5)).await;
        let chosen = [Moment::Any, Moment::Flush, Moment::WakeUp, Moment::Cutover];
        let strike = Strike {
            fault,
            moment: deal(&mut moments, &chosen, &mut nemesis.random),
            at_coordinator: nemesis.random.random(),
            duration: seconds(nemesis.random.random_range(4..12)),
        };
        nemesis.strike(strike).await?;
    }
    Ok(())
}

/// While the map stands still, only the owners' proofs keep reads exact.
async fn promotions(run: &Run, mut nemesis: Nemesis, end: Instant) -> Result<()> {
    let cluster = nemesis.cluster.clone();
    let mut faults = Vec::new();
    while Instant::now() < end {
        sleep(seconds(nemesis.random.random_range(3..9))).await;
        let strike = Strike {
            fault: deal(&mut faults, &run.faults, &mut nemesis.random),
            moment: Moment::Promotion,
            at_coordinator: nemesis.random.random_ratio(1, 4),
            duration: Duration::from_millis(nemesis.random.random_range(300..4000)),
        };
        let rules = Vec::from_iter(nemesis.random.random::<bool>().then(map_is_stuck));
        let trouble = cluster.trouble_store(&rules, seconds(4), nemesis.random.random());
        tokio::try_join!(trouble, nemesis.strike(strike))?;
    }
    Ok(())
}

fn map_is_stuck() -> Value {
    json!({"fault": "internal_error", "operations": ["put"], "key_contains": "/map"})
}

/// With one range, the owner needs no other node to answer. Its PUTs hang, or its next slot would meet a seal.
async fn unaware_owners(mut nemesis: Nemesis, end: Instant) -> Result<()> {
    let cluster = nemesis.cluster.clone();
    let workload = nemesis.workload.clone();
    let client = &cluster.client;
    ensure!(until(PATIENCE, || client.scale(0, 1)).await, "the cluster did not scale");
    while Instant::now() < end {
        sleep(seconds(15)).await;
        let status = client.status();
        let owners = Vec::from_iter(status.owners_at(client.history.now_us()));
        let [owner] = owners[..] else { continue };
        let Some(owner) = cluster.node_at(owner) else { continue };
        let hang =
            json!({"fault": "black_hole", "operations": ["put"], "key_id": Cluster::key_id(owner)});
        let rules = [map_is_stuck(), hang];
        let start_us = client.history.now_us();
        let trips = async {
            sleep(seconds(1)).await;
            let nodes = [(owner + 1) % cluster.nodes().len(), owner];
            Ok(join_all(Signal::ALL.map(|signal| client.round_trip(&workload, signal, nodes)))
                .await)
        };
        let cut = nemesis.apply(Fault::CutFromNodes, owner, seconds(6));
        tokio::try_join!(cluster.trouble_store(&rules, seconds(6), 0), cut, trips)?;
        let text = "an owner is cut from the nodes, and cannot PUT".into();
        client.history.record(start_us, Some(owner), Event::Fault(text));
    }
    Ok(())
}

async fn minority(mut nemesis: Nemesis, end: Instant) -> Result<()> {
    let cluster = nemesis.cluster.clone();
    sleep(seconds(10)).await;
    *cluster.misconfigured.lock() = Some(0);
    cluster.terminate(0).await;
    nemesis.start(0)?;
    let faults = [Fault::Pause, Fault::Kill, Fault::CutOff, Fault::Restart].into_iter().cycle();
    for fault in faults.take_while(|_| Instant::now() < end) {
        sleep(seconds(10)).await;
        let start_us = cluster.client.history.now_us();
        let others = cluster.nodes().skip(1).map(|node| {
            let mut lane = nemesis.fork();
            async move { lane.apply(fault, node, seconds(15)).await }
        });
        futures::future::try_join_all(others).await?;
        if matches!(fault, Fault::Kill | Fault::Restart) {
            sleep(seconds(12)).await;
        }
        let text = format!("{fault:?} of all but the misconfigured node");
        cluster.client.history.record(start_us, None, Event::Fault(text));
        cluster.nodes().try_for_each(|node| nemesis.start(node))?;
    }
    Ok(())
}

async fn zombie(mut nemesis: Nemesis, end: Instant) -> Result<()> {
    let faults = [Fault::Pause, Fault::CutOff, Fault::Pause, Fault::CutFromNodes];
    let mut round = nemesis.random.random_range(0..faults.len());
    while Instant::now() < end {
        sleep(seconds(8)).await;
        round += 1;
        // Files are deleted 38 s after they die, so the longer absence also outlasts the successor's first compaction.
        let duration = seconds(if nemesis.random.random() { 40 } else { 60 });
        let at_coordinator = nemesis.random.random();
        nemesis
            .strike(Strike {
                fault: faults[round % faults.len()],
                moment: Moment::Flush,
                at_coordinator,
                duration,
            })
            .await?;
    }
    sleep(seconds(8)).await;
    Ok(())
}

async fn late_records(mut nemesis: Nemesis, end: Instant) -> Result<()> {
    let cluster = nemesis.cluster.clone();
    let client = &cluster.client;
    while Instant::now() < end {
        // This node goes on taking requests with a map that lacks the new epoch and the woken databases.
        let stale = nemesis.random.random_range(cluster.nodes());
        let cuts = [Cut {
            caller: stale,
            callee: Callee::Store,
            direction: Direction::Replies,
            resets: false,
        }];
        let start_us = client.history.now_us();
        cluster.network.cut(&cuts);
        sleep(seconds(4)).await;
        client.scale((stale + 1) % cluster.nodes().len(), nemesis.random.random_range(1..=7)).await;
        for _ in 0..nemesis.random.random_range(4..12) {
            if let Some(start) =
                client.status().epochs.choose(&mut nemesis.random).and_then(|epoch| epoch.start)
            {
                nemesis.workload.send_late(start / 1_000_000 + 500, &mut nemesis.random);
            }
            sleep(seconds(2)).await;
        }
        cluster.network.heal(&cuts);
        client.history.record(start_us, Some(stale), Event::Fault("a stale map".into()));
        sleep(seconds(4)).await;
    }
    Ok(())
}

async fn long_absence(mut nemesis: Nemesis, end: Instant) -> Result<()> {
    sleep(seconds(10)).await;
    while Instant::now() < end {
        let fault = if nemesis.random.random_ratio(2, 3) { Fault::KillAll } else { Fault::Outage };
        nemesis
            .strike(Strike {
                fault,
                moment: Moment::Cutover,
                at_coordinator: false,
                duration: seconds(80),
            })
            .await?;
        sleep(seconds(30)).await;
    }
    Ok(())
}
