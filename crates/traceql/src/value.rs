//! TraceQL's values and operators: as written in a query, as borrowed from a span, and as kept
//! for a reply.

use std::{borrow::Cow, fmt};

use base64::{Engine, prelude::BASE64_STANDARD};
use serde::{Deserialize, Serialize};
use treering_core::{MatchOp, Matcher, Result};
use treering_eval::text;
use treering_traces::{Elements, Value as Stored};

use crate::syntax::{Arithmetic, Comparison};

/// By OTLP's number.
pub const STATUSES: [&str; 3] = ["unset", "ok", "error"];
pub const KINDS: [&str; 6] =
    ["unspecified", "internal", "server", "client", "producer", "consumer"];
pub const STATUS_ERROR: i64 = 2;
pub const KIND_SERVER: i64 = 2;
pub const KIND_CLIENT: i64 = 3;
/// The [kind](treering_traces::REFERENCE_TYPE) of a link to a parent.
pub const CHILD_OF: &str = "child_of";
pub const NANOS_PER_SECOND: f64 = 1e9;

/// The name of a status or kind. A number that OTLP does not define has the first name.
pub fn keyword(names: &[&'static str], code: i64) -> &'static str {
    usize::try_from(code).ok().and_then(|code| names.get(code)).unwrap_or(&names[0])
}

pub fn keyword_code(names: &[&str], name: &str) -> Option<i64> {
    names.iter().position(|known| *known == name).map(|code| code as i64)
}

/// Reads up to 32 hexadecimal digits, since some tools drop an id's leading zeros.
pub fn parse_id(text: &str) -> Option<u128> {
    let plain = text.len() <= 32 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
    u128::from_str_radix(text, 16).ok().filter(|_| plain)
}

/// A regular expression that must match a whole value.
pub fn pattern(text: &str) -> Result<Matcher> {
    Matcher::new("", MatchOp::Regex, text)
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Literal {
    Bool(bool),
    Int(i64),
    Float(f64),
    Duration(i64),
    Text(String),
    Status(i64),
    Kind(i64),
}

impl Literal {
    #[inline]
    pub fn value(&self) -> Value<'_> {
        match *self {
            Self::Bool(truth) => Value::Bool(truth),
            Self::Int(int) => Value::Int(int),
            Self::Float(float) => Value::Float(float),
            Self::Duration(nanos) => Value::Duration(nanos),
            Self::Text(ref text) => Value::Text(text),
            Self::Status(code) => Value::Status(code),
            Self::Kind(code) => Value::Kind(code),
        }
    }

    pub fn negated(&self) -> Option<Self> {
        match *self {
            Self::Int(int) => int.checked_neg().map(Self::Int),
            Self::Float(float) => Some(Self::Float(-float)),
            Self::Duration(nanos) => nanos.checked_neg().map(Self::Duration),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Value<'a> {
    Nil,
    Bool(bool),
    Int(i64),
    Float(f64),
    Duration(i64),
    Text(&'a str),
    Status(i64),
    Kind(i64),
    /// Ids are text to a query, but are printed only when they have to be.
    SpanId(u64),
    TraceId([u8; 16]),
    Array(Elements<'a>),
    /// Null, bytes or a map. At most it equals its [stand-in](Stored::stand_in).
    Opaque(Stored<'a>),
}

impl<'a> From<Stored<'a>> for Value<'a> {
    #[inline]
    fn from(stored: Stored<'a>) -> Self {
        match stored {
            Stored::Str(text) => Self::Text(text),
            Stored::Bool(truth) => Self::Bool(truth),
            Stored::Int(int) => Self::Int(int),
            Stored::Double(float) => Self::Float(float),
            Stored::Array(elements) => Self::Array(elements),
            Stored::Empty | Stored::Bytes(_) | Stored::Map(_) => Self::Opaque(stored),
        }
    }
}

impl<'a> Value<'a> {
    pub fn duration(nanos: u64) -> Self {
        Self::Duration(nanos.min(i64::MAX as u64) as i64)
    }

    pub fn is_nil(self) -> bool {
        matches!(self, Self::Nil)
    }

    pub fn is_true(self) -> bool {
        matches!(self, Self::Bool(true))
    }

    /// Any number, with a duration in nanoseconds.
    #[inline]
    pub fn as_float(self) -> Option<f64> {
        match self {
            Self::Int(int) | Self::Duration(int) => Some(int as f64),
            Self::Float(float) => Some(float),
            _ => None,
        }
    }

    /// Any number, with a duration in seconds, as series have it.
    #[inline]
    pub fn as_measure(self) -> Option<f64> {
        match self {
            Self::Duration(nanos) => Some(nanos as f64 / NANOS_PER_SECOND),
            other => other.as_float(),
        }
    }

    fn as_id(self) -> Option<u128> {
        match self {
            Self::SpanId(id) => Some(id.into()),
            Self::TraceId(id) => Some(u128::from_be_bytes(id)),
            _ => None,
        }
    }

    fn as_text(self) -> Option<Cow<'a, str>> {
        match self {
            Self::Text(text) => Some(text.into()),
            Self::SpanId(_) | Self::TraceId(_) => Some(self.to_string().into()),
            _ => None,
        }
    }

    /// Values of unlike types, and absent ones, are neither equal nor unequal. An array needs one
    /// element that passes, except that `!=` needs them all.
    #[inline]
    pub fn compare(self, comparison: Comparison, other: Value) -> bool {
        let every = comparison == Comparison::NotEqual;
        match (self, other) {
            (Self::Array(_), Value::Array(_) | Value::Nil) => false,
            (_, Value::Array(_)) => other.compare(comparison.flipped(), self),
            _ => self.quantify(every, |element| element.compare_scalar(comparison, other)),
        }
    }

    #[inline]
    fn compare_scalar(self, comparison: Comparison, other: Value) -> Option<bool> {
        let equality =
            |same: bool| comparison.is_equality().then(|| comparison.holds(&same, &true));
        match (self, other) {
            (Self::Text(text), Value::Text(other)) => Some(comparison.holds(text, other)),
            (
                Self::Int(number) | Self::Duration(number),
                Value::Int(other) | Value::Duration(other),
            ) => Some(comparison.holds(&number, &other)),
            (Self::Bool(flag), Value::Bool(other)) => equality(flag == other),
            (Self::Status(code), Value::Status(other)) | (Self::Kind(code), Value::Kind(other)) => {
                equality(code == other)
            }
            (Self::SpanId(_) | Self::TraceId(_), Value::Text(text)) if comparison.is_equality() => {
                equality(self.as_id() == parse_id(text))
            }
            (Self::Opaque(stored), Value::Text(text)) if comparison == Comparison::Equal => {
                Some(stored.stand_in()? == text)
            }
            (Self::Float(float), Value::Text(_)) if float.is_nan() => {
                Self::Opaque(Stored::Double(float)).compare_scalar(comparison, other)
            }
            (
                Self::Text(_),
                Value::SpanId(_) | Value::TraceId(_) | Value::Opaque(_) | Value::Float(_),
            ) => other.compare_scalar(comparison.flipped(), self),
            _ => match (self.as_float(), other.as_float()) {
                (Some(float), Some(other)) => Some(comparison.holds(&float, &other)),
                _ => Some(comparison.holds(&self.as_text()?, &other.as_text()?)),
            },
        }
    }

    /// `=~`, or `!~` if `wanted` is false. `test` gives `None` once the query has stopped.
    pub fn matches(self, test: impl Fn(&str) -> Option<bool>, wanted: bool) -> bool {
        self.quantify(!wanted, |element| Some(test(&element.as_text()?)? == wanted))
    }

    pub fn is_shown_as(self, text: &str) -> bool {
        let is_whole = matches!(self, Self::Array(_)) && self.to_string() == text;
        is_whole || self.quantify(false, |element| Some(element.to_string() == text))
    }

    #[inline]
    fn quantify(self, every: bool, test: impl Fn(Value) -> Option<bool>) -> bool {
        let Self::Array(elements) = self else { return test(self) == Some(true) };
        let mut results = elements.map(|element| test(element.into()) == Some(true)).peekable();
        if every {
            results.peek().is_some() && results.all(|passed| passed)
        } else {
            results.any(|passed| passed)
        }
    }

    /// Integers stay integers while they fit. Dividing one by zero gives nil.
    pub fn calculate(self, operator: Arithmetic, other: Value) -> Value<'static> {
        if let (Self::Int(left), Value::Int(right)) = (self, other) {
            let exact = match operator {
                Arithmetic::Divide | Arithmetic::Remainder if right == 0 => return Value::Nil,
                Arithmetic::Add => left.checked_add(right),
                Arithmetic::Subtract => left.checked_sub(right),
                Arithmetic::Multiply => left.checked_mul(right),
                Arithmetic::Divide => left.checked_div(right),
                Arithmetic::Remainder => left.checked_rem(right),
                Arithmetic::Power => right.try_into().ok().and_then(|n| left.checked_pow(n)),
            };
            if let Some(exact) = exact {
                return Value::Int(exact);
            }
        }
        let (Some(left), Some(right)) = (self.as_float(), other.as_float()) else {
            return Value::Nil;
        };
        Value::Float(match operator {
            Arithmetic::Add => left + right,
            Arithmetic::Subtract => left - right,
            Arithmetic::Multiply => left * right,
            Arithmetic::Divide => left / right,
            Arithmetic::Remainder => left % right,
            Arithmetic::Power => left.powf(right),
        })
    }

    pub fn negated(self) -> Value<'static> {
        match self {
            Self::Duration(nanos) => Value::Duration(nanos.saturating_neg()),
            other => Value::Int(0).calculate(Arithmetic::Subtract, other),
        }
    }
}

impl fmt::Display for Value<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Nil => f.write_str("nil"),
            Self::Bool(truth) => truth.fmt(f),
            Self::Int(int) => int.fmt(f),
            Self::Float(float) if float.fract() == 0.0 => write!(f, "{float:.1}"),
            Self::Float(float) => f.write_str(&text::decimal(float)),
            Self::Duration(nanos) => write_duration(f, nanos),
            Self::Text(text) => f.write_str(text),
            Self::Status(code) => f.write_str(keyword(&STATUSES, code)),
            Self::Kind(code) => f.write_str(keyword(&KINDS, code)),
            Self::SpanId(id) => write!(f, "{id:016x}"),
            Self::TraceId(id) => write!(f, "{:032x}", u128::from_be_bytes(id)),
            Self::Opaque(Stored::Bytes(bytes)) => f.write_str(&BASE64_STANDARD.encode(bytes)),
            Self::Opaque(Stored::Empty) => Ok(()),
            Self::Opaque(stored) => crate::api::plain_json(&stored.to_otlp()).fmt(f),
            Self::Array(elements) => Self::Opaque(Stored::Array(elements)).fmt(f),
        }
    }
}

