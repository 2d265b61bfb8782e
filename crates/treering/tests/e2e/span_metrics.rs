//! The queries of Grafana's service graph, and of the table above it. Span metrics among stored series.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};

use crate::{
    harness::{Cluster, HTTP, eventually, get_json, now_millis, only_value, promql, treering},
    senders::{deliver, nanos, otlp_spans, remote_write, series, span},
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

fn store_limits(url: &str, text: &str) -> (u16, String) {
    deliver(HTTP.put(format!("{url}/admin/limits")).body(text.to_owned()))
}

const TURNED_ON: &str = "limits: {span_metrics: {dimensions: [http.route, k8s.cluster.name], histogram_buckets: [0.1, 0.3, 1]}}";

/// A span of `cart` in the cluster `eu`.
fn request(trace: u64, route: Option<&str>, millis: i64, length_ms: i64) -> Value {
    let text = |key, value| json!({"key": key, "value": {"stringValue": value}});
    let mut all = span("cart", trace, millis);
    all["resource"]["attributes"].as_array_mut().unwrap().push(text("k8s.cluster.name", "eu"));
    let only = &mut all["scopeSpans"][0]["spans"][0];
    only["endTimeUnixNano"] = nanos(millis + length_ms).into();
    only["attributes"] = Value::from_iter(route.map(|route| text("http.route", route)));
    all
}

fn error_of(url: &str, query: &str) -> String {
    let (status, reply) =
        deliver(HTTP.get(format!("{url}/api/v1/query")).query(&[("query", query)]));
    assert_eq!(status, 422, "{reply}");
    reply
}

#[test]
fn each_step_of_a_tenants_span_metrics_is_what_its_spans_give() {
    let cluster = Cluster::start(2, &[]);
    let url = cluster.url(0);
    assert_eq!(store_limits(url, TURNED_ON).0, 204);
    let end = now_millis() / 1000 * 1000;
    let mut random = StdRng::seed_from_u64(1);
    // On whole seconds and buckets' bounds, to meet every edge. The route /old stops early.
    let all = Vec::from_iter((1..=300).map(|trace| {
        let route = [Some("/pay"), Some("/old"), None][random.random_range(0..3)];
        let age_secs =
            random.random_range(if route == Some("/old") { 1500..2400 } else { 0..2400 });
        (trace, route, end - age_secs * 1000, random.random_range(0..8) * 50)
    }));
    for sent in [&all[..], &all[..100]] {
        let spans = sent
            .iter()
            .map(|&(trace, route, millis, length)| request(trace, route, millis, length));
        assert_eq!(deliver(otlp_spans(url, spans.collect())).0, 200);
    }
    let steps = Vec::from_iter((0..=20).map(|step| end - (20 - step) * 90_000));
    for (text, most_ms, divisor) in [
        ("increase(traces_spanmetrics_calls_total{k8s_cluster_name='eu'}[2m])", i64::MAX, 1.0),
        ("rate(traces_spanmetrics_latency_bucket{le='0.3'}[2m])", 300, 120.0),
    ] {
        let mut expected = BTreeMap::<_, Vec<_>>::new();
        for (route, &step) in [Some("/pay"), Some("/old"), None]
            .into_iter()
            .flat_map(|route| steps.iter().map(move |step| (route, step)))
        {
            let within = |width| {
                all.iter()
                    .filter(move |span| span.1 == route && step - width < span.2 && span.2 <= step)
            };
            if within(900_000).next().is_some() {
                let count = within(120_000).filter(|span| span.3 <= most_ms).count();
                expected
                    .entry(route.unwrap_or_default().to_owned())
                    .or_default()
                    .push((step, count as f64 / divisor));
            }
        }
        assert!(expected["/old"].len() < steps.len() && expected["/old"].last().unwrap().1 == 0.0);
        let query = format!("sum by (http_route) ({text})");
        let ask = |first: i64, last: i64, found: &mut BTreeMap<_, Vec<_>>| {
            let [first, last] = [first, last].map(|millis| (millis / 1000).to_string());
            let params = [("query", &*query), ("start", &first), ("end", &last), ("step", "90")];
            for series in get_json(cluster.url(1), "/api/v1/query_range", &params)["data"]["result"]
                .as_array()
                .unwrap()
            {
                let points = series["values"].as_array().unwrap().iter().map(|point| {
                    (
                        point[0].as_i64().unwrap() * 1000,
                        point[1].as_str().unwrap().parse::<f64>().unwrap(),
                    )
                });
                let route = series["metric"]["http_route"].as_str().unwrap_or_default();
                found.entry(route.to_owned()).or_default().extend(points);
            }
        };
        let mut at_once = BTreeMap::new();
        let mut one_by_one = BTreeMap::new();
        ask(steps[0], end, &mut at_once);
        steps.iter().for_each(|&step| ask(step, step, &mut one_by_one));
        assert_eq!(at_once, expected, "{text}");
        assert_eq!(one_by_one, expected, "{text}");
    }

    let query =
        [("query", "rate(traces_spanmetrics_latency_bucket{http_route='/pay', le='1'}[5m])")];
    let exemplars = get_json(url, "/api/v1/query_exemplars", &query)["data"].take();
    assert_eq!(exemplars[0]["seriesLabels"]["le"], "1", "{exemplars}");
    for exemplar in exemplars[0]["exemplars"].as_array().unwrap() {
        let trace =
            u64::from_str_radix(exemplar["labels"]["trace_id"].as_str().unwrap(), 16).unwrap();
        let (_, route, _, length_ms) = all[trace as usize - 1];
        assert_eq!(
            (route, length_ms, exemplar["value"].as_str()),
            (Some("/pay"), 350, Some("0.35"))
        );
    }
    let names = get_json(url, "/api/v1/label/__name__/values", &[]).to_string();
    assert!(names.contains("traces_spanmetrics_latency_bucket"), "{names}");
    let selector = [("match[]", "traces_spanmetrics_calls_total")];
    assert_eq!(
        get_json(url, "/api/v1/label/http_route/values", &selector)["data"],
        json!(["/old", "/pay"])
    );
}

#[test]
fn span_metrics_join_stored_series_and_are_never_added_to_a_collectors() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    for (mistake, cause) in [
        ("dimensions: [a.b, a_b]", "cannot have the label"),
        ("dimensions: [service]", "cannot have the label"),
        ("histogram_buckets: [1, 0.5]", "must be seconds that rise"),
        ("histogram_buckets: [.inf]", "must be seconds that rise"),
        ("buckets: [1]", "unknown field"),
    ] {
        let (status, reply) =
            store_limits(url, &format!("limits: {{span_metrics: {{{mistake}}}}}"));
        assert!(status == 400 && reply.contains(cause), "{mistake}: {reply}");
    }
    let now = now_millis();
    let spans = (1..=6).map(|trace| request(trace, None, now - 1000, 5));
    assert_eq!(deliver(otlp_spans(url, spans.collect())).0, 200);
    let write = |name| {
        let sample = series(&[("__name__", name), ("service", "cart")], &[(now - 1000, 2.0)]);
        assert_eq!(deliver(remote_write(url, vec![sample])).0, 204);
    };
    write("replicas");
    let per_replica = "increase(traces_spanmetrics_calls_total[1h]) / on (service) replicas";
    assert_eq!(promql(url, per_replica, now), json!([]));
    assert_eq!(store_limits(url, "overrides: {anonymous: {span_metrics: {}}}").0, 204);
    assert_eq!(only_value(&promql(url, per_replica, now)), 3.0);
    let across = HTTP.get(format!("{url}/api/v1/query")).header("X-Scope-OrgID", "anonymous|other");
    let (_, reply) =
        deliver(across.query(&[("query", "increase(traces_spanmetrics_calls_total[1h])")]));
    assert!(
        reply.contains(r#""__tenant_id__":"anonymous""#) && reply.contains(r#""6""#),
        "{reply}"
    );

    for query in ["traces_spanmetrics_calls_total", "irate(traces_spanmetrics_calls_total[1h])"] {
        assert!(error_of(url, query).contains("no running total"));
    }
    let out = cluster.dir.path().join("out");
    let start = (now / 1000 - 60).to_string();
    treering(&[
        "export",
        out.to_str().unwrap(),
        "--url",
        url,
        "--signal",
        "metrics",
        "--start",
        &start,
    ]);
    write("traces_spanmetrics_calls_total");
    assert!(
        error_of(url, "sum(rate(traces_spanmetrics_calls_total[1h]))").contains("is stored too")
    );
    assert_eq!(
        only_value(&promql(url, "increase(traces_spanmetrics_latency_count[1h])", now)),
        6.0
    );
}

#[test]
fn rules_read_span_metrics_and_a_late_span_revises_what_they_recorded() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    assert_eq!(store_limits(url, TURNED_ON).0, 204);
    let began = now_millis();
    let send = |trace, length_ms| {
        let spans = vec![request(trace, Some("/pay"), began - 1000, length_ms)];
        assert_eq!(deliver(otlp_spans(url, spans)).0, 200);
    };
    send(1, 200);
    let group = r#"
        name: slo
        interval: 1s
        rules:
          - record: quick
            expr: >
              sum by (http_route) (increase(traces_spanmetrics_latency_bucket{le="0.3"}[1h]))
              / sum by (http_route) (increase(traces_spanmetrics_latency_count[1h]))
          - {alert: Slow, expr: 'sum(increase(traces_spanmetrics_latency_sum[1h])) > 1'}
    "#;
    assert_eq!(deliver(HTTP.post(format!("{url}/config/v1/rules/ns")).body(group)).0, 202);
    let recorded_at = eventually("the first ratio", || {
        let now = now_millis();
        (only_value(&promql(url, "quick{http_route='/pay'}", now)) == 1.0).then_some(now)
    });
    assert_eq!(get_json(url, "/api/v1/alerts", &[])["data"]["alerts"], json!([]));
    send(1, 200);
    send(2, 900);
    eventually("the revision", || {
        (only_value(&promql(url, "quick", recorded_at)) == 0.5).then_some(())
    });
    eventually("the alert", || {
        get_json(url, "/api/v1/alerts", &[]).to_string().contains("firing").then_some(())
    });
}

