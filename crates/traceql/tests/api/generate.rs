//! Seeded traces and queries. Each query comes with its meaning, worked out in the plainest way
//! and with none of the engine's code.

use std::collections::BTreeSet;

use rand::{Rng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value as Json, json};

use crate::server::{MILLISECOND, SECOND, Span};

pub const DURATION_SECONDS: u64 = 100;
const SERVICES: [&str; 4] = ["web", "cart", "db", "job"];
const NAMES: [&str; 4] = ["get", "put", "select", "send"];
const COLOURS: [&str; 3] = ["red", "green", "blue"];

fn pick<T: Copy>(rng: &mut StdRng, choices: &[T]) -> T {
    *choices.choose(rng).unwrap()
}

/// Whole traces of up to 12 spans, each spread over up to 20 s.
pub fn traces(rng: &mut StdRng, count: usize, start_seconds: u64) -> Vec<Vec<Span>> {
    let mut trace = |_| {
        let trace = rng.random();
        let mut spans = Vec::<Span>::new();
        let start = (start_seconds + rng.random_range(0..DURATION_SECONDS - 20)) * SECOND;
        for _ in 0..rng.random_range(1..=12) {
            let event =
                |rng: &mut StdRng| (pick(rng, &NAMES), json!({ "n": rng.random_range(0..3) }));
            spans.push(Span {
                trace,
                id: rng.random(),
                parent: spans.choose(rng).map_or(0, |parent| parent.id),
                service: pick(rng, &SERVICES),
                name: pick(rng, &NAMES),
                kind: rng.random_range(0..4),
                status: pick(rng, &[0, 0, 0, 1, 2]),
                start_nanos: start + rng.random_range(0..40) * 500 * MILLISECOND,
                duration_nanos: rng.random_range(1..20) * 10 * MILLISECOND,
                attributes: json!({
                    "n": rng.random_bool(0.7).then(|| rng.random_range(2..10)),
                    "colour": rng.random_bool(0.5).then(|| pick(rng, &COLOURS)),
                    "load": rng.random_bool(0.5).then(|| f64::from(rng.random_range(0..8)) / 4.0),
                }),
                resource: json!({ "zone": rng.random_bool(0.8).then(|| pick(rng, &COLOURS)) }),
                events: (0..pick(rng, &[0, 0, 1, 3])).map(|_| event(rng)).collect(),
                ..Span::default()
            });
        }
        spans
    };
    (0..count).map(&mut trace).collect()
}

type Test = Box<dyn Fn(&[Span], &Span) -> bool>;

fn condition(rng: &mut StdRng, depth: u32) -> (String, Test) {
    let service = pick(rng, &SERVICES);
    let name = pick(rng, &NAMES);
    let colour = pick(rng, &COLOURS);
    let n: i64 = rng.random_range(1..10);
    let (symbol, holds) = pick::<(_, fn(&f64, &f64) -> bool)>(
        rng,
        &[
            ("=", f64::eq),
            ("!=", f64::ne),
            ("<", f64::lt),
            ("<=", f64::le),
            (">", f64::gt),
            (">=", f64::ge),
        ],
    );
    let number = move |value: &Json| value.as_f64().is_some_and(|value| holds(&value, &(n as f64)));
    match rng.random_range(0..if depth == 0 { 14 } else { 20 }) {
        0 => (
            format!("resource.service.name = `{service}`"),
            Box::new(move |_, s| s.service == service),
        ),
        1 => (format!("name != `{name}`"), Box::new(move |_, s| s.name != name)),
        2 => ("name =~ `se.*`".into(), Box::new(|_, s| s.name.starts_with("se"))),
        3 => ("status = error".into(), Box::new(|_, s| s.status == 2)),
        4 => ("kind != server".into(), Box::new(|_, s| s.kind != 2)),
        5 => (
            format!("duration {symbol} {n}0ms"),
            Box::new(move |_, s| number(&(s.duration_nanos / (10 * MILLISECOND)).into())),
        ),
        6 => (format!("span.n {symbol} {n}"), Box::new(move |_, s| number(&s.attributes["n"]))),
        7 => (
            format!("span.load * 4 {symbol} {n}"),
            Box::new(move |_, s| {
                number(&s.attributes["load"].as_f64().map(|load| load * 4.0).into())
            }),
        ),
        8 => (format!(".zone = `{colour}`"), Box::new(move |_, s| s.resource["zone"] == colour)),
        9 => (
            format!(".colour !~ `{colour}`"),
            Box::new(move |_, s| {
                s.attributes["colour"].as_str().is_some_and(|found| found != colour)
            }),
        ),
        10 => ("span.colour != nil".into(), Box::new(|_, s| !s.attributes["colour"].is_null())),
        11 => ("nestedSetParent < 0".into(), Box::new(|_, s| s.parent == 0)),
        12 => (format!("rootName = `{name}`"), Box::new(move |trace, _| trace[0].name == name)),
        13 => ("true".into(), Box::new(|_, _| true)),
        choice => {
            let (left, a) = condition(rng, depth - 1);
            let (right, b) = condition(rng, depth - 1);
            match choice {
                ..17 => (format!("({left} && {right})"), Box::new(move |t, s| a(t, s) && b(t, s))),
                _ => (format!("({left} || {right})"), Box::new(move |t, s| a(t, s) || b(t, s))),
            }
        }
    }
}

