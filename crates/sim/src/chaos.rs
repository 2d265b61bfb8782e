//! One seed's run: random faults under load, then healing, a total restart and an audit.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use tokio::{
    sync::oneshot,
    task::JoinSet,
    time::{sleep, timeout},
};
use treering_context::Config;
use treering_core::{KeySet, TimeRange};
use treering_database::fsck;
use treering_map::{Counters, Scaling};

use super::{
    clients::{Clients, selection},
    store::{Client, Traffic},
    toy,
    world::{Host, World},
};

const FAULTS_FOR: Duration = Duration::from_secs(100);
/// After the last fault, every request that is still being retried must end within this.
const RECOVER_WITHIN: Duration = Duration::from_secs(30);
const RESEND_WITHIN: Duration = Duration::from_secs(30);
const SECOND: i64 = 1_000_000_000;
const KEYS: u64 = 64;

pub struct Run {
    pub violations: Vec<String>,
    pub traffic: Traffic,
    pub checked_reads: u64,
    /// Of the processes that were alive when the faults ended.
    pub counters: Vec<Counters>,
}

/// Timers short enough that cutovers, flushes, dormancy and retention all fit in a run.
pub fn hurried(retention: Duration) -> Config {
    Config {
        retention: Some(retention),
        max_future: Some(Duration::from_secs(6)),
        flush_bytes: 2000,
        flush_interval: Duration::from_secs(4),
        delete_after: Duration::from_secs(4),
        quiet_after: Duration::from_secs(4),
        compactions: 1,
        ..Config::new("")
    }
}

pub async fn run(seed: u64) -> Run {
    run_with(seed, |config| config).await
}

pub async fn run_with(seed: u64, change: impl FnOnce(Config) -> Config) -> Run {
    let retention = Duration::from_secs(if seed.is_multiple_of(3) { 40 } else { 86_400 });
    let latency_millis = if seed.is_multiple_of(2) { 20..200 } else { 1..10 };
    let ranges_per_writer = Some(if seed.is_multiple_of(5) { 3 } else { 1 });
    let listed_dormant_databases = if seed % 7 < 4 { 0 } else { usize::MAX };
    let config = Config { ranges_per_writer, listed_dormant_databases, ..hurried(retention) };
    let world = World::new(seed, change(config), latency_millis);
    world.add_machines(world.pick(2..6) as usize);
    let clients = Clients::new(&world);

    let mut requests = JoinSet::new();
    let mut faults = JoinSet::new();
    let mut next_fault_at = world.millis(0..8000);
    while world.elapsed() < FAULTS_FOR || !faults.is_empty() {
        if (next_fault_at..FAULTS_FOR).contains(&world.elapsed()) {
            faults.spawn(strike(world.clone()));
            next_fault_at = world.elapsed() + world.millis(0..10_000);
        }
        while requests.try_join_next().is_some() {}
        while faults.try_join_next().is_some() {}
        if requests.len() < 60 {
            requests.spawn(write_then_read(clients.clone()));
        }
        let gap = world.millis(0..400);
        if seed % 4 >= 2 {
            world.feign_queries(gap);
            *clients.share_from_followers.lock() = 0.5;
        }
        sleep(gap).await;
    }

    let recovery = async {
        requests.join_all().await;
        // The last fault may have ended by starting a process.
        while world.hosts().iter().any(|host| host.node().is_none_or(|node| node.ready().is_err()))
        {
            sleep(Duration::from_millis(100)).await;
        }
    };
    if timeout(RECOVER_WITHIN, recovery).await.is_err() {
        world.violate(
            "a request is failing, or a node is not ready, long after the last fault".into(),
        );
    }
    clients.audit(&world.any_host()).await;
    let counters =
        world.hosts().iter().filter_map(|host| host.node()).map(|n| n.counters()).collect();

    world.hosts().iter().for_each(|host| host.kill());
    let survivor = world.boot(0);
    sleep(Duration::from_secs(10)).await;
    clients.audit(&survivor).await;
    survivor.kill();
    match fsck(Client::new(&world, None, false), &toy::engines(), &[], u64::MAX).await {
        Ok(report) => report.problems.into_iter().for_each(|p| world.violate(format!("fsck: {p}"))),
        Err(error) => world.violate(format!("fsck failed: {error}")),
    }
    let traffic = world.store.traffic.lock().clone();
    let checked_reads = clients.history.lock().checked_reads;
    Run { violations: world.violations(), traffic, checked_reads, counters }
}

