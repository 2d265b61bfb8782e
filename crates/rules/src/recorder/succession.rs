//! Which rule a new one replaces, in its own group or another.
//!
//! A rule file does not say, so it is the likest rule of the same metric. The new rule takes over its
//! predecessor's time, and begins by that one's `query_offset`. It also takes over its series, and ends
//! those that it does not give in the write that has its own first samples.

use std::{collections::BTreeMap, ptr, sync::Arc};

use foldhash::HashMap;
use itertools::Itertools;
use treering_core::Labels;
use treering_metrics::Recorder;

use super::{
    reconcile::{KNOWN_WITHIN_MS, LOOKBACK_MS},
    versions::{Spans, Starts, Version, edited_ms, recorder},
};
use crate::{
    catalog::{Catalog, Former, Stored},
    group::{Definition, Group, GroupKey},
    team::Holder,
    yields::Yield,
};

/// Each costs its successor a query. Any others end their series themselves.
const MAX_PREDECESSORS: usize = 16;

/// One version of a recording rule, present or former, as the catalog has it.
struct Entry<'a> {
    stored: &'a Stored,
    group: &'a Group,
    spans: &'a Spans,
    rule: &'a Definition,
    recipe: u64,
    /// When its group lost it.
    until_ms: Option<i64>,
    holder: Holder,
}

impl Entry<'_> {
    fn start_ms(&self) -> i64 {
        self.spans.start_ms(self.recipe)
    }

    fn recorder(&self) -> Recorder {
        recorder(self.stored.key.id(), self.group, self.recipe, self.start_ms())
    }

    /// False if the version was over before its first time.
    fn has_times(&self) -> bool {
        self.spans.end_ms.is_none_or(|end_ms| self.recorder().first_ms < end_ms)
    }

    fn yields(&self) -> Yield {
        Yield::of_record(self.group, self.rule)
    }

    /// What it shares with another rule, the most telling first.
    fn likeness(&self, key: &GroupKey, group: &Group, rule: &Definition) -> [bool; 3] {
        let has_labels = (&self.rule.labels, &self.group.labels) == (&rule.labels, &group.labels);
        [self.rule.expr == rule.expr, self.stored.key == *key, has_labels]
    }

    /// The higher, the likelier `next` is to have replaced it. `None` if nothing ties them.
    fn claim_of(&self, next: &Self) -> Option<(bool, [bool; 3])> {
        let likeness @ [has_expr, has_group, _] =
            self.likeness(&next.stored.key, next.group, next.rule);
        let is_same_edit = self.spans.end_ms == Some(next.start_ms());
        let outlives = next.spans.end_ms.is_none_or(|end_ms| Some(end_ms) > self.spans.end_ms);
        // The very same rule goes on with the series, however long it has been there.
        let is_copy = has_expr && likeness[2];
        (outlives
            && (is_same_edit || has_expr || has_group)
            && next.holder.may_inherit(&self.holder))
        .then_some((is_same_edit || is_copy, likeness))
    }
}

fn records(group: &Group) -> impl Iterator<Item = &Definition> {
    group.rules.iter().filter(|rule| !rule.record.is_empty())
}

pub fn metrics(group: &Group) -> impl Iterator<Item = &str> {
    records(group).map(|rule| &*rule.record)
}

fn editions(stored: &Stored) -> impl Iterator<Item = (&Group, &Spans, Option<&Former>)> {
    let former = stored.former.iter().filter(|former| former.spans.end_ms.is_some());
    let former = former.map(|former| (&former.group, &former.spans, Some(former)));
    former.chain([(&stored.group, &stored.spans, None)])
}

