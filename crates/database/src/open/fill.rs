//! One table's side of a replay: loading its files, applying its records, and noting what is lost.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};
use tokio_util::sync::CancellationToken;
use treering_context::{Context, Lane};
use treering_core::{DatabaseId, Error, Result, Signal, TimeRange};
use treering_engine::{Replay, Table};
use treering_map::{
    Token,
    safeguard::{self, Safeguard},
};
use treering_wal::{Record, Slot};

use crate::{
    follow::announce::Freeze,
    follow::deferred::Deferred,
    follow::showing::{Entry, Reached, Showing, Shown},
    manifest::{Gap, Manifest, Position},
    memory::admission::{Allowance, Stage},
    repair::Closed,
    serve::flush::MEMORY_PER_LOG_BYTE,
    serve::write::weight,
};

/// Enough to keep a few cores busy.
const SECTIONS_AHEAD: usize = 4;
const REOPEN_AFTER: Duration = Duration::from_millis(200);
const WARN_EVERY: Duration = Duration::from_secs(10);

/// What a table is given, in log order.
#[derive(Clone)]
pub(crate) enum Feed<R = Vec<Record>> {
    Records(Arc<Slot>, R),
    Lost(Arc<Slot>, Error),
    /// A freeze comes before the first record that follows it, and is made when that comes.
    Freeze(Freeze),
    /// A later one, whose files have no more of the log than was frozen.
    Manifest(Arc<Manifest>),
    Reached(Reached),
    /// Is told whether nothing has been lost so far.
    Ask(UnboundedSender<bool>),
}

fn position_of(slot: &Slot) -> Position {
    Position { token: slot.owner.token, slot: slot.number }
}

impl<R> Feed<R> {
    pub fn position(&self) -> Option<Position> {
        match self {
            Self::Lost(slot, _) if slot.cut_at.is_some() => {
                Some(Position { slot: u64::MAX - 1, ..position_of(slot) })
            }
            Self::Records(slot, _) | Self::Lost(slot, _) => Some(position_of(slot)),
            Self::Freeze(_) | Self::Manifest(_) | Self::Reached(_) | Self::Ask(_) => None,
        }
    }
}

/// What is left to do for one record.
struct Step {
    replay: Replay,
    /// The record's size as flushes count it.
    bytes: u64,
    /// How much of that could not be told from its length, and so has no memory yet.
    unadmitted_bytes: u64,
    time: TimeRange,
}

type Steps = Vec<Step>;

pub(crate) struct Replayed {
    pub table: Arc<dyn Table>,
    /// `table` again, if it defers its records.
    pub deferred: Option<Deferred>,
    pub bytes: u64,
    pub times: Vec<(Position, TimeRange)>,
    /// How it is frozen, if it is, and how many of its `bytes`.
    pub frozen: Option<(Freeze, u64)>,
    next_freeze: Option<Freeze>,
    pub gaps: Vec<Gap>,
    /// The first and the last slot of `gaps`.
    lost: Option<(Position, Position)>,
    pub loaded_at: Duration,
    pub done_at: Duration,
    /// Why its files cannot be loaded. Nothing has then been replayed.
    pub damage: Option<Error>,
}

impl Replayed {
    pub fn new(table: Arc<dyn Table>, now: Duration) -> Self {
        let (bytes, times, frozen, next_freeze, gaps, lost, damage) = Default::default();
        Self {
            table,
            deferred: None,
            bytes,
            times,
            frozen,
            next_freeze,
            gaps,
            lost,
            loaded_at: now,
            done_at: now,
            damage,
        }
    }

    pub fn closed(damage: Error, now: Duration) -> Self {
        Self { damage: Some(damage.clone()), ..Self::new(Arc::new(Closed(damage)), now) }
    }

    /// Whether it has met no object that is missing or damaged.
    pub fn is_whole(&self) -> bool {
        self.gaps.is_empty() && self.damage.is_none()
    }

