//! Native histograms, with absolute float counts as in Prometheus's `FloatHistogram`.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// A histogram as storage sees it: every field in one list of numbers.
pub type Flat = Arc<[f64]>;

/// The schema of a histogram whose bucket bounds are in `custom_values`.
pub const CUSTOM_BUCKETS_SCHEMA: i32 = -53;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum CounterResetHint {
    #[default]
    Unknown,
    Reset,
    NotReset,
    Gauge,
}

/// A run of buckets. `offset` is the gap since the last span, or the first span's bucket index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub offset: i32,
    pub length: u32,
}

/// Storage keeps every field bit for bit, and does not check that they agree.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram {
    pub counter_reset_hint: CounterResetHint,
    pub schema: i32,
    pub zero_threshold: f64,
    pub zero_count: f64,
    pub count: f64,
    pub sum: f64,
    pub positive_spans: Vec<Span>,
    pub negative_spans: Vec<Span>,
    /// Each bucket's own count: neither deltas nor cumulative.
    pub positive_buckets: Vec<f64>,
    pub negative_buckets: Vec<f64>,
    pub custom_values: Vec<f64>,
}

impl Histogram {
    /// Whether this is a stale marker, which a histogram carries in its sum.
    pub fn is_stale(&self) -> bool {
        crate::is_stale(self.sum)
    }

    /// Whether a [flat form](Self::flatten) is a stale marker.
    pub fn is_flat_stale(flat: &[f64]) -> bool {
        matches!(flat, [_, _, _, _, _, sum, ..] if crate::is_stale(*sum))
    }

    /// Whether both are one observation. Prometheus reads a sample back with a hint of resets that it
    /// did not send, and with the empty buckets of its neighbours.
    pub fn is_repeat_of(&self, other: &Self) -> bool {
        fn numbers(histogram: &Histogram) -> impl Iterator<Item = u64> {
            let is_gauge = f64::from(histogram.counter_reset_hint == CounterResetHint::Gauge);
            let scalars =
                [is_gauge, histogram.schema.into(), histogram.zero_threshold, histogram.zero_count];
            let all = scalars.into_iter().chain([histogram.count, histogram.sum]);
            all.chain(histogram.custom_values.iter().copied()).map(f64::to_bits)
        }
        numbers(self).eq(numbers(other))
            && filled(&self.positive_spans, &self.positive_buckets)
                .eq(filled(&other.positive_spans, &other.positive_buckets))
            && filled(&self.negative_spans, &self.negative_buckets)
                .eq(filled(&other.negative_spans, &other.negative_buckets))
    }

    /// Appends the flat form: the scalars, then each list behind its length.
    pub fn flatten(&self, out: &mut Vec<f64>) {
        let hint = f64::from(self.counter_reset_hint as u8);
        out.extend([hint, self.schema.into(), self.zero_threshold]);
        out.extend([self.zero_count, self.count, self.sum]);
        for spans in [&self.positive_spans, &self.negative_spans] {
            out.push(2.0 * spans.len() as f64);
            out.extend(spans.iter().flat_map(|span| [f64::from(span.offset), span.length.into()]));
        }
        for list in [&self.custom_values, &self.negative_buckets, &self.positive_buckets] {
            out.push(list.len() as f64);
            out.extend(list);
        }
    }

    pub fn from_flat(flat: &[f64]) -> Option<Self> {
        use CounterResetHint::{Gauge, NotReset, Reset, Unknown};
        let (&[hint, schema, zero_threshold, zero_count, count, sum], mut rest) =
            flat.split_first_chunk()?;
        let mut list = || {
            let length = *rest.split_off_first()? as usize;
            rest.split_off(..length)
        };
        let spans = |pairs: &[f64]| {
            let span = |pair: &[f64]| Span { offset: pair[0] as i32, length: pair[1] as u32 };
            pairs.chunks_exact(2).map(span).collect()
        };
        Some(Self {
            counter_reset_hint: *[Unknown, Reset, NotReset, Gauge].get(hint as usize)?,
            schema: schema as i32,
            zero_threshold,
            zero_count,
            count,
            sum,
            positive_spans: spans(list()?),
            negative_spans: spans(list()?),
            custom_values: list()?.to_vec(),
            negative_buckets: list()?.to_vec(),
            positive_buckets: list()?.to_vec(),
        })
    }
}

/// The index and bits of each bucket that is not empty.
fn filled(spans: &[Span], buckets: &[f64]) -> impl Iterator<Item = (Option<i64>, u64)> {
    let indexes = spans.iter().scan(0, |end, span| {
        let start = *end + i64::from(span.offset);
        *end = start + i64::from(span.length);
        Some(start..*end)
    });
    let indexes = indexes.flatten().map(Some).chain(std::iter::repeat(None));
    indexes
        .zip(buckets)
        .filter(|bucket| *bucket.1 != 0.0)
        .map(|(index, count)| (index, count.to_bits()))
}
