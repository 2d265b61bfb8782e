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
    fn with_margins(&self) -> (Grid, i64) {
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

    /// The same windows, for a reader that may use summaries of some fidelity.
    pub fn stored(&self, fidelity: Option<Fidelity>) -> treering_metrics::Windows {
        let (ends, width_ms) = self.with_margins();
        let fidelity = fidelity.filter(|_| self.edges == Edges::Plain);
        let Grid { start: first_end_ms, step: step_ms, len: count } = ends;
        treering_metrics::Windows { first_end_ms, step_ms, count, width_ms, fidelity }
    }

    /// What a query for the first window itself returns.
    pub fn points(&self, samples: Samples<'_>) -> Result<Vec<(i64, Value)>> {
        let (start, end, edges) = (self.ends.start - self.width, self.ends.start, self.edges);
        if edges == Edges::Plain {
            return Ok(samples.between(start, end).iter().collect());
        } else if !samples.histograms.is_empty() {
            return Err(Error::Execution(format!(
                "{edges} modifier is not supported with histograms"
            )));
        }
        let (notes, arguments) = (&mut Notes::default(), [0.0; 2]);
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
        let Some(&Evaluation::Rate(kind)) = self.function.as_ref().map(|own| &own.evaluation)
        else {
            return false;
        };
        if edges != Edges::Plain || ends.len > MAX_UNPACED_STEPS {
            return false;
        }
        out.drops_name = true;
        out.reset(ends.len);
        kind.column(all, (ends, width), &mut context.frames, 0, &mut out.floats);
        self.check_counter(kind, metric_name(&series.labels), out, &mut context.notes);
        true
    }

    #[inline]
    fn check_counter(&self, kind: Change, metric: &str, out: &Values, notes: &mut Notes) {
        if kind != Change::Delta
            && !(metric.is_empty()
                || COUNTER_SUFFIXES.iter().any(|suffix| metric.ends_with(suffix)))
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
        let (metric, notes) = (metric_name(labels), notes.at(self.position));
        let evaluation = self.function.as_ref().map(|function| &function.evaluation);
        let rate = if let Some(&Evaluation::Rate(kind)) = evaluation { Some(kind) } else { None };
        let keeps_name =
            |function: Function| matches!(function.name, "first_over_time" | "last_over_time");
        out.drops_name |= rate.is_some() || !self.function.is_none_or(keeps_name);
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
        if budget.spend(ends.len) {
            budget.pause(0).await?;
        }
        rate.into_iter().for_each(|kind| self.check_counter(kind, metric, out, notes));
        Ok(())
    }

    async fn each_window(
        &self,
        metric: &str,
        all: Samples<'_>,
        out: &mut Values,
        notes: &mut Notes,
        budget: &mut Budget,
    ) -> Result<()> {
        let Extent { ends, width, edges, .. } = self.extent;
        let evaluation = self.function.as_ref().map(|function| &function.evaluation);
        // Under `@`, every step has the same window, and usually the same result.
        let repeats = ends.step == 0 && self.arguments.is_empty();
        let ((wide_ends, wide), mut made_bytes) = (self.extent.with_margins(), 0);
        let slices =
            wide_ends.windows(all.times, wide).zip(wide_ends.windows(all.histogram_times, wide));
        for (step, (floats, histograms)) in slices.enumerate() {
            let (samples, end, now) =
                (all.slice(floats, histograms), ends.time(step), self.steps.time(step));
            if samples.is_empty() {
                continue;
            } else if repeats && step > 0 {
                out.set(step, out.get(0));
                continue;
            }
            let (start, arguments) = (end - width, arguments_at(&self.arguments, step));
            let samples = samples.skipped_between(start, end);
            let mut window = Window { samples, start, end, edges, now, arguments, metric, notes };
            let value = match evaluation {
                Some(Evaluation::Range(function)) => function(&mut window),
                Some(Evaluation::Rate(kind)) => window.change(*kind),
                _ => window.smoothed_value(),
            };
            let bytes = value.as_ref().map_or(0, Value::heap_bytes);
            made_bytes += bytes;
            out.set(step, value);
            let histogram_points = samples.histograms.len() * (bytes / size_of::<f64>()).max(1);
            if budget.spend(WINDOW_POINTS + samples.floats.len() + histogram_points) {
                budget.pause(made_bytes).await?;
            }
        }
        Ok(())
    }
}
