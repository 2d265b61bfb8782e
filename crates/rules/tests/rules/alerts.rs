//! What Alertmanager hears: an alert that holds never ends, and one that has ended is resolved.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use serde_json::{Value, json};
use treering_core::Tenant;

use crate::{
    NONE, between,
    cluster::{Cluster, START_MS},
    file, group,
};

#[tokio::test(start_paused = true)]
async fn a_renamed_or_moved_group_ends_only_what_has_ended() {
    let cluster = Cluster::start(2).await;
    let groups = |prefix: &str, count| {
        file((0..count).map(|number: usize| {
            let labels = json!({"service": number.to_string()});
            let rules = json!([
                {"record": "service:up", "expr": "vector(1)", "labels": labels},
                {"alert": "On", "expr": "vector(1)", "for": "1m", "labels": labels},
            ]);
            group(&format!("{prefix}{number}"), "30s", rules)
        }))
    };
    let watch = async |secs, count| {
        for _ in 0..secs {
            cluster.wait(1).await;
            assert_eq!(cluster.now("service:up").await, count);
            assert_eq!(cluster.now(r#"ALERTS{alertstate="firing"}"#).await, count);
        }
    };
    cluster.store("ns", &groups("old", 6)).await;
    cluster.wait(110).await;
    cluster.store("ns", &groups("new", 6)).await;
    watch(100, 6).await;
    assert_eq!(cluster.call("DELETE", "/config/v1/rules/ns", "").await.0, 202);
    watch(2, 6).await;
    cluster.store("other", &groups("moved", 6)).await;
    watch(300, 6).await;
    assert_eq!((cluster.alertmanager.firing().len(), cluster.alertmanager.ended()), (6, vec![]));

    cluster.store("other", &groups("fewer", 4)).await;
    cluster.wait(70).await;
    watch(1, 4).await;
    assert_eq!([cluster.alertmanager.firing().len(), cluster.alertmanager.ended().len()], [4, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_group_that_is_deleted_as_its_evaluator_stops_is_ended_by_another() {
    let mut cluster = Cluster::start(2).await;
    cluster.set_members(&["a"]);
    let rules = json!([{"record": "one", "expr": "vector(1)"}, {"alert": "On", "expr": "one"}]);
    cluster.store("ns", &group("g", "5s", rules).to_string()).await;
    cluster.wait(30).await;
    assert!(cluster.alertmanager.is_firing("On"));
    cluster.kill("a", 0).await;
    assert_eq!(cluster.call("DELETE", "/config/v1/rules/ns", "").await.0, 202);
    cluster.set_members(&["b"]);
    cluster.wait(30).await;
    assert_eq!(
        (cluster.alertmanager.firing(), cluster.now(r#"{__name__=~".+"}"#).await),
        (vec![], 0)
    );
}

#[tokio::test(start_paused = true)]
async fn alerts_are_sent_and_renewed_while_writes_or_reads_fail() {
    let cluster = Cluster::start(1).await;
    let mut rules = vec![
        json!({"record": "one", "expr": "vector(1)"}),
        json!({"alert": "New", "expr": between(60, 9999)}),
    ];
    rules.extend((0..80).map(|n| json!({"alert": format!("Reads{n}"), "expr": "one > 0"})));
    cluster.store("ns", &group("g", "10s", rules.into()).to_string()).await;
    cluster.wait(40).await;
    cluster.faults.writes.store(true, Relaxed);
    cluster.wait(35).await;
    assert!(cluster.alertmanager.is_firing("New"));
    for fault in [&cluster.faults.writes, &cluster.faults.reads] {
        fault.store(true, Relaxed);
        cluster.wait(400).await;
        fault.store(false, Relaxed);
        cluster.wait(100).await;
    }
    assert_eq!((cluster.alertmanager.firing().len(), cluster.alertmanager.ended()), (81, vec![]));
}

#[tokio::test(start_paused = true)]
async fn a_slow_rule_lets_no_alert_of_its_group_lapse() {
    let cluster = Cluster::start(1).await;
    let rules = json!([{"alert": "On", "expr": "vector(1)"}, {"record": "slow", "expr": "up"}]);
    cluster.store("ns", &group("g", "10s", rules).to_string()).await;
    cluster.wait(30).await;
    cluster.faults.slow_samples.store(true, Relaxed);
    for _ in 0..100 {
        cluster.wait(10).await;
        assert!(cluster.alertmanager.is_firing("On"));
    }
    assert_eq!(cluster.alertmanager.ended(), NONE);
}

#[tokio::test(start_paused = true)]
async fn a_former_evaluator_delivers_nothing_that_it_had_queued() {
    let cluster = Cluster::start(2).await;
    cluster.set_members(&["a"]);
    let expr = format!("{} or {}", between(0, 40), between(80, 9999));
    cluster
        .store("ns", &group("g", "2s", json!([{"alert": "On", "expr": expr}])).to_string())
        .await;
    cluster.wait(30).await;
    cluster.alertmanager.state.lock().is_down = true;
    cluster.wait(30).await;
    cluster.set_members(&["b"]);
    cluster.wait(40).await;
    cluster.alertmanager.state.lock().is_down = false;
    cluster.wait(10).await;
    assert_eq!(
        (cluster.alertmanager.is_firing("On"), cluster.alertmanager.ended()),
        (true, vec![])
    );
}

#[tokio::test(start_paused = true)]
async fn every_alert_has_its_turn_with_a_slow_alertmanager() {
    let cluster = Cluster::start(1).await;
    cluster.write_pods(3000).await;
    cluster.alertmanager.state.lock().delay = Duration::from_secs(8);
    let rules = json!([{"alert": "Down", "expr": "up"}, {"alert": "Zone", "expr": "count(up)"}]);
    cluster.store("ns", &group("g", "30s", rules).to_string()).await;
    cluster.wait(150).await;
    assert_eq!(cluster.alertmanager.firing().len(), 3001);
}

#[tokio::test(start_paused = true)]
async fn no_tenant_can_give_an_alert_the_labels_of_anothers() {
    let mut cluster = Cluster::start(1).await;
    for (tenant, to, labels) in [
        ("shop", 9999, json!({})),
        ("other", 30, json!({"tenant": "shop"})),
        ("anonymous", 30, json!({"tenant": "shop"})),
        ("third", 30, json!({"tenant": "shop", "treering_tenant": "other"})),
    ] {
        cluster.tenant = Tenant::new(tenant).unwrap();
        let rules = json!([{"alert": "Outage", "expr": between(0, to), "labels": labels}]);
        cluster.store("ns", &group("g", "2s", rules).to_string()).await;
    }
    cluster.wait(25).await;
    assert_eq!(cluster.alertmanager.firing().len(), 4);
    cluster.wait(15).await;
    assert_eq!(cluster.alertmanager.firing(), [r#"{"alertname":"Outage","tenant":"shop"}"#]);
}

#[tokio::test(start_paused = true)]
async fn a_rule_past_its_limit_has_no_alerts_and_renews_none() {
    let cluster = Cluster::start(1).await;
    let host =
        |name, from, to| format!("label_replace({}, 'host', '{name}', '', '')", between(from, to));
    let expr = [host("a", 0, 30), host("b", 30, 9999), host("c", 30, 9999)].join(" or ");
    let rules = json!([{"alert": "Down", "expr": expr}]);
    cluster
        .store(
            "ns",
            &json!({"name": "g", "interval": "2s", "limit": 1, "rules": rules}).to_string(),
        )
        .await;
    cluster.wait(25).await;
    assert!(cluster.alertmanager.is_firing("Down"));
    cluster.wait(15).await;
    assert_eq!((cluster.alerts().await, cluster.now("ALERTS").await), (json!([]), 0));
    cluster.wait(250).await;
    assert_eq!(cluster.alertmanager.firing(), NONE);
}

#[tokio::test(start_paused = true)]
async fn a_new_group_is_not_evaluated_for_times_before_it_was_stored() {
    let cluster = Cluster::start(1).await;
    let rules = json!([{"alert": "Over", "expr": between(-9999, 0)}]);
    cluster.store("ns", &file((0..5).map(|n| group(&format!("g{n}"), "1h", rules.clone())))).await;
    cluster.wait(30).await;
    assert_eq!(cluster.alertmanager.firing(), NONE);
}

#[tokio::test(start_paused = true)]
async fn a_templates_query_sees_what_an_earlier_rule_has_just_recorded() {
    let cluster = Cluster::start(1).await;
    let annotations = json!({
        "own": "{{ $value | printf `%.0f` }}",
        "recorded": "{{ query `clock` | first | value | printf `%.0f` }}",
    });
    let rules = json!([
        {"record": "clock", "expr": "time()"},
        {"alert": "Quotes", "expr": "vector(time())", "annotations": annotations},
    ]);
    cluster.store("ns", &group("g", "3s", rules).to_string()).await;
    cluster.wait(20).await;
    let shown = cluster.alerts().await[0]["annotations"].take();
    assert!(shown["own"].is_string() && shown["own"] == shown["recorded"], "{shown}");
}

#[tokio::test(start_paused = true)]
async fn more_alerts_than_a_query_can_hold_stop_neither_a_successor_nor_the_list_of_rules() {
    let mut cluster = Cluster::start(2).await;
    cluster.write_pods(500).await;
    cluster.faults.little_memory.store(true, Relaxed);
    let annotations = json!({"text": "long ".repeat(300)});
    let rule = |n| json!({"alert": format!("A{n}"), "expr": "up", "for": "1h", "annotations": annotations});
    cluster.store("ns", &group("g", "10s", (0..10).map(rule).collect()).to_string()).await;
    cluster.wait(40).await;
    let list = async |cluster: &Cluster| {
        let (status, reply) = cluster.call("GET", "/api/v1/rules?exclude_alerts=true", "").await;
        assert_eq!(status, 200, "{reply}");
        serde_json::from_str::<Value>(&reply).unwrap()["data"]["groups"][0].take()
    };
    let before = list(&cluster).await;
    assert_eq!(before["rules"][9]["state"], "pending");
    cluster.kill(before["evaluator"].as_str().unwrap(), 5).await;
    cluster.wait(30).await;
    assert_ne!(list(&cluster).await["evaluator"], before["evaluator"]);
    let starts = cluster.samples(r#"ALERTS_FOR_STATE{alertname="A9", pod="7"}"#).await;
    assert!(starts.len() >= 6 && starts.iter().all(|start| start.1 == starts[0].1), "{starts:?}");
}

#[tokio::test(start_paused = true)]
async fn alerts_that_keep_changing_their_labels_are_resolved_and_not_kept() {
    let cluster = Cluster::start(1).await;
    cluster.write_pods(400).await;
    let rules = json!([{
        "alert": "Full", "expr": "up + time()", "labels": {"value": "{{ $value }}"},
        "annotations": {"text": "long ".repeat(2000)},
    }]);
    cluster.store("ns", &group("g", "5s", rules).to_string()).await;
    cluster.wait(125).await;
    assert_eq!(cluster.groups().await[0]["rules"][0]["health"], "ok");
    // A resolved alert that is still kept is sent again after a minute.
    let ended = cluster.alertmanager.ended();
    assert_eq!(std::collections::BTreeSet::from_iter(&ended).len(), ended.len());
    assert_eq!(cluster.alertmanager.state.lock().repeated_ends, 0);
    assert!(ended.len() > 8000, "{}", ended.len());
}

#[tokio::test(start_paused = true)]
async fn a_storm_past_the_nodes_room_fails_its_own_rule_and_says_why() {
    let cluster = Cluster::start(1).await;
    cluster.write_pods(700).await;
    let rules = json!([
        {"alert": "Storm", "expr": "up", "annotations": {"text": "x".repeat(100_000)}},
        {"alert": "On", "expr": "vector(1)"},
    ]);
    cluster.store("ns", &group("g", "10s", rules).to_string()).await;
    cluster.wait(15).await;
    let (_, reply) = cluster.call("GET", "/api/v1/rules?exclude_alerts=true", "").await;
    assert!(reply.contains("--memory"), "{reply}");
    assert_eq!(cluster.alertmanager.firing(), [r#"{"alertname":"On"}"#]);
}

#[tokio::test(start_paused = true)]
async fn resolved_alerts_wait_for_an_alertmanager_only_within_their_room() {
    let cluster = Cluster::start(1).await;
    cluster.write_pods(100).await;
    cluster.alertmanager.state.lock().is_down = true;
    let rules = json!([{
        "alert": "Full", "expr": format!("up + on () group_left {}", between(0, 100)),
        "labels": {"value": "{{ $value }}"}, "annotations": {"text": "x".repeat(100_000)},
    }]);
    cluster.store("ns", &group("g", "10s", rules).to_string()).await;
    cluster.wait(120).await;
    cluster.alertmanager.state.lock().is_down = false;
    cluster.wait(30).await;
    // Of 1,000 that take 100 MB, half of the node's 64 MiB for alerts holds 333.
    let delivered = std::collections::BTreeSet::from_iter(cluster.alertmanager.ended()).len();
    assert!((300..400).contains(&delivered), "{delivered}");
}

#[tokio::test(start_paused = true)]
async fn an_alert_keeps_firing_for_its_time_through_a_rename() {
    let cluster = Cluster::start(2).await;
    let rules = json!([{"alert": "Kept", "expr": between(0, 30), "keep_firing_for": "5m"}]);
    cluster.store("ns", &file([group("old", "10s", rules.clone())])).await;
    cluster.wait(60).await;
    cluster.store("ns", &file([group("new", "10s", rules)])).await;
    cluster.wait(260).await;
    assert_eq!((cluster.alertmanager.ended(), cluster.now("ALERTS").await), (vec![], 1));
    cluster.wait(35).await;
    assert_eq!((cluster.alertmanager.firing(), cluster.now("ALERTS").await), (vec![], 0));
}

#[tokio::test(start_paused = true)]
async fn a_teams_rule_keeps_firing_only_the_alerts_of_groups_within_its_selectors() {
    let team = r#"{team=~"cart|pay"}"#;
    let bank = r#"{team="bank"}"#;
    for (earlier, kept) in [(vec![team], 1), (vec![bank], 0), (vec![], 0)] {
        let cluster = Cluster::start(1).await;
        let groups = |selectors: &[&str], expr: &str| {
            let rules = json!([{"alert": "Busy", "expr": expr, "keep_firing_for": "1h"}]);
            let mut group = group("g", "5s", rules);
            group["selectors"] = json!(selectors);
            file([group])
        };
        cluster.store("earlier", &groups(&earlier, "vector(1)")).await;
        cluster.wait(30).await;
        assert_eq!(cluster.alertmanager.firing().len(), 1);
        assert_eq!(cluster.call("DELETE", "/config/v1/rules/earlier", "").await.0, 202);
        cluster.store("later", &groups(&[team], "vector(1) > 2")).await;
        cluster.wait(90).await;
        assert_eq!(cluster.alertmanager.firing().len(), kept, "{earlier:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_renamed_rule_takes_no_alerts_of_its_namesake() {
    for is_by_group in [false, true] {
        let cluster = Cluster::start(1).await;
        let groups = |prefix| {
            file(["prod", "staging"].map(|env| {
                let (of_group, of_expr) = if is_by_group { (env, "") } else { ("", env) };
                let expr = format!("label_replace(vector(1), 'env', '{of_expr}', '', '')");
                let rules = json!([{"alert": "Down", "expr": expr, "keep_firing_for": "20s"}]);
                let mut group = group(&format!("{prefix}-{env}"), "5s", rules);
                group["labels"] = json!({"team": format!("on{of_group}")});
                group
            }))
        };
        cluster.store("ns", &groups("old")).await;
        cluster.wait(30).await;
        cluster.store("ns", &groups("new")).await;
        cluster.wait(50).await;
        let firing = cluster.alertmanager.firing();
        let ended = cluster.alertmanager.ended();
        assert_eq!((firing.len(), ended), (2, vec![]), "{is_by_group}");
    }
}

#[tokio::test(start_paused = true)]
async fn renaming_groups_reads_no_checkpoint() {
    let cluster = Cluster::start(1).await;
    let groups = |prefix| {
        file((0..10).map(|n| {
            let rule =
                json!({"alert": format!("Down{n}"), "expr": "vector(1)", "keep_firing_for": "5m"});
            group(&format!("{prefix}{n}"), "10s", json!([rule]))
        }))
    };
    cluster.store("ns", &groups("old")).await;
    cluster.wait(20).await;
    let reads = cluster.log_reads();
    cluster.store("ns", &groups("new")).await;
    cluster.wait(40).await;
    assert_eq!((cluster.log_reads(), cluster.alertmanager.firing().len()), (reads, 10));
}

#[tokio::test(start_paused = true)]
async fn rules_of_one_name_keep_their_own_alerts_when_they_change_places() {
    let mut cluster = Cluster::start(2).await;
    cluster.write_pods(3).await;
    let down = |pods: &[u32]| {
        let expr = |pod| format!("last_over_time(up{{pod='{pod}'}}[1h])");
        let rule = |pod| json!({"alert": "Down", "expr": expr(pod), "for": "1m"});
        group("g", "10s", pods.iter().map(rule).collect()).to_string()
    };
    cluster.store("ns", &down(&[0, 1])).await;
    cluster.wait(90).await;
    for pods in [&[1, 0][..], &[2, 1, 0]] {
        cluster.store("ns", &down(pods)).await;
        cluster.wait(90).await;
        assert_eq!(cluster.alertmanager.ended(), NONE);
    }
    let evaluator = cluster.groups().await[0]["evaluator"].take();
    cluster.kill(evaluator.as_str().unwrap(), 0).await;
    cluster.store("ns", &down(&[0])).await;
    cluster.wait(60).await;
    assert_eq!(cluster.alertmanager.firing(), [r#"{"alertname":"Down","pod":"0"}"#]);
    assert_eq!(cluster.now("ALERTS").await, 1);
    let starts = cluster.samples(r#"ALERTS_FOR_STATE{pod="0"}"#).await;
    assert!(starts.len() > 30 && starts.iter().all(|start| start.1 == starts[0].1), "{starts:?}");
}

#[tokio::test(start_paused = true)]
async fn an_alert_that_began_in_times_which_are_skipped_goes_on_firing() {
    let cluster = Cluster::start(1).await;
    let rules = json!([{"alert": "Long", "expr": between(100, 9999), "for": "4m"}]);
    cluster.store("ns", &group("g", "1s", rules).to_string()).await;
    cluster.wait(30).await;
    cluster.faults.writes.store(true, Relaxed);
    cluster.wait(330).await;
    assert!(cluster.alertmanager.is_firing("Long"));
    cluster.faults.writes.store(false, Relaxed);
    cluster.wait(110).await;
    assert_eq!(cluster.alertmanager.ended(), NONE);
    assert_eq!(cluster.alerts().await[0]["state"], "firing");
}

#[tokio::test(start_paused = true)]
async fn an_alert_that_fired_only_in_skipped_times_keeps_firing_as_its_rule_says() {
    let cluster = Cluster::start(1).await;
    let rules = json!([{"alert": "Kept", "expr": between(100, 120), "keep_firing_for": "10m"}]);
    cluster.store("ns", &group("g", "1s", rules).to_string()).await;
    cluster.wait(30).await;
    cluster.faults.writes.store(true, Relaxed);
    cluster.wait(330).await;
    cluster.faults.writes.store(false, Relaxed);
    cluster.wait(350).await;
    assert_eq!(
        (cluster.alertmanager.is_firing("Kept"), cluster.alertmanager.ended()),
        (true, vec![])
    );
    cluster.wait(20).await;
    assert_eq!(cluster.alertmanager.firing(), NONE);
}

#[tokio::test(start_paused = true)]
async fn so_does_one_that_held_before_or_after_them_too() {
    for (spells, hold, end) in
        [([(10, 20), (100, 120)], "0s", 720), ([(100, 130), (300, 310)], "20s", 910)]
    {
        let cluster = Cluster::start(1).await;
        let expr = spells.map(|(from, to)| format!("({})", between(from, to))).join(" or ");
        let rules = json!([{"alert": "Kept", "expr": expr, "for": hold, "keep_firing_for": "10m"}]);
        cluster.store("ns", &group("g", "1s", rules).to_string()).await;
        cluster.wait(30).await;
        cluster.faults.writes.store(true, Relaxed);
        cluster.wait(330).await;
        cluster.faults.writes.store(false, Relaxed);
        cluster.wait(end - 370).await;
        assert!(cluster.alertmanager.is_firing("Kept"), "resolved early: {spells:?}");
        assert_eq!(cluster.alertmanager.ended(), NONE);
        cluster.wait(20).await;
        assert_eq!(cluster.alertmanager.firing(), NONE);
    }
}

#[tokio::test(start_paused = true)]
async fn alerts_go_on_from_the_groups_checkpoints_of_earlier_releases() {
    for is_overflow in [false, true] {
        let mut cluster = Cluster::start(1).await;
        cluster.set_members(&[]);
        let rules = json!([
            {"alert": "Fired", "expr": "vector(1)", "for": "1h"},
            {"alert": "Pending", "expr": "vector(1)", "for": "1h"},
            {"alert": "Kept", "expr": between(0, 0), "keep_firing_for": "1h"},
            {"alert": "Ended", "expr": between(0, 0)},
        ]);
        cluster.store("ns", &file([group("g", "1s", rules)])).await;
        cluster.stop("a");
        let stored = cluster.date_back_rules().await.remove(0);
        let hash = |parts: Value| xxhash_rust::xxh3::xxh3_64(parts.to_string().as_bytes());
        let key = ["tenant", "language", "namespace", "name"].map(|name| &stored["key"][name]);
        let stream = format!("{:016x}", hash(json!(key)) ^ stored["created_ms"].as_u64().unwrap());

        let last = START_MS;
        let ago = |secs: i64| START_MS - 1000 * secs;
        let states = [
            ("Fired", json!({"active_at": ago(4000), "fired_at": ago(400), "resolved_at": null})),
            ("Pending", json!({"active_at": ago(3550), "fired_at": null, "resolved_at": null})),
            (
                "Kept",
                json!({"active_at": ago(90), "fired_at": ago(90), "keep_firing_since": ago(60)}),
            ),
            ("Ended", json!({"active_at": ago(90), "fired_at": ago(90)})),
        ]
        .map(|(name, alert)| {
            let labels = treering_core::Labels::from_pairs([("alertname", name)]);
            (hash(json!(["", name, {}])), json!({labels.packed(): alert}))
        });
        let inline =
            |alerts: &Value| if is_overflow { json!({}) } else { json!({"alerts": alerts}) };
        let rules: Value =
            states.iter().map(|(id, state)| (id.to_string(), inline(state))).collect();
        let lists = Value::from_iter(states.iter().map(|(id, state)| json!([id, state, []])));
        let overflow = json!({"time": last * 1_000_000, "nonce": 7, "pieces": 1, "bytes": 1});
        let head =
            json!({"time_ms": last, "rules": rules, "overflow": is_overflow.then_some(overflow)});
        cluster.tenant = cluster.tenant.internal("rules");
        let overflow = format!("{stream}-overflow");
        cluster.write_line(&[("service_name", &overflow)], last, &format!("7 {lists}")).await;
        let labels = [("interval", "1000"), ("service_name", &stream)];
        cluster.write_line(&labels, last, &format!("7 0 1 {head}")).await;
        cluster.tenant = Tenant::default();

        cluster.wait(10).await;
        cluster.start_node("a");
        cluster.set_members(&["a"]);
        cluster.wait(38).await;
        let named = |name| format!(r#"{{"alertname":"{name}"}}"#);
        assert_eq!(cluster.alertmanager.firing(), ["Fired", "Kept"].map(named));
        cluster.wait(5).await;
        assert_eq!(cluster.alertmanager.firing(), ["Fired", "Kept", "Pending"].map(named));
        assert_eq!(cluster.alertmanager.ended(), [named("Ended")]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_alert_sees_the_alerts_before_it_in_its_group_at_the_same_time() {
    let cluster = Cluster::start(3).await;
    let holds = between(20, 9999);
    let rules = json!([
        {"alert": "Cause", "expr": holds},
        {"alert": "Symptom", "expr": format!("({holds}) unless on () ALERTS{{alertname='Cause'}}")},
        {"alert": "Any", "expr": "count(ALERTS{alertname!='Any'})"},
        {"alert": "Echo", "expr": "count(ALERTS{alertname='Any'})"},
    ]);
    cluster.store("ns", &group("g", "10s", rules).to_string()).await;
    cluster.wait(60).await;
    assert_eq!(cluster.alertmanager.state.lock().fired.len(), 3);
    let times =
        async |name: &str| cluster.samples(&format!("ALERTS{{alertname='{name}'}}")).await[0].0;
    assert_eq!([times("Any").await, times("Echo").await], [times("Cause").await; 2]);
}

#[tokio::test(start_paused = true)]
async fn an_alert_goes_on_without_an_input_that_is_owed_for_five_minutes() {
    let cluster = Cluster::start(1).await;
    let rules = json!([
        {"record": "one", "expr": "vector(1)"},
        {"alert": "Late", "expr": format!("one < 0 or {}", between(200, 9999))},
    ]);
    cluster.store("ns", &group("g", "10s", rules).to_string()).await;
    cluster.wait(20).await;
    // The recording rule's progress cannot be seen.
    cluster.faults.skipped_lines.store(true, Relaxed);
    cluster.wait(280).await;
    assert_eq!(cluster.alertmanager.firing(), NONE);
    cluster.wait(70).await;
    assert!(cluster.alertmanager.is_firing("Late"));
}

#[tokio::test(start_paused = true)]
async fn an_alert_on_a_named_replica_has_only_the_labels_that_were_sent() {
    let cluster = Cluster::start(1).await;
    let list = (treering_metrics::REPLICA_LIST_LABEL, "prometheus_replica");
    cluster
        .write(&[("__name__", "up"), list, ("prometheus_replica", "a")], &[(START_MS, 0.0)])
        .await;
    let expr = "up{prometheus_replica='a'}";
    let queried = format!("{{{{ query `{expr}` | first | printf `%v` }}}}");
    let rules = json!([{"alert": "Down", "expr": expr, "annotations": {"queried": queried}}]);
    cluster.store("ns", &group("g", "5s", rules).to_string()).await;
    cluster.wait(30).await;
    let alerts = cluster.alerts().await;
    assert_eq!(alerts[0]["labels"], json!({"alertname": "Down", "prometheus_replica": "a"}));
    let queried = alerts[0]["annotations"]["queried"].as_str().unwrap();
    assert!(queried.contains("prometheus_replica") && !queried.contains(list.0), "{queried}");
}

#[tokio::test(start_paused = true)]
async fn exclude_alerts_is_read_in_each_spelling_of_a_boolean() {
    let cluster = Cluster::start(1).await;
    let rules = json!([{"alert": "On", "expr": "vector(1)"}]);
    cluster.store("ns", &group("g", "5s", rules).to_string()).await;
    cluster.wait(30).await;
    for (value, is_listed) in
        [("", true), ("0", true), ("true", false), ("True", false), ("1", false)]
    {
        let path = format!("/api/v1/rules?exclude_alerts={value}");
        let (_, reply) = cluster.call("GET", &path, "").await;
        assert_eq!(reply.contains(r#""alertname""#), is_listed, "{value}: {reply}");
    }
    assert_eq!(cluster.call("GET", "/api/v1/rules?exclude_alerts=perhaps", "").await.0, 400);
}
