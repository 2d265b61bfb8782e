//! Any objects of databases and logs are lost, cut short or rolled back, under load and among faults.
//! Every answer is exact or fails, and once they are restored every answer is exact.

use std::collections::BTreeMap;

use bytes::Bytes;
use object_store::path::Path;
use tokio::time::sleep;
use treering_context::Config;
use treering_database::manifest::Stored;
use treering_map::layout;

use super::{
    chaos::hurried,
    cluster::{Cluster, DAY, SEEDS, seconds},
    first_failing_seed, number_from, simulate,
};

/// Nothing may vouch for so many of a log's last slots.
const UNVOUCHED_SLOTS: u64 = 3;

struct Harm {
    path: Path,
    sound: Bytes,
    damaged: Option<Bytes>,
}

impl Cluster {
    pub(super) fn bytes_of(&self, path: &Path) -> Option<Bytes> {
        self.world.store.objects.lock().get(path).map(|found| found.0.clone())
    }

    /// One object of a kind, or a database's manifest with its backup.
    fn pick_victims(&self) -> Vec<(Path, Bytes)> {
        let world = &self.world;
        let both = format!("-{}/manifest", world.pick(0..3));
        let kinds = [&both, "manifest", "/log/", "/log/", "segments", "ends/", "opened", "sealed/"];
        let kind = kinds[world.pick(0..kinds.len() as u64) as usize];
        let mut found = world.store.find(kind);
        found.retain(|(path, _)| {
            layout::parse_slot(path).is_none_or(|slot| {
                let folder = Path::from_iter(path.parts().take(3));
                let later = self.bytes_of(&layout::slot(&folder, slot + UNVOUCHED_SLOTS));
                later.is_some_and(|later| !later.starts_with(b"TRSEAL"))
            })
        });
        if kind == both || found.is_empty() {
            return found;
        }
        vec![found.swap_remove(world.pick(0..found.len() as u64) as usize)]
    }

    /// Confirms the logs that wait for that only because their notes were damaged. Nothing may go with them.
    async fn end_logs_of_restored_notes(&self) {
        for _ in 0..4 {
            let problems = self.problems().await;
            let mut notes = problems.split("object ends/").filter_map(|line| line.split_once(' '));
            let Some((log, _)) = notes.find(|note| note.1.starts_with("is back")) else { return };
            let said = self.node(0).accept_loss(&format!("writer/{log}/log")).await.unwrap();
            assert!(said.iter().all(|line| line.starts_with("nothing: ")), "{said:?}");
            sleep(seconds(30)).await;
        }
    }

    /// Queries may have failed until now, and none may fail any more.
    pub(super) async fn assert_no_answer_was_wrong_and_all_are_whole(&self, seed: u64) {
        let failures = self.world.violations();
        let wrong = failures.iter().find(|what| what.contains("an answer"));
        assert_eq!(wrong, None, "seed {seed}");
        self.clients.audit(&self.world.hosts()[0]).await;
        assert_eq!(self.world.violations()[failures.len()..], [""; 0], "seed {seed}");
        assert_eq!(self.problems().await, "", "seed {seed}");
    }

    /// Both copies of each that the map does not accept.
    async fn refused_manifests(&self) -> Vec<Path> {
        let map = self.world.store.map().unwrap();
        let mut refused = Vec::new();
        for id in map.databases().map(|database| database.id) {
            if Stored::load(&self.bucket(), id, map.least_version(id)).await.is_err() {
                refused.extend([layout::manifest(id), layout::backup_manifest(id)]);
            }
        }
        refused
    }

    async fn harm_and_restore(&self, earlier: &BTreeMap<Path, Bytes>) {
        let world = &self.world;
        let mut harms = Vec::<Harm>::new();
        for _ in 0..world.pick(1..3) {
            let manner = world.pick(0..4);
            for (path, sound) in self.pick_victims() {
                let damaged = match manner {
                    _ if harms.iter().any(|harm| harm.path == path) => continue,
                    0 => Some(sound.slice(..world.pick(0..sound.len() as u64) as usize)),
                    1 => earlier.get(&path).cloned(),
                    _ => None,
                };
                world.store.tamper(&path, damaged.clone());
                harms.push(Harm { path, sound, damaged });
            }
        }
        sleep(world.millis(0..3000)).await;
        let host = world.any_host();
        match (world.pick(0..4), host.node()) {
            (0, _) => drop(world.boot(host.machine)),
            (1, _) => host.pause(),
            (2, Some(node)) => {
                host.run(async move { node.shutdown().await }).await;
                world.boot(host.machine);
            }
            _ => {}
        }
        sleep(world.millis(2000..20_000)).await;
        host.resume();
        let refused = self.refused_manifests().await;
        for Harm { path, sound, damaged } in harms {
            // Unless the cluster has mended it. A claim that was then refused mends nothing.
            if self.bytes_of(&path) == damaged || refused.contains(&path) {
                world.store.tamper(&path, Some(sound));
            }
        }
    }
}

fn damage_at_random(seed: u64) {
    simulate(async {
        let flush_interval = seconds([4, 30][seed as usize % 2]);
        let config = Config { flush_interval, flush_bytes: 20_000, ..hurried(DAY) };
        let cluster = Cluster::start(seed, 3, config).await;
        let story = async {
            for _ in 0..4 {
                let earlier = BTreeMap::from_iter(cluster.world.store.find(""));
                sleep(cluster.world.millis(5000..20_000)).await;
                cluster.harm_and_restore(&earlier).await;
            }
        };
        cluster.under_load(seconds(1) / 4, 6, story).await;
        sleep(seconds(200)).await;
        cluster.end_logs_of_restored_notes().await;
        cluster.assert_no_answer_was_wrong_and_all_are_whole(seed).await;
    });
}

#[test]
fn every_answer_is_exact_or_fails_whatever_is_damaged() {
    let first = number_from("TREERING_FIRST_SEED", 0);
    let seeds = first..first + number_from("TREERING_SEEDS", SEEDS);
    let fails = |seed| std::panic::catch_unwind(|| damage_at_random(seed)).err().map(drop);
    assert_eq!(first_failing_seed(seeds, fails), None);
}
