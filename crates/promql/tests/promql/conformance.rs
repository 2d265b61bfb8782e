//! Runs test scripts, Prometheus's and our own, on each layout of storage.

use std::{fs, path::Path};

use regex::Regex;
use treering_core::literal::quoted;
use treering_core::{Labels, Query};
use treering_engine::local::Local;
use treering_promql::{Answer, Data, Histogram, Timing, Value, evaluate};

use crate::{
    script::{self, millis},
    store::{LAYOUTS, Layout, Sample, store},
};

/// Evaluations whose answers differ, by script and line. Each must still differ.
const EXCLUDED: [(&str, &[usize]); 2] = [
    // These expect the flag `use-start-timestamps`. Start timestamps are not stored.
    (
        "start_timestamps.test",
        &[
            8, 13, 18, 24, 29, 34, 47, 71, 79, 87, 149, 174, 194, 259, 282, 299, 326, 418, 422,
            438, 441, 444, 448, 465, 471, 477, 490, 507, 515, 520, 536, 541,
        ],
    ),
    // These expect NaN from `min_of` and `max_of`, which Prometheus 3.17 corrects.
    ("functions.test", &[2551, 2554, 2557, 2560]),
];

pub type Rows = Vec<(Labels, Vec<(i64, Value)>)>;

#[tokio::test(flavor = "multi_thread")]
async fn prometheus_scripts_pass_on_every_layout() {
    let Some(folder) = crate::corpus("promqltest-newer") else { return };
    check_folder(&folder).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn our_own_scripts_pass_on_every_layout() {
    check_folder(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/scripts")).await;
}

async fn check_folder(folder: &Path) {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let paths: Vec<_> =
        paths.filter(|path| path.extension().is_some_and(|end| end == "test")).collect();
    for layout in LAYOUTS {
        let mut passed = 0;
        let mut total = 0;
        let mut faults = Vec::new();
        for path in &paths {
            let name = path.file_name().unwrap().to_str().unwrap();
            for (line, outcome) in run(&fs::read_to_string(path).unwrap(), layout).await {
                passed += usize::from(outcome.is_ok());
                total += 1;
                let is_excluded =
                    EXCLUDED.iter().any(|(script, lines)| *script == name && lines.contains(&line));
                match (outcome, is_excluded) {
                    (Err(fault), false) => faults.push(format!("{name}:{line}: {fault}")),
                    (Ok(()), true) => faults.push(format!("{name}:{line} is excluded, but passes")),
                    _ => {}
                }
            }
        }
        println!("{layout:?}: {passed} of {total} evaluations pass");
        assert!(passed > 0 && faults.is_empty(), "{}", faults.join("\n"));
    }
}

/// The outcome of each evaluation, by line.
async fn run(text: &str, layout: Layout) -> Vec<(usize, Result<(), String>)> {
    let lines: Vec<_> = text.lines().map(str::trim).collect();
    let is_command = |line: &str| {
        matches!(
            line.split(' ').next(),
            Some("load" | "load_with_nhcb" | "clear" | "eval" | "eval_fail" | "eval_warn")
        )
    };
    let mut data = Vec::new();
    let mut local = None;
    let mut outcomes = Vec::new();
    for (index, command) in lines.iter().enumerate().filter(|line| is_command(line.1)) {
        let body = lines[index + 1..].iter().copied().take_while(|line| !is_command(line));
        let body: Vec<_> = body.filter(|line| !line.is_empty() && !line.starts_with('#')).collect();
        match command.split_once(' ') {
            Some((verb @ ("eval" | "eval_fail" | "eval_warn"), rest)) => {
                let body = match verb {
                    "eval_fail" => vec!["expect fail"],
                    "eval_warn" => [vec!["expect warn"], body].concat(),
                    _ => body,
                };
                if local.is_none() {
                    local = Some(store(&data, layout).await);
                }
                let outcome = eval(local.as_ref().unwrap(), rest, &body).await;
                outcomes.push((index + 1, outcome.map_err(|fault| format!("{rest}\n    {fault}"))));
                continue;
            }
            Some((load, interval)) => {
                let lines = body.into_iter().filter(|line| !line.contains("@st"));
                let loaded = script::load(millis(interval.trim()), lines);
                if load == "load_with_nhcb" {
                    data.extend(script::as_custom_buckets(&loaded));
                }
                data.extend(loaded);
            }
            None => data.clear(),
        }
        local = None;
    }
    outcomes
}

async fn eval(local: &Local, command: &str, body: &[&str]) -> Result<(), String> {
    let words: Vec<_> = command.split_whitespace().collect();
    let (timing, used) = match words[..] {
        ["range", "from", start, "to", end, "step", step, ..] => {
            (Timing::range(millis(start), millis(end), millis(step)), 7)
        }
        ["instant", "at", time, ..] => (Timing::instant(millis(time)), 3),
        _ => (Timing::instant(0), 1),
    };
    let text = words[..used].iter().fold(command, |rest, word| rest[word.len()..].trim_start());
    let (expects, lines): (Vec<&str>, Vec<&str>) =
        body.iter().partition(|line| line.starts_with("expect "));
    let expect = |kind: &str| -> Vec<&str> {
        expects
            .iter()
            .filter_map(|line| line["expect ".len()..].strip_prefix(kind))
            .map(str::trim)
            .collect()
    };
    let Answer { data, warnings, infos } =
        match (evaluate(local, &Query::default(), text, timing).await, &expect("fail")[..]) {
            (Ok(answer), []) => answer,
            (Err(error), [pattern]) if fits(pattern, &error.to_string()) => return Ok(()),
            (outcome, _) => return Err(format!("expected {expects:?}, got {outcome:?}")),
        };
    for (kind, notes) in [("warn", warnings), ("info", infos)] {
        let patterns = expect(kind);
        let all_seen = patterns.iter().all(|pattern| notes.iter().any(|note| fits(pattern, note)));
        let all_expected =
            notes.iter().all(|note| patterns.iter().any(|pattern| fits(pattern, note)));
        let is_checked = !patterns.is_empty() || !expect(&format!("no_{kind}")).is_empty();
        if is_checked && !(all_seen && all_expected) {
            return Err(format!("expected {expects:?}, got {notes:?}"));
        }
    }
    if let [string] = expect("string")[..] {
        let same =
            matches!(&data, Data::String(got) if got.as_bytes() == quoted(string).unwrap().0);
        return same.then_some(()).ok_or(format!("got {data:?}"));
    }
    let (start, step) =
        match expect("range vector").first().map(|rest| rest.split(' ').collect::<Vec<_>>()) {
            Some(words) => (millis(words[1]), millis(words[5])),
            None => (timing.start, timing.step.unwrap_or_default()),
        };
    let ordered = !expect("ordered").is_empty();
    let is_instant_vector = matches!(data, Data::Scalar(_) | Data::Vector(_));
    compare(&lines, start, step, ordered, rows(data, timing.start))?;

    // An instant query is also the middle step of a range query.
    let depends_on_range =
        ["start(", "end(", "range(", "step("].iter().any(|word| text.contains(word));
    if is_instant_vector && !depends_on_range {
        let around = Timing::range(start - 60_000, start + 60_000, 60_000);
        let answer = evaluate(local, &Query::default(), text, around)
            .await
            .map_err(|e| format!("as a range: {e}"))?;
        let mut rows = rows(answer.data, start);
        rows.iter_mut().for_each(|row| row.1.retain(|point| point.0 == start));
        rows.retain(|row| !row.1.is_empty());
        compare(&lines, start, step, false, rows)
            .map_err(|fault| format!("as a range: {fault}"))?;
    }
    Ok(())
}

/// Whether a message fits `msg: …`, `regex: …` or nothing. A note may be given without its place.
fn fits(pattern: &str, message: &str) -> bool {
    match pattern.split_once(':').map(|(kind, wanted)| (kind, wanted.trim())) {
        Some(("msg", wanted)) => {
            message == wanted || message.rsplit_once(" (1:").is_some_and(|m| m.0 == wanted)
        }
        Some((_, wanted)) => Regex::new(wanted).unwrap().is_match(message),
        None => true,
    }
}

pub fn rows(data: Data, time: i64) -> Rows {
    match data {
        Data::Scalar(value) => vec![(Labels::default(), vec![(time, value.into())])],
        Data::Vector(all) => {
            all.into_iter().map(|(labels, value)| (labels, vec![(time, value)])).collect()
        }
        Data::Matrix(all) => all.into_iter().map(|series| (series.labels, series.points)).collect(),
        Data::String(text) => panic!("{text:?} is a string"),
    }
}

fn compare(
    lines: &[&str],
    start: i64,
    step: i64,
    ordered: bool,
    mut got: Rows,
) -> Result<(), String> {
    let mut wanted = Vec::new();
    for line in lines {
        let (labels, rest) = if line.parse::<f64>().is_ok() {
            (Labels::default(), *line)
        } else {
            script::labels(line)
        };
        let points = (0..).zip(script::samples(rest)).filter_map(|(index, sample)| {
            let value = match sample? {
                Sample::Float(value) => Value::Float(value),
                Sample::Histogram(stored) => Histogram::from_stored(&stored, None).unwrap().into(),
            };
            Some((start + index * step, value))
        });
        wanted.push((labels, points.collect::<Vec<_>>()));
    }
    wanted.retain(|row| !row.1.is_empty());
    if !ordered {
        [&mut wanted, &mut got].into_iter().for_each(|rows| rows.sort_by(|a, b| a.0.cmp(&b.0)));
    }
    let with_hints =
        lines.iter().all(|line| line.matches("{{").count() == line.matches("_hint").count());
    same(&wanted, &got, 1e-6, with_hints)
        .then_some(())
        .ok_or(format!("wanted {wanted:?}\n    got    {got:?}"))
}

/// Whether results are equal, within a relative `tolerance`.
pub fn same(a: &Rows, b: &Rows, tolerance: f64, with_hints: bool) -> bool {
    fn all<T>(a: &[T], b: &[T], same: impl Fn(&T, &T) -> bool) -> bool {
        a.len() == b.len() && a.iter().zip(b).all(|(a, b)| same(a, b))
    }
    let close = |a: &f64, b: &f64| {
        a == b
            || (a.is_nan() && b.is_nan())
            || (a - b).abs() < tolerance * (a.abs() + b.abs()).min(f64::MAX)
    };
    let same_value = |a: &Value, b: &Value| match (a, b) {
        (Value::Float(a), Value::Float(b)) => close(a, b),
        (Value::Histogram(a), Value::Histogram(b)) => {
            let [a, b] = [a, b].map(|histogram| Histogram::clone(histogram).compact());
            let bucket = |a: &(i32, f64), b: &(i32, f64)| a.0 == b.0 && close(&a.1, &b.1);
            (a.schema, a.zero_threshold, &a.bounds) == (b.schema, b.zero_threshold, &b.bounds)
                && (a.hint == b.hint || !with_hints)
                && all(&[a.count, a.sum, a.zero_count], &[b.count, b.sum, b.zero_count], close)
                && all(&a.positive, &b.positive, bucket)
                && all(&a.negative, &b.negative, bucket)
        }
        _ => false,
    };
    all(a, b, |a, b| a.0 == b.0 && all(&a.1, &b.1, |a, b| a.0 == b.0 && same_value(&a.1, &b.1)))
}
