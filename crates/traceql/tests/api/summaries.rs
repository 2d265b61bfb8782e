//! Counts and lists of values change what a query reads, and never what it answers.

use std::sync::Arc;

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, json};
use treering_core::{Phase, Timestamp, local::Local};
use treering_traces::SpanEngine;

use crate::server::{SECOND, Server, Span, T0, items, span};

const MINUTE: u64 = 60 * SECOND;
const MINUTES: u64 = 90;

/// A span that is sent in this minute, and may have begun in the one before.
fn random_span(rng: &mut StdRng, minute: u64) -> Span {
    let service = *["cart", "shop", "", "db"].choose(rng).unwrap();
    let offset = *[0, 1, MINUTE, rng.random_range(0..MINUTE * 5 / 4)].choose(rng).unwrap();
    let id = rng.random::<u64>() >> if rng.random_ratio(1, 8) { 8 } else { 0 };
    let odd = [json!(1), json!(1.0), json!("1"), json!(["1"]), json!(true), json!(null)];
    Span {
        id,
        kind: rng.random_range(1..3),
        status: *[0, 0, 2].choose(rng).unwrap(),
        start_nanos: T0 * SECOND + (minute + 1) * MINUTE - offset,
        duration_nanos: *[0, 1 << 20, rng.random_range(1 << 19..1 << 22)].choose(rng).unwrap(),
        attributes: json!({
            "method": (["GET", "PUT"].choose(rng)),
            "build": minute / 4,
            "odd": odd.choose(rng).filter(|_| rng.random_ratio(1, 300)),
            "request": rng.random_range(0..700),
        }),
        ..span(rng.random(), 0, rng.random_range(0..2), service, "call")
    }
}

/// The same spans unflushed, and in segments of three epochs, with resends and late spans.
async fn servers(rng: &mut StdRng, disorder: f64) -> [Server; 2] {
    let engine = SpanEngine { settled_bytes: rng.random_range(1..40_000), ..SpanEngine::default() };
    let local = Local::new(Arc::new(engine)).await.unwrap().with_worker(treering_traceql::work);
    let (plain, stored) = (Server::new().await, Server { local, ..Server::new().await });
    for (minute, ranges) in [(50, 2), (70, 3)] {
        stored.local.scale(Timestamp::from_secs((T0 + 60 * minute) as i64), ranges).await.unwrap();
    }
    let mut sent: Vec<Span> = Vec::new();
    for minute in 0..MINUTES {
        let mut spans = Vec::from_iter((0..100).map(|_| random_span(rng, minute)));
        if rng.random_bool(disorder) {
            let (earlier, recent) = (rng.random_range(0..=minute), rng.random_range(1..2000));
            spans.push(random_span(rng, earlier));
            spans.extend(sent[sent.len().saturating_sub(recent)..].choose(rng).cloned());
        }
        plain.write(&spans).await;
        stored.write(&spans).await;
        sent.extend(spans);
        if minute < MINUTES - 2 {
            stored.local.flush().await.unwrap();
        }
        if minute % 5 == 0 {
            stored.local.compact(Phase::Closed).await.unwrap();
        }
    }
    [plain, stored]
}

#[tokio::test]
async fn random_queries_are_answered_as_they_are_from_unflushed_spans() {
    for seed in 0..6 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let [plain, stored] = servers(rng, 0.15).await;
        for _ in 0..120 {
            let mut pick = |options: &[&str]| options.choose(rng).unwrap().to_string();
            let filter = pick(&[
                "{}",
                "{ status = error }",
                r#"{ nestedSetParent < 0 && resource.service.name != "db" }"#,
                r#"{ kind = server } || { resource.service.name =~ "c.*" }"#,
                "{ duration > 1ms }",
            ]);
            let function = pick(&[
                "rate()",
                "count_over_time()",
                "histogram_over_time(duration)",
                "quantile_over_time(duration, .5, .99)",
                "max_over_time(duration)",
            ]);
            let by = pick(&["", "by (resource.service.name)", "by (kind, status)", "by (name)"]);
            let q = format!(
                "{filter} | {function} {by} with (exemplars={})",
                pick(&["0", "0", "3", "100"])
            );
            let tag = format!(
                "/api/v2/search/tag/span.{}/values",
                pick(&["method", "build", "odd", "request"])
            );
            let path = pick(&[
                "/api/metrics/query_range",
                "/api/metrics/query_range",
                "/api/metrics/query",
                &tag,
            ]);
            let (step, q) = (pick(&["1m", "7m", "100s"]), if path == tag { "" } else { &q });
            let [start, end] = [0..35, 45..100].map(|minutes| {
                (T0 + 60 * rng.random_range(minutes) - *[0, 0, 17].choose(rng).unwrap()).to_string()
            });
            let params = [("q", q), ("start", &start), ("end", &end), ("step", &step)];
            let expected = plain.json(&path, &params).await;
            assert!(
                stored.json(&path, &params).await == expected,
                "seed {seed}: {path} {params:?}"
            );
        }
    }
}

#[tokio::test]
async fn counts_and_lists_of_values_read_no_span_of_a_segment() {
    let [_, stored] = servers(&mut StdRng::seed_from_u64(1), 0.0).await;
    let (start, end) = ((T0 - 120).to_string(), (T0 + 40 * 60).to_string());
    for (path, q, list) in [
        ("/api/metrics/query_range", "{} | rate() by (status) with (exemplars=5)", "series"),
        (
            "/api/metrics/query_range",
            "{} | quantile_over_time(duration, .5, .9) with (exemplars=5)",
            "series",
        ),
        ("/api/v2/search/tag/span.method/values", "", "tagValues"),
    ] {
        let params = [("q", q), ("start", &start), ("end", &end), ("step", "2m")];
        let query = treering_core::Query::default();
        let request =
            axum::http::Request::get(crate::server::target(path, &params)).extension(query.clone());
        let router = treering_traceql::router(Arc::new(stored.local.cold()));
        let reply =
            tower::ServiceExt::oneshot(router, request.body(String::new()).unwrap()).await.unwrap();
        let body = axum::body::to_bytes(reply.into_body(), usize::MAX).await.unwrap();
        let reply: Value = serde_json::from_slice(&body).unwrap();
        assert_eq!(
            (items(&reply[list]).len(), query.stats().records_scanned),
            (2, 0),
            "{path} {q}"
        );
    }
}
