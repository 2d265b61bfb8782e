//! Whole zones that fail. Run with `--nocapture` for the figures.

use std::{collections::BTreeSet, time::Duration};

use tokio::time::sleep;
use treering_context::Config;
use treering_map::DEFAULT_RANGES_PER_WRITER;

use super::{
    cluster::{Cluster, seconds},
    simulate,
    world::ONE_OF_THREE,
};

async fn in_three_zones(seed: u64, machines: usize) -> Cluster {
    let config = Config {
        ranges_per_writer: Some(DEFAULT_RANGES_PER_WRITER),
        zone: Some(ONE_OF_THREE.into()),
        ..Config::new("")
    };
    let cluster = Cluster::start(seed, machines, config).await;
    sleep(seconds(10)).await;
    cluster
}

/// Some zones lose the store, and still reach their peers.
#[derive(Clone, Copy, Debug)]
struct Cut {
    machines: usize,
    zones: usize,
    /// Only their logs and files fail, as when large packets are lost.
    spares_the_map: bool,
}

async fn longest_wait_during(seed: u64, Cut { machines, zones, spares_the_map }: Cut) -> Duration {
    let cluster = in_three_zones(seed, machines).await;
    let is_cut = |machine: &usize| (machine + seed as usize) % 3 < zones;
    let cut = BTreeSet::from_iter((0..machines).filter(is_cut));
    cluster.clients.avoided.lock().extend(&cut);
    let fault = async {
        sleep(seconds(2)).await;
        let clients =
            cut.iter().flat_map(|&machine| [(machine, false), (machine, !spares_the_map)]);
        cluster.world.store.faults.lock().cut_off.extend(clients);
        sleep(seconds(30)).await;
        let cordoned = cluster.cordons().into_iter().map(|(machine, _)| machine);
        assert_eq!(BTreeSet::from_iter(cordoned), cut, "seed {seed}");
        cluster.world.store.faults.lock().cut_off.clear();
    };
    let wait = cluster.longest_wait(fault).await;
    cluster.audit((0..machines).find(|machine| !is_cut(machine)).unwrap()).await;
    wait
}

fn assert_writes_go_on(cut: Cut, seeds: u64, longest_wait: Duration) {
    let waits = (0..seeds).map(|seed| simulate(longest_wait_during(seed, cut)));
    let waits = Vec::from_iter(waits);
    println!("{cut:?}: {waits:.1?}");
    assert!(waits.iter().all(|&wait| wait <= longest_wait), "{waits:?}");
}

#[test]
fn writes_go_on_when_a_zone_with_over_a_third_of_the_nodes_loses_the_store() {
    assert_writes_go_on(Cut { machines: 7, zones: 1, spares_the_map: false }, 12, seconds(7));
}

#[test]
fn writes_go_on_when_a_zone_of_twelve_nodes_loses_the_store() {
    assert_writes_go_on(Cut { machines: 36, zones: 1, spares_the_map: false }, 3, seconds(7));
}

#[test]
fn writes_go_on_when_only_one_zone_of_three_reaches_the_store() {
    assert_writes_go_on(Cut { machines: 7, zones: 2, spares_the_map: false }, 12, seconds(15));
}

#[test]
fn writes_go_on_when_a_zone_reads_the_map_and_can_store_nothing() {
    assert_writes_go_on(Cut { machines: 7, zones: 1, spares_the_map: true }, 12, seconds(7));
}

/// The longest wait of a write when a zone is paused `after` the first handoffs of a growth are on the map.
async fn wait_for_zone_lost_in_growth(seed: u64, after: Duration) -> Duration {
    let cluster = in_three_zones(seed, 6).await;
    let world = &cluster.world;
    let zone = seed as usize % 3;
    let lost = Vec::from_iter((zone..12).step_by(3));
    cluster.clients.avoided.lock().extend(lost.iter().copied().chain(6..12));
    let fault = async {
        world.add_machines(6);
        while !world.store.map().unwrap().awake().any(|database| database.holding.is_moving()) {
            sleep(Duration::from_millis(10)).await;
        }
        sleep(after).await;
        lost.iter().for_each(|&machine| world.hosts()[machine].pause());
        sleep(seconds(12)).await;
    };
    let wait = cluster.longest_wait(fault).await;
    cluster.audit((zone + 1) % 3).await;
    wait
}

#[test]
#[should_panic(expected = "writes waited")]
fn known_issue_no_write_waits_over_1_5_s_when_a_zone_is_lost_during_handoffs() {
    for after in [0, 400, 800, 1500].map(Duration::from_millis) {
        for seed in 0..6 {
            let wait = simulate(wait_for_zone_lost_in_growth(seed, after));
            assert!(wait <= Duration::from_millis(1500), "writes waited {wait:?}");
        }
    }
}
