//! A writer's memory budget, shared so that a storm of one signal cannot starve the others.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use treering_core::{Error, Result, Signal};

/// A part on its way to the log is held as it came, as a record, and in the HTTP client.
const PART_COPIES: u64 = 2;
const RATE_MEMORY_SECONDS: f64 = 20.0;

pub(crate) struct Budget {
    limit_bytes: u64,
    /// By signal: what the tables hold, and the parts that are not yet durable.
    held_bytes: Mutex<[u64; 3]>,
}

/// A part's share of the budget, returned on drop.
pub(crate) struct Admitted {
    budget: Arc<Budget>,
    signal: Signal,
    bytes: u64,
}

impl Budget {
    pub fn new(limit_bytes: u64) -> Self {
        Self { limit_bytes, held_bytes: Mutex::default() }
    }

    /// Every signal may always hold an eighth of the limit. Past that, logs and traces are
    /// refused at three quarters full, which leaves the rest for the metrics that alerts need.
    pub fn admit(self: &Arc<Self>, signal: Signal, part_bytes: usize) -> Result<Admitted> {
        let eighth = self.limit_bytes / 8;
        let ceiling = if signal == Signal::Metrics { 8 * eighth } else { 6 * eighth };
        let mut held = self.held_bytes.lock();
        if held[signal as usize] >= eighth && held.iter().sum::<u64>() >= ceiling {
            return Err(Error::Unavailable(format!(
                "a writer has used its {} MiB of memory for unflushed data, {} MiB of it on {}: \
                 add writers or memory if this lasts",
                self.limit_bytes >> 20,
                held[signal as usize] >> 20,
                signal.as_str()
            )));
        }
        let bytes = part_bytes as u64 * PART_COPIES;
        held[signal as usize] += bytes;
        Ok(Admitted { budget: self.clone(), signal, bytes })
    }

    pub fn replace(&self, signal: Signal, old_bytes: u64, new_bytes: u64) {
        let held = &mut self.held_bytes.lock()[signal as usize];
        *held = *held - old_bytes + new_bytes;
    }

    pub fn held_bytes(&self) -> [u64; 3] {
        *self.held_bytes.lock()
    }

    /// Whether tables should flush early, before anything has to be refused.
    pub fn is_tight(&self) -> bool {
        self.held_bytes().iter().sum::<u64>() >= self.limit_bytes / 8 * 5
    }
}

impl Drop for Admitted {
    fn drop(&mut self) {
        self.budget.replace(self.signal, self.bytes, 0);
    }
}

/// A rate, averaged with exponential decay.
#[derive(Default)]
pub(crate) struct Rate {
    per_second: f64,
    at: Duration,
}

impl Rate {
    pub fn add(&mut self, amount: u64, now: Duration) {
        self.per_second = self.decayed(now) + amount as f64 / RATE_MEMORY_SECONDS;
        self.at = now;
    }

    pub fn per_second(&self, now: Duration) -> u64 {
        self.decayed(now) as u64
    }

    fn decayed(&self, now: Duration) -> f64 {
        self.per_second * (-now.saturating_sub(self.at).as_secs_f64() / RATE_MEMORY_SECONDS).exp()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_storm_leaves_room_for_metrics_and_traces() {
        let budget = Arc::new(Budget::new(8000));
        let fill =
            |signal| std::iter::from_fn(|| budget.admit(signal, 50).ok()).collect::<Vec<_>>();
        let held = [Signal::Logs, Signal::Metrics, Signal::Traces].map(fill);
        assert_eq!(budget.held_bytes(), [2000, 6000, 1000]);
        drop(held);
        assert_eq!(budget.held_bytes(), [0; 3]);
    }
}
