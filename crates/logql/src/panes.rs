//! One series' samples, summarised so that shards can merge them and any window can be computed.
//!
//! The edges of all the steps' windows cut time into panes, at most two for each step. A sample
//! goes into one pane however many windows overlap it, and a window is a run of whole panes.

use std::{collections::BTreeMap, ops::Range};

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use treering_core::{Error, Result, TimeRange, Timestamp, budget::give_way};
use treering_engine::results::Piece;
use treering_eval::{
    ABSENT, Grid, OverTime,
    distribution::{self, Bracket, Distribution},
    math::{Mean, Sum, Variance},
};

use crate::{
    convert::seconds,
    syntax::{RangeOp, RangeQuery},
};

const DISTRIBUTION_OVERHEAD_BYTES: usize = 128;

/// The windows `(t - width, t]` of every step `t`.
#[derive(Clone, Copy, Debug)]
pub struct Windows {
    grid: Grid,
    width: i64,
}

/// A pane, named by the steps whose windows hold it. Both ends rise with time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pane {
    first_step: u32,
    end_step: u32,
}

impl Pane {
    pub fn steps(self) -> Range<usize> {
        self.first_step as usize..self.end_step as usize
    }
}

impl Windows {
    pub fn new(query: &RangeQuery, grid: Grid) -> Self {
        Self { grid: grid.earlier(query.offset_nanos), width: query.range_nanos }
    }

    /// Refuses steps at or past the limits of time, where a window would not be the one asked for.
    pub fn check(query: &RangeQuery, grid: Grid) -> Result<Self> {
        let windows = Self::new(query, grid);
        let ends = [grid.start, grid.end(), windows.grid.start, windows.grid.end()];
        if ends.contains(&i64::MIN) || ends.contains(&i64::MAX) {
            let cause = "a step, with or without its offset, lies outside the years 1678 to 2261";
            return Err(Error::Invalid(cause.into()));
        }
        Ok(windows)
    }

    pub fn time(self) -> TimeRange {
        let before = Timestamp(self.grid.start.saturating_sub(self.width));
        TimeRange::inclusive(before.plus_nanos(1), Timestamp(self.grid.end()))
    }

    /// Whether there is only one.
    pub fn is_single(self) -> bool {
        self.grid.len == 1
    }

    /// Whether every window starts and ends with a multiple of `unit_nanos`.
    pub fn are_whole(self, unit_nanos: i64) -> bool {
        let step = if self.grid.len > 1 { self.grid.step } else { 0 };
        [self.grid.start, step, self.width].iter().all(|nanos| nanos % unit_nanos == 0)
    }

    /// The first instant of each window, and the one after its last.
    pub fn edges(self) -> impl Iterator<Item = Timestamp> {
        let ends = self.grid.times().map(|end| Timestamp(end).plus_nanos(1));
        ends.flat_map(move |end| [end.plus_nanos(-self.width), end])
    }

    /// Cuts `time` into its parts in each pane and each gap between windows.
    pub fn slots(self, mut time: TimeRange) -> impl Iterator<Item = (Option<Pane>, TimeRange)> {
        std::iter::from_fn(move || {
            let (pane, last) = (!time.is_empty()).then(|| self.locate(time.start))?;
            let slot = time.intersect(TimeRange::inclusive(time.start, last));
            time.start = slot.end;
            Some((pane, slot))
        })
    }

    /// The pane that holds `time`, or `None` between windows, and how long that remains so.
    #[inline]
    pub fn locate(self, time: Timestamp) -> (Option<Pane>, Timestamp) {
        let steps = self.grid.steps_covering(time.0, self.width);
        let edge = |step: usize, lead: i64| match step < self.grid.len {
            true => self.grid.time(step).saturating_sub(lead),
            false => i64::MAX,
        };
        let last = edge(steps.start, 0).min(edge(steps.end, self.width)).max(time.0);
        let pane = Pane { first_step: steps.start as u32, end_step: steps.end as u32 };
        ((!steps.is_empty()).then_some(pane), Timestamp(last))
    }
}

/// The summary of some samples.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Cell {
    Sum(Sum),
    Mean(Mean),
    Variance(Variance),
    Min(f64),
    Max(f64),
    First(i64, f64),
    Last(i64, f64),
}

