//! The functions that templates can call: Go's own, and those that Loki adds.

use std::{cmp::Ordering, fmt, ops::RangeInclusive};

use bigdecimal::{BigDecimal, RoundingMode, Zero};
use treering_core::re2::Regex;

use super::{
    Failure, Outcome, print, text,
    time::{self, Time},
    value::Value::{self, Bool, Float, Int, Text},
};
use crate::{
    convert::{self, Unit},
    record::Record,
};

pub type Body = for<'a> fn(&Call<'_, 'a>) -> Outcome<Value<'a>>;

pub struct Function(pub &'static str, pub RangeInclusive<usize>, pub Body);

const ANY: usize = usize::MAX;
/// Far past what a float holds.
const MAX_DECIMAL_DIGITS: u64 = 2000;
const QUOTIENT_DECIMALS: i64 = 16;

/// Each with the number of arguments that it takes.
static FUNCTIONS: &[Function] = &[
    Function("__line__", 0..=0, |c| Ok(Text(c.record.line))),
    Function("__timestamp__", 0..=0, |c| Ok(Value::Time(Time::from_nanos(c.record.time.0)))),
    // Logic and collections.
    Function("not", 1..=1, |c| Ok(Bool(!c.arguments[0].is_true()))),
    Function("eq", 2..=ANY, equals_any),
    Function("ne", 2..=2, |c| Ok(Bool(!equals_any(c)?.is_true()))),
    Function("lt", 2..=2, |c| ordered(c, Ordering::is_lt)),
    Function("le", 2..=2, |c| ordered(c, Ordering::is_le)),
    // As in Go, these hold for NaN.
    Function("gt", 2..=2, |c| Ok(Bool(!ordered(c, Ordering::is_le)?.is_true()))),
    Function("ge", 2..=2, |c| Ok(Bool(!ordered(c, Ordering::is_lt)?.is_true()))),
    Function("default", 1..=2, |c| {
        Ok(*c.arguments.iter().rfind(|v| v.is_true()).unwrap_or(&c.arguments[0]))
    }),
    Function("len", 1..=1, |c| length(c.arguments[0]).map(|length| Int(length as i64))),
    Function("index", 1..=ANY, index),
    Function("slice", 1..=3, slice),
    Function("fromJson", 1..=1, from_json),
    // Text.
    Function("print", 0..=ANY, |c| print::print(c, false).map(Text)),
    Function("println", 0..=ANY, |c| print::print(c, true).map(Text)),
    Function("printf", 1..=ANY, print::printf),
    Function("lower", 1..=1, text::lower),
    Function("upper", 1..=1, text::upper),
    Function("title", 1..=1, text::title),
    Function("trunc", 2..=2, text::truncate),
    Function("substr", 3..=3, text::substring),
    Function("contains", 2..=2, |c| Ok(Bool(c.text(1)?.contains(c.text(0)?)))),
    Function("hasPrefix", 2..=2, |c| Ok(Bool(c.text(1)?.starts_with(c.text(0)?)))),
    Function("hasSuffix", 2..=2, |c| Ok(Bool(c.text(1)?.ends_with(c.text(0)?)))),
    Function("indent", 2..=2, |c| text::indent(c, "")),
    Function("nindent", 2..=2, |c| text::indent(c, "\n")),
    Function("alignLeft", 2..=2, |c| text::align(c, true)),
    Function("alignRight", 2..=2, |c| text::align(c, false)),
    Function("repeat", 2..=2, |c| c.keep(&c.repeated(c.text(1)?, c.int(0)?)?)),
    Function("replace", 3..=3, |c| text::replace(c, [2, 0, 1], -1)),
    Function("Replace", 4..=4, |c| text::replace(c, [0, 1, 2], c.int(3)?)),
    Function("trim", 1..=1, |c| Ok(Text(c.text(0)?.trim()))),
    Function("trimAll", 2..=2, |c| Ok(Text(c.text(1)?.trim_matches(c.any_of(0)?)))),
    Function("Trim", 2..=2, |c| Ok(Text(c.text(0)?.trim_matches(c.any_of(1)?)))),
    Function("TrimLeft", 2..=2, |c| Ok(Text(c.text(0)?.trim_start_matches(c.any_of(1)?)))),
    Function("TrimRight", 2..=2, |c| Ok(Text(c.text(0)?.trim_end_matches(c.any_of(1)?)))),
    Function("trimPrefix", 2..=2, |c| text::without_prefix(c.text(1)?, c.text(0)?)),
    Function("TrimPrefix", 2..=2, |c| text::without_prefix(c.text(0)?, c.text(1)?)),
    Function("trimSuffix", 2..=2, |c| text::without_suffix(c.text(1)?, c.text(0)?)),
    Function("TrimSuffix", 2..=2, |c| text::without_suffix(c.text(0)?, c.text(1)?)),
    Function("count", 2..=2, text::count_matches),
    Function("regexReplaceAll", 3..=3, |c| text::replace_matches(c, true)),
    Function("regexReplaceAllLiteral", 3..=3, |c| text::replace_matches(c, false)),
    Function("b64enc", 1..=1, text::to_base64),
    Function("b64dec", 1..=1, text::from_base64),
    Function("urlencode", 1..=1, text::url_encode),
    Function("urlquery", 0..=ANY, |c| c.keep(&text::query_escaped(print::print(c, false)?))),
    Function("html", 0..=ANY, text::html),
    Function("urldecode", 1..=1, text::url_decode),
    // Numbers.
    Function("int", 1..=1, |c| Ok(Int(c.arguments[0].to_int()))),
    Function("float64", 1..=1, |c| Ok(Float(c.arguments[0].to_float()))),
    Function("bytes", 1..=1, |c| Ok(Float(Unit::Bytes.read(c.text(0)?)?))),
    Function("duration", 1..=1, |c| Ok(Float(Unit::Duration.read(c.text(0)?)?))),
    Function("add", 1..=ANY, |c| integers(c, |a, b| Some(a.wrapping_add(b)))),
    Function("sub", 2..=2, |c| integers(c, |a, b| Some(a.wrapping_sub(b)))),
    Function("mul", 1..=ANY, |c| integers(c, |a, b| Some(a.wrapping_mul(b)))),
    Function("div", 2..=2, |c| integers(c, i64::checked_div)),
    Function("mod", 2..=2, |c| integers(c, i64::checked_rem)),
    Function("max", 1..=ANY, |c| integers(c, |a, b| Some(a.max(b)))),
    Function("min", 1..=ANY, |c| integers(c, |a, b| Some(a.min(b)))),
    Function("addf", 1..=ANY, |c| decimals(c, |a, b| Some(a + b))),
    Function("subf", 1..=ANY, |c| decimals(c, |a, b| Some(a - b))),
    Function("mulf", 1..=ANY, |c| decimals(c, |a, b| Some(a * b))),
    Function("divf", 1..=ANY, |c| decimals(c, quotient)),
    Function("maxf", 1..=ANY, |c| extreme(c, f64::INFINITY, f64::max)),
    Function("minf", 1..=ANY, |c| extreme(c, f64::NEG_INFINITY, f64::min)),
    Function("ceil", 1..=1, |c| Ok(Float(c.arguments[0].to_float().ceil()))),
    Function("floor", 1..=1, |c| Ok(Float(c.arguments[0].to_float().floor()))),
    Function("round", 2..=3, round),
    // Time.
    Function("now", 0..=0, |_| Ok(Value::Time(Time::now()))),
    Function("date", 2..=2, time::date),
    Function("toDate", 2..=2, |c| time::parse(c, c.text(0)?, "UTC", c.text(1)?)),
    Function("toDateInZone", 3..=3, |c| time::parse(c, c.text(0)?, c.text(1)?, c.text(2)?)),
    Function("unixToTime", 1..=1, time::from_epoch),
    Function("unixEpoch", 1..=1, |c| time::to_epoch(c, "Unix")),
    Function("unixEpochMillis", 1..=1, |c| time::to_epoch(c, "UnixMilli")),
    Function("unixEpochNanos", 1..=1, |c| time::to_epoch(c, "UnixNano")),
];

pub fn named(name: &str) -> Option<&'static Function> {
    let name = match name {
        "ToLower" => "lower",
        "ToUpper" => "upper",
        "TrimSpace" => "trim",
        "duration_seconds" => "duration",
        other => other,
    };
    FUNCTIONS.iter().find(|function| function.0 == name)
}

