//! Bounds the bytes that are uploaded again, as retries or as hedges.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use treering_core::Rate;

use crate::window::Window;

/// Retries may send this share of the usual bytes.
const RETRY_SHARE: f64 = 0.7;
const LEAST_BYTES_PER_SECOND: f64 = 16_384.0;
/// What may be spent at once, as for a few unlucky writes together.
const BURST: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(100);
const USUAL_SECONDS: u32 = 60;

#[derive(Debug)]
pub(super) struct RetryBudget {
    began: Instant,
    /// However large, an upload costs no more than this, so that the end of an outage is noticed.
    max_cost: Duration,
    state: Mutex<Spending>,
}

#[derive(Debug, Default)]
struct Spending {
    stored: Rate<USUAL_SECONDS>,
    /// As it was at the last success, so that an outage does not wear it down.
    usual_bytes_per_second: f64,
    /// Until when the budget has been spent.
    spent_until: Duration,
}

impl RetryBudget {
    pub fn new(max_cost: Duration) -> Self {
        Self { began: Instant::now(), max_cost, state: Mutex::default() }
    }

    pub fn note_success(&self, bytes: u64) {
        let mut state = self.state.lock();
        let age = self.began.elapsed();
        state.stored.add(bytes, age);
        // A young average has yet to rise to the rate.
        let maturity = 1.0 - (-(age.as_secs_f64() + 1.0) / f64::from(USUAL_SECONDS)).exp();
        state.usual_bytes_per_second = state.stored.decayed(age) / maturity;
    }

    /// Waits until `bytes` may be sent again, or until other writes show that the trouble is over.
    pub async fn spend(&self, bytes: u64, window: &Window) {
        let had_recovered = window.has_recovered();
        while !self.try_spend(bytes) && (had_recovered || !window.has_recovered()) {
            sleep(LOOK_EVERY).await;
        }
    }

    fn try_spend(&self, bytes: u64) -> bool {
        let mut state = self.state.lock();
        let now = self.began.elapsed();
        let has_room = state.spent_until <= now + BURST;
        if has_room {
            let allowed = (state.usual_bytes_per_second * RETRY_SHARE).max(LEAST_BYTES_PER_SECOND);
            let cost = Duration::from_secs_f64(bytes as f64 / allowed).min(self.max_cost);
            state.spent_until = state.spent_until.max(now) + cost;
        }
        has_room
    }
}
