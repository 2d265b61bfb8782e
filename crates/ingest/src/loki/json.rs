//! Loki push in JSON. Each stream and entry is read apart, so that a bad one refuses only itself.

use std::{borrow::Cow, fmt};

use bytes::Bytes;
use serde::{Deserialize, Deserializer, de};
use serde_json::value::RawValue;
use treering_core::{Error, Reason, Result, Timestamp};

use super::{push_metadata, start_stream};
use crate::{
    decoded::{Context, Decoded, excerpt},
    gaps::{self, Repaired},
    label_set::LabelSet,
    lines::{self, Lines, text},
};

#[derive(Deserialize)]
struct Push<S> {
    streams: Vec<Option<S>>,
}

#[derive(Deserialize)]
#[serde(expecting = "a stream of the form {\"stream\": {labels}, \"values\": [entries]}")]
struct Stream<'a> {
    #[serde(borrow, default)]
    stream: Option<&'a RawValue>,
    /// Go writes an empty list as null. Only its absence is an error, since that may be a misspelling.
    #[serde(borrow, deserialize_with = "Option::deserialize")]
    values: Option<Vec<Option<&'a RawValue>>>,
}

#[derive(Deserialize)]
#[serde(expecting = "an entry of the form [\"<nanoseconds>\", \"line\", {metadata}?]")]
struct Entry<'a>(
    #[serde(borrow)] &'a RawValue,
    #[serde(borrow, deserialize_with = "string")] Cow<'a, str>,
    #[serde(borrow, default)] Option<&'a RawValue>,
);

/// What reading a body takes, which is more than `usual` if its lists have very short items.
pub(crate) fn reading_bytes(body: &[u8], usual: usize) -> usize {
    /// A stream, or an entry in a vector that is doubling.
    const ITEM_BYTES: usize = 48;
    if body.iter().filter(|&&byte| byte == b',').count() * ITEM_BYTES <= usual {
        return usual;
    }
    let mut items = 0;
    let mut is_quoted = false;
    let mut bytes = body.iter();
    while let Some(byte) = bytes.next() {
        match byte {
            b'\\' => _ = bytes.next(),
            b'"' => is_quoted = !is_quoted,
            b',' if !is_quoted => items += 1,
            _ => {}
        }
    }
    usual.max(items * ITEM_BYTES)
}

pub(crate) fn decode_json(context: &Context<'_>, body: &[u8]) -> Result<Decoded> {
    let repaired = Repaired::new(body);
    lines::decode(context, body.len(), |lines| push_streams(lines, &repaired))
}

fn push_streams(lines: &mut Lines<'_>, repaired: &Repaired<'_>) -> Result<()> {
    let body = repaired.text.trim_start_matches('\u{feff}');
    let mut labels = LabelSet::default();
    // Setting each stream apart takes one more pass, and so waits until one is bad.
    if let Ok(Push { streams }) = serde_json::from_str(body) {
        for stream in streams.into_iter().flatten() {
            push_stream(lines, &mut labels, repaired, stream)?;
        }
        return Ok(());
    }
    let push: Push<&RawValue> = serde_json::from_str(body)
        .map_err(|error| Error::Invalid(format!("the body is not a Loki push in JSON: {error}")))?;
    for json in push.streams.into_iter().flatten() {
        match Stream::deserialize(json) {
            Ok(stream) => push_stream(lines, &mut labels, repaired, stream)?,
            Err(error) => lines.refuse_line(Reason::Malformed, || cause(error, json)),
        }
    }
    Ok(())
}

fn cause(error: serde_json::Error, json: &RawValue) -> String {
    format!("{error} of {}", excerpt(json.get()))
}

fn push_stream(
    lines: &mut Lines<'_>,
    labels: &mut LabelSet,
    body: &Repaired<'_>,
    stream: Stream<'_>,
) -> Result<()> {
    match read_labels(stream.stream, labels) {
        Ok(()) => start_stream(lines, labels, || label_gaps(body, stream.stream))?,
        Err(error) => {
            let cause = cause(error, stream.stream.unwrap_or(RawValue::NULL));
            lines.refuse_stream((labels.reason(), cause));
        }
    }
    for json in stream.values.into_iter().flatten().flatten() {
        match read_entry(json, labels) {
            Ok((time, line)) => lines.push(time, (&line, 0), labels, || entry_gaps(body, json))?,
            Err(error) => lines.refuse_line(labels.reason(), || cause(error, json)),
        }
    }
    Ok(())
}

