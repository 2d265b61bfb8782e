//! What nodes remember of the tenants' limits and deletions, and of the records that those take.

use std::path::PathBuf;

use serde_json::{Value, json};

use crate::{
    cutovers::cut_over,
    deletion_requests::{load_limits, shop},
    erasure::Team,
    harness::{Cluster, HTTP, eventually, treering},
    reads::await_flushed,
    senders::{loki_push, nanos, remote_write, series, snappy},
    write_limits::field,
};

const LINES: &str = "/loki/api/v1/delete";
const SEGMENTS: &str = "store/treering/dev/db/0-0/segments";

fn post_protobuf(team: &Team<'_>, path: &str, body: &[u8]) -> u16 {
    let request = HTTP.post(format!("{}{path}", team.url)).body(snappy(body));
    team.send(request.header("content-type", "application/x-protobuf")).0
}

#[test]
fn a_limits_file_that_says_anything_twice_is_refused() {
    let cluster = Cluster::start(1, &[]);
    for text in [
        "overrides: {audit: {ingestion_rate: 1}, audit: {ingestion_rate_mb: 1}}",
        "overrides: {7: {ingestion_rate: 1}, '7': {ingestion_rate_mb: 1}}",
        "overrides: {audit: {ingestion_rate: 1, ingestion_rate: 2}}",
        "{limits: {ingestion_rate: 1}, limits_config: {ingestion_rate_mb: 1}}",
        "{overrides: {a: {}}, overrides: {b: {}}}",
    ] {
        assert_eq!(load_limits(&shop(&cluster), text).0, 400, "{text}");
    }
    assert_eq!(load_limits(&shop(&cluster), "limits:\noverrides:\n").0, 204);
}

#[test]
fn a_short_limits_file_that_stands_for_too_much_is_refused() {
    let cluster = Cluster::start(1, &[]);
    let tenants =
        |block: &str| String::from_iter((0..3000).map(|at| format!("  t{at}: {block}\n")));
    let inherited = |settings| format!("limits: {{{settings}}}\noverrides:\n{}", tenants("{}"));
    let blocked = format!("blocked_queries: [{{pattern: {}}}]", "x".repeat(30_000));
    for (text, status, cause) in [
        (format!("overrides:\n  a: &a {{{blocked}}}\n{}", tenants("*a")), 400, "aliases"),
        (inherited(&*blocked), 422, "may take 16 MiB"),
        (inherited(r"drop_lines: ['{a=~`\pL{20}`}']"), 422, "may compile to"),
    ] {
        let reply = load_limits(&shop(&cluster), &text);
        assert!(reply.0 == status && reply.1.contains(cause), "{cause}: {reply:?}");
    }
}

#[test]
fn tenants_that_read_their_limits_together_share_one_parsing_of_the_file() {
    let cluster = Cluster::start(1, &[]);
    let block = |at| {
        format!("  t{at}: {{ingestion_rate: {at}, max_series_per_user: 9, query_timeout: 9s}}\n")
    };
    let text = format!(
        "limits: {{ingestion_rate: 1, max_streams_per_user: 2}}\noverrides:\n{}",
        String::from_iter((0..10_000).map(block))
    );
    let team = Team { name: "t5", ..shop(&cluster) };
    assert_eq!(load_limits(&team, &text).0, 204);
    let expected = json!({"ingestion_rate": 5, "max_streams_per_user": 2, "max_series_per_user": 9, "query_timeout": "9s"});
    let before = cluster.nodes[0].peak_kib();
    std::thread::scope(|scope| {
        for _ in 0..50 {
            scope.spawn(|| assert_eq!(team.get("/api/v1/user_limits", &[]), expected));
        }
    });
    let growth = (cluster.nodes[0].peak_kib() - before) >> 10;
    assert!(growth < 150, "{growth} MiB");
    assert_eq!(load_limits(&team, "").0, 204);
    assert_eq!(team.get("/api/v1/user_limits", &[]), json!({}));
}

