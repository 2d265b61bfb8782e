//! What the store itself costs, so that a benchmark can tell whether the store was its limit.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

use crate::Latency;

/// How many requests took each number of microseconds, rounded up to one digit and to at least a millisecond.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Histogram(pub BTreeMap<u64, u64>);

impl Histogram {
    pub(crate) fn record(&mut self, time: Duration) {
        let micros = (time.as_micros() as u64).max(1000);
        *self.0.entry(micros.next_multiple_of(10u64.pow(micros.ilog10()))).or_default() += 1;
    }
}

/// The rest of the reply to `GET /_stats`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Effort {
    /// The store's latency, spelled as for `--latency`.
    pub latency: Latency,
    /// The least and the most that is added to a request on purpose, apart from rules.
    pub latency_ms: (f64, f64),
    /// From when a reply was due until it was ready.
    pub own_delay_micros: Histogram,
    /// From a request's head until the end of its body, if it has one. The latency starts after that.
    pub upload_micros: Histogram,
    pub refused_when_full: u64,
    pub cpu_ms: u64,
    pub memory_bytes: u64,
    pub cores: usize,
}

impl Effort {
    pub(crate) fn read_process(&mut self) {
        let mut system = System::new();
        let pid = Pid::from_u32(std::process::id());
        let wanted = ProcessRefreshKind::nothing().without_tasks().with_cpu().with_memory();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, wanted);
        if let Some(process) = system.process(pid) {
            self.cpu_ms = process.accumulated_cpu_time();
            self.memory_bytes = process.memory();
        }
        self.cores = tokio::runtime::Handle::current().metrics().num_workers();
    }
}

/// The machine's memory, or its container's.
pub fn machine_memory_bytes() -> u64 {
    let mut system = System::new();
    system.refresh_memory();
    system.cgroup_limits().map_or(system.total_memory(), |limits| limits.total_memory)
}
