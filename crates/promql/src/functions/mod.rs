//! Every function: its name, its types and how it is evaluated.

mod over_time;
pub mod rate;
mod trend;
mod window;

use std::{f64::consts::PI, fmt, ops::Deref};

use jiff::{Timestamp, civil::DateTime, tz::Offset};
pub use over_time::Quadrature;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use treering_eval::{ABSENT, Order, OverTime};
use treering_metrics::Fidelity;
pub use window::{Samples, Window};

use self::{Evaluation::*, rate::Change};
use crate::{
    Timing,
    histogram::Histogram,
    syntax::Type::{self, Matrix as M, Scalar as S, String as T, Vector as V},
    values::Value,
};

pub enum Evaluation {
    /// Of each float, and the scalar arguments after it, which default to 1.
    Float(fn(f64, [f64; 2]) -> f64),
    /// Of each float as a Unix time, or of the step's time.
    Date(fn(DateTime) -> i16),
    OfHistogram(fn(&Histogram) -> f64),
    /// Of each step's window of samples.
    Range(fn(&mut Window<'_>) -> Option<Value>),
    /// The extrapolated change over each step's window.
    Rate(Change),
    /// A scalar, of the query's times, the step's time in seconds and the scalar arguments.
    Number(fn(&Timing, f64, [f64; 2]) -> f64),
    Absent,
    HistogramFraction,
    HistogramQuantile,
    HistogramQuantiles,
    Info,
    LabelJoin,
    LabelReplace,
    SampleTime,
    Sort(Order),
    SortByLabel(Order),
    ToScalar,
    ToVector,
    /// Prometheus has it, but Treering does not store what it reads.
    Unsupported(&'static str),
}

pub struct Definition {
    pub name: &'static str,
    pub arguments: &'static [Type],
    /// How often the last argument may be given, if it may also be left out.
    repeats: Option<usize>,
    pub evaluation: Evaluation,
}

const fn define(name: &'static str, arguments: &'static [Type], how: Evaluation) -> Definition {
    Definition { name, arguments, repeats: None, evaluation: how }
}

const fn date(name: &'static str, field: fn(DateTime) -> i16) -> Definition {
    define(name, &[V], Date(field)).up_to(1)
}

impl Definition {
    const fn up_to(self, repeats: usize) -> Self {
        Self { repeats: Some(repeats), ..self }
    }

    /// The least and the most arguments.
    pub fn counts(&self) -> (usize, usize) {
        let all = self.arguments.len();
        self.repeats.map_or((all, all), |repeats| (all - 1, repeats.saturating_add(all - 1)))
    }

    /// What it needs of a summary, if one can stand for the samples in the middle of a window.
    pub fn fidelity(&self) -> Option<Fidelity> {
        match self.name.strip_suffix("_over_time").unwrap_or(self.name) {
            "rate" | "increase" | "resets" => Some(Fidelity::Resets),
            "delta" | "avg" | "count" | "first" | "last" | "max" | "min" | "present" | "sum" => {
                Some(Fidelity::Totals)
            }
            _ => None,
        }
    }

    /// Whether it takes the sum of what a summary leaves out.
    pub fn adds_samples(&self) -> bool {
        matches!(self.name, "avg_over_time" | "sum_over_time")
    }

    pub fn returns(&self) -> Type {
        if matches!(self.evaluation, Number(_) | ToScalar) { S } else { V }
    }
}

static FUNCTIONS: &[Definition] = &[
    define("abs", &[V], Float(|x, _| x.abs())),
    define("absent", &[V], Absent),
    define("absent_over_time", &[M], Absent),
    define("acos", &[V], Float(|x, _| x.acos())),
    define("acosh", &[V], Float(|x, _| x.acosh())),
    define("asin", &[V], Float(|x, _| x.asin())),
    define("asinh", &[V], Float(|x, _| x.asinh())),
    define("atan", &[V], Float(|x, _| x.atan())),
    define("atanh", &[V], Float(|x, _| x.atanh())),
    define("avg_over_time", &[M], Range(|w| w.total(OverTime::Avg))),
    define("ceil", &[V], Float(|x, _| x.ceil())),
    define("changes", &[M], Range(|w| w.changes())),
    define("clamp", &[V, S, S], Float(|x, [least, most]| clamp(x, least, most))),
    define("clamp_max", &[V, S], Float(|x, [most, _]| clamp(x, f64::NEG_INFINITY, most))),
    define("clamp_min", &[V, S], Float(|x, [least, _]| clamp(x, least, f64::INFINITY))),
    define("cos", &[V], Float(|x, _| x.cos())),
    define("cosh", &[V], Float(|x, _| x.cosh())),
    define("count_over_time", &[M], Range(|w| Some(w.count().into()))),
    date("day_of_month", |time| time.day().into()),
    date("day_of_week", |time| time.weekday().to_sunday_zero_offset().into()),
    date("day_of_year", DateTime::day_of_year),
    date("days_in_month", |time| time.days_in_month().into()),
    define("deg", &[V], Float(|x, _| x * (180.0 / PI))),
    define("delta", &[M], Rate(Change::Delta)),
    define("deriv", &[M], Range(|w| w.derivative())),
    define("double_exponential_smoothing", &[M, S, S], Range(|w| w.smooth())),
    define("end", &[], Number(|timing, _, _| timing.end as f64 / 1e3)),
    define("exp", &[V], Float(|x, _| x.exp())),
    define("first_over_time", &[M], Range(|w| Some(w.samples.first()?.1))),
    define("floor", &[V], Float(|x, _| x.floor())),
    define("histogram_avg", &[V], OfHistogram(|h| h.sum / h.count)),
    define("histogram_count", &[V], OfHistogram(|h| h.count)),
    define("histogram_fraction", &[S, S, V], HistogramFraction),
    define("histogram_quantile", &[S, V], HistogramQuantile),
    define("histogram_quantiles", &[V, T, S, S], HistogramQuantiles).up_to(9),
    define("histogram_stddev", &[V], OfHistogram(|h| h.variance().sqrt())),
    define("histogram_stdvar", &[V], OfHistogram(Histogram::variance)),
    define("histogram_sum", &[V], OfHistogram(|h| h.sum)),
    date("hour", |time| time.hour().into()),
    define("idelta", &[M], Range(|w| w.last_change(Change::Delta))),
    define("increase", &[M], Rate(Change::Increase)),
    define("info", &[V, V], Info).up_to(1),
    define("integral", &[M, S], Range(|w| w.integral())).up_to(1),
    define("irate", &[M], Range(|w| w.last_change(Change::Rate))),
    define("label_join", &[V, T, T, T], LabelJoin).up_to(usize::MAX),
    define("label_replace", &[V, T, T, T, T], LabelReplace),
    define("last_over_time", &[M], Range(|w| Some(w.samples.last()?.1))),
    define("ln", &[V], Float(|x, _| x.ln())),
    define("log10", &[V], Float(|x, _| x.log10())),
    define("log2", &[V], Float(|x, _| x.log2())),
    define("mad_over_time", &[M], Range(|w| w.of_floats(OverTime::Mad))),
    define("max_of", &[S, S], Number(|_, _, [a, b]| a.max(b))),
    define("max_over_time", &[M], Range(|w| w.of_floats(OverTime::Max))),
    define("min_of", &[S, S], Number(|_, _, [a, b]| a.min(b))),
    define("min_over_time", &[M], Range(|w| w.of_floats(OverTime::Min))),
    date("minute", |time| time.minute().into()),
    date("month", |time| time.month().into()),
    define("pi", &[], Number(|_, _, _| PI)),
    define("predict_linear", &[M, S], Range(|w| w.prediction())),
    define("present_over_time", &[M], Range(|_| Some(1.0.into()))),
    define("quantile_over_time", &[S, M], Range(|w| w.quantile())),
    define("rad", &[V], Float(|x, _| x * (PI / 180.0))),
    define("range", &[], Number(|timing, _, _| timing.range_seconds())),
    define("rate", &[M], Rate(Change::Rate)),
    define("resets", &[M], Range(|w| w.resets())),
    define("round", &[V, S], Float(|x, [to, _]| (x * to.recip() + 0.5).floor() / to.recip()))
        .up_to(1),
    define("scalar", &[V], ToScalar),
    define("sgn", &[V], Float(|x, _| if x == 0.0 { x } else { x.signum() })),
    define("sin", &[V], Float(|x, _| x.sin())),
    define("sinh", &[V], Float(|x, _| x.sinh())),
    define("sort", &[V], Sort(Order::Ascending)),
    define("sort_by_label", &[V, T], SortByLabel(Order::Ascending)).up_to(usize::MAX),
    define("sort_by_label_desc", &[V, T], SortByLabel(Order::Descending)).up_to(usize::MAX),
    define("sort_desc", &[V], Sort(Order::Descending)),
    define("sqrt", &[V], Float(|x, _| x.sqrt())),
    define("start", &[], Number(|timing, _, _| timing.start as f64 / 1e3)),
    define("start_timestamp", &[V], Unsupported("start timestamps are not stored")),
    define("stddev_over_time", &[M], Range(|w| w.of_floats(OverTime::Stddev))),
    define("stdvar_over_time", &[M], Range(|w| w.of_floats(OverTime::Stdvar))),
    define("step", &[], Number(|timing, _, _| timing.step_seconds())),
    define("sum_over_time", &[M], Range(|w| w.total(OverTime::Sum))),
    define("tan", &[V], Float(|x, _| x.tan())),
    define("tanh", &[V], Float(|x, _| x.tanh())),
    define("time", &[], Number(|_, now, _| now)),
    define("timestamp", &[V], SampleTime),
    define("ts_of_first_over_time", &[M], Range(|w| Some(seconds(w.samples.first()?.0).into()))),
    define("ts_of_last_over_time", &[M], Range(|w| Some(seconds(w.samples.last()?.0).into()))),
    define("ts_of_max_over_time", &[M], Range(|w| w.time_of(|value, best| value >= best))),
    define("ts_of_min_over_time", &[M], Range(|w| w.time_of(|value, best| value <= best))),
    define("vector", &[S], ToVector),
    date("year", DateTime::year),
];

/// A function, which travels between nodes as its name.
#[derive(Clone, Copy)]
pub struct Function(&'static Definition);

impl Function {
    pub fn named(name: &str) -> Option<Self> {
        // These few are keywords too, and so have no case.
        let keywords = ["start", "end", "step", "range", "min_of", "max_of"];
        let name =
            keywords.into_iter().find(|word| word.eq_ignore_ascii_case(name)).unwrap_or(name);
        FUNCTIONS.iter().find(|function| function.name == name).map(Self)
    }

    pub fn looks_for_resets(self) -> bool {
        matches!(self.name, "rate" | "increase" | "irate" | "resets")
    }
}

impl Deref for Function {
    type Target = Definition;

    fn deref(&self) -> &Definition {
        self.0
    }
}

impl fmt::Debug for Function {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name)
    }
}

impl Serialize for Function {
    fn serialize<W: Serializer>(&self, serializer: W) -> Result<W::Ok, W::Error> {
        serializer.serialize_str(self.name)
    }
}

impl<'de> Deserialize<'de> for Function {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::named(<&str>::deserialize(deserializer)?).ok_or(D::Error::custom("unknown function"))
    }
}

/// The scalar arguments' values at one step.
#[inline]
pub fn arguments_at(columns: &[Vec<f64>], step: usize) -> [f64; 2] {
    [0, 1].map(|index| columns.get(index).map_or(1.0, |column| column[step]))
}

#[inline]
pub fn seconds(millis: i64) -> f64 {
    millis as f64 / 1e3
}

/// A field of the date at a Unix time, or NaN beyond the years -9999 to 9999.
pub fn date_field(field: fn(DateTime) -> i16, seconds: f64) -> f64 {
    let time = Timestamp::from_second(seconds.floor() as i64).ok().filter(|_| !seconds.is_nan());
    time.map_or(f64::NAN, |time| field(Offset::UTC.to_datetime(time)).into())
}

/// Unlike Rust's, Go's minimum is NaN if either operand is, unless the other is -Inf.
fn go_min(a: f64, b: f64) -> f64 {
    let least = a.min(b);
    if least != f64::NEG_INFINITY && (a.is_nan() || b.is_nan()) { f64::NAN } else { least }
}

fn go_max(a: f64, b: f64) -> f64 {
    -go_min(-a, -b)
}

fn clamp(value: f64, least: f64, most: f64) -> f64 {
    if most < least { ABSENT } else { go_max(least, go_min(most, value)) }
}
