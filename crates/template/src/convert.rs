//! Numbers, durations, sizes and quoted strings, read as Loki's Go libraries read them.
//!
//! The messages follow Go's too, because they reach users as `__error_details__`.

use serde::{Deserialize, Serialize};
use treering_core::literal::quoted;
use treering_core::re2::{self, Regex};
use treering_eval::times::GO_DURATION;

pub const SECOND: i64 = 1_000_000_000;

/// How a label's text becomes a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unit {
    Number,
    /// In seconds.
    Duration,
    Bytes,
}

impl Unit {
    pub fn read(self, text: &str) -> Result<f64, String> {
        match self {
            Self::Number => float(text),
            Self::Duration => duration(text).map(seconds),
            Self::Bytes => bytes(text).map(|bytes| bytes as f64),
        }
    }
}

pub fn seconds(nanos: i64) -> f64 {
    (nanos / SECOND) as f64 + (nanos % SECOND) as f64 / 1e9
}

pub fn float(text: &str) -> Result<f64, String> {
    let failure = |cause| format!("strconv.ParseFloat: parsing {text:?}: {cause}");
    let parse = |text: &str| {
        text.parse::<f64>().ok().or_else(|| hexf_parse::parse_hexf64(text, false).ok())
    };
    match parse(text).or_else(|| parse(&without_separators(text, 10)?)) {
        Some(value) if value.is_infinite() && text.ends_with(|c: char| c.is_ascii_digit()) => {
            Err(failure("value out of range"))
        }
        Some(value) => Ok(value),
        None => Err(failure("invalid syntax")),
    }
}

/// An integer as Go writes one, so `0x10` is 16 and `010` is 8.
pub fn integer(text: &str) -> Option<i64> {
    let (sign, digits) = text.split_at(usize::from(text.starts_with(['-', '+'])));
    let (radix, prefix) = match digits.as_bytes() {
        [b'0', b'x' | b'X', ..] => (16, 2),
        [b'0', b'o' | b'O', ..] => (8, 2),
        [b'0', b'b' | b'B', ..] => (2, 2),
        [b'0', _, ..] => (8, 1),
        [b'1'..=b'9', ..] | [b'0'] => (10, 0),
        _ => return None,
    };
    // An underscore may follow a prefix as it may a digit.
    let digits = Some(&digits[prefix..]).filter(|digits| !digits.is_empty())?;
    i64::from_str_radix(&without_separators(&format!("{sign}0{digits}"), radix)?, radix).ok()
}

/// A number without its underscores, each of which must stand between two digits.
fn without_separators(text: &str, radix: u32) -> Option<String> {
    let is_digit = |character: char| character.is_digit(radix);
    let is_sound = |(at, _)| text[..at].ends_with(is_digit) && text[at + 1..].starts_with(is_digit);
    text.match_indices('_').all(is_sound).then(|| text.replace('_', ""))
}

/// A label's duration, such as `1h2.5m`, in nanoseconds. Unlike a query's, it has no days.
pub fn duration(text: &str) -> Result<i64, String> {
    (GO_DURATION.parse)(text).ok_or_else(|| {
        let numeric = |c: char| c.is_ascii_digit() || c == '.';
        let body = text.strip_prefix(['-', '+']).unwrap_or(text);
        let known = |unit: &&str| matches!(*unit, "" | "ns" | "us" | "µs" | "ms" | "s" | "m" | "h");
        match body.split(numeric).find(|unit| !known(unit)) {
            Some(unit) if body.starts_with(numeric) => {
                format!("time: unknown unit {unit:?} in duration {text:?}")
            }
            None if body.ends_with(numeric) => format!("time: missing unit in duration {text:?}"),
            _ => format!("time: invalid duration {text:?}"),
        }
    })
}

/// Go's expression, with the failure as text for the parser to place.
pub fn regex(pattern: &str) -> Result<Regex, String> {
    re2::compile(pattern).map_err(|error| error.to_string())
}

/// A size such as `1.5 MiB` or `1,024kb`.
pub fn bytes(text: &str) -> Result<u64, String> {
    let digits = text.find(|c: char| !c.is_ascii_digit() && c != '.' && c != ',');
    let (number, unit) = text.split_at(digits.unwrap_or(text.len()));
    let number =
        if number.contains(',') { float(&number.replace(',', ""))? } else { float(number)? };
    let unit = unit.trim();
    let power = |letter: &u8| {
        let index = b"kmgtpe".iter().position(|known| known.eq_ignore_ascii_case(letter))?;
        Some(index as i32 + 1)
    };
    let scale = match unit.strip_suffix(['b', 'B']).unwrap_or(unit).as_bytes() {
        [] => Some(1.0),
        [letter] => power(letter).map(|power| 1000f64.powi(power)),
        [letter, b'i' | b'I'] => power(letter).map(|power| 1024f64.powi(power)),
        _ => None,
    };
    match scale.map(|scale| number * scale) {
        Some(size) if size < u64::MAX as f64 => Ok(size as u64),
        Some(_) => Err(format!("too large: {text}")),
        None => Err(format!("unhandled size name: {}", unit.to_lowercase())),
    }
}

/// The value of a Go string literal, given with its quotes.
pub fn unquote(literal: &str) -> Option<String> {
    String::from_utf8(quoted(literal).ok()?.0).ok()
}

/// A string as a literal that [`unquote`] reads back.
pub fn quote(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn units_read_as_in_go() {
        assert_eq!(duration("-1h2.5m"), Ok(-3750 * SECOND));
        assert_eq!(duration("5"), Err(r#"time: missing unit in duration "5""#.into()));
        assert!(duration("1d").is_err() && duration("9999999h").is_err() && duration("").is_err());
        assert_eq!(bytes("1,024.5 kib"), Ok(1_049_088));
        assert!(float("0x1A").is_err() && float("1e999").is_err());
        assert_eq!(unquote(r#""\x1b\u00e9\n\101""#).as_deref(), Some("\x1bé\nA"));
        assert_eq!(unquote(r#""\d""#), None);
    }
}
