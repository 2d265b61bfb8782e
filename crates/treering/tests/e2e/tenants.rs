//! Single tenants' limits, their usage, and tracing a refusal to its sender.

use reqwest::blocking::RequestBuilder;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    harness::{
        Cluster, HTTP, eventually, get_json, now_millis, only_value, promql, signal, treering,
        write_file,
    },
    senders::{deliver, loki_push, nanos, remote_write, series},
};

const LIMITS: &str = r#"
[tenant.small]
series = 10
streams = 4
query_memory = "1KiB"

[tenant."slow.one"]
rate = 1
"#;

fn pods(url: &str, tenant: &str, count: usize) -> RequestBuilder {
    let one = |pod: usize| {
        let name = if pod.is_multiple_of(4) { "rare" } else { "common" };
        series(
            &[("__name__", name), ("job", "a"), ("pod", &pod.to_string())],
            &[(now_millis(), 1.0)],
        )
    };
    remote_write(url, (0..count).map(one).collect()).header("X-Scope-OrgID", tenant)
}

#[test]
fn a_tenant_has_limits_of_its_own_which_sighup_changes() {
    let dir = tempfile::tempdir().unwrap();
    let file = write_file(dir.path(), "limits.toml", LIMITS);
    let cluster = Cluster::start_in(dir, 1, &[("TREERING_TENANT_LIMITS", &file)]);
    let url = cluster.url(0);
    let streams = |tenant| {
        let stream = |id: u32| json!({"stream": {"app": "a", "id": id}, "values": [[nanos(now_millis()), "x"]]});
        deliver(loki_push(url, (0..9).map(stream).collect()).header("X-Scope-OrgID", tenant))
    };
    let query = |tenant| {
        deliver(
            HTTP.get(format!("{url}/api/v1/query?query=common")).header("X-Scope-OrgID", tenant),
        )
        .0
    };
    assert_eq!([deliver(pods(url, "big", 30)).0, streams("big").0, query("big")], [204, 204, 200]);
    let (status, reply) = deliver(pods(url, "small", 30));
    assert!(status == 400 && reply.starts_with("20 refused"), "{reply}");
    assert!(streams("small").1.contains("may have 4 active streams"));
    assert_eq!(query("small"), 422);
    assert_eq!(deliver(pods(url, "slow.one", 1000)).0, 204);
    assert_eq!(pods(url, "slow.one", 1).send().unwrap().status(), 503);

    write_file(cluster.dir.path(), "limits.toml", "");
    signal(cluster.nodes[0].pid, Signal::HUP);
    eventually("the new limits", || (query("small") == 200).then_some(()));
    assert_eq!(
        [deliver(pods(url, "small", 30)).0, deliver(pods(url, "slow.one", 1)).0],
        [204, 204]
    );
}

#[test]
fn any_node_tells_each_tenants_use_and_who_was_refused() {
    let cluster = Cluster::start(3, &[]);
    for node in 0..2 {
        let url = cluster.url(node);
        assert_eq!(deliver(pods(url, "anonymous", 400)).0, 204);
        let old = loki_push(
            url,
            json!([{"stream": {"app": "a"}, "values": [["1000", "x"], ["2000", "y"]]}]),
        );
        let old = old.header("X-Scope-OrgID", "red").header("User-Agent", "shipper/1");
        assert_eq!(deliver(old.header("X-Forwarded-For", "192.0.2.7")).0, 400);
    }
    let url = cluster.url(2);
    let report: Value =
        serde_json::from_str(&treering(&["tenants", "--json", "--url", url])).unwrap();
    let usage = &report["tenants"]["anonymous"];
    let refused = &report["tenants"]["red"]["refusals"];
    assert_eq!(usage["active_series"], 400);
    assert!((8.0..=80.0).contains(&usage["records_per_second"][0].as_f64().unwrap()), "{usage}");
    let refused =
        refused.as_array().unwrap().iter().find(|one| one["reason"] == "too_old").unwrap();
    assert_eq!(
        [&refused["count"], &refused["sender"]],
        [&json!(4), &json!("127.0.0.1 for 192.0.2.7 (shipper/1)")]
    );
    let text = treering(&["tenants", "--url", url]);
    assert!(
        text.contains("red: 4 records of logs refused as too_old") && text.contains("retention"),
        "{text}"
    );

    let status = get_json(url, "/api/v1/status/tsdb", &[("limit", "2")])["data"].take();
    assert_eq!(
        [&status["headStats"]["numSeries"], &status["headStats"]["numLabelPairs"]],
        [400, 403]
    );
    let top = |[first, second]: [(&str, u64); 2]| json!([{"name": first.0, "value": first.1}, {"name": second.0, "value": second.1}]);
    assert_eq!(status["seriesCountByMetricName"], top([("common", 300), ("rare", 100)]));
    assert_eq!(status["labelValueCountByLabelName"], top([("pod", 400), ("__name__", 2)]));
    assert_eq!(
        status["seriesCountByLabelValuePair"],
        top([("job=a", 400), ("__name__=common", 300)])
    );
    let narrowed = get_json(url, "/api/v1/status/tsdb", &[("match[]", "rare")]);
    assert_eq!(narrowed["data"]["headStats"]["numSeries"], 100);
    assert_mimirs_cardinality(url);
}

