//! The syntax tree. Every node is type-checked as it is built, and knows where it starts.

mod check;
mod duration;
mod lexer;
mod parser;
mod print;

pub use parser::{parse, parse_selector, parse_uncompiled, parse_uncompiled_selector};
use serde::{Deserialize, Serialize};
use treering_core::Matcher;
use treering_eval::{Aggregation, BinaryOp, Grouping, Matching, Order, SetOp};

use crate::functions::Function;

/// A byte offset in the query.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position(pub usize);

impl Position {
    /// `line:column`, both from 1.
    pub fn locate(self, query: &str) -> String {
        let before = &query.as_bytes()[..self.0.min(query.len())];
        let mut lines = before.split(|&byte| byte == b'\n');
        format!("{}:{}", lines.clone().count(), lines.next_back().map_or(0, <[u8]>::len) + 1)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Type {
    Scalar,
    Vector,
    Matrix,
    String,
}

#[derive(Debug)]
pub struct Expr {
    pub kind: Kind,
    pub position: Position,
    pub returns: Type,
}

#[derive(Debug)]
pub enum Kind {
    Number(f64),
    /// A number written with units, in seconds.
    Seconds(f64),
    /// Escapes can make a string that is not UTF-8.
    String(Vec<u8>),
    Selector(Box<Selector>),
    Subquery(Box<Subquery>),
    Call(Function, Vec<Expr>),
    /// The last argument is the vector, and any before it the parameter.
    Aggregate(&'static str, Reduction, Grouping, Vec<Expr>),
    /// Operators applied from left to right. It is flat so that a generated rule with a
    /// thousand `or`s is no deeper than one with two.
    Chain(Box<Expr>, Vec<Link>),
    Negate(Box<Expr>),
    Parenthesised(Box<Expr>),
}

#[derive(Debug, Default)]
pub struct Selector {
    /// Whether the last matcher was written as a name before the braces.
    pub named: bool,
    pub matchers: Vec<Matcher>,
    pub range: Option<Duration>,
    pub shift: Shift,
    pub edges: Edges,
}

#[derive(Debug)]
pub struct Subquery {
    pub inner: Expr,
    pub range: Duration,
    pub step: Option<Duration>,
    pub shift: Shift,
}

/// The `@` and `offset` modifiers.
#[derive(Debug, Default)]
pub struct Shift {
    pub at: Option<At>,
    pub offset: Option<Duration>,
}

#[derive(Clone, Copy, Debug)]
pub enum At {
    Millis(i64),
    Start,
    End,
}

#[derive(Debug)]
pub struct Duration {
    pub millis: i64,
    /// How it was written, if that was more than a literal.
    pub formula: Option<String>,
}

/// How a window treats its edges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edges {
    #[default]
    Plain,
    /// Each edge takes the last sample at or before it.
    Anchored,
    /// Each edge is interpolated between the samples around it.
    Smoothed,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reduction {
    Fold(Aggregation),
    Top(Order),
    Quantile,
    CountValues,
    LimitK,
    LimitRatio,
}

#[derive(Debug)]
pub struct Link {
    pub operator: Operator,
    pub return_bool: bool,
    pub matching: Matching,
    pub operand: Expr,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Operator {
    Value(BinaryOp),
    /// `</` keeps a histogram's observations below a bound.
    KeepBelow,
    /// `>/` keeps those above.
    KeepAbove,
    Set(SetOp),
}

impl Operator {
    pub fn symbol(self) -> &'static str {
        match self {
            Self::Value(op) => op.symbol(),
            Self::KeepBelow => "</",
            Self::KeepAbove => ">/",
            Self::Set(SetOp::And) => "and",
            Self::Set(SetOp::Or) => "or",
            Self::Set(SetOp::Unless) => "unless",
        }
    }

    pub fn is_comparison(self) -> bool {
        matches!(self, Self::Value(op) if op.is_comparison())
    }
}

impl Expr {
    /// The expression inside any parentheses.
    pub fn bare(&self) -> &Self {
        match &self.kind {
            Kind::Parenthesised(inner) => inner.bare(),
            _ => self,
        }
    }

    pub fn children(&self) -> Vec<&Self> {
        match &self.kind {
            Kind::Number(_) | Kind::Seconds(_) | Kind::String(_) | Kind::Selector(_) => Vec::new(),
            Kind::Subquery(subquery) => vec![&subquery.inner],
            Kind::Call(_, arguments) | Kind::Aggregate(.., arguments) => arguments.iter().collect(),
            Kind::Chain(first, links) => {
                [&**first].into_iter().chain(links.iter().map(|link| &link.operand)).collect()
            }
            Kind::Negate(inner) | Kind::Parenthesised(inner) => vec![inner],
        }
    }

    /// This node and all below it, in the order that they were written.
    pub fn walk(&self) -> impl Iterator<Item = &Self> {
        let mut stack = vec![self];
        std::iter::from_fn(move || {
            stack.pop().inspect(|expr| stack.extend(expr.children().into_iter().rev()))
        })
    }

    pub fn selector(&self) -> Option<&Selector> {
        match &self.kind {
            Kind::Selector(selector) => Some(selector),
            _ => None,
        }
    }
}

/// A parse error, before it is given a line and column.
struct Fault(Position, String);

type Parsed<T> = Result<T, Fault>;

fn fault<T>(position: Position, cause: impl Into<String>) -> Parsed<T> {
    Err(Fault(position, cause.into()))
}
