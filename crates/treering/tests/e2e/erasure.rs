//! Deletions, and retention by tenant, signal and selector.

use std::process::Command;

use reqwest::blocking::RequestBuilder;
use serde_json::{Value, json};

use crate::{
    harness::{Cluster, HTTP, TREERING, eventually, now_millis, treering, write_file},
    reads::await_flushed,
    senders::{deliver, loki_push, nanos, otlp_spans, remote_write, series, span},
};

const HOUR_MS: i64 = 3_600_000;
const BRISK: [(&str, &str); 2] =
    [("TREERING_FLUSH_INTERVAL", "3s"), ("TREERING_QUERY_TIMEOUT", "15s")];
const APPS: [&str; 3] = ["a", "b", "c"];

pub struct Team<'a> {
    pub url: &'a str,
    pub name: &'a str,
    pub now: i64,
}

impl Team<'_> {
    pub fn send(&self, request: RequestBuilder) -> (u16, String) {
        deliver(request.header("X-Scope-OrgID", self.name))
    }

    pub fn post(&self, path: &str, parameters: &[(&str, &str)]) -> (u16, String) {
        self.send(HTTP.post(format!("{}{path}", self.url)).query(parameters))
    }

    /// Of the last day.
    pub fn get(&self, path: &str, parameters: &[(&str, &str)]) -> Value {
        let [start, end] = [self.now / 1000 - 86_400, self.now / 1000 + 1];
        let request = HTTP.get(format!("{}{path}", self.url)).query(parameters);
        let (status, body) =
            self.send(request.query(&[("start", start), ("end", end), ("time", end)]));
        assert_eq!(status, 200, "{path}: {body}");
        serde_json::from_str(&body).unwrap()
    }

    /// For each app, a sample, two lines and a trace. Gives the three replies.
    pub fn write(&self, hours_ago: i64) -> [String; 3] {
        let millis = self.now - hours_ago * HOUR_MS;
        let samples =
            APPS.map(|app| series(&[("__name__", "load"), ("app", app)], &[(millis, 1.0)]));
        let values =
            json!([[nanos(millis - 1), "fine"], [nanos(millis), "key=s3cr.t", {"user": "7"}]]);
        let lines = APPS.map(|app| json!({"stream": {"app": app}, "values": values}));
        let spans = (1..).zip(APPS).map(|(id, app)| span(app, id + 16 * hours_ago as u64, millis));
        let requests = [
            remote_write(self.url, samples.into()),
            loki_push(self.url, json!(lines)),
            otlp_spans(self.url, spans.collect()),
        ];
        requests.map(|request| self.send(request).1)
    }

    /// For each signal, each app's records, as in `a2 c1`. Look-ups must list the same apps.
    pub fn counts(&self) -> [String; 3] {
        let by_app = |path, query| {
            let reply = self.get(path, &[("query", query)]);
            APPS.map(|app| {
                let of_app = reply["data"]["result"]
                    .as_array()
                    .unwrap()
                    .iter()
                    .find(|series| series["metric"]["app"] == app);
                of_app.map_or(0, |series| series["value"][1].as_str().unwrap().parse().unwrap())
            })
        };
        let traces = self.get("/api/search", &[("q", "{}"), ("limit", "100")]);
        let of_app = |app| {
            traces["traces"]
                .as_array()
                .into_iter()
                .flatten()
                .filter(|trace| trace["rootServiceName"] == app)
                .count()
        };
        [
            (
                by_app("/api/v1/query", "sum by (app) (count_over_time(load[1d]))"),
                "/api/v1/label/app/values",
            ),
            (
                by_app("/loki/api/v1/query", "sum by (app) (count_over_time({app=~`.+`}[1d]))"),
                "/loki/api/v1/label/app/values",
            ),
            (APPS.map(of_app), "/jaeger/api/services"),
        ]
        .map(|(counts, look_up): ([usize; 3], _)| {
            let present = APPS.into_iter().zip(counts).filter(|counted| counted.1 > 0);
            let listed = self.get(look_up, &[])["data"].as_array().cloned().unwrap_or_default();
            assert_eq!(
                listed,
                Vec::from_iter(present.clone().map(|counted| counted.0)),
                "{look_up}"
            );
            Vec::from_iter(present.map(|(app, count)| format!("{app}{count}"))).join(" ")
        })
    }
}

/// Waits until files hold so many samples, lines and spans, and are sound.
fn await_stored(url: &str, records: [u64; 3]) {
    eventually(&format!("{records:?} records in files"), || {
        let report: Value = HTTP.post(format!("{url}/admin/fsck")).send().unwrap().json().unwrap();
        println!("{report}");
        (report["records"] == json!(records) && report["problems"] == json!([])).then_some(())
    });
}

