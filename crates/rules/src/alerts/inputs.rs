//! How far the rules have got whose output an alerting rule reads.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use treering_core::{Labels, METRIC_NAME, Query, Result};

use super::{
    alert::{ALERT_METRICS, NAME_LABEL},
    checkpoint::Checkpoint,
    family::{Family, Member, Name},
};
use crate::{
    Ruler,
    catalog::Stored,
    group::Definition,
    lines::Stream,
    recorder,
    rule::{Rule, output},
};

/// The last times at which a reader has its inputs.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// Up to this, nothing is still to be recorded.
    pub recorded_ms: i64,
    /// Up to this, nothing is still to be revised either.
    pub settled_ms: i64,
}

impl Progress {
    pub const COMPLETE: Self = Self { recorded_ms: i64::MAX, settled_ms: i64::MAX };
    pub const UNKNOWN: Self = Self { recorded_ms: 0, settled_ms: 0 };
}

struct Producer {
    stored: Arc<Stored>,
    /// The id of an alerting rule. Without one, this stands for the group's recording rules.
    alert: Option<u64>,
    stream: Stream,
    /// Whether it comes before the reader in their group. The reader then sees what it gives at the
    /// same time. It waits for no other's same time, so rules that read each other never deadlock.
    is_earlier: bool,
    /// Otherwise only a template's `query` may read it.
    is_selected: bool,
}

#[derive(Default)]
pub struct Inputs(Vec<Producer>);

impl Inputs {
    /// The inputs that come before the reader in its group.
    pub fn earlier(ruler: &Ruler, reader: &Member, rule: &Rule) -> Self {
        let own = &reader.stored;
        Self::among(ruler, reader, rule, [(own, &own.group.rules[..reader.place])])
    }

    pub fn all(ruler: &Ruler, reader: &Member, rule: &Rule) -> Self {
        let groups = tenants_groups(ruler, reader);
        Self::among(ruler, reader, rule, groups.iter().map(|own| (own, &*own.group.rules)))
    }

    fn among<'a>(
        ruler: &Ruler,
        reader: &Member,
        rule: &Rule,
        groups: impl IntoIterator<Item = (&'a Arc<Stored>, &'a [Definition])>,
    ) -> Self {
        let (may_select, mut producers, mut alerts) = (rule.may_select(), vec![], BTreeMap::new());
        let reads_alerts = rule.expr.contains(ALERT_METRICS[0]);
        for (stored, others) in groups {
            let earlier = if stored.key == reader.stored.key { reader.place } else { 0 };
            let (mut is_earlier, mut is_selected) = (false, false);
            for (place, other) in others.iter().enumerate() {
                if other.record.is_empty() {
                    let is_other = reads_alerts && other.alert != rule.name;
                    if is_other && series_of(other).iter().any(&may_select) {
                        alerts.insert((&stored.key, place), (&*other.alert, place < earlier));
                    }
                } else if rule.may_read(&other.record) {
                    let labels = [&stored.group.labels, &other.labels];
                    let is_read = may_select(&output(&other.record, labels));
                    is_earlier |= place < earlier && (is_read || rule.may_query);
                    is_selected |= is_read;
                }
            }
            if is_earlier || is_selected {
                let (stored, stream) = (stored.clone(), recorder::stream(stored));
                producers.push(Producer { stored, alert: None, stream, is_earlier, is_selected });
            }
        }
        if !alerts.is_empty() {
            let names = BTreeSet::from_iter(alerts.values().map(|own| own.0));
            let is_read = |name: &Name| names.contains(&*name.alert);
            for (name, family) in Family::of_groups(&tenants_groups(ruler, reader), 0, is_read) {
                let stream = family.stream(&name);
                for Member { id, stored, place, .. } in family.members {
                    let Some(&(_, is_earlier)) = alerts.get(&(&stored.key, place)) else {
                        continue;
                    };
                    let (alert, stream) = (Some(id), stream.clone());
                    producers.push(Producer {
                        stored,
                        alert,
                        stream,
                        is_earlier,
                        is_selected: true,
                    });
                }
            }
        }
        Self(producers)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn are_for_templates(&self) -> bool {
        self.0.iter().all(|own| !own.is_selected)
    }

    pub async fn progress(self: Arc<Self>, ruler: Arc<Ruler>, query: Query) -> Result<Progress> {
        let (backend, now) = (&*ruler.config.backend, ruler.now_millis());
        let [groups, names] = [false, true].map(|of_alerts| {
            let own = self.0.iter().filter(|own| own.alert.is_some() == of_alerts);
            Vec::from_iter(own.map(|own| &own.stream))
        });
        let groups = Stream::current::<recorder::Checkpoint>(groups, backend, &query, now).await?;
        let names = Stream::current::<Checkpoint>(names, backend, &query, now).await?;
        let mut all = Progress::COMPLETE;
        for Producer { stored, alert, stream, is_earlier, .. } in &self.0 {
            let done = match alert {
                None => groups.get(&stream.name).map(|own| [own.recorded_ms, own.settled_ms]),
                // A rule that fails keeps back no other, as in Prometheus.
                Some(id) => (names.get(&stream.name).and_then(|own| own.rules.get(id)))
                    .map(|own| [own.error.as_ref().map_or(own.settled_ms, |_| Some(now)); 2]),
            };
            let [recorded_ms, settled_ms] = done.unwrap_or_default().map(|done| {
                let done = done.unwrap_or(0).max(stored.created_ms.max(stored.revived_ms) - 1);
                let next = stored.group.time_at(stored.key.id(), done) + stored.group.interval_ms();
                next - i64::from(*is_earlier)
            });
            all.recorded_ms = all.recorded_ms.min(recorded_ms);
            all.settled_ms = all.settled_ms.min(settled_ms);
        }
        Ok(all)
    }
}

fn tenants_groups(ruler: &Ruler, reader: &Member) -> Vec<Arc<Stored>> {
    ruler.catalog.groups(|other| other.key.tenant == reader.stored.key.tenant)
}

/// The labels that all series of an alerting rule have.
fn series_of(rule: &Definition) -> [Labels; 2] {
    let series = |metric| Labels::from_pairs([(METRIC_NAME, metric), (NAME_LABEL, &*rule.alert)]);
    ALERT_METRICS.map(series)
}
