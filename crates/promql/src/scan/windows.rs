//! Slides a range function along one series.

use serde::{Deserialize, Serialize};
use treering_core::{Error, LabelsRef, Result, TimeRange, Timestamp};
use treering_eval::{Column, Grid, is_absent};
use treering_metrics::{Fidelity, Series};

use super::{Budget, Context};
use crate::{
    functions::{
        Evaluation, Function, Samples, Window, arguments_at,
        rate::{Change, Frames},
    },
    notes::{Note, Notes},
    syntax::{Edges, Position},
    values::{Value, Values, metric_name},
};

/// What a window costs beside its samples, in points.
const WINDOW_POINTS: usize = 4;
/// A column this short costs little beside the series, for which its reader yields.
const MAX_UNPACED_STEPS: usize = 64;
const COUNTER_SUFFIXES: [&str; 4] = ["_total", "_sum", "_count", "_bucket"];

fn is_named_like_a_counter(metric: &str) -> bool {
    COUNTER_SUFFIXES.iter().any(|suffix| metric.ends_with(suffix))
}

/// Each step's window.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Extent {
    pub ends: Grid,
    pub width: i64,
    pub edges: Edges,
    /// How far outside a window an anchored or smoothed edge finds its samples.
    pub lookback: i64,
}

impl Extent {
    /// The ends and width of the windows, with the margins that their edges need.
    pub fn with_margins(&self) -> (Grid, i64) {
        match self.edges {
            Edges::Plain => (self.ends, self.width),
            Edges::Anchored => (self.ends, self.width + self.lookback),
            Edges::Smoothed => (self.ends.earlier(-self.lookback), self.width + 2 * self.lookback),
        }
    }

    /// The times of all samples that any window needs.
    pub fn time(&self) -> TimeRange {
        let (ends, width) = self.with_margins();
        let [start, end] = [ends.start - width, ends.end()].map(|t| Timestamp::from_millis(t + 1));
        TimeRange::new(start, end)
    }

    /// The extent's windows, for a reader that may use summaries of some fidelity.
    pub fn stored(&self, fidelity: Option<Fidelity>) -> treering_metrics::Windows {
        let (ends, width_ms) = self.with_margins();
        let fidelity = fidelity.filter(|_| self.edges == Edges::Plain);
        let Grid { start: first_end_ms, step: step_ms, len: count } = ends;
        treering_metrics::Windows {
            first_end_ms,
            step_ms,
            count,
            width_ms,
            fidelity,
            needs_sums: false,
            margins_ms: (0, 0),
        }
    }

