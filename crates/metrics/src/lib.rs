//! Storage for samples.
//!
//! A gateway splits a [`SampleBatch`] into parts that name series by hash. A database's table
//! gives each series an id, drops repeats, refuses conflicts and logs the rest, so no sample is
//! ever stored twice. A flush writes new series' labels, floats and histograms as three kinds of
//! segment, which share one layout, one merge and one reader. `docs/format/` has the
//! bytes.

mod batch;
mod codec;
mod compact;
mod engine;
mod format1;
mod histogram;
mod id;
mod identity;
mod life;
mod part;
mod read;
mod recorded;
mod replica;
mod retire;
mod row;
mod samples;
mod segment;
mod stored;
mod table;
mod verify;

pub use batch::SampleBatch;
pub use codec::summary::{Fidelity, Skipped};
pub use engine::MetricsEngine;
pub use histogram::{CUSTOM_BUCKETS_SCHEMA, CounterResetHint, Histogram, Span};
pub use id::{Id, group_of};
pub use identity::Variant;
pub use read::{
    Needs, Part, Replica, Series, SeriesReader, Windows, label_names, label_values, select,
    selector_keys, series,
};
pub use recorded::{ENDED_NAN, MAX_REVISIONS, RECORDED_BY, Recorder, WITHDRAWN_NAN};
pub use replica::{REPLICA_LABEL, ReplicaLabels, list_replica_labels};
pub use table::SeriesLimit;

/// The bits of the NaN that ends a series.
pub const STALE_NAN_BITS: u64 = 0x7ff0_0000_0000_0002;
pub const STALE_NAN: f64 = f64::from_bits(STALE_NAN_BITS);

#[inline]
pub fn is_stale(value: f64) -> bool {
    value.to_bits() == STALE_NAN_BITS
}

/// The label by which an OTLP series and its `target_info` name their resource.
pub const RESOURCE_ID: &str = "otel_resource_id";
