//! Moves old dormant epochs out of the map, and deletes what the archive no longer needs.
//!
//! A round summarizes epochs, stores their volumes, and offers them to the planner. It ends with a
//! sweep, when no object that it has stored can still come to be named.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::ready,
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, future::try_join_all, stream};
use object_store::{ObjectMeta, path::Path};
use tokio::{sync::Semaphore, time::sleep};
use treering_context::{Context, Lane};
use treering_core::{DatabaseId, Error, Result};
use treering_database::summary::{DATABASES_AT_ONCE, summarize};
use treering_map::{
    Epoch, Map,
    archive::{self, Offer, SharedEpoch, Summary, VolumeId},
    layout,
    timers::{HEARTBEAT_EVERY, WRITABLE_FOR},
};

use super::{Coordinator, backup::BackedUp};

const EPOCHS_AT_ONCE: usize = 32;
/// A round begins no more summaries after this, so that a long backlog leaves the map in steps.
const ROUND: Duration = Duration::from_secs(30);
/// Even with no change, since only running nodes can put back a volume that has been deleted.
const SWEEP_EVERY: Duration = Duration::from_secs(60);
/// For an epoch that could not be summarized.
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(3600);

type Listed = BTreeMap<Path, ObjectMeta>;

struct Archiver {
    coordinator: Arc<Coordinator>,
    backed_up: BackedUp,
    /// Each epoch that could not be summarized, as it then was.
    failed_at: BTreeMap<u32, (Duration, SharedEpoch)>,
    /// The filters that the map named at the last sweep, and those of them that were missing or cut short.
    swept: Option<(Duration, BTreeSet<Path>)>,
    lost: BTreeSet<Path>,
    /// The ETag that each copy of a volume had when it was found sound.
    checked: BTreeMap<Path, Option<String>>,
}

pub(super) async fn keep_archiving(
    coordinator: Arc<Coordinator>,
    backed_up: BackedUp,
    first_after: Duration,
) {
    let cx = coordinator.cx.clone();
    let (failed_at, swept, lost, checked) = Default::default();
    let mut archiver = Archiver { coordinator, backed_up, failed_at, swept, lost, checked };
    sleep(first_after).await;
    loop {
        let began_at = cx.now();
        if let Err(error) = archiver.round().await {
            tracing::warn!(%error, "cannot archive old epochs");
        }
        cx.sleep_until(began_at + cx.config.quiet_after.min(ROUND)).await;
    }
}

fn filter_of(epoch: &Epoch) -> Option<Path> {
    Some(layout::summaries().join(epoch.summary.as_ref()?.filter.name.as_str()))
}

fn filters_of(map: &Map) -> BTreeSet<Path> {
    map.epochs.iter().filter_map(|epoch| filter_of(epoch)).collect()
}

impl Archiver {
    async fn round(&mut self) -> Result<()> {
        let cx = self.coordinator.cx.clone();
        let map = cx.view.map();
        let now = cx.now();
        self.failed_at
            .retain(|&id, (at, epoch)| now < *at + TRY_AGAIN_AFTER && map.epoch(id) == Some(epoch));
        let due = self.due(&map);
        let is_swept =
            |(at, filters): &(Duration, _)| *filters == filters_of(&map) && now < *at + SWEEP_EVERY;
        let is_unused =
            map.first_epoch() == 0 && map.epochs.iter().all(|epoch| epoch.archived_at == 0);
        if due.is_empty() && self.swept.as_ref().map_or(is_unused, is_swept) {
            return Ok(());
        }
        let summaries = self.summarize(&map, due).await?;
        let volumes = map.epochs.chunk_by(|a, b| a.shares_a_volume_with(b));
        let changed =
            volumes.filter(|volume| volume.iter().any(|epoch| summaries.contains_key(&epoch.id)));
        let writes = changed.map(|epochs| write_volume(&cx, map.generation, epochs, &summaries));
        let offers = try_join_all(Vec::from_iter(writes)).await?.concat();

        self.coordinator.with_roster(|roster, _| roster.requests.archive = offers)?;
        // The next map may have been decided already.
        let term = map.coordinator;
        let decided = cx.view.map().generation + 2;
        let is_own = term.is_some_and(|term| term.member == cx.id);
        let map = cx
            .view
            .until(|map| is_own && map.coordinator == term && map.generation >= decided)
            .await;
        while self.backed_up.get().is_none_or(|backup| backup.generation < map.changed) {
            sleep(HEARTBEAT_EVERY).await;
        }
        self.sweep(&map).await
    }

    /// The dormant epochs that need a summary, newest first. The newest of all stay in the map.
    fn due(&self, map: &Map) -> Vec<SharedEpoch> {
        let ended = &map.epochs[..map.epoch_at(map.time).unwrap_or(0)];
        let mut databases = 0;
        let most = self.coordinator.cx.config.listed_dormant_databases;
        let old = ended.iter().rev().filter(|epoch| {
            databases += epoch.firsts.len();
            epoch.is_dormant() && (databases > most || epoch.is_archived())
        });
        let due = old.filter(|epoch| {
            filter_of(epoch).is_none_or(|filter| self.lost.contains(&filter))
                && !self.failed_at.contains_key(&epoch.id)
        });
        due.cloned().collect()
    }

