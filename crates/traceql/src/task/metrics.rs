//! TraceQL metrics: shards tally spans by group and step, and the querier turns the merged tally
//! into series.

use itertools::{Either, Itertools};
use serde::{Deserialize, Serialize};
use treering_core::{
    Charge, Labels, METRIC_NAME, Result, Signal, TimeRange, Timestamp, budget::give_way, wire,
};
use treering_engine::{Scope, Shard};
use treering_eval::{ABSENT, Grid, Grouping, Order, is_absent, top_k};
use treering_traces::{LEAST_COUNTED_ID, TraceId};

use super::{
    Querier, Task, compare,
    counts::{Counts, Grouped},
    grouper::Grouper,
    tally::{Cells, Entry, Exemplar, Listed, Tally},
};
use crate::{
    engine::{Fold, Frame, Program, Row, is_counted, is_counted_field, scan, trace_keys},
    syntax::{Field, Function, Intrinsic, Metrics, Reducer, SeriesStage, Stage},
    value::{Datum, NANOS_PER_SECOND},
};

/// For a shorter range, the spans of a named service are quickly read, and too few are listed.
const LEAST_COUNTED_MINUTES: i64 = 30;
/// Enough for a reply of any usual part of the steps or series.
const KEPT_EXEMPLARS: usize = 4096;
/// A stage such as `topk` may keep only points of few spans, whose exemplars would take reading all
/// spans. So once so many spans are listed, such a query draws from those alone, however they are stored.
const DRAWN_SPANS: u64 = 1024;
/// What a reply takes once it is decoded, at most.
const DECODED_PER_REPLY_BYTE: usize = 8;

/// The points of a query. Each counts the spans that start after the one before, up to itself.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Steps {
    pub grid: Grid,
    /// The starts that fall in some step.
    pub time: TimeRange,
}

impl Steps {
    /// Whole multiples of `step_nanos` that cover the range, so a dashboard's refresh moves none.
    pub fn aligned(start: Timestamp, end: Timestamp, step_nanos: i64) -> Result<Self> {
        let floor = |time: i64| time.saturating_sub(time.rem_euclid(step_nanos.max(1)));
        let last = floor(end.0.saturating_add(step_nanos.max(1) - 1));
        Grid::new(floor(start.0), last, step_nanos).map(Self::over)
    }

    pub fn over(grid: Grid) -> Self {
        let first = Timestamp(grid.start).plus_nanos(1 - grid.step);
        Self { grid, time: TimeRange::inclusive(first, Timestamp(grid.end())) }
    }

    /// One point for the whole range, both ends included.
    pub fn instant(start: Timestamp, end: Timestamp) -> Self {
        let grid = Grid { start: end.0, step: end.0.saturating_sub(start.0).max(1), len: 1 };
        Self { grid, time: TimeRange::inclusive(start, end) }
    }

    #[inline]
    pub fn index(&self, time: Timestamp) -> usize {
        (time.0.max(self.grid.start).abs_diff(self.grid.start)).div_ceil(self.grid.step as u64)
            as usize
    }

    /// [`Self::index`] of each time. Neighbours usually share a step, which spares a division.
    pub fn indexes(&self, times: impl Iterator<Item = Timestamp>) -> Vec<u64> {
        let mut index = 0;
        let mut same = TimeRange::EMPTY;
        let each = times.map(|time| {
            if !same.contains(time) {
                index = self.index(time) as u64;
                let point = Timestamp(
                    self.grid
                        .start
                        .saturating_add_unsigned(index.saturating_mul(self.grid.step as u64)),
                );
                same = TimeRange::inclusive(point.plus_nanos(1 - self.grid.step), point);
                same = if point == Timestamp::MAX { TimeRange::EMPTY } else { same };
            }
            index
        });
        each.collect()
    }
}