impl Cell {
    /// `None` if the function needs every sample.
    #[inline]
    fn new(op: RangeOp, time: i64, value: f64) -> Option<Self> {
        fn with<T: Default>(add: fn(&mut T, f64), value: f64) -> T {
            let mut state = T::default();
            add(&mut state, value);
            state
        }
        Some(match op {
            RangeOp::RateCounter => return None,
            RangeOp::Values(OverTime::Avg) => Self::Mean(with(Mean::add, value)),
            RangeOp::Values(OverTime::Stddev | OverTime::Stdvar) => {
                Self::Variance(with(Variance::add, value))
            }
            RangeOp::Values(OverTime::Min) => Self::Min(value),
            RangeOp::Values(OverTime::Max) => Self::Max(value),
            RangeOp::Values(OverTime::First) => Self::First(time, value),
            RangeOp::Values(OverTime::Last) => Self::Last(time, value),
            _ => Self::Sum(with(Sum::add, value)),
        })
    }

    /// Samples of one instant are ordered by value, so that the order of merging cannot matter.
    #[inline]
    fn merge(&mut self, other: Self) {
        let order = |a: (i64, f64), b: (i64, f64)| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1));
        match (&mut *self, other) {
            (Self::Sum(sum), Self::Sum(other)) => sum.merge(other),
            (Self::Mean(mean), Self::Mean(other)) => mean.merge(other),
            (Self::Variance(variance), Self::Variance(other)) => variance.merge(other),
            (Self::Min(least), Self::Min(other)) => *least = least.min(other),
            (Self::Max(most), Self::Max(other)) => *most = most.max(other),
            (Self::First(t, v), Self::First(u, w)) if order((u, w), (*t, *v)).is_lt() => {
                *self = other
            }
            (Self::Last(t, v), Self::Last(u, w)) if order((u, w), (*t, *v)).is_gt() => {
                *self = other
            }
            _ => {}
        }
    }

    fn value(self, op: RangeOp, width: i64) -> f64 {
        match (self, op) {
            (Self::Sum(sum), RangeOp::Rate | RangeOp::BytesRate) => sum.total() / seconds(width),
            (Self::Sum(sum), _) => sum.total(),
            (Self::Mean(mean), _) => mean.value(),
            (Self::Variance(variance), RangeOp::Values(OverTime::Stddev)) => {
                variance.value().sqrt()
            }
            (Self::Variance(variance), _) => variance.value(),
            (
                Self::Min(value) | Self::Max(value) | Self::First(_, value) | Self::Last(_, value),
                _,
            ) => value,
        }
    }
}

/// A series has cells, distributions or samples, as its function needs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Panes {
    /// The first `tidy` are in order and distinct.
    cells: Vec<(Pane, Cell)>,
    tidy: usize,
    distributions: BTreeMap<Pane, Distribution>,
    distribution_bytes: usize,
    samples: Vec<(i64, f64)>,
}

impl Panes {
    #[inline]
    pub fn add(&mut self, op: RangeOp, pane: Pane, time: Timestamp, value: f64) {
        match Cell::new(op, time.0, value) {
            Some(cell) => self.add_cell(pane, cell),
            None => self.samples.push((time.0, value)),
        }
    }

    /// Adds some of the numbers that [`Self::terms`] gave.
    #[inline]
    pub fn add_terms(&mut self, op: RangeOp, pane: Pane, values: impl Iterator<Item = f64>) {
        let cells = values.filter_map(|value| Cell::new(op, 0, value));
        let all = cells.reduce(|mut all, cell| {
            all.merge(cell);
            all
        });
        all.into_iter().for_each(|cell| self.add_cell(pane, cell));
    }

    /// Numbers that stand for the samples of a sum, a least or a greatest value, each after its pane's first step.
    pub fn terms(&self) -> impl Iterator<Item = (usize, f64)> {
        self.cells.iter().flat_map(|&(pane, cell)| {
            let terms = match cell {
                Cell::Sum(mut sum) => {
                    // A later term may cancel the total, and leave only what its rounding lost.
                    let total = sum.total();
                    sum.add(-total);
                    [Some(total), Some(sum.total()).filter(|lost| lost.is_normal())]
                }
                Cell::Min(value) | Cell::Max(value) => [Some(value), None],
                _ => unreachable!("one number does not stand for such a cell"),
            };
            terms.into_iter().flatten().map(move |term| (pane.steps().start, term))
        })
    }

