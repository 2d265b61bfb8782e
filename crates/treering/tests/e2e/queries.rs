//! Heavy queries across nodes: who helps with them, and when their work stops.

use std::{thread, time::Duration};

use reqwest::blocking::RequestBuilder;
use serde_json::Value;

use crate::{
    harness::{Cluster, HTTP, counter, eventually, now_millis, only_value, promql},
    senders::{deliver, remote_write, series},
};

const SERIES: u64 = 500;
const SECONDS: i64 = 10_000;

/// Three nodes, and some hours of series in one past range. Returns their start in seconds.
fn with_history(variables: &[(&str, &str)]) -> (Cluster, i64) {
    let history = ["--history", "2020-01-01T00:00:00Z=1"];
    let cluster = Cluster::start_with(tempfile::tempdir().unwrap(), 3, &history, variables);
    let start = now_millis() / 1000 - 2 * SECONDS;
    let one = |id: u64| {
        let samples = (0..=SECONDS).step_by(10).map(|at| ((start + at) * 1000, (at / 10) as f64));
        series(&[("__name__", "m"), ("id", &id.to_string())], &samples.collect::<Vec<_>>())
    };
    assert_eq!(deliver(remote_write(cluster.url(0), (0..SERIES).map(one).collect())).0, 204);
    (cluster, start)
}

/// Takes seconds with a window of minutes, and minutes with one of hours.
fn heavy(url: &str, start: i64, window: &str) -> RequestBuilder {
    let query = format!("sum(quantile_over_time(1, m[{window}]))");
    let times = [start, start + SECONDS, 1].map(|seconds| seconds.to_string());
    let form = [("query", &query), ("start", &times[0]), ("end", &times[1]), ("step", &times[2])];
    HTTP.post(format!("{url}/api/v1/query_range")).form(&form)
}

fn heavy_seconds(cluster: &Cluster) -> f64 {
    sum_of_series(cluster, r#"{class="heavy""#)
}

fn sum_of_series(cluster: &Cluster, part_of_name: &str) -> f64 {
    let of_node = |node| {
        let text =
            HTTP.get(format!("{}/metrics", cluster.url(node))).send().unwrap().text().unwrap();
        let lines = text.lines().filter(|line| line.contains(part_of_name));
        lines.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum::<f64>()
    };
    (0..3).map(of_node).sum()
}

fn assert_work_has_stopped(cluster: &Cluster) {
    thread::sleep(Duration::from_secs(1));
    let before = heavy_seconds(cluster);
    thread::sleep(Duration::from_secs(1));
    assert_eq!(heavy_seconds(cluster), before);
}

#[test]
fn a_heavy_query_is_shared_by_time_and_stops_everywhere_when_its_client_leaves() {
    let (cluster, start) = with_history(&[]);
    let shared = || {
        (0..3)
            .map(|node| counter(cluster.url(node), "treering_query_tasks_shared_total"))
            .sum::<u64>()
    };
    let mut minutes = 30..;
    // On a busy machine a helper may seem silent, and its piece then stays. Each window is a new question.
    eventually("a query that both other nodes help with", || {
        let before = shared();
        let window = format!("{}m", minutes.next()?);
        let (status, text) = deliver(heavy(cluster.url(0), start, &window));
        assert_eq!(status, 200, "{text}");
        let answer: Value = serde_json::from_str(&text).unwrap();
        let points = answer["data"]["result"][0]["values"].as_array().unwrap();
        let sums = points.iter().map(|point| point[1].as_str().unwrap().parse::<u64>().unwrap());
        assert!(sums.eq((0..=SECONDS as u64).map(|at| at / 10 * SERIES)));
        (shared() - before == 2).then_some(())
    });

    let before = heavy_seconds(&cluster);
    thread::scope(|scope| {
        for (node, window) in ["3h", "4h", "5h"].into_iter().enumerate() {
            let request = heavy(cluster.url(node), start, window).timeout(Duration::from_secs(3));
            scope.spawn(|| assert!(request.send().unwrap_err().is_timeout()));
        }
        eventually("heavy work", || (heavy_seconds(&cluster) > before).then_some(()));
        let small = promql(cluster.url(1), r#"m{id="7"}"#, (start + 50) * 1000);
        assert_eq!(only_value(&small), 5.0);
    });
    assert_work_has_stopped(&cluster);
}

#[test]
fn a_query_stops_everywhere_at_its_deadline() {
    let (cluster, start) = with_history(&[("TREERING_QUERY_TIMEOUT", "1s")]);
    for node in 0..3 {
        let response = heavy(cluster.url(node), start, "3h").send().unwrap();
        assert_eq!(response.status(), 503);
        assert!(response.text().unwrap().contains("--query-timeout"));
    }
    assert_work_has_stopped(&cluster);
}

#[test]
fn the_cpu_of_queries_is_counted_by_their_outcome() {
    let (cluster, start) = with_history(&[]);
    let series =
        |part, outcome| format!("treering_query_cpu_seconds_{part}{{outcome={outcome:?}}}");
    let seconds = |outcome| sum_of_series(&cluster, &series("sum", outcome));
    let count = |outcome| sum_of_series(&cluster, &series("count", outcome));
    assert_eq!(deliver(heavy(cluster.url(0), start, "10s")).0, 200);
    assert!(seconds("answered") > 0.0);
    let failed = count("failed");
    assert_eq!(heavy(cluster.url(0), start, "no window").send().unwrap().status(), 400);
    assert_eq!(["answered", "failed", "abandoned"].map(count), [1.0, failed + 1.0, 0.0]);

    // At least two of the three nodes send the task to another.
    let before = heavy_seconds(&cluster);
    for (node, window) in ["3h", "4h", "5h"].into_iter().enumerate() {
        let request = heavy(cluster.url(node), start, window).timeout(Duration::from_secs(2));
        assert!(request.send().unwrap_err().is_timeout());
    }
    eventually("the clients to be missed", || (count("abandoned") == 3.0).then_some(()));
    eventually("cancelled tasks", || (seconds("cancelled_task") > 0.0).then_some(()));
    eventually("most of the lost work to be counted", || {
        let lost = seconds("abandoned") + seconds("cancelled_task");
        (lost > 0.8 * (heavy_seconds(&cluster) - before)).then_some(())
    });
}
