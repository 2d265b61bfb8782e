//! Gathers the parts bound for each writer into few messages, since every request has a part for
//! nearly every writer.

use std::{collections::BTreeMap, mem::take, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::timeout};
use treering_context::{Context, Lane, within};
use treering_core::{Error, Result, Timestamp};
use treering_engine::Outcome;
use treering_map::{
    Map, MemberId, layout,
    message::{Request, Written, load_of},
    timers::WRITE_DEADLINE,
};

use super::{
    ack_times::RoundTrip,
    bundle::{Bundle, LOOSE_BYTES, Parcel},
    staging::{self, Staging},
    timetable::{Moment, Timetable},
};
use crate::writer::Writer;

/// A message leaves at once when it is this full and its parts are large, or has its share of the bytes below.
const FULL_MESSAGE_BYTES: usize = 128 << 10;
/// The most that is held for all writers, and so has to be sent and checked just before a tick.
const HELD_BYTES: usize = 2 << 20;
/// A part that is not yet packed counts as this many times smaller, if it is text.
const TEXT_SHRINKAGE: usize = 3;
const FORGET_AFTER: Duration = Duration::from_secs(60);

pub(super) struct Outbox {
    cx: Arc<Context>,
    own_writer: Arc<Writer>,
    queues: Mutex<Queues>,
    /// Notified when a message is due before `Queues::next_look`.
    sooner: Notify,
    staging: Staging,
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
        self.bytes = 0;
        self.due_at = None;
        self.timetable.note_sent(now.monotonic);
        let trip = Trip { writer, address: self.address.clone(), began_at: now.wall };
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

    /// Sends a parcel that has come back, without holding it again.
    pub fn post_again(self: &Arc<Self>, map: &Map, writer: MemberId, parcel: Parcel) {
        self.queue(map, [(writer, parcel)], true);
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
        let full_bytes = full_bytes.min(HELD_BYTES / members);
        let tick = self.cx.tick();
        let mut ready = Vec::new();
        let mut guard = self.queues.lock();
        let Queues { by_writer, next_look } = &mut *guard;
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
            self.clone().deliver(Trip { writer, address, began_at }, bundle)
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
        queues.next_look = queues.by_writer.values().filter_map(|queue| queue.due_at).min();
        queues.next_look
    }

    async fn deliver(self: Arc<Self>, trip: Trip, mut bundle: Bundle) {
        let sent_at = self.cx.now();
        let exchanges = async {
            let mut written = self.write(&trip, &mut bundle).await?;
            loop {
                self.learn(&trip, &written);
                let times =
                    RoundTrip { sent_at, answered_at: self.cx.now(), at_writer: written.times };
                for (piece, outcome) in written.outcomes {
                    bundle.settle(
                        piece,
                        outcome.map_or(Ok(Outcome::default()), |outcome| *outcome),
                        times,
                    );
                }
                let Some(ticket) = written.ticket else { return Result::<()>::Ok(()) };
                written = self.exchange(&trip, Request::Await { ticket }, Vec::new()).await?;
            }
        };
        let ended = within(WRITE_DEADLINE, "a writer", exchanges).await.flatten();
        let skipped = || Error::Stale("a writer skipped a part".into());
        bundle.fail_rest(|| ended.clone().err().unwrap_or_else(skipped));
    }

    async fn write(&self, trip: &Trip, bundle: &mut Bundle) -> Result<Written> {
        let waybill = take(&mut bundle.waybill);
        let parts = take(&mut bundle.parts);
        if trip.writer == self.cx.id {
            return self.own_writer.write_parts(waybill, parts).await;
        }
        let request = match bundle.staged.take() {
            Some(staged) => Request::WriteStaged(waybill, staged),
            None => Request::Write(waybill),
        };
        self.exchange(trip, request, parts).await
    }

    async fn exchange(&self, trip: &Trip, request: Request, parts: Vec<Bytes>) -> Result<Written> {
        let (written, _) = self.cx.exchange::<Written>(&trip.address, &request, parts).await?;
        Ok(written)
    }

    fn learn(&self, trip: &Trip, written: &Written) {
        let mut queues = self.queues.lock();
        let Some(Queue { timetable, .. }) = queues.by_writer.get_mut(&trip.writer) else { return };
        if let Some(receipt) = written.receipt {
            timetable.note_receipt(trip.began_at, receipt);
        }
        let unusual = written.outcomes.iter().filter_map(|outcome| outcome.1.as_deref()).flatten();
        timetable
            .note_new_series(unusual.map(|outcome| outcome.incomplete.len()).sum(), self.cx.now());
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
        let will_shrink = self.is_loose() && treering_wal::is_text(bytes, self.piece.rows as usize);
        bytes.len() / if will_shrink { TEXT_SHRINKAGE } else { 1 }
    }
}
