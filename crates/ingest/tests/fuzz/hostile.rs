//! Bodies within the size limit that are built to cost the most memory or time.

use std::time::Duration;

use axum::http::StatusCode;
use treering_core::Signal::{Logs, Metrics, Traces};

use crate::{
    bodies::{bytes, fixed64, message, pair, varint},
    harness::{
        Endpoint::{self, *},
        Gateway, MAX_REQUEST_BYTES, compress,
    },
};

/// With room that vectors have reserved but not touched.
const MAX_PEAK_BYTES: usize = 24 * MAX_REQUEST_BYTES;
/// Many times what linear work takes in a debug build, and a fraction of what quadratic work does.
const MAX_CPU: Duration = Duration::from_secs(2);
const WHOLE: usize = MAX_REQUEST_BYTES - 1000;
const HALF: usize = WHOLE / 2;

fn fill(size: usize, item: impl AsRef<[u8]>) -> Vec<u8> {
    item.as_ref().repeat(size / item.as_ref().len())
}

/// Items that differ, each of at most `item_bytes`.
fn distinct(size: usize, item_bytes: usize, item: impl Fn(String) -> Vec<u8>) -> Vec<u8> {
    (0..size / item_bytes).flat_map(|number| item(format!("{number:05x}"))).collect()
}

/// Wraps `content` in each field in turn, the outermost first.
fn inside(fields: &[u32], content: &[Vec<u8>]) -> Vec<u8> {
    fields.iter().rev().fold(content.concat(), |inner, &field| bytes(field, inner))
}

fn json_list(before: &str, item: &str, after: &str) -> Vec<u8> {
    [before.into(), fill(WHOLE, format!("{item},")), item.into(), after.into()].concat()
}

fn remote_write() -> Vec<(&'static str, Endpoint, Vec<u8>)> {
    let name = pair(1, "__name__", "a");
    let sample = bytes(2, varint(2, 1));
    let series = |points: Vec<u8>| message(1, &[name.clone(), points]);
    let symbols = [bytes(4, "__name__"), bytes(4, "a"), bytes(4, fill(HALF, "é"))].concat();
    let long = |series: &[Vec<u8>]| [symbols.clone(), fill(HALF, message(5, series))].concat();
    let help = |kind| message(5, &[varint(1, kind), varint(3, 2)]);
    let wide = |buckets| {
        let span = message(11, &[varint(2, buckets as u64)]);
        message(4, &[varint(15, 1), span, bytes(12, vec![0; buckets])])
    };
    vec![
        ("samples", RemoteWrite1, series(fill(WHOLE, &sample))),
        ("histograms", RemoteWrite1, series(fill(WHOLE, bytes(4, varint(15, 1))))),
        ("exemplars", RemoteWrite1, series(fill(WHOLE, bytes(3, varint(3, 1))))),
        ("buckets", RemoteWrite1, series(inside(&[4, 12], &[vec![0; WHOLE]]))),
        ("valid buckets", RemoteWrite1, series(fill(WHOLE, wide(100_000)))),
        ("spans", RemoteWrite1, series(bytes(4, fill(WHOLE, bytes(11, ""))))),
        ("labels", RemoteWrite1, series(fill(WHOLE, bytes(1, bytes(1, "a"))))),
        ("metadata", RemoteWrite1, distinct(WHOLE, 9, |name| bytes(3, bytes(2, name)))),
        ("symbols", RemoteWrite2, fill(WHOLE, bytes(4, ""))),
        ("a long value", RemoteWrite2, long(&[bytes(1, [0, 2]), sample])),
        ("a long name twice", RemoteWrite2, long(&[bytes(1, [2, 1, 2, 1])])),
        ("a long name and a bad reference", RemoteWrite2, long(&[bytes(1, [2, 1, 9])])),
        ("a long help", RemoteWrite2, long(&[bytes(1, [0, 1]), help(1), help(2)])),
        ("a long exemplar", RemoteWrite2, long(&[bytes(1, [0, 1]), bytes(4, bytes(1, [1, 2]))])),
        (
            "long names in one series",
            RemoteWrite2,
            [symbols, inside(&[5, 1], &[vec![2; HALF]])].concat(),
        ),
    ]
}

