//! Reading and claiming a manifest, and its backup.
//!
//! The backup is a copy that lags by a few commits. Nothing that it needs is deleted, so it can
//! stand in for a manifest that is lost, damaged or rolled back, at the price of a longer replay.

use std::sync::Arc;

use futures::future::try_join_all;
use object_store::{UpdateVersion, path::Path};
use treering_bucket::{Bucket, Swap};
use treering_core::{DatabaseId, Error, Result, TimeRange};
use treering_map::{
    layout,
    message::Target,
    safeguard::{self, Safeguard},
};
use treering_wal::Source;

use super::{LogEntry, Manifest, TableEntry};
use crate::copy::loose_files;

/// A manifest, and the versions of the objects that were last seen to hold it and its backup.
#[derive(Clone, Default)]
pub struct Stored {
    pub manifest: Arc<Manifest>,
    pub version: Option<UpdateVersion>,
    pub backup_version: Option<UpdateVersion>,
    /// What is wrong with the object, if `manifest` is the backup's.
    pub damage: Option<Error>,
}

/// What an owner last wrote as the backup.
#[derive(Default)]
pub struct Backup {
    pub manifest: Arc<Manifest>,
    pub version: Option<UpdateVersion>,
}

/// `None` if there is no such object.
type Copy = Option<(Result<Manifest>, UpdateVersion)>;

async fn read(bucket: &Bucket, path: Path) -> Result<Copy> {
    Ok(bucket.get(&path).await?.map(|found| (Manifest::decode(&found.bytes, &path), found.version)))
}

async fn read_both(bucket: &Bucket, id: DatabaseId) -> Result<(Copy, Copy)> {
    futures::try_join!(
        read(bucket, layout::manifest(id)),
        read(bucket, layout::backup_manifest(id))
    )
}

async fn resolve(mut manifest: Manifest, bucket: &Bucket, id: DatabaseId) -> Result<Arc<Manifest>> {
    let folder = layout::segments(id);
    let sets = manifest.tables.iter_mut().flat_map(TableEntry::sets_mut);
    try_join_all(sets.map(|set| set.resolve(bucket, &folder))).await?;
    Ok(Arc::new(manifest))
}

/// The logs that a database's manifest or its backup needs.
pub struct Listed {
    pub logs: Vec<LogEntry>,
    /// The older copy's. Until the map has noted it, the map accepts copies that may need other logs.
    pub version: u64,
}

/// Fails if they cannot be known, as they cannot without a manifest that descends from `least_version`.
pub(crate) async fn listed_logs(
    bucket: &Bucket,
    id: DatabaseId,
    least_version: u64,
) -> Result<Listed> {
    let (manifest, backup) = read_both(bucket, id).await?;
    let (manifest, _) = manifest.ok_or_else(|| out_of_date(id))?;
    let manifest = manifest?;
    let backup = backup.map(|(backup, _)| backup).transpose()?;
    if !manifest.descends_from(least_version) {
        return Err(out_of_date(id));
    }
    let logs = [&manifest].into_iter().chain(&backup).flat_map(Manifest::needed_logs).collect();
    let backup = backup.filter(|backup| backup.descends_from(least_version));
    Ok(Listed { logs, version: backup.unwrap_or(manifest).version })
}

/// Reads the backup of a manifest, and leaves its lists of files for [`FileSet::resolve`](super::FileSet::resolve).
pub async fn read_backup(bucket: &Bucket, id: DatabaseId) -> Result<Option<Manifest>> {
    read(bucket, layout::backup_manifest(id)).await?.map(|(backup, _)| backup).transpose()
}

/// Whether the backup could stand in for a manifest of at least this version.
pub async fn is_backup_whole(bucket: &Bucket, id: DatabaseId, version: u64) -> Result<bool> {
    match read(bucket, layout::backup_manifest(id)).await? {
        Some((Ok(backup), _)) if backup.descends_from(version) => {
            match resolve(backup, bucket, id).await {
                Err(Error::Corrupt(_) | Error::Stale(_)) => Ok(false),
                resolved => resolved.map(|_| true),
            }
        }
        _ => Ok(false),
    }
}

