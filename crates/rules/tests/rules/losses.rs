//! A lost file or object fails what needs it, and keeps back no other rule.

use std::sync::atomic::Ordering::Relaxed;

use serde_json::json;
use treering_core::Signal;

use crate::{NONE, START_MS, between, cluster::Cluster, file, group, steps};

#[tokio::test(start_paused = true)]
async fn rules_that_need_a_lost_file_hold_their_group_no_longer_than_one_of_them() {
    let cluster = Cluster::start(1).await;
    let long = (0..20).map(|n| json!({"record": format!("r{n}"), "expr": "rate(x[2d])"}));
    let alerts = [("Soon", 30), ("Later", 150)]
        .map(|(name, from)| json!({"alert": name, "expr": between(from, 1000)}));
    cluster.store("ns", &group("g", "10s", long.chain(alerts).collect()).to_string()).await;
    cluster.wait(20).await;
    *cluster.faults.lost.lock() = Some((Signal::Metrics, START_MS - 3_600_000));
    cluster.wait(100).await;
    assert!(cluster.alertmanager.is_firing("Soon"));
    cluster.wait(60).await;
    assert!(cluster.alertmanager.is_firing("Later"));
    assert_eq!(cluster.groups().await[0]["rules"][19]["lastError"], "object x is missing");
}

#[tokio::test(start_paused = true)]
async fn a_lost_file_of_lines_stops_no_group() {
    let mut cluster = Cluster::start(1).await;
    let rules = |name| json!([{"alert": name, "expr": between(100, 1000)}]);
    cluster.store("ns", &group("old", "2s", rules("Old")).to_string()).await;
    cluster.wait(100).await;
    cluster.stop("a");
    *cluster.faults.lost.lock() = Some((Signal::Logs, START_MS + 10_000));
    cluster.start_node("a");
    cluster.store("ns", &group("new", "2s", rules("New")).to_string()).await;
    cluster.wait(8).await;
    assert!(cluster.alertmanager.is_firing("New"));
    cluster.wait(50).await;
    assert!(cluster.alertmanager.is_firing("Old"));
}

