//! Quantiles, fractions and variance, estimated from a native histogram's buckets.

use itertools::Either;
use treering_eval::math::{Sum, quantile_out_of_range};

use super::{Bucket, Histogram};
use crate::notes::{Note, Notes};

impl Histogram {
    /// The part of a bucket in which its observations are taken to lie.
    ///
    /// The first custom bucket begins at zero if it ends above. An exponential histogram's bucket
    /// around zero ends at zero on a side that has no buckets while the other has.
    fn narrowed(&self, bucket: Bucket) -> Bucket {
        if self.is_custom() {
            let begins_at_zero = bucket.lower == f64::NEG_INFINITY && bucket.upper > 0.0;
            return if begins_at_zero { Bucket { lower: 0.0, ..bucket } } else { bucket };
        }
        match (self.negative.is_empty(), self.positive.is_empty()) {
            (true, false) if bucket.holds_zero() => Bucket { lower: 0.0, ..bucket },
            (false, true) if bucket.holds_zero() => Bucket { upper: 0.0, ..bucket },
            _ => bucket,
        }
    }

    /// How many observations the buckets hold, which leaves out any that were NaN.
    fn in_buckets(&self) -> f64 {
        self.buckets().map(|bucket| bucket.count).sum()
    }

    pub fn quantile(&self, quantile: f64, metric: &str, notes: &mut Notes) -> f64 {
        if let Some(value) = quantile_out_of_range(quantile) {
            return value;
        }
        if self.count == 0.0 {
            return f64::NAN;
        }
        // Counting from the nearer end is more precise, but NaNs are thought of as the highest.
        let rising = self.sum.is_nan() || quantile < 0.5;
        let (rank, buckets) = match rising {
            true => (quantile * self.count, Either::Left(self.buckets())),
            false => ((1.0 - quantile) * self.count, Either::Right(self.buckets().rev())),
        };
        let mut seen = 0.0;
        let mut bucket = Bucket::default();
        for next in buckets {
            seen += next.count;
            bucket = next;
            if seen >= rank {
                break;
            }
        }
        match (bucket.lower, bucket.upper) {
            _ if !self.is_custom() => {}
            (f64::NEG_INFINITY, ..=0.0) => return bucket.upper,
            (lower, f64::INFINITY) if lower.is_finite() => return lower,
            _ => {}
        }
        let bucket = self.narrowed(bucket);
        let seen = seen.min(self.count);
        if seen < rank && self.sum.is_nan() {
            notes.add(Note::NanObservations("quantile", "result is NaN", metric));
            return f64::NAN;
        } else if seen < rank {
            return bucket.upper;
        } else if self.sum.is_nan() && self.in_buckets() < self.count {
            notes.add(Note::NanObservations("quantile", "result is skewed higher", metric));
        }
        let share = if rising { rank - (seen - bucket.count) } else { seen - rank } / bucket.count;
        if self.is_custom() || bucket.holds_zero() {
            return bucket.lower + (bucket.upper - bucket.lower) * share;
        }
        let lower = bucket.lower.abs().log2();
        let upper = bucket.upper.abs().log2();
        (lower + (upper - lower) * share).exp2().copysign(bucket.lower)
    }

    /// The share of observations between two values.
    pub fn fraction(&self, [lower, upper]: [f64; 2], metric: &str, notes: &mut Notes) -> f64 {
        let mut counted = self.count;
        if self.sum.is_nan() && self.count != 0.0 && lower < upper {
            counted = self.in_buckets();
            if counted < self.count {
                let effect = "which are excluded from all fractions";
                notes.add(Note::NanObservations("fraction", effect, metric));
            }
        }
        fraction([lower, upper], self.count, |value| {
            let buckets = self.buckets().map(|bucket| self.narrowed(bucket));
            rank_of(value, buckets, self.is_custom()).map_or(counted, |rank| rank.min(counted))
        })
    }

    pub fn variance(&self) -> f64 {
        let mean = self.sum / self.count;
        let squares = self.buckets().map(|bucket| {
            let middle = match bucket {
                _ if self.is_custom() => (bucket.upper + bucket.lower) / 2.0,
                _ if bucket.holds_zero() => 0.0,
                _ => (bucket.upper * bucket.lower).sqrt().copysign(bucket.upper),
            };
            bucket.count * (middle - mean) * (middle - mean)
        });
        squares.collect::<Sum>().total() / self.count
    }
}

/// The share of `count` observations between two values, given how many lie below any value.
pub(super) fn fraction([lower, upper]: [f64; 2], count: f64, rank: impl Fn(f64) -> f64) -> f64 {
    if count == 0.0 || lower.is_nan() || upper.is_nan() {
        f64::NAN
    } else if lower >= upper {
        0.0
    } else {
        (rank(upper) - rank(lower)) / count
    }
}

/// How many observations lie below `value`, unless all the buckets do.
pub(super) fn rank_of(
    value: f64,
    buckets: impl Iterator<Item = Bucket>,
    linear: bool,
) -> Option<f64> {
    let mut rank = 0.0;
    for bucket in buckets {
        if bucket.lower >= value {
            return Some(rank);
        } else if bucket.upper > value && bucket.lower == f64::NEG_INFINITY {
            return Some(bucket.count);
        } else if bucket.upper > value {
            let share = bucket.share_below(value, linear || bucket.holds_zero());
            return Some(rank + bucket.count * share);
        }
        rank += bucket.count;
    }
    None
}
