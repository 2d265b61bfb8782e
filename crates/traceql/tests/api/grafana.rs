//! The requests that Grafana's Tempo data source and Traces Drilldown make, and the replies that
//! they need. Grafana decodes search and instant replies strictly, so those are compared whole.

use opentelemetry_proto::tonic::trace::v1::TracesData;
use prost::Message;
use serde_json::{Value as Json, json};
use treering_core::Tenant;

use crate::{
    language::{series, shop},
    server::{Server, Span, items, span, span_ids},
};

type Pairs = &'static [(&'static str, &'static str)];

const PROTOBUF: &str = "application/protobuf";
const RANGE: [(&str, &str); 2] = [("start", "1700002740"), ("end", "1700002860")];

#[derive(Message)]
struct TraceByIdResponse {
    #[prost(message, optional, tag = "1")]
    trace: Option<TracesData>,
}

pub fn span_count(trace: &TracesData) -> usize {
    trace.resource_spans.iter().flat_map(|r| &r.scope_spans).map(|scope| scope.spans.len()).sum()
}

#[tokio::test]
async fn health_checks_pass() {
    let server = Server::new().await;
    assert_eq!(server.text("/api/echo", &[]).await, (200, "echo".into()));
    assert_eq!(server.json("/api/status/buildinfo", &[]).await["version"], "3.0.3");
    assert_eq!(server.json("/api/search", &[]).await, json!({ "traces": [] }));
}

#[tokio::test]
async fn a_trace_is_served_as_protobuf_and_as_json() {
    let server = shop().await;
    let (_, v2) = server.request("/api/v2/traces/0A?start=1&end=2", PROTOBUF).await;
    let trace = TraceByIdResponse::decode(v2).unwrap().trace.unwrap();
    assert_eq!(span_count(&trace), 5);
    assert_eq!(
        TracesData::decode(server.request("/api/traces/a", PROTOBUF).await.1).unwrap(),
        trace
    );

    let v1 = server.json("/api/traces/a", &[]).await;
    assert_eq!(v1["batches"], server.json("/api/v2/traces/a", &[]).await["trace"]["resourceSpans"]);
    let is_cart = |batch: &&Json| batch["scopeSpans"][0]["spans"][0]["name"] == "load";
    let scope = &items(&v1["batches"]).iter().find(is_cart).unwrap()["scopeSpans"][0];
    assert_eq!(scope["scope"], json!({ "name": "sdk", "version": "1.0" }));
    let span = &scope["spans"][0];
    assert_eq!(span["traceId"], "AAAAAAAAAAAAAAAAAAAACg==");
    assert_eq!(span["kind"], "SPAN_KIND_SERVER");
    assert_eq!(span["status"], json!({ "code": "STATUS_CODE_ERROR", "message": "timed out" }));
    assert!(
        items(&span["attributes"])
            .contains(&json!({ "key": "cached", "value": { "boolValue": false } }))
    );
    assert_eq!(span["events"][1]["timeUnixNano"], "1700002800004000000");
}

#[tokio::test]
async fn an_unknown_trace_and_another_tenants_trace_are_absent() {
    let other = Server { tenant: Tenant::new("other").unwrap(), ..shop().await };
    assert_eq!(other.text("/api/traces/a", &[]).await.0, 404);
    assert_eq!(other.json("/api/v2/traces/a", &[]).await, json!({ "trace": {} }));
    let (_, body) = other.request("/api/v2/traces/a", PROTOBUF).await;
    assert_eq!(TraceByIdResponse::decode(body).unwrap().trace, Some(TracesData::default()));
    assert!(other.span_ids("{}").await.is_empty());
    assert_eq!(other.json("/api/search/tags", &[]).await, json!({ "tagNames": [] }));
}

#[tokio::test]
async fn a_search_reply_has_tempos_fields_and_no_others() {
    let params = [("q", "{status=error}"), ("limit", "20"), ("spss", "3"), RANGE[0], RANGE[1]];
    let (_, body) = shop().await.text("/api/search", &params).await;
    let reply: Json = serde_json::from_str(&body).unwrap();
    let set = json!({ "matched": 1, "spans": [{
        "spanID": "0000000000000002", "startTimeUnixNano": "1700002800002000000",
        "durationNanos": "40000000",
        "attributes": [{ "key": "status", "value": { "stringValue": "error" } }],
    }] });
    let trace = json!({
        "traceID": "0000000000000000000000000000000a",
        "rootServiceName": "web", "rootTraceName": "GET /cart",
        "startTimeUnixNano": "1700002800001000000", "durationMs": 100,
        "spanSet": set, "spanSets": [set],
        "serviceStats": {
            "web": { "spanCount": 2 }, "db": { "spanCount": 2 },
            "cart": { "spanCount": 1, "errorCount": 1 },
        },
    });
    let bytes = reply["metrics"]["inspectedBytes"].as_str().unwrap();
    assert_eq!(reply, json!({ "traces": [trace], "metrics": { "inspectedBytes": bytes } }));
}

