//! Keeps a range aggregation's totals by the second, so that they serve any step, phase and width.
//!
//! A second ends with its whole number, as a window does. The seconds that an edge of a window cuts are scanned each time.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use serde::Serialize;
use treering_core::{
    Error, Labels, Query, Result, Signal, TimeRange, TimeSet, Timestamp, budget::give_way, wire,
};
use treering_engine::{
    Shard,
    results::{Lineage, Results, Stretch, Timed, Timeline},
};
use treering_eval::{Grid, Groups, OverTime};
use treering_files::Weigh;
use treering_logs::selector_keys;

use super::{Samples, partials::Partials, samples::Part};
use crate::{
    convert::SECOND,
    panes::Windows,
    pipeline::{Pipeline, Wanted},
    syntax::{RangeOp, RangeQuery},
};

/// A longer query has steps of a minute or more, and its scan is worth sharing with other nodes.
const MAX_SECONDS: i64 = 2 * 3600;
/// A question whose seconds take more while they are computed, as some 100 busy series do for an hour, is kept by steps.
const MAX_FILL_BYTES: usize = 16 << 20;
/// A long scan shows others what it has finished after so many units, so little is lost if it is cancelled.
const UNITS_PER_SHOWING: usize = 32;
/// Each scan pays for finding its streams, and holds its units in memory.
const MAX_SCANS: usize = 3;
const GROUP_OVERHEAD_BYTES: usize = 96;

/// Each group's totals, by rising second. A second may have several.
struct Seconds(Vec<(Labels, Vec<Total>)>);

#[derive(Clone, Copy)]
#[repr(Rust, packed(4))]
struct Total {
    /// Its last instant, counted from 1970.
    second: u32,
    value: f64,
}

impl Total {
    fn time(self) -> Timestamp {
        Timestamp(i64::from(self.second) * SECOND)
    }
}

/// Marks a question that has too many groups to be kept by the second.
struct TooWide;

impl Weigh for TooWide {
    fn weight_bytes(&self) -> usize {
        GROUP_OVERHEAD_BYTES
    }
}

impl Weigh for Seconds {
    fn weight_bytes(&self) -> usize {
        let bytes = |(labels, totals): &(Labels, Vec<Total>)| {
            GROUP_OVERHEAD_BYTES + labels.packed().len() + totals.capacity() * size_of::<Total>()
        };
        self.0.iter().map(bytes).sum()
    }
}

impl Timed for Seconds {
    fn join(stretches: &[Stretch<Self>]) -> Self {
        let mut groups = Groups::<Vec<Total>>::default();
        for stretch in stretches {
            for (labels, totals) in stretch.value.within(stretch.time) {
                groups.entry(labels, Vec::new).extend_from_slice(totals);
            }
        }
        Self(groups.into_iter().map(|(labels, totals)| (labels, totals.to_vec())).collect())
    }

    /// The seconds that `time` touches.
    fn grains(time: TimeRange) -> TimeRange {
        let past_second = |edge: Timestamp| edge.0.saturating_sub(1).rem_euclid(SECOND);
        let end = time.end.plus_nanos((SECOND - past_second(time.end)) % SECOND);
        TimeRange::new(time.start.plus_nanos(-past_second(time.start)), end)
    }
}

impl Seconds {
    /// From the partial results of one step for each second.
    fn new(partials: &Partials, grid: Grid) -> Self {
        let first = grid.start / SECOND;
        let groups = partials.groups().iter().map(|(labels, panes)| {
            let total = |(step, value)| Total { second: (first + step as i64) as u32, value };
            let mut totals = Vec::from_iter(panes.terms().map(total));
            totals.sort_by_key(|total| total.second);
            totals.shrink_to_fit();
            (labels.clone(), totals)
        });
        Self(groups.collect())
    }

    /// The groups that have any total in `time`.
    fn within(&self, time: TimeRange) -> impl Iterator<Item = (&Labels, &[Total])> {
        let cut = self.0.iter().map(move |(labels, totals)| {
            let before = |end| totals.partition_point(|total| total.time() < end);
            (labels, &totals[before(time.start)..before(time.end)])
        });
        cut.filter(|(_, totals)| !totals.is_empty())
    }
}

