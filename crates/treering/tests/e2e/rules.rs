//! Rules on a running cluster, with a real Alertmanager.

use std::{
    path::Path,
    process::{Command, Stdio},
};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    harness::{
        Cluster, HTTP, Running, TREERING, await_ready, client, eventually, free_ports, get_json,
        now_millis, only_value, promql, signal, treering, write_file,
    },
    senders::{deliver, loki_push, nanos, remote_write, series},
};

const RULES: &str = r#"
groups:
- name: shop
  interval: 2s
  rules:
  - {record: "job:up:sum", expr: sum by (job) (up)}
  - {record: "wait:sum", expr: sum(wait)}
  - alert: ShopDown
    expr: job:up:sum == 0
    for: 20s
    labels: {severity: page}
    annotations: {summary: "{{ $labels.job }} has {{ $value }} up"}
"#;
const LOG_RULES: &str = r#"
name: errors
interval: 2s
rules:
- {record: "app:errors:count", expr: 'sum by (app) (count_over_time({app="shop"} |= "error" [5m]))'}
- {alert: Errors, expr: 'count_over_time({app="shop"} |= "error" [5m]) > 1'}
"#;

fn alertmanager(dir: &Path) -> Option<(Running, String)> {
    let address = format!("127.0.0.1:{}", free_ports(1));
    let config = write_file(dir, "am.yml", "route: {receiver: a}\nreceivers: [{name: a}]");
    let mut command = Command::new(client("prometheus-alertmanager")?);
    command.args(["--config.file", &config, "--web.listen-address", &address]);
    command.arg("--cluster.listen-address=").arg("--storage.path").arg(dir);
    let running = Running::start(command.stderr(Stdio::null()));
    let url = format!("http://{address}");
    await_ready(&format!("{url}/-/ready"));
    Some((running, url))
}

/// Null unless it fires.
fn heard(manager: &str, name: &str) -> Value {
    get_json(manager, "/api/v2/alerts", &[("filter", &format!("alertname={name:?}"))])[0].clone()
}

#[test]
fn alerts_reach_alertmanager_through_the_loss_of_their_evaluator() {
    let dir = tempfile::tempdir().unwrap();
    let Some((_alertmanager, manager)) = alertmanager(dir.path()) else { return };
    let file = write_file(dir.path(), "shop.yml", RULES);
    let cluster = Cluster::start_in(dir, 3, &[("TREERING_ALERTMANAGER", &manager)]);
    let heard = |name| heard(&manager, name);

    let url = cluster.url(0);
    let start = now_millis();
    let up = |millis, value| series(&[("__name__", "up"), ("job", "shop")], &[(millis, value)]);
    assert_eq!(deliver(remote_write(url, vec![up(start - 5000, 0.0)])).0, 204);
    let point = json!({"timeUnixNano": nanos(start - 5000), "count": 7, "sum": 9, "scale": 1,
        "positive": {"offset": -1, "bucketCounts": [1, 0, 2, 4]}});
    let metric = json!({"name": "wait", "exponentialHistogram": {"dataPoints": [point]}});
    let export = json!({"resourceMetrics": [{"scopeMetrics": [{"metrics": [metric]}]}]});
    assert_eq!(deliver(HTTP.post(format!("{url}/v1/metrics")).json(&export)).0, 200);
    let lines = json!([[nanos(start), "an error"], [nanos(start), "an error again"]]);
    assert_eq!(
        deliver(loki_push(url, json!([{"stream": {"app": "shop"}, "values": lines}]))).0,
        204
    );
    treering(&["rules", "load", &file, "--url", url]);
    let push = HTTP.post(format!("{}/loki/api/v1/rules/logs", cluster.url(1))).body(LOG_RULES);
    assert_eq!(deliver(push).0, 202);

    let group = |url: &str| -> Value {
        let request = HTTP.get(format!("{url}/api/v1/rules?rule_group[]=shop"));
        serde_json::from_str::<Value>(&deliver(request).1).unwrap()["data"]["groups"][0].take()
    };
    let before = eventually("a pending alert", || {
        Some(group(url)).filter(|group| group["rules"][2]["state"] == "pending")
    });
    let (lost, others): (Vec<_>, Vec<_>) =
        cluster.nodes.iter().partition(|node| before["rules"][2]["evaluator"] == node.url);
    signal(lost[0].pid, Signal::KILL);

    let url = &others[0].url;
    let firing = eventually("ShopDown", || Some(heard("ShopDown")).filter(Value::is_object));
    assert_eq!(
        firing["labels"],
        json!({"alertname": "ShopDown", "job": "shop", "severity": "page"})
    );
    assert_eq!(firing["annotations"], json!({"summary": "shop has 0 up"}));
    let time =
        |text: &Value| text.as_str().unwrap().parse::<jiff::Timestamp>().unwrap().as_millisecond();
    assert_eq!(
        time(&firing["startsAt"]) - time(&before["rules"][2]["alerts"][0]["activeAt"]),
        20_000
    );
    eventually("Errors", || Some(heard("Errors")).filter(Value::is_object));

    assert_eq!(deliver(remote_write(url, vec![up(now_millis(), 1.0)])).0, 204);
    eventually("ShopDown to resolve", || heard("ShopDown").is_null().then_some(()));
    let now = now_millis();
    let recorded = promql(url, "job:up:sum[5m]", now);
    let times =
        recorded[0]["values"].as_array().unwrap().iter().map(|point| point[0].as_f64().unwrap());
    let times: Vec<_> = times.map(|seconds| (seconds * 1000.0).round() as i64).collect();
    assert!(
        times.len() > 10 && times.windows(2).all(|pair| pair[1] - pair[0] == 2000),
        "{times:?}"
    );
    assert_eq!(only_value(&promql(url, "app:errors:count", now)), 2.0);
    assert_eq!(
        promql(url, "wait:sum", now)[0]["histogram"],
        promql(url, "wait", now)[0]["histogram"]
    );

    let listed = treering(&["rules", "list", "--url", url]);
    assert_eq!(listed.matches("firing").count(), 1, "{listed}");
    assert!(listed.contains("ShopDown") && listed.contains("Errors"), "{listed}");
    // Grafana's two data sources ask at these paths.
    for (path, language) in [("/api/v1/rules", "promql"), ("/prometheus/api/v1/rules", "logql")] {
        let groups = get_json(url, path, &[])["data"]["groups"].take();
        let languages = groups.as_array().unwrap().iter().map(|group| &group["language"]);
        assert_eq!(Vec::from_iter(languages), [language]);
    }
    treering(&["rules", "delete", "logs", "--logql", "--url", url]);
    eventually("Errors to resolve", || heard("Errors").is_null().then_some(()));
}

