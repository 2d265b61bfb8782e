//! One open database under one token: three tables over a shared log and manifest.
//!
//! Durability rests on conditional writes alone. Nothing here trusts a lease or a clock.

mod closed;
mod compaction;
mod flush;
mod log;
pub(crate) mod manifest;
mod replay;
pub(crate) mod slot;
mod sweep;
mod takeover;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
pub(crate) use compaction::Compactor;
use manifest::{Manifest, Stored};
use parking_lot::Mutex;
pub(crate) use replay::list_slots;
pub(crate) use takeover::{Prepared, Recovered, explain, lacks_a_log};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use treering_core::{Bounds, Error, Outcome, Phase, Query, Result, Selection, Signal, Table};

use crate::{
    Dormant, Lane, Usage,
    context::Context,
    layout,
    packed::Packed,
    protocol::{message::Target, timers::HOLD_MANIFEST_FOR},
    safeguard::{self, Safeguard},
    store::Swap,
    watched::Watched,
    writer::{Budget, Rate},
};

/// Writes are refused once a table's flushes are this many behind, which bounds a replay.
const MAX_FLUSHES_BEHIND: f64 = 3.0;

pub(crate) struct Database {
    cx: Arc<Context>,
    budget: Arc<Budget>,
    compactor: Arc<Compactor>,
    target: Target,
    /// Ends this database's tasks.
    stop: CancellationToken,
    tables: Vec<Arc<dyn Table>>,
    queue: Watched<log::Queue>,
    /// The next slot of this token's log to apply. Held while any table applies or freezes.
    applied_below: Mutex<u64>,
    /// Held for the whole of a commit.
    stored: tokio::sync::Mutex<Stored>,
    state: Watched<State>,
    /// What the budget has been told that each table holds.
    memory_bytes: Mutex<[u64; 3]>,
    load: Mutex<Rate>,
}

struct State {
    /// The last committed manifest, as readers see it.
    manifest: Arc<Manifest>,
    tables: [TableState; 3],
    /// Its epoch has ended, and every table has gone quiet.
    is_closed: bool,
    next_stem: u64,
    next_sequence: u64,
    /// The stems of files that are being written, which a sweep must not take for garbage.
    stems_in_use: BTreeSet<String>,
    /// A successor is opening the files, so commits wait.
    held_until: Duration,
    /// Why the database gave up, or that it has nothing left to do.
    end: Option<Result<()>>,
}

/// The counts of bytes are running totals of the log's records: applied, frozen, then flushed.
#[derive(Default)]
struct TableState {
    applied_bytes: u64,
    frozen_bytes: u64,
    flushed_bytes: u64,
    last_write: Duration,
    /// It has had no write for `quiet_after`.
    is_quiet: bool,
    /// Set while there are records that are not frozen.
    flush_at: Option<Duration>,
    backlog_bytes: u64,
    /// What the table still held after its last flush.
    resident_bytes: u64,
    /// The version of the file list for which no compaction was due, in the closed phase.
    settled_version: Option<u64>,
    /// Its files cannot be loaded, so its records stay in the log, and its replay point stays too.
    is_damaged: bool,
}

impl TableState {
    fn unflushed_bytes(&self) -> u64 {
        self.applied_bytes - self.flushed_bytes
    }

    /// Once writes stop, the last flushes must not wait for more to join them.
    fn phase(&self) -> Phase {
        if self.is_quiet && self.unflushed_bytes() == 0 { Phase::Closed } else { Phase::Live }
    }

    fn flush_now(&mut self) {
        self.flush_at = self.flush_at.map(|_| Duration::ZERO);
    }
}

/// Tells a gateway or querier to look for the database elsewhere.
pub(crate) fn moved(target: Target) -> Error {
    Error::Stale(format!("database {} is changing owner", target.database))
}