    /// What a query for the first window itself returns.
    pub fn points(&self, samples: Samples<'_>) -> Result<Vec<(i64, Value)>> {
        let start = self.ends.start - self.width;
        let end = self.ends.start;
        let edges = self.edges;
        if edges == Edges::Plain {
            return Ok(samples.between(start, end).iter().collect());
        } else if !samples.histograms.is_empty() {
            return Err(Error::Execution(format!(
                "{edges} modifier is not supported with histograms"
            )));
        }
        let notes = &mut Notes::default();
        let arguments = [0.0; 2];
        let mut window =
            Window { samples, start, end, edges, now: end, arguments, metric: "", notes };
        Ok(window.points_to_edges(Change::Delta).unwrap_or_default())
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Windows {
    /// `None` for a smoothed instant selector.
    pub function: Option<Function>,
    pub arguments: Vec<Vec<f64>>,
    pub extent: Extent,
    /// The steps' own times.
    pub steps: Grid,
    pub position: Position,
    /// The function of a subquery around it takes a fall in its values for a reset.
    pub is_counter: bool,
}

impl Windows {
    /// Like [`Self::fill`] for floats that never fall, if it is a short column of rates.
    #[inline]
    pub fn fill_rising(
        &self,
        series: &Series<'_>,
        all: Samples<'_>,
        out: &mut Values,
        context: &mut Context,
    ) -> bool {
        let Extent { ends, width, edges, .. } = self.extent;
        let Some(&Evaluation::Rate(kind)) =
            self.function.as_ref().map(|function| &function.evaluation)
        else {
            return false;
        };
        if edges != Edges::Plain || ends.len > MAX_UNPACED_STEPS {
            return false;
        }
        out.drops_name = true;
        out.reset(ends.len);
        kind.column(all, (ends, width), &mut context.frames, 0, &mut out.floats);
        if !context.has_checked_labels {
            self.check_counter(&series.labels, out, &mut context.notes);
        }
        true
    }

    pub fn drops_name(&self) -> bool {
        self.function
            .is_some_and(|function| !matches!(function.name, "first_over_time" | "last_over_time"))
    }

    pub fn reads_last_two(&self) -> bool {
        self.function.is_some_and(|function| matches!(function.name, "irate" | "idelta"))
    }

    pub fn looks_for_resets(&self) -> bool {
        self.function.is_some_and(|function| function.looks_for_resets())
    }

    /// Notes it if a column is the rate of a metric that is not named like a counter.
    #[inline]
    pub fn check_counter(&self, labels: &LabelsRef<'_>, out: &Values, notes: &mut Notes) {
        let evaluation = self.function.as_ref().map(|function| &function.evaluation);
        if let Some(Evaluation::Rate(Change::Rate | Change::Increase)) = evaluation
            && let metric = metric_name(labels)
            && !(metric.is_empty() || is_named_like_a_counter(metric))
            && !out.floats.iter().all(|&value| is_absent(value))
        {
            notes.at(self.position).add(Note::MaybeNotCounter(metric));
        }
    }

    pub async fn fill(
        &self,
        labels: &LabelsRef<'_>,
        all: Samples<'_>,
        out: &mut Values,
        notes: &mut Notes,
        (budget, frames): (&mut Budget, &mut Frames),
    ) -> Result<()> {
        let Extent { ends, width, edges, .. } = self.extent;
        let metric = metric_name(labels);
        let notes = notes.at(self.position);
        let evaluation = self.function.as_ref().map(|function| &function.evaluation);
        let rate = if let Some(&Evaluation::Rate(kind)) = evaluation { Some(kind) } else { None };
        out.drops_name |= self.drops_name();
        out.reset(ends.len);
        if let Some(kind) = rate
            && edges == Edges::Plain
            && all.histograms.is_empty()
        {
            let mut from = 0;
            while let Some(next) = kind.column(all, (ends, width), frames, from, &mut out.floats) {
                from = next;
                budget.pause(0).await?;
            }
        } else {
            Box::pin(self.each_window(metric, all, out, notes, budget)).await?;
        }
        budget.pace(ends.len).await?;
        self.check_counter(labels, out, notes);
        Ok(())
    }

    /// Sets one step of a column anew, from other samples.
    pub async fn redo(
        &self,
        step: usize,
        labels: &LabelsRef<'_>,
        samples: Samples<'_>,
        out: &mut Values,
        Context { notes, budget, .. }: &mut Context,
    ) -> Result<()> {
        let value = self.evaluate(step, metric_name(labels), samples, notes.at(self.position));
        let points = window_points(samples, value.as_ref().map_or(0, Value::heap_bytes));
        out.set(step, value);
        if budget.spend(points) { budget.pause(out.memory_bytes()).await } else { Ok(()) }
    }

    #[inline]
    fn evaluate(
        &self,
        step: usize,
        metric: &str,
        samples: Samples<'_>,
        notes: &mut Notes,
    ) -> Option<Value> {
        if samples.is_empty() {
            return None;
        }
        let Extent { ends, width, edges, .. } = self.extent;
        let end = ends.time(step);
        let now = self.steps.time(step);
        let start = end - width;
        let arguments = arguments_at(&self.arguments, step);
        let samples = samples.skipped_between(start, end);
        let mut window = Window { samples, start, end, edges, now, arguments, metric, notes };
        match self.function.as_ref().map(|function| &function.evaluation) {
            Some(Evaluation::Range(function)) => function(&mut window),
            Some(Evaluation::Rate(kind)) => window.change(*kind),
            _ => window.smoothed_value(),
        }
    }

    async fn each_window(
        &self,
        metric: &str,
        all: Samples<'_>,
        out: &mut Values,
        notes: &mut Notes,
        budget: &mut Budget,
    ) -> Result<()> {
        // Under `@`, every step has the same window, and usually the same result.
        let repeats = self.extent.ends.step == 0 && self.arguments.is_empty();
        let (wide_ends, wide) = self.extent.with_margins();
        let mut made_bytes = 0;
        let slices =
            wide_ends.windows(all.times, wide).zip(wide_ends.windows(all.histogram_times, wide));
        for (step, (floats, histograms)) in slices.enumerate() {
            let samples = all.slice(floats, histograms);
            if samples.is_empty() {
                continue;
            } else if repeats && step > 0 {
                out.set(step, out.get(0));
                continue;
            }
            let value = self.evaluate(step, metric, samples, notes);
            let bytes = value.as_ref().map_or(0, Value::heap_bytes);
            made_bytes += bytes;
            out.set(step, value);
            if budget.spend(window_points(samples, bytes)) {
                budget.pause(made_bytes).await?;
            }
        }
        Ok(())
    }
}

/// What a window cost whose result takes `bytes` on the heap.
#[inline]
fn window_points(samples: Samples<'_>, bytes: usize) -> usize {
    let histogram_points = samples.histograms.len() * (bytes / size_of::<f64>()).max(1);
    WINDOW_POINTS + samples.floats.len() + histogram_points
}
