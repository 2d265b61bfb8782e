//! Closing a gap once its lost slots are back, or have been given up.
//!
//! A gap closes by itself only if every slot that it needs is known by name. Nothing says where a log
//! that lost its end stopped, so only an operator can close the gap that this leaves.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use treering_core::{Error, FileMeta, Result, Signal, TimeRange, Timestamp};
use treering_engine::{Table, Unreadable};
use treering_wal::{Record, Slot};

use crate::{
    Database,
    manifest::{Gap, Manifest},
    open::fill::is_sequential,
};

/// How often a lost object is looked for: at first, and at last. Its return is promised to be noticed
/// within 160 s, which takes in the look and the replay.
pub(crate) const FIRST_LOOK: Duration = Duration::from_secs(10);
pub(crate) const LAST_LOOK: Duration = Duration::from_secs(80);
const SLOTS_AT_ONCE: usize = 16;

/// A slot's path, and what is wrong with it.
type Lost = (String, Error);
/// A stem that is in use, and its files.
type Written = (String, Vec<FileMeta>);

/// A gap's records, as far as they can be read.
#[derive(Default)]
pub(crate) struct Salvage {
    /// Absent if there is none.
    table: Option<Arc<dyn Table>>,
    /// The first slot that cannot.
    pub lost: Option<Lost>,
    /// The records of the other slots that cannot.
    pub unreadable: Option<Unreadable>,
}

impl Database {
    /// Looks for each gap's lost slots until all are back, have expired, or have been given up.
    pub(crate) async fn keep_mending(self: Arc<Self>, signal: Signal) -> Result<()> {
        let mut look_after = FIRST_LOOK;
        while !self.manifest().table(signal).gaps.is_empty() {
            tokio::time::sleep(look_after).await;
            look_after = (look_after * 2).min(LAST_LOOK);
            let _turn = self.mending.lock().await;
            for gap in &self.manifest().table(signal).gaps {
                // Boxed, so that the tables which have no gap hold no room for these steps.
                let error = match Box::pin(self.look_into(signal, gap)).await {
                    Ok(Ok(written)) => {
                        Box::pin(self.close_gaps(signal, vec![(gap.clone(), written)])).await?;
                        reopen_if_sequential(signal)?;
                        continue;
                    }
                    Ok(Err(waiting)) => {
                        let error = waiting.error();
                        Box::pin(self.replace_gap(signal, gap, waiting)).await?;
                        error
                    }
                    Err(error @ (Error::Stale(_) | Error::Corrupt(_))) => {
                        Box::pin(self.replace_gap(
                            signal,
                            gap,
                            gap.waiting_for(&gap.object, &error),
                        ))
                        .await?;
                        error
                    }
                    Err(error) => error,
                };
                self.cx.count(|counters| counters.databases_failed += 1);
                tracing::error!(database = %self.target.database, %error, "records stay lost");
            }
        }
        Ok(())
    }

    async fn fetch(&self, signal: Signal, slot: &Slot) -> Result<Result<Vec<Record>>> {
        let found =
            treering_wal::fetch(&self.cx.data, slot, Signal::ALL.map(|other| other == signal))
                .await?;
        Ok(found[signal as usize].clone())
    }

    /// Returns the files that take a gap's place, or the gap with what it now waits for.
    ///
    /// Tries to recover a gap's records. Replays nothing while the object that the gap names is still lost,
    /// so that a look is cheap.
    async fn look_into(&self, signal: Signal, gap: &Gap) -> Result<Result<Written, Gap>> {
        let open = gap.awaiting_command();
        if open.as_ref() == Some(gap) {
            return Ok(Err(gap.clone()));
        }
        let slots = gap.needed_slots(&self.cx.data, self.target.database).await?;
        if let Some(named) = slots.iter().find(|slot| slot.path().as_ref() == gap.object)
            && let Err(cause) = self.fetch(signal, named).await?
        {
            return Ok(Err(gap.waiting_for(&gap.object, &cause)));
        }
        match (self.salvage(signal, gap, slots).await?, open) {
            (Salvage { lost: Some((slot, cause)), .. }, _) => {
                Ok(Err(gap.waiting_for(&slot, &cause)))
            }
            (_, Some(open)) => Ok(Err(open)),
            (Salvage { unreadable: Some(records), .. }, None) => {
                Ok(Err(gap.waiting_to_give_up(&records.description)))
            }
            (whole, None) => Ok(Ok(self.write_salvage(whole).await?)),
        }
    }

