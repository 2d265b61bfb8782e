//! Claims of a manifest that only the logs still show.
//!
//! The map learns of a claim within seconds, and then refuses any older manifest. If its owner
//! dies before that, such a manifest looks as if the lease's holder had never got to open it.

use std::{collections::BTreeMap, future::ready, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;
use treering_context::Context;
use treering_core::{DatabaseId, Error, Result};
use treering_map::{
    Lease, Map, MemberId, Token, layout,
    message::Target,
    safeguard::{self, Safeguard},
};
use treering_wal::{LogId, Source};

use super::old_copies::{is_old_copy, refuse_old_copy};
use crate::manifest::{Manifest, Stored};

const AT_ONCE: usize = 32;

/// The members whose logs may show a claim that a manifest has lost.
#[derive(Default)]
struct Suspects(Vec<MemberId>);

impl Suspects {
    fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn include(&self, member: MemberId) -> bool {
        self.0.contains(&member) || self.0.contains(&MemberId::UNLISTED)
    }
}

/// The holders of leases before `below` that `manifest` does not show to have been used.
fn suspects(cx: &Context, id: DatabaseId, manifest: &Manifest, below: Token) -> Suspects {
    // The look would mend much of what a stale owner overwrites.
    if !safeguard::holds(Safeguard::ManifestToken) {
        return Suspects::default();
    }
    let map = cx.view.map();
    let seen = cx.unreported.lock();
    let seen = seen.range((id, Token(0))..(id, below));
    let seen = seen.map(|(&(_, token), &member)| Lease { member, token });
    let leases = map.ended.get(&id).into_iter().flatten().copied().chain(seen);
    let earlier = leases.filter(|lease| lease.token < below || lease.member == MemberId::UNLISTED);
    let unclaimed = earlier.filter(|lease| !manifest.follows_claim_of(lease.token));
    Suspects(unclaimed.map(|lease| lease.member).collect())
}

pub async fn keep_noting_leases(cx: Arc<Context>) {
    let mut map = cx.view.map();
    loop {
        {
            let mut all = cx.unreported.lock();
            for database in map.awake() {
                let leases = database.holding.leases();
                let leases = leases.filter(|lease| map.is_unreported(database.id, lease.token));
                all.extend(leases.map(|lease| ((database.id, lease.token), lease.member)));
            }
            all.retain(|&(id, token), _| {
                map.holding(id).is_some()
                    && map.is_unreported(id, token)
                    && !map.is_fenced(id, token)
            });
        }
        map = cx.view.until(|newer| newer.generation != map.generation).await;
    }
}

/// Whether a log has records under a lease that `manifest` knows nothing of, or has left out.
pub async fn lacks_a_claim(cx: &Context, id: DatabaseId, manifest: &Manifest) -> Result<bool> {
    if is_old_copy(cx, id, manifest).await? {
        return Ok(true);
    }
    let suspects = suspects(cx, id, manifest, Token(u64::MAX));
    if suspects.is_empty() {
        return Ok(false);
    }
    let logged = logged_owners(cx, |member| suspects.include(member)).await?;
    Ok(logged
        .iter()
        .any(|(owner, _)| owner.database == id && !manifest.follows_claim_of(owner.token)))
}

/// Restores what a new owner's own claim would hide for good. It costs no request unless an earlier lease
/// seems never to have been used.
pub(crate) async fn restore_claims_before(
    cx: &Context,
    claimant: Target,
    stored: Stored,
) -> Result<Stored> {
    refuse_old_copy(cx, claimant.database, &stored).await?;
    let suspects = suspects(cx, claimant.database, &stored.manifest, claimant.token);
    if suspects.is_empty() {
        return Ok(stored);
    }
    let mut unclaimed = [(claimant.database, (Token(claimant.token.0 - 1), stored))].into();
    let map = cx.view.map();
    let restored = claim_again(cx, &map, &mut unclaimed, |member| suspects.include(member)).await;
    if let Err(Error::Stale(_)) = restored {
        // The successor may be the claimant, whose earlier attempt got past this and lost its reply.
        let least_version = map.least_version(claimant.database);
        let stored = Stored::load(&cx.data, claimant.database, least_version).await?;
        if stored.manifest.token == claimant.token {
            return Ok(stored);
        }
    }
    restored?;
    Ok(unclaimed.remove(&claimant.database).expect("it is only changed").1)
}

/// Lists each such log of the `is_suspect` members in its manifest again, as far as it gets `within`
/// the time. It is too late once a lease after those given has claimed the manifest.
pub async fn restore_lost_claims(
    cx: &Context,
    map: &Map,
    leases: &[(DatabaseId, Lease)],
    is_suspect: impl Fn(MemberId) -> bool,
    within: Duration,
) {
    // A manifest that does not load is refused anyway.
    let if_unclaimed = async |(database, Lease { token, .. })| {
        let stored = Stored::load(&cx.data, database, map.least_version(database)).await.ok()?;
        (!stored.manifest.follows_claim_of(token)).then_some((database, (token, stored)))
    };
    let restore = async {
        let looks = stream::iter(leases.to_vec()).map(if_unclaimed).buffer_unordered(AT_ONCE);
        // One that is slow to read must leave time for the others.
        let mut unclaimed = looks.take_until(sleep(within / 2)).filter_map(ready).collect().await;
        claim_again(cx, map, &mut unclaimed, is_suspect).await
    };
    if let Err(error) = treering_context::within(within, "the store", restore).await.flatten() {
        tracing::warn!(%error, "cannot compare the manifests with the logs");
    }
}

async fn claim_again(
    cx: &Context,
    map: &Map,
    unclaimed: &mut BTreeMap<DatabaseId, (Token, Stored)>,
    is_suspect: impl Fn(MemberId) -> bool,
) -> Result<()> {
    if unclaimed.is_empty() || !safeguard::holds(Safeguard::ManifestToken) {
        return Ok(());
    }
    for (owner @ Target { database, token }, log) in logged_owners(cx, is_suspect).await? {
        let Some((granted, stored)) = unclaimed.get_mut(&database) else { continue };
        // An owner logs nothing before its claim is stored.
        if token <= *granted && !stored.manifest.follows_claim_of(token) {
            tracing::warn!(%database, %log, "a manifest was lost or rolled back: listing a log again");
            let source = Source::Shared { log, from: 0 };
            let least = map.least_version(database);
            *stored = stored.clone().claim(&cx.data, (owner, source), least).await?;
        }
    }
    Ok(())
}

/// Whose sections the logs of the `is_suspect` members have, oldest token first.
async fn logged_owners(
    cx: &Context,
    is_suspect: impl Fn(MemberId) -> bool,
) -> Result<Vec<(Target, LogId)>> {
    let folders = cx.data.subfolders(&layout::writers()).await?;
    let owners = async |log| {
        let cache = Some(cx.env.cache.clone());
        let owners = treering_wal::owners_in(&cx.data, log, cache).await?.known;
        Result::<_>::Ok(Vec::from_iter(owners.into_iter().map(|owner| (owner, log))))
    };
    let logs = folders.iter().filter_map(LogId::parse);
    let logs = Vec::from_iter(logs.filter(|log| is_suspect(log.member)));
    let mut logged = stream::iter(logs).map(owners).buffered(AT_ONCE).try_concat().await?;
    logged.sort_by_key(|(owner, _)| owner.token);
    Ok(logged)
}
