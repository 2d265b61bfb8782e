//! Closing a gap once its lost slots are back, or have been given up.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use treering_core::{Error, FileMeta, Result, Signal, Table, TimeRange, Timestamp};
use treering_log::{LogId, Record, Slot};

use super::{
    Database,
    fill::is_sequential,
    manifest::{Gap, Manifest},
};

/// How often a lost object is looked for: at first, and at last. Its return is promised to be noticed
/// within 160 s, which takes in the look and the replay.
pub(super) const FIRST_LOOK: Duration = Duration::from_secs(10);
pub(super) const LAST_LOOK: Duration = Duration::from_secs(80);
/// How long a log that had lost its end must have gained no slot.
const WHOLE_AFTER: Duration = Duration::from_secs(60);
/// How much longer such a log is kept and looked at, in case its copy has only paused.
const WATCH_FOR: Duration = Duration::from_secs(3600);
const SLOTS_AT_ONCE: usize = 16;

/// A slot's path, and what is wrong with it.
type Lost = (String, Error);
/// A stem that is in use, and its files.
type Written = (String, Vec<FileMeta>);
/// What takes a gap's place: files, and perhaps the gap itself, now filled.
type Mended = (Written, Option<Gap>);

/// A gap's records, as far as they can be read.
#[derive(Default)]
pub(super) struct Salvage {
    /// Absent if there is none.
    table: Option<Arc<dyn Table>>,
    /// The first that cannot.
    pub lost: Option<Lost>,
}

impl Database {
    /// Looks for each gap's lost slots until all are back, have expired, or have been given up.
    pub(super) async fn keep_mending(self: Arc<Self>, signal: Signal) -> Result<()> {
        let mut look_after = FIRST_LOOK;
        while !self.manifest().table(signal).gaps.is_empty() {
            if self.manifest().table(signal).gaps.iter().any(|gap| gap.open_ends().next().is_some())
            {
                look_after = look_after.min(WHOLE_AFTER);
            }
            tokio::time::sleep(look_after).await;
            look_after = (look_after * 2).min(LAST_LOOK);
            let _turn = self.mending.lock().await;
            for gap in &self.manifest().table(signal).gaps {
                if gap.is_filled() {
                    self.watch(signal, gap).await?;
                    continue;
                }
                let (object, error) = match self.look_into(signal, gap).await {
                    Ok(Ok(mended)) => {
                        self.close_gap(signal, gap, mended).await?;
                        reopen_if_sequential(signal)?;
                        continue;
                    }
                    Ok(Err(lost)) => lost,
                    Err(error) => (gap.object.clone(), error),
                };
                if matches!(error, Error::Stale(_) | Error::Corrupt(_)) {
                    self.rename_gap(signal, gap, object, &error).await?;
                }
                self.cx.count(|counters| counters.databases_failed += 1);
                tracing::error!(database = %self.target.database, %error, "records stay lost");
            }
        }
        Ok(())
    }

    /// Opens a filled gap again if more of its log has come back, and drops it once none has for long.
    async fn watch(&self, signal: Signal, gap: &Gap) -> Result<()> {
        // Counted first, so that a slot which comes in between delays the drop.
        let mut is_over = true;
        for log in Vec::from_iter(gap.open_ends()) {
            is_over &= self.unchanged_for(log).await.is_ok_and(|time| time >= WATCH_FOR);
        }
        match gap.has_more(&self.cx.data, self.target.database).await {
            Ok(true) => {
                let cause =
                    Error::Stale(format!("the log of object {} is coming back", gap.object));
                self.rename_gap(signal, gap, gap.object.clone(), &cause).await
            }
            Ok(false) if is_over => {
                let drop_it = |next: &mut Manifest| {
                    next.tables[signal as usize].gaps.retain(|other| other.object != gap.object);
                };
                self.commit(drop_it, None).await
            }
            Ok(false) | Err(_) => Ok(()),
        }
    }

    pub(super) async fn fetch(&self, signal: Signal, slot: &Slot) -> Result<Result<Vec<Record>>> {
        let found =
            treering_log::fetch(&self.cx.data, slot, Signal::ALL.map(|own| own == signal)).await?;
        Ok(found[signal as usize].clone())
    }

    /// Replays nothing while the slot that the gap names is still lost, so that a look is cheap.
    async fn look_into(&self, signal: Signal, gap: &Gap) -> Result<Result<Mended, Lost>> {
        let slots = gap.needed_slots(&self.cx.data, self.target.database).await?;
        if let Some(named) = slots.iter().find(|slot| slot.path().as_ref() == gap.object)
            && let Err(cause) = self.fetch(signal, named).await?
        {
            return Ok(Err((gap.object.clone(), cause)));
        }
        for log in Vec::from_iter(gap.open_ends()) {
            if self.unchanged_for(log).await? < WHOLE_AFTER {
                return Err(Error::Unavailable(format!("more of log {log} may yet be restored")));
            }
        }
        let filled = gap.filled_with(&slots, is_sequential(signal));
        match self.salvage(signal, gap, slots).await? {
            Salvage { lost: Some(lost), .. } => Ok(Err(lost)),
            whole => Ok(Ok((self.write_salvage(whole).await?, filled))),
        }
    }

