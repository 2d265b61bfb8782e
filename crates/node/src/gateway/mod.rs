//! The gateway role: splits a batch by database, and sees each part through to its owner.

mod ack_times;
mod bundle;
mod credit;
mod damage;
mod outbox;
mod part;
mod receipts;
mod rivals;
mod route;
mod sampler;
mod seeds;
mod staging;
mod tally;
mod timetable;

use std::{sync::Arc, time::Duration};

pub use ack_times::{AckTimes, Awaited};
use ack_times::{Journey, Timeline};
use bundle::{Parcel, Sender, Waiter};
use credit::{Credits, PART_COST};
use damage::Sightings;
use futures::{StreamExt, TryFutureExt, stream::FuturesUnordered};
use outbox::Outbox;
use part::Part;
use receipts::{Receipt, Receipts};
use sampler::Sampler;
pub(crate) use staging::fetch as fetch_staged;
use tally::{Tally, Unusual};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use treering_context::{Context, view::Seen, within};
use treering_core::{
    Batch, Error, Reason, Refusals, Result, Signal, Tenant, TimeRange, Timestamp, budget::Lock,
    nanos, quota::DEAL_EVERY,
};
use treering_database::repair::is_damage;
use treering_engine::Outcome;
use treering_map::{
    Holding, Lease, Map, Placement,
    message::{Sample, Target, load_of},
    timers::{MAP_WRITE_GAP, WRITE_DEADLINE},
};

use crate::{membership::Membership, owners::Attempts, reader::Reader, writer::Writer};

const WAKING: &str = "dormant ones wake in turn, as the writers' memory allows";
/// After this a part is sent with no receipt, since this node may have lost the bucket.
const RECEIPT_WITHIN: Duration = Duration::from_millis(1500);

pub(crate) struct Gateway {
    cx: Arc<Context>,
    membership: Arc<Membership>,
    writer: Arc<Writer>,
    outbox: Arc<Outbox>,
    sampler: Lock<Sampler>,
    credits: Credits,
    damaged: Sightings,
    reader: Arc<Reader>,
    receipts: Receipts,
    pub ack_times: Lock<AckTimes>,
}

impl Gateway {
    pub fn new(
        cx: Arc<Context>,
        writer: Arc<Writer>,
        membership: Arc<Membership>,
        reader: Arc<Reader>,
    ) -> Self {
        let sampler = Lock::new(Sampler::new(cx.now(), cx.random()));
        let outbox = Outbox::start(cx.clone(), writer.clone());
        Self {
            receipts: Receipts::default(),
            ack_times: Lock::default(),
            reader,
            outbox,
            writer,
            cx,
            membership,
            sampler,
            credits: Credits::default(),
            damaged: Sightings::default(),
        }
    }

    pub fn check_room(&self, tenant: &Tenant, signal: Signal) -> Result<()> {
        self.credits.check((tenant.seed(), signal))
    }

    pub async fn write(&self, batch: &dyn Batch) -> Result<Refusals> {
        let stretch = self.outbox.stretch();
        let deadline = Instant::now() + WRITE_DEADLINE.mul_f32(stretch);
        let began = self.cx.now();
        let awaited = "a map that can route these timestamps: is a coordinator running?";
        let (map, writable) = within(WRITE_DEADLINE, awaited, self.deciding_map(batch)).await??;
        let mut refusals = Refusals::default();
        let routed = route::route(&map, writable, batch.places(), &mut refusals);
        let sender = Sender::of(batch, deadline);
        let mut parts = Vec::with_capacity(routed.iter().len());
        for (database, rows) in routed.iter() {
            parts.push(Part::new(batch, &sender, database, rows.into())?);
        }
        self.note_load(batch, &parts);
        let posted_at = self.cx.now();
        let note_times = |last: Option<&Part>, journey| {
            let Some(last) = last else { return };
            let owner =
                map.holding(last.database).and_then(|holding| map.address(holding.owner()?));
            let timeline =
                Timeline { began_at: began, posted_at, journey, ended_at: self.cx.now() };
            self.ack_times.lock().add(batch, &timeline, owner.unwrap_or("none"));
        };
        let is_dormant = |part: &Part| part.is_dormant(&map);
        if parts.len() > 1 && parts.iter().any(is_dormant) {
            let (refused, journey) = self.write_waking(batch, &parts, deadline).await?;
            note_times(parts.iter().find(|part| is_dormant(part)), journey);
            refusals.merge(refused);
            return refusals.unless_deferred();
        }

        let flow = (sender.tenant, sender.signal);
        let cost = parts
            .iter()
            .map(|part| load_of(sender.signal, part.encoded.plain_length()) + PART_COST);
        // A database that has been dormant may take minutes to open. If its requests held credit
        // meanwhile, they would stop the live ones. Only memory bounds them.
        let open_since = map.time.plus_nanos(-nanos(self.cx.config.turn()));
        let has_stayed_open = |oldest: &&Part| {
            let is_recent = |placement: Placement| {
                placement.is_current(&map) || placement.bounds.time.end > open_since
            };
            map.database(oldest.database).is_some_and(is_recent)
        };
        let claim = parts
            .first()
            .filter(has_stayed_open)
            .map(|_| self.credits.claim(flow, cost.sum(), stretch));
        let tally = Arc::new(Tally::new(sender, parts.len(), claim));
        let written = self.write_parts(&map, batch, &mut parts, &tally).await;
        tally.end(written.as_ref().err());
        let (refused, last, journey) = written?;
        note_times(parts.get(last), journey);
        refusals.merge(refused);
        refusals.unless_deferred()
    }

