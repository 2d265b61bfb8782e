//! Which definition of each recording rule holds for which times.
//!
//! An edit ends one version of a rule and begins the next, at a time that the catalog stores. So
//! what should be recorded follows from the catalog and the records alone, whenever an evaluator
//! learns of either. All times here are those of samples, which `query_offset` puts earlier.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use treering_core::{Labels, METRIC_NAME};
use treering_metrics::Recorder;
use xxhash_rust::xxh3::xxh3_64;

use crate::{catalog::Stored, group::Group, lines::to_json, rule::Rule};

/// Stands for the start of a rule that an earlier release stored.
const BEFORE_UPGRADE: i64 = 0;

/// The times at which rules begin, by [`Group::recipe`].
pub type Starts = BTreeMap<u64, i64>;

/// The times for which the recording rules of a [`Group`] hold.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Spans {
    starts_ms: Starts,
    /// Of rules that a group has lost, unless an earlier release stored them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) end_ms: Option<i64>,
}

impl Spans {
    /// Those of `next`, if it is stored `now` in place of `old`. Some rules have `moved` from other groups.
    pub fn after(old: Option<&Stored>, next: &Group, moved: &Starts, now: i64) -> Self {
        let old = old.filter(|old| !old.is_deleted);
        let kept = HashSet::from_iter(old.iter().flat_map(|old| recipes(&old.group)));
        let edited_ms = old.map_or(now - next.query_offset_ms(), |old| edited_ms(old, now));
        let start = |recipe| match old.filter(|_| kept.contains(&recipe)) {
            Some(old) => (recipe, old.spans.start_ms(recipe)),
            None => (recipe, moved.get(&recipe).copied().unwrap_or(edited_ms)),
        };
        Self { starts_ms: recipes(next).map(start).collect(), end_ms: None }
    }

    /// Those of the rules that `old` has `lost` `now`.
    pub fn ended(old: &Stored, lost: &Group, now: i64) -> Self {
        let starts_ms = recipes(lost).map(|recipe| (recipe, old.spans.start_ms(recipe))).collect();
        Self { starts_ms, end_ms: Some(edited_ms(old, now)) }
    }

    pub fn is_empty(&self) -> bool {
        self.starts_ms.is_empty()
    }

    pub(super) fn start_ms(&self, recipe: u64) -> i64 {
        self.starts_ms.get(&recipe).copied().unwrap_or(BEFORE_UPGRADE)
    }
}

/// Where an edit parts a group's old rules from its new ones. It is never before an earlier edit's.
pub fn edited_ms(old: &Stored, now: i64) -> i64 {
    old.spans.starts_ms.values().copied().fold(now - old.group.query_offset_ms(), i64::max)
}

fn recipes(group: &Group) -> impl Iterator<Item = u64> {
    group.rules.iter().filter(|rule| !rule.record.is_empty()).map(|rule| group.recipe(rule))
}

/// That of one version of a rule. Part of the storage format.
pub fn recorder(group_id: u64, group: &Group, recipe: u64, start_ms: i64) -> Recorder {
    let id = xxh3_64(to_json(&(group_id, recipe, start_ms)).as_bytes());
    let first_ms = group.time_at(group_id, 0) - group.query_offset_ms();
    let times = Recorder { id, interval_ms: group.interval_ms(), first_ms };
    Recorder { first_ms: times.time_from(start_ms), ..times }
}

#[derive(Clone)]
pub struct Version {
    pub recorder: Recorder,
    pub metric: String,
    /// `None` for the series of an earlier release, which are only to be ended.
    pub rule: Option<Arc<Rule>>,
    /// It gives samples at the recorder's times in here, and ends its series at the next.
    pub span: Range<i64>,
    /// Its positions among the group's rules, if it is still there.
    pub places: Vec<usize>,
    /// Whether it reads what it records, even through others. Evaluating a time again would then build on the last result.
    pub is_recursive: bool,
}

impl Version {
    pub fn is_current(&self) -> bool {
        self.span.end == i64::MAX
    }

    /// Whether it may read any of these metrics.
    pub fn reads_any(&self, metrics: &HashSet<String>) -> bool {
        self.rule.as_ref().is_some_and(|rule| match rule.metrics_read() {
            Some(names) => names.iter().any(|name| metrics.contains(name)),
            None => !metrics.is_empty(),
        })
    }