pub struct Series {
    pub labels: Vec<(String, Datum)>,
    /// One for each step, or [`ABSENT`].
    pub values: Vec<f64>,
    pub exemplars: Vec<Exemplar>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Measure {
    pub pipeline: Vec<Stage>,
    pub metrics: Metrics,
    pub steps: Steps,
    /// Set if storage's counts may stand for spans.
    pub counts: Option<treering_traces::Steps>,
    /// How many of the spans that those list are kept as exemplars, at least.
    pub kept_exemplars: usize,
}

/// A running merge of tallies.
pub struct Total {
    pub tally: Tally,
    pub held: Charge,
}

/// A running merge of tallies and of storage's counts.
struct Totals {
    tallied: Total,
    counts: Counts,
    held: Charge,
    wanted: (Steps, usize),
}

impl Fold<Either<Vec<Entry>, Grouped>> for Totals {
    fn needs_all(&self) -> bool {
        true
    }

    fn add(&mut self, part: Either<Vec<Entry>, Grouped>) -> Result<()> {
        let Total { tally, held } = &mut self.tallied;
        match part {
            Either::Left(cells) => {
                tally.merge(cells.into_iter().map(|(key, step, cell)| (key, [(step, cell)])), held)
            }
            Either::Right(counts) => self.counts.add(counts, self.wanted, &mut self.held),
        }
    }
}

impl Measure {
    fn new(pipeline: Vec<Stage>, metrics: Metrics, steps: Steps) -> Self {
        let Grid { start, step, len } = steps.grid;
        let minute = Timestamp::from_minutes(1).0;
        let by_duration = match &metrics.function {
            Function::Quantiles(..) | Function::Histogram(_) => {
                (metrics.function.operand() == Some(&Intrinsic::Duration.into())).then_some(true)
            }
            Function::OverTime(..) | Function::Compare { .. } => None,
            _ => Some(false),
        };
        let mut is_narrow = false;
        let named = [Field::service_name(), Intrinsic::Name.into()];
        pipeline
            .iter()
            .for_each(|stage| stage.fields(&mut |field| is_narrow |= named.contains(field)));
        let minutes = steps.time.end.minute() - steps.time.start.minute();
        let fits = (len == 1 || start % minute == 0 && step % minute == 0)
            && (minutes >= LEAST_COUNTED_MINUTES || !is_narrow)
            && pipeline.iter().all(is_counted)
            && metrics.by.iter().all(is_counted_field);
        let counts = by_duration.filter(|_| fits).map(|by_duration| treering_traces::Steps {
            end_minute: Timestamp(start).minute(),
            minutes: step / minute + if len == 1 { 2 } else { 0 },
            by_duration,
        });
        Self { pipeline, metrics, steps, counts, kept_exemplars: 0 }
    }

