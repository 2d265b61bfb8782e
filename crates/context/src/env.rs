//! Everything that a node takes from outside, so that the same code runs in a simulation.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use object_store::ObjectStore;
use rustix::time::{ClockId, clock_gettime};
use treering_core::{Result, Timestamp};
use treering_engine::Engine;
use treering_files::Cache;

/// One engine for each signal, in the order of [`treering_core::Signal::ALL`].
pub type Engines = [Arc<dyn Engine>; 3];

#[derive(Clone)]
pub struct Env {
    pub store: Arc<dyn ObjectStore>,
    /// The bucket of `store` on a client of its own, so that data traffic cannot starve the map.
    pub control_store: Arc<dyn ObjectStore>,
    pub transport: Arc<dyn Transport>,
    pub clock: Arc<dyn Clock>,
    pub spawner: Arc<dyn Spawner>,
    /// Seeds the member id, nonces and a new cluster's secret. Random for each process.
    pub seed: [u8; 32],
    pub cache: Cache,
    pub engines: Engines,
}

/// Carries a request to another node's `Node::handle`.
#[async_trait]
pub trait Transport: Send + Sync + 'static {
    /// Sends the chunks as one body. The caller sets deadlines, by dropping the future.
    async fn call(&self, address: &str, request: Vec<Bytes>) -> Result<Bytes>;

    /// Makes a call in the steady flow of writes, which no other request may have to wait behind.
    async fn call_writer(&self, address: &str, request: Vec<Bytes>) -> Result<Bytes> {
        self.call(address, request).await
    }
}

pub trait Clock: Send + Sync + 'static {
    /// Time since any fixed moment, which also counts while the machine is suspended.
    fn monotonic(&self) -> Duration;

    /// The time of day, which may be wrong.
    fn wall(&self) -> Timestamp;

    /// What all of this process's threads have used.
    fn cpu_time(&self) -> Duration {
        let used = clock_gettime(ClockId::ProcessCPUTime);
        Duration::new(used.tv_sec as u64, used.tv_nsec as u32)
    }

    /// For how long this machine's average core has waited for its hypervisor.
    fn stolen_time(&self) -> Duration {
        stolen_time_in(&std::fs::read_to_string("/proc/stat").unwrap_or_default())
    }
}

fn stolen_time_in(proc_stat: &str) -> Duration {
    // The first line has the sums, and the eighth number of each is the steal, in hundredths of a second.
    let cores = proc_stat.lines().skip(1).take_while(|line| line.starts_with("cpu"));
    let ticks = cores.filter_map(|line| line.split_whitespace().nth(8)?.parse::<u64>().ok());
    Duration::from_millis(ticks.clone().sum::<u64>() * 10) / ticks.count().max(1) as u32
}

/// The operating system's clocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct SystemClock;

impl Clock for SystemClock {
    fn monotonic(&self) -> Duration {
        // Linux's CLOCK_MONOTONIC, behind `Instant`, stops during suspension.
        #[cfg(target_os = "linux")]
        let now = clock_gettime(ClockId::Boottime);
        #[cfg(not(target_os = "linux"))]
        let now = clock_gettime(ClockId::Monotonic);
        Duration::new(now.tv_sec as u64, now.tv_nsec as u32)
    }

    fn wall(&self) -> Timestamp {
        let now = clock_gettime(ClockId::Realtime);
        Timestamp::from_secs(now.tv_sec).plus_nanos(now.tv_nsec)
    }
}

/// Kinds of task, in the order in which they get a core.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Map polls, heartbeats and the coordinator: little work, but a delay of seconds costs leases.
    Control,
    /// A log's ticks and PUTs. An upload takes many turns, and each would wait behind others' work.
    Log,
    /// Checking and applying parts, and messages to writers. No poll may take more than milliseconds.
    Ingest,
    /// Opening databases, replaying their logs, and flushes that are late.
    Takeover,
    Flush,
    /// Encoding unflushed records for a reader, on its query's account.
    Queries,
    /// Compactions, and other work that can wait.
    Compaction,
}

pub trait Spawner: Send + Sync + 'static {
    fn spawn(&self, lane: Lane, task: BoxFuture<'static, ()>);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stolen_time_is_the_mean_of_the_cores() {
        let stat = "cpu  2 4 6 8 10 12 14 400 0 0\ncpu0 1 2 3 4 5 6 7 100 0 0\n\
                    cpu1 1 2 3 4 5 6 7 300 0 0\nintr 9 9 9 9 9 9 9 9 9\n";
        assert_eq!([stat, ""].map(stolen_time_in), [Duration::from_secs(2), Duration::ZERO]);
    }
}
