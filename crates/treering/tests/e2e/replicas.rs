//! Followers take the tasks of an owner that is full, and answer exactly.

use std::{
    process::Command,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
};

use serde_json::{Value, json};

use crate::{
    harness::{
        Cluster, HTTP, Running, TREERING, await_ready, counter, eventually, free_ports, now_millis,
        only_value, promql,
    },
    senders::{
        count_all_signals, deliver, loki_push, nanos, remote_write, series, write_all_signals,
    },
};

const FOLLOWER_READS: &str = "treering_follower_reads_total";
const TASKS_MOVED: &str = "treering_query_tasks_declined_total";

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
        eventually("a task that has moved", || (counter(owner, TASKS_MOVED) > 0).then_some(()));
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

#[test]
fn a_standby_that_owns_other_ranges_reads_the_lines_of_a_full_owner() {
    const LINES: i64 = 20_000;
    let cluster = Cluster::start(2, &[("TREERING_CORES", "1")]);
    let urls = [0, 1].map(|node| cluster.url(node));
    let start = now_millis() - LINES;
    // One stream has one owner, so the other node has next to nothing to do.
    let line = |at| json!([nanos(start + at), format!("id={at} level=error")]);
    let stream =
        json!({"stream": {"app": "hot"}, "values": Value::from_iter((0..LINES).map(line))});
    assert_eq!(deliver(loki_push(urls[0], json!([stream]))).0, 204);
    let query = r#"sum(count_over_time({app="hot"} | logfmt | line_format "{{.id}}" != "x" [1h]))"#;
    let time = nanos(start + LINES);
    let is_done = AtomicBool::new(false);
    thread::scope(|scope| {
        let _ends_the_load = scopeguard::guard((), |()| is_done.store(true, Relaxed));
        for client in 0..64 {
            let request = HTTP.get(format!("{}/loki/api/v1/query", urls[client % 2]));
            let request = request.query(&[("query", query), ("time", &time)]);
            let request = request.header("Cache-Control", "no-store");
            let is_done = &is_done;
            scope.spawn(move || {
                while !is_done.load(Relaxed) {
                    let (status, text) = deliver(request.try_clone().unwrap());
                    if status == 200 {
                        let reply: Value = serde_json::from_str(&text).unwrap();
                        assert_eq!(only_value(&reply["data"]["result"]), LINES as f64);
                    }
                }
            });
        }
        let total = |name| urls.map(|url| counter(url, name)).into_iter().sum::<u64>();
        eventually("tasks that have moved", || (total(TASKS_MOVED) >= 5).then_some(()));
        assert!(total(FOLLOWER_READS) > 0);
    });
}
