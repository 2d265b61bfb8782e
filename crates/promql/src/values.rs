//! PromQL's column: at each step a float, a native histogram or nothing.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use treering_core::{Labels, LabelsRef, METRIC_NAME, Result};
use treering_eval::{ABSENT, Column, describes_metric, merge_duplicates};

use crate::histogram::Histogram;

pub type Series = treering_eval::Series<Values>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Value {
    Float(f64),
    Histogram(Arc<Histogram>),
}

impl Value {
    #[inline]
    pub fn heap_bytes(&self) -> usize {
        match self {
            Self::Float(_) => 0,
            Self::Histogram(histogram) => histogram.memory_bytes(),
        }
    }
}

impl From<f64> for Value {
    fn from(value: f64) -> Self {
        Self::Float(value)
    }
}

impl From<Histogram> for Value {
    fn from(histogram: Histogram) -> Self {
        Self::Histogram(Arc::new(histogram))
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Values {
    /// [`ABSENT`] where there is a histogram or nothing.
    pub floats: Vec<f64>,
    /// Empty until the first histogram is set, so that float series pay nothing for them.
    pub histograms: Vec<Option<Arc<Histogram>>>,
    /// The series no longer measures what its name says. The name stays until the query ends:
    /// removing it could make two series equal, which no single shard could tell.
    pub drops_name: bool,
}

impl Values {
    /// Empties the column and keeps its memory.
    pub fn reset(&mut self, steps: usize) {
        self.floats.clear();
        self.floats.resize(steps, ABSENT);
        self.histograms.clear();
    }

    pub fn histogram(&self, step: usize) -> Option<&Arc<Histogram>> {
        self.histograms.as_slice().get(step)?.as_ref()
    }

    pub fn has_histograms(&self) -> bool {
        self.histograms.iter().any(Option::is_some)
    }

    pub fn memory_bytes(&self) -> usize {
        let histograms = self.histograms.iter().flatten().map(|h| h.memory_bytes());
        let slots = size_of_val(&*self.floats) + size_of_val(&*self.histograms);
        size_of::<Series>() + slots + histograms.sum::<usize>()
    }
}

impl From<Vec<f64>> for Values {
    fn from(floats: Vec<f64>) -> Self {
        Self { floats, ..Self::default() }
    }
}

impl Column for Values {
    type Value = Value;

    fn absent(steps: usize) -> Self {
        vec![ABSENT; steps].into()
    }

    fn steps(&self) -> usize {
        self.floats.len()
    }

    #[inline]
    fn get(&self, step: usize) -> Option<Value> {
        let histogram = || self.histogram(step).cloned().map(Value::Histogram);
        self.float(step).map(Value::Float).or_else(histogram)
    }

    #[inline]
    fn set(&mut self, step: usize, value: Option<Value>) {
        let (float, histogram) = match value {
            None => (ABSENT, None),
            Some(Value::Float(float)) => (float, None),
            Some(Value::Histogram(histogram)) => {
                self.histograms.resize(self.floats.len(), None);
                (ABSENT, Some(histogram))
            }
        };
        self.floats[step] = float;
        if let Some(slot) = self.histograms.get_mut(step) {
            *slot = histogram;
        }
    }

    #[inline]
    fn float(&self, step: usize) -> Option<f64> {
        self.floats.float(step)
    }

    fn from_float(value: f64) -> Value {
        Value::Float(value)
    }

    #[inline]
    fn has(&self, step: usize) -> bool {
        self.float(step).is_some() || self.histogram(step).is_some()
    }

    fn loses_any(&self, labels: &Labels) -> bool {
        self.drops_name && labels.iter().any(|(label, _)| describes_metric(label))
    }
}

/// What labels take on the heap, with their counts of references and the allocator's rounding.
pub fn label_bytes(labels: &Labels) -> usize {
    labels.packed().len() + 32
}

pub fn metric_name<'a>(labels: &LabelsRef<'a>) -> &'a str {
    labels.get(METRIC_NAME).unwrap_or_default()
}

/// Removes the names that were to be dropped.
pub fn drop_names(all: &mut [Series]) {
    for Series { labels, values } in all {
        if std::mem::take(&mut values.drops_name) {
            *labels = Labels::retain(labels, |label| !describes_metric(label));
        }
    }
}

/// Gives series their final labels, and joins those that then are one.
pub fn settle(mut all: Vec<Series>) -> Result<Vec<Series>> {
    drop_names(&mut all);
    merge_duplicates(all)
}
