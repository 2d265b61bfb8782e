//! Gives one source all of a histogram's series, and those of all replicas of a pair.
//!
//! Each stored series goes to the [source](super::collisions) that reaches it first, and two pods' series arrive
//! in any order. So a source that gets a series while another has the first of its siblings has it only on loan.
//! Siblings alone may rightly have different sources, and so refuse nothing.
//!
//! A loan begins only as a source gets its series. So none of this is stored: an owner that knows less takes less.

use std::num::NonZeroU64;

use foldhash::HashMap;

use super::{State, collisions::Sender};
use crate::{LOOKBACK_MS, source::Source};

#[derive(Default)]
pub struct Eldest {
    /// By [`crate::source::siblings_hash`], the slot of the first relabelled sibling that this owner saw get its series.
    slots: HashMap<NonZeroU64, u32>,
    /// By the borrower's slot.
    loans: HashMap<u32, Loan>,
}

/// The source that may take a stored series over, with a sample from before a time.
struct Loan {
    lender: Source,
    until_ms: i64,
}

impl Eldest {
    /// Takes each old slot's new one.
    pub fn renumber(&mut self, moved: &[Option<u32>]) {
        self.slots.retain(|_, slot| moved[*slot as usize].inspect(|&new| *slot = new).is_some());
        self.slots.shrink_to(2 * self.slots.len());
        let loans = std::mem::take(&mut self.loans).into_iter();
        self.loans = loans.filter_map(|(slot, loan)| Some((moved[slot as usize]?, loan))).collect();
    }

    pub fn memory_bytes(&self) -> usize {
        self.slots.capacity() * size_of::<(u64, u32)>()
            + self.loans.capacity() * size_of::<(u32, Loan)>()
    }

    pub fn may_take(&self, source: Source, rival: u32, time_ms: i64) -> bool {
        self.loans.get(&rival).is_some_and(|loan| loan.lender == source && time_ms < loan.until_ms)
    }
}

impl State {
    /// The sender's siblings, if it surely does not have its stored series yet. Ask before its sample is stored.
    ///
    /// Just after `epoch_start_ms` it may have it by a sample in the epoch before.
    pub fn siblings_to_join(
        &self,
        sender: Sender,
        time_ms: i64,
        epoch_start_ms: i64,
    ) -> Option<NonZeroU64> {
        let may_hold = |slot| match self.last_sample(slot) {
            Some(_) => self.holds_at(slot, time_ms),
            None => time_ms < self.series.hot(slot).newest_ms().saturating_add(LOOKBACK_MS),
        };
        let is_own = |&slot: &u32| !sender.source.collides_with(self.series.source(slot));
        sender.siblings.filter(|_| {
            time_ms >= epoch_start_ms.saturating_add(LOOKBACK_MS)
                && !self
                    .series
                    .variants(sender.hash)
                    .chain(sender.slot)
                    .filter(is_own)
                    .any(may_hold)
        })
    }

    /// Notes a series that has just been added, or has got its stored series back.
    pub fn note_sibling(&mut self, siblings: NonZeroU64, slot: u32, time_ms: i64) {
        self.eldest.loans.remove(&slot);
        let eldest = self.eldest.slots.get(&siblings).filter(|&&it| self.holds_at(it, time_ms));
        match eldest.map(|&eldest| self.series.source(eldest)) {
            None => {
                self.eldest.slots.insert(siblings, slot);
            }
            Some(lender) if lender.collides_with(self.series.source(slot)) => {
                let until_ms = time_ms.saturating_add(LOOKBACK_MS);
                self.eldest.loans.insert(slot, Loan { lender, until_ms });
            }
            Some(_) => {}
        }
    }
}
