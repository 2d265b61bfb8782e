//! Reads the replicas of an HA pair as one series.
//!
//! Replicas scrape at different instants and their clocks differ, so interleaving them would double
//! counts and show counters going back. Each step therefore reads one replica if it can, and gives
//! the answer that this replica would. `journal/ha-by-window.md` compares the other ways.

mod choose;
mod counter;
mod merge;
mod order;
mod skew;
mod thinned;

use std::sync::{Arc, OnceLock};

use choose::{LOOKAHEAD_MS, Pick, Run, Timelines};
use itertools::Itertools;
use order::{CONTEXT_MS, MAX_SKEW_MS, Readings};
use thinned::{Choice, Reader};
use treering_core::Result;
use treering_eval::Column;
use treering_metrics::{Millis, Needs, Series};

use super::{
    Context, Extent, RawKind, Read, Source, Windows, source::Buffer,
    windows::is_named_like_a_counter,
};
use crate::{
    functions::{Samples, seconds},
    histogram::{Hint, Histogram},
    values::{Value, Values, metric_name},
};

/// What choosing costs for one step and replica, in points.
const CHOICE_POINTS: usize = 16;
/// How long before a window the samples lie that decide what a counter shows in it.
const HISTORY_MS: i64 = MAX_SKEW_MS + CONTEXT_MS;

/// A series that has several replicas.
struct Pair<'a> {
    series: &'a Series<'a>,
    /// Made once some window needs them.
    timelines: OnceLock<Timelines<'a>>,
    /// Each replica's, without stale markers.
    samples: Vec<Samples<'a>>,
    is_named_like_a_counter: bool,
}

/// The samples of one window, from several replicas.
#[derive(Default)]
struct Spliced {
    times: Vec<i64>,
    floats: Vec<f64>,
    histogram_times: Vec<i64>,
    histograms: Vec<Arc<Histogram>>,
    /// Kept from one window to the next.
    switches: counter::Switches,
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
        Read::Latest(extent)
        | Read::Counter(extent)
        | Read::LatestTime(extent)
        | Read::InfoTime(extent) => pair.read_latest(source, extent, choices, out, context).await?,
    }
    Ok(Vec::new())
}

