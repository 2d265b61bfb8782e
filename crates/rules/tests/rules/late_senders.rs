//! Under senders that are late or turned away, alerts go as they do with all records in time.
//!
//! Each seed runs one set of rules on two clusters. The records are such that no prefix of any
//! sender's would mislead an alert, except where the cluster itself has held the rest back.

use std::{collections::BTreeMap, ops::Range, sync::atomic::Ordering::Relaxed};

use rand::prelude::*;
use serde_json::{Value, json};
use treering_core::{Labels, Signal, Tenant};

use crate::{
    NONE, START_MS, between,
    cluster::Cluster,
    file, group,
    health::error_of,
    order::{alert, fail_writes},
    record, run_seeds,
};

/// Senders have sent so many seconds before the start.
const PAST: i64 = 20;
/// Alerts are added once the recorded series fill their windows.
const ALERTS_FROM: i64 = 190;
const LAST_DELAY: i64 = 550;
const END: i64 = 850;
/// The seconds in which the queue is full.
const FULL: Range<i64> = 300..480;
/// Covers two groups' intervals, and the phases by which they may differ.
const SLACK: i64 = 45;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    /// Half of its requests fail. It has so many each second.
    Service(f64),
    /// A counter that stands at a million, and grows by 1 a second.
    Counter,
    /// It is always in time.
    Queue,
    /// An error each second, as a sample or a line. Only the cluster makes it late.
    Errors(Signal),
}

struct Sender {
    kind: Kind,
    /// The seconds in which nothing gets through.
    delays: Vec<Range<i64>>,
    /// How many seconds of its backlog it sends each second.
    speed: i64,
    /// The first second that it has not sent.
    next: i64,
}

impl Sender {
    fn new(kind: Kind, random: &mut StdRng) -> Self {
        let mut delays = Vec::new();
        let mut start = ALERTS_FROM + random.random_range(40..100);
        while start < LAST_DELAY && kind != Kind::Queue {
            let end = start + random.random_range(60..130);
            delays.push(start..end);
            start = end + random.random_range(140..250);
        }
        let speed = match kind {
            Kind::Counter => random.random_range(2..5),
            _ => *[20, 1000].choose(random).unwrap(),
        };
        Self { kind, delays, speed, next: -PAST }
    }

    async fn send(&mut self, cluster: &Cluster, second: i64) {
        if let Some(delay) = self.delays.iter().find(|delay| delay.contains(&second)) {
            // It backs off as the Collector does.
            let is_attempt = [0, 5, 12, 23, 40, 65, 95, 125].contains(&(second - delay.start));
            if let (Kind::Errors(signal), true) = (self.kind, is_attempt) {
                cluster.turn_away(signal);
            }
            return;
        }
        let end = if second == 0 { 1 } else { (second + 1).min(self.next + self.speed) };
        let seconds = std::mem::replace(&mut self.next, end)..end;
        let series = |name: &str, pod: f64, value: &dyn Fn(i64) -> f64| {
            let labels = Labels::from_pairs([("__name__", name), ("pod", &pod.to_string())]);
            (labels, seconds.clone().map(|at| (START_MS + 1000 * at, value(at))).collect())
        };
        let all = match self.kind {
            Kind::Service(load) => {
                vec![series("requests", load, &|_| load), series("failures", load, &|_| load / 2.0)]
            }
            Kind::Counter => vec![series("jobs_total", 0.0, &|at| 1e6 + at as f64)],
            Kind::Queue => vec![series("queue", 0.0, &|at| f64::from(FULL.contains(&at)))],
            Kind::Errors(Signal::Metrics) => vec![series("errors", 0.0, &|_| 1.0)],
            Kind::Errors(_) => {
                for at in seconds {
                    cluster.write_line(&[("app", "pay")], START_MS + 1000 * at, "error").await;
                }
                return;
            }
        };
        cluster.write_at_once(all).await;
    }
}

