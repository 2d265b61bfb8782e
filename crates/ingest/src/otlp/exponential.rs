//! An exponential histogram point as a native histogram.

use treering_core::{Reason, Result, proto::Fields, varint::unzigzag};
use treering_metrics::{CounterResetHint, Histogram, STALE_NAN, Span};

use crate::{
    native::{SCHEMAS, merge_buckets},
    samples::Refused,
};

/// Prometheus's own width for the zero bucket, where OTLP states none.
const DEFAULT_ZERO_THRESHOLD: f64 = 1e-128;

pub(super) fn exponential(
    point: &Fields<'_>,
    delta: bool,
    stale: bool,
) -> Result<Result<Histogram, Refused>> {
    if stale {
        return Ok(Ok(Histogram { sum: STALE_NAN, ..Histogram::default() }));
    }
    let scale = unzigzag(point.number(6)?) as i32;
    if scale < *SCHEMAS.start() {
        let cause = format!("an exponential histogram's scale is {scale}, and the least is -4");
        return Ok(Err((Reason::Unsupported, cause)));
    }
    let schema = scale.min(*SCHEMAS.end());
    let halvings = (scale - schema).min(63) as u32;
    let (positive_spans, positive_buckets) = buckets(Fields(point.bytes(8)?), halvings)?;
    let (negative_spans, negative_buckets) = buckets(Fields(point.bytes(9)?), halvings)?;
    let zero_threshold = f64::from_bits(point.number(14)?);
    Ok(Ok(Histogram {
        counter_reset_hint: if delta { CounterResetHint::Gauge } else { CounterResetHint::Unknown },
        schema,
        count: point.number(4)? as f64,
        sum: f64::from_bits(point.number(5)?),
        zero_count: point.number(7)? as f64,
        zero_threshold: if zero_threshold == 0.0 { DEFAULT_ZERO_THRESHOLD } else { zero_threshold },
        positive_spans,
        positive_buckets,
        negative_spans,
        negative_buckets,
        custom_values: Vec::new(),
    }))
}

fn buckets(side: Fields<'_>, halvings: u32) -> Result<(Vec<Span>, Vec<f64>)> {
    // OTLP numbers a bucket by its lower bound, and Prometheus by its upper.
    let first = i64::from(unzigzag(side.number(1)?) as i32) + 1;
    let counts = side.varints(2)?.into_iter().map(|count| count as f64);
    Ok(merge_buckets((first..).zip(counts), halvings))
}
