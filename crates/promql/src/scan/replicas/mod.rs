//! Reads the replicas of an HA pair as one series.
//!
//! Replicas scrape at different instants and their clocks differ, so interleaving them would double
//! counts and show counters going back. Each step therefore reads one replica if it can, and gives
//! the answer that this replica would. `journal/ha-by-window.md` compares the other ways.

mod choose;
mod counter;
mod hold;

use std::sync::Arc;

pub use choose::MAX_HOLE_MS;
use choose::{Run, Timelines};
use counter::Switch;
use hold::{Hold, Pick};
use itertools::Itertools;
use treering_core::Result;
use treering_eval::{Column, Grid};
use treering_metrics::Series;

use super::{Context, Extent, Read, Scan, Source, Stage, Step, Windows, source::Buffer};
use crate::{
    functions::{Samples, seconds},
    histogram::Histogram,
    values::{Value, Values},
};

/// What choosing costs for one step and replica, in points.
const CHOICE_POINTS: usize = 16;

/// A series that has several replicas.
struct Pair<'a> {
    series: &'a Series<'a>,
    timelines: Timelines<'a>,
    /// Each replica's, without stale markers.
    samples: Vec<Samples<'a>>,
}

/// The samples of one window, from several replicas.
#[derive(Default)]
struct Spliced {
    times: Vec<i64>,
    floats: Vec<f64>,
    histogram_times: Vec<i64>,
    histograms: Vec<Arc<Histogram>>,
    switches: Vec<Switch>,
    /// The replica and the time of the last.
    last: Option<(usize, i64)>,
}

/// Makes the column of a scan's selector. Returns the stages that are left to apply.
pub async fn read<'a>(
    scan: &'a Scan,
    series: &Series<'_>,
    out: &mut Values,
    context: &mut Context,
) -> Result<&'a [Stage]> {
    let (source, mut buffers) = (&scan.source, Vec::new());
    let pair = Pair::new(series, &mut buffers, source.totals_only)?;
    match &source.read {
        Read::Windows(windows) => pair.read_windows(source, windows, out, context).await?,
        Read::Latest(extent)
        | Read::Counter(extent)
        | Read::LatestTime(extent)
        | Read::InfoTime(extent) => {
            let picks = pair.read_latest(source, extent, out, context).await?;
            if let (Read::Latest(_), [stage, rest @ ..]) = (&source.read, &scan.stages[..])
                && let Step::Subquery(grid, windows) = &stage.1
                && windows.looks_for_resets()
            {
                stage.apply(&series.labels, out, context).await?;
                pair.redo_switches((extent, &picks), (*grid, windows), out, context).await?;
                return Ok(rest);
            }
        }
    }
    Ok(&scan.stages)
}

/// The windows of a [`Read::Counter`], with the earlier samples that it looks at.
pub fn with_history(extent: &Extent) -> Extent {
    Extent { width: extent.width + hold::history_ms(extent.width), ..*extent }
}

/// What a query for a range selector itself returns.
pub fn points(series: &Series<'_>, extent: &Extent) -> Result<Vec<(i64, Value)>> {
    let (mut buffers, mut runs, mut spliced) = (Vec::new(), Vec::new(), Spliced::default());
    let (pair, (ends, width)) = (Pair::new(series, &mut buffers, false)?, extent.with_margins());
    pair.timelines.window(ends.start - width, ends.start, &mut runs);
    extent.points(pair.window(&runs, (ends.start - width, ends.start), &mut spliced, false))
}

impl<'a> Pair<'a> {
    fn new(
        series: &'a Series<'a>,
        buffers: &'a mut Vec<Buffer>,
        totals_only: bool,
    ) -> Result<Self> {
        buffers.resize_with(1 + series.others.len(), Buffer::default);
        let samples = buffers.iter_mut().zip(series.replicas());
        let samples = samples.map(|(buffer, own)| buffer.live(&own, totals_only)).try_collect()?;
        Ok(Self { series, timelines: Timelines::of(series), samples })
    }

    /// Makes the column of the replica that most steps read, and says which that is.
    async fn read_usual(
        &self,
        chosen: impl Iterator<Item = usize>,
        source: &Source,
        out: &mut Values,
        context: &mut Context,
    ) -> Result<usize> {
        let mut counts = vec![0; self.samples.len()];
        chosen.for_each(|replica| counts[replica] += 1);
        let usual = counts.iter().position_max().unwrap_or_default();
        let series = self.series.replicas().nth(usual).expect("each replica has a count");
        source.read(&series, out, context).await?;
        Ok(usual)
    }

    /// Returns the replica and the time of each step's sample.
    async fn read_latest(
        &self,
        source: &Source,
        Extent { ends, width, .. }: &Extent,
        out: &mut Values,
        context: &mut Context,
    ) -> Result<Vec<Option<Pick>>> {
        let mut picks = Vec::with_capacity(ends.len);
        let is_counter = matches!(source.read, Read::Counter(_)) && ends.step > 0;
        // Steps before the first count too, so that a step is the same in every range.
        let earlier = if is_counter { hold::reach_ms(*width) / ends.step } else { 0 };
        let mut hold = is_counter.then(|| Hold::new(&self.samples, *width));
        for step in -earlier..ends.len as i64 {
            let end = ends.start + step * ends.step;
            let chosen = self.timelines.instant(end - width, end);
            let shown = chosen.map(|own| hold.as_mut().map_or(own, |hold| hold.show(own)));
            picks.extend((step >= 0).then_some(shown));
            context.budget.pace(CHOICE_POINTS * self.samples.len()).await?;
        }
        let chosen = picks.iter().flatten().map(|pick| pick.0);
        let usual = self.read_usual(chosen, source, out, context).await?;
        for (step, pick) in picks.iter().enumerate() {
            let value = match (*pick, &source.read) {
                (None, _) => None,
                (Some((replica, _)), _)
                    if replica == usual && !is_counter && out.get(step).is_some() =>
                {
                    continue;
                }
                (Some((replica, time)), Read::Latest(_) | Read::Counter(_)) => {
                    self.samples[replica].between(time - 1, time).last().map(|own| own.1)
                }
                (Some((_, time)), _) => Some(seconds(time).into()),
            };
            out.set(step, value);
        }
        Ok(picks)
    }

