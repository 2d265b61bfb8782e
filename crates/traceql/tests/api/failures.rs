//! Faults that users of other trace stores have met: doubled counts, huge and broken traces.

use std::{sync::Arc, time::Duration};

use axum::{body::Body, http::Request};
use opentelemetry_proto::tonic::trace::v1::TracesData;
use prost::Message;
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::json;
use tower::ServiceExt;
use treering_core::{
    Query, QueryLimits, Timestamp,
    budget::{self, Budget, Rank},
};
use treering_engine::Phase;

use crate::{
    grafana::span_count,
    language::series,
    server::{MILLISECOND, SECOND, Server, Span, T0, span, span_ids, target},
};

#[tokio::test]
async fn a_thousand_spans_count_as_a_thousand_through_resends_flushes_and_takeovers() {
    let server = Server::new().await;
    let spans: Vec<_> =
        (1..=1000).map(|id| span((id % 10 + 1).into(), id, 0, "web", "get")).collect();
    server.write(&spans).await;
    for round in 0..9 {
        match round % 3 {
            0 => server.local.flush().await.unwrap(),
            1 => server.local.reopen().await.unwrap(),
            _ => server.local.compact(Phase::Closed).await.unwrap(),
        }
        for resent in [&spans[round * 100..], &[][..]] {
            assert_eq!(server.instant("{} | count_over_time()").await, 1000.0);
            assert_eq!(server.instant("{} | count() = 100 | count_over_time()").await, 1000.0);
            server.write(resent).await;
        }
    }
}

/// Quadratic work on either trace would take minutes, and recursion would overflow the stack.
#[tokio::test(flavor = "multi_thread")]
async fn traces_of_200_000_spans_over_two_hours_and_a_cutover_are_whole() {
    const SPANS: u64 = 200_000;
    let server = Server::new().await;
    server.local.scale(Timestamp::from_secs(T0 as i64 + 3_600), 2).await.unwrap();
    let spread =
        |span: Span| Span { start_nanos: T0 * SECOND + span.id * 36 * MILLISECOND, ..span };
    for first in (1..=SPANS).step_by(50_000) {
        let ids = first..first + 50_000;
        let chain = ids.clone().map(|id| span(1, id, id - 1, "chain", "link"));
        let star = ids.map(|id| span(2, id, u64::from(id > 1), "star", "ray"));
        server.write(&chain.chain(star).map(spread).collect::<Vec<_>>()).await;
        server.local.flush().await.unwrap();
    }
    server.local.compact(Phase::Closed).await.unwrap();
    let (_, body) = server.request("/api/traces/1", "application/protobuf").await;
    assert_eq!(span_count(&TracesData::decode(body).unwrap()), SPANS as usize);
    for (query, expected) in [
        ("{} &>> {}", 2 * SPANS),
        ("{} << {}", SPANS),
        ("{} ~ {}", SPANS - 1),
        ("{} | by(span:id) | {} !>> {}", 2 * SPANS),
        ("{ nestedSetRight = 400000 && traceDuration > 119m }", 2),
    ] {
        let count = server.instant(&format!("{query} | count_over_time()")).await;
        assert_eq!(count, expected as f64, "{query}");
    }
    assert_eq!(server.span_ids("{ span:childCount = 0 } << { nestedSetParent < 0 }").await, [1, 1]);

    let limits = QueryLimits { memory_bytes: 4 << 20, ..server.limits };
    let small = Server { limits, ..server };
    for (path, query) in [("/api/traces/1", ""), ("/api/search", "{} >> {}")] {
        let (status, body) = small.text(path, &[("q", query)]).await;
        assert!(status == 422 && body.contains("--query-memory"), "{path}: {status}");
    }
}

#[tokio::test]
async fn parent_cycles_are_cut_once_and_shared_ids_follow_zipkin() {
    let server = Server::new().await;
    let mut spans = vec![
        span(1, 1, 1, "a", "own parent"),
        span(2, 2, 4, "a", "ring"),
        span(2, 3, 2, "a", "ring"),
        span(2, 4, 3, "a", "ring"),
        span(2, 5, 4, "a", "tail"),
        span(3, 6, 0, "a", "root"),
        Span { kind: 3, ..span(3, 7, 6, "a", "call") },
        Span { kind: 2, ..span(3, 7, 6, "b", "serve") },
        span(3, 8, 7, "b", "work"),
    ];
    spans.extend((10..50_010).map(|id| span(4, id, 10 + (id - 9) % 50_000, "c", "wide ring")));
    server.write(&spans).await;
    assert_eq!(server.span_ids("{ name = `own parent` } &>> {}").await, [0; 0]);
    assert_eq!(server.span_ids("{ name = `tail` } << {}").await, [2, 3, 4]);
    assert_eq!(server.span_ids("{ name = `serve` } > {}").await, [8]);
    assert_eq!(server.instant("{ name = `wide ring` } >> {} | count_over_time()").await, 49_999.0);
    let reply = server.json("/api/search", &[("q", "{ name = `tail` }")]).await;
    assert_eq!(reply["traces"][0]["rootServiceName"], "<root span not yet received>");
}