/// As Go prints one: `1.5ms`, `1h0m2s`.
fn write_duration(f: &mut fmt::Formatter<'_>, nanos: i64) -> fmt::Result {
    const MINUTE: u64 = 60_000_000_000;
    f.write_str(if nanos < 0 { "-" } else { "" })?;
    let nanos = nanos.unsigned_abs();
    let (unit, unit_nanos) = match nanos {
        1..1_000 => ("ns", 1.0),
        1_000..1_000_000 => ("µs", 1e3),
        1_000_000..1_000_000_000 => ("ms", 1e6),
        _ => ("s", NANOS_PER_SECOND),
    };
    match nanos / MINUTE {
        0 => {}
        minutes @ ..60 => write!(f, "{minutes}m")?,
        minutes => write!(f, "{}h{}m", minutes / 60, minutes % 60)?,
    }
    write!(f, "{}{unit}", (nanos % MINUTE) as f64 / unit_nanos)
}

/// An owned value that can key a group.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Datum {
    Nil,
    Bool(bool),
    Int(i64),
    FloatBits(u64),
    Duration(i64),
    Text(String),
    Keyword(String),
    List(Vec<Datum>),
}

impl Datum {
    pub fn float(float: f64) -> Self {
        Self::FloatBits(float.to_bits())
    }

