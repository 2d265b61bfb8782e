//! What each part of TraceQL means, on two traces that are small enough to check by eye.

use serde_json::{Value as Json, json};
use treering_core::Timestamp;

use crate::server::{MILLISECOND, SECOND, Server, Span, T0, items, span};

/// Trace 0xa is `1 (2 (3, 4), 5)`, with a cutover before span 3. Trace 0xb is 6, and 8 under the
/// orphan 7.
pub async fn shop() -> Server {
    let server = Server::new().await;
    server.local.scale(Timestamp((T0 * SECOND + 3 * MILLISECOND) as i64), 3).await.unwrap();
    let spans = [
        Span {
            kind: 2,
            duration_nanos: 100 * MILLISECOND,
            resource: json!({ "zone": "eu", "app.kubernetes.io/name": "front" }),
            attributes: json!({ "http.status_code": 500, "http.method": "GET", "tags": ["a", "b"] }),
            ..span(0xa, 1, 0, "web", "GET /cart")
        },
        Span {
            kind: 2,
            status: 2,
            message: "timed out",
            duration_nanos: 40 * MILLISECOND,
            resource: json!({ "zone": "eu" }),
            attributes: json!({ "zone": "us", "load": 0.5, "cached": false }),
            events: vec![
                ("retry", json!({ "try": 1 })),
                ("exception", json!({ "type": "Timeout" })),
            ],
            ..span(0xa, 2, 1, "cart", "load")
        },
        Span { kind: 3, attributes: json!({ "rows": 3 }), ..span(0xa, 3, 2, "db", "select") },
        Span { kind: 3, attributes: json!({ "rows": 4 }), ..span(0xa, 4, 2, "db", "select") },
        Span {
            links: vec![(0xb, 6, json!({ "why": "batch" }))],
            ..span(0xa, 5, 1, "web", "render")
        },
        Span { status: 1, attributes: json!({ "cached": true }), ..span(0xb, 6, 0, "job", "run") },
        span(0xb, 7, 99, "db", "vacuum"),
        Span { attributes: json!({ "rows": "many" }), ..span(0xb, 8, 7, "db", "select") },
    ];
    server.write(&spans[..3]).await;
    server.local.flush().await.unwrap();
    server.write(&spans[1..]).await;
    server
}

async fn check(cases: &[(&str, &[u64])]) {
    let server = shop().await;
    for (query, expected) in cases {
        assert_eq!(server.span_ids(query).await, *expected, "{query}");
        let count = server.instant(&format!("{query} | count_over_time()")).await;
        assert_eq!(count, expected.len() as f64, "{query}");
    }
}

#[tokio::test]
async fn attributes_compare_by_type_and_scope() {
    check(&[
        ("{}", &[1, 2, 3, 4, 5, 6, 7, 8]),
        ("{ .zone = `eu` }", &[1]),
        ("{ resource.zone = `eu` }", &[1, 2]),
        ("{ span.zone != `eu` }", &[2]),
        ("{ .rows != 3 }", &[4]),
        ("{ .rows > 3.5 || .rows >= `m` }", &[4, 8]),
        ("{ .rows * 2 + 1 = 7 || .rows / 0 = 1 }", &[3]),
        ("{ 2 ^ .rows = 8 }", &[3]),
        ("{ .load < 1 && -.load < 0 }", &[2]),
        ("{ .cached }", &[6]),
        ("{ !.cached }", &[2]),
        ("{ .rows != nil }", &[3, 4, 8]),
        ("{ .rows = nil && resource.service.name = `db` }", &[7]),
        ("{ .tags = `b` }", &[1]),
        ("{ .tags != `b` }", &[]),
        ("{ .tags !~ `c|d` }", &[1]),
        ("{ name =~ `sel` }", &[]),
        ("{ name =~ `(?i)SEL.*` && span.rows !~ `x` }", &[8]),
        ("{ span.zone != resource.zone }", &[2]),
    ])
    .await;
}

#[tokio::test]
async fn every_intrinsic_can_be_tested() {
    check(&[
        ("{ duration > 40ms }", &[1]),
        ("{ 40ms <= span:duration }", &[1, 2]),
        ("{ status = error }", &[2]),
        ("{ status != unset }", &[2, 6]),
        ("{ kind = client }", &[3, 4]),
        ("{ statusMessage = `` && kind = server }", &[1]),
        ("{ statusMessage =~ `timed.*` }", &[2]),
        ("{ span:id = `0000000000000003` || span:id = `4` }", &[3, 4]),
        ("{ span:parentID = `0000000000000001` }", &[2, 5]),
        ("{ trace:id = `B` }", &[6, 7, 8]),
        ("{ trace:id != `0b` && span:id =~ `0+5` }", &[5]),
        ("{ rootName = `run` }", &[6, 7, 8]),
        ("{ trace:rootService = `web` && name = `select` }", &[3, 4]),
        ("{ traceDuration = 3ms }", &[6, 7, 8]),
        ("{ span:childCount = 2 }", &[1, 2]),
        ("{ nestedSetParent < 0 }", &[1, 6]),
        ("{ nestedSetParent = 2 }", &[3, 4]),
        ("{ nestedSetLeft = 8 && nestedSetRight = 9 }", &[5]),
        ("{ nestedSetLeft = 0 }", &[7, 8]),
        ("{ instrumentation:name = `sdk` && instrumentation:version != `1.0` }", &[]),
        ("{ link:traceID = `b` && link:spanID = `6` && link.why = `batch` }", &[5]),
    ])
    .await;
}

