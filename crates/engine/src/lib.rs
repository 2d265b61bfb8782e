//! The contracts between the cluster, each signal's storage and each query language.
//!
//! The cluster knows nothing of samples, lines or spans: it moves opaque parts between a
//! [`treering_core::Batch`] and a [`Table`], and keeps lists of files. The query languages know
//! nothing of nodes: they hand a task to a [`Backend`], which runs it on each [`Shard`], and keep
//! what it computed in [`results`].

#[cfg(feature = "local")]
pub mod local;
pub mod mixed;
pub mod results;
mod shard;
mod table;
pub mod tiers;

pub use shard::{Backend, Databases, Scope, Shard, Snapshot, Worker};
pub use table::{
    Bounds, Engine, ErasedOf, Fate, Job, Log, Outcome, Phase, Replay, Rivalry, Seeds, Table,
    Together, Unreadable, View, with_flushed,
};
