//! A delta is refused, and never counted again, once its claim may have been deleted.

use std::{fs, path::PathBuf, process::Command};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    harness::{
        Cluster, TREERING, eventually, get_json, now_millis, only_value, promql, signal, treering,
    },
    importing::{export_deltas, import},
    lost_objects::{object, slots},
    senders::{deliver, remote_write, series},
    translation::{post, resource},
};

const DAY_MS: i64 = 86_400_000;
/// In the name of the list of last times, in a flush of floats.
const LIST: &str = "-2.";

/// Sends a delta of 1 that ends some microseconds into a millisecond, and returns the reply.
fn send(url: &str, millis: i64, micros: i64) -> Value {
    let point = json!({"timeUnixNano": (millis * 1000 + micros) * 1000, "asInt": 1});
    let sum = json!({"aggregationTemporality": 1, "dataPoints": [point]});
    let export = resource(&[], json!([{"name": "jobs", "sum": sum}]));
    post(url, "metrics", &json!({"resourceMetrics": [export]}))
}

fn total(url: &str, millis: i64) -> f64 {
    only_value(&promql(url, "sum_over_time(jobs[1m]) or vector(0)", millis + 1))
}

/// Resends the second delta before the first, and then a new one that looks like them.
fn check_refused(url: &str, millis: i64) {
    let before = total(url, millis);
    for micros in [200, 100, 300] {
        let refusal = send(url, millis, micros)["partialSuccess"].take();
        assert_eq!(total(url, millis), before);
        assert_eq!(refusal["rejectedDataPoints"], "1");
        assert!(refusal["errorMessage"].as_str().unwrap().contains("accept-loss"), "{refusal}");
    }
    let sample = series(&[("__name__", "other")], &[(millis, 1.0)]);
    assert_eq!(deliver(remote_write(url, vec![sample])).0, 204);
}

fn check_accepted(url: &str, millis: i64) {
    for micros in [100, 200, 200, 100] {
        assert_eq!(send(url, millis, micros), json!({}));
    }
    assert_eq!(total(url, millis), 2.0);
}

/// Stops a cluster, deletes the files that `lose` chooses, and starts it again.
fn restart_without(
    mut cluster: Cluster,
    lose: impl FnOnce(&std::path::Path) -> Vec<PathBuf>,
) -> (Cluster, Vec<PathBuf>) {
    let dir = std::mem::replace(&mut cluster.dir, tempfile::tempdir().unwrap());
    drop(cluster);
    let lost = lose(dir.path());
    fs::remove_file(dir.path().join("cluster.json")).unwrap();
    lost.iter().for_each(|file| fs::remove_file(file).unwrap());
    (Cluster::start_in(dir, 1, &[]), lost)
}

/// Lists the files of every database, or of its folder `within`.
fn files(dir: &std::path::Path, within: &str) -> Vec<PathBuf> {
    let databases = fs::read_dir(dir.join("store/treering/dev/db")).unwrap();
    let folders =
        databases.filter_map(|entry| fs::read_dir(entry.unwrap().path().join(within)).ok());
    folders.flatten().map(|file| file.unwrap().path()).collect()
}

#[test]
fn after_files_are_given_up_the_deltas_of_their_times_are_refused_through_a_restart() {
    let cluster = Cluster::start(1, &[]);
    let at = now_millis() - DAY_MS;
    check_accepted(cluster.url(0), at);
    let (cluster, lost) = restart_without(cluster, |dir| files(dir, "segments"));
    for file in lost {
        // The database opens anew after each, and cannot take the next until then.
        let arguments = ["accept-loss", &object(&file), "--url", cluster.url(0)];
        eventually("the file to be given up", || {
            Command::new(TREERING).args(arguments).output().unwrap().status.success().then_some(())
        });
    }
    check_refused(cluster.url(0), at);
    let (cluster, _) = restart_without(cluster, |_| Vec::new());
    check_refused(cluster.url(0), at);
    // The labels that were given up served all times up to the horizon.
    check_accepted(cluster.url(0), now_millis() + 300_000);
}

#[test]
fn a_flushs_list_of_last_times_is_given_up_with_no_loss_and_no_refusal() {
    let cluster = Cluster::start(1, &[]);
    let at = now_millis() - 1000;
    let numbers = Vec::from_iter((0..500).map(|number: u32| number.to_string()));
    let many = numbers.iter().map(|n| series(&[("__name__", "load"), ("n", n)], &[(at, 1.0)]));
    assert_eq!(deliver(remote_write(cluster.url(0), many.collect())).0, 204);
    let is_list = |file: &PathBuf| file.file_stem().unwrap().to_str().unwrap().contains(LIST);
    let list = |dir: &_| files(dir, "segments").into_iter().filter(is_list).collect();
    let (cluster, lost) = restart_without(cluster, list);
    let said = treering(&["accept-loss", &object(&lost[0]), "--url", cluster.url(0)]);
    assert_eq!(only_value(&promql(cluster.url(0), "sum(load)", at)), 500.0);
    assert!(said.contains("nothing: "), "{said}");
    check_accepted(cluster.url(0), at);
}

/// A cluster that has given up a slot of its log, and the time of that slot's deltas.
fn without_a_slot() -> (Cluster, i64) {
    let cluster = Cluster::start(1, &[]);
    let at = now_millis() - DAY_MS;
    check_accepted(cluster.url(0), at);
    signal(cluster.nodes[0].pid, Signal::KILL);
    // The first slot with records has the first claim. A seal has 12 bytes.
    let has_records = |path: &PathBuf| fs::metadata(path).unwrap().len() > 12;
    let first = |dir: &_| Vec::from_iter(slots(dir).into_iter().find(has_records));
    let (cluster, lost) = restart_without(cluster, first);
    treering(&["accept-loss", &object(&lost[0]), "--url", cluster.url(0)]);
    (cluster, at)
}