/// What a function takes of each second.
#[derive(Clone, Copy, Serialize)]
enum Fold {
    Lines,
    Bytes,
    Sum,
    Min,
    Max,
}

impl Fold {
    /// `None` unless one number for each second is enough.
    fn of(range: &RangeQuery) -> Option<Self> {
        Some(match range.op {
            RangeOp::Values(OverTime::Min) => Self::Min,
            RangeOp::Values(OverTime::Max) => Self::Max,
            RangeOp::Rate | RangeOp::Values(OverTime::Sum) if range.unwrapped().is_some() => {
                Self::Sum
            }
            _ if range.unwrapped().is_some() => return None,
            RangeOp::Count | RangeOp::Rate | RangeOp::Absent => Self::Lines,
            RangeOp::Bytes | RangeOp::BytesRate => Self::Bytes,
            RangeOp::RateCounter | RangeOp::Values(_) => return None,
        })
    }
}

impl Samples {
    /// Whether a scan by the second costs about what a scan for these windows does. Every shard must find the same.
    pub(super) fn suits_seconds(&self) -> Result<bool> {
        let windows = self.windows();
        let time = windows.time();
        let Grid { step, len, .. } = self.grid;
        let is_plain = Fold::of(&self.range).is_some()
            && (1..(i64::from(u32::MAX) - 2 * MAX_SECONDS - 1) * SECOND).contains(&time.start.0)
            && (SECOND..=MAX_SECONDS * SECOND + self.range.range_nanos.min(MAX_SECONDS * SECOND))
                .contains(&(time.end.0 - time.start.0))
            && (len == 1 || (SECOND..=self.range.range_nanos).contains(&step));
        if !is_plain {
            return Ok(false);
        }
        let pipeline = Pipeline::new(&self.range.logs.stages, Wanted::All)?;
        let reads_text = self.range.unwrapped().is_some() || pipeline.reads_line();
        // Indexes and totals answer the other counts by labels, without a look at each line's time.
        Ok(reads_text || len > 1 && windows.are_whole(SECOND) && !windows.are_whole(60 * SECOND))
    }

    /// This shard's reply, if results are kept. It is of whole databases, and not of the shard's keys.
    pub(super) async fn by_seconds(&self, shard: &Shard) -> Result<Option<Partials>> {
        let Some(results) = shard.databases.results() else { return Ok(None) };
        let keys = selector_keys(shard.query.tenant(), &self.range.logs.matchers);
        let survey = shard.within(&keys).survey(Signal::Logs, self.windows().time()).await?;
        let Some(survey) = survey else { return Ok(None) };
        let lineages = shard.lineages(&keys, &survey);
        let replies =
            Vec::from_iter(lineages.iter().map(|lineage| self.of_lineage(&results, lineage)));
        let mut replies = stream::iter(replies).buffer_unordered(MAX_SCANS);
        let mut total = replies.try_next().await?.unwrap_or_default();
        while let Some(reply) = replies.try_next().await? {
            total.merge(reply, &shard.query)?;
        }
        total.release(&shard.query);
        Ok(Some(total))
    }

    async fn of_lineage(&self, results: &Arc<Results>, lineage: &Lineage) -> Result<Partials> {
        let question = (&self.range.logs, &self.grouping, Fold::of(&self.range));
        let key = lineage.shard.question_key(&question);
        if results.kept::<TooWide>(key).is_none() {
            // What this holds is freed if it fails.
            let shard = lineage.shard.for_task();
            let windows = self.windows();
            let time = windows.time().intersect(Seconds::grains(lineage.time));
            let cut = TimeSet::from_iter(
                windows.edges().map(|edge| Seconds::grains(TimeRange::new(edge, edge))),
            );
            let whole = TimeSet::from_iter(cut.gaps(time));
            let wanted = whole.hulls(1).pop().unwrap_or(TimeRange::new(time.start, time.start));
            let mut timeline =
                Timeline::open(results.clone(), &shard, &question, &lineage.survey, wanted);
            match self.fill(&shard, &mut timeline).await {
                Err(error) if Query::is_over_memory(&error) => results.keep(key, Arc::new(TooWide)),
                Err(error) => return Err(error),
                Ok(Filled::TooWide) => results.keep(key, Arc::new(TooWide)),
                Ok(Filled::Whole) => {
                    let mut total = self.add_up(timeline.stretches(), &whole, &shard.query).await?;
                    let rest = TimeSet::from_iter(whole.gaps(time));
                    let skipped = Some(Arc::new(whole));
                    let scans = rest.hulls(MAX_SCANS).into_iter().map(|time| {
                        self.clone().run_part(
                            &shard,
                            Part { time, skipped: skipped.clone() },
                            |_, _| Ok(()),
                        )
                    });
                    for scanned in try_join_all(scans).await? {
                        total.merge(scanned, &shard.query)?;
                    }
                    total.release(&shard.query);
                    return Ok(total);
                }
            }
        }
        let task = Self { is_of_lineage: true, ..self.clone() };
        match task.grid.is_numbered(1) {
            true => wire::decode(&lineage.shard.reusing(task).await?),
            false => task.run(&lineage.shard).await,
        }
    }

