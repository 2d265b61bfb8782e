//! An import adds nothing that its target has, from an earlier import or from the senders.

use std::{collections::HashMap, ops::Range};

use axum::{
    extract::Query,
    http::{StatusCode, request::Parts},
};
use serde_json::{Value, json};

use crate::{
    harness::{Cluster, HTTP, get_json, now_millis, only_value, stand_in},
    importing::{import, past_second},
    moving_out::transfer,
    senders::{deliver, loki_push, nanos, otlp_spans, span},
};

#[test]
fn lines_count_once_however_imports_overlap_each_other_and_the_time_of_sending_to_both() {
    let old = Cluster::start(1, &[]);
    let new = Cluster::start(1, &[]);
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
        import(&old, &new, "logs", seconds.map(|second| start + second * 1000));
    }
    for app in ["coarse", "fine"] {
        assert_eq!(count_lines(&new, app), 6000.0, "{app}");
    }
}

#[test]
fn a_span_that_was_sent_to_both_counts_once_although_the_source_has_changed_it() {
    let old = Cluster::start(1, &[]);
    let new = Cluster::start(1, &[]);
    let start = now_millis() - 60_000;
    let sent = span("shop", 1, start);
    let mut earlier = span("shop", 1, start - 1000);
    earlier["scopeSpans"][0]["spans"][0]["spanId"] = json!("00000000000000bb");
    let with = |query: &str| {
        let mut changed = sent.clone();
        changed["scopeSpans"][0]["spans"][0]["attributes"] =
            json!([{"key": "query", "value": {"stringValue": query}}]);
        changed
    };
    assert_eq!(deliver(otlp_spans(old.url(0), vec![earlier, with("select")])).0, 200);
    assert_eq!(deliver(otlp_spans(new.url(0), vec![with("select 1")])).0, 200);
    import(&old, &new, "traces", [start - 5000, start + 5000]);
    let trace = get_json(new.url(0), "/api/traces/1", &[]).to_string();
    assert_eq!(trace.matches("\"spanId\"").count(), 2, "{trace}");
}

