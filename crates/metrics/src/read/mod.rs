//! Reads series from a shard: whole, across epochs, files and unflushed data, each sample once.

mod labels;
mod part;
mod plan;
mod replicas;
mod source;

use std::sync::Arc;

use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use tokio::task::JoinSet;
use treering_core::{KeySet, METRIC_NAME, Matcher, Result, Shard, Tenant, TimeRange};

pub use labels::{label_names, label_values, series};
pub use part::{Part, Series, SeriesBatch};
use plan::Plan;

use crate::table::Detail;

const PARALLEL_SLICES: usize = 8;

/// The keys that a selector can match.
pub fn selector_keys(tenant: &Tenant, matchers: &[Matcher]) -> KeySet {
    KeySet::matching(tenant, METRIC_NAME, matchers)
}

/// The matching series, in parts that can be read in parallel. Each series is whole in one part.
///
/// The replicas of an HA pair come as one series without `__replica__`, unless a matcher names
/// that label.
pub async fn select(
    shard: &Shard,
    matchers: &[Matcher],
    time: TimeRange,
) -> Result<BoxStream<'static, Result<Part>>> {
    let plan = Arc::new(Plan::new(shard, matchers, time, Detail::All).await?);
    let slices = stream::iter(plan.slices()).map(move |ids| plan_slice(plan.clone(), ids));
    let parts = slices.buffered(PARALLEL_SLICES).map_ok(|parts| stream::iter(parts).map(Ok));
    Ok(parts.try_flatten().boxed())
}

async fn plan_slice(mut plan: Arc<Plan>, ids: KeySet) -> Result<Vec<Part>> {
    // A set aborts its task when the query is dropped.
    let mut task = JoinSet::new();
    task.spawn(async move {
        let mut slice = plan.find(&ids).await?;
        if slice.has_replicas() {
            plan = plan.with_margin().await?;
            slice = plan.find(&ids).await?;
        }
        part::parts(plan, slice).await
    });
    task.join_next().await.expect("a task was spawned")?
}
