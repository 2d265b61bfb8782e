//! The syntax tree. It crosses the network as it is, so the older search APIs build one directly
//! and never paste their parameters into query text.

use std::fmt;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::Field;
use crate::value::Literal;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Root {
    pub pipeline: Vec<Stage>,
    pub metrics: Option<Metrics>,
    pub hints: Vec<(String, Literal)>,
}

impl Root {
    pub fn hint(&self, name: &str) -> Option<&Literal> {
        self.hints.iter().find(|(hint, _)| hint == name).map(|(_, value)| value)
    }
}

/// One step from a trace's span sets to its next span sets.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Stage {
    Filter(Expr),
    /// Two or more operands, joined from the left.
    Join(SetOp, Vec<Stage>),
    Pipeline(Vec<Stage>),
    /// Keeps the sets whose aggregate compares as given.
    Having(Aggregate, Comparison, Literal),
    By(Expr),
    Coalesce,
    Select(Vec<Field>),
}

impl Stage {
    /// Calls `visit` with every field that the stage reads.
    pub fn fields<'a>(&'a self, visit: &mut impl FnMut(&'a Field)) {
        match self {
            Self::Filter(expr) | Self::By(expr) | Self::Having(Aggregate::Of(_, expr), ..) => {
                expr.fields(visit);
            }
            Self::Join(_, stages) | Self::Pipeline(stages) => {
                stages.iter().for_each(|stage| stage.fields(visit));
            }
            Self::Select(fields) => fields.iter().for_each(visit),
            Self::Having(Aggregate::Count, ..) | Self::Coalesce => {}
        }
    }

    pub(super) fn height(&self) -> usize {
        match self {
            Self::Join(_, stages) | Self::Pipeline(stages) => {
                1 + stages.iter().map(Self::height).max().unwrap_or(0)
            }
            _ => 1,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SetOp {
    And,
    Or,
    Structural(Relation, Yield),
}

/// What a right-hand span is to a left-hand span.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Relation {
    Child,
    Parent,
    Descendant,
    Ancestor,
    Sibling,
}

/// Which spans a structural operator returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Yield {
    /// The related right-hand spans.
    Related,
    /// The other right-hand spans.
    Unrelated,
    /// The related spans of both sides.
    Both,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Aggregate {
    Count,
    Of(Reducer, Expr),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reducer {
    Min,
    Max,
    Sum,
    Avg,
}

impl Reducer {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Min => "min",
            Self::Max => "max",
            Self::Sum => "sum",
            Self::Avg => "avg",
        }
    }

    pub(super) fn named(name: &str) -> Option<Self> {
        [Self::Min, Self::Max, Self::Sum, Self::Avg].into_iter().find(|r| r.as_str() == name)
    }
}

/// An expression over one span.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Expr {
    Literal(Literal),
    Field(Field),
    /// Lists, so that a dashboard's thousand alternatives are not a thousand levels deep.
    All(Vec<Expr>),
    Any(Vec<Expr>),
    Not(Box<Expr>),
    Negate(Box<Expr>),
    Compare(Comparison, Box<Expr>, Box<Expr>),
    Arithmetic(Arithmetic, Box<Expr>, Box<Expr>),
    /// With `wanted` false, true for a string that the pattern does not match.
    Matches {
        operand: Box<Expr>,
        pattern: String,
        wanted: bool,
    },
    Exists {
        operand: Box<Expr>,
        wanted: bool,
    },
    /// True for a value, or an array with an element, that is shown as this text. It has no syntax.
    Shown {
        operand: Box<Expr>,
        text: String,
    },
}

impl Expr {
    /// Holds for a span whose service has no name, or an empty one.
    pub fn lacks_service() -> Self {
        let empty =
            Self::compare(Field::service_name(), Comparison::Equal, Literal::Text(String::new()));
        let operand = Box::new(Self::Field(Field::service_name()));
        Self::Any(vec![empty, Self::Exists { operand, wanted: false }])
    }

    pub const TRUE: Self = Self::Literal(Literal::Bool(true));

    pub fn compare(field: impl Into<Field>, comparison: Comparison, value: Literal) -> Self {
        let field = Self::Field(field.into());
        let value = Self::Literal(value);
        Self::Compare(comparison, Box::new(field), Box::new(value))
    }

    pub fn operands(&self) -> impl Iterator<Item = &Expr> {
        let (list, last): (&[Expr], Option<&Expr>) = match self {
            Self::Literal(_) | Self::Field(_) => (&[], None),
            Self::All(list) | Self::Any(list) => (list, None),
            Self::Not(operand)
            | Self::Negate(operand)
            | Self::Matches { operand, .. }
            | Self::Shown { operand, .. }
            | Self::Exists { operand, .. } => (&[], Some(operand)),
            Self::Compare(_, left, right) | Self::Arithmetic(_, left, right) => {
                (std::slice::from_ref(left), Some(right))
            }
        };
        list.iter().chain(last)
    }

    /// Calls `visit` with every field that the expression reads.
    pub fn fields<'a>(&'a self, visit: &mut impl FnMut(&'a Field)) {
        match self {
            Self::Field(field) => visit(field),
            _ => self.operands().for_each(|operand| operand.fields(visit)),
        }
    }

