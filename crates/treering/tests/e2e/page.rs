//! The web page, in a real browser.

use std::{path::Path, process::Command, time::Instant};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    harness::{Cluster, HTTP, client, eventually, now_millis, output, signal, skip, write_file},
    lost_objects::lose_a_round,
    senders::{deliver, loki_push, nanos, otlp_spans, remote_write, series, span},
};

const CREDENTIALS: &str = r#"
[[credential]]
token = "page-token"
tenants = ["*"]
rights = ["read", "write", "admin"]

[[credential]]
user = "ann"
password = "pässword"
tenants = ["blue"]
rights = ["read"]
"#;
const MARKUP: &str = r#"<img src="x" onerror="document.title=1">"#;

#[test]
fn the_page_shows_the_cluster_and_links_a_line_to_its_trace() {
    let dir = tempfile::tempdir().unwrap();
    let file = write_file(dir.path(), "credentials.toml", CREDENTIALS);
    let cluster = Cluster::start_in(dir, 2, &[("TREERING_CREDENTIALS", &file)]);
    let status = |path| HTTP.get(format!("{}{path}", cluster.url(0))).send().unwrap().status();
    assert_eq!((status("/").as_u16(), status("/admin/usage").as_u16()), (200, 401));

    let Some(mut browser) = browser("browse.js") else { return };

    // Through the node that the browser does not talk to.
    let url = cluster.url(1);
    let now = now_millis() - 5000;
    let id = format!("{:032x}", 42);
    let lines = json!([
        [nanos(now), format!("{MARKUP} in the text {id}")],
        [nanos(now), "in the metadata", {"trace_id": id}],
        [nanos(now), format!("in both {id}"), {"trace_id": id}],
        [nanos(now), format!("in capitals traceID={}", id[16..].to_uppercase())],
        [nanos(1000), "too old"],
    ]);
    let many = Vec::from_iter((0..250).map(|line| json!([nanos(now), format!("line {line}")])));
    let sample = series(&[("__name__", "page_probe"), ("note", MARKUP)], &[(now, 1.0)]);
    let mut span = span(MARKUP, 42, now);
    span["scopeSpans"][0]["spans"][0]["events"] =
        json!([{"timeUnixNano": nanos(now + 2), "name": "retried"}]);
    for (write, expected) in [
        (remote_write(url, vec![sample]), 204),
        (loki_push(url, json!([{"stream": {"app": "page"}, "values": lines}])), 400),
        (loki_push(url, json!([{"stream": {"app": "many"}, "values": many}])), 204),
        (otlp_spans(url, vec![span]), 200),
    ] {
        let write = write.bearer_auth("page-token").header("X-Scope-OrgID", "red");
        assert_eq!(deliver(write).0, expected);
    }
    output(browser.arg(cluster.url(0)));
}

#[test]
fn the_page_says_what_is_failing_while_the_store_is_down() {
    let Some(mut browser) = browser("outage.js") else { return };
    let cluster = Cluster::start(2, &[]);
    output(browser.args([cluster.url(0), &cluster.nodes[0].env["AWS_ENDPOINT"]]));
}

#[test]
fn the_page_calls_a_database_with_a_gap_damaged() {
    let Some(mut browser) = browser("damage.js") else { return };
    let (cluster, _) = lose_a_round(now_millis());
    output(browser.arg(cluster.url(0)));
}

#[test]
fn the_page_shows_a_store_that_hangs_and_clients_that_give_up() {
    watch_impatient_clients(json!("black_hole"), "waits seconds for its PUTs");
}

#[test]
fn the_page_shows_a_store_that_takes_eight_seconds() {
    watch_impatient_clients(json!({"latency": "8s"}), "waits seconds for its PUTs");
}

#[test]
fn the_page_shows_a_store_that_answers_409() {
    watch_impatient_clients(json!("conflict"), "has its PUTs fail");
}

fn watch_impatient_clients(fault: Value, symptom: &str) {
    let Some(mut browser) = browser("timeouts.js") else { return };
    let cluster = Cluster::start(2, &[]);
    let store = &cluster.nodes[0].env["AWS_ENDPOINT"];
    output(browser.args([cluster.url(0), store, &fault.to_string(), symptom]));
}

#[test]
fn the_page_shows_what_was_asked_for_and_to_whom() {
    let Some(mut browser) = browser("details.js") else { return };
    let dir = tempfile::tempdir().unwrap();
    let file = write_file(dir.path(), "credentials.toml", CREDENTIALS);
    let cluster = Cluster::start_in(dir, 1, &[("TREERING_CREDENTIALS", &file)]);
    output(browser.arg(cluster.url(0)));
}

#[test]
fn the_page_says_no_more_than_it_knows() {
    let Some(mut browser) = browser("truthful.js") else { return };
    let cluster = Cluster::start(1, &[]);
    output(browser.arg(cluster.url(0)));
}

#[test]
fn in_an_incident_a_phone_shows_growth_failing_queries_and_a_dead_node() {
    let Some(mut browser) = browser("incident.js") else { return };
    let dir = tempfile::tempdir().unwrap();
    let file = write_file(dir.path(), "limits.toml", "tenant.small.query_memory = '100KiB'");
    let cluster = Cluster::start_in(dir, 2, &[("TREERING_TENANT_LIMITS", &file)]);
    browser.args([cluster.url(0), cluster.url(1), &cluster.nodes[1].pid.to_string()]);
    output(browser.args(std::env::var("TREERING_PICTURES")));
}

#[test]
fn tenants_rates_reach_back_only_to_when_a_gateway_last_left() {
    let cluster = Cluster::start(3, &[]);
    let counted_seconds = || {
        let report: Value =
            HTTP.get(format!("{}/admin/tenants", cluster.url(0))).send().ok()?.json().ok()?;
        report["counted_seconds"].as_f64()
    };
    eventually("the cluster to age", || counted_seconds().filter(|&seconds| seconds > 5.0));
    let killed_at = Instant::now();
    signal(cluster.nodes[2].pid, Signal::KILL);
    eventually("the count to start again", || {
        counted_seconds().filter(|&seconds| seconds < killed_at.elapsed().as_secs_f64())
    });
}

fn browser(script: &str) -> Option<Command> {
    let web = Path::new(env!("CARGO_MANIFEST_DIR")).join("web");
    let chromium = client("chromium")?;
    let mut node = Command::new(client("node")?);
    if !web.join("node_modules/playwright-core").exists() {
        skip("playwright-core");
        return None;
    }
    node.arg(web.join("test").join(script)).arg(chromium);
    Some(node)
}
