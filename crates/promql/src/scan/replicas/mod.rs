//! Reads the replicas of an HA pair as one series.
//!
//! Replicas scrape at different instants, so interleaving them would double counts. Each step therefore
//! reads one replica if it can, and otherwise a splice that the dates alone decide. Values matter only to a
//! function that takes a fall for a restart: see [`counter`]. `journal/ha-right-clocks.md` has the reasons.

mod choose;
mod counter;
mod merge;
mod readings;
mod skew;
mod splice;
mod switch;
mod thinned;

use std::sync::OnceLock;

use choose::{LOOKAHEAD_MS, Pick, Run, Timelines};
use counter::{Counter, FAR_EVIDENCE_MS};
use itertools::Itertools;
use skew::MAX_SKEW_MS;
use splice::Spliced;
use thinned::{Choice, Reader};
use treering_core::Result;
use treering_eval::Column;
use treering_metrics::{Millis, Needs, Series};

use super::{Context, Extent, RawKind, Read, Source, Windows, source::Buffer};
use crate::{
    functions::{Samples, seconds},
    values::{Value, Values},
};

/// What choosing costs for one step and replica, in points.
const CHOICE_POINTS: usize = 16;
/// How long before a window the samples lie that decide which of the fixed series' are in it.
const HISTORY_MS: i64 = 2 * LOOKAHEAD_MS;
/// The same for a counter's, once two replicas are in sight.
const COUNTER_HISTORY_MS: i64 = LOOKAHEAD_MS + FAR_EVIDENCE_MS;

/// A series that has several replicas.
struct Pair<'a> {
    series: &'a Series<'a>,
    /// Made once some window needs them.
    timelines: OnceLock<Timelines<'a>>,
    /// Each replica's, without stale markers.
    samples: Vec<Samples<'a>>,
    totals_only: bool,
}

/// Makes the column of a selector, or else returns the times at which summaries do not do for that.
pub async fn read(
    source: &Source,
    series: &Series<'_>,
    out: &mut Values,
    context: &mut Context,
) -> Result<Vec<Millis>> {
    let mut buffers = Vec::new();
    let pair = Pair::new(series, &mut buffers, source.totals_only)?;
    let choices = match pair.choose_from_summaries(&source.read) {
        Ok(choices) => choices,
        Err(doubts) => return Ok(doubts),
    };
    match &source.read {
        Read::Windows(windows) if windows.is_counter => {
            pair.read_merged(windows, out, context).await?;
        }
        Read::Windows(windows) => pair.read_windows(source, windows, choices, out, context).await?,
        Read::Counter(extent) => pair.read_latest_of_merged(extent, out, context).await?,
        Read::Latest(extent) | Read::LatestTime(extent) | Read::InfoTime(extent) => {
            pair.read_latest(source, extent, choices, out, context).await?;
        }
    }
    Ok(Vec::new())
}

/// How far before and after its windows a read looks at a pair's samples.
pub fn margins_ms(read: &Read) -> (i64, i64) {
    match read {
        Read::Windows(windows) if windows.looks_for_resets() => (MAX_SKEW_MS, MAX_SKEW_MS),
        Read::Windows(windows) if !windows.is_counter => (0, 0),
        Read::Windows(_) | Read::Counter(_) => (COUNTER_HISTORY_MS - HISTORY_MS, LOOKAHEAD_MS),
        _ => (0, LOOKAHEAD_MS),
    }
}

/// The windows under a counter's subquery, with the earlier samples that they look at.
pub fn with_history(extent: &Extent) -> Extent {
    Extent { width: extent.width + HISTORY_MS, ..*extent }
}

/// What a query for a range selector itself returns.
pub fn points(series: &Series<'_>, extent: &Extent) -> Result<Vec<(i64, Value)>> {
    let mut buffers = Vec::new();
    let mut runs = Vec::new();
    let mut spliced = Spliced::default();
    let pair = Pair::new(series, &mut buffers, false)?;
    let (ends, width) = extent.with_margins();
    pair.timelines().window((ends.start - width, ends.start), &mut runs);
    extent.points(spliced.of(&pair, &runs, |_| 0)?)
}

