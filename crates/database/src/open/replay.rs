//! Filling a database's tables from its files and from other owners' logs.
//!
//! Writes may wait for all of this, so nothing waits for more than it must. Tables load their files
//! while the logs are scanned and their sections fetched, and each then replays on its own.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{BoxFuture, try_join_all},
    stream,
};
use scopeguard::guard;
use tokio::sync::{
    Semaphore,
    mpsc::{UnboundedSender, unbounded_channel},
};
use tokio_util::sync::CancellationToken;
use treering_context::{Context, Lane};
use treering_core::{DatabaseId, Error, Result, Signal};
use treering_map::{
    Map, MemberId, Token,
    message::{Request, Target},
    safeguard::{self, Safeguard},
};
use treering_wal::{Scanner, Slot, Tail};

use crate::{
    Announcement, Quiet, Release, Shared,
    follow::announce::{Freeze, Handed, Sections, Watermark},
    follow::refill::{Refill, Step},
    follow::showing::{Reached, Showing},
    follow::step_down::FormerOwner,
    manifest::{LogEntry, Manifest, Position, Stored, out_of_date},
    memory::admission::Allowance,
    open::at_work::while_at_work,
    open::fill::{Feed, Fill, Origin, Replayed, is_sequential},
};

/// A full log is over a thousand slots, and a round trip may take 200 ms.
const SLOTS_AT_ONCE: usize = 512;
/// What is still on its way does not show in the headroom.
const BYTES_AT_ONCE: usize = 128 << 20;
/// Announced slots are read whole, for all of a log's databases. A new follower shares only the last few.
const FIRST_SLOTS: usize = 16;
/// A tick and a PUT, with room to spare.
const RELEASE_WITHIN: Duration = Duration::from_millis(800);

/// How a takeover ends the earlier owners' logs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Seal {
    /// The owner is taken for dead.
    AtOnce,
    /// A writer that is on the map is first asked, since a seal costs it all its other databases.
    UnlessReleased,
}

enum Planned {
    /// With the tail through which it is read, if it was announced.
    Slot(Slot, Option<Arc<Tail>>),
    /// By signal.
    Ready([Step; 3]),
}

struct Reading {
    log: LogEntry,
    scanner: Scanner,
    tail: Option<Arc<Tail>>,
}

/// Tables that are loading over a manifest's files, and will replay whatever is found.
///
/// Only [`Self::seal`] writes to the bucket, so this needs no lease. Dropping it stops it.
pub(crate) struct Replay {
    shared: Arc<Shared>,
    id: DatabaseId,
    pub origin: Origin,
    pub stored: Stored,
    logs: Vec<Reading>,
    planned: UnboundedSender<Planned>,
    tables: BoxFuture<'static, Result<Vec<Replayed>>>,
    /// A table can be opened anew at this position or any later one.
    kept_from: Position,
    /// By signal, the freeze that its table has been given and no manifest has yet committed.
    freezes: [Option<Freeze>; 3],
    /// Every record before this has been found, unless a listing has passed over it.
    announced: Position,
    /// By signal, the slot after the last of that log which has records.
    records_below: [u64; 3],
    /// A log has been listed since the manifest was read, so trimmed slots may be in neither.
    may_have_skipped: bool,
    pub showing: Arc<Showing>,
    pub handed: Option<Handed>,
    /// Cancelled once a file has stayed unreadable.
    pub stuck: CancellationToken,
    pub allowance: Allowance,
}

impl Replay {
    pub async fn start(shared: &Arc<Shared>, id: DatabaseId) -> Result<Self> {
        let cx = &shared.cx;
        let stored = Stored::load(&cx.data, id, cx.view.map().least_version(id)).await?;
        let replay = Self::new(shared, id, stored, Origin::Unclaimed);
        // A claim adds a log to the manifest, so none is made before there is room.
        replay.allowance.take(0).await?;
        Ok(replay)
    }

    pub fn new(shared: &Arc<Shared>, id: DatabaseId, stored: Stored, origin: Origin) -> Self {
        Self::with_tables(shared, id, stored, origin, Vec::new())
    }

