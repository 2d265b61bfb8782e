//! Rules on nodes that share one store, in simulated time.

mod alertmanager;
mod alerts;
mod backfill;
mod cluster;
mod edits;
mod erasures;
mod files;
mod former;
mod health;
mod holes;
mod late_senders;
mod losses;
mod model;
mod order;
mod outages;
mod removals;
mod revisions;
mod rewinds;
mod rows;
mod series;
mod stand_ins;
mod teams;
mod totals;
mod worlds;

use cluster::{Cluster, START_MS};
use serde_json::{Value, json};

const COUNTING: &str = "
name: counting
interval: 10s
rules:
- {record: clock, expr: 'time()'}
- {record: twice, expr: 'clock * 2', labels: {copy: 2}}
- {alert: Always, expr: 'twice > 0', for: 2m}
";

const NONE: [String; 0] = [];

fn group(name: &str, interval: &str, rules: Value) -> Value {
    json!({"name": name, "interval": interval, "rules": rules})
}

fn record(name: &str, expr: &str) -> Value {
    json!({"record": name, "expr": expr})
}

fn file(groups: impl IntoIterator<Item = Value>) -> String {
    json!({"groups": Vec::from_iter(groups)}).to_string()
}

/// Runs a test for each of 8 seeds. `TREERING_SEEDS=500` runs more, and `TREERING_SEEDS=7..8` one.
fn run_seeds<F: Future<Output = ()>>(test: impl Fn(u64) -> F + Sync) {
    let seeds = std::env::var("TREERING_SEEDS").unwrap_or("8".into());
    let (first, end) = seeds.split_once("..").unwrap_or(("0", &seeds));
    let fails = |&seed: &u64| {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_all().start_paused(true).build().unwrap();
        std::thread::scope(|scope| scope.spawn(|| runtime.block_on(test(seed))).join().is_err())
    };
    let failed = Vec::from_iter((first.parse().unwrap()..end.parse().unwrap()).filter(fails));
    assert!(failed.is_empty(), "seeds {failed:?} failed");
}

/// Holds in these seconds after the start.
fn between(from: i64, to: i64) -> String {
    format!("vector(time() - {}) > {from} < {to}", START_MS / 1000)
}

fn steps(samples: &[(i64, f64)]) -> Vec<i64> {
    let mut steps: Vec<_> = samples.windows(2).map(|pair| pair[1].0 - pair[0].0).collect();
    steps.dedup();
    steps
}

