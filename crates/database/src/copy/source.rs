//! Reading and checking the source of a copy. Nothing here changes what the target's map names,
//! unless that is damaged.

use bytes::Bytes;
use object_store::path::Path;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use treering_bucket::Bucket;
use treering_context::archive::read_either;
use treering_core::{DatabaseId, Error, FileMeta, Result, policy::Policy};
use treering_map::{Map, Token, archive, layout, policy, version::UNVERSIONED};
use xxhash_rust::xxh3::xxh3_64;

use super::{AT_ONCE, Copied, Objects, OtherObjects, Target, each, is_unused_copy, moment, round};
use crate::manifest::{Manifest, Stored, check_base};

pub(super) struct Copier<'a> {
    from: &'a Bucket,
    to: &'a Target,
    turns: Semaphore,
    copied: Mutex<Copied>,
    /// Each names an object of the source.
    damage: Mutex<Vec<String>>,
}

impl<'a> Copier<'a> {
    pub fn new(from: &'a Bucket, to: &'a Target, damage: Vec<String>) -> Self {
        let turns = Semaphore::new(AT_ONCE);
        let damage = Mutex::new(damage);
        Self { from, to, turns, copied: Mutex::default(), damage }
    }

    /// What it has copied, and the damage that it has met.
    pub fn finish(self) -> (Copied, Vec<String>) {
        (self.copied.into_inner(), self.damage.into_inner())
    }

    /// Copies the policy and the volumes of the archive that `map` names. Returns the former, and all their paths.
    ///
    /// The copy's own map names no volume, but the source can be repaired from them.
    pub async fn twins(&self, map: &Map) -> Result<(Policy, Vec<Path>)> {
        let mut paths = Vec::new();
        for volume in map.volumes() {
            self.twin(volume.paths(), |bytes| {
                archive::decode(bytes).map(|_| bytes.to_vec().into())
            })
            .await?;
            paths.extend(volume.paths());
        }
        let id = map.policy.id;
        if id.version == 0 {
            return Ok((Policy::default(), paths));
        }
        paths.extend(id.paths());
        let checked = |bytes: &[u8]| policy::decode(bytes).map(|_| bytes.to_vec().into());
        Ok((policy::decode(&self.twin(id.paths(), checked).await?)?, paths))
    }

    /// Copies an object that never changes and is stored twice. Either copy gives both.
    async fn twin(&self, paths: [Path; 2], checked: fn(&[u8]) -> Result<Bytes>) -> Result<Bytes> {
        let bytes = read_either(self.from, paths.clone(), checked).await?;
        for path in &paths {
            if !self.to.has_file(path, 0, |found| found == bytes).await? {
                self.to.put_file(path, 0, bytes.clone()).await?;
            }
        }
        Ok(bytes)
    }

    /// The objects to write first, and then the marks that say that those exist.
    pub async fn small_objects(
        &self,
        map: &Map,
        others: &OtherObjects<'_>,
    ) -> Result<[Objects; 2]> {
        let [mut objects, mut marks] = <[Objects; 2]>::default();
        let folders = Vec::from_iter(others.folders.iter().map(|&folder| Path::from(folder)));
        let copied = folders.iter().flat_map(|folder| self.to.paths_in(folder));
        let paths = copied.chain([layout::upgrade_marker()]).collect();
        let mut all = moment::read(self.from, &folders, others, paths).await?;
        if is_unused_copy(map) {
            let unfinished = round::unfinished(self.from, map).await?.into_iter();
            let is_other = |path: &Path| folders.iter().any(|folder| path.prefix_matches(folder));
            let unfinished = unfinished.filter(|(path, _)| is_other(path));
            all.extend(unfinished.map(|(path, bytes)| (path, Some(bytes))));
        }
        for (path, found) in all {
            let check = others.checks.iter().find(|checker| path.prefix_matches(&checker.0.into()));
            match (found, check.map(|checker| checker.1)) {
                (Some(found), Some(check)) => match check(&found) {
                    Ok(()) => objects.push((path, found)),
                    Err(error) => self.damage.lock().push(as_damage(error.in_object(path))?),
                },
                (None, Some(check)) => {
                    if self
                        .to
                        .bucket
                        .get(&path)
                        .await?
                        .is_some_and(|object| check(&object.bytes).is_ok())
                    {
                        let cure = "put it back from the target, or delete it there too";
                        self.damage.lock().push(format!("object {path} is missing: {cure}"));
                    }
                }
                (found, None) => marks.extend(found.map(|found| (path, found))),
            }
        }
        Ok([objects, marks])
    }

