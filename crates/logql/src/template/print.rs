//! `print`, `println` and `printf`, with Go's verbs.

use treering_eval::text::general;

use super::{Outcome, functions::Call, value::Value};
use crate::convert;

const MAX_PRECISION: usize = 1000;

pub fn print<'a>(call: &Call<'_, 'a>, as_line: bool) -> Outcome<Value<'a>> {
    let is_text = |value: &Value<'_>| matches!(value, Value::Text(_));
    let mut out = String::new();
    for (index, value) in call.arguments.iter().enumerate() {
        if index > 0 && (as_line || !is_text(value) && !is_text(&call.arguments[index - 1])) {
            out.push(' ');
        }
        out.push_str(&value.to_string());
        call.record.room_for(out.len())?;
    }
    out.extend(as_line.then_some('\n'));
    call.keep(&out)
}

pub fn printf<'a>(call: &Call<'_, 'a>) -> Outcome<Value<'a>> {
    let (mut rest, mut values) = (call.text(0)?, call.arguments[1..].iter());
    let mut out = String::new();
    while let Some((plain, directive)) = rest.split_once('%') {
        out.push_str(plain);
        rest = directive;
        let flags = take(&mut rest, |c| "+-# 0".contains(c));
        let width: i64 = take(&mut rest, |c| c.is_ascii_digit()).parse().unwrap_or(0);
        let precision = rest.strip_prefix('.').map(|digits| {
            rest = digits;
            take(&mut rest, |c| c.is_ascii_digit()).parse().unwrap_or(0).min(MAX_PRECISION)
        });
        let mut characters = rest.chars();
        let verb = characters.next();
        rest = characters.as_str();
        let text = match verb {
            None => "%!(NOVERB)".into(),
            Some('%') => "%".into(),
            Some(verb) => match values.next() {
                Some(&value) => formatted(value, verb, flags, precision)
                    .unwrap_or_else(|| format!("%!{verb}({}={value})", value.kind())),
                None => format!("%!{verb}(MISSING)"),
            },
        };
        let spare = (width - text.chars().count() as i64).max(0);
        if flags.contains('-') {
            out.extend([text, call.repeated(" ", spare)?]);
        } else if flags.contains('0') {
            let (sign, digits) = text.split_at(usize::from(text.starts_with(['-', '+'])));
            out.extend([sign, &call.repeated("0", spare)?, digits]);
        } else {
            out.extend([call.repeated(" ", spare)?, text]);
        }
        call.record.room_for(out.len())?;
    }
    call.keep(&(out + rest))
}

fn take<'t>(rest: &mut &'t str, test: impl Fn(char) -> bool) -> &'t str {
    let taken;
    (taken, *rest) = rest.split_at(rest.find(|c| !test(c)).unwrap_or(rest.len()));
    taken
}

/// `None` if the verb does not suit the value.
fn formatted(
    value: Value<'_>,
    verb: char,
    flags: &str,
    precision: Option<usize>,
) -> Option<String> {
    let digits = precision.unwrap_or(6);
    let clipped =
        |text: &str| text.chars().take(precision.unwrap_or(usize::MAX)).collect::<String>();
    let text = match (value, verb) {
        (Value::Text(text), 's' | 'v') => clipped(text),
        (Value::Text(text), 'q') => convert::quote(&clipped(text)),
        (Value::Text(text), 'x' | 'X') => text.bytes().map(|byte| format!("{byte:02x}")).collect(),
        (Value::Int(number), 'd') => format!("{number:0least$}", least = precision.unwrap_or(0)),
        (Value::Int(number), 'x' | 'X') => format!("{number:x}"),
        (Value::Int(number), 'o') => format!("{number:o}"),
        (Value::Int(number), 'b') => format!("{number:b}"),
        (Value::Int(number), 'c') => char::from_u32(u32::try_from(number).ok()?)?.into(),
        (Value::Float(number), 'f' | 'F') if number.is_finite() => format!("{number:.digits$}"),
        (Value::Float(number), 'e' | 'E') => padded_exponent(&format!("{number:.digits$e}")),
        (Value::Float(number), 'g' | 'G' | 'v' | 'f' | 'F') => significant(number, precision),
        (Value::Bool(_), 't') | (_, 'v') => value.to_string(),
        (Value::Time(_) | Value::List(_) | Value::Map(_), 's') => value.to_string(),
        (_, 'T') => value.kind().into(),
        _ => return None,
    };
    let text = if matches!(verb, 'X' | 'E' | 'G') { text.to_uppercase() } else { text };
    let unsigned =
        matches!(value, Value::Int(_) | Value::Float(_)) && !text.starts_with(['-', '+']);
    Some(if unsigned && flags.contains('+') { format!("+{text}") } else { text })
}

/// Go's `%g`.
fn significant(number: f64, precision: Option<usize>) -> String {
    let rounded = precision.map(|digits| format!("{number:.*e}", digits.saturating_sub(1)));
    general(rounded.and_then(|text| text.parse().ok()).unwrap_or(number))
}

/// Turns `1e6` into `1e+06`.
fn padded_exponent(scientific: &str) -> String {
    match scientific.split_once('e').map(|(digits, exponent)| (digits, exponent.parse::<i32>())) {
        Some((digits, Ok(exponent))) => format!("{digits}e{exponent:+03}"),
        _ => scientific.into(),
    }
}
