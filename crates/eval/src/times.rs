//! The times and durations in the query APIs' parameters. Each API has the grammar of its original,
//! since a value in another unit would otherwise be read as some far time, and get an empty answer.

use std::ops::RangeInclusive;

use treering_core::Timestamp;

use crate::text::parse_duration;

/// A way to write a parameter.
#[derive(Clone, Copy)]
pub struct Grammar<T> {
    /// Completes "expected …" in a refusal.
    pub expected: &'static str,
    pub parse: fn(&str) -> Option<T>,
}

/// Loki takes times from 1970 to the start of 2262.
const LOKI_YEARS: RangeInclusive<Timestamp> = Timestamp(0)..=Timestamp::from_secs(9_214_646_400);

pub const RFC_3339: Grammar<Timestamp> =
    Grammar { expected: "a time such as 2027-01-05T12:00:00Z", parse: rfc3339 };

pub const TEMPO_TIME: Grammar<Timestamp> = Grammar {
    expected: "seconds or nanoseconds since 1970, or a time such as 2027-01-05T12:00:00Z",
    parse: seconds_or_nanos,
};

pub const LOKI_TIME: Grammar<Timestamp> = Grammar {
    expected: "seconds or nanoseconds since 1970, or a time such as 2027-01-05T12:00:00Z, up to 2262",
    parse: |text| seconds_or_nanos(text).filter(|time| LOKI_YEARS.contains(time)),
};

/// Go's `time.ParseDuration`, in nanoseconds like those below.
pub const GO_DURATION: Grammar<i64> =
    Grammar { expected: "a duration such as 250ms or 1.5h, in units from ns to h", parse: go };

pub const PROMETHEUS_DURATION: Grammar<i64> = Grammar {
    expected: "a duration such as 1h30m, in whole units from y to ms",
    parse: prometheus,
};

pub const SECONDS_OR_GO_DURATION: Grammar<i64> = Grammar {
    expected: "seconds, or a duration such as 250ms or 1.5h, in units from ns to h",
    parse: |text| seconds(text).or_else(|| go(text)),
};

pub const SECONDS_OR_PROMETHEUS_DURATION: Grammar<i64> = Grammar {
    expected: "seconds, or a duration such as 1h30m, in whole units from y to ms",
    parse: |text| seconds(text).or_else(|| prometheus(text)),
};

fn seconds(text: &str) -> Option<i64> {
    let nanos = (text.parse::<f64>().ok()? * 1e9).round();
    (nanos.abs() < i64::MAX as f64).then_some(nanos as i64)
}

fn go(text: &str) -> Option<i64> {
    parse_duration(text).filter(|_| !text.contains(['d', 'w', 'y']))
}

/// Each unit comes at most once, and the larger first.
fn prometheus(text: &str) -> Option<i64> {
    let mut allowed = ["y", "w", "d", "h", "m", "s", "ms"].into_iter();
    let mut units = text.split(|c: char| c.is_ascii_digit()).filter(|unit| !unit.is_empty());
    parse_duration(text)
        .filter(|_| units.all(|unit| allowed.any(|allowed_unit| allowed_unit == unit)))
}

/// Seconds if it has a dot or up to 10 characters, and otherwise nanoseconds or RFC 3339.
fn seconds_or_nanos(text: &str) -> Option<Timestamp> {
    match (text.parse::<i64>(), text.parse::<f64>()) {
        (Ok(seconds), _) if text.len() <= 10 => Some(Timestamp::from_secs(seconds)),
        (Ok(nanos), _) => Some(Timestamp(nanos)),
        // As a duration it keeps the nanoseconds that a float would lose.
        (_, Ok(seconds)) if text.contains('.') => {
            Some(Timestamp(parse_duration(&format!("{text}s")).unwrap_or((seconds * 1e9) as i64)))
        }
        _ => rfc3339(text),
    }
}

