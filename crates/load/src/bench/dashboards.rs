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
use crate::check::panels::{Focus, Mix, Panel};
use crate::check::{Scope, Verdict};
use crate::clock::Clock;
use crate::data::{Random, SECOND_NS, now_ns};
use crate::send::Sender;
use crate::target::Pool;

/// A client then asks once more, at another address, as it does after any error.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(10);
/// A check that recomputes more records than this, about 20 ms of work, is a large one.
const SMALL_CHECK_RECORDS: u64 = 500_000;
const SMALL_CHECKS_WAITING: usize = 256;

/// Checks as many answers as a quarter of the cores can, or two threads, so that checking never delays sending.
struct Checkers {
    small: (rayon::ThreadPool, Semaphore),
    large: (rayon::ThreadPool, Semaphore),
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

    async fn ask(&self, panel: Panel, pool: &Pool, clock: Clock, due_ns: i64) -> Verdicts {
        let Panel { mut question, check } = panel;
        (question.allows_result_cache, question.timeout) = (true, CLIENT_TIMEOUT);
        let mut reply = question.fetch(pool).await;
        let asked_again = reply.body.is_err();
        if asked_again {
            reply = question.fetch(pool).await;
        }
        let latency = clock.since(due_ns);
        let is_large = check.as_ref().is_some_and(|check| check.records > SMALL_CHECK_RECORDS);
        let (threads, places) = if is_large { &self.large } else { &self.small };
        let (verdict, unchecked) =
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
        let mut verdicts = Verdicts::from((latency, verdict));
        (verdicts.unchecked, verdicts.retried) = (unchecked.into(), asked_again.into());
        verdicts
    }
}

impl Bench {
    /// Queries arrive at random, whatever became of the earlier ones, until the senders finish.
    pub(super) async fn dashboards(
        &self,
        senders: &[Arc<Sender>],
        meeting: &Meeting,
    ) -> anyhow::Result<()> {
        let (args, usual_rate) = (&self.args, self.args.dashboards_per_second());
        if usual_rate == 0.0 || args.flat_out {
            return Ok(());
        }
        if !args.knows_all_parts() {
            eprintln!("no dashboards are loaded: a part can only check them with --meet");
            return Ok(());
        }
        let sent = args.signals.iter().map(|&signal| (signal, args.protocols[signal as usize]));
        let (mix, checkers) =
            (Mix::new(args.product, &Vec::from_iter(sent)), Arc::new(Checkers::new()?));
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
        let (mut random, mut asking) = (Random::new(now_ns() as u64), JoinSet::new());
        let (mut due_ns, mut recorded_s) = (self.clock.now_ns(), 0);
        while senders.iter().any(|sender| sender.answered_ns() < self.end_ns) {
            let factor = if self.world.is_incident(due_ns) { args.query_surge } else { 1.0 };
            due_ns += (-(1.0 - random.unit()).ln() / (usual_rate * factor) * 1e9) as i64;
            self.clock.sleep_until(due_ns).await;
            if std::mem::replace(&mut recorded_s, due_ns / SECOND_NS) != recorded_s {
                record(std::iter::from_fn(|| asking.try_join_next()).try_collect()?)?;
            }
            let (kind, service) = mix.draw(&self.world, due_ns, &mut random);
            let known_ns = meeting.answered_ns(kind.signal) - 1 - args.dashboard_lag_ns();
            let window_ns = self.world.spec.start_ns..known_ns / SECOND_NS * SECOND_NS;
            if window_ns.is_empty() {
                continue;
            }
            let scope = Scope { window_ns, random: random.at(1), ..self.scope(kind.signal) };
            let focus = Focus { scope, service, now_ns: due_ns };
            let (checkers, pool, clock) =
                (checkers.clone(), self.pool(kind.signal).clone(), self.clock);
            asking.spawn(async move {
                let verdicts = checkers.ask((kind.make)(focus), &pool, clock, due_ns).await;
                (due_ns / SECOND_NS, kind.name, verdicts)
            });
        }
        record(asking.join_all().await)
    }
}
