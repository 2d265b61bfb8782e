//! An import adds nothing that its target has, from an earlier import or from the senders.

use std::ops::Range;

use serde_json::json;

use crate::{
    harness::{Cluster, HTTP, get_json, now_millis, only_value, promql, treering},
    senders::{deliver, loki_push, nanos, otlp_spans, span},
};

fn import(old: &Cluster, new: &Cluster, signal: &str, times: [i64; 2]) {
    let [start, end] = times.map(|millis| (millis / 1000).to_string());
    let (from, to) = (old.url(0), new.url(0));
    treering(&["import", from, "--signal", signal, "--start", &start, "--end", &end, "--url", to]);
}

#[test]
fn lines_count_once_however_imports_overlap_each_other_and_the_time_of_sending_to_both() {
    let (old, new) = (Cluster::start(1, &[]), Cluster::start(1, &[]));
    let start = (now_millis() / 3_600_000 - 2) * 3_600_000;
    for (app, tick) in [("coarse", 1000), ("fine", 999)] {
        let push = |cluster: &Cluster, lines: Range<i64>, metadata| {
            let line =
                |at| json!([nanos(start + at / 10 * tick), format!("GET /{}", at / 2), metadata]);
            let streams =
                json!([{"stream": {"app": app}, "values": Vec::from_iter(lines.map(line))}]);
            assert_eq!(deliver(loki_push(cluster.url(0), streams)).0, 204);
        };
        // Another store may detect another level.
        push(&old, 0..6000, json!({"user.id": "7", "detected_level": "info"}));
        push(&new, 5001..6000, json!({"user.id": "7"}));
    }
    for seconds in [[100, 333], [0, 700], [1, 600]] {
        import(&old, &new, "logs", seconds.map(|own| start + own * 1000));
    }
    for app in ["coarse", "fine"] {
        assert_eq!(count_lines(&new, app), 6000.0, "{app}");
    }
}

#[test]
fn a_span_that_was_sent_to_both_counts_once_although_the_source_has_changed_it() {
    let (old, new) = (Cluster::start(1, &[]), Cluster::start(1, &[]));
    let start = now_millis() - 60_000;
    let (sent, mut earlier) = (span("shop", 1, start), span("shop", 1, start - 1000));
    earlier["scopeSpans"][0]["spans"][0]["spanId"] = json!("00000000000000bb");
    let with = |query: &str| {
        let mut own = sent.clone();
        own["scopeSpans"][0]["spans"][0]["attributes"] =
            json!([{"key": "query", "value": {"stringValue": query}}]);
        own
    };
    assert_eq!(deliver(otlp_spans(old.url(0), vec![earlier, with("select")])).0, 200);
    assert_eq!(deliver(otlp_spans(new.url(0), vec![with("select 1")])).0, 200);
    import(&old, &new, "traces", [start - 5000, start + 5000]);
    let trace = get_json(new.url(0), "/api/traces/1", &[]).to_string();
    assert_eq!(trace.matches("\"spanId\"").count(), 2, "{trace}");
}

/// Sends the deltas of one millisecond, each with its nanoseconds and its value.
fn send_deltas(cluster: &Cluster, millis: i64, deltas: &[(i64, i64)]) {
    let point = |&(at, value)| json!({"timeUnixNano": i64::saturating_add(millis * 1_000_000, at), "asInt": value});
    let points = Vec::from_iter(deltas.iter().map(point));
    let metric = json!({"name": "d", "sum": {"aggregationTemporality": 1, "dataPoints": points}});
    let body = json!({"resourceMetrics": [{"scopeMetrics": [{"metrics": [metric]}]}]});
    let request = HTTP.post(format!("{}/v1/metrics", cluster.url(0))).json(&body);
    assert_eq!(deliver(request), (200, "{}".into()));
}

fn sum_after_import(old: &Cluster, new: &Cluster, last: i64) -> f64 {
    import(old, new, "metrics", [last - 5000, last + 5000]);
    only_value(&promql(new.url(0), "sum_over_time(d[1m])", last))
}

#[test]
fn deltas_that_two_clusters_gave_other_milliseconds_count_once() {
    let (old, new) = (Cluster::start(1, &[]), Cluster::start(1, &[]));
    let start = now_millis() - 60_000;
    send_deltas(&old, start - 500, &[(6, 6)]);
    send_deltas(&old, start, &[(5, 5), (6, 6)]);
    send_deltas(&new, start, &[(6, 6), (5, 5)]);
    assert_eq!(sum_after_import(&old, &new, start), 17.0);
    assert_eq!(sum_after_import(&old, &new, start), 17.0);
}

