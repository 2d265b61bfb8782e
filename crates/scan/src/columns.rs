//! Each signal's columns, which `docs/sql.md` describes.

use parquet::schema::{parser::parse_message_type, types::TypePtr};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use treering_core::{Error, Result, Signal};

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Kind {
    Millis,
    Nanos,
    Integer,
    Float,
    Text,
    Json,
}

pub(crate) struct Field {
    pub name: &'static str,
    pub kind: Kind,
    /// Whether few values fill most rows, so that a dictionary pays.
    pub repeats: bool,
}

const fn varied(name: &'static str, kind: Kind) -> Field {
    Field { name, kind, repeats: false }
}

const fn repeated(name: &'static str, kind: Kind) -> Field {
    Field { name, kind, repeats: true }
}

const OF_SAMPLES: [Field; 5] = [
    varied("time", Kind::Millis),
    repeated("name", Kind::Text),
    repeated("labels", Kind::Json),
    varied("value", Kind::Float),
    varied("histogram", Kind::Json),
];

const OF_LINES: [Field; 4] = [
    varied("time", Kind::Nanos),
    repeated("labels", Kind::Json),
    varied("line", Kind::Text),
    repeated("metadata", Kind::Json),
];

const OF_SPANS: [Field; 16] = [
    varied("time", Kind::Nanos),
    varied("duration_ns", Kind::Integer),
    varied("trace_id", Kind::Text),
    varied("span_id", Kind::Text),
    varied("parent_span_id", Kind::Text),
    repeated("name", Kind::Text),
    repeated("kind", Kind::Integer),
    repeated("status_code", Kind::Integer),
    repeated("status_message", Kind::Text),
    repeated("trace_state", Kind::Text),
    repeated("flags", Kind::Integer),
    varied("attributes", Kind::Json),
    repeated("resource", Kind::Json),
    repeated("scope", Kind::Json),
    repeated("events", Kind::Json),
    repeated("links", Kind::Json),
];

/// Some of a signal's columns.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Columns {
    pub signal: Signal,
    /// A bit for each, by position.
    wanted: u32,
}

impl Columns {
    pub fn all(signal: Signal) -> Self {
        Self { signal, wanted: u32::MAX }
    }

    /// From names with commas between them.
    pub fn named(signal: Signal, names: &str) -> Result<Self> {
        let known = Vec::from_iter(Self::all(signal).fields().map(|field| field.name));
        let mut wanted = 0;
        for name in names.split(',').map(str::trim) {
            let Some(position) = known.iter().position(|&other| other == name) else {
                let known = known.join(", ");
                return Err(Error::Invalid(format!("there is no column {name:?}, only {known}")));
            };
            wanted |= 1 << position;
        }
        Ok(Self { signal, wanted })
    }

    /// All of the signal's, each with whether it is wanted.
    pub(crate) fn choices(self) -> impl Iterator<Item = (&'static Field, bool)> {
        let all: &[Field] = match self.signal {
            Signal::Metrics => &OF_SAMPLES,
            Signal::Logs => &OF_LINES,
            Signal::Traces => &OF_SPANS,
        };
        all.iter().zip(0..).map(move |(field, position)| (field, self.wanted >> position & 1 == 1))
    }

    pub(crate) fn fields(self) -> impl Iterator<Item = &'static Field> {
        self.choices().filter_map(|(field, is_wanted)| is_wanted.then_some(field))
    }

    pub(crate) fn schema(self) -> TypePtr {
        let declare = |&Field { name, kind, .. }| match kind {
            Kind::Millis => format!("optional int64 {name} (TIMESTAMP(MILLIS, true));"),
            Kind::Nanos => format!("optional int64 {name} (TIMESTAMP(NANOS, true));"),
            Kind::Integer => format!("optional int64 {name};"),
            Kind::Float => format!("optional double {name};"),
            Kind::Text => format!("optional binary {name} (STRING);"),
            Kind::Json => format!("optional binary {name} (JSON);"),
        };
        let text =
            format!("message record {{ {} }}", String::from_iter(self.fields().map(declare)));
        parse_message_type(&text).expect("the columns are fixed").into()
    }
}

/// JSON has no NaN or infinity, so those become text.
pub fn json_number(value: f64) -> Value {
    if value.is_finite() { value.into() } else { value.to_string().into() }
}
