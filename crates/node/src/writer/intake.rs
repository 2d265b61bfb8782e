//! A part's way to its database: it waits for memory, for the database, and for its tenant's turn on a core.
//!
//! Its request has been decoded, and other writers are storing the rest. So it is refused only at its
//! deadline. Meanwhile it holds its flow's credit, which keeps new requests undecoded at the gateway.
//!
//! The tenants of a mixed part go through all this once, together. One that would keep the others
//! waiting goes on alone.

use std::{
    collections::BTreeMap,
    mem::take,
    ops::Range,
    pin::pin,
    sync::{Arc, Weak},
    task::Poll,
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    future::{join, join_all},
    stream::FuturesUnordered,
};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, sleep, timeout_at},
};
use treering_context::{Config, Lane};
use treering_core::{
    DatabaseId, Error, Result, Signal,
    budget::{Lock, Turn, Turns, Work},
};
use treering_database::{Admitted, Database, Offered};
use treering_engine::{Bounds, Fate, Outcome};
use treering_map::message::PartHead;
use treering_wal::Packed;

use super::{
    Writer,
    inbox::Logged,
    incoming::{Incoming, divide, rows_of},
};

/// A part stops waiting this long before its deadline, since its slot would be too late. Its sender
/// then hears why.
const LEAST_TIME: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(25);
/// Parts that wait for room may hold this fraction of the memory for tables, on top of it.
const WAITING_FRACTION: u64 = 4;
/// In place of a tenant, for the turns of seeds and those of mixed parts.
const SEEDS: u64 = u64::MAX;
const MIXED: u64 = u64::MAX - 1;
const CORES_PER_SEED_TURN: usize = 4;

/// Only the part at its front looks for room.
type Queue = tokio::sync::Mutex<()>;

pub(crate) struct Intake {
    pub turns: Turns,
    queues: Lock<BTreeMap<(u64, Signal, DatabaseId), Weak<Queue>>>,
    waiting_bytes: Semaphore,
    /// A batch of seeds has its turn a hundred times as long as a usual part, so they get few at once.
    seed_turns: Semaphore,
}

/// What a part holds from when it may go to its table until it is answered.
struct Entry {
    database: Arc<Database>,
    bounds: Bounds,
    _memory: Admitted,
    _pass: Arc<()>,
}

impl Intake {
    pub fn new(config: &Config) -> Self {
        Self {
            turns: Turns::new(config.cores),
            queues: Lock::default(),
            seed_turns: Semaphore::new(config.cores.div_ceil(CORES_PER_SEED_TURN)),
            waiting_bytes: Semaphore::new((config.memory_bytes / WAITING_FRACTION) as usize),
        }
    }

    /// Waits while `look` finds an overload, unless the part is mixed.
    async fn room<T>(&self, part: &Incoming, look: impl Fn() -> Result<T>) -> Result<T> {
        let cause = match look() {
            Err(cause @ Error::Overloaded(_)) if !part.is_mixed() => cause,
            found => return found,
        };
        tracing::debug!(%cause, "a part waits for room");
        let wait = async {
            let length = part.head.length.try_into().ok()?;
            let _bytes = self.waiting_bytes.try_acquire_many(length).ok()?;
            let queue = self.queue(part);
            let _front = queue.lock().await;
            loop {
                match look() {
                    Err(Error::Overloaded(_)) => sleep(LOOK_EVERY).await,
                    found => return Some(found),
                }
            }
        };
        let found = Box::pin(timeout_at(part.deadline - LEAST_TIME, wait)).await;
        found.ok().flatten().unwrap_or(Err(cause))
    }

    fn queue(&self, Incoming { head, shares, .. }: &Incoming) -> Arc<Queue> {
        let mut queues = self.queues.lock();
        let key = (shares[0].tenant, head.signal, head.target.database);
        queues.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let queue = Arc::default();
            queues.retain(|_, queue| queue.strong_count() > 0);
            queues.insert(key, Arc::downgrade(&queue));
            queue
        })
    }

    async fn turn(&self, part: &Incoming) -> Result<(Turn, Option<SemaphorePermit<'_>>)> {
        // Seeds queue apart, as if they were another tenant's requests.
        let are_seeds = part.is_of_seeds();
        let tenant = match part.shares[..] {
            _ if are_seeds => SEEDS,
            [only] => only.tenant,
            _ => MIXED,
        };
        let work = match part.gives_way() {
            true => Work { tenant, kind: Work::NEW_SERIES, has_begun: false },
            false => Work { tenant, kind: part.head.signal as usize, has_begun: true },
        };
        let turn = async {
            let place = if are_seeds { self.seed_turns.acquire().await.ok() } else { None };
            let mut turn = self.turns.take(work).await;
            turn.divide_among(part.shares.len());
            (turn, place)
        };
        let busy = || Error::Overloaded("overloaded: a writer's cores are busy".into());
        let turn = timeout_at(part.deadline - LEAST_TIME, turn).await.ok();
        turn.filter(|_| Instant::now() < part.deadline).ok_or_else(busy)
    }
}