    /// Makes the freeze that is due before `position`, unless it would lack records. It then stays
    /// due, or the table would take its flush for a compaction, and go on without those records.
    fn freeze_before(&mut self, position: Position) -> Result<()> {
        let is_whole = self.is_whole();
        if let Some(freeze) = self.next_freeze.take_if(|freeze| is_whole && freeze.to <= position) {
            self.table.freeze_as(freeze.notes.clone())?;
            self.frozen = Some((freeze, self.bytes));
        }
        Ok(())
    }

    fn apply(&mut self, slot: &Slot, steps: Steps) -> Result<()> {
        for Step { replay, bytes, time, .. } in steps {
            self.bytes += bytes;
            self.times.push((position_of(slot), time));
            replay()?;
        }
        Ok(())
    }

    /// Adds a slot to a new gap if there is a `cause` that the last does not share, and else to the last.
    fn leave_out(&mut self, slot: &Slot, signal: Signal, cause: Option<Error>) {
        let Some((time, bytes)) = slot.extent(signal) else { return };
        let last = if slot.cut_at.is_some() { Position::END } else { position_of(slot) };
        self.lost.get_or_insert((position_of(slot), last)).1 = last;
        let cause =
            cause.filter(|_| !self.gaps.last().is_some_and(|gap| gap.runs_into(slot, time)));
        self.gaps.extend(cause.map(|cause| Gap::new(slot, &cause)));
        if let Some(gap) = self.gaps.last_mut() {
            gap.add(slot, time, bytes);
        }
    }
}

/// Whether a signal's records name things that earlier ones define, as samples name series.
pub(crate) fn is_sequential(signal: Signal) -> bool {
    signal == Signal::Metrics
}

/// The manifest that a replay began with, which decides what it means if an object is not found.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// A serving owner's. That has applied the records before, so none need be checked at once.
    Followed,
    /// One that was read ahead of a claim. Like a follower's, its objects may since have been rightly deleted.
    Unclaimed,
    /// The one that this token has claimed, whose objects nobody else may delete. The token's own log is left out.
    Claimed(Token),
}

impl Origin {
    pub fn claimant(self) -> Option<Token> {
        if let Self::Claimed(token) = self { Some(token) } else { None }
    }

    pub fn may_record_losses(self) -> bool {
        matches!(self, Self::Claimed(_)) || !safeguard::holds(Safeguard::LossByClaim)
    }
}

/// What it takes to open one table and fill it.
#[derive(Clone)]
pub(crate) struct Fill {
    pub cx: Arc<Context>,
    pub id: DatabaseId,
    pub signal: Signal,
    pub manifest: Arc<Manifest>,
    /// How many tables of this signal the replay has opened before.
    pub opening: u64,
    pub origin: Origin,
    pub showing: Arc<Showing>,
    /// Cancelled if a file stays unreadable, which is then tried on.
    pub stuck: CancellationToken,
    pub allowance: Allowance,
}

impl Fill {
    /// Loading must not hold up a node's only core. Where there are more, it must not starve behind
    /// queries, since the database has no standby meanwhile.
    pub fn lane(&self) -> Lane {
        match self.showing.may_wait(self.signal, self.opening) {
            false => Lane::Takeover,
            true if self.cx.config.cores > 1 => Lane::Flush,
            true => Lane::Compaction,
        }
    }

    fn defers_records(&self) -> bool {
        self.origin == Origin::Followed && !is_sequential(self.signal)
    }

    /// A read that fails is tried again by itself, so that what the others have brought is kept.
    async fn load(&self) -> Result<Arc<dyn Table>> {
        let (files, failing) = self.cx.files(self.id).insisting();
        let list = self.manifest.table(self.signal).files.list().clone();
        let mut opening = self.cx.engine(self.signal).open(files, list);
        let mut is_stuck = false;
        loop {
            tokio::select! {
                biased;
                opened = &mut opening => {
                    self.allowance.reservation().iter().filter(|_| is_stuck).for_each(|reservation| reservation.set_stage(Stage::Replaying));
                    return opened;
                }
                () = failing.notified(), if !is_stuck => {
                    is_stuck = true;
                    self.stuck.cancel();
                    self.allowance.reservation().iter().for_each(|reservation| reservation.set_stage(Stage::Stuck));
                }
                () = tokio::time::sleep(WARN_EVERY) => {
                    tracing::warn!(database = %self.id, "a table's files are slow to load");
                }
            }
        }
    }

