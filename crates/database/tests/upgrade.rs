//! The upgrade's steps on buckets that released versions wrote. The e2e tests compare their answers.

use std::{fs, sync::Arc, time::Duration};

use bytes::Bytes;
use object_store::{ObjectStoreExt, memory::InMemory, path::Path};
use rand::{SeedableRng, rngs::StdRng};
use tokio::time::{Instant, sleep};
use treering_bucket::Bucket;
use treering_context::archive::decode_map;
use treering_core::{Error, Result, Timestamp, nanos};
use treering_database::{Newcomer, bootstrap::load_map};
use treering_map::{Holding, Map, Roles, layout, version::LATEST};
use treering_wal::is_seal;

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../treering/tests/fixtures");
const KILLED: [&str; 4] = ["format-2", "killed-0.4.0", "format-3", "format-5"];
const DAY: Duration = Duration::from_secs(86_400);

struct Old {
    store: Arc<InMemory>,
    bucket: Bucket,
    bytes: Bytes,
    map: Map,
}

impl Old {
    async fn load(fixture: &str) -> Self {
        let store = Arc::new(InMemory::new());
        let root = format!("{FIXTURES}/{fixture}/bucket");
        let mut due = vec![std::path::PathBuf::from(&root)];
        while let Some(path) = due.pop() {
            if path.is_dir() {
                due.extend(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
                continue;
            }
            let name = path.strip_prefix(&root).unwrap().with_extension("");
            let name = Path::from(name.to_str().unwrap());
            store.put(&name, fs::read(&path).unwrap().into()).await.unwrap();
        }
        let bucket = Bucket::control(store.clone());
        let bytes = bucket.download(&layout::map(), None).await.unwrap();
        let map = decode_map(&bucket, &bytes, None).await.unwrap();
        Self { map, store, bucket, bytes }
    }

    /// Starts a node a day after the bucket was left.
    async fn start(&self, seed: u64, roles: Roles) -> Result<Map> {
        let node = Newcomer {
            roles,
            started_at: self.map.time.plus_nanos(nanos(DAY)),
            key_scheme: Default::default(),
        };
        Ok(load_map(&self.bucket, node, &mut StdRng::seed_from_u64(seed)).await?.1)
    }

    async fn put_map(&self, bytes: Bytes) {
        self.store.put(&layout::map(), bytes.into()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_that_start_together_close_the_old_databases_and_agree_on_an_early_switch() {
    for fixture in KILLED {
        let old = Old::load(fixture).await;
        let (first, second) = futures::join!(old.start(1, Roles::ALL), old.start(2, Roles::ALL));
        let map = first.unwrap();
        assert_eq!(map, second.unwrap());
        let lead = map.start_of(LATEST).0 - old.map.time.0;
        assert!((1..nanos(Duration::from_secs(6))).contains(&lead), "{fixture}: {lead} ns");
        for (version, &start) in &old.map.versions {
            assert_eq!(map.versions[version], start, "{fixture}");
        }
        assert_eq!(map.volumes(), old.map.volumes(), "{fixture}");

        let owned = Vec::from_iter(
            old.map.databases().filter(|database| database.holding.owner().is_some()),
        );
        assert_eq!(owned.len(), if ["format-3", "format-5"].contains(&fixture) { 3 } else { 2 });
        for database in owned {
            assert_eq!(map.holding(database.id), Some(Holding::Vacant));
            let manifest = old.bucket.download(&layout::manifest(database.id), None).await;
            assert!(manifest.unwrap().starts_with(b"TRMANI\x06\x00"));
        }
        for writer in old.bucket.subfolders(&layout::writers()).await.unwrap() {
            let slots = old.bucket.list(&writer).await.unwrap();
            assert!(slots.iter().any(is_seal), "{fixture}: {writer} is open");
        }
        assert!(old.bucket.get(&layout::upgrade_marker()).await.unwrap().is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn the_slots_of_format_1_name_no_times_so_its_switch_is_past_any_horizon() {
    let old = Old::load("format-1").await;
    let switch = old.start(1, Roles::ALL).await.unwrap().identity_switch();
    assert!(switch > old.map.horizon && switch < Timestamp::MAX);
}

#[tokio::test(start_paused = true)]
async fn an_old_map_that_is_put_back_is_refused_and_the_last_backup_keeps_the_switch() {
    for fixture in KILLED {
        let old = Old::load(fixture).await;
        let versions = old.start(1, Roles::ALL).await.unwrap().versions;
        let mut backups = old.bucket.list(&layout::backups()).await.unwrap();
        backups.sort_by(|a, b| a.location.cmp(&b.location));
        let backup =
            async |at: usize| old.bucket.download(&backups[at].location, None).await.unwrap();
        for bytes in [old.bytes.clone(), backup(0).await] {
            old.put_map(bytes).await;
            let refusal: Error = old.start(2, Roles::ALL).await.unwrap_err();
            assert_eq!(refusal, layout::map_from_before_upgrade(), "{fixture}");
        }
        old.put_map(backup(backups.len() - 1).await).await;
        assert_eq!(old.start(3, Roles::ALL).await.unwrap().versions, versions, "{fixture}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_cannot_serve_alone_waits_while_the_old_ones_write_the_map() {
    let old = Old::load("killed-0.4.0").await;
    let began = Instant::now();
    let old_coordinator = async {
        for _ in 0..10 {
            sleep(Duration::from_secs(3)).await;
            assert_eq!(old.bucket.download(&layout::map(), None).await.unwrap(), old.bytes);
            old.put_map(old.bytes.clone()).await;
        }
    };
    let querier = old.start(1, Roles { writer: false, ..Roles::ALL });
    assert!(futures::join!(old_coordinator, querier).1.unwrap().is_upgraded());
    assert!(began.elapsed() < Duration::from_secs(45));
}
