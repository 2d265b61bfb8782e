//! No translation of OTLP metrics merges two sources, or splits one stream.

use std::process::Command;

use serde_json::{Value, json};

use crate::{
    clients::python_with_sdk,
    harness::{Cluster, now_millis, only_value, output, promql},
    senders::{deliver, nanos, remote_write, series},
    translation::{attributes, gauge, post, resource},
};

fn export(url: &str, resources: Value) {
    assert_eq!(post(url, "metrics", &json!({"resourceMetrics": resources})), json!({}));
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
fn the_sdks_replicas_all_count_with_its_defaults_in_either_temporality() {
    let Some(python) = python_with_sdk() else { return };
    let cluster = Cluster::start(1, &[]);
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/clients/send_defaults.py");
    for temporality in ["cumulative", "delta"] {
        output(Command::new(&python).arg(script).envs([
            ("OTEL_EXPORTER_OTLP_ENDPOINT", cluster.url(0)),
            ("OTEL_EXPORTER_OTLP_METRICS_TEMPORALITY_PREFERENCE", temporality),
            ("OTEL_SERVICE_NAME", temporality),
        ]));
    }
    let value = |query: &str| only_value(&promql(cluster.url(0), query, now_millis()));
    assert_eq!(value("sum(orders_total)"), 6.0);
    assert_eq!(value("sum(sum_over_time(orders[1h]))"), 6.0);
    assert_eq!(value(r#"sum(sum_over_time(waits_seconds_count{job="delta"}[1h]))"#), 6.0);
    let active = r#"app_active_requests{exported_instance="redis-1"}"#;
    assert_eq!(value(&format!("sum({active} * on (job, instance) target_info)")), 12.0);
}

#[test]
fn sources_that_differ_in_anything_stay_apart() {
    let cluster = Cluster::start(1, &[("TREERING_OTLP_PROMOTE", "k8s.pod.name")]);
    let url = cluster.url(0);
    let now = now_millis();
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
        &[("a_b", "1"), ("a.b", "2")],
        &[("a_b", "2"), ("a.b", "1")],
        &[("名前", "1")],
        &[("住所", "1")],
        &[("job", "x")],
        &[("job", "y")],
        &[("__name__", "x")],
        &[("", "x")],
        &[],
    ]
    .map(|pairs| (attributes(pairs), 1))
    .into();
    // Sent again in another order, every point finds its series.
    for _ in 0..2 {
        let mut metrics = vec![gauge("points", now, &points)];
        metrics.extend(["m.n", "m.温度", "m.湿度"].map(|name| gauge(name, now, &[(json!([]), 1)])));
        export(url, json!([resource(&[("service.name", "a")], metrics.into())]));
        points.reverse();
    }
    assert_eq!(value("sum(points)"), 10.0);
    assert_eq!(value(r#"points{job="a", exported_job="y"}"#), 1.0);
    assert_eq!(value(r#"sum({__name__=~"m_.*"})"#), 3.0);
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
    let mut all = Vec::from_iter(
        of_attributes.map(|pair| pair.map(|attributes| ("m_n".into(), "", attributes))),
    );
    all.push(["m.n", "m_n"].map(|name| (name.into(), "", json!([]))));
    all.push(["{a}", "{b}"].map(|unit| ("m_n".into(), unit, json!([]))));
    all
}

#[test]
fn streams_that_translate_alike_are_one_series_and_are_refused_in_one_export() {
    let cluster = Cluster::start(2, &[]);
    let now = now_millis() - 10;
    let send = |number: usize, pair: &[(String, &str, Value); 2], which: &[usize]| {
        let metric = |&at: &usize| {
            let (name, unit, attributes) = &pair[at];
            let point = json!({"timeUnixNano": now * 1_000_000 + 1 + at as i64 * 1_000_000, "attributes": attributes, "asInt": ([500, 7][at])});
            json!({"name": name, "unit": unit, "sum": {"aggregationTemporality": 1 + number % 2, "dataPoints": [point]}})
        };
        let job = [("service.name", &*format!("job{number}"))];
        let body = json!({"resourceMetrics": [resource(&job, which.iter().map(metric).collect())]});
        post(cluster.url(which[0]), "metrics", &body)
    };
    std::thread::scope(|scope| {
        let all = lookalikes().into_iter().flat_map(|pair| [pair.clone(), pair]);
        for (number, pair) in all.enumerate() {
            let cluster = &cluster;
            scope.spawn(move || {
                let value = |query: &str| {
                    let summed = format!(r#"sum_over_time(m_n{{job="job{number}"}}[1m])"#);
                    only_value(&promql(cluster.url(0), &query.replace('X', &summed), now + 2))
                };
                let refusal = send(number, &pair, &[1, 0])["partialSuccess"].take();
                assert_eq!(refusal["rejectedDataPoints"], "2", "{pair:?}");
                assert!(refusal["errorMessage"].as_str().unwrap().contains("rename one"));
                assert_eq!(value("count(X) or vector(0)"), 0.0, "{pair:?}");
                for at in [0, 1, 1, 0] {
                    assert_eq!(send(number, &pair, &[at]), json!({}));
                }
                assert_eq!([value("sum(X)"), value("count(X)")], [507.0, 1.0], "{pair:?}");
            });
        }
    });
}

#[test]
fn a_gauge_that_is_named_like_a_bucket_or_a_quantile_is_refused_with_it() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let now = now_millis();
    let point = json!({"timeUnixNano": nanos(now), "count": 3, "bucketCounts": [3]});
    let histogram = json!({"aggregationTemporality": 2, "dataPoints": [point]});
    let ranks = json!([{"quantile": 0.5, "value": 3}]);
    let point = json!({"timeUnixNano": nanos(now), "count": 3, "quantileValues": ranks});
    let summary = json!({"name": "waits", "summary": {"dataPoints": [point]}});
    for (whole, name, label) in [
        (json!({"name": "jobs", "histogram": histogram}), "jobs_bucket", ("le", "+Inf")),
        (summary, "waits", ("quantile", "0.5")),
    ] {
        for (value, rejected, series) in [(label.1, json!("2"), 0.0), ("7", json!(null), 2.0)] {
            let metrics =
                json!([whole, gauge(name, now - 1, &[(attributes(&[(label.0, value)]), 7)])]);
            let reply = post(url, "metrics", &json!({"resourceMetrics": [resource(&[], metrics)]}));
            assert_eq!(reply["partialSuccess"]["rejectedDataPoints"], rejected, "{name}");
            let count = only_value(&promql(url, &format!("count({name}) or vector(0)"), now));
            assert_eq!(count, series, "{name}");
        }
    }
}

#[test]
fn an_attribute_that_is_a_number_or_a_word_matches_between_metrics() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let now = now_millis();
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
    assert_eq!(only_value(&promql(url, "count(calls)", now)), 4.0);
    assert_eq!(only_value(&promql(url, "sum(errors / calls)", now)), 0.75);
}

#[test]
fn a_metric_that_begins_after_a_change_of_spelling_matches_an_older_one() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let now = now_millis();
    for (pod, name, key) in [("a", "calls", "k.k"), ("b", "calls", "k_k"), ("b", "errors", "k_k")] {
        let metrics = json!([gauge(name, now, &[(attributes(&[(key, "1")]), 1)])]);
        let source = [("service.name", "shop"), ("service.instance.id", pod)];
        export(url, json!([resource(&source, metrics)]));
    }
    let matched = only_value(&promql(url, "count(errors / calls) or vector(0)", now));
    assert_eq!(matched, 1.0);
}

#[test]
fn a_sample_whose_unit_was_respelled_counts_once_in_both_protocols() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let now = now_millis();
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
    assert_eq!(count("b"), 1.0);
}

#[test]
fn a_point_with_an_instance_of_its_own_joins_target_info() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let now = now_millis();
    let keys = json!([gauge("keys", now, &[(attributes(&[("instance", "redis-1")]), 5)])]);
    let pod = |name| resource(&[("service.name", "shop"), ("k8s.pod.name", name)], keys.clone());
    export(url, json!([pod("shop-1"), pod("shop-2")]));
    let joined = |on: &str| {
        let join = format!("keys * on (job, {on}) group_left (k8s_pod_name) target_info");
        only_value(&promql(url, &format!("sum({join}) or vector(0)"), now))
    };
    assert_eq!(joined("otel_resource_id"), 10.0);
    assert_eq!(joined("instance"), 10.0);
}

#[test]
fn an_up_down_counter_of_unit_1_is_no_ratio() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let now = now_millis();
    let sum = json!({"aggregationTemporality": 2, "dataPoints": [{"timeUnixNano": nanos(now), "asInt": 5}]});
    export(url, json!([resource(&[], json!([{"name": "active", "unit": "1", "sum": sum}]))]));
    assert_eq!(only_value(&promql(url, r#"count({__name__=~"active.*"})"#, now)), 1.0);
    assert_eq!(only_value(&promql(url, "sum(active) or vector(0)", now)), 5.0);
}

#[test]
fn info_adds_the_labels_of_a_series_own_resource_whatever_its_instance() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let now = now_millis();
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
    let url = cluster.url(0);
    let now = now_millis();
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
fn deltas_in_one_millisecond_all_count_once_however_they_are_resent() {
    let cluster = Cluster::start(2, &[]);
    let now = now_millis();
    let send = |node: usize, micros: &[i64]| {
        let point = |micros| json!({"timeUnixNano": (now * 1000 + micros) * 1000, "asInt": 1});
        let points = Value::from_iter(micros.iter().map(point));
        let sum = json!({"isMonotonic": true, "aggregationTemporality": 1, "dataPoints": points});
        export(
            cluster.url(node),
            json!([resource(
                &[("service.instance.id", "1")],
                json!([{"name": "jobs", "sum": sum}])
            )]),
        );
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

/// Format 1 did not keep a delta's source, so the stored one may be another pod's.
#[test]
fn a_delta_is_kept_beside_an_equal_one_that_format_1_stored_without_its_pod() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let now = now_millis();
    let as_format_1 = series(&[("__name__", "orders"), ("job", "shop")], &[(now, 5.0)]);
    assert_eq!(deliver(remote_write(url, vec![as_format_1])).0, 204);
    let sum = json!({"aggregationTemporality": 1, "dataPoints": [{"timeUnixNano": nanos(now), "asInt": 5}]});
    let source = [("service.name", "shop"), ("k8s.pod.name", "web-1")];
    export(url, json!([resource(&source, json!([{"name": "orders", "sum": sum}]))]));
    let total = only_value(&promql(url, "sum(sum_over_time(orders[1m]))", now));
    assert_eq!(total, 10.0);
}