    /// Nothing says where such a log ended, so it counts as whole once no more of it is coming back.
    async fn unchanged_for(&self, log: LogId) -> Result<Duration> {
        let (listed_at, objects) = (self.cx.now(), self.cx.data.list(&log.folder()).await?);
        let slots = objects.iter().filter(|object| !treering_log::is_seal(object)).count();
        let mut all = self.shared.restored_logs.lock();
        match all.get(&log).filter(|(known, _)| *known == slots) {
            Some(&(_, since)) => Ok(listed_at.saturating_sub(since)),
            None => {
                all.insert(log, (slots, self.cx.now()));
                Ok(Duration::ZERO)
            }
        }
    }

    /// Replays a gap into a table of its own, as the one that took its place has moved on.
    pub(super) async fn salvage(
        &self,
        signal: Signal,
        gap: &Gap,
        slots: Vec<Slot>,
    ) -> Result<Salvage> {
        let (files, list) = (self.cx.files(self.target.database), gap.files.list().clone());
        let table = self.cx.engine(signal).open_gap(files, list).await?;
        let fetch = async |slot| self.fetch(signal, &slot).await.map(|found| (slot, found));
        let mut sections = stream::iter(slots).map(fetch).buffered(SLOTS_AT_ONCE);
        let mut salvage = Salvage::default();
        while let Some((slot, records)) = sections.try_next().await? {
            let mut apply = |record: &Record| {
                let applied = record.packed.open().and_then(|record| table.apply(record));
                applied.map_err(|error| error.in_object(slot.path()))?;
                salvage.table = Some(table.clone());
                Ok(())
            };
            match records.and_then(|records| records.iter().try_for_each(&mut apply)) {
                Err(cause @ (Error::Stale(_) | Error::Corrupt(_))) => {
                    salvage.lost.get_or_insert((slot.path().to_string(), cause));
                    if is_sequential(signal) {
                        break;
                    }
                }
                applied => applied?,
            }
        }
        Ok(salvage)
    }

    /// Has queries and `fsck` name what the gap now waits for.
    pub(super) async fn rename_gap(
        &self,
        signal: Signal,
        gap: &Gap,
        object: String,
        cause: &Error,
    ) -> Result<()> {
        let mut renamed = Gap { object, cause: cause.to_string(), ..gap.clone() };
        renamed.bound_by(self.cx.view.map().horizon);
        if renamed == *gap {
            return Ok(());
        }
        let rename = |next: &mut Manifest| {
            let mut gaps = next.tables[signal as usize].gaps.iter_mut();
            if let Some(old) = gaps.find(|own| own.object == gap.object) {
                *old = renamed;
            }
        };
        self.commit(rename, None).await
    }

    pub(super) async fn write_salvage(&self, salvage: Salvage) -> Result<Written> {
        let Some(table) = salvage.table else { return Ok(Written::default()) };
        table.freeze();
        let sequence = self.state.update(|state| {
            state.next_sequence += 1;
            state.next_sequence - 1
        });
        self.write_frozen(table, sequence).await
    }

    /// Puts what was salvaged in the gap's place.
    pub(super) async fn close_gap(
        &self,
        signal: Signal,
        gap: &Gap,
        ((stem, files), filled): Mended,
    ) -> Result<()> {
        let next_sequence = self.state.read(|state| state.next_sequence);
        let change = |next: &mut Manifest| {
            let table = &mut next.tables[signal as usize];
            table.gaps.retain(|other| other.object != gap.object);
            table.gaps.extend(filled);
            table.files.set(treering_core::with_flushed(table.files.list(), files, &stem));
            next.next_sequence = next.next_sequence.max(next_sequence);
        };
        self.commit_repair(signal, gap.time.end, change).await?;
        self.release_stem(&stem, true);
        tracing::info!(database = %self.target.database, object = gap.object, "a gap is closed");
        Ok(())
    }

    /// A commit that changes answers before `end`, as no other does. It counts as a removal.
    pub(super) async fn commit_repair(
        &self,
        signal: Signal,
        end: Timestamp,
        change: impl FnOnce(&mut Manifest),
    ) -> Result<()> {
        let (changes, time) = (&self.changes[signal as usize], TimeRange::new(Timestamp::MIN, end));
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
}

/// Such a table learns of a repair only by opening anew.
pub(super) fn reopen_if_sequential(signal: Signal) -> Result<()> {
    match is_sequential(signal) {
        true => Err(Error::Stale(format!("its {} must load their files anew", signal.as_str()))),
        false => Ok(()),
    }
}
