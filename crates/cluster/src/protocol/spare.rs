//! The spare map, which can be copied over a map that is lost.
//!
//! A spare has no leases, so every database is opened anew, and its tokens are above any that the
//! lost map can have granted. It is written after the map that it stands for. So a new epoch, a
//! lower floor and a far horizon take effect only once a spare allows for them.

use std::time::Duration;

use object_store::path::Path;
use treering_core::Result;

use crate::{Holding, Map, layout, store::Bucket};

/// More generations than a century has seconds.
const GENERATION_LEAP: u64 = 1 << 32;
/// A spare allows for a horizon this far ahead, or so many times as far as its own.
const LEAST_REACH: Duration = Duration::from_secs(3600);
const REACH_PER_LEAD: u32 = 16;

fn of(map: &Map) -> Map {
    let mut spare = Map { generation: map.generation + GENERATION_LEAP, ..map.clone() };
    (spare.coordinator, spare.deputy, spare.changed) = (None, None, spare.generation);
    spare.floor = map.lowest_floor();
    spare.unheard.clear();
    spare.exclusive.clear();
    spare.members.clear();
    for epoch in &mut spare.epochs {
        for (holding, version) in epoch.holdings.iter_mut().zip(&mut epoch.woken_from) {
            if let Holding::Dormant(dormant) = std::mem::replace(holding, Holding::Vacant) {
                *version = dormant.manifest_version.max(*version);
            }
        }
    }
    spare
}

/// Stores the spare of a map that has been committed. Any node may.
pub(crate) async fn write(bucket: &Bucket, map: &Map) -> Result<Path> {
    let spare = of(map);
    let path = layout::spare(spare.generation);
    bucket.swap(&path, None, spare.encode().into()).await?;
    Ok(path)
}

/// The newest spare, unless that is damaged or has just been replaced.
pub(crate) async fn last(bucket: &Bucket) -> Result<Option<Map>> {
    let paths = bucket.list(&layout::spares()).await?.into_iter().map(|spare| spare.location);
    let Some(path) = paths.max() else { return Ok(None) };
    Ok(bucket.get(&path).await?.and_then(|object| Map::decode(&object.bytes).ok()))
}

/// Whether a spare has been restored between two generations.
pub(crate) fn is_leap(from: u64, to: u64) -> bool {
    to.saturating_sub(from) > GENERATION_LEAP / 2
}

/// Refuses a map that was rolled back behind the `last` spare, or is an earlier spare.
pub(crate) fn check_map(map: &Map, last: Option<&Map>) -> Result<()> {
    let Some(last) = last.filter(|last| last.secret == map.secret) else { return Ok(()) };
    let is_earlier_spare =
        map.generation < last.generation && !is_leap(map.generation, last.generation);
    if is_earlier_spare || map.generation + GENERATION_LEAP < last.generation {
        return Err(layout::outdated_map());
    }
    Ok(())
}

/// Whether no coordinator has written the map since a spare was copied over it. It may also say so
/// of a cluster that was restored earlier, and has since been shut down.
pub(crate) fn is_restored(map: &Map) -> bool {
    map.generation > GENERATION_LEAP
        && map.changed == map.generation
        && map.members.is_empty()
        && map.databases().all(|database| database.holding == Holding::Vacant)
}

/// How far ahead of the present a fast sender may take the horizon while this map's spare is the last.
pub(crate) fn reach(map: &Map) -> Duration {
    let lead = Duration::from_nanos(map.horizon.0.saturating_sub(map.time.0).max(0) as u64);
    (lead * REACH_PER_LEAD).max(LEAST_REACH).min(map.max_future)
}