    async fn summarize(
        &mut self,
        map: &Map,
        due: Vec<SharedEpoch>,
    ) -> Result<BTreeMap<u32, Summary>> {
        let cx = &self.coordinator.cx;
        let databases = |epoch: &SharedEpoch| {
            let id = epoch.id;
            (0..epoch.firsts.len() as u32).map(move |range| DatabaseId { epoch: id, range })
        };
        // A map that was put back from a copy may not know that a database has been opened.
        let mut folders = BTreeSet::new();
        if due.iter().flat_map(databases).any(|id| map.least_version(id) == 0) {
            folders.extend(cx.data.subfolders(&layout::databases()).await?);
        }
        let is_opened = |id| map.least_version(id) > 0 || folders.contains(&layout::database(id));
        let turns = &Semaphore::new(DATABASES_AT_ONCE);
        let ends_at = cx.now() + ROUND;
        let work = due.into_iter().map(|epoch| {
            let opened = Vec::from_iter(databases(&epoch).filter(|&id| is_opened(id)));
            async move {
                let _turn = turns.acquire_many(opened.len().min(DATABASES_AT_ONCE) as u32).await;
                let stem = format!("{}-{:016x}", map.generation, cx.random());
                (cx.now() < ends_at).then_some(())?;
                Some((summarize(cx, &epoch, opened, stem).await, epoch))
            }
        });
        let work = stream::iter(Vec::from_iter(work)).buffer_unordered(EPOCHS_AT_ONCE);
        let mut summaries = BTreeMap::new();
        for (outcome, epoch) in work.filter_map(ready).collect::<Vec<_>>().await {
            match outcome {
                Ok(summary) => _ = summaries.insert(epoch.id, summary),
                Err(Error::Unavailable(_)) => {}
                Err(error) => {
                    tracing::warn!(epoch = epoch.id, %error, "an epoch stays in the map");
                    self.failed_at.insert(epoch.id, (cx.now(), epoch));
                }
            }
        }
        Ok(summaries)
    }

    /// Deletes what was begun before `map` and is not named by it, and puts back what it lacks.
    async fn sweep(&mut self, map: &Map) -> Result<()> {
        let cx = self.coordinator.cx.clone();
        let list = async |folder| {
            let objects = cx.data.list(&folder).await?.into_iter();
            Result::<Listed>::Ok(objects.map(|object| (object.location.clone(), object)).collect())
        };
        let unneeded = |stored: &Listed, named: &BTreeSet<Path>| {
            let is_older = |path: &&Path| {
                layout::leading_number(path).is_some_and(|begun_at| begun_at < map.generation)
            };
            Vec::from_iter(
                stored.keys().filter(|path| !named.contains(path)).filter(is_older).cloned(),
            )
        };
        // At once, since a query can do without a filter.
        let stored = list(layout::summaries()).await?;
        let filters = filters_of(map);
        let is_clean = cx.delete(unneeded(&stored, &filters)).await;
        let if_lost = |epoch: &SharedEpoch| {
            let size = epoch.summary.as_ref()?.filter.size;
            filter_of(epoch)
                .filter(|path| stored.get(path).is_none_or(|object| object.size != size))
        };
        self.lost = map.epochs.iter().filter_map(if_lost).collect();

        let stored = list(layout::archive()).await?;
        let volumes = map.volumes();
        self.checked
            .retain(|path, tag| stored.get(path).is_some_and(|object| object.e_tag == *tag));
        for &id in &volumes {
            for path in id.paths() {
                if self.checked.contains_key(&path) {
                    continue;
                }
                if cx.data.get(&path).await?.is_some_and(|object| is_sound_volume(&object.bytes)) {
                    self.checked
                        .extend(stored.get(&path).map(|object| (path, object.e_tag.clone())));
                } else {
                    let members = map.epochs.iter().filter(|epoch| epoch.volume == Some(id));
                    store_volume(&cx, id, &Vec::from_iter(members.cloned())).await?;
                }
            }
        }
        let garbage = unneeded(&stored, &volumes.into_iter().flat_map(VolumeId::paths).collect());
        self.swept = is_clean.then(|| (cx.now(), filters));
        // A node may have read an earlier map, and not yet its volumes.
        self.coordinator.cx.spawn(Lane::Compaction, async move {
            sleep(WRITABLE_FOR).await;
            cx.delete(garbage).await;
        });
        Ok(())
    }
}

/// Stores those of some neighbouring epochs that have a summary, new or old.
async fn write_volume(
    cx: &Context,
    generation: u64,
    epochs: &[SharedEpoch],
    summaries: &BTreeMap<u32, Summary>,
) -> Result<Vec<Offer>> {
    let id = VolumeId { generation, nonce: cx.random() };
    let offer = |found: &SharedEpoch| {
        let summary = Some(summaries.get(&found.id).or(found.summary.as_ref())?.clone());
        let archived_at = if found.is_archived() { found.archived_at } else { generation };
        let archived = Epoch { volume: Some(id), summary, archived_at, ..Epoch::clone(found) };
        Some(Offer { found: found.clone(), archived: archived.into() })
    };
    let offers = Vec::from_iter(epochs.iter().filter_map(offer));
    store_volume(cx, id, &Vec::from_iter(offers.iter().map(|offer| offer.archived.clone())))
        .await?;
    Ok(offers)
}

async fn store_volume(cx: &Context, id: VolumeId, epochs: &[SharedEpoch]) -> Result<()> {
    let paths = id.paths();
    let body = archive::encode(epochs);
    let writes =
        paths.iter().map(|path| cx.data.put_unless(path, body.clone().into(), is_sound_volume));
    try_join_all(writes).await.map(drop)
}

fn is_sound_volume(bytes: &[u8]) -> bool {
    !matches!(archive::decode(bytes), Err(Error::Corrupt(_)))
}