/// By metric, the rules of `known` that record one of these.
fn namesakes<'a>(
    known: &'a [Arc<Stored>],
    metrics: impl IntoIterator<Item = &'a str>,
) -> HashMap<&'a str, Vec<Entry<'a>>> {
    let mut all = HashMap::from_iter(metrics.into_iter().map(|metric| (metric, Vec::new())));
    for stored in known {
        for (group, spans, former) in editions(stored) {
            for rule in records(group) {
                if let Some(entries) = all.get_mut(&*rule.record) {
                    entries.push(Entry {
                        stored,
                        group,
                        spans,
                        rule,
                        recipe: group.recipe(rule),
                        until_ms: former.map(|former| former.until_ms),
                        holder: former.map_or_else(
                            || Holder::of(stored),
                            |former| Holder::of_former(stored, former),
                        ),
                    });
                }
            }
        }
    }
    all
}

/// For each of one tenant's changes, when its rules begin if they replace those of other groups.
///
/// That is where the predecessor would end if it were removed `now`. So a move in two requests, in
/// either order, leaves out or doubles only the time between them.
pub fn moved_starts(
    known: &[Arc<Stored>],
    changes: &[(GroupKey, Option<Group>)],
    now: i64,
) -> Vec<Starts> {
    let old = BTreeMap::from_iter(known.iter().map(|stored| (&stored.key, &**stored)));
    let kept = BTreeMap::from_iter(changes.iter().map(|(key, group)| {
        let both = old.get(key).zip(group.as_ref());
        (key, both.map(|(old, new)| old.group.recipes_kept_by(new)).unwrap_or_default())
    }));
    let candidate = |entry: &Entry| match entry.until_ms.zip(entry.spans.end_ms) {
        Some((until_ms, end_ms)) => {
            (now <= until_ms + LOOKBACK_MS).then(|| (true, end_ms + (now - until_ms).max(0)))
        }
        None => match kept.get(&entry.stored.key).map(|kept| kept.contains(&entry.recipe)) {
            Some(true) => None,
            is_kept => Some((is_kept.is_some(), edited_ms(entry.stored, now))),
        },
    };
    let namesakes =
        namesakes(known, changes.iter().filter_map(|change| change.1.as_ref()).flat_map(metrics));
    let candidates = HashMap::from_iter(namesakes.iter().map(|(&metric, entries)| {
        (
            metric,
            Vec::from_iter(entries.iter().filter_map(|entry| Some((entry, candidate(entry)?)))),
        )
    }));
    let start = |key: &GroupKey, group: &Group, rule: &Definition| {
        let heir = Holder::of_next(key, group, old.get(key).copied(), now);
        let ranked =
            candidates[&*rule.record].iter().filter_map(|&(entry, (is_lost, start_ms))| {
                let [has_expr, has_group, has_labels] = entry.likeness(key, group, rule);
                let is_edit = has_group && entry.until_ms.is_none();
                let rank = (
                    has_expr && has_labels,
                    is_edit && has_labels,
                    is_lost,
                    has_expr,
                    has_group,
                    has_labels,
                );
                ((is_lost || has_expr) && heir.may_inherit(&entry.holder)).then_some((
                    rank,
                    entry.until_ms.unwrap_or(now),
                    is_edit,
                    start_ms,
                ))
            });
        let (.., is_edit, start_ms) = ranked.max()?;
        (!is_edit).then(|| (group.recipe(rule), start_ms))
    };
    let starts = |(key, group): &(GroupKey, Option<Group>)| {
        let each = |group| records(group).filter_map(move |rule| start(key, group, rule));
        group.iter().flat_map(each).collect()
    };
    changes.iter().map(starts).collect()
}

/// The time by which a rule must have begun, to go on with the series of a version that is over.
///
/// That is its end, or the end of successors that were over before their first time. A move in two
/// requests gets a while longer, unless the catalog shows that there was none: the edit began another
/// rule of its metric, or its own group had one again just after.
pub fn handed_over_ms(catalog: &Catalog, stored: &Stored, version: &Version) -> i64 {
    let known = catalog.with_deleted(|other| other.key.tenant == stored.key.tenant);
    let all = namesakes(&known, [&*version.metric]);
    let all = &all[&*version.metric];
    let is_version =
        |entry: &&Entry| entry.stored.key == stored.key && entry.recorder() == version.recorder;
    let holder = all
        .iter()
        .find(is_version)
        .map_or_else(|| Holder::of(stored), |entry| entry.holder.clone());
    handed_over_among(all, &stored.key, &holder, version.span.end)
}

