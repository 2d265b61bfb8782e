//! `/scan`: each record once, as the query APIs show it, or else a file that no reader takes.

use std::{collections::BTreeMap, io::Read, process::Command, time::Duration};

use bytes::Bytes;
use parquet::{
    basic::LogicalType,
    file::reader::{FileReader, SerializedFileReader},
    record::Field,
};
use rand::{Rng, SeedableRng, rngs::StdRng};
use reqwest::blocking::{RequestBuilder, Response};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    cutovers::cut_over,
    harness::{
        Cluster, HTTP, TREERING, client, counter, eventually, now_millis, promql, signal, skip,
        stand_in, write_file,
    },
    rights::set_store_latency,
    senders::{deliver, loki_push, nanos, otlp_spans, remote_write, series, span},
};

const HOUR_MS: i64 = 3_600_000;

fn request(url: &str, signal: &str, times: [i64; 2]) -> RequestBuilder {
    let [start, end] = times.map(|millis| millis as f64 / 1000.0);
    HTTP.get(format!("{url}/scan/{signal}.parquet")).query(&[("start", start), ("end", end)])
}

/// A file's rows as lists in JSON, sorted, and how many row groups it has.
pub fn rows_of(file: Bytes) -> (Vec<String>, usize) {
    let cell = |(_, field)| match field {
        Field::Long(number) | Field::TimestampMillis(number) => number.into(),
        Field::Double(number) => number.into(),
        Field::Str(text) if text.starts_with('{') => serde_json::from_str(&text).unwrap(),
        Field::Str(text) => text.into(),
        _ => Value::Null,
    };
    let file = SerializedFileReader::new(file).unwrap();
    let rows = file.get_row_iter(None).unwrap().map(|row| row.unwrap().into_columns());
    let mut rows =
        Vec::from_iter(rows.map(|row| Value::from_iter(row.into_iter().map(cell)).to_string()));
    rows.sort();
    (rows, file.num_row_groups())
}

fn scanned(request: RequestBuilder) -> (Vec<String>, usize) {
    let reply = request.send().unwrap();
    assert_eq!(reply.status(), 200, "{}", reply.text().unwrap());
    rows_of(reply.bytes().unwrap())
}

fn assert_same(rows: &[String], mut expected: Vec<String>, what: &str) {
    expected.sort();
    let odd = rows.iter().zip(&expected).find(|(row, wanted)| row != wanted);
    assert_eq!((rows.len(), odd), (expected.len(), None), "{what}");
    assert!(!rows.is_empty(), "{what}");
}

/// What Loki's API gives, a few streams at a time.
fn queried_lines(url: &str, stages: &str, times: [i64; 2]) -> Vec<String> {
    let mut rows = Vec::new();
    for app in 0..APPS {
        let query = format!("{{app=`{app}`}} {stages}");
        let [start, end] = times.map(nanos);
        let params = [("query", &*query), ("start", &start), ("end", &end), ("limit", "20000")];
        let request = HTTP.get(format!("{url}/loki/api/v1/query_range")).query(&params);
        let (status, reply) =
            deliver(request.header("x-loki-response-encoding-flags", "categorize-labels"));
        assert_eq!(status, 200, "{reply}");
        let reply: Value = serde_json::from_str(&reply).unwrap();
        for stream in reply["data"]["result"].as_array().unwrap() {
            for line in stream["values"].as_array().unwrap() {
                let kinds = ["structuredMetadata", "parsed"].map(|kind| line[2][kind].as_object());
                let others = BTreeMap::from_iter(kinds.into_iter().flatten().flatten());
                let time: i64 = line[0].as_str().unwrap().parse().unwrap();
                rows.push(json!([time, stream["stream"], line[1], others]).to_string());
            }
        }
    }
    rows
}

