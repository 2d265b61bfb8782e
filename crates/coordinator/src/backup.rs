//! Keeps the backup map up to date, and says which map it stands for.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use treering_context::{Context, Lane, backup, view::Seen};
use treering_core::{Result, nanos};
use treering_map::{Map, layout, timers::HORIZON_STEP};
use treering_planner::USUAL_LEAD;

/// Even with no other change, so that a restored floor is not far behind.
const RENEW_EVERY: Duration = Duration::from_secs(3600);
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// The last map whose backup this term has stored.
#[derive(Clone, Default)]
pub(super) struct BackedUp(Arc<Mutex<Option<Arc<Map>>>>);

impl BackedUp {
    pub fn get(&self) -> Option<Arc<Map>> {
        self.0.lock().clone()
    }

    pub async fn keep_renewing(self, cx: Arc<Context>) {
        loop {
            let is_sound = |seen: &Seen| {
                seen.damage.is_none()
                    && !seen.map.epochs.is_empty()
                    && !backup::is_like_a_backup(&seen.map)
            };
            let map = cx.view.find(|seen| is_sound(seen).then(|| seen.map.clone())).await;
            let renewed = tokio::select! {
                biased;
                // The last backup may be on its way over the map, and a later one would undo that cure.
                damage = cx.view.find(|seen| seen.damage.clone()) => Err(damage),
                renewed = self.renew(&cx, &map) => renewed,
            };
            if let Err(error) = renewed {
                tracing::warn!(%error, "cannot write a backup map");
                sleep(RETRY_AFTER).await;
                continue;
            }
            let _ = timeout(RENEW_EVERY, cx.view.until(|newer| outdates(newer, &map))).await;
        }
    }

    async fn renew(&self, cx: &Arc<Context>, map: &Arc<Map>) -> Result<()> {
        let path = backup::write(&cx.control, map).await?;
        *self.0.lock() = Some(map.clone());
        let task_cx = cx.clone();
        // Apart, so that a store that is slow to delete holds up no later backup.
        cx.spawn(Lane::Compaction, async move {
            let bucket = task_cx.data.giving_up_after(RETRY_AFTER);
            let backups = bucket.list(&layout::backups()).await.into_iter().flatten();
            let older = backups.map(|backup| backup.location).filter(|other| *other < path);
            task_cx.delete(older.collect()).await;
        });
        Ok(())
    }
}

/// Whether going back to `backed_up` could hide a record. Its backup also shows that up at a start.
fn outdates(map: &Map, backed_up: &Map) -> bool {
    let is_far = map.horizon > map.time.plus_nanos(nanos(USUAL_LEAD + HORIZON_STEP));
    map.changed > backed_up.generation
        || map.young_until != backed_up.young_until
        || is_far && map.horizon > backed_up.horizon
}
