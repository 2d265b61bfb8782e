//! The gateway role: splits a batch by database, and sees each part through to its owner.

mod brakes;
mod introduce;
mod outbox;
mod route;
mod sampler;

use std::{sync::Arc, time::Duration};

use brakes::{Brakes, OFFER_AGAIN_AFTER};
use bytes::Bytes;
use futures::{TryStreamExt, stream::FuturesUnordered};
use outbox::Outbox;
use parking_lot::Mutex;
use sampler::Sampler;
use tokio::time::{Instant, timeout_at};
use treering_core::{
    Batch, DatabaseId, Error, Outcome, Refusals, Result, Signal, Tenant, Timestamp,
};

use crate::{
    Holding, Lease, Map,
    context::{Context, within},
    coordinator::HORIZON_STEP,
    database::moved,
    membership::Membership,
    message::{PartHead, Sample},
    owners::Attempts,
    packed::Packed,
    timers::WRITE_DEADLINE,
    view::nanos,
    writer::Writer,
};

/// Past max-future by this much, a record is past the horizon of any map, seen or not.
const SURELY_PAST_HORIZON: Duration = HORIZON_STEP.saturating_mul(2);
/// A part that is still refused this close to its deadline fails with the writer's own reason.
const BRAKE_MARGIN: Duration = Duration::from_millis(500);

pub(crate) struct Gateway {
    cx: Arc<Context>,
    writer: Arc<Writer>,
    membership: Arc<Membership>,
    outbox: Arc<Outbox>,
    sampler: Mutex<Sampler>,
    brakes: Brakes,
}

impl Gateway {
    pub fn new(cx: Arc<Context>, writer: Arc<Writer>, membership: Arc<Membership>) -> Self {
        let sampler = Mutex::new(Sampler::new(cx.now(), cx.random()));
        let outbox = Arc::new(Outbox::new(cx.clone()));
        Self { outbox, cx, writer, membership, sampler, brakes: Brakes::default() }
    }

    pub fn check_room(&self, tenant: &Tenant, signal: Signal) -> Result<()> {
        self.brakes.check((tenant.seed(), signal), self.cx.now())
    }

    pub async fn write(&self, batch: &dyn Batch) -> Result<Refusals> {
        let deadline = Instant::now() + WRITE_DEADLINE;
        let awaited = "a map that can route these timestamps: is a coordinator running?";
        let map = within(WRITE_DEADLINE, awaited, self.deciding_map(batch)).await?;
        let mut refusals = Refusals::default();
        let parts = route::route(&map, batch.places(), &mut refusals).into_iter();
        // A lone part's refusal wastes nothing that another writer has stored.
        let patience = if parts.len() > 1 { deadline - BRAKE_MARGIN } else { Instant::now() };
        let mut deliveries: FuturesUnordered<_> =
            parts.map(|(database, rows)| self.deliver(batch, database, rows, patience)).collect();
        loop {
            match timeout_at(deadline, deliveries.try_next()).await {
                Ok(Ok(Some(refused))) => refusals.merge(refused),
                Ok(Ok(None)) => return Ok(refusals),
                Ok(Err(error)) => return Err(error),
                Err(_) => {
                    return Err(Error::Unavailable(format!(
                        "{} of the request's databases did not acknowledge in {WRITE_DEADLINE:?}: \
                         an owner is changing, or the object store is slow",
                        deliveries.len()
                    )));
                }
            }
        }
    }

    pub fn sample(&self, limit: u32) -> Vec<Sample> {
        self.sampler.lock().sample(self.cx.now(), limit as usize)
    }