    /// Replays a gap into a table of its own, as the one that took its place has moved on.
    pub(crate) async fn salvage(
        &self,
        signal: Signal,
        gap: &Gap,
        slots: Vec<Slot>,
    ) -> Result<Salvage> {
        let files = self.cx.files(self.target.database);
        let list = gap.files.list().clone();
        let table = self.cx.engine(signal).open_gap(files, list).await?;
        let fetch = async |slot| self.fetch(signal, &slot).await.map(|found| (slot, found));
        let mut sections = stream::iter(slots).map(fetch).buffered(SLOTS_AT_ONCE);
        let mut salvage = Salvage::default();
        // The rest of a log that has lost samples is left out, or a delta would outlast the claim that came just before it.
        let mut broken_log = None;
        while let Some((slot, records)) = sections.try_next().await? {
            if broken_log == Some(slot.owner) {
                continue;
            }
            let mut apply = |record: &Record| {
                let applied = record.packed.open().and_then(|record| table.apply(record));
                applied.map_err(|error| error.in_object(slot.path()))?;
                salvage.table = Some(table.clone());
                Ok(())
            };
            match records.and_then(|records| records.iter().try_for_each(&mut apply)) {
                Err(cause @ (Error::Stale(_) | Error::Corrupt(_))) => {
                    salvage.lost.get_or_insert((slot.path().to_string(), cause));
                    broken_log = is_sequential(signal).then_some(slot.owner);
                }
                applied => applied?,
            }
        }
        if let Some(table) = &salvage.table {
            salvage.unreadable = table.unreadable().await?;
        }
        Ok(salvage)
    }

    /// Has queries and `fsck` name what the gap now waits for.
    pub(crate) async fn replace_gap(
        &self,
        signal: Signal,
        gap: &Gap,
        mut renamed: Gap,
    ) -> Result<()> {
        renamed.bound_by(self.cx.view.map().horizon);
        if renamed == *gap {
            return Ok(());
        }
        let rename = |next: &mut Manifest| {
            let mut gaps = next.tables[signal as usize].gaps.iter_mut();
            if let Some(old) = gaps.find(|listed| listed.object == gap.object) {
                *old = renamed;
            }
        };
        self.commit(rename, None).await
    }

    pub(crate) async fn write_salvage(&self, salvage: Salvage) -> Result<Written> {
        let Some(table) = salvage.table else { return Ok(Written::default()) };
        table.freeze();
        let sequence = self.state.update(|state| {
            state.next_sequence += 1;
            state.next_sequence - 1
        });
        self.write_frozen(table, sequence).await
    }

    /// Puts what was salvaged in each gap's place.
    pub(crate) async fn close_gaps(&self, signal: Signal, gaps: Vec<(Gap, Written)>) -> Result<()> {
        let Some(end) = gaps.iter().map(|pair| pair.0.time.end).max() else { return Ok(()) };
        let next_sequence = self.state.read(|state| state.next_sequence);
        let change = |next: &mut Manifest| {
            let table = &mut next.tables[signal as usize];
            for (gap, (stem, files)) in &gaps {
                table.gaps.retain(|other| other.object != gap.object);
                table.files.set(treering_engine::with_flushed(
                    table.files.list(),
                    files.clone(),
                    stem,
                ));
            }
            next.next_sequence = next.next_sequence.max(next_sequence);
        };
        self.commit_repair(signal, end, change).await?;
        for (gap, (stem, _)) in &gaps {
            self.release_stem(stem, true);
            tracing::info!(database = %self.target.database, object = gap.object, "a gap is closed");
        }
        Ok(())
    }

    /// A commit that changes answers before `end`, as no other does. It counts as a removal.
    pub(crate) async fn commit_repair(
        &self,
        signal: Signal,
        end: Timestamp,
        change: impl FnOnce(&mut Manifest),
    ) -> Result<()> {
        let changes = &self.changes[signal as usize];
        let time = TimeRange::new(Timestamp::MIN, end);
        // Before, for the manifest's copy, and after, since any write may publish the first.
        let change = |next: &mut Manifest| {
            changes.lock().mark(self.target.token.0, time);
            change(next);
        };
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
pub(crate) fn reopen_if_sequential(signal: Signal) -> Result<()> {
    match is_sequential(signal) {
        true => Err(Error::Stale(format!("its {} must load their files anew", signal.as_str()))),
        false => Ok(()),
    }
}
