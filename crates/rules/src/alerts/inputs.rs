//! How far the rules have got whose output an alerting rule reads.

use std::{collections::BTreeMap, sync::Arc};

use treering_core::{Labels, METRIC_NAME, Query, Result};

use super::{
    alert::{ALERT_METRICS, NAME_LABEL},
    checkpoint::Checkpoint,
    family::{Family, Member},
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
    /// Nothing is still to be recorded.
    pub recorded_ms: i64,
    /// Nothing is still to be revised either.
    pub settled_ms: i64,
}

impl Progress {
    pub const COMPLETE: Self = Self { recorded_ms: i64::MAX, settled_ms: i64::MAX };
    pub const UNKNOWN: Self = Self { recorded_ms: 0, settled_ms: 0 };
}

struct Producer {
    stored: Arc<Stored>,
    /// The id of an alerting rule. Without one, these are the group's recording rules.
    alert: Option<u64>,
    stream: Stream,
    /// Whether it comes before the reader in their group, so that the reader sees what it gives at the same time.
    is_earlier: bool,
}

#[derive(Default)]
pub struct Inputs(Vec<Producer>);

impl Inputs {
    /// The rules before the reader in its group.
    pub fn earlier(ruler: &Ruler, reader: &Member, rule: &Rule) -> Self {
        Self::among(ruler, reader, rule, std::slice::from_ref(&reader.stored), true)
    }

    pub fn all(ruler: &Ruler, reader: &Member, rule: &Rule) -> Self {
        let groups = ruler.catalog.groups(|other| other.key.tenant == reader.stored.key.tenant);
        Self::among(ruler, reader, rule, &groups, false)
    }

    fn among(
        ruler: &Ruler,
        reader: &Member,
        rule: &Rule,
        groups: &[Arc<Stored>],
        is_early_only: bool,
    ) -> Self {
        let (may_select, mut producers, mut alerts) =
            (rule.may_select(), Vec::new(), BTreeMap::new());
        let reads_alerts = ALERT_METRICS.iter().any(|metric| rule.expr.contains(metric));
        for stored in groups {
            let earlier = if stored.key == reader.stored.key { reader.place } else { 0 };
            let rules = stored.group.rules.iter().enumerate();
            let mut first = None;
            for (place, other) in rules.take(if is_early_only { earlier } else { usize::MAX }) {
                if other.record.is_empty() {
                    if reads_alerts
                        && other.alert != rule.name
                        && series_of(other).iter().any(&may_select)
                    {
                        alerts.insert((&stored.key, place), (&*other.alert, place < earlier));
                    }
                } else if first.is_none() && rule.may_read(&other.record) {
                    let is_read =
                        may_select(&output(&other.record, [&stored.group.labels, &other.labels]));
                    // What a template's `query` reads is not known.
                    first = (is_read || place < earlier && rule.may_query).then_some(place);
                }
            }
            let (stored, stream) = (stored.clone(), || recorder::stream(stored));
            producers.extend(first.map(|place| Producer {
                stored,
                alert: None,
                stream: stream(),
                is_earlier: place < earlier,
            }));
        }
        if !alerts.is_empty() {
            let names = std::collections::BTreeSet::from_iter(alerts.values().map(|own| own.0));
            let groups = ruler.catalog.groups(|other| other.key.tenant == reader.stored.key.tenant);
            for (name, family) in Family::of_groups(&groups, 0, |name| names.contains(&*name.alert))
            {
                let stream = family.stream(&name);
                for Member { id, stored, place } in family.members {
                    if let Some(&(_, is_earlier)) = alerts.get(&(&stored.key, place)) {
                        producers.push(Producer {
                            stored,
                            alert: Some(id),
                            stream: stream.clone(),
                            is_earlier,
                        });
                    }
                }
            }
        }
        Self(producers)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether a rule after this one in its group reads the series of alerts.
    pub fn are_read_from(member: &Member) -> bool {
        let later = &member.stored.group.rules[member.place + 1..];
        later.iter().any(|rule| rule.expr.contains(ALERT_METRICS[0]))
    }

    pub async fn progress(self: Arc<Self>, ruler: Arc<Ruler>, query: Query) -> Result<Progress> {
        let (backend, now) = (&*ruler.config.backend, ruler.now_millis());
        let streams = |of_alerts| {
            let own = self.0.iter().filter(move |own| own.alert.is_some() == of_alerts);
            own.map(|own| &own.stream)
        };
        let groups =
            Stream::current::<recorder::Checkpoint>(streams(false), backend, &query, now).await?;
        let names = Stream::current::<Checkpoint>(streams(true), backend, &query, now).await?;
        let mut all = Progress::COMPLETE;
        for Producer { stored, alert, stream, is_earlier } in &self.0 {
            let done = match alert {
                None => groups.get(&stream.name).map(|own| [own.recorded_ms, own.settled_ms]),
                // A rule that fails keeps back no other, as in Prometheus.
                Some(id) => names
                    .get(&stream.name)
                    .and_then(|own| own.rules.get(id))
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

/// The labels that all series of an alerting rule have.
fn series_of(rule: &Definition) -> [Labels; 2] {
    ALERT_METRICS
        .map(|metric| Labels::from_pairs([(METRIC_NAME, metric), (NAME_LABEL, &rule.alert)]))
}
