//! When a tenant's relabelling starts, and what becomes of series that it makes equal.

use std::process::Command;

use reqwest::blocking::RequestBuilder;
use serde_json::{Value, json};
use treering_metrics::STALE_NAN;

use crate::{
    cutovers::cut_over,
    deletion_requests::{load_limits, shop},
    erasure::Team,
    harness::{
        Cluster, HTTP, Running, TREERING, await_ready, free_ports, now_millis, promql, treering,
        write_file,
    },
    importing::export_deltas,
    senders::{deliver, nanos, remote_write, series},
};

const DROP_USERS: &str = "limits: {drop_labels: [user]}";

/// Sends samples of `hits_total` for each user, by how many milliseconds ago they were taken.
fn send(team: &Team<'_>, users: &[(&str, &[(i64, f64)])]) -> (u16, String) {
    let of_user = |&(user, samples): &(&str, &[(i64, f64)])| {
        let dated = Vec::from_iter(samples.iter().map(|&(ago, value)| (team.now - ago, value)));
        series(&[("__name__", "hits_total"), ("user", user)], &dated)
    };
    team.send(remote_write(team.url, users.iter().map(of_user).collect()))
}

/// Each stored series' `user`, and the sum of its samples.
fn sums(team: &Team<'_>) -> Value {
    let reply = team.get("/api/v1/query", &[("query", "sum_over_time(hits_total[1h])")]);
    let found = reply["data"]["result"].as_array().unwrap().iter();
    let entry = |series: &Value| {
        (
            series["metric"]["user"].as_str().unwrap_or_default().to_owned(),
            series["value"][1].clone(),
        )
    };
    Value::Object(found.map(entry).collect())
}

#[test]
fn a_retry_that_spans_a_change_of_rules_keeps_the_labels_of_its_first_attempt() {
    let cluster = Cluster::start(2, &[]);
    let shop = shop(&cluster);
    let other_gateway = Team { url: cluster.url(1), ..shop };
    let samples = [(30_000, 1.0), (20_000, 10.0), (10_000, 100.0)];
    assert_eq!(send(&shop, &[("ann", &samples[..1])]).0, 204);

    let file = write_file(cluster.dir.path(), "limits.yaml", DROP_USERS);
    let said = treering(&["limits", &file, "--url", shop.url]);
    assert!(said.contains("labels change for samples from 20"), "{said}");
    assert_eq!(send(&other_gateway, &[("ann", &samples[..2])]).0, 204);
    assert_eq!(sums(&shop), json!({"ann": "1", "": "10"}));

    assert_eq!(load_limits(&shop, "").0, 204);
    assert_eq!(send(&other_gateway, &[("ann", &samples)]).0, 204);
    assert_eq!(sums(&shop), json!({"ann": "101", "": "10"}));
}

#[test]
fn rules_reach_times_with_stored_samples_only_for_the_tenant_that_the_operator_names() {
    let cluster = Cluster::start(1, &[]);
    let shop = shop(&cluster);
    let newcomer = Team { name: "newcomer", ..shop };
    for team in [&shop, &newcomer] {
        assert_eq!(send(team, &[("ann", &[(120_000, 1.0), (0, 1.0)])]).0, 204);
    }
    let file = write_file(cluster.dir.path(), "limits.yaml", DROP_USERS);
    treering(&["limits", &file, "--url", shop.url]);
    treering(&["limits", &file, "--relabel-older", "newcomer", "--url", shop.url]);
    for team in [&shop, &newcomer] {
        assert_eq!(send(team, &[("ann", &[(60_000, 10.0)])]).0, 204);
    }
    assert_eq!([&shop, &newcomer].map(sums), [json!({"ann": "12"}), json!({"ann": "2", "": "10"})]);
    let unnamed = HTTP.put(format!("{}/admin/limits?relabel_older=a/b", shop.url));
    assert_eq!(shop.send(unnamed.body(DROP_USERS)).0, 400);
}

#[test]
fn rules_reach_the_times_before_a_tenants_oldest_sample() {
    let cluster = Cluster::start(1, &[]);
    let shop = shop(&cluster);
    let [recent, empty, named_later] =
        ["recent", "empty", "later"].map(|name| Team { name, ..shop });
    let [oldest, older, old, new] =
        [(3_000_000, 1000.0), (600_000, 100.0), (300_000, 10.0), (0, 1.0)];
    assert_eq!(send(&shop, &[("ann", &[older, new])]).0, 204);
    assert_eq!(send(&recent, &[("ann", &[old, new])]).0, 204);
    let limits = format!("{DROP_USERS}\noverrides:\n  recent: {{}}\n  empty: {{}}\n");
    assert_eq!(load_limits(&shop, &limits).0, 204);
    assert_eq!(load_limits(&shop, &format!("{limits}  later: {{}}")).0, 204);

    let teams = [&shop, &recent, &empty, &named_later];
    for team in teams {
        assert_eq!(send(team, &[("ann", &[oldest, older, old, new])]).0, 204);
    }
    let partly = [json!({"ann": "111", "": "1000"}), json!({"ann": "11", "": "1100"})];
    assert_eq!(teams.map(sums)[..], [partly, [json!({"": "1111"}), json!({"": "1111"})]].concat());
}

