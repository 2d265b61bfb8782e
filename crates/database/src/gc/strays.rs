//! The files that an owner was storing as it lost its database.
//!
//! A paused owner may store them long after its successor has looked for litter, and has reported
//! their records as purged. Only that owner knows of them, so it deletes them itself.

use std::{collections::BTreeSet, sync::Arc};

use treering_context::Context;
use treering_core::Result;
use treering_map::{layout, message::Target};

use crate::manifest::Stored;

pub(crate) async fn delete(cx: Arc<Context>, target: Target, stems: BTreeSet<String>) {
    if let Err(error) = delete_unlisted(&cx, target, &stems).await {
        tracing::warn!(database = %target.database, %error, "unlisted files are left to the next owner");
    }
}

async fn delete_unlisted(cx: &Context, target: Target, stems: &BTreeSet<String>) -> Result<()> {
    let id = target.database;
    let manifest = Stored::load(&cx.data, id, cx.view.map().least_version(id)).await?.manifest;
    // A commit may yet land, and a successor has yet to look for litter.
    if manifest.token <= target.token {
        return Ok(());
    }
    // Queries and the backup may still have an earlier manifest, which may have listed them.
    tokio::time::sleep(cx.config.delete_after).await;
    cx.view
        .until(|map| map.holding(id).is_none() || map.least_version(id) >= manifest.version)
        .await;
    let listed = BTreeSet::from_iter(manifest.needed_files());
    let is_stray = |name: &str| {
        !listed.contains(name) && name.rsplit_once('-').is_some_and(|split| stems.contains(split.0))
    };
    let paths =
        cx.data.list(&layout::segments(id)).await?.into_iter().map(|object| object.location);
    cx.delete(paths.filter(|path| path.filename().is_some_and(is_stray)).collect()).await;
    Ok(())
}
