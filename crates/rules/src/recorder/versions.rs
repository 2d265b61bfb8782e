//! Which definition of each recording rule holds for which times.
//!
//! An edit ends one version of a rule and begins the next, at a time that the catalog stores. So
//! what should be recorded follows from the catalog and the records alone, whenever an evaluator
//! learns of either. All times here are those of samples, which `query_offset` puts earlier.

use std::{collections::BTreeMap, iter::successors, ops::Range, sync::Arc};

use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use treering_core::Selectors;
use treering_eval::Grid;
use treering_metrics::{RECORDED_BY, Recorder};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    alerts::unseen_alerts,
    catalog::{Former, Stored},
    group::{Definition, Group},
    lines::to_json,
    rule::Rule,
    unseen::Unseen,
    yields::Yield,
};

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
    /// The recipe that came next after each of those, which keeps their order among the others.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    followers: BTreeMap<u64, Option<u64>>,
    /// [`Group::readers_of_alerts`] among those.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    readers: BTreeMap<u64, usize>,
    /// The names of the group's alerts at that time, if it had such readers.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub alerts: Vec<String>,
}

impl Spans {
    /// The spans of `next`, if it is stored `now` in place of `old`. Some rules have `moved` from other groups.
    pub fn after(old: Option<&Stored>, next: &Group, moved: &Starts, now: i64) -> Self {
        let old = old.filter(|old| !old.is_deleted);
        let kept = old.map(|old| old.group.recipes_kept_by(next)).unwrap_or_default();
        let edited_ms = old.map_or(now - next.query_offset_ms(), |old| edited_ms(old, now));
        let start = |recipe| match old.filter(|_| kept.contains(&recipe)) {
            Some(old) => (recipe, old.spans.start_ms(recipe)),
            None => (recipe, moved.get(&recipe).copied().unwrap_or(edited_ms)),
        };
        Self { starts_ms: next.recipes().map(start).collect(), ..Self::default() }
    }

    /// The spans of the rules that `old` has `lost` `now`.
    pub fn ended(old: &Stored, lost: &Group, now: i64) -> Self {
        let starts_ms =
            Starts::from_iter(lost.recipes().map(|recipe| (recipe, old.spans.start_ms(recipe))));
        let order = old.group.recipes().map(Some).chain([None]).tuple_windows();
        let followers = order.filter_map(|(recipe, next)| Some((recipe?, next)));
        let followers = followers.filter(|pair| starts_ms.contains_key(&pair.0)).collect();
        let mut readers = old.group.readers_of_alerts();
        readers.retain(|recipe, _| starts_ms.contains_key(recipe));
        let alerts = old.group.alerts_from(0).filter(|_| !readers.is_empty()).cloned().collect();
        Self { starts_ms, end_ms: Some(edited_ms(old, now)), followers, readers, alerts }
    }

    pub fn is_empty(&self) -> bool {
        self.starts_ms.is_empty()
    }

    /// The recorder of one of the rules of `group`, whose spans these are.
    pub fn recorder(&self, group_id: u64, group: &Group, rule: &Definition) -> Recorder {
        let recipe = group.recipe(rule);
        recorder(group_id, group, recipe, self.start_ms(recipe))
    }

    pub(super) fn start_ms(&self, recipe: u64) -> i64 {
        self.starts_ms.get(&recipe).copied().unwrap_or(BEFORE_UPGRADE)
    }
}

/// Where an edit parts a group's old rules from its new ones. It is never before an earlier edit's.
pub fn edited_ms(old: &Stored, now: i64) -> i64 {
    old.spans.starts_ms.values().copied().fold(now - old.group.query_offset_ms(), i64::max)
}

