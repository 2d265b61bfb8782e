//! Adding, scaling and comparing histograms, whose buckets must first be made to line up.

use std::{borrow::Cow, sync::Arc};

use itertools::{EitherOrBoth, Itertools};

use super::{Hint, Histogram};

/// Prometheus and its clients take bounds from a table whose last digits are not exact.
const TABLE_ERROR: f64 = 1e-12;

/// What a histogram counts in.
pub trait Count: Copy + Default {
    fn add(&mut self, other: Self);
    fn is_zero(self) -> bool;
}

impl Count for f64 {
    fn add(&mut self, other: Self) {
        *self += other;
    }

    fn is_zero(self) -> bool {
        self == 0.0
    }
}

/// One histogram has custom buckets and the other exponential ones.
#[derive(Clone, Copy, Debug)]
pub struct Incompatible;

#[derive(Clone, Copy, Debug)]
pub struct Combined {
    /// Custom bounds differed, and only those in both were kept.
    pub reconciled: bool,
}

impl<C: Count> Histogram<C> {
    pub fn add(&mut self, other: &Self) -> Result<Combined, Incompatible> {
        self.combine(other, C::add)
    }

    fn combine(
        &mut self,
        other: &Self,
        apply: impl Fn(&mut C, C),
    ) -> Result<Combined, Incompatible> {
        if self.is_custom() != other.is_custom() {
            return Err(Incompatible);
        }
        self.hint = match (self.hint, other.hint) {
            (hint, other) if hint == other => hint,
            (Hint::Gauge, _) | (_, Hint::Gauge) => Hint::Gauge,
            _ => Hint::Unknown,
        };
        let reconciled = self.bounds != other.bounds;
        let mut other = Cow::Borrowed(other);
        if reconciled {
            self.share_bounds(other.to_mut());
        }
        // Each widening may take in a bucket that straddles the threshold, and so overshoot.
        while !self.is_custom() && self.zero_threshold != other.zero_threshold {
            if self.zero_threshold < other.zero_threshold {
                self.widen_zero_bucket(other.zero_threshold);
            } else {
                other.to_mut().widen_zero_bucket(self.zero_threshold);
            }
        }
        if other.schema > self.schema {
            other.to_mut().reduce_schema(self.schema);
        }
        self.reduce_schema(other.schema);
        apply(&mut self.zero_count, other.zero_count);
        apply(&mut self.count, other.count);
        apply(&mut self.sum, other.sum);
        combine_side(&mut self.positive, &other.positive, &apply);
        combine_side(&mut self.negative, &other.negative, &apply);
        Ok(Combined { reconciled })
    }

    /// Lowers the resolution to `schema`, if it is higher.
    pub fn reduce_schema(&mut self, schema: i32) {
        if !self.is_custom()
            && schema < self.schema
            && schema >= *super::EXPONENTIAL_SCHEMAS.start()
        {
            let shift = std::mem::replace(&mut self.schema, schema) - schema;
            for side in [&mut self.positive, &mut self.negative] {
                renumber(side, |index| (index.saturating_sub(1) >> shift) + 1);
            }
        }
    }

    /// Moves both histograms to the custom bounds that they have in common.
    fn share_bounds(&mut self, other: &mut Self) {
        let [bounds, others] = [&*self, other].map(|h| h.bounds.as_deref().unwrap_or_default());
        let both = bounds
            .iter()
            .merge_join_by(others, |a, b| a.total_cmp(b))
            .filter_map(|pair| pair.both());
        let shared: Arc<[f64]> = both.map(|(&bound, _)| bound).collect();
        for histogram in [self, other] {
            let mut side = std::mem::take(&mut histogram.positive);
            renumber(&mut side, |index| {
                shared.partition_point(|&bound| bound < histogram.bound(index)) as i32
            });
            histogram.positive = side;
            histogram.bounds = Some(shared.clone());
        }
    }

    /// A bound, or the zero threshold if that is the same bound as a client's table has it.
    fn bound_beside(&self, index: i32, threshold: f64) -> f64 {
        let bound = self.bound(index);
        if (bound / threshold - 1.0).abs() < TABLE_ERROR { threshold } else { bound }
    }

    /// Raises the zero threshold to `threshold`, or past it to the end of a bucket in use.
    fn widen_zero_bucket(&mut self, mut threshold: f64) {
        let below = |h: &Self, index: i32, threshold| {
            h.bound_beside(index.saturating_sub(1), threshold) < threshold
        };
        for &(index, count) in self.positive.iter().chain(&self.negative) {
            if !count.is_zero() && below(self, index, threshold) {
                threshold = threshold.max(self.bound_beside(index, threshold));
            }
        }
        let [positive, negative] = [&self.positive, &self.negative]
            .map(|side| side.partition_point(|&(index, _)| below(self, index, threshold)));
        for (_, count) in self.positive.drain(..positive).chain(self.negative.drain(..negative)) {
            self.zero_count.add(count);
        }
        self.zero_threshold = threshold;
    }
}

