//! Cores that messages, bytes and records use up, so that an overload can feed itself.
//!
//! Code charges what it would cost while it is polled. A machine that is in debt polls no more tasks
//! until it has worked that off, and then takes them by lane. Without [`Cpu::limit`], code takes no time.

use std::{cell::Cell, collections::BTreeMap, sync::Arc, task::Poll, time::Duration};

use futures::{future::BoxFuture, pending, poll};
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep_until},
};
use treering_context::Lane;

/// The simulated clock has no finer timers, so a smaller debt delays nothing.
const SLICE: Duration = Duration::from_millis(1);

thread_local! {
    /// How many real samples a toy record stands for.
    pub static SAMPLES_PER_RECORD: Cell<u64> = const { Cell::new(1) };
    /// What the task that is being polled has charged.
    static CHARGED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// What takes CPU time. `journal/simulation.md` says where the prices come from.
#[derive(Clone, Copy)]
pub enum Work {
    /// Sending or receiving a message of so many bytes.
    Message(usize),
    StoreRequest,
    /// Signing and sending so many bytes to the store.
    Upload(usize),
    /// The rest count records.
    Decode(usize),
    Admit(usize),
    Apply(usize),
    WriteFile(usize),
}

impl Work {
    pub fn charge(self) {
        let samples = |records: usize| records as u64 * SAMPLES_PER_RECORD.get();
        let nanos = match self {
            Self::Message(bytes) => 35_000 + bytes as u64,
            Self::StoreRequest => 150_000,
            Self::Upload(bytes) => 3 * bytes as u64,
            Self::Decode(records) => 650 * samples(records),
            Self::Admit(records) => 200 * samples(records),
            Self::Apply(records) => 170 * samples(records),
            Self::WriteFile(records) => 130 * samples(records),
        };
        CHARGED.set(CHARGED.get() + Duration::from_nanos(nanos));
    }
}

/// A task has the cores until it drops this.
type Turn = oneshot::Sender<()>;

#[derive(Default)]
pub struct Cpu(Mutex<Option<Cores>>);

struct Cores {
    count: f64,
    used: Duration,
    free_at: Instant,
    /// By lane, and then by arrival.
    waiting: BTreeMap<(u8, u64), oneshot::Sender<Turn>>,
    arrivals: u64,
    is_dealing: bool,
}

impl Cpu {
    /// Gives the machine so many cores from now on.
    pub fn limit(&self, count: f64) {
        let (used, waiting, arrivals, is_dealing) = Default::default();
        let free_at = Instant::now();
        let fresh = Cores { count, used, free_at, waiting, arrivals, is_dealing };
        self.0.lock().get_or_insert(fresh).count = count;
    }

    pub fn quota(&self) -> Option<f32> {
        self.0.lock().as_ref().map(|cores| cores.count as f32)
    }

    pub fn used(&self) -> Duration {
        self.0.lock().as_ref().map_or(Duration::ZERO, |cores| cores.used)
    }

    /// Runs `task`, waiting for a core before each poll. Control has a thread of its own, and never waits.
    pub async fn run<T>(self: Arc<Self>, lane: Lane, mut task: BoxFuture<'static, T>) -> T {
        loop {
            let turn = match self.queue(lane) {
                Some(place) => place.await.ok(),
                None => None,
            };
            CHARGED.take();
            let polled = poll!(&mut task);
            if let Some(cores) = &mut *self.0.lock() {
                let charged = CHARGED.take();
                cores.used += charged;
                cores.free_at = cores.free_at.max(Instant::now()) + charged.div_f64(cores.count);
            }
            drop(turn);
            match polled {
                Poll::Ready(output) => return output,
                Poll::Pending => pending!(),
            }
        }
    }

    /// Returns a place in the queue, unless the task may be polled at once.
    fn queue(self: &Arc<Self>, lane: Lane) -> Option<oneshot::Receiver<Turn>> {
        let mut cores = self.0.lock();
        let is_busy = |cores: &&mut Cores| cores.is_dealing || cores.is_in_debt();
        let cores = cores.as_mut().filter(is_busy).filter(|_| lane != Lane::Control)?;
        let (sender, place) = oneshot::channel();
        cores.arrivals += 1;
        cores.waiting.insert((lane as u8, cores.arrivals), sender);
        if !std::mem::replace(&mut cores.is_dealing, true) {
            tokio::spawn(self.clone().deal_turns());
        }
        Some(place)
    }

    async fn deal_turns(self: Arc<Self>) {
        loop {
            while let Some(until) = self.with(|cores| cores.is_in_debt().then_some(cores.free_at)) {
                sleep_until(until - SLICE).await;
            }
            let next = self.with(|cores| {
                cores.is_dealing = !cores.waiting.is_empty();
                cores.waiting.pop_first()
            });
            let Some((_, task)) = next else { return };
            let (turn, ended) = oneshot::channel();
            drop(task.send(turn));
            let _ = ended.await;
        }
    }

    fn with<T>(&self, action: impl FnOnce(&mut Cores) -> T) -> T {
        action(self.0.lock().as_mut().expect("only a limited machine has a queue"))
    }
}

impl Cores {
    fn is_in_debt(&self) -> bool {
        self.free_at > Instant::now() + SLICE
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::join_all};

    use super::*;
    use crate::simulate;

    #[test]
    fn tasks_wait_for_cores_by_lane_and_control_does_not() {
        simulate(async {
            let cpu = Arc::new(Cpu::default());
            let began = Instant::now();
            cpu.limit(0.5);
            let task = |lane| {
                let work = async move {
                    Work::Admit(500_000).charge();
                    began.elapsed().as_millis().next_multiple_of(10)
                };
                tokio::spawn(cpu.clone().run(lane, work.boxed())).map(Result::unwrap)
            };
            let lanes = [Lane::Flush, Lane::Compaction, Lane::Ingest, Lane::Control];
            assert_eq!(join_all(lanes.map(task)).await, [0, 600, 400, 0]);
            assert_eq!(cpu.used(), Duration::from_millis(400));
        });
    }
}