#[tokio::test]
async fn a_search_keeps_to_its_range_and_limit_and_takes_the_older_tags() {
    let server = shop().await;
    let cases: [(Pairs, &[&str]); 8] = [
        (&[], &["b", "a"]),
        (&[("limit", "1")], &["b"]),
        (&[("start", "1700002700"), ("end", "1700002799")], &[]),
        (&[("tags", "service.name=ar name=\"T /c\" http.status_code=500 error=true")], &["a"]),
        (&[("tags", "name=.*")], &[]),
        (&[("root.service.name", "job"), ("status.code", "ok")], &["b"]),
        (&[("minDuration", "50ms")], &["a"]),
        (&[("q", "{}"), ("maxDuration", "50ms")], &["b"]),
    ];
    for (params, expected) in cases {
        let reply = server.json("/api/search", params).await;
        let ids = items(&reply["traces"]).iter().map(|trace| trace["traceID"].as_str().unwrap());
        assert_eq!(ids.map(|id| &id[31..]).collect::<Vec<_>>(), expected, "{params:?}");
    }
}

#[tokio::test]
async fn autocompletion_is_scoped_typed_and_narrowed_by_the_query_so_far() {
    let server = shop().await;
    let scopes = server.json("/api/v2/search/tags", &[("limit", "5000")]).await;
    let names: Vec<_> = items(&scopes["scopes"]).iter().map(|scope| &scope["name"]).collect();
    assert_eq!(names, ["span", "resource", "event", "link", "intrinsic"]);
    assert!(items(&scopes["scopes"][4]["tags"]).contains(&"span:name".into()));
    assert_eq!(
        server.json("/api/v2/search/tags", &[("scope", "span"), ("q", "{kind=client && }")]).await,
        json!({ "scopes": [{ "name": "span", "tags": ["rows"] }] })
    );
    let plain = server.json("/api/search/tags", &[("scope", "event")]).await;
    assert_eq!(plain, json!({ "tagNames": ["try", "type"] }));
    let plain = server.json("/api/search/tag/zone/values", &[]).await;
    assert_eq!(plain, json!({ "tagValues": ["eu", "us"] }));
    for (tag, query, expected) in [
        ("resource.service.name", "{}", "string cart, string db, string job, string web"),
        ("span.rows", "", "int 3, int 4, string many"),
        (".tags", "", "string a, string b"),
        ("name", "{resource.service.name=\"db\" && name=}", "string select, string vacuum"),
        ("name", "{duration>1ms}", "string GET /cart, string load"),
        ("event:name", "", "string exception, string retry"),
        ("rootServiceName", "{.rows=3}", "string web"),
        ("status", "", "keyword unset, keyword ok, keyword error"),
        ("resource.app.kubernetes.io%2Fname", "", "string front"),
        ("resource.app.kubernetes.io/name", "", "string front"),
    ] {
        let path = format!("/api/v2/search/tag/{tag}/values");
        let reply = server.json(&path, &[("q", query), RANGE[0], RANGE[1]]).await;
        let values =
            items(&reply["tagValues"]).iter().map(|v| format!("{} {}", v["type"], v["value"]));
        assert_eq!(itertools::join(values, ", ").replace('"', ""), expected, "{tag}");
    }
}

#[tokio::test]
async fn without_a_range_values_come_from_all_retained_spans() {
    let server = shop().await;
    let start_nanos = treering_eval::http::now().0 as u64;
    let fresh =
        Span { start_nanos, resource: json!({ "zone": "asia" }), ..span(0xc, 9, 0, "new", "x") };
    server.write(&[fresh]).await;
    for (tag, expected) in [
        ("zone", json!(["asia", "eu", "us"])),
        ("http.method", json!(["GET"])),
        ("service.name", json!(["cart", "db", "job", "new", "web"])),
    ] {
        let reply = server.json(&format!("/api/search/tag/{tag}/values"), &[]).await;
        assert_eq!(reply["tagValues"], expected);
    }
}

#[tokio::test]
async fn drilldowns_rate_panel_gets_samples_and_exemplars() {
    let query = "{nestedSetParent<0 && true && status=ok} | rate() by(resource.service.name) with(sample=true)";
    let server = shop().await;
    let params = [("q", query), ("step", "1m"), ("exemplars", "10"), RANGE[0], RANGE[1]];
    let labels = json!([{ "key": "resource.service.name", "value": { "stringValue": "job" } }]);
    let id = json!({ "stringValue": "0000000000000000000000000000000b" });
    assert_eq!(
        server.json("/api/metrics/query_range", &params).await,
        json!({ "series": [{
            "labels": labels,
            "samples": [
                { "timestampMs": "1700002740000", "value": 0.0 },
                { "timestampMs": "1700002800000", "value": 0.0 },
                { "timestampMs": "1700002860000", "value": 1.0 / 60.0 },
            ],
            "exemplars": [{
                "labels": [{ "key": "trace:id", "value": id }],
                "timestampMs": "1700002800006", "value": 1.0 / 60.0,
            }],
        }] })
    );
    assert_eq!(
        server.json("/api/metrics/query", &params).await,
        json!({ "series": [{ "labels": labels, "value": 1.0 / 120.0 }] })
    );
}

