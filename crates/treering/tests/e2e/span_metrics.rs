//! The queries of Grafana's service graph, and of the table above it.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use crate::{
    harness::{Cluster, get_json, now_millis, promql},
    senders::{deliver, nanos, otlp_spans, span},
};

/// A user calls `shop`, which calls `cart`, which asks Redis.
fn trace(number: u64, millis: i64, has_failed: bool) -> Vec<Value> {
    let spans = [("shop", 2, 900), ("shop", 3, 350), ("cart", 2, 300), ("cart", 3, 50)];
    let each = spans.into_iter().zip(1..).map(|((service, kind, length), id): (_, u64)| {
        let mut all = span(service, number, millis);
        let first_span = &mut all["scopeSpans"][0]["spans"][0];
        first_span["spanId"] = format!("{id:016x}").into();
        first_span["parentSpanId"] = format!("{:016x}", id - 1).into();
        first_span["kind"] = kind.into();
        first_span["name"] = format!("GET /{service}").into();
        first_span["endTimeUnixNano"] = nanos(millis + length).into();
        first_span["status"] = json!({"code": if has_failed && id == 3 { 2 } else { 0 }});
        if id == 4 {
            first_span["attributes"] =
                json!([{"key": "db.system", "value": {"stringValue": "redis"}}]);
        }
        all
    });
    each.collect()
}

#[test]
fn the_service_graph_counts_a_resent_span_once_and_a_late_one_at_once() {
    let cluster = Cluster::start(2, &[]);
    let url = format!("{}/span-metrics", cluster.url(1));
    let end = now_millis() / 1000 * 1000;
    let send = |spans| assert_eq!(deliver(otlp_spans(cluster.url(0), spans)).0, 200);
    let ask = |query: &str| {
        let result = promql(&url, query, end);
        let each = result.as_array().unwrap().iter().map(|series| {
            let labels =
                series["metric"].as_object().unwrap().values().map(|label| label.as_str().unwrap());
            let value: f64 = series["value"][1].as_str().unwrap().parse().unwrap();
            (Vec::from_iter(labels).join(" "), (value * 1000.0).round() / 1000.0)
        });
        json!(BTreeMap::from_iter(each))
    };
    let edges = |name: &str| {
        ask(&format!(
            "sum by (client, server) (increase(traces_service_graph_request_{name}[10m]))"
        ))
    };
    for number in (1..=10).chain(1..=5) {
        send(trace(number, end - 20_000 * number as i64, number == 4));
    }
    assert_eq!(edges("total"), json!({"user shop": 10.0, "shop cart": 10.0, "cart redis": 10.0}));
    send(trace(11, end - 599_999, false));
    send(trace(12, end - 600_000, false));
    assert_eq!(edges("total")["shop cart"], 11.0);
    assert_eq!(edges("failed_total"), json!({"shop cart": 1.0}));
    assert_eq!(edges(r#"server_seconds_sum{client="shop"}"#), json!({"shop cart": 3.3}));
    assert_eq!(edges(r#"client_seconds_sum{client="shop"}"#), json!({"shop cart": 3.85}));

    let calls = r#"traces_spanmetrics_calls_total{span_kind="SPAN_KIND_SERVER"}"#;
    let rates = ask(&format!("topk(5, sum(rate({calls}[100s])) by (span_name))"));
    assert_eq!(rates, json!({"GET /cart": 0.04, "GET /shop": 0.04}));
    let buckets =
        r#"traces_spanmetrics_latency_bucket{service="cart",status_code="STATUS_CODE_ERROR"}"#;
    assert_eq!(
        ask(&format!("histogram_quantile(.5, sum(rate({buckets}[10m])) by (le))"))[""],
        0.384
    );

    let first = (end / 1000 - 120).to_string();
    let last = (end / 1000).to_string();
    let query = format!("round(sum(increase({calls}[1m])))");
    let params = [("query", &*query), ("start", &first), ("end", &last), ("step", "60")];
    let points =
        get_json(&url, "/api/v1/query_range", &params)["data"]["result"][0]["values"].take();
    assert_eq!([0, 1, 2].map(|step| points[step][1].as_str()), ["6", "6", "4"].map(Some));
    assert_eq!(
        get_json(&url, "/api/v1/label/server/values", &[])["data"],
        json!(["cart", "redis", "shop"])
    );
    assert_eq!(promql(cluster.url(1), "traces_service_graph_request_total", end), json!([]));
}

/// A cluster with some spans, its address for span metrics, and the time from which they are dated.
fn with_spans(
    variables: &[(&str, &str)],
    spans: impl Fn(i64) -> Vec<Value>,
) -> (Cluster, String, i64) {
    let cluster = Cluster::start(1, variables);
    let end = now_millis() / 1000 * 1000;
    assert_eq!(deliver(otlp_spans(cluster.url(0), spans(end))).0, 200);
    let url = format!("{}/span-metrics", cluster.url(0));
    (cluster, url, end)
}

#[test]
fn look_ups_cover_their_whole_range() {
    let (_cluster, url, end) =
        with_spans(&[], |end| vec![span("old", 1, end - 600_000), span("new", 2, end)]);
    for (seconds, expected) in [(3600, json!(["new", "old"])), (60, json!(["new"]))] {
        let start = (end / 1000 - seconds).to_string();
        assert_eq!(
            get_json(&url, "/api/v1/label/service/values", &[("start", &start)])["data"],
            expected
        );
    }
}

#[test]
fn there_are_no_metadata_and_no_exemplars() {
    let (_cluster, url, _) = with_spans(&[], |end| vec![span("cart", 1, end)]);
    assert_eq!(get_json(&url, "/api/v1/metadata", &[])["data"], json!({}));
    let query = [("query", "traces_spanmetrics_calls_total")];
    assert_eq!(get_json(&url, "/api/v1/query_exemplars", &query)["data"], json!([]));
}

#[test]
fn anchored_and_smoothed_windows_count_only_their_own_spans() {
    let spans =
        |end| (1..=120).map(|id| span("cart", id, end - id as i64 * 10_000 + 5000)).collect();
    let (_cluster, url, end) = with_spans(&[], spans);
    for edges in ["", "anchored", "smoothed"] {
        let query = format!("round(increase(traces_spanmetrics_calls_total[5m] {edges}))");
        assert_eq!(promql(&url, &query, end)[0]["value"][1], "30", "{edges}");
    }
}

#[test]
fn a_latency_panel_holds_only_a_few_of_its_series_at_a_time() {
    let spans = |end| (1..=400).map(|id| span(&format!("s{id}"), id, end - 1000)).collect();
    let (_cluster, url, end) = with_spans(&[("TREERING_MEMORY", "1GiB")], spans);
    let query = "sum by (le) (increase(traces_spanmetrics_latency_bucket[1m]))";
    let [first, last] = [end / 1000 - 3600, end / 1000].map(|seconds| seconds.to_string());
    let query = format!("round(max({query}))");
    let params = [("query", &*query), ("start", &first), ("end", &last), ("step", "15")];
    let reply = get_json(&url, "/api/v1/query_range", &params);
    assert_eq!(reply["data"]["result"][0]["values"][240][1], "400");
}
