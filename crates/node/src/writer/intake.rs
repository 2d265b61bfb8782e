//! A part's way to its database: it waits for memory, for the database, and for its tenant's turn on a core.
//!
//! Its request has been decoded, and other writers are storing the rest. So it is refused only at its
//! deadline. Meanwhile it holds its flow's credit, which keeps new requests undecoded at the gateway.

use std::{
    collections::BTreeMap,
    mem::{replace, take},
    ops::Range,
    pin::pin,
    sync::{Arc, Weak},
    task::Poll,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout_at},
};
use treering_context::Config;
use treering_core::{
    DatabaseId, Error, Result, Signal, Timestamp,
    budget::{Turns, Work},
};
use treering_database::Database;
use treering_engine::{Bounds, Outcome};
use treering_map::message::{PartHead, Piece};
use treering_wal::Packed;

use super::{Writer, inbox::Pending};

/// A part stops waiting this long before its deadline, since its slot would be too late. Its sender
/// then hears why.
const LEAST_TIME: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(25);
/// Parts that wait for room may hold this fraction of the memory for tables, on top of it.
const WAITING_FRACTION: u64 = 4;
const SEEDS: u64 = u64::MAX;
const CORES_PER_SEED_TURN: usize = 4;

/// Only the part at its front looks for room.
type Queue = tokio::sync::Mutex<()>;

pub(crate) struct Intake {
    pub turns: Turns,
    queues: Mutex<BTreeMap<(u64, Signal, DatabaseId), Weak<Queue>>>,
    waiting_bytes: Semaphore,
    /// A batch of seeds has its turn a hundred times as long as a usual part, so they get few at once.
    seed_turns: Semaphore,
}

/// A part, with the pieces that have no outcome yet.
pub(super) struct Incoming {
    pub head: PartHead,
    pub packed: Packed,
    pub pieces: Vec<Piece>,
    /// Of those pieces, in their message.
    pub numbers: Vec<u32>,
    pub deadline: Instant,
    pub pending: Pending,
    /// When its table last had a look at it.
    pub taken_at: Duration,
}

impl Incoming {
    /// Each piece's rows.
    fn rows(&self) -> impl Iterator<Item = Range<u32>> {
        self.pieces.iter().scan(0, |end, piece| Some(replace(end, *end + piece.rows)..*end))
    }

    /// Each piece's share of the part's outcome.
    fn shares(&self, all: &Outcome) -> impl Iterator<Item = Outcome> {
        self.rows().map(|rows| if self.pieces.len() > 1 { all.within(rows) } else { all.clone() })
    }

    /// Takes out the pieces at these rising positions, and returns their numbers.
    fn remove(&mut self, positions: &[usize]) -> Vec<u32> {
        let gone = positions.iter().map(|&at| self.numbers[at]).collect();
        let kept = (0..self.pieces.len()).filter(|at| positions.binary_search(at).is_err());
        (self.numbers, self.pieces) = kept.map(|at| (self.numbers[at], self.pieces[at])).unzip();
        gone
    }
}

impl Intake {
    pub fn new(config: &Config) -> Self {
        Self {
            turns: Turns::new(config.cores),
            queues: Mutex::default(),
            seed_turns: Semaphore::new(config.cores.div_ceil(CORES_PER_SEED_TURN)),
            waiting_bytes: Semaphore::new((config.memory_bytes / WAITING_FRACTION) as usize),
        }
    }

    /// Waits while `look` finds an overload.
    async fn room<T>(
        &self,
        head: &PartHead,
        until: Instant,
        look: impl Fn() -> Result<T>,
    ) -> Result<T> {
        let cause = match look() {
            Err(cause @ Error::Overloaded(_)) => cause,
            found => return found,
        };
        let wait = async {
            let _bytes = self.waiting_bytes.try_acquire_many(head.length.try_into().ok()?).ok()?;
            let queue = self.queue(head);
            let _front = queue.lock().await;
            loop {
                match look() {
                    Err(Error::Overloaded(_)) => sleep(LOOK_EVERY).await,
                    found => return Some(found),
                }
            }
        };
        Box::pin(timeout_at(until, wait)).await.ok().flatten().unwrap_or(Err(cause))
    }

    fn queue(&self, head: &PartHead) -> Arc<Queue> {
        let mut queues = self.queues.lock();
        let key = (head.tenant, head.signal, head.target.database);
        queues.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let queue = Arc::default();
            queues.retain(|_, queue| queue.strong_count() > 0);
            queues.insert(key, Arc::downgrade(&queue));
            queue
        })
    }
}

