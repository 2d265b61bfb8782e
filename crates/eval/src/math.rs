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

    #[must_use]
    pub fn times(self, factor: f64) -> Self {
        Self { rounded: self.rounded * factor, lost: self.lost * factor }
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

/// A mean that survives a sum beyond the largest float.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Mean {
    small: Sum,
    /// The terms above `HUGE`, divided by it. A power of two scales without rounding.
    huge: Sum,
    count: f64,
}

const HUGE: f64 = f64::from_bits((1023 + 900) << 52);

impl Mean {
    #[inline]
    pub fn add(&mut self, term: f64) {
        self.count += 1.0;
        if term.abs() < HUGE { self.small.add(term) } else { self.huge.add(term / HUGE) }
    }

    pub fn merge(&mut self, other: Self) {
        self.small.merge(other.small);
        self.huge.merge(other.huge);
        self.count += other.count;
    }

    pub fn value(self) -> f64 {
        self.small.total() / self.count + self.huge.total() / self.count * HUGE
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
        let delta = term - self.mean.total();
        self.mean.add(delta / self.count);
        self.squares.add(delta * (term - self.mean.total()));
    }

    pub fn merge(&mut self, other: Self) {
        if self.count == 0.0 {
            *self = other;
        } else if other.count > 0.0 {
            let delta = other.mean.total() - self.mean.total();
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
}

/// Rising order, with NaN first.
pub fn nan_first(a: &f64, b: &f64) -> Ordering {
    a.partial_cmp(b).unwrap_or_else(|| b.is_nan().cmp(&a.is_nan()))
}

/// The quantile of `values`, interpolated between neighbours. Reorders them.
pub fn quantile(quantile: f64, values: &mut [f64]) -> f64 {
    if values.is_empty() || quantile.is_nan() {
        return f64::NAN;
    }
    if !(0.0..=1.0).contains(&quantile) {
        return f64::INFINITY.copysign(quantile);
    }
    let rank = quantile * (values.len() - 1) as f64;
    let (_, &mut lower, above) = values.select_nth_unstable_by(rank as usize, nan_first);
    let upper = above.iter().copied().min_by(nan_first).unwrap_or(lower);
    let weight = rank - rank.floor();
    lower * (1.0 - weight) + upper * weight
}
