//! After a move to a copy, an import of the missing minutes gives what a cluster that never failed has.

use std::{ops::Range, process::Command};

use axum::{Json, Router, http::Uri, response::Redirect, routing::get};
use serde_json::{Value, json};

use crate::{
    harness::{
        Cluster, HTTP, Running, TREERING, await_ready, eventually, free_ports, now_millis, output,
        promql, stand_in,
    },
    importing::{export_deltas, import_command, past_second, try_import},
    reads::await_flushed,
    scans::rows_of,
    senders::{deliver, loki_push, nanos, remote_write, series},
};

const FLUSH_SOON: [(&str, &str); 1] = [("TREERING_FLUSH_INTERVAL", "1s")];
/// No rule gives the same if it runs again.
const RELABELLING: &str = "
limits:
  metric_relabel_configs:
    - {source_labels: [env], regex: prod, action: keep}
    - {source_labels: [team], regex: (.+), target_label: team, replacement: eu-$1}
    - {regex: env|pod, action: labeldrop}
";

/// Copies a cluster, and starts a node on the copy.
fn start_on_copy(cluster: &Cluster) -> (Running, String) {
    let node = &cluster.nodes[0];
    let copy = "s3://treering/east";
    output(Command::new(TREERING).args(["backup", "s3://treering/dev", copy]).envs(&node.env));
    let address = format!("127.0.0.1:{}", free_ports(1));
    let mut serve = Command::new(TREERING);
    serve.args(["serve", "--store", copy, "--listen", &address, "--cores", "2"]);
    let variables = node.env.iter().filter(|(name, _)| name.starts_with("AWS_"));
    let running = Running::start(serve.envs(variables).stderr(std::process::Stdio::null()));
    await_ready(&format!("http://{address}/ready"));
    (running, format!("http://{address}"))
}

fn load_limits(url: &str, text: &str) {
    let request = HTTP.put(format!("{url}/admin/limits?relabel_older=anonymous"));
    assert_eq!(deliver(request.body(text.to_owned())).0, 204);
}

