//! Finding one database's sections in another writer's log, and sealing that log.
//!
//! A database's part of a log ends at its release, or else at the first seal that no later slot
//! knows to have been stored. Any other seal lies where a slot was trimmed. A seal can be lost, so
//! whoever finds it records its place, and later readers go by that.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use object_store::{ObjectMeta, path::Path};
use treering_bucket::Bucket;
use treering_core::{Error, Extent, Result, Signal, TimeRange, Timestamp, budget};
use treering_files::Cache;
use treering_map::{
    Token, layout,
    message::Target,
    safeguard::{self, Safeguard},
};
use xxhash_rust::xxh3::xxh3_128;

use super::{
    LogId, Source, Tail,
    batches::Batches,
    end::{self, End},
    fence, format1,
    log::MAX_SLOTS_IN_FLIGHT,
    replayers::{Found, Replayer},
    slot::{self, Directory, Footer, INDEX_EVERY, SEAL_BYTES, Span},
};

/// Enough for sixteen busy databases. A longer footer takes a second request.
const USUAL_DIRECTORY_BYTES: u64 = 2 << 10;
const FOOTERS_AT_ONCE: usize = 256;
/// A replay reads a log of up to this size whole, in one round and not two.
const SHORT_LOG_BYTES: u64 = 4 << 20;
/// A log of up to this size is read whole if its replayers on the node save requests that way, each of
/// which is worth [`REQUEST_BYTES`].
const SHARED_LOG_BYTES: usize = 64 << 20;
const REQUEST_BYTES: u64 = 8 << 10;
/// A live writer may fill a slot before its seal arrives, so each round tries more, up to this.
const MOST_SEALS: u64 = 64;
/// A writer that has just fallen silent has seldom stored more slots than this since it was heard.
pub(super) const UNANNOUNCED_SLOTS: u64 = 2;
/// A seal here says that the log was deleted on purpose.
const COLLECTED: u64 = 999_999_999_999;

/// A slot that has, or may have, records of the database.
#[derive(Clone, Debug)]
pub struct Slot {
    pub source: Source,
    pub owner: Target,
    pub number: u64,
    /// As it was listed.
    pub(super) size: u64,
    /// By signal. `None` if no footer has said.
    pub(super) spans: Option<[Option<Span>; 3]>,
    /// If it has been read already.
    pub(super) whole: Option<Bytes>,
    /// Present if other replays may want their sections of it too.
    pub(super) batches: Option<Arc<Batches>>,
    /// Above the time of every record in it.
    newest: Timestamp,
    /// If present, it stands for all slots from `number` on, however many there were. The log was busy
    /// when it stored this one, which is lost with all after it.
    pub cut_at: Option<u64>,
}

impl Slot {
    /// A slot of which nothing else is known.
    pub fn at(source: Source, owner: Target, number: u64) -> Self {
        Self {
            source,
            owner,
            number,
            size: 0,
            spans: None,
            whole: None,
            batches: None,
            newest: Timestamp::MAX,
            cut_at: None,
        }
    }

    pub fn path(&self) -> Path {
        layout::slot(&self.source.folder(self.owner), self.cut_at.unwrap_or(self.number))
    }

    /// Whether a signal needs it, given the `first` slot that it does.
    pub fn reaches(&self, first: u64) -> bool {
        self.number >= first || self.cut_at.is_some() && first < u64::MAX
    }

    #[must_use]
    pub fn without_bytes(self) -> Self {
        Self { whole: None, ..self }
    }

    pub fn is_described(&self) -> bool {
        self.spans.is_some()
    }

    /// The times that a signal's records here may cover, and about the bytes that they take.
    pub fn extent(&self, signal: Signal) -> Option<(TimeRange, u64)> {
        let Some(spans) = &self.spans else {
            let bytes =
                if self.size > 0 { self.size } else { super::queue::FULL_SLOT_BYTES as u64 };
            return Some((TimeRange::new(Timestamp::MIN, self.newest), bytes));
        };
        spans[signal as usize].as_ref().map(|span| (span.time, span.bytes.end - span.bytes.start))
    }
}

