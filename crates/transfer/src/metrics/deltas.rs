//! Finds the OTLP deltas that were sent to two clusters, and that each has at another millisecond.

use std::{
    collections::{BTreeMap, HashMap},
    ops::RangeInclusive,
};

use anyhow::Result;
use bytes::Bytes;
use prost::Message;

use super::{Series, chunks::Histogram};

/// A cluster stores a delta up to this much earlier, if its own millisecond is taken.
pub const REACH_MS: i64 = 1024;

/// The encoded series with their samples of these times, less those that `held` has nearby.
pub fn unless_held(
    all: Vec<Bytes>,
    held: Vec<Bytes>,
    millis: RangeInclusive<i64>,
) -> Result<Vec<Bytes>> {
    let by_labels = |own| Series::decode(own).map(|own| (own.labels.clone(), own));
    let held = held.into_iter().map(by_labels).collect::<Result<Vec<_>, _>>()?;
    let mut unmatched = HashMap::<_, BTreeMap<_, _>>::new();
    for (labels, series) in held {
        unmatched.entry(labels).or_default().extend(values(&series));
    }
    // One series may come in several pieces, so all exact matches go before any other is sought.
    let mut all = all.into_iter().map(Series::decode).collect::<Result<Vec<_>, _>>()?;
    for reach in [0, REACH_MS] {
        for series in &mut all {
            let held = unmatched.entry(series.labels.clone()).or_default();
            retain(series, |at, value| {
                let copy = held.range(at - reach..=at + reach).find(|own| *own.1 == value);
                copy.map(|own| *own.0).and_then(|at| held.remove(&at)).is_none()
            });
        }
    }
    all.iter_mut().for_each(|series| retain(series, |at, _| millis.contains(&at)));
    all.retain(|own| own.samples.len() + own.histograms.len() > 0);
    Ok(all.iter().map(|own| own.encode_to_vec().into()).collect())
}

/// Each float's millisecond and bytes, and then each histogram's.
fn values(series: &Series) -> Vec<(i64, Vec<u8>)> {
    let floats = series.samples.iter().map(|own| (own.millis, own.value.to_le_bytes().into()));
    let undated = |mut own: Histogram| (std::mem::take(&mut own.millis), own.encode_to_vec());
    floats.chain(series.histograms.iter().cloned().map(undated)).collect()
}

fn retain(series: &mut Series, mut keep: impl FnMut(i64, Vec<u8>) -> bool) {
    let mut kept = values(series).into_iter().map(|(at, value)| keep(at, value));
    series.samples.retain(|_| kept.next() == Some(true));
    series.histograms.retain(|_| kept.next() == Some(true));
}