    /// Scans the seconds that the timeline lacks, newest first.
    async fn fill(&self, shard: &Shard, timeline: &mut Timeline<'_, Seconds>) -> Result<Filled> {
        while !timeline.gaps().ranges().is_empty() {
            let Some(claim) = timeline.claim(MAX_SCANS).await else { continue };
            for &time in claim.times.iter().rev() {
                let len = ((time.end.0 - time.start.0) / SECOND) as usize;
                let grid = Grid { start: time.start.0 - 1 + SECOND, step: SECOND, len };
                let range =
                    RangeQuery { range_nanos: SECOND, offset_nanos: 0, ..self.range.clone() };
                let mut units = 0;
                let mut is_too_wide = false;
                let show = |partials: &Partials, done_from: Timestamp| {
                    units += 1;
                    if partials.held_bytes() > MAX_FILL_BYTES {
                        is_too_wide = true;
                        return Err(Error::Limit("too many groups to keep by the second".into()));
                    }
                    let start = Seconds::grains(TimeRange::new(time.start, done_from)).end;
                    let done = time.intersect(TimeRange::new(start, time.end));
                    if units % UNITS_PER_SHOWING == 0 && !done.is_empty() {
                        timeline.add(done, Arc::new(Seconds::new(partials, grid)));
                    }
                    Ok(())
                };
                let task = Self { range, grid, ..self.clone() };
                match task.run_part(shard, Part { time, skipped: None }, show).await {
                    Err(_) if is_too_wide => return Ok(Filled::TooWide),
                    partials => timeline.add(time, Arc::new(Seconds::new(&partials?, grid))),
                }
            }
        }
        Ok(Filled::Whole)
    }

    /// The panes of the seconds within `times`, each of which lies in one pane.
    async fn add_up(
        &self,
        stretches: &[Stretch<Seconds>],
        times: &TimeSet,
        query: &Query,
    ) -> Result<Partials> {
        let windows = self.windows();
        let mut total = Partials::default();
        for stretch in stretches {
            let slots = times.within(stretch.time).flat_map(|time| windows.slots(time));
            let slots = Vec::from_iter(slots.filter_map(|(pane, time)| Some((pane?, time))));
            for (labels, mut totals) in stretch.value.within(stretch.time) {
                let mut position = None;
                for &(pane, time) in &slots {
                    let early = totals.iter().take_while(|total| total.time() < time.start).count();
                    let count =
                        totals[early..].iter().take_while(|total| total.time() < time.end).count();
                    let within;
                    (within, totals) = totals[early..].split_at(count);
                    if !within.is_empty() {
                        let position =
                            *position.get_or_insert_with(|| total.position_of(labels.iter()));
                        let values = within.iter().map(|total| total.value);
                        total.update_at(position, |panes| {
                            panes.add_terms(self.range.op, pane, values)
                        });
                    } else if totals.is_empty() {
                        break;
                    }
                }
                total.charge(query)?;
                give_way().await;
            }
        }
        Ok(total)
    }

    fn windows(&self) -> Windows {
        Windows::new(&self.range, self.grid)
    }
}

enum Filled {
    Whole,
    TooWide,
}