fn read_entry<'a>(
    json: &'a RawValue,
    metadata: &mut LabelSet,
) -> serde_json::Result<(Timestamp, Cow<'a, str>)> {
    metadata.clear();
    let Entry(time, line, pairs) = Entry::deserialize(json)?;
    read_labels(pairs, metadata)?;
    // A sender that multiplies a float of seconds writes 1.8e+18.
    let whole = |nanos: &f64| nanos.fract() == 0.0 && nanos.abs() < i64::MAX as f64;
    let float = || time.get().parse().ok().filter(whole).map(|nanos| nanos as i64);
    let written = scalar(time)?;
    let nanos = written.parse().ok().or_else(float).ok_or_else(|| {
        let time = excerpt(&written);
        de::Error::custom(format!("the timestamp {time:?} is not whole nanoseconds since 1970"))
    })?;
    Ok((Timestamp(nanos), line))
}

fn read_labels(json: Option<&RawValue>, labels: &mut LabelSet) -> serde_json::Result<()> {
    struct Visitor<'a>(&'a mut LabelSet);

    impl<'de> de::Visitor<'de> for Visitor<'_> {
        type Value = ();

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("an object of labels")
        }

        fn visit_map<A: de::MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
            while let Some((Name(name), value)) = map.next_entry::<_, &RawValue>()? {
                let value = scalar(value).map_err(|_| {
                    de::Error::custom(format!("the value of {:?} is no string", excerpt(&name)))
                })?;
                push_metadata(self.0, &name, &value).map_err(de::Error::custom)?;
            }
            Ok(())
        }
    }

    #[derive(Deserialize)]
    struct Name<'a>(#[serde(borrow, deserialize_with = "string")] Cow<'a, str>);

    labels.clear();
    json.map_or(Ok(()), |json| json.deserialize_map(Visitor(labels)))
}

fn entry_gaps(body: &Repaired<'_>, entry: &RawValue) -> u64 {
    let parts = Vec::<&RawValue>::deserialize(entry).unwrap_or_default();
    let line = parts.get(1).map_or(0, |line| gaps::of_text(&sent_string(body, line)));
    line.wrapping_add(label_gaps(body, parts.get(2).copied()))
}

fn label_gaps(body: &Repaired<'_>, labels: Option<&RawValue>) -> u64 {
    struct Visitor<'a>(&'a Repaired<'a>);

    impl<'de> de::Visitor<'de> for Visitor<'_> {
        type Value = u64;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("an object of labels")
        }

        fn visit_map<A: de::MapAccess<'de>>(self, mut map: A) -> Result<u64, A::Error> {
            let mut sum = 0u64;
            while let Some((name, value)) = map.next_entry()? {
                let value = gaps::of_text(&sent_string(self.0, value));
                sum = sum.wrapping_add(gaps::named(&sent_string(self.0, name), value));
            }
            Ok(sum)
        }
    }

    labels.and_then(|json| json.deserialize_map(Visitor(body)).ok()).unwrap_or(0)
}

/// Empty for any other value.
fn sent_string(body: &Repaired<'_>, json: &RawValue) -> Bytes {
    serde_json::from_slice(body.as_sent(json)).unwrap_or_default()
}

/// A string, or a number or boolean that a hand-written sender left unquoted, as it was written.
fn scalar(json: &RawValue) -> serde_json::Result<Cow<'_, str>> {
    match json.get() {
        "null" => Ok("".into()),
        written if written.starts_with(['"', '[', '{']) => string(json),
        written => Ok(written.into()),
    }
}

/// Read as bytes, because JavaScript senders cut long strings between the halves of a surrogate.
fn string<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Cow<'de, str>, D::Error> {
    struct Visitor;

    impl<'de> de::Visitor<'de> for Visitor {
        type Value = Cow<'de, str>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("a string")
        }

        fn visit_borrowed_bytes<E>(self, value: &'de [u8]) -> Result<Self::Value, E> {
            Ok(text(value))
        }

        fn visit_bytes<E>(self, value: &[u8]) -> Result<Self::Value, E> {
            Ok(text(value).into_owned().into())
        }
    }

    deserializer.deserialize_bytes(Visitor)
}
