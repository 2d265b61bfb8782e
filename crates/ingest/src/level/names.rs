//! The names and numbers that loggers give to levels.

const LONGEST_NAME: &str = "informational";

/// The level that a name stands for, in any case.
pub(super) fn of_name(name: &str) -> Option<&'static str> {
    let mut buffer = [0; LONGEST_NAME.len()];
    let lower = buffer.get_mut(..name.len())?;
    lower.copy_from_slice(name.as_bytes());
    lower.make_ascii_lowercase();
    Some(match &*lower {
        b"trace" | b"t" | b"trc" | b"trac" | b"trce" | b"finest" => "trace",
        b"verbose" | b"v" | b"vrb" => "trace",
        b"debug" | b"d" | b"dbg" | b"debu" | b"dbug" | b"fine" | b"finer" | b"config" => "debug",
        b"info" | b"i" | b"inf" | b"information" | b"informational" => "info",
        b"notice" | b"note" => "info",
        b"warn" | b"w" | b"wrn" | b"warning" => "warn",
        b"error" | b"e" | b"err" | b"erro" | b"eror" | b"severe" | b"fail" => "error",
        b"critical" | b"c" | b"crt" | b"crit" | b"alert" | b"dpanic" => "critical",
        b"fatal" | b"f" | b"ftl" | b"fata" | b"emerg" | b"emergency" => "fatal",
        b"panic" | b"pnc" | b"pani" => "fatal",
        _ => return None,
    })
}

/// The level of a field's value, which `rest` begins with. A name may have an offset, as
/// OpenTelemetry's `ERROR2` and slog's `INFO+2` do.
pub(super) fn of_field(rest: &str) -> Option<&'static str> {
    let name = letters(rest);
    let is_grade = name.len() == 1 && rest.as_bytes().get(1).is_some_and(u8::is_ascii_digit);
    of_name(name).filter(|_| !is_grade)
}

/// The scale of pino and bunyan. Numbers below 10 say nothing, since syslog counts down from
/// `debug` and others count up.
pub(super) fn of_pino_number(rest: &str) -> Option<&'static str> {
    match rest.split(|c: char| !c.is_ascii_digit() && c != '.').next()? {
        "10" => Some("trace"),
        "20" => Some("debug"),
        "30" => Some("info"),
        "40" => Some("warn"),
        "50" => Some("error"),
        "60" => Some("fatal"),
        _ => None,
    }
}

/// OpenTelemetry's scale.
pub(super) fn of_severity_number(number: &str) -> Option<&'static str> {
    const BANDS_OF_FOUR: [&str; 6] = ["trace", "debug", "info", "warn", "error", "fatal"];
    BANDS_OF_FOUR.get(number.parse::<usize>().ok()?.checked_sub(1)? / 4).copied()
}

/// The letters that the text begins with.
pub(super) fn letters(text: &str) -> &str {
    &text[..text.bytes().position(|byte| !byte.is_ascii_alphabetic()).unwrap_or(text.len())]
}
