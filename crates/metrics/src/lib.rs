//! Storage for samples.
//!
//! A gateway splits a [`SampleBatch`] into parts that name series by hash. A database's table
//! gives each series an id, drops repeats, refuses conflicts and logs the rest, so no sample is
//! ever stored twice. A flush writes new series' labels, floats and histograms as three kinds of
//! segment, which share one layout, one merge and one reader. `docs/internals/format/` has the
//! bytes.

mod batch;
mod compact;
mod emptied;
mod engine;
mod erasure;
mod part;
mod read;
mod retire;
mod row;
mod stored;
mod stranded;
mod symbols;
mod table;
mod terms;
mod verify;

pub use batch::SampleBatch;
pub use codec::{
    pace::Pace,
    summary::{Fidelity, Skipped},
};
pub use engine::MetricsEngine;
pub use histogram::{CUSTOM_BUCKETS_SCHEMA, CounterResetHint, Histogram, Span};
pub use id::{Id, group_of};
pub use identity::Variant;
pub use read::{
    Ends, MAX_HOT_SPAN_MS, Needs, Part, Replica, Rising, Series, SeriesReader, Windows,
    label_names, label_values, select, selector_keys, series,
};
pub use recorded::{ENDED_NAN, MAX_REVISIONS, RECORDED_BY, Recorder, WITHDRAWN_NAN, unseen_from};
pub use replica::{
    REPLICA_LABEL, REPLICA_LIST_LABEL, ReplicaLabels, hides_team, list_replica_labels,
};
pub use samples::Millis;
pub use source::Source;
pub use table::{ACTIVE_MS, SeriesLimit};
pub use treering_segments::{STALE_NAN, STALE_NAN_BITS, is_stale};
use treering_segments::{
    codec, histogram, id, identity, life, recorded, replica, samples, segment, siblings, source,
};

/// PromQL finds a series for this long after its last sample, unless it is ended.
pub const LOOKBACK_MS: i64 = 5 * 60_000;
/// The label by which an OTLP series and its `target_info` name their resource.
pub const RESOURCE_ID: &str = "otel_resource_id";
