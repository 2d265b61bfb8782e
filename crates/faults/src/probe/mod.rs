//! Short exchanges about what the ledger of records cannot express. Each has series of its own, and retries every write
//! until it is acknowledged, so no write is in doubt and each query has exactly one right answer.

mod distinct;
mod late_tail;
mod lines;
mod rule;
mod samples;
mod spans;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use rand::prelude::*;
use reqwest::RequestBuilder;
use serde_json::Value;
use tokio::time::sleep;

use crate::client::{Client, PATIENCE, TENANT_HEADER, until};
use crate::history::{Event, Failure, Probe, Settings};
use crate::send::{exchange, refusals};

const ROUNDS: i64 = 8;
/// Keeps a probe's times clear of retention and max-future.
const MARGIN_MS: i64 = 6000;
/// A rule takes effect within about 15 s, to which its interval and a fault may add.
const RULES_BEGIN_MS: i64 = 45_000;

/// A path with its parameters, and the facts that its reply must state.
#[derive(Clone)]
struct Ask {
    probe: Probe,
    path: String,
    /// Once this time has expired, the answer may lack something.
    since_ms: Option<i64>,
    owed: Vec<String>,
}

/// A probe's name, and the times of its rounds.
struct Setting {
    probe: Probe,
    number: u64,
    name: String,
    start_ms: i64,
    interval_ms: i64,
}

impl Setting {
    fn time_ms(&self, round: i64) -> i64 {
        self.start_ms + round * self.interval_ms
    }

    fn ask(&self, path: String, owed: impl IntoIterator<Item = impl ToString>) -> Ask {
        let owed = owed.into_iter().map(|it| it.to_string()).collect();
        Ask { probe: self.probe, path, since_ms: Some(self.start_ms), owed }
    }
}

/// A probe's writes, and what the documents say that queries return after each.
trait Plan: Send + Sync {
    fn writes(&self) -> usize;
    fn request(&self, http: &reqwest::Client, url: &str, write: usize) -> RequestBuilder;
    /// The queries, with their answers once the first `done` writes are stored.
    fn asks(&self, done: usize) -> Vec<Ask>;
}

/// Every round, two to a write, in any order.
fn paired_rounds(random: &mut StdRng) -> Vec<Vec<i64>> {
    let mut rounds: Vec<_> = (0..ROUNDS).collect();
    rounds.shuffle(random);
    rounds.chunks(2).map(<[_]>::to_vec).collect()
}

fn text(value: &Value) -> String {
    value.as_str().unwrap_or_default().into()
}

fn facts(probe: Probe, body: &str) -> Result<Vec<String>> {
    let reply = serde_json::from_str(body)?;
    match probe {
        Probe::Lines => Ok(lines::facts(&reply)),
        Probe::Trace => Ok(spans::facts(&reply)),
        Probe::AccessLog | Probe::Sources => Ok(distinct::facts(&reply)),
        Probe::Rule => rule::facts(&reply),
        _ => samples::facts(&reply),
    }
}

pub struct Prober {
    client: Arc<Client>,
    settings: Settings,
    next_number: AtomicU64,
    /// Queries whose answers can no longer change.
    settled: Mutex<Vec<Ask>>,
    /// When each rule was stored, and what the audits ask of it.
    rules: Mutex<Vec<(i64, Ask)>>,
}

impl Prober {
    pub fn new(client: Arc<Client>, settings: Settings) -> Self {
        Self {
            client,
            settings,
            next_number: AtomicU64::new(0),
            settled: Default::default(),
            rules: Default::default(),
        }
    }

    fn tenant(&self) -> String {
        format!("{}-probes", self.client.tenant)
    }

    /// The time of a first round, such that the rounds straddle a cutover or end near the present.
    fn choose_start_ms(&self, interval_ms: i64, random: &mut StdRng) -> i64 {
        let now_ms = self.client.history.now_ms();
        let status = self.client.status();
        let newest =
            status.epochs.iter().rev().take(if random.random_ratio(1, 10) { 8 } else { 2 });
        let cutover = newest.filter_map(|epoch| epoch.start).choose(random);
        let around_ms = cutover.filter(|_| random.random()).map_or(now_ms, |it| it / 1_000_000);
        let earliest_ms = now_ms - self.settings.retention_ms / 2;
        let latest_ms = now_ms + self.settings.max_future_ms - MARGIN_MS - ROUNDS * interval_ms;
        let start_ms = around_ms - random.random_range(1..ROUNDS) * interval_ms;
        start_ms.max(earliest_ms).min(latest_ms) / 1000 * 1000
    }

