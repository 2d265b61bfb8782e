//! TraceQL text, turned into a checked syntax tree.

mod ast;
mod field;
mod lexer;
mod parser;
mod validate;

use std::fmt;

pub use ast::*;
pub use field::{AttributeScope, Field, Intrinsic};
pub(crate) use lexer::quoted;
use treering_core::{Error, QueryLimits};

/// Which check refused a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The text is not TraceQL.
    Syntax,
    /// The query's types or arguments make no sense.
    Invalid,
    /// The grammar has it, but no engine defines it.
    Unsupported,
    /// The query is too long or too deeply nested.
    Limit,
}

/// A refused query: the cause, and where in the text it lies.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ParseError {
    pub refusal: Refusal,
    pub line: usize,
    pub column: usize,
    pub cause: String,
}

impl ParseError {
    fn new(refusal: Refusal, text: &str, offset: usize, cause: impl Into<String>) -> Self {
        let before = &text[..offset];
        let line = before.matches('\n').count() + 1;
        let column = before.chars().rev().take_while(|&c| c != '\n').count() + 1;
        Self { refusal, line, column, cause: cause.into() }
    }
}

impl fmt::Display for ParseError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let what = if self.refusal == Refusal::Syntax { "parse error" } else { "error" };
        write!(f, "{what} at line {}, col {}: {}", self.line, self.column, self.cause)
    }
}

impl std::error::Error for ParseError {}

impl From<ParseError> for Error {
    fn from(error: ParseError) -> Self {
        match error.refusal {
            Refusal::Limit => Self::Limit(error.cause),
            _ => Self::Invalid(format!("invalid TraceQL query: {error}")),
        }
    }
}

/// Parses and checks a query.
pub fn parse(text: &str, limits: &QueryLimits) -> Result<Root, ParseError> {
    parser::Parser::new(text, limits)?.root()
}

/// Parses the name of one attribute or intrinsic, such as `span.http.method`.
pub fn parse_field(text: &str, limits: &QueryLimits) -> Result<Field, ParseError> {
    parser::Parser::new(text, limits)?.lone_field()
}

/// The pipeline of a half-typed query, without its unfinished conditions and stages. Editors send
/// such text to narrow their suggestions.
pub fn parse_incomplete(text: &str, limits: &QueryLimits) -> Result<Vec<Stage>, ParseError> {
    parser::Parser::lenient(text, limits)?.complete_stages()
}
