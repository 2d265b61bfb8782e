//! Jaeger's API: its own storage fixtures, and the requests of Grafana's data source.

use std::{collections::BTreeMap, fs};

use opentelemetry_proto::tonic::trace::v1::TracesData;
use prost::Message;
use serde_json::{Value as Json, json};
use treering_core::testing::corpus;
use treering_engine::Phase;
use treering_eval::times::RFC_3339;

use crate::{
    language::shop,
    server::{Server, Span, items, span},
};

/// Each span with its resource and scope, whatever their grouping and order.
fn flattened(traces: &[&Json]) -> Vec<Json> {
    fn canonical(json: &Json) -> Json {
        match json {
            Json::Array(list) => {
                let mut list: Vec<_> = list.iter().map(canonical).collect();
                if list.iter().all(|item| item.get("key").is_some()) {
                    list.sort_by_key(Json::to_string);
                }
                list.into()
            }
            Json::Object(members) => {
                let is_empty =
                    |value: &Json| value.is_null() || *value == json!({}) || *value == json!([]);
                let members = members.iter().map(|(key, value)| (key, canonical(value)));
                members.filter(|(_, value)| !is_empty(value)).collect()
            }
            other => other.clone(),
        }
    }
    let mut spans = Vec::new();
    for batch in traces.iter().flat_map(|trace| items(&trace["resourceSpans"])) {
        for scoped in items(&batch["scopeSpans"]) {
            let whole = |span| json!({ "resource": batch["resource"], "scope": scoped["scope"], "span": span });
            spans.extend(items(&scoped["spans"]).iter().map(|span| canonical(&whole(span))));
        }
    }
    spans.sort_by_key(Json::to_string);
    spans
}

#[tokio::test]
async fn jaegers_fixtures_are_found_by_its_queries_and_come_back_unchanged() {
    let Some(folder) = corpus("jaeger-fixtures") else { return };
    let files = fs::read_dir(folder.join("traces")).unwrap();
    let server = Server::new().await;
    let mut fixtures = BTreeMap::<String, Json>::new();
    for path in files.map(|file| file.unwrap().path()) {
        let text = fs::read_to_string(&path).unwrap();
        server
            .write_encoded(serde_json::from_str::<TracesData>(&text).unwrap().encode_to_vec())
            .await;
        let name = path.file_stem().unwrap().to_str().unwrap();
        fixtures.insert(name.into(), serde_json::from_str(&text).unwrap());
    }
    let queries: Vec<Json> =
        serde_json::from_slice(&fs::read(folder.join("queries.json")).unwrap()).unwrap();
    for _ in ["unflushed", "compacted"] {
        for case in &queries {
            let names = items(&case["ExpectedFixtures"]).iter().map(|name| name.as_str().unwrap());
            check_query(&server, &case["Query"], names.map(|name| &fixtures[name]).collect()).await;
        }
        for (name, fixture) in &fixtures {
            let id = flattened(&[fixture])[0]["span"]["traceId"].clone();
            let same_id: Vec<_> =
                fixtures.values().filter(|f| flattened(&[f])[0]["span"]["traceId"] == id).collect();
            let path = format!("/jaeger/api/v3/traces/{}", id.as_str().unwrap());
            assert_eq!(
                flattened(&[&server.json(&path, &[]).await["result"]]),
                flattened(&same_id),
                "{name}"
            );
        }
        server.local.flush().await.unwrap();
        server.local.compact(Phase::Closed).await.unwrap();
    }
    println!("{} queries, {} traces", queries.len(), fixtures.len());
}

