//! Starting a node while the store is in trouble.

use std::{process::Command, thread, time::Duration};

use serde_json::{Value, json};

use crate::harness::{Cluster, HTTP, Running, TREERING, await_ready, free_ports};

#[test]
fn a_starting_node_waits_out_throttling_and_dropped_connections() {
    let cluster = Cluster::start(1, &[]);
    let rules = [
        json!({"fault": "drop_connection", "key_id": "0"}),
        json!({"fault": "slow_down", "key_id": "1"}),
        json!({"fault": "slow_down", "key_id": "2", "operations": ["put"]}),
    ];
    let set_faults = |rules: &[Value]| {
        let url = format!("{}/_faults", cluster.nodes[0].env["AWS_ENDPOINT"]);
        HTTP.put(url).json(&json!({"rules": rules})).send().unwrap().error_for_status().unwrap();
    };
    set_faults(&rules);
    let mut nodes = ["0", "1", "2"].map(|key_id| {
        let address = format!("127.0.0.1:{}", free_ports(1));
        let mut serve = Command::new(TREERING);
        serve.args(["serve", "--store", &format!("s3://treering/{key_id}"), "--listen", &address]);
        serve.envs(&cluster.nodes[0].env).env("AWS_ACCESS_KEY_ID", key_id);
        (Running::start(serve.env("TREERING_CORES", "1")), format!("http://{address}"))
    });
    // Longer than a node waits for an address that takes no connection.
    thread::sleep(Duration::from_secs(20));
    set_faults(&[]);
    for (node, url) in &mut nodes {
        assert_eq!(node.0.try_wait().unwrap(), None);
        await_ready(url);
    }
}
