//! The check of a whole bucket: the cluster's objects, and those of gateways and rules.

use std::sync::Arc;

use object_store::ObjectStore;
use treering_context::Engines;
use treering_core::Result;
use treering_database::{FsckReport, repair::Check};
use treering_ingest::{SPELLINGS_FOLDER, check_spellings};
use treering_rules::{GROUPS_FOLDER, check_groups, missing_groups};

pub const CHECKS: [(&str, Check); 2] =
    [(GROUPS_FOLDER, check_groups), (SPELLINGS_FOLDER, check_spellings)];

pub async fn run(
    store: Arc<dyn ObjectStore>,
    engines: &Engines,
    memory_bytes: u64,
) -> Result<FsckReport> {
    let mut report = treering_database::fsck(store.clone(), engines, &CHECKS, memory_bytes).await?;
    report.problems.extend(missing_groups(store).await?);
    Ok(report)
}
