//! Unix time, tied to the monotonic clock once, so that a step of the wall clock cannot bend a schedule or its record.

use std::time::Duration;

use tokio::time::Instant;

use crate::data::{SECOND_NS, now_ns};

#[derive(Clone, Copy)]
pub struct Clock {
    began: Instant,
    began_ns: i64,
}

impl Clock {
    pub fn start() -> Self {
        Self { began: Instant::now(), began_ns: now_ns() }
    }

    pub fn now_ns(&self) -> i64 {
        self.began_ns + self.began.elapsed().as_nanos() as i64
    }

    /// Zero for a time that has not come yet.
    pub fn since(&self, time_ns: i64) -> Duration {
        Duration::from_nanos((self.now_ns() - time_ns).max(0) as u64)
    }

    pub fn second(&self) -> i64 {
        self.now_ns() / SECOND_NS
    }

    pub async fn sleep_until(&self, time_ns: i64) {
        if time_ns > self.now_ns() {
            let distance = Duration::from_nanos((time_ns - self.began_ns) as u64);
            tokio::time::sleep_until(self.began + distance).await;
        }
    }
}
