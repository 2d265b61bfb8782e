//! Expressions bound to columns. A condition narrows a list of rows one test at a time, and a test
//! of one column is worked out once per distinct value.

use treering_core::{Matcher, Result};

use super::{
    Frame, Projection, Row, Source,
    frame::{At, Repeated},
    notes::Notes,
    pushdown::is_root_test,
};
use crate::{
    syntax::{Arithmetic, Comparison, Expr},
    value::{Literal, Value, pattern},
};

pub enum Node {
    Literal(Literal),
    Field(Source),
    IsRoot,
    All(Vec<Node>),
    Any(Vec<Node>),
    Not(Box<Node>),
    Negate(Box<Node>),
    Compare(Comparison, Box<Node>, Box<Node>),
    Arithmetic(Arithmetic, Box<Node>, Box<Node>),
    Matches(Box<Node>, Matcher, bool),
    Exists(Box<Node>, bool),
    Shown(Box<Node>, String),
}

impl Node {
    pub fn new(expr: &Expr, projection: &mut Projection) -> Result<Self> {
        let mut bind = |expr: &Expr| Self::new(expr, projection);
        Ok(match expr {
            _ if is_root_test(expr) => Self::IsRoot,
            Expr::Literal(literal) => Self::Literal(literal.clone()),
            Expr::Field(field) => Self::Field(projection.bind(field)),
            Expr::All(list) => Self::All(list.iter().map(bind).collect::<Result<_>>()?),
            Expr::Any(list) => Self::Any(list.iter().map(bind).collect::<Result<_>>()?),
            Expr::Not(operand) => Self::Not(bind(operand)?.into()),
            Expr::Negate(operand) => Self::Negate(bind(operand)?.into()),
            Expr::Compare(comparison, left, right) => {
                Self::Compare(*comparison, bind(left)?.into(), bind(right)?.into())
            }
            Expr::Arithmetic(operator, left, right) => {
                Self::Arithmetic(*operator, bind(left)?.into(), bind(right)?.into())
            }
            Expr::Matches { operand, pattern: text, wanted } => {
                Self::Matches(bind(operand)?.into(), pattern(text)?, *wanted)
            }
            Expr::Exists { operand, wanted } => Self::Exists(bind(operand)?.into(), *wanted),
            Expr::Shown { operand, text } => Self::Shown(bind(operand)?.into(), text.clone()),
        })
    }

    /// Binds an expression by which spans are grouped, or which is summed.
    pub fn aggregated(expr: &Expr, projection: &mut Projection, is_summed: bool) -> Result<Self> {
        let node = Self::new(expr, projection)?;
        let mut sources = Vec::new();
        node.sources(&mut sources);
        sources
            .into_iter()
            .flatten()
            .for_each(|source| _ = projection.aggregate(source, is_summed));
        Ok(node)
    }

    pub fn value<'a>(&'a self, frame: &Frame<'a>, at: At) -> Value<'a> {
        if frame.is_abandoned() {
            return Value::Nil;
        }
        let of = |node: &'a Self| node.value(frame, at);
        Value::Bool(match self {
            Self::Literal(literal) => return literal.value(),
            Self::Field(source) => return frame.value(*source, at),
            Self::Negate(operand) => return of(operand).negated(),
            Self::Arithmetic(operator, left, right) => {
                return of(left).calculate(*operator, of(right));
            }
            Self::Not(operand) => match of(operand) {
                Value::Bool(truth) => !truth,
                _ => return Value::Nil,
            },
            Self::IsRoot => frame.spans.parent_ids[at.row as usize] == 0,
            Self::All(list) => list.iter().all(|node| of(node).is_true()),
            Self::Any(list) => list.iter().any(|node| of(node).is_true()),
            Self::Compare(comparison, left, right) => of(left).compare(*comparison, of(right)),
            Self::Matches(operand, pattern, wanted) => {
                of(operand).matches(|text| frame.matches(pattern, text), *wanted)
            }
            Self::Exists(operand, wanted) => of(operand).is_nil() != *wanted,
            Self::Shown(operand, text) => of(operand).is_shown_as(text),
        })
    }

    /// Adds each source that it reads, or `None` for the parent id, skipping immediate repeats.
    fn sources(&self, found: &mut Vec<Option<Source>>) {
        match self {
            Self::Literal(_) => {}
            Self::Field(source) if found.last() == Some(&Some(*source)) => {}
            Self::Field(source) => found.push(Some(*source)),
            Self::IsRoot => found.push(None),
            Self::All(list) | Self::Any(list) => list.iter().for_each(|node| node.sources(found)),
            Self::Not(operand)
            | Self::Negate(operand)
            | Self::Matches(operand, ..)
            | Self::Shown(operand, _)
            | Self::Exists(operand, _) => operand.sources(found),
            Self::Compare(_, left, right) | Self::Arithmetic(_, left, right) => {
                left.sources(found);
                right.sources(found);
            }
        }
    }
}

/// A test of single spans.
pub struct Condition(Test);

