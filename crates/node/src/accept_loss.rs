//! An operator's decision to go on without an object that is missing or damaged.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::{join_all, try_join_all};
use object_store::path::Path;
use tokio::time::timeout;
use treering_bucket::Swap;
use treering_context::{Context, within};
use treering_core::{DatabaseId, Error, Result, Signal, TimeRange, Timestamp};
use treering_database::{
    damage::{describe_loss, gather_losses, is_sound},
    manifest::{FileSet, Manifest, Position, Stored, is_spare_whole},
    seal_abandoned_logs,
};
use treering_map::{Holding, Map, MemberId, Token, layout, message::Request, timers::CALL_TIMEOUT};

use crate::{membership::Membership, reader::is_served};

/// A database may have to be woken and opened, and a file to be read whole.
const DEADLINE: Duration = Duration::from_secs(60);
/// For an owner to write a lost manifest anew.
const OWNER_WITHIN: Duration = Duration::from_secs(10);

/// Returns a line for each table that has lost records.
pub(crate) async fn accept_loss(
    cx: &Context,
    membership: &Membership,
    object: &str,
) -> Result<Vec<String>> {
    // Errors name an object by its path in the cluster's prefix, and stores by its whole key.
    let parts: Vec<_> = object.split('/').collect();
    let start = parts
        .iter()
        .rposition(|part| [layout::databases(), layout::writers()].contains(&(*part).into()));
    let object = Path::from(parts[start.unwrap_or(0)..].join("/"));
    let accept = async {
        let mut map = cx.view.refreshed().await;
        let database = layout::parse_database(&object).filter(|&id| map.database(id).is_some());
        let mut losses = Vec::new();
        if let Some(id) = database {
            if object == layout::manifest(id) {
                losses = give_up_manifest(cx, id).await?;
            } else if let Err(error) = Stored::load(&cx.data, id, map.least_version(id)).await {
                if !is_base(cx, id, &object).await? {
                    return Err(error);
                }
                losses = give_up_manifest(cx, id).await?;
            }
            while map.holding(id).is_some_and(|holding| holding.owner().is_none()) {
                membership.ask_to_wake(id);
                let _ =
                    timeout(CALL_TIMEOUT, cx.view.until(|newer| newer.generation > map.generation))
                        .await;
                map = cx.view.map();
            }
        }
        if losses.is_empty() {
            let concerned = map.databases().filter(|own| database.is_none_or(|id| id == own.id));
            let owners = concerned.filter_map(|own| own.holding.owner());
            losses = gather_losses(ask(cx, &map, owners.collect(), &object, DEADLINE).await)?;
        }
        if losses.is_empty() {
            return Err(Error::Invalid(format!("no database is waiting for object {object}")));
        }
        Ok(losses)
    };
    within(DEADLINE, "the databases' owners", accept).await?
}

async fn ask(
    cx: &Context,
    map: &Map,
    members: BTreeSet<MemberId>,
    object: &Path,
    limit: Duration,
) -> Vec<Result<Vec<String>>> {
    let request = Request::AcceptLoss { generation: map.generation, object: object.to_string() };
    let addresses = members.into_iter().filter_map(|member| map.address(member));
    join_all(addresses.map(|address| cx.call(address, &request, limit))).await
}

/// Whether an object is the base of one of a manifest's lists.
async fn is_base(cx: &Context, id: DatabaseId, object: &Path) -> Result<bool> {
    let found = Stored::unresolved(&cx.data, id).await?;
    Ok(found.manifest.needed_files().any(|name| layout::segments(id).join(name) == *object))
}

/// Fails unless the manifest is lost and even its spare cannot stand in for it.
async fn check_lost(cx: &Context, map: &Map, id: DatabaseId) -> Result<()> {
    match Stored::load(&cx.data, id, map.least_version(id)).await {
        Ok(Stored { damage: None, .. }) => Err(is_sound(&layout::manifest(id))),
        Ok(_) => {
            Err(Error::Invalid(format!("the spare of database {id} will do: nothing is lost")))
        }
        Err(Error::Corrupt(_) | Error::Stale(_)) => Ok(()),
        Err(error) => Err(error),
    }
}

