//! Reads the series notation of Prometheus's test scripts: `name{a="b"} 1+2x3 _ stale {{sum:1}}`.

use std::{collections::BTreeMap, sync::LazyLock};

use regex::Regex;
use treering_core::literal::quoted;
use treering_core::{Labels, METRIC_NAME};
use treering_eval::times::SECONDS_OR_PROMETHEUS_DURATION;
use treering_metrics::{CUSTOM_BUCKETS_SCHEMA, CounterResetHint, Histogram, STALE_NAN, Span};

use crate::store::{Data, Sample};

pub fn millis(text: &str) -> i64 {
    (SECONDS_OR_PROMETHEUS_DURATION.parse)(text).unwrap_or_else(|| panic!("{text} is no duration"))
        / 1_000_000
}

/// A line's labels, and the rest of it.
pub fn labels(line: &str) -> (Labels, &str) {
    let (name, mut rest) = line.split_at(line.find(['{', ' ', '\t']).unwrap_or(line.len()));
    let mut pairs = vec![(METRIC_NAME.to_owned(), name.to_owned())];
    let word = |rest: &mut &str| {
        let (bytes, length) = match rest.find(['=', ' ']) {
            Some(end) if !rest.starts_with(['"', '\'', '`']) => (rest[..end].into(), end),
            _ => quoted(rest).unwrap(),
        };
        *rest = rest[length..].trim_start();
        String::from_utf8(bytes).unwrap()
    };
    while rest.starts_with(['{', ',']) {
        rest = rest[1..].trim_start();
        if !rest.starts_with('}') {
            let name = word(&mut rest);
            pairs.push(match rest.strip_prefix('=') {
                Some(value) => {
                    rest = value.trim_start();
                    (name, word(&mut rest))
                }
                None => (METRIC_NAME.into(), name),
            });
        }
    }
    (Labels::from_pairs(pairs), rest.trim_start_matches('}'))
}

pub fn samples(text: &str) -> Vec<Option<Sample>> {
    static ITEM: LazyLock<Regex> = LazyLock::new(|| {
        let value = r"\{\{.*?\}\}|_|stale|[+-]?(?i:inf|nan|[\d.]+(?:e[+-]?\d+)?)";
        Regex::new(&format!(r"({value})(?:([+-])({value}))?(?:x(\d+))?")).unwrap()
    });
    assert_eq!(ITEM.replace_all(text, "").trim(), "", "cannot read {text}");
    let mut all = Vec::new();
    for item in ITEM.captures_iter(text) {
        let times = item.get(4).map(|times| times.as_str().parse::<usize>().unwrap());
        if &item[1] == "_" {
            all.extend(vec![None; times.unwrap_or(1)]);
            continue;
        }
        let mut next = sample(&item[1]);
        for _ in 0..=times.unwrap_or(0) {
            all.push(Some(next.clone()));
            if let Some(step) = item.get(3) {
                advance(
                    &mut next,
                    &sample(step.as_str()),
                    if &item[2] == "+" { 1.0 } else { -1.0 },
                );
            }
        }
    }
    all
}

fn sample(text: &str) -> Sample {
    static FIELD: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"(\w+):(\[.*?\]|[^\s}]+)").unwrap());
    if !text.starts_with("{{") {
        return Sample::Float(if text == "stale" { STALE_NAN } else { text.parse().unwrap() });
    }
    let fields: BTreeMap<&str, &str> =
        FIELD.captures_iter(text).map(|found| found.extract::<2>().1.into()).collect();
    let list = |name| -> Vec<f64> {
        let text = fields.get(name).unwrap_or(&"").trim_matches(['[', ']']);
        text.split_whitespace().map(|number| number.parse().unwrap()).collect()
    };
    let number = |name| list(name).pop().unwrap_or_default();
    let spans = |offset, buckets| {
        vec![Span { offset: number(offset) as i32, length: list(buckets).len() as u32 }]
    };
    Sample::Histogram(Box::new(Histogram {
        counter_reset_hint: match fields.get("counter_reset_hint") {
            Some(&"reset") => CounterResetHint::Reset,
            Some(&"not_reset") => CounterResetHint::NotReset,
            Some(&"gauge") => CounterResetHint::Gauge,
            _ => CounterResetHint::Unknown,
        },
        schema: number("schema") as i32,
        zero_threshold: number("z_bucket_w"),
        zero_count: number("z_bucket"),
        count: number("count"),
        sum: number("sum"),
        positive_spans: spans("offset", "buckets"),
        negative_spans: spans("n_offset", "n_buckets"),
        positive_buckets: list("buckets"),
        negative_buckets: list("n_buckets"),
        custom_values: list("custom_values"),
    }))
}

