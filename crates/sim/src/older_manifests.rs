//! A manifest goes back just after the map has noted a later one, whose slots are then freed. Nodes that
//! have yet to read that map take the older manifest for sound.

use std::time::Duration;

use bytes::Bytes;
use object_store::path::Path;
use tokio::time::sleep;
use treering_context::Config;
use treering_core::DatabaseId;
use treering_map::layout;

use super::{
    chaos::hurried,
    cluster::{Cluster, DAY, seconds},
    number_from, simulate,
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
