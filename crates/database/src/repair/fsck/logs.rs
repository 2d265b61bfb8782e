//! Checks the records of a database that are not yet in files.
//!
//! Only an engine can read a record, so the logs are replayed and flushed into memory, as a new
//! owner would, and the files that this gives are verified like any others.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use object_store::{ObjectStoreExt, memory::InMemory, path::Path};
use tokio::sync::Semaphore;
use treering_core::{DatabaseId, Error, Result, Signal};
use treering_engine::{Bounds, Table};
use treering_files::{Cache, Files};
use treering_wal::{Record, Slot};

use super::{Checker, DATABASE_BYTES, FsckReport};
use crate::{
    is_sequential,
    manifest::{Gap, LogEntry, Manifest, advise},
};

/// Logs are read one at a time, so each needs more requests in flight than a list of files.
const PARALLEL_SLOTS: usize = 64;
/// How much of a log is fetched at once. Lines and spans are also verified in pieces of this size, but
/// samples, which build on each other and take far less room, only all together.
const PIECE_BYTES: u64 = DATABASE_BYTES / 8;

#[derive(Default)]
enum Replayed {
    #[default]
    Nothing,
    /// With the bytes of its records.
    Open(Arc<dyn Table>, u64),
    /// A record was lost, and later ones may build on it.
    Broken,
}

pub(super) struct Logs<'a> {
    pub checker: &'a Checker<'a>,
    pub id: DatabaseId,
    pub bounds: Bounds,
    pub manifest: &'a Manifest,
    pub files: &'a Files,
}