    /// Whether one query for several times may differ from one for each, as with `@ end()`.
    pub fn needs_instants(&self) -> bool {
        let text = self.rule.as_ref().map(|rule| rule.expr.to_lowercase()).unwrap_or_default();
        let text = String::from_iter(text.split_whitespace());
        self.is_recursive
            || ["start()", "end()", "step()", "range()"].iter().any(|own| text.contains(own))
    }

    /// The labels that all its series have.
    pub fn output(&self) -> Labels {
        let name = || Labels::from_sorted([(METRIC_NAME, &self.metric)]);
        self.rule.as_ref().map_or_else(name, |rule| rule.output())
    }
}

/// A group's former versions, oldest first, and then its rules in order. Those that an earlier
/// release stored begin at `upgraded_ms`. A rule that does not compile in this release has none.
pub fn versions(stored: &Stored, upgraded_ms: i64) -> Vec<Version> {
    // An earlier release has ended its former rules itself, or its checkpoint lists their series.
    let former =
        stored.former.iter().filter_map(|own| Some((&own.group, &own.spans, own.spans.end_ms?)));
    let (mut all, mut positions) = (Vec::<Version>::new(), HashMap::default());
    for (group, spans, end_ms) in former.chain([(&stored.group, &stored.spans, i64::MAX)]) {
        let records = group.rules.iter().enumerate().filter(|own| !own.1.record.is_empty());
        for (place, definition) in records {
            let Ok(rule) = Rule::new(stored.key.language, group, definition) else { continue };
            let recipe = group.recipe(definition);
            let start_ms = spans.start_ms(recipe);
            let recorder = recorder(stored.key.id(), group, recipe, start_ms);
            let start_ms = if start_ms == BEFORE_UPGRADE { upgraded_ms } else { start_ms };
            let version = Version {
                recorder,
                metric: definition.record.clone(),
                rule: Some(Arc::new(rule)),
                span: start_ms.min(end_ms)..end_ms,
                places: Vec::new(),
                is_recursive: false,
            };
            // Copies of one rule are one version, as is a rule that comes back where it ended.
            let position = *positions.entry(recorder.id).or_insert(all.len());
            match all.get_mut(position) {
                Some(copy) => copy.span = version.span,
                None => all.push(version),
            }
            all[position].places.extend((end_ms == i64::MAX).then_some(place));
        }
    }
    mark_recursive(&mut all);
    all
}

/// Marks the rules that read their own samples, directly or through others of their group.
fn mark_recursive(all: &mut [Version]) {
    let outputs = Vec::from_iter(all.iter().map(Version::output));
    let mut by_metric = HashMap::<_, Vec<_>>::default();
    (0..all.len()).for_each(|at| by_metric.entry(&*all[at].metric).or_default().push(at));
    let inputs = |reader: usize| {
        let Some(rule) = &all[reader].rule else { return Vec::new() };
        let mut inputs = match rule.metrics_read() {
            Some(names) => Vec::from_iter(
                names.iter().flat_map(|own| by_metric.get(&**own)).flatten().copied(),
            ),
            None => Vec::from_iter(0..all.len()),
        };
        let may_select = rule.may_select();
        inputs
            .retain(|&own| all[own].span.end >= all[reader].span.end && may_select(&outputs[own]));
        inputs
    };
    let is_in_ring = |reader: usize, mut pending: Vec<usize>| {
        let mut seen = HashSet::default();
        while !pending.is_empty() && !pending.contains(&reader) {
            pending.retain(|&own| seen.insert(own));
            pending = pending.into_iter().flat_map(inputs).collect();
        }
        !pending.is_empty()
    };
    // Some rule of each ring reads itself or a later one, which is quick to rule out.
    let later = |reader| Vec::from_iter(inputs(reader).into_iter().filter(|&own| own >= reader));
    if (0..all.len()).any(|own| is_in_ring(own, later(own))) {
        let marks = Vec::from_iter((0..all.len()).map(|own| is_in_ring(own, inputs(own))));
        all.iter_mut().zip(marks).for_each(|(version, mark)| version.is_recursive = mark);
    }
}
