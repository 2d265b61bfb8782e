//! The times at which a summary by the half hour lets a window begin or end.
//!
//! A long graph has steps of whole half hours. Its windows are 5 minutes wide, or a step, or a step and a
//! scrape interval as with Grafana's `$__rate_interval`. So each edge lies 5 minutes before a half hour, or
//! in the minute up to it.

use std::ops::Range;

const MINUTE_MS: i64 = 60_000;
pub const HOUR_MS: i64 = 60 * MINUTE_MS;
const USUAL_WIDTH_MS: i64 = 5 * MINUTE_MS;

/// How often a summary's edges repeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Period {
    HalfHour,
    /// Only in files of earlier releases.
    Hour,
}

impl Period {
    #[inline]
    pub fn millis(self) -> i64 {
        match self {
            Self::HalfHour => HOUR_MS / 2,
            Self::Hour => HOUR_MS,
        }
    }

    /// The first edge at or after a time.
    #[inline]
    pub fn next_edge(self, time_ms: i64) -> i64 {
        let left_ms = time_ms.wrapping_neg().rem_euclid(self.millis());
        let before_ms =
            if left_ms >= USUAL_WIDTH_MS { USUAL_WIDTH_MS } else { left_ms.min(MINUTE_MS) };
        time_ms.saturating_add(left_ms - before_ms)
    }

    /// Cuts rising times at the edges.
    #[inline]
    pub fn stretches(self, times: &[i64]) -> impl Iterator<Item = Range<usize>> {
        let mut end = 0;
        std::iter::from_fn(move || {
            let start = end;
            let edge_ms = self.next_edge(*times.get(end)?);
            end += times[start..].iter().take_while(|&&time| time <= edge_ms).count();
            Some(start..end)
        })
    }
}