#[test]
fn standing_deletions_keep_no_compiled_patterns_and_one_tenants_are_limited() {
    let cluster = Cluster::start(2, &[]);
    let delete = |tenant: u32, addresses: u32| {
        let all = Vec::from_iter(
            (0..addresses).map(|at| format!("{}.{}.{tenant}.17", at % 256, at / 256)),
        );
        let query = format!("{{app=`web`}} |~ `{}`", all.join("|"));
        let request = HTTP.post(format!("{}{LINES}", cluster.url(1))).form(&[("query", query)]);
        Team { name: &format!("t{tenant}"), ..shop(&cluster) }.send(request)
    };
    assert_eq!(delete(0, 1).0, 204);
    let before = cluster.nodes[0].peak_kib();
    std::thread::scope(|scope| {
        for tenant in 1..=30 {
            scope.spawn(move || assert_eq!(delete(tenant, 2000), (204, String::new())));
        }
    });
    // This makes the first node fetch them.
    shop(&cluster).get("/api/v1/deletions", &[]);
    let growth = (cluster.nodes[0].peak_kib() - before) >> 10;
    assert!(growth < 120, "{growth} MiB");
    let (status, cause) = (0..9).map(|_| delete(1, 2000)).find(|reply| reply.0 != 204).unwrap();
    assert!(status == 422 && cause.contains("may compile to"), "{status} {cause}");
}

#[test]
fn metadata_is_stored_again_after_its_tenant_was_deleted_or_its_file_given_up() {
    let cluster = Cluster::start(1, &[("TREERING_FLUSH_INTERVAL", "2s")]);
    let shop = shop(&cluster);
    let is_described = || shop.get("/api/v1/metadata", &[])["data"] != json!({});
    let describe = || {
        let body = field(3, [vec![8, 2], field(2, "load"), field(4, "Help")].concat());
        // The deletion of a tenant takes the second in which it was asked for.
        eventually("a write", || {
            (post_protobuf(&shop, "/api/v1/write", &body) == 204).then_some(())
        });
        assert!(is_described());
    };
    describe();
    await_flushed(shop.url);
    let folder = cluster.dir.path().join(SEGMENTS);
    let files = std::fs::read_dir(folder).unwrap().map(Result::unwrap);
    let file = files.max_by_key(|entry| entry.metadata().unwrap().len()).unwrap();
    let object = format!("db/0-0/segments/{}", file.path().file_stem().unwrap().display());
    std::fs::remove_file(file.path()).unwrap();
    treering(&["accept-loss", &object, "--url", shop.url]);
    assert!(!is_described());
    describe();
    assert_eq!(shop.post("/compactor/delete_tenant", &[]).0, 204);
    assert!(!is_described());
    describe();
}

#[test]
fn a_tail_sends_late_lines_of_the_seconds_that_a_deletion_has_emptied() {
    let cluster = Cluster::start(1, &[]);
    let team = Team { name: "anonymous", ..shop(&cluster) };
    let push = |pod: &str, ages: &[i64]| {
        let values = Value::from_iter(
            ages.iter().map(|age| json!([nanos(team.now - 1000 * age), format!("of {pod}")])),
        );
        let streams = json!([{"stream": {"app": "a", "pod": pod}, "values": values}]);
        assert_eq!(team.send(loki_push(team.url, streams)).0, 204);
    };
    push("first", &[1, 2, 3]);
    let address = team.url.replace("http", "ws") + "/loki/api/v1/tail?query=%7Bapp%3D%22a%22%7D";
    let (mut socket, _) = tungstenite::connect(address).unwrap();
    assert_eq!(team.post(LINES, &[("query", "{pod=`first`}")]).0, 204);
    push("second", &[1, 2, 3]);
    push("last", &[0]);
    let mut sent = String::new();
    while !sent.contains("of last") {
        sent += socket.read().unwrap().to_text().unwrap();
    }
    assert_eq!(["of first", "of second"].map(|text| sent.matches(text).count()), [3, 3]);
}

