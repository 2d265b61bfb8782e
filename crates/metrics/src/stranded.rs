//! Mends samples that lie outside the life which their series' labels and marks give.
//!
//! Heirs of releases up to 0.6.0 could store such samples, and queries pass over them. Their labels are
//! there, so it is enough to write those again with a longer life, as a restored gap does.

use std::{fmt::Display, slice};

use foldhash::HashSet;
use treering_core::{Error, FileMeta, Labels, Result, TimeRange, Timestamp};
use treering_engine::Bounds;
use treering_files::{FileWriter, Files};

use crate::{
    codec::{Effort, Value},
    engine::LIVE_INLINE_INDEX_BYTES,
    histogram::Flat,
    id::Id,
    life::Tick,
    samples::{Millis, Run},
    segment::{Merge, write::SegmentWriter},
    stored::holds_samples,
    verify::{Lives, Verdict},
};

pub fn advise(path: &impl Display) -> Error {
    Error::Corrupt(format!(
        "object {path} has samples that queries pass over, as releases up to 0.6.0 could leave them; \
         run `treering accept-loss {path}`, which brings them back and gives up nothing"
    ))
}

/// Writes the labels of the series that have such samples in `file`. Other files probably have more of
/// them, so each is given the times of all samples in `list`.
pub async fn mend(
    files: &Files,
    (file, list): (&FileMeta, &[FileMeta]),
    (bounds, floor): (Bounds, Timestamp),
    out: &FileWriter,
) -> Result<Vec<FileMeta>> {
    if !holds_samples(file) {
        return Ok(Vec::new());
    }
    let lives = Lives::read(files, list, bounds, floor).await?;
    let stranded = match f64::holds(file) {
        true => stranded_in::<f64>(files, file, &lives).await?,
        false => stranded_in::<Flat>(files, file, &lives).await?,
    };
    if stranded.is_empty() {
        return Ok(Vec::new());
    }
    let times = list.iter().filter(|file| holds_samples(file)).map(|file| file.time);
    let Millis { first, last } = Millis::within(times.fold(file.time, TimeRange::hull));
    let template = FileMeta { sequence: file.sequence, ..FileMeta::default() };
    let mut writer = SegmentWriter::new(out, &template, Effort::Quick, LIVE_INLINE_INDEX_BYTES);
    let mut labels = Merge::<Labels>::open(files, list).await?;
    while let Some(Run { id, values, .. }) = labels.next().await? {
        if stranded.contains(&id) {
            let life = [first, Tick::of(last).last_ms()];
            writer.push(id, &life, &[values[0].clone(), values[0].clone()]);
            writer.pause().await?;
        }
    }
    writer.finish().await
}

async fn stranded_in<V: Value>(
    files: &Files,
    file: &FileMeta,
    lives: &Lives,
) -> Result<HashSet<Id>> {
    let mut found = HashSet::default();
    let mut samples = Merge::<V>::open(files, slice::from_ref(file)).await?;
    while let Some(Run { id, times, .. }) = samples.next().await? {
        found.extend((lives.judge(id, times) == Verdict::Stranded).then_some(id));
    }
    Ok(found)
}
