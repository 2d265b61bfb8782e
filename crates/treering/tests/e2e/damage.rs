//! A bucket that has lost files, labels among them, or has damaged objects.

use std::{fs, path::PathBuf};

use rustix::process::Signal;
use serde_json::json;
use tempfile::TempDir;

use crate::{
    harness::{
        Cluster, HTTP, eventually, get_json, now_millis, only_value, promql, signal, treering,
        write_file,
    },
    lost_objects::{object, restore, slots},
    senders::{deliver, loki_push, nanos, otlp_spans, remote_write, series, span},
};

const HOUR_MS: i64 = 3_600_000;

fn write(url: &str, time_ms: i64, value: f64) {
    let sample = remote_write(url, vec![series(&[("__name__", "m")], &[(time_ms, value)])]);
    assert_eq!(deliver(sample).0, 204);
}

/// The status and text of the answer for `m`.
fn ask(url: &str, time_ms: i64) -> (u16, String) {
    let response = HTTP.get(format!("{url}/api/v1/query?query=m&time={}", time_ms / 1000 + 1));
    let response = response.send().unwrap();
    (response.status().as_u16(), response.text().unwrap())
}

#[test]
fn after_labels_are_lost_only_the_queries_that_need_them_fail() {
    let mut cluster = Cluster::start(1, &[]);
    let now = now_millis() - 2000;
    write(cluster.url(0), now - HOUR_MS, 1.0);
    let dir = std::mem::replace(&mut cluster.dir, tempfile::tempdir().unwrap());
    // A shutdown flushes.
    drop(cluster);
    fs::remove_file(dir.path().join("cluster.json")).unwrap();
    let databases = fs::read_dir(dir.path().join("store/treering/dev/db")).unwrap();
    let folders = databases.map(|database| database.unwrap().path().join("segments"));
    let files = folders.filter_map(|folder| fs::read_dir(folder).ok()).flatten();
    assert!(files.map(|file| fs::remove_file(file.unwrap().path()).unwrap()).count() >= 2);

    let cluster = Cluster::start_in(dir, 1, &[]);
    let url = cluster.url(0);
    let line = json!([{"stream": {"app": "a"}, "values": [[nanos(now), "kept"]]}]);
    assert_eq!(deliver(loki_push(url, line)).0, 204);
    let count = [("query", r#"count_over_time({app="a"}[1h])"#)];
    assert_eq!(only_value(&get_json(url, "/loki/api/v1/query", &count)["data"]["result"]), 1.0);
    write(url, now, 2.0);
    eventually("an answer about new samples", || (ask(url, now).0 == 200).then_some(()));
    assert_eq!(only_value(&promql(url, "m", now)), 2.0);
    let (status, text) = ask(url, now - HOUR_MS);
    assert!(status >= 500 && text.contains("/segments/"), "{status} {text}");
}

/// The folder of a stopped cluster with one sample, and the file of its labels.
fn flushed_sample(time_ms: i64) -> (TempDir, PathBuf) {
    let mut cluster = Cluster::start(1, &[]);
    write(cluster.url(0), time_ms, 1.0);
    let dir = std::mem::replace(&mut cluster.dir, tempfile::tempdir().unwrap());
    drop(cluster);
    fs::remove_file(dir.path().join("cluster.json")).unwrap();
    let databases = fs::read_dir(dir.path().join("store/treering/dev/db")).unwrap();
    let folders = databases.map(|database| database.unwrap().path().join("segments"));
    let files = folders.filter_map(|folder| fs::read_dir(folder).ok()).flatten();
    let labels = files.map(|file| file.unwrap().path()).min().unwrap();
    (dir, labels)
}

/// Starts a cluster without the labels of one sample. Returns their file too, with its bytes.
fn lose_labels(time_ms: i64) -> (Cluster, PathBuf, Vec<u8>) {
    let (dir, labels) = flushed_sample(time_ms);
    let lost = fs::read(&labels).unwrap();
    fs::remove_file(&labels).unwrap();
    (Cluster::start_in(dir, 1, &[]), labels, lost)
}

#[test]
fn fsck_checks_the_log_past_labels_that_were_given_up() {
    let now = now_millis() - 2000;
    let (cluster, labels, _) = lose_labels(now - HOUR_MS);
    let url = cluster.url(0);
    write(url, now - 1, 2.0);
    treering(&["accept-loss", &object(&labels), "--url", url]);
    write(url, now, 3.0);
    assert!(treering(&["fsck", "--url", url]).contains("no problems"));
}

#[test]
fn labels_that_are_given_up_are_said_to_take_a_gaps_samples_too() {
    let start = now_millis() - 3 * HOUR_MS;
    let (dir, labels) = flushed_sample(start);
    let mut cluster = Cluster::start_in(dir, 1, &[]);
    let before = slots(cluster.dir.path());
    for step in 1..=3 {
        write(cluster.url(0), start + step * 1000, 1.0);
    }
    signal(cluster.nodes[0].pid, Signal::KILL);
    let dir = std::mem::replace(&mut cluster.dir, tempfile::tempdir().unwrap());
    drop(cluster);
    // A seal has 12 bytes.
    let is_new = |path: &PathBuf| !before.contains(path) && fs::metadata(path).unwrap().len() > 12;
    let slot = slots(dir.path()).into_iter().filter(is_new).nth_back(1);
    for file in [dir.path().join("cluster.json"), labels.clone(), slot.unwrap()] {
        fs::remove_file(file).unwrap();
    }
    let cluster = Cluster::start_in(dir, 1, &[]);
    let said = treering(&["accept-loss", &object(&labels), "--url", cluster.url(0)]);
    assert!(said.contains(&format!("and {} ms", start + 3000)), "{said}");
}

#[test]
fn fsck_names_labels_that_are_cut_short_in_full_when_it_checks_the_log() {
    let now = now_millis() - 2000;
    let (cluster, labels, sound) = lose_labels(now - HOUR_MS);
    let url = cluster.url(0);
    write(url, now - 1, 2.0);
    eventually("an answer about new samples", || (ask(url, now).0 == 200).then_some(()));
    restore(&cluster, &labels, sound[..sound.len() / 2].to_vec());
    let of_log = eventually("a check while the log has a sample", || {
        write(url, now_millis(), 3.0);
        let report: serde_json::Value =
            HTTP.post(format!("{url}/admin/fsck")).send().unwrap().json().unwrap();
        let mut problems =
            report["problems"].as_array()?.iter().filter_map(|problem| problem.as_str());
        problems.find(|problem| problem.contains("in the log")).map(String::from)
    });
    assert!(of_log.contains(&object(&labels)), "{of_log}");
}

#[test]
fn a_sample_that_a_lost_file_may_contradict_waits_until_the_file_is_back() {
    let now = now_millis() - 2000;
    let (cluster, labels, lost) = lose_labels(now - HOUR_MS);
    let url = cluster.url(0);
    write(url, now - 1, 2.0);
    let send = || {
        let samples = [(now - HOUR_MS, 3.0), (now, 4.0)];
        let reply = remote_write(url, vec![series(&[("__name__", "m")], &samples)]).send().unwrap();
        (reply.status().as_u16(), reply.text().unwrap())
    };
    let (status, text) = send();
    assert!(status == 503 && text.contains("/segments/"), "{status} {text}");
    eventually("an answer about new samples", || (ask(url, now).0 == 200).then_some(()));
    assert_eq!(only_value(&promql(url, "m", now)), 4.0);

    restore(&cluster, &labels, lost);
    let (status, text) = eventually("a verdict", || Some(send()).filter(|reply| reply.0 != 503));
    assert!(status == 400 && text.contains("1 conflict"), "{status} {text}");
    assert_eq!(only_value(&promql(url, "m", now - HOUR_MS)), 1.0);
}

#[test]
fn a_running_owner_stores_lost_labels_again() {
    let cluster = Cluster::start(1, &[("TREERING_FLUSH_INTERVAL", "2s")]);
    let url = cluster.url(0);
    let start = now_millis() - 3 * HOUR_MS;
    write(url, start, 1.0);
    let folder = cluster.dir.path().join("store/treering/dev/db/0-0/segments");
    let first_flush = eventually("a flush", || {
        let names = fs::read_dir(&folder).ok()?.map(|file| file.unwrap().file_name());
        Some(Vec::from_iter(names)).filter(|names| names.len() == 2)
    });
    for name in &first_flush {
        fs::remove_file(folder.join(name)).unwrap();
    }
    let mut time_ms = start;
    eventually("labels that outlast the cache", || {
        time_ms += 1000;
        write(url, time_ms, 2.0);
        let uncached = HTTP.post(format!("{url}/admin/empty-caches")).send().unwrap();
        assert!(uncached.status().is_success());
        // Once this fails, the manifest lists the lost files.
        let (status, text) = ask(url, start);
        let query = format!(
            "{url}/api/v1/query?query=last_over_time(m[500ms])&time={}",
            time_ms as f64 / 1e3
        );
        let reply = HTTP.get(query).send().unwrap().json::<serde_json::Value>().unwrap();
        (reply["status"] == "success" && status >= 500).then(|| {
            assert_eq!(only_value(&reply["data"]["result"]), 2.0);
            assert!(text.contains("/segments/"), "{text}");
        })
    });
}

#[test]
fn fsck_names_a_damaged_object_of_rules_or_of_spellings() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let prefix = cluster.dir.path().join("store/treering/dev");
    let rules = "groups: [{name: g, rules: [{alert: A, expr: vector(1)}]}]";
    treering(&["rules", "load", &write_file(cluster.dir.path(), "r.yml", rules), "--url", url]);
    let of_format_2 = "/../ingest/tests/otlp/format-2/spellings/5d.obj";
    let spellings = prefix.join("spellings/0123456789abcdef/5d.obj");
    restore(
        &cluster,
        &spellings,
        fs::read([env!("CARGO_MANIFEST_DIR"), of_format_2].concat()).unwrap(),
    );
    assert!(treering(&["fsck", "--url", url]).contains("no problems"));

    let first_in = |folder| fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).max();
    for file in [first_in(prefix.join("rules/groups")).unwrap(), spellings] {
        restore(&cluster, &file, b"junk".into());
        let report = HTTP.post(format!("{url}/admin/fsck")).send().unwrap().text().unwrap();
        assert!(report.contains(&format!("{} is damaged", object(&file))), "{report}");
    }
    let groups = first_in(prefix.join("rules/groups")).unwrap();
    fs::remove_file(&groups).unwrap();
    let report = HTTP.post(format!("{url}/admin/fsck")).send().unwrap().text().unwrap();
    assert!(report.contains(&format!("{} is missing", object(&groups))), "{report}");
}

