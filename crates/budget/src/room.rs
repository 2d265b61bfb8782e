//! Whether this node has room for one more query, and which of those that wait gets it.
//!
//! Room is counted in queries that want a core or the link. One that only waits for another node or
//! for the store takes none, and room that is granted but not used is soon taken back.
//!
//! A query is let in at once while fewer of its shape are here than have lately finished, since the node
//! is then through them all within [`PACE`]. Only the others are *behind*, and make a *crowd*: each counts
//! once, again if it is of the same tenant, again if it has the same shape, and again if it has the same text.
//! A query whose shape is behind is let in while its crowd is smaller than the room. So a flood of one kind
//! stops early, and leaves room for every other kind. No cost is estimated.

use std::{
    collections::{BTreeMap, VecDeque, btree_map},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::{
    Rank,
    line::{Line, Turn, Wait, Waiter},
};

/// The queue of each shape may be this long. It must outlast a burst of writes, in which no query runs.
pub const PACE: Duration = Duration::from_millis(200);
/// How many times a query counts in the crowd of another with the same text.
const FULL_WEIGHT: usize = 4;
/// Tenants and texts are counted by their hash in this many cells. Two that share one only share their room.
const CELLS: usize = 1 << 12;
/// While every core has a query that could delay it, granted room is kept this long for a task that does not come, as when its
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
    /// A bit for each hash of the shapes that must ask all the same.
    pub crowded: u64,
    /// Whether the worker would stand in for another.
    pub has_spare: bool,
    /// How many queries wait for room at the worker.
    pub waiting: u32,
}

impl Credit {
    pub fn covers(&self, kind: Kind) -> bool {
        self.tasks > 0 && self.crowded & kind.shape.bit() == 0
    }
}

/// The groups in which a query is counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Kind {
    shape: Shape,
    text_cell: usize,
}

/// One tenant's queries that differ only in their values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Shape {
    is_rule: bool,
    tenant_cell: usize,
    hash: u64,
}

impl Shape {
    fn bit(self) -> u64 {
        1 << (self.hash % u64::from(u64::BITS))
    }
}

impl Kind {
    pub fn of(rank: &Rank) -> Self {
        let mix = |hash, part| BuildHasherDefault::<DefaultHasher>::new().hash_one((hash, part));
        let tenant = mix(rank.tenant, u32::from(rank.is_rule));
        let hash = mix(tenant, rank.topic.shape);
        Self {
            shape: Shape { is_rule: rank.is_rule, tenant_cell: tenant as usize % CELLS, hash },
            text_cell: mix(hash, rank.topic.text) as usize % CELLS,
        }
    }
}

/// The occupants of one shape or text.
#[derive(Clone, Copy, Default, PartialEq)]
struct Present {
    cheap: usize,
    heavy: usize,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct ShapeCounts {
    present: Present,
    /// Within the last [`PACE`].
    finished: usize,
}

impl ShapeCounts {
    fn keeps_pace(self) -> bool {
        self.present.cheap + self.present.heavy < self.finished
    }

    fn behind(self) -> usize {
        self.present.cheap.saturating_sub(self.finished)
    }
}

/// A query that takes up room.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Occupant {
    pub kind: Kind,
    /// A heavy query delays no cheap one, so it crowds only those of its shape.
    pub is_heavy: bool,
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
    shapes: BTreeMap<Shape, ShapeCounts>,
    texts: Box<[Present]>,
    /// The occupants that crowd other shapes: by tenant, those that are rules, and the others.
    tenants_behind: Box<[usize]>,
    rules_behind: usize,
    others_behind: usize,
    /// The occupants that are not heavy, with the room that is kept.
    cheap: usize,
    /// The queries that have ended within the last [`PACE`], oldest first.
    finished: VecDeque<(Instant, Shape)>,
    /// Each shape's waiters, if it has any. They are apart so that a flood's need not be looked at.
    lines: BTreeMap<Shape, Line>,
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
            shapes: BTreeMap::new(),
            texts: vec![Present::default(); CELLS].into(),
            tenants_behind: vec![0; CELLS].into(),
            rules_behind: 0,
            others_behind: 0,
            cheap: 0,
            finished: VecDeque::new(),
            lines: BTreeMap::new(),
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

    /// Notes that a query has ended, and was not stopped.
    pub fn finish(&mut self, kind: Kind, now: Instant) {
        self.finished.push_back((now, kind.shape));
        self.change(kind.shape, |counts| counts.finished += 1);
        self.has_eased = true;
    }

    fn count(&mut self, Occupant { kind, is_heavy }: Occupant, change: isize) {
        let add = |present: &mut Present| {
            let count = if is_heavy { &mut present.heavy } else { &mut present.cheap };
            *count = count.strict_add_signed(change);
        };
        add(&mut self.texts[kind.text_cell]);
        self.change(kind.shape, |counts| add(&mut counts.present));
        self.cheap = self.cheap.strict_add_signed(if is_heavy { 0 } else { change });
    }

