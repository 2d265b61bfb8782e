//! How OTLP metrics become Prometheus series.

use std::collections::BTreeMap;

use reqwest::blocking::RequestBuilder;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    harness::{
        Cluster, HTTP, eventually, get_json, now_millis, only_value, promql, signal, treering,
        write_file,
    },
    senders::{deliver, nanos},
};

fn text(key: &str, value: &str) -> Value {
    json!({"key": key, "value": {"stringValue": value}})
}

fn request(url: &str, metrics: Value) -> RequestBuilder {
    let attributes = [
        text("service.name", "api"),
        text("service.namespace", "shop"),
        text("k8s.pod.name", "h1"),
    ];
    let request = json!({"resourceMetrics": [{"resource": {"attributes": attributes}, "scopeMetrics": [{"metrics": metrics}]}]});
    HTTP.post(format!("{url}/v1/metrics")).json(&request)
}

fn export(url: &str, metrics: Value) {
    assert_eq!(deliver(request(url, metrics)), (200, "{}".into()));
}

#[test]
fn each_kind_of_point_gets_prometheus_names() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let millis = now_millis() - 1000;
    let time = nanos(millis);
    export(
        url,
        json!([
            {"name": "sent", "unit": "By", "sum": {"isMonotonic": true, "aggregationTemporality": 2, "dataPoints": [
                {"timeUnixNano": time, "asInt": "7", "attributes": [text("a.b", "2"), text("a_b", "1"), text("0", "z")]}]}},
            {"name": "odd", "gauge": {"dataPoints": [{"timeUnixNano": time, "asDouble": "NaN", "exemplars": [{"asInt": 1}]}]}},
            {"name": "gone", "gauge": {"dataPoints": [{"timeUnixNano": nanos(millis - 5), "asInt": 1}, {"timeUnixNano": time, "flags": 1}]}},
            {"name": "wait", "unit": "s", "histogram": {"aggregationTemporality": 2, "dataPoints": [
                {"timeUnixNano": time, "count": 6, "sum": 4.5, "explicitBounds": [0.5, 1], "bucketCounts": ["1", 2, 3]}]}},
            {"name": "size", "summary": {"dataPoints": [
                {"timeUnixNano": time, "count": 2, "sum": 3, "quantileValues": [{"quantile": 0.99, "value": 2}]}]}},
            {"name": "fine", "exponentialHistogram": {"aggregationTemporality": 2, "dataPoints": [
                {"timeUnixNano": time, "count": 7, "sum": 7, "scale": 9, "positive": {"offset": -1, "bucketCounts": [1, 2, 4]}}]}},
        ]),
    );

    let result = promql(url, r#"{job="shop/api", __name__!="fine"}"#, millis);
    let describe = |series: &Value| {
        let of_resource = ["job", "instance", "otel_resource_id"];
        let labels = series["metric"].as_object().unwrap().iter();
        let labels = labels.filter(|(name, _)| !of_resource.contains(&name.as_str()));
        let labels: BTreeMap<_, _> =
            labels.map(|(name, value)| (name, value.as_str().unwrap())).collect();
        format!(
            "{} {}",
            labels.into_values().collect::<Vec<_>>().join(" "),
            series["value"][1].as_str().unwrap()
        )
    };
    let mut found: Vec<_> = result.as_array().unwrap().iter().map(describe).collect();
    found.sort();
    assert_eq!(
        found,
        [
            "odd NaN",
            "sent_bytes_total 2;1 z 7",
            "size 0.99 2",
            "size_count 2",
            "size_sum 3",
            "target_info h1 1",
            "wait_seconds_bucket +Inf 6",
            "wait_seconds_bucket 0.5 1",
            "wait_seconds_bucket 1 3",
            "wait_seconds_count 6",
            "wait_seconds_sum 4.5",
        ]
    );
    // Scale 9 is one finer than Prometheus has: the two buckets just above 1 become one.
    let buckets = &promql(url, "fine", millis)[0]["histogram"][1]["buckets"];
    assert_eq!(
        [&buckets[0][2], &buckets[0][3], &buckets[1][1], &buckets[1][3]],
        ["1", "1", "1", "6"]
    );
}

