//! A rule that is removed, moved or changed: what has ended goes soon, and what holds stays.

use std::sync::atomic::Ordering::Relaxed;

use serde_json::json;

use crate::{NONE, between, cluster::Cluster, file, group};

const OVER: &str = r#"{"alertname":"Over"}"#;
const ON: &str = r#"{"alertname":"On"}"#;

#[tokio::test(start_paused = true)]
async fn an_ended_alert_goes_while_its_rule_is_renamed_again_and_again() {
    let cluster = Cluster::start(2).await;
    let rules =
        json!([{"alert": "Over", "expr": between(0, 30)}, {"alert": "On", "expr": "vector(1)"}]);
    for turn in 0..4 {
        cluster.store("ns", &file([group(&format!("g{turn}"), "10s", rules.clone())])).await;
        cluster.wait(if turn == 0 { 30 } else { 15 }).await;
    }
    assert_eq!(cluster.alertmanager.firing(), [ON]);
    assert!(!cluster.alertmanager.ended().contains(&ON.into()));
}

#[tokio::test(start_paused = true)]
async fn an_ended_alert_goes_while_its_group_keeps_moving_after_an_outage() {
    for (input, is_renamed) in [("up", false), ("up", true), ("{job='any'}", false)] {
        let cluster = Cluster::start(2).await;
        let rule = |name, to| json!({"alert": name, "expr": format!("({}) unless {input}", between(0, to))});
        let rules = json!([rule("Over", 40), rule("On", 9999)]);
        cluster.store("ns", &file([group("old", "2s", rules.clone())])).await;
        cluster.wait(30).await;
        for second in 30..170 {
            cluster.faults.writes.store(second < 90, Relaxed);
            cluster.set_members(&[["a", "b"][second / 25 % 2]]);
            if second == 45 && is_renamed {
                cluster.store("ns", &file([group("new", "2s", rules.clone())])).await;
            }
            cluster.wait(1).await;
        }
        cluster.wait(15).await;
        assert_eq!(cluster.alertmanager.firing(), [ON], "{input} {is_renamed}");
        assert!(!cluster.alertmanager.ended().contains(&ON.into()), "{input} {is_renamed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_deleted_rule_ends_while_its_node_is_restarted_again_and_again() {
    let mut cluster = Cluster::start(1).await;
    let rules = json!([{"alert": "Over", "expr": "vector(1)"}]);
    cluster.store("ns", &file([group("old", "2s", rules)])).await;
    cluster.wait(30).await;
    cluster.store("ns", &file([])).await;
    for _ in 0..4 {
        cluster.stop("a");
        cluster.wait(20).await;
        cluster.start_node("a");
        cluster.wait(25).await;
    }
    assert_eq!(cluster.alertmanager.ended(), [OVER]);
}

#[tokio::test(start_paused = true)]
async fn a_move_that_an_outage_cuts_in_two_ends_nothing() {
    let cluster = Cluster::start(1).await;
    let rules = json!([{"alert": "On", "expr": "vector(1)"}]);
    cluster.store("ns", &file([group("g", "2s", rules.clone())])).await;
    cluster.wait(30).await;
    cluster.store("ns", &file([])).await;
    cluster.faults.writes.store(true, Relaxed);
    cluster.wait(40).await;
    cluster.faults.writes.store(false, Relaxed);
    cluster.wait(45).await;
    cluster.store("other", &file([group("g", "2s", rules)])).await;
    cluster.wait(300).await;
    assert_eq!(
        (cluster.alertmanager.firing(), cluster.alertmanager.ended()),
        (vec![ON.into()], vec![])
    );
}

#[tokio::test(start_paused = true)]
async fn a_removed_rules_next_evaluator_fires_nothing_that_its_replacement_has_resolved() {
    let mut cluster = Cluster::start(1).await;
    let rules = json!([{"alert": "Over", "expr": between(0, 50)}]);
    cluster.store("ns", &file([group("old", "2s", rules.clone())])).await;
    cluster.wait(30).await;
    let slow = group("slow", "1h", json!([{"alert": "Over", "expr": between(0, 0)}]));
    cluster.store("ns", &file([group("new", "2s", rules), slow])).await;
    cluster.wait(30).await;
    cluster.stop("a");
    cluster.start_node("a");
    for _ in 0..600 {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        assert_eq!(cluster.alertmanager.firing(), NONE);
    }
}

/// Writes fail from second 20 to 40. At that point the group is replaced, and its node restarted.
async fn firing_after_replacement(expr: &str, next: (&str, &str, &str)) -> Vec<String> {
    let mut cluster = Cluster::start(1).await;
    let groups = |(name, alert, expr): (&str, &str, &str)| {
        let rules = json!([{"alert": alert, "expr": expr, "for": "4s"}]);
        file([group(name, "2s", rules)])
    };
    let beats = |seconds: std::ops::Range<i64>| {
        Vec::from_iter(seconds.map(|second| (crate::START_MS + 1000 * second, 1.0)))
    };
    cluster.write(&[("__name__", "beat")], &beats(-10..20)).await;
    cluster.store("ns", &groups(("g", "Over", expr))).await;
    cluster.wait(20).await;
    cluster.faults.writes.store(true, Relaxed);
    cluster.wait(20).await;
    assert_eq!(cluster.alertmanager.firing(), [OVER]);
    cluster.store("ns", &groups(next)).await;
    cluster.stop("a");
    cluster.faults.writes.store(false, Relaxed);
    cluster.write(&[("__name__", "beat")], &beats(20..200)).await;
    cluster.start_node("a");
    cluster.wait(120).await;
    cluster.alertmanager.firing()
}

#[tokio::test(start_paused = true)]
async fn an_alert_that_was_never_stored_ends_after_any_change_of_its_rule() {
    let brief = &*between(25, 40);
    let never = &*between(0, 0);
    for next in [("new", "Over", brief), ("g", "Other", brief), ("g", "Over", never)] {
        assert_eq!(firing_after_replacement(brief, next).await, NONE, "{next:?}");
    }
    let lasting = &*between(25, 9999);
    assert_eq!(firing_after_replacement(lasting, ("new", "Over", lasting)).await, [OVER]);
}

#[tokio::test(start_paused = true)]
async fn an_alert_that_fired_for_lack_of_records_ends_although_its_node_is_killed() {
    let expr = "absent_over_time(beat[5s])";
    for next in [("g", "Over", expr), ("new", "Over", expr), ("g", "Other", expr)] {
        assert_eq!(firing_after_replacement(expr, next).await, NONE, "{next:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_successor_resolves_no_alert_that_holds_or_that_another_sender_gave() {
    let mut cluster = Cluster::start(1).await;
    cluster.tenant = treering_core::Tenant::new("shop").unwrap();
    let rule = |case, expr: &str| json!({"alert": "Late", "expr": expr, "for": "4s", "labels": {"case": case}});
    let lacking = format!("({}) unless on () beat", between(25, 9999));
    let rules = json!([rule("holds", &between(25, 9999)), rule("ends", &lacking)]);
    cluster.store("ns", &file([group("g", "2s", rules)])).await;
    cluster.wait(20).await;
    cluster.faults.writes.store(true, Relaxed);
    cluster.wait(20).await;
    let foreign = json!({"alertname": "Late", "case": "foreign", "tenant": "shop"});
    assert_eq!(cluster.alertmanager.firing().len(), 2);
    cluster.alertmanager.copy_alert(&foreign);
    cluster.stop("a");
    cluster.write(&[("__name__", "beat")], &[(crate::START_MS, 1.0)]).await;
    cluster.faults.writes.store(false, Relaxed);
    cluster.start_node("a");
    cluster.wait(150).await;
    let holds = json!({"alertname": "Late", "case": "holds", "tenant": "shop"});
    assert_eq!(cluster.alertmanager.firing(), [foreign.to_string(), holds.to_string()]);
    assert!(!cluster.alertmanager.ended().contains(&holds.to_string()));
}

#[tokio::test(start_paused = true)]
async fn a_replacement_that_knows_nothing_of_an_outage_ends_nothing() {
    for interval in ["2s", "1m"] {
        let mut cluster = Cluster::start(1).await;
        let rules = json!([{"alert": "On", "expr": "max_over_time(up[10s])"}]);
        cluster.store("ns", &file([group("old", interval, rules.clone())])).await;
        let mut backlog = Vec::new();
        for second in 0..330 {
            backlog.push((cluster.now_ms(), 1.0));
            if !(100..195).contains(&second) {
                cluster.write(&[("__name__", "up")], &std::mem::take(&mut backlog)).await;
            }
            match second {
                100 => cluster.stop("a"),
                150 => cluster.start_node("a"),
                155 => cluster.store("ns", &file([group("new", interval, rules.clone())])).await,
                _ => {}
            }
            cluster.wait(1).await;
        }
        assert_eq!(cluster.alertmanager.ended(), NONE, "{interval}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_ended_alert_goes_while_renames_and_outages_follow_each_other() {
    let mut cluster = Cluster::start(1).await;
    let rule = |name, to| json!({"alert": name, "expr": format!("({}) unless up", between(0, to))});
    let rules = json!([rule("Over", 40), rule("On", 9999)]);
    for second in 0..200 {
        cluster.faults.writes.store(second >= 30 && (second - 30) % 50 < 25, Relaxed);
        if second % 25 == 0 && second != 25 {
            let name = format!("g{second}");
            cluster.store("ns", &file([group(&name, "2s", rules.clone())])).await;
        }
        if second == 50 {
            cluster.stop("a");
            cluster.start_node("a");
        }
        cluster.wait(1).await;
    }
    assert_eq!(cluster.alertmanager.firing(), [ON]);
    assert!(!cluster.alertmanager.ended().contains(&ON.into()));
}

#[tokio::test(start_paused = true)]
async fn an_alert_that_was_never_stored_ends_if_its_rule_goes_while_the_next_evaluator_waits() {
    let mut cluster = Cluster::start(1).await;
    let rule = |name| json!([{"alert": name, "expr": format!("({}) unless up", between(25, 45))}]);
    cluster.store("ns", &file([group("g", "2s", rule("Over"))])).await;
    cluster.wait(20).await;
    cluster.faults.writes.store(true, Relaxed);
    cluster.wait(20).await;
    cluster.stop("a");
    cluster.faults.writes.store(false, Relaxed);
    cluster.wait(20).await;
    cluster.start_node("a");
    cluster.wait(4).await;
    cluster.store("ns", &file([group("g", "2s", json!([]))])).await;
    cluster.wait(90).await;
    assert_eq!(cluster.alertmanager.ended(), [OVER]);
}

#[tokio::test(start_paused = true)]
async fn a_removed_rule_does_not_resolve_again_what_its_replacement_has_fired() {
    let cluster = Cluster::start(1).await;
    let rules =
        json!([{"alert": "On", "expr": format!("{} or {}", between(0, 20), between(80, 999))}]);
    cluster.store("ns", &file([group("old", "2s", rules.clone())])).await;
    cluster.wait(70).await;
    let slow = group("slow", "1h", json!([{"alert": "On", "expr": between(0, 0)}]));
    cluster.store("ns", &file([group("new", "2s", rules), slow])).await;
    cluster.wait(15).await;
    for _ in 0..200 {
        cluster.wait(1).await;
        assert_eq!(cluster.alertmanager.firing(), [ON]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_goes_as_the_interval_changes_ends() {
    let cluster = Cluster::start(1).await;
    for (team, interval) in [("old", "10s"), ("new", "30s")] {
        let labels = json!({"team": team});
        let rules = json!([
            {"record": "one", "expr": "vector(1)", "labels": labels},
            {"alert": "On", "expr": "vector(1)", "labels": labels},
        ]);
        cluster.store("ns", &file([group("g", interval, rules)])).await;
        cluster.wait(70).await;
    }
    assert_eq!((cluster.now("one").await, cluster.alertmanager.firing().len()), (1, 1));
}

#[tokio::test(start_paused = true)]
async fn a_shorter_interval_evaluates_nothing_before_the_change() {
    for (interval, earlier) in [("5m", 1), ("1h", 0)] {
        let cluster = Cluster::start(1).await;
        let rules = json!([{"record": "clock", "expr": "time()"}]);
        cluster.store("ns", &file([group("g", interval, rules.clone())])).await;
        while cluster.samples("clock").await.len() < earlier {
            cluster.wait(1).await;
        }
        cluster.wait(100).await;
        let changed = cluster.now_ms();
        cluster.store("ns", &file([group("g", "10s", rules)])).await;
        cluster.wait(60).await;
        let samples = cluster.samples("clock").await;
        assert!((changed..changed + 10_000).contains(&samples[earlier].0), "{samples:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_object_of_other_groups_stops_no_group_that_has_lost_a_rule() {
    let cluster = Cluster::start(1).await;
    let rules = ["clock", "other"].map(|name| json!({"record": name, "expr": "time()"}));
    cluster.store("ns", &file([group("g", "5s", json!(rules))])).await;
    cluster.wait(20).await;
    cluster.store("ns", &file([group("g", "5s", json!(rules[..1]))])).await;
    cluster.damage_rules().await;
    cluster.wait(60).await;
    assert_eq!(cluster.now("last_over_time(clock[10s])").await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_deleted_group_that_is_behind_fires_nothing_that_its_replacement_has_resolved() {
    let cluster = Cluster::start(2).await;
    cluster.set_members(&["a"]);
    let over = json!({"alert": "Over", "expr": between(0, 105)});
    let old = json!([over, {"record": "waits", "expr": "absent({job='any'})"}]);
    cluster.store("ns", &file([group("old", "2s", old)])).await;
    for second in 0..250 {
        cluster.faults.writes.store((20..95).contains(&second), Relaxed);
        if second == 96 {
            cluster.store("ns", &file([group("new", "2s", json!([over]))])).await;
        }
        cluster.wait(1).await;
        assert!(second < 162 || cluster.alertmanager.firing().is_empty(), "at {second}");
    }
    assert_eq!(cluster.alertmanager.ended(), [OVER]);
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_moves_on_before_it_is_evaluated_ends_nothing() {
    let cluster = Cluster::start(1).await;
    let rules =
        json!([{"record": "one", "expr": "vector(1)"}, {"alert": "On", "expr": "vector(1)"}]);
    cluster.store("ns", &file([group("first", "2s", rules.clone())])).await;
    cluster.wait(30).await;
    cluster.store("ns", &file([group("second", "1h", rules.clone())])).await;
    for turn in 0..4 {
        cluster.wait(12).await;
        cluster.store("ns", &file([])).await;
        cluster.wait(9).await;
        cluster.store("ns", &file([group(&format!("g{turn}"), "1h", rules.clone())])).await;
        assert_eq!((cluster.alertmanager.ended(), cluster.now("one").await), (vec![], 1));
    }
}

#[tokio::test(start_paused = true)]
async fn an_edit_and_a_restart_end_no_alert_that_holds() {
    let mut cluster = Cluster::start(1).await;
    let groups = |limit| {
        let rules =
            |n| json!([{"alert": format!("Full{n}"), "expr": format!("vector(95) > {limit}")}]);
        file((0..10).map(|n| group(&format!("g{n}"), "30s", rules(n))))
    };
    cluster.store("ns", &groups(80)).await;
    cluster.wait(70).await;
    cluster.store("ns", &groups(90)).await;
    cluster.stop("a");
    cluster.wait(12).await;
    cluster.start_node("a");
    cluster.wait(200).await;
    assert_eq!((cluster.alertmanager.ended(), cluster.alertmanager.firing().len()), (vec![], 10));
}

#[tokio::test(start_paused = true)]
async fn a_deleted_group_that_comes_back_with_its_node_waits_for_senders() {
    let mut cluster = Cluster::start(1).await;
    let rules = json!([{"alert": "On", "expr": "count(count_over_time(up[15s]))"}]);
    let mut backlog = Vec::new();
    for second in 0..120 {
        match second {
            0 | 60 => {
                cluster.stop("a");
                cluster.start_node("a");
                cluster.store("ns", &file([group("g", "2s", rules.clone())])).await;
            }
            20 => {
                cluster.store("ns", &file([group("other", "2s", rules.clone())])).await;
                cluster.stop("a");
            }
            _ => {}
        }
        backlog.push((cluster.now_ms(), 1.0));
        if !(20..66).contains(&second) {
            cluster.write(&[("__name__", "up")], &std::mem::take(&mut backlog)).await;
        }
        cluster.wait(1).await;
    }
    assert_eq!(cluster.alertmanager.ended(), NONE);
    assert_eq!(cluster.alertmanager.firing(), [ON]);
}

#[tokio::test(start_paused = true)]
async fn seeking_the_unstored_alerts_of_edited_rules_holds_back_no_new_alert() {
    let mut cluster = Cluster::start(1).await;
    let groups = |limit| {
        let full =
            (0..12).map(|n| json!({"alert": format!("Full{n}"), "expr": format!("up > {limit}")}));
        let new = json!({"alert": "New", "expr": between(130, 1000)});
        file([group("g", "2s", std::iter::once(new).chain(full).collect())])
    };
    cluster.store("ns", &groups(80)).await;
    cluster.wait(10).await;
    cluster.faults.writes.store(true, Relaxed);
    cluster.wait(90).await;
    cluster.store("ns", &groups(90)).await;
    cluster.stop("a");
    cluster.faults.writes.store(false, Relaxed);
    cluster.faults.cold_samples.store(true, Relaxed);
    cluster.start_node("a");
    cluster.wait(45).await;
    assert!(cluster.alertmanager.is_firing("New"));
}

#[tokio::test(start_paused = true)]
async fn an_alert_of_logql_that_was_never_stored_is_resolved_with_its_group() {
    let mut cluster = Cluster::start(1).await;
    let path = "/loki/api/v1/rules/ns";
    let rules = json!([{"alert": "On", "expr": "absent_over_time({app=\"a\"}[5s])"}]);
    cluster.faults.writes.store(true, Relaxed);
    assert_eq!(cluster.call("POST", path, &file([group("g", "2s", rules)])).await.0, 202);
    cluster.wait(20).await;
    assert_eq!(cluster.alertmanager.firing().len(), 1);
    assert_eq!(cluster.call("DELETE", path, "").await.0, 202);
    cluster.stop("a");
    cluster.faults.writes.store(false, Relaxed);
    cluster.start_node("a");
    cluster.wait(100).await;
    assert_eq!(cluster.alertmanager.firing(), NONE);
}

#[tokio::test(start_paused = true)]
async fn a_restart_just_as_an_alert_is_resolved_does_not_fire_it_again() {
    let mut cluster = Cluster::start(1).await;
    let rules =
        json!([{"alert": "Over", "expr": between(0, 30)}, {"alert": "On", "expr": "vector(1)"}]);
    cluster.store("ns", &file([group("g", "2s", rules)])).await;
    while cluster.alertmanager.ended().is_empty() {
        assert!(cluster.now_ms() < crate::START_MS + 40_000, "it lingers");
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    }
    cluster.stop("a");
    cluster.faults.writes.store(true, Relaxed);
    cluster.start_node("a");
    cluster.wait(10).await;
    assert_eq!(cluster.alertmanager.firing(), [ON]);
}

#[tokio::test(start_paused = true)]
async fn a_restart_renews_stored_alerts_although_queries_of_samples_time_out() {
    let mut cluster = Cluster::start(1).await;
    let rules = (0..5).map(|n| json!({"alert": format!("On{n}"), "expr": "vector(1) unless up"}));
    cluster.store("ns", &file([group("g", "2s", rules.collect())])).await;
    cluster.wait(20).await;
    cluster.stop("a");
    cluster.faults.slow_samples.store(true, Relaxed);
    cluster.wait(10).await;
    cluster.start_node("a");
    cluster.wait(300).await;
    assert_eq!((cluster.alertmanager.firing().len(), cluster.alertmanager.ended()), (5, vec![]));
}

#[tokio::test(start_paused = true)]
async fn an_alert_that_ended_after_its_removal_goes_although_outages_leave_no_whole_minute() {
    let mut cluster = Cluster::start(1).await;
    let rules = json!([
        {"alert": "Over", "expr": format!("({}) unless up", between(0, 30))},
        {"alert": "On", "expr": "max_over_time(beat[10s])"},
    ]);
    let mut backlog = Vec::new();
    let mut was_down = false;
    for second in 0..200 {
        let is_down = second >= 22 && (second - 22) % 80 < 40;
        backlog.push((cluster.now_ms(), 1.0));
        if second < 22 || second == 160 {
            cluster.write(&[("__name__", "beat")], &std::mem::take(&mut backlog)).await;
        }
        if [0, 22].contains(&second) {
            cluster.store("ns", &file([group(&format!("g{second}"), "10s", rules.clone())])).await;
        }
        match (std::mem::replace(&mut was_down, is_down), is_down) {
            (false, true) => cluster.stop("a"),
            (true, false) => cluster.start_node("a"),
            _ => {}
        }
        cluster.wait(1).await;
    }
    assert_eq!(cluster.alertmanager.firing(), [ON]);
    assert!(!cluster.alertmanager.ended().contains(&ON.into()));
}

#[tokio::test(start_paused = true)]
async fn an_alert_that_only_alertmanager_knows_of_goes_while_its_rule_keeps_moving() {
    let mut cluster = Cluster::start(1).await;
    let expr = format!("({}) unless on () beat", between(25, 9999));
    let groups =
        |n: u64| file([group(&format!("g{n}"), "2s", json!([{"alert": "Over", "expr": expr}]))]);
    cluster.store("ns", &groups(0)).await;
    cluster.wait(20).await;
    cluster.faults.writes.store(true, Relaxed);
    cluster.wait(20).await;
    assert_eq!(cluster.alertmanager.firing(), [OVER]);
    cluster.stop("a");
    cluster.write(&[("__name__", "beat")], &[(crate::START_MS, 1.0)]).await;
    cluster.faults.writes.store(false, Relaxed);
    cluster.start_node("a");
    for n in 1..15 {
        cluster.store("ns", &groups(n)).await;
        cluster.wait(8).await;
    }
    assert_eq!(cluster.alertmanager.firing(), NONE);
}

#[tokio::test(start_paused = true)]
async fn an_unstored_alert_is_found_again_although_its_rule_failed_at_another_time() {
    let mut cluster = Cluster::start(1).await;
    cluster.alertmanager.state.lock().refuses_lists = true;
    for name in ["a", "b"] {
        cluster.write(&[("__name__", name)], &[(crate::START_MS + 24_000, 1.0)]).await;
    }
    let expr = format!("({}) or max_over_time({{__name__=~'a|b'}}[3s])", between(30, 40));
    let rules = json!([{"alert": "Over", "expr": expr}]);
    cluster.store("ns", &file([group("g", "2s", rules)])).await;
    cluster.wait(20).await;
    cluster.faults.skipped_lines.store(true, Relaxed);
    cluster.wait(18).await;
    assert_eq!(cluster.alertmanager.firing(), [OVER]);
    assert_eq!(cluster.call("DELETE", "/config/v1/rules/ns", "").await.0, 202);
    cluster.stop("a");
    cluster.faults.skipped_lines.store(false, Relaxed);
    cluster.start_node("a");
    cluster.wait(60).await;
    cluster.alertmanager.state.lock().refuses_lists = false;
    cluster.wait(60).await;
    assert_eq!(cluster.alertmanager.firing(), NONE);
}

#[tokio::test(start_paused = true)]
async fn an_alert_that_ends_in_the_last_times_of_a_deleted_group_is_resolved() {
    let mut cluster = Cluster::start(1).await;
    cluster.alertmanager.state.lock().refuses_lists = true;
    let over = json!({"alert": "Over", "expr": between(30, 40)});
    let rules = json!([over, {"record": "waits", "expr": "absent({job='any'})"}]);
    cluster.store("ns", &file([group("g", "2s", rules)])).await;
    cluster.wait(20).await;
    cluster.faults.writes.store(true, Relaxed);
    cluster.wait(18).await;
    assert_eq!(cluster.alertmanager.firing(), [OVER]);
    cluster.stop("a");
    cluster.wait(40).await;
    cluster.faults.writes.store(false, Relaxed);
    cluster.start_node("a");
    cluster.wait(30).await;
    assert_eq!(cluster.call("DELETE", "/config/v1/rules/ns", "").await.0, 202);
    cluster.alertmanager.state.lock().refuses_lists = false;
    cluster.wait(130).await;
    assert_eq!(cluster.alertmanager.firing(), NONE);
}

#[tokio::test(start_paused = true)]
async fn a_renamed_alert_outlasts_a_flapping_store_and_a_slow_sender() {
    let times = [29, 35, 45, 60, 66, 70, 78, 100, 140].into_iter();
    for (rename_at, are_stored) in times.flat_map(|time| [(time, false), (time, true)]) {
        let cluster = Cluster::start(1).await;
        cluster.faults.stored_failures.store(are_stored, Relaxed);
        let rules = json!([{"alert": "On", "expr": "max_over_time(beat[10s])"}]);
        let mut backlog = Vec::new();
        for second in 0..260 {
            let flaps = (80..170).contains(&second) && (second - 80) % 13 < 11;
            cluster.faults.writes.store((30..65).contains(&second) || flaps, Relaxed);
            backlog.push((cluster.now_ms(), 1.0));
            if !(30..215).contains(&second) {
                cluster.write(&[("__name__", "beat")], &std::mem::take(&mut backlog)).await;
            }
            if [0, rename_at].contains(&second) {
                cluster
                    .store("ns", &file([group(&format!("g{second}"), "5s", rules.clone())]))
                    .await;
            }
            cluster.wait(1).await;
        }
        assert_eq!(cluster.alertmanager.ended(), NONE, "it held: {rename_at} {are_stored}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_alert_that_ended_outages_before_its_rule_moves_waits_no_further_minute() {
    for is_deleted in [true, false] {
        let mut cluster = Cluster::start(1).await;
        let rule =
            |name, to| json!({"alert": name, "expr": format!("({}) unless up", between(0, to))});
        let moving = json!([rule("Over", 40), rule("On", 9999)]);
        let stays = rule("Never", 0);
        let rules = json!([moving[0], moving[1], stays]);
        cluster.store("ns", &file([group("old", "2s", rules)])).await;
        cluster.wait(30).await;
        for turn in 0..4 {
            cluster.stop("a");
            cluster.wait(25).await;
            cluster.start_node("a");
            if turn == 3 {
                let old = (!is_deleted).then(|| group("old", "2s", json!([stays])));
                let groups = old.into_iter().chain([group("new", "2s", moving.clone())]);
                cluster.store("ns", &file(groups)).await;
            }
            cluster.wait(30).await;
        }
        assert_eq!(cluster.alertmanager.firing(), [ON], "{is_deleted}");
        assert_eq!(cluster.alertmanager.ended(), [OVER]);
    }
}

#[tokio::test(start_paused = true)]
async fn nor_until_its_deleted_group_has_evaluated_its_last_times() {
    let mut cluster = Cluster::start(1).await;
    let rule = |name, to| json!({"alert": name, "expr": format!("({}) unless up", between(0, to))});
    let rules = json!([rule("Over", 40), rule("On", 9999)]);
    cluster.store("ns", &file([group("old", "2s", rules.clone())])).await;
    cluster.wait(30).await;
    for _ in 0..3 {
        cluster.stop("a");
        cluster.wait(25).await;
        cluster.start_node("a");
        cluster.wait(35).await;
    }
    cluster.store("ns", &file([group("new", "2s", rules)])).await;
    cluster.wait(15).await;
    assert_eq!(cluster.alertmanager.ended(), [OVER]);
    cluster.stop("a");
    cluster.start_node("a");
    for _ in 0..200 {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        assert_eq!(cluster.alertmanager.firing(), [ON], "it fires again");
    }
    cluster.wait(200).await;
    assert_eq!(cluster.alertmanager.firing(), [ON]);
    assert!(!cluster.alertmanager.ended().contains(&ON.into()));
}

#[tokio::test(start_paused = true)]
async fn a_later_edit_and_a_restart_fire_nothing_that_a_replacement_has_resolved() {
    let mut cluster = Cluster::start(1).await;
    let over = json!([{"alert": "Over", "expr": between(25, 70)}]);
    let slow = group("slow", "1h", json!([{"alert": "Over", "expr": between(0, 0)}]));
    let other = |n| group("old", "2s", json!([{"record": format!("r{n}"), "expr": "vector(1)"}]));
    cluster.faults.writes.store(true, Relaxed);
    cluster.store("ns", &file([group("old", "2s", over.clone())])).await;
    cluster.wait(40).await;
    for n in 0..2 {
        cluster
            .store("ns", &file([other(n), group("new", "2s", over.clone()), slow.clone()]))
            .await;
        cluster.wait(10).await;
        cluster.faults.writes.store(false, Relaxed);
        cluster.wait(30).await;
    }
    assert_eq!(cluster.alertmanager.firing(), NONE);
    cluster.stop("a");
    cluster.start_node("a");
    for _ in 0..600 {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        assert_eq!(cluster.alertmanager.firing(), NONE);
    }
}

#[tokio::test(start_paused = true)]
async fn a_moved_alert_outlasts_the_outages_that_hold_back_the_series_it_reads() {
    let mut cluster = Cluster::start(1).await;
    let source =
        group("source", "2s", json!([{"record": "x", "expr": "count({job='any'}) or vector(1)"}]));
    let rules = json!([{"alert": "On", "expr": "last_over_time(x[10s])"}]);
    cluster.store("ns", &file([source.clone(), group("old", "2s", rules.clone())])).await;
    cluster.wait(30).await;
    cluster.store("ns", &file([source, group("new", "1h", rules)])).await;
    for _ in 0..5 {
        cluster.stop("a");
        cluster.wait(25).await;
        cluster.start_node("a");
        cluster.wait(30).await;
    }
    assert_eq!(cluster.alertmanager.ended(), NONE);
}

#[tokio::test(start_paused = true)]
async fn a_sender_that_tries_only_while_writes_fail_counts_as_stopped_once_they_have_worked_for_long_enough()
 {
    let cluster = Cluster::start(1).await;
    let rules = json!([{"alert": "On", "expr": "max_over_time(beat[10s])"}]);
    let mut backlog = Vec::new();
    for second in 0..300 {
        let is_out = second >= 30 && (second - 30) % 45 < 20;
        cluster.faults.writes.store(is_out, Relaxed);
        backlog.push((cluster.now_ms(), 1.0));
        if second < 30 {
            cluster.write(&[("__name__", "beat")], &std::mem::take(&mut backlog)).await;
        }
        if [0, 35].contains(&second) {
            cluster.store("ns", &file([group(&format!("g{second}"), "5s", rules.clone())])).await;
        }
        cluster.wait(1).await;
        assert!(second > 110 || cluster.alertmanager.ended().is_empty(), "at {second}");
    }
    assert_eq!(cluster.alertmanager.ended(), [ON]);
}

#[tokio::test(start_paused = true)]
async fn a_moved_alert_that_has_come_back_is_not_resolved_for_its_earlier_end() {
    for rename_at in [19, 60, 125, 175] {
        let mut cluster = Cluster::start(1).await;
        let rules = json!([{"alert": "On", "expr": "last_over_time(level[10s]) > 0"}]);
        let mut backlog = Vec::new();
        for second in 0..260 {
            backlog.push((cluster.now_ms(), f64::from(u8::from(!(25..100).contains(&second)))));
            if second < 20 || (second - 20) % 60 >= 40 {
                cluster.write(&[("__name__", "level")], &std::mem::take(&mut backlog)).await;
            }
            if [0, rename_at].contains(&second) {
                cluster
                    .store("ns", &file([group(&format!("g{second}"), "5s", rules.clone())]))
                    .await;
            }
            match second % 60 {
                20 => cluster.stop("a"),
                45 => cluster.start_node("a"),
                _ => {}
            }
            cluster.wait(1).await;
            assert!(
                second < 130 || cluster.alertmanager.is_firing("On"),
                "it holds: {rename_at} {second}"
            );
        }
    }
}
