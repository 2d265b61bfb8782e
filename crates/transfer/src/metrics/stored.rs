//! One cluster's samples of a metric, and the claims that say which deltas they are.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use bytes::Bytes;
use prost::Message;
use treering_core::Labels;
use treering_ingest::claims::{DeltaId, claims_for};
use treering_segments::is_stale;

use crate::metrics::{
    Label, Series,
    chunks::{Histogram, Sample},
};

/// So many of the largest usual histograms still fit in a request.
const SAMPLES_PER_PIECE: usize = 1000;

pub type Samples = BTreeMap<i64, Value>;
/// By the labels of their hidden series and their millisecond, the ids of the deltas that a sample
/// adds up, rising. A sender's claim has one.
pub type Claims = HashMap<Labels, BTreeMap<i64, Vec<DeltaId>>>;

#[derive(Default)]
pub struct Stored {
    pub series: BTreeMap<Labels, Samples>,
    pub claims: Claims,
}

#[derive(Clone, PartialEq)]
pub enum Value {
    Float(u64),
    /// A histogram, encoded without its time.
    Histogram {
        encoded: Vec<u8>,
        is_stale: bool,
    },
}

impl Value {
    fn of(histogram: &Histogram) -> Self {
        let is_stale = histogram.sum.is_some_and(is_stale);
        Self::Histogram { encoded: histogram.encode_to_vec(), is_stale }
    }

    fn histogram(&self) -> Option<Histogram> {
        let Self::Histogram { encoded, .. } = self else { return None };
        Some(Histogram::decode(&encoded[..]).expect("it was encoded here"))
    }

    pub fn is_stale(&self) -> bool {
        match *self {
            Self::Float(bits) => is_stale(f64::from_bits(bits)),
            Self::Histogram { is_stale, .. } => is_stale,
        }
    }

    /// The sum of two values, unless they are of different types or have different buckets.
    pub fn plus(&self, other: &Self) -> Option<Self> {
        if let (&Self::Float(first), &Self::Float(second)) = (self, other) {
            return Some(Self::Float((f64::from_bits(first) + f64::from_bits(second)).to_bits()));
        }
        Some(Self::of(&self.histogram()?.plus(&other.histogram()?)?))
    }
}

impl Stored {
    /// One series may come in several pieces.
    pub fn add_samples(&mut self, all: &[Bytes]) -> Result<()> {
        for encoded in all {
            let series = Series::decode(encoded.clone())?;
            let values = self.series.entry(labels_of(&series)?).or_default();
            let floats = series.samples.iter();
            values.extend(floats.map(|it| (it.millis, Value::Float(it.value.to_bits()))));
            for mut histogram in series.histograms {
                values.insert(std::mem::take(&mut histogram.millis), Value::of(&histogram));
            }
        }
        Ok(())
    }

    /// Removes the samples that these series have too, with the same values.
    pub fn remove_all(&mut self, all: &[Bytes]) -> Result<()> {
        let mut other = Self::default();
        other.add_samples(all)?;
        for (labels, samples) in &mut self.series {
            let Some(others) = other.series.get(labels) else { continue };
            samples.retain(|millis, value| others.get(millis) != Some(value));
        }
        Ok(())
    }

    /// The time of each sample that is no stale marker.
    pub fn millis(&self) -> impl Iterator<Item = i64> {
        let samples = self.series.values().flatten();
        samples.filter(|(_, value)| !value.is_stale()).map(|(&millis, _)| millis)
    }

    pub fn add_claims(&mut self, all: Vec<Bytes>) -> Result<()> {
        for encoded in all {
            let series = Series::decode(encoded)?;
            let labels = labels_of(&series)?;
            let id = |value: u64| DeltaId::of_claim(&labels, value);
            let claims = self.claims.entry(labels.clone()).or_default();
            claims.extend(series.samples.iter().map(|it| (it.millis, vec![id(it.value as u64)])));
            for list in &series.histograms {
                let half = |bound: f64| u64::from(bound as u64 as u32);
                let pairs = list.custom_values.as_chunks().0.iter();
                let ids = pairs.map(|&[low, high]| id(half(high) << 32 | half(low)));
                claims.insert(list.millis, ids.collect());
            }
        }
        Ok(())
    }
}

/// The hidden series in which the claims for one stored series may lie.
pub struct ClaimsOfSeries<'a>(Vec<Option<&'a BTreeMap<i64, Vec<DeltaId>>>>);

impl<'a> ClaimsOfSeries<'a> {
    pub fn new(claims: &'a Claims, series: &Labels) -> Self {
        Self(claims_for(series).iter().map(|labels| claims.get(labels)).collect())
    }

    /// The ids of a millisecond's deltas. There are none if it has no claim.
    pub fn ids(&self, millis: i64) -> &'a [DeltaId] {
        self.0.iter().find_map(|claims| (*claims)?.get(&millis)).map_or(&[], Vec::as_slice)
    }

    /// The position in [`claims_for`] of the hidden series that has a millisecond's claim.
    pub fn position(&self, millis: i64) -> Option<usize> {
        self.0.iter().position(|claims| claims.is_some_and(|all| all.contains_key(&millis)))
    }
}

pub fn labels_of(series: &Series) -> Result<Labels> {
    let pair = |encoded: &Bytes| Label::decode(&encoded[..]).map(|label| (label.name, label.value));
    Ok(Labels::from_pairs(series.labels.iter().map(pair).collect::<Result<Vec<_>, _>>()?))
}

/// Encodes a series as remote write does, in pieces.
pub fn encode(labels: &Labels, samples: &Samples) -> Vec<Bytes> {
    let label = |(name, value): (&str, &str)| {
        Bytes::from(Label { name: name.into(), value: value.into() }.encode_to_vec())
    };
    let piece = |some: &[(&i64, &Value)]| {
        let mut series = Series { labels: labels.iter().map(label).collect(), ..Series::default() };
        for &(&millis, value) in some {
            if let Value::Float(bits) = *value {
                series.samples.push(Sample { value: f64::from_bits(bits), millis });
            } else if let Some(mut histogram) = value.histogram() {
                histogram.millis = millis;
                series.histograms.push(histogram);
            }
        }
        Bytes::from(series.encode_to_vec())
    };
    Vec::from_iter(samples).chunks(SAMPLES_PER_PIECE).map(piece).collect()
}

/// Encodes claims as [`treering_ingest::claims`] describes them.
pub fn encode_claims(claims: &Claims) -> Vec<Bytes> {
    let of_series = |(labels, claims): (&Labels, &BTreeMap<i64, Vec<DeltaId>>)| {
        let halves = |id: &DeltaId| [id.to_claim(labels) as u32, id.extension];
        let bound = |(place, half): (u64, u32)| (place << 32 | u64::from(half)) as f64;
        let sample = |(&millis, ids): (&i64, &Vec<DeltaId>)| {
            if let [only] = ids[..] {
                return (millis, Value::Float((only.to_claim(labels) as f64).to_bits()));
            }
            let bounds = (0..).zip(ids.iter().flat_map(halves)).map(bound).collect();
            (millis, Value::of(&Histogram::with_bounds(bounds)))
        };
        encode(labels, &claims.iter().map(sample).collect())
    };
    claims.iter().flat_map(of_series).collect()
}
