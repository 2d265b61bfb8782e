//! An OTLP delta counts once, whether its sender or an import brings it, and in either order.

use axum::{
    body::Bytes,
    http::{StatusCode, request::Parts},
};
use serde_json::{Value, json};

use crate::{
    harness::{Cluster, HTTP, only_value, promql, stand_in},
    importing::{export_deltas, import, past_second, try_import},
    senders::{deliver, remote_write, series},
};

fn export(cluster: &Cluster, [name, kind]: [&str; 2], points: &[Value]) {
    assert_eq!(deliver(export_deltas(cluster.url(0), [name, kind], points)), (200, "{}".into()));
}

/// Sends points whose times an import has fenced.
fn export_too_late(cluster: &Cluster, [name, kind]: [&str; 2], points: &[Value]) {
    let (_, reply) = deliver(export_deltas(cluster.url(0), [name, kind], points));
    let refusal = serde_json::from_str::<Value>(&reply).unwrap()["partialSuccess"].take();
    assert_eq!(refusal["rejectedDataPoints"], points.len().to_string(), "{reply}");
    assert!(refusal["errorMessage"].as_str().unwrap().contains(" imported: "), "{reply}");
}

/// The deltas of one millisecond, each with its nanoseconds and its value.
fn deltas(millis: i64, all: &[(i64, i64)]) -> Vec<Value> {
    let point = |&(at, value): &(i64, i64)| json!({"timeUnixNano": millis * 1_000_000 + at, "asInt": value});
    all.iter().map(point).collect()
}

fn send_deltas(cluster: &Cluster, millis: i64, all: &[(i64, i64)]) {
    export(cluster, ["d", "sum"], &deltas(millis, all));
}

fn sum(cluster: &Cluster, name: &str, last: i64) -> f64 {
    only_value(&promql(cluster.url(0), &format!("sum(sum_over_time({name}[1m]))"), last))
}

fn sum_after_import(old: &Cluster, new: &Cluster, last: i64) -> f64 {
    import(old, new, "metrics", [last - 5000, last + 5000]);
    sum(new, "d", last)
}

/// Imports the ten seconds around a time. Returns what it says if it fails.
fn import_around(source: &str, new: &Cluster, millis: i64, flags: &[&str]) -> Result<(), String> {
    try_import(source, new.url(0), "metrics", [millis - 5000, millis + 5000], flags)
}

fn two_clusters() -> [Cluster; 2] {
    [(); 2].map(|()| Cluster::start(1, &[]))
}

#[test]
fn deltas_that_two_clusters_gave_other_milliseconds_count_once() {
    let [old, new] = two_clusters();
    let start = past_second();
    send_deltas(&old, start - 500, &[(6, 6)]);
    send_deltas(&old, start, &[(5, 5), (6, 6)]);
    send_deltas(&new, start, &[(6, 6), (5, 5)]);
    assert_eq!(sum_after_import(&old, &new, start), 17.0);
    assert_eq!(sum_after_import(&old, &new, start), 17.0);
}

#[test]
fn equal_deltas_that_were_split_between_two_clusters_all_count() {
    let [old, new] = two_clusters();
    let start = past_second();
    for (cluster, back) in [(&old, 900), (&new, 400), (&new, 5), (&old, 0)] {
        send_deltas(cluster, start - back, &[(7, 1)]);
    }
    assert_eq!(sum_after_import(&old, &new, start), 4.0);
}

