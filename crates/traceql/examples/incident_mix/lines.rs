//! A database of lines: a quarter of the failing services, or a 48th of all others.

use std::{ops::Range, sync::Arc};

use treering_core::{Batch, Labels, LabelsRef, Tenant, Timestamp};
use treering_load::data::{Line, LineFormat, Pod, Random, SECOND_NS, World};
use treering_logs::LogBatchBuilder;

use super::{
    Ask, Load, NODES, START_NS, STEP_NS, TICKS_PER_SECOND, arrivals, first_keys, target, window_ns,
};

const PATH: &str = "/loki/api/v1/query_range";
const LINE_OVERHEAD_BYTES: usize = 40;

pub struct Lines {
    world: World,
    is_storm: bool,
    slots: Vec<usize>,
    services: Vec<usize>,
}

impl Lines {
    pub fn new(world: World, is_storm: bool) -> Self {
        let keys = first_keys(if is_storm { 4 } else { NODES });
        let mut pod = Pod::default();
        let mut slots = Vec::new();
        let mut services = Vec::new();
        for slot in 0..world.slot_count() {
            let mut builder = LogBatchBuilder::new(&Tenant::default());
            world.pod(slot, START_NS, &mut pod);
            builder.stream(Labels::from_sorted(world.stream_labels(&pod)).iter());
            builder.push(Timestamp(START_NS), "", LabelsRef::default());
            if keys.contains(builder.finish().places()[0].0)
                && world.failing.contains(&pod.service) == is_storm
            {
                slots.push(slot);
                services.extend((!services.contains(&pod.service)).then_some(pod.service));
            }
        }
        services.sort_by_key(|&service| Random::new(service as u64).bits());
        Self { world, is_storm, slots, services }
    }

    /// Popularity falls as 1/rank. Other nodes' services are played by this one's, under another selector.
    fn service(&self, random: &mut Random) -> (usize, String) {
        let count = self.services.len();
        let rank = match self.is_storm {
            true => random.below(count as u64),
            false => random.skewed(self.world.services.len() as u64),
        } as usize;
        let service = self.services[rank % count];
        let apart = if rank < count { String::new() } else { format!(", cluster!=\"{rank}\"") };
        (service, format!("{{service_name=\"{}\"{apart}}}", self.world.services[service].name))
    }

    fn parser(&self, service: usize) -> (&'static str, &'static str) {
        match self.world.line_format(service) {
            LineFormat::Json => ("json", r#"| json | level="error""#),
            LineFormat::Logfmt => ("logfmt", r#"| logfmt | level="error""#),
            LineFormat::Java => {
                ("pattern", r#"| pattern `<_> <_> <severity> <_>` | severity="ERROR""#)
            }
            LineFormat::Klog => ("regexp", r#"| regexp `^(?P<severity>[A-Z])` | severity="E""#),
            LineFormat::Access => {
                ("status", r#"| pattern `<_>HTTP/1.1" <status> <_>` | status>=500"#)
            }
        }
    }
}

impl Load for Lines {
    fn batch(&self, tick: i64, window_ns: Range<i64>) -> (Arc<dyn Batch>, usize) {
        let mut builder = LogBatchBuilder::new(&Tenant::default());
        let mut pod = Pod::default();
        let mut line = Line::default();
        let mut bytes = 0;
        for &slot in self.slots.iter().skip(tick as usize).step_by(TICKS_PER_SECOND as usize) {
            let numbers = self.world.lines(slot).within(&window_ns);
            if !numbers.is_empty() {
                self.world.pod(slot, START_NS, &mut pod);
                let labels = Labels::from_sorted(self.world.stream_labels(&pod));
                bytes += labels.packed().len();
                builder.stream(labels.iter());
            }
            for number in numbers {
                self.world.line(slot, number, &mut line);
                bytes += line.text.len() + LINE_OVERHEAD_BYTES;
                builder.push_line(&treering_logs::Line {
                    time: Timestamp(line.time_ns),
                    text: &line.text,
                    metadata: LabelsRef::default(),
                    derived: Some(("detected_level", line.level)),
                    dropped: 0,
                });
            }
        }
        (Arc::new(builder.finish()), bytes)
    }

    fn asks(&self, now_ns: i64, random: &mut Random) -> Vec<Ask> {
        let mut asks = Vec::new();
        // A third of the queries are about the failing services.
        let share = if self.is_storm { 1.0 / 3.0 } else { 2.0 / 3.0 };
        let page = |kind: &str, query: &str, tasks, random: &mut Random| {
            let Range { start, end } = window_ns(now_ns, random);
            let target =
                target(PATH, ("query", query), [start, end], "limit=100&direction=backward");
            Ask { kind: kind.into(), target, tasks, queries: 1.0 }
        };
        let graph = |kind: &str, query: &str, random: &mut Random| {
            let unit_ns = if random.chance(0.75) { STEP_NS } else { SECOND_NS };
            let Range { start, end } = window_ns(now_ns, random);
            let times = [start, end].map(|time_ns| time_ns / unit_ns * unit_ns);
            Ask {
                kind: kind.into(),
                target: target(PATH, ("query", query), times, "step=15"),
                tasks: 4.0,
                queries: 1.0,
            }
        };
        for _ in arrivals(70.0 * share, random) {
            asks.push(page("newest lines", &self.service(random).1, 4.0, random));
        }
        for _ in arrivals(40.0 * share, random) {
            let query = format!("{} |= \"circuit breaker is open\"", self.service(random).1);
            asks.push(page("filtered lines", &query, 4.0, random));
        }
        for _ in arrivals(40.0 * share, random) {
            let query = format!(
                "sum by (detected_level) (count_over_time({}[15s]))",
                self.service(random).1
            );
            asks.push(graph("volume", &query, random));
        }
        for _ in arrivals(30.0 * share, random) {
            let (service, selector) = self.service(random);
            let (parser, stages) = self.parser(service);
            let query = format!("sum(count_over_time({selector} {stages} [15s]))");
            asks.push(graph(&format!("parsed by {parser}"), &query, random));
        }
        // These go to every node.
        let tasks = if self.is_storm { 4.0 } else { NODES as f64 };
        let some_service = |random: &mut Random| match random.chance(1.0 / 3.0) {
            true => &self.world.services[random.pick(&self.world.failing)],
            false => &self.world.services[random.below(self.world.services.len() as u64) as usize],
        };
        for _ in arrivals(10.0, random) {
            let mut pod = Pod::default();
            let slots = &some_service(random).slots;
            self.world.pod(random.pick(slots), START_NS, &mut pod);
            asks.push(page("pod", &format!("{{pod=\"{}\"}}", pod.name), tasks, random));
        }
        for _ in arrivals(10.0, random) {
            let namespace = &some_service(random).namespace;
            let query = format!("{{namespace=\"{namespace}\"}} |= \"{:016x}\"", random.bits());
            asks.push(page("id", &query, tasks, random));
        }
        asks
    }
}
