//! An entry's line and metadata as one text, so that an id in both is stored once.
//!
//! The text is the line, then, if there is metadata, `FF` and `name FE value FF` for each label.
//! Neither byte occurs in UTF-8. Labels that are no part of the entry's identity, such as a detected
//! level, come last and in the same form, after one more `FF`.

use std::sync::LazyLock;

use memchr::memmem::{self, Finder};
use treering_core::{LINE, LabelsRef, MetadataNames};

use crate::{
    batch::Line,
    edge::Edge,
    ordinal::{Seen, digests},
    origin::{OBSERVED, OFFSET, POSITIONS},
};

pub(crate) const END: u8 = 0xff;
const EQUALS: u8 = 0xfe;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Entry<'a> {
    pub time: i64,
    /// Tells it from identical entries: see [`crate::ordinal`].
    pub ordinal: u64,
    pub text: &'a [u8],
    /// No part of its identity. A part's entries have none until they are packed.
    pub edge: Edge,
}

pub(crate) fn put_text(line: &str, metadata: LabelsRef<'_>, out: &mut Vec<u8>) {
    out.extend_from_slice(line.as_bytes());
    for (index, (name, value)) in metadata.enumerate() {
        if index == 0 {
            out.push(END);
        }
        put_label(name.as_bytes(), value.as_bytes(), out);
    }
}

/// Like [`put_text`], and then the labels that another copy of the line may have otherwise.
/// Returns whether the line has a position or an offset.
#[inline]
pub(crate) fn put_derived_text(line: &Line<'_>, out: &mut Vec<u8>) -> bool {
    out.extend_from_slice(line.text.as_bytes());
    out.push(END);
    let mut metadata = line.metadata.clone();
    let mut has_position = false;
    let mut observed = None;
    while let Some((name, value)) = metadata.next() {
        has_position |= POSITIONS.contains(&name) || name == OFFSET;
        // An agent that reads a file again observes its lines anew. Positions sort before this name.
        if name == OBSERVED && (has_position || metadata.get(OFFSET).is_some_and(is_number)) {
            observed = Some((name, value));
        } else {
            put_label(name.as_bytes(), value.as_bytes(), out);
        }
    }
    out.push(END);
    for (name, value) in line.derived.into_iter().chain(observed) {
        put_label(name.as_bytes(), value.as_bytes(), out);
    }
    has_position
}

fn is_number(value: &str) -> bool {
    value.parse::<i64>().is_ok()
}

/// The start of a text, which is all that two copies of an entry share.
#[inline]
pub(crate) fn identity_of(text: &[u8]) -> &[u8] {
    let end = memchr::memchr_iter(END, text).find(|&at| text.get(at + 1) == Some(&END));
    end.map_or(text, |end| &text[..=end])
}

/// Whether the text has one of the [`POSITIONS`].
#[inline]
pub(crate) fn has_position(text: &[u8]) -> bool {
    // All of their names begin alike, so one search rules out most lines.
    static OPENING: LazyLock<Finder<'_>> = LazyLock::new(|| Finder::new(b"\xfflog_"));
    OPENING.find(text).is_some() && metadata_of(text, &POSITIONS).is_some()
}

/// Whether the line is known by a position. Those of format 2 have no derived part, and are not.
pub(crate) fn is_known_by_position(text: &[u8]) -> bool {
    has_position(text) && identity_of(text).len() < text.len()
}

/// An identity without its observed time, if it also has a position. Only lines that are dated
/// before the identity switch have both in their identity.
pub(crate) fn unobserved(identity: &[u8]) -> Option<Vec<u8>> {
    let start =
        has_position(identity).then(|| memmem::find(identity, &label_opening(OBSERVED)))??;
    let (before, rest) = identity.split_at(start + 1);
    Some([before, &rest[line_of(rest).len()..]].concat())
}

/// The value of the first metadata that has one of these names.
pub(crate) fn metadata_of<'a>(text: &'a [u8], names: &[&str]) -> Option<&'a [u8]> {
    let mut labels = labels_of(&text[line_of(text).len()..]);
    labels.find(|label| names.iter().any(|name| name.as_bytes() == label.0)).map(|label| label.1)
}

#[inline]
pub(crate) fn put_label(name: &[u8], value: &[u8], out: &mut Vec<u8>) {
    out.extend_from_slice(name);
    out.push(EQUALS);
    out.extend_from_slice(value);
    out.push(END);
}

/// What comes before the value of the metadata `name`.
pub(crate) fn label_opening(name: &str) -> Vec<u8> {
    [&[END], name.as_bytes(), &[EQUALS]].concat()
}

#[inline]
pub(crate) fn line_of(text: &[u8]) -> &[u8] {
    &text[..memchr::memchr(END, text).unwrap_or(text.len())]
}

/// A text's [`LINE`], or the label of its stream or metadata that a query shows as `name`.
pub(crate) fn field_of<'a>(stream: &LabelsRef<'a>, text: &'a [u8], name: &str) -> Option<&'a str> {
    let line = line_of(text);
    if name == LINE {
        return str::from_utf8(line).ok();
    }
    let metadata = || {
        labels_of(&text[line.len()..])
            .filter_map(|(key, value)| str::from_utf8(key).ok().zip(str::from_utf8(value).ok()))
    };
    let in_stream = |name: &str| stream.get(name).is_some();
    let in_metadata = |name: &str| metadata().any(|pair| pair.0 == name);
    let mut names = MetadataNames::default();
    let is_it =
        |&(key, _): &(&str, _)| names.renamed(key, in_stream, in_metadata).unwrap_or(key) == name;
    stream.get(name).or_else(|| Some(metadata().filter(is_it).last()?.1))
}

/// The names and values in what follows a text's line.
pub(crate) fn labels_of(after_line: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    let mut start = 1;
    memchr::memchr_iter(END, after_line).skip(1).filter_map(move |end| {
        let label = &after_line[std::mem::replace(&mut start, end + 1)..end];
        let equals = memchr::memchr(EQUALS, label)?;
        Some((&label[..equals], &label[equals + 1..]))
    })
}

/// Sorts the entries from `start` on by time, and drops repeats, which it counts. Those of one
/// nanosecond keep their order, which is all that holds a stack trace together when the clock is coarse.
pub(crate) fn sort_and_deduplicate(all: &mut Vec<Entry<'_>>, start: usize) -> usize {
    let entries = &mut all[start..];
    if entries.is_sorted_by(|a, b| a.time < b.time) {
        return 0;
    }
    entries.sort_by_key(|entry| entry.time);
    let mut seen = Seen::default();
    let mut kept = 0;
    for index in 0..entries.len() {
        let entry = entries[index];
        let follows = kept > 0 && entries[kept - 1].time == entry.time;
        let leads = entries.get(index + 1).is_some_and(|next| next.time == entry.time);
        if !follows && !seen.is_empty() {
            seen = Seen::default();
        }
        if !(follows || leads) || seen.insert((), digests(entry.text, entry.ordinal)) {
            entries[kept] = entry;
            kept += 1;
        }
    }
    all.drain(start + kept..).len()
}
