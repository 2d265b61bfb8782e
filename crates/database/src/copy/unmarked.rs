//! Starting on a copy that 0.5.0 made, whose manifests do not show that their logs were left out.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use treering_bucket::Bucket;
use treering_core::{DatabaseId, Error, Result, nanos};
use treering_map::{Map, layout, version::RELEASE_0_5_0};

use crate::{
    cluster::bootstrap::MANIFESTS_AT_ONCE,
    manifest::{Manifest, Stored},
};

/// Rules revise nothing older, and a mark in one database holds for all that are read with it.
const REVISED_FOR: Duration = Duration::from_secs(86_400);

/// Marks the recent databases as a copy now does those that were open. The first node begins with this,
/// so none reads an unmarked manifest.
pub async fn mark_losses(bucket: &Bucket, map: &Map) -> Result<()> {
    if map.version() != RELEASE_0_5_0 {
        return Ok(());
    }
    let since = map.time.plus_nanos(-nanos(REVISED_FOR));
    let recent = map.databases().filter(|database| database.bounds.time.end > since);
    let marks = Vec::from_iter(
        recent.map(|database| mark(bucket, database.id, map.least_version(database.id))),
    );
    stream::iter(marks).buffer_unordered(MANIFESTS_AT_ONCE).try_collect().await
}

async fn mark(bucket: &Bucket, id: DatabaseId, version: u64) -> Result<()> {
    // Damage is for the database's owner to name, and each of its repairs leaves a mark.
    let stored = match Stored::load(bucket, id, version.max(1)).await {
        Err(Error::Corrupt(_) | Error::Stale(_)) | Ok(Stored { damage: Some(_), .. }) => {
            return Ok(());
        }
        found => found?,
    };
    let mut next = Manifest::clone(&stored.manifest);
    let unmarked = next.tables.iter_mut().filter(|table| table.changes.last_loss().is_none());
    unmarked.for_each(|table| table.changes.mark_loss());
    if next.version == version && next != *stored.manifest {
        // Whoever has written it meanwhile has marked it too.
        bucket.swap(&layout::manifest(id), stored.version.as_ref(), next.encode().into()).await?;
    }
    Ok(())
}
