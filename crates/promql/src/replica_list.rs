//! Keeps the list of a series' replica labels, which no sender wrote, from changing answers.
//!
//! A selector that names a replica gets the list from the shards. It stays within the query, since
//! only the list makes a pair of what a rule records from both replicas.

use std::collections::HashMap;

use itertools::Itertools;
use treering_core::{Labels, Matcher};
use treering_eval::Grouping;
use treering_metrics::REPLICA_LIST_LABEL;

use crate::values::Series;

/// The names that a series lists, if it has a list.
fn listed(labels: &Labels) -> Option<impl Iterator<Item = &str>> {
    let (name, list) = labels.iter().find(|label| label.0 >= REPLICA_LIST_LABEL)?;
    (name == REPLICA_LIST_LABEL).then(|| list.split(','))
}

fn unlisted(labels: &Labels) -> Labels {
    labels.retain(|name| name != REPLICA_LIST_LABEL)
}

/// What to match the two sides of an operator by, if lists would keep partners apart. That is so
/// where only one side has lists, or none of the labels that they name are compared.
pub fn ignoring_lists(grouping: &Grouping, sides: [&[Series]; 2]) -> Option<Grouping> {
    let Grouping::Without(ignored) = grouping else { return None };
    let is_compared = |Series { labels, .. }: &Series| {
        Some(listed(labels)?.any(|name| grouping.keeps(name) && labels.get(name).is_some()))
    };
    let [left, right] = sides.map(|side| side.iter().filter_map(is_compared).max());
    let is_needed = !left.max(right)? || left.min(right).is_none();
    // Series from before and after a change of `--replica-labels` overlap for the lookback.
    let has_twins =
        |side: &[Series]| !side.iter().map(|series| unlisted(&series.labels)).all_unique();
    (is_needed && !sides.into_iter().any(has_twins))
        .then(|| Grouping::Without([&ignored[..], &[REPLICA_LIST_LABEL.into()]].concat()))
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
