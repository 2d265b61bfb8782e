//! A deletion takes what its query shows, and nothing if its request is in doubt.

use std::{
    sync::{
        Barrier,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::sleep,
    time::Duration,
};

use serde_json::{Value, json};

use crate::{
    erasure::Team,
    harness::{Cluster, HTTP, eventually, get_json, now_millis},
    reads::await_flushed,
    senders::{loki_push, nanos, otlp_spans, remote_write, series, span},
};

const LINES: &str = "/loki/api/v1/delete";
const SERIES: &str = "/api/v1/admin/tsdb/delete_series";
const TRACES: &str = "/api/delete_traces";
const TENANT: &str = "/compactor/delete_tenant";
const ONE_WRITE: [&str; 3] = ["a1 b1 c1", "a2 b2 c2", "a1 b1 c1"];

pub fn shop(cluster: &Cluster) -> Team<'_> {
    Team { url: cluster.url(0), name: "shop", now: now_millis() }
}

pub fn load_limits(team: &Team<'_>, text: &str) -> (u16, String) {
    team.send(HTTP.put(format!("{}/admin/limits", team.url)).body(text.to_owned()))
}

#[test]
fn metadata_with_the_name_of_a_label_is_deleted_and_dropped_by_the_name_that_queries_give_it() {
    let cluster = Cluster::start(1, &[]);
    let shop = shop(&cluster);
    assert_eq!(
        load_limits(&shop, "limits: {drop_lines: ['{app=`c`} | pod_extracted!=`x`']}").0,
        204
    );
    let values = Value::from_iter((0..10).map(|at| {
        json!([nanos(shop.now - at), format!("line {at}"), {"pod": if at < 7 { "x" } else { "y" }}])
    }));
    let streams = [
        json!({"app": "a", "pod": "agent"}),
        json!({"app": "b", "pod": "agent", "pod_extracted": "x"}),
        json!({"app": "c", "pod": "agent"}),
    ];
    let streams = json!(streams.map(|stream| json!({"stream": stream, "values": values})));
    shop.send(loki_push(shop.url, streams.clone()));
    for (query, lines) in
        [("{app=`a`} | pod_extracted!=`x`", 3), ("{app=`b`} | pod_extracted_extracted=`x`", 7)]
    {
        let (_, counted) = shop.post(LINES, &[("query", query), ("dry_run", "true")]);
        assert_eq!(counted, json!({"lines": lines}).to_string());
        assert_eq!(shop.post(LINES, &[("query", query)]).0, 204);
    }
    assert_eq!(shop.counts()[1], "a7 b3 c7");
    let (_, again) = shop.send(loki_push(shop.url, streams));
    assert!(again.contains("10 deleted"), "{again}");
}

#[test]
fn a_request_that_is_in_doubt_deletes_nothing() {
    let cluster = Cluster::start(1, &[]);
    let shop = shop(&cluster);
    shop.write(2);
    let [seconds, millis, earlier_millis] =
        [shop.now / 1000 - 60, shop.now - 60_000, shop.now - 86_400_000]
            .map(|time| time.to_string());
    let mut accepted = Vec::new();
    for (path, selector) in [
        (LINES, ("query", "{app=`a`}")),
        (SERIES, ("match[]", "load")),
        (TRACES, ("q", "{name=`work`}")),
    ] {
        let request = || HTTP.post(format!("{}{path}", shop.url)).query(&[selector]);
        let form =
            "--b\r\nContent-Disposition: form-data; name=\"dry_run\"\r\n\r\ntrue\r\n--b--\r\n";
        for (doubt, request) in [
            ("JSON", request().json(&json!({"dry_run": true}))),
            (
                "multipart",
                request().header("content-type", "multipart/form-data; boundary=b").body(form),
            ),
            ("no type", request().body("dry_run=true")),
            ("start in ms", request().query(&[("start", &millis)])),
            ("end in ms", request().query(&[("end", &earlier_millis)])),
            ("empty start", request().query(&[("start", "")])),
            ("two starts", request().query(&[("start", "1"), ("start", &seconds)])),
        ] {
            accepted.extend((shop.send(request).0 != 400).then_some((path, doubt)));
        }
    }
    assert_eq!(accepted, []);
    let tenant = HTTP.post(format!("{}{TENANT}", shop.url)).json(&json!({"dry_run": true}));
    assert_eq!(shop.send(tenant).0, 400);
    assert_eq!(shop.counts(), ONE_WRITE);
}

