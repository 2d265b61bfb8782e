//! Checks a bucket against the promises, reading nothing else and writing nothing.

mod backups;
mod files;
mod logs;

use std::{collections::BTreeSet, sync::Arc};

use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectStore, path::Path};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use treering_bucket::{Bucket, FileStore};
use treering_context::{Engines, archive::decode_map};
use treering_core::{DatabaseId, Error, Result, Signal, Tenant, policy::Policy};
use treering_files::{Cache, Files};
use treering_map::{Holding, Map, Placement, archive, layout, policy};

use self::files::Passed;
use crate::{
    cluster::bootstrap::{Evidence, STORE_TIMEOUT},
    copy::is_outside_copy,
    is_sequential,
    manifest::{Manifest, Stored, distrusting_old_indexes, listed_logs},
};

const PARALLEL_DATABASES: u64 = 8;
/// About what the check of one database's files holds, with its part of the cache.
const DATABASE_BYTES: u64 = 64 << 20;
const PARALLEL_SMALL_OBJECTS: usize = 64;
/// A running owner may delete what the manifest in hand lists, and then the check starts over.
/// A check gives up after this many attempts that have left no less to do than an earlier one.
const ATTEMPTS: usize = 3;

/// Fails unless an object's bytes are sound.
pub type Check = fn(&[u8]) -> Result<()>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FsckReport {
    pub generation: u64,
    pub databases: u64,
    pub files: u64,
    pub bytes: u64,
    /// In files, by signal.
    pub records: [u64; 3],
    pub log_slots: u64,
    /// Each names its object. Empty if the bucket is sound.
    pub problems: Vec<String>,
}

impl FsckReport {
    /// Notes damage. A store that does not answer ends the whole check instead.
    fn note<T>(&mut self, result: Result<T>) -> Result<Option<T>> {
        match result {
            Ok(value) => return Ok(Some(value)),
            Err(error @ Error::Unavailable(_)) => return Err(error),
            Err(error) => self.problems.push(error.to_string()),
        }
        Ok(None)
    }

    async fn check_each(&mut self, bucket: &Bucket, folder: &Path, check: Check) -> Result<()> {
        let read = |path: Path| async move {
            let Some(object) = bucket.get(&path).await? else { return Ok(()) };
            check(&object.bytes).map_err(|error| error.in_object(path))
        };
        let paths =
            Vec::from_iter(bucket.list(folder).await?.into_iter().map(|object| object.location));
        let mut checks = stream::iter(paths).map(read).buffered(PARALLEL_SMALL_OBJECTS);
        while let Some(checked) = checks.next().await {
            self.note(checked)?;
        }
        Ok(())
    }

    /// A missing one is no damage: a late record deletes its epoch's, and queries do without.
    async fn check_filters(&mut self, bucket: &Bucket, map: &Map) -> Result<()> {
        let files = &Files::new(FileStore::new(bucket), Cache::new(0), layout::summaries());
        let filters =
            map.epochs.iter().filter_map(|epoch| Some(epoch.summary.as_ref()?.filter.clone()));
        let mut checks = stream::iter(Vec::from_iter(filters))
            .map(|filter| async move { files.verify(&filter).await })
            .buffered(files::PARALLEL_OBJECTS);
        while let Some(checked) = checks.next().await {
            match checked {
                Err(Error::Corrupt(cause)) => {
                    self.problems.push(format!("{cause} (delete it, and it is rebuilt)"));
                }
                Err(Error::Stale(_)) => {}
                checked => checked?,
            }
        }
        Ok(())
    }

    /// Such a file was rightly deleted, but the check is still not complete.
    fn blame_no_replaced_file(&mut self, id: DatabaseId, checked: &Manifest, newest: &Manifest) {
        let listed = BTreeSet::from_iter(newest.needed_files());
        let count = self.problems.len();
        for name in checked.needed_files().filter(|name| !listed.contains(name)) {
            let object = format!("{} ", layout::segments(id).join(name));
            self.problems.retain(|problem| !problem.contains(&object));
        }
        if self.problems.len() < count {
            let cause = "since its files kept being replaced (try again once it takes no writes)";
            self.problems.push(format!("database {id} could not be checked to the end, {cause}"));
        }
    }

    fn merge(&mut self, other: Self) {
        self.databases += other.databases;
        self.files += other.files;
        self.bytes += other.bytes;
        self.records.iter_mut().zip(other.records).for_each(|(sum, other)| *sum += other);
        self.log_slots += other.log_slots;
        self.problems.extend(other.problems);
    }
}

