//! Records through a cutover, the loss of every node, and bad starts.

use std::process::Command;

use rustix::process::Signal;
use serde_json::Value;

use crate::{
    harness::{
        Cluster, TREERING, await_ready, counter, eventually, free_ports, now_millis, only_value,
        promql, signal, treering,
    },
    senders::{count_all_signals, deliver, remote_write, series, write_all_signals},
};

const PER_ROUND: u64 = 20;
const HOUR_MILLIS: i64 = 3_600_000;

#[test]
fn every_record_reads_back_once_through_a_cutover_and_the_loss_of_every_node() {
    // A short horizon brings the cutover within half a minute.
    let cluster =
        Cluster::start(3, &[("TREERING_MAX_FUTURE", "10s"), ("TREERING_FLUSH_INTERVAL", "5s")]);
    treering(&["scale", "6", "--url", cluster.url(1)]);
    let status: Value =
        serde_json::from_str(&treering(&["status", "--json", "--url", cluster.url(2)])).unwrap();
    let ranges = |epoch: &Value| epoch["databases"].as_array().unwrap().len();
    assert_eq!(
        status["epochs"].as_array().unwrap().iter().map(ranges).collect::<Vec<_>>(),
        [12, 6]
    );
    let cutover = status["epochs"][1]["start"].as_i64().unwrap() / 1_000_000;

    let mut rounds = Vec::new();
    while now_millis() < cutover + 8000 {
        let round = rounds.len();
        let ids = |round: usize| round as u64 * PER_ROUND..(round as u64 + 1) * PER_ROUND;
        let late = if round % 3 == 2 { 2 * HOUR_MILLIS } else { 0 };
        rounds.push(now_millis() - late);
        write_all_signals(cluster.url(round % 3), ids(round), rounds[round]);
        let expected = [rounds.len() as u64 * PER_ROUND; 3];
        assert_eq!(count_all_signals(cluster.url((round + 1) % 3), now_millis()), expected);

        // A retry of part of an earlier round, through another node.
        // Several lines of a stream on a whole second look like an access log, and need the same request.
        let resent = ids(round / 2);
        let left_out = if rounds[round / 2] % 1000 == 0 { 0 } else { 5 };
        write_all_signals(
            cluster.url((round + 2) % 3),
            resent.start + left_out..resent.end,
            rounds[round / 2],
        );
        assert_eq!(count_all_signals(cluster.url(round % 3), now_millis()), expected);
    }
    assert!(
        rounds.iter().any(|&millis| millis >= cutover),
        "nothing was written after the cutover"
    );

    // Nodes keep nothing on disk, so a restart is as good as a new machine.
    cluster.nodes.iter().for_each(|node| signal(node.pid, Signal::KILL));
    eventually("the nodes' ports to close", || {
        cluster
            .nodes
            .iter()
            .all(|node| std::net::TcpStream::connect(&node.url[7..]).is_err())
            .then_some(())
    });
    let _nodes: Vec<_> = cluster.nodes.iter().map(|node| node.start_again()).collect();
    cluster.nodes.iter().for_each(|node| await_ready(&format!("{}/ready", node.url)));
    write_all_signals(cluster.url(0), 0..PER_ROUND, rounds[0]);
    for node in &cluster.nodes {
        assert_eq!(
            count_all_signals(&node.url, now_millis()),
            [rounds.len() as u64 * PER_ROUND; 3]
        );
    }
    assert!(treering(&["fsck", "--url", cluster.url(0)]).contains("no problems"));
}

#[test]
fn series_that_are_being_written_are_not_new_to_the_next_epoch() {
    let cluster = Cluster::start(2, &[("TREERING_MAX_FUTURE", "20s")]);
    let url = cluster.url(0);
    let mut rounds = 0;
    let mut write_until = |millis: i64| {
        while now_millis() < millis {
            let at = now_millis();
            let one = |id: u32| series(&[("__name__", &format!("m{id}"))], &[(at, 1.0)]);
            assert_eq!(deliver(remote_write(url, (0..100).map(one).collect())).0, 204);
            rounds += 1;
        }
        counter(url, "treering_incomplete_parts_total")
    };
    let sent_again = write_until(now_millis() + 1000);
    assert!(sent_again > 0);

    treering(&["scale", "5", "--url", url]);
    let status: Value =
        serde_json::from_str(&treering(&["status", "--json", "--url", url])).unwrap();
    let cutover = status["epochs"][1]["start"].as_i64().unwrap() / 1_000_000;
    assert_eq!(write_until(cutover + 3000), sent_again);
    assert_eq!(only_value(&promql(url, r#"count({__name__=~"m.+"})"#, now_millis())), 100.0);
    let samples = only_value(&promql(url, "count_over_time(m7[1h])", now_millis()));
    assert_eq!(samples, f64::from(rounds));
    assert!(treering(&["fsck", "--url", url]).contains("no problems"));
}

#[test]
fn a_node_that_cannot_work_says_how_to_fix_it() {
    let cluster = Cluster::start(1, &[]);
    let failure = |store: &str, listen: &str, variables: &[(&str, &str)]| {
        let mut serve = Command::new(TREERING);
        serve.args(["serve", "--store", store, "--listen", &format!("{listen}:{}", free_ports(1))]);
        let output =
            serve.envs(&cluster.nodes[0].env).envs(variables.iter().copied()).output().unwrap();
        assert!(!output.status.success());
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(failure("s3://absent/x", "127.0.0.1", &[]).contains("the bucket does not exist"));
    let refused = failure("s3://treering/x", "127.0.0.1", &[("AWS_SECRET_ACCESS_KEY", "hunter2")]);
    assert!(refused.contains("the credentials were refused") && !refused.contains("hunter2"));
    let closed = format!("http://127.0.0.1:{}", free_ports(1));
    assert!(
        failure("s3://treering/x", "127.0.0.1", &[("AWS_ENDPOINT", &closed)])
            .contains("did not answer")
    );
    assert!(failure("s3://treering/x", "0.0.0.0", &[]).contains("--allow-anonymous"));
    assert!(failure("/var/data", "127.0.0.1", &[]).contains("s3://BUCKET/PREFIX"));
}
