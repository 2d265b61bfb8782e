//! Every writer and reader of series goes by the scheme of keys that the bucket was founded with.

use std::fs;

use serde_json::{Value, json};
use treering_core::Stats;

use crate::{
    harness::{Cluster, HTTP, eventually, now_millis, only_value, promql, treering},
    senders::{deliver, remote_write, series},
    translation::{post, resource},
};

const JOBS: usize = 60;
const PODS: usize = 10;

fn scrape(url: &str, millis: i64) {
    let one = |number: usize| {
        let job = (number % JOBS).to_string();
        let pod = number.to_string();
        series(&[("__name__", "wait_bucket"), ("job", &job), ("pod", &pod)], &[(millis, 1.0)])
    };
    assert_eq!(deliver(remote_write(url, (0..JOBS * PODS).map(one).collect())).0, 204);
}

/// A sum, and how many databases it met.
fn sum(url: &str, selector: &str, millis: i64) -> (usize, usize) {
    let parameters =
        [("query", format!("sum({selector})")), ("time", (millis / 1000 + 1).to_string())];
    let request = HTTP.get(format!("{url}/api/v1/query")).query(&parameters);
    let response = request.header("x-treering-stats", 1).send().unwrap();
    let stats: Stats =
        serde_json::from_slice(response.headers()["x-treering-stats"].as_bytes()).unwrap();
    let reply: Value = response.error_for_status().unwrap().json().unwrap();
    (only_value(&reply["data"]["result"]) as usize, stats.databases.len())
}

fn check_rules_and_deltas(url: &str, millis: i64) {
    let rules = json!([
        {"record": "recorded_sum", "expr": "sum by (job) (wait_bucket)"},
        {"alert": "Waiting", "expr": "sum by (job) (wait_bucket) > 0"},
    ]);
    let group = json!({"name": "all", "interval": "1s", "rules": rules});
    let request = HTTP.post(format!("{url}/config/v1/rules/a")).body(group.to_string());
    assert_eq!(deliver(request).0, 202);
    for metric in ["recorded_sum", "ALERTS"] {
        eventually(metric, || {
            let all = promql(url, metric, now_millis());
            let one = promql(url, &format!("{metric}{{job='7'}}"), now_millis());
            (all.get(JOBS - 1).is_some() && one.get(0).is_some()).then_some(())
        });
    }

    let point = json!({"timeUnixNano": millis * 1_000_000, "asInt": 1});
    let deltas = json!({"aggregationTemporality": 1, "dataPoints": [point]});
    let metrics = (0..20).map(|number| json!({"name": format!("delta{number}"), "sum": deltas}));
    let export =
        json!({"resourceMetrics": [resource(&[("service.instance.id", "a")], metrics.collect())]});
    assert_eq!(post(url, "metrics", &export), json!({}));
    assert_eq!(only_value(&promql(url, "count({__name__=~'delta.+'})", millis + 1)), 20.0);
}

fn check_scheme(scheme: &str, other: &str, databases_of_all_jobs: usize) {
    let mut cluster = Cluster::start(3, &[("TREERING_KEYS", scheme)]);
    let millis = now_millis();
    scrape(cluster.url(0), millis);
    check_rules_and_deltas(cluster.url(1), millis);

    let dir = std::mem::replace(&mut cluster.dir, tempfile::tempdir().unwrap());
    drop(cluster);
    fs::remove_file(dir.path().join("cluster.json")).unwrap();
    let cluster = Cluster::start_in(dir, 3, &[("TREERING_KEYS", other)]);
    let url = cluster.url(2);
    assert!(treering(&["settings", "--url", url]).contains(&format!("keys {scheme}")));
    scrape(url, millis + 1);
    assert_eq!(sum(url, "wait_bucket", millis + 1), (JOBS * PODS, databases_of_all_jobs));
    assert_eq!(sum(url, "wait_bucket{job='7'}", millis + 1), (PODS, 4));
}

#[test]
fn by_job_a_histogram_lies_in_every_range_and_one_job_of_it_in_four() {
    check_scheme("by-job", "by-name", 12);
}

#[test]
fn by_name_a_histogram_lies_in_four_ranges() {
    check_scheme("by-name", "by-job", 4);
}

#[test]
fn replicas_that_differ_in_their_job_are_refused_where_they_would_count_twice() {
    for (scheme, expected) in [("by-job", 400), ("by-name", 204)] {
        let cluster = Cluster::start(1, &[("TREERING_KEYS", scheme)]);
        let labels = [("__name__", "up"), ("__replica_labels__", "job"), ("job", "a")];
        let replica = series(&labels, &[(now_millis(), 1.0)]);
        let (status, reply) = deliver(remote_write(cluster.url(0), vec![replica]));
        assert_eq!(status, expected, "{reply}");
    }
}
