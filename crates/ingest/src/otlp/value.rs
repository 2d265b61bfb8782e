//! OTLP attribute values as text.

use std::fmt::Write;

use base64::{Engine, prelude::BASE64_STANDARD};
use treering_core::{
    Error, Result,
    proto::{Fields, Value},
};

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{
    gaps,
    label_set::{LabelSet, MAX_GIVEN_BYTES},
    lines::{cut, field_text, text},
};

const MAX_NESTING: usize = 64;
/// In all the maps of one value. More would come to over a megabyte.
const MAX_ENTRIES: usize = 1 << 18;

/// About the most memory that the attributes and values in a message take while they are read.
#[inline]
pub(super) fn reading_bytes(message: &[u8]) -> usize {
    (32 * message.len()).min(6 * MAX_GIVEN_BYTES)
}

/// Adds a `KeyValue` as one label.
#[inline]
pub(super) fn push_attribute(labels: &mut LabelSet, attribute: &[u8]) -> Result<()> {
    let (key, value) = Fields(attribute).pair()?;
    push_value(labels, &field_text(key), value)
}

#[inline]
pub(super) fn push_value(labels: &mut LabelSet, key: &str, value: &[u8]) -> Result<()> {
    let mut written = Ok(());
    labels.push_key(key, |out| written = write_text(out, value));
    written.and_then(|()| labels.check_size())
}

/// Adds a `KeyValue` as one label, and returns its [`attribute_hash`].
#[inline]
pub(super) fn push_identifying(labels: &mut LabelSet, prefix: &str, pair: &[u8]) -> Result<u64> {
    let (key, value) = Fields(pair).pair()?;
    let mut name = field_text(key);
    let mut hash = Ok(0);
    if !prefix.is_empty() {
        name = format!("{prefix}{name}").into();
    }
    labels.push_key(&name, |out| {
        let start = out.len();
        hash = write_text(out, value).map(|()| attribute_hash(key, value, &out[start..]));
    });
    labels.check_size().and(hash)
}

/// Covers all that a label loses: the key's punctuation, the value's type, and bytes that are not
/// UTF-8. Labels are made from it, so it never changes.
#[inline]
pub(super) fn attribute_hash(key: &[u8], value: &[u8], written: &str) -> u64 {
    match Fields(value).next() {
        Some(Ok((1, Value::Bytes(string)))) => text_hash(key, string),
        Some(Ok((kind, _))) => text_hash(key, written.as_bytes()).rotate_left(kind),
        _ => !text_hash(key, &[]),
    }
}

/// Of a `KeyValue`'s key, its value's type, and whether that is empty. It never changes.
#[inline]
pub(super) fn spelling_hash(pair: &[u8]) -> Result<u64> {
    let (key, value) = Fields(pair).pair()?;
    let (kind, is_empty) = match Fields(value).next().transpose()? {
        Some((kind, value)) => (kind, matches!(value, Value::Bytes([]))),
        None => (0, true),
    };
    // An empty list or map is written out, and so is a value like any other.
    Ok(xxh3_64_with_seed(key, u64::from(kind) << 1 | u64::from(is_empty && !matches!(kind, 5 | 6))))
}

#[inline]
pub(super) fn text_hash(key: &[u8], value: &[u8]) -> u64 {
    xxh3_64_with_seed(value, xxh3_64(key))
}

/// Adds a `KeyValue`, with each entry of a nested map as a label of its own.
pub(super) fn push_flattened(
    labels: &mut LabelSet,
    prefix: &str,
    attribute: &[u8],
    depth: usize,
) -> Result<()> {
    let (key, value) = Fields(attribute).pair()?;
    let mut key = field_text(key);
    if !prefix.is_empty() {
        key = format!("{}_{key}", crate::decoded::excerpt(prefix)).into();
    }
    match Fields(value).next().transpose()? {
        Some((6, Value::Bytes(map @ [_, ..]))) => {
            check_depth(depth)?;
            Fields(map)
                .repeated(1)
                .try_for_each(|entry| push_flattened(labels, &key, entry?, depth + 1))
        }
        _ => push_value(labels, &key, value)
            .map(|()| labels.mark_kind(kind_of(value) | (depth as u32) << 8)),
    }
}

/// Zero for an `AnyValue` that is a string or absent, and otherwise the number of its type.
#[inline]
pub(super) fn kind_of(value: &[u8]) -> u32 {
    value.first().map_or(0, |tag| u32::from(tag >> 3).saturating_sub(1))
}