    /// A follower's replay that has come to the end of this node's own log.
    pub fn after_release(shared: &Arc<Shared>, id: DatabaseId, former: FormerOwner) -> Self {
        let FormerOwner { stored, last, tables } = former;
        let freezes = Signal::ALL.map(|signal| {
            let (freeze, _) = tables[signal as usize].frozen.as_ref()?;
            is_sequential(signal).then(|| freeze.clone())
        });
        let mut replay = Self::with_tables(shared, id, stored, Origin::Followed, tables);
        replay.freezes = freezes;
        replay.announced = last.watermark.position;
        // An owner keeps no slots for the flushes that it has under way.
        if safeguard::holds(Safeguard::KeptSinceRelease) {
            replay.keep_from(replay.announced);
        }
        for Reading { log, scanner, .. } in &mut replay.logs {
            scanner.has_ended = true;
            if log.token == replay.announced.token {
                scanner.skip_to(replay.announced.slot);
            }
        }
        replay
    }

    /// It opens its tables unless they are `kept`.
    fn with_tables(
        shared: &Arc<Shared>,
        id: DatabaseId,
        stored: Stored,
        origin: Origin,
        kept: Vec<Replayed>,
    ) -> Self {
        let mut kept = kept.into_iter();
        let is_follower = origin == Origin::Followed;
        let left_out = origin.claimant();
        let cx = shared.cx.clone();
        let manifest = stored.manifest.clone();
        let showing = Arc::new(Showing::live(!is_follower));
        let stuck = CancellationToken::new();
        let file_bytes = manifest.opening_bytes(&cx);
        let is_empty =
            file_bytes == 0 && manifest.needed_logs().all(|log| Some(log.token) == left_out);
        let allowance = if is_follower {
            let refused = CancellationToken::new();
            Allowance::Follower { cx: cx.clone(), showing: showing.clone(), refused }
        } else if is_empty {
            Allowance::Free
        } else {
            Allowance::Reserved(shared.admission.join(file_bytes))
        };
        let mut refills = Signal::ALL.map(|signal| {
            let cx = cx.clone();
            let manifest = manifest.clone();
            let showing = showing.clone();
            let stuck = stuck.clone();
            let fill = Fill {
                cx,
                id,
                signal,
                manifest,
                opening: 0,
                origin,
                showing,
                stuck,
                allowance: allowance.clone(),
            };
            Refill::start(fill, kept.next())
        });
        let (planned, mut plan) = unbounded_channel();
        let ends = guard(showing.clone(), |showing| showing.end());
        let allowed = allowance.clone();
        let tables = shared.cx.run(Lane::Takeover, async move {
            let _ends = ends;
            let plan = stream::poll_fn(|waker| plan.poll_recv(waker));
            let most_bytes = cx.config.workspace.scaled(BYTES_AT_ONCE);
            let in_flight = Semaphore::new(most_bytes);
            let admit = async |next: Planned| {
                let bytes = stored_bytes(&manifest, &next);
                let turn = in_flight.acquire_many(bytes.min(most_bytes as u64) as u32).await;
                if matches!(next, Planned::Slot(..)) {
                    allowed.take(bytes).await?;
                }
                Ok(fetch(&cx, &manifest, next).inspect(move |_| drop(turn)))
            };
            let mut found = plan.then(|next| admit(next)).boxed().try_buffered(SLOTS_AT_ONCE);
            while let Some(steps) = found.try_next().await? {
                refills.iter_mut().zip(steps).for_each(|(refill, step)| refill.take(step));
            }
            try_join_all(refills.map(Refill::finish)).await
        });
        let mut replay = Self {
            shared: shared.clone(),
            id,
            origin,
            stored,
            logs: Vec::new(),
            planned,
            tables: tables.boxed(),
            kept_from: Position::END,
            freezes: Default::default(),
            announced: Position::default(),
            records_below: [0; 3],
            may_have_skipped: false,
            showing,
            handed: None,
            stuck,
            allowance,
        };
        replay.list_logs(left_out);
        replay
    }

    /// Takes the manifest's logs, and keeps its place in those that it knows.
    fn list_logs(&mut self, left_out: Option<Token>) {
        let shared = &self.shared;
        let manifest = &self.stored.manifest;
        self.logs.retain(|known| manifest.logs.contains(&known.log));
        let listed = manifest.logs.iter().filter(|log| Some(log.token) != left_out);
        for &log in listed.skip(self.logs.len()) {
            let mut scanner = manifest.scanner(shared.cx.data.clone(), self.id, log);
            scanner.replayer =
                log.source.log().map(|log| shared.replayers.join(log, shared.cx.config.workspace));
            let tail = log.source.log().map(|log| shared.tails.of(log));
            self.logs.push(Reading { log, scanner, tail });
        }
    }

