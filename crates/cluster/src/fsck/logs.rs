//! Checks a database's logs: their seals, their slots, and the records that are not yet in files.
//!
//! Only an engine can read a record, so the logs are replayed and flushed into memory, as a new
//! owner would, and the files that this gives are verified like any others.

use std::{collections::BTreeSet, sync::Arc};

use futures::{StreamExt, future::try_join_all, stream};
use object_store::{ObjectStoreExt, memory::InMemory, path::Path};
use treering_core::{Bounds, Cache, DatabaseId, Error, Files, Result, Signal, Table};

use super::{Checker, FsckReport};
use crate::{
    database::{
        list_slots,
        manifest::{LogEntry, Manifest, Position, Stored},
        slot::{self, Records},
    },
    layout,
};

/// Logs are read one at a time, so each needs more requests in flight than a list of files.
const PARALLEL_SLOTS: usize = 32;

/// By signal, the tables that have been given a record.
type Tables = [Option<Arc<dyn Table>>; 3];

pub(super) struct Logs<'a> {
    pub checker: &'a Checker<'a>,
    pub id: DatabaseId,
    pub bounds: Bounds,
    pub manifest: &'a Manifest,
    pub files: &'a Files,
}

impl Logs<'_> {
    pub async fn check(&self, report: &mut FsckReport) -> Result<()> {
        let mut tables = Some(Tables::default());
        for &log in &self.manifest.logs {
            self.check_log(log, &mut tables, report).await?;
        }
        for (signal, table) in Signal::ALL.into_iter().zip(tables.unwrap_or_default()) {
            let Some(table) = table else { continue };
            table.freeze();
            let verify = |_| self.verify_frozen(signal, &*table);
            let verified = self.checker.patiently(verify, self.files).await;
            let part = format!("{} in the log of database {}", signal.as_str(), self.id);
            report.note(verified.map_err(|error| super::within(&part, error)))?;
        }
        Ok(())
    }

    /// Checks a log's seal and its needed slots. Drops `tables` if a slot cannot be given to them.
    async fn check_log(
        &self,
        log: LogEntry,
        tables: &mut Option<Tables>,
        report: &mut FsckReport,
    ) -> Result<()> {
        let (token, first_needed) = (log.token, self.manifest.first_needed(log.token));
        let slots: BTreeSet<u64> = match (first_needed, log.end) {
            (first, Some(end)) => (first.unwrap_or(end).min(end)..=end).collect(),
            (Some(first), None) => {
                let listed = list_slots(&self.checker.bucket, self.id, token, first).await?;
                (first..listed.stored_below).chain(listed.sizes.into_keys()).collect()
            }
            (None, None) => BTreeSet::new(),
        };
        let read = |slot| async move { (slot, self.read(log, slot).await) };
        let mut reads = stream::iter(slots).map(read).buffered(PARALLEL_SLOTS);
        // Slots past a gap or a seal were never acknowledged.
        let mut next = first_needed;
        while let Some((slot, found)) = reads.next().await {
            report.log_slots += 1;
            let at = Position { token, slot };
            let found = match found {
                Err(Error::Stale(_)) if self.was_flushed_since(at).await? => None,
                found => report.note(found)?,
            };
            match (found, &mut *tables) {
                (None, _) => *tables = None,
                (Some(Some(records)), Some(open)) if next == Some(slot) => {
                    next = Some(slot + 1);
                    if report.note(self.apply(open, at, records).await)?.is_none() {
                        *tables = None;
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Gives `None` for a seal.
    async fn read(&self, log: LogEntry, number: u64) -> Result<Option<Records>> {
        let path = layout::slot(self.id, log.token, number);
        let found = slot::read(&self.checker.bucket, &path).await?;
        if log.end.is_some_and(|end| found.is_none() != (number == end)) {
            let cause = "the manifest puts its log's seal elsewhere";
            return Err(Error::Corrupt(cause.into()).in_object(path));
        }
        Ok(found)
    }

    /// A running owner deletes slots as soon as it has flushed them.
    async fn was_flushed_since(&self, at: Position) -> Result<bool> {
        Ok(Stored::load(&self.checker.bucket, self.id).await?.manifest.outlived(at))
    }

    async fn apply(&self, tables: &mut Tables, at: Position, records: Records) -> Result<()> {
        let path = layout::slot(self.id, at.token, at.slot);
        for (index, records) in records.into_iter().enumerate() {
            let (engine, entry) = (&self.checker.engines[index], &self.manifest.tables[index]);
            for record in records.into_iter().filter(|_| at >= entry.replay_from) {
                let table = match &mut tables[index] {
                    Some(table) => table,
                    absent => {
                        let open = |files: &Files| engine.open(files.clone(), entry.files.clone());
                        absent.insert(self.checker.patiently(open, self.files).await?)
                    }
                };
                table.apply(record).map_err(|error| error.in_object(&path))?;
            }
        }
        Ok(())
    }

    async fn verify_frozen(&self, signal: Signal, table: &dyn Table) -> Result<u64> {
        let (engine, memory) = (&self.checker.engines[signal as usize], Arc::new(InMemory::new()));
        let scratch = Files::new(memory.clone(), Cache::new(0), Path::default());
        let listed = self.manifest.tables[signal as usize].files.iter();
        let mut list: Vec<_> = listed.filter(|file| engine.is_dictionary(file)).cloned().collect();
        let copies = list.iter().map(|file| async {
            let bytes = self.checker.bucket.download(&self.files.path(file), None).await?;
            Ok::<_, Error>(memory.put(&scratch.path(file), bytes.into()).await?)
        });
        try_join_all(copies).await?;
        let out = scratch.writer("unflushed".into());
        list.extend(table.flush(self.manifest.next_sequence, &out).await?);
        engine.verify(&scratch, &list, self.bounds).await
    }
}
