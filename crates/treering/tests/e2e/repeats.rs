//! What the sender of a line that may be a repeat is told, and how it makes its counts exact.

use reqwest::blocking::Client;
use serde_json::{Value, json};

use crate::{
    deletion_requests::{load_limits, shop},
    erasure::Team,
    harness::{Cluster, HTTP, get_json, now_millis, only_value, treering},
    senders::{deliver, loki_push, nanos},
};

#[test]
fn a_fine_clocks_line_on_a_whole_second_counts_once_through_gateways_that_never_saw_its_stream() {
    let cluster = Cluster::start(3, &[]);
    let second = now_millis() / 1000 * 1000 - 5000;
    let stream = |app: &str, millis, text: &str| json!({"stream": {"app": app}, "values": [[nanos(millis), text]]});
    let finer = stream("fine", second - 1, "before");
    assert_eq!(deliver(loki_push(cluster.url(0), json!([finer]))).0, 204);
    for node in [1, 2] {
        let company = stream("other", second + node as i64, "x");
        let lines = vec![stream("fine", second, "x"), stream("coarse", second, "x"), company];
        assert_eq!(deliver(loki_push(cluster.url(node), lines.into())).0, 204);
    }
    let count = |app: &str| {
        let query = format!(r#"sum(count_over_time({{app="{app}"}} |= "x" [5m]))"#);
        let reply = get_json(cluster.url(0), "/loki/api/v1/query", &[("query", &query)]);
        only_value(&reply["data"]["result"])
    };
    assert_eq!(["fine", "coarse"].map(count), [1.0, 2.0]);
}

#[test]
fn a_twin_at_a_batchs_edge_is_named_in_the_reply_or_counts_if_requests_have_keys() {
    let cluster = Cluster::start(2, &[]);
    let start = now_millis() / 1000 * 1000 - 5000;
    let push = |client: &Client, node, app: &str, lines: [(i64, &str); 2], key: &str| {
        let values = lines.map(|(millis, text)| json!([nanos(start + millis), text]));
        let request = client.post(format!("{}/loki/api/v1/push", cluster.url(node)));
        let body = json!({"streams": [{"stream": {"app": app}, "values": values}]});
        deliver(request.header("Idempotency-Key", key).json(&body))
    };
    let count = |app: &str| {
        let query = format!(r#"sum(count_over_time({{app="{app}"}}[5m]))"#);
        let reply = get_json(cluster.url(1), "/loki/api/v1/query", &[("query", &query)]);
        only_value(&reply["data"]["result"])
    };
    let first = [(1, "began"), (2, "retrying")];
    let second = [(2, "retrying"), (3, "ended")];
    let agent = Client::new();

    for (app, next, node) in [("stays", &agent, 0), ("restarts", &Client::new(), 1)] {
        assert_eq!(push(&agent, 0, app, first, "").0, 204);
        let reply = push(next, node, app, second, "");
        assert_eq!(reply.0, 200, "{}", reply.1);
        let named = r#"1 refused as a repeat, the rest stored: the line "retrying""#;
        assert!(reply.1.starts_with(named) && reply.1.contains("Idempotency-Key"), "{}", reply.1);
        assert_eq!(count(app), 3.0);
    }

    assert_eq!(push(&agent, 0, "resends", first, "").0, 204);
    let tail = json!({"streams": [{"stream": {"app": "resends"}, "values": [[nanos(start + 2), "retrying"]]}]});
    let resend = Client::new().post(format!("{}/loki/api/v1/push", cluster.url(0))).json(&tail);
    let (status, text) = deliver(resend);
    assert_eq!((status, count("resends")), (200, 2.0));
    assert!(text.starts_with("1 refused as a repeat"), "{text}");

    for (node, lines, key) in
        [(0, first, "1"), (0, second, "2"), (1, second, "2"), (1, second, "3")]
    {
        assert_eq!(push(&agent, node, "keyed", lines, key).0, 204);
    }
    assert_eq!(count("keyed"), 6.0);

    let report = treering(&["tenants", "--url", cluster.url(0)]);
    assert!(report.contains("records of logs refused as repeat"), "{report}");
    let log = std::fs::read_to_string(cluster.dir.path().join("node-0.log")).unwrap();
    assert!(log.lines().any(|line| line.contains("WARN") && line.contains("repeat")), "{log}");
}

#[test]
fn a_tenant_that_rejects_unidentified_lines_counts_each_line_exactly_or_refuses_it() {
    let cluster = Cluster::start(2, &[]);
    let strict = shop(&cluster);
    let lenient = Team { name: "other", ..shop(&cluster) };
    assert_eq!(load_limits(&strict, "overrides: {shop: {reject_unidentified_lines: true}}").0, 204);
    let second = nanos(now_millis() / 1000 * 1000 - 5000);
    let push = |team: &Team<'_>, metadata: &[Value], key: &str| {
        let values = Vec::from_iter(metadata.iter().map(|each| json!([second, "GET /", each])));
        let request = loki_push(team.url, json!([{"stream": {"app": "web"}, "values": values}]));
        team.send(request.header("Idempotency-Key", key))
    };
    let count = |team: &Team<'_>| {
        let query = r#"sum(count_over_time({app="web"}[5m]))"#;
        only_value(&team.get("/loki/api/v1/query", &[("query", query)])["data"]["result"])
    };

    // A bare offset may be that of a page, and an empty position tells no two lines apart.
    let mixed =
        [json!({}), json!({"offset": "7"}), json!({"log.offset": ""}), json!({"log.offset": "7"})];
    for _ in 0..2 {
        let (status, text) = push(&strict, &mixed, "");
        assert_eq!(status, 400, "{text}");
        assert!(text.starts_with("3 refused, the rest stored; 3 unidentified: "), "{text}");
        assert!(text.contains("Idempotency-Key"), "{text}");
        assert_eq!(count(&strict), 1.0);
    }
    for key in ["1", "2", "2"] {
        assert_eq!(push(&strict, &[json!({})], key).0, 204);
    }
    assert_eq!(count(&strict), 3.0);

    let record = json!({"timeUnixNano": second, "body": {"stringValue": "GET /"}});
    let export = json!({"resourceLogs": [{"scopeLogs": [{"logRecords": [record]}]}]});
    let (_, text) = strict.send(HTTP.post(format!("{}/v1/logs", strict.url)).json(&export));
    assert!(
        text.contains(r#""rejectedLogRecords":"1""#) && text.contains("unidentified"),
        "{text}"
    );

    assert_eq!(push(&lenient, &mixed, "").0, 204);
    assert_eq!(count(&lenient), 4.0);
    assert_eq!(load_limits(&strict, "").0, 204);
    assert_eq!(push(&strict, &[json!({})], "").0, 204);
}

#[test]
fn lines_that_differ_in_an_empty_attribute_its_origin_or_an_added_service_name_all_count() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let time = (now_millis() * 1_000_000 - 1).to_string();
    let push = |stream, metadata| {
        loki_push(url, json!([{"stream": stream, "values": [[time, "x", metadata]]}]))
    };
    let export = |place: usize| {
        let mut lists = [json!([]), json!([]), json!([])];
        lists[place] = json!([{"key": "zone", "value": {"stringValue": "b"}}]);
        let [resource, scope, mut record] =
            lists.map(|attributes| json!({"attributes": attributes}));
        record["timeUnixNano"] = json!(time);
        let logs =
            json!({"resource": resource, "scopeLogs": [{"scope": scope, "logRecords": [record]}]});
        HTTP.post(format!("{url}/v1/logs")).json(&json!({"resourceLogs": [logs]}))
    };
    for _ in 0..2 {
        let pushes = [
            push(json!({"app": "a"}), json!({})),
            push(json!({"app": "a"}), json!({"user": ""})),
            push(json!({"app": "a", "user": ""}), json!({})),
            push(json!({"app": "a", "service_name": "a"}), json!({})),
        ];
        for request in pushes.into_iter().chain((0..3).map(export)) {
            assert!(deliver(request).0 < 300);
        }
    }
    let query = r#"sum(count_over_time({service_name=~".+"}[5m]))"#;
    let reply = get_json(url, "/loki/api/v1/query", &[("query", query)]);
    assert_eq!(only_value(&reply["data"]["result"]), 7.0);
}
