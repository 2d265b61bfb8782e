//! Shares a signal's pods or lanes among agents, and cuts each agent's time into batches of the wanted size.

use std::iter::StepBy;
use std::ops::Range;
use std::str::FromStr;
use std::sync::Arc;

use tokio::sync::Semaphore;

use super::{Plan, Protocol};
use crate::data::{Company, MILLISECOND_NS, Random, SECOND_NS, SERIES_PER_POD, Signal, World};
use crate::wire::Batch;

/// Agents for logs and traces flush this often.
const FLUSH_NS: i64 = SECOND_NS;
/// A pod that sends for itself flushes lines and spans this often.
const OWN_FLUSH_NS: i64 = 5 * SECOND_NS;
/// The most spans in such a pod's request.
const OWN_REQUEST_SPANS: usize = 50;
/// An agent holds a sample for at most this long, however few pods it has.
const SEND_DEADLINE_NS: i64 = 6 * SECOND_NS;
/// As the OpenTelemetry Collector's queue allows.
const ROUNDS_IN_FLIGHT: usize = 10;
/// An agent flushes once even a late scrape of its last pod is in.
const AFTER_SCRAPE_NS: i64 = 40 * MILLISECOND_NS;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    /// Open loop: a batch is due when its window ends, however the earlier ones fared.
    OnSchedule,
    /// Closed loop, with about this many requests in flight.
    FlatOut(usize),
}

/// The share of the agents that one generator runs, written `2/4` and counted from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    pub number: usize,
    pub of: usize,
}

impl Part {
    pub const WHOLE: Self = Self { number: 1, of: 1 };

    /// The same part, for items that are dealt out starting so many parts earlier.
    #[must_use]
    pub fn turned(self, by: usize) -> Self {
        Self { number: (self.number - 1 + by) % self.of + 1, ..self }
    }

    /// Deals out the items in turn, and keeps this part's.
    pub fn share<T>(self, items: impl IntoIterator<Item = T>) -> impl Iterator<Item = T> {
        items.into_iter().skip(self.number - 1).step_by(self.of)
    }
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let part = text.split_once('/').and_then(|(number, of)| {
            Some(Self { number: number.parse().ok()?, of: of.parse().ok()? })
        });
        part.filter(|part| (1..=part.of).contains(&part.number) && part.of <= 10_000)
            .ok_or("expected i/n, with i from 1 to n, and n at most 10,000")
    }
}

pub struct Agent {
    pub world: Arc<World>,
    sources: StepBy<Range<usize>>,
    pub zone: usize,
    /// When its first window ends, after the start. Agents are staggered, so that the load is even.
    phase_ns: i64,
    window_ns: i64,
    request_records: usize,
}

pub struct Schedule {
    pub agents: Vec<Agent>,
    pub rounds_in_flight: usize,
    pub batches_in_flight: usize,
}

impl Plan {
    fn requests_per_batch(&self) -> usize {
        match (self.signal, self.protocol) {
            (_, Protocol::RemoteWrite1 | Protocol::RemoteWrite2) => 8,
            (Signal::Metrics, _) => 1,
            _ => 4,
        }
    }
}

impl Schedule {
    pub fn new(company: &Company, plan: &Plan) -> Self {
        // Every part needs an agent, however small the run.
        let fewest = plan.part.of.div_ceil(company.tenants.len());
        let all = company.tenants.iter().flat_map(|world| Agent::all_of(world, plan, fewest));
        let agents: Vec<_> = plan.part.share(all).collect();
        let (batches_in_flight, rounds_in_flight) = match plan.pace {
            Pace::OnSchedule => (Semaphore::MAX_PERMITS, ROUNDS_IN_FLIGHT),
            Pace::FlatOut(requests) => {
                let batches = requests.div_ceil(plan.requests_per_batch());
                (batches, batches.div_ceil(agents.len().max(1)))
            }
        };
        // Prometheus never lets a series' samples overtake each other.
        let rounds_in_flight = if plan.signal == Signal::Metrics { 1 } else { rounds_in_flight };
        Self { agents, rounds_in_flight, batches_in_flight }
    }
}

