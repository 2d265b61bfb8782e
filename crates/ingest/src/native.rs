//! What a native histogram must satisfy before it is stored, so that queries can rely on it.

use std::ops::RangeInclusive;

use treering_metrics::{CUSTOM_BUCKETS_SCHEMA, Histogram, Span};

pub(crate) const SCHEMAS: RangeInclusive<i32> = -4..=8;
/// Past the index of any bucket of finite numbers, at the finest schema.
const MAX_BUCKET_INDEX: i64 = 1 << 19;

/// Prometheus reserves the schemas up to this one, and receives them as its own finest.
const FINEST_RESERVED_SCHEMA: i32 = 52;

/// Brings a histogram that is finer than any stored one down to the finest, if it is sound.
pub(crate) fn coarsen(histogram: &mut Histogram) {
    let Histogram {
        schema,
        positive_spans,
        positive_buckets,
        negative_spans,
        negative_buckets,
        ..
    } = histogram;
    let any_index = i32::MIN.into()..=i32::MAX.into();
    let sides = [(positive_spans, positive_buckets), (negative_spans, negative_buckets)];
    if !(SCHEMAS.end() + 1..=FINEST_RESERVED_SCHEMA).contains(schema)
        || sides.iter().any(|(spans, counts)| validate_side(spans, counts, &any_index).is_err())
    {
        return;
    }
    for (spans, counts) in sides {
        let indexes = spans.iter().scan(0, |next, span| {
            let first = *next + i64::from(span.offset);
            *next = first + i64::from(span.length);
            Some(first..*next)
        });
        let buckets = indexes.flatten().zip(counts.iter().copied());
        (*spans, *counts) = merge_buckets(buckets, (*schema - SCHEMAS.end()) as u32);
    }
    *schema = *SCHEMAS.end();
}

/// Merges buckets, given by rising index, in pairs `halvings` times, and leaves out the empty ones.
pub(crate) fn merge_buckets(
    buckets: impl Iterator<Item = (i64, f64)>,
    halvings: u32,
) -> (Vec<Span>, Vec<f64>) {
    let mut spans = Vec::<Span>::new();
    let mut counts = Vec::new();
    let mut next = 0;
    for (index, count) in buckets.filter(|(_, count)| *count != 0.0) {
        let index = ((index - 1) >> halvings) + 1;
        match (spans.last_mut(), counts.last_mut()) {
            (_, Some(last)) if index < next => *last += count,
            (Some(span), _) if index == next => {
                span.length += 1;
                counts.push(count);
            }
            _ => {
                spans.push(Span { offset: (index - next) as i32, length: 1 });
                counts.push(count);
            }
        }
        next = index + 1;
    }
    (spans, counts)
}

/// What it takes in a batch, where every number is a float.
pub(crate) fn stored_bytes(histogram: &Histogram) -> usize {
    let spans = histogram.positive_spans.len() + histogram.negative_spans.len();
    let buckets = histogram.positive_buckets.len() + histogram.negative_buckets.len();
    size_of::<Histogram>()
        + size_of::<f64>() * (2 * spans + buckets + histogram.custom_values.len())
}

/// Returns the end of a sentence that starts "a native histogram".
pub(crate) fn validate(histogram: &Histogram) -> Result<(), String> {
    let Histogram { schema, custom_values: bounds, .. } = histogram;
    let mut indexes = -MAX_BUCKET_INDEX..=MAX_BUCKET_INDEX;
    if *schema == CUSTOM_BUCKETS_SCHEMA {
        if !bounds.is_sorted_by(|a, b| a < b)
            || bounds.iter().any(|b| b.is_nan() || *b == f64::INFINITY)
        {
            return Err("has custom bounds that do not rise, or end in +Inf".into());
        }
        if !histogram.negative_spans.is_empty() || histogram.zero_count != 0.0 {
            return Err("with custom bounds has a zero or negative bucket".into());
        }
        indexes = 0..=bounds.len() as i64;
    } else if !SCHEMAS.contains(schema) {
        return Err(format!("has schema {schema}, which is neither -4 to 8 nor -53"));
    }
    if histogram.count < 0.0 || histogram.zero_count < 0.0 || histogram.zero_threshold < 0.0 {
        return Err("has a negative count or zero threshold".into());
    }
    if histogram.zero_threshold.is_nan() {
        return Err("has a zero threshold that is not a number".into());
    }
    validate_side(&histogram.positive_spans, &histogram.positive_buckets, &indexes)?;
    validate_side(&histogram.negative_spans, &histogram.negative_buckets, &indexes)
}

fn validate_side(
    spans: &[Span],
    buckets: &[f64],
    indexes: &RangeInclusive<i64>,
) -> Result<(), String> {
    let mut next = 0;
    let mut covered = 0;
    for (position, span) in spans.iter().enumerate() {
        let first = next + i64::from(span.offset);
        next = first + i64::from(span.length);
        covered += span.length as usize;
        if position > 0 && span.offset < 0 || first < *indexes.start() || next > indexes.end() + 1 {
            return Err(format!(
                "has a span at bucket {first} that is out of order or out of range"
            ));
        }
    }
    if covered != buckets.len() {
        return Err(format!("has spans for {covered} buckets, but {} buckets", buckets.len()));
    }
    if buckets.iter().any(|&count| count < 0.0) {
        return Err("has a bucket with a negative count".into());
    }
    Ok(())
}