fn loki() -> Vec<(&'static str, Endpoint, Vec<u8>)> {
    let entry = inside(&[2, 1], &[varint(1, 1)]);
    let stream = |labels: &[u8], entries| message(1, &[bytes(1, labels), entries]);
    let level = [b"{level=\"", &fill(30_000, "x")[..], b"\"}"].concat();
    let values = r#"{"streams":[{"stream":{"a":"b"},"values":["#;
    vec![
        ("entries", Loki, stream(b"{a=\"b\"}", fill(WHOLE, &entry))),
        ("a long level", Loki, stream(&level, fill(HALF, &entry))),
        ("metadata", Loki, stream(b"{a=\"b\"}", bytes(2, fill(WHOLE, bytes(3, ""))))),
        ("entries", LokiJson, json_list(values, r#"[1,""]"#, "]}]}")),
        ("metadata", LokiJson, json_list(values, r#"[1,"",{"a":1}]"#, "]}]}")),
        (
            "streams",
            LokiJson,
            json_list(r#"{"streams":["#, r#"{"stream":{"a":1},"values":[]}"#, "]}"),
        ),
        ("nesting", LokiJson, [br#"{"x":"#.into(), fill(WHOLE, "[")].concat()),
    ]
}

fn otlp() -> Vec<(&'static str, Endpoint, Vec<u8>)> {
    let resource = |attributes, scope| message(1, &[bytes(1, attributes), bytes(2, scope)]);
    let records = fill(HALF, bytes(2, fixed64(1, 1)));
    let scopes = fill(HALF, bytes(2, ""));
    let empty_attributes = fill(HALF, pair(1, "a", ""));
    let long_service = pair(1, "service.name", bytes(1, fill(HALF, "a")));
    let long_attribute = pair(1, "a", bytes(1, fill(HALF, "a")));
    let body = |value| inside(&[1, 2, 2], &[fixed64(1, 1), bytes(5, value)]);
    let deep = (0..20_000).fold(Vec::new(), |inner, _| inside(&[5, 1], &[inner]));
    let metric = |shape, points| message(2, &[bytes(1, "a"), bytes(shape, points)]);
    let histogram = |fields: &[Vec<u8>]| {
        inside(&[1, 2], &[metric(9, message(1, &[fixed64(3, 1 << 40), fields.concat()]))])
    };
    let exponential = |counts| {
        let point = message(1, &[fixed64(3, 1 << 40), inside(&[8, 2], &[counts])]);
        inside(&[1, 2], &[metric(10, point)])
    };
    let buckets = [6, 7].map(|field| bytes(field, vec![0; HALF / 16 * 8])).concat();
    let exemplars = fill(HALF, bytes(8, fixed64(3, 1f64.to_bits())));
    let span = message(2, &[bytes(1, [1; 16]), bytes(2, [1; 8]), fixed64(7, 1)]);
    let big_span = |fields| inside(&[1, 2, 2], &[span[2..].to_vec(), fields]);
    let json = r#"{"resourceLogs":[{"scopeLogs":[{"logRecords":["#;
    let attributes = format!(r#"{json}{{"timeUnixNano":"1","attributes":["#);
    let nested =
        [format!(r#"{json}{{"body":"#).into(), fill(WHOLE, r#"{"arrayValue":{"values":["#)];
    vec![
        (
            "shared empty attributes",
            Otlp(Logs),
            resource(empty_attributes.clone(), records.clone()),
        ),
        ("a shared long attribute", Otlp(Logs), resource(long_attribute.clone(), records)),
        ("a list", Otlp(Logs), body(bytes(5, fill(WHOLE, bytes(1, ""))))),
        ("maps", Otlp(Logs), body(bytes(5, fill(WHOLE, inside(&[1, 6, 1], &[]))))),
        ("nesting", Otlp(Logs), body(deep.clone())),
        (
            "a long prefix",
            Otlp(Logs),
            inside(&[1, 2, 2], &[pair(6, &"a".repeat(500), bytes(6, fill(WHOLE, bytes(1, ""))))]),
        ),
        ("a long job", Otlp(Metrics), resource(long_service, metric(5, fill(HALF, bytes(1, ""))))),
        ("buckets and exemplars", Otlp(Metrics), histogram(&[buckets, exemplars])),
        ("exponential buckets", Otlp(Metrics), exponential(fill(WHOLE, [1, 0]))),
        (
            "quantiles",
            Otlp(Metrics),
            inside(&[1, 2], &[metric(11, bytes(1, fill(WHOLE, bytes(6, ""))))]),
        ),
        (
            "instruments",
            Otlp(Metrics),
            inside(
                &[1, 2],
                &[distinct(WHOLE, 11, |unit| message(2, &[bytes(3, unit), bytes(5, "")]))],
            ),
        ),
        (
            "a name of many words",
            Otlp(Metrics),
            inside(&[1, 2, 2], &[bytes(1, fill(WHOLE, "a.")), bytes(5, "")]),
        ),
        ("attributes", Otlp(Metrics), histogram(&[fill(WHOLE, bytes(9, ""))])),
        ("resource attributes", Otlp(Metrics), resource(fill(WHOLE, bytes(1, "")), Vec::new())),
        ("attributes", Otlp(Logs), inside(&[1, 2, 2], &[fill(WHOLE, bytes(6, ""))])),
        ("a map", Otlp(Logs), body(bytes(6, fill(WHOLE, bytes(1, ""))))),
        ("control characters", Otlp(Logs), body(inside(&[5, 1, 1], &[vec![1; WHOLE]]))),
        (
            "huge numbers",
            Otlp(Logs),
            inside(&[1, 2, 2], &[fill(WHOLE, pair(6, "", fixed64(4, 1)))]),
        ),
        (
            "resources",
            Otlp(Traces),
            distinct(WHOLE, 13, |key| inside(&[1, 1, 1, 1], &[key.into()])),
        ),
        (
            "layouts",
            Otlp(Traces),
            inside(
                &[1, 2],
                &[distinct(WHOLE, 52, |key| {
                    message(2, &[span[2..].to_vec(), bytes(9, bytes(1, key))])
                })],
            ),
        ),
        ("attributes", Otlp(Traces), big_span(fill(WHOLE, bytes(9, "")))),
        ("spans", Otlp(Traces), resource(Vec::new(), fill(WHOLE, &span))),
        ("exemplars", Otlp(Metrics), histogram(&[fill(WHOLE, bytes(8, ""))])),
        (
            "points",
            Otlp(Metrics),
            inside(&[1, 2], &[metric(9, fill(WHOLE, bytes(1, fixed64(3, 1 << 40))))]),
        ),
        (
            "a long name",
            Otlp(Metrics),
            inside(&[1, 2, 2], &[bytes(1, fill(HALF, "a")), bytes(5, fill(HALF, bytes(1, "")))]),
        ),
        ("scopes", Otlp(Traces), message(1, &[bytes(1, &long_attribute), scopes])),
        (
            "a shared long attribute",
            Otlp(Traces),
            resource(long_attribute.clone(), fill(HALF, &span)),
        ),
        (
            "a long attribute shared by scopes",
            Otlp(Traces),
            message(1, &[bytes(1, long_attribute), fill(HALF, bytes(2, &span))]),
        ),
        ("events", Otlp(Traces), big_span(fill(WHOLE, bytes(11, "")))),
        ("nesting", Otlp(Traces), big_span(pair(9, "a", deep))),
        ("records", OtlpJson(Logs), json_list(json, r#"{"body":{}}"#, "]}]}]}")),
        (
            "attributes",
            OtlpJson(Logs),
            json_list(&attributes, r#"{"key":"a","value":{"intValue":1}}"#, "]}]}]}]}"),
        ),
        ("nesting", OtlpJson(Logs), nested.concat()),
    ]
}

#[test]
fn no_body_takes_memory_or_time_out_of_proportion() {
    let gateway = Gateway::new();
    let mut excessive = Vec::new();
    for (name, endpoint, body) in [remote_write, loki, otlp].into_iter().flat_map(|cases| cases()) {
        assert!(body.len() <= MAX_REQUEST_BYTES, "{endpoint:?}, {name}");
        let encoding = endpoint.encodings()[0];
        let reply = gateway.post(endpoint, encoding, compress(encoding, &body));
        let times = reply.peak_bytes / MAX_REQUEST_BYTES;
        let cpu = reply.cpu;
        let status = reply.status;
        println!("{endpoint:?}, {name}: {times}x, {cpu:.0?}, {status} {:.80?}", reply.text);
        if reply.peak_bytes > MAX_PEAK_BYTES || cpu > MAX_CPU || status.is_server_error() {
            excessive.push((endpoint, name));
        }
    }
    assert_eq!(excessive, []);
}

#[test]
fn no_body_takes_much_more_memory_than_it_was_granted() {
    const BUDGET_BYTES: usize = 2 * MAX_REQUEST_BYTES;
    /// Three budgets for a request that is alone, and what each thread may use without asking.
    const MAX_BYTES: usize = 3 * BUDGET_BYTES + (6 << 20);
    let gateway = Gateway::with_memory(BUDGET_BYTES);
    let mut excessive = Vec::new();
    for (name, endpoint, body) in [remote_write, loki, otlp].into_iter().flat_map(|cases| cases()) {
        let reply = gateway.post(
            endpoint,
            "gzip",
            compress(
                "gzip",
                &match endpoint {
                    Loki => compress("snappy", &body),
                    _ => body,
                },
            ),
        );
        println!("{endpoint:?}, {name}: {} MiB, {}", reply.peak_bytes >> 20, reply.status);
        if reply.peak_bytes > MAX_BYTES || reply.status.is_server_error() {
            excessive.push((endpoint, name, reply.peak_bytes >> 20, reply.status));
        }
    }
    assert_eq!(excessive, []);
}

#[test]
fn a_loki_push_pays_for_the_items_of_its_lists_and_not_for_the_commas_of_its_lines() {
    let gateway = Gateway::with_memory(2 * MAX_REQUEST_BYTES);
    let values = r#"{"streams":[{"stream":{"a":"b"},"values":["#;
    let line = format!(r#"["1","\"{}"]"#, "1,".repeat(500));
    for (before, item, after, status) in [
        (values, "0", "]}]}", 413),
        (r#"{"streams":["#, "null", "]}", 413),
        (values, &line, "]}]}", 204),
    ] {
        let items = fill(WHOLE * 3 / 4, format!("{item},"));
        let items = if status == 204 { &items[..(item.len() + 1) * 1000] } else { &items };
        let body = [before.as_bytes(), items, item.as_bytes(), after.as_bytes()].concat();
        let reply = gateway.post(LokiJson, "", body);
        assert!(reply.peak_bytes <= 6 * MAX_REQUEST_BYTES, "{item:.9}: {}", reply.peak_bytes);
        assert_eq!(reply.status, status, "{item:.9}: {}", reply.text);
    }
}

#[test]
fn parts_that_never_fit_the_writers_get_413_unless_small_requests_are_refused_too() {
    let spans = |count: u8| {
        let span = |id| message(2, &[bytes(1, [id; 16]), bytes(2, [1; 8]), fixed64(7, 1)]);
        let resource = pair(1, "a", bytes(1, fill(HALF / 8, "a")));
        message(1, &[bytes(1, resource), bytes(2, Vec::from_iter((1..=count).flat_map(span)))])
    };
    for (is_overloaded, last) in [(false, 413), (true, 503)] {
        let gateway = Gateway::with_memory(8 * MAX_REQUEST_BYTES);
        let post = |count| gateway.post(Otlp(Traces), "", spans(count)).status;
        gateway.fill_writers();
        for _ in 0..10 {
            assert!(post(200) == 503 && (!is_overloaded || post(1) == 503));
            gateway.wait(Duration::from_secs(60));
        }
        assert_eq!([post(200), post(1)], [last, 503]);
    }
}

#[test]
fn a_body_that_inflates_past_the_limit_is_refused_without_being_held() {
    let gateway = Gateway::new();
    let zeros = vec![0; 16 * MAX_REQUEST_BYTES];
    for encoding in ["", "snappy", "gzip", "zstd"] {
        let reply = gateway.post(Otlp(Logs), encoding, compress(encoding, &zeros));
        assert_eq!(reply.status, StatusCode::PAYLOAD_TOO_LARGE, "{encoding}: {}", reply.text);
        assert!(reply.peak_bytes < 3 * MAX_REQUEST_BYTES, "{encoding}: {}", reply.peak_bytes);
    }
}