fn queried_samples(url: &str, [start, end]: [i64; 2]) -> Vec<String> {
    let mut rows = Vec::new();
    for name in (0..APPS).map(|app| format!("load_{app}")) {
        let result = promql(url, &format!("{name}[{}ms]", end - start), end - 1);
        for series in result.as_array().unwrap() {
            let mut labels = series["metric"].clone();
            labels.as_object_mut().unwrap().remove("__name__");
            for point in series["values"].as_array().unwrap() {
                let millis = (point[0].as_f64().unwrap() * 1000.0).round() as i64;
                let value: f64 = point[1].as_str().unwrap().parse().unwrap();
                rows.push(json!([millis, name, labels, value, null]).to_string());
            }
        }
    }
    rows
}

const APPS: u64 = 12;

/// Sends lines, samples and spans of some times twice over. Some series come from an HA pair.
fn write_twice(url: &str, rng: &mut StdRng, [start, end]: [i64; 2]) -> Vec<String> {
    let mut streams = Vec::new();
    let mut all_series = Vec::new();
    let mut spans = Vec::new();
    let mut span_rows = Vec::new();
    for pod in 0..5 * APPS {
        let app = (pod % APPS).to_string();
        // The first app is far busier than the others.
        let count = if pod % APPS == 0 { 900 } else { 120 };
        let lines = (0..count).map(|_| {
            let text = format!("n={} \"é\"\t{}", rng.random_range(0..9), "x".repeat(300));
            let metadata = json!({"user": rng.random_range(0..4).to_string(), "pod": "clash"});
            json!([nanos(rng.random_range(start..end)), text, metadata])
        });
        let labels = json!({"app": app, "pod": pod.to_string()});
        streams.push(json!({"stream": labels, "values": Vec::from_iter(lines)}));

        let step = (end - start) / 400 + 1;
        let times = (start..end).step_by(step as usize);
        let samples = Vec::from_iter(times.map(|time| (time, rng.random_range(0..99).into())));
        let labels = [("__name__", &*format!("load_{app}")), ("pod", &pod.to_string())];
        for replica in if pod % 5 == 0 { &["a", "b"][..] } else { &[""] } {
            all_series.push(series(&[&labels[..], &[("__replica__", replica)]].concat(), &samples));
        }
        for _ in 0..count / 4 {
            let trace = rng.random();
            let millis = rng.random_range(start..end);
            spans.push(span(&app, trace, millis));
            span_rows.push(json!([millis * 1_000_000, format!("{trace:032x}")]).to_string());
        }
    }
    for _ in 0..2 {
        for request in [
            loki_push(url, streams.clone().into()),
            remote_write(url, all_series.clone()),
            otlp_spans(url, spans.clone()),
        ] {
            let (status, reply) = deliver(request);
            assert!(status < 300, "{status} {reply:.300}");
        }
    }
    span_rows
}

#[test]
fn a_scan_has_what_the_query_apis_show_across_files_a_cutover_resends_pairs_and_deletions() {
    let variables = [
        ("TREERING_MAX_FUTURE", "10s"),
        ("TREERING_FLUSH_INTERVAL", "3s"),
        ("TREERING_QUERY_MEMORY", "32MiB"),
    ];
    let cluster = Cluster::start(3, &variables);
    set_store_latency(&cluster, "0ms");
    let url = cluster.url(0);
    let rng = &mut StdRng::seed_from_u64(5);
    let start = now_millis() - 3 * HOUR_MS;
    let mut spans = write_twice(url, rng, [start, start + 5 * HOUR_MS / 2]);
    let (_, cutover) = cut_over(url, "7");
    spans.extend(write_twice(url, rng, [cutover - 20_000, cutover + 1000]));
    let deletion = HTTP.post(format!("{url}/loki/api/v1/delete"));
    assert_eq!(deliver(deletion.query(&[("query", "{app=`3`} |= `n=4`")])).0, 204);
    let deletion = HTTP.post(format!("{url}/api/v1/admin/tsdb/delete_series"));
    assert_eq!(deliver(deletion.query(&[("match[]", "load_2{pod=`2`}")])).0, 204);

    let times = [start, cutover + 2000];
    let inner = [start + 1_234_567, cutover + 500];
    for (node, times) in [(1, times), (2, inner)] {
        let reader = cluster.url(node);
        let (lines, pages) = scanned(request(reader, "logs", times));
        assert_same(&lines, queried_lines(url, "", times), "lines");
        assert!(pages > 4, "{pages} pages");
        for stages in ["|= `n=7`", "| logfmt | n > 5 | user = `2` | line_format `{{.n}}`"] {
            let query = [("query", format!("{{app=~`.+`}} {stages}"))];
            let (lines, _) = scanned(request(reader, "logs", times).query(&query));
            assert_same(&lines, queried_lines(url, stages, times), stages);
        }
        let (samples, _) = scanned(request(reader, "metrics", times));
        assert_same(&samples, queried_samples(url, times), "samples");
    }
    let ids = request(url, "traces", times).query(&[("columns", "trace_id,time")]);
    assert_same(&scanned(ids).0, spans, "spans");
}

