//! How far the rules have got whose output an alerting rule reads.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use treering_core::{Query, Result};
use treering_metrics::RECORDED_BY;

use super::{
    alert::{NAME_LABEL, reads_alerts},
    checkpoint::Checkpoint,
    family::{Family, Member, Name},
    state::RuleState,
};
use crate::{
    Ruler,
    catalog::{Former, Stored},
    group::Definition,
    lines::Stream,
    recorder::{self, Beginning, LOOKBACK_MS, recorders},
    rule::Rule,
    unseen::Unseen,
    yields::Yield,
};

/// Inputs that are owed for this long with no outage may never come. The rule then reads what there is.
pub const INPUT_TIMEOUT_MS: i64 = 300_000;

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

    /// While senders owe records from `owed_ms` on, inputs are rightly unsettled from there, for
    /// however long. But the present does not wait for ever for a rule that has ceased to record.
    pub fn while_senders_owe(self, owed_ms: i64, now: i64) -> Self {
        let has_ceased = self.recorded_ms < now - INPUT_TIMEOUT_MS;
        Self {
            recorded_ms: if has_ceased { i64::MAX } else { self.recorded_ms },
            settled_ms: self.settled_ms.max(owed_ms.min(now - INPUT_TIMEOUT_MS)),
        }
    }
}

struct Producer {
    stored: Arc<Stored>,
    /// The id of an alerting rule. Without one, this stands for the group's recording rules.
    alert: Option<u64>,
    /// The place and beginning of each recording rule that is read.
    records: Vec<(usize, Beginning)>,
    stream: Stream,
    /// Whether it comes before the reader in their group. The reader then sees what it gives at the
    /// same time. It waits for no other's same time, so rules that read each other never deadlock.
    is_earlier: bool,
    /// Otherwise only a template's `query` may read it.
    is_selected: bool,
}

impl Producer {
    /// The producer's last times with nothing left to record, and to revise.
    fn recorded(&self, checkpoint: &recorder::Checkpoint) -> [i64; 2] {
        let each = self.records.iter().map(|record| checkpoint.progress(&record.1));
        each.fold([i64::MAX; 2], |a, b| [0, 1].map(|at| a[at].min(b[at])))
    }

    /// The last time for which an alerting rule has nothing left to write.
    fn settled(&self, state: Option<&RuleState>, now: i64) -> i64 {
        let done = state.and_then(|state| state.settled_ms.max(state.skipped_ms));
        match state {
            // A rule that fails keeps back no other, as in Prometheus.
            Some(state) if state.error.is_some() => now,
            Some(state) if state.evaluated_ms > done => done.unwrap_or(0),
            _ => done.unwrap_or(0).max(self.stored.changed_ms.max(self.stored.created_ms) - 1),
        }
    }
}

#[derive(Default)]
pub struct Inputs(Vec<Producer>);

impl Inputs {
    /// The inputs that come before the reader in its group.
    pub fn earlier(ruler: &Ruler, reader: &Member, rule: &Rule) -> Self {
        let stored = &reader.stored;
        Self::among(ruler, reader, rule, [(stored, &stored.group.rules[..reader.place])])
    }

    /// The alerts that a recording rule reads, and that come before its place.
    pub fn earlier_alerts(ruler: &Ruler, stored: &Arc<Stored>, place: usize, rule: &Rule) -> Self {
        let reader = Member { id: 0, stored: stored.clone(), place, is_awaited: false };
        let all = reads_alerts(&rule.expr).then(|| Self::earlier(ruler, &reader, rule).0);
        Self(all.into_iter().flatten().filter(|producer| producer.alert.is_some()).collect())
    }

    pub fn all(ruler: &Ruler, reader: &Member, rule: &Rule) -> Self {
        let groups = source_groups(ruler, reader, rule);
        Self::among(ruler, reader, rule, groups.iter().map(|stored| (stored, &*stored.group.rules)))
    }

