//! Copies a running cluster's flushed records into another prefix, as a cluster at rest.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectStore, UpdateVersion, path::Path};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use treering_bucket::{Bucket, Swap};
use treering_context::{archive::decode_map, backup};
use treering_core::{DatabaseId, Error, Result};
use treering_map::{Dormant, Holding, Map, Secret, layout};

use crate::{
    bootstrap::Evidence,
    manifest::{Manifest, Position, Stored},
};

const STORE_TIMEOUT: Duration = Duration::from_secs(60);
const AT_ONCE: usize = 8;
/// The first node to run on a copy replaces this.
const UNUSED_NONCE: u64 = u64::from_le_bytes(*b"a backup");

#[derive(Clone, Copy, Debug, Default)]
pub struct Copied {
    pub files: usize,
    pub new_files: usize,
    pub new_bytes: u64,
    /// These may have had records that were only in a log.
    pub open_databases: usize,
}

/// Only reads `from`. `to` must be empty, or an earlier copy of it. `folders` are copied as they are.
pub async fn copy_cluster(
    [from, to]: [Arc<dyn ObjectStore>; 2],
    folders: &[&str],
    secret: Secret,
) -> Result<Copied> {
    let [from, to] = [from, to].map(|store| Bucket::data(store).giving_up_after(STORE_TIMEOUT));
    let evidence = Evidence::gather(&from).await?;
    let first = read_map(&from).await?;
    evidence.check(&first)?;
    let (earlier, mut version) = match to.get(&layout::map()).await? {
        Some(object) => (Some(decode_map(&to, &object.bytes, None).await?), Some(object.version)),
        None => (None, None),
    };
    let present = BTreeSet::from_iter(paths(&to, "").await?);
    let origin = xxhash_rust::xxh3::xxh3_64(&first.secret.0);
    let mark = layout::scratch().join(format!("backup-of-{origin:016x}"));
    let is_used = earlier.as_ref().is_some_and(|map| map.nonce != UNUSED_NONCE);
    if is_used || !(present.is_empty() || present.contains(&mark)) {
        return Err(Error::Invalid(
            "the target must be empty, or a backup of this cluster on which no node has run".into(),
        ));
    }
    to.swap(&mark, None, "backup".into()).await?;
    let (present, turns) = (Mutex::new(present), Semaphore::new(AT_ONCE));
    let copier = Copier { from, to, present, turns, copied: Mutex::default() };
    let Copier { from, to, .. } = &copier;

    let mut kept = BTreeSet::from([mark, layout::map()]);
    let policy = first.policy.id.paths().into_iter().filter(|_| first.policy.id.version > 0);
    let marker = from.get(&layout::upgrade_marker()).await?.map(|_| layout::upgrade_marker());
    let mut small = Vec::from_iter(policy.chain(marker));
    for folder in folders {
        small.extend(paths(from, folder).await?);
    }
    each(&small, async |path| replace(to, path, from.download(path, None).await?).await).await?;
    kept.extend(small);

    let ids = first.databases().map(|own| own.id);
    let all = each(ids, async |id| Ok((id, copier.database(id, &first).await?))).await?;
    // Only a later map has every token, and a horizon past every record. But its purges may be too new.
    let last = Map { policy: first.policy.clone(), secret, ..read_map(from).await? };
    let manifests = BTreeMap::from_iter(
        all.into_iter().filter(|(id, own)| own.version > 0 && last.holding(*id).is_some()),
    );
    if let Some(earlier) = earlier {
        // This one accepts both the earlier manifests and the new ones.
        let between = Map { policy: earlier.policy.clone(), ..last.clone() };
        version = commit(to, &at_rest(between, |id| earlier.holding(id)), version).await?;
    }
    let store = async |(&id, manifest): (&DatabaseId, &Manifest)| {
        let paths = [layout::manifest(id), layout::backup_manifest(id)];
        for path in &paths {
            replace(to, path, manifest.encode()).await?;
        }
        Ok(Vec::from_iter(files(id, manifest).chain(paths)))
    };
    kept.extend(each(&manifests, store).await?.into_iter().flatten());
    let map = at_rest(last, |id| Some(Holding::Dormant(manifests.get(&id)?.dormant())));
    // The spare that is there may have the same name. It goes first, so that no map is without one.
    let (spare, bytes) = backup::encode(&map);
    replace(to, &spare, bytes).await?;
    kept.insert(spare);
    commit(to, &map, version).await?;

    let unneeded = copier.present.lock().difference(&kept).cloned().collect();
    let left = to.delete(unneeded).await;
    if let Some(path) = left.first() {
        return Err(Error::Unavailable(format!("all is copied, but {path} cannot be deleted")));
    }
    let files = manifests.values().map(|own| own.needed_files().count()).sum();
    Ok(Copied { files, ..*copier.copied.lock() })
}