fn count_lines(cluster: &Cluster, app: &str) -> f64 {
    let query = format!(r#"sum(count_over_time({{app="{app}"}}[4h]))"#);
    let reply = get_json(cluster.url(0), "/loki/api/v1/query", &[("query", &query)]);
    only_value(&reply["data"]["result"])
}

#[test]
fn twins_of_which_the_target_has_some_are_made_up_to_their_number() {
    let old = Cluster::start(1, &[]);
    let new = Cluster::start(1, &[]);
    let start = past_second();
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

/// The source has these twins, and the target those. Returns the lines of both after each import.
fn import_twins(in_source: &[Value], in_target: &[Value]) -> [[Value; 2]; 2] {
    let old = Cluster::start(1, &[]);
    let new = Cluster::start(1, &[]);
    let start = past_second();
    for (cluster, all) in [(&old, in_source), (&new, in_target)] {
        let values =
            Vec::from_iter(all.iter().map(|metadata| json!([nanos(start + 7), "x", metadata])));
        let streams = json!([{"stream": {"app": "a"}, "values": values}]);
        assert_eq!(deliver(loki_push(cluster.url(0), streams)).0, 204);
    }
    assert_eq!(count_lines(&old, "a"), in_source.len() as f64);
    [(); 2].map(|()| {
        import(&old, &new, "logs", [start, start + 1000]);
        [&old, &new].map(all_lines)
    })
}

#[test]
fn a_twin_with_a_bare_offset_is_not_taken_for_a_second_reading_of_the_one_that_is_held() {
    let twins = [json!({"offset": "1"}), json!({"offset": "1", "observed_timestamp": "5"})];
    for held in twins.chunks(1) {
        import_twins(&twins, held).iter().for_each(|[sent, stored]| assert_eq!(stored, sent));
    }
}

#[test]
fn of_twins_with_other_levels_the_one_that_is_lacking_is_copied() {
    let twins = [json!({"detected_level": "warn"}), json!({"detected_level": "info"})];
    for held in twins.chunks(1) {
        import_twins(&twins, held).iter().for_each(|[sent, stored]| assert_eq!(stored, sent));
    }
}

#[test]
fn a_crowded_second_of_another_service_in_the_target_stops_no_import() {
    let old = Cluster::start(1, &[]);
    let new = Cluster::start(1, &[]);
    let start = past_second();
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
    let old = Cluster::start(1, &[]);
    let new = Cluster::start(1, &[]);
    let start = past_second();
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

/// Passes GETs on to a node, but refuses a `limit` above Loki's default.
fn with_low_limit(cluster: &Cluster) -> (tokio::runtime::Runtime, String) {
    let url = cluster.url(0).to_owned();
    let pass = async move |Query(params): Query<HashMap<String, String>>, head: Parts| {
        if params.get("limit").is_some_and(|limit| limit.parse::<u32>().unwrap() > 5000) {
            return (StatusCode::BAD_REQUEST, "the limit is too high".into());
        }
        tokio::task::spawn_blocking(move || {
            let reply =
                HTTP.get(format!("{url}{}", head.uri)).headers(head.headers).send().unwrap();
            (reply.status(), reply.bytes().unwrap())
        })
        .await
        .unwrap()
    };
    stand_in(axum::Router::new().fallback(pass))
}

#[test]
fn one_stream_with_more_lines_at_an_instant_than_a_reply_may_have_is_copied_by_text() {
    let old = Cluster::start(1, &[]);
    let new = Cluster::start(1, &[]);
    let start = past_second();
    let line = |at| json!([nanos(start), format!("\"é\"\n`}}}} {}", at % 4000), {"a": "b"}]);
    let streams =
        json!([{"stream": {"app": "a"}, "values": Vec::from_iter((0..12_000).map(line))}]);
    assert_eq!(deliver(loki_push(old.url(0), streams)).0, 204);
    let (_serving, source) = with_low_limit(&old);
    transfer(&["import", &source], "logs", [start, start + 5000], new.url(0));
    let [sent, copied] = [&old, &new].map(all_lines);
    assert_eq!(copied[0]["values"].as_array().unwrap().len(), 12_000);
    assert!(sent == copied);
}

#[test]
fn a_second_with_more_traces_than_a_reply_may_have_is_imported_by_id() {
    let cluster = Cluster::start(1, &[]);
    let start = past_second();
    // Their last five digits are the same.
    let spans = (1..=5100).map(|trace| span("cart", trace << 20, start + 500)).collect();
    assert_eq!(deliver(otlp_spans(cluster.url(0), spans)).0, 200);
    let (_serving, source) = with_low_limit(&cluster);
    let new = Cluster::start(1, &[]);
    transfer(&["import", &source], "traces", [start, start + 1000], new.url(0));
    let folder = cluster.dir.path().join("out").display().to_string();
    let said = transfer(&["export", &folder], "traces", [start, start + 1000], new.url(0));
    assert!(said.contains(": 5100 rows"), "{said}");
}

fn all_lines(cluster: &Cluster) -> Value {
    let query = [("query", "{service_name=~`.+`}"), ("limit", "20000")];
    get_json(cluster.url(0), "/loki/api/v1/query_range", &query)["data"]["result"].take()
}

/// Each line is sent to the source, then imported, and only then sent to the target.
fn send_after_import(nanos_past_second: i64, late_by_otlp: bool) -> [Value; 2] {
    let old = Cluster::start(1, &[]);
    let new = Cluster::start(1, &[]);
    let start = past_second();
    let [first, second] =
        [start, start + 1000].map(|at| (at * 1_000_000 + nanos_past_second).to_string());
    let values = json!([
        [first, "an error"],
        [first, "levelled", {"detected_level": "fatal"}],
        [second, "clashing", {"app": "b", "service_name": "c"}],
    ]);
    let streams = [
        json!({"app": "a"}),
        json!({"app": "a", "service_name": "shop", "level": "WARN"}),
        json!({"detected_level": "debug"}),
    ];
    let streams = json!(streams.map(|stream| json!({"stream": stream, "values": values})));
    let pair = |key| json!([{"key": key, "value": {"intValue": 4}}]);
    let record =
        json!({"timeUnixNano": first, "body": {"intValue": 1}, "attributes": pair("log.offset")});
    let logs = json!({"resource": {"attributes": pair("host.id")}, "scopeLogs": [{"logRecords": [record]}]});
    let send = |url: &str, by_otlp| {
        deliver(loki_push(url, streams.clone()));
        if by_otlp {
            deliver(HTTP.post(format!("{url}/v1/logs")).json(&json!({"resourceLogs": [logs]})));
        }
    };
    send(old.url(0), true);
    import(&old, &new, "logs", [start, start + 5000]);
    assert_eq!(all_lines(&old).as_array().unwrap().len(), 10);
    assert_eq!(all_lines(&new), all_lines(&old));
    send(new.url(0), late_by_otlp);
    [&old, &new].map(all_lines)
}

#[test]
fn lines_count_once_if_their_sender_comes_after_the_import() {
    let [sent, stored] = send_after_import(7, false);
    assert_eq!(stored, sent);
}

#[test]
fn lines_of_whole_seconds_count_once_if_their_sender_comes_after_the_import() {
    let [sent, stored] = send_after_import(0, false);
    assert_eq!(stored, sent);
}

#[test]
fn lines_of_otlp_count_once_if_their_sender_comes_after_the_import() {
    let [sent, stored] = send_after_import(7, true);
    assert_eq!(stored, sent);
}

#[test]
fn a_stream_with_a_label_of_its_level_is_imported_again_and_again() {
    let old = Cluster::start(1, &[]);
    let new = Cluster::start(1, &[]);
    let start = past_second() / 600_000 * 600_000;
    for millis in [start, start + 1000, start + 2000] {
        let stream =
            json!({"stream": {"detected_level": "warn"}, "values": [[nanos(millis), "x"]]});
        assert_eq!(deliver(loki_push(old.url(0), json!([stream]))).0, 204);
        import(&old, &new, "logs", [start, start + 5000]);
    }
    assert_eq!(all_lines(&new), all_lines(&old));
}

#[test]
fn a_level_is_left_out_only_if_an_upgraded_target_would_add_it_too() {
    let shown = [("detected_level".to_owned(), "error".to_owned())].into();
    let sent = |line| treering_ingest::as_sent::metadata(&[].into(), line, &shown);
    assert!(sent("level=error").is_empty());
    assert_eq!(sent(r#"{"player":{"level":"info"},"level":"error"}"#), shown);
    // Only the rules of version 4 find no level here.
    assert_eq!(sent(r#"{"level":50,"msg":"error"}"#), shown);
}

#[test]
fn a_line_with_its_own_level_counts_once_if_its_sender_comes_after_the_import() {
    let old = Cluster::start(1, &[]);
    let new = Cluster::start(1, &[]);
    let start = past_second();
    let line =
        json!([(start * 1_000_000 + 7).to_string(), "level=error", {"detected_level": "error"}]);
    let streams = json!([{"stream": {"app": "a"}, "values": [line]}]);
    deliver(loki_push(old.url(0), streams.clone()));
    import(&old, &new, "logs", [start, start + 1000]);
    assert_eq!(count_lines(&new, "a"), 1.0);
    assert!(deliver(loki_push(new.url(0), streams)).1.contains("1 imported: "));
    assert_eq!(count_lines(&new, "a"), 1.0);
}

#[test]
fn more_lines_of_one_text_and_time_than_a_reply_may_have_are_copied() {
    let old = Cluster::start(1, &[]);
    let new = Cluster::start(1, &[]);
    let start = past_second();
    let at = |nanos: i64| (start * 1_000_000 + nanos).to_string();
    let mut values = vec![json!([at(0), "refused", {"app": "b"}]); 5001];
    values.extend(
        (0..6000).map(|id| json!([at(0), "refused", {"app": "b", "id": (id % 5500).to_string()}])),
    );
    values.extend([
        json!([at(0), "refused"]),
        json!([at(0), "x"]),
        json!([at(1), "refused", {"app": "b"}]),
    ]);
    let streams = json!([{"stream": {"app": "a"}, "values": values}]);
    assert_eq!(deliver(loki_push(old.url(0), streams)).0, 204);
    let (_serving, source) = with_low_limit(&old);
    for _ in 0..2 {
        transfer(&["import", &source], "logs", [start, start + 1000], new.url(0));
        assert_eq!(count_lines(&new, "a"), 11_004.0);
        assert!(all_lines(&new) == all_lines(&old));
    }
}

#[test]
fn more_identical_lines_than_a_request_may_have_are_copied_and_exported() {
    let old = Cluster::start(1, &[]);
    let new = Cluster::start(1, &[("TREERING_MAX_REQUEST_SIZE", "12MiB")]);
    let start = past_second();
    let values = vec![json!([nanos(start), "refused ".repeat(16)]); 50_000];
    for key in 0..3 {
        let streams = json!([{"stream": {"app": "a"}, "values": values}]);
        assert!(deliver(loki_push(old.url(0), streams).header("idempotency-key", key)).0 < 300);
    }
    for _ in 0..2 {
        import(&old, &new, "logs", [start, start + 1000]);
        assert_eq!(count_lines(&new, "a"), 150_000.0);
    }
    let folder = new.dir.path().join("out").display().to_string();
    let said = transfer(&["export", &folder], "logs", [start, start + 1000], new.url(0));
    assert!(said.contains(": 150000 rows"), "{said}");
}

#[test]
fn a_tenant_that_refuses_unidentified_lines_takes_those_of_an_import() {
    let old = Cluster::start(1, &[]);
    let new = Cluster::start(1, &[]);
    let limits = HTTP.put(format!("{}/admin/limits", new.url(0)));
    assert_eq!(deliver(limits.body("limits: {reject_unidentified_lines: true}")).0, 204);
    let start = past_second();
    let streams = json!([{"stream": {"app": "a"}, "values": [[nanos(start), "x"]]}]);
    assert_eq!(deliver(loki_push(old.url(0), streams)).0, 204);
    import(&old, &new, "logs", [start, start + 1000]);
    assert_eq!(count_lines(&new, "a"), 1.0);
}