pub fn is_seal(object: &ObjectMeta) -> bool {
    [SEAL_BYTES, format1::HEADER_BYTES].contains(&object.size)
}

/// The highest of the `listed` slots that is no seal. Some stores do not sort their listings.
pub(super) fn last_slot(listed: &[ObjectMeta]) -> Option<u64> {
    let slots = listed.iter().filter(|object| !is_seal(object));
    slots.filter_map(|object| layout::parse_slot(&object.location)).max()
}

/// Whose sections a log has, among the slots that its writer has kept.
pub struct Owners {
    pub known: BTreeSet<Target>,
    pub released: BTreeSet<Target>,
    /// The log has lost slots, which may have been anyone's.
    pub may_be_more: bool,
}

pub async fn owners_in(bucket: &Bucket, log: LogId, cache: Option<Cache>) -> Result<Owners> {
    let scanner = Scanner::new(bucket.clone(), Source::Shared { log, from: 0 }, Target::NOBODY, 0);
    let index = Scanner { cache, ..scanner }.look().await?;
    let sections =
        index.directories.range(index.needed_from..).flat_map(|(_, directory)| &directory.sections);
    let known = sections.map(|section| section.target).filter(|&target| target != Target::NOBODY);
    let released =
        index.directories.values().flat_map(|directory| directory.released.clone()).collect();
    Ok(Owners { known: known.collect(), released, may_be_more: !index.doubtful(0).is_empty() })
}

/// Seals a log, and returns a time above that of every record in it.
pub async fn close_log(bucket: &Bucket, log: LogId) -> Result<Timestamp> {
    let objects = bucket.list(&log.folder()).await?;
    let [mut sealer, reader] = [(); 2].map(|()| Scanner::near_end(bucket.clone(), log, &objects));
    sealer.seal().await?;
    Ok(match reader.look().await? {
        Index { newest: Some((last, newest)), cut_at: None, .. } if last + 1 >= sealer.next => {
            newest
        }
        Index { newest: None, .. } if sealer.next == 0 => Timestamp::MIN,
        _ => Timestamp::MAX,
    })
}

/// Comes before a log's slots are deleted. Its writer may yet wake, note the log's end again, and list the
/// log in a claim, after which it would seem to have lost those slots.
pub async fn mark_collected(bucket: &Bucket, log: LogId) -> Result<()> {
    bucket.put_if_absent(&layout::slot(&log.folder(), COLLECTED), slot::seal()).await
}

/// Reads on from where it last stopped. If a call is cancelled, nothing is skipped.
pub struct Scanner {
    bucket: Bucket,
    source: Source,
    owner: Target,
    folder: Path,
    /// Every slot before this has been returned, or has nothing that is needed.
    pub next: u64,
    pub has_ended: bool,
    /// The scan may have passed over slots that were freed, and that no longer say whose records they had. Nothing that it
    /// has found may be used until a map that is read afterwards accepts the manifest that it began from.
    pub has_skipped: bool,
    /// Where the logs of the database's earlier owners end, as far as this log's footers have said.
    pub earlier_seals: BTreeMap<Token, u64>,
    /// The place of the seal that ends the database's part. Every slot before it was stored.
    sealed_at: Option<u64>,
    /// The log has lost its end, so its seal may lie where a slot was.
    is_cut: bool,
    /// Whether `next` was free when the log was last listed, or its writer last heard.
    is_at_tail: bool,
    /// Whether it was a listing that said so.
    has_listed: bool,
    /// Present if the records will be fetched too.
    pub replayer: Option<Replayer>,
    /// Keeps sound footers, for those who scan one log for many databases and read no record.
    pub cache: Option<Cache>,
}

/// What one listing, and the footers that were read after it, have said between them.
#[derive(Default)]
struct Index {
    /// Of the listed slots that are not seals.
    sizes: BTreeMap<u64, u64>,
    seals: BTreeSet<u64>,
    /// Listed slots whose footers were gone or damaged.
    unreadable: BTreeSet<u64>,
    /// See [`Slot::cut_at`].
    cut_at: Option<u64>,
    directories: BTreeMap<u64, Arc<Directory>>,
    whole: BTreeMap<u64, Bytes>,
    stored_below: u64,
    needed_from: u64,
    /// The whole log was deleted on purpose.
    is_collected: bool,
    /// See [`Footer::seals`].
    repeated_seals: BTreeMap<Target, u64>,
    /// Of the last footer, with its slot.
    newest: Option<(u64, Timestamp)>,
}