/// Appends an `AnyValue`: a string as it is, and a list or map as JSON.
#[inline]
pub(super) fn write_text(out: &mut String, value: &[u8]) -> Result<()> {
    match Fields(value).next().transpose()? {
        Some((1, Value::Bytes(string))) => out.push_str(&field_text(string)),
        Some((3, Value::Varint(number))) => out.push_str(itoa::Buffer::new().format(number as i64)),
        Some((4, Value::Fixed64(bits))) => _ = write!(out, "{}", f64::from_bits(bits)),
        Some((7, Value::Bytes(bytes))) => BASE64_STANDARD.encode_string(cut(bytes), out),
        Some((2 | 5 | 6, _)) => write_json(out, value, 0, &mut 0)?,
        _ => {}
    }
    Ok(())
}

/// Written as it is read, because a tree of values can take a hundred times their bytes.
fn write_json(out: &mut String, value: &[u8], depth: usize, all_entries: &mut usize) -> Result<()> {
    check_depth(depth)?;
    let too_large = || Error::TooLarge("a list or map is too large for any record".into());
    if out.len() > MAX_GIVEN_BYTES {
        return Err(too_large());
    }
    let scalar: serde_json::Value = match Fields(value).next().transpose()? {
        Some((1, Value::Bytes(string))) => field_text(string).into(),
        Some((2, Value::Varint(flag))) => (flag != 0).into(),
        Some((3, Value::Varint(number))) => (number as i64).into(),
        Some((4, Value::Fixed64(bits))) => match f64::from_bits(bits) {
            number if number.is_finite() => number.into(),
            // JSON has no such numbers.
            number => number.to_string().into(),
        },
        Some((5, Value::Bytes(list))) => {
            out.push('[');
            for (index, item) in Fields(list).repeated(1).enumerate() {
                out.extend((index > 0).then_some(','));
                write_json(out, item?, depth + 1, all_entries)?;
            }
            out.push(']');
            return Ok(());
        }
        Some((6, Value::Bytes(map))) => {
            let mut entries = Vec::new();
            for entry in Fields(map).repeated(1) {
                let (key, value) = Fields(entry?).pair()?;
                entries.push((key, value));
                *all_entries += 1;
                if *all_entries > MAX_ENTRIES {
                    return Err(too_large());
                }
            }
            entries.sort_by_key(|&(key, _)| key);
            out.push('{');
            for (index, (key, value)) in entries.into_iter().enumerate() {
                out.extend((index > 0).then_some(','));
                _ = write!(out, "{}:", serde_json::Value::from(field_text(key)));
                write_json(out, value, depth + 1, all_entries)?;
            }
            out.push('}');
            return Ok(());
        }
        Some((7, Value::Bytes(bytes))) => BASE64_STANDARD.encode(cut(bytes)).into(),
        _ => serde_json::Value::Null,
    };
    _ = write!(out, "{scalar}");
    Ok(())
}

/// The hash of a `KeyValue`'s [gaps].
pub(super) fn attribute_gaps(attribute: &[u8], depth: usize) -> u64 {
    Fields(attribute).pair().map_or(0, |(key, value)| gaps::named(key, value_gaps(value, depth)))
}

/// Hashes what reading an `AnyValue` as text leaves out.
pub(super) fn value_gaps(value: &[u8], depth: usize) -> u64 {
    // Flattened maps and the JSON inside them each have their own limit.
    match Fields(value).next().filter(|_| depth <= 2 * MAX_NESTING) {
        Some(Ok((1, Value::Bytes(string)))) => gaps::of_text(string),
        Some(Ok((5, Value::Bytes(list)))) => {
            let items =
                Fields(list).repeated(1).flatten().map(|element| value_gaps(element, depth + 1));
            items.fold(0, |before, of_element| gaps::named(b"", before).wrapping_add(of_element))
        }
        Some(Ok((6, Value::Bytes(map)))) => {
            let entries = Fields(map).repeated(1).flatten();
            entries.map(|attribute| attribute_gaps(attribute, depth + 1)).fold(0, u64::wrapping_add)
        }
        _ => 0,
    }
}

fn check_depth(depth: usize) -> Result<()> {
    if depth < MAX_NESTING {
        return Ok(());
    }
    Err(Error::TooLarge(format!("a value is nested more than {MAX_NESTING} deep")))
}

/// Adds a trace or span id in hex, unless it is absent or all zero.
pub(super) fn push_id(labels: &mut LabelSet, name: &str, id: &[u8]) {
    let mut digits = [0; 32];
    let Some(digits) = digits.get_mut(..id.len() * 2) else {
        return labels.push(name, &hex::encode(cut(id)));
    };
    if id.iter().any(|&byte| byte != 0) && hex::encode_to_slice(id, digits).is_ok() {
        labels.push(name, &text(digits));
    }
}

/// OTLP's times are unsigned. One too large for ours is refused later, as too new.
pub(super) fn timestamp(nanos: u64) -> treering_core::Timestamp {
    treering_core::Timestamp(nanos.try_into().unwrap_or(i64::MAX))
}
