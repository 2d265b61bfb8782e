//! Shares a signal's pods or lanes among agents, and cuts each agent's time into batches of the wanted size.

use std::ops::Range;
use std::str::FromStr;

use tokio::sync::Semaphore;

use super::{Plan, Protocol};
use crate::data::{MILLISECOND_NS, SECOND_NS, SERIES_PER_POD, Signal, World};
use crate::wire::Batch;

/// Agents for logs and traces flush this often.
const FLUSH_NS: i64 = SECOND_NS;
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
    sources: Range<usize>,
    /// When its first window ends, after the start. Agents are staggered, so that the load is even.
    phase_ns: i64,
}

pub struct Schedule {
    pub agents: Vec<Agent>,
    pub rounds_in_flight: usize,
    pub batches_in_flight: usize,
    window_ns: i64,
}

impl Schedule {
    pub fn new(world: &World, plan: &Plan) -> Self {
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
        let requests_per_batch = match (plan.signal, plan.protocol) {
            (_, Protocol::RemoteWrite1 | Protocol::RemoteWrite2) => 8,
            (Signal::Metrics, _) => 1,
            _ => 4,
        };
        let batch_records = (requests_per_batch * plan.request_records) as f64;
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
        let source_records = per_second * window_ns as f64 / 1e9 / usual as f64;
        let per_agent = ((batch_records / source_records).round() as usize)
            .clamp(1, usual.div_ceil(plan.part.of));

        // A surge's sources come in further blocks of the usual size, which repeat the first block's phases.
        let firsts = (0..all)
            .step_by(usual)
            .flat_map(|block| (0..usual).step_by(per_agent).map(move |first| (block, first)));
        let agents = plan.part.share(firsts).map(|(block, first)| {
            let end = usual.min(first + per_agent);
            Agent {
                sources: block + first..block + end,
                phase_ns: window_ns / usual as i64 * (end - 1) as i64 + AFTER_SCRAPE_NS,
            }
        });
        let agents: Vec<_> = agents.collect();
        let (batches_in_flight, rounds_in_flight) = match plan.pace {
            Pace::OnSchedule => (Semaphore::MAX_PERMITS, ROUNDS_IN_FLIGHT),
            Pace::FlatOut(requests) => {
                let batches = requests.div_ceil(requests_per_batch);
                (batches, batches.div_ceil(agents.len().max(1)))
            }
        };
        // Prometheus never lets a series' samples overtake each other.
        let rounds_in_flight = if plan.signal == Signal::Metrics { 1 } else { rounds_in_flight };
        Self { agents, rounds_in_flight, batches_in_flight, window_ns }
    }

    /// An agent's batches, whose windows tile `run_ns`.
    pub fn batches(
        &self,
        agent: usize,
        run_ns: Range<i64>,
        request_records: usize,
    ) -> impl Iterator<Item = Batch> {
        let Agent { sources, phase_ns } = &self.agents[agent];
        let first = run_ns.start..run_ns.end.min(run_ns.start + phase_ns);
        let windows = std::iter::successors(Some(first), move |last| {
            (last.end < run_ns.end).then(|| last.end..run_ns.end.min(last.end + self.window_ns))
        });
        windows.map(move |window_ns| Batch { sources: sources.clone(), window_ns, request_records })
    }
}
