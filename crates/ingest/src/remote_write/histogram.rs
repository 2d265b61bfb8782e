//! Native histograms, whose message is the same in both versions of remote write.

use treering_core::{
    Result,
    proto::{Fields, Malformed, Value},
    varint::unzigzag,
};
use treering_metrics::{CounterResetHint, Histogram, Span};

use crate::{native, samples::Samples};

pub(super) fn push(samples: &mut Samples<'_>, message: &[u8]) -> Result<()> {
    samples.make_room_to_read(message.len())?;
    match read(Fields(message)) {
        Ok((millis, histogram)) => samples.histogram(millis, &histogram),
        Err(Malformed) => {
            samples.refuse_sample(super::unreadable("a native histogram"));
            Ok(())
        }
    }
}

pub(super) fn read(message: Fields<'_>) -> Result<(i64, Histogram), Malformed> {
    let mut histogram = Histogram::default();
    let mut millis = 0;
    for field in message.clone() {
        match field? {
            (1, Value::Varint(count)) => histogram.count = count as f64,
            (2, Value::Fixed64(bits)) => histogram.count = f64::from_bits(bits),
            (3, Value::Fixed64(bits)) => histogram.sum = f64::from_bits(bits),
            (4, Value::Varint(schema)) => histogram.schema = unzigzag(schema) as i32,
            (5, Value::Fixed64(bits)) => histogram.zero_threshold = f64::from_bits(bits),
            (6, Value::Varint(count)) => histogram.zero_count = count as f64,
            (7, Value::Fixed64(bits)) => histogram.zero_count = f64::from_bits(bits),
            (8, Value::Bytes(bytes)) => histogram.negative_spans.push(span(bytes)?),
            (11, Value::Bytes(bytes)) => histogram.positive_spans.push(span(bytes)?),
            (14, Value::Varint(1)) => histogram.counter_reset_hint = CounterResetHint::Reset,
            (14, Value::Varint(2)) => histogram.counter_reset_hint = CounterResetHint::NotReset,
            (14, Value::Varint(3)) => histogram.counter_reset_hint = CounterResetHint::Gauge,
            (15, Value::Varint(time)) => millis = time as i64,
            // Skipping a value of another type would store a zero.
            (1..=8 | 11 | 15, _) => return Err(Malformed),
            _ => {}
        }
    }
    histogram.negative_buckets = buckets(&message, 9, 10)?;
    histogram.positive_buckets = buckets(&message, 12, 13)?;
    histogram.custom_values = message.fixed64s(16)?.into_iter().map(f64::from_bits).collect();
    native::coarsen(&mut histogram);
    Ok((millis, histogram))
}

fn span(message: &[u8]) -> Result<Span, Malformed> {
    let message = Fields(message);
    Ok(Span { offset: unzigzag(message.number(1)?) as i32, length: message.number(2)? as u32 })
}

/// Integer histograms give differences between neighbouring buckets, and float ones give counts.
fn buckets(message: &Fields<'_>, deltas: u32, counts: u32) -> Result<Vec<f64>, Malformed> {
    let summed = message.varints(deltas)?.into_iter().scan(0i64, |count, delta| {
        *count = count.wrapping_add(unzigzag(delta));
        Some(*count as f64)
    });
    Ok(summed.chain(message.fixed64s(counts)?.into_iter().map(f64::from_bits)).collect())
}
