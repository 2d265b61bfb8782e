//! Quantiles and fractions of a classic histogram: one cumulative count for each `le` label.

use treering_eval::math::quantile_out_of_range;

use super::{Bucket, estimate};
use crate::notes::{Note, Notes};

/// Counts that differ by less than this share are rounding, not a fault in the data.
const TOLERANCE: f64 = 1e-12;

/// One step's upper bounds, rising and distinct, with the count at or below each.
#[derive(Default)]
pub struct Classic(Vec<(f64, f64)>);

impl Classic {
    /// Replaces the buckets with others, given in rising order.
    pub fn fill(&mut self, buckets: impl Iterator<Item = (f64, f64)>) {
        self.0.clear();
        for (bound, count) in buckets {
            match self.0.last_mut() {
                Some(last) if last.0 == bound => last.1 += count,
                _ => self.0.push((bound, count)),
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The count of the `+Inf` bucket.
    fn total(&self) -> Option<f64> {
        self.0.last().filter(|last| last.0 == f64::INFINITY).map(|last| last.1)
    }

    pub fn quantile(&mut self, quantile: f64, metric: &str, notes: &mut Notes) -> f64 {
        if let Some(value) = quantile_out_of_range(quantile) {
            return value;
        }
        if self.total().is_some() && self.make_monotonic() {
            notes.add(Note::NotMonotonic(metric));
        }
        let Some(total) = self.total().filter(|&total| total != 0.0 && self.0.len() > 1) else {
            return f64::NAN;
        };
        let rank = quantile * total;
        let finite = &self.0[..self.0.len() - 1];
        let found = finite.partition_point(|&(_, count)| count < rank || (count + rank).is_nan());
        let Some(&(upper, count)) = finite.get(found) else { return finite[found - 1].0 };
        let (lower, below) = match found {
            0 if upper <= 0.0 => return upper,
            0 => (0.0, 0.0),
            _ => finite[found - 1],
        };
        lower + (upper - lower) * ((rank - below) / (count - below))
    }

    /// Raises each count to the one before, and says whether any fell by more than rounding.
    fn make_monotonic(&mut self) -> bool {
        let mut highest = self.0[0].1;
        let mut fell = false;
        for (_, count) in &mut self.0[1..] {
            let rounding = (*count - highest).abs() < TOLERANCE * (count.abs() + highest.abs());
            fell |= !rounding && *count < highest;
            if rounding || *count < highest {
                *count = highest;
            }
            highest = *count;
        }
        fell
    }

    /// The share of observations between two values.
    pub fn fraction(&self, between: [f64; 2]) -> f64 {
        let Some(total) = self.total() else { return f64::NAN };
        let lowest = if self.0[0].0 <= 0.0 { f64::NEG_INFINITY } else { 0.0 };
        estimate::fraction(between, total, |value| {
            let before = [(lowest, 0.0)].into_iter().chain(self.0.iter().copied());
            let buckets = before.zip(&self.0).map(|((lower, below), &(upper, count))| Bucket {
                lower,
                upper,
                count: count - below,
            });
            estimate::rank_of(value, buckets, true).map_or(total, |rank| rank.min(total))
        })
    }
}