async fn write_then_read(clients: Arc<Clients>) {
    let world = &clients.world;
    let signal = clients.any_signal();
    let offset_nanos = match world.pick(0..40) {
        0 => -(world.pick(0..100) as i64) * SECOND,
        1..=2 => world.pick(0..40) as i64 * SECOND,
        3 => [-3 * 3600, -400 * 86_400, 400 * 86_400][world.pick(0..3) as usize] * SECOND,
        _ => 0,
    };
    let time = world.now().plus_nanos(offset_nanos);
    let records = clients.records(world.pick(1..6), KEYS, time);
    clients.send(signal, records.clone()).await;

    // At once and on every node, since a stale answer has only a moment to show.
    let just_sent = selection(signal, records[0].key.into(), TimeRange::inclusive(time, time));
    join_all(world.hosts().iter().map(|host| clients.query(host, just_sent.clone()))).await;
    if world.chance(0.1) {
        let _ = clients.query_any_node(selection(signal, KeySet::all(), TimeRange::ALL)).await;
    }
    if world.chance(0.05) && world.elapsed() < FAULTS_FOR - RESEND_WITHIN {
        sleep(world.millis(0..RESEND_WITHIN.as_millis() as u64)).await;
        clients.send(signal, records).await;
    }
}

/// Any node, the coordinator, or the next one to reach a delicate step.
async fn victim(world: &World) -> Arc<Host> {
    let chosen = match world.pick(0..4) {
        0 => None,
        1 => world.coordinator(),
        _ => {
            let (trap, sprung) = oneshot::channel();
            let step = ["manifest", "segments", "log", "map"][world.pick(0..4) as usize];
            world.store.faults.lock().trap = Some((step, trap));
            timeout(Duration::from_secs(5), sprung).await.ok().and_then(Result::ok)
        }
    };
    chosen.unwrap_or_else(|| world.any_host())
}

/// Causes one fault, and undoes it later. Faults overlap.
pub async fn strike(world: Arc<World>) {
    let host = victim(&world).await;
    let machine = host.machine;
    let machines = world.hosts().len();
    let length = world.millis(if world.chance(0.2) { 20_000..45_000 } else { 500..10_000 });
    let kind = world.pick(0..14);
    let faults = &world.store.faults;
    tracing::info!(kind, machine, ?length, "fault");
    // A standby may promote itself at any moment, such as just before the fault strikes it.
    if world.chance(0.25) {
        host.raise_false_alarm().await;
        sleep(world.millis(0..1000)).await;
    }
    match kind {
        0 | 1 => {
            host.kill();
            sleep(length).await;
            world.boot(machine);
        }
        2 | 3 => {
            host.pause();
            sleep(length).await;
            host.resume();
        }
        4..=6 => {
            // Full, partial or one-way, and perhaps from one of its store clients as well.
            let is_full = world.chance(0.5);
            let links = (0..machines).flat_map(|other| [(machine, other), (other, machine)]);
            let cuts: Vec<_> = links.filter(|_| is_full || world.chance(0.4)).collect();
            let clients: Vec<_> = [true, false].into_iter().filter(|_| world.chance(0.3)).collect();
            world.cuts.lock().extend(&cuts);
            faults.lock().cut_off.extend(clients.iter().map(|&control| (machine, control)));
            sleep(length).await;
            world.cuts.lock().retain(|cut| !cuts.contains(cut));
            faults.lock().cut_off.retain(|(other, _)| *other != machine);
        }
        7 => {
            faults.lock().cut_off.extend([(machine, true), (machine, false)]);
            sleep(length).await;
            faults.lock().cut_off.retain(|(other, _)| *other != machine);
        }
        8 | 9 => {
            faults.lock().error_rate = [0.1, 0.3, 0.6][world.pick(0..3) as usize];
            *world.straggler_rate.lock() = 0.03;
            sleep(length).await;
            if world.chance(0.5) && host.is_alive() {
                world.boot(machine);
            }
            faults.lock().error_rate = 0.0;
            *world.straggler_rate.lock() = 0.0;
        }
        10 => {
            faults.lock().is_down = true;
            sleep(length).await;
            faults.lock().is_down = false;
        }
        11 => {
            if let Some(node) = host.node()
                && host.run(async move { node.shutdown().await }).await.is_some()
            {
                world.boot(machine);
            }
        }
        _ => {
            *host.skew_nanos.lock() = [-90, 90][world.pick(0..2) as usize] * SECOND;
            let scaling = Scaling::Fixed(world.pick(1..6) as u32);
            if let Some(node) = host.node() {
                host.run(async move { node.scale(scaling).await }).await;
            }
        }
    }
}
