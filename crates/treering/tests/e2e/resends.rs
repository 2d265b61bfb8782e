//! Resent samples, which their writer knows by digest, in the company of others.

use std::thread;

use crate::{
    harness::{Cluster, counter, now_millis, only_value, promql},
    senders::{deliver, remote_write, series},
};

#[test]
fn resends_that_are_joined_with_new_samples_new_series_and_conflicts_each_get_their_own_answer() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let millis = now_millis() - 5000;
    let send = |id: u32, sample| {
        let labels = [("__name__", "m"), ("id", &id.to_string())];
        deliver(remote_write(url, vec![series(&labels, &[sample])])).0
    };
    let together = |each: &(dyn Fn(u32) + Sync)| {
        thread::scope(|scope| (0..80).for_each(|id| drop(scope.spawn(move || each(id)))));
    };
    together(&|id| assert_eq!(send(id, (millis, 1.0)), 204));
    together(&|id| match id % 4 {
        0 => assert_eq!(send(id, (millis, 1.0)), 204),
        1 => assert_eq!(send(id, (millis + 1, 100.0)), 204),
        2 => assert_eq!(send(id + 100, (millis, 10_000.0)), 204),
        _ => assert_eq!(send(id, (millis, 0.5)), 400),
    });
    let sum = promql(url, "sum(sum_over_time(m[1m]))", millis + 1000);
    assert_eq!(only_value(&sum), 80.0 + 20.0 * 100.0 + 20.0 * 10_000.0);
    assert!(counter(url, "treering_repeated_parts_total") >= 20);
}