#[test]
fn a_bad_scan_is_told_why_and_an_empty_one_is_a_file() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let now = now_millis();
    let hour = [now - HOUR_MS, now];
    let with = |signal, name, value| request(url, signal, hour).query(&[(name, value)]);
    for (request, cause) in [
        (HTTP.get(format!("{url}/scan/logs.parquet")), "needs a start"),
        (request(url, "logs", [now, now]), "before the end"),
        (request(url, "logs", [0, now]), "400 days"),
        (with("logs", "limit", "5"), "not \"limit\""),
        (with("logs", "start", "5"), "once"),
        (with("logs", "columns", "time,text"), "no column \"text\""),
        (with("logs", "query", "rate({a=`b`}[1m])"), "parse error"),
        (with("metrics", "query", "sum(up)"), "parse error"),
        (with("traces", "query", "{} >> {}"), "each span alone"),
        (request(url, "logs", hour).header("X-Scope-OrgID", "a|b"), "one tenant"),
    ] {
        let (status, reply) = deliver(request);
        assert!(status == 400 && reply.contains(cause), "{cause}: {status} {reply}");
    }
    for signal in ["metrics", "logs", "traces"] {
        assert_eq!(scanned(request(url, signal, hour)), (vec![], 0));
    }
    // DuckDB would ask for ranges of a file whose length it is told.
    let head = HTTP.head(format!("{url}/scan/logs.parquet?start={}", now / 1000 - 9));
    let head = head.send().unwrap().error_for_status().unwrap();
    assert_eq!(head.headers().get("content-length"), None);
}

#[test]
fn a_scan_has_times_in_utc_no_negative_duration_and_a_tag_of_its_own() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let start = now_millis() - 1000;
    let mut unfinished = span("cart", 1, start);
    unfinished["scopeSpans"][0]["spans"][0]["endTimeUnixNano"] = json!("0");
    assert_eq!(deliver(otlp_spans(url, vec![unfinished])).0, 200);
    let of = |signal| request(url, signal, [start, start + 1000]);
    assert_eq!(scanned(of("traces").query(&[("columns", "duration_ns")])).0, ["[0]"]);
    for signal in ["metrics", "logs", "traces"] {
        let [first, second] = [(); 2].map(|()| of(signal).send().unwrap());
        assert_ne!(first.headers()["etag"], second.headers()["etag"]);
        let file = SerializedFileReader::new(first.bytes().unwrap()).unwrap();
        let time = file.metadata().file_metadata().schema_descr().column(0);
        let Some(LogicalType::Timestamp(time)) = time.logical_type_ref() else {
            panic!("{time:?}")
        };
        assert!(time.is_adjusted_to_u_t_c, "{signal}");
    }
}

