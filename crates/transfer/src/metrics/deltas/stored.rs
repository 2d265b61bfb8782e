//! One cluster's samples of a metric, and their claims.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use bytes::Bytes;
use prost::Message;
use treering_core::Labels;
use treering_segments::is_stale;

use crate::metrics::{Label, Series};

#[derive(Default)]
pub struct Stored {
    pub series: BTreeMap<Labels, BTreeMap<i64, Value>>,
    pub claims: HashMap<Labels, BTreeMap<i64, u32>>,
}

#[derive(PartialEq)]
pub enum Value {
    Float(u64),
    /// It is encoded without its time.
    Histogram {
        encoded: Vec<u8>,
        is_stale: bool,
    },
}

impl Value {
    pub fn is_stale(&self) -> bool {
        match *self {
            Self::Float(bits) => is_stale(f64::from_bits(bits)),
            Self::Histogram { is_stale, .. } => is_stale,
        }
    }
}

impl Stored {
    /// One series may come in several pieces.
    pub fn add_samples(&mut self, all: &[Bytes]) -> Result<()> {
        for encoded in all {
            let series = Series::decode(encoded.clone())?;
            let values = self.series.entry(labels_of(&series)?).or_default();
            let floats = series.samples.iter();
            values.extend(floats.map(|own| (own.millis, Value::Float(own.value.to_bits()))));
            for mut own in series.histograms {
                let (millis, is_stale) =
                    (std::mem::take(&mut own.millis), own.sum.is_some_and(is_stale));
                values.insert(millis, Value::Histogram { encoded: own.encode_to_vec(), is_stale });
            }
        }
        Ok(())
    }

    pub fn add_claims(&mut self, all: Vec<Bytes>) -> Result<()> {
        for encoded in all {
            let series = Series::decode(encoded)?;
            let values = series.samples.iter().map(|own| (own.millis, own.value as u32));
            self.claims.entry(labels_of(&series)?).or_default().extend(values);
        }
        Ok(())
    }

    /// Which of these series of claims has the millisecond, and with what value.
    pub fn claim(&self, among: &[Labels], millis: i64) -> Option<(usize, u32)> {
        let value = |labels| self.claims.get(labels)?.get(&millis).copied();
        among.iter().enumerate().find_map(|(reading, labels)| Some((reading, value(labels)?)))
    }
}

fn labels_of(series: &Series) -> Result<Labels> {
    let pairs =
        series.labels.iter().map(|own| Label::decode(&own[..]).map(|own| (own.name, own.value)));
    Ok(Labels::from_pairs(pairs.collect::<Result<Vec<_>, _>>()?))
}
