//! Slows the query threads while writes wait for a core, and only then.
//!
//! A low priority cannot do this. One that is low enough to protect writes also gives the queries'
//! CPU to every other program on the machine, and a thread may not raise it again.

use std::{
    cell::Cell,
    fs,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use tokio::runtime::Handle;
use treering_core::WriteWait;

/// While writes wait `n` times this long, a query thread may use one `n`th of a core.
const WAIT_PER_SLOWDOWN: Duration = Duration::from_millis(20);
/// So that alerts and dashboards are still answered under any load of writes.
const MAX_SLOWDOWN: f64 = 8.0;
const CALM_TICK: Duration = Duration::from_millis(50);
const BUSY_TICK: Duration = Duration::from_millis(5);
/// What is left of a wait after each busy tick: half after a second, since refusals bring lulls.
const DECAY: f64 = 0.996;
/// The most rest that a thread can have in hand, so that a burst of small queries is not slowed.
const MAX_CREDIT_SECS: f64 = 0.4;
const MAX_DEBT_SECS: f64 = 0.4;
/// A thread that queues for a quarter of the time that it runs is taken to be always in the way.
const CONTESTED_PER_QUEUED: f64 = 4.0;

/// A query thread's use of its core, as of its last rest.
#[derive(Clone, Copy)]
struct Account {
    at: Instant,
    ran_secs: f64,
    queued_secs: f64,
    owed_secs: f64,
}

thread_local! {
    static ACCOUNT: Cell<Option<Account>> = const { Cell::new(None) };
}

pub async fn govern(write_wait: WriteWait, queries: Handle) {
    let (threads, gauge) =
        (queries.metrics().num_workers(), metrics::gauge!("treering_query_slowdown"));
    let (shared, unbegun, mut slowdown) = (Arc::new(AtomicU64::default()), Arc::new(()), 1.0_f64);
    loop {
        let wanted = write_wait.take().div_duration_f64(WAIT_PER_SLOWDOWN);
        slowdown = wanted.max(slowdown * DECAY).clamp(1.0, MAX_SLOWDOWN);
        shared.store(slowdown.to_bits(), Ordering::Relaxed);
        gauge.set(slowdown);
        if slowdown > 1.0 {
            // A thread takes one between two polls, so it holds no lock while it rests. More than
            // one a thread would queue up ahead of queries.
            for _ in Arc::strong_count(&unbegun)..=threads {
                let (shared, unbegun) = (shared.clone(), unbegun.clone());
                queries.spawn(async move {
                    drop(unbegun);
                    rest(|| f64::from_bits(shared.load(Ordering::Relaxed)));
                });
            }
        }
        tokio::time::sleep(if slowdown > 1.0 { BUSY_TICK } else { CALM_TICK }).await;
    }
}

/// Blocks this thread until it has used no more than its share of the time.
fn rest(slowdown: impl Fn() -> f64) {
    while let Some(now) = Account::of_this_thread() {
        let owed_secs = ACCOUNT.get().map_or(now.owed_secs, |last| last.owed_by(now, slowdown()));
        ACCOUNT.set(Some(Account { owed_secs, ..now }));
        if owed_secs <= 0.0 || slowdown() <= 1.0 {
            return;
        }
        thread::sleep(BUSY_TICK);
    }
}

impl Account {
    /// Only Linux tells how long a thread has queued for a core.
    fn of_this_thread() -> Option<Self> {
        let text = fs::read_to_string("/proc/thread-self/schedstat").ok()?;
        let mut secs = text.split(' ').map(|nanos| Some(nanos.parse::<f64>().ok()? / 1e9));
        let (ran_secs, queued_secs) = (secs.next()??, secs.next()??);
        Some(Self { at: Instant::now(), ran_secs, queued_secs, owed_secs: -MAX_CREDIT_SECS })
    }

    /// Writes may also wait for a lock or the store, while cores are free. A thread that never
    /// queues for a core is in nobody's way, and owes nothing.
    fn owed_by(self, now: Self, slowdown: f64) -> f64 {
        let (ran, queued) = (now.ran_secs - self.ran_secs, now.queued_secs - self.queued_secs);
        let due = ran.min(queued * CONTESTED_PER_QUEUED) * slowdown;
        let passed = (now.at - self.at).as_secs_f64();
        (self.owed_secs + due - passed).clamp(-MAX_CREDIT_SECS, MAX_DEBT_SECS)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::sync::atomic::AtomicBool;

    use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

    use super::*;

    /// What a thread owes after a second in which it ran and queued so long.
    fn owed_secs(ran_secs: f64, queued_secs: f64, slowdown: f64) -> f64 {
        let at = Instant::now();
        let last = Account { at, ran_secs: 0.0, queued_secs: 0.0, owed_secs: 0.0 };
        let now = Account { at: at + Duration::from_secs(1), ran_secs, queued_secs, ..last };
        last.owed_by(now, slowdown)
    }

    #[test]
    fn only_a_busy_thread_on_a_contested_core_rests() {
        assert!(owed_secs(0.5, 0.5, MAX_SLOWDOWN) > 0.0);
        assert!(owed_secs(0.1, 0.5, MAX_SLOWDOWN) < 0.0);
        assert!(owed_secs(0.99, 0.01, MAX_SLOWDOWN) < 0.0);
        assert!(owed_secs(0.5, 0.5, 1.0) < 0.0);
    }

    #[tokio::test]
    async fn an_endless_query_leaves_most_of_its_core_to_writes_that_wait() {
        let mut core = CpuSet::new();
        core.set(sched_getcpu());
        let pin = move || sched_setaffinity(None, &core).unwrap();
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let queries = builder.worker_threads(1).on_thread_start(pin).build().unwrap();
        let (write_wait, is_over) = (WriteWait::default(), Arc::new(AtomicBool::new(false)));
        tokio::spawn(govern(write_wait.clone(), queries.handle().clone()));
        let writes = thread::spawn({
            let is_over = is_over.clone();
            move || {
                pin();
                while !is_over.load(Ordering::Relaxed) {
                    write_wait.report(Duration::from_secs(1));
                }
            }
        });

        let query = queries.spawn(async {
            let started = Instant::now();
            while started.elapsed() < Duration::from_secs(3) {
                let turn = Instant::now();
                while turn.elapsed() < Duration::from_millis(1) {}
                tokio::task::yield_now().await;
            }
            Account::of_this_thread().unwrap().ran_secs / started.elapsed().as_secs_f64()
        });
        let share = query.await.unwrap();
        is_over.store(true, Ordering::Relaxed);
        writes.join().unwrap();
        queries.shutdown_background();
        assert!(share < 0.25, "the query had {share} of the core, where the kernel gives it half");
    }
}