#[test]
fn a_pair_that_is_scraped_seldom_is_one_series_whose_missed_scrape_is_filled() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let start = (now_millis() / HOUR_MS - 100) * HOUR_MS + 60_000;
    let mut expected = Vec::new();
    for (name, step_ms) in [("often", HOUR_MS / 2), ("hourly", HOUR_MS), ("seldom", 6 * HOUR_MS)] {
        for (label, team) in [("__replica__", "a|b"), ("prometheus_replica", "c")] {
            let scrapes =
                |phase_ms| (0..12).map(move |at| (start + phase_ms + at * step_ms, at as f64));
            let first = Vec::from_iter(scrapes(0).filter(|sample| team == "c" || sample.1 != 5.0));
            let second = Vec::from_iter(scrapes(step_ms / 2).take(11));
            let of = |replica, samples| {
                series(&[("__name__", name), ("team", team), (label, replica)], samples)
            };
            assert_eq!(deliver(remote_write(url, vec![of("a", &first), of("b", &second)])).0, 204);
            expected.push((name, team));
        }
    }
    let (rows, _) = scanned(request(url, "metrics", [start, start + 90 * HOUR_MS]));
    for (name, team) in expected {
        let count = rows
            .iter()
            .filter(|row| row.contains(name) && row.contains(&format!("\"{team}\"")))
            .count();
        // Half an interval from the missed scrape lie two samples of the other replica.
        let scrapes = if team == "c" { 12..=12 } else { 12..=13 };
        assert!(scrapes.contains(&count), "{count} rows of {name} and {team}");
    }
}

const DUMPS: usize = 40 * 16;

/// Writes more than the sockets and the parts in flight hold, so that a scan must wait for its reader.
/// Returns the lines' times.
fn write_dumps(url: &str) -> [i64; 2] {
    let end = now_millis();
    let start = end - 40 * HOUR_MS;
    let rng = &mut StdRng::seed_from_u64(6);
    for hour in 0..40 {
        let streams = (0..16).map(|pod| {
            let text = (0..6250).map(|_| format!("{:016x}", rng.random::<u64>()));
            let line = json!([nanos(start + hour * HOUR_MS + pod), String::from_iter(text)]);
            json!({"stream": {"service_name": format!("dump-{pod}")}, "values": [line]})
        });
        assert_eq!(deliver(loki_push(url, streams.collect()).bearer_auth("first")).0, 204);
    }
    [start, end]
}

fn assert_has_each_dump_once(reply: Response) {
    let (mut rows, _) = rows_of(reply.bytes().unwrap());
    assert_eq!(rows.len(), DUMPS);
    rows.dedup();
    assert_eq!(rows.len(), DUMPS);
}

#[test]
fn a_scan_outlasts_a_killed_writer_and_one_whose_sender_is_killed_is_no_file() {
    let cluster = Cluster::start(3, &[]);
    set_store_latency(&cluster, "0ms");
    let times = write_dumps(cluster.url(0));
    let [through_survivor, mut through_victim] =
        [0, 1].map(|node| request(cluster.url(node), "logs", times).send().unwrap());
    assert_eq!([through_survivor.status(), through_victim.status()], [200, 200]);
    let mut received = vec![0; 1 << 20];
    through_victim.read_exact(&mut received).unwrap();
    signal(cluster.nodes[1].pid, Signal::KILL);
    assert_has_each_dump_once(through_survivor);
    assert!(through_victim.read_to_end(&mut received).is_err());
    assert!(received.starts_with(b"PAR1"));
    assert!(SerializedFileReader::new(Bytes::from(received)).is_err());
}

#[test]
fn scans_whose_clients_pause_give_up_the_memory_of_queries_and_then_go_on() {
    const QUERY_BYTES: u64 = 100 << 20;
    let cluster = Cluster::start(1, &[("TREERING_MEMORY", "500MiB")]);
    set_store_latency(&cluster, "0ms");
    let url = cluster.url(0);
    let times = write_dumps(url);
    let paused = Vec::from_iter((0..8).map(|_| request(url, "logs", times).send().unwrap()));
    let mut calm_looks = 0;
    eventually("queries to hold under half of their memory, and to stay so", || {
        std::thread::sleep(Duration::from_millis(100));
        let is_calm = counter(url, "treering_query_memory_bytes") <= QUERY_BYTES / 2;
        calm_looks = if is_calm { calm_looks + 1 } else { 0 };
        (calm_looks > 20).then_some(())
    });
    paused.into_iter().for_each(assert_has_each_dump_once);
}