/// How far before and after its windows a read looks at a pair's samples.
pub fn margins_ms(read: &Read) -> (i64, i64) {
    match read {
        Read::Windows(windows) if windows.looks_for_resets() => (MAX_SKEW_MS, MAX_SKEW_MS),
        Read::Windows(windows) if !windows.is_counter => (0, 0),
        Read::Counter(_) => (MAX_SKEW_MS, LOOKAHEAD_MS),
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
    let readings = pair.readings(ends.start - width, ends.start);
    pair.timelines().window((readings.start, readings.end), false, &mut runs);
    let is_counter = |run: &Run| {
        pair.looks_like_a_counter(
            readings.between(run.first_ms - CONTEXT_MS, run.first_ms + CONTEXT_MS),
        )
    };
    for (run, (ordered, _)) in
        runs.iter().zip(counter::in_order(readings, &runs, &mut spliced.switches))
    {
        let hides_some = ordered.first_ms > run.first_ms && is_counter(run);
        spliced.add(&pair.samples, if hides_some { ordered } else { *run }, 0);
    }
    extent.points(spliced.samples())
}

/// What [`merged`] looks at.
pub fn needs_to_merge() -> Needs {
    Needs { history_ms: HISTORY_MS, lookahead_ms: LOOKAHEAD_MS, ..Needs::default() }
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
    let is_counter =
        |readings: Readings<'_>| kind == RawKind::Counter || pair.looks_like_a_counter(readings);
    let shows = |time: i64| pair.timelines().instant(time - LOOKAHEAD_MS, time).is_some();
    let picks = merge::samples(
        pair.timelines(),
        &pair.samples,
        (start - MAX_SKEW_MS, end + MAX_SKEW_MS),
        extent.width + HISTORY_MS,
        is_counter,
    );
    let values = picks
        .iter()
        .copied()
        .filter(|pick| start < pick.1 && pick.1 <= end)
        .filter(|pick| extent.lookback == 0 || shows(pick.1));
    let mut last_return = None;
    let returns = pair.timelines().after_markers(start, end).filter_map(|time| {
        let shown = pair.timelines().instant(time - LOOKAHEAD_MS, time)?;
        let at = picks.partition_point(|pick| pick.1 < time);
        let before = picks[..at].last().copied();
        let shown = before.filter(|pick| pick.1 > shown.1).unwrap_or(shown);
        // By a wrong clock, it could be out of order with the samples around it.
        let returned = last_return.filter(|&(time, _)| before.is_none_or(|pick| pick.1 < time));
        let steps = [
            before.map(|pick| (shown, pick)),
            returned.map(|(_, pick)| (shown, pick)),
            picks.get(at).map(|&pick| (pick, shown)),
        ];
        let falls = |(late, early)| merge::may_step_back(&pair.samples, late, early, is_counter);
        if extent.lookback == 0 || shows(time - 1) || steps.into_iter().flatten().any(falls) {
            return None;
        }
        last_return = Some((time, shown));
        last_return
    });
    let values = values.map(|pick| (pick.1, pick)).merge_by(returns, |a, b| a.0 <= b.0);
    let values = values.map(|(time, pick)| (time, pair.readings(i64::MIN, end).value(pick)));
    let markers = pair.timelines().markers(start, end).dedup();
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
        let is_named_like_a_counter = is_named_like_a_counter(metric_name(&series.labels));
        Ok(Self { series, timelines: OnceLock::new(), samples, is_named_like_a_counter })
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
            Read::Windows(windows) => {
                let is_counter = windows.looks_for_resets();
                (windows.extent.with_margins(), Reader::Range { is_counter })
            }
            Read::Latest(extent)
            | Read::Counter(extent)
            | Read::LatestTime(extent)
            | Read::InfoTime(extent) => ((extent.ends, extent.width), Reader::Instant),
        };
        let choices = thinned::choose(self.series, &self.samples, windows, reader);
        let doubts = thinned::doubts(&self.samples, &choices, windows, margins_ms(read));
        if doubts.is_empty() { Ok(Some(choices)) } else { Err(doubts) }
    }

    fn readings(&self, start: i64, end: i64) -> Readings<'_> {
        Readings { replicas: &self.samples, start, end }
    }

    fn looks_like_a_counter(&self, readings: Readings<'_>) -> bool {
        readings.look_like_a_counter(self.is_named_like_a_counter)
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

    async fn read_latest(
        &self,
        source: &Source,
        &Extent { ends, width, .. }: &Extent,
        choices: Option<Vec<Choice>>,
        out: &mut Values,
        context: &mut Context,
    ) -> Result<()> {
        let mut picks = Vec::with_capacity(ends.len);
        let is_counter = matches!(source.read, Read::Counter(_));
        let mut holder = None;
        // The steps of a counter's subquery read one fixed series, so that none goes back behind another.
        let mut fixed = Vec::new();
        if is_counter {
            let time = (ends.start - width - MAX_SKEW_MS, ends.end());
            fixed = merge::samples(self.timelines(), &self.samples, time, LOOKAHEAD_MS, |_| true);
            context
                .budget
                .pace(CHOICE_POINTS * self.samples.iter().map(Samples::len).sum::<usize>())
                .await?;
        }
        for (step, end) in ends.times().enumerate() {
            match choices.as_ref().map_or(Choice::Open, |choices| choices[step]) {
                Choice::Open => {}
                Choice::Empty => {
                    picks.push(None);
                    continue;
                }
                Choice::Replica(replica) => {
                    let latest = self.samples[replica].between(end - width, end).times.last();
                    picks.push(latest.map(|&time| ((replica, time), (replica, time))));
                    continue;
                }
            }
            let holder =
                holder.get_or_insert_with(|| counter::Holder::new(self.timelines(), width));
            let readings = self.readings(
                end - width - if is_counter { HISTORY_MS } else { 0 },
                end + LOOKAHEAD_MS,
            );
            picks.push(self.timelines().instant(end - width, end).and_then(|chosen| {
                let latest = fixed[..fixed.partition_point(|pick| pick.1 <= end)].last();
                // The older readings that it hides keep the series within the lookback for that much longer.
                let is_held =
                    |pick: &&Pick| pick.1 > end - width || (chosen.1 - pick.1).abs() <= MAX_SKEW_MS;
                if let Some(&shown) = latest.filter(is_held) {
                    return Some((chosen, shown));
                } else if is_counter
                    && merge::is_passed_over(self.timelines(), &self.samples, chosen)
                {
                    return None;
                }
                let is_counter = || is_counter || self.looks_like_a_counter(readings);
                Some((chosen, holder.show(readings, chosen, is_counter)))
            }));
            context.budget.pace(CHOICE_POINTS * self.samples.len()).await?;
        }
        let chosen = picks.iter().flatten().map(|(chosen, _)| chosen.0);
        let usual = self.read_usual(chosen, source, out, context).await?;
        let value = |shown: Pick| match source.read {
            Read::Latest(_) | Read::Counter(_) => self.readings(i64::MIN, i64::MAX).value(shown),
            _ => Some(seconds(shown.1).into()),
        };
        for (step, pick) in picks.into_iter().enumerate() {
            let is_usual = pick.is_some_and(|(chosen, shown)| chosen == shown && shown.0 == usual);
            if !(is_usual && out.has(step)) {
                out.set(step, pick.and_then(|(_, shown)| value(shown)));
            }
        }
        Ok(())
    }

    async fn read_merged(
        &self,
        windows: &Windows,
        out: &mut Values,
        context: &mut Context,
    ) -> Result<()> {
        let (ends, width) = windows.extent.with_margins();
        let mut spliced = Spliced::default();
        let time = (ends.start - width, ends.end());
        for (replica, time) in
            merge::samples(self.timelines(), &self.samples, time, LOOKAHEAD_MS, |_| true)
        {
            spliced.add(&self.samples, Run { replica, first_ms: time, last_ms: time }, 0);
        }
        let Context { notes, budget, frames, .. } = context;
        budget.pace(CHOICE_POINTS * self.samples.iter().map(Samples::len).sum::<usize>()).await?;
        out.drops_name = false;
        windows.fill(&self.series.labels, spliced.samples(), out, notes, (budget, frames)).await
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
        let is_counter = windows.looks_for_resets();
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
            self.timelines().window((end - width, end), is_counter, &mut runs);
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

    /// The samples of a window that has several runs. A counter's are dated by the first run's clock.
    fn window<'s>(
        &self,
        runs: &[Run],
        (start, end): (i64, i64),
        spliced: &'s mut Spliced,
        is_counter: bool,
    ) -> Samples<'s> {
        spliced.clear();
        if !is_counter {
            runs.iter().for_each(|&run| spliced.add(&self.samples, run, 0));
            return spliced.samples();
        }
        let mut last_ms = start;
        for (mut run, shift_ms) in counter::in_order(
            self.readings(start - MAX_SKEW_MS, end + MAX_SKEW_MS),
            runs,
            &mut spliced.switches,
        ) {
            if runs.last().is_some_and(|last| last.last_ms == run.last_ms)
                && self.samples[run.replica].between(run.last_ms, end).is_empty()
            {
                run.last_ms = i64::MAX;
            }
            run.first_ms = run.first_ms.max(last_ms + 1 - shift_ms);
            run.last_ms = run.last_ms.min(end - shift_ms);
            spliced.add(&self.samples, run, shift_ms);
            last_ms = spliced.samples().last().map_or(last_ms, |sample| sample.0);
        }
        spliced.samples()
    }
}

