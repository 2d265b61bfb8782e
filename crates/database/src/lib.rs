//! One open database under one token: three tables over a manifest and its writer's log.
//!
//! Durability rests on conditional writes alone. Nothing here trusts a lease or a clock.

mod cluster;
mod copy;
mod follow;
mod gc;
pub mod manifest;
mod memory;
mod open;
pub mod repair;
mod serve;
pub mod summary;

use std::{sync::Arc, time::Duration};

pub use cluster::backups::add_missing_backups;
pub use cluster::bootstrap::{self, init};
pub use cluster::upgrade::Newcomer;
pub use copy::{Copied, OtherObjects, copy_cluster};
pub use follow::announce::{Announcement, Heard, Quiet, Release};
pub use follow::follower::Follower;
pub use follow::showing::Shown;
pub use gc::collect::{
    keep_collecting_logs, keep_unpinning, seal_abandoned_logs, seal_dropped_logs,
};
pub use gc::keeper::Keeper;
use manifest::{Backup, Manifest, Position, Stored};
pub use memory::budget::{Admitted, Budget};
pub use memory::relief::relieve_memory;
pub use open::claim::{Opening, explain};
pub(crate) use open::fill::is_sequential;
use open::replay::Replay;
pub use open::replay::Seal;
pub use repair::{
    FsckReport, fsck, keep_noting_leases, lacks_a_claim, rest_after_restore, restore_lost_claims,
};
pub use serve::compaction::Compactor;
use serve::state::{State, TableState};
pub use serve::write::Offered;
use tokio_util::sync::CancellationToken;
use treering_context::{Context, Lane, watched::Watched};
use treering_core::{Changes, Error, Rate, Result, Signal, budget::Lock};
use treering_engine::{Seeds, Table};
use treering_map::{Dormant, Usage, message::Target};
use treering_wal::{Replayers, Stream, Tails, Wal};

/// What a node's databases have in common.
pub struct Shared {
    pub cx: Arc<Context>,
    pub wal: Wal,
    replayers: Replayers,
    tails: Tails,
    arrivals: follow::arrivals::Arrivals,
    pub admission: Arc<memory::admission::Admission>,
    pub budget: Arc<Budget>,
    pub compactor: Compactor,
    /// When the next flush that only its age calls for may start.
    timed_flush_at: tokio::sync::Mutex<Duration>,
}

impl Shared {
    pub fn new(cx: Arc<Context>) -> Self {
        Self {
            wal: Wal::new(cx.clone()),
            replayers: Replayers::default(),
            tails: Tails::default(),
            arrivals: follow::arrivals::Arrivals::new(&cx.config),
            admission: memory::admission::Admission::new(cx.clone()),
            budget: Arc::new(Budget::new(cx.config.memory_bytes, cx.config.headroom.clone())),
            compactor: Compactor::new(cx.clone()),
            timed_flush_at: Default::default(),
            cx,
        }
    }
}

pub struct Database {
    passes: gc::erasure::Passes,
    cx: Arc<Context>,
    shared: Arc<Shared>,
    target: Target,
    opened_at: Duration,
    /// Ends this database's tasks.
    stop: CancellationToken,
    /// Each task shares it until it has ended, which is some time after `stop`.
    tasks: Arc<tokio::sync::RwLock<()>>,
    tables: Vec<Arc<dyn Table>>,
    /// Those of `tables` again that were inherited with their records deferred.
    deferred: Vec<Option<follow::deferred::Deferred>>,
    changes: [Lock<Changes>; 3],
    stream: Stream,
    /// Held while any table applies or freezes.
    applied: Lock<follow::announce::Applied>,
    /// Held for the whole of a commit.
    stored: tokio::sync::Mutex<Stored>,
    /// Held while it is written, and while garbage is judged by it.
    backup: tokio::sync::Mutex<Backup>,
    /// Held while a gap is looked into, or a loss accepted.
    mending: tokio::sync::Mutex<()>,
    state: Watched<State>,
    /// Told of each slot that is applied, which those who wait on `state` are not.
    slots: Watched<()>,
    /// What the budget has been told that each table holds.
    memory_bytes: Lock<[u64; 3]>,
    series_bytes: Lock<u64>,
    load: Lock<Rate>,
    weighted_load: Lock<Rate>,
    /// The next epoch has the [`Self::seeds`] before this.
    pub seeded_below: Lock<u32>,
}

impl Database {
    /// Waits until the database may show and acknowledge records.
    pub async fn confirmed(&self) -> Result<()> {
        let look = |state: &State| match state.is_confirmed {
            true => Some(Ok(())),
            false => state.is_abandoned.then(|| Err(self.target.moved())),
        };
        self.state.find(look).await
    }

    /// A reader must take the manifest after the table's records, so that a flush hides nothing.
    pub fn table(&self, signal: Signal) -> Arc<dyn Table> {
        self.tables[signal as usize].clone()
    }

    pub fn manifest(&self) -> Arc<Manifest> {
        self.state.read(|state| state.manifest.clone())
    }

    pub fn changes(&self, signal: Signal) -> Changes {
        self.changes[signal as usize].lock().clone()
    }