    async fn open(&self) -> Result<Replayed> {
        self.allowance.take(0).await?;
        loop {
            match self.load().await {
                Err(Error::Unavailable(cause)) => {
                    tracing::warn!(database = %self.id, %cause, "cannot load a table's files yet");
                    tokio::time::sleep(REOPEN_AFTER).await;
                }
                Err(error @ (Error::Corrupt(_) | Error::Stale(_))) => {
                    return Ok(Replayed::closed(error, self.cx.now()));
                }
                Ok(table) if table.has_missed_a_file() && !self.origin.may_record_losses() => {
                    let error = Error::Stale("a file that its manifest lists is gone".into());
                    return Ok(Replayed::closed(error, self.cx.now()));
                }
                Ok(table) if self.defers_records() => {
                    let deferred = Deferred::new(self.cx.clone(), table);
                    let replayed = Replayed::new(Arc::new(deferred.clone()), self.cx.now());
                    return Ok(Replayed { deferred: Some(deferred), ..replayed });
                }
                opened => return Ok(Replayed::new(opened?, self.cx.now())),
            }
        }
    }

    /// Opens a table, unless this node has `kept` the one that it owned.
    pub async fn run(
        self,
        kept: Option<Replayed>,
        mut feeds: UnboundedReceiver<Feed>,
    ) -> Result<Replayed> {
        let mut replayed = match kept {
            Some(kept) => kept,
            None => self.open().await?,
        };
        let cx = self.cx.clone();
        let signal = self.signal;
        let table = replayed.table.clone();
        let deferred = replayed.deferred.clone();
        let shown = Shown::new(table.clone(), self.manifest.clone());
        let prepare = |feed: Feed| match (&feed, &deferred) {
            (Feed::Records(..), None) => {
                let table = table.clone();
                cx.run(self.lane(), async move { Ok(prepare(&table, None, feed)) }).boxed()
            }
            _ => std::future::ready(Ok(prepare(&table, deferred.as_ref(), feed))).boxed(),
        };
        let first = match replayed.damage {
            None => self.manifest.table(signal).replay_from,
            Some(_) => Position::END,
        };
        let is_needed = |feed: &Feed| feed.position().is_none_or(|position| position >= first);
        let feeds = stream::poll_fn(|waker| feeds.poll_recv(waker));
        let feeds = feeds.filter(|feed| std::future::ready(is_needed(feed)));
        let feeds = feeds.then(|feed| self.admit(feed)).boxed();
        let mut feeds = feeds.map_ok(prepare).try_buffered(SECTIONS_AHEAD).boxed();
        while let Some(feed) = feeds.try_next().await? {
            let has_stopped = is_sequential(signal) && !replayed.gaps.is_empty();
            if let Some(position) = feed.position() {
                replayed.freeze_before(position)?;
            }
            match feed {
                Feed::Freeze(freeze) => replayed.next_freeze = Some(freeze),
                Feed::Ask(is_whole) => _ = is_whole.send(replayed.gaps.is_empty()),
                Feed::Manifest(manifest) => self.take_manifest(&mut replayed, &shown, manifest)?,
                Feed::Reached(reached) => self.show(&replayed, shown.clone(), reached),
                Feed::Lost(slot, _)
                    if position_of(&slot) < shown.manifest().table(signal).replay_from
                        && slot.cut_at.is_none() => {}
                Feed::Lost(slot, _) | Feed::Records(slot, _) if has_stopped => {
                    replayed.leave_out(&slot, signal, None);
                }
                Feed::Lost(slot, cause) => replayed.leave_out(&slot, signal, Some(cause)),
                Feed::Records(slot, steps) => {
                    let bytes: u64 = steps.iter().flatten().map(|step| step.unadmitted_bytes).sum();
                    if bytes > 0 {
                        self.allowance.take(bytes * MEMORY_PER_LOG_BYTE).await?;
                    }
                    match steps.and_then(|steps| replayed.apply(&slot, steps)) {
                        Err(cause @ Error::Corrupt(_)) => {
                            replayed.leave_out(&slot, signal, Some(cause.in_object(slot.path())));
                        }
                        outcome => outcome?,
                    }
                    tokio::task::yield_now().await;
                }
            }
        }
        Ok(Replayed { done_at: cx.now(), ..replayed })
    }