#[test]
fn a_resent_delta_counts_once() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let now = now_millis();
    for (millis, delta) in [(now - 2000, 5), (now - 1000, 7), (now - 1000, 7)] {
        let points = json!([{"timeUnixNano": nanos(millis), "asInt": delta}]);
        export(
            url,
            json!([
                {"name": "jobs", "sum": {"isMonotonic": true, "aggregationTemporality": 1, "dataPoints": points}},
                {"name": "depth", "gauge": {"dataPoints": points}},
            ]),
        );
    }
    assert_eq!(only_value(&promql(url, "sum_over_time(jobs[1m])", now)), 12.0);
    assert_eq!(only_value(&promql(url, "depth", now)), 7.0);
}

#[test]
fn rejected_data_points_counts_points_and_not_their_samples() {
    // Two nodes, so that some refusals come from another's database.
    let cluster = Cluster::start(2, &[]);
    let now = now_millis() - 1000;
    let point = |id: usize, millis: i64, count: u64| {
        json!({"timeUnixNano": nanos(millis), "attributes": [text("id", &id.to_string())], "sum": count,
            "count": count, "explicitBounds": [1, 2, 3], "bucketCounts": [count, 0, 0, 0]})
    };
    let histogram =
        |points: Vec<Value>| json!([{"name": "wait", "histogram": {"dataPoints": points}}]);
    let rejected = |node: usize, points: Vec<Value>| {
        let (status, reply) = deliver(request(cluster.url(node), histogram(points)));
        let reply: Value = serde_json::from_str(&reply).unwrap();
        assert!(status == 200 && reply["partialSuccess"]["errorMessage"].is_string(), "{reply}");
        reply["partialSuccess"]["rejectedDataPoints"].as_str().unwrap().parse::<u64>().unwrap()
    };
    export(cluster.url(0), histogram((0..20).map(|id| point(id, now, 1)).collect()));
    for node in 0..2 {
        let conflicts = (0..30).map(|id| point(id, now, if id < 7 { 2 } else { 1 }));
        assert_eq!(rejected(node, conflicts.collect()), 7);
    }
    let year = 365 * 86_400_000;
    let times = [now - year, now - year, now + year, 0, now];
    assert_eq!(rejected(0, (40..).zip(times).map(|(id, at)| point(id, at, 1)).collect()), 4);

    let mut stored = point(50, now, 1);
    stored["exemplars"] = json!([{"timeUnixNano": nanos(now - year), "asInt": 1}]);
    assert_eq!(rejected(0, vec![stored]), 0);
}

#[test]
fn a_gateway_whose_clock_is_ahead_stores_metadata() {
    let variables = [("TREERING_CLOCK_SKEW_SECS", "90"), ("TREERING_MAX_FUTURE", "10s")];
    let cluster = Cluster::start(1, &variables);
    let points = json!([{"timeUnixNano": nanos(now_millis()), "asInt": 1}]);
    let metric =
        json!({"name": "depth", "description": "Queued.", "gauge": {"dataPoints": points}});
    export(cluster.url(0), json!([metric]));
    let metadata = get_json(cluster.url(0), "/api/v1/metadata", &[]);
    assert_eq!(metadata["data"]["depth"][0]["help"], "Queued.");
}

/// Sends one metric with a delta of each value for one aligned minute, and gives the total.
fn export_aligned(url: &str, end: i64, values: impl IntoIterator<Item = i64>) -> f64 {
    let point = |value| json!({"startTimeUnixNano": nanos(end - 60_000), "timeUnixNano": nanos(end), "asInt": value});
    let points = Value::from_iter(values.into_iter().map(point));
    export(
        url,
        json!([{"name": "jobs", "sum": {"aggregationTemporality": 1, "dataPoints": points}}]),
    );
    only_value(&promql(url, "sum_over_time(jobs[1m])", end))
}