/// For 300 series of `common` and 100 of `rare`, each with one job and a pod to itself.
fn assert_mimirs_cardinality(url: &str) {
    let path = "/prometheus/api/v1/cardinality";
    assert_eq!(
        get_json(url, &format!("{path}/label_names"), &[("limit", "2")]),
        json!({"label_values_count_total": 403, "label_names_count": 3, "cardinality": [
            {"label_name": "pod", "label_values_count": 400},
            {"label_name": "__name__", "label_values_count": 2},
        ]})
    );
    let values = |name, value| {
        let names = ["job", "absent", "__name__", "job"].map(|name| ("label_names[]", name));
        get_json(url, &format!("{path}/label_values"), &[&names[..], &[(name, value)]].concat())
    };
    let label = |name, values: u64, series: u64, (top, top_series): (&str, u64)| {
        json!({"label_name": name, "label_values_count": values, "series_count": series,
               "cardinality": [{"label_value": top, "series_count": top_series}]})
    };
    let labels = [label("__name__", 2, 400, ("common", 300)), label("job", 1, 400, ("a", 400))];
    assert_eq!(values("limit", "1"), json!({"series_count_total": 400, "labels": labels}));
    let labels = [label("__name__", 1, 100, ("rare", 100)), label("job", 1, 100, ("a", 100))];
    assert_eq!(values("selector", "rare"), json!({"series_count_total": 400, "labels": labels}));
    for (request, cause) in [
        ("label_values", "label_names[]"),
        ("label_names?limit=501", "at most 500"),
        ("label_names?count_method=all", "inmemory or active"),
        ("label_names?selector=sum(up)", "selector"),
    ] {
        let (status, reply) = deliver(HTTP.get(format!("{url}{path}/{request}")));
        assert!(status == 400 && reply.contains(cause), "{request}: {status} {reply}");
    }
}

#[test]
fn series_that_are_quiet_around_a_cutover_keep_their_places_beside_a_runaway() {
    let settings = [("TREERING_TENANT_SERIES", "100"), ("TREERING_MAX_FUTURE", "10s")];
    let cluster = Cluster::start(1, &settings);
    let url = cluster.url(0);
    let send = |name: &str, pods: usize| {
        let one = |pod: usize| {
            series(&[("__name__", name), ("pod", &pod.to_string())], &[(now_millis(), 1.0)])
        };
        deliver(remote_write(url, (0..pods).map(one).collect()))
    };
    assert_eq!([send("slow", 20).0, send("runaway", 300).0], [204, 400]);
    treering(&["scale", "3", "--url", url]);
    let status: Value =
        serde_json::from_str(&treering(&["status", "--json", "--url", url])).unwrap();
    let cutover = status["epochs"][1]["start"].as_i64().unwrap() / 1_000_000;
    while now_millis() < cutover + 3000 {
        assert_eq!(send("runaway", 300).0, 400);
    }
    eventually("the slow series' places", || (send("slow", 20).0 == 204).then_some(()));
    assert_eq!(send("new", 1).0, 400);
}

#[test]
fn a_series_counts_once_although_a_cutover_has_put_it_on_two_writers() {
    let cluster = Cluster::start(3, &[("TREERING_MAX_FUTURE", "10s")]);
    let url = cluster.url(0);
    let json =
        |command| serde_json::from_str::<Value>(&treering(&[command, "--json", "--url", url]));
    let send_and_count = || {
        assert_eq!(deliver(pods(url, "anonymous", 400)).0, 204);
        assert_eq!(json("tenants").unwrap()["tenants"]["anonymous"]["active_series"], 400);
    };
    send_and_count();
    // One writer then has them all, and the others keep theirs in the ended epoch.
    treering(&["scale", "1", "--url", url]);
    let status = json("status").unwrap();
    let cutover = status["epochs"].as_array().unwrap().last().unwrap()["start"].as_i64().unwrap();
    eventually("the cutover", || (now_millis() > cutover / 1_000_000).then_some(()));
    send_and_count();
}

