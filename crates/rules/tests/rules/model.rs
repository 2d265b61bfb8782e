//! Random renames, moves, edits, outages, kills and late senders, judged by a model that knows only when
//! each condition held.

use std::{collections::BTreeMap, ops::Range, sync::atomic::Ordering::Relaxed};

use rand::prelude::*;
use serde_json::{Value, json};

use crate::{
    cluster::{Cluster, START_MS},
    file, group, run_seeds,
};

const NODES: [&str; 3] = ["a", "b", "c"];
const PODS: usize = 2;
const LAST_EVENT: i64 = 600;
const END: i64 = LAST_EVENT + 150;
const WINDOW: i64 = 10;
/// Covers the longest interval, a change's way to its evaluator, and a new evaluator's start.
const SLACK: i64 = 35;
/// Covers the longest wait for senders too.
const RESOLVED_WITHIN: i64 = 60 + SLACK;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Input {
    /// A gauge is 1 or 0.
    Level,
    /// A series has samples or none.
    Presence,
    /// The gauge is recorded by the rule before it.
    RecordedBefore,
    RecordedElsewhere,
}

#[derive(Debug)]
struct Alert {
    input: Input,
    hold: i64,
    keep: i64,
    /// For each pod, the seconds in which the condition holds.
    spells: [Vec<Range<i64>>; PODS],
}

impl Alert {
    fn random(input: Input, random: &mut StdRng) -> Self {
        let hold = *[0, 20, 70].choose(random).unwrap();
        let keep = *[0, 0, 30].choose(random).unwrap();
        let spells = [(); PODS].map(|()| {
            let mut spells = Vec::new();
            let mut start = random.random_range(20..100);
            while start < LAST_EVENT {
                let end = start + random.random_range(5..250);
                spells.push(start..if end < LAST_EVENT { end } else { i64::MAX / 2 });
                start = end + keep + random.random_range(30..150);
            }
            spells
        });
        Self { input, hold, keep, spells }
    }

    /// The same alerts, in one of several spellings: by one rule, or by one for each pod.
    fn rules(&self, number: usize, spelling: usize) -> Vec<Value> {
        let metric =
            if matches!(self.input, Input::Level | Input::Presence) { "raw" } else { "copy" };
        let rule = |pods: &str| {
            let expr = format!(
                "last_over_time({metric}{number}{{pod=~'{pods}'}}[{}s]) > 0.{spelling}",
                self.window()
            );
            let [hold, keep] = [self.hold, self.keep].map(|secs| format!("{secs}s"));
            json!({"alert": format!("A{number}"), "expr": expr, "for": hold, "keep_firing_for": keep})
        };
        if spelling.is_multiple_of(2) { vec![rule(".*")] } else { vec![rule("0"), rule("1")] }
    }

    /// A window on a recorded series spans a change of its group's times.
    fn window(&self) -> i64 {
        if matches!(self.input, Input::Level | Input::Presence) { WINDOW } else { 4 * WINDOW }
    }
}

