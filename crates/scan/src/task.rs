//! What a scan's querier and its shards send each other.

use std::{ops::RangeInclusive, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use treering_core::{KeySet, Query, Signal, TimeRange, Timestamp};

use crate::Columns;

/// Each part takes the place of a query that has used this much, so that it delays no cheaper one.
pub const PAGE_COST: Duration = Duration::from_secs(1);
const MOST_PAGE_BYTES: u64 = 32 << 20;
/// A page's records are held as read, as columns and as Parquet, and its size is only estimated.
const PAGES_IN_MEMORY: u64 = 16;

/// About how many bytes of records, before compression, one page has at most.
pub fn page_bytes(query: &Query) -> u64 {
    (query.limits().memory_bytes / PAGES_IN_MEMORY).clamp(1, MOST_PAGE_BYTES)
}

/// The records that have one of these keys, groups and times.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub keys: KeySet,
    /// A group is the number by which a signal's files are sorted, such as the hash of a service.
    pub groups: RangeInclusive<u64>,
    pub time: TimeRange,
    /// Whether a census has found that it fits a page. Otherwise it is cut, and not read.
    pub is_measured: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Task {
    /// In the signal's language.
    pub selector: String,
    pub columns: Columns,
    pub part: Part,
}

/// A shard's answer.
#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    /// They have all of the shard's records in the task's part.
    Parts(Vec<Part>),
    /// A Parquet file.
    Page(Bytes),
}

/// Which replica of an HA pair gives a sample depends on the time that is read, so samples are always
/// read by whole windows.
pub(crate) fn may_cut_time(signal: Signal) -> bool {
    signal != Signal::Metrics
}

impl Part {
    /// All groups of some keys.
    pub fn of(keys: KeySet, time: TimeRange) -> Self {
        Self { keys, groups: 0..=u64::MAX, time, is_measured: false }
    }

    /// Two parts to measure in place of one that has proved too large, unless it cannot be cut.
    pub fn halves(&self, signal: Signal) -> Option<[Self; 2]> {
        let whole = Self { is_measured: false, ..self.clone() };
        let TimeRange { start, end } = self.time;
        if may_cut_time(signal) && start.plus_nanos(1) < end {
            return Some(whole.cut_at_time(Timestamp(start.0.midpoint(end.0))));
        }
        let middle = self.groups.start().midpoint(*self.groups.end());
        (middle < *self.groups.end()).then(|| whole.cut_at_group(middle + 1))
    }

    pub(crate) fn cut_at_time(self, time: Timestamp) -> [Self; 2] {
        [TimeRange::new(self.time.start, time), TimeRange::new(time, self.time.end)]
            .map(|time| Self { time, ..self.clone() })
    }

    /// The second part begins with `group`.
    pub(crate) fn cut_at_group(self, group: u64) -> [Self; 2] {
        [*self.groups.start()..=group - 1, group..=*self.groups.end()]
            .map(|groups| Self { groups, ..self.clone() })
    }
}