#[tokio::test(start_paused = true)]
async fn a_group_moves_with_no_sample_lost_or_doubled_and_its_alert_still_pending() {
    let mut cluster = Cluster::start(3).await;
    cluster.store("ns", COUNTING).await;
    cluster.wait(45).await;
    let pending = cluster.alerts().await;
    assert_eq!(pending[0]["state"], "pending");
    for _ in 0..2 {
        let evaluator = cluster.groups().await[0]["evaluator"].take();
        cluster.kill(evaluator.as_str().unwrap(), 25).await;
        cluster.wait(15).await;
        assert_ne!(cluster.groups().await[0]["evaluator"], evaluator);
        assert_eq!(cluster.alerts().await[0]["activeAt"], pending[0]["activeAt"]);
    }
    cluster.wait(30).await;
    let clock = cluster.samples("clock").await;
    let twice = cluster.samples("twice").await;
    assert!(clock.len() >= 15 && steps(&clock) == [10_000], "{clock:?}");
    assert!(twice.iter().all(|&(millis, value)| value == millis as f64 / 500.0), "{twice:?}");
    assert_eq!(twice.len(), clock.len());
    let firing = cluster.samples(r#"ALERTS{alertstate="firing", copy="2"}"#).await;
    assert_eq!(firing[0].0 - clock[0].0, 120_000);
}

#[tokio::test(start_paused = true)]
async fn two_evaluators_of_one_group_double_nothing() {
    let cluster = Cluster::start_with(&["same", "same"]).await;
    cluster.store("ns", COUNTING).await;
    cluster.wait(200).await;
    for series in ["clock", "twice", "ALERTS_FOR_STATE"] {
        assert_eq!(steps(&cluster.samples(series).await), [10_000], "{series}");
    }
    assert_eq!(cluster.groups().await[0]["rules"][1]["health"], "ok");
}

#[tokio::test(start_paused = true)]
async fn outages_of_reads_and_of_writes_leave_no_hole() {
    let cluster = Cluster::start(1).await;
    cluster.store("ns", "{name: g, interval: 10s, rules: [{record: clock, expr: time()}]}").await;
    for fails in [&cluster.faults.reads, &cluster.faults.writes] {
        cluster.wait(30).await;
        fails.store(true, std::sync::atomic::Ordering::Relaxed);
        cluster.wait(180).await;
        fails.store(false, std::sync::atomic::Ordering::Relaxed);
    }
    cluster.wait(30).await;
    let clock = cluster.samples("clock").await;
    assert!(clock.len() >= 44 && steps(&clock) == [10_000], "{clock:?}");
}

#[tokio::test(start_paused = true)]
async fn an_alert_waits_fires_keeps_firing_and_ends() {
    let cluster = Cluster::start(1).await;
    let rules = json!([
        {"alert": "Long", "expr": between(20, 120), "for": "30s", "keep_firing_for": "40s"},
        {"alert": "Brief", "expr": between(20, 40), "for": "30s"},
        {"record": "window", "expr": between(20, 40)},
    ]);
    cluster.store("ns", &json!({"name": "g", "interval": "10s", "rules": rules}).to_string()).await;
    cluster.wait(200).await;
    let count = async |selector| cluster.samples(selector).await.len();
    assert_eq!(count(r#"ALERTS{alertname="Long", alertstate="pending"}"#).await, 3);
    assert_eq!(count(r#"ALERTS{alertname="Long", alertstate="firing"}"#).await, 7 + 4);
    assert_eq!(count(r#"ALERTS{alertname="Brief"}"#).await, 2);
    // Each series has a stale marker, or it would show for five minutes more.
    assert_eq!(cluster.now(r#"{__name__=~"ALERTS.*|window"}"#).await, 0);
    assert_eq!(cluster.alerts().await, json!([]));
}

#[tokio::test(start_paused = true)]
async fn a_series_that_ends_during_a_move_is_marked_stale() {
    let mut cluster = Cluster::start(2).await;
    let rules = json!([{"record": "window", "expr": between(0, 40)}]);
    cluster.store("ns", &json!({"name": "g", "interval": "10s", "rules": rules}).to_string()).await;
    cluster.wait(40).await;
    let evaluator = cluster.groups().await[0]["evaluator"].take();
    cluster.kill(evaluator.as_str().unwrap(), 10).await;
    assert_eq!(cluster.now("window").await, 1);
    cluster.wait(10).await;
    assert_eq!(cluster.now("window").await, 0);
}

#[tokio::test(start_paused = true)]
async fn an_edit_keeps_state_and_a_deletion_ends_it() {
    let cluster = Cluster::start(2).await;
    cluster.store("ns", COUNTING).await;
    cluster.wait(40).await;
    let before = cluster.alerts().await;
    let edited = COUNTING.replace("twice > 0", "clock > 1").replace("for: 2m", "for: 1m");
    cluster.store("ns", &edited.replace("clock > 1", "twice > 1")).await;
    cluster.wait(50).await;
    let after = cluster.alerts().await;
    assert_eq!(
        [&after[0]["activeAt"], &after[0]["state"]],
        [&before[0]["activeAt"], &json!("firing")]
    );

    assert_eq!(cluster.call("DELETE", "/config/v1/rules/ns/counting", "").await.0, 202);
    cluster.wait(20).await;
    assert_eq!(cluster.now(r#"{__name__=~".+"}"#).await, 0);
    cluster.store("ns", COUNTING).await;
    cluster.wait(30).await;
    assert_eq!(cluster.alerts().await[0]["state"], "pending");
}

#[tokio::test(start_paused = true)]
async fn thousands_of_alerts_outlive_their_evaluator() {
    let mut cluster = Cluster::start(2).await;
    cluster.write_pods(5000).await;
    let rule = "{alert: Down, expr: up == 0, for: 1h, annotations: {text: '{{ $labels }} ünd'}}";
    cluster.store("ns", &format!("{{name: g, interval: 30s, rules: [{rule}]}}")).await;
    cluster.wait(60).await;
    let before = cluster.alerts().await;
    assert_eq!(before.as_array().unwrap().len(), 5000);
    let evaluator = cluster.groups().await[0]["evaluator"].take();
    cluster.kill(evaluator.as_str().unwrap(), 5).await;
    cluster.wait(100).await;
    assert!(cluster.alerts().await == before);
}

#[tokio::test(start_paused = true)]
async fn templates_expand_as_in_prometheus() {
    let cluster = Cluster::start(1).await;
    cluster.write_pods(3).await;
    let cases: Vec<[String; 2]> = serde_norway::from_str(include_str!("templates.yaml")).unwrap();
    let annotations: serde_json::Map<_, _> =
        cases.iter().map(|[template, _]| (template.clone(), json!(template))).collect();
    let rule =
        json!({"alert": "A", "expr": r#"up{pod="1"} + 1234.5678"#, "annotations": annotations});
    cluster.store("ns", &json!({"name": "g", "interval": "1s", "rules": [rule]}).to_string()).await;
    cluster.wait(15).await;
    let alerts = cluster.alerts().await;
    for [template, expected] in cases {
        assert_eq!(alerts[0]["annotations"][&template], expected, "{template}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_failing_rule_says_why_and_leaves_the_others_alone() {
    let cluster = Cluster::start(1).await;
    cluster.write_pods(3).await;
    let rules = "[{record: a, expr: up, labels: {pod: one}}, {record: b, expr: sum(up)}]";
    cluster.store("ns", &format!("{{name: g, interval: 1s, rules: {rules}}}")).await;
    cluster.store("ns", "{name: h, interval: 1s, limit: 2, rules: [{alert: A, expr: up}]}").await;
    cluster.wait(15).await;
    let groups = cluster.groups().await;
    assert!(groups[0]["rules"][0]["lastError"].as_str().unwrap().contains("two series"));
    assert_eq!(groups[0]["rules"][1]["health"], "ok");
    assert_eq!(groups[1]["rules"][0]["lastError"], "exceeded limit of 2 with 3 alerts");
    let (_, page) = cluster.call("GET", "/api/v1/rules?group_limit=1&type=alert", "").await;
    assert!(page.contains(r#""name":"h""#) && !page.contains("groupNextToken"), "{page}");
}

#[tokio::test(start_paused = true)]
async fn the_ruler_api_stores_groups_and_files_and_names_what_is_wrong() {
    let cluster = Cluster::start(2).await;
    let get = async |path: &str| {
        cluster.call("GET", &format!("/prometheus/config/v1/rules{path}"), "").await
    };
    assert_eq!(get("").await, (200, "{}\n".into()));
    // At once, and through both nodes.
    let groups = (0..80).map(|n| format!("{{name: g{n}, rules: [{{record: r, expr: {n}}}]}}"));
    futures::future::join_all(groups.map(async |group| cluster.store("a%2Fb", &group).await)).await;
    assert_eq!(get("/a%2Fb").await.1.matches("- name: g").count(), 80);
    assert_eq!(get("/a%2Fb/g7").await.1, "name: g7\nrules:\n- record: r\n  expr: '7'\n");

    let file = "groups:\n- &first\n  name: g7\n  interval: 90s\n- <<: *first\n  name: new\n---\n\
                kind: PrometheusRule\nspec: {groups: [{name: third}]}";
    cluster.store("a%2Fb", file).await;
    let (_, all) = get("").await;
    assert!(all.starts_with("a/b:\n") && all.matches("- name").count() == 3, "{all}");
    assert_eq!(all.matches("interval: 90s").count(), 2);
    assert_eq!([get("/a%2Fb/g8").await.0, get("/other").await.0], [404, 404]);
    assert_eq!(cluster.call("GET", "/loki/api/v1/rules", "").await.1, "{}\n");

    for (body, cause) in [
        ("", "neither a group nor"),
        ("name: g\nrules:\n- alert: A\n  exp: up", "unknown field `exp`"),
        ("{name: g, interval: 5}", "not a duration"),
        ("{name: g, interval: 5ms}", "least interval"),
        ("groups: [{name: g}, {name: g}]", "twice"),
        ("{name: g, rules: [{expr: up}]}", "either `record` or `alert`"),
        ("{name: g, rules: [{record: r, expr: 'sum('}]}", "rule 1 (\\\"r\\\")"),
        ("{name: g, rules: [{record: r, expr: 'up[1m]'}]}", "range vector"),
        ("{name: g, rules: [{record: r, expr: up, for: 1m}]}", "no `for`"),
        ("{name: g, rules: [{alert: A, expr: up, labels: {a: '{{ nope }}'}}]}", "not defined"),
    ] {
        let (status, reply) = cluster.call("POST", "/config/v1/rules/ns", body).await;
        assert!(status == 400 && reply.contains(cause), "{body}: {reply}");
    }
    let lines = r#"{name: g, rules: [{record: r, expr: '{a="b"}'}]}"#;
    assert!(cluster.call("POST", "/loki/api/v1/rules/ns", lines).await.1.contains("gives lines"));
    assert_eq!(cluster.call("DELETE", "/config/v1/rules/a%2Fb", "").await.0, 202);
    assert_eq!(get("").await.1, "{}\n");
}

#[tokio::test(start_paused = true)]
async fn every_rule_of_kube_prometheus_loads_and_runs() {
    let Some(folder) = treering_core::testing::corpus("kubernetes-mixin") else { return };
    let cluster = Cluster::start(2).await;
    for file in std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap()) {
        if let Some(name) = file.file_name().to_str().unwrap().strip_suffix("Rule.yaml") {
            cluster.store(name, &std::fs::read_to_string(file.path()).unwrap()).await;
        }
    }
    // The longest interval is 3 minutes.
    cluster.wait(200).await;
    let groups = cluster.groups().await;
    let rules =
        groups.as_array().unwrap().iter().flat_map(|group| group["rules"].as_array().unwrap());
    assert!(rules.clone().count() > 200);
    rules.for_each(|rule| assert_eq!(rule["health"], "ok", "{rule}"));
    assert!(cluster.alerts().await.to_string().contains("Watchdog"));
}
