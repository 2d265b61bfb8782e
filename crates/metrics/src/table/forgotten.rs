//! How many of a tenant's series a table has forgotten as idle, though their sender may only be behind.
//!
//! Had they been kept, they would go on, whatever other tenants began meanwhile. So as many may begin.

use std::{collections::BTreeMap, ops::RangeInclusive};

use super::limit::{IDLE_TICKS, Life};
use crate::life::Tick;

const KEPT_TICKS: usize = IDLE_TICKS as usize + 2;

#[derive(Default)]
pub struct Forgotten {
    /// The latest, by their newest tick.
    latest: BTreeMap<Tick, usize>,
    /// Of all before those, the last tick, and the most that ended within one hour.
    older: Option<(Tick, usize)>,
}

/// The ticks of the series that one which begins at `first` may be the backlog of.
fn just_before(first: Tick) -> RangeInclusive<Tick> {
    Tick(first.0 - IDLE_TICKS - 1)..=first
}

impl Forgotten {
    pub fn add(&mut self, newest: Tick) {
        *self.latest.entry(newest).or_default() += 1;
        if self.latest.len() > KEPT_TICKS
            && let Some((tick, count)) = self.latest.pop_first()
        {
            let with_it = self.latest.iter().take_while(|later| Life::continues(tick, *later.0));
            let count = count + with_it.map(|later| later.1).sum::<usize>();
            let (last, most) = self.older.unwrap_or((tick, 0));
            self.older = Some((last.max(tick), most.max(count)));
        }
    }

    /// How many series may begin at `first`.
    pub fn room(&self, first: Tick) -> usize {
        let older =
            self.older.filter(|older| Life::continues(older.0, first)).map_or(0, |older| older.1);
        older.max(self.latest.range(just_before(first)).map(|later| later.1).sum())
    }

    /// Takes a series that begins for one that was forgotten, if it can be.
    pub fn recall(&mut self, first: Tick) {
        if let Some((_, most)) = self.older.as_mut().filter(|older| Life::continues(older.0, first))
        {
            *most = most.saturating_sub(1);
        }
        if let Some((&newest, count)) = self.latest.range_mut(just_before(first)).next() {
            *count -= 1;
            if *count == 0 {
                self.latest.remove(&newest);
            }
        }
    }
}