    /// See [`treering_engine::Table::seeds`].
    pub fn seeds(&self, since: u32) -> (Seeds, u32) {
        self.tables[Signal::Metrics as usize].seeds(since)
    }

    /// How many series have yet to be seeded into the next epoch, counting those that have ended.
    pub fn unseeded_series(&self) -> u32 {
        let (_, until) = self.seeds(u32::MAX);
        until.saturating_sub(*self.seeded_below.lock())
    }

    /// Releases its log and flushes, so that the manifest alone holds every record.
    pub async fn close(&self) -> Result<Dormant> {
        self.state.update(|state| state.is_closing = true);
        self.drain().await;
        self.flush_all().await;
        let are_sound =
            self.state.read(|state| state.tables.each_ref().map(|table| !table.is_damaged));
        let end_logs = |next: &mut Manifest| {
            let sound = next.tables.iter_mut().zip(are_sound).filter(|pair| pair.1);
            sound.for_each(|(table, _)| table.replay_from = Position::after(self.target.token));
        };
        self.commit(end_logs, None).await?;
        // First, since a compaction that is under way may commit at any time.
        let is_untidy = !self.state.read(State::is_tidy);
        Ok(Dormant { is_untidy, ..self.write_backup().await?.dormant() })
    }

    /// Takes no more writes after the next tick, and waits until those taken are applied.
    async fn drain(&self) {
        self.stream.release();
        self.state.until(|state| state.is_drained).await;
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
        self.stream.release();
        self.state.update(|state| state.is_abandoned = true);
    }

    fn fail(&self, error: Error) {
        self.state.update(|state| state.end = Some(Err(error)));
        self.abandon();
    }

    pub fn has_had_its_turn(&self) -> bool {
        self.cx.now() >= self.opened_at + self.cx.config.turn() && !self.state.read(State::has_gaps)
    }

    /// Whether it has a gap, or for any other reason has stayed open long after its last write.
    pub fn cannot_sleep(&self) -> bool {
        let now = self.cx.now();
        let limit = self.cx.config.turn() * 2;
        self.state.read(|state| {
            state.has_gaps() || state.tables.iter().all(|table| now >= table.last_write + limit)
        })
    }

    pub fn weighted_load(&self) -> u64 {
        self.weighted_load.lock().per_second_so_far(self.cx.now())
    }

    fn load_bytes_per_second(&self) -> u64 {
        self.load.lock().per_second_so_far(self.cx.now())
    }

    /// What flushes leave in its largest table, as a dictionary of dead series does.
    pub fn resident_bytes(&self) -> u64 {
        self.state
            .read(|state| state.tables.iter().map(|table| table.resident_bytes).max().unwrap_or(0))
    }

    pub fn usage(&self) -> Usage {
        let mut usage = self.manifest().usage();
        usage.load_bytes_per_second = self.load_bytes_per_second();
        self.state.read(|state| {
            for table in &state.tables {
                usage.unflushed_bytes += table.unflushed_bytes();
                usage.compaction_backlog_bytes += table.backlog_bytes;
                usage.damage.extend(table.closed_by.as_ref().map(Error::to_string));
            }
        });
        usage
    }

    /// Runs one of the database's tasks. If it fails, so does the database.
    fn spawn(
        self: &Arc<Self>,
        lane: Lane,
        task: impl Future<Output = Result<()>> + Send + 'static,
    ) {
        // Unboxed, it would take room twice: as a capture, and while it is awaited.
        let database = self.clone();
        let task = Box::pin(self.counted(task));
        self.cx.spawn_until(&self.stop, lane, async move {
            if let Err(error) = task.await {
                database.fail(error);
            }
        });
    }

    /// Has [`Self::step_down`] wait for `task`, which does nothing if it is too late for that.
    fn counted<T, F: Future<Output = Result<T>>>(
        &self,
        task: F,
    ) -> impl Future<Output = Result<T>> + use<T, F> {
        let share = self.tasks.clone().try_read_owned().ok().filter(|_| !self.stop.is_cancelled());
        let moved = self.target.moved();
        async move {
            let _share = share.ok_or(moved)?;
            task.await
        }
    }

    fn measure_memory(&self) {
        let mut told = self.memory_bytes.lock();
        for (signal, told) in Signal::ALL.into_iter().zip(told.iter_mut()) {
            let held = self.tables[signal as usize].memory_bytes() as u64;
            self.shared.budget.replace(signal, std::mem::replace(told, held), held);
        }
        let series = self.tables[Signal::Metrics as usize].series_bytes() as u64;
        self.shared
            .budget
            .replace_series(std::mem::replace(&mut self.series_bytes.lock(), series), series);
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        for (signal, told) in Signal::ALL.into_iter().zip(*self.memory_bytes.lock()) {
            self.shared.budget.replace(signal, told, 0);
        }
        self.shared.budget.replace_series(*self.series_bytes.lock(), 0);
        let stems = self.state.read(|state| state.stems_in_use.clone());
        if !stems.is_empty() {
            self.cx.spawn(Lane::Flush, gc::strays::delete(self.cx.clone(), self.target, stems));
        }
    }
}