#[test]
fn after_a_trace_index_is_given_up_fsck_is_clean_and_every_trace_is_found() {
    let variables = [("TREERING_FLUSH_INTERVAL", "1s"), ("TREERING_QUIET_AFTER", "3s")];
    let cluster = Cluster::start(1, &variables);
    let at = now_millis() - 300_000;
    let url = cluster.url(0);
    assert_eq!(deliver(otlp_spans(url, (1..=20).map(|id| span("s", id, at)).collect())).0, 200);
    // The flush and its spare, and then the compaction's segment and index.
    let folder = cluster.dir.path().join("store/treering/dev/db/0-0/segments");
    let index = eventually("a compaction", || {
        let mut files =
            Vec::from_iter(fs::read_dir(&folder).ok()?.map(|entry| entry.unwrap().path()));
        files.retain(|file| file.extension().is_some_and(|extension| extension == "obj"));
        files.sort();
        (files.len() == 4).then(|| files.remove(3))
    });
    fs::remove_file(&index).unwrap();
    assert!(HTTP.post(format!("{url}/admin/empty-caches")).send().unwrap().status().is_success());
    eventually("the manifest to list it", || {
        let report = HTTP.post(format!("{url}/admin/fsck")).send().unwrap().text().unwrap();
        report.contains(&object(&index)).then_some(())
    });
    assert!(treering(&["accept-loss", &object(&index), "--url", url]).contains("traces of"));

    assert!(treering(&["fsck", "--url", url]).contains("no problems"));
    let start = (at / 1000 - 60).to_string();
    let end = (at / 1000 + 60).to_string();
    let count = [("q", "{}|count_over_time()"), ("start", &start), ("end", &end), ("step", "60s")];
    let found = get_json(url, "/api/metrics/query_range", &count);
    let samples = found["series"][0]["samples"].as_array().unwrap();
    assert_eq!(samples.iter().filter_map(|sample| sample["value"].as_f64()).sum::<f64>(), 20.0);
    for id in 1..=20 {
        let trace = get_json(url, &format!("/jaeger/api/traces/{id:x}"), &[]);
        assert_eq!(trace["data"][0]["spans"].as_array().unwrap().len(), 1);
    }
}
