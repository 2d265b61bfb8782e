//! How much of a node's room the queries that are here take from one more: its *crowd*.
//!
//! Each counts once, again if it is of the same tenant, again if it has the same shape, and again if it has the same
//! text. So a flood of one kind stops early, and leaves room for every other kind.
//!
//! No cost is estimated. Instead, queries count for less while many like them have lately finished, since the node is
//! then soon through them. Those of a shape that *keeps pace*, with fewer here than have finished, crowd nobody. Of the
//! others, which are *behind*, the brief ones count by the pace of their tenant and of the node.

use std::hash::BuildHasher;

use foldhash::{HashMap, fast::FixedState};
use serde::{Deserialize, Serialize};

use crate::Rank;

/// How many times a query counts in the crowd of another with the same text.
pub(crate) const FULL_WEIGHT: usize = 4;

/// Hashes of what a query asks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Topic {
    /// Of its text without the values in it, which the panels of one dashboard share across services.
    pub shape: u32,
    pub text: u32,
}

/// What decides the groups in which a query is counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Kind {
    pub(crate) is_rule: bool,
    tenant: u64,
    topic: Topic,
}

/// Queries that are alike in all that is given here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Group {
    is_rule: bool,
    tenant: Option<u64>,
    shape: Option<u32>,
    text: Option<u32>,
}

impl Group {
    /// All rules, or all other queries.
    pub const fn all(is_rule: bool) -> Self {
        Self { is_rule, tenant: None, shape: None, text: None }
    }
}

impl Kind {
    pub fn of(rank: &Rank) -> Self {
        Self { is_rule: rank.is_rule, tenant: rank.tenant, topic: rank.topic }
    }

    /// The groups of its text, its shape, its tenant and the node, each of which is a part of the next.
    pub(crate) fn groups(self) -> [Group; 4] {
        let all = Group::all(self.is_rule);
        let tenant = Group { tenant: Some(self.tenant), ..all };
        let shape = Group { shape: Some(self.topic.shape), ..tenant };
        [Group { text: Some(self.topic.text), ..shape }, shape, tenant, all]
    }

    /// Its shape's place in a [`ShapeFilter`].
    fn cell(self) -> usize {
        let [_, shape, ..] = self.groups();
        FixedState::default().hash_one(shape) as usize % ShapeFilter::CELLS
    }

    pub(crate) fn is_among(self, shape_bits: u64) -> bool {
        shape_bits >> self.cell() & 1 == 1
    }
}

/// A set of shapes that fits in a reply. Two that share a bit only ask for room more often.
pub(crate) struct ShapeFilter([usize; Self::CELLS]);

impl Default for ShapeFilter {
    fn default() -> Self {
        Self([0; Self::CELLS])
    }
}

impl ShapeFilter {
    const CELLS: usize = u64::BITS as usize;

    pub fn count(&mut self, kind: Kind, change: isize) {
        let count = &mut self.0[kind.cell()];
        *count = count.strict_add_signed(change);
    }

    pub fn bits(&self) -> u64 {
        self.0.iter().rev().fold(0, |bits, &count| bits << 1 | u64::from(count > 0))
    }
}

/// How a query that is here counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stay {
    /// It has used next to nothing here, and can still be in time.
    Brief,
    Long,
    /// A heavy query delays no cheap one, so it crowds only those of its shape.
    Heavy,
}

/// A query that takes up room.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Occupant {
    pub kind: Kind,
    pub stay: Stay,
}

/// Whether a shape that keeps pace lets a query in whatever its crowd.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pace {
    Counts,
    IsIgnored,
}

/// A group's occupants. A tenant and the node count only those that are behind.
#[derive(Clone, Copy, Default, PartialEq)]
struct Counts {
    brief: usize,
    long: usize,
    heavy: usize,
    /// Within the last [`crate::room::PACE`].
    finished: usize,
}

impl Counts {
    fn cheap(self) -> usize {
        self.brief + self.long
    }

    fn keeps_pace(self) -> bool {
        self.cheap() + self.heavy < self.finished
    }

    fn behind(self) -> usize {
        self.cheap().saturating_sub(self.finished)
    }

    fn crowd_of_text(self) -> usize {
        self.cheap() + 2 * self.heavy
    }

    /// Against its own shape, a query counts for the tenant and the node even if it is not behind.
    fn crowd_of_shape(self) -> usize {
        self.crowd_of_text() + 2 * (self.cheap() - self.behind())
    }
}

pub(crate) struct Crowds {
    /// A query fits while its crowd is smaller.
    size: usize,
    groups: HashMap<Group, Counts>,
    /// The shapes that would fill the room by themselves, if all of their queries had one text.
    full_shapes: ShapeFilter,
}

