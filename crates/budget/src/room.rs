//! Whether this node has room for one more query, and which of those that wait gets it.
//!
//! Room is counted in queries that want a core or the link. One that only waits for another node or
//! for the store takes none, and room that is granted but not used is soon taken back.
//!
//! A query is let in while its *crowd* is smaller than the room. The crowd counts each query here once,
//! again if it is of the same tenant, again if it has the same shape, and again if it has the same text.
//! So a flood of one kind stops early, and leaves room for every other kind. No cost is estimated:
//! cheap queries are soon gone, and only dear ones make a crowd.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::Rank;

/// How many times a query counts in the crowd of another with the same text.
const FULL_WEIGHT: usize = 4;
/// Kinds of query are counted by their hash in this many cells. Two that share one only share their room.
const CELLS: usize = 1 << 12;
/// While every core has a query, granted room is kept this long for a task that does not come, as when its
/// query waits for another worker. Else one free place would be granted to the whole line.
const KEPT_WHILE_BUSY: Duration = Duration::from_millis(300);
/// While a core has none, it is kept only for a round trip. So one slow worker makes no other stand idle.
const KEPT_WHILE_IDLE: Duration = Duration::from_millis(5);

/// Hashes of what a query asks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topic {
    /// Of its text without the values in it, which the panels of one dashboard share across services.
    pub shape: u32,
    pub text: u32,
}

/// What a worker tells a querier with each reply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credit {
    /// How many tasks the querier may send without asking.
    pub tasks: u32,
    /// How many queries wait for room at the worker.
    pub waiting: u32,
}

/// The groups in which a query is counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Kind {
    is_rule: bool,
    /// The cells of its tenant, its shape and its text.
    cells: [u16; 3],
}

impl Kind {
    pub fn of(rank: &Rank) -> Self {
        let Topic { shape, text } = rank.topic;
        let mut hash = rank.tenant;
        let cells = [u32::from(rank.is_rule), shape, text].map(|part| {
            hash = BuildHasherDefault::<DefaultHasher>::new().hash_one((hash, part));
            (hash % CELLS as u64) as u16
        });
        Self { is_rule: rank.is_rule, cells }
    }
}

/// A query that takes up room.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Occupant {
    pub kind: Kind,
    /// A heavy query delays no cheap one, so it crowds only those of its shape.
    pub is_heavy: bool,
}

/// The order in which a query asks to be served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    OldestFirst,
    /// For a standing overload, in which some are refused anyway. The others then need not wait,
    /// and no backlog is left when it ends.
    NewestFirst,
}

/// By a query's arrival at its querier, so that all workers serve the same queries first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    OldestFirst(Instant),
    NewestFirst(Reverse<Instant>),
}

struct Waiter {
    kind: Kind,
    grant: oneshot::Sender<()>,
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

/// Reads no clock, so that a simulation can drive it.
pub struct Room {
    cores: usize,
    size: usize,
    cells: Box<[usize; CELLS]>,
    occupants: usize,
    /// The occupants that are not heavy, by whether they are rules and by their tenants' and shapes' cells.
    by_shape: BTreeMap<(bool, [u16; 2]), usize>,
    /// How many of those crowd other shapes.
    rules: usize,
    cheap: usize,
    /// Rules first, and then by [`Place`] and number.
    line: BTreeMap<(bool, Place, u64), Waiter>,
    last_number: u64,
    /// Room that is granted and not yet used, oldest first.
    kept: VecDeque<(Instant, Kind)>,
    /// Whether a query has left since the line was last served.
    has_eased: bool,
    grants: Grants,
}

impl Room {
    /// Even queries of one text may be two for each core and two more, so that no core idles between them.
    pub fn new(cores: usize) -> Self {
        Self {
            cores,
            size: FULL_WEIGHT * (2 * cores + 2),
            cells: Box::new([0; CELLS]),
            rules: 0,
            cheap: 0,
            occupants: 0,
            by_shape: BTreeMap::new(),
            line: BTreeMap::new(),
            last_number: 0,

            kept: VecDeque::new(),
            has_eased: false,
            grants: Grants::default(),
        }
    }

    pub fn size(&self) -> usize {
        self.size
    }

    pub fn enter(&mut self, occupant: Occupant) {
        self.count(occupant, 1);
    }

