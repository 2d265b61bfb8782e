//! The gateway role: splits a batch by database, and sees each part through to its owner.

mod ack_times;
mod brakes;
mod bundle;
mod damage;
mod outbox;
mod receipts;
mod route;
mod sampler;
mod seeds;
mod tally;
mod throttle;
mod timetable;

use std::{sync::Arc, time::Duration};

use ack_times::Timeline;
pub use ack_times::{AckTimes, Awaited};
use brakes::{Brakes, OFFER_AGAIN_AFTER};
use bundle::{LOOSE_BYTES, Parcel, head_of};
use damage::Sightings;
use futures::{StreamExt, TryFutureExt, stream::FuturesUnordered};
use outbox::Outbox;
use parking_lot::Mutex;
use receipts::{Receipt, Receipts};
use sampler::Sampler;
use tally::Tally;
use throttle::Throttle;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use treering_context::{Context, within};
use treering_core::{
    Batch, DatabaseId, Error, Outcome, Reason, Refusals, Result, Signal, Tenant, TimeRange,
    Timestamp, nanos,
};
use treering_database::repair::is_damage;
use treering_log::Packed;
use treering_map::{
    Holding, Lease, Map,
    message::{Sample, Target, load_of},
    timers::{MAP_WRITE_GAP, WRITE_DEADLINE},
};

use crate::{membership::Membership, owners::Attempts, reader::Reader, writer::Writer};

/// A part that is still refused this close to its deadline fails with the writer's own reason.
const BRAKE_MARGIN: Duration = Duration::from_millis(500);
const WAKING: &str = "dormant ones wake in turn, as the writers' memory allows";
/// After this a part is sent with no receipt, since this node may have lost the bucket.
const RECEIPT_WITHIN: Duration = Duration::from_millis(1500);

/// One database's rows of a batch.
struct Part {
    database: DatabaseId,
    rows: Vec<u32>,
    oldest: Timestamp,
    newest: Timestamp,
    /// Left plain if it is small, for the outbox to join with others.
    encoded: Packed,
}

impl Part {
    fn new(batch: &dyn Batch, database: DatabaseId, rows: Vec<u32>) -> Result<Self> {
        let places = batch.places();
        let times = rows.iter().map(|&row| places[row as usize].1);
        let (oldest, newest) =
            times.fold((Timestamp::MAX, Timestamp::MIN), |a, t| (a.0.min(t), a.1.max(t)));
        let encoded = match batch.encode(&rows, &[]) {
            plain if plain.len() < LOOSE_BYTES => Packed::plain(plain),
            plain => Packed::of_rows(plain, rows.len()),
        };
        batch.hold(encoded.bytes.len())?;
        Ok(Self { database, rows, oldest, newest, encoded })
    }
}

pub(crate) struct Gateway {
    cx: Arc<Context>,
    membership: Arc<Membership>,
    writer: Arc<Writer>,
    outbox: Arc<Outbox>,
    sampler: Mutex<Sampler>,
    brakes: Brakes,
    throttle: Throttle,
    damaged: Sightings,
    reader: Arc<Reader>,
    receipts: Receipts,
    pub ack_times: Mutex<AckTimes>,
}

impl Gateway {
    pub fn new(
        cx: Arc<Context>,
        writer: Arc<Writer>,
        membership: Arc<Membership>,
        reader: Arc<Reader>,
    ) -> Self {
        let sampler = Mutex::new(Sampler::new(cx.now(), cx.random()));
        let outbox = Outbox::start(cx.clone(), writer.clone());
        Self {
            receipts: Receipts::default(),
            ack_times: Mutex::default(),
            reader,
            outbox,
            writer,
            cx,
            membership,
            sampler,
            brakes: Brakes::default(),
            throttle: Throttle::default(),
            damaged: Sightings::default(),
        }
    }

    pub fn check_room(&self, tenant: &Tenant, signal: Signal) -> Result<()> {
        let flow = (tenant.seed(), signal);
        self.brakes.check(flow, self.cx.now()).and_then(|()| self.throttle.pass(flow))
    }

    pub async fn write(&self, batch: &dyn Batch) -> Result<Refusals> {
        let mut attempt = self.throttle.begin((batch.tenant().seed(), batch.signal()));
        self.write_parts(batch).await.inspect(|_| attempt.is_stored = true)
    }

