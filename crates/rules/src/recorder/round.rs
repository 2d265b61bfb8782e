//! A round: a group's rules, in order, at the past times that they have missed or that have changed.

use std::{sync::Arc, time::Duration};

use tokio::time::timeout;

use super::{
    RETRY_MS, Recording, WAKE_EVERY_MS, needs_dividing,
    pass::{Batch, LOOK_TIMEOUT},
    track::Track,
    writes::Writes,
};

/// How many of a node's groups may query the past at once. Rules go before dashboards.
pub const ROUNDS_AT_ONCE: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    /// Only these hold up the next round.
    InOrder,
    /// A ring that has had the last turn. Each of its revisions calls for the next, up to a
    /// present that moves on.
    Recursive,
    Failing,
}

fn is_in_ring(track: &Track) -> bool {
    track.version.is_recursive && !track.is_failing && !is_spent(track)
}

/// Whether its next times depend on no other rule's.
fn is_spent(track: &Track) -> bool {
    !track.is_failing && track.round_ms().is_some_and(|round_ms| track.is_spent_at(round_ms))
}

impl Recording {
    /// Makes one query of a round. Returns false if there was none to make.
    pub(super) async fn revise(&mut self) -> bool {
        if self.next_in_round().is_none_or(|next| next.0 != Urgency::InOrder) {
            self.plan_round().await;
        }
        let Some((_, at)) = self.next_in_round() else { return false };
        let ruler = self.ruler.clone();
        let wait_ms =
            self.next_pass_ms().saturating_sub(ruler.now_millis()).clamp(0, WAKE_EVERY_MS);
        // A rule that fails may take its whole timeout, and would keep other groups from their turns.
        let turn = match self.tracks[at].is_failing {
            true => None,
            false => {
                match timeout(Duration::from_millis(wait_ms as u64), ruler.rounds.acquire()).await {
                    Ok(turn) => turn.ok(),
                    Err(_) => return true,
                }
            }
        };
        let mut writes = match is_in_ring(&self.tracks[at]) {
            true => self.run_ring(at).await,
            false => self.ask_past(at).await,
        };
        drop(turn);
        // A successor could not tell these samples from ones that were recorded before the removal.
        if writes.records_up_to(self.watch.removals.noticed.at_ms, &self.tracks) {
            self.is_checkpoint_stored = false;
            self.store_checkpoint().await;
        }
        writes.store(&*ruler.config.sink, &mut self.tracks).await;
        true
    }

    /// Evaluates the next times of a rule that is in no ring.
    async fn ask_past(&mut self, at: usize) -> Writes {
        self.has_ring_run = false;
        let rules = self.take_batch(at).rules;
        let mut writes = self.begin_writes();
        let answers = self.ask_all(&rules, &Arc::default(), Duration::MAX).await;
        for ((at, times), (answer, _)) in rules.into_iter().zip(answers) {
            match needs_dividing(&answer, times) {
                true => self.tracks[at].halve(times),
                false => _ = self.accept(at, times, answer, &mut writes),
            }
        }
        writes
    }

    /// The recursive rule that has the round's earliest time.
    pub(super) fn next_in_ring(&self) -> Option<usize> {
        let tracks = self.tracks.iter().enumerate();
        let ring = tracks.filter(|(_, track)| track.is_in_round() && is_in_ring(track));
        ring.min_by_key(|(_, track)| track.round_ms()).map(|(at, _)| at)
    }

    /// Recursive rules go by time, and the others one rule after another.
    fn next_in_round(&self) -> Option<(Urgency, usize)> {
        let urgency = |track: &Track| match track.version.is_recursive && self.doubt.is_none() {
            _ if track.is_failing => Urgency::Failing,
            true if self.has_ring_run => Urgency::Recursive,
            _ => Urgency::InOrder,
        };
        let all = self.tracks.iter().enumerate().filter(|entry| entry.1.is_in_round());
        let (urgency, at) = all.map(|(at, track)| (urgency(track), at)).min()?;
        Some((urgency, if is_in_ring(&self.tracks[at]) { self.next_in_ring()? } else { at }))
    }

    /// A rule's next times. Recursive rules take theirs together as a pass does, or they would fall
    /// behind the passes, each of which builds on the wrong samples.
    pub(super) fn take_batch(&mut self, first: usize) -> Batch {
        let mut batch = Batch::default();
        let time_ms = self.tracks[first].round_ms();
        let is_ring = is_in_ring(&self.tracks[first]);
        let are_spent = is_spent(&self.tracks[first]);
        for (at, track) in self.tracks.iter_mut().enumerate().skip(first) {
            if are_spent && is_spent(track) && !batch.is_full() {
                batch.rules.extend(track.take_past().map(|times| (at, times)));
            } else if at > first && !(is_ring && is_in_ring(track) && track.round_ms() == time_ms) {
                continue;
            } else if !batch.admits(&track.version) {
                break;
            } else if let Some(times) = track.take_past() {
                batch.add(at, &track.version, times);
            }
        }
        batch
    }

    async fn plan_round(&mut self) {
        self.has_ring_run = false;
        let doubted = self.settle().await;
        let now_ms = self.ruler.now_millis();
        if self.watch.due_ms <= now_ms {
            _ = self.look().await;
        }
        if self.watch.distant_due_ms <= now_ms {
            _ = timeout(LOOK_TIMEOUT, self.look_at_distant_times()).await;
        }
        self.give_up_old_times();
        self.rehearse_former_rules().await;
        let (retry_ms, wait_ms) = self.retry;
        let is_retried = retry_ms <= now_ms && !self.tracks.iter().any(Track::is_in_round);
        if !self.tracks.iter().any(|track| track.is_failing) {
            self.retry = (0, RETRY_MS[0]);
        } else if is_retried {
            self.retry = (now_ms + wait_ms, (2 * wait_ms).min(RETRY_MS[1]));
        }
        let joins = |track: &Track| is_retried || !track.is_failing;
        // A ring's own revisions make its earlier times stale. If it went back, it would never get on.
        let is_ring_busy = self.tracks.iter().any(|track| is_in_ring(track) && track.is_in_round());
        let revises = |track: &Track| joins(track) && !(is_ring_busy && track.version.is_recursive);
        let is_stale =
            |stretch: &_| self.tracks.iter().any(|track| revises(track) && track.is_stale(stretch));
        let mut revised = self.pace.take_turns(now_ms, self.sample_ms(now_ms), is_stale);
        revised.extend(doubted);
        for track in self.tracks.iter_mut().filter(|track| joins(track)) {
            track.join_round(if revises(track) { &revised } else { &[] });
        }
    }
}
