//! Outages that show only as a jump of the time. A paused node makes no attempt that could fail.
//! And without the store, the time of a node with a slow clock stands still, and jumps afterwards.

use std::{ops::Range, time::Duration};

use tokio::time::Instant;

use crate::outage::SHORTEST_MS;

/// A running node reads the time each second.
const PAUSE_MS: i64 = SHORTEST_MS + 1000;
/// A later jump is not put down to a failure.
const JUMPS_WITHIN: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Jumps {
    last_read: Option<(i64, Instant)>,
    /// When a row of failures began, and when its last was seen.
    failures: Option<(i64, Instant)>,
}

impl Jumps {
    pub fn note_failure(&mut self, started_ms: i64) {
        let since = self.failing_since().map_or(started_ms, |since| since.min(started_ms));
        self.failures = Some((since, Instant::now()));
    }

    /// Takes a reading of the time. Returns the outage that a jump of it shows.
    pub fn read(&mut self, now: i64) -> Option<Range<i64>> {
        let (before, at) = self.last_read.replace((now, Instant::now()))?;
        let elapsed_ms = at.elapsed().as_millis() as i64;
        if elapsed_ms >= PAUSE_MS {
            return Some(before..now);
        }
        let has_jumped = now - before - elapsed_ms >= SHORTEST_MS;
        let since = self.failing_since().filter(|_| has_jumped)?;
        self.failures = None;
        Some(since..now)
    }

    fn failing_since(&self) -> Option<i64> {
        self.failures.filter(|(_, last)| last.elapsed() < JUMPS_WITHIN).map(|(since, _)| since)
    }
}
