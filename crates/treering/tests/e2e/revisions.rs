//! Late records revise recorded samples beside the deletions that a node stores.

use serde_json::json;

use crate::{
    deletion_requests::shop,
    harness::{Cluster, HTTP, eventually},
    senders::{loki_push, remote_write, series},
};

/// Deletes the user of a metric or stream `gone`, while a rule's input gets late records.
fn assert_is_revised(expr: &str, gone: &str, deleted: &str) {
    let cluster = Cluster::start(1, &[]);
    let team = shop(&cluster);
    let is_logql = gone == "lines";
    let send = |name: &str, app: &str, user: &str| {
        let millis = team.now - 1000;
        let samples = series(&[("__name__", name), ("app", app), ("user", user)], &[(millis, 1.0)]);
        let lines = json!({"stream": {"app": app, "user": user}, "values": [[format!("{millis}000001"), app]]});
        let request = match is_logql {
            true => loki_push(team.url, json!([lines])),
            false => remote_write(team.url, vec![samples]),
        };
        assert_eq!(team.send(request).0, 204);
    };
    let [rules, deletions, parameter] = match is_logql {
        true => ["/loki/api/v1/rules", "/loki/api/v1/delete", "query"],
        false => ["/config/v1/rules", "/api/v1/admin/tsdb/delete_series", "match[]"],
    };
    let holds = |query: &str| {
        shop(&cluster).get("/api/v1/query", &[("query", query)])["data"]["result"].get(0).map(drop)
    };
    send(gone, "other", "gone");
    send("raw", "read", "punctual");
    let group =
        json!({"name": "g", "interval": "1s", "rules": [{"record": "total", "expr": expr}]});
    let load = HTTP.post(format!("{}{rules}/n", team.url)).body(group.to_string());
    assert_eq!(team.send(load).0, 202);
    eventually("recorded samples", || holds("count_over_time(total[1h]) > 2"));
    // Each is late, so no time is ever found to be right as it stands.
    let count = std::thread::scope(|scope| {
        let deletion = scope.spawn(|| {
            let parameters = [(parameter, deleted), ("start", "1000000000")];
            assert_eq!(team.post(deletions, &parameters).0, 204);
            let done = format!("timestamp(total) > {}", shop(&cluster).now / 1000 + 3);
            eventually("a later evaluation", || holds(&done));
        });
        let users = (0..).take_while(|_| !deletion.is_finished());
        users.inspect(|user: &u32| send("raw", "read", &user.to_string())).count() + 1
    });
    eventually("the revisions", || holds(&format!("min_over_time(total[1h]) == {count}")));
}

#[test]
fn a_deletion_that_finds_only_other_metrics_keeps_back_no_revision() {
    assert_is_revised("sum(raw)", "logins", "{user='gone'}");
}

#[test]
fn nor_does_one_that_finds_only_other_series_of_the_metric() {
    assert_is_revised("sum(raw{app='read'})", "raw", "raw{user='gone'}");
}

#[test]
fn nor_does_one_that_finds_only_other_streams() {
    assert_is_revised("sum(count_over_time({app=~`read|too`}[5m]))", "lines", "{user=`gone`}");
}

#[test]
fn a_deletion_of_lines_that_a_rules_filter_excludes_keeps_back_no_revision() {
    let expr = "sum(count_over_time({user=~`.+`} |= `read` [5m]))";
    assert_is_revised(expr, "lines", "{app=~`.+`} |= `other`");
}

#[test]
fn a_deletions_reply_names_the_rules_that_read_its_lines() {
    let cluster = Cluster::start(1, &[]);
    let team = shop(&cluster);
    let values = [[format!("{}000001", team.now), "level=warn card=4111 took=3".into()]];
    let lines = json!([{"stream": {"app": "cart"}, "values": values}]);
    assert_eq!(team.send(loki_push(team.url, lines)).0, 204);
    let rules = [
        ("errors", "count_over_time({app=`cart`} | logfmt | level=`error` [5m])"),
        ("warnings", "count_over_time({app=`cart`} | logfmt | level=`warn` [5m])"),
        ("took", "sum_over_time({app=~`c.+`} | logfmt | unwrap took [5m])"),
    ];
    let rules = rules.map(|(name, expr)| json!({"record": name, "expr": expr}));
    let group = json!({"name": "größe", "rules": rules}).to_string();
    assert_eq!(
        team.send(HTTP.post(format!("{}/loki/api/v1/rules/n", team.url)).body(group)).0,
        202
    );
    let frozen_by = |query: &str| {
        let request = HTTP.post(format!("{}/loki/api/v1/delete", team.url));
        let request = request.header("X-Scope-OrgID", team.name).form(&[("query", query)]);
        let reply = request.send().unwrap();
        assert_eq!(reply.status(), 204);
        reply
            .headers()
            .get("x-treering-frozen-rules")
            .map(|names| names.to_str().unwrap().to_owned())
    };
    assert_eq!(frozen_by("{app=`cart`} |= `5500`"), None);
    let expected = r#""n/gr\u{f6}\u{df}e/took", "n/gr\u{f6}\u{df}e/warnings""#;
    assert_eq!(frozen_by("{app=`cart`} |= `4111`").unwrap(), expected);
}
