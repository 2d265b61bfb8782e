//! What a result has seen of the records that it was computed from.

use treering_core::{Cutoffs, DatabaseId, Revision, Stats, Survey, TimeRange};

#[derive(Clone, Debug)]
pub struct Stamp {
    /// The result has every write up to these, which are in order.
    revisions: Vec<(DatabaseId, Revision)>,
    /// Retention: the result holds no record from before its start, and every one from its end on.
    floors: TimeRange,
    cutoffs: Cutoffs,
}

impl Stamp {
    /// For a result that is computed after the survey was taken.
    pub fn of(survey: &Survey) -> Self {
        let revisions = survey.databases.iter().map(|(id, changes)| (*id, changes.revision()));
        let mut revisions = Vec::from_iter(revisions);
        revisions.sort_unstable();
        let floors = TimeRange::new(survey.floor, survey.floor);
        Self { revisions, floors, cutoffs: survey.cutoffs.clone() }
    }

    /// Covers the time of every record of the survey's databases that has come or gone since.
    pub fn changed(&self, survey: &Survey) -> Vec<TimeRange> {
        // The floor may have passed an epoch and fallen again, unseen.
        if self.revisions.first().is_some_and(|(oldest, _)| oldest.epoch < survey.first_epoch) {
            return vec![TimeRange::ALL];
        }
        let mut changed = self.cutoffs.differences(&survey.cutoffs);
        changed.push(TimeRange::new(
            self.floors.start.min(survey.floor),
            self.floors.end.max(survey.floor),
        ));
        for (id, changes) in &survey.databases {
            changed.extend(changes.since(self.revision(*id).unwrap_or_default()));
        }
        changed.retain(|time| !time.is_empty());
        changed
    }

    /// For a result that has forgotten what [`Self::changed`] gave. Databases outside the survey keep their revisions.
    pub fn advance(&mut self, survey: &Survey) {
        let mut next = Self::of(survey);
        self.revisions
            .retain(|(id, _)| id.epoch >= survey.first_epoch && next.revision(*id).is_none());
        next.revisions.append(&mut self.revisions);
        next.revisions.sort_unstable();
        *self = next;
    }

    /// Notes the retention floors that a computation met, which may differ from its survey's.
    pub fn note(&mut self, stats: &Stats) {
        if let Some((lowest, highest)) = stats.floors {
            self.floors =
                TimeRange::new(self.floors.start.min(lowest), self.floors.end.max(highest));
        }
    }

    pub fn heap_bytes(&self) -> usize {
        size_of_val(&*self.revisions) + size_of_val(&*self.cutoffs.ends)
    }

    fn revision(&self, id: DatabaseId) -> Option<Revision> {
        let place = self.revisions.binary_search_by_key(&id, |(id, _)| *id).ok()?;
        Some(self.revisions[place].1)
    }
}
