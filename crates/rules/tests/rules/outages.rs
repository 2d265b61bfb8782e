//! What an outage does to rules: senders resend late, and nothing that went on may end.

use std::sync::atomic::Ordering::Relaxed;

use serde_json::json;

use crate::{NONE, between, cluster::Cluster, file, group, steps};

#[tokio::test(start_paused = true)]
async fn after_an_outage_rules_wait_for_senders_and_end_nothing_that_went_on() {
    for (is_total, resend_secs) in [(true, 5), (true, 40), (false, 5), (false, 40)] {
        let cluster = Cluster::start(1).await;
        let expr = "max_over_time(up[20s])";
        let rules = json!([{"record": "seen", "expr": expr}, {"alert": "Up", "expr": expr}]);
        cluster.store("ns", &group("g", "5s", rules).to_string()).await;
        let mut backlog = Vec::new();
        for second in 0..300 {
            let is_out = (40..100).contains(&second);
            cluster.faults.writes.store(is_out, Relaxed);
            cluster.faults.reads.store(is_out && is_total, Relaxed);
            backlog.push((cluster.now_ms(), 1.0));
            if !(40..100 + resend_secs).contains(&second) {
                cluster.write(&[("__name__", "up")], &std::mem::take(&mut backlog)).await;
            }
            cluster.wait(1).await;
        }
        let seen = cluster.samples("seen").await;
        assert!(seen.len() > 55 && steps(&seen) == [5000], "{is_total} {resend_secs}");
        assert_eq!(
            (cluster.alertmanager.is_firing("Up"), cluster.alertmanager.ended()),
            (true, vec![])
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_rename_just_before_an_outage_ends_nothing() {
    for outage_secs in [45, 400] {
        let cluster = Cluster::start(1).await;
        let rules =
            json!([{"record": "one", "expr": "vector(1)"}, {"alert": "On", "expr": "vector(1)"}]);
        cluster.store("ns", &file([group("old", "10s", rules.clone())])).await;
        cluster.wait(40).await;
        cluster.store("ns", &file([group("new", "10s", rules)])).await;
        cluster.wait(3).await;
        cluster.faults.writes.store(true, Relaxed);
        cluster.wait(outage_secs).await;
        cluster.faults.writes.store(false, Relaxed);
        cluster.wait(150).await;
        assert_eq!(cluster.alertmanager.ended(), NONE, "{outage_secs}");
        assert_eq!(cluster.call("DELETE", "/config/v1/rules/ns", "").await.0, 202);
        cluster.wait(300).await;
        assert_eq!(cluster.alertmanager.firing(), NONE);
    }
}

#[tokio::test(start_paused = true)]
async fn an_outage_that_began_between_two_times_ends_nothing() {
    assert_eq!(ended_by_an_outage_within_an_interval(&[0, 2, 3, 4, 5, 6, 7, 8, 9]).await, NONE);
}

/// This group's time falls after the outage and before the resend.
#[tokio::test(start_paused = true)]
async fn an_outage_that_lies_wholly_between_two_times_ends_nothing() {
    assert_eq!(ended_by_an_outage_within_an_interval(&[1]).await, NONE);
}

/// A group's number decides its times.
async fn ended_by_an_outage_within_an_interval(groups: &[usize]) -> Vec<String> {
    let cluster = Cluster::start(1).await;
    let rules = |n: usize| json!([{"alert": format!("Up{n}"), "expr": "max_over_time(up[10s])"}]);
    cluster
        .store("ns", &file(groups.iter().map(|&n| group(&format!("g{n}"), "1m", rules(n)))))
        .await;
    let mut backlog = Vec::new();
    for second in 0..300 {
        cluster.faults.writes.store((100..150).contains(&second), Relaxed);
        backlog.push((cluster.now_ms(), 1.0));
        if !(100..155).contains(&second) {
            cluster.write(&[("__name__", "up")], &std::mem::take(&mut backlog)).await;
        }
        cluster.wait(1).await;
    }
    assert_eq!(cluster.alertmanager.firing().len(), groups.len());
    cluster.alertmanager.ended()
}

/// Two senders write each second. They are held from second 100, and resend at these seconds.
/// `event` is called before each second.
async fn assert_nothing_is_missed(
    interval: &str,
    resend_at: [u32; 2],
    event: impl AsyncFn(&mut Cluster, u32),
) {
    let mut cluster = Cluster::start(2).await;
    cluster.set_members(&["a"]);
    let seen = "max_over_time(up[10s])";
    let groups = (0..10).flat_map(|n| {
        let labels = json!({"n": n.to_string()});
        let sum = json!([{"record": "sum", "expr": format!("sum({seen})"), "labels": labels}]);
        let alerts = json!([
            {"alert": "Up", "expr": seen, "labels": labels},
            {"alert": "Sum", "expr": format!("last_over_time(sum{{n='{n}'}}[70s])")},
        ]);
        [group(&format!("s{n}"), interval, sum), group(&format!("a{n}"), interval, alerts)]
    });
    let mut backlogs = [Vec::new(), Vec::new()];
    for second in 0..330 {
        event(&mut cluster, second).await;
        for (sender, backlog) in backlogs.iter_mut().enumerate() {
            backlog.push((cluster.now_ms(), 1.0));
            if !(100..resend_at[sender]).contains(&second) {
                let labels = [("__name__", "up"), ("sender", &sender.to_string())];
                cluster.write(&labels, &std::mem::take(backlog)).await;
            }
        }
        if second == 0 {
            cluster.store("ns", &file(groups.clone())).await;
        }
        cluster.wait(1).await;
        assert_eq!(cluster.alertmanager.ended(), NONE, "at {second}");
    }
    assert_eq!(cluster.alertmanager.firing().len(), 30);
    for n in 0..10 {
        let sums = cluster.samples(&format!("sum{{n='{n}'}}")).await;
        assert!(sums.len() >= 5 && steps(&sums).len() == 1, "{sums:?}");
        assert!(sums.iter().all(|sum| sum.1 == 2.0), "{sums:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_sum_waits_for_the_slower_of_its_senders() {
    for (interval, is_total) in [("5s", true), ("5s", false), ("1m", true), ("1m", false)] {
        assert_nothing_is_missed(interval, [155, 190], async |cluster, second| {
            cluster.faults.writes.store((100..150).contains(&second), Relaxed);
            cluster.faults.reads.store((100..150).contains(&second) && is_total, Relaxed);
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_stop_of_the_only_node_ends_nothing() {
    assert_nothing_is_missed("30s", [130, 130], async |cluster, second| match second {
        0 => cluster.stop("b"),
        100 => cluster.stop("a"),
        125 => cluster.start_node("a"),
        _ => {}
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_restart_just_before_or_during_an_outage_ends_nothing() {
    for restart_at in [95, 99, 120, 149, 152] {
        assert_nothing_is_missed("30s", [155, 155], async |cluster, second| {
            cluster.faults.writes.store((100..150).contains(&second), Relaxed);
            if second == restart_at {
                cluster.stop("a");
                cluster.start_node("a");
            }
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_group_that_moves_as_an_outage_ends_still_waits_for_senders() {
    assert_nothing_is_missed("30s", [160, 160], async |cluster, second| {
        cluster.faults.writes.store((100..150).contains(&second), Relaxed);
        if second == 150 {
            cluster.set_members(&["b"]);
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn even_if_the_probes_that_failed_have_been_stored_since() {
    assert_nothing_is_missed("30s", [230, 230], async |cluster, second| {
        cluster.faults.stored_failures.store(true, Relaxed);
        cluster.faults.writes.store((100..200).contains(&second), Relaxed);
        if second == 200 {
            cluster.set_members(&["b"]);
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn times_that_were_skipped_or_refused_are_made_up_for_by_any_node() {
    for (is_refused, moves) in [(false, false), (false, true), (true, false)] {
        let cluster = Cluster::start(2).await;
        cluster.set_members(&["a"]);
        cluster.write_pods(1).await;
        let rules = json!([
            {"record": "copy", "expr": "up"},
            {"record": "brief", "expr": between(60, 70)},
        ]);
        cluster.store("ns", &group("g", "2s", rules).to_string()).await;
        cluster.wait(20).await;
        let faults = &cluster.faults;
        let fault = if is_refused { &faults.refused_samples } else { &faults.late_samples };
        fault.store(true, Relaxed);
        cluster.wait(100).await;
        fault.store(false, Relaxed);
        cluster.set_members(&[if moves { "b" } else { "a" }]);
        cluster.wait(100).await;
        let copy = cluster.samples("copy").await;
        assert!(copy.len() > 105 && steps(&copy) == [2000], "{is_refused} {moves}: {copy:?}");
        assert_eq!((cluster.samples("brief").await.len(), cluster.now("brief").await), (5, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn so_are_those_that_met_damage_once_it_is_cured() {
    let mut holes = Vec::new();
    for in_writes in [false, true] {
        let cluster = Cluster::start(1).await;
        let rules = json!([{"record": "copy", "expr": "up or vector(1)"}]);
        cluster.store("ns", &group("g", "2s", rules).to_string()).await;
        cluster.wait(20).await;
        let faults = &cluster.faults;
        let fault = if in_writes { &faults.damaged_writes } else { &faults.damaged_reads };
        fault.store(true, Relaxed);
        cluster.wait(100).await;
        fault.store(false, Relaxed);
        cluster.wait(100).await;
        let copy = cluster.samples("copy").await;
        holes.extend((copy.len() <= 105 || steps(&copy) != [2000]).then_some(in_writes));
    }
    assert_eq!(holes, [false; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_node_with_no_map_renews_alerts_and_resolves_none_until_it_has_one() {
    let cluster = Cluster::start(1).await;
    let rules =
        json!([{"alert": "Over", "expr": between(0, 30)}, {"alert": "On", "expr": "vector(1)"}]);
    cluster.store("ns", &group("g", "2s", rules).to_string()).await;
    cluster.wait(20).await;
    cluster.alertmanager.state.lock().is_down = true;
    cluster.wait(20).await;
    // For all that this node knows, another has seen the alert fire again.
    cluster.faults.reads.store(true, Relaxed);
    cluster.wait(5).await;
    cluster.alertmanager.state.lock().is_down = false;
    cluster.wait(150).await;
    assert_eq!(cluster.alertmanager.ended(), NONE);
    cluster.faults.reads.store(false, Relaxed);
    cluster.wait(5).await;
    assert_eq!(cluster.alertmanager.firing(), [r#"{"alertname":"On"}"#]);
}

#[tokio::test(start_paused = true)]
async fn a_rename_at_any_point_of_an_outage_loses_no_time_and_no_start() {
    for rename_at in [95, 120, 152] {
        let cluster = Cluster::start(1).await;
        let groups = |name| {
            file((0..5).map(|n| {
                let expr = "max_over_time(up[10s])";
                let labels = json!({"n": n.to_string()});
                let rules = json!([
                    {"record": "seen", "expr": expr, "labels": labels},
                    {"alert": "Up", "expr": expr, "for": "1m", "labels": labels},
                ]);
                group(&format!("{name}{n}"), "30s", rules)
            }))
        };
        let mut backlog = Vec::new();
        for second in 0..350 {
            cluster.faults.writes.store((100..150).contains(&second), Relaxed);
            backlog.push((cluster.now_ms(), 1.0));
            if !(100..185).contains(&second) {
                cluster.write(&[("__name__", "up")], &std::mem::take(&mut backlog)).await;
            }
            if [0, rename_at].contains(&second) {
                cluster.store("ns", &groups(second)).await;
            }
            cluster.wait(1).await;
        }
        assert_eq!(
            (cluster.alertmanager.ended(), cluster.alertmanager.firing().len()),
            (vec![], 5)
        );
        assert_eq!(cluster.now("changes(ALERTS_FOR_STATE[1h]) > 0").await, 0, "{rename_at}");
        for n in 0..5 {
            // The two groups' times differ, so one step may be up to two intervals.
            let steps = steps(&cluster.samples(&format!("seen{{n='{n}'}}")).await);
            assert!(steps.iter().all(|&step| step < 60_000), "{rename_at}: {steps:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_alert_that_was_sent_but_never_stored_is_resolved_with_its_group() {
    let mut cluster = Cluster::start(1).await;
    let rules = json!([{"alert": "Brief", "expr": between(30, 9999)}]);
    cluster.store("ns", &group("g", "2s", rules).to_string()).await;
    cluster.wait(20).await;
    cluster.faults.writes.store(true, Relaxed);
    cluster.wait(20).await;
    assert_eq!(cluster.call("DELETE", "/config/v1/rules/ns", "").await.0, 202);
    cluster.stop("a");
    cluster.faults.writes.store(false, Relaxed);
    cluster.start_node("a");
    cluster.wait(120).await;
    assert_eq!(cluster.alertmanager.firing(), NONE);
}

#[tokio::test(start_paused = true)]
async fn a_silent_sender_counts_as_stopped_until_it_resends() {
    // Either the cluster is sound, or the sender backs off for two minutes after an outage.
    for outage in [0..0, 100..150] {
        let cluster = Cluster::start(1).await;
        let expr = "max_over_time(up[10s])";
        let rules = json!([
            {"record": "seen", "expr": expr},
            {"alert": "Up", "expr": expr},
            {"alert": "Kept", "expr": expr, "keep_firing_for": "5m"},
        ]);
        cluster.store("ns", &group("g", "5s", rules).to_string()).await;
        let mut backlog = Vec::new();
        for second in 0..400 {
            cluster.faults.writes.store(outage.contains(&second), Relaxed);
            backlog.push((cluster.now_ms(), 1.0));
            if !(100..270).contains(&second) {
                cluster.write(&[("__name__", "up")], &std::mem::take(&mut backlog)).await;
            }
            cluster.wait(1).await;
        }
        // The mock notes the end, and again that it had ended when the alert came back.
        assert_eq!(cluster.alertmanager.ended(), [r#"{"alertname":"Up"}"#; 2]);
        assert_eq!(cluster.alertmanager.firing().len(), 2);
        assert_eq!(steps(&cluster.samples("seen").await), [5000]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_cut_off_renews_its_alerts_for_an_hour_at_most() {
    let cluster = Cluster::start(1).await;
    let rules = json!([{"alert": "On", "expr": "vector(1)"}]);
    cluster.store("ns", &group("g", "1m", rules).to_string()).await;
    cluster.wait(70).await;
    cluster.faults.reads.store(true, Relaxed);
    cluster.faults.writes.store(true, Relaxed);
    cluster.wait(3500).await;
    assert_eq!(
        (cluster.alertmanager.is_firing("On"), cluster.alertmanager.ended()),
        (true, vec![])
    );
    cluster.wait(450).await;
    assert_eq!(cluster.alertmanager.firing(), NONE);
}

#[tokio::test(start_paused = true)]
async fn a_group_waits_until_its_senders_have_resent_in_any_order_and_no_longer() {
    for (resend_at, is_in_order) in [(152, true), (180, true), (180, false)] {
        let cluster = Cluster::start(1).await;
        let rules = json!([{"record": "beats", "expr": "count_over_time(beat[10s])"}]);
        let mut backlog = Vec::new();
        for second in 0..resend_at + 17 {
            cluster.faults.writes.store((100..150).contains(&second), Relaxed);
            backlog.push((cluster.now_ms(), 1.0));
            if !(100..resend_at).contains(&second) {
                cluster.write(&[("__name__", "beat")], &std::mem::take(&mut backlog)).await;
            } else if second >= 150 && !is_in_order {
                cluster.write(&[("__name__", "beat")], &[backlog.pop().unwrap()]).await;
            }
            if second == 20 {
                cluster.store("ns", &group("g", "5s", rules.clone()).to_string()).await;
            }
            cluster.wait(1).await;
        }
        let beats = cluster.samples("beats").await;
        assert!(
            beats.iter().all(|sample| sample.1 == 10.0) && steps(&beats) == [5000],
            "{beats:?}"
        );
        assert!(cluster.now_ms() - beats.last().unwrap().0 < 6000, "{resend_at}: {beats:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_alert_that_fired_while_writes_failed_ends_with_its_rule() {
    for (created_at, has_replacement) in [(0, false), (0, true), (25, false), (25, true)] {
        let cluster = Cluster::start(1).await;
        let rules = |expr| json!([{"alert": "Brief", "expr": expr}]);
        let brief = rules(format!("{} or {}", between(0, 15), between(30, 9999)));
        for second in 0..300 {
            cluster.faults.writes.store((20..200).contains(&second), Relaxed);
            if second == created_at {
                cluster.store("ns", &file([group("old", "2s", brief.clone())])).await;
            } else if second == 50 {
                assert!(cluster.alertmanager.is_firing("Brief"));
                let replacement = has_replacement.then(|| group("new", "2s", rules(between(0, 0))));
                cluster.store("ns", &file(replacement)).await;
            }
            cluster.wait(1).await;
        }
        assert_eq!(cluster.alertmanager.firing(), NONE, "{created_at} {has_replacement}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_removed_rule_that_waits_does_not_fire_again_what_its_replacement_has_resolved() {
    assert_stays_resolved_beside("1m").await;
}

#[tokio::test(start_paused = true)]
async fn a_removed_rule_that_waits_for_minutes_fires_nothing_again() {
    assert_stays_resolved_beside("5m").await;
}

async fn assert_stays_resolved_beside(interval: &str) {
    let cluster = Cluster::start(1).await;
    let rules = json!([{"alert": "Over", "expr": between(0, 50)}]);
    cluster.store("ns", &file([group("old", "2s", rules.clone())])).await;
    cluster.wait(30).await;
    // The slow group has the name too, and so is waited for.
    let slow = group("slow", interval, json!([{"alert": "Over", "expr": between(0, 0)}]));
    cluster.store("ns", &file([group("new", "2s", rules), slow])).await;
    cluster.wait(25).await;
    for _ in 0..240 {
        cluster.wait(1).await;
        assert_eq!(cluster.alertmanager.firing(), NONE);
    }
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_is_removed_after_a_long_outage_is_resolved_by_its_next_evaluator() {
    for has_replacement in [false, true] {
        let mut cluster = Cluster::start(1).await;
        let rules = json!([{"alert": "Over", "expr": between(0, 40)}]);
        cluster.store("ns", &file([group("old", "2s", rules.clone())])).await;
        cluster.wait(30).await;
        cluster.faults.writes.store(true, Relaxed);
        cluster.wait(260).await;
        cluster.store("ns", &file(has_replacement.then(|| group("new", "2s", rules)))).await;
        cluster.stop("a");
        cluster.faults.writes.store(false, Relaxed);
        cluster.start_node("a");
        cluster.wait(90).await;
        assert_eq!(cluster.alertmanager.ended(), [r#"{"alertname":"Over"}"#], "{has_replacement}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_removed_rule_is_resolved_although_outages_follow_each_other() {
    let cluster = Cluster::start(1).await;
    let rules = json!([{"alert": "Over", "expr": "vector(1)"}]);
    cluster.store("ns", &file([group("old", "2s", rules)])).await;
    cluster.wait(30).await;
    cluster.store("ns", &file([])).await;
    for second in 0..300 {
        cluster.faults.reads.store(second % 50 < 25, Relaxed);
        cluster.wait(1).await;
    }
    assert_eq!(cluster.alertmanager.firing(), NONE);
}

#[tokio::test(start_paused = true)]
async fn a_group_that_waits_fires_nothing_on_what_it_recorded_earlier() {
    let cluster = Cluster::start(1).await;
    let annotations = json!({"about": "{{query `spike`}}"});
    let rules = json!([
        {"record": "spike", "expr": between(20, 30)},
        {"alert": "Lasting", "expr": "spike", "for": "20s"},
        {"alert": "Other", "expr": between(40, 999), "annotations": annotations},
    ]);
    cluster.store("ns", &group("g", "5s", rules).to_string()).await;
    cluster.wait(30).await;
    cluster.faults.writes.store(true, Relaxed);
    cluster.wait(60).await;
    assert_eq!(cluster.alertmanager.firing(), [r#"{"alertname":"Other"}"#]);
}

#[tokio::test(start_paused = true)]
async fn a_group_that_waits_fires_on_a_pattern_of_names_that_it_does_not_record() {
    let cluster = Cluster::start(1).await;
    let rules = json!([
        {"record": "spike", "expr": between(20, 30)},
        {"alert": "Lasting", "expr": "{__name__=~'sp.+'}", "for": "20s"},
        {"alert": "Other", "expr": format!("{{__name__=~'a|b'}} or ({})", between(40, 999))},
    ]);
    cluster.store("ns", &group("g", "5s", rules).to_string()).await;
    cluster.wait(30).await;
    cluster.faults.writes.store(true, Relaxed);
    cluster.wait(60).await;
    assert_eq!(cluster.alertmanager.firing(), [r#"{"alertname":"Other"}"#]);
}

#[tokio::test(start_paused = true)]
async fn a_quick_restart_holds_back_no_group() {
    let mut cluster = Cluster::start(1).await;
    let rules = |n| json!([{"record": format!("r{n}"), "expr": "absent({__name__=~'u.'})"}]);
    cluster.store("ns", &file((0..20).map(|n| group(&format!("g{n}"), "1m", rules(n))))).await;
    cluster.wait(130).await;
    cluster.stop("a");
    cluster.start_node("a");
    for _ in 0..70 {
        cluster.wait(1).await;
        assert_eq!(cluster.now("last_over_time({__name__=~'r.+'}[70s])").await, 20);
    }
}

#[tokio::test(start_paused = true)]
async fn a_short_stop_of_the_only_node_between_two_probes_ends_nothing() {
    for start_at in [106, 115, 128] {
        assert_nothing_is_missed("1m", [start_at + 4; 2], async |cluster, second| match second {
            0 => cluster.stop("b"),
            100 => cluster.stop("a"),
            _ if second == start_at => cluster.start_node("a"),
            _ => {}
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_renamed_rules_alert_is_renewed_in_time_for_a_clock_that_stands_still_for_90_s() {
    let cluster = Cluster::start(1).await;
    let rules = json!([{"alert": "Always", "expr": between(0, 9999)}]);
    cluster.store("ns", &file([group("old", "2s", rules.clone())])).await;
    cluster.wait(30).await;
    cluster.store("ns", &file([group("new", "1h", rules)])).await;
    cluster.wait(15).await;
    cluster.faults.writes.store(true, Relaxed);
    for second in 0..400 {
        cluster.wait(1).await;
        assert_eq!(cluster.alertmanager.firing_after(90_000).len(), 1, "after {second} s");
    }
}

#[tokio::test(start_paused = true)]
async fn after_an_outage_no_alert_fires_on_what_another_group_recorded_before_it() {
    assert_spike_fires_nothing(true, "or vector(0)").await;
}

#[tokio::test(start_paused = true)]
async fn while_writes_fail_no_alert_fires_on_the_last_sample_before() {
    assert_spike_fires_nothing(false, "or vector(0)").await;
}

#[tokio::test(start_paused = true)]
async fn no_alert_fires_on_a_recorded_series_that_ended_in_an_outage() {
    assert_spike_fires_nothing(true, "unless other").await;
}

async fn assert_spike_fires_nothing(is_total: bool, rest: &str) {
    let cluster = Cluster::start(1).await;
    let spike = format!("({}) {rest}", between(20, 30));
    let alerts = json!([
        {"alert": "Lasting", "expr": "spike > 0", "for": "20s"},
        {"alert": "Held", "expr": "steady", "for": "50s"},
    ]);
    let records =
        json!([{"record": "spike", "expr": spike}, {"record": "steady", "expr": "vector(1)"}]);
    cluster.store("ns", &file([group("r", "5s", records), group("a", "5s", alerts)])).await;
    for second in 0..200 {
        cluster.faults.writes.store((30..90).contains(&second), Relaxed);
        cluster.faults.reads.store((30..90).contains(&second) && is_total, Relaxed);
        cluster.wait(1).await;
    }
    assert_eq!(cluster.alertmanager.ended(), NONE);
    assert_eq!(cluster.alertmanager.firing(), [r#"{"alertname":"Held"}"#]);
}

#[tokio::test(start_paused = true)]
async fn groups_that_keep_moving_through_two_outages_end_nothing() {
    assert_nothing_is_missed("30s", [200, 230], async |cluster, second| {
        let is_out = (100..150).contains(&second) || (165..195).contains(&second);
        cluster.faults.writes.store(is_out, Relaxed);
        cluster.set_members(&[["a", "b"][second as usize / 20 % 2]]);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_time_stood_still_in_an_outage_waits_for_senders() {
    for (end, is_total) in [(140, true), (220, true), (220, false)] {
        assert_nothing_is_missed("5s", [end + 6, end + 30], async |cluster, second| {
            cluster.faults.writes.store((100..end).contains(&second), Relaxed);
            cluster.faults.reads.store((100..end).contains(&second) && is_total, Relaxed);
            if second == 100 || second == end + 2 {
                let millis = if second == 100 { cluster.now_ms() } else { 0 };
                cluster.faults.map_time_ms.store(millis, Relaxed);
            }
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_pause_of_all_nodes_ends_nothing() {
    let cluster = Cluster::start(1).await;
    let rules = |n| json!([{"alert": format!("Up{n}"), "expr": "max_over_time(up[20s])"}]);
    cluster.store("ns", &file((0..6).map(|n| group(&format!("g{n}"), "10s", rules(n))))).await;
    let mut backlog = Vec::new();
    for second in 0..200 {
        if second == 60 {
            backlog.extend((0..40).map(|n| (cluster.now_ms() + 1000 * n, 1.0)));
            tokio::time::advance(std::time::Duration::from_secs(40)).await;
        }
        backlog.push((cluster.now_ms(), 1.0));
        if !(60..66).contains(&second) {
            cluster.write(&[("__name__", "up")], &std::mem::take(&mut backlog)).await;
        }
        cluster.wait(1).await;
    }
    assert_eq!((cluster.alertmanager.ended(), cluster.alertmanager.firing().len()), (vec![], 6));
}

/// Writes fail from second 40 to 80. A series of `dead` has stopped, so its readers wait in full.
async fn after_an_outage_with_a_dead_series(groups: Vec<serde_json::Value>) -> Cluster {
    let cluster = Cluster::start(1).await;
    cluster.write(&[("__name__", "dead")], &[(cluster.now_ms(), 1.0)]).await;
    cluster.store("ns", &file(groups)).await;
    for second in 0..240 {
        cluster.faults.writes.store((40..80).contains(&second), Relaxed);
        cluster.wait(1).await;
    }
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_waiting_group_fires_nothing_on_what_it_has_yet_to_store() {
    let rules = json!([
        {"alert": "Above", "expr": "spike", "for": "20s"},
        {"record": "spike", "expr": format!("({}) unless dead < 0", between(30, 40))},
        {"alert": "Cause", "expr": between(50, 999)},
        {"alert": "Symptom", "expr": format!("({}) unless on () ALERTS{{alertname='Cause'}}", between(50, 999))},
    ]);
    let cluster = after_an_outage_with_a_dead_series(vec![group("g", "5s", rules)]).await;
    assert_eq!(cluster.alertmanager.ended(), NONE);
    assert_eq!(cluster.alertmanager.firing(), [r#"{"alertname":"Cause"}"#]);
}

#[tokio::test(start_paused = true)]
async fn an_alert_that_began_and_ended_while_its_group_waited_is_sent() {
    let rules = json!([
        {"record": "level", "expr": format!("({}) or 0 * sum(dead)", between(45, 110))},
        {"alert": "Level", "expr": "level > 0"},
    ]);
    let cluster = after_an_outage_with_a_dead_series(vec![group("g", "5s", rules)]).await;
    assert_eq!(cluster.alertmanager.state.lock().fired, [r#"{"alertname":"Level"}"#.into()].into());
    assert_eq!(cluster.alertmanager.firing(), NONE);
}

#[tokio::test(start_paused = true)]
async fn after_an_outage_a_group_stays_behind_the_one_that_it_reads() {
    let base = json!([
        {"record": "first", "expr": "sum(dead) * time()"},
        {"record": "second", "expr": "first"},
        {"record": "level", "expr": "second"},
    ]);
    let copy = json!([{"record": "copy", "expr": "level"}]);
    let groups = vec![group("base", "5s", base), group("reader", "5s", copy)];
    let copies = after_an_outage_with_a_dead_series(groups).await.samples("copy").await;
    assert!(copies.len() > 44 && steps(&copies) == [5000], "{copies:?}");
    assert!(copies.iter().all(|sample| sample.0 as f64 / 1000.0 - sample.1 <= 10.0), "{copies:?}");
}

#[tokio::test(start_paused = true)]
async fn a_group_waits_for_the_last_request_of_a_sender() {
    let cluster = Cluster::start(1).await;
    let rules = json!([{"record": "sum", "expr": "sum_over_time(delta[30s])"}]);
    for second in 0..260 {
        cluster.faults.writes.store((129..165).contains(&second), Relaxed);
        let sent = match second {
            140 => None,
            190 => Some(140),
            _ => (second % 10 == 0).then_some(second),
        };
        for at in sent.into_iter().chain((second == 190).then_some(190)) {
            cluster.write(&[("__name__", "delta")], &[(crate::START_MS + 1000 * at, 1.0)]).await;
        }
        if second == 40 {
            cluster.store("ns", &group("g", "5s", rules.clone()).to_string()).await;
        }
        cluster.wait(1).await;
    }
    let sums = cluster.samples("sum").await;
    assert!(sums.len() > 40 && sums.iter().all(|sample| sample.1 == 3.0), "{sums:?}");
}

#[tokio::test(start_paused = true)]
async fn groups_that_share_a_name_or_read_each_other_go_on_after_an_outage() {
    for records in [&["x", "x"][..], &["x", "y"], &["x", "y", "z"]] {
        let cluster = Cluster::start(1).await;
        let groups = (0..records.len()).map(|n| {
            let rules = json!([
                {"record": records[n], "expr": "time()", "labels": {"n": n.to_string()}},
                {"alert": "Low", "expr": format!("{} < 0", records[(n + 1) % records.len()])},
            ]);
            group(&format!("g{n}"), "5s", rules)
        });
        cluster.store("ns", &file(groups)).await;
        for second in 0..140 {
            cluster.faults.writes.store((40..70).contains(&second), Relaxed);
            cluster.wait(1).await;
        }
        let current = cluster.now("last_over_time({__name__=~'x|y|z'}[10s])").await;
        assert_eq!(current, records.len(), "{records:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_ended_alert_goes_while_its_node_is_stopped_again_and_again() {
    let mut cluster = Cluster::start(1).await;
    let rules = json!([{"alert": "Over", "expr": format!("({}) unless up", between(0, 40))}]);
    cluster.store("ns", &group("g", "2s", rules).to_string()).await;
    cluster.wait(30).await;
    for _ in 0..4 {
        cluster.stop("a");
        cluster.wait(25).await;
        cluster.start_node("a");
        cluster.wait(30).await;
    }
    assert_eq!(cluster.alertmanager.firing(), NONE, "it lingers");
}

#[tokio::test(start_paused = true)]
async fn an_alertmanager_that_restarts_in_an_outage_hears_the_alerts_again() {
    let cluster = Cluster::start(1).await;
    let rules = json!([{"alert": "On", "expr": "vector(1)"}]);
    cluster.store("ns", &group("g", "2s", rules).to_string()).await;
    cluster.wait(20).await;
    cluster.faults.reads.store(true, Relaxed);
    cluster.wait(100).await;
    *cluster.alertmanager.state.lock() = Default::default();
    cluster.wait(70).await;
    assert!(cluster.alertmanager.is_firing("On"));
}

#[tokio::test(start_paused = true)]
async fn an_alert_on_a_recorded_series_keeps_its_state_while_that_is_owed() {
    let cluster = Cluster::start(1).await;
    let records = json!([{"record": "fault", "expr": between(20, 9999)}]);
    let alerts = json!([
        {"alert": "Lasting", "expr": "fault > 0", "for": "20s"},
        {"alert": "Recent", "expr": "last_over_time(fault[10s])"},
        {"alert": "Lacking", "expr": format!("absent_over_time(fault[10s]) and on () {}", between(35, 999))},
    ]);
    cluster.store("ns", &file([group("r", "5s", records), group("a", "5s", alerts)])).await;
    cluster.wait(35).await;
    cluster.faults.writes.store(true, Relaxed);
    cluster.wait(40).await;
    let holding = [r#"{"alertname":"Lasting"}"#, r#"{"alertname":"Recent"}"#];
    assert_eq!(cluster.alertmanager.firing(), holding);
    cluster.faults.writes.store(false, Relaxed);
    cluster.wait(15).await;
    assert!(cluster.alertmanager.is_firing("Lasting"));
    cluster.wait(100).await;
    assert_eq!((cluster.alertmanager.firing().len(), cluster.alertmanager.ended()), (2, vec![]));
}

#[tokio::test(start_paused = true)]
async fn an_alert_whose_records_were_late_keeps_its_start() {
    let cluster = Cluster::start(1).await;
    let rules = json!([{"alert": "On", "expr": "max_over_time({job='any', alertname=''}[10s])"}]);
    let mut backlog = Vec::new();
    for second in 0..250 {
        cluster.faults.writes.store((30..90).contains(&second), Relaxed);
        backlog.push((cluster.now_ms(), 1.0));
        if !(30..95).contains(&second) {
            let labels = [("__name__", "up"), ("job", "any")];
            cluster.write(&labels, &std::mem::take(&mut backlog)).await;
        }
        if second == 0 {
            cluster.store("ns", &group("g", "2s", rules.clone()).to_string()).await;
        }
        cluster.wait(1).await;
    }
    let starts = cluster.alertmanager.state.lock().starts.clone();
    assert_eq!(starts.len(), 1, "{starts:?}");
}

#[tokio::test(start_paused = true)]
async fn an_alert_waits_for_the_recorded_series_of_a_source_tenant() {
    let mut cluster = Cluster::start(1).await;
    let records = json!([{"record": "beat", "expr": "vector(1)"}]);
    cluster.store("ns", &group("r", "5s", records).to_string()).await;
    let mut alerts =
        group("a", "5s", json!([{"alert": "On", "expr": "last_over_time(beat[10s])"}]));
    alerts["source_tenants"] = json!([cluster.tenant]);
    cluster.tenant = serde_json::from_value(json!("ops")).unwrap();
    cluster.store("ns", &alerts.to_string()).await;
    cluster.wait(30).await;
    cluster.faults.writes_of_default_tenant.store(true, Relaxed);
    cluster.wait(100).await;
    assert_eq!((cluster.alertmanager.firing().len(), cluster.alertmanager.ended()), (1, vec![]));
}
