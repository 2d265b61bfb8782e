//! What retention does to a list of files whose segments and indexes are merged independently.

use itertools::Itertools;
use treering_core::{FileMeta, TimeRange, Timestamp};
use treering_engine::Job;

use crate::{
    engine::JobDetail,
    index::{is_spare, last_sequence, tombstone, with_spares},
    summary::{INDEX, Summary, has_spans},
};

/// The jobs that rewrite each file that has both expired spans and others.
pub(crate) fn plan(list: &[FileMeta], floor: Timestamp) -> Vec<Job> {
    let mixed = list.iter().filter(|file| file.time.start < floor && floor < file.time.end);
    let (indexes, of_spans): (Vec<_>, Vec<_>) = mixed.partition(|file| !has_spans(file));
    let job = |inputs| JobDetail::deleting(floor, Default::default()).of(inputs);
    if !of_spans.is_empty() {
        return of_spans.into_iter().map(|file| job(with_spares(&[file], list))).collect();
    }
    if let Some(job) = crate::hours::plan_deletion(list) {
        return vec![job];
    }
    // Only now, since an index must cover the time of its spans for as long as they are stored.
    let indexes =
        indexes.into_iter().filter(|file| file.kind == INDEX && file.size > 0 && !is_spare(file));
    let runs = indexes.sorted_by_key(|file| file.sequence).chunk_by(|file| file.sequence);
    runs.into_iter().map(|(_, run)| job(run.cloned().collect())).collect()
}

/// The files that end above the floor. Expired spans show again if it falls, so an index whose spans
/// stay in a later segment leaves a tombstone for as long.
pub(crate) fn expire(list: &[FileMeta], floor: Timestamp) -> Vec<FileMeta> {
    let indexes = || list.iter().filter(|file| file.kind == INDEX && !is_spare(file));
    let outlived = |index: &FileMeta| {
        let next = indexes()
            .map(|other| other.sequence)
            .filter(|&sequence| sequence > index.sequence)
            .min();
        // It reaches past the next if it was merged before that was made.
        let last = last_sequence(index);
        let has_its_spans = |file: &&FileMeta| {
            (has_spans(file) && file.level > 0 && file.time.overlaps(index.time))
                && (file.sequence <= last || next.is_none_or(|next| file.sequence < next))
                && Summary::decode(file)
                    .is_ok_and(|summary| summary.last_sequence >= index.sequence)
        };
        let left = tombstone(index)?;
        let end = list.iter().filter(has_its_spans).map(|file| file.time.end).max()?;
        (end > floor).then(|| FileMeta { time: TimeRange::new(index.time.start, end), ..left })
    };
    let kept =
        |file: &FileMeta| if file.time.end > floor { Some(file.clone()) } else { outlived(file) };
    list.iter().filter_map(kept).collect()
}
