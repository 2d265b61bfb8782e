//! The types that Treering's crates share: keys, labels, times, tenants, errors and limits.

mod changes;
mod confinement;
mod database_id;
mod erasure;
mod error;
mod file;
pub mod imports;
pub mod internal;
mod joint;
mod key;
mod key_scheme;
mod labels;
pub mod literal;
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
mod selection;
mod selectors;
pub mod setbacks;
mod signal;
pub mod span_metrics;
mod tenant;
#[cfg(feature = "testing")]
pub mod testing;
pub mod throttle;
mod time;
mod time_set;
pub mod varint;
pub mod wire;
mod workspace;
mod write;

pub use changes::{Changes, Cutoffs, Revision, Survey, Territory};
pub use confinement::Confinement;
pub use database_id::DatabaseId;
pub use erasure::{Erased, ErasedByTenant, Erasure, Holes, LINE, Subject};
pub use error::{Error, Result};
pub use file::{
    CHECKSUM_BYTES, Extent, FileBuilder, FileList, FileMeta, open_block, strip_checksum,
};
pub use joint::{Joint, WeakJoint};
pub use key::{Key, KeyRange, KeySet, Quarter, ZONE_LABEL};
pub use key_scheme::{JOB_LABEL, KeyLabels, KeyOrigin, KeyScheme};
pub use labels::{CLASH_SUFFIX, Labels, LabelsRef, METRIC_NAME, MetadataNames, SERVICE_NAME};
pub use matcher::{MatchOp, Matcher, parse_selectors};
pub use overrides::{Overrides, TenantLimits};
pub use progress::Progress;
pub use query::{Charge, Query, QueryLimits, Stats};
pub use rate::Rate;
pub use selection::Selection;
pub use selectors::Selectors;
pub use signal::Signal;
pub use tenant::{TENANT_LABEL, Tenant};
pub use time::{TimeRange, Timestamp, nanos};
pub use time_set::TimeSet;
pub use treering_budget::{self as budget, Headroom};
pub use workspace::Workspace;
pub use write::{Batch, DecodingTimes, Fence, Reason, Refusal, Refusals, Sink, WritePolicy};
