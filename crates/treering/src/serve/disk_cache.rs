//! The second tier of a node's cache: blocks on a local disk, which may be old, foreign, damaged
//! or stuck.
//!
//! An entry is used only if its checksum and its whole key match, and the key names the cluster.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use bytes::Bytes;
use foyer::{
    BlockEngineConfig, DeviceBuilder, FsDeviceBuilder, HybridCache, HybridCachePolicy, RecoverMode,
};
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use tokio::{
    runtime::Handle,
    time::{Instant, timeout},
};
use treering_core::Disk;

/// The unit of eviction, and the limit on an entry. Each is one open file.
const REGION_BYTES: u64 = 16 << 20;
const MAX_REGIONS: u64 = 2048;
pub const MIN_BYTES: u64 = 4 * REGION_BYTES;
/// Blocks that wait to be written. Past this they are dropped: a read never waits for the disk.
const QUEUE_BYTES: usize = 32 << 20;
/// The bucket has every block too, so a disk that takes longer than this is passed over for a while.
const MAX_READ_TIME: Duration = Duration::from_secs(1);
const PASSED_OVER_FOR: Duration = Duration::from_secs(10);

pub struct DiskCache {
    blocks: HybridCache<Vec<u8>, Bytes>,
    cluster: [u8; 16],
    passed_over_until: Mutex<Instant>,
    dir: PathBuf,
    _lock: fs::File,
}

impl DiskCache {
    /// Takes up what an earlier process left in `dir`.
    pub async fn open(dir: &Path, bytes: u64, runtime: Handle) -> Result<Self> {
        ensure!(bytes >= MIN_BYTES, "--cache-disk-size must be at least {}MiB", MIN_BYTES >> 20);
        let unusable = || format!("cannot use {} as --cache-dir", dir.display());
        let lock = fs::create_dir_all(dir).and_then(|()| fs::File::create(dir.join("lock")));
        let lock = lock.with_context(unusable)?;
        ensure!(
            lock.try_lock().is_ok(),
            "another node is using {}: give each its own --cache-dir",
            dir.display()
        );
        let device = FsDeviceBuilder::new(dir).with_capacity(bytes as usize).build();
        let engine = BlockEngineConfig::new(device.with_context(unusable)?)
            .with_block_size(REGION_BYTES.max(bytes / MAX_REGIONS) as usize)
            .with_buffer_pool_size(QUEUE_BYTES)
            .with_submit_queue_size_threshold(QUEUE_BYTES);
        let blocks = HybridCache::builder()
            .with_policy(HybridCachePolicy::WriteOnInsertion)
            // The node has a memory tier of its own.
            .memory(1)
            .with_shards(1)
            .storage()
            .with_engine_config(engine)
            .with_recover_mode(RecoverMode::Quiet)
            .with_spawner(runtime.into())
            .build();
        let blocks = blocks.await.with_context(unusable)?;
        Ok(Self {
            blocks,
            passed_over_until: Mutex::new(Instant::now()),
            cluster: [0; 16],
            dir: dir.into(),
            _lock: lock,
        })
    }

    /// Hides every other cluster's blocks. Only a hash of `secret` reaches the disk.
    pub fn of_cluster(self, secret: &[u8; 32]) -> Self {
        let digest = Sha256::new().chain_update("disk cache").chain_update(secret).finalize();
        Self { cluster: *digest.first_chunk().expect("a digest has 32 bytes"), ..self }
    }

    /// Empties the files themselves, unless that was last done for these very `deletions`.
    pub async fn scrub_after(&self, deletions: &str) -> Result<()> {
        let mark = self.dir.join("scrubbed");
        if tokio::fs::read_to_string(&mark).await.is_ok_and(|last| last == deletions) {
            return Ok(());
        }
        self.blocks.clear().await?;
        let mut entries = tokio::fs::read_dir(&self.dir).await?;
        while let Some(entry) = entries.next_entry().await? {
            if entry.file_name().to_string_lossy().starts_with("foyer-") {
                let file = tokio::fs::OpenOptions::new().write(true).open(entry.path()).await?;
                let length = file.metadata().await?.len();
                file.set_len(0).await?;
                file.set_len(length).await?;
            }
        }
        Ok(tokio::fs::write(mark, deletions).await?)
    }

    async fn read(&self, key: u128) -> (&'static str, Option<Bytes>) {
        if Instant::now() < *self.passed_over_until.lock() {
            return ("slow", None);
        }
        match timeout(MAX_READ_TIME, self.blocks.get(&self.key(key))).await {
            Ok(Ok(Some(entry))) => ("hit", Some(entry.value().clone())),
            Ok(Ok(None)) => ("miss", None),
            Ok(Err(_)) => ("error", None),
            Err(_) => {
                *self.passed_over_until.lock() = Instant::now() + PASSED_OVER_FOR;
                ("slow", None)
            }
        }
    }

