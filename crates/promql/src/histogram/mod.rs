//! Native histograms as queries work on them: with each bucket's index beside its count.

mod arithmetic;
pub mod classic;
mod estimate;
mod total;
mod trim;

use std::{fmt, sync::Arc};

pub use arithmetic::{Combined, Incompatible};
use serde::{Deserialize, Serialize};
pub use total::Total;
use treering_core::{Error, Result};
use treering_eval::text::general;
pub use treering_metrics::CounterResetHint as Hint;
use treering_metrics::{CUSTOM_BUCKETS_SCHEMA, Span};

/// The schemas whose bucket bounds are powers of `2^(2^-schema)`.
const EXPONENTIAL_SCHEMAS: std::ops::RangeInclusive<i32> = -4..=8;

/// `C` is the type of a count: a float, or a compensated sum while many are added up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Histogram<C = f64> {
    pub hint: Hint,
    pub schema: i32,
    pub zero_threshold: f64,
    pub zero_count: C,
    pub count: C,
    pub sum: C,
    /// Indexes, rising, with their counts. Empty buckets may be left out.
    pub positive: Vec<(i32, C)>,
    pub negative: Vec<(i32, C)>,
    /// The upper bounds of custom buckets.
    pub bounds: Option<Arc<[f64]>>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Bucket {
    pub lower: f64,
    pub upper: f64,
    pub count: f64,
}

impl Bucket {
    fn holds_zero(self) -> bool {
        self.lower <= 0.0 && self.upper >= 0.0
    }

    /// The share of the bucket below a value inside it, on a linear or a logarithmic scale.
    fn share_below(self, value: f64, linear: bool) -> f64 {
        let scale = |value: f64| if linear { value } else { value.abs().log2() };
        (scale(value) - scale(self.lower)) / (scale(self.upper) - scale(self.lower))
    }
}

impl<C> Histogram<C> {
    pub fn is_custom(&self) -> bool {
        self.bounds.is_some()
    }

    /// The upper bound of a positive bucket, which is the lower bound of the next.
    fn bound(&self, index: i32) -> f64 {
        if let Some(bounds) = &self.bounds {
            let bound = |index: usize| bounds.get(index).copied().unwrap_or(f64::INFINITY);
            return usize::try_from(index).map_or(f64::NEG_INFINITY, bound);
        }
        let exponent = f64::from(index) * 2f64.powi(-self.schema);
        if exponent == 1024.0 { f64::MAX } else { exponent.exp2() }
    }

    fn map<D>(&self, convert: impl Fn(&C) -> D) -> Histogram<D> {
        let side = |side: &[(i32, C)]| side.iter().map(|(i, count)| (*i, convert(count))).collect();
        Histogram {
            hint: self.hint,
            schema: self.schema,
            zero_threshold: self.zero_threshold,
            zero_count: convert(&self.zero_count),
            count: convert(&self.count),
            sum: convert(&self.sum),
            positive: side(&self.positive),
            negative: side(&self.negative),
            bounds: self.bounds.clone(),
        }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + (self.positive.len() + self.negative.len()) * size_of::<(i32, C)>()
    }
}

impl Histogram {
    /// The form in which a recording rule stores it.
    pub fn to_stored(&self) -> treering_metrics::Histogram {
        let side = |side: &[(i32, f64)]| {
            let mut next = 0;
            let spans = side.chunk_by(|a, b| a.0 + 1 == b.0).map(|run| {
                let offset = run[0].0 - std::mem::replace(&mut next, run[run.len() - 1].0 + 1);
                Span { offset, length: run.len() as u32 }
            });
            (spans.collect(), side.iter().map(|bucket| bucket.1).collect())
        };
        let (positive_spans, positive_buckets) = side(&self.positive);
        let (negative_spans, negative_buckets) = side(&self.negative);
        let &Self { zero_threshold, zero_count, count, sum, .. } = self;
        treering_metrics::Histogram {
            // Whether a counter was reset is known only against the series that it came from.
            counter_reset_hint: if self.hint == Hint::Gauge { Hint::Gauge } else { Hint::Unknown },
            schema: if self.is_custom() { CUSTOM_BUCKETS_SCHEMA } else { self.schema },
            zero_threshold,
            zero_count,
            count,
            sum,
            positive_spans,
            negative_spans,
            positive_buckets,
            negative_buckets,
            custom_values: self.bounds.as_deref().unwrap_or_default().to_vec(),
        }
    }