    pub async fn run(self, shard: &Shard) -> Result<(Tally, Counts)> {
        let Self { pipeline, metrics, steps, counts, kept_exemplars } = self;
        let mut program = Program::matching(&pipeline)?;
        program.counts = counts;
        let counts = Counts::new(steps.grid.len);
        let total = Total { tally: Tally::default(), held: Charge::new(&shard.query) };
        if let Function::Compare { selection, window, .. } = &metrics.function {
            let tally = compare::run(shard, &pipeline, (selection, *window), steps, total).await?;
            return Ok((tally, counts));
        }
        let mut bind = |field, is_summed| {
            let source = program.projection.bind(field);
            program.projection.aggregate(source, is_summed)
        };
        let grouper = Grouper {
            by: metrics.by.iter().map(|field| bind(field, false)).collect(),
            operand: metrics.function.operand().map(|field| bind(field, true)),
            buckets: matches!(metrics.function, Function::Quantiles(..) | Function::Histogram(_)),
            steps,
        };
        let digest = move |frame: &Frame, rows: Vec<Row>| match grouper.group(frame, &rows) {
            Some(grouped) => Ok(Either::Right(grouped)),
            None => grouper.tally(frame, &rows, |bytes| frame.hold(bytes)).map(Either::Left),
        };
        let held = Charge::new(&shard.query);
        let wanted = (steps, kept_exemplars);
        let mut totals = Totals { tallied: total, counts, held, wanted };
        scan(shard, program, steps.time, digest, &mut totals).await?;
        Ok((totals.tallied.tally, totals.counts))
    }
}

/// Estimates a quantile from rising buckets and their counts, as Tempo does.
fn quantile_of(quantile: f64, buckets: &[(f64, u64)]) -> f64 {
    let total: u64 = buckets.iter().map(|bucket| bucket.1).sum();
    let mut wanted = ((quantile * total as f64).ceil() as u64).max(1);
    let mut below = 0.0;
    for &(top, count) in buckets {
        if wanted == count || (wanted < count && top == 0.0) {
            return top;
        }
        if wanted < count {
            let bottom = if below > 0.0 { below } else { top / 2.0 };
            return bottom * (top / bottom).powf(wanted as f64 / count as f64);
        }
        wanted -= count;
        below = top;
    }
    0.0
}

impl Querier {
    /// The series in the order of their labels, with up to `exemplars` exemplars among them.
    pub async fn measure(
        &self,
        pipeline: Vec<Stage>,
        metrics: Metrics,
        steps: Steps,
        exemplars: usize,
    ) -> Result<Vec<Series>> {
        let mut task = Measure::new(pipeline, metrics, steps);
        if task.counts.is_some() && exemplars > 0 {
            task.kept_exemplars = KEPT_EXEMPLARS;
        }
        loop {
            let (series, held) = self.series_of(task.clone(), exemplars).await?;
            // Counts list the spans with the least ids, which are too few only if few spans match.
            let shown = series.iter().flat_map(|series| &series.exemplars);
            let unknown = shown.filter(|exemplar| exemplar.trace_id == TraceId::default());
            let Some(id) = task.counts.and(unknown.map(|exemplar| exemplar.span_id).min()) else {
                return Ok(series);
            };
            drop(series);
            self.query.release(held);
            // Only a lower id says that some of those were dropped.
            task.kept_exemplars = usize::MAX;
            if id >= LEAST_COUNTED_ID {
                task.counts = None;
                task.kept_exemplars = 0;
            }
        }
    }

    /// Also returns how many bytes they count for in the query's memory.
    async fn series_of(&self, task: Measure, exemplars: usize) -> Result<(Vec<Series>, usize)> {
        let keys = trace_keys(self.query.tenant(), &task.pipeline);
        let metrics = task.metrics.clone();
        let steps = task.steps;
        let scope = Scope { signal: Signal::Traces, keys, time: steps.time };
        let replies = match scope.keys.is_empty() {
            true => Vec::new(),
            false => {
                self.backend.scatter(&self.query, scope, wire::encode(&Task::Measure(task))).await?
            }
        };
        let [held, mut counted, mut decoded] = [(); 3].map(|()| Charge::new(&self.query));
        let mut total = Total { tally: Tally::default(), held };
        let mut counts = Counts::new(steps.grid.len);
        // Each shard has every group, so only one reply is decoded at a time.
        for reply in replies {
            decoded.raise_to(DECODED_PER_REPLY_BYTE * reply.len())?;
            let ((groups, crowded), replied_counts): (Listed, _) = wire::decode(&reply)?;
            total.tally.crowded.extend(crowded);
            total.tally.merge(groups, &mut total.held)?;
            counts.merge(replied_counts, 0..steps.grid.len, 0);
            counted.raise_to(counts.memory_bytes())?;
            give_way().await;
        }
        drop(decoded);
        let mut writer =
            SeriesWriter { grid: steps.grid, series: Vec::new(), querier: self, charged_bytes: 0 };
        match &metrics.function {
            Function::Compare { top, .. } => compare::write(&mut writer, total.tally, *top)?,
            Function::OverTime(reducer, _) => {
                for (key, cells) in
                    total.tally.groups.iter().sorted_unstable_by_key(|group| group.0)
                {
                    writer.reduced(labels_of(&metrics, key, None), cells, *reducer)?;
                }
            }
            function => {
                for (key, cells) in total.tally.groups {
                    counts.add_tallied(key, cells, function.operand().is_some());
                    counted.raise_to(counts.memory_bytes())?;
                }
                writer.write(&metrics, counts, exemplars)?;
            }
        }
        let mut series = writer.series;
        series.sort_by(|a, b| a.labels.cmp(&b.labels));
        for &stage in &metrics.then {
            apply(stage, &mut series);
            series.retain(|series| series.values.iter().any(|&value| !is_absent(value)));
        }
        keep_exemplars(&mut series, steps, exemplars);
        Ok((series, writer.charged_bytes))
    }
}

pub struct SeriesWriter<'a> {
    grid: Grid,
    series: Vec<Series>,
    querier: &'a Querier,
    charged_bytes: usize,
}

