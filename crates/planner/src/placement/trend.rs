//! What a figure has lately been.

use std::time::Duration;

/// An [`Extent`] covers the present period of this length, and the whole ones before it.
const PERIOD: Duration = Duration::from_secs(15);
const PERIODS: usize = 3;

/// A figure as it was last reported, and its moving average.
#[derive(Clone, Copy, Default)]
pub(super) struct Trend {
    pub recent: f64,
    pub lasting: f64,
}

impl Trend {
    pub fn steady(value: f64) -> Self {
        Self { recent: value, lasting: value }
    }

    /// `kept` is the share of the average that has not faded since the last call.
    pub fn note(&mut self, recent: f64, kept: f64) {
        *self = Self { recent, lasting: recent + (self.lasting - recent) * kept };
    }

    pub fn least(self) -> f64 {
        self.recent.min(self.lasting)
    }

    pub fn most(self) -> f64 {
        self.recent.max(self.lasting)
    }
}

/// The least and the most that a figure has been in the last 30 to 45 s.
#[derive(Clone, Copy)]
pub(super) struct Extent {
    /// By period, the present one first.
    least: [f64; PERIODS],
    most: [f64; PERIODS],
    period_began_at: Duration,
}

impl Extent {
    pub fn steady(value: f64, now: Duration) -> Self {
        Self { least: [value; PERIODS], most: [value; PERIODS], period_began_at: now }
    }

    pub fn note(&mut self, value: f64, now: Duration) {
        if now >= self.period_began_at + PERIOD {
            self.period_began_at = now;
            for periods in [&mut self.least, &mut self.most] {
                periods.rotate_right(1);
                periods[0] = value;
            }
        }
        self.least[0] = self.least[0].min(value);
        self.most[0] = self.most[0].max(value);
    }

    pub fn least(self) -> f64 {
        self.least.into_iter().fold(f64::INFINITY, f64::min)
    }

    pub fn most(self) -> f64 {
        self.most.into_iter().fold(f64::NEG_INFINITY, f64::max)
    }
}

/// The value that so many of the others exceed or equal, or the lowest if there are too few.
pub(super) fn nth_highest(values: impl Iterator<Item = f64>, higher: usize) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    let index = higher.min(values.len().checked_sub(1)?);
    Some(*values.select_nth_unstable_by(index, |a, b| b.total_cmp(a)).1)
}
