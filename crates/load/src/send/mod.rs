//! Sends one signal's records on schedule, from many simulated agents.

mod deliver;
mod protocol;
mod schedule;
mod tally;

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::data::{Signal, World, now_ns};
use crate::target::{Pool, Product};
use crate::wire::Batch;
pub use protocol::Protocol;
use schedule::Schedule;
pub use schedule::{Pace, Part};
pub use tally::{Latencies, Tally};

/// A batch is encoded this long before it is due, so that the generator's own work is not counted as latency.
const ENCODE_AHEAD: Duration = Duration::from_millis(100);

pub struct Plan {
    pub signal: Signal,
    pub protocol: Protocol,
    pub product: Product,
    pub pool: Arc<Pool>,
    pub request_records: usize,
    pub pace: Pace,
    pub part: Part,
    pub end_ns: i64,
    /// A request is dropped once it has been failing for this long.
    pub give_up: Duration,
}

pub struct Sender {
    pub plan: Plan,
    pub tally: parking_lot::Mutex<Tally>,
    world: Arc<World>,
    schedule: Schedule,
    /// For each agent, the time before which all its records have been answered.
    answered_ns: Vec<AtomicI64>,
    batches_in_flight: Semaphore,
}

impl Sender {
    pub fn new(world: Arc<World>, plan: Plan) -> anyhow::Result<Arc<Self>> {
        plan.protocol.check_carries(plan.signal)?;
        let schedule = Schedule::new(&world, &plan);
        Ok(Arc::new(Self {
            answered_ns: schedule
                .agents
                .iter()
                .map(|_| AtomicI64::new(world.spec.start_ns))
                .collect(),
            batches_in_flight: Semaphore::new(schedule.batches_in_flight),
            tally: Default::default(),
            plan,
            world,
            schedule,
        }))
    }

    /// Every record before this time has been answered.
    pub fn answered_ns(&self) -> i64 {
        self.answered_ns.iter().map(|time| time.load(Relaxed)).min().unwrap_or(self.plan.end_ns)
    }

    /// Ends when every record has been acknowledged, refused or given up on.
    pub async fn run(self: Arc<Self>) {
        // The schedule is tied to the monotonic clock once, so that a step of the wall clock cannot bend it.
        let clock = (Instant::now(), now_ns());
        let agents =
            (0..self.schedule.agents.len()).map(|agent| self.clone().run_agent(agent, clock));
        agents.collect::<JoinSet<()>>().join_all().await;
    }

    async fn run_agent(self: Arc<Self>, agent: usize, (began, began_ns): (Instant, i64)) {
        let batches = self.schedule.batches(
            agent,
            self.world.spec.start_ns..self.plan.end_ns,
            self.plan.request_records,
        );
        let rounds = futures::stream::iter(batches).map(|batch| {
            // A generator that starts late is behind its schedule, and that counts as latency too.
            let distance = Duration::from_nanos(batch.window_ns.end.abs_diff(began_ns));
            let due = if batch.window_ns.end < began_ns {
                began.checked_sub(distance).unwrap_or(began)
            } else {
                began + distance
            };
            self.send_batch(batch, (self.plan.pace == Pace::OnSchedule).then_some(due))
        });
        let mut rounds = rounds.buffered(self.schedule.rounds_in_flight);
        while let Some(end_ns) = rounds.next().await {
            self.answered_ns[agent].store(end_ns, Relaxed);
        }
    }

    async fn send_batch(&self, batch: Batch, due: Option<Instant>) -> i64 {
        if let Some(due) = due {
            sleep_until(due - ENCODE_AHEAD).await;
        }
        let _in_flight = self.batches_in_flight.acquire().await;
        let (end_ns, encoding_began) = (batch.window_ns.end, Instant::now());
        let requests = self.encode(batch).await;
        self.tally.lock().encoding.record(encoding_began.elapsed());
        let due = due.unwrap_or_else(Instant::now);
        sleep_until(due).await;
        futures::future::join_all(
            requests.into_iter().map(|(body, records)| self.deliver(body, records, due)),
        )
        .await;
        end_ns
    }

    async fn encode(&self, batch: Batch) -> Vec<(Bytes, u64)> {
        let (world, protocol, signal) = (self.world.clone(), self.plan.protocol, self.plan.signal);
        let (done, result) = tokio::sync::oneshot::channel();
        rayon::spawn_fifo(move || {
            let requests = batch.encode(&world, protocol.encoding(signal)).into_iter();
            // Nobody waits any more if the run was cancelled.
            let _ = done.send(
                requests
                    .map(|request| (protocol.pack(&request.body), request.records as u64))
                    .collect(),
            );
        });
        result.await.expect("the encoder always answers")
    }
}
