//! How `treering import` reads and writes the claims of deltas.
//!
//! An import chooses its deltas' labels and milliseconds itself, within its fence. One that adds up
//! several deltas claims the sum's millisecond with an empty native histogram. Its bounds are the low 32
//! bits and then the other bits of each delta's claim, each plus its position times 2³².

use treering_core::{Labels, METRIC_NAME};
use treering_metrics::REPLICA_LIST_LABEL;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Shape, claim_labels, hashes_of};

/// The `proto` in the Content-Type of a remote write 1.0 from an import's run, whose series are stored
/// with no relabelling.
pub const DELTAS_MESSAGE: &str = "treering.Deltas";
/// As [`DELTAS_MESSAGE`], for other samples, to which the source has applied the tenant's rules already.
pub const RELABELLED_MESSAGE: &str = "treering.Relabelled";
/// As [`DELTAS_MESSAGE`], for the tenant's hidden series.
pub const CLAIMS_MESSAGE: &str = "treering.Claims";

/// The labels that the claims for a stored series may have. Its name does not show whether it is part
/// of a histogram, whose series share the second of them.
pub fn claims_for(stored: &Labels) -> Vec<Labels> {
    let name = stored.get(METRIC_NAME).unwrap_or_default();
    let suffix = ["_bucket", "_sum"].into_iter().find(|suffix| name.ends_with(suffix));
    // A rule may have renamed a bucket.
    let suffix = suffix.or(stored.get("le").map(|_| "_bucket"));
    // That label is added after the claim is made.
    let claimed = stored.retain(|name| name != REPLICA_LIST_LABEL);
    let readings = [(Shape::Number, "")].into_iter().chain(suffix.map(|it| (Shape::Histogram, it)));
    readings.map(|(shape, suffix)| claim_labels(hashes_of(shape, suffix, &claimed))).collect()
}

/// With the 32 bits below them, these fill the integers that a float holds exactly.
const EXTENSION_BITS: u32 = 21;

/// What a delta is known by in every cluster. No relabelling changes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct DeltaId {
    /// The part that every cluster has.
    pub short: u32,
    /// Further bits of a hash of the point and the series that was sent. It is zero for a delta that is
    /// dated before cluster version 5.
    pub extension: u32,
}

pub(super) fn extension_of(point: u64, series: u128) -> u32 {
    let hash = xxh3_64_with_seed(&series.to_le_bytes(), point);
    ((hash >> (u64::BITS - EXTENSION_BITS)) as u32).max(1)
}

impl DeltaId {
    /// The id in a claim of the hidden series `claims`.
    pub fn of_claim(claims: &Labels, value: u64) -> Self {
        Self { short: value as u32 ^ series_bits(claims), extension: (value >> 32) as u32 }
    }

    pub fn to_claim(self, claims: &Labels) -> u64 {
        u64::from(self.extension) << 32 | u64::from(self.short ^ series_bits(claims))
    }

    /// Whether two ids stand for one delta. Their clusters may have been upgraded at different times.
    pub fn matches(self, other: Self) -> bool {
        self == other || self.short == other.short && self.extension.min(other.extension) == 0
    }
}

fn series_bits(claims: &Labels) -> u32 {
    let series = claims.get("series").and_then(|hash| u128::from_str_radix(hash, 16).ok());
    series.unwrap_or_default() as u32
}