async fn check_query(server: &Server, query: &Json, expected: Vec<&Json>) {
    let text = |name: &str| query[name].as_str().unwrap();
    let micros = |name| ((RFC_3339.parse)(text(name)).unwrap().0 / 1_000).to_string();
    let tags = if query["Tags"].is_null() { String::new() } else { query["Tags"].to_string() };
    let [min, max] = ["DurationMin", "DurationMax"].map(|name| format!("{}ns", query[name]));
    let v3 = [
        ("query.service_name", text("ServiceName")),
        ("query.operationName", text("OperationName")),
        ("query.attributes", &tags),
        ("query.start_time_min", text("StartTimeMin")),
        ("query.startTimeMax", text("StartTimeMax")),
        ("query.duration_min", &min),
        ("query.durationMax", &max),
    ];
    let reply = server.json("/jaeger/api/v3/traces", &v3).await;
    assert_eq!(flattened(&[&reply["result"]]), flattened(&expected), "{query}");
    let v1 = [
        ("service", text("ServiceName")),
        ("operation", text("OperationName")),
        ("tags", &tags),
        ("start", &micros("StartTimeMin")),
        ("end", &micros("StartTimeMax")),
        ("minDuration", &min),
        ("maxDuration", &max),
    ];
    let reply = server.json("/jaeger/api/traces", &v1).await;
    let spans: Vec<_> =
        items(&reply["data"]).iter().flat_map(|trace| items(&trace["spans"])).collect();
    assert_eq!(
        (items(&reply["data"]).len(), spans.len()),
        (expected.len(), flattened(&expected).len())
    );
}

#[tokio::test]
async fn services_operations_and_dependencies_are_listed() {
    let server = shop().await;
    assert_eq!(
        server.json("/jaeger/api/services", &[]).await,
        json!({ "data": ["cart", "db", "job", "web"], "total": 4, "limit": 0, "offset": 0, "errors": null })
    );
    let names = server.json("/jaeger/api/services/db/operations", &[]).await;
    assert_eq!(names["data"], json!(["select", "vacuum"]));
    let clients = [("service", "db"), ("spanKind", "client")];
    let operations = json!([{ "name": "select", "spanKind": "client" }]);
    assert_eq!(server.json("/jaeger/api/operations", &clients).await["data"], operations);
    assert_eq!(server.json("/jaeger/api/v3/operations", &clients).await["operations"], operations);
    assert_eq!(server.json("/jaeger/api/v3/services", &[]).await["services"][3], "web");
    let window = [("endTs", "1700002801000"), ("lookback", "3600000")];
    assert_eq!(
        server.json("/jaeger/api/dependencies", &window).await["data"],
        json!([
            { "parent": "cart", "child": "db", "callCount": 2 },
            { "parent": "web", "child": "cart", "callCount": 1 },
        ])
    );
}

