//! Each tenant's active streams on one writer, so that an id in a label cannot make them without end.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use hashbrown::{HashMap, HashSet};
use parking_lot::Mutex;
use tokio::time::Instant;
use treering_core::{Overrides, Timestamp, nanos};

use crate::{arrivals::Arrivals, stream::StreamId};

/// A stream stays active for one to two of these after its last line arrived.
const PERIOD: Duration = Duration::from_secs(600);
/// Tables whose first lines come this close together came by one takeover or cutover.
const WAVE: Duration = Duration::from_secs(60);
/// What the streams of a past period take in memory beside their hashes, in streams.
const PAST_PERIOD_COST: usize = 32;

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
    last_wave: Weak<Wave>,
}

/// Tables that came to this writer together.
#[derive(Debug)]
struct Wave {
    start: Instant,
    by_tenant: Mutex<HashMap<u64, Arrivals>>,
}

/// How long a table has been taking lines on this writer.
#[derive(Debug, Default)]
pub(crate) struct Tenure(Mutex<Stage>);

impl Tenure {
    /// If the table takes writes again, its streams arrive anew.
    pub fn end(&self) {
        *self.0.lock() = Stage::Unused;
    }
}

#[derive(Debug, Default)]
enum Stage {
    #[default]
    Unused,
    New(Arc<Wave>),
    /// Every active stream has come by now, and those that left no longer count.
    Settled,
}

#[derive(Debug, Default)]
struct Period {
    streams: HashSet<u64>,
    by_service: HashMap<u32, usize>,
    /// The streams that only [`Arrivals`] admitted. They take no room from the others.
    carried: HashSet<u64>,
    past: Past,
}

/// The streams that came with old lines alone. Each counts only with those of the same period of record time.
#[derive(Debug, Default)]
struct Past {
    by_period: HashMap<i64, Arrivals>,
    streams: usize,
}

impl Past {
    fn period_of(time: Timestamp) -> i64 {
        time.0.div_euclid(nanos(PERIOD))
    }

    /// Whether a stream is active at this time, by its old lines.
    fn had(&self, time: Timestamp, stream: u64) -> bool {
        let of = |back| self.by_period.get(&(Self::period_of(time) - back));
        (0..2).filter_map(of).any(|arrivals| arrivals.contains(stream))
    }

    fn admit(&mut self, time: Timestamp, stream: u64, service: u32, limit: usize) -> bool {
        let period = Self::period_of(time);
        // History has no bound, and memory has. The period before says which streams go on.
        if (self.streams + self.by_period.len() * PAST_PERIOD_COST) / 4 > limit {
            self.by_period.retain(|kept, _| (period - 1..=period).contains(kept));
            self.by_period.shrink_to_fit();
            self.streams = self.by_period.values().map(Arrivals::len).sum();
        }
        let arrivals = self.by_period.entry(period).or_default();
        let before = arrivals.len();
        let is_admitted = arrivals.admit(stream, service, limit);
        self.streams += arrivals.len() - before;
        is_admitted
    }
}

impl ActiveStreams {
    pub fn new(limit: usize, overrides: Overrides) -> Self {
        Self { limit, overrides, state: Mutex::default() }
    }

    pub fn limit(&self, tenant_seed: u64) -> usize {
        self.overrides.of(tenant_seed).streams.unwrap_or(self.limit)
    }

    /// Notes some of a tenant's streams, each with its last line's time, and returns the positions of those that are refused.
    ///
    /// A service gets a new stream only while it has fewer than the tenant has left. So one that
    /// runs away takes half of the room, and the tenant's other services go on.
    pub fn admit(
        &self,
        tenant_seed: u64,
        streams: &[(StreamId, Timestamp)],
        cluster_time: Timestamp,
        tenure: &Tenure,
    ) -> Vec<usize> {
        let mut state = self.state.lock();
        let now = Instant::now();
        let limit = self.limit(tenant_seed);
        state.advance(now);
        let wave = state.wave_of(tenure, now);
        let mut by_tenant = wave.as_ref().map(|wave| wave.by_tenant.lock());
        let mut arrivals = by_tenant.as_mut().map(|all| all.entry(tenant_seed).or_default());
        let [recent, earlier] = state.tenants.entry(tenant_seed).or_default();
        let mut refused = Vec::new();
        for (position, &(id, last)) in streams.iter().enumerate() {
            let hash = id.label_hash() as u64;
            let service = id.service();
            let is_active = |of: &Period| of.streams.contains(&hash) || of.carried.contains(&hash);
            // A late stream that its own period has no room for is judged like a live one.
            if last.plus_nanos(nanos(PERIOD)) < cluster_time
                && !is_active(recent)
                && !is_active(earlier)
                && recent.past.admit(last, hash, service, limit)
            {
                continue;
            }
            let has_arrived =
                arrivals.as_mut().is_some_and(|arrivals| arrivals.admit(hash, service, limit));
            if recent.streams.contains(&hash) {
                continue;
            } else if earlier.streams.remove(&hash) {
                earlier.by_service.entry(service).and_modify(|count| *count -= 1);
            } else {
                let held = |period: &Period| {
                    period.streams.len() + period.by_service.get(&service).unwrap_or(&0)
                };
                let was_carried = recent.carried.remove(&hash) || earlier.carried.remove(&hash);
                if held(recent) + held(earlier) >= limit {
                    let goes_on = recent.past.had(last, hash) || earlier.past.had(last, hash);
                    if was_carried
                        || (has_arrived || goes_on)
                            && recent.carried.len() + earlier.carried.len() < limit
                    {
                        recent.carried.insert(hash);
                    } else {
                        refused.push(position);
                    }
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
    fn wave_of(&mut self, tenure: &Tenure, now: Instant) -> Option<Arc<Wave>> {
        let mut stage = tenure.0.lock();
        let wave = match &*stage {
            Stage::Settled => return None,
            Stage::New(wave) => wave.clone(),
            Stage::Unused => {
                let last = self.last_wave.upgrade().filter(|wave| now - wave.start < WAVE);
                let wave = last
                    .unwrap_or_else(|| Arc::new(Wave { start: now, by_tenant: Mutex::default() }));
                self.last_wave = Arc::downgrade(&wave);
                wave
            }
        };
        let wave = Some(wave).filter(|wave| now - wave.start < 3 * PERIOD);
        *stage = wave.clone().map_or(Stage::Settled, Stage::New);
        wave
    }

    fn advance(&mut self, now: Instant) {
        let age = now - *self.period_start.get_or_insert(now);
        if age >= PERIOD {
            self.period_start = Some(now);
            self.tenants.retain(|_, [recent, earlier]| {
                *earlier = std::mem::take(recent);
                age < 2 * PERIOD && earlier.streams.len() + earlier.carried.len() > 0
            });
        }
    }
}