#[test]
fn equal_deltas_that_were_split_between_two_clusters_all_count() {
    let (old, new) = (Cluster::start(1, &[]), Cluster::start(1, &[]));
    let start = now_millis() - 60_000;
    for (cluster, back) in [(&old, 900), (&new, 400), (&new, 5), (&old, 0)] {
        send_deltas(cluster, start - back, &[(7, 1)]);
    }
    assert_eq!(sum_after_import(&old, &new, start), 4.0);
}

#[test]
#[should_panic = "equal deltas that were moved count twice"]
fn known_issue_equal_deltas_that_two_clusters_gave_other_milliseconds_count_once() {
    let (old, new) = (Cluster::start(1, &[]), Cluster::start(1, &[]));
    let start = now_millis() - 60_000;
    for millis in (0..10).map(|pair| start - pair * 100) {
        send_deltas(&old, millis, &[(5, 1), (6, 1)]);
        send_deltas(&new, millis, &[(6, 1), (5, 1)]);
    }
    let sum = sum_after_import(&old, &new, start);
    assert_eq!(sum, 20.0, "equal deltas that were moved count twice");
}

fn count_lines(cluster: &Cluster, app: &str) -> f64 {
    let query = format!(r#"sum(count_over_time({{app="{app}"}}[4h]))"#);
    let reply = get_json(cluster.url(0), "/loki/api/v1/query", &[("query", &query)]);
    only_value(&reply["data"]["result"])
}

#[test]
fn twins_of_which_the_target_has_some_are_made_up_to_their_number() {
    let (old, new) = (Cluster::start(1, &[]), Cluster::start(1, &[]));
    let start = now_millis() / 1000 * 1000 - 60_000;
    let mut total = 0;
    for more in [1, 1, 1, 2] {
        total += more;
        let stream = |app, millis| {
            let line = json!([nanos(start + millis), "refused"]);
            json!({"stream": {"app": app}, "values": vec![line; more]})
        };
        let streams = json!([stream("coarse", 0), stream("fine (c++)", 123)]);
        deliver(loki_push(old.url(0), streams).header("idempotency-key", total));
        for _ in 0..2 {
            import(&old, &new, "logs", [start - 1000, start + 1000]);
            for app in ["coarse", "fine (c++)"] {
                let counts = [&old, &new].map(|cluster| count_lines(cluster, app));
                assert_eq!(counts, [total as f64; 2], "{app}");
            }
        }
    }
}

#[test]
fn a_crowded_second_of_another_service_in_the_target_stops_no_import() {
    let (old, new) = (Cluster::start(1, &[]), Cluster::start(1, &[]));
    let start = now_millis() / 1000 * 1000 - 60_000;
    for (cluster, app, lines) in [(&old, "small", 2), (&new, "other", 120_000)] {
        let values = vec![json!([nanos(start), "GET /"]); lines];
        let streams = json!([{"stream": {"app": app}, "values": values}]);
        assert_eq!(deliver(loki_push(cluster.url(0), streams)).0, 204);
    }
    import(&old, &new, "logs", [start - 1000, start + 1000]);
    assert_eq!(count_lines(&new, "small"), 2.0);
}

#[test]
fn a_second_with_more_lines_than_a_reply_may_have_is_copied_stream_by_stream() {
    let (old, new) = (Cluster::start(1, &[]), Cluster::start(1, &[]));
    let start = now_millis() / 1000 * 1000 - 60_000;
    for stream in [json!({"app": "a"}), json!({"app": "a", "zone": "\"é\"\n"}), json!({"app": "b"})]
    {
        let values = (0..30_001).map(|at| json!([nanos(start + at / 30_000 * 1000), "GET /"]));
        let streams = json!([{"stream": stream, "values": Vec::from_iter(values)}]);
        assert_eq!(deliver(loki_push(old.url(0), streams)).0, 204);
    }
    import(&old, &new, "logs", [start, start + 5000]);
    let query = [("query", r#"sum(count_over_time({app=~".+"}[1h]))"#)];
    let reply = get_json(new.url(0), "/loki/api/v1/query", &query);
    assert_eq!(only_value(&reply["data"]["result"]), 90_003.0);
}