impl Index {
    fn add(&mut self, footer: &Footer) {
        self.directories.extend(footer.directories());
        self.repeated_seals.extend(footer.seals.iter().copied());
        self.stored_below = self.stored_below.max(footer.stored_below);
        self.needed_from = self.needed_from.max(footer.needed_from);
        self.newest = self.newest.max(Some((footer.slot, footer.newest)));
    }

    /// The slots from `next` on that seem to be both needed and lost.
    fn doubtful(&self, next: u64) -> BTreeSet<u64> {
        let first = next.max(self.needed_from);
        let is_unknown = |slot: &u64| !self.sizes.contains_key(slot);
        let unlisted = (first..self.stored_below).filter(is_unknown);
        unlisted.chain(self.unreadable.range(first..).copied()).chain(self.cut_at).collect()
    }
}

impl Scanner {
    pub fn new(bucket: Bucket, source: Source, owner: Target, from: u64) -> Self {
        let (next, has_ended) = match source {
            Source::Shared { from: first, .. } => (from.max(first), from == u64::MAX),
            Source::Format1 { end } => (from, end.is_some_and(|end| from >= end)),
        };
        let folder = source.folder(owner);
        Self {
            bucket,
            source,
            owner,
            folder,
            next,
            has_ended,
            has_skipped: false,
            earlier_seals: BTreeMap::new(),
            sealed_at: None,
            is_cut: false,
            is_at_tail: false,
            has_listed: false,
            replayer: Default::default(),
            cache: Default::default(),
        }
    }

    pub fn sealed_at(&self) -> Option<u64> {
        self.sealed_at
    }

    /// Goes by the place where an earlier owner found the seal. Returns false if it is too late for that.
    pub fn expect_seal(&mut self, place: u64) -> bool {
        let fits = self.sealed_at.map_or(self.next <= place, |sealed_at| sealed_at == place);
        self.sealed_at = Some(place);
        self.is_at_tail = false;
        self.has_ended |= self.next >= place;
        fits
    }

    /// Takes the seal after the slots that [`Self::seal_tail`] gave for the log's end.
    pub fn end_after(&mut self, last: &[Slot]) {
        self.next += last.len() as u64;
        self.has_ended = true;
        self.sealed_at = Some(self.next);
    }

    /// The log's writer has just said what lies before `slot`.
    pub fn skip_to(&mut self, slot: u64) {
        self.next = self.next.max(slot);
        self.is_at_tail = true;
        self.has_listed = false;
    }

    /// For no database, from the first slot that may still have been on its way when `objects` were listed.
    pub fn near_end(bucket: Bucket, log: LogId, objects: &[ObjectMeta]) -> Self {
        let from = last_slot(objects).unwrap_or(0).saturating_sub(MAX_SLOTS_IN_FLIGHT as u64 - 1);
        Self::new(bucket, Source::Shared { log, from }, Target::NOBODY, from)
    }

    pub fn is_at_announced_tail(&self) -> bool {
        let is_open = !self.has_ended && self.sealed_at.is_none();
        self.is_at_tail && !self.has_listed && is_open && safeguard::holds(Safeguard::Seal)
    }

    /// Seals the log there, and gives the database's slots before the seal, unless it takes a listing to
    /// find them. The seal may lie where a slot was trimmed, so this does not move on.
    pub async fn seal_tail(&self, tail: &Tail) -> Result<Option<Vec<Slot>>> {
        let Some(log) = self.source.log() else { return Ok(None) };
        let describe = |(number, whole): (u64, Bytes)| {
            let directory = Footer::of_whole(&whole, log, number).ok()?.directories.pop()?;
            let size = whole.len() as u64;
            let spans = Some(directory.spans(self.owner));
            Some(Slot {
                size,
                spans,
                whole: Some(whole),
                ..Slot::at(self.source, self.owner, number)
            })
        };
        let slots = tail.seal(&self.bucket, log, self.next).await?;
        Ok(slots.and_then(|slots| (self.next..).zip(slots).map(describe).collect()))
    }

