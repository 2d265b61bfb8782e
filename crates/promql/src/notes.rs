//! The warnings and infos that come with a result. Prometheus calls them annotations.

use std::{
    collections::BTreeSet,
    fmt::{self, Write},
};

use serde::{Deserialize, Serialize};
use treering_eval::text::general;

use crate::syntax::Position;

/// A query over many metrics could otherwise make a note for each.
const MAX_NOTES: usize = 1000;
pub const WARNING: &str = "PromQL warning: ";
const INFO: &str = "PromQL info: ";

/// A `&str` is a metric name unless a comment says otherwise.
#[derive(Clone, Copy, Debug)]
pub enum Note<'a> {
    BadQuantile(f64),
    BadRatio(f64),
    BadQuadrature(f64),
    /// The label's value, and the metric.
    BadBucketLabel(&'a str, &'a str),
    MixedTypes(&'a str),
    MixedTypesInAggregation,
    MixedClassicAndNative(&'a str),
    MixedSchemas(&'a str),
    /// The operator.
    MixedSchemasInOperator(&'a str),
    NotCounter(&'a str),
    NotGauge(&'a str),
    ConflictingResets,
    SortInRangeQuery,
    MaybeNotCounter(&'a str),
    NotMonotonic(&'a str),
    /// The left type, the operator and the right type.
    IncompatibleTypes(&'a str, &'a str, &'a str),
    /// The aggregation.
    IgnoredInAggregation(&'a str),
    IgnoredInRange(&'a str),
    /// The function, the effect and the metric.
    NanObservations(&'a str, &'a str, &'a str),
    /// The operation.
    Reconciled(&'a str),
}

/// Notes without repeats. Each is about the place in the query that was last given to `at`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Notes {
    all: BTreeSet<(String, Position)>,
    #[serde(skip)]
    next: (String, Position),
}

impl Notes {
    pub fn at(&mut self, position: Position) -> &mut Self {
        self.next.1 = position;
        self
    }

    pub fn add(&mut self, note: Note<'_>) {
        self.next.0.clear();
        let _ = write!(self.next.0, "{note}");
        if self.all.len() < MAX_NOTES && !self.all.contains(&self.next) {
            self.all.insert(self.next.clone());
        }
    }

    pub fn check_quantile(&mut self, quantile: f64) {
        if !(0.0..=1.0).contains(&quantile) {
            self.add(Note::BadQuantile(quantile));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// The notes of a task whose positions were indexes into `positions`.
    pub fn placed(self, positions: &[Position]) -> Self {
        let place = |index: Position| positions.get(index.0).copied().unwrap_or_default();
        Self {
            all: self.all.into_iter().map(|(text, index)| (text, place(index))).collect(),
            ..self
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.all.extend(other.all.into_iter().take(MAX_NOTES.saturating_sub(self.all.len())));
    }

    /// Each note's text, with its line and column.
    pub fn render(&self, query: &str) -> impl Iterator<Item = String> {
        self.all.iter().map(move |(text, position)| format!("{text} ({})", position.locate(query)))
    }
}

impl fmt::Display for Note<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let of = |metric: &str| match metric {
            "" => String::new(),
            _ => format!(" for metric name {metric:?}"),
        };
        let mix = "encountered a mix of histograms and floats for";
        match *self {
            Self::BadQuantile(got) => {
                write!(f, "{WARNING}quantile value should be between 0 and 1, got {}", general(got))
            }
            Self::BadRatio(got) => write!(
                f,
                "{WARNING}ratio value should be between -1 and 1, got {}, capping to {}",
                general(got),
                got.signum()
            ),
            Self::BadQuadrature(got) => write!(
                f,
                "{WARNING}strategy should be 0, 1, or 2 (default), using 2, got {}",
                general(got)
            ),
            Self::BadBucketLabel(value, metric) => write!(
                f,
                "{WARNING}bucket label \"le\" is missing or has a malformed value of {value:?}{}",
                of(metric)
            ),
            Self::MixedTypes(metric) => write!(f, "{WARNING}{mix} metric name {metric:?}"),
            Self::MixedTypesInAggregation => write!(f, "{WARNING}{mix} aggregation"),
            Self::MixedClassicAndNative(metric) => {
                write!(
                    f,
                    "{WARNING}vector contains a mix of classic and native histograms{}",
                    of(metric)
                )
            }
            Self::MixedSchemas(metric) => write!(
                f,
                "{WARNING}vector contains a mix of histograms with exponential and custom \
                 buckets schemas for metric name {metric:?}"
            ),
            Self::MixedSchemasInOperator(op) => {
                write!(
                    f,
                    "{WARNING}incompatible bucket layout encountered for binary operator {op}"
                )
            }
            Self::NotCounter(metric) => {
                write!(f, "{WARNING}this native histogram metric is not a counter: {metric:?}")
            }
            Self::NotGauge(metric) => {
                write!(f, "{WARNING}this native histogram metric is not a gauge: {metric:?}")
            }
            Self::ConflictingResets => {
                write!(f, "{WARNING}conflicting counter resets during histogram aggregation")
            }
            Self::SortInRangeQuery => write!(
                f,
                "{WARNING}sort is ineffective for range queries since results are always \
                 ordered by labels"
            ),
            Self::MaybeNotCounter(metric) => write!(
                f,
                "{INFO}metric might not be a counter, name does not end in \
                 _total/_sum/_count/_bucket: {metric:?}"
            ),
            Self::NotMonotonic(metric) => write!(
                f,
                "{INFO}input to histogram_quantile needed to be fixed for monotonicity (see \
                 https://prometheus.io/docs/prometheus/latest/querying/functions/#histogram_quantile){}",
                of(metric)
            ),
            Self::IncompatibleTypes(left, op, right) => write!(
                f,
                "{INFO}incompatible sample types encountered for binary operator {op:?}: \
                 {left} {op} {right}"
            ),
            Self::IgnoredInAggregation(name) => {
                write!(f, "{INFO}ignored histogram in {name} aggregation")
            }
            Self::IgnoredInRange(metric) => write!(
                f,
                "{INFO}ignored histograms in a range containing both floats and histograms \
                 for metric name {metric:?}"
            ),
            Self::NanObservations(function, effect, metric) => write!(
                f,
                "{INFO}input to histogram_{function} has NaN observations, {effect}{}",
                of(metric)
            ),
            Self::Reconciled(operation) => {
                write!(f, "{INFO}mismatched custom buckets were reconciled during {operation}")
            }
        }
    }
}
