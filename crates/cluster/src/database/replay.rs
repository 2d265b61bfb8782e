//! Reading earlier owners' logs: sealing them, fetching their slots, and filling tables from them.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use tokio::sync::mpsc::{Sender, UnboundedReceiver, UnboundedSender};
use treering_core::{DatabaseId, Error, Replay, Result, Table};

use super::{
    closed::Closed,
    log::{MAX_SLOTS_IN_FLIGHT, weight},
    manifest::{LogEntry, Manifest, Position},
    slot::{self, Fetcher, Records},
};
use crate::{
    Lane, Token,
    context::Context,
    layout,
    packed::Packed,
    safeguard::{self, Safeguard},
    store::{Bucket, Swap},
};

/// Several times a usual log, so that its seals are written at once and not after it is read.
const SLOTS_AHEAD: usize = 2048;
/// Enough to keep a few cores busy.
const SECTIONS_AHEAD: usize = 4;
const LONGEST_TURN: Duration = Duration::from_millis(100);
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
    /// Why its files cannot be loaded. Nothing has then been replayed.
    pub damage: Option<Error>,
}

impl Replayed {
    pub fn closed(damage: Error, now: Duration) -> Self {
        let table = Arc::new(Closed(damage.clone()));
        Self { table, bytes: 0, loaded_at: now, done_at: now, damage: Some(damage) }
    }
}

