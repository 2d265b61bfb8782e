//! A query's present and its floor: whose clock sets them, and what it says of times that had expired.

use std::process::Command;

use serde_json::{Value, json};

use crate::{
    harness::{
        Cluster, HTTP, Running, TREERING, await_ready, eventually, free_ports, get_json,
        now_millis, only_value, treering,
    },
    senders::write_all_signals,
};

const DAY_MS: i64 = 86_400_000;
const SAMPLES: &str = r#"count({__name__=~"probe_.+"})"#;

/// A further querier, whose clock is wrong by so many seconds, and its URL.
fn start_skewed(cluster: &Cluster, seconds: i64) -> (Running, String) {
    let address = format!("127.0.0.1:{}", free_ports(1));
    let mut serve = Command::new(TREERING);
    serve.args([
        "serve",
        "--store",
        "s3://treering/dev",
        "--roles",
        "querier",
        "--listen",
        &address,
    ]);
    serve.envs(&cluster.nodes[0].env).env("TREERING_CLOCK_SKEW_SECS", seconds.to_string());
    let node = Running::start(&mut serve);
    let url = format!("http://{address}");
    await_ready(&url);
    (node, url)
}

#[test]
fn a_wrong_clock_hides_no_record_from_a_query_that_names_no_time() {
    let cluster = Cluster::start(2, &[]);
    for (seconds, ids) in [(-900, 0..5), (900, 5..10)] {
        let (_node, url) = start_skewed(&cluster, seconds);
        write_all_signals(cluster.url(0), ids.clone(), now_millis());
        let value_of =
            |path, query| only_value(&get_json(&url, path, &[("query", query)])["data"]["result"]);
        let lines = r#"sum(count_over_time({probe="yes"}[5m]))"#;
        let spans = [("q", "{} | count_over_time()"), ("since", "5m")];
        let counts = [
            value_of("/api/v1/query", SAMPLES),
            value_of("/loki/api/v1/query", lines),
            get_json(&url, "/api/metrics/query", &spans)["series"][0]["value"]
                .as_f64()
                .unwrap_or(0.0),
        ];
        assert_eq!(counts, [ids.end as f64; 3], "with a clock that is off by {seconds} s");
    }
}

#[test]
fn all_reads_of_a_query_have_one_floor() {
    let cluster = Cluster::start(3, &[("TREERING_RETENTION", "1h")]);
    write_all_signals(cluster.url(0), 0..50, now_millis());
    // A later map may have a higher floor, and no read goes below that.
    cluster.hold_map();
    let floors_of_a_query = || {
        let request =
            HTTP.get(format!("{}/api/v1/query", cluster.url(0))).query(&[("query", SAMPLES)]);
        let request = request.header("X-Treering-Stats", "1").header("Cache-Control", "no-store");
        let reply = request.send().unwrap();
        let stats: Value =
            serde_json::from_slice(reply.headers()["x-treering-stats"].as_bytes()).unwrap();
        assert!(stats["databases"].as_array().unwrap().len() > 1, "{stats}");
        [0, 1].map(|end| stats["floors"][end].as_i64().unwrap())
    };
    let [_, at_first] = floors_of_a_query();
    let [lowest, highest] = eventually("a floor above the last map's", || {
        Some(floors_of_a_query()).filter(|[lowest, _]| *lowest > at_first + 3_000_000_000)
    });
    assert_eq!(lowest, highest);
}

#[test]
fn times_that_a_raised_retention_brings_back_come_with_a_warning_if_records_were_deleted() {
    let variables = [("TREERING_RETENTION", "7d"), ("TREERING_QUIET_AFTER", "3s")];
    let yesterday = jiff::Timestamp::from_millisecond(now_millis() - DAY_MS).unwrap();
    let history = ["--history", &format!("2020-01-01T00:00:00Z=1,{yesterday:.0}=1")];
    let cluster = Cluster::start_with(tempfile::tempdir().unwrap(), 1, &history, &variables);
    let url = cluster.url(0);
    let settings = |args: &[&str]| treering(&[&["settings", "--url", url], args].concat());
    let now = now_millis();
    let old = now - 20 * DAY_MS;
    let warns_at = |millis: i64| {
        let [start, end] = [millis / 1000 - 60, millis / 1000 + 60].map(|time| time.to_string());
        let warns = |path, name, query: &str| {
            let params = [(name, query), ("start", &start), ("end", &end), ("step", "60s")];
            let reply = HTTP.get(format!("{url}{path}")).query(&params).send().unwrap();
            let header =
                reply.headers().get("warning").map(|text| text.to_str().unwrap().to_owned());
            let body: Value = reply.error_for_status().unwrap().json().unwrap();
            let listed =
                body["warnings"][0].as_str().map(|text| format!("199 treering {}", json!(text)));
            assert!(name == "q" || listed == header, "{header:?} {body}");
            header.is_some_and(|text| text.contains("the retention was raised"))
        };
        let scan_warns = |signal: &str| {
            let params = [("start", start.clone()), ("end", end.clone())];
            let reply = HTTP.get(format!("{url}/scan/{signal}.parquet")).query(&params).send();
            reply.unwrap().error_for_status().unwrap().headers().contains_key("warning")
        };
        [
            scan_warns("metrics"),
            scan_warns("logs"),
            scan_warns("traces"),
            warns("/api/v1/query_range", "query", SAMPLES),
            warns("/loki/api/v1/query_range", "query", r#"{probe="yes"}"#),
            warns("/api/search", "q", "{}"),
        ]
    };
    let await_stored = |count: u64| {
        eventually("the files", || {
            let status = get_json(url, "/admin/status", &[]);
            let usage = &status["epochs"][0]["databases"][0]["usage"];
            (usage["records"] == json!([count, count, count])).then_some(())
        })
    };

    settings(&["--retention", "30d"]);
    write_all_signals(url, 0..20, old);
    await_stored(20);
    assert_eq!(warns_at(old), [false; 6], "nothing has been deleted");

    settings(&["--retention", "7d", "--delete-older"]);
    await_stored(0);
    settings(&["--retention", "30d"]);
    // The second time, kept results answer.
    assert_eq!([warns_at(old), warns_at(old), warns_at(now)], [[true; 6], [true; 6], [false; 6]]);
}