    fn key(&self, block: u128) -> Vec<u8> {
        [self.cluster, block.to_le_bytes()].concat()
    }
}

#[async_trait]
impl Disk for DiskCache {
    async fn get(&self, key: u128) -> Option<Bytes> {
        let (outcome, block) = self.read(key).await;
        metrics::counter!("treering_disk_cache_reads_total", "outcome" => outcome).increment(1);
        block
    }

    fn put(&self, key: u128, block: &[u8]) {
        self.blocks.insert(self.key(key), Bytes::copy_from_slice(block));
    }

    async fn clear(&self) {
        if let Err(error) = self.blocks.clear().await {
            tracing::warn!(%error, "cannot clear the disk cache");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use futures::FutureExt;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    const BLOCKS: u128 = 200;

    fn block(key: u128) -> Vec<u8> {
        (0..100 + key * 37).map(|n| (n * (key + 1)) as u8).collect()
    }

    async fn open(dir: &Path, secret: u8) -> DiskCache {
        DiskCache::open(dir, MIN_BYTES, Handle::current()).await.unwrap().of_cluster(&[secret; 32])
    }

    async fn fill(dir: &Path) {
        let cache = open(dir, 1).await;
        (0..BLOCKS).for_each(|key| cache.put(key, &block(key)));
        cache.blocks.close().await.unwrap();
    }

    /// Opens the cache again, and counts the blocks that it has. Each must be right.
    async fn hits(dir: &Path, secret: u8) -> u128 {
        let (cache, mut hits) = (open(dir, secret).await, 0);
        for key in 0..BLOCKS {
            if let Some(found) = cache.get(key).await {
                assert_eq!(found, block(key));
                hits += 1;
            }
        }
        hits
    }

    #[tokio::test]
    async fn blocks_outlive_the_process_and_serve_only_their_own_cluster() {
        let dir = tempfile::tempdir().unwrap();
        fill(dir.path()).await;
        assert_eq!(hits(dir.path(), 1).await, BLOCKS);
        assert_eq!(hits(dir.path(), 2).await, 0);
    }

    #[tokio::test]
    async fn a_damaged_disk_gives_right_blocks_or_none() {
        let mut found = 0;
        for seed in 0..30 {
            let (dir, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(seed));
            fill(dir.path()).await;
            for entry in fs::read_dir(dir.path()).unwrap() {
                let file = fs::File::options().write(true).open(entry.unwrap().path()).unwrap();
                for _ in 0..300 {
                    // Entries start on a page, and their headers matter most.
                    let reach = if random.random() { 48 } else { 4096 };
                    let at = random.random_range(0..320) * 4096 + random.random_range(0..reach);
                    file.write_all_at(&[random.random()], at).unwrap();
                }
                if seed % 3 == 0 {
                    file.set_len(random.random_range(0..1 << 20)).unwrap();
                }
            }
            found += hits(dir.path(), 1).await;
        }
        assert!(0 < found && found < 20 * BLOCKS, "{found}");
    }

    #[tokio::test]
    async fn a_stuck_disk_delays_one_read_and_is_used_again_once_it_answers() {
        let dir = tempfile::tempdir().unwrap();
        fill(dir.path()).await;
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let disk = builder.worker_threads(1).max_blocking_threads(1).enable_all().build().unwrap();
        let cache = DiskCache::open(dir.path(), MIN_BYTES, disk.handle().clone());
        let cache = cache.await.unwrap().of_cluster(&[1; 32]);
        let (unstick, stuck) = std::sync::mpsc::channel::<()>();
        disk.spawn_blocking(move || stuck.recv());

        assert_eq!(cache.get(1).await, None);
        assert_eq!(cache.get(2).now_or_never(), Some(None));
        drop(unstick);
        tokio::time::sleep(PASSED_OVER_FOR).await;
        assert_eq!(cache.get(2).await.unwrap(), block(2));
        disk.shutdown_background();
    }

    #[tokio::test]
    async fn a_folder_in_use_and_a_tiny_size_are_refused_with_the_fix() {
        let dir = tempfile::tempdir().unwrap();
        let _first = open(dir.path(), 1).await;
        for (bytes, fix) in [(MIN_BYTES, "its own --cache-dir"), (1000, "at least 64MiB")] {
            let opened = DiskCache::open(dir.path(), bytes, Handle::current()).await;
            assert!(opened.err().unwrap().to_string().contains(fix));
        }
    }
}
