//! Checks for the second copies, whose loss no query shows.

use treering_bucket::Bucket;
use treering_core::{DatabaseId, Result};
use treering_map::{Map, Token, layout};

use super::FsckReport;
use crate::manifest::Stored;

/// A map learns a version only once a backup has it, but format 1 had no backups.
fn has_been_backed_up(least_version: u64) -> bool {
    least_version >= Token(1).first_version()
}

impl FsckReport {
    /// No database is opened before a backup map has its epoch.
    pub(super) async fn check_backup_map(&mut self, bucket: &Bucket, map: &Map) -> Result<()> {
        let folder = layout::backups();
        let is_due =
            map.databases().any(|database| has_been_backed_up(map.least_version(database.id)));
        if is_due && bucket.list(&folder).await?.is_empty() {
            let cure = "a running cluster writes one within an hour, or when a node joins";
            self.problems.push(format!("folder {folder} has no backup map ({cure})"));
        }
        Ok(())
    }

    /// A manifest that does not load names only the first list whose base is lost.
    pub(super) async fn check_every_list(&mut self, bucket: &Bucket, id: DatabaseId) -> Result<()> {
        let Ok(stored) = Stored::unresolved(bucket, id).await else { return Ok(()) };
        for mut set in Vec::from_iter(stored.manifest.sets().cloned()) {
            self.note(set.resolve(bucket, &layout::segments(id)).await)?;
        }
        self.problems.sort();
        self.problems.dedup();
        Ok(())
    }

    pub(super) async fn check_copies(
        &mut self,
        bucket: &Bucket,
        (id, least_version): (DatabaseId, u64),
        stored: &Stored,
    ) -> Result<()> {
        if stored.backup_version.is_none() && has_been_backed_up(least_version) {
            let backup = layout::backup_manifest(id);
            self.problems.push(format!("object {backup} is missing (copy its manifest to it)"));
        }
        let folder = layout::segments(id);
        for set in stored.manifest.sets() {
            self.note(set.check_base(bucket, &folder).await)?;
        }
        Ok(())
    }
}