    pub fn leave(&mut self, occupant: Occupant) {
        self.count(occupant, -1);
        self.has_eased = true;
    }

    fn count(&mut self, Occupant { kind, is_heavy }: Occupant, change: isize) {
        let add = |count: &mut usize, change| *count = count.strict_add_signed(change);
        let [tenant, shape, text] = kind.cells;
        add(&mut self.occupants, change);
        for cell in [shape, text] {
            add(&mut self.cells[usize::from(cell)], if is_heavy { 2 * change } else { change });
        }
        if is_heavy {
            return;
        }
        let key = (kind.is_rule, [tenant, shape]);
        let before = self.by_shape.remove(&key).unwrap_or(0);
        let after = before.strict_add_signed(change);
        self.by_shape.extend((after > 0).then_some((key, after)));
        // Credit and lapsed room can let in more of one shape than its crowd would. Those crowd no others.
        if before.max(after) <= self.size.div_ceil(FULL_WEIGHT - 1) {
            add(&mut self.cells[usize::from(tenant)], change);
            add(if kind.is_rule { &mut self.rules } else { &mut self.cheap }, change);
        }
    }

    /// Rules run first, so nothing else crowds them, and they crowd all else as its own tenant would.
    fn crowd(&self, kind: Kind) -> usize {
        let all = if kind.is_rule { self.rules } else { 2 * self.rules + self.cheap };
        all + kind.cells.iter().map(|&cell| self.cells[usize::from(cell)]).sum::<usize>()
    }

    /// What a query of any kind would find.
    pub fn credit(&self) -> Credit {
        let free = self.size.saturating_sub(FULL_WEIGHT * self.occupants);
        let tasks = if self.line.is_empty() { free } else { 0 };
        Credit { tasks: tasks as u32, waiting: self.line.len() as u32 }
    }

    /// Whether [`Self::review`] has anything to wait for.
    pub fn is_at_rest(&self) -> bool {
        self.line.is_empty() && self.kept.is_empty()
    }

    /// Grants room at once, or else gives the grant to come. Dropping that leaves the line.
    pub fn ask(
        &mut self,
        rank: &Rank,
        order: Order,
        now: Instant,
    ) -> Option<oneshot::Receiver<()>> {
        let kind = Kind::of(rank);
        self.serve_line(now);
        if self.crowd(kind) < self.size {
            self.keep(kind, now);
            return None;
        }
        let (grant, awaited) = oneshot::channel();
        let born = now.checked_sub(rank.age).unwrap_or(now);
        self.last_number += 1;
        let place = match order {
            Order::OldestFirst => Place::OldestFirst(born),
            Order::NewestFirst => Place::NewestFirst(Reverse(born)),
        };
        self.line.insert((!rank.is_rule, place, self.last_number), Waiter { kind, grant });
        Some(awaited)
    }

    /// Grants room for another node's task, but only if no query waits here. The task costs more here than
    /// beside its caches, so in a cluster that is evenly busy none may move.
    pub fn spare(&mut self, rank: &Rank, now: Instant) -> bool {
        let kind = Kind::of(rank);
        let has_room = self.line.is_empty() && self.crowd(kind) < self.size;
        if has_room {
            self.keep(kind, now);
        }
        has_room
    }

    fn keep(&mut self, kind: Kind, now: Instant) {
        self.enter(Occupant { kind, is_heavy: false });
        self.kept.push_back((now, kind));
    }

    /// Notes that a task has come, and counts from now on as what it is.
    pub fn redeem(&mut self, kind: Kind) {
        if let Some(position) = self.kept.iter().position(|&(_, kept)| kept == kind) {
            self.kept.remove(position);
            self.leave(Occupant { kind, is_heavy: false });
        }
    }

    /// Lets in those that now fit. One that does not is passed only by queries with a smaller crowd.
    fn serve_line(&mut self, now: Instant) {
        if !std::mem::take(&mut self.has_eased) || self.line.is_empty() {
            return;
        }
        let mut line = std::mem::take(&mut self.line);
        let served = line.extract_if(.., |_, waiter| {
            let fits = self.crowd(waiter.kind) < self.size;
            if fits && !waiter.grant.is_closed() {
                self.keep(waiter.kind, now);
            }
            fits
        });
        let served = Vec::from_iter(served.map(|(_, waiter)| waiter.grant));
        self.grants.0.extend(served);
        self.line = line;
    }

