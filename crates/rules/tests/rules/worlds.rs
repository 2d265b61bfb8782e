//! A team's world is its own: what it is shown is the same as in a run without the other team.
//!
//! The two runs interleave their tasks differently. So the team that is watched stays clear of the races
//! that it could have with itself, and an alert may change a little sooner or later.

use std::{collections::BTreeMap, time::Duration};

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, json};
use treering_core::Labels;
use treering_eval::Grid;

use crate::{START_MS, cluster::Cluster, erasures::delete, file, record, teams::Team};

const ACTIVE_SECS: i64 = 120;
/// Long enough for late records to revise what was recorded.
const QUIET_SECS: i64 = 100;
/// By then the last edit's new rules have been evaluated, and its removed ones have ended.
const EDIT_EVERY_SECS: i64 = 27;
/// Evaluators poll for their inputs and for removed rules, and namesakes take turns to store checkpoints.
const ALERT_SLACK_SECS: i64 = 3;

/// Both teams use one template, so their rules have the same names and often the same expressions.
fn random_group(name: &str, team: &str, may_alert: bool, random: &mut StdRng) -> Value {
    let records = ["sum by (team) (load)", "sum by (team) (load) * 2", "load > 2"];
    let conditions = ["total > 4", "load > 4", "sum(load) > 4", "sum by (team) (load) > 4"];
    let mut rules = Vec::new();
    if random.random_bool(0.7) {
        rules.push(record("total", records.choose(random).unwrap()));
    }
    if random.random_bool(0.2) {
        rules.push(record("load", "sum by (team) (spare)"));
    }
    if random.random_bool(0.5) {
        rules.push(record("revised", &records.choose(random).unwrap().replace("load", "late")));
    }
    if may_alert && random.random_bool(0.85) {
        rules.push(json!({
            "alert": "High",
            "expr": conditions.choose(random),
            "for": (["0s", "8s"].choose(random)),
            "keep_firing_for": (["0s", "20s"].choose(random)),
            "annotations": {"summary": format!("of {team}")},
        }));
    }
    json!({
        "name": name,
        "interval": (["2s", "10s"].choose(random)),
        "query_offset": (["0s", "0s", "6s"].choose(random)),
        "rules": rules,
    })
}

/// One team's senders and people, whose choices depend on nothing that they are shown.
struct Actor {
    team: Team,
    /// A value of the label `team` that its selectors allow.
    name: &'static str,
    random: StdRng,
}

impl Actor {
    /// Returns the reply.
    async fn edit(&mut self, cluster: &Cluster) -> String {
        let Self { team, name, random } = self;
        let path = format!("/config/v1/rules/{name}");
        let groups = [["g", "h"], ["h", "g"]].choose(random).unwrap();
        let groups = &groups[..random.random_range(1..=2)];
        // Two rules that give one alert race for it.
        let body =
            file(groups.iter().map(|group| random_group(group, name, *group == groups[0], random)));
        let method =
            ["POST", "POST", "POST", "POST", "POST", "DELETE", "GET"].choose(random).unwrap();
        format!("{method} {body}: {:?}", team.call(cluster, method, &path, &body).await)
    }

    fn random_pod(&mut self) -> String {
        format!("{}-{}", self.name, self.random.random_range(0..3))
    }

    /// No alert reads the metric that is late, since it would race with the revision.
    async fn write(&mut self, cluster: &Cluster, second: i64) {
        let pod = self.random_pod();
        let kinds = [("load", 0), ("load", 0), ("late", 30)];
        let (metric, late_secs) = kinds.choose(&mut self.random).unwrap();
        let value = self.random.random_range(0..6).into();
        let labels = [("__name__", *metric), ("team", self.name), ("pod", &pod)];
        cluster.write(&labels, &[(START_MS + 1000 * (second - late_secs) + 1, value)]).await;
    }

    async fn disturb(&mut self, cluster: &Cluster, second: i64) {
        self.write(cluster, second).await;
        match self.random.random_range(0..20) {
            0..4 => drop(self.edit(cluster).await),
            4 => delete(cluster, ("pod", &self.random_pod())).await,
            _ => {}
        }
    }
}

