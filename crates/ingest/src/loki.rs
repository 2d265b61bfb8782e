//! Loki push, in protobuf and JSON.

use std::{borrow::Cow, fmt};

use serde::{Deserialize, Deserializer, de};
use treering_core::{
    Error, Result, Timestamp, literal,
    proto::{Fields, Value},
};

use crate::{
    decoded::{Context, Decoded, excerpt},
    label_set::{LabelSet, push_sanitized},
    lines::{Lines, text},
};

pub(crate) fn decode_protobuf(context: &Context<'_>, body: &[u8]) -> Result<Decoded> {
    let (mut lines, mut labels, mut metadata) =
        (Lines::new(context, body.len()), LabelSet::default(), LabelSet::default());
    for stream in Fields(body).repeated(1) {
        let stream = Fields(stream?);
        let written = text(stream.bytes(1)?);
        match parse_labels(&written, &mut labels) {
            Some(()) => start_stream(&mut lines, &mut labels),
            None => lines.malformed_stream(format!(
                "the labels {:?} are not in the form {{name=\"value\", ...}}",
                excerpt(&written)
            )),
        }
        for entry in stream.repeated(2) {
            let (mut time, mut line) = (Timestamp(0), &[][..]);
            metadata.clear();
            for field in Fields(entry?) {
                match field? {
                    (1, Value::Bytes(stamp)) => time = timestamp(stamp)?,
                    (2, Value::Bytes(bytes)) => line = bytes,
                    (3, Value::Bytes(pair @ [_, ..])) => {
                        let pair = Fields(pair);
                        push_metadata(&mut metadata, &text(pair.bytes(1)?), &text(pair.bytes(2)?));
                    }
                    _ => {}
                }
            }
            lines.push(time, &text(line), &mut metadata)?;
        }
    }
    Ok(lines.finish())
}

fn timestamp(message: &[u8]) -> Result<Timestamp> {
    let (mut secs, mut nanos) = (0, 0);
    for field in Fields(message) {
        match field? {
            (1, Value::Varint(value)) => secs = value as i64,
            (2, Value::Varint(value)) => nanos = value as i64,
            _ => {}
        }
    }
    Ok(Timestamp::from_secs(secs).plus_nanos(nanos))
}

fn start_stream(lines: &mut Lines<'_>, labels: &mut LabelSet) {
    if labels.len() == 0 {
        lines.malformed_stream("a stream needs at least one label".into());
    } else if let Some(name) = labels.repeated_name() {
        lines.malformed_stream(format!("a stream has the label {:?} twice", excerpt(name)));
    } else {
        lines.stream(labels);
    }
}

fn push_metadata(metadata: &mut LabelSet, name: &str, value: &str) {
    metadata.push_with(|text| push_sanitized(text, name), |text| text.push_str(value));
}

/// Reads `{a="b", "c.d"="e"}`.
fn parse_labels(written: &str, labels: &mut LabelSet) -> Option<()> {
    labels.clear();
    let mut rest = written.trim().strip_prefix('{')?.strip_suffix('}')?.trim_start();
    while !rest.is_empty() {
        let name = if rest.starts_with('"') {
            unquote(&mut rest)?
        } else {
            let (name, after) = rest.split_at(rest.find(|c: char| c == '=' || c.is_whitespace())?);
            rest = after;
            name.into()
        };
        rest = rest.trim_start().strip_prefix('=')?.trim_start();
        let value = unquote(&mut rest).filter(|_| !name.is_empty())?;
        push_metadata(labels, &name, &value);
        rest = rest.trim_start();
        if !rest.is_empty() {
            rest = rest.strip_prefix(',')?.trim_start();
        }
    }
    Some(())
}

/// Takes a string in Go's double-quoted syntax from the front of `rest`.
fn unquote<'a>(rest: &mut &'a str) -> Option<Cow<'a, str>> {
    let inside = rest.strip_prefix('"')?;
    let (plain, after) = inside.split_at(memchr::memchr2(b'"', b'\\', inside.as_bytes())?);
    if let Some(after) = after.strip_prefix('"') {
        *rest = after;
        return Some(plain.into());
    }
    let (unescaped, length) = literal::quoted(rest).ok()?;
    *rest = &rest[length..];
    Some(text(&unescaped).into_owned().into())
}

#[derive(Deserialize)]
struct Push<'a> {
    #[serde(borrow)]
    streams: Vec<Stream<'a>>,
}

#[derive(Deserialize)]
struct Stream<'a> {
    #[serde(borrow, default)]
    stream: Pairs<'a>,
    /// Go writes an empty list as null. Only its absence is an error, since that may be a misspelling.
    #[serde(borrow, deserialize_with = "Option::deserialize")]
    values: Option<Box<[Option<Entry<'a>>]>>,
}

