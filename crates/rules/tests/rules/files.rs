//! What the YAML of a rule file means, and how much it may hold.

use axum::body::Body;
use futures::{StreamExt, future::join_all, stream};
use serde_json::{Value, json};

use crate::cluster::Cluster;

#[tokio::test(start_paused = true)]
async fn values_stay_as_they_are_written_and_null_is_nothing() {
    let cluster = Cluster::start(1).await;
    let file = "
groups:
- name: shop
  interval: 1s
  labels:
  rules:
  - &first
    alert: First
    expr: vector(1)
    labels: &common {team: shop, owner: ada}
    annotations: ~
  - <<: *first
    alert: Second
    labels: {<<: *common, owner: null, version: 1.10, build: 12e3, mode: 0x1F, on: True}
- name: empty
  rules: null
---
---
groups:
";
    cluster.store("ns", file).await;
    cluster.wait(15).await;
    let alerts = cluster.alerts().await;
    let expected = json!({
        "alertname": "Second", "team": "shop",
        "version": "1.10", "build": "12e3", "mode": "0x1F", "on": "True",
    });
    assert_eq!(alerts[1]["labels"], expected);

    let read = async || cluster.call("GET", "/config/v1/rules/ns/shop", "").await.1;
    let shown = read().await;
    cluster.store("ns", &shown).await;
    assert_eq!(read().await, shown);
}

#[tokio::test(start_paused = true)]
async fn a_file_that_multiplies_is_refused_and_one_that_shares_is_not() {
    let cluster = Cluster::start(1).await;
    let file = |head: &str, text: &str, rule: &str| {
        let rules = format!("- {{alert: A, expr: up, {rule}}}\n").repeat(300);
        format!("name: g\n{head}\nrules:\n{rules}").replace("TEXT", text)
    };
    let long = "x".repeat(500_000);
    let mut faults = Vec::new();
    let anchor = "partial_response_strategy: &text TEXT";
    let alias = "annotations: {a: *text}";
    for (body, message) in [
        (file(anchor, &long, alias), "budget"),
        (file("", "", "for: soon"), "in `rules[0].for`"),
        (file("labels: {a: TEXT}", &long, ""), "128 MiB"),
        (format!("groups: [{{name: g, rules: {}", "[".repeat(4 << 20)), "line 1"),
        ((0..5000).map(|n| format!("%TAG !{n}! x\r")).collect::<String>() + "--- {}", "%TAG"),
    ] {
        let (status, reply) = cluster.call("POST", "/config/v1/rules/ns", &body).await;
        faults.extend((status != 400 || !reply.contains(message)).then_some((status, reply)));
    }
    assert_eq!(faults, []);
    cluster.store("ns", &file(anchor, "short", alias)).await;
}

#[tokio::test(start_paused = true)]
async fn a_template_of_many_large_patterns_fails_alone() {
    let cluster = Cluster::start(1).await;
    let many: String = (0..3000).map(|n| format!(r#"{{{{count `\pL{{30}}{n}` "a"}}}}"#)).collect();
    let annotations = json!({"many": many, "one": "{{count `a+` `aba`}}"});
    let rule = json!({"alert": "A", "expr": "vector(1)", "annotations": annotations});
    cluster.store("ns", &json!({"name": "g", "rules": [rule]}).to_string()).await;
    cluster.wait(90).await;
    let shown: Value = cluster.alerts().await[0]["annotations"].take();
    assert!(shown["many"].as_str().unwrap().contains("CPU time") && shown["one"] == "2", "{shown}");
}

#[tokio::test(start_paused = true)]
async fn yaml_is_read_as_prometheus_reads_it() {
    let cluster = Cluster::start(1).await;
    let head = "name: g\nrules:\n- alert: A\n  expr: up\n  annotations:";
    let mut faults = Vec::new();
    for (rest, expected) in [
        ("\n    a: \"x\"#comment\n", "x"),
        (" {a: x}#comment\n", "x"),
        ("\n    a: |#comment\n      x\n", "x\n"),
        ("\n    a: |\n      x", "x"),
        ("\n    a: |+\n      x", "x"),
        ("\n    a: >\n      x\n      y", "x y"),
        ("\n    a: |\r\n      x\r\n      y\r\n", "x\ny\n"),
        ("\n    a: 'x\ny'\n", "x y"),
        ("\n    a: !!str null\n", "null"),
        ("\n    a: !mine x\n", "x"),
        ("\n    a: x\n    <<: {a: y}\n", "x"),
        ("\n    <<: [{a: x}, {a: y}]\n", "x"),
        (" {b: &n y, c: &n x, a: *n}", "x"),
    ] {
        let (status, reply) =
            cluster.call("POST", "/config/v1/rules/ns", &format!("{head}{rest}")).await;
        let found = cluster.groups().await[0]["rules"][0]["annotations"]["a"].clone();
        faults.extend((status != 202 || found != expected).then_some((rest, reply, found)));
    }
    assert_eq!(faults, []);
    cluster
        .store("ns", "{name: g, rules: [{alert: Null, expr: up, labels: {a: -, b: !!int 5}}]}")
        .await;
    assert_eq!(cluster.groups().await[0]["rules"][0]["name"], "Null");
    cluster.store("ns", "mine: 1\nspec: {groups: [{name: g, limit: 0x10}]}").await;
    for (rest, cause) in [
        (" {a: x, a: y}", "`a` is there twice at line 5"),
        (" {<<: x}", "only maps"),
        (" &n {a: *n}", "unknown anchor"),
        (" {a: [x]}", "in `rules[0].annotations.a`"),
        (" {a: 'x}", "line 5"),
    ] {
        let (status, reply) =
            cluster.call("POST", "/config/v1/rules/ns", &format!("{head}{rest}")).await;
        assert!(status == 400 && reply.contains(cause), "{rest}: {reply}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_resource_whose_spec_is_null_has_no_groups() {
    let cluster = Cluster::start(1).await;
    let head = "kind: PrometheusRule\nspec:";
    cluster.store("ns", &format!("{head}\n---\n{head} {{groups: [{{name: g}}]}}")).await;
    assert_eq!(cluster.call("GET", "/config/v1/rules/ns/g", "").await.0, 200);
}

#[tokio::test(start_paused = true)]
async fn files_that_are_still_arriving_count_towards_those_that_wait() {
    let cluster = Cluster::start(1).await;
    let slow = || {
        let start = stream::iter([Ok::<_, std::io::Error>(vec![b' '; 16 << 20])]);
        cluster.send(
            "POST",
            "/config/v1/rules/ns",
            Body::from_stream(start.chain(stream::pending())),
        )
    };
    let others = async {
        cluster.wait(1).await;
        let large = format!("name: g{}", " ".repeat(1 << 20));
        assert_eq!(cluster.call("POST", "/config/v1/rules/ns", &large).await.0, 503);
        cluster.store("ns", "name: g").await;
    };
    let (replies, ()) = tokio::join!(join_all([(); 4].map(|()| slow())), others);
    assert!(replies.iter().all(|reply| reply.0 == 408), "{replies:?}");
}
