//! A query's tokens, and the cursor over them that places errors and enforces the limits.

use std::fmt::Display;

use logos::Logos;
use treering_core::{Error, QueryLimits, Result, re2};
use treering_eval::text::parse_duration;

use crate::convert::{self, Unit};

const MAX_REGEXES: usize = 256;

#[derive(Logos, Clone, Copy, Debug, PartialEq, Eq)]
#[logos(skip r"[ \t\r\n]+|#[^\n]*")]
pub enum Kind {
    #[regex(
        r"[A-Za-z_\u{c0}-\u{1fff}\u{3040}-\u{d7ff}][A-Za-z0-9_\u{c0}-\u{1fff}\u{3040}-\u{d7ff}]*"
    )]
    Word,
    #[regex(r#""([^"\\\n]|\\.)*"|`[^`]*`"#)]
    String,
    /// A number, a duration or a size.
    #[regex(r"\.?[0-9]([0-9A-Za-zµμ_.]|[eEpP][+-])*")]
    Numeric,
    #[regex(r"[(){}\[\],+\-*/%^]|[=<>]=?|=~|![=~>]|\|[=~>]?")]
    Symbol,
    End,
}

#[derive(Clone, Copy)]
pub struct Token<'s> {
    pub kind: Kind,
    pub text: &'s str,
    offset: usize,
}

impl Token<'_> {
    /// Keywords are not reserved, and their case does not matter.
    pub fn is(&self, text: &str) -> bool {
        self.text.eq_ignore_ascii_case(text)
    }
}

pub struct Parser<'s> {
    source: &'s str,
    /// Ends with [`Kind::End`].
    tokens: Vec<Token<'s>>,
    next: usize,
    depth: usize,
    max_depth: usize,
    regexes: re2::Tally,
    /// What the patterns of the matchers so far take. Those of other stages are kept as text.
    pub compiled_bytes: usize,
    pub allows_any_stream: bool,
}

impl<'s> Parser<'s> {
    pub fn new(source: &'s str, limits: &QueryLimits) -> Result<Self> {
        if source.len() > limits.length_bytes {
            let length = source.len();
            let most = limits.length_bytes;
            return Err(Error::Invalid(format!(
                "the query has {length} bytes, over the limit of {most}"
            )));
        }
        let tokens = Vec::new();
        let max_depth = limits.nesting;
        let mut parser = Self {
            source,
            tokens,
            next: 0,
            depth: 0,
            max_depth,
            regexes: re2::Tally::up_to(MAX_REGEXES),
            compiled_bytes: 0,
            allows_any_stream: false,
        };
        for (kind, span) in Kind::lexer(source).spanned() {
            let text = source.get(span.clone()).unwrap_or_default();
            let token = Token { kind: kind.unwrap_or(Kind::End), text, offset: span.start };
            match kind {
                Ok(_) => parser.tokens.push(token),
                Err(()) if text.starts_with(['"', '`']) => {
                    return Err(parser.error(token, "literal not terminated"));
                }
                Err(()) => {
                    return Err(parser.error(token, format!("syntax error: unexpected {text}")));
                }
            }
        }
        parser.tokens.push(Token { kind: Kind::End, text: "", offset: source.len() });
        Ok(parser)
    }