#[test]
fn deleted_records_are_hidden_at_once_then_leave_the_bucket_and_are_refused_again() {
    let cluster = Cluster::start(2, &BRISK);
    let now = now_millis();
    let [shop, other, gone] =
        ["shop", "other", "gone"].map(|name| Team { url: cluster.url(0), name, now });
    for hours_ago in [2, 1, 0] {
        await_flushed(shop.url);
        [&other, &gone, &shop].iter().for_each(|team| drop(team.write(hours_ago)));
    }
    let whole = ["a3 b3 c3", "a6 b6 c6", "a3 b3 c3"];
    let elsewhere = Team { url: cluster.url(1), ..shop };
    assert_eq!(elsewhere.counts(), whole);

    let lines = "/loki/api/v1/delete";
    let series = "/api/v1/admin/tsdb/delete_series";
    let traces = "/api/delete_traces";
    for (path, parameters) in [
        (lines, &[("query", "{app=~`.*`}")][..]),
        (lines, &[("query", "{app=`a`} | json")]),
        (lines, &[("query", "{app=`a`}"), ("dryrun", "true")]),
        (series, &[("match[]", "{app!='x'}")]),
        (series, &[("match[]", "load"), ("start", "yesterday")]),
        (traces, &[("q", "{ }")]),
    ] {
        assert_eq!(shop.post(path, parameters).0, 400, "{parameters:?}");
    }
    let [from, to] = [90, 30].map(|minutes| (now / 1000 - 60 * minutes).to_string());
    for (path, parameters, count) in [
        (lines, &[("query", "{app=`a`} |= `s3cr.t` | user=`7`")][..], r#""lines":3"#),
        (series, &[("match[]", "{app='b'}")], r#""samples":3"#),
        (traces, &[("q", "{resource.service.name = `b`}")], r#""traces":3"#),
        (lines, &[("query", "{app=`b`}")], r#""lines":6"#),
        (series, &[("match[]", "load{app='a'}"), ("start", &from), ("end", &to)], r#""samples":1"#),
        (traces, &[("id", "11"), ("id", "ffff")], r#""traces":1"#),
    ] {
        let (_, counted) = shop.post(path, &[parameters, &[("dry_run", "true")]].concat());
        assert!(counted.contains(count), "{parameters:?}: {counted}");
        assert_eq!(shop.post(path, parameters), (204, String::new()));
    }
    assert_eq!(gone.post("/compactor/delete_tenant", &[]).0, 204);
    let check = || {
        assert_eq!(elsewhere.counts(), ["a2 c3", "a3 c6", "a2 c3"]);
        assert_eq!([other.counts(), gone.counts()], [whole, [""; 3]]);
        let newest =
            shop.get("/loki/api/v1/query_range", &[("query", "{app=`a`}"), ("limit", "2")]);
        assert_eq!(newest["data"]["result"].to_string().matches("fine").count(), 2, "{newest}");
        assert_eq!(shop.send(HTTP.get(format!("{}/api/traces/11", shop.url))).0, 404);
        for (reply, refused) in shop.write(1).iter().zip(["2 deleted", "3 deleted", "2 deleted"]) {
            assert!(reply.contains(refused), "{reply}");
        }
    };
    check();
    eventually("the last deletion", || {
        let is_done = gone.get("/compactor/delete_tenant_status", &[])["blocks_deleted"] == true;
        (is_done && !shop.get("/api/v1/deletions", &[]).to_string().contains("received"))
            .then_some(())
    });
    for node in &cluster.nodes {
        HTTP.post(format!("{}/admin/empty-caches", node.url)).send().unwrap();
    }
    check();
    treering(&["fsck", "--url", shop.url]);
}

#[test]
fn a_deletion_with_a_filter_does_not_multiply_the_cost_of_queries_over_many_streams() {
    let cluster = Cluster::start(1, &BRISK);
    let now = now_millis();
    let shop = Team { url: cluster.url(0), name: "shop", now };
    let stream = |pod: i64| {
        let words = Vec::from_iter((0..30).map(|at| format!("k{at}={:x}", rand::random::<u64>())));
        let values = json!([[nanos(now - pod), words.join(" ")]]);
        json!({"stream": {"app": "a", "pod": pod.to_string()}, "values": values})
    };
    assert_eq!(shop.send(loki_push(shop.url, (0..3000).map(stream).collect())).0, 204);
    await_flushed(shop.url);
    let cpu_ticks = || {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", cluster.nodes[0].pid)).unwrap();
        stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<u64>().unwrap()).sum::<u64>()
    };
    let cost = |minutes: std::ops::Range<u32>| {
        let before = cpu_ticks();
        for range in minutes {
            let query = format!("sum(count_over_time({{app=`a`}} |= `k1` [{range}m]))");
            let reply = shop.get("/loki/api/v1/query", &[("query", &query)]);
            assert_eq!(reply["data"]["result"][0]["value"][1], "3000");
        }
        cpu_ticks() - before
    };
    let without = cost(10..30);
    // It matches no line, so no file is rewritten.
    assert_eq!(shop.post("/loki/api/v1/delete", &[("query", "{app=`a`} |= `s3cr.t`")]).0, 204);
    let with = cost(30..50);
    println!("{without} ticks without the deletion, and {with} with it");
    assert!(with < 3 * without + 20);
}

#[test]
fn each_tenant_signal_and_selector_keeps_its_own_time() {
    const LIMITS: &str = "
limits: {retention_period: 4h, block_retention: 2h}
overrides:
  shop:
    compactor_blocks_retention_period: 4h
    retention_series: [{selector: '{app=\"a\"}', period: 2h}]
    retention_stream:
      - {selector: '{app=~\"a|b\"}', priority: 1, period: 30m}
      - {selector: '{app=\"b\"}', priority: 2, period: 6h}
";
    let cluster = Cluster::start(2, &BRISK);
    let now = now_millis();
    let [shop, other] = ["shop", "other"].map(|name| Team { url: cluster.url(0), name, now });
    for hours_ago in [5, 3, 1] {
        [&shop, &other].iter().for_each(|team| drop(team.write(hours_ago)));
    }
    assert_eq!(shop.counts(), ["a3 b3 c3", "a6 b6 c6", "a3 b3 c3"]);
    let load = |text, flags: &[&str]| {
        let file = write_file(cluster.dir.path(), "limits.yaml", text);
        let done = Command::new(TREERING)
            .args(["limits", &file, "--url", cluster.url(1)])
            .args(flags)
            .output();
        String::from_utf8(done.unwrap().stderr).unwrap()
    };
    assert!(load(LIMITS, &[]).contains("add --delete-older"));
    assert!(load("limits: {retention: 1h}", &[]).contains("unknown field `retention`"));
    assert!(load("limits: {retention_period: 31d}", &[]).contains("past the cluster's retention"));
    assert_eq!(treering(&["limits", "--url", shop.url]), "\n");
    assert_eq!([load(LIMITS, &["--delete-older"]), load(LIMITS, &[])], ["", ""]);
    assert_eq!(treering(&["limits", "--url", shop.url]), LIMITS);
    let check = || {
        assert_eq!(shop.counts(), ["a1 b2 c2", "b6 c4", "a1 b1 c1"]);
        assert_eq!(other.counts(), ["a3 b3 c3", "a4 b4 c4", "a1 b1 c1"]);
    };
    check();
    await_stored(shop.url, [14, 22, 6]);
    // What has expired stays so.
    assert_eq!(load("", &[]), "");
    for (reply, refused) in shop.write(3).iter().zip(["1 too_old", "2 too_old", "3 too_old"]) {
        assert!(reply.contains(refused), "{reply}");
    }
    check();
}

#[test]
fn a_backup_of_a_running_cluster_is_kept_up_to_date_and_restored_with_its_deletions() {
    let cluster = Cluster::start(2, &BRISK);
    let now = now_millis();
    let shop = Team { url: cluster.url(0), name: "shop", now };
    let says = |words: &str, part: &str| {
        let said = cluster.run_on_store(words);
        assert!(said.contains(part), "{words}: {said}");
    };
    for hours_ago in [3, 2] {
        shop.write(hours_ago);
        let n = 3 * (4 - hours_ago as u64);
        await_stored(shop.url, [n, 2 * n, n]);
        says("backup @dev @safe", "files: copied");
        says("fsck --store @safe", &format!("and {n} spans\nno problems"));
    }
    assert_eq!(shop.post("/loki/api/v1/delete", &[("query", "{app=`b`}")]).0, 204);
    says("backup @dev @safe", "files: copied");
    says("backup @safe @dev", "the target must be empty");
    says("backup @dev @dev/inner", "the target must be outside");
    says("backup @typo @safe", "the source has no map");
    says("restore @safe @new", "files: copied");
    says("restore @safe @new", "files: copied 0,");

    let restored = cluster.start_on_copy_of("new", 2, &BRISK);
    let again = Team { url: restored.url(1), ..shop };
    assert_eq!(again.counts(), ["a2 b2 c2", "a4 c4", "a2 b2 c2"]);
    [2, 1].into_iter().for_each(|hours_ago| drop(again.write(hours_ago)));
    assert_eq!(again.counts(), ["a3 b3 c3", "a6 c6", "a3 b3 c3"]);
    assert_eq!(shop.counts(), ["a2 b2 c2", "a4 c4", "a2 b2 c2"]);
    treering(&["fsck", "--url", again.url]);
}
