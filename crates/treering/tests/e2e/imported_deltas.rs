//! An OTLP delta counts once, whether its sender or an import brings it, and in either order.

use std::process::Command;

use axum::{
    body::Bytes,
    http::{StatusCode, request::Parts},
};
use serde_json::{Value, json};

use crate::{
    harness::{Cluster, HTTP, TREERING, now_millis, only_value, promql, stand_in},
    repeated_imports::import,
    senders::deliver,
};

fn export(cluster: &Cluster, [name, kind]: [&str; 2], points: &[Value]) {
    let metric = json!({"name": name, kind: {"aggregationTemporality": 1, "dataPoints": points}});
    let body = json!({"resourceMetrics": [{"scopeMetrics": [{"metrics": [metric]}]}]});
    let request = HTTP.post(format!("{}/v1/metrics", cluster.url(0))).json(&body);
    assert_eq!(deliver(request), (200, "{}".into()));
}

/// Sends the deltas of one millisecond, each with its nanoseconds and its value.
fn send_deltas(cluster: &Cluster, millis: i64, deltas: &[(i64, i64)]) {
    let point = |&(at, value)| json!({"timeUnixNano": i64::saturating_add(millis * 1_000_000, at), "asInt": value});
    export(cluster, ["d", "sum"], &Vec::from_iter(deltas.iter().map(point)));
}

fn sum(cluster: &Cluster, name: &str, last: i64) -> f64 {
    only_value(&promql(cluster.url(0), &format!("sum(sum_over_time({name}[1m]))"), last))
}