/// All rules, in random groups.
fn regroup(alerts: &[Alert], spellings: &[usize], random: &mut StdRng) -> String {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (number, alert) in alerts.iter().enumerate() {
        let expr = format!("last_over_time(raw{number}[{WINDOW}s])");
        let record = json!({"record": format!("copy{number}"), "expr": expr});
        let place = random.random_range(0..6);
        match alert.input {
            Input::RecordedBefore => groups.entry(place).or_default().push(record),
            Input::RecordedElsewhere => {
                groups.entry(random.random_range(0..6)).or_default().push(record)
            }
            Input::Level | Input::Presence => {}
        }
        groups.entry(place).or_default().extend(alert.rules(number, spellings[number]));
    }
    let named = |(place, rules): (u32, Vec<Value>)| {
        group(&format!("g{place}"), ["2s", "5s", "10s"].choose(random).unwrap(), rules.into())
    };
    file(groups.into_iter().map(named))
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Outage {
    Writes,
    Store,
    AllNodes,
}

/// What happened in each second so far.
#[derive(Default)]
struct History {
    is_out: Vec<bool>,
    /// Whether the sender had delivered everything.
    is_delivered: Vec<bool>,
    events: Vec<(i64, String)>,
}

impl History {
    fn worked_since(&self, second: i64) -> i64 {
        // The end of an outage shows only at the next probe, and its start only at the last.
        let seconds = self.is_out.windows(4).skip(second as usize);
        seconds.filter(|window| !window.contains(&true)).count() as i64
    }

    /// The first second from this one on at which the sender had delivered everything.
    fn delivered_at(&self, second: i64) -> Option<i64> {
        (second..self.is_delivered.len() as i64).find(|&at| self.is_delivered[at as usize])
    }

    fn is_calm_since(&self, second: i64) -> bool {
        self.is_delivered.iter().skip(second.max(0) as usize).all(|&is_delivered| is_delivered)
    }
}

/// What Alertmanager has shown of one alert.
#[derive(Default)]
struct Shown {
    is_firing: bool,
    /// The spell for which it last fired.
    spell: Option<usize>,
    changes: Vec<i64>,
}

impl Shown {
    fn judge(
        &mut self,
        alert: &Alert,
        pod: usize,
        is_firing: bool,
        history: &History,
    ) -> Result<(), &'static str> {
        let now = history.is_out.len() as i64;
        let spells = &alert.spells[pod];
        let has_changed = std::mem::replace(&mut self.is_firing, is_firing) != is_firing;
        self.changes.extend(has_changed.then_some(now));
        let Some(last) = spells.iter().rposition(|spell| spell.start <= now) else {
            return if is_firing { Err("it fires before its condition") } else { Ok(()) };
        };
        let spell = &spells[last];
        let gone = spells[last].end + WINDOW + alert.keep;
        if has_changed && is_firing {
            // A gap that nobody could see does not begin `for` anew.
            let gap_is_unseen =
                last > 0 && !history.is_calm_since(spells[last - 1].end - 2 * SLACK);
            if self.spell.replace(last) == Some(last) {
                return Err("it fires twice for one spell");
            } else if now > gone + alert.window() + SLACK {
                return Err("it fires for the past");
            } else if now < spell.start + alert.hold && !gap_is_unseen {
                return Err("it fires before its `for` is over");
            }
        } else if has_changed
            && self.spell.is_some_and(|spell| now < spells[spell].end + alert.keep)
        {
            return Err("it is resolved before its end");
        }
        // `for` counts from the last resend at the latest, and from the true start once that is settled.
        let resent = history
            .is_delivered
            .iter()
            .rposition(|is_delivered| !is_delivered)
            .map_or(0, |at| at as i64);
        let is_settled = history.worked_since(spell.start) > RESOLVED_WITHIN + SLACK;
        let due = alert.hold + if is_settled { spell.start } else { spell.start.max(resent) };
        if !is_firing
            && (due + SLACK..spell.end).contains(&now)
            && history.is_calm_since(now - SLACK)
        {
            return Err("it holds and does not fire");
        }
        let end = history.delivered_at(gone).unwrap_or(now);
        let limit = if history.is_calm_since(spell.end - 2 * RESOLVED_WITHIN) {
            SLACK
        } else {
            RESOLVED_WITHIN
        };
        // An outage may hide the end, from which `keep_firing_for` counts.
        let limit = limit + if limit == SLACK { 0 } else { alert.keep + 45 - (end - gone).min(45) };
        if is_firing && history.worked_since(end) > limit {
            return Err("it lingers");
        }
        Ok(())
    }
}