#[tokio::test]
async fn drilldowns_structure_exception_and_comparison_tabs_work() {
    let server = shop().await;
    let structure = "({nestedSetParent<0 && true} &>> { status = error }) || ({nestedSetParent<0 && true}) \
        | select(status, resource.service.name, name, nestedSetParent, nestedSetLeft, nestedSetRight)";
    let reply =
        server.json("/api/search", &[("q", structure), ("limit", "200"), ("spss", "20")]).await;
    assert_eq!(span_ids(&reply), [1, 2, 6]);
    let attributes = items(&reply["traces"][1]["spanSets"][0]["spans"][1]["attributes"]);
    for (key, number) in [("nestedSetLeft", "2"), ("nestedSetRight", "7"), ("nestedSetParent", "1")]
    {
        assert!(attributes.contains(&json!({ "key": key, "value": { "intValue": number } })));
    }

    let exceptions = "{true && status = error} | select(resource.service.name, event.type) with(most_recent=true)";
    let reply = server.json("/api/search", &[("q", exceptions)]).await;
    let attributes = items(&reply["traces"][0]["spanSets"][0]["spans"][0]["attributes"]);
    assert!(attributes.contains(&json!({ "key": "type", "value": { "stringValue": "Timeout" } })));

    let compared = series(&server, "{true} | compare({status = error}, 1)").await;
    for expected in ["baseline db: 0 2 2", "selection cart: 0 1 0", "baseline_total nil: 0 3 4"] {
        assert!(compared.contains(&expected.into()), "{expected} is not in {compared:#?}");
    }
    assert!(!compared.iter().any(|series| series.starts_with("baseline render")));
    let windowed = "{} | compare({}, 10, 1700002800006000000, 1700002800007000000)";
    let compared = series(&server, windowed).await;
    assert!(compared.contains(&"selection vacuum: 0 0 1".into()));
    assert!(compared.contains(&"baseline run: 0 0 1".into()));
}

#[tokio::test]
async fn a_bad_request_is_refused_with_its_cause() {
    let server = shop().await;
    let cases: [(&str, Pairs, &str); 11] = [
        (
            "/api/search",
            &[("q", "{ .a = }")],
            "invalid TraceQL query: parse error at line 1, col 8",
        ),
        ("/api/search", &[("q", "{} | rate()")], "/api/metrics/query_range"),
        ("/api/search", &[("q", "{}"), ("tags", "a=b")], "can't specify tags and q"),
        ("/api/search", &[("limit", "0")], "invalid limit"),
        ("/api/search", &[("start", "9"), ("end", "8")], "start must be before end"),
        ("/api/metrics/query_range", &[("q", "{}")], "not a metrics query"),
        ("/api/metrics/query_range", &[("q", "{} | rate()"), ("step", "0")], "zero or negative"),
        ("/api/metrics/query_range", &[("q", "{} | rate()"), ("step", "1ms")], "11,000 points"),
        ("/api/traces/xyz", &[], "hexadecimal"),
        ("/api/v2/search/tags", &[("scope", "galaxy")], "invalid scope"),
        ("/api/v2/search/tag/http.method/values", &[], "expecting an attribute"),
    ];
    for (path, params, cause) in cases {
        let (status, body) = server.text(path, params).await;
        assert!(status == 400 && body.contains(cause), "{path} {params:?}: {status} {body}");
    }
}

#[tokio::test]
async fn extreme_parameters_are_answered_or_refused() {
    let server = shop().await;
    let extremes = [
        "",
        "0",
        "-1",
        "1",
        "9223372036854775807",
        "-9223372036854775808",
        "4611686018427387904",
        "290y",
    ];
    for (start, end, step) in itertools::iproduct!(extremes, extremes, extremes) {
        let params =
            [("q", "{} | rate()"), ("start", start), ("end", end), ("step", step), ("since", step)];
        let jaeger =
            [("service", "db"), ("start", start), ("end", end), ("endTs", end), ("lookback", step)];
        for (path, params) in [
            ("/api/metrics/query_range", &params[..]),
            ("/api/metrics/query", &params),
            ("/api/search", &params[1..]),
            ("/jaeger/api/traces", &jaeger),
            ("/jaeger/api/dependencies", &jaeger),
        ] {
            let (status, body) = server.text(path, params).await;
            assert!(matches!(status, 200 | 400), "{path} {params:?}: {status} {body}");
        }
    }
}

#[tokio::test]
async fn a_search_sees_the_spans_of_a_trace_that_lie_outside_its_range() {
    use crate::server::{SECOND, Server, Span, T0, span};

    let server = Server::new().await;
    let early = Span { start_nanos: (T0 - 5) * SECOND, ..span(1, 1, 0, "web", "get") };
    server.write(&[early, span(1, 2, 1, "web", "load")]).await;
    let range = [T0, T0 + 1].map(|time| time.to_string());
    let params = [("q", "{} | count() = 2"), ("start", &range[0]), ("end", &range[1])];
    assert_eq!(items(&server.json("/api/search", &params).await["traces"]).len(), 1);
}
