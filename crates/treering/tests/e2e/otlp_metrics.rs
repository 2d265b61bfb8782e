//! How OTLP metrics become Prometheus series.

use std::collections::BTreeMap;

use reqwest::blocking::RequestBuilder;
use serde_json::{Value, json};

use crate::{
    harness::{Cluster, HTTP, get_json, now_millis, only_value, promql},
    senders::{deliver, nanos},
};

fn text(key: &str, value: &str) -> Value {
    json!({"key": key, "value": {"stringValue": value}})
}

fn request(url: &str, metrics: Value) -> RequestBuilder {
    let attributes =
        [text("service.name", "api"), text("service.namespace", "shop"), text("host.name", "h1")];
    let request = json!({"resourceMetrics": [{"resource": {"attributes": attributes}, "scopeMetrics": [{"metrics": metrics}]}]});
    HTTP.post(format!("{url}/v1/metrics")).json(&request)
}

fn export(url: &str, metrics: Value) {
    assert_eq!(deliver(request(url, metrics)), (200, "{}".into()));
}

#[test]
fn each_kind_of_point_gets_prometheus_names() {
    let cluster = Cluster::start(1, &[]);
    let (url, millis) = (cluster.url(0), now_millis() - 1000);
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
    let (url, now) = (cluster.url(0), now_millis());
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

/// Sends a delta of each value, as replicas with one resource do whose intervals end on the minute,
/// and gives the total.
fn export_aligned(url: &str, end: i64, values: impl IntoIterator<Item = i64>) -> f64 {
    let metric = |value| {
        let point = json!({"startTimeUnixNano": nanos(end - 60_000), "timeUnixNano": nanos(end), "asInt": value});
        json!({"name": "jobs", "sum": {"aggregationTemporality": 1, "dataPoints": [point]}})
    };
    export(url, values.into_iter().map(metric).collect());
    only_value(&promql(url, "sum_over_time(jobs[1m])", end))
}

#[test]
fn equal_deltas_of_aligned_intervals_all_count_in_one_request_and_a_resend_adds_none() {
    let cluster = Cluster::start(1, &[]);
    let (url, end) = (cluster.url(0), now_millis() / 60_000 * 60_000);
    assert_eq!(export_aligned(url, end, [2, 2, 5, 2]), 11.0);
    assert_eq!(export_aligned(url, end, [2, 5, 2, 2]), 11.0);
    assert_eq!(export_aligned(url, end, [2, 2]), 11.0);
}

#[test]
fn the_deltas_of_a_hundred_aligned_replicas_all_find_a_millisecond() {
    let cluster = Cluster::start(1, &[("TREERING_RETENTION", "36500d")]);
    // The time decides which milliseconds are tried.
    for end in (0..4).map(|minutes| 1_700_000_040_000 + minutes * 60_000) {
        assert_eq!(export_aligned(cluster.url(0), end, 1..=100), 5050.0);
    }
}

/// Sends one request with each replica's counts by kind, and gives the total.
fn export_replicas(url: &str, end: i64, replicas: &[&[(&str, i64)]]) -> f64 {
    let point = |&(kind, value): &(&str, i64)| {
        let (start, attributes) = (nanos(end - 60_000), [text("kind", kind)]);
        json!({"startTimeUnixNano": start, "timeUnixNano": nanos(end), "attributes": attributes, "asInt": value})
    };
    let replica = |counts: &&[_]| {
        let sum = json!({"aggregationTemporality": 1, "dataPoints": Value::from_iter(counts.iter().map(point))});
        json!({"scopeMetrics": [{"metrics": [{"name": "jobs", "sum": sum}]}]})
    };
    let body = json!({"resourceMetrics": Value::from_iter(replicas.iter().map(replica))});
    assert_eq!(deliver(HTTP.post(format!("{url}/v1/metrics")).json(&body)), (200, "{}".into()));
    only_value(&promql(url, "sum(sum_over_time(jobs[1m]))", end))
}

#[test]
fn aligned_replicas_that_differ_in_any_delta_all_count_once_in_any_requests() {
    let cluster = Cluster::start(2, &[]);
    let end = now_millis() / 60_000 * 60_000;
    let send = |node, replicas: &[&[_]]| export_replicas(cluster.url(node), end, replicas);
    let [a, b, c] =
        [[100, 10, 1], [100, 20, 1], [100, 20, 2]].map(|[x, y, z]| [("x", x), ("y", y), ("z", z)]);
    assert_eq!(send(0, &[&a]), 111.0);
    assert_eq!(send(1, &[&b]), 232.0);
    assert_eq!(send(0, &[&c]), 354.0);
    assert_eq!(send(1, &[&[c[2], c[0], c[1]], &a, &b]), 354.0);
    assert_eq!(send(0, &[&b]), 354.0);
    // The first to come, as a lone sender always is, may be resent in any pieces.
    assert_eq!(send(1, &[&a[..1], &a[1..]]), 354.0);
    assert_eq!(send(0, &[&b, &a, &b, &a]), 586.0);
    assert_eq!(send(1, &[&a, &a, &b, &b]), 586.0);
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_later_aligned_replica_counts_once_if_it_is_resent_in_pieces() {
    let cluster = Cluster::start(1, &[]);
    let (url, end) = (cluster.url(0), now_millis() / 60_000 * 60_000);
    let (first, later) = ([("x", 1), ("y", 1)], [("x", 2), ("y", 2)]);
    assert_eq!(export_replicas(url, end, &[&first, &later]), 6.0);
    assert_eq!(export_replicas(url, end, &[&later[..1]]), 6.0, "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_later_aligned_replica_that_format_2_stored_counts_once_when_it_is_resent() {
    let cluster = Cluster::start(1, &[]);
    let (url, end) = (cluster.url(0), now_millis() / 60_000 * 60_000);
    // Joined in one resource, they get the places that 0.3.0 gave them.
    assert_eq!(export_replicas(url, end, &[&[("x", 1), ("x", 2)]]), 3.0);
    assert_eq!(export_replicas(url, end, &[&[("x", 2)]]), 3.0, "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_equal_deltas_of_aligned_intervals_all_count_in_separate_requests() {
    let cluster = Cluster::start(1, &[]);
    let (url, end) = (cluster.url(0), now_millis() / 60_000 * 60_000);
    assert_eq!(export_aligned(url, end, [2]), 2.0);
    assert_eq!(export_aligned(url, end, [2]), 4.0, "known issue: it has the bytes of a resend");
}
