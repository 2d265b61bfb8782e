//! A line's outline: its text with `<_>` for each word that is likely to vary between lines.
//!
//! It depends on the line alone, so counting by outline gives the same on any split of the data.

use bumpalo::{Bump, collections::String as ArenaString};

pub const WILDCARD: &str = "<_>";
/// What follows this many words is one wildcard.
const MAX_WORDS: usize = 64;
/// A longer word is taken for an id.
const MAX_WORD_BYTES: usize = 32;

/// Each word of a line or an outline, with the text between it and the next.
pub fn words(mut rest: &str) -> impl Iterator<Item = (&str, &str)> {
    let in_word =
        |byte: u8| byte.is_ascii_alphanumeric() || byte > 0x7f || b"_-.+<>".contains(&byte);
    std::iter::from_fn(move || {
        let [word, gap] = [true, false].map(|inside| {
            let end = rest.bytes().position(|byte| in_word(byte) != inside).unwrap_or(rest.len());
            let part;
            (part, rest) = rest.split_at(end);
            part
        });
        (word.len() + gap.len() > 0).then_some((word, gap))
    })
}

pub fn outline<'a>(line: &str, arena: &'a Bump) -> &'a str {
    let mut out = ArenaString::with_capacity_in(line.len().min(1024), arena);
    for (count, (word, gap)) in words(line).enumerate() {
        if count == MAX_WORDS {
            out.push_str(WILDCARD);
            break;
        }
        // A bracket could be read as a capture when the outline is used as a filter.
        let varies =
            word.len() > MAX_WORD_BYTES || word.bytes().any(|b| b.is_ascii_digit() || b == b'<');
        out.extend([if varies { WILDCARD } else { word }, gap]);
    }
    out.into_bump_str()
}
