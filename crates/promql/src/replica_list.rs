//! Keeps the list of a series' replica labels, which no sender wrote, from changing answers.
//!
//! A selector that names a replica gets the list from the shards. It stays within the query, since
//! only the list makes a pair of what a rule records from both replicas.

use std::collections::{HashMap, HashSet};

use itertools::Itertools;
use treering_core::{Labels, MatchOp, Matcher, Result};
use treering_eval::Grouping;
use treering_metrics::{REPLICA_LABEL, REPLICA_LIST_LABEL};

use crate::{
    syntax::{Edges, Selector, Shift},
    values::Series,
};

/// The names that a series lists, if it has a list.
fn listed(labels: &Labels) -> Option<impl Iterator<Item = &str>> {
    let (name, list) = labels.iter().find(|label| label.0 >= REPLICA_LIST_LABEL)?;
    (name == REPLICA_LIST_LABEL).then(|| list.split(','))
}

fn unlisted(labels: &Labels) -> Labels {
    labels.retain(|name| name != REPLICA_LIST_LABEL)
}

/// Keeps lists from parting series that belong together by the labels that were sent.
///
/// If none of the labels that the lists name is compared, this returns a grouping that ignores them.
/// Otherwise each series that has lost its list, as it does under `by`, takes that of its partners.
pub fn reconcile<const SIDES: usize>(
    grouping: &Grouping,
    sides: [&mut [Series]; SIDES],
) -> Option<Grouping> {
    let Grouping::Without(ignored) = grouping else { return None };
    let all = || sides.iter().flat_map(|side| side.iter()).map(|series| &series.labels);
    let is_compared = |labels: &Labels| {
        Some(listed(labels)?.any(|name| grouping.keeps(name) && labels.get(name).is_some()))
    };
    let is_any_compared = all().filter_map(is_compared).max()?;
    // Series from before and after a change of `--replica-labels` overlap for the lookback.
    let twins =
        sides.iter().flat_map(|side| side.iter().map(|it| unlisted(&it.labels)).duplicates());
    let groups_of_twins: HashSet<_> = twins.map(|labels| grouping.apply(&labels)).collect();
    if !is_any_compared {
        let wider = [&ignored[..], &[REPLICA_LIST_LABEL.into()]].concat();
        return groups_of_twins.is_empty().then_some(Grouping::Without(wider));
    }
    let list_by_group = |labels: &Labels| {
        Some((grouping.apply(&unlisted(labels)), labels.get(REPLICA_LIST_LABEL)?.to_owned()))
    };
    let mut lists: HashMap<_, _> = all().filter_map(list_by_group).collect();
    lists.retain(|group, _| !groups_of_twins.contains(group));
    for Series { labels, .. } in sides.into_iter().flatten() {
        if listed(labels).is_none()
            && let Some(list) = lists.get(&grouping.apply(labels))
        {
            *labels = Labels::from_pairs(labels.iter().chain([(REPLICA_LIST_LABEL, &**list)]));
        }
    }
    None
}

/// Whether an aggregation's results lie in groups that only a list tells apart.
pub fn splits_groups(grouping: &Grouping, results: &[Series]) -> bool {
    if !results.iter().any(|series| listed(&series.labels).is_some()) {
        return false;
    }
    let groups = results.iter().map(|series| grouping.apply(&series.labels)).unique();
    !groups.map(|group| unlisted(&group)).all_unique()
}

/// An import asks for the lists, so that its copies are pairs too.
pub fn is_asked_for<'a>(matchers: impl IntoIterator<Item = &'a Matcher>) -> bool {
    matchers.into_iter().any(|matcher| matcher.name() == REPLICA_LIST_LABEL)
}

/// Takes the lists out of a reply. Series from before and after a change of `--replica-labels` keep
/// theirs, since nothing else tells them apart.
pub fn hide<T>(all: &mut [T], labels: impl Fn(&mut T) -> &mut Labels) {
    if !all.iter_mut().any(|series| listed(labels(series)).is_some()) {
        return;
    }
    let mut counts = HashMap::<_, usize>::new();
    for series in &mut *all {
        *counts.entry(unlisted(labels(series))).or_default() += 1;
    }
    for series_labels in all.iter_mut().map(labels) {
        if let Some((shown, 1)) = counts.get_key_value(&unlisted(series_labels)) {
            series_labels.clone_from(shown);
        }
    }
}

/// A selector that takes the same stored series as this one, and shows each replica by itself.
pub fn with_replicas_apart(mut matchers: Vec<Matcher>) -> Result<String> {
    matchers.push(Matcher::new(REPLICA_LABEL, MatchOp::Regex, ".*")?);
    let shift = Shift::default();
    Ok(Selector { named: false, matchers, range: None, shift, edges: Edges::Plain }.to_string())
}
