//! Background work, and when it may run though a cheap query waits.
//!
//! Nobody waits for a flush or a compaction, so it waits out a surge of queries. But it may hold a lock or
//! memory, and deletions and retention must go on in a flood that never ends. So a job always creeps on, and
//! has its class's floor once it is overdue: `journal/strict-order.md`.

use std::{
    collections::VecDeque,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use crate::{Account, Class, Lock, task::Runnable};

/// A job is overdue once queries have waited this long in its life. New nodes join sooner.
pub(crate) const PATIENCE: Duration = Duration::from_secs(30);
/// While queries wait, a job rests this many times as long as its last poll took. So one that computes
/// has a hundredth of a core, and one that only starts or commits others' work is hardly delayed.
const RESTS_PER_POLL: u32 = 100;

/// For how long in all cheap queries have waited for this node's cores.
#[derive(Default)]
pub(crate) struct WaitClock {
    nanos: AtomicU64,
}

impl WaitClock {
    pub fn advance(&self, time: Duration) {
        self.nanos.fetch_add(time.as_nanos() as u64, Relaxed);
    }

    pub fn read(&self) -> Duration {
        Duration::from_nanos(self.nanos.load(Relaxed))
    }
}

/// One piece of background work, with the tasks that it has started.
pub(crate) struct Job {
    pub class: Class,
    /// By the [`WaitClock`].
    overdue_at: Duration,
    /// Other work waits for one of its tasks, or for what it makes.
    is_awaited: AtomicBool,
    rested_at: Lock<Instant>,
}

impl Job {
    pub fn new(class: Class, clock: &WaitClock) -> Self {
        Self {
            class,
            overdue_at: clock.read() + PATIENCE,
            is_awaited: false.into(),
            rested_at: Instant::now().into(),
        }
    }

    pub fn note_awaited(&self) {
        self.is_awaited.store(true, Relaxed);
    }

    pub fn rest_after(&self, poll: Duration) {
        *self.rested_at.lock() = Instant::now() + poll * RESTS_PER_POLL;
    }

    fn may_pass_queries(&self, clock: &WaitClock, now: Instant) -> bool {
        self.is_awaited.load(Relaxed)
            || clock.read() >= self.overdue_at
            || now >= *self.rested_at.lock()
    }
}

/// Gives the current job its class's floor even while queries wait. It is for work without which
/// queries or writes cost more.
pub fn keep_job_from_resting() {
    if let Some(job) = Account::current().as_ref().and_then(Account::job) {
        job.note_awaited();
    }
}

/// The jobs' tasks that are ready, by class and in order of arrival.
#[derive(Default)]
pub(crate) struct ReadyJobs([VecDeque<Runnable>; 5]);

impl ReadyJobs {
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(VecDeque::is_empty)
    }

    pub fn push(&mut self, class: Class, task: Runnable) {
        self.0[class as usize].push_back(task);
    }

    pub fn pop(&mut self, class: Class) -> Option<Runnable> {
        self.0[class as usize].pop_front()
    }

    /// The first task that may run though a cheap query waits.
    pub fn pop_passing(
        &mut self,
        class: Class,
        clock: &WaitClock,
        now: Instant,
    ) -> Option<Runnable> {
        let tasks = &mut self.0[class as usize];
        let may_pass = |task: &Runnable| {
            task.metadata().job().is_some_and(|job| job.may_pass_queries(clock, now))
        };
        tasks.remove(tasks.iter().position(may_pass)?)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::{
        runtime::Handle,
        task::yield_now,
        time::{sleep, timeout},
    };

    use super::*;
    use crate::{Account, Budget, Config, Task, cores::thread_time};

    const CLASSES: [Class; 2] = [Class::Flush, Class::Compaction];

    async fn compute(polls: usize) {
        for _ in 0..polls {
            let until = thread_time() + Duration::from_millis(1);
            while thread_time() < until {}
            yield_now().await;
        }
    }

    /// A node of one core, on which cheap queries wait until their tasks are dropped.
    fn flooded() -> (Budget, Vec<Task<()>>) {
        let budget = Budget::start(Config::default(), Handle::current()).unwrap();
        let flood = (0..8).map(|_| budget.for_many(0).spawn(compute(usize::MAX))).collect();
        (budget, flood)
    }

    /// As after a very long poll.
    fn resting(budget: &Budget, class: Class) -> Account {
        let account = budget.background(class);
        account.job().unwrap().rest_after(Duration::from_secs(60));
        account
    }

    async fn assert_held_back(task: &mut Task<()>) {
        sleep(Duration::from_millis(100)).await;
        assert_eq!(task.now_or_never(), None, "it ran while queries waited");
    }

    async fn assert_ends(task: Task<()>) {
        timeout(PATIENCE / 2, task).await.expect("it is still held back");
    }

    #[tokio::test]
    async fn while_cheap_queries_wait_a_job_only_creeps_on() {
        let (budget, _flood) = flooded();
        for class in CLASSES {
            let began = Instant::now();
            assert_ends(budget.background(class).spawn(compute(4))).await;
            assert!(began.elapsed() >= Duration::from_millis(400), "{:?}", began.elapsed());
        }
        assert!(budget.0.cores.wait_clock.read() > Duration::ZERO);
    }

    #[tokio::test]
    async fn a_job_that_is_held_back_delays_no_other_and_goes_on_once_no_query_waits() {
        for class in CLASSES {
            let (budget, flood) = flooded();
            let mut held = resting(&budget, class).spawn(async {});
            assert_ends(budget.background(class).spawn(async {})).await;
            assert_held_back(&mut held).await;
            drop(flood);
            assert_ends(held).await;
        }
    }

    #[tokio::test]
    async fn in_a_flood_that_lasts_a_job_becomes_overdue_and_a_younger_one_does_not() {
        let (budget, _flood) = flooded();
        for class in CLASSES {
            let mut older = resting(&budget, class).spawn(async {});
            assert_held_back(&mut older).await;
            budget.0.cores.wait_clock.advance(PATIENCE);
            let mut younger = resting(&budget, class).spawn(async {});
            assert_ends(older).await;
            assert_held_back(&mut younger).await;
        }
    }

    #[tokio::test]
    async fn a_job_that_is_kept_from_resting_is_not_held_back() {
        let (budget, _flood) = flooded();
        let packing = resting(&budget, Class::Flush);
        let mut task = packing.spawn(async {});
        assert_held_back(&mut task).await;
        packing.enter(keep_job_from_resting);
        assert_ends(task).await;
    }

    #[tokio::test]
    async fn nobody_waits_for_the_task_of_a_job_that_is_held_back() {
        let (budget, _flood) = flooded();
        for waiter in [budget.background(Class::Takeover), budget.for_many(0)] {
            let mut task = resting(&budget, Class::Flush).spawn(async {});
            assert_held_back(&mut task).await;
            assert_ends(waiter.spawn(task)).await;
        }
    }
}
