//! Counts and lists of values change what a query reads, and never what it answers.

use std::sync::Arc;

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, json};
use treering_core::{Stats, Timestamp};
use treering_engine::{Phase, local::Local};
use treering_traces::SpanEngine;

use crate::server::{SECOND, Server, Span, T0, items, span};

const MINUTE: u64 = 60 * SECOND;
const ROUNDS: u64 = 90;

/// A span that is sent in this round of `pace` minutes, and may have begun in the one before.
fn random_span(rng: &mut StdRng, round: u64, pace: u64) -> Span {
    let service = *["cart", "shop", "", "db"].choose(rng).unwrap();
    let offset = *[0, 1, MINUTE, rng.random_range(0..pace * MINUTE * 5 / 4)].choose(rng).unwrap();
    let id = rng.random::<u64>() >> if rng.random_ratio(1, 8) { 8 } else { 0 };
    let odd = [json!(1), json!(1.0), json!("1"), json!(["1"]), json!(true), json!(null)];
    Span {
        id,
        kind: rng.random_range(1..3),
        status: *[0, 0, 2].choose(rng).unwrap(),
        start_nanos: T0 * SECOND + (round + 1) * pace * MINUTE - offset,
        duration_nanos: *[0, 1 << 20, 2_000_000, 2_000_001, rng.random_range(1 << 19..1 << 22)]
            .choose(rng)
            .unwrap(),
        attributes: json!({
            "method": (["GET", "PUT"].choose(rng)),
            "build": round / 4,
            "odd": odd.choose(rng).filter(|_| rng.random_ratio(1, 300)),
            "request": rng.random_range(0..700),
        }),
        ..span(
            rng.random(),
            0,
            rng.random_range(0..2),
            service,
            ["call", "cart", ""].choose(rng).unwrap(),
        )
    }
}

/// Two servers of equal spans: unflushed, and in segments of three epochs, with resends and late spans.
async fn servers(rng: &mut StdRng, disorder: f64, pace: u64) -> [Server; 2] {
    let engine = SpanEngine { settled_bytes: rng.random_range(1..40_000), ..SpanEngine::default() };
    let local = Local::new(Arc::new(engine)).await.unwrap().with_worker(treering_traceql::work);
    let plain = Server::new().await;
    let stored = Server { local, ..Server::new().await };
    for (round, ranges) in [(50, 2), (70, 3)] {
        stored
            .local
            .scale(Timestamp::from_secs((T0 + 60 * pace * round) as i64), ranges)
            .await
            .unwrap();
    }
    let mut sent: Vec<Span> = Vec::new();
    for round in 0..ROUNDS {
        let mut spans = Vec::from_iter((0..100).map(|_| random_span(rng, round, pace)));
        if rng.random_bool(disorder) {
            let earlier = rng.random_range(0..=round);
            let recent = rng.random_range(1..2000);
            spans.push(random_span(rng, earlier, pace));
            spans.extend(sent[sent.len().saturating_sub(recent)..].choose(rng).cloned());
        }
        if rng.random_bool(2.0 * disorder) {
            // A long trace is one long span, or has spans that are seconds or epochs apart.
            let [long, far, near] = &mut spans[..3] else { unreachable!() };
            long.duration_nanos = SECOND << rng.random_range(0..8);
            if let Some((any, last)) = sent.choose(rng).zip(sent.last()) {
                far.trace = any.trace;
                near.trace = last.trace;
                near.start_nanos = last.start_nanos + rng.random_range(0..5 * SECOND);
            }
        }
        plain.write(&spans).await;
        stored.write(&spans).await;
        sent.extend(spans);
        if round < ROUNDS - 2 {
            stored.local.flush().await.unwrap();
        }
        if round % 5 == 0 {
            stored.local.compact(Phase::Closed).await.unwrap();
        }
    }
    [plain, stored]
}

