//! Queries and rules across tenants.

use reqwest::blocking::RequestBuilder;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    harness::{Cluster, HTTP, eventually, now_millis, signal, write_file},
    senders::{deliver, loki_push, nanos, otlp_spans, remote_write, series, span},
};

const CREDENTIALS: &str = r#"
[[credential]]
token = "all"
tenants = ["*"]
rights = ["read", "write", "rules"]

[[credential]]
token = "some"
tenants = ["a", "b", "sre"]
rights = ["read", "write", "rules"]
"#;

#[test]
fn queries_and_rules_span_the_tenants_that_their_credentials_may_read() {
    let dir = tempfile::tempdir().unwrap();
    let file = write_file(dir.path(), "credentials.toml", CREDENTIALS);
    let cluster = Cluster::start_in(
        dir,
        2,
        &[("TREERING_CREDENTIALS", &file), ("TREERING_FLUSH_INTERVAL", "2s")],
    );
    let url = cluster.url(0);
    let now = now_millis();
    let send = |token, tenant, request: RequestBuilder| {
        deliver(request.bearer_auth(token).header("X-Scope-OrgID", tenant))
    };
    let load = |pod, value| {
        remote_write(url, vec![series(&[("__name__", "load"), ("pod", pod)], &[(now, value)])])
    };
    for (tenant, value) in [("a", 1.0), ("b", 2.0), ("c", 4.0)] {
        let line =
            loki_push(url, json!([{"stream": {"app": "x"}, "values": [[nanos(now), "same"]]}]));
        let spans = otlp_spans(url, vec![span(tenant, 9, now), span(tenant, value as u64, now)]);
        for request in [load("x", value), line, spans] {
            assert!(send("all", tenant, request).0 < 300);
        }
    }
    let get = |tenant, path: &str, query: &str| {
        let [start, end] = [-60, 200].map(|seconds| (now / 1000 + seconds).to_string());
        let parameters =
            [("query", query), ("q", query), ("start", &start), ("end", &end), ("time", &end)];
        let (status, body) =
            send("some", tenant, HTTP.get(format!("{url}{path}")).query(&parameters));
        assert_eq!(status, 200, "{body}");
        serde_json::from_str::<Value>(&body).unwrap()
    };
    let values = |tenant, path, query| {
        let reply = get(tenant, path, query);
        let show = |series: &Value| {
            format!(
                "{}={}",
                series["metric"]["__tenant_id__"].as_str().unwrap_or(""),
                series["value"][1].as_str().unwrap()
            )
        };
        let mut all = Vec::from_iter(reply["data"]["result"].as_array().unwrap().iter().map(show));
        all.sort();
        all.join(" ")
    };
    let promql = "/api/v1/query";
    let logql = "/loki/api/v1/query";
    let check = || {
        for (tenant, path, query, expected) in [
            ("a", promql, "{pod='x'}", "=1"),
            ("a|b", promql, "{pod='x'}", "a=1 b=2"),
            ("b|a|b", promql, "sum(load{pod='x'})", "=3"),
            ("a|b", promql, "sum by (__tenant_id__) (load{pod='x', __tenant_id__!='a'})", "b=2"),
            ("a|b", logql, "count_over_time({app=`x`}[1h])", "a=1 b=1"),
            ("a|b", logql, "sum by (__tenant_id__) (count_over_time({app=`x`}[1h]))", "a=1 b=1"),
            ("a|b", logql, "sum(count_over_time({__tenant_id__=`a`}[1h]))", "=1"),
            ("a|b", logql, "count_over_time({app=`x`} | __tenant_id__=`b` [1h])", "b=1"),
        ] {
            assert_eq!(values(tenant, path, query), expected, "{query}");
        }
        for path in [
            "/api/v1/label/__tenant_id__/values",
            "/loki/api/v1/label/__tenant_id__/values",
            "/jaeger/api/services",
        ] {
            assert_eq!(get("a|b", path, "")["data"], json!(["a", "b"]), "{path}");
        }
        assert_eq!(
            get("a|b", "/api/v1/labels", "")["data"],
            json!(["__name__", "__tenant_id__", "pod"])
        );
        assert_eq!(
            get("a|b", "/loki/api/v1/query_range", "{app=`x`}").to_string().matches("same").count(),
            2
        );
        assert_eq!(get("a|b", "/api/traces/9", "")["batches"].as_array().unwrap().len(), 2);
        assert_eq!(
            get("a|b", "/api/search", "{trace:id != `9`}")["traces"].as_array().unwrap().len(),
            2
        );
        assert_eq!(
            get("a|b", "/api/search", "{trace:id = `2`}")["traces"].as_array().unwrap().len(),
            1
        );
    };
    check();
    let (status, refusal) = send("some", "a|c", HTTP.get(format!("{url}{promql}?query=load")));
    assert!(status == 403 && refusal.contains("read right for tenant c"), "{refusal}");
    assert_eq!(send("all", "a|b", load("x", 1.0)).0, 400);
    assert_eq!(send("all", "a", HTTP.post(format!("{url}/compactor/delete_tenant"))).0, 403);

    let store = |token, sources| {
        let group = format!(
            "{{name: g, interval: 1s, source_tenants: {sources}, rules: [{{record: total, expr: sum(load)}}]}}"
        );
        send(token, "sre", HTTP.post(format!("{url}/config/v1/rules/ns")).body(group)).0
    };
    assert_eq!([store("some", "[a, c]"), store("some", "[a, b]")], [403, 202]);
    let least = |value| (values("sre", promql, "min_over_time(total[1h])") == value).then_some(());
    eventually("the recorded sum", || least("=3"));
    assert_eq!(send("some", "b", load("late", 10.0)).0, 204);
    eventually("its revision", || least("=13"));
    check();

    std::fs::write(&file, CREDENTIALS.replace(r#""b", "#, "")).unwrap();
    cluster.nodes.iter().for_each(|node| signal(node.pid, Signal::HUP));
    let rules = || send("all", "sre", HTTP.get(format!("{url}/api/v1/rules"))).1;
    eventually("the rule's refusal", || rules().contains("read right for tenant b").then_some(()));
    assert_eq!(least("=13"), Some(()));
    assert_eq!(store("all", "[a, b]"), 202);
    eventually("the rule's new right", || rules().contains(r#""health":"ok""#).then_some(()));
}

#[test]
fn tenants_that_share_names_and_trace_ids_are_neither_mixed_nor_repeated() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let now = now_millis();
    for (tenant, region, spans) in [("a", "east", 3), ("b", "west", 5)] {
        let of_api = |name, label| {
            series(&[("__name__", name), ("instance", "0"), ("job", "api"), label], &[(now, 1.0)])
        };
        let replica = |name| {
            let labels = [("__name__", "pair"), ("__replica__", name), ("__tenant_id__", region)];
            series(&labels, &[(now, 1.0)])
        };
        let all = vec![
            replica("a"),
            replica("b"),
            of_api("up", ("zone", "1")),
            of_api("target_info", ("region", region)),
            series(&[("__name__", "total"), ("__tenant_id__", region)], &[(now, 1.0)]),
        ];
        let spans = otlp_spans(url, (1..=spans).map(|id| span("api", id, now)).collect());
        for request in [remote_write(url, all), spans] {
            assert!(deliver(request.header("X-Scope-OrgID", tenant)).0 < 300);
        }
    }
    let get = |path: &str, query: &str| {
        let [start, end] = [-60, 60].map(|seconds| (now / 1000 + seconds).to_string());
        let parameters =
            [("query", query), ("q", query), ("start", &start), ("end", &end), ("time", &end)];
        let request = HTTP.get(format!("{url}{path}")).query(&parameters);
        serde_json::from_str::<Value>(&deliver(request.header("X-Scope-OrgID", "a|b")).1).unwrap()
    };
    let mut wrong = Vec::new();
    for (prefix, query, expected) in [
        ("", "count(total{original___tenant_id__='east'})", "1"),
        ("", "count(total{original___tenant_id__!='east'})", "1"),
        ("", "count(pair{original___tenant_id__='east'})", "1"),
        ("", "count(info(up) and on (__tenant_id__, region) target_info)", "2"),
        (
            "/span-metrics",
            "sum(increase(traces_spanmetrics_calls_total{__tenant_id__='a'}[5m]))",
            "3",
        ),
        (
            "/span-metrics",
            "sum(increase(traces_spanmetrics_calls_total{__tenant_id__!='a'}[5m]))",
            "5",
        ),
        (
            "/span-metrics",
            "count(sum by (__tenant_id__) (rate(traces_spanmetrics_calls_total[5m])))",
            "2",
        ),
    ] {
        let reply = get(&format!("{prefix}/api/v1/query"), query);
        wrong
            .extend((reply["data"]["result"][0]["value"][1] != expected).then_some((query, reply)));
    }
    let reply = get("/api/search", "{trace:id = `1`}");
    let is_whole =
        reply["traces"][0]["serviceStats"]["api"]["spanCount"] == 2 && reply["traces"][1].is_null();
    wrong.extend((!is_whole).then_some(("a search", reply)));
    assert_eq!(wrong, []);
}

#[test]
fn a_search_sees_each_tenants_part_of_a_trace_by_itself_and_a_fetch_sees_all() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let mut child = span("back", 1, now_millis() - 1000);
    let child_span = &mut child["scopeSpans"][0]["spans"][0];
    child_span["parentSpanId"] =
        std::mem::replace(&mut child_span["spanId"], json!("00000000000000bb"));
    for (tenant, spans) in [("a", span("front", 1, now_millis() - 2000)), ("b", child)] {
        assert_eq!(deliver(otlp_spans(url, vec![spans]).header("X-Scope-OrgID", tenant)).0, 200);
    }
    let get = |path: &str, query: &str| {
        let request = HTTP.get(format!("{url}{path}")).query(&[("q", query)]);
        let (status, reply) = deliver(request.header("X-Scope-OrgID", "a|b"));
        assert_eq!(status, 200, "{reply}");
        reply
    };
    for (query, hits) in [("{} > {}", 0), ("{resource.service.name = `back`}", 1), ("{}", 1)] {
        assert_eq!(get("/api/search", query).matches("traceID").count(), hits, "{query}");
    }
    let trace = get("/api/v2/traces/1", "");
    assert!(trace.contains("front") && trace.contains("back"), "{trace}");
}
