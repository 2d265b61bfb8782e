//! Making a copy a cluster's own, wherever its last round stopped. No round can change it afterwards.

use object_store::path::Path;
use treering_bucket::{Bucket, Swap};
use treering_core::{DatabaseId, Error, Result};
use treering_map::{Dormant, Holding, Map, layout};

use super::{
    each, is_outside_copy, is_unused_copy, loose_files, round, target::MARK, unmarked::mark_losses,
};
use crate::{cluster::bootstrap::Evidence, manifest::Stored};

/// An owner spares unlisted files whose token is above its own, and a stopped round may have left some that
/// the source wrote after the copy's map. This is half a year of its maps, and far from a backup map's leap.
const GENERATIONS_SKIPPED: u64 = 1 << 24;

/// Several nodes may do this at once, while a round goes on.
pub(crate) async fn take_over(bucket: &Bucket, nonce: u64) -> Result<()> {
    loop {
        let evidence = Evidence::gather(bucket).await?;
        let found = round::read_map(bucket).await?;
        let Some((object, map)) = found.filter(|(_, map)| is_unused_copy(map)) else {
            return Ok(());
        };
        // After the map is read: if this changes anything, or a round begins, the swap below is lost.
        round::finish(bucket).await?;
        let ahead = Map { generation: map.generation + GENERATIONS_SKIPPED, nonce, ..map.clone() };
        let mut next = ahead.without_members();
        next.restored_below = Some(map.horizon);
        let litter = settle_folders(bucket, &map, &mut next).await?;
        if round::read_map(bucket).await?.is_none_or(|(_, latest)| latest != map) {
            continue;
        }
        if evidence.has_epoch_after(bucket, &map).await? {
            evidence.check_for_reading(bucket, &map).await?;
            let cause = "the prefix holds a backup, and manifests that its map lacks: `treering \
                         restore` it into another prefix, and start nodes there";
            return Err(Error::Invalid(cause.into()));
        }
        evidence.check(bucket, &map).await?;
        mark_losses(bucket, &map).await?;
        if let Swap::Done(_) =
            bucket.swap(&layout::map(), Some(&object.version), next.encode().into()).await?
        {
            // No sooner, since a round could still have named these.
            bucket.delete(litter).await;
            return Ok(());
        }
    }
}

/// Deals with the folders of which `map` expects nothing. Returns what no later map can need.
async fn settle_folders(bucket: &Bucket, map: &Map, next: &mut Map) -> Result<Vec<Path>> {
    let scratch = bucket.list(&layout::scratch()).await?.into_iter().map(|object| object.location);
    let mut litter = Vec::from_iter(scratch.filter(round::is_pending));
    let folders = bucket.subfolders(&layout::databases()).await?;
    let mut ids = Vec::from_iter(folders.iter().filter_map(layout::parse_database));
    ids.retain(|&id| is_outside_copy(map, id));
    let settle = |id| async move { Ok((id, settle_folder(bucket, id).await?)) };
    for (id, contents) in each(ids, settle).await? {
        match contents {
            Contents::LooseFiles(files) => litter.extend(files),
            // 0.6.0 stored a new database's manifest before the map that has its version.
            Contents::AtRest(dormant)
                if map.holding(id).is_some_and(|it| !it.has_been_opened()) =>
            {
                next.set_holding(id, Holding::Dormant(dormant));
            }
            Contents::AtRest(_) | Contents::Other => {}
        }
    }
    Ok(litter)
}

enum Contents {
    LooseFiles(Vec<Path>),
    AtRest(Dormant),
    /// It is for the database's owner to judge.
    Other,
}

async fn settle_folder(bucket: &Bucket, id: DatabaseId) -> Result<Contents> {
    if let Some(files) = loose_files::claim(bucket, id).await? {
        return Ok(Contents::LooseFiles(files));
    }
    match Stored::as_found(bucket, id).await {
        Ok(Stored { manifest, .. }) if manifest.logs.is_empty() => {
            Ok(Contents::AtRest(manifest.dormant()))
        }
        Ok(_) | Err(Error::Corrupt(_) | Error::Stale(_)) => Ok(Contents::Other),
        Err(error) => Err(error),
    }
}

/// Says why a prefix that has databases has no map.
pub(crate) async fn explain_missing_map(bucket: &Bucket) -> Result<Error> {
    let scratch = bucket.list(&layout::scratch()).await?;
    let mut names = scratch.iter().filter_map(|object| object.location.filename());
    if names.any(|name| name.starts_with(MARK)) && !bucket.has_objects(&layout::backups()).await? {
        let cause = "the prefix holds a backup whose first run has not ended: run it again";
        return Ok(Error::Invalid(cause.into()));
    }
    Ok(layout::damaged_map("it is missing, but the prefix holds databases"))
}
