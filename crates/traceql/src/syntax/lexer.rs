//! Splits TraceQL text into tokens that remember where they stood.

use super::{AttributeScope, Field, Intrinsic, ParseError, Refusal};
use crate::value::{KINDS, Literal, STATUSES, keyword_code};

/// Longest first, so that `!>>` is not read as `!>` and `>`.
const SYMBOLS: [&str; 35] = [
    "!>>", "!<<", "&>>", "&<<", "!=", "=~", "!~", ">=", "<=", "&&", "||", ">>", "<<", "!>", "!<",
    "&~", "&>", "&<", ",", "{", "}", "(", ")", "=", ">", "<", "+", "-", "/", "%", "*", "^", "!",
    "|", "~",
];

#[derive(Clone, Debug, PartialEq)]
pub enum Token<'a> {
    Symbol(&'static str),
    Word(&'a str),
    Literal(Literal),
    Field(Field),
    /// `parent`, or an attribute reached through it.
    Parent,
    /// Half-typed text, which only [`Lexer::next_or_broken`] gives.
    Broken,
    End,
}

#[derive(Clone, Debug)]
pub struct Spanned<'a> {
    pub token: Token<'a>,
    pub start: usize,
    pub end: usize,
}

pub fn is_attribute_char(c: char) -> bool {
    !c.is_whitespace() && !"{}()=~!<>&|^,".contains(c)
}

/// The value of the string literal at the start of `text`, and the literal's length.
pub fn quoted(text: &str) -> Result<(String, usize), String> {
    let (bytes, length) = treering_core::literal::quoted(text)?;
    Ok((String::from_utf8(bytes).map_err(|_| "a string must be valid UTF-8")?, length))
}

pub struct Lexer<'a> {
    text: &'a str,
    at: usize,
}

impl<'a> Lexer<'a> {
    pub fn new(text: &'a str) -> Self {
        Self { text, at: 0 }
    }

