//! What Loki push and OTLP store and refuse, and how they say so.

use std::io::Write;

use opentelemetry_proto::tonic::{
    collector::logs::v1::ExportLogsServiceRequest,
    common::v1::{AnyValue, any_value},
    logs::v1::{LogRecord, ResourceLogs, ScopeLogs},
};
use prost::Message;
use serde_json::{Value, json};

use crate::{
    harness::{Cluster, HTTP, counter, eventually, get_json, now_millis, only_value},
    senders::{deliver, loki_push, nanos, otlp_spans, remote_write, series, snappy, span},
};

const DAY_MILLIS: i64 = 86_400_000;

fn count_lines(url: &str, selector: &str) -> f64 {
    let query = format!("sum(count_over_time({selector}[1h]))");
    only_value(&get_json(url, "/loki/api/v1/query", &[("query", &query)])["data"]["result"])
}

fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

#[test]
fn old_and_future_records_are_refused_by_name_and_their_neighbours_are_stored() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let now = now_millis() - 1000;
    let times = [now - 31 * DAY_MILLIS, now, now + 365 * DAY_MILLIS];
    let explains = |text: &str| {
        text.contains("2 refused") && text.contains("1 too_old") && text.contains("1 too_new")
    };

    let (status, text) = deliver(remote_write(
        url,
        vec![series(&[("__name__", "m")], &times.map(|time| (time, 1.0)))],
    ));
    assert!(status == 400 && explains(&text), "{text}");
    assert_eq!(only_value(&crate::harness::promql(url, "count_over_time(m[40d])", now)), 1.0);

    let values = times.map(|time| [nanos(time), "line".into()]);
    let (status, text) =
        deliver(loki_push(url, json!([{"stream": {"app": "a"}, "values": values}])));
    assert!(status == 400 && explains(&text), "{text}");
    assert_eq!(count_lines(url, r#"{service_name="a"}"#), 1.0);

    let (status, text) = deliver(otlp_spans(url, times.map(|time| span("a", 7, time)).into()));
    assert!(status == 200 && explains(&text) && text.contains(r#""rejectedSpans":"2""#), "{text}");
    assert_eq!(
        get_json(url, "/jaeger/api/traces/7", &[])["data"][0]["spans"].as_array().unwrap().len(),
        1
    );

    let metrics = HTTP.get(format!("{url}/metrics")).send().unwrap().text().unwrap();
    let counted = metrics
        .lines()
        .filter(|line| line.starts_with("treering_refused_records_total{") && line.ends_with(" 1"));
    assert_eq!(counted.count(), 6, "{metrics}");
}

#[test]
fn equal_lines_in_one_push_all_count_and_a_resend_adds_none() {
    let cluster = Cluster::start(2, &[]);
    let values = vec![[nanos(now_millis() - 1000), "same".into()]; 1000];
    for node in [0, 1] {
        assert_eq!(
            deliver(loki_push(
                cluster.url(node),
                json!([{"stream": {"app": "a"}, "values": values}])
            ))
            .0,
            204
        );
        assert_eq!(count_lines(cluster.url(1 - node), r#"{app="a"}"#), 1000.0);
    }
}

#[test]
fn otlp_logs_become_streams_with_structured_metadata() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let time = nanos(now_millis() - 1000);
    let text = |key: &str, value: &str| json!({"key": key, "value": {"stringValue": value}});
    let request = json!({"resourceLogs": [{
        "resource": {"attributes": [text("service.name", "shop"), text("host.name", "h1")]},
        "scopeLogs": [{"scope": {"name": "lib"}, "logRecords": [
            {"timeUnixNano": time, "severityNumber": 17, "body": {"stringValue": "<b>boom</b>"}, "futureField": 1,
             "traceId": "5B8EFFF798038103D269B633813FC60C",
             "attributes": [{"key": "http", "value": {"kvlistValue": {"values": [{"key": "status", "value": {"intValue": 500}}]}}}]},
            {"body": {"stringValue": "timeless"}},
        ]}],
    }]});
    let post = HTTP
        .post(format!("{url}/v1/logs"))
        .header("content-type", "application/json; charset=utf-8");
    let (status, reply) =
        deliver(post.header("content-encoding", "gzip").body(gzip(request.to_string().as_bytes())));
    assert!(status == 200 && reply.contains("1 no_timestamp"), "{reply}");

    let found = get_json(url, "/loki/api/v1/query_range", &[("query", r#"{service_name="shop"}"#)]);
    let stream = json!({
        "service_name": "shop", "host_name": "h1", "scope_name": "lib", "severity_number": "17",
        "detected_level": "error", "http_status": "500", "trace_id": "5b8efff798038103d269b633813fc60c",
    });
    assert_eq!(
        found["data"]["result"],
        json!([{"stream": stream, "values": [[time, "<b>boom</b>"]]}])
    );
}

#[test]
fn a_bad_body_gets_a_message_that_names_the_cause() {
    let cluster = Cluster::start(1, &[("TREERING_MAX_REQUEST_SIZE", "1MiB")]);
    let send = |path: &str, content_type: &str, encoding: &str, body: Vec<u8>| {
        let request =
            HTTP.post(format!("{}{path}", cluster.url(0))).header("content-type", content_type);
        deliver(request.header("content-encoding", encoding).body(body))
    };
    let protobuf = "application/x-protobuf";
    let json = "application/json";
    for ((status, text), expected, cause) in [
        (send("/api/v1/write", protobuf, "snappy", b"\x05plain text".into()), 400, "Snappy"),
        (send("/api/v1/write", json, "", b"{}".into()), 415, "application/json"),
        (send("/api/v1/write", protobuf, "br", b"x".into()), 415, "\"br\""),
        (
            send("/api/v1/write", "application/x-protobuf;proto=v3", "snappy", vec![]),
            415,
            "proto=v3",
        ),
        (send("/v1/traces", protobuf, "", vec![0x0a, 0x7f]), 400, "protobuf"),
        (send("/v1/traces", "text/plain", "", vec![]), 415, "text/plain"),
        (send("/v1/metrics", json, "", b"{\n\"resourceMetrics\": 5}".into()), 400, "line 2"),
        (send("/v1/logs", protobuf, "gzip", gzip(&vec![0; 100 << 20])), 413, "--max-request-size"),
        (send("/v1/logs", protobuf, "", vec![0; 8 << 20]), 413, "--max-request-size"),
        (
            send(
                "/loki/api/v1/push",
                json,
                "",
                br#"{"streams":[{"stream":{"a":"b"},"values":[["1.5","x"]]}]}"#.into(),
            ),
            400,
            "nanoseconds",
        ),
        (send("/v1/logs", protobuf, "", vec![]), 200, ""),
    ] {
        assert!(
            status == expected && text.contains(cause),
            "{status} {text}: expected {expected} {cause}"
        );
    }
}

#[test]
fn grpc_takes_25_mib_and_refuses_more_than_the_limit_with_a_final_code() {
    let cluster = Cluster::start(1, &[("TREERING_MAX_REQUEST_SIZE", "32MiB")]);
    let client =
        reqwest::blocking::Client::builder().no_proxy().http2_prior_knowledge().build().unwrap();
    let export = |mebibytes: u64, compress: bool| -> Value {
        let first = (now_millis() as u64 - 1000) * 1_000_000;
        let record = |index| LogRecord {
            time_unix_nano: first + index,
            body: Some(AnyValue {
                value: Some(any_value::Value::StringValue("x".repeat(1 << 18))),
            }),
            ..Default::default()
        };
        let scope_logs = vec![ScopeLogs {
            log_records: (0..mebibytes * 4).map(record).collect(),
            ..Default::default()
        }];
        let mut message = ExportLogsServiceRequest {
            resource_logs: vec![ResourceLogs { scope_logs, ..Default::default() }],
        }
        .encode_to_vec();
        if compress {
            message = gzip(&message);
        }
        let frame =
            [&[compress.into()][..], &(message.len() as u32).to_be_bytes(), &message].concat();
        let request = client.post(format!(
            "{}/opentelemetry.proto.collector.logs.v1.LogsService/Export",
            cluster.url(0)
        ));
        let response = request
            .header("content-type", "application/grpc")
            .header("grpc-encoding", "gzip")
            .body(frame)
            .send()
            .unwrap();
        // A failure has its status among the headers, and a success in the trailers.
        response.headers().get("grpc-status").map(|code| code.to_str().unwrap()).into()
    };
    assert_eq!(export(25, true), Value::Null);
    const RESOURCE_EXHAUSTED: &str = "8";
    assert_eq!([export(33, true), export(33, false)], [RESOURCE_EXHAUSTED; 2]);
    assert_eq!(count_lines(cluster.url(0), r#"{service_name="unknown_service"}"#), 100.0);
}

#[test]
fn new_series_take_little_of_the_log() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let now = now_millis();
    let one = |n: u64| {
        let name = format!("m{}", n % 50);
        let pod = format!("{:x>200}", n / 50);
        series(&[("__name__", &name), ("pod", &pod)], &[(now, 1.0)])
    };
    let reply = remote_write(url, (0..1000).map(one).collect()).send().unwrap();
    assert!(reply.status().is_success());
    let logged = || Some(counter(url, "treering_log_bytes_total")).filter(|&bytes| bytes > 0);
    assert!(eventually("the log's bytes are counted", logged) < 40 * 1000);
}

#[test]
fn a_push_may_have_nulls_and_any_name_for_protobuf_as_in_loki() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let streams = json!([
        {"stream": {"app": "idle"}, "values": null},
        {"stream": {"app": "busy"}, "values": [null, [nanos(now_millis() - 1000), "kept"]]},
    ]);
    assert_eq!(deliver(loki_push(url, streams)), (204, String::new()));
    assert_eq!(count_lines(url, r#"{app="busy"}"#), 1.0);
    let (status, text) = deliver(loki_push(url, json!([{"stream": {"app": "a"}, "entries": []}])));
    assert!(status == 400 && text.contains("`values`"), "{text}");

    let post = HTTP.post(format!("{url}/loki/api/v1/push")).body(snappy(&[]));
    assert_eq!(deliver(post.header("content-type", "application/vnd.google.protobuf")).0, 204);
}
