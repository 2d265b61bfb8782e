//! Starting a node while the store is in trouble, or the settings point elsewhere.

use std::{
    io::{ErrorKind, Read, Write},
    net::TcpListener,
    process::Command,
    thread,
    time::Duration,
};

use serde_json::{Value, json};

use crate::{
    harness::{Cluster, HTTP, Running, TREERING, await_ready, eventually, free_ports, now_millis},
    senders::{count_all_signals, write_all_signals},
};

#[test]
fn a_starting_node_waits_out_throttling_and_dropped_connections_and_is_healthy_meanwhile() {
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
    for (_, url) in &nodes {
        let probe = |path| HTTP.get(format!("{url}{path}")).send().unwrap();
        assert_eq!(probe("/-/healthy").status(), 200);
        let write = HTTP.post(format!("{url}/api/v1/write")).send().unwrap();
        for reply in [probe("/ready"), write] {
            assert_eq!(reply.status(), 503);
            assert_eq!(reply.headers()["retry-after"], "1");
            assert!(reply.text().unwrap().contains("still starting"));
        }
    }
    set_faults(&[]);
    for (node, url) in &mut nodes {
        assert_eq!(node.0.try_wait().unwrap(), None);
        await_ready(url);
    }
}

#[test]
fn dev_touches_no_store_or_proxy_that_the_users_environment_names() {
    let elsewhere = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", elsewhere.local_addr().unwrap());
    let names = ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "HTTP_PROXY"];
    let mut variables = names.map(|name| (name, url.as_str())).to_vec();
    variables.extend([("NO_PROXY", ""), ("no_proxy", "")]);
    let _cluster = Cluster::start(1, &variables);
    elsewhere.set_nonblocking(true).unwrap();
    assert_eq!(elsewhere.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
}

#[test]
fn a_node_that_gets_no_credentials_says_so() {
    let nobody = format!("127.0.0.1:{}", free_ports(1));
    let mut serve = Command::new(TREERING);
    serve.args(["serve", "--store", "s3://b/p", "--listen", "127.0.0.1:0"]).env_clear();
    serve.env("AWS_ENDPOINT_URL_S3", format!("https://{nobody}"));
    serve.env("AWS_METADATA_ENDPOINT", format!("http://{nobody}"));
    let last_words = String::from_utf8(serve.output().unwrap().stderr).unwrap();
    assert!(last_words.contains("it has no credentials"), "{last_words}");
}

/// Of a node that cannot start on the store at `endpoint`.
fn last_words(endpoint: &str) -> String {
    let mut serve = Command::new(TREERING);
    serve.args(["serve", "--store", "s3://b/p", "--listen", "127.0.0.1:0"]).env_clear();
    serve.envs([("AWS_ACCESS_KEY_ID", "test"), ("AWS_SECRET_ACCESS_KEY", "test")]);
    String::from_utf8(serve.env("AWS_ENDPOINT_URL_S3", endpoint).output().unwrap().stderr).unwrap()
}

#[test]
fn a_bucket_in_another_region_stops_a_node_at_once_with_the_fix() {
    let store = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", store.local_addr().unwrap());
    // S3's answer has no Location.
    thread::spawn(move || {
        let mut socket = store.accept().unwrap().0;
        assert!(socket.read(&mut [0; 4096]).unwrap() > 0);
        socket.write_all(b"HTTP/1.1 301 Moved Permanently\r\ncontent-length: 0\r\n\r\n").unwrap();
    });
    let said = last_words(&endpoint);
    assert!(said.starts_with("error: ") && said.contains("another region"), "{said}");
}

#[test]
fn a_starting_node_waits_for_a_proxy_with_no_backend_but_not_for_a_missing_bucket() {
    assert_waits_after((404, "404 page not found"));
}

#[test]
fn so_it_does_after_a_400_that_asks_for_a_retry() {
    assert_waits_after((400, "<Error><Code>RequestTimeout</Code></Error>"));
}

/// The store's next answer is that the bucket does not exist.
fn assert_waits_after(answer: (u16, &'static str)) {
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", proxy.local_addr().unwrap());
    thread::spawn(move || {
        for (status, body) in [answer, (404, "<Error><Code>NoSuchBucket</Code></Error>")] {
            let mut socket = proxy.accept().unwrap().0;
            assert!(socket.read(&mut [0; 4096]).unwrap() > 0);
            write!(socket, "HTTP/1.1 {status} No\r\nconnection: close\r\n\r\n{body}").unwrap();
        }
    });
    let said = last_words(&endpoint);
    assert!(said.contains("waiting for the object store"), "{said}");
    assert!(said.contains("error: cannot use s3://b/p: the bucket does not exist"), "{said}");
}

#[test]
fn a_node_with_a_wrong_address_says_so_and_the_cluster_works() {
    let cluster = Cluster::start(1, &[]);
    let port = free_ports(2);
    let url = cluster.url(0);
    let now = now_millis();
    let mut serve = Command::new(TREERING);
    serve.args(["serve", "--store", "s3://treering/dev", "--listen", &format!("127.0.0.1:{port}")]);
    serve.args(["--advertise", &format!("127.0.0.1:{}", port + 1)]);
    let _lost = Running::start(serve.envs(&cluster.nodes[0].env));
    eventually("the reason", || {
        let said = HTTP.get(format!("http://127.0.0.1:{port}/ready")).send().ok()?.text().ok()?;
        said.contains("--advertise").then_some(())
    });
    write_all_signals(url, 0..50, now);
    assert_eq!(count_all_signals(url, now), [50; 3]);
}
