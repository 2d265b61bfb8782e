//! OTLP metric names and units as Prometheus spells them.

const UNITS: [(&str, &str); 27] = [
    ("d", "days"),
    ("h", "hours"),
    ("min", "minutes"),
    ("s", "seconds"),
    ("ms", "milliseconds"),
    ("us", "microseconds"),
    ("ns", "nanoseconds"),
    ("By", "bytes"),
    ("KiBy", "kibibytes"),
    ("MiBy", "mebibytes"),
    ("GiBy", "gibibytes"),
    ("TiBy", "tibibytes"),
    ("KBy", "kilobytes"),
    ("kBy", "kilobytes"),
    ("MBy", "megabytes"),
    ("GBy", "gigabytes"),
    ("TBy", "terabytes"),
    ("m", "meters"),
    ("V", "volts"),
    ("A", "amperes"),
    ("J", "joules"),
    ("W", "watts"),
    ("g", "grams"),
    ("Cel", "celsius"),
    ("Hz", "hertz"),
    ("1", ""),
    ("%", "percent"),
];

const PER_UNITS: [(&str, &str); 7] = [
    ("s", "second"),
    ("m", "minute"),
    ("h", "hour"),
    ("d", "day"),
    ("w", "week"),
    ("mo", "month"),
    ("y", "year"),
];

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|c: char| !c.is_alphanumeric() && c != ':').filter(|word| !word.is_empty())
}

/// A unit's two parts, such as `bytes` and `per_second`. Either may be empty.
fn unit_parts(unit: &str) -> [String; 2] {
    let (main, per) = unit.split_once('/').unwrap_or((unit, ""));
    let spell = |part: &str, table: &[(&str, &str)]| {
        let part = if part.contains(['{', '}']) { "" } else { part.trim() };
        let word = table.iter().find(|(short, _)| *short == part).map_or(part, |(_, word)| word);
        words(word).collect::<Vec<_>>().join("_")
    };
    let per = spell(per, &PER_UNITS);
    [spell(main, &UNITS), if per.is_empty() { per } else { format!("per_{per}") }]
}

pub(super) fn unit(unit: &str) -> String {
    unit_parts(unit).join("_").trim_matches('_').to_owned()
}

/// `kind` is the Prometheus type.
pub(super) fn metric(name: &str, unit: &str, kind: &str, suffixes: bool) -> String {
    let mut parts: Vec<&str> = words(name).collect();
    if parts.is_empty() {
        return name.to_owned();
    }
    let units = unit_parts(unit);
    if suffixes {
        let missing =
            units.iter().filter(|unit| !unit.is_empty() && !parts.contains(&unit.as_str()));
        let missing: Vec<_> = missing.map(String::as_str).collect();
        parts.extend(missing);
        let last = match kind {
            "counter" => Some("total"),
            "gauge" if unit == "1" => Some("ratio"),
            _ => None,
        };
        parts.retain(|part| Some(*part) != last);
        parts.extend(last);
    }
    if parts[0].starts_with(|c: char| c.is_ascii_digit()) {
        parts.insert(0, "");
    }
    parts.join("_")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_gain_their_unit_and_type_once() {
        for (name, unit, kind, expected) in [
            ("http.server.duration", "ms", "histogram", "http_server_duration_milliseconds"),
            ("net.io", "By/s", "gauge", "net_io_bytes_per_second"),
            ("total.cpu.seconds", "s", "counter", "cpu_seconds_total"),
            ("requests", "{request}", "counter", "requests_total"),
            ("cpu..utilization", "1", "gauge", "cpu_utilization_ratio"),
            ("5xx", "{error}/s", "gauge", "_5xx_per_second"),
            ("cpu.温度", "µs", "gauge", "cpu_温度_µs"),
        ] {
            assert_eq!(metric(name, unit, kind, true), expected);
        }
        assert_eq!(metric("net.io", "By", "counter", false), "net_io");
    }
}
