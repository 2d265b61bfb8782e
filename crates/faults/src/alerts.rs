//! Conditions begin and end while their rules are renamed and moved, and a real Alertmanager is asked what fires.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use parking_lot::Mutex;
use rand::prelude::*;
use reqwest::RequestBuilder;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, sleep_until};

use crate::client::{BRIEF, Client, PATIENCE, TENANT_HEADER, until};
use crate::history::Event;
use crate::query::{items, parsed};
use crate::remote_write;
use crate::send::{exchange, refusals};

/// A condition that rests on a window holds for this long after its last record.
const WINDOW_SECONDS: u64 = 15;
const POLL: Duration = Duration::from_millis(200);
const GROUPS: usize = 3;
/// Past the checker's limits, and short of the three to four minutes after which a forgotten alert lapses.
const CHANGED_WITHIN: Duration = Duration::from_secs(170);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Source {
    /// A gauge is 1, and is set to 0 at the end.
    Level,
    /// A series has recent samples.
    Samples,
    Lines,
}

/// Each rule's source, and its `for` in seconds.
const RULES: [(Source, u32); 6] = [
    (Source::Level, 0),
    (Source::Level, 6),
    (Source::Samples, 0),
    (Source::Samples, 6),
    (Source::Lines, 0),
    (Source::Lines, 6),
];

struct Watch<'a> {
    client: &'a Client,
    next_condition: AtomicU64,
    /// The conditions that hold, and the rule of each.
    holding: Mutex<BTreeMap<u64, usize>>,
    firing: Mutex<BTreeSet<u64>>,
}

/// For each rule, one condition holds until `end`, and others come and go. Returns once all have resolved.
pub async fn watch(client: &Client, manager: &str, end: Instant, mut random: StdRng) -> Result<()> {
    let watch = Watch {
        client,
        next_condition: Default::default(),
        holding: Default::default(),
        firing: Default::default(),
    };
    let mut fork = || StdRng::from_rng(&mut random);
    let lasting = join_all((0..RULES.len()).map(|rule| watch.hold(rule, None, end, fork())));
    let passing = join_all((0..RULES.len()).map(|rule| {
        let watch = &watch;
        let mut random = fork();
        async move {
            while Instant::now() < end {
                let length = Duration::from_secs(random.random_range(1..30));
                watch.hold(rule, Some(length), end, StdRng::from_rng(&mut random)).await;
            }
        }
    }));
    let renaming = watch.rename(end, fork());
    tokio::select! {
        _ = async { tokio::join!(lasting, passing, renaming) } => Ok(()),
        () = watch.beat(fork()) => Ok(()),
        failure = watch.poll(manager) => failure,
    }
}

fn rule_name(rule: usize) -> String {
    format!("{:?}{}", RULES[rule].0, RULES[rule].1)
}