/// An objective with its burn rates, a counter, a running total and some plain alerts, in random groups.
fn rules(seed: u64, has_alerts: bool) -> String {
    let random = &mut StdRng::seed_from_u64(seed);
    let ratio = "sum_over_time(job:failures[3m]) / sum_over_time(job:requests[3m])";
    let all = [
        record("job:requests", "sum(sum_over_time(requests[10s]))"),
        record("job:jobs_total", "sum(jobs_total)"),
        record("job:errors", "sum(count_over_time(errors[15s]))"),
        record("job:queue", "max(queue)"),
        record("job:failures", "sum(sum_over_time(failures[10s]))"),
        record("job:failures:ratio", ratio),
        record("job:jobs:highest", "job:jobs_total > job:jobs:highest or job:jobs_total"),
        alert("Burning", &format!("{ratio} > 0.35")),
        alert("Down", &format!("{ratio} > 0.7")),
        alert("BurningByRecord", "job:failures:ratio > 0.35"),
        alert("DownByRecord", "job:failures:ratio > 0.7"),
        alert("Flood", "rate(job:jobs_total[3m]) > 100"),
        alert("FloodOfHighest", "rate(job:jobs:highest[3m]) > 100"),
        alert("Errors", "count_over_time(errors[15s]) > 0"),
        alert("ErrorsByRecord", "job:errors > 0"),
        alert("ErrorLines", "job:error_lines > 0"),
        json!({"alert": "Full", "expr": "job:queue > 0", "for": "20s"}),
    ];
    let mut groups = BTreeMap::<_, Vec<Value>>::new();
    let count = random.random_range(1..4);
    for rule in all {
        let rules = groups.entry(random.random_range(0..count)).or_default();
        rules.extend(Some(rule).filter(|rule| has_alerts || rule["alert"].is_null()));
    }
    file(
        groups.into_iter().map(|(number, rules)| group(&format!("g{number}"), "10s", rules.into())),
    )
}