#[test]
fn duckdb_joins_scans_by_their_urls_and_fails_on_one_that_is_cut_off() {
    let Some(duckdb) = client("duckdb") else { return };
    let Ok(httpfs) = std::env::var("DUCKDB_HTTPFS") else { return skip("DuckDB's httpfs") };
    let dir = tempfile::tempdir().unwrap();
    let credential =
        "[[credential]]\ntoken = 'key'\ntenants = ['shop']\nrights = ['read', 'write']";
    let file = write_file(dir.path(), "credentials.toml", credential);
    let cluster = Cluster::start_in(dir, 2, &[("TREERING_CREDENTIALS", &file)]);
    let url = cluster.url(0);
    let start = now_millis() - 2 * HOUR_MS;
    let minutes = Vec::from_iter((1..=90).map(|minute| (minute, start + minute * 60_000)));
    let spans = minutes.iter().map(|&(minute, millis)| span("cart", minute as u64, millis));
    let lines = minutes.iter().map(|&(minute, millis)| {
        json!([nanos(millis), minute.to_string(), {"trace_id": format!("{:032x}", 2 * minute)}])
    });
    let samples = Vec::from_iter(minutes.iter().map(|&(minute, millis)| (millis, minute as f64)));
    for request in [
        otlp_spans(url, spans.collect()),
        loki_push(url, json!([{"stream": {"app": "cart"}, "values": Vec::from_iter(lines)}])),
        remote_write(url, vec![series(&[("__name__", "load")], &samples)]),
    ] {
        assert!(deliver(request.bearer_auth("key").header("X-Scope-OrgID", "shop")).0 < 300);
    }
    let sql = |query: String| {
        let headers = "map {'X-Scope-OrgID': 'shop', 'Authorization': 'Bearer key'}";
        let text = format!(
            "set autoinstall_known_extensions = false; load '{httpfs}';
             create secret (type http, scope 'http://127.0.0.1', extra_http_headers {headers}); {query}"
        );
        Command::new(&duckdb).args(["-list", "-noheader", "-c", &text]).output().unwrap()
    };
    let scan =
        |signal| format!("'{}/scan/{signal}.parquet?start={}'", cluster.url(1), start / 1000);
    let [logs, traces, metrics] = ["logs", "traces", "metrics"].map(scan);
    let said = sql(format!(
        "select count(*), max(line::int), (select sum(value) from {metrics})
         from {logs} semi join {traces} on trace_id = (metadata->>'trace_id')"
    ));
    let stdout = String::from_utf8_lossy(&said.stdout);
    assert_eq!(stdout, "true\n45|45|4095.0\n", "{}", String::from_utf8_lossy(&said.stderr));

    let whole = request(url, "logs", [start, now_millis()]).bearer_auth("key");
    let whole = whole.header("X-Scope-OrgID", "shop").send().unwrap().bytes().unwrap();
    let cut_off = async move || {
        let pieces = [Ok(whole.slice(..whole.len() / 2)), Err("the node has died")];
        axum::body::Body::from_stream(futures::stream::iter(pieces))
    };
    let (_serving, broken) = stand_in(axum::Router::new().fallback(cut_off));
    assert!(!sql(format!("from '{broken}/scan/logs.parquet'")).status.success());
}

