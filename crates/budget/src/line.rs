//! The queries of one shape that wait for room at a node, and which of them is next.
//!
//! Behind a backlog every query would be late. So the newest pass it: only the excess is late, and once the load
//! falls no new query is. `journal/working-off-a-surge.md` has the figures, and the orders that lost.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

/// A query that has waited this long is late.
pub const LATE: Duration = Duration::from_millis(500);

/// Which of a query's waits for room this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Wait {
    /// Room may be kept for the query elsewhere, so it goes before those that have none. Not behind
    /// a backlog, though, or the backlog would gather in these waits and no new query could pass it.
    Later,
    First,
}

/// A waiter's key in its line.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket {
    wait: Wait,
    /// When it came to its querier, so that all workers serve the same queries first.
    born: Instant,
    number: u64,
}

/// Orders the next waiters of several lines.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Turn {
    is_no_rule: bool,
    /// A shape that has a backlog delays none that has not.
    is_behind_backlog: bool,
    pub ticket: Ticket,
}

pub(crate) struct Waiter {
    pub text_cell: usize,
    pub grant: oneshot::Sender<()>,
}

pub(crate) struct Line {
    /// Rules are served in order.
    is_of_rules: bool,
    /// One map for each kind of [`Wait`], in its order.
    waiters: [BTreeMap<Ticket, Waiter>; 2],
    last_number: u64,
}

impl Line {
    pub fn new(is_of_rules: bool) -> Self {
        Self { is_of_rules, waiters: Default::default(), last_number: 0 }
    }

    pub fn len(&self) -> usize {
        self.waiters.iter().map(BTreeMap::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.waiters.iter().all(BTreeMap::is_empty)
    }

    pub fn join(&mut self, wait: Wait, born: Instant, waiter: Waiter) {
        self.last_number += 1;
        self.waiters[wait as usize].insert(Ticket { wait, born, number: self.last_number }, waiter);
    }

    /// The next of the waiters whose text `fits`.
    pub fn next(&self, fits: impl Fn(usize) -> bool, now: Instant) -> Option<Turn> {
        let fitting = |(&ticket, waiter): (&Ticket, &Waiter)| {
            (fits(waiter.text_cell) && !waiter.grant.is_closed()).then_some(ticket)
        };
        let oldest = || self.waiters.iter().filter_map(|all| all.iter().find_map(fitting));
        let newest = self.waiters.iter().filter_map(|all| all.iter().rev().find_map(fitting));
        let is_late = |ticket: Ticket| now.saturating_duration_since(ticket.born) >= LATE;
        let is_behind_backlog = !self.is_of_rules && oldest().any(is_late);
        let ticket = match is_behind_backlog {
            true => newest.max_by_key(|ticket| ticket.born)?,
            false => oldest().next()?,
        };
        Some(Turn { is_no_rule: !self.is_of_rules, is_behind_backlog, ticket })
    }

    pub fn take(&mut self, ticket: Ticket) -> Option<Waiter> {
        self.waiters[ticket.wait as usize].remove(&ticket)
    }

    /// Takes out those that no longer wait.
    pub fn take_gone(&mut self) -> impl Iterator<Item = Waiter> {
        let waiters = self.waiters.iter_mut();
        let gone = waiters.flat_map(|all| all.extract_if(.., |_, waiter| waiter.grant.is_closed()));
        gone.map(|(_, waiter)| waiter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ages in milliseconds of a line's waiters, in the order in which they are served.
    fn served(is_of_rules: bool, first_waits: &[u64], later_waits: &[u64]) -> Vec<u64> {
        let now = Instant::now() + Duration::from_secs(60);
        let mut line = Line::new(is_of_rules);
        let mut still_waiting = Vec::new();
        for (wait, ages) in [(Wait::First, first_waits), (Wait::Later, later_waits)] {
            for &age in ages {
                let (grant, granted) = oneshot::channel();
                still_waiting.push(granted);
                let waiter = Waiter { text_cell: 0, grant };
                line.join(wait, now - Duration::from_millis(age), waiter);
            }
        }
        let serve = || {
            let ticket = line.next(|_| true, now)?.ticket;
            line.take(ticket);
            Some((now - ticket.born).as_millis() as u64)
        };
        std::iter::from_fn(serve).collect()
    }

    #[test]
    fn a_short_line_and_rules_are_served_in_order() {
        assert_eq!(served(false, &[10, 400, 200], &[]), [400, 200, 10]);
        assert_eq!(served(true, &[10, 9000, 2000], &[]), [9000, 2000, 10]);
    }

    #[test]
    fn the_newest_pass_a_backlog_even_if_that_has_room_elsewhere() {
        let ages = [10, 200, 2000, 9000];
        assert_eq!(served(false, &ages, &[50, 5000]), [10, 50, 200, 2000, 5000, 9000]);
    }
}
