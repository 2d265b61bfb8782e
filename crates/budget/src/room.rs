//! Whether this node has room for one more query, and which of those that wait gets it.
//!
//! Room is counted in queries that want a core or the link. One that only waits for another node or
//! for the store takes none, and room that is granted but not used is soon taken back. A query is let in
//! while its [crowd](crate::crowd) is smaller than the room.
//!
//! Behind a backlog every query would be late. So those that are late already get only the room that the others
//! leave: only the excess is late, and once the load falls no new query is. `journal/one-index-of-waiters.md` has
//! the figures, and the orders that lost.

#[cfg(test)]
mod tests;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::{
    Rank,
    crowd::{COSTS_KEPT, Crowds, FULL_WEIGHT, ShapeFilter, Standing},
    line::{Line, Turn},
};
pub use crate::{
    crowd::{Cost, Kind, Occupant, Stay},
    line::Ticket,
};

/// A node's queue may be this long. It must outlast a burst of writes, in which no query runs.
pub const PACE: Duration = Duration::from_millis(200);
/// A query of this age is late.
pub const LATE: Duration = Duration::from_millis(500);
/// While every core has a query that could delay it, granted room is kept this long for a task that does not come, as when its
/// query waits for another worker. Else one free place would be granted to the whole line.
const KEPT_WHILE_BUSY: Duration = Duration::from_millis(300);
/// While a core has none, it is kept only for a round trip. So one slow worker makes no other stand idle.
const KEPT_WHILE_IDLE: Duration = Duration::from_millis(5);

/// What a worker tells a querier with each reply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credit {
    /// How many tasks the querier may send without asking.
    pub tasks: u32,
    /// A bit for each hash of the shapes that must ask all the same.
    pub crowded: u64,
    /// Whether queries that are late must ask too.
    pub has_backlog: bool,
    /// How many queries wait for room at the worker.
    pub waiting: u32,
}

impl Credit {
    pub fn covers(&self, rank: &Rank) -> bool {
        let joins_backlog = self.has_backlog && Standing::of(rank) == Standing::Late;
        self.tasks > 0 && !joins_backlog && !Kind::of(rank).is_among(self.crowded)
    }
}

/// Grants that are due. They wake tasks, and so are sent once no lock is held.
#[derive(Default)]
#[must_use]
pub struct Grants(Vec<oneshot::Sender<()>>);

impl Grants {
    pub fn send(self) {
        self.0.into_iter().for_each(|grant| _ = grant.send(()));
    }
}

struct Waiter {
    kind: Kind,
    standing: Standing,
    turn: Turn,
    grant: oneshot::Sender<()>,
}

/// Reads no clock, so that a simulation can drive it. No call costs more than the logarithm of the waiters.
pub struct Room {
    cores: usize,
    crowds: Crowds,
    /// The occupants that are not heavy, with the room that is kept.
    cheap: usize,
    /// The queries that have ended within the last [`PACE`], oldest first.
    finished: VecDeque<(Instant, Kind)>,
    /// Likewise within the last [`COSTS_KEPT`], with their costs.
    costs: VecDeque<(Instant, Kind, Cost)>,
    waiters: BTreeMap<Ticket, Waiter>,
    /// By standing.
    lines: [Line; 3],
    /// The waiters that are late once they are old enough.
    in_time: BTreeSet<Ticket>,
    /// The shapes with a waiter that is not late. Credit would let others pass it.
    awaited_shapes: ShapeFilter,
    /// Room that is granted and not yet used, by its kind and then oldest first.
    kept: BTreeMap<(Kind, u64), (Instant, Stay)>,
    last_number: u64,
    /// Whether a crowd may have shrunk since the line was last served.
    has_eased: bool,
    grants: Grants,
}

impl Room {
    /// Even queries of one text may be two for each core and two more, so that no core idles between them.
    pub fn new(cores: usize) -> Self {
        Self {
            cores,
            crowds: Crowds::new(FULL_WEIGHT * (2 * cores + 2)),
            cheap: 0,
            finished: VecDeque::new(),
            costs: VecDeque::new(),
            waiters: BTreeMap::new(),
            lines: Standing::ALL.map(Line::new),
            in_time: BTreeSet::new(),
            awaited_shapes: ShapeFilter::default(),
            kept: BTreeMap::new(),
            last_number: 0,
            has_eased: false,
            grants: Grants::default(),
        }
    }

    pub fn size(&self) -> usize {
        self.crowds.size()
    }

    pub fn enter(&mut self, occupant: Occupant) {
        self.count(occupant, 1);
    }

    pub fn leave(&mut self, occupant: Occupant) {
        self.count(occupant, -1);
        self.has_eased = true;
    }

    /// Notes that a query has ended, and was not stopped.
    pub fn finish(&mut self, kind: Kind, cost: Cost, now: Instant) {
        self.finished.push_back((now, kind));
        self.costs.push_back((now, kind, cost));
        self.crowds.count_finished(kind, 1);
        self.crowds.count_cost(kind, cost, 1);
        self.recount(kind);
        self.has_eased = true;
    }

    fn count(&mut self, occupant: Occupant, change: isize) {
        if occupant.stay != Stay::Heavy {
            self.cheap = self.cheap.strict_add_signed(change);
        }
        self.crowds.count(occupant, change);
        self.recount(occupant.kind);
    }

    fn recount(&mut self, kind: Kind) {
        self.lines.iter_mut().for_each(|line| line.recount(kind, &self.crowds));
    }

    fn fits(&self, kind: Kind, standing: Standing) -> bool {
        self.crowds.of(kind, standing) < self.size()
    }