#[tokio::test]
async fn compare_marks_a_field_whose_values_it_cannot_all_count() {
    let server = Server::new().await;
    server.local.scale(Timestamp::MIN, 4).await.unwrap();
    let unique = |id: u64| Span {
        id,
        attributes: json!({ "request": id }),
        ..span(id.into(), 1, 0, "a", "b")
    };
    server.write(&(1..=3_000).map(unique).collect::<Vec<_>>()).await;
    let compared = series(&server, "{} | compare({ false })").await;
    assert!(compared.contains(&"__too_many_values__ nil: 0 0 0".into()));
    assert!(compared.iter().all(|series| !series.ends_with("0 1 0")), "{compared:#?}");
}

/// A runtime waits for its busy tasks as it shuts down, so this ends only if they give up.
#[test]
fn an_abandoned_query_stops_in_the_middle_of_a_batch() {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).build().unwrap();
    let server = runtime.block_on(Server::new());
    let many = |id: u64| Span {
        events: vec![("e", json!({})); 1_000],
        links: vec![(1, 1, json!({})); 1_000],
        ..span(1, id, 0, "a", "b")
    };
    runtime.block_on(server.write(&(1..=20).map(many).collect::<Vec<_>>()));
    let endless = format!("{{ ({}false) = true }}", "event:name=link.a||".repeat(1_500));
    let request = runtime.spawn(async move { server.span_ids(&endless).await });
    std::thread::sleep(Duration::from_millis(500));
    request.abort();
    assert!(runtime.block_on(request).unwrap_err().is_cancelled());
}

/// Storage cannot be stopped inside one batch, so given all these patterns it would go on for many minutes.
#[test]
fn an_abandoned_query_of_thousands_of_patterns_stops_too() {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).build().unwrap();
    let server = runtime.block_on(Server::new());
    let long = |id: u64| Span {
        attributes: json!({ "a": format!("{id}{}", "xy".repeat(2_000)) }),
        ..span(1, id, 0, "a", "b")
    };
    runtime.block_on(server.write(&(1..=10_000).map(long).collect::<Vec<_>>()));
    let patterns = (0..1_500).map(|n| format!(".a=~`.*x.*{n}.*z.`"));
    let query = format!("{{{}}}", itertools::join(patterns, "||"));
    let request = runtime.spawn(async move { server.span_ids(&query).await });
    std::thread::sleep(Duration::from_secs(2));
    request.abort();
    let (ended, has_ended) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        drop(runtime);
        ended.send(())
    });
    has_ended.recv_timeout(Duration::from_secs(20)).unwrap();
}

/// The newest spans pass the prefilter but not the query, so the search must go on past them.
#[tokio::test]
async fn a_search_finds_the_newest_matches_behind_thousands_of_near_misses() {
    let server = Server::new().await;
    let numbered = |id: u64| Span {
        attributes: json!({ "n": id, "request": format!("r{id}") }),
        ..span(id.into(), id, 0, "a", "b")
    };
    for round in 0..5 {
        // Each round brings spans of all times, and each search ends a chunk of the head.
        let ids = || (1..=20_000).filter(move |id| id % 5 <= round);
        server.write(&ids().filter(|id| id % 5 == round).map(numbered).collect::<Vec<_>>()).await;
        for below in [30, 9_000, 19_000, 30_000] {
            let query = format!("{{ span.n + 0 < {below} }}");
            let reply = server.json("/api/search", &[("q", &query), ("limit", "5")]).await;
            let expected: Vec<_> = ids().filter(|&id| id < below).collect();
            assert_eq!(span_ids(&reply), expected[expected.len() - 5..], "{query}");
        }
        assert_eq!(server.span_ids("{ span.request = `r12345` && span.n > 1 }").await, [12_345]);
        if round % 2 == 1 {
            server.local.flush().await.unwrap();
        }
    }
}