/// The time of a recorded sample. The node dates it, by a clock that may lag the test's.
fn await_sample(url: &str, metric: &str) -> i64 {
    eventually("a recorded sample", || {
        let seconds = only_value(&promql(url, &format!("timestamp({metric})"), now_millis()));
        (seconds > 0.0).then_some((seconds * 1000.0).round() as i64)
    })
}

/// The bound of the rule goes with the first edit, and all span metrics with the second.
#[test]
fn a_late_span_revises_each_time_by_the_settings_that_it_had() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    assert_eq!(store_limits(url, TURNED_ON).0, 204);
    let began = now_millis();
    let send = |trace| {
        assert_eq!(deliver(otlp_spans(url, vec![request(trace, None, began - 1000, 200)])).0, 200);
    };
    send(1);
    let group = r#"
        name: slo
        interval: 1s
        rules:
          - {record: quick, expr: 'sum(increase(traces_spanmetrics_latency_bucket{le="0.3"}[1h]))'}
    "#;
    assert_eq!(deliver(HTTP.post(format!("{url}/config/v1/rules/ns")).body(group)).0, 202);
    let recorded_at = await_sample(url, "quick");
    assert_eq!(only_value(&promql(url, "quick", recorded_at)), 1.0);
    let other_buckets = "limits: {span_metrics: {histogram_buckets: [0.25]}}";
    for (spans, limits) in [(2, other_buckets), (3, "limits: {}")] {
        assert_eq!(store_limits(url, limits).0, 204);
        send(spans);
        eventually("the revision", || {
            (only_value(&promql(url, "quick", recorded_at)) == spans as f64).then_some(())
        });
    }
    assert_eq!(promql(url, "quick", now_millis()), json!([]));
}