    pub async fn play(&self, probe: Probe, mut random: StdRng) {
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        // Rounds 40 s apart outlast PromQL's lookback.
        let interval_ms = if random.random() { 1000 } else { 40_000 };
        let start_ms = self.choose_start_ms(interval_ms, &mut random);
        if self.client.is_old.load(Ordering::Relaxed)
            && matches!(probe, Probe::AccessLog | Probe::Sources | Probe::Rule)
        {
            return;
        }
        let name = format!("probe{number}");
        let setting = Setting { probe, number, name, start_ms, interval_ms };
        let plan: Box<dyn Plan> = match probe {
            Probe::LateTail => return late_tail::play(self, setting, random).await,
            Probe::Rule => return rule::play(self, setting, random).await,
            Probe::AccessLog | Probe::Sources => Box::new(distinct::Lookalikes(setting)),
            Probe::Lines => Box::new(lines::Lines { setting, writes: paired_rounds(&mut random) }),
            Probe::Trace => Box::new(spans::Chain { setting, writes: paired_rounds(&mut random) }),
            _ => Box::new(samples::Samples::new(setting, &mut random)),
        };
        // One node is asked each time, so that a remembered result would show.
        let regular = self.client.pick_node(&mut random);
        for done in 1..=plan.writes() {
            // The second is a repeat, as from a sender that missed an acknowledgment.
            for write in [done - 1, random.random_range(0..done)] {
                let request = |url: &str| plan.request(&self.client.http, url, write);
                if !self.store(probe, Some(start_ms), request, &mut random).await {
                    return;
                }
            }
            let other = self.client.pick_node(&mut random);
            let asks = plan.asks(done);
            let asking =
                asks.iter().flat_map(|ask| [regular, other].map(|node| self.ask(node, ask)));
            futures::future::join_all(asking).await;
            sleep(Duration::from_millis(random.random_range(0..3000))).await;
        }
        self.settled.lock().extend(plan.asks(plan.writes()));
    }

    /// Asks an earlier probe's query again, after whatever flushes, compactions and takeovers have come since.
    pub async fn revisit(&self, mut random: StdRng) {
        let Some(ask) = self.settled.lock().choose(&mut random).cloned() else { return };
        self.ask(self.client.pick_node(&mut random), &ask).await;
    }

    pub async fn audit(&self, nodes: &[usize]) {
        let mut asks = self.settled.lock().clone();
        let begun_ms = self.client.history.now_ms() - RULES_BEGIN_MS;
        asks.extend(self.rules.lock().iter().filter(|it| it.0 < begun_ms).map(|it| it.1.clone()));
        let ask = |(&node, ask)| async move {
            if !until(PATIENCE, || self.ask(node, ask)).await {
                let problem = format!("the audit got no answer to {}", ask.path);
                self.client.history.note(Some(node), Event::Stuck(problem));
            }
        };
        let asks = futures::stream::iter(nodes.iter().cycle().zip(&asks));
        futures::StreamExt::for_each_concurrent(asks, 16, ask).await;
    }

    /// Sends a write to any node until one answers it. Whether one did.
    async fn store(
        &self,
        probe: Probe,
        since_ms: Option<i64>,
        request: impl Fn(&str) -> RequestBuilder,
        random: &mut StdRng,
    ) -> bool {
        let attempt = |node: usize| {
            let request = request(&self.client.urls[node]).header(TENANT_HEADER, self.tenant());
            async move {
                let start_us = self.client.history.now_us();
                let reply = exchange(request.timeout(Duration::from_secs(10))).await;
                let reasons = |(count, reason)| Vec::from_iter((count > 0).then_some(reason));
                // A write that a damaged database refuses is sent again, until that is restored.
                let reply = reply.and_then(refusals).and_then(|(count, reason)| {
                    let is_damaged = count > 0 && reason.contains("damaged");
                    if is_damaged {
                        Err(Failure::Status(400, reason))
                    } else {
                        Ok(reasons((count, reason)))
                    }
                });
                let write = Ask { probe, path: "a write".into(), since_ms, owed: Vec::new() };
                self.record(start_us, node, &write, reply)
            }
        };
        let is_stored = until(3 * PATIENCE, || attempt(self.client.pick_node(random))).await;
        if !is_stored {
            self.client.history.note(None, Event::Stuck("a probe was never accepted".into()));
        }
        is_stored
    }

    /// Whether the node answered.
    async fn ask(&self, node: usize, ask: &Ask) -> bool {
        // Earlier releases read an HA pair by another rule. What they stored is asked for later.
        if matches!(ask.probe, Probe::Failover) && self.client.is_old.load(Ordering::Relaxed) {
            return false;
        }
        let start_us = self.client.history.now_us();
        let request = self.client.get(node, &ask.path).header(TENANT_HEADER, self.tenant());
        let reply = exchange(request).await.and_then(|(status, body)| match status {
            200 => facts(ask.probe, &body).map_err(|error| Failure::Garbled(format!("{error:#}"))),
            _ => Err(Failure::Status(status, body)),
        });
        self.record(start_us, node, ask, reply)
    }

    fn record(
        &self,
        start_us: i64,
        node: usize,
        ask: &Ask,
        reply: Result<Vec<String>, Failure>,
    ) -> bool {
        let is_answered = reply.is_ok();
        let Ask { probe, path, since_ms, owed } = ask.clone();
        let event = Event::Probe { probe, request: path, since_ms, owed, reply };
        self.client.history.record(start_us, Some(node), event);
        is_answered
    }
}
