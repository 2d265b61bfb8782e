//! Giving up a lost manifest, or the lost base of one of its lists, when no owner has it in memory.

use std::{collections::BTreeSet, sync::Arc};

use futures::future::try_join_all;
use object_store::path::Path;
use treering_bucket::Swap;
use treering_context::Context;
use treering_core::{DatabaseId, Error, Result, Signal, TimeRange, Timestamp};
use treering_map::{Map, Token, layout};

use super::{
    given_up::note_loss,
    kept_files,
    losses::{describe_loss, describe_table, is_sound},
};
use crate::manifest::{FileSet, Manifest, Position, Stored, is_backup_whole};

/// Whether an object is the base of one of a manifest's lists.
pub async fn is_base(cx: &Context, id: DatabaseId, object: &Path) -> Result<bool> {
    let found = Stored::unresolved(&cx.data, id).await?;
    Ok(found.manifest.needed_files().any(|name| layout::segments(id).join(name) == *object))
}

/// Fails unless the manifest is lost and even its backup cannot stand in for it.
pub async fn check_lost(cx: &Context, map: &Map, id: DatabaseId) -> Result<()> {
    match Stored::load(&cx.data, id, map.least_version(id)).await {
        Ok(Stored { damage: None, .. }) => Err(is_sound(&layout::manifest(id))),
        Ok(_) => {
            Err(Error::Invalid(format!("the backup of database {id} will do: nothing is lost")))
        }
        Err(Error::Corrupt(_) | Error::Stale(_)) => Ok(()),
        Err(error) => Err(error),
    }
}

/// Writes a manifest and backup with what can be read of the newest copy. It keeps no log unless that is up to date.
pub async fn replace_manifest(cx: &Context, id: DatabaseId, lost: &Path) -> Result<Vec<String>> {
    let paths = [layout::manifest(id), layout::backup_manifest(id)];
    // Before the last look, so that a copy that is restored after it is not overwritten.
    let found = try_join_all(paths.iter().map(|path| cx.data.get(path))).await?;
    let map = cx.view.refreshed().await;
    check_lost(cx, &map, id).await?;
    let least_version = map.least_version(id).max(1);
    if is_backup_whole(&cx.data, id, least_version).await? {
        // Only the manifest names a lost base. The next owner restores one that is missing.
        return match cx.delete(vec![paths[0].clone()]).await {
            true => Ok(vec![format!("nothing: the backup of database {id} has its files")]),
            false => Err(Error::Unavailable(format!("object {} cannot be deleted", paths[0]))),
        };
    }
    let mut next = match Stored::unresolved(&cx.data, id).await {
        Err(Error::Corrupt(_) | Error::Stale(_)) => Manifest::default(),
        older => Arc::unwrap_or_clone(older?.manifest),
    };
    let mut losses = drop_lost_lists(cx, id, lost, &mut next).await?;
    if !next.descends_from(least_version) {
        next.lose_samples_below(map.horizon);
        next.logs.clear();
        losses.push(match next.last_flush.map(Timestamp::millis) {
            Some(at) => {
                format!("the records of database {id} that had not been flushed by {at} ms")
            }
            None => format!("every record of database {id}"),
        });
        kept_files::rename(cx, (id, &map), &mut next).await?;
        losses.extend(describe_replaced_files(cx, id, &next).await?);
    }
    if losses.is_empty() {
        return Err(is_sound(&paths[0]));
    }
    try_join_all(losses.iter().map(|loss| note_loss(&cx.data, lost, loss))).await?;
    let version = Token(map.generation + 1).first_version();
    next.version = version;
    next.skipped.clear();
    for table in &mut next.tables {
        table.changes.mark(map.generation, TimeRange::ALL);
        table.version = version;
    }
    for (path, found) in paths.iter().zip(found) {
        let expected = found.map(|found| found.version);
        let swap = cx.data.swap(path, expected.as_ref(), next.encode().into()).await?;
        // An owner that has claimed the new manifest writes the backup itself.
        if matches!(swap, Swap::Lost(_)) && *path == paths[0] {
            return Err(Error::Unavailable(format!("object {path} has just been written")));
        }
    }
    Ok(losses)
}

/// An older manifest may list files that were merged since, into ones that only the lost manifest
/// described. They stay listed, so that they can still be put back from a backup.
async fn describe_replaced_files(
    cx: &Context,
    id: DatabaseId,
    older: &Manifest,
) -> Result<Vec<String>> {
    let files = cx.files(id);
    let listed = cx.data.list(&layout::segments(id)).await?;
    let present = BTreeSet::from_iter(listed.into_iter().map(|object| object.location));
    let describe = |signal| {
        let stored = older.table(signal).files.list().iter().filter(|file| file.size > 0);
        let gone = Vec::from_iter(stored.filter(|file| !present.contains(&files.path(file))));
        let time = gone.iter().map(|file| file.time).reduce(TimeRange::hull)?;
        Some(format!(
            "{}, unless you restore the {} missing files that `treering fsck` names, such as {}",
            describe_loss(signal, id, time),
            gone.len(),
            files.path(gone[0])
        ))
    };
    Ok(Signal::ALL.into_iter().filter_map(describe).collect())
}

/// Empties each table whose list has lost its base, and drops each such gap. Returns what went.
/// If the `lost` object is a base, the lists of other bases stay, since those may yet be restored.
async fn drop_lost_lists(
    cx: &Context,
    id: DatabaseId,
    lost: &Path,
    next: &mut Manifest,
) -> Result<Vec<String>> {
    let is_lost = async |set: &mut FileSet| match set.resolve(&cx.data, &layout::segments(id)).await
    {
        Err(Error::Corrupt(_) | Error::Stale(_)) => Ok(*lost == layout::manifest(id)
            || set.objects().any(|name| Some(name) == lost.filename())),
        resolved => resolved.map(|()| false),
    };
    let mut losses = Vec::new();
    let mut loses_samples = false;
    for (table, signal) in next.tables.iter_mut().zip(Signal::ALL) {
        let before = losses.len();
        let gaps = std::mem::take(&mut table.gaps);
        if is_lost(&mut table.files).await? {
            // Its records in the log may build on those files.
            table.files = FileSet::default();
            table.replay_from = Position::after(next.token);
            losses.push(format!("all {}", describe_table(signal, id)));
        } else {
            for mut gap in gaps {
                match is_lost(&mut gap.files).await? {
                    true => losses.push(describe_loss(signal, id, gap.time)),
                    false => table.gaps.push(gap),
                }
            }
        }
        loses_samples |= signal == Signal::Metrics && losses.len() > before;
    }
    if loses_samples {
        next.lose_samples_below(cx.view.map().horizon);
    }
    Ok(losses)
}
