//! Deleting slots whose databases have gone to other owners, once those have flushed them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use object_store::{ObjectMeta, path::Path};
use tokio::time::{sleep, timeout};
use treering_bucket::Bucket;
use treering_context::Context;
use treering_core::{Error, Result, Timestamp, nanos};
use treering_map::{Holding, Map, layout, message::Target};
use treering_wal::{LogId, Owners, Scanner, is_seal, mark_collected, owners_in};

use crate::{
    Shared,
    manifest::{Listed, listed_logs},
};

const UNPIN_EVERY: Duration = Duration::from_secs(4);
/// Several writes of the map. It learns nothing of a database that has no owner.
const NOTED_WITHIN: Duration = Duration::from_secs(10);
const MANIFESTS_AT_ONCE: usize = 32;
/// Each writer that has run within the retention leaves one, and a raise of that waits for them all.
const LOGS_AT_ONCE: usize = 64;

/// A request that never gave up would keep every other log waiting. The next round tries again.
fn bucket(cx: &Context) -> Bucket {
    cx.data.giving_up_after(Duration::from_secs(60))
}

/// Lets a live writer trim its log past the databases that it has released.
pub async fn keep_unpinning(shared: Arc<Shared>) {
    let Shared { cx, wal, .. } = &*shared;
    let unpin = async |Target { database, token }| {
        let logs = listed_logs(&bucket(cx), database, cx.view.map().least_version(database)).await;
        let map = cx.view.map();
        let is_free = |Listed { logs, version }| {
            // Until the manifest is this far, a claim that lists the log may yet land.
            version >= token.first_version()
                && map.has_noted(database, version)
                && logs.iter().all(|log| log.token != token)
        };
        if map.database(database).is_none() || logs.is_ok_and(is_free) {
            wal.forget(Target { database, token });
        }
    };
    loop {
        sleep(UNPIN_EVERY).await;
        stream::iter(wal.released()).for_each_concurrent(MANIFESTS_AT_ONCE, unpin).await;
    }
}

/// Deletes the logs that no writer adds to and no manifest lists. Any node may, at any time.
pub async fn keep_collecting_logs(cx: Arc<Context>, first_after: Duration) {
    // The logs of which only seals are left, with the floor at which those may go.
    let mut emptied = BTreeMap::new();
    sleep(first_after).await;
    loop {
        if let Err(error) = collect(&cx, &mut emptied).await {
            tracing::warn!(%error, "cannot tell whether some logs are still needed, so those are kept");
        }
        sleep(cx.config.delete_after).await;
    }
}

/// Seals the abandoned logs, with those that only the manifests of epochs below `first_epoch` tell of,
/// since they have no slot yet.
pub async fn seal_dropped_logs(cx: &Context, first_epoch: u32) -> Result<()> {
    let folders = bucket(cx).subfolders(&layout::databases()).await?;
    let ids = folders.iter().filter_map(layout::parse_database);
    let logs_of = async |id| match listed_logs(&bucket(cx), id, 0).await {
        Err(Error::Stale(_) | Error::Corrupt(_)) => Ok(Vec::new()),
        other => other.map(|listed| listed.logs),
    };
    let listed = stream::iter(Vec::from_iter(ids.filter(|id| id.epoch < first_epoch))).map(logs_of);
    let listed = listed.buffered(MANIFESTS_AT_ONCE).try_concat().await?;
    let known = listed.iter().filter_map(|entry| entry.source.log()).collect();
    seal_logs(cx, &mut BTreeMap::new(), known).await?.outcome
}

/// Seals the logs that no owner on the map adds to. The seals stay, or a paused writer could wake and
/// acknowledge into their place.
pub async fn seal_abandoned_logs(cx: &Context) -> Result<()> {
    seal_logs(cx, &mut BTreeMap::new(), BTreeSet::new()).await?.outcome
}

struct Sealed {
    /// Each with what may go once no manifest lists it.
    logs: Vec<(LogId, Vec<Path>)>,
    /// The first error of any other log.
    outcome: Result<()>,
}

/// The `known` logs count even if they have no objects, as do those that have only a mark.
async fn seal_logs(
    cx: &Context,
    emptied: &mut BTreeMap<LogId, Timestamp>,
    mut known: BTreeSet<LogId>,
) -> Result<Sealed> {
    let data = bucket(cx);
    let writers = layout::writers();
    let ends = layout::log_ends();
    let marks = layout::seal_marks();
    let (folders, ends, marks) =
        futures::try_join!(data.subfolders(&writers), data.list(&ends), data.list(&marks))?;
    known.extend(marks.iter().filter_map(|mark| LogId::parse(&mark.location)));
    let stored = BTreeSet::from_iter(folders.iter().filter_map(LogId::parse));
    let mut ended = &known - &stored;
    ended.extend(ends.iter().filter_map(|end| LogId::parse(&end.location)));
    let logs = &stored | &ended;
    let map = cx.view.refreshed().await;
    let holdings = || map.awake().map(|database| database.holding);
    let owners = BTreeSet::from_iter(holdings().filter_map(Holding::owner));
    let standbys =
        BTreeSet::from_iter(holdings().filter_map(|holding| Some(holding.standby()?.member)));
    let is_last =
        |log: &LogId| logs.range(log..).nth(1).is_none_or(|next| next.member != log.member);
    emptied.retain(|log, seals_expire| {
        logs.contains(log) && !ended.contains(log) && map.floor < *seals_expire
    });

    let abandoned = logs.iter().filter(|log| !(owners.contains(&log.member) && is_last(log)));
    let due = Vec::from_iter(abandoned.filter(|log| !emptied.contains_key(log)).copied());
    let remains = async |log: LogId| {
        let objects = bucket(cx).list(&log.folder()).await?;
        // A standby may have promoted itself, or may have left a log from its time as an owner.
        if standbys.contains(&log.member) && is_last(&log) && !objects.iter().any(is_seal) {
            return Ok(Remains::Nothing);
        }
        seal_log(cx, &map, (log, objects), ended.contains(&log)).await
    };
    let seal = |log| remains(log).map(move |remains| (log, remains));
    let mut seals = stream::iter(due).map(seal).buffer_unordered(LOGS_AT_ONCE);
    let mut sealed = Sealed { logs: Vec::new(), outcome: Ok(()) };
    while let Some((log, remains)) = seals.next().await {
        match remains {
            Ok(Remains::Garbage(garbage)) => sealed.logs.push((log, garbage)),
            Ok(Remains::SealsUntil(floor)) => _ = emptied.insert(log, floor),
            Ok(Remains::Nothing) => {}
            Err(error) => sealed.outcome = sealed.outcome.and(Err(error)),
        }
    }
    Ok(sealed)
}

