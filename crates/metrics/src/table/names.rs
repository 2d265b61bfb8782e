//! Finds the slots of the series that files and log records name by ordinal or id.
//!
//! Ordinals and slots both rise in the order of arrival, and part only where series have ended. So a few
//! runs describe nearly all series, and a look-up stays in the processor's cache.

use foldhash::HashMap;

use super::{
    prefetch::prefetch,
    record::Name,
    series::{Hot, SeriesSet},
};
use crate::id::Id;

/// Neighbouring ordinals that have neighbouring slots.
#[derive(Clone, Copy, Default)]
struct Run {
    first_ordinal: u32,
    first_slot: u32,
    count: u32,
}

impl Run {
    #[inline]
    fn slot_of(self, ordinal: u32) -> Option<u32> {
        let offset = ordinal.wrapping_sub(self.first_ordinal);
        (offset < self.count).then(|| self.first_slot + offset)
    }

    #[inline]
    fn last_ordinal(self) -> u32 {
        self.first_ordinal + (self.count - 1)
    }
}

#[derive(Default)]
pub struct Names {
    /// In rising order of ordinal.
    runs: Vec<Run>,
    /// By ordinal, the slots of the series that came after one with an ordinal as high. These override the runs.
    stragglers: HashMap<u32, u32>,
    /// The slots of the series whose ordinal another family has too.
    by_id: HashMap<Id, u32>,
    /// Series come in the order of their slots more often than not.
    last_slot: u32,
}

impl Names {
    pub fn of(series: &mut SeriesSet) -> Self {
        let mut slots = Vec::from_iter(0..series.count() as u32);
        slots.sort_by_key(|&slot| series.hot(slot).ordinal);
        let mut names = Self::default();
        slots.into_iter().for_each(|slot| names.insert(series, series.id(slot), slot));
        names
    }

    #[inline]
    pub fn insert(&mut self, series: &mut SeriesSet, id: Id, slot: u32) {
        match self.runs.last_mut() {
            Some(run) if id.ordinal <= run.last_ordinal() => {
                self.insert_straggler(series, id, slot)
            }
            Some(run)
                if id.ordinal - 1 == run.last_ordinal() && slot == run.first_slot + run.count =>
            {
                run.count += 1;
            }
            _ => self.runs.push(Run { first_ordinal: id.ordinal, first_slot: slot, count: 1 }),
        }
    }

    fn insert_straggler(&mut self, series: &mut SeriesSet, id: Id, slot: u32) {
        if let Some(other) = self.last_with(id.ordinal) {
            self.by_id.insert(series.id(other), other);
            for slot in [slot, other] {
                series.hot_mut(slot).set(Hot::SHARES_ORDINAL, true);
            }
        }
        self.stragglers.insert(id.ordinal, slot);
    }

    /// The only run that could have an ordinal, or an empty one.
    #[inline]
    fn run_at(&self, ordinal: u32) -> Run {
        let later = self.runs.partition_point(|run| run.first_ordinal <= ordinal);
        later.checked_sub(1).map_or_else(Run::default, |at| self.runs[at])
    }

    #[inline]
    fn last_with(&self, ordinal: u32) -> Option<u32> {
        self.stragglers.get(&ordinal).copied().or_else(|| self.run_at(ordinal).slot_of(ordinal))
    }

    /// Asks for the state of the series that some rows probably name. No look-up waits for the one before.
    #[inline]
    pub fn warm(&self, series: &SeriesSet, names: impl Iterator<Item = Name>) {
        let mut run = Run::default();
        for name in names {
            let (Name::Ordinal(ordinal) | Name::Whole(Id { ordinal, .. })) = name;
            if run.slot_of(ordinal).is_none() {
                run = self.run_at(ordinal);
            }
            run.slot_of(ordinal).into_iter().for_each(|slot| prefetch(series.hot(slot)));
        }
    }

    #[inline]
    pub fn slot(&mut self, series: &SeriesSet, name: Name) -> Option<u32> {
        let (Name::Ordinal(ordinal) | Name::Whole(Id { ordinal, .. })) = name;
        let has_ordinal =
            |&slot: &u32| (slot as usize) < series.count() && series.hot(slot).ordinal == ordinal;
        let slot = Some(self.last_slot + 1).filter(has_ordinal);
        let slot = slot.or_else(|| self.last_with(ordinal).filter(has_ordinal));
        let slot = match name {
            Name::Ordinal(_) => slot,
            Name::Whole(id) => {
                let has_id = |&slot: &u32| series.id(slot) == id;
                let others = || [self.last_with(ordinal), self.by_id.get(&id).copied()];
                slot.filter(has_id).or_else(|| others().into_iter().flatten().find(has_id))
            }
        };
        slot.inspect(|&slot| self.last_slot = slot)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};

    use super::*;
    use crate::identity::ShortHash;

    #[test]
    fn every_id_leads_to_its_slot_and_no_other_to_any() {
        for seed in 0..200 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut ids = Vec::new();
            let mut absent = Vec::new();
            for ordinal in (0..300).chain([u32::MAX]) {
                let id = Id { ordinal, ..Id::MIN };
                if random.random_bool(0.9) { &mut ids } else { &mut absent }.push(id);
                ids.extend(random.random_bool(0.02).then_some(Id { family: 1, ..id }));
            }
            let disorder = random.random_range(0..ids.len());
            ids[disorder..].shuffle(&mut random);

            let mut series = SeriesSet::with_room(0);
            let mut names = Names::default();
            for &id in &ids {
                let hash = ShortHash { prefix: random.random(), check: random.random() };
                let slot = series.push(hash, id, 0, 0);
                names.insert(&mut series, id, slot);
            }
            let mut slots = Vec::from_iter((0..).zip(ids.iter().copied()));
            slots.shuffle(&mut random);
            for mut names in [names, Names::of(&mut series)] {
                for &(slot, id) in &slots {
                    let is_shared =
                        ids.iter().filter(|other| other.ordinal == id.ordinal).count() > 1;
                    assert_eq!(series.hot(slot).has(Hot::SHARES_ORDINAL), is_shared);
                    assert_eq!(names.slot(&series, Name::Whole(id)), Some(slot));
                    assert!(
                        is_shared || names.slot(&series, Name::Ordinal(id.ordinal)) == Some(slot)
                    );
                }
                assert!(absent.iter().all(|&id| names.slot(&series, Name::Whole(id)).is_none()));
            }
        }
    }
}
