//! Floats, durations and times as Go programs write and read them.

use std::fmt::Write;

use treering_core::Timestamp;

/// Appends the shortest decimal that reads back as `value`, never with an exponent.
fn push_decimal(out: &mut String, value: f64) {
    let size = value.abs();
    if (1.0..1e15).contains(&size) && value == value as i64 as f64 {
        out.push_str(itoa::Buffer::new().format(value as i64));
    } else if (1e-4..1e15).contains(&size) {
        out.push_str(ryu::Buffer::new().format_finite(value));
    } else if value.is_infinite() {
        out.push_str(if value > 0.0 { "+Inf" } else { "-Inf" });
    } else {
        let _ = write!(out, "{value}");
    }
}

/// Appends a sample's value as Prometheus's API does: with an exponent only at the extremes.
pub fn push_float(out: &mut String, value: f64) {
    push_within(out, value, 1e-6..1e21);
}

fn push_within(out: &mut String, value: f64, plain: std::ops::Range<f64>) {
    if !value.is_finite() || value == 0.0 || plain.contains(&value.abs()) {
        return push_decimal(out, value);
    }
    let text = format!("{value:e}");
    let (digits, exponent) = text.split_once('e').unwrap_or_default();
    let _ = write!(out, "{digits}e{:+03}", exponent.parse::<i32>().unwrap_or_default());
}

/// Go's `strconv.FormatFloat(value, 'f', -1, 64)`.
pub fn decimal(value: f64) -> String {
    let mut text = String::new();
    push_decimal(&mut text, value);
    text
}

/// Go's `%g` and `%v`.
pub fn general(value: f64) -> String {
    let mut text = String::new();
    push_within(&mut text, value, 1e-4..1e6);
    text
}

/// Reads a duration such as `1h30m`, `1.5s`, `-2w` or `250us`, in nanoseconds.
pub fn parse_duration(text: &str) -> Option<i64> {
    const SECOND: i64 = 1_000_000_000;
    let (sign, mut rest) = match text.strip_prefix('-') {
        Some(rest) => (-1, rest),
        None => (1, text.strip_prefix('+').unwrap_or(text)),
    };
    if rest == "0" {
        return Some(0);
    }
    let numeric = |c: char| c.is_ascii_digit() || c == '.';
    let mut total = 0i64;
    loop {
        let (number, tail) = rest.split_at(rest.find(|c| !numeric(c))?);
        let (unit, tail) = tail.split_at(tail.find(numeric).unwrap_or(tail.len()));
        let unit_nanos = match unit {
            "ns" => 1,
            "us" | "µs" | "μs" => 1_000,
            "ms" => 1_000_000,
            "s" => SECOND,
            "m" => 60 * SECOND,
            "h" => 3_600 * SECOND,
            "d" => 86_400 * SECOND,
            "w" => 7 * 86_400 * SECOND,
            "y" => 365 * 86_400 * SECOND,
            _ => return None,
        };
        total = total.checked_add(scaled(number, unit_nanos)?)?;
        rest = tail;
        if rest.is_empty() {
            return Some(sign * total);
        }
    }
}

/// An unsigned decimal times `unit`, without the rounding of a float in its whole part.
fn scaled(number: &str, unit: i64) -> Option<i64> {
    number.parse::<f64>().ok()?;
    let (whole, fraction) = number.split_at(number.find('.').unwrap_or(number.len()));
    let whole: i64 = if whole.is_empty() { 0 } else { whole.parse().ok()? };
    let fraction: f64 = fraction.parse().unwrap_or_default();
    whole.checked_mul(unit)?.checked_add((fraction * unit as f64).round() as i64)
}

/// Reads a time on a command line: as in Tempo's metrics, or in any form of ISO 8601 that has a zone.
pub fn parse_time(text: &str) -> Option<Timestamp> {
    let iso = || text.parse::<jiff::Timestamp>().ok()?.as_nanosecond().try_into().ok();
    (crate::times::TEMPO_TIME.parse)(text).or_else(|| iso().map(Timestamp))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn floats_read_as_go_writes_them() {
        for (value, api, plain) in [
            (2.0, "2", "2"),
            (-0.0, "-0", "-0"),
            (0.1 + 0.2, "0.30000000000000004", "0.30000000000000004"),
            (1.5e-7, "1.5e-07", "0.00000015"),
            (1e20, "100000000000000000000", "100000000000000000000"),
            (-1e21, "-1e+21", "-1000000000000000000000"),
            (f64::INFINITY, "+Inf", "+Inf"),
            (f64::NAN, "NaN", "NaN"),
        ] {
            let mut text = String::new();
            push_float(&mut text, value);
            assert_eq!((&*text, &*decimal(value)), (api, plain));
        }
    }

    #[test]
    fn durations_and_times_are_exact_or_refused() {
        assert_eq!(parse_duration("1h1.5s"), Some(3_601_500_000_000));
        for bad in ["", "5", "s", "1x", "1..s", "300y", "1s2", "NaN"] {
            assert_eq!(parse_duration(bad), None, "{bad}");
        }
        for text in ["1700000000.123", "1700000000123000000", "2023-11-14 23:13:20.123+0100"] {
            assert_eq!(parse_time(text), Some(Timestamp::from_millis(1_700_000_000_123)));
        }
    }
}
