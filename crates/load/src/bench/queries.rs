//! Asks the checked questions: dashboards while data is sent, then the audit and the timed suite.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::StreamExt;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::task::{JoinSet, spawn_blocking};

use super::Bench;
use super::args::Caches;
use super::meter::read_stores;
use super::report::Report;
use crate::check::{self, Ask, DASHBOARD, Question, SUITE, Scope, Verdict};
use crate::data::{Random, SECOND_NS, Signal, now_ns};
use crate::send::{Latencies, Sender};

const DASHBOARD_WINDOW_NS: i64 = 300 * SECOND_NS;
const AUDIT_QUERIES_IN_FLIGHT: usize = 4;

#[derive(Clone, Default)]
pub struct Verdicts {
    pub latencies: Latencies,
    /// The latencies since the timeline last took them.
    pub recent: Latencies,
    pub failed: u64,
    pub wrong: u64,
    first_failed: Option<String>,
    first_wrong: Option<String>,
}

impl Verdicts {
    fn add(&mut self, (latency, verdict): (Duration, Verdict)) {
        self.latencies.record(latency);
        self.recent.record(latency);
        let (count, first, problem) = match verdict {
            Verdict::Right => return,
            Verdict::Failed(problem) => (&mut self.failed, &mut self.first_failed, problem),
            Verdict::Wrong(problem) => (&mut self.wrong, &mut self.first_wrong, problem),
        };
        *count += 1;
        first.get_or_insert(problem);
    }

    /// Adds these verdicts, beside `figures`, to the report.
    pub fn report(&self, name: &str, mut figures: Value, report: &mut Report) {
        figures["ms"] = self.latencies.summary();
        figures["right"] = (self.latencies.count() - self.failed - self.wrong).into();
        for (kind, count, first) in
            [("failed", self.failed, &self.first_failed), ("wrong", self.wrong, &self.first_wrong)]
        {
            if let Some(problem) = first {
                figures[kind] = count.into();
                report.faults.push(format!("{name}: {count} {kind}, the first: {problem}"));
            }
        }
        report.add(name, figures);
    }
}

async fn prepare(mut scope: Scope, ask: Ask) -> Question {
    spawn_blocking(move || ask(&mut scope)).await.expect("preparing a question cannot fail")
}

impl Bench {
    /// Questions differ from run to run, so that a second run does not meet the first one's cached results.
    fn scope(&self, signal: Signal) -> Scope {
        Scope {
            world: self.world.clone(),
            product: self.args.product,
            protocol: self.args.protocols[signal as usize],
            window_ns: self.world.spec.start_ns..self.end_ns,
            data_end_ns: self.end_ns,
            random: Random::new(now_ns() as u64),
        }
    }

    /// Loads panels at a fixed rate, each up to the newest second that is wholly acknowledged, until the senders finish.
    pub(super) async fn dashboards(
        &self,
        senders: &[Arc<Sender>],
        verdicts: &Arc<Mutex<Verdicts>>,
    ) {
        if self.args.dashboards == 0 || self.args.flat_out {
            return;
        }
        let panels = DASHBOARD.iter().filter_map(|(_, signal, ask)| {
            Some((senders.iter().find(|sender| sender.plan.signal == *signal)?, *ask))
        });
        let (mut ticks, mut asking) =
            (tokio::time::interval(Duration::from_secs(1) / self.args.dashboards), JoinSet::new());
        for (sender, ask) in panels
            .cycle()
            .take_while(|_| senders.iter().any(|sender| sender.answered_ns() < self.end_ns))
        {
            ticks.tick().await;
            while asking.try_join_next().is_some() {}
            let end_ns =
                (sender.answered_ns() - 1 - self.args.dashboard_lag_ns()) / SECOND_NS * SECOND_NS;
            let window_ns = self.world.spec.start_ns.max(end_ns - DASHBOARD_WINDOW_NS)..end_ns;
            if !window_ns.is_empty() {
                let scope = Scope { window_ns, ..self.scope(sender.plan.signal) };
                let (pool, verdicts) = (self.pool(sender.plan.signal).clone(), verdicts.clone());
                asking.spawn(async move {
                    let verdict = prepare(scope, ask).await.ask(&pool).await;
                    verdicts.lock().add(verdict);
                });
            }
        }
        asking.join_all().await;
    }

    pub(super) async fn audit(&self, report: &mut Report) -> anyhow::Result<()> {
        for &signal in &self.args.signals {
            let mut scope = self.scope(signal);
            let questions = spawn_blocking(move || check::audit(&mut scope, signal)).await?;
            let (mut verdicts, mut counted) = (Verdicts::default(), 0);
            let asked = questions.iter().map(|question| question.ask(self.pool(signal)));
            let answers: Vec<_> = futures::stream::iter(Vec::from_iter(asked))
                .buffered(AUDIT_QUERIES_IN_FLIGHT)
                .collect()
                .await;
            for (question, answer) in questions.iter().zip(answers) {
                counted += if matches!(answer.1, Verdict::Right) { question.counts } else { 0 };
                verdicts.add(answer);
            }
            let expected: u64 = questions.iter().map(|question| question.counts).sum();
            verdicts.report(
                &format!("audit of {}", signal.records()),
                json!({"expected": expected, "found_exactly": counted}),
                report,
            );
        }
        Ok(())
    }

    async fn set_up_caches(&self, question: &mut Question, signal: Signal) -> anyhow::Result<()> {
        let caches = self.args.caches;
        question.allows_result_cache = caches == Caches::Results;
        if matches!(caches, Caches::Disk | Caches::Warm | Caches::Results) {
            question.ask(self.pool(signal)).await;
        }
        if matches!(caches, Caches::Cold | Caches::Disk) {
            for url in self.pool(signal).urls() {
                let request = self.client.post(format!("{url}/admin/empty-caches"));
                let reply = request.query(&[("keep_disk", caches == Caches::Disk)]).send().await;
                reply.and_then(|reply| reply.error_for_status()).context("emptying the caches")?;
            }
        }
        Ok(())
    }

    /// One query at a time, so that the store's counts are the query's own, apart from the cluster's polling.
    pub(super) async fn suite(&self, report: &mut Report) -> anyhow::Result<()> {
        let wanted = SUITE.into_iter().filter(|(name, signal, _)| {
            self.args.signals.contains(signal) && name.contains(&self.args.only)
        });
        let counting = !self.args.store_url.is_empty();
        let read_counts = || read_stores(&self.args.store_url, "", &self.client);
        for (name, signal, ask) in Vec::from_iter(wanted) {
            let (mut verdicts, mut costs) = (Verdicts::default(), Vec::new());
            for _ in 0..self.args.repeats {
                let mut question = prepare(self.scope(signal), ask).await;
                self.set_up_caches(&mut question, signal).await?;
                let before = read_counts().await?;
                let answer = question.ask(self.pool(signal)).await;
                let used = read_counts().await?.plus(-1.0, before);
                costs.push((
                    answer.0.as_secs_f64() * 1000.0,
                    used.get + used.head + used.list,
                    used.bytes_read,
                ));
                verdicts.add(answer);
            }
            let mut figures = json!({"first_ms": costs[0].0});
            if counting {
                let (requests, bytes) = costs
                    .iter()
                    .fold((0.0, 0.0), |most, cost| (cost.1.max(most.0), cost.2.max(most.1)));
                (figures["most_requests"], figures["most_mb_read"]) =
                    (requests.into(), (bytes / 1e6).into());
            }
            verdicts.report(name, figures, report);
        }
        Ok(())
    }
}