impl Database {
    /// Commits the ends of a recovered database's earlier logs, and starts its tasks.
    pub async fn open(
        cx: Arc<Context>,
        budget: Arc<Budget>,
        compactor: Arc<Compactor>,
        target: Target,
        Recovered { stored, logs, tables, .. }: Recovered,
        stop: CancellationToken,
    ) -> Result<Arc<Self>> {
        let table_state = |signal: Signal| {
            let applied_bytes = tables[signal as usize].bytes;
            // At once, or a run of crashes would make each replay longer than the last.
            let flush_at = (applied_bytes > 0).then_some(Duration::ZERO);
            let (last_write, is_damaged) = (cx.now(), tables[signal as usize].damage.is_some());
            TableState { applied_bytes, flush_at, last_write, is_damaged, ..Default::default() }
        };
        let state = State {
            manifest: stored.manifest.clone(),
            tables: Signal::ALL.map(table_state),
            is_closed: false,
            next_stem: 0,
            next_sequence: stored.manifest.next_sequence,
            stems_in_use: BTreeSet::new(),
            held_until: Duration::ZERO,
            end: None,
        };
        let database = Arc::new(Self {
            cx,
            budget,
            compactor,
            target,
            stop,
            tables: tables.into_iter().map(|replayed| replayed.table).collect(),
            queue: Watched::default(),
            applied_below: Mutex::new(0),
            stored: stored.into(),
            state: Watched::new(state),
            memory_bytes: Mutex::default(),
            load: Mutex::default(),
        });
        database.measure_memory();
        if logs != database.manifest().logs {
            // This also proves that no later owner was deleting slots while they were read.
            database.commit(|next| next.logs = logs, None).await?;
        }

        database.start_log();
        database.spawn(Lane::Flush, database.clone().keep_sweeping());
        for signal in Signal::ALL {
            if database.state.read(|state| state.tables[signal as usize].is_damaged) {
                database.spawn(Lane::Flush, database.clone().await_repair(signal));
                continue;
            }
            database.spawn(Lane::Flush, database.clone().keep_flushing(signal));
            database.spawn(Lane::Flush, database.clone().keep_tidying(signal));
            database.spawn(Lane::Flush, database.clone().keep_compacting(signal));
        }
        Ok(database)
    }

    /// A tenant may go up to one flush further behind, by its `modesty` from 0 to 1.
    pub async fn write(
        &self,
        signal: Signal,
        packed: Packed,
        bounds: Bounds,
        modesty: f64,
    ) -> Result<Outcome> {
        let index = signal as usize;
        let unflushed = self.state.read(|state| state.tables[index].unflushed_bytes());
        let flushes_behind = unflushed as f64 / self.cx.config.flush_bytes as f64;
        if flushes_behind >= MAX_FLUSHES_BEHIND + modesty {
            self.cx.count(|counters| counters.overload_refusals += 1);
            return Err(Error::Unavailable(format!(
                "flushes of {} in database {} are behind",
                signal.as_str(),
                self.target.database
            )));
        }
        if self.queue.read(|queue| queue.closed) {
            return Err(moved(self.target));
        }
        if self.queue.read(|queue| queue.is_behind(self.cx.now())) {
            self.cx.count(|counters| counters.overload_refusals += 1);
            return Err(Error::Unavailable(format!(
                "the log of database {} is behind: the object store, or the link to it, is slow",
                self.target.database
            )));
        }
        let part = packed.open()?;
        self.load.lock().add(part.len() as u64, self.cx.now());
        let log = log::Appender { database: self, signal, part: part.clone(), packed };
        self.tables[index].write(part, bounds, &log).await
    }

    /// The unflushed records first and the manifest after, so that a flush hides nothing.
    pub async fn read(
        &self,
        selection: &Selection,
        query: &Query,
    ) -> Result<(Bytes, Arc<Manifest>)> {
        let unflushed = self.tables[selection.signal as usize].unflushed(selection, query).await?;
        Ok((unflushed, self.manifest()))
    }

    /// The manifest must be read after this, as in [`Self::read`].
    pub fn view(&self, signal: Signal) -> Option<treering_core::View> {
        self.tables[signal as usize].view()
    }

    pub fn pace_introductions(&self, share: f32) {
        self.tables.iter().for_each(|table| table.pace_introductions(share));
    }

    /// Flushes every table that has at least `bytes` in the log, to free memory.
    pub fn flush_larger_than(&self, bytes: u64) {
        let is_large = |table: &TableState| table.applied_bytes - table.frozen_bytes >= bytes;
        self.state.update(|state| {
            state.tables.iter_mut().filter(|table| is_large(table)).for_each(TableState::flush_now);
        });
    }

    /// Flushes all that has been applied so far.
    async fn flush_all(&self) {
        let goals = self.state.update(|state| {
            state.held_until = Duration::ZERO;
            state.tables.iter_mut().for_each(TableState::flush_now);
            state.tables.each_ref().map(|table| table.applied_bytes)
        });
        let reached = |(table, goal): (&TableState, u64)| table.flushed_bytes >= goal;
        self.state.until(|state| state.tables.iter().zip(goals).all(reached)).await;
    }

    /// Leaves a successor little to replay, and a manifest that stays as it is for a while.
    pub async fn prepare_handoff(&self) {
        self.flush_all().await;
        self.state.update(|state| state.held_until = self.cx.now() + HOLD_MANIFEST_FOR);
        drop(self.stored.lock().await);
    }

    /// Keeps the manifest as it is for another while, unless it has already been let go.
    pub fn keep_holding(&self) {
        let now = self.cx.now();
        self.state.update(|state| {
            if now < state.held_until {
                state.held_until = now + HOLD_MANIFEST_FOR;
            }
        });
    }

    /// Takes no more writes, and waits until those already taken are durable.
    pub async fn drain(&self) {
        self.queue.update(|queue| queue.closed = true);
        self.queue.until(|queue| queue.drained).await;
    }

