//! A query-only node that joins a busy one becomes its replica, and answers exactly.

use std::{
    process::Command,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
};

use crate::{
    harness::{
        Cluster, HTTP, Running, TREERING, await_ready, counter, eventually, free_ports, now_millis,
        only_value, promql,
    },
    senders::{count_all_signals, deliver, remote_write, series, write_all_signals},
};

const FOLLOWER_READS: &str = "treering_follower_reads_total";

#[test]
fn a_hot_range_gets_a_replica_that_has_each_acknowledged_record_through_flushes() {
    let variables = [
        ("TREERING_CORES", "1"),
        ("TREERING_RANGES_PER_WRITER", "1"),
        ("TREERING_FLUSH_INTERVAL", "2s"),
    ];
    let cluster = Cluster::start(1, &variables);
    let owner = cluster.url(0);
    let address = format!("127.0.0.1:{}", free_ports(1));
    let mut serve = Command::new(TREERING);
    serve.args(["serve", "--store=s3://treering/dev", "--roles=querier", "--listen", &address]);
    let _node = Running::start(serve.envs(&cluster.nodes[0].env).envs(variables));
    let replica = format!("http://{address}");
    let start = now_millis();
    await_ready(&format!("{replica}/ready"));

    let samples = Vec::from_iter((-600..0).map(|at| (start + at * 100, at as f64)));
    let one = |id: u64| series(&[("__name__", "hot"), ("id", &id.to_string())], &samples);
    assert_eq!(deliver(remote_write(owner, (0..1000).map(one).collect())).0, 204);
    let is_done = AtomicBool::new(false);
    thread::scope(|scope| {
        let _ends_the_load = scopeguard::guard((), |()| is_done.store(true, Relaxed));
        // A client mostly waits for the store, so with one quantile eight do not fill a fast core.
        let quantile = |rank| format!("sum(quantile_over_time({rank}, hot[10m]))");
        let query = [0.2, 0.4, 0.6, 0.8].map(quantile).join(" + ");
        for _ in 0..8 {
            let request = HTTP.get(format!("{owner}/api/v1/query")).query(&[("query", &query)]);
            let request = request.header("Cache-Control", "no-store");
            let is_done = &is_done;
            scope.spawn(move || {
                while !is_done.load(Relaxed) {
                    let _ = request.try_clone().unwrap().send();
                }
            });
        }
        eventually("a replica", || (counter(&replica, FOLLOWER_READS) > 0).then_some(()));
        for round in 1..=12 {
            let now = now_millis();
            write_all_signals(owner, (round - 1) * 20..round * 20, now - 1000);
            assert_eq!(count_all_signals(&replica, now), [round * 20; 3]);
            // Only a task that is dear enough goes to the replica.
            assert_eq!(deliver(remote_write(owner, vec![one(999 + round)])).0, 204);
            let count = promql(&replica, "count(quantile_over_time(0.5, hot[10m]))", now);
            assert_eq!(only_value(&count) as u64, 1000 + round);
        }
    });
    assert!(counter(owner, "treering_flushes_total") >= 6);
}
