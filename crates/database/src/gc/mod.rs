//! Deleting what is flushed, expired, erased or dead.

pub mod collect;
pub mod erasure;
pub mod expiry;
pub mod keeper;
pub mod strays;
pub mod sweep;