/// The recorder of one version of a rule. Part of the storage format.
pub fn recorder(group_id: u64, group: &Group, recipe: u64, start_ms: i64) -> Recorder {
    let id = xxh3_64(to_json(&(group_id, recipe, start_ms)).as_bytes());
    let first_ms = group.time_at(group_id, 0) - group.query_offset_ms();
    let times = Recorder { id, interval_ms: group.interval_ms(), first_ms };
    Recorder { first_ms: times.time_from(start_ms), ..times }
}

/// The recorder of one of a group's rules, and those of its former rules with the same metric and labels.
pub fn recorders<'a>(stored: &'a Stored, rule: &'a Definition) -> impl Iterator<Item = Recorder> {
    let former = stored.former.iter().flat_map(move |Former { group, spans, .. }| {
        let is_alike =
            move |other: &&Definition| other.record == rule.record && other.labels == rule.labels;
        group.rules.iter().filter(is_alike).map(move |other| (group, spans, other))
    });
    former
        .chain([(&stored.group, &stored.spans, rule)])
        .map(|(group, spans, rule)| spans.recorder(stored.key.id(), group, rule))
}

/// How the present version of a recording rule began. Its times are the group's.
pub struct Beginning {
    pub recorder: u64,
    pub start_ms: i64,
    /// The group has nothing to record of that metric before this, by any version.
    pub first_ms: i64,
}

impl Beginning {
    pub fn of(stored: &Stored, rule: &Definition) -> Self {
        let group = &stored.group;
        let recipe = stored.group.recipe(rule);
        let sample_ms = stored.spans.start_ms(recipe);
        let made_ms = stored.created_ms.max(stored.revived_ms);
        let is_predecessor = |former: &Former| {
            former.spans.end_ms == Some(sample_ms)
                && former.group.rules.iter().any(|other| other.record == rule.record)
        };
        let start_ms = match sample_ms {
            BEFORE_UPGRADE => made_ms,
            _ => sample_ms + group.query_offset_ms(),
        };
        Self {
            recorder: recorder(stored.key.id(), group, recipe, sample_ms).id,
            start_ms,
            first_ms: if stored.former.iter().any(is_predecessor) { made_ms } else { start_ms },
        }
    }
}

#[derive(Clone)]
pub struct Version {
    pub recorder: Recorder,
    pub metric: String,
    /// `None` for the series of an earlier release, which are only to be ended.
    pub rule: Option<Arc<Rule>>,
    /// See [`Stored::author`].
    pub author: Option<Arc<str>>,
    /// The version gives samples at the recorder's times in here, and ends its series at the next.
    pub span: Range<i64>,
    /// Its group's `query_offset`, by which each of its times is due later.
    pub offset_ms: i64,
    /// When the edit that ended it was stored, or else the end of time.
    pub replaced_ms: i64,
    /// The rule's positions among the group's rules, if it is still there.
    pub places: Vec<usize>,
    /// Whether it reads what it records, even through others. Each of its times then builds on the one before.
    pub is_recursive: bool,
    /// What it may read of itself and of the rules after it.
    pub unseen: Arc<[Unseen]>,
    /// Whether that is known. An earlier release has not stored the order of the rules that a group lost.
    pub is_ordered: bool,
}

impl Version {
    pub fn is_current(&self) -> bool {
        self.span.end == i64::MAX
    }

    /// The part of `times` at which the version reads its input. At later ones it only ends its series.
    pub fn times_in_span(&self, times: Grid) -> Grid {
        let is_in_span = |step: &i64| times.start + step * times.step < self.span.end;
        Grid { len: (0..times.len as i64).take_while(is_in_span).count(), ..times }
    }

    /// Whether it may read any of these metrics.
    pub fn reads_any(&self, metrics: &HashSet<String>) -> bool {
        self.rule.as_ref().is_some_and(|rule| match rule.metrics_read() {
            Some(names) => names.iter().any(|name| metrics.contains(name)),
            None => !metrics.is_empty(),
        })
    }

    /// Whether one query for several times may differ from one for each.
    pub fn needs_instants(&self) -> bool {
        self.is_recursive
            || !self.unseen.is_empty()
            || self.rule.as_ref().is_some_and(|rule| rule.needs_instants())
    }

