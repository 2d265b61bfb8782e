//! The upgrade from any earlier release, whose nodes never serve beside this version's.
//!
//! The first new node rewrites the map, which old nodes then cannot read. One that is paused may
//! still act on its copy, so every open manifest is rewritten too, and every log that it lists is
//! sealed. Any node may repeat any step. `crates/model/src/upgrade.rs` checks their order.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, future::try_join, stream};
use tokio::time::sleep;
use treering_bucket::{Bucket, Object, Swap, is_same};
use treering_context::backup::Backups;
use treering_core::{DatabaseId, Error, KeyScheme, Result, Timestamp, nanos};
use treering_map::{
    Holding, Map, Placement, Roles, Token, layout,
    message::Target,
    timers::{ELECT_AFTER, KNOWN_AFTER},
    version::{FENCED_UPGRADE, LATEST, OpenAtUpgrade, RELEASE_0_5_0, UNVERSIONED},
};
use treering_wal::{Scanner, Source, close_log};

use crate::manifest::{Manifest, Stored};

const AT_ONCE: usize = 256;
/// The horizon moves in steps, and by a clock that may be ahead of the store's.
const HORIZON_SLACK: Duration = Duration::from_secs(120);
/// A record may be stored under a time a little before its own, as one that is cut to milliseconds is.
const TIME_SLACK: Duration = Duration::from_secs(1);
const MARKER: &str = "This bucket has been upgraded. This folder stops earlier releases of Treering \
                      from starting on it, even if an old map is put back. Do not delete it.\n";

/// What creating or upgrading a map needs to know of the node that does it.
#[derive(Clone, Copy)]
pub struct Newcomer {
    pub roles: Roles,
    /// By the store's clock.
    pub started_at: Timestamp,
    /// For a map that it creates. An upgraded one keeps its scheme.
    pub key_scheme: KeyScheme,
}

/// Takes a map that is not upgraded one step on, unless another node has changed it meanwhile.
pub(crate) async fn step(
    bucket: &Bucket,
    (object, map): (&Object, &Map),
    node: Newcomer,
    nonce: u64,
) -> Result<()> {
    let mut next = Map { nonce, ..map.without_members() };
    if Map::is_in_old_format(&object.bytes) {
        if !may_convert(bucket, (object, map), node.roles).await? {
            return Ok(());
        }
    } else {
        // Queries on 0.3.0 trust a map for this long.
        let stale_maps = async {
            if map.version() == UNVERSIONED {
                sleep(KNOWN_AFTER).await;
            }
            Ok(())
        };
        let (newest, ()) = try_join(stop_old_writers(bucket, map), stale_maps).await?;
        bucket.swap(&layout::upgrade_marker(), None, MARKER.into()).await?;
        next.start_latest_version(start_after(map, newest, node.started_at));
        // If 0.6.0 has upgraded it from 0.5.0, the map has these already.
        if map.versions.contains_key(&RELEASE_0_5_0) && map.version() < FENCED_UPGRADE {
            let upgrade = Token(next.generation);
            let open = |id| OpenAtUpgrade { upgrade, was_owned: next.ended.contains_key(&id) };
            next.open_at_upgrade =
                map.awake().map(|database| (database.id, open(database.id))).collect();
        }
    }
    if let Swap::Done(_) =
        bucket.swap(&layout::map(), Some(&object.version), next.encode().into()).await?
    {
        report(map, &next);
    }
    Ok(())
}

async fn may_convert(
    bucket: &Bucket,
    (object, map): (&Object, &Map),
    roles: Roles,
) -> Result<bool> {
    let is_unchanged = async || {
        let found = bucket.get(&layout::map()).await?;
        Result::<_>::Ok(found.is_some_and(|found| is_same(&found.version, &object.version)))
    };
    // A second upgrade would move the start of this version past records that are stored by the first.
    if Backups::read(bucket).await?.is_last_upgraded() && is_unchanged().await? {
        return Err(layout::map_from_before_upgrade());
    }
    let mut members = map.members.values();
    if members.all(|old| roles.coordinator && old.roles.are_among([roles].into_iter())) {
        return Ok(true);
    }
    tracing::warn!(
        nodes = addresses(map),
        "waiting for the nodes of an earlier release to stop: this version cannot run beside them, \
         and this node lacks the roles to serve alone. Stop them all, and start them on this version"
    );
    sleep(ELECT_AFTER).await;
    is_unchanged().await
}