fn handed_over_among(namesakes: &[Entry], key: &GroupKey, holder: &Holder, mut end_ms: i64) -> i64 {
    let all = Vec::from_iter(namesakes.iter().filter(|entry| entry.holder.may_inherit(holder)));
    let timeless_end = |entry: &Entry, start_ms: i64| {
        let end_ms = entry
            .spans
            .end_ms
            .filter(|_| (entry.start_ms() - start_ms).abs() <= KNOWN_WITHIN_MS)?;
        (start_ms < end_ms && !entry.has_times()).then_some(end_ms)
    };
    while let Some(next_ms) = all.iter().filter_map(|entry| timeless_end(entry, end_ms)).max() {
        end_ms = next_ms;
    }
    let is_replaced = all.iter().any(|entry| {
        let has_stayed = entry.stored.key == *key && entry.stored.revived_ms < end_ms;
        (end_ms..=end_ms + if has_stayed { KNOWN_WITHIN_MS } else { 0 }).contains(&entry.start_ms())
    });
    end_ms + if is_replaced { 0 } else { KNOWN_WITHIN_MS }
}

/// A version that is over, and whose series end at its successor's first time instead of its own next.
#[derive(Clone)]
pub struct Predecessor {
    pub recorder: Recorder,
    /// The predecessor's last time with samples.
    pub last_ms: i64,
    /// The series of the other rules that are as likely to have replaced it.
    rivals: Vec<Yield>,
}

impl Predecessor {
    pub fn may_pass_to_another(&self, series: &Labels) -> bool {
        self.rivals.iter().any(|rival| rival.may_include(series))
    }

    /// The predecessors whose series would otherwise show beside those of `next`.
    fn overlapping(next: &Entry, namesakes: &[Entry]) -> Vec<Self> {
        let first_ms = next.recorder().first_ms;
        let lost = namesakes.iter().filter(|entry| entry.until_ms.is_some());
        let lost = lost.into_group_map_by(|entry| (entry.spans.end_ms, &entry.rule.expr));
        let has_only_moved = |entry: &Entry| {
            let same = lost.get(&(Some(entry.start_ms()), &entry.rule.expr));
            same.into_iter().flatten().any(|old| entry.holder.may_inherit(&old.holder))
        };
        let is_just_over = |entry: &&Entry| {
            entry.spans.end_ms.is_some_and(|end_ms| {
                (end_ms..end_ms + entry.group.interval_ms()).contains(&first_ms)
                    && entry.has_times()
            })
        };
        let claims = namesakes
            .iter()
            .filter(is_just_over)
            .filter_map(|entry| Some((entry.claim_of(next)?, entry)));
        let predecessor = |(claim, entry): (_, &Entry)| {
            let recorder = entry.recorder();
            let last_ms = recorder.time_at(entry.spans.end_ms? - 1);
            // Where both write at one time, a value shows rather than an end. But a rule that reads its own
            // series must not find there the end that a less likely successor gave.
            let is_rival = |other: &&Entry| {
                let comes_after =
                    next.spans.end_ms.is_some_and(|next_end_ms| next_end_ms <= other.start_ms());
                entry.claim_of(other) >= Some(claim)
                    && !(comes_after && next.has_times())
                    && (other.rule.expr == entry.rule.expr || !has_only_moved(other))
                    && Some(other.start_ms() - KNOWN_WITHIN_MS) <= entry.spans.end_ms
                    && (other.recorder().first_ms != first_ms
                        || entry.claim_of(other) > Some(claim))
            };
            let rivals = namesakes.iter().filter(is_rival).map(Entry::yields);
            (first_ms < last_ms + recorder.interval_ms).then(|| Self {
                recorder,
                last_ms,
                rivals: rivals.collect(),
            })
        };
        claims
            .k_largest_by_key(MAX_PREDECESSORS, |ranked| ranked.0)
            .filter_map(predecessor)
            .collect()
    }

