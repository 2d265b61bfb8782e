//! The values that a template computes with. They borrow from the line, the query or the arena.

use std::{cmp::Ordering, collections::BTreeMap, fmt};

use bumpalo::Bump;
use itertools::Itertools;

use super::time::Time;
use crate::{
    convert,
    scanner::{Scanner, Stop, Value as Json},
};

/// Bounds the recursion of reading and printing.
const MAX_JSON_DEPTH: usize = 128;

#[derive(Clone, Debug)]
pub enum Constant {
    Nil,
    Bool(bool),
    Int(i64),
    Float(f64),
    Text(String),
}

#[derive(Clone, Copy, Debug)]
pub enum Value<'a> {
    Nil,
    Bool(bool),
    Int(i64),
    Float(f64),
    Text(&'a str),
    Time(Time<'a>),
    List(&'a [Value<'a>]),
    /// In key order.
    Map(&'a [(&'a str, Value<'a>)]),
    /// The line's labels, which are listed only if a template takes them as a whole.
    Labels,
}

impl Constant {
    pub fn value(&self) -> Value<'_> {
        match *self {
            Self::Nil => Value::Nil,
            Self::Bool(value) => Value::Bool(value),
            Self::Int(value) => Value::Int(value),
            Self::Float(value) => Value::Float(value),
            Self::Text(ref text) => Value::Text(text),
        }
    }
}

impl<'a> Value<'a> {
    /// The value of a whole document, if it is well formed.
    pub fn from_json(text: &'a str, arena: &'a Bump) -> Option<Self> {
        let mut scanner = Scanner::new(text);
        Self::read_json(&mut scanner, arena, 0).filter(|_| scanner.peek().is_none())
    }

    fn read_json(scanner: &mut Scanner<'a>, arena: &'a Bump, depth: usize) -> Option<Self> {
        if depth > MAX_JSON_DEPTH {
            return None;
        } else if scanner.peek() == Some(b'{') {
            let mut fields = BTreeMap::new();
            let read = scanner.object(arena, |scanner, key| {
                fields.insert(key, Self::read_json(scanner, arena, depth + 1).ok_or(Stop::Done)?);
                Ok(())
            });
            return read.ok().map(|()| Self::Map(arena.alloc_slice_fill_iter(fields)));
        } else if scanner.take(b'[') {
            let mut items = Vec::new();
            while !scanner.take(b']') {
                items.push(Self::read_json(scanner, arena, depth + 1)?);
                if !scanner.take(b',') && scanner.peek() != Some(b']') {
                    return None;
                }
            }
            return Some(Self::List(arena.alloc_slice_copy(&items)));
        }
        match scanner.value().ok()? {
            Json::String(quoted) => {
                quoted.text_with(char::REPLACEMENT_CHARACTER, arena).map(Self::Text)
            }
            Json::Plain(word @ ("true" | "false")) => Some(Self::Bool(word == "true")),
            Json::Plain(number) => {
                number.parse().ok().filter(|n: &f64| n.is_finite()).map(Self::Float)
            }
            Json::Null | Json::Nested(_) => Some(Self::Nil),
        }
    }

    pub fn is_true(self) -> bool {
        match self {
            Self::Nil => false,
            Self::Bool(value) => value,
            Self::Int(value) => value != 0,
            Self::Float(value) => value != 0.0,
            Self::Text(text) => !text.is_empty(),
            Self::List(items) => !items.is_empty(),
            Self::Map(fields) => !fields.is_empty(),
            Self::Time(_) | Self::Labels => true,
        }
    }

    /// Go's name for the type, for messages.
    pub fn kind(self) -> &'static str {
        match self {
            Self::Nil => "<nil>",
            Self::Bool(_) => "bool",
            Self::Int(_) => "int",
            Self::Float(_) => "float64",
            Self::Text(_) => "string",
            Self::Time(_) => "time.Time",
            Self::List(_) => "[]interface {}",
            Self::Map(_) | Self::Labels => "map[string]interface {}",
        }
    }

    /// The arithmetic functions take anything, and count what is no number as zero.
    pub fn to_float(self) -> f64 {
        match self {
            Self::Float(value) => value,
            Self::Text(text) => convert::float(text).unwrap_or_default(),
            other => other.to_int() as f64,
        }
    }

    pub fn to_int(self) -> i64 {
        match self {
            Self::Bool(value) => value.into(),
            Self::Int(value) => value,
            Self::Float(value) => value as i64,
            Self::Text(text) => {
                let digits = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit());
                let is_decimal = |(whole, fraction): &(&str, &str)| {
                    digits(whole.trim_start_matches(['-', '+'])) && digits(fraction)
                };
                let whole = text.split_once('.').filter(is_decimal).map_or(text, |parts| parts.0);
                convert::integer(whole).unwrap_or(0)
            }
            _ => 0,
        }
    }

    /// `None` if the two are of one type but unordered.
    pub fn compare(self, other: Self) -> Result<Option<Ordering>, String> {
        Ok(match (self, other) {
            (Self::Text(a), Self::Text(b)) => Some(a.cmp(b)),
            (Self::Int(a), Self::Int(b)) => Some(a.cmp(&b)),
            (Self::Float(a), Self::Float(b)) => a.partial_cmp(&b),
            (Self::Bool(a), Self::Bool(b)) => Some(a.cmp(&b)),
            (Self::Nil, Self::Nil) => Some(Ordering::Equal),
            (Self::Nil, _) | (_, Self::Nil) => None,
            _ => return Err("incompatible types for comparison".into()),
        })
    }
}

impl fmt::Display for Value<'_> {
    /// Go's `%v`.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Nil => f.write_str("<nil>"),
            Self::Bool(value) => write!(f, "{value}"),
            Self::Int(value) => write!(f, "{value}"),
            Self::Float(value) => f.write_str(&treering_eval::text::general(value)),
            Self::Text(text) => f.write_str(text),
            Self::Time(time) => {
                f.write_str(&time.format("2006-01-02 15:04:05.999999999 -0700 MST"))
            }
            Self::List(items) => write!(f, "[{}]", items.iter().format(" ")),
            Self::Map(fields) => {
                let each = fields.iter().format_with(" ", |(k, v), f| f(&format_args!("{k}:{v}")));
                write!(f, "map[{each}]")
            }
            Self::Labels => f.write_str("map[]"),
        }
    }
}
