//! Storms and limits, on nodes with little memory: who is refused, why, and what is kept.

use std::{
    fs,
    ops::Range,
    process::Command,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use reqwest::blocking::RequestBuilder;
use serde_json::{Value, json};

use crate::{
    harness::{
        Cluster, HTTP, Process, Running, TREERING, await_ready, counter, eventually, free_ports,
        now_millis, only_value, treering,
    },
    senders::{deliver, loki_push, nanos, otlp_spans, remote_write, series, span},
};

const MEMORY: (&str, &str) = ("TREERING_MEMORY", "512MiB");
const MEMORY_KIB: u64 = 512 << 10;
const LINES: u64 = 100;

fn attempt(request: RequestBuilder) -> (u16, String) {
    let response = request.send().unwrap();
    (response.status().as_u16(), response.text().unwrap())
}

/// Push `number` of a tenant: a line of `line_bytes` for each of many services, and so for each writer.
fn push(url: &str, tenant: &str, number: u64, line_bytes: usize, millis: i64) -> RequestBuilder {
    let line = format!("{number} {}", "x".repeat(line_bytes));
    let stream = |service| json!({"stream": {"service_name": format!("s{service}")}, "values": [[nanos(millis), line]]});
    loki_push(url, (0..LINES).map(stream).collect()).header("x-scope-orgid", tenant)
}

fn count_lines(url: &str, tenant: &str) -> u64 {
    let query = [("query", r#"sum(count_over_time({service_name=~".+"}[1h]))"#)];
    let request = HTTP.get(format!("{url}/loki/api/v1/query")).query(&query);
    let (status, text) = deliver(request.header("x-scope-orgid", tenant));
    assert_eq!(status, 200, "{text}");
    only_value(&serde_json::from_str::<Value>(&text).unwrap()["data"]["result"]) as u64
}

/// Returns the address of the store's faults.
fn hold_logs(cluster: &Cluster) -> String {
    let faults = format!("{}/_faults", cluster.nodes[0].env["AWS_ENDPOINT"]);
    let no_log = json!({"rules": [{"fault": "black_hole", "key_contains": "/log/"}]});
    HTTP.put(&faults).json(&no_log).send().unwrap().error_for_status().unwrap();
    faults
}

#[cfg(target_os = "linux")]
fn connect_and_send(url: &str, text: &str) -> std::net::TcpStream {
    use std::{io::Write, net::TcpStream};

    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let mut stream = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    _ = stream.write_all(text.as_bytes());
    stream
}

fn assert_within_memory(cluster: &Cluster) {
    assert_peak_below(cluster, MEMORY_KIB);
}

fn assert_peak_below(cluster: &Cluster, kibibytes: u64) {
    for node in cluster.nodes.iter().filter(|_| cfg!(target_os = "linux")) {
        let peak = node.peak_kib();
        assert!(peak < kibibytes, "a node peaked at {peak} KiB");
    }
}

#[test]
fn a_storm_that_fills_the_writers_is_refused_alone_and_loses_nothing() {
    let cluster = Cluster::start(2, &[MEMORY]);
    let url = cluster.url(0);
    let millis = now_millis() - 1000;
    let faults = format!("{}/_faults", cluster.nodes[0].env["AWS_ENDPOINT"]);
    let no_flushes = json!({"rules": [{"fault": "slow_down", "key_contains": "/segments/"}]});
    HTTP.put(&faults).json(&no_flushes).send().unwrap().error_for_status().unwrap();

    let storm = |number| push(url, "storm", number, 80_000, millis);
    let is_full = |text: &str| text.contains("unflushed data") || text.contains("are behind");
    let last = (0..100).find(|&number| {
        eventually("an answer from the writers", || match attempt(storm(number)) {
            (204, _) => Some(false),
            (503, text) => is_full(&text).then_some(true),
            other => panic!("{other:?}"),
        })
    });
    let last = last.expect("the writers took more than their memory");

    // Nothing can flush, so these are stored only if the storm has left them room.
    for number in 0..3 {
        assert_eq!(deliver(push(url, "quiet", number, 100, millis)).0, 204);
        let up = (0..50).map(|job| {
            series(&[("__name__", &format!("up{job}"))], &[(millis + number as i64, 1.0)])
        });
        let metrics = remote_write(url, up.collect()).header("x-scope-orgid", "storm");
        assert_eq!(deliver(metrics).0, 204);
    }
    assert_eq!(attempt(storm(last)).0, 503);
    assert_eq!(count_lines(cluster.url(1), "quiet"), 3 * LINES);

    HTTP.delete(&faults).send().unwrap();
    assert_eq!(deliver(storm(last)).0, 204);
    assert_eq!(count_lines(cluster.url(1), "storm"), (last + 1) * LINES);
    assert_within_memory(&cluster);
}

#[test]
fn many_bombs_and_large_requests_at_once_stay_within_the_memory() {
    let cluster = Cluster::start(1, &[MEMORY]);
    let url = cluster.url(0);
    let millis = now_millis() - 1000;
    let bomb = zstd::encode_all(&vec![0; 100 << 20][..], 1).unwrap();
    thread::scope(|scope| {
        for number in 0..8 {
            let bomb = bomb.clone();
            scope.spawn(move || {
                let request = HTTP.post(format!("{url}/v1/logs")).body(bomb);
                let request = request.header("content-type", "application/x-protobuf");
                let (status, text) = deliver(request.header("content-encoding", "zstd"));
                assert!(status == 413 && text.contains("--max-request-size"), "{status} {text}");
                assert_eq!(deliver(push(url, "large", number, 150_000, millis)).0, 204);
            });
        }
    });
    assert_eq!(count_lines(url, "large"), 8 * LINES);
    let (status, text) = deliver(push(url, "large", 8, 600_000, millis));
    assert!(status == 413 && text.contains("(--memory)"), "{status} {text}");
    assert_within_memory(&cluster);
}

#[test]
fn each_limit_is_named_by_its_refusal() {
    let limits = [
        MEMORY,
        ("TREERING_TENANT_SERIES", "1000"),
        ("TREERING_TENANT_RATE", "1"),
        ("TREERING_QUERY_MEMORY", "1MiB"),
    ];
    let cluster = Cluster::start(1, &limits);
    let url = cluster.url(0);
    let millis = now_millis() - 1000;
    let write = |tenant, series| remote_write(url, series).header("x-scope-orgid", tenant);
    let wide: Vec<_> = (0..200).map(|label| format!("label{label}")).collect();
    let wide = wide.iter().map(|name| (name.as_str(), "x")).chain([("__name__", "wide")]);
    let wide = series(&wide.collect::<Vec<_>>(), &[(millis, 1.0)]);
    let one = |id: u32| series(&[("__name__", "m"), ("id", &id.to_string())], &[(millis, 1.0)]);
    let query = |text: &str| {
        let start = (millis / 1000).to_string();
        let end = (millis / 1000 + 290).to_string();
        let form = [("query", text), ("start", &start), ("end", &end), ("step", "0.1")];
        HTTP.post(format!("{url}/api/v1/query_range")).form(&form).header("x-scope-orgid", "b")
    };
    let nested = format!("{}1{}", "(".repeat(5000), ")".repeat(5000));
    for ((status, text), expected, cause) in [
        (deliver(write("a", vec![wide])), 400, "128"),
        (deliver(write("b", (0..2000).map(one).collect())), 400, "series_limit"),
        (attempt(write("b", vec![one(0)])), 503, "--tenant-rate"),
        (deliver(write("c", vec![one(0)])), 204, ""),
        (deliver(query(&"1+".repeat(100_000))), 400, "131072"),
        (deliver(query(&nested)), 400, "nested more than 128"),
        (deliver(query("m")), 422, "--query-memory"),
    ] {
        assert!(status == expected && text.contains(cause), "{status} {text:.300}: {cause}");
    }
    assert_within_memory(&cluster);

    let cluster = Cluster::start(1, &[MEMORY, ("TREERING_QUERY_TIMEOUT", "1s")]);
    let faults = format!("{}/_faults", cluster.nodes[0].env["AWS_ENDPOINT"]);
    HTTP.put(faults).json(&json!({"rules": [{"fault": "black_hole"}]})).send().unwrap();
    let slow = || attempt(HTTP.get(format!("{}/api/v1/query?query=m", cluster.url(0))));
    let (status, text) = eventually("a stale map", || Some(slow()).filter(|reply| reply.0 != 200));
    assert!(status == 503 && text.contains("--query-timeout"), "{status} {text}");
    HTTP.delete(format!("{}/_faults", cluster.nodes[0].env["AWS_ENDPOINT"])).send().unwrap();
}

#[test]
fn many_heavy_queries_and_clients_that_read_nothing_stay_within_the_memory() {
    const SERIES: u64 = 150_000;
    let cluster = Cluster::start(2, &[MEMORY, ("TREERING_CORES", "4")]);
    let url = cluster.url(0);
    let millis = now_millis() - 1000;
    let padding = "p".repeat(150);
    let write = |ids: Range<u64>, millis| {
        let one = |id: u64| {
            let name = format!("m{}", id % 100);
            let id = id.to_string();
            series(&[("__name__", &name), ("id", &id), ("padding", &padding)], &[(millis, 1.0)])
        };
        let request = remote_write(url, ids.map(one).collect());
        assert_eq!(deliver(request.header("x-scope-orgid", "heavy")).0, 204);
    };
    thread::scope(|scope| {
        for part in 0..10 {
            scope.spawn(move || {
                write(part * SERIES / 10..(part + 1) * SERIES / 10, millis);
                assert_eq!(deliver(push(url, "heavy", part, 40_000, millis)).0, 204);
                for first in (part * 10_000..).step_by(2000).take(5) {
                    let spans = (first..first + 2000).map(|trace| span("s", trace + 1, millis));
                    let request = otlp_spans(url, spans.collect());
                    assert_eq!(deliver(request.header("x-scope-orgid", "heavy")).0, 200);
                }
            });
        }
    });

    let all = r#"{__name__=~".+"}"#;
    let streams = r#"{service_name=~".+"}"#;
    let heavy = [
        ("/api/v1/query", "query", all.to_owned()),
        ("/api/v1/query", "query", r#"{__name__=~"m1.*"}[5m]"#.to_owned()),
        ("/api/v1/query", "query", format!("count by (id) ({all})")),
        ("/api/v1/series", "match[]", all.to_owned()),
        ("/api/v1/series", "match[]", r#"{__name__=~"m[12].*"}"#.to_owned()),
        ("/api/v1/label/id/values", "match[]", all.to_owned()),
        ("/loki/api/v1/query_range", "query", format!(r#"{streams} | logfmt | a="b""#)),
        ("/loki/api/v1/query_range", "query", streams.to_owned()),
        ("/api/metrics/query", "q", "{ } | count_over_time() by (trace:id)".to_owned()),
        ("/api/v2/search/tag/trace:id/values", "q", "{ }".to_owned()),
    ];
    // Each reply is far more than the kernel's buffers take.
    let large = [("match[]", r#"{__name__=~"m[1-6]."}"#)];
    let ask =
        || HTTP.get(format!("{url}/api/v1/series")).query(&large).header("x-scope-orgid", "heavy");
    assert_eq!(deliver(ask()).0, 200);
    let unread = (0..40).map(|_| ask().send().unwrap());
    drop(unread.take_while(|response| response.status() == 200).collect::<Vec<_>>());

    let until = Instant::now() + Duration::from_secs(12);
    thread::scope(|scope| {
        for (client, (path, name, text)) in heavy.iter().cycle().take(64).enumerate() {
            scope.spawn(move || {
                let mut unread = Vec::new();
                while Instant::now() < until {
                    let request = HTTP.get(format!("{url}{path}")).query(&[(name, text)]);
                    let response = request.header("x-scope-orgid", "heavy").send().unwrap();
                    let status = response.status().as_u16();
                    assert!([200, 422, 503].contains(&status), "{path} {text}: {status}");
                    unread.extend((client >= 32 && status == 200).then_some(response));
                    thread::sleep(Duration::from_millis(100));
                }
            });
        }
        for round in (1..).take_while(|_| Instant::now() < until) {
            write(0..1000, millis + round);
        }
    });

    let count =
        HTTP.get(format!("{url}/api/v1/query")).query(&[("query", format!("count({all})"))]);
    let (status, text) = deliver(count.header("x-scope-orgid", "heavy"));
    assert_eq!(status, 200, "{text}");
    let answer: Value = serde_json::from_str(&text).unwrap();
    assert_eq!(only_value(&answer["data"]["result"]) as u64, SERIES);
    assert_within_memory(&cluster);
}

#[test]
fn a_flood_is_refused_before_it_starts_and_keeps_no_other_query_out() {
    let cluster = Cluster::start(2, &[("TREERING_CORES", "1")]);
    let url = cluster.url(0);
    let millis = now_millis() - 1000;
    let samples = Vec::from_iter((-600..0).map(|at| (millis + at * 100, at as f64)));
    let one = |id: u64| series(&[("__name__", &format!("m{id}")), ("job", "flood")], &samples);
    assert_eq!(deliver(remote_write(url, (0..2000).map(one).collect())).0, 204);
    let ask = |text: &str| {
        let request = HTTP.get(format!("{url}/api/v1/query")).query(&[("query", text)]);
        attempt(request.header("cache-control", "no-store"))
    };
    let refusals = AtomicUsize::new(0);
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        let _ends_the_flood = scopeguard::guard((), |()| is_over.store(true, Relaxed));
        // Far more than the nodes can answer within the longest wait, which is what refuses them.
        for _ in 0..700 {
            scope.spawn(|| {
                while !is_over.load(Relaxed) {
                    let (status, text) = ask(r#"count(last_over_time({job="flood"}[10m:1s]))"#);
                    assert!(status == 200 || text.contains("busy with earlier"), "{status} {text}");
                    refusals.fetch_add(usize::from(status == 503), Relaxed);
                }
            });
        }
        eventually("refusals", || {
            let (status, text) = ask("count(m7)");
            assert_eq!(status, 200, "{text}");
            (refusals.load(Relaxed) > 200).then_some(())
        });
    });
    let seconds = |outcome: &str| {
        let name = format!("treering_query_cpu_seconds_sum{{outcome={outcome:?}}} ");
        let (_, text) = attempt(HTTP.get(format!("{url}/metrics")));
        text.lines().find_map(|line| line.strip_prefix(&name)?.parse::<f64>().ok()).unwrap()
    };
    let [answered, failed] = ["answered", "failed"].map(seconds);
    assert!(failed < answered / 20.0, "{failed} s went to refusals, and {answered} s to answers");
}

#[test]
fn on_an_idle_node_a_hot_name_is_summed_and_an_answer_that_cannot_fit_names_its_limit() {
    const SERIES: u64 = 120_000;
    let dir = tempfile::tempdir().unwrap();
    let millis = now_millis() - 3_600_000;
    let history = ["--history", "2020-01-01T00:00:00Z=8"];
    let cluster = Cluster::start_with(dir, 1, &history, &[MEMORY, ("TREERING_CORES", "4")]);
    let url = cluster.url(0);
    let padding = "p".repeat(100);
    for first in (0..SERIES).step_by(10_000) {
        let one = |id: u64| {
            let part = (id % 10).to_string();
            let id = id.to_string();
            let labels = [("__name__", "hot"), ("id", &id), ("padding", &padding), ("part", &part)];
            series(&labels, &[(millis, 1.0)])
        };
        assert_eq!(deliver(remote_write(url, (first..first + 10_000).map(one).collect())).0, 204);
    }
    let ask = |text: &str| {
        let start = (millis / 1000 + 1).to_string();
        let end = (millis / 1000 + 250).to_string();
        let form = [("query", text), ("start", &start), ("end", &end), ("step", "1")];
        attempt(HTTP.post(format!("{url}/api/v1/query_range")).form(&form))
    };
    // A column takes 2 KB. Each of the name's four shards fits alone, and no two do.
    for _ in 0..3 {
        let (status, text) = ask("hot");
        assert!(status == 422 && text.contains("--query-memory"), "{status} {text:.300}");
    }
    let (status, text) = ask("sum(hot)");
    assert!(status == 200 && text.contains(&format!("\"{SERIES}\"")), "{status} {text:.300}");
    assert_within_memory(&cluster);
}

#[test]
fn a_backlog_larger_than_the_memory_for_requests_waits_instead_of_being_sent_again_at_once() {
    const REQUESTS: u64 = 150;
    let cluster = Cluster::start(1, &[MEMORY, ("TREERING_CORES", "1")]);
    let url = cluster.url(0);
    let millis = now_millis() - 1000;
    let faults = hold_logs(&cluster);
    let request = |number| push(url, "backlog", number, 4000, millis);
    let time_refusal = |number| {
        let request = request(number);
        let began = Instant::now();
        let (status, text) = attempt(request);
        assert!(status == 503 && began.elapsed() > Duration::from_secs(3), "{status} {text}");
    };
    thread::scope(|scope| (0..REQUESTS).for_each(|n| drop(scope.spawn(move || time_refusal(n)))));

    HTTP.delete(&faults).send().unwrap();
    let resend = |number| assert_eq!(deliver(request(number)).0, 204);
    thread::scope(|scope| (0..REQUESTS).for_each(|n| drop(scope.spawn(move || resend(n)))));
    assert_eq!(count_lines(url, "backlog"), REQUESTS * LINES);
    assert_within_memory(&cluster);
}

#[test]
#[cfg(target_os = "linux")]
fn connections_that_stop_in_mid_request_stay_within_the_memory_and_keep_nobody_out() {
    let head = format!("POST /api/v1/write HTTP/1.1\r\nx: {}", "x".repeat(70_000));
    for sent in [head.clone(), head + "\r\ncontent-length: 100\r\n\r\nx"] {
        let cluster = Cluster::start(1, &[MEMORY]);
        let url = cluster.url(0);
        let _open = Vec::from_iter((0..9000).map(|_| connect_and_send(url, &sent)));
        crate::senders::write_all_signals(url, 0..100, now_millis());
        assert_eq!(crate::senders::count_all_signals(url, now_millis()), [100; 3]);
        for _ in 0..50 {
            assert_within_memory(&cluster);
            thread::sleep(Duration::from_millis(100));
        }
    }
}

#[test]
#[cfg(target_os = "linux")]
fn senders_whose_requests_have_arrived_are_answered_though_their_buffers_pass_the_share() {
    use std::io::{BufRead, BufReader};

    let cluster = Cluster::start(1, &[MEMORY]);
    let url = cluster.url(0);
    let millis = now_millis() - 1000;
    assert_eq!(deliver(push(url, "many", 0, 1, millis)).0, 204);
    hold_logs(&cluster);
    let send = |number: u32| {
        let stream =
            json!({"stream": {"app": "a"}, "values": [[nanos(millis), number.to_string()]]});
        let body = json!({"streams": [stream]}).to_string() + &" ".repeat(80_000);
        let head = "POST /loki/api/v1/push HTTP/1.1\r\ncontent-type: application/json";
        // Slowly enough for the node to have read the earlier ones.
        thread::sleep(Duration::from_millis(1));
        connect_and_send(url, &format!("{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len()))
    };
    for (number, stream) in Vec::from_iter((0..1500).map(send)).into_iter().enumerate() {
        let mut status = String::new();
        _ = BufReader::new(stream).read_line(&mut status);
        assert!(status.starts_with("HTTP/1.1 503"), "sender {number} got {status:?}");
    }
    assert_within_memory(&cluster);
}

/// Each round is 80 MB of lines that hardly compress.
fn push_noise(url: &str, rounds: usize) {
    use rand::distr::{Alphanumeric, SampleString};

    let millis = now_millis() - 1000;
    let send = |sender: usize| {
        for number in 0..rounds {
            let line = |_| [nanos(millis), Alphanumeric.sample_string(&mut rand::rng(), 100_000)];
            let labels = json!({"service_name": format!("s{sender}-{number}")});
            let stream = json!({"stream": labels, "values": Vec::from_iter((0..100).map(line))});
            assert_eq!(deliver(loki_push(url, json!([stream]))).0, 204);
        }
    };
    thread::scope(|scope| (0..8).for_each(|sender| drop(scope.spawn(move || send(sender)))));
}

#[test]
fn a_check_of_a_large_bucket_stays_within_the_memory() {
    let cluster = Cluster::start(1, &[("TREERING_MEMORY", "4GiB")]);
    push_noise(cluster.url(0), 8);
    let restart = |cluster: Cluster, memory| {
        let dir = { cluster }.dir;
        fs::remove_file(dir.path().join("cluster.json")).unwrap();
        Cluster::start_in(dir, 1, &[("TREERING_MEMORY", memory)])
    };
    // A node on a busy machine may stop before its last flush has ended, and leave a longer log than
    // the small node can replay. So a second node flushes what is left.
    let cluster = restart(cluster, "4GiB");
    assert_eq!(deliver(HTTP.get(format!("{}/loki/api/v1/labels", cluster.url(0)))).0, 200);
    // It is one job of over a minute in a debug build, too near the limit of `eventually`.
    while counter(cluster.url(0), "treering_unflushed_bytes") > 0 {
        thread::sleep(Duration::from_millis(500));
    }
    let cluster = restart(cluster, "256MiB");
    assert!(treering(&["fsck", "--url", cluster.url(0)]).contains("no problems"));
    assert_peak_below(&cluster, 256 << 10);
}

#[test]
#[cfg(target_os = "linux")]
fn so_does_a_check_of_a_long_log() {
    let cluster = Cluster::start(1, &[("TREERING_MEMORY", "4GiB")]);
    let faults = format!("{}/_faults", cluster.nodes[0].env["AWS_ENDPOINT"]);
    let no_flushes = json!({"rules": [{"fault": "black_hole", "key_contains": "/segments/"}]});
    HTTP.put(&faults).json(&no_flushes).send().unwrap().error_for_status().unwrap();
    push_noise(cluster.url(0), 2);

    let address = format!("127.0.0.1:{}", free_ports(1));
    let mut serve = Command::new(TREERING);
    serve.args(["serve", "--store=s3://treering/dev", "--roles=gateway", "--listen", &address]);
    let small = Running::start(serve.envs(&cluster.nodes[0].env).env("TREERING_MEMORY", "256MiB"));
    let url = format!("http://{address}");
    await_ready(&format!("{url}/ready"));
    assert!(treering(&["fsck", "--url", &url]).contains("no problems"));
    HTTP.delete(&faults).send().unwrap();
    let peak = Process { pid: small.0.id(), ..cluster.nodes[0].clone() }.peak_kib();
    assert!(peak < 256 << 10, "it peaked at {peak} KiB");
}

/// A series' first sample after a flush takes far more memory than log.
#[test]
fn one_sample_each_of_many_series_does_not_wait_for_the_timed_flush() {
    const SERIES: u32 = 450_000;
    let cluster = Cluster::start(1, &[("TREERING_MEMORY", "256MiB")]);
    let url = cluster.url(0);
    let start_ms = now_millis();
    for millis in [start_ms, start_ms + 1000] {
        for first in (0..SERIES).step_by(5000) {
            let one = |pod: u32| {
                let name = format!("m{}", pod % 50);
                series(&[("__name__", &name), ("pod", &pod.to_string())], &[(millis, 1.0)])
            };
            assert_eq!(deliver(remote_write(url, (first..first + 5000).map(one).collect())).0, 204);
        }
    }
    // Until its next flush the node may be near its memory, and then refuses queries with 503.
    let time = format!("{}", (start_ms + 1000) as f64 / 1000.0);
    let query = [("query", "sum(count_over_time(m7[1m]))"), ("time", &time)];
    let (status, body) = deliver(HTTP.get(format!("{url}/api/v1/query")).query(&query));
    assert_eq!(status, 200, "{body}");
    let answer: Value = serde_json::from_str(&body).unwrap();
    assert_eq!(only_value(&answer["data"]["result"]), f64::from(2 * SERIES / 50));
}