    fn among<'a>(
        ruler: &Ruler,
        reader: &Member,
        rule: &Rule,
        groups: impl IntoIterator<Item = (&'a Arc<Stored>, &'a [Definition])>,
    ) -> Self {
        let reads = rule.reads();
        let mut producers = vec![];
        let mut alerts = BTreeMap::new();
        let reads_alerts = reads_alerts(&rule.expr);
        for (stored, others) in groups {
            let earlier = if stored.key == reader.stored.key { reader.place } else { 0 };
            let mut is_earlier = false;
            let mut is_selected = false;
            let mut records = Vec::new();
            for (place, other) in others.iter().enumerate() {
                if other.record.is_empty() {
                    let is_other = reads_alerts && other.alert != rule.name;
                    if is_other
                        && Yield::of_alerts(&other.alert, &stored.group.outline())
                            .iter()
                            .any(&reads)
                    {
                        alerts.insert((&stored.key, place), (&*other.alert, place < earlier));
                    }
                } else if rule.may_read(&other.record) {
                    let is_read = reads(&Yield::of_record(&stored.group, other));
                    if is_read || place < earlier && rule.may_query {
                        records.push((place, Beginning::of(stored, other)));
                        is_earlier |= place < earlier;
                        is_selected |= is_read;
                    }
                }
            }
            if !records.is_empty() {
                let stream = recorder::stream(stored);
                let stored = stored.clone();
                producers.push(Producer {
                    stored,
                    alert: None,
                    records,
                    stream,
                    is_earlier,
                    is_selected,
                });
            }
        }
        if !alerts.is_empty() {
            let names = BTreeSet::from_iter(alerts.values().map(|alert| alert.0));
            let is_read = |name: &Name| names.contains(&*name.alert);
            for (name, family) in Family::of_groups(&source_groups(ruler, reader, rule), 0, is_read)
            {
                let stream = family.stream(&name);
                for Member { id, stored, place, .. } in family.members {
                    let Some(&(_, is_earlier)) = alerts.get(&(&stored.key, place)) else {
                        continue;
                    };
                    let alert = Some(id);
                    let stream = stream.clone();
                    producers.push(Producer {
                        stored,
                        alert,
                        records: Vec::new(),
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
        self.0.iter().all(|producer| !producer.is_selected)
    }

    /// If the reader has no input at a time before its group's last change, this tells when it has.
    ///
    /// Such a time belongs to former rules, which may have recorded another metric, or at times that are
    /// too far off to show.
    pub fn begin_after(
        &self,
        ruler: &Ruler,
        reader: &Member,
        rule: &Rule,
        time: i64,
    ) -> Option<i64> {
        let reads = rule.reads();
        let Stored { key, changed_ms, .. } = &*reader.stored;
        let known =
            LazyCell::new(|| ruler.catalog.with_deleted(|stored| stored.key.tenant == key.tenant));
        let was_recorded = |metric: &str| {
            let mut former = known.iter().flat_map(|stored| &stored.former);
            former.any(|Former { group, until_ms, .. }| {
                let gives = |definition: &Definition| {
                    definition.record == metric && reads(&Yield::of_record(group, definition))
                };
                time < until_ms + LOOKBACK_MS
                    && group.interval_ms() <= LOOKBACK_MS
                    && group.rules.iter().any(gives)
            })
        };
        let selected = self.0.iter().filter(|producer| producer.is_selected);
        let starts = selected.flat_map(|Producer { stored, records, .. }| {
            records
                .iter()
                .map(|record| (record.1.start_ms.min(*changed_ms), &stored.group.rules[record.0]))
        });
        starts
            .filter(|start| time < start.0 && !was_recorded(&start.1.record))
            .map(|start| start.0)
            .max()
    }

    pub fn has_recorded_series(&self) -> bool {
        self.0.iter().any(|producer| producer.is_selected && producer.alert.is_none())
    }

    /// Whether the reader's input at `time` may be older than what it read at `read_ms`.
    ///
    /// A former rule records until its evaluator learns of the edit, and those samples are then
    /// withdrawn. Nothing as new replaces them until the present rule's next time.
    pub fn may_be_rewound(
        &self,
        ruler: &Ruler,
        reader: &Member,
        rule: &Rule,
        read_ms: i64,
        time: i64,
    ) -> bool {
        let reads = rule.reads();
        self.0.iter().filter(|producer| producer.is_selected).any(|producer| {
            let Stored { key, group, .. } = &*producer.stored;
            let behind_ms =
                (reader.stored.group.query_offset_ms() - group.query_offset_ms()).max(0);
            let read_ms = read_ms - behind_ms;
            let time = time - behind_ms;
            if group.time_at(key.id(), time) >= read_ms {
                return false;
            }
            let is_input = |former: &Former, rule: &Definition| {
                producer.records.iter().any(|(place, _)| group.rules[*place].record == rule.record)
                    && reads(&Yield::of_record(&former.group, rule))
            };
            let known = ruler.catalog.with_deleted(|stored| stored.key.tenant == key.tenant);
            known.iter().flat_map(|stored| &stored.former).any(|former| {
                former.until_ms <= read_ms
                    && time < former.until_ms + LOOKBACK_MS
                    && former.group.rules.iter().any(|rule| is_input(former, rule))
            })
        })
    }

    pub async fn progress(self: Arc<Self>, ruler: Arc<Ruler>, query: Query) -> Result<Progress> {
        let backend = &*ruler.config.backend;
        let now = ruler.now_millis();
        let [groups, names] = [false, true].map(|of_alerts| {
            let producers = self.0.iter().filter(|producer| producer.alert.is_some() == of_alerts);
            Vec::from_iter(
                producers.map(|producer| (&producer.stored.key.tenant, &producer.stream)),
            )
        });
        let groups =
            Stream::current_of::<recorder::Checkpoint>(&groups, backend, &query, now).await?;
        let names = Stream::current_of::<Checkpoint>(&names, backend, &query, now).await?;
        let mut all = Progress::COMPLETE;
        for producer @ Producer { stored, alert, stream, is_earlier, .. } in &self.0 {
            let stream = (stored.key.tenant.clone(), stream.name.clone());
            let done = match (alert, groups.get(&stream)) {
                // The reader may have changed in the same edit, which this node has yet to learn of.
                (None, Some(checkpoint)) if checkpoint.changed_ms > stored.changed_ms => {
                    ruler.catalog.check_since(checkpoint.changed_ms, now).await?;
                    return Ok(Progress::UNKNOWN);
                }
                (None, checkpoint) => producer.recorded(checkpoint.unwrap_or(&Default::default())),
                (Some(id), _) => {
                    let state = names.get(&stream).and_then(|checkpoint| checkpoint.rules.get(id));
                    [producer.settled(state, now); 2]
                }
            };
            let [recorded_ms, settled_ms] = done.map(|done| {
                let next = stored.group.time_at(stored.key.id(), done) + stored.group.interval_ms();
                next - i64::from(*is_earlier)
            });
            all.recorded_ms = all.recorded_ms.min(recorded_ms);
            all.settled_ms = all.settled_ms.min(settled_ms);
        }
        Ok(all)
    }
}

/// What a rule may select of its own alerts, and of the rules after it in its group.
pub fn unseen(Member { stored, place, .. }: &Member, rule: &Rule) -> Arc<[Unseen]> {
    let reads = rule.reads();
    let mut all = unseen_alerts(stored.group.alerts_from(*place), rule);
    for other in &stored.group.rules[*place..] {
        if !other.record.is_empty() && rule.may_read(&other.record) {
            let given = Yield::of_record(&stored.group, other);
            if reads(&given) {
                let labels =
                    recorders(stored, other).map(|recorder| (RECORDED_BY, recorder.to_string()));
                all.extend(labels.map(|label| Unseen { output: given.labels.clone(), label }));
            }
        }
    }
    all.into()
}

/// What a rule may select of the alerts from its place on.
pub fn unseen_alerts<'a>(later: impl Iterator<Item = &'a String>, rule: &Rule) -> Vec<Unseen> {
    if !reads_alerts(&rule.expr) {
        return Vec::new();
    }
    let reads = rule.reads();
    let unseen = |name: &'a String| {
        let read = Yield::of_alerts(name, &rule.outline).into_iter().filter(&reads);
        read.map(|given| Unseen { output: given.labels, label: (NAME_LABEL, name.clone()) })
    };
    later.flat_map(unseen).collect()
}

/// The reader's group, and those of the tenants that it reads.
fn source_groups(ruler: &Ruler, reader: &Member, rule: &Rule) -> Vec<Arc<Stored>> {
    let reader_key = &reader.stored.key;
    let tenants = rule.tenants(&reader.stored.key.tenant);
    ruler.catalog.groups(|other| tenants.contains(&other.key.tenant) || other.key == *reader_key)
}
