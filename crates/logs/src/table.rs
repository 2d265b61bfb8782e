//! A database's unflushed lines: the parts as they arrived, and a flat list of their sections.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use treering_core::{
    Bounds, FileList, FileMeta, FileWriter, Log, Outcome, Query, Result, Selection, Table, wire,
};

use crate::{
    active::ActiveStreams,
    admit::{Admitted, admit},
    chunk::{Chunk, Place},
    head,
    part::Gathered,
    writer::SegmentWriter,
};

pub(crate) struct LogTable(Mutex<Head>, Arc<ActiveStreams>);

#[derive(Default)]
struct Head {
    /// Oldest first. The first `frozen` are being flushed.
    chunks: Vec<Arc<Chunk>>,
    frozen: usize,
    open: Chunk,
}

impl Head {
    fn close_chunk(&mut self) {
        if !self.open.parts.is_empty() {
            self.chunks.push(Arc::new(std::mem::take(&mut self.open)));
        }
    }
}

impl LogTable {
    pub fn new(active: Arc<ActiveStreams>) -> Self {
        Self(Mutex::default(), active)
    }
}

#[async_trait]
impl Table for LogTable {
    async fn write(&self, part: Bytes, bounds: Bounds, log: &dyn Log) -> Result<Outcome> {
        let Admitted { record, time, refusals } = admit(part, bounds, &self.1)?;
        if !time.is_empty() {
            log.append(record, time).await?;
        }
        Ok(Outcome { refusals, ..Outcome::default() })
    }

    fn apply(&self, record: Bytes) -> Result<()> {
        let places = Place::all_in(&record)?;
        let mut head = self.0.lock();
        head.open.push(record, places);
        if head.open.is_full() {
            head.close_chunk();
        }
        Ok(())
    }

    fn freeze(&self) {
        let mut head = self.0.lock();
        head.close_chunk();
        head.frozen = head.chunks.len();
    }

    async fn flush(&self, sequence: u64, out: &FileWriter) -> Result<Vec<FileMeta>> {
        let frozen = {
            let head = self.0.lock();
            head.chunks[..head.frozen].to_vec()
        };
        let gathered = Gathered::new(frozen.iter().flat_map(|chunk| &chunk.parts).map(|p| &p[..]))?;
        let meta = FileMeta { sequence, ..FileMeta::default() };
        let mut writer = SegmentWriter::new(out, meta);
        for service in gathered.services() {
            writer.add_service(&service?).await?;
        }
        writer.finish().await
    }

    fn committed(&self, _list: FileList, flushed: bool) {
        if flushed {
            let mut head = self.0.lock();
            let frozen = std::mem::take(&mut head.frozen);
            let released: Vec<_> = head.chunks.drain(..frozen).collect();
            // Freeing takes long enough to hold up `apply`.
            drop(head);
            drop(released);
        }
    }

    async fn unflushed(&self, selection: &Selection, query: &Query) -> Result<Bytes> {
        let chunks: Vec<_> = {
            let head = self.0.lock();
            head.chunks.iter().cloned().chain([Arc::new(head.open.copy())]).collect()
        };
        head::answer(&chunks, selection, &wire::decode(&selection.filter)?, query)
    }

    fn memory_bytes(&self) -> usize {
        let head = self.0.lock();
        head.chunks.iter().map(|chunk| &**chunk).chain([&head.open]).map(Chunk::memory_bytes).sum()
    }
}
