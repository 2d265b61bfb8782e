//! What a node does about a store that throttles or is out: it writes less often, and sends little
//! again.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::rate::Rate;

/// With these steps the slowdown rests where about a fifth of the writes fail. A store that fails
/// a tenth at random is therefore hardly spared, which would not help it.
const RISE: f32 = 1.25;
const FALL: f32 = 0.95;
/// The longest tick then leaves room for one retry within a write's deadline.
const MAX_SLOWDOWN: f32 = 7.0;
/// Each such stretch without a failure halves the slowdown.
const HALVE_AFTER: Duration = Duration::from_secs(2);

/// Retries may send this share of the usual bytes, and as much again of those that get through.
const RETRY_SHARE: f64 = 0.5;
const LEAST_BYTES_PER_SECOND: f64 = 4096.0;
/// What may be spent at once, as for a few unlucky writes together.
const BURST: Duration = Duration::from_secs(2);

/// By how much the node's logs widen their ticks.
#[derive(Debug, Default)]
pub(super) struct Slowdown(Mutex<Option<(f32, Instant)>>);

impl Slowdown {
    pub fn factor(&self) -> f32 {
        self.0.lock().map_or(1.0, Self::now)
    }

    fn now((factor, failed_at): (f32, Instant)) -> f32 {
        let halvings = failed_at.elapsed().div_duration_f32(HALVE_AFTER).floor();
        (factor / halvings.exp2()).max(1.0)
    }

    pub fn note(&self, has_failed: bool) {
        let mut state = self.0.lock();
        *state = match has_failed {
            true => Some(((state.map_or(1.0, Self::now) * RISE).min(MAX_SLOWDOWN), Instant::now())),
            false => state.map(|(factor, failed_at)| (factor * FALL, failed_at)),
        };
    }
}

/// Bounds the bytes that are uploaded again, as retries or as hedges.
#[derive(Debug)]
pub(super) struct RetryBudget {
    began: Instant,
    /// However large, an upload costs no more than this, so that the end of an outage is noticed.
    max_cost: Duration,
    state: Mutex<Spending>,
}

#[derive(Debug)]
struct Spending {
    /// Of the uploads that succeeded, as it was at the last, so that an outage does not wear it down.
    usual: Rate<60>,
    bytes_per_second: f64,
    /// Until when the budget has been spent.
    spent_until: Instant,
}

impl RetryBudget {
    pub fn new(max_cost: Duration) -> Self {
        let (began, usual) = (Instant::now(), Rate::default());
        let state = Mutex::new(Spending { usual, bytes_per_second: 0.0, spent_until: began });
        Self { began, max_cost, state }
    }

    fn cost(&self, state: &Spending, bytes: f64) -> Duration {
        let allowed = (state.bytes_per_second * RETRY_SHARE).max(LEAST_BYTES_PER_SECOND);
        Duration::from_secs_f64(bytes / allowed).min(self.max_cost)
    }

    pub fn note_success(&self, bytes: u64) {
        let (mut state, age) = (self.state.lock(), self.began.elapsed());
        state.usual.add(bytes, age);
        // A young average has yet to rise to the rate.
        let maturity = 1.0 - (-(age.as_secs_f64() + 1.0) / 60.0).exp();
        state.bytes_per_second = state.usual.decayed(age) / maturity;
        let refund = self.cost(&state, bytes as f64 * RETRY_SHARE);
        state.spent_until = state.spent_until.checked_sub(refund).unwrap_or(self.began);
    }

    /// Waits until `bytes` may be sent again. Those who wait look again at most `BURST` apart.
    pub async fn spend(&self, bytes: u64) {
        loop {
            let now = Instant::now();
            let free_at = {
                let mut state = self.state.lock();
                if state.spent_until <= now + BURST {
                    state.spent_until =
                        state.spent_until.max(now) + self.cost(&state, bytes as f64);
                    return;
                }
                state.spent_until - BURST
            };
            sleep_until(free_at.min(now + BURST)).await;
        }
    }
}
