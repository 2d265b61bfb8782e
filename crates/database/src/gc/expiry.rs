//! Deleting the records that are past retention.
//!
//! A file goes once all its records have expired. One that also has newer records is rewritten only
//! for the floor with which its database was opened, and a shorter retention has that opened anew.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tokio::{sync::Mutex, time::sleep};
use treering_context::Lane;
use treering_core::{Result, Signal, TimeRange, Timestamp};
use treering_engine::Job;

use crate::{Database, Manifest};

/// How long a damaged file waits for its next rewriting.
const RETRY_AFTER: Duration = Duration::from_secs(300);

/// The rewriting of files without their records from before a floor.
pub(crate) struct Purge {
    floor: Timestamp,
    /// Held by the task that runs its jobs.
    turn: Arc<Mutex<()>>,
}

impl Purge {
    pub fn below(floor: Timestamp) -> Self {
        Self { floor, turn: Arc::default() }
    }
}

impl Database {
    /// Drops the files and gaps that end at or below the floor.
    pub(crate) async fn expire(&self) -> Result<()> {
        let floor = self.cx.view.map().floor;
        if self.manifest().expires().is_none_or(|expires| expires > floor) {
            return Ok(());
        }
        let drop_expired = |next: &mut Manifest| {
            next.lose_samples_below(floor);
            for (table, signal) in next.tables.iter_mut().zip(Signal::ALL) {
                table.gaps.retain(|gap| gap.time.end > floor);
                if table.files.list().iter().any(|file| file.time.end <= floor) {
                    let kept = self.cx.engine(signal).expire(table.files.list(), floor);
                    table.files.set(kept.into());
                }
            }
        };
        self.deleting_below(floor, self.commit(drop_expired, None)).await
    }

    /// Starts the jobs that are due, and returns whether there are none.
    pub(crate) fn go_on_purging(self: &Arc<Self>, &Purge { floor, ref turn }: &Purge) -> bool {
        let Ok(turn) = turn.clone().try_lock_owned() else { return false };
        if self.next_purge(floor, &BTreeSet::new()).is_none() {
            return true;
        }
        let database = self.clone();
        self.spawn(Lane::Flush, async move {
            let _turn = turn;
            let mut damaged = BTreeSet::new();
            while let Some((signal, job)) = database.next_purge(floor, &damaged) {
                database.announce_loss(signal, TimeRange::new(Timestamp::MIN, floor)).await?;
                let rewrite = database.compact(signal, job);
                damaged.extend(database.deleting_below(floor, rewrite).await?.1);
            }
            if !damaged.is_empty() {
                sleep(RETRY_AFTER).await;
            }
            Ok(())
        });
        false
    }

    /// A table that lacks records is left as it is, so that they can be restored.
    fn next_purge(&self, floor: Timestamp, damaged: &BTreeSet<String>) -> Option<(Signal, Job)> {
        let manifest = self.manifest();
        Signal::ALL.into_iter().find_map(|signal| {
            let table = manifest.table(signal);
            let is_damaged = self.state.read(|state| state.tables[signal as usize].is_damaged);
            if is_damaged || !table.gaps.is_empty() {
                return None;
            }
            let jobs = self.cx.engine(signal).plan_expiry(table.files.list(), floor);
            let is_sound = |job: &Job| job.inputs.iter().all(|file| !damaged.contains(&file.name));
            Some((signal, jobs.into_iter().find(is_sound)?))
        })
    }

    /// Voids the cached results that a `deletion` makes untrue, should the floor fall again.
    ///
    /// The first mark is stored with it. The second is for results that were made meanwhile.
    async fn deleting_below<T>(&self, floor: Timestamp, deletion: impl Future<Output = T>) -> T {
        let mark = || {
            let _no_write_is_half_shown = self.applied.lock();
            for changes in &self.changes {
                let mut changes = changes.lock();
                changes.mark(self.target.token.0, TimeRange::new(Timestamp::MIN, floor));
                changes.publish();
            }
        };
        mark();
        let outcome = deletion.await;
        mark();
        outcome
    }
}
