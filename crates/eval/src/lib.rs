//! The evaluation core that PromQL, LogQL and TraceQL share.
//!
//! A query is evaluated a series at a time, not a step at a time: each [`Series`] is one column
//! with a slot for every step of a [`Grid`]. Labels are matched and grouped once per series, and
//! aggregations are partial states that shards compute apart and a querier merges.

mod accumulator;
mod aggregate;
mod binary;
pub mod distribution;
mod grid;
mod grouping;
pub mod http;
mod join;
pub mod json;
pub mod math;
pub mod options;
mod over_time;
mod pacer;
mod rank;
mod relabel;
mod series;
pub mod text;
pub mod times;
mod unapplied;

pub use accumulator::{Accumulator, Aggregation};
pub use aggregate::Aggregator;
pub use binary::BinaryOp;
pub use grid::{Grid, MAX_STEPS, Move};
pub use grouping::{Grouping, Groups, describes_metric};
pub use join::{Cardinality, Matching, SetOp};
pub use over_time::OverTime;
pub use pacer::Pacer;
pub use rank::{Order, sort_by_value, top_k, top_k_paced};
pub use relabel::LabelReplace;
pub use series::{ABSENT, Column, SAME_LABELS, Series, is_absent, merge_duplicates};
pub use unapplied::Unapplied;