    /// Changes a shape's counts, and with them the crowds of the other shapes.
    fn change(&mut self, shape: Shape, change: impl FnOnce(&mut ShapeCounts)) {
        // Credit and lapsed room can let in more of one shape than its crowd would. Those crowd no others.
        let most = self.size.div_ceil(FULL_WEIGHT - 1);
        let counts = self.shapes.entry(shape).or_default();
        let before = counts.behind().min(most);
        change(counts);
        let after = counts.behind().min(most);
        if *counts == ShapeCounts::default() {
            self.shapes.remove(&shape);
        }
        let all = if shape.is_rule { &mut self.rules_behind } else { &mut self.others_behind };
        for count in [all, &mut self.tenants_behind[shape.tenant_cell]] {
            *count = *count + after - before;
        }
    }

    fn fits(&self, kind: Kind) -> bool {
        let counts = self.shapes.get(&kind.shape).copied().unwrap_or_default();
        self.fits_beside(kind.shape, counts, self.texts[kind.text_cell])
    }

    /// Rules run first, so nothing else crowds them, and they crowd all else as its own tenant would.
    fn fits_beside(&self, shape: Shape, counts: ShapeCounts, text: Present) -> bool {
        let all = match shape.is_rule {
            true => self.rules_behind,
            false => 2 * self.rules_behind + self.others_behind,
        };
        // Against its own shape, a query counts in full even if it is not behind.
        let in_pace = counts.present.cheap - counts.behind();
        let alike = 2 * in_pace + counts.present.cheap + text.cheap;
        let heavy = 2 * (counts.present.heavy + text.heavy);
        let crowd = all + self.tenants_behind[shape.tenant_cell] + alike + heavy;
        counts.keeps_pace() || crowd < self.size
    }

    /// What a query would find that has the tenant of all that are here, and the text of all of its shape.
    pub fn credit(&self) -> Credit {
        let is_full = |&(&shape, &counts): &(&Shape, &ShapeCounts)| {
            !self.fits_beside(shape, counts, counts.present)
        };
        let full = self.shapes.iter().filter(is_full).map(|(shape, _)| shape);
        Credit {
            tasks: self.size.saturating_sub(2 * (self.rules_behind + self.others_behind)) as u32,
            crowded: full.chain(self.lines.keys()).fold(0, |bits, shape| bits | shape.bit()),
            has_spare: self.has_spare(),
            waiting: self.lines.values().map(Line::len).sum::<usize>() as u32,
        }
    }

    /// Whether [`Self::review`] has anything to wait for.
    pub fn is_at_rest(&self) -> bool {
        !self.has_line() && self.kept.is_empty()
    }

    /// Grants room at once, or else gives the grant to come. Dropping that leaves the line.
    pub fn ask(&mut self, rank: &Rank, wait: Wait, now: Instant) -> Option<oneshot::Receiver<()>> {
        let kind = Kind::of(rank);
        self.serve_line(now);
        if self.fits(kind) {
            self.keep(kind, now);
            return None;
        }
        let (grant, awaited) = oneshot::channel();
        let born = now.checked_sub(rank.age).unwrap_or(now);
        let line = self.lines.entry(kind.shape).or_insert_with(|| Line::new(rank.is_rule));
        line.join(wait, born, Waiter { text_cell: kind.text_cell, grant });
        Some(awaited)
    }

    /// Grants room for another node's task, but only if no query waits here and a core has none. The task costs more
    /// here than beside its caches, so in a cluster that is evenly busy none may move.
    pub fn spare(&mut self, rank: &Rank, now: Instant) -> bool {
        let kind = Kind::of(rank);
        let has_room = self.has_spare() && self.fits(kind);
        if has_room {
            self.keep(kind, now);
        }
        has_room
    }

    /// Whether no query waits for room, or for a core.
    pub fn has_spare(&self) -> bool {
        !self.has_line() && !self.is_busy()
    }

    fn has_line(&self) -> bool {
        !self.lines.is_empty()
    }

    /// Whether every core has a cheap query. Room that is only kept, as for a task that waits for another node, takes none.
    fn is_busy(&self) -> bool {
        self.cheap >= self.kept.len() + self.cores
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
        if !std::mem::take(&mut self.has_eased) {
            return;
        }
        while let Some((turn, shape)) = self.next_to_fit(now)
            && let btree_map::Entry::Occupied(mut line) = self.lines.entry(shape)
            && let Some(Waiter { text_cell, grant }) = line.get_mut().take(turn.ticket)
        {
            if line.get().is_empty() {
                line.remove();
            }
            self.keep(Kind { shape, text_cell }, now);
            self.grants.0.push(grant);
        }
    }

