//! Writes that pass between zones through the bucket.

use std::time::Duration;

use tokio::time::sleep;
use treering_context::Config;
use treering_core::Signal;
use treering_map::layout;

use super::{
    chaos,
    cluster::{Cluster, seconds},
    erasure::{await_purged, delete_through},
    simulate,
    world::ONE_OF_THREE,
};

fn in_three_zones(config: Config, least_staged_bytes: Option<usize>) -> Config {
    Config { zone: Some(ONE_OF_THREE.into()), least_staged_bytes, ..config }
}

/// The 99th percentile of acknowledgment, and the bytes of writes that crossed zones.
fn under_load(least_staged_bytes: Option<usize>, fault: impl Fn(&Cluster)) -> (Duration, usize) {
    simulate(async {
        let cluster =
            Cluster::start(0, 6, in_three_zones(Config::new(""), least_staged_bytes)).await;
        fault(&cluster);
        let waits = cluster.under_load(Duration::from_millis(47), 600, sleep(seconds(10))).await;
        cluster.audit(0).await;
        sleep(seconds(2)).await;
        assert_eq!((cluster.client_errors(), cluster.objects_with("staged")), (0, 0));
        (waits[waits.len() * 99 / 100], *cluster.world.cross_zone_write_bytes.lock())
    })
}

#[test]
fn they_take_under_a_second_and_hardly_any_bytes_cross() {
    let [direct, light, staged] =
        [None, Some(250_000), Some(0)].map(|threshold| under_load(threshold, |_| ()));
    println!("p99 and bytes: {direct:?} direct, {light:?} too light to stage, {staged:?} staged");
    assert!(staged.0 < seconds(1) && staged.1 * 8 < direct.1);
    assert!(light.0 < Duration::from_millis(500));
}

#[test]
fn they_take_the_network_when_their_objects_cannot_be_written() {
    let bar = |cluster: &Cluster| cluster.world.store.faults.lock().unwritable = Some("staged");
    assert!(under_load(Some(0), bar).0 < Duration::from_millis(1500));
}

#[test]
fn they_take_the_network_when_their_objects_cannot_be_read() {
    let bar =
        |cluster: &Cluster| cluster.world.store.faults.lock().unreadable = Some("staged".into());
    assert!(under_load(Some(0), bar).0 < seconds(2));
}

#[test]
fn no_object_that_a_killed_gateway_has_left_outlives_a_deletion() {
    simulate(async {
        let cluster = Cluster::start(0, 1, Config::new("")).await;
        cluster.send_now(Signal::Traces, 1).await;
        cluster.world.store.tamper(&layout::staged(1), Some("records".into()));
        delete_through(&cluster.node(0)).await.unwrap();
        await_purged(&cluster).await;
        assert_eq!(cluster.objects_with("staged"), 0);
    });
}

#[test]
fn the_promises_hold_for_them() {
    for seed in 0..12 {
        let run = simulate(chaos::run_with(seed, |config| in_three_zones(config, Some(0))));
        assert_eq!(run.violations, Vec::<String>::new(), "seed {seed}");
    }
}