/// Copies a manifest of at least this version, unless it has a backup.
pub(crate) async fn copy_to_backup(bucket: &Bucket, id: DatabaseId, version: u64) -> Result<()> {
    let backup = layout::backup_manifest(id);
    if bucket.get(&backup).await?.is_some() {
        return Ok(());
    }
    let path = layout::manifest(id);
    let bytes = bucket.get(&path).await?.ok_or_else(|| out_of_date(id))?.bytes;
    if Manifest::decode(&bytes, &path)?.version < version {
        return Err(out_of_date(id));
    }
    bucket.put_if_absent(&backup, bytes.into()).await
}

impl Stored {
    /// Fails if the manifest and its backup are both missing or out of date. `least_version` is from a
    /// map that was read before this call.
    ///
    /// Only a database of which neither the map nor the bucket has any trace is new. It has an empty
    /// manifest, of version zero.
    pub async fn load(bucket: &Bucket, id: DatabaseId, least_version: u64) -> Result<Self> {
        let mut found = Self::as_found(bucket, id).await?;
        let mut least_version = least_version;
        if found.manifest.version.max(least_version) == 0 && Self::has_trace(bucket, id).await? {
            // Its first owner may have written all of that since.
            found = Self::as_found(bucket, id).await?;
            least_version = 1;
        }
        if found.manifest.descends_from(least_version) { Ok(found) } else { Err(out_of_date(id)) }
    }

    async fn has_trace(bucket: &Bucket, id: DatabaseId) -> Result<bool> {
        let folder = layout::database(id);
        Ok(!bucket.subfolders(&folder).await?.is_empty()
            && bucket.has_objects(&folder).await?
            && !loose_files::are_all_of(bucket, id).await?)
    }

    /// The newer of the two copies, however old that is, or an empty manifest if there is neither.
    pub async fn as_found(bucket: &Bucket, id: DatabaseId) -> Result<Self> {
        let found = Self::unresolved(bucket, id).await?;
        let manifest = resolve(Arc::unwrap_or_clone(found.manifest), bucket, id).await?;
        Ok(Self { manifest, ..found })
    }

    /// Reads the manifest, with its lists of files left for [`FileSet::resolve`](super::FileSet::resolve).
    pub async fn unresolved(bucket: &Bucket, id: DatabaseId) -> Result<Self> {
        let (primary, backup) = read_both(bucket, id).await?;
        let (primary, version) = primary.unzip();
        let (backup, backup_version) = backup.unzip();
        let (manifest, damage) = match (primary, backup) {
            (Some(Err(newer @ Error::Newer(_))), _) => return Err(newer),
            (Some(Ok(mut manifest)), Some(Ok(backup)))
                if manifest.descends_from(backup.version)
                    || !safeguard::holds(Safeguard::ManifestToken) =>
            {
                manifest.seals.extend(backup.seals_of(&manifest.logs));
                (manifest, None)
            }
            (primary, Some(Ok(backup))) => {
                (backup, Some(primary.and_then(Result::err).unwrap_or_else(|| out_of_date(id))))
            }
            (Some(primary), _) => (primary?, None),
            (None, Some(Err(_))) => return Err(out_of_date(id)),
            (None, None) => Default::default(),
        };
        Ok(Self { manifest: Arc::new(manifest), version, backup_version, damage })
    }

    /// A manifest of at least this version, in one request unless it is damaged.
    pub async fn at_least(bucket: &Bucket, id: DatabaseId, version: u64) -> Result<Arc<Manifest>> {
        match read(bucket, layout::manifest(id)).await? {
            Some((Ok(manifest), _)) if manifest.version >= version => {
                resolve(manifest, bucket, id).await
            }
            None if version == 0 => Ok(Arc::default()),
            _ => Ok(Self::load(bucket, id, version).await?.manifest),
        }
    }

