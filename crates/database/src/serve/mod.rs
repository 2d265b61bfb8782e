//! The work of an open database: writes, flushes, compactions and commits.

pub mod commit;
pub mod compaction;
pub mod flush;
pub mod state;
pub mod write;
