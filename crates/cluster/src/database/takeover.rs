//! Opening a database: claim its manifest, seal and replay the earlier logs, record their ends.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use treering_core::{DatabaseId, Error, FileList, Result, Signal, Table};

use super::{
    Database,
    log::MAX_SLOTS_IN_FLIGHT,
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
/// Fewer are read at once if they are large, to hold about this much before decompression.
const READ_AHEAD_BYTES: u64 = 64 << 20;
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
        let known = vouch_for(cx, id, known).await?;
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

/// Refuses a manifest that was lost or rolled back, by which a sweep would delete what is left.
async fn vouch_for(cx: &Context, id: DatabaseId, mut known: Stored) -> Result<Stored> {
    let mut least_version = cx.view.map().woken_from(id);
    if known.version.is_none() && !cx.data.subfolders(&layout::database(id)).await?.is_empty() {
        // Read again, because another owner may have begun since.
        (known, least_version) = (Stored::load(&cx.data, id).await?, least_version.max(1));
    }
    if known.manifest.version >= least_version {
        return Ok(known);
    }
    let cause = "it is missing or out of date: restore its newest version";
    Err(Error::Corrupt(cause.into()).in_object(layout::manifest(id)))
}

/// Tells damage from being replaced, which both show at first as [`Error::Stale`].
pub(crate) async fn explain(cx: &Context, target: Target, error: Error) -> Error {
    let Error::Stale(cause) = &error else { return error };
    let token = match Stored::load(&cx.data, target.database).await {
        Ok(stored) => stored.manifest.token,
        Err(damaged) => return damaged,
    };
    if token == target.token {
        // Only a later owner could rightly have deleted anything that this one needs.
        Error::Corrupt(format!("database {} cannot be opened: {cause}", target.database))
    } else if token.0 > cx.view.refreshed().await.generation {
        layout::damaged_map("it is older than the databases")
    } else {
        error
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
        // An owner writes nothing until it has recorded the end of the log before its own, so one
        // that is listed behind an open log was never begun, and needs no seal.
        if let Some(open) = next.logs.iter().position(|log| log.end.is_none()) {
            next.logs.truncate(open + 1);
        }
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
            let listed = list_slots(&self.cx.data, id, token, next).await?;
            let past_listed = listed.sizes.last_key_value().map_or(next, |(last, _)| last + 1);
            let stored_below = log.end.unwrap_or(listed.stored_below);
            let largest_bytes = listed.sizes.values().copied().fold(1, u64::max);
            let parallel = (READ_AHEAD_BYTES / largest_bytes) as usize;
            let read = |slot| {
                let size = listed.sizes.get(&slot).copied();
                self.read_or_seal(manifest, Position { token, slot }, size, slot < stored_below)
            };
            let mut slots = stream::iter(next..log.end.unwrap_or(past_listed + seals))
                .map(read)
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
                // Slots that were read ahead need no wait, and other tables share these threads.
                tokio::task::yield_now().await;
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
        listed_bytes: Option<u64>,
        was_stored: bool,
    ) -> Result<Option<Records>> {
        let path = layout::slot(self.target.database, at.token, at.slot);
        let wanted = manifest.tables.each_ref().map(|table| at >= table.replay_from);
        if was_stored || listed_bytes.is_some() {
            return slot::read(&self.cx.data, &path, listed_bytes, wanted).await;
        }
        if !safeguard::holds(Safeguard::Seal) {
            return Ok(None);
        }
        match self.cx.data.swap(&path, None, slot::seal()).await? {
            Swap::Done(_) => Ok(None),
            Swap::Lost(found) => slot::decode(&found.bytes, &path, wanted),
        }
    }
}

pub(crate) struct Listed {
    /// By slot.
    pub sizes: BTreeMap<u64, u64>,
    /// Every slot below this was once stored, or its writer could not have sent the last listed.
    pub stored_below: u64,
}

/// The slots of a log from `first` on.
pub(crate) async fn list_slots(
    bucket: &Bucket,
    id: DatabaseId,
    token: Token,
    first: u64,
) -> Result<Listed> {
    let folder = layout::log(id, token);
    let after = first.checked_sub(1).map_or(folder.clone(), |slot| layout::slot(id, token, slot));
    let objects = bucket.list_after(&folder, &after).await?.into_iter();
    let sizes: BTreeMap<_, _> = objects
        .filter_map(|object| Some((layout::parse_slot(&object.location)?.1, object.size)))
        .collect();
    let last_data = sizes.iter().rfind(|&(_, &size)| size > slot::HEADER_BYTES);
    let lead = MAX_SLOTS_IN_FLIGHT as u64 - 1;
    let stored_below = last_data.map_or(0, |(slot, _)| slot.saturating_sub(lead));
    Ok(Listed { sizes, stored_below })
}