enum Test {
    Constant(bool),
    All(Vec<Condition>),
    Any(Vec<Condition>),
    OneSource(Source, Node),
    EachRow(Node),
    /// Must hold for one event and one link as a whole. Holds their counters.
    EachItem([Option<Source>; 2], Node),
}

impl Condition {
    pub fn new(expr: &Expr, projection: &mut Projection) -> Result<Self> {
        Ok(Self::plan(Node::new(expr, projection)?, projection))
    }

    pub fn all(conditions: Vec<Self>) -> Self {
        Self(Test::All(conditions))
    }

    pub fn any(conditions: Vec<Self>) -> Self {
        Self(Test::Any(conditions))
    }

    fn plan(node: Node, projection: &mut Projection) -> Self {
        let repeats = |node: &Node| {
            let mut sources = Vec::new();
            node.sources(&mut sources);
            let reads = |kind| sources.iter().flatten().any(|s| s.repeated() == Some(kind));
            let kinds = [Repeated::Events, Repeated::Links].map(|kind| reads(kind).then_some(kind));
            (kinds, sources)
        };
        let (kinds, sources) = repeats(&node);
        let is_single = |node: &Node| repeats(node).0 == [None; 2];
        let mut plan = |node| Self::plan(node, projection);
        Self(match (node, &sources[..]) {
            (Node::Literal(literal), _) => Test::Constant(literal.value().is_true()),
            (node, &[Some(source)]) if kinds == [None; 2] => Test::OneSource(source, node),
            (Node::Any(list), _) => Test::Any(list.into_iter().map(plan).collect()),
            (Node::All(list), _) if list.iter().any(is_single) => {
                let (single, repeated): (Vec<_>, Vec<_>) = list.into_iter().partition(is_single);
                let repeated = (!repeated.is_empty()).then_some(Node::All(repeated));
                Test::All(single.into_iter().chain(repeated).map(&mut plan).collect())
            }
            (node, _) if kinds == [None; 2] => Test::EachRow(node),
            (node, _) => Test::EachItem(kinds.map(|kind| Some(projection.counter(kind?))), node),
        })
    }

    pub fn makes_notes(&self) -> bool {
        match &self.0 {
            Test::All(list) | Test::Any(list) => list.iter().any(Self::makes_notes),
            test => matches!(test, Test::EachItem(..)),
        }
    }

    /// Keeps the rows that pass, which stay in rising order. Others may get notes too.
    pub fn narrow(&self, frame: &Frame, rows: &mut Vec<Row>, notes: &mut Notes) {
        let span = |row| At { row, items: [None; 2] };
        match &self.0 {
            _ if rows.is_empty() || frame.is_abandoned() => rows.clear(),
            Test::Constant(true) => {}
            Test::Constant(false) => rows.clear(),
            Test::All(list) => {
                list.iter().for_each(|condition| condition.narrow(frame, rows, notes))
            }
            Test::Any(list) => {
                let mut failing = rows.clone();
                for condition in list.iter().take_while(|_| !frame.is_abandoned()) {
                    let mut passing = failing.clone();
                    let mut branch_notes = Notes::default();
                    condition.narrow(frame, &mut passing, &mut branch_notes);
                    notes.add(&branch_notes, &passing);
                    remove_sorted(&mut failing, &passing);
                }
                remove_sorted(rows, &failing);
            }
            Test::OneSource(source, node) if let Some(count) = frame.identities(*source) => {
                let mut known = vec![None; count];
                rows.retain(|&row| {
                    *known[frame.identity(*source, span(row)) as usize]
                        .get_or_insert_with(|| node.value(frame, span(row)).is_true())
                });
            }
            Test::OneSource(_, node) | Test::EachRow(node) => {
                rows.retain(|&row| node.value(frame, span(row)).is_true());
            }
            Test::EachItem(counters, node) => rows.retain(|&row| {
                // A span without events is tested once, with their fields absent.
                let items = |counter: Option<Source>| {
                    let count = counter.map_or(0, |source| frame.values(source, row).len() as u32);
                    (0..count.max(1)).map(move |item| counter.map(|_| item))
                };
                let found = itertools::iproduct!(items(counters[0]), items(counters[1]))
                    .map(|(event, link)| At { row, items: [event, link] })
                    .find(|&at| node.value(frame, at).is_true() || frame.is_abandoned());
                found.map(|at| notes.note(at)).is_some()
            }),
        }
    }

    /// Whether each row of the batch passes, and through what.
    pub fn mask(&self, frame: &Frame) -> (Vec<bool>, Notes) {
        let mut rows: Vec<Row> = frame.all_rows().collect();
        let mut mask = vec![false; rows.len()];
        let mut notes = Notes::default();
        self.narrow(frame, &mut rows, &mut notes);
        rows.into_iter().for_each(|row| mask[row as usize] = true);
        (mask, notes)
    }
}

/// `unwanted` is a part of `rows`, in the same order.
fn remove_sorted(rows: &mut Vec<Row>, unwanted: &[Row]) {
    let mut unwanted = unwanted.iter().peekable();
    rows.retain(|row| unwanted.next_if_eq(&row).is_none());
}
