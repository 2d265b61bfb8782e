//! Claims of a manifest that only the logs still show.
//!
//! The map learns of a claim within seconds, and then refuses any older manifest. If every node
//! dies before that, such a manifest looks as if the lease's holder had never got to open it.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use treering_core::Result;

use super::manifest::{Manifest, Stored};
use crate::{
    Map,
    context::Context,
    layout,
    protocol::message::Target,
    wal::{self, LogId, Source},
};

const AT_ONCE: usize = 32;

/// Lists each such log in its manifest again. This must come before the leases of `map` are replaced.
pub(crate) async fn restore_lost_claims(cx: &Context, map: &Map) -> Result<()> {
    let unreported = map.databases().filter_map(|database| {
        let token = database.holding.leases().map(|lease| lease.token).max()?;
        let is_reported = map.least_version(database.id) >= Manifest::first_version(token);
        (!is_reported).then_some(Target { database: database.id, token })
    });
    // A manifest that does not load is refused anyway.
    let if_unclaimed = async |Target { database, token }| {
        let stored = Stored::load(&cx.data, database, map.least_version(database)).await.ok()?;
        let is_unclaimed = stored.manifest.version < Manifest::first_version(token);
        is_unclaimed.then_some((database, (token, stored)))
    };
    let looks = stream::iter(Vec::from_iter(unreported)).map(if_unclaimed).buffered(AT_ONCE);
    let mut unclaimed: BTreeMap<_, _> = looks.filter_map(std::future::ready).collect().await;
    if unclaimed.is_empty() {
        return Ok(());
    }

    let folders = cx.data.subfolders(&layout::writers()).await?;
    let owners = async |log| {
        let owners = wal::owners_in(&cx.data, log).await?;
        Result::<_>::Ok(Vec::from_iter(owners.into_iter().map(|owner| (owner, log))))
    };
    let logs = Vec::from_iter(folders.iter().filter_map(LogId::parse));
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
