//! Storage for samples.

mod batch;
mod histogram;
mod read;

pub use batch::SampleBatch;
pub use histogram::{CUSTOM_BUCKETS_SCHEMA, CounterResetHint, Histogram, Span};
pub use read::{
    Part, Series, SeriesBatch, label_names, label_values, select, selector_keys, series,
};

/// The label that tells the members of a Prometheus HA pair apart.
pub const REPLICA_LABEL: &str = "__replica__";

/// The bits of the NaN that ends a series.
pub const STALE_NAN_BITS: u64 = 0x7ff0_0000_0000_0002;
pub const STALE_NAN: f64 = f64::from_bits(STALE_NAN_BITS);

#[inline]
pub fn is_stale(value: f64) -> bool {
    value.to_bits() == STALE_NAN_BITS
}

#[derive(Default)]
pub struct MetricsEngine;
