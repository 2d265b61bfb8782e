//! A series as one column, with a slot for each step.

use serde::{Deserialize, Serialize};
use treering_core::{Error, Labels, Result};

use crate::Groups;

/// Marks a step without a value. It is Prometheus's stale marker: a signalling NaN, which
/// arithmetic never produces. Test for it with [`is_absent`].
pub const ABSENT: f64 = f64::from_bits(0x7ff0_0000_0000_0002);

#[inline]
pub fn is_absent(value: f64) -> bool {
    value.to_bits() == ABSENT.to_bits()
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Series<C = Vec<f64>> {
    pub labels: Labels,
    pub values: C,
}

/// A value or a gap for each step. Plain floats for most uses; PromQL adds histograms.
pub trait Column: Clone {
    type Value;

    fn absent(len: usize) -> Self;
    fn steps(&self) -> usize;
    fn get(&self, step: usize) -> Option<Self::Value>;
    fn set(&mut self, step: usize, value: Option<Self::Value>);
    /// The value, if it is a float.
    fn float(&self, step: usize) -> Option<f64>;
    fn from_float(value: f64) -> Self::Value;

    fn has(&self, step: usize) -> bool {
        self.get(step).is_some()
    }

    fn has_any(&self) -> bool {
        (0..self.steps()).any(|step| self.has(step))
    }

    /// Whether some of its series' labels are only kept until the query ends. It is then another
    /// series than one that has the same labels for good.
    fn loses_any(&self, _labels: &Labels) -> bool {
        false
    }
}

impl Column for Vec<f64> {
    type Value = f64;

    fn absent(len: usize) -> Self {
        vec![ABSENT; len]
    }

    fn steps(&self) -> usize {
        self.len()
    }

    #[inline]
    fn get(&self, step: usize) -> Option<f64> {
        self.float(step)
    }

    #[inline]
    fn set(&mut self, step: usize, value: Option<f64>) {
        self[step] = value.unwrap_or(ABSENT);
    }

    #[inline]
    fn float(&self, step: usize) -> Option<f64> {
        Some(self[step]).filter(|&value| !is_absent(value))
    }

    fn from_float(value: f64) -> f64 {
        value
    }
}

/// Why a query fails if two series with equal labels share a step.
pub const SAME_LABELS: &str = "vector cannot contain metrics with the same labelset";

/// Drops empty series and joins those with equal labels, which must not share a step.
pub fn merge_duplicates<C: Column>(series: Vec<Series<C>>) -> Result<Vec<Series<C>>> {
    let mut merged = Groups::<[Option<C>; 2]>::default();
    for Series { labels, values } in series.into_iter().filter(|series| series.values.has_any()) {
        match &mut merged.entry(&labels, || [None, None])[usize::from(values.loses_any(&labels))] {
            Some(kept) => {
                for step in (0..values.steps()).filter(|&step| values.has(step)) {
                    if kept.has(step) {
                        return Err(Error::Execution(SAME_LABELS.into()));
                    }
                    kept.set(step, values.get(step));
                }
            }
            vacant => *vacant = Some(values),
        }
    }
    let each = merged.into_iter().flat_map(|(labels, columns)| {
        columns.into_iter().flatten().map(move |values| Series { labels: labels.clone(), values })
    });
    Ok(each.collect())
}