/// What [`merged`] looks at.
pub fn needs_to_merge(kind: RawKind) -> Needs {
    let history_ms = if kind == RawKind::Counter { COUNTER_HISTORY_MS } else { HISTORY_MS };
    Needs { history_ms, lookahead_ms: LOOKAHEAD_MS, ..Needs::default() }
}

/// A pair's samples as those of one series. `None` is a stale marker, where an instant selector ends it.
///
/// A reader with a lookback gets no sample while the series is ended, since that would revive it. It
/// gets one wherever the series returns, by whichever replica.
pub fn merged(
    series: &Series<'_>,
    extent: &Extent,
    kind: RawKind,
) -> Result<Vec<(i64, Option<Value>)>> {
    let mut buffers = Vec::new();
    let start = extent.ends.start - extent.width;
    let end = extent.ends.start;
    let pair = Pair::new(series, &mut buffers, false)?;
    let timelines = pair.timelines();
    let shows = |time: i64| timelines.instant(time - LOOKAHEAD_MS, time).is_some();
    let mut counter = (kind == RawKind::Counter).then(|| Counter::of(&pair.samples));
    let reach_ms = extent.width + HISTORY_MS;
    let mut picks = match &mut counter {
        Some(counter) => merge::of_counter(timelines, counter, (start, end), reach_ms),
        None => merge::by_dates(timelines, (start, end), reach_ms),
    };
    if extent.lookback > 0 {
        picks.retain(|pick| shows(pick.1));
        let returns = timelines.after_markers(start, end);
        for pick in returns.filter(|pick| shows(pick.1) && !shows(pick.1 - 1)) {
            let Err(at) = picks.binary_search_by_key(&pick.1, |known| known.1) else { continue };
            let steps = [
                picks[..at].last().map(|&early| (pick, early)),
                picks.get(at).map(|&late| (late, pick)),
            ];
            let steps_back = |counter: &mut Counter| {
                let mut switches =
                    steps.into_iter().flatten().filter(|(late, early)| late.0 != early.0);
                switches.any(|(late, early)| counter.is_older(timelines, late, early))
            };
            if !counter.as_mut().is_some_and(steps_back) {
                picks.insert(at, pick);
            }
        }
    }
    let values = picks.into_iter().map(|pick| (pick.1, pair.value(pick)));
    let markers = timelines.markers(start, end).dedup();
    let markers = markers.filter(|&time| !shows(time)).map(|time| (time, None));
    Ok(values.merge_by(markers, |a, b| a.0 <= b.0).dedup_by(|a, b| a.0 == b.0).collect())
}

impl<'a> Pair<'a> {
    fn new(
        series: &'a Series<'a>,
        buffers: &'a mut Vec<Buffer>,
        totals_only: bool,
    ) -> Result<Self> {
        buffers.resize_with(1 + series.others.len(), Buffer::default);
        let samples = buffers.iter_mut().zip(series.replicas());
        let samples =
            samples.map(|(buffer, replica)| buffer.live(&replica, totals_only)).try_collect()?;
        Ok(Self { series, timelines: OnceLock::new(), samples, totals_only })
    }