    fn tell_tables(&self, step: Step) {
        let _ = self.planned.send(Planned::Ready([(); 3].map(|()| step.clone())));
    }

    /// Goes on as the replay of a later manifest, which `own` may have claimed. It fails if that
    /// takes records which it has not kept.
    pub fn adopt(&mut self, stored: Stored, left_out: Option<Token>) -> Result<()> {
        self.adopt_with(stored, left_out, None)
    }

    /// Like [`Self::adopt`], for a follower that has heard this `news`.
    pub fn adopt_announced(&mut self, stored: Stored, news: &Announcement) -> Result<()> {
        self.adopt_with(stored, None, Some(news.watermark))
    }

    /// Whether a manifest has a flush of samples that the owner made after the `news`. The next announcement has its
    /// freeze, without which the table would have to be loaded anew.
    pub fn is_ahead_of_news(&self, new: &Manifest, news: &Announcement) -> bool {
        let before = self.stored.manifest.table(Signal::Metrics);
        let after = new.table(Signal::Metrics);
        new.token == news.watermark.position.token
            && new.version > news.watermark.manifest_version
            && self.freezes[Signal::Metrics as usize].is_none()
            && after.replay_from > before.replay_from
            && after.files.list() != before.files.list()
    }

    /// The owner that gave a `watermark`, if its tables have this replay's freezes.
    fn heir(&self, watermark: Watermark) -> Option<Token> {
        let mut freezes = self.freezes.iter().zip(watermark.frozen_at);
        let has_inherited =
            freezes.all(|(freeze, at)| freeze.as_ref().is_none_or(|freeze| freeze.to == at));
        has_inherited.then_some(watermark.position.token)
    }

    fn adopt_with(
        &mut self,
        stored: Stored,
        left_out: Option<Token>,
        heard: Option<Watermark>,
    ) -> Result<()> {
        let heir = left_out.or(heard.and_then(|watermark| self.heir(watermark)));
        let old = &self.stored.manifest;
        let new = &stored.manifest;
        let step = |signal: Signal| {
            let before = old.table(signal);
            let after = new.table(signal);
            let has_same_files =
                before.version == after.version && before.files.list() == after.files.list();
            // Such a table learns of a repair only by opening anew.
            let may_be_repaired = is_sequential(signal)
                && before.changes.last_removal() != after.changes.last_removal();
            // Another signal's flush moves the replay point of a table that has no records.
            let has_not_frozen = |heard: Watermark| {
                [old.token, new.token] == [heard.position.token; 2]
                    && new.version <= heard.manifest_version
                    && heard.frozen_at[signal as usize] <= before.replay_from
            };
            let freeze = self.freezes[signal as usize].as_ref();
            let is_compacted = before.replay_from == after.replay_from
                || freeze.is_some_and(|freeze| freeze.is_next_after(after.replay_from))
                || heard.is_some_and(has_not_frozen);
            let fits = match freeze.filter(|_| !is_compacted) {
                Some(&Freeze { to, .. }) => {
                    let is_whole =
                        to <= self.announced && !self.may_have_skipped && self.showing.is_sound();
                    to == after.replay_from && is_whole && !may_be_repaired
                }
                None => has_same_files || is_compacted && !may_be_repaired,
            };
            if fits && before.gaps == after.gaps {
                return Some(Step::Feed(Feed::Manifest(new.clone())));
            }
            if is_sequential(signal) {
                tracing::info!(database = %self.id, "a replay loads its series anew");
            }
            (after.replay_from >= self.kept_from).then(|| Step::Reopen(new.clone()))
        };
        // Another owner need not flush what the last one froze, nor end the same series.
        let is_frozen = self.freezes.iter().zip(&new.tables).any(|(freeze, table)| {
            freeze.as_ref().is_some_and(|freeze| freeze.is_next_after(table.replay_from))
        });
        let may_add = |token| token > old.token && (!is_frozen || Some(token) == heir);
        let is_in_order = new.version >= old.version
            && new.logs.iter().all(|log| old.logs.contains(log) || may_add(log.token));
        let ends_alike = self.logs.iter_mut().all(|Reading { log, scanner, .. }| {
            new.seals.get(&log.token).is_none_or(|&place| scanner.expect_seal(place))
        });
        let ([Some(metrics), Some(logs), Some(traces)], true) =
            (Signal::ALL.map(step), is_in_order && ends_alike)
        else {
            return Err(Error::Stale("the manifest has changed under a replay".into()));
        };
        let _ = self.planned.send(Planned::Ready([metrics, logs, traces]));
        for (freeze, table) in self.freezes.iter_mut().zip(&new.tables) {
            freeze.take_if(|freeze| !freeze.is_next_after(table.replay_from));
        }
        self.stored = stored;
        self.may_have_skipped = false;
        self.list_logs(left_out);
        Ok(())
    }

