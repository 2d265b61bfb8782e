//! Asks the checked questions once the data is in: the audit and the timed suite.

use std::time::{Duration, Instant};

use anyhow::Context;
use futures::StreamExt;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::task::spawn_blocking;

use super::Bench;
use super::args::Caches;
use super::meter::read_stores;
use super::record::{Audit, Entry};
use super::report::Report;
use crate::check::{self, Ask, MOST_WRONG_ANSWERS_SHOWN, Question, SUITE, Scope, Verdict};
use crate::data::{Random, Signal, now_ns};
use crate::send::Latencies;
use crate::target::Pool;

const AUDIT_QUERIES_PER_ADDRESS: usize = 2;
const FEWEST_AUDIT_QUERIES: usize = 4;
/// So many of a small tenant's queries count as one in flight.
const SMALL_QUERIES_AS_ONE: usize = 8;
const BACK_OFF_S: [u64; 6] = [1, 2, 4, 8, 16, 32];
/// A query that runs out of time gets a 503 too, and is not worth many tries.
const PATIENCE: Duration = Duration::from_secs(100);
const PROGRESS_EVERY: Duration = Duration::from_secs(5);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Verdicts {
    pub latencies: Latencies,
    /// Of those that failed, which are among the others too.
    pub failed: Latencies,
    pub wrong: u64,
    /// Answers that could not be known, or that there was no time to recompute.
    #[serde(default)]
    pub unchecked: u64,
    /// Queries that were asked twice.
    #[serde(default)]
    pub retried: u64,
    /// As the store reports it, of each query's last try.
    #[serde(default)]
    pub cpu_seconds: f64,
    #[serde(default)]
    moved_on: u64,
    /// The longest, but for those.
    #[serde(default)]
    pub healthy_max_ms: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    first_failed: Option<String>,
    /// The first few, in full. A rare one cannot be traced without its query.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    wrong_answers: Vec<String>,
}

impl From<(Duration, Verdict)> for Verdicts {
    fn from((latency, verdict): (Duration, Verdict)) -> Self {
        let mut verdicts = Self::default();
        verdicts.latencies.record(latency);
        if !matches!(verdict, Verdict::Right { moved_on: true }) {
            verdicts.healthy_max_ms = latency.as_millis() as u64;
        }
        match verdict {
            Verdict::Right { moved_on } => verdicts.moved_on = moved_on.into(),
            Verdict::Failed(problem) => {
                verdicts.failed = verdicts.latencies.clone();
                verdicts.first_failed = Some(problem);
            }
            Verdict::Wrong(problem) => {
                verdicts.wrong = 1;
                verdicts.wrong_answers.push(problem);
            }
        }
        verdicts
    }
}

impl Verdicts {
    pub fn add(&mut self, other: &Self) {
        self.latencies.add(&other.latencies);
        self.failed.add(&other.failed);
        self.wrong += other.wrong;
        self.unchecked += other.unchecked;
        self.retried += other.retried;
        self.cpu_seconds += other.cpu_seconds;
        self.moved_on += other.moved_on;
        self.healthy_max_ms = self.healthy_max_ms.max(other.healthy_max_ms);
        self.first_failed = self.first_failed.take().or_else(|| other.first_failed.clone());
        let room = MOST_WRONG_ANSWERS_SHOWN.saturating_sub(self.wrong_answers.len());
        self.wrong_answers.extend(other.wrong_answers.iter().take(room).cloned());
    }

    /// Adds these verdicts, beside `figures`, to the report.
    pub fn report(&self, name: &str, mut figures: Value, report: &mut Report) {
        let failed = self.failed.count();
        figures["ms"] = self.latencies.summary();
        figures["cpu_s"] = (self.cpu_seconds > 0.0).then_some(self.cpu_seconds).into();
        figures["right"] =
            self.latencies.count().saturating_sub(failed + self.wrong + self.unchecked).into();
        for (name, count) in
            [("unchecked", self.unchecked), ("retried", self.retried), ("moved_on", self.moved_on)]
        {
            figures[name] = (count > 0).then_some(count).into();
        }
        for (kind, count, first) in [
            ("failed", failed, self.first_failed.as_ref()),
            ("wrong", self.wrong, self.wrong_answers.first()),
        ] {
            if count > 0 {
                figures[kind] = count.into();
                let problem = first.map_or("not recorded", String::as_str);
                report.faults.push(format!("{name}: {count} {kind}, the first: {problem}"));
            }
        }
        report.add(name, figures);
        if !self.wrong_answers.is_empty() {
            report.groups[name]["wrong_answers"] = self.wrong_answers.clone().into();
        }
    }
}

async fn prepare(mut scope: Scope, ask: Ask) -> Question {
    spawn_blocking(move || ask(&mut scope).about(&scope.world))
        .await
        .expect("preparing a question cannot fail")
}

/// Asks again after each pause while the answer is a 503. Returns the last answer, and how often it asked again.
async fn ask_patiently(
    question: &Question,
    pool: &Pool,
    pauses_s: &[u64],
) -> ((Duration, Verdict), u64) {
    let began = Instant::now();
    let mut answer = question.ask(pool).await;
    let mut repeats = 0;
    for &pause_s in pauses_s {
        let is_busy = matches!(&answer.1, Verdict::Failed(problem) if problem.starts_with("503"));
        if !is_busy || began.elapsed() > PATIENCE {
            break;
        }
        tokio::time::sleep(Duration::from_secs(pause_s)).await;
        answer = question.ask(pool).await;
        repeats += 1;
    }
    (answer, repeats)
}

