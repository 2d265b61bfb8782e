//! Evaluates one group's recording rules.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{Ruler, catalog::Stored, lines::Stream};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Checkpoint {
    pub time_ms: Option<i64>,
    pub recorded_ms: Option<i64>,
    pub settled_ms: Option<i64>,
    pub seconds: f64,
    pub evaluator: String,
    /// By [`crate::group::Group::rule_ids`].
    pub rules: BTreeMap<u64, RuleState>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct RuleState {
    pub seconds: f32,
    pub error: Option<String>,
}

pub fn stream(stored: &Stored) -> Stream {
    let legacy = Stream::legacy(stored);
    Stream { kind: "records", name: format!("{}-records", legacy.name), ..legacy }
}

/// Whether the group needs [`follow`].
pub fn has_work(stored: &Stored) -> bool {
    let groups = stored.former.iter().map(|former| &former.group).chain([&stored.group]);
    groups.flat_map(|group| &group.rules).any(|rule| !rule.record.is_empty())
}

pub async fn follow(_ruler: Arc<Ruler>, _stored: Arc<Stored>) {
    std::future::pending().await
}
