//! The claims of deltas that come from another cluster.
//!
//! The source's claims are copied first, wherever their milliseconds are free. Each delta then
//! tries the milliseconds that its sender would, and so ends where that sender finds it.

use std::collections::{BTreeMap, HashMap};

use treering_core::{Labels, LabelsRef, METRIC_NAME, proto::Malformed};
use treering_metrics::REPLICA_LIST_LABEL;

use super::{
    Claim, Deltas, MARKER, Moves, REACHES_MS, Shape, claim_labels, distance_ms, hashes_of,
};
use crate::samples::Refused;

/// An import can wait for more round trips than a sender. These fill three quarters of a second.
const ATTEMPTS: u8 = 48;

/// A series as its source stored it, and as it is stored here.
#[derive(Clone, Copy)]
pub(crate) struct Imported(Claim);

impl Imported {
    /// `reading` is the position of its claims in [`claims_for`].
    pub fn new(
        labels: &LabelsRef<'_>,
        reading: u64,
        relabelled: Option<&Labels>,
    ) -> Result<Self, Malformed> {
        let labels = Labels::from_packed(labels.packed());
        let reading = readings(&labels).nth(reading as usize).ok_or(Malformed)?;
        let (name, series) = hashes(reading, relabelled.unwrap_or(&labels));
        let relabelling = (series ^ hashes(reading, &labels).1) as u32;
        let (point, rows, millis, fingerprint) = Default::default();
        Ok(Self(Claim {
            point,
            rows,
            name,
            series,
            millis,
            fingerprint,
            relabelling,
            moves_point: true,
            attempts: ATTEMPTS,
        }))
    }

    pub fn claim(self, fingerprint: u32, millis: i64) -> Claim {
        let relabelling = if fingerprint == MARKER { 0 } else { self.0.relabelling };
        Claim { fingerprint, millis, relabelling, ..self.0 }
    }
}

impl Deltas {
    /// Adds the claim of an imported delta, and returns its millisecond, or why it got none.
    pub fn import(&mut self, mut claim: Claim, moves: &Moves) -> Result<i64, Refused> {
        claim.point = self.claims.len();
        self.claims.push(claim);
        moves.check(claim.point).map(|()| moves.millis_of(&claim))
    }
}

/// A series' name does not show whether it is part of a histogram.
fn readings(stored: &Labels) -> impl Iterator<Item = (Shape, &'static str)> + use<> {
    let name = stored.get(METRIC_NAME).unwrap_or_default();
    let suffix = ["_bucket", "_sum"].into_iter().find(|own| name.ends_with(own));
    [(Shape::Number, "")].into_iter().chain(suffix.map(|own| (Shape::Histogram, own)))
}

fn hashes((shape, suffix): (Shape, &str), stored: &Labels) -> (u64, u128) {
    // That label is added after the claim is made.
    hashes_of(shape, suffix, &stored.retain(|name| name != REPLICA_LIST_LABEL))
}

/// The labels that the claims may have for a series that was `sent`, and is `stored`.
pub fn claims_for(sent: &Labels, stored: &Labels) -> Vec<Labels> {
    readings(sent).map(|reading| claim_labels(hashes(reading, stored))).collect()
}

/// What a claim's value says of its delta, which no relabelling changes.
pub fn delta_id(claims: &Labels, value: u32) -> u32 {
    let series = claims.get("series").and_then(|own| u128::from_str_radix(own, 16).ok());
    value ^ series.unwrap_or_default() as u32
}

/// The own milliseconds of those of a series' claims that seem to have moved, by their stored ones.
///
/// No cluster stores them. A claim can have come from any at which it would have lost all its earlier
/// attempts. Deltas move in crowds, so this chooses the one from which most claims can have come.
pub fn likely_origins(claims: &BTreeMap<i64, u32>) -> HashMap<i64, i64> {
    let possible = |(&millis, &value): (&i64, &u32)| {
        (0..REACHES_MS.len()).filter_map(move |won| {
            let first = millis + distance_ms(value, won);
            let mut lost = (0..won).map(|attempt| first - distance_ms(value, attempt));
            lost.all(|at| at != millis && claims.contains_key(&at)).then_some(first)
        })
    };
    let mut crowds = HashMap::<_, usize>::new();
    claims.iter().flat_map(possible).for_each(|first| *crowds.entry(first).or_default() += 1);
    let moved = claims.iter().filter_map(|claim| {
        let first = possible(claim).max_by_key(|first| crowds[first])?;
        (first != *claim.0).then_some((*claim.0, first))
    });
    moved.collect()
}
