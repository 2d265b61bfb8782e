//! A copy of a bucket, under the same name in another store, while the original's nodes run.

use std::{process::Command, thread, time::Duration};

use crate::{
    harness::{Cluster, get_json, now_millis, treering},
    senders::{count_all_signals, write_all_signals},
};

#[test]
fn nodes_on_a_copy_form_a_cluster_of_their_own_and_leave_the_original_alone() {
    let (original, now) = (Cluster::start(2, &[]), now_millis() - 1000);
    write_all_signals(original.url(0), 0..50, now);
    let dir = tempfile::tempdir().unwrap();
    // The map is replaced each second, which fails a copy now and then.
    crate::harness::eventually("a copy", || {
        let mut copy = Command::new("cp");
        copy.arg("-r").arg(original.dir.path().join("store")).arg(dir.path());
        copy.output().unwrap().status.success().then_some(())
    });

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
