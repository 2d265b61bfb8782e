//! The `*_over_time` functions of floats.

use serde::{Deserialize, Serialize};

use crate::{
    ABSENT, Grid,
    math::{Mean, Sum, Variance, quantile},
};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum OverTime {
    Sum,
    Avg,
    Min,
    Max,
    Count,
    Present,
    First,
    Last,
    Stddev,
    Stdvar,
    Quantile(f64),
    /// The median absolute deviation.
    Mad,
}

impl OverTime {
    /// Reduces one window's values, oldest first. An empty window gives [`ABSENT`].
    #[inline]
    pub fn apply(self, values: &[f64]) -> f64 {
        let &[first, ..] = values else { return ABSENT };
        let each = values.iter().copied();
        match self {
            Self::Sum => each.collect::<Sum>().total(),
            Self::Avg => {
                let mut mean = Mean::default();
                each.for_each(|value| mean.add(value));
                mean.value()
            }
            Self::Min => extreme(values, f64::min),
            Self::Max => extreme(values, f64::max),
            Self::Count => values.len() as f64,
            Self::Present => 1.0,
            Self::First => first,
            Self::Last => values[values.len() - 1],
            Self::Stddev => Self::Stdvar.apply(values).sqrt(),
            Self::Stdvar => {
                let mut variance = Variance::default();
                each.for_each(|value| variance.add(value));
                variance.value()
            }
            Self::Quantile(rank) => quantile(rank, &mut values.to_vec()),
            Self::Mad if values.iter().any(|value| value.is_nan()) => f64::NAN,
            Self::Mad => {
                let mut values = values.to_vec();
                let median = quantile(0.5, &mut values);
                values.iter_mut().for_each(|value| *value = (*value - median).abs());
                quantile(0.5, &mut values)
            }
        }
    }

    /// The column of a series whose samples are in time order, over windows `(t - width, t]`.
    pub fn column(self, grid: Grid, width: i64, times: &[i64], values: &[f64]) -> Vec<f64> {
        grid.windows(times, width).map(|window| self.apply(&values[window])).collect()
    }
}

/// Folds in several lanes, because each step of one fold must wait for the last.
#[inline]
fn extreme(values: &[f64], pick: impl Fn(f64, f64) -> f64) -> f64 {
    let (chunks, rest) = values.as_chunks::<4>();
    let lanes = chunks.iter().fold([f64::NAN; 4], |lanes, chunk| {
        std::array::from_fn(|lane| pick(lanes[lane], chunk[lane]))
    });
    let halves = pick(pick(lanes[0], lanes[1]), pick(lanes[2], lanes[3]));
    rest.iter().fold(halves, |best, &value| pick(best, value))
}
