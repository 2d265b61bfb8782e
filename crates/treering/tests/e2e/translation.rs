//! No translation merges two sources or loses a value, and an odd record refuses only itself.

use std::process::Command;

use serde_json::{Value, json};

use crate::{
    clients::python_with_sdk,
    harness::{Cluster, HTTP, get_json, now_millis, only_value, output, promql},
    senders::{deliver, loki_push, nanos, remote_write, series},
};

fn attributes(pairs: &[(&str, &str)]) -> Value {
    pairs.iter().map(|(key, value)| json!({"key": key, "value": {"stringValue": value}})).collect()
}

fn resource(pairs: &[(&str, &str)], metrics: Value) -> Value {
    json!({"resource": {"attributes": attributes(pairs)}, "scopeMetrics": [{"metrics": metrics}]})
}

fn post(url: &str, signal: &str, body: &Value) -> Value {
    let (status, reply) = deliver(HTTP.post(format!("{url}/v1/{signal}")).json(body));
    assert_eq!(status, 200, "{reply}");
    serde_json::from_str(&reply).unwrap()
}

fn export(url: &str, resources: Value) {
    assert_eq!(post(url, "metrics", &json!({"resourceMetrics": resources})), json!({}));
}

fn gauge(name: &str, millis: i64, points: &[(Value, i64)]) -> Value {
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
fn the_sdks_pods_and_scopes_stay_apart_and_join_target_info() {
    let Some(python) = python_with_sdk() else { return };
    let cluster = Cluster::start(1, &[]);
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/clients/send_pods.py");
    output(Command::new(python).args([script, cluster.url(0)]));
    let value = |query| only_value(&promql(cluster.url(0), query, now_millis()));
    assert_eq!(value("sum(calls_total)"), 2002.0);
    assert_eq!(value(r#"sum(calls_total{otel_scope_name="grpc"})"#), 1001.0);
    let join =
        r#"sum(calls_total * on (job, instance) group_left target_info{k8s_pod_name="cart-2"})"#;
    assert_eq!(value(join), 2000.0);
}

#[test]
fn sources_that_differ_in_anything_stay_apart() {
    let cluster = Cluster::start(1, &[("TREERING_OTLP_PROMOTE", "k8s.pod.name")]);
    let (url, now) = (cluster.url(0), now_millis());
    let one = |name: &str| json!([gauge(name, now, &[(json!([]), 1)])]);
    let same_id =
        |pod| [("service.name", "a"), ("service.instance.id", "i"), ("k8s.pod.name", pod)];
    for pairs in [
        &same_id("p1")[..],
        &same_id("p2"),
        &[("service.name", "a"), ("x.y", "1")],
        &[("service.name", "a"), ("x_y", "1")],
        &[("x_y", "1"), ("service.name", "a")],
        &[("service.namespace", "a"), ("service.name", "b")],
        &[("service.name", "a/b")],
        &[("service.namespace", "c")],
        &[],
    ] {
        export(url, json!([resource(pairs, one("sources"))]));
    }
    let value = |query| only_value(&promql(url, query, now));
    assert_eq!(value("sum(sources)"), 8.0);
    assert_eq!(value(r#"sum(sources{k8s_pod_name="p2", instance="i"})"#), 1.0);
    assert_eq!(value("sum(sources * on (job, instance, otel_resource_id) target_info)"), 5.0);

    let mut points: Vec<_> = [
        &[("a.b", "1")][..],
        &[("a_b", "1")],
        &[("a_b", "1"), ("a.b", "2")],
        &[("a_b", "2"), ("a.b", "1")],
        &[("名前", "1")],
        &[("住所", "1")],
        &[("job", "x")],
        &[("job", "y")],
        &[("__name__", "x")],
        &[("", "x")],
        &[("empty", "")],
        &[],
    ]
    .map(|pairs| (attributes(pairs), 1))
    .into();
    points.push((json!([{"key": "a.b", "value": {"intValue": 1}}]), 1));
    // Sent again in another order, every point finds its series.
    for _ in 0..2 {
        let mut metrics = vec![gauge("points", now, &points)];
        let names = ["m.n", "m_n", "m.温度", "m.湿度"];
        metrics.extend(names.map(|name| gauge(name, now, &[(json!([]), 1)])));
        export(url, json!([resource(&[("service.name", "a")], metrics.into())]));
        points.reverse();
    }
    assert_eq!(value("sum(points)"), 13.0);
    assert_eq!(value(r#"points{job="a", exported_job="y"}"#), 1.0);
    assert_eq!(value(r#"sum({__name__=~"m_.*"})"#), 4.0);
}

/// Pairs of a metric's name, unit and attributes that translate alike.
fn lookalikes() -> Vec<[(String, &'static str, Value); 2]> {
    let typed = |value| json!([{"key": "n", "value": value}]);
    let of_attributes = [
        [attributes(&[("a.b", "1")]), attributes(&[("a_b", "1")])],
        [attributes(&[]), attributes(&[("tier", "")])],
        [typed(json!({"intValue": 1})), typed(json!({"stringValue": "1"}))],
        [attributes(&[("job", "x")]), attributes(&[("exported_job", "x")])],
        [attributes(&[("a.b", "x;y"), ("a_b", "z")]), attributes(&[("a.b", "x"), ("a_b", "y;z")])],
    ];
    let mut all = Vec::from_iter(of_attributes.map(|pair| pair.map(|own| ("m_n".into(), "", own))));
    all.push(["m.n", "m_n"].map(|name| (name.into(), "", json!([]))));
    all.push(["{a}", "{b}"].map(|unit| ("m_n".into(), unit, json!([]))));
    all
}

#[test]
fn streams_that_translate_alike_stay_apart_and_count_once_in_any_requests() {
    let cluster = Cluster::start(2, &[]);
    let now = now_millis();
    let histories: [&[&[usize]]; 3] =
        [&[&[0], &[1], &[1, 0]], &[&[1], &[0, 1], &[0]], &[&[0, 1], &[1], &[0]]];
    std::thread::scope(|scope| {
        for (number, (pair, history)) in lookalikes()
            .into_iter()
            .flat_map(|pair| histories.map(|own| (pair.clone(), own)))
            .enumerate()
        {
            let cluster = &cluster;
            scope.spawn(move || {
                let job = format!("job{number}");
                for (turn, request) in history.iter().enumerate() {
                    let metric = |&at: &usize| {
                        let (name, unit, attributes) = &pair[at];
                        let point = json!({"timeUnixNano": nanos(now), "attributes": attributes, "asInt": ([500, 7][at])});
                        json!({"name": name, "unit": unit, "sum": {"aggregationTemporality": 1 + number % 2, "dataPoints": [point]}})
                    };
                    let metrics = request.iter().map(metric).collect();
                    export(cluster.url(turn % 2), json!([resource(&[("service.name", &job)], metrics)]));
                }
                let value = |query: &str| {
                    let query = query.replace('X', &format!(r#"sum_over_time(m_n{{job="{job}"}}[1m])"#));
                    only_value(&promql(cluster.url(0), &query, now + 1))
                };
                assert_eq!([value("sum(X)"), value("count(X)")], [507.0, 2.0], "{pair:?} {history:?}");
            });
        }
    });
}

#[test]
fn only_a_later_spelling_is_marked_and_its_metrics_still_match() {
    let cluster = Cluster::start(1, &[]);
    let (url, now) = (cluster.url(0), now_millis());
    for (service, key) in [("a", "k.k"), ("b", "k_k"), ("a", "k_k")] {
        let point = |value| [(attributes(&[(key, "1")]), value)];
        let metrics = json!([gauge("errors", now, &point(1)), gauge("calls", now, &point(4))]);
        export(url, json!([resource(&[("service.name", service)], metrics)]));
    }
    assert_eq!(only_value(&promql(url, r#"count(calls{otel_stream_id=""})"#, now)), 2.0);
    assert_eq!(only_value(&promql(url, "sum(errors / calls)", now)), 0.75);
}

#[test]
fn an_attribute_that_is_a_number_or_a_word_marks_nothing() {
    let cluster = Cluster::start(1, &[]);
    let (url, now) = (cluster.url(0), now_millis());
    let send = |name, code: &Value, value| {
        let metric = gauge(name, now, &[(json!([{"key": "code", "value": code}]), value)]);
        export(url, json!([resource(&[("service.name", "shop")], json!([metric]))]));
    };
    send("calls", &json!({"intValue": 200}), 4);
    for code in
        [json!({"stringValue": "timeout"}), json!({"doubleValue": 0.5}), json!({"boolValue": true})]
    {
        send("calls", &code, 4);
        send("errors", &code, 1);
    }
    assert_eq!(only_value(&promql(url, r#"count(calls{otel_stream_id=""})"#, now)), 4.0);
    assert_eq!(only_value(&promql(url, "sum(errors / calls)", now)), 0.75);
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_metric_that_begins_after_a_change_of_spelling_matches_an_older_one() {
    let cluster = Cluster::start(1, &[]);
    let (url, now) = (cluster.url(0), now_millis());
    for (pod, name, key) in [("a", "calls", "k.k"), ("b", "calls", "k_k"), ("b", "errors", "k_k")] {
        let metrics = json!([gauge(name, now, &[(attributes(&[(key, "1")]), 1)])]);
        let source = [("service.name", "shop"), ("service.instance.id", pod)];
        export(url, json!([resource(&source, metrics)]));
    }
    let matched = only_value(&promql(url, "count(errors / calls) or vector(0)", now));
    assert_eq!(matched, 1.0, "known issue: only one of them is marked");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_sample_whose_unit_was_respelled_counts_once_in_both_protocols() {
    let cluster = Cluster::start(1, &[]);
    let (url, now) = (cluster.url(0), now_millis());
    for (pod, unit) in [("a", "{call}"), ("b", "{calls}")] {
        let mut metric = gauge("calls", now, &[(json!([]), 1)]);
        metric["unit"] = unit.into();
        let source = [("service.name", "shop"), ("service.instance.id", pod)];
        export(url, json!([resource(&source, json!([metric]))]));
        let labels = [("__name__", "calls"), ("instance", pod), ("job", "shop")];
        assert_eq!(deliver(remote_write(url, vec![series(&labels, &[(now, 1.0)])])).0, 204);
    }
    let count =
        |pod| only_value(&promql(url, &format!(r#"count(calls{{instance="{pod}"}})"#), now));
    assert_eq!(count("a"), 1.0);
    assert_eq!(count("b"), 1.0, "known issue: only one copy is marked");
}

#[test]
fn a_gauge_that_is_named_like_a_bucket_or_a_quantile_stays_apart() {
    let cluster = Cluster::start(1, &[]);
    let (url, now) = (cluster.url(0), now_millis());
    let point = json!({"timeUnixNano": nanos(now), "count": 3, "bucketCounts": [3]});
    let histogram = json!({"aggregationTemporality": 2, "dataPoints": [point]});
    let ranks = json!([{"quantile": 0.5, "value": 3}]);
    let point = json!({"timeUnixNano": nanos(now), "count": 3, "quantileValues": ranks});
    let summary = json!({"name": "waits", "summary": {"dataPoints": [point]}});
    for (whole, name, label) in [
        (json!({"name": "jobs", "histogram": histogram}), "jobs_bucket", ("le", "+Inf")),
        (summary, "waits", ("quantile", "0.5")),
    ] {
        let like = gauge(name, now - 1, &[(attributes(&[label]), 7)]);
        let unlike = gauge(name, now - 1, &[(json!([]), 7)]);
        let bounds = [label.1, "1", "2.5"].map(|own| (attributes(&[(label.0, own)]), 7));
        for (job, requests, series, marked) in [
            ("after", vec![json!([whole]), json!([like])], 2.0, 1.0),
            ("before", vec![json!([like]), json!([whole])], 2.0, 1.0),
            ("together", vec![json!([whole, like]), json!([whole]), json!([like])], 2.0, 2.0),
            ("unlike", vec![json!([whole]), json!([unlike])], 2.0, 0.0),
            ("alone", vec![json!([gauge(name, now, &bounds)])], 3.0, 0.0),
        ] {
            for metrics in requests {
                export(url, json!([resource(&[("service.name", job)], metrics)]));
            }
            let count = |more: &str| {
                let query = format!(r#"count({name}{{job="{job}",{more}}}) or vector(0)"#);
                only_value(&promql(url, &query, now))
            };
            assert_eq!(
                [count(""), count(r#"otel_stream_id!="""#)],
                [series, marked],
                "{name} {job}"
            );
        }
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_lines_that_differ_only_in_the_spelling_of_metadata_both_count() {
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
    assert_eq!(found.len(), 2, "known issue: a line is known by its translated metadata");
}

#[test]
fn many_releases_of_a_service_mark_only_lookalikes() {
    let cluster = Cluster::start(1, &[]);
    let (url, now) = (cluster.url(0), now_millis());
    let send = |versions: std::ops::Range<u32>, metrics: Value| {
        let scope =
            |n| json!({"scope": {"name": "shop", "version": format!("{n}")}, "metrics": metrics});
        let resource = json!({"attributes": attributes(&[("service.name", "shop")])});
        export(
            url,
            json!([{"resource": resource, "scopeMetrics": Vec::from_iter(versions.map(scope))}]),
        );
    };
    let one = |name: &str, key| gauge(name, now, &[(attributes(&[(key, "1")]), 1)]);
    for first in (0..700).step_by(100) {
        send(first..first + 100, (0..100).map(|n| one(&format!("m{n}"), "k.k")).collect());
    }
    send(700..702, json!([one("errors", "k.k"), one("calls", "k.k")]));
    send(701..702, json!([one("calls", "k_k")]));
    assert_eq!(only_value(&promql(url, "count(errors / calls)", now)), 2.0);
    assert_eq!(only_value(&promql(url, "count(calls)", now)), 3.0);
    assert_eq!(only_value(&promql(url, r#"count({otel_stream_id!=""})"#, now)), 1.0);
}

#[test]
fn lokis_streams_that_translate_alike_stay_apart_and_count_once_in_any_requests() {
    let cluster = Cluster::start(2, &[]);
    let time = nanos(now_millis() / 1000 * 1000 - 1);
    for (turn, names) in [&["a.b"][..], &["a_b"], &["a-b", "a_b", "a.b"]].iter().enumerate() {
        let stream = |name: &&str| json!({"stream": {"service.name": "s", *name: "1"}, "values": [[time, "x"]]});
        assert_eq!(
            deliver(loki_push(cluster.url(turn % 2), names.iter().map(stream).collect())).0,
            204
        );
    }
    let mut ids = Vec::from_iter(
        lines(cluster.url(0), "s").iter().map(|own| own.1["loki_stream_id"].to_string()),
    );
    ids.sort();
    assert!(ids.len() == 3 && ids[0] != ids[1] && ids[2] == "null", "{ids:?}");
}

#[test]
fn deltas_in_one_millisecond_all_count_once_however_they_are_resent() {
    let cluster = Cluster::start(2, &[]);
    let now = now_millis();
    let send = |node: usize, micros: &[i64]| {
        let point = |micros| json!({"timeUnixNano": (now * 1000 + micros) * 1000, "asInt": 1});
        let points = Value::from_iter(micros.iter().map(point));
        let sum = json!({"isMonotonic": true, "aggregationTemporality": 1, "dataPoints": points});
        export(cluster.url(node), json!([resource(&[], json!([{"name": "jobs", "sum": sum}]))]));
        only_value(&promql(cluster.url(1 - node), "sum_over_time(jobs[1m])", now + 1))
    };
    assert_eq!(send(0, &[100]), 1.0);
    assert_eq!(send(1, &[400]), 2.0);
    assert_eq!(send(0, &[700, 400, 800, 100, 900]), 5.0);
    assert_eq!(send(1, &[900, 700]), 5.0);
    // A clock of whole milliseconds gives equal points for separate events.
    assert_eq!(send(0, &[0, 0]), 7.0);
    assert_eq!(send(1, &[0, 0]), 7.0);
}

#[test]
fn info_adds_the_labels_of_a_series_own_resource_whatever_its_instance() {
    let cluster = Cluster::start(1, &[]);
    let (url, now) = (cluster.url(0), now_millis());
    let pod = |name: &str, id, instance, value| {
        let points = [(attributes(&[("instance", instance)]), value)];
        let pairs = [("service.name", "shop"), ("service.instance.id", id), ("pod", name)];
        // No two are at one time, so that the newest `target_info` is another's.
        resource(&pairs, json!([gauge("keys", now - value, &points)]))
    };
    let pods = [("", "redis"), ("", "redis"), ("", ""), ("shared", ""), ("shared", "")];
    let pods = (1..).zip(pods).map(|(n, (id, instance))| pod(&n.to_string(), id, instance, n));
    export(url, pods.collect());
    for n in 1..=5 {
        let keys = promql(url, &format!(r#"info(keys, {{pod="{n}"}})"#), now);
        assert_eq!(only_value(&keys), f64::from(n));
        assert_eq!(promql(url, &format!("info(keys == {n})"), now), keys);
    }
}

#[test]
fn info_gives_a_resource_that_has_ended_the_labels_of_its_instance() {
    let cluster = Cluster::start(1, &[]);
    let (url, now) = (cluster.url(0), now_millis());
    for (version, millis, value) in [("1", now - 600_000, 10), ("2", now, 1)] {
        let pairs = [
            ("service.name", "shop"),
            ("service.instance.id", "i"),
            ("version", version),
            ("zone", "eu"),
        ];
        export(
            url,
            json!([resource(&pairs, json!([gauge("keys", millis, &[(json!([]), value)])]))]),
        );
    }
    let sum =
        |at| only_value(&promql(url, r#"sum(info(last_over_time(keys[1h]), {zone="eu"}))"#, at));
    assert_eq!([now - 600_000, now].map(sum), [10.0, 11.0]);
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_point_with_an_instance_of_its_own_joins_target_info() {
    let cluster = Cluster::start(1, &[]);
    let (url, now) = (cluster.url(0), now_millis());
    let keys = json!([gauge("keys", now, &[(attributes(&[("instance", "redis-1")]), 5)])]);
    let pod = |name| resource(&[("service.name", "shop"), ("k8s.pod.name", name)], keys.clone());
    export(url, json!([pod("shop-1"), pod("shop-2")]));
    let joined = |on: &str| {
        let join = format!("keys * on (job, {on}) group_left (k8s_pod_name) target_info");
        only_value(&promql(url, &format!("sum({join}) or vector(0)"), now))
    };
    assert_eq!(joined("otel_resource_id"), 10.0);
    assert_eq!(joined("instance"), 10.0, "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_delta_histograms_that_differ_only_in_their_buckets_both_count() {
    let cluster = Cluster::start(1, &[]);
    let (url, end) = (cluster.url(0), now_millis() / 60_000 * 60_000);
    let send = |buckets: [u8; 3]| {
        let point = json!({
            "startTimeUnixNano": nanos(end - 60_000), "timeUnixNano": nanos(end),
            "count": 2, "sum": 10, "explicitBounds": [2, 8], "bucketCounts": buckets,
        });
        let histogram = json!({"aggregationTemporality": 1, "dataPoints": [point]});
        let source = resource(&[], json!([{"name": "waits", "histogram": histogram}]));
        post(url, "metrics", &json!({"resourceMetrics": [source]}))
    };
    assert_eq!(send([0, 2, 0]), json!({}));
    assert_eq!(send([1, 0, 1]), json!({}), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_an_up_down_counter_of_unit_1_is_no_ratio() {
    let cluster = Cluster::start(1, &[]);
    let (url, now) = (cluster.url(0), now_millis());
    let sum = json!({"aggregationTemporality": 2, "dataPoints": [{"timeUnixNano": nanos(now), "asInt": 5}]});
    export(url, json!([resource(&[], json!([{"name": "active", "unit": "1", "sum": sum}]))]));
    assert_eq!(only_value(&promql(url, r#"count({__name__=~"active.*"})"#, now)), 1.0);
    assert_eq!(only_value(&promql(url, "sum(active) or vector(0)", now)), 5.0, "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_delta_that_format_1_stored_counts_once_when_it_is_resent() {
    let cluster = Cluster::start(1, &[]);
    let (url, now) = (cluster.url(0), now_millis());
    let as_format_1 = series(&[("__name__", "orders"), ("job", "shop")], &[(now, 5.0)]);
    assert_eq!(deliver(remote_write(url, vec![as_format_1])).0, 204);
    let sum = json!({"aggregationTemporality": 1, "dataPoints": [{"timeUnixNano": nanos(now), "asInt": 5}]});
    let source = [("service.name", "shop"), ("host.name", "web-1")];
    export(url, json!([resource(&source, json!([{"name": "orders", "sum": sum}]))]));
    let total = only_value(&promql(url, "sum(sum_over_time(orders[1m]))", now));
    assert_eq!(total, 5.0, "known issue: format 1 did not keep a delta's source");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_second_spelling_that_format_2_stored_counts_once_when_it_is_resent() {
    let cluster = Cluster::start(1, &[]);
    let (url, now) = (cluster.url(0), now_millis());
    let source = |pod| [("service.name", "shop"), ("service.instance.id", pod)];
    let as_format_2 = [("__name__", "orders"), ("a_b", "x"), ("instance", "2"), ("job", "shop")];
    assert_eq!(deliver(remote_write(url, vec![series(&as_format_2, &[(now, 5.0)])])).0, 204);
    for (pod, key) in [("1", "a.b"), ("2", "a_b")] {
        let attributes = json!([{"key": key, "value": {"stringValue": "x"}}]);
        let point = json!({"timeUnixNano": nanos(now), "asInt": 5, "attributes": attributes});
        let sum = json!({"aggregationTemporality": 1, "dataPoints": [point]});
        export(url, json!([resource(&source(pod), json!([{"name": "orders", "sum": sum}]))]));
    }
    let total = only_value(&promql(url, "sum(sum_over_time(orders[1m]))", now));
    assert_eq!(total, 10.0, "known issue: format 2 did not keep a stream's spelling");
}

#[test]
fn a_kube_prometheus_pair_counts_once() {
    let cluster = Cluster::start(2, &[]);
    let (url, now) = (cluster.url(0), now_millis());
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
    let (url, time) = (cluster.url(0), nanos(now_millis() - 1000));
    let mut own = [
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
            json!({"timeUnixNano": time, "traceId": trace, "attributes": attributes(&own)});
        let scope = json!({"attributes": attributes(&[("host.name", "library")])});
        let resource = attributes(&[("service.name", "otlp"), ("host.name", "self")]);
        let logs = json!({"resource": {"attributes": resource}, "scopeLogs": [{"scope": scope, "logRecords": [record]}]});
        assert_eq!(post(url, "logs", &json!({"resourceLogs": [logs]})), json!({}));
        own.reverse();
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
    let (url, now) = (cluster.url(0), now_millis() - 1000);
    let (time, texts) = (nanos(now), |service| lines(url, service).into_iter().map(|line| line.0));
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
