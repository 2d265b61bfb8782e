//! Keeps a spare map, because the map alone knows which keys and times each database holds.
//!
//! A spare is safe to copy over the map however old its leases are: it has none, so every
//! database is opened anew, and its tokens are above any that the lost map can have granted.

use std::{sync::Arc, time::Duration};

use tokio::time::{sleep, timeout};
use treering_core::Result;

use crate::{Holding, Map, context::Context, layout};

/// More generations than a century has seconds.
const GENERATION_LEAP: u64 = 1 << 32;
/// Even with no change of epochs, so that a restored floor is not far behind.
const RENEW_EVERY: Duration = Duration::from_secs(3600);
const RETRY_AFTER: Duration = Duration::from_secs(10);

pub(super) async fn keep_a_spare(cx: Arc<Context>) {
    let epochs = |map: &Map| [map.epochs.first(), map.epochs.last()].map(|e| e.map(|e| e.id));
    loop {
        let map = cx.view.until(|map| !map.epochs.is_empty()).await;
        if let Err(error) = replace_spare(&cx, &map).await {
            tracing::warn!(%error, "cannot write a spare map");
            sleep(RETRY_AFTER).await;
            continue;
        }
        let _ = timeout(RENEW_EVERY, cx.view.until(|newer| epochs(newer) != epochs(&map))).await;
    }
}

async fn replace_spare(cx: &Context, map: &Map) -> Result<()> {
    let mut spare = Map { generation: map.generation + GENERATION_LEAP, ..map.clone() };
    (spare.coordinator, spare.deputy, spare.changed) = (None, None, spare.generation);
    spare.unheard.clear();
    spare.exclusive.clear();
    spare.members.clear();
    spare.epochs.iter_mut().for_each(|epoch| epoch.holdings.fill(Holding::Vacant));
    let path = layout::spare(spare.generation);
    cx.data.swap(&path, None, spare.encode().into()).await?;
    let spares = cx.data.list(&layout::spares()).await?.into_iter().map(|spare| spare.location);
    cx.delete(spares.filter(|other| *other < path).collect()).await;
    Ok(())
}
