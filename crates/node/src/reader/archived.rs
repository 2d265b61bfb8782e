//! Passing archived epochs by, for queries that would otherwise open all of their databases.

use futures::{StreamExt, stream};
use treering_context::Context;
use treering_core::{Changes, DatabaseId, KeySet, Query, Selection};
use treering_database::summary::may_match;
use treering_engine::Scope;
use treering_map::{Map, Placement};

use super::PARALLEL_DATABASES;

/// Far more keys than any list of names has, and far fewer than a range.
const MANY_KEYS: u64 = 1 << 44;

/// Narrow keys lie in a few of an epoch's databases, whose manifests cost no more than its filter.
fn is_wide(keys: &KeySet) -> bool {
    keys.ranges().iter().any(|range| range.last.0 - range.first.0 >= MANY_KEYS)
}

/// The databases that may have records of the selection, oldest epoch first.
pub(super) async fn unpruned(
    cx: &Context,
    query: &Query,
    map: &Map,
    selection: &Selection,
) -> Vec<Placement> {
    let mut epochs = Vec::from_iter(map.epochs_within(selection.time));
    if is_wide(&selection.keys) && epochs.iter().any(|&index| map.epochs[index].is_archived()) {
        let wanted = &cx.engine(selection.signal).wanted_terms(selection);
        let unless_pruned = |index: usize| async move {
            let Some(summary) = &map.epochs[index].summary else { return Some(index) };
            // A filter that cannot be read rules nothing out.
            (may_match(cx, query, summary, (selection, wanted)).await != Ok(false)).then_some(index)
        };
        let looks = stream::iter(epochs).map(unless_pruned).buffer_unordered(PARALLEL_DATABASES);
        epochs = looks.filter_map(std::future::ready).collect().await;
        epochs.sort_unstable();
    }
    epochs.into_iter().flat_map(|index| map.databases_with(index, &selection.keys)).collect()
}

/// Splits a scope into the databases whose changes must be looked up, and a stand-in for those of each
/// archived epoch: one write of all its times, when it was archived.
pub(super) fn split(map: &Map, scope: &Scope) -> (Vec<DatabaseId>, Vec<(DatabaseId, Changes)>) {
    let mut databases = Vec::new();
    let mut stand_ins = Vec::new();
    for index in map.epochs_within(scope.time) {
        let epoch = &map.epochs[index];
        if epoch.is_archived() && is_wide(&scope.keys) {
            let mut changes = Changes::default();
            changes.mark(epoch.archived_at, map.epoch_time(index));
            changes.publish();
            stand_ins.push((DatabaseId { epoch: epoch.id, range: u32::MAX }, changes));
        } else {
            databases.extend(map.databases_with(index, &scope.keys).map(|database| database.id));
        }
    }
    (databases, stand_ins)
}
