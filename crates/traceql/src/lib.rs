//! TraceQL and the Tempo and Jaeger query APIs.
//!
//! A request is parsed (`syntax`) and becomes a `task`, which runs on each shard of the key space.
//! There the `engine` evaluates it on columns. A shard holds whole traces, whatever epochs they
//! straddle, so the querier only has to merge small results and write the reply (`api`).

mod api;
mod engine;
pub mod syntax;
mod task;
mod value;

pub use api::{has_spans, named_traces, router};
pub use task::{Derivation, SpanSeries, scan_task, work};
pub use value::Literal;