    /// Whether the `news` has a freeze that follows a flush which the manifest lacks.
    pub fn lacks_flush_before(&self, news: &Announcement) -> bool {
        let mut tables = news.freezes.iter().zip(&self.stored.manifest.tables);
        tables.any(|(freeze, table)| {
            freeze.as_ref().is_some_and(|freeze| freeze.from > table.replay_from)
        })
    }

    /// Has the tables freeze where their owner's did. It comes before any record that follows.
    fn expect_freezes(&mut self, news: &Announcement) {
        let steps = [0, 1, 2].map(|index| {
            let from = self.stored.manifest.tables[index].replay_from;
            let is_owners = news.watermark.position.token == self.stored.manifest.token;
            let fits = |freeze: &Freeze| {
                is_owners && freeze.is_next_after(from) && freeze.to >= self.announced
            };
            match (&self.freezes[index], news.freezes[index].clone().filter(fits)) {
                (None, Some(new)) => {
                    Step::Feed(Feed::Freeze(self.freezes[index].insert(new).clone()))
                }
                _ => Step::Nothing,
            }
        });
        let _ = self.planned.send(Planned::Ready(steps));
    }

    /// Keeps, from now on, just the records that follow a flush which the manifest does not have yet.
    /// The manifest in hand must be no older than the `news`.
    pub fn keep_for_flushes(&mut self, news: &Announcement) {
        let tables = news.watermark.frozen_at.iter().zip(&self.stored.manifest.tables);
        let under_way = tables.filter(|(frozen, table)| **frozen > table.replay_from);
        let first = under_way.map(|pair| *pair.0).fold(news.watermark.position, Position::min);
        self.keep_from(first);
    }

    fn keep_from(&mut self, first: Position) {
        if self.kept_from == Position::END || first > self.kept_from {
            self.kept_from = first;
            self.tell_tables(Step::KeepFrom(first));
        }
    }

    /// Lets readers see the tables, once those have all that was found so far.
    pub fn show(&self, reached: Reached) {
        self.tell_tables(Step::Feed(Feed::Reached(reached)));
    }

    /// Starts to replay what lies before an announcement, of which its owner has `sent` some.
    /// Returns whether it had to list a log for that.
    pub async fn read_announced(
        &mut self,
        news: &Announcement,
        mut sent: Vec<Sections>,
    ) -> Result<bool> {
        let Position { token, slot: end } = news.watermark.position;
        let mut has_listed = false;
        let is_flushed = self.stored.manifest.first_needed(token) == [u64::MAX; 3];
        if !(self.showing.is_live()
            && (is_flushed || self.logs.iter().any(|l| l.log.token == token)))
        {
            return Err(Error::Stale("a replay cannot reach its owner's position".into()));
        }
        self.expect_freezes(news);
        self.handed = news.handed.clone().or(self.handed.take());
        for Reading { log, scanner, tail } in &mut self.logs {
            if scanner.has_ended || log.token > token {
                continue;
            }
            if log.token < token {
                plan(&self.planned, scanner.read_on().await?);
                has_listed = true;
                self.may_have_skipped = true;
                if !scanner.has_ended {
                    return Err(Error::Stale("an earlier owner's log has no end".into()));
                }
                continue;
            }
            let is_first = !scanner.is_at_announced_tail();
            let far_back = news.slots.iter().nth_back(FIRST_SLOTS).filter(|_| is_first);
            if scanner.next < far_back.map_or(news.listed_from, |slot| slot + 1) {
                plan(&self.planned, scanner.read_below(end).await?);
                has_listed = true;
                self.may_have_skipped = true;
                if scanner.next < news.listed_from {
                    return Err(Error::Stale("a log lacks slots that were announced".into()));
                }
            }
            let owner = Target { database: self.id, token };
            for &number in news.slots.iter().filter(|&&number| number >= scanner.next) {
                let slot = Slot::at(log.source, owner, number);
                let _ =
                    self.planned.send(match sent.iter().position(|section| section.0 == number) {
                        None => Planned::Slot(slot, tail.clone()),
                        Some(at) => {
                            let slot = Arc::new(slot);
                            let records = sent.swap_remove(at).1;
                            Planned::Ready(
                                records.map(|r| Step::Feed(Feed::Records(slot.clone(), r))),
                            )
                        }
                    });
            }
            scanner.skip_to(end);
            scanner.has_ended |= news.is_last;
            if !safeguard::holds(Safeguard::ApplyAnnounced) {
                plan(&self.planned, scanner.read_on().await?);
            }
        }
        // Or what the listings brought would be kept for as long as the database is followed.
        self.logs
            .iter()
            .flat_map(|log| &log.scanner.replayer)
            .for_each(|replayer| replayer.forget());
        self.announced = news.watermark.position;
        self.records_below = news.records_below;
        Ok(has_listed)
    }

