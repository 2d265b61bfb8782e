//! Storage for log lines.
//!
//! A gateway collects a request in a [`LogBatchBuilder`] and cuts it into parts. A database's
//! table packs those into blocks in memory, and a flush merges the blocks into a file. A query
//! uses [`Scans`], which reads both alike.
//!
//! An entry's identity is its tenant, stream, nanosecond, line, sent metadata and ordinal. No file holds
//! an entry twice. Between files, and between files and unflushed data, `overlap` finds repeats
//! for readers and for compaction alike.

mod active;
mod admit;
mod arrivals;
mod batch;
mod block;
mod catalog;
mod chunk;
mod compact;
mod crowd;
mod edge;
mod engine;
mod entry;
mod erasure;
mod escape_codes;
mod format_1;
mod head;
mod id_set;
mod index;
mod levels;
mod lone_line;
mod number_index;
mod ordinal;
mod origin;
mod output;
mod overlap;
mod pack;
mod page;
mod part;
mod piece;
mod prefilter;
mod reply;
mod rows;
mod scan;
mod selector;
mod signatures;
mod source;
mod stages;
mod stream;
mod summary;
mod summing;
mod survey;
mod table;
mod totals;
mod twins;
mod unit;
mod writer;

pub use batch::{Identity, Line, LogBatch, LogBatchBuilder};
pub use catalog::{StreamVolume, each_stream, volumes};
pub use engine::LogEngine;
pub use escape_codes::without_escape_codes;
pub use levels::is_level;
pub use origin::{OBSERVED, OFFSET, POSITIONS};
pub use output::{Block, Run};
pub use prefilter::Prefilter;
pub use scan::{Order, Scan, Select, selector_keys};
pub use stages::{Scans, scan};
pub use stream::keys_of_groups;
pub use totals::{MINUTE_NANOS, Totals};
pub use treering_columns::{Capture, Parsers, Positional, numbers_in};
pub use unit::{BlockSize, Blocks, Tally, Unit};
