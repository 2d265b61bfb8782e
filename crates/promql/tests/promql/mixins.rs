//! Every expression of real dashboards and alert rules runs, on a real exporter's series.

use std::{collections::BTreeSet, fs};

use regex::{Captures, Regex};
use serde_json::Value as Json;
use treering_core::Query;
use treering_promql::{Timing, evaluate};

use crate::{
    conformance::rows,
    corpus, script,
    store::{Data, Layout, Sample, store},
};

/// Collects every `expr`, also from dashboards that are embedded as text.
fn expressions(document: &Json, found: &mut BTreeSet<String>) {
    match document {
        Json::Array(items) => items.iter().for_each(|item| expressions(item, found)),
        Json::Object(fields) => {
            found.extend(
                fields
                    .get("expr")
                    .and_then(Json::as_str)
                    .filter(|e| !e.is_empty())
                    .map(String::from),
            );
            fields.values().for_each(|field| expressions(field, found));
        }
        Json::String(text) if text.starts_with('{') => {
            expressions(&serde_json::from_str(text).unwrap_or_default(), found);
        }
        _ => {}
    }
}

/// Twenty minutes of scrapes, in which each counter grows.
fn scrapes(exposition: &str) -> Data {
    let lines = exposition.lines().filter(|line| !line.starts_with('#'));
    let series = lines.map(script::labels).map(|(labels, value)| {
        let value: f64 = value.trim().parse().unwrap();
        let grows = labels.get("__name__").unwrap().ends_with("_total");
        let samples =
            (0..40).map(|n| (n * 30_000, Sample::Float(value + f64::from(grows) * n as f64)));
        (
            labels
                .with("job", "node-exporter")
                .with("instance", "chosen")
                .with("cluster", "chosen"),
            samples.collect(),
        )
    });
    series.collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn every_dashboard_and_rule_expression_runs() {
    let folders = ["node-exporter", "kubernetes-mixin", "dashboards-node-exporter"].map(corpus);
    let [Some(exporter), Some(mixin), Some(dashboards)] = folders else { return };
    let mut found = BTreeSet::new();
    for entry in fs::read_dir(mixin).unwrap().chain(fs::read_dir(dashboards).unwrap()) {
        let path = entry.unwrap().path();
        if path.extension().is_some() {
            expressions(&serde_norway::from_slice(&fs::read(path).unwrap()).unwrap(), &mut found);
        }
    }
    let data = scrapes(&fs::read_to_string(exporter.join("e2e-output.txt")).unwrap());
    let local = store(&data, Layout::Scattered).await;
    let variable = Regex::new(r"\$\{?([a-zA-Z_]\w*)(:\w+)?\}?").unwrap();
    let mut with_results = 0;
    for expression in &found {
        let text = variable.replace_all(expression, |found: &Captures<'_>| match &found[1] {
            "__rate_interval" | "__interval" | "interval" | "resolution" => "5m",
            "job" => "node-exporter",
            _ => "chosen",
        });
        for timing in [Timing::instant(1_100_000), Timing::range(0, 1_200_000, 60_000)] {
            let answer = evaluate(&local, &Query::default(), &text, timing).await;
            let data = answer.unwrap_or_else(|error| panic!("{text}: {error}")).data;
            with_results += usize::from(timing.step.is_some() && !rows(data, 0).is_empty());
        }
    }
    println!("{} distinct expressions run, and {with_results} have results", found.len());
    assert!(found.len() > 700 && with_results > 200);
}