    /// Returns whether every log has then ended without a listing.
    pub async fn read_to_release(&mut self, Release { last, sections }: Release) -> Result<bool> {
        self.read_announced(&last, sections).await?;
        Ok(!self.may_have_skipped && self.logs.iter().all(|log| log.scanner.has_ended))
    }

    pub fn pass_over(&mut self, Quiet { from, until }: Quiet) {
        if let Some(Reading { log, scanner, .. }) = self.logs.last_mut()
            && (log.token, self.announced) == (from.token, from)
            && scanner.is_at_announced_tail()
        {
            scanner.skip_to(until);
        }
    }

    /// Whether `manifest` leaves an announced record in the log. No later slot has then been trimmed.
    fn is_pinned_by(&self, manifest: &Manifest) -> bool {
        let first_needed = manifest.first_needed(self.announced.token);
        first_needed.into_iter().zip(self.records_below).any(|(first, end)| first < end)
    }

    /// The part of [`Self::seal`] that can go beside the claim. It may give a followed log's last slots, for
    /// [`Self::end_with`].
    pub async fn begin_seal(&mut self, how: Seal) -> Result<Option<Vec<Slot>>> {
        if how == Seal::AtOnce
            && self.is_pinned_by(&self.stored.manifest)
            && let Some(Reading { log, scanner, tail: Some(tail) }) = self.logs.last_mut()
            && log.token == self.announced.token
            && scanner.is_at_announced_tail()
        {
            if let last @ Some(_) = scanner.seal_tail(tail).await? {
                return Ok(last);
            }
            plan(&self.planned, scanner.read_on().await?);
        }
        self.seal(how).await.map(|()| None)
    }

    /// Takes the seal for the log's end, unless its place may have been free for having been trimmed.
    pub fn end_with(&mut self, last: Vec<Slot>, claimed: &Manifest) {
        if self.is_pinned_by(claimed)
            && let Some(Reading { scanner, .. }) = self.logs.last_mut()
        {
            scanner.end_after(&last);
            plan(&self.planned, last);
        }
    }

    /// Adds the seals that it has found to a manifest that is about to be the backup.
    pub fn note_seals(&self, claimed: &mut Stored) {
        let found =
            self.logs.iter().filter_map(|log| Some((log.log.token, log.scanner.sealed_at()?)));
        Arc::make_mut(&mut claimed.manifest).seals.extend(found);
    }

    /// Goes by the places of seals that later owners' logs give, where the manifest has none. Returns false if
    /// it has ended a log elsewhere.
    pub fn heed_repeated_seals(&mut self) -> bool {
        let repeated = self.logs.iter().flat_map(|reading| reading.scanner.earlier_seals.clone());
        let mut places = BTreeMap::from_iter(repeated);
        places.retain(|token, _| !self.stored.manifest.seals.contains_key(token));
        let mut fits = true;
        for Reading { log, scanner, .. } in &mut self.logs {
            fits &= places.get(&log.token).is_none_or(|&place| scanner.expect_seal(place));
        }
        fits
    }

