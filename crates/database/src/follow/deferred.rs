//! A follower's table of lines or spans, which keeps records as the log has them until they are needed.
//!
//! Compressed, they take a fifth of the memory and no CPU. If the owner has readers, spare cores unpack
//! them ahead of need. After a promotion, writes go on while the rest is unpacked. Only reads and flushes wait.

#[cfg(test)]
mod tests;

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use treering_context::{Context, Lane};
use treering_core::{
    FileList, FileMeta, Query, Result, Selection, TimeRange, budget::keep_job_from_resting,
};
use treering_engine::{Bounds, Log, Outcome, Table, Together, View};
use treering_files::FileWriter;
use treering_wal::{Packed, Record};

/// How much is unpacked before the table may pack it, which bounds the memory that preheating takes.
const PREHEAT_STEP_BYTES: usize = 2 << 20;
/// Compressed. Less is packed as promptly as on an owner, since each read of unpacked records costs more.
const LARGE_BACKLOG_BYTES: usize = 4 << 20;

type Work = BoxFuture<'static, Result<()>>;

#[derive(Clone)]
pub(crate) struct Deferred(Arc<Inner>);

struct Inner {
    /// See [`Context::run`].
    run: Box<dyn Fn(Lane, Work) -> Work + Send + Sync>,
    table: Arc<dyn Table>,
    /// In log order. It is held while its first record is applied. One that the table
    /// [remembers](Table::remember) has an empty time.
    backlog: Mutex<VecDeque<Record>>,
    backlog_bytes: AtomicUsize,
    /// By how much the deferred records grow when they are unpacked, but for those that were preheated.
    growth_bytes: AtomicUsize,
    /// See [`Deferred::inherit`].
    uncounted_bytes: AtomicUsize,
    /// From when a large backlog begins to be unpacked, until all of it is tidied.
    is_catching_up: AtomicBool,
    unpacking: tokio::sync::Mutex<()>,
    tidying: tokio::sync::Mutex<()>,
}

impl Deferred {
    pub fn new(cx: Arc<Context>, table: Arc<dyn Table>) -> Self {
        Self::running_with(move |lane, work| Box::pin(cx.run(lane, work)), table)
    }

    fn running_with(
        run: impl Fn(Lane, Work) -> Work + Send + Sync + 'static,
        table: Arc<dyn Table>,
    ) -> Self {
        let (backlog, backlog_bytes, growth_bytes, uncounted_bytes, unpacking, tidying) =
            Default::default();
        Self(Arc::new(Inner {
            run: Box::new(run),
            table,
            backlog,
            backlog_bytes,
            growth_bytes,
            uncounted_bytes,
            is_catching_up: false.into(),
            unpacking,
            tidying,
        }))
    }

    pub fn defer(&self, record: Record) {
        self.0.growth_bytes.fetch_add(growth_of(&record), Relaxed);
        self.0.push(&mut self.0.backlog.lock(), record);
    }

    /// Called when the follower's node has become the owner. Until the next flush the deferred records count
    /// at their size in the
    /// log, or unpacking them would use up the room for new writes.
    pub fn inherit(&self) {
        self.0.uncounted_bytes.store(self.0.growth_bytes.load(Relaxed), Relaxed);
    }
}

fn size_of_kept(record: &Record) -> usize {
    record.packed.bytes.len() + size_of::<Record>()
}

fn growth_of(record: &Record) -> usize {
    record.packed.plain_length().saturating_sub(record.packed.bytes.len())
}

impl Inner {
    fn push(&self, backlog: &mut VecDeque<Record>, record: Record) {
        self.backlog_bytes.fetch_add(size_of_kept(&record), Relaxed);
        backlog.push_back(record);
    }

    fn is_unpacked(&self) -> bool {
        self.backlog.lock().is_empty()
    }

    fn unpack_first(&self) -> Result<Option<Record>> {
        let mut backlog = self.backlog.lock();
        let Some(first) = backlog.front() else { return Ok(None) };
        self.table.apply(first.packed.open()?)?;
        self.backlog_bytes.fetch_sub(size_of_kept(first), Relaxed);
        let first = backlog.pop_front();
        if backlog.is_empty() {
            backlog.shrink_to_fit();
        }
        Ok(first)
    }

    /// Shows the table the backlog's records that one of these times could repeat.
    fn remember(&self, time: TimeRange) -> Result<()> {
        for record in self.backlog.lock().iter_mut() {
            if !record.time.is_empty() && record.time.overlaps(time) {
                self.table.remember(&record.packed.open()?)?;
                record.time = TimeRange::EMPTY;
            }
        }
        Ok(())
    }
}

/// Only a table can tell a part's times, which it does as it appends.
struct Remembering<'a>(&'a Inner, &'a dyn Log);

