//! The pipelined log of one token.
//!
//! Records queue until the next tick, and then go out as one slot while earlier slots may still
//! be in flight. Slots are applied and acknowledged strictly in order.

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use tokio::{
    sync::{mpsc, oneshot},
    time::timeout,
};
use treering_core::{Error, Log, Result, Signal};

use super::{
    Database,
    slot::{self, Records},
};
use crate::{
    Lane, layout,
    packed::Packed,
    protocol::view::nanos,
    safeguard::{self, Safeguard},
    store::Swap,
    writer::Rate,
};

/// How far the log may run ahead of its stored prefix. A successor takes any longer gap for a
/// lost slot, so raising this changes the format.
pub(super) const MAX_SLOTS_IN_FLIGHT: usize = 8;
/// A slot this large leaves before its tick, because a PUT's time grows with its size. It also
/// takes no more of a signal, so that the backlog of an outage does not become one huge object.
const FULL_SLOT_BYTES: usize = 8 << 20;

/// An epoch's slots all leave at once, and a request waits for the slowest. So when its logs carry
/// this much between them, as in a surge, they tick twice as often.
const BUSY_BYTES_PER_SECOND: u64 = 144 << 20;
/// A narrower epoch counts as this wide, since then each writer's own link is the limit.
const LEAST_RANGES: usize = 12;
/// A record that is yet to be compressed counts as this many times smaller.
const USUAL_SHRINKAGE: usize = 4;

/// Writes are refused while a slot has been in flight this long and this many bytes wait with
/// it. Otherwise every write would outwait its sender, and the log would carry only retries.
const BEHIND_AFTER: Duration = Duration::from_millis(1500);
const BEHIND_BYTES: usize = 32 << 20;

struct Queued {
    record: Bytes,
    /// Filled by whoever first needs it, so that no table compresses while it holds a lock.
    packed: Arc<OnceLock<Packed>>,
    /// About what it will take in its slot.
    bytes: usize,
    waiter: oneshot::Sender<()>,
}

#[derive(Default)]
pub(super) struct Queue {
    queued: Records<Queued>,
    /// Of `queued`.
    bytes: usize,
    /// When each slot that is not yet stored left, and its size, oldest first.
    in_flight: VecDeque<(Duration, usize)>,
    is_busy: bool,
    /// No record is ever taken again.
    pub closed: bool,
    /// It is closed, and every record that it took is durable and applied.
    pub drained: bool,
}

impl Queue {
    pub fn is_behind(&self, now: Duration) -> bool {
        self.in_flight.front().is_some_and(|&(left_at, _)| now > left_at + BEHIND_AFTER)
            && self.in_flight.iter().map(|(_, bytes)| bytes).sum::<usize>() + self.bytes
                > BEHIND_BYTES
    }

    /// Closes the queue, and fails the records that wait in it.
    pub fn abandon(&mut self) {
        *self = Self { closed: true, drained: self.drained, ..Self::default() };
    }

    /// Takes the next slot's records from the front.
    fn take_slot(&mut self, now: Duration) -> Records<Queued> {
        let waiting_bytes = self.bytes;
        let slot = self.queued.each_mut().map(|records| {
            let (mut count, mut bytes) = (0, 0);
            while count < records.len() && bytes < FULL_SLOT_BYTES {
                bytes += records[count].bytes;
                count += 1;
            }
            self.bytes -= bytes;
            records.drain(..count).collect()
        });
        self.in_flight.push_back((now, waiting_bytes - self.bytes));
        slot
    }
}

/// The log as one table sees it.
pub(super) struct Appender<'a> {
    pub database: &'a Database,
    pub signal: Signal,
    /// The part being written, which most tables log as it is, and the form in which it came.
    pub part: Bytes,
    pub packed: Packed,
}

impl Database {
    pub fn put_latency(&self) -> Duration {
        let oldest = self.queue.read(|queue| queue.in_flight.front().copied());
        oldest.map_or(Duration::ZERO, |(left_at, _)| self.cx.now().saturating_sub(left_at))
    }
}

impl Log for Appender<'_> {
    fn append(
        &self,
        record: Bytes,
        _time: treering_core::TimeRange,
    ) -> BoxFuture<'static, Result<()>> {
        let ready = match self.packed.is_compressed {
            true => std::ptr::eq(&*record, &*self.part).then(|| self.packed.clone()),
            false => Some(Packed::plain(record.clone())),
        };
        let bytes = match &ready {
            Some(packed) => weight(&packed.bytes) as usize,
            None => (weight(&record) as usize).div_ceil(USUAL_SHRINKAGE),
        };
        let packed = Arc::new(ready.map_or_else(OnceLock::new, OnceLock::from));
        let (waiter, applied) = oneshot::channel();
        let queued = Queued { record: record.clone(), packed: packed.clone(), bytes, waiter };
        self.database.queue.update_quietly_unless(|queue| {
            let was_empty = queue.bytes == 0;
            if !queue.closed {
                queue.bytes += bytes;
                queue.queued[self.signal as usize].push(queued);
            }
            was_empty || queue.bytes >= FULL_SLOT_BYTES
        });
        let target = self.database.target;
        Box::pin(async move {
            packed.get_or_init(|| Packed::compressed(&record));
            drop((packed, record));
            applied.await.map_err(|_| super::moved(target))
        })
    }
}