    /// Whether it has passed over freed slots, and nothing has yet shown that its manifest needs none of them.
    pub fn has_skipped(&self) -> bool {
        self.logs.iter().any(|reading| reading.scanner.has_skipped)
    }

    /// Fails unless the skipped slots were freed for a manifest that its own descends from. The `map` must have
    /// been read after the last listing.
    pub fn justify_skips(&mut self, map: &Map) -> Result<()> {
        if !self.stored.manifest.descends_from(map.least_version(self.id)) {
            return Err(out_of_date(self.id));
        }
        self.logs.iter_mut().for_each(|reading| reading.scanner.has_skipped = false);
        Ok(())
    }

    /// Finds the end of each log, and starts to replay what is left.
    pub async fn seal(&mut self, how: Seal) -> Result<()> {
        let cx = &self.shared.cx;
        for Reading { log, scanner, .. } in &mut self.logs {
            let map = cx.view.map();
            if let Some(writer) = log.source.log().map(|log| log.member)
                && let Some(address) = map.address(writer)
                && how == Seal::UnlessReleased
                && !scanner.has_ended
            {
                let target = Target { database: self.id, token: log.token };
                ask_for_release(cx, writer, address, target).await;
                plan(&self.planned, scanner.read_on().await?);
            }
            plan(&self.planned, scanner.seal().await?);
        }
        Ok(())
    }

    /// Waits until all that was found so far is replayed, and returns whether none was lost.
    pub async fn catch_up(&mut self) -> bool {
        let (sender, mut are_whole) = unbounded_channel();
        self.tell_tables(Step::Feed(Feed::Ask(sender)));
        stream::poll_fn(|waker| are_whole.poll_recv(waker)).all(std::future::ready).await
    }

    pub async fn finish(self) -> Result<Vec<Replayed>> {
        drop(self.planned);
        self.tables.await
    }
}

async fn ask_for_release(cx: &Context, writer: MemberId, address: &str, target: Target) {
    let is_well = || async {
        cx.exchange::<()>(address, &Request::Ping, None).await.is_ok()
            && cx.view.map().members.get(&writer).is_some_and(|member| !member.leaving)
    };
    let request = Request::Release(target);
    // Pings do not show that an earlier request, or its reply, got through.
    let ask = || tokio::time::timeout(RELEASE_WITHIN, cx.exchange::<()>(address, &request, None));
    let answer = async {
        while ask().await.is_err() {}
        Ok(())
    };
    let _ = while_at_work(RELEASE_WITHIN, answer, is_well).await;
}

fn plan(planned: &UnboundedSender<Planned>, slots: Vec<Slot>) {
    slots.into_iter().for_each(|slot| _ = planned.send(Planned::Slot(slot, None)));
}

/// The size of the sections that are needed of a slot, if that is known.
fn stored_bytes(manifest: &Manifest, planned: &Planned) -> u64 {
    let Planned::Slot(slot, _) = planned else { return 0 };
    let each = Signal::ALL.into_iter().zip(manifest.first_needed(slot.owner.token));
    let needed = each.filter(|need| slot.reaches(need.1) && slot.is_described());
    needed.filter_map(|need| slot.extent(need.0)).map(|extent| extent.1).sum()
}

async fn fetch(cx: &Context, manifest: &Manifest, planned: Planned) -> Result<[Step; 3]> {
    let (mut slot, tail) = match planned {
        Planned::Slot(slot, tail) => (slot, tail),
        Planned::Ready(steps) => return Ok(steps),
    };
    if let Some(tail) = tail {
        tail.load(&cx.data, &mut slot).await;
    }
    let first_needed = manifest.first_needed(slot.owner.token);
    let found =
        treering_wal::fetch(&cx.data, &slot, first_needed.map(|first| slot.reaches(first))).await?;
    let slot = Arc::new(slot.without_bytes());
    let mut first_needed = first_needed.into_iter();
    Ok(found.map(|records| {
        let first = first_needed.next().unwrap_or_default();
        Step::Feed(match records {
            Ok(records) => Feed::Records(slot.clone(), records),
            Err(cause) => {
                let mut lost = Slot::clone(&slot);
                lost.number = lost.number.max(first);
                Feed::Lost(lost.into(), cause)
            }
        })
    }))
}