    /// Swaps a new owner's token and log into the manifest. It may be repeated.
    pub async fn claim(
        mut self,
        bucket: &Bucket,
        (owner, source): (Target, Source),
        least_version: u64,
    ) -> Result<Self> {
        let Target { database, token } = owner;
        // One that has been seen cannot turn out never to have been written.
        let least_version = least_version.max(self.manifest.version.min(1));
        let seen = self.manifest.clone();
        if !self.manifest.descends_from(least_version) {
            self = Self::load(bucket, database, least_version).await?;
        }
        loop {
            // The next opening has a later map, and looks for any claim that the manifest has lost.
            let has_gone_back = self.manifest.token < seen.token
                || self.manifest.version < seen.version && self.damage.is_none();
            if has_gone_back && safeguard::holds(Safeguard::ManifestToken) {
                return Err(Error::Stale(format!(
                    "the manifest of database {database} has gone back"
                )));
            }
            if self.manifest.token > token && safeguard::holds(Safeguard::ManifestToken) {
                return Err(superseded(owner));
            }
            let mut next = Manifest::clone(&self.manifest);
            if next.token != token {
                next.add_claim(LogEntry { token, source });
            } else if next.logs.iter().all(|log| log.source.log() != source.log()) {
                // A map that was rolled back has granted this token again.
                return Err(superseded(owner));
            } else if self.damage.is_none() {
                return Ok(self);
            }
            if let Some(damage) = self.damage.take() {
                tracing::warn!(%database, %damage, "restoring a manifest from its backup");
                next.tables
                    .iter_mut()
                    .for_each(|table| table.changes.mark(token.0, TimeRange::ALL));
                // First, or its last owner could go on to delete what this one is about to replay.
                let path = layout::backup_manifest(database);
                let expected = self.backup_version.as_ref();
                let Swap::Done(version) =
                    bucket.swap(&path, expected, next.encode().into()).await?
                else {
                    self = Self::load(bucket, database, least_version).await?;
                    continue;
                };
                self.backup_version = Some(version);
            }
            let path = layout::manifest(database);
            let expected = self.version.as_ref();
            match bucket.swap(&path, expected, next.encode().into()).await {
                Ok(Swap::Done(version)) => {
                    return Ok(Self { manifest: Arc::new(next), version: Some(version), ..self });
                }
                Ok(Swap::Lost(_)) | Err(Error::Stale(_)) => {
                    self = Self::load(bucket, database, least_version).await?
                }
                Err(error) => return Err(error),
            }
        }
    }
}

impl Backup {
    /// Success also proves that no later owner has deleted anything yet, and that no earlier one has served
    /// with a log that ended elsewhere.
    pub async fn write(
        &mut self,
        bucket: &Bucket,
        owner: Target,
        next: Arc<Manifest>,
    ) -> Result<()> {
        let path = layout::backup_manifest(owner.database);
        let body = next.encode();
        // One that this manifest does not descend from, or whose owner's log it does not list, has records that it lacks.
        let is_forebear = |found: Manifest| {
            let agrees = |(token, place)| next.seals.get(&token) == Some(&place);
            let is_listed = next.logs.iter().any(|log| log.token == found.token);
            // A keeper's has no log.
            let is_earlier =
                (is_listed || found.logs.is_empty()) && next.descends_from(found.version);
            found.token == owner.token || is_earlier && found.seals_of(&next.logs).all(agrees)
        };
        loop {
            match bucket.swap(&path, self.version.as_ref(), body.clone().into()).await {
                Ok(Swap::Done(version)) => {
                    *self = Self { manifest: next, version: Some(version) };
                    return Ok(());
                }
                Ok(Swap::Lost(found)) => {
                    match Manifest::decode(&found.bytes, &path).map(is_forebear) {
                        Ok(true) | Err(Error::Corrupt(_)) => self.version = Some(found.version),
                        _ if safeguard::holds(Safeguard::ManifestToken) => {
                            return Err(superseded(owner));
                        }
                        _ => self.version = Some(found.version),
                    }
                }
                Err(Error::Stale(_)) => self.version = None,
                Err(error) => return Err(error),
            }
        }
    }
}

pub(crate) fn out_of_date(id: DatabaseId) -> Error {
    let cause = "it is missing or out of date: restore its newest version";
    Error::Corrupt(cause.into()).in_object(layout::manifest(id))
}

pub(crate) fn superseded(owner: Target) -> Error {
    Error::Stale(format!("a successor has claimed database {}", owner.database))
}
