//! What a query costs once a cutover has spread its metric over more nodes.

use serde_json::Value;
use treering_core::{Batch, KeyScheme, Labels, Matcher, Stats, Tenant};
use treering_metrics::SampleBatch;

use crate::{
    harness::{Cluster, HTTP, counter, eventually, now_millis, only_value, promql, treering},
    senders::{deliver, remote_write, series},
};

const SERIES: usize = 4000;
const SUM: &str = "sum(sum_over_time(large[5m]))";

/// Pods whose series all lie in the first of the metric's four intervals of keys.
fn pods_of_one_family() -> Vec<String> {
    let family = KeyScheme::default()
        .series_keys(&Tenant::default(), &[Matcher::equal("__name__", "large")])
        .ranges()[0];
    let is_in_it = |pod: &String| {
        let mut batch = SampleBatch::new(&Tenant::default());
        batch.series(Labels::from_pairs([("__name__", "large"), ("pod", pod)]).iter());
        batch.float(0, 0.0);
        family.contains(batch.places()[0].0)
    };
    (0..usize::MAX).map(|pod| pod.to_string()).filter(is_in_it).take(SERIES).collect()
}

fn cold_read(cluster: &Cluster, query: &str, millis: i64) -> Stats {
    for node in &cluster.nodes {
        let emptied = HTTP.post(format!("{}/admin/empty-caches", node.url)).send();
        emptied.unwrap().error_for_status().unwrap();
    }
    let time = (millis as f64 / 1000.0).to_string();
    let request = HTTP.get(format!("{}/api/v1/query", cluster.url(0)));
    let request = request.query(&[("query", query), ("time", &time)]).header("x-treering-stats", 1);
    let response = request.send().unwrap().error_for_status().unwrap();
    serde_json::from_slice(response.headers()["x-treering-stats"].as_bytes()).unwrap()
}

/// Waits for a new epoch to begin, and returns its status and its start in milliseconds.
pub fn cut_over(url: &str, ranges: &str) -> (Value, i64) {
    treering(&["scale", ranges, "--url", url]);
    let status = || -> Value {
        serde_json::from_str(&treering(&["status", "--json", "--url", url])).unwrap()
    };
    let epoch = status()["epochs"].as_array_mut().unwrap().pop().unwrap();
    let cutover = epoch["start"].as_i64().unwrap() / 1_000_000;
    eventually("the cutover", || {
        (status()["time"].as_i64().unwrap() / 1_000_000 > cutover).then_some(())
    });
    (epoch, cutover)
}

#[test]
fn a_jobs_files_are_read_once_after_a_cutover_has_cut_its_histogram_anew() {
    let cluster =
        Cluster::start(4, &[("TREERING_MAX_FUTURE", "10s"), ("TREERING_FLUSH_INTERVAL", "2s")]);
    let url = cluster.url(0);
    let millis = now_millis();
    let one = |pod: usize| {
        let labels = [
            ("__name__", "large_bucket"),
            ("job", &(pod % 200).to_string()),
            ("pod", &pod.to_string()),
        ];
        series(&labels, &[(millis, 1.0)])
    };
    assert_eq!(deliver(remote_write(url, (0..SERIES).map(one).collect())).0, 204);
    let (_, cutover) = cut_over(url, "24");
    eventually("every flush", || {
        let unflushed =
            cluster.nodes.iter().map(|node| counter(&node.url, "treering_unflushed_bytes"));
        (unflushed.sum::<u64>() == 0).then_some(())
    });
    let cost_at = |millis| {
        let mut bytes = 0;
        let mut databases = 0;
        for job in 0..5 {
            let query = format!("sum(sum_over_time(large_bucket{{job='{job}'}}[5m]))");
            let stats = cold_read(&cluster, &query, millis);
            bytes += stats.bytes_fetched;
            databases += stats.databases.len();
        }
        (bytes, databases)
    };
    let (bytes_after, databases_after) = cost_at(cutover + 1);
    let (bytes_before, databases_before) = cost_at(cutover - 1);
    assert!(bytes_after < 2 * bytes_before, "{bytes_before} bytes, and then {bytes_after}");
    // Those of both epochs, and at most one more for each interval that was heavy enough to be cut.
    assert!(databases_after <= 3 * databases_before, "{databases_before}, then {databases_after}");
}

#[test]
fn a_metric_that_a_cutover_has_spread_is_summed_whole() {
    let cluster =
        Cluster::start(4, &[("TREERING_MAX_FUTURE", "10s"), ("TREERING_FLUSH_INTERVAL", "2s")]);
    let url = cluster.url(0);
    let pods = pods_of_one_family();
    let scrape = |millis| {
        for some in pods.chunks(200) {
            let one =
                |pod: &String| series(&[("__name__", "large"), ("pod", pod)], &[(millis, 1.0)]);
            assert_eq!(deliver(remote_write(url, some.iter().map(one).collect())).0, 204);
        }
    };
    scrape(now_millis());
    let (epoch, cutover) = cut_over(url, "8");
    assert_eq!(epoch["databases"][7]["first_key"].as_u64().unwrap() >> 62, 0, "{epoch}");
    eventually("a flush", || {
        (cold_read(&cluster, SUM, cutover - 1).bytes_fetched > 0).then_some(())
    });

    // The selector turns hot while both epochs are written.
    for round in 1..=2 {
        scrape(cutover + round);
        scrape(cutover - round);
        for ask in 0..8 {
            let sum = promql(cluster.url(ask % 4), SUM, cutover + 100 * round + ask as i64);
            assert_eq!(only_value(&sum) as i64, SERIES as i64 * (1 + 2 * round));
        }
    }

    // A graph in many phases gets standing sums on both sides, which each late scrape voids.
    for phase in 0..8 {
        scrape(cutover - 1000 * phase - 500);
        let graph = |cache_control| -> Value {
            let [start, end] = [-60, 30].map(|after| (cutover / 1000 + after - phase).to_string());
            let url = format!("{}/api/v1/query_range", cluster.url(phase as usize % 4));
            let range = [("query", SUM), ("start", &start), ("end", &end), ("step", "15")];
            let request = HTTP.get(url).query(&range).header("cache-control", cache_control);
            request.send().unwrap().error_for_status().unwrap().json().unwrap()
        };
        let kept = graph("max-age=60");
        assert_eq!(kept, graph("no-store"));
        let last = kept["data"]["result"][0]["values"].as_array().unwrap().last().unwrap();
        assert_eq!(last[0], cutover / 1000 + 30 - phase);
        assert_eq!(last[1], (SERIES as i64 * (6 + phase)).to_string());
    }
}
