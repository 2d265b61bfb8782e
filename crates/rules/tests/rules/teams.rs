//! Groups that belong to teams: who may store them, and what they may give and take over.

use std::time::Duration;

use serde_json::{Value, json};
use treering_core::{Confinement, Labels, Selectors, Tenant};

use crate::{START_MS, cluster::Cluster, file, group};

/// A confined caller.
pub struct Team(Confinement);

impl Team {
    pub fn of(selectors: &[&str]) -> Self {
        let parsed = selectors.iter().map(|text| treering_promql::uncompiled_selector(text));
        let visible = Selectors::new(parsed).unwrap();
        Self(Confinement::from_iter([(Tenant::default(), visible)]))
    }

    pub async fn call(
        &self,
        cluster: &Cluster,
        method: &str,
        path: &str,
        body: &str,
    ) -> (u16, String) {
        cluster.send_as(&self.0, method, path, body.to_owned().into()).await
    }

    async fn store(&self, cluster: &Cluster, namespace: &str, body: &str) -> u16 {
        self.call(cluster, "POST", &format!("/config/v1/rules/{namespace}"), body).await.0
    }

    pub async fn list(&self, cluster: &Cluster, what: &str) -> Value {
        let (_, reply) = self.call(cluster, "GET", &format!("/api/v1/{what}"), "").await;
        serde_json::from_str::<Value>(&reply).unwrap()["data"].take()
    }
}

