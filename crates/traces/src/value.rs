//! Values. Each is stored as a type and the one byte string that stands for it, so that equal
//! values have equal bytes however they were sent.

use std::borrow::Cow;

use base64::{Engine, prelude::BASE64_STANDARD};
use opentelemetry_proto::tonic::common::v1::{
    AnyValue, ArrayValue, KeyValue, KeyValueList, any_value,
};
use serde::{Deserialize, Serialize};
use treering_core::varint;

/// How deeply arrays and maps may nest.
pub const MAX_NESTING: usize = 16;

/// The order is part of the storage format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Type {
    Empty,
    Str,
    Bool,
    Int,
    Double,
    Bytes,
    Array,
    Map,
}

impl Type {
    pub fn from_stored(number: u8) -> Option<Self> {
        use Type::*;
        [Empty, Str, Bool, Int, Double, Bytes, Array, Map].get(usize::from(number)).copied()
    }

    pub fn is_number(self) -> bool {
        matches!(self, Self::Bool | Self::Int | Self::Double)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Value<'a> {
    Empty,
    Str(&'a str),
    Bool(bool),
    Int(i64),
    Double(f64),
    Bytes(&'a [u8]),
    Array(Elements<'a>),
    /// Keys and values in turn.
    Map(Elements<'a>),
}

impl<'a> Value<'a> {
    #[inline]
    pub(crate) fn read(kind: Type, bytes: &'a [u8]) -> Self {
        match kind {
            Type::Empty => Self::Empty,
            // Strings are checked on arrival and checksummed from then on.
            Type::Str => Self::Str(str::from_utf8(bytes).unwrap_or("\u{fffd}")),
            Type::Bool => Self::Bool(!bytes.is_empty()),
            Type::Int => Self::Int(read_number(bytes) as i64),
            Type::Double => Self::Double(f64::from_bits(read_number(bytes))),
            Type::Bytes => Self::Bytes(bytes),
            Type::Array => Self::Array(Elements(bytes)),
            Type::Map => Self::Map(Elements(bytes)),
        }
    }

    pub fn as_str(self) -> Option<&'a str> {
        if let Self::Str(text) = self { Some(text) } else { None }
    }

    /// The text that stands for a value which a query has no other way to write.
    pub fn stand_in(self) -> Option<Cow<'static, str>> {
        match self {
            Self::Empty => Some("".into()),
            Self::Bytes(bytes) => Some(BASE64_STANDARD.encode(bytes).into()),
            Self::Double(number) if number.is_nan() => Some("NaN".into()),
            _ => None,
        }
    }

    pub(crate) fn may_be_stand_in(text: &str) -> bool {
        text == "NaN" || BASE64_STANDARD.decode(text).is_ok()
    }

    pub fn as_int(self) -> Option<i64> {
        if let Self::Int(number) = self { Some(number) } else { None }
    }

    pub fn to_otlp(self) -> AnyValue {
        self.to_otlp_within(MAX_NESTING)
    }

    fn to_otlp_within(self, depth: usize) -> AnyValue {
        use any_value::Value as Otlp;
        let value = match self {
            Self::Str(text) => Some(Otlp::StringValue(text.into())),
            Self::Bool(truth) => Some(Otlp::BoolValue(truth)),
            Self::Int(number) => Some(Otlp::IntValue(number)),
            Self::Double(number) => Some(Otlp::DoubleValue(number)),
            Self::Bytes(bytes) => Some(Otlp::BytesValue(bytes.into())),
            Self::Array(elements) if depth > 0 => {
                let values = elements.map(|element| element.to_otlp_within(depth - 1)).collect();
                Some(Otlp::ArrayValue(ArrayValue { values }))
            }
            Self::Map(mut elements) if depth > 0 => {
                let mut values = Vec::new();
                while let (Some(Self::Str(key)), Some(value)) = (elements.next(), elements.next()) {
                    values.push(key_value(key, value.to_otlp_within(depth - 1)));
                }
                Some(Otlp::KvlistValue(KeyValueList { values }))
            }
            _ => None,
        };
        AnyValue { value }
    }
}

pub(crate) fn key_value(key: &str, value: AnyValue) -> KeyValue {
    KeyValue { key: key.into(), value: Some(value), ..KeyValue::default() }
}

/// An iterator over the elements of an array or map, each stored as a type and a sized value.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Elements<'a>(&'a [u8]);

impl<'a> Iterator for Elements<'a> {
    type Item = Value<'a>;

    fn next(&mut self) -> Option<Value<'a>> {
        take_element(&mut self.0).map(|(kind, bytes)| Value::read(kind, bytes))
    }
}

pub(crate) fn raw_elements(mut bytes: &[u8]) -> impl Iterator<Item = (Type, &[u8])> {
    std::iter::from_fn(move || take_element(&mut bytes))
}

fn take_element<'a>(bytes: &mut &'a [u8]) -> Option<(Type, &'a [u8])> {
    Some((Type::from_stored(*bytes.split_off_first()?)?, take_sized(bytes)?))
}

/// Takes a length, and that many bytes, from the front of `bytes`.
#[inline(always)]
pub(crate) fn take_sized<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = usize::try_from(varint::take(bytes)?).ok()?;
    bytes.split_off(..length)
}

#[inline(always)]
pub(crate) fn read_number(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |number, &byte| number << 8 | u64::from(byte))
}

/// Appends a number as a sized value: little-endian, without its high zero bytes.
#[inline(always)]
pub(crate) fn put_number(out: &mut Vec<u8>, number: u64) {
    out.push(number_length(number) as u8);
    put_number_bytes(out, number);
}

#[inline(always)]
pub(crate) fn put_number_bytes(out: &mut Vec<u8>, number: u64) {
    // A copy of fixed size is a single store.
    let end = out.len() + number_length(number);
    out.extend_from_slice(&number.to_le_bytes());
    out.truncate(end);
}

#[inline(always)]
fn number_length(number: u64) -> usize {
    8 - number.leading_zeros() as usize / 8
}