    pub fn held_bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Text(text) | Self::Keyword(text) => text.len(),
                Self::List(list) => list.iter().map(Self::held_bytes).sum(),
                _ => 0,
            }
    }
}

impl From<Value<'_>> for Datum {
    fn from(value: Value) -> Self {
        match value {
            Value::Nil => Self::Nil,
            Value::Bool(truth) => Self::Bool(truth),
            Value::Int(int) => Self::Int(int),
            Value::Float(float) => Self::float(float),
            Value::Duration(nanos) => Self::Duration(nanos),
            Value::Text(text) => Self::Text(text.into()),
            Value::Status(_) | Value::Kind(_) => Self::Keyword(value.to_string()),
            Value::Array(elements) => Self::List(elements.map(|e| Value::from(e).into()).collect()),
            Value::SpanId(_) | Value::TraceId(_) | Value::Opaque(_) => {
                Self::Text(value.to_string())
            }
        }
    }
}

impl fmt::Display for Datum {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Nil => Value::Nil.fmt(f),
            Self::Bool(truth) => truth.fmt(f),
            Self::Int(int) => int.fmt(f),
            Self::FloatBits(bits) => Value::Float(f64::from_bits(bits)).fmt(f),
            Self::Duration(nanos) => write_duration(f, nanos),
            Self::Text(ref text) | Self::Keyword(ref text) => f.write_str(text),
            Self::List(ref list) => write!(f, "[{}]", itertools::join(list, ", ")),
        }
    }
}