impl Agent {
    /// A tenant's agents, and its pods that send for themselves.
    fn all_of(world: &Arc<World>, plan: &Plan, fewest: usize) -> Vec<Self> {
        let spec = &world.spec;
        let series = spec.pods * SERIES_PER_POD;
        let (usual, all, per_second) = match plan.signal {
            Signal::Metrics => (
                spec.pods,
                world.slot_count(),
                series as f64 * 1e9 / spec.scrape_interval_ns as f64,
            ),
            Signal::Logs => (spec.pods, world.slot_count(), spec.lines_per_second),
            Signal::Traces => (world.usual_lane_count(), world.lane_count(), spec.spans_per_second),
        };
        let batch_records = (plan.requests_per_batch() * plan.request_records) as f64;
        let window_ns = match (plan.signal, plan.pace) {
            (Signal::Metrics, Pace::OnSchedule) => spec.scrape_interval_ns,
            (_, Pace::OnSchedule) => FLUSH_NS,
            // A series has one request in flight, so with few series each request needs several scrapes.
            (Signal::Metrics, Pace::FlatOut(requests)) => {
                let scrapes = (requests * plan.request_records / series)
                    .min(batch_records as usize / SERIES_PER_POD);
                spec.scrape_interval_ns * scrapes.max(1) as i64
            }
            (_, Pace::FlatOut(_)) => {
                ((batch_records / per_second * 1e9) as i64).clamp(FLUSH_NS, 86_400 * SECOND_NS)
            }
        };
        let for_deadline =
            if plan.pace == Pace::OnSchedule { window_ns / SEND_DEADLINE_NS } else { 1 };
        let source_records = per_second * window_ns as f64 / 1e9 / usual as f64;
        let per_agent = ((batch_records / source_records).round() as usize)
            .clamp(1, usual.div_ceil(fewest.max(for_deadline as usize * spec.zones)));

        let shared = |sources: Range<usize>| {
            let last_ns = window_ns / usual as i64 * ((sources.end - 1) % usual) as i64;
            let phase_ns = (spec.phase_ns + last_ns) % window_ns + AFTER_SCRAPE_NS;
            let world = world.clone();
            let request_records = plan.request_records;
            let zone = sources.start % usual % spec.zones;
            let sources = sources.step_by(spec.zones);
            Self { world, sources, zone, phase_ns, window_ns, request_records }
        };
        let alone = |source: usize| {
            let agent = shared(source..source + 1);
            if plan.signal == Signal::Metrics {
                return agent;
            }
            let window_ns = window_ns.max(OWN_FLUSH_NS);
            let phase_ns = Random::new(spec.seed).at(source as u64).below(window_ns as u64) as i64;
            // A lane's spans come from many pods, so it is only cut into requests of their size.
            let most = if plan.signal == Signal::Traces { OWN_REQUEST_SPANS } else { usize::MAX };
            Self { phase_ns, window_ns, request_records: most.min(plan.request_records), ..agent }
        };
        // The offset lets tenants of a few pods have their share too.
        let offset = Random::new(spec.seed).unit();
        let alone_before = |source: usize| (source as f64 * plan.small_senders + offset) as usize;
        let mut agents = Vec::new();
        // A surge's sources come in further blocks of the usual size, which repeat the first block's phases.
        for block in (0..all).step_by(usual) {
            for first in (0..usual).step_by(per_agent * spec.zones) {
                let end = usual.min(first + per_agent * spec.zones);
                let rest = end.min(first + alone_before(end) - alone_before(first));
                agents.extend((block + first..block + rest).map(alone));
                let of_zone = |first: usize| shared(block + first..block + end);
                agents.extend((rest..end).take(spec.zones).map(of_zone));
            }
        }
        agents
    }

    /// The agent's batches, whose windows tile the run.
    pub fn batches(&self, end_ns: i64) -> impl Iterator<Item = Batch> {
        let start_ns = self.world.spec.start_ns;
        let request_records = self.request_records;
        let first = start_ns..end_ns.min(start_ns + self.phase_ns);
        let windows = std::iter::successors(Some(first), move |last| {
            (last.end < end_ns).then(|| last.end..end_ns.min(last.end + self.window_ns))
        });
        windows.map(move |window_ns| Batch {
            sources: self.sources.clone(),
            window_ns,
            request_records,
        })
    }
}
