//! Finds a log line's `detected_level`, on which Grafana's log volume and colours rely.
//!
//! The result is part of a line's identity, so a retry must get the same one in every release.

use std::sync::LazyLock;

use regex::Regex;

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

/// A JSON or logfmt level field, up to the start of its value.
static FIELD: LazyLock<Regex> = LazyLock::new(|| {
    let names = FIELDS.join("|");
    let pattern = format!(r#"(?-u)"(?:log\.level|{names})"\s*:\s*"|(?:^|\s)(?:{names})="?"#);
    Regex::new(&pattern).expect("the pattern is valid")
});

/// A level that stands as a word of its own.
static WORD: LazyLock<Regex> = LazyLock::new(|| {
    let words = "trace|debug|fatal|critical|error|err|warning|warn|info";
    let pattern = format!(r#"(?i-u)(?:^|[\s\[({{"'=|])(?:{words})(?:$|[\s\[\](){{}}:,!"'=|])"#);
    Regex::new(&pattern).expect("the pattern is valid")
});

/// The usual spelling of a level, if it is a known one.
pub(crate) fn known(level: &str) -> Option<&'static str> {
    let spelt = |spellings: &[&str]| spellings.iter().any(|s| s.eq_ignore_ascii_case(level));
    SPELLINGS.iter().find(|(_, spellings)| spelt(spellings)).map(|(name, _)| *name)
}

pub(crate) fn of_severity_number(number: &str) -> &'static str {
    const BANDS_OF_FOUR: [&str; 6] = ["trace", "debug", "info", "warn", "error", "fatal"];
    let band = number.parse::<usize>().ok().and_then(|n| BANDS_OF_FOUR.get(n.checked_sub(1)? / 4));
    band.unwrap_or(&UNKNOWN)
}

pub(crate) fn of_line(line: &str) -> &'static str {
    let first_word =
        |text: &str| text.split(|c: char| !c.is_ascii_alphabetic()).next().and_then(known);
    let in_field =
        FIELD.shortest_match(line).and_then(|end| first_word(line[end..].trim_start_matches('"')));
    let in_text =
        || known(WORD.find(line)?.as_str().trim_matches(|c: char| !c.is_ascii_alphabetic()));
    in_field.or_else(in_text).unwrap_or(UNKNOWN)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_field_beats_a_word_and_a_part_of_a_word_is_no_level() {
        for (line, level) in [
            (r#"{"msg":"error budget ok","level":"INFO"}"#, "info"),
            (r#"msg="an error" lvl="wrn""#, "warn"),
            ("2027-01-01 [ERROR] then info", "error"),
            ("Warning: disk", "warn"),
            ("GET /terror/information 200", "unknown"),
        ] {
            assert_eq!(of_line(line), level, "{line}");
        }
    }
}
