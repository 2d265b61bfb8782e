//! The files that this node has lately written or copied, whole, on a local disk that may be damaged or stuck.
//!
//! They have no names, so they end with the process, and no other can meet them. Their checksums stay
//! in memory.
//!
//! They are written past the kernel's page cache. A new file is in this node's own cache too, most of an
//! older one is never read, and on a virtual machine each fresh page can take 25 µs.

use std::{
    collections::HashMap,
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};
use treering_files::Shelf;
use xxhash_rust::xxh3::xxh3_64;

const CHUNK_BYTES: usize = 32 << 10;
/// Direct writes begin and end at multiples of this, in memory and on the disk.
const ALIGN_BYTES: usize = 4 << 10;
/// Files are written, and long stretches read, this much at a time.
const PIECE_BYTES: usize = 1 << 20;
/// Each is held open.
const MAX_FILES: usize = 4096;
/// Recent files are what queries and compactions read. It also bounds how long deleted records linger.
const KEPT_FOR: Duration = Duration::from_secs(3 * 3600);
const EXPIRE_EVERY: Duration = Duration::from_secs(60);
/// Files that wait to be written. Past this they are dropped: nothing waits for the disk.
const QUEUE_BYTES: usize = 192 << 20;
const READS_AT_ONCE: usize = 32;
const MAX_READ_TIME: Duration = Duration::from_secs(1);
/// A disk that nobody has set aside keeps this many times their space free.
const FREE_PER_USED: u64 = 4;

pub struct KeptFiles(Arc<Inner>);

struct Inner {
    dir: PathBuf,
    most_bytes: u64,
    free_per_used: u64,
    files: Mutex<HashMap<u128, Arc<Kept>>>,
    queue_bytes: Arc<Semaphore>,
    reads: Arc<Semaphore>,
    runtime: Handle,
}

struct Kept {
    file: File,
    size: u64,
    checksums: Vec<u64>,
    written_at: Instant,
}

/// The first of the usual folders for scratch files that can be written, and is not in memory.
fn scratch_dir() -> Option<PathBuf> {
    const TMPFS: i128 = 0x0102_1994;
    let is_disk =
        |dir: &Path| rustix::fs::statfs(dir).is_ok_and(|stats| i128::from(stats.f_type) != TMPFS);
    let dirs = std::env::var_os("TMPDIR").map(PathBuf::from).into_iter().chain(["/var/tmp".into()]);
    dirs.into_iter().find(|dir| is_disk(dir) && tempfile::tempfile_in(dir).is_ok())
}

impl KeptFiles {
    pub fn open(dir: Option<&Path>, most_bytes: u64, runtime: Handle) -> Option<Self> {
        let inner = Arc::new(Inner {
            free_per_used: if dir.is_some() { 0 } else { FREE_PER_USED },
            dir: dir.map(Into::into).or_else(scratch_dir)?,
            most_bytes,
            files: Mutex::default(),
            queue_bytes: Arc::new(Semaphore::new(QUEUE_BYTES)),
            reads: Arc::new(Semaphore::new(READS_AT_ONCE)),
            runtime,
        });
        let weak = Arc::downgrade(&inner);
        inner.runtime.spawn(async move {
            while let Some(inner) = weak.upgrade() {
                inner.drop_if(|_, kept| kept.written_at.elapsed() >= KEPT_FOR);
                drop(inner);
                sleep(EXPIRE_EVERY).await;
            }
        });
        Some(Self(inner))
    }
}

impl Inner {
    /// Closing a file frees its blocks, which may take a while.
    fn drop_if(&self, goes: impl Fn(u128, &Kept) -> bool) {
        let gone = Vec::from_iter(self.files.lock().extract_if(|&id, kept| goes(id, kept)));
        if !gone.is_empty() {
            self.runtime.spawn_blocking(|| drop(gone));
        }
    }

