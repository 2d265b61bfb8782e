//! Bounds the memory of requests in flight, and each tenant's rate.

use std::{sync::Arc, time::Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use treering_core::{Error, Result, Signal, Tenant};

/// A flow (one tenant's one signal) may hold this many times what is still free. One storm can
/// take two thirds of the budget, and however many there are, a quiet flow finds room.
const SHARE_OF_FREE: usize = 2;
/// A tenant may send this many seconds' worth of its rate at once.
const BURST_SECS: f64 = 10.0;
/// Rate buckets that are full again are dropped once there are this many.
const MAX_RATE_BUCKETS: usize = 4096;

type Flow = (Tenant, Signal);

pub(crate) struct Admission {
    budget_bytes: usize,
    held: Mutex<Held>,
    records_per_sec: f64,
    spent: Mutex<HashMap<Flow, Spent>>,
}

#[derive(Default)]
struct Held {
    total: usize,
    by_flow: HashMap<Flow, usize>,
}

struct Spent {
    records: f64,
    at: Instant,
}

/// One request's share of the budget, returned on drop.
pub(crate) struct Permit {
    admission: Arc<Admission>,
    flow: Flow,
    bytes: usize,
}

impl Admission {
    pub fn new(budget_bytes: usize, records_per_sec: u64) -> Arc<Self> {
        let records_per_sec = records_per_sec as f64;
        Arc::new(Self {
            budget_bytes,
            held: Mutex::default(),
            records_per_sec,
            spent: Mutex::default(),
        })
    }

    pub fn permit(self: &Arc<Self>, tenant: Tenant, signal: Signal) -> Permit {
        Permit { admission: self.clone(), flow: (tenant, signal), bytes: 0 }
    }
}

impl Permit {
    pub fn tenant(&self) -> &Tenant {
        &self.flow.0
    }

    pub fn signal(&self) -> Signal {
        self.flow.1
    }

    /// Takes more of the budget. A request that is alone on the node always gets it.
    pub fn grow(&mut self, bytes: usize) -> Result<()> {
        let mut held = self.admission.held.lock();
        let own = held.by_flow.get(&self.flow).copied().unwrap_or(0);
        let free = self.admission.budget_bytes.saturating_sub(held.total + bytes);
        if held.total > self.bytes && own + bytes > free * SHARE_OF_FREE {
            return Err(Error::Unavailable(format!(
                "overloaded: this node's memory for {} requests is in use (--memory)",
                self.signal().as_str()
            )));
        }
        held.total += bytes;
        held.by_flow.insert(self.flow.clone(), own + bytes);
        self.bytes += bytes;
        Ok(())
    }

    /// Counts records against the tenant's rate.
    pub fn spend(&self, records: usize, now: Instant) -> Result<()> {
        let rate = self.admission.records_per_sec;
        let left = |spent: &Spent| (spent.records - (now - spent.at).as_secs_f64() * rate).max(0.0);
        let mut buckets = self.admission.spent.lock();
        if buckets.len() >= MAX_RATE_BUCKETS {
            buckets.retain(|_, spent| left(spent) > 0.0);
        }
        let owed = buckets.get(&self.flow).map_or(0.0, left);
        if owed > rate * BURST_SECS {
            return Err(Error::Unavailable(format!(
                "tenant {} is past {rate} {} records a second on this node (--tenant-rate)",
                self.tenant(),
                self.signal().as_str()
            )));
        }
        buckets.insert(self.flow.clone(), Spent { records: owed + records as f64, at: now });
        Ok(())
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut held = self.admission.held.lock();
        held.total -= self.bytes;
        if let Some(own) = held.by_flow.get_mut(&self.flow) {
            *own -= self.bytes;
            if *own == 0 {
                held.by_flow.remove(&self.flow);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn storm(admission: &Arc<Admission>, tenant: &str, signal: Signal) -> Vec<Permit> {
        std::iter::repeat_with(|| admission.permit(Tenant::from_stored(tenant), signal))
            .map_while(|mut permit| permit.grow(10).is_ok().then_some(permit))
            .collect()
    }

    #[test]
    fn storms_stay_within_the_budget_and_leave_room_for_others() {
        let admission = Admission::new(10_000, 1);
        let logs = storm(&admission, "a", Signal::Logs);
        let other = storm(&admission, "b", Signal::Logs);
        let metrics = storm(&admission, "a", Signal::Metrics);
        assert_eq!((logs.len(), other.len(), metrics.len()), (666, 222, 74));
        drop((logs, other, metrics));
        assert_eq!(storm(&admission, "a", Signal::Logs).len(), 666);
    }

    #[test]
    fn a_tenant_past_its_rate_waits_and_others_do_not() {
        let admission = Admission::new(1, 100);
        let (now, permit) = (Instant::now(), admission.permit(Tenant::default(), Signal::Logs));
        permit.spend(1500, now).unwrap();
        assert!(permit.spend(1, now).unwrap_err().to_string().contains("--tenant-rate"));
        admission.permit(Tenant::from_stored("b"), Signal::Logs).spend(1, now).unwrap();
        permit.spend(1, now + Duration::from_secs(6)).unwrap();
    }
}
