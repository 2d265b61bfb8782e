//! How many requests a node may have at the store, whose link it shares with every other node.
//!
//! Each connection gets its turn on a full link, so the reply to a log's PUT or to a poll of the map
//! waits for as long as there are many. No node knows the others', but all see the same delay.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

pub(crate) const MOST_REQUESTS: u64 = 256;
const LEAST_REQUESTS: u64 = 2;
/// Beyond the usual: a delay that halves the bound if it lasts, and one under which it may double.
const CROWDED: Duration = Duration::from_millis(700);
const CLEAR: Duration = Duration::from_millis(200);
/// A store that stays slow for this long, however little it is asked, has no queue to drain.
const USUAL_OVER: Duration = Duration::from_secs(20);

pub(crate) struct Crowd {
    pub requests: u64,
    /// Each with the time that a reply took.
    replies: VecDeque<(Instant, Duration)>,
    was_crowded: bool,
    changed_at: Option<Instant>,
}

impl Crowd {
    pub fn new() -> Self {
        let (replies, was_crowded, changed_at) = Default::default();
        Self { requests: MOST_REQUESTS, replies, was_crowded, changed_at }
    }

    /// Takes the least time that a reply has `taken` to begin, since the last call.
    pub fn observe(&mut self, taken: Duration, flying: u64, now: Instant) {
        self.replies.retain(|&(at, _)| now < at + USUAL_OVER);
        self.replies.push_back((now, taken));
        let delay = taken - self.replies.iter().map(|reply| reply.1).min().unwrap_or(taken);
        let has_lasted = std::mem::replace(&mut self.was_crowded, delay > CROWDED);
        // Only a request that was sent after the last change shows its effect.
        let is_news = self.changed_at.is_none_or(|at| now >= at + taken);
        let next = match delay {
            _ if self.was_crowded && has_lasted && flying > LEAST_REQUESTS => {
                self.requests.min(flying) / 2
            }
            _ if self.was_crowded || !is_news => return,
            delay if delay > CLEAR => self.requests + 1,
            _ => self.requests * 2,
        };
        (self.requests, self.changed_at) = (next.clamp(LEAST_REQUESTS, MOST_REQUESTS), Some(now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The bound after each quarter of a second, at a node that always uses it.
    fn bounds(millis: impl Fn(u64, u64) -> u64) -> Vec<u64> {
        let (mut crowd, began) = (Crowd::new(), Instant::now());
        let step = |step| {
            let taken = Duration::from_millis(millis(step, crowd.requests));
            crowd.observe(taken, crowd.requests, began + Duration::from_millis(step * 250));
            crowd.requests
        };
        (0..400).map(step).collect()
    }

    #[test]
    fn a_queue_that_follows_the_requests_is_kept_short() {
        let bounds = bounds(|step, requests| if step == 0 { 50 } else { 50 + requests * 100 });
        assert!(bounds[10..].iter().all(|&requests| requests <= 16), "{bounds:?}");
    }

    #[test]
    #[should_panic(expected = "jitter is taken for a queue")]
    fn known_issue_a_store_whose_latency_only_varies_is_used_in_full() {
        let mut bounds = bounds(|step, _| 20 + (step * step * 7919) % 2300);
        bounds.sort_unstable();
        assert!(bounds[200] >= MOST_REQUESTS / 2, "jitter is taken for a queue: {}", bounds[200]);
    }

    #[test]
    fn a_hiccup_changes_nothing_and_a_store_that_stays_slow_is_used_in_full_again() {
        let hiccup = bounds(|step, _| if step == 9 { 3000 } else { 50 });
        assert!(hiccup.iter().all(|&requests| requests == MOST_REQUESTS));
        let slow = bounds(|step, _| if step < 9 { 50 } else { 2000 });
        assert_eq!((slow[40], slow[160]), (LEAST_REQUESTS, MOST_REQUESTS));
    }
}