/// Loads one signal's table, says so by dropping `loading`, and applies its sections in log order.
pub(super) async fn fill(
    cx: Arc<Context>,
    (table, loading): (impl Future<Output = Result<Arc<dyn Table>>>, Sender<()>),
    mut sections: UnboundedReceiver<Section>,
) -> Result<Replayed> {
    let table = match table.await {
        Err(error @ (Error::Corrupt(_) | Error::Stale(_))) => {
            return Ok(Replayed::closed(error, cx.now()));
        }
        loaded => loaded?,
    };
    let (loaded_at, mut bytes) = (cx.now(), 0);
    drop(loading);
    let mut turn_began = loaded_at;
    let prepare = |section| {
        let table = table.clone();
        cx.run(Lane::Takeover, async move { prepare(table, section) })
    };
    let sections = stream::poll_fn(|waker| sections.poll_recv(waker));
    let mut sections = sections.map(prepare).buffered(SECTIONS_AHEAD);
    while let Some((path, steps, section_bytes)) = sections.try_next().await? {
        steps.into_iter().try_for_each(|step| step()).map_err(|error| error.in_object(path))?;
        bytes += section_bytes;
        // Other tables share these threads. But a thread that is given up runs the section that it
        // was last handed, so yielding after each would prepare them all in turn on this one.
        if cx.now() >= turn_began + LONGEST_TURN {
            tokio::task::yield_now().await;
            turn_began = cx.now();
        }
    }
    drop(sections);
    Ok(Replayed { table, bytes, loaded_at, done_at: cx.now(), damage: None })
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

pub(super) struct Read {
    /// The manifest's logs, each needed one with its end.
    pub logs: Vec<LogEntry>,
    pub slots: u64,
    /// Of the unflushed records, packed.
    pub bytes: u64,
    pub done_at: Duration,
}

/// Sends each signal's unflushed records to its feed, in log order.
pub(super) struct Reader {
    cx: Arc<Context>,
    id: DatabaseId,
    replay_from: [Position; 3],
    fetcher: Arc<Fetcher>,
    feeds: Vec<UnboundedSender<Section>>,
    /// Every needed slot before this has been sent.
    next: Position,
    slots: u64,
    bytes: u64,
}

impl Reader {
    pub fn new(
        cx: Arc<Context>,
        id: DatabaseId,
        manifest: &Manifest,
        feeds: Vec<UnboundedSender<Section>>,
    ) -> Self {
        let replay_from = manifest.tables.each_ref().map(|table| table.replay_from);
        let (fetcher, next) = (Arc::new(Fetcher::new(cx.data.clone())), manifest.replay_from());
        Self { cx, id, replay_from, fetcher, feeds, next, slots: 0, bytes: 0 }
    }

    /// Reads up to the first free slot, and writes nothing. Any successor would replay the same
    /// slots, as long as the replay points stay where they are.
    pub async fn read_stored(&mut self, logs: &[LogEntry]) -> Result<()> {
        for &log in logs {
            if self.enter(log) {
                self.read_listed(log, 0).await?;
            }
            if log.end.is_none() {
                break;
            }
        }
        Ok(())
    }

    /// Reads the rest, sealing each log that has no end yet, other than our `own`.
    pub async fn finish(mut self, logs: &[LogEntry], own: Token) -> Result<Read> {
        let mut logs = logs.to_vec();
        for log in logs.iter_mut().filter(|log| log.token != own) {
            if !self.enter(*log) {
                continue;
            }
            let mut seals = FIRST_SEALS;
            while !self.read_listed(*log, seals).await? {
                seals = (seals * 2).min(MOST_SEALS);
            }
            log.end.get_or_insert(self.next.slot);
        }
        Ok(Read { logs, slots: self.slots, bytes: self.bytes, done_at: self.cx.now() })
    }

    /// Moves on to a log. Returns false if all of it is flushed or has been read.
    fn enter(&mut self, log: LogEntry) -> bool {
        self.next = self.next.max(Position { token: log.token, slot: 0 });
        self.next.token == log.token
    }

    /// Lists the present log and reads on. If it has no end yet, seals its gaps and this many
    /// slots after the last, or with no `seals` stops at the first gap. Returns whether it ended.
    async fn read_listed(&mut self, log: LogEntry, seals: u64) -> Result<bool> {
        let (id, Position { token, slot: first }) = (self.id, self.next);
        if log.end.is_some_and(|end| first >= end) {
            return Ok(true);
        }
        let listed = list_slots(&self.cx.data, id, token, first).await?;
        let past_listed = listed.sizes.last_key_value().map_or(first, |(last, _)| last + 1);
        let stored_below = log.end.unwrap_or(listed.stored_below);
        let (cx, fetcher, replay_from) = (self.cx.clone(), self.fetcher.clone(), self.replay_from);
        let is_stored = |slot: &u64| *slot < stored_below || listed.sizes.contains_key(slot);
        let read = |slot| {
            let (path, size) = (layout::slot(id, token, slot), listed.sizes.get(&slot).copied());
            let wanted = replay_from.map(|from| Position { token, slot } >= from);
            let (bucket, fetcher, is_stored) = (cx.data.clone(), fetcher.clone(), is_stored(&slot));
            cx.run(Lane::Takeover, async move {
                match is_stored {
                    true => fetcher.fetch(&path, size, wanted).await,
                    false => seal(&bucket, &path, wanted).await,
                }
            })
        };
        let end = match log.end {
            None if seals == 0 => (first..).find(|slot| !is_stored(slot)).unwrap_or(first),
            end => end.unwrap_or(past_listed + seals),
        };
        let mut slots = stream::iter(first..end).map(read).buffered(SLOTS_AHEAD);
        while let Some(found) = slots.try_next().await? {
            let path = layout::slot(id, token, self.next.slot);
            let Some(found) = found else {
                let cause = "it is a seal, but the manifest says that the log goes on";
                return match log.end {
                    None => Ok(true),
                    Some(_) => Err(Error::Corrupt(cause.into()).in_object(path)),
                };
            };
            for (feed, records) in self.feeds.iter().zip(found).filter(|s| !s.1.is_empty()) {
                self.bytes += records.iter().map(|record| weight(&record.bytes)).sum::<u64>();
                // A table that has stopped gives its own error.
                let _ = feed.send((path.clone(), records));
            }
            self.next.slot += 1;
            self.slots += 1;
        }
        Ok(log.end.is_some())
    }
}

/// Gives `None` if the slot now holds a seal, ours or another's, and else its `wanted` records.
async fn seal(bucket: &Bucket, path: &Path, wanted: [bool; 3]) -> Result<Option<Records<Packed>>> {
    if !safeguard::holds(Safeguard::Seal) {
        return Ok(None);
    }
    match bucket.swap(path, None, slot::seal()).await? {
        Swap::Done(_) => Ok(None),
        Swap::Lost(found) => {
            slot::split(&found.bytes, wanted).map_err(|error| error.in_object(path))
        }
    }
}

pub(crate) struct Listed {
    /// By slot.
    pub sizes: BTreeMap<u64, u64>,
    /// Every slot below this was once stored: the last listed says so, or could not have been sent.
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
    let after = first.checked_sub(1).map(|slot| layout::slot(id, token, slot));
    let objects = bucket.list_after(&folder, after.as_ref()).await?.into_iter();
    let sizes: BTreeMap<_, _> = objects
        .filter_map(|object| Some((layout::parse_slot(&object.location)?.1, object.size)))
        .collect();
    let last_data = sizes.iter().rfind(|&(_, &size)| size > slot::HEADER_BYTES);
    let lead = MAX_SLOTS_IN_FLIGHT as u64 - 1;
    let mut stored_below = last_data.map_or(0, |(slot, _)| slot.saturating_sub(lead));
    if let Some((&last, &size)) = last_data
        && (stored_below.max(first)..last).any(|slot| !sizes.contains_key(&slot))
    {
        let said = slot::stored_before(bucket, &layout::slot(id, token, last), size).await?;
        stored_below = stored_below.max(said.min(last));
    }
    Ok(Listed { sizes, stored_below })
}