#[test]
fn a_rule_that_would_drop_every_line_is_refused() {
    let cluster = Cluster::start(1, &[]);
    for selector in ["{}", "{app=~`.*`}"] {
        let limits = format!("limits: {{drop_lines: ['{selector}']}}");
        assert_eq!(load_limits(&shop(&cluster), &limits).0, 400, "{selector}");
    }
}

#[test]
fn the_selectors_of_one_request_share_the_limit_on_patterns() {
    let cluster = Cluster::start(1, &[]);
    let shop = shop(&cluster);
    let selectors =
        Vec::from_iter((0..70).map(|at| ("match[]", format!("{{path=~`/{at}/.{{1,9}}`}}"))));
    let requests = [
        HTTP.post(format!("{}{SERIES}?dry_run=true", shop.url)),
        HTTP.get(format!("{}/api/v1/rules", shop.url)),
        HTTP.get(format!("{}/loki/api/v1/series", shop.url)),
    ];
    let replies = requests.map(|request| shop.send(request.query(&selectors)));
    assert_eq!(replies.map(|reply| (reply.0, reply.1.contains("more than 64"))), [(400, true); 3]);
}

#[test]
fn a_deletion_may_take_longer_than_its_tenants_queries() {
    let cluster = Cluster::start(1, &[]);
    let shop = shop(&cluster);
    assert_eq!(load_limits(&shop, "limits: {query_timeout: 2500ms}").0, 204);
    assert_eq!(shop.post(LINES, &[("query", "{app=`a`}")]).0, 204);
    assert_eq!(shop.get("/api/v1/deletions", &[]).as_array().unwrap().len(), 1);
}

#[test]
fn a_deletion_of_traces_by_query_ends_at_the_present() {
    let cluster = Cluster::start(1, &[]);
    let shop = shop(&cluster);
    let spans = vec![span("a", 1, shop.now - 1000), span("a", 2, shop.now + 300_000)];
    assert_eq!(shop.send(otlp_spans(shop.url, spans)).0, 200);
    assert_eq!(shop.post(TRACES, &[("q", "{name=`work`}")]).0, 204);
    let status = |id| shop.send(HTTP.get(format!("{}/api/traces/{id}", shop.url))).0;
    assert_eq!([1, 2].map(status), [404, 200]);
}

#[test]
fn a_deleted_tenant_keeps_no_record_of_a_sender_whose_clock_is_fast() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let now = now_millis() + 300_000;
    let requests = [
        (
            "samples",
            remote_write(url, vec![series(&[("__name__", "load"), ("app", "a")], &[(now, 1.0)])]),
        ),
        ("lines", loki_push(url, json!([{"stream": {"app": "a"}, "values": [[nanos(now), "x"]]}]))),
        ("spans", otlp_spans(url, vec![span("a", 1, now)])),
    ];
    for (name, request) in requests {
        let team = Team { url, name, now };
        assert!(team.send(request).0 < 300);
        assert_eq!(team.post(TENANT, &[]).0, 204);
        assert_eq!(team.counts(), [""; 3], "{name}");
    }
    // Others' fast senders do not keep a tenant from beginning anew.
    assert_eq!(shop(&cluster).post(TENANT, &[]).0, 204);
    let anew = shop(&cluster);
    anew.write(0);
    assert_eq!(anew.counts(), ONE_WRITE);
}

