//! When the cluster took no writes, and so how far an evaluation can trust what it reads.
//!
//! Senders keep their records through an outage, and resend them after a back-off. A time that is
//! evaluated before that has holes and ended alerts for good.

use std::ops::Range;

/// A takeover is shorter, and senders' requests wait through it.
const SHORTEST_MS: i64 = 4000;
/// Prometheus tries again within 5 s. This and the next are never longer than the outage itself.
const RESEND_MS: i64 = 8000;
/// The OpenTelemetry Collector tries again within 45 s.
pub const SLOW_RESEND_MS: i64 = 60_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trust {
    None,
    /// What is there is right, but what is absent may still come.
    Present,
    Full,
}

/// Times are in milliseconds.
#[derive(Default)]
pub struct Outages {
    failing_since: Option<i64>,
    /// The last success. An outage may have begun at any time since.
    worked_at: Option<i64>,
    recent: Vec<Range<i64>>,
}

impl Outages {
    /// Takes the outcome of an attempt that ran for this time.
    pub fn note(&mut self, attempt: Range<i64>, succeeded: bool) {
        let has_failed = self.is_failing();
        let start = self.failing_since.take().unwrap_or(attempt.start).min(attempt.start);
        if !succeeded {
            self.failing_since = Some(start);
            return;
        }
        let worked_at = self.worked_at.replace(attempt.end).unwrap_or(start);
        if has_failed || attempt.end - start >= SHORTEST_MS {
            self.recent.retain(|outage| attempt.end < after(outage, SLOW_RESEND_MS));
            match self.recent.last_mut() {
                Some(last) if start <= last.end => *last = last.start.min(start)..attempt.end,
                _ if attempt.end - worked_at.min(start) < SHORTEST_MS => {}
                _ => self.recent.push(worked_at.min(start)..attempt.end),
            }
        }
    }

    pub fn is_failing(&self) -> bool {
        self.failing_since.is_some()
    }

    /// Whether one has ended so lately that others may still be catching up.
    pub fn is_recent(&self, now: i64) -> bool {
        self.recent.iter().any(|outage| now < after(outage, SLOW_RESEND_MS))
    }

    pub fn overlaps(&self, time: Range<i64>) -> bool {
        self.recent.iter().any(|outage| outage.start <= time.end && time.start <= outage.end)
    }

    pub fn trust(&self, time: i64, now: i64) -> Trust {
        let trust = |outage: &Range<i64>| match now {
            _ if !(outage.start..after(outage, RESEND_MS)).contains(&time) => Trust::Full,
            now if now < after(outage, RESEND_MS) => Trust::None,
            now if now < after(outage, SLOW_RESEND_MS) => Trust::Present,
            _ => Trust::Full,
        };
        let ongoing = self.is_failing().then_some(Trust::None);
        self.recent.iter().map(trust).chain(ongoing).min().unwrap_or(Trust::Full)
    }
}

fn after(outage: &Range<i64>, most_ms: i64) -> i64 {
    outage.end + most_ms.min(outage.end - outage.start)
}