#[test]
fn a_deleted_sample_stays_refused_once_its_label_is_dropped() {
    let cluster = Cluster::start(1, &[]);
    let shop = shop(&cluster);
    let deleted: (_, &[_]) = ("ann", &[(600_000, 10.0)]);
    assert_eq!(send(&shop, &[deleted, ("bob", &[(0, 1.0)])]).0, 204);
    let of_ann = [("match[]", r#"{user="ann"}"#)];
    assert_eq!(shop.post("/api/v1/admin/tsdb/delete_series", &of_ann).0, 204);
    assert_eq!(load_limits(&shop, "overrides: {shop: {drop_labels: [user]}}").0, 204);
    assert_eq!(send(&shop, &[deleted]).0, 400);
    assert_eq!(sums(&shop), json!({"bob": "1"}));
}

#[test]
fn rules_reach_the_backfill_of_a_tenant_that_is_named_after_a_deletion() {
    let cluster = Cluster::start(1, &[]);
    let shop = shop(&cluster);
    let [oldest, older, new] = [(3_000_000, 100.0), (600_000, 10.0), (0, 1.0)];
    assert_eq!(send(&Team { name: "other", ..shop }, &[("ann", &[oldest, new])]).0, 204);
    assert_eq!(load_limits(&shop, DROP_USERS).0, 204);
    let trial = || {
        let labels = [("__name__", "trial"), ("user", "ann")];
        shop.send(remote_write(shop.url, vec![series(&labels, &[(shop.now - 60_000, 1.0)])])).0
    };
    assert_eq!(trial(), 204);
    assert_eq!(shop.post("/api/v1/admin/tsdb/delete_series", &[("match[]", "trial")]).0, 204);
    assert_eq!(load_limits(&shop, &format!("{DROP_USERS}\noverrides: {{shop: {{}}}}")).0, 204);
    assert_eq!(send(&shop, &[("ann", &[older])]).0, 204);
    assert_eq!(sums(&shop), json!({"": "10"}));
    assert_eq!(trial(), 400);
}

#[test]
fn rules_are_read_as_prometheus_reads_them_and_none_is_loaded_that_refuses_everything() {
    let cluster = Cluster::start(1, &[]);
    let shop = shop(&cluster);
    let load =
        |rules: &str| load_limits(&shop, &format!("limits: {{metric_relabel_configs: [{rules}]}}"));
    for (rules, cause) in [
        ("{source_labels: [user], action: labeldrop}", "only a regex"),
        ("{regex: '.*', target_label: user, action: labelkeep}", "only a regex"),
        ("{action: labeldrop}", "remove __name__"),
        ("{regex: job|instance, action: labelkeep}", "remove __name__"),
        ("{target_label: __name__, replacement: }", "remove __name__"),
    ] {
        let (status, reply) = load(rules);
        assert!(status == 400 && reply.contains(cause), "{rules}: {status} {reply}");
    }
    assert_eq!(load_limits(&shop, "limits: {drop_labels: [__name__]}").0, 400);

    let rules = "{source_labels: [user], regex: true, action: Drop},
        {source_labels: [user], regex: 1.10, target_label: user, replacement: 007},
        {source_labels: [user], regex: nobody, target_label: user, replacement: },
        {source_labels: [user], regex: (.+)-(.+), target_label: '${1}', replacement: $2},
        {source_labels: [__name__], target_label: name}, {regex: __name__, action: labeldrop},
        {source_labels: [name], target_label: __name__}";
    assert_eq!(load(rules), (204, String::new()));
    let sent = [("true", 1.0), ("1.10", 2.0), ("1.1", 3.0), ("nobody", 4.0), ("user-ann", 5.0)];
    for (user, value) in sent {
        assert_eq!(send(&shop, &[(user, &[(0, value)])]).0, 204);
    }
    assert_eq!(sums(&shop), json!({"007": "2", "1.1": "3", "": "4", "ann": "5"}));
}

#[test]
fn counters_that_a_dropped_label_makes_equal_are_refused_by_name_and_counted() {
    let cluster = Cluster::start(2, &[]);
    let shop = shop(&cluster);
    assert_eq!(load_limits(&shop, DROP_USERS).0, 204);
    let first = ("ann", &[(30_000, 5.0), (15_000, 7.0)][..]);
    let at_the_same_times = ("bob", first.1);
    let in_between = ("cy", &[(22_000, 900.0), (7000, 901.0)][..]);

    let other_gateway = Team { url: cluster.url(1), ..shop };
    let replies = [send(&shop, &[first, at_the_same_times]), send(&other_gateway, &[in_between])];
    for (status, text) in replies {
        assert_eq!(status, 400);
        assert!(text.contains(r#"2 collision: {__name__="hits_total"} at "#), "{text}");
    }
    assert_eq!(send(&other_gateway, &[first]), (204, String::new()));
    assert_eq!(sums(&shop), json!({"": "12"}));
    let listed = treering(&["tenants", "--url", shop.url]);
    assert!(listed.contains("4 records of metrics refused as collision"), "{listed}");
}

#[test]
fn a_refused_counter_stays_refused_after_a_cutover_until_the_stored_one_ends() {
    let cluster = Cluster::start(2, &[("TREERING_MAX_FUTURE", "10s")]);
    let shop = shop(&cluster);
    assert_eq!(load_limits(&shop, DROP_USERS).0, 204);
    assert_eq!(send(&shop, &[("ann", &[(0, 5.0)])]).0, 204);
    let (_, cutover) = cut_over(shop.url, "4");
    // Each sample is dated by the cutover, so that it does not matter how long that took.
    let around = Team { now: cutover, ..shop };
    assert_eq!(send(&around, &[("ann", &[(1000, 7.0)])]).0, 204);

    let (status, text) = send(&around, &[("bob", &[(0, 900.0)])]);
    assert!(status == 400 && text.contains("1 collision"), "{status} {text}");
    assert_eq!(send(&around, &[("ann", &[(-1, 8.0), (-2, STALE_NAN)])]).0, 204);
    assert_eq!(send(&around, &[("bob", &[(-3, 901.0)])]).0, 204);
}

/// Sends a point with an exemplar of the present, before and after a label is dropped.
fn resend_an_exemplar(point_age_ms: i64) {
    let cluster = Cluster::start(1, &[]);
    let shop = shop(&cluster);
    let point = json!({
        "timeUnixNano": nanos(shop.now - point_age_ms),
        "asInt": 1,
        "attributes": [{"key": "user", "value": {"stringValue": "ann"}}],
        "exemplars": [{"timeUnixNano": nanos(shop.now), "asInt": 1, "traceId": "a".repeat(32)}],
    });
    let metrics = json!([{"name": "load", "gauge": {"dataPoints": [point]}}]);
    let body = json!({"resourceMetrics": [{"scopeMetrics": [{"metrics": metrics}]}]});
    let export = || shop.send(HTTP.post(format!("{}/v1/metrics", shop.url)).json(&body)).0;
    let exemplars = || shop.get("/api/v1/query_exemplars", &[("query", "load")])["data"].take();
    assert_eq!(export(), 200);
    let stored = exemplars();
    assert_eq!(stored[0]["seriesLabels"]["user"], "ann");

    assert_eq!(load_limits(&shop, DROP_USERS).0, 204);
    assert_eq!(export(), 200);
    assert_eq!(exemplars(), stored, "the exemplar shows under both labels");
}

#[test]
fn an_exemplar_that_is_dated_after_every_sample_keeps_its_labels_when_it_is_resent() {
    resend_an_exemplar(30_000);
}

#[test]
fn a_resent_exemplar_keeps_its_labels_in_a_cluster_that_has_no_samples() {
    // The point is refused as too old.
    resend_an_exemplar(10 * 365 * 86_400_000);
}

#[test]
fn rules_hold_for_all_times_in_a_cluster_that_has_lines_but_no_samples() {
    let cluster = Cluster::start(1, &[]);
    let shop = shop(&cluster);
    let streams = json!([{"stream": {"app": "shop"}, "values": [[nanos(shop.now), "started"]]}]);
    let push = HTTP.post(format!("{}/loki/api/v1/push", shop.url));
    assert_eq!(shop.send(push.json(&json!({"streams": streams}))).0, 204);
    assert_eq!(load_limits(&shop, DROP_USERS).0, 204);
    assert_eq!(send(&shop, &[("ann", &[(60_000, 10.0)])]).0, 204);
    assert_eq!(sums(&shop), json!({"": "10"}));
}

fn start_gateway(cluster: &Cluster, flags: &[&str]) -> (Running, String) {
    let address = format!("127.0.0.1:{}", free_ports(1));
    let mut serve = Command::new(TREERING);
    serve.args(["serve", "--store", "s3://treering/dev", "--roles=gateway", "--listen", &address]);
    let gateway = Running::start(serve.args(flags).envs(&cluster.nodes[0].env));
    await_ready(&format!("http://{address}/ready"));
    (gateway, format!("http://{address}"))
}

/// A pod's OTLP gauge, whose name has a suffix by default.
fn export_heap(url: &str, millis: i64) -> RequestBuilder {
    let points = json!([{"timeUnixNano": nanos(millis), "asInt": 1}]);
    let metric = json!({"name": "heap", "unit": "By", "gauge": {"dataPoints": points}});
    let resource =
        json!({"attributes": [{"key": "k8s.pod.name", "value": {"stringValue": "cart-1"}}]});
    let exports = json!([{"resource": resource, "scopeMetrics": [{"metrics": [metric]}]}]);
    HTTP.post(format!("{url}/v1/metrics")).json(&json!({"resourceMetrics": exports}))
}

#[test]
fn a_deleted_sample_stays_refused_once_a_flag_renames_its_metric() {
    let cluster = Cluster::start(1, &[]);
    let shop = shop(&cluster);
    assert_eq!(shop.send(export_heap(shop.url, shop.now - 600_000)).0, 200);
    assert_eq!(send(&shop, &[("bob", &[(0, 1.0)])]).0, 204);
    let deletion = [("match[]", "heap_bytes"), ("match[]", "target_info")];
    assert_eq!(shop.post("/api/v1/admin/tsdb/delete_series", &deletion).0, 204);
    let (_gateway, other) = start_gateway(&cluster, &["--otlp-suffixes=false"]);
    shop.send(export_heap(&other, shop.now - 600_000));
    let reply = shop.get("/api/v1/query", &[("query", r#"{__name__=~"heap.*"}[1h]"#)]);
    assert_eq!(reply["data"]["result"], json!([]));
}

#[test]
fn a_gateway_with_other_flags_changes_labels_for_all_and_doubles_neither_a_resend_nor_a_sum() {
    let cluster = Cluster::start(1, &[]);
    let send = |url: &str, millis: i64| {
        let labels = [("__name__", "queue"), ("twin", "a")];
        let queue = remote_write(url, vec![series(&labels, &[(millis, 1.0)])]);
        for request in [export_heap(url, millis), queue] {
            let (status, reply) = deliver(request);
            assert!(status < 300 && reply.len() <= 2, "{status} {reply}");
        }
    };
    let before = now_millis();
    send(cluster.url(0), before);

    let flags = ["--otlp-promote=k8s.pod.name", "--otlp-suffixes=false", "--replica-labels=twin"];
    let (_gateway, other) = start_gateway(&cluster, &flags);
    let after = now_millis();
    for millis in [after, before] {
        [cluster.url(0), &other].iter().for_each(|url| send(url, millis));
    }
    let shown = |selector: &str, millis| {
        let query = format!("count by (__name__, twin, k8s_pod_name) ({selector})");
        let result = promql(cluster.url(0), &query, millis);
        Vec::from_iter(result.as_array().unwrap().iter().map(|it| it["metric"].clone()))
    };
    let heap = r#"{__name__=~"heap.*"}"#;
    assert_eq!(shown(heap, before), [json!({"__name__": "heap_bytes"})]);
    assert_eq!(shown(heap, after), [json!({"__name__": "heap", "k8s_pod_name": "cart-1"})]);
    assert_eq!(shown("queue", before), [json!({"__name__": "queue", "twin": "a"})]);
    assert_eq!(shown("queue", after), [json!({"__name__": "queue"})]);
}

#[test]
fn deltas_that_lose_a_label_are_one_series_under_the_limit_whatever_their_letters() {
    let cluster = Cluster::start(1, &[]);
    let shop = shop(&cluster);
    assert_eq!(load_limits(&shop, "limits: {drop_labels: [user], max_series_per_user: 20}").0, 204);
    let point = |user: i64| {
        let text = |key, value: &str| json!({"key": key, "value": {"stringValue": value}});
        let attributes = [text("city", "Zürich"), text("user", &user.to_string())];
        let nanos = (shop.now - 200_000 + user * 100) * 1_000_000 + 7;
        json!({"timeUnixNano": nanos, "asInt": 1, "attributes": attributes})
    };
    let points = Vec::from_iter((0..1000).map(point));
    let (status, reply) = shop.send(export_deltas(shop.url, ["hits_total", "sum"], &points));
    assert!(status == 200 && reply.len() <= 2, "{status} {reply}");
    assert_eq!(sums(&shop), json!({"": "1000"}));
}
