//! LogQL's syntax: the tree, and the way to it from text and back.

mod display;
mod metrics;
mod stages;
mod tokens;

use serde::{Deserialize, Serialize};
use treering_core::{Error, MatchOp, Matcher, QueryLimits, Result};
use treering_eval::{Aggregation, BinaryOp, Grid, Grouping, Matching, Order, OverTime, SetOp};

use self::tokens::Parser;
use crate::convert::Unit;

/// Parses and checks a query. An error has its line and column.
pub fn parse(text: &str, limits: &QueryLimits) -> Result<Expr> {
    let mut parser = Parser::new(text, limits)?;
    let expr =
        if parser.at_logs() { Expr::Logs(parser.logs()?) } else { Expr::Metric(parser.metric()?) };
    parser.finish().map(|()| expr)
}

/// The memory that a metric query's patterns take while it is held parsed.
pub fn compiled_bytes(text: &str, limits: &QueryLimits) -> Result<usize> {
    let mut parser = Parser::new(text, limits)?;
    parser.metric().map(|_| parser.compiled_bytes)
}

/// Parses a log query for the look-up APIs, which also take `{}`.
pub fn parse_selector(text: &str, limits: &QueryLimits) -> Result<LogQuery> {
    let mut parser = Parser::new(text, limits)?;
    parser.allows_any_stream = true;
    let query = parser.logs()?;
    parser.finish().map(|()| query)
}