impl Log for Remembering<'_> {
    fn append(&self, record: Bytes, time: TimeRange) -> BoxFuture<'static, Result<()>> {
        match self.0.remember(time) {
            Ok(()) => self.1.append(record, time),
            Err(error) => Box::pin(std::future::ready(Err(error))),
        }
    }

    fn now(&self) -> treering_core::Timestamp {
        self.1.now()
    }
}

#[async_trait]
impl Table for Deferred {
    async fn write(&self, part: Bytes, bounds: Bounds, log: &dyn Log) -> Result<Outcome> {
        match self.0.is_unpacked() {
            true => self.0.table.write(part, bounds, log).await,
            false => self.0.table.write(part, bounds, &Remembering(&self.0, log)).await,
        }
    }

    fn write_together<'a>(
        &'a self,
        parts: &[Bytes],
        bounds: Bounds,
        log: &dyn Log,
    ) -> Together<'a> {
        match self.0.is_unpacked() {
            true => self.0.table.write_together(parts, bounds, log),
            false => self.0.table.write_together(parts, bounds, &Remembering(&self.0, log)),
        }
    }

    fn apply(&self, record: Bytes) -> Result<()> {
        let mut backlog = self.0.backlog.lock();
        if backlog.is_empty() {
            drop(backlog);
            return self.0.table.apply(record);
        }
        self.0.table.remember(&record)?;
        self.0.push(&mut backlog, Record { packed: Packed::plain(record), time: TimeRange::EMPTY });
        Ok(())
    }

    async fn unpack(&self) -> Result<()> {
        if self.0.is_unpacked() {
            return Ok(());
        }
        let inner = self.0.clone();
        let is_large = inner.backlog_bytes.load(Relaxed) > LARGE_BACKLOG_BYTES;
        inner.is_catching_up.fetch_or(is_large, Relaxed);
        // Not on a reader's account, whose query would become a heavy one while others wait for it.
        let unpack = async move {
            let _turn = inner.unpacking.lock().await;
            while inner.unpack_first()?.is_some() {
                tokio::task::yield_now().await;
            }
            Ok(())
        };
        (self.0.run)(Lane::Takeover, Box::pin(unpack)).await
    }

    fn turn_follower(&self) -> bool {
        self.0.uncounted_bytes.store(0, Relaxed);
        self.0.table.turn_follower()
    }

    fn freeze(&self) {
        assert!(self.0.is_unpacked(), "a flush unpacks its table first");
        self.0.table.freeze();
    }

    async fn flush(&self, sequence: u64, out: &FileWriter) -> Result<Vec<FileMeta>> {
        self.0.table.flush(sequence, out).await
    }

    fn committed(&self, list: FileList, flushed: bool) {
        self.0.table.committed(list, flushed);
        if flushed {
            self.0.growth_bytes.store(0, Relaxed);
            self.0.uncounted_bytes.store(0, Relaxed);
        }
    }

    async fn unflushed(&self, selection: &Selection, query: &Query) -> Result<Bytes> {
        self.unpack().await?;
        self.0.table.unflushed(selection, query).await
    }

    fn view(&self) -> Option<View> {
        self.0.is_unpacked().then(|| self.0.table.view())?
    }

    async fn tidy(&self) -> Result<()> {
        // Packing a backlog takes three times as long as unpacking it, and no reader waits for that.
        let has_backlog = self.0.is_catching_up.load(Relaxed);
        let lane = if has_backlog { Lane::Compaction } else { Lane::Flush };
        let inner = self.0.clone();
        let tidy = async move {
            keep_job_from_resting();
            let _turn = inner.tidying.lock().await;
            inner.table.tidy().await?;
            inner.is_catching_up.fetch_and(!inner.is_unpacked(), Relaxed);
            Ok(())
        };
        (self.0.run)(lane, Box::pin(tidy)).await
    }

    fn read_hints(&self) -> Option<Bytes> {
        self.0.table.read_hints()
    }

    async fn preheat(&self, hints: &Bytes) -> Result<bool> {
        let _turn = self.0.tidying.lock().await;
        let mut bytes = 0;
        // Without the turn to unpack, for which a reader would then wait at this low priority.
        while bytes < PREHEAT_STEP_BYTES
            && let Some(record) = self.0.unpack_first()?
        {
            bytes += record.packed.plain_length();
            let rest = |all: usize| Some(all.saturating_sub(growth_of(&record)));
            let _ = self.0.growth_bytes.fetch_update(Relaxed, Relaxed, rest);
            tokio::task::yield_now().await;
        }
        Ok(self.0.table.preheat(hints).await? || bytes >= PREHEAT_STEP_BYTES)
    }

    async fn audit(&self) -> Result<bool> {
        self.0.table.audit().await
    }

    fn memory_bytes(&self) -> usize {
        let held = self.0.table.memory_bytes() + self.0.backlog_bytes.load(Relaxed);
        held.saturating_sub(self.0.uncounted_bytes.load(Relaxed))
    }
}
