//! Very large traces, and searches across many shards. `TREERING_LARGE` runs the first at full size.

use serde_json::json;
use treering_core::Timestamp;
use treering_engine::Phase;

use crate::server::*;

/// The sizes of traces and of a query's memory are divided by this.
fn divisor() -> u64 {
    if std::env::var_os("TREERING_LARGE").is_some() { 1 } else { 25 }
}

/// Trace 1 has `count` spans, and trace 2 one that starts in their midst.
async fn server_with(count: u64) -> Server {
    let mut server = Server::new().await;
    server.limits.memory_bytes /= divisor();
    for first in (1..=count).step_by(count as usize / 10) {
        let spans = (first..first + count / 10).map(|id| Span {
            attributes: json!({ "db.query.text": "SELECT id, state FROM orders WHERE id = $1", "row": id }),
            ..span(1, id, id / 4, ["batch", "worker", "store"][id as usize % 3], "step")
        });
        for spans in Vec::from_iter(spans).chunks(10_000) {
            server.write(spans).await;
        }
        if first + count / 10 <= count {
            server.local.flush().await.unwrap();
        }
        if first == 1 + count / 2 {
            server.write(&[span(2, count / 2, 0, "cart", "checkout")]).await;
            server.local.compact(Phase::Closed).await.unwrap();
        }
    }
    server
}

#[tokio::test]
async fn a_trace_of_half_a_million_spans_is_returned_by_every_api() {
    let count = 500_000 / divisor();
    let server = server_with(count).await;
    for (path, id) in [
        ("/api/traces/1", "\"spanId\""),
        ("/api/v2/traces/1", "\"spanId\""),
        ("/jaeger/api/traces/1", "\"operationName\""),
        ("/jaeger/api/v3/traces/1", "\"spanId\""),
    ] {
        let (status, body) = server.text(path, &[]).await;
        assert_eq!((status, body.matches(id).count() as u64), (200, count), "{path}: {body:.200}");
    }
}

#[tokio::test]
async fn searches_beside_a_trace_of_three_million_spans_are_answered() {
    let count = 3_000_000 / divisor();
    let server = server_with(count).await;
    for (query, traces) in [
        ("{}", 2),
        ("{ name = `checkout` }", 1),
        ("{ span.row = 77 }", 1),
        ("{ resource.service.name = `batch` } > { span.row = 12 }", 1),
        ("{} | count() < 5", 1),
    ] {
        let reply = server.json("/api/search", &[("q", query)]).await;
        assert_eq!(items(&reply["traces"]).len(), traces, "{query}");
    }
    assert_eq!(server.instant("{} | count_over_time()").await, count as f64 + 1.0);
}

#[tokio::test]
async fn the_newest_traces_are_found_although_one_shard_has_more_than_its_share() {
    let server = Server::new().await;
    server.local.scale(Timestamp::MIN, 16).await.unwrap();
    let seed = server.tenant.seed();
    let in_first_shard =
        |id: &u128| treering_core::Key::trace(seed, &id.to_be_bytes()).0 >> 60 == 0;
    let newest: Vec<_> = (1000..).filter(in_first_shard).take(30).collect();
    let spans = (1..200).chain(newest.clone()).map(|id| span(id, id as u64, 0, "cart", "work"));
    server.write(&Vec::from_iter(spans)).await;
    for limit in [1, 20, 30] {
        let reply = server.json("/api/search", &[("q", "{}"), ("limit", &limit.to_string())]).await;
        assert!(
            span_ids(&reply).into_iter().map(u128::from).eq(newest[30 - limit..].iter().copied())
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_comparison_does_not_hold_every_attribute_of_whole_traces() {
    const TRACES: u64 = 50_000;
    const SERVICES: [&str; 8] = ["a", "b", "c", "d", "e", "f", "g", "h"];
    let mut server = Server::new().await;
    let attributes = serde_json::Map::from_iter((0..24).map(|key| (format!("k{key}"), json!(1))));
    for first in (0..TRACES).step_by(TRACES as usize / 10) {
        for (rank, service) in (0..).zip(SERVICES) {
            let spans = (first..first + TRACES / 10).map(|trace| Span {
                attributes: attributes.clone().into(),
                ..span(
                    u128::from(trace) + 1,
                    8 * trace + rank + 1,
                    rank.min(1) * (8 * trace + 1),
                    service,
                    "work",
                )
            });
            server.write(&Vec::from_iter(spans)).await;
        }
        server.local.flush().await.unwrap();
    }
    server.local.compact(Phase::Closed).await.unwrap();
    let start = T0.to_string();
    let end = (T0 + 86_400).to_string();
    // One scan of whole traces with all their columns needs over 140 MiB, and two scans under 60.
    server.limits.memory_bytes = 120 << 20;
    let query = "{} | compare({ resource.service.name = `b` })";
    let reply =
        server.json("/api/metrics/query", &[("q", query), ("start", &start), ("end", &end)]).await;
    for field in ["span.k7", "rootServiceName"] {
        let is_of_field = |series: &&serde_json::Value| {
            items(&series["labels"]).iter().any(|label| label["key"] == field)
        };
        let counts = items(&reply["series"])
            .iter()
            .filter(is_of_field)
            .map(|series| series["value"].as_f64().unwrap());
        // Each span is in its side's total, and under its value.
        assert_eq!(counts.sum::<f64>(), 2.0 * 8.0 * TRACES as f64, "{field}");
    }
}
