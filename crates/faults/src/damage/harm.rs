//! What can be done to an object, and undone.

use std::collections::BTreeMap;

use anyhow::Result;
use futures::TryStreamExt;
use futures::future::try_join_all;
use object_store::path::Path;
use object_store::{Error, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Manner {
    Deleted,
    CutShort,
    /// An object that has no older copy is deleted.
    RolledBack,
}

/// Earlier copies of the objects that change.
pub type Copies = BTreeMap<Path, Vec<u8>>;

pub struct Harm {
    pub path: Path,
    pub manner: Manner,
    /// When the sound object was stored.
    sound: Vec<u8>,
    damaged: Option<Vec<u8>>,
}

pub async fn list(bucket: &dyn ObjectStore, folder: &str) -> Result<Vec<ObjectMeta>> {
    Ok(bucket.list(Some(&folder.into())).try_collect().await?)
}

/// The object's bytes, and the condition on which a PUT replaces just those.
pub async fn read(bucket: &dyn ObjectStore, path: &Path) -> Result<(Option<Vec<u8>>, PutMode)> {
    match bucket.get(path).await {
        Err(Error::NotFound { .. }) => Ok((None, PutMode::Create)),
        found => {
            let found = found?;
            let version = UpdateVersion { e_tag: found.meta.e_tag.clone(), version: None };
            Ok((Some(found.bytes().await?.into()), PutMode::Update(version)))
        }
    }
}

/// Whether nobody else had written first.
async fn swap(bucket: &dyn ObjectStore, path: &Path, bytes: &[u8], mode: PutMode) -> Result<bool> {
    match bucket.put_opts(path, bytes.to_vec().into(), mode.into()).await {
        Err(Error::Precondition { .. } | Error::AlreadyExists { .. }) => Ok(false),
        outcome => Ok(outcome.map(|_| true)?),
    }
}

pub async fn copy(bucket: &dyn ObjectStore) -> Result<Copies> {
    let changes = |path: &Path| {
        let marks = ["/segments/", "/log/", "scratch/"];
        !marks.iter().any(|mark| path.as_ref().contains(mark))
    };
    let paths = list(bucket, "").await?.into_iter().map(|object| object.location).filter(changes);
    let copies = paths
        .map(|path| async { anyhow::Ok(read(bucket, &path).await?.0.map(|bytes| (path, bytes))) });
    Ok(try_join_all(copies).await?.into_iter().flatten().collect())
}

impl Harm {
    /// Goes by compare-and-swap, so that what it keeps to put back is the last that the cluster wrote.
    /// A cut leaves the share `kept` of the bytes.
    pub async fn inflict(
        bucket: &dyn ObjectStore,
        path: Path,
        manner: Manner,
        older: &Copies,
        kept: f64,
    ) -> Result<Option<Self>> {
        loop {
            let (Some(sound), mode) = read(bucket, &path).await? else { return Ok(None) };
            let damaged = match manner {
                Manner::Deleted => None,
                Manner::CutShort => Some(sound[..(sound.len() as f64 * kept) as usize].to_vec()),
                Manner::RolledBack => older.get(&path).cloned(),
            };
            let damaged = damaged.filter(|damaged| *damaged != sound);
            let is_mutable = older.contains_key(&path);
            // No deletion is conditional, so an object that may change is first emptied.
            if (damaged.is_some() || is_mutable)
                && !swap(bucket, &path, damaged.as_deref().unwrap_or_default(), mode).await?
            {
                continue;
            }
            if damaged.is_none() {
                bucket.delete(&path).await?;
            }
            let manner = if damaged.is_none() { Manner::Deleted } else { manner };
            return Ok(Some(Self { path, manner, sound, damaged }));
        }
    }

    /// Puts the object back, unless the cluster has written it anew.
    pub async fn undo(&self, bucket: &dyn ObjectStore) -> Result<()> {
        self.replace(bucket, &self.sound).await.map(drop)
    }

    /// Whether the object was still damaged, and now has these bytes.
    pub async fn replace(&self, bucket: &dyn ObjectStore, bytes: &[u8]) -> Result<bool> {
        let (found, mode) = read(bucket, &self.path).await?;
        Ok(found == self.damaged && swap(bucket, &self.path, bytes, mode).await?)
    }
}
