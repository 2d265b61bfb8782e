//! No translation loses a value, and an odd record refuses only itself.

use serde_json::{Value, json};

use crate::{
    harness::{Cluster, HTTP, get_json, now_millis, only_value, promql},
    senders::{deliver, loki_push, nanos, remote_write, series},
};

pub fn attributes(pairs: &[(&str, &str)]) -> Value {
    pairs.iter().map(|(key, value)| json!({"key": key, "value": {"stringValue": value}})).collect()
}

pub fn resource(pairs: &[(&str, &str)], metrics: Value) -> Value {
    json!({"resource": {"attributes": attributes(pairs)}, "scopeMetrics": [{"metrics": metrics}]})
}

pub fn post(url: &str, signal: &str, body: &Value) -> Value {
    let (status, reply) = deliver(HTTP.post(format!("{url}/v1/{signal}")).json(body));
    assert_eq!(status, 200, "{reply}");
    serde_json::from_str(&reply).unwrap()
}

pub fn gauge(name: &str, millis: i64, points: &[(Value, i64)]) -> Value {
    let point = |(attributes, value): &(Value, i64)| json!({"timeUnixNano": nanos(millis), "attributes": attributes, "asInt": value});
    json!({"name": name, "gauge": {"dataPoints": Value::from_iter(points.iter().map(point))}})
}

/// Each line of a service, with its labels and metadata.
fn lines(url: &str, service: &str) -> Vec<(String, Value)> {
    let query = format!(r#"{{service_name="{service}"}}"#);
    let reply = get_json(url, "/loki/api/v1/query_range", &[("query", &query)]);
    let mut lines = Vec::new();
    for stream in reply["data"]["result"].as_array().unwrap() {
        let texts = stream["values"].as_array().unwrap().iter().map(|entry| &entry[1]);
        lines.extend(texts.map(|text| (text.as_str().unwrap().into(), stream["stream"].clone())));
    }
    lines.sort_by(|a: &(String, Value), b| a.0.cmp(&b.0));
    lines
}

#[test]
fn lines_that_differ_only_in_the_spelling_of_metadata_both_count() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let time = (now_millis() * 1_000_000 - 1).to_string();
    for key in ["a.b", "a_b"] {
        let values = json!([[time, "paid", {key: "1"}]]);
        let streams = json!([{"stream": {"service_name": "shop"}, "values": values}]);
        assert_eq!(deliver(loki_push(url, streams)).0, 204);
    }
    let found = lines(url, "shop");
    assert_eq!(found[0].1["a_b"], "1");
    assert_eq!(found.len(), 2);
}

#[test]
fn equal_lines_of_streams_that_translate_alike_each_count_once_in_any_requests() {
    let cluster = Cluster::start(2, &[]);
    let time = (now_millis() * 1_000_000 - 1).to_string();
    for (turn, names) in [&["a.b"][..], &["a_b"], &["a-b"], &["a_b", "a.b"]].iter().enumerate() {
        let stream = |name: &&str| json!({"stream": {"service.name": "s", *name: "1"}, "values": [[time, "x"]]});
        let push = loki_push(cluster.url(turn % 2), names.iter().map(stream).collect());
        // The last joins two requests of one line each, and may as well have their twins.
        let (status, text) = deliver(push);
        let is_named = text.starts_with("2 refused as a repeat");
        assert_eq!([status == 204, is_named], [turn < 3, turn == 3], "{status}: {text}");
    }
    assert_eq!(lines(cluster.url(0), "s").len(), 3);
}

