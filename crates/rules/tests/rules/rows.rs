//! An alert whose condition ends, or comes back, during a row of outages.

use std::{ops::Range, sync::atomic::Ordering::Relaxed};

use serde_json::json;

use crate::{between, cluster::Cluster, file, group};

#[derive(Debug, Default)]
struct Row {
    kills: Vec<Range<u32>>,
    failing_writes: Vec<Range<u32>>,
    /// The sender is back this long after each outage.
    back_off: u32,
    /// When its group's name changes, between two.
    renames: Vec<u32>,
    /// When the condition does not hold.
    gap: Range<u32>,
    /// Whether it has no records then.
    is_silent: bool,
    is_logql: bool,
    keep_firing_secs: u32,
}

impl Row {
    /// The seconds at which the alert fired and was resolved, in turn.
    async fn changes(&self) -> Vec<u32> {
        let mut cluster = Cluster::start(1).await;
        let mut sent = 0;
        let mut changes = Vec::new();
        let (path, expr) = match self.is_logql {
            true => ("/loki/api/v1/rules/ns", r#"sum(count_over_time({app="a"} |= "1" [10s]))"#),
            false => ("/config/v1/rules/ns", "last_over_time(level[10s]) > 0"),
        };
        let keep = format!("{}s", self.keep_firing_secs);
        for second in 0..340 {
            if self.kills.iter().any(|kill| kill.start == second) {
                cluster.stop("a");
            } else if self.kills.iter().any(|kill| kill.end == second) {
                cluster.start_node("a");
            }
            let fails = self.failing_writes.iter().any(|outage| outage.contains(&second));
            cluster.faults.writes.store(fails, Relaxed);
            let mut outages = self.kills.iter().chain(&self.failing_writes);
            if !outages.any(|outage| (outage.start..outage.end + self.back_off).contains(&second)) {
                let unsent = std::mem::replace(&mut sent, second + 1)..=second;
                for at in unsent.filter(|at| !(self.is_silent && self.gap.contains(at))) {
                    let millis = crate::START_MS + 1000 * i64::from(at);
                    let level = f64::from(u8::from(!self.gap.contains(&at)));
                    cluster.write(&[("__name__", "level")], &[(millis, level)]).await;
                    cluster.write_line(&[("app", "a")], millis, &level.to_string()).await;
                }
            }
            if let Some(turn) = [0].iter().chain(&self.renames).position(|&at| at == second) {
                let rules = json!([{"alert": "On", "expr": expr, "keep_firing_for": keep}]);
                let groups = file([group(&format!("g{}", turn % 2), "5s", rules)]);
                assert_eq!(cluster.call("POST", path, &groups).await.0, 202);
            }
            cluster.wait(1).await;
            if cluster.alertmanager.is_firing("On") == (changes.len() % 2 == 0) {
                changes.push(second);
            }
        }
        changes
    }

    async fn assert_stays_once_back(&self) {
        let changes = self.changes().await;
        let last_end = changes.iter().skip(1).step_by(2).next_back();
        assert!(last_end.is_none_or(|&at| at < self.gap.end), "it holds: {changes:?} {self:?}");
        let is_back = changes.len() % 2 == 1 && changes[changes.len() - 1] < self.gap.end + 45;
        assert!(is_back, "it is missing: {changes:?} {self:?}");
    }
}

fn outages() -> Vec<Range<u32>> {
    vec![20..45, 80..105, 140..165, 200..225]
}

#[tokio::test(start_paused = true)]
async fn a_moved_alert_whose_return_has_yet_to_be_resent_is_not_resolved() {
    for (rename_at, is_logql) in
        [19, 60, 125, 175].into_iter().flat_map(|at| [(at, false), (at, true)])
    {
        let row = Row { kills: outages(), back_off: 15, gap: 25..150, is_logql, ..Row::default() };
        Row { renames: vec![rename_at], ..row }.assert_stays_once_back().await;
    }
}

#[tokio::test(start_paused = true)]
async fn nor_is_one_whose_series_had_stopped() {
    let row = Row { kills: outages(), back_off: 15, gap: 25..150, ..Row::default() };
    Row { renames: vec![175], is_silent: true, ..row }.assert_stays_once_back().await;
}

#[tokio::test(start_paused = true)]
async fn a_deleted_group_repeats_no_end_of_an_alert_that_its_replacement_has_fired_again() {
    let row = Row { failing_writes: vec![70..100, 107..160], renames: vec![90], ..Row::default() };
    Row { gap: 55..80, ..row }.assert_stays_once_back().await;
}

#[tokio::test(start_paused = true)]
async fn a_group_that_catches_up_resolves_no_alert_that_came_back_in_a_later_outage() {
    for renames in [vec![], vec![60]] {
        let row = Row { failing_writes: vec![32..65, 109..124], back_off: 14, ..Row::default() };
        Row { renames, gap: 40..112, ..row }.assert_stays_once_back().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_group_that_comes_back_with_its_node_resolves_no_alert_that_it_never_stored() {
    let row = Row { failing_writes: vec![32..64, 140..156], back_off: 12, ..Row::default() };
    let kills = vec![108..124, 191..213];
    Row { kills, renames: vec![54, 124, 125], ..row }.assert_stays_once_back().await;
}

#[tokio::test(start_paused = true)]
async fn a_kept_alert_inherits_no_end_from_before_its_return() {
    let row = Row { kills: vec![32..48, 150..172], back_off: 15, gap: 40..75, ..Row::default() };
    let failing_writes = vec![88..115, 122..149];
    Row { failing_writes, renames: vec![173], keep_firing_secs: 10, ..row }
        .assert_stays_once_back()
        .await;
}

#[tokio::test(start_paused = true)]
async fn a_moved_alert_ends_after_an_outage_although_queries_take_longer_than_its_interval() {
    let cluster = Cluster::start(1).await;
    let rules = json!([{"alert": "Over", "expr": format!("({}) unless up", between(0, 40))}]);
    cluster.store("ns", &file([group("old", "2s", rules.clone())])).await;
    cluster.wait(20).await;
    cluster.store("ns", &file([group("new", "2s", rules)])).await;
    cluster.wait(15).await;
    cluster.faults.writes.store(true, Relaxed);
    cluster.wait(30).await;
    assert!(cluster.alertmanager.is_firing("Over"));
    cluster.faults.writes.store(false, Relaxed);
    cluster.faults.late_samples.store(true, Relaxed);
    cluster.wait(80).await;
    assert!(!cluster.alertmanager.is_firing("Over"), "it lingers");
}

#[tokio::test(start_paused = true)]
async fn an_ended_alert_stays_resolved_after_its_rule_has_moved_to_and_fro() {
    let failing_writes = vec![32..62, 96..116, 140..165, 195..226];
    let row = Row { failing_writes, renames: vec![116, 144, 200], gap: 150..999, ..Row::default() };
    assert!(row.changes().await.len() <= 2, "it fires again");
}
