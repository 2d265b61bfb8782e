//! Swaps there and back, which flushes, kills and pauses meet at each of their steps.

use std::sync::Arc;

use tokio::time::{sleep, timeout};

use super::{
    faults::{any_pair, stall},
    ledger::Ledger,
};
use crate::{
    cluster::seconds,
    steal::Steal,
    world::{Host, World},
};

/// Has a pair swap a few times, or until a fault has broken it up.
pub async fn strike(ledger: &Ledger) {
    let world = &ledger.world;
    let Some(pair) = any_pair(world) else { return };
    let mut pair = [pair.0, pair.1];
    for _ in 0..world.pick(1..4) {
        // A flush that cannot end leaves a freeze on both sides of the swap.
        let flushers = pair.into_iter().filter(|_| world.chance(0.3));
        flushers.for_each(|machine| stall(world, machine, true, "segments"));
        let [owner, standby] = pair.map(|machine| world.hosts()[machine].clone());
        if !begin_swap(world, &owner, &standby).await {
            break;
        }
        ledger.checks.lock().swaps += 1;
        // The claim, the backup, the release, the first announcement and the map follow within about this.
        let most_millis = [100, 600, 2000][world.pick(0..3) as usize];
        sleep(world.millis(0..most_millis)).await;
        if world.chance(0.5) {
            world.store.faults.lock().stalls.clear();
        }
        disturb(world, if world.chance(0.5) { &owner } else { &standby }).await;
        // A robbed machine takes nothing for three seconds.
        sleep(world.millis(3000..4000)).await;
        pair.reverse();
    }
    world.store.faults.lock().stalls.clear();
}

/// Robs the owner and makes its writes late, until the standby has accepted. Returns whether it has.
async fn begin_swap(world: &World, owner: &Host, standby: &Host) -> bool {
    let swaps = || standby.node().map_or(0, |node| node.counters().swaps);
    let before = swaps();
    let is_accepted = async {
        while swaps() == before {
            sleep(world.millis(1..10)).await;
        }
    };
    world.store.faults.lock().slow.insert(owner.machine, (100..600, false));
    let steal = Steal { share: 0.5, stall_millis: 30 };
    let has_begun = tokio::select! {
        biased;
        outcome = timeout(seconds(5), is_accepted) => outcome.is_ok(),
        never = steal.rob(world, owner) => never,
    };
    world.store.faults.lock().slow.clear();
    has_begun
}

async fn disturb(world: &Arc<World>, host: &Host) {
    let kind = world.pick(0..8);
    tracing::info!(kind, host.machine, "a fault in a swap");
    match kind {
        0 | 1 => drop(world.boot(host.machine)),
        2 | 3 => {
            host.pause();
            sleep(world.millis(50..5000)).await;
            host.resume();
        }
        4 => {
            stall(world, host.machine, false, "/log/");
            sleep(world.millis(500..6000)).await;
            world.store.faults.lock().stalls.retain(|stall| stall.of_writes);
        }
        _ => {}
    }
}
