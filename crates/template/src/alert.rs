//! The templates in an alerting rule's labels and annotations, with Prometheus's functions.

use bumpalo::Bump;
use treering_core::{Labels, Timestamp};
use treering_eval::text::parse_duration;

use super::{
    Failure, Outcome, Template,
    functions::{self, Call, Function},
    parse, print, run, text,
    time::Time,
    value::Value::{self, Bool, Float, Int, List, Map, Text},
};
use crate::{convert, record::Record};

const VARIABLES: &str = "{{$labels := .Labels}}{{$value := .Value}}\
                         {{$externalLabels := .ExternalLabels}}{{$externalURL := .ExternalURL}}";

/// A `query` that has been run, and its series.
pub type Queried = (String, Vec<(Labels, f64)>);

#[derive(Debug)]
pub struct AlertTemplate(Template);

/// What a template is expanded for.
pub struct Subject<'a> {
    pub labels: &'a Labels,
    pub value: f64,
    pub time: Timestamp,
    pub external_url: &'a str,
    pub queried: &'a [Queried],
}

pub enum Expansion {
    Text(String),
    /// The template calls `query` with this text, whose result the subject does not have yet.
    Needs(String),
    Failed(String),
}

impl AlertTemplate {
    pub fn new(source: &str) -> Result<Self, String> {
        let named = |name: &str| {
            FUNCTIONS.iter().find(|function| function.0 == name).or_else(|| functions::named(name))
        };
        parse::template(&format!("{VARIABLES}{source}"), named).map(Self)
    }

    pub fn expand(&self, subject: &Subject<'_>) -> Expansion {
        let arena = &Bump::new();
        let labels: Vec<_> = subject.labels.iter().collect();
        let record = Record::new(arena, &labels, subject.time, "");
        let sample = |(labels, value): &(Labels, f64)| {
            let labels: Vec<_> = labels.iter().collect();
            let copy = |(name, value)| (&*arena.alloc_str(name), Text(arena.alloc_str(value)));
            let labels = Map(arena.alloc_slice_fill_iter(labels.into_iter().map(copy)));
            Map(arena.alloc_slice_copy(&[("Labels", labels), ("Value", Float(*value))]))
        };
        let queried = subject.queried.iter().map(|(query, series)| {
            (query.as_str(), List(arena.alloc_slice_fill_iter(series.iter().map(sample))))
        });
        let root = [
            ("ExternalLabels", Map(&[])),
            ("ExternalURL", Text(subject.external_url)),
            ("Labels", Value::Labels),
            ("Queried", Map(arena.alloc_slice_fill_iter(queried))),
            ("Value", Float(subject.value)),
        ];
        match run::template(&self.0, &record, Map(&root)) {
            Ok(text) => Expansion::Text(text.into()),
            Err(Failure::Needs(query)) => Expansion::Needs(query),
            Err(Failure::Line(cause)) => Expansion::Failed(cause),
            Err(Failure::Query(error)) => Expansion::Failed(error.to_string()),
        }
    }
}

static FUNCTIONS: &[Function] = &[
    Function("query", 1..=1, |c| {
        let query = c.text(0)?;
        field(c.root, "Queried")
            .and_then(|all| field(all, query))
            .ok_or(Failure::Needs(query.into()))
    }),
    Function("first", 1..=1, |c| match c.arguments[0] {
        List([first, ..]) => Ok(*first),
        _ => Err("first() called on vector with no elements".to_owned().into()),
    }),
    Function("label", 2..=2, |c| Ok(Text(label(c.arguments[1], c.text(0)?)))),
    Function("strvalue", 1..=1, |c| Ok(Text(label(c.arguments[0], "__value__")))),
    Function(
        "value",
        1..=1,
        |c| Ok(field(c.arguments[0], "Value").ok_or(c.mismatch(0, "sample"))?),
    ),
    Function("sortByLabel", 2..=2, |c| {
        let (name, List(series)) = (c.text(0)?, c.arguments[1]) else {
            return Err(c.mismatch(1, "vector").into());
        };
        let sorted = c.record.arena.alloc_slice_copy(series);
        sorted.sort_by_key(|sample| label(*sample, name));
        Ok(List(sorted))
    }),
    Function("externalURL", 0..=0, |c| Ok(field(c.root, "ExternalURL").unwrap_or(Text("")))),
    Function("pathPrefix", 0..=0, |_| Ok(Text(""))),
    Function("graphLink", 1..=1, link),
    Function("tableLink", 1..=1, link),
    Function("safeHtml", 1..=1, |c| Ok(Text(c.text(0)?))),
    Function("urlQueryEscape", 1..=1, text::url_encode),
    Function("toUpper", 1..=1, text::upper),
    Function("toLower", 1..=1, text::lower),
    Function("match", 2..=2, |c| c.search().map(|(regex, text)| Bool(regex.is_match(text)))),
    Function("reReplaceAll", 3..=3, |c| {
        let arguments = c.record.arena.alloc_slice_copy(&[0, 2, 1].map(|at| c.arguments[at]));
        text::replace_matches(&Call { arguments, ..*c }, true)
    }),
    Function("stripPort", 1..=1, |c| Ok(Text(split_port(c.text(0)?).0))),
    Function("stripDomain", 1..=1, |c| match split_port(c.text(0)?) {
        (host, _) if host.parse::<std::net::IpAddr>().is_ok() => Ok(c.arguments[0]),
        (host, port) => c.keep(&[host.split('.').next().unwrap_or(host), port].concat()),
    }),
    Function("parseDuration", 1..=1, |c| {
        let nanos = parse_duration(c.text(0)?).ok_or("not a valid duration string".to_owned())?;
        Ok(Float(nanos as f64 / 1e9))
    }),
    Function("now", 0..=0, |c| Ok(Float(c.record.time.millis() as f64 / 1000.0))),
    Function("toTime", 1..=1, |c| Ok(time(number(c)?))),
    Function("humanizeTimestamp", 1..=1, |c| match number(c)? {
        seconds if seconds.is_finite() => c.keep(&time(seconds).to_string()),
        other => four_digits(c, other, ""),
    }),
    Function("humanizePercentage", 1..=1, |c| four_digits(c, number(c)? * 100.0, "%")),
    Function("humanize", 1..=1, |c| match number(c)? {
        value if value.abs() < 1.0 => small(c, value, ""),
        value => large(c, value, 1000.0, ["k", "M", "G", "T", "P", "E", "Z", "Y"]),
    }),
    Function("humanize1024", 1..=1, |c| {
        large(c, number(c)?, 1024.0, ["ki", "Mi", "Gi", "Ti", "Pi", "Ei", "Zi", "Yi"])
    }),
    Function("humanizeDuration", 1..=1, duration),
];