    /// Copies a database's sound files, and returns its manifest for the target, unless that is lost.
    pub async fn database(&self, id: DatabaseId, map: &Map) -> Result<Option<Manifest>> {
        // One that has been copied cannot turn out never to have been written.
        let copied = self.to.earlier.as_ref().map_or(0, |earlier| earlier.least_version(id).min(1));
        let mut least_version = map.least_version(id);
        let mut failed = None;
        loop {
            let (manifest, damage) =
                match Stored::load(self.from, id, least_version.max(copied)).await {
                    Ok(found) => (Some(found.manifest.clone()), self.files(id, found).await?),
                    Err(error) => (None, vec![as_damage(error)?]),
                };
            // A compaction may have replaced a file meanwhile, or the epoch may have expired.
            if !damage.is_empty() {
                let map = read_map(self.from).await?;
                let version = manifest.as_ref().map(|manifest| manifest.version);
                if map.holding(id).is_none() {
                    return Ok(None);
                }
                least_version = map.least_version(id);
                if failed.replace(version) != Some(version) {
                    continue;
                }
            }
            self.damage.lock().extend(damage);
            return Ok(manifest.map(|manifest| self.without_logs(Manifest::clone(&manifest))));
        }
    }

    /// An open database's copy also gives up its version and its claim. Otherwise, if it were put
    /// back, the source would take it for the last manifest of an owner that had flushed everything.
    fn without_logs(&self, mut manifest: Manifest) -> Manifest {
        if manifest.logs.is_empty() {
            return manifest;
        }
        self.copied.lock().open_databases += 1;
        // Rules must not withdraw what they have recorded from the records in those logs.
        manifest.tables.iter_mut().for_each(|table| table.changes.mark_loss());
        manifest.least_generation = 0;
        manifest.skipped.clear();
        Manifest { version: 1, token: Token::default(), logs: Vec::new(), ..manifest }
    }

    /// Returns the damage that it meets.
    async fn files(&self, id: DatabaseId, stored: Stored) -> Result<Vec<String>> {
        let Stored { manifest, damage, .. } = stored;
        let folder = layout::segments(id);
        // An open database's backup manifest may lack files that the target has already.
        let damage = damage.filter(|_| !manifest.logs.is_empty());
        let damage = damage.into_iter().chain(manifest.gaps().map(|gap| gap.error()));
        let mut damage = Vec::from_iter(damage.map(|error| error.to_string()));
        let path = |name: &String| folder.clone().join(name.as_str());
        for set in manifest.sets() {
            let copy = async |file: &FileMeta| {
                let path = path(&file.name);
                let is_sound = |bytes: &[u8]| xxh3_64(bytes) == file.checksum;
                let read = async {
                    let differs = Error::Corrupt("it differs from its manifest entry".into());
                    let bytes = self.from.download(&path, None).await?;
                    is_sound(&bytes).then_some(bytes).ok_or_else(|| differs.in_object(&path))
                };
                self.file(&path, file.checksum, is_sound, read).await
            };
            let files = set.list().iter().filter(|file| file.size > 0);
            damage.extend(each(files, copy).await?.into_iter().flatten());

            let [first, second] = set.base_names() else { continue };
            let copies = [first, second].map(path);
            for path in &copies {
                let checked = |bytes: &[u8]| check_base(bytes).map(|()| bytes.to_vec().into());
                let read = read_either(self.from, copies.clone(), checked);
                damage.extend(self.file(path, 0, |bytes| check_base(bytes).is_ok(), read).await?);
            }
        }
        Ok(damage)
    }

    /// Does `read` only if the target has no sound copy. Returns the damage if that fails too.
    async fn file(
        &self,
        path: &Path,
        checksum: u64,
        is_sound: impl Fn(&[u8]) -> bool,
        read: impl Future<Output = Result<Bytes>>,
    ) -> Result<Option<String>> {
        let _turn = self.turns.acquire().await;
        if self.to.has_file(path, checksum, is_sound).await? {
            return Ok(None);
        }
        let bytes = match read.await {
            Ok(bytes) => bytes,
            Err(error) => return as_damage(error).map(Some),
        };
        self.to.put_file(path, checksum, bytes.clone()).await?;
        let mut copied = self.copied.lock();
        copied.new_files += 1;
        copied.new_bytes += bytes.len() as u64;
        Ok(None)
    }
}

/// Any other error ends the run.
fn as_damage(error: Error) -> Result<String> {
    match error {
        Error::Corrupt(cause) | Error::Stale(cause) => Ok(cause),
        other => Err(other),
    }
}

pub(super) async fn read_map(bucket: &Bucket) -> Result<Map> {
    let none = || Error::Invalid("the source has no map: check the bucket and prefix".into());
    let (_, map) = round::read_map(bucket).await?.ok_or_else(none)?;
    let old = || Error::Invalid("the source is from before 0.5.0: upgrade it first".into());
    (map.version() > UNVERSIONED).then_some(map).ok_or_else(old)
}
