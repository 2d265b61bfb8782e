//! Stored series that a query shows as one: a series' variants, and what each version of a rule records.
//!
//! They have one place under their tenant's limit, which passes to whichever has the newest sample. The
//! others are [`Hot::SUPERSEDED`], and only take memory.

use std::collections::BTreeSet;

use foldhash::HashMap;

use super::{
    State,
    series::{Hot, SeriesSet},
};

/// The series that are recorded or have had relatives, with the shared bits of the hash that they show.
#[derive(Default)]
pub struct Kin {
    shown_as: HashMap<u32, u64>,
    slots: BTreeSet<(u64, u32)>,
}

impl Kin {
    pub fn add(&mut self, shown: u64, slot: u32) {
        if self.shown_as.insert(slot, shown).is_none() {
            self.slots.insert((shown, slot));
        }
    }

    pub fn slots(&self, shown: u64) -> impl Iterator<Item = u32> {
        self.slots.range((shown, 0)..=(shown, u32::MAX)).map(|entry| entry.1)
    }

    pub fn relatives(&self, slot: u32) -> impl Iterator<Item = u32> {
        let all = self.shown_as.get(&slot).into_iter().flat_map(|&shown| self.slots(shown));
        all.filter(move |&other| other != slot)
    }

    /// Takes each old slot's new one.
    pub fn renumber(&mut self, moved: &[Option<u32>]) {
        for (shown, slot) in std::mem::take(self).slots {
            moved[slot as usize].into_iter().for_each(|slot| self.add(shown, slot));
        }
    }

    pub fn memory_bytes(&self) -> usize {
        (self.shown_as.capacity() + 2 * self.slots.len()) * size_of::<(u64, u32)>()
    }
}

impl SeriesSet {
    /// The one of some relatives that has their place.
    pub fn holder(&self, slots: impl Iterator<Item = u32>) -> Option<u32> {
        slots
            .filter(|&slot| !self.hot(slot).has(Hot::SUPERSEDED))
            .max_by_key(|&slot| self.rank(slot))
    }

    /// The series whose place this one uses, which is nearly always itself.
    #[inline]
    pub fn holder_for(&self, slot: u32) -> u32 {
        match self.hot(slot).has(Hot::SUPERSEDED) {
            true => self.holder(self.kin.relatives(slot)).unwrap_or(slot),
            false => slot,
        }
    }

    fn rank(&self, slot: u32) -> impl Ord + use<> {
        let hot = self.hot(slot);
        (self.life(slot).newest, !hot.has(Hot::AWAITED), hot.has(Hot::EXPECTED))
    }

    /// Leaves each place to one series. None may have been counted yet.
    pub fn choose_holders(&mut self) {
        let all = Vec::from_iter(self.kin.slots.iter().copied());
        for relatives in all.chunk_by(|a, b| a.0 == b.0) {
            let holder = self.holder(relatives.iter().map(|relative| relative.1));
            for &(_, slot) in relatives {
                self.hot_mut(slot).set(Hot::SUPERSEDED, Some(slot) != holder);
            }
        }
    }
}

impl State {
    /// Counts a series that has just been added, in the place of its relatives if it has any.
    pub fn count_new(&mut self, slot: u32, has_claimed: bool) {
        let set = &self.series;
        if let Some(holder) = set.holder(set.kin.relatives(slot)) {
            if has_claimed || set.hot(slot).has(Hot::AWAITED) && set.rank(slot) > set.rank(holder) {
                self.supersede(holder);
            } else {
                self.series.hot_mut(slot).set(Hot::SUPERSEDED, true);
            }
        }
        self.series.count_in(&mut self.tenants, slot, 1);
    }

    pub fn supersede(&mut self, slot: u32) {
        self.series.count_in(&mut self.tenants, slot, -1);
        self.series.hot_mut(slot).set(Hot::SUPERSEDED, true);
        self.series.count_in(&mut self.tenants, slot, 1);
    }
}
