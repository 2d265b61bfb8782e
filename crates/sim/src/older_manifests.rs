//! A manifest goes back just after the map has noted a later one, whose slots are then freed. Nodes that
//! have yet to read that map take the older manifest for sound.

use std::time::Duration;

use bytes::Bytes;
use object_store::path::Path;
use tokio::time::sleep;
use treering_context::Config;
use treering_core::{DatabaseId, KeySet, Signal, TimeRange};
use treering_map::{
    layout,
    safeguard::{REMOVED, Safeguard},
};

use super::{
    chaos::hurried,
    clients::selection,
    cluster::{Cluster, DAY, seconds},
    number_from,
    promotion::{COORDINATOR, OWNER, STANDBY, trio_with},
    simulate,
};

impl Cluster {
    async fn until_the_map_notes_a_backup(&self, id: DatabaseId) {
        let noted = || self.world.store.map().unwrap().least_version(id);
        let before = noted();
        while noted() == before {
            sleep(Duration::from_millis(10)).await;
        }
    }

    /// Rolls both manifests back and kills the owner. Returns them as they were.
    async fn roll_back_behind_the_map(&self, id: DatabaseId) -> Vec<(Path, Bytes)> {
        let world = &self.world;
        sleep(seconds(15)).await;
        self.until_the_map_notes_a_backup(id).await;
        let older = self.bytes_of(&layout::backup_manifest(id));
        self.until_the_map_notes_a_backup(id).await;
        sleep(world.millis(100..600)).await;
        let sound = world.store.find(layout::manifest(id).as_ref());
        sound.iter().for_each(|(path, _)| world.store.tamper(path, older.clone()));
        let map = world.store.map().unwrap();
        let owner = map.holding(id).unwrap().owner().unwrap();
        world.boot(map.address(owner).unwrap().parse().unwrap());
        sound
    }
}

/// Returns whether the older manifests were refused.
fn take_over_from_older_manifests(seed: u64) -> bool {
    simulate(async {
        let config = Config { flush_bytes: 20_000, ..hurried(DAY) };
        let cluster = Cluster::start(seed, 3, config).await;
        let id = DatabaseId { epoch: 0, range: (seed % 3) as u32 };
        let mut is_refused = false;
        let story = async {
            let sound = cluster.roll_back_behind_the_map(id).await;
            sleep(seconds(8)).await;
            is_refused = cluster.problems().await.contains(layout::manifest(id).as_ref());
            if is_refused {
                cluster.put_back(sound);
            }
        };
        cluster.under_load(seconds(1) / 4, 6, story).await;
        sleep(seconds(200)).await;
        cluster.assert_no_answer_was_wrong_and_all_are_whole(seed).await;
        is_refused
    })
}

#[test]
fn a_takeover_from_manifests_that_went_back_behind_the_map_loses_nothing() {
    let seeds = 0..number_from("TREERING_SEEDS", 40);
    assert!(seeds.filter(|&seed| take_over_from_older_manifests(seed)).count() > 0);
}

struct Aftermath {
    cluster: Cluster,
    id: DatabaseId,
    /// Both manifests as they were before the damage.
    sound: Vec<(Path, Bytes)>,
}

/// The standby still holds the manifest that comes back, and has not seen the map that notes a later one.
/// The standby's claim succeeds, and its map still names it.
async fn promote_a_lagging_standby(seed: u64, keeps_the_backup: bool) -> Aftermath {
    let cluster = trio_with(seed, Config { flush_interval: seconds(4), ..Config::new("") }).await;
    let world = &cluster.world;
    let faults = &world.store.faults;
    sleep(seconds(200)).await;
    cluster.send_now(Signal::Logs, 2).await;
    sleep(seconds(20)).await;
    let map = world.store.map().unwrap();
    let mut current = map.awake().filter(|database| database.is_current(&map));
    let owner = Some(cluster.node(OWNER).id());
    let database = current.find(|database| database.holding.owner() == owner).unwrap();
    let id = database.id;
    let mut older = world.store.find(layout::manifest(id).as_ref());
    older.truncate(if keeps_the_backup { 1 } else { 2 });
    faults.lock().unreadable = Some("manifest".into());
    faults.lock().unwritable = Some("map");
    cluster.send_now(Signal::Logs, 40).await;
    sleep(seconds(6)).await;

    faults.lock().cut_off.insert((STANDBY, true));
    faults.lock().unwritable = None;
    cluster.clients.avoided.lock().insert(STANDBY);
    cluster.until_the_map_notes_a_backup(id).await;
    faults.lock().unwritable = Some("map");
    // The owner's next slots say that the earlier ones are free.
    sleep(seconds(4)).await;
    world.hosts()[OWNER].kill();
    assert!(world.store.map().unwrap().grants(id, database.holding.standby().unwrap().token));

    let sound = world.store.find(layout::manifest(id).as_ref());
    cluster.put_back(older);
    faults.lock().unreadable = None;
    world.hosts()[STANDBY].raise_false_alarm().await;
    sleep(seconds(2)).await;
    faults.lock().cut_off.clear();
    sleep(seconds(5)).await;
    faults.lock().unwritable = None;
    world.boot(OWNER);
    sleep(seconds(15)).await;
    let all = selection(Signal::Logs, KeySet::all(), TimeRange::ALL);
    let _ = cluster.clients.query(&world.hosts()[COORDINATOR], all).await;
    Aftermath { cluster, id, sound }
}

#[test]
fn a_claim_of_an_older_manifest_is_refused_by_name_until_the_true_one_is_back() {
    for seed in 0..8 {
        simulate(async {
            let Aftermath { cluster, id, sound } = promote_a_lagging_standby(seed, false).await;
            assert_eq!(cluster.manifest(id).await.logs.len(), 2, "the standby has not claimed it");
            cluster.assert_queries_name(&layout::manifest(id)).await;
            cluster.put_back(sound);
            sleep(seconds(160)).await;
            cluster.assert_no_answer_was_wrong_and_all_are_whole(seed).await;
        });
    }
}

#[test]
fn without_the_read_of_the_map_a_claim_of_an_older_manifest_loses_records() {
    REMOVED.set(Some(Safeguard::StillNamed));
    for seed in 0..8 {
        let violations = simulate(async {
            promote_a_lagging_standby(seed, false).await.cluster.world.violations()
        });
        let is_loss = |violation: &String| violation.contains("lacks the acknowledged");
        assert!(violations.iter().any(is_loss), "seed {seed}: {violations:?}");
    }
}

#[test]
fn a_claim_of_an_older_manifest_leaves_a_sound_backup_to_stand_in() {
    for seed in 0..8 {
        simulate(async {
            let cluster = promote_a_lagging_standby(seed, true).await.cluster;
            sleep(seconds(15)).await;
            cluster.assert_no_answer_was_wrong_and_all_are_whole(seed).await;
        });
    }
}