    pub fn credit(&self) -> Credit {
        Credit {
            tasks: self.crowds.left() as u32,
            crowded: self.crowds.full_shapes() | self.awaited_shapes.bits(),
            has_backlog: self.do_late_wait() || self.crowds.is_full_of_late(),
            waiting: self.waiters.len() as u32,
        }
    }

    /// Whether [`Self::review`] has anything to wait for.
    pub fn is_at_rest(&self) -> bool {
        self.waiters.is_empty() && self.kept.is_empty()
    }

    /// Grants room at once, or else gives the grant to come. A waiter that leaves before that must [say so](Self::give_up).
    pub fn ask(&mut self, rank: &Rank, now: Instant) -> Option<(Ticket, oneshot::Receiver<()>)> {
        let kind = Kind::of(rank);
        let standing = Standing::of(rank);
        self.serve_lines(now);
        if self.fits(kind, standing)
            || standing != Standing::Late && self.crowds.passes_the_long(kind)
        {
            self.keep(Occupant { kind, stay: standing.stay() }, now);
            return None;
        }
        let (grant, awaited) = oneshot::channel();
        let born = now.checked_sub(rank.age).unwrap_or(now);
        let ticket = Ticket { born, number: self.next_number() };
        self.join(ticket, kind, standing, grant);
        Some((ticket, awaited))
    }

    /// Takes a waiter out of its line, if it is still there.
    pub fn give_up(&mut self, ticket: Ticket) {
        if let Some(waiter) = self.take(ticket) {
            self.grants.0.push(waiter.grant);
        }
    }

    fn join(&mut self, ticket: Ticket, kind: Kind, standing: Standing, grant: oneshot::Sender<()>) {
        // A line that is served in order makes nobody wait long, until it is too long for anybody to be in time.
        let turn = match standing {
            Standing::InTime if self.do_late_wait() => Turn::NewestFirst(Reverse(ticket)),
            // The oldest would be begun just as their clients leave.
            Standing::Late => Turn::NewestFirst(Reverse(ticket)),
            _ => Turn::OldestFirst(ticket),
        };
        if standing != Standing::Late {
            self.awaited_shapes.count(kind, 1);
        }
        if standing == Standing::InTime {
            self.in_time.insert(ticket);
        }
        self.lines[standing as usize].join(kind, turn, &self.crowds);
        self.waiters.insert(ticket, Waiter { kind, standing, turn, grant });
    }

    fn do_late_wait(&self) -> bool {
        !self.lines[Standing::Late as usize].is_empty()
    }

    fn take(&mut self, ticket: Ticket) -> Option<Waiter> {
        let waiter = self.waiters.remove(&ticket)?;
        if waiter.standing != Standing::Late {
            self.awaited_shapes.count(waiter.kind, -1);
        }
        self.in_time.remove(&ticket);
        self.lines[waiter.standing as usize].leave(waiter.kind, waiter.turn, &self.crowds);
        Some(waiter)
    }

    /// Whether no query waits for room, or for a core.
    pub fn has_spare(&self) -> bool {
        self.waiters.is_empty() && !self.is_busy()
    }

    /// Whether every core has a cheap query. Room that is only kept, as for a task that waits for another node, takes none.
    fn is_busy(&self) -> bool {
        self.cheap >= self.kept.len() + self.cores
    }

    fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    fn keep(&mut self, occupant: Occupant, now: Instant) {
        self.enter(occupant);
        let number = self.next_number();
        self.kept.insert((occupant.kind, number), (now, occupant.stay));
    }

    /// Notes that a task has come, and counts from now on as what it is.
    pub fn redeem(&mut self, kind: Kind) {
        let oldest = self.kept.extract_if((kind, 0)..=(kind, u64::MAX), |_, _| true).next();
        if let Some((_, (_, stay))) = oldest {
            self.leave(Occupant { kind, stay });
        }
    }

    /// Lets in those that now fit.
    fn serve_lines(&mut self, now: Instant) {
        if !std::mem::take(&mut self.has_eased) {
            return;
        }
        while let Some(ticket) = self.lines.iter().find_map(|line| line.next(&self.crowds)) {
            let Waiter { kind, standing, grant, .. } = self.take(ticket).expect("it is in a line");
            self.keep(Occupant { kind, stay: standing.stay() }, now);
            self.grants.0.push(grant);
        }
    }

    /// Takes back room that was not used, and notes who has become late. Call it some hundred times a second.
    pub fn review(&mut self, now: Instant) {
        while let Some((_, kind)) = self.finished.pop_front_if(|(at, _)| now >= *at + PACE) {
            self.crowds.count_finished(kind, -1);
            self.recount(kind);
        }
        while let Some((_, kind, cost)) =
            self.costs.pop_front_if(|(at, ..)| now >= *at + COSTS_KEPT)
        {
            self.crowds.count_cost(kind, cost, -1);
            self.recount(kind);
            self.has_eased = true;
        }
        let is_busy = self.is_busy();
        let lapsed = self.kept.extract_if(.., |&(kind, _), &mut (since, _)| {
            let is_busy = is_busy || self.crowds.heavy_of_shape(kind) >= self.cores;
            now >= since + if is_busy { KEPT_WHILE_BUSY } else { KEPT_WHILE_IDLE }
        });
        for ((kind, _), (_, stay)) in Vec::from_iter(lapsed) {
            self.leave(Occupant { kind, stay });
        }
        while let Some(&ticket) = self.in_time.first().filter(|oldest| now >= oldest.born + LATE) {
            let Waiter { kind, grant, .. } = self.take(ticket).expect("it is in a line");
            self.join(ticket, kind, Standing::Late, grant);
        }
    }

    /// Call it after any change.
    pub fn grants(&mut self, now: Instant) -> Grants {
        self.serve_lines(now);
        std::mem::take(&mut self.grants)
    }
}