/// Only the form that Go reads. A time that nanoseconds cannot reach becomes the nearest that they can.
fn rfc3339(text: &str) -> Option<Timestamp> {
    let fits = |text: &str, form: &str| {
        let is_like = |(byte, mark): (u8, u8)| match mark {
            b'0'..=b'9' => (b'0'..=mark).contains(&byte),
            b'+' => matches!(byte, b'+' | b'-'),
            _ => byte == mark,
        };
        text.len() == form.len() && text.bytes().zip(form.bytes()).all(is_like)
    };
    const WHOLE: &str = "9999-99-99T99:99:59";
    let (whole, rest) = text.split_at_checked(WHOLE.len())?;
    let (fraction, zone) = rest.split_at(rest.find(['Z', '+', '-'])?);
    let digits = if fraction.is_empty() { "0" } else { fraction.strip_prefix(['.', ','])? };
    let is_sound = fits(whole, WHOLE) && (zone == "Z" || fits(zone, "+29:59"));
    if !is_sound || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    // The library's own instants end a day before the year 9999 does.
    let clock: jiff::civil::DateTime = format!("{whole}.{digits:.9}").parse().ok()?;
    let offset = match zone.split_once(':') {
        Some((hours, minutes)) => go(&format!("{hours}h{minutes}m"))?,
        None => 0,
    };
    let since_1970 = clock.duration_since(jiff::civil::date(1970, 1, 1).into()).as_nanos();
    let nanos = since_1970 - i128::from(offset);
    Some(Timestamp(nanos.clamp(i64::MIN.into(), i64::MAX.into()) as i64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_grammar_of_durations_takes_what_its_original_does() {
        let grammars = [
            GO_DURATION,
            SECONDS_OR_GO_DURATION,
            PROMETHEUS_DURATION,
            SECONDS_OR_PROMETHEUS_DURATION,
        ];
        for (texts, millis, takers) in [
            (&["1m30s", "90000ms", "1m30s0ms"][..], 90_000, "xxxx"),
            (&["0"], 0, "xxxx"),
            (&["1.5m", "30s1m", "45s45s", "+90s", "90000000us"], 90_000, "xx--"),
            (&["-90s"], -90_000, "xx--"),
            (&["1d", "0w1d"], 86_400_000, "--xx"),
            (&["90", "9e1", "90.0"], 90_000, "-x-x"),
            (&["s", "1.5d", "1h1d", "1m30", "1 m", "1M", "300y", "1e300", "NaN"], 0, "----"),
        ] {
            for (grammar, taker) in grammars.iter().zip(takers.chars()) {
                let expected = (taker == 'x').then_some(millis * 1_000_000);
                for text in texts {
                    assert_eq!((grammar.parse)(text), expected, "{text} as {}", grammar.expected);
                }
            }
        }
    }

    #[test]
    fn times_are_exact_or_refused() {
        for text in [
            "1700000000.125",
            "1.700000000125e9",
            "1700000000125000000",
            "2023-11-14T23:43:20.125+01:30",
            "2023-11-14T21:43:20,125-00:30",
            "2023-11-14T22:13:20.1250000009Z",
        ] {
            let time = (LOKI_TIME.parse)(text).unwrap_or_else(|| panic!("{text}"));
            let slack = if text.contains('e') { 256 } else { 0 };
            assert!(time.0.abs_diff(1_700_000_000_125_000_000) <= slack, "{text}");
        }
        for text in [
            "17e8",
            "now",
            "2023-11-14",
            "2023-11-14T22:13:20",
            "2023-11-14T22:13Z",
            "2023-11-14 22:13:20Z",
            "2023-11-14t22:13:20z",
            "2023-11-14T22:13:20+0100",
            "2023-11-14T22:13:20 01:00",
            "2023-11-14T22:13:20.Z",
            "2023-02-30T22:13:20Z",
            "2023-11-14T22:13:60Z",
            "2023-11-14T22:13:20Z[UTC]",
        ] {
            assert_eq!((TEMPO_TIME.parse)(text), None, "{text}");
        }
        for text in ["-1", "9999999999", "1700000000125.0", "9999-12-31T23:59:59Z"] {
            assert!(
                (TEMPO_TIME.parse)(text).is_some() && (LOKI_TIME.parse)(text).is_none(),
                "{text}"
            );
        }
    }
}
