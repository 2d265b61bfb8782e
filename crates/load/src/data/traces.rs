//! The call tree of a trace. Each route has a fixed plan of steps, of which each request takes most.

use super::world::ROUTES_PER_SERVICE;
use super::{Cadence, Random, World};

const DEEPEST_CALL: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Serve { route: usize },
    Call { service: usize, route: usize },
    Query,
    Cache,
    Publish,
    Compute,
}

/// The outline of a span. [`World::span_name`], [`World::span_attributes`] and [`World::span_event`] give the rest.
#[derive(Clone, Copy, Debug)]
pub struct Span {
    pub trace_id: u128,
    pub span_id: u64,
    /// Zero for the root.
    pub parent_id: u64,
    /// The slot whose pod made the span.
    pub slot: usize,
    pub operation: Operation,
    pub start_ns: i64,
    pub end_ns: i64,
    pub failed: bool,
    /// The same for every span made by this line of code.
    pub(super) site: Random,
    /// The same for both ends of a call.
    pub(super) call: Random,
}

impl Span {
    /// As OTLP numbers it.
    pub fn kind(&self) -> u64 {
        match self.operation {
            Operation::Compute => 1,
            Operation::Serve { .. } => 2,
            Operation::Call { .. } | Operation::Query | Operation::Cache => 3,
            Operation::Publish => 4,
        }
    }
}

struct Walk<'a> {
    world: &'a World,
    random: Random,
    /// Callers keep connections, so a lane reaches the same two pods of each service for a minute.
    connections: Random,
    spans: &'a mut Vec<Span>,
}

impl World {
    /// When a lane's traces start. Their other spans start within a few seconds.
    pub fn traces(&self, lane: usize) -> &Cadence {
        &self.lanes[lane].traces
    }

    pub fn trace_id(&self, lane: usize, number: u64) -> u128 {
        let mut random = self.traces(lane).random.at(number).at(1);
        u128::from(random.bits()) << 64 | u128::from(random.bits())
    }

    /// The lane and number of the trace with an id.
    pub fn place_of_trace(&self, id: u128) -> Option<(usize, u64)> {
        let of_number = Random::before_bits((id >> 64) as u64).before_at(1);
        let places =
            (0..self.lanes.len()).map(|lane| (lane, self.traces(lane).random.key_of(of_number)));
        // Every lane has some number that gives the id, but only one has a number that a run reaches.
        let (lane, number) = places.min_by_key(|&(_, number)| number)?;
        (number < 1 << 32 && self.trace_id(lane, number) == id).then_some((lane, number))
    }

    /// Appends a trace's spans, parents before children.
    pub fn trace(&self, lane: usize, number: u64, spans: &mut Vec<Span>) {
        let cadence = self.traces(lane);
        let start_ns = cadence.time_ns(number);
        let mut random = cadence.random.at(number).at(2);
        let minute = (start_ns - cadence.start_ns) / 60_000_000_000;
        let route = random.skewed(ROUTES_PER_SERVICE as u64) as usize;
        let outside = Span {
            trace_id: self.trace_id(lane, number),
            span_id: 0,
            parent_id: 0,
            slot: 0,
            operation: Operation::Compute,
            start_ns,
            end_ns: start_ns,
            failed: false,
            site: random,
            call: random.at(1),
        };
        let mut walk = Walk {
            world: self,
            random,
            connections: cadence.random.at(minute as u64).at(3),
            spans,
        };
        walk.serve(&outside, self.lanes[lane].service, route, 0);
    }
}

impl Walk<'_> {
    fn pause_ns(&mut self, typical_ns: f64) -> i64 {
        (typical_ns * self.random.spread(0.8)) as i64
    }

    fn choose_slot(&mut self, service: usize, time_ns: i64) -> usize {
        let slots = &self.world.services[service].slots;
        let running = slots.partition_point(|&slot| self.world.is_running(slot, time_ns));
        self.connections.at(service as u64).at(self.random.below(2)).pick(&slots[..running])
    }

    /// Adds the span that serves `caller`'s request, and all below it. Returns that span.
    fn serve(&mut self, caller: &Span, service: usize, route: usize, depth: u32) -> Span {
        let mut plan = self.world.services[service].random.at(4).at(route as u64);
        let start_ns = caller.start_ns + if depth == 0 { 0 } else { self.pause_ns(300e3) };
        let mut server = Span {
            span_id: self.random.bits(),
            parent_id: caller.span_id,
            slot: self.choose_slot(service, start_ns),
            operation: Operation::Serve { route },
            start_ns,
            end_ns: start_ns,
            site: plan,
            ..*caller
        };
        let position = self.spans.len();
        self.spans.push(server);
        'steps: for step in 0..if depth == 0 { 3 } else { 1 } + plan.below(4) {
            let mut site = plan.at(step);
            let operation = match site.below(100) {
                0..34 if depth < DEEPEST_CALL => Operation::Call {
                    service: site.skewed(self.world.services.len() as u64) as usize,
                    route: site.skewed(ROUTES_PER_SERVICE as u64) as usize,
                },
                0..60 => Operation::Query,
                60..76 => Operation::Cache,
                76..82 => Operation::Publish,
                _ => Operation::Compute,
            };
            // Some queries run in a loop.
            let looped = operation == Operation::Query && site.chance(0.1);
            for _ in 0..if looped {
                1 + self.random.skewed(12)
            } else {
                u64::from(self.random.chance(0.85))
            } {
                let child = self.step(&server, operation, site, depth);
                server.end_ns = child.end_ns;
                if child.failed && self.random.chance(0.7) {
                    server.failed = true;
                    break 'steps;
                }
            }
        }
        server.end_ns += self.pause_ns(200e3);
        self.spans[position] = server;
        server
    }

    fn step(&mut self, server: &Span, operation: Operation, site: Random, depth: u32) -> Span {
        let start_ns = server.end_ns + self.pause_ns(80e3);
        let span_id = self.random.bits();
        let call = self.random.at(1);
        let mut span =
            Span { span_id, parent_id: server.span_id, operation, start_ns, site, call, ..*server };
        let position = self.spans.len();
        self.spans.push(span);
        if let Operation::Call { service, route } = operation {
            let served = self.serve(&span, service, route, depth + 1);
            span.end_ns = served.end_ns + self.pause_ns(300e3);
            span.failed = served.failed;
        } else {
            let typical_ns =
                if operation == Operation::Cache { 400e3 } else { 3e6 } * site.at(1).spread(0.8);
            let stall_ns = if self.random.chance(0.002) { self.pause_ns(400e6) } else { 0 };
            span.end_ns = start_ns + self.pause_ns(typical_ns) + stall_ns;
            span.failed = self.random.chance(0.004);
        }
        self.spans[position] = span;
        span
    }
}
