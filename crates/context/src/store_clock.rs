//! The object store's clock, as far as the timestamps on its objects reveal it.
//!
//! A timestamp may be seen long after it was made, so it gives bounds and not a time. The lower
//! one moves cluster time, and the upper one decides that a record is too new.

use std::{collections::VecDeque, time::Duration};

use treering_core::{TimeRange, Timestamp, nanos};

/// How many lower bounds are kept. A wrong one is forgotten after this many more.
const READINGS: usize = 16;
/// S3's timestamps are whole seconds.
pub(crate) const PRECISION_NANOS: i64 = 1_000_000_000;

/// The least that has passed in this much monotonic time, whose clock may run over 1% fast.
fn least_nanos(time: Duration) -> i64 {
    nanos(time - time / 64)
}

/// Offsets are the store's time less this node's monotonic time.
pub struct StoreClock {
    last: Timestamp,
    last_asked_at: Duration,
    lower_offsets: VecDeque<Timestamp>,
    upper_offset: Timestamp,
    /// The highest lower one, with monotonic time taken at its least.
    driftless_offset: Timestamp,
}

impl StoreClock {
    /// Starts from the timestamp of an object that was written between the two moments.
    pub fn new(time: Timestamp, after: Duration, before: Duration) -> Self {
        Self {
            last: time,
            last_asked_at: after,
            lower_offsets: [time.plus_nanos(-nanos(before))].into(),
            upper_offset: time.plus_nanos(PRECISION_NANOS - nanos(after)),
            driftless_offset: time.plus_nanos(-least_nanos(before)),
        }
    }

    /// Takes in the map's timestamp, from a request that was sent at `asked_at`.
    pub fn note(&mut self, time: Timestamp, asked_at: Duration, now: Duration) {
        if time != self.last {
            self.lower_offsets.truncate(READINGS - 1);
            self.lower_offsets.push_front(time.plus_nanos(-nanos(now)));
            self.driftless_offset = self.driftless_offset.max(time.plus_nanos(-least_nanos(now)));
        }
        if time > self.last {
            // The request before did not find this version, so it was written after that left.
            self.upper_offset = time.plus_nanos(PRECISION_NANOS - nanos(self.last_asked_at));
        }
        self.last = time;
        self.last_asked_at = asked_at;
    }

    /// The least time that has passed since the last timestamp.
    pub fn nanos_since_last(&self, now: Duration) -> i64 {
        self.at(now).start.0.saturating_sub(self.last.0).max(0)
    }

    /// A time that the store has reached even if this node's clock runs fast.
    pub fn despite_drift(&self, now: Duration) -> Timestamp {
        self.driftless_offset.plus_nanos(least_nanos(now))
    }

    pub fn at(&self, now: Duration) -> TimeRange {
        let lower = self.lower_offsets.iter().copied().fold(Timestamp::MIN, Timestamp::max);
        let [start, end] = [lower, lower.max(self.upper_offset)].map(|o| o.plus_nanos(nanos(now)));
        TimeRange::new(start, end)
    }
}
