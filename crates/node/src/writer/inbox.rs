//! Answers a gateway's message of many parts, without making quick parts wait for slow ones.
//!
//! A part that must be sent again is known at once, and one for a database that is opening may
//! take seconds. So a reply holds the outcomes that are ready, and a ticket for the rest. The ticket comes
//! back with the parts that were sent again, or else by itself.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, timeout};
use treering_context::{Lane, watched::Watched};
use treering_core::{Error, Result, Signal, budget::Lock};
use treering_engine::Outcome;
use treering_map::{
    message::{Lateness, PartHead, Receipt, Waybill, WriterTimes, Written},
    timers::WRITE_DEADLINE,
};
use treering_wal::Packed;

use super::{Writer, incoming::Incoming};

/// A reply leaves after this even with no outcome, so that its gateway hears of a slow store in time.
const REPLY_WITHIN: Duration = Duration::from_secs(3);
/// A reply waits this long for the other parts of its slot, each of which its own database applies.
const AWAIT_APPLY_FOR: Duration = Duration::from_millis(50);
/// A reply waits this long for any part.
const GATHER_FOR: Duration = Duration::from_millis(3);

/// What has become of one message, and is not yet in a reply.
#[derive(Default)]
pub(super) struct Progress {
    receipt: Option<Receipt>,
    outcomes: Vec<(u32, Option<Box<Result<Outcome>>>)>,
    unfinished: usize,
    /// How long its oldest request had been at the gateway.
    waited: Duration,
    arrived_at: Duration,
    queued_at: Duration,
    /// Of the slot of the part that was queued last, among those that have ended.
    flight: Range<Duration>,
    /// That part gave way to others, so its time says nothing about this writer's speed.
    has_given_way: bool,
    /// When each part that waits for its record to be applied joined the log's queue.
    logged: Vec<Duration>,
}

impl Progress {
    fn has_news(&self) -> bool {
        !self.outcomes.is_empty() || self.unfinished == 0
    }

    /// Whether a part is yet to be applied that left no later than one which has ended.
    fn awaits_apply(&self) -> bool {
        self.logged.iter().any(|&queued_at| queued_at < self.flight.start)
    }

    fn times(&self, now: Duration) -> WriterTimes {
        let Self { arrived_at, queued_at, ref flight, .. } = *self;
        // A part that needed no slot has spent all its time with its table.
        if flight.end <= queued_at {
            return WriterTimes { table: now.saturating_sub(arrived_at), ..WriterTimes::default() };
        }
        let left_at = flight.start.max(queued_at);
        WriterTimes {
            table: queued_at.saturating_sub(arrived_at),
            tick: left_at - queued_at,
            store: flight.end.saturating_sub(left_at),
            apply: now.saturating_sub(flight.end),
        }
    }
}

pub(super) type Pending = Arc<Watched<Progress>>;

/// The messages still under way, by ticket, with when each ticket was issued.
#[derive(Default)]
pub(super) struct Inbox(Lock<BTreeMap<u64, (Duration, Pending)>>);

impl Inbox {
    /// A message that has been forgotten counts as finished, so its gateway sends the rest again.
    fn redeem(&self, tickets: &[u64]) -> Vec<Pending> {
        let redeem = |ticket| self.0.lock().remove(ticket).unwrap_or_default().1;
        tickets.iter().map(redeem).collect()
    }
}

/// Says, until it is dropped, that a part waits for its record to be applied.
pub(super) struct Logged<'a>(&'a Incoming);

impl<'a> Logged<'a> {
    pub fn note(part: &'a Incoming) -> Self {
        part.pending.update_quietly_unless(|progress| {
            progress.logged.push(part.taken_at);
            false
        });
        Self(part)
    }
}

impl Drop for Logged<'_> {
    fn drop(&mut self) {
        let Self(part) = self;
        part.pending.update_quietly_unless(|progress| {
            let was_awaited = progress.awaits_apply();
            let position = progress.logged.iter().position(|&at| at == part.taken_at);
            progress.logged.swap_remove(position.expect("it has been noted"));
            was_awaited && !progress.awaits_apply()
        });
    }
}

impl Writer {
    pub async fn write_all(
        self: &Arc<Self>,
        waybill: Waybill,
        mut tail: Bytes,
    ) -> Result<Vec<Written>> {
        let mut parts = Vec::with_capacity(waybill.heads.len());
        for head in &waybill.heads {
            if head.length > tail.len() as u64 {
                return Err(Error::Unavailable("a write from another node is cut short".into()));
            }
            let mut part = tail.split_to(head.length as usize);
            if !head.is_compressed && head.signal != Signal::Metrics {
                // A table keeps lines and spans as they came, and a slice would keep the whole
                // message alive until they are flushed.
                part = Bytes::copy_from_slice(&part);
            }
            parts.push(part);
        }
        self.write_parts(waybill, parts).await
    }

