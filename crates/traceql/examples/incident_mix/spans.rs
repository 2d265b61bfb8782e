//! A database with a 48th of the traces.

use std::{ops::Range, sync::Arc};

use treering_core::{Batch, Key, KeySet, Tenant};
use treering_load::{
    data::{Random, SECOND_NS, World},
    wire::encode_spans,
};
use treering_traces::SpanBatch;

use super::{Ask, Load, NODES, STEP_NS, TICKS_PER_SECOND, arrivals, first_keys, target, window_ns};

/// What a span takes in a table.
const SPAN_BYTES: usize = 200;

pub struct Spans {
    world: World,
    keys: KeySet,
}

impl Spans {
    pub fn new(world: World) -> Self {
        Self { world, keys: first_keys(NODES) }
    }

    fn ids_here(&self, lane: usize, window_ns: &Range<i64>) -> impl Iterator<Item = (u64, u128)> {
        let seed = Tenant::default().seed();
        let numbers = self.world.traces(lane).within(window_ns);
        let ids = numbers.map(move |number| (number, self.world.trace_id(lane, number)));
        ids.filter(move |(_, id)| self.keys.contains(Key::trace(seed, &id.to_be_bytes())))
    }

    /// A third of the queries are about the failing services. The others' popularity falls as 1/rank.
    fn service(&self, random: &mut Random) -> String {
        let count = self.world.services.len() as u64;
        let service = match random.chance(1.0 / 3.0) {
            true => random.pick(&self.world.failing),
            false => {
                Random::new(self.world.spec.seed).at(random.skewed(count)).below(count) as usize
            }
        };
        format!("resource.service.name = \"{}\"", self.world.services[service].name)
    }
}

impl Load for Spans {
    fn batch(&self, tick: i64, window_ns: Range<i64>) -> (Arc<dyn Batch>, usize) {
        let mut spans = Vec::new();
        for lane in (tick as usize..self.world.lane_count()).step_by(TICKS_PER_SECOND as usize) {
            self.ids_here(lane, &window_ns)
                .for_each(|(number, _)| self.world.trace(lane, number, &mut spans));
        }
        let body = encode_spans(&self.world, &spans, usize::MAX)
            .pop()
            .map_or(Vec::new(), |request| request.body);
        let (batch, _) = SpanBatch::decode(Tenant::default(), body.into()).expect("it is valid");
        (Arc::new(batch), spans.len() * SPAN_BYTES)
    }

    fn asks(&self, now_ns: i64, random: &mut Random) -> Vec<Ask> {
        let mut asks = Vec::new();
        let everywhere = |kind: &str, target| Ask {
            kind: kind.into(),
            target,
            tasks: NODES as f64,
            queries: 1.0,
        };
        let search = |kind: &str, query: String, random: &mut Random| {
            let Range { start, end } = window_ns(now_ns, random);
            let times = [start, end].map(|time_ns| time_ns / SECOND_NS);
            everywhere(kind, target("/api/search", ("q", &query), times, "limit=20"))
        };
        for _ in arrivals(30.0, random) {
            asks.push(search(
                "failed",
                format!("{{ {} && status = error }}", self.service(random)),
                random,
            ));
        }
        for _ in arrivals(10.0, random) {
            asks.push(search(
                "slow",
                format!("{{ {} && duration >= 500ms }}", self.service(random)),
                random,
            ));
        }
        for _ in arrivals(10.0, random) {
            let id =
                format!("{:08x}-0000-4000-8000-{:012x}", random.bits() >> 32, random.bits() >> 16);
            let query = format!("{{ span.\"http.request.header.x-request-id\" = \"{id}\" }}");
            asks.push(search("attribute", query, random));
        }
        for _ in arrivals(10.0, random) {
            let query = format!("{{ {} }} | count_over_time()", self.service(random));
            let Range { start, end } = window_ns(now_ns, random);
            let times = [start, end].map(|time_ns| time_ns / STEP_NS * STEP_NS / SECOND_NS);
            asks.push(everywhere(
                "counts",
                target("/api/metrics/query_range", ("q", &query), times, "step=15s"),
            ));
        }
        // This node would get a 48th of the 70 a second. It is given more, for a steadier mean.
        for _ in arrivals(7.0, random) {
            let lane = random.below(self.world.usual_lane_count() as u64) as usize;
            let from_ns = now_ns - (30 + random.below(870) as i64) * SECOND_NS;
            if let Some((_, id)) = self.ids_here(lane, &(from_ns..now_ns - 2 * SECOND_NS)).next() {
                let target = format!("/api/traces/{id:032x}");
                asks.push(Ask { kind: "by id".into(), target, tasks: 1.0, queries: 10.0 });
            }
        }
        asks
    }
}
