//! What `/metrics` tells of the cost of writes and queries.

use crate::{
    harness::{Cluster, counter, eventually, now_millis, promql},
    senders::{count_all_signals, write_all_signals},
};

const NODES: usize = 3;

fn total(cluster: &Cluster, series: &str) -> u64 {
    (0..NODES).map(|node| counter(cluster.url(node), series)).sum()
}

#[test]
fn calls_between_nodes_are_counted_by_kind() {
    let cluster = Cluster::start(NODES as u16, &[]);
    let calls = |kind| total(&cluster, &format!("treering_peer_calls_total{{kind={kind:?}}}"));
    eventually("a heartbeat", || (calls("Heartbeat") > 0).then_some(()));
    assert_eq!([calls("Write"), calls("Task")], [0, 0]);

    (0..NODES).for_each(|node| write_all_signals(cluster.url(node), 0..100, now_millis()));
    assert!(calls("Write") > 0);
    assert_eq!(calls("Task"), 0);

    (0..NODES).for_each(|node| _ = count_all_signals(cluster.url(node), now_millis()));
    assert!(calls("Task") > 0);
    assert_eq!(calls("Unknown"), 0);
}

#[test]
fn a_calm_query_asks_for_no_room_and_each_of_its_tasks_asks_a_standby_once() {
    const QUERIES: u64 = 20;
    let cluster = Cluster::start(NODES as u16, &[("TREERING_RANGES_PER_WRITER", "1")]);
    let calls = |kind| total(&cluster, &format!("treering_peer_calls_total{{kind={kind:?}}}"));
    let all = || ["Task", "Room", "Vouch"].map(calls);
    let ask = |_| _ = promql(cluster.url(0), r#"count({job=~".+"})"#, now_millis());
    write_all_signals(cluster.url(0), 0..100, now_millis());
    eventually("a standby", || {
        ask(0);
        (calls("Vouch") > 0).then_some(())
    });
    let before = all();
    (0..QUERIES).for_each(ask);
    let after = all();
    let [tasks, rooms, words] = [0, 1, 2].map(|kind| after[kind] - before[kind]);
    // The querier has a task too. A change of the map repeats a query's tasks, and followers ask as well.
    assert!(tasks >= QUERIES && rooms <= 2, "{tasks} tasks and {rooms} calls for room");
    assert!(words < (tasks + QUERIES) * 3 / 2, "{tasks} tasks and {words} words");
}

#[test]
fn bytes_between_nodes_are_counted_by_channel() {
    let cluster = Cluster::start(NODES as u16, &[]);
    let series = |channel| format!("treering_peer_sent_bytes_total{{channel={channel:?}}}");
    let bytes = |channel| total(&cluster, &series(channel));
    eventually("a heartbeat", || (bytes("control") > 0).then_some(()));

    let before = bytes("writes");
    (0..NODES).for_each(|node| write_all_signals(cluster.url(node), 0..2000, now_millis()));
    assert!(bytes("writes") > before + 2000);
    assert_eq!(bytes("tasks"), 0);

    (0..NODES).for_each(|node| _ = count_all_signals(cluster.url(node), now_millis()));
    assert!(bytes("tasks") > 0);
}