    /// Evicts the oldest until so many bytes fit, and returns whether they do.
    fn make_room(&self, bytes: u64) -> io::Result<bool> {
        let disk = rustix::fs::statvfs(&self.dir)?;
        let mut all =
            Vec::from_iter(self.files.lock().values().map(|file| (file.written_at, file.size)));
        all.sort_unstable();
        let space = disk.f_bavail * disk.f_frsize + all.iter().map(|file| file.1).sum::<u64>();
        let Some(mut room) =
            self.most_bytes.min(space / (self.free_per_used + 1)).checked_sub(bytes)
        else {
            return Ok(false);
        };
        let fits =
            |file: &&(Instant, u64)| room.checked_sub(file.1).map(|left| room = left).is_some();
        let staying = all.iter().rev().take(MAX_FILES - 1).take_while(fits).count();
        if let Some(&(until, _)) = all.iter().rev().nth(staying) {
            self.drop_if(|_, kept| kept.written_at <= until);
        }
        Ok(true)
    }

    fn write(&self, identity: u128, bytes: &[u8]) -> io::Result<()> {
        let size = bytes.len() as u64;
        if self.make_room(size)? {
            let file = tempfile::tempfile_in(&self.dir)?;
            // Some file systems have no direct writes.
            let direct = write_direct(&file, bytes);
            page_cache::set_bypassed(&file, false)?;
            direct.or_else(|_| file.write_all_at(bytes, 0))?;
            let checksums = bytes.chunks(CHUNK_BYTES).map(xxh3_64).collect();
            let kept = Kept { file, size, checksums, written_at: Instant::now() };
            self.files.lock().insert(identity, Arc::new(kept));
        }
        Ok(())
    }
}

/// Pads the file to a multiple of [`ALIGN_BYTES`].
fn write_direct(file: &File, bytes: &[u8]) -> io::Result<()> {
    page_cache::set_bypassed(file, true)?;
    let mut buffer = vec![0; bytes.len().min(PIECE_BYTES) + 2 * ALIGN_BYTES];
    let start = buffer.as_ptr().align_offset(ALIGN_BYTES);
    let aligned = &mut buffer[start..];
    for (piece, offset) in bytes.chunks(PIECE_BYTES).zip((0..).step_by(PIECE_BYTES)) {
        aligned[..piece.len()].copy_from_slice(piece);
        file.write_all_at(&aligned[..piece.len().next_multiple_of(ALIGN_BYTES)], offset)?;
    }
    Ok(())
}

#[cfg(target_os = "linux")]
mod page_cache {
    use std::{fs::File, io, num::NonZero};

    use rustix::fs::{Advice, OFlags, fadvise, fcntl_setfl};

    /// Either way, a read brings in only the pages that it asks for.
    pub fn set_bypassed(file: &File, is_bypassed: bool) -> io::Result<()> {
        _ = fadvise(file, 0, None, Advice::Random);
        Ok(fcntl_setfl(file, if is_bypassed { OFlags::DIRECT } else { OFlags::empty() })?)
    }

    pub fn release(file: &File, offset: u64, bytes: usize) {
        _ = fadvise(file, offset, NonZero::new(bytes as u64), Advice::DontNeed);
    }
}

#[cfg(not(target_os = "linux"))]
mod page_cache {
    use std::{fs::File, io};

    pub fn set_bypassed(_: &File, _: bool) -> io::Result<()> {
        Ok(())
    }

    pub fn release(_: &File, _: u64, _: usize) {}
}

impl Kept {
    fn read(&self, range: Range<u64>) -> Option<Bytes> {
        let chunk = CHUNK_BYTES as u64;
        let start = range.start / chunk * chunk;
        let end = range.end.next_multiple_of(chunk).min(self.size);
        let mut bytes = vec![0; (end - start) as usize];
        let is_long = bytes.len() > PIECE_BYTES;
        for (piece, offset) in bytes.chunks_mut(PIECE_BYTES).zip((start..).step_by(PIECE_BYTES)) {
            self.file.read_exact_at(piece, offset).ok()?;
            // Such a read is a compaction's or a copy's, and comes once.
            if is_long {
                page_cache::release(&self.file, offset, piece.len());
            }
        }
        let mut pairs = bytes.chunks(CHUNK_BYTES).zip(&self.checksums[(start / chunk) as usize..]);
        let is_sound = pairs.all(|(chunk, &checksum)| xxh3_64(chunk) == checksum);
        is_sound.then(|| {
            Bytes::from(bytes).slice((range.start - start) as usize..(range.end - start) as usize)
        })
    }
}