    fn timelines(&self) -> &Timelines<'a> {
        self.timelines.get_or_init(|| Timelines::of(self.series))
    }

    /// Each step's choice if some samples were read from summaries, or the times that must be decoded first.
    fn choose_from_summaries(&self, read: &Read) -> Result<Option<Vec<Choice>>, Vec<Millis>> {
        if self.samples.iter().all(|samples| samples.skipped.is_empty()) {
            return Ok(None);
        } else if self.series.replicas().any(|replica| !replica.histograms.is_empty()) {
            return Err(vec![Millis::ALL]);
        }
        let (windows, reader) = match read {
            Read::Windows(windows) => (windows.extent.with_margins(), Reader::Range),
            Read::Latest(extent)
            | Read::Counter(extent)
            | Read::LatestTime(extent)
            | Read::InfoTime(extent) => ((extent.ends, extent.width), Reader::Instant),
        };
        let choices = thinned::choose(self.series, &self.samples, windows, reader);
        let doubts = thinned::doubts(&self.samples, &choices, windows, margins_ms(read));
        if doubts.is_empty() { Ok(Some(choices)) } else { Err(doubts) }
    }

    fn replica(&self, replica: usize) -> Series<'a> {
        self.series.replicas().nth(replica).expect("it was chosen among the series' replicas")
    }

    fn value(&self, (replica, time): Pick) -> Option<Value> {
        self.samples[replica].between(time - 1, time).last().map(|sample| sample.1)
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
        source.read(&self.replica(usual), out, context).await?;
        Ok(usual)
    }

    async fn read_latest(
        &self,
        source: &Source,
        &Extent { ends, width, .. }: &Extent,
        choices: Option<Vec<Choice>>,
        out: &mut Values,
        context: &mut Context,
    ) -> Result<()> {
        let mut picks = Vec::with_capacity(ends.len);
        for (step, end) in ends.times().enumerate() {
            picks.push(match choices.as_ref().map_or(Choice::Open, |choices| choices[step]) {
                Choice::Empty => None,
                Choice::Replica(replica) => {
                    let latest = self.samples[replica].between(end - width, end).times.last();
                    latest.map(|&time| (replica, time))
                }
                Choice::Open => {
                    context.budget.pace(CHOICE_POINTS * self.samples.len()).await?;
                    self.timelines().instant(end - width, end)
                }
            });
        }
        let chosen = picks.iter().flatten().map(|pick| pick.0);
        let usual = self.read_usual(chosen, source, out, context).await?;
        let value = |pick: Pick| match source.read {
            Read::Latest(_) => self.value(pick),
            _ => Some(seconds(pick.1).into()),
        };
        for (step, pick) in picks.into_iter().enumerate() {
            if !(pick.is_some_and(|pick| pick.0 == usual) && out.has(step)) {
                out.set(step, pick.and_then(value));
            }
        }
        Ok(())
    }

    /// The fixed series that all steps under a counter's subquery read, so that none goes back behind another.
    async fn merge(&self, time: (i64, i64), context: &mut Context) -> Result<Vec<Pick>> {
        let counter = &mut Counter::of(&self.samples);
        let picks = merge::of_counter(self.timelines(), counter, time, LOOKAHEAD_MS);
        let count: usize = self.samples.iter().map(Samples::len).sum();
        context.budget.pace(CHOICE_POINTS * count).await?;
        Ok(picks)
    }

    async fn read_latest_of_merged(
        &self,
        &Extent { ends, width, .. }: &Extent,
        out: &mut Values,
        context: &mut Context,
    ) -> Result<()> {
        let picks = self.merge((ends.start - width, ends.end()), context).await?;
        out.drops_name = false;
        out.reset(ends.len);
        for (step, end) in ends.times().enumerate() {
            let latest = picks[..picks.partition_point(|pick| pick.1 <= end)].last();
            if let Some(&pick) = latest.filter(|pick| pick.1 > end - width)
                && self.timelines().instant(end - width, end).is_some()
            {
                out.set(step, self.value(pick));
            }
            context.budget.pace(CHOICE_POINTS * self.samples.len()).await?;
        }
        context.budget.check(out.memory_bytes())
    }

    async fn read_merged(
        &self,
        windows: &Windows,
        out: &mut Values,
        context: &mut Context,
    ) -> Result<()> {
        let (ends, width) = windows.extent.with_margins();
        let picks = self.merge((ends.start - width, ends.end()), context).await?;
        // A run would take in the samples that were left out between two picks.
        let follows = |&(replica, time): &Pick, next: &Pick| {
            replica == next.0 && self.samples[replica].between(time, next.1).len() == 1
        };
        let run = |picks: &[Pick]| Run {
            replica: picks[0].0,
            first_ms: picks[0].1,
            last_ms: picks[picks.len() - 1].1,
        };
        let runs = picks.chunk_by(follows).map(run).collect_vec();
        let mut spliced = Spliced::default();
        let samples = spliced.of(self, &runs, |_| 0)?;
        let Context { notes, budget, frames, .. } = context;
        out.drops_name = false;
        windows.fill(&self.series.labels, samples, out, notes, (budget, frames)).await
    }

    async fn read_windows(
        &self,
        source: &Source,
        windows: &Windows,
        choices: Option<Vec<Choice>>,
        out: &mut Values,
        context: &mut Context,
    ) -> Result<()> {
        let (ends, width) = windows.extent.with_margins();
        let choices = choices.unwrap_or_else(|| {
            let choice = |is_whole| if is_whole { Choice::Replica(0) } else { Choice::Open };
            self.timelines().first_is_whole(ends, width).map(choice).collect()
        });
        let mut chosen = Vec::with_capacity(ends.len);
        let mut runs = Vec::new();
        let mut spliced = Spliced::default();
        let mut of_spliced = Values::absent(ends.len);
        let labels = &self.series.labels;
        let mut counter = None;
        for (step, choice) in choices.into_iter().enumerate() {
            if choice != Choice::Open {
                chosen.push(if let Choice::Replica(replica) = choice {
                    Some(replica)
                } else {
                    None
                });
                continue;
            }
            let end = ends.time(step);
            self.timelines().window((end - width, end), &mut runs);
            // Two samples of different replicas can be a moment apart, and a skew would be all their difference.
            if let [_, .., last] = runs[..]
                && windows.reads_last_two()
                && self.samples[last.replica].between(end - width, end).len() > 1
            {
                runs.drain(..runs.len() - 1);
            }
            chosen.push(runs.iter().exactly_one().ok().map(|run| run.replica));
            if runs.len() > 1 {
                let samples = if windows.looks_for_resets() {
                    let counter = counter.get_or_insert_with(|| Counter::of(&self.samples));
                    let ahead_ms = self.revise(counter, (end - width, end), &mut runs);
                    spliced.of(self, &runs, |replica| ahead_ms[replica])?
                } else {
                    spliced.of(self, &runs, |_| 0)?
                };
                windows.redo(step, labels, samples, &mut of_spliced, context).await?;
            }
            context.budget.pace(CHOICE_POINTS * (self.samples.len() + runs.len())).await?;
        }
        let usual = self.read_usual(chosen.iter().flatten().copied(), source, out, context).await?;
        for (step, replica) in
            chosen.into_iter().enumerate().filter(|choice| choice.1 != Some(usual))
        {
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

    /// Revises a counter's runs, which the dates chose. Returns how much earlier each replica's samples are dated.
    ///
    /// Under a skew that no slow scrape explains it chooses again, by the clock of the replica that ends the
    /// window. Then each run loses the readings that are older than the one before it.
    fn revise(
        &self,
        counter: &mut Counter,
        (start, end): (i64, i64),
        runs: &mut Vec<Run>,
    ) -> Vec<i64> {
        counter.sight = (start - MAX_SKEW_MS, end + MAX_SKEW_MS);
        if counter.is_in_order(counter.sight) {
            return vec![0; self.samples.len()];
        }
        let timelines = self.timelines();
        let last = runs[runs.len() - 1].replica;
        let ahead_ms = |replica: usize| {
            let switches = runs.array_windows().rev().filter(|_| replica != last);
            let mut times = switches.flat_map(|[before, after]| [before.last_ms, after.first_ms]);
            times.find_map(|near_ms| counter.ahead_ms([replica, last], near_ms)).unwrap_or(0)
        };
        let ahead_ms = (0..self.samples.len()).map(ahead_ms).collect_vec();
        let interval_ms = timelines.interval_ms(counter.sight.0, counter.sight.1).unwrap_or(0);
        let is_skewed = ahead_ms.iter().any(|ahead_ms| ahead_ms.abs() > interval_ms);
        if is_skewed {
            timelines.redated((start, end), &ahead_ms).window((start, end), runs);
            for run in runs.iter_mut() {
                run.first_ms += ahead_ms[run.replica];
                run.last_ms += ahead_ms[run.replica];
            }
        }
        let mut latest: Option<Pick> = None;
        runs.retain_mut(|run| {
            let mut is_older = |time: i64| {
                latest.filter(|early| early.0 != run.replica).is_some_and(|early| {
                    let skew_ms = counter.ahead_ms([run.replica, early.0], early.1);
                    let skew_ms = skew_ms.unwrap_or(ahead_ms[run.replica] - ahead_ms[early.0]);
                    counter.is_older_under(timelines, (run.replica, time), early, skew_ms)
                })
            };
            let samples = self.samples[run.replica].between(run.first_ms - 1, run.last_ms);
            let first_ms = samples.iter().map(|sample| sample.0).find(|&time| !is_older(time));
            let Some(first_ms) = first_ms else { return false };
            run.first_ms = first_ms;
            latest = Some((run.replica, run.last_ms));
            true
        });
        if is_skewed { ahead_ms } else { vec![0; self.samples.len()] }
    }
}
