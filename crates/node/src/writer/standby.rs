//! Databases that this node expects to be granted, because their owner has fallen silent.
//!
//! Their files and logs are read during what is left of the owner's lease. Nothing is written, so
//! a false alarm costs only the reading.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use treering_context::Lane;
use treering_core::{DatabaseId, Result};
use treering_database::Replay;

use super::Writer;

/// Past the rest of a lease, a map write and a poll.
const KEEP_FOR: Duration = Duration::from_secs(5);
/// In a small cluster one standby gets several, and of two epochs around a cutover.
const MOST_STANDBYS: usize = 16;

#[derive(Default)]
pub(super) struct Standbys(Mutex<BTreeMap<DatabaseId, BoxFuture<'static, Result<Replay>>>>);

impl Standbys {
    pub async fn take(&self, id: DatabaseId) -> Option<Replay> {
        let standby = self.0.lock().remove(&id);
        standby?.await.ok()
    }
}

impl Writer {
    pub fn stand_by(self: &Arc<Self>, id: DatabaseId) {
        let map = self.cx.view.map();
        if !map.database(id).is_some_and(|database| database.is_current(&map)) {
            return;
        }
        let mut standbys = self.standbys.0.lock();
        if standbys.len() >= MOST_STANDBYS
            || standbys.contains_key(&id)
            || self.shared.budget.is_tight()
        {
            return;
        }
        tracing::info!(database = %id, "reading a silent writer's database");
        let (shared, writer) = (self.shared.clone(), self.clone());
        let prepare = async move {
            let mut replay = Replay::start(&shared, id).await?;
            replay.read_ahead().await?;
            Ok(replay)
        };
        standbys.insert(id, self.cx.run(Lane::Takeover, prepare).boxed());
        self.cx.spawn(Lane::Takeover, async move {
            tokio::time::sleep(KEEP_FOR).await;
            // Freed after the lock is released.
            let _unused = writer.standbys.0.lock().remove(&id);
        });
    }
}
