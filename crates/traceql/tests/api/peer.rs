//! Compares generated queries with a real Tempo, if `TEMPO_URL` and `TEMPO_OTLP_URL` name an
//! empty one. The differences that are known are listed in `docs/compatibility/tempo.md`.

use std::{collections::BTreeMap, time::Duration};

use rand::{SeedableRng, rngs::StdRng};
use serde_json::Value as Json;

use crate::{
    generate::{self, DURATION_SECONDS},
    server::{Server, encode, items, span_ids, target},
};

/// Every point that is not 0, to nine digits.
fn points(reply: &Json) -> BTreeMap<String, String> {
    let mut points = BTreeMap::new();
    for series in items(&reply["series"]) {
        let plain =
            |value: &Json| value.as_f64().map_or(value.to_string(), |float| float.to_string());
        let label = |label: &Json| {
            let value = label["value"].as_object().and_then(|typed| typed.values().next());
            format!("{}={}", label["key"], value.map(plain).unwrap_or_default())
        };
        let labels = itertools::join(items(&series["labels"]).iter().map(label), ",");
        for sample in items(&series["samples"]) {
            if let Some(value) = sample["value"].as_f64().filter(|&value| value != 0.0) {
                points
                    .insert(format!("{labels}@{}", sample["timestampMs"]), format!("{value:.8e}"));
            }
        }
    }
    points
}

#[tokio::test(flavor = "multi_thread")]
async fn generated_queries_are_compared_with_tempo() {
    let Some(url) = treering_core::testing::peer_url("TEMPO_URL") else { return };
    let otlp_url = std::env::var("TEMPO_OTLP_URL").expect("TEMPO_OTLP_URL is set too");
    let rng = &mut StdRng::seed_from_u64(11);
    // Tempo takes only recent spans, and leaves the last 30 s out of its answers.
    let first = treering_eval::http::now().millis() as u64 / 1_000 - DURATION_SECONDS;
    let spans = generate::traces(rng, 100, first).concat();
    let server = Server::new().await;
    let client = reqwest::Client::new();
    server.write(&spans).await;
    let push = client.post(otlp_url).header("Content-Type", "application/x-protobuf");
    push.body(encode(&spans)).send().await.unwrap().error_for_status().unwrap();
    tokio::time::sleep(Duration::from_secs(60)).await;

    let start = (first - 10).to_string();
    let end = (first + DURATION_SECONDS).to_string();
    let both = async |path: &str, query: &str| {
        let params = [
            ("q", query),
            ("start", &start),
            ("end", &end),
            ("limit", "200"),
            ("spss", "99"),
            ("step", "10s"),
        ];
        let theirs = client.get(url.clone() + &target(path, &params)).send().await.unwrap();
        [server.json(path, &params).await, theirs.json().await.unwrap_or_default()]
    };
    let mut outcomes = BTreeMap::<_, usize>::new();
    for round in 0..500 {
        let (query, _) = generate::query(rng, round % 2);
        let function = generate::metrics_function(rng);
        let mut record = |is_equal: bool, function: &str| {
            let outcome = if is_equal { Some("equal") } else { known_cause(&query, function) };
            let outcome =
                outcome.unwrap_or_else(|| panic!("Tempo differs on {query} | {function}"));
            *outcomes
                .entry((if function.is_empty() { "search" } else { "metrics" }, outcome))
                .or_default() += 1;
        };
        let [ours, theirs] = both("/api/search", &query).await.each_ref().map(span_ids);
        record(ours == theirs, "");
        if ours == theirs {
            let replies = both("/api/metrics/query_range", &format!("{query} | {function}")).await;
            record(points(&replies[0]) == points(&replies[1]), &function);
        }
    }
    for ((kind, outcome), count) in &outcomes {
        println!("{kind}: {count} {outcome}");
    }
    assert!(outcomes[&("metrics", "equal")] > 250, "most queries have none of the known causes");
}

/// Why Tempo may answer a query otherwise than its documents say.
fn known_cause(query: &str, function: &str) -> Option<&'static str> {
    let is_tested_and_used = |field: &&str| query.contains(field) && function.contains(field);
    let fields = ["duration", "name", "status", "span.n", "span.load", "colour", "zone"];
    if function.starts_with("sum_over_time") {
        Some("a span without the attribute resets the sum")
    } else if query.contains("event") {
        Some("several conditions on events")
    } else if query.contains("&>>") || query.contains("&<<") {
        Some("a union of ancestors and descendants")
    } else if query.contains("true") && query.contains("||") {
        Some("an alternative that tests no field")
    } else {
        fields.iter().any(is_tested_and_used).then_some("a field that is both tested and measured")
    }
}
