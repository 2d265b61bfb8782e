//! Getting records out: remote read, federation, another cluster's import, and Parquet.

use std::process::{Command, Stdio};

use serde_json::{Value, json};
use treering_metrics::STALE_NAN;

use crate::{
    harness::{
        Cluster, HTTP, Running, await_ready, client, eventually, free_ports, get_json, now_millis,
        output, promql, treering, write_file,
    },
    senders::{deliver, loki_push, nanos, otlp_spans, remote_write, series, snappy, span},
};

const HOUR_MS: i64 = 3_600_000;
const ODD_TEXT: &str = "é \"a\\b\"\nc";

/// Writes into the three hours from the time that it returns, which is an even hour of yesterday.
fn write_history(url: &str, traces: u64) -> i64 {
    let start = (now_millis() / (2 * HOUR_MS) - 12) * 2 * HOUR_MS;
    let mut samples = Vec::from_iter((0..170).map(|at| (start + at * 60_000, at as f64 / 8.0)));
    samples.push((start + 170 * 60_000, STALE_NAN));
    let write = |labels: &[_]| series(&[&[("__name__", "load")], labels].concat(), &samples);
    let pair = ["a", "b"].map(|name| write(&[("__replica__", name), ("pod", "pair")]));
    let all = [write(&[("pod", ODD_TEXT)])].into_iter().chain(pair).collect();
    let point = json!({
        "timeUnixNano": nanos(start), "count": "6", "sum": 9.5, "scale": 1, "zeroCount": "1",
        "positive": {"offset": 2, "bucketCounts": ["2", "3"]},
    });
    let histogram = json!({"name": "wait", "exponentialHistogram": {"aggregationTemporality": 2, "dataPoints": [point]}});
    let histogram = json!({"resourceMetrics": [{"scopeMetrics": [{"metrics": [histogram]}]}]});

    // More identical lines of one time than a page has, and twins that a page's end would part.
    let storm = vec![json!([nanos(start + HOUR_MS), "again"]); 5100];
    let twins = (0..6000).map(|at| json!([nanos(start + at / 3), ODD_TEXT, {"user": "7"}]));
    let streams = json!([
        {"stream": {"app": "storm"}, "values": storm},
        {"stream": {"app": "twins", "zone": "a"}, "values": Vec::from_iter(twins)},
    ]);

    let mut spans = Vec::from_iter((1..=traces).map(|id| span("shop", id, start + id as i64)));
    let mut late = span("mail", 1, start + 2 * HOUR_MS);
    let late_span = &mut late["scopeSpans"][0]["spans"][0];
    late_span["spanId"] = json!("00000000000000bb");
    late_span["parentSpanId"] = json!("00000000000000aa");
    late_span["attributes"] = json!([{"key": "tries", "value": {"intValue": "3"}}]);
    late_span["events"] = json!([{"timeUnixNano": nanos(start), "name": "retried"}]);
    spans.push(late);
    for request in [
        remote_write(url, all),
        HTTP.post(format!("{url}/v1/metrics")).json(&histogram),
        loki_push(url, streams),
        otlp_spans(url, spans),
    ] {
        let (status, reply) = deliver(request);
        assert!(status < 300 && reply.len() <= 2, "{status} {reply}");
    }
    start
}

pub fn transfer(words: &[&str], signal: &str, times: [i64; 2], url: &str) -> String {
    let [start, end] = times.map(|millis| (millis / 1000).to_string());
    treering(
        &[words, &["--signal", signal, "--start", &start, "--end", &end, "--url", url]].concat(),
    )
}

#[test]
fn another_cluster_imports_every_signal_exactly_and_a_second_run_changes_nothing() {
    let old = Cluster::start(1, &[]);
    let new = Cluster::start(1, &[]);
    let start = write_history(old.url(0), 5100);
    let end = start + 3 * HOUR_MS;
    let answers = |url: &str| {
        let [from, to] = [start - 1000, end].map(|millis| (millis / 1000).to_string());
        let lines = |query| {
            let mut reply = get_json(url, "/loki/api/v1/query", &[("query", query), ("time", &to)]);
            reply["data"]["result"].take()
        };
        let spans = [("q", "{} | count_over_time()"), ("start", &from), ("end", &to)];
        [
            promql(url, "{__name__=~'.+'}[4h]", end),
            promql(url, "load{pod!='pair'} or vector(-1)", start + 171 * 60_000),
            lines("count_over_time({app=~`.+`}[4h])"),
            lines("bytes_over_time({app=~`.+`} | user=`7` [4h])"),
            get_json(url, "/api/metrics/query", &spans)["series"].take(),
            get_json(url, "/api/traces/1", &[])["batches"].take(),
        ]
    };
    let expected = answers(old.url(0));
    assert_eq!(
        expected.each_ref().map(|answer| answer.as_array().unwrap().len()),
        [3, 1, 2, 1, 1, 2]
    );
    // Traces take a request each, so only the last is copied again.
    for traces_start in [start, start + HOUR_MS] {
        for (signal, start) in [("metrics", start), ("logs", start), ("traces", traces_start)] {
            transfer(&["import", old.url(0)], signal, [start, end], new.url(0));
        }
        assert_eq!(answers(new.url(0)), expected);
    }
}

