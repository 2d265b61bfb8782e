//! Answers a search for counts from the segments' own, in the minutes where that cannot change it.
//!
//! A minute is *open*, and its spans are read, if the search's time cuts through it, if it has spans
//! that are not counted, or if two of its segments are not known to share none.

use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use treering_core::{Extent, Result, TimeRange, Timestamp};
use treering_engine::Snapshot;

use super::{Spans, search::Plan};
use crate::{
    Place, hours,
    minutes::{Minutes, last_of},
    segment::counts::{self, NAMED_MINUTES, counts_key},
    summary::{Counts, HOURS, Summary, is_loss},
};

/// What a search for counts tells apart.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Steps {
    /// A step ends at this minute, and so does one every so many before and after it.
    pub end_minute: i64,
    pub minutes: i64,
    /// Whether it tells durations apart by the power of two at or above them.
    pub by_duration: bool,
}

impl Steps {
    fn last_minute(self, minute: i64) -> i64 {
        minute + (self.end_minute - minute).rem_euclid(self.minutes.max(1))
    }
}

/// The counts of some minutes, in a segment or a file of hours.
#[derive(Clone)]
pub(super) struct Counted {
    pub snapshot: Arc<Snapshot>,
    pub file: usize,
    extents: [Extent; 3],
    pub minutes: Minutes,
    /// No counted span starts later, though its cell may end later.
    last: Timestamp,
    /// The segments' counts that a file of hours stands for.
    pub parts: Vec<Counted>,
}

/// Splits some files' spans in `time` into counts, and the times that are left to be read.
pub(super) fn split(
    (plan, steps): (&Plan, Steps),
    snapshot: &Arc<Snapshot>,
    files: impl Iterator<Item = usize>,
    unflushed: &[i64],
    time: TimeRange,
) -> Result<(Vec<Counted>, Vec<TimeRange>)> {
    let by_name = plan.search.fields.contains(&Place::Name.into());
    let key = counts_key(plan.reader.query().tenant().seed(), by_name);
    let mut counted = Vec::new();
    let cell_minutes = if by_name { NAMED_MINUTES } else { 1 };
    let mut stored = TimeRange::EMPTY;
    let mut open =
        vec![Minutes::from_iter(unflushed.iter().map(|&start| Timestamp(start).minute()))];
    for position in files {
        let file = &snapshot.list[position];
        let Summary { counts, main_start, .. } = Summary::of(&snapshot.files, file)?;
        let minutes = counts.minutes.clone().unwrap_or_else(|| Minutes::of(file.time));
        let has_erased = !snapshot.is_purged && snapshot.erased.reaches(file.time);
        match counts.tenants.iter().find(|entry| entry.0 == key && !has_erased) {
            None => open.push(minutes),
            Some(&(_, extents)) => {
                open.push(counts.shared.clone());
                stored = stored.hull(file.time);
                counted.push((position, extents, minutes, counts, main_start));
            }
        }
    }
    // An epoch's edge has no spans beyond it, and so cuts no cell.
    for edge in
        [time.start, time.end].into_iter().filter(|&edge| stored.start < edge && edge < stored.end)
    {
        let [before, after] =
            [edge.plus_nanos(-1), edge].map(|edge| last_of(cell_minutes, edge.minute()));
        open.extend((before == after).then(|| Minutes::from_iter([edge.minute()])));
    }
    let inside = Minutes::of(time.intersect(stored)).hull();
    let ends =
        (steps.last_minute(*inside.start())..*inside.end()).step_by(steps.minutes.max(1) as usize);
    open.extend(by_name.then(|| Minutes::from_iter(ends.filter(|end| end % cell_minutes != 0))));
    let stretches = counted
        .iter()
        .flat_map(|counted_file| counted_file.2.times().map(move |time| (time, &counted_file.3)));
    let stretches: Vec<(_, &Counts)> = stretches.sorted_by_key(|stretch| stretch.0.start).collect();
    for (at, (time, counts)) in stretches.iter().enumerate() {
        for (later, other) in
            stretches[at + 1..].iter().take_while(|stretch| stretch.0.start < time.end)
        {
            if !counts.checked.contains(&other.tag) && !other.checked.contains(&counts.tag) {
                open.push(Minutes::of(time.intersect(*later)));
            }
        }
    }
    // Any stretch of a segment takes reading most of its blocks, so it has one at most.
    let scattered = Minutes::from_iter(open);
    let hulls = counted.iter().map(|&(position, .., main_start)| {
        let main = Minutes::of(TimeRange::new(main_start, snapshot.list[position].time.end));
        Minutes::of(scattered.intersect(&main).times().fold(TimeRange::EMPTY, TimeRange::hull))
    });
    let open = Minutes::from_iter(hulls.chain([scattered.clone()])).widened(cell_minutes);
    let mut left = Minutes::of(time).widened(cell_minutes).without(&open);
    let part = |file, extents, minutes| Counted {
        snapshot: snapshot.clone(),
        file,
        extents,
        minutes,
        last: time.intersect(stored).end.plus_nanos(-1),
        parts: Vec::new(),
    };
    let counted = counted.iter().map(|counted_file| {
        part(counted_file.0, counted_file.1, counted_file.2.widened(cell_minutes).intersect(&left))
    });
    let mut counted = counted.collect_vec();
    let mut sums = Vec::new();
    for (position, file) in snapshot.list.iter().enumerate() {
        if file.kind == HOURS
            && file.time.overlaps(time)
            && let Some(Counts { minutes: Some(all), tenants, .. }) =
                hours::current(&snapshot.list, file)
            && let Some(&(_, extents)) = tenants.iter().find(|entry| entry.0 == key)
        {
            let hours =
                all.hull().step_by(60).filter(|&first| steps.last_minute(first) >= first + 59);
            let hours = hours.map(|first| Minutes::from_to(first, first + 59));
            // An hour also sums the segments beyond the search's time, which opened no minute.
            let is_whole = |hour: &Minutes| {
                hour.without(&left).is_empty()
                    && hour.times().all(|stretch| time.covers(stretch.intersect(file.time)))
            };
            let mut sum = part(position, extents, hours.filter(is_whole).collect());
            for counted_file in &mut counted {
                let minutes = counted_file.minutes.intersect(&sum.minutes);
                if !minutes.is_empty() {
                    counted_file.minutes = counted_file.minutes.without(&minutes);
                    sum.parts.push(part(counted_file.file, counted_file.extents, minutes));
                }
            }
            left = left.without(&sum.minutes);
            sums.extend((!sum.parts.is_empty()).then_some(sum));
        }
    }
    sums.extend(counted.into_iter().filter(|counted_file| !counted_file.minutes.is_empty()));
    Ok((sums, open.times().map(|stretch| stretch.intersect(time)).collect()))
}

impl Counted {
    /// `None` if the counts are lost.
    pub async fn fetch(&self, steps: Steps) -> Result<Option<Vec<bytes::Bytes>>> {
        let Snapshot { files, list, .. } = &*self.snapshot;
        let extents = [self.extents[0], self.extents[1 + usize::from(steps.by_duration)]];
        match files.blocks(&list[self.file], &extents).await {
            Err(error) if is_loss(&error) => Ok(None),
            stored => stored.map(Some),
        }
    }

    pub fn decode(&self, plan: &Plan, stored: &[bytes::Bytes]) -> Result<Spans> {
        let query = plan.reader.query();
        let fields = &plan.search.fields;
        counts::decode(query, [&stored[0], &stored[1]], fields, (&self.minutes, self.last))
            .map_err(|error| self.snapshot.files.blame(&self.snapshot.list[self.file], error))
    }
}
