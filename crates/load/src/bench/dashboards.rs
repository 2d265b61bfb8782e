//! Asks the rules' and panels' queries while data is sent, in open loop, and checks the answers on spare cores.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinSet;

use super::Bench;
use super::meeting::Meeting;
use super::queries::Verdicts;
use super::record::{Entry, Second};
use crate::check::panels::{Focus, Mix, Panel, View, Visit};
use crate::check::{Scope, Verdict};
use crate::clock::Clock;
use crate::data::{Random, SECOND_NS, now_ns};
use crate::send::Sender;
use crate::target::Pool;

/// A client then asks once more, at another address, as it does after any error.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(10);
/// A check that recomputes more records than this, about 20 ms of work, is a large one.
const SMALL_CHECK_RECORDS: u64 = 500_000;
/// A check of more records would keep all other large ones out for a minute.
const MOST_CHECK_RECORDS: u64 = 1_000_000_000;
const SMALL_CHECKS_WAITING: usize = 256;

/// Checks as many answers as a quarter of the cores can, or two threads, so that checking never delays sending.
struct Checkers {
    small: (rayon::ThreadPool, Semaphore),
    large: (rayon::ThreadPool, Semaphore),
}

/// What became of one query.
struct Outcome {
    latency: Duration,
    verdict: Verdict,
    is_unchecked: bool,
    was_retried: bool,
    cpu_seconds: f64,
}

/// A dashboard is as slow as its slowest panel and as wrong as its worst. It is unchecked only if all are.
fn together(outcomes: Vec<Outcome>) -> Verdicts {
    let latency = outcomes.iter().map(|outcome| outcome.latency).max().unwrap_or_default();
    let unchecked = outcomes.iter().all(|outcome| outcome.is_unchecked);
    let retried = outcomes.iter().any(|outcome| outcome.was_retried);
    let cpu_seconds = outcomes.iter().map(|outcome| outcome.cpu_seconds).sum();
    let worst =
        outcomes.into_iter().map(|outcome| outcome.verdict).max().expect("a visit has a panel");
    let mut verdicts = Verdicts::from((latency, worst));
    verdicts.unchecked = unchecked.into();
    verdicts.retried = retried.into();
    verdicts.cpu_seconds = cpu_seconds;
    verdicts
}

impl Checkers {
    fn new() -> anyhow::Result<Self> {
        let threads = (std::thread::available_parallelism()?.get() / 8).max(1);
        let pool = || rayon::ThreadPoolBuilder::new().num_threads(threads).build();
        Ok(Self {
            small: (pool()?, Semaphore::new(SMALL_CHECKS_WAITING)),
            large: (pool()?, Semaphore::new(1)),
        })
    }

    async fn ask(&self, panel: Panel, pool: &Pool, clock: Clock, due_ns: i64) -> Outcome {
        let Panel { mut question, check } = panel;
        question.allows_result_cache = true;
        question.timeout = CLIENT_TIMEOUT;
        let mut reply = question.fetch(pool).await;
        let was_retried = reply.body.is_err();
        if was_retried {
            reply = question.fetch(pool).await;
        }
        let latency = clock.since(due_ns);
        let cpu_seconds = reply.cpu_seconds;
        let check = check.filter(|check| check.records <= MOST_CHECK_RECORDS);
        let is_large = check.as_ref().is_some_and(|check| check.records > SMALL_CHECK_RECORDS);
        let (threads, places) = if is_large { &self.large } else { &self.small };
        let (verdict, is_unchecked) =
            match (check.filter(|_| reply.body.is_ok()), places.try_acquire()) {
                (Some(check), Ok(_place)) => {
                    let (sender, verdict) = oneshot::channel();
                    threads.spawn(move || _ = sender.send(question.judge(reply, check.expect)));
                    (verdict.await.expect("a check cannot fail"), false)
                }
                _ => match reply.body {
                    Ok(_) => (Verdict::Right { moved_on: reply.moved_on }, true),
                    Err(error) => (Verdict::Failed(question.describe(&error)), false),
                },
            };
        Outcome { latency, verdict, is_unchecked, was_retried, cpu_seconds }
    }
}

impl Bench {
    /// Queries arrive at random, whatever became of the earlier ones, until the senders finish.
    pub(super) async fn dashboards(
        &self,
        senders: &[Arc<Sender>],
        meeting: &Meeting,
    ) -> anyhow::Result<()> {
        let args = &self.args;
        let company = &self.company;
        let sent = args.signals.iter().map(|&signal| (signal, args.protocols[signal as usize]));
        let mix = Mix::new(args.product, &Vec::from_iter(sent), args.query_rates());
        if mix.per_second(false) == 0.0 || args.flat_out {
            return Ok(());
        }
        if !args.knows_all_parts() {
            eprintln!("no dashboards are loaded: a part can only check them with --meet");
            return Ok(());
        }
        let checkers = Arc::new(Checkers::new()?);
        // One entry for each second and batch of answers keeps the record small.
        let record = |answers: Vec<(i64, &str, Verdicts)>| {
            let mut seconds = BTreeMap::<_, Second>::new();
            for (unix_s, kind, verdicts) in answers {
                let kinds = &mut seconds.entry(unix_s).or_default().dashboards;
                kinds.entry(kind.to_owned()).or_default().add(&verdicts);
            }
            let mut record = self.record.lock();
            seconds
                .into_iter()
                .try_for_each(|(unix_s, second)| record.add(Entry::Second(unix_s, second)))
        };
        let mut random = Random::new(now_ns() as u64);
        let mut asking = JoinSet::new();
        let mut due_ns = self.clock.now_ns();
        let mut recorded_s = 0;
        while senders.iter().any(|sender| sender.answered_ns() < self.end_ns) {
            let per_second = mix.per_second(company.largest().is_incident(due_ns));
            due_ns += (-(1.0 - random.unit()).ln() / per_second * 1e9) as i64;
            self.clock.sleep_until(due_ns).await;
            if std::mem::replace(&mut recorded_s, due_ns / SECOND_NS) != recorded_s {
                record(std::iter::from_fn(|| asking.try_join_next()).try_collect()?)?;
            }
            let Visit { name, panels, world, service } = mix.draw(company, due_ns, &mut random);
            let queries = panels.iter().zip(View::draw(panels.len(), &mut random));
            let queries = queries.map(|(&kind, view)| {
                let known_ns = meeting.acknowledged_ns(kind.signal) - 1 - args.dashboard_lag_ns();
                let window_ns = company.spec.start_ns..known_ns / SECOND_NS * SECOND_NS;
                if window_ns.is_empty() {
                    return None;
                }
                let world = world.clone();
                let random = Random::new(random.bits());
                let scope =
                    Scope { world: world.clone(), window_ns, random, ..self.scope(kind.signal) };
                let focus = Focus { scope, service, now_ns: due_ns, view };
                let checkers = checkers.clone();
                let pool = self.pool(kind.signal).clone();
                let clock = self.clock;
                Some(async move {
                    let Panel { question, check } = (kind.make)(focus);
                    let panel = Panel { question: question.about(&world), check };
                    checkers.ask(panel, &pool, clock, due_ns).await
                })
            });
            if let Some(queries) = queries.collect::<Option<Vec<_>>>() {
                let all = futures::future::join_all(queries);
                asking.spawn(async move { (due_ns / SECOND_NS, name, together(all.await)) });
            }
        }
        record(asking.join_all().await)
    }
}
