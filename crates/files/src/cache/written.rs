//! The files that this node wrote, kept whole.
//!
//! Rules and panels read the newest files most, and each reads other blocks of them. So these have
//! room of their own: among the blocks, a new entry of this size would be the first to go.

use std::{
    collections::HashMap,
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use bytes::Bytes;
use tokio::time::Instant;

struct File {
    bytes: Bytes,
    is_flush: bool,
    written: Instant,
    /// When a query last read it, in milliseconds after `written` and counted from 1. 0 for never.
    queried: AtomicU64,
}

impl File {
    /// The lowest goes first: what compaction wrote and nobody read, and then what is longest unused.
    fn rank(&self) -> (bool, Instant) {
        let queried = self.queried.load(Ordering::Relaxed);
        (self.is_flush || queried > 0, self.written + Duration::from_millis(queried))
    }
}

#[derive(Default)]
pub struct Written {
    files: HashMap<u128, File>,
    pub bytes: u64,
}

impl Written {
    pub fn get(&self, identity: u128, is_query: bool) -> Option<Bytes> {
        let file = self.files.get(&identity)?;
        if is_query {
            file.queried.store(file.written.elapsed().as_millis() as u64 + 1, Ordering::Relaxed);
        }
        Some(file.bytes.clone())
    }

    pub fn insert(&mut self, identity: u128, bytes: Bytes, is_flush: bool) {
        self.remove(identity);
        self.bytes += bytes.len() as u64;
        let file = File { bytes, is_flush, written: Instant::now(), queried: AtomicU64::new(0) };
        self.files.insert(identity, file);
    }

    pub fn remove(&mut self, identity: u128) {
        self.bytes -= self.files.remove(&identity).map_or(0, |file| file.bytes.len() as u64);
    }

    pub fn shrink_to(&mut self, bytes: u64) {
        while self.bytes > bytes
            && let Some((&identity, _)) =
                self.files.iter().min_by_key(|(id, file)| (file.rank(), **id))
        {
            self.remove(identity);
        }
    }

    pub fn drop_unread(&mut self, age: Duration) {
        let now = Instant::now();
        let unread = self
            .files
            .extract_if(|_, file| *file.queried.get_mut() == 0 && now - file.written > age);
        self.bytes -= unread.map(|(_, file)| file.bytes.len() as u64).sum::<u64>();
    }
}