#[tokio::test]
async fn a_filter_holds_for_one_event_as_a_whole() {
    check(&[
        ("{ event:name = `exception` && event.type = `Timeout` && status = error }", &[2]),
        ("{ event:name = `retry` && event.type = `Timeout` }", &[]),
        ("{ event:name = `retry` } | { event.type = `Timeout` }", &[2]),
        ("{ event:timeSinceStart = 2ms && event.try = nil }", &[2]),
        ("{ event.try = 1 || name = `run` }", &[2, 6]),
    ])
    .await;
}

#[tokio::test]
async fn structure_is_seen_across_a_cutover() {
    check(&[
        ("{ name = `GET /cart` } > {}", &[2, 5]),
        ("{ name = `GET /cart` } >> { name = `select` }", &[3, 4]),
        ("{ name = `select` } < {}", &[2, 7]),
        ("{ .rows = 3 } << {}", &[1, 2]),
        ("{ .rows = 3 } ~ {}", &[4]),
        ("{ status = error } !>> { name = `select` }", &[8]),
        ("{} !> {}", &[1, 6, 7]),
        ("{} !< {}", &[3, 4, 5, 6, 8]),
        ("{ name = `select` } !<< { kind = server || name = `render` }", &[5]),
        ("{} !~ {}", &[1, 6, 7, 8]),
        ("{ kind = server } &>> { .rows = 4 }", &[1, 2, 4]),
        ("{ .rows = 4 } &< {}", &[2, 4]),
        ("{ name = `load` } &~ {}", &[2, 5]),
        ("{ nestedSetParent < 0 } > {} > {}", &[3, 4]),
        ("{ status = error } && { name = `select` }", &[2, 3, 4]),
        ("{ status = error } || { name = `vacuum` }", &[2, 7]),
    ])
    .await;
}

#[tokio::test]
async fn pipelines_group_and_aggregate_within_a_trace() {
    check(&[
        ("{ name = `select` } | count() > 1", &[3, 4]),
        ("{} | avg(.rows) = 3.5 | { kind = server }", &[1, 2]),
        ("{} | sum(duration) = 3ms", &[6, 7, 8]),
        ("{} | by(resource.service.name) | count() = 2", &[1, 3, 4, 5, 7, 8]),
        ("{} | by(name) | max(duration) > 1ms | coalesce() | count() = 2", &[1, 2]),
        ("({} | by(name) | min(.rows) = 3) < {}", &[2]),
    ])
    .await;
    let query = "{ kind = client } | by(name) | avg(duration) > 0 | select(.rows, status)";
    let reply = shop().await.json("/api/search", &[("q", query), ("spss", "1")]).await;
    let text = |key: &str, text: &str| json!({ "key": key, "value": { "stringValue": text } });
    let set = json!({
        "matched": 2,
        "attributes": [text("by(name)", "select"), text("avg(duration)", "1ms")],
        "spans": [{
            "spanID": "0000000000000003", "name": "select",
            "startTimeUnixNano": "1700002800003000000", "durationNanos": "1000000",
            "attributes": [
                text("status", "unset"), text("kind", "client"),
                { "key": "rows", "value": { "intValue": "3" } },
            ],
        }],
    });
    assert_eq!(reply["traces"][0]["spanSets"], json!([set]));
}

/// Each series as `label values: samples`, at steps of 4 ms from [`T0`].
pub async fn series(server: &Server, query: &str) -> Vec<String> {
    let start = T0.to_string();
    let end = format!("{T0}.007");
    let params = [("q", query), ("start", &start), ("end", &end), ("step", "4ms")];
    let show = |series: &Json| {
        let value = |label: &Json| label["value"].as_object().unwrap().values().next().cloned();
        let labels = items(&series["labels"]).iter().filter_map(value);
        let samples = items(&series["samples"]).iter().map(|s| s["value"].as_f64().unwrap());
        let samples = samples.map(|value| (value * 1e9).round() / 1e9);
        format!("{}: {}", itertools::join(labels, " "), itertools::join(samples, " "))
            .replace('"', "")
    };
    items(&server.json("/api/metrics/query_range", &params).await["series"])
        .iter()
        .map(show)
        .collect()
}

