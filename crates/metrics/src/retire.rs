//! The compaction that moves ended series' labels out of the files that every query and takeover
//! reads, into files that have an end in time, which pruning and retention then treat like any.

use treering_core::{FileMeta, FileWriter, Files, Labels, Phase, Result, tiers};

use crate::{
    codec::{Effort, Value},
    compact::Merge,
    id::Id,
    life::{Mark, Marks, Tick, holds_living},
    samples::Samples,
    segment::{series_in, write::SegmentWriter},
};

/// Living labels are rewritten once one in so many has a mark.
const LIVING_PER_MARK: u64 = 8;
/// See [`Marks::extremes`].
const KEPT_MARKS: u64 = 2;

/// Every file of living labels and of marks, if the job is due.
pub fn plan(list: &[FileMeta], phase: Phase) -> Option<Vec<FileMeta>> {
    let living = list.iter().filter(|file| holds_living(file));
    let marks = list.iter().filter(|file| file.kind == Mark::KIND);
    let series: u64 = living.clone().map(series_in).sum();
    let marked = marks.clone().map(series_in).sum::<u64>().saturating_sub(KEPT_MARKS);
    let is_due = phase == Phase::Closed || marked >= series / LIVING_PER_MARK;
    (is_due && marked > 0 && series > 0).then(|| living.chain(marks).cloned().collect())
}

pub async fn run(
    inputs: &[FileMeta],
    files: &Files,
    out: &FileWriter,
    inline_index_bytes: usize,
) -> Result<Vec<FileMeta>> {
    let marks = Marks::read(files, inputs).await?;
    let writer = |template| SegmentWriter::new(out, template, Effort::Packed, inline_index_bytes);
    let oldest = FileMeta { level: 1, ..tiers::successor(inputs) };
    let sequence = inputs.iter().map(|file| file.sequence).max().unwrap_or(0);
    // A high level keeps the living run out of the merges of small flushes.
    let mut living = writer(FileMeta { kind: Labels::KIND, level: 3, ..oldest.clone() });
    let mut ended = writer(FileMeta { kind: Labels::KIND, sequence, ..oldest.clone() });
    let mut kept = writer(FileMeta { kind: Mark::KIND, ..oldest });

    let mut merge = Merge::<Labels>::open(files, inputs).await?;
    while let Some(samples) = merge.next().await? {
        let (mut still, mut gone) = (Samples::default(), Samples::default());
        for run in samples.runs() {
            // The mark of a series that never had a sample may be earlier than its labels.
            let last_ms = marks.ended_ms.get(&Id::from_format1(run.id));
            let last_ms = last_ms.map(|&ms| Tick::of(ms.max(run.times[0])).last_ms());
            let side = if last_ms.is_some() { &mut gone } else { &mut still };
            for time_ms in
                [marks.first_ms(Id::from_format1(run.id), run.times[0])].into_iter().chain(last_ms)
            {
                side.times.push(time_ms);
                side.values.push(run.values[0].clone());
            }
            side.close(run.id);
        }
        living.push(&still).await?;
        ended.push(&gone).await?;
    }

    let (mut extremes, mut samples) =
        (Vec::from_iter(marks.extremes()).concat(), Samples::default());
    extremes.sort_unstable();
    extremes.dedup();
    for (id, time_ms) in extremes {
        samples.times.push(time_ms);
        samples.values.push(Mark::Ended);
        samples.close(id);
    }
    kept.push(&samples).await?;
    let (living, ended, kept) = futures::try_join!(living.finish(), ended.finish(), kept.finish())?;
    Ok([living, ended, kept].concat())
}