    /// The predecessors whose series would otherwise end before those of `next` begin. A wrong guess would keep
    /// a removed rule's series on show, so only the likeliest count.
    fn awaiting(next: &Entry, namesakes: &[Entry]) -> Vec<Self> {
        let start_ms = next.start_ms();
        let first_ms = next.recorder().first_ms;
        let claims = namesakes.iter().filter_map(|entry| {
            let end_ms = entry.spans.end_ms?;
            let interval_ms = entry.group.interval_ms().max(next.group.interval_ms());
            let is_near = (first_ms - LOOKBACK_MS..=first_ms).contains(&end_ms)
                && start_ms <= end_ms + interval_ms + KNOWN_WITHIN_MS;
            let claim = entry.claim_of(next).filter(|_| is_near && entry.has_times())?;
            Some((claim, entry, end_ms))
        });
        let likeliest = claims
            .k_largest_by_key(MAX_PREDECESSORS, |ranked| ranked.0)
            .filter(|ranked| {
                start_ms
                    <= handed_over_among(
                        namesakes,
                        &ranked.1.stored.key,
                        &ranked.1.holder,
                        ranked.2,
                    )
            })
            .max_set_by_key(|ranked| ranked.0);
        let predecessor = |(claim, entry, end_ms): ((bool, [bool; 3]), &Entry, i64)| {
            let recorder = entry.recorder();
            let last_ms = recorder.time_at(end_ms - 1);
            let (_, [has_expr, _, has_labels]) = claim;
            // The very same rule goes on with the same series.
            if has_expr && has_labels || first_ms <= last_ms + recorder.interval_ms {
                return None;
            }
            let mut rivals = Vec::new();
            for other in namesakes.iter().filter(|other| !ptr::eq(*other, next)) {
                if other.spans.end_ms.is_some_and(|other_end_ms| other_end_ms <= end_ms)
                    || !other.has_times()
                {
                    continue;
                }
                if entry.claim_of(other) >= Some(claim)
                    && (last_ms..first_ms).contains(&other.recorder().first_ms)
                {
                    return None;
                }
                rivals.extend((other.start_ms() <= first_ms).then_some(other));
            }
            Some(Self {
                recorder,
                last_ms,
                rivals: rivals.into_iter().map(Entry::yields).collect(),
            })
        };
        likeliest.into_iter().filter_map(predecessor).collect()
    }
}

/// The predecessors of one group's versions, as one revision of the catalog has them.
#[derive(Default)]
pub struct Predecessors {
    revision: Option<u64>,
    by_successor: HashMap<Recorder, Vec<Predecessor>>,
}

impl Predecessors {
    pub fn of(
        &mut self,
        catalog: &Catalog,
        stored: &Stored,
        successor: Recorder,
    ) -> Vec<Predecessor> {
        let revision = catalog.revision();
        if self.revision.replace(revision) != Some(revision) {
            let known = catalog.with_deleted(|other| other.key.tenant == stored.key.tenant);
            let group_editions = known
                .iter()
                .filter(|other| other.key == stored.key)
                .flat_map(|other| editions(other));
            self.by_successor.clear();
            for entries in
                namesakes(&known, group_editions.flat_map(|edition| metrics(edition.0))).values()
            {
                for next in entries.iter().filter(|entry| entry.stored.key == stored.key) {
                    let mut all = Predecessor::overlapping(next, entries);
                    if next.has_times() {
                        all.extend(Predecessor::awaiting(next, entries));
                    }
                    self.by_successor.insert(next.recorder(), all);
                }
            }
            self.by_successor.retain(|_, predecessors| !predecessors.is_empty());
        }
        self.by_successor.get(&successor).cloned().unwrap_or_default()
    }
}
