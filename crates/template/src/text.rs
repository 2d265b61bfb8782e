//! The template functions that cut, pad, replace and encode text.

use base64::{Engine, engine::general_purpose};
use itertools::Itertools;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use treering_core::re2;

use super::{Outcome, functions::Call, print::print, value::Value};

const QUERY_ESCAPES: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~').remove(b' ');

/// Go changes the case of each character alone, and into one character.
fn capital(character: char) -> char {
    character.to_uppercase().exactly_one().unwrap_or(character)
}

pub fn upper<'a>(call: &Call<'_, 'a>) -> Outcome<Value<'a>> {
    call.keep(&call.text(0)?.chars().map(capital).collect::<String>())
}

pub fn lower<'a>(call: &Call<'_, 'a>) -> Outcome<Value<'a>> {
    let small = call.text(0)?.chars().filter_map(|character| character.to_lowercase().next());
    call.keep(&small.collect::<String>())
}

pub fn title<'a>(call: &Call<'_, 'a>) -> Outcome<Value<'a>> {
    let mut out = String::new();
    let mut in_word = false;
    for character in call.text(0)?.chars() {
        out.push(if in_word { character } else { capital(character) });
        in_word = match character.is_ascii() {
            true => character.is_alphanumeric() || character == '_',
            false => !character.is_whitespace(),
        };
    }
    call.keep(&out)
}

/// The bytes from `start` to `end`, without any character that a bound falls inside.
fn cut(text: &str, start: i64, end: i64) -> Value<'_> {
    let start = text.ceil_char_boundary(start.clamp(0, text.len() as i64) as usize);
    Value::Text(&text[start..text.floor_char_boundary(end.max(0) as usize).max(start)])
}

/// A negative count keeps the end.
pub fn truncate<'a>(call: &Call<'_, 'a>) -> Outcome<Value<'a>> {
    let count = call.int(0)?;
    let text = call.text(1)?;
    let length = text.len() as i64;
    Ok(if count < 0 { cut(text, length + count, length) } else { cut(text, 0, count) })
}

pub fn substring<'a>(call: &Call<'_, 'a>) -> Outcome<Value<'a>> {
    let end = call.int(1)?;
    Ok(cut(call.text(2)?, call.int(0)?, if end < 0 { i64::MAX } else { end }))
}

pub fn without_prefix<'a>(text: &'a str, prefix: &str) -> Outcome<Value<'a>> {
    Ok(Value::Text(text.strip_prefix(prefix).unwrap_or(text)))
}

pub fn without_suffix<'a>(text: &'a str, suffix: &str) -> Outcome<Value<'a>> {
    Ok(Value::Text(text.strip_suffix(suffix).unwrap_or(text)))
}

pub fn indent<'a>(call: &Call<'_, 'a>, lead: &str) -> Outcome<Value<'a>> {
    let margin = call.repeated(" ", call.int(0)?)?;
    let text = call.text(1)?;
    call.record.room_for(margin.len() * text.matches('\n').count())?;
    call.keep(&format!("{lead}{margin}{}", text.replace('\n', &format!("\n{margin}"))))
}

/// Pads or cuts to a number of characters.
pub fn align<'a>(call: &Call<'_, 'a>, left: bool) -> Outcome<Value<'a>> {
    let width = call.int(0)?;
    let text = call.text(1)?;
    if width < 0 {
        return Ok(Value::Text(text));
    }
    let spare = width - text.chars().count() as i64;
    let padding = call.repeated(" ", spare.max(0))?;
    let skipped = if left { 0 } else { (-spare).max(0) };
    let kept: String = text.chars().skip(skipped as usize).take(width as usize).collect();
    call.keep(&if left { kept + &padding } else { padding + &kept })
}

/// `order` gives the arguments that hold the text, the old part and the new. A negative `limit`
/// replaces all.
pub fn replace<'a>(call: &Call<'_, 'a>, order: [usize; 3], limit: i64) -> Outcome<Value<'a>> {
    let text = call.text(order[0])?;
    let old = call.text(order[1])?;
    let new = call.text(order[2])?;
    let count = text.matches(old).take(limit as usize).count();
    call.record.room_for(count.saturating_mul(new.len()))?;
    call.keep(&text.replacen(old, new, count))
}

pub fn count_matches<'a>(call: &Call<'_, 'a>) -> Outcome<Value<'a>> {
    let (regex, text) = call.search()?;
    let mut count = 0;
    for _ in regex.captures_iter(text) {
        // Each search may read all the rest of the text.
        call.record.work.check_time()?;
        count += 1;
    }
    Ok(Value::Int(count))
}

pub fn replace_matches<'a>(call: &Call<'_, 'a>, expands: bool) -> Outcome<Value<'a>> {
    let (regex, text) = call.search()?;
    let new = call.text(2)?;
    let references = new.matches('$').count();
    let mut out = String::new();
    let mut copied = 0;
    for captures in regex.captures_iter(text) {
        let whole = captures.get_match().expect("it matched");
        call.record.work.check_time()?;
        call.record.room_for(out.len() + references * whole.len())?;
        out.push_str(&text[copied..whole.start()]);
        if expands {
            re2::expand(new, &captures, text, &mut out)
        } else {
            out.push_str(new)
        }
        copied = whole.end();
    }
    call.keep(&(out + &text[copied..]))
}

pub fn to_base64<'a>(call: &Call<'_, 'a>) -> Outcome<Value<'a>> {
    call.keep(&general_purpose::STANDARD.encode(call.text(0)?))
}

/// As in Loki, the result for a wrong input is the complaint.
pub fn from_base64<'a>(call: &Call<'_, 'a>) -> Outcome<Value<'a>> {
    match general_purpose::STANDARD_NO_PAD.decode(call.text(0)?.trim_end_matches('=')) {
        Ok(bytes) => call.keep(&String::from_utf8_lossy(&bytes)),
        Err(_) => Ok(Value::Text("illegal base64 data")),
    }
}

pub fn url_encode<'a>(call: &Call<'_, 'a>) -> Outcome<Value<'a>> {
    call.keep(&query_escaped(call.text(0)?))
}

pub fn query_escaped(text: &str) -> String {
    utf8_percent_encode(text, QUERY_ESCAPES).to_string().replace(' ', "+")
}

pub fn html<'a>(call: &Call<'_, 'a>) -> Outcome<Value<'a>> {
    let mut out = String::new();
    for character in print(call, false)?.chars() {
        match character {
            '\0' => out.push('\u{fffd}'),
            '"' => out.push_str("&#34;"),
            '\'' => out.push_str("&#39;"),
            '&' => out.push_str("&amp;"),
            '<' => out.push_str("&lt;"),
            '>' => out.push_str("&gt;"),
            other => out.push(other),
        }
    }
    call.keep(&out)
}

pub fn url_decode<'a>(call: &Call<'_, 'a>) -> Outcome<Value<'a>> {
    call.keep(&percent_decode_str(&call.text(0)?.replace('+', " ")).decode_utf8_lossy())
}
