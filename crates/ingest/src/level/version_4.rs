//! The level that nodes gave a line from 0.5.0 until cluster version 5. None of this may change.

use super::{
    LABEL, LineRules, UNKNOWN, first_of,
    format_2::{FIELDS, known, lone_word},
    names::{letters, of_severity_number},
};
use crate::label_set::LabelSet;

const RULES: LineRules = LineRules {
    fields: &FIELDS,
    json_only_fields: &[],
    heeds_pino: false,
    of_logfmt_value: of_field,
    of_json_value: of_field,
    of_text: lone_word,
};

/// Like [`super::detect`]. `of_stream` is from [`super::format_2::of_labels`].
pub(crate) fn detect<'a>(
    of_stream: Option<&'a str>,
    metadata: &'a LabelSet,
    line: &str,
) -> Option<&'a str> {
    if first_of(metadata, &[LABEL]).is_some() {
        return None;
    }
    let given = || first_of(metadata, &FIELDS).map(|given| known(given).unwrap_or(given));
    let number = || first_of(metadata, &["severity_number"]);
    let numbered = || Some(of_severity_number(number()?).unwrap_or(UNKNOWN));
    Some(of_stream.or_else(given).or_else(numbered).unwrap_or_else(|| RULES.level_of(line)))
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
    let other = || OTHERS.iter().find(|(spelling, _)| spelling.eq_ignore_ascii_case(name));
    known(name).or_else(|| other().map(|&(_, level)| level))
}