fn sum_after_import(old: &Cluster, new: &Cluster, last: i64) -> f64 {
    import(old, new, "metrics", [last - 5000, last + 5000]);
    sum(new, "d", last)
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
fn equal_deltas_that_two_clusters_gave_other_milliseconds_count_once() {
    let (old, new) = (Cluster::start(1, &[]), Cluster::start(1, &[]));
    let start = now_millis() - 60_000;
    for millis in (0..10).map(|pair| start - pair * 100) {
        send_deltas(&old, millis, &[(5, 1), (6, 1)]);
        send_deltas(&new, millis, &[(6, 1), (5, 1)]);
    }
    send_deltas(&old, start - 2000, &[(5, 100), (6, 200), (7, 300)]);
    send_deltas(&new, start - 2000, &[(7, 300), (5, 100), (6, 200)]);
    // The target has only the one that the source moved.
    send_deltas(&old, start - 3000, &[(5, 1000), (6, 1000)]);
    send_deltas(&new, start - 3000, &[(6, 1000)]);
    assert_eq!(sum_after_import(&old, &new, start), 2620.0);
    assert_eq!(sum_after_import(&old, &new, start), 2620.0);
}

const DROP_PODS: &str = "limits: {drop_labels: [pod]}";
const SUM: [&str; 3] = ["d", "sum", "asInt"];

fn load_limits(cluster: &Cluster, text: &'static str) {
    assert_eq!(deliver(HTTP.put(format!("{}/admin/limits", cluster.url(0))).body(text)).0, 204);
}

fn point_of(millis: i64, field: &str, pod: u32) -> Value {
    let attributes = json!([{"key": "pod", "value": {"intValue": pod}}]);
    json!({"timeUnixNano": millis * 1_000_000 + 5, field: 5, "zeroCount": 5, "sum": 5, "attributes": attributes})
}

/// Sends a 5 from each pod.
fn send_of_pods(cluster: &Cluster, millis: i64, [name, kind, field]: [&str; 3], pods: &[u32]) {
    let point = |&pod| point_of(millis, field, pod);
    export(cluster, [name, kind], &Vec::from_iter(pods.iter().map(point)));
}

#[test]
fn deltas_that_the_targets_rules_merge_count_once_whenever_their_senders_come() {
    let (old, new) = (Cluster::start(1, &[]), Cluster::start(1, &[]));
    load_limits(&new, DROP_PODS);
    let (start, pods) = (now_millis() - 60_000, Vec::from_iter(0..10));
    let kinds = [SUM, ["h", "histogram", "count"], ["e", "exponentialHistogram", "count"]];
    send_of_pods(&old, start, ["g", "gauge", "asInt"], &pods[..1]);
    for kind in kinds {
        send_of_pods(&old, start, kind, &pods[1..]);
        send_of_pods(&new, start, kind, &[0, 7]);
    }
    for has_come in [false, true] {
        import(&old, &new, "metrics", [start - 5000, start + 5000]);
        kinds.iter().filter(|_| has_come).for_each(|&own| send_of_pods(&new, start, own, &pods));
        let sums = ["g", "d", "h_count", "h_sum", "h_bucket"].map(|own| sum(&new, own, start));
        assert_eq!(sums, [5.0, 50.0, 50.0, 50.0, 50.0]);
        let count = promql(new.url(0), "histogram_count(sum_over_time(e[1m]))", start);
        assert_eq!(only_value(&count), 50.0);
    }
}

#[test]
fn deltas_that_both_clusters_have_under_other_rules_count_once() {
    let (old, new) = (Cluster::start(1, &[]), Cluster::start(1, &[]));
    let start = now_millis() - 60_000;
    let changes = [(&new, DROP_PODS), (&old, DROP_PODS), (&new, "{}"), (&new, DROP_PODS)];
    for (round, (cluster, limits)) in (1..).zip(changes) {
        send_of_pods(&old, start - round * 300, SUM, &[1, 1, 2, 2, 3]);
        send_of_pods(&new, start - round * 300, SUM, &[4, 2, 2, 1]);
        let url = format!("{}/admin/limits?relabel_older=anonymous", cluster.url(0));
        assert_eq!(deliver(HTTP.put(url).body(limits)).0, 204);
        assert_eq!(sum_after_import(&old, &new, start), 30.0 * round as f64);
    }
}

/// Imports 50 bursts from ten pods, each over so many milliseconds. Returns what their senders then add.
fn excess_of_late_bursts(length_ms: u32) -> f64 {
    let (old, new) = (Cluster::start(1, &[]), Cluster::start(1, &[]));
    load_limits(&new, DROP_PODS);
    let start = now_millis() - 60_000;
    let back = |at: u32| i64::from(at / 80 * 1100 + at / 10 % length_ms);
    let point = |at| point_of(start - back(at), "asInt", at % 10);
    let send = |cluster| export(cluster, ["d", "sum"], &Vec::from_iter((0..4000).map(point)));
    send(&old);
    import(&old, &new, "metrics", [start - 60_000, start + 5000]);
    assert_eq!(sum(&new, "d", start), 20_000.0);
    send(&new);
    sum(&new, "d", start) - 20_000.0
}

#[test]
fn deltas_that_the_source_moved_and_the_target_merges_count_once_if_their_senders_come_later() {
    assert_eq!(excess_of_late_bursts(1), 0.0);
}

#[test]
#[should_panic = "the source does not say which of them it moved"]
fn known_issue_so_do_those_of_neighbouring_milliseconds() {
    assert_eq!(excess_of_late_bursts(8), 0.0, "the source does not say which of them it moved");
}

#[test]
fn deltas_of_two_metrics_that_get_one_name_all_count() {
    let (old, new) = (Cluster::start(1, &[]), Cluster::start(1, &[]));
    load_limits(
        &new,
        "limits: {metric_relabel_configs: [{target_label: __name__, replacement: d}]}",
    );
    let start = now_millis() - 60_000;
    for name in ["a", "b"] {
        send_of_pods(&old, start, [name, "sum", "asInt"], &[1]);
    }
    assert_eq!([(); 2].map(|()| sum_after_import(&old, &new, start)), [10.0; 2]);
}

#[test]
fn an_import_may_end_between_a_moved_delta_and_its_rival() {
    let (old, new) = (Cluster::start(1, &[]), Cluster::start(1, &[]));
    let end = now_millis() / 1000 * 1000 - 60_000;
    send_deltas(&old, end + 1, &[(5, 5), (6, 6)]);
    import(&old, &new, "metrics", [end - 5000, end]);
    send_deltas(&new, end + 1, &[(6, 6), (5, 5)]);
    assert_eq!(sum(&new, "d", end + 1), 11.0);
}

/// Imports from a source that has no metadata, as for a quiet metric, and like 0.5.0 gives no
/// claims. Returns what it says if it fails.
fn import_unclaimed(old: &Cluster, new: &Cluster, last: i64) -> Result<(), String> {
    let url = old.url(0).to_owned();
    let pass = async move |head: Parts, body: Bytes| {
        let path = head.uri.to_string();
        let path = match path.as_str() {
            "/api/v1/metadata" => return (StatusCode::OK, r#"{"data": {}}"#.into()),
            "/api/v1/status/claims" => {
                return (StatusCode::NOT_FOUND, Bytes::new());
            }
            "/api/v1/read?claims=true" => "/api/v1/read",
            path => path,
        };
        let request = HTTP.request(head.method, format!("{url}{path}")).headers(head.headers);
        let send = || {
            let reply = request.body(body).send().unwrap();
            (reply.status(), reply.bytes().unwrap())
        };
        tokio::task::spawn_blocking(send).await.unwrap()
    };
    let (_serving, source) = stand_in(axum::Router::new().fallback(pass));
    try_import(&source, new, last)
}

fn try_import(source: &str, new: &Cluster, last: i64) -> Result<(), String> {
    let from = (last / 1000 - 5).to_string();
    let words = ["import", source, "--start", &from, "--url", new.url(0)];
    let output = Command::new(TREERING).args(words).output().unwrap();
    output.status.success().then_some(()).ok_or_else(|| String::from_utf8(output.stderr).unwrap())
}

#[test]
fn without_claims_an_import_names_what_may_double_or_merge() {
    let (old, new) = (Cluster::start(1, &[]), Cluster::start(1, &[]));
    let start = now_millis() - 60_000;
    for (cluster, back) in [(&old, 4000), (&new, 4000), (&old, 2500), (&new, 2400)] {
        send_deltas(cluster, start - back, &[(7, 100)]);
    }
    assert_eq!((import_unclaimed(&old, &new, start), sum(&new, "d", start)), (Ok(()), 300.0));

    send_deltas(&old, start, &[(5, 5), (6, 7)]);
    send_deltas(&new, start, &[(6, 7), (5, 5)]);
    let said = import_unclaimed(&old, &new, start).unwrap_err();
    assert!(said.contains("left out 2 samples of d"), "{said}");
    assert_eq!(sum(&new, "d", start), 312.0);

    load_limits(&new, DROP_PODS);
    send_of_pods(&old, start, ["m", "sum", "asInt"], &[1, 2, 3]);
    let said = import_unclaimed(&old, &new, start).unwrap_err();
    assert!(said.contains("merges samples of m"), "{said}");
}

#[test]
#[should_panic = "the source does not say where its sender would try next"]
fn known_issue_a_delta_that_both_clusters_relabel_and_move_counts_once_if_its_sender_comes_later() {
    let (old, new) = (Cluster::start(1, &[]), Cluster::start(1, &[]));
    let (start, pods) = (now_millis() - 60_000, Vec::from_iter(0..10));
    load_limits(&old, DROP_PODS);
    load_limits(&new, DROP_PODS);
    let send =
        |cluster, pods| (0..5).for_each(|at| send_of_pods(cluster, start - at * 500, SUM, pods));
    send(&old, &pods);
    send(&new, &pods[9..]);
    assert_eq!(sum_after_import(&old, &new, start), 250.0);
    send(&new, &pods);
    assert_eq!(
        sum(&new, "d", start),
        250.0,
        "the source does not say where its sender would try next"
    );
}

#[test]
#[should_panic = "nothing shows that they are deltas"]
fn known_issue_deltas_without_claims_all_count_where_the_target_merges_them() {
    let (old, new) = (Cluster::start(1, &[]), Cluster::start(1, &[]));
    let start = now_millis() - 60_000;
    load_limits(&new, DROP_PODS);
    send_of_pods(&old, start, SUM, &[1, 2, 3]);
    let said = import_unclaimed(&old, &new, start);
    assert_eq!(sum(&new, "d", start), 15.0, "nothing shows that they are deltas: {said:?}");
}

#[test]
#[should_panic = "they pass for four deltas"]
fn known_issue_deltas_that_two_clusters_gave_other_milliseconds_and_fingerprints_count_once() {
    let (old, new) = (Cluster::start(1, &[]), Cluster::start(1, &[]));
    let start = now_millis() - 60_000;
    // Other nanoseconds stand for anything that changes a fingerprint on the way to one cluster.
    send_deltas(&old, start, &[(5, 5), (6, 7)]);
    send_deltas(&new, start, &[(8, 7), (7, 5)]);
    assert_eq!(sum_after_import(&old, &new, start), 12.0, "they pass for four deltas");
}

#[test]
fn an_import_takes_hundreds_of_merged_deltas_of_one_millisecond() {
    let (old, new) = (Cluster::start(1, &[]), Cluster::start(1, &[]));
    let start = now_millis() - 60_000;
    load_limits(&new, DROP_PODS);
    send_of_pods(&old, start, SUM, &Vec::from_iter(0..700));
    assert_eq!([(); 2].map(|()| sum_after_import(&old, &new, start)), [3500.0; 2]);
}

#[test]
fn an_import_counts_the_deltas_that_find_no_millisecond_as_refused() {
    let (old, new) = (Cluster::start(1, &[]), Cluster::start(1, &[]));
    let start = now_millis() - 60_000;
    load_limits(&new, DROP_PODS);
    send_of_pods(&old, start, SUM, &Vec::from_iter(0..1100));
    let said = try_import(old.url(0), &new, start).unwrap_err();
    let refused = 1100.0 - sum(&new, "d", start) / 5.0;
    assert!(said.starts_with(&format!("{refused} refused")), "{refused}: {said}");
    assert!(said.contains(r#"__name__="d""#), "{said}");
}

#[test]
fn a_delta_moves_for_the_stale_marker_of_a_merged_series() {
    let (cluster, start) = (Cluster::start(1, &[]), now_millis() - 60_000);
    load_limits(&cluster, DROP_PODS);
    let marker = |pod: u32| {
        let attributes = json!([{"key": "pod", "value": {"intValue": pod}}]);
        json!({"timeUnixNano": start * 1_000_000, "flags": 1, "attributes": attributes})
    };
    for kind @ [name, shape, _] in [SUM, ["h", "histogram", "count"]].repeat(2) {
        export(&cluster, [name, shape], &[7, 8].map(marker));
        send_of_pods(&cluster, start, kind, &[1, 2]);
    }
    assert_eq!(["d", "h_count", "h_bucket"].map(|own| sum(&cluster, own, start)), [10.0; 3]);
}

#[test]
fn a_delta_counts_at_the_time_of_a_marker_from_before_the_rules() {
    let (cluster, start) = (Cluster::start(1, &[]), now_millis() - 60_000);
    export(&cluster, ["d", "sum"], &[json!({"timeUnixNano": start * 1_000_000, "flags": 1})]);
    load_limits(&cluster, DROP_PODS);
    send_of_pods(&cluster, start, SUM, &[1]);
    assert_eq!(sum(&cluster, "d", start), 5.0);
}

#[test]
fn an_import_leaves_out_a_stale_marker_that_is_in_the_way_of_a_merged_delta() {
    let (old, new) = (Cluster::start(1, &[]), Cluster::start(1, &[]));
    let start = now_millis() - 60_000;
    load_limits(&new, DROP_PODS);
    export(&old, ["d", "sum"], &[json!({"timeUnixNano": start * 1_000_000, "flags": 1})]);
    send_of_pods(&old, start, SUM, &[1]);
    assert_eq!(sum_after_import(&old, &new, start), 5.0);
}

#[test]
#[should_panic = "more delta points than milliseconds"]
fn known_issue_an_import_takes_any_number_of_merged_deltas() {
    let (old, new) = (Cluster::start(1, &[]), Cluster::start(1, &[]));
    let start = now_millis() - 60_000;
    load_limits(&new, DROP_PODS);
    send_of_pods(&old, start, SUM, &Vec::from_iter(0..1100));
    assert_eq!(sum_after_import(&old, &new, start), 5500.0);
}