impl Function {
    pub fn call<'a>(&self, call: &Call<'_, 'a>) -> Outcome<Value<'a>> {
        let Self(name, arity, body) = self;
        let count = call.arguments.len();
        // Thousands of arguments can name one long text.
        let length = |value: &Value<'_>| if let Text(text) = value { text.len() } else { 0 };
        call.record.work.may_search(call.arguments.iter().map(length).sum(), 1)?;
        if !arity.contains(&count) {
            Err(format!("wrong number of args for {name}: want {} got {count}", arity.start()))?;
        }
        body(call).map_err(|failure| match failure {
            Failure::Line(cause) => format!("error calling {name}: {cause}").into(),
            limit => limit,
        })
    }
}

impl fmt::Debug for Function {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.0)
    }
}

/// A function's arguments, and the line that it runs for.
pub struct Call<'r, 'a> {
    pub record: &'r Record<'a>,
    pub arguments: &'a [Value<'a>],
    /// The template's `$`.
    pub root: Value<'a>,
}

impl<'a> Call<'_, 'a> {
    pub fn text(&self, index: usize) -> Result<&'a str, String> {
        match self.arguments.get(index) {
            Some(Text(text)) => Ok(text),
            _ => Err(self.mismatch(index, "string")),
        }
    }

    pub fn int(&self, index: usize) -> Result<i64, String> {
        match self.arguments.get(index) {
            Some(Int(value)) => Ok(*value),
            _ => Err(self.mismatch(index, "int")),
        }
    }

    /// The first argument, as a pattern to search the second with.
    pub fn search(&self) -> Outcome<(Regex, &'a str)> {
        let regex = convert::regex(self.text(0)?)?;
        let text = self.text(1)?;
        self.record.work.may_search(text.len(), regex.width())?;
        Ok((regex, text))
    }

    pub fn mismatch(&self, index: usize, expected: &str) -> String {
        let found = self.arguments.get(index).unwrap_or(&Value::Nil).kind();
        format!("wrong type for value; expected {expected}; got {found}")
    }

    /// Moves new text to the arena.
    pub fn keep(&self, text: &str) -> Outcome<Value<'a>> {
        self.record.room_for(text.len())?;
        Ok(Text(self.record.arena.alloc_str(text)))
    }

    pub fn repeated(&self, text: &str, count: i64) -> Outcome<String> {
        let count = usize::try_from(count).map_err(|_| "negative repeat count".to_owned())?;
        self.record.room_for(count.saturating_mul(text.len()))?;
        Ok(if text.is_empty() { String::new() } else { text.repeat(count) })
    }

    fn any_of(&self, index: usize) -> Result<impl Fn(char) -> bool + use<>, String> {
        let set: foldhash::HashSet<char> = self.text(index)?.chars().collect();
        Ok(move |character| set.contains(&character))
    }

    fn floats(&self) -> impl Iterator<Item = f64> {
        self.arguments.iter().map(|value| value.to_float())
    }
}

