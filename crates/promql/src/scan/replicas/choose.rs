//! Chooses the replicas to read, by the times of their samples alone.
//!
//! A choice rests only on the samples in one window, and for an instant selector on those of the
//! minute after it. So it is the same in every query that has that window.

use std::{borrow::Cow, cmp::Reverse, ops::Range};

use itertools::Itertools;
use treering_eval::Grid;
use treering_metrics::{Series, is_stale};

/// The longest that one replica is waited for while another has samples.
pub const MAX_HOLE_MS: i64 = 60_000;
/// A replica's interval in a window is the median of this many of its steps.
const STEPS_MEASURED: usize = 9;

/// The longest step of a replica that has missed no scrape.
fn with_jitter(interval_ms: i64) -> i64 {
    interval_ms + interval_ms / 4
}

/// Whether a window's edge is so near to a sample that `rate` extrapolates all the way to it.
fn is_reached(distance_ms: i64, interval_ms: i64) -> bool {
    distance_ms < interval_ms + interval_ms / 10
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
        let (mut markers, pauses) = (Vec::new(), Vec::new());
        if histograms.is_empty() && !values.iter().fold(false, |any, &own| any | is_stale(own)) {
            return Self { values: times.into(), markers, pauses };
        }
        let floats = times.iter().zip(values.iter().map(|&value| is_stale(value)));
        let histograms = histogram_times.iter().zip(histograms.iter().map(|own| own.is_stale()));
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
        let (count, mut measured) = (steps.min(STEPS_MEASURED), [0; STEPS_MEASURED]);
        for (number, step_ms) in measured[..count].iter_mut().enumerate() {
            let at = within.start + number * steps / count;
            *step_ms = self.values[at + 1] - self.values[at];
        }
        Some(*measured[..count].select_nth_unstable((count - 1) / 2).1)
    }

    /// The times of the first and last of each run of some values. A longer step ends a run.
    fn runs(&self, within: Range<usize>, longest_ms: i64) -> impl Iterator<Item = (i64, i64)> {
        let pauses = &self.pauses[self.pauses.partition_point(|&at| at < within.start)..];
        let pauses = pauses.iter().take_while(move |&&at| at + 1 < within.end);
        let gaps = pauses.map(|&at| [self.values[at], self.values[at + 1]]);
        let gaps = gaps.filter(move |[before, after]| after - before > longest_ms);
        let values = &self.values[within];
        let (first, last) = (values.first().copied(), values.last().copied());
        first.into_iter().chain(gaps.flatten()).chain(last).tuples()
    }

    /// Its runs between two samples that are read, or the window's edges, if a hole lies there.
    fn fill(
        &self,
        [before, after]: [Option<i64>; 2],
        (start, end): (i64, i64),
        interval_ms: i64,
    ) -> impl Iterator<Item = (i64, i64)> {
        let (from, to) = (before.unwrap_or(start), after.unwrap_or(end));
        let longest_ms = with_jitter(interval_ms);
        let (hole_ms, near_ms) = (longest_ms.max(MAX_HOLE_MS), (longest_ms - interval_ms) / 2);
        let is_hole = to - from > hole_ms || before.or(after).is_none();
        // A sample that is this near to one that is read is the same scrape again.
        let (first, last) = (before.map(|own| own + near_ms), after.map(|own| own - near_ms - 1));
        let within = between(&self.values, first.unwrap_or(start), last.unwrap_or(end));
        // So is one that merely saw the series end or begin at another point of the same interval.
        let adds = move |&(first_ms, last_ms): &(i64, i64)| {
            let only_ends =
                before.is_some() && last_ms - from < interval_ms && to - last_ms > longest_ms;
            let only_begins =
                after.is_some() && to - first_ms < interval_ms && first_ms - from > longest_ms;
            !only_ends && !only_begins
        };
        self.runs(if is_hole { within } else { 0..0 }, hole_ms).filter(adds)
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
        let mut all = Vec::from_iter(series.replicas().map(|own| Timeline::of(&own)));
        let shortest_ms = all.iter().flat_map(Timeline::steps_ms).min().unwrap_or_default();
        for own in &mut all {
            own.pauses = own.steps_ms().positions(|step| step > with_jitter(shortest_ms)).collect();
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
    /// of the fullest, with its holes of over a minute filled from the others.
    pub fn window(&self, start: i64, end: i64, out: &mut Vec<Run>) {
        out.clear();
        let present = self.all.iter().map(|own| between(&own.values, start, end)).enumerate();
        let mut present = Vec::from_iter(present.filter(|(_, within)| !within.is_empty()));
        let intervals =
            present.iter().filter_map(|(own, within)| self.all[*own].interval_ms(within));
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
        for (replica, _) in present {
            let known = out.len();
            for at in 0..=known {
                let before = at.checked_sub(1).map(|at| out[at].last_ms);
                let after = out[..known].get(at).map(|run| run.first_ms);
                let runs = self.all[replica].fill([before, after], (start, end), interval_ms);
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
    pub fn instant(&self, start: i64, end: i64) -> Option<(usize, i64)> {
        let ending = |own: &Timeline<'_>| {
            let marker_ms = around(&own.markers, start, end).0?;
            (around(&own.values, start, end).0 < Some(marker_ms)).then_some(marker_ms)
        };
        let carries_on = |own: &Timeline<'_>, ended_ms: i64| {
            let (latest_ms, next_ms) = around(&own.values, start, end);
            // Endings within a minute of each other are one ending, seen by two clocks.
            let (own_end_ms, soon_ms) = (around(&own.markers, end, end).1, end + MAX_HOLE_MS);
            let comes = |next| next <= soon_ms && own_end_ms.is_none_or(|own| next < own);
            ending(own).is_none()
                && own_end_ms.is_none_or(|own| own > ended_ms + MAX_HOLE_MS)
                && latest_ms.is_some_and(|own| own >= ended_ms || next_ms.is_some_and(comes))
        };
        if let Some(ended_ms) = self.all.iter().filter_map(ending).max()
            && !self.all.iter().any(|own| carries_on(own, ended_ms))
        {
            return None;
        }
        let latest = self.all.iter().map(|own| around(&own.values, start, end).0).enumerate();
        latest.filter_map(|(replica, time)| Some((replica, time?))).reduce(|own, next| {
            let gives_way =
                || ending(&self.all[own.0]).is_some() || self.is_overdue(own, start, end);
            if next.1 > own.1 && gives_way() { next } else { own }
        })
    }

    /// Whether a replica's latest sample is over a minute old, and its next scrape is late.
    ///
    /// The interval is the shortest of the step that led to that sample and all steps that have ended
    /// since. So a sample that is overdue stays so, and no later step goes back to it.
    fn is_overdue(&self, (replica, time): (usize, i64), start: i64, end: i64) -> bool {
        let age_ms = end - time;
        let has_shorter_step = |own: &Timeline<'_>| {
            let steps = own.values[between(&own.values, start, end)].array_windows().rev();
            steps
                .take_while(|[_, to]| *to >= time)
                .any(|[from, to]| age_ms > with_jitter(to - from))
        };
        age_ms > MAX_HOLE_MS
            && (between(&self.all[replica].values, start, end).len() < 2
                || self.all.iter().any(has_shorter_step))
    }
}