/// Parses the selector of a look-up that reads no lines, and so can apply no stage.
pub fn parse_matchers(text: &str, limits: &QueryLimits) -> Result<Vec<Matcher>> {
    let LogQuery { matchers, stages } = parse_selector(text, limits)?;
    let cause = "only label matchers are supported: leave out the filters and other stages";
    if stages.is_empty() { Ok(matchers) } else { Err(Error::Invalid(cause.into())) }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Expr {
    Logs(LogQuery),
    Metric(Metric),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LogQuery {
    pub matchers: Vec<Matcher>,
    pub stages: Vec<Stage>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Stage {
    Line(LineFilter),
    /// Each label with its path. None means every field.
    Json(Vec<(String, String)>),
    Logfmt {
        strict: bool,
        keep_empty: bool,
        fields: Vec<(String, String)>,
    },
    Regexp(String),
    Pattern(String),
    Unpack,
    Filter(LabelFilter),
    LineFormat(String),
    LabelFormat(Vec<(String, LabelSource)>),
    Decolorize,
    Drop(Vec<LabelChoice>),
    Keep(Vec<LabelChoice>),
    /// Only label filters may follow it.
    Unwrap(String, Unit),
    /// Sets this label to the line's outline. It serves the `patterns` API, and has no syntax.
    Outline(String),
    /// Serves `index/volume_range`, and has no syntax.
    DropMetadata,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LineFilter {
    pub op: LineOp,
    pub negated: bool,
    /// Joined by `or`.
    pub operands: Vec<Operand>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LineOp {
    Contains,
    Regex,
    Pattern,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Operand {
    Text(String),
    Ip(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LabelFilter {
    Text(Matcher),
    Number { label: String, op: BinaryOp, unit: Unit, value: f64 },
    Ip { label: String, negated: bool, pattern: String },
    And(Vec<Self>),
    Or(Vec<Self>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LabelSource {
    Label(String),
    Template(String),
}

/// A label that `drop` or `keep` names, perhaps only with some values.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LabelChoice {
    pub name: String,
    pub condition: Option<Matcher>,
}

impl LabelChoice {
    /// A long search calls `check`, which can stop it.
    pub fn accepts(&self, value: &str, check: impl Fn() -> Result<()>) -> Result<bool> {
        self.condition.as_ref().map_or(Ok(true), |matcher| matcher.matches_checked(value, check))
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Metric {
    Scalar(f64),
    Vector(f64),
    Range(RangeQuery),
    Aggregate {
        op: VectorOp,
        k: usize,
        grouping: Grouping,
        operand: Box<Self>,
    },
    /// At most one operand is a scalar.
    Binary {
        op: Operator,
        return_bool: bool,
        matching: Matching,
        operands: Box<[Self; 2]>,
    },
    LabelReplace(Box<Self>, [String; 4]),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RangeQuery {
    pub op: RangeOp,
    pub logs: LogQuery,
    pub range_nanos: i64,
    pub offset_nanos: i64,
    pub grouping: Option<Grouping>,
}

impl RangeQuery {
    /// For each step, the lines from the step before it up to, but not including, itself.
    pub fn by_bucket(op: RangeOp, logs: LogQuery, grouping: Grouping, grid: Grid) -> Self {
        Self { op, logs, range_nanos: grid.step, offset_nanos: 1, grouping: Some(grouping) }
    }

    pub fn unwrapped(&self) -> Option<&str> {
        self.logs.stages.iter().find_map(|stage| match stage {
            Stage::Unwrap(label, _) => Some(label.as_str()),
            _ => None,
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum RangeOp {
    Count,
    Rate,
    Bytes,
    BytesRate,
    Absent,
    RateCounter,
    /// Of unwrapped values.
    Values(OverTime),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VectorOp {
    Fold(Aggregation),
    Top(Order),
    /// Computed exactly, but with Loki's limits on its use.
    ApproxTop,
    Sort(Order),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operator {
    Value(BinaryOp),
    Set(SetOp),
}

const RANGE_OPS: &[(&str, RangeOp)] = &[
    ("count_over_time", RangeOp::Count),
    ("rate", RangeOp::Rate),
    ("bytes_over_time", RangeOp::Bytes),
    ("bytes_rate", RangeOp::BytesRate),
    ("absent_over_time", RangeOp::Absent),
    ("rate_counter", RangeOp::RateCounter),
    ("sum_over_time", RangeOp::Values(OverTime::Sum)),
    ("avg_over_time", RangeOp::Values(OverTime::Avg)),
    ("min_over_time", RangeOp::Values(OverTime::Min)),
    ("max_over_time", RangeOp::Values(OverTime::Max)),
    ("first_over_time", RangeOp::Values(OverTime::First)),
    ("last_over_time", RangeOp::Values(OverTime::Last)),
    ("stddev_over_time", RangeOp::Values(OverTime::Stddev)),
    ("stdvar_over_time", RangeOp::Values(OverTime::Stdvar)),
    ("quantile_over_time", RangeOp::Values(OverTime::Quantile(0.0))),
];

const VECTOR_OPS: &[(&str, VectorOp)] = &[
    ("sum", VectorOp::Fold(Aggregation::Sum)),
    ("avg", VectorOp::Fold(Aggregation::Avg)),
    ("min", VectorOp::Fold(Aggregation::Min)),
    ("max", VectorOp::Fold(Aggregation::Max)),
    ("count", VectorOp::Fold(Aggregation::Count)),
    ("stddev", VectorOp::Fold(Aggregation::Stddev)),
    ("stdvar", VectorOp::Fold(Aggregation::Stdvar)),
    ("topk", VectorOp::Top(Order::Descending)),
    ("bottomk", VectorOp::Top(Order::Ascending)),
    ("approx_topk", VectorOp::ApproxTop),
    ("sort", VectorOp::Sort(Order::Ascending)),
    ("sort_desc", VectorOp::Sort(Order::Descending)),
];

const OPERATORS: &[(&str, Operator)] = &[
    ("or", Operator::Set(SetOp::Or)),
    ("and", Operator::Set(SetOp::And)),
    ("unless", Operator::Set(SetOp::Unless)),
    ("==", Operator::Value(BinaryOp::Eq)),
    ("!=", Operator::Value(BinaryOp::Ne)),
    (">", Operator::Value(BinaryOp::Gt)),
    (">=", Operator::Value(BinaryOp::Ge)),
    ("<", Operator::Value(BinaryOp::Lt)),
    ("<=", Operator::Value(BinaryOp::Le)),
    ("+", Operator::Value(BinaryOp::Add)),
    ("-", Operator::Value(BinaryOp::Sub)),
    ("*", Operator::Value(BinaryOp::Mul)),
    ("/", Operator::Value(BinaryOp::Div)),
    ("%", Operator::Value(BinaryOp::Mod)),
    ("^", Operator::Value(BinaryOp::Pow)),
];

/// Each with whether it is negated.
const LINE_OPS: &[(&str, (LineOp, bool))] = &[
    ("|=", (LineOp::Contains, false)),
    ("!=", (LineOp::Contains, true)),
    ("|~", (LineOp::Regex, false)),
    ("!~", (LineOp::Regex, true)),
    ("|>", (LineOp::Pattern, false)),
    ("!>", (LineOp::Pattern, true)),
];

const MATCH_OPS: &[(&str, MatchOp)] = &[
    ("=", MatchOp::Equal),
    ("!=", MatchOp::NotEqual),
    ("=~", MatchOp::Regex),
    ("!~", MatchOp::NotRegex),
];

const CONVERSIONS: &[(&str, Unit)] =
    &[("duration", Unit::Duration), ("duration_seconds", Unit::Duration), ("bytes", Unit::Bytes)];

impl Operator {
    fn precedence(self) -> u8 {
        match self {
            Self::Set(SetOp::Or) => 1,
            Self::Set(_) => 2,
            Self::Value(op) if op.is_comparison() => 3,
            Self::Value(BinaryOp::Add | BinaryOp::Sub) => 4,
            Self::Value(BinaryOp::Pow) => 6,
            Self::Value(_) => 5,
        }
    }
}

/// As [`BinaryOp::filter`], but in LogQL a zero divisor gives NaN.
pub fn combine(op: BinaryOp, [left, right]: [f64; 2], return_bool: bool, kept: f64) -> Option<f64> {
    if op == BinaryOp::Div && right == 0.0 {
        return Some(f64::NAN);
    }
    op.filter(left, right, return_bool, kept)
}
