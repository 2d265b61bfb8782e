//! The second tier of a node's cache: blocks on a local disk, which may be old, foreign, damaged,
//! full or stuck. Whatever the disk does, only speed suffers.

mod regions;

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::{Arc, Once, mpsc},
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use tokio::{
    runtime::Handle,
    sync::{Semaphore, oneshot},
    time::{Instant, timeout},
};
use treering_files::Disk;

use self::regions::{ClusterId, Index, REGION_BYTES, Regions};

pub const MIN_BYTES: u64 = 4 * REGION_BYTES;
/// Blocks that wait to be written. Past this they are dropped: a read never waits for the disk.
const QUEUE_BYTES: usize = 32 << 20;
/// The bucket has every block too, so a disk that takes longer than this is passed over for a while.
const MAX_READ_TIME: Duration = Duration::from_secs(1);
const PASSED_OVER_FOR: Duration = Duration::from_secs(10);

/// Work for the thread that owns the files.
type Job = Box<dyn FnOnce(&mut Regions) + Send>;

pub struct DiskCache {
    index: Index,
    jobs: mpsc::Sender<Job>,
    queue_bytes: Arc<Semaphore>,
    /// Reads run on its blocking threads.
    runtime: Handle,
    cluster: ClusterId,
    passed_over_until: Mutex<Instant>,
    dir: PathBuf,
    _lock: fs::File,
}

impl DiskCache {
    /// Takes up what an earlier process left in `dir`, in the background. A mistake in the flags is an
    /// error. A folder that cannot be used gives `None`, since a node must start on a failed disk.
    pub fn open(dir: &Path, bytes: u64, runtime: Handle) -> Result<Option<Self>> {
        ensure!(bytes >= MIN_BYTES, "--cache-disk-size must be at least {}MiB", MIN_BYTES >> 20);
        let lock = match lock_folder(dir) {
            Ok(lock) => lock,
            Err(fs::TryLockError::WouldBlock) => {
                bail!("another node is using {}: give each its own --cache-dir", dir.display())
            }
            Err(fs::TryLockError::Error(error)) => {
                tracing::warn!(%error, dir = %dir.display(), "cannot use --cache-dir, so GETs will cost more");
                return Ok(None);
            }
        };
        let index = Index::default();
        let mut regions = Regions::new(dir, bytes, index.clone());
        let (jobs, queued_jobs) = mpsc::channel::<Job>();
        std::thread::Builder::new().name("disk-cache".into()).spawn(move || {
            if let Err(error) = regions.recover() {
                tracing::warn!(%error, "cannot read all that --cache-dir holds");
            }
            queued_jobs.into_iter().for_each(|job| job(&mut regions));
        })?;
        Ok(Some(Self {
            index,
            jobs,
            queue_bytes: Arc::new(Semaphore::new(QUEUE_BYTES)),
            runtime,
            cluster: ClusterId::default(),
            passed_over_until: Mutex::new(Instant::now()),
            dir: dir.into(),
            _lock: lock,
        }))
    }

    /// Hides every other cluster's blocks. Only a hash of `secret` reaches the disk.
    pub fn of_cluster(self, secret: &[u8; 32]) -> Self {
        let digest = Sha256::new().chain_update("disk cache").chain_update(secret).finalize();
        Self { cluster: *digest.first_chunk().expect("a digest has 32 bytes"), ..self }
    }

    /// Deletes the files, unless that was last done for these very `deletions`.
    pub async fn scrub_after(&self, deletions: &str) -> Result<()> {
        let mark = self.dir.join("scrubbed");
        if tokio::fs::read_to_string(&mark).await.is_ok_and(|last| last == deletions) {
            return Ok(());
        }
        self.run(Regions::clear).await?;
        Ok(tokio::fs::write(mark, deletions).await?)
    }

    /// Runs `work` after the writes that are queued.
    async fn run(&self, work: fn(&mut Regions) -> io::Result<()>) -> Result<()> {
        let (done, outcome) = oneshot::channel();
        _ = self.jobs.send(Box::new(move |regions| _ = done.send(work(regions))));
        Ok(outcome.await??)
    }

    /// Gives the outcome for the counter, and the block.
    async fn read(&self, key: u128) -> (&'static str, Option<Bytes>) {
        if Instant::now() < *self.passed_over_until.lock() {
            return ("slow", None);
        }
        let Some(place) = self.index.lock().get(&key).cloned() else { return ("miss", None) };
        let cluster = self.cluster;
        let read = self.runtime.spawn_blocking(move || place.read(&cluster, key));
        match timeout(MAX_READ_TIME, read).await {
            Ok(Ok(Ok(Some(block)))) => ("hit", Some(block)),
            Ok(Ok(Ok(None))) => ("miss", None),
            Ok(_) => ("error", None),
            Err(_) => {
                *self.passed_over_until.lock() = Instant::now() + PASSED_OVER_FOR;
                ("slow", None)
            }
        }
    }
}

fn lock_folder(dir: &Path) -> Result<fs::File, fs::TryLockError> {
    let file = fs::create_dir_all(dir).and_then(|()| fs::File::create(dir.join("lock")));
    let file = file.map_err(fs::TryLockError::Error)?;
    file.try_lock().map(|()| file)
}

