//! The files in `deploy/`, against what a node really exports.

use std::{fs, path::Path, process::Command};

use serde_json::Value;

use crate::harness::{Cluster, HTTP, client, now_millis, output, promql, write_file};

const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

fn read(name: &str) -> String {
    fs::read_to_string(Path::new(DEPLOY).join(name)).unwrap()
}

#[test]
fn a_new_node_exports_every_metric_that_the_alerts_dashboard_and_autoscaler_name() {
    let cluster = Cluster::start(1, &[]);
    let metrics = HTTP.get(format!("{}/metrics", cluster.url(0))).send().unwrap().text().unwrap();
    let exported: Vec<_> =
        metrics.lines().filter_map(|line| line.split([' ', '{']).next()).collect();
    for file in ["prometheus/alerts.yml", "grafana/dashboard.json", "kubernetes/autoscaler.yaml"] {
        let text = read(file);
        let words = text.split(|c: char| !c.is_alphanumeric() && c != '_');
        let named: Vec<_> = words
            .filter(|word| word.starts_with("treering_") || word.starts_with("process_"))
            .collect();
        assert!(!named.is_empty(), "{file} names no metric");
        for name in named {
            assert!(exported.contains(&name), "{file} names {name}, which is not exported");
        }
    }
    for name in metrics.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.split(' ').next()) {
        assert!(metrics.contains(&format!("# HELP {name} ")), "{name} has no help");
    }

    let dashboard: Value = serde_json::from_str(&read("grafana/dashboard.json")).unwrap();
    for panel in dashboard["panels"].as_array().unwrap() {
        for target in panel["targets"].as_array().unwrap() {
            let query = target["expr"].as_str().unwrap().replace("$__rate_interval", "1m");
            assert!(promql(cluster.url(0), &query, now_millis()).is_array(), "{query}");
        }
    }

    let Some(promtool) = client("promtool") else { return };
    let scraped = fs::File::open(write_file(cluster.dir.path(), "metrics", &metrics)).unwrap();
    output(Command::new(promtool).args(["check", "metrics"]).stdin(scraped));
}

/// The simulation shows that a relieved node passes this probe, and fails the plain one.
#[test]
fn pods_are_probed_in_a_way_that_a_relieved_node_passes() {
    let path = "/ready?despite=relief";
    for file in ["kubernetes/treering.yaml", "helm/treering/templates/deployments.yaml"] {
        let text = read(file);
        let probe = text.split_once("readinessProbe:\n").unwrap().1.lines().next().unwrap();
        assert!(probe.contains(&format!("{path:?}")), "{file}: {probe}");
    }
    let cluster = Cluster::start(1, &[]);
    crate::harness::await_ready(&format!("{}{path}", cluster.url(0)));
}

#[test]
fn promtool_accepts_the_configuration_and_each_alert_fires_only_on_its_fault() {
    let tests = read("prometheus/alerts.test.yml");
    for line in read("prometheus/alerts.yml").lines() {
        if let Some((_, alert)) = line.split_once("- alert: ") {
            assert!(tests.contains(alert), "{alert} has no test");
        }
    }
    let Some(promtool) = client("promtool") else { return };
    for args in [
        &["check", "config", "--syntax-only", "prometheus.yml"][..],
        &["check", "rules", "alerts.yml"],
        &["test", "rules", "alerts.test.yml"],
    ] {
        output(
            Command::new(&promtool).args(args).current_dir(Path::new(DEPLOY).join("prometheus")),
        );
    }
}
