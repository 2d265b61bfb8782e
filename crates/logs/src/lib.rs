//! Storage for log lines.
//!
//! A gateway collects a request in a [`LogBatchBuilder`] and cuts it into parts. A database's
//! table keeps those parts untouched until a flush sorts them into blocks. A query calls [`scan`].
//!
//! An entry's identity is its tenant, stream, nanosecond, line, metadata and ordinal. No file holds
//! an entry twice. Between files, and between files and unflushed data, `overlap` finds repeats
//! for readers and for compaction alike.

mod active;
mod admit;
mod batch;
mod block;
mod catalog;
mod chunk;
mod compact;
mod crowd;
mod engine;
mod entry;
mod head;
mod index;
mod ordinal;
mod output;
mod overlap;
mod part;
mod prefilter;
mod scan;
mod source;
mod stream;
mod table;
mod unit;
mod writer;

pub use batch::{LogBatch, LogBatchBuilder};
pub use catalog::{StreamVolume, streams, volumes};
pub use engine::LogEngine;
pub use output::{Block, Run};
pub use prefilter::Prefilter;
pub use scan::{Order, Scan, Select, scan, selector_keys};
pub use unit::{Blocks, Tally, Unit};