pub fn load_limits(cluster: &Cluster, text: &str) {
    treering(&[
        "limits",
        &write_file(cluster.dir.path(), "limits.yaml", text),
        "--url",
        cluster.url(0),
    ]);
}

/// Sends `count` series, spread over so many metrics and jobs.
pub fn send_spread(url: &str, name: &str, spread: (usize, usize), count: usize) -> (u16, String) {
    let one = |at: usize| {
        let [name, job] = [spread.0, spread.1].map(|all| format!("{name}{}", at % all));
        let labels = [("__name__", &*name), ("job", &job), ("user", &at.to_string())];
        series(&labels, &[(now_millis(), 1.0)])
    };
    deliver(remote_write(url, (0..count).map(one).collect()))
}

fn count_spread(url: &str) -> usize {
    only_value(&promql(url, "count({user!=''})", now_millis())) as usize
}

/// Gives the time of the cutover.
pub fn scale(url: &str, ranges: &str) -> i64 {
    treering(&["scale", ranges, "--url", url]);
    let status: Value =
        serde_json::from_str(&treering(&["status", "--json", "--url", url])).unwrap();
    status["epochs"].as_array().unwrap().last().unwrap()["start"].as_i64().unwrap() / 1_000_000
}

#[test]
fn a_limit_on_series_holds_for_three_writers_and_through_a_cutover_and_contains_a_runaway() {
    let cluster = Cluster::start(3, &[("TREERING_MAX_FUTURE", "10s")]);
    load_limits(&cluster, "limits: {max_global_series_per_user: 20000}");
    let url = cluster.url(1);
    let send = |name, spread, count| send_spread(url, name, spread, count);
    // All of it fits, although it lies on few writers.
    assert_eq!(send("bad", (1, 1), 19_900), (204, String::new()));
    assert!(send("bad", (1, 1), 40_000).1.contains("only smaller metrics"));
    assert_eq!(count_spread(url), 20_000);
    assert_eq!(send("up", (1, 100), 100), (204, String::new()));
    assert_eq!((send("bad", (1, 1), 40_000).0, count_spread(url)), (400, 20_100));
    assert!(send("wide", (500, 499), 9000).1.contains("max_global_series_per_user"));
    assert_eq!(count_spread(url), 22_000);
    let cutover = scale(url, "5");
    while now_millis() < cutover + 3000 {
        assert_eq!(send("wide", (500, 499), 9000).0, 400);
    }
    assert_eq!((send("up", (1, 100), 100).0, count_spread(url)), (204, 22_000));
}

#[test]
fn a_limit_on_series_holds_through_a_kill_a_handoff_and_a_cutover() {
    let cluster = Cluster::start(4, &[("TREERING_MAX_FUTURE", "10s")]);
    load_limits(&cluster, "limits: {max_global_series_per_user: 6000}");
    let url = cluster.url(3);
    assert_eq!((send_spread(url, "old", (500, 499), 9000).0, count_spread(url)), (400, 6000));
    let press_until = |millis: i64| {
        while now_millis() < millis {
            // One metric, so that most databases get no write.
            assert_eq!(send_spread(url, "new", (1, 499), 500).0, 400);
        }
        assert_eq!(count_spread(url), 6000);
    };
    for (node, fault) in [(0, Signal::KILL), (1, Signal::TERM)] {
        signal(cluster.nodes[node].pid, fault);
        press_until(now_millis() + 8000);
    }
    let cutover = scale(url, "5");
    press_until(cutover + 1000);
    signal(cluster.nodes[2].pid, Signal::KILL);
    press_until(cutover + 8000);
}