    /// Seals the log, unless the database's part of it has ended, and returns the rest of that part.
    pub async fn seal(&mut self) -> Result<Vec<Slot>> {
        let was_told = self.is_at_announced_tail();
        let mut slots = Vec::new();
        let mut seals = if was_told { UNANNOUNCED_SLOTS + 1 } else { 1 };
        while !self.has_ended {
            if self.is_at_tail && !safeguard::holds(Safeguard::Seal) {
                break;
            }
            if self.is_at_tail {
                let paths = (self.next..self.next + seals).map(|n| layout::slot(&self.folder, n));
                let put = async |path| self.bucket.offer(&path, slot::seal()).await;
                let mark = self.source.log().map(|log| fence::mark_sealed(&self.bucket, log));
                futures::try_join!(try_join_all(paths.map(put)), try_join_all(mark))?;
                seals = (seals * 4).min(MOST_SEALS);
            }
            // Even if the seal was stored: its place may have been free for having been trimmed.
            slots.extend(self.read_on().await?);
        }
        Ok(slots)
    }

    /// Returns the slots up to the first free one, and writes nothing.
    pub async fn read_on(&mut self) -> Result<Vec<Slot>> {
        self.read_below(u64::MAX).await
    }

    /// Reads the next slots, but none from `limit` on.
    pub async fn read_below(&mut self, limit: u64) -> Result<Vec<Slot>> {
        if self.has_ended {
            return Ok(Vec::new());
        }
        let mut index = self.settled_look().await?;
        let mut slots = Vec::new();
        // A writer deletes all of a log that no manifest lists.
        let may_be_deleted = index.is_collected || index.newest.is_none() && !self.is_at_tail;
        self.has_skipped |= self.next < index.needed_from || may_be_deleted;
        self.next = self.next.max(index.needed_from);
        let seals = index.repeated_seals.iter();
        let seals = seals.filter(|(earlier, _)| earlier.database == self.owner.database);
        self.earlier_seals.extend(seals.map(|(earlier, &place)| (earlier.token, place)));
        let limit = limit.min(self.sealed_at.unwrap_or(u64::MAX));
        while !self.has_ended
            && self.next < limit
            && (self.next < index.stored_below || index.sizes.contains_key(&self.next))
        {
            let number = self.next;
            let directory = index.directories.get(&self.next);
            let spans = directory.map(|directory| directory.spans(self.owner));
            if spans.as_ref().is_none_or(|spans| spans.iter().any(Option::is_some)) {
                let size = index.sizes.get(&number).copied().unwrap_or(0);
                let newest = index.newest.filter(|last| last.0 > number).unzip().1;
                let newest = newest.unwrap_or(Timestamp::MAX);
                slots.push(Slot {
                    size,
                    spans,
                    whole: index.whole.remove(&number),
                    batches: self.replayer.as_ref().map(Replayer::batches),
                    newest,
                    ..Slot::at(self.source, self.owner, number)
                });
            }
            self.next += 1;
            self.has_ended = directory
                .is_some_and(|directory| directory.released.contains(&self.owner))
                || self.source == Source::Format1 { end: Some(self.next) };
        }
        if let (cut_at @ Some(_), false) = (index.cut_at, self.has_ended) {
            slots.push(Slot { cut_at, ..Slot::at(self.source, self.owner, self.next) });
            self.is_cut = true;
        }
        if !self.has_ended && self.next < limit && index.seals.contains(&self.next) {
            let is_known = !self.is_cut && self.source.log().is_some();
            self.has_ended = true;
            self.sealed_at = self.sealed_at.or(is_known.then_some(self.next));
        }
        self.has_ended |= self.sealed_at.is_some_and(|place| self.next >= place);
        self.is_at_tail = true;
        self.has_listed = true;
        Ok(slots)
    }