#[async_trait]
impl Shelf for KeptFiles {
    fn keep(&self, file: u128, bytes: Bytes) {
        let inner = self.0.clone();
        let queue = self.0.queue_bytes.clone();
        let Ok(queued) = queue.try_acquire_many_owned(bytes.len().max(1 << 20) as u32) else {
            return;
        };
        self.0.runtime.spawn_blocking(move || {
            if let Err(error) = inner.write(file, &bytes) {
                tracing::warn!(%error, dir = %inner.dir.display(), "cannot cache a new file");
            }
            drop(queued);
        });
    }

    fn has(&self, file: u128) -> bool {
        self.0.files.lock().contains_key(&file)
    }

    async fn read(&self, file: u128, range: Range<u64>) -> Option<Bytes> {
        let kept = self.0.files.lock().get(&file).cloned();
        let kept = kept.filter(|kept| range.start < range.end && range.end <= kept.size)?;
        let read = async {
            let turn = self.0.reads.clone().acquire_owned().await.ok()?;
            self.0.runtime.spawn_blocking(move || (kept.read(range), turn).0).await.ok()?
        };
        let found = timeout(MAX_READ_TIME, read).await.ok().flatten();
        if found.is_none() {
            self.forget(file);
        }
        found
    }

    fn forget(&self, file: u128) {
        self.0.drop_if(|id, _| id == file);
    }

    fn clear(&self) {
        self.0.drop_if(|_, _| true);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZE: u64 = 100_000;

    fn file(identity: u128) -> Bytes {
        (0..SIZE).map(|at| (at * identity as u64 / 7) as u8).collect()
    }

    fn with_files(dir: &Path, most_bytes: u64, count: u128) -> KeptFiles {
        let kept = KeptFiles::open(Some(dir), most_bytes, Handle::current()).unwrap();
        (1..=count).for_each(|identity| kept.0.write(identity, &file(identity)).unwrap());
        kept
    }

    #[tokio::test]
    async fn the_newest_files_stay_within_the_limit_and_leave_nothing_behind() {
        let dir = tempfile::tempdir().unwrap();
        let kept = with_files(dir.path(), 3 * SIZE, 5);
        for identity in 1..=5 {
            let wanted = (identity > 2).then(|| file(identity).slice(40_000..));
            assert_eq!(kept.read(identity, 40_000..SIZE).await, wanted);
        }
        assert_eq!(kept.read(5, 1..SIZE + 1).await, None);
        assert_eq!(dir.path().read_dir().unwrap().count(), 0);
    }

    #[tokio::test]
    async fn files_of_several_pieces_and_of_odd_sizes_come_back_whole() {
        let dir = tempfile::tempdir().unwrap();
        let kept = with_files(dir.path(), 1 << 30, 0);
        for size in [1, ALIGN_BYTES, PIECE_BYTES, 2 * PIECE_BYTES + ALIGN_BYTES + 1] {
            let bytes = Bytes::from_iter((0..size).map(|at| (at % 251) as u8));
            kept.0.write(size as u128, &bytes).unwrap();
            let file = kept.0.files.lock()[&(size as u128)].clone();
            assert_eq!(file.read(0..size as u64), Some(bytes));
        }
    }

    #[tokio::test]
    async fn damage_is_a_miss() {
        let dir = tempfile::tempdir().unwrap();
        let kept = with_files(dir.path(), 3 * SIZE, 2);
        kept.0.files.lock()[&1].file.write_all_at(b"no", 70_000).unwrap();
        kept.0.files.lock()[&2].file.set_len(50).unwrap();
        assert!(kept.read(1, 0..9).await.is_some());
        assert_eq!([kept.read(1, 69_000..71_000).await, kept.read(2, 0..9).await], [None, None]);
    }
}
