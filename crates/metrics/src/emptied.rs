//! Takes the labels of a series out of the bucket once a deletion has left it no sample.
//!
//! A table and its followers store a series' labels only once, so those of a living series must stay.
//! The table therefore ends the series first. Its labels are retired like any others, and are dropped
//! only from a file of ended series, whose ids can get no further sample.

use treering_core::{FileMeta, KeySet, Result, TimeRange};
use treering_engine::{ErasedOf, Phase};
use treering_files::Files;

use crate::{
    erasure::ErasedSeries,
    histogram::Flat,
    id::Id,
    life::{Marks, holds_ended, holds_living},
    read::find_stored,
    retire,
    samples::Millis,
    segment::Segment,
    stored::{holds_orphans, holds_samples},
};

const FILES_AT_ONCE: usize = 16;

pub enum Step {
    /// The inputs of [`retire::run`].
    Retire(Vec<FileMeta>),
    /// A file of ended series, and those that it is to lose.
    Forget(FileMeta, Vec<Id>),
}

/// What is to be done next. Series that have not been ended are left alone.
pub async fn plan(files: &Files, list: &[FileMeta], deleted: &ErasedOf<'_>) -> Result<Vec<Step>> {
    if let Some(inputs) = retire::plan(list, Phase::Closed) {
        let marks = Marks::read(files, list).await?;
        if living(files, list, deleted).await?.iter().any(|id| marks.ended_ms.contains_key(id)) {
            return Ok(vec![Step::Retire(inputs)]);
        }
    }
    let mut by_file = Vec::new();
    for file in list.iter().filter(|file| holds_ended(file)) {
        by_file.push((file, matching(files, std::slice::from_ref(file), deleted).await?));
    }
    let all = by_file.iter().flat_map(|(_, ids)| ids).copied().collect();
    let emptied = without_samples(files, list, all).await?;
    let steps = by_file.into_iter().filter_map(|(file, mut ids)| {
        ids.retain(|id| emptied.binary_search(id).is_ok());
        (!ids.is_empty()).then(|| Step::Forget(file.clone(), ids))
    });
    Ok(steps.collect())
}

/// The series in files of living ones that a deletion matches and that have no sample in a file, rising.
pub async fn living(files: &Files, list: &[FileMeta], deleted: &ErasedOf<'_>) -> Result<Vec<Id>> {
    let labels = Vec::from_iter(list.iter().filter(|file| holds_living(file)).cloned());
    without_samples(files, list, matching(files, &labels, deleted).await?).await
}

async fn matching(files: &Files, labels: &[FileMeta], deleted: &ErasedOf<'_>) -> Result<Vec<Id>> {
    Ok(ErasedSeries::find(files, labels, TimeRange::ALL, deleted).await?.ids())
}

/// Returns them rising.
async fn without_samples(files: &Files, list: &[FileMeta], ids: Vec<Id>) -> Result<Vec<Id>> {
    let mut ids = absent_from(files, list.iter().filter(|file| holds_samples(file)), ids).await?;
    // Readers may join orphans to a series by its ordinal.
    let orphaned = ids.iter().map(|id| id.orphaned()).collect();
    let absent =
        absent_from(files, list.iter().filter(|file| holds_orphans(file)), orphaned).await?;
    ids.retain(|id| absent.binary_search(&id.orphaned()).is_ok());
    Ok(ids)
}

async fn absent_from(
    files: &Files,
    samples: impl Iterator<Item = &FileMeta>,
    mut ids: Vec<Id>,
) -> Result<Vec<Id>> {
    ids.sort_unstable();
    ids.dedup();
    let all = KeySet::all();
    for some in Vec::from_iter(samples).chunks(FILES_AT_ONCE) {
        if ids.is_empty() {
            break;
        }
        let mut present = vec![false; ids.len()];
        let floats = Segment::open_all::<f64>(files, some.iter().copied(), &all).await?;
        find_stored::<f64>(&floats, &ids, Millis::ALL, &mut present).await?;
        let histograms = Segment::open_all::<Flat>(files, some.iter().copied(), &all).await?;
        find_stored::<Flat>(&histograms, &ids, Millis::ALL, &mut present).await?;
        let mut present = present.into_iter();
        ids.retain(|_| present.next() == Some(false));
    }
    Ok(ids)
}
