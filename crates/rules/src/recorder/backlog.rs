//! How long the times of one rule have waited for their revision.

use super::{times::Times, watch::LONGEST_PERIOD_MS};

/// Waits are measured to this precision.
const COHORT_MS: i64 = 60_000;

/// The times that began to wait at about the same moment.
struct Cohort {
    since_ms: i64,
    times: Times,
}

/// The times that a rule has yet to evaluate, in cohorts that are in order of age, and share no time.
#[derive(Default)]
pub struct Backlog {
    cohorts: Vec<Cohort>,
    /// When the next cohort may form.
    next_ms: i64,
}

impl Backlog {
    /// Notes which times are `waiting` now.
    pub fn update(&mut self, mut waiting: Times, now_ms: i64) {
        for Cohort { times, .. } in &mut self.cohorts {
            let mut gone = times.clone();
            gone.remove(&waiting);
            times.remove(&gone);
            waiting.remove(times);
        }
        if self.next_ms <= now_ms {
            self.next_ms = now_ms + COHORT_MS;
            self.cohorts.push(Cohort { since_ms: now_ms, times: waiting });
        }
        self.cohorts.retain(|cohort| cohort.times.first().is_some());
    }

    /// Ends the wait of some times, even if a later write has already marked them again.
    pub fn note_revised(&mut self, times: std::ops::Range<i64>) {
        self.cohorts.iter_mut().for_each(|cohort| _ = cohort.times.take(times.clone()));
    }

    /// The first time that has waited for longer than its turn can take to come.
    pub fn overdue_ms(&self, now_ms: i64) -> Option<i64> {
        let is_overdue =
            |cohort: &&Cohort| now_ms - cohort.since_ms > LONGEST_PERIOD_MS + COHORT_MS;
        let overdue = self.cohorts.iter().take_while(is_overdue);
        overdue.filter_map(|cohort| Some(cohort.times.first()?.start)).min()
    }
}
