//! Decodes the chunks of Prometheus 2.40 to 2.43 into remote write's messages.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use bitstream_io::{BigEndian, BitRead, BitReader};
use prost::Message;
use treering_core::varint::unzigzag;
use treering_segments::is_stale;

/// The bits of a number, by the count of ones before it: in a float's time, and in histograms.
const TIME_WIDTHS: [u32; 5] = [0, 14, 17, 20, 64];
const WIDTHS: [u32; 9] = [0, 3, 6, 9, 12, 18, 25, 56, 64];
/// Marks a gauge histogram, both in a chunk's header and in remote write's hint.
const GAUGE: u8 = 3;
const CUSTOM_BUCKETS_SCHEMA: i32 = -53;
const MAX_BUCKETS: u64 = 1 << 20;

#[derive(Message)]
pub struct Sample {
    // Otherwise -0 would be left out, as the default.
    #[prost(double, required, tag = "1")]
    pub value: f64,
    #[prost(int64, tag = "2")]
    pub millis: i64,
}

#[derive(Clone, Message)]
pub struct Histogram {
    #[prost(uint64, optional, tag = "1")]
    count: Option<u64>,
    #[prost(double, optional, tag = "2")]
    float_count: Option<f64>,
    #[prost(double, optional, tag = "3")]
    pub sum: Option<f64>,
    #[prost(sint32, tag = "4")]
    schema: i32,
    #[prost(double, tag = "5")]
    zero_threshold: f64,
    #[prost(uint64, optional, tag = "6")]
    zero_count: Option<u64>,
    #[prost(double, optional, tag = "7")]
    float_zero_count: Option<f64>,
    #[prost(message, repeated, tag = "8")]
    negative_spans: Vec<Span>,
    #[prost(sint64, repeated, tag = "9")]
    negative_deltas: Vec<i64>,
    #[prost(double, repeated, tag = "10")]
    negative_counts: Vec<f64>,
    #[prost(message, repeated, tag = "11")]
    positive_spans: Vec<Span>,
    #[prost(sint64, repeated, tag = "12")]
    positive_deltas: Vec<i64>,
    #[prost(double, repeated, tag = "13")]
    positive_counts: Vec<f64>,
    #[prost(int32, tag = "14")]
    hint: i32,
    #[prost(int64, tag = "15")]
    pub millis: i64,
    #[prost(double, repeated, tag = "16")]
    pub custom_values: Vec<f64>,
}

/// Each bucket's index and count.
fn indexed(spans: &[Span], counts: &[f64]) -> impl Iterator<Item = (i64, f64)> {
    let mut end = 0;
    let indexes = spans.iter().flat_map(move |span| {
        let first = end + i64::from(span.offset);
        end = first + i64::from(span.length);
        first..end
    });
    indexes.zip(counts.iter().copied())
}

/// The spans and counts of buckets in any order, with those of one index added up.
fn added(buckets: impl Iterator<Item = (i64, f64)>) -> (Vec<Span>, Vec<f64>) {
    let mut counts = BTreeMap::<i64, f64>::new();
    buckets.for_each(|(index, count)| *counts.entry(index).or_default() += count);
    let mut end = 0;
    let indexes = Vec::from_iter(counts.keys().copied());
    let spans = indexes.chunk_by(|a, b| a + 1 == *b).map(|run| {
        let offset = run[0] - std::mem::replace(&mut end, run[0] + run.len() as i64);
        Span { offset: offset as i32, length: run.len() as u32 }
    });
    (spans.collect(), counts.into_values().collect())
}

impl Histogram {
    /// An empty one with custom bounds.
    pub fn with_bounds(custom_values: Vec<f64>) -> Self {
        Self { schema: CUSTOM_BUCKETS_SCHEMA, custom_values, ..Self::default() }
    }

