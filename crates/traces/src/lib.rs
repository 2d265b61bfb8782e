//! Storage for spans.
//!
//! A gateway shreds each OTLP span into a canonical row ([`SpanBatch`]). A database keeps rows as
//! they came until a flush writes them as a segment, sorted by trace, with a trace index beside it
//! ([`SpanEngine`]). A [`Reader`] finds traces and searches spans. Repeats are dropped wherever
//! copies meet: in a flush, in a compaction, and in every read.

mod batch;
mod chunk;
mod column;
mod compact;
mod engine;
mod field;
mod filter;
mod head;
mod identity;
mod index;
mod names;
mod otlp;
mod part;
mod read;
mod record;
mod rows;
mod segment;
mod source;
mod summary;
mod value;
mod values;
mod wanted;

pub use batch::SpanBatch;
pub use column::Column;
pub use engine::SpanEngine;
pub use field::{Field, Place, TraceId};
pub use filter::{Filter, Test};
pub use otlp::shred::{MAX_SPAN_BYTES, MAX_SPAN_VALUES};
pub use read::{Reader, Search, Spans, Unit};
pub use value::{Elements, MAX_NESTING, Value};
pub use values::Values;