#[tokio::test]
async fn a_trace_comes_in_the_model_of_jaegers_ui() {
    let server = shop().await;
    let search = [
        ("service", "cart"),
        ("tags", r#"{"error":"true","load":"0.5","try":"1","event":"exception"}"#),
        ("tag", "span.kind:server"),
        ("start", "1700002800000000"),
        ("end", "1700002801000000"),
    ];
    let reply = server.json("/jaeger/api/traces", &search).await;
    let in_millis = [("start", "1700002800000"), ("end", "1700002801000")];
    assert_eq!(reply, server.json("/jaeger/api/traces/a", &in_millis).await);
    let trace = &reply["data"][0];
    let span = items(&trace["spans"]).iter().find(|span| span["operationName"] == "load").unwrap();
    let tag =
        |key: &str, kind: &str, value: Json| json!({ "key": key, "type": kind, "value": value });
    let text = |key, text: &str| tag(key, "string", text.into());
    assert_eq!(
        *span,
        json!({
            "traceID": "000000000000000a", "spanID": "0000000000000002", "operationName": "load",
            "references": [{ "refType": "CHILD_OF", "traceID": "000000000000000a", "spanID": "0000000000000001" }],
            "startTime": 1_700_002_800_002_000u64, "duration": 40_000,
            "tags": [
                text("otel.scope.name", "sdk"), text("otel.scope.version", "1.0"),
                tag("cached", "bool", false.into()), tag("load", "float64", 0.5.into()), text("zone", "us"),
                text("span.kind", "server"), text("otel.status_code", "ERROR"),
                tag("error", "bool", true.into()), text("otel.status_description", "timed out"),
            ],
            "logs": [
                { "timestamp": 1_700_002_800_003_000u64, "fields": [text("event", "retry"), tag("try", "int64", 1.into())] },
                { "timestamp": 1_700_002_800_004_000u64, "fields": [text("event", "exception"), text("type", "Timeout")] },
            ],
            "processID": span["processID"], "warnings": null,
        })
    );
    let process = &trace["processes"][span["processID"].as_str().unwrap()];
    assert_eq!(*process, json!({ "serviceName": "cart", "tags": [text("zone", "eu")] }));
}

#[tokio::test]
async fn errors_have_jaegers_shapes() {
    let server = shop().await;
    let failure = async |path: &str| {
        let (status, body) = server.text(path, &[]).await;
        (status, serde_json::from_str::<Json>(&body).unwrap())
    };
    let (status, reply) = failure("/jaeger/api/traces/c").await;
    assert_eq!(
        (status, &reply["errors"]),
        (404, &json!([{ "code": 404, "msg": "trace not found" }]))
    );
    let (status, reply) = failure("/jaeger/api/traces").await;
    assert_eq!(
        (status, &reply["errors"][0]["msg"]),
        (400, &json!("parameter 'service' is required"))
    );
    let missing = json!({ "error": { "httpCode": 404, "message": "No traces found" } });
    assert_eq!(failure("/jaeger/api/v3/traces/c").await, (404, missing));
    let some = server.json("/jaeger/api/traces", &[("traceID", "c"), ("traceID", "b")]).await;
    assert_eq!(some["data"][0]["traceID"], "000000000000000b");
    assert_eq!(
        some["errors"],
        json!([{ "msg": "trace not found", "traceID": "000000000000000c" }])
    );
}

#[tokio::test]
async fn spans_without_a_service_are_listed_and_found_under_the_name_that_they_are_shown_with() {
    const NAMELESS: &str = "OTLPResourceNoServiceName";
    let server = Server::new().await;
    let data = async |path: &str, params: &[_]| {
        server.json(&format!("/jaeger/api/{path}"), params).await["data"].take()
    };
    server.write(&[span(1, 1, 0, "cart", "add")]).await;
    assert_eq!(data("services", &[]).await, json!(["cart"]));
    let named = |name, id: u64| Span {
        resource: json!({ "service.name": name }),
        ..span(id.into(), id, 0, "", "odd")
    };
    server.write(&[span(2, 2, 0, "", "bare"), named(json!(""), 3), named(json!(888), 4)]).await;
    for stage in 0..3 {
        assert_eq!(data("services", &[]).await, json!(["888", NAMELESS, "cart"]));
        let path = format!("services/{NAMELESS}/operations");
        assert_eq!(data(&path, &[]).await, json!(["bare", "odd"]));
        assert_eq!(items(&data("operations", &[("service", NAMELESS)]).await).len(), 2);
        for (service, count) in [(NAMELESS, 2), ("888", 1), ("cart", 1)] {
            let found = data("traces", &[("service", service), ("start", "1")]).await;
            assert_eq!(items(&found).len(), count, "{service}");
            assert_eq!(found[0]["processes"]["p1"]["serviceName"], service);
        }
        let empty = [("q", "{ resource.service.name = `` }")];
        assert_eq!(
            server.json("/api/search/tag/name/values", &empty).await["tagValues"],
            json!(["odd"])
        );
        match stage {
            0 => server.local.flush().await.unwrap(),
            _ => server.local.compact(Phase::Closed).await.unwrap(),
        }
    }
}

#[tokio::test]
async fn a_service_whose_name_is_no_text_is_listed_and_found_under_the_name_that_is_shown() {
    assert_found_as_shown(&[json!(["cart"]), json!([{}, 7]), json!({"a": 1}), json!({})]).await;
}

#[tokio::test]
async fn a_service_whose_name_is_an_empty_array_is_found_under_the_name_that_is_shown() {
    assert_found_as_shown(&[json!([]), json!([[]]), json!(["", "x3"])]).await;
}

#[tokio::test]
async fn a_service_is_found_by_no_other_spelling_of_a_number_and_whatever_others_there_are() {
    let server = Server::new().await;
    let names = json!([7, "007", "+7", "7.0", 0.5, "0.50", 1000, "1e3", ["", "x3"], {}]);
    for (id, name) in (1u64..).zip(items(&names)) {
        let resource = json!({ "service.name": name });
        server.write(&[Span { resource, ..span(id.into(), id, 0, "", "add") }]).await;
    }
    let services = ["7", "007", "+7", "7.0", "0.5", "0.50", "1000", "1e3"].map(|name| (name, 1));
    for (service, count) in services.into_iter().chain([("OTLPResourceNoServiceName", 2)]) {
        let found =
            server.json("/jaeger/api/traces", &[("service", service), ("start", "1")]).await;
        let shown =
            items(&found["data"]).iter().map(|trace| &trace["processes"]["p1"]["serviceName"]);
        assert_eq!(Vec::from_iter(shown), vec![service; count]);
    }
    let listed = server.json("/api/search/tag/service.name/values", &[]).await;
    assert_eq!(
        listed["tagValues"],
        json!(["", "+7", "0.5", "0.50", "007", "1000", "1e3", "7", "7.0", "x3"])
    );
}

#[tokio::test]
async fn numbers_that_are_equal_and_shown_apart_name_two_services() {
    let server = Server::new().await;
    let names = json!([7, 7.0, "7", 8, [8.0], 0, 0.0, -0.0]);
    for (id, name) in (1u64..).zip(items(&names)) {
        let resource = json!({ "service.name": name });
        server.write(&[Span { resource, ..span(id.into(), id, 0, "", "add") }]).await;
    }
    for _ in 0..2 {
        for service in ["7", "7.0", "8", "8.0", "0", "0.0", "-0.0"] {
            let found =
                server.json("/jaeger/api/traces", &[("service", service), ("start", "1")]).await;
            let shown = items(&found["data"]).iter();
            let shown = Vec::from_iter(shown.map(|trace| &trace["processes"]["p1"]["serviceName"]));
            assert_eq!(shown, vec![service; if service == "7" { 2 } else { 1 }]);
        }
        server.local.flush().await.unwrap();
    }
}

async fn assert_found_as_shown(names: &[serde_json::Value]) {
    for name in names {
        let server = Server::new().await;
        let data = async |path: &str, params: &[(&str, &str)]| {
            server.json(&format!("/jaeger/api/{path}"), params).await["data"].take()
        };
        let resource = json!({ "service.name": name });
        server.write(&[Span { resource, ..span(1, 1, 0, "", "add") }]).await;
        server.write(&[span(2, 2, 0, "other", "pay")]).await;
        for _ in 0..2 {
            let trace = data("traces/1", &[]).await;
            let shown = trace[0]["processes"]["p1"]["serviceName"].as_str().unwrap();
            let found = data("traces", &[("service", shown), ("start", "1")]).await;
            assert_eq!(items(&found).len(), 1, "{name} is not found under {shown}");
            assert_eq!(data(&format!("services/{shown}/operations"), &[]).await, json!(["add"]));
            let services = data("services", &[]).await;
            assert!(items(&services).contains(&json!(shown)), "{name}: {services}");
            server.local.flush().await.unwrap();
        }
    }
}

#[tokio::test]
async fn dependencies_name_services_as_their_spans_are_shown() {
    let server = Server::new().await;
    let names = [json!(null), json!(""), json!({ "a": 1 }), json!([{ "a": 1 }, "db", "x"])];
    let calls = (2..).zip(names).map(|(id, name)| Span {
        resource: json!({ "service.name": name }),
        ..span(1, id, 1, "", "called")
    });
    server.write(&Vec::from_iter(calls.chain([span(1, 1, 0, "web", "get")]))).await;
    let window = [("endTs", "1700002801000"), ("lookback", "3600000")];
    assert_eq!(
        server.json("/jaeger/api/dependencies", &window).await["data"],
        json!([
            { "parent": "web", "child": "OTLPResourceNoServiceName", "callCount": 3 },
            { "parent": "web", "child": "db", "callCount": 1 },
        ])
    );
}

#[tokio::test]
async fn an_array_or_a_map_is_found_by_the_text_that_it_is_shown_as() {
    let server = Server::new().await;
    let values = [json!(["a"]), json!(["a", "b"]), json!([]), json!({ "k": [1, 2.5] })];
    let spans = (1..).zip(&values).flat_map(|(id, value)| {
        let span = span(id.into(), id, 0, "web", "get");
        let tag = |key: &str| json!({ key: value });
        let events = vec![("e", tag("event.tag"))];
        [Span { attributes: tag("span.tag"), resource: tag("resource.tag"), events, ..span }]
    });
    server.write(&Vec::from_iter(spans)).await;
    for _ in 0..2 {
        for ((id, value), key) in
            itertools::iproduct!((1..).zip(&values), ["span.tag", "resource.tag", "event.tag"])
        {
            let tags = json!({ key: value.to_string() }).to_string();
            let params = [("service", "web"), ("start", "1"), ("tags", &tags)];
            let found = server.json("/jaeger/api/traces", &params).await;
            let ids = Vec::from_iter(items(&found["data"]).iter().map(|trace| &trace["traceID"]));
            assert_eq!(ids, [&json!(format!("{id:016x}"))], "{tags}");
        }
        server.local.flush().await.unwrap();
    }
}

#[tokio::test]
async fn a_tag_of_bytes_is_found_by_the_base64_that_it_is_shown_as() {
    let server = Server::new().await;
    let attributes = json!({ "digest": { "$bytes": "abc?" } });
    server
        .write(&[Span { attributes, ..span(1, 1, 0, "web", "get") }, span(2, 2, 0, "web", "get")])
        .await;
    for _ in 0..2 {
        let params = [("service", "web"), ("start", "1"), ("tag", "digest:YWJjPw==")];
        let found = server.json("/jaeger/api/traces", &params).await;
        let [trace] = items(&found["data"]) else { panic!("{found}") };
        let shown = json!({ "key": "digest", "type": "binary", "value": "YWJjPw==" });
        assert!(items(&trace["spans"][0]["tags"]).contains(&shown), "{trace}");
        server.local.flush().await.unwrap();
    }
}

#[tokio::test]
async fn a_search_by_a_tag_that_is_only_shown_is_refused() {
    let server = shop().await;
    for key in ["w3c.tracestate", "otel.link.0.why", "otel.dropped_events_count"] {
        let tags = json!({ key: "1" }).to_string();
        let params = [("service", "web"), ("tags", &tags)];
        let (status, text) = server.text("/jaeger/api/traces", &params).await;
        assert!(status == 400 && text.contains(key), "{status}: {text}");
    }
}

#[tokio::test]
async fn attributes_in_brackets_are_refused_and_not_ignored() {
    let params = [
        ("query.start_time_min", "2020-01-01T00:00:00Z"),
        ("query.start_time_max", "2030-01-01T00:00:00Z"),
        ("query.attributes[absent]", "1"),
    ];
    let (status, text) = shop().await.text("/jaeger/api/v3/traces", &params).await;
    assert!(status == 400 && text.contains("a JSON object"), "{status}: {text}");
}

#[tokio::test]
async fn dependencies_of_one_service_are_its_callers_and_callees() {
    let server = shop().await;
    let to_db = json!({ "parent": "cart", "child": "db", "callCount": 2 });
    let from_web = json!({ "parent": "web", "child": "cart", "callCount": 1 });
    for (service, expected) in [
        ("db", json!([to_db])),
        ("web", json!([from_web])),
        ("cart", json!([to_db, from_web])),
        ("", json!([to_db, from_web])),
        ("job", json!([])),
    ] {
        let params = [("endTs", "1700002801000"), ("lookback", "3600000"), ("service", service)];
        let reply = server.json("/jaeger/api/dependencies", &params).await;
        assert_eq!(reply["data"], expected, "{service}");
    }
}

#[tokio::test]
async fn a_part_of_a_search_that_is_not_supported_is_refused_by_name() {
    let server = shop().await;
    // As Grafana's data source spells them.
    let usual = [
        ("query.service_name", "cart"),
        ("query.operation_name", "load"),
        ("query.attributes", r#"{"error":"true"}"#),
        ("query.duration_min", "1ns"),
        ("query.duration_max", "1h"),
        ("query.start_time_min", "2023-11-14T00:00:00Z"),
        ("query.start_time_max", "2023-11-16T00:00:00Z"),
    ];
    let search = async |option: (&str, &str)| {
        server.text("/jaeger/api/v3/traces", &[&usual[..], &[option]].concat()).await
    };
    for option in [
        ("query.filter", r#"{"op":"eq","args":[]}"#),
        ("query.pagination.pageSize", "1"),
        ("query.pagination.pageToken", "abc"),
        ("query.notYetInvented", "1"),
    ] {
        let (status, text) = search(option).await;
        assert!(status == 400 && text.contains(option.0), "{option:?}: {status} {text}");
    }
    for option in [
        ("query.filter", ""),
        ("query.raw_traces", "true"),
        ("query.search_depth", "5"),
        ("query.num_traces", "5"),
        ("added_by_a_proxy", "1"),
    ] {
        assert_eq!(search(option).await.0, 200, "{option:?}");
    }
}
