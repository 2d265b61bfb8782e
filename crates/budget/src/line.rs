//! The queries of one standing that wait for room at a node, in one ordered index.
//!
//! The waiter with the smallest crowd is first, so if that does not fit, none does. A crowd is a sum over groups that
//! lie inside each other. So each group is listed in the next larger one by its own first waiter, and a change of
//! counts moves three entries, however many queries, shapes or tenants wait.

use std::{cmp::Reverse, collections::BTreeSet, time::Instant};

use foldhash::HashMap;

use crate::crowd::{Crowds, Group, Kind, Standing};

/// Names a waiter. Tickets are ordered by age, oldest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    /// When it came to its querier, so that all workers serve the same queries first.
    pub(crate) born: Instant,
    pub(crate) number: u64,
}

/// Orders the waiters whose crowds are equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Turn {
    NewestFirst(Reverse<Ticket>),
    OldestFirst(Ticket),
}

impl Turn {
    pub fn ticket(self) -> Ticket {
        let (Self::NewestFirst(Reverse(ticket)) | Self::OldestFirst(ticket)) = self;
        ticket
    }
}

/// A waiter, with its crowd in the groups that are smaller than the one in which it is listed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    crowd: usize,
    turn: Turn,
}

pub(crate) struct Line {
    standing: Standing,
    /// Every waiter under its text, and each group's first under the next larger group.
    index: BTreeSet<(Group, Option<Entry>)>,
    /// How each group that has a waiter is listed under the next larger one.
    listed: HashMap<Group, Entry>,
}

impl Line {
    pub fn new(standing: Standing) -> Self {
        Self { standing, index: BTreeSet::new(), listed: HashMap::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.index.is_empty()
    }

    pub fn join(&mut self, kind: Kind, turn: Turn, crowds: &Crowds) {
        assert!(self.index.insert(under_text(kind, turn)), "a waiter joins once");
        self.relist(kind, crowds);
    }

    pub fn leave(&mut self, kind: Kind, turn: Turn, crowds: &Crowds) {
        assert!(self.index.remove(&under_text(kind, turn)), "only a waiter leaves");
        self.relist(kind, crowds);
    }

    /// Call it whenever the counts of a kind's groups have changed.
    pub fn recount(&mut self, kind: Kind, crowds: &Crowds) {
        let [.., tenant, _] = kind.groups();
        if self.listed.contains_key(&tenant) {
            self.relist(kind, crowds);
        }
    }

    /// The first waiter, if it fits.
    pub fn next(&self, crowds: &Crowds) -> Option<Ticket> {
        let first = self.first_of(Group::all(self.standing == Standing::Rule), crowds)?;
        (first.crowd < crowds.size()).then_some(first.turn.ticket())
    }

    /// A group's first waiter, with its crowd up to that group.
    fn first_of(&self, group: Group, crowds: &Crowds) -> Option<Entry> {
        let &(found, first) = self.index.range((group, None)..).next()?;
        let first = first.filter(|_| found == group)?;
        Some(Entry { crowd: first.crowd + crowds.part(group, self.standing), ..first })
    }

    fn relist(&mut self, kind: Kind, crowds: &Crowds) {
        for &[group, larger] in kind.groups().array_windows() {
            let new = self.first_of(group, crowds);
            let old = match new {
                Some(new) => self.listed.insert(group, new),
                None => self.listed.remove(&group),
            };
            if old != new {
                self.index.remove(&(larger, old));
                self.index.extend(new.map(|_| (larger, new)));
            }
        }
    }
}

fn under_text(kind: Kind, turn: Turn) -> (Group, Option<Entry>) {
    let [text, ..] = kind.groups();
    (text, Some(Entry { crowd: 0, turn }))
}
