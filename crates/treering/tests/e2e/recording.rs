//! Recording rules on a running cluster, while records come late.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    harness::{Cluster, HTTP, eventually, get_json, now_millis, promql, signal, treering},
    senders::{deliver, loki_push, nanos, remote_write, series},
};

/// The values of a metric's only series in the last ten minutes, if its times are a second apart.
fn values(url: &str, metric: &str) -> Option<Vec<String>> {
    let result = promql(url, &format!("{metric}[10m]"), now_millis());
    let points = result[0]["values"].as_array().cloned().unwrap_or_default();
    let millis = |point: &Value| (point[0].as_f64().unwrap() * 1000.0).round() as i64;
    let is_whole = points.is_sorted_by(|a, b| millis(b) - millis(a) == 1000);
    is_whole.then(|| points.iter().map(|point| point[1].as_str().unwrap().to_owned()).collect())
}

#[test]
fn late_samples_and_lines_revise_chained_rules_across_a_cutover_and_a_takeover() {
    let cluster =
        Cluster::start(3, &[("TREERING_MAX_FUTURE", "10s"), ("TREERING_FLUSH_INTERVAL", "5s")]);
    let url = cluster.url(0);
    let start = now_millis();
    let send = |url, sender, value| {
        let load = series(&[("__name__", "load"), ("sender", sender)], &[(start, value)]);
        assert_eq!(deliver(remote_write(url, vec![load])).0, 204);
    };
    send(url, "prompt", 1.0);
    for (path, name, expr) in [
        ("config/v1/rules/a", "total", "sum(last_over_time(load[1h]))"),
        ("config/v1/rules/a", "few", "count(last_over_time(load[1h])) < 2"),
        ("loki/api/v1/rules/a", "lines", r#"sum(count_over_time({app="shop"}[1h]))"#),
        ("config/v1/rules/a", "both", "sum(total) + sum(lines)"),
    ] {
        let group =
            json!({"name": name, "interval": "1s", "rules": [{"record": name, "expr": expr}]});
        assert_eq!(deliver(HTTP.post(format!("{url}/{path}")).body(group.to_string())).0, 202);
    }
    treering(&["scale", "6", "--url", url]);
    let status: Value =
        serde_json::from_str(&treering(&["status", "--json", "--url", url])).unwrap();
    let cutover = status["epochs"][1]["start"].as_i64().unwrap() / 1_000_000;
    eventually("samples after the cutover", || {
        promql(url, "few[1s]", now_millis() - 2000)
            .get(0)
            .filter(|_| now_millis() > cutover + 5000)
            .cloned()
    });
    let count = eventually("no hole", || values(url, "total")).len();

    let groups = get_json(url, "/api/v1/rules", &[("rule_group[]", "total")]);
    let (lost, others): (Vec<_>, Vec<_>) =
        cluster.nodes.iter().partition(|node| groups["data"]["groups"][0]["evaluator"] == node.url);
    signal(lost[0].pid, Signal::KILL);
    let url = &others[0].url;
    send(url, "late", 10.0);
    let line = json!([{"stream": {"app": "shop"}, "values": [[nanos(start), "late"]]}]);
    assert_eq!(deliver(loki_push(url, line)).0, 204);
    for (metric, value) in [("total", "11"), ("lines", "1"), ("both", "12")] {
        eventually(metric, || {
            values(url, metric)
                .filter(|all| all.len() > count && all.iter().all(|found| found == value))
        });
    }
    eventually("withdrawals", || values(url, "few").filter(Vec::is_empty));
    assert_eq!(promql(url, "total", now_millis())[0]["metric"], json!({"__name__": "total"}));

    // A sender can neither write a revision, nor have its own sample revised.
    let stored = &promql(url, "total{__recorded_by__!=''}[10m]", now_millis())[0];
    let millis = (stored["values"][0][0].as_f64().unwrap() * 1000.0).round() as i64;
    let label = stored["metric"]["__recorded_by__"].as_str().unwrap();
    let forged = series(&[("__name__", "total"), ("__recorded_by__", label)], &[(millis + 9, 5.0)]);
    let (status, reply) = deliver(remote_write(url, vec![forged]));
    assert!(
        status == 400 && reply.contains("only recording rules may set __recorded_by__"),
        "{reply}"
    );
    assert_eq!(values(url, "total").unwrap()[0], "11");
    assert_eq!(
        deliver(remote_write(url, vec![series(&[("__name__", "total")], &[(millis, 7.0)])])).0,
        204
    );
    send(url, "later", 100.0);
    let revised =
        eventually("a second revision", || values(url, "total").filter(|all| all[1] == "111"));
    assert_eq!(revised[0], "7");
}
