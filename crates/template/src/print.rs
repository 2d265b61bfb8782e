//! `print`, `println` and `printf`, with Go's verbs.

use std::{fmt::Write, sync::LazyLock};

use itertools::Itertools;
use regex::Regex;
use treering_eval::text::general;

use super::{Outcome, functions::Call, value::Value};

const MAX_PRECISION: usize = 1000;
/// Go's.
const MAX_WIDTH: u64 = 1_000_000;

pub fn print<'a>(call: &Call<'_, 'a>, as_line: bool) -> Outcome<&'a str> {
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
    Ok(call.record.arena.alloc_str(&out))
}

pub fn printf<'a>(call: &Call<'_, 'a>) -> Outcome<Value<'a>> {
    let rest = call.text(0)?;
    let values = &call.arguments[1..];
    let mut printer =
        Printer { call, rest, values, next: 0, is_indexed: false, out: String::new() };
    while let Some((plain, directive)) = printer.rest.split_once('%') {
        printer.out.push_str(plain);
        printer.rest = directive;
        printer.directive()?;
    }
    printer.out.push_str(printer.rest);
    if !printer.is_indexed && printer.next < values.len() {
        for (place, &value) in values[printer.next..].iter().enumerate() {
            printer.out.push_str(if place == 0 { "%!(EXTRA " } else { ", " });
            printer.typed(value, Style::default())?;
        }
        printer.out.push(')');
    }
    call.keep(&printer.out)
}

struct Printer<'c, 'r, 'a> {
    call: &'c Call<'r, 'a>,
    /// What is left of the format.
    rest: &'a str,
    values: &'a [Value<'a>],
    next: usize,
    /// Once a directive has chosen its value, unused ones are no fault.
    is_indexed: bool,
    out: String,
}

#[derive(Clone, Copy, Default)]
struct Style<'a> {
    flags: &'a str,
    pads_right: bool,
    width: usize,
    precision: Option<usize>,
}

impl<'a> Printer<'_, '_, 'a> {
    fn directive(&mut self) -> Outcome<()> {
        let flags = self.take(|c| "+-# 0".contains(c));
        let mut style = Style { flags, pads_right: flags.contains('-'), ..Style::default() };
        let mut is_sound = self.index();
        let width = self.number("%!(BADWIDTH)").unwrap_or(0);
        style.width = width.unsigned_abs() as usize;
        style.pads_right |= width < 0;
        if self.eat(".") {
            is_sound &= self.index();
            style.precision =
                self.number("%!(BADPREC)").and_then(|precision| precision.try_into().ok());
        }
        is_sound &= self.index();
        let mut characters = self.rest.chars();
        let verb = characters.next();
        self.rest = characters.as_str();
        match (verb, self.values.get(self.next)) {
            (None, _) => self.out.push_str("%!(NOVERB)"),
            (Some('%'), _) => self.out.push('%'),
            (Some(verb), _) if !is_sound => self.out += &format!("%!{verb}(BADINDEX)"),
            (Some(verb), None) => self.out += &format!("%!{verb}(MISSING)"),
            (Some(verb), Some(&value)) => {
                self.next += 1;
                self.value(value, verb, style)?;
            }
        }
        Ok(self.call.record.room_for(self.out.len())?)
    }

    /// Reads `[n]` if it is there, and says whether it names a value.
    fn index(&mut self) -> bool {
        if !self.eat("[") {
            return true;
        }
        self.is_indexed = true;
        let number = self.take(|c| !matches!(c, ']' | '%')).parse::<usize>().ok();
        let number = number.filter(|number| (1..=self.values.len()).contains(number));
        self.eat("]") && number.inspect(|number| self.next = number - 1).is_some()
    }

