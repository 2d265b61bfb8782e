//! The stored state of one name's alerts, and its conversion from the groups' checkpoints of 0.3.0 and 0.4.0.

use std::{collections::BTreeMap, sync::Arc};

use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use treering_core::{Labels, Query, Result, Timestamp};
use treering_engine::Backend;

use super::{
    alert::{Alert, Alerts, NAME_LABEL},
    announcer::Resolved,
    family::{Family, Name},
    state::RuleState,
};
use crate::{
    Ruler,
    catalog::Stored,
    lines::{LATENESS_MS, OUTAGE_TOLERANCE_MS, Overflow, Stream, to_json},
    notifier::Notice,
};

/// Past this, the alerts overflow.
const INLINE_BYTES: usize = 16 << 10;
const CONVERTED_AT_ONCE: usize = 32;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Checkpoint {
    pub evaluator: String,
    /// The states go by [`super::family::Member::id`].
    pub rules: BTreeMap<u64, RuleState>,
    #[serde(skip_serializing_if = "Resolved::is_empty")]
    pub resolved: Resolved,
    /// Where alerts that did not fit in the checkpoint are stored, until they have been read.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub overflow: Option<Overflow>,
}

/// Each rule's settled and previewed alerts, and the resolved ones.
type Lists = (Vec<(u64, Arc<Alerts>, Arc<Alerts>)>, Resolved);

impl Checkpoint {
    /// Returns its size in bytes.
    pub async fn write(mut self, ruler: &Ruler, stream: &Stream, time: Timestamp) -> Result<usize> {
        let rules = self.rules.iter().filter(|rule| rule.1.worst().is_some());
        let rules = rules.map(|(id, rule)| (id, &rule.settled, &rule.previewed));
        let lists = to_json(&(Vec::from_iter(rules), &self.resolved));
        if lists.len() > INLINE_BYTES {
            self.overflow = Some(stream.write_overflow(ruler, time, &lists).await?);
            self.resolved.clear();
            for rule in self.rules.values_mut() {
                rule.worst = rule.worst().map(Into::into);
                (rule.settled, rule.previewed) = Default::default();
            }
        }
        let head = to_json(&self);
        stream.write(ruler, time, &head).await?;
        Ok(head.len() + self.overflow.map_or(0, |overflow| overflow.bytes))
    }

    pub async fn read_overflow(
        &mut self,
        backend: &dyn Backend,
        query: &Query,
        stream: &Stream,
    ) -> Result<()> {
        let Some(overflow) = self.overflow.take() else { return Ok(()) };
        let (rules, resolved): Lists = stream.read_overflow(backend, query, overflow).await?;
        for (id, settled, previewed) in rules {
            let rule = self.rules.entry(id).or_default();
            rule.settled = settled;
            rule.previewed = previewed;
            rule.worst = None;
        }
        self.resolved = resolved;
        Ok(())
    }

    /// The one that a name goes on from. It is empty if there is none, or it is lost.
    pub async fn load(ruler: &Arc<Ruler>, name: &Name, family: &Family) -> Self {
        let created_ms =
            family.groups().map(|stored| stored.created_ms - LATENESS_MS).min().unwrap_or(0);
        let since_ms =
            created_ms.max(ruler.now_millis() - OUTAGE_TOLERANCE_MS) - family.longest_interval_ms();
        let stream = family.stream(name);
        let read = move |ruler: Arc<Ruler>, query| {
            let stream = stream.clone();
            async move {
                let backend = &*ruler.config.backend;
                let mut found = stream.newest::<Self>(backend, &query, since_ms).await?;
                if let Some(found) = &mut found {
                    found.read_overflow(backend, &query, &stream).await?;
                }
                Ok(found)
            }
        };
        match ruler.recover(&name.tenant, read).await {
            Some(None) if since_ms < ruler.config.sink.identity_switch().millis() => {
                Self::convert(ruler, name, family, since_ms).await
            }
            found => found.flatten().unwrap_or_default(),
        }
    }

    /// Gathers a name's alerts from the checkpoints of the groups that have or had a rule of that name.
    async fn convert(ruler: &Arc<Ruler>, name: &Name, family: &Family, since_ms: i64) -> Self {
        let groups =
            BTreeMap::from_iter(family.groups().map(|stored| (stored.key.clone(), stored.clone())));
        let load = |stored: Arc<Stored>| async move {
            let stream = Stream::legacy(&stored);
            let read = move |ruler, query| Legacy::read(ruler, query, stream.clone(), since_ms);
            (stored.clone(), ruler.recover(&stored.key.tenant, read).await.flatten())
        };
        let loads = Vec::from_iter(groups.into_values().map(load));
        let mut found = stream::iter(loads).buffer_unordered(CONVERTED_AT_ONCE);
        let mut all = Self::default();
        while let Some((stored, legacy)) = found.next().await {
            let Some(Legacy { time_ms, rules, .. }) = legacy else { continue };
            let old_ids = stored.group.rule_ids();
            let members = family.members.iter().filter(|member| member.stored.key == stored.key);
            let ids = BTreeMap::from_iter(members.map(|member| (old_ids[member.place], member.id)));
            for (old_id, LegacyRule { is_silent, alerts }) in rules {
                let mut settled = Alerts::new();
                let named =
                    alerts.into_iter().filter(|entry| entry.0.get(NAME_LABEL) == Some(&name.alert));
                for (labels, LegacyAlert { alert, resolved_at, is_told_ended }) in named {
                    let resolved_at = resolved_at.or(time_ms.filter(|_| is_told_ended));
                    if let Some(fired_at) = resolved_at.and(alert.fired_at) {
                        let annotations = alert.annotations;
                        all.resolved.insert(labels, Notice { annotations, fired_at, resolved_at });
                    } else {
                        settled.insert(labels, alert);
                    }
                }
                // A rule that its group no longer has becomes a removed one.
                let removed = (!settled.is_empty()).then(|| old_id ^ stored.key.id());
                let Some(id) = ids.get(&old_id).copied().or(removed) else { continue };
                let state = RuleState {
                    interval_ms: stored.group.interval_ms(),
                    evaluated_ms: time_ms,
                    settled_ms: time_ms,
                    is_silent,
                    settled: Arc::new(settled),
                    ..RuleState::default()
                };
                all.rules.insert(id, state);
            }
        }
        all
    }
}

/// What is of use in a group's checkpoint of 0.3.0 or 0.4.0.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Legacy {
    time_ms: Option<i64>,
    /// The states go by [`crate::group::Group::rule_ids`].
    rules: BTreeMap<u64, LegacyRule>,
    overflow: Option<Overflow>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct LegacyRule {
    is_silent: bool,
    alerts: BTreeMap<Labels, LegacyAlert>,
}

#[derive(Deserialize)]
struct LegacyAlert {
    #[serde(flatten)]
    alert: Alert,
    resolved_at: Option<i64>,
    #[serde(default)]
    is_told_ended: bool,
}

impl Legacy {
    async fn read(
        ruler: Arc<Ruler>,
        query: Query,
        stream: Stream,
        since_ms: i64,
    ) -> Result<Option<Self>> {
        let backend = &*ruler.config.backend;
        let Some(mut found) = stream.newest::<Self>(backend, &query, since_ms).await? else {
            return Ok(None);
        };
        if let Some(overflow) = found.overflow {
            let lists: Vec<(u64, _, Box<RawValue>)> =
                stream.read_overflow(backend, &query, overflow).await?;
            for (id, alerts, _series) in lists {
                found.rules.entry(id).or_default().alerts = alerts;
            }
        }
        Ok(Some(found))
    }
}
