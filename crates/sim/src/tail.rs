//! A store with S3's habits. A request waits for the slowest of all logs, so it meets them often.

use std::{f64::consts::TAU, time::Duration};

use tokio::time::sleep;
use treering_context::Config;

use super::{
    cluster::{Cluster, seconds},
    simulate,
    world::World,
};

/// Log-normal times, as in the local store's profile, and the shares of requests that fare worse.
#[derive(Clone, Copy, Debug)]
pub struct LikeS3 {
    /// The share of requests that take 1 to 3 s.
    stalled: f64,
    pub throttled: f64,
}

const USUAL: LikeS3 = LikeS3 { stalled: 0.001, throttled: 0.0 };
const BAD_DAY: LikeS3 = LikeS3 { stalled: 0.01, throttled: 0.01 };

impl LikeS3 {
    pub fn latency(self, world: &World, is_write: bool) -> Duration {
        if world.chance(self.stalled) {
            return world.millis(1000..3000);
        }
        let uniform = || world.pick(1..1 << 30) as f64 / f64::from(1 << 30);
        let deviations = (-2.0 * uniform().ln()).sqrt() * (TAU * uniform()).cos();
        let (median, p99): (f64, f64) = if is_write { (0.1, 0.195) } else { (0.063, 0.085) };
        Duration::from_secs_f64(median * (p99 / median).powf(deviations / 2.326))
    }
}

/// The 99th percentile of acknowledgment, and the hedges for each slot.
fn under(store: Option<LikeS3>, nodes: usize, config: Config, length: Duration) -> (Duration, f64) {
    simulate(async {
        let cluster = Cluster::start(0, nodes, config).await;
        cluster.world.store.faults.lock().like_s3 = store;
        let load = |length| cluster.under_load(Duration::from_millis(47), 400, sleep(length));
        let counts = || {
            (
                cluster.total(|counters| counters.log_slots),
                cluster.world.store.traffic.lock().slot_puts,
            )
        };
        load(seconds(15)).await;
        let before = counts();
        let waits = load(length).await;
        let after = counts();
        assert_eq!((cluster.client_errors(), cluster.world.violations()), (0, Vec::new()));
        let copies = (after.1 - before.1) as f64 / (after.0 - before.0) as f64 - 1.0;
        (waits[waits.len() * 99 / 100], copies)
    })
}

#[test]
fn acknowledgments_of_48_nodes_stay_under_500_ms_at_a_store_like_s3() {
    let (p99, copies) = under(Some(USUAL), 48, Config::new(""), seconds(60));
    assert!(p99 < Duration::from_millis(500) && copies < 0.06, "{p99:?}, {copies}");
}

#[test]
fn acknowledgments_of_48_nodes_stay_under_650_ms_when_the_store_stalls_and_throttles() {
    let (p99, copies) = under(Some(BAD_DAY), 48, Config::new(""), seconds(60));
    assert!(p99 < Duration::from_millis(650) && copies < 0.08, "{p99:?}, {copies}");
}

#[test]
fn a_store_with_no_tail_gets_no_copies_of_slots() {
    let (p99, copies) = under(None, 12, Config::new(""), seconds(60));
    assert!(p99 < Duration::from_millis(500) && copies < 0.005, "{p99:?}, {copies}");
}

#[test]
#[ignore = "a measurement, for journal/store-tail.md"]
fn the_tail_by_nodes() {
    for (store, nodes) in [(USUAL, 12), (USUAL, 48), (USUAL, 96), (BAD_DAY, 12), (BAD_DAY, 48)] {
        let found = under(Some(store), nodes, Config::new(""), seconds(200));
        println!("{store:?}, {nodes} nodes: p99 and copies {found:.3?}");
    }
}