struct Copier {
    from: Bucket,
    to: Bucket,
    present: Mutex<BTreeSet<Path>>,
    turns: Semaphore,
    copied: Mutex<Copied>,
}

impl Copier {
    /// Copies the files of a manifest, and returns that without its logs.
    async fn database(&self, id: DatabaseId, map: &Map) -> Result<Manifest> {
        let mut failed = None;
        loop {
            let mut version = 0;
            let attempt = async {
                let found = Stored::load(&self.from, id, map.least_version(id)).await?.manifest;
                version = found.version;
                found.gaps().next().map_or(Ok(()), |gap| Err(gap.error()))?;
                each(files(id, &found), async |path| self.file(path).await).await?;
                Ok(Manifest::clone(&found))
            };
            match attempt.await {
                Ok(mut manifest) => {
                    self.copied.lock().open_databases += usize::from(!manifest.logs.is_empty());
                    let end = Position::after(manifest.token);
                    manifest.tables.iter_mut().for_each(|table| table.replay_from = end);
                    manifest.logs.clear();
                    return Ok(manifest);
                }
                Err(_) if read_map(&self.from).await?.holding(id).is_none() => {
                    return Ok(Manifest::default());
                }
                // A compaction may have replaced a file meanwhile.
                Err(Error::Stale(_)) if failed != Some(version) => failed = Some(version),
                Err(error) => return Err(error),
            }
        }
    }

    /// No name is ever used for two files.
    async fn file(&self, path: Path) -> Result<()> {
        if self.present.lock().contains(&path) {
            return Ok(());
        }
        let _turn = self.turns.acquire().await;
        let bytes = self.from.download(&path, None).await?;
        self.to.swap(&path, None, bytes.clone().into()).await?;
        self.present.lock().insert(path);
        let mut copied = self.copied.lock();
        copied.new_files += 1;
        copied.new_bytes += bytes.len() as u64;
        Ok(())
    }
}

async fn each<I, T>(
    items: impl IntoIterator<Item = I>,
    work: impl AsyncFn(I) -> Result<T>,
) -> Result<Vec<T>> {
    stream::iter(items).map(|item| work(item)).buffer_unordered(AT_ONCE).try_collect().await
}

fn files(id: DatabaseId, manifest: &Manifest) -> impl Iterator<Item = Path> {
    manifest.needed_files().map(move |name| layout::segments(id).join(name))
}

async fn paths(bucket: &Bucket, folder: &str) -> Result<Vec<Path>> {
    Ok(bucket.list(&folder.into()).await?.into_iter().map(|own| own.location).collect())
}

async fn read_map(bucket: &Bucket) -> Result<Map> {
    let none = || Error::Invalid("the source has no map: check the bucket and prefix".into());
    let object = bucket.get(&layout::map()).await?.ok_or_else(none)?;
    let map = decode_map(bucket, &object.bytes, None).await?;
    let old = || Error::Invalid("the source is from before 0.5.0: upgrade it first".into());
    map.is_upgraded().then_some(map).ok_or_else(old)
}

/// The map with no members and no archive, and with these holdings or else empty databases.
fn at_rest(mut map: Map, holding: impl Fn(DatabaseId) -> Option<Holding>) -> Map {
    for epoch in map.epochs.iter_mut().map(|epoch| &mut **epoch) {
        for (range, own) in (0..).zip(&mut epoch.holdings) {
            let id = DatabaseId { epoch: epoch.id, range };
            *own = holding(id).unwrap_or(Holding::Dormant(Dormant::default()));
        }
        epoch.woken_from.fill(0);
    }
    let (coordinator, deputy, members, unheard, replicas, ended) = Default::default();
    Map { nonce: UNUSED_NONCE, coordinator, deputy, members, unheard, replicas, ended, ..map }
}

async fn commit(
    to: &Bucket,
    map: &Map,
    over: Option<UpdateVersion>,
) -> Result<Option<UpdateVersion>> {
    unless_lost(to.swap(&layout::map(), over.as_ref(), map.encode().into()).await?).map(Some)
}

async fn replace(to: &Bucket, path: &Path, bytes: Bytes) -> Result<()> {
    let found = to.get(path).await?;
    if found.as_ref().is_none_or(|own| own.bytes != bytes) {
        unless_lost(to.swap(path, found.as_ref().map(|own| &own.version), bytes.into()).await?)?;
    }
    Ok(())
}

fn unless_lost(swap: Swap) -> Result<UpdateVersion> {
    match swap {
        Swap::Done(version) => Ok(version),
        Swap::Lost(_) => Err(Error::Invalid("something else is writing to the target".into())),
    }
}
