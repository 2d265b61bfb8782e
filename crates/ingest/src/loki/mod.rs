//! Loki push, in protobuf and JSON.

mod json;

use std::borrow::Cow;

use treering_core::{
    Reason, Result, Timestamp, literal,
    proto::{Fields, Value},
};

pub(crate) use self::json::{decode_json, reading_bytes};
use crate::{
    decoded::{Context, Decoded, excerpt},
    gaps,
    label_set::LabelSet,
    lines::{self, Lines, MAX_ENTRY_BYTES, field_text, text},
};

pub(crate) fn decode_protobuf(context: &Context<'_>, body: &[u8]) -> Result<Decoded> {
    let mut labels = LabelSet::default();
    lines::decode(context, body.len(), |lines| {
        Fields(body).repeated(1).try_for_each(|stream| {
            let read = push_stream(lines, &mut labels, Fields(stream?));
            lines.refuse_unread(read)
        })
    })
}

fn push_stream(lines: &mut Lines<'_>, labels: &mut LabelSet, stream: Fields<'_>) -> Result<()> {
    let sent = stream.bytes(1)?;
    let written = field_text(sent);
    match parse_labels(&written, labels) {
        Some(escaped) => start_stream(lines, labels, || escaped.wrapping_add(gaps::of_text(sent)))?,
        None if sent.len() > MAX_ENTRY_BYTES || labels.reason() == Reason::TooLarge => {
            let cause = format!("the labels {:?} are too many or too long", excerpt(&written));
            lines.refuse_stream((Reason::TooLarge, cause));
        }
        None => lines.refuse_stream((
            Reason::Malformed,
            format!(
                "the labels {:?} are not in the form {{name=\"value\", ...}}",
                excerpt(&written)
            ),
        )),
    }
    for entry in stream.repeated(2) {
        let read = push_entry(lines, labels, Fields(entry?));
        lines.refuse_unread(read)?;
    }
    Ok(())
}

fn push_entry(lines: &mut Lines<'_>, metadata: &mut LabelSet, entry: Fields<'_>) -> Result<()> {
    let mut time = Timestamp(0);
    let mut line = &[][..];
    metadata.clear();
    for field in entry.clone() {
        match field? {
            (1, Value::Bytes(stamp)) => time = timestamp(stamp)?,
            (2, Value::Bytes(bytes)) => line = bytes,
            (3, Value::Bytes(pair @ [_, ..])) => {
                let (name, value) = Fields(pair).pair()?;
                push_metadata(metadata, &field_text(name), &field_text(value))?;
            }
            _ => {}
        }
    }
    lines.push(time, (&field_text(line), 0), metadata, || {
        let pairs = entry.repeated(3).flatten().flat_map(|pair| Fields(pair).pair());
        let pairs = pairs.map(|(name, value)| gaps::named(name, gaps::of_text(value)));
        pairs.fold(gaps::of_text(line), u64::wrapping_add)
    })
}

fn timestamp(message: &[u8]) -> Result<Timestamp> {
    let mut secs = 0;
    let mut nanos = 0;
    for field in Fields(message) {
        match field? {
            (1, Value::Varint(value)) => secs = value as i64,
            (2, Value::Varint(value)) => nanos = value as i64,
            _ => {}
        }
    }
    Ok(Timestamp::from_secs(secs).plus_nanos(nanos))
}

fn start_stream(
    lines: &mut Lines<'_>,
    labels: &mut LabelSet,
    gaps: impl FnOnce() -> u64,
) -> Result<()> {
    if labels.len() == 0 {
        lines.refuse_stream((Reason::Malformed, "a stream needs at least one label".into()));
    } else if let Some(name) = labels.repeated_name() {
        let cause = format!("a stream has the label {:?} twice", excerpt(name));
        lines.refuse_stream((Reason::Malformed, cause));
    } else {
        return lines.stream(labels, gaps);
    }
    Ok(())
}

fn push_metadata(metadata: &mut LabelSet, name: &str, value: &str) -> Result<()> {
    metadata.push_key(name, |text| text.push_str(value));
    metadata.check_size()
}

/// Reads `{a="b", "c.d"="e"}`, and returns the hash of the gaps that its values' escapes leave.
fn parse_labels(written: &str, labels: &mut LabelSet) -> Option<u64> {
    labels.clear();
    let mut all_gaps = 0u64;
    let mut rest = written.trim().strip_prefix('{')?.strip_suffix('}')?.trim_start();
    while !rest.is_empty() {
        if let Some((name, value)) = take_plain_label(&mut rest) {
            push_metadata(labels, name, value).ok()?;
            continue;
        }
        let name = if rest.starts_with('"') {
            unquote(&mut rest)?.0
        } else {
            let (name, after) = rest.split_at(rest.find(|c: char| c == '=' || c.is_whitespace())?);
            rest = after;
            name.into()
        };
        rest = rest.trim_start().strip_prefix('=')?.trim_start();
        let (value, value_gaps) = unquote(&mut rest).filter(|_| !name.is_empty())?;
        all_gaps = all_gaps.wrapping_add(gaps::named(name.as_bytes(), value_gaps));
        push_metadata(labels, &name, &value).ok()?;
        rest = rest.trim_start();
        if !rest.is_empty() {
            rest = rest.strip_prefix(',')?.trim_start();
        }
    }
    Some(all_gaps)
}

/// Takes `name="value"` with the comma and space after it, if it is spelt just so and has no escape.
#[inline]
fn take_plain_label<'a>(rest: &mut &'a str) -> Option<(&'a str, &'a str)> {
    let in_name = |byte: &u8| byte.is_ascii_alphanumeric() || *byte == b'_';
    let (name, after) = rest.split_at(rest.as_bytes().iter().position(|byte| !in_name(byte))?);
    let inside = after.strip_prefix("=\"").filter(|_| !name.is_empty())?;
    let (value, after) = inside.split_at(memchr::memchr2(b'"', b'\\', inside.as_bytes())?);
    *rest = match after.as_bytes() {
        [b'"'] => "",
        [b'"', b',', b' ', next, ..] if in_name(next) => &after[3..],
        _ => return None,
    };
    Some((name, value))
}

/// Takes a string in Go's double-quoted syntax from the front of `rest`, with its gaps' hash.
fn unquote<'a>(rest: &mut &'a str) -> Option<(Cow<'a, str>, u64)> {
    let inside = rest.strip_prefix('"')?;
    let (plain, after) = inside.split_at(memchr::memchr2(b'"', b'\\', inside.as_bytes())?);
    if let Some(after) = after.strip_prefix('"') {
        *rest = after;
        return Some((plain.into(), 0));
    }
    let (unescaped, length) = literal::quoted(rest).ok()?;
    *rest = &rest[length..];
    Some((text(&unescaped).into_owned().into(), gaps::of_text(&unescaped)))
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
        assert_eq!(parse_labels(r#"{c="", b="x y", a_1="\t", 2d="é"}"#, &mut labels), Some(0));
        let pairs: Vec<_> = labels.pack(Clash::LastWins).collect();
        assert_eq!(pairs, [("a_1", "\t"), ("b", "x y"), ("key_2d", "é")]);
        for bad in ["", "{a}", "{a=b}", r#"{a="b" c="d"}"#, r#"{a="\q"}"#, r#"{="b"}"#, r#"{a="b}"#]
        {
            assert_eq!(parse_labels(bad, &mut labels), None, "{bad}");
        }
    }
}