    /// The sum of two with float counts, if their buckets have the same bounds.
    pub fn plus(mut self, other: &Self) -> Option<Self> {
        let has_same_bounds = self.schema == other.schema
            && self.zero_threshold == other.zero_threshold
            && self.custom_values == other.custom_values;
        if !has_same_bounds {
            return None;
        }
        let add = |a: Option<f64>, b: Option<f64>| Some(a.unwrap_or(0.0) + b.unwrap_or(0.0));
        self.float_count = add(self.float_count, other.float_count);
        self.float_zero_count = add(self.float_zero_count, other.float_zero_count);
        self.sum = add(self.sum, other.sum);
        let positive = indexed(&other.positive_spans, &other.positive_counts);
        (self.positive_spans, self.positive_counts) =
            added(indexed(&self.positive_spans, &self.positive_counts).chain(positive));
        let negative = indexed(&other.negative_spans, &other.negative_counts);
        (self.negative_spans, self.negative_counts) =
            added(indexed(&self.negative_spans, &self.negative_counts).chain(negative));
        Some(self)
    }
}

#[derive(Clone, Message)]
struct Span {
    #[prost(sint32, tag = "1")]
    offset: i32,
    #[prost(uint32, tag = "2")]
    length: u32,
}

pub fn floats(chunk: &[u8]) -> Result<Vec<Sample>> {
    let mut bits = Bits::new(chunk);
    let mut time = Integer::default();
    let mut value = Float::default();
    let each = (0..bits.take(16)?).map(|place| {
        match place {
            0 => time.value = unzigzag(bits.varint()?),
            1 => time.accelerate(bits.varint()? as i64),
            _ => time.accelerate(bits.signed(&TIME_WIDTHS)?),
        }
        Ok(Sample { value: value.next(&mut bits, place)?, millis: time.value })
    });
    each.collect()
}

pub fn integer_histograms(chunk: &[u8]) -> Result<Vec<Histogram>> {
    let mut bits = Bits::new(chunk);
    let (length, layout, [positive, negative]) = bits.histogram_header()?;
    let mut totals = [Integer::default(); 2];
    let mut sum = Float::default();
    let mut time = Integer::default();
    let mut deltas = vec![Integer::default(); positive + negative];
    let each = (0..length).map(|place| {
        let millis = time.next(&mut bits, place)?;
        for total in &mut totals {
            match place {
                0 => total.value = bits.unsigned(&WIDTHS)?.0 as i64,
                _ => total.accelerate(bits.signed(&WIDTHS)?),
            }
        }
        let sum = sum.next(&mut bits, place)?;
        if is_stale(sum) {
            return Ok(Histogram { sum: Some(sum), millis, ..Histogram::default() });
        }
        let deltas = deltas.iter_mut().map(|delta| delta.next(&mut bits, place));
        let mut positive_deltas = deltas.collect::<Result<Vec<_>>>()?;
        let negative_deltas = positive_deltas.split_off(positive);
        let [count, zero_count] = totals.map(|total| Some(total.value as u64));
        let sum = Some(sum);
        let layout = layout.clone();
        Ok(Histogram { count, zero_count, sum, positive_deltas, negative_deltas, millis, ..layout })
    });
    each.collect()
}

pub fn float_histograms(chunk: &[u8]) -> Result<Vec<Histogram>> {
    let mut bits = Bits::new(chunk);
    let (length, layout, [positive, negative]) = bits.histogram_header()?;
    let mut time = Integer::default();
    let mut totals = [Float::default(); 3];
    let mut counts = vec![Float::default(); positive + negative];
    let each = (0..length).map(|place| {
        let millis = time.next(&mut bits, place)?;
        let mut total = |which: usize| totals[which].next(&mut bits, place).map(Some);
        let float_count = total(0)?;
        let float_zero_count = total(1)?;
        let sum = total(2)?;
        if sum.is_some_and(is_stale) {
            return Ok(Histogram { sum, millis, ..Histogram::default() });
        }
        let counts = counts.iter_mut().map(|count| count.next(&mut bits, place));
        let mut positive_counts = counts.collect::<Result<Vec<_>>>()?;
        let negative_counts = positive_counts.split_off(positive);
        let totals = Histogram { float_count, float_zero_count, sum, millis, ..layout.clone() };
        Ok(Histogram { positive_counts, negative_counts, ..totals })
    });
    each.collect()
}

/// A number that is stored as the change of its change.
#[derive(Clone, Copy, Default)]
struct Integer {
    value: i64,
    change: i64,
}

