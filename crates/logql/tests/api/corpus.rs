//! Runs Loki's own test scripts and benchmark queries, which lie outside the repository.

use std::{fs, path::PathBuf};

use regex::Regex;
use serde_json::Value;
use treering_core::{Labels, testing::corpus};
use treering_eval::text::parse_duration;

use crate::{
    generate,
    support::{Layout, Line, START, Store, close, items, labels},
};

fn files(folder: &str, extension: &str) -> Vec<PathBuf> {
    let Some(folder) = corpus(folder) else { return Vec::new() };
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|found| found == extension)).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn every_script_passes_in_every_layout() {
    let mut evaluations = 0;
    let mut failures = Vec::new();
    for path in files("logqltest", "logqltest") {
        let commands = commands(&fs::read_to_string(&path).unwrap());
        for layout in Layout::ALL {
            let mut lines = Vec::new();
            let mut store = None;
            for (command, body) in &commands {
                match command.as_str() {
                    "clear" => (lines, store) = (Vec::new(), None),
                    "load" => {
                        lines.extend(body.iter().flat_map(|entry| load(entry)));
                        store = None;
                    }
                    _ => {
                        if store.is_none() {
                            store = Some(Store::new(layout, &lines).await);
                        }
                        evaluations += usize::from(layout == Layout::Head);
                        if let Err(cause) = evaluate(store.as_ref().unwrap(), command, body).await {
                            failures.push(format!(
                                "{layout:?}: {command}\n  expected {body:?}\n  {cause}"
                            ));
                        }
                    }
                }
            }
        }
    }
    println!("{evaluations} evaluations in each of {} layouts", Layout::ALL.len());
    assert!(failures.is_empty(), "{} failed:\n{}", failures.len(), failures.join("\n"));
}

