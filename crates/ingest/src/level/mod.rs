//! Finds a log line's `detected_level`, on which Grafana's log volume and colours rely.
//!
//! The result is no part of a line's identity, so it may improve. But [`format_2`] shares the lists
//! and the search for a word, and needs them as they are.

mod fields;
mod format_2;

pub(crate) use self::format_2::add_as_format_2;
use crate::label_set::LabelSet;

pub(crate) const LABEL: &str = "detected_level";
const UNKNOWN: &str = "unknown";

/// The labels and fields that hold a level, best first.
pub(crate) const FIELDS: [&str; 13] = [
    "level",
    "LEVEL",
    "Level",
    "severity",
    "SEVERITY",
    "Severity",
    "SeverityText",
    "lvl",
    "LVL",
    "Lvl",
    "severity_text",
    "Severity_Text",
    "SEVERITY_TEXT",
];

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
/// How many places in a line are tested at once.
const STRIDE: usize = 32;

/// The usual spelling of a level, if it is a known one.
fn known(level: &str) -> Option<&'static str> {
    let spelt = |spellings: &[&str]| spellings.iter().any(|s| s.eq_ignore_ascii_case(level));
    SPELLINGS.iter().find(|(_, spellings)| spelt(spellings)).map(|(name, _)| *name)
}

/// The same, or else the level as it was given.
pub(crate) fn named(level: &str) -> &str {
    known(level).unwrap_or(level)
}

fn of_severity_number(number: &str) -> &'static str {
    const BANDS_OF_FOUR: [&str; 6] = ["trace", "debug", "info", "warn", "error", "fatal"];
    let band = number.parse::<usize>().ok().and_then(|n| BANDS_OF_FOUR.get(n.checked_sub(1)? / 4));
    band.unwrap_or(&UNKNOWN)
}

/// The level to add to a line, unless its sender gave one. `metadata` has been packed.
#[inline]
pub(crate) fn detect<'a>(
    of_stream: Option<&'a str>,
    metadata: &'a LabelSet,
    line: &str,
) -> Option<&'a str> {
    let first_of = |names: &[&str]| match metadata.has_clash() {
        true => names.iter().find_map(|name| metadata.packed().get(name)),
        false => metadata.first_of(names),
    };
    if metadata.len() == 0 {
        return Some(of_stream.unwrap_or_else(|| of_line(line)));
    } else if first_of(&[LABEL]).is_some() {
        return None;
    }
    let given = of_stream.or_else(|| first_of(&FIELDS).map(named));
    let level = given.or_else(|| first_of(&["severity_number"]).map(of_severity_number));
    Some(level.unwrap_or_else(|| of_line(line)))
}

/// A field of the line itself, or else the first word that is a level.
fn of_line(line: &str) -> &'static str {
    // What comes before the fields, such as a container runtime's prefix, may name a level too.
    let prefix = |mark| lone_word(&line[..memchr::memchr(mark, line.as_bytes()).unwrap_or(0)]);
    let found = if line.trim_ascii_start().starts_with('{') {
        fields::in_json(line).map(of_field)
    } else if let Some(value) = fields::in_logfmt(line) {
        Some(of_field(value).or_else(|| prefix(b'=')))
    } else {
        let json = memchr::memchr(b'{', line.as_bytes()).map(|open| &line[open..]);
        json.and_then(fields::in_json).map(|value| prefix(b'{').or(of_field(value)))
    };
    found.unwrap_or_else(|| lone_word(line)).unwrap_or(UNKNOWN)
}

fn of_field(value: &str) -> Option<&'static str> {
    const OTHERS: [(&str, &str); 7] = [
        ("notice", "info"),
        ("severe", "error"),
        ("crit", "critical"),
        ("alert", "critical"),
        ("emerg", "fatal"),
        ("emergency", "fatal"),
        ("panic", "fatal"),
    ];
    let name = letters(value);
    known(name).or_else(|| Some(OTHERS.iter().find(|own| own.0.eq_ignore_ascii_case(name))?.1))
}

fn letters(text: &str) -> &str {
    &text[..text.bytes().position(|byte| !byte.is_ascii_alphabetic()).unwrap_or(text.len())]
}

fn is_space(byte: u8) -> bool {
    matches!(byte, b'\t'..=b'\r' | b' ')
}