impl Integer {
    fn accelerate(&mut self, by: i64) {
        self.change = self.change.wrapping_add(by);
        self.value = self.value.wrapping_add(self.change);
    }

    fn next(&mut self, bits: &mut Bits<'_>, place: u64) -> Result<i64> {
        match (place, bits.signed(&WIDTHS)?) {
            (0, first) => self.value = first,
            (_, by) => self.accelerate(by),
        }
        Ok(self.value)
    }
}

/// A number that is stored as the stretch of bits in which it differs from the one before.
#[derive(Clone, Copy, Default)]
struct Float {
    value: u64,
    width: u32,
    shift: u32,
}

impl Float {
    fn next(&mut self, bits: &mut Bits<'_>, place: u64) -> Result<f64> {
        if place == 0 {
            self.value = bits.take(64)?;
        } else if bits.take(1)? == 1 {
            if bits.take(1)? == 1 {
                let leading = bits.take(5)? as u32;
                let width = bits.take(6)? as u32;
                self.width = if width == 0 { 64 } else { width };
                ensure!(leading + self.width <= 64, "a float has over 64 bits");
                self.shift = 64 - leading - self.width;
            }
            self.value ^= bits.take(self.width)? << self.shift;
        }
        Ok(f64::from_bits(self.value))
    }
}

struct Bits<'a>(BitReader<&'a [u8], BigEndian>);

impl<'a> Bits<'a> {
    fn new(chunk: &'a [u8]) -> Self {
        Self(BitReader::new(chunk))
    }

    fn take(&mut self, width: u32) -> Result<u64> {
        Ok(self.0.read_var(width)?)
    }

    fn varint(&mut self) -> Result<u64> {
        Ok(self.0.read_unsigned_vbr::<8, u64>()?)
    }

    /// A number, with the width that its prefix chose.
    fn unsigned(&mut self, widths: &[u32]) -> Result<(u64, u32)> {
        let mut ones = 0;
        while ones + 1 < widths.len() && self.take(1)? == 1 {
            ones += 1;
        }
        Ok((self.take(widths[ones])?, widths[ones]))
    }

    /// Unlike in two's complement, the number with only its top bit set is positive.
    fn signed(&mut self, widths: &[u32]) -> Result<i64> {
        Ok(match self.unsigned(widths)? {
            (number, width @ 1..64) if number > 1 << (width - 1) => number as i64 - (1 << width),
            (number, _) => number as i64,
        })
    }

    /// The count of samples, what they share, and how many positive and negative buckets they have.
    fn histogram_header(&mut self) -> Result<(u64, Histogram, [usize; 2])> {
        let length = self.take(16)?;
        let flags = self.take(8)? as u8;
        if length == 0 {
            return Ok(Default::default());
        }
        let zero_threshold = match self.take(8)? {
            0 => 0.0,
            255 => f64::from_bits(self.take(64)?),
            power => 2f64.powi(power as i32 - 244),
        };
        let layout = Histogram {
            hint: if flags >> 6 == GAUGE { GAUGE.into() } else { 0 },
            zero_threshold,
            schema: self.signed(&WIDTHS)? as i32,
            positive_spans: self.spans()?,
            negative_spans: self.spans()?,
            ..Histogram::default()
        };
        let buckets = [&layout.positive_spans, &layout.negative_spans]
            .map(|spans| spans.iter().map(|span| u64::from(span.length)).sum::<u64>());
        ensure!(buckets[0] + buckets[1] <= MAX_BUCKETS, "it has over {MAX_BUCKETS} buckets");
        Ok((length, layout, buckets.map(|count| count as usize)))
    }

    fn spans(&mut self) -> Result<Vec<Span>> {
        let each = (0..self.unsigned(&WIDTHS)?.0).map(|_| {
            let length = self.unsigned(&WIDTHS)?.0 as u32;
            Ok(Span { length, offset: self.signed(&WIDTHS)? as i32 })
        });
        each.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_negative_zero_keeps_its_sign() {
        let sent = Sample { value: -0.0, millis: 1 }.encode_to_vec();
        assert!(Sample::decode(&sent[..]).unwrap().value.is_sign_negative());
    }
}