    /// Drains and flushes, so that the manifest alone holds every record.
    pub async fn close(&self) -> Dormant {
        self.drain().await;
        self.flush_all().await;
        self.manifest().dormant()
    }

    /// Waits until the database fails, or is ready to become dormant.
    pub async fn finished(&self) -> Result<()> {
        self.state.find(|state| state.end.clone()).await
    }

    pub async fn failure(&self) -> Error {
        self.state.find(|state| state.end.clone()?.err()).await
    }

    /// Ends every task, and fails the writes that are waiting.
    pub fn abandon(&self) {
        self.stop.cancel();
        self.queue.update(log::Queue::abandon);
    }

    pub fn load_bytes_per_second(&self) -> u64 {
        self.load.lock().per_second(self.cx.now())
    }

    /// Whether flushes leave a third of the budget in use, as a dictionary of dead series does.
    pub fn is_bloated(&self) -> bool {
        let limit = self.cx.config.memory_bytes / 3;
        self.state.read(|state| state.tables.iter().any(|table| table.resident_bytes >= limit))
    }

    pub fn usage(&self) -> Usage {
        let load_bytes_per_second = self.load_bytes_per_second();
        self.state.read(|state| Usage {
            unflushed_bytes: state.tables.iter().map(TableState::unflushed_bytes).sum(),
            compaction_backlog_bytes: state.tables.iter().map(|table| table.backlog_bytes).sum(),
            load_bytes_per_second,
            ..state.manifest.usage()
        })
    }

    pub fn manifest(&self) -> Arc<Manifest> {
        self.state.read(|state| state.manifest.clone())
    }

    /// Runs one of the database's tasks. If it fails, so does the database.
    fn spawn(
        self: &Arc<Self>,
        lane: Lane,
        task: impl Future<Output = Result<()>> + Send + 'static,
    ) {
        let database = self.clone();
        self.cx.spawn_until(&self.stop, lane, async move {
            if let Err(error) = task.await {
                database.state.update(|state| state.end = Some(Err(error)));
                database.abandon();
            }
        });
    }

    /// Changes the manifest, then shows the change to readers, then to the tables.
    ///
    /// An error leaves the outcome unknown, and must end the database.
    async fn commit(
        &self,
        change: impl FnOnce(&mut Manifest),
        flushed: Option<Signal>,
    ) -> Result<()> {
        let mut stored = loop {
            let stored = self.stored.lock().await;
            let held = self.state.read(|state| state.held_until).saturating_sub(self.cx.now());
            if held.is_zero() {
                break stored;
            }
            drop(stored);
            let _ = timeout(held, self.state.until(|state| state.held_until.is_zero())).await;
        };
        let mut next = Manifest::clone(&stored.manifest);
        change(&mut next);
        next.version += 1;
        for (table, old) in next.tables.iter_mut().zip(&stored.manifest.tables) {
            if !Arc::ptr_eq(&table.files, &old.files) {
                table.version = next.version;
            }
        }
        let (path, body) = (layout::manifest(self.target.database), next.encode());
        let version = loop {
            match self.cx.data.swap(&path, stored.version.as_ref(), body.clone().into()).await? {
                Swap::Done(version) => break version,
                Swap::Lost(_) if safeguard::holds(Safeguard::ManifestToken) => {
                    return Err(takeover::superseded(self.target));
                }
                Swap::Lost(found) => stored.version = Some(found.version),
            }
        };
        *stored = Stored { manifest: Arc::new(next), version: Some(version) };
        self.state.update(|state| state.manifest = stored.manifest.clone());
        for (signal, entry) in Signal::ALL.into_iter().zip(&stored.manifest.tables) {
            let flushed = flushed == Some(signal);
            if flushed || entry.version == stored.manifest.version {
                self.tables[signal as usize].committed(entry.files.clone(), flushed);
            }
        }
        Ok(())
    }

    /// A name for new files, which sweeps spare until `release_stem`.
    fn take_stem(&self) -> String {
        self.state.update(|state| {
            let stem = format!("{}-{}", self.target.token.0, state.next_stem);
            state.next_stem += 1;
            state.stems_in_use.insert(stem.clone());
            stem
        })
    }

    /// Called only once the stem's files are committed, or are known never to be.
    fn release_stem(&self, stem: &str) {
        self.state.update(|state| state.stems_in_use.remove(stem));
    }

    fn measure_memory(&self) {
        let mut told = self.memory_bytes.lock();
        for (signal, told) in Signal::ALL.into_iter().zip(told.iter_mut()) {
            let held = self.tables[signal as usize].memory_bytes() as u64;
            self.budget.replace(signal, std::mem::replace(told, held), held);
        }
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        for (signal, told) in Signal::ALL.into_iter().zip(*self.memory_bytes.get_mut()) {
            self.budget.replace(signal, told, 0);
        }
    }
}
