//! Reads the level field of a line in JSON or logfmt.
//!
//! Lines are often cut short or only partly structured, so both readers keep what comes before a
//! fault. They stop at the field, which mostly comes early.

use super::{names::of_pino_number, words::is_space};

/// Elastic's name for the field.
const DOTTED: &str = "log.level";

/// The place after the string that opens at `open`.
#[inline]
fn string_end(text: &[u8], open: usize) -> Option<usize> {
    let mut at = open + 1;
    loop {
        at += memchr::memchr2(b'"', b'\\', text.get(at..)?)?;
        if text[at] == b'"' {
            return Some(at + 1);
        }
        at += 2;
    }
}

/// The first field with one of these names in the object that the line begins with, or else of an object directly in it.
/// A number counts only if none is text, unless it `heeds_pino` and that is pino's.
#[inline]
pub(super) fn in_json<'a>(line: &'a str, names: [&[&str]; 2], heeds_pino: bool) -> Option<&'a str> {
    let text = line.as_bytes();
    let mut at = 0;
    let mut objects = 0;
    let mut arrays = 0;
    let mut nested = None;
    let mut number = None;
    while let Some(&byte) = text.get(at) {
        match byte {
            b'"' => {
                let Some(end) = string_end(text, at) else { break };
                let name = &line[at + 1..end - 1];
                let rest = line[end..].trim_ascii_start();
                if let Some(value) = rest.strip_prefix(':')
                    && (names.iter().any(|list| list.contains(&name)) || name == DOTTED)
                {
                    let value = value.trim_ascii_start();
                    match (objects, arrays, value.strip_prefix('"')) {
                        (1, 0, Some(text)) => return Some(text),
                        (2, 0, Some(text)) => nested = nested.or(Some(text)),
                        (1, 0, None)
                            if heeds_pino && name == "level" && of_pino_number(value).is_some() =>
                        {
                            return Some(value);
                        }
                        (1, 0, None) if value.starts_with(|c: char| c.is_ascii_digit()) => {
                            number = Some(value);
                        }
                        _ => {}
                    }
                }
                at = end - 1;
            }
            b'{' => objects += 1,
            b'}' if objects <= 1 => break,
            b'}' => objects -= 1,
            b'[' => arrays += 1,
            b']' => arrays -= 1,
            _ => {}
        }
        at += 1;
    }
    nested.or(number)
}

/// The field whose name, in any case, comes first among these.
#[inline]
pub(super) fn in_logfmt<'a>(line: &'a str, names: &[&str]) -> Option<&'a str> {
    let text = line.as_bytes();
    let mut at = 0;
    let mut best = None;
    // Every name has a `v`, so no field begins after the last one.
    let last = memchr::memrchr2(b'v', b'V', text)?;
    while at <= last
        && let Some(mark) = memchr::memchr2(b'=', b'"', &text[at..]).map(|mark| at + mark)
    {
        let word = text[at..mark].iter().rposition(|&byte| is_space(byte));
        let name = &line[word.map_or(at, |space| at + space + 1)..mark];
        if text[mark] == b'"' {
            at = name.is_empty().then(|| string_end(text, mark)).flatten().unwrap_or(mark + 1);
            continue;
        }
        let value = &line[mark + 1..];
        if let Some(rank) =
            names.iter().chain([&DOTTED]).position(|known| known.eq_ignore_ascii_case(name))
            && best.is_none_or(|(known, _)| rank < known)
        {
            best = Some((rank, value.trim_start_matches('"')));
            if rank == 0 {
                break;
            }
        }
        let quoted = value.starts_with('"').then(|| string_end(text, mark + 1)).flatten();
        at = quoted
            .unwrap_or_else(|| mark + 1 + value.bytes().take_while(|&b| !is_space(b)).count());
    }
    best.map(|(_, value)| value)
}