    /// A width or precision, which `*` takes from the values.
    fn number(&mut self, complaint: &str) -> Option<i64> {
        let number = if self.eat("*") {
            let value = self.values.get(self.next);
            self.next += usize::from(value.is_some());
            if let Some(&Value::Int(number)) = value { Some(number) } else { None }
        } else {
            match self.take(|c| c.is_ascii_digit()) {
                "" => Some(0),
                digits => digits.parse().ok(),
            }
        };
        let number = number.filter(|number| number.unsigned_abs() <= MAX_WIDTH);
        self.out.extend(number.is_none().then_some(complaint));
        number
    }

    fn eat(&mut self, prefix: &str) -> bool {
        self.rest.strip_prefix(prefix).map(|rest| self.rest = rest).is_some()
    }

    fn take(&mut self, test: impl Fn(char) -> bool) -> &'a str {
        let taken;
        (taken, self.rest) =
            self.rest.split_at(self.rest.find(|c| !test(c)).unwrap_or(self.rest.len()));
        taken
    }

    /// A verb applies to each member of a list or map.
    fn value(&mut self, value: Value<'_>, verb: char, style: Style<'_>) -> Outcome<()> {
        self.call.record.room_for(self.out.len())?;
        self.call.record.work.check_time()?;
        match value {
            _ if verb == 'T' => self.pad(value.kind(), style, true),
            Value::List(items) => {
                self.out.push('[');
                for (place, &item) in items.iter().enumerate() {
                    self.out.extend((place > 0).then_some(' '));
                    self.value(item, verb, style)?;
                }
                self.out.push(']');
            }
            Value::Map(fields) => {
                self.out.push_str("map[");
                for (place, &(key, item)) in fields.iter().enumerate() {
                    self.out.extend((place > 0).then_some(' '));
                    self.value(Value::Text(key), verb, style)?;
                    self.out.push(':');
                    self.value(item, verb, style)?;
                }
                self.out.push(']');
            }
            _ => match formatted(value, verb, style) {
                Some((text, may_fill)) => self.pad(&text, style, may_fill),
                None => {
                    self.out += &format!("%!{verb}(");
                    self.typed(value, style)?;
                    self.out.push(')');
                }
            },
        }
        Ok(())
    }

    fn typed(&mut self, value: Value<'_>, style: Style<'_>) -> Outcome<()> {
        if !matches!(value, Value::Nil) {
            self.out.extend([value.kind(), "="]);
        }
        self.value(value, 'v', style)
    }

    fn pad(&mut self, text: &str, style: Style<'_>, may_fill: bool) {
        let spare = style.width.saturating_sub(text.chars().count());
        let padding = if may_fill && style.fills() { "0" } else { " " }.repeat(spare);
        self.out.extend(if style.pads_right { [text, &padding] } else { [&padding, text] });
    }
}

impl Style<'_> {
    fn has(self, flag: char) -> bool {
        self.flags.contains(flag)
    }

    fn fills(self) -> bool {
        self.has('0') && !self.pads_right
    }

    fn sign(self, is_negative: bool, verb: char) -> &'static str {
        match is_negative {
            true => "-",
            false if self.has('+') && verb != 'v' => "+",
            false if self.has(' ') => " ",
            false => "",
        }
    }
}

/// The text, and whether zeros may pad it. `None` if the verb does not suit the value.
fn formatted(value: Value<'_>, verb: char, style: Style<'_>) -> Option<(String, bool)> {
    let (mut text, may_fill) = match (value, verb) {
        (Value::Text(text), _) => (string(text, verb, style)?, true),
        (Value::Int(number), _) => (integer(number, verb, style)?, matches!(verb, 'c' | 'q')),
        (Value::Float(number), _) => (float(number, verb, style)?, false),
        (Value::Bool(_), 't') | (Value::Time(_), 's') | (_, 'v') => (value.to_string(), true),
        _ => return None,
    };
    if verb == 'X' {
        text.make_ascii_uppercase();
    }
    Some((text, may_fill))
}