    /// The slot below which the log's writer has said that no manifest needs any.
    pub async fn needed_from(&self) -> Result<u64> {
        Ok(self.settled_look().await?.needed_from)
    }

    /// Looks until whatever seems lost was already so before the listing began.
    ///
    /// A slot that is trimmed after a listing looks lost, and only a later slot, which that listing
    /// lacks, says otherwise. That one is stored before the trim, so the next listing has it.
    async fn settled_look(&self) -> Result<Index> {
        let mut doubted = BTreeSet::new();
        loop {
            let index = self.look().await?;
            let doubtful = index.doubtful(self.next);
            if doubtful.is_subset(&doubted) {
                return Ok(index);
            }
            doubted = doubtful;
        }
    }

    async fn list_from(&self, first: u64) -> Result<Vec<ObjectMeta>> {
        let after = first.checked_sub(1).map(|slot| layout::slot(&self.folder, slot));
        self.bucket.list_after(&self.folder, after.as_ref()).await
    }

    async fn look(&self) -> Result<Index> {
        let end = async {
            let Some(log) = self.source.log() else { return Ok(None) };
            end::read(&self.bucket, log).await
        };
        // Its writer's last slot is probably the announced one, which then needs no second listing.
        let first = self.next.saturating_sub(self.is_at_announced_tail().into());
        let (listed, end) = futures::try_join!(self.list_from(first), end)?;
        let mut index = Index::default();
        for object in &listed {
            match layout::parse_slot(&object.location) {
                Some(slot) if is_seal(object) => _ = index.seals.insert(slot),
                Some(slot) => _ = index.sizes.insert(slot, object.size),
                None => {}
            }
        }
        let has_announced = first < self.next && index.sizes.remove(&first).is_some();
        if let Some((last, _)) = index.sizes.last_key_value() {
            index.stored_below = last.saturating_sub(MAX_SLOTS_IN_FLIGHT as u64 - 1);
        }
        index.is_collected = index.seals.contains(&COLLECTED);
        let is_kept = !index.is_collected;
        let end = end.filter(|_| is_kept);
        if let (Some(Err(_)), false) = (&end, self.has_listed) {
            index.cut_at = (self.next.max(index.stored_below)..)
                .find(|number| !index.sizes.contains_key(number));
        }
        if let Some(Ok(End { footer: last, is_idle })) = end {
            index.add(&last);
            index.stored_below = index.stored_below.max(last.slot + 1);
            // A writer never trims its last slot. An earlier call has looked for it already.
            let is_cut = !is_idle
                && !self.has_listed
                && index.sizes.range(last.slot..).next().is_none()
                && (last.slot >= self.next
                    || !has_announced && self.list_from(last.slot).await?.iter().all(is_seal));
            index.cut_at = is_cut.then_some(last.slot);
        }
        if let Some(place) = self.sealed_at.filter(|_| is_kept) {
            index.stored_below = place;
            index.cut_at = None;
        }
        match self.source {
            Source::Shared { log, .. } => self.read_footers(log, &mut index).await?,
            Source::Format1 { end } => self.read_trailer(end, &mut index).await?,
        }
        Ok(index)
    }

    /// Reads the indexes and the slots after the last, and then any that are still not accounted for.
    async fn read_footers(&self, log: LogId, index: &mut Index) -> Result<()> {
        let sizes = index.sizes.clone();
        let last = sizes.last_key_value().map_or(0, |(&last, _)| last);
        let is_short = self.is_short(&sizes);
        let is_usual = |slot: u64| {
            is_short || slot.is_multiple_of(INDEX_EVERY) || slot / INDEX_EVERY == last / INDEX_EVERY
        };
        for is_first_round in [true, false] {
            let is_unknown =
                |slot| slot >= index.needed_from && !index.directories.contains_key(&slot);
            let is_wanted = |&(slot, _): &(u64, u64)| match is_first_round {
                true => is_usual(slot),
                false => {
                    !is_usual(slot)
                        && (is_unknown(slot) || slot > self.next && is_unknown(slot - 1))
                }
            };
            let wanted = Vec::from_iter(sizes.clone().into_iter().filter(is_wanted));
            let footers = stream::iter(wanted.clone())
                .map(|(slot, size)| self.read_footer(log, slot, size, is_short));
            let footers: Vec<_> = footers.buffered(FOOTERS_AT_ONCE).try_collect().await?;
            for ((slot, _), read) in wanted.into_iter().zip(footers) {
                let Some((footer, whole)) = read else {
                    index.unreadable.insert(slot);
                    continue;
                };
                index.whole.extend(whole.map(|whole| (slot, whole)));
                index.add(&footer);
            }
        }
        Ok(())
    }

