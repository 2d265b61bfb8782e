//! Gathers the parts bound for each writer into few messages, since every request has a part for
//! nearly every writer.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::timeout};
use treering_context::{Context, Lane, within};
use treering_core::{Error, Outcome, Result, Timestamp};
use treering_map::{
    Map, MemberId,
    message::{PartHead, Request, Written},
    timers::WRITE_DEADLINE,
};

use super::{
    ack_times::RoundTrip,
    bundle::{Bundle, Parcel},
    tally::Tally,
    timetable::{Moment, Timetable},
};
use crate::writer::Writer;

/// A message leaves at once when it is this full, or has its share of the bytes below.
const FULL_MESSAGE_BYTES: usize = 128 << 10;
/// The most that is held for all writers, and so has to be sent and checked just before a tick.
const HELD_BYTES: usize = 2 << 20;
/// A part that is not yet packed counts as this many times smaller, if it is text.
const TEXT_SHRINKAGE: usize = 3;
/// Longer than senders back off.
const APART_FOR: Duration = Duration::from_secs(30);
const FORGET_AFTER: Duration = Duration::from_secs(60);

pub(super) struct Outbox {
    cx: Arc<Context>,
    own_writer: Arc<Writer>,
    queues: Mutex<Queues>,
    /// Notified when a message is due before `Queues::next_look`.
    sooner: Notify,
    /// Until then no parts are joined.
    apart_until: Mutex<Duration>,
}

#[derive(Default)]
struct Queues {
    by_writer: BTreeMap<MemberId, Queue>,
    next_look: Option<Duration>,
}

#[derive(Default)]
struct Queue {
    address: Arc<str>,
    timetable: Timetable,
    parcels: Vec<Parcel>,
    bytes: usize,
    /// Set while there are parcels.
    due_at: Option<Duration>,
}

struct Trip {
    writer: MemberId,
    address: Arc<str>,
    began_at: Timestamp,
}

impl Queue {
    fn take(&mut self, writer: MemberId, now: Moment) -> (Trip, Vec<Parcel>) {
        (self.bytes, self.due_at) = (0, None);
        self.timetable.note_sent(now.monotonic);
        let trip = Trip { writer, address: self.address.clone(), began_at: now.wall };
        (trip, std::mem::take(&mut self.parcels))
    }
}

impl Outbox {
    pub fn start(cx: Arc<Context>, own_writer: Arc<Writer>) -> Arc<Self> {
        let (queues, sooner, apart_until) = Default::default();
        let outbox = Arc::new(Self { cx, own_writer, queues, sooner, apart_until });
        outbox.cx.spawn(Lane::Ingest, outbox.clone().keep_sending());
        outbox
    }

    /// A log leaves out a part that it already has, which it cannot tell if that comes in other company.
    pub fn expect_retries(&self) {
        *self.apart_until.lock() = self.cx.now() + APART_FOR;
    }

    fn bundle(&self, parcels: Vec<Parcel>) -> Bundle {
        let joins = self.cx.now() >= *self.apart_until.lock();
        Bundle::new(&self.cx, parcels, joins)
    }

    /// Sends a packed part that is on its second trip, or whose owner is changing.
    pub async fn send_soon(
        self: &Arc<Self>,
        map: &Map,
        writer: MemberId,
        head: PartHead,
        part: Bytes,
    ) -> Result<Outcome> {
        let tally = Arc::new(Tally::new(1));
        let parcel = Parcel { head, part, loose_rows: None, waiter: Some((tally.clone(), 0)) };
        self.queue(map, [(writer, parcel)], true);
        tally.next_unusual().await.map_or(Ok(Outcome::default()), |(_, outcome)| outcome)
    }

    /// Sends each parcel in time for its writer's next tick.
    pub fn post(
        self: &Arc<Self>,
        map: &Map,
        parcels: impl IntoIterator<Item = (MemberId, Parcel)>,
    ) {
        self.queue(map, parcels, false);
    }

