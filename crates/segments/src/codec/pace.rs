//! How regularly a series was scraped in a stretch that a summary has thinned.
//!
//! An HA pair is read from the first replica that missed no scrape. A summary lacks most times, so it
//! keeps the shortest and the longest step between them. They are inexact, so that jitter costs no bytes.

use std::ops::RangeInclusive;

use crate::is_stale;

/// A stored step differs from the true one by at most one of this many parts of itself.
const TOLERANCE_PARTS: u32 = 32;

/// Of the steps between a stretch's samples that are not stale markers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pace {
    pub(super) shortest_ms: u32,
    pub(super) longest_ms: u32,
}

impl Pace {
    /// Summaries of earlier releases have no pace, and a step of 49 days is too long for one.
    pub const UNKNOWN: Self = Self { shortest_ms: 0, longest_ms: 0 };

    pub fn of(times: &[i64], values: &[f64]) -> Self {
        let mut shortest_ms = i64::MAX;
        let mut longest_ms = 0;
        let live = times.iter().zip(values).filter(|(_, value)| !is_stale(**value));
        let mut live_times = live.map(|(&time, _)| time);
        let Some(mut before_ms) = live_times.next() else { return Self::UNKNOWN };
        for time in live_times {
            shortest_ms = shortest_ms.min(time - before_ms);
            longest_ms = longest_ms.max(time - before_ms);
            before_ms = time;
        }
        Self::between(shortest_ms, longest_ms)
    }

    #[inline]
    pub fn between(shortest_ms: i64, longest_ms: i64) -> Self {
        match (shortest_ms.try_into(), longest_ms.try_into()) {
            (Ok(shortest_ms), Ok(longest_ms)) => Self { shortest_ms, longest_ms },
            _ => Self::UNKNOWN,
        }
    }

    /// Where the true shortest step lies.
    #[inline]
    pub fn shortest_ms(self) -> RangeInclusive<i64> {
        around(self.shortest_ms)
    }

    /// Where the true longest step lies.
    #[inline]
    pub fn longest_ms(self) -> RangeInclusive<i64> {
        around(self.longest_ms)
    }

    /// Whether it may be stored in place of an `exact` pace.
    #[inline]
    pub fn stands_for(self, exact: Self) -> bool {
        self.shortest_ms().contains(&exact.shortest_ms.into())
            && self.longest_ms().contains(&exact.longest_ms.into())
    }
}

#[inline]
fn around(step_ms: u32) -> RangeInclusive<i64> {
    let slack_ms = i64::from(step_ms / TOLERANCE_PARTS);
    i64::from(step_ms) - slack_ms..=i64::from(step_ms) + slack_ms
}
