//! The commands that query a cluster.

use std::process::{Command, Stdio};

use serde_json::{Value, json};

use crate::{
    harness::{Cluster, TREERING, eventually, get_json, now_millis, treering},
    senders::{count_all_signals, deliver, loki_push, nanos, write_all_signals},
};

#[test]
fn query_and_explain_answer_in_each_language() {
    let cluster = Cluster::start(2, &[("TREERING_FLUSH_INTERVAL", "1s")]);
    let url = cluster.url(0);
    let now = now_millis() / 1000 * 1000 - 20_000;
    write_all_signals(url, 0..14, now);
    let run = |args: &[&str]| treering(&[args, &["--url", url]].concat());
    let rows = |args: &[&str]| -> Vec<String> {
        let words = |line: &str| line.split_whitespace().collect::<Vec<_>>().join(" ");
        run(&[&["query"], args].concat()).lines().skip(1).map(words).collect()
    };
    let at = |seconds: i64| (now / 1000 + seconds).to_string();
    let shown = format!("{:.3}", jiff::Timestamp::from_millisecond(now).unwrap());

    assert_eq!(
        rows(&["probe_1{id='8'}", "--time", &at(0)]),
        [format!(r#"probe_1{{id="8"}} {shown} 1"#)]
    );
    assert_eq!(rows(&["-1", "--time", &at(0)]), [format!("{shown} -1")]);
    assert_eq!(
        rows(&["sum(probe_1)", "--start", &at(-4), "--end", &at(4), "--step", "2s"]).len(),
        3
    );
    assert_eq!(rows(&[r#"{app="probe_1"} |= "8""#]), [format!("{shown} probe_1 8")]);
    assert_eq!(rows(&[r#"{probe="yes"}"#, "--limit", "5"]).len(), 5);
    assert!(rows(&[r#"sum(count_over_time({probe="yes"}[1h]))"#])[0].ends_with(" 14"));
    assert_eq!(rows(&["{ duration > 1ms }"]).len(), 14);
    assert!(rows(&["{} | count_over_time()"])[0].ends_with(" 14.0"));
    assert!(
        rows(&["{} | count_over_time()", "--since", "5m"]).iter().any(|row| row.ends_with(" 14.0"))
    );
    assert_eq!(
        rows(&[&format!("{:032x}", 3)]),
        [format!("{shown} 5.000ms 00000000000000aa probe work")]
    );
    assert_eq!(rows(&["{id='8'}", "--language", "promql"]).len(), 1);
    let reply: Value = serde_json::from_str(&run(&["query", "count(probe_1)", "--json"])).unwrap();
    assert_eq!(reply["data"]["result"][0]["value"][1], "2");

    // A line cannot command the terminal, and stays with its tenant.
    let line = json!([{"stream": {"app": "x"}, "values": [[nanos(now), "a\u{1b}[2J\nb"]]}]);
    assert_eq!(deliver(loki_push(url, line).header("X-Scope-OrgID", "red")).0, 204);
    assert_eq!(rows(&[r#"{app="x"}"#, "--tenant", "red"]), [format!(r"{shown} x a\u{{1b}}[2J\nb")]);
    assert!(rows(&[r#"{app="x"}"#]).is_empty());

    let explain =
        |query| serde_json::from_str::<Value>(&run(&["explain", query, "--json"])).unwrap();
    let trace = format!("{:032x}", 3);
    assert_eq!(explain(&trace)["databases"].as_array().unwrap().len(), 1);
    eventually("a flush", || {
        (explain(r#"{probe="yes"}"#)["files_read"].as_u64()? > 0).then_some(())
    });
    assert!(run(&["explain", &trace]).contains("1 visited"));

    let command = |query| {
        let mut command = Command::new(TREERING);
        command.args(["query", query, "--url", url]).stderr(Stdio::piped());
        command
    };
    let refused = command("sum(").output().unwrap();
    let errors = String::from_utf8(refused.stderr).unwrap();
    assert!(!refused.status.success() && errors.contains("parse error"), "{errors}");

    // As under `| head -0`.
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let cut = command("probe_1").stdout(writer).output().unwrap();
    assert!(cut.status.success() && cut.stderr.is_empty(), "{cut:?}");
}

#[test]
fn the_benchmark_gets_right_answers_beside_the_demo() {
    let cluster = Cluster::start_with(tempfile::tempdir().unwrap(), 1, &["--demo"], &[]);
    let flags = "bench --scale 0.0002 --duration 8s --settle 0s --steps send,audit --url";
    treering(&flags.split(' ').chain([cluster.url(0)]).collect::<Vec<_>>());
}

#[test]
fn the_benchmark_gets_right_answers_from_many_tenants_in_either_protocol() {
    let cluster = Cluster::start_with(tempfile::tempdir().unwrap(), 1, &[], &[]);
    for (tenant, protocols) in [("a", "rw1,loki,otlp-http"), ("b", "otlp-http,otlp-grpc,otlp-grpc")]
    {
        // It starts in the past, so that the readers have minutes of samples to check.
        let start = jiff::Timestamp::from_millisecond(now_millis() - 150_000).unwrap();
        let flags = format!(
            "bench --shape wide --scale 0.0001 --tenants 3 --start {start} --duration 160s --deploy-at 60s \
            --incident 100s --ramp 20s --query-surge 1 --look-ups 5 --whole-dashboards 1 --settle 0s \
            --steps send,audit --protocols {protocols} --header X-Scope-OrgID:{tenant} --url {}",
            cluster.url(0)
        );
        treering(&Vec::from_iter(flags.split_whitespace()));
    }
}

#[test]
fn a_shorter_retention_deletes_each_signals_older_records_and_takes_them_again_once_raised() {
    const DAY_MS: i64 = 86_400_000;
    let stamp =
        |days: i64| jiff::Timestamp::from_millisecond(now_millis() - days * DAY_MS).unwrap();
    let history = format!("{:.0}=1,{:.0}=1", stamp(29), stamp(1));
    let variables = [("TREERING_QUIET_AFTER", "3s")];
    let cluster =
        Cluster::start_with(tempfile::tempdir().unwrap(), 1, &["--history", &history], &variables);
    let url = cluster.url(0);
    let old = stamp(20).as_millisecond();
    let new = stamp(2).as_millisecond();
    let await_stored = |count: u64| {
        eventually("the ended epoch's files", || {
            let status = get_json(url, "/admin/status", &[]);
            let usage = &status["epochs"][0]["databases"][0]["usage"];
            (usage["records"] == json!([count, count, count])).then_some(())
        })
    };
    write_all_signals(url, 0..20, old);
    write_all_signals(url, 20..50, new);
    await_stored(50);
    assert_eq!(count_all_signals(url, old), [20; 3]);

    treering(&["settings", "--retention", "7d", "--delete-older", "--url", url]);
    await_stored(30);
    treering(&["settings", "--retention", "30d", "--url", url]);
    assert_eq!([old, new].map(|at| count_all_signals(url, at)), [[0; 3], [30; 3]]);
    write_all_signals(url, 0..20, old);
    assert_eq!(count_all_signals(url, old), [20; 3]);
    assert!(treering(&["fsck", "--url", url]).contains("no problems"));
}
