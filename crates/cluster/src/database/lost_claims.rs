//! Claims of a manifest that only the logs still show.
//!
//! The map learns of a claim within seconds, and then refuses any older manifest. If its owner
//! dies before that, such a manifest looks as if the lease's holder had never got to open it.

use std::{collections::BTreeMap, future::ready, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;
use treering_core::{DatabaseId, Result};

use super::manifest::{Manifest, Stored};
use crate::{
    Lease, Map, MemberId, Token,
    context::{self, Context},
    layout,
    protocol::message::Target,
    wal::{self, LogId, Source},
};

const AT_ONCE: usize = 32;

/// Whether `map` would accept a manifest that `token` has not claimed.
pub(crate) fn is_unreported(map: &Map, id: DatabaseId, token: Token) -> bool {
    map.least_version(id) < Manifest::first_version(token)
}

/// Lists each such log of the `is_suspect` members in its manifest again, as far as it gets `within`
/// the time. It is too late once a lease after those given has claimed the manifest.
pub(crate) async fn restore_lost_claims(
    cx: &Context,
    map: &Map,
    leases: &[(DatabaseId, Lease)],
    is_suspect: impl Fn(MemberId) -> bool,
    within: Duration,
) {
    // A manifest that does not load is refused anyway.
    let if_unclaimed = async |(database, Lease { token, .. })| {
        let stored = Stored::load(&cx.data, database, map.least_version(database)).await.ok()?;
        let is_unclaimed = stored.manifest.version < Manifest::first_version(token);
        is_unclaimed.then_some((database, (token, stored)))
    };
    let restore = async {
        let looks = stream::iter(leases.to_vec()).map(if_unclaimed).buffer_unordered(AT_ONCE);
        // One that is slow to read must leave time for the others.
        let unclaimed = looks.take_until(sleep(within / 2)).filter_map(ready).collect().await;
        claim_again(cx, map, unclaimed, is_suspect).await
    };
    if let Err(error) = context::within(within, "the store", restore).await.flatten() {
        tracing::warn!(%error, "cannot compare the manifests with the logs");
    }
}

async fn claim_again(
    cx: &Context,
    map: &Map,
    mut unclaimed: BTreeMap<DatabaseId, (Token, Stored)>,
    is_suspect: impl Fn(MemberId) -> bool,
) -> Result<()> {
    if unclaimed.is_empty() {
        return Ok(());
    }
    let folders = cx.data.subfolders(&layout::writers()).await?;
    let owners = async |log| {
        let owners = wal::owners_in(&cx.data, log).await?;
        Result::<_>::Ok(Vec::from_iter(owners.into_iter().map(|owner| (owner, log))))
    };
    let logs = folders.iter().filter_map(LogId::parse);
    let logs = Vec::from_iter(logs.filter(|log| is_suspect(log.member)));
    let mut logged = stream::iter(logs).map(owners).buffered(AT_ONCE).try_concat().await?;
    logged.sort_by_key(|(owner, _)| owner.token);
    for (owner @ Target { database, token }, log) in logged {
        let Some((granted, stored)) = unclaimed.get_mut(&database) else { continue };
        // An owner logs nothing before its claim is stored.
        if token <= *granted && stored.manifest.version < Manifest::first_version(token) {
            tracing::warn!(%database, %log, "a manifest was lost or rolled back: listing a log again");
            let (source, least) = (Source::Shared { log, from: 0 }, map.least_version(database));
            *stored = stored.clone().claim(&cx.data, (owner, source), least).await?;
        }
    }
    Ok(())
}