    fn queue(
        self: &Arc<Self>,
        map: &Map,
        parcels: impl IntoIterator<Item = (MemberId, Parcel)>,
        is_urgent: bool,
    ) {
        let (members, mut ready) = (map.members.len(), Vec::new());
        let full_bytes = FULL_MESSAGE_BYTES.min(HELD_BYTES / members.max(1));
        let mut guard = self.queues.lock();
        let (Queues { by_writer, next_look }, now) = (&mut *guard, self.now());
        for (writer, parcel) in parcels {
            let Some(address) = map.address(writer) else {
                let outcome = Err(parcel.head.target.moved());
                parcel
                    .waiter
                    .into_iter()
                    .for_each(|(tally, at)| tally.settle(at, outcome.clone(), None));
                continue;
            };
            let new = || Queue { address: address.into(), ..Queue::default() };
            let queue = by_writer.entry(writer).or_insert_with(new);
            queue.bytes += weight(&parcel);
            queue.parcels.push(parcel);
            let departure = queue.timetable.departure(now, members, is_urgent);
            let due_at = *queue.due_at.insert(departure.min(queue.due_at.unwrap_or(departure)));
            if due_at <= now.monotonic || queue.bytes >= full_bytes {
                ready.push(queue.take(writer, now));
            } else if next_look.is_none_or(|next_look| due_at < next_look) {
                *next_look = Some(due_at);
                self.sooner.notify_one();
            }
        }
        drop(guard);
        // Under heavy load most messages leave from here, which keeps packing off the sockets' lane.
        let bundle = |(trip, parcels)| (trip, self.bundle(parcels));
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

    /// Returns when the next message is due.
    fn send_due(self: &Arc<Self>) -> Option<Duration> {
        let mut queues = self.queues.lock();
        let now = self.now();
        let long_ago = now.monotonic.saturating_sub(FORGET_AFTER);
        queues.by_writer.retain(|&writer, queue| {
            if queue.due_at.is_some_and(|due_at| due_at <= now.monotonic) {
                let (outbox, (trip, parcels)) = (self.clone(), queue.take(writer, now));
                self.cx.spawn(Lane::Ingest, async move {
                    let bundle = outbox.bundle(parcels);
                    outbox.deliver(trip, bundle).await;
                });
            }
            queue.due_at.is_some() || !queue.timetable.is_idle_since(long_ago)
        });
        queues.next_look = queues.by_writer.values().filter_map(|queue| queue.due_at).min();
        queues.next_look
    }

    async fn deliver(self: Arc<Self>, trip: Trip, mut bundle: Bundle) {
        let exchanges = async {
            let (heads, sent_at) = (std::mem::take(&mut bundle.heads), self.cx.now());
            let mut written = self.write(&trip, heads, std::mem::take(&mut bundle.parts)).await?;
            loop {
                self.learn(&trip, &bundle, &written);
                if !written.outcomes.is_empty() {
                    let (cx, planned) =
                        (&self.cx, written.times.tick.min(self.cx.config.log_interval));
                    let delay = cx.now().saturating_sub(sent_at + planned);
                    cx.write_delays.note(trip.writer, delay, cx.now());
                }
                let times = Some(RoundTrip {
                    sent_at,
                    answered_at: self.cx.now(),
                    at_writer: written.times,
                });
                written
                    .outcomes
                    .iter()
                    .for_each(|(at, outcome)| bundle.settle(*at, outcome, times));
                let Some(ticket) = written.ticket else { return Result::<()>::Ok(()) };
                written = self.exchange(&trip, Request::Await { ticket }, Vec::new()).await?;
            }
        };
        let ended = within(WRITE_DEADLINE, "a writer", exchanges).await.flatten();
        let error = ended.err().unwrap_or_else(|| Error::Stale("a writer skipped a part".into()));
        bundle.settle_rest(&Err(error));
    }

    async fn write(&self, trip: &Trip, heads: Vec<PartHead>, parts: Vec<Bytes>) -> Result<Written> {
        if trip.writer == self.cx.id {
            return self.own_writer.write_parts(heads.into_iter().zip(parts).collect()).await;
        }
        self.exchange(trip, Request::Write(heads), parts).await
    }

    async fn exchange(&self, trip: &Trip, request: Request, parts: Vec<Bytes>) -> Result<Written> {
        let (written, _) = self.cx.exchange::<Written>(&trip.address, &request, parts).await?;
        Ok(written)
    }

    fn learn(&self, trip: &Trip, bundle: &Bundle, written: &Written) {
        let mut queues = self.queues.lock();
        let Some(Queue { timetable, .. }) = queues.by_writer.get_mut(&trip.writer) else { return };
        if let Some(receipt) = written.receipt {
            timetable.note_receipt(trip.began_at, receipt);
        }
        for (_, outcome) in written.outcomes.iter().filter(|(at, _)| bundle.is_awaited(*at)) {
            timetable.note_outcome(!outcome.as_ref().is_ok_and(|own| own.incomplete.is_empty()));
        }
    }

    fn now(&self) -> Moment {
        Moment { monotonic: self.cx.now(), wall: self.cx.env.clock.wall() }
    }
}

/// About what a parcel adds to its message.
fn weight(Parcel { part, loose_rows, .. }: &Parcel) -> usize {
    match loose_rows {
        Some(rows) if treering_log::is_text(part, *rows) => part.len() / TEXT_SHRINKAGE,
        _ => part.len(),
    }
}