    /// Adds a value for a quantile. `focus` is asked once for each pane.
    #[inline]
    pub fn add_ranked(&mut self, pane: Pane, value: f64, focus: impl FnOnce() -> Bracket) {
        self.change_distribution(
            pane,
            || Distribution::new(focus()),
            |distribution| distribution.add(value),
        );
    }

    #[inline]
    fn change_distribution(
        &mut self,
        pane: Pane,
        first: impl FnOnce() -> Distribution,
        change: impl FnOnce(&mut Distribution),
    ) {
        let distribution = self.distributions.entry(pane).or_insert_with(|| {
            let first = first();
            self.distribution_bytes += DISTRIBUTION_OVERHEAD_BYTES + first.heap_bytes();
            first
        });
        self.distribution_bytes -= distribution.heap_bytes();
        change(distribution);
        self.distribution_bytes += distribution.heap_bytes();
    }

    fn merge_distribution(&mut self, pane: Pane, other: Distribution) {
        let other = std::cell::Cell::new(Some(other));
        let first = || other.take().expect("it is taken once");
        self.change_distribution(pane, first, |distribution| {
            other.take().into_iter().for_each(|other| distribution.merge(other))
        });
    }

    pub fn coarsen(&mut self) {
        for distribution in self.distributions.values_mut() {
            self.distribution_bytes -= distribution.heap_bytes();
            distribution.coarsen();
            self.distribution_bytes += distribution.heap_bytes();
        }
    }

    /// Works out the quantile at each step whose bracket is open, or else narrows that bracket.
    pub async fn settle_quantiles(&self, rank: f64, values: &mut [f64], brackets: &mut [Bracket]) {
        let mut later = self.distributions.iter().peekable();
        let mut window = Vec::new();
        let mut scratch = Vec::new();
        for (step, (value, bracket)) in values.iter_mut().zip(brackets).enumerate() {
            window.extend(later.peeking_take_while(|(pane, _)| pane.steps().start <= step));
            window.retain(|(pane, _)| pane.steps().contains(&step));
            if *bracket == Bracket::EMPTY {
                continue;
            }
            let panes: Vec<_> = window.iter().map(|(_, distribution)| *distribution).collect();
            match distribution::quantile(rank, &panes, &mut scratch) {
                Ok(exact) => (*value, *bracket) = (exact, Bracket::EMPTY),
                Err(narrower) => *bracket = narrower,
            }
            give_way().await;
        }
    }

    #[inline]
    fn add_cell(&mut self, pane: Pane, cell: Cell) {
        if let Some((_, last_cell)) = self.cells.last_mut().filter(|(last, _)| *last == pane) {
            return last_cell.merge(cell);
        }
        if let Ok(index) = self.cells[..self.tidy].binary_search_by_key(&pane, |(pane, _)| *pane) {
            return self.cells[index].1.merge(cell);
        }
        self.cells.push((pane, cell));
        if self.cells.len() > 2 * self.tidy + 8 {
            self.make_tidy();
        }
    }

    pub fn merge(&mut self, other: Self) {
        other.cells.into_iter().for_each(|(pane, cell)| self.add_cell(pane, cell));
        other
            .distributions
            .into_iter()
            .for_each(|(pane, distribution)| self.merge_distribution(pane, distribution));
        self.samples.extend(other.samples);
    }

    /// What a piece's steps hold, at their new places. Samples belong to no step, and give `None`.
    pub fn cut(self, piece: &Piece) -> Option<Self> {
        let moved = |step: u32| {
            let within = (step as usize).clamp(piece.kept.start, piece.kept.end);
            (within - piece.kept.start + piece.place) as u32
        };
        let mut cut = Self::default();
        let moved = |Pane { first_step, end_step }| {
            Some(Pane { first_step: moved(first_step), end_step: moved(end_step) })
                .filter(|pane| !pane.steps().is_empty())
        };
        for (pane, cell) in self.cells {
            if let Some(pane) = moved(pane) {
                cut.add_cell(pane, cell);
            }
        }
        for (pane, distribution) in self.distributions {
            if let Some(pane) = moved(pane) {
                cut.merge_distribution(pane, distribution);
            }
        }
        self.samples.is_empty().then_some(cut)
    }