#[test]
fn rules_wait_for_senders_while_no_gateway_is_up() {
    let dir = tempfile::tempdir().unwrap();
    let Some((_alertmanager, manager)) = alertmanager(dir.path()) else { return };
    let roles = ("TREERING_ROLES", "querier,writer,compactor,coordinator");
    let cluster = Cluster::start_in(dir, 1, &[roles, ("TREERING_ALERTMANAGER", &manager)]);
    let start_gateway = || {
        let address = format!("127.0.0.1:{}", free_ports(1));
        let mut serve = Command::new(TREERING);
        serve.args(["serve", "--store", "s3://treering/dev", "--listen", &address]);
        serve.envs(&cluster.nodes[0].env).env("TREERING_ROLES", "gateway");
        let node = Running::start(&mut serve);
        let url = format!("http://{address}");
        await_ready(&format!("{url}/ready"));
        (node, url)
    };
    let send = |url: &str, seconds: std::ops::Range<i64>| {
        let samples = Vec::from_iter(seconds.map(|second| (second * 1000, 1.0)));
        let beats = series(&[("__name__", "beat")], &samples);
        assert_eq!(deliver(remote_write(url, vec![beats])).0, 204);
    };
    let (gateway, gateway_url) = start_gateway();
    let url = cluster.url(0);
    let rules = json!([
        {"record": "beats", "expr": "count_over_time(beat[5s])"},
        {"alert": "Beating", "expr": "count_over_time(beat[5s])"},
        {"alert": "Silence", "expr": "absent_over_time(beat[10s])"},
    ]);
    let group = json!({"name": "g", "interval": "1s", "rules": rules});
    // Samples are sent ahead of their times, so that a slow machine leaves no hole.
    let mut sent_until = now_millis() / 1000 - 20;
    let mut send_ahead = |url: &str, seconds: i64| {
        let end = now_millis() / 1000 + seconds;
        if end > sent_until {
            send(url, std::mem::replace(&mut sent_until, end)..end);
        }
    };
    send_ahead(&gateway_url, 20);
    assert_eq!(
        deliver(HTTP.post(format!("{url}/config/v1/rules/n")).body(group.to_string())).0,
        202
    );
    let fired = eventually("Beating", || {
        send_ahead(&gateway_url, 20);
        Some(heard(&manager, "Beating")).filter(Value::is_object)
    });

    signal(gateway.0.id(), Signal::KILL);
    eventually("Silence", || heard(&manager, "Silence").is_object().then_some(()));
    assert_eq!(heard(&manager, "Beating")["startsAt"], fired["startsAt"]);
    let (_gateway, gateway_url) = start_gateway();
    send_ahead(&gateway_url, 300);
    eventually("Silence to resolve", || heard(&manager, "Silence").is_null().then_some(()));
    assert_eq!(heard(&manager, "Beating")["startsAt"], fired["startsAt"]);
    let recorded = promql(url, "beats[5m]", now_millis());
    let points = recorded[0]["values"].as_array().unwrap();
    let seconds = points[points.len() - 1][0].as_f64().unwrap() - points[0][0].as_f64().unwrap();
    assert_eq!(points.len(), seconds.round() as usize + 1, "{recorded}");
    assert!(seconds > 25.0 && points.iter().all(|point| point[1] == "5"), "{recorded}");
}

