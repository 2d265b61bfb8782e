//! Goes on from where releases up to 0.4.0 stopped recording. Their samples are final, like senders'.

use std::{collections::BTreeMap, ops::Range};

use serde::{Deserialize, Serialize};
use treering_metrics::Recorder;

use super::versions::Version;
use crate::catalog::Stored;

/// What matters here of such a release's checkpoint.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct OldCheckpoint {
    pub time_ms: Option<i64>,
    interval_ms: Option<i64>,
    rules: BTreeMap<u64, OldRule>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct OldRule {
    record: String,
    sampled_ms: Option<i64>,
    ledger: Option<OldLedger>,
}

#[derive(Deserialize)]
struct OldLedger {
    owed_ms: Option<Range<i64>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Upgrade {
    /// The first time of a sample that the earlier release may not have recorded.
    pub from_ms: i64,
    /// The metrics whose series have yet to be ended, unless a rule goes on with them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unended: Vec<Unended>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Unended {
    metric: String,
    sampled_ms: i64,
    interval_ms: i64,
}

impl Upgrade {
    pub fn new(stored: &Stored, old: OldCheckpoint) -> Self {
        let offset_ms = stored.group.query_offset_ms();
        let Some(time_ms) = old.time_ms else {
            let from_ms = stored.created_ms.max(stored.changed_ms) - offset_ms;
            return Self { from_ms, unended: Vec::new() };
        };
        let owed = old.rules.values().filter_map(|rule| rule.ledger.as_ref()?.owed_ms.as_ref());
        let from_ms =
            owed.map(|owed| owed.start).fold(time_ms + 1, i64::min).max(stored.revived_ms);
        let interval_ms = old.interval_ms.unwrap_or(stored.group.interval_ms());
        let unended = |rule: OldRule| {
            Some(Unended { metric: rule.record, sampled_ms: rule.sampled_ms?, interval_ms })
        };
        let mut unended = Vec::from_iter(old.rules.into_values().filter_map(unended));
        if old.interval_ms.is_none() {
            // Release 0.3.0 stored neither.
            let metrics = stored.group.rules.iter().map(|rule| rule.record.clone());
            let sampled_ms = time_ms - offset_ms;
            unended.extend(metrics.map(|metric| Unended { metric, sampled_ms, interval_ms }));
        }
        unended.retain(|ending| !ending.metric.is_empty());
        unended.sort_unstable();
        unended.dedup();
        Self { from_ms: from_ms - offset_ms, unended }
    }
}

impl Unended {
    /// A version that gives nothing, and takes the earlier release's series for its own.
    pub fn version(&self, stored: &Stored) -> Version {
        let Self { metric, sampled_ms, interval_ms } = self.clone();
        let text = crate::lines::to_json(&(stored.key.id(), self));
        let id = xxhash_rust::xxh3::xxh3_64(text.as_bytes());
        let first_ms = sampled_ms.rem_euclid(interval_ms);
        Version {
            author: None,
            recorder: Recorder { id, interval_ms, first_ms },
            metric,
            rule: None,
            span: sampled_ms + 1..sampled_ms + 1,
            offset_ms: 0,
            replaced_ms: sampled_ms,
            places: Vec::new(),
            is_recursive: false,
            unseen: Default::default(),
            is_ordered: false,
        }
    }
}
