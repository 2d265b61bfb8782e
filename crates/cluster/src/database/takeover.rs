//! Opening a database: claim its manifest, seal and replay the earlier logs, record their ends.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use treering_core::{DatabaseId, Error, FileList, Result, Signal, Table};

use super::{
    Database,
    manifest::{LogEntry, Manifest, Position, Stored},
    slot::{self, Records},
};
use crate::{
    Token,
    bucket::{Bucket, Swap},
    context::Context,
    layout,
    message::Target,
    safeguard::{self, Safeguard},
};

/// Slots read at once: two minutes of an idle log replay in about a second.
const PARALLEL_READS: usize = 64;
/// Fewer are read at once if they are large, to hold about this much.
const READ_AHEAD_BYTES: u64 = 128 << 20;
/// Seals tried past the last listed slot. Doubled whenever a live writer fills them all first.
const FIRST_SEALS: u64 = 4;
const REOPEN_AFTER: Duration = Duration::from_millis(200);

/// Tables opened over a manifest's files, which a successor can do while the owner still serves.
pub(crate) struct Prepared {
    pub(super) stored: Stored,
    pub(super) tables: Vec<Arc<dyn Table>>,
}

impl Prepared {
    pub async fn new(cx: &Context, id: DatabaseId) -> Result<Self> {
        let stored = Stored::load(&cx.data, id).await?;
        let files = |signal: Signal| stored.manifest.tables[signal as usize].files.clone();
        let tables = try_join_all(Signal::ALL.map(|s| open_table(cx, id, s, files(s)))).await?;
        Ok(Self { stored, tables })
    }

    /// Claims the manifest, and opens each table unless `earlier` has it over the same files.
    pub async fn claim(cx: &Context, target: Target, earlier: Option<Self>) -> Result<Self> {
        let id = target.database;
        let known = match &earlier {
            Some(earlier) => earlier.stored.clone(),
            None => Stored::load(&cx.data, id).await?,
        };
        let stored = claim_manifest(&cx.data, target, known).await?;
        let (entries, earlier) = (&stored.manifest.tables, earlier.as_ref());
        let table = |signal: Signal| async move {
            let (index, entry) = (signal as usize, &entries[signal as usize]);
            match earlier {
                Some(earlier) if earlier.stored.manifest.tables[index].version == entry.version => {
                    Ok(earlier.tables[index].clone())
                }
                _ => open_table(cx, id, signal, entry.files.clone()).await,
            }
        };
        let tables = try_join_all(Signal::ALL.map(table)).await?;
        Ok(Self { stored, tables })
    }
}

async fn open_table(
    cx: &Context,
    id: DatabaseId,
    signal: Signal,
    list: FileList,
) -> Result<Arc<dyn Table>> {
    loop {
        match cx.engine(signal).open(cx.files(id), list.clone()).await {
            Err(Error::Unavailable(_)) => tokio::time::sleep(REOPEN_AFTER).await,
            opened => return opened,
        }
    }
}

async fn claim_manifest(bucket: &Bucket, target: Target, mut known: Stored) -> Result<Stored> {
    let Target { database, token } = target;
    loop {
        // An equal token would be a write of ours, which `swap` has already recognised.
        if known.manifest.token >= token && safeguard::holds(Safeguard::ManifestToken) {
            return Err(superseded(target));
        }
        let mut next = Manifest::clone(&known.manifest);
        next.version += 1;
        next.token = token;
        next.logs.push(LogEntry { token, end: None });
        let expected = known.version.as_ref();
        match bucket.swap(&layout::manifest(database), expected, next.encode().into()).await? {
            Swap::Done(version) => {
                return Ok(Stored { manifest: Arc::new(next), version: Some(version) });
            }
            Swap::Lost(found) => known = Stored::decode(found, database)?,
        }
    }
}

pub(super) fn superseded(target: Target) -> Error {
    Error::Stale(format!("a successor has claimed database {}", target.database))
}

impl Database {
    /// Seals and replays every earlier log, and commits their ends.
    pub(super) async fn recover(&self) -> Result<()> {
        let manifest = self.manifest();
        let mut logs = manifest.logs.clone();
        for log in logs.iter_mut().filter(|log| log.token != self.target.token) {
            if let Some(first) = manifest.first_needed(log.token) {
                log.end = Some(self.replay(&manifest, *log, first).await?);
            }
        }
        if logs != manifest.logs {
            // This also proves that no later owner was deleting slots while they were read.
            self.commit(|next| next.logs = logs, None).await?;
        }
        Ok(())
    }

    /// Applies a log from slot `next` on, sealing it if it has no end yet, and returns its end.
    async fn replay(&self, manifest: &Manifest, log: LogEntry, mut next: u64) -> Result<u64> {
        let (id, token) = (self.target.database, log.token);
        let mut seals = FIRST_SEALS;
        while log.end.is_none_or(|end| next < end) {
            let (listed, largest_bytes) = list_slots(&self.cx.data, id, token, next).await?;
            let past_listed = listed.last().map_or(next, |last| last + 1);
            let exists = |slot| log.end.is_some() || listed.contains(&slot);
            let parallel = (READ_AHEAD_BYTES / largest_bytes.max(1)) as usize;
            let mut slots = stream::iter(next..log.end.unwrap_or(past_listed + seals))
                .map(|slot| self.read_or_seal(manifest, Position { token, slot }, exists(slot)))
                .buffered(parallel.clamp(seals as usize, PARALLEL_READS));
            while let Some(found) = slots.try_next().await? {
                let path = layout::slot(id, token, next);
                match found {
                    Some(records) => self.apply(records, 0).map_err(|e| e.in_object(&path))?,
                    None if log.end.is_none() => return Ok(next),
                    None => {
                        let cause = "it is a seal, but the manifest says that the log goes on";
                        return Err(Error::Corrupt(cause.into()).in_object(path));
                    }
                };
                next += 1;
            }
            seals = (seals * 2).min(PARALLEL_READS as u64);
        }
        Ok(log.end.unwrap_or(next))
    }

    /// The unflushed records in a slot, or `None` if it holds a seal, ours or another's.
    async fn read_or_seal(
        &self,
        manifest: &Manifest,
        at: Position,
        exists: bool,
    ) -> Result<Option<Records>> {
        let path = layout::slot(self.target.database, at.token, at.slot);
        let wanted = manifest.tables.each_ref().map(|table| at >= table.replay_from);
        if !exists {
            if !safeguard::holds(Safeguard::Seal) {
                return Ok(None);
            }
            if let Swap::Done(_) = self.cx.data.swap(&path, None, slot::seal()).await? {
                return Ok(None);
            }
        }
        slot::read(&self.cx.data, &path, wanted).await
    }
}

/// The slots of a log from `first` on, and the size of the largest.
pub(crate) async fn list_slots(
    bucket: &Bucket,
    id: DatabaseId,
    token: Token,
    first: u64,
) -> Result<(BTreeSet<u64>, u64)> {
    let folder = layout::log(id, token);
    let after = first.checked_sub(1).map_or(folder.clone(), |slot| layout::slot(id, token, slot));
    let objects = bucket.list_after(&folder, &after).await?;
    let slots = objects.iter().filter_map(|object| layout::parse_slot(&object.location));
    let largest = objects.iter().map(|object| object.size).max();
    Ok((slots.map(|(_, slot)| slot).collect(), largest.unwrap_or(0)))
}