/// The first level that stands as a word of its own.
fn lone_word(line: &str) -> Option<&'static str> {
    let bytes = line.as_bytes();
    let word_at = |at: usize| {
        let opens = |&byte: &u8| is_space(byte) || b"[({\"'=|".contains(&byte);
        let closes = |&byte: &u8| is_space(byte) || b"[](){}:,!\"'=|".contains(&byte);
        let word = letters(line.get(at..).filter(|_| bytes[..at].last().is_none_or(opens))?);
        let is_level = WORDS.iter().any(|own| own.eq_ignore_ascii_case(word));
        known(word).filter(|_| is_level && bytes.get(at + word.len()).is_none_or(closes))
    };
    (0..bytes.len()).step_by(STRIDE).find_map(|start| {
        let rest = &bytes[start..];
        let starts = rest.first_chunk().map(word_starts).unwrap_or_else(|| {
            let mut padded = [0; STRIDE + 2];
            padded[..rest.len()].copy_from_slice(rest);
            word_starts(&padded)
        });
        let mut places = (0..STRIDE).filter(|&at| starts[at] != 0);
        if starts == [0; STRIDE] { None } else { places.find_map(|at| word_at(start + at)) }
    })
}

/// One for each place where three letters begin a level. It has no branch, and so is vectorised.
#[inline]
fn word_starts(text: &[u8; STRIDE + 2]) -> [u8; STRIDE] {
    let mut starts = [0; STRIDE];
    for (at, start) in starts.iter_mut().enumerate() {
        let (first, second, third) = (text[at] | 0x20, text[at + 1] | 0x20, text[at + 2] | 0x20);
        let is = |word: &[u8; 3]| (first == word[0]) & (second == word[1]) & (third == word[2]);
        let is_minor = is(b"tra") | is(b"deb") | is(b"inf") | is(b"war");
        *start = u8::from(is_minor | is(b"err") | is(b"cri") | is(b"fat"));
    }
    starts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lines_own_field_is_found_whatever_its_other_values_say() {
        use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
        use serde_json::json;

        let noise =
            [" level=debug ", r#""level":"debug""#, "\\", "\"", "{", "}", "[", "é", " info "];
        let rng = &mut StdRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let (name, level) = (FIELDS.choose(rng).unwrap(), ["WRN", "warn"].choose(rng).unwrap());
            let (mut in_json, mut in_logfmt) = (Vec::new(), Vec::new());
            for number in 0..rng.random_range(0..4) {
                let count = rng.random_range(0..6);
                let text: String = (0..count).map(|_| *noise.choose(rng).unwrap()).collect();
                let inner = json!({"level": "debug", "text": text});
                let values = [json!(text), json!("level"), json!([inner, "level"]), inner];
                in_json.push(format!(r#""k{number}" : {}"#, values.choose(rng).unwrap()));
                let values = [json!(text).to_string(), "/a?level=debug".into(), String::new()];
                in_logfmt.push(format!("k{number}={}", values.choose(rng).unwrap()));
            }
            let at = rng.random_range(0..=in_json.len());
            in_json.insert(at, format!(r#""{name}": "{level}""#));
            let quote = if rng.random() { "\"" } else { "" };
            in_logfmt.insert(at, format!("{name}={quote}{level}{quote}"));
            for line in [format!("{{{}}}", in_json.join(",")), in_logfmt.join(" ")] {
                assert_eq!(of_line(&line), "warn", "{line}");
            }
        }
    }

    #[test]
    fn a_field_beats_a_word_and_a_part_of_a_word_is_no_level() {
        for (line, level) in [
            (r#"{"msg":"error budget ok","level":"INFO"}"#, "info"),
            (r#"msg="an error" lvl="wrn""#, "warn"),
            ("2027-01-01 [ERROR] then info", "error"),
            (r#"msg="cannot set level=debug on db" level=error"#, "error"),
            (r#"said "set level=debug now" level=error"#, "error"),
            (r#"a 5" disk has lvl=debug LEVEL=err"#, "error"),
            (r#"{"msg":"debug","log":{"level":"error"}}"#, "error"),
            (r#"{"msg":"debug","log.level":"error","text":"cut sho"#, "error"),
            (r#"stdout F {"msg":"error budget ok","level":"info"}"#, "info"),
            (r#"ERROR bad reply {"level":"debug"}"#, "error"),
            (r#"{"level":"notice","msg":"no error found"}"#, "info"),
            (r#"{"level":30,"msg":"recovered after error"}"#, "unknown"),
            (r#"msg="no error found" level=audit"#, "unknown"),
            ("ERROR cannot compress at level=9", "error"),
            ("Warning: disk", "warn"),
            ("GET /terror/information 200", "unknown"),
        ] {
            assert_eq!(of_line(line), level, "{line}");
        }
    }
}
