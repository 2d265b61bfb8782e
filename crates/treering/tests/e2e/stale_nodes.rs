//! A node that has missed a change of the limits or the rules neither undoes nor ignores it.

use std::io::{Read, Write};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    deletion_requests::{load_limits, shop},
    harness::{Cluster, HTTP, eventually, signal},
    senders::{loki_push, nanos},
};

fn set_faults(cluster: &Cluster, rules: Value) {
    let faults = HTTP.put(format!("{}/_faults", cluster.nodes[0].env["AWS_ENDPOINT"]));
    faults.json(&json!({"rules": rules})).send().unwrap().error_for_status().unwrap();
}

#[test]
fn a_gateway_that_was_paused_follows_the_rules_that_came_meanwhile() {
    let cluster = Cluster::start(2, &[]);
    let shop = shop(&cluster);
    set_faults(&cluster, json!([{"fault": {"latency": "50ms"}, "key_id": "node-1"}]));
    signal(cluster.nodes[1].pid, Signal::STOP);
    assert_eq!(load_limits(&shop, "limits: {drop_labels: [user]}").0, 204);
    let attributes = json!([{"key": "user", "value": {"stringValue": "7"}}]);
    let point = json!({"timeUnixNano": nanos(shop.now), "asInt": 1, "attributes": attributes});
    let metrics = json!([{"name": "load", "gauge": {"dataPoints": [point]}}]);
    let body = json!({"resourceMetrics": [{"scopeMetrics": [{"metrics": metrics}]}]});
    let mut link = std::net::TcpStream::connect(&cluster.url(1)["http://".len()..]).unwrap();
    let head = "POST /v1/metrics HTTP/1.0\r\nx-scope-orgid: shop\r\ncontent-type: application/json";
    write!(link, "{head}\r\ncontent-length: {}\r\n\r\n{body}", body.to_string().len()).unwrap();
    signal(cluster.nodes[1].pid, Signal::CONT);
    link.read_to_end(&mut Vec::new()).unwrap();
    assert_eq!(shop.send(HTTP.post(format!("{}/v1/metrics", shop.url)).json(&body)).0, 200);
    let found = shop.get("/api/v1/series", &[("match[]", "load")]);
    assert_eq!(found["data"], json!([{"__name__": "load"}]));
}

#[test]
fn one_that_cannot_confirm_a_tenants_retention_refuses_nothing_for_good() {
    let cluster = Cluster::start(1, &[]);
    let shop = shop(&cluster);
    let shorten = HTTP.put(format!("{}/admin/limits?delete_older=true", shop.url));
    assert_eq!(shop.send(shorten.body("limits: {retention_period: 1h}")).0, 204);
    let old = json!([{"stream": {"app": "a"}, "values": [[nanos(shop.now - 7_200_000), "x"]]}]);
    assert_eq!(shop.send(loki_push(shop.url, old.clone())).0, 400);
    let rule = json!({"fault": "slow_down", "operations": ["get"], "key_contains": "dev/map"});
    set_faults(&cluster, json!([rule]));
    assert_eq!(loki_push(shop.url, old).send().unwrap().status(), 503);
    let [start, end] = [60_000, 0].map(|ago| nanos(shop.now / 60_000 * 60_000 - ago));
    let points = json!([{"startTimeUnixNano": start, "timeUnixNano": end, "asInt": 1}]);
    let sum = json!({"aggregationTemporality": 1, "isMonotonic": true, "dataPoints": points});
    let metrics = json!([{"scopeMetrics": [{"metrics": [{"name": "orders", "sum": sum}]}]}]);
    let unnamed =
        HTTP.post(format!("{}/v1/metrics", shop.url)).json(&json!({"resourceMetrics": metrics}));
    assert_eq!(unnamed.send().unwrap().status(), 503);
}

#[test]
fn a_load_of_rules_whose_reply_the_store_lost_undoes_no_later_one() {
    let cluster = Cluster::start(2, &[]);
    for is_file in [true, false] {
        let path = |node| format!("{}/config/v1/rules/{is_file}", cluster.url(node));
        let load = |node, expr| {
            let group = json!({"name": "g", "rules": [{"record": "r", "expr": expr}]});
            let body = if is_file { json!({"groups": [group]}) } else { group };
            HTTP.post(path(node)).json(&body)
        };
        let has = |expr| shop(&cluster).send(HTTP.get(path(1))).1.contains(expr);
        let rule = json!({
            "fault": "lose_reply", "key_id": "node-0", "operations": ["put"], "key_contains": "rules/groups",
        });
        set_faults(&cluster, json!([rule]));
        std::thread::scope(|scope| {
            scope.spawn(|| load(0, "earlier").header("X-Scope-OrgID", "shop").send().unwrap());
            eventually("the first write", || has("earlier").then_some(()));
            assert_eq!(shop(&cluster).send(load(1, "later")).0, 202);
            set_faults(&cluster, json!([]));
        });
        assert!(has("later"), "a file: {is_file}");
    }
}
