//! Native histograms, with absolute float counts as in Prometheus's `FloatHistogram`.

use serde::{Deserialize, Serialize};

/// The schema of a histogram whose bucket bounds are in `custom_values`.
pub const CUSTOM_BUCKETS_SCHEMA: i32 = -53;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum CounterResetHint {
    #[default]
    Unknown,
    Reset,
    NotReset,
    Gauge,
}

/// A run of buckets. `offset` is the gap since the last span, or the first span's bucket index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub offset: i32,
    pub length: u32,
}

/// Storage keeps every field bit for bit, and does not check that they agree.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram {
    pub counter_reset_hint: CounterResetHint,
    pub schema: i32,
    pub zero_threshold: f64,
    pub zero_count: f64,
    pub count: f64,
    pub sum: f64,
    pub positive_spans: Vec<Span>,
    pub negative_spans: Vec<Span>,
    /// Each bucket's own count: neither deltas nor cumulative.
    pub positive_buckets: Vec<f64>,
    pub negative_buckets: Vec<f64>,
    pub custom_values: Vec<f64>,
}

impl Histogram {
    /// Whether this is a stale marker, which a histogram carries in its sum.
    pub fn is_stale(&self) -> bool {
        crate::is_stale(self.sum)
    }
}
