//! A manifest that was put back from a backup of 0.5.0.
//!
//! That release left an open database's logs out of its copy, which then looks like the last manifest of
//! an owner that has closed it. But such an owner first stores a release in its log, and keeps that until
//! the map knows that the database is closed.

use treering_context::Context;
use treering_core::{DatabaseId, Error, Result};
use treering_map::{Token, layout, message::Target};
use treering_wal::{LogId, owners_in};

use crate::manifest::{Manifest, Stored};

/// Whether it lists no log, although logs hold records of the database and its owner has released none.
pub(super) async fn is_old_copy(cx: &Context, id: DatabaseId, manifest: &Manifest) -> Result<bool> {
    let Some(open) = cx.view.map().open_at_upgrade.get(&id).copied() else { return Ok(false) };
    // `accept-loss` gives a manifest the version of a later token.
    if manifest.follows_claim_of(open.upgrade)
        || !manifest.logs.is_empty()
        || Token::of_version(manifest.version) != manifest.token
    {
        return Ok(false);
    }
    let owner = Target { database: id, token: manifest.token };
    // An owner deletes its own records before its release, but earlier owners' logs may outlast both.
    let tokens = if open.was_owned { Token(0) } else { owner.token }..=owner.token;
    let is_of_database = |other: &Target| other.database == id && tokens.contains(&other.token);
    let mut has_records = false;
    for log in cx.data.subfolders(&layout::writers()).await?.iter().filter_map(LogId::parse) {
        let owners = owners_in(&cx.data, log, Some(cx.env.cache.clone())).await?;
        if owners.released.contains(&owner) {
            return Ok(false);
        }
        has_records |= owners.known.iter().any(is_of_database);
    }
    Ok(has_records)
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
        if cx.data.get(&path).await?.is_some_and(|object| lists_no_log(&object.bytes, &path)) {
            cx.data.swap(&path, version.as_ref(), body.clone().into()).await?;
        }
    }
    Err(Error::Stale(format!("the manifest of database {id} is from a backup")))
}

fn lists_no_log(bytes: &[u8], at: &object_store::path::Path) -> bool {
    Manifest::decode(bytes, at).is_ok_and(|manifest| manifest.logs.is_empty())
}
