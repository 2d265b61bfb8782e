//! OTLP's compressions and errors, over HTTP and gRPC, as its specification and the Collector
//! have them.

use std::io::Write;

use opentelemetry_proto::tonic::{
    collector::logs::v1::ExportLogsServiceRequest,
    logs::v1::{LogRecord, ResourceLogs, ScopeLogs},
};
use prost::Message;
use reqwest::blocking::Client;

use crate::{
    harness::{Cluster, HTTP, get_json, now_millis, only_value, write_file},
    senders::{deliver, snappy},
};

/// `google.rpc.Status`.
#[derive(Message)]
struct Status {
    #[prost(string, tag = "2")]
    message: String,
}

fn one_line(nanos: u64) -> Vec<u8> {
    let time_unix_nano = (now_millis() as u64 - 1000) * 1_000_000 + nanos;
    let log_records = vec![LogRecord { time_unix_nano, ..Default::default() }];
    let scope_logs = vec![ScopeLogs { log_records, ..Default::default() }];
    let resource_logs = vec![ResourceLogs { scope_logs, ..Default::default() }];
    ExportLogsServiceRequest { resource_logs }.encode_to_vec()
}

fn snappy_stream(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = snap::write::FrameEncoder::new(Vec::new());
    encoder.write_all(bytes).unwrap();
    encoder.into_inner().unwrap()
}

fn framed(message: &[u8]) -> Vec<u8> {
    [&[1][..], &(message.len() as u32).to_be_bytes(), message].concat()
}

/// Gives a failure's code and message, which are among the headers. A success's are in the trailers.
fn grpc_failure(url: &str, encoding: &str, body: Vec<u8>) -> Option<String> {
    let client = Client::builder().no_proxy().http2_prior_knowledge().build().unwrap();
    let call =
        client.post(format!("{url}/opentelemetry.proto.collector.logs.v1.LogsService/Export"));
    let call = call.header("content-type", "application/grpc").header("grpc-encoding", encoding);
    let response = call.body(body).send().unwrap();
    assert_eq!(response.status(), 200);
    let header = |name| Some(response.headers().get(name)?.to_str().unwrap().replace("%20", " "));
    Some(format!("{} {}", header("grpc-status")?, header("grpc-message")?))
}

fn post(url: &str, encoding: &str, body: Vec<u8>) -> reqwest::blocking::RequestBuilder {
    let post = HTTP.post(format!("{url}/v1/logs")).header("content-type", "application/x-protobuf");
    post.header("content-encoding", encoding).body(body)
}

#[test]
fn snappy_is_taken_as_a_block_or_a_stream() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    assert_eq!(deliver(post(url, "snappy", snappy(&one_line(1)))).0, 200);
    assert_eq!(deliver(post(url, "snappy", snappy_stream(&one_line(2)))).0, 200);
    assert_eq!(deliver(post(url, "x-snappy-framed", snappy_stream(&one_line(3)))).0, 200);
    assert_eq!(grpc_failure(url, "snappy", framed(&snappy_stream(&one_line(4)))), None);
    let query = [("query", r#"sum(count_over_time({service_name="unknown_service"}[1h]))"#)];
    assert_eq!(only_value(&get_json(url, "/loki/api/v1/query", &query)["data"]["result"]), 4.0);

    let failure = |encoding, body| grpc_failure(url, encoding, body).unwrap();
    assert!(failure("br", framed(b"x")).starts_with("12 unsupported grpc-encoding"));
    assert!(failure("gzip", framed(b"x")).starts_with("3 the body is not valid Gzip"));
    assert!(failure("gzip", vec![1, 0, 0, 0, 9]).starts_with("3 the body is not one"));
    let unknown = post(url, "br", Vec::new()).send().unwrap();
    assert_eq!(unknown.status(), 415);
    assert!(Status::decode(unknown.bytes().unwrap()).unwrap().message.contains("\"br\""));
}

#[test]
fn a_sender_without_credentials_is_told_so_in_its_own_protocol() {
    let dir = tempfile::tempdir().unwrap();
    let text = "[[credential]]\ntoken = 't'\ntenants = ['*']\nrights = ['write']";
    let credentials = write_file(dir.path(), "credentials.toml", text);
    let cluster = Cluster::start(1, &[("TREERING_CREDENTIALS", &credentials)]);
    let denied = post(cluster.url(0), "", one_line(0)).send().unwrap();
    assert_eq!(denied.status(), 401);
    assert!(Status::decode(denied.bytes().unwrap()).unwrap().message.contains("bearer token"));
    let denied = grpc_failure(cluster.url(0), "", framed(&one_line(0))).unwrap();
    assert!(denied.starts_with("16 a known bearer token"), "{denied}");
}