    pub fn yields(&self) -> Yield {
        let by_name = || Yield::of_metric(&self.metric, &[], Selectors::everything());
        self.rule.as_ref().map_or_else(by_name, |rule| rule.yields())
    }
}

/// A group's former versions, oldest first, and then its rules in order. Those that an earlier
/// release stored begin at `upgraded_ms`. A rule that does not compile in this release has none.
pub fn versions(stored: &Stored, upgraded_ms: i64) -> Vec<Version> {
    // An earlier release has ended its former rules itself, or its checkpoint lists their series.
    let former = stored.former.iter().filter_map(|former| {
        Some((
            &former.group,
            &former.spans,
            [former.spans.end_ms?, former.until_ms],
            &former.author,
        ))
    });
    let mut all = Vec::<Version>::new();
    let mut positions = HashMap::default();
    let ranks = ranks(stored);
    let mut order = Vec::new();
    let present = (&stored.group, &stored.spans, [i64::MAX; 2], &stored.author);
    for (group, spans, [end_ms, replaced_ms], author) in former.chain([present]) {
        let author = author.as_deref().map(Arc::from);
        let records = group.rules.iter().enumerate().filter(|entry| !entry.1.record.is_empty());
        for (place, definition) in records {
            let Ok(rule) = Rule::new(stored.key.language, group, definition) else { continue };
            let recipe = group.recipe(definition);
            let start_ms = spans.start_ms(recipe);
            let recorder = recorder(stored.key.id(), group, recipe, start_ms);
            let start_ms = if start_ms == BEFORE_UPGRADE { upgraded_ms } else { start_ms };
            let unseen = match spans.readers.get(&recipe) {
                Some(&earlier) => unseen_alerts(spans.alerts.iter().skip(earlier), &rule).into(),
                None => unseen_alerts(group.alerts_from(place), &rule).into(),
            };
            let version = Version {
                recorder,
                author: author.clone(),
                metric: definition.record.clone(),
                rule: Some(Arc::new(rule)),
                span: start_ms.min(end_ms)..end_ms,
                offset_ms: group.query_offset_ms(),
                replaced_ms,
                places: Vec::new(),
                is_recursive: false,
                unseen,
                is_ordered: false,
            };
            // Copies of one rule are one version, as is a rule that comes back where it ended.
            let position = *positions.entry(recorder.id).or_insert(all.len());
            match all.get_mut(position) {
                Some(copy) => {
                    *copy = Version { places: std::mem::take(&mut copy.places), ..version }
                }
                None => {
                    all.push(version);
                    order.push(ranks.get(&(recipe, spans.start_ms(recipe))).copied());
                }
            }
            all[position].places.extend((end_ms == i64::MAX).then_some(place));
        }
    }
    mark_inputs(&mut all, &order);
    all
}

/// The places of a group's present and former rules in one order, by their recipes and starts.
fn ranks(stored: &Stored) -> HashMap<(u64, i64), usize> {
    let present = stored.group.recipes().map(|recipe| (recipe, stored.spans.start_ms(recipe)));
    let mut order = Vec::from_iter(present);
    // Of the rules that the group had just before each edit, going back.
    let mut starts = HashMap::from_iter(order.iter().copied());
    for Former { spans, .. } in stored.former.iter().rev() {
        starts.extend(&spans.starts_ms);
        let known = HashSet::from_iter(order.iter().copied());
        let dated = |recipe| (recipe, starts.get(&recipe).copied().unwrap_or(BEFORE_UPGRADE));
        let lost = spans.followers.iter().map(|(&recipe, &next)| (next.map(dated), dated(recipe)));
        let before = HashMap::from_iter(lost.filter(|pair| !known.contains(&pair.1)));
        let with_lost = |next| {
            successors(Some(next), |follower| before.get(follower).map(|&earlier| Some(earlier)))
        };
        let backwards = order.into_iter().map(Some).chain([None]).rev();
        order = backwards.flat_map(with_lost).flatten().collect();
        order.reverse();
    }
    order.into_iter().zip(0..).collect()
}

