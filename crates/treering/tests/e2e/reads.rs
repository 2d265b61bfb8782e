//! Queries through the caches, and through the loss of a worker.

use std::{fs, process::Command, thread, time::Duration};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    harness::{
        Cluster, HTTP, Running, TREERING, await_ready, counter, eventually, free_ports, get_json,
        now_millis, only_value, promql, signal, treering,
    },
    senders::{count_all_signals, deliver, remote_write, series, write_all_signals},
};

const RESULT_HITS: &str = "treering_result_cache_hits_total";
const DISK_HITS: &str = r#"treering_disk_cache_reads_total{outcome="hit"}"#;

pub fn await_flushed(url: &str) {
    eventually("a flush of everything", || {
        let status: Value =
            serde_json::from_str(&treering(&["status", "--json", "--url", url])).unwrap();
        let databases = status["epochs"][0]["databases"].as_array().unwrap();
        databases.iter().all(|database| database["usage"]["unflushed_bytes"] == 0).then_some(())
    });
}

#[test]
fn remembered_results_hide_no_late_record_and_serve_no_other_tenant() {
    let cluster = Cluster::start(1, &[("TREERING_FLUSH_INTERVAL", "3s")]);
    let url = cluster.url(0);
    let end = now_millis() - 600_000;
    for round in 1..=3 {
        write_all_signals(url, 10 * round..10 * round + 10, end - 60_000 * round as i64);
        assert_eq!(count_all_signals(url, end), [10 * round; 3]);
        await_flushed(url);
        assert_eq!(count_all_signals(url, end), [10 * round; 3]);
        let hits = counter(url, RESULT_HITS);
        assert_eq!(count_all_signals(url, end), [10 * round; 3]);
        assert!(counter(url, RESULT_HITS) >= hits + 3);
    }

    let count_with = |header: &str, value: &str| {
        let query = "count(last_over_time({id=~'.+'}[1d]))";
        let time = (end / 1000).to_string();
        let request = HTTP.get(format!("{url}/api/v1/query")).header(header, value);
        let reply = request.query(&[("query", query), ("time", &time)]).send().unwrap();
        only_value(&reply.json::<Value>().unwrap()["data"]["result"])
    };
    assert_eq!(count_with("accept", "*/*"), 30.0);
    let hits = counter(url, RESULT_HITS);
    assert_eq!(count_with("x-scope-orgid", "other"), 0.0);
    assert_eq!(count_with("cache-control", "no-store"), 30.0);
    assert_eq!(counter(url, RESULT_HITS), hits);
}

#[test]
fn a_disk_cache_outlives_a_crash_and_its_damage_changes_no_answer() {
    let cache = tempfile::tempdir().unwrap();
    let variables = [
        ("TREERING_FLUSH_INTERVAL", "1s"),
        ("TREERING_CACHE_DIR", cache.path().to_str().unwrap()),
        ("TREERING_CACHE_DISK_SIZE", "64MiB"),
    ];
    let cluster = Cluster::start(1, &variables);
    let node = &cluster.nodes[0];
    let end = now_millis();
    write_all_signals(&node.url, 0..50, end - 1000);
    await_flushed(&node.url);
    let empty = HTTP.post(format!("{}/admin/empty-caches?keep_disk=true", node.url));
    assert_eq!(empty.send().unwrap().status(), 204);
    assert_eq!(count_all_signals(&node.url, end), [50; 3]);

    let regions = || fs::read_dir(cache.path()).unwrap().map(|entry| entry.unwrap().path());
    eventually("blocks on disk", || {
        regions().any(|path| fs::read(path).unwrap().iter().any(|&byte| byte != 0)).then_some(())
    });
    signal(node.pid, Signal::KILL);
    eventually("the port to close", || std::net::TcpStream::connect(&node.url[7..]).err());
    let hits_after_restart = || {
        let _running = node.start_again();
        await_ready(&format!("{}/ready", node.url));
        assert_eq!(count_all_signals(&node.url, end), [50; 3]);
        counter(&node.url, DISK_HITS)
    };
    let undamaged_hits = hits_after_restart();

    for spares_headers in [true, false] {
        for path in regions() {
            let mut bytes = fs::read(&path).unwrap();
            match spares_headers {
                true => damage_each_block(&mut bytes),
                false => bytes.iter_mut().step_by(7).for_each(|byte| *byte ^= 2),
            }
            fs::write(path, bytes).unwrap();
        }
        assert!(hits_after_restart() < undamaged_hits);
    }
}

/// Spares the headers in a file of the disk cache, so that each of its entries is found and read.
fn damage_each_block(mut region: &mut [u8]) {
    while let Some((header, rest)) = region.split_first_chunk_mut::<36>() {
        let length = u32::from_le_bytes(*header.last_chunk().unwrap()) as usize;
        let Some((block, later)) = rest.split_at_mut_checked(length) else { return };
        block.iter_mut().step_by(7).for_each(|byte| *byte ^= 1);
        region = later;
    }
}