#[test]
fn equal_deltas_all_count_in_one_metric_and_a_resend_adds_none() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let end = now_millis() / 60_000 * 60_000;
    assert_eq!(export_aligned(url, end, [2, 2, 5, 2]), 11.0);
    assert_eq!(export_aligned(url, end, [2, 5, 2, 2]), 11.0);
    assert_eq!(export_aligned(url, end, [2, 2]), 11.0);
}

#[test]
fn a_hundred_deltas_of_one_series_and_time_all_find_a_millisecond() {
    let cluster = Cluster::start(1, &[("TREERING_RETENTION", "36500d")]);
    // The time decides which milliseconds are tried.
    for end in (0..4).map(|minutes| 1_700_000_040_000 + minutes * 60_000) {
        assert_eq!(export_aligned(cluster.url(0), end, 1..=100), 5050.0);
    }
}

#[test]
fn delta_histograms_that_differ_only_in_their_buckets_both_count() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let end = now_millis() / 60_000 * 60_000;
    for buckets in [[0, 2, 0], [1, 0, 1], [1, 0, 1], [0, 2, 0]] {
        let point = json!({
            "startTimeUnixNano": nanos(end - 60_000), "timeUnixNano": nanos(end),
            "count": 2, "sum": 10, "explicitBounds": [2, 8], "bucketCounts": buckets,
        });
        let histogram = json!({"aggregationTemporality": 1, "dataPoints": [point]});
        export(url, json!([{"name": "waits", "histogram": histogram}]));
    }
    let total = |le| format!(r#"sum_over_time(waits_bucket{{le="{le}"}}[1m])"#);
    let totals = ["2", "8", "+Inf"].map(|le| only_value(&promql(url, &total(le), end)));
    assert_eq!(totals, [1.0, 3.0, 4.0]);
}

#[test]
fn aligned_deltas_with_no_sender_are_refused_by_service_until_the_tenant_has_single_senders() {
    let dir = tempfile::tempdir().unwrap();
    let limits = write_file(dir.path(), "limits.toml", "");
    let cluster = Cluster::start_in(dir, 2, &[("TREERING_TENANT_LIMITS", &limits)]);
    let url = cluster.url(0);
    let end = now_millis() / 60_000 * 60_000;
    let point =
        json!({"startTimeUnixNano": nanos(end - 60_000), "timeUnixNano": nanos(end), "asInt": 2});
    let metrics = json!([
        {"name": "jobs", "sum": {"aggregationTemporality": 1, "dataPoints": [point]}},
        {"name": "depth", "gauge": {"dataPoints": [point]}},
    ]);
    let export = |service| {
        let attributes = [text("service.name", service), text("host.name", "h1")];
        json!({"resource": {"attributes": attributes}, "scopeMetrics": [{"metrics": metrics}]})
    };
    let body = json!({"resourceMetrics": [export("cart"), export("shop"), export("shop")]});
    let send = |node| deliver(HTTP.post(format!("{}/v1/metrics", cluster.url(node))).json(&body)).1;
    for reply in [send(0), send(1)] {
        assert!(
            reply.contains("no_sender: set the resource attribute service.instance.id"),
            "{reply}"
        );
        assert!(reply.contains(r#""rejectedDataPoints":"3""#), "{reply}");
    }
    let value = |query| only_value(&promql(url, query, end));
    assert_eq!([value("count(depth)"), value("count(jobs) or vector(0)")], [2.0, 0.0]);
    let report = treering(&["tenants", "--url", url]);
    let log = std::fs::read_to_string(cluster.dir.path().join("node-0.log")).unwrap();
    for (service, count) in [("cart", 2), ("shop", 4)] {
        let line =
            format!("{count} records of metrics of the service {service:?} refused as no_sender");
        assert!(report.contains(&line), "{report}");
        let is_its = |line: &&str| line.contains(service) && line.contains("service.instance.id");
        assert_eq!(log.lines().filter(is_its).count(), 1, "{log}");
    }

    write_file(cluster.dir.path(), "limits.toml", "[tenant.anonymous]\nsingle_senders = true");
    signal(cluster.nodes[0].pid, Signal::HUP);
    eventually("the declaration", || (send(0) == "{}").then_some(()));
    assert_eq!(value("sum(sum_over_time(jobs[1m]))"), 4.0);
}
