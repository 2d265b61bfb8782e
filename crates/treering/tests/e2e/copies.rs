//! A copy of a bucket, under the same name in another store, while the original's nodes run.

use std::{fs, path::Path, process::Command, thread, time::Duration};

use rustix::process::Signal;
use tempfile::TempDir;

use crate::{
    fixture::{FORMAT_1, copy_objects},
    harness::{
        Cluster, Running, TREERING, await_ready, eventually, free_ports, get_json, now_millis,
        only_value, promql, signal, treering,
    },
    reads::await_flushed,
    senders::{count_all_signals, write_all_signals},
};

fn copy_store(cluster: &Cluster) -> TempDir {
    // The map is replaced often, which fails a copy now and then.
    eventually("a copy", || {
        let dir = tempfile::tempdir().unwrap();
        let mut copy = Command::new("cp");
        copy.arg("-r").arg(cluster.dir.path().join("store")).arg(dir.path());
        copy.output().unwrap().status.success().then_some(())?;
        // One that was copied after the map may be newer, which would show the map as outdated.
        fs::remove_dir_all(dir.path().join("store/treering/dev/spare")).ok()?;
        Some(dir)
    })
}

#[test]
fn fsck_finds_each_signals_records_in_the_log_of_another_database() {
    // Only in format 1 does a slot not say whose its records are.
    let dir = tempfile::tempdir().unwrap();
    let address = format!("127.0.0.1:{}", free_ports(1));
    let store = dir.path().join("store");
    copy_objects(&Path::new(FORMAT_1).join("bucket"), &store.join("treering/dev"));
    let log_of = |database: &str| store.join(format!("treering/dev/db/{database}/log/80"));
    fs::remove_dir_all(log_of("1-1")).unwrap();
    fs::rename(log_of("1-0"), log_of("1-1")).unwrap();

    let mut serve = Command::new(TREERING);
    let _store = Running::start(serve.args(["store", "--listen", &address, "--dir"]).arg(store));
    await_ready(&format!("http://{address}/_stats"));
    let mut fsck = Command::new(TREERING);
    fsck.args(["fsck", "--store", "s3://treering/dev"]).env_clear();
    fsck.env("AWS_ACCESS_KEY_ID", "fsck").env("AWS_REGION", "us-east-1");
    fsck.env("AWS_SECRET_ACCESS_KEY", treering_devstore::SECRET_ACCESS_KEY);
    let said = fsck.env("AWS_ENDPOINT", format!("http://{address}")).output().unwrap().stdout;
    let said = String::from_utf8(said).unwrap();
    assert!(
        said.contains("log/80/000000000000 is damaged: sample")
            && !said.contains("spare")
            && !said.contains("backup"),
        "{said}"
    );
    for signal in ["logs", "traces"] {
        assert!(said.contains(&format!("problem: {signal} in the log of database 1-1")), "{said}");
    }
}

#[test]
fn nodes_on_a_copy_form_a_cluster_of_their_own_and_leave_the_original_alone() {
    let original = Cluster::start(2, &[]);
    let now = now_millis() - 1000;
    write_all_signals(original.url(0), 0..50, now);
    let dir = copy_store(&original);

    let members = |url: &str| -> Vec<String> {
        let status = get_json(url, "/admin/status", &[]);
        status["members"].as_array().unwrap().iter().map(|m| m["address"].to_string()).collect()
    };
    let before = members(original.url(0));
    let copy = thread::scope(|scope| {
        let starting = scope.spawn(|| Cluster::start_in(dir, 2, &[]));
        while !starting.is_finished() {
            assert_eq!(members(original.url(0)), before);
            thread::sleep(Duration::from_millis(100));
        }
        starting.join().unwrap()
    });
    write_all_signals(copy.url(0), 50..80, now);
    write_all_signals(original.url(1), 100..110, now);
    assert_eq!(count_all_signals(copy.url(1), now), [80; 3]);
    assert_eq!(count_all_signals(original.url(0), now), [60; 3]);
    assert!(members(copy.url(0)).iter().all(|address| !before.contains(address)));
    for cluster in [&original, &copy] {
        assert!(treering(&["fsck", "--url", cluster.url(0)]).contains("no problems"));
    }
}

#[test]
fn a_copys_node_on_a_members_port_answers_none_of_the_originals_queries() {
    let original = Cluster::start(2, &[("TREERING_FLUSH_INTERVAL", "1s")]);
    let querier = original.url(0);
    let old = now_millis() - 600_000;
    let dir = copy_store(&original);
    let store = format!("127.0.0.1:{}", free_ports(1));
    write_all_signals(querier, 0..200, old);
    await_flushed(querier);
    let mut serve = Command::new(TREERING);
    serve.args(["store", "--listen", &store, "--dir"]).arg(dir.path().join("store"));
    let _store = Running::start(&mut serve);

    original.hold_map();
    let mut moved = original.nodes[1].clone();
    signal(moved.pid, Signal::KILL);
    eventually("the port to close", || std::net::TcpStream::connect(&moved.url[7..]).err());
    moved.env.insert("AWS_ENDPOINT".into(), format!("http://{store}"));
    let _stranger = moved.start_again();
    await_ready(&format!("{}/ready", moved.url));
    let query = r#"sum(count_over_time({__name__=~"probe_.*"}[1d]))"#;
    assert_eq!(only_value(&promql(querier, query, old + 1000)), 200.0);
}