async fn give_up_manifest(cx: &Context, id: DatabaseId) -> Result<Vec<String>> {
    let (path, map) = (layout::manifest(id), cx.view.map());
    check_lost(cx, &map, id).await?;
    let owner = BTreeSet::from_iter(map.holding(id).and_then(Holding::owner));
    match ask(cx, &map, owner, &path, OWNER_WITHIN).await.pop() {
        Some(Ok(written_anew)) if !written_anew.is_empty() => return Ok(written_anew),
        Some(Ok(_)) => {
            let cure = "try again, after upgrading or restarting that node";
            return Err(Error::Unavailable(format!(
                "database {id} has an owner that goes on: {cure}"
            )));
        }
        Some(Err(error)) if is_served(cx, id).await => {
            return Err(Error::Unavailable(format!(
                "the owner of database {id} has all its records, and has not yet written their list \
                 anew ({error}): try again, and do not restart it"
            )));
        }
        Some(Err(_)) | None => {}
    }
    let losses = replace_manifest(cx, id).await?;

    // Whoever opened the database before would acknowledge into a log that nothing lists.
    let mut map = cx.view.refreshed().await;
    let earlier = Vec::from_iter(map.holding(id).into_iter().flat_map(Holding::leases));
    let standing = |map: &Map| {
        let standing = earlier.iter().filter(|lease| map.grants(id, lease.token));
        BTreeSet::from_iter(standing.map(|lease| lease.member))
    };
    while !standing(&map).is_empty() {
        ask(cx, &map, standing(&map), &path, CALL_TIMEOUT).await;
        let _ = timeout(CALL_TIMEOUT, cx.view.until(|map| standing(map).is_empty())).await;
        map = cx.view.map();
    }
    seal_abandoned_logs(cx, &mut Default::default()).await?;
    Ok(losses)
}

/// Writes a manifest and spare with what can be read of the newest copy. It keeps no log unless that is up to date.
async fn replace_manifest(cx: &Context, id: DatabaseId) -> Result<Vec<String>> {
    let paths = [layout::manifest(id), layout::spare_manifest(id)];
    // Before the last look, so that a copy that is restored after it is not overwritten.
    let found = try_join_all(paths.iter().map(|path| cx.data.get(path))).await?;
    let map = cx.view.refreshed().await;
    check_lost(cx, &map, id).await?;
    let least_version = map.least_version(id).max(1);
    if is_spare_whole(&cx.data, id, least_version).await? {
        // Only the manifest names a lost base. The next owner restores one that is missing.
        return match cx.delete(vec![paths[0].clone()]).await {
            true => Ok(vec![format!("nothing: the spare of database {id} has its files")]),
            false => Err(Error::Unavailable(format!("object {} cannot be deleted", paths[0]))),
        };
    }
    let mut next = match Stored::unresolved(&cx.data, id).await {
        Err(Error::Corrupt(_) | Error::Stale(_)) => Manifest::default(),
        older => Arc::unwrap_or_clone(older?.manifest),
    };
    let mut losses = drop_lost_lists(cx, id, &mut next).await?;
    if next.version < least_version {
        next.logs.clear();
        losses.push(match next.last_flush.map(Timestamp::millis) {
            Some(at) => {
                format!("the records of database {id} that had not been flushed by {at} ms")
            }
            None => format!("every record of database {id}"),
        });
    }
    if losses.is_empty() {
        return Err(is_sound(&paths[0]));
    }
    let version = Token(map.generation + 1).first_version();
    next.version = version;
    for table in &mut next.tables {
        table.changes.mark(map.generation, TimeRange::ALL);
        table.version = version;
    }
    for (path, found) in paths.iter().zip(found) {
        let expected = found.map(|found| found.version);
        let swap = cx.data.swap(path, expected.as_ref(), next.encode().into()).await?;
        // An owner that has claimed the new manifest writes the spare itself.
        if matches!(swap, Swap::Lost(_)) && *path == paths[0] {
            return Err(Error::Unavailable(format!("object {path} has just been written")));
        }
    }
    Ok(losses)
}

/// Empties each table whose list has lost its base, and drops each such gap. Returns what went.
async fn drop_lost_lists(cx: &Context, id: DatabaseId, next: &mut Manifest) -> Result<Vec<String>> {
    let is_lost = async |set: &mut FileSet| match set.resolve(&cx.data, &layout::segments(id)).await
    {
        Err(Error::Corrupt(_) | Error::Stale(_)) => Ok(true),
        resolved => resolved.map(|()| false),
    };
    let mut losses = Vec::new();
    for (table, signal) in next.tables.iter_mut().zip(Signal::ALL) {
        let gaps = std::mem::take(&mut table.gaps);
        if is_lost(&mut table.files).await? {
            // Its records in the log may build on those files.
            (table.files, table.replay_from) = (FileSet::default(), Position::after(next.token));
            losses.push(format!("all {} of database {id}", signal.as_str()));
            continue;
        }
        for mut gap in gaps {
            match is_lost(&mut gap.files).await? {
                true => losses.push(describe_loss(signal, id, gap.time)),
                false => table.gaps.push(gap),
            }
        }
    }
    Ok(losses)
}