#[test]
fn a_counter_that_would_start_with_its_query_is_refused() {
    let (_cluster, url, _) = with_spans(&[], |end| vec![span("cart", 1, end)]);
    for query in ["traces_spanmetrics_calls_total", "irate(traces_spanmetrics_calls_total[1h])"] {
        assert!(error_of(&url, query).contains("no running total"), "{query}");
    }
}

const SERVER: u8 = 2;
const CLIENT: u8 = 3;
const PRODUCER: u8 = 4;
const CONSUMER: u8 = 5;

/// The span at `depth` in a trace that is one chain, from 1 on.
fn link(service: &str, (trace, depth): (u64, u64), kind: u8, millis: i64) -> Value {
    let mut all = span(service, trace, millis);
    let only = &mut all["scopeSpans"][0]["spans"][0];
    only["spanId"] = format!("{depth:016x}").into();
    only["parentSpanId"] = format!("{:016x}", depth - 1).into();
    only["kind"] = kind.into();
    all
}

#[test]
fn a_client_calls_the_peer_that_it_names_unless_a_server_answers_it() {
    let naming = |peer: &str, trace, millis| {
        let mut all = link("shop", (trace, 1), CLIENT, millis);
        all["scopeSpans"][0]["spans"][0]["attributes"] =
            json!([{"key": "db.namespace", "value": {"stringValue": peer}}]);
        all
    };
    let (_cluster, url, end) = with_spans(&[], |end| {
        let start = end - 500_000;
        vec![
            naming("over-http", 1, start),
            link("shop", (1, 2), CLIENT, start),
            naming("answered", 2, start),
            link("traced", (2, 2), SERVER, start + 180_000),
            naming("answered-late", 3, start),
            link("late", (3, 2), SERVER, start + 180_001),
        ]
    });
    let calls = promql(&url, "increase(traces_service_graph_request_total[10m])", end);
    let servers = calls.as_array().unwrap().iter().map(|call| call["metric"]["server"].as_str());
    let servers = std::collections::BTreeSet::from_iter(servers.flatten());
    assert_eq!(Vec::from_iter(servers), ["answered-late", "over-http", "traced"]);
}