    /// Gives what was refused, and the part that ended last, with all its trips.
    async fn write_parts(
        &self,
        map: &Arc<Map>,
        batch: &dyn Batch,
        parts: &mut [Part<'_>],
        tally: &Arc<Tally>,
    ) -> Result<(Refusals, usize, Journey)> {
        // Nearly every part is stored at its first attempt or with its labels at its second, and needs
        // no future of its own.
        let mut refusals = Refusals::default();
        let mut further = FuturesUnordered::new();
        let deadline = tally.sender.deadline;
        let targets = self.post(map, parts, tally);
        let mut is_counting = true;
        let mut replacements = std::pin::pin!(self.settle_replaced(&targets, tally));
        let mut last_retried = None;
        let mut late = std::pin::pin!(sleep_until(deadline));
        while is_counting || !further.is_empty() {
            tokio::select! {
                biased;
                unusual = tally.take_unusual(), if is_counting => {
                    is_counting = !unusual.is_empty();
                    for (at, outcome) in self.post_completed(batch, parts, &targets, tally, unusual)? {
                        let first = targets[at].map(|target| (target, outcome));
                        let delivery = self.deliver(batch, parts[at].clone(), first, deadline);
                        further.push(delivery.map_ok(move |delivered| (at, delivered)));
                    }
                }
                Some(delivered) = further.next() => {
                    let (at, (refused, journey)) = delivered?;
                    refusals.merge(refused);
                    last_retried = (!is_counting).then_some((at, journey));
                }
                () = &mut replacements, if is_counting => {}
                () = &mut late => {
                    let cause = match parts.iter().any(|part| part.is_dormant(map)) {
                        true => WAKING,
                        false => "an owner is changing, or the object store is slow",
                    };
                    return Err(Error::Unavailable(format!(
                        "{} of the request's databases did not acknowledge in time: \
                         {cause}",
                        tally.awaited() + further.len()
                    )));
                }
            }
        }
        let (last, journey) = last_retried.unwrap_or_else(|| {
            let (last, trip) = tally.last();
            let mut journey = parts.get(last).map(|part| part.journey).unwrap_or_default();
            journey.extend(trip);
            (last, journey)
        });
        Ok((refusals, last, journey))
    }

    /// Sends again, together, the parts that only lack something, and returns the other outcomes.
    fn post_completed(
        &self,
        batch: &dyn Batch,
        parts: &mut [Part<'_>],
        targets: &[Option<Target>],
        tally: &Arc<Tally>,
        outcomes: Vec<Unusual>,
    ) -> Result<Vec<(usize, Result<Outcome>)>> {
        if outcomes.is_empty() {
            return Ok(Vec::new());
        }
        let map = self.cx.view.map();
        let mut others = Vec::new();
        let mut parcels = Vec::with_capacity(outcomes.len());
        let posted_at = self.cx.now();
        for Unusual { part: at, outcome, trip } in outcomes {
            parts[at].journey.extend(trip);
            let owner = self.cx.view.owner(parts[at].database);
            match (targets[at].zip(owner), outcome) {
                (Some((target, owner)), Ok(Outcome { incomplete, .. }))
                    if owner.token == target.token
                        && !incomplete.is_empty()
                        && rivals::earlier_epochs(&map, batch, &parts[at]).is_empty() =>
                {
                    parts[at].add_complete(batch, &incomplete)?;
                    tally.await_again(at);
                    let waiter = Waiter { tally: tally.clone(), part: at, posted_at };
                    parcels.push((owner.member, Parcel::new(target, &parts[at], map.time, waiter)));
                }
                (_, outcome) => others.push((at, outcome)),
            }
        }
        self.cx.count(|counters| counters.incomplete_parts += parcels.len() as u64);
        self.outbox.post_again(&map, parcels);
        Ok(others)
    }

    /// Keeps giving up on the parts whose owners are replaced, since a paused owner never answers.
    async fn settle_replaced(&self, targets: &[Option<Target>], tally: &Tally) {
        let settle = |seen: &Seen| {
            for (at, target) in targets.iter().enumerate() {
                if let Some(replaced) = target.filter(|&target| seen.is_replaced(target)) {
                    tally.settle(at, Err(replaced.moved()), Journey::default());
                }
            }
            None
        };
        self.cx.view.find_by_owners(settle).await
    }

    /// Delivers the parts that no earlier attempt at the request has stored, and gives the last one's trips.
    async fn write_waking(
        &self,
        batch: &dyn Batch,
        parts: &[Part<'_>],
        deadline: Instant,
    ) -> Result<(Refusals, Journey)> {
        let names = Vec::from_iter(parts.iter().map(|part| Receipt::of(batch, part)));
        let deliver = async |part: &Part, receipt: &Receipt| {
            let stored_after = self.receipts.renew(receipt, self.cx.now());
            let wanted = (batch.signal(), TimeRange::inclusive(part.oldest, part.newest));
            let look = async {
                if stored_after.is_some() {
                    self.cx.current_map().await.ok()?;
                }
                Some(self.reader.changes_of(None, part.database, wanted).await.ok()?.last_removal())
            };
            let removal = timeout(RECEIPT_WITHIN, look).await.ok().flatten();
            let is_retained = part.oldest >= self.cx.view.map().floor;
            if is_retained && removal.is_some() && removal <= stored_after {
                return Ok(Default::default());
            }
            let (refusals, journey) = self.deliver(batch, part.clone(), None, deadline).await?;
            if let Some(removal) = removal.filter(|_| refusals.is_empty()) {
                self.receipts.keep(receipt.clone(), removal, self.cx.now());
            }
            Result::<_>::Ok((refusals, journey))
        };
        let deliveries = parts.iter().zip(&names).map(|(part, receipt)| deliver(part, receipt));
        let mut refusals = Refusals::default();
        let mut last = Journey::default();
        let mut deliveries = FuturesUnordered::from_iter(deliveries);
        while !deliveries.is_empty() {
            let Ok(Some(delivered)) = timeout_at(deadline, deliveries.next()).await else {
                return Err(Error::Unavailable(format!(
                    "{} of the request's databases did not acknowledge in time: \
                     {WAKING}",
                    deliveries.len()
                )));
            };
            let (refused, journey) = delivered?;
            refusals.merge(refused);
            last = journey;
        }
        self.receipts.forget(&names);
        Ok((refusals, last))
    }

    fn note_load(&self, batch: &dyn Batch, parts: &[Part<'_>]) {
        if batch.signal() != Signal::Traces && !batch.tenant().is_internal() {
            self.membership.locality.note(batch.places());
        }
        let mut sampler = self.sampler.lock();
        let places = batch.places();
        let now = self.cx.now();
        let signal = batch.signal();
        for Part { rows, encoded, .. } in parts {
            let key = |position: usize| places[rows[position] as usize].0;
            sampler.add(now, load_of(signal, encoded.plain_length()), rows.len(), key);
        }
    }

    /// Posts each part whose database has an owner, and returns where each went. The
    /// others count as unusual at once.
    fn post(&self, map: &Map, parts: &[Part<'_>], tally: &Arc<Tally>) -> Vec<Option<Target>> {
        let mut parcels = Vec::with_capacity(parts.len());
        let posted_at = self.cx.now();
        let target = |(at, part @ &Part { database, .. }): (usize, &Part)| {
            let Some(lease) = self.cx.view.owner(database) else {
                tally.settle(at, Err(Error::Stale(String::new())), Journey::default());
                return None;
            };
            let target = Target { database, token: lease.token };
            let waiter = Waiter { tally: tally.clone(), part: at, posted_at };
            parcels.push((lease.member, Parcel::new(target, part, map.time, waiter)));
            Some(target)
        };
        let targets = parts.iter().enumerate().map(target).collect();
        self.outbox.post(map, parcels);
        targets
    }

    pub fn sample(&self, limit: u32) -> Vec<Sample> {
        self.sampler.lock().sample(self.cx.now(), limit as usize)
    }

    /// Waits for a map that can route each record or refuse it for good, and gives the times that it takes.
    async fn deciding_map(&self, batch: &dyn Batch) -> Result<(Arc<Map>, TimeRange)> {
        let cx = &self.cx;
        let view = &self.cx.view;
        let times = || batch.places().iter().map(|&(_, time)| time);
        let newest_between = |map: &Map, last| {
            times().filter(|&time| map.writable().end <= time && time <= last).max()
        };
        let mut map =
            view.until(|map| !map.epochs.is_empty() && map.horizon > Timestamp::MIN).await;
        // After a long shutdown the map's own time is far behind, until a coordinator writes it.
        let mut store_time = view.store_time().end;
        let mut is_probed = false;
        loop {
            let with_times = |map: Arc<Map>| {
                let writable = TimeRange::new(cx.retained_from(&map), map.writable().end);
                (map, writable)
            };
            let (known, writable) = with_times(map);
            if times().all(|time| writable.contains(time)) {
                return Ok((known, writable));
            }
            let limit =
                |map: &Map, now: Timestamp| map.time.max(now).plus_nanos(nanos(map.max_future));
            // The retention may have been raised, or an earlier attempt may have stored a record
            // under a horizon that this node has not seen.
            map = cx.current_map().await?;
            store_time = store_time.max(view.store_time().end);
            let Some(waiting) = newest_between(&map, limit(&map, store_time)) else {
                if is_probed || newest_between(&map, Timestamp::MAX).is_none() {
                    return Ok(with_times(map));
                }
                store_time = store_time.max(cx.latest_store_time().await?);
                is_probed = true;
                continue;
            };
            self.membership.ask_for_horizon(waiting);
            let moved = view.poll_until(|seen| seen.map.horizon > map.horizon);
            map = timeout(MAP_WRITE_GAP, moved).await.unwrap_or(map.clone());
        }
    }

    /// Sends one database's rows until they are durable. Routing is final: only the owner moves.
    ///
    /// `first` is the outcome of an attempt already made, and where that went.
    async fn deliver(
        &self,
        batch: &dyn Batch,
        mut part: Part<'_>,
        first: Option<(Target, Result<Outcome>)>,
        deadline: Instant,
    ) -> Result<(Refusals, Journey)> {
        let places = batch.places();
        let signal = batch.signal();
        let sender = Sender::of(batch, deadline);
        let Part { database, oldest, mut journey, .. } = part;
        let time = |row: &u32| places[*row as usize].1;

        let mut attempts = Attempts::new(&self.cx, database);
        let mut first_outcome =
            first.and_then(|(to, outcome)| attempts.unless_declined(to, outcome));
        let mut refusals = Refusals::default();
        loop {
            let mut map = self.cx.view.map();
            let expires =
                |map: &Map| oldest < map.floor && part.rows.iter().any(|row| time(row) < map.floor);
            if expires(&map) {
                map = self.cx.current_map().await?;
            }
            if expires(&map) {
                let expired = part.rows.to_mut().extract_if(.., |row| time(row) < map.floor);
                expired.for_each(|row| route::refuse(&map, row, time(&row), &mut refusals));
                if part.rows.is_empty() {
                    return Ok((refusals, journey));
                }
                part = Part::new(batch, &sender, database, part.rows)?;
            }
            if let Some(Holding::Dormant(_)) = map.holding(database) {
                self.membership.ask_to_wake(database);
            }
            let known = first_outcome.take();
            let send = async |lease: Lease, target| {
                if let Some(outcome) = known {
                    return outcome;
                }
                let tally = Arc::new(Tally::new(sender, 1, None));
                let waiter = Waiter { tally: tally.clone(), part: 0, posted_at: self.cx.now() };
                let parcel = Parcel::new(target, &part, map.time, waiter);
                self.outbox.post_again(&map, [(lease.member, parcel)]);
                let unusual = tally.take_unusual().await.pop();
                let (_, trip) = tally.last();
                journey.extend(trip);
                unusual.map_or(Ok(Outcome::default()), |unusual| unusual.outcome)
            };
            let mut outcome = match attempts.ask(&map, send).await {
                Ok(Some(outcome)) => outcome,
                Ok(None) => continue,
                Err(error)
                    if is_damage(&error) && self.damaged.note(&self.cx, database, signal) =>
                {
                    let refuse =
                        |&row| refusals.add_row(Reason::Damaged, row, || error.to_string());
                    part.rows.iter().for_each(refuse);
                    return Ok((refusals, journey));
                }
                Err(error) => return Err(error),
            };
            // The owner's next share of the limit may have room. What it has stored is then a repeat.
            if outcome.refusals.defers(Reason::SeriesLimit)
                && Instant::now() + DEAL_EVERY * 2 < deadline
            {
                tokio::time::sleep(DEAL_EVERY / 2).await;
                continue;
            }
            if outcome.incomplete.is_empty() {
                if outcome.refusals.iter().any(|refusal| refusal.reason == Reason::Damaged)
                    && self.damaged.note_rows(self.cx.now(), database, signal)
                {
                    outcome.refusals.make_final(Reason::Damaged);
                }
                refusals.merge_part(outcome.refusals, &part.rows);
                return Ok((refusals, journey));
            }
            self.cx.count(|counters| counters.incomplete_parts += 1);
            part.add_complete(batch, &outcome.incomplete)?;
            self.add_rivals(batch, &mut part, deadline).await?;
        }
    }
}
