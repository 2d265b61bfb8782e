//! Lets late records revise the rules that were over before this evaluator began.
//!
//! Only an evaluation shows which keys and times a rule reads, and no pass evaluates such a rule.
//! Until it has been rehearsed, any write from before its end counts as a change to all its times.

use futures::future::join_all;
use treering_eval::Grid;

use super::{LONGEST_PERIOD_MS, Recording, evaluation::Basis, may_pass, pass::RULES_AT_ONCE};

impl Recording {
    /// Evaluates a few such rules at their last times, only to learn what they read.
    pub(super) async fn rehearse_former_rules(&mut self) {
        let due = (0..self.tracks.len()).filter(|&at| self.tracks[at].is_unrehearsed);
        let batch = Vec::from_iter(due.take(RULES_AT_ONCE));
        if batch.is_empty() || self.ruler.now_millis() < self.rehearsal_ms {
            return;
        }
        let ruler = self.ruler.clone();
        let Ok(_turn) = ruler.rounds.try_acquire() else { return };
        let evaluate = |&at: &usize| {
            let version = &self.tracks[at].version;
            let start = version.recorder.time_at(version.span.end - 1);
            let times = Grid { start, step: version.recorder.interval_ms, len: 1 };
            self.evaluate(at, times, Basis::default())
        };
        let answers = join_all(Vec::from_iter(batch.iter().map(evaluate))).await;
        for (at, found) in batch.into_iter().zip(answers) {
            if self.note_reads(at, found).is_err_and(|error| may_pass(&error)) {
                self.rehearsal_ms = ruler.now_millis() + LONGEST_PERIOD_MS;
            } else {
                self.tracks[at].is_unrehearsed = false;
            }
        }
    }
}