impl Writer {
    pub(super) async fn write(self: Arc<Self>, mut part: Incoming) {
        let written = match self.enter(&part).await {
            Ok(entry) => self.write_entered(&entry, &mut part).await,
            // That may hold for only some of its tenants.
            Err(Error::Overloaded(_) | Error::Invalid(_)) if part.is_mixed() => {
                self.write_apart(&mut part, |_| true)
            }
            Err(error) => Err(error),
        };
        written.unwrap_or_else(|error| self.refuse(&part, &error));
    }

    fn refuse(&self, part: &Incoming, error: &Error) {
        self.answer_share(part, 0..part.pieces.len(), Err(error.clone()));
    }

    /// Answers the pieces at these positions, which unless it is an error are those of one share.
    fn answer_share(&self, part: &Incoming, pieces: Range<usize>, outcome: Result<Outcome>) {
        if let Err(Error::Overloaded(_)) = outcome {
            self.cx.count(|counters| counters.overload_refusals += 1);
        }
        let numbers = part.numbers[pieces.clone()].iter().copied();
        match outcome {
            Ok(whole) => {
                self.answer(part, numbers.zip(divide(&part.pieces[pieces], &whole).map(Ok)))
            }
            Err(error) => self.answer(part, numbers.map(|number| (number, Err(error.clone())))),
        }
    }

    /// Has some of a part's shares start again, each by itself.
    fn write_apart(
        self: &Arc<Self>,
        part: &mut Incoming,
        is_chosen: impl Fn(&Range<usize>) -> bool,
    ) -> Result<()> {
        for alone in part.take_out(is_chosen)? {
            self.cx.spawn(Lane::Ingest, self.clone().write(alone).boxed());
        }
        Ok(())
    }

    async fn enter(self: &Arc<Self>, part: &Incoming) -> Result<Entry> {
        let head @ PartHead { signal, .. } = part.head;
        let admit = || self.shared.budget.admit(signal, &part.shares, self.cx.now());
        let admitted = self.intake.room(part, admit).await?;
        let closed = |_| Error::Unavailable("waited too long for a database to open".into());
        let (database, bounds) =
            timeout_at(part.deadline, self.ready(head)).await.map_err(closed)??;
        self.intake.room(part, || database.check_room(signal, admitted.leeway)).await?;
        let pass = database.pass(&head, &part.shares).await?;
        Ok(Entry { database, bounds, _memory: admitted, _pass: pass })
    }

    async fn write_entered(self: &Arc<Self>, entry: &Entry, part: &mut Incoming) -> Result<()> {
        let repeats = self.remove_repeats(&entry.database, part)?;
        // It shows that no other owner has taken over, and perhaps deleted what they repeat.
        let proof = (!repeats.is_empty()).then(|| entry.database.barrier());
        let stored = if part.pieces.is_empty() { Ok(()) } else { self.store(entry, part).await };
        if let Some(proof) = proof {
            let outcome = proof.await.map(|()| Outcome::default());
            self.cx.count(|counters| counters.repeated_parts += repeats.len() as u64);
            self.answer(part, repeats.into_iter().map(|number| (number, outcome.clone())));
        }
        stored
    }

    /// Returns the numbers of the pieces that are stored already. A table of samples would have to read
    /// its files to tell. For the others a repeat costs no more, and by itself is not logged again.
    fn remove_repeats(
        self: &Arc<Self>,
        database: &Database,
        part: &mut Incoming,
    ) -> Result<Vec<u32>> {
        let signal = part.head.signal;
        if signal != Signal::Metrics && !part.is_mixed() {
            return Ok(Vec::new());
        }
        let repeats = database.repeats_among(signal, &part.pieces);
        if repeats.is_empty() {
            return Ok(Vec::new());
        }
        if part.is_mixed() {
            self.write_apart(part, |pieces| repeats.iter().any(|at| pieces.contains(at)))?;
            return Ok(Vec::new());
        }
        if repeats.len() < part.pieces.len() {
            let rows = Vec::from_iter(rows_of(&part.pieces));
            let firsts = Vec::from_iter(repeats.iter().map(|&at| rows[at].start));
            let rest = self.cx.engine(signal).without(&part.packed.open()?, &firsts);
            let Some(rest) = rest else { return Ok(Vec::new()) };
            part.packed = Packed::plain(rest);
        }
        Ok(part.remove(&repeats))
    }

