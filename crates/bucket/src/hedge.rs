//! When a request counts as slow, and so is sent again beside itself. `journal/store-tail.md` has
//! the measurements.

use std::{collections::VecDeque, time::Duration};

use parking_lot::Mutex;
use tokio::sync::Semaphore;

/// What one connection to S3 carries. A slower one shows as latency, and is learned as that.
const BYTES_PER_MICROSECOND: u64 = 90;
const REMEMBERED: usize = 128;
/// Until this many requests have been timed, the store is taken to be as slow as is promised.
const LEAST_TIMED: usize = 16;
const FIRST_DELAY: Duration = Duration::from_millis(260);
const LONGEST_DELAY: Duration = Duration::from_millis(2250);
/// On the 90th percentile, this gives about S3's 96th. A store with no tail has answered every
/// request by then, and gets no copy.
const MARGIN: f32 = 1.15;

/// For one class of request. A tenth of them at most are copied, since the delay follows their times.
#[derive(Debug)]
pub(super) struct Hedger {
    /// The delay, and the last requests' times without their bytes'.
    learned: Mutex<(Duration, VecDeque<Duration>)>,
    least_delay: Duration,
    /// More slow requests than this mean a slow store, which hedges would only make slower.
    pub turns: Semaphore,
}

impl Hedger {
    pub fn of_reads() -> Self {
        Self {
            learned: Mutex::new((FIRST_DELAY, VecDeque::new())),
            least_delay: Duration::from_millis(45),
            turns: Semaphore::new(24),
        }
    }

    /// A write costs a dozen reads, and only one that is late for its acknowledgment matters.
    pub fn of_writes() -> Self {
        let least_delay = Duration::from_millis(120);
        Self { least_delay, turns: Semaphore::new(8), ..Self::of_reads() }
    }

    pub fn hedge_after(&self, bytes: u64) -> Duration {
        self.learned.lock().0 + transfer_time(bytes)
    }

    pub fn observe(&self, bytes: u64, took: Duration) {
        let (delay, times) = &mut *self.learned.lock();
        times.truncate(REMEMBERED - 1);
        times.push_front(took.saturating_sub(transfer_time(bytes)));
        if times.len() >= LEAST_TIMED {
            let p90 = *Vec::from(times.clone()).select_nth_unstable(times.len() * 9 / 10).1;
            *delay = p90.mul_f32(MARGIN).clamp(self.least_delay, LONGEST_DELAY);
        }
    }
}

fn transfer_time(bytes: u64) -> Duration {
    Duration::from_micros(bytes / BYTES_PER_MICROSECOND)
}
