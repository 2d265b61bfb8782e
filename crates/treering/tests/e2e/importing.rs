//! What the tests of imports share.

use std::process::Command;

use reqwest::blocking::RequestBuilder;
use serde_json::{Value, json};

use crate::harness::{Cluster, HTTP, TREERING, now_millis};

/// A whole second that is old enough for an import to fence it, and the next minutes, at once.
pub fn past_second() -> i64 {
    now_millis() / 1000 * 1000 - 600_000
}

pub fn import_command(source: &str, target: &str, signal: &str, times: [i64; 2]) -> Command {
    let [start, end] = times.map(|millis| (millis / 1000).to_string());
    let mut command = Command::new(TREERING);
    command.args(["import", source, "--signal", signal, "--url", target]);
    command.args(["--start", &start, "--end", &end]);
    command
}

/// Returns what it says if it fails.
pub fn try_import(
    source: &str,
    target: &str,
    signal: &str,
    times: [i64; 2],
    flags: &[&str],
) -> Result<(), String> {
    let output = import_command(source, target, signal, times).args(flags).output().unwrap();
    output.status.success().then_some(()).ok_or_else(|| String::from_utf8(output.stderr).unwrap())
}

pub fn import(old: &Cluster, new: &Cluster, signal: &str, times: [i64; 2]) {
    try_import(old.url(0), new.url(0), signal, times, &[]).unwrap();
}

/// An OTLP request with one metric of deltas. `kind` is its field, such as `sum`.
pub fn export_deltas(url: &str, [name, kind]: [&str; 2], points: &[Value]) -> RequestBuilder {
    let metric = json!({"name": name, kind: {"aggregationTemporality": 1, "dataPoints": points}});
    let body = json!({"resourceMetrics": [{"scopeMetrics": [{"metrics": [metric]}]}]});
    HTTP.post(format!("{url}/v1/metrics")).json(&body)
}