fn equals_any<'a>(call: &Call<'_, 'a>) -> Outcome<Value<'a>> {
    for other in &call.arguments[1..] {
        if call.arguments[0].compare(*other)? == Some(Ordering::Equal) {
            return Ok(Bool(true));
        }
    }
    Ok(Bool(false))
}

fn ordered<'a>(call: &Call<'_, 'a>, test: fn(Ordering) -> bool) -> Outcome<Value<'a>> {
    if call.arguments.iter().any(|value| matches!(value, Value::Nil | Bool(_))) {
        Err("invalid type for comparison".to_owned())?;
    }
    Ok(Bool(call.arguments[0].compare(call.arguments[1])?.is_some_and(test)))
}

fn length(value: Value<'_>) -> Outcome<usize> {
    match value {
        Text(text) => Ok(text.len()),
        Value::List(items) => Ok(items.len()),
        Value::Map(fields) => Ok(fields.len()),
        other => Err(format!("len of type {}", other.kind()).into()),
    }
}

fn index<'a>(call: &Call<'_, 'a>) -> Outcome<Value<'a>> {
    call.arguments[1..].iter().try_fold(call.arguments[0], |subject, &key| {
        let found = match (subject, key) {
            (Value::List(items), Int(at)) => items.get(at as usize).copied(),
            (Text(text), Int(at)) => text.as_bytes().get(at as usize).map(|&b| Int(b.into())),
            (Value::Map(fields), Text(key)) => {
                // A map of strings, as the labels are, has the empty string for a missing key.
                let texts = fields.iter().all(|field| matches!(field.1, Text(_)));
                let missing = if texts { Text("") } else { Value::Nil };
                Some(fields.iter().find(|field| field.0 == key).map_or(missing, |field| field.1))
            }
            _ => None,
        };
        found.ok_or_else(|| format!("can't index item of type {} by {key}", subject.kind()).into())
    })
}

