//! The level that 0.4.0 gave a line. It was part of the line's identity, so none of this may change.

use super::{
    LABEL, UNKNOWN,
    names::{letters, of_severity_number},
    words::{self, is_space},
};
use crate::label_set::LabelSet;

/// Later releases have added names after these.
pub(super) const FIELDS: [&str; 13] = *super::FIELDS.first_chunk().unwrap();

const SPELLINGS: [(&str, &[&str]); 7] = [
    ("info", &["info", "inf", "information"]),
    ("debug", &["debug", "dbg"]),
    ("warn", &["warn", "wrn", "warning"]),
    ("error", &["error", "err"]),
    ("trace", &["trace", "trc"]),
    ("critical", &["critical"]),
    ("fatal", &["fatal"]),
];

/// The levels that count as a word of their own in a line.
const WORDS: [&str; 9] =
    ["trace", "debug", "fatal", "critical", "error", "err", "warning", "warn", "info"];

/// The usual spelling of a level, if it is a known one.
pub(super) fn known(level: &str) -> Option<&'static str> {
    let spelt = |spellings: &[&str]| spellings.iter().any(|s| s.eq_ignore_ascii_case(level));
    SPELLINGS.iter().find(|(_, spellings)| spelt(spellings)).map(|(name, _)| *name)
}

pub(crate) fn of_labels(labels: &LabelSet) -> Option<&str> {
    labels.first_of(&FIELDS).map(|given| known(given).unwrap_or(given))
}

/// `of_stream` is from [`of_labels`].
pub(crate) fn add(metadata: &mut LabelSet, of_stream: Option<&str>, line: &str) {
    let numbered = |number| of_severity_number(number).unwrap_or(UNKNOWN);
    let given = of_stream.or_else(|| of_labels(metadata));
    let level = given.or_else(|| metadata.get("severity_number").map(numbered));
    let level = level.unwrap_or_else(|| of_line(line)).to_owned();
    metadata.push(LABEL, &level);
}

pub(super) fn lone_word(line: &str) -> Option<&'static str> {
    words::find(line, |word| {
        let is_level = WORDS.iter().any(|name| name.eq_ignore_ascii_case(word.text));
        known(word.text).filter(|_| is_level && word.stands_alone())
    })
}

fn of_line(line: &str) -> &'static str {
    let in_field =
        field_value(line).and_then(|value| known(letters(value.trim_start_matches('"'))));
    in_field.or_else(|| lone_word(line)).unwrap_or(UNKNOWN)
}

/// The text from the value of the first JSON or logfmt level field. Every such name has a `v`
/// as its second or third letter, which few words do.
fn field_value(line: &str) -> Option<&str> {
    let bytes = line.as_bytes();
    memchr::memchr2_iter(b'v', b'V', bytes).find_map(|at| {
        let start = match bytes[..at] {
            [.., b'l' | b'L'] => at - 1,
            [.., b'l' | b'L' | b's' | b'S', b'e' | b'E'] => at - 2,
            _ => return None,
        };
        let (before, rest) = line.split_at(start);
        let name = FIELDS.iter().filter(|name| rest.starts_with(**name)).max_by_key(|n| n.len())?;
        let rest = &rest[name.len()..];
        if before.bytes().next_back().is_none_or(is_space) {
            return rest.strip_prefix('=');
        }
        let is_quoted = before.ends_with('"') || *name == "level" && before.ends_with("\"log.");
        let spaces = |c: char| c.is_ascii() && is_space(c as u8);
        let rest = rest.strip_prefix('"').filter(|_| is_quoted)?.trim_start_matches(spaces);
        rest.strip_prefix(':')?.trim_start_matches(spaces).strip_prefix('"')
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn levels_are_found_as_these_expressions_define_them() {
        use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
        use regex::Regex;

        let names = FIELDS.join("|");
        let words = WORDS.join("|");
        let field = format!(r#"(?-u)"(?:log\.level|{names})"\s*:\s*"|(?:^|\s)(?:{names})="#);
        let word = format!(r#"(?i-u)(?:^|[\s\[({{"'=|])({words})(?:$|[\s\[\](){{}}:,!"'=|])"#);
        let [field, word] = [field, word].map(|pattern| Regex::new(&pattern).unwrap());
        let marks =
            [" ", "\x0b", "\"", "\"", "=", "=\"", "\":\"", "\" : \"", "[", "]", "é", "x", "1"];
        let others = ["\"log.", "ERROR", "Warn", "inf", "dbg", "information"];
        let pieces = [&FIELDS[..], &WORDS, &others, &marks, &marks, &marks].concat();
        let rng = &mut StdRng::seed_from_u64(1);
        let mut found = [0; 2];
        for _ in 0..200_000 {
            let count = rng.random_range(0..24);
            let line: String = (0..count).map(|_| *pieces.choose(rng).unwrap()).collect();
            let value = field.find(&line).map(|found| line[found.end()..].trim_start_matches('"'));
            let in_field = value.and_then(|value| known(letters(value)));
            let in_text = word.captures(&line).and_then(|found| known(&found[1]));
            assert_eq!(of_line(&line), in_field.or(in_text).unwrap_or(UNKNOWN), "{line:?}");
            found[0] += usize::from(in_field.is_some());
            found[1] += usize::from(in_text.is_some());
        }
        assert!(found.iter().all(|&count| count > 500), "{found:?}");
    }
}
