//! Chooses the replicas to read, by the times of their samples alone.
//!
//! A choice rests only on the samples in one window, and for an instant selector on those soon
//! after it. So it is the same in every query that has that window.

use std::{borrow::Cow, cmp::Reverse, ops::Range};

use itertools::Itertools;
use treering_eval::Grid;
use treering_metrics::{Series, is_stale};

/// The longest that one replica is waited for while another has samples.
pub const MAX_HOLE_MS: i64 = 60_000;
/// How far ahead a replica's next scrape is looked for. A slower one has left PromQL's lookback by then.
pub const LOOKAHEAD_MS: i64 = 300_000;
/// A replica's interval in a window is the median of this many of its steps.
const STEPS_MEASURED: usize = 9;
/// The mean of this many steps gives the interval of a target that dates its samples unevenly.
const STEPS_AVERAGED: usize = 64;
/// So many long steps in a row are a longer interval, and not failed scrapes.
const STEPS_OF_A_PACE: usize = 5;

/// The longest step of a replica that has missed no scrape.
pub fn with_jitter(interval_ms: i64) -> i64 {
    interval_ms + interval_ms / 4
}

/// Whether a window's edge is so near to a sample that `rate` extrapolates all the way to it.
pub fn is_reached(distance_ms: i64, interval_ms: i64) -> bool {
    distance_ms < interval_ms + interval_ms / 10
}

/// How near to a sample another replica's is the same scrape again.
///
/// It is just under half an interval, so that jitter cannot rule out both samples in the hole of one scrape.
/// Slow scrapes get less, since that would leave a hole of over [`MAX_HOLE_MS`].
fn same_scrape_ms(interval_ms: i64) -> i64 {
    (MAX_HOLE_MS - with_jitter(interval_ms)).clamp(interval_ms / 8, interval_ms * 9 / 20)
}

/// How many scrapes lack between two samples.
fn lacking(step_ms: i64, interval_ms: i64) -> usize {
    ((step_ms + interval_ms / 2) / interval_ms).max(1) as usize - 1
}

/// When one replica had samples.
struct Timeline<'a> {
    /// The times of its floats and histograms.
    values: Cow<'a, [i64]>,
    /// The times of its stale markers.
    markers: Vec<i64>,
    /// The values after which it may have missed a scrape, so that no window need look at every step.
    pauses: Vec<usize>,
}

/// A replica, and the time of one of its samples.
pub type Pick = (usize, i64);

/// Some consecutive samples of one replica.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Run {
    pub replica: usize,
    pub first_ms: i64,
    pub last_ms: i64,
}

/// The replicas of one series, in the order of their names.
pub struct Timelines<'a> {
    all: Vec<Timeline<'a>>,
    /// The shortest step, below which no window's interval lies.
    shortest_ms: i64,
}

impl<'a> Timeline<'a> {
    fn of(series: &Series<'a>) -> Self {
        let Series { times, values, histogram_times, histograms, .. } = *series;
        let mut markers = Vec::new();
        let pauses = Vec::new();
        if histograms.is_empty() && !values.iter().fold(false, |any, &value| any | is_stale(value))
        {
            return Self { values: times.into(), markers, pauses };
        }
        let floats = times.iter().zip(values.iter().map(|&value| is_stale(value)));
        let histograms =
            histogram_times.iter().zip(histograms.iter().map(|histogram| histogram.is_stale()));
        let mut values = Vec::new();
        for (&time, is_marker) in floats.merge(histograms) {
            if is_marker { markers.push(time) } else { values.push(time) }
        }
        Self { values: values.into(), markers, pauses }
    }

    fn steps_ms(&self) -> impl Iterator<Item = i64> {
        self.values.array_windows().map(|[before, now]| now - before)
    }

    fn interval_ms(&self, within: &Range<usize>) -> Option<i64> {
        let steps = within.len().checked_sub(1).filter(|&steps| steps > 0)?;
        let count = steps.min(STEPS_MEASURED);
        let mut measured = [0; STEPS_MEASURED];
        for (number, step_ms) in measured[..count].iter_mut().enumerate() {
            let at = within.start + number * steps / count;
            *step_ms = self.values[at + 1] - self.values[at];
        }
        Some(*measured[..count].select_nth_unstable((count - 1) / 2).1)
    }

