//! Hashes of the fields that are not UTF-8. Their gaps are stored as U+FFFD, so only these tell
//! two such lines apart. A line's is the sum of its fields', and is zero for text.

use std::borrow::Cow;

use serde_json::value::RawValue;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::lines::text;

pub(crate) fn of_text(bytes: &[u8]) -> u64 {
    simdutf8::basic::from_utf8(bytes).map_or_else(|_| xxh3_64(bytes), |_| 0)
}

/// `value` is the hash of what has that name.
pub(crate) fn named(name: &[u8], value: u64) -> u64 {
    if value == 0 { of_text(name) } else { xxh3_64_with_seed(name, value) }
}

/// JSON that was made UTF-8 for the parser, and still knows its values as they were sent.
pub(crate) struct Repaired<'a> {
    sent: &'a [u8],
    pub text: Cow<'a, str>,
    /// Where a string's first gap is in `text`, and how much longer that is after the string.
    growth: Vec<(u32, u32)>,
}

impl<'a> Repaired<'a> {
    pub fn new(sent: &'a [u8]) -> Self {
        let text = text(sent);
        let mut growth = Vec::new();
        let mut at = 0;
        let mut grown = 0;
        let flawed = if let Cow::Owned(_) = text { sent } else { &[] };
        for chunk in flawed.utf8_chunks().filter(|chunk| !chunk.invalid().is_empty()) {
            at += chunk.valid().len();
            grown += (char::REPLACEMENT_CHARACTER.len_utf8() - chunk.invalid().len()) as u32;
            match growth.last_mut() {
                Some((_, last)) if !chunk.valid().contains('"') => *last = grown,
                _ => growth.push((at as u32, grown)),
            }
            at += char::REPLACEMENT_CHARACTER.len_utf8();
        }
        Self { sent, text, growth }
    }

    /// `value` is borrowed from `text`.
    pub fn as_sent(&self, value: &RawValue) -> &'a [u8] {
        let start = value.get().as_ptr().addr() - self.text.as_ptr().addr();
        let [start, end] = [start, start + value.get().len()].map(|at| {
            let before = self.growth.partition_point(|&(gap, _)| (gap as usize) < at);
            at - self.growth[..before].last().map_or(0, |&(_, grown)| grown as usize)
        });
        &self.sent[start..end]
    }
}
