//! A database's unflushed spans: the log records in chunks, which are indexed and packed once readers come.
//!
//! A write only appends a record. A reader copies a few pointers, and then holds no lock that a
//! write needs.

mod answer;
mod chunk;
mod parsed;

use std::{collections::BTreeMap, sync::Arc};

pub(crate) use answer::{Answer, Subject, Wanted, ask};
use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use treering_core::{
    Bounds, FileList, FileMeta, FileWriter, Log, Outcome, Query, Result, Selection, Table, View,
};

use self::chunk::Chunk;
use crate::{flush::flush, part::Part};

/// The tail is packed at either size. If that lags, it is only joined, at a multiple of them.
const CHUNK_SPANS: usize = 16 << 10;
const TAIL_CHUNKS: usize = 32;
const LAG: usize = 2;

#[derive(Clone, Default)]
struct Chunks {
    frozen: Arc<[Arc<Chunk>]>,
    full: Arc<[Arc<Chunk>]>,
    /// A chunk that a reader has met takes no more records, so these are small until joined.
    tail: Vec<Arc<Chunk>>,
}

impl Chunks {
    fn iter(&self) -> impl DoubleEndedIterator<Item = &Chunk> {
        self.frozen.iter().chain(&*self.full).chain(&self.tail).map(Arc::as_ref)
    }

    fn is_tail_full(&self, times: usize) -> bool {
        let spans: usize = self.tail.iter().map(|chunk| chunk.spans).sum();
        spans >= times * CHUNK_SPANS || self.tail.len() >= times * TAIL_CHUNKS
    }

    /// Chunks to pack as one. Packing costs more than the records' memory does, so it waits for a
    /// reader, whose indexes would nearly double that.
    fn unpacked(&self) -> Option<Vec<Arc<Chunk>>> {
        let joined = self
            .full
            .iter()
            .filter(|chunk| !chunk.records.is_empty())
            .map(|chunk| vec![chunk.clone()]);
        let tail = self.is_tail_full(1).then(|| self.tail.clone());
        tail.into_iter().chain(joined).find(|chunks| chunks.iter().any(|chunk| chunk.is_indexed()))
    }

    /// Does nothing if `old` has been joined or frozen meanwhile.
    fn replace(&mut self, old: &[Arc<Chunk>], new: &Arc<Chunk>) {
        let is_first = |chunk: &Arc<Chunk>| Arc::ptr_eq(chunk, &old[0]);
        if self.tail.first().is_some_and(is_first) {
            self.tail.drain(..old.len());
            self.full = self.full.iter().chain([new]).cloned().collect();
        } else {
            self.full = self
                .full
                .iter()
                .map(|own| if is_first(own) { new } else { own })
                .cloned()
                .collect();
        }
    }

    /// Returns what was replaced, to be freed once the lock is released.
    fn join_tail(&mut self) -> Vec<Arc<Chunk>> {
        let joined = (!self.tail.is_empty()).then(|| Arc::new(Chunk::join(&self.tail)));
        self.full = self.full.iter().cloned().chain(joined).collect();
        std::mem::take(&mut self.tail)
    }
}

#[derive(Default)]
pub(crate) struct Head(Mutex<Chunks>);

#[async_trait]
impl Table for Head {
    async fn write(&self, record: Bytes, bounds: Bounds, log: &dyn Log) -> Result<Outcome> {
        let part = Part::open(&record)?;
        part.places().try_for_each(|(key, time)| bounds.check(key, time))?;
        part.check()?;
        let time = part.time();
        log.append(record, time).await?;
        Ok(Outcome::default())
    }

    fn apply(&self, record: Bytes) -> Result<()> {
        let part = Part::open(&record)?;
        let (spans, time) = (part.len(), part.time());
        let mut chunks = self.0.lock();
        if !chunks.tail.last_mut().and_then(Arc::get_mut).is_some_and(Chunk::is_unread) {
            chunks.tail.push(Arc::default());
        }
        let open = chunks.tail.last_mut().and_then(Arc::get_mut).expect("no reader has it");
        open.push(record, spans, time);
        if chunks.is_tail_full(LAG) {
            let _replaced = chunks.join_tail();
            drop(chunks);
        }
        Ok(())
    }

    async fn tidy(&self) -> Result<()> {
        loop {
            let Some(old) = self.0.lock().unpacked() else { return Ok(()) };
            let new = Arc::new(Chunk::pack(&old).await?);
            self.0.lock().replace(&old, &new);
        }
    }

    fn freeze(&self) {
        let mut chunks = self.0.lock();
        let (_replaced, full) = (chunks.join_tail(), std::mem::take(&mut chunks.full));
        chunks.frozen = chunks.frozen.iter().chain(&*full).cloned().collect();
        drop(chunks);
    }

    async fn flush(&self, sequence: u64, out: &FileWriter) -> Result<Vec<FileMeta>> {
        let frozen = self.0.lock().frozen.clone();
        let mut tenants = BTreeMap::new();
        for chunk in &*frozen {
            chunk.read_into(&mut tenants).await?;
        }
        flush(tenants, sequence, out).await
    }

    fn committed(&self, _: FileList, flushed: bool) {
        if flushed {
            // Freed after the lock is released.
            let _frozen = std::mem::take(&mut self.0.lock().frozen);
        }
    }

    fn view(&self) -> Option<View> {
        let chunks = self.0.lock().clone();
        Some(Arc::new(chunks))
    }

    async fn unflushed(&self, selection: &Selection, query: &Query) -> Result<Bytes> {
        let chunks = self.0.lock().clone();
        answer::for_another_node(&chunks, selection, query).await
    }

    fn memory_bytes(&self) -> usize {
        self.0.lock().iter().map(Chunk::memory_bytes).sum()
    }
}
