//! Founding a cluster, and upgrading the bucket of an earlier release.

pub mod backups;
pub mod bootstrap;
pub mod upgrade;