    async fn write_parts(&self, batch: &dyn Batch) -> Result<Refusals> {
        let (deadline, began) = (Instant::now() + WRITE_DEADLINE, self.cx.now());
        let awaited = "a map that can route these timestamps: is a coordinator running?";
        let (map, writable) = within(WRITE_DEADLINE, awaited, self.deciding_map(batch)).await??;
        let mut refusals = Refusals::default();
        let routed = route::route(&map, writable, batch.places(), &mut refusals).into_iter();
        let parts = routed.map(|(id, rows)| Part::new(batch, id, rows));
        let parts = parts.collect::<Result<Vec<_>>>()?;
        // A lone part's refusal wastes nothing that another writer has stored.
        let brakes_until = if parts.len() > 1 { deadline - BRAKE_MARGIN } else { Instant::now() };
        self.note_load(batch, &parts);
        let posted_at = self.cx.now();
        let note_times = |last: Option<&Part>, trip| {
            let Some(last) = last else { return };
            let owner = map.holding(last.database).and_then(|own| map.address(own.owner()?));
            let timeline = Timeline { began_at: began, posted_at, trip, ended_at: self.cx.now() };
            self.ack_times.lock().add(&timeline, owner.unwrap_or("none"));
        };
        let is_dormant =
            |part: &Part| matches!(map.holding(part.database), Some(Holding::Dormant(_)));
        if parts.len() > 1 && parts.iter().any(is_dormant) {
            refusals.merge(self.write_waking(batch, &parts, deadline).await?);
            note_times(parts.iter().find(|part| is_dormant(part)), None);
            return refusals.unless_deferred();
        }

        // Nearly every part is stored at its first attempt, and needs no future of its own.
        let (tally, mut further) = (Arc::new(Tally::new(parts.len())), FuturesUnordered::new());
        let targets = self.post(&map, batch, &parts, &tally);
        let (mut is_counting, mut standing, mut last_retried) = (true, targets.clone(), None);
        let mut late = std::pin::pin!(sleep_until(deadline));
        while is_counting || !further.is_empty() {
            tokio::select! {
                biased;
                unusual = tally.next_unusual(), if is_counting => match unusual {
                    Some((at, outcome)) => {
                        let first = targets[at].map(|target| (target, outcome));
                        let delivery = self.deliver(batch, &parts[at], first, brakes_until);
                        further.push(delivery.map_ok(move |refused| (at, refused)));
                    }
                    None => is_counting = false,
                },
                Some(delivered) = further.next() => {
                    let (at, refused) = delivered?;
                    refusals.merge(refused);
                    last_retried = (!is_counting).then_some(at);
                }
                // A paused owner never answers.
                (at, target) = self.cx.view.find(|seen| {
                    let is_replaced = |own: &mut Target| seen.is_replaced(*own);
                    standing.iter_mut().enumerate().find_map(|(at, own)| Some((at, own.take_if(is_replaced)?)))
                }), if is_counting => tally.settle(at, Err(target.moved()), None),
                () = &mut late => {
                    self.outbox.expect_retries();
                    let cause = match parts.iter().any(is_dormant) {
                        true => WAKING,
                        false => "an owner is changing, or the object store is slow",
                    };
                    return Err(Error::Unavailable(format!(
                        "{} of the request's databases did not acknowledge in {WRITE_DEADLINE:?}: \
                         {cause}",
                        tally.awaited() + further.len()
                    )));
                }
            }
        }
        let (last, trip) = tally.last();
        let at = last_retried.unwrap_or(last);
        note_times(parts.get(at), trip.filter(|_| at == last));
        refusals.unless_deferred()
    }