#[test]
fn duckdb_reads_an_export_that_was_resumed_and_finds_each_record_once() {
    let Some(duckdb) = client("duckdb") else { return };
    let cluster = Cluster::start(2, &[]);
    let start = write_history(cluster.url(0), 20);
    let folder = cluster.dir.path().join("out");
    for signal in ["metrics", "logs", "traces"] {
        let export = |minutes: i64| {
            let words = ["export", folder.to_str().unwrap()];
            transfer(&words, signal, [start, start + minutes * 60_000], cluster.url(1))
        };
        assert!(export(150).contains("-part.parquet"));
        assert!(export(400).contains("there already"));
    }
    let sql = |query: &str| {
        let mut command = Command::new(&duckdb);
        command.current_dir(&folder).args(["-list", "-noheader", "-c"]);
        output(command.arg(format!("set autoinstall_known_extensions = false; {query}")))
    };
    assert_eq!(
        sql("select labels->>'pod', count(*), sum(value), epoch_ms(min(time))
             from 'metrics/*.parquet' where name = 'load' group by 1 order by 1"),
        format!("pair|170|1795.625|{start}\n{ODD_TEXT}|170|1795.625|{start}\n")
    );
    assert_eq!(
        sql(
            "select histogram->'sum', histogram->'positive' from 'metrics/*.parquet' where value is null"
        ),
        "9.5|[[3,2.0],[4,3.0]]\n"
    );
    assert_eq!(
        sql("select labels->>'app', line, coalesce(metadata->>'user', '-'), count(*), count(distinct time)
             from 'logs/*.parquet' group by all order by 1"),
        format!("storm|again|-|5100|1\ntwins|{ODD_TEXT}|7|6000|2000\n")
    );
    assert_eq!(sql("select count(*), sum(duration_ns) from 'traces/*.parquet'"), "21|105000000\n");
    assert_eq!(
        sql("select resource->>'service.name', attributes->'tries', events->0->>'name', epoch_ms(time)
             from 'traces/*.parquet' where parent_span_id is not null"),
        format!("mail|3|retried|{}\n", start + 2 * HOUR_MS)
    );
}

#[test]
fn a_prometheus_reads_history_remotely_and_scrapes_the_present() {
    let cluster = Cluster::start(2, &[]);
    let url = cluster.url(0);
    let dir = cluster.dir.path();
    let now = now_millis();
    // Not Snappy, not protobuf, only chunks accepted, and a regular expression that is none.
    let unclosed = [10, 7, 26, 5, 8, 2, 26, 1, b'('];
    for body in [vec![255; 9], snappy(&[255]), snappy(&[16, 1]), snappy(&unclosed)] {
        assert_eq!(deliver(HTTP.post(format!("{url}/api/v1/read")).body(body)).0, 400);
    }
    assert_eq!(deliver(HTTP.get(format!("{url}/federate?match[]=sum("))).0, 400);
    let Some(prometheus) = client("prometheus") else { return };

    let start = write_history(url, 1);
    let live = |pod, last| {
        series(&[("__name__", "live.now"), ("pod", pod)], &[(now - 9, 1.0), (now, last)])
    };
    assert_eq!(
        deliver(remote_write(url, vec![live(ODD_TEXT, 0.1), live("gone", STALE_NAN)])).0,
        204
    );
    let config = json!({
        "remote_read": [{"url": format!("{url}/prometheus/api/v1/read"), "read_recent": true}],
        "scrape_configs": [{
            "job_name": "up", "scrape_interval": "2s", "honor_labels": true, "metrics_path": "/federate",
            "params": {"match[]": ["{pod!=''}", "{__name__='live.now'}"]},
            "static_configs": [{"targets": [url.trim_start_matches("http://")]}],
        }],
    });
    let address = format!("127.0.0.1:{}", free_ports(1));
    let mut command = Command::new(prometheus);
    command.args(["--config.file", &write_file(dir, "p.yml", &config.to_string())]);
    command.args(["--web.listen-address", &address, "--storage.tsdb.path"]).arg(dir.join("tsdb"));
    let _prometheus = Running::start(command.stderr(Stdio::null()));
    let reader = format!("http://{address}");
    await_ready(&format!("{reader}/-/ready"));
    // Prometheus 2.42 takes no native histogram from such a reply, so only the import checks those.
    for (query, minutes, count) in [("load[3h]", 175, 2), ("load{pod!~'p.*'}", 171, 0)] {
        let [theirs, ours] =
            [&reader, url].map(|server| promql(server, query, start + minutes * 60_000));
        assert_eq!((theirs.as_array().unwrap().len(), &theirs), (count, &ours), "{query}");
    }
    let scraped = eventually("a scrape", || {
        Some(promql(&reader, "live_now", now)).filter(|result| result[0].is_object())
    });
    let labels = json!({"__name__": "live_now", "job": "up", "pod": ODD_TEXT});
    assert_eq!(
        (&scraped[0]["metric"], &scraped[0]["value"][1], &scraped[1]),
        (&labels, &json!("0.1"), &Value::Null)
    );
}

#[test]
fn federation_keeps_series_apart_whose_names_it_would_spell_alike() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let now = now_millis();
    let one = |name, more: &[_]| {
        series(&[&[("__name__", name), ("instance", "i")], more].concat(), &[(now, 1.0)])
    };
    let dot = ("x.y", "1");
    let line = ("x_y", "1");
    let all = [
        one("温", &[]),
        one("湿", &[]),
        one("a.b", &[dot]),
        one("a.b", &[line]),
        one("c", &[dot, line]),
    ];
    assert_eq!(deliver(remote_write(url, all.into())).0, 204);
    let (_, text) = deliver(HTTP.get(format!("{url}/federate?match[]={{instance='i'}}")));
    let end = format!(" 1 {now}");
    assert_eq!(
        Vec::from_iter(text.lines().filter_map(|line| line.strip_suffix(&end))),
        [
            r#"U___6e29_{instance="i"}"#,
            r#"U___6e7f_{instance="i"}"#,
            r#"a_b{instance="i",U__x_2e_y="1"}"#,
            r#"a_b{instance="i",x_y="1"}"#,
            r#"c{instance="i",U__x_2e_y="1",x_y="1"}"#,
        ]
    );
}

#[test]
fn an_export_takes_more_long_lines_than_a_query_can_and_keeps_an_earlier_runs_part_of_an_hour() {
    let cluster = Cluster::start(1, &[("TREERING_QUERY_MEMORY", "64MiB")]);
    let url = cluster.url(0);
    let start = (now_millis() / HOUR_MS - 3) * HOUR_MS;
    for minute in 0..20 {
        let line = |at| json!([nanos(start + minute * 60_000 + at), "x".repeat(100_000)]);
        let streams =
            json!([{"stream": {"app": "dump"}, "values": Vec::from_iter((1..=40).map(line))}]);
        assert_eq!(deliver(loki_push(url, streams)).0, 204);
    }
    let folder = cluster.dir.path().join("out");
    for (minutes, rows) in [([0, 1], 40), ([1, 2], 80), ([0, 1], 80), ([2, 20], 800)] {
        let times = minutes.map(|minute| start + minute * 60_000);
        let said = transfer(&["export", folder.to_str().unwrap()], "logs", times, url);
        assert!(said.contains(&format!(": {rows} rows")), "{said}");
        assert_eq!(std::fs::read_dir(folder.join("logs")).unwrap().count(), 1);
    }
}

#[test]
fn a_pair_is_imported_with_both_replicas_and_so_gives_the_same_rates() {
    let old = Cluster::start(1, &[("TREERING_REPLICA_LABELS", "twin")]);
    let new = Cluster::start(1, &[]);
    let start = now_millis() / HOUR_MS * HOUR_MS - HOUR_MS;
    let replica = |name, phase: i64, hole: std::ops::Range<i64>| {
        let seconds = (phase..1200).step_by(15).filter(|second| !hole.contains(second));
        let samples = Vec::from_iter(seconds.map(|second| (start + second * 1000, second as f64)));
        series(&[("__name__", "jobs_total"), ("twin", name)], &samples)
    };
    let pair = vec![replica("a", 0, 300..345), replica("b", 7, 900..945)];
    assert_eq!(deliver(remote_write(old.url(0), pair)).0, 204);
    transfer(&["import", old.url(0)], "metrics", [start, start + HOUR_MS], new.url(0));
    let query = "round(min_over_time(rate(jobs_total[1m])[17m:1s]), 0.001)";
    let rates = promql(new.url(0), query, start + 1_140_000);
    assert_eq!((&rates[0]["metric"], &rates[0]["value"][1]), (&json!({}), &json!("1")));
}