#[tokio::test(flavor = "multi_thread")]
async fn every_benchmark_query_runs() {
    let store = Store::new(Layout::Spread, &generate::well_formed_lines()).await;
    let mut count = 0;
    for suite in ["fast", "regression", "exhaustive"] {
        for path in files(&format!("logql-queries/{suite}"), "yaml") {
            let text = fs::read_to_string(path).unwrap();
            for query in text.lines().filter_map(|line| line.trim().strip_prefix("query: ")) {
                let query = query
                    .trim_matches('\'')
                    .replace("${SELECTOR}", r#"{namespace="prod"}"#)
                    .replace("${RANGE}", "5m")
                    .replace("${LABEL_NAME}", "pod")
                    .replace("${LABEL_VALUE}", "a");
                // The lines are in one format, which is the one that the query parses first.
                let format = if query.contains("| json") { "json" } else { "logfmt" };
                let query =
                    query.replace("{namespace=", &format!("{{format=\"{format}\", namespace="));
                store.range(&query, &[]).await.unwrap_or_else(|error| panic!("{query}: {error:?}"));
                count += 1;
            }
        }
    }
    println!("{count} queries ran");
}

/// Each command with its indented lines, less comments.
fn commands(script: &str) -> Vec<(String, Vec<String>)> {
    let code = Regex::new(r#"^(?:[^"`#]|"(?:[^"\\]|\\.)*"|`[^`]*`)*"#).unwrap();
    let mut commands = Vec::<(String, Vec<String>)>::new();
    for line in script.lines() {
        match code.find(line).unwrap().as_str().trim() {
            "" => {}
            text if line.starts_with(' ') => commands.last_mut().unwrap().1.push(text.into()),
            text => commands.push((text.into(), Vec::new())),
        }
    }
    commands
}

fn time(offset: &str) -> i64 {
    START + parse_duration(offset).unwrap()
}

fn load(entry: &str) -> Vec<Line> {
    static SHAPE: std::sync::LazyLock<Regex> = std::sync::LazyLock::new(|| {
        let repeat = r"(?:\s*\[repeat\s+every\s+(\S+)\s+for\s+(\d+)\s*\])?";
        Regex::new(&format!(r#"^(\{{.*?\}})\s+["`](.*)["`]\s+@\s*(\S+){repeat}(.*)$"#)).unwrap()
    });
    let parts = SHAPE.captures(entry).unwrap_or_else(|| panic!("cannot read {entry}"));
    let step = parts.get(4).map_or(0, |step| parse_duration(step.as_str()).unwrap());
    let count = parts.get(5).map_or(1, |count| count.as_str().parse().unwrap());
    // An empty value is no label in a stream's name, but it is one in metadata.
    let stream = Labels::from_pairs(labels(&parts[1]).iter());
    let metadata = labels(&parts[6]);
    let line = |index: i64| Line {
        stream: stream.clone(),
        time: time(&parts[3]) + index * step,
        text: parts[2].replace("{{.i}}", &index.to_string()),
        metadata: metadata.clone(),
    };
    (0..count).map(line).collect()
}

type Row = (Labels, Vec<(f64, f64)>);

async fn evaluate(store: &Store, command: &str, body: &[String]) -> Result<(), String> {
    let words: Vec<_> = command.split_whitespace().collect();
    let (path, start, end, step, skipped) = match words[1] {
        "instant" => ("query", time(words[3]), time(words[3]), 1, 4),
        _ => ("query_range", time(words[3]), time(words[5]), time(words[7]) - START, 8),
    };
    let query =
        words[..skipped].iter().fold(command, |rest, word| &rest.trim_start()[word.len()..]);
    let [first, last, width] =
        [start.to_string(), end.to_string(), (step as f64 / 1e9).to_string()];
    let params =
        [("query", query), ("time", &first), ("start", &first), ("end", &last), ("step", &width)];
    let reply = store.call(path, &params).await;
    if let Some(expected) = body[0].strip_prefix("expect fail") {
        let pattern = match expected.split_once(": ") {
            Some((" msg", text)) => regex::escape(text),
            other => other.map_or("", |(_, pattern)| pattern).into(),
        };
        return match reply {
            Err((400..500, text)) if Regex::new(&pattern).unwrap().is_match(&text) => Ok(()),
            other => Err(format!("got {other:?}")),
        };
    }
    let mut actual = rows(&reply.map_err(|failure| format!("got {failure:?}"))?["data"]);
    let series =
        body.iter().filter(|line| !line.starts_with("expect") && !line.starts_with("skip"));
    let mut expected: Vec<Row> = series
        .map(|line| {
            let (names, values) = line.rsplit_once('}').unwrap_or(("", line));
            let values = values.split_whitespace().flat_map(points).zip(0..);
            let timed = |(value, index): (Option<f64>, i64)| {
                Some(((start + index * step) as f64 / 1e9, value?))
            };
            (labels(names), values.filter_map(timed).collect())
        })
        .collect();
    if body[0] != "expect ordered" {
        expected.sort_by(|a, b| a.0.cmp(&b.0));
        actual.sort_by(|a, b| a.0.cmp(&b.0));
    }
    let same_point =
        |(a, b): (&(f64, f64), &(f64, f64))| (a.0 - b.0).abs() < 1e-4 && close(a.1, b.1);
    let same_row = |(a, b): (&Row, &Row)| {
        a.0 == b.0 && a.1.len() == b.1.len() && a.1.iter().zip(&b.1).all(same_point)
    };
    let same = actual.len() == expected.len() && actual.iter().zip(&expected).all(same_row);
    if same { Ok(()) } else { Err(format!("got {actual:?}")) }
}

/// Expands `_`, `1.5`, `4x3` or `2+3x2`.
fn points(text: &str) -> Vec<Option<f64>> {
    let (series, count) = text.split_once('x').unwrap_or((text, "0"));
    let sign = series.rfind(['+', '-']).filter(|_| series.parse::<f64>().is_err());
    let (base, step) = sign.map_or((series, "0"), |at| series.split_at(at));
    let value = |index| {
        (base != "_")
            .then(|| base.parse::<f64>().unwrap() + f64::from(index) * step.parse::<f64>().unwrap())
    };
    (0..=count.parse::<u32>().unwrap()).map(value).collect()
}

fn rows(data: &Value) -> Vec<Row> {
    let point =
        |point: &Value| (point[0].as_f64().unwrap(), point[1].as_str().unwrap().parse().unwrap());
    if data["resultType"] == "scalar" {
        return vec![(Labels::default(), vec![point(&data["result"])])];
    }
    let row = |series: &Value| {
        let names = series["metric"].as_object().unwrap().iter();
        let labels =
            Labels::from_sorted(names.map(|(name, value)| (name, value.as_str().unwrap())));
        let points = series.get("values").map_or(std::slice::from_ref(&series["value"]), items);
        (labels, points.iter().map(point).collect())
    };
    items(&data["result"]).iter().map(row).collect()
}