    /// Whether to read the listed slots whole, which saves each replayer a request for its sections.
    fn is_short(&self, sizes: &BTreeMap<u64, u64>) -> bool {
        let slots = sizes.len() as u64;
        let bytes = sizes.values().sum::<u64>();
        self.replayer.as_ref().is_some_and(|replayer| {
            let saved_bytes = slots * (replayer.count() - 1) * REQUEST_BYTES;
            slots <= FOOTERS_AT_ONCE as u64 && bytes <= SHORT_LOG_BYTES
                || bytes <= saved_bytes.min(replayer.workspace.scaled(SHARED_LOG_BYTES) as u64)
        })
    }

    async fn read_footer(&self, log: LogId, slot: u64, size: u64, is_whole: bool) -> Found {
        let read = read_footer(self.bucket.clone(), log, slot, size, is_whole);
        match (&self.replayer, &self.cache) {
            (Some(replayer), _) => replayer.read((slot, is_whole), read).await,
            (None, Some(cache)) => {
                let key = xxh3_128(layout::slot(&self.folder, slot).as_ref().as_bytes());
                // An error is neither kept nor shared, so each scan finds a loss for itself.
                let sound =
                    async { Ok(Arc::unwrap_or_clone(read.await?.ok_or_else(slot::cut_short)?.0)) };
                let footer = cache.get_or_load(key, Extent::default(), sound).await;
                unless_damaged(footer.map(|footer| (footer, None)))
            }
            (None, None) => read.await,
        }
    }

    async fn read_trailer(&self, end: Option<u64>, index: &mut Index) -> Result<()> {
        let mut stored_below = end;
        if let (None, Some((&last, _))) = (end, index.sizes.last_key_value()) {
            let slot = self.bucket.download(&layout::slot(&self.folder, last), None).await;
            stored_below = unless_damaged(slot.and_then(|slot| format1::decode(&slot)))?.unzip().1;
        }
        index.stored_below = index.stored_below.max(stored_below.unwrap_or(0));
        Ok(())
    }
}

async fn read_footer(bucket: Bucket, log: LogId, slot: u64, size: u64, is_whole: bool) -> Found {
    let path = layout::slot(&log.folder(), slot);
    let last = |bytes: u64| {
        let bucket = bucket.clone();
        let path = path.clone();
        let range = size.saturating_sub(bytes)..size;
        budget::download(bytes.min(size), async move { bucket.download(&path, Some(range)).await })
    };
    let directories = if slot.is_multiple_of(INDEX_EVERY) { INDEX_EVERY + 1 } else { 2 };
    let read = async {
        let mut tail = if size > 0 {
            last(if is_whole { size } else { directories * USUAL_DIRECTORY_BYTES }).await?
        } else {
            Default::default()
        };
        let length = Footer::length(&tail)?;
        if length > tail.len() as u64 && length <= size {
            tail = last(length).await?;
        }
        let footer = match Footer::decode(&tail, log, slot) {
            Err(Error::Corrupt(_)) if is_whole => Footer::of_whole(&tail, log, slot),
            Err(Error::Corrupt(_)) => Footer::of_whole(&last(size).await?, log, slot),
            other => other,
        };
        Ok((Arc::new(footer?), is_whole.then_some(tail)))
    };
    unless_damaged(read.await.map_err(|error: Error| error.in_object(&path)))
}

/// Whoever needs a missing or damaged slot's records will report it.
fn unless_damaged<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(Error::Stale(_) | Error::Corrupt(_)) => Ok(None),
        other => other.map(Some),
    }
}
