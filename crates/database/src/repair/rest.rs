//! Putting a database back to sleep without opening it.
//!
//! A backup map cannot know which databases have been woken since, so it has every one claimed anew.
//! Loading them all would take more memory than the writers have. And one whose files cannot be read
//! would keep its turn, while others wait to wake.

use std::sync::Arc;

use treering_bucket::Swap;
use treering_context::{Context, backup::is_leap};
use treering_core::{Result, Timestamp};
use treering_map::{Dormant, Holding, Token, layout, message::Target};

use crate::{
    Opening, Replay,
    manifest::{Backup, Manifest, Stored},
    repair::lost_claims::restore_claims_before,
};

/// Fences out a lost map's leases without loading anything.
pub async fn rest_after_restore(cx: &Context, target: Target) -> Option<Dormant> {
    let Target { database, token } = target;
    let map = cx.view.map();
    // Only an opening deletes what lies below the floor.
    let is_due = map.floor <= map.database(database)?.bounds.time.start
        && is_leap(Token::of_version(map.least_version(database)).0, token.0);
    if !is_due {
        return None;
    }
    // The lost map may have had a keeper for it.
    Some(Dormant { is_untidy: true, ..claim_at_rest(cx, target).await?.dormant() })
}

impl Opening {
    /// Loads a woken database's files before its claim lists a log, which only an open one can close.
    /// If a file stays unreadable, it drops what it has loaded and sleeps again.
    pub async fn load_or_rest(&mut self) -> Result<Option<Dormant>> {
        let cx = &self.shared.cx;
        let target = self.target;
        if self.replay.is_some() || !owns_ended(cx, target) {
            return Ok(None);
        }
        let replay = self.replay.insert(Replay::start(&self.shared, target.database).await?);
        let stuck = replay.stuck.clone();
        if replay.stored.manifest.needed_logs().next().is_some()
            || stuck.run_until_cancelled(replay.catch_up()).await.is_some()
        {
            return Ok(None);
        }
        self.replay = None;
        let Some(manifest) = claim_at_rest(cx, target).await else { return Ok(None) };
        tracing::warn!(database = %target.database, "its files cannot be read, so it sleeps again");
        // A shorter retention asks only once for the opening that deletes.
        let floor = cx.view.map().floor;
        let is_cut = manifest.files().any(|file| file.time.start < floor);
        let expires = if is_cut { Some(Timestamp::MIN) } else { manifest.expires() };
        Ok(Some(Dormant { expires, ..manifest.dormant() }))
    }
}

/// Whether this is the owner's lease, on a database of an epoch that has ended.
fn owns_ended(cx: &Context, Target { database, token }: Target) -> bool {
    let map = cx.view.map();
    map.database(database).is_some_and(|placement| {
        matches!(placement.holding, Holding::Owned { lease, .. } if lease.token == token)
            && placement.bounds.time.end <= map.time
    })
}

/// Claims a database for an owner that need not open it.
async fn claim_at_rest(cx: &Context, target: Target) -> Option<Arc<Manifest>> {
    if !owns_ended(cx, target) {
        return None;
    }
    Some(claim_without_log(cx, target).await?.manifest)
}

/// Fences out earlier leases and lists no log, if the files have every record.
/// Otherwise, or if anything is amiss, the database must be opened.
pub(crate) async fn claim_without_log(cx: &Context, target: Target) -> Option<Stored> {
    let Target { database, token } = target;
    let least_version = cx.view.map().least_version(database);
    let stored = Stored::load(&cx.data, database, least_version).await.ok()?;
    let stored = restore_claims_before(cx, target, stored).await.ok()?;
    let Stored { manifest, version: Some(version), backup_version, damage: None } = stored else {
        return None;
    };
    if manifest.needed_logs().next().is_some() || manifest.follows_claim_of(token) {
        return None;
    }
    let next = Manifest { version: token.first_version(), token, ..(*manifest).clone() };
    let path = layout::manifest(database);
    let Swap::Done(version) =
        cx.data.swap(&path, Some(&version), next.encode().into()).await.ok()?
    else {
        return None;
    };
    let mut backup = Backup { version: backup_version, ..Backup::default() };
    backup.write(&cx.data, target, Arc::new(next)).await.ok()?;
    Some(Stored {
        manifest: backup.manifest,
        version: Some(version),
        backup_version: backup.version,
        damage: None,
    })
}
