//! A database's unflushed spans: the log records in chunks, which are indexed and packed once readers come.
//!
//! A write only appends a record. A reader copies a few pointers, and then holds no lock that a
//! write needs.

mod answer;
mod chunk;
mod dense;
mod parsed;
mod postings;

use std::sync::Arc;

pub(crate) use answer::{Answer, Subject, Wanted, ask};
use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use treering_columns::cursor::damaged;
use treering_core::{FileList, FileMeta, Query, Result, Selection, TimeRange, wire};
use treering_engine::{Bounds, Fate, Log, Outcome, Table, Together, View, mixed};
use treering_files::FileWriter;

use self::{
    chunk::{Chunk, ReadFields},
    dense::KnownOrigins,
};
use crate::{flush::flush, part::Part};

/// The tail is packed at either size. If that lags, it is only joined, at a multiple of them.
const CHUNK_SPANS: usize = 16 << 10;
const TAIL_CHUNKS: usize = 32;
const LAG: usize = 2;
/// Followers build the columns that readers have asked of so many of the newest packed chunks.
const HINTED_CHUNKS: usize = 4;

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

    /// Chunks to pack as one, if any of them `is_wanted`.
    fn unpacked(&self, is_wanted: fn(&Chunk) -> bool) -> Option<Vec<Arc<Chunk>>> {
        let joined = self
            .full
            .iter()
            .filter(|chunk| !chunk.records.is_empty())
            .map(|chunk| vec![chunk.clone()]);
        let tail = self.is_tail_full(1).then(|| self.tail.clone());
        tail.into_iter().chain(joined).find(|chunks| chunks.iter().any(|chunk| is_wanted(chunk)))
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
                .map(|chunk| if is_first(chunk) { new } else { chunk })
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
pub(crate) struct Head {
    chunks: Mutex<Chunks>,
    /// Encoded [`ReadFields`], as of the last packing. To list them may wait for a reader.
    hints: Mutex<Option<Bytes>>,
    /// Since the last flush.
    origins: Mutex<Arc<KnownOrigins>>,
}

/// Once in the log, a part must flush, so all of it is checked first. Gives its time.
fn check(part: &Bytes, bounds: Bounds) -> Result<TimeRange> {
    let part = Part::open(part)?;
    let mut time = TimeRange::EMPTY;
    part.each_place(|key, start| {
        time = time.hull(TimeRange::inclusive(start, start));
        bounds.check(key, start)
    })?;
    if time == part.time { Ok(time) } else { Err(damaged("a part's times")) }
}

impl Head {
    async fn pack(&self, old: &[Arc<Chunk>], fields: &ReadFields) -> Result<()> {
        let origins = self.origins.lock().clone();
        let new = Arc::new(Chunk::pack(old, fields, &origins).await?);
        self.chunks.lock().replace(old, &new);
        Ok(())
    }

    fn push(&self, record: Bytes) -> Result<()> {
        let Part { spans, time, .. } = Part::open(&record)?;
        let mut chunks = self.chunks.lock();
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
}

#[async_trait]
impl Table for Head {
    async fn write(&self, part: Bytes, bounds: Bounds, log: &dyn Log) -> Result<Outcome> {
        self.write_together(&[part], bounds, log).only_outcome().await
    }

    fn write_together<'a>(
        &'a self,
        parts: &[Bytes],
        bounds: Bounds,
        log: &dyn Log,
    ) -> Together<'a> {
        let mut records = Vec::with_capacity(parts.len());
        let mut time = TimeRange::EMPTY;
        let mut take = |part: &Bytes| {
            time = time.hull(check(part, bounds)?);
            records.push(part.clone());
            Ok(Outcome::default())
        };
        let fates = parts.iter().map(|part| Fate::Decided(take(part))).collect();
        let applied = (!records.is_empty()).then(|| log.append(mixed::join(&records), time));
        Together { applied, fates }
    }

    fn apply(&self, record: Bytes) -> Result<()> {
        mixed::split(&record)?.into_iter().try_for_each(|part| self.push(part))
    }

    async fn tidy(&self) -> Result<()> {
        loop {
            // Packing costs more than the records' memory does, so it waits for a reader, whose
            // indexes would nearly double that.
            let Some(old) = self.chunks.lock().unpacked(Chunk::is_indexed) else { return Ok(()) };
            self.pack(&old, &Chunk::read_fields(&old)).await?;
            let full = self.chunks.lock().full.clone();
            let fields = Chunk::read_fields(full.iter().rev().take(HINTED_CHUNKS));
            *self.hints.lock() = Some(wire::encode(&fields));
        }
    }

    fn read_hints(&self) -> Option<Bytes> {
        self.hints.lock().clone()
    }

    async fn preheat(&self, hints: &Bytes) -> Result<bool> {
        *self.hints.lock() = Some(hints.clone());
        let Some(old) = self.chunks.lock().unpacked(|_| true) else { return Ok(false) };
        self.pack(&old, &wire::decode(hints)?).await?;
        Ok(true)
    }

    fn freeze(&self) {
        let mut chunks = self.chunks.lock();
        let _replaced = chunks.join_tail();
        let full = std::mem::take(&mut chunks.full);
        chunks.frozen = chunks.frozen.iter().chain(&*full).cloned().collect();
        drop(chunks);
    }

    fn turn_follower(&self) -> bool {
        true
    }

    async fn flush(&self, sequence: u64, out: &FileWriter) -> Result<Vec<FileMeta>> {
        let frozen = self.chunks.lock().frozen.clone();
        flush(Chunk::lend(&frozen).await?, sequence, out).await
    }

    fn committed(&self, _: FileList, flushed: bool) {
        if flushed {
            // Freed after the lock is released.
            let frozen = std::mem::take(&mut self.chunks.lock().frozen);
            let _origins = std::mem::take(&mut *self.origins.lock());
            self.hints.lock().take_if(|_| !frozen.iter().any(|chunk| chunk.is_indexed()));
        }
    }

    fn view(&self) -> Option<View> {
        let chunks = self.chunks.lock().clone();
        Some(Arc::new(chunks))
    }

    async fn unflushed(&self, selection: &Selection, query: &Query) -> Result<Bytes> {
        let chunks = self.chunks.lock().clone();
        answer::for_another_node(&chunks, selection, query).await
    }

    fn memory_bytes(&self) -> usize {
        self.chunks.lock().iter().map(Chunk::memory_bytes).sum()
    }
}
