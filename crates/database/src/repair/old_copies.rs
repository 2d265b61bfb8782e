//! A manifest that was put back from a backup of 0.5.0.
//!
//! That release left an open database's logs out of its copy, which then looks like the last manifest of
//! an owner that has closed it. But such an owner stores a release in its log, flushes, and commits.

use treering_context::Context;
use treering_core::{DatabaseId, Error, Result};
use treering_log::{LogId, owners_in};
use treering_map::{Holding, Token, layout, message::Target};

use crate::manifest::{Manifest, Position, Stored, TableEntry};

/// Whether it lists no log, although the owner that wrote it has not closed the database.
pub(super) async fn is_old_copy(cx: &Context, id: DatabaseId, manifest: &Manifest) -> Result<bool> {
    // `accept-loss` gives it the version of a later token.
    if !manifest.logs.is_empty() || Token::of_version(manifest.version) != manifest.token {
        return Ok(false);
    }
    let (map, owner) = (cx.view.map(), Target { database: id, token: manifest.token });
    let ended = map.ended.get(&id).into_iter().flatten().copied();
    let mut leases = ended.chain(map.holding(id).and_then(Holding::lease));
    let lease = leases.find(|own| own.token == owner.token);
    let Some(member) = lease.map(|own| own.member) else { return Ok(false) };
    if is_unfinished(manifest) {
        return Ok(true);
    }
    for folder in cx.data.subfolders(&layout::writers()).await? {
        let Some(log) = LogId::parse(&folder).filter(|log| log.member == member) else { continue };
        let owners = owners_in(&cx.data, log, Some(cx.env.cache.clone())).await?;
        if owners.known.contains(&owner) && !owners.released.contains(&owner) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether it shows by itself that its owner had more to do. Inherited records leave no trace in that
/// owner's log, but each commit stores their marks.
fn is_unfinished(manifest: &Manifest) -> bool {
    let Manifest { token, version, .. } = *manifest;
    let is_unflushed = |table: &TableEntry| {
        table.changes.last_writer() == Some(token.0) && table.version < token.first_version()
    };
    // A claim that opens nothing leaves the replay points as they were.
    manifest.tables.iter().all(|table| table.replay_from == Position::after(token))
        && (version == token.first_version() || manifest.tables.iter().any(is_unflushed))
}

/// Takes such a copy's version from it, so that all refuse it by name and `accept-loss` can keep its files.
pub(super) async fn refuse_old_copy(cx: &Context, id: DatabaseId, stored: &Stored) -> Result<()> {
    if !is_old_copy(cx, id, &stored.manifest).await? {
        return Ok(());
    }
    let body = Manifest { version: 0, ..Manifest::clone(&stored.manifest) }.encode();
    let copies = [
        (layout::manifest(id), &stored.version),
        (layout::backup_manifest(id), &stored.backup_version),
    ];
    for (path, version) in copies {
        // The other may be sound, and then stands in.
        if cx.data.get(&path).await?.is_some_and(|own| lists_no_log(&own.bytes, &path)) {
            cx.data.swap(&path, version.as_ref(), body.clone().into()).await?;
        }
    }
    Err(Error::Stale(format!("the manifest of database {id} is from a backup")))
}

fn lists_no_log(bytes: &[u8], at: &object_store::path::Path) -> bool {
    Manifest::decode(bytes, at).is_ok_and(|own| own.logs.is_empty())
}
