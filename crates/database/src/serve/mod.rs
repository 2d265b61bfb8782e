//! The work of an open database: writes, flushes, compactions and commits.

pub mod commit;
pub mod compaction;
pub mod flush;
mod pacing;
pub mod state;
pub mod write;