fn report(old: &Map, new: &Map) {
    if new.is_upgraded() {
        let start = new.start_of(LATEST).millis() / 1000;
        tracing::info!(from = old.version(), to = LATEST, start, "the bucket has been upgraded");
    } else if !old.members.is_empty() {
        tracing::warn!(
            nodes = addresses(old),
            "upgrading the bucket: nodes of an earlier release serve nothing from now on, and cannot \
             be started again. Replace any that still run with this version"
        );
    }
}

fn addresses(map: &Map) -> String {
    Vec::from_iter(map.members.values().map(|member| member.address.as_str())).join(" ")
}

/// Just past the `newest` stored record. Where damage hides that, no horizon can have been later.
fn start_after(map: &Map, newest: Timestamp, now: Timestamp) -> Timestamp {
    if !map.is_founded() {
        return Timestamp::MIN;
    }
    // The map may be a restored backup, whose own horizon is behind.
    let latest =
        map.horizon.max(now.plus_nanos(nanos(map.max_future.saturating_add(HORIZON_SLACK))));
    newest.min(latest).plus_nanos(nanos(TIME_SLACK))
}

/// Returns a time above that of every record that old nodes have stored, or ever can.
async fn stop_old_writers(bucket: &Bucket, map: &Map) -> Result<Timestamp> {
    // No old node can be granted a dormant database any more, but a backup or a stopped cluster has
    // dormant ones with records that are dated ahead.
    let may_be_ahead = |database: &Placement| match database.holding {
        Holding::Dormant(dormant) => {
            dormant.manifest_version > 0 && database.bounds.time.end > map.time
        }
        Holding::Vacant | Holding::Owned { .. } => true,
    };
    let ids = Vec::from_iter(map.databases().filter(may_be_ahead).map(|database| database.id));
    let close = async |id| Result::<_>::Ok((id, close_manifest(bucket, map, id).await?));
    let closed = stream::iter(ids).map(close);
    let closed: Vec<_> = closed.buffered(AT_ONCE).try_collect().await?;

    let mut newest = map.time;
    let mut logs = BTreeMap::new();
    for (database, manifest) in closed {
        let Some(manifest) = manifest else {
            newest = Timestamp::MAX;
            continue;
        };
        // The labels of living series have no end, and are no records.
        let files = manifest.files().map(|file| file.time.end).filter(|&end| end < Timestamp::MAX);
        newest = files.chain(manifest.gaps().map(|gap| gap.time.end)).fold(newest, Timestamp::max);
        for log in &manifest.logs {
            let owner = Target { database, token: log.token };
            let from = manifest.first_needed(log.token).into_iter().min().unwrap_or(0);
            logs.insert(log.source.folder(owner), (log.source, owner, from));
        }
    }
    let seal = async |(source, owner, from)| match source {
        Source::Shared { log, .. } => close_log(bucket, log).await,
        Source::Format1 { .. } => {
            let slots = Scanner::new(bucket.clone(), source, owner, from).seal().await?;
            Ok(if slots.is_empty() { Timestamp::MIN } else { Timestamp::MAX })
        }
    };
    let sealed = stream::iter(logs.into_values()).map(seal).buffer_unordered(AT_ONCE);
    sealed.try_fold(newest, async |newest, token| Ok(newest.max(token))).await
}

/// Stores a manifest again as it is, in the format that no old node can claim or commit to.
/// One that is damaged is left to its next owner.
async fn close_manifest(
    bucket: &Bucket,
    map: &Map,
    id: DatabaseId,
) -> Result<Option<Arc<Manifest>>> {
    loop {
        let stored = match Stored::load(bucket, id, map.least_version(id)).await {
            Ok(Stored { damage: Some(_), .. }) | Err(Error::Corrupt(_) | Error::Stale(_)) => {
                return Ok(None);
            }
            other => other?,
        };
        // A node that is slow to repeat this must not stop the new owners.
        if stored.manifest.token.0 > map.generation {
            return Ok(None);
        }
        let body = stored.manifest.encode().into();
        match bucket.swap(&layout::manifest(id), stored.version.as_ref(), body).await {
            Ok(Swap::Done(_)) => return Ok(Some(stored.manifest)),
            Ok(Swap::Lost(_)) | Err(Error::Stale(_)) => {}
            Err(error) => return Err(error),
        }
    }
}