/// Sends samples, deltas and lines for some seconds after `start`.
fn send(url: &str, start: i64, seconds: Range<i64>) {
    let times = Vec::from_iter(seconds.map(|second| start + second * 1000));
    let samples = Vec::from_iter(times.iter().map(|&millis| (millis, (millis - start) as f64)));
    let orders = |env| {
        series(&[("__name__", "orders"), ("env", env), ("team", "cart"), ("pod", "a")], &samples)
    };
    let attribute = |key, value: &str| json!({"key": key, "value": {"stringValue": value}});
    let points = times.iter().flat_map(|&millis| {
        ["a", "b"].map(|pod| {
            let attributes =
                [attribute("env", "prod"), attribute("team", "cart"), attribute("pod", pod)];
            json!({"timeUnixNano": millis * 1_000_000 + 7, "asInt": 1, "attributes": attributes})
        })
    });
    let lines = |line: Value| {
        Vec::from_iter(times.iter().map(|&millis| json!([nanos(millis), line[0], line[1]])))
    };
    let streams = json!([
        {"stream": {"app": "a"}, "values": lines(json!(["level=warn slow", {}]))},
        {"stream": {"app": "b"}, "values": lines(json!(["error", {"detected_level": "info"}]))},
        {"stream": {"app": "c", "level": "debug"}, "values": lines(json!(["error", {"level": "warn"}]))},
        {"stream": {"app": "d", "detected_level": "own"}, "values": lines(json!(["error", {}]))},
        {"stream": {"app": "e"}, "values": lines(json!([r#"{"level":50}"#, {"severity.number": "9"}]))},
    ]);
    for request in [
        remote_write(url, vec![orders("prod"), orders("test")]),
        export_deltas(url, ["paid", "sum"], &Vec::from_iter(points)),
        loki_push(url, streams),
    ] {
        let (status, reply) = deliver(request);
        assert!(status < 300 && reply.len() <= 2, "{status} {reply}");
    }
}

fn all_rows(url: &str, signal: &str, start: i64) -> Vec<String> {
    let request = HTTP.get(format!("{url}/scan/{signal}.parquet?start={}", start / 1000 - 5));
    rows_of(request.send().unwrap().bytes().unwrap()).0
}

#[test]
fn relabelled_samples_deltas_and_levels_equal_those_of_a_cluster_that_never_failed() {
    let [west, unfailed] = [(); 2].map(|()| Cluster::start(1, &FLUSH_SOON));
    let start = past_second();
    [&west, &unfailed].iter().for_each(|cluster| load_limits(cluster.url(0), RELABELLING));
    send(unfailed.url(0), start, 0..30);
    send(west.url(0), start, 0..10);
    await_flushed(west.url(0));
    let (_node, east) = start_on_copy(&west);
    send(west.url(0), start, 10..20);
    send(&east, start, 20..30);

    for signal in ["metrics", "metrics", "logs"] {
        try_import(west.url(0), &east, signal, [start - 5000, start + 60_000], &[]).unwrap();
        assert_eq!(all_rows(&east, signal, start), all_rows(unfailed.url(0), signal, start));
    }
}

#[test]
fn an_import_names_what_the_targets_further_rules_drop_or_cannot_be_applied_to() {
    let [old, new] = [(); 2].map(|()| Cluster::start(1, &[]));
    let start = past_second();
    load_limits(old.url(0), RELABELLING);
    send(old.url(0), start, 0..10);
    let import = |further| {
        load_limits(new.url(0), &format!("{RELABELLING}    - {further}"));
        let times = [start - 5000, start + 60_000];
        let output = import_command(old.url(0), new.url(0), "metrics", times).output().unwrap();
        (output.status.success(), String::from_utf8(output.stderr).unwrap())
    };
    let (is_done, said) = import("{source_labels: [__name__], regex: orders|paid, action: drop}");
    assert!(is_done && said.contains("drops 10 samples of orders"), "{said}");
    assert!(said.contains("drops 20 samples of paid"), "{said}");
    let (is_done, said) = import("{regex: team, action: labeldrop}");
    assert!(!is_done && said.contains("the source's relabelling and more"), "{said}");
}

/// Starts a cluster whose rules read 1, and a node on its copy whose rules read 2.
fn regions_with_rules() -> (Cluster, Running, String) {
    let west = Cluster::start(1, &FLUSH_SOON);
    let group = "{name: shop, interval: 1s, rules: [{record: 'job:orders', expr: sum(orders)}, \
                 {alert: Few, expr: orders < 2}]}";
    write(west.url(0), &[("__name__", "orders")], (now_millis() / 1000 * 1000, 1.0));
    assert_eq!(
        deliver(HTTP.post(format!("{}/config/v1/rules/ns", west.url(0))).body(group)).0,
        202
    );
    let (node, east) = start_on_copy(&west);
    write(&east, &[("__name__", "orders")], (now_millis(), 2.0));
    (west, node, east)
}

fn write(url: &str, labels: &[(&str, &str)], sample: (i64, f64)) {
    assert_eq!(deliver(remote_write(url, vec![series(labels, &[sample])])).0, 204);
}

/// The values of the three seconds up to `end`.
fn last_values(url: &str, selector: &str, end: i64) -> Vec<String> {
    let result = promql(url, &format!("{selector}[3s]"), end);
    let all = result.as_array().unwrap().iter();
    let all = all.flat_map(|series| series["values"].as_array().unwrap());
    Vec::from_iter(all.map(|sample| sample[1].as_str().unwrap().to_owned()))
}

#[test]
fn what_the_old_regions_rules_give_without_senders_replaces_nothing() {
    let start = now_millis() / 1000 * 1000;
    let (west, _node, east) = regions_with_rules();
    let end = now_millis() / 1000 * 1000 + 5000;
    write(west.url(0), &[("__name__", "job:orders"), ("from", "edge")], (end - 1000, 7.0));
    let values = |url, selector| last_values(url, selector, end);
    let recorded = r#"job:orders{from=""}"#;
    eventually("both regions' rules", || {
        let is_stale =
            values(west.url(0), recorded) == ["1"; 3] && values(west.url(0), "ALERTS") == ["1"; 3];
        (is_stale && values(&east, recorded) == ["2"; 3]).then_some(())
    });
    let outcome = import_command(west.url(0), &east, "metrics", [start, end]).output().unwrap();
    let said = String::from_utf8(outcome.stderr).unwrap();
    assert_eq!(values(&east, recorded), ["2"; 3], "{said}");
    assert_eq!(values(&east, "ALERTS"), [""; 0]);
    assert_eq!(values(&east, r#"job:orders{from="edge"}"#), ["7"]);
    assert!(outcome.status.success() && said.contains("of ALERTS from"), "{said}");
}

#[test]
fn nor_does_it_once_the_new_region_has_forgotten_the_rule() {
    let start = now_millis() / 1000 * 1000;
    let (west, _node, east) = regions_with_rules();
    let end = now_millis() / 1000 * 1000 + 5000;
    let recorded = |url| last_values(url, "job:orders", end);
    eventually("both regions' rules", || {
        (recorded(west.url(0)) == ["1"; 3] && recorded(&east) == ["2"; 3]).then_some(())
    });
    // It answers as the new region does 25 hours after the rule's deletion.
    let no_rules = get(async || Json(json!({"data": {"outputs": []}})));
    let node = east.clone();
    let to_node = async move |uri: Uri| Redirect::temporary(&format!("{node}{uri}"));
    let routes = Router::new().route("/api/v1/status/rule-outputs", no_rules).fallback(to_node);
    let (_serving, later) = stand_in(routes);
    let outcome = import_command(west.url(0), &later, "metrics", [start, end]).output().unwrap();
    let said = String::from_utf8(outcome.stderr).unwrap();
    assert_eq!(recorded(&east), ["2"; 3], "{said}");
    assert!(outcome.status.success() && said.contains("samples of rules that --url ran"), "{said}");
}

#[test]
fn lines_that_the_target_has_under_other_labels_are_named_and_those_of_other_pods_are_copied() {
    let [old, new] = [(); 2].map(|()| Cluster::start(1, &[]));
    let start = past_second();
    // The first import closes its times.
    let time_of = |text| if text == "ok" { start } else { start + 2000 };
    let push = |cluster: &Cluster, stream: Value, text, metadata: Value| {
        let streams =
            json!([{"stream": stream, "values": [[nanos(time_of(text)), text, metadata]]}]);
        assert_eq!(deliver(loki_push(cluster.url(0), streams)).0, 204);
    };
    let import = |text| try_import(old.url(0), new.url(0), "logs", [start, time_of(text)], &[]);
    push(&old, json!({"app": "a", "pod": "1"}), "ok", json!({}));
    push(&new, json!({"app": "a", "pod": "2"}), "ok", json!({}));
    push(&old, json!({"app": "b"}), "ok", json!({}));
    push(&old, json!({"app": "b", "zone": "1"}), "ok", json!({}));
    push(&new, json!({"app": "b"}), "ok", json!({}));
    assert_eq!(import("ok"), Ok(()));
    assert_eq!(all_rows(new.url(0), "logs", start).len(), 4);

    push(&old, json!({"app": "c", "node": "1"}), "paid", json!({}));
    push(&new, json!({"app": "c"}), "paid", json!({"node": "1"}));
    push(&old, json!({"app": "d"}), "paid", json!({}));
    push(&new, json!({"app": "d"}), "paid", json!({"user": "7"}));
    assert_eq!(import("paid").unwrap_err().matches("left out 1 lines").count(), 2);
    assert_eq!(all_rows(new.url(0), "logs", start).len(), 6);
}

#[test]
fn lines_that_the_source_kept_apart_by_a_values_type_are_stored_or_named() {
    let [old, new] = [(); 2].map(|()| Cluster::start(1, &[]));
    let start = past_second();
    let record = |observed: i64, code: Value| {
        json!({
            "timeUnixNano": nanos(start), "observedTimeUnixNano": nanos(start + observed), "body": {"stringValue": "paid"},
            "attributes": [{"key": "log.file.record_offset", "value": {"intValue": "5"}}, {"key": "code", "value": code}],
        })
    };
    let records = [record(1, json!({"intValue": "7"})), record(2, json!({"stringValue": "7"}))];
    let body = json!({"resourceLogs": [{"scopeLogs": [{"logRecords": records}]}]});
    assert_eq!(deliver(HTTP.post(format!("{}/v1/logs", old.url(0))).json(&body)).0, 200);
    assert_eq!(all_rows(old.url(0), "logs", start).len(), 2);
    let said = try_import(old.url(0), new.url(0), "logs", [start, start + 1000], &[]).err();
    let is_named =
        said.as_ref().is_some_and(|said| said.contains(r#"lacks 1 of the lines "paid""#));
    assert_eq!(all_rows(new.url(0), "logs", start).len(), 2 - usize::from(is_named), "{said:?}");
}

#[test]
#[should_panic = "the line counts twice"]
fn known_issue_a_line_whose_service_the_source_rewrote_counts_once() {
    let [old, new] = [(); 2].map(|()| Cluster::start(1, &[]));
    let start = past_second();
    for (cluster, service) in [(&old, "shop/cart"), (&new, "cart")] {
        let streams =
            json!([{"stream": {"service_name": service}, "values": [[nanos(start), "paid"]]}]);
        assert_eq!(deliver(loki_push(cluster.url(0), streams)).0, 204);
    }
    _ = try_import(old.url(0), new.url(0), "logs", [start, start + 1000], &[]);
    assert_eq!(all_rows(new.url(0), "logs", start).len(), 1, "the line counts twice");
}