fn cart_and_bank() -> [Team; 2] {
    [r#"{team="cart"}"#, r#"{team="bank"}"#].map(|selector| Team::of(&[selector]))
}

#[tokio::test(start_paused = true)]
async fn of_a_file_and_another_teams_lone_group_that_come_at_once_only_what_exists_is_accepted() {
    let cluster = Cluster::start(2).await;
    cluster.delay_rules(Duration::from_millis(100));
    let [cart, bank] = cart_and_bank();
    let named = |name| group(name, "1m", json!([{"alert": "A", "expr": "up == 0"}]));
    let mut winners = Vec::new();
    for turn in 0..40 {
        let namespace = format!("n{turn}");
        let after = |millis| tokio::time::sleep(Duration::from_millis(millis));
        let (of_file, of_group) = tokio::join!(
            async {
                after(500).await;
                cart.store(&cluster, &namespace, &file(["slo", "more"].map(named))).await
            },
            async {
                after(turn * 40).await;
                bank.store(&cluster, &namespace, &named("slo").to_string()).await
            },
        );
        let has = async |team: &Team, name| {
            team.call(&cluster, "GET", &format!("/config/v1/rules/{namespace}/{name}"), "").await.0
        };
        let found = [has(&cart, "slo").await, has(&cart, "more").await, has(&bank, "slo").await];
        match (of_file, of_group) {
            (202, 403) => assert_eq!(found, [200, 200, 404], "turn {turn}"),
            (403, 202) => assert_eq!(found, [404, 404, 200], "turn {turn}"),
            both => panic!("turn {turn} got {both:?}, and finds {found:?}"),
        }
        winners.push(of_file);
    }
    assert!(winners.contains(&202) && winners.contains(&403));
}

#[tokio::test(start_paused = true)]
async fn a_teams_lone_groups_of_one_namespace_are_all_stored_at_once() {
    let cluster = Cluster::start(2).await;
    cluster.delay_rules(Duration::from_millis(100));
    let [cart, _] = cart_and_bank();
    let store = async |number| cart.store(&cluster, "ns", &format!("name: g{number}")).await;
    assert_eq!(futures::future::join_all((0..20).map(store)).await, [202; 20]);
    assert_eq!(cart.call(&cluster, "DELETE", "/config/v1/rules/ns/g7", "").await.0, 202);
    let (_, all) = cart.call(&cluster, "GET", "/config/v1/rules/ns", "").await;
    assert_eq!(all.matches("name: g").count(), 19, "{all}");
}

#[tokio::test(start_paused = true)]
async fn a_teams_alert_goes_on_from_a_namesake_only_if_the_team_may_see_that() {
    let cluster = Cluster::start(1).await;
    let ann = Team::of(&[r#"{team=~"cart|web"}"#]);
    let alert =
        |name, expr| json!({"alert": name, "expr": expr, "annotations": {"of": "platform"}});
    let of_cart = "label_replace(vector(1), 'team', 'cart', '', '')";
    let rules = json!([alert("Hidden", "vector(1)"), alert("Visible", of_cart)]);
    cluster.store("platform", &group("g", "2s", rules).to_string()).await;
    cluster.wait(30).await;
    let before = cluster.alerts().await;
    let rules =
        json!([{"alert": "Hidden", "expr": "vector(2)"}, {"alert": "Visible", "expr": of_cart}]);
    assert_eq!(ann.store(&cluster, "ann", &group("g", "2s", rules).to_string()).await, 202);
    cluster.wait(10).await;
    let after = ann.list(&cluster, "alerts").await["alerts"].take();
    assert_ne!(after[0]["activeAt"], before[0]["activeAt"]);
    assert_eq!(after[1]["activeAt"], before[1]["activeAt"]);
    assert!(!after.to_string().contains("platform"), "{after}");
}

#[tokio::test(start_paused = true)]
async fn a_teams_rule_fails_if_a_query_would_show_what_it_gives_as_anothers() {
    let cluster = Cluster::start(1).await;
    let cart = Team::of(&[r#"{cluster="a", namespace="cart"}"#, r#"{cluster="a", job="node"}"#]);
    let pair = [("__name__", "up"), ("cluster", "a"), ("namespace", "cart"), ("__replica__", "0")];
    cluster.write(&pair, &[(START_MS, 1.0)]).await;
    let alert = |labels| json!({"alert": "A", "expr": "vector(1)", "labels": labels});
    let record = |labels| json!({"record": "r", "expr": "vector(1)", "labels": labels});
    let cases = [
        ("err", alert(json!({"namespace": "bank"}))),
        ("err", alert(json!({"namespace": "cart", "__replica_labels__": "namespace"}))),
        (
            "err",
            record(json!({"namespace": "cart", "__replica_labels__": "__replica__,namespace"})),
        ),
        ("ok", alert(json!({}))),
        ("ok", alert(json!({"namespace": "cart", "job": "api"}))),
        ("ok", alert(json!({"namespace": "monitoring", "job": "node"}))),
        ("ok", json!({"record": "of_pair", "expr": "up{__replica__=~'.+'}"})),
    ];
    let rules = Value::from_iter(cases.iter().map(|case| case.1.clone()));
    assert_eq!(cart.store(&cluster, "cart", &group("g", "2s", rules).to_string()).await, 202);
    cluster.wait(15).await;
    let shown = cart.list(&cluster, "rules").await["groups"][0]["rules"].take();
    let health = Vec::from_iter(shown.as_array().unwrap().iter().map(|rule| &rule["health"]));
    assert_eq!(health, cases.map(|case| case.0), "{shown}");
}

fn costly_selectors(count: usize) -> Value {
    (0..count).map(|number| format!(r#"{{team="cart", x=~"\\pL{{20}}{number}"}}"#)).collect()
}

#[tokio::test(start_paused = true)]
async fn a_group_whose_selectors_are_past_a_limit_is_refused() {
    let cluster = Cluster::start(1).await;
    let many = Value::from_iter((0..200_000).map(|number| format!("{{a!='{number}'}}")));
    for (selectors, cause) in [
        (costly_selectors(64), "bytes of compiled patterns"),
        (costly_selectors(2500), "256 selectors"),
        (many, "bytes of selectors"),
    ] {
        let body = json!({"name": "g", "selectors": selectors}).to_string();
        let (status, reply) = cluster.call("POST", "/config/v1/rules/ns", &body).await;
        assert!(status == 400 && reply.contains(cause), "{status}: {reply}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stored_group_whose_selectors_are_past_a_limit_fails_until_its_team_mends_it() {
    let mut cluster = Cluster::start(1).await;
    let [cart, bank] = cart_and_bank();
    let rules = json!([{"alert": "A", "expr": "vector(1)"}, {"record": "r", "expr": "vector(1)"}]);
    let body = group("g", "2s", rules).to_string();
    assert_eq!(cart.store(&cluster, "ns", &body).await, 202);
    cluster.rewrite_rules(|stored| stored["group"]["selectors"] = costly_selectors(64)).await;
    cluster.restart("a", 0).await;
    cluster.wait(15).await;
    let failing = cart.list(&cluster, "rules").await.to_string();
    assert_eq!(failing.matches("bytes of compiled patterns").count(), 2, "{failing}");
    assert_eq!(
        [bank.store(&cluster, "ns", &body).await, cart.store(&cluster, "ns", &body).await],
        [403, 202]
    );
    cluster.wait(15).await;
    assert_eq!(cluster.now(r#"{__name__=~"r|ALERTS"}"#).await, 2);
}

#[tokio::test(start_paused = true)]
async fn a_file_of_slow_patterns_keeps_no_other_waiting() {
    let cluster = Cluster::start(1).await;
    let slow = |number| crate::record("r", &format!(r#"up{{x=~"\\pL{{20}}{number}"}}"#));
    let mut rules = Vec::from_iter((0..200).map(slow));
    rules.push(crate::record("last", "sum("));
    let large = group("g", "1m", rules.into()).to_string();
    tokio::select! {
        biased;
        reply = cluster.call("POST", "/config/v1/rules/large", &large) => panic!("{reply:?} came first"),
        () = cluster.store("small", "name: g") => {}
    }
}

#[tokio::test(start_paused = true)]
async fn an_alert_does_not_wait_for_another_teams_rule_of_the_metric_that_it_reads() {
    for selectors in
        [[r#"{team="cart"}"#, r#"{team="bank"}"#], [r#"{team=~"c.+"}"#, r#"{team=~"ba.*"}"#]]
    {
        let cluster = Cluster::start(1).await;
        let [cart, bank] = selectors.map(|selector| Team::of(&[selector]));
        *cluster.faults.slow_reader.lock() = Some(Labels::from_pairs([("team", "bank")]));
        let slow = group("g", "2s", json!([crate::record("errors", "sum by (team) (raw)")]));
        let alert = group("g", "2s", json!([{"alert": "A", "expr": "errors > 0"}]));
        assert_eq!(bank.store(&cluster, "bank", &slow.to_string()).await, 202);
        assert_eq!(cart.store(&cluster, "cart", &alert.to_string()).await, 202);
        cluster.wait(10).await;
        cluster
            .write(&[("__name__", "errors"), ("team", "cart")], &[(cluster.now_ms(), 1.0)])
            .await;
        cluster.wait(5).await;
        assert_eq!(cart.list(&cluster, "alerts").await["alerts"][0]["state"], "firing");
    }
}

#[tokio::test(start_paused = true)]
async fn a_group_with_the_name_of_another_teams_deleted_one_shows_none_of_its_errors() {
    let cluster = Cluster::start(1).await;
    let [cart, bank] = cart_and_bank();
    for pod in ["a", "b"] {
        let labels = [("__name__", "up"), ("team", "bank"), ("user", "secret"), ("pod", pod)];
        cluster.write(&labels, &[(START_MS, 1.0)]).await;
    }
    let rules = json!([{"record": "r", "expr": "up", "labels": {"pod": "one"}}]);
    let body = group("g", "2s", rules).to_string();
    assert_eq!(bank.store(&cluster, "ns", &body).await, 202);
    cluster.wait(10).await;
    assert!(bank.list(&cluster, "rules").await.to_string().contains("secret"));
    assert_eq!(bank.call(&cluster, "DELETE", "/config/v1/rules/ns", "").await.0, 202);
    assert_eq!(cart.store(&cluster, "ns", &body).await, 202);
    for _ in 0..10 {
        let shown = cart.list(&cluster, "rules").await.to_string();
        assert!(!shown.contains("secret"), "{shown}");
        cluster.wait(1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_patterns_of_a_rules_expression_count_as_its_memory() {
    let cluster = Cluster::start(1).await;
    cluster.faults.little_memory.store(true, std::sync::atomic::Ordering::Relaxed);
    let patterns = Vec::from_iter((0..16).map(|number| format!("x=~`\\pL{{20}}{number}`")));
    let patterns = patterns.join(",");
    let of_lines = format!("count_over_time({{job=`a`}} | {patterns} [1m])");
    for (api, expr) in [("/config/v1", format!("up{{{patterns}}}")), ("/loki/api/v1", of_lines)] {
        let body = group("g", "10s", json!([{"alert": "A", "expr": expr}])).to_string();
        assert_eq!(cluster.call("POST", &format!("{api}/rules/ns"), &body).await.0, 202);
    }
    cluster.wait(15).await;
    for language in ["promql", "logql"] {
        let (_, listed) =
            cluster.call("GET", &format!("/api/v1/rules?language={language}"), "").await;
        assert!(listed.contains("--query-memory"), "its patterns are not charged: {listed}");
    }
}
