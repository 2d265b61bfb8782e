//! A rate, averaged with exponential decay.

use std::time::Duration;

#[derive(Clone, Copy, Debug, Default)]
pub struct Rate<const MEMORY_SECONDS: u32 = 20> {
    per_second: f64,
    at: Duration,
    first_at: Option<Duration>,
}

impl<const MEMORY_SECONDS: u32> Rate<MEMORY_SECONDS> {
    /// One that has held for some time, unless it is zero.
    pub fn of(per_second: u64, now: Duration) -> Self {
        let long_ago = now.saturating_sub(Duration::from_secs(10 * u64::from(MEMORY_SECONDS)));
        Self {
            per_second: per_second as f64,
            at: now,
            first_at: (per_second > 0).then_some(long_ago),
        }
    }

    pub fn add(&mut self, amount: u64, now: Duration) {
        self.per_second = self.decayed(now) + amount as f64 / f64::from(MEMORY_SECONDS);
        self.at = now;
        self.first_at.get_or_insert(now);
    }

    pub fn per_second(&self, now: Duration) -> u64 {
        self.decayed(now) as u64
    }

    /// Over the time since the first amount, where the plain average counts the time before as idle.
    pub fn per_second_so_far(&self, now: Duration) -> u64 {
        let age = now.saturating_sub(self.first_at.unwrap_or(now)).as_secs_f64().max(1.0);
        (self.decayed(now) / (1.0 - (-age / f64::from(MEMORY_SECONDS)).exp())) as u64
    }

    pub fn decayed(&self, now: Duration) -> f64 {
        self.per_second
            * (-now.saturating_sub(self.at).as_secs_f64() / f64::from(MEMORY_SECONDS)).exp()
    }
}
