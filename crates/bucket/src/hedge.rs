//! When a request counts as slow, and so is sent again beside itself.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use tokio::sync::Semaphore;

/// The slowest transfer that is not taken for a delay.
const BYTES_PER_MS: u64 = 30_000;
/// Where the estimate of the store's 95th percentile starts, and how far it may rise.
const FIRST_SLOW_MICROS: u64 = 200_000;
const MAX_SLOW_MICROS: u64 = 1_500_000;

/// For one kind of request.
#[derive(Debug)]
pub(super) struct Hedger {
    slow_micros: AtomicU64,
    least_slow_micros: u64,
    /// More slow requests than this mean a slow store, which hedges would only make slower.
    pub turns: Semaphore,
}

impl Hedger {
    pub fn of_reads() -> Self {
        Self {
            slow_micros: FIRST_SLOW_MICROS.into(),
            least_slow_micros: 30_000,
            turns: Semaphore::new(24),
        }
    }

    /// A write costs a dozen reads, and only one that is late for its acknowledgment matters.
    pub fn of_writes() -> Self {
        Self { least_slow_micros: 100_000, turns: Semaphore::new(8), ..Self::of_reads() }
    }

    pub fn hedge_after(&self, bytes: u64) -> Duration {
        Duration::from_micros(self.slow_micros.load(Ordering::Relaxed)) * 3 / 2
            + transfer_time(bytes)
    }

    /// Steps up are 19 times the steps down, so the estimate rests where one request in 20 is
    /// slower. It rises quickly, so that a struggling store is not sent everything twice.
    pub fn observe(&self, bytes: u64, took: Duration) {
        let latency = took.saturating_sub(transfer_time(bytes));
        self.slow_micros.update(Ordering::Relaxed, Ordering::Relaxed, |slow| {
            let step = slow / 200;
            let next =
                if latency > Duration::from_micros(slow) { slow + 19 * step } else { slow - step };
            next.clamp(self.least_slow_micros, MAX_SLOW_MICROS)
        });
    }
}

fn transfer_time(bytes: u64) -> Duration {
    Duration::from_millis(bytes / BYTES_PER_MS)
}