#[test]
fn new_files_are_read_from_their_writers_disk_and_from_the_bucket_once_that_lacks_them() {
    // A writer that answered queries would read its files itself, so only a fourth node does.
    let variables = [
        ("TREERING_FLUSH_INTERVAL", "1s"),
        ("TREERING_QUIET_AFTER", "2s"),
        ("TREERING_ROLES", "gateway,writer,compactor,coordinator"),
    ];
    let cluster = Cluster::start(3, &variables);
    let address = format!("127.0.0.1:{}", free_ports(1));
    let mut serve = Command::new(TREERING);
    serve.args(["serve", "--store=s3://treering/dev", "--roles=querier", "--listen", &address]);
    let _node = Running::start(serve.envs(&cluster.nodes[0].env));
    let querier = format!("http://{address}");
    await_ready(&format!("{querier}/ready"));
    let writers = Vec::from_iter(cluster.nodes.iter().map(|node| node.url.as_str()));
    let urls = [&writers[..], &[&querier]].concat();
    let end = now_millis();
    let total = |name| urls.iter().map(|url| counter(url, name)).sum::<u64>();
    for ids in [0..50, 50..100] {
        write_all_signals(cluster.url(0), ids, end - 1000);
        writers.iter().for_each(|url| await_flushed(url));
    }
    // A writer forgets a file that it has compacted, so a query that still needs it asks the bucket.
    eventually("the end of compactions", || {
        let before = total("treering_compactions_total");
        thread::sleep(Duration::from_secs(5));
        (before > 0 && total("treering_compactions_total") == before).then_some(())
    });
    let gets_after_emptying = |keeps_disk: bool| {
        for url in &urls {
            let url = format!("{url}/admin/empty-caches?keep_disk={keeps_disk}");
            assert_eq!(HTTP.post(url).send().unwrap().status(), 204);
        }
        assert_eq!(count_all_signals(&querier, end), [100; 3]);
        let stats = get_json(&cluster.nodes[0].env["AWS_ENDPOINT"], "/_stats", &[]);
        stats["kinds"]["dev/db/*/segments/*"]["get"].as_u64().unwrap()
    };
    // A writer that takes longer than the bucket would is passed over, as on a busy machine.
    let mut gets = 0;
    eventually("queries that make no GET", || {
        let before = std::mem::replace(&mut gets, gets_after_emptying(true));
        let misses = total(r#"treering_peer_file_reads_total{outcome="miss"}"#);
        let slow = total(r#"treering_peer_file_reads_total{outcome="slow"}"#);
        assert_eq!(misses, 0);
        // The GET that follows a slow read may be hedged.
        assert!((slow..=2 * slow).contains(&gets), "{gets} GETs for {slow} slow reads");
        (gets == before).then_some(())
    });
    assert!(total(r#"treering_peer_file_reads_total{outcome="hit"}"#) > 0);
    assert!(gets_after_emptying(false) > gets);
}

#[test]
fn a_worker_that_dies_or_hangs_with_a_task_costs_a_retry_and_not_the_query() {
    for last_signal in [Signal::KILL, Signal::STOP] {
        let cluster = Cluster::start(3, &[]);
        let querier = cluster.url(0);
        let worker = cluster.nodes[1].pid;
        let end = now_millis();
        write_all_signals(querier, 0..200, end - 1000);
        signal(worker, Signal::STOP);
        thread::scope(|scope| {
            let counts = scope.spawn(|| count_all_signals(querier, end));
            thread::sleep(Duration::from_millis(500));
            assert!(!counts.is_finished(), "the worker was given no task");
            signal(worker, last_signal);
            assert_eq!(counts.join().unwrap(), [200; 3]);
        });
        assert!(counter(querier, "treering_query_task_retries_total") > 0);
    }
}

#[test]
fn a_query_of_flushed_records_leaves_a_paused_worker_before_the_map_does() {
    let cluster = Cluster::start(2, &[("TREERING_FLUSH_INTERVAL", "1s")]);
    let querier = cluster.url(0);
    let old = now_millis() - 600_000;
    write_all_signals(querier, 0..200, old);
    await_flushed(querier);
    cluster.hold_map();
    signal(cluster.nodes[1].pid, Signal::STOP);
    let query = r#"sum(count_over_time({__name__=~"probe_.*"}[1d]))"#;
    assert_eq!(only_value(&promql(querier, query, old + 1000)), 200.0);
    signal(cluster.nodes[1].pid, Signal::KILL);
}

#[test]
fn a_series_is_listed_after_its_first_unflushed_sample_has_expired() {
    let cluster =
        Cluster::start(1, &[("TREERING_RETENTION", "1h"), ("TREERING_FLUSH_INTERVAL", "1h")]);
    let url = cluster.url(0);
    let now = now_millis();
    let samples = [(now - 3_600_000 + 15_000, 1.0), (now, 2.0)];
    let ageing = series(&[("__name__", "ageing"), ("id", "a")], &samples);
    assert_eq!(deliver(remote_write(url, vec![ageing])).0, 204);
    eventually("the first sample to expire", || {
        (only_value(&promql(url, "count_over_time(ageing[1d])", now)) == 1.0).then_some(())
    });

    let start = (now / 1000 - 86_400).to_string();
    let list = |path| get_json(url, path, &[("match[]", "ageing"), ("start", &start)]);
    assert_eq!(list("/api/v1/label/id/values")["data"], json!(["a"]));
    assert_eq!(list("/api/v1/series")["data"], json!([{"__name__": "ageing", "id": "a"}]));
}
