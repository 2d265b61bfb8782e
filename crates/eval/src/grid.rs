//! The evenly spaced times at which a query is evaluated.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use treering_core::{Error, Result};
use treering_engine::results::Piece;

/// The most steps after the first that a range query may have, as in Prometheus and Loki.
pub const MAX_STEPS: usize = 11_000;

/// `len` times, `step` apart, in the language's own unit: milliseconds or nanoseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grid {
    pub start: i64,
    /// Positive, or zero where every step looks at the same time.
    pub step: i64,
    pub len: usize,
}

/// A step's position in one column, and its position in another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Move {
    pub from: usize,
    pub to: usize,
}

impl Move {
    /// The steps that a piece keeps.
    pub fn of(piece: &Piece) -> impl Iterator<Item = Self> + Clone + use<> {
        piece.kept.clone().zip(piece.place..).map(|(from, to)| Self { from, to })
    }

    /// The times that two grids share. Each step of the coarser must be on the finer's line of steps.
    pub fn between(from: Grid, to: Grid) -> impl Iterator<Item = Self> + Clone {
        let coarser = if from.step > to.step { from } else { to };
        let start = from.start.max(to.start);
        let first = start + (coarser.start - start).rem_euclid(coarser.step);
        let count = (from.end().min(to.end()) - first).div_euclid(coarser.step) + 1;
        let place = move |grid: Grid| ((first - grid.start) / grid.step) as usize;
        let first = Self { from: place(from), to: place(to) };
        let from_stride = (coarser.step / from.step) as usize;
        let to_stride = (coarser.step / to.step) as usize;
        (0..count.max(0) as usize).map(move |number| Self {
            from: first.from + number * from_stride,
            to: first.to + number * to_stride,
        })
    }
}

impl Grid {
    pub fn instant(time: i64) -> Self {
        Self { start: time, step: 1, len: 1 }
    }

    /// The steps from `start` up to and including `end`.
    pub fn new(start: i64, end: i64, step: i64) -> Result<Self> {
        let refusal = if end < start {
            "end timestamp must not be before start time"
        } else if step <= 0 {
            "zero or negative query resolution step widths are not accepted. \
             Try a positive integer"
        } else if end.checked_sub(start).is_none() {
            "the time range is longer than 292 years"
        } else if (end - start) / step > MAX_STEPS as i64 {
            "exceeded maximum resolution of 11,000 points per timeseries. \
             Try decreasing the query resolution (?step=XX)"
        } else {
            return Ok(Self { start, step, len: ((end - start) / step) as usize + 1 });
        };
        Err(Error::Invalid(refusal.into()))
    }

    #[inline]
    pub fn time(&self, index: usize) -> i64 {
        self.start.saturating_add(self.step.saturating_mul(index as i64))
    }

    /// The time of the last step.
    pub fn end(&self) -> i64 {
        self.time(self.len.saturating_sub(1))
    }

    pub fn times(self) -> impl ExactSizeIterator<Item = i64> {
        (0..self.len).map(move |index| self.time(index))
    }

    /// The grid moved `offset` into the past.
    #[must_use]
    pub fn earlier(self, offset: i64) -> Self {
        Self { start: self.start.saturating_sub(offset), ..self }
    }

    /// Whether [`Self::numbers`] may be used: the steps differ, and no time is near overflow.
    pub fn is_numbered(&self, unit_nanos: i64) -> bool {
        let limit = i64::MAX / 2 / unit_nanos;
        let is_near = |time: i64| (0..limit).contains(&time);
        self.len > 0
            && (1..limit / (4 * MAX_STEPS as i64)).contains(&self.step)
            && is_near(self.start)
            && is_near(self.end())
    }

    /// The steps, counted from 1970. Grids of one step and phase number the same times alike.
    pub fn numbers(&self) -> Range<i64> {
        let first = self.start.div_euclid(self.step);
        first..first + self.len as i64
    }

    /// The grid of this step and phase that has these [`Self::numbers`].
    #[must_use]
    pub fn numbered(self, numbers: Range<i64>) -> Self {
        let start = numbers.start * self.step + self.start.rem_euclid(self.step);
        Self { start, len: (numbers.end - numbers.start) as usize, ..self }
    }

    /// For each step `t`, the positions in the rising `times` that lie in `(t - width, t]`.
    #[inline]
    pub fn windows(self, times: &[i64], width: i64) -> impl Iterator<Item = Range<usize>> {
        let after = |bound: i64| times.partition_point(|&time| time <= bound);
        let mut from = after(self.start.saturating_sub(width));
        let mut to = after(self.start);
        self.times().map(move |end| {
            let start = end.saturating_sub(width);
            while times.get(from).is_some_and(|&time| time <= start) {
                from += 1;
            }
            while times.get(to).is_some_and(|&time| time <= end) {
                to += 1;
            }
            from.min(to)..to
        })
    }

    /// The steps `t` whose window `(t - width, t]` holds `time`. The step must be positive.
    #[inline]
    pub fn steps_covering(&self, time: i64, width: i64) -> Range<usize> {
        let first_at_or_after = |ahead: i128| {
            let ahead = ahead.clamp(0, u64::MAX.into()) as u64;
            ahead.div_ceil(self.step as u64).min(self.len as u64) as usize
        };
        let ahead = i128::from(time) - i128::from(self.start);
        first_at_or_after(ahead)..first_at_or_after(ahead + i128::from(width))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn windows_are_open_on_the_left_from_either_side() {
        let grid = Grid::new(10, 45, 10).unwrap();
        let times = [0, 1, 10, 11, 30, 31, 50];
        let windows: Vec<_> = grid.windows(&times, 20).collect();
        assert_eq!(windows, [0..3, 1..4, 3..5, 4..6]);
        for (position, &time) in times.iter().enumerate() {
            let holding = (0..grid.len).filter(|&step| windows[step].contains(&position));
            assert!(holding.eq(grid.steps_covering(time, 20)));
        }
    }

    #[test]
    fn windows_at_the_ends_of_time_hold_what_they_cover() {
        assert_eq!(Grid::instant(i64::MAX).steps_covering(1000, i64::MAX - 5), 0..1);
        let from_the_first = Grid { start: i64::MIN, step: i64::MAX / 2, len: 3 };
        assert_eq!(from_the_first.steps_covering(1000, 5), 3..3);
        assert!(Grid::new(i64::MIN, i64::MAX, i64::MAX / 10).is_err());
    }
}
