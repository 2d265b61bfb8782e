//! What a node does about a store that throttles or is out: it writes less often, and sends little
//! again.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use treering_core::Rate;

/// A lone failure barely widens the tick, since a store that fails at random is not helped by that.
const RISE: f32 = 1.2;
const RISE_AFTER_ANOTHER: f32 = 2.0;
const FALL: f32 = 0.97;
/// The longest tick then leaves room for one retry within a write's deadline.
const MAX_SLOWDOWN: f32 = 7.0;
/// Without a failure the slowdown holds for a while, and then keeps halving. Any faster, and most
/// writes would be spent on finding the limit again.
const HOLD_FOR: Duration = Duration::from_secs(2);
const HALVE_EVERY: Duration = Duration::from_secs(3);
/// After this many writes in a row have been stored, a retry is likely to be too.
const HEALTHY_STREAK: u32 = 3;

/// Retries may send this share of the usual bytes.
const RETRY_SHARE: f64 = 0.7;
const LEAST_BYTES_PER_SECOND: f64 = 16_384.0;
/// What may be spent at once, as for a few unlucky writes together.
const BURST: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(100);
const USUAL_SECONDS: u32 = 60;

/// How a node's writes have lately fared. `None` until one fails.
#[derive(Debug, Default)]
pub(super) struct Congestion(Mutex<Option<Failing>>);

#[derive(Clone, Copy, Debug)]
struct Failing {
    slowdown: f32,
    failed_at: Instant,
    successes_since: u32,
}

impl Failing {
    fn slowdown(self) -> f32 {
        let halvings =
            self.failed_at.elapsed().saturating_sub(HOLD_FOR).div_duration_f32(HALVE_EVERY);
        (self.slowdown / halvings.exp2()).max(1.0)
    }
}

impl Congestion {
    /// By how much the node's logs widen their ticks.
    pub fn slowdown(&self) -> f32 {
        self.0.lock().map_or(1.0, Failing::slowdown)
    }

    fn is_healthy(&self) -> bool {
        self.0.lock().is_some_and(|failing| failing.successes_since >= HEALTHY_STREAK)
    }

    pub fn note_failure(&self) {
        let mut state = self.0.lock();
        let is_lone = state.is_none_or(|last| last.successes_since >= HEALTHY_STREAK);
        let rise = if is_lone { RISE } else { RISE_AFTER_ANOTHER };
        let slowdown = (state.map_or(1.0, Failing::slowdown) * rise).min(MAX_SLOWDOWN);
        *state = Some(Failing { slowdown, failed_at: Instant::now(), successes_since: 0 });
    }

    pub fn note_success(&self) {
        if let Some(failing) = &mut *self.0.lock() {
            failing.slowdown *= FALL;
            failing.successes_since = failing.successes_since.saturating_add(1);
        }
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
        let (mut state, age) = (self.state.lock(), self.began.elapsed());
        state.stored.add(bytes, age);
        // A young average has yet to rise to the rate.
        let maturity = 1.0 - (-(age.as_secs_f64() + 1.0) / f64::from(USUAL_SECONDS)).exp();
        state.usual_bytes_per_second = state.stored.decayed(age) / maturity;
    }

    /// Waits until `bytes` may be sent again, or until other writes show that the trouble is over.
    pub async fn spend(&self, bytes: u64, congestion: &Congestion) {
        let was_healthy = congestion.is_healthy();
        while !self.try_spend(bytes) && (was_healthy || !congestion.is_healthy()) {
            sleep(LOOK_EVERY).await;
        }
    }

    fn try_spend(&self, bytes: u64) -> bool {
        let (mut state, now) = (self.state.lock(), self.began.elapsed());
        let has_room = state.spent_until <= now + BURST;
        if has_room {
            let allowed = (state.usual_bytes_per_second * RETRY_SHARE).max(LEAST_BYTES_PER_SECOND);
            let cost = Duration::from_secs_f64(bytes as f64 / allowed).min(self.max_cost);
            state.spent_until = state.spent_until.max(now) + cost;
        }
        has_room
    }
}