fn string(text: &str, verb: char, style: Style<'_>) -> Option<String> {
    let most = style.precision.unwrap_or(usize::MAX);
    let clipped = text.char_indices().nth(most).map_or(text, |(end, _)| &text[..end]);
    let is_raw = |c: char| c != '`' && (c == '\t' || !c.is_control());
    Some(match verb {
        'v' if style.has('#') => quoted(clipped, '"', false),
        's' | 'v' => clipped.into(),
        'q' if style.has('#') && clipped.chars().all(is_raw) => format!("`{clipped}`"),
        'q' => quoted(clipped, '"', style.has('+')),
        'x' | 'X' => {
            let prefix = if style.has('#') && !text.is_empty() { "0x" } else { "" };
            let between = if style.has(' ') { format!(" {prefix}") } else { String::new() };
            format!("{prefix}{:02x}", text.bytes().take(most).format(&between))
        }
        _ => return None,
    })
}

/// Go's `strconv.IsPrint`.
fn is_printable(character: char) -> bool {
    static PRINTABLE: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"[\pL\pM\pN\pP\pS ]").expect("it is a pattern"));
    PRINTABLE.is_match(character.encode_utf8(&mut [0; 4]))
}

/// Go's `strconv.Quote`.
fn quoted(text: &str, quote: char, only_ascii: bool) -> String {
    let mut out = String::from(quote);
    for character in text.chars() {
        let code = u32::from(character);
        let is_hidden = only_ascii || !is_printable(character);
        let _ = match character {
            '\x07'..='\r' => write!(out, "\\{}", char::from(b"abtnvfr"[code as usize - 7])),
            _ if character == quote || character == '\\' => write!(out, "\\{character}"),
            ' '..='~' => out.write_char(character),
            '\0'..='\x7f' => write!(out, "\\x{code:02x}"),
            '\0'..='\u{ffff}' if is_hidden => write!(out, "\\u{code:04x}"),
            _ if is_hidden => write!(out, "\\U{code:08x}"),
            _ => out.write_char(character),
        };
    }
    out.push(quote);
    out
}

fn integer(number: i64, verb: char, style: Style<'_>) -> Option<String> {
    let size = number.unsigned_abs();
    let character = u32::try_from(number).ok().and_then(char::from_u32).unwrap_or('\u{fffd}');
    let (prefix, mut digits) = match verb {
        'd' | 'v' => ("", size.to_string()),
        'x' | 'X' => ("0x", format!("{size:x}")),
        'o' => (if size == 0 { "" } else { "0" }, format!("{size:o}")),
        'O' => ("0o", format!("{size:o}")),
        'b' => ("0b", format!("{size:b}")),
        'c' => return Some(character.into()),
        'q' => return Some(quoted(&character.to_string(), '\'', style.has('+'))),
        'U' if style.has('#')
            && i64::from(u32::from(character)) == number
            && is_printable(character) =>
        {
            return Some(format!("U+{number:04X} '{character}'"));
        }
        'U' => return Some(format!("U+{number:04X}")),
        _ => return None,
    };
    let prefix = if style.has('#') || verb == 'O' { prefix } else { "" };
    let sign = style.sign(number < 0, verb);
    let least = match style.precision {
        Some(0) if number == 0 => return Some(String::new()),
        Some(least) => least,
        None if style.fills() => style.width.saturating_sub(sign.len()),
        None => 0,
    };
    digits.insert_str(0, &"0".repeat(least.saturating_sub(digits.len())));
    Some([sign, prefix, &digits].concat())
}