#[test]
fn and_names_those_that_are_too_old_to_send() {
    let cluster = Cluster::start(1, &[]);
    let team = Team { name: "anonymous", ..shop(&cluster) };
    let old = (team.now / 1000 - 3000) * 1000;
    let push = |pod: &str, times: &[i64]| {
        let values = Value::from_iter(times.iter().map(|&time| json!([nanos(time), pod])));
        let streams = json!([{"stream": {"app": "a", "pod": pod}, "values": values}]);
        assert_eq!(team.send(loki_push(team.url, streams)).0, 204);
    };
    let seconds = Vec::from_iter((0..40).map(|minute| old + 60_000 * minute));
    push("first", &Vec::from_iter(seconds.iter().flat_map(|&second| [second + 1, second + 2])));
    push("recent", &[team.now - 1000]);
    let path = "/loki/api/v1/tail?limit=1&query=%7Bapp%3D%22a%22%7D";
    let (mut socket, _) = tungstenite::connect(team.url.replace("http", "ws") + path).unwrap();
    if let tungstenite::stream::MaybeTlsStream::Plain(link) = socket.get_ref() {
        link.set_read_timeout(Some(std::time::Duration::from_secs(1))).unwrap();
    }
    assert_eq!(
        team.post(LINES, &[("query", "{pod=`first`}"), ("start", &(old / 1000).to_string())]).0,
        204
    );
    push("late", &seconds);
    let mut told = String::new();
    eventually("word of each late line", || {
        told.extend(socket.read().ok().map(|frame| frame.to_string()));
        seconds.iter().all(|&second| told.contains(&nanos(second))).then_some(())
    });
}

#[test]
fn a_blocked_selector_is_refused_in_a_remote_read_too() {
    let cluster = Cluster::start(1, &[]);
    let shop = shop(&cluster);
    let limits = r#"limits: {blocked_queries: [{pattern: 'load{ app="a" }'}, {pattern: '^heavy', regex: true}]}"#;
    assert_eq!(load_limits(&shop, limits).0, 204);
    let read = |(name, app): (&str, &str)| {
        let matcher =
            |(name, value): (&str, &str)| field(3, [field(2, name), field(3, value)].concat());
        let query = [("app", app), ("__name__", name)].map(matcher).concat();
        post_protobuf(&shop, "/api/v1/read", &field(1, query))
    };
    assert_eq!([("load", "a"), ("heavy", "b"), ("load", "b")].map(read), [400, 400, 200]);
}

#[test]
fn a_gateway_that_cannot_confirm_its_rules_acknowledges_no_drop() {
    let cluster = Cluster::start(1, &[]);
    let shop = shop(&cluster);
    let rules = "limits:
  drop_lines: ['{app=`a`}']
  metric_relabel_configs: [{source_labels: [app], regex: a, action: drop}]";
    assert_eq!(load_limits(&shop, rules).0, 204);
    let requests = || {
        [
            remote_write(
                shop.url,
                vec![series(&[("__name__", "load"), ("app", "a")], &[(shop.now, 1.0)])],
            ),
            loki_push(
                shop.url,
                json!([{"stream": {"app": "a"}, "values": [[nanos(shop.now), "x"]]}]),
            ),
        ]
    };
    assert_eq!(requests().map(|request| shop.send(request).0), [204; 2]);
    fail_reads_of_the_map(&cluster, true);
    assert_eq!(requests().map(|request| request.send().unwrap().status()), [503; 2]);
}

/// Whether a file of any database has a text.
fn is_in_segments(cluster: &Cluster, text: &str) -> bool {
    let within = |folder: PathBuf| std::fs::read_dir(folder).into_iter().flatten().flatten();
    let databases = within(cluster.dir.path().join("store/treering/dev/db"));
    let files = databases.flat_map(|database| within(database.path().join("segments")));
    let mut contents = files.filter_map(|file| std::fs::read(file.path()).ok());
    contents.any(|bytes| String::from_utf8_lossy(&bytes).contains(text))
}

#[test]
fn the_labels_of_a_deleted_series_leave_the_bucket_and_the_later_epoch_that_was_given_them() {
    // These only shorten the waits for the cutover, its files and `processed`.
    let hurried = [
        ("TREERING_QUERY_TIMEOUT", "5s"),
        ("TREERING_MAX_FUTURE", "2s"),
        ("TREERING_FLUSH_INTERVAL", "2s"),
    ];
    let cluster = Cluster::start(1, &hurried);
    let shop = shop(&cluster);
    let secret = "qZ7xK2vW9pLm";
    let load = series(&[("__name__", "load"), ("user", secret)], &[(shop.now, 1.0)]);
    assert_eq!(shop.send(remote_write(shop.url, vec![load])).0, 204);
    cut_over(shop.url, "2");
    await_flushed(shop.url);
    assert!(is_in_segments(&cluster, secret));
    let end = (shop.now / 1000 + 1).to_string();
    let deletion = [("match[]", "load"), ("end", &end)];
    assert_eq!(shop.post("/api/v1/admin/tsdb/delete_series", &deletion).0, 204);
    eventually("the purge", || {
        (shop.get("/api/v1/deletions", &[])[0]["status"] == "processed").then_some(())
    });
    assert!(!is_in_segments(&cluster, secret), "the bucket still has the labels");
}