/// Verifies every checksum, that every named object exists,
/// and that every record, in a file or a log, lies in its database's keys and times.
/// `others` are the folders that the cluster does not write itself. With less `memory_bytes` it
/// checks fewer databases at once.
pub async fn fsck(
    store: Arc<dyn ObjectStore>,
    engines: &Engines,
    others: &[(&str, Check)],
    memory_bytes: u64,
) -> Result<FsckReport> {
    let bucket = Bucket::data(store).giving_up_after(STORE_TIMEOUT);
    let no_cluster = || Error::Invalid("there is no map here: check the bucket and prefix".into());
    let evidence = Evidence::gather(&bucket).await?;
    let object = bucket.get(&layout::map()).await?.ok_or_else(no_cluster)?;
    let mut report = FsckReport::default();
    let map = decode_map(&bucket, &object.bytes, None).await;
    let Some(map) = report.note(map)? else { return Ok(report) };
    report.generation = map.generation;
    report.note(evidence.check_for_reading(&bucket, &map).await)?;
    report.check_backup_map(&bucket, &map).await?;

    let built_in: [(Path, Check); 4] = [
        (layout::backups(), |bytes| Map::unframe(bytes).map(drop)),
        (policy::FOLDER.into(), |bytes| policy::decode(bytes).map(drop)),
        (layout::archive(), |bytes| archive::decode(bytes).map(drop)),
        (layout::log_ends(), treering_wal::check_end),
    ];
    for (folder, check) in
        built_in.into_iter().chain(others.iter().map(|check| (check.0.into(), check.1)))
    {
        report.check_each(&bucket, &folder, check).await?;
    }
    report.check_filters(&bucket, &map).await?;

    let id = map.policy.id;
    let volumes = map.volumes().into_iter().map(archive::VolumeId::paths);
    for path in Vec::from_iter(volumes.chain((id.version > 0).then(|| id.paths())).flatten()) {
        if bucket.get(&path).await?.is_none() {
            report.problems.push(format!("object {path} is missing: copy its twin there"));
        }
    }
    let policy =
        report.note(treering_context::policy::fetch(&bucket, id).await)?.unwrap_or_default();

    let at_once = (memory_bytes / DATABASE_BYTES).clamp(1, PARALLEL_DATABASES);
    let cache = Cache::new(at_once * DATABASE_BYTES / 2);
    let checker =
        Checker { map: map.clone(), policy, bucket, engines, cache, replaying: Mutex::default() };
    let databases = map.databases().filter(|database| !is_outside_copy(&map, database.id));
    let mut checks = stream::iter(Vec::from_iter(databases))
        .map(|database| checker.check(database, map.least_version(database.id)))
        .buffered(at_once as usize);
    while let Some(found) = checks.try_next().await? {
        report.merge(found);
    }
    Ok(report)
}

/// Says in which part of the bucket a fault was found.
fn within(part: &str, error: Error) -> Error {
    match error {
        Error::Unavailable(_) => error,
        _ => Error::Corrupt(format!("{part}: {error}")),
    }
}

struct Checker<'a> {
    bucket: Bucket,
    engines: &'a Engines,
    cache: Cache,
    map: Map,
    policy: Policy,
    /// One database at a time, since its tables take as much memory as its owner's.
    replaying: Mutex<()>,
}

impl Checker<'_> {
    async fn check(&self, database: Placement, least_version: u64) -> Result<FsckReport> {
        let mut stored = Stored::load(&self.bucket, database.id, least_version).await;
        let mut attempts = 0;
        let mut passed = Passed::default();
        let mut least_left = u64::MAX;
        loop {
            let mut report = FsckReport { databases: 1, ..FsckReport::default() };
            let Some(found) = report.note(stored)? else {
                report.check_every_list(&self.bucket, database.id).await?;
                return Ok(report);
            };
            report.check_copies(&self.bucket, (database.id, least_version), &found).await?;
            let Stored { manifest, version, damage, .. } = found;
            let cure = |damage| format!("{damage} (its backup will do until it is next opened)");
            match damage {
                Some(damage) => report.problems.push(cure(damage)),
                None if version.is_none() => {}
                None => _ = report.note(listed_logs(&self.bucket, database.id, 0).await)?,
            }
            self.check_manifest(database, &manifest, &mut passed, &mut report).await?;
            report.problems.dedup();
            if report.problems.is_empty() {
                return Ok(report);
            }
            stored = Stored::load(&self.bucket, database.id, least_version).await;
            if stored.as_ref().is_ok_and(|stored| stored.version == version) {
                return Ok(report);
            }
            let newest = stored.as_ref().map_or(&manifest, |stored| &stored.manifest);
            let left = passed.start_over(newest);
            attempts += usize::from(left >= least_left);
            least_left = least_left.min(left);
            if attempts == ATTEMPTS {
                report.blame_no_replaced_file(database.id, &manifest, newest);
                return Ok(report);
            }
        }
    }

    async fn check_manifest(
        &self,
        database @ Placement { id, bounds, holding }: Placement,
        manifest: &Manifest,
        passed: &mut Passed,
        report: &mut FsckReport,
    ) -> Result<()> {
        let files =
            Files::new(FileStore::new(&self.bucket), self.cache.clone(), layout::segments(id));
        // First, because a running owner keeps files for longer than slots.
        let is_owned = !matches!(holding, Holding::Dormant(_));
        let turn = if is_owned { Some(self.replaying.lock().await) } else { None };
        logs::Logs { checker: self, id, bounds, manifest, files: &files }.check(report).await?;
        drop(turn);
        for signal in Signal::ALL {
            let engine = &*self.engines[signal as usize];
            let table = manifest.table(signal);
            // A longer retention does not bring back the labels that a shorter one has deleted.
            let floor = match is_sequential(signal) {
                true => self.map.floor.max(table.changes.removed_below()),
                false => self.map.floor,
            };
            let list = table.files.list();
            let as_read = distrusting_old_indexes(list.clone(), engine, &self.map);
            passed.check((engine, &files), database, (&as_read, floor), report).await?;
            if self.policy.all_terms().any(|terms| !terms.deletions.is_empty()) {
                let gone = |tenant: &Tenant| {
                    self.policy
                        .deleted(tenant, signal, |version| self.map.policy.is_done_in(id, version))
                        .compiled()
                };
                let jobs = report.note(engine.plan_erasure(&files, list, list, &gone).await)?;
                let paths = jobs
                    .iter()
                    .flatten()
                    .filter(|job| job.inputs[0].records > 0)
                    .map(|job| files.path(&job.inputs[0]));
                report
                    .problems
                    .extend(paths.map(|path| format!("object {path} still has deleted records")));
            }
        }
        Ok(())
    }
}