/// Adds a step to a sample, without the arithmetic under test. Histograms have one span a side.
fn advance(sample: &mut Sample, step: &Sample, sign: f64) {
    let finer_by = match (&*sample, step) {
        (Sample::Histogram(histogram), Sample::Histogram(step)) => step.schema - histogram.schema,
        _ => 0,
    };
    let side = |span: &mut Span, counts: &mut Vec<f64>, offset: i32, steps: &[f64]| {
        let mut all: BTreeMap<_, _> = (span.offset..).zip(counts.drain(..)).collect();
        for (index, step) in (offset..).zip(steps) {
            *all.entry(((index - 1) >> finer_by) + 1).or_default() += sign * step;
        }
        if let Some((&first, &last)) = all.keys().next().zip(all.keys().last()) {
            counts.extend((first..=last).map(|index| all.get(&index).copied().unwrap_or_default()));
            *span = Span { offset: first, length: counts.len() as u32 };
        }
    };
    match (sample, step) {
        (Sample::Float(value), Sample::Float(step)) => *value += sign * step,
        (Sample::Histogram(h), Sample::Histogram(step)) => {
            assert!(h.schema <= step.schema && h.custom_values == step.custom_values);
            h.count += sign * step.count;
            h.sum += sign * step.sum;
            h.zero_count += sign * step.zero_count;
            h.zero_threshold = h.zero_threshold.max(step.zero_threshold);
            if step.counter_reset_hint == CounterResetHint::Gauge {
                h.counter_reset_hint = CounterResetHint::Gauge;
            }
            let positive = step.positive_spans[0].offset;
            let negative = step.negative_spans[0].offset;
            side(
                &mut h.positive_spans[0],
                &mut h.positive_buckets,
                positive,
                &step.positive_buckets,
            );
            side(
                &mut h.negative_spans[0],
                &mut h.negative_buckets,
                negative,
                &step.negative_buckets,
            );
        }
        _ => panic!("a float and a histogram cannot be added"),
    }
}

/// The series of a `load` block. If one is given twice, the last stands.
pub fn load<'a>(interval: i64, lines: impl IntoIterator<Item = &'a str>) -> Data {
    let series = lines.into_iter().map(labels).map(|(labels, rest)| {
        let timed = (0..).map(|index| index * interval).zip(samples(rest));
        (labels, timed.filter_map(|(time, sample)| Some((time, sample?))).collect())
    });
    series.collect::<BTreeMap<_, _>>().into_iter().collect()
}

/// One scrape's bounds with their cumulative counts, its `_count` and its `_sum`.
type Classic = (Vec<(f64, f64)>, Option<f64>, f64);

/// The classic histograms in `data`, as native ones with custom buckets.
pub fn as_custom_buckets(data: &Data) -> Data {
    let mut all = BTreeMap::<Labels, BTreeMap<i64, Classic>>::new();
    for (labels, samples) in data {
        let Some((name, part)) = labels.get(METRIC_NAME).unwrap().rsplit_once('_') else {
            continue;
        };
        let bound = labels.get("le").and_then(|bound| bound.parse().ok());
        if !matches!((part, bound), ("bucket", Some(_)) | ("count" | "sum", _)) {
            continue;
        }
        let steps = all.entry(labels.with(METRIC_NAME, name).with("le", "")).or_default();
        for (time, sample) in samples {
            let &Sample::Float(value) = sample else { continue };
            let (buckets, count, sum) = steps.entry(*time).or_default();
            match (part, bound) {
                ("bucket", Some(bound)) => buckets.push((bound, value)),
                ("count", _) => *count = Some(value),
                _ => *sum = value,
            }
        }
    }
    let convert = |(time, (mut buckets, count, sum)): (i64, Classic)| {
        buckets.sort_by(|a, b| a.0.total_cmp(&b.0));
        buckets.dedup_by_key(|bucket| bucket.0);
        let count = count.or(buckets.last().map(|last| last.1)).unwrap_or_default();
        buckets.retain(|bucket| bucket.0 != f64::INFINITY);
        let cumulative: Vec<_> =
            [0.0].into_iter().chain(buckets.iter().map(|b| b.1)).chain([count]).collect();
        let histogram = Histogram {
            schema: CUSTOM_BUCKETS_SCHEMA,
            count,
            sum,
            positive_spans: vec![Span { offset: 0, length: buckets.len() as u32 + 1 }],
            positive_buckets: cumulative
                .array_windows()
                .map(|[below, up_to]| up_to - below)
                .collect(),
            custom_values: buckets.iter().map(|bucket| bucket.0).collect(),
            ..Histogram::default()
        };
        (time, Sample::Histogram(Box::new(histogram)))
    };
    all.into_iter()
        .map(|(labels, steps)| (labels, steps.into_iter().map(convert).collect()))
        .collect()
}
