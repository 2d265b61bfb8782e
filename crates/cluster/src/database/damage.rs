//! Living with a lost object: taking it back if it is restored, or letting go of it when asked.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use treering_core::{Error, FileMeta, Result, Signal, TimeRange};

use super::{
    Database,
    fill::is_sequential,
    manifest::{Gap, LogEntry, Manifest},
};
use crate::{
    layout,
    protocol::message::Target,
    wal::{self, Slot},
};

/// How often a lost object is looked for: at first, and at last.
pub(super) const FIRST_LOOK: Duration = Duration::from_secs(10);
pub(super) const LAST_LOOK: Duration = Duration::from_secs(160);
const SLOTS_AT_ONCE: usize = 16;

/// Whether a database's own objects are at fault. An outdated map must open no epoch.
pub(crate) fn is_damage(error: &Error) -> bool {
    matches!(error, Error::Corrupt(_)) && *error != layout::outdated_map()
}

impl Database {
    /// Looks for each gap's lost slot until all are back, have expired, or have been given up.
    pub(super) async fn keep_mending(self: Arc<Self>, signal: Signal) -> Result<()> {
        let mut look_after = FIRST_LOOK;
        while !self.manifest().table(signal).gaps.is_empty() {
            tokio::time::sleep(look_after).await;
            look_after = (look_after * 2).min(LAST_LOOK);
            for gap in &self.manifest().table(signal).gaps {
                match self.replay_gap(signal, gap).await {
                    Ok((stem, files)) => self.close_gap(signal, gap, &stem, files).await?,
                    Err(error) => {
                        self.cx.count(|counters| counters.databases_failed += 1);
                        tracing::error!(database = %self.target.database, %error, "records stay lost");
                    }
                }
            }
        }
        Ok(())
    }

    /// Replays a gap into a table of its own, as the one that took its place has moved on.
    async fn replay_gap(&self, signal: Signal, gap: &Gap) -> Result<(String, Vec<FileMeta>)> {
        let (cx, database, index) = (&self.cx, self.target.database, signal as usize);
        let fetch = async |(LogEntry { token, source }, number)| {
            let slot = Slot::at(source, Target { database, token }, number);
            wal::fetch(&cx.data, &slot, Signal::ALL.map(|own| own == signal)).await?[index].clone()
        };
        // The lost one first, so that a look costs one request.
        fetch(gap.slots[0]).await?;
        let table = cx.engine(signal).open(cx.files(database), gap.files.list().clone()).await?;
        let mut sections = stream::iter(gap.slots.clone()).map(fetch).buffered(SLOTS_AT_ONCE);
        let mut is_empty = true;
        while let Some(records) = sections.try_next().await? {
            is_empty &= records.is_empty();
            records.iter().try_for_each(|record| table.apply(record.packed.open()?))?;
        }
        if is_empty {
            return Ok(Default::default());
        }
        table.freeze();
        let sequence = self.state.update(|state| {
            state.next_sequence += 1;
            state.next_sequence - 1
        });
        self.write_frozen(table, sequence).await
    }

    async fn close_gap(
        &self,
        signal: Signal,
        gap: &Gap,
        stem: &str,
        files: Vec<FileMeta>,
    ) -> Result<()> {
        let next_sequence = self.state.read(|state| state.next_sequence);
        let change = |next: &mut Manifest| {
            let table = &mut next.tables[signal as usize];
            table.gaps.retain(|other| other.object != gap.object);
            table.files.set(treering_core::with_flushed(table.files.list(), files, stem));
            next.next_sequence = next.next_sequence.max(next_sequence);
        };
        self.commit_repair(signal, gap.time, change).await?;
        self.release_stem(stem, true);
        tracing::info!(database = %self.target.database, object = gap.object, "a lost slot is back");
        if is_sequential(signal) {
            return Err(Error::Stale(format!(
                "its {} have files that they must load",
                signal.as_str()
            )));
        }
        Ok(())
    }

    /// A commit that changes answers, as no other does.
    async fn commit_repair(
        &self,
        signal: Signal,
        time: TimeRange,
        change: impl FnOnce(&mut Manifest),
    ) -> Result<()> {
        let changes = &self.changes[signal as usize];
        // Before, for the manifest's copy, and after, since any write may publish the first.
        changes.lock().mark(self.target.token.0, time);
        self.commit(change, None).await?;
        let applied = self.applied.lock();
        let mut changes = changes.lock();
        changes.mark(self.target.token.0, time);
        changes.publish();
        drop(applied);
        Ok(())
    }

    /// Gives up a file or slot that is missing or damaged, and says what went with it.
    pub async fn accept_loss(self: &Arc<Self>, object: &Path) -> Result<Vec<String>> {
        self.confirmed().await?;
        let (manifest, files) = (self.manifest(), self.cx.files(self.target.database));
        let (mut losses, mut must_reopen) = (Vec::new(), false);
        for signal in Signal::ALL {
            let table = manifest.table(signal);
            let gap = table.gaps.iter().find(|gap| gap.object == object.as_ref());
            let file =
                table.files.list().iter().find(|own| own.size > 0 && files.path(own) == *object);
            let Some(time) = gap.map(|gap| gap.time).or(file.map(|file| file.time)) else {
                continue;
            };
            if let Some(file) = file {
                match files.verify(file).await {
                    Ok(()) => return Err(Error::Invalid(format!("object {object} is sound"))),
                    Err(Error::Stale(_) | Error::Corrupt(_)) => {
                        must_reopen |= is_sequential(signal)
                    }
                    Err(error) => return Err(error),
                }
            }
            must_reopen |= self.state.read(|state| state.tables[signal as usize].is_damaged);
            let let_go = |next: &mut Manifest| {
                let table = &mut next.tables[signal as usize];
                table.gaps.retain(|gap| gap.object != object.as_ref());
                let keep = |own: &FileMeta| match Some(own) == file {
                    true => self.cx.engine(signal).tombstone(own),
                    false => Some(own.clone()),
                };
                table.files.set(table.files.list().iter().filter_map(keep).collect());
            };
            let repair = self.commit_repair(signal, TimeRange::ALL, let_go);
            let both = async { repair.await.map(|()| self.write_spare())?.await };
            both.await.inspect_err(|error| self.fail(error.clone()))?;
            let (database, signal, [from, to]) =
                (self.target.database, signal.as_str(), [time.start, time.end].map(|t| t.millis()));
            tracing::warn!(%database, %object, signal, "a loss has been accepted");
            losses.push(format!("{signal} of database {database}, between {from} and {to} ms"));
        }
        if must_reopen {
            self.fail(Error::Stale("a table must load its files without the lost one".into()));
        }
        Ok(losses)
    }
}