    /// The mean of the steps that lack no scrape, if that is above their median.
    ///
    /// Uneven dates can put the median seconds too low, but cancel out in a sum.
    fn mean_interval_ms(&self, within: Range<usize>, median_ms: i64) -> i64 {
        let steps = self.values[within].array_windows().take(STEPS_AVERAGED);
        let steps = steps.map(|[before, now]| now - before);
        let mut interval_ms = median_ms;
        loop {
            let whole = steps.clone().filter(|&step_ms| 2 * step_ms < 3 * interval_ms);
            let (count, sum_ms) =
                whole.fold((0, 0), |(count, sum_ms), step_ms| (count + 1, sum_ms + step_ms));
            match sum_ms.checked_div(count) {
                Some(mean_ms) if mean_ms > interval_ms => interval_ms = mean_ms,
                _ => return interval_ms,
            }
        }
    }

    /// The times of the first and last of each run of some values. A longer step ends a run.
    fn runs(&self, within: Range<usize>, longest_ms: i64) -> impl Iterator<Item = (i64, i64)> {
        let pauses = &self.pauses[self.pauses.partition_point(|&at| at < within.start)..];
        let pauses = pauses.iter().take_while(move |&&at| at + 1 < within.end);
        let gaps = pauses.map(|&at| [self.values[at], self.values[at + 1]]);
        let gaps = gaps.filter(move |[before, after]| after - before > longest_ms);
        let values = &self.values[within];
        let first = values.first().copied();
        let last = values.last().copied();
        first.into_iter().chain(gaps.flatten()).chain(last).tuples()
    }

    /// The longest interval that it keeps up, within a window, around its first value after `time`.
    fn pace_ms(&self, time: i64, (start, end): (i64, i64)) -> Option<i64> {
        let values = &self.values[between(&self.values, start, end)];
        let next = values.partition_point(|&value| value <= time);
        let shortest_from = |first: usize| {
            let steps = values.get(first..=first + STEPS_OF_A_PACE)?.array_windows();
            steps.map(|[before, now]| now - before).min()
        };
        (next.saturating_sub(STEPS_OF_A_PACE)..=next).filter_map(shortest_from).max()
    }

    /// The replica's runs between two samples that are read, or the window's edges, if a hole lies there.
    fn fill(
        &self,
        [before, after]: [Option<i64>; 2],
        (start, end): (i64, i64),
        interval_ms: i64,
        mean_ms: i64,
    ) -> impl Iterator<Item = (i64, i64)> {
        let from = before.unwrap_or(start);
        let to = after.unwrap_or(end);
        // The interval can change within a window, and slower scrapes leave no holes.
        let pace_ms = before.or(after).and_then(|_| self.pace_ms(from, (start, end)));
        let interval_ms =
            pace_ms.filter(|&pace_ms| pace_ms > with_jitter(interval_ms)).unwrap_or(interval_ms);
        let longest_ms = with_jitter(interval_ms);
        let near_ms = same_scrape_ms(interval_ms);
        let is_hole = match (before, after) {
            (Some(_), Some(_)) => to - from > longest_ms,
            (None, None) => true,
            _ => !is_reached(to - from, interval_ms),
        };
        let within = if is_hole { between(&self.values, from, to) } else { 0..0 };
        // A replica adds nothing that merely saw the series end or begin at another point of the same interval.
        let adds = move |&(first_ms, last_ms): &(i64, i64)| {
            let only_ends =
                before.is_some() && last_ms - from < interval_ms && to - last_ms > longest_ms;
            let only_begins =
                after.is_some() && to - first_ms < interval_ms && first_ms - from > longest_ms;
            !only_ends && !only_begins
        };
        let free_start = before.map_or(start, |read_ms| read_ms + near_ms);
        let mut free_end = after.map_or(end, |read_ms| read_ms - near_ms - 1);
        // A hole takes no more samples than the scrapes that it lacks, unless over a minute of it would stay.
        if is_hole && before.and(after).is_some() {
            let lacking = lacking(to - from, interval_ms.max(mean_ms));
            let fillers = &self.values[between(&self.values, free_start, free_end)];
            let last_ms = fillers.iter().take(lacking).next_back().copied().unwrap_or(from);
            if fillers.len() > lacking && to - last_ms <= MAX_HOLE_MS {
                free_end = last_ms;
            }
        }
        self.runs(within, longest_ms).filter(adds).filter_map(move |(first_ms, last_ms)| {
            let kept = between(&self.values, free_start.max(first_ms - 1), free_end.min(last_ms));
            Some((*self.values[kept.clone()].first()?, self.values[kept.end - 1]))
        })
    }
}

