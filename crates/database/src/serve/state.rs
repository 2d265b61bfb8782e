//! What an open database's tasks tell each other.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use treering_core::{Error, Result, Signal};
use treering_engine::Phase;

use crate::{
    follow::announce::Freeze,
    manifest::{Delta, Manifest, Position},
    open::fill::{Replayed, is_sequential},
};

#[derive(Default)]
pub(crate) struct State {
    /// The last committed manifest, as readers see it.
    pub manifest: Arc<Manifest>,
    /// What it last wrote as the backup.
    pub backup: Arc<Manifest>,
    pub tables: [TableState; 3],
    /// No other node can answer for it, and its backup lists its log.
    pub is_confirmed: bool,
    /// Every record in a slot before this is applied, and no other.
    pub applied_below: u64,
    /// The database is on its way to having no owner.
    pub is_closing: bool,
    /// The database's release is stored, and every record before it applied.
    pub is_drained: bool,
    pub is_abandoned: bool,
    /// Until then its standby may claim the manifest for a swap, of which no map tells.
    pub offered_until: Duration,
    /// The database's epoch has ended, and every table has gone quiet.
    pub is_closed: bool,
    pub next_stem: u64,
    pub next_sequence: u64,
    /// The stems of files that are being written, which a sweep must not take for garbage.
    pub stems_in_use: BTreeSet<String>,
    /// The files that no manifest will list again, with when each was first found so.
    pub dead: BTreeMap<String, Duration>,
    /// The database's folder may have garbage that only a listing can find.
    pub is_littered: bool,
    /// Why the database gave up, or that it has nothing left to do.
    pub end: Option<Result<()>>,
}

/// The counts of bytes are running totals of the log's records: applied, frozen, then flushed.
#[derive(Default)]
pub(crate) struct TableState {
    pub applied_bytes: u64,
    pub frozen_bytes: u64,
    pub flushed_bytes: u64,
    pub frozen_at: Position,
    pub last_freeze: Option<Freeze>,
    /// The table was frozen as a follower, and its last owner never committed that flush.
    pub has_inherited_freeze: bool,
    /// The table began with records that it had followed, and that were not due for a flush at once.
    pub is_inherited: bool,
    pub last_write: Duration,
    /// The table has had no write for `quiet_after`.
    pub is_quiet: bool,
    /// Set while there are records that are not frozen.
    pub flush_at: Option<Duration>,
    pub backlog_bytes: u64,
    /// What the table still held after its last flush.
    pub resident_bytes: u64,
    /// The version of the file list for which no compaction was due, in the closed phase.
    pub settled_version: Option<u64>,
    /// The table lacks records that are in no gap of the manifest, so its replay point must stay.
    pub is_damaged: bool,
    /// Why its files cannot be loaded.
    pub closed_by: Option<Error>,
    /// The last changes to its list of files, each with the version that it was made to.
    pub deltas: VecDeque<(u64, Arc<Delta>)>,
}

impl State {
    /// What was `replayed` is due at `flush_at`.
    pub fn new(
        manifest: Arc<Manifest>,
        replayed: &[Replayed],
        now: Duration,
        flush_at: Duration,
    ) -> Self {
        let mut tables = std::array::from_fn(|index| {
            let Replayed { bytes, frozen, damage, gaps, .. } = &replayed[index];
            let (last_freeze, frozen_bytes) = frozen.clone().unzip();
            TableState {
                frozen_at: last_freeze.as_ref().map(|freeze| freeze.to).unwrap_or_default(),
                frozen_bytes: frozen_bytes.unwrap_or_default(),
                last_freeze: last_freeze.filter(|_| is_sequential(Signal::ALL[index])),
                has_inherited_freeze: frozen.is_some(),
                is_inherited: *bytes > 0 && !flush_at.is_zero(),
                applied_bytes: *bytes,
                flush_at: (*bytes > 0).then_some(flush_at),
                last_write: now,
                is_damaged: damage.is_some() || !gaps.is_empty(),
                closed_by: damage.clone(),
                ..TableState::default()
            }
        });
        // Even an empty flush lets go of the earlier owners' logs.
        if manifest.logs.len() > 1 && replayed.iter().all(|table| table.bytes == 0) {
            let sound = tables.iter_mut().filter(|table: &&mut TableState| !table.is_damaged);
            sound.take(1).for_each(|table| table.flush_at = Some(Duration::ZERO));
        }
        let next_sequence = manifest.next_sequence;
        Self { manifest, tables, next_sequence, is_littered: true, ..Self::default() }
    }

    pub fn has_gaps(&self) -> bool {
        self.manifest.gaps().next().is_some()
    }

    /// Whether the database is closed, flushed and whole, so that its manifest could stand for it.
    pub fn may_sleep(&self) -> bool {
        let is_in_files = |table: &TableState| table.unflushed_bytes() == 0 && !table.is_damaged;
        self.is_closed && self.tables.iter().all(is_in_files) && !self.has_gaps()
    }

    /// Whether it has no files left to compact or to delete.
    pub fn is_tidy(&self) -> bool {
        let mut tables = self.tables.iter().zip(&self.manifest.tables);
        tables.all(|(table, entry)| table.settled_version == Some(entry.version))
            && self.dead.is_empty()
            && !self.is_littered
    }
}

impl TableState {
    pub fn unflushed_bytes(&self) -> u64 {
        self.applied_bytes - self.flushed_bytes
    }

    /// Once writes stop, the last flushes must not wait for more to join them.
    pub fn phase(&self) -> Phase {
        if self.is_quiet && self.unflushed_bytes() == 0 { Phase::Closed } else { Phase::Live }
    }

    pub fn flush_now(&mut self) {
        self.flush_at = self.flush_at.map(|_| Duration::ZERO);
    }
}