impl Logs<'_> {
    pub async fn check(&self, report: &mut FsckReport) -> Result<()> {
        for signal in Signal::ALL {
            for gap in &self.manifest.table(signal).gaps {
                self.check_gap(signal, gap, report).await?;
            }
        }
        let mut tables = <[Replayed; 3]>::default();
        for &log in &self.manifest.logs {
            self.check_log(log, &mut tables, report).await?;
        }
        for (signal, table) in Signal::ALL.into_iter().zip(tables) {
            self.verify(signal, table, report).await?;
        }
        Ok(())
    }

    async fn verify(&self, signal: Signal, table: Replayed, report: &mut FsckReport) -> Result<()> {
        let Replayed::Open(table, _) = table else { return Ok(()) };
        table.freeze();
        let verified = self.verify_frozen(signal, &*table).await;
        let part = format!("{} in the log of database {}", signal.as_str(), self.id);
        report.note(verified.map_err(|error| super::within(&part, error))).map(drop)
    }

    /// Names every slot of a gap that is lost now, which the manifest may not know yet.
    async fn check_gap(&self, signal: Signal, gap: &Gap, report: &mut FsckReport) -> Result<()> {
        let bucket = &self.checker.bucket;
        let wanted = Signal::ALL.map(|other| other == signal);
        let look = |slot: Slot| async move {
            let cause =
                treering_wal::fetch(bucket, &slot, wanted).await?[signal as usize].clone().err();
            Result::<_>::Ok(cause.map(|cause| advise(&cause, slot.path())))
        };
        let looks = stream::iter(gap.needed_slots(bucket, self.id).await?).map(look);
        let looks = looks.buffered(PARALLEL_SLOTS).try_collect::<Vec<_>>().await;
        let lost = Vec::from_iter(report.note(looks)?.into_iter().flatten().flatten());
        if let Some(open) = gap.awaiting_command().filter(|_| lost.is_empty()) {
            report.problems.push(open.error().to_string());
        } else if lost.is_empty() && gap.has_sound_slots() {
            report.problems.push(gap.error().to_string());
        } else if lost.is_empty() {
            let signal = signal.as_str();
            let id = self.id;
            let cause = &gap.cause;
            let state = format!("{signal} of database {id} have a gap whose slots are all there");
            report
                .problems
                .push(format!("{state}, and its owner will look again. It last found: {cause}"));
        }
        report.problems.extend(lost.iter().map(Error::to_string));
        Ok(())
    }

    async fn check_log(
        &self,
        log: LogEntry,
        tables: &mut [Replayed; 3],
        report: &mut FsckReport,
    ) -> Result<()> {
        let bucket = &self.checker.bucket;
        let first_needed = self.manifest.first_needed(log.token);
        let slots = self.manifest.scanner(bucket.clone(), self.id, log).read_on().await;
        let room = &Semaphore::new(PIECE_BYTES as usize);
        let admit = |slot: Slot| async move {
            let bytes = Signal::ALL.map(|signal| slot.extent(signal).map_or(0, |extent| extent.1));
            (slot, room.acquire_many(PIECE_BYTES.min(bytes.iter().sum()) as u32).await)
        };
        let mut reads = stream::iter(report.note(slots)?.unwrap_or_default())
            .then(admit)
            .map(|(slot, held)| async move {
                let wanted = first_needed.map(|first| slot.reaches(first));
                treering_wal::fetch(bucket, &slot, wanted).await.map(|found| (slot, found, held))
            })
            .buffered(PARALLEL_SLOTS)
            .boxed();
        while let Some((slot, found, _held)) = reads.try_next().await? {
            report.log_slots += 1;
            for ((signal, table), records) in Signal::ALL.into_iter().zip(&mut *tables).zip(found) {
                let applied = match records {
                    Ok(records) => self.apply(signal, table, records).await,
                    Err(lost) => {
                        report.note::<()>(Err(lost))?;
                        *table = Replayed::Broken;
                        continue;
                    }
                };
                if report.note(applied.map_err(|error| error.in_object(slot.path())))?.is_none() {
                    *table = Replayed::Broken;
                }
                if matches!(table, Replayed::Open(_, PIECE_BYTES..)) && !is_sequential(signal) {
                    self.verify(signal, std::mem::take(table), report).await?;
                }
            }
        }
        Ok(())
    }

    async fn apply(
        &self,
        signal: Signal,
        table: &mut Replayed,
        records: Vec<Record>,
    ) -> Result<()> {
        if matches!(table, Replayed::Nothing) && !records.is_empty() {
            let engine = &self.checker.engines[signal as usize];
            let list = self.manifest.table(signal).files.list();
            *table = match engine.open(self.files.clone(), list.clone()).await {
                // The check of its files will name the object.
                Err(Error::Stale(_) | Error::Corrupt(_)) => Replayed::Broken,
                opened => Replayed::Open(opened?, 0),
            };
        }
        let Replayed::Open(table, bytes) = table else { return Ok(()) };
        *bytes += records.iter().map(|record| record.packed.plain_length() as u64).sum::<u64>();
        records.iter().try_for_each(|record| table.apply(record.packed.open()?))
    }

    async fn verify_frozen(&self, signal: Signal, table: &dyn Table) -> Result<u64> {
        let engine = &self.checker.engines[signal as usize];
        let memory = Arc::new(InMemory::new());
        let scratch = Files::new(memory.clone(), Cache::new(0), Path::default());
        let listed = self.manifest.table(signal).files.list().iter();
        let mut list: Vec<_> = listed.filter(|file| engine.is_dictionary(file)).cloned().collect();
        let copies = list.iter().filter(|file| file.size > 0).map(|file| async {
            let bytes = self.checker.bucket.download(&self.files.path(file), None).await?;
            memory.put(&scratch.path(file), bytes.into()).await?;
            // An error about the copy would not give the object's folder.
            let differs = Error::Corrupt("it differs from its manifest entry".into());
            scratch.verify(file).await.map_err(|_| self.files.blame(file, differs))
        });
        try_join_all(copies).await?;
        let out = scratch.writer("unflushed".into());
        list.extend(table.flush(self.manifest.next_sequence, &out).await?);
        engine.verify(&scratch, &list, self.bounds).await
    }
}
