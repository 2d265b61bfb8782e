//! Faults that make a node inherit what the bucket lacks, or miss what it has. None damages the bucket.

use std::{sync::Arc, time::Duration};

use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};
use treering_map::{Lease, Scaling};

use super::ledger::Ledger;
use crate::{chaos, store::Stall, world::World};

/// Causes one fault, and undoes it.
pub async fn strike(ledger: &Ledger) {
    let world = &ledger.world;
    let kind = world.pick(0..10);
    tracing::info!(kind, "a fault of heirs");
    match kind {
        0..=3 => crash_in_a_row(world).await,
        4..=6 => promote_a_laggard(ledger).await,
        7 => hand_over(world).await,
        8 => cut_over(world).await,
        _ => chaos::strike(world.clone()).await,
    }
    let faults = &mut *world.store.faults.lock();
    faults.stalls.clear();
    faults.slot_millis = None;
}

/// The machines of some database's owner and standby.
pub fn any_pair(world: &World) -> Option<(usize, usize)> {
    let map = world.store.map()?;
    let machine = |lease: Lease| map.address(lease.member)?.parse().ok();
    let pairs = Vec::from_iter(map.awake().filter_map(|database| {
        Some((machine(database.holding.lease()?)?, machine(database.holding.standby()?)?))
    }));
    (!pairs.is_empty()).then(|| pairs[world.pick(0..pairs.len() as u64) as usize])
}

pub fn stall(world: &World, machine: usize, of_writes: bool, text: &'static str) {
    world.store.faults.lock().stalls.push(Stall { machine, of_writes, text });
}

fn unstall(world: &World, machine: usize) {
    world.store.faults.lock().stalls.retain(|stall| stall.machine != machine);
}

/// Kills an owner whose slots are in flight across a freeze, and then its heirs before they have flushed.
async fn crash_in_a_row(world: &Arc<World>) {
    let Some((owner, standby)) = any_pair(world) else { return };
    let machines = world.hosts().len();
    world.store.faults.lock().slot_millis = Some(300..world.pick(400..1800));
    sleep(world.millis(1000..2500)).await;
    let (trap, has_frozen) = oneshot::channel();
    world.store.faults.lock().trap = Some(("segments", trap));
    let _ = timeout(Duration::from_secs(2), has_frozen).await;
    if world.chance(0.7) {
        (0..machines).for_each(|machine| stall(world, machine, true, "segments"));
    }
    sleep(world.millis(0..1200)).await;
    world.boot(owner);
    world.store.faults.lock().slot_millis = None;
    for heir in [standby, world.any_host().machine].into_iter().take(world.pick(0..3) as usize) {
        sleep(world.millis(800..4000)).await;
        world.boot(heir);
    }
    sleep(world.millis(500..2000)).await;
}

/// Stalls a follower's reads until what it asks for has been deleted, and lets them go as its owner dies.
async fn promote_a_laggard(ledger: &Ledger) {
    let world = &ledger.world;
    let Some((owner, standby)) = any_pair(world) else { return };
    // A flush of samples has the laggard open that table anew, and one of lines does not.
    if world.chance(0.5) {
        *ledger.holds_back_samples.lock() = true;
        sleep(world.config.flush_interval * 2).await;
    }
    let texts = [&["/log/"][..], &["/log/", "db/"], &["segments"]][world.pick(0..3) as usize];
    texts.iter().for_each(|text| stall(world, standby, false, text));
    // Only a follower that is loading reads files.
    if texts == ["segments"] || world.chance(0.2) {
        world.boot(standby);
    }
    sleep(world.millis(6000..16_000)).await;
    *ledger.holds_back_samples.lock() = false;
    sleep(world.millis(500..1000)).await;
    if world.chance(0.3) {
        unstall(world, standby);
        sleep(world.millis(0..2000)).await;
    }
    world.boot(owner);
    sleep(world.millis(0..800)).await;
    unstall(world, standby);
    sleep(world.millis(1000..3000)).await;
}

async fn hand_over(world: &Arc<World>) {
    let Some((owner, _)) = any_pair(world) else { return };
    world.store.faults.lock().slot_millis = Some(0..world.pick(1..1500));
    sleep(world.millis(0..4000)).await;
    let host = world.hosts()[owner].clone();
    if let Some(node) = host.node() {
        host.run(async move { node.shutdown().await }).await;
        world.boot(owner);
    }
}

async fn cut_over(world: &Arc<World>) {
    let host = world.any_host();
    let scaling = Scaling::Fixed(world.pick(1..4) as u32);
    if let Some(node) = host.node() {
        host.run(async move { node.scale(scaling).await }).await;
    }
}
