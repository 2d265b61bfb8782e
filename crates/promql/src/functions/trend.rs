//! The functions that fit a line or a trend to a window of floats.

use treering_eval::math::Sum;

use super::{Window, seconds};
use crate::values::Value;

impl Window<'_> {
    pub(super) fn derivative(&mut self) -> Option<Value> {
        self.needs_floats(2)?;
        Some(self.regression(self.samples.times[0]).0.into())
    }

    pub(super) fn prediction(&mut self) -> Option<Value> {
        self.needs_floats(2)?;
        let (slope, intercept) = self.regression(self.now);
        Some((slope * self.arguments[0] + intercept).into())
    }

    /// The least-squares line: its slope a second, and its value at `origin`.
    fn regression(&self, origin: i64) -> (f64, f64) {
        let values = self.samples.floats;
        if values.iter().all(|&value| value == values[0]) {
            return if values[0].is_infinite() { (f64::NAN, f64::NAN) } else { (0.0, values[0]) };
        }
        let mut sums = [Sum::default(); 4];
        for (&time, &y) in self.samples.times.iter().zip(values) {
            let x = seconds(time - origin);
            sums.iter_mut().zip([x, y, x * y, x * x]).for_each(|(sum, term)| sum.add(term));
        }
        let [x, y, xy, xx] = sums.map(Sum::total);
        let count = values.len() as f64;
        let slope = (xy - x * y / count) / (xx - x * x / count);
        (slope, y / count - slope * x / count)
    }

    /// Holt's linear smoothing, whose arguments weigh the newest level and the newest trend.
    pub(super) fn smooth(&mut self) -> Option<Value> {
        self.needs_floats(2)?;
        let [level_weight, trend_weight] = self.arguments;
        let values = self.samples.floats;
        let mut level = values[0];
        let mut trend = values[1] - values[0];
        for &value in &values[1..] {
            let next = level_weight * value + (1.0 - level_weight) * (level + trend);
            trend = trend_weight * (next - level) + (1.0 - trend_weight) * trend;
            level = next;
        }
        Some(level.into())
    }
}
