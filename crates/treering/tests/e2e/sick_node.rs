//! Rules and readiness on a node for which the store is partly failing.

use std::{
    process::Command,
    thread,
    time::{Duration, Instant},
};

use serde_json::{Value, json};

use crate::{
    harness::{
        Cluster, HTTP, Running, TREERING, eventually, free_ports, now_millis, only_value, promql,
        treering,
    },
    senders::{deliver, nanos, write_all_signals},
};

/// Starts a node with a key of its own, for which `operation` then meets `fault`.
fn join_and_fail(
    cluster: &Cluster,
    roles: &str,
    operation: &str,
    fault: Value,
) -> (Running, String) {
    let address = format!("127.0.0.1:{}", free_ports(1));
    let mut serve = Command::new(TREERING);
    serve.args(["serve", "--store", "s3://treering/dev", "--listen", &address]);
    serve.envs(&cluster.nodes[0].env).env("TREERING_ROLES", roles);
    let node = Running::start(serve.env("AWS_ACCESS_KEY_ID", "sick"));
    let url = format!("http://{address}");
    eventually("the node to be ready", || {
        HTTP.get(format!("{url}/ready")).send().ok()?.error_for_status().ok()
    });
    let faults = format!("{}/_faults", cluster.nodes[0].env["AWS_ENDPOINT"]);
    let rule = json!({"fault": fault, "key_id": "sick", "operations": [operation]});
    HTTP.put(&faults).json(&json!({"rules": [rule]})).send().unwrap().error_for_status().unwrap();
    (node, url)
}

fn load_and_await_groups(url: &str, count: usize) {
    let rules = |n| json!([{"record": "r", "expr": "vector(1)", "labels": {"n": format!("{n}")}}]);
    let group = |n| json!({"name": format!("g{n}"), "interval": "1s", "rules": rules(n)});
    let file = json!({"groups": Vec::from_iter((0..count).map(group))}).to_string();
    let load = HTTP.post(format!("{url}/prometheus/config/v1/rules/shop")).body(file);
    assert_eq!(deliver(load).0, 202);
    eventually("every group to record", || {
        let recorded = only_value(&promql(url, "count(r) or vector(0)", now_millis()));
        (recorded == count as f64).then_some(())
    });
}

#[test]
fn rules_run_while_the_only_querier_is_cordoned() {
    let cluster = Cluster::start(1, &[("TREERING_ROLES", "gateway,writer,compactor,coordinator")]);
    let (_node, querier) =
        join_and_fail(&cluster, "gateway,writer,querier", "put", json!({"latency": "1500ms"}));
    let is_cordoned = || treering(&["status", "--url", cluster.url(0)]).contains("is cordoned");
    eventually("a cordon", || {
        // A node that has nothing to PUT is not found out.
        write_all_signals(cluster.url(0), 0..100, now_millis());
        is_cordoned().then_some(())
    });
    load_and_await_groups(&querier, 1);
    assert!(is_cordoned());
    HTTP.get(format!("{querier}/ready")).send().unwrap().error_for_status().unwrap();
}

#[test]
fn a_querier_that_cannot_list_runs_its_share_of_new_groups() {
    let cluster = Cluster::start(1, &[]);
    let _node = join_and_fail(&cluster, "querier", "list", json!("internal_error"));
    load_and_await_groups(cluster.url(0), 24);
}

#[test]
fn queries_stop_waiting_for_a_worker_that_is_cordoned() {
    let cluster = Cluster::start(3, &[]);
    let url = cluster.url(0);
    let sick = &cluster.nodes[2].env;
    write_all_signals(url, 0..100, now_millis());
    let rule = json!({"fault": "black_hole", "key_id": sick["AWS_ACCESS_KEY_ID"]});
    let faults = HTTP.put(format!("{}/_faults", sick["AWS_ENDPOINT"]));
    faults.json(&json!({"rules": [rule]})).send().unwrap().error_for_status().unwrap();
    let count = || only_value(&promql(url, r#"count({__name__=~"probe_.*"})"#, now_millis()));
    thread::scope(|scope| {
        // Each gives the time at which it ended.
        let ask = || scope.spawn(|| (count(), Instant::now()));
        let mut queries = Vec::new();
        let status = scope.spawn(|| {
            let is_cordoned = || treering(&["status", "--url", url]).contains("is cordoned");
            eventually("a cordon", || is_cordoned().then(Instant::now))
        });
        while !status.is_finished() {
            queries.push(ask());
            thread::sleep(Duration::from_millis(200));
        }
        let cordoned_at = status.join().unwrap();
        for (count, ended_at) in queries.into_iter().map(|query| query.join().unwrap()) {
            // The worker itself gives up only after 12 s.
            let waited = ended_at.saturating_duration_since(cordoned_at);
            assert!(waited < Duration::from_secs(8), "a query outlasted the cordon by {waited:?}");
            assert_eq!(count, 100.0);
        }
    });
}

#[test]
fn a_gateway_that_cannot_put_leaves_its_load_balancer_while_others_can_serve() {
    let cluster = Cluster::start(1, &[]);
    let (_node, sick) =
        join_and_fail(&cluster, "gateway,writer,querier", "put", json!("internal_error"));
    let ready = || HTTP.get(format!("{sick}/ready")).send().unwrap();
    eventually("the node to fail its check", || {
        write_all_signals(cluster.url(0), 0..100, now_millis());
        ready().text().unwrap().contains("fails its requests").then_some(())
    });
    HTTP.delete(format!("{}/_faults", cluster.nodes[0].env["AWS_ENDPOINT"])).send().unwrap();
    eventually("the node to pass it", || ready().error_for_status().ok());
}

#[test]
fn a_gateway_that_cannot_put_takes_new_names() {
    for fault in ["internal_error", "black_hole"] {
        let cluster = Cluster::start(1, &[]);
        let (_node, sick) = join_and_fail(&cluster, "gateway", "put", json!(fault));
        for (url, name) in [(&*sick, "a.b"), (&sick, "c.d"), (cluster.url(0), "c_d")] {
            let point = json!({"timeUnixNano": nanos(now_millis()), "asDouble": 1});
            let metric = json!({"name": name, "gauge": {"dataPoints": [point]}});
            let body = json!({"resourceMetrics": [{"scopeMetrics": [{"metrics": [metric]}]}]});
            let send = || HTTP.post(format!("{url}/v1/metrics")).json(&body).send().ok();
            eventually("new names to be taken", || send()?.error_for_status().ok());
        }
        let stored = promql(cluster.url(0), "a_b + c_d", now_millis());
        assert_eq!(only_value(&stored), 2.0);
    }
}
