//! How a follower knows that it has all that was acknowledged before a task began.
//!
//! It asks the owner for its position, and waits until it has applied that. The position comes with the
//! database's [`Changes`], so one call serves a task's surveys and its reads, and those of every task that had
//! come when the call left.
//!
//! Tasks share their runs and scans, so a read needs a position for *every* task that has begun on its keys. It
//! must also have all that any survey here has seen, since a kept result gets that survey's stamp. So each of
//! those events *outdates* the position at hand, unless it rests on that position itself.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use futures::future::join_all;
use parking_lot::Mutex;
use treering_context::{Lane, rounds::Rounds, within};
use treering_core::{Changes, DatabaseId, Error, Result, Signal, wire};
use treering_database::{Announcement, Follower, Shown};
use treering_map::{
    Holding,
    message::{Request, Target},
    safeguard::{self, Safeguard},
    timers::CALL_TIMEOUT,
};

use crate::writer::{QUESTION_PACE, Writer};

/// An owner's answer.
#[derive(Clone)]
struct Position {
    /// The follower's count of events when it asked.
    events: u64,
    /// That of the map on which it asked. A later map may no longer hide what the owner has purged since.
    generation: u64,
    /// What to [reach](Follower::reach).
    count: u64,
    /// By signal. They mark nothing as shown that the follower lacks at that count.
    changes: Arc<[Changes; 3]>,
}

/// One follower's calls for its owner's position.
struct Asker {
    follower: Arc<Follower>,
    calls: Rounds<Result<Position>>,
    /// Counts the tasks that have come, and the surveys that the owner has answered.
    events: AtomicU64,
    /// A position that was asked for before this event is outdated.
    owed: AtomicU64,
    /// The latest that a table has reached.
    at_hand: Mutex<Option<Position>>,
}

/// Whether a follower can answer a task.
#[derive(Clone, Copy, PartialEq)]
enum Readiness {
    Ready,
    Behind,
}

pub(crate) struct Positions {
    writer: Arc<Writer>,
    /// Only for the followers that have been read, and still run.
    askers: Arc<Mutex<BTreeMap<DatabaseId, Arc<Asker>>>>,
}

impl Asker {
    fn note_event(&self) -> u64 {
        self.events.fetch_add(1, SeqCst) + 1
    }

    fn owe(&self, event: u64) {
        if safeguard::holds(Safeguard::PositionAfterTask) {
            self.owed.fetch_max(event, SeqCst);
        }
    }

    /// A position that is asked for after this call.
    async fn next(&self) -> Option<Position> {
        self.follower.is_warm().then_some(())?;
        self.follower.stopping().run_until_cancelled(self.calls.next()).await?.ok()
    }

    /// A position that no event has outdated, for a read on the map of this `generation`.
    async fn current(&self, generation: u64) -> Option<Position> {
        let owed = self.owed.load(SeqCst);
        let serves = |it: &Position| it.events >= owed && it.generation >= generation;
        let at_hand = self.at_hand.lock().clone().filter(serves);
        match at_hand {
            Some(position) => Some(position),
            None => self.next().await,
        }
    }

    /// Runs `look` once the table has reached the position, which all later reads must then reach too.
    async fn reach<T, F: Future<Output = T>>(
        &self,
        signal: Signal,
        position: &Position,
        look: impl FnOnce(Shown) -> F,
    ) -> Option<T> {
        let seen = self.follower.reach((signal, position.count), look).await?;
        let mut at_hand = self.at_hand.lock();
        let known = at_hand.get_or_insert_with(|| position.clone());
        // Calls overlap, so the one that left later may have been answered first.
        let count = known.count.max(position.count);
        if (position.events, position.generation) > (known.events, known.generation) {
            *known = position.clone();
        }
        known.count = count;
        Some(seen)
    }

    async fn begin_task(&self, signal: Signal) -> Readiness {
        let event = self.note_event();
        let reached = async { self.reach(signal, &self.next().await?, async |_| ()).await }.await;
        self.owe(event);
        // One that has stopped is being promoted, and its node will answer as the owner.
        match reached.is_some() || self.follower.is_stopped() {
            true => Readiness::Ready,
            false => Readiness::Behind,
        }
    }
}

impl Positions {
    pub fn new(writer: Arc<Writer>) -> Self {
        Self { writer, askers: Arc::default() }
    }

    /// Makes the next read of a follower ask for a new position.
    pub fn outdate(&self, is_affected: impl Fn(DatabaseId) -> bool) {
        for (_, asker) in self.askers.lock().iter().filter(|(id, _)| is_affected(**id)) {
            asker.owe(asker.note_event());
        }
    }

