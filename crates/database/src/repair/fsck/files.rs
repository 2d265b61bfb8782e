//! Checks a database's files, which a running owner may replace faster than all can be read.

use std::{collections::BTreeMap, slice};

use futures::{StreamExt, stream};
use treering_core::{Engine, FileMeta, Files, Result, Timestamp};
use treering_map::Placement;

use super::{FsckReport, within};

const PARALLEL_OBJECTS: usize = 8;

/// The files that have passed their checksums, with their records if they have been decoded apart.
/// A check that starts over does not do that again.
#[derive(Default)]
pub(super) struct Passed(BTreeMap<String, Option<u64>>);

impl Passed {
    pub async fn check(
        &mut self,
        (engine, files): (&dyn Engine, &Files),
        Placement { id, bounds, .. }: Placement,
        (list, floor): (&[FileMeta], Timestamp),
        report: &mut FsckReport,
    ) -> Result<()> {
        let (signal, problems) = (engine.signal(), report.problems.len());
        // The newest are the first to be replaced.
        let mut stored = Vec::from_iter((0..list.len()).filter(|&index| list[index].size > 0));
        stored.sort_by_key(|&index| std::cmp::Reverse((list[index].sequence, index)));
        let due = stored.iter().copied().filter(|&index| !self.0.contains_key(&list[index].name));
        let mut checks = stream::iter(Vec::from_iter(due))
            .map(|index| async move { (index, files.verify(&list[index]).await) })
            .buffered(PARALLEL_OBJECTS);
        while let Some((index, checked)) = checks.next().await {
            self.0.extend(report.note(checked)?.map(|()| (list[index].name.clone(), None)));
        }
        report.files += list.len() as u64;
        report.bytes += list.iter().map(|file| file.size).sum::<u64>();
        if report.problems.len() > problems {
            return Ok(());
        }

        let name = |error| within(&format!("{} of database {id}", signal.as_str()), error);
        if !engine.verifies_apart() {
            let records = engine.verify_at(files, list, bounds, floor).await.map_err(name);
            report.records[signal as usize] += report.note(records)?.unwrap_or(0);
            return Ok(());
        }
        for index in stored {
            let records = self.0.entry(list[index].name.clone()).or_default();
            if records.is_none() {
                let counted = engine.verify(files, slice::from_ref(&list[index]), bounds).await;
                *records = report.note(counted.map_err(name))?;
            }
            report.records[signal as usize] += records.unwrap_or(0);
        }
        Ok(())
    }
}
