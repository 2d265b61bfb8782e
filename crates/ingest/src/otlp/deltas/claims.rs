//! How `treering import` reads and writes the claims of deltas.
//!
//! An import chooses its deltas' labels and milliseconds itself, within its fence. One that adds up
//! several deltas claims the sum's millisecond with an empty native histogram. Its bounds are the
//! deltas' values of claims, each plus its position times 2³².

use treering_core::{Labels, METRIC_NAME};
use treering_metrics::REPLICA_LIST_LABEL;

use super::{Shape, claim_labels, hashes_of};

/// The `proto` in the Content-Type of a remote write 1.0 from an import's run, whose series are stored
/// with no relabelling.
pub const DELTAS_MESSAGE: &str = "treering.Deltas";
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

/// Turns a claim's value into the id of its delta, which no relabelling changes, or the reverse.
pub fn delta_id(claims: &Labels, value: u32) -> u32 {
    let series = claims.get("series").and_then(|hash| u128::from_str_radix(hash, 16).ok());
    value ^ series.unwrap_or_default() as u32
}