    /// Delivers the parts that no earlier attempt at the request has stored.
    async fn write_waking(
        &self,
        batch: &dyn Batch,
        parts: &[Part],
        deadline: Instant,
    ) -> Result<Refusals> {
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
                return Ok(Refusals::default());
            }
            let refusals = self.deliver(batch, part, None, deadline - BRAKE_MARGIN).await?;
            if let Some(removal) = removal.filter(|_| refusals.is_empty()) {
                self.receipts.keep(receipt.clone(), removal, self.cx.now());
            }
            Result::<_>::Ok(refusals)
        };
        let deliveries = parts.iter().zip(&names).map(|(part, receipt)| deliver(part, receipt));
        let (mut refusals, mut deliveries) =
            (Refusals::default(), FuturesUnordered::from_iter(deliveries));
        while !deliveries.is_empty() {
            let Ok(Some(refused)) = timeout_at(deadline, deliveries.next()).await else {
                return Err(Error::Unavailable(format!(
                    "{} of the request's databases did not acknowledge in {WRITE_DEADLINE:?}: \
                     {WAKING}",
                    deliveries.len()
                )));
            };
            refusals.merge(refused?);
        }
        self.receipts.forget(&names);
        Ok(refusals)
    }

    fn note_load(&self, batch: &dyn Batch, parts: &[Part]) {
        let (mut sampler, places, now) = (self.sampler.lock(), batch.places(), self.cx.now());
        for Part { rows, encoded, .. } in parts {
            let key = |position: usize| places[rows[position] as usize].0;
            sampler.add(now, load_of(batch.signal(), encoded.plain_length()), rows.len(), key);
        }
    }

    /// Posts each part whose database has an owner, and returns where each went. The
    /// others count as unusual at once.
    fn post(
        &self,
        map: &Map,
        batch: &dyn Batch,
        parts: &[Part],
        tally: &Arc<Tally>,
    ) -> Vec<Option<Target>> {
        let mut parcels = Vec::with_capacity(parts.len());
        let target =
            |(at, &Part { database, ref rows, newest, ref encoded, .. }): (usize, &Part)| {
                let Some(lease) = self.cx.view.owner(database) else {
                    tally.settle(at, Err(Error::Stale(String::new())), None);
                    return None;
                };
                let target = Target { database, token: lease.token };
                let parcel = Parcel {
                    head: head_of(target, batch, newest, encoded),
                    part: encoded.bytes.clone(),
                    loose_rows: (!encoded.is_compressed).then_some(rows.len()),
                    waiter: Some((tally.clone(), at)),
                };
                parcels.push((lease.member, parcel));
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
        let (cx, view) = (&self.cx, &self.cx.view);
        let times = || batch.places().iter().map(|&(_, time)| time);
        let newest_between = |map: &Map, last| {
            times().filter(|&time| map.writable().end <= time && time <= last).max()
        };
        let mut map =
            view.until(|map| !map.epochs.is_empty() && map.horizon > Timestamp::MIN).await;
        // After a long shutdown the map's own time is far behind, until a coordinator writes it.
        let (mut store_time, mut is_probed) = (view.store_time().end, false);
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
                (store_time, is_probed) = (store_time.max(cx.latest_store_time().await?), true);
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
        &Part { database, ref rows, oldest, newest, ref encoded }: &Part,
        first: Option<(Target, Result<Outcome>)>,
        offer_until: Instant,
    ) -> Result<Refusals> {
        let (places, signal, tenant) = (batch.places(), batch.signal(), batch.tenant().seed());
        let time = |row: &u32| places[*row as usize].1;
        let encode = |rows: &[u32], complete: &[u32]| {
            Packed::of_rows(batch.encode(rows, complete), rows.len())
        };
        let (mut rows, mut part) = (rows.clone(), encoded.clone());

        let mut attempts = Attempts::new(&self.cx, database);
        let mut first_outcome =
            first.and_then(|(to, outcome)| attempts.unless_declined(to, outcome));
        let (mut refusals, mut complete) = (Refusals::default(), Vec::new());
        loop {
            let mut map = self.cx.view.map();
            let expires =
                |map: &Map| oldest < map.floor && rows.iter().any(|row| time(row) < map.floor);
            if expires(&map) {
                map = self.cx.current_map().await?;
            }
            if expires(&map) {
                let expired = rows.extract_if(.., |row| time(row) < map.floor);
                expired.for_each(|row| route::refuse(&map, row, time(&row), &mut refusals));
                if rows.is_empty() {
                    return Ok(refusals);
                }
                complete.clear();
                part = encode(&rows, &complete);
            }
            if let Some(Holding::Dormant(_)) = map.holding(database) {
                self.membership.ask_to_wake(database);
            }
            let known = first_outcome.take();
            if known.is_none() && !part.is_compressed {
                part = Packed::of_rows(part.bytes, rows.len());
            }
            let send = async |lease: Lease, target| {
                let head = head_of(target, batch, newest, &part);
                match known {
                    Some(outcome) => outcome,
                    None => {
                        self.outbox.send_soon(&map, lease.member, head, part.bytes.clone()).await
                    }
                }
            };
            let mut outcome = match attempts.ask(&map, send).await {
                Ok(Some(outcome)) => outcome,
                Ok(None) => continue,
                Err(cause) if cause.is_transient() => {
                    self.throttle.note_refusal(&cause);
                    self.brakes.apply((tenant, signal), cause.clone(), self.cx.now());
                    if Instant::now() >= offer_until {
                        self.outbox.expect_retries();
                        return Err(cause);
                    }
                    tokio::time::sleep(OFFER_AGAIN_AFTER).await;
                    continue;
                }
                Err(error)
                    if is_damage(&error) && self.damaged.note(&self.cx, database, signal) =>
                {
                    let refuse =
                        |&row| refusals.add_row(Reason::Damaged, row, || error.to_string());
                    rows.iter().for_each(refuse);
                    return Ok(refusals);
                }
                Err(error) => return Err(error),
            };
            if outcome.incomplete.is_empty() {
                if outcome.refusals.iter().any(|own| own.reason == Reason::Damaged)
                    && self.damaged.note_rows(self.cx.now(), database, signal)
                {
                    outcome.refusals.make_final(Reason::Damaged);
                }
                refusals.merge_part(outcome.refusals, &rows);
                return Ok(refusals);
            }
            self.cx.count(|counters| counters.incomplete_parts += 1);
            let before = complete.len();
            complete.extend(outcome.incomplete.iter().filter(|&&at| (at as usize) < rows.len()));
            complete.sort_unstable();
            complete.dedup();
            if complete.len() == before {
                let cause = format!("database {database} asked again for what it was just sent");
                return Err(Error::Unavailable(cause));
            }
            let held = part.bytes.len();
            part = encode(&rows, &complete);
            batch.hold(part.bytes.len().saturating_sub(held))?;
        }
    }
}
