//! The types and contracts that Treering's crates share.
//!
//! The cluster knows nothing of samples, lines or spans: it moves opaque parts between a
//! [`Batch`] and a [`Table`], and keeps lists of [`FileMeta`]. The query languages know nothing
//! of nodes: they hand a task to a [`Backend`], which runs it on each [`Shard`].

mod asks;
mod cache;
mod changes;
mod erasure;
mod error;
mod file;
mod files;
pub mod imports;
pub mod internal;
mod joint;
mod key;
mod labels;
pub mod literal;
#[cfg(feature = "local")]
pub mod local;
mod matcher;
mod overrides;
pub mod policy;
mod progress;
pub mod proto;
mod query;
pub mod quota;
mod rate;
pub mod re2;
pub mod relabel;
pub mod results;
mod shard;
mod table;
mod tenant;
#[cfg(feature = "local")]
pub mod testing;
pub mod throttle;
pub mod tiers;
mod time;
pub mod varint;
pub mod wire;
mod workspace;
mod write;

pub use asks::Asks;
pub use cache::{Authors, Cache, Disk, Shelf, Weigh};
pub use changes::{Changes, Cutoffs, Revision, Survey};
pub use erasure::{Erased, ErasedByTenant, Erasure, Holes, LINE, Subject};
pub use error::{Error, Result};
pub use file::{Extent, FileBuilder, FileList, FileMeta};
pub use files::{FileWriter, Files};
pub use joint::{Joint, WeakJoint};
pub use key::{Key, KeyRange, KeySet};
pub use labels::{CLASH_SUFFIX, Labels, LabelsRef, METRIC_NAME, MetadataNames, SERVICE_NAME};
pub use matcher::{MatchOp, Matcher, parse_selectors};
pub use overrides::{Overrides, TenantLimits};
pub use progress::Progress;
pub use query::{Charge, Query, QueryLimits, Stats};
pub use rate::Rate;
pub use shard::{Backend, DatabaseId, Databases, Scope, Selection, Shard, Snapshot, Worker};
pub use table::{
    Bounds, Engine, ErasedOf, Job, Log, Outcome, Phase, Replay, Seeds, Signal, Table, View,
    with_flushed,
};
pub use tenant::{TENANT_LABEL, Tenant};
pub use time::{TimeRange, Timestamp, nanos};
pub use treering_budget::{self as budget, Headroom};
pub use workspace::Workspace;
pub use write::{Batch, DecodingTimes, Fence, Reason, Refusal, Refusals, Sink, WritePolicy};
