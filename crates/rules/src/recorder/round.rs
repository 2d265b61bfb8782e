//! A round: a group's rules, in order, at the past times that they have missed or that have changed.

use std::time::Duration;

use tokio::time::timeout;

use super::{RETRY_MS, Recording, WAKE_EVERY_MS, needs_dividing, pass::LOOK_TIMEOUT, track::Track};

/// So many of a node's groups query the past at once. Rules go before dashboards.
pub const ROUNDS_AT_ONCE: usize = 8;

impl Recording {
    /// Makes one query of a round. Returns false if there was none to make.
    pub(super) async fn revise(&mut self) -> bool {
        // Rules that fail go last, and hold up no other's next round.
        let is_next = |own: &Track| own.is_in_round() && !own.is_failing;
        if !self.tracks.iter().any(is_next) {
            self.plan_round().await;
        }
        let ruler = self.ruler.clone();
        let failing = || self.tracks.iter().position(Track::is_in_round);
        let Some(mut at) = self.tracks.iter().position(is_next).or_else(failing) else {
            return false;
        };
        if self.tracks[at].version.is_recursive {
            let ring = self
                .tracks
                .iter()
                .enumerate()
                .filter(|own| is_next(own.1) && own.1.version.is_recursive);
            at = ring.min_by_key(|own| own.1.round_ms()).map_or(at, |own| own.0);
        }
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
        let Some(times) = self.tracks[at].take_past() else { return true };
        let mut writes = self.begin_writes();
        let answer = self.ask(at, times).await;
        drop(turn);
        if needs_dividing(&answer, times) {
            self.tracks[at].halve(times);
            return true;
        }
        self.accept(at, times, answer, &mut writes);
        writes.store(&*ruler.config.sink, &mut self.tracks).await;
        true
    }

    async fn plan_round(&mut self) {
        let doubted = self.settle().await;
        let now_ms = self.ruler.now_millis();
        if self.watch.due_ms <= now_ms {
            _ = self.look().await;
        }
        if self.watch.distant_due_ms <= now_ms {
            _ = timeout(LOOK_TIMEOUT, self.look_at_distant_times()).await;
        }
        self.give_up_old_times();
        let (retry_ms, wait_ms) = self.retry;
        let is_retried = retry_ms <= now_ms && !self.tracks.iter().any(Track::is_in_round);
        if !self.tracks.iter().any(|own| own.is_failing) {
            self.retry = (0, RETRY_MS[0]);
        } else if is_retried {
            self.retry = (now_ms + wait_ms, (2 * wait_ms).min(RETRY_MS[1]));
        }
        let joins = |own: &Track| is_retried || !own.is_failing;
        let is_stale =
            |stretch: &_| self.tracks.iter().any(|own| joins(own) && own.is_stale(stretch));
        let mut revised = self.pace.take_turns(now_ms, self.sample_ms(now_ms), is_stale);
        revised.extend(doubted);
        self.tracks.iter_mut().filter(|own| joins(own)).for_each(|own| own.join_round(&revised));
    }
}