fn float(number: f64, verb: char, style: Style<'_>) -> Option<String> {
    let size = number.abs();
    let sign = style.sign(number.is_sign_negative() && !number.is_nan(), verb);
    let precision = style.precision.map(|digits| digits.min(MAX_PRECISION));
    let decimals = precision.unwrap_or(6);
    let mut digits = match verb {
        _ if !"beEfFgGvxX".contains(verb) => return None,
        _ if number.is_nan() => return Some(format!("{sign}NaN")),
        _ if number.is_infinite() => {
            return Some(format!("{}Inf", if sign.is_empty() { "+" } else { sign }));
        }
        'b' => {
            let (mantissa, exponent) = binary(size);
            format!("{mantissa}p{exponent:+}")
        }
        'x' | 'X' => hexadecimal(size, precision),
        'f' | 'F' => format!("{size:.decimals$}"),
        'e' | 'E' => {
            let (digits, exponent) = scientific(size, decimals);
            format!("{digits}e{exponent:+03}")
        }
        _ => precision.map_or_else(|| general(size), |digits| significant(size, digits.max(1))),
    };
    if style.has('#') && !matches!(verb, 'b' | 'v') {
        let least = if matches!(verb, 'g' | 'G' | 'x') { decimals } else { 0 };
        digits = with_point(&digits, least);
    }
    if verb.is_uppercase() {
        digits.make_ascii_uppercase();
    }
    let zeros =
        if style.fills() { style.width.saturating_sub(sign.len() + digits.len()) } else { 0 };
    Some([sign, &"0".repeat(zeros), &digits].concat())
}

/// A whole number, and the power of two that it is multiplied by.
fn binary(size: f64) -> (u64, i32) {
    match (size.to_bits() & ((1 << 52) - 1), (size.to_bits() >> 52) as i32) {
        (fraction, 0) => (fraction, -1074),
        (fraction, biased) => (fraction | 1 << 52, biased - 1075),
    }
}

/// Go's `%x` of a float.
fn hexadecimal(size: f64, decimals: Option<usize>) -> String {
    let (mut mantissa, mut exponent) = binary(size);
    let shift = mantissa.leading_zeros() - 11;
    mantissa <<= shift;
    exponent = if mantissa == 0 { 0 } else { exponent + 52 - shift as i32 };
    if let Some(kept @ ..13) = decimals {
        let unit = 1 << (52 - 4 * kept);
        // A tie goes to the even.
        mantissa = (mantissa + unit / 2 - 1 + mantissa / unit % 2) / unit * unit;
        if mantissa == 1 << 53 {
            mantissa = 1 << 52;
            exponent += 1;
        }
    }
    let digits = format!("{mantissa:014x}");
    let fraction = digits[1..].trim_end_matches('0');
    let width = decimals.unwrap_or(0);
    let number = format!("0x{}.{fraction:0<width$}", &digits[..1]);
    format!("{}p{exponent:+03}", number.trim_end_matches('.'))
}

/// What `#` makes of a float: it has a point, and this many digits after any leading zeros.
fn with_point(text: &str, least: usize) -> String {
    let (number, exponent) = text.split_at(text.find('p').or(text.find('e')).unwrap_or(text.len()));
    let count = number.trim_start_matches(['0', '.']).replace('.', "").len();
    let zeros = "0".repeat(least.saturating_sub(count + usize::from(number == "0")));
    [number, if number.contains('.') { "" } else { "." }, &zeros, exponent].concat()
}

/// Go's `%.3g`, for a `count` of 3.
fn significant(size: f64, count: usize) -> String {
    fn trimmed(digits: &str) -> &str {
        if digits.contains('.') {
            digits.trim_end_matches('0').trim_end_matches('.')
        } else {
            digits
        }
    }
    match scientific(size, count - 1) {
        (_, exponent) if (-4..count as i32).contains(&exponent) => {
            trimmed(&format!("{size:.*}", (count as i32 - 1 - exponent) as usize)).into()
        }
        (digits, exponent) => format!("{}e{exponent:+03}", trimmed(&digits)),
    }
}

fn scientific(size: f64, decimals: usize) -> (String, i32) {
    let text = format!("{size:.decimals$e}");
    let (digits, exponent) = text.split_once('e').unwrap_or((&text, "0"));
    (digits.into(), exponent.parse().unwrap_or(0))
}
