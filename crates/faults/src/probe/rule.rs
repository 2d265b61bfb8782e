//! A recording rule whose value is its own time. Whichever nodes evaluate it, no time may be left out.

use anyhow::Result;
use rand::prelude::*;
use serde_json::Value;

use super::{Ask, Prober, Setting};
use crate::query::{items, seconds_to_ms};

const INTERVAL_MS: i64 = 5000;
const BEGUN: &str = "it has samples";

pub async fn play(prober: &Prober, setting: Setting, mut random: StdRng) {
    let name = &setting.name;
    let rule = format!("{{record: {name}, expr: vector(time())}}");
    let group = format!("{{name: {name}, interval: {INTERVAL_MS}ms, rules: [{rule}]}}");
    let request = |url: &str| {
        let request = prober.client.http.post(format!("{url}/prometheus/config/v1/rules/probes"));
        request.header("content-type", "application/yaml").body(group.clone())
    };
    if prober.store(setting.probe, None, request, &mut random).await {
        let end = prober.client.history.now_ms() / 1000 + 3600;
        let ask = setting.ask(format!("/api/v1/query?query={name}[2h]&time={end}"), [BEGUN]);
        let ask = Ask { since_ms: None, ..ask };
        prober.rules.lock().push((prober.client.history.now_ms(), ask));
    }
}

pub fn facts(reply: &Value) -> Result<Vec<String>> {
    let mut facts = Vec::new();
    for series in items(&reply["data"]["result"]) {
        facts.push(BEGUN.into());
        let mut due_ms = None;
        for point in items(&series["values"]) {
            let time_ms = seconds_to_ms(&point[0])?;
            if seconds_to_ms(&point[1])? != time_ms {
                facts.push(format!("{point} has another time's value"));
            }
            if let Some(due_ms) = due_ms.replace(time_ms + INTERVAL_MS).filter(|it| *it != time_ms)
            {
                facts.push(format!("{time_ms} came where {due_ms} was due"));
            }
        }
    }
    Ok(facts)
}
