//! An owner that has handed its database over goes on as a follower, with the tables that it has.
//!
//! It becomes what any follower is that has heard the last announcement: the same records, and the freeze
//! that is not yet committed. So the rules by which followers pass to a new owner cover it.

use treering_core::{Error, Result, Signal, TimeRange};
use treering_map::safeguard::{self, Safeguard};

use crate::{
    Announcement, Database, Heard, TableState,
    follow::{announce::Freeze, deferred::Deferred},
    manifest::{Position, Stored},
    open::fill::{Replayed, is_sequential},
};

/// What a follower begins with in place of loading.
pub(crate) struct FormerOwner {
    pub stored: Stored,
    pub last: Announcement,
    /// By signal.
    pub tables: Vec<Replayed>,
}

impl Database {
    /// Gives up the tables of a database that has been [handed over](Self::hand_over), once it is abandoned.
    pub(crate) async fn step_down(&self) -> Result<FormerOwner> {
        self.stop.cancelled().await;
        let _tasks_have_ended = self.tasks.write().await;
        let _no_repair = self.mending.lock().await;
        let stored = self.stored.lock().await.clone();
        let last = self.announce(&Heard::default());
        assert!(last.is_last, "a database steps down after its release");
        let tables = Signal::ALL.map(|signal| self.follower_table(signal, last.watermark.position));
        let tables = tables.into_iter().collect::<Option<_>>();
        let tables = tables.ok_or_else(|| Error::Stale("a table is ahead of the log".into()))?;
        Ok(FormerOwner { stored, last, tables })
    }

    fn follower_table(&self, signal: Signal, end: Position) -> Option<Replayed> {
        let index = signal as usize;
        let mut table = self.table(signal);
        let fits_log = table.turn_follower();
        let mut deferred = self.deferred[index].clone();
        if deferred.is_none() && !is_sequential(signal) {
            let wrapped = deferred.insert(Deferred::new(self.cx.clone(), table));
            table = std::sync::Arc::new(wrapped.clone());
        }
        let mut replayed = Replayed::new(table, self.cx.now());
        replayed.deferred = deferred;
        // The next owner's marks of changes replace this, unless it dies first.
        replayed.times = vec![(Position { slot: end.slot - 1, ..end }, TimeRange::ALL)];
        self.state.read(|state| {
            let owned @ TableState { frozen_bytes, flushed_bytes, .. } = &state.tables[index];
            (fits_log && !owned.is_damaged && !state.has_gaps()).then_some(())?;
            replayed.bytes = owned.unflushed_bytes();
            replayed.times.retain(|_| replayed.bytes > 0);
            if frozen_bytes > flushed_bytes && safeguard::holds(Safeguard::FreezeOutlastsRelease) {
                let from = state.manifest.tables[index].replay_from;
                let unannounced = Freeze { from, to: owned.frozen_at, notes: Default::default() };
                // No follower repeats a freeze of lines or spans, so theirs need no notes.
                let unannounced = Some(unannounced).filter(|_| !is_sequential(signal));
                let freeze = owned.last_freeze.clone().or(unannounced)?;
                replayed.frozen = Some((freeze, frozen_bytes - flushed_bytes));
            }
            Some(replayed)
        })
    }
}
