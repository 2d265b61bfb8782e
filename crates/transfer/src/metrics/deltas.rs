//! Finds the OTLP deltas that were sent to two clusters, and that each has at another millisecond.
//!
//! Equal values that lie close together are common, and most are distinct deltas. So they are
//! compared by their claims. Where the clusters share none, only a swap is taken for a copy:
//! each cluster gave one millisecond to the value that the other has just before.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::RangeInclusive,
};

use anyhow::Result;
use bytes::Bytes;
use prost::Message;
use treering_core::Labels;
use treering_ingest::claims_for;

use super::{Label, Series, chunks::Histogram};

/// A cluster stores a delta up to this much earlier, if its own millisecond is taken.
const REACH_MS: i64 = 1024;
/// It goes no further than this, unless a millisecond within it is taken too.
const FIRST_REACH_MS: i64 = 16;
/// Samples this far outside a window can decide which of those inside it are copies.
pub const MARGIN_MS: i64 = 2 * REACH_MS;

type Samples = BTreeMap<i64, Vec<u8>>;

/// The encoded series with their samples of these times, less the copies of those in `held`.
pub fn unless_held(
    [all, held]: [Vec<Bytes>; 2],
    [own_claims, held_claims]: [Vec<Bytes>; 2],
    millis: RangeInclusive<i64>,
) -> Result<Vec<Bytes>> {
    let mut all = decode(all)?;
    let claims = by_labels([&decode(own_claims)?, &decode(held_claims)?])?;
    let mut lacking = HashMap::new();
    for (labels, sides) in by_labels([&all, &decode(held)?])? {
        let known =
            claims_for(&labels).filter_map(|own| claims.get(&own)).find(|own| share_any(own));
        let own =
            known.map_or_else(|| lacking_by_swaps(&sides), |own| lacking_by_claims(&sides, own));
        lacking.insert(labels, own);
    }
    for series in &mut all {
        let lacking = &lacking[&labels_of(series)?];
        let is_wanted = |at| millis.contains(&at) && lacking.contains(&at);
        series.samples.retain(|own| is_wanted(own.millis));
        series.histograms.retain(|own| is_wanted(own.millis));
    }
    Ok(encode(all))
}

/// Clusters that share no claim may have given one delta two fingerprints, as two releases do.
fn share_any([own, held]: &[Samples; 2]) -> bool {
    !BTreeSet::from_iter(own.values()).is_disjoint(&held.values().collect())
}

pub fn decode(all: Vec<Bytes>) -> Result<Vec<Series>> {
    all.into_iter().map(|own| Ok(Series::decode(own)?)).collect()
}

/// Leaves out those that are empty.
pub fn encode(mut all: Vec<Series>) -> Vec<Bytes> {
    all.retain(|own| own.samples.len() + own.histograms.len() > 0);
    all.iter().map(|own| own.encode_to_vec().into()).collect()
}

pub fn labels_of(series: &Series) -> Result<Labels> {
    let pairs =
        series.labels.iter().map(|own| Label::decode(&own[..]).map(|own| (own.name, own.value)));
    Ok(Labels::from_pairs(pairs.collect::<Result<Vec<_>, _>>()?))
}

/// One series may come in several pieces.
fn by_labels(sides: [&[Series]; 2]) -> Result<HashMap<Labels, [Samples; 2]>> {
    let mut all = HashMap::<_, [Samples; 2]>::new();
    for (side, pieces) in sides.into_iter().enumerate() {
        for series in pieces {
            all.entry(labels_of(series)?).or_default()[side].extend(values(series));
        }
    }
    Ok(all)
}

/// The milliseconds at which each side has a value that the other lacks.
fn unmatched(sides: &[Samples; 2]) -> [BTreeSet<i64>; 2] {
    [0, 1].map(|side| {
        let own = sides[side].iter().filter(|&(at, value)| sides[1 - side].get(at) != Some(value));
        BTreeSet::from_iter(own.map(|own| *own.0))
    })
}

/// The milliseconds of the first side's samples of which the second has no copy.
fn lacking_by_claims(sides: &[Samples; 2], [own, held]: &[Samples; 2]) -> BTreeSet<i64> {
    let [mut lacking, others] = unmatched(sides);
    let mut places: HashMap<_, _> = held.iter().map(|(&at, claim)| (claim, at)).collect();
    lacking.retain(|&first| {
        let mut at = first;
        // Its copy may lie where this side has an equal delta, and then already stands for that one.
        while let Some(place) = own.get(&at).and_then(|claim| places.remove(claim))
            && (place - at).abs() <= REACH_MS
            && sides[1].get(&place) == sides[0].get(&first)
        {
            if others.contains(&place) {
                return false;
            }
            at = place;
        }
        true
    });
    lacking
}

/// The same, as far as values alone show it.
fn lacking_by_swaps(sides: &[Samples; 2]) -> BTreeSet<i64> {
    let mut unmatched = unmatched(sides);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn without_claims_a_swap_is_a_copy_and_an_equal_value_nearby_is_not() {
        let side = |own: &[(i64, u8)]| own.iter().map(|&(at, value)| (at, vec![value])).collect();
        let sides = [side(&[(500, 6), (997, 6), (1000, 5)]), side(&[(991, 5), (1000, 6)])];
        assert_eq!(lacking_by_swaps(&sides), [500].into());
    }
}