    /// Waits until there is memory for the records in the table and in its first flush.
    async fn admit(&self, feed: Feed) -> Result<Feed> {
        if let (Feed::Records(_, records), false) = (&feed, self.defers_records()) {
            let bytes: u64 =
                records.iter().map(|record| weight(record.packed.plain_length())).sum();
            self.allowance.take(bytes * MEMORY_PER_LOG_BYTE).await?;
        }
        Ok(feed)
    }

    fn take_manifest(
        &self,
        replayed: &mut Replayed,
        shown: &Shown,
        manifest: Arc<Manifest>,
    ) -> Result<()> {
        let entry = manifest.table(self.signal);
        let due = replayed.next_freeze.as_ref().or(replayed.frozen.as_ref().map(|(made, _)| made));
        let is_flushed = due.is_some_and(|freeze| freeze.to <= entry.replay_from);
        replayed.freeze_before(entry.replay_from)?;
        let has_new_files = entry.files.list() != shown.manifest().table(self.signal).files.list();
        if has_new_files && replayed.damage.is_some() || is_flushed && replayed.frozen.is_none() {
            // A promotion would take `Stale` for damage to the bucket, but only this replay is spoiled.
            return Err(Error::Unavailable("a damaged table's files have been replaced".into()));
        }
        // Readers must see the files before the table drops their records.
        shown.replace_manifest(manifest.clone());
        if has_new_files || is_flushed {
            replayed.table.committed(entry.files.list().clone(), is_flushed);
        }
        if let Some((freeze, bytes)) = replayed.frozen.take_if(|_| is_flushed) {
            replayed.bytes -= bytes;
            replayed.times.retain(|entry| entry.0 >= freeze.to);
        }
        // A trimmed slot counts as lost for every signal, until the manifest shows that this one had nothing there.
        if replayed.lost.take_if(|lost| lost.1 < entry.replay_from).is_some() {
            replayed.gaps.clear();
        }
        Ok(())
    }

    fn show(&self, replayed: &Replayed, shown: Shown, Reached { count, least_version }: Reached) {
        if shown.manifest().version < least_version {
            return;
        }
        let lost_before =
            replayed.lost.map(|(first, _)| Position { slot: first.slot + 1, ..first });
        let is_closed = replayed.damage.is_some();
        let entry = Entry { shown, opening: self.opening, count, lost_before, is_closed };
        self.showing.offer(self.signal, entry);
    }
}

/// Does the work on a section that needs no order.
fn prepare(table: &Arc<dyn Table>, deferred: Option<&Deferred>, feed: Feed) -> Feed<Result<Steps>> {
    let step = |record: Record| {
        let admitted = weight(record.packed.plain_length());
        let time = record.time;
        let (replay, bytes): (Replay, _) = match deferred.cloned() {
            Some(deferred) => {
                let defer = move || {
                    deferred.defer(record);
                    Ok(())
                };
                (Box::new(defer), admitted)
            }
            None => {
                let plain = record.packed.open()?;
                let bytes = weight(table.weight(&plain));
                (table.clone().prepare_replay(plain)?, bytes)
            }
        };
        Ok(Step { replay, bytes, unadmitted_bytes: bytes.saturating_sub(admitted), time })
    };
    match feed {
        Feed::Records(slot, records) => {
            Feed::Records(slot, records.into_iter().map(step).collect())
        }
        Feed::Lost(slot, cause) => Feed::Lost(slot, cause),
        Feed::Freeze(freeze) => Feed::Freeze(freeze),
        Feed::Manifest(manifest) => Feed::Manifest(manifest),
        Feed::Reached(reached) => Feed::Reached(reached),
        Feed::Ask(sender) => Feed::Ask(sender),
    }
}
