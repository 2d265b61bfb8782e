//! Lines whose bytes are not UTF-8, in every protocol and field.

use opentelemetry_proto::tonic::collector::logs::v1::ExportLogsServiceRequest;
use prost::{Message, encoding};
use serde_json::{Value, json};

use crate::{
    harness::{Cluster, HTTP, get_json, now_millis},
    importing::{past_second, try_import},
    senders::deliver,
};

const LOKI: &str = "loki/api/v1/push";
const OTLP: &str = "v1/logs";
/// Two letters of Latin-1, the start of a character, and U+FFFD itself. Each has three bytes.
const ENDINGS: [&[u8]; 4] = [b"\xe8--", b"--\xe9", b"\xf0\x9f\x8c", b"\xef\xbf\xbd"];

fn field(number: u32, content: impl AsRef<[u8]>) -> Vec<u8> {
    let mut out = Vec::new();
    encoding::bytes::encode(number, &content.as_ref().to_vec(), &mut out);
    out
}

/// Puts `ending` in place of each `???`.
fn with_ending(body: &[u8], ending: &[u8]) -> Vec<u8> {
    let mut body = body.to_vec();
    while let Some(at) = body.windows(3).position(|bytes| bytes == b"???") {
        body[at..at + 3].copy_from_slice(ending);
    }
    body
}

/// One line, by each protocol. `texts` are its own, a metadata value and a label's.
fn requests(nanos: u64, [line, value, pod]: [&str; 3]) -> Vec<(&'static str, bool, Vec<u8>)> {
    let mut time = Vec::new();
    encoding::uint64::encode(1, &(nanos / 1_000_000_000), &mut time);
    encoding::uint64::encode(2, &(nanos % 1_000_000_000), &mut time);
    let pair = [field(1, "user"), field(2, value)].concat();
    let entry = [field(1, time), field(2, line), field(3, pair)].concat();
    let labels = format!(r#"{{k8s_pod_name="{pod}", service_name="shop"}}"#);
    let loki = field(1, [field(1, labels), field(2, entry)].concat());

    let stream = json!({"k8s_pod_name": pod, "service_name": "shop"});
    let values = json!([[nanos.to_string(), line, {"user": value}]]);
    let loki_json = json!({"streams": [{"stream": stream, "values": values}]});

    let text = |key, value| json!({"key": key, "value": {"stringValue": value}});
    let resource = json!({"attributes": [text("service.name", "shop"), text("k8s.pod.name", pod)]});
    let otlp = |records: Value| json!({"resourceLogs": [{"resource": resource, "scopeLogs": [{"logRecords": records}]}]});
    let record = json!({
        "timeUnixNano": nanos.to_string(), "body": {"stringValue": line}, "attributes": [text("user", value)],
    });
    let message: ExportLogsServiceRequest = serde_json::from_value(otlp(json!([record]))).unwrap();
    let bad = json!({"body": {"stringValue": "caf???"}, "flags": "none"});
    vec![
        (LOKI, true, loki_json.to_string().into()),
        (OTLP, true, otlp(json!([record])).to_string().into()),
        (OTLP, true, otlp(json!([bad, record])).to_string().into()),
        (OTLP, false, message.encode_to_vec()),
        (LOKI, false, loki),
    ]
}

#[test]
fn lines_that_differ_only_in_bytes_that_are_not_utf_8_all_count_and_their_resends_do_not() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let send = |(path, is_json, body): &(&str, bool, Vec<u8>), ending: &[u8]| {
        let mut body = with_ending(body, ending);
        if *path == LOKI && !is_json {
            body = snap::raw::Encoder::new().compress_vec(&body).unwrap();
        }
        let kind = if *is_json { "application/json" } else { "application/x-protobuf" };
        let request = HTTP.post(format!("{url}/{path}")).header("content-type", kind);
        assert!(deliver(request.body(body)).0 < 300);
    };
    let count = |nanos: u64| {
        let start = nanos.to_string();
        let end = (nanos + 1).to_string();
        let params = [("query", r#"{service_name="shop"}"#), ("start", &start), ("end", &end)];
        let reply = get_json(url, "/loki/api/v1/query_range", &params);
        assert!(reply.to_string().contains("\"caf\u{fffd}\""), "{reply}");
        let streams = reply["data"]["result"].as_array().unwrap().iter();
        streams.map(|stream| stream["values"].as_array().unwrap().len()).sum::<usize>()
    };
    let start = (now_millis() as u64 - 1000) * 1_000_000 + 1;
    let cases = [["caf???", "a", "b"], ["a", "caf???", "b"], ["a", "b", "caf???"]];
    std::thread::scope(|scope| {
        for (case, protocol) in (0..3).flat_map(|case| (0..5).map(move |protocol| (case, protocol)))
        {
            scope.spawn(move || {
                let nanos = start + (5 * case + protocol) as u64;
                let all = requests(nanos, cases[case]);
                // Loki's protobuf hashes a stream's labels as they are written, together.
                let other = if case < 2 { (protocol + 1) % all.len() } else { protocol };
                for ending in ENDINGS.into_iter().chain([&b"\xe9--"[..], b"--\xe8"]) {
                    send(&all[protocol], ending);
                    send(&all[other], ending);
                }
                assert_eq!(count(nanos), 6, "{:?} by protocol {protocol}", cases[case]);
            });
        }
    });
}

fn expect_import_to_name_merged_lines(observed: [&str; 2]) {
    let old = Cluster::start(1, &[]);
    let new = Cluster::start(1, &[]);
    let second = past_second() / 1000;
    for (ending, observed) in [0xe8, 0xe9].into_iter().zip(observed) {
        let metadata = json!({"log_offset": "7", "observed_timestamp": observed});
        let values = json!([[format!("{second}000000000"), "caf???", metadata]]);
        let body = json!({"streams": [{"stream": {"service_name": "shop"}, "values": values}]});
        let request = HTTP.post(format!("{}/{LOKI}", old.url(0)));
        let body = with_ending(body.to_string().as_bytes(), &[ending, b'-', b'-']);
        assert!(deliver(request.header("content-type", "application/json").body(body)).0 < 300);
    }
    for _ in 0..2 {
        let times = [second * 1000, second * 1000 + 5000];
        let errors = try_import(old.url(0), new.url(0), "logs", times, &[]).unwrap_err();
        assert!(errors.contains("lacks 1 of the lines \"caf"), "{errors}");
    }
}

#[test]
fn an_import_fails_by_name_if_it_cannot_keep_such_lines_apart() {
    expect_import_to_name_merged_lines(["1", "1"]);
}

#[test]
fn even_if_they_were_observed_at_different_times() {
    expect_import_to_name_merged_lines(["1", "2"]);
}