/// With one core, the task that would drop the evaluation cannot run beside it.
#[tokio::test(flavor = "multi_thread")]
async fn a_slow_pattern_gives_up_its_only_core_when_the_client_leaves() {
    let server = Server::new().await;
    let mut random = StdRng::seed_from_u64(1);
    let mut spans = |key: &str, ids: std::ops::Range<u64>, bytes| {
        let each = ids.map(|id| {
            let text: String =
                (0..bytes).map(|_| if random.random() { 'x' } else { 'y' }).collect();
            Span { attributes: json!({ key: text }), ..span(1, id, 0, "a", "b") }
        });
        Vec::from_iter(each)
    };
    server.write(&spans("many", 1..2_000, 4_000)).await;
    server.write(&spans("long", 2_000..2_001, 7 << 20)).await;
    let slow = format!("`.*x{}z.*`", "[xy]{900}".repeat(4));
    // Storage tests the first two, and evaluation the others.
    for condition in ["span.many =~ $", "span.long =~ $", "!(span.many =~ $)", "!(span.long =~ $)"]
    {
        let budget = Budget::start(budget::Config::default(), tokio::runtime::Handle::current());
        let budget = budget.unwrap();
        let query = || {
            Query::new(server.tenant.clone(), server.limits).on(Some(budget.query(Rank::default())))
        };
        let text = format!("{{ {} }}", condition.replace('$', &slow));
        let params = [("q", &*text), ("start", "1"), ("end", "2000000000")];
        let asked = query();
        let request = Request::get(target("/api/search", &params)).extension(asked.clone());
        let router = treering_traceql::router(Arc::new(server.local.clone()));
        let reply = asked.run(router.oneshot(request.body(Body::empty()).unwrap()));
        let reply = tokio::time::timeout(Duration::from_secs(2), reply).await;
        assert!(reply.is_err(), "{condition}: {reply:?}");
        drop(asked);
        let ended = async {
            while budget.query_bytes() > 0 {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            // A cheap query would get a spare thread.
            let heavy = query();
            heavy.expect(Duration::from_secs(60));
            heavy.run(async {}).await
        };
        let ended = tokio::time::timeout(Duration::from_secs(20), ended).await;
        assert!(ended.is_ok(), "{condition} goes on");
    }
}

#[tokio::test]
async fn the_reply_of_a_search_counts_against_its_query() {
    let server = Server::new().await;
    let service: &'static str = "\u{1}".repeat(1000).leak();
    server.write(&Vec::from_iter((1..=2000).map(|id| span(1, id, 0, service, "get")))).await;
    let limits = QueryLimits { memory_bytes: 16 << 20, ..server.limits };
    let small = Server { limits, ..server };
    for (spans, expected) in [("100", 200), ("0", 422)] {
        let search = [("q", "{} | select(resource.service.name)"), ("spss", spans)];
        assert_eq!(small.text("/api/search", &search).await.0, expected);
    }
}

#[tokio::test]
async fn an_option_that_would_change_the_answer_is_refused_by_name() {
    let server = Server::new().await;
    server.write(&[span(1, 1, 0, "web", "get"), span(1, 2, 1, "db", "select")]).await;
    let start = T0.to_string();
    let end = (T0 + 60).to_string();
    let ask = async |path: &str, query: &str, option: (&str, &str)| {
        server.text(path, &[("q", query), ("start", &start), ("end", &end), option]).await
    };
    let by_name = "{} | count_over_time() by (name)";
    let metrics = ["/api/metrics/query", "/api/metrics/query_range"].map(|path| (path, by_name));
    let by_id = ["/api/traces/1", "/api/v2/traces/1"].map(|path| (path, ""));

    for (path, query) in metrics.into_iter().chain([("/api/search", "{}")]) {
        let with = async |hints| ask(path, &format!("{query} with ({hints})"), ("", "")).await;
        for (hints, name) in [
            ("extrapolate=true", "extrapolate"),
            ("extrapolate=false, sample=0.1, extrapolate=true", "extrapolate"),
            ("not_yet_invented=1", "not_yet_invented"),
        ] {
            let (status, text) = with(hints).await;
            assert!(status == 400 && text.contains(name), "{path} {hints}: {status} {text}");
        }
        for hints in ["extrapolate=false", "sample=true, most_recent=true", "job_size=9"] {
            assert_eq!(with(hints).await.0, 200, "{path} {hints}");
        }
    }
    for (requests, name, changing, neutral) in [
        (by_id, "mode", "ingesters", "all"),
        (metrics, "mode", "recent", ""),
        (metrics, "extrapolate", "1", "False"),
        (metrics, "instant", "true", "0"),
        (metrics, "maxSeries", "1", "2"),
    ] {
        for (path, query) in requests {
            let (status, text) = ask(path, query, (name, changing)).await;
            assert!(status / 100 == 4 && text.contains(name), "{path} {name}: {status} {text}");
            assert_eq!(ask(path, query, (name, neutral)).await.0, 200, "{path} {name}");
        }
    }
    for (path, _) in by_id {
        let (status, text) = ask(path, "{status = error}", ("", "")).await;
        assert!(status == 400 && text.contains("parameter q"), "{path}: {status} {text}");
        assert_eq!(ask(path, " ", ("keep_hierarchy", "true")).await.0, 200, "{path}");
    }
}

#[tokio::test]
async fn a_trace_comes_whole_although_grafana_allows_pruning_by_default() {
    let server = Server::new().await;
    let queries = (2..20).map(|id| span(1, id, 1, "db", "select"));
    server.write(&Vec::from_iter(queries.chain([span(1, 1, 0, "web", "get")]))).await;

    for path in ["/api/traces/1", "/api/v2/traces/1"] {
        let (status, text) = server.text(path, &[("span_pruning", "true")]).await;
        assert_eq!(status, 200, "{path}: {text}");
        assert_eq!(text.matches(r#""name":"select""#).count(), 18, "{path}: {text}");
    }
}