fn note_failed_write(error: &io::Error) {
    static WARNED: Once = Once::new();
    metrics::counter!("treering_disk_cache_failed_writes_total").increment(1);
    WARNED
        .call_once(|| tracing::warn!(%error, "cannot write to --cache-dir, so it will hold less"));
}

#[async_trait]
impl Disk for DiskCache {
    async fn get(&self, key: u128) -> Option<Bytes> {
        let (outcome, block) = self.read(key).await;
        metrics::counter!("treering_disk_cache_reads_total", "outcome" => outcome).increment(1);
        block
    }

    fn put(&self, key: u128, block: &[u8]) {
        let bytes = u32::try_from(block.len()).unwrap_or(u32::MAX);
        let Ok(queued) = self.queue_bytes.clone().try_acquire_many_owned(bytes) else { return };
        let cluster = self.cluster;
        let block = block.to_vec();
        _ = self.jobs.send(Box::new(move |regions| {
            _ = regions.append(&cluster, key, &block).inspect_err(note_failed_write);
            drop(queued);
        }));
    }

    async fn clear(&self) {
        if let Err(error) = self.run(Regions::clear).await {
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
        open_on(dir, secret, Handle::current()).await
    }

    async fn open_on(dir: &Path, secret: u8, runtime: Handle) -> DiskCache {
        let cache = DiskCache::open(dir, MIN_BYTES, runtime).unwrap().unwrap();
        settle(&cache).await;
        cache.of_cluster(&[secret; 32])
    }

    /// Waits for the recovery and the queued writes.
    async fn settle(cache: &DiskCache) {
        cache.run(|_| Ok(())).await.unwrap();
    }

    fn bytes_in(dir: &Path) -> u64 {
        fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().metadata().unwrap().len()).sum()
    }

    async fn fill(dir: &Path) {
        let cache = open(dir, 1).await;
        (0..BLOCKS).for_each(|key| cache.put(key, &block(key)));
        settle(&cache).await;
    }

    /// Opens the cache again, and counts the blocks that it has. Each must be right.
    async fn hits(dir: &Path, secret: u8) -> u128 {
        let cache = open(dir, secret).await;
        let mut hits = 0;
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
            let dir = tempfile::tempdir().unwrap();
            let mut random = StdRng::seed_from_u64(seed);
            fill(dir.path()).await;
            for entry in fs::read_dir(dir.path()).unwrap() {
                let file = fs::File::options().write(true).open(entry.unwrap().path()).unwrap();
                for _ in 0..300 {
                    // Headers matter most, so every other seed damages only those.
                    let entry = random.random_range(0..BLOCKS);
                    let start: usize = (0..entry).map(|key| 36 + block(key).len()).sum();
                    let reach = if seed % 2 == 0 { 36 } else { 4096 };
                    let at = start as u64 + random.random_range(0..reach);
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
        let cache = open_on(dir.path(), 1, disk.handle().clone()).await;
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
    async fn the_newest_blocks_stay_within_the_size_across_restarts() {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("foyer-storage-direct-fs-00000000"), vec![1; 8 << 20]).unwrap();
        for keys in [0..100, 100..130] {
            let cache = open(dir.path(), 1).await;
            for key in keys.clone() {
                cache.put(key, &vec![key as u8; 1 << 20]);
                settle(&cache).await;
                assert!(bytes_in(dir.path()) <= MIN_BYTES);
            }
            for key in keys.end - 40..keys.end {
                assert_eq!(cache.get(key).await.unwrap(), vec![key as u8; 1 << 20]);
            }
            assert_eq!(cache.get(keys.end - 65).await, None);
        }
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_full_disk_loses_blocks_only_until_it_has_room() {
        let dir = tempfile::tempdir().unwrap();
        let cache = open(dir.path(), 1).await;
        std::os::unix::fs::symlink("/dev/full", dir.path().join("region-0")).unwrap();
        cache.put(1, &block(1));
        cache.put(2, &block(2));
        settle(&cache).await;
        assert_eq!(cache.get(1).await, None);
        assert_eq!(cache.get(2).await.unwrap(), block(2));
    }

    #[tokio::test]
    async fn a_folder_that_cannot_be_used_is_no_error() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let opened = DiskCache::open(&file.path().join("cache"), MIN_BYTES, Handle::current());
        assert!(opened.unwrap().is_none());
    }

    #[tokio::test]
    async fn scrubbing_deletes_the_blocks_once_for_each_set_of_deletions() {
        let dir = tempfile::tempdir().unwrap();
        fill(dir.path()).await;
        open(dir.path(), 1).await.scrub_after("first").await.unwrap();
        assert_eq!(bytes_in(dir.path()), "first".len() as u64);
        fill(dir.path()).await;
        open(dir.path(), 1).await.scrub_after("first").await.unwrap();
        assert_eq!(hits(dir.path(), 1).await, BLOCKS);
    }

    #[tokio::test]
    async fn a_folder_in_use_and_a_tiny_size_are_refused_with_the_fix() {
        let dir = tempfile::tempdir().unwrap();
        let _first = open(dir.path(), 1).await;
        for (bytes, fix) in [(MIN_BYTES, "its own --cache-dir"), (1000, "at least 64MiB")] {
            let opened = DiskCache::open(dir.path(), bytes, Handle::current());
            assert!(opened.err().unwrap().to_string().contains(fix));
        }
    }
}
