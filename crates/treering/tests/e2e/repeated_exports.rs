//! An export that is run again, after the cluster has dropped some of what it had exported.

use std::{collections::BTreeSet, fs::File, process::Command};

use parquet::{file::reader::SerializedFileReader, record::RowAccessor};
use serde_json::json;

use crate::{
    harness::{Cluster, HTTP, TREERING, now_millis},
    moving_out::transfer,
    senders::{deliver, loki_push, nanos, remote_write, series, write_all_signals},
};

#[test]
fn a_repeated_export_keeps_the_rows_that_the_cluster_no_longer_has_and_doubles_none() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let start = (now_millis() / 7_200_000 - 1) * 7_200_000;
    let folder = cluster.dir.path().join("out").display().to_string();
    let assert_exports = |signal, rows: u32| {
        let said = transfer(&["export", &folder], signal, [start, start + 600_000], url);
        assert!(said.contains(&format!("-part.parquet: {rows} rows")), "{signal}: {said}");
    };
    let twins = vec![json!([nanos(start + 1000), "again"]); 3];
    let streams = json!([{"stream": {"app": "debug"}, "values": twins}]);
    assert_eq!(deliver(loki_push(url, streams)).0, 204);
    assert_exports("logs", 3);

    let deletion = HTTP.post(format!("{url}/loki/api/v1/delete"));
    assert_eq!(deliver(deletion.query(&[("query", "{app=`debug`}")])).0, 204);
    for (numbers, rows) in [(0..5, 5), (5..9, 9)] {
        write_all_signals(url, numbers, start + 300_000);
        assert_exports("logs", rows + 3);
        assert_exports("traces", rows);
        assert_exports("metrics", rows);
    }
}

#[test]
fn a_repeated_export_adds_late_records_to_a_whole_hours_file() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let start = (now_millis() / 3_600_000 - 3) * 3_600_000;
    let folder = cluster.dir.path().join("out").display().to_string();
    for (numbers, outcome) in [(0..5, "5 rows"), (5..9, "9 rows"), (5..9, "there already")] {
        write_all_signals(url, numbers, start + 1000);
        let said = transfer(&["export", &folder], "traces", [start, start + 3_600_000], url);
        assert!(said.contains(&format!("Z.parquet: {outcome}")), "{said}");
    }
}

#[test]
fn a_repeated_export_has_one_replica_of_a_pair_whose_first_was_behind() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let start = (now_millis() / 7_200_000 - 1) * 7_200_000;
    let folder = cluster.dir.path().join("out").display().to_string();
    let replica = |name, phase: i64, scrapes: i64| {
        let samples = Vec::from_iter((0..scrapes).map(|at| (start + phase + at * 15_000, 1.0)));
        ["__replica__", "prometheus_replica"]
            .map(|label| series(&[("__name__", label), (label, name)], &samples))
    };
    for scrapes in [39, 80] {
        let pair = [replica("a", 0, scrapes), replica("b", 7000, 79)].concat();
        assert_eq!(deliver(remote_write(url, pair)).0, 204);
        let said = transfer(&["export", &folder], "metrics", [start, start + 1_800_000], url);
        assert!(scrapes < 80 || said.contains(": 160 rows"), "{said}");
    }
}

/// The times of the rows in a folder's one file of samples.
fn exported_millis(folder: &str) -> BTreeSet<i64> {
    let file = std::fs::read_dir(format!("{folder}/metrics")).unwrap().next().unwrap().unwrap();
    let rows = SerializedFileReader::new(File::open(file.path()).unwrap()).unwrap().into_iter();
    rows.map(|row| row.unwrap().get_timestamp_millis(0).unwrap()).collect()
}

#[test]
fn the_exported_rows_of_a_pair_stay_when_its_other_replica_sends_its_backlog() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let start = (now_millis() / 7_200_000 - 2) * 7_200_000;
    let folder = cluster.dir.path().join("out").display().to_string();
    let mut exports = Vec::new();
    for (replica, phase, scrapes) in
        [("b", 1000, 0..120), ("a", 0, 0..60), ("a", 0, 68..150), ("a", 0, 149..150)]
    {
        let samples =
            Vec::from_iter(scrapes.map(|at| (start + phase + at * 15_000, (at * at % 11) as f64)));
        let labels = [("__name__", "sessions_count"), ("__replica__", replica)];
        assert_eq!(deliver(remote_write(url, vec![series(&labels, &samples)])).0, 204);
        transfer(&["export", &folder], "metrics", [start, start + 3_600_000], url);
        exports.push(exported_millis(&folder));
    }
    assert!(exports.is_sorted_by(|earlier, later| earlier.is_subset(later)));
    assert_eq!(Vec::from_iter(exports.iter().map(BTreeSet::len)), [120, 120, 150, 150]);
}

#[test]
fn an_export_refuses_a_folder_that_another_is_writing_to() {
    let cluster = Cluster::start(1, &[]);
    let logs = cluster.dir.path().join("logs");
    std::fs::create_dir(&logs).unwrap();
    let other = File::open(logs).unwrap();
    other.lock().unwrap();
    let mut export = Command::new(TREERING);
    let start = (now_millis() / 1000 - 60).to_string();
    export.args(["export", "--signal", "logs", "--start", &start, "--url", cluster.url(0)]);
    let said = String::from_utf8(export.arg(cluster.dir.path()).output().unwrap().stderr).unwrap();
    assert!(said.contains("another export"), "{said}");
}
