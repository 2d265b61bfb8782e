//! Waits until every owner obeys the current policy (`crates/model/src/imports.rs`).

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use treering_context::within;
use treering_core::{DatabaseId, KeySet, Result, TimeRange};
use treering_map::{
    Holding, Lease,
    message::{Request, Target},
    timers::WRITE_DEADLINE,
};

use crate::{Node, owners::Attempts};

/// A database may have to be taken over and opened first.
const DEADLINE: Duration = Duration::from_secs(60);
const DATABASES_AT_ONCE: usize = 64;

impl Node {
    /// Ends once each part of these times that the current policy fences is either shown by every
    /// query, or will never be stored. It reads no clock.
    pub async fn drain_writes(&self, time: TimeRange) -> Result<()> {
        let map = self.0.cx.current_map().await?;
        let all_keys = KeySet::all();
        let databases = Vec::from_iter(map.overlapping(&all_keys, time).map(|it| it.id));
        let settled = stream::iter(databases).map(|id| self.settle(id, map.generation));
        let settled = settled.buffer_unordered(DATABASES_AT_ONCE).try_collect();
        let awaited = "every owner to follow the change: see `treering status`";
        within(DEADLINE, awaited, settled).await?
    }

    /// Ends once a database will never again store a part by a map from before this generation.
    async fn settle(&self, id: DatabaseId, generation: u64) -> Result<()> {
        let cx = &self.0.cx;
        let ask = |lease: Lease, target: Target| async move {
            if lease.member == cx.id {
                return self.0.writer.settle(target, generation).await;
            }
            let map = cx.view.map();
            let address = map.address(lease.member).ok_or_else(|| target.moved())?;
            cx.call(address, &Request::Settle { target, generation }, WRITE_DEADLINE).await
        };
        let mut attempts = Attempts::new(cx, id);
        loop {
            let map = cx.view.map();
            // Any owner that such a database gets has a later map.
            let is_at_rest = matches!(map.holding(id), None | Some(Holding::Dormant(_)));
            if is_at_rest || attempts.ask(&map, ask).await?.is_some() {
                return Ok(());
            }
        }
    }
}
