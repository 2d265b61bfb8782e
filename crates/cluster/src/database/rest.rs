//! Putting a database back to sleep after the map was restored from its spare.
//!
//! A spare cannot know which databases have been woken since, so it has every one claimed anew.
//! Loading them all would take more memory than the writers have.

use std::sync::Arc;

use super::{
    lost_claims::restore_claims_before,
    manifest::{Manifest, Spare, Stored},
};
use crate::{
    Dormant, Holding,
    context::Context,
    layout,
    protocol::{message::Target, spare::is_leap},
    store::Swap,
};

/// Fences out the lost map's leases without loading anything, if the files have every record.
/// Otherwise, or if anything is amiss, the database must be opened.
pub(crate) async fn claim_at_rest(cx: &Context, target: Target) -> Option<Dormant> {
    let (Target { database, token }, map) = (target, cx.view.map());
    let (placement, least_version) = (map.database(database)?, map.least_version(database));
    let is_owner =
        matches!(placement.holding, Holding::Owned { lease, .. } if lease.token == token);
    // Only an opening deletes what lies below the floor.
    let may_rest =
        map.floor <= placement.bounds.time.start && placement.bounds.time.end <= map.time;
    if !(is_owner && may_rest && is_leap(Manifest::token_of(least_version).0, token.0)) {
        return None;
    }
    let stored = Stored::load(&cx.data, database, least_version).await.ok()?;
    let stored = restore_claims_before(cx, target, stored).await.ok()?;
    let Stored { manifest, version: Some(version), spare_version, damage: None } = stored else {
        return None;
    };
    if manifest.needed_logs().next().is_some() || manifest.follows_claim_of(token) {
        return None;
    }
    let next = Manifest { version: Manifest::first_version(token), token, ..(*manifest).clone() };
    let path = layout::manifest(database);
    let Swap::Done(_) = cx.data.swap(&path, Some(&version), next.encode().into()).await.ok()?
    else {
        return None;
    };
    let mut spare = Spare { version: spare_version, ..Spare::default() };
    spare.write(&cx.data, target, Arc::new(next)).await.ok()?;
    Some(spare.manifest.dormant())
}