    /// Waits for a map that can route each record or refuse it for good.
    async fn deciding_map(&self, batch: &dyn Batch) -> Arc<Map> {
        let view = &self.cx.view;
        let times = || batch.places().iter().map(|&(_, time)| time);
        let map = view.until(|map| !map.epochs.is_empty() && map.horizon > Timestamp::MIN).await;
        let writable = map.writable();
        if times().all(|time| writable.contains(time)) {
            return map;
        }
        // After a long shutdown the map's own time is far behind, until a coordinator writes it.
        let limit =
            |map: &Map| map.time.max(view.store_time().end).plus_nanos(nanos(map.max_future));
        let holds_between = |map: &Map, last: Timestamp| {
            times().any(|time| map.writable().end <= time && time <= last)
        };
        let mut map = view.fresh().await;
        while holds_between(&map, limit(&map).plus_nanos(nanos(SURELY_PAST_HORIZON))) {
            // An earlier attempt may have stored it under a horizon that this node has not seen.
            map = view.refreshed().await;
            if !holds_between(&map, limit(&map)) {
                break;
            }
            map = view.until(|newer| newer.horizon > map.horizon).await;
        }
        map
    }

    /// Sends one database's rows until they are durable. Routing is final: only the owner moves.
    async fn deliver(
        &self,
        batch: &dyn Batch,
        database: DatabaseId,
        mut rows: Vec<u32>,
        offer_until: Instant,
    ) -> Result<Refusals> {
        let (places, signal, tenant) = (batch.places(), batch.signal(), batch.tenant().seed());
        let time = |row: &u32| places[*row as usize].1;
        let (oldest, newest) = rows
            .iter()
            .map(time)
            .fold((Timestamp::MAX, Timestamp::MIN), |a, t| (a.0.min(t), a.1.max(t)));
        let encode = |rows: &[u32], complete: &[u32]| {
            Packed::of_rows(batch.encode(rows, complete), rows.len())
        };
        let mut part = encode(&rows, &[]);
        let key = |position: usize| places[rows[position] as usize].0;
        self.sampler.lock().add(self.cx.now(), part.plain_length() as u64, rows.len(), key);

        let mut attempts = Attempts::new(&self.cx, database);
        let (mut refusals, mut complete) = (Refusals::default(), Vec::new());
        loop {
            let map = self.cx.view.map();
            if oldest < map.floor && rows.iter().any(|row| time(row) < map.floor) {
                let expired = rows.extract_if(.., |row| time(row) < map.floor);
                expired.for_each(|row| route::refuse(&map, time(&row), &mut refusals));
                if rows.is_empty() {
                    return Ok(refusals);
                }
                complete.clear();
                part = encode(&rows, &complete);
            }
            if let Some(Holding::Dormant(_)) = map.holding(database) {
                self.membership.ask_to_wake(database);
            }
            let send = |lease, target| {
                let (length, is_compressed) = (part.bytes.len() as u64, part.is_compressed);
                let head = PartHead { target, signal, tenant, newest, length, is_compressed };
                self.send(&map, lease, head, part.bytes.clone())
            };
            let outcome = match attempts.ask(&map, send).await {
                Ok(Some(outcome)) => outcome,
                Ok(None) => continue,
                Err(cause) if cause.is_transient() => {
                    self.brakes.apply((tenant, signal), cause.clone(), self.cx.now());
                    if Instant::now() >= offer_until {
                        return Err(cause);
                    }
                    tokio::time::sleep(OFFER_AGAIN_AFTER).await;
                    continue;
                }
                Err(error) => return Err(error),
            };
            if outcome.incomplete.is_empty() {
                refusals.merge(outcome.refusals);
                let introduced = outcome.introduce.iter().filter_map(|&at| rows.get(at as usize));
                self.introduce(batch, database, introduced.copied());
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
            part = encode(&rows, &complete);
        }
    }

    async fn send(&self, map: &Map, lease: Lease, head: PartHead, part: Bytes) -> Result<Outcome> {
        if lease.member == self.cx.id {
            return self.writer.write(head, part).await;
        }
        let address = map.address(lease.member).ok_or_else(|| moved(head.target))?;
        self.outbox.send(address, head, part).await
    }
}