impl Writer {
    pub(super) async fn write(self: Arc<Self>, mut part: Incoming) {
        if let Err(error) = self.try_write(&mut part).await {
            if let Error::Overloaded(_) = error {
                self.cx.count(|counters| counters.overload_refusals += 1);
            }
            self.answer(&part, part.numbers.iter().map(|&number| (number, Err(error.clone()))));
        }
    }

    async fn try_write(self: &Arc<Self>, part: &mut Incoming) -> Result<()> {
        let head @ PartHead { signal, tenant, is_internal, .. } = part.head;
        let until = part.deadline - LEAST_TIME;
        let length = part.packed.plain_length();
        let admit = || self.shared.budget.admit(signal, is_internal, tenant, length, self.cx.now());
        let admitted = self.intake.room(&head, until, admit).await?;
        if head.is_backlog {
            self.shared.budget.note_backlog(&admitted, tenant, self.cx.now());
        }

        let closed = |_| Error::Unavailable("waited too long for a database to open".into());
        let (database, bounds) =
            timeout_at(part.deadline, self.ready(head)).await.map_err(closed)??;
        self.intake.room(&head, until, || database.check_room(signal, admitted.leeway)).await?;
        let _pass = database.pass(&head).await?;

        let repeats = self.remove_repeats(&database, part);
        // It shows that no other owner has taken over, and perhaps deleted what they repeat.
        let proof = (!repeats.is_empty()).then(|| database.barrier());
        let stored = self.store(&database, bounds, part).await;
        if let Some(proof) = proof {
            let outcome = proof.await.map(|()| Outcome::default());
            self.cx.count(|counters| counters.repeated_parts += repeats.len() as u64);
            self.answer(part, repeats.into_iter().map(|number| (number, outcome.clone())));
        }
        stored
    }

    fn remove_repeats(&self, database: &Database, part: &mut Incoming) -> Vec<u32> {
        let repeats = database.repeats_among(part.head.signal, &part.pieces);
        if repeats.is_empty() {
            return Vec::new();
        }
        if repeats.len() < part.pieces.len() {
            let rows = Vec::from_iter(part.rows());
            let engine = self.cx.engine(part.head.signal);
            let firsts = Vec::from_iter(repeats.iter().map(|&at| rows[at].start));
            let rest = part.packed.open().ok().and_then(|joined| engine.without(&joined, &firsts));
            let Some(rest) = rest else { return Vec::new() };
            part.packed = Packed::plain(rest);
        }
        part.remove(&repeats)
    }

    /// Pieces that must be sent again with more are answered at once, and the others go on without them.
    async fn store(&self, database: &Database, bounds: Bounds, part: &mut Incoming) -> Result<()> {
        while !part.pieces.is_empty() {
            let mut outcome = self.offer(database, bounds, part).await?;
            let rest = outcome.rest.take();
            if outcome.incomplete.is_empty() {
                self.answer(part, part.numbers.iter().copied().zip(part.shares(&outcome).map(Ok)));
                break;
            }
            let lacking =
                part.shares(&outcome).enumerate().filter(|share| !share.1.incomplete.is_empty());
            let (positions, outcomes): (Vec<_>, Vec<_>) = lacking.unzip();
            let numbers = part.remove(&positions);
            self.answer(part, numbers.into_iter().zip(outcomes.into_iter().map(Ok)));
            let unsplit = || Error::Stale("a joined part could not be taken apart".into());
            part.packed = Packed::plain(rest.ok_or_else(unsplit)?);
        }
        Ok(())
    }

    async fn offer(
        &self,
        database: &Database,
        bounds: Bounds,
        part: &mut Incoming,
    ) -> Result<Outcome> {
        let PartHead { signal, tenant, newest, .. } = part.head;
        // No sender waits for seeds, so they queue apart, as if they were another tenant's requests.
        let has_begun = newest > Timestamp::MIN;
        let tenant = if has_begun { tenant } else { SEEDS };
        let turn = async {
            let place = if has_begun { None } else { self.intake.seed_turns.acquire().await.ok() };
            (self.intake.turns.take(Work { tenant, kind: signal as usize, has_begun }).await, place)
        };
        let busy = || Error::Overloaded("overloaded: a writer's cores are busy".into());
        let turn = timeout_at(part.deadline - LEAST_TIME, turn).await.ok();
        let turn = turn.filter(|_| Instant::now() < part.deadline).ok_or_else(busy)?;
        let packed = Packed { bytes: take(&mut part.packed.bytes), ..part.packed };
        let mut write = pin!(database.write(signal, (packed, &part.pieces), bounds));
        // One poll takes it as far as the log's queue, unless its table has to read files.
        let first = futures::poll!(&mut write);
        drop(turn);
        part.taken_at = self.cx.now();
        if let Poll::Ready(outcome) = first { outcome } else { write.await }
    }
}