#[test]
fn a_kube_prometheus_pair_counts_once() {
    let cluster = Cluster::start(2, &[]);
    let url = cluster.url(0);
    let now = now_millis();
    let scrape = |replica, pod: u32| {
        let labels =
            [("__name__", "up"), ("pod", &pod.to_string()), ("prometheus_replica", replica)];
        series(&labels, &[(now, 1.0)])
    };
    for replica in ["prometheus-k8s-0", "prometheus-k8s-1"] {
        assert_eq!(
            deliver(remote_write(url, (0..50).map(|p| scrape(replica, p)).collect())).0,
            204
        );
    }
    assert_eq!(only_value(&promql(url, "sum(up)", now)), 50.0);
    assert_eq!(only_value(&promql(url, r#"sum(up{prometheus_replica!=""})"#, now)), 100.0);
    assert_eq!(
        promql(url, r#"up{pod="7"}"#, now)[0]["metric"],
        json!({"__name__": "up", "pod": "7"})
    );
}

#[test]
fn a_line_keeps_every_attribute_whose_name_collides() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let time = nanos(now_millis() - 1000);
    let mut pairs = [
        ("cart.item_id", "1"),
        ("cart.item.id", "2"),
        ("cart_item_id_2", "3"),
        ("host.name", "peer"),
        ("trace.id", "mine"),
        ("名前", "4"),
        ("住所", "5"),
    ];
    let trace = format!("{:032x}", 7);
    for _ in 0..2 {
        let record =
            json!({"timeUnixNano": time, "traceId": trace, "attributes": attributes(&pairs)});
        let scope = json!({"attributes": attributes(&[("host.name", "library")])});
        let resource = attributes(&[("service.name", "otlp"), ("host.name", "self")]);
        let logs = json!({"resource": {"attributes": resource}, "scopeLogs": [{"scope": scope, "logRecords": [record]}]});
        assert_eq!(post(url, "logs", &json!({"resourceLogs": [logs]})), json!({}));
        pairs.reverse();
    }
    let expected = json!({
        "cart_item_id": "2", "cart_item_id_2": "3", "cart_item_id_3": "1", "名前": "4", "住所": "5",
        "host_name": "peer", "scope_host_name": "library", "resource_host_name": "self",
        "trace_id": trace, "trace_id_2": "mine", "service_name": "otlp", "detected_level": "unknown",
    });
    assert_eq!(lines(url, "otlp"), [(String::new(), expected)]);

    let stream = json!({"service_name": "loki", "a.b": "1", "a_b": "2"});
    let values = json!([[time, "x", {"c.d": "3", "c-d": "4", "none": null}]]);
    assert_eq!(deliver(loki_push(url, json!([{"stream": stream, "values": values}]))).0, 204);
    let expected = json!({"service_name": "loki", "a_b": "2", "a_b_2": "1", "c_d": "4", "c_d_2": "3",
        "detected_level": "unknown"});
    assert_eq!(lines(url, "loki"), [("x".into(), expected)]);
}

#[test]
fn an_odd_record_in_json_refuses_only_itself() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let now = now_millis() - 1000;
    let time = nanos(now);
    let texts = |service| lines(url, service).into_iter().map(|line| line.0);
    let values = json!([
        [time, "a"], [time, "x", {"o": {"k": 1}}], [time, {"o": 1}], [time], "x", [time, "x", {}, 4],
        [time, "b", {"n": 1}],
    ]);
    let streams = json!([
        {"stream": {"app": ["x"]}, "values": [[time, "x"], [time, "y"]]},
        {"stream": {"app": "loki"}, "values": values},
        {"stream": {"app": "loki"}, "values": 3},
    ]);
    let (status, reply) = deliver(loki_push(url, streams));
    assert!(status == 400 && reply.starts_with("8 refused, the rest stored"), "{reply}");
    assert!(texts("loki").eq(["a", "b"]));

    let deep = (0..70).fold(json!({}), |inner, _| json!({"arrayValue": {"values": [inner]}}));
    let good = |text| json!({"timeUnixNano": time, "body": {"stringValue": text}});
    let records = json!([
        good("a"), {"timeUnixNano": "soon"}, {"timeUnixNano": time, "traceId": "?"}, 5,
        {"timeUnixNano": time, "body": deep}, good("b"),
    ]);
    let logs = |attributes, records| json!({"scopeLogs": [{"logRecords": records}], "resource": {"attributes": attributes}});
    let resources = [
        logs(json!({"not": "a list"}), json!([good("x"), good("y")])),
        logs(attributes(&[("service.name", "otlp")]), records),
    ];
    let reply = post(url, "logs", &json!({"resourceLogs": resources}));
    assert_eq!(reply["partialSuccess"]["rejectedLogRecords"], "6", "{reply}");
    assert!(texts("otlp").eq(["a", "b"]));

    let mut odd = gauge("odd", now, &[(json!([]), 1), (json!(7), 2)]);
    let reply = post(url, "metrics", &json!({"resourceMetrics": [resource(&[], json!([odd]))]}));
    assert_eq!(reply["partialSuccess"]["rejectedDataPoints"], "1", "{reply}");
    assert_eq!(only_value(&promql(url, "odd", now)), 1.0);
    odd["unit"] = json!({});
    let reply = post(url, "metrics", &json!({"resourceMetrics": [resource(&[], json!([odd]))]}));
    assert_eq!(reply["partialSuccess"]["rejectedDataPoints"], "2", "{reply}");
}