fn store_rule(url: &str, expr: &str) {
    let group = json!({"name": "g", "rules": [{"alert": "Page", "expr": expr}]});
    assert_eq!(
        deliver(HTTP.post(format!("{url}/config/v1/rules/n")).body(group.to_string())).0,
        202
    );
}

fn fail_once(cluster: &Cluster, fault: Value, key: &str) {
    let rule = json!({"fault": fault, "operations": ["put"], "key_contains": key, "times": 1});
    let faults = HTTP.put(format!("{}/_faults", cluster.nodes[0].env["AWS_ENDPOINT"]));
    faults.json(&json!({"rules": [rule]})).send().unwrap().error_for_status().unwrap();
}

#[test]
fn a_delayed_write_of_rules_undoes_no_later_change() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    store_rule(url, "vector(1) > 5");
    fail_once(&cluster, json!({"late_write": "5s"}), "rules/groups");
    store_rule(url, "vector(1) > 0");
    store_rule(url, "vector(1) > 5");
    std::thread::sleep(std::time::Duration::from_secs(7));
    assert!(deliver(HTTP.get(format!("{url}/config/v1/rules/n/g"))).1.contains("> 5"));
}

#[test]
fn every_node_sees_a_change_of_rules_although_the_store_throttles_its_signal() {
    let cluster = Cluster::start(2, &[]);
    let listed = || get_json(cluster.url(1), "/api/v1/rules", &[])["data"]["groups"].take();
    assert_eq!(listed(), json!([]));
    fail_once(&cluster, json!("slow_down"), "rules/changed");
    store_rule(cluster.url(0), "vector(1)");
    assert_eq!(listed()[0]["name"], "g");
}

#[test]
fn no_node_ends_an_alert_while_one_gateway_turns_its_senders_away() {
    let cluster = Cluster::start(2, &[]);
    let url = cluster.url(0);
    let limits = "limits: {ingestion_rate: 100}";
    assert_eq!(deliver(HTTP.put(format!("{url}/admin/limits")).body(limits)).0, 204);
    let request =
        |name: &str, samples: &[_]| remote_write(url, vec![series(&[("__name__", name)], samples)]);
    assert_eq!(deliver(request("flag", &[(now_millis() - 5000, 1.0)])).0, 204);
    // So many names are shared between both nodes.
    let rules =
        Value::from_iter((0..20).map(|n| json!({"alert": format!("A{n}"), "expr": "flag == 1"})));
    let group = json!({"name": "g", "interval": "1s", "rules": rules}).to_string();
    assert_eq!(deliver(HTTP.post(format!("{url}/config/v1/rules/n")).body(group)).0, 202);
    let firing = || get_json(url, "/api/v1/alerts", &[]).to_string().matches("firing").count();
    eventually("all alerts", || (firing() == 20).then_some(()));

    let lowered_at = now_millis() + 10_000;
    assert_eq!(deliver(request("flag", &[(lowered_at, 0.0)])).0, 204);
    let mut refusals = 0;
    while now_millis() < lowered_at + 5000 {
        let flood = Vec::from_iter((0..1000).map(|n| (now_millis() - n, 1.0)));
        refusals += usize::from(request("flood", &flood).send().unwrap().status() == 503);
        std::thread::sleep(std::time::Duration::from_millis(200));
    }
    assert!(refusals > 0);
    assert_eq!(firing(), 20);
}
