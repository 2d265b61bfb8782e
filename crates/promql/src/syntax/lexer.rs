//! Splits a query into tokens.

use treering_core::literal::quoted;
use treering_eval::text::parse_duration;

use super::{Fault, Parsed, Position, fault};

/// Longer symbols come before their prefixes.
const SYMBOLS: [&str; 26] = [
    "==", "!=", "=~", "!~", "<=", ">=", "</", ">/", "=", "<", ">", "+", "-", "*", "/", "%", "^",
    "(", ")", "{", "}", "[", "]", ",", ":", "@",
];

#[derive(Clone, Debug, PartialEq)]
pub enum Class {
    Word,
    Symbol,
    Number(f64),
    Seconds(f64),
    String(Vec<u8>),
    End,
}

#[derive(Clone, Debug)]
pub struct Token<'a> {
    pub class: Class,
    pub text: &'a str,
    pub position: Position,
}

impl Token<'_> {
    /// Whether this is the symbol, or the keyword in any case.
    pub fn is(&self, text: &str) -> bool {
        self.text.eq_ignore_ascii_case(text)
    }

    pub fn describe(&self) -> String {
        let text = self.text;
        match self.class {
            Class::Word => format!("identifier {text:?}"),
            Class::Symbol => format!("{text:?}"),
            Class::Number(_) => format!("number {text:?}"),
            Class::Seconds(_) => format!("duration {text:?}"),
            Class::String(_) => format!("string {text}"),
            Class::End => "end of input".into(),
        }
    }
}

/// The tokens, of which the last is [`Class::End`].
pub(super) fn tokens(query: &str) -> Parsed<Vec<Token<'_>>> {
    let mut tokens = Vec::new();
    let mut rest = query;
    // A colon is part of a metric name, except in a subquery's brackets and in label names.
    let mut enclosed = false;
    loop {
        rest = rest.trim_start_matches([' ', '\t', '\n', '\r']);
        let position = Position(query.len() - rest.len());
        let begins_word = |c: char| c.is_alphabetic() || c == '_' || (c == ':' && !enclosed);
        let in_word = |c: char| begins_word(c) || c.is_ascii_digit() || c == '.';
        let (class, length) = match rest.as_bytes() {
            [] => {
                tokens.push(Token { class: Class::End, text: rest, position });
                return Ok(tokens);
            }
            [b'#', ..] => {
                rest = rest.trim_start_matches(|c| c != '\n' && c != '\r');
                continue;
            }
            [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..] => number(rest),
            [b'"' | b'\'' | b'`', ..] => {
                quoted(rest).map(|(value, length)| (Class::String(value), length))
            }
            _ if rest.starts_with(begins_word) => {
                Ok((Class::Word, rest.find(|c| !in_word(c)).unwrap_or(rest.len())))
            }
            _ => match SYMBOLS.iter().find(|symbol| rest.starts_with(**symbol)) {
                Some(symbol) => Ok((Class::Symbol, symbol.len())),
                None => {
                    let character = rest.chars().next().unwrap_or_default();
                    return fault(position, format!("unexpected character: {character:?}"));
                }
            },
        }
        .map_err(|cause| Fault(position, cause))?;
        let (text, tail) = rest.split_at(length);
        enclosed = matches!(text, "[" | "{") || (enclosed && !matches!(text, "]" | "}"));
        tokens.push(Token { class, text, position });
        rest = tail;
    }
}

fn number(text: &str) -> Result<(Class, usize), String> {
    let bytes = text.as_bytes();
    let is_hex = matches!(bytes, [b'0', b'x' | b'X', ..]);
    let continues = |&index: &usize| match bytes[index] {
        b'+' | b'-' => !is_hex && matches!(bytes[index - 1], b'e' | b'E'),
        byte => byte.is_ascii_alphanumeric() || byte == b'.' || byte == b'_',
    };
    let text = &text[..(0..bytes.len()).take_while(continues).count()];
    let digits = text.replace('_', "");
    let integer = match digits.strip_prefix('0') {
        Some(rest) if is_hex => u64::from_str_radix(&rest[1..], 16).ok(),
        Some(rest) => u64::from_str_radix(rest, 8).ok(),
        None => None,
    };
    let value = integer.map(|integer| integer as f64).or_else(|| digits.parse().ok());
    let is_duration = text.bytes().all(|byte| b"0123456789ywdhms".contains(&byte));
    let class = match value.filter(|value: &f64| value.is_finite()) {
        Some(value) => Some(Class::Number(value)),
        None if is_duration => parse_duration(text).map(|nanos| Class::Seconds(nanos as f64 / 1e9)),
        None => None,
    };
    Ok((class.ok_or_else(|| format!("bad number or duration syntax: {text:?}"))?, text.len()))
}
