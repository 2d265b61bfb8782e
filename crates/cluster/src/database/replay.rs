//! Reading earlier owners' logs: sealing them, fetching their slots, and filling tables from them.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};
use treering_core::{DatabaseId, Error, Replay, Result, Table};

use super::{
    log::{MAX_SLOTS_IN_FLIGHT, weight},
    manifest::{LogEntry, Manifest, Position},
    slot::{self, Fetcher, Records},
};
use crate::{
    Lane, Token,
    bucket::{Bucket, Swap},
    context::Context,
    layout,
    message::Target,
    packed::Packed,
    safeguard::{self, Safeguard},
};

/// Several times a usual log, so that its seals are written at once and not after it is read.
const SLOTS_AHEAD: usize = 2048;
/// Enough to keep a few cores busy.
const SECTIONS_AHEAD: usize = 4;
/// Seals tried past the last listed slot. Doubled whenever a live writer fills them all first.
const FIRST_SEALS: u64 = 4;
const MOST_SEALS: u64 = 64;

/// One signal's records in a slot, and that slot's path.
type Section = (Path, Vec<Packed>);

pub(super) struct Replayed {
    pub table: Arc<dyn Table>,
    /// Of its records, as flushes count them.
    pub bytes: u64,
    pub loaded_at: Duration,
    pub done_at: Duration,
}

/// Applies one signal's sections, in log order, once its table has loaded.
pub(super) async fn fill(
    cx: Arc<Context>,
    table: impl Future<Output = Result<Arc<dyn Table>>>,
    mut sections: UnboundedReceiver<Section>,
) -> Result<Replayed> {
    let (table, loaded_at, mut bytes) = (table.await?, cx.now(), 0);
    let prepare = |section| {
        let table = table.clone();
        cx.run(Lane::Tables, async move { prepare(table, section) })
    };
    let sections = stream::poll_fn(|waker| sections.poll_recv(waker));
    let mut sections = sections.map(prepare).buffered(SECTIONS_AHEAD);
    while let Some((path, steps, section_bytes)) = sections.try_next().await? {
        steps.into_iter().try_for_each(|step| step()).map_err(|error| error.in_object(path))?;
        bytes += section_bytes;
        // Sections that were prepared ahead need no wait, and other tables share these threads.
        tokio::task::yield_now().await;
    }
    drop(sections);
    Ok(Replayed { table, bytes, loaded_at, done_at: cx.now() })
}

/// Does the work on a section that needs no order, and counts its bytes.
fn prepare(table: Arc<dyn Table>, (path, records): Section) -> Result<(Path, Vec<Replay>, u64)> {
    let mut bytes = 0;
    let steps = records.into_iter().map(|record| {
        let record = record.open()?;
        bytes += weight(&record);
        table.clone().prepare_replay(record)
    });
    let steps = steps.collect::<Result<_>>().map_err(|error| error.in_object(&path))?;
    Ok((path, steps, bytes))
}

#[derive(Default)]
pub(super) struct Read {
    /// The manifest's logs, each needed one with its end.
    pub logs: Vec<LogEntry>,
    pub slots: u64,
    /// Of the unflushed records, packed.
    pub bytes: u64,
    pub done_at: Duration,
}

/// Seals every earlier log, and sends each signal's unflushed records to its feed.
pub(super) async fn read_logs(
    cx: &Arc<Context>,
    target: Target,
    manifest: &Manifest,
    feeds: Vec<UnboundedSender<Section>>,
) -> Result<Read> {
    let (id, fetcher) = (target.database, Arc::new(Fetcher::new(cx.data.clone())));
    let (reader, mut read) = (Reader { cx, id, manifest, fetcher, feeds }, Read::default());
    for mut log in manifest.logs.iter().copied() {
        if let Some(first) = manifest.first_needed(log.token).filter(|_| log.token != target.token)
        {
            let end = reader.read(log, first, &mut read.bytes).await?;
            read.slots += end.saturating_sub(first);
            log.end = Some(end);
        }
        read.logs.push(log);
    }
    Ok(Read { done_at: cx.now(), ..read })
}

struct Reader<'a> {
    cx: &'a Arc<Context>,
    id: DatabaseId,
    manifest: &'a Manifest,
    fetcher: Arc<Fetcher>,
    feeds: Vec<UnboundedSender<Section>>,
}

impl Reader<'_> {
    /// Reads a log from slot `next` on, sealing it if it has no end yet, and returns its end.
    async fn read(&self, log: LogEntry, mut next: u64, bytes: &mut u64) -> Result<u64> {
        let (id, token) = (self.id, log.token);
        let mut seals = FIRST_SEALS;
        while log.end.is_none_or(|end| next < end) {
            let listed = list_slots(&self.cx.data, id, token, next).await?;
            let past_listed = listed.sizes.last_key_value().map_or(next, |(last, _)| last + 1);
            let stored_below = log.end.unwrap_or(listed.stored_below);
            let read = |slot| {
                let size = listed.sizes.get(&slot).copied();
                self.read_or_seal(Position { token, slot }, size, slot < stored_below)
            };
            let slots = next..log.end.unwrap_or(past_listed + seals);
            let mut slots = stream::iter(slots).map(read).buffered(SLOTS_AHEAD);
            while let Some(found) = slots.try_next().await? {
                let path = layout::slot(id, token, next);
                let Some(found) = found else {
                    let cause = "it is a seal, but the manifest says that the log goes on";
                    return match log.end {
                        None => Ok(next),
                        Some(_) => Err(Error::Corrupt(cause.into()).in_object(path)),
                    };
                };
                for (feed, records) in self.feeds.iter().zip(found).filter(|s| !s.1.is_empty()) {
                    *bytes += records.iter().map(|record| weight(&record.bytes)).sum::<u64>();
                    // A table that has stopped gives its own error.
                    let _ = feed.send((path.clone(), records));
                }
                next += 1;
            }
            seals = (seals * 2).min(MOST_SEALS);
        }
        Ok(log.end.unwrap_or(next))
    }

    /// The unflushed records in a slot, or `None` if it holds a seal, ours or another's.
    fn read_or_seal(
        &self,
        at: Position,
        listed_bytes: Option<u64>,
        was_stored: bool,
    ) -> impl Future<Output = Result<Option<Records<Packed>>>> + use<> {
        let path = layout::slot(self.id, at.token, at.slot);
        let wanted = self.manifest.tables.each_ref().map(|table| at >= table.replay_from);
        let (cx, fetcher) = (self.cx.clone(), self.fetcher.clone());
        self.cx.run(Lane::Tables, async move {
            if was_stored || listed_bytes.is_some() {
                return fetcher.fetch(&path, listed_bytes, wanted).await;
            }
            if !safeguard::holds(Safeguard::Seal) {
                return Ok(None);
            }
            match cx.data.swap(&path, None, slot::seal()).await? {
                Swap::Done(_) => Ok(None),
                Swap::Lost(found) => {
                    slot::split(&found.bytes, wanted).map_err(|error| error.in_object(path))
                }
            }
        })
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