#[test]
fn a_late_span_revises_the_recorded_call_that_it_completes_whatever_its_own_time() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    assert_eq!(store_limits(url, "limits: {span_metrics: {}}").0, 204);
    let began = now_millis();
    let send = |span| assert_eq!(deliver(otlp_spans(url, vec![span])).0, 200);
    let expr = "sum(increase(traces_service_graph_request_total[10m])) or vector(0)";
    let group =
        json!({"name": "g", "interval": "1s", "rules": [{"record": "calls", "expr": expr}]});
    send(link("worker", (1, 2), CONSUMER, began - 300_000));
    send(link("worker", (2, 2), CONSUMER, began - 1000));
    let request = HTTP.post(format!("{url}/config/v1/rules/ns")).body(group.to_string());
    assert_eq!(deliver(request).0, 202);
    let recorded_at = await_sample(url, "calls");
    assert_eq!(promql(url, "calls", recorded_at)[0]["value"][1], "0");
    // One message has waited for hours, and the other's producer has a fast clock.
    for (trace, millis) in [(1, began - 5 * 3_600_000), (2, began + 100_000)] {
        eventually("later times", || {
            (only_value(&promql(url, "count_over_time(calls[1h])", now_millis())) > 4.0)
                .then_some(())
        });
        send(link("shop", (trace, 1), PRODUCER, millis));
        eventually("the revision", || {
            (only_value(&promql(url, "calls", recorded_at)) == trace as f64).then_some(())
        });
    }
}
