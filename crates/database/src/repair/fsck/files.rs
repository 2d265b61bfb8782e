//! Checks a database's files, which a running owner may replace faster than all can be read.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use treering_core::{FileMeta, Result, Timestamp};
use treering_engine::Engine;
use treering_files::Files;
use treering_map::Placement;

use super::{FsckReport, within};
use crate::manifest::Manifest;

pub(super) const PARALLEL_OBJECTS: usize = 8;

/// The files that have passed their checksums, with their records if they have been decoded apart.
/// A check that starts over does not do that again.
#[derive(Default)]
pub(super) struct Passed {
    files: BTreeMap<String, Option<u64>>,
    /// Every signal's files are then decoded apart, so that the progress is kept.
    is_repeated: bool,
}

impl Passed {
    /// Returns the bytes that are left to decode.
    pub fn start_over(&mut self, manifest: &Manifest) -> u64 {
        self.is_repeated = true;
        let is_due = |file: &&FileMeta| self.files.get(&file.name).is_none_or(Option::is_none);
        manifest.files().filter(is_due).map(|file| file.size).sum()
    }

    pub async fn check(
        &mut self,
        (engine, files): (&dyn Engine, &Files),
        Placement { id, bounds, .. }: Placement,
        (list, floor): (&[FileMeta], Timestamp),
        report: &mut FsckReport,
    ) -> Result<()> {
        let signal = engine.signal();
        let problems = report.problems.len();
        // The newest are the first to be replaced.
        let mut stored = Vec::from_iter((0..list.len()).filter(|&index| list[index].size > 0));
        stored.sort_by_key(|&index| std::cmp::Reverse((list[index].sequence, index)));
        let due =
            stored.iter().copied().filter(|&index| !self.files.contains_key(&list[index].name));
        let mut checks = stream::iter(Vec::from_iter(due))
            .map(|index| async move { (index, files.verify(&list[index]).await) })
            .buffered(PARALLEL_OBJECTS);
        while let Some((index, checked)) = checks.next().await {
            self.files.extend(report.note(checked)?.map(|()| (list[index].name.clone(), None)));
        }
        report.files += list.len() as u64;
        report.bytes += list.iter().map(|file| file.size).sum::<u64>();
        if report.problems.len() > problems {
            return Ok(());
        }

        let name = |error| within(&format!("{} of database {id}", signal.as_str()), error);
        if !(self.is_repeated || engine.verifies_apart()) {
            let records = engine.verify_at(files, list, bounds, floor).await.map_err(name);
            report.records[signal as usize] += report.note(records)?.unwrap_or(0);
            return Ok(());
        }
        for index in stored {
            let records = self.files.entry(list[index].name.clone()).or_default();
            if records.is_none() {
                let counted = engine.verify_one(files, (&list[index], list), bounds, floor).await;
                *records = report.note(counted.map_err(name))?;
            }
            report.records[signal as usize] += records.unwrap_or(0);
        }
        Ok(())
    }
}
