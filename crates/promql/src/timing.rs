//! When a query is evaluated. All of PromQL's times are milliseconds.

use treering_core::Result;
use treering_eval::Grid;

use crate::{
    functions::seconds,
    syntax::{At, Shift},
};

const DEFAULT_LOOKBACK_MILLIS: i64 = 5 * 60_000;
/// Far beyond any record, yet near enough that no sum of times and durations overflows.
const MAX_SECONDS: f64 = 1e15;

#[derive(Clone, Copy, Debug)]
pub struct Timing {
    pub start: i64,
    pub end: i64,
    /// `None` in an instant query.
    pub step: Option<i64>,
    /// How long a sample stands for its series.
    pub lookback: i64,
}

impl Timing {
    pub fn instant(time: i64) -> Self {
        Self { start: time, end: time, step: None, lookback: DEFAULT_LOOKBACK_MILLIS }
    }

    pub fn range(start: i64, end: i64, step: i64) -> Self {
        Self { end, step: Some(step), ..Self::instant(start) }
    }

    pub(crate) fn millis(seconds: f64) -> Option<i64> {
        (seconds.abs() <= MAX_SECONDS).then(|| (seconds * 1e3).round() as i64)
    }

    pub(crate) fn grid(&self) -> Result<Grid> {
        Grid::new(self.start, self.end, self.step.unwrap_or(1))
    }

    pub(crate) fn step_seconds(&self) -> f64 {
        seconds(self.step.unwrap_or_default())
    }

    pub(crate) fn range_seconds(&self) -> f64 {
        seconds(self.end - self.start)
    }

    /// The time that each step looks at, given an `@` and an `offset`.
    pub(crate) fn shifted(&self, grid: Grid, shift: &Shift) -> Grid {
        let pinned = shift.at.map(|at| match at {
            At::Millis(time) => time,
            At::Start => self.start,
            At::End => self.end,
        });
        let grid = pinned.map_or(grid, |start| Grid { start, step: 0, ..grid });
        grid.earlier(shift.offset.as_ref().map_or(0, |offset| offset.millis))
    }
}
