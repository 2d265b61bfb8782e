//! Evaluates a pipeline on batches of span columns, beside the data.

mod condition;
mod frame;
mod notes;
mod pipeline;
mod pushdown;
mod scan;
mod tree;

pub use condition::Condition;
pub use frame::{Frame, Projection, Source, place_of, stored_fields};
pub use pipeline::{Program, SpanSet};
pub use pushdown::{exact_filter, is_counted, is_counted_field, trace_keys};
pub use scan::{Evaluations, Fold, scan};

/// A span's position in its batch.
pub type Row = u32;
