//! One database's unflushed samples, and the series that it knows.
//!
//! Writes take turns under one lock only to judge their rows: see [`write`]. Readers never take it, and
//! neither does making a record visible: see [`chunks`].

mod admit;
mod chunks;
mod collisions;
mod definitions;
mod deltas;
mod directory;
mod eldest;
mod ending;
mod findings;
mod flush;
mod follow;
mod forgotten;
mod fresh;
mod gap;
mod generation;
mod grants;
mod index;
mod kin;
mod limit;
mod loss;
mod message;
mod names;
mod past;
mod postings;
pub(crate) mod prefetch;
mod record;
mod record_format1;
mod recover;
mod seeds;
mod series;
mod slots;
mod survey;
mod tailer;
mod unapplied;
mod unflushed;
mod unmet;
mod write;

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use arc_swap::{ArcSwap, ArcSwapOption};
use async_trait::async_trait;
use bytes::Bytes;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use treering_core::{
    DatabaseId, Error, FileList, FileMeta, Query, Result, Selection, TimeRange, budget::Lock,
};
use treering_engine::{Bounds, ErasedOf, Log, Outcome, Replay, Seeds, Table, Together, View};
use treering_files::{FileWriter, Files};

use crate::{samples::Millis, stored::FetchBudget};
use chunks::Tail;
use directory::Directory;
pub use ending::ACTIVE_MS;
use ending::Ending;
pub use gap::GapTable;
pub use generation::Among;
use generation::{GenerationWriter, Generations};
pub use limit::SeriesLimit;
use limit::Tenants;
use loss::Losses;
use names::Names;
use past::Pasts;
use series::SeriesSet;
pub use tailer::Tailer;
use unapplied::{Cut, Unapplied};
pub(crate) use unflushed::Request;
pub use unflushed::{
    Detail, NewSeries, Reader, Unflushed, copies_within, generations_of, has_copy,
};

/// Few enough that what is asked for is still in the first-level cache when it is used.
const WARM_AT_ONCE: usize = 64;
/// Writes are refused long before a table has this many new series, which would take 6 GB. A gap of
/// unknown size must not use up a database's ids.
const MAX_UNFLUSHED_SERIES: u64 = 1 << 26;

/// A sample that is appended, and hidden until its record is durable.
struct Staged {
    slot: u32,
    tail: Tail,
}

/// A record that is not yet durable.
struct StagedRecord {
    samples: Vec<Staged>,
    /// The record's rows, which have those samples' times and values, in the same order.
    rows: Bytes,
}

struct State {
    series: SeriesSet,
    tenants: Tenants,
    /// Above that of every series that the database has had.
    next_ordinal: u32,
    /// The highest that the files had when the table was opened.
    highest_flushed_ordinal: Option<u32>,
    /// Only until replay is over.
    names: Option<Names>,
    active: GenerationWriter,
    /// Of the last freeze.
    cut: Arc<Cut>,
    ending: Ending,
    pasts: Pasts,
    unmet: unmet::Unmet,
    eldest: eldest::Eldest,
    losses: Losses,
    has_gap: bool,
    /// The times of each gap, with the error that names its lost slot.
    gaps: Vec<(Millis, Error)>,
}

pub struct SampleTable {
    files: Files,
    limit: Arc<SeriesLimit>,
    /// Held by a write until its record has its place in the log, so that the log has records in
    /// the order they were staged. `state` cannot do this, because a log may call `freeze` under a
    /// lock that `append` takes.
    appending: Lock<()>,
    state: Mutex<State>,
    /// Of `state`'s series, for writes that have yet to take a lock.
    directory: Arc<ArcSwap<Directory>>,
    /// In log order. Their samples are all in the active generation. Taken after `state`.
    staged: Lock<VecDeque<StagedRecord>>,
    /// Each write holds a clone from when it is staged until the log has answered it. A record leaves
    /// `staged` earlier, before every reader sees it.
    unanswered: Arc<()>,
    unapplied: Lock<Unapplied>,
    backlog: definitions::Backlog,
    /// Replaced only under `state`.
    generations: ArcSwap<Generations>,
    /// Until orphans are flushed, reads that reach back to this time fail so.
    hidden: ArcSwapOption<(i64, Error)>,
    /// What `state` holds apart from the generations.
    series_bytes: AtomicUsize,
    lookups: Semaphore,
    fetch_budget: FetchBudget,
}