impl SeriesWriter<'_> {
    /// About what a point takes here and then in the reply.
    const POINT_BYTES: usize = 64;

    fn push(&mut self, labels: Vec<(String, Datum)>, gap: f64) -> Result<&mut Series> {
        let label_bytes: usize =
            labels.iter().map(|(name, value)| name.len() + value.held_bytes()).sum();
        let bytes = self.grid.len * Self::POINT_BYTES + 2 * label_bytes;
        self.querier.query.charge(bytes)?;
        self.charged_bytes += bytes;
        let values = vec![gap; self.grid.len];
        Ok(self.series.push_mut(Series { labels, values, exemplars: Vec::new() }))
    }

    /// A series of counts times `scale`, which is 0 where there were no spans.
    pub fn counts(
        &mut self,
        labels: Vec<(String, Datum)>,
        cells: &Cells,
        scale: f64,
    ) -> Result<()> {
        let series = self.push(labels, 0.0)?;
        for (&step, cell) in cells {
            series.values[step] = cell.count as f64 * scale;
            series.exemplars.push(Exemplar { value: series.values[step], ..cell.exemplar });
        }
        Ok(())
    }

    fn write(&mut self, metrics: &Metrics, mut counts: Counts, exemplars: usize) -> Result<()> {
        let Metrics { function, by, then } = metrics;
        let grid = self.grid;
        if by.is_empty() && function.operand().is_none() {
            counts.group(Vec::new(), u64::MAX);
        }
        let is_settled = (then.is_empty() || exemplars == 0) && counts.settle_exemplars(exemplars);
        let drawn = Some(counts.id_of_least(DRAWN_SPANS))
            .filter(|&id| id < LEAST_COUNTED_ID && !then.is_empty());
        let is_drawn = |id| drawn.is_none_or(|end| id < end);
        let scale =
            if *function == Function::Rate { NANOS_PER_SECOND / grid.step as f64 } else { 1.0 };
        let mut exemplars_of = counts.exemplars();
        let mut filled = Vec::new();
        for (key, group) in counts.groups.iter().sorted_unstable_by_key(|group| group.0) {
            let buckets = counts.buckets(group);
            let first = self.series.len();
            if let Function::Quantiles(_, quantiles) = function {
                for &quantile in quantiles.iter().unique_by(|quantile| quantile.to_bits()) {
                    let series = self.push(labels_of(metrics, key, Some(("p", quantile))), 0.0)?;
                    for (step, value) in series.values.iter_mut().enumerate() {
                        let all = buckets.iter().map(|(top, count)| (*top, count(step)));
                        filled.clear();
                        filled.extend(all.filter(|bucket| bucket.1 > 0));
                        *value = quantile_of(quantile, &filled);
                    }
                }
            } else if buckets.is_empty() {
                self.push(labels_of(metrics, key, None), 0.0)?;
            } else {
                for (top, count) in &buckets {
                    let bucket = function.operand().map(|_| ("__bucket", *top));
                    let series = self.push(labels_of(metrics, key, bucket), 0.0)?;
                    for (step, value) in series.values.iter_mut().enumerate() {
                        *value = count(step) as f64 * scale;
                    }
                }
            }
            let mut exemplars = exemplars_of(group);
            exemplars.retain(|exemplar| is_drawn(exemplar.2.span_id));
            for &(top, _) in
                buckets.iter().filter(|_| !is_settled && is_drawn(group.least_unlisted))
            {
                // If one of these is shown, the query is run again.
                exemplars.extend(counts.doubtful_steps(group, top).map(|step| {
                    let span_id = group.least_unlisted;
                    let time = Timestamp(grid.start + step as i64 * grid.step);
                    (
                        top,
                        step,
                        Exemplar { span_id, trace_id: TraceId::default(), time, value: top },
                    )
                }));
            }
            for (top, step, exemplar) in exemplars {
                let of_group = &mut self.series[first..];
                let distance = |series: &Series| (series.values[step] - exemplar.value).abs();
                if !matches!(function, Function::Quantiles(..)) {
                    let series = &mut of_group[buckets.partition_point(|bucket| bucket.0 < top)];
                    series.exemplars.push(Exemplar { value: series.values[step], ..exemplar });
                } else if exemplar.trace_id == TraceId::default() {
                    of_group.iter_mut().for_each(|series| series.exemplars.push(exemplar));
                } else if let Some(nearest) =
                    of_group.iter_mut().min_by(|a, b| distance(a).total_cmp(&distance(b)))
                {
                    nearest.exemplars.push(exemplar);
                }
            }
        }
        Ok(())
    }

    fn reduced(
        &mut self,
        labels: Vec<(String, Datum)>,
        cells: &Cells,
        reducer: Reducer,
    ) -> Result<()> {
        let series = self.push(labels, ABSENT)?;
        for (&step, cell) in cells {
            series.values[step] = match reducer {
                Reducer::Min => cell.min,
                Reducer::Max => cell.max,
                Reducer::Sum => cell.sum.total(),
                Reducer::Avg => cell.sum.total() / cell.count as f64,
            };
            series.exemplars.push(cell.exemplar);
        }
        Ok(())
    }
}

