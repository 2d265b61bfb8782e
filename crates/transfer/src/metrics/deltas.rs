//! Finds the OTLP deltas that were sent to two clusters, and that each has at another millisecond.
//!
//! Equal values that lie close together are common, and most are distinct deltas. So only a swap
//! is taken for a copy: each cluster gave one millisecond to the value that the other has just before.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::RangeInclusive,
};

use anyhow::Result;
use bytes::Bytes;
use prost::Message;

use super::{Series, chunks::Histogram};

/// A cluster stores a delta up to this much earlier, if its own millisecond is taken.
const REACH_MS: i64 = 1024;
/// It goes no further than this, unless a millisecond within it is taken too.
const FIRST_REACH_MS: i64 = 16;
/// Samples this far outside a window can decide which of those inside it are copies.
pub const MARGIN_MS: i64 = 2 * REACH_MS;

type Samples = BTreeMap<i64, Vec<u8>>;

/// The encoded series with their samples of these times, less the copies of those in `held`.
pub fn unless_held(
    all: Vec<Bytes>,
    held: Vec<Bytes>,
    millis: RangeInclusive<i64>,
) -> Result<Vec<Bytes>> {
    let decode =
        |own: Vec<Bytes>| own.into_iter().map(Series::decode).collect::<Result<Vec<_>, _>>();
    let (mut all, held) = (decode(all)?, decode(held)?);
    // One series may come in several pieces.
    let mut sides = HashMap::<_, [Samples; 2]>::new();
    for (side, pieces) in [&all, &held].into_iter().enumerate() {
        for series in pieces {
            sides.entry(series.labels.clone()).or_default()[side].extend(values(series));
        }
    }
    let lacking: HashMap<_, _> = sides.iter().map(|own| (own.0, lacking(own.1))).collect();
    for series in &mut all {
        let lacking = &lacking[&series.labels];
        let is_wanted = |at| millis.contains(&at) && lacking.contains(&at);
        series.samples.retain(|own| is_wanted(own.millis));
        series.histograms.retain(|own| is_wanted(own.millis));
    }
    all.retain(|own| own.samples.len() + own.histograms.len() > 0);
    Ok(all.iter().map(|own| own.encode_to_vec().into()).collect())
}

/// The milliseconds of the first side's samples of which the second has no copy.
fn lacking(sides: &[Samples; 2]) -> BTreeSet<i64> {
    let mut unmatched = [0, 1].map(|side| {
        let own = sides[side].iter().filter(|&(at, value)| sides[1 - side].get(at) != Some(value));
        BTreeSet::from_iter(own.map(|own| *own.0))
    });
    let (mut lacking, mut swaps) = (unmatched[0].clone(), Vec::new());
    for contested in &unmatched[0] & &unmatched[1] {
        let moved = [0, 1].map(|side| {
            sides[side].range(contested - FIRST_REACH_MS..contested).next()?;
            let mut earlier = unmatched[side].range(contested - REACH_MS..contested).copied();
            earlier.rfind(|at| sides[side][at] == sides[1 - side][&contested])
        });
        if let [Some(own), Some(other)] = moved {
            for (side, at) in [(0, own), (0, contested), (1, other), (1, contested)] {
                unmatched[side].remove(&at);
            }
            swaps.push((own, contested));
        }
    }
    for (moved, contested) in swaps {
        // Where the target has deltas of its own, the clusters shared the traffic, and swaps are chance.
        if unmatched[1].range(contested - REACH_MS..contested).next().is_none() {
            lacking.remove(&moved);
            lacking.remove(&contested);
        }
    }
    lacking
}

/// Each float's millisecond and bytes, and then each histogram's.
fn values(series: &Series) -> Vec<(i64, Vec<u8>)> {
    let floats = series.samples.iter().map(|own| (own.millis, own.value.to_le_bytes().into()));
    let undated = |mut own: Histogram| (std::mem::take(&mut own.millis), own.encode_to_vec());
    floats.chain(series.histograms.iter().cloned().map(undated)).collect()
}