#[tokio::test]
async fn metrics_count_each_span_in_the_step_that_ends_at_or_after_its_start() {
    let server = shop().await;
    let cases: [(&str, &[&str]); 17] = [
        ("{} | rate()", &["rate: 0 1000 1000"]),
        ("{ false } | count_over_time()", &["count_over_time: 0 0 0"]),
        (
            "{} | count_over_time() by (.rows)",
            &["nil: 0 2 3", "3: 0 1 0", "4: 0 1 0", "many: 0 0 1"],
        ),
        ("{} | max_over_time(duration)", &["max_over_time: 0.1 0.001"]),
        ("{} | min_over_time(.rows)", &["min_over_time: 3"]),
        ("{} | sum_over_time(.rows) by (name)", &["select: 7"]),
        ("{} | avg_over_time(.rows)", &["avg_over_time: 3.5"]),
        ("{} | histogram_over_time(.rows)", &["4.0: 0 2 0"]),
        (
            "{} | quantile_over_time(duration, .5, 1)",
            &["0.5: 0 0.001048576 0.000741455", "1.0: 0 0.134217728 0.001048576"],
        ),
        ("{} | count_over_time() by (resource.service.name) > 0 | topk(1)", &["db: 2 2"]),
        ("{} | count_over_time() by (kind) > 0 | bottomk(1)", &["client: 2", "unspecified: 4"]),
        (
            "{} | count_over_time() by (resource.service.name) > 0 | topk(1) | bottomk(9)",
            &["db: 2 2"],
        ),
        ("{} | max_over_time(duration) > 10ms", &["max_over_time: 0.1"]),
        ("{ event.type != nil } | count_over_time() by (event:name)", &["exception: 0 1 0"]),
        ("{ name = `load` } | count_over_time() by (event:name)", &["retry: 0 1 0"]),
        ("{ name = `load` } | count_over_time() by (event.type)", &["Timeout: 0 1 0"]),
        ("{} | sum_over_time(name)", &[]),
    ];
    for (query, expected) in cases {
        assert_eq!(series(&server, query).await, expected, "{query}");
    }
}

#[tokio::test]
async fn a_span_is_not_grouped_by_an_event_that_only_the_other_side_asks_for() {
    let server = Server::new().await;
    let with = |names: &[&'static str], span| Span {
        events: names.iter().map(|&name| (name, json!({}))).collect(),
        ..span
    };
    let child = with(&["first", "retry", "exception"], span(1, 2, 1, "a", "child"));
    server.write(&[with(&["retry"], span(1, 1, 0, "a", "parent")), child]).await;
    for (left, right, expected) in [
        ("{ event:name = `retry` }", "{ event:name = `exception` }", "exception"),
        ("({ event:name = `retry` } || { false })", "{}", "first"),
        ("({ event:name = `retry` } | count() > 0)", "{ event:name = `exception` }", "exception"),
    ] {
        let query = format!("{left} > {right} | count_over_time() by (event:name)");
        assert_eq!(series(&server, &query).await, [format!("{expected}: 0 1 0")], "{query}");
    }
}

#[tokio::test]
async fn a_span_that_meets_several_filters_is_grouped_by_the_event_that_brought_it_out() {
    let server = Server::new().await;
    let events = vec![("retry", json!({})), ("exception", json!({}))];
    let parent = Span { events: events[..1].into(), ..span(1, 1, 0, "a", "parent") };
    server.write(&[parent, Span { events, ..span(1, 2, 1, "a", "child") }]).await;
    let one_each = ["exception: 0 1 0", "retry: 0 1 0"];
    let child = ["exception: 0 1 0"];
    for (pipeline, expected) in [
        ("RETRY &> EXCEPTION", &one_each[..]),
        ("EXCEPTION &< RETRY", &one_each),
        ("(RETRY | by(event:name)) > EXCEPTION", &child),
        ("(RETRY | max(duration) > 0) >> EXCEPTION", &child),
        ("(RETRY && { false }) || EXCEPTION", &child),
        ("(RETRY | count() > 2) || EXCEPTION", &child),
        ("(RETRY | { name = `parent` }) || EXCEPTION", &one_each),
        ("(RETRY | by(event:name) | count() = 2) > { name = `child` }", &["retry: 0 1 0"]),
        ("RETRY &> EXCEPTION | by(event:name) | count() = 1", &one_each),
    ] {
        let query = format!("{pipeline} | count_over_time() by (event:name)")
            .replace("RETRY", "{ event:name = `retry` }")
            .replace("EXCEPTION", "{ event:name = `exception` }");
        assert_eq!(series(&server, &query).await, expected, "{query}");
    }
}

