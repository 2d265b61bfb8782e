//! Storage for spans.
//!
//! A gateway shreds each OTLP span into a row ([`SpanBatch`]). A database keeps rows as they came
//! until a flush sorts them by service, and a compaction encodes them as a segment ([`SpanEngine`]).
//! A [`Reader`] finds traces and searches spans. Repeats are dropped in a compaction, and in every read.

mod batch;
mod column;
mod compact;
mod engine;
mod erasure;
mod expiry;
mod field;
mod filter;
mod flush;
mod head;
mod hours;
mod identity;
mod index;
mod minutes;
mod names;
mod otlp;
mod part;
mod read;
mod record;
mod rows;
mod segment;
mod service;
mod source;
mod summary;
mod token;
mod value;
mod values;
mod verify;

pub use batch::SpanBatch;
pub use column::Column;
pub use engine::SpanEngine;
pub use field::{Field, Place, REFERENCE_TYPE, TraceId};
pub use filter::{Filter, Test};
pub use index::lifetimes::LEAST_LONG_NANOS;
pub use otlp::shred::{MAX_SPAN_BYTES, MAX_SPAN_VALUES};
pub use read::{BlockSize, Entries, Reader, Search, Spans, Steps, Unit, WholeSpan, WholeSpans};
pub use segment::counts::{LEAST_COUNTED_ID, Listed, NAMED_MINUTES, SpanCounts};
pub use value::{Elements, MAX_NESTING, Value};
pub use values::Values;
