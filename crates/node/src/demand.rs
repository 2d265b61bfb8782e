//! The CPU that each database's queries use on this node, by which the coordinator gives it replicas.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use treering_core::{DatabaseId, Rate};

const MEMORY_SECONDS: u32 = 2;
/// Less is left out of heartbeats.
const LEAST_CORES: f32 = 0.001;

/// In microseconds.
#[derive(Default)]
pub(crate) struct Demand(Mutex<BTreeMap<DatabaseId, Rate<MEMORY_SECONDS>>>);

impl Demand {
    /// Shares what one task has used between its databases.
    pub fn add(&self, ids: &[DatabaseId], used: Duration, now: Duration) {
        let mut rates = self.0.lock();
        for &id in ids {
            rates.entry(id).or_default().add(used.as_micros() as u64 / ids.len() as u64, now);
        }
    }

    pub fn cores(&self, now: Duration) -> Vec<(DatabaseId, f32)> {
        let cores = |rate: &Rate<MEMORY_SECONDS>| (rate.decayed(now) / 1e6) as f32;
        let mut rates = self.0.lock();
        rates.retain(|_, rate| cores(rate) >= LEAST_CORES);
        rates.iter().map(|(&id, rate)| (id, cores(rate))).collect()
    }
}
