//! Leases and settings on real processes: joining, a sick writer, and retention.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    process::Command,
    time::Instant,
};

use serde_json::{Value, json};

use crate::{
    harness::{
        Cluster, HTTP, Running, TREERING, counter, eventually, free_ports, get_json, now_millis,
        only_value, promql, treering,
    },
    senders::{count_all_signals, deliver, remote_write, series, write_all_signals},
};

const DAY_MILLIS: i64 = 86_400_000;

fn owners(url: &str) -> BTreeSet<String> {
    let status = get_json(url, "/admin/status", &[]);
    let databases = status["epochs"][0]["databases"].as_array().unwrap();
    databases.iter().filter_map(|database| Some(database["owner"].as_str()?.to_owned())).collect()
}

#[test]
fn an_idle_database_takes_under_80_kib() {
    const RANGES: u64 = 512;
    let history = format!("2020-01-01T00:00:00Z={RANGES}");
    let cluster =
        Cluster::start_with(tempfile::tempdir().unwrap(), 1, &["--history", &history], &[]);
    let gauge = |name| counter(cluster.url(0), name);
    eventually("all to open", || (gauge("treering_databases_owned") >= RANGES).then_some(()));
    eventually("the openings' memory to be freed", || {
        let heap_bytes = gauge("treering_memory_allocated_bytes");
        (1..RANGES * (80 << 10)).contains(&heap_bytes).then_some(())
    });
}

#[test]
fn one_new_node_lengthens_the_retention_until_a_command_and_its_ignored_flags_are_reported() {
    let cluster = Cluster::start(1, &[("TREERING_RETENTION", "1h")]);
    let url = cluster.url(0);
    let log = cluster.dir.path().join("new.log");
    let address = format!("127.0.0.1:{}", free_ports(1));
    let mut serve = Command::new(TREERING);
    serve.args(["serve", "--store", "s3://treering/dev", "--listen", &address]);
    serve.args(["--retention=400d", "--max-future=2d"]);
    let _node =
        Running::start(serve.envs(&cluster.nodes[0].env).stderr(File::create(&log).unwrap()));
    let settings = |args: &[&str]| treering(&[&["settings", "--url", url], args].concat());
    let has_logged = |text| fs::read_to_string(&log).unwrap().contains(text).then_some(());

    eventually("its warning", || has_logged("--max-future 2d (the cluster has 10m) is ignored"));
    let said = settings(&[]);
    assert!(said.starts_with("retention 400d, ") && said.contains("max-future 10m"), "{said}");
    assert!(said.contains(&format!("--retention 1h (the cluster has 400d) is ignored on {url}")));
    assert_eq!(has_logged("--retention"), None);

    settings(&["--retention", "7d", "--delete-older"]);
    eventually("another", || has_logged("--retention 400d (the cluster has 7d) is ignored"));
    let said = treering(&["status", "--url", url]);
    assert!(said.contains(&format!("400d (the cluster has 7d) is ignored on http://{address}")));
}

#[test]
fn a_new_node_takes_ranges_with_no_epoch_and_one_that_cannot_put_loses_them() {
    let cluster = Cluster::start(2, &[]);
    let url = cluster.url(0);
    let address = format!("127.0.0.1:{}", free_ports(1));
    write_all_signals(url, 0..100, now_millis());
    let mut serve = Command::new(TREERING);
    serve.args(["serve", "--store", "s3://treering/dev", "--listen", &address]);
    let _node = Running::start(serve.envs(&cluster.nodes[0].env).env("AWS_ACCESS_KEY_ID", "new"));
    let newcomer = format!("http://{address}");
    eventually("the new node to own a range", || owners(url).contains(&newcomer).then_some(()));

    let faults = format!("{}/_faults", cluster.nodes[0].env["AWS_ENDPOINT"]);
    let rule = json!({"fault": "internal_error", "key_id": "new", "operations": ["put"]});
    HTTP.put(&faults).json(&json!({"rules": [rule]})).send().unwrap().error_for_status().unwrap();
    let began = Instant::now();
    write_all_signals(url, 100..200, now_millis());
    println!("writes waited {:?}", began.elapsed());
    // Its standby serves before the map says so, which takes one write of the map.
    let written_at = Instant::now();
    eventually("the map to show it", || (!owners(url).contains(&newcomer)).then_some(()));
    assert!(written_at.elapsed().as_secs() < 5);
    assert!(treering(&["status", "--url", url]).contains(&format!("{newcomer} is cordoned")));
    assert_eq!(count_all_signals(&newcomer, now_millis()), [200; 3]);
    assert_eq!(get_json(url, "/admin/status", &[])["epochs"].as_array().unwrap().len(), 1);
    HTTP.delete(&faults).send().unwrap();
}

#[test]
fn retention_is_raised_and_shortened_by_command_and_a_fast_clock_is_accepted() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let now = now_millis();
    let write = |at| deliver(remote_write(url, vec![series(&[("__name__", "m")], &[(at, 1.0)])])).0;
    let count = || only_value(&promql(url, "count_over_time(m[500d])", now + DAY_MILLIS));
    let settings = |args: &[&str]| treering(&[&["settings", "--url", url], args].concat());
    assert_eq!([write(now + 540_000), write(now + 900_000)], [204, 400]);
    assert_eq!(write(now - 100 * DAY_MILLIS), 400);

    assert!(settings(&["--retention", "400d"]).starts_with("retention 400d, floor "));
    assert_eq!((write(now - 100 * DAY_MILLIS), count()), (204, 2.0));

    let mut shorten = Command::new(TREERING);
    let refused = shorten.args(["settings", "--url", url, "--retention", "7d"]).output().unwrap();
    let said = String::from_utf8(refused.stderr).unwrap();
    assert!(!refused.status.success() && said.contains("--delete-older"), "{said}");
    assert_eq!(count(), 2.0);

    settings(&["--retention", "7d", "--delete-older"]);
    assert_eq!(count(), 1.0);
    assert!(treering(&["status", "--url", url]).contains("retention 7d, floor "));
    let status: Value = get_json(url, "/admin/status", &[]);
    let floor_age = now - status["floor"].as_i64().unwrap() / 1_000_000;
    assert!((floor_age - 7 * DAY_MILLIS).abs() < 120_000, "{floor_age}");
}
