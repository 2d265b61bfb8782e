//! Sends one signal's records on schedule, from many simulated agents.

mod deliver;
mod pack;
mod protocol;
mod schedule;
mod tally;

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{
    AtomicI64,
    Ordering::{Acquire, Relaxed, Release},
};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use crate::clock::Clock;
use crate::data::{Company, MILLISECOND_NS, SECOND_NS, Signal, World};
use crate::target::{Pool, Product};
use crate::wire::{Batch, Scratch};
use pack::Packer;
pub use protocol::Protocol;
use schedule::{Agent, Schedule};
pub use schedule::{Pace, Part};
pub use tally::{Flow, Latencies, Tally};

/// A batch is encoded this long before it is due, so that the generator's own work is not counted as latency.
const ENCODE_AHEAD_NS: i64 = 250 * MILLISECOND_NS;
/// Every query asks how far sending has come, and there can be 100,000 agents to look at.
const PROGRESS_EVERY_NS: i64 = 50 * MILLISECOND_NS;

thread_local! {
    static BUFFERS: RefCell<(Scratch, Packer)> = RefCell::default();
}

pub struct Plan {
    pub signal: Signal,
    pub protocol: Protocol,
    pub product: Product,
    pub pool: Arc<Pool>,
    pub request_records: usize,
    /// The share of pods that send requests of their own, and not through an agent.
    pub small_senders: f64,
    /// The share of acknowledged requests that are sent again.
    pub resend: f64,
    pub pace: Pace,
    pub part: Part,
    pub end_ns: i64,
    /// A request is dropped once it has been failing for this long.
    pub give_up: Duration,
}

pub struct Sender {
    pub plan: Plan,
    tally: parking_lot::Mutex<Tally>,
    clock: Clock,
    schedule: Schedule,
    /// For each agent, the time before which all its records have been answered.
    answered_ns: Vec<AtomicI64>,
    /// The least of those, and when it was found.
    all_answered_ns: parking_lot::Mutex<(i64, i64)>,
    /// The start of the earliest batch that had a record refused or given up on.
    dropped_ns: AtomicI64,
    /// For each agent, when its oldest unanswered batch is due.
    due_ns: Vec<AtomicI64>,
    batches_in_flight: Semaphore,
}

impl Sender {
    pub fn new(company: &Company, plan: Plan, clock: Clock) -> anyhow::Result<Arc<Self>> {
        plan.protocol.check_carries(plan.signal)?;
        let schedule = Schedule::new(company, &plan);
        let for_each_agent =
            |time_ns| schedule.agents.iter().map(|_| AtomicI64::new(time_ns)).collect();
        Ok(Arc::new(Self {
            answered_ns: for_each_agent(company.spec.start_ns),
            all_answered_ns: (company.spec.start_ns, 0).into(),
            dropped_ns: i64::MAX.into(),
            due_ns: for_each_agent(i64::MAX),
            clock,
            batches_in_flight: Semaphore::new(schedule.batches_in_flight),
            tally: Default::default(),
            plan,
            schedule,
        }))
    }

    /// Every record before this time has been answered.
    pub fn answered_ns(&self) -> i64 {
        let now_ns = self.clock.now_ns();
        let mut found = self.all_answered_ns.lock();
        if now_ns - found.1 >= PROGRESS_EVERY_NS {
            let least_ns = self.answered_ns.iter().map(|time| time.load(Acquire)).min();
            *found = (least_ns.unwrap_or(self.plan.end_ns), now_ns);
        }
        found.0
    }

    /// Every record before this time has been acknowledged.
    pub fn acknowledged_ns(&self) -> i64 {
        self.answered_ns().min(self.dropped_ns.load(Relaxed))
    }

    /// The age of the oldest request that is due and unanswered.
    pub fn behind(&self) -> Duration {
        let oldest_ns = self.due_ns.iter().map(|time| time.load(Relaxed)).min();
        let oldest_ns = oldest_ns.filter(|_| self.plan.pace == Pace::OnSchedule);
        oldest_ns.map_or(Duration::ZERO, |due_ns| self.clock.since(due_ns))
    }

    pub fn take_tally(&self) -> Tally {
        std::mem::take(&mut self.tally.lock())
    }

    fn count(&self, time_ns: i64, change: impl FnOnce(&mut Flow)) {
        change(self.tally.lock().seconds.entry(time_ns / SECOND_NS).or_default());
    }

    /// Ends when every record has been acknowledged, refused or given up on.
    pub async fn run(self: Arc<Self>) {
        let agents = (0..self.schedule.agents.len()).map(|agent| self.clone().run_agent(agent));
        agents.collect::<JoinSet<()>>().join_all().await;
    }

    async fn run_agent(self: Arc<Self>, agent: usize) {
        let schedule = &self.schedule.agents[agent];
        let end_ns = self.plan.end_ns;
        let batches = || schedule.batches(end_ns);
        let rounds = futures::stream::iter(batches()).map(|batch| self.send_batch(schedule, batch));
        let mut rounds = rounds.buffered(self.schedule.rounds_in_flight);
        for Batch { window_ns, .. } in batches() {
            self.due_ns[agent].store(window_ns.end, Relaxed);
            rounds.next().await;
            self.answered_ns[agent].store(window_ns.end, Release);
        }
        self.due_ns[agent].store(i64::MAX, Relaxed);
    }

    /// On schedule, a batch is due when its window ends. A generator that starts late is behind, and that is latency too.
    async fn send_batch(&self, agent: &Agent, batch: Batch) {
        let world = &agent.world;
        let scheduled_ns = (self.plan.pace == Pace::OnSchedule).then_some(batch.window_ns.end);
        let free_ns = self.clock.now_ns();
        let start_ns = batch.window_ns.start;
        if let Some(due_ns) = scheduled_ns {
            self.clock.sleep_until(due_ns - ENCODE_AHEAD_NS).await;
        }
        let _in_flight = self.batches_in_flight.acquire().await;
        let could_go_ns = scheduled_ns.map_or(self.clock.now_ns(), |due_ns| due_ns.max(free_ns));
        let requests = self.encode(world.clone(), batch).await;
        if requests.is_empty() {
            return;
        }
        let due_ns = scheduled_ns.unwrap_or(self.clock.now_ns());
        self.clock.sleep_until(due_ns).await;
        self.count(due_ns, |flow| flow.own_delays.record(self.clock.since(could_go_ns)));
        let deliveries =
            requests.into_iter().map(|(body, records)| self.deliver(agent, body, records, due_ns));
        if futures::future::join_all(deliveries).await.contains(&false) {
            self.dropped_ns.fetch_min(start_ns, Relaxed);
        }
    }

    async fn encode(&self, world: Arc<World>, batch: Batch) -> Vec<(Bytes, u64)> {
        let protocol = self.plan.protocol;
        let signal = self.plan.signal;
        let (done, result) = tokio::sync::oneshot::channel();
        rayon::spawn_fifo(move || {
            let mut requests = Vec::new();
            BUFFERS.with_borrow_mut(|(scratch, packer)| {
                batch.encode_each(&world, protocol.encoding(signal), scratch, |body, records| {
                    requests.push((packer.pack(protocol, body), records as u64));
                });
            });
            // Nobody waits any more if the run was cancelled.
            let _ = done.send(requests);
        });
        result.await.expect("the encoder always answers")
    }
}