    async fn read_windows(
        &self,
        source: &Source,
        windows: &Windows,
        out: &mut Values,
        context: &mut Context,
    ) -> Result<()> {
        let (ends, width) = windows.extent.with_margins();
        let (mut chosen, mut runs) = (Vec::with_capacity(ends.len), Vec::new());
        let (mut spliced, mut of_spliced) = (Spliced::default(), Values::absent(ends.len));
        let (labels, is_counter) = (&self.series.labels, windows.looks_for_resets());
        for (step, is_whole) in self.timelines.first_is_whole(ends, width).enumerate() {
            if is_whole {
                chosen.push(Some(0));
                continue;
            }
            let end = ends.time(step);
            self.timelines.window(end - width, end, &mut runs);
            // Two samples of different replicas can be a moment apart, and a skew would be all their difference.
            if let [_, .., last] = runs[..]
                && windows.reads_last_two()
                && self.samples[last.replica].between(end - width, end).len() > 1
            {
                runs.drain(..runs.len() - 1);
            }
            chosen.push(runs.iter().exactly_one().ok().map(|run| run.replica));
            if runs.len() > 1 {
                let samples = self.window(&runs, (end - width, end), &mut spliced, is_counter);
                windows.redo(step, labels, samples, &mut of_spliced, context).await?;
            }
            context.budget.pace(CHOICE_POINTS * (self.samples.len() + runs.len())).await?;
        }
        let usual = self.read_usual(chosen.iter().flatten().copied(), source, out, context).await?;
        for (step, replica) in chosen.into_iter().enumerate().filter(|own| own.1 != Some(usual)) {
            let Some(replica) = replica else {
                out.set(step, of_spliced.get(step));
                continue;
            };
            let samples = self.samples[replica].between(ends.time(step) - width, ends.time(step));
            windows.redo(step, labels, samples, out, context).await?;
        }
        windows.check_counter(labels, out, &mut context.notes);
        Ok(())
    }

    /// Evaluates again those of a subquery's windows in which its selector switches replicas.
    async fn redo_switches(
        &self,
        (inner, picks): (&Extent, &[Option<Pick>]),
        (grid, windows): (Grid, &Windows),
        out: &mut Values,
        context: &mut Context,
    ) -> Result<()> {
        let (times, mut spliced) = (Vec::from_iter(grid.times()), Spliced::default());
        let Extent { ends, width, .. } = windows.extent;
        for (step, within) in ends.windows(&times, width).enumerate() {
            context.budget.pace(within.len()).await?;
            if picks[within.clone()].iter().flatten().map(|pick| pick.0).all_equal() {
                continue;
            }
            let (first, last) = (inner.ends.time(within.start), inner.ends.time(within.end - 1));
            spliced.clear();
            for (at, (replica, time)) in within.filter_map(|at| Some((at, picks[at]?))) {
                let run = Run { replica, first_ms: time, last_ms: time };
                spliced.add(&self.samples, run, (first - inner.width, last), times[at] - time);
            }
            windows.redo(step, &self.series.labels, spliced.samples(true), out, context).await?;
        }
        Ok(())
    }

    fn window<'s>(
        &'s self,
        runs: &[Run],
        (start, end): (i64, i64),
        spliced: &'s mut Spliced,
        is_counter: bool,
    ) -> Samples<'s> {
        if let [run] = runs {
            return self.samples[run.replica].between(start, end);
        }
        spliced.clear();
        runs.iter().for_each(|&run| spliced.add(&self.samples, run, (start, end), 0));
        spliced.samples(is_counter)
    }
}

impl Spliced {
    fn clear(&mut self) {
        self.times.clear();
        self.floats.clear();
        self.histogram_times.clear();
        self.histograms.clear();
        self.switches.clear();
        self.last = None;
    }

    /// Adds a run, dated `later_ms` later. A switch looks only at the samples within `start` and `end`.
    fn add(&mut self, replicas: &[Samples<'_>], run: Run, (start, end): (i64, i64), later_ms: i64) {
        if let Some((old, old_ms)) = self.last.replace((run.replica, run.last_ms))
            && old != run.replica
        {
            let [old, new] = [old, run.replica].map(|own| replicas[own].between(start, end));
            let at = self.times.len() + self.histogram_times.len();
            self.switches.push(Switch::new(at, (old, old_ms), (new, run.first_ms), later_ms));
        }
        let samples = replicas[run.replica].between(run.first_ms - 1, run.last_ms);
        self.times.extend(samples.times.iter().map(|time| time + later_ms));
        self.floats.extend_from_slice(samples.floats);
        self.histogram_times.extend(samples.histogram_times.iter().map(|time| time + later_ms));
        self.histograms.extend_from_slice(samples.histograms);
    }

    fn samples(&mut self, is_counter: bool) -> Samples<'_> {
        let Self { times, floats, histogram_times, histograms, switches, .. } = self;
        if is_counter && histograms.is_empty() {
            if !switches.iter().all(|switch| switch.is_in_order(floats)) {
                counter::join(times, floats, switches);
            }
        } else if is_counter && floats.is_empty() {
            counter::join(histogram_times, histograms, switches);
        }
        Samples { times, floats, histogram_times, histograms, ..Samples::default() }
    }
}
