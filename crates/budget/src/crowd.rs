//! How much of a node's room the queries that are here take from one more: its *crowd*.
//!
//! Each counts once, again if it is of the same tenant, again if it has the same shape, and again if it has the same
//! text. So a flood of one kind stops early, and leaves room for every other kind.
//!
//! Brief queries count for less while many of their group have lately finished, since the node is then soon through them.
//!
//! A full node serves the smallest crowds. So a shape also has a *handicap*, if its queries cost more than the node's
//! others, or it takes much of the node. Few dear queries are then late in place of many cheap ones.

use std::{hash::BuildHasher, time::Duration};

use foldhash::{HashMap, fast::FixedState};
use serde::{Deserialize, Serialize};

use crate::{LATE, Rank};

/// How many times a query counts in the crowd of another with the same text.
pub(crate) const FULL_WEIGHT: usize = 4;
/// A shape's costs count for this long. So a full node still serves about one of its queries in this time.
pub(crate) const COSTS_KEPT: Duration = Duration::from_secs(1);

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
    /// It has used next to nothing here.
    Brief,
    Long,
    /// It was late when it came, and crowds only others that are. Else a backlog would keep new queries out.
    Late,
    /// A heavy query delays no cheap one, so it crowds only those of its shape.
    Heavy,
}

/// A query that takes up room.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Occupant {
    pub kind: Kind,
    pub stay: Stay,
}

/// A waiter is let in only if none fits that has an earlier standing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    Rule,
    InTime,
    Late,
}

impl Standing {
    pub const ALL: [Self; 3] = [Self::Rule, Self::InTime, Self::Late];

    pub fn of(rank: &Rank) -> Self {
        match rank.age {
            _ if rank.is_rule => Self::Rule,
            age if age < LATE => Self::InTime,
            _ => Self::Late,
        }
    }

    /// How a query counts when it comes.
    pub fn stay(self) -> Stay {
        if self == Self::Late { Stay::Late } else { Stay::Brief }
    }
}

/// A group's occupants, and its queries that have lately finished.
#[derive(Clone, Copy, Default, PartialEq)]
struct Counts {
    brief: usize,
    long: usize,
    late: usize,
    heavy: usize,
    /// Within the last [`crate::room::PACE`].
    finished: usize,
    costs: Costs,
    /// A shape's, as of the last change of its costs. So no other shape's queries move it in a line.
    handicap: usize,
}

impl Counts {
    /// As many brief queries as have finished count as `at_pace` long ones.
    fn load(self, at_pace: usize) -> usize {
        self.long + self.brief * at_pace / self.finished.max(at_pace)
    }
}

/// What a query has used.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    pub here: Duration,
    /// How many nodes have used about as much.
    pub workers: u32,
}

/// Of the queries that have finished within the last [`COSTS_KEPT`].
#[derive(Clone, Copy, Default, PartialEq)]
struct Costs {
    queries: usize,
    micros_here: usize,
    micros_everywhere: usize,
}

impl Costs {
    fn add(&mut self, Cost { here, workers }: Cost, change: isize) {
        let micros = change * here.as_micros() as isize;
        self.queries = self.queries.strict_add_signed(change);
        self.micros_here = self.micros_here.strict_add_signed(micros);
        self.micros_everywhere =
            self.micros_everywhere.strict_add_signed(micros * workers as isize);
    }

    fn mean(self) -> f64 {
        self.micros_everywhere as f64 / self.queries.max(1) as f64
    }