    pub fn reads(&self, wanted: impl Fn(&Field) -> bool) -> bool {
        let mut found = false;
        self.fields(&mut |field| found |= wanted(field));
        found
    }

    pub(super) fn height(&self) -> usize {
        1 + self.operands().map(Self::height).max().unwrap_or(0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Comparison {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

impl Comparison {
    const ALL: [Self; 6] = [
        Self::Equal,
        Self::NotEqual,
        Self::Less,
        Self::LessOrEqual,
        Self::Greater,
        Self::GreaterOrEqual,
    ];

    pub fn as_str(self) -> &'static str {
        ["=", "!=", "<", "<=", ">", ">="][self as usize]
    }

    pub(super) fn named(symbol: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|comparison| comparison.as_str() == symbol)
    }

    pub fn is_equality(self) -> bool {
        matches!(self, Self::Equal | Self::NotEqual)
    }

    /// The comparison that holds with the operands swapped.
    #[must_use]
    pub fn flipped(self) -> Self {
        match self {
            Self::Less => Self::Greater,
            Self::LessOrEqual => Self::GreaterOrEqual,
            Self::Greater => Self::Less,
            Self::GreaterOrEqual => Self::LessOrEqual,
            equality => equality,
        }
    }

    #[inline]
    pub fn holds<T: PartialOrd + ?Sized>(self, left: &T, right: &T) -> bool {
        match self {
            Self::Equal => left == right,
            Self::NotEqual => left != right,
            Self::Less => left < right,
            Self::LessOrEqual => left <= right,
            Self::Greater => left > right,
            Self::GreaterOrEqual => left >= right,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Arithmetic {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
    Power,
}

impl Arithmetic {
    const ALL: [Self; 6] =
        [Self::Add, Self::Subtract, Self::Multiply, Self::Divide, Self::Remainder, Self::Power];

    pub fn as_str(self) -> &'static str {
        ["+", "-", "*", "/", "%", "^"][self as usize]
    }

    pub(super) fn named(symbol: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|operator| operator.as_str() == symbol)
    }
}

/// The part of a query that turns spans into series.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Metrics {
    pub function: Function,
    pub by: Vec<Field>,
    pub then: Vec<SeriesStage>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Function {
    Rate,
    Count,
    OverTime(Reducer, Field),
    Quantiles(Field, Vec<f64>),
    Histogram(Field),
    /// `window` holds the nanoseconds after which, and up to which, a span may be selected.
    Compare {
        selection: Expr,
        top: usize,
        window: Option<(i64, i64)>,
    },
}

impl Function {
    pub fn name(&self) -> String {
        match self {
            Self::Rate => "rate".into(),
            Self::Count => "count_over_time".into(),
            Self::OverTime(reducer, _) => format!("{}_over_time", reducer.as_str()),
            Self::Quantiles(..) => "quantile_over_time".into(),
            Self::Histogram(_) => "histogram_over_time".into(),
            Self::Compare { .. } => "compare".into(),
        }
    }

    /// The field whose values it reduces.
    pub fn operand(&self) -> Option<&Field> {
        match self {
            Self::OverTime(_, field) | Self::Quantiles(field, _) | Self::Histogram(field) => {
                Some(field)
            }
            Self::Rate | Self::Count | Self::Compare { .. } => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum SeriesStage {
    Top(usize),
    Bottom(usize),
    Keep(Comparison, f64),
}

impl fmt::Display for Aggregate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Count => f.write_str("count()"),
            Self::Of(reducer, expr) => write!(f, "{}({expr})", reducer.as_str()),
        }
    }
}

/// An operand, in parentheses unless it is a single term.
struct Operand<'a>(&'a Expr);

impl fmt::Display for Operand<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            term @ (Expr::Literal(_) | Expr::Field(_)) => term.fmt(f),
            other => write!(f, "({other})"),
        }
    }
}

impl fmt::Display for Expr {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Literal(Literal::Text(text)) => write!(f, "`{text}`"),
            Self::Literal(literal) => literal.value().fmt(f),
            Self::Field(field) => field.fmt(f),
            Self::All(list) => list.iter().map(Operand).format(" && ").fmt(f),
            Self::Any(list) => list.iter().map(Operand).format(" || ").fmt(f),
            Self::Not(operand) => write!(f, "!{}", Operand(operand)),
            Self::Negate(operand) => write!(f, "-{}", Operand(operand)),
            Self::Compare(comparison, left, right) => {
                write!(f, "{} {} {}", Operand(left), comparison.as_str(), Operand(right))
            }
            Self::Arithmetic(operator, left, right) => {
                write!(f, "{} {} {}", Operand(left), operator.as_str(), Operand(right))
            }
            Self::Matches { operand, pattern, wanted } => {
                write!(f, "{} {} `{pattern}`", Operand(operand), if *wanted { "=~" } else { "!~" })
            }
            Self::Shown { operand, text } => write!(f, "{} shown as `{text}`", Operand(operand)),
            Self::Exists { operand, wanted } => {
                write!(f, "{} {} nil", Operand(operand), if *wanted { "!=" } else { "=" })
            }
        }
    }
}
