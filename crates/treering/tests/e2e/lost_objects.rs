//! A node that crashed, and whose bucket then lost its manifest and some slots.

use std::{
    fs,
    path::{Path, PathBuf},
    thread::sleep,
    time::Duration,
};

use rustix::process::Signal;

use crate::{
    harness::{
        Cluster, HTTP, eventually, get_json, now_millis, only_value, promql, signal, treering,
    },
    senders::{count_all_signals, nanos, remote_write, series, write_all_signals},
};

const PREFIX: &str = "store/treering/dev";
const HOUR_MILLIS: i64 = 3_600_000;

pub fn slots(dir: &Path) -> Vec<PathBuf> {
    let logs = fs::read_dir(dir.join(PREFIX).join("writer")).unwrap();
    let slots = logs.flat_map(|log| fs::read_dir(log.unwrap().path().join("log")).unwrap());
    let mut slots = Vec::from_iter(slots.map(|slot| slot.unwrap().path()));
    slots.sort();
    slots
}

/// Writes three rounds of ten, two days ago, and loses the second. Returns where its slots were,
/// with their bytes, after checking that new records can be written and read.
pub fn lose_a_round(now: i64) -> (Cluster, Vec<(PathBuf, Vec<u8>)>) {
    let mut cluster = Cluster::start(1, &[]);
    let mut counts = Vec::new();
    for round in 0..3 {
        write_all_signals(cluster.url(0), round * 10..round * 10 + 10, now - 48 * HOUR_MILLIS);
        counts.push(slots(cluster.dir.path()).len());
    }
    signal(cluster.nodes[0].pid, Signal::KILL);
    let dir = std::mem::replace(&mut cluster.dir, tempfile::tempdir().unwrap());
    drop(cluster);
    fs::remove_file(dir.path().join("cluster.json")).unwrap();
    fs::remove_file(dir.path().join(PREFIX).join("db/0-0/manifest.obj")).unwrap();
    let lost = slots(dir.path()).drain(counts[0]..counts[1]).collect::<Vec<_>>();
    let lost = Vec::from_iter(lost.into_iter().map(|path| (path.clone(), fs::read(path).unwrap())));
    lost.iter().for_each(|(path, _)| fs::remove_file(path).unwrap());

    let cluster = Cluster::start_in(dir, 1, &[]);
    let url = cluster.url(0);
    // Some of these series are the lost slot's, and some are new.
    write_all_signals(url, 15..40, now);
    // A search returns whole traces, and so needs the lost spans of any time.
    let lines = [("query", r#"sum(count_over_time({probe="yes"}[1d]))"#), ("time", &nanos(now))];
    let lines = get_json(url, "/loki/api/v1/query", &lines)["data"]["result"].take();
    let samples = promql(url, r#"count({id=~".+"})"#, now);
    assert_eq!([only_value(&samples), only_value(&lines)], [25.0; 2]);
    let old = HTTP.get(format!("{url}/api/v1/query?query=probe_0[3d]")).send().unwrap();
    let status = old.status();
    let text = old.text().unwrap();
    assert!(
        status.is_server_error() && lost.iter().any(|(file, _)| text.contains(&object(file))),
        "{status} {text}"
    );
    (cluster, lost)
}

fn problems(url: &str) -> String {
    HTTP.post(format!("{url}/admin/fsck")).send().unwrap().text().unwrap()
}

pub fn object(file: &Path) -> String {
    file.with_extension("").to_str().unwrap().split_once("/treering/dev/").unwrap().1.into()
}

/// Puts an object back through the store, given the file that held it.
pub fn restore(cluster: &Cluster, file: &Path, bytes: Vec<u8>) {
    let store = &cluster.nodes[0].env;
    let bucket = object_store::aws::AmazonS3Builder::new()
        .with_endpoint(&store["AWS_ENDPOINT"])
        .with_allow_http(true)
        .with_bucket_name("treering")
        .with_access_key_id("operator")
        .with_secret_access_key(&store["AWS_SECRET_ACCESS_KEY"]);
    let bucket = bucket.build().unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let path = format!("dev/{}", object(file)).into();
    runtime.block_on(object_store::ObjectStoreExt::put(&bucket, &path, bytes.into())).unwrap();
}

#[test]
fn slots_that_are_restored_under_a_running_node_give_back_every_record() {
    let now = now_millis();
    let (cluster, lost) = lose_a_round(now);
    let url = cluster.url(0);
    lost.into_iter().for_each(|(file, bytes)| restore(&cluster, &file, bytes));
    eventually("the gaps to close", || {
        sleep(Duration::from_secs(1));
        problems(url).contains(r#""problems":[]"#).then_some(())
    });
    // Fifteen traces have a span at both times, and a search counts both.
    assert_eq!(count_all_signals(url, now - 48 * HOUR_MILLIS), [30, 30, 30 + 15]);
    assert_eq!(count_all_signals(url, now), [25, 25, 25 + 15]);
    let series = promql(url, r#"count(count by (id) (last_over_time({id=~".+"}[3d])))"#, now);
    assert_eq!(only_value(&series), 40.0);
}

#[test]
fn status_calls_a_database_with_a_gap_damaged_until_its_slots_are_back() {
    let (cluster, lost) = lose_a_round(now_millis());
    let status = || treering(&["status", "--url", cluster.url(0)]);
    let said = status();
    assert!(said.contains("database 0-0 is damaged: ") && !said.contains("serving"), "{said}");
    assert!(lost.iter().any(|(file, _)| said.contains(&object(file))), "{said}");
    lost.into_iter().for_each(|(file, bytes)| restore(&cluster, &file, bytes));
    eventually("a sound database", || {
        Some(status()).filter(|said| said.contains("serving") && !said.contains("damaged"))
    });
}

#[test]
fn a_sample_that_a_lost_slot_may_contradict_is_not_acknowledged_until_the_slot_is_back() {
    let now = now_millis();
    let (cluster, lost) = lose_a_round(now);
    let send = |id: u32, millis, value| {
        let name = format!("probe_{}", id % 7);
        let id = id.to_string();
        let sample = series(&[("__name__", &name), ("id", &id)], &[(millis, value)]);
        let reply = remote_write(cluster.url(0), vec![sample]).send().unwrap();
        (reply.status().as_u16(), reply.text().unwrap())
    };
    let then = now - 48 * HOUR_MILLIS;
    // Their first values are in the lost slot, and in a later one. The third series is new.
    for id in [12, 25, 99] {
        let (status, text) = send(id, then, 2.0);
        assert!(status == 503 && text.contains("/log/"), "{status} {text}");
    }
    assert_eq!([send(25, then - 1, 2.0).0, send(25, then + 1, 2.0).0], [204; 2]);
    lost.into_iter().for_each(|(file, bytes)| restore(&cluster, &file, bytes));
    eventually("the new series' sample", || (send(99, then, 2.0).0 == 204).then_some(()));
    assert_eq!(
        [send(12, then, 2.0).0, send(25, then, 2.0).0, send(12, then, 1.0).0],
        [400, 400, 204]
    );
}

#[test]
fn slots_whose_loss_is_accepted_take_no_other_line_or_span_with_them() {
    let now = now_millis();
    let (cluster, lost) = lose_a_round(now);
    let url = cluster.url(0);
    let mut said = String::new();
    for object in lost.iter().map(|(file, _)| object(file)) {
        if problems(url).contains(&object) {
            said += &treering(&["accept-loss", &object, "--url", url]);
        }
    }
    for signal in ["metrics", "logs", "traces"] {
        assert!(said.contains(&format!("{signal} of database 0-0")), "{said}");
    }
    // The samples after a lost slot may belong to series that it defined. Ten traces are left
    // with a span at both times.
    assert_eq!(count_all_signals(url, now - 48 * HOUR_MILLIS), [10, 20, 20 + 10]);
    assert_eq!(count_all_signals(url, now), [25, 25, 25 + 10]);
    assert!(treering(&["fsck", "--url", url]).contains("no problems"));
}