/// What is left of a sealed log.
enum Remains {
    /// Beside its seals.
    Garbage(Vec<Path>),
    SealsUntil(Timestamp),
    Nothing,
}

/// One that `may_be_open` is sealed even if it has no slots.
async fn seal_log(
    cx: &Context,
    map: &Map,
    (log, objects): (LogId, Vec<ObjectMeta>),
    may_be_open: bool,
) -> Result<Remains> {
    let seals_expire = seals_expire(map, &objects);
    if may_be_open || !objects.iter().all(is_seal) {
        Scanner::near_end(bucket(cx), log, &objects).seal().await?;
        let slots = objects.into_iter().filter(|object| !is_seal(object));
        let garbage = [log.end()].into_iter().chain(slots.map(|slot| slot.location));
        Ok(Remains::Garbage(garbage.collect()))
    } else if map.floor < seals_expire {
        Ok(Remains::SealsUntil(seals_expire))
    } else {
        let seals = objects.into_iter().map(|seal| seal.location);
        cx.delete([log.mark()].into_iter().chain(seals).collect()).await;
        Ok(Remains::Nothing)
    }
}

async fn collect(cx: &Context, emptied: &mut BTreeMap<LogId, Timestamp>) -> Result<()> {
    let Sealed { logs: sealed, mut outcome } = seal_logs(cx, emptied, BTreeSet::new()).await?;
    if sealed.is_empty() {
        return outcome;
    }

    // Only now: any database with a section before a seal was by then on the map, and listed the log.
    let map = cx.view.refreshed().await;
    let is_flushed = |holding| matches!(holding, Holding::Dormant(dormant) if dormant.expires != Some(Timestamp::MIN));
    let awake = map.databases().filter(|database| !is_flushed(database.holding));
    let list = async |id| (id, listed_logs(&bucket(cx), id, map.least_version(id)).await);
    let mut manifests = stream::iter(Vec::from_iter(awake.map(|database| database.id)))
        .map(list)
        .buffered(MANIFESTS_AT_ONCE);
    let mut listed = BTreeMap::new();
    let mut unreadable = BTreeSet::new();
    while let Some((id, read)) = manifests.next().await {
        match read {
            Ok(manifest) => _ = listed.insert(id, manifest),
            Err(error) => {
                unreadable.insert(id);
                outcome = outcome.and(Err(error));
            }
        }
    }
    let entries = listed.values().flat_map(|manifest| &manifest.logs);
    let needed: BTreeSet<_> = entries.filter_map(|entry| entry.source.log()).collect();
    let is_behind = |map: &Map, id| {
        map.holding(id).is_some()
            && listed.get(&id).is_some_and(|listed| !map.has_noted(id, listed.version))
    };
    let noted = cx.view.until(|map| !listed.keys().any(|&id| is_behind(map, id)));
    let later = timeout(NOTED_WITHIN, noted).await.unwrap_or_else(|_| cx.view.map());
    // The map lacks a claim, which the manifest may have lost, or accepts manifests that list more logs.
    // A report since the manifests were read says nothing of what they list now.
    let may_be_needed = |Target { database, token }| {
        map.holding(database).is_some() && map.is_unreported(database, token)
            || map.open_at_upgrade.contains_key(&database)
            || is_behind(&later, database)
            || unreadable.contains(&database)
    };
    let is_free = |Owners { known, may_be_more, .. }| {
        !known.into_iter().any(may_be_needed) && (unreadable.is_empty() || !may_be_more)
    };
    for (log, garbage) in sealed.into_iter().filter(|(log, _)| !needed.contains(log)) {
        if owners_in(&bucket(cx), log, None).await.is_ok_and(is_free) {
            match mark_collected(&bucket(cx), log).await {
                Ok(()) => _ = cx.delete(garbage).await,
                failed => outcome = outcome.and(failed),
            }
        }
    }
    outcome
}

/// By this floor, retention has dropped any record that a paused writer could still have in hand.
fn seals_expire(map: &Map, objects: &[ObjectMeta]) -> Timestamp {
    let newest = objects.iter().map(|object| object.last_modified.timestamp_millis()).max();
    Timestamp::from_millis(newest.unwrap_or(0))
        .plus_nanos(nanos(map.max_future.saturating_add(SEAL_SLACK)))
}

/// For the store's clock, and for a horizon that runs ahead of max-future.
const SEAL_SLACK: Duration = Duration::from_secs(24 * 3600);
