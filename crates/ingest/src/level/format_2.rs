//! The level that 0.4.0 gave a line. It was part of the line's identity, so none of this may change.

use super::{
    FIELDS, LABEL, UNKNOWN, is_space, known, letters, lone_word, named, of_severity_number,
};
use crate::label_set::LabelSet;

pub(crate) fn add_as_format_2(metadata: &mut LabelSet, of_stream: Option<&str>, line: &str) {
    let given = of_stream.or_else(|| metadata.first_of(&FIELDS).map(named));
    let level = given.or_else(|| metadata.get("severity_number").map(of_severity_number));
    let level = level.unwrap_or_else(|| of_line(line)).to_owned();
    metadata.push(LABEL, &level);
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
    use super::{super::WORDS, *};

    #[test]
    fn levels_are_found_as_these_expressions_define_them() {
        use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
        use regex::Regex;

        let (names, words) = (FIELDS.join("|"), WORDS.join("|"));
        let field = format!(r#"(?-u)"(?:log\.level|{names})"\s*:\s*"|(?:^|\s)(?:{names})="#);
        let word = format!(r#"(?i-u)(?:^|[\s\[({{"'=|])({words})(?:$|[\s\[\](){{}}:,!"'=|])"#);
        let [field, word] = [field, word].map(|pattern| Regex::new(&pattern).unwrap());
        let marks =
            [" ", "\x0b", "\"", "\"", "=", "=\"", "\":\"", "\" : \"", "[", "]", "é", "x", "1"];
        let others = ["\"log.", "ERROR", "Warn", "inf", "dbg", "information"];
        let pieces = [&FIELDS[..], &WORDS, &others, &marks, &marks, &marks].concat();
        let (rng, mut found) = (&mut StdRng::seed_from_u64(1), [0; 2]);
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
