//! Reads each series' newest time from the newest files, for a writer that opens a database.

use std::cmp::Reverse;

use futures::future::try_join_all;
use treering_core::{FileMeta, KeySet, Result, budget};
use treering_files::Files;

use super::holds_samples;
use crate::{
    STALE_NAN,
    codec::Value,
    histogram::{Flat, Histogram},
    id::Id,
    samples::{Millis, Run},
    segment::{Merge, Segment, index::Block, last_times::is_spare},
};

/// How much of the newest data is read to learn each series' newest time. One sender whose clock
/// is ahead would otherwise make every other series' samples doubtful until they caught up.
const LEAST_RECENT_WEIGHT: u64 = 1 << 20;
const MOST_RECENT_WEIGHT: u64 = 24 << 20;
const MOST_RECENT_FILES: usize = 16;
/// How far senders that keep up are taken to differ in time.
const SENDERS_SPREAD_MS: i64 = 10_000;
/// A task keeps its parent's priority as it then was, and a follower's rises when it is promoted.
const RUNS_PER_TASK: usize = 16 << 10;

type Last = (Id, i64, Option<f64>);

/// A time, and the newest time of each series that has a sample after it, with its value if that is a float
/// or a stale marker. A series may be listed several times, with some of its other times.
pub async fn newest(files: &Files, list: &[FileMeta]) -> Result<(i64, Vec<Last>)> {
    let mut newest: Vec<_> =
        list.iter().filter(|file| holds_samples(file) && !is_spare(file)).collect();
    newest.sort_by_key(|file| Reverse(file.time.end));
    let unopened = newest.get(MOST_RECENT_FILES).map(|file| Millis::within(file.time).last);
    newest.truncate(MOST_RECENT_FILES);
    let all = KeySet::all();
    let (floats, histograms) = futures::try_join!(
        Segment::open_all::<f64>(files, newest.clone(), &all),
        Segment::open_all::<Flat>(files, newest.clone(), &all),
    )?;

    let mut blocks: Vec<_> = floats.iter().chain(&histograms).flat_map(Segment::blocks).collect();
    blocks.sort_unstable_by_key(|block| Reverse(block.time.last));
    let passed_ms = floats.last().map_or(i64::MIN, passed_ms);
    let unread_ms = unread_ms(&blocks, passed_ms).max(unopened).unwrap_or(i64::MIN);

    let (floats, histograms) = futures::try_join!(
        last_times::<f64>(&floats, after(unread_ms), |&value| Some(value)),
        last_times::<Flat>(&histograms, after(unread_ms), marker_of),
    )?;
    Ok((unread_ms, [floats, histograms].concat()))
}

/// Stale markers are equal whatever their form.
fn marker_of(histogram: &Flat) -> Option<f64> {
    Histogram::is_flat_stale(histogram).then_some(STALE_NAN)
}

fn after(time_ms: i64) -> Millis {
    Millis { first: time_ms.saturating_add(1), last: i64::MAX }
}

/// A time that the slower senders had left behind by the end of a flush: soon after the start of
/// its typical block.
fn passed_ms(flush: &Segment) -> i64 {
    let mut times: Vec<_> = flush.blocks().map(|block| block.time).collect();
    times.sort_unstable_by_key(|time| time.first);
    times.get(times.len() / 2).map_or(i64::MIN, |time| {
        time.first.saturating_add(SENDERS_SPREAD_MS.min(time.last.saturating_sub(time.first) / 3))
    })
}

/// The end of the first block, of some that come newest first, that is not worth reading.
fn unread_ms(blocks: &[&Block], passed_ms: i64) -> Option<i64> {
    let mut weight = 0;
    let first_unread = blocks.iter().find(|block| {
        weight += u64::from(block.weight);
        weight > if block.time.last > passed_ms { MOST_RECENT_WEIGHT } else { LEAST_RECENT_WEIGHT }
    });
    first_unread.map(|block| block.time.last)
}

async fn last_times<V: Value>(
    segments: &[Segment],
    window: Millis,
    float: fn(&V) -> Option<f64>,
) -> Result<Vec<Last>> {
    let read = |segment: &Segment| {
        let mut merge = Merge::<V>::of(vec![segment.clone()], 1, window);
        let mut found = Vec::new();
        async move {
            loop {
                let goal = found.len() + RUNS_PER_TASK;
                let step = budget::spawn(async move {
                    while found.len() < goal
                        && let Some(Run { id, times, values }) = merge.next().await?
                    {
                        found.push((id, times[times.len() - 1], values.last().and_then(float)));
                    }
                    Result::<_>::Ok((merge, found))
                });
                (merge, found) = step.await?;
                if found.len() < goal {
                    return Result::<_>::Ok(found);
                }
            }
        }
    };
    Ok(try_join_all(segments.iter().map(read).collect::<Vec<_>>()).await?.concat())
}