#[test]
fn nor_an_exemplar_that_is_dated_ahead_of_its_sample() {
    let cluster = Cluster::start(1, &[]);
    let sent = now_millis();
    let team = Team { now: now_millis() + 90_000, ..shop(&cluster) };
    let exemplar = json!({"timeUnixNano": nanos(team.now), "asInt": 1, "traceId": "a".repeat(32)});
    let point = json!({"timeUnixNano": nanos(sent), "asInt": 1, "exemplars": [exemplar]});
    let metrics = json!([{"name": "load", "gauge": {"dataPoints": [point]}}]);
    let body = json!({"resourceMetrics": [{"scopeMetrics": [{"metrics": metrics}]}]});
    assert_eq!(team.send(HTTP.post(format!("{}/v1/metrics", team.url)).json(&body)).0, 200);
    let exemplars = || team.get("/api/v1/query_exemplars", &[("query", "load")])["data"].take();
    assert_ne!(exemplars(), json!([]));
    assert_eq!(team.post(TENANT, &[]).0, 204);
    assert_eq!(exemplars(), json!([]));
}

#[test]
fn nor_a_series_whose_stale_marker_is_dated_ahead() {
    let cluster = Cluster::start(1, &[]);
    let team = Team { now: now_millis() + 90_000, ..shop(&cluster) };
    let points = [(team.now - 15_000, 1.0), (team.now, f64::from_bits(0x7ff0_0000_0000_0002))];
    let ended = series(&[("__name__", "load")], &points);
    assert_eq!(team.send(remote_write(team.url, vec![ended])).0, 204);
    let listed = || team.get("/api/v1/series", &[("match[]", "load")])["data"].take();
    assert_ne!(listed(), json!([]));
    assert_eq!(team.post(TENANT, &[]).0, 204);
    assert_eq!(listed(), json!([]));
}

#[test]
fn a_tenants_deletion_that_meets_a_passing_error_is_to_be_retried() {
    let cluster = Cluster::start(1, &[("TREERING_FLUSH_INTERVAL", "1s")]);
    let team = Team { now: now_millis() + 90_000, ..shop(&cluster) };
    let sample = series(&[("__name__", "load")], &[(team.now, 1.0)]);
    assert_eq!(team.send(remote_write(team.url, vec![sample])).0, 204);
    eventually("the flush", || {
        let status = get_json(team.url, "/admin/status", &[]);
        (status["epochs"][0]["databases"][0]["usage"]["records"][0] == 1).then_some(())
    });
    assert!(team.post("/admin/empty-caches", &[]).0 < 300);
    let faults = format!("{}/_faults", cluster.nodes[0].env["AWS_ENDPOINT"]);
    let rule = json!({"fault": "slow_down", "operations": ["get"], "key_contains": "/segments/"});
    for (rules, status) in [(vec![rule], 503), (Vec::new(), 204)] {
        HTTP.put(&faults).json(&json!({"rules": rules})).send().unwrap();
        let deletion = HTTP.post(format!("{}{TENANT}", team.url));
        assert_eq!(deletion.header("X-Scope-OrgID", team.name).send().unwrap().status(), status);
    }
    let end = team.get("/api/v1/deletions", &[])[0]["end_time"].as_f64().unwrap();
    assert!((0..2000).contains(&((end * 1e3).round() as i64 - team.now)));
}

#[test]
fn a_dry_run_takes_as_many_trace_ids_as_the_deletion() {
    let cluster = Cluster::start(1, &[]);
    let team = shop(&cluster);
    let spans = [1, 2999].map(|id| span("a", id, team.now - 1000));
    assert_eq!(team.send(otlp_spans(team.url, spans.into())).0, 200);
    let ids = (1..=3000).chain([1]).map(|id| ("id", format!("{id:x}")));
    let form = Vec::from_iter(ids.chain([("dry_run", "true".into())]));
    let reply = team.send(HTTP.post(format!("{}/api/delete_traces", team.url)).form(&form));
    assert_eq!(reply, (200, json!({"traces": 2}).to_string()));
}