impl Crowds {
    pub fn new(size: usize) -> Self {
        Self { size, groups: HashMap::default(), full_shapes: ShapeFilter::default() }
    }

    pub fn size(&self) -> usize {
        self.size
    }

    pub fn full_shapes(&self) -> u64 {
        self.full_shapes.bits()
    }

    pub fn heavy_of_shape(&self, kind: Kind) -> usize {
        let [_, shape, ..] = kind.groups();
        self.counts(shape).heavy
    }

    pub fn count(&mut self, Occupant { kind, stay }: Occupant, change: isize) {
        let add = |counts: &mut Counts| {
            let count = match stay {
                Stay::Brief => &mut counts.brief,
                Stay::Long => &mut counts.long,
                Stay::Heavy => &mut counts.heavy,
            };
            *count = count.strict_add_signed(change);
        };
        let [text, ..] = kind.groups();
        self.change(text, add);
        self.change_shape(kind, add);
    }

    pub fn count_finished(&mut self, kind: Kind, change: isize) {
        let add = |counts: &mut Counts| counts.finished = counts.finished.strict_add_signed(change);
        self.change_shape(kind, add);
    }

    /// Changes a shape's counts, and with them those of its tenant and of the node.
    fn change_shape(&mut self, kind: Kind, change: impl FnOnce(&mut Counts)) {
        let [_, shape, tenant, all] = kind.groups();
        let [before, after] = self.change(shape, change);
        let is_full = |counts| isize::from(self.is_full(counts));
        self.full_shapes.count(kind, is_full(after) - is_full(before));
        let [before, after] = [before, after].map(|counts| self.against_others(counts));
        if before == after {
            return;
        }
        for group in [tenant, all] {
            self.change(group, |sum| {
                sum.brief = sum.brief + after.brief - before.brief;
                sum.long = sum.long + after.long - before.long;
                sum.finished = sum.finished + after.finished - before.finished;
            });
        }
    }

    /// Gives the counts before and after.
    fn change(&mut self, group: Group, change: impl FnOnce(&mut Counts)) -> [Counts; 2] {
        let counts = self.groups.entry(group).or_default();
        let before = *counts;
        change(counts);
        let after = *counts;
        if after == Counts::default() {
            self.groups.remove(&group);
        }
        [before, after]
    }

    /// Credit and lapsed room can let in more of one shape than its crowd would. Those crowd no others.
    fn against_others(&self, shape: Counts) -> Counts {
        let behind = shape.behind().min(self.size.div_ceil(FULL_WEIGHT - 1));
        let long = behind.min(shape.long);
        Counts { brief: behind - long, long, heavy: 0, finished: shape.finished }
    }

    fn is_full(&self, shape: Counts) -> bool {
        let crowd = shape.crowd_of_text() + shape.crowd_of_shape() + 2 * shape.behind();
        !shape.keeps_pace() && crowd >= self.size
    }

    fn counts(&self, group: Group) -> Counts {
        #[cfg(test)]
        LOOKUPS.set(LOOKUPS.get() + 1);
        self.groups.get(&group).copied().unwrap_or_default()
    }

    /// What a tenant or the node adds to a crowd. As many brief queries as it has lately finished are half of the room.
    pub fn behind_in(&self, group: Group) -> usize {
        let Counts { brief, long, finished, .. } = self.counts(group);
        let half = self.size / 2;
        long + brief * half / finished.max(half)
    }

    /// Adds a group's part to the `crowd` that a query has in the smaller groups. `None` lets it in whatever else is here.
    pub fn add(&self, group: Group, crowd: Option<usize>, pace: Pace) -> Option<usize> {
        let part = match group {
            Group { text: Some(_), .. } => self.counts(group).crowd_of_text(),
            Group { shape: Some(_), .. } => match self.counts(group) {
                counts if pace == Pace::Counts && counts.keeps_pace() => return None,
                counts => counts.crowd_of_shape(),
            },
            // Rules run first, so nothing else crowds them, and they crowd all else as its own tenant would.
            Group { tenant: None, is_rule: false, .. } => {
                2 * self.behind_in(Group::all(true)) + self.behind_in(group)
            }
            _ => self.behind_in(group),
        };
        Some(crowd? + part)
    }

    pub fn of(&self, kind: Kind, pace: Pace) -> Option<usize> {
        kind.groups().into_iter().try_fold(0, |crowd, group| self.add(group, Some(crowd), pace))
    }

    pub fn has_room_beside(&self, crowd: Option<usize>) -> bool {
        crowd.is_none_or(|crowd| crowd < self.size)
    }
}

#[cfg(test)]
thread_local! {
    /// How often this thread has looked at a group's counts.
    pub(crate) static LOOKUPS: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}
