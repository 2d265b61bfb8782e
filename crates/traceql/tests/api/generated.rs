//! Generated queries mean what they should, and get the same reply however the spans are stored.

use std::sync::Arc;

use axum::{body::Body, http::Request};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use tower::ServiceExt;
use treering_core::{Query, Timestamp};
use treering_engine::Phase;

use crate::{
    generate::{self, DURATION_SECONDS},
    server::{SECOND, Server, Span, T0, span_ids},
};

/// Five epochs, with resent spans in compacted files, fresh files and heads.
pub async fn scattered(rng: &mut StdRng, mut spans: Vec<Span>) -> Server {
    let server = Server::new().await;
    for (epoch, ranges) in (1..).zip([3, 12, 8, 2]) {
        let start = T0 + epoch * DURATION_SECONDS / 5;
        server.local.scale(Timestamp::from_secs(start as i64), ranges).await.unwrap();
    }
    spans.shuffle(rng);
    for (round, chunk) in spans.chunks(spans.len() / 8).enumerate() {
        server.local.flush().await.unwrap();
        if round == 4 {
            server.local.compact(Phase::Closed).await.unwrap();
        }
        server.write(chunk).await;
        server.write(&spans[rng.random_range(0..spans.len() - 100)..][..100]).await;
    }
    server
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_are_right_on_one_epoch_and_the_same_on_many() {
    let rng = &mut StdRng::seed_from_u64(7);
    let traces = generate::traces(rng, 200, T0);
    let plain = Server::new().await;
    let mut matched = 0;
    plain.write(&traces.concat()).await;
    let scattered = scattered(rng, traces.concat()).await;
    let helped = Server { local: scattered.local.helped(), ..scattered.clone() };
    let same = async |path: &str, params: &[(&str, &str)]| {
        let reply = plain.json(path, params).await;
        assert!(path != "/api/search" || reply == helped.json(path, params).await, "{params:?}");
        assert!(reply == scattered.json(path, params).await, "{path} {params:?}");
        reply
    };
    for _ in 0..300 {
        let (query, meaning) = generate::query(rng, 2);
        let first = T0 + rng.random_range(0..DURATION_SECONDS / 2);
        let last = first + rng.random_range(1..DURATION_SECONDS / 2);
        let start = first.to_string();
        let end = last.to_string();
        let params =
            |query, extra| [("q", query), ("start", &*start), ("end", &*end), ("spss", "0"), extra];

        // Each trace's results, after the start of its newest one within the range.
        let mut ranked = Vec::new();
        let mut count = 0;
        for trace in &traces {
            let ids = meaning(trace);
            let starts = trace.iter().filter(|span| ids.contains(&span.id)).map(|s| s.start_nanos);
            let starts = starts.filter(|start| (first * SECOND..=last * SECOND).contains(start));
            count += starts.clone().count();
            ranked.extend(starts.max().map(|newest| (newest, trace[0].trace, ids.clone())));
        }
        ranked.sort_unstable();
        let limit = if rng.random() { 5 } else { 1_000 };
        let mut expected: Vec<_> =
            ranked.into_iter().rev().take(limit).flat_map(|hit| hit.2).collect();
        expected.sort_unstable();
        matched += usize::from(count > 0);

        let limit = limit.to_string();
        assert_eq!(
            span_ids(&same("/api/search", &params(&query, ("limit", &*limit))).await),
            expected,
            "{query}"
        );
        let counting = format!("{query} | count_over_time()");
        let reply = same("/api/metrics/query", &params(&counting, ("", ""))).await;
        assert_eq!(reply["series"][0]["value"], count as f64, "{query}");
        let measuring = match rng.random_range(0..12) {
            0 => format!("{query} | compare({{ status = error }}, 2)"),
            1 | 2 => format!("{query} | {} | topk(2)", generate::metrics_function(rng)),
            _ => format!("{query} | {}", generate::metrics_function(rng)),
        };
        same("/api/metrics/query_range", &params(&measuring, ("step", "7s"))).await;
        same("/api/v2/search/tag/span.n/values", &params(&query, ("", ""))).await;
    }
    assert!(matched > 150, "only {matched} queries matched anything");
    for trace in &traces[..20] {
        same(&format!("/api/traces/{:x}", trace[0].trace), &[]).await;
    }
    same("/jaeger/api/dependencies", &[("endTs", "1700002850000")]).await;
}

/// Dashboards move on while spans arrive, a few of them late.
#[tokio::test(flavor = "multi_thread")]
async fn kept_results_change_no_answer() {
    let rng = &mut StdRng::seed_from_u64(8);
    let mut rounds = vec![Vec::new(); 10];
    for span in generate::traces(rng, 200, T0).concat() {
        let due = (span.start_nanos / SECOND).saturating_sub(T0 + 50).min(45) / 5;
        let late = if rng.random_ratio(1, 50) { rng.random_range(0..10) } else { 0 };
        rounds[due.max(late) as usize].push(span);
    }
    let plain = Server::new().await;
    let reusing = Server { local: plain.local.reusing_results().helped(), ..plain.clone() };
    let texts = Vec::from_iter((0..60).map(|index| {
        format!("{} | {}", generate::query(rng, index % 2).0, generate::metrics_function(rng))
    }));
    for (spans, round) in rounds.iter().zip(0..) {
        plain.write(spans).await;
        if round % 3 == 0 {
            plain.local.flush().await.unwrap();
        }
        for text in &texts {
            let end = T0 + 55 + 5 * round;
            let [start, end] = [end - rng.random_range(10..50), end].map(|time| time.to_string());
            let params = [("q", &**text), ("start", &start), ("end", &end), ("step", "5s")];
            let path = "/api/metrics/query_range";
            assert_eq!(
                reusing.json(path, &params).await,
                plain.json(path, &params).await,
                "{text}"
            );
        }
    }
}

/// A window's end may cut a trace, whose older spans then rank it.
#[tokio::test(flavor = "multi_thread")]
async fn kept_searches_change_no_answer_and_scan_less() {
    let rng = &mut StdRng::seed_from_u64(9);
    let mut rounds = vec![Vec::new(); 10];
    for span in generate::traces(rng, 300, T0).concat() {
        let due = (span.start_nanos / SECOND).saturating_sub(T0 + 50).min(45) / 5;
        let late = if rng.random_ratio(1, 100) { rng.random_range(0..10) } else { 0 };
        rounds[due.max(late) as usize].push(span);
    }
    let plain = Server::new().await;
    plain.local.scale(Timestamp::MIN, 3).await.unwrap();
    let keeping = Server { local: plain.local.reusing_results(), ..plain.clone() };
    let helped = Server { local: keeping.local.helped(), ..plain.clone() };
    let mut texts = Vec::from_iter((0..40).map(|index| generate::query(rng, index % 2).0));
    texts.push("{}".into());
    for (spans, round) in rounds.iter().zip(0..) {
        plain.write(spans).await;
        if round % 3 == 0 {
            plain.local.flush().await.unwrap();
        }
        for text in texts.iter().flat_map(|text| [text; 3]) {
            let end = T0 + 55 + 5 * round - rng.random_range(0..8);
            let [start, end] = [end - rng.random_range(1..45), end].map(|time| time.to_string());
            let limit = ["1", "12"][rng.random_range(0..2)];
            let params = [("q", &**text), ("start", &start), ("end", &end), ("limit", limit)];
            let server = [&keeping, &helped][round as usize % 2];
            let expected = plain.json("/api/search", &params).await;
            assert_eq!(
                server.json("/api/search", &params).await["traces"],
                expected["traces"],
                "{params:?}"
            );
        }
    }
    plain.local.flush().await.unwrap();
    let scanned = async |start: u64| {
        let query = Query::default();
        let target =
            format!("/api/search?q=%7Bduration*2=7%7D&start={}&end={}", T0 + start, T0 + 100);
        let request = Request::get(target).extension(query.clone()).body(Body::empty()).unwrap();
        let router = treering_traceql::router(Arc::new(keeping.local.clone()));
        assert!(router.oneshot(request).await.unwrap().status().is_success());
        query.stats().records_scanned
    };
    assert!(scanned(0).await > 300);
    assert_eq!(scanned(7).await, 0);
}
