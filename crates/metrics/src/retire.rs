//! The compaction that moves ended series' labels out of the files that every query and takeover
//! reads, into files that have an end in time, which pruning and retention then treat like any.

use treering_core::{FileMeta, Labels, Result};
use treering_engine::{Phase, tiers};
use treering_files::{FileWriter, Files};

use crate::{
    codec::{Effort, Value},
    life::{Mark, Marks, Tick, by_series, holds_living, is_cut_off},
    samples::Run,
    segment::{Merge, notes, write::SegmentWriter},
};

/// Living labels are rewritten once one in so many has a mark.
const LIVING_PER_MARK: u64 = 8;
/// The level of a file of the marks that a job found no labels for, or kept for good.
const KEPT_LEVEL: u8 = 100;

pub fn holds_pending_marks(file: &FileMeta) -> bool {
    Mark::holds(file) && file.level != KEPT_LEVEL && !is_cut_off(file)
}

/// Every file of living labels and of marks, if the job is due.
pub fn plan(list: &[FileMeta], phase: Phase) -> Option<Vec<FileMeta>> {
    // A mark that is missing for now may say that a series began earlier than its labels do.
    if list.iter().any(|file| Mark::holds(file) && file.size == 0 && !is_cut_off(file)) {
        return None;
    }
    let sound = list.iter().filter(|file| file.size > 0 && !is_cut_off(file));
    let living = sound.clone().filter(|file| holds_living(file));
    let marks = sound.filter(|file| Mark::holds(file));
    let series: u64 = living.clone().map(|file| notes(file).series).sum();
    let pending = marks.clone().filter(|file| holds_pending_marks(file));
    let marked: u64 = pending.map(|file| notes(file).series).sum();
    let is_due = phase == Phase::Closed || marked >= series / LIVING_PER_MARK;
    (is_due && marked > 0 && series > 0).then(|| living.chain(marks).cloned().collect())
}

pub async fn run(
    inputs: &[FileMeta],
    files: &Files,
    out: &FileWriter,
    inline_index_bytes: usize,
) -> Result<Vec<FileMeta>> {
    let mut marks = Marks::read(files, inputs).await?;
    let extremes = marks.extremes().into_iter().flatten();
    let oldest = FileMeta { level: 1, ..tiers::successor(inputs) };
    let sequence = inputs.iter().map(|file| file.sequence).max().unwrap_or(0);
    let writer = |template| SegmentWriter::new(out, &template, Effort::Packed, inline_index_bytes);
    // A high level keeps the living run out of the merges of small flushes.
    let mut living = writer(FileMeta { level: 3, ..oldest.clone() });
    let mut ended = writer(FileMeta { sequence, ..oldest.clone() });

    let mut merge = Merge::<Labels>::open(files, inputs).await?;
    while let Some(Run { id, times, values }) = merge.next().await? {
        let first_ms = marks.first_ms(id, times[0]);
        let labels = &values[0];
        marks.began_ms.remove(&id);
        if let Some(last_ms) = marks.ended_ms.remove(&id) {
            // The mark of a series that never had a sample may be earlier than its labels.
            let last_ms = Tick::of(last_ms.max(times[0])).last_ms();
            ended.push(id, &[first_ms, last_ms], &[labels.clone(), labels.clone()]);
            ended.pause().await?;
        } else {
            living.push(id, &[first_ms], &values[..1]);
            living.pause().await?;
        }
    }

    // The labels of the marks that are left may be in a file that is missing for now.
    let ends = marks.ended_ms.into_iter().chain(extremes).map(|(id, ms)| (id, ms, Mark::Ended));
    let starts = marks.began_ms.into_iter().map(|(id, ms)| (id, ms, Mark::Began));
    let mut left: Vec<_> = starts.chain(ends).collect();
    left.sort_unstable_by_key(|&(id, time_ms, _)| (id, time_ms));
    left.dedup();
    let template = FileMeta { level: KEPT_LEVEL, ..oldest };
    let mut kept = SegmentWriter::new(out, &template, Effort::Packed, inline_index_bytes);
    by_series(&left).for_each(|(id, times, marks)| kept.push(id, &times, &marks));
    let (living, ended, kept) = futures::try_join!(living.finish(), ended.finish(), kept.finish())?;
    Ok([living, ended, kept].concat())
}
