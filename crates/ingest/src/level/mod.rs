//! Finds a log line's `detected_level`, on which Grafana's log volume and colours rely.
//!
//! Every copy of a line must get the same level: a filter skips the blocks that lack a level, and so
//! would not see that a later copy is a repeat. The rules may therefore change only by record time,
//! and [`format_2`], [`version_4`] and [`VERSION_5`] keep the earlier ones.

mod fields;
pub(crate) mod format_2;
mod names;
pub(crate) mod version_4;
mod words;

use treering_logs::without_escape_codes;

use crate::label_set::LabelSet;

pub(crate) const LABEL: &str = "detected_level";
const UNKNOWN: &str = "unknown";

/// The labels and fields that hold a level, best first.
const FIELDS: [&str; 18] = [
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
    "log_level",
    "loglevel",
    "LogLevel",
    "levelname",
    "level_name",
];

/// The level that a stream's labels give.
#[derive(Default)]
pub(crate) struct OfStream {
    pub current: Option<String>,
    pub before_version_5: Option<String>,
}

impl OfStream {
    /// The labels have been packed.
    pub fn new(labels: &LabelSet) -> Self {
        Self {
            current: of_labels(labels).map(str::to_owned),
            before_version_5: format_2::of_labels(labels).map(str::to_owned),
        }
    }
}

/// The first known level among some packed labels, or else the first that they give.
pub(crate) fn of_labels(labels: &LabelSet) -> Option<&str> {
    let first = first_of(labels, &FIELDS)?;
    let mut all = FIELDS.iter().filter_map(|name| first_of(labels, &[name]));
    of_label(first).or_else(|| all.find_map(of_label)).or(Some(first))
}

fn first_of<'a>(labels: &'a LabelSet, names: &[&str]) -> Option<&'a str> {
    match labels.has_clash() {
        true => names.iter().find_map(|name| labels.packed().get(name)),
        false => labels.first_of(names),
    }
}

fn of_label(value: &str) -> Option<&'static str> {
    let plain = without_escape_codes(value);
    let value = plain.trim_ascii();
    let offset = &value[names::letters(value).len()..];
    let is_whole = offset.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'+' | b'-'));
    names::of_field(value).or_else(|| names::of_pino_number(value)).filter(|_| is_whole)
}

/// The level to add to a line, unless its sender gave one. `of_stream` is from [`of_labels`], and
/// `metadata` has been packed.
#[inline]
pub(crate) fn detect<'a>(
    rules: &LineRules,
    of_stream: Option<&'a str>,
    metadata: &'a LabelSet,
    line: &str,
) -> Option<&'a str> {
    let of_line = || rules.level_of(&without_escape_codes(line));
    if metadata.len() == 0 {
        return Some(of_stream.unwrap_or_else(of_line));
    } else if first_of(metadata, &[LABEL]).is_some() {
        return None;
    }
    let given = [of_stream, of_labels(metadata)].into_iter().flatten();
    let known = given.clone().find_map(names::of_name);
    let numbered = || names::of_severity_number(first_of(metadata, &["severity_number"])?);
    Some(known.or_else(numbered).or(given.into_iter().next()).unwrap_or_else(of_line))
}

/// How a level is found in a line itself.
pub(crate) struct LineRules {
    fields: &'static [&'static str],
    json_only_fields: &'static [&'static str],
    /// Whether pino's `level` counts like a field of text, and so before those of the objects that are logged.
    heeds_pino: bool,
    of_logfmt_value: fn(&str) -> Option<&'static str>,
    of_json_value: fn(&str) -> Option<&'static str>,
    of_text: fn(&str) -> Option<&'static str>,
}

impl LineRules {
    /// A field of the line, or else the first word that is a level.
    #[inline]
    fn level_of(&self, line: &str) -> &'static str {
        let in_json =
            |text| fields::in_json(text, [self.fields, self.json_only_fields], self.heeds_pino);
        // What comes before the fields, such as a container runtime's prefix, may name a level too.
        let prefix =
            |mark| (self.of_text)(&line[..memchr::memchr(mark, line.as_bytes()).unwrap_or(0)]);
        let found = if line.trim_ascii_start().starts_with('{') {
            in_json(line).map(self.of_json_value)
        } else if let Some(value) = fields::in_logfmt(line, self.fields) {
            Some((self.of_logfmt_value)(value).or_else(|| prefix(b'=')))
        } else {
            let json = memchr::memchr(b'{', line.as_bytes()).map(|open| &line[open..]);
            json.and_then(in_json).map(|value| prefix(b'{').or((self.of_json_value)(value)))
        };
        found.unwrap_or_else(|| (self.of_text)(line)).unwrap_or(UNKNOWN)
    }
}

pub(crate) const RULES: LineRules = LineRules {
    fields: &FIELDS,
    // HashiCorp's name and Serilog's.
    json_only_fields: &["@level", "@l"],
    heeds_pino: true,
    of_logfmt_value: names::of_field,
    of_json_value,
    of_text: words::first_level,
};

/// Until cluster version 6.
pub(crate) const VERSION_5: LineRules = LineRules { heeds_pino: false, ..RULES };

fn of_json_value(mut rest: &str) -> Option<&'static str> {
    // Winston colours the level before it writes the JSON.
    while let Some((_, after)) = rest.strip_prefix(r"\u001b[").and_then(|code| code.split_once('m'))
    {
        rest = after;
    }
    names::of_field(rest).or_else(|| names::of_pino_number(rest))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of_line(line: &str) -> &'static str {
        RULES.level_of(line)
    }

    #[test]
    fn a_lines_own_field_is_found_whatever_its_other_values_say() {
        use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
        use serde_json::json;

        let noise =
            [" level=debug ", r#""level":"debug""#, "\\", "\"", "{", "}", "[", "é", " info "];
        let rng = &mut StdRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let name = FIELDS.choose(rng).unwrap();
            let level = ["WRN", "warn"].choose(rng).unwrap();
            let mut in_json = Vec::new();
            let mut in_logfmt = Vec::new();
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
            (r#"{"level":30,"msg":"recovered after error"}"#, "info"),
            (r#"{"level":3,"msg":"recovered after error"}"#, "unknown"),
            (r#"msg="no error found" level=audit"#, "unknown"),
            ("ERROR cannot compress at level=9", "error"),
            ("Warning: disk", "warn"),
            ("GET /terror/information 200", "unknown"),
        ] {
            assert_eq!(of_line(line), level, "{line}");
        }
    }
}