/// Finds what each rule reads of those that do not come before it, and the rules that so read their
/// own samples.
fn mark_inputs(all: &mut [Version], order: &[Option<usize>]) {
    let outputs = Vec::from_iter(all.iter().map(Version::yields));
    let mut by_metric = HashMap::<_, Vec<_>>::default();
    (0..all.len()).for_each(|at| by_metric.entry(&*all[at].metric).or_default().push(at));
    let selected = |reader: usize| {
        let Some(rule) = &all[reader].rule else { return Vec::new() };
        let mut inputs = match rule.metrics_read() {
            Some(names) => Vec::from_iter(
                names.iter().flat_map(|name| by_metric.get(&**name)).flatten().copied(),
            ),
            None => Vec::from_iter(0..all.len()),
        };
        let reads = rule.reads_having();
        inputs.retain(|&input| {
            let may_have = |name: &str| {
                all[input].rule.as_ref().is_none_or(|producer| producer.may_have(name))
            };
            reads(&outputs[input], &may_have)
        });
        inputs
    };
    let inputs = |reader: usize| {
        let mut inputs = selected(reader);
        let span = &all[reader].span;
        inputs.retain(|&input| all[input].span.end >= span.end.min(span.start + 1));
        inputs
    };
    let unseen = |reader: usize| {
        let span = &all[reader].span;
        let selected = selected(reader);
        let is_beside = |&input: &usize| {
            input == reader
                || all[input].span.start.max(span.start) < all[input].span.end.min(span.end)
        };
        let is_later = |input: usize| order[reader].is_some() && order[input] >= order[reader];
        let mut metrics = HashMap::default();
        let mut labelled = HashMap::default();
        for input in selected.iter().copied().filter(is_beside) {
            *metrics.entry(&all[input].metric).or_insert(true) &= is_later(input);
            *labelled.entry(&outputs[input].labels).or_insert(true) &= is_later(input);
        }
        // A version from before the reader's own ends its series in the turn of what has replaced it.
        let is_unseen = |input: &usize| match is_beside(input) {
            true => is_later(*input),
            false => {
                labelled.get(&outputs[*input].labels).or(metrics.get(&all[*input].metric))
                    == Some(&true)
            }
        };
        let records = selected.into_iter().filter(is_unseen).unique().map(|input| Unseen {
            output: outputs[input].labels.clone(),
            label: (RECORDED_BY, all[input].recorder.to_string()),
        });
        Arc::from_iter(records.chain(all[reader].unseen.iter().cloned()))
    };
    let unseen = Vec::from_iter((0..all.len()).map(unseen));
    let is_in_ring = |reader: usize, mut pending: Vec<usize>| {
        let mut seen = HashSet::default();
        while !pending.is_empty() && !pending.contains(&reader) {
            pending.retain(|&input| seen.insert(input));
            pending = pending.into_iter().flat_map(inputs).collect();
        }
        !pending.is_empty()
    };
    // Some rule of each ring reads itself or a later one, which is quick to rule out.
    let later =
        |reader| Vec::from_iter(inputs(reader).into_iter().filter(|&input| input >= reader));
    if (0..all.len()).any(|at| is_in_ring(at, later(at))) {
        let marks = Vec::from_iter((0..all.len()).map(|at| is_in_ring(at, inputs(at))));
        all.iter_mut().zip(marks).for_each(|(version, mark)| version.is_recursive = mark);
    }
    let is_ordered = order.iter().all(Option::is_some);
    for (version, unseen) in all.iter_mut().zip(unseen) {
        version.unseen = unseen;
        version.is_ordered = is_ordered;
    }
}