#[tokio::test(start_paused = true)]
async fn a_lost_object_of_groups_is_named_and_resolves_nothing() {
    for is_from_an_older_release in [false, true] {
        let mut cluster = Cluster::start(1).await;
        let rules = group("g", "2s", json!([{"alert": "On", "expr": "vector(1)"}])).to_string();
        cluster.store("ns", &rules).await;
        if is_from_an_older_release {
            cluster.lose("rules/made").await;
        }
        cluster.wait(15).await;
        cluster.lose("rules/groups").await;
        cluster.wait(60).await;
        assert_eq!(
            (cluster.alertmanager.ended(), cluster.alertmanager.firing().len()),
            (vec![], 1)
        );

        cluster.stop("a");
        cluster.start_node("a");
        for (method, path) in [("POST", "/config/v1/rules/ns"), ("GET", "/api/v1/rules")] {
            let (status, reply) = cluster.call(method, path, &rules).await;
            assert!(status == 500 && reply.contains("object rules/groups/"), "{status} {reply}");
        }
        cluster.lose("rules/made").await;
        cluster.store("ns", &rules).await;
        assert_eq!(cluster.groups().await[0]["name"], "g");
    }
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_needs_a_lost_file_leaves_no_hole_in_the_others() {
    for interval in [1, 2, 5, 10] {
        let cluster = Cluster::start(1).await;
        let rules = json!([
            {"record": "long", "expr": "rate(x[2d])"},
            {"record": "sound", "expr": "vector(1)"},
        ]);
        cluster.store("ns", &group("g", &format!("{interval}s"), rules).to_string()).await;
        cluster.wait(20).await;
        *cluster.faults.lost.lock() = Some((Signal::Metrics, START_MS - 3_600_000));
        cluster.wait(400).await;
        let sound = cluster.samples("sound").await;
        assert_eq!(steps(&sound), [1000 * interval]);
        assert!(cluster.now_ms() - sound.last().unwrap().0 <= 3000 * interval, "{interval}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_object_of_other_groups_keeps_no_removed_rule_going() {
    let cluster = Cluster::start(1).await;
    let rules =
        json!([{"alert": "On", "expr": "vector(1)"}, {"record": "one", "expr": "vector(1)"}]);
    cluster.store("ns", &group("g", "2s", rules).to_string()).await;
    cluster.wait(20).await;
    cluster.damage_rules().await;
    let rules = json!([{"record": "two", "expr": "vector(2)"}]);
    cluster.store("ns", &group("g", "2s", rules).to_string()).await;
    cluster.wait(20).await;
    assert_eq!(cluster.alertmanager.firing(), NONE);
    assert_eq!((cluster.now("one").await, cluster.now("two").await), (0, 1));
}

#[tokio::test(start_paused = true)]
async fn rules_that_take_over_an_interval_to_miss_a_file_leave_no_hole_in_the_others() {
    let cluster = Cluster::start(1).await;
    let long = (0..16).map(|n| json!({"record": format!("r{n}"), "expr": "rate(x[2d])"}));
    let rules = long.chain([json!({"record": "sound", "expr": "vector(1)"})]);
    cluster.store("ns", &group("g", "15s", rules.collect()).to_string()).await;
    cluster.wait(20).await;
    *cluster.faults.lost.lock() = Some((Signal::Metrics, START_MS - 3_600_000));
    cluster.faults.late_samples.store(true, Relaxed);
    cluster.wait(600).await;
    let sound = cluster.samples("sound").await;
    assert!(sound.len() > 35 && steps(&sound) == [15_000], "{sound:?}");
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_meets_damage_keeps_back_no_skipped_time_of_the_others() {
    let mut cluster = Cluster::start(1).await;
    let rules = json!([
        {"record": "copy", "expr": "up or vector(1)"},
        {"record": "sound", "expr": "vector(1)"},
    ]);
    cluster.store("ns", &group("g", "1s", rules).to_string()).await;
    cluster.wait(20).await;
    cluster.faults.damaged_reads.store(true, Relaxed);
    cluster.wait(20).await;
    cluster.stop("a");
    cluster.wait(125).await;
    cluster.start_node("a");
    cluster.wait(600).await;
    cluster.faults.damaged_reads.store(false, Relaxed);
    assert_eq!(steps(&cluster.samples("sound").await), [1000]);
    cluster.wait(1500).await;
    assert_eq!(steps(&cluster.samples("copy").await), [1000]);
}

#[tokio::test(start_paused = true)]
async fn nor_does_one_that_needs_a_missing_file() {
    let mut cluster = Cluster::start(1).await;
    let rules = json!([
        {"record": "long", "expr": "rate(x[2d])"},
        {"record": "sound", "expr": "vector(1)"},
    ]);
    cluster.store("ns", &group("g", "1s", rules).to_string()).await;
    cluster.wait(20).await;
    *cluster.faults.lost.lock() = Some((Signal::Metrics, START_MS - 3_600_000));
    cluster.wait(20).await;
    cluster.stop("a");
    cluster.wait(125).await;
    cluster.start_node("a");
    cluster.wait(600).await;
    assert_eq!(steps(&cluster.samples("sound").await), [1000], "a sound rule has a hole");
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_is_edited_during_damage_is_not_recorded_again_in_the_past() {
    let cluster = Cluster::start(1).await;
    let with_team = |team| {
        let rules = json!([
            {"record": "copy", "expr": "up or vector(1)"},
            {"record": "sound", "expr": "vector(1)", "labels": {"team": team}},
        ]);
        group("g", "1s", rules).to_string()
    };
    cluster.store("ns", &with_team("a")).await;
    cluster.wait(20).await;
    cluster.faults.damaged_reads.store(true, Relaxed);
    cluster.wait(40).await;
    let edited_ms = cluster.now_ms();
    cluster.store("ns", &with_team("b")).await;
    cluster.wait(60).await;
    cluster.faults.damaged_reads.store(false, Relaxed);
    cluster.wait(300).await;
    let first_ms = cluster.samples(r#"sound{team="b"}"#).await[0].0;
    assert!(first_ms >= edited_ms - 1000, "{} ms before the edit", edited_ms - first_ms);
    assert_eq!(steps(&cluster.samples("copy").await), [1000]);
}

#[tokio::test(start_paused = true)]
async fn nor_is_one_that_moves_in_from_another_group() {
    let cluster = Cluster::start(1).await;
    let copy = json!({"record": "copy", "expr": "up or vector(1)"});
    let sound = |team| json!({"record": "sound", "expr": "vector(1)", "labels": {"team": team}});
    let apart = [group("g", "1s", json!([copy])), group("h", "1s", json!([sound("a")]))];
    cluster.store("ns", &file(apart)).await;
    cluster.wait(20).await;
    cluster.faults.damaged_reads.store(true, Relaxed);
    cluster.wait(40).await;
    let moved_ms = cluster.now_ms();
    cluster.store("ns", &file([group("g", "1s", json!([copy, sound("b")]))])).await;
    cluster.wait(60).await;
    cluster.faults.damaged_reads.store(false, Relaxed);
    cluster.wait(300).await;
    let first_ms = cluster.samples(r#"sound{team="b"}"#).await[0].0;
    assert!(first_ms >= moved_ms - 1000, "{} ms before the move", moved_ms - first_ms);
    assert_eq!(steps(&cluster.samples("copy").await), [1000]);
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_needs_a_lost_file_holds_back_only_the_alerts_that_rest_on_it() {
    let cluster = Cluster::start(1).await;
    let rules = json!([
        {"record": "long", "expr": "rate(x[2d]) or vector(1)"},
        {"record": "copy", "expr": "last_over_time(long[5s])"},
        {"record": "sound", "expr": between(50, 80)},
        {"alert": "OnCopy", "expr": "copy"},
        {"alert": "OnSound", "expr": "sound"},
    ]);
    cluster.store("ns", &group("g", "5s", rules).to_string()).await;
    cluster.wait(30).await;
    *cluster.faults.lost.lock() = Some((Signal::Metrics, START_MS - 3_600_000));
    for (second, is_firing) in [(70, true), (100, false)] {
        cluster.wait_until(second).await;
        assert_eq!(
            ["OnCopy", "OnSound"].map(|alert| cluster.alertmanager.is_firing(alert)),
            [true, is_firing]
        );
    }
}

/// Whether an alert fires in time, if a sibling of its input has needed a lost file since before a stop.
async fn fires_beside_a_failing_rule(stopped_secs: u64) -> bool {
    let mut cluster = Cluster::start(1).await;
    let rules = json!([
        {"record": "long", "expr": "rate(x[2d]) or vector(1)"},
        {"record": "sound", "expr": between(150, 900)},
        {"alert": "OnSound", "expr": "sound"},
    ]);
    cluster.store("ns", &group("g", "5s", rules).to_string()).await;
    cluster.wait(30).await;
    *cluster.faults.lost.lock() = Some((Signal::Metrics, START_MS - 3_600_000));
    cluster.wait(20).await;
    cluster.stop("a");
    cluster.wait(stopped_secs).await;
    cluster.start_node("a");
    cluster.wait_until(180).await;
    cluster.alertmanager.is_firing("OnSound")
}

#[tokio::test(start_paused = true)]
async fn even_after_a_takeover() {
    assert!(fires_beside_a_failing_rule(0).await);
}

#[tokio::test(start_paused = true)]
async fn after_an_outage_a_rule_that_needs_a_lost_file_holds_back_no_alert_on_its_siblings() {
    assert!(fires_beside_a_failing_rule(20).await);
}

#[tokio::test(start_paused = true)]
async fn beside_a_failing_rule_an_outage_ends_no_alert_whose_sender_resends() {
    let cluster = Cluster::start(1).await;
    let rules = json!([
        {"record": "long", "expr": "rate(x[2d]) or vector(1)"},
        {"record": "seen", "expr": "max_over_time(up[10s])"},
        {"alert": "Up", "expr": "seen"},
    ]);
    cluster.store("ns", &group("g", "5s", rules).to_string()).await;
    let mut backlog = Vec::new();
    for second in 0..240 {
        if second == 30 {
            *cluster.faults.lost.lock() = Some((Signal::Metrics, START_MS - 3_600_000));
        }
        cluster.faults.writes.store((60..100).contains(&second), Relaxed);
        backlog.extend((second < 200).then(|| (cluster.now_ms(), 1.0)));
        if !(60..155).contains(&second) {
            cluster.write(&[("__name__", "up")], &std::mem::take(&mut backlog)).await;
        }
        assert!(second > 200 || cluster.alertmanager.ended().is_empty(), "at {second}");
        cluster.wait(1).await;
    }
    assert_eq!(cluster.alertmanager.ended(), [r#"{"alertname":"Up"}"#]);
}

#[tokio::test(start_paused = true)]
async fn an_older_copy_of_a_group_applies_only_from_its_return() {
    for is_running in [true, false] {
        let mut cluster = Cluster::start(1).await;
        let giving =
            |value, interval| group("g", interval, json!([{"record": "r", "expr": value}]));
        cluster.store("ns", &giving(1, "2s").to_string()).await;
        cluster.wait(20).await;
        let restore = cluster.back_up_rules().await;
        cluster.store("ns", &giving(2, "3s").to_string()).await;
        cluster.wait(30).await;
        let before = cluster.samples("r").await;
        restore.await;
        if !is_running {
            cluster.restart("a", 0).await;
        }
        cluster.wait(120).await;
        let after = cluster.samples("r").await;
        assert!(after.starts_with(&before) && after.last().unwrap().1 == 1.0, "{after:?}");
        assert!(steps(&after).iter().all(|&step| step < 5000), "{after:?}");
    }
}

/// How many samples a group adds to the past, if an older copy brings it back so long after its deletion.
async fn backfilled_by_a_deleted_group(secs: u64, is_running: bool) -> usize {
    let mut cluster = Cluster::start(1).await;
    cluster.store("ns", &group("g", "20s", json!([{"record": "r", "expr": 1}])).to_string()).await;
    cluster.wait(60).await;
    let restore = cluster.back_up_rules().await;
    cluster.call("DELETE", "/config/v1/rules/ns/g", "").await;
    cluster.wait(secs).await;
    let before = cluster.samples("r").await;
    let restored_ms = cluster.now_ms();
    restore.await;
    if !is_running {
        cluster.restart("a", 0).await;
    }
    cluster.wait(400).await;
    let after = cluster.samples("r").await;
    assert!(after.last().unwrap().0 > restored_ms);
    after.iter().filter(|sample| sample.0 < restored_ms && !before.contains(sample)).count()
}

#[tokio::test(start_paused = true)]
async fn so_does_one_of_a_group_that_has_been_deleted_or_renamed() {
    for (secs, is_running) in [(100, true), (100, false), (5000, true), (5000, false)] {
        assert_eq!(backfilled_by_a_deleted_group(secs, is_running).await, 0, "after {secs} s");
    }
}

#[tokio::test(start_paused = true)]
async fn even_if_that_was_hours_ago() {
    for is_running in [true, false] {
        assert_eq!(backfilled_by_a_deleted_group(4 * 3600, is_running).await, 0);
    }
}