impl SampleTable {
    pub async fn open(
        files: Files,
        list: FileList,
        limit: Arc<SeriesLimit>,
        fetch_budget: FetchBudget,
    ) -> Result<Self> {
        let state = recover::state(&files.passing(), &list, limit.clone()).await?;
        let generations = Generations { frozen: None, active: state.active.shared(), list };
        let directory = state.series.shared_directory();
        let state = Mutex::new(state);
        let generations = ArcSwap::from_pointee(generations);
        let table = Self {
            files,
            limit,
            appending: Default::default(),
            state,
            directory,
            staged: Default::default(),
            unanswered: Arc::default(),
            unapplied: Lock::default(),
            backlog: Default::default(),
            generations,
            hidden: Default::default(),
            series_bytes: Default::default(),
            lookups: Semaphore::new(write::LOOKUPS_AT_ONCE),
            fetch_budget,
        };
        table.measure(&table.state.lock());
        Ok(table)
    }

    fn measure(&self, state: &State) {
        let bytes =
            state.series.memory_bytes() + state.pasts.memory_bytes() + state.eldest.memory_bytes();
        self.series_bytes.store(bytes, Ordering::Relaxed);
    }

    /// While `_locked` is held after this, every series that the table has added is in the index.
    fn finish_indexing(&self, _locked: &State) {
        self.backlog.finish();
        self.unapplied.lock().finish_indexing();
    }

    fn begin_generation(&self, state: &mut State) {
        self.finish_indexing(state);
        let frozen = self.generations.load_full();
        // What is not yet durable stays hidden in the frozen generation, and goes in the next.
        state.active = GenerationWriter::new(frozen.active.chunks.series_count());
        state.active.carry(self.unapplied.lock().definitions());
        for StagedRecord { samples, rows } in &mut *self.staged.lock() {
            let rows = record::read_rows(rows).expect("the table wrote them");
            for (Staged { slot, tail }, (_, time_ms, sample)) in samples.iter_mut().zip_eq(rows) {
                state.active.cover(Millis::EMPTY.include(time_ms));
                *tail = state.active.append(&mut state.series, *slot, time_ms, &sample);
            }
        }
        let Generations { active, list, .. } = Generations::clone(&frozen);
        let next = Generations { frozen: Some(active), active: state.active.shared(), list };
        self.generations.store(Arc::new(next));
        self.measure(state);
    }

    fn replay(&self, record: record::Record) -> Result<()> {
        let mut state = self.state.lock();
        state.replay(record, &self.backlog)?;
        if let Some(hidden) = state.losses.hidden(&self.files) {
            self.hidden.store(Some(hidden.into()));
        }
        self.measure(&state);
        Ok(())
    }
}

#[async_trait]
impl Table for SampleTable {
    async fn write(&self, part: Bytes, bounds: Bounds, log: &dyn Log) -> Result<Outcome> {
        self.write_alone(part, bounds, log).await
    }

    fn weight(&self, record: &[u8]) -> usize {
        record::weight(record)
    }