/// What a record takes in a slot. Never zero, so that a count of bytes shows any record.
pub(super) fn weight(record: &Bytes) -> u64 {
    record.len() as u64 + 4
}

struct Flight {
    slot: u64,
    records: Records,
    waiters: Vec<oneshot::Sender<()>>,
    stored: BoxFuture<'static, Result<()>>,
}

impl Database {
    pub(super) fn start_log(self: &Arc<Self>) {
        let (flights, landings) = mpsc::channel(MAX_SLOTS_IN_FLIGHT - 1);
        self.spawn(Lane::Ingest, self.clone().send_slots(flights));
        self.spawn(Lane::Ingest, self.clone().apply_slots(landings));
    }

    async fn send_slots(self: Arc<Self>, flights: mpsc::Sender<Flight>) -> Result<()> {
        let (mut carried, map) = (Rate::<3>::default(), self.cx.view.map());
        let epoch = map.epoch(self.target.database.epoch);
        let ranges = epoch.map_or(0, |epoch| epoch.firsts.len()).max(LEAST_RANGES) as u64;
        drop(map);
        for slot in 0.. {
            self.queue.until(|queue| queue.bytes > 0 || queue.closed).await;
            let urgent = self.queue.until(|queue| queue.bytes >= FULL_SLOT_BYTES || queue.closed);
            let is_busy = carried.per_second(self.cx.now()) * ranges >= BUSY_BYTES_PER_SECOND;
            self.queue.update(|queue| queue.is_busy = is_busy);
            let _ = timeout(self.until_tick(), urgent).await;
            let Ok(place) = flights.reserve().await else { break };
            let stored_below = slot - self.queue.read(|queue| queue.in_flight.len() as u64);
            let queued = self.queue.update(|queue| queue.take_slot(self.cx.now()));
            if queued.iter().all(Vec::is_empty) {
                break;
            }
            let (mut records, mut packed, mut waiters) =
                <(Records, Records<Packed>, Vec<_>)>::default();
            for (signal, queued) in queued.into_iter().enumerate() {
                for Queued { record, packed: cell, waiter, .. } in queued {
                    packed[signal].push(cell.get_or_init(|| Packed::compressed(&record)).clone());
                    records[signal].push(record);
                    waiters.push(waiter);
                }
            }
            carried.add(packed.iter().flatten().map(|p| weight(&p.bytes)).sum(), self.cx.now());
            let store = self.clone().store_slot(slot, packed, stored_below);
            let stored = self.cx.run(Lane::Ingest, store);
            place.send(Flight { slot, records, waiters, stored: stored.boxed() });
        }
        Ok(())
    }

    pub fn log_interval(&self) -> Duration {
        self.cx.config.log_interval / if self.queue.read(|queue| queue.is_busy) { 2 } else { 1 }
    }

    /// Ticks follow the time of day, so that writers with good clocks tick together and a request
    /// that spans many logs waits for one tick, not the latest of many. Only speed rests on this.
    fn until_tick(&self) -> Duration {
        let interval = nanos(self.log_interval()).max(1);
        Duration::from_nanos((interval - self.cx.env.clock.wall().0.rem_euclid(interval)) as u64)
    }

    async fn store_slot(
        self: Arc<Self>,
        slot: u64,
        records: Records<Packed>,
        stored_below: u64,
    ) -> Result<()> {
        let path = layout::slot(self.target.database, self.target.token, slot);
        let body = slot::encode(&records, stored_below);
        self.cx.count(|counters| {
            counters.log_slots += 1;
            counters.log_bytes += body.content_length() as u64;
        });
        match self.cx.data.swap(&path, None, body).await? {
            Swap::Done(_) => Ok(()),
            Swap::Lost(_) => Err(Error::Stale(format!("a successor has sealed {path}"))),
        }
    }

    async fn apply_slots(self: Arc<Self>, mut landings: mpsc::Receiver<Flight>) -> Result<()> {
        while let Some(flight) = landings.recv().await {
            let landing = self.clone().land(flight);
            if safeguard::holds(Safeguard::StoredPrefix) {
                landing.await?;
            } else {
                self.spawn(Lane::Ingest, landing);
            }
        }
        self.queue.update(|queue| queue.drained = true);
        Ok(())
    }

    async fn land(self: Arc<Self>, flight: Flight) -> Result<()> {
        flight.stored.await?;
        self.queue.update(|queue| queue.in_flight.pop_front());
        self.apply(flight.records, flight.slot + 1)?;
        flight.waiters.into_iter().for_each(|waiter| _ = waiter.send(()));
        Ok(())
    }

    /// Makes one slot's records visible, and notes the slot of this token's log that comes next.
    pub(super) fn apply(&self, records: Records, next_slot: u64) -> Result<()> {
        let mut applied_below = self.applied_below.lock();
        let weights = records.each_ref().map(|records| records.iter().map(weight).sum::<u64>());
        for (table, records) in self.tables.iter().zip(records) {
            records.into_iter().try_for_each(|record| table.apply(record))?;
        }
        *applied_below = next_slot;
        let now = self.cx.now();
        self.state.update(|state| {
            for (table, bytes) in state.tables.iter_mut().zip(weights).filter(|pair| pair.1 > 0) {
                table.applied_bytes += bytes;
                (table.last_write, table.is_quiet) = (now, false);
                table.flush_at.get_or_insert(now + self.cx.config.flush_interval);
            }
        });
        drop(applied_below);
        self.measure_memory();
        Ok(())
    }
}