/// The seconds at which each alert began and ceased to fire.
async fn run(seed: u64, is_late: bool) -> BTreeMap<String, Vec<i64>> {
    let random = &mut StdRng::seed_from_u64(seed);
    let mut cluster = Cluster::start(2).await;
    cluster.faults.read_ms.store(*[0, 20, 150].choose(random).unwrap(), Relaxed);
    let kinds = [Kind::Service(2.0), Kind::Service(2000.0), Kind::Counter, Kind::Queue];
    let kinds = kinds.into_iter().chain([Signal::Metrics, Signal::Logs].map(Kind::Errors));
    let mut senders = Vec::from_iter(kinds.map(|kind| Sender::new(kind, random)));
    // The ratio needs some sender's records in each window.
    senders.iter_mut().take(if is_late { 1 } else { usize::MAX }).for_each(|s| s.delays.clear());
    let lines = r#"sum(count_over_time({app="pay"} |= "error" [15s]))"#;
    let on_lines =
        json!([record("job:error_lines", lines), alert("Lines", &format!("{lines} > 0"))]);
    cluster.store("ns", &rules(seed, false)).await;
    let on_lines = group("lines", "10s", on_lines).to_string();
    assert_eq!(cluster.call("POST", "/loki/api/v1/rules/ns", &on_lines).await.0, 202);
    let restart_at = random.random_range(ALERTS_FROM + SLACK..END);
    let mut changes = BTreeMap::<String, Vec<i64>>::new();
    for second in 0..END {
        for sender in &mut senders {
            sender.send(&cluster, second).await;
        }
        if second == ALERTS_FROM {
            cluster.store("ns", &rules(seed, true)).await;
        } else if second == restart_at {
            cluster.restart("a", 0).await;
        }
        cluster.wait_until(second + 1).await;
        let firing = cluster.alertmanager.firing();
        for labels in &cluster.alertmanager.state.lock().fired {
            let seconds = changes.entry(labels.clone()).or_default();
            if firing.contains(labels) == seconds.len().is_multiple_of(2) {
                seconds.push(second);
            }
        }
    }
    let ended = cluster.alertmanager.ended();
    assert_eq!(ended, [r#"{"alertname":"Full"}"#], "seed {seed}: {changes:?}");
    changes
}

#[test]
fn alerts_go_as_with_all_records_in_time() {
    run_seeds(async |seed| {
        let in_time = run(seed, false).await;
        let late = run(seed, true).await;
        let both = format!("seed {seed}:\n{late:?} for\n{in_time:?}");
        assert_eq!(in_time.values().map(Vec::len).sum::<usize>(), 8, "{both}");
        assert!(late.keys().eq(in_time.keys()), "{both}");
        for (late, in_time) in late.values().zip(in_time.values()) {
            assert_eq!(late.len(), in_time.len(), "{both}");
            assert!((late[0] - in_time[0]).abs() < SLACK, "{both}");
            // An end waits for the senders that were turned away.
            assert!(late.get(1).is_none_or(|&end| end > in_time[1] - SLACK), "{both}");
        }
    });
}

async fn with_an_alert_that_ends_at_60() -> Cluster {
    let cluster = Cluster::start(1).await;
    let rules = json!([
        record("spell", &between(0, 60)),
        alert("Direct", &between(0, 60)),
        alert("Recorded", "spell"),
    ]);
    cluster.store("ns", &group("g", "10s", rules).to_string()).await;
    cluster.wait_until(50).await;
    cluster
}

async fn turn_away_until(cluster: &Cluster, signal: Signal, second: i64) {
    while cluster.now_ms() < START_MS + 1000 * second {
        cluster.turn_away(signal);
        cluster.wait(5).await;
    }
}

#[tokio::test(start_paused = true)]
async fn refusals_of_another_tenant_or_signal_hold_no_alert() {
    for (tenant, signal) in [("other", Signal::Metrics), ("anonymous", Signal::Logs)] {
        let mut cluster = with_an_alert_that_ends_at_60().await;
        cluster.tenant = Tenant::new(tenant).unwrap();
        turn_away_until(&cluster, signal, 80).await;
        assert_eq!(cluster.alertmanager.ended().len(), 2, "{tenant}");
    }
}

#[tokio::test(start_paused = true)]
async fn refusals_that_never_end_hold_an_alert_for_an_hour_and_its_health_says_so() {
    let cluster = with_an_alert_that_ends_at_60().await;
    turn_away_until(&cluster, Signal::Metrics, 3600).await;
    assert_eq!(cluster.alertmanager.ended(), NONE);
    for name in ["Direct", "Recorded"] {
        assert!(error_of(&cluster, name).await.contains("no alert can end"), "{name}");
    }
    turn_away_until(&cluster, Signal::Metrics, 3700).await;
    assert_eq!(cluster.alertmanager.ended().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn refusals_hold_an_alert_across_a_restart_of_all_nodes() {
    let mut cluster = with_an_alert_that_ends_at_60().await;
    turn_away_until(&cluster, Signal::Metrics, 100).await;
    cluster.forget_refusals();
    cluster.restart("a", 0).await;
    cluster.wait(40).await;
    turn_away_until(&cluster, Signal::Metrics, 300).await;
    assert_eq!(cluster.alertmanager.ended(), NONE);
    cluster.wait(90).await;
    assert_eq!(cluster.alertmanager.ended().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn and_across_an_outage_that_is_longer_than_a_senders_back_off() {
    for is_stop in [true, false] {
        let mut cluster = with_an_alert_that_ends_at_60().await;
        turn_away_until(&cluster, Signal::Metrics, 100).await;
        if is_stop {
            cluster.forget_refusals();
            cluster.restart("a", 90).await;
        } else {
            fail_writes(&cluster, 100..190).await;
        }
        cluster.wait(30).await;
        turn_away_until(&cluster, Signal::Metrics, 400).await;
        assert_eq!(cluster.alertmanager.ended(), NONE, "{is_stop}");
        cluster.wait(90).await;
        assert_eq!(cluster.alertmanager.ended().len(), 2, "{is_stop}");
    }
}

#[tokio::test(start_paused = true)]
async fn refusals_hold_an_alert_on_what_is_recorded_from_that_tenant_for_others() {
    let mut cluster = Cluster::start(1).await;
    let [shop, region, all] = ["shop", "region", "all"].map(|name| Tenant::new(name).unwrap());
    for (tenant, source, rule) in [
        (&region, &shop, record("spell", &between(0, 60))),
        (&all, &region, record("all:spell", "sum(spell)")),
    ] {
        let mut across = group("across", "10s", json!([rule]));
        across["source_tenants"] = json!([source]);
        cluster.tenant = tenant.clone();
        cluster.store("ns", &across.to_string()).await;
    }
    let alerts = group("alerts", "10s", json!([alert("Recorded", "all:spell")]));
    cluster.store("ns", &alerts.to_string()).await;
    cluster.wait_until(50).await;
    assert!(cluster.alertmanager.is_firing("Recorded"));
    cluster.tenant = shop;
    turn_away_until(&cluster, Signal::Metrics, 900).await;
    assert_eq!(cluster.alertmanager.ended(), NONE);
    cluster.wait(120).await;
    assert_eq!(cluster.alertmanager.ended().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn refused_lines_hold_an_alert_on_what_is_recorded_from_their_count() {
    let cluster = Cluster::start(1).await;
    for second in 0..60 {
        cluster.write_line(&[("job", "a")], START_MS + 1000 * second, "failed").await;
    }
    let count = record("lines", "sum(count_over_time({job=`a`}[20s]))");
    let of_lines = group("lines", "10s", json!([count])).to_string();
    assert_eq!(cluster.call("POST", "/loki/api/v1/rules/ns", &of_lines).await.0, 202);
    let rules = json!([record("doubled", "2 * lines"), alert("Recorded", "doubled")]);
    cluster.store("ns", &group("g", "10s", rules).to_string()).await;
    cluster.wait_until(50).await;
    assert!(cluster.alertmanager.is_firing("Recorded"));
    turn_away_until(&cluster, Signal::Logs, 600).await;
    assert_eq!(cluster.alertmanager.ended(), NONE);
    cluster.wait(120).await;
    assert_eq!(cluster.alertmanager.ended().len(), 1);
}

/// Only the first two of the groups between the sender and the alert know of it.
#[tokio::test(start_paused = true)]
#[should_panic = "it has resolved"]
async fn known_issue_refusals_hold_an_alert_through_any_chain_of_groups() {
    let mut cluster = Cluster::start(1).await;
    let shop = Tenant::new("shop").unwrap();
    let mut across = group("across", "10s", json!([record("first", &between(0, 60))]));
    across["source_tenants"] = json!([shop]);
    let second = group("second", "10s", json!([record("second", "first")]));
    let last = group("last", "10s", json!([record("third", "second"), alert("Recorded", "third")]));
    cluster.store("ns", &file([across, second, last])).await;
    cluster.wait_until(50).await;
    assert!(cluster.alertmanager.is_firing("Recorded"));
    cluster.tenant = shop;
    turn_away_until(&cluster, Signal::Metrics, 200).await;
    assert_eq!(cluster.alertmanager.ended(), NONE, "it has resolved");
}

#[tokio::test(start_paused = true)]
async fn a_node_that_starts_while_writes_fail_works_out_what_its_alerts_read() {
    let mut cluster = Cluster::start(1).await;
    let rules = json!([record("spell", &between(100, 1000)), alert("Recorded", "spell")]);
    cluster.store("ns", &group("g", "10s", rules).to_string()).await;
    fail_writes(&cluster, 40..60).await;
    cluster.faults.writes.store(true, Relaxed);
    cluster.restart("a", 0).await;
    cluster.wait_until(115).await;
    assert!(cluster.alertmanager.is_firing("Recorded"));
}

/// Failures are recorded by a slower group than requests are, and so revised later.
async fn a_late_request_resolves_no_ratio(idle_rules: usize) {
    let cluster = Cluster::start(1).await;
    let send = async |pod, requests: f64| {
        let series = |(name, value)| {
            (Labels::from_pairs([("__name__", name), ("pod", pod)]), vec![(START_MS, value)])
        };
        cluster
            .write_at_once([("requests", requests), ("failures", requests / 2.0)].map(series))
            .await;
    };
    send("small", 2.0).await;
    let idle = (0..idle_rules).map(|n| record("job:requests", &format!("idle{n}")));
    let rules = [
        record("job:requests", "sum(requests)"),
        alert("Burning", "job:failures / job:requests > 0.4"),
    ];
    let slow = Vec::from_iter(idle.chain([record("job:failures", "sum(failures)")]));
    cluster
        .store("ns", &file([group("fast", "2s", json!(rules)), group("slow", "1m", slow.into())]))
        .await;
    cluster.wait(130).await;
    assert!(cluster.alertmanager.is_firing("Burning"));
    send("large", 2000.0).await;
    cluster.wait(90).await;
    assert_eq!(cluster.alertmanager.ended(), NONE, "half a revision resolved it");
}

#[tokio::test(start_paused = true)]
async fn an_alert_on_two_groups_outlasts_the_time_between_their_revisions() {
    a_late_request_resolves_no_ratio(90).await;
}

#[tokio::test(start_paused = true)]
#[should_panic = "half a revision resolved it"]
async fn known_issue_so_does_one_that_reads_over_100_rules() {
    a_late_request_resolves_no_ratio(100).await;
}