/// The ids of the spans of a trace that a query returns.
pub type Meaning = Box<dyn Fn(&[Span]) -> BTreeSet<u64>>;

fn filter(rng: &mut StdRng) -> (String, Meaning) {
    let (mut text, mut test) = condition(rng, 2);
    if rng.random_ratio(1, 8) {
        let name = pick(rng, &NAMES);
        text = format!("{text} && event:name = `{name}` && event.n = 1");
        let wanted = move |event: &(&str, Json)| event.0 == name && event.1["n"] == 1;
        test = Box::new(move |trace, span| test(trace, span) && span.events.iter().any(wanted));
    }
    let ids = move |trace: &[Span]| trace.iter().filter(|s| test(trace, s)).map(|s| s.id).collect();
    (format!("{{ {text} }}"), Box::new(ids))
}

fn related(trace: &[Span], relation: &str, left: u64, right: u64) -> bool {
    let parent = |id: u64| trace.iter().find(|span| span.id == id).map(|span| span.parent);
    let ancestors = |id| std::iter::successors(parent(id), move |&id| parent(id));
    match relation {
        ">" => parent(right) == Some(left),
        "<" => parent(left) == Some(right),
        ">>" => ancestors(right).any(|id| id == left),
        "<<" => ancestors(left).any(|id| id == right),
        _ => left != right && parent(left) == parent(right),
    }
}

fn sets(rng: &mut StdRng, depth: u32) -> (String, Meaning) {
    if depth == 0 || rng.random_ratio(1, 3) {
        return filter(rng);
    }
    let (left_text, left) = sets(rng, depth - 1);
    let (right_text, right) = sets(rng, depth - 1);
    let (prefix, relation) = match rng.random_ratio(1, 4) {
        true => pick(rng, &[("&&", ""), ("||", "")]),
        false => (pick(rng, &["", "!", "&"]), pick(rng, &[">", "<", ">>", "<<", "~"])),
    };
    let meaning = move |trace: &[Span]| {
        let left = left(trace);
        let right = right(trace);
        let pairs = itertools::iproduct!(&left, &right);
        let pairs = pairs.filter(|&(&left, &right)| related(trace, relation, left, right));
        let (lefts, rights): (BTreeSet<u64>, BTreeSet<u64>) = pairs.unzip();
        match prefix {
            "&&" if left.is_empty() || right.is_empty() => BTreeSet::new(),
            "&&" | "||" => &left | &right,
            "!" => &right - &rights,
            "&" => &lefts | &rights,
            _ => rights,
        }
    };
    (format!("({left_text} {prefix}{relation} {right_text})"), Box::new(meaning))
}

pub fn query(rng: &mut StdRng, depth: u32) -> (String, Meaning) {
    let (text, ids) = sets(rng, depth);
    let (stages, grouped, keeps) = pick::<(_, _, fn(&[&Span]) -> bool)>(
        rng,
        &[
            ("", false, |_| true),
            ("", false, |_| true),
            ("| select(span.n, resource.zone)", false, |_| true),
            ("| count() > 2", false, |set| set.len() > 2),
            ("| by(name) | count() > 1", true, |set| set.len() > 1),
            ("| max(duration) < 150ms", false, |set| {
                set.iter().all(|s| s.duration_nanos < 150 * MILLISECOND)
            }),
            ("| by(name) | sum(span.n) > 8 | coalesce()", true, |set| {
                set.iter().filter_map(|s| s.attributes["n"].as_i64()).sum::<i64>() > 8
            }),
        ],
    );
    let meaning = move |trace: &[Span]| {
        let ids = ids(trace);
        let spans: Vec<_> = trace.iter().filter(|span| ids.contains(&span.id)).collect();
        let set = |leader: &Span| {
            spans.iter().copied().filter(|s| !grouped || s.name == leader.name).collect::<Vec<_>>()
        };
        spans.iter().filter(|span| keeps(&set(span))).map(|span| span.id).collect()
    };
    (format!("{text} {stages}"), Box::new(meaning))
}

pub fn metrics_function(rng: &mut StdRng) -> String {
    let function = pick(
        rng,
        &[
            "rate()",
            "count_over_time()",
            "min_over_time(span.n)",
            "max_over_time(duration)",
            "sum_over_time(span.load)",
            "avg_over_time(duration)",
            "quantile_over_time(duration, 0.5, 0.9)",
            "histogram_over_time(span.n)",
        ],
    );
    let by = pick(
        rng,
        &["", "by (name)", "by (resource.service.name, span.colour)", "by (status, .zone)"],
    );
    format!("{function} {by}")
}
