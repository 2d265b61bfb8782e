//! A run: many times of the rules that read their own samples, for one write.
//!
//! Each time of such a rule builds on the one before, so a late record changes all later times, one
//! after another. With a write between them, revising would be no quicker than the present moves on.
//! So the times of a run read each other's samples before those are stored (`unstored`).

use futures::future::join_all;
use treering_eval::Grid;

use super::{
    Recording, WAKE_EVERY_MS, evaluation::Basis, period_ms, reconcile::Revisions,
    versions::Version, writes::Writes,
};

/// An evaluation that only a look after the run can allow.
struct Unchecked {
    at: usize,
    times: Grid,
    /// Without its series.
    revisions: Revisions,
}

impl Recording {
    /// Evaluates the ring's next times in the round, from those of the track `first` on.
    pub(super) async fn run_ring(&mut self, first: usize) -> Writes {
        self.has_ring_run = true;
        let removals = self.watch.removals.clone();
        let basis = Basis { removals: Some(removals.clone()), ..Basis::default() };
        let end_ms = self.end_of_run_ms();
        let mut writes = self.begin_writes();
        writes.is_chained = true;
        let mut unchecked = Vec::new();
        let mut next = Some(first);
        while let Some(at) = next {
            let is_first = unchecked.is_empty();
            let rules = self.take_batch(at).rules;
            let evaluate = |&(at, times): &(usize, Grid)| self.evaluate(at, times, basis.clone());
            let all = join_all(Vec::from_iter(rules.iter().map(evaluate))).await;
            let mut has_failed = false;
            for ((at, times), found) in rules.into_iter().zip(all) {
                let mut answer = self.note_reads(at, found);
                let is_whole = answer.as_ref().is_ok_and(|revisions| revisions.unread.is_none());
                has_failed |= !is_whole;
                // Reading unstored samples takes more memory. The next run begins with this time.
                if !is_whole && !is_first {
                    self.tracks[at].put_back(times);
                    continue;
                }
                if let Ok(revisions) = &mut answer {
                    let Version { metric, recorder, .. } = &*self.tracks[at].version;
                    basis.unstored.add(
                        &self.stored.key.tenant,
                        metric,
                        *recorder,
                        &revisions.series,
                    );
                    unchecked.push(Unchecked { at, times, revisions: revisions.without_series() });
                }
                self.accept(at, times, answer, &mut writes);
            }
            let is_over = has_failed || writes.is_full() || end_ms <= self.ruler.now_millis();
            next = self.next_in_ring().filter(|_| !is_over);
        }
        match self.is_allowed(&unchecked).await {
            true => {
                for Unchecked { at, times, revisions } in &unchecked {
                    self.note_verified(*at, *times, revisions, &removals);
                }
            }
            false => writes.abandon(&mut self.tracks),
        }
        writes
    }

    /// A run ends for the next pass. But it gets as long as a pass takes, or a group whose passes fill
    /// its interval would have no time to revise.
    fn end_of_run_ms(&self) -> i64 {
        let now_ms = self.ruler.now_millis();
        let pass_ms = (self.checkpoint.seconds * 1e3) as i64;
        let free_ms = self.next_pass_ms().saturating_sub(now_ms).min(WAKE_EVERY_MS);
        now_ms + free_ms.max(pass_ms.min(period_ms(&self.stored)))
    }

    /// Whether no recorded time that the run changes has lost input, as [`Self::ask_all`] asks too.
    async fn is_allowed(&mut self, unchecked: &[Unchecked]) -> bool {
        let changed_ms = unchecked.iter().flat_map(|evaluated| &evaluated.revisions.changed_ms);
        let Some(&first_ms) = changed_ms.min() else { return true };
        self.look_from(first_ms).await.is_ok()
            && unchecked
                .iter()
                .all(|evaluated| self.has_whole_input(evaluated.at, &evaluated.revisions))
    }
}