    /// Converts a stored histogram, sharing its custom bounds with the one before it.
    pub fn from_stored(
        stored: &treering_metrics::Histogram,
        before: Option<&Self>,
    ) -> Result<Self> {
        fn side(spans: &[Span], counts: &[f64]) -> Vec<(i32, f64)> {
            let mut next = 0i32;
            let indexes = spans.iter().flat_map(|span| {
                let first = next.saturating_add(span.offset);
                next = first.saturating_add_unsigned(span.length);
                first..next
            });
            let mut side = Vec::with_capacity(counts.len());
            side.extend(indexes.zip(counts.iter().copied()));
            side
        }
        let &treering_metrics::Histogram { schema, zero_threshold, zero_count, count, sum, .. } =
            stored;
        let is_custom = schema == CUSTOM_BUCKETS_SCHEMA;
        if !(is_custom || EXPONENTIAL_SCHEMAS.contains(&schema)) {
            let cause = format!("a histogram has schema {schema}, which cannot be evaluated");
            return Err(Error::Execution(cause));
        }
        // Formats 1 and 2 may hold such a threshold. With no width, every count keeps its bucket.
        let zero_threshold = if zero_threshold.is_nan() { 0.0 } else { zero_threshold };
        let shared = before.and_then(|before| before.bounds.clone());
        let shared = shared.filter(|bounds| **bounds == *stored.custom_values);
        Ok(Self {
            hint: stored.counter_reset_hint,
            schema,
            zero_threshold,
            zero_count,
            count,
            sum,
            positive: side(&stored.positive_spans, &stored.positive_buckets),
            negative: side(&stored.negative_spans, &stored.negative_buckets),
            bounds: is_custom.then(|| shared.unwrap_or_else(|| (*stored.custom_values).into())),
        })
    }

    /// The histogram's count and sum, without its buckets.
    pub fn totals(&self) -> Self {
        let Self { hint, schema, count, sum, .. } = *self;
        let bounds = self.is_custom().then(Arc::default);
        Self { hint, schema, count, sum, bounds, ..Self::default() }
    }

    fn positive_bucket(&self, (index, count): (i32, f64)) -> Bucket {
        Bucket { lower: self.bound(index.saturating_sub(1)), upper: self.bound(index), count }
    }

    fn negative_bucket(&self, entry: (i32, f64)) -> Bucket {
        let Bucket { lower, upper, count } = self.positive_bucket(entry);
        Bucket { lower: -upper, upper: -lower, count }
    }

    fn zero_bucket(&self) -> Bucket {
        Bucket { lower: -self.zero_threshold, upper: self.zero_threshold, count: self.zero_count }
    }

    /// The buckets that are not empty, from the lowest, cut back where they meet the zero bucket.
    pub fn buckets(&self) -> impl DoubleEndedIterator<Item = Bucket> {
        let filled = |entry: &&(i32, f64)| entry.1 != 0.0;
        let edge = self.zero_threshold;
        let negative = self.negative.iter().rev().filter(filled).map(move |&entry| {
            let bucket = self.negative_bucket(entry);
            Bucket { upper: bucket.upper.min(-edge), ..bucket }
        });
        let positive = self.positive.iter().filter(filled).map(move |&entry| {
            let bucket = self.positive_bucket(entry);
            if bucket.lower > 0.0 {
                Bucket { lower: bucket.lower.max(edge), ..bucket }
            } else {
                bucket
            }
        });
        negative.chain((self.zero_count > 0.0).then(|| self.zero_bucket())).chain(positive)
    }

    /// Whether a bucket includes its lower and its upper bound.
    pub fn includes_bounds(&self, bucket: Bucket) -> (bool, bool) {
        if self.is_custom() {
            return (bucket.lower == f64::NEG_INFINITY, true);
        }
        (bucket.lower < 0.0 || bucket.upper == 0.0, bucket.upper >= 0.0)
    }

    /// Leaves out the empty buckets.
    #[must_use]
    pub fn compact(mut self) -> Self {
        self.positive.retain(|&(_, count)| count != 0.0);
        self.negative.retain(|&(_, count)| count != 0.0);
        self
    }
}

impl PartialEq for Histogram {
    /// Equal data, bit for bit, whatever the hints.
    fn eq(&self, other: &Self) -> bool {
        let layout = |h: &Self| (h.schema, h.zero_threshold, h.positive.len(), h.negative.len());
        fn bits(h: &Histogram) -> impl Iterator<Item = (i32, u64)> {
            let totals = [h.count, h.sum, h.zero_count].map(|total| (0, total));
            let buckets = h.positive.iter().chain(&h.negative).copied();
            totals.into_iter().chain(buckets).map(|(index, count)| (index, count.to_bits()))
        }
        layout(self) == layout(other) && self.bounds == other.bounds && bits(self).eq(bits(other))
    }
}

impl fmt::Display for Histogram {
    /// The text that `count_values` makes a label of.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{{count:{}, sum:{}", general(self.count), general(self.sum))?;
        for bucket in self.buckets() {
            let (lower, upper) = self.includes_bounds(bucket);
            let open = if lower { '[' } else { '(' };
            let close = if upper { ']' } else { ')' };
            let [lower, upper, count] = [bucket.lower, bucket.upper, bucket.count].map(general);
            write!(f, ", {open}{lower},{upper}{close}:{count}")?;
        }
        f.write_str("}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stored_zero_threshold_that_is_not_a_number_has_no_width() {
        let stored = treering_metrics::Histogram {
            zero_threshold: f64::NAN,
            zero_count: 2.0,
            count: 3.0,
            positive_spans: vec![Span { offset: 0, length: 1 }],
            positive_buckets: vec![1.0],
            ..Default::default()
        };
        let read = Histogram::from_stored(&stored, None).unwrap();
        let buckets: Vec<_> =
            read.buckets().map(|bucket| (bucket.lower, bucket.upper, bucket.count)).collect();
        assert_eq!(buckets, [(0.0, 0.0, 2.0), (0.5, 1.0, 1.0)]);
    }
}
