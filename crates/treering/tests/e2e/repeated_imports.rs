//! An import adds nothing that its target has, from an earlier import or from the senders.

use std::ops::Range;

use serde_json::json;

use crate::{
    harness::{Cluster, get_json, now_millis, only_value, treering},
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
        let query = format!(r#"sum(count_over_time({{app="{app}"}}[4h]))"#);
        let reply = get_json(new.url(0), "/loki/api/v1/query", &[("query", &query)]);
        assert_eq!(only_value(&reply["data"]["result"]), 6000.0, "{app}");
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
