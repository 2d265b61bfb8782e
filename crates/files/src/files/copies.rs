//! Copies other nodes' files whole to this node's disk, so that its queries need no call for each block.
//!
//! `journal/whole-file-copies.md` has the costs.

use std::collections::BTreeMap;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;
use xxhash_rust::xxh3::xxh3_64;

use super::Files;
use crate::Cache;
use treering_core::{FileMeta, Timestamp, budget};

const AT_ONCE: u64 = 4;
/// The files that are being copied may take as much memory as this share of the cache.
const MEMORY_PERCENT: u64 = 50;
/// Past this many, the oldest are forgotten.
const MOST_WANTED: usize = 4096;
/// A file is copied once its author has been called for it once for each so many of its bytes.
const BYTES_PER_CALL: u64 = 2 << 20;

/// The files to copy, by the end of their times and their identity.
#[derive(Default)]
pub(crate) struct Copies {
    wanted: Mutex<BTreeMap<(Timestamp, u128), (Files, FileMeta)>>,
    news: Notify,
}

impl Files {
    /// Whether a file is another node's, is not here yet, and has a place on the disk.
    pub fn lacks_copy(&self, file: &FileMeta) -> bool {
        let cache = &self.cache;
        let is_own =
            cache.authors().is_some_and(|authors| file.author() == Some(authors.own_mark()));
        let fits = file.size <= cache.share_bytes(MEMORY_PERCENT) / AT_ONCE;
        !is_own && fits && cache.shelf().is_some_and(|shelf| !shelf.has(self.identity(file)))
    }

    /// Whether a file is so small that the first query to miss it has it copied.
    pub fn is_copied_at_first_miss(file: &FileMeta) -> bool {
        file.size <= BYTES_PER_CALL
    }

    /// Has a file copied soon, if this node lacks it.
    pub fn want_copy(&self, file: &FileMeta) {
        if !self.lacks_copy(file) {
            return;
        }
        let cache = &self.cache;
        let identity = self.identity(file);
        let files = Self::new(self.store.clone(), cache.clone(), self.folder.clone());
        let mut wanted = cache.copies().wanted.lock();
        wanted.insert((file.time.end, identity), (files, file.clone()));
        if wanted.len() > MOST_WANTED {
            wanted.pop_first();
        }
        cache.copies().news.notify_one();
    }

    /// Counts a call to a file's author that brought some of its blocks.
    pub(super) fn note_call(&self, file: &FileMeta) {
        let calls = self.count_in::<super::Calls>(self.identity(file));
        if calls == file.size.div_ceil(BYTES_PER_CALL) {
            self.want_copy(file);
        }
    }

    /// A large file comes from the bucket, since its author may be the node that needs relief. A failure
    /// is for the file's readers to report.
    async fn copy(&self, file: &FileMeta) {
        let identity = self.identity(file);
        let Some(shelf) = self.cache.shelf().filter(|shelf| !shelf.has(identity)) else { return };
        let files = self.clone();
        let path = self.path(file);
        let size = file.size;
        let from_nearest = Self::is_copied_at_first_miss(file).then(|| self.fetch(file, 0..size));
        let get = async move {
            match from_nearest {
                Some(fetch) => fetch.await,
                None => files.get_once(&path, size, 0..size).await,
            }
        };
        if let Ok(bytes) = budget::download(size, get).await
            && xxh3_64(&bytes) == file.checksum
        {
            shelf.keep(identity, bytes);
        }
    }
}

impl Cache {
    /// Copies the files that are wanted, the newest first. It never returns.
    pub async fn keep_copying(self) {
        let Copies { wanted, news } = self.copies();
        let copy_in_turn = async || {
            loop {
                let newest = wanted.lock().pop_last();
                match newest {
                    Some((_, (files, file))) => {
                        news.notify_one();
                        files.copy(&file).await;
                    }
                    None => news.notified().await,
                }
            }
        };
        join_all(Vec::from_iter((0..AT_ONCE).map(|_| copy_in_turn()))).await;
    }
}
