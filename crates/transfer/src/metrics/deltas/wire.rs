//! Encodes series as [`treering_ingest::IMPORT_MESSAGE`] has them.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use prost::Message;
use treering_core::{Labels, proto::Fields};

use super::{REACH_MS, stored::Value};
use crate::metrics::{Label, chunks::Sample};

/// So many of the largest usual histograms still fit in a request.
const SAMPLES_PER_PIECE: usize = 1000;
const HISTOGRAM_TIME_FIELD: u32 = 15;

#[derive(Message)]
struct Series {
    #[prost(message, repeated, tag = "1")]
    labels: Vec<Label>,
    #[prost(message, repeated, tag = "2")]
    samples: Vec<Sample>,
    #[prost(bytes = "vec", repeated, tag = "4")]
    histograms: Vec<Vec<u8>>,
    #[prost(message, repeated, tag = "5")]
    deltas: Vec<Claim>,
    #[prost(message, repeated, tag = "6")]
    claims: Vec<Claim>,
    #[prost(uint64, tag = "7")]
    reading: u64,
}

#[derive(Message)]
struct Claim {
    #[prost(uint32, tag = "1")]
    value: u32,
    #[prost(int64, tag = "2")]
    millis: i64,
    #[prost(message, optional, tag = "3")]
    sample: Option<Sample>,
    #[prost(bytes = "vec", optional, tag = "4")]
    histogram: Option<Vec<u8>>,
}

/// Tells whether an encoded series is more than remote write's.
pub fn has_deltas(series: &Bytes) -> bool {
    matches!(Fields(series).flatten().find(|own| own.0 != 1), Some((5, _)))
}

fn piece(labels: &Labels) -> Series {
    let label = |(name, value): (&str, &str)| Label { name: name.into(), value: value.into() };
    Series { labels: labels.iter().map(label).collect(), ..Series::default() }
}

fn dated(value: &Value, millis: i64) -> (Option<Sample>, Option<Vec<u8>>) {
    match value {
        Value::Float(bits) => (Some(Sample { value: f64::from_bits(*bits), millis }), None),
        Value::Histogram { encoded, .. } => {
            let mut encoded = encoded.clone();
            prost::encoding::int64::encode(HISTOGRAM_TIME_FIELD, &millis, &mut encoded);
            (None, Some(encoded))
        }
    }
}

pub fn plain(labels: &Labels, all: &[(i64, &Value)]) -> impl Iterator<Item = Bytes> {
    all.chunks(SAMPLES_PER_PIECE).map(|some| {
        let mut series = piece(labels);
        for (sample, histogram) in some.iter().map(|&(at, value)| dated(value, at)) {
            series.samples.extend(sample);
            series.histograms.extend(histogram);
        }
        series.encode_to_vec().into()
    })
}

/// Each of `all` has one of the `claims`.
pub fn deltas(
    labels: &Labels,
    all: &[(i64, &Value)],
    (reading, claims): (usize, &BTreeMap<i64, u32>),
    origins: &HashMap<i64, i64>,
) -> impl Iterator<Item = Bytes> {
    all.chunks(SAMPLES_PER_PIECE).map(move |some| {
        let mut series = Series { reading: reading as u64, ..piece(labels) };
        for &(at, own) in some {
            let (value, (sample, histogram)) = (claims[&at], dated(own, 0));
            let millis = *origins.get(&at).unwrap_or(&at);
            series.deltas.push(Claim { value, millis, sample, histogram });
        }
        // A sender must meet the rivals that it met in the source, even those that are not imported.
        let near = claims.range(some[0].0 - REACH_MS..=some[some.len() - 1].0 + REACH_MS);
        let rivals =
            near.filter(|own| claims.range(own.0 - REACH_MS..=own.0 + REACH_MS).nth(1).is_some());
        series.claims =
            rivals.map(|(&millis, &value)| Claim { value, millis, ..Claim::default() }).collect();
        series.encode_to_vec().into()
    })
}
