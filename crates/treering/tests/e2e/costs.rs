//! What `/metrics` tells of the cost of writes and queries.

use crate::{
    harness::{Cluster, counter, eventually, get_json, now_millis, promql, treering},
    senders::{count_all_signals, deliver, otlp_spans, span, write_all_signals},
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

/// The calls that queries make of other nodes. Those for a standby's word are shared, and those for
/// files depend on who has compacted them, so both vary.
fn query_calls(cluster: &Cluster) -> [u64; 3] {
    let series = |kind| format!("treering_peer_calls_total{{kind={kind:?}}}");
    ["Task", "Read", "Changes"].map(|kind| total(cluster, &series(kind)))
}

/// Each epoch's owners with their tokens, unless a database is opening or moving.
fn leases(cluster: &Cluster) -> Option<Vec<Vec<(String, u64)>>> {
    let status = get_json(cluster.url(0), "/admin/status", &[]);
    let lease = |database: &serde_json::Value| {
        let lease = (database["owner"].as_str()?.to_owned(), database["token"].as_u64()?);
        (database["state"] == "serving").then_some(lease)
    };
    let epochs = status["epochs"].as_array()?.iter();
    epochs.map(|epoch| epoch["databases"].as_array()?.iter().map(lease).collect()).collect()
}

/// Counts all signals through every node, until a count in which no lease changes has called other
/// owners only for the second epoch's ranges that have left their ancestors. A single count can call
/// more, since a node with an old map or a busy owner sends a task elsewhere.
///
/// Returns the calls with tasks, and the number of those ranges.
fn tasks_to_count(cluster: &Cluster, expected: u64) -> (u64, u64) {
    eventually("a count that calls other owners only for moved ranges", || {
        let held = leases(cluster)?;
        let before = query_calls(cluster);
        for node in 0..NODES {
            assert_eq!(count_all_signals(cluster.url(node), now_millis()), [expected; 3]);
        }
        let after = query_calls(cluster);
        let [tasks, reads, changes] = std::array::from_fn(|kind| after[kind] - before[kind]);
        let heirs = held[0].iter().zip(held.get(1)?);
        let moved = heirs.filter(|((ancestor, _), (heir, _))| ancestor != heir).count() as u64;
        println!("{tasks} tasks, {reads} reads and {changes} calls for changes, {moved} moved");
        // Each node is asked for three signals. With no range moved, no call is allowed.
        let visits = moved * 3 * NODES as u64;
        let is_calm = reads <= visits * 2 && changes <= visits;
        (is_calm && leases(cluster)? == held).then_some((tasks, moved))
    })
}

#[test]
fn a_query_across_a_cutover_that_splits_no_range_calls_other_owners_only_for_moved_ranges() {
    let cluster = Cluster::start(NODES as u16, &[("TREERING_MAX_FUTURE", "10s")]);
    let url = cluster.url(0);
    let status = || get_json(url, "/admin/status", &[]);
    write_all_signals(url, 0..500, now_millis());

    // Traces have even keys, so with many of them, and no query yet, no range is hot or cold.
    let filler = (1000..41_000).map(|id| span("filler", id + 1000, now_millis()));
    assert_eq!(deliver(otlp_spans(url, filler.collect())).0, 200);
    treering(&["scale", "12", "--url", url]);
    // The cutover may come during this count too.
    let (before, _) = tasks_to_count(&cluster, 500);

    let cutover = status()["epochs"][1]["start"].as_i64().unwrap() / 1_000_000;
    let has_passed = || status()["time"].as_i64().unwrap() / 1_000_000 > cutover;
    eventually("the cutover", || has_passed().then_some(()));
    write_all_signals(url, 500..1000, cutover - 1);
    write_all_signals(url, 1000..1500, cutover);
    let (across, moved) = tasks_to_count(&cluster, 1500);
    // Load can move a range alone: journal/bugs/unsplit-range-moves-without-its-ancestor.md.
    assert!(moved <= 4, "{:#}", status()["epochs"]);
    // A query's tasks run again if the map has just changed.
    assert!(across * 2 <= before * 3, "{before} tasks before the cutover, and {across} across it");
}