impl Spliced {
    fn clear(&mut self) {
        self.times.clear();
        self.floats.clear();
        self.histogram_times.clear();
        self.histograms.clear();
    }

    /// Adds a run, dated `later_ms` later.
    fn add(&mut self, replicas: &[Samples<'_>], run: Run, later_ms: i64) {
        let samples = replicas[run.replica].between(run.first_ms - 1, run.last_ms);
        let known = self.histograms.len();
        self.times.extend(samples.times.iter().map(|time| time + later_ms));
        self.floats.extend_from_slice(samples.floats);
        self.histogram_times.extend(samples.histogram_times.iter().map(|time| time + later_ms));
        self.histograms.extend_from_slice(samples.histograms);
        // A hint speaks of the sample before it, which was one of its own replica.
        if let ([.., before], [first, ..]) = self.histograms.split_at_mut(known)
            && first.hint != Hint::Gauge
        {
            let hint = if first.falls_from(before) { Hint::Reset } else { Hint::NotReset };
            if first.hint != hint {
                Arc::make_mut(first).hint = hint;
            }
        }
    }

    fn samples(&self) -> Samples<'_> {
        let Self { times, floats, histogram_times, histograms, .. } = self;
        Samples { times, floats, histogram_times, histograms, ..Samples::default() }
    }
}
