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

    /// For how long this process has been stopped. A wait for a core is no stop.
    fn stopped_time(&self) -> Duration {
        Duration::ZERO
    }

    fn supply(&self) -> Supply {
        Supply::default()
    }
}

/// What the system says of the cores that a process may run on.
#[derive(Clone, Copy, Debug, Default)]
pub struct Supply {
    /// For how long the average one has waited for its hypervisor.
    pub stolen: Duration,
    /// The time for which nobody has wanted them, added up.
    pub idle: Option<Duration>,
    /// How much of `idle` went to threads of low priority, which may be this process's.
    pub lowered: Duration,
    /// How many of them the process may use.
    pub quota_cores: Option<f32>,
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
    /// Encoding unflushed records for a reader, on its query's account.
    Queries,
    /// Flushes, and the other work that keeps a database in order. Each task waits out a surge of queries.
    Flush,
    /// Compactions, and other work that can wait.
    Compaction,
}

pub trait Spawner: Send + Sync + 'static {
    fn spawn(&self, lane: Lane, task: BoxFuture<'static, ()>);

    /// The CPU time that [`Lane::Compaction`] has used.
    fn compaction_time(&self) -> Duration {
        Duration::ZERO
    }
}
