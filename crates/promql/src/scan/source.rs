//! Turns a stored series into a column.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use treering_core::{Error, Labels, Matcher, Result, TimeRange};
use treering_eval::{ABSENT, Column, Grid, is_absent};
use treering_metrics::{Fidelity, Series as Stored, is_stale};

use super::{Context, Extent, Windows, replicas};
use crate::{
    functions::{Samples, seconds},
    histogram::{Hint, Histogram},
    values::{Value, Values},
};

#[derive(Clone, Serialize, Deserialize)]
pub struct Source {
    pub matchers: Vec<Matcher>,
    pub read: Read,
    /// Only the counts and sums of histograms will be looked at.
    pub totals_only: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Read {
    /// Each window's newest sample, unless that is a stale marker.
    Latest(Extent),
    /// The latest sample, under a subquery that takes a fall for a restart. An HA pair's is of one fixed series.
    Counter(Extent),
    /// The time of the newest sample.
    LatestTime(Extent),
    /// The latest sample's time, for series that must hold only floats.
    InfoTime(Extent),
    Windows(Windows),
}

impl Source {
    pub fn time(&self) -> TimeRange {
        match &self.read {
            Read::Latest(extent) | Read::LatestTime(extent) | Read::InfoTime(extent) => {
                extent.time()
            }
            Read::Counter(extent) | Read::Windows(Windows { extent, is_counter: true, .. }) => {
                replicas::with_history(extent).time()
            }
            Read::Windows(windows) => windows.extent.time(),
        }
    }

    /// The windows in which it looks at samples.
    pub fn windows(&self) -> treering_metrics::Windows {
        match &self.read {
            Read::Latest(extent) | Read::LatestTime(extent) | Read::InfoTime(extent) => {
                // Every summary keeps the last sample before an edge.
                extent.stored(Some(Fidelity::Presence))
            }
            Read::Counter(extent) | Read::Windows(Windows { extent, is_counter: true, .. }) => {
                replicas::with_history(extent).stored(None)
            }
            Read::Windows(windows) => {
                let fidelity = windows.function.and_then(|function| function.fidelity());
                let needs_sums = windows.function.is_some_and(|function| function.adds_samples());
                treering_metrics::Windows { needs_sums, ..windows.extent.stored(fidelity) }
            }
        }
    }

    /// The quick way for the commonest case, a few steps of a counter's `rate`. The floats must
    /// never fall. Returns false if it does not apply.
    #[inline]
    pub fn read_rising(
        &self,
        series: &Stored<'_>,
        out: &mut Values,
        context: &mut Context,
    ) -> bool {
        let Read::Windows(windows) = &self.read else { return false };
        let Stored { times, values: floats, skipped, .. } = *series;
        let samples = Samples { times, floats, skipped, never_falls: true, ..Samples::default() };
        series.histograms.is_empty() && windows.fill_rising(series, samples, out, context)
    }