    /// The part of the room that a shape is denied. A quarter is for costing four times the mean, or more. A half is for
    /// having the whole node, so a flood of cheap queries has a larger handicap than the dearest of the others.
    fn handicap(self, all: Self) -> f64 {
        let dearness = (self.mean() / all.mean().max(1.0)).clamp(1.0, 4.0).log2() / 2.0;
        let share = self.micros_here as f64 / all.micros_here.max(1) as f64;
        (dearness / 4.0 + share / 2.0).min(0.5)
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

    /// What a query would find left, if all that are here were of its tenant and none of its shape.
    pub fn left(&self) -> usize {
        self.size.saturating_sub(2 * (self.of_all(true) + self.of_all(false)))
    }

    /// Whether the late queries here would fill the room, if they had one text.
    pub fn is_full_of_late(&self) -> bool {
        FULL_WEIGHT * self.counts(Group::all(false)).late >= self.size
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
                Stay::Late => &mut counts.late,
                Stay::Heavy => &mut counts.heavy,
            };
            *count = count.strict_add_signed(change);
        };
        self.change(kind, add);
    }

    pub fn count_finished(&mut self, kind: Kind, change: isize) {
        self.change(kind, |counts| counts.finished = counts.finished.strict_add_signed(change));
    }

    pub fn count_cost(&mut self, kind: Kind, cost: Cost, change: isize) {
        let add = |counts: &mut Counts| counts.costs.add(cost, change);
        let [_, all] = self.change_group(Group::all(kind.is_rule), add);
        let size = self.size as f64;
        self.change_shape(kind, |shape| {
            add(shape);
            shape.handicap = (size * shape.costs.handicap(all.costs)) as usize;
        });
    }

    /// Changes the counts of a text and of its shape.
    fn change(&mut self, kind: Kind, change: impl Fn(&mut Counts)) {
        let [text, ..] = kind.groups();
        self.change_group(text, &change);
        self.change_shape(kind, change);
    }

    /// Changes a shape's counts, and with them those of its tenant and of the node.
    fn change_shape(&mut self, kind: Kind, change: impl FnOnce(&mut Counts)) {
        let [_, shape, tenant, all] = kind.groups();
        let [before, after] = self.change_group(shape, change);
        let is_full = |counts| isize::from(self.is_full(counts));
        self.full_shapes.count(kind, is_full(after) - is_full(before));
        let [before, after] = [before, after].map(|counts| self.against_others(counts));
        for group in [tenant, all] {
            self.change_group(group, |sum| {
                sum.brief = sum.brief + after.brief - before.brief;
                sum.long = sum.long + after.long - before.long;
                sum.late = sum.late + after.late - before.late;
                sum.finished = sum.finished + after.finished - before.finished;
            });
        }
    }

    /// Gives the counts before and after.
    fn change_group(&mut self, group: Group, change: impl FnOnce(&mut Counts)) -> [Counts; 2] {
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
        let most = self.size.div_ceil(FULL_WEIGHT - 1);
        let long = shape.long.min(most);
        let brief = shape.brief.min(shape.finished.max(most) * (most - long) / most);
        let late = shape.late.min(most - long);
        Counts { brief, long, late, finished: shape.finished, ..Counts::default() }
    }

    fn is_full(&self, shape: Counts) -> bool {
        self.of_text(shape) + self.of_shape(shape) + 2 * self.of_many(shape) >= self.size
    }

    fn counts(&self, group: Group) -> Counts {
        #[cfg(test)]
        LOOKUPS.set(LOOKUPS.get() + 1);
        self.groups.get(&group).copied().unwrap_or_default()
    }

    fn of_text(&self, text: Counts) -> usize {
        text.load(self.size / 8) + 2 * text.heavy
    }

    fn of_shape(&self, shape: Counts) -> usize {
        self.of_text(shape) + shape.handicap
    }

    /// The part of a tenant or of the node. Together they fill the room at the node's pace.
    fn of_many(&self, counts: Counts) -> usize {
        counts.load(self.size / 2)
    }

    /// What the node's rules, or else its other queries, add to the crowd of one more.
    fn of_all(&self, is_rule: bool) -> usize {
        self.of_many(self.counts(Group::all(is_rule)))
    }

    /// What a group adds to the crowd of one more of its queries.
    pub fn part(&self, group: Group, standing: Standing) -> usize {
        let late = if standing == Standing::Late { self.counts(group).late } else { 0 };
        late + match group {
            Group { text: Some(_), .. } => self.of_text(self.counts(group)),
            Group { shape: Some(_), .. } => self.of_shape(self.counts(group)),
            Group { tenant: Some(_), .. } => self.of_many(self.counts(group)),
            // Rules run first, so nothing else crowds them, and they crowd all else as its own tenant would.
            Group { is_rule: true, .. } => self.of_all(true),
            Group { is_rule: false, .. } => 2 * self.of_all(true) + self.of_all(false),
        }
    }

    /// Whether a query is let in however many long ones of other shapes are here, since its own is cheaper than the rest
    /// and keeps pace. A flood of unlike dear queries, which have no handicap, would else keep it out.
    pub fn passes_the_long(&self, kind: Kind) -> bool {
        let [_, shape, tenant, all] = kind.groups().map(|group| self.counts(group));
        let of_brief = |counts| self.of_many(Counts { long: 0, ..counts });
        shape.costs.mean() < all.costs.mean()
            && shape.brief + shape.long + shape.heavy < shape.finished
            && self.of_shape(shape) + of_brief(tenant) + of_brief(all) < self.size
    }

    pub fn of(&self, kind: Kind, standing: Standing) -> usize {
        kind.groups().into_iter().map(|group| self.part(group, standing)).sum()
    }
}

#[cfg(test)]
thread_local! {
    /// How often this thread has looked at a group's counts.
    pub(crate) static LOOKUPS: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}
