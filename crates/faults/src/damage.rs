//! Objects of databases and logs are deleted, cut short or rolled back while a node fails, and then restored.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use rand::prelude::*;
use tokio::time::{Instant, sleep};

use crate::history::Event;
use crate::nemesis::{Fault, Moment, Nemesis, Strike};

/// Nothing may vouch for so many of a log's last slots.
const UNVOUCHED_SLOTS: usize = 12;
/// A gap is looked into 10, 30 and 70 s after it is found.
const MENDED_WITHIN: Duration = Duration::from_secs(45);

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Slot,
    File,
    Manifest,
    ManifestAndSpare,
}

struct Harm {
    path: Path,
    sound: Vec<u8>,
    damaged: Option<Vec<u8>>,
}

async fn read(bucket: &dyn ObjectStore, path: &Path) -> Result<Option<Vec<u8>>> {
    match bucket.get(path).await {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        found => Ok(Some(found?.bytes().await?.into())),
    }
}

async fn write(bucket: &dyn ObjectStore, path: &Path, bytes: Option<Vec<u8>>) -> Result<()> {
    match bytes {
        Some(bytes) => drop(bucket.put(path, bytes.into()).await?),
        None => bucket.delete(path).await?,
    }
    Ok(())
}

/// Among the newest of its kind, which are the likeliest to be needed.
async fn choose(bucket: &dyn ObjectStore, kind: Kind, random: &mut StdRng) -> Result<Vec<Path>> {
    let (folder, mark) = match kind {
        Kind::Slot => ("writer", "/log/"),
        Kind::File => ("db", "/segments/"),
        Kind::Manifest | Kind::ManifestAndSpare => ("db", "/manifest-spare"),
    };
    let mut objects: Vec<ObjectMeta> = bucket.list(Some(&folder.into())).try_collect().await?;
    if kind == Kind::Slot {
        let logs = objects.chunk_by(|a, b| a.location.parts().nth(1) == b.location.parts().nth(1));
        let vouched = logs.flat_map(|log| &log[..log.len().saturating_sub(UNVOUCHED_SLOTS)]);
        objects = vouched.cloned().collect();
    }
    objects.retain(|object| object.location.as_ref().contains(mark));
    objects.sort_by_key(|object| object.last_modified);
    let Some(chosen) = objects.into_iter().rev().take(12).choose(random) else {
        return Ok(Vec::new());
    };
    let own = Path::from(chosen.location.as_ref().trim_end_matches("-spare"));
    let spare = (kind == Kind::ManifestAndSpare).then_some(chosen.location);
    Ok([own].into_iter().chain(spare).collect())
}

async fn copy_manifests(bucket: &dyn ObjectStore) -> Result<BTreeMap<Path, Option<Vec<u8>>>> {
    let objects: Vec<ObjectMeta> = bucket.list(Some(&"db".into())).try_collect().await?;
    let paths = objects.into_iter().map(|object| object.location);
    let copies = paths.filter(|path| path.as_ref().contains("/manifest")).map(|path| async {
        let bytes = read(bucket, &path).await?;
        anyhow::Ok((path, bytes))
    });
    Ok(futures::future::try_join_all(copies).await?.into_iter().collect())
}

pub async fn play(mut nemesis: Nemesis, end: Instant) -> Result<()> {
    let (bucket, history) = (nemesis.cluster.bucket()?, nemesis.cluster.client.history.clone());
    let kinds = [Kind::Slot, Kind::ManifestAndSpare, Kind::File, Kind::Slot, Kind::Manifest];
    let mut kinds = kinds.into_iter().cycle();
    while Instant::now() < end {
        let older = copy_manifests(&bucket).await?;
        sleep(Duration::from_secs(10)).await;
        let (start_us, mut harms) = (history.now_us(), Vec::<Harm>::new());
        for kind in kinds.by_ref().take(nemesis.random.random_range(1..=2)) {
            let manner = nemesis.random.random_range(0..3);
            for path in choose(&bucket, kind, &mut nemesis.random).await? {
                let is_new = harms.iter().all(|harm| harm.path != path);
                let Some(sound) = read(&bucket, &path).await?.filter(|_| is_new) else { continue };
                let damaged = match manner {
                    0 => Some(sound[..nemesis.random.random_range(0..sound.len())].to_vec()),
                    1 => older.get(&path).cloned().flatten(),
                    _ => None,
                };
                write(&bucket, &path, damaged.clone()).await?;
                harms.push(Harm { path, sound, damaged });
            }
        }
        let faults = [Fault::KillAll, Fault::Kill, Fault::Pause, Fault::Restart];
        let fault = faults[nemesis.random.random_range(0..faults.len())];
        let duration = Duration::from_secs(3);
        nemesis
            .strike(Strike { fault, moment: Moment::Any, at_coordinator: false, duration })
            .await?;
        sleep(Duration::from_secs(10)).await;
        for Harm { path, sound, damaged } in harms {
            // Unless the cluster has mended it.
            if read(&bucket, &path).await? == damaged {
                write(&bucket, &path, Some(sound)).await?;
            }
            history.record(start_us, None, Event::Damage(path.to_string()));
        }
    }
    sleep(MENDED_WITHIN).await;
    Ok(())
}