    fn next_to_fit(&self, now: Instant) -> Option<(Turn, Shape)> {
        let firsts = self.lines.iter().filter_map(|(&shape, line)| {
            let counts = self.shapes.get(&shape).copied().unwrap_or_default();
            let fits = |text| self.fits_beside(shape, counts, text);
            fits(Present::default()).then_some(())?;
            Some((line.next(|text_cell| fits(self.texts[text_cell]), now)?, shape))
        });
        firsts.min()
    }

    /// Takes back room that was not used, and forgets those that have left. Call it some hundred times a second.
    pub fn review(&mut self, now: Instant) {
        while let Some((_, shape)) = self.finished.pop_front_if(|(at, _)| now >= *at + PACE) {
            self.change(shape, |counts| counts.finished -= 1);
        }
        let is_busy = self.is_busy();
        let mut kept = std::mem::take(&mut self.kept);
        kept.retain(|&(since, kind)| {
            let is_busy = is_busy || self.shapes[&kind.shape].present.heavy >= self.cores;
            let is_kept = now < since + if is_busy { KEPT_WHILE_BUSY } else { KEPT_WHILE_IDLE };
            if !is_kept {
                self.leave(Occupant { kind, is_heavy: false });
            }
            is_kept
        });
        self.kept = kept;
        self.lines.retain(|_, line| {
            self.grants.0.extend(line.take_gone().map(|waiter| waiter.grant));
            !line.is_empty()
        });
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
            let fits = room.fits(kind);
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
        let covers = |rank| room.credit().covers(Kind::of(&rank));
        assert_eq!([covers(rank(1, 1, 99)), covers(rank(1, 2, 1))], [false, true]);
        assert_eq!(fill(room, false, |_| rank(1, 2, 1)), 10);
    }

    #[test]
    fn a_shape_may_queue_as_many_as_have_lately_finished_and_those_crowd_nobody() {
        let now = Instant::now();
        let room = &mut Room::new(4);
        let quick = rank(1, 1, 1);
        (0..100).for_each(|_| room.finish(Kind::of(&quick), now));
        assert_eq!(fill(room, false, |shape| rank(1, 2 + shape, 0)), 20);
        assert_eq!(fill(room, false, |_| quick), 100);

        let room = &mut Room::new(4);
        (0..100).for_each(|_| room.finish(Kind::of(&quick), now));
        (0..99).for_each(|_| room.enter(Occupant { kind: Kind::of(&quick), is_heavy: false }));
        assert_eq!(room.credit(), Credit { has_spare: false, ..Room::new(4).credit() });
        room.review(now + PACE);
        assert!(!room.credit().covers(Kind::of(&quick)));
    }

    #[test]
    fn heavy_queries_make_no_other_shape_keep_room_that_is_not_used() {
        let now = Instant::now();
        let room = &mut Room::new(4);
        fill(room, true, |_| rank(1, 1, 1));
        while room.ask(&rank(1, 2, 1), Wait::First, now).is_none() {}
        room.review(now + KEPT_WHILE_IDLE);
        assert_eq!(fill(room, false, |_| rank(1, 2, 1)), 10);
    }

    #[test]
    fn a_node_stands_in_until_its_cores_are_busy_however_many_such_tasks_wait_for_their_owner() {
        let now = Instant::now();
        let room = &mut Room::new(4);
        assert!((0..15).all(|shape| room.spare(&rank(1, shape, 1), now)));
        let room = &mut Room::new(4);
        for shape in 0..4 {
            assert!(room.credit().has_spare);
            room.enter(Occupant { kind: Kind::of(&rank(1, shape, 1)), is_heavy: false });
        }
        assert!(!room.credit().has_spare && !room.spare(&rank(1, 9, 1), now));
    }

    #[test]
    fn the_oldest_is_let_in_first_and_unused_room_is_taken_back() {
        let now = Instant::now();
        let room = &mut Room::new(1);
        let aged = |millis| Rank { age: Duration::from_millis(millis), ..rank(1, 1, 1) };
        fill(room, false, |_| aged(0));
        let [mut young, mut old] =
            [5, 50].map(|millis| room.ask(&aged(millis), Wait::First, now).unwrap());
        drop(room.ask(&aged(500), Wait::First, now));
        assert_eq!(room.credit().waiting, 3);
        assert!(!room.credit().covers(Kind::of(&aged(0))));
        assert!(!room.spare(&rank(2, 2, 2), now));

        room.leave(Occupant { kind: Kind::of(&aged(0)), is_heavy: false });
        room.grants(now).send();
        assert_eq!((old.try_recv().ok(), young.try_recv().ok()), (Some(()), None));
        room.review(now + KEPT_WHILE_BUSY);
        room.grants(now + KEPT_WHILE_BUSY).send();
        assert_eq!(young.try_recv(), Ok(()));
    }
}