#[test]
fn a_scan_that_loses_its_right_midway_is_cut_off_and_is_no_file() {
    let dir = tempfile::tempdir().unwrap();
    let credential = |token| {
        format!("[[credential]]\ntoken = '{token}'\ntenants = ['*']\nrights = ['read', 'write']")
    };
    let file = write_file(dir.path(), "credentials.toml", &credential("first"));
    let cluster = Cluster::start_in(dir, 1, &[("TREERING_CREDENTIALS", &file)]);
    let url = cluster.url(0);
    let [start, end] = write_dumps(url);
    let mut reply = request(url, "logs", [start, end]).bearer_auth("first").send().unwrap();
    assert_eq!(reply.status(), 200);
    std::fs::write(&file, credential("second")).unwrap();
    let probe = || request(url, "traces", [end - 1, end]).bearer_auth("first");
    eventually("the reload", || (deliver(probe()).0 == 401).then_some(()));
    let mut received = Vec::new();
    assert!(reply.read_to_end(&mut received).is_err());
    assert!(received.starts_with(b"PAR1"));
    assert!(SerializedFileReader::new(Bytes::from(received)).is_err());
    assert_eq!(counter(url, "treering_scans_cut_off_total"), 1);
}

#[test]
fn an_export_keeps_no_reply_that_a_proxy_has_cut_short() {
    let (_serving, url) = stand_in(axum::Router::new().fallback("PAR1 and a page"));
    let dir = tempfile::tempdir().unwrap();
    let start = (now_millis() / 1000 - 5).to_string();
    let mut export = Command::new(TREERING);
    export.args(["export", "--signal", "logs", "--start", &start, "--url", &url]);
    let said = String::from_utf8(export.arg(dir.path()).output().unwrap().stderr).unwrap();
    assert!(said.contains("no whole Parquet file"), "{said}");
    for entry in std::fs::read_dir(dir.path().join("logs")).unwrap() {
        assert_eq!(entry.unwrap().path().extension().unwrap(), "tmp");
    }
}

#[test]
fn a_tenant_that_asks_for_every_place_leaves_some_for_the_scans_of_others() {
    let cluster = Cluster::start(1, &[]);
    set_store_latency(&cluster, "0ms");
    let url = cluster.url(0);
    let times = write_dumps(url);
    let paused = Vec::from_iter((0..16).map(|_| request(url, "logs", times).send().unwrap()));
    assert!(paused.iter().any(|reply| reply.status() == 200));
    let other = request(url, "logs", times).header("X-Scope-OrgID", "other").send().unwrap();
    assert_eq!(other.status(), 200);

    let refused = request(url, "traces", times).send().unwrap();
    assert_eq!(refused.status(), 503);
    drop(paused);
    let is_admitted = || request(url, "traces", times).send().unwrap().status() == 200;
    eventually("the places to be given back", || is_admitted().then_some(()));
}

#[test]
fn a_scan_begins_and_ends_at_the_nanosecond_that_it_names() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let second = now_millis() / 1000 - 60;
    let lines = [4, 5, 1_000_004, 1_000_005]
        .map(|past| json!([(second * 1_000_000_000 + past).to_string(), past.to_string()]));
    let samples = [(second * 1000, 0.0), (second * 1000 + 1, 1.0)];
    for request in [
        loki_push(url, json!([{"stream": {"app": "cart"}, "values": lines}])),
        remote_write(url, vec![series(&[("__name__", "load")], &samples)]),
    ] {
        assert_eq!(deliver(request).0, 204);
    }
    let clock = jiff::Timestamp::from_second(second).unwrap().strftime("%FT%T");
    for (whole, zone) in [(second.to_string(), ""), (clock.to_string(), "Z")] {
        let rows = |signal, column, times: [i64; 2]| {
            let [start, end] = times.map(|past| format!("{whole}.{past:09}{zone}"));
            let params = [("start", &*start), ("end", &end), ("columns", column)];
            scanned(HTTP.get(format!("{url}/scan/{signal}.parquet")).query(&params)).0
        };
        assert_eq!(rows("logs", "line", [5, 1_000_005]), [r#"["1000004"]"#, r#"["5"]"#]);
        assert_eq!(rows("logs", "line", [4, 5]), [r#"["4"]"#]);
        assert_eq!(rows("metrics", "value", [5, 1_000_005]), ["[1.0]"]);
        assert_eq!(rows("metrics", "value", [0, 1]), ["[0.0]"]);
        assert_eq!(rows("metrics", "value", [4, 5]), [""; 0]);
    }
}
