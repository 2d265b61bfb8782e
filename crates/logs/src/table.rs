//! A database's unflushed lines: parts as they arrived, until they are packed into blocks.
//!
//! The lock is held only to copy or to swap a few pointers.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use treering_core::{
    Bounds, FileList, FileMeta, FileWriter, Log, Outcome, Query, Result, Selection, Table,
    Timestamp, View,
};

use crate::{
    active::{ActiveStreams, Tenure},
    admit::{Admitted, admit},
    compact::{count_repeats, merge},
    edges::Edges,
    head::{Generation, Head},
    part::Part,
    reply,
};

pub(crate) struct LogTable {
    head: Mutex<Head>,
    active: Arc<ActiveStreams>,
    tenure: Tenure,
    edges: Mutex<Edges>,
}

impl LogTable {
    pub fn new(active: Arc<ActiveStreams>) -> Self {
        Self { head: Mutex::default(), active, tenure: Tenure::default(), edges: Mutex::default() }
    }

    fn snapshot(&self) -> Head {
        self.head.lock().clone()
    }

    /// Packs one generation batch by batch, and returns it as it then is.
    async fn pack(&self, is_frozen: bool) -> Result<Generation> {
        let of: fn(&mut Head) -> &mut Generation =
            if is_frozen { |head| &mut head.frozen } else { |head| &mut head.live };
        loop {
            // This copy outlives the lock, and so frees the parts outside it.
            let before = of(&mut self.head.lock()).clone();
            let Some((chunks, packed)) = before.pack_batch(is_frozen).await? else {
                return Ok(before);
            };
            let (packed, mut head) = (Arc::new(packed), self.head.lock());
            if of(&mut head).number == before.number {
                of(&mut head).replace(chunks, packed.clone());
                count_repeats(packed.repeats);
            }
        }
    }
}

#[async_trait]
impl Table for LogTable {
    async fn write(&self, part: Bytes, bounds: Bounds, log: &dyn Log) -> Result<Outcome> {
        let Admitted { record, time, refusals } =
            admit(part, bounds, &self.active, &self.tenure, &self.edges)?;
        if !time.is_empty() {
            log.append(record, time).await?;
        }
        Ok(Outcome { refusals, ..Outcome::default() })
    }

    fn apply(&self, record: Bytes) -> Result<()> {
        Part::parse(&record)?;
        self.head.lock().push(record);
        Ok(())
    }

    fn freeze(&self) {
        self.head.lock().freeze();
        self.edges.lock().age();
    }

    async fn tidy(&self) -> Result<()> {
        self.pack(false).await.map(drop)
    }

    async fn flush(&self, sequence: u64, out: &FileWriter) -> Result<Vec<FileMeta>> {
        let sources: Vec<_> = self.pack(true).await?.sources().collect();
        merge(&sources, FileMeta { sequence, ..FileMeta::default() }, Timestamp::MIN, out).await
    }

    fn committed(&self, _list: FileList, flushed: bool) {
        if flushed {
            // Freeing takes long enough to hold up `apply`, so it comes after the lock.
            let _released = std::mem::take(&mut self.head.lock().frozen);
        }
    }

    async fn unflushed(&self, selection: &Selection, query: &Query) -> Result<Bytes> {
        reply::encode(self.snapshot(), selection, query).await
    }

    fn view(&self) -> Option<View> {
        Some(Arc::new(self.snapshot()))
    }

    fn memory_bytes(&self) -> usize {
        self.snapshot().memory_bytes()
    }
}
