//! What a result has seen of the records that it was computed from.
//!
//! One rule keeps every kind of kept result true. Each piece carries the stamp of one survey, which
//! covered its time. Whoever uses a piece first checks that stamp against a survey of its own, which
//! covers that time too. Stamps are never merged, since no survey vouches for what another looked at.

use std::collections::BTreeMap;

use treering_core::{Cutoffs, DatabaseId, Revision, Stats, Survey, TimeRange};

#[derive(Clone, Debug)]
pub struct Stamp {
    /// The survey's time, and the rest of the epochs that it looked at.
    time: TimeRange,
    /// The result has every write up to these, which are in order. Of any other database it may have none.
    revisions: Vec<(DatabaseId, Revision)>,
    /// Retention: the result holds no record from before its start, and every one from its end on.
    floors: TimeRange,
    cutoffs: Cutoffs,
}

impl Stamp {
    /// For a piece that is computed after the survey was taken.
    pub fn of(survey: &Survey) -> Self {
        let revisions = survey.databases.iter().map(|(id, changes)| (*id, changes.revision()));
        let mut revisions = Vec::from_iter(revisions);
        revisions.sort_unstable();
        let epochs = survey.territories.iter().map(|territory| territory.time);
        Self {
            time: epochs.fold(survey.time, TimeRange::hull),
            revisions,
            floors: TimeRange::new(survey.floor, survey.floor),
            cutoffs: survey.cutoffs.clone(),
        }
    }

    /// The times of the pieces that may carry it.
    ///
    /// A database's changes are whole up to their revision, whichever times were asked about. So a short
    /// window renews all pieces of its epochs, and does not leave a trail of stamps as it moves.
    pub fn time(&self) -> TimeRange {
        self.time
    }

    /// The parts of `time` in which a piece with this stamp may not be used by the one who took the survey.
    pub fn void_within(&self, time: TimeRange, survey: &Survey) -> Vec<TimeRange> {
        assert!(
            survey.time.covers(time),
            "a survey of {:?} cannot vouch for {time:?}",
            survey.time
        );
        let changed = self.changed(survey).into_iter().map(|changed| changed.intersect(time));
        changed.filter(|changed| !changed.is_empty()).collect()
    }

    /// The times in which a piece must be forgotten before it gets the survey's stamp in place of this one.
    pub(super) fn changed(&self, survey: &Survey) -> Vec<TimeRange> {
        let mut changed = self.hidden_or_shown(survey);
        for (id, changes) in &survey.databases {
            changed.extend(changes.since(self.revision(*id).unwrap_or_default()));
        }
        changed
    }

    /// For a piece that can take in new records: the times at which each database has been written since.
    /// It is `None` if records of the piece's `time` may have gone or come back, or if a database is new to it.
    pub fn only_writes(
        &self,
        time: TimeRange,
        survey: &Survey,
    ) -> Option<BTreeMap<DatabaseId, TimeRange>> {
        if self.hidden_or_shown(survey).iter().any(|changed| changed.overlaps(time)) {
            return None;
        }
        let mut written = BTreeMap::new();
        for (id, changes) in &survey.databases {
            let seen = self.revision(*id).filter(|&seen| changes.last_removal() <= seen)?;
            written.extend(changes.since(seen).reduce(TimeRange::hull).map(|time| (*id, time)));
        }
        Some(written)
    }

    /// The times in which deletions and retentions hide other records than they did.
    fn hidden_or_shown(&self, survey: &Survey) -> Vec<TimeRange> {
        // The floor may have passed an epoch and fallen again, unseen.
        if self.revisions.first().is_some_and(|(oldest, _)| oldest.epoch < survey.first_epoch) {
            return vec![TimeRange::ALL];
        }
        let mut changed = self.cutoffs.differences(&survey.cutoffs);
        changed.push(self.floors.hull(TimeRange::new(survey.floor, survey.floor)));
        changed.retain(|&time| !time.is_empty() && may_have_records(survey, time));
        changed
    }

    /// Notes the retention floors that a computation met, which may differ from its survey's.
    pub fn note(&mut self, stats: &Stats) {
        if let Some((lowest, highest)) = stats.floors {
            self.floors = self.floors.hull(TimeRange::new(lowest, highest));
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

/// False if the survey shows that nothing was ever written there, as at the floor of a young cluster.
pub(super) fn may_have_records(survey: &Survey, time: TimeRange) -> bool {
    let mut written =
        survey.databases.iter().flat_map(|(_, changes)| changes.since(Revision::default()));
    !survey.territories.iter().any(|territory| territory.time.covers(time))
        || written.any(|written| written.overlaps(time))
}
