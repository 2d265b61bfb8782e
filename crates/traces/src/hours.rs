//! Files that sum the counts of a quarter of a day's segments by the hour.
//!
//! Each names its segments by a hash, and is of no use once they are others. So it never changes an
//! answer, and losing it costs only time. See journal/span-summaries.md.

use std::collections::BTreeMap;

use itertools::Itertools;
use treering_columns::{Effort, Encoder};
use treering_core::{
    FileBuilder, FileMeta, KeyRange, Result, TimeRange, Timestamp, budget::give_way,
};
use treering_engine::{Job, Phase};
use treering_files::{FileWriter, Files};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    engine::JobDetail,
    minutes::{Minutes, last_of},
    segment::counts::CountsWriter,
    summary::{Counts, FLUSHED, HOURS, SEGMENT, Summary, is_loss, key_hull},
};

const PERIOD_MINUTES: i64 = 6 * 60;
/// Fewer are as quick to read as their sum.
const LEAST_SEGMENTS: usize = 4;

/// The last minute of the period that has a time.
fn period_of(time: Timestamp) -> i64 {
    last_of(PERIOD_MINUTES, time.minute())
}

fn minutes_of(period: i64) -> Minutes {
    Minutes::from_to(period - PERIOD_MINUTES + 1, period)
}

/// The files of a kind that may have spans in a period.
fn touching(list: &[FileMeta], kind: u8, period: i64) -> impl Iterator<Item = &FileMeta> {
    let minutes = minutes_of(period);
    list.iter().filter(move |file| {
        let file_minutes = || Summary::decode(file).ok()?.counts.minutes;
        (file.kind == kind && minutes.times().any(|time| time.overlaps(file.time)))
            && file_minutes().is_some_and(|covered| !covered.intersect(&minutes).is_empty())
    })
}

fn tag_of<'a>(segments: impl Iterator<Item = &'a FileMeta>) -> u64 {
    segments.map(|file| xxh3_64(file.name.as_bytes())).fold(0, u64::wrapping_add)
}

/// The counts of a file of hours, if they are those of the segments that `list` has.
pub(crate) fn current(list: &[FileMeta], file: &FileMeta) -> Option<Counts> {
    let tag = tag_of(touching(list, SEGMENT, period_of(file.time.start)));
    Some(Summary::decode(file).ok()?.counts).filter(|counts| counts.tag == tag)
}

/// Deletes the files of hours whose segments have changed.
pub(crate) fn plan_deletion(list: &[FileMeta]) -> Option<Job> {
    let stale = list.iter().filter(|file| file.kind == HOURS && current(list, file).is_none());
    Some(stale.cloned().collect_vec()).filter(|stale| !stale.is_empty()).map(JobDetail::dropping)
}

/// Sums each period that has ended, and has no file of its present segments.
pub(crate) fn plan(list: &[FileMeta], phase: Phase) -> Vec<Job> {
    let mut periods = BTreeMap::<_, (usize, Vec<FileMeta>)>::new();
    for file in list {
        let (segments, sums) = periods.entry(period_of(file.time.end.plus_nanos(-1))).or_default();
        *segments += usize::from(file.kind == SEGMENT);
        sums.extend((file.kind == HOURS).then(|| file.clone()));
    }
    let newest = periods.keys().next_back().copied().filter(|_| phase == Phase::Live);
    let jobs = periods.into_iter().filter_map(|(period, (segments, sums))| {
        let is_due = segments >= LEAST_SEGMENTS && Some(period) != newest;
        if matches!(&sums[..], [only] if current(list, only).is_some()) {
            None
        } else if is_due
            && touching(list, FLUSHED, period).next().is_none()
            && let segments = touching(list, SEGMENT, period).cloned().collect_vec()
            && !segments.is_empty()
        {
            Some(JobDetail::summing(period, segments).of(sums))
        } else {
            (!sums.is_empty()).then(|| JobDetail::dropping(sums))
        }
    });
    jobs.collect()
}

pub(crate) async fn write(
    files: &Files,
    segments: &[FileMeta],
    period: i64,
    out: &FileWriter,
) -> Result<FileMeta> {
    let minutes = minutes_of(period);
    let mut by_tenant = BTreeMap::<_, Vec<_>>::new();
    for file in segments {
        for (key, [head, _, by_duration]) in Summary::of(files, file)?.counts.tenants {
            by_tenant.entry(key).or_default().push((file, [head, by_duration]));
        }
    }
    let mut file = FileBuilder::default();
    let mut tenants = Vec::new();
    for (key, parts) in by_tenant {
        let mut sum = CountsWriter::new(false, files.workspace());
        let added = async {
            for (file, extents) in parts {
                let stored = files.blocks(file, &extents).await?;
                sum.add_by_hour([&stored[0], &stored[1]], &minutes)?;
                give_way().await;
            }
            Ok(())
        };
        match added.await {
            // Queries will ask the segments, and failing here would only bring this job back.
            Err(error) if is_loss(&error) => continue,
            added => added?,
        }
        let pages = sum.encode(&mut Encoder::new(Effort::Tight));
        tenants.extend(pages.map(|pages| (key, pages.map(|page| file.push(&page)))));
    }
    let time = segments.iter().map(|segment| segment.time).fold(TimeRange::EMPTY, TimeRange::hull);
    let meta = FileMeta {
        kind: HOURS,
        level: 1,
        sequence: segments.iter().map(|segment| segment.sequence).max().unwrap_or_default(),
        keys: segments.iter().map(|segment| segment.keys).reduce(key_hull).unwrap_or(KeyRange::ALL),
        time: minutes.times().fold(time, TimeRange::intersect),
        ..FileMeta::default()
    };
    let counts = Counts {
        minutes: Some(minutes),
        tenants,
        tag: tag_of(segments.iter()),
        ..Counts::default()
    };
    out.put(file, Summary { counts, ..Summary::default() }.attach_to(meta)).await
}