#[test]
fn after_a_slot_is_given_up_the_deltas_of_its_times_are_refused() {
    let (cluster, at) = without_a_slot();
    check_refused(cluster.url(0), at);
    check_accepted(cluster.url(0), now_millis() - 1000);
}

#[test]
fn a_new_delta_from_before_a_loss_is_accepted() {
    let (cluster, at) = without_a_slot();
    check_accepted(cluster.url(0), at - DAY_MS);
}

#[test]
fn an_import_brings_new_deltas_of_lost_times() {
    let source = Cluster::start(1, &[]);
    let (cluster, at) = without_a_slot();
    let url = cluster.url(0);
    let before = total(url, at);
    let point = json!({"timeUnixNano": at * 1_000_000 + 300_000, "asInt": 5});
    assert_eq!(deliver(export_deltas(source.url(0), ["jobs", "sum"], &[point])).0, 200);
    for _ in 0..2 {
        import(&source, &cluster, "metrics", [at - 5000, at + 5000]);
        assert_eq!(total(url, at), before + 5.0);
    }
    // These are the two that it had before the loss.
    for micros in [100, 200] {
        assert_eq!(send(source.url(0), at, micros), json!({}));
    }
    import(&source, &cluster, "metrics", [at - 5000, at + 5000]);
    assert_eq!(total(url, at), 7.0);
}

#[test]
fn an_import_brings_a_new_delta_that_equals_the_lost_ones_of_its_millisecond() {
    let source = Cluster::start(1, &[]);
    let (cluster, at) = without_a_slot();
    let before = total(cluster.url(0), at);
    assert_eq!(send(source.url(0), at, 300), json!({}));
    import(&source, &cluster, "metrics", [at - 5000, at + 5000]);
    assert_eq!(total(cluster.url(0), at), before + 1.0);
}

#[test]
fn after_a_manifest_is_given_up_the_deltas_of_its_times_are_refused() {
    let cluster = Cluster::start(1, &[]);
    let at = now_millis() - DAY_MS;
    check_accepted(cluster.url(0), at);
    let is_manifest =
        |file: &PathBuf| file.file_name().unwrap().to_str().unwrap().contains("manifest");
    let manifests = |dir: &_| files(dir, "").into_iter().filter(is_manifest).collect();
    let (cluster, lost) = restart_without(cluster, manifests);
    for file in lost.iter().filter(|file| file.file_stem().unwrap() == "manifest") {
        if object(file).contains("/0-") {
            treering(&["accept-loss", &object(file), "--url", cluster.url(0)]);
        }
    }
    check_refused(cluster.url(0), at);
}

#[test]
fn after_the_retention_is_raised_the_deltas_of_the_times_that_it_deleted_are_refused() {
    let stamp = |days| jiff::Timestamp::from_millisecond(now_millis() - days * DAY_MS).unwrap();
    let history = format!("{:.0}=1,{:.0}=1", stamp(29), stamp(1));
    let variables = [("TREERING_QUIET_AFTER", "3s")];
    let cluster =
        Cluster::start_with(tempfile::tempdir().unwrap(), 1, &["--history", &history], &variables);
    let url = cluster.url(0);
    let [old, new] = [20, 2].map(|days| stamp(days).as_millisecond());
    let await_samples = |count: u64| {
        eventually("the ended epoch's files", || {
            let status = get_json(url, "/admin/status", &[]);
            (status["epochs"][0]["databases"][0]["usage"]["records"][0] == count).then_some(())
        })
    };
    // Each time has two deltas and their claims.
    check_accepted(url, old);
    check_accepted(url, new);
    await_samples(8);
    treering(&["settings", "--retention", "7d", "--delete-older", "--url", url]);
    await_samples(4);
    treering(&["settings", "--retention", "30d", "--url", url]);
    check_refused(url, old);
    check_accepted(url, new);
}

/// The samples are sent as a gauge's, which leaves what a backup has of deltas whose claims were not flushed.
#[test]
fn a_restored_sample_without_its_claim_is_neither_displaced_nor_counted_again() {
    let cluster = Cluster::start(1, &[("TREERING_FLUSH_INTERVAL", "1s")]);
    let at = now_millis() - 1000;
    let export = |url: &str, kind: &str, micros: i64, value: i64| {
        let point = json!({"timeUnixNano": (at * 1000 + micros) * 1000, "asInt": value});
        let reply = deliver(export_deltas(url, ["jobs", kind], &[point]));
        assert_eq!(reply.0, 200);
        reply.1
    };
    export(cluster.url(0), "gauge", 100, 1);
    eventually("a backup that has the sample", || {
        let said = cluster.run_on_store("backup @dev @safe");
        (said.contains("files: copied") && !said.contains("has 0 files")).then_some(())
    });
    let restored = cluster.start_on_copy_of("safe", 2, &[]);
    assert_eq!(total(restored.url(0), at), 1.0);
    for url in [restored.url(0), restored.url(1)] {
        assert_eq!(export(url, "sum", 200, 10), "{}");
        let refusal = export(url, "sum", 100, 1);
        assert!(refusal.contains("the restored backup has"), "{refusal}");
        assert_eq!(total(url, at), 11.0);
    }
}
