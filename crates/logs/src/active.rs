//! Each tenant's active streams on one writer, so that an id in a label cannot make them without end.

use std::time::Duration;

use hashbrown::{HashMap, HashSet};
use parking_lot::Mutex;
use tokio::time::Instant;
use treering_core::Overrides;

use crate::stream::StreamId;

/// A stream stays active for one to two of these after its last line arrived.
const PERIOD: Duration = Duration::from_secs(600);

#[derive(Debug)]
pub(crate) struct ActiveStreams {
    limit: usize,
    overrides: Overrides,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    period_start: Option<Instant>,
    /// By tenant: the streams last seen in this period, and in the one before.
    tenants: HashMap<u64, [Period; 2]>,
}

#[derive(Debug, Default)]
struct Period {
    streams: HashSet<u64>,
    by_service: HashMap<u32, usize>,
}

impl ActiveStreams {
    pub fn new(limit: usize, overrides: Overrides) -> Self {
        Self { limit, overrides, state: Mutex::default() }
    }

    pub fn limit(&self, tenant_seed: u64) -> usize {
        self.overrides.of(tenant_seed).streams.unwrap_or(self.limit)
    }

    /// Notes some of a tenant's streams, and returns the positions of those that are refused.
    ///
    /// A service gets a new stream only while it has fewer than the tenant has left. So one that
    /// runs away takes half of the room, and the tenant's other services go on.
    pub fn admit(&self, tenant_seed: u64, streams: &[StreamId]) -> Vec<usize> {
        let mut state = self.state.lock();
        state.advance(Instant::now());
        let [recent, earlier] = state.tenants.entry(tenant_seed).or_default();
        let mut refused = Vec::new();
        for (position, id) in streams.iter().enumerate() {
            let (hash, service) = (id.label_hash() as u64, id.service());
            if recent.streams.contains(&hash) {
                continue;
            } else if earlier.streams.remove(&hash) {
                earlier.by_service.entry(service).and_modify(|count| *count -= 1);
            } else {
                let held = |period: &Period| {
                    period.streams.len() + period.by_service.get(&service).unwrap_or(&0)
                };
                if held(recent) + held(earlier) >= self.limit(tenant_seed) {
                    refused.push(position);
                    continue;
                }
            }
            recent.streams.insert(hash);
            *recent.by_service.entry(service).or_default() += 1;
        }
        refused
    }
}

impl State {
    fn advance(&mut self, now: Instant) {
        let age = now - *self.period_start.get_or_insert(now);
        if age >= PERIOD {
            self.period_start = Some(now);
            self.tenants.retain(|_, [recent, earlier]| {
                *earlier = std::mem::take(recent);
                age < 2 * PERIOD && !earlier.streams.is_empty()
            });
        }
    }
}