#[derive(Deserialize)]
#[serde(expecting = "an entry of the form [\"<nanoseconds>\", \"line\", {metadata}?]")]
struct Entry<'a>(
    #[serde(deserialize_with = "nanos")] Nanos,
    #[serde(borrow, deserialize_with = "line")] Cow<'a, str>,
    #[serde(borrow, default)] Option<Pairs<'a>>,
);

/// A time, or the text that is none. Boxed twice, so that the many entries that have one are small.
type Nanos = Result<i64, Box<Box<str>>>;

fn nanos<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Nanos, D::Error> {
    let Text(time) = Text::deserialize(deserializer)?;
    Ok(time.parse().map_err(|_| Box::new(excerpt(&time).into())))
}

/// Read as bytes, because JavaScript senders cut long lines between the halves of a surrogate.
fn line<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Cow<'de, str>, D::Error> {
    deserializer.deserialize_bytes(TextVisitor)
}

/// An object's entries. A map would take 500 bytes for the smallest.
#[derive(Default)]
struct Pairs<'a>(Box<[(Text<'a>, Text<'a>)]>);

impl<'de: 'a, 'a> Deserialize<'de> for Pairs<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Visitor;

        impl<'de> de::Visitor<'de> for Visitor {
            type Value = Pairs<'de>;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("an object of labels")
            }

            fn visit_map<A: de::MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
                let entries = std::iter::from_fn(|| map.next_entry().transpose());
                entries.collect::<Result<_, _>>().map(Pairs)
            }
        }

        deserializer.deserialize_map(Visitor)
    }
}

/// A string, or a number or boolean that a hand-written sender left unquoted.
struct Text<'a>(Cow<'a, str>);

impl<'de: 'a, 'a> Deserialize<'de> for Text<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(TextVisitor).map(Text)
    }
}

struct TextVisitor;

impl<'de> de::Visitor<'de> for TextVisitor {
    type Value = Cow<'de, str>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a string")
    }

    fn visit_borrowed_str<E>(self, value: &'de str) -> Result<Self::Value, E> {
        Ok(value.into())
    }

    fn visit_str<E>(self, value: &str) -> Result<Self::Value, E> {
        Ok(value.to_owned().into())
    }

    fn visit_borrowed_bytes<E>(self, value: &'de [u8]) -> Result<Self::Value, E> {
        Ok(text(value))
    }

    fn visit_bytes<E>(self, value: &[u8]) -> Result<Self::Value, E> {
        Ok(text(value).into_owned().into())
    }

    fn visit_bool<E>(self, value: bool) -> Result<Self::Value, E> {
        Ok(value.to_string().into())
    }

    fn visit_i64<E>(self, value: i64) -> Result<Self::Value, E> {
        Ok(value.to_string().into())
    }

    fn visit_u64<E>(self, value: u64) -> Result<Self::Value, E> {
        Ok(value.to_string().into())
    }

    fn visit_f64<E>(self, value: f64) -> Result<Self::Value, E> {
        Ok(value.to_string().into())
    }
}

pub(crate) fn decode_json(context: &Context<'_>, body: &[u8]) -> Result<Decoded> {
    let body = text(body);
    let push: Push<'_> = serde_json::from_str(&body)
        .map_err(|error| Error::Invalid(format!("the body is not a Loki push in JSON: {error}")))?;
    let (mut lines, mut labels) = (Lines::new(context, body.len()), LabelSet::default());
    for Stream { stream, values } in push.streams {
        labels.clear();
        stream.0.iter().for_each(|(name, value)| push_metadata(&mut labels, &name.0, &value.0));
        start_stream(&mut lines, &mut labels);
        for Entry(time, line, metadata) in values.into_iter().flatten().flatten() {
            let nanos = match time {
                Ok(nanos) => nanos,
                Err(time) => {
                    lines.malformed_line(|| {
                        format!("the timestamp {time:?} is not whole nanoseconds since 1970")
                    });
                    continue;
                }
            };
            labels.clear();
            for (name, value) in metadata.unwrap_or_default().0 {
                push_metadata(&mut labels, &name.0, &value.0);
            }
            lines.push(Timestamp(nanos), &line, &mut labels)?;
        }
    }
    Ok(lines.finish())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::label_set::Clash;

    #[test]
    fn label_strings_are_read_with_gos_escapes() {
        let mut labels = LabelSet::default();
        parse_labels(r#"{ b = "x\"\\\n\u00e9\xc3\xa9,}" ,"k8s.pod"="p", }"#, &mut labels).unwrap();
        let pairs: Vec<_> = labels.pack(Clash::LastWins).collect();
        assert_eq!(pairs, [("b", "x\"\\\néé,}"), ("k8s_pod", "p")]);
        for bad in ["", "{a}", "{a=b}", r#"{a="b" c="d"}"#, r#"{a="\q"}"#, r#"{="b"}"#, r#"{a="b}"#]
        {
            assert_eq!(parse_labels(bad, &mut labels), None, "{bad}");
        }
    }
}