    /// The parts are written to the end, even if this future is dropped.
    pub async fn write_parts(
        self: &Arc<Self>,
        Waybill { heads, shares, pieces, tickets, due_at }: Waybill,
        parts: Vec<Bytes>,
    ) -> Result<Vec<Written>> {
        let unfinished = pieces.len();
        let arrived_at = self.cx.now();
        let overdue_nanos =
            due_at.map(|due_at| self.cx.env.clock.wall().0.saturating_sub(due_at.0));
        let overdue_by = Duration::from_nanos(overdue_nanos.unwrap_or_default().max(0) as u64);
        let outcomes = Vec::with_capacity(unfinished);
        let millis_waited = heads.iter().map(|head| head.millis_waited).max();
        let pending = Arc::new(Watched::new(Progress {
            outcomes,
            unfinished,
            waited: Duration::from_millis(millis_waited.unwrap_or_default().into()),
            arrived_at,
            ..Progress::default()
        }));
        let mut shares = shares.into_iter();
        let mut pieces = (0..).zip(pieces);
        let now = Instant::now();
        let write = |(head, bytes): (PartHead, Bytes)| {
            let shares = Vec::from_iter(shares.by_ref().take(head.shares as usize));
            let count = shares.iter().map(|share| share.pieces as usize).sum();
            let (numbers, pieces) = pieces.by_ref().take(count).unzip();
            self.clone().write(Incoming {
                head,
                packed: Packed { bytes, is_compressed: head.is_compressed },
                shares,
                numbers,
                pieces,
                deadline: now + Duration::from_millis(head.millis_left.into()),
                arrived_at,
                overdue_by,
                pending: pending.clone(),
                taken_at: arrived_at,
            })
        };
        let writes = heads.into_iter().zip(parts).map(write);
        // One task is cheaper. But its parts would wait side by side, get all turns, and run on one core.
        match self.intake.turns.are_taken() {
            true => writes.for_each(|write| self.spawn_writes([write], &pending)),
            false => self.spawn_writes(writes, &pending),
        }
        self.gather([pending].into_iter().chain(self.inbox.redeem(&tickets)).collect()).await
    }

    fn spawn_writes(
        self: &Arc<Self>,
        writes: impl IntoIterator<Item = impl Future<Output = ()> + Send + 'static>,
        pending: &Pending,
    ) {
        let writes = FuturesUnordered::from_iter(writes);
        let writer = self.clone();
        let progress = pending.clone();
        self.cx.spawn(Lane::Ingest, async move {
            let mut all = writes.count();
            // One poll takes each part as far as the log's queue, unless it has to wait.
            let first = futures::poll!(&mut all);
            let receipt = writer.receipt();
            progress.update_quietly_unless(|progress| {
                progress.receipt = Some(receipt);
                false
            });
            if first.is_pending() {
                all.await;
            }
        });
    }

    /// Gives some of a part's pieces their outcomes, by their numbers in the message.
    pub(super) fn answer(
        &self,
        part: &Incoming,
        outcomes: impl Iterator<Item = (u32, Result<Outcome>)>,
    ) {
        let flight = self.shared.wal.flight_of(part.taken_at);
        part.pending.update_quietly_unless(|progress| {
            let had_none = progress.outcomes.is_empty();
            let mut is_stored = false;
            for (number, outcome) in outcomes {
                is_stored |= outcome.as_ref().is_ok_and(|outcome| outcome.incomplete.is_empty());
                let is_usual = outcome.as_ref().is_ok_and(Outcome::is_usual);
                progress.outcomes.push((number, (!is_usual).then(|| Box::new(outcome))));
                progress.unfinished -= 1;
            }
            // What is refused or sent back has waited for no slot.
            let queued_at = if is_stored { part.taken_at } else { self.cx.now() };
            if had_none || is_stored && queued_at >= progress.queued_at {
                progress.flight = flight;
                progress.queued_at = queued_at;
                progress.has_given_way = part.gives_way();
            }
            had_none || progress.unfinished == 0
        });
    }

    fn receipt(&self) -> Receipt {
        Receipt { queued_at: self.cx.env.clock.wall(), stretch: self.shared.wal.stretch() }
    }

    pub fn lateness(&self) -> Lateness {
        self.replies.lock().lateness(self.cx.now())
    }

    pub async fn await_tickets(&self, tickets: &[u64]) -> Result<Vec<Written>> {
        self.gather(self.inbox.redeem(tickets)).await
    }

    /// Waits for news of any of some messages, and gives what there is of each.
    async fn gather(&self, messages: Vec<Pending>) -> Result<Vec<Written>> {
        let news = messages.iter().map(|pending| pending.until(Progress::has_news));
        let _ = timeout(REPLY_WITHIN, FuturesUnordered::from_iter(news).next()).await;
        let until_each = async |holds: fn(&Progress) -> bool| {
            for pending in &messages {
                pending.until(holds).await;
            }
        };
        let _ = timeout(AWAIT_APPLY_FOR, until_each(|progress| !progress.awaits_apply())).await;
        let _ = timeout(GATHER_FOR, until_each(|progress| progress.unfinished == 0)).await;
        Ok(messages.into_iter().map(|pending| self.take_news(pending)).collect())
    }

    fn take_news(&self, pending: Pending) -> Written {
        // No gateway holds a part for longer, unless it is slow itself.
        let tick = self.cx.tick();
        let (outcomes, receipt, times, unfinished) = pending.update(|progress| {
            let outcomes = std::mem::take(&mut progress.outcomes);
            let now = self.cx.now();
            let times = progress.times(now);
            if !outcomes.is_empty() && !times.store.is_zero() && !progress.has_given_way {
                self.replies.lock().note(progress.waited.min(tick) + times.total(), now);
            }
            (outcomes, progress.receipt.take(), times, progress.unfinished)
        });
        // Random, so that a restarted process at the same address cannot mistake one.
        let ticket = (unfinished > 0).then(|| self.cx.random());
        if let Some(ticket) = ticket {
            let mut tickets = self.inbox.0.lock();
            let now = self.cx.now();
            tickets.retain(|_, (issued, _)| now < *issued + WRITE_DEADLINE);
            tickets.insert(ticket, (now, pending));
        }
        Written { outcomes, ticket, receipt, times }
    }
}
