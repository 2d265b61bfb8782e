//! Acknowledgments on machines whose hypervisor takes their cores away for moments.

use std::{ops::Range, sync::Arc, time::Duration};

use futures::future::{join, join_all};
use tokio::time::sleep;
use treering_context::Config;
use treering_core::Signal;
use treering_map::timers::WRITE_TARGET;

use super::{
    cluster::{Cluster, seconds},
    simulate,
    world::{Host, World},
};

/// What a slot's bytes add to its PUT on separate machines.
const BYTES_MILLIS: Range<u64> = 25..26;

/// The share of its time that a machine loses, and the mean length of its stalls.
#[derive(Clone, Copy, Debug)]
struct Steal {
    share: f64,
    stall_millis: f64,
}

impl Steal {
    /// Stalls are exponential, and end before a standby would take over.
    async fn keep_stalling(self, world: Arc<World>, host: Arc<Host>) {
        let draw = |mean_millis: f64| {
            let uniform = world.pick(1..1 << 30) as f64 / f64::from(1 << 30);
            Duration::from_secs_f64(-uniform.ln() * mean_millis / 1000.0)
        };
        loop {
            sleep(draw(self.stall_millis * (1.0 - self.share) / self.share)).await;
            host.pause();
            sleep(draw(self.stall_millis).min(Duration::from_millis(140))).await;
            host.resume();
        }
    }
}

/// The percentage of late writes, their 99th percentile, and the slots of a log in a second.
async fn under_steal(seed: u64, nodes: usize, steal: Steal) -> (f64, Duration, f64) {
    const LENGTH: Duration = Duration::from_secs(30);
    let cluster = Cluster::start(seed, nodes, Config::new("")).await;
    let world = &cluster.world;
    for host in world.hosts() {
        world.store.faults.lock().slow.insert(host.machine, (BYTES_MILLIS, false));
        tokio::spawn(steal.keep_stalling(world.clone(), host));
    }
    let load = async |length| {
        let gap = Duration::from_millis(23);
        let sender = || cluster.under_load(gap, 4 * nodes as u64, sleep(length));
        join_all((0..4).map(|_| sender())).await.concat()
    };
    load(seconds(2)).await;
    let slots_before = cluster.total(|counters| counters.log_slots);
    let mut waits = load(LENGTH).await;
    waits.sort_unstable();
    let slots = cluster.total(|counters| counters.log_slots) - slots_before;
    assert_eq!(world.violations(), Vec::<String>::new());
    let late = waits.iter().filter(|&&wait| wait > WRITE_TARGET).count();
    (
        100.0 * late as f64 / waits.len() as f64,
        waits[waits.len() * 99 / 100],
        slots as f64 / nodes as f64 / LENGTH.as_secs_f64(),
    )
}

#[test]
#[ignore = "a measurement, for journal/missed-ticks.md"]
fn late_writes_by_steal() {
    for nodes in [12, 18] {
        for (share, stall_millis) in [(0.06, 8.0), (0.1, 30.0), (0.2, 20.0)] {
            let steal = Steal { share, stall_millis };
            let runs = [0, 1, 2].map(|seed| simulate(under_steal(seed, nodes, steal)));
            println!("{nodes} nodes, {steal:?}: {runs:.2?}");
        }
    }
}

#[test]
fn a_message_that_waited_in_a_stalled_owners_socket_gets_a_slot_before_the_next_tick() {
    simulate(async {
        let cluster = Cluster::start(0, 2, Config::new("")).await;
        let Cluster { world, clients } = &cluster;
        let owner = cluster.other_than_coordinator();
        clients.avoided.lock().insert(owner.machine);
        let send = || clients.send(Signal::Logs, clients.records(100, 1024, world.now()));
        let tick = world.config.log_interval;
        for _ in 0..20 {
            for _ in 0..8 {
                send().await;
            }
            // After a quiet tick a gateway holds nothing, so the whole wait is in the socket.
            let phase = Duration::from_nanos(world.now().0 as u64 % tick.as_nanos() as u64);
            sleep(3 * tick - phase + tick * 2 / 5).await;
            owner.pause();
            let began = world.elapsed();
            let resume = async {
                sleep(tick * 13 / 20).await;
                owner.resume();
            };
            join(send(), resume).await;
            let wait = world.elapsed() - began;
            assert!(wait < WRITE_TARGET, "{wait:?}");
        }
    });
}
