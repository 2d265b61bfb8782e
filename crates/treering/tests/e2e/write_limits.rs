//! Writes at and past the limits, and the replies that turn a request away.

use std::{
    io::{Read, Write},
    net::TcpStream,
};

use prost::encoding::{bytes, encode_varint, fixed64};
use rustix::process::Signal;
use serde_json::{Map, Value, json};

use crate::{
    harness::{Cluster, HTTP, eventually, get_json, now_millis, signal},
    senders::{deliver, loki_push, nanos, snappy},
};

const MIB: usize = 1 << 20;

pub fn field(number: u32, content: impl Into<Vec<u8>>) -> Vec<u8> {
    let mut out = Vec::new();
    bytes::encode(number, &content.into(), &mut out);
    out
}

fn time(number: u32) -> Vec<u8> {
    let mut out = Vec::new();
    fixed64::encode(number, &(now_millis() as u64 * 1_000_000), &mut out);
    out
}

fn protobuf(url: &str, path: &str, body: Vec<u8>) -> (u16, String) {
    let request = HTTP.post(format!("{url}{path}")).body(body);
    deliver(request.header("Content-Type", "application/x-protobuf"))
}

fn push(url: &str, labels: Value, line: &str, metadata: Value) -> (u16, String) {
    let values = json!([[nanos(now_millis()), line, metadata]]);
    deliver(loki_push(url, json!([{"stream": labels, "values": values}])))
}

#[test]
fn spans_whose_resources_would_fill_the_memory_once_copied_to_each_range_get_413() {
    let variables = [("TREERING_MEMORY", "1GiB"), ("TREERING_RANGES_PER_WRITER", "32")];
    let cluster = Cluster::start(2, &variables);
    let noise = Vec::from_iter((0..MIB / 2).flat_map(|_| rand::random::<u64>().to_le_bytes()));
    let request = |resources: u8, traces: u128| {
        let span = |id: u128| {
            let ids = [field(1, (1 + id % traces).to_be_bytes()), field(2, &id.to_be_bytes()[8..])];
            field(2, [ids.concat(), field(5, "GET"), time(7), time(8)].concat())
        };
        let resource = |at: u8| {
            let attribute = [field(1, [b'a' + at]), field(2, field(7, &noise[usize::from(at)..]))];
            let spans = Vec::from_iter((1..=300).flat_map(span));
            field(1, [field(1, field(1, attribute.concat())), field(2, spans)].concat())
        };
        protobuf(cluster.url(0), "/v1/traces", (0..resources).flat_map(resource).collect())
    };
    assert_eq!(request(1, 4), (200, String::new()));
    let (status, text) = request(5, 300);
    assert!(status == 413 && text.contains("--memory"), "{status} {text}");
    assert_eq!(request(5, 1), (200, String::new()));
}

#[test]
fn a_native_histogram_is_described_under_its_whole_name() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let symbols =
        ["", "__name__", "header_count", "size_count", "Help"].map(|symbol| field(4, symbol));
    let point = |mut key: Vec<u8>| {
        encode_varint(now_millis() as u64, &mut key);
        key
    };
    let series =
        |name, point| field(5, [field(1, [1, name]), field(5, [8, 3, 24, 4]), point].concat());
    let native = series(2, field(3, point(vec![8, 0, 15 << 3])));
    let classic = series(3, field(2, point(vec![2 << 3])));
    let write = (HTTP.post(format!("{url}/api/v1/write")))
        .header("Content-Type", "application/x-protobuf;proto=io.prometheus.write.v2.Request")
        .body(snappy(&[symbols.concat(), native, classic].concat()));
    assert_eq!(deliver(write), (204, String::new()));
    let described = get_json(url, "/api/v1/metadata", &[]);
    let names = Vec::from_iter(described["data"].as_object().unwrap().keys());
    assert_eq!(names, ["header_count", "size"]);
}

#[test]
fn a_sender_that_writes_a_whole_large_body_first_hears_why_it_is_turned_away() {
    let cluster = Cluster::start(1, &[]);
    for (header, status) in [("Content-Type: text/plain", "415"), ("X-Scope-OrgID: a/b", "400")] {
        let mut socket = TcpStream::connect(cluster.url(0).trim_start_matches("http://")).unwrap();
        let body = vec![b'x'; 32 * MIB];
        let mut reply = String::new();
        let head = format!("Host: a\r\nConnection: close\r\nContent-Length: {}", body.len());
        write!(socket, "POST /v1/logs HTTP/1.1\r\n{head}\r\n{header}\r\n\r\n").unwrap();
        socket.write_all(&body).unwrap();
        socket.read_to_string(&mut reply).unwrap();
        assert_eq!(reply.split(' ').nth(1), Some(status), "{reply}");
    }
}

#[test]
fn added_labels_do_not_count_against_a_streams_or_a_lines_limit() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let labels = |count| Map::from_iter((0..count).map(|at| (format!("l{at}"), json!("v")))).into();
    assert_eq!(push(url, labels(128), "x", json!({})), (204, String::new()));
    assert_eq!(push(url, labels(1), &"x".repeat(MIB), json!({})), (204, String::new()));
    for (count, bytes) in [(129, 1), (1, MIB + 1)] {
        let (status, text) = push(url, labels(count), &"x".repeat(bytes), json!({}));
        assert!(status == 400 && text.contains("1 too_large"), "{status} {text}");
    }
    let query = [("query", r#"sum(bytes_over_time({l0="v"}[1h]))"#)];
    let stored = get_json(url, "/loki/api/v1/query", &query);
    assert_eq!(stored["data"]["result"][0]["value"][1], (MIB + 1).to_string());
}

#[test]
fn a_record_far_past_a_limit_is_too_large_and_not_malformed() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let long = "v".repeat(5 * MIB);
    let stream = [field(1, format!("{{a=\"{long}\"}}")), field(2, field(2, "x"))].concat();
    let deep = (0..70).fold(Vec::new(), |inner, _| field(5, field(1, inner)));
    let attribute = [field(1, "a"), field(2, deep.clone())].concat();
    let gauge = field(5, field(1, [time(3), field(7, attribute)].concat()));
    let export = |record: [Vec<u8>; 2]| field(1, field(2, field(2, record.concat())));
    for (_, text) in [
        push(url, json!({"a": "b"}), "x", json!({"k": long})),
        push(url, json!({"a": long}), "x", json!({})),
        protobuf(url, "/loki/api/v1/push", snappy(&field(1, stream))),
        protobuf(url, "/v1/logs", export([time(1), field(5, deep)])),
        protobuf(url, "/v1/metrics", export([field(1, "a"), gauge])),
    ] {
        assert!(text.contains("1 too_large") && !text.contains("malformed"), "{text}");
    }
}

#[test]
fn usage_does_not_give_a_restarted_nodes_figures_under_its_old_id() {
    let cluster = Cluster::start(2, &[]);
    let members = || {
        let usage = get_json(cluster.url(0), "/admin/usage", &[]);
        Vec::from_iter(usage.as_object().unwrap().keys().cloned())
    };
    eventually("both members", || (members().len() == 2).then_some(()));
    cluster.hold_map();
    signal(cluster.nodes[1].pid, Signal::KILL);
    let live = eventually("one member", || Some(members()).filter(|ids| ids.len() == 1));
    let _again = cluster.nodes[1].start_again();
    eventually("its metrics", || HTTP.get(format!("{}/metrics", cluster.url(1))).send().ok());
    assert_eq!(members(), live);
}