fn slice<'a>(call: &Call<'_, 'a>) -> Outcome<Value<'a>> {
    let subject = call.arguments[0];
    let bound = |index: usize, default: usize| match call.arguments.get(index) {
        Some(_) => call.int(index).map(|bound| bound as usize),
        None => Ok(default),
    };
    let range = bound(1, 0)?..bound(2, length(subject)?)?;
    let part = match subject {
        Text(text) => text.get(range).map(Text),
        Value::List(items) => items.get(range).map(Value::List),
        _ => None,
    };
    Ok(part.ok_or_else(|| "index out of range".to_owned())?)
}

fn from_json<'a>(call: &Call<'_, 'a>) -> Outcome<Value<'a>> {
    let text = call.text(0)?;
    call.record.room_for(text.len() * size_of::<Value<'_>>())?;
    Ok(Value::from_json(text, call.record.arena).unwrap_or(Value::Nil))
}

fn integers<'a>(call: &Call<'_, 'a>, fold: fn(i64, i64) -> Option<i64>) -> Outcome<Value<'a>> {
    let mut rest = call.arguments[1..].iter().map(|value| value.to_int());
    let result = rest.try_fold(call.arguments[0].to_int(), fold);
    Ok(Int(result.ok_or_else(|| "integer divide by zero".to_owned())?))
}

/// Loki computes these in decimal, so 0.1 + 0.2 is 0.3.
fn decimals<'a>(
    call: &Call<'_, 'a>,
    fold: fn(BigDecimal, BigDecimal) -> Option<BigDecimal>,
) -> Outcome<Value<'a>> {
    let is_small = |number: &BigDecimal| {
        number.digits() + number.fractional_digit_count().unsigned_abs() <= MAX_DECIMAL_DIGITS
    };
    let each = call.floats().map(|number| format!("{number:e}").parse().ok());
    let result = each.reduce(|a, b| fold(a?, b?).filter(is_small)).flatten();
    let result = result.and_then(|result| result.to_scientific_notation().parse().ok());
    Ok(Float(result.ok_or_else(|| "the result is not a finite number".to_owned())?))
}

fn quotient(a: BigDecimal, b: BigDecimal) -> Option<BigDecimal> {
    (!b.is_zero()).then(|| (a / b).with_scale_round(QUOTIENT_DECIMALS, RoundingMode::HalfUp))
}

/// In Go, NaN wins over all but the infinity that is `utmost`.
fn extreme<'a>(call: &Call<'_, 'a>, utmost: f64, fold: fn(f64, f64) -> f64) -> Outcome<Value<'a>> {
    let found = call.floats().fold(f64::NAN, fold);
    Ok(Float(if found != utmost && call.floats().any(f64::is_nan) { f64::NAN } else { found }))
}

fn round<'a>(call: &Call<'_, 'a>) -> Outcome<Value<'a>> {
    let threshold = call.arguments.get(2).map_or(0.5, |value| value.to_float());
    let scale = 10f64.powf(call.int(1)? as f64);
    let scaled = call.arguments[0].to_float() * scale;
    Ok(Float(if scaled.fract() >= threshold { scaled.ceil() } else { scaled.floor() } / scale))
}
