//! Go's `text/template`, for LogQL's `line_format` and `label_format` and for alerts.

pub mod alert;
pub mod convert;
mod functions;
mod parse;
mod print;
pub mod record;
mod run;
pub mod scanner;
mod text;
mod time;
mod value;
pub mod work;

use treering_core::{Error, Result};

use self::{functions::Function, value::Constant};
use crate::record::Record;

#[derive(Clone, Debug)]
pub struct Template {
    nodes: Vec<Node>,
    variables: usize,
    /// `None` if the template takes the labels as a whole.
    labels_read: Option<Vec<String>>,
    reads_record: bool,
}

#[derive(Clone, Debug)]
enum Node {
    Text(String),
    Print(Term),
    Assign(usize, Term),
    /// `if`, or `with` when it `moves_dot`.
    Branch {
        subject: Term,
        variable: Option<usize>,
        moves_dot: bool,
        arms: [Vec<Node>; 2],
    },
    /// The variables are the key's and the element's. The second arm runs for an empty subject.
    Range {
        subject: Term,
        variables: [Option<usize>; 2],
        arms: [Vec<Node>; 2],
    },
    Break,
    Continue,
}

#[derive(Clone, Debug)]
enum Term {
    Constant(Constant),
    Dot,
    Root,
    Variable(usize),
    /// A field, or a method with its arguments.
    Field(Box<Term>, String, Vec<Term>),
    Call(&'static Function, Vec<Term>),
    /// `and` stops at the first false operand, and `or` at the first true one.
    Logic {
        stops_at: bool,
        operands: Vec<Term>,
    },
}

/// Why a template gave no text.
enum Failure {
    /// The template does not suit this line, which is marked and goes on.
    Line(String),
    /// The template passed a limit, which ends the query.
    Query(Error),
    /// An alert's template needs the result of this query.
    Needs(String),
}

impl From<String> for Failure {
    fn from(cause: String) -> Self {
        Self::Line(cause)
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Query(error)
    }
}

type Outcome<T> = Result<T, Failure>;

impl Template {
    pub fn new(source: &str) -> Result<Self, String> {
        parse::template(source, functions::named)
    }

    /// The text for this line, or the reason why there is none.
    pub fn render<'a>(&'a self, record: &Record<'a>) -> Result<Result<&'a str, &'a str>> {
        match run::template(self, record, value::Value::Labels) {
            Ok(text) => Ok(Ok(text)),
            Err(Failure::Line(cause) | Failure::Needs(cause)) => {
                Ok(Err(record.arena.alloc_str(&cause)))
            }
            Err(Failure::Query(error)) => Err(error),
        }
    }

    pub fn labels_read(&self) -> Option<&[String]> {
        self.labels_read.as_deref()
    }

    /// Whether it uses the line's text or time.
    pub fn reads_record(&self) -> bool {
        self.reads_record
    }
}
