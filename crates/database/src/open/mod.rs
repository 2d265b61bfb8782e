//! Taking a database over: claiming its manifest, and replaying its logs into tables.

pub mod at_work;
pub mod claim;
pub mod fill;
pub mod handoff;
pub mod replay;