/// What the watched team was shown, and at which seconds.
#[derive(Default)]
struct Shown(BTreeMap<String, Vec<i64>>);

impl Shown {
    fn note(&mut self, what: String, second: i64) {
        self.0.entry(what).or_default().push(second);
    }

    fn missing_from(&self, other: &Self) -> impl Iterator<Item = (i64, &String)> {
        self.0.iter().flat_map(|(what, seconds)| {
            let slack = if what.contains("alertname") { ALERT_SLACK_SECS } else { 0 };
            let theirs = other.0.get(what).map_or(&[][..], Vec::as_slice);
            let is_missing =
                move |&second: &i64| theirs.iter().all(|at| (at - second).abs() > slack);
            seconds.iter().copied().filter(is_missing).map(move |second| (second, what))
        })
    }
}

async fn run(seed: u64, has_other_team: bool) -> Shown {
    let shapes = [
        [r#"{team="cart"}"#, r#"{team="bank"}"#],
        [r#"{team=~"cart|web"}"#, r#"{team=~"bank|risk"}"#],
        [r#"{team=~"(cart|web).*"}"#, r#"{team=~"bank.*"}"#],
    ];
    let selectors = shapes[seed as usize % shapes.len()];
    let cluster = Cluster::start(1).await;
    let [mut watched, mut other] = [(0, "cart"), (1, "bank")].map(|(at, name)| Actor {
        team: Team::of(&[selectors[at]]),
        name,
        random: StdRng::seed_from_u64(2 * seed + at as u64),
    });
    if seed % 2 == 1 {
        *cluster.faults.slow_reader.lock() = Some(Labels::from_pairs([("team", other.name)]));
    }
    let mut shown = Shown::default();
    for second in 0..ACTIVE_SECS + QUIET_SECS {
        cluster.wait_until(second).await;
        for alert in watched.team.list(&cluster, "alerts").await["alerts"].as_array().unwrap() {
            // The rest is stored only once an interval, or with the change of any namesake's alert.
            shown.note(
                json!(["labels", "annotations", "state"].map(|key| &alert[key])).to_string(),
                second,
            );
        }
        if second >= ACTIVE_SECS {
            continue;
        }
        watched.write(&cluster, second).await;
        // A node looks for edits at whole seconds.
        tokio::time::sleep(Duration::from_millis(500)).await;
        if second % EDIT_EVERY_SECS == 0 {
            shown.note(watched.edit(&cluster).await, second);
        }
        if has_other_team {
            tokio::select! {
                () = other.disturb(&cluster, second) => {}
                () = cluster.wait_until(second + 1) => {}
            }
        }
    }
    let times = Grid { start: START_MS, step: 1000, len: ACTIVE_SECS as usize + 30 };
    for (second, series) in (0..).zip(cluster.ask_steps(r#"{team="cart"}"#, times, 300_000).await) {
        for (labels, value) in series.unwrap() {
            shown.note(format!("{labels} {value}"), second);
        }
    }
    shown
}

#[test]
fn a_teams_series_alerts_and_replies_are_those_of_a_run_without_the_other_team() {
    let mut faults = Vec::new();
    let mut all = String::new();
    for seed in 0..12 {
        let [alone, together] = [false, true].map(|has_other_team| {
            let mut runtime = tokio::runtime::Builder::new_current_thread();
            let runtime = runtime.enable_all().start_paused(true).build().unwrap();
            runtime.block_on(run(seed, has_other_team))
        });
        all.extend(alone.0.keys().cloned());
        for (name, one, other) in [("alone", &alone, &together), ("together", &together, &alone)] {
            let first = one.missing_from(other).min();
            faults.extend(
                first.map(|(second, what)| format!("seed {seed}, only {name} at {second}: {what}")),
            );
        }
    }
    assert!(faults.is_empty(), "{}", faults.join("\n"));
    assert!(["firing", "pending", r#"__name__="revised""#].iter().all(|word| all.contains(word)));
}
