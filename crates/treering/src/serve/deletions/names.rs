//! Notes which series or streams a deletion is about to take, which no query can tell afterwards.

use std::{sync::Arc, time::Duration};

use tokio::time::timeout;
use treering_core::{
    Backend, METRIC_NAME, MatchOp, Matcher, Query, Signal,
    policy::{Deletion, Found},
};

/// Every node keeps them for as long as the deletion stands.
const MAX_NAMES: usize = 100;
const MAX_SERIES: usize = 10_000;
/// A deletion must go ahead even if queries fail.
const PATIENCE: Duration = Duration::from_secs(5);

/// `None` if its selectors name them, or if they are many or cannot be found.
pub async fn metrics_taken(
    backend: Arc<dyn Backend>,
    query: Query,
    deletion: &Deletion,
) -> Option<Vec<u32>> {
    let is_name = |own: &Matcher| (own.name(), own.op()) == (METRIC_NAME, MatchOp::Equal);
    let are_named = deletion.subjects.iter().all(|own| own.matchers.iter().any(is_name));
    if deletion.signal != Some(Signal::Metrics) || are_named {
        return None;
    }
    let selectors = deletion.subjects.iter().map(|own| own.matchers.clone()).collect();
    let (own, time) = (query.clone(), deletion.time);
    let search = async move {
        treering_promql::metric_names(&*backend, &own, selectors, time, MAX_NAMES + 1).await
    };
    let names = timeout(PATIENCE, query.run(search)).await.ok()?.flatten().ok()?;
    (names.len() <= MAX_NAMES).then(|| names.iter().map(|own| Deletion::hash_metric(own)).collect())
}

/// `None` if they are many or cannot be found.
pub async fn labels_taken(
    backend: Arc<dyn Backend>,
    query: Query,
    deletion: &Deletion,
) -> Option<Found> {
    let selectors = deletion.subjects.iter().map(|own| own.matchers.clone()).collect();
    let (own, time, signal) = (query.clone(), deletion.time, deletion.signal?);
    let search = async move {
        let all = match signal {
            Signal::Metrics => {
                treering_promql::series_of(&*backend, &own, selectors, time, MAX_SERIES + 1)
                    .await
                    .ok()?
            }
            Signal::Logs => Vec::from_iter(
                treering_logql::streams_of(&*backend, &own, selectors, time).await.ok()?,
            ),
            Signal::Traces => return None,
        };
        (all.len() <= MAX_SERIES).then(|| Found::of(&all))
    };
    timeout(PATIENCE, query.run(search)).await.ok()?.ok()?
}