async fn run(seed: u64, inputs: &[Input]) {
    let random = &mut StdRng::seed_from_u64(seed);
    let alerts = Vec::from_iter(inputs.iter().map(|&input| Alert::random(input, random)));
    let mut cluster = Cluster::start(3).await;
    let mut history = History::default();
    let mut spellings = vec![0; alerts.len()];
    let mut shown = BTreeMap::<_, Shown>::new();
    let mut outage = None::<(Outage, i64)>;
    let mut back_off = 0;
    let mut sent = 0;
    let mut down = None::<(&str, i64)>;
    let mut namespace = 0;
    let mut store_at = Some(0);
    let outage_every = *[60, 150, 1000].choose(random).unwrap();
    for second in 0..END {
        let may_begin = (20..LAST_EVENT).contains(&second);
        let mut note = |event: String| history.events.push((second, event));
        if let Some((kind, _)) = outage.take_if(|outage| outage.1 == second) {
            note("back".into());
            NODES
                .iter()
                .filter(|_| kind == Outage::AllNodes)
                .for_each(|node| cluster.start_node(node));
        } else if outage.is_none()
            && down.is_none()
            && may_begin
            && random.random_ratio(1, outage_every)
        {
            let kind = *[Outage::Writes, Outage::Store, Outage::AllNodes].choose(random).unwrap();
            let length = random.random_range(6..90);
            note(format!("{kind:?}"));
            outage = Some((kind, second + length));
            // The sender's back-off, which goes by the time in which it could have got through.
            if back_off == 0 {
                back_off = random.random_range(1..=length.min(45));
            }
            NODES.iter().filter(|_| kind == Outage::AllNodes).for_each(|node| cluster.stop(node));
        }
        let kind = outage.map(|outage| outage.0);
        cluster.faults.writes.store(kind.is_some(), Relaxed);
        cluster.faults.reads.store(kind == Some(Outage::Store), Relaxed);
        cluster.faults.stored_failures.store(seed.is_multiple_of(2), Relaxed);

        if let Some((node, _)) = down.take_if(|down| down.1 == second) {
            note(format!("start {node}"));
            cluster.start_node(node);
            cluster.set_members(&NODES);
        } else if down.is_none() && outage.is_none() && may_begin && random.random_ratio(1, 50) {
            let node = *NODES.choose(random).unwrap();
            note(format!("kill {node}"));
            cluster.kill(node, 0).await;
            down = Some((node, second + random.random_range(1..40)));
        }

        let path = format!("/config/v1/rules/ns{namespace}");
        if kind.is_none_or(|kind| kind == Outage::Writes) {
            if store_at.take_if(|at| *at <= second).is_some() {
                note("regroup".into());
                cluster
                    .store(&format!("ns{namespace}"), &regroup(&alerts, &spellings, random))
                    .await;
            } else if store_at.is_none() && may_begin && random.random_ratio(1, 25) {
                store_at = Some(second + 1);
                match random.random_range(0..3) {
                    0 => {
                        note("delete".into());
                        assert_eq!(cluster.call("DELETE", &path, "").await.0, 202);
                        namespace = 1 - namespace;
                        store_at = Some(second + random.random_range(1..5));
                    }
                    1 => {
                        spellings
                            .iter_mut()
                            .for_each(|spelling| *spelling = random.random_range(0..4));
                        note(format!("edit {spellings:?}"));
                    }
                    _ => {}
                }
            }
        }

        back_off -= i64::from(outage.is_none() && back_off > 0);
        if back_off == 0 {
            let unsent = std::mem::replace(&mut sent, second + 1)..=second;
            for ((number, alert), pod) in
                alerts.iter().enumerate().flat_map(|numbered| [(numbered, 0), (numbered, 1)])
            {
                let sample = |at: i64| {
                    let holds = alert.spells[pod].iter().any(|spell| spell.contains(&at));
                    (holds || alert.input != Input::Presence)
                        .then_some((START_MS + 1000 * at, f64::from(holds)))
                };
                let labels = [("__name__", &*format!("raw{number}")), ("pod", &pod.to_string())];
                cluster.write(&labels, &Vec::from_iter(unsent.clone().filter_map(sample))).await;
            }
        }
        history.is_out.push(outage.is_some());
        history.is_delivered.push(back_off == 0);
        cluster.wait_until(second + 1).await;

        let firing = cluster.alertmanager.firing();
        for ((number, alert), pod) in
            alerts.iter().enumerate().flat_map(|numbered| [(numbered, 0), (numbered, 1)])
        {
            let labels =
                json!({"alertname": format!("A{number}"), "pod": pod.to_string()}).to_string();
            let is_firing = firing.contains(&labels);
            let shown = shown.entry(labels.clone()).or_default();
            if let Err(fault) = shown.judge(alert, pod, is_firing, &history) {
                let changes = &shown.changes;
                let events = &history.events;
                panic!(
                    "seed {seed}, second {second}: {fault}\n{labels} {changes:?}\n{alert:?}\n{events:?}"
                );
            }
        }
    }
    let firing = cluster.alertmanager.firing().len();
    assert!(shown.values().any(|seen| seen.changes.len() > 1), "seed {seed} resolved nothing");
    assert_eq!(cluster.now("ALERTS{alertstate='firing'}").await, firing, "seed {seed}");
    assert_eq!(cluster.alerts().await.to_string().matches("firing").count(), firing, "seed {seed}");
    cluster.store(&format!("ns{namespace}"), &file([])).await;
    cluster.wait(SLACK as u64).await;
    let left = (cluster.alertmanager.firing(), cluster.now("{__name__=~'ALERTS.*'}").await);
    assert_eq!(left, (vec![], 0), "seed {seed}");
}

#[test]
fn alerts_on_senders_series_follow_their_conditions() {
    run_seeds(|seed| run(seed, &[Input::Level, Input::Presence, Input::Level, Input::Presence]));
}

#[test]
fn alerts_on_recorded_series_follow_their_conditions() {
    run_seeds(|seed| run(seed, &[Input::RecordedBefore, Input::RecordedElsewhere]));
}
