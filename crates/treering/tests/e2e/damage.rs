//! A bucket that has lost its files of metrics, labels among them.

use std::fs;

use serde_json::json;

use crate::{
    harness::{Cluster, HTTP, eventually, get_json, now_millis, only_value},
    senders::{deliver, loki_push, nanos, remote_write, series},
};

#[test]
fn lost_labels_close_only_metrics_and_end_the_epoch() {
    let (mut cluster, now) = (Cluster::start(1, &[]), now_millis() - 1000);
    let sample = |url: &str| remote_write(url, vec![series(&[("__name__", "m")], &[(now, 1.0)])]);
    assert_eq!(deliver(sample(cluster.url(0))).0, 204);
    let dir = std::mem::replace(&mut cluster.dir, tempfile::tempdir().unwrap());
    // A shutdown flushes.
    drop(cluster);
    fs::remove_file(dir.path().join("cluster.json")).unwrap();
    let (files, aside) = ("store/treering/dev/db/0-0/segments", dir.path().join("aside"));
    fs::rename(dir.path().join(files), aside).unwrap();

    let cluster = Cluster::start_in(dir, 1, &[]);
    let url = cluster.url(0);
    let line = json!([{"stream": {"app": "a"}, "values": [[nanos(now), "kept"]]}]);
    assert_eq!(deliver(loki_push(url, line)).0, 204);
    let count = [("query", r#"count_over_time({app="a"}[1h])"#)];
    assert_eq!(only_value(&get_json(url, "/loki/api/v1/query", &count)["data"]["result"]), 1.0);
    for request in [sample(url), HTTP.get(format!("{url}/api/v1/query?query=m"))] {
        let response = request.send().unwrap();
        let (status, text) = (response.status(), response.text().unwrap());
        assert!(status.is_server_error() && text.contains("0-0/segments/"), "{status} {text}");
    }
    eventually("a new epoch", || get_json(url, "/admin/status", &[])["epochs"].get(1).cloned());
}