#[tokio::test]
async fn random_queries_are_answered_as_they_are_from_unflushed_spans() {
    for seed in 0..10 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let pace = if seed < 5 { 1 } else { 12 };
        let [plain, mut stored] = servers(rng, 0.15, pace).await;
        if seed % 2 == 0 {
            stored.local = stored.local.reusing_results();
        }
        for _ in 0..120 {
            let mut pick = |options: &[&str]| options.choose(rng).unwrap().to_string();
            let filter = pick(&[
                "{}",
                "{ status = error }",
                r#"{ nestedSetParent < 0 && resource.service.name != "db" }"#,
                r#"{ kind = server } || { resource.service.name =~ "c.*" }"#,
                "{ duration > 1ms }",
                r#"{ name = "call" }"#,
                "{ trace:duration >= 2s }",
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
                "{filter} | {function} {by} {} with (exemplars={})",
                pick(&["", "", "| topk(1)"]),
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
            let step =
                pick(if pace == 1 { &["1m", "7m", "10m", "100s"] } else { &["1h", "3h", "90m"] });
            let q = if path == tag { "" } else { &q };
            let [start, end] = [0..35, 45..100].map(|minutes| {
                (T0 + 60 * pace * rng.random_range(minutes) - *[0, 0, 17].choose(rng).unwrap())
                    .to_string()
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
    let [_, stored] = servers(&mut StdRng::seed_from_u64(1), 0.0, 1).await;
    let start = (T0 - 120).to_string();
    let end = (T0 + 40 * 60).to_string();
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
        let (reply, Stats { records_scanned: scanned, .. }) =
            ask_cold(&stored, path, &params).await;
        assert_eq!((items(&reply[list]).len(), scanned), (2, 0), "{path} {q}");
    }
}

async fn ask_cold(server: &Server, path: &str, params: &[(&str, &str)]) -> (Value, Stats) {
    ask(server.local.cold(), path, params).await
}

/// The reply, and what was read for it.
pub async fn ask(local: Local, path: &str, params: &[(&str, &str)]) -> (Value, Stats) {
    let query = treering_core::Query::default();
    let request = axum::http::Request::get(crate::server::target(path, params));
    let request = request.extension(query.clone()).body(String::new()).unwrap();
    let router = treering_traceql::router(Arc::new(local));
    let reply = tower::ServiceExt::oneshot(router, request).await.unwrap();
    let body = axum::body::to_bytes(reply.into_body(), usize::MAX).await.unwrap();
    (serde_json::from_slice(&body).unwrap(), query.stats())
}

#[tokio::test]
async fn long_traces_are_found_through_the_index_as_they_are_by_reading_every_span() {
    let mut found = 0;
    for seed in 0..4 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let [_, stored] = servers(rng, 0.15, 1).await;
        for _ in 0..30 {
            let mut pick = |options: &[&str]| options.choose(rng).unwrap().to_string();
            let test = pick(&["> 500ms", ">= 1s", "= 2s", "> 3s", ">= 64s", "> 20m"]);
            let more = pick(&["", "&& status = error"]);
            let limit = pick(&["1", "5", "100"]);
            let [start, end] =
                [0..35, 45..100].map(|span| (T0 + 60 * rng.random_range(span)).to_string());
            let mut replies = Vec::new();
            // Arithmetic keeps a search off the index.
            for field in ["trace:duration", "trace:duration + 0s"] {
                let q = format!("{{ {field} {test} {more} }}");
                let params = [("q", &*q), ("start", &start), ("end", &end), ("limit", &limit)];
                replies.push(stored.json("/api/search", &params).await["traces"].take());
            }
            assert!(replies[0] == replies[1], "seed {seed}: {test} {more} {start} {end} {limit}");
            found += items(&replies[0]).len();
        }
    }
    assert!(found > 500, "{found}");
}

#[tokio::test]
async fn long_traces_are_ruled_out_without_reading_a_segment() {
    let [_, stored] = servers(&mut StdRng::seed_from_u64(1), 0.0, 1).await;
    let start = (T0 - 120).to_string();
    let end = (T0 + 100 * 60).to_string();
    let params =
        [("q", "{ trace:duration > 1s } | rate() by (name)"), ("start", &start), ("end", &end)];
    let (reply, Stats { records_scanned: scanned, .. }) =
        ask_cold(&stored, "/api/metrics/query", &params).await;
    assert!(items(&reply["series"]).is_empty() && scanned <= 400, "{scanned}");
}

#[tokio::test]
async fn a_sum_by_the_hour_is_not_used_for_a_range_that_ends_or_begins_between_its_segments() {
    let engine = SpanEngine { settled_bytes: 1, ..SpanEngine::default() };
    let local = Local::new(Arc::new(engine)).await.unwrap().with_worker(treering_traceql::work);
    let plain = Server::new().await;
    let stored = Server { local, ..Server::new().await };
    let start = T0.next_multiple_of(6 * 3600);
    for second in [600, 3610, 5000, 7180, 15_000] {
        let start_nanos = (start + second) * SECOND;
        let one = |id: u64| Span {
            start_nanos,
            status: 2,
            ..span(u128::from(id + second * 1000), id, 0, "cart", "call")
        };
        let spans = Vec::from_iter((1..200).map(one));
        plain.write(&spans).await;
        stored.write(&spans).await;
        stored.local.flush().await.unwrap();
        stored.local.compact(Phase::Closed).await.unwrap();
    }
    for (from, to) in [(3630, 10_800), (3900, 10_800), (0, 6900), (0, 7170)] {
        for q in ["{} | count_over_time()", "{} | count_over_time() by (name)"] {
            let [from, to] = [from, to].map(|offset| (start + offset).to_string());
            let path = "/api/metrics/query";
            let params = [("q", q), ("start", &from), ("end", &to)];
            assert_eq!(
                stored.json(path, &params).await,
                plain.json(path, &params).await,
                "{params:?}"
            );
        }
    }
}

#[tokio::test]
async fn sums_by_the_hour_spare_requests_and_may_be_lost_and_leave_with_their_spans() {
    use futures::TryStreamExt;
    use object_store::ObjectStoreExt;
    use treering_core::{KeySet, Selection, Signal, TimeRange};
    use treering_engine::Engine;

    const HOURS: u8 = 5;
    let [plain, stored] = servers(&mut StdRng::seed_from_u64(2), 0.0, 12).await;
    let sums = || Vec::from_iter(stored.local.list().into_iter().filter(|file| file.kind == HOURS));
    let start = T0.to_string();
    let end = (T0 + 9 * 3600).to_string();
    let q = "{} | histogram_over_time(duration) by (kind) with (exemplars=5)";
    let params = [("q", q), ("start", &start), ("end", &end), ("step", "1h")];
    let expected = plain.json("/api/metrics/query_range", &params).await["series"].take();
    let (with, few) = ask_cold(&stored, "/api/metrics/query_range", &params).await;
    assert_eq!(stored.local.verify().await.unwrap(), 100 * (ROUNDS - 2));
    // A deletion that has rewritten a segment goes on to the sums that name its spans.
    let shard = stored.local.shard(&Default::default());
    let keys = KeySet::all();
    let signal = Signal::Traces;
    let time = TimeRange::ALL;
    let tenant = Default::default();
    let all = Selection { signal, tenant, keys, time, filter: [0].as_slice().into() };
    let mut snapshots = shard.databases.snapshots(&shard.query, all).await.unwrap().into_iter();
    let summed =
        snapshots.find(|snapshot| snapshot.list.iter().any(|file| file.kind == HOURS)).unwrap();
    let left = Vec::from_iter(summed.list.iter().filter(|file| file.records == 0).cloned());
    for (list, is_stale) in [(&*summed.list, false), (&left, true)] {
        let engine = SpanEngine::default();
        let jobs = engine.plan_erasure(&summed.files, list, &[], &|_| Default::default()).await;
        assert_eq!(jobs.unwrap().iter().any(|job| job.inputs[0].kind == HOURS), is_stale);
    }
    let store = stored.local.store();
    for object in store.list(None).try_collect::<Vec<_>>().await.unwrap() {
        if sums()
            .iter()
            .any(|file| object.location.as_ref().ends_with(&file.name) && file.size == object.size)
        {
            store.delete(&object.location).await.unwrap();
        }
    }
    let (without, many) = ask_cold(&stored, "/api/metrics/query_range", &params).await;
    assert!(with["series"] == expected && without["series"] == expected);
    assert!(few.requests + 4 <= many.requests, "{few:?} {many:?}");

    let floor = Timestamp::from_secs(T0 as i64 + 2 * 3600);
    stored.local.expire(floor).await.unwrap();
    assert!(sums().iter().all(|file| file.time.start >= floor));
}

#[tokio::test]
async fn span_metrics_come_from_counts_as_they_do_from_unflushed_spans() {
    use treering_core::{METRIC_NAME, MatchOp, Matcher, Query};

    let mut scanned = 0;
    for (seed, pace) in [(0, 1), (1, 5), (2, 12), (3, 12)] {
        let rng = &mut StdRng::seed_from_u64(seed);
        let servers = servers(rng, 0.04, pace).await;
        for _ in 0..20 {
            let name = ["calls_total", "latency_bucket"].choose(rng).unwrap();
            let mut selector = vec![(METRIC_NAME, format!("traces_spanmetrics_{name}"))];
            selector.extend(rng.random_bool(0.3).then(|| ("service", "cart".into())));
            let selector =
                selector.iter().map(|pair| Matcher::new(pair.0, MatchOp::Equal, &pair.1).unwrap());
            let selectors = [selector.collect()];
            let step = *[600, 3600, 1 << 40].choose(rng).unwrap();
            let [start, end] = [0..1000, 4000..6000].map(|span| T0 + pace * rng.random_range(span));
            let edges =
                (start..=end).filter(|second| second % step == 0 || [start, end].contains(second));
            let edges = Vec::from_iter(edges.map(|second| Timestamp::from_secs(second as i64)));
            let mut answers = [Vec::new(), Vec::new()];
            for (at, server) in servers.iter().enumerate() {
                let backend = Arc::new(server.local.cold());
                let query = Query::default();
                let held = &mut treering_core::Charge::new(&query);
                let settings = &Default::default();
                let derivation = treering_traceql::Derivation {
                    backend,
                    query: &query,
                    settings,
                    selectors: &selectors,
                };
                for series in derivation.series(&edges, held).await.unwrap() {
                    let totals = series.totals(edges.len());
                    let values =
                        Vec::from_iter((0..edges.len()).map(|edge| totals.between(0, edge)));
                    answers[at].push((values, series.labels));
                }
                scanned += query.stats().records_scanned;
            }
            assert!(
                !answers[0].is_empty() && answers[0] == answers[1],
                "seed {seed}: {start} {end} {step}"
            );
        }
    }
    assert!(scanned < 150_000, "{scanned} of about 500,000");
}

#[tokio::test]
async fn exemplars_are_the_same_when_a_shard_drops_most_of_the_listed_spans() {
    let rng = &mut StdRng::seed_from_u64(0);
    let servers = [Server::new().await, Server::new().await];
    let spans = Vec::from_iter((0..16_000).map(|at| {
        // Each is listed, which a segment has room for only if its spans are large.
        let noise = String::from_iter((0..64).map(|_| format!("{:032x}", rng.random::<u128>())));
        let random = random_span(rng, at / 16, 1);
        Span { id: 1 + (random.id >> 13), attributes: json!({"noise": noise}), ..random }
    }));
    for server in &servers {
        server.write(&spans).await;
    }
    servers[1].local.flush().await.unwrap();
    servers[1].local.compact(Phase::Closed).await.unwrap();
    let start = (T0 - 120).to_string();
    let end = (T0 + 1001 * 60).to_string();
    for rest in ["", "> 2", "| topk(1)", "with (exemplars=9000)"] {
        let q = format!("{{}} | histogram_over_time(duration) by (resource.service.name) {rest}");
        let params = [("q", &*q), ("start", &start), ("end", &end), ("step", "1m")];
        let (found, stats) = ask_cold(&servers[1], "/api/metrics/query_range", &params).await;
        let expected = servers[0].json("/api/metrics/query_range", &params).await;
        assert!(found["series"] == expected["series"] && stats.records_scanned == 0, "{q}");
    }
}
