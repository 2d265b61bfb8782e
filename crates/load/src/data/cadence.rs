//! The times of a numbered run of records, from number to time and back in constant time.

use std::ops::Range;

use super::Random;

/// Record `n` falls at a random instant of the `n`th period, so times strictly increase.
#[derive(Clone, Copy, Debug)]
pub struct Cadence {
    pub(super) start_ns: i64,
    /// No record falls at or after this.
    pub(super) end_ns: i64,
    pub(super) period_ns: i64,
    pub(super) random: Random,
}

impl Cadence {
    pub(super) fn new(life_ns: Range<i64>, per_second: f64, random: Random) -> Self {
        let Range { start: start_ns, end: end_ns } = life_ns;
        // A rate of zero puts the first record decades ahead.
        let period_ns = (1e9 / per_second).clamp(1.0, 1e18) as i64;
        let start_ns = if per_second > 0.0 { start_ns } else { start_ns + period_ns };
        Self { start_ns, end_ns, period_ns, random }
    }

    pub fn time_ns(&self, number: u64) -> i64 {
        self.start_ns
            + number as i64 * self.period_ns
            + self.random.at(number).below(self.period_ns as u64) as i64
    }

    /// The numbers of the records in a window.
    pub fn within(&self, window_ns: &Range<i64>) -> Range<u64> {
        self.count_before(window_ns.start)..self.count_before(window_ns.end)
    }

    pub(super) fn count_before(&self, time_ns: i64) -> u64 {
        let time_ns = time_ns.min(self.end_ns);
        let period = ((time_ns - self.start_ns).max(0) / self.period_ns) as u64;
        period + u64::from(self.time_ns(period) < time_ns)
    }
}
