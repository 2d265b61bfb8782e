//! Record time. Nothing here reads a clock.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Nanoseconds since the Unix epoch.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Timestamp(pub i64);

impl Timestamp {
    pub const MIN: Self = Self(i64::MIN);
    pub const MAX: Self = Self(i64::MAX);

    pub const fn from_millis(millis: i64) -> Self {
        Self(millis.saturating_mul(1_000_000))
    }

    pub const fn from_minutes(minutes: i64) -> Self {
        Self(minutes.saturating_mul(60_000_000_000))
    }

    /// The whole minute at or after it. A minute thus ends with its number, as a query's step does.
    #[inline]
    pub const fn minute(self) -> i64 {
        self.0.saturating_sub(1).div_euclid(Self::from_minutes(1).0) + 1
    }

    pub const fn from_secs(secs: i64) -> Self {
        Self(secs.saturating_mul(1_000_000_000))
    }

    /// Whole milliseconds, rounded down.
    pub const fn millis(self) -> i64 {
        self.0.div_euclid(1_000_000)
    }

    #[must_use]
    pub const fn plus_nanos(self, nanos: i64) -> Self {
        Self(self.0.saturating_add(nanos))
    }
}

/// The times from `start` up to, but not including, `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TimeRange {
    pub start: Timestamp,
    pub end: Timestamp,
}

impl TimeRange {
    pub const ALL: Self = Self::new(Timestamp::MIN, Timestamp::MAX);
    /// Holds nothing, and leaves any range unchanged under [`Self::hull`].
    pub const EMPTY: Self = Self::new(Timestamp::MAX, Timestamp::MIN);

    pub const fn new(start: Timestamp, end: Timestamp) -> Self {
        Self { start, end }
    }

    /// The range from `first` to `last`, both included.
    pub const fn inclusive(first: Timestamp, last: Timestamp) -> Self {
        Self::new(first, last.plus_nanos(1))
    }

    /// The smallest range that holds all of `times`.
    pub fn around(times: impl IntoIterator<Item = Timestamp>) -> Self {
        times.into_iter().fold(Self::EMPTY, |all, time| all.hull(Self::inclusive(time, time)))
    }

    pub fn is_empty(self) -> bool {
        self.start >= self.end
    }

    pub fn contains(self, time: Timestamp) -> bool {
        self.start <= time && time < self.end
    }

    pub fn covers(self, other: Self) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    pub fn overlaps(self, other: Self) -> bool {
        !self.intersect(other).is_empty()
    }

    #[must_use]
    pub fn intersect(self, other: Self) -> Self {
        Self::new(self.start.max(other.start), self.end.min(other.end))
    }

    /// Longer by `nanos` at each end.
    #[must_use]
    pub fn widened(self, nanos: i64) -> Self {
        Self::new(self.start.plus_nanos(-nanos), self.end.plus_nanos(nanos))
    }

    /// The smallest range that covers both.
    #[must_use]
    pub fn hull(self, other: Self) -> Self {
        Self::new(self.start.min(other.start), self.end.max(other.end))
    }
}

/// Converts a duration for [`Timestamp::plus_nanos`], saturating at 292 years.
pub fn nanos(duration: Duration) -> i64 {
    i64::try_from(duration.as_nanos()).unwrap_or(i64::MAX)
}
