//! What a group stores after each pass, for its successor, for alerts that read it, and for the API.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use super::upgrade::{OldCheckpoint, Upgrade};
use crate::{Ruler, catalog::Stored, lines::Stream};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Checkpoint {
    /// The group's time of its last pass.
    pub time_ms: Option<i64>,
    /// No time up to this is still to be recorded, unless the group is too slow for them all.
    pub recorded_ms: Option<i64>,
    /// Nor is any still to be revised because of an outage.
    pub settled_ms: Option<i64>,
    pub seconds: f64,
    pub evaluator: String,
    /// By [`crate::group::Group::rule_ids`].
    pub rules: BTreeMap<u64, RuleState>,
    /// [`Stored::changed_ms`] of those rules.
    pub(super) changed_ms: i64,
    /// By the id of each version's recorder: every sample before this time is recorded.
    pub(super) next_ms: BTreeMap<u64, i64>,
    /// The first time of a sample that is known to need a revision.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) unrevised_ms: Option<i64>,
    pub(super) upgrade: Upgrade,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct RuleState {
    pub seconds: f32,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
}

pub fn stream(stored: &Stored) -> Stream {
    let legacy = Stream::legacy(stored);
    Stream { kind: "records", name: format!("{}-records", legacy.name), ..legacy }
}

impl Checkpoint {
    /// The group's newest from `since_ms` on, or else one made from an earlier release's. Without
    /// either, a successor only has more to evaluate.
    pub(super) async fn recover(ruler: &Arc<Ruler>, stored: &Arc<Stored>, since_ms: i64) -> Self {
        let (group, since_ms) = (stored.clone(), since_ms.max(stored.created_ms));
        let found = ruler.recover(&stored.key.tenant, move |ruler, query| {
            let (stored, backend) = (group.clone(), ruler.config.backend.clone());
            async move {
                if let Some(own) = stream(&stored).newest(&*backend, &query, since_ms).await? {
                    return Ok(own);
                }
                let old = Stream::legacy(&stored).newest(&*backend, &query, since_ms).await?;
                Ok(Self::upgraded(&stored, old.unwrap_or_default()))
            }
        });
        found.await.unwrap_or_else(|| Self::upgraded(stored, OldCheckpoint::default()))
    }

    fn upgraded(stored: &Stored, old: OldCheckpoint) -> Self {
        Self { time_ms: old.time_ms, upgrade: Upgrade::new(stored, old), ..Self::default() }
    }
}