    pub fn is_empty(&self) -> bool {
        self.cells.is_empty() && self.distributions.is_empty() && self.samples.is_empty()
    }

    #[inline]
    pub fn heap_bytes(&self) -> usize {
        self.cells.capacity() * size_of::<(Pane, Cell)>()
            + self.distribution_bytes
            + self.samples.capacity() * size_of::<(i64, f64)>()
    }

    fn make_tidy(&mut self) {
        self.cells.sort_by_key(|(pane, _)| *pane);
        self.cells.dedup_by(|(pane, cell), (kept_pane, kept)| {
            let same = pane == kept_pane;
            if same {
                kept.merge(*cell);
            }
            same
        });
        self.tidy = self.cells.len();
    }

    /// The value at every step, of any function but a quantile.
    pub async fn column(mut self, op: RangeOp, windows: Windows) -> Vec<f64> {
        if self.samples.is_empty() {
            self.make_tidy();
            return self.slide(op, windows);
        }
        self.samples.sort_unstable_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
        let (times, values): (Vec<_>, Vec<_>) = self.samples.into_iter().unzip();
        let Windows { grid, width } = windows;
        let mut column = Vec::with_capacity(grid.len);
        for (end, rows) in grid.times().zip(grid.windows(&times, width)) {
            column.push(match rows.is_empty() {
                true => ABSENT,
                false => counter_rate(&times[rows.clone()], &values[rows], end, width),
            });
            give_way().await;
        }
        column
    }

    /// Shards cut their panes where they splice cached results, so one's may lie inside another's.
    /// They are taken in chains in which both ends rise.
    fn slide(&mut self, op: RangeOp, windows: Windows) -> Vec<f64> {
        let mut steps = vec![None; windows.grid.len];
        while !self.cells.is_empty() {
            let mut end = 0;
            let chain = self.cells.extract_if(.., |(pane, _)| {
                end = pane.end_step.max(end);
                end == pane.end_step
            });
            Self::slide_chain(&mut Vec::from_iter(chain), &mut steps);
        }
        // By reference, or the column would keep the cells' buffer, which is several times its size.
        steps.iter().map(|cell| cell.map_or(ABSENT, |cell| cell.value(op, windows.width))).collect()
    }

    /// Slides over the panes with two stacks, so each is merged twice whatever the width. The
    /// cells before `split` hold the summary from themselves to it, and `newer` holds the rest.
    fn slide_chain(cells: &mut [(Pane, Cell)], steps: &mut [Option<Cell>]) {
        let mut oldest = 0;
        let mut split = 0;
        let mut end = 0;
        let mut newer = None::<Cell>;
        let joined = |cell: Option<Cell>, next: Cell| {
            cell.map_or(next, |mut cell| {
                cell.merge(next);
                cell
            })
        };
        for (total, step) in steps.iter_mut().zip(0..) {
            while let Some(&(_, cell)) = cells.get(end).filter(|(pane, _)| pane.first_step <= step)
            {
                newer = Some(joined(newer, cell));
                end += 1;
            }
            oldest +=
                cells[oldest..end].iter().take_while(|(pane, _)| pane.end_step <= step).count();
            if oldest >= split {
                for index in (oldest + 1..end).rev() {
                    let later = cells[index].1;
                    cells[index - 1].1.merge(later);
                }
                split = end;
                newer = None;
            }
            if oldest < end {
                *total = Some(joined(*total, joined(newer, cells[oldest].1)));
            }
        }
    }
}

/// A counter's rise per second, extrapolated to the window's edges as Prometheus does.
fn counter_rate(times: &[i64], values: &[f64], end: i64, width: i64) -> f64 {
    let (&[first_time, .., last_time], &[first, .., last]) = (times, values) else { return 0.0 };
    let resets: f64 = values.windows(2).filter(|pair| pair[1] < pair[0]).map(|pair| pair[0]).sum();
    let rise = last - first + resets;
    let sampled = seconds(last_time - first_time);
    let gap = sampled / (times.len() - 1) as f64;
    let reach = |distance: f64| if distance >= gap * 1.1 { gap / 2.0 } else { distance };
    let mut before = reach(seconds(width - (end - first_time)));
    if rise > 0.0 && first >= 0.0 {
        before = before.min(sampled * first / rise);
    }
    rise * ((sampled + before + reach(seconds(end - last_time))) / sampled) / seconds(width)
}