fn labels_of(metrics: &Metrics, key: &[Datum], last: Option<(&str, f64)>) -> Vec<(String, Datum)> {
    let named = metrics.by.iter().map(ToString::to_string).zip(key.iter().cloned());
    let last = last.map(|(name, value)| (name.into(), Datum::float(value)));
    let labels = named.filter(|label| label.1 != Datum::Nil).chain(last).collect_vec();
    match metrics.by.first() {
        _ if !labels.is_empty() => labels,
        Some(first) => vec![(first.to_string(), Datum::Nil)],
        None => vec![(METRIC_NAME.into(), Datum::Text(metrics.function.name()))],
    }
}

fn apply(stage: SeriesStage, series: &mut [Series]) {
    let (order, k) = match stage {
        SeriesStage::Top(k) => (Order::Descending, k),
        SeriesStage::Bottom(k) => (Order::Ascending, k),
        SeriesStage::Keep(comparison, threshold) => {
            let values = series.iter_mut().flat_map(|series| &mut series.values);
            return values.filter(|v| !comparison.holds(*v, &threshold)).for_each(|v| *v = ABSENT);
        }
    };
    // These labels are typed, so the ranking gets each series' position as its only label.
    let numbered = series.iter_mut().enumerate().map(|(position, series)| treering_eval::Series {
        labels: Labels::from_sorted([("position", format!("{position:020}"))]),
        values: std::mem::take(&mut series.values),
    });
    for kept in top_k(numbered.collect(), &Grouping::default(), order, |_| k) {
        if let Some(position) = kept.labels.get("position").and_then(|p| p.parse::<usize>().ok()) {
            series[position].values = kept.values;
        }
    }
}

/// Keeps a random few, among those whose points are still there.
fn keep_exemplars(series: &mut [Series], steps: Steps, limit: usize) {
    let mut all = Vec::new();
    for (position, Series { values, exemplars, .. }) in series.iter_mut().enumerate() {
        let shown = exemplars.drain(..).filter(|e| !is_absent(values[steps.index(e.time)]));
        all.extend(shown.map(|exemplar| (position, exemplar)));
    }
    let limit = limit.min(all.len());
    let kept = all.into_iter().k_smallest_by_key(limit, |(position, e)| (e.rank(), *position));
    for (position, exemplar) in kept.sorted_by_key(|(_, exemplar)| exemplar.time) {
        series[position].exemplars.push(exemplar);
    }
}