    /// Takes one turn and makes one record for all shares. If it fails, none has been answered.
    async fn store(&self, entry: &Entry, part: &mut Incoming) -> Result<()> {
        let turn = self.intake.turn(part).await?;
        let packed = Packed { bytes: take(&mut part.packed.bytes), ..part.packed };
        let contents = (packed, &part.shares[..], &part.pieces[..]);
        let Offered { shares, fates, mut durable } =
            entry.database.write_together(part.head.signal, contents, entry.bounds)?;
        // The first poll compresses the record, if it has changed.
        let first_poll = futures::poll!(&mut durable);
        drop(turn);
        part.taken_at = self.cx.now();
        let part = &*part;
        let before_arrival =
            Duration::from_millis(part.head.millis_waited.into()) + part.overdue_by;
        entry.database.note_waited(before_arrival + part.taken_at.saturating_sub(part.arrived_at));

        let mut decided = Vec::new();
        let mut checked = Vec::new();
        let mut further = Vec::new();
        for (((share, pieces), bytes), fate) in part.shares().zip(shares).zip(fates) {
            match fate {
                Fate::Decided(Ok(outcome)) if outcome.incomplete.is_empty() => {
                    decided.push((pieces, outcome));
                }
                Fate::Decided(Ok(outcome)) => {
                    let mut rest = part.alone(share, pieces, bytes);
                    further.extend(self.send_back(&mut rest, outcome).then_some(rest));
                }
                Fate::Decided(Err(error)) => self.answer_share(part, pieces, Err(error)),
                Fate::Checked(check) => checked.push((pieces, check)),
                Fate::Alone => further.push(part.alone(share, pieces, bytes)),
            }
        }
        let together = async {
            let logged = Logged::note(part);
            let durable = if let Poll::Ready(ended) = first_poll { ended } else { durable.await };
            for (pieces, outcome) in decided {
                self.answer_share(part, pieces, durable.clone().map(|()| outcome));
            }
            drop(logged);
            let finish = async |(pieces, check)| {
                let outcome = async { durable.clone().map(|()| check)?.await };
                self.answer_share(part, pieces, outcome.await);
            };
            if !checked.is_empty() {
                FuturesUnordered::from_iter(checked.into_iter().map(finish)).count().await;
            }
        };
        join(together, join_all(further.into_iter().map(|rest| self.store_alone(entry, rest))))
            .await;
        Ok(())
    }

    /// Answers at once the pieces of one share that must be sent again with more. Returns whether
    /// others are left.
    fn send_back(&self, part: &mut Incoming, mut outcome: Outcome) -> bool {
        let rest = outcome.rest.take();
        let outcomes = divide(&part.pieces, &outcome).enumerate();
        let lacking = outcomes.filter(|(_, outcome)| !outcome.incomplete.is_empty());
        let (positions, outcomes): (Vec<_>, Vec<_>) = lacking.unzip();
        let numbers = part.remove(&positions);
        self.answer(part, numbers.into_iter().zip(outcomes.into_iter().map(Ok)));
        let Some(rest) = rest else {
            self.refuse(part, &Error::Stale("a joined part could not be taken apart".into()));
            return false;
        };
        part.packed = Packed::plain(rest);
        !part.pieces.is_empty()
    }

    /// Stores one tenant's part, for which its table may have to read files.
    async fn store_alone(&self, entry: &Entry, mut part: Incoming) {
        loop {
            match self.offer(entry, &mut part).await {
                Ok(outcome) if !outcome.incomplete.is_empty() => {
                    if !self.send_back(&mut part, outcome) {
                        return;
                    }
                }
                outcome => return self.answer_share(&part, 0..part.pieces.len(), outcome),
            }
        }
    }

    async fn offer(&self, entry: &Entry, part: &mut Incoming) -> Result<Outcome> {
        let turn = self.intake.turn(part).await?;
        let packed = Packed { bytes: take(&mut part.packed.bytes), ..part.packed };
        let contents = (packed, &part.pieces[..]);
        let mut write = pin!(entry.database.write(part.head.signal, contents, entry.bounds));
        // One poll takes it as far as the log's queue, unless its table has to read files.
        let first = futures::poll!(&mut write);
        drop(turn);
        part.taken_at = self.cx.now();
        if let Poll::Ready(outcome) = first { outcome } else { write.await }
    }
}