fn field<'a>(subject: Value<'a>, name: &str) -> Option<Value<'a>> {
    let Map(fields) = subject else { return None };
    fields.iter().find(|field| field.0 == name).map(|field| field.1)
}

fn label<'a>(sample: Value<'a>, name: &str) -> &'a str {
    match field(sample, "Labels").and_then(|labels| field(labels, name)) {
        Some(Text(value)) => value,
        _ => "",
    }
}

fn link<'a>(call: &Call<'_, 'a>) -> Outcome<Value<'a>> {
    call.keep(&format!("/#query={}", text::url_encode(call)?))
}

/// The port comes with its colon.
fn split_port(address: &str) -> (&str, &str) {
    match address.rfind(':').map(|colon| address.split_at(colon)) {
        Some((host, port)) if host.ends_with(']') => (host.trim_matches(['[', ']']), port),
        Some((host, port)) if !host.contains(':') => (host, port),
        _ => (address, ""),
    }
}

fn number(call: &Call<'_, '_>) -> Result<f64, String> {
    match call.arguments[0] {
        Text(text) => convert::float(text),
        value @ (Int(_) | Float(_)) => Ok(value.to_float()),
        _ => Err(call.mismatch(0, "float64")),
    }
}

fn time(seconds: f64) -> Value<'static> {
    Value::Time(Time::from_nanos(Timestamp::from_millis((seconds * 1000.0) as i64).0))
}

fn four_digits<'a>(call: &Call<'_, 'a>, value: f64, unit: &str) -> Outcome<Value<'a>> {
    let arguments = [Text("%.4g%s"), Float(value), call.keep(unit)?];
    print::printf(&Call { arguments: call.record.arena.alloc_slice_copy(&arguments), ..*call })
}

fn large<'a>(
    call: &Call<'_, 'a>,
    mut value: f64,
    base: f64,
    prefixes: [&str; 8],
) -> Outcome<Value<'a>> {
    let mut prefix = "";
    for larger in prefixes {
        if value.abs() >= base && value.is_finite() {
            prefix = larger;
            value /= base;
        }
    }
    four_digits(call, value, prefix)
}

fn small<'a>(call: &Call<'_, 'a>, mut value: f64, unit: &str) -> Outcome<Value<'a>> {
    let mut prefix = "";
    for smaller in ["m", "u", "n", "p", "f", "a", "z", "y"] {
        if value.abs() < 1.0 && value != 0.0 {
            prefix = smaller;
            value *= 1000.0;
        }
    }
    four_digits(call, value, &[prefix, unit].concat())
}

fn duration<'a>(call: &Call<'_, 'a>) -> Outcome<Value<'a>> {
    let value = number(call)?;
    if !value.is_finite() {
        return four_digits(call, value, "");
    } else if value.abs() < 60.0 {
        return small(call, value, "s");
    }
    let whole = value.abs() as u64;
    let parts = [(whole / 86_400, 'd'), (whole / 3600 % 24, 'h'), (whole / 60 % 60, 'm')];
    let parts = parts.into_iter().skip_while(|part| part.0 == 0).chain([(whole % 60, 's')]);
    let parts: Vec<_> = parts.map(|(count, unit)| format!("{count}{unit}")).collect();
    call.keep(&format!("{}{}", if value < 0.0 { "-" } else { "" }, parts.join(" ")))
}