fn rule_text(rule: usize) -> Value {
    let (source, pending) = RULES[rule];
    let expr = match source {
        Source::Level => format!(r#"signal{{rule="{rule}"}} > 0"#),
        Source::Samples => {
            format!(r#"count_over_time(signal{{rule="{rule}"}}[{WINDOW_SECONDS}s])"#)
        }
        Source::Lines => {
            format!(r#"sum by (condition) (count_over_time({{rule="{rule}"}}[{WINDOW_SECONDS}s]))"#)
        }
    };
    json!({"alert": rule_name(rule), "expr": expr, "for": format!("{pending}s")})
}

impl Watch<'_> {
    /// One condition, from its beginning until its alert is gone. It lasts for `length` once it fires, or until `end`.
    async fn hold(&self, rule: usize, length: Option<Duration>, end: Instant, mut random: StdRng) {
        let history = &self.client.history;
        let id = self.next_condition.fetch_add(1, Ordering::Relaxed);
        let is_firing = || self.firing.lock().contains(&id);
        let start_us = history.now_us();
        self.holding.lock().insert(id, rule);
        until(CHANGED_WITHIN, || async { is_firing() }).await;
        sleep_until(length.map_or(end, |length| end.min(Instant::now() + length))).await;
        self.holding.lock().remove(&id);
        let source = RULES[rule].0;
        if source != Source::Level {
            // The last record may be a second old, and the evaluator's time a few seconds ahead.
            sleep(Duration::from_secs(WINDOW_SECONDS - 6)).await;
        }
        let name = rule_name(rule);
        history.record(start_us, None, Event::Condition { id, rule: name });
        if source == Source::Level {
            let time_ms = history.now_ms() + 1;
            self.deliver(|url| self.samples(url, &[(id, rule)], 0.0, time_ms), &mut random).await;
        }
        until(CHANGED_WITHIN, || async { !is_firing() }).await;
    }

    fn samples(&self, url: &str, of: &[(u64, usize)], value: f64, time_ms: i64) -> RequestBuilder {
        let series = of.iter().map(|(id, rule)| {
            let labels = [
                ("__name__", "signal".into()),
                ("condition", id.to_string()),
                ("rule", rule.to_string()),
            ];
            (labels.map(|(name, value)| (name.into(), value)).into(), value, time_ms)
        });
        remote_write::request(&self.client.http, url, remote_write::floats(series, false), false)
    }

    fn lines(&self, url: &str, of: &[(u64, usize)], time_ms: i64) -> RequestBuilder {
        let stream = |(id, rule): &(u64, usize)| {
            let labels = json!({"condition": id.to_string(), "rule": rule.to_string()});
            json!({"stream": labels, "values": [[format!("{time_ms}000001"), "it holds"]]})
        };
        let body = json!({"streams": Vec::from_iter(of.iter().map(stream))});
        self.client.http.post(format!("{url}/loki/api/v1/push")).json(&body)
    }

    /// Each second, sends a record for every condition that holds. No request waits for another.
    async fn beat(&self, mut random: StdRng) {
        let ticks = futures::stream::unfold((), |()| async {
            sleep(Duration::from_secs(1)).await;
            Some(((), ()))
        });
        let send = |()| {
            let time_ms = self.client.history.now_ms();
            let holding = self.holding.lock().clone();
            let (lines, samples): (Vec<_>, Vec<_>) =
                holding.into_iter().partition(|(_, rule)| RULES[*rule].0 == Source::Lines);
            let [mut first, mut second] = [(); 2].map(|()| StdRng::from_rng(&mut random));
            async move {
                tokio::join!(
                    self.deliver(|url| self.samples(url, &samples, 1.0, time_ms), &mut first),
                    self.deliver(|url| self.lines(url, &lines, time_ms), &mut second)
                );
            }
        };
        futures::StreamExt::for_each_concurrent(ticks, None, send).await;
    }

    /// Loads the same rules again and again, each time in other groups with new names and intervals.
    async fn rename(&self, end: Instant, mut random: StdRng) {
        while Instant::now() < end {
            let start_us = self.client.history.now_us();
            for (api, is_logql) in [("prometheus/config/v1", false), ("loki/api/v1", true)] {
                let mut groups = BTreeMap::<usize, Vec<Value>>::new();
                for rule in
                    (0..RULES.len()).filter(|it| (RULES[*it].0 == Source::Lines) == is_logql)
                {
                    groups.entry(random.random_range(0..GROUPS)).or_default().push(rule_text(rule));
                }
                let group = |(number, rules)| {
                    let name = format!("group-{number}-{}", random.random_range(0..3));
                    let interval = ["2s", "5s", "10s"].choose(&mut random);
                    json!({"name": name, "interval": interval, "rules": rules})
                };
                let file = json!({"groups": Vec::from_iter(groups.into_iter().map(group))});
                let request = |url: &str| {
                    let request = self.client.http.post(format!("{url}/{api}/rules/watched"));
                    request.header("content-type", "application/yaml").body(format!("{file:#}"))
                };
                self.deliver(request, &mut random).await;
            }
            self.client.history.record(start_us, None, Event::Rename);
            sleep_until(end.min(Instant::now() + Duration::from_secs(random.random_range(8..45))))
                .await;
        }
    }

    /// Retries at once on any node, so that a backlog is resent within seconds of an outage.
    async fn deliver(&self, request: impl Fn(&str) -> RequestBuilder, random: &mut StdRng) {
        let tenant = format!("{}-alerts", self.client.tenant);
        let mut timeouts = [BRIEF, 2 * BRIEF].into_iter().cycle();
        let attempt = || {
            let request = request(&self.client.urls[self.client.pick_node(random)]);
            let request =
                request.header(TENANT_HEADER, &tenant).timeout(timeouts.next().unwrap_or(BRIEF));
            async { matches!(exchange(request).await.and_then(refusals), Ok((0, _))) }
        };
        if !until(6 * PATIENCE, attempt).await {
            let problem = "a rule file or a condition's record was never accepted";
            self.client.history.note(None, Event::Stuck(problem.into()));
        }
    }

    /// Ends only if Alertmanager does not answer.
    async fn poll(&self, manager: &str) -> Result<()> {
        loop {
            let start_us = self.client.history.now_us();
            let reply = self.client.http.get(format!("{manager}/api/v2/alerts")).send().await;
            let alerts: Value = reply.context("asking Alertmanager")?.json().await?;
            let ids = items(&alerts).map(|alert| parsed(&alert["labels"]["condition"]));
            let ids: BTreeSet<u64> = ids.collect::<Result<_>>()?;
            self.client.history.record(start_us, None, Event::Firing(ids.clone()));
            *self.firing.lock() = ids;
            sleep(POLL).await;
        }
    }
}