fn fail_reads_of_the_map(cluster: &Cluster, fails: bool) {
    let rule = json!({"fault": "slow_down", "operations": ["get"], "key_contains": "dev/map"});
    let faults = HTTP.put(format!("{}/_faults", cluster.nodes[0].env["AWS_ENDPOINT"]));
    let rules = Vec::from_iter(fails.then_some(rule));
    faults.json(&json!({"rules": rules})).send().unwrap().error_for_status().unwrap();
}

#[test]
fn samples_that_are_resent_across_a_change_of_rules_count_once() {
    let cluster = Cluster::start(1, &[]);
    let shop = shop(&cluster);
    let dropping = "metric_relabel_configs: [{source_labels: [app], regex: a, action: drop}]";
    assert_eq!(load_limits(&shop, &format!("limits: {{{dropping}}}")).0, 204);
    let request = |name| {
        let of =
            |app| series(&[("__name__", name), ("app", app), ("zone", "z")], &[(shop.now, 1.0)]);
        remote_write(shop.url, vec![of("a"), of("b")])
    };
    assert_eq!(shop.send(request("first")).0, 204);
    fail_reads_of_the_map(&cluster, true);
    assert_eq!(request("load").header("X-Scope-OrgID", shop.name).send().unwrap().status(), 503);
    fail_reads_of_the_map(&cluster, false);
    assert_eq!(load_limits(&shop, &format!("limits: {{{dropping}, drop_labels: [zone]}}")).0, 204);
    assert_eq!(shop.send(request("load")).0, 204);
    let sum = shop.get("/api/v1/query", &[("query", "sum(load)")]);
    assert_eq!(sum["data"]["result"][0]["value"][1], "1");
}

#[test]
fn a_drop_rule_may_filter_the_lines_of_all_streams() {
    let cluster = Cluster::start(1, &[]);
    let load = |rules: &[&str]| {
        load_limits(&shop(&cluster), &json!({"limits": {"drop_lines": rules}}).to_string()).0
    };
    assert_eq!(
        load(&["{app=~`.*`} |= `GET`", "{env!=`prod`}", "{} | level=`debug`", "{} != `error`"]),
        204
    );
    assert_eq!(load(&["{app=~`.*`} |= ``"]), 400);
}

#[test]
fn a_tail_that_has_sent_more_than_its_memory_outlasts_deletions() {
    let cluster = Cluster::start(1, &[]);
    let team = Team { name: "anonymous", ..shop(&cluster) };
    let limits = "limits: {max_estimated_memory_consumption_per_query: 24000000}";
    assert_eq!(load_limits(&team, limits).0, 204);
    let address = team.url.replace("http", "ws") + "/loki/api/v1/tail?query=%7Bapp%3D%22b%22%7D";
    let (mut socket, _) = tungstenite::connect(address).unwrap();
    let mut pass_on = |round: i64| {
        let line = |at| {
            json!([
                nanos(team.now - 1000 * round - at),
                format!("round {round} {}", "x".repeat(4000))
            ])
        };
        let streams =
            json!([{"stream": {"app": "b"}, "values": Value::from_iter((0..1000).map(line))}]);
        assert_eq!(team.send(loki_push(team.url, streams)).0, 204);
        let mut sent = 0;
        while sent < 1000 {
            let frame = socket.read().unwrap();
            assert!(!frame.is_close(), "{frame}");
            let text = frame.to_text().unwrap();
            let of_round = text.matches(&format!("round {round} ")).count();
            assert_eq!(text.matches("round ").count(), of_round);
            sent += of_round;
        }
    };
    (0..8).for_each(&mut pass_on);
    assert_eq!(team.post("/api/v1/admin/tsdb/delete_series", &[("match[]", "other")]).0, 204);
    pass_on(8);
    assert_eq!(team.post(LINES, &[("query", "{app=`other`}")]).0, 204);
    pass_on(9);
}
