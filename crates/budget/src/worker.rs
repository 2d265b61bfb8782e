//! One of the budget's threads, and the CPU that it was last seen on.
//!
//! Linux looks for an idle CPU when it wakes a thread, but seldom moves one that never sleeps. It also
//! crowds threads of a low priority together while others run. So a saturated node's polls came to share
//! CPUs beside idle ones. Now a thread that shares its CPU goes to sleep, and another is woken in its
//! place: `journal/idle-cores.md`.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread::{self, Thread},
};

use crate::{Lock, task::Runnable};

const UNKNOWN_CPU: usize = usize::MAX;

/// A thread's priority in the kernel. It is fixed, since only a privileged thread can raise its own.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Priority {
    Usual,
    Lowered,
}

pub(crate) struct Worker {
    pub priority: Priority,
    thread: Thread,
    cpu: AtomicUsize,
    next: Lock<Option<Runnable>>,
    chore: Lock<Option<fn()>>,
}

/// Tasks, and the idle threads that are to poll them.
#[must_use]
#[derive(Default)]
pub(crate) struct Starts(Vec<(Arc<Worker>, Runnable)>);

impl Worker {
    pub fn of_this_thread(priority: Priority) -> Self {
        Self {
            priority,
            thread: thread::current(),
            cpu: UNKNOWN_CPU.into(),
            next: Lock::default(),
            chore: Lock::default(),
        }
    }

    /// Only on its own thread.
    pub fn note_cpu(&self) {
        #[cfg(target_os = "linux")]
        self.cpu.store(rustix::thread::sched_getcpu(), Relaxed);
    }

    pub fn shares_cpu_with(&self, other: &Self) -> bool {
        let cpu = self.cpu.load(Relaxed);
        cpu != UNKNOWN_CPU && cpu == other.cpu.load(Relaxed)
    }

    pub fn give_chore(&self, chore: fn()) {
        *self.chore.lock() = Some(chore);
        self.thread.unpark();
    }

    /// Sleeps until it is given a task, and does its chores meanwhile.
    pub fn wait_for_task(&self, mut after_chore: impl FnMut()) -> Runnable {
        loop {
            if let Some(task) = self.next.lock().take() {
                self.note_cpu();
                return task;
            }
            thread::park();
            let chore = self.chore.lock().take();
            if let Some(chore) = chore {
                chore();
                after_chore();
            }
        }
    }
}

impl Starts {
    pub fn add(&mut self, worker: Arc<Worker>, task: Runnable) {
        self.0.push((worker, task));
    }

    /// Not under the budget's lock: a thread that wakes another often loses its core to it.
    pub fn wake(self) {
        for (worker, task) in self.0 {
            *worker.next.lock() = Some(task);
            worker.thread.unpark();
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::{collections::HashSet, time::Duration};

    use futures::future::join_all;
    use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
    use tokio::{runtime::Handle, task::yield_now};

    use super::*;
    use crate::{Budget, Class, Config};

    #[tokio::test]
    async fn a_thread_that_shares_its_cpu_has_another_woken_in_its_place() {
        // The budget's threads inherit this.
        let mut one_cpu = CpuSet::new();
        one_cpu.set(sched_getcpu());
        sched_setaffinity(None, &one_cpu).unwrap();
        let config = Config { cores: 2, ..Config::default() };
        let budget = Budget::start(config, Handle::current()).unwrap();
        let threads_of_polls = async || {
            let mut threads = Vec::new();
            for _ in 0..50 {
                threads.push(thread::current().id());
                thread::sleep(Duration::from_millis(2));
                yield_now().await;
            }
            threads
        };
        let run = |tasks| {
            join_all((0..tasks).map(|_| budget.background(Class::Flush).spawn(threads_of_polls())))
        };
        let count = |threads: Vec<Vec<_>>| HashSet::<_>::from_iter(threads.concat()).len();
        assert_eq!(count(run(1).await), 1);
        assert!(count(run(4).await) > 2);
    }
}