/// Gives buckets new indexes, in the same order, and joins those that get the same.
fn renumber<C: Count>(side: &mut Vec<(i32, C)>, new_index: impl Fn(i32) -> i32) {
    side.iter_mut().for_each(|(index, _)| *index = new_index(*index));
    side.dedup_by(|next, kept| {
        let same = next.0 == kept.0;
        if same {
            kept.1.add(next.1);
        }
        same
    });
}

fn combine_side<C: Count>(
    buckets: &mut Vec<(i32, C)>,
    other: &[(i32, C)],
    apply: impl Fn(&mut C, C),
) {
    if buckets.iter().map(|entry| entry.0).eq(other.iter().map(|entry| entry.0)) {
        return buckets
            .iter_mut()
            .zip(other)
            .for_each(|(bucket, other)| apply(&mut bucket.1, other.1));
    }
    let pairs =
        buckets.iter().copied().merge_join_by(other, |bucket, other| bucket.0.cmp(&other.0));
    let combined = pairs.map(|pair| {
        let (mut bucket, other) = match pair {
            EitherOrBoth::Left(bucket) => return bucket,
            EitherOrBoth::Right(other) => ((other.0, C::default()), other),
            EitherOrBoth::Both(bucket, other) => (bucket, other),
        };
        apply(&mut bucket.1, other.1);
        bucket
    });
    *buckets = combined.collect();
}

impl Histogram {
    pub fn subtract(&mut self, other: &Self) -> Result<Combined, Incompatible> {
        self.combine(other, |count, other| *count -= other)
    }

    #[must_use]
    pub fn times(self, factor: f64) -> Self {
        self.scale(factor, |count| count * factor)
    }

    /// Dividing by zero leaves no buckets.
    #[must_use]
    pub fn divided_by(mut self, divisor: f64) -> Self {
        if divisor == 0.0 {
            (self.positive, self.negative) = Default::default();
        }
        self.scale(divisor, |count| count / divisor)
    }

    fn scale(mut self, by: f64, scale: impl Fn(f64) -> f64) -> Self {
        let buckets = self.positive.iter_mut().chain(&mut self.negative).map(|entry| &mut entry.1);
        for count in buckets.chain([&mut self.zero_count, &mut self.count, &mut self.sum]) {
            *count = scale(*count);
        }
        if by < 0.0 {
            self.hint = Hint::Gauge;
        }
        self
    }

    /// Whether a counter must have started again between `before` and this.
    pub fn is_reset_since(&self, before: &Self) -> bool {
        match self.hint {
            Hint::Reset => true,
            Hint::NotReset => false,
            Hint::Unknown | Hint::Gauge => self.falls_from(before),
        }
    }

    /// Whether its counts show a reset, whatever its hint says.
    pub fn falls_from(&self, before: &Self) -> bool {
        if self.count < before.count
            || self.is_custom() != before.is_custom()
            || self.schema > before.schema
            || self.zero_threshold < before.zero_threshold
        {
            return true;
        }
        let mut now = Cow::Borrowed(self);
        let mut before = Cow::Borrowed(before);
        if now.bounds != before.bounds {
            now.to_mut().share_bounds(before.to_mut());
        }
        // Widening to the same threshold would still take in a bucket that straddles it.
        if now.zero_threshold != before.zero_threshold {
            before.to_mut().widen_zero_bucket(now.zero_threshold);
        }
        if now.schema != before.schema {
            before.to_mut().reduce_schema(now.schema);
        }
        let is_compared = |index| {
            now.is_custom() || now.bound_beside(index, now.zero_threshold) > now.zero_threshold
        };
        let fell = |now: &[(i32, f64)], before: &[(i32, f64)]| {
            now.iter().merge_join_by(before, |a, b| a.0.cmp(&b.0)).any(|pair| match pair {
                EitherOrBoth::Left(_) => false,
                EitherOrBoth::Right(before) => before.1 != 0.0 && is_compared(before.0),
                EitherOrBoth::Both(now, before) => now.1 < before.1 && is_compared(now.0),
            })
        };
        now.zero_threshold != before.zero_threshold
            || now.zero_count < before.zero_count
            || fell(&now.positive, &before.positive)
            || fell(&now.negative, &before.negative)
    }
}