    /// Notes that a task has come which reads these databases, once their followers here have all that it
    /// must see. Until then it makes no other task's reads wait. Returns whether none of them is behind.
    pub async fn begin_task(&self, databases: &[DatabaseId], signal: Signal) -> bool {
        let askers = Vec::from_iter(databases.iter().filter_map(|&id| self.asker(id)));
        let begun = join_all(askers.iter().map(|asker| asker.begin_task(signal))).await;
        !begun.contains(&Readiness::Behind)
    }

    /// Runs `look` on a table that has all that this node's tasks and surveys require. Gives `None` unless
    /// this node follows the database, and keeps up.
    pub async fn look<T, F: Future<Output = T>>(
        &self,
        (id, signal): (DatabaseId, Signal),
        look: impl FnOnce(Shown) -> F,
    ) -> Option<T> {
        let cx = &self.writer.cx;
        let asker = self.asker(id)?;
        let position = asker.current(cx.view.map().generation).await?;
        let seen = asker.reach(signal, &position, look).await?;
        cx.count(|counters| counters.follower_reads += 1);
        Some(seen)
    }

    /// Marks all that this node's tasks must see, and nothing as shown that a later read could lack.
    pub async fn changes(&self, id: DatabaseId, signal: Signal) -> Option<Changes> {
        let asker = self.asker(id)?;
        let position = asker.current(self.writer.cx.view.map().generation).await?;
        asker.reach(signal, &position, async |_| ()).await?;
        Some(position.changes[signal as usize].clone())
    }

    fn asker(&self, id: DatabaseId) -> Option<Arc<Asker>> {
        let follower = self.writer.followers.get(id).filter(|follower| !follower.is_stopped())?;
        let mut askers = self.askers.lock();
        // A follower is stopped before another takes its place.
        if let Some(asker) = askers.get(&id).filter(|asker| !asker.follower.is_stopped()) {
            return Some(asker.clone());
        }
        let (calls, events, owed, at_hand) = Default::default();
        let asker = Arc::new(Asker { follower, calls, events, owed, at_hand });
        askers.insert(id, asker.clone());
        drop(askers);
        let asking = keep_asking(self.writer.clone(), id, asker.clone());
        let askers = self.askers.clone();
        self.writer.cx.spawn(Lane::Ingest, async move {
            asking.await;
            let is_stopped = |_: &_, asker: &mut Arc<Asker>| asker.follower.is_stopped();
            let stopped = Vec::from_iter(askers.lock().extract_if(.., is_stopped));
            // Freeing tables takes a while, so it comes after the lock.
            drop(stopped);
        });
        Some(asker)
    }
}

/// Ends once the follower has stopped.
async fn keep_asking(writer: Arc<Writer>, id: DatabaseId, asker: Arc<Asker>) {
    let asking = asker.calls.keep_running(QUESTION_PACE, || ask(&writer, id, &asker));
    asker.follower.stopping().run_until_cancelled(asking).await;
}

/// The owner answers once it knows that it had not been replaced when the call left. A standby sends its
/// word along, which is mostly all that the owner needs for that.
async fn ask(writer: &Arc<Writer>, database: DatabaseId, asker: &Asker) -> Result<Position> {
    let cx = &writer.cx;
    let events = asker.events.load(SeqCst);
    let map = cx.view.map();
    let known = map.holding(database);
    let ownerless = || Error::Stale(format!("{database} has no owner"));
    let owner = cx.view.owner(database).ok_or_else(ownerless)?;
    let address = map.address(owner.member).ok_or_else(ownerless)?;
    let target = Target { database, token: owner.token };
    let standby = known.and_then(Holding::standby).filter(|standby| standby.member == cx.id);
    let lease = Vec::from_iter(standby.map(|standby| Target { database, token: standby.token }));
    let word = writer.vouch(lease).await.first().map(|lease| lease.token);
    let request = Request::Position { target, known, word };
    let call = cx.exchange::<()>(address, &request, Some(wire::encode(&asker.follower.heard())));
    let ((), reply) = tokio::select! {
        biased;
        reply = within(CALL_TIMEOUT, "an owner's position", call) => reply??,
        () = cx.view.until_replaced(target) => return Err(target.moved()),
    };
    let (changes, news) = wire::decode::<([Changes; 3], Announcement)>(&reply)?;
    let count = asker.follower.hear(news);
    Ok(Position { events, generation: map.generation, count, changes: changes.into() })
}