    /// The next token, and [`Token::End`] ever after.
    pub fn next(&mut self) -> Result<Spanned<'a>, ParseError> {
        self.skip_blanks();
        let start = self.at;
        match self.token() {
            Ok(token) => Ok(Spanned { token, start, end: self.at }),
            Err(cause) => Err(ParseError::new(Refusal::Syntax, self.text, start, cause)),
        }
    }

    /// Goes on after a token that cannot be read. An open string ends with its span set.
    pub fn next_or_broken(&mut self) -> Spanned<'a> {
        self.skip_blanks();
        let start = self.at;
        let token = self.token().unwrap_or_else(|_| {
            let first = self.text[start..].chars().next().unwrap_or_default();
            self.at = start + first.len_utf8();
            self.take_while(
                |c| if "\"`".contains(first) { c != '}' } else { is_attribute_char(c) },
            );
            Token::Broken
        });
        Spanned { token, start, end: self.at }
    }

    fn rest(&self) -> &'a str {
        &self.text[self.at..]
    }

    fn eat(&mut self, prefix: &str) -> bool {
        let found = self.rest().starts_with(prefix);
        self.at += if found { prefix.len() } else { 0 };
        found
    }

    fn take_while(&mut self, wanted: impl Fn(char) -> bool) -> &'a str {
        let rest = self.rest();
        let length = rest.find(|c| !wanted(c)).unwrap_or(rest.len());
        self.at += length;
        &rest[..length]
    }

    fn skip_blanks(&mut self) {
        loop {
            self.take_while(char::is_whitespace);
            let rest = self.rest();
            if self.eat("//") {
                self.take_while(|c| c != '\n');
            } else if let Some(length) = rest.strip_prefix("/*").and_then(|c| c.find("*/")) {
                self.at += length + "/**/".len();
            } else {
                return;
            }
        }
    }

    fn token(&mut self) -> Result<Token<'a>, String> {
        let mut ahead = self.rest().chars();
        let Some(first) = ahead.next() else { return Ok(Token::End) };
        match first {
            '0'..='9' => self.number(),
            '.' if ahead.next().is_some_and(|c| c.is_ascii_digit()) => self.number(),
            '.' => {
                self.at += 1;
                Ok(Token::Field(Field::Attribute(None, self.attribute_name()?)))
            }
            '"' | '`' => {
                let (text, length) = quoted(self.rest())?;
                self.at += length;
                Ok(Token::Literal(Literal::Text(text)))
            }
            _ if is_word_char(first) => self.word(),
            _ => match SYMBOLS.into_iter().find(|symbol| self.eat(symbol)) {
                Some(symbol) => Ok(Token::Symbol(symbol)),
                None => Err(format!("syntax error: unexpected character {first:?}")),
            },
        }
    }

    fn number(&mut self) -> Result<Token<'a>, String> {
        let start = self.at;
        let is_part = |c: char| c.is_alphanumeric() || c == '.';
        if self.take_while(is_part).ends_with(['e', 'E']) && (self.eat("-") || self.eat("+")) {
            self.take_while(is_part);
        }
        let text = &self.text[start..self.at];
        let literal = if text.bytes().all(|byte| byte.is_ascii_digit()) {
            Literal::Int(text.parse().map_err(|_| format!("{text} does not fit in 64 bits"))?)
        } else if let Ok(float) = text.parse() {
            Literal::Float(float)
        } else {
            let nanos = treering_eval::text::parse_duration(text);
            Literal::Duration(nanos.ok_or(format!("{text} is neither a number nor a duration"))?)
        };
        Ok(Token::Literal(literal))
    }

    fn word(&mut self) -> Result<Token<'a>, String> {
        let start = self.at;
        let word = self.take_while(is_word_char);
        if word == "parent" {
            if self.eat(".") {
                self.attribute_name()?;
            }
            return Ok(Token::Parent);
        }
        if let Some(scope) = AttributeScope::named(word)
            && self.eat(".")
        {
            return Ok(Token::Field(Field::Attribute(Some(scope), self.attribute_name()?)));
        }
        let scoped = self.eat(":");
        if scoped {
            self.take_while(is_word_char);
        }
        let word = &self.text[start..self.at];
        let code = |names: &[&str]| keyword_code(names, word);
        Ok(match (word, Intrinsic::named(word), code(&STATUSES), code(&KINDS)) {
            (_, Some(intrinsic), ..) => Token::Field(intrinsic.into()),
            (_, _, Some(status), _) => Token::Literal(Literal::Status(status)),
            (.., Some(kind)) => Token::Literal(Literal::Kind(kind)),
            ("true" | "false", ..) => Token::Literal(Literal::Bool(word == "true")),
            ("minInt", ..) => Token::Literal(Literal::Int(i64::MIN)),
            ("maxInt", ..) => Token::Literal(Literal::Int(i64::MAX)),
            _ if scoped => return Err(format!("syntax error: unknown intrinsic {word}")),
            _ => Token::Word(word),
        })
    }

    /// A name runs to the next operator or blank, except inside quotes.
    fn attribute_name(&mut self) -> Result<String, String> {
        let mut name = String::new();
        loop {
            name += self.take_while(|c| is_attribute_char(c) && c != '"');
            if !self.eat("\"") {
                break;
            }
            loop {
                name += self.take_while(|c| c != '"' && c != '\\');
                if self.eat("\\\"") {
                    name.push('"');
                } else if self.eat("\\\\") {
                    name.push('\\');
                } else if self.eat("\"") {
                    break;
                } else {
                    return Err("an attribute name has an open quote or an unknown escape".into());
                }
            }
        }
        if name.is_empty() {
            return Err("syntax error: expecting an attribute name after the dot".into());
        }
        Ok(name)
    }
}

fn is_word_char(c: char) -> bool {
    c.is_alphanumeric() || c == '_'
}