#[test]
fn equal_deltas_that_two_clusters_gave_other_milliseconds_count_once() {
    let [old, new] = two_clusters();
    let start = past_second();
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

/// The limits hold for samples of all times.
fn load_limits(cluster: &Cluster, text: &'static str) {
    let url = format!("{}/admin/limits?relabel_older=anonymous", cluster.url(0));
    assert_eq!(deliver(HTTP.put(url).body(text)).0, 204);
}

fn point_of(millis: i64, field: &str, pod: u32) -> Value {
    let attributes = json!([{"key": "pod", "value": {"intValue": pod}}]);
    let buckets = json!({"offset": pod % 4, "bucketCounts": [1, 0, 2]});
    json!({
        "timeUnixNano": millis * 1_000_000 + 5, field: 5, "zeroCount": 2, "positive": buckets,
        "scale": pod % 2, "sum": 5, "attributes": attributes,
    })
}

/// A 5 from each pod.
fn of_pods(millis: i64, field: &str, pods: &[u32]) -> Vec<Value> {
    pods.iter().map(|&pod| point_of(millis, field, pod)).collect()
}

fn send_of_pods(cluster: &Cluster, millis: i64, [name, kind, field]: [&str; 3], pods: &[u32]) {
    export(cluster, [name, kind], &of_pods(millis, field, pods));
}

#[test]
fn deltas_that_the_targets_rules_merge_count_once_whenever_their_senders_come() {
    let [old, new] = two_clusters();
    load_limits(&new, DROP_PODS);
    let start = past_second();
    let pods = Vec::from_iter(0..10);
    let kinds = [SUM, ["h", "histogram", "count"], ["e", "exponentialHistogram", "count"]];
    send_of_pods(&old, start, ["g", "gauge", "asInt"], &pods[..1]);
    for kind in kinds {
        send_of_pods(&old, start, kind, &pods);
        send_of_pods(&new, start, kind, &[0, 7]);
    }
    for _ in 0..2 {
        import(&old, &new, "metrics", [start - 5000, start + 5000]);
        for [name, kind, field] in kinds {
            export_too_late(&new, [name, kind], &of_pods(start, field, &pods));
        }
        let sums = ["g", "d", "h_count", "h_sum", "h_bucket"].map(|name| sum(&new, name, start));
        assert_eq!(sums, [5.0, 50.0, 50.0, 50.0, 50.0]);
        let [sent, copied] =
            [&old, &new].map(|it| promql(it.url(0), "sum(sum_over_time(e[1m]))", start));
        assert_eq!(sent[0]["histogram"][1]["count"], "50");
        assert_eq!(copied, sent);
    }
}

#[test]
fn equal_merged_deltas_of_senders_that_were_split_between_the_clusters_all_count_with_the_flag() {
    let [old, new] = two_clusters();
    load_limits(&new, DROP_PODS);
    let start = past_second();
    for kind in [SUM, ["h", "histogram", "count"], ["e", "exponentialHistogram", "count"]] {
        send_of_pods(&old, start, kind, &Vec::from_iter(1..10));
        send_of_pods(&new, start, kind, &[0, 7]);
    }
    let said = import_around(old.url(0), &new, start, &[]).unwrap_err();
    assert!(said.contains("left out") && said.contains("--distinct-deltas"), "{said}");
    for flags in [&["--distinct-deltas"][..], &[]] {
        assert_eq!(import_around(old.url(0), &new, start, flags), Ok(()));
        let sums = ["d", "h_count", "h_sum", "h_bucket"].map(|name| sum(&new, name, start));
        assert_eq!(sums, [50.0; 4]);
        let count = promql(new.url(0), "histogram_count(sum_over_time(e[1m]))", start);
        assert_eq!(only_value(&count), 50.0);
    }
}

#[test]
fn deltas_that_both_clusters_have_under_other_rules_count_once() {
    let [old, new] = two_clusters();
    let start = past_second();
    let changes = [(&new, DROP_PODS), (&old, DROP_PODS), (&new, "{}"), (&new, DROP_PODS)];
    for (round, (cluster, limits)) in (1..).zip(changes) {
        let millis = start + round * 10_000;
        send_of_pods(&old, millis, SUM, &[1, 1, 2, 2, 3]);
        send_of_pods(&new, millis, SUM, &[2, 2, 1]);
        send_of_pods(&new, millis + 100, SUM, &[4]);
        load_limits(cluster, limits);
        import(&old, &new, "metrics", [start, millis + 1000]);
        assert_eq!(sum(&new, "d", millis + 1000), 30.0 * round as f64);
    }
}

#[test]
fn bursts_that_the_source_moved_and_the_target_merges_count_once_if_their_senders_come_later() {
    for length_ms in [1, 8] {
        let [old, new] = two_clusters();
        load_limits(&new, DROP_PODS);
        let start = past_second();
        let back = |at: u32| i64::from(at / 80 * 1100 + at / 10 % length_ms);
        let points =
            Vec::from_iter((0..4000).map(|at| point_of(start - back(at), "asInt", at % 10)));
        export(&old, ["d", "sum"], &points);
        import(&old, &new, "metrics", [start - 60_000, start + 5000]);
        export_too_late(&new, ["d", "sum"], &points);
        assert_eq!(sum(&new, "d", start), 20_000.0);
    }
}

#[test]
fn deltas_of_two_metrics_that_get_one_name_all_count() {
    let [old, new] = two_clusters();
    load_limits(
        &new,
        "limits: {metric_relabel_configs: [{target_label: __name__, replacement: d}]}",
    );
    let start = past_second();
    for name in ["a", "b", "c", "e", "f", "g"] {
        send_of_pods(&old, start, [name, "sum", "asInt"], &[1]);
    }
    assert_eq!([(); 2].map(|()| sum_after_import(&old, &new, start)), [30.0; 2]);
}

#[test]
fn an_import_may_end_between_a_moved_delta_and_its_rival() {
    let [old, new] = two_clusters();
    let end = past_second();
    send_deltas(&old, end + 1, &[(5, 5), (6, 6)]);
    import(&old, &new, "metrics", [end - 5000, end]);
    export_too_late(&new, ["d", "sum"], &deltas(end + 1, &[(6, 6), (5, 5)]));
    assert_eq!(sum(&new, "d", end + 1), 6.0);
    import(&old, &new, "metrics", [end, end + 5000]);
    assert_eq!(sum(&new, "d", end + 1), 11.0);
}

/// Passes requests on to a node, but hides its claims, and gives this for its status of them.
fn without_claims(old: &Cluster, status: Option<Value>) -> (tokio::runtime::Runtime, String) {
    let url = old.url(0).to_owned();
    let pass = async move |head: Parts, body: Bytes| {
        let path = head.uri.to_string();
        let path = match (path.as_str(), status) {
            ("/api/v1/status/claims", None) => return (StatusCode::NOT_FOUND, Bytes::new()),
            ("/api/v1/status/claims", Some(status)) => {
                return (StatusCode::OK, status.to_string().into());
            }
            ("/api/v1/read?claims=true", _) => "/api/v1/read",
            (path, _) => path,
        };
        let request = HTTP.request(head.method, format!("{url}{path}")).headers(head.headers);
        let send = || {
            let reply = request.body(body).send().unwrap();
            (reply.status(), reply.bytes().unwrap())
        };
        tokio::task::spawn_blocking(send).await.unwrap()
    };
    stand_in(axum::Router::new().fallback(pass))
}

#[test]
fn a_source_that_cannot_give_claims_is_refused_before_any_write() {
    let [old, new] = two_clusters();
    let start = past_second();
    send_of_pods(&old, start, SUM, &[1, 2, 3]);
    let (_serving, source) = without_claims(&old, None);
    let said = import_around(&source, &new, start, &[]).unwrap_err();
    assert!(said.contains("upgrade it first"), "{said}");
    assert_eq!(sum(&new, "d", start), 0.0);
}

#[test]
fn of_deltas_that_were_stored_without_claims_an_import_names_those_that_may_double_or_merge() {
    let [old, new] = two_clusters();
    let start = past_second();
    let upgraded_since = json!({"comparable_from_ms": start + 60_000});
    let (_serving, source) = without_claims(&old, Some(upgraded_since));
    for (cluster, back) in [(&old, 4000), (&new, 4000), (&old, 2500), (&new, 2400)] {
        send_deltas(cluster, start - back, &[(7, 100)]);
    }
    let next = start + 10_000;
    send_deltas(&old, next, &[(5, 5), (6, 7)]);
    send_deltas(&new, next, &[(6, 7), (5, 5)]);
    assert_eq!(import_around(&source, &new, start, &[]), Ok(()));
    assert_eq!(sum(&new, "d", start), 300.0);

    let said = import_around(&source, &new, next, &[]).unwrap_err();
    assert!(said.contains(r#"left out 2 deltas of {__name__="d""#), "{said}");
    assert_eq!(sum(&new, "d", next), 312.0);

    load_limits(&new, DROP_PODS);
    let last = next + 10_000;
    send_of_pods(&old, last, ["m", "sum", "asInt"], &[1, 2, 3]);
    let said = import_around(&source, &new, last, &[]).unwrap_err();
    assert!(said.contains("2 collision") && said.contains(r#"__name__="m""#), "{said}");
    assert_eq!(sum(&new, "m", last), 5.0);
}

#[test]
fn a_delta_that_both_clusters_relabel_and_move_counts_once_if_its_sender_comes_later() {
    let [old, new] = two_clusters();
    let start = past_second();
    let pods = Vec::from_iter(0..10);
    load_limits(&old, DROP_PODS);
    load_limits(&new, DROP_PODS);
    let points =
        |pods| Vec::from_iter((0..5).flat_map(|at| of_pods(start - at * 500, "asInt", pods)));
    export(&old, ["d", "sum"], &points(&pods));
    export(&new, ["d", "sum"], &points(&pods[9..]));
    assert_eq!(sum_after_import(&old, &new, start), 250.0);
    export_too_late(&new, ["d", "sum"], &points(&pods));
    assert_eq!(sum(&new, "d", start), 250.0);
}

#[test]
fn deltas_that_may_have_reached_the_target_with_other_nanoseconds_are_named_and_not_copied() {
    let [old, new] = two_clusters();
    let start = past_second();
    send_deltas(&old, start, &[(5, 5), (6, 7), (9, 100)]);
    send_deltas(&new, start, &[(8, 7), (7, 5)]);
    for _ in 0..2 {
        let said = import_around(old.url(0), &new, start, &[]).unwrap_err();
        assert!(said.contains(r#"left out 2 deltas of {__name__="d""#), "{said}");
        assert_eq!(sum(&new, "d", start), 112.0);
    }
    assert_eq!(import_around(old.url(0), &new, start, &["--distinct-deltas"]), Ok(()));
    assert_eq!(sum_after_import(&old, &new, start), 124.0);
}

#[test]
fn a_delta_whose_labels_only_the_source_rewrites_is_named_and_not_copied_again() {
    let [old, new] = two_clusters();
    let start = past_second();
    load_limits(&old, "limits: {metric_relabel_configs: [{target_label: pod, replacement: x}]}");
    send_of_pods(&old, start, SUM, &[1, 2]);
    send_of_pods(&new, start, SUM, &[1]);
    let said = import_around(old.url(0), &new, start, &["--distinct-deltas"]).unwrap_err();
    assert!(said.contains("left out 1 deltas") && said.contains("under other labels"), "{said}");
    assert_eq!(sum(&new, "d", start), 10.0);
}

#[test]
fn a_delta_is_named_and_not_copied_beside_an_equal_sample_that_may_have_lost_its_claim() {
    let [old, new] = two_clusters();
    let start = past_second();
    send_deltas(&old, start, &[(5, 5), (6, 7)]);
    let unclaimed = series(&[("__name__", "d")], &[(start - 500, 5.0)]);
    assert_eq!(deliver(remote_write(new.url(0), vec![unclaimed])).0, 204);
    let said = import_around(old.url(0), &new, start, &[]).unwrap_err();
    assert!(said.contains("left out 1 deltas"), "{said}");
    assert_eq!(sum(&new, "d", start), 12.0);
}

#[test]
fn an_import_takes_any_number_of_merged_deltas_and_more_that_come_to_the_source_later() {
    let [old, new] = two_clusters();
    let start = past_second();
    load_limits(&new, DROP_PODS);
    send_of_pods(&old, start, SUM, &Vec::from_iter(0..5000));
    assert_eq!([(); 2].map(|()| sum_after_import(&old, &new, start)), [25_000.0; 2]);
    send_of_pods(&old, start, SUM, &Vec::from_iter(5000..6100));
    assert_eq!([(); 2].map(|()| sum_after_import(&old, &new, start)), [30_500.0; 2]);
}

#[test]
fn a_sum_is_copied_to_a_third_cluster_unless_that_has_part_of_it() {
    let [old, new] = two_clusters();
    let third = Cluster::start(1, &[]);
    let start = past_second();
    load_limits(&new, DROP_PODS);
    send_of_pods(&old, start - 3000, SUM, &[1, 2, 3]);
    send_of_pods(&old, start, SUM, &[1, 2, 3]);
    send_of_pods(&third, start, SUM, &[1]);
    assert_eq!(sum_after_import(&old, &new, start), 30.0);
    let said = import_around(new.url(0), &third, start, &[]).unwrap_err();
    assert!(said.contains("left out 2 deltas") && said.contains("added them"), "{said}");
    assert_eq!(sum(&third, "d", start), 20.0);
    assert_eq!(sum_after_import(&old, &third, start), 30.0);
    assert_eq!(sum_after_import(&new, &old, start), 30.0);
}

#[test]
fn an_import_names_the_deltas_that_find_no_millisecond_within_a_second() {
    let [old, new] = two_clusters();
    let start = past_second();
    send_deltas(&old, start, &[(5, 5)]);
    send_deltas(&old, start + 1000, &[(5, 50)]);
    let full = Vec::from_iter((-1100..1100).flat_map(|off| deltas(start + off, &[(7, 1)])));
    export(&new, ["d", "sum"], &full);
    for _ in 0..2 {
        let said = import_around(old.url(0), &new, start, &[]).unwrap_err();
        assert!(said.contains(r#"left out 1 deltas of {__name__="d""#), "{said}");
        assert_eq!(sum(&new, "d", start + 5000), 2250.0);
    }
}

#[test]
fn an_import_names_the_deltas_whose_claims_are_refused_and_copies_them_later() {
    let [old, new] = two_clusters();
    let start = past_second();
    send_of_pods(&old, start, SUM, &Vec::from_iter(0..50));
    load_limits(&new, "limits: {max_series_per_user: 10}");
    let said = import_around(old.url(0), &new, start, &[]).unwrap_err();
    assert!(said.contains("series_limit"), "{said}");
    let left_out = said.matches("left out 1 deltas").count() as f64;
    assert_eq!(sum(&new, "d", start) / 5.0 + left_out, 50.0, "{said}");
    load_limits(&new, "{}");
    assert_eq!(sum_after_import(&old, &new, start), 250.0);
}

fn marker(millis: i64, pod: u32) -> Value {
    let attributes = json!([{"key": "pod", "value": {"intValue": pod}}]);
    json!({"timeUnixNano": millis * 1_000_000, "flags": 1, "attributes": attributes})
}

#[test]
fn a_delta_moves_for_the_stale_marker_of_a_merged_series() {
    let cluster = Cluster::start(1, &[]);
    let start = past_second();
    load_limits(&cluster, DROP_PODS);
    for kind @ [name, shape, _] in [SUM, ["h", "histogram", "count"]].repeat(2) {
        export(&cluster, [name, shape], &[7, 8].map(|pod| marker(start, pod)));
        send_of_pods(&cluster, start, kind, &[1, 2]);
    }
    assert_eq!(["d", "h_count", "h_bucket"].map(|name| sum(&cluster, name, start)), [10.0; 3]);
}

#[test]
fn a_delta_counts_at_the_time_of_a_marker_from_before_the_rules() {
    let cluster = Cluster::start(1, &[]);
    let start = past_second();
    export(&cluster, ["d", "sum"], &[json!({"timeUnixNano": start * 1_000_000, "flags": 1})]);
    assert_eq!(
        deliver(HTTP.put(format!("{}/admin/limits", cluster.url(0))).body(DROP_PODS)).0,
        204
    );
    send_of_pods(&cluster, start, SUM, &[1]);
    assert_eq!(sum(&cluster, "d", start), 5.0);
}

#[test]
#[should_panic = "1 conflict: the value 5"]
fn known_issue_a_delta_moves_for_a_marker_from_before_rules_that_reach_older_samples() {
    let cluster = Cluster::start(1, &[]);
    let start = past_second();
    export(&cluster, ["d", "sum"], &[json!({"timeUnixNano": start * 1_000_000, "flags": 1})]);
    load_limits(&cluster, DROP_PODS);
    send_of_pods(&cluster, start, SUM, &[1]);
}

#[test]
fn no_stale_marker_of_either_cluster_is_in_the_way_of_an_imported_delta() {
    let [old, new] = two_clusters();
    let start = past_second();
    let unlabelled = |millis: i64| json!({"timeUnixNano": millis * 1_000_000, "flags": 1});
    export(&new, ["d", "sum"], &[unlabelled(start - 2000)]);
    load_limits(&new, DROP_PODS);
    export(&old, ["d", "sum"], &[unlabelled(start), marker(start, 7), marker(start + 1000, 1)]);
    send_of_pods(&old, start - 2000, SUM, &[1]);
    send_of_pods(&old, start, SUM, &[1]);
    assert_eq!([(); 2].map(|()| sum_after_import(&old, &new, start)), [10.0; 2]);
    assert_eq!(promql(new.url(0), "d", start + 1000), json!([]));
}
