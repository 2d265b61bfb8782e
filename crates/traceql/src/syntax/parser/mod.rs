//! A precedence-climbing parser. It checks types as it builds, so every refusal has a position.

mod expr;
mod incomplete;
mod metrics;
mod pipeline;

use treering_core::{QueryLimits, re2::Tally};

use super::{
    Field, ParseError, Refusal, Root,
    lexer::{Lexer, Spanned, Token},
};
use crate::value::Literal;

type Result<T> = std::result::Result<T, ParseError>;

pub struct Parser<'a> {
    text: &'a str,
    /// Ends with [`Token::End`], which is never passed.
    tokens: Vec<Spanned<'a>>,
    next: usize,
    depth: usize,
    max_depth: usize,
    patterns: Tally,
    /// Whether what is unfinished is left out.
    is_lenient: bool,
    /// The first failed check. It is reported only if the whole text parses.
    failed_check: Option<ParseError>,
}

impl<'a> Parser<'a> {
    pub fn new(text: &'a str, limits: &QueryLimits) -> Result<Self> {
        Self::tokenize(text, limits, false)
    }

    pub fn lenient(text: &'a str, limits: &QueryLimits) -> Result<Self> {
        Self::tokenize(text, limits, true)
    }

    fn tokenize(text: &'a str, limits: &QueryLimits, is_lenient: bool) -> Result<Self> {
        if text.len() > limits.length_bytes {
            let cause = format!("the query is longer than {} bytes", limits.length_bytes);
            return Err(ParseError::new(Refusal::Limit, text, 0, cause));
        }
        let mut lexer = Lexer::new(text);
        let mut tokens = Vec::<Spanned>::new();
        while tokens.last().is_none_or(|last| last.token != Token::End) {
            tokens.push(if is_lenient { lexer.next_or_broken() } else { lexer.next()? });
        }
        let max_depth = limits.nesting;
        let failed_check = None;
        Ok(Self {
            text,
            tokens,
            next: 0,
            depth: 0,
            max_depth,
            patterns: Tally::default(),
            is_lenient,
            failed_check,
        })
    }

    pub fn root(mut self) -> Result<Root> {
        let pipeline = self.span_pipeline()?;
        let metrics = if self.eat("|") { Some(self.metrics()?) } else { None };
        let mut hints = Vec::new();
        while self.eat_word("with") {
            hints.extend(self.list(Self::hint)?);
        }
        self.finish(Root { pipeline, metrics, hints })
    }

    pub fn lone_field(mut self) -> Result<Field> {
        let field = self.field()?;
        self.finish(field)
    }

    fn finish<T>(self, parsed: T) -> Result<T> {
        if *self.peek() != Token::End {
            return Err(self.unexpected("the end of the query"));
        }
        self.failed_check.map_or(Ok(parsed), Err)
    }

    fn hint(&mut self) -> Result<(String, Literal)> {
        let Token::Word(name) = *self.peek() else { return Err(self.unexpected("a hint")) };
        self.next += 1;
        self.expect("=")?;
        Ok((name.to_owned(), self.literal("a value", |literal| Some(literal.clone()))?))
    }

    fn field(&mut self) -> Result<Field> {
        let field = match self.peek() {
            Token::Field(field) => field.clone(),
            Token::Parent => {
                self.refuse(Refusal::Unsupported, self.offset(), "parent not yet supported");
                Field::Attribute(None, "parent".into())
            }
            _ => return Err(self.unexpected("an attribute or intrinsic")),
        };
        self.next += 1;
        Ok(field)
    }

    fn literal<T>(&mut self, wanted: &str, read: impl Fn(&Literal) -> Option<T>) -> Result<T> {
        let found = match self.peek() {
            Token::Literal(literal) => read(literal),
            _ => None,
        };
        let found = found.ok_or_else(|| self.unexpected(wanted))?;
        self.next += 1;
        Ok(found)
    }

    /// A number or a duration, with an optional minus sign.
    fn number(&mut self) -> Result<Literal> {
        let negative = self.eat("-");
        self.literal("a number", |literal| {
            literal.negated().map(|negated| if negative { negated } else { literal.clone() })
        })
    }

    /// One or more items between parentheses.
    fn list<T>(&mut self, item: fn(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        self.parenthesised(|parser| {
            let mut items = vec![item(parser)?];
            while parser.eat(",") {
                items.push(item(parser)?);
            }
            Ok(items)
        })
    }

    fn parenthesised<T>(&mut self, inner: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.expect("(")?;
        let parsed = inner(self)?;
        if !self.has_stopped_typing() {
            self.expect(")")?;
        }
        Ok(parsed)
    }

    fn nested<T>(&mut self, inner: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.check_height(self.depth + 1)?;
        self.depth += 1;
        let parsed = inner(self);
        self.depth -= 1;
        parsed
    }

    /// Chains of operators grow a tree without recursing here, so trees are measured too.
    fn check_height(&self, height: usize) -> Result<()> {
        if height <= self.max_depth {
            return Ok(());
        }
        let cause = format!("the query is nested more than {} levels deep", self.max_depth);
        Err(ParseError::new(Refusal::Limit, self.text, self.offset(), cause))
    }

    /// Comes before a pattern is compiled, since that is the cost to bound.
    fn count_pattern(&mut self, pattern: &str) -> Result<()> {
        let counted = self.patterns.add(pattern);
        counted.map_err(|cause| ParseError::new(Refusal::Limit, self.text, self.offset(), cause))
    }

    fn peek(&self) -> &Token<'a> {
        &self.tokens[self.next].token
    }

    fn symbol(&self) -> &'static str {
        match self.peek() {
            Token::Symbol(symbol) => symbol,
            _ => "",
        }
    }

    fn offset(&self) -> usize {
        self.tokens[self.next].start
    }

    fn eat(&mut self, symbol: &str) -> bool {
        let found = self.symbol() == symbol;
        self.next += usize::from(found);
        found
    }

    fn eat_word(&mut self, word: &str) -> bool {
        let found = *self.peek() == Token::Word(word);
        self.next += usize::from(found);
        found
    }

    fn expect(&mut self, symbol: &str) -> Result<()> {
        if self.eat(symbol) { Ok(()) } else { Err(self.unexpected(symbol)) }
    }

    fn unexpected(&self, wanted: &str) -> ParseError {
        let Spanned { token, start, end } = &self.tokens[self.next];
        let found = if *token == Token::End { "$end" } else { &self.text[*start..*end] };
        self.syntax_error(*start, &format!("unexpected {found}, expecting {wanted}"))
    }

    fn syntax_error(&self, offset: usize, cause: &str) -> ParseError {
        ParseError::new(Refusal::Syntax, self.text, offset, format!("syntax error: {cause}"))
    }

    fn refuse(&mut self, refusal: Refusal, offset: usize, cause: impl Into<String>) {
        if self.failed_check.is_none() {
            self.failed_check = Some(ParseError::new(refusal, self.text, offset, cause));
        }
    }

    fn check(&mut self, offset: usize, check: impl FnOnce() -> std::result::Result<(), String>) {
        if self.failed_check.is_none()
            && let Err(cause) = check()
        {
            self.refuse(Refusal::Invalid, offset, cause);
        }
    }
}
