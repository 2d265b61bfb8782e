//! Gathers the parts bound for each writer into few messages, since every request has a part for
//! nearly every writer.

use std::{collections::BTreeMap, mem::take, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use tokio::{sync::Notify, time::timeout};
use treering_context::{Context, Lane};
use treering_core::{Error, Result, Timestamp, budget::Lock};
use treering_engine::Outcome;
use treering_map::{
    Map, MemberId, layout,
    message::{Request, Waybill, Written, load_of},
    timers::{MOST_STRETCH, WRITE_DEADLINE},
};

use super::{
    ack_times::RoundTrip,
    bundle::{Bundle, LOOSE_BYTES, Parcel},
    staging::{self, Staging},
    timetable::{Moment, Timetable},
};
use crate::writer::Writer;

/// A message leaves at once when it is this full and its parts are large.
const FULL_MESSAGE_BYTES: usize = 128 << 10;
/// A part that is not yet packed counts as this many times smaller, if it is text.
const TEXT_SHRINKAGE: usize = 3;
/// After a reply that sends parts back, its ticket waits this long for them to leave again.
const HOLD_TICKET_FOR: Duration = Duration::from_millis(5);
const FORGET_AFTER: Duration = Duration::from_secs(60);

pub(super) struct Outbox {
    cx: Arc<Context>,
    own_writer: Arc<Writer>,
    queues: Lock<Queues>,
    /// Notified when a message is due before `Queues::next_look`.
    sooner: Notify,
    staging: Staging,
}

#[derive(Default)]
struct Queues {
    by_writer: BTreeMap<MemberId, Queue>,
    next_look: Option<Duration>,
    /// The median of the writers' stretches, unless one has changed since it was worked out.
    stretch: Option<f32>,
}

#[derive(Default)]
struct Queue {
    address: Arc<str>,
    timetable: Timetable,
    /// From its last receipt.
    stretch: Option<f32>,
    parcels: Vec<Parcel>,
    bytes: usize,
    /// Earlier messages, whose tickets go with the next.
    flights: Vec<Flight>,
    /// Set while there are parcels or flights.
    due_at: Option<Duration>,
}

struct Trip {
    writer: MemberId,
    address: Arc<str>,
    began_at: Timestamp,
    /// See [`Waybill::due_at`].
    arrival: Option<Timestamp>,
    earlier: Vec<Flight>,
}

/// A message that has been sent, and lacks some outcomes.
struct Flight {
    bundle: Bundle,
    began_at: Timestamp,
    sent_at: Duration,
    expires_at: Duration,
    /// From its last reply.
    ticket: Option<u64>,
}

impl Queue {
    fn take(&mut self, writer: MemberId, now: Moment) -> (Trip, Vec<Parcel>) {
        self.bytes = 0;
        self.due_at = None;
        self.timetable.note_sent(now.monotonic);
        let earlier = take(&mut self.flights);
        let address = self.address.clone();
        let arrival = self.timetable.arrival(now.wall);
        let trip = Trip { writer, address, began_at: now.wall, arrival, earlier };
        (trip, take(&mut self.parcels))
    }
}

impl Outbox {
    pub fn start(cx: Arc<Context>, own_writer: Arc<Writer>) -> Arc<Self> {
        let outbox = Arc::new(Self {
            cx,
            own_writer,
            queues: Default::default(),
            sooner: Default::default(),
            staging: Default::default(),
        });
        outbox.cx.spawn(Lane::Ingest, outbox.clone().keep_sending());
        if let Some(least_bytes) = outbox.cx.config.least_staged_bytes {
            outbox.cx.spawn(Lane::Ingest, outbox.clone().keep_staging(least_bytes));
        }
        outbox
    }

    /// How many times longer than usual a write should be waited for. It is the median of what the
    /// writers say, since one that alone finds the store slow loses its databases.
    pub fn stretch(&self) -> f32 {
        let Queues { by_writer, stretch, .. } = &mut *self.queues.lock();
        *stretch.get_or_insert_with(|| {
            let mut all = Vec::from_iter(by_writer.values().filter_map(|queue| queue.stretch));
            all.sort_unstable_by(f32::total_cmp);
            all.get(all.len().saturating_sub(1) / 2).map_or(1.0, |&median| median)
        })
    }

    /// Sends parcels that have come back, without holding them again.
    pub fn post_again(
        self: &Arc<Self>,
        map: &Map,
        parcels: impl IntoIterator<Item = (MemberId, Parcel)>,
    ) {
        self.queue(map, parcels, true);
    }

    /// Sends each parcel in time for its writer's next tick.
    pub fn post(
        self: &Arc<Self>,
        map: &Map,
        parcels: impl IntoIterator<Item = (MemberId, Parcel)>,
    ) {
        match self.cx.config.least_staged_bytes {
            Some(_) => self.queue(map, self.staging.divert((&self.cx, map), parcels), false),
            None => self.queue(map, parcels, false),
        }
    }

    fn queue(
        self: &Arc<Self>,
        map: &Map,
        parcels: impl IntoIterator<Item = (MemberId, Parcel)>,
        has_waited: bool,
    ) {
        let members = map.members.len().max(1);
        let ranges = map.epochs.last().map_or(0, |epoch| epoch.firsts.len());
        let full_bytes = FULL_MESSAGE_BYTES.max(LOOSE_BYTES * ranges / members);
        let tick = self.cx.tick();
        let mut ready = Vec::new();
        let mut guard = self.queues.lock();
        let Queues { by_writer, next_look, .. } = &mut *guard;
        let now = self.now();
        for (writer, parcel) in parcels {
            let Some(address) = map.address(writer) else {
                parcel.waiter.settle(Err(parcel.target.moved()), None);
                continue;
            };
            let new = || Queue { address: address.into(), ..Queue::default() };
            let queue = by_writer.entry(writer).or_insert_with(new);
            queue.bytes += weight(&parcel);
            queue.parcels.push(parcel);
            let departure = || queue.timetable.departure(now, tick, has_waited);
            let due_at = match queue.due_at {
                Some(due_at) if has_waited => due_at.min(departure()),
                due_at => due_at.unwrap_or_else(departure),
            };
            queue.due_at = Some(due_at);
            if due_at <= now.monotonic || queue.bytes >= full_bytes {
                ready.push(writer);
            } else if next_look.is_none_or(|next_look| due_at < next_look) {
                *next_look = Some(due_at);
                self.sooner.notify_one();
            }
        }
        // Only now, so that all of a request's parts for one writer share a message.
        let take = |writer| {
            let queue = by_writer.get_mut(&writer).filter(|queue| queue.due_at.is_some())?;
            Some(queue.take(writer, now))
        };
        let ready = Vec::from_iter(ready.into_iter().filter_map(take));
        drop(guard);
        // Under heavy load most messages leave from here, which keeps packing off the sockets' lane.
        let bundle = |(trip, parcels): (_, Vec<_>)| (trip, Bundle::new(&self.cx, &parcels));
        for (trip, bundle) in Vec::from_iter(ready.into_iter().map(bundle)) {
            self.cx.spawn(Lane::Ingest, self.clone().deliver(trip, bundle));
        }
    }

    async fn keep_sending(self: Arc<Self>) {
        loop {
            let next_look = self.send_due().unwrap_or(self.cx.now() + FORGET_AFTER);
            let _ = timeout(next_look.saturating_sub(self.cx.now()), self.sooner.notified()).await;
        }
    }

    async fn keep_staging(self: Arc<Self>, least_bytes: usize) {
        loop {
            let held = self.staging.depart(&self.cx, least_bytes).await;
            if !held.is_empty() {
                self.cx.spawn(Lane::Ingest, self.clone().stage(held));
            }
        }
    }

    async fn stage(self: Arc<Self>, held: BTreeMap<MemberId, Vec<Parcel>>) {
        let cx = &self.cx;
        let object = self.cx.random();
        let bundle = |(writer, parcels): (_, Vec<_>)| (writer, Bundle::new(cx, &parcels));
        let (writers, mut bundles): (Vec<_>, Vec<_>) = held.into_iter().map(bundle).unzip();
        staging::store(cx, object, &mut bundles).await;
        let map = cx.view.map();
        let began_at = cx.env.clock.wall();
        let deliveries = writers.into_iter().zip(bundles).map(|(writer, bundle)| {
            // The call fails if the writer has left the map.
            let address = map.address(writer).unwrap_or_default().into();
            let trip = Trip { writer, address, began_at, arrival: None, earlier: Vec::new() };
            self.clone().deliver(trip, bundle)
        });
        join_all(Vec::from_iter(deliveries)).await;
        cx.data.delete(vec![layout::staged(object)]).await;
    }

    /// Returns when the next message is due.
    fn send_due(self: &Arc<Self>) -> Option<Duration> {
        let mut queues = self.queues.lock();
        let now = self.now();
        let long_ago = now.monotonic.saturating_sub(FORGET_AFTER);
        queues.by_writer.retain(|&writer, queue| {
            if queue.due_at.is_some_and(|due_at| due_at <= now.monotonic) {
                let outbox = self.clone();
                let (trip, parcels) = queue.take(writer, now);
                self.cx.spawn(Lane::Ingest, async move {
                    let bundle = Bundle::new(&outbox.cx, &parcels);
                    drop(parcels);
                    outbox.deliver(trip, bundle).await;
                });
            }
            queue.due_at.is_some() || !queue.timetable.is_idle_since(long_ago)
        });
        queues.stretch = None;
        queues.next_look = queues.by_writer.values().filter_map(|queue| queue.due_at).min();
        queues.next_look
    }

    async fn deliver(self: Arc<Self>, mut trip: Trip, mut bundle: Bundle) {
        let mut flights = take(&mut trip.earlier);
        let tickets =
            |flights: &[Flight]| flights.iter().filter_map(|flight| flight.ticket).collect();
        let waybill = Waybill {
            tickets: tickets(&flights),
            due_at: trip.arrival,
            ..take(&mut bundle.waybill)
        };
        let millis_left = waybill.heads.iter().map(|head| head.millis_left).max();
        let (request, parts) = match bundle.staged.take() {
            _ if waybill.heads.is_empty() => {
                (Request::Await { tickets: waybill.tickets }, Vec::new())
            }
            Some(staged) => (Request::WriteStaged(waybill, staged), Vec::new()),
            None => (Request::Write(waybill), take(&mut bundle.parts)),
        };
        if !matches!(request, Request::Await { .. }) {
            let sent_at = self.cx.now();
            let awaited_for = millis_left.map(u64::from).map(Duration::from_millis);
            let expires_at = sent_at + WRITE_DEADLINE.max(awaited_for.unwrap_or_default());
            let began_at = trip.began_at;
            flights.insert(0, Flight { bundle, began_at, sent_at, expires_at, ticket: None });
        }
        let expires_at = flights.iter().map(|flight| flight.expires_at).max().unwrap_or_default();
        let time_left = expires_at.saturating_sub(self.cx.now());
        let exchanges = async {
            let mut replies = self.exchange(&trip, request, parts).await?;
            loop {
                let are_sent_back = self.take_in(&trip, &mut flights, replies);
                if flights.is_empty() || are_sent_back && self.hold(trip.writer, &mut flights) {
                    return Result::<()>::Ok(());
                }
                let request = Request::Await { tickets: tickets(&flights) };
                replies = self.exchange(&trip, request, Vec::new()).await?;
            }
        };
        let ended = timeout(time_left, exchanges).await;
        let late = || Error::Unavailable(format!("waited {time_left:.1?} for a writer"));
        if let Err(error) = ended.unwrap_or_else(|_| Err(late())) {
            flights.into_iter().for_each(|flight| flight.bundle.fail_rest(|| error.clone()));
        }
    }

    async fn exchange(
        &self,
        trip: &Trip,
        request: Request,
        parts: Vec<Bytes>,
    ) -> Result<Vec<Written>> {
        match request {
            Request::Write(waybill) if trip.writer == self.cx.id => {
                self.own_writer.write_parts(waybill, parts).await
            }
            request => Ok(self.cx.exchange(&trip.address, &request, parts).await?.0),
        }
    }

    /// Settles what a reply has of each flight, and keeps those that are not over. Returns whether any
    /// part must be sent again with more.
    fn take_in(&self, trip: &Trip, flights: &mut Vec<Flight>, replies: Vec<Written>) -> bool {
        let answered_at = self.cx.now();
        let mut lacking_rows = 0;
        let mut receipts = Vec::new();
        flights.iter_mut().for_each(|flight| flight.ticket = None);
        for (flight, written) in flights.iter_mut().zip(replies) {
            let times =
                RoundTrip { sent_at: flight.sent_at, answered_at, at_writer: written.times };
            for (piece, outcome) in written.outcomes {
                let outcome = outcome.map_or(Ok(Outcome::default()), |outcome| *outcome);
                lacking_rows += outcome.as_ref().map_or(0, |outcome| outcome.incomplete.len());
                flight.bundle.settle(piece, outcome, times);
            }
            receipts.extend(written.receipt.map(|receipt| (flight.began_at, receipt)));
            flight.ticket = written.ticket.filter(|_| answered_at < flight.expires_at);
        }
        for over in flights.extract_if(.., |flight| flight.ticket.is_none()) {
            over.bundle.fail_rest(|| Error::Stale("a writer skipped a part".into()));
        }
        let Queues { by_writer, stretch, .. } = &mut *self.queues.lock();
        if let Some(queue) = by_writer.get_mut(&trip.writer) {
            for (began_at, receipt) in receipts {
                queue.timetable.note_receipt(began_at, receipt);
                let said = Some(receipt.stretch.clamp(1.0, MOST_STRETCH));
                if std::mem::replace(&mut queue.stretch, said) != said {
                    *stretch = None;
                }
            }
            queue.timetable.note_new_series(lacking_rows, answered_at);
        }
        lacking_rows > 0
    }

    /// Leaves flights to the writer's next message, unless it has no queue.
    fn hold(&self, writer: MemberId, flights: &mut Vec<Flight>) -> bool {
        let Queues { by_writer, next_look, .. } = &mut *self.queues.lock();
        let Some(queue) = by_writer.get_mut(&writer) else { return false };
        queue.flights.append(flights);
        let latest = self.cx.now() + HOLD_TICKET_FOR;
        let due_at = *queue.due_at.insert(queue.due_at.map_or(latest, |due_at| due_at.min(latest)));
        if next_look.is_none_or(|next_look| due_at < next_look) {
            *next_look = Some(due_at);
            self.sooner.notify_one();
        }
        true
    }

    fn now(&self) -> Moment {
        Moment { monotonic: self.cx.now(), wall: self.cx.env.clock.wall() }
    }
}

/// About what a parcel adds to its message, weighted by the work that its writer has with it.
fn weight(parcel: &Parcel) -> usize {
    load_of(parcel.sender().signal, parcel.packed_length()) as usize
}

impl Parcel {
    /// A guess, if it is not yet packed.
    pub fn packed_length(&self) -> usize {
        let bytes = &self.packed.bytes;
        let is_text = treering_wal::is_text(self.sender().signal, bytes, self.piece.rows as usize);
        let will_shrink = self.is_loose() && is_text;
        bytes.len() / if will_shrink { TEXT_SHRINKAGE } else { 1 }
    }
}