    fn write_together<'a>(
        &'a self,
        parts: &[Bytes],
        bounds: Bounds,
        log: &dyn Log,
    ) -> Together<'a> {
        self.write_all(parts, bounds, log)
    }

    fn apply(&self, record: Bytes) -> Result<()> {
        // No freeze runs beside this, so the samples stay in the active generation.
        let Some(StagedRecord { samples, .. }) = self.staged.lock().pop_front() else {
            return self.replay(record::read(&record)?).map(|()| self.backlog.finish());
        };
        self.unapplied.lock().remove(&record);
        let chunks = &self.generations.load().active.chunks;
        for few in samples.chunks(WARM_AT_ONCE) {
            few.iter().for_each(|sample| chunks.warm_start(sample.tail));
            few.iter().for_each(|sample| chunks.publish(sample.tail));
        }
        chunks.end_record();
        Ok(())
    }

    fn prepare_replay(self: Arc<Self>, record: Bytes) -> Result<Replay> {
        let record = record::read(&record)?;
        self.backlog.help();
        Ok(Box::new(move || self.replay(record)))
    }

    fn has_missed_a_file(&self) -> bool {
        self.state.lock().losses.is_discovered
    }

    fn skip_ids(&self, log_bytes: u64) {
        let mut state = self.state.lock();
        let skipped = log_bytes.min(MAX_UNFLUSHED_SERIES) as u32;
        state.next_ordinal = state.next_ordinal.saturating_add(skipped);
        state.has_gap = true;
    }

    fn note_gap(&self, time: TimeRange, cause: Error) {
        self.state.lock().gaps.push((Millis::within(time), cause));
    }

    fn freeze(&self) {
        let state = &mut *self.state.lock();
        state.names = None;
        state.series.freeze();
        state.cut = self.unapplied.lock().cut(state.next_ordinal).into();
        state.freeze_marks(&self.staged);
        state.losses.freeze();
        self.begin_generation(state);
    }

    fn freeze_notes(&self) -> Option<Bytes> {
        self.take_notes()
    }

    fn freeze_as(&self, notes: Bytes) -> Result<()> {
        let state = &mut *self.state.lock();
        state.freeze_as(&notes)?;
        self.begin_generation(state);
        Ok(())
    }

    fn turn_follower(&self) -> bool {
        let state = &mut *self.state.lock();
        assert!(self.staged.lock().is_empty(), "a release follows every record that was staged");
        state.turn_follower()
    }

    async fn flush(&self, sequence: u64, out: &FileWriter) -> Result<Vec<FileMeta>> {
        let all = self.generations.load_full();
        let Some(frozen) = &all.frozen else { return Ok(Vec::new()) };
        let (cut, marks, (cut_off, orphans), has_gap) = {
            let state = self.state.lock();
            (
                state.cut.clone(),
                state.ending.frozen.clone(),
                state.losses.frozen.clone(),
                state.has_gap,
            )
        };
        // The lowest is for the gap's own files.
        let sequence = sequence.max(has_gap.into());
        let adopted = loss::adopt(&self.files.passing(), &all.list, &orphans).await?;
        let written = flush::write((frozen, &cut), &marks, &adopted, sequence, out).await?;
        Ok([cut_off, written].concat())
    }

    fn committed(&self, list: FileList, flushed: bool) {
        let mut state = self.state.lock();
        let before = self.generations.load_full();
        let frozen = before.frozen.clone().filter(|_| !flushed);
        self.generations.store(Arc::new(Generations {
            frozen,
            active: before.active.clone(),
            list,
        }));
        if flushed {
            state.cut = Default::default();
            state.ending.frozen = Default::default();
            state.losses.frozen = Default::default();
            state.ending.note_flush();
            self.hidden.store(None);
        }
        // Freeing a generation takes a while.
        drop(state);
        drop(before);
    }

    fn view(&self) -> Option<View> {
        self.backlog.finish();
        self.hidden.load().is_none().then(|| self.generations.load_full() as View)
    }

    async fn unflushed(&self, selection: &Selection, query: &Query) -> Result<Bytes> {
        if let Some((until_ms, error)) = self.hidden.load_full().as_deref()
            && Millis::within(selection.time).first <= *until_ms
        {
            return Err(error.clone());
        }
        self.backlog.finish();
        message::encode(&self.generations.load_full(), &self.files, selection, query).await
    }

    async fn audit(&self) -> Result<bool> {
        self.audit_labels().await
    }

    async fn end_emptied(&self, deleted: &ErasedOf<'_>, log: &dyn Log) -> Result<bool> {
        let list = self.generations.load().list.clone();
        let emptied = crate::emptied::living(&self.files.passing(), &list, deleted).await?;
        if emptied.is_empty() {
            return Ok(false);
        }
        self.end_and_log(&emptied, log).await.map(|()| true)
    }

    fn seeds(&self, since: u32) -> (Seeds, u32) {
        self.read_seeds(since)
    }

    fn memory_bytes(&self) -> usize {
        let unflushed: usize =
            self.generations.load().iter().map(|generation| generation.memory_bytes()).sum();
        self.series_bytes() + unflushed
    }

    fn count_series(&self, database: DatabaseId) {
        self.state.lock().enter_epoch(database);
    }

    fn series_bytes(&self) -> usize {
        self.series_bytes.load(Ordering::Relaxed)
    }
}