impl Bench {
    /// Questions differ from run to run, so that a second run does not meet the first one's cached results.
    pub(super) fn scope(&self, signal: Signal) -> Scope {
        Scope {
            world: self.company.largest().clone(),
            product: self.args.product,
            protocol: self.args.protocols[signal as usize],
            window_ns: self.company.spec.start_ns..self.end_ns,
            data_end_ns: self.end_ns,
            random: Random::new(now_ns() as u64),
        }
    }

    pub(super) async fn audit(&self, report: &mut Report) -> anyhow::Result<()> {
        let part = self.args.part;
        // Working out one signal's answers overlaps with asking about another.
        let prepared = self.args.signals.iter().map(|&signal| {
            let company = self.company.clone();
            let scope = self.scope(signal);
            (signal, spawn_blocking(move || check::audit(&company, scope, signal, part)))
        });
        for (signal, questions) in Vec::from_iter(prepared) {
            let began_ns = self.clock.now_ns();
            let mut audit = self.ask_audit(questions.await?, signal).await?;
            audit.seconds = self.clock.since(began_ns).as_secs_f64();
            let mut record = self.record.lock();
            record.add(Entry::Audited { part: part.number, of: part.of, signal, audit })?;
            record.report_audit(signal, report);
        }
        Ok(())
    }

    async fn ask_audit(&self, questions: Vec<Question>, signal: Signal) -> anyhow::Result<Audit> {
        let pool = self.pool(signal);
        let parts = self.args.part.of;
        pool.check_all().await;
        let usual = FEWEST_AUDIT_QUERIES.max(AUDIT_QUERIES_PER_ADDRESS * pool.healthy_count());
        let in_flight = self.args.audit_in_flight.map_or(usual, |count| count as usize);
        let expected = questions.iter().map(|question| question.counts).sum();
        let mut audit = Audit { expected, ..Audit::default() };
        let mut left = questions;
        let began = Instant::now();
        let mut to_ask = left.len();
        let say = |audit: &Audit, to_ask| {
            eprintln!(
                "audit of {}: {} of {to_ask} queries done, {} of {expected} found, {} asked again, {:.0} s",
                signal.records(),
                audit.verdicts.latencies.count(),
                audit.found_exactly,
                audit.asked_again,
                began.elapsed().as_secs_f64()
            );
        };
        let mut progress = tokio::time::interval(PROGRESS_EVERY);
        // A busy node may refuse a query, so those that fail get a second turn, alone. A wrong answer never does.
        // One that fails again is replaced by its pieces, if it has any, and they get the same two turns.
        let turns = [(in_flight.div_ceil(parts), false), (1, true)];
        let small_turn = (SMALL_QUERIES_AS_ONE * turns[0].0, false);
        for (turn, (in_flight, is_second_turn)) in
            [small_turn].into_iter().chain(turns.repeat(2)).enumerate()
        {
            let asked =
                Vec::from_iter(left.extract_if(.., |question| turn > 0 || question.is_small()));
            let asked = asked.into_iter().map(|question| {
                let pool = pool.clone();
                let pauses_s = if is_second_turn { &BACK_OFF_S[..] } else { &[] };
                tokio::spawn(
                    async move { (ask_patiently(&question, &pool, pauses_s).await, question) },
                )
            });
            let mut answers = futures::stream::iter(asked).buffer_unordered(in_flight);
            loop {
                let next = tokio::select! {
                    next = answers.next() => next.transpose()?,
                    _ = progress.tick() => {
                        say(&audit, to_ask);
                        continue;
                    }
                };
                let Some(((answer, repeats), question)) = next else { break };
                audit.asked_again += repeats;
                match &answer.1 {
                    Verdict::Failed(_) if !is_second_turn => {
                        audit.asked_again += 1;
                        left.push(question);
                        continue;
                    }
                    Verdict::Failed(problem) if !question.pieces.is_empty() => {
                        eprintln!("asking in {} pieces after: {problem}", question.pieces.len());
                        audit.asked_in_pieces += 1;
                        to_ask += question.pieces.len() - 1;
                        left.extend(question.pieces);
                        continue;
                    }
                    Verdict::Right { .. } => audit.found_exactly += question.counts,
                    _ => {}
                }
                audit.verdicts.add(&answer.into());
            }
        }
        Ok(audit)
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
            let mut verdicts = Verdicts::default();
            let mut costs = Vec::new();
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
                verdicts.add(&answer.into());
            }
            let mut figures = json!({"first_ms": costs[0].0});
            if counting {
                let (requests, bytes) = costs
                    .iter()
                    .fold((0.0, 0.0), |most, cost| (cost.1.max(most.0), cost.2.max(most.1)));
                figures["most_requests"] = requests.into();
                figures["most_mb_read"] = (bytes / 1e6).into();
            }
            verdicts.report(name, figures, report);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wrong_answers_stay_whole_in_the_record_and_the_figures() {
        let problem = |number| format!("answer {number}\n  asked {}", "query ".repeat(500));
        let mut all = Verdicts::default();
        for number in 0..100 {
            let one = Verdicts::from((Duration::ZERO, Verdict::Wrong(problem(number))));
            all.add(&serde_json::from_str(&serde_json::to_string(&one).unwrap()).unwrap());
        }
        let mut report = Report::default();
        all.report("dashboards", json!({}), &mut report);
        let figures = &report.groups["dashboards"];
        assert_eq!(figures["wrong"], 100);
        assert_eq!(figures["wrong_answers"], Value::from_iter((0..20).map(problem)));
        assert!(report.faults[0].ends_with(&problem(0)));
    }
}