    pub async fn read(
        &self,
        series: &Stored<'_>,
        out: &mut Values,
        context: &mut Context,
    ) -> Result<()> {
        out.drops_name = false;
        let (Extent { ends, width, .. }, wants_time) = match &self.read {
            Read::Latest(extent) | Read::Counter(extent) => (*extent, false),
            Read::InfoTime(_) if !series.histograms.is_empty() => {
                let labels = Labels::from_packed(series.labels.packed());
                return Err(Error::Execution(format!(
                    "an info metric must have float samples: {labels}"
                )));
            }
            Read::LatestTime(extent) | Read::InfoTime(extent) => (*extent, true),
            Read::Windows(windows) => {
                let samples = Samples {
                    never_falls: series.never_falls,
                    ..context.buffer.live(series, self.totals_only)?
                };
                return windows
                    .fill(
                        &series.labels,
                        samples,
                        out,
                        &mut context.notes,
                        (&mut context.budget, &mut context.frames),
                    )
                    .await;
            }
        };
        out.drops_name = wants_time;
        out.reset(ends.len);
        for (window, out) in ends.windows(series.times, width).zip(&mut out.floats) {
            if let Some(newest) = window.last() {
                // A stale marker has the same bits as a gap.
                let value = series.values[newest];
                *out = if wants_time && !is_stale(value) {
                    seconds(series.times[newest])
                } else {
                    value
                };
            }
        }
        context.budget.pace(ends.len).await?;
        if series.histograms.is_empty() {
            return Ok(());
        }
        let live = context.buffer.live(series, self.totals_only)?;
        let windows =
            ends.windows(series.histogram_times, width).zip(ends.windows(series.times, width));
        for (step, (histograms, floats)) in windows.enumerate() {
            let Some(time) = histograms.last().map(|newest| series.histogram_times[newest]) else {
                continue;
            };
            if floats.last().is_none_or(|newest| series.times[newest] < time) {
                let value =
                    live.histogram_times.binary_search(&time).ok().map(|found| match wants_time {
                        true => Value::Float(seconds(time)),
                        false => Value::Histogram(live.histograms[found].clone()),
                    });
                out.set(step, value);
            }
        }
        // Steps share a histogram for now, but a stage may give each its own.
        context.budget.check(out.memory_bytes())
    }
}

/// The hint of a counter's histogram, given whether it falls from the one before. Totals alone may not show that.
pub fn hint_of_step(falls: bool, totals_only: bool) -> Hint {
    match (falls, totals_only) {
        (false, _) => Hint::NotReset,
        (true, true) => Hint::Reset,
        (true, false) => Hint::Unknown,
    }
}

/// Room for one series' samples, kept from one series to the next.
#[derive(Default)]
pub struct Buffer {
    times: Vec<i64>,
    floats: Vec<f64>,
    histogram_times: Vec<i64>,
    histograms: Vec<Arc<Histogram>>,
}

impl Buffer {
    /// A stored series without its stale markers. Floats are copied only if they have one.
    pub fn live<'a>(&'a mut self, series: &Stored<'a>, totals_only: bool) -> Result<Samples<'a>> {
        self.clear();
        let mut before: Option<Arc<Histogram>> = None;
        for (&time, stored) in series.histogram_times.iter().zip(series.histograms) {
            if stored.is_stale() {
                continue;
            }
            let mut histogram = Histogram::from_stored(stored, before.as_deref())?;
            // As in Prometheus, resets are found by comparing values, whatever the sender said.
            // Finding them once here saves each window the comparison.
            if histogram.hint != Hint::Gauge {
                let falls = before.is_some_and(|before| histogram.falls_from(&before));
                histogram.hint = hint_of_step(falls, totals_only);
            }
            let histogram = Arc::new(histogram);
            self.histogram_times.push(time);
            self.histograms.push(if totals_only {
                histogram.totals().into()
            } else {
                histogram.clone()
            });
            before = Some(histogram);
        }
        if !series.values.iter().fold(false, |any, &value| any | is_stale(value)) {
            return Ok(Samples {
                times: series.times,
                floats: series.values,
                skipped: series.skipped,
                ..self.samples()
            });
        }
        self.keep_floats(series.times.iter().copied(), series.values);
        Ok(Samples { skipped: series.skipped, ..self.samples() })
    }

    /// A subquery's column as samples.
    pub fn of_column(&mut self, grid: Grid, values: &Values) -> Samples<'_> {
        self.clear();
        self.keep_floats(grid.times(), &values.floats);
        for (time, histogram) in grid.times().zip(&values.histograms) {
            let Some(mut histogram) = histogram.clone() else { continue };
            // Its hint was about the stored sample before it, which the grid may have skipped.
            if matches!(histogram.hint, Hint::Reset | Hint::NotReset) {
                Arc::make_mut(&mut histogram).hint = Hint::Unknown;
            }
            self.histogram_times.push(time);
            self.histograms.push(histogram);
        }
        self.samples()
    }

    fn keep_floats(&mut self, times: impl Iterator<Item = i64>, floats: &[f64]) {
        const { assert!(ABSENT.to_bits() == treering_metrics::STALE_NAN_BITS) };
        for (time, &value) in times.zip(floats).filter(|sample| !is_absent(*sample.1)) {
            self.times.push(time);
            self.floats.push(value);
        }
    }

    fn clear(&mut self) {
        self.times.clear();
        self.floats.clear();
        self.histogram_times.clear();
        self.histograms.clear();
    }

    fn samples(&self) -> Samples<'_> {
        let Self { times, floats, histogram_times, histograms } = self;
        Samples { times, floats, never_falls: false, skipped: &[], histogram_times, histograms }
    }
}
