//! What the parts of a scan share. A scan gives all records of a selector and a time as one Parquet file.
//!
//! A record's key, group and time never change, so [`Part`]s that tile those give each record once,
//! whatever is flushed, compacted or moved meanwhile. Each part is one ordinary query: a shard first
//! cuts it by a [`Census`], and then writes each piece as a small Parquet file, a [`Page`]. The querier
//! [joins](Joiner) the pages without decoding them. See journal/scans-as-parquet.md.

mod census;
mod columns;
mod joiner;
mod page;
mod task;
mod texts;

pub use census::{Census, Lump};
pub use columns::{Columns, json_number};
pub use joiner::{Joiner, MAX_ROW_GROUPS};
pub use page::{Column, Page};
pub use task::{PAGE_COST, Part, Reply, Task, page_bytes};
pub use texts::Text;

/// What a scan that fails midway sends last, before its cause and in place of the file's footer.
pub const FAILURE_MARK: &str = "\nthe scan failed: ";

fn unwritable(error: parquet::errors::ParquetError) -> treering_core::Error {
    treering_core::Error::Execution(format!("cannot write Parquet: {error}"))
}