#[test]
fn the_limits_drop_and_relabel_records_and_bound_their_bytes() {
    let cluster = Cluster::start(2, &[]);
    let limits = r#"
overrides:
  anonymous:
    ingestion_rate_mb: 0.01
    drop_lines: ['{app="a"} |= "DEBUG"']
    drop_labels: [job]
    metric_relabel_configs:
      - {source_labels: [__name__], regex: comm.*, action: drop}
      - {source_labels: [job, pod], regex: "a;(.+)", target_label: pod, replacement: "p$1"}
"#;
    load_limits(&cluster, limits);
    let url = cluster.url(1);
    let push = |line: &str| {
        loki_push(url, json!([{"stream": {"app": "a"}, "values": [[nanos(now_millis()), line]]}]))
    };
    for request in [pods(url, "anonymous", 4), push("DEBUG x"), push(&"x".repeat(400_000))] {
        assert_eq!(deliver(request), (204, String::new()));
    }
    assert!(
        push("more").send().unwrap().text().unwrap().contains("past 10486 logs bytes a second")
    );
    assert_eq!(
        get_json(url, "/api/v1/series", &[("match[]", "{pod!=''}")])["data"],
        json!([{"__name__": "rare", "pod": "p0"}])
    );
    let lines =
        get_json(url, "/loki/api/v1/query", &[("query", "sum(count_over_time({app=`a`}[1h]))")]);
    assert_eq!(only_value(&lines["data"]["result"]), 1.0);
    let text = treering(&["tenants", "--url", url]);
    assert!(
        ["3 records of metrics", "1 records of logs"]
            .iter()
            .all(|count| text.contains(&format!("{count} refused as dropped"))),
        "{text}"
    );
}

#[test]
fn a_query_is_found_and_cancelled_through_another_node_and_then_blocked() {
    const HEAVY: &str = "sum(quantile_over_time(0.9, common[4m:10ms]))";
    let cluster = Cluster::start(2, &[]);
    let url = cluster.url(0);
    let other = cluster.url(1);
    assert_eq!(deliver(pods(url, "anonymous", 2000)).0, 204);
    let ask = || {
        let [start, end] = [0, 240].map(|later| (now_millis() / 1000 + later).to_string());
        let form = url::form_urlencoded::Serializer::new(String::new())
            .extend_pairs([("query", HEAVY), ("start", &start), ("end", &end), ("step", "0.05")])
            .finish();
        let request = HTTP
            .post(format!("{url}/api/v1/query_range"))
            .header("Content-Type", "application/x-www-form-urlencoded");
        deliver(request.header("X-Grafana-User", "ann").body(form))
    };
    std::thread::scope(|scope| {
        let asked = scope.spawn(ask);
        let listed = eventually("the query", || {
            get_json(other, "/admin/queries", &[])["queries"].get(0).cloned()
        });
        assert_eq!([&listed["text"], &listed["sender"]], [HEAVY, "127.0.0.1 x-grafana-user=ann"]);
        treering(&["queries", "--cancel", listed["id"].as_str().unwrap(), "--url", other]);
        let (status, reply) = asked.join().unwrap();
        assert!(status == 422 && reply.contains("cancelled"), "{reply}");
    });
    let listed = treering(&["queries", "--url", other]);
    assert!(listed.contains(" 422 ") && listed.contains(HEAVY), "{listed}");
    load_limits(
        &cluster,
        "overrides: {anonymous: {blocked_queries: [{pattern: ':10ms]', regex: true, reason: ask ops}]}}",
    );
    let (status, reply) = ask();
    assert!(status == 400 && reply.contains("ask ops"), "{reply}");
    assert_eq!(
        get_json(other, "/api/v1/user_limits", &[])["blocked_queries"][0]["reason"],
        "ask ops"
    );
    assert_eq!(get_json(other, "/api/v1/user_stats", &[])["usage"]["active_series"], 2000);
    let (_, usage) = deliver(HTTP.get(format!("{url}/usage_metrics")));
    for line in [
        r#"records_total{tenant="anonymous",signal="metrics"} 2000"#,
        r#"queries_total{tenant="anonymous"} 1"#,
    ] {
        assert!(usage.contains(line), "{usage}");
    }
}

#[test]
fn a_writer_without_a_grant_fails_no_write_within_the_limit() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let limits = "overrides: {a: {max_global_series_per_user: 1000000}}";
    assert_eq!(deliver(pods(url, "b", 100)).0, 204);
    load_limits(&cluster, limits);
    assert_eq!(pods(url, "a", 10).send().unwrap().text().unwrap(), "");
}

#[test]
fn a_runaway_metric_leaves_room_for_other_services() {
    let cluster = Cluster::start(1, &[("TREERING_TENANT_SERIES", "5000")]);
    let url = cluster.url(0);
    assert_eq!(deliver(pods(url, "anonymous", 8000)).0, 400);
    let up = series(&[("__name__", "up"), ("job", "b")], &[(now_millis(), 1.0)]);
    assert_eq!(deliver(remote_write(url, vec![up])).1, "");
}