/// Runs `check` on these spans in the table, in a flushed file and in a compacted one.
async fn in_each_layout(spans: &[Span], check: impl AsyncFn(&Server)) {
    let server = Server::new().await;
    for half in spans.chunks(spans.len().div_ceil(2)) {
        server.local.flush().await.unwrap();
        server.write(half).await;
    }
    check(&server).await;
    server.local.flush().await.unwrap();
    check(&server).await;
    server.local.compact(treering_engine::Phase::Closed).await.unwrap();
    check(&server).await;
}

#[tokio::test]
async fn a_span_that_names_its_parent_in_a_link_is_not_the_root() {
    let link = |trace, kind| (trace, 2, json!({ "opentracing.ref_type": kind }));
    let cases = [
        (vec![(0, 2, json!({})), link(1, "child_of")], "caller"),
        (vec![link(2, "follows_from")], "callee"),
        (vec![link(9, "child_of"), link(3, "follows_from")], "callee"),
    ];
    let callees = (1..).zip(&cases).map(|(trace, (links, _))| Span {
        links: links.clone(),
        ..span(trace, 1, 0, "callee", "callee")
    });
    let spans = callees.chain((1..=3).map(|trace| span(trace, 2, 0, "caller", "caller")));
    in_each_layout(&Vec::from_iter(spans), async |server| {
        for (trace, (_, root)) in (1..).zip(&cases) {
            let query = format!(r#"{{ trace:id = "{trace}" }}"#);
            let found = &server.json("/api/search", &[("q", &query)]).await["traces"][0];
            assert_eq!([&found["rootServiceName"], &found["rootTraceName"]], [root; 2], "{trace}");
        }
        for field in ["trace:rootService", "trace:rootName"] {
            assert_eq!(server.span_ids(&format!(r#"{{ {field} = "caller" }}"#)).await, [1, 2]);
        }
    })
    .await;
}

#[tokio::test]
async fn bytes_null_and_nan_are_found_by_the_text_that_is_shown() {
    let values = [
        (json!({ "$bytes": "abc" }), "YWJj"),
        (json!([{ "$bytes": "ab" }]), "YWI="),
        (json!({}), ""),
        (json!({ "$nan": true }), "NaN"),
    ];
    let spans = (1..).zip(&values).map(|(id, (value, _))| Span {
        attributes: json!({ "key": value }),
        ..span(id.into(), id, 0, "web", "get")
    });
    in_each_layout(&Vec::from_iter(spans), async |server| {
        for (id, (_, shown)) in (1..).zip(&values) {
            assert_eq!(server.span_ids(&format!(r#"{{ span.key = "{shown}" }}"#)).await, [id]);
            let tag = format!("key:{shown}");
            let params = [("service", "web"), ("start", "1"), ("tag", &tag)];
            let found = server.json("/jaeger/api/traces", &params).await;
            let ids = Vec::from_iter(items(&found["data"]).iter().map(|trace| &trace["traceID"]));
            assert_eq!(ids, [&format!("{id:016x}")]);
            let found = server.json("/api/search", &[("tags", &format!("key={shown}"))]).await;
            assert_eq!(crate::server::span_ids(&found), [id]);
        }
    })
    .await;
}

#[tokio::test]
async fn values_that_are_grouped_together_come_from_one_event() {
    let with = |id, events: &[Json]| Span {
        events: events.iter().map(|attributes| ("event", attributes.clone())).collect(),
        ..span(1, id, 0, "web", "get")
    };
    let spans = [
        with(1, &[json!({ "a": 1 }), json!({ "b": 2 })]),
        with(2, &[json!({ "a": 3 }), json!({ "b": 9 }), json!({ "a": 4, "b": 5 })]),
    ];
    in_each_layout(&spans, async |server| {
        let series = async |query: &str| {
            let range = [T0 - 60, T0 + 60].map(|time| time.to_string());
            let params = [("q", query), ("start", &range[0]), ("end", &range[1])];
            let reply = server.json("/api/metrics/query", &params).await;
            let shown = items(&reply["series"]).iter().map(|series| {
                let labels = items(&series["labels"]).iter();
                let labels = labels.filter_map(|label| label["value"]["intValue"].as_str());
                format!("{} {}", String::from_iter(labels), series["value"].as_f64().unwrap())
            });
            Vec::from_iter(std::collections::BTreeSet::from_iter(shown))
        };
        assert_eq!(series("{} | count_over_time() by (event.a, event.b)").await, ["1 1", "45 1"]);
        assert_eq!(series("{} | count_over_time() by (event.b)").await, ["2 1", "9 1"]);
        assert_eq!(series("{} | sum_over_time(event.b) by (event.a)").await, [" 2", "4 5"]);
        let query = "{} | by(event.a) | max(event.b - event.a) = 1";
        assert_eq!(server.span_ids(query).await, [2]);
    })
    .await;
}
