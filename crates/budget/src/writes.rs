//! Measures how many cores writes need, and gives their reads of files an account.

use std::{
    cell::OnceCell,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use crate::{Account, Lock};

/// Writes come in bursts at each tick of the log, and are averaged over about this long.
const AVERAGE_OVER: Duration = Duration::from_millis(100);

thread_local! {
    static OWN: OnceCell<WriteThreads> = const { OnceCell::new() };
}

/// Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct WriteThreads(Arc<Lock<Load>>, Arc<OnceLock<Account>>);

#[derive(Debug, Default)]
struct Load {
    /// The threads that are not parked.
    busy: usize,
    /// Of `busy`. It includes waiting for a core, so it rises when writes are being delayed.
    /// That leaves them slack: beside a flood of queries it is about 1.5 times their CPU time.
    average: f64,
    at: Option<Instant>,
}

impl WriteThreads {
    /// Makes a runtime of so many threads report here.
    pub fn watch(&self, runtime: &mut tokio::runtime::Builder, threads: usize) {
        let [this, parking, unparking] = [(); 3].map(|()| self.clone());
        (0..threads).for_each(|_| self.note_unpark());
        runtime.worker_threads(threads);
        runtime.on_thread_start(move || OWN.with(|threads| _ = threads.set(this.clone())));
        runtime.on_thread_unpark(move || unparking.note_unpark());
        runtime.on_thread_park(move || parking.note_park());
    }

    fn note_unpark(&self) {
        self.0.lock().up_to_now().busy += 1;
    }

    fn note_park(&self) {
        self.0.lock().up_to_now().busy -= 1;
    }

    pub(crate) fn read_on(&self, account: Account) {
        let _ = self.1.set(account);
    }

    /// For the files that a write must read, if this is one of their threads.
    pub(crate) fn reading_account() -> Option<Account> {
        OWN.with(|threads| threads.get()?.1.get().cloned())
    }

    pub(crate) fn cores_needed(&self) -> f64 {
        self.0.lock().up_to_now().average
    }
}

impl Load {
    fn up_to_now(&mut self) -> &mut Self {
        let now = Instant::now();
        let passed = self.at.replace(now).map_or(Duration::ZERO, |at| now - at);
        let weight = passed.div_duration_f64(AVERAGE_OVER).min(1.0);
        self.average += (self.busy as f64 - self.average) * weight;
        self
    }
}