#[test]
fn a_dry_run_counts_the_samples_of_every_replica() {
    let cluster = Cluster::start(1, &[]);
    let team = shop(&cluster);
    let replica = |(label, name), ago_ms: i64| {
        let samples = [45_000, 30_000, 15_000].map(|age_ms| (team.now - age_ms - ago_ms, 1.0));
        series(&[("__name__", "price"), ("shop.item", label), (label, name)], &samples)
    };
    let pairs = ["__replica__", "prometheus_replica"]
        .map(|label| [replica((label, "a"), 0), replica((label, "b"), 7000)]);
    assert_eq!(team.send(remote_write(team.url, pairs.concat())).0, 204);
    for (selector, samples) in
        [("price", 12), (r#"{"shop.item"="__replica__"}"#, 6), ("price{__replica__='a'}", 3)]
    {
        let reply = team.post(SERIES, &[("match[]", selector), ("dry_run", "true")]);
        assert_eq!(reply, (200, json!([{"match": selector, "samples": samples}]).to_string()));
    }
}

#[test]
fn deleted_samples_stay_hidden_from_a_selector_that_is_asked_for_all_the_time() {
    // It only shortens the wait for `processed`.
    let cluster = Cluster::start(1, &[("TREERING_QUERY_TIMEOUT", "5s")]);
    let shop = shop(&cluster);
    let names = Vec::from_iter((0..60).map(|at| format!("load{at}")));
    let write = |samples: &[(i64, f64)]| {
        let all = names.iter().map(|name| series(&[("__name__", name)], samples));
        assert_eq!(shop.send(remote_write(shop.url, all.collect())).0, 204);
    };
    let highest = |name: &String, window: &str| {
        let query = format!("max(max_over_time({name}[{window}]))");
        let time = format!("{}", now_millis() as f64 / 1e3);
        let mut reply = shop.get("/api/v1/query", &[("query", &query), ("time", &time)]);
        reply["data"]["result"][0]["value"][1].take()
    };
    // Any deletion makes the database flush, so that it has files, as it would in use.
    write(&[(shop.now - 900_000, 1.0)]);
    assert_eq!(
        shop.post(SERIES, &[("match[]", "other"), ("end", &(shop.now / 1000 - 800).to_string())]).0,
        204
    );
    await_flushed(shop.url);
    let now = now_millis();
    write(&[(now - 120_000, 9.0), (now, 1.0)]);
    let [start, end] = [125, 115].map(|ago| (now / 1000 - ago).to_string());
    let asked = Barrier::new(names.len() + 1);
    let is_processed = AtomicBool::new(false);
    let watch = |(at, name): (u64, &String)| {
        let before = ["5m"; 5].map(|window| highest(name, window));
        asked.wait();
        assert_eq!(before, ["9"; 5]);
        // A view survives only if one query falls in the flush, and the next after the rewrite.
        eventually("the deletion's end", || {
            sleep(Duration::from_millis(1000 + 20 * at));
            assert_eq!(highest(name, "90s"), "1");
            is_processed.load(Relaxed).then_some(())
        });
        assert_eq!(highest(name, "5m"), "1");
    };
    std::thread::scope(|scope| {
        (0..).zip(&names).for_each(|watched| _ = scope.spawn(move || watch(watched)));
        asked.wait();
        let spike = [("match[]", "{__name__=~'load.+'}"), ("start", &start), ("end", &end)];
        assert_eq!(shop.post(SERIES, &spike).0, 204);
        eventually("the deletion's end", || {
            write(&[(now_millis(), 1.0)]);
            (!shop.get("/api/v1/deletions", &[]).to_string().contains("received")).then_some(())
        });
        is_processed.store(true, Relaxed);
    });
}