    /// Takes back room that was not used, and forgets those that have left. Call it some hundred times a second.
    pub fn review(&mut self, now: Instant) {
        let is_busy = self.occupants >= self.kept.len() + self.cores;
        let kept_for = if is_busy { KEPT_WHILE_BUSY } else { KEPT_WHILE_IDLE };
        while let Some((_, kind)) = self.kept.pop_front_if(|(since, _)| now >= *since + kept_for) {
            self.leave(Occupant { kind, is_heavy: false });
        }
        let gone = self.line.extract_if(.., |_, waiter| waiter.grant.is_closed());
        self.grants.0.extend(gone.map(|(_, waiter)| waiter.grant));
    }

    /// Call it after any change.
    pub fn grants(&mut self, now: Instant) -> Grants {
        self.serve_line(now);
        std::mem::take(&mut self.grants)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rank(tenant: u64, shape: u32, text: u32) -> Rank {
        Rank { tenant, topic: Topic { shape, text }, ..Rank::default() }
    }

    /// How many more of these queries are let in at once. They stay.
    fn fill(room: &mut Room, is_heavy: bool, rank_of: impl Fn(u32) -> Rank) -> usize {
        let enters = |&number: &u32| {
            let kind = Kind::of(&rank_of(number));
            let fits = room.crowd(kind) < room.size;
            if fits {
                room.enter(Occupant { kind, is_heavy });
            }
            fits
        };
        (0..1000).take_while(enters).count()
    }

    #[test]
    fn a_flood_leaves_room_for_other_texts_shapes_and_tenants_and_for_rules() {
        let room = &mut Room::new(4);
        assert_eq!(fill(room, false, |_| rank(1, 1, 1)), 10);
        assert_eq!(fill(room, false, |text| rank(1, 1, 2 + text)), 4);
        assert_eq!(fill(room, false, |shape| rank(1, 2 + shape, 0)), 6);
        assert_eq!(fill(room, false, |shape| rank(2, shape, 0)), 10);
        assert_eq!(fill(room, false, |tenant| rank(u64::from(tenant) + 3, 0, 0)), 10);
        assert_eq!(fill(room, false, |_| Rank { is_rule: true, ..rank(1, 1, 1) }), 10);
    }

    #[test]
    fn so_does_one_that_has_overshot_its_room() {
        let room = &mut Room::new(4);
        let occupant = Occupant { kind: Kind::of(&rank(1, 1, 1)), is_heavy: false };
        (0..100).for_each(|_| room.enter(occupant));
        assert_eq!(fill(room, false, |text| rank(1, 1, text)), 0);
        assert_eq!(fill(room, false, |_| rank(1, 2, 1)), 3);
    }

    #[test]
    fn heavy_queries_keep_out_only_their_like() {
        let room = &mut Room::new(4);
        assert_eq!(fill(room, true, |_| rank(1, 1, 1)), 10);
        assert_eq!(fill(room, true, |text| rank(1, 1, 2 + text)), 10);
        assert_eq!(room.credit().tasks, 0);
        assert_eq!(fill(room, false, |_| rank(1, 2, 1)), 10);
    }

    #[test]
    fn the_oldest_is_let_in_first_and_unused_room_is_taken_back() {
        let now = Instant::now();
        let room = &mut Room::new(1);
        let aged = |millis| Rank { age: Duration::from_millis(millis), ..rank(1, 1, 1) };
        fill(room, false, |_| aged(0));
        let [mut young, mut old] =
            [5, 50].map(|millis| room.ask(&aged(millis), Order::OldestFirst, now).unwrap());
        drop(room.ask(&aged(500), Order::OldestFirst, now));
        assert_eq!(room.credit(), Credit { tasks: 0, waiting: 3 });
        assert!(!room.spare(&rank(2, 2, 2), now));

        room.leave(Occupant { kind: Kind::of(&aged(0)), is_heavy: false });
        room.grants(now).send();
        assert_eq!((old.try_recv().ok(), young.try_recv().ok()), (Some(()), None));
        room.review(now + KEPT_WHILE_BUSY);
        room.grants(now + KEPT_WHILE_BUSY).send();
        assert_eq!(young.try_recv(), Ok(()));
    }
}
