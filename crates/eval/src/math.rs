//! Sums, means, variances and quantiles that keep their precision and can be merged.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

/// A compensated (Kahan-Neumaier) sum, so that the order of its terms hardly matters.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Sum {
    rounded: f64,
    lost: f64,
}

impl Sum {
    #[inline]
    pub fn add(&mut self, term: f64) {
        // Knuth's two-sum finds the rounding error without a branch.
        let rounded = self.rounded + term;
        let from_term = rounded - self.rounded;
        self.lost += (self.rounded - (rounded - from_term)) + (term - from_term);
        self.rounded = rounded;
    }

    pub fn merge(&mut self, other: Self) {
        self.add(other.rounded);
        self.lost += other.lost;
    }

    #[inline]
    pub fn total(self) -> f64 {
        if self.lost.is_finite() { self.rounded + self.lost } else { self.rounded }
    }
}

impl FromIterator<f64> for Sum {
    #[inline]
    fn from_iter<I: IntoIterator<Item = f64>>(terms: I) -> Self {
        let mut sum = Self::default();
        terms.into_iter().for_each(|term| sum.add(term));
        sum
    }
}

/// A sum that may pass the largest float, as long as it is divided before it is read.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct WideSum {
    small: Sum,
    /// The terms above `HUGE`, divided by it. A power of two scales without rounding.
    huge: Sum,
}

const HUGE: f64 = f64::from_bits((1023 + 900) << 52);

impl WideSum {
    #[inline]
    pub fn add(&mut self, term: f64) {
        if term.abs() < HUGE { self.small.add(term) } else { self.huge.add(term / HUGE) }
    }

    #[inline]
    pub fn merge(&mut self, other: Self) {
        self.small.merge(other.small);
        self.huge.merge(other.huge);
    }

    pub fn divided_by(self, divisor: f64) -> f64 {
        self.small.total() / divisor + self.huge.total() / divisor * HUGE
    }
}

impl From<f64> for WideSum {
    #[inline]
    fn from(term: f64) -> Self {
        let mut sum = Self::default();
        sum.add(term);
        sum
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Mean {
    sum: WideSum,
    count: f64,
}

impl Mean {
    #[inline]
    pub fn add(&mut self, term: f64) {
        self.sum.add(term);
        self.count += 1.0;
    }

    pub fn merge(&mut self, other: Self) {
        self.sum.merge(other.sum);
        self.count += other.count;
    }

    pub fn value(self) -> f64 {
        self.sum.divided_by(self.count)
    }
}

/// A population variance, by Welford's method.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Variance {
    count: f64,
    mean: Sum,
    squares: Sum,
}

impl Variance {
    #[inline]
    pub fn add(&mut self, term: f64) {
        self.count += 1.0;
        let delta = self.above_mean(term);
        self.mean.add(delta / self.count);
        self.squares.add(delta * self.above_mean(term));
    }

    pub fn merge(&mut self, other: Self) {
        if self.count == 0.0 {
            *self = other;
        } else if other.count > 0.0 {
            let delta = self.above_mean(other.mean.rounded) + other.mean.lost;
            let share = other.count / (self.count + other.count);
            self.mean.add(delta * share);
            self.squares.merge(other.squares);
            self.squares.add(delta * delta * self.count * share);
            self.count += other.count;
        }
    }

    pub fn value(self) -> f64 {
        self.squares.total() / self.count
    }

    /// Rounding the mean first would make the variance of large, close terms, such as
    /// timestamps, depend on their order.
    #[inline]
    fn above_mean(&self, term: f64) -> f64 {
        (term - self.mean.rounded) - self.mean.lost
    }
}

/// Rising order, with NaN first.
pub fn nan_first(a: &f64, b: &f64) -> Ordering {
    a.partial_cmp(b).unwrap_or_else(|| b.is_nan().cmp(&a.is_nan()))
}

/// What a quantile outside 0 to 1 stands for, whatever the data.
pub fn quantile_out_of_range(quantile: f64) -> Option<f64> {
    (!(0.0..=1.0).contains(&quantile)).then_some(quantile * f64::INFINITY)
}

/// The quantile of `values`, interpolated between neighbours. Reorders them.
pub fn quantile(quantile: f64, values: &mut [f64]) -> f64 {
    if values.is_empty() {
        return f64::NAN;
    }
    if let Some(value) = quantile_out_of_range(quantile) {
        return value;
    }
    let rank = quantile * (values.len() - 1) as f64;
    let (_, &mut lower, above) = values.select_nth_unstable_by(rank as usize, nan_first);
    let upper = above.iter().copied().min_by(nan_first).unwrap_or(lower);
    interpolate(lower, upper, rank.fract())
}

/// The value at a share of the way from `lower` to `upper`.
pub(crate) fn interpolate(lower: f64, upper: f64, share: f64) -> f64 {
    // Arithmetic would turn no share of an infinity into NaN, and round equal neighbours.
    if share == 0.0 || lower.to_bits() == upper.to_bits() {
        return lower;
    }
    lower * (1.0 - share) + upper * share
}
