//! Deletes what has no owner: the databases of expired epochs, and old probes.

use std::{sync::Arc, time::Duration};

use treering_context::Context;
use treering_core::Result;
use treering_map::{layout, timers::WRITABLE_FOR};
use treering_planner::TRUSTED_DRIFT;

use super::{Coordinator, backup::BackedUp};

const SCRATCH_LIFETIME: Duration = Duration::from_secs(600);
/// Even with no epoch expiring: a node that was paused can leave an object behind at any time.
const TIDY_EVERY: Duration = Duration::from_secs(3600);

pub(super) async fn keep_tidying(
    coordinator: Arc<Coordinator>,
    backed_up: BackedUp,
    first_after: Duration,
) {
    let cx = &coordinator.cx;
    // By then no writer may use, and no query may still hold, a map that lists them.
    let grace = cx.config.delete_after + WRITABLE_FOR;
    let mut least_wait = first_after;
    loop {
        let map = cx.view.map();
        // What passed in earlier terms counts, less what the store's clock may have jumped.
        let passed =
            Duration::from_nanos(map.time.0.saturating_sub(map.expired_at.0).max(0) as u64);
        let left = grace.saturating_sub(passed.saturating_sub(TRUSTED_DRIFT));
        let first = map.first_epoch();
        tokio::time::sleep(left.max(std::mem::replace(&mut least_wait, grace))).await;
        // Nor may the backup map list them.
        let unlisted_below = backed_up.get().map_or(0, |map| map.first_epoch()).min(first);
        let sealed_below = coordinator.with_roster(|roster, _| roster.sealed_below);
        let unlisted_below = unlisted_below.min(sealed_below.unwrap_or(0));
        if tidy(cx, unlisted_below).await == Ok(true) && unlisted_below == first {
            let expiry = cx.view.until(|map| map.first_epoch() > first);
            let _ = tokio::time::timeout(TIDY_EVERY, expiry).await;
        }
    }
}

/// Returns whether everything went.
async fn tidy(cx: &Context, first_epoch: u32) -> Result<bool> {
    let mut is_clean = cx.delete_scratch("", SCRATCH_LIFETIME).await?;
    for folder in cx.data.subfolders(&layout::databases()).await? {
        if layout::leading_number(&folder).is_some_and(|epoch| epoch < u64::from(first_epoch)) {
            is_clean &= delete(cx, cx.data.list(&folder).await?).await;
        }
    }
    Ok(is_clean)
}

async fn delete(cx: &Context, objects: Vec<object_store::ObjectMeta>) -> bool {
    cx.delete(objects.into_iter().map(|object| object.location).collect()).await
}