    pub fn peek(&self) -> Token<'s> {
        self.ahead(0)
    }

    pub fn ahead(&self, count: usize) -> Token<'s> {
        self.tokens[(self.next + count).min(self.tokens.len() - 1)]
    }

    pub fn advance(&mut self) -> Token<'s> {
        let token = self.peek();
        self.next += 1;
        token
    }

    pub fn take(&mut self, text: &str) -> bool {
        let found = self.peek().is(text);
        self.next += usize::from(found);
        found
    }

    /// Takes a flag such as `--keep-empty`, which is several tokens.
    pub fn take_flag(&mut self, flag: &str) -> bool {
        let start = self.peek().offset;
        let found = self.source[start..].starts_with(flag);
        while found && self.peek().offset < start + flag.len() {
            self.next += 1;
        }
        found
    }

    /// The meaning that a table gives the next token.
    pub fn look_up<T: Copy>(&self, table: &[(&str, T)]) -> Option<T> {
        table.iter().find(|(text, _)| self.peek().is(text)).map(|(_, meaning)| *meaning)
    }

    pub fn take_from<T: Copy>(&mut self, table: &[(&str, T)]) -> Option<T> {
        self.look_up(table).inspect(|_| self.next += 1)
    }

    pub fn expect(&mut self, text: &str) -> Result<()> {
        if self.take(text) { Ok(()) } else { Err(self.unexpected(text)) }
    }

    pub fn finish(&self) -> Result<()> {
        if self.peek().kind == Kind::End { Ok(()) } else { Err(self.unexpected("the end")) }
    }

    pub fn name(&mut self) -> Result<String> {
        self.of_kind(Kind::Word, "IDENTIFIER").map(|token| token.text.into())
    }

    pub fn string(&mut self) -> Result<String> {
        let token = self.of_kind(Kind::String, "STRING")?;
        convert::unquote(token.text).ok_or_else(|| {
            self.error(token, "invalid char escape: double each backslash, or quote with backticks")
        })
    }

    /// A number, a duration in seconds or a size, with its sign.
    pub fn quantity(&mut self) -> Result<(Unit, f64)> {
        let sign = self.sign();
        let token = self.of_kind(Kind::Numeric, "NUMBER")?;
        let text = token.text;
        let size_letters = |c: char| c.is_ascii_digit() || ".BikKMGTP".contains(c);
        let (unit, value) = if let Ok(number) = convert::float(text) {
            (Unit::Number, number)
        } else if let Some(nanos) = parse_duration(text) {
            (Unit::Duration, convert::seconds(nanos))
        } else if let Some(size) =
            convert::bytes(text).ok().filter(|_| text.chars().all(size_letters))
        {
            (Unit::Bytes, size as f64)
        } else {
            let cause = "syntax error: unable to parse literal as a float, a duration or a size";
            return Err(self.error(token, format!("{cause}: {text}")));
        };
        Ok((unit, sign as f64 * value))
    }

    pub fn number(&mut self) -> Result<f64> {
        let token = self.peek();
        match self.quantity()? {
            (Unit::Number, value) => Ok(value),
            _ => Err(self.error(token, "syntax error: unexpected unit, expecting NUMBER")),
        }
    }

    pub fn duration_nanos(&mut self) -> Result<i64> {
        let sign = self.sign();
        let token = self.of_kind(Kind::Numeric, "DURATION")?;
        let invalid =
            || self.error(token, format!("not a valid duration string: {:?}", token.text));
        parse_duration(token.text).map(|nanos| sign * nanos).ok_or_else(invalid)
    }

    /// One or more items with commas between them.
    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.take(",") {
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// Parses what stands between `(` and `)`.
    pub fn enclosed<T>(&mut self, inner: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.expect("(")?;
        let parsed = self.deeper(inner)?;
        self.expect(")").map(|()| parsed)
    }

    /// Runs `inner` one level down.
    pub fn deeper<T>(&mut self, inner: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.depth += 1;
        self.check_depth(self.depth)?;
        inner(self).inspect(|_| self.depth -= 1)
    }

    pub fn check_depth(&self, depth: usize) -> Result<()> {
        if depth > self.max_depth {
            let cause = format!("the query nests deeper than the limit of {}", self.max_depth);
            return Err(self.error(self.peek(), cause));
        }
        Ok(())
    }

    pub fn count_regex(&mut self, pattern: &str) -> Result<()> {
        self.regexes.add(pattern).map_err(|cause| self.error(self.peek(), cause))
    }

    pub fn unexpected(&self, expected: &str) -> Error {
        let token = self.peek();
        let found = if token.kind == Kind::End { "$end" } else { token.text };
        self.error(token, format!("syntax error: unexpected {found}, expecting {expected}"))
    }

    pub fn error(&self, token: Token<'_>, cause: impl Display) -> Error {
        let before = self.source.get(..token.offset).unwrap_or_default();
        let line = before.matches('\n').count() + 1;
        let column = before.chars().rev().take_while(|&c| c != '\n').count() + 1;
        Error::Invalid(format!("parse error at line {line}, col {column}: {cause}"))
    }

    fn sign(&mut self) -> i64 {
        self.take_from(&[("-", -1), ("+", 1)]).unwrap_or(1)
    }

    fn of_kind(&mut self, kind: Kind, name: &str) -> Result<Token<'s>> {
        if self.peek().kind == kind { Ok(self.advance()) } else { Err(self.unexpected(name)) }
    }
}