/// The positions of the times after `start`, up to and including `end`.
fn between(times: &[i64], start: i64, end: i64) -> Range<usize> {
    let to = times.partition_point(|&time| time <= end);
    times[..to].partition_point(|&time| time <= start)..to
}

/// The last of the times up to `end` if it is after `start`, and the first after `end`.
fn around(times: &[i64], start: i64, end: i64) -> (Option<i64>, Option<i64>) {
    let (until, after) = times.split_at(times.partition_point(|&time| time <= end));
    (until.last().copied().filter(|&time| time > start), after.first().copied())
}

impl<'a> Timelines<'a> {
    pub fn of(series: &Series<'a>) -> Self {
        Self::new(series.replicas().map(|replica| Timeline::of(&replica)).collect())
    }

    /// The values in a window, if each replica's were dated earlier by how far its clock is ahead.
    pub fn redated(&self, (start, end): (i64, i64), ahead_ms: &[i64]) -> Timelines<'static> {
        let redate = |(timeline, &ahead_ms): (&Timeline<'_>, &i64)| {
            let within = between(&timeline.values, start + ahead_ms, end + ahead_ms);
            let values = timeline.values[within].iter().map(|time| time - ahead_ms).collect();
            Timeline { values, markers: Vec::new(), pauses: Vec::new() }
        };
        Timelines::new(self.all.iter().zip_eq(ahead_ms).map(redate).collect())
    }

    fn new(mut all: Vec<Timeline<'a>>) -> Self {
        let shortest_ms = all.iter().flat_map(Timeline::steps_ms).min().unwrap_or_default();
        for timeline in &mut all {
            timeline.pauses =
                timeline.steps_ms().positions(|step| step > with_jitter(shortest_ms)).collect();
        }
        Self { all, shortest_ms }
    }

    /// For each window, whether [`Self::window`] is sure to read the first replica. That is the
    /// usual case, and this finds it with no search.
    pub fn first_is_whole(&self, ends: Grid, width: i64) -> impl Iterator<Item = bool> {
        let Timeline { values, pauses, .. } = &self.all[0];
        let mut pauses = pauses.iter().peekable();
        ends.windows(values, width).zip(ends.times()).map(move |(within, end)| {
            while pauses.next_if(|&&at| at < within.start).is_some() {}
            !within.is_empty()
                && pauses.peek().is_none_or(|&&at| at + 1 >= within.end)
                && is_reached(values[within.start] - (end - width), self.shortest_ms)
                && is_reached(end - values[within.end - 1], self.shortest_ms)
        })
    }

    /// The samples that a range selector reads after `start`, up to and including `end`.
    ///
    /// They are those of the first replica that missed no scrape. If each missed one, they are those
    /// of the fullest, with its holes filled from the others.
    pub fn window(&self, (start, end): (i64, i64), out: &mut Vec<Run>) {
        out.clear();
        let present =
            self.all.iter().map(|timeline| between(&timeline.values, start, end)).enumerate();
        let mut present = Vec::from_iter(present.filter(|(_, within)| !within.is_empty()));
        let intervals =
            present.iter().filter_map(|(replica, within)| self.all[*replica].interval_ms(within));
        // Where none has two samples, none is known to have missed one.
        let interval_ms = intervals.min().unwrap_or(end - start);
        let longest_ms = with_jitter(interval_ms);
        for (replica, within) in present.iter().cloned() {
            if let Ok((first_ms, last_ms)) =
                self.all[replica].runs(within, longest_ms).exactly_one()
                && is_reached((first_ms - start).max(end - last_ms), interval_ms)
            {
                return out.push(Run { replica, first_ms, last_ms });
            }
        }
        present.sort_by_key(|(_, within)| Reverse(within.len()));
        let Some((fullest, within)) = present.first().cloned() else { return };
        let mean_ms = self.all[fullest].mean_interval_ms(within, interval_ms);
        for (replica, _) in present {
            let known = out.len();
            for at in 0..=known {
                let before = at.checked_sub(1).map(|at| out[at].last_ms);
                let after = out[..known].get(at).map(|run| run.first_ms);
                let runs =
                    self.all[replica].fill([before, after], (start, end), interval_ms, mean_ms);
                out.extend(runs.map(|(first_ms, last_ms)| Run { replica, first_ms, last_ms }));
            }
            out.sort_by_key(|run| run.first_ms);
        }
        out.dedup_by(|next, run| {
            run.replica == next.replica && {
                run.last_ms = next.last_ms;
                true
            }
        });
    }

    /// The replica and the time of the sample that an instant selector reads at `end`.
    ///
    /// It is the first replica's latest, unless that has ended or is overdue and the next has a newer
    /// one. A stale marker ends the series for all, unless a replica is seen to carry on after it. So a
    /// series is never shown beside its successor merely because one replica has yet to see the change.
    pub fn instant(&self, start: i64, end: i64) -> Option<Pick> {
        let ending = |timeline: &Timeline<'_>| {
            let marker_ms = around(&timeline.markers, start, end).0?;
            (around(&timeline.values, start, end).0 < Some(marker_ms)).then_some(marker_ms)
        };
        let carries_on = |replica: &Timeline<'_>, ended_ms: i64| {
            let (latest_ms, next_ms) = around(&replica.values, start, end);
            let next_marker_ms = around(&replica.markers, end, end).1;
            let is_next_scrape = |latest: i64, next: i64| {
                next <= end + LOOKAHEAD_MS
                    && (self.interval_ms(start, end + LOOKAHEAD_MS))
                        .is_some_and(|interval_ms| next - latest <= with_jitter(interval_ms))
            };
            let comes = |latest, next| {
                next_marker_ms.is_none_or(|marker_ms| next < marker_ms)
                    && (next <= end + MAX_HOLE_MS || is_next_scrape(latest, next))
            };
            // Two endings are one if only the scrapes' phases part them.
            let is_same_ending = |marker_ms: i64| marker_ms <= ended_ms + MAX_HOLE_MS;
            ending(replica).is_none()
                && !next_marker_ms.is_some_and(is_same_ending)
                && latest_ms.is_some_and(|latest| {
                    latest >= ended_ms || next_ms.is_some_and(|next| comes(latest, next))
                })
        };
        if let Some(ended_ms) = self.all.iter().filter_map(ending).max()
            && !self.all.iter().any(|timeline| carries_on(timeline, ended_ms))
        {
            return None;
        }
        let latest =
            self.all.iter().map(|timeline| around(&timeline.values, start, end).0).enumerate();
        latest.filter_map(|(replica, time)| Some((replica, time?))).reduce(|best, next| {
            let gives_way =
                || ending(&self.all[best.0]).is_some() || self.is_overdue(best, start, end);
            if next.1 > best.1 && gives_way() { next } else { best }
        })
    }

    /// The shortest of the replicas' intervals after `start`, up to and including `end`.
    pub fn interval_ms(&self, start: i64, end: i64) -> Option<i64> {
        self.all
            .iter()
            .filter_map(|timeline| timeline.interval_ms(&between(&timeline.values, start, end)))
            .min()
    }

    /// The samples after `start`, up to and including `end`, that stand for a scrape which no
    /// replica before theirs has. One that lies in a hole comes with the sample that ends it.
    ///
    /// Scrapes that are too slow to measure within [`LOOKAHEAD_MS`] are measured within `reach_ms`.
    pub fn fillers(
        &self,
        start: i64,
        end: i64,
        reach_ms: i64,
    ) -> impl Iterator<Item = (Pick, Option<Pick>)> {
        let all = self.all.iter().enumerate().flat_map(move |(replica, timeline)| {
            timeline.values[between(&timeline.values, start, end)]
                .iter()
                .map(move |&time| (replica, time))
        });
        all.filter_map(move |pick @ (replica, time)| {
            if replica == 0 {
                return Some((pick, None));
            }
            let quick_ms = self.interval_ms(time - LOOKAHEAD_MS, time + LOOKAHEAD_MS);
            let reach_ms = quick_ms.map_or(reach_ms, |_| LOOKAHEAD_MS);
            let from = time - reach_ms;
            let to = time + reach_ms;
            let interval_ms = quick_ms.or_else(|| self.interval_ms(from, to)).unwrap_or(reach_ms);
            let near =
                self.all[..replica].iter().map(|timeline| around(&timeline.values, from, time));
            let before = near.clone().filter_map(|neighbours| neighbours.0).max();
            let after =
                near.enumerate().filter_map(|(replica, neighbours)| Some((replica, neighbours.1?)));
            let after = after.filter(|pick| pick.1 <= to).min_by_key(|pick| pick.1);
            let near_ms = same_scrape_ms(interval_ms);
            let is_missed = match (before, after) {
                (Some(before), Some((_, after))) => {
                    let values = &self.all[replica].values;
                    let step_ms = with_jitter(interval_ms);
                    let is_last = between(values, time, time + step_ms).is_empty();
                    let is_first = between(values, time - step_ms - 1, time - 1).is_empty();
                    let lacks_a_scrape = || {
                        let timeline = &self.all[replica];
                        let mean_ms =
                            timeline.mean_interval_ms(between(values, from, to), interval_ms);
                        after - before > MAX_HOLE_MS || lacking(after - before, mean_ms) > 0
                    };
                    // Beside a hole that it has too, it only saw the same scrape at another moment.
                    after - before > step_ms
                        && lacks_a_scrape()
                        && !(is_last && time - before < interval_ms)
                        && !(is_first && after - time < interval_ms)
                        && (time - before).min(after - time) > near_ms
                }
                (Some(before), None) => time - before >= interval_ms,
                // A series begins where any replica first has it, since its predecessor ends there.
                (None, Some((_, after))) => reach_ms == LOOKAHEAD_MS || after - time >= interval_ms,
                (None, None) => true,
            };
            is_missed.then_some((pick, before.and(after)))
        })
    }

    /// The times of all replicas' stale markers after `start`, up to and including `end`.
    pub fn markers(&self, start: i64, end: i64) -> impl Iterator<Item = i64> {
        self.all
            .iter()
            .map(move |timeline| &timeline.markers[between(&timeline.markers, start, end)])
            .kmerge()
            .copied()
    }

    /// All replicas' values that follow a stale marker, in the same range.
    pub fn after_markers(&self, start: i64, end: i64) -> impl Iterator<Item = Pick> {
        let each = self.all.iter().enumerate().map(move |(replica, timeline)| {
            let markers = &timeline.markers[between(&timeline.markers, start - LOOKAHEAD_MS, end)];
            markers.iter().filter_map(move |&marker_ms| {
                let value_ms = around(&timeline.values, marker_ms, marker_ms).1?;
                (value_ms <= marker_ms + LOOKAHEAD_MS).then_some((replica, value_ms))
            })
        });
        each.kmerge_by(|a: &Pick, b: &Pick| a.1 < b.1)
            .filter(move |pick| start < pick.1 && pick.1 <= end)
    }

    /// Whether a replica's latest sample is over a minute old, and its next scrape is late.
    ///
    /// The interval is the shortest of the step that led to that sample and all steps that have ended
    /// since. So a sample that is overdue stays so, and no later step goes back to it.
    fn is_overdue(&self, (replica, time): Pick, start: i64, end: i64) -> bool {
        let age_ms = end - time;
        let has_shorter_step = |timeline: &Timeline<'_>| {
            let steps =
                timeline.values[between(&timeline.values, start, end)].array_windows().rev();
            steps
                .take_while(|[_, to]| *to >= time)
                .any(|[from, to]| age_ms > with_jitter(to - from))
        };
        age_ms > MAX_HOLE_MS
            && (between(&self.all[replica].values, start, end).len() < 2
                || self.all.iter().any(has_shorter_step))
    }
}
